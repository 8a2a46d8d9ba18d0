//! Only a user's delete removes a record from a backup. What the cluster loses by itself stays.

use std::fs;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use rightlink_census::{Census, Fleet};
use rightlink_client::ScanKey;
use rightlink_protocol::Retention;
use rightlink_protocol::admin::{AdminRequest, Setting};

use crate::backup_links::now;
use crate::support::*;

/// A cluster, the records that its backup is to have, and a second cluster into which that is restored.
struct Site {
    cluster: Cluster,
    saved: Records,
    target: Cluster,
    path: String,
}

impl Site {
    async fn new(saved: Records) -> Site {
        let (cluster, target) = (Cluster::up(1, ""), Cluster::up(1, ""));
        let path = format!("{}/backup", target.dir().display());
        put_all(&cluster.client().await, &saved).await;
        cluster.run(&format!("backup {path}")).succeeds();
        Site { cluster, saved, target, path }
    }

    /// Deletes one key, of which the feed then says only that its leaf has lost something.
    async fn delete(&mut self, key: &Bytes) {
        self.cluster.client().await.delete(key.clone()).await.unwrap();
        self.saved.remove(key).unwrap();
        self.cluster.local.stop(&[0]).unwrap();
        self.cluster.local_command("up").succeeds();
    }

    async fn expire_all_but(&self, records: usize) {
        self.cluster.run("set retention 1h --depots 1-2 --yes").succeeds();
        eventually("they have expired", async || {
            (all_records(&self.cluster).await.len() == records).then_some(())
        })
        .await;
    }

    /// Adds a link, and restores the backup before and after that is pruned. Returns what the increment said.
    async fn assert_saved(&self) -> String {
        let Site { cluster, saved, target, path } = self;
        let said = cluster.run(&format!("backup {path} --incremental")).succeeds();
        for _ in 0..2 {
            target.run("delete --from 0 --yes").succeeds();
            target.run(&format!("restore {path}")).succeeds();
            assert_holds_exactly(target, saved).await;
            rightlink(&format!("backup {path} --prune-before {}", now())).succeeds();
        }
        said
    }
}

fn fleet_of(cluster: &Cluster) -> Fleet {
    Fleet::new(vec![cluster.local.address(0).to_string().into()], Duration::from_secs(30), None)
}

/// Its anchor disagrees with the clocks, so it removes nothing, like one that is lifted before its first pass.
async fn set_stopped_retention(fleet: &Fleet) {
    let mut anchor = Census::take(fleet).await.unwrap().clocks().unwrap();
    anchor.time_of_day = anchor.time_of_day.earlier_by(2 * Retention::CLOCK_TOLERANCE);
    let retention = Retention::new(Duration::from_secs(3600), "0-4000000000".parse().unwrap(), anchor);
    fleet.ask_any(AdminRequest::Set(Setting::Retention(Some(retention)))).await.unwrap();
}

fn scans_aged(depot: u32, hours: u64) -> Vec<Bytes> {
    let micros =
        (SystemTime::UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(hours * 3600)).as_micros() as u64;
    (0..20).map(|n| ScanKey::new(depot, micros + n, "P").encode()).collect()
}

fn records_of(keys: &[&[Bytes]]) -> Records {
    keys.concat().into_iter().map(|key| (key.clone(), value_of(&key))).collect()
}

#[tokio::test]
async fn expired_records_stay_in_a_backup_until_a_user_deletes_their_range() {
    let (recent, old) = (scans_aged(1, 0), scans_aged(2, 5));
    let mut site = Site::new(records_of(&[&recent, &old])).await;
    site.expire_all_but(recent.len()).await;
    for key in &recent[..2] {
        site.delete(key).await;
        site.assert_saved().await;
    }
    site.cluster.client().await.clear(old[5].clone(), Some(old[9].clone())).await.unwrap();
    site.saved.retain(|key, _| !old[5..9].contains(key));
    site.assert_saved().await;
}

