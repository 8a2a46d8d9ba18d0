//! Hot leaves split all the time while no copy hears of it.

use std::thread;

use rightlink_client::ScanKey;
use rightlink_wire::{Op, Outcome, Scan, Write};

use crate::support::*;

const DEPOTS: u32 = 6;
const INSERTS_PER_SCANNER: usize = 300;

/// Each request enters at another machine, with no route, so each is a search through that machine's copies.
fn simple_scanner(addresses: &[String], depot: u32) -> Records {
    let mut connections: Vec<_> = addresses.iter().map(|address| RawConnection::open(address)).collect();
    let mut call = |op: Op| {
        connections.rotate_left(1);
        let response = connections[0].insist(&op);
        assert_eq!(response.root_restarts, 0);
        response.outcome
    };
    let mut mine = Vec::new();
    for inserted in 0..INSERTS_PER_SCANNER {
        let key = key(depot);
        let write = Write::Put { key: key.clone(), value: value_of(&key) };
        assert_eq!(call(Op::Write { id: None, write }), Outcome::Written);
        mine.push(key);
        for key in [&mine[inserted], &mine[inserted / 2]] {
            assert_eq!(call(Op::Get { key: key.clone() }), Outcome::Value(Some(value_of(key))));
        }
        let from = mine[inserted].clone();
        let scan = Scan { from: from.clone(), to: None, reverse: false, max_rows: 20, max_bytes: 0 };
        let Outcome::Page(page) = call(Op::Scan(scan)) else { panic!("no page at {}", ScanKey::show(&from)) };
        assert_eq!(page.rows.iter().next().map(|(key, _)| key), Some(&from[..]));
        assert!(page.rows.iter().is_sorted_by(|a, b| a.0 < b.0));
    }
    mine.into_iter().map(|key| (key.clone(), value_of(&key))).collect()
}

fn storm(cluster: &Cluster) -> Records {
    let addresses = &cluster.local.addresses();
    thread::scope(|scope| {
        let start = |i| scope.spawn(move || simple_scanner(addresses, 1 + i % DEPOTS));
        let scanners: Vec<_> = (0..4 * DEPOTS).map(start).collect();
        scanners.into_iter().flat_map(|scanner| scanner.join().unwrap()).collect()
    })
}

/// Holds the work, storms, and expects `evidence` in the check to show that the hold had its effect.
async fn storm_while_holding(work: &[&str], evidence: &str) {
    let cluster = Cluster::up(9, "--leaf-records 8 --fanout 16 --cache-mb 8");
    let mut acknowledged = storm(&cluster);
    cluster.converged().await;
    let before = cluster.status()["counters"].clone();

    work.iter().for_each(|work| drop(cluster.run(&format!("hold {work} 1h")).succeeds()));
    // A split is no news to copies, so it takes a move to make them stale.
    cluster.move_leaf_apart(&key(1)).await;
    acknowledged.extend(storm(&cluster));
    let after = cluster.status()["counters"].clone();
    let rise = |counter: &str| after[counter].as_u64().unwrap() - before[counter].as_u64().unwrap();
    let recovered = rise("moves_inside") > 0 && rise("moves_followed") > 0;
    assert!(rise("leaf_splits") > 500 && recovered, "from {before} to {after}");
    assert!(after["root_restarts"] == 0 && after["surveys"] == 0, "{after}");
    assert_ne!(cluster.check()[evidence], 0);
    assert_holds_exactly(&cluster, &acknowledged).await;

    work.iter().for_each(|work| drop(cluster.run(&format!("hold {work} 0s")).succeeds()));
    assert_eq!(cluster.converged().await["records"], acknowledged.len());
}

#[tokio::test]
async fn with_relays_held_searches_move_right_and_copies_converge_afterwards() {
    storm_while_holding(&["relays"], "stale_copies").await;
}

#[tokio::test]
async fn with_posts_held_too_every_split_is_half_done_and_no_key_is_hidden() {
    storm_while_holding(&["relays", "posts"], "unposted_splits").await;
}
