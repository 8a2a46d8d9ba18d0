//! Many seeds at once, and whether they went where the bugs would be.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use enumset::{EnumSet, enum_set};
use rightlink_protocol::Moment;

use crate::world::{Coverage, Detail};
use crate::{Violation, seed};

/// A batch of this many seeds or more must reach every moment.
pub const ENOUGH_FOR_COVERAGE: u64 = 1000;

/// A crash must have come at each step of a split, of a handoff and of a snapshot.
pub(crate) const CRASH_POINTS: EnumSet<Moment> = enum_set!(
    Moment::SplitProposed
        | Moment::LeafSplit
        | Moment::InteriorSplit
        | Moment::SegmentSealed
        | Moment::PostSent
        | Moment::PostTaken
        | Moment::PostDischarged
        | Moment::OfferAccepted
        | Moment::LetGoProposed
        | Moment::LetGo
        | Moment::ParcelSent
        | Moment::HandoffPieceApplied
        | Moment::TakeOverProposed
        | Moment::TakenOver
        | Moment::HandoffConfirmed
        | Moment::ChunkReceived
        | Moment::CopiedFromFollower
        | Moment::PassOver
        | Moment::SnapshotInMemory
        | Moment::PartlyInstalled
        | Moment::PartlyDropped
        | Moment::CheckpointTaken
);

#[derive(Default)]
pub struct Batch {
    pub seeds: u64,
    pub failures: BTreeMap<u64, Violation>,
    pub coverage: Coverage,
    pub simulated: Duration,
}

impl Batch {
    /// `on_failure` hears of each violation as soon as it is found.
    pub fn run(
        seeds: impl Iterator<Item = u64> + Send,
        threads: usize,
        on_failure: impl FnMut(u64, &Violation),
    ) -> Batch {
        Batch::run_with(seeds, threads, |seed| seed::run(seed, Detail::Nothing), on_failure)
    }

    /// Like [`Batch::run`], but `run` says what a seed does.
    pub fn run_with(
        seeds: impl Iterator<Item = u64> + Send,
        threads: usize,
        run: impl Fn(u64) -> seed::Run + Sync,
        mut on_failure: impl FnMut(u64, &Violation),
    ) -> Batch {
        let (seeds, mut batch) = (Mutex::new(seeds), Batch::default());
        let next = || seeds.lock().expect("no holder panics").next();
        let run = |seed| (seed, run(seed));
        std::thread::scope(|scope| {
            let (sender, runs) = mpsc::sync_channel(threads);
            for sender in vec![sender; threads] {
                let runs = std::iter::from_fn(next).map(run);
                scope.spawn(move || runs.into_iter().try_for_each(|run| sender.send(run).ok()));
            }
            for (seed, run) in runs {
                batch.seeds += 1;
                batch.simulated += run.simulated;
                batch.coverage.add(&run.coverage);
                if let Err(violation) = run.verdict {
                    on_failure(seed, &violation);
                    batch.failures.insert(seed, violation);
                }
            }
        });
        batch
    }

    /// The dangerous moments that no seed reached.
    pub fn missed(&self) -> Vec<String> {
        let unreached =
            EnumSet::<Moment>::all().iter().filter(|moment| !self.coverage.reached.contains_key(moment));
        let wanted = CRASH_POINTS | seed::flood::MOMENTS;
        let uncrashed = wanted.iter().filter(|moment| !self.coverage.crashed_at.contains_key(moment));
        let unreached = unreached.map(|moment| format!("{moment:?}"));
        unreached.chain(uncrashed.map(|moment| format!("a crash at {moment:?}"))).collect()
    }
}

/// The command that shows what happened.
pub fn replay_command(seed: u64) -> String {
    format!("cargo run --release --bin rightlink-sim -- --seed {seed} --trace")
}

impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Coverage { reached, crashed_at, operations, faults } = &self.coverage;
        writeln!(f, "{:<20}{:>12}{:>12}", "moment", "reached", "crashed at")?;
        for moment in EnumSet::<Moment>::all() {
            let [reached, crashed] = [reached, crashed_at].map(|counts| counts.get(&moment).unwrap_or(&0));
            writeln!(f, "{:<20}{reached:>12}{crashed:>12}", format!("{moment:?}"))?;
        }
        let (seeds, seconds, failures) = (self.seeds, self.simulated.as_secs(), self.failures.len());
        write!(f, "{seeds} seeds, {seconds} simulated seconds, {operations} operations, {faults} faults: ")?;
        write!(f, "{failures} violations")
    }
}