#[tokio::test]
async fn a_finished_range_delete_explains_no_later_removal() {
    let (recent, old) = (scans_aged(2, 0), scans_aged(2, 5));
    let mut site = Site::new(records_of(&[&recent, &old])).await;
    site.cluster.run("delete --from 2 --to 3 --yes").succeeds();
    put_all(&site.cluster.client().await, &site.saved).await;
    site.assert_saved().await;
    site.expire_all_but(recent.len()).await;
    site.delete(&recent[0]).await;
    site.assert_saved().await;
}

#[tokio::test]
async fn a_flood_of_range_deletes_in_one_depot_hides_none_of_another_from_a_backup() {
    delete_before_a_flood(1).await;
}

#[tokio::test]
async fn a_flood_of_range_deletes_in_three_depots_hides_none_of_a_fourth_from_a_backup() {
    delete_before_a_flood(3).await;
}

async fn delete_before_a_flood(depots: u32) {
    let old = scans_aged(2, 5);
    let mut site = Site::new(records_of(&[&old])).await;
    site.expire_all_but(0).await;
    let client = site.cluster.client().await;
    client.clear(old[5].clone(), Some(old[9].clone())).await.unwrap();
    site.saved.retain(|key, _| !old[5..9].contains(key));
    // With such long bounds, 2,000 notes fill the room of a group.
    let bound =
        |n: u32, time| ScanKey::new(9 + n % depots, u64::from(2 * n + time), "P".repeat(1000)).encode();
    for round in 0..100 {
        let clears = (25 * round..25 * round + 25).map(|n| client.clear(bound(n, 0), Some(bound(n, 1))));
        futures::future::try_join_all(clears).await.unwrap();
    }
    site.assert_saved().await;
}

#[tokio::test]
async fn records_stay_in_a_backup_although_their_retention_was_set_and_lifted_between_two_increments() {
    let (recent, old) = (scans_aged(1, 0), scans_aged(2, 5));
    let mut site = Site::new(records_of(&[&recent, &old])).await;
    site.expire_all_but(recent.len()).await;
    site.cluster.run("set retention off").succeeds();
    site.assert_saved().await;
    site.delete(&recent[0]).await;
    site.assert_saved().await;

    // A record that is back in the cluster can be deleted like any other.
    site.cluster.run(&format!("restore {} --merge --to {}", site.path, ScanKey::show(&old[9]))).succeeds();
    site.assert_saved().await;
    site.delete(&old[3]).await;
    site.assert_saved().await;
}

#[tokio::test]
async fn a_scan_that_a_retention_has_left_is_deleted_like_any_other() {
    let old = [1, 2].map(|depot| scans_aged(depot, 5));
    let mut site = Site::new(records_of(&[&old[0], &old[1], &scans_aged(1, 0)])).await;
    let fleet = fleet_of(&site.cluster);
    set_stopped_retention(&fleet).await;
    fleet.ask_any(AdminRequest::Set(Setting::Retention(None))).await.unwrap();
    site.assert_saved().await;
    for depot in &old {
        site.delete(&depot[3]).await;
    }
    site.assert_saved().await;
}

/// Bug 476.
#[tokio::test]
async fn expired_records_stay_in_a_backup_although_the_retention_is_set_again_by_a_clock_that_went_back() {
    let (recent, old) = (scans_aged(1, 0), scans_aged(2, 5));
    let mut site = Site::new(records_of(&[&recent, &old])).await;
    site.expire_all_but(recent.len()).await;
    let fleet = fleet_of(&site.cluster);
    let mut anchor = Census::take(&fleet).await.unwrap().clocks().unwrap();
    anchor.time_of_day = anchor.time_of_day.earlier_by(Duration::from_secs(10 * 3600));
    let retention = Retention::new(Duration::from_secs(3600), "1-2".parse().unwrap(), anchor);
    fleet.ask_any(AdminRequest::Set(Setting::Retention(Some(retention)))).await.unwrap();
    site.delete(&recent[0]).await;
    site.assert_saved().await;
}

