//! A point has the tables that go with its records, and `--verify` and `restore` agree on what it has.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rightlink_client::{ScanKey, Until, Update};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::audit::Announcement;
use rightlink_wire::{FailureKind, Op, Outcome, TableId, TableKind};
use rustix::process::Signal;

use crate::backup::{Job, SMALL_NODES, fill, parts_in};
use crate::backup_links::now;
use crate::support::bucket::{Fault, MockBucket};
use crate::support::*;

const ALL: usize = usize::MAX;
const IN_BUCKET: &str = "s3://scans/north";

fn with_path(cluster: Cluster) -> (Cluster, String) {
    let path = format!("{}/backup", cluster.dir().display());
    (cluster, path)
}

/// Makes a table of bytes with these flags, and with so many records whose keys begin with `word`.
fn make(cluster: &Cluster, table: &str, flags: &str, word: &str, records: usize) {
    cluster.run(&format!("table create {table} --key bytes {flags}")).succeeds();
    add(cluster, table, word, records);
}

fn add(cluster: &Cluster, table: &str, word: &str, records: usize) {
    let lines = String::from_iter((0..records).map(|n| format!("{word}-{n:06}/p,{}\n", "v".repeat(100))));
    run(&mut cluster.command(&format!("import --table {table}")), &lines).succeeds();
}

fn count(cluster: &Cluster, table: &str) -> Option<usize> {
    cluster.run(&format!("count --table {table}")).stdout.trim().replace(',', "").parse().ok()
}

fn in_bucket(bucket: &Arc<MockBucket>, cluster: &Cluster, words: &str) -> std::process::Command {
    bucket.admit("job", cluster.command(&format!("{words} {IN_BUCKET}")))
}

