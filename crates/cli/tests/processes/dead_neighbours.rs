//! Imports of a key whose range serves, while the range that begins just after that key has no majority.

use crate::support::*;

const INPUT: &str = "17,1,P,scanned\n";

/// Imports one key. The dead range begins at that key, followed by `gap` and one low byte.
async fn import_beside_a_dead_range(gap: &[u8]) -> Ran {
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
    run(&mut cluster.command("import"), INPUT)
}

#[tokio::test]
async fn an_import_is_served_beside_a_dead_range_of_longer_keys() {
    import_beside_a_dead_range(b"").await.succeeds();
}

#[tokio::test]
async fn an_import_is_served_beside_a_dead_range_of_keys_that_go_on_with_zeros() {
    import_beside_a_dead_range(b"\0\0").await.succeeds();
}
