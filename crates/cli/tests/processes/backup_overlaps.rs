//! Commands that overlap in one bucket, and a bucket that fails them. Requests are held back, so each order of events is exact.

use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rightlink_client::ScanKey;
use rustix::process::Signal;

use crate::backup::{Job, SMALL_NODES, fill, scans};
use crate::backup_links::now;
use crate::support::bucket::{Fault, MockBucket};
use crate::support::*;

const ALL: usize = usize::MAX;

struct Site {
    cluster: Cluster,
    bucket: Arc<MockBucket>,
    records: Records,
    flags: String,
}

impl Site {
    async fn new() -> Site {
        let (cluster, records) = (Cluster::up(1, SMALL_NODES), scans(1_000));
        fill(&cluster, &records).await;
        Site { cluster, bucket: MockBucket::start(), records, flags: String::new() }
    }

    /// Returns a site whose backup has a link for a change of each of three depots, and the time after each link.
    async fn with_links() -> (Site, Vec<String>) {
        let (mut site, mut times) = (Site::new().await, Vec::new());
        site.run("backup").succeeds();
        for depot in [1, 4, 7] {
            site.add(depot).await;
            site.run("backup --incremental").succeeds();
            times.push(now());
        }
        (site, times)
    }

    fn command(&self, who: &str, words: &str) -> Command {
        self.bucket.admit(who, self.cluster.command(&format!("{words} s3://scans/north {}", self.flags)))
    }

    fn run(&self, words: &str) -> Ran {
        run(&mut self.command("anyone", words), "")
    }

    fn start(&self, who: &str, words: &str) -> Job {
        Job::of(self.command(who, words))
    }

    async fn add(&mut self, depot: u32) {
        let record = Records::from([(key(depot), "added".into())]);
        put_all(&self.cluster.client().await, &record).await;
        self.records.extend(record);
    }

    async fn add_and_await(&mut self, follower: &mut Job) {
        self.add(2).await;
        let all = format!("holds 1,{:03} records", self.records.len() - 1_000);
        until("the follower has stored the record", || {
            follower.assert_running();
            self.run("backup --verify").stdout.contains(&all)
        })
        .await;
    }

    async fn assert_restores(&self) {
        self.cluster.client().await.clear(Bytes::new(), None).await.unwrap();
        self.run("restore").succeeds();
        assert_holds_exactly(&self.cluster, &self.records).await;
    }
}

/// The second starts from the full copy, and the third from the base of the first, of which it keeps a part.
#[tokio::test]
async fn three_prunes_that_start_from_different_bases_leave_a_whole_backup() {
    let (site, times) = Site::with_links().await;
    let prune = |who, link: usize| site.start(who, &format!("backup --prune-before {}", times[link]));
    let [holds_second, holds_third] =
        ["second PUT", "third PUT"].map(|words| site.bucket.trap(words, Fault::Hold, ALL));
    let second = prune("second", 1);
    holds_second.sprung().await;
    prune("first", 0).succeeds();
    let third = prune("third", 2);
    holds_third.sprung().await;
    drop(holds_second);
    second.succeeds();
    drop(holds_third);
    third.succeeds();
    site.assert_restores().await;
}

#[tokio::test]
async fn of_two_runs_that_make_one_full_copy_the_first_to_finish_holds() {
    let mut site = Site::new().await;
    // With a key, the two runs' parts have different names.
    let key_file = site.cluster.dir().join("key");
    std::fs::write(&key_file, "5e".repeat(32)).unwrap();
    site.flags = format!("--key-file {}", key_file.display());
    let [holds_first, holds_second] =
        ["first PUT .part", "second PUT manifest"].map(|words| site.bucket.trap(words, Fault::Hold, ALL));
    let first = site.start("first", "backup --incremental");
    holds_first.sprung().await;
    let second = site.start("second", "backup --incremental");
    holds_second.sprung().await;
    drop(holds_first);
    first.succeeds();
    site.run("backup --prune-before 2020-01-01T00:00:00Z").succeeds();
    drop(holds_second);
    second.succeeds();
    site.assert_restores().await;
}

#[tokio::test]
async fn a_command_whose_files_are_pruned_as_it_reads_them_begins_again() {
    let (mut site, times) = Site::with_links().await;
    let empty = Cluster::up(1, "");
    let traps = ["verifier GET .part", "restorer GET .part", "follower GET .link"]
        .map(|words| site.bucket.trap(words, Fault::Hold, ALL));
    let (verify, mut follower) =
        (site.start("verifier", "backup --verify"), site.start("follower", "backup --follow"));
    let restore = Job::of(site.bucket.admit("restorer", empty.command("restore s3://scans/north")));
    for trap in &traps {
        trap.sprung().await;
    }
    site.run(&format!("backup --prune-before {}", times[2])).succeeds();
    drop(traps);
    verify.succeeds();
    restore.succeeds();
    assert_holds_exactly(&empty, &site.records).await;
    site.add_and_await(&mut follower).await;
}

