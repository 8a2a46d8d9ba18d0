//! The generator against a store in memory: it makes the promised load, and sees what goes wrong.

mod sockets;
mod store;

use std::sync::atomic::Ordering;
use std::time::Duration;

use rightlink_bench::{Args, Cause};
use store::{Bug, Store, TIMEOUT};

const RUN: &str = "--rate 40000 --clients 100 --duration 500ms --threads 2";

#[test]
fn the_standard_workload_has_the_promised_shape() {
    let store = Store::default();
    let report = store.bench(&format!("{RUN} --preload 5000"));
    assert_eq!(
        (report.overall.worst.operations, report.overall.worst.errors, report.wrong_answers),
        (20_000, 0, 0)
    );
    let is_about = |count: u64, share: f64| (count as f64 / 20_000.0 - share).abs() < 0.02;
    let kinds = &report.overall.by_kind;
    assert!(is_about(kinds.insert.operations, 0.3) && is_about(kinds.scan.operations, 0.2), "{report}");
    assert!(is_about(report.busiest_depot.worst.operations, 0.17), "{report}");

    let records = store.snapshot();
    let overwrites = 5000 + kinds.insert.operations - records.len() as u64;
    assert!((20..150).contains(&overwrites), "{overwrites} overwrites");
    assert!(records.iter().all(|(key, value)| (key.len(), value.len()) == (4 + 8 + 18, 100)));
}

#[test]
fn every_kind_of_wrong_answer_is_seen() {
    use Bug::*;
    let of_keys = [LoseInsert, LoseOverwrite, MissKey, TruncateValue, NeighboursValue];
    let of_scans = [FlipBit, SkipRow, RepeatRow, SwapRows, EndScanEarly, CursorSkips, RowBeforeBound];
    std::thread::scope(|scope| {
        for bug in of_keys.into_iter().chain(of_scans) {
            scope.spawn(move || {
                let report = Store::with(bug).bench(&format!("{RUN} --overwrites 0.1"));
                assert!(report.wrong_answers > 0 && !report.wrong_examples.is_empty(), "{bug:?} went unseen");
            });
        }
    });
}

#[test]
fn a_lookup_by_parcel_may_lack_only_what_its_staleness_excuses() {
    let wrong = |bug, staleness| {
        let run = "--rate 2000 --duration 300ms --preload 200 --mix 0/100/0 --by-parcel 1 --max-staleness";
        let report = Store::with(bug).bench(&format!("{run} {staleness}"));
        assert_eq!((report.overall.worst.operations, report.overall.worst.errors), (600, 0));
        report.wrong_answers
    };
    assert_eq!([wrong(Bug::Gap, "0s"), wrong(Bug::MissKey, "1h")], [0, 0]);
    assert!((1..wrong(Bug::MissKey, "0s")).contains(&wrong(Bug::MissKey, "200ms")));
}

#[test]
fn reading_back_finds_what_no_request_of_the_run_asked_for() {
    let only_writes = format!("{RUN} --mix 100/0/0 --overwrites 0.1");
    for bug in [Bug::LoseInsert, Bug::LoseOverwrite] {
        assert_eq!(Store::with(bug).bench(&only_writes).wrong_answers, 0);
        assert!(Store::with(bug).bench(&format!("{only_writes} --read-back 0")).wrong_answers > 0, "{bug:?}");
    }
    let store = Store::default();
    let report = store.bench(&format!("{only_writes} --read-back 0"));
    assert_eq!((report.read_back.unwrap().written, report.wrong_answers), (store.snapshot().len() as u64, 0));

    let store = Store::default();
    let read_back = store.bench(&format!("{only_writes} --preload 1000 --read-back 0")).read_back.unwrap();
    assert!(
        read_back.inserted < read_back.written && read_back.inserted + 1000 == store.snapshot().len() as u64
    );

    let (store, sample) = (Store::default(), "--seed 5 --depots 1 --duration 0s --read-back 1");
    let report = store.bench(&format!("{sample} --preload 5000"));
    assert_eq!((report.read_back.unwrap().sampled, report.wrong_answers), (5000, 0));
    store.records.lock().unwrap().pop_last();
    assert_eq!(store.bench(&format!("{sample} --preloaded 5000")).wrong_answers, 1);
}

#[test]
fn reading_back_accounts_for_inserts_of_unknown_outcome() {
    let store = Store::with(Bug::Doubt);
    let report = store.bench("--rate 1000 --duration 200ms --mix 100/0/0 --overwrites 0.1 --read-back 0");
    let read_back = report.read_back.unwrap();
    assert!((1..read_back.in_doubt).contains(&read_back.in_doubt_found), "{read_back:?}");
    assert_eq!(read_back.inserted + read_back.in_doubt_found, store.snapshot().len() as u64);
}

