//! Counts and exports, from the command line and the Rust client.

use std::collections::BTreeMap;

use rightlink_client::{Counts, Grouping, ScanKey, Selection};

use crate::support::*;

#[test]
fn a_day_is_counted_by_depot_and_hour_and_its_csv_is_imported_exactly() {
    let (cluster, copy) = (Cluster::up(1, ""), Cluster::up(1, ""));
    assert_eq!(cluster.run("count").succeeds(), "0\n");
    let scans = [
        "3/2027-01-01T23:59:59Z/A",
        "3/2027-01-02T00:00:00Z/B",
        "3/2027-01-02T00:30:00Z/C",
        "9000/2027-01-02T23:00:00Z/D",
    ];
    for key in scans.into_iter().chain(["9000/2027-01-03T00:00:00Z/E", "plain"]) {
        cluster.run(&format!("put {key} a,b")).succeeds();
    }
    cluster.run("put --hex 00 ff").succeeds();
    let day = "--since 2027-01-02 --until 2027-01-03";
    for (flags, expected) in [
        ("", "7\n"),
        ("--from 3/2027-01-02 --to 4 --json", "{\"count\":2}\n"),
        ("--by depot", "-\t2\n3\t3\n9000\t2\n"),
        (
            &format!("{day} --by hour --csv"),
            "depot,hour,count\n3,2027-01-02T00:00:00Z,2\n9000,2027-01-02T23:00:00Z,1\n",
        ),
        (
            &format!("{day} --depots 4-9000 --by hour --json"),
            "{\"depot\":9000,\"hour\":\"2027-01-02T23:00:00Z\",\"count\":1}\n",
        ),
    ] {
        assert_eq!(cluster.run(&format!("count {flags}")).succeeds(), expected);
    }
    let keys = |flags: &str| cluster.run(&format!("scan {day} {flags}")).succeeds().replace("\ta,b", "");
    assert!(
        keys("").lines().eq(scans[1..].iter().copied())
            && keys("--limit 2").lines().eq(scans[1..3].iter().copied())
    );
    cluster.run("count --since 2027-01-02 --until 2027-01-02").fails(2, "later than --since");

    let file = cluster.dir().join("all.csv");
    std::fs::write(&file, cluster.run("scan --csv").succeeds()).unwrap();
    copy.run(&format!("import {}", file.display())).succeeds();
    assert_eq!(copy.run("scan --hex").succeeds(), cluster.run("scan --hex").succeeds());
    cluster.local.kill(&[0]).unwrap();
    cluster.run("count --timeout 300ms").fails(3, "No count");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_selection_is_counted_and_exported_as_a_filter_over_all_records_would() {
    const HOUR: u64 = 3_600_000_000;
    let cluster = Cluster::up(1, "--leaf-records 16");
    let (client, mut rng) = (cluster.client().await, fastrand::Rng::with_seed(1));
    let key = |rng: &mut fastrand::Rng| {
        let depot = [0, 1, 255, 256, 70_000, u32::from_be_bytes(*b"user"), u32::MAX][rng.usize(..7)];
        let text = u64::from_be_bytes(std::array::from_fn(|_| rng.alphanumeric() as u8));
        let micros = [rng.u64(..3 * HOUR), rng.u64(..3000) * HOUR, rng.u64(..), text][rng.usize(..4)];
        ScanKey::new(depot, micros, "P")
            .encode()
            .slice(..if rng.u8(..20) == 0 { rng.usize(..13) } else { 13 })
    };
    let records: BTreeMap<_, _> = (0..6000).map(|_| (key(&mut rng), vec![rng.u8(..); 600])).collect();
    futures::future::try_join_all(records.iter().map(|(key, value)| client.put(key.clone(), value.clone())))
        .await
        .unwrap();
    for round in 0..24 {
        let mut selection = Selection::default();
        if round & 1 > 0 {
            selection = Selection::between(&key(&mut rng), rng.bool().then(|| key(&mut rng)).as_deref());
        }
        selection.depots =
            (round & 2 > 0).then(|| ["1,256-80000", "0-255,4294967295"][rng.usize(..2)].parse().unwrap());
        selection.since = (round & 4 > 0).then(|| rng.u64(..2 * HOUR));
        selection.until = (round & 8 > 0).then(|| rng.u64(HOUR..900 * HOUR));
        let is_selected = |key: &[u8]| {
            let Selection { keys, depots, since, until } = &selection;
            let is_in_span = key.len() >= 4 && {
                let bound = |micros: u64| [&key[..4], &micros.to_be_bytes()].concat();
                let is_no_scan = key.starts_with(b"user")
                    && key.get(4).is_some_and(|&byte| byte >= b' ')
                    && (key.len() <= 12
                        || str::from_utf8(&key[..12]).err().is_none_or(|cut| cut.error_len().is_none()));
                *key >= *bound(since.unwrap_or(0))
                    && until.is_none_or(|end| *key < *bound(end))
                    && !is_no_scan
            };
            keys.contains(key)
                && depots.as_ref().is_none_or(|depots| depots.run_around_bound(key).is_some())
                && (since.or(*until).is_none() || is_in_span)
        };
        let expected: Vec<_> = records.iter().filter(|(key, _)| is_selected(key)).collect();
        let (mut export, mut found) = (client.export(selection.clone()), Vec::new());
        while let Some(rows) = export.next_page().await.unwrap() {
            found.extend(rows.iter().map(|(key, value)| (key.to_vec(), value.to_vec())));
        }
        assert!(
            found
                .iter()
                .map(|(key, value)| (&key[..], value))
                .eq(expected.iter().map(|&(key, value)| (&key[..], value))),
            "{selection:?} lacks {:?}",
            expected.iter().find(|(key, _)| found.iter().all(|(found, _)| found != *key)).map(|(key, _)| key)
        );
        for grouping in [Grouping::Total, Grouping::Depot, Grouping::Hour] {
            let mut counts = Counts::new();
            expected.iter().for_each(|(key, _)| *counts.entry(grouping.bucket_of(key)).or_default() += 1);
            assert_eq!(client.count_by(selection.clone(), grouping).await.unwrap(), counts, "{selection:?}");
        }
    }
}

#[test]
fn a_scan_with_a_wild_time_counts_for_its_depot() {
    let cluster = Cluster::up(1, "");
    for key in
        ["17/5/sound", "17/9000000000000000000/wild", "19/9000000000000000000/wild", "a-long-key-of-text"]
    {
        cluster.run(&format!("put {key} v")).succeeds();
    }
    assert_eq!(cluster.run("count --by depot").succeeds(), "-\t1\n17\t2\n19\t1\n");
}

/// The depot's four bytes are the text `AAAA`.
#[test]
fn a_scan_is_found_however_it_is_dated_and_text_is_not() {
    let cluster = Cluster::up(1, "");
    cluster.run("set parcel-index on").succeeds();
    let times = [5, 1_798_761_600_000_000_000, i64::MAX as u64, u64::MAX];
    for time in times {
        cluster.run(&format!("put 1094795585/{time}/P v")).succeeds();
    }
    cluster.run("put AAAAAAAAAAAAP text").succeeds();
    let spelling_text = u64::from_be_bytes(*b"BBBBBBBB");
    cluster.run(&format!("put 1094795585/{spelling_text}/P v")).fails(2, "spell text");

    for command in ["where P", "scan --since 1970-01-01", "scan --since 1970-01-01 --depots 1094795585"] {
        let found = cluster.run(command).succeeds();
        assert!(found.lines().map(|line| line.ends_with("\tv")).eq([true; 4]), "{command}: {found}");
    }
    assert_eq!(cluster.run("count --since 1970-01-01").succeeds(), "4\n");
    assert_eq!(cluster.run("count --by depot").succeeds(), "-\t1\n1094795585\t4\n");
}
