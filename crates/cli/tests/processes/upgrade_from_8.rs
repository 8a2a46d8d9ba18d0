//! The directories, the continued backup and the feed's cursor that the release ddb46317 wrote.

use std::collections::BTreeMap;
use std::fs;

use serde_json::{Value, json};

use crate::support::*;

/// Returns the values that a reader has after these lines of `changes --json --hex` or `scan --json --hex`.
fn copy_after(lines: &str) -> BTreeMap<String, String> {
    let mut copy = BTreeMap::new();
    for line in lines.lines() {
        let change: Value = line.parse().unwrap();
        let text = |field: &Value| field.as_str().map(String::from);
        if let Some(range) = change.get("replace") {
            let (from, to) = (text(&range["from_hex"]).unwrap(), text(&range["to_hex"]));
            copy.retain(|key, _| *key < from || to.as_ref().is_some_and(|to| key >= to));
        } else {
            copy.insert(text(&change["key_hex"]).unwrap(), text(&change["value_hex"]).unwrap());
        }
    }
    copy
}

/// Goes on from the release's cursor, and checks that its reader ends with an exact copy.
fn assert_feed_goes_on(cluster: &Cluster) {
    let cursor = cluster.dir().join("copy-of-the-cursor");
    fs::copy(cluster.dir().join("cursor"), &cursor).unwrap();
    let earlier = fs::read_to_string(cluster.dir().join("changes.json")).unwrap();
    let later = cluster.run(&format!("changes --json --hex --cursor {}", cursor.display())).succeeds();
    assert!(later.lines().count() < earlier.lines().count() / 2, "it began again");
    assert!(copy_after(&(earlier + &later)) == copy_after(&cluster.run("scan --json --hex").succeeds()));
}

fn assert_whole(cluster: &Cluster, format: u32) {
    assert_eq!(cluster.run("upgrade status --json").json()["format"], format);
    release::assert_same_records(&cluster.run("scan --json").succeeds(), cluster.dir());
    let records = fs::read_to_string(cluster.dir().join("records.json")).unwrap();
    let found = cluster.run("where 1Z12 --json --timeout 60s").succeeds();
    assert_eq!(found.lines().count(), records.matches(r#""parcel":"1Z12""#).count());
    assert_feed_goes_on(cluster);
    let status = cluster.status();
    assert_eq!(json!([status["repair_after_ms"], status["retention_depots"]]), json!([420_000, "9"]));
    cluster.check();
}

#[test]
fn records_settings_the_index_and_a_cursor_hold_before_and_after_finalize() {
    let cluster = Cluster::of_release(release::FORMAT_8);
    assert_whole(&cluster, 8);
    cluster.run("upgrade finalize --yes").succeeds();
    cluster.local.kill(&[0, 1, 2, 3]).unwrap();
    cluster.local_command("up").succeeds();
    assert_whole(&cluster, 9);
}

#[test]
fn the_backup_is_continued_and_then_restored() {
    let files = release::unpack(release::FORMAT_8);
    let backup = files.path().join("backup").display().to_string();
    let cluster = Cluster::of_release(release::FORMAT_8);
    cluster.run("put 12/1/1Z1 new").succeeds();
    cluster.run("delete empty").succeeds();
    cluster.run(&format!("backup {backup} --incremental")).succeeds();
    let mut expected = copy_after(&cluster.run("scan --json --hex").succeeds());
    drop(cluster);

    let cluster = Cluster::up(1, "");
    cluster.run(&format!("restore {backup}")).succeeds();
    // A backup keeps what retention has removed, which is the year 2020 of depot 9.
    let expired = copy_after(&cluster.run("scan --json --hex --from 00000009 --to 000000090006").succeeds());
    assert_eq!(expired.len(), 100);
    expected.extend(expired);
    assert!(copy_after(&cluster.run("scan --json --hex").succeeds()) == expected);
}