/// The name of its link is free again by then, but nobody would read that.
#[tokio::test]
async fn a_writer_that_was_passed_by_another_and_by_a_prune_stores_its_changes_again() {
    let (mut site, _) = Site::with_links().await;
    let hold = site.bucket.trap("slow PUT .link", Fault::Hold, ALL);
    let mut slow = site.start("slow", "backup --follow");
    hold.sprung().await;
    site.add(3).await;
    site.run("backup --incremental").succeeds();
    site.run(&format!("backup --prune-before {}", now())).succeeds();
    drop(hold);
    site.add_and_await(&mut slow).await;
    drop(slow);
    site.assert_restores().await;
}

#[tokio::test]
async fn a_range_delete_during_a_full_copy_takes_no_later_scan_from_the_backup() {
    let mut site = Site::new().await;
    let holds = site.bucket.trap("first PUT .part", Fault::Hold, ALL);
    let first = site.start("first", "backup --parallel 1");
    holds.sprung().await;
    drop(first);
    site.cluster.run("delete --from 900 --to 901 --yes").succeeds();
    let old = Records::from([(ScanKey::new(900, 1_000_000_000_000_000, "P").encode(), "later".into())]);
    put_all(&site.cluster.client().await, &old).await;
    site.run("backup").succeeds();
    site.cluster.run("set retention 1h --depots 900 --yes").succeeds();
    until("it has expired", || site.cluster.run("scan --from 900 --to 901").succeeds().is_empty()).await;
    site.run("backup --incremental").succeeds();
    site.cluster.run("set retention off").succeeds();
    site.records.extend(old);
    site.assert_restores().await;
}

#[tokio::test]
async fn a_later_range_delete_is_obeyed_although_its_keys_were_down_as_the_full_copy_ended() {
    let (cluster, bucket) = (Cluster::up(3, ""), MockBucket::start());
    let mut site = Site { cluster, bucket, records: Records::new(), flags: String::new() };
    site.add(1).await;
    let old = Records::from([(ScanKey::new(900, 1_000_000_000_000_000, "P").encode(), "old".into())]);
    put_all(&site.cluster.client().await, &old).await;
    let holds = site.bucket.trap("first PUT .part", Fault::Hold, ALL);
    let first = site.start("first", "backup");
    holds.sprung().await;
    site.cluster.local.stop(&[1, 2]).unwrap();
    drop(holds);
    until("the copy has ended", || site.run("backup --verify").stdout.contains("holds 2 records")).await;
    drop(first);
    site.cluster.local_command("up").succeeds();
    site.cluster.run("delete --from 900 --to 901 --yes").succeeds();
    site.cluster.run("set retention 1h --depots 900 --yes").succeeds();
    site.run("backup --incremental").succeeds();
    let said = site.run("backup --verify").succeeds();
    assert!(said.contains("holds 1 record "), "{said}");
}

#[tokio::test]
async fn a_range_delete_during_a_full_copy_takes_the_scans_that_were_copied_before_it() {
    delete_what_was_copied(false).await;
}

#[tokio::test]
async fn a_range_delete_takes_the_scans_that_an_interrupted_run_had_copied() {
    delete_what_was_copied(true).await;
}

async fn delete_what_was_copied(is_interrupted: bool) {
    let (cluster, bucket) = (Cluster::up(1, ""), MockBucket::start());
    let mut site = Site { cluster, bucket, records: Records::new(), flags: String::new() };
    site.add(1).await;
    let old = Records::from([(ScanKey::new(900, 1_000_000_000_000_000, "P").encode(), "old".into())]);
    put_all(&site.cluster.client().await, &old).await;
    let request = if is_interrupted { "first PUT manifest" } else { "first PUT .part" };
    let holds = site.bucket.trap(request, Fault::Hold, ALL);
    let first = site.start("first", "backup");
    holds.sprung().await;
    site.cluster.run("delete --from 900 --to 901 --yes").succeeds();
    if is_interrupted {
        drop(first);
    } else {
        drop(holds);
        until("the copy has ended", || site.run("backup --verify").stdout.contains("holds 2 records")).await;
    }
    site.cluster.run("set retention 1h --depots 900 --yes").succeeds();
    let said = site.run("backup --incremental").succeeds();
    assert_eq!(said.contains("It holds 2 records"), is_interrupted, "{said}");
    let said = site.run("backup --verify").succeeds();
    assert!(said.contains("holds 1 record "), "the deleted scan is still there: {said}");
}