/// Bug 533.
#[tokio::test]
async fn a_scan_that_is_merged_back_and_deleted_between_two_increments_leaves_the_backup() {
    let old = scans_aged(2, 5);
    let mut site = Site::new(records_of(&[&old])).await;
    site.expire_all_but(0).await;
    site.cluster.run("set retention off").succeeds();
    site.assert_saved().await;
    site.cluster.run(&format!("restore {} --merge", site.path)).succeeds();
    site.delete(&old[3]).await;
    site.assert_saved().await;
}

/// Bug 341.
#[tokio::test]
async fn an_expired_scan_leaves_the_backup_although_thousands_of_deletes_follow_its_own() {
    let old = scans_aged(2, 5);
    let site = Site::new(records_of(&[&old])).await;
    site.expire_all_but(0).await;
    let client = site.cluster.client().await;
    client.clear(old[5].clone(), Some(old[6].clone())).await.unwrap();
    let bound = |time| ScanKey::new(2, time, "P").encode();
    for round in 0..100 {
        let clears =
            (60 * round..60 * round + 60).map(|n| client.clear(bound(2 * n), Some(bound(2 * n + 1))));
        futures::future::try_join_all(clears).await.unwrap();
    }
    site.cluster.run(&format!("backup {} --incremental", site.path)).succeeds();
    site.target.run(&format!("restore {}", site.path)).succeeds();
    assert!(!all_records(&site.target).await.contains_key(&old[5]), "the deleted scan is restored");
}

/// Bug 341.
#[tokio::test]
async fn a_scan_that_is_deleted_just_before_or_after_its_expiry_leaves_the_backup() {
    let old = scans_aged(2, 5);
    let mut site = Site::new(records_of(&[&old])).await;
    site.delete(&old[3]).await;
    site.expire_all_but(0).await;
    site.assert_saved().await;
    site.delete(&old[7]).await;
    site.assert_saved().await;
}

#[tokio::test]
async fn a_backup_keeps_what_expired_before_and_after_finalize_and_then_obeys_deletes_of_it() {
    let (cluster, target) = (Cluster::of_release(release::FORMAT_9), Cluster::up(1, ""));
    cluster.run("set retention off").succeeds();
    cluster.run("delete --from 0 --yes").succeeds();
    let (recent, old, older) = (scans_aged(2, 0), scans_aged(2, 5), scans_aged(2, 50));
    let client = cluster.client().await;
    put_all(&client, &records_of(&[&recent, &old, &older])).await;
    let (saved, path) = (all_records(&cluster).await, format!("{}/backup", target.dir().display()));
    cluster.run(&format!("backup {path}")).succeeds();
    let mut site = Site { cluster, saved, target, path };

    site.cluster.run("set retention 20h --depots 1-2 --yes").succeeds();
    let left = site.saved.len() - older.len();
    eventually("they have expired", async || (all_records(&site.cluster).await.len() == left).then_some(()))
        .await;
    site.cluster.run("upgrade finalize --yes").succeeds();
    site.assert_saved().await;
    site.expire_all_but(left - old.len()).await;
    for key in [&recent[0], &older[3], &old[3]] {
        client.delete(key.clone()).await.unwrap();
        client.clear(recent[9].clone(), Some(recent[10].clone())).await.unwrap();
        site.saved.retain(|saved, _| saved != key && *saved != recent[9]);
        site.assert_saved().await;
    }
}