/// Bug 717.
#[tokio::test]
async fn a_point_of_one_moment_has_the_tables_of_that_moment() {
    let (cluster, path) = with_path(Cluster::up(1, ""));
    make(&cluster, "old", "", "load", 10);
    make(&cluster, "filler", "", "x", 1);
    cluster.run(&format!("backup {path} --incremental")).succeeds();
    let has_snapshot = || !["", "[]"].contains(&cluster.run("snapshot list --json").succeeds().trim());
    let increment = eventually("an increment was paused with its snapshot open", async || {
        add(&cluster, "filler", "x", 50_000);
        let mut job = Job::start(&cluster, &format!("backup {path} --incremental"));
        while job.is_running() {
            job.signal(Signal::STOP);
            if has_snapshot() {
                return Some(job);
            }
            job.signal(Signal::CONT);
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        None
    })
    .await;
    make(&cluster, "new", "", "load", 10);
    cluster.run("table drop old --yes").succeeds();
    increment.signal(Signal::CONT);
    increment.succeeds();
    let target = Cluster::up(1, "");
    assert!(target.run(&format!("restore {path}")).stderr.contains("one moment"));
    let found = ["old", "new"].map(|table| count(&target, table));
    assert!(matches!(found, [Some(10), None] | [None, Some(10)]), "{found:?}");
}

/// Bug 727.
#[tokio::test]
async fn a_full_copy_is_not_finished_until_it_has_read_its_tables() {
    let (bucket, cluster) = (MockBucket::start(), Cluster::up(1, ""));
    let [begun, part] = ["PUT begun", "PUT .part"].map(|words| bucket.trap(words, Fault::Hold, ALL));
    let backup = Job::of(in_bucket(&bucket, &cluster, "backup --timeout 1s"));
    begun.sprung().await;
    make(&cluster, "loads", "", "load", 10);
    drop(begun);
    part.sprung().await;
    cluster.local.kill(&[0]).unwrap();
    drop(part);
    let (code, said) = backup.ends();
    assert!(code == Some(3) && said.contains("The backup is incomplete"), "{said}");
    cluster.local_command("up").succeeds();
    run(&mut in_bucket(&bucket, &cluster, "backup"), "").succeeds();
    let target = Cluster::up(1, "");
    run(&mut in_bucket(&bucket, &target, "restore"), "").succeeds();
    assert_eq!(count(&target, "loads"), Some(10));
}

/// Bug 727.
#[tokio::test]
async fn a_backup_is_neither_sound_nor_reported_while_one_share_lacks_its_last_step() {
    let (cluster, path) = with_path(Cluster::up(1, SMALL_NODES));
    make(&cluster, "trucks", "--atomic", "truck", 1_000);
    cluster.converged().await;
    let back_up = |share: u8| cluster.run(&format!("backup {path} --share {share}/2")).succeeds();
    back_up(2);
    // This leaves what a kill would have left.
    for file in fs::read_dir(format!("{path}/share-2")).unwrap().map(|entry| entry.unwrap().path()) {
        if file.ends_with("latest") || file.extension().is_some_and(|ending| ending == "link") {
            fs::remove_file(file).unwrap();
        }
    }
    back_up(1);
    rightlink(&format!("backup {path} --verify")).fails(1, "lacks its last step");
    assert!(cluster.status()["backup_age_ms"].is_null());
    back_up(2);
    rightlink(&format!("backup {path} --verify")).succeeds();
}

/// Bugs 716, 718 and 720. `tests/backups-d796e2ab/README.md` says how these came about.
#[test]
fn the_faulty_backups_of_earlier_releases_are_found_and_give_back_their_records() {
    let cases = [
        ("stale-tables", "names an earlier release has left out", "--reserved-into rest", Some(3)),
        ("stripped", "names an earlier release has left out", "--reserved-into rest", Some(3)),
        ("unread-tables", "has only the default table", "--partial", None),
    ];
    for (name, complaint, flags, records) in cases {
        let (target, path) = (Cluster::up(1, ""), format!("tests/backups-d796e2ab/{name}"));
        rightlink(&format!("backup {path} --verify")).fails(1, complaint);
        target.run(&format!("restore {path}")).fails(2, flags.split(' ').next().unwrap());
        target.run(&format!("restore {path} --table loads")).fails(2, "Nothing was changed");
        target.run(&format!("restore {path} {flags}")).succeeds();
        assert_eq!((target.run("get key").succeeds(), count(&target, "rest")), ("value\n".into(), records));
    }
}

/// Bug 720. Earlier releases refuse a file whose envelope names a format above 3.
#[test]
fn a_backup_of_format_11_is_kept_from_earlier_releases_and_always_restores() {
    let (cluster, path) = with_path(Cluster::up(1, ""));
    (0..2).for_each(|_| _ = cluster.run(&format!("backup {path} --incremental")).succeeds());
    for file in [Path::new(&path).join("manifest"), crate::backup::link_in(Path::new(&path), 1).unwrap()] {
        assert!(fs::read(file).unwrap().starts_with(b"rlbackup\0\0\0\x04"));
    }
    cluster.run("restore tests/backup-format-4").succeeds();
    assert_eq!((cluster.run("get key").succeeds(), count(&cluster, "loads")), ("value\n".into(), Some(3)));
}

/// Bug 722.
#[test]
fn a_restore_takes_no_earlier_point_from_that_of_one_table() {
    let ((cluster, path), target) = (with_path(Cluster::up(1, "")), Cluster::up(1, ""));
    make(&cluster, "loads", "", "old", 10);
    cluster.run(&format!("backup {path} --incremental")).succeeds();
    target.run(&format!("restore {path} --table loads")).succeeds();
    cluster.run("put --table loads old-000000/p changed").succeeds();
    make(&cluster, "later", "", "new", 10);
    cluster.run(&format!("backup {path} --incremental")).succeeds();
    target.run(&format!("restore {path}")).fails(2, "not empty");
    make(&target, "later", "", "stranger", 1);
    target.run(&format!("restore {path} --table later")).fails(2, "not empty");
}

/// Bug 723.
#[tokio::test]
async fn an_interrupted_restore_finishes_its_point_although_its_table_has_been_made_again() {
    for kind in ["", "--atomic"] {
        let ((cluster, path), target) = (with_path(Cluster::up(1, "")), Cluster::up(1, ""));
        make(&cluster, "plan", "", "monday", 10);
        cluster.run(&format!("backup {path} --incremental")).succeeds();
        let restore = format!("restore {path} --table plan");
        target.run(&restore).succeeds();
        // This leaves what an interruption would have left: some of the records, and a restore that has not ended.
        target.run("delete --table plan --from monday-000003 --yes").succeeds();
        let trail = target.run("audit").succeeds();
        let backup =
            trail.lines().rev().find_map(|line| line.split_once(" from the ")).unwrap().1.trim().into();
        let keys = TableId::new(TableKind::default(), 1).keys();
        target.client().await.announce(Announcement::Restore { backup, keys }).await.unwrap();

        cluster.run("table drop plan --yes").succeeds();
        make(&cluster, "plan", kind, "tuesday", 5);
        cluster.run(&format!("backup {path} --incremental")).succeeds();
        target.run(&restore).succeeds();
        assert_eq!(count(&target, "plan"), Some(10));
    }
}

/// Bug 843.
#[tokio::test]
async fn a_restore_that_was_killed_after_making_a_table_fills_it_although_the_backup_has_dropped_it_since() {
    let (bucket, cluster, target) = (MockBucket::start(), Cluster::up(1, ""), Cluster::up(1, ""));
    make(&cluster, "loads", "", "load", 10);
    run(&mut in_bucket(&bucket, &cluster, "backup --incremental"), "").succeeds();
    let (restore, trap) = restore_until_a_table_is_made(&bucket, &target).await;
    restore.signal(Signal::KILL);
    restore.ends();
    drop(trap);
    assert_eq!(count(&target, "loads"), Some(0));
    cluster.run("table drop loads --yes").succeeds();
    run(&mut in_bucket(&bucket, &cluster, "backup --incremental"), "").succeeds();
    run(&mut in_bucket(&bucket, &target, "restore"), "").succeeds();
    assert_eq!(count(&target, "loads"), Some(10));
}

/// Returns a restore that has made a table, and the trap in which its next read of a part waits.
async fn restore_until_a_table_is_made(bucket: &Arc<MockBucket>, target: &Cluster) -> (Job, impl Sized) {
    let hold = || bucket.trap("GET .part", Fault::Hold, ALL);
    let mut trap = hold();
    let mut restore = Job::of(in_bucket(bucket, target, "restore --parallel 1"));
    loop {
        trap.sprung().await;
        if restore.said().contains("Created the table") {
            return (restore, trap);
        }
        trap = hold();
    }
}

/// Bug 729.
#[tokio::test]
async fn a_restore_that_fails_after_making_a_table_says_so() {
    let (bucket, cluster, target) = (MockBucket::start(), Cluster::up(1, ""), Cluster::up(1, ""));
    make(&cluster, "loads", "", "load", 1);
    run(&mut in_bucket(&bucket, &cluster, "backup"), "").succeeds();
    let (restore, trap) = restore_until_a_table_is_made(&bucket, &target).await;
    bucket.remove(".part");
    drop(trap);
    let (code, said) = restore.ends();
    assert!(code == Some(4) && said.contains("tables may have been made"), "{said}");
    assert!(!said.contains("Nothing was changed"), "{said}");
}

/// Bugs 728 and 735.
#[test]
fn a_tables_retention_is_named_by_its_points_and_by_a_merge_that_finds_the_table_made() {
    let ((cluster, path), target) = (with_path(Cluster::up(1, "")), Cluster::up(1, ""));
    cluster.run("table create temps --key timed --retention 7d").succeeds();
    (0..2).for_each(|_| _ = cluster.run(&format!("backup {path} --incremental")).succeeds());
    target.run("table create temps --key timed").succeeds();
    let said = target.run(&format!("restore {path} --merge")).stderr;
    assert!(said.contains("`rightlink table set temps --retention 7d`"), "{said}");
    assert!(said.contains("In tables with a retention, the exception is records dated before"), "{said}");
}

/// Bug 755.
#[tokio::test]
async fn a_prune_removes_what_had_expired_in_a_table_that_was_dropped() {
    let (cluster, path) = with_path(Cluster::up(1, ""));
    let (secret, back_up) =
        ("qwertzuiop", || cluster.run(&format!("backup {path} --incremental")).succeeds());
    let is_kept = || {
        let has = |part| fs::read(part).unwrap().windows(secret.len()).any(|it| it == secret.as_bytes());
        parts_in(Path::new(&path)).into_iter().any(has)
    };
    cluster.run("table create people --key timed").succeeds();
    cluster.run(&format!("put --table people 4/2001-01-01T00:00:00Z/ann {secret}")).succeeds();
    back_up();
    cluster.run("table set people --retention 1h --yes").succeeds();
    until("it has expired", || !back_up().is_empty() && count(&cluster, "people") == Some(0)).await;
    for is_dropped in [false, true] {
        if is_dropped {
            cluster.run("table drop people --yes").succeeds();
        }
        back_up();
        rightlink(&format!("backup {path} --prune-before {}", now())).succeeds();
        assert_eq!(is_kept(), !is_dropped);
    }
}

/// Bug 731.
#[tokio::test]
async fn no_part_of_a_backup_begins_in_the_parcel_index() {
    let (cluster, path) = with_path(Cluster::up(1, SMALL_NODES));
    cluster.run("set parcel-index on").succeeds();
    let scan = |n: u64| (ScanKey::new(1, 1_800_000_000_000_000 + n, format!("P{n}")).encode(), "v".into());
    fill(&cluster, &(0..2_000).map(scan).collect()).await;
    cluster.run("where P1999").succeeds();
    cluster.converged().await;
    for share in 1..=4 {
        let said = cluster.run(&format!("backup {path} --share {share}/4")).succeeds();
        assert!(!said.contains("holds 0 records"), "{said}");
    }
}

/// Bug 732.
#[tokio::test]
async fn the_increment_that_ends_a_full_copy_outlasts_a_late_scan_that_expires() {
    let (bucket, cluster) = (MockBucket::start(), Cluster::up(1, ""));
    make(&cluster, "loads", "--atomic", "load", 1);
    // No hold counts then, as for a reader.
    cluster.run("set max-hold 0s").succeeds();
    let part = bucket.trap("PUT .part", Fault::Hold, ALL);
    let backup = Job::of(in_bucket(&bucket, &cluster, "backup"));
    part.sprung().await;
    cluster.run("put 7/2001-01-01T00:00:00Z/late v").succeeds();
    cluster.run("set retention 1h --depots 7 --yes").succeeds();
    until("it has expired", || count(&cluster, "default") == Some(0)).await;
    drop(part);
    backup.succeeds();
    let verdict = run(&mut in_bucket(&bucket, &cluster, "backup --verify"), "").succeeds();
    assert!(verdict.contains("The exception is scans dated before"), "{verdict}");
}

/// Bug 832.
#[tokio::test]
async fn a_full_copy_that_is_ended_late_names_what_has_expired_in_its_tables_meanwhile() {
    let (bucket, cluster) = (MockBucket::start(), Cluster::up(1, ""));
    make(&cluster, "loads", "--atomic", "load", 1);
    cluster.run("set max-hold 0s").succeeds();
    let link = bucket.trap("PUT .link", Fault::Status(403), ALL);
    assert_eq!(run(&mut in_bucket(&bucket, &cluster, "backup"), "").code, Some(1));
    drop(link);
    cluster.run("table create temps --key timed").succeeds();
    cluster.run("put --table temps 7/2001-01-01T00:00:00Z/late v").succeeds();
    cluster.run("table set temps --retention 1h --yes").succeeds();
    until("it has expired", || count(&cluster, "temps") == Some(0)).await;
    for words in ["backup", "backup --incremental", "backup --verify"] {
        let said = run(&mut in_bucket(&bucket, &cluster, words), "").succeeds();
        assert!(said.contains("In tables with a retention, the exception is records dated before"), "{said}");
    }
}

/// Bugs 718 and 719. A follower of `49cb1986` asks as any reader of the default table does, and so does a backup through its proxy.
/// Neither stores a page that has no account of its removals.
#[tokio::test]
async fn no_reader_of_the_default_table_is_assured_that_it_has_all_keys_once_there_are_tables() {
    let cluster = Cluster::up(1, "");
    let is_assured = async || {
        let (mut feed, mut is_assured) =
            (cluster.client().await.changes(&[], None, None, Until::CaughtUp).unwrap(), true);
        while let Some(Update::Page(page)) = feed.next_update().await.unwrap() {
            is_assured &= page.removals.is_some();
        }
        is_assured
    };
    assert!(is_assured().await);
    make(&cluster, "loads", "", "load", 1);
    assert!(!is_assured().await);
}

/// Bug 719. An old proxy is known by its poll, after a greeting that states no format.
#[tokio::test]
async fn an_old_proxy_behind_a_new_one_is_named_before_finalize_and_refused_after_it() {
    let cluster = Cluster::of_release(release::FORMAT_9);
    let hub = cluster.proxy(0, None).await;
    let mut old = RawConnection::open(hub.address());
    let poll = Op::from(&AdminRequest::Revocations { known: None });
    until("the poll is answered", || matches!(old.call(poll.clone()).outcome, Outcome::Admin(_))).await;
    let ran = cluster.run("upgrade status");
    assert!((ran.stdout + &ran.stderr).contains("with a proxy of an earlier release behind it"));

    let finalized = Cluster::up(1, "");
    let hub = finalized.proxy(0, None).await;
    let mut old = RawConnection::open(hub.address());
    let is_denied =
        |outcome| matches!(outcome, Outcome::Failed(failure) if failure.kind == FailureKind::Denied);
    until("the poll is refused", || is_denied(old.call(poll.clone()).outcome)).await;
}

/// Bug 716.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_roster_is_confirmed_through_a_proxy_but_not_by_a_machine_without_a_majority() {
    let cluster = Cluster::up(3, "--secure");
    let issue = format!(
        "cert issue hub --role proxy --host 127.0.0.1 --dir {}",
        cluster.local.authority_dir().display()
    );
    let proxy = cluster.proxy(0, Some(Path::new(rightlink(&issue).succeeds().trim()))).await;
    let (client, first) = (cluster.client().await, &cluster.local.addresses()[0]);
    let Ok(AdminReply::Roster(known)) = client.admin(first, AdminRequest::Roster).await else { panic!() };
    make(&cluster, "loads", "", "load", 1);
    let request = AdminRequest::confirmed_roster(known.home());
    let reply =
        eventually("it is confirmed", async || client.admin(proxy.address(), request.clone()).await.ok())
            .await;
    assert!(matches!(reply, AdminReply::Roster(roster) if roster.tables().named("loads").is_some()));
    cluster.local.kill(&[1, 2]).unwrap();
    assert!(client.with_timeout(Duration::from_secs(2)).admin(first, request).await.is_err());
}