#[test]
fn no_variation_raises_a_false_alarm_among_the_records_of_earlier_runs() {
    let store = Store::default();
    store.records.lock().unwrap().insert(b"\0\0\0\x01\xFF someone else's"[..].into(), "value".into());
    let variations = [
        "--seed 1",
        "--seed 1 --overwrites 1",
        "--seed 1 --mix 60/0/40 --long-scans 0.02",
        "--seed 1 --value-bytes 1001 --hot-keys 0.5",
        "--stuck-clocks 0.3 --ahead-clocks 0.3 --backward-clocks 0.3",
        "--late 0.5 --late-by 3h --burst-every 50ms",
        "--random-keys --zipf 0",
        "--connections 3 --depots 1",
    ];
    for variation in variations {
        let report = store.bench(&format!(
            "--rate 40000 --duration 200ms --threads 2 --preload 2000 --read-back 1 {variation}"
        ));
        assert_eq!(
            (report.overall.worst.operations, report.wrong_answers),
            (8000, 0),
            "{variation}\n{report}"
        );
    }
}

#[test]
fn a_seed_makes_the_same_keys_and_no_seed_new_ones() {
    let keys = |seed: &str| {
        let store = Store::default();
        store.bench(&format!("--duration 100ms --preload 100 --overwrites 0 {seed}"));
        store.snapshot()
    };
    assert_eq!(keys("--seed 7"), keys("--seed 7"));
    let first = keys("");
    assert!(keys("").keys().all(|key| !first.contains_key(key)));
}

#[test]
fn a_failure_counts_as_a_miss() {
    let report = Store::with(Bug::Refuse).bench(RUN);
    assert!(report.overall.worst.errors > 2000 && report.wrong_answers == 0, "{report}");
    assert!(report.overall.worst.p99_ms >= TIMEOUT.as_millis() as f64, "{report}");
}

#[test]
fn what_is_served_and_what_is_refused_are_reported_apart() {
    let report = Store::with(Bug::Refuse).bench(RUN);
    assert_eq!(report.refusals.count, report.overall.worst.errors, "{report}");
    assert!(report.overall.worst.served_p99_ms < TIMEOUT.as_millis() as f64, "{report}");
    assert!(report.refusals.p50_ms < TIMEOUT.as_millis() as f64, "{report}");
}

#[test]
fn failures_are_counted_by_cause() {
    for (bug, cause) in [(Bug::Refuse, Cause::Unavailable), (Bug::Doubt, Cause::NoAnswer)] {
        let report = Store::with(bug).bench("--rate 1000 --duration 200ms");
        assert_eq!(report.errors_by_cause, [(cause, report.overall.worst.errors)].into(), "{report}");
    }
}

#[test]
fn a_cool_down_adds_its_own_operations_after_the_others() {
    let began = std::time::Instant::now();
    let report = Store::default().bench(&format!("{RUN} --cool-down 4000/500ms"));
    assert_eq!((report.overall.worst.operations, report.wrong_answers), (22_000, 0), "{report}");
    assert!(began.elapsed() >= Duration::from_millis(950));
}

#[test]
fn a_stall_delays_every_request_that_falls_due_in_it() {
    let report = Store::with(Bug::Freeze(Duration::from_millis(200))).bench(RUN);
    // Timed from when they were sent, only one request in 10,000 would be slow.
    assert!(report.max_stall_ms >= 200.0 && report.overall.worst.p99_ms >= 150.0, "{report}");
}

#[test]
fn an_answer_that_comes_after_its_timeout_is_a_failure_and_its_write_is_still_read_back() {
    let (store, timeout_ms) = (Store::with(Bug::Freeze(Duration::from_millis(1200))), 1000);
    let run = "--rate 10000 --clients 10 --depots 1 --duration 500ms --threads 1 --mix 100/0/0 --read-back 0";
    let report = store.bench_within(Duration::from_millis(timeout_ms), &format!("{run} --timeline"));
    assert!(report.errors_by_cause.contains_key(&Cause::NoAnswer), "{report}");
    assert!(report.timeline.iter().all(|tick| tick.slowest_ms <= timeout_ms as f64), "{report}");
    assert_eq!((report.read_back.unwrap().written, report.wrong_answers), (store.snapshot().len() as u64, 0));
}

#[test]
fn shards_add_up_to_one_run() {
    let (whole, sharded, dir) = (Store::default(), Store::default(), tempfile::tempdir().unwrap());
    whole.bench("--seed 3 --preload 70000 --duration 0s");
    for shard in 0..3 {
        sharded.bench(&format!("--seed 3 --preload 70000 --duration 0s --shard {shard}/3"));
    }
    assert_eq!(whole.snapshot().len(), 70_000);
    assert!(whole.snapshot() == sharded.snapshot());
    assert_eq!([&whole, &sharded].map(|store| store.placings.load(Ordering::Relaxed)), [1, 1]);

    let files = [0, 1].map(|shard| {
        let file = dir.path().join(shard.to_string()).display().to_string();
        sharded.bench(&format!("{RUN} --seed 3 --preloaded 70000 --shard {shard}/2 --save {file}"));
        file
    });
    let args = Args::from_words(&format!("--merge {}", files.join(" "))).unwrap();
    let merged = rightlink_bench::run(&[], &Default::default(), TIMEOUT, None, args).unwrap();
    assert_eq!((merged.overall.worst.operations, merged.wrong_answers), (20_000, 0));
    assert!(Store::default().bench(&format!("{RUN} --seed 3 --preloaded 70000")).wrong_answers > 0);
}
