//! Runs one test with many seeds, on all cores.

use std::ops::Range;

use rightlink_sim::batch::Batch;
use rightlink_sim::seed::Run;
use rightlink_sim::{Violation, catch_panic};

type Test = fn(u64) -> Result<(), Violation>;

/// Fails if any seed does, and names them all.
pub fn sweep(seeds: Range<u64>, test: Test) {
    assert_none_failed(&run_all(seeds, test));
}

/// Does the same, but fails with other words if some failure lacks the `symptom`, so that a known bug hides no other.
pub fn sweep_for_known_bug(seeds: Range<u64>, symptom: &str, test: Test) {
    let batch = run_all(seeds, test);
    for (seed, violation) in &batch.failures {
        assert!(violation.to_string().contains(symptom), "seed {seed} shows another bug: {violation}");
    }
    assert_none_failed(&batch);
}

fn run_all(seeds: Range<u64>, test: Test) -> Batch {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let run = |seed| {
        let (coverage, simulated, trace) = Default::default();
        Run { verdict: catch_panic(|| test(seed)), coverage, simulated, trace }
    };
    Batch::run_with(seeds, threads, run, |seed, violation| eprintln!("seed {seed}: {violation}"))
}

fn assert_none_failed(batch: &Batch) {
    assert!(batch.failures.is_empty(), "these seeds failed: {:?}", batch.failures.keys());
}
