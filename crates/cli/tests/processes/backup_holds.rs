//! Expiry waits for a backup that has a hold. A point is exact, or the increment is refused (bug 341).

use std::path::Path;

use rightlink_client::{ScanKey, Until, Update};
use rightlink_tree::{Fences, GroupId};

use crate::backup::{SMALL_NODES, fill};
use crate::support::*;

const SCAN: &str = "7/2001-01-01T00:00:00Z/p";
/// It lies behind `SCAN`, is in the backup, and nothing holds it. So expiry has passed both once it has gone.
const WITNESS: &str = "7/2001-01-02T00:00:00Z/p";
const REFUSAL: &str = "cannot be continued: the cluster has forgotten changes that it lacks";

/// A cluster whose backup has the first value of a scan, which has been corrected since.
struct Site {
    cluster: Cluster,
    path: String,
    /// Those of every `backup`.
    flags: String,
}

impl Site {
    fn new(cluster: Cluster) -> Site {
        cluster.run(&format!("put {SCAN} first")).succeeds();
        cluster.run(&format!("put {WITNESS} v")).succeeds();
        Site { path: format!("{}/saved", cluster.dir().display()), cluster, flags: String::new() }
    }

    fn corrected_after(first_flags: &str) -> Site {
        let site = Site::new(Cluster::up(1, ""));
        site.backup(first_flags).succeeds();
        site.correct();
        site
    }

    fn correct(&self) {
        self.cluster.run(&format!("put {SCAN} corrected")).succeeds();
    }

    fn backup(&self, flags: &str) -> Ran {
        self.cluster.run(&format!("backup {} {flags} {}", self.path, self.flags))
    }

    fn has(&self, key: &str) -> bool {
        let ran = self.cluster.run(&format!("get {key}"));
        assert!(matches!(ran.code, Some(0 | 1)), "{ran:?}");
        ran.code == Some(0)
    }

    async fn expire(&self, key: &str) {
        self.cluster.run("set retention 1h --depots 7 --yes").succeeds();
        until("it has expired", || !self.has(key)).await;
    }

    fn restored(&self, key: &str) -> String {
        let target = Cluster::up(1, "");
        target.run(&format!("restore {}", self.path)).succeeds();
        target.run(&format!("get {key}")).stdout.trim().into()
    }

    fn holds(&self) -> Vec<serde_json::Value> {
        self.cluster.status()["holds"].as_array().unwrap().clone()
    }

    /// The correction outlasts its retention until the next increment, which is exact.
    async fn assert_held(&self) {
        self.expire(WITNESS).await;
        assert!(self.has(SCAN));
        let ran = self.backup("--incremental");
        assert!(!ran.stderr.contains("Warning"), "{ran:?}");
        ran.succeeds();
        until("the correction has expired", || !self.has(SCAN)).await;
        self.backup("--incremental").succeeds();
        assert_eq!([SCAN, WITNESS].map(|key| self.restored(key)), ["corrected", "v"]);
    }

    /// Returns what the refused increment said. The backup keeps its last point.
    async fn assert_refused(&self) -> String {
        self.expire(SCAN).await;
        let said = [(); 2].map(|()| self.backup("--incremental").fails(2, REFUSAL).stderr);
        assert_eq!((self.restored(SCAN), self.holds()), ("first".into(), Vec::new()));
        said[0].clone()
    }

