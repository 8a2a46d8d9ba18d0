//! A standby site, and cut-overs in both directions.

use std::collections::BTreeMap;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use rightlink_client::{AtomicStep, Client, Error, Options, Reason, ScanKey, ScanRange};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::SiteChange;
use rightlink_wire::{Atomic, Mirror, MirrorChange, Outcome};
use tempfile::TempDir;
use tokio::task::JoinHandle;

use crate::backup::{SMALL_NODES, fill, scans};
use crate::support::*;

struct Sites {
    north: Cluster,
    south: Cluster,
    dir: TempDir,
}

impl Sites {
    fn up(nodes: u16) -> Sites {
        Sites {
            north: Cluster::up(nodes, SMALL_NODES),
            south: Cluster::up(nodes, SMALL_NODES),
            dir: TempDir::new().unwrap(),
        }
    }

    fn place(&self, name: &str) -> String {
        self.dir.path().join(name).display().to_string()
    }

    fn both(&self) -> String {
        format!("{}+{}", address(&self.north), address(&self.south))
    }

    /// Starts the two followers by which `to` follows `from`.
    fn link(&self, from: &Cluster, to: &Cluster, name: &str) -> [Service; 2] {
        [
            start(from, &format!("backup {} --follow", self.place(name))),
            start(to, &format!("standby follow {}", self.place(name))),
        ]
    }
}

fn address(cluster: &Cluster) -> String {
    format!("{}@{}", cluster.id(), cluster.local.addresses().join(","))
}

fn nth_key(depot: u32, n: u64) -> Bytes {
    ScanKey::new(depot, 1_798_761_600_000_000 + n, "P").encode()
}

fn start(cluster: &Cluster, words: &str) -> Service {
    Service::start(cluster.command(words).stdout(Stdio::null()))
}

async fn connect(address: &str) -> Client {
    Client::connect(&[address], Options { timeout: Duration::from_secs(60), ..Options::default() })
        .await
        .unwrap()
}

async fn until_it_has(cluster: &Cluster, records: &Records) {
    until("the standby has a point", || cluster.status()["site"]["lag_ms"].is_u64()).await;
    eventually("the standby has the records", async || {
        (all_records(cluster).await == *records).then_some(())
    })
    .await;
}

/// Puts numbered keys, each once, and keeps what it is told of each.
struct Writers {
    stop: Arc<AtomicBool>,
    acknowledged: Arc<AtomicU64>,
    tasks: Vec<JoinHandle<BTreeMap<Bytes, Result<(), Error>>>>,
}

impl Writers {
    fn start(clients: &[Client]) -> Writers {
        let (stop, acknowledged) = (Arc::<AtomicBool>::default(), Arc::<AtomicU64>::default());
        let write = |(depot, client): (u32, &Client)| {
            let (client, stop, acknowledged) = (client.clone(), stop.clone(), acknowledged.clone());
            tokio::spawn(async move {
                let mut told = BTreeMap::new();
                while !stop.load(Relaxed) {
                    let key = nth_key(depot, told.len() as u64);
                    let result = client.put(key.clone(), value_of(&key)).await;
                    acknowledged.fetch_add(result.is_ok().into(), Relaxed);
                    told.insert(key, result);
                    tokio::time::sleep(Duration::from_millis(2)).await;
                }
                told
            })
        };
        let tasks = (100..108).zip(clients.iter().cycle()).map(write).collect();
        Writers { stop, acknowledged, tasks }
    }

    async fn await_more(&self) {
        let enough = self.acknowledged.load(Relaxed) + 200;
        until("more writes are acknowledged", || self.acknowledged.load(Relaxed) >= enough).await;
    }

