//! Imports of a key whose range serves, while the range that begins just after that key has no majority.

use crate::support::*;

const INPUT: &str = "17,1,P,scanned\n";

/// Imports `input`. The dead range begins at the key of `INPUT`, followed by `gap` and one low byte.
async fn import_beside_a_dead_range(gap: &[u8], input: &str) -> Ran {
    let cluster = Cluster::up(6, "--leaf-records 8");
    cluster.run("hold balance 1h").succeeds();
    run(&mut cluster.command("import"), INPUT).succeeds();
    let (own, _) = all_records(&cluster).await.pop_first().unwrap();
    let neighbour = |last: u8| [&own[..], gap, &[last]].concat();
    let client = cluster.client().await;
    for last in 1..=8 {
        client.put(neighbour(last), "scanned").await.unwrap();
    }
    eventually("the leaf has split", async || {
        let leaf = client.locate(neighbour(8)).await.unwrap().path.pop().unwrap().fences;
        (!leaf.contains(&own)).then_some(())
    })
    .await;
    let victims = cluster.move_leaf_apart(&neighbour(8)).await;
    cluster.local.kill(&victims).unwrap();
    eventually("the key's own range serves", async || client.put(own.clone(), "other").await.ok()).await;
    run(&mut cluster.command("import"), input)
}

#[tokio::test]
async fn an_import_is_served_beside_a_dead_range_of_longer_keys() {
    import_beside_a_dead_range(b"", INPUT).await.succeeds();
}

#[tokio::test]
async fn an_import_is_served_beside_a_dead_range_of_keys_that_go_on_with_zeros() {
    import_beside_a_dead_range(b"\0\0", INPUT).await.succeeds();
}

#[tokio::test]
async fn an_import_that_has_stored_some_lines_does_not_say_that_nothing_was_changed() {
    let ran =
        import_beside_a_dead_range(b"", &format!("{INPUT}17,1,P\x08,scanned\n")).await.fails(4, "line 2");
    assert!(!ran.stderr.contains("Nothing was changed"), "{}", ran.stderr);
}
