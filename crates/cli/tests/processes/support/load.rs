//! Concurrent scanners that check every answer, and remember what was acknowledged.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::{StreamExt, stream};
use rightlink_client::{Client, ScanKey, ScanRange};
use tokio::task::JoinHandle;

use super::{Cluster, until};

pub type Records = BTreeMap<Bytes, Bytes>;

const CLIENTS: usize = 4;
/// A scanner's recent keys, which a scan from the oldest of them must return.
const RECENT: usize = 4;

/// Shared by all loads, so that keys arrive roughly in order and never repeat.
static CLOCK: AtomicU64 = AtomicU64::new(1_798_761_600_000_000);

pub fn key(depot: u32) -> Bytes {
    let micros = CLOCK.fetch_add(1000, Relaxed);
    ScanKey::new(depot, micros, format!("P{micros}")).encode()
}

pub fn value_of(key: &[u8]) -> Bytes {
    ScanKey::show(key).into()
}

/// No request may fail: the clients are patient, so a fault may show only as a delay.
pub struct Load {
    scanners: Vec<JoinHandle<Records>>,
    progress: Arc<Progress>,
}

#[derive(Default)]
struct Progress {
    acknowledged: AtomicU64,
    is_over: AtomicBool,
    is_slow: AtomicBool,
}

impl Load {
    /// Scanner `i` works at depot `1 + i % depots`.
    pub async fn start(cluster: &Cluster, scanners: u32, depots: u32) -> Load {
        Load::through(cluster, &cluster.local.addresses(), scanners, depots).await
    }

    /// Like [`Load::start`], with clients that are given these addresses in place of the nodes'.
    pub async fn through(cluster: &Cluster, addresses: &[String], scanners: u32, depots: u32) -> Load {
        let progress = Arc::<Progress>::default();
        let clients = futures::future::join_all((0..CLIENTS).map(|_| cluster.client_of(addresses))).await;
        let start = |(i, client): (u32, &Client)| {
            tokio::spawn(scanner(client.clone(), 1 + i % depots, progress.clone()))
        };
        Load { scanners: (0..scanners).zip(clients.iter().cycle()).map(start).collect(), progress }
    }

    /// Has each scanner pause between its scans from now on, so that the load is light on any computer. Each then makes
    /// at most 100 inserts a second.
    pub fn slow_down(&self) {
        self.progress.is_slow.store(true, Relaxed);
    }

    pub fn acknowledged(&self) -> u64 {
        self.progress.acknowledged.load(Relaxed)
    }

    /// Waits until so many more inserts are acknowledged.
    pub async fn advance(&self, inserts: u64) {
        let goal = self.progress.acknowledged.load(Relaxed) + inserts;
        until(&format!("{inserts} more inserts were acknowledged"), || {
            assert!(!self.scanners.iter().any(JoinHandle::is_finished), "a scanner failed");
            self.progress.acknowledged.load(Relaxed) >= goal
        })
        .await;
    }

    /// Lets each scanner finish what it has begun, so that no write's outcome is unknown.
    pub async fn finish(self) -> Records {
        self.progress.is_over.store(true, Relaxed);
        let mut records = Records::new();
        for scanner in self.scanners {
            records.extend(scanner.await.expect("a scanner failed"));
        }
        records
    }
}

async fn scanner(client: Client, depot: u32, progress: Arc<Progress>) -> Records {
    let mut mine = Records::new();
    while !progress.is_over.load(Relaxed) {
        if progress.is_slow.load(Relaxed) {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        let key = key(depot);
        client.put(key.clone(), value_of(&key)).await.unwrap();
        progress.acknowledged.fetch_add(1, Relaxed);
        mine.insert(key.clone(), value_of(&key));
        assert_eq!(client.get(key.clone()).await.unwrap(), Some(value_of(&key)));

        if mine.len().is_multiple_of(RECENT) {
            let recent: Vec<_> = mine.iter().rev().take(RECENT).collect();
            let range = ScanRange::between(recent[RECENT - 1].0.clone(), [&key[..], &[0]].concat());
            let seen =
                scan(&client, ScanRange { reverse: mine.len().is_multiple_of(2 * RECENT), ..range }).await;
            assert!(recent.iter().all(|&(key, value)| seen.get(key) == Some(value)), "a scan missed a key");
        }
    }
    mine
}

/// Also checks that the keys come in order, each once.
async fn scan(client: &Client, range: ScanRange) -> Records {
    let (reverse, mut pages, mut rows) = (range.reverse, client.scan(range), Vec::new());
    while let Some(page) = pages.next_page().await.unwrap() {
        rows.extend(
            page.iter().map(|(key, value)| (Bytes::copy_from_slice(key), Bytes::copy_from_slice(value))),
        );
    }
    assert!(rows.is_sorted_by(|a, b| if reverse { a.0 > b.0 } else { a.0 < b.0 }), "a scan is out of order");
    rows.into_iter().collect()
}

pub async fn put_all(client: &Client, records: &Records) {
    let put = async |(key, value): (&Bytes, &Bytes)| client.put(key.clone(), value.clone()).await.unwrap();
    stream::iter(records).for_each_concurrent(64, put).await;
}

pub async fn all_records(cluster: &Cluster) -> Records {
    scan(&cluster.client().await, ScanRange::default()).await
}

/// By a full scan in each direction, from a client that knows no routes.
pub async fn assert_holds_exactly(cluster: &Cluster, expected: &Records) {
    for reverse in [false, true] {
        let found = scan(&cluster.client().await, ScanRange { reverse, ..ScanRange::default() }).await;
        let only_in = |these: &Records, those: &Records| -> Vec<String> {
            let differing = these.iter().filter(|&(key, value)| those.get(key) != Some(value));
            differing.take(10).map(|(key, _)| ScanKey::show(key)).collect()
        };
        let (lost, invented) = (only_in(expected, &found), only_in(&found, expected));
        assert!(lost.is_empty() && invented.is_empty(), "lost {lost:?}, invented {invented:?}");
    }
}
