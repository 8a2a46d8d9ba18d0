//! The change feed, from the command line and the Rust client.

use std::collections::BTreeSet;
use std::io::Read;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use rightlink_client::{Until, Update};
use rightlink_protocol::client::feed::Cursor;
use rightlink_tree::Revision;
use serde_json::Value;

use crate::support::*;

#[test]
fn the_command_prints_late_uploads_and_deletes_and_refuses_a_cursor_that_does_not_fit() {
    let cluster = Cluster::up(1, "");
    let cursor = cluster.dir().join("cursor");
    let command = format!("changes --from 17 --to 18 --json --cursor {}", cursor.display());
    let changes = || -> Vec<Value> {
        cluster.run(&command).succeeds().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    };
    let values = || changes().iter().map(|line| line["value"].clone()).collect::<Vec<_>>();
    cluster.run("put 17/2027-01-01T08:00:00Z/A first").succeeds();
    cluster.run("put 18/2027-01-01T08:00:00Z/A elsewhere").succeeds();
    let [first] = changes().try_into().unwrap();
    assert!(first["value"] == "first" && first["revision"].is_string());
    assert!(values().is_empty());
    cluster.run("put 17/2027-01-01T07:00:00Z/B late").succeeds();
    cluster.local.kill(&[0]).unwrap();
    cluster.run(&format!("{command} --timeout 1s")).fails(3, "held back");
    cluster.local.start(&[0]).unwrap();
    assert_eq!(values(), ["late"]);
    cluster.run("delete 17/2027-01-01T08:00:00Z/A").succeeds();
    // A leader that had stayed up might have the delete in memory.
    cluster.local.kill(&[0]).unwrap();
    cluster.local.start(&[0]).unwrap();
    let before = std::fs::read(&cursor).unwrap();
    let [replace] = changes().try_into().unwrap();
    let [from, to] =
        ["from_hex", "to_hex"].map(|bound| replace["replace"][bound].as_str().unwrap().to_owned());
    assert_eq!(format!("{from}00"), to);
    std::fs::write(&cursor, before).unwrap();
    let deleted = cluster.run(&command.replace("--json", "--deletes")).succeeds();
    assert_eq!(deleted.trim_end(), "delete\t17/2027-01-01T08:00:00Z/A");

    cluster.run(&command.replace("--to 18", "--to 19")).fails(2, "another range");
    Cluster::up(1, "").run(&command).fails(2, "the cursor is stale");
    std::fs::write(&cursor, "").unwrap();
    cluster.run(&command).fails(2, "name a file that does not exist yet");
    std::fs::write(&cursor, "notes").unwrap();
    cluster.run(&command).fails(2, "damaged");
    assert_eq!(std::fs::read(&cursor).unwrap(), b"notes");
}

#[test]
fn a_feed_of_some_depots_begins_now_and_says_up_to_when_it_is_complete() {
    let cluster = Cluster::up(1, "");
    let cursor = cluster.dir().join("cursor");
    let command = format!("changes --depots 1,3-4 --from-now --complete-to --cursor {}", cursor.display());
    let put = |depot, parcel| cluster.run(&format!("put {depot}/2027-01-01T08:00:00Z/{parcel} v")).succeeds();
    (1..=5).for_each(|depot| _ = put(depot, "old"));
    cluster.local.kill(&[0]).unwrap();
    cluster.run(&format!("{command} --timeout 1s")).fails(3, "");
    assert!(!cursor.exists(), "it would have no place for the keys that are down");
    cluster.local.start(&[0]).unwrap();
    assert!(cluster.run(&command).succeeds().starts_with("complete\t"));

    (1..=5).for_each(|depot| _ = put(depot, "new"));
    let written = SystemTime::now();
    let printed = cluster.run(&command).succeeds();
    let (changes, time) = printed.trim_end().split_once("complete\t").unwrap();
    let keys = BTreeSet::from_iter(changes.lines().map(|line| line.split('\t').nth(1).unwrap().to_owned()));
    assert_eq!(keys, [1, 3, 4].map(|depot| format!("{depot}/2027-01-01T08:00:00Z/new")).into());
    assert!(
        (written - Duration::from_secs(1)..SystemTime::now())
            .contains(&humantime::parse_rfc3339(time).unwrap())
    );
    cluster.run(&command.replace("3-4", "3")).fails(2, "another range");
    cluster.run(&format!("{command} --from 7")).fails(2, "none of those depots");

    cluster.local.kill(&[0]).unwrap();
    assert!(
        !cluster.run(&format!("{command} --timeout 1s")).fails(3, "held back").stdout.contains("complete")
    );
}

