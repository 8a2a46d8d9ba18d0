//! The share of the simulation that runs with every test run.

use rightlink_sim::batch::{Batch, replay_command};
use rightlink_sim::seed;
use rightlink_sim::world::Detail;

fn assert_all_pass(seeds: impl Iterator<Item = u64> + Send) -> Batch {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let batch = Batch::run(seeds, threads, |seed, violation| {
        eprintln!("seed {seed}: {violation}\n  replay: {}", replay_command(seed));
    });
    assert!(batch.failures.is_empty(), "these seeds failed: {:?}", batch.failures.keys());
    batch
}

fn failed_seeds() -> impl Iterator<Item = u64> {
    let lines = include_str!("../failed-seeds.txt").lines().filter(|line| !line.starts_with('#'));
    lines.flat_map(str::split_whitespace).map(|seed| seed.parse().unwrap())
}

#[test]
fn every_seed_that_ever_failed_passes() {
    assert_all_pass(failed_seeds());
}

/// Most of them failed before seeds drew sizes, when each had another workload and other faults than it has now.
#[test]
fn every_seed_that_ever_failed_passes_with_its_basic_plan() {
    let seeds: Vec<_> = failed_seeds().collect();
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        for share in seeds.chunks(seeds.len().div_ceil(threads)) {
            scope.spawn(move || {
                for &seed in share {
                    let verdict = seed::run_basic(seed, Detail::Nothing).verdict;
                    verdict.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
                }
            });
        }
    });
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..8 {
        let [first, second] = [(); 2].map(|()| seed::run(seed, Detail::Everything));
        assert!(first.trace.lines().count() > 1000);
        assert!(first == second, "seed {seed} ran differently the second time");
        let untraced = seed::run(seed, Detail::Nothing);
        assert_eq!((untraced.coverage, untraced.simulated), (first.coverage, first.simulated));
    }
}

/// Nearly any change to the protocol changes what a seed does, so these are new runs with each commit.
#[test]
fn a_share_of_fresh_seeds_passes() {
    let batch = assert_all_pass(1_000_000..1_000_200);
    let crashes: u64 = batch.coverage.crashed_at.values().sum();
    assert!(batch.coverage.operations > 50_000 && crashes > 0, "the runs did next to nothing:\n{batch}");
}

/// `CONTEST_SEEDS=0..5000` runs others, and `TRACE=1` tells the story of one that fails.
#[test]
fn a_put_if_absent_overwrites_nothing_through_faults_splits_merges_and_moves() {
    assert_runs_pass("CONTEST_SEEDS", seed::run_contested);
}

/// The same with `CROWD_SEEDS`.
#[test]
fn machines_on_a_crowded_computer_keep_every_promise() {
    assert_runs_pass("CROWD_SEEDS", seed::run_crowded);
}

/// The same with `CLEAR_SEEDS`.
#[test]
fn range_deletes_that_cut_no_leaf_remove_exactly_their_keys_through_faults_splits_merges_and_moves() {
    assert_runs_pass("CLEAR_SEEDS", seed::run_clearing_in_place);
}

/// The same with `CONDITION_SEEDS`.
#[test]
fn conditions_are_judged_rightly_through_faults_moves_losses_and_the_upgrade() {
    assert_runs_pass("CONDITION_SEEDS", seed::run_conditional);
}

/// The same with `FILL_SEEDS`.
#[test]
fn a_fill_overwrites_nothing_through_faults_moves_losses_and_the_upgrade() {
    assert_runs_pass("FILL_SEEDS", seed::run_filled);
}

/// The same with `ATOMIC_SEEDS`.
#[test]
fn atomic_writes_are_made_whole_through_faults_moves_drains_losses_and_the_upgrade() {
    assert_runs_pass("ATOMIC_SEEDS", seed::run_atomic);
}

#[cfg(debug_assertions)]
#[test]
fn an_atomic_write_with_a_planted_bug_is_caught_by_some_seed() {
    use rightlink_protocol::planted::Bug;
    for bug in [
        Bug::ConditionIgnoresAtomic,
        Bug::AtomicJudgesOneStep,
        Bug::AtomicStopsAtLeafEnd,
        Bug::AtomicTakesManyRevisions,
        Bug::FeedShowsPartOfAtomic,
        Bug::HandoffDividesPartition,
    ] {
        let is_caught =
            |&seed: &u64| bug.plant_during(|| seed::run_atomic(seed, Detail::Nothing)).verdict.is_err();
        let first = (0..60).find(is_caught).unwrap_or_else(|| panic!("no seed catches {bug:?}"));
        println!("{bug:?}: seed {first}");
    }
}

/// The same with `SNAPSHOT_SEEDS`.
#[test]
fn snapshots_hold_through_faults_moves_sealing_retention_losses_and_the_upgrade() {
    assert_runs_pass("SNAPSHOT_SEEDS", seed::run_with_snapshots);
}

/// The same with `SHARD_SEEDS`.
#[test]
fn nodes_of_several_shards_keep_every_promise_through_faults_drains_losses_and_the_upgrade() {
    assert_runs_pass("SHARD_SEEDS", seed::run_sharded);
}

/// The same with `FEED_SEEDS`.
#[test]
fn a_feed_gives_an_exact_copy_through_faults_moves_losses_and_the_upgrade() {
    assert_runs_pass("FEED_SEEDS", seed::run_mirrored);
}

