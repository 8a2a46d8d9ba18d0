//! Whole-store commands in a store whose keys have been moved into more extents than a feed asks about one by one.

use std::collections::BTreeSet;

use rightlink_client::{Client, Feed, ScanKey};
use tokio::task::JoinSet;

use crate::support::*;

const DEPOTS: u32 = 100;
const MOVES: u64 = 8;
const ORIGIN: u64 = 1_796_000_000_000_000;

/// Returns a cluster with one record in each of some hundreds of extents, and their number.
async fn aged(table: Option<&str>) -> (Cluster, usize) {
    let cluster = Cluster::up(3, "");
    let mut client = cluster.client().await;
    if let Some(table) = table {
        cluster.run(&format!("table create {table} --key timed")).succeeds();
        client = client.table(table).await.unwrap();
    }
    let mut steps = 0;
    // The first ranges stay where they are, until gossip has told their leader of other groups.
    while steps < MOVES || count_extents(&client).await < 600 {
        let moves = (1..=DEPOTS).map(|depot| move_and_put(client.clone(), depot, steps));
        JoinSet::from_iter(moves).join_all().await;
        steps += 1;
    }
    (cluster, DEPOTS as usize * steps as usize)
}

async fn move_and_put(client: Client, depot: u32, step: u64) {
    let low = ScanKey::bound(depot, Some(ORIGIN + step));
    _ = client.scatter(&low, Some(&ScanKey::bound(depot + 1, None))).await;
    client.put([&low[..], b"P"].concat(), format!("{depot}-{step}")).await.unwrap();
}

/// A page of a scan ends with its extent.
async fn count_extents(client: &Client) -> usize {
    let (mut pages, mut count) = (client.scan(Default::default()), 0);
    while pages.next_page_even_if_empty().await.unwrap().is_some() {
        count += 1;
    }
    count
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counts_exports_feeds_and_backups_are_exact_and_a_cursor_is_small() {
    for table in [None, Some("old")] {
        let (cluster, records) = aged(table).await;
        let run = |words: &str| {
            cluster.run(&table.map_or(words.into(), |it| format!("{words} --table {it}"))).succeeds()
        };
        let (cursor, backup) = (cluster.dir().join("cursor"), cluster.dir().join("backup"));
        let changes = || run(&format!("changes --cursor {}", cursor.display()));
        let back_up = || cluster.run(&format!("backup {} --incremental", backup.display())).succeeds();

        let scanned = run(&format!("scan --limit {}", 2 * records));
        assert_eq!(scanned.lines().count(), records);
        assert_eq!(run("scan"), scanned);
        assert_eq!(run("scan --consistent"), scanned);
        assert_eq!(run("count").trim(), records.to_string());
        assert_eq!(run("count --consistent").trim(), records.to_string());
        let fed = changes();
        assert_eq!(fed.lines().count(), records);
        assert_eq!(
            BTreeSet::from_iter(fed.lines().map(|line| &line["put\t".len()..])),
            scanned.lines().collect()
        );
        back_up();

        assert_eq!(changes(), "");
        assert!(Feed::pieces_in(&std::fs::read(&cursor).unwrap()) <= 2);
        let from_now = format!("changes --from-now --cursor {}", cluster.dir().join("later").display());
        assert_eq!(run(&from_now), "");
        let [changed, deleted] = [scanned.lines().next(), scanned.lines().nth(records / 2)]
            .map(|line| line.unwrap().split_once('\t').unwrap().0);
        run(&format!("put {changed} corrected"));
        run(&format!("delete {deleted}"));
        let fed = changes();
        assert!(fed.contains(&format!("put\t{changed}\tcorrected")) && fed.contains(deleted), "{fed}");
        assert_eq!(changes(), "");
        assert_eq!(BTreeSet::from_iter(run(&from_now).lines()), fed.lines().collect());
        back_up();

        let copy = Cluster::up(1, "");
        copy.run(&format!("restore {}", backup.display())).succeeds();
        let restored = copy.run(&table.map_or("scan".into(), |it| format!("scan --table {it}"))).succeeds();
        assert_eq!(restored, run("scan"));
    }
}