#[test]
fn a_cursor_is_given_what_a_restore_writes_to_its_cluster_and_is_stale_in_a_new_one() {
    let (cluster, new) = (Cluster::up(1, ""), Cluster::up(1, ""));
    let changes = format!("changes --json --cursor {}", cluster.dir().join("cursor").display());
    let backup = cluster.dir().join("backup");
    cluster.run("put 17/2027-01-01T08:00:00Z/A saved").succeeds();
    cluster.run(&format!("backup {}", backup.display())).succeeds();
    cluster.run("put 17/2027-01-01T08:00:00Z/A later").succeeds();
    assert!(cluster.run(&changes).succeeds().contains("later"));
    cluster.run("delete 17/2027-01-01T08:00:00Z/A").succeeds();

    let restore = format!("restore {}", backup.display());
    cluster.run(&restore).succeeds();
    assert!(cluster.run(&changes).succeeds().lines().last().unwrap().contains("saved"));
    new.run(&restore).succeeds();
    new.run(&changes).fails(2, "the cursor is stale");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_is_given_each_write_once_although_a_machine_dies() {
    let cluster = Cluster::up(3, "");
    let client = cluster.client().await;
    let mut feed = client.changes(b"", None, None, Until::Dropped).unwrap();
    for key in (0..20u8).rev() {
        if key == 10 {
            cluster.local.kill(&[0]).unwrap();
        }
        let revision = client.put_returning_revision(vec![key], "v").await.unwrap().unwrap();
        let page = loop {
            match feed.next_update().await.unwrap().unwrap() {
                Update::Page(page) if !page.is_empty() => break page,
                _ => {}
            }
        };
        assert_eq!(page.entries().collect::<Vec<_>>(), [(&[key][..], &b"v"[..], revision)]);
    }
}

#[test]
fn an_unfinished_line_in_the_output_file_is_removed_before_the_next_run_prints() {
    let cluster = Cluster::up(1, "");
    let (log, cursor) = (cluster.dir().join("log"), cluster.dir().join("cursor"));
    let changes = || {
        let file = std::fs::File::options().append(true).create(true).open(&log).unwrap();
        run(cluster.command(&format!("changes --cursor {}", cursor.display())).stdout(file), "").succeeds();
        std::fs::read_to_string(&log).unwrap()
    };
    cluster.run("put a first").succeeds();
    let whole = changes();
    cluster.run("put b second").succeeds();
    std::fs::write(&log, format!("{whole}put\tb\tsec")).unwrap();
    assert_eq!(changes(), format!("{whole}put\tb\tsecond\n"));
}

#[test]
fn a_range_that_an_interrupted_run_has_emptied_is_printed_whole_by_the_next() {
    let cluster = Cluster::up(1, "");
    let path = cluster.dir().join("cursor");
    let changes = format!("changes --from a --to z --cursor {}", path.display());
    cluster.run("put c deleted").succeeds();
    cluster.run(&changes).succeeds();
    cluster.run("delete --from a --to z --yes").succeeds();
    cluster.run("put b kept").succeeds();
    let mut interrupted = cluster.command(&changes).stdout(Stdio::piped()).spawn().unwrap();
    let mut first_line = [0; 12];
    interrupted.stdout.as_mut().unwrap().read_exact(&mut first_line).unwrap();
    assert_eq!(&first_line, b"replace\ta\tz\n");
    interrupted.kill().unwrap();
    interrupted.wait().unwrap();

    let cursor = Cursor::decode(&std::fs::read(&path).unwrap()).unwrap();
    assert_eq!(
        cursor.furthest(),
        Revision::OF_FORMAT_7,
        "the cursor claims records that the reader has dropped"
    );
    assert_eq!(cluster.run(&changes).succeeds(), "replace\ta\tz\nput\tb\tkept\n");
}

#[test]
fn the_range_of_the_index_is_emptied_once_for_each_time_that_the_index_is_turned_on_in_format_9() {
    let cluster = Cluster::of_release(release::FORMAT_9);
    let changes =
        || cluster.run(&format!("changes --cursor {}", cluster.dir().join("cursor").display())).succeeds();
    let turn_on = || {
        cluster.run("set parcel-index on").succeeds();
        cluster.run("where P --timeout 60s").succeeds();
    };
    cluster.run("put 17/1/P scanned").succeeds();
    turn_on();
    assert!(changes().contains("scanned"));
    assert_eq!(changes(), "");
    // An interrupted run could now print a user's key of that range, which is deleted again before the next.
    cluster.run("set parcel-index off").succeeds();
    turn_on();
    assert!(changes().starts_with("replace"));
    assert_eq!(changes(), "");
}