#[tokio::test]
async fn a_link_whose_writer_dies_before_it_is_noted_is_restored_and_continued() {
    let (mut site, _) = Site::with_links().await;
    site.add(2).await;
    let holds = site.bucket.trap("dying PUT latest", Fault::Hold, ALL);
    let dying = site.start("dying", "backup --incremental");
    holds.sprung().await;
    drop(dying);
    assert!(site.run("backup --verify").succeeds().contains("holds 1,004 records"));
    site.add(3).await;
    assert!(site.run("backup --incremental").succeeds().starts_with("Added 1 record "));
    site.assert_restores().await;
}

#[tokio::test]
async fn a_writer_whose_own_link_is_pruned_at_once_goes_on() {
    let (mut site, _) = Site::with_links().await;
    site.add(3).await;
    let holds = site.bucket.trap("follower PUT latest", Fault::Hold, ALL);
    let mut follower = site.start("follower", "backup --follow");
    holds.sprung().await;
    assert!(site.run(&format!("backup --prune-before {}", now())).succeeds().starts_with("Pruned 4 links."));
    drop(holds);
    site.add_and_await(&mut follower).await;
    drop(follower);
    site.assert_restores().await;
}

#[tokio::test]
async fn a_link_is_sent_again_after_a_reset_or_a_conflict() {
    let (mut site, _) = Site::with_links().await;
    for fault in [Fault::Reset, Fault::Status(409)] {
        let trap = site.bucket.trap("PUT .link", fault, 1);
        site.add(2).await;
        site.run("backup --incremental").succeeds();
        trap.sprung().await;
    }
    site.assert_restores().await;
}

#[tokio::test]
async fn a_prune_outlasts_a_delete_or_a_listing_whose_connection_breaks() {
    let (site, _) = Site::with_links().await;
    let traps = [("POST", Fault::Reset), ("POST", Fault::CutShort), ("GET prefix=", Fault::CutShort)]
        .map(|(request, fault)| site.bucket.trap(request, fault, 1));
    site.run(&format!("backup --prune-before {}", now())).succeeds();
    for trap in traps {
        trap.sprung().await;
    }
    site.assert_restores().await;
}

#[tokio::test]
async fn a_follower_outlasts_outages_of_the_bucket_and_another_writer() {
    let mut site = Site::new().await;
    // The library gives up on this status at once, and on a 503 after a minute.
    let outage = site.bucket.trap("follower .part", Fault::Status(403), ALL);
    let mut follower = site.start("follower", "backup --follow");
    follower.says("The full copy is not finished").await;
    drop(outage);
    follower.says("Following").await;

    let outage = site.bucket.trap("follower", Fault::Status(403), ALL);
    follower.says("Nothing is being backed up").await;
    drop(outage);
    follower.says("All keys are backed up again").await;
    site.run("backup --incremental").succeeds();
    site.add_and_await(&mut follower).await;
    drop(follower);
    site.assert_restores().await;
}

#[tokio::test]
async fn a_large_part_may_take_over_half_a_minute_to_upload() {
    let (cluster, bucket) = (Cluster::up(1, ""), MockBucket::start());
    let noise = || Bytes::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(60_000));
    put_all(&cluster.client().await, &(0..40).map(|_| (key(1), noise())).collect()).await;
    let (hold, _again) =
        (bucket.trap("PUT .part", Fault::Hold, 1), bucket.trap("PUT .part", Fault::Status(403), ALL));
    let job = Job::of(bucket.admit("slow", cluster.command("backup s3://scans/north")));
    hold.sprung().await;
    tokio::time::sleep(Duration::from_secs(32)).await;
    drop(hold);
    job.succeeds();
}

#[test]
fn a_mistyped_variable_is_named() {
    let bucket = MockBucket::start();
    for (name, value) in [
        ("AWS_ENDPOINT", "127.0.0.1:PORT"),
        ("AWS_ENDPOINT", "localhost:PORT"),
        ("AWS_ENDPOINT", "http://127.0.0.1:PORT "),
        ("AWS_ACCESS_KEY_ID", "dummy\n"),
        ("AWS_SESSION_TOKEN", "dummy\r"),
        ("AWS_REGION", "north\n"),
        ("AWS_ALLOW_HTTP", "false"),
    ] {
        let mut command = bucket.admit("anyone", Command::new(BINARY));
        command.env(name, value.replace("PORT", &bucket.address.port().to_string()));
        run(command.args(["backup", "s3://scans/north", "--verify"]), "").fails(2, name);
    }
}