    /// Deletes 5 MB of ranges that hold nothing, from this date on.
    async fn flood(&self, micros: u64) {
        let (client, bound) =
            (self.cluster.client().await, |n: u64| ScanKey::new(7, micros + n, "P".repeat(1000)).encode());
        for round in 0..100 {
            let clears =
                (25 * round..25 * round + 25).map(|n| client.clear(bound(2 * n), Some(bound(2 * n + 1))));
            futures::future::try_join_all(clears).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_correction_outlasts_its_retention_and_a_restart_until_the_next_increment_has_it() {
    let site = Site::corrected_after("--incremental");
    site.cluster.local.kill(&[0]).unwrap();
    site.cluster.local_command("up").succeeds();
    let name = site.holds()[0]["name"].as_str().unwrap().to_owned();
    assert!(site.cluster.run("status").stdout.contains(&format!("Expiry waits for {name}.")));
    site.assert_held().await;
    assert!(!rightlink(&format!("backup {} --verify", site.path)).succeeds().contains("exception"));
}

#[tokio::test]
async fn expiry_follows_a_follower_and_each_share_has_its_own_hold() {
    let mut site = Site::new(Cluster::up(1, SMALL_NODES));
    fill(&site.cluster, &(0..1_000).map(|n| (ScanKey::new(9, n, "P").encode(), "v".into())).collect()).await;
    for share in ["2/2", "1/2"] {
        site.flags = format!("--share {share}");
        site.backup("--incremental").succeeds();
    }
    assert_eq!(site.holds().len(), 2);
    site.correct();
    site.expire(WITNESS).await;
    let follow = |share| format!("backup {} --follow --share {share}", site.path);
    let _followers = ["1/2", "2/2"].map(|share| Service::start(&mut site.cluster.command(&follow(share))));
    until("the correction has expired", || !site.has(SCAN)).await;
    assert_eq!(site.restored(SCAN), "corrected");
}

#[tokio::test]
async fn a_share_of_quiet_keys_holds_nothing_that_was_written_elsewhere_before_it_began() {
    let site = Site::new(Cluster::up(1, SMALL_NODES));
    let (client, keys) =
        (site.cluster.client().await, Vec::from_iter((0..1_000).map(|n| ScanKey::new(9, n, "P").encode())));
    site.cluster.run("hold balance 1h").succeeds();
    fill(&site.cluster, &keys.iter().map(|key| (key.clone(), "v".into())).collect()).await;
    // The share's keys stay in the first group, whose counter the corrections leave behind.
    let scan = ScanKey::new(7, 978_307_200_000_000, "p").encode();
    move_leaf(&client, || scan.clone(), GroupId(2)).await;
    (0..10).for_each(|_| site.correct());
    site.backup("--incremental --share 2/2").succeeds();
    site.expire(SCAN).await;
}

#[tokio::test]
async fn a_backup_without_a_hold_is_refused_only_once_it_has_missed_a_write() {
    let site = Site::new(Cluster::up(1, ""));
    site.backup("").succeeds();
    assert!(site.holds().is_empty());
    site.expire(SCAN).await;
    site.backup("--incremental").succeeds();
    assert_eq!(site.restored(SCAN), "first");

    assert!(Site::corrected_after("").assert_refused().await.contains("it had no hold"));
}

#[tokio::test]
async fn a_backup_that_is_not_continued_leaves_no_hold() {
    let site = Site::new(Cluster::up(1, ""));
    site.expire(SCAN).await;
    site.backup("").succeeds();
    assert!(site.holds().is_empty());
}

#[tokio::test]
async fn an_operator_releases_a_hold() {
    let site = Site::corrected_after("--incremental");
    let release = format!("release {}", site.holds()[0]["name"].as_str().unwrap());
    site.cluster.run(&release).succeeds();
    site.cluster.run(&release).fails(1, "there is no hold");
    assert!(site.cluster.run("audit").succeeds().contains("release"));
    assert!(site.assert_refused().await.contains("an operator has released"));
}

#[tokio::test]
async fn a_hold_that_stands_still_lapses_and_says_so() {
    let site = Site::corrected_after("--incremental");
    site.cluster.run("set max-hold 1s").succeeds();
    site.expire(SCAN).await;
    assert_eq!(site.holds()[0]["lapsed"], true);
    assert!(site.cluster.run("status").stdout.contains("! Expiry no longer waits for backup-"));
    assert!(site.assert_refused().await.contains("its hold has lapsed"));
}

#[tokio::test]
async fn with_no_time_for_holds_expiry_never_waits() {
    let site = Site::corrected_after("--incremental");
    site.cluster.run("set max-hold 0s").succeeds();
    site.expire(SCAN).await;
    assert!(site.assert_refused().await.contains("its hold has lapsed"));
}

#[tokio::test]
async fn the_role_for_backups_holds_through_a_proxy_and_a_reader_is_warned() {
    let mut site = Site::new(Cluster::up(1, "--secure"));
    let dir = site.cluster.local.authority_dir();
    let issue = |words| {
        rightlink(&format!("cert issue {words} --dir {}", dir.display())).succeeds().trim().to_owned()
    };
    let proxy = site.cluster.proxy(0, Some(Path::new(&issue("proxy --role proxy --host 127.0.0.1")))).await;
    let cluster = format!("--cluster {}@{}", site.cluster.id(), proxy.address());
    site.flags = format!("--tls {} {cluster}", issue("nightly --role backup"));
    site.backup("--incremental").succeeds();
    site.correct();
    site.assert_held().await;

    (site.path, site.flags) =
        (format!("{}-2", site.path), format!("--tls {}", issue("viewer --role reader")));
    let ran = site.backup("--incremental");
    assert!(ran.stderr.contains("expiry may not wait for this backup"), "{ran:?}");
    ran.succeeds();
    assert_eq!(site.holds().len(), 1);
}

#[tokio::test]
async fn a_backup_from_format_9_outlasts_what_expired_unread_then_and_is_exact_from_its_next_increment_on() {
    let cluster = Cluster::of_release(release::FORMAT_9);
    cluster.run("set retention off").succeeds();
    let site = Site::new(cluster);
    site.backup("--incremental").succeeds();
    site.cluster.run("upgrade finalize --yes").succeeds();
    site.cluster.run("put 7/2000-01-01T00:00:00Z/unread v").succeeds();
    site.expire("7/2000-01-01T00:00:00Z/unread").await;
    until("all have expired", || !site.has(WITNESS)).await;
    site.cluster.run("set retention off").succeeds();
    site.cluster.run(&format!("put {WITNESS} v")).succeeds();
    assert!(site.backup("--incremental").succeeds().contains("The exception is scans dated before"));
    site.correct();
    site.assert_held().await;
}

#[tokio::test]
async fn a_delete_is_obeyed_although_its_note_is_dropped_before_its_scan_would_expire() {
    let site = Site::new(Cluster::up(1, ""));
    site.cluster.run("put 7/2000-01-01T00:00:00Z/earlier v").succeeds();
    site.backup("--incremental").succeeds();
    site.cluster.run(&format!("delete --from {SCAN} --to {SCAN}q --yes")).succeeds();
    site.flood(1_700_000_000_000_000).await;
    site.expire("7/2000-01-01T00:00:00Z/earlier").await;
    site.backup("--incremental").succeeds();
    until("expiry has gone on", || !site.has(WITNESS)).await;
    site.backup("--incremental").succeeds();
    assert_eq!([SCAN, WITNESS].map(|key| site.restored(key)), ["", "v"]);
}

#[tokio::test]
async fn an_increment_is_refused_if_more_expired_scans_are_deleted_than_a_group_can_list() {
    let site = Site::new(Cluster::up(1, ""));
    site.backup("--incremental").succeeds();
    site.expire(WITNESS).await;
    site.cluster.run(&format!("delete --from {SCAN} --to {SCAN}q --yes")).succeeds();
    // While the hold is in force, the deletes would wait for it.
    site.cluster.run("set max-hold 0s").succeeds();
    site.flood(900_000_000_000_000).await;
    site.assert_refused().await;
    // Bug 733.
    let problems = site.cluster.status()["problems"].to_string();
    assert!(problems.contains("cannot be continued"), "{problems}");
    site.cluster.run(problems.split('`').nth(1).unwrap().strip_prefix("rightlink ").unwrap()).succeeds();
    assert!(!site.cluster.status()["problems"].to_string().contains("cannot be continued"));
}

/// Bug 733.
#[tokio::test]
async fn deletes_of_expired_scans_wait_for_a_backup_that_has_a_hold() {
    for is_of_range in [false, true] {
        let site = Site::new(Cluster::up(1, ""));
        site.backup("--incremental").succeeds();
        site.expire(WITNESS).await;
        let range = format!("--from {SCAN} --to {SCAN}q --yes");
        site.cluster.run(&format!("delete {}", if is_of_range { &range } else { SCAN })).succeeds();
        let client = site.cluster.client().await;
        let key = |n: u64| ScanKey::new(7, 900_000_000_000_000 + n, "P".repeat(1000)).encode();
        let delete = async |n: u64| match is_of_range {
            true => client.clear(key(2 * n), Some(key(2 * n + 1))).await,
            false => client.delete(key(n)).await,
        };
        let mut refusals = Vec::new();
        for round in 0..100 {
            let outcomes = futures::future::join_all((25 * round..25 * round + 25).map(&delete)).await;
            refusals.extend(outcomes.into_iter().filter_map(Result::err));
        }
        // A leader also keeps its latest changes in memory.
        site.cluster.local.kill(&[0]).unwrap();
        site.cluster.local_command("up").succeeds();
        site.backup("--incremental").succeeds();
        assert_eq!([SCAN, WITNESS].map(|key| site.restored(key)), ["", "v"]);
        assert!((1..1000).contains(&refusals.len()), "{} were refused", refusals.len());
        assert!(refusals[0].reason().contains("Add an increment"), "{}", refusals[0]);
        eventually("deletes go on", async || delete(2500).await.ok()).await;
    }
}

/// Bug 724.
#[tokio::test]
async fn a_delete_that_is_repeated_after_a_snapshot_does_not_hide_the_first() {
    for delete in [format!("delete {SCAN}"), "delete --from 7 --to 8 --yes".into()] {
        let site = Site::new(Cluster::up(1, ""));
        site.expire(WITNESS).await;
        let cursor = site.cluster.client().await.with_all_tables().present_cursor(&[], None).await.unwrap();
        site.cluster.run(&delete).succeeds();
        // A leader also keeps its latest changes in memory.
        site.cluster.local.kill(&[0]).unwrap();
        site.cluster.local_command("up").succeeds();
        let client = site.cluster.client().await.with_all_tables();
        let client = client.at_own_snapshot(&Fences::all()).await.unwrap();
        site.cluster.run(&delete).succeeds();
        let (mut feed, mut deleted) =
            (client.changes(&[], None, Some(&cursor), Until::CaughtUp).unwrap(), Vec::new());
        while let Some(Update::Page(page)) = feed.next_update().await.unwrap() {
            deleted.extend(page.removals.unwrap().deleted);
        }
        let scan = ScanKey::new(7, 978_307_200_000_000, "p").encode();
        assert!(deleted.iter().any(|keys| keys.contains(&scan)), "{deleted:?}");
    }
}