    async fn finish(self) -> BTreeMap<Bytes, Result<(), Error>> {
        self.stop.store(true, Relaxed);
        futures::future::join_all(self.tasks).await.into_iter().flat_map(Result::unwrap).collect()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_copies_records_deletes_and_settings_and_refuses_writes() {
    let (sites, mut records) = (Sites::up(1), scans(3_000));
    let Sites { north, south, .. } = &sites;
    fill(north, &records).await;
    for words in [
        "table create gone --key bytes",
        "table create claims --key bytes",
        "put --table claims 1Z9 ann",
        "table drop gone --yes",
    ] {
        north.run(words).succeeds();
    }
    south.run("put 1/2027-01-01T08:00:00Z/P own").succeeds();
    let _backup = start(north, &format!("backup {} --follow", sites.place("a")));
    let follow = format!("standby follow {}", sites.place("a"));
    south.run(&follow).fails(2, "is not empty");
    north.run(&follow).fails(2, "itself");
    south.run("delete 1/2027-01-01T08:00:00Z/P").succeeds();
    let follower = start(south, &follow);
    until_it_has(south, &records).await;
    assert_eq!(south.run("get --table claims 1Z9").succeeds().trim(), "ann");
    assert_eq!(south.client().await.put("k", "v").await.unwrap_err().why(), Reason::NotPrimary);
    south.run("table create own --key bytes").fails(2, "is a standby");
    let AdminReply::Roster(earlier) =
        south.client().await.admin(&south.local.addresses()[0], AdminRequest::Roster).await.unwrap()
    else {
        panic!()
    };

    // Two shares take over, with a part of the changes in links that were made while none ran.
    drop(follower);
    let keys = Vec::from_iter(records.keys().cloned());
    north.client().await.clear(keys[100].clone(), Some(keys[2_500].clone())).await.unwrap();
    records.retain(|key, _| !(&keys[100]..&keys[2_500]).contains(&key));
    let _shares = ["1/2", "2/2"].map(|share| start(south, &format!("{follow} --share {share}")));
    north.client().await.delete(keys[3].clone()).await.unwrap();
    records.remove(&keys[3]);
    for key in [&keys[5], &keys[700]] {
        north.client().await.put(key.clone(), "again").await.unwrap();
        records.insert(key.clone(), "again".into());
    }
    let scan = format!("7/{}/1ZLATE", jiff::Timestamp::now().round(jiff::Unit::Second).unwrap());
    for words in
        ["set parcel-index on", "table create temps --key timed --retention 7d", &format!("put {scan} v")]
    {
        north.run(words).succeeds();
    }
    until("the standby's own index has the scan", || south.run("where 1ZLATE").stdout.contains("1ZLATE"))
        .await;
    north.run(&format!("delete {scan}")).succeeds();
    until_it_has(south, &records).await;
    assert_eq!(south.run("table list").succeeds(), north.run("table list").succeeds());
    assert_eq!(south.run("count").succeeds(), north.run("count").succeeds());

    // A follower that was paused before all that cannot bring a record back.
    let change = MirrorChange::Steps(Atomic::new([AtomicStep::put(keys[3].clone(), "stale")]).unwrap());
    let stale: Result<Outcome, _> =
        south.client().await.with_all_tables().mirror(Mirror { turn: earlier.turn(), change }).await;
    assert_eq!(stale.unwrap_err().why(), Reason::Overtaken);
    south.check();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_shows_only_whole_points() {
    assert_whole_points(&[""]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_standby_of_a_shared_backup_shows_only_whole_points() {
    assert_whole_points(&["--share 1/2", "--share 2/2"]).await;
}

async fn assert_whole_points(shares: &[&str]) {
    const ACCOUNTS: u64 = 3_000;
    let sites = Sites::up(3);
    let Sites { north, south, .. } = &sites;
    // Each round rewrites all keys in order, so at any one moment the values fall by at most one from the first key to the last.
    let (client, rounds) = (north.client().await, Arc::new(AtomicU64::new(0)));
    let counted = rounds.clone();
    let writer = tokio::spawn(async move {
        for round in 0u64.. {
            for depot in 1..=6 {
                let puts =
                    (0..ACCOUNTS / 6).map(|n| client.put(nth_key(depot, n), round.to_be_bytes().to_vec()));
                futures::future::try_join_all(puts).await.unwrap();
            }
            counted.fetch_add(1, Relaxed);
        }
    });
    until("all keys are written", || rounds.load(Relaxed) > 0).await;
    let back_up = |share| start(north, &format!("backup {} --follow {share}", sites.place("a")));
    let _followers = (
        Vec::from_iter(shares.iter().map(back_up)),
        start(south, &format!("standby follow {}", sites.place("a"))),
    );
    until("the standby has all keys", || south.run("count").stdout.trim() == ACCOUNTS.to_string()).await;
    let (mut seen, mut last_of_first) = (Vec::new(), Bytes::new());
    while seen.len() < 6 {
        let first = south.client().await.get(nth_key(1, 0)).await.unwrap().unwrap();
        assert!(first >= std::mem::replace(&mut last_of_first, first.clone()));
        let at_snapshot = south.client().await.at_own_snapshot(&rightlink_tree::Fences::all()).await.unwrap();
        let (mut pages, mut values) = (at_snapshot.scan(ScanRange::default()), Vec::new());
        while let Some(rows) = pages.next_page().await.unwrap() {
            values.extend(rows.iter().map(|(_, value)| u64::from_be_bytes(value.try_into().unwrap())));
        }
        let spans = Vec::from_iter(
            values.chunks(ACCOUNTS as usize / 6).map(|depot| (depot.iter().min(), depot.iter().max())),
        );
        assert!(
            spans.is_sorted_by(|one, next| one.0 >= next.1) && spans[0].1.unwrap() - spans[5].0.unwrap() <= 1,
            "{spans:?}"
        );
        seen.push(values[0]);
        seen.dedup();
    }
    writer.abort();
    south.run(&format!("standby promote {} --primary {}", sites.place("a"), address(north))).succeeds();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn planned_cut_overs_there_and_back_lose_nothing_and_move_clients_and_proxies() {
    let sites = Sites::up(3);
    let Sites { north, south, .. } = &sites;
    let followers = sites.link(north, south, "a");
    let port = rightlink_local::lease_ports(1).unwrap();
    let listen = format!("127.0.0.1:{}", port.base());
    let _proxy = start(north, &format!("proxy --listen {listen} --cluster {}", sites.both()));
    let clients =
        [connect(&sites.both()).await, connect(&format!("{}+{}@{listen}", north.id(), south.id())).await];
    let writers = Writers::start(&clients);
    let idle = connect(&sites.both()).await;
    idle.put("mark", "north").await.unwrap();
    until("the standby has a point", || south.status()["site"]["lag_ms"].is_u64()).await;
    writers.await_more().await;

    let promote = format!("standby promote {} --primary {}", sites.place("a"), address(north));
    let twin = std::thread::spawn({
        let mut command = south.command(&promote);
        move || run(&mut command, "")
    });
    assert!(south.run(&promote).succeeds().contains("has every write of cluster"));
    twin.join().unwrap().succeeds();
    writers.await_more().await;
    assert_eq!(north.client().await.get("mark").await.unwrap_err().why(), Reason::NotPrimary);

    drop(followers);
    let _followers = sites.link(south, north, "b");
    until("the old site is a standby", || north.status()["site"]["lag_ms"].is_u64()).await;
    // A client that last spoke to the old site must not take a standby's answer for the primary's.
    south.client().await.put("mark", "south").await.unwrap();
    assert_eq!(idle.get("mark").await.unwrap().unwrap(), "south");
    north.run(&format!("standby promote {} --primary {}", sites.place("b"), address(south))).succeeds();
    writers.await_more().await;

    let (told, records) = (writers.finish().await, all_records(north).await);
    for (key, result) in &told {
        match result {
            Ok(()) => assert_eq!(records.get(key), Some(&value_of(key))),
            Err(error) => assert!(matches!(error, Error::Unknown { .. }), "{error}"),
        }
    }
    assert_eq!(south.run(&format!("get mark --cluster {}", sites.both())).succeeds().trim(), "south");
    north.check();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_forced_cut_over_the_old_site_stops_and_its_late_writes_are_saved() {
    let (sites, mut records) = (Sites::up(1), scans(500));
    let (Sites { north, south, .. }, place) = (&sites, sites.place("a"));
    fill(north, &records).await;
    let [backup, _follower] = sites.link(north, south, "a");
    until_it_has(south, &records).await;
    let client = connect(&sites.both()).await;
    drop(backup);
    let (late, erased) = (nth_key(50, 1), records.keys().next().unwrap().clone());
    client.delete(late.clone()).await.unwrap();
    client.put(late.clone(), "late").await.unwrap();
    client.delete(erased).await.unwrap();
    north.local.kill(&[0]).unwrap();

    south.run(&format!("standby promote {place} --stopped {}", south.id())).fails(2, "name that one");
    let waiting = tokio::spawn({
        let client = client.clone();
        async move { client.get(late).await }
    });
    south.run(&format!("standby promote {place} --stopped {}", north.id())).succeeds();
    assert_eq!(waiting.await.unwrap(), Ok(None));
    north.local_command("start --node 0").succeeds();
    client.put(nth_key(50, 2), "new").await.unwrap();
    records.insert(nth_key(50, 2), "new".into());
    assert_eq!(all_records(south).await, records);

    // The old site may not become the standby until its late writes are safe.
    let _followers = sites.link(south, north, "b");
    until("the old site has given way", || north.status()["site"]["role"] == "retired").await;
    assert_eq!(north.client().await.put("k", "v").await.unwrap_err().why(), Reason::NotPrimary);
    north.run("set parcel-index on").fails(2, "has taken over");
    south.run(&format!("standby late-writes {place}")).fails(1, "may not be all");
    assert_eq!(north.status()["site"]["role"], "retired");
    north.run(&format!("backup {place} --incremental")).succeeds();
    let report = south.run(&format!("standby late-writes {place}"));
    assert!(report.stderr.contains("1 record and 1 delete"), "{report:?}");
    assert!(report.succeeds().contains(r#""value":"late""#));
    until_it_has(north, &records).await;
    north.run(&format!("backup {place} --incremental")).succeeds();
    assert!(south.run(&format!("standby late-writes {place}")).succeeds().contains(r#""value":"late""#));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_purges_and_takes_over_without_its_backup_in_the_middle_of_a_step() {
    let (sites, mut records) = (Sites::up(1), scans(500));
    let (Sites { north, south, .. }, place) = (&sites, sites.place("a"));
    fill(north, &records).await;
    north.run("put secret 4711").succeeds();
    let followers = sites.link(north, south, "a");
    until("the standby has it", || south.run("get secret").stdout.contains("4711")).await;
    south.run("delete --purge secret").fails(3, "at the primary first");
    north.run("delete secret").succeeds();
    until_it_has(south, &records).await;
    south.run("delete --purge secret").succeeds();
    north.client().await.put(nth_key(50, 1), "kept").await.unwrap();
    records.insert(nth_key(50, 1), "kept".into());
    until_it_has(south, &records).await;
    drop(followers);
    north.local.kill(&[0]).unwrap();
    std::fs::remove_dir_all(&place).unwrap();

    // A follower had got this far towards the next point.
    let (client, machine) = (south.client().await, &south.local.addresses()[0]);
    let AdminReply::Roster(roster) = client.admin(machine, AdminRequest::Roster).await.unwrap() else {
        panic!()
    };
    if roster.target().is_none() {
        let (source, mut point) =
            (roster.site().standby().unwrap().source.clone(), roster.reached().unwrap().point.clone());
        point.links[0] += 1;
        let aim = SiteChange::Aim {
            source,
            point,
            is_fill: false,
            settings: Vec::new(),
            tables: roster.tables().clone(),
        };
        client.admin(machine, AdminRequest::ChangeSite(roster.turn(), Box::new(aim))).await.unwrap();
    }
    let keys = Vec::from_iter(records.keys().cloned());
    for step in [
        AtomicStep::put(keys[0].clone(), "changed"),
        AtomicStep::delete(keys[1].clone()),
        AtomicStep::put(nth_key(60, 1), "new"),
    ] {
        let mirror =
            Mirror { turn: roster.turn(), change: MirrorChange::Steps(Atomic::new([step]).unwrap()) };
        assert_eq!(client.mirror(mirror).await, Ok(Outcome::Written));
    }

    let promote = format!("standby promote {place} --stopped {}", north.id());
    south.run(&promote).fails(2, "--without-backup");
    south.run(&format!("{promote} --without-backup")).succeeds();
    assert_eq!(all_records(south).await, records);
    south.run("put k v").succeeds();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_sites_agree_on_what_a_lifted_retention_has_left() {
    let sites = Sites::up(1);
    let Sites { north, south, .. } = &sites;
    let dated = |depot, micros: u64| -> Records {
        (0..50).map(|n| (ScanKey::new(depot, micros + n, "P").encode(), "v".into())).collect()
    };
    let (old, future) = (1_600_000_000_000_000, 4_000_000_000_000_000);
    let mut records =
        Records::from_iter([dated(1, future), dated(2, old), dated(3, future)].into_iter().flatten());
    fill(north, &records).await;
    fill(north, &dated(1, old)).await;
    let [_backup, follower] = sites.link(north, south, "a");
    until_it_has(south, &records.clone().into_iter().chain(dated(1, old)).collect()).await;

    // The standby never learns of this retention.
    drop(follower);
    north.run("set retention 1h --depots 1 --yes").succeeds();
    eventually("they have expired", async || (all_records(north).await == records).then_some(())).await;
    north.run("set retention off --yes").succeeds();
    let _follower = start(south, &format!("standby follow {}", sites.place("a")));
    until_it_has(south, &records).await;

    // These expire only at the standby, since the primary keeps them for another backup.
    north.run(&format!("backup {} --incremental", sites.place("other"))).succeeds();
    fill(north, &dated(3, old)).await;
    until_it_has(south, &records.clone().into_iter().chain(dated(3, old)).collect()).await;
    north.run("set retention 1h --depots 3 --yes").succeeds();
    until_it_has(south, &records).await;
    north.run("set retention off --yes").succeeds();
    records.extend(dated(3, old));
    south.run(&format!("standby promote {} --primary {}", sites.place("a"), address(north))).succeeds();
    assert_eq!(all_records(south).await, records);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_site_that_still_runs_is_stopped_by_its_backup_and_can_be_reinstated() {
    let sites = Sites::up(1);
    let Sites { north, south, .. } = &sites;
    let _followers = sites.link(north, south, "a");
    until_it_has(south, &Records::new()).await;
    let writers = Writers::start(&[connect(&sites.both()).await]);
    writers.await_more().await;
    south.run(&format!("standby promote {} --stopped {}", sites.place("a"), north.id())).succeeds();
    until("the old site has given way, and is saved", || north.status()["site"]["is_saved"] == true).await;
    writers.await_more().await;
    let acknowledged = writers.finish().await.into_iter().filter(|(_, result)| result.is_ok());

    let late = south.run(&format!("standby late-writes {}", sites.place("a"))).succeeds();
    run(&mut south.command("import -"), &late).succeeds();
    let records = all_records(south).await;
    acknowledged.for_each(|(key, _)| assert_eq!(records.get(&key), Some(&value_of(&key))));

    north.run(&format!("standby reinstate --stopped {}", south.id())).succeeds();
    connect(&sites.both()).await.put("mark", "north").await.unwrap();
    assert_eq!(north.run("get mark").succeeds().trim(), "north");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_range_that_is_down_holds_the_point_back_and_a_forced_cut_over_asks_what_to_keep() {
    let (north, south) = (Cluster::up(6, SMALL_NODES), Cluster::up(1, ""));
    let (sites, mut records) = (Sites { north, south, dir: TempDir::new().unwrap() }, scans(200));
    let Sites { north, south, .. } = &sites;
    north.run("hold balance 1h").succeeds();
    fill(north, &records).await;
    let victims = north.move_leaf_apart(records.keys().next().unwrap()).await;
    let _followers = [
        start(north, &format!("backup {} --follow --timeout 2s", sites.place("a"))),
        start(south, &format!("standby follow {}", sites.place("a"))),
    ];
    until_it_has(south, &records).await;
    north.local.kill(&victims).unwrap();
    north.client().await.put(nth_key(50, 1), "later").await.unwrap();
    until("the standby says why it is behind", || south.run("status").stdout.contains("cannot be read"))
        .await;
    assert_eq!(all_records(south).await, records);

    let promote = format!("standby promote {} --stopped {}", sites.place("a"), north.id());
    south.run(&promote).fails(3, "add --latest");
    assert_eq!(south.status()["site"]["role"], "standby");
    south.run(&format!("{promote} --latest")).succeeds();
    records.insert(nth_key(50, 1), "later".into());
    assert_eq!(all_records(south).await, records);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_is_turned_to_another_backup_only_if_asked_and_then_loses_what_that_lacks() {
    let (sites, mut records) = (Sites::up(1), scans(300));
    let Sites { north, south, .. } = &sites;
    fill(north, &records).await;
    let followers = sites.link(north, south, "a");
    until_it_has(south, &records).await;
    drop(followers);
    north.client().await.delete(records.pop_first().unwrap().0).await.unwrap();
    let _backup = start(north, &format!("backup {} --follow", sites.place("b")));
    let follow = format!("standby follow {}", sites.place("b"));
    south.run(&follow).fails(2, "add --refill");
    let _follower = start(south, &format!("{follow} --refill"));
    until_it_has(south, &records).await;
}
