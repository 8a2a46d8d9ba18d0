//! `rightlink rewind`

use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rewind_brings_back_what_was_deleted_and_leaves_what_was_written() {
    let cluster = Cluster::up(3, "--leaf-records 16");
    let client = cluster.client().await;
    let mut expected: Records =
        [17, 18].repeat(1500).into_iter().map(key).map(|key| (key.clone(), value_of(&key))).collect();
    put_all(&client, &expected).await;
    let snapshot = cluster.run("snapshot").succeeds();
    let rewind = |words: &str| cluster.run(&format!("rewind {snapshot} --from 17 --to 18 {words}"));
    assert!(rewind("").succeeds().contains("nothing to rewind"));

    cluster.run("delete --from 17 --to 19 --yes").succeeds();
    expected.retain(|key, _| key[3] == 17);
    let since =
        Records::from([(expected.keys().nth(700).unwrap().clone(), "again".into()), (key(17), "new".into())]);
    put_all(&client, &since).await;
    expected.extend(since);
    let preview = rewind("").fails(2, "add --yes").stderr;
    assert!(
        preview.contains("1,499 records deleted") && preview.contains("2 records written, which will stay"),
        "{preview}"
    );
    assert_eq!(rewind("--yes").succeeds(), "Brought back 1,499 records.\n");
    assert_holds_exactly(&cluster, &expected).await;
    assert!(rewind("--yes").succeeds().contains("nothing to rewind"));
}

#[test]
fn writes_are_reverted_only_once_they_are_saved_and_an_import_brings_them_back() {
    let cluster = Cluster::up(1, "");
    cluster.run("table create loads --key bytes --atomic").succeeds();
    let write = |steps: &str| run(&mut cluster.command("atomic --table loads"), steps).succeeds();
    let records = || cluster.run("scan --table loads").succeeds();
    write(
        r#"{"put": "17/a", "value": "old"} {"put": "17/b", "value": "moves"} {"put": "17/z", "value": "same"}"#,
    );
    let (snapshot, before) = (cluster.run("snapshot").succeeds(), records());
    write(
        r#"{"put": "17/a", "value": "new"} {"delete": "17/b"} {"put": "17/c", "value": "moves"} {"put": "17/z", "value": "same"}"#,
    );
    let (file, after) = (cluster.dir().join("saved.json"), records());
    let rewind = |words: &str| cluster.run(&format!("rewind {snapshot} --table loads {words}"));
    rewind("").fails(2, "in both places");
    for path in [cluster.dir().join("missing/saved.json"), cluster.dir().into()] {
        rewind(&format!("--yes --revert-writes {}", path.display())).fails(2, "cannot create");
    }
    assert_eq!(records(), after);
    let report = rewind(&format!("--yes --revert-writes {}", file.display())).succeeds();
    assert_eq!((&report[..], records()), ("Brought back 1 record, and reverted 2 records.\n", before));
    cluster.run(&format!("import --table loads {}", file.display())).succeeds();
    assert_eq!(records(), "17/a\tnew\n17/b\tmoves\n17/c\tmoves\n17/z\tsame\n");
}

#[test]
fn a_snapshot_that_lacks_some_of_the_keys_changes_none() {
    let cluster = Cluster::up(1, "");
    cluster.run("put 17/1/a v").succeeds();
    let snapshot = cluster.run("snapshot --from 17 --to 18").succeeds();
    cluster.run("delete 17/1/a").succeeds();
    cluster.run(&format!("rewind {snapshot} --from 17 --to 19 --yes")).fails(3, "outside its range");
    cluster.run("rewind 0123456789abcdef --from 17 --to 18 --yes").fails(3, "too old");
    assert_eq!(cluster.run("count").succeeds(), "0\n");
}

/// Bug 761.
#[test]
fn a_rewind_says_which_table_it_has_compared() {
    let cluster = Cluster::up(1, "");
    cluster.run("table create loads --key bytes").succeeds();
    cluster.run("put --table loads truck-7 loaded").succeeds();
    let snapshot = cluster.run("snapshot").succeeds();
    cluster.run("delete --table loads truck-7").succeeds();
    let plain = cluster.run(&format!("rewind {snapshot} --yes")).stderr;
    assert!(plain.contains("of the default table") && plain.contains("give --table"), "{plain}");
    let named =
        cluster.run(&format!("rewind {snapshot} --table loads")).fails(2, "of the table `loads`").stderr;
    assert!(!named.contains("give --table"), "{named}");
}

/// Bug 768. A limit on the size of files stands in for a full disk.
#[test]
fn the_file_of_a_rewind_that_ran_out_of_room_can_be_imported() {
    let cluster = Cluster::up(1, "");
    let import = |value: &str| {
        let lines =
            String::from_iter((0..400).map(|n| format!("17,{},p,{value}\n", 1_790_000_000_000_000u64 + n)));
        run(&mut cluster.command("import"), &lines).succeeds()
    };
    import("old");
    let snapshot = cluster.run("snapshot").succeeds();
    import(&"new".repeat(5000));
    let (file, after) = (cluster.dir().join("saved.json"), cluster.run("scan").succeeds());
    let rewind = cluster.command(&format!("rewind {snapshot} --yes --revert-writes {}", file.display()));
    run(&mut limited("trap '' XFSZ; ulimit -f 5000", &rewind), "").fails(4, "cannot write");
    assert!(cluster.run("scan").succeeds() != after);
    cluster.run(&format!("import {}", file.display())).succeeds();
    assert!(cluster.run("scan").succeeds() == after);
}