#[tokio::test]
async fn before_finalize_a_point_does_not_claim_the_writes_of_scans_that_may_have_expired() {
    let (cluster, target) = (Cluster::of_release(release::FORMAT_9), Cluster::up(1, ""));
    cluster.run("set retention off").succeeds();
    cluster.run("delete --from 0 --yes").succeeds();
    let (old, client) = (scans_aged(2, 5), cluster.client().await);
    let (saved, path) = (records_of(&[&old]), format!("{}/backup", target.dir().display()));
    put_all(&client, &saved).await;
    cluster.run(&format!("backup {path} --incremental")).succeeds();
    let site = Site { cluster, saved, target, path };
    client.put(old[0].clone(), "corrected").await.unwrap();
    site.expire_all_but(0).await;
    for said in [site.assert_saved().await, rightlink(&format!("backup {} --verify", site.path)).succeeds()] {
        let (_, horizon) = said.split_once("The exception is scans dated before ").expect(&said);
        let age = humantime::parse_rfc3339(&horizon[..20]).unwrap().elapsed().unwrap();
        assert!((299..310).contains(&(age.as_secs() / 60)), "{said}");
    }
}

#[tokio::test]
async fn a_point_does_not_claim_the_scans_that_had_expired_before_its_full_copy() {
    let mut site = Site::new(records_of(&[&scans_aged(2, 5)])).await;
    site.expire_all_but(0).await;
    assert!(!site.assert_saved().await.contains("exception"));
    (site.path, site.saved) = (format!("{}-2", site.path), Records::new());
    site.cluster.run(&format!("backup {}", site.path)).succeeds();
    for said in [site.assert_saved().await, rightlink(&format!("backup {} --verify", site.path)).succeeds()] {
        let (_, horizon) = said.split_once("The exception is scans dated before ").expect(&said);
        let age = humantime::parse_rfc3339(&horizon[..20]).unwrap().elapsed().unwrap();
        assert!((59..70).contains(&(age.as_secs() / 60)), "{said}");
    }
}

#[tokio::test]
async fn the_records_of_a_leaf_that_was_given_up_stay_in_a_backup() {
    let noise = || Bytes::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(500));
    let mut site = Site::new((0..300).map(|_| (key(5), noise())).collect()).await;
    let (lost, value) =
        site.saved.iter().nth(100).map(|(key, value)| (key.clone(), value.slice(200..240))).unwrap();
    let folders = fs::read_dir(site.cluster.local.data_dir(0)).unwrap();
    let files = Vec::from_iter(
        folders.map(|folder| folder.unwrap().path().join("pages")).filter(|path| path.exists()),
    );
    let place_in = |bytes: &[u8]| memchr::memmem::find(bytes, &value);
    until("the record is in a page", || {
        files.iter().any(|file| place_in(&fs::read(file).unwrap()).is_some())
    })
    .await;
    site.cluster.local.stop(&[0]).unwrap();
    for file in &files {
        let mut bytes = fs::read(file).unwrap();
        while let Some(place) = place_in(&bytes) {
            bytes[place..][..value.len()].fill(0);
        }
        fs::write(file, bytes).unwrap();
    }
    site.cluster.local_command("start --node 0").succeeds();
    let advice = eventually("status advises giving the leaf up", async || {
        site.cluster.run(&format!("get {} --json --timeout 2s", ScanKey::show(&lost)));
        let status = site.cluster.run("status").stdout;
        Some(status.split('`').find_map(|text| text.strip_prefix("rightlink delete "))?.replace('\'', ""))
    });
    site.cluster.run(&format!("delete {} --doubtful drop", advice.await)).succeeds();
    let client = site.cluster.client().await;
    assert_eq!(client.get(lost.clone()).await.unwrap(), None);
    let neighbour = records_of(&[&[[&lost[..], b"+"].concat().into()]]);
    put_all(&client, &neighbour).await;
    site.saved.extend(neighbour.clone());
    assert!(site.assert_saved().await.contains("Leaves that were given up"));
    site.delete(neighbour.keys().next().unwrap()).await;
    site.assert_saved().await;

    site.cluster.run(&format!("restore {} --merge", site.path)).succeeds();
    assert_holds_exactly(&site.cluster, &site.saved).await;
    site.assert_saved().await;
    site.delete(&lost).await;
    site.assert_saved().await;
}