/// The same with `WATCH_SEEDS`.
#[test]
fn a_feed_that_asks_whole_groups_is_exact_and_complete_up_to_when_it_says() {
    assert_runs_pass("WATCH_SEEDS", seed::run_watched);
}

#[cfg(debug_assertions)]
#[test]
fn a_feed_with_a_planted_bug_is_caught_by_some_seed() {
    use rightlink_protocol::planted::Bug;
    for bug in [
        Bug::FeedIgnoresDeletes,
        Bug::FeedIgnoresSteps,
        Bug::FeedSkipsNextRevision,
        Bug::FeedTailOutlastsHandoff,
    ] {
        let is_caught = |&seed: &u64| {
            let verdict = bug.plant_during(|| seed::run_mirrored(seed, Detail::Nothing)).verdict;
            verdict.is_err_and(|violation| violation.broken == rightlink_sim::Broken::History)
        };
        let first = (0..60).find(is_caught).unwrap_or_else(|| panic!("no seed catches {bug:?}"));
        println!("{bug:?}: seed {first}");
    }
}

/// Its copies once queued a write of the store for every few leaves, and took 12 s for 11 MB.
#[test]
fn copies_that_save_their_progress_often_end_in_time_on_slow_disks() {
    assert_eq!(seed::run_mirrored(98_000_105, Detail::Nothing).verdict, Ok(()));
}

/// The same with `INDEX_SEEDS`.
#[test]
fn parcels_are_found_through_faults_moves_losses_and_switches_of_the_index() {
    assert_runs_pass("INDEX_SEEDS", seed::run_indexed);
}

/// The same with `SILENCE_SEEDS`.
#[test]
fn lookups_say_how_stale_they_are_while_groups_are_silent() {
    assert_runs_pass("SILENCE_SEEDS", seed::run_indexed_with_silent_groups);
}

#[cfg(debug_assertions)]
#[test]
fn a_watermark_that_ignores_silent_groups_is_caught_by_some_seed() {
    let is_caught = |seed| {
        let run = || seed::run_indexed_with_silent_groups(seed, Detail::Nothing);
        let verdict = rightlink_protocol::planted::Bug::WatermarkIgnoresSilence.plant_during(run).verdict;
        verdict.is_err_and(|violation| violation.broken == rightlink_sim::Broken::History)
    };
    assert!((0..60).any(is_caught));
}

/// The same with `COMBINED_SEEDS`.
#[test]
fn the_index_the_feed_and_retention_hold_together_through_stalled_handoffs_drains_and_recoveries() {
    assert_runs_pass("COMBINED_SEEDS", seed::run_combined);
}

/// The same with `TABLE_SEEDS`.
#[test]
fn tables_stay_apart_through_all_of_that_and_an_upgrade() {
    assert_runs_pass("TABLE_SEEDS", seed::run_tabled);
}

#[cfg(debug_assertions)]
#[test]
fn tables_with_a_planted_bug_are_caught_by_some_seed() {
    use rightlink_protocol::planted::Bug::*;
    for bug in [IndexOffErasesTables, OpenRangeEntersNextTable, NumberIsReused] {
        let is_caught = |seed| {
            let verdict = bug.plant_during(|| seed::run_tabled(seed, Detail::Nothing)).verdict;
            verdict.is_err_and(|violation| violation.broken == rightlink_sim::Broken::History)
        };
        assert!((0..60).any(is_caught), "{bug:?}");
    }
}

#[cfg(debug_assertions)]
#[test]
fn an_index_with_a_planted_bug_is_caught_by_some_seed() {
    use rightlink_protocol::planted::Bug;
    let of_rounds = [Bug::LookupIgnoresBacklog, Bug::LookupJoinsBegunRound];
    for bug in [Bug::IndexForgetsAtElection, Bug::IndexForgetsOnMove].into_iter().chain(of_rounds) {
        let is_caught = |&seed: &u64| {
            let verdict = bug.plant_during(|| seed::run_indexed(seed, Detail::Nothing)).verdict;
            verdict.is_err_and(|violation| violation.broken == rightlink_sim::Broken::History)
        };
        let first = (0..60).find(is_caught).unwrap_or_else(|| panic!("no seed catches {bug:?}"));
        println!("{bug:?}: seed {first}");
    }
}

fn assert_runs_pass(variable: &str, run: fn(u64, Detail) -> seed::Run) {
    let range = std::env::var(variable).unwrap_or("0..60".into());
    let (from, to) = range.split_once("..").unwrap();
    let seeds: Vec<u64> = (from.parse().unwrap()..to.parse().unwrap()).collect();
    let detail = if std::env::var_os("TRACE").is_some() { Detail::Story } else { Detail::Nothing };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        for share in seeds.chunks(seeds.len().div_ceil(threads)) {
            scope.spawn(move || {
                for &seed in share {
                    let run = run(seed, detail);
                    run.verdict.unwrap_or_else(|violation| panic!("{}seed {seed}: {violation}", run.trace));
                }
            });
        }
    });
}

#[test]
fn a_batch_that_is_too_small_misses_dangerous_moments() {
    let missed = assert_all_pass(0..1).missed();
    assert!(missed.iter().any(|moment| moment.starts_with("a crash at")), "{missed:?}");
}