#[tokio::test]
async fn a_follower_continues_a_full_copy_that_another_run_has_finished_first() {
    let mut site = Site::new().await;
    let trap = site.bucket.trap("follower PUT begun", Fault::Hold, ALL);
    let mut follower = site.start("follower", "backup --follow");
    trap.sprung().await;
    site.run("backup").succeeds();
    drop(trap);
    site.add_and_await(&mut follower).await;
}

#[tokio::test]
async fn a_follower_says_that_the_manifest_is_gone() {
    let (site, _) = Site::with_links().await;
    let trap = site.bucket.trap("follower PUT latest", Fault::Hold, ALL);
    let mut follower = site.start("follower", "backup --follow");
    trap.sprung().await;
    site.bucket.remove("manifest");
    drop(trap);
    follower.says("its manifest is missing").await;
}

#[tokio::test]
async fn a_late_note_of_the_last_link_does_not_harm_the_next_backup_in_its_place() {
    let (site, _) = Site::with_links().await;
    let trap = site.bucket.trap("late PUT latest", Fault::Hold, ALL);
    let late = site.start("late", "backup --incremental");
    trap.sprung().await;
    site.bucket.remove("");
    site.run("backup").succeeds();
    drop(trap);
    late.succeeds();
    site.run("backup --verify").succeeds();
    site.run("backup --incremental").succeeds();
    site.assert_restores().await;
}

/// Bug 721.
#[tokio::test]
async fn a_prune_that_was_paused_does_no_harm_to_a_new_backup_in_its_place() {
    // It is paused as it removes files, and as it commits, before it has listed them.
    for request in ["slow POST", "slow PUT .pruned"] {
        let (mut site, _) = Site::with_links().await;
        let hold = site.bucket.trap(request, Fault::Hold, ALL);
        let prune = site.start("slow", &format!("backup --prune-before {} --parallel 200", now()));
        hold.sprung().await;
        site.bucket.remove("");
        for depot in 1..=4 {
            site.add(depot).await;
            site.run("backup --incremental").succeeds();
        }
        drop(hold);
        prune.ends();
        site.assert_restores().await;
    }
}

/// Bug 734.
#[tokio::test]
async fn a_prune_or_an_increment_that_cannot_write_a_part_takes_back_the_others() {
    let (site, _) = Site::with_links().await;
    let large: Records = (0..50).map(|_| (key(3), Bytes::from(vec![0; 60_000]))).collect();
    put_all(&site.cluster.client().await, &large).await;
    let before = site.bucket.count(".part");
    for words in [format!("backup --prune-before {}", now()), "backup --incremental".into()] {
        // One part is written, and the next is refused.
        let first = site.bucket.trap("PUT .part", Fault::Hold, 1);
        let _rest = site.bucket.trap("PUT .part", Fault::Status(403), ALL);
        let job = site.start("job", &format!("{words} --parallel 1"));
        first.sprung().await;
        drop(first);
        assert_eq!((job.ends().0, site.bucket.count(".part")), (Some(1), before));
    }
}

/// Bug 734.
#[tokio::test]
async fn a_prune_commits_no_part_that_another_has_taken_back() {
    let (site, _) = Site::with_links().await;
    let words = format!("backup --prune-before {} --parallel 1", now());
    let hold = site.bucket.trap("lucky PUT .base", Fault::Hold, ALL);
    let lucky = site.start("lucky", &words);
    hold.sprung().await;
    let first = site.bucket.trap("unlucky PUT .part", Fault::Hold, 1);
    let _rest = site.bucket.trap("unlucky PUT .part", Fault::Status(403), ALL);
    let unlucky = site.start("unlucky", &words);
    first.sprung().await;
    drop(first);
    assert_eq!(unlucky.ends().0, Some(1));
    drop(hold);
    lucky.succeeds();
    site.assert_restores().await;
}

/// Bug 831.
#[tokio::test]
async fn a_prune_that_cannot_write_takes_back_the_parts_of_one_that_was_killed_at_another_link() {
    let (site, times) = Site::with_links().await;
    let before = site.bucket.count(".part");
    let hold = site.bucket.trap("killed PUT .base", Fault::Hold, ALL);
    let killed = site.start("killed", &format!("backup --prune-before {}", times[1]));
    hold.sprung().await;
    killed.signal(Signal::KILL);
    killed.ends();
    assert!(site.bucket.count(".part") > before);
    for (time, file) in [(&times[0], ".part"), (&times[2], ".base")] {
        let _refusal = site.bucket.trap(&format!("next PUT {file}"), Fault::Status(403), ALL);
        let next = site.start("next", &format!("backup --prune-before {time}"));
        assert_eq!((next.ends().0, site.bucket.count(".part")), (Some(1), before));
    }
    site.assert_restores().await;
}
