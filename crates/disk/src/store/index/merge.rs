//! Merging the newest runs into one, which drops the entries that have been replaced or removed.
//!
//! Commits go on meanwhile, and name the old runs until it is done. So a crash only loses the work.

use std::ops::Range;

use super::file::IndexFile;
use super::run::{Run, RunWriter, Sweep};
use crate::error::Result;
use crate::space::Place;

const FEWEST_RUNS: usize = 8;

/// The first of the runs that are worth merging, if there is `room` for it. The oldest `skipped` are left out.
///
/// A run is left alone until those after it have half as many entries. So there are few runs, and an entry is
/// written again only a few times.
pub fn choose(runs: &[Run], room: u64, skipped: usize) -> Option<usize> {
    let (mut chosen, mut later_entries, mut bytes) = (None, 0, 0);
    for (first, run) in runs.iter().enumerate().skip(skipped).rev() {
        bytes += run.bytes();
        if runs.len() - first >= FEWEST_RUNS && 2 * later_entries >= run.entries && bytes <= room {
            chosen = Some(first);
        }
        later_entries += run.entries;
    }
    chosen
}

/// Returns the first run, if there is `room` to merge them all.
pub fn choose_all(runs: &[Run], room: u64) -> Option<usize> {
    (runs.iter().map(Run::bytes).sum::<u64>() <= room).then_some(0)
}

pub struct Merge {
    inputs: Range<usize>,
    input_bytes: u64,
    sweep: Sweep,
    output: RunWriter,
}

impl Merge {
    pub fn begin(runs: &[Run], first: usize, file: &IndexFile) -> Result<Merge> {
        Ok(Merge {
            inputs: first..runs.len(),
            input_bytes: runs[first..].iter().map(Run::bytes).sum(),
            sweep: Sweep::new(&runs[first..], file)?,
            output: RunWriter::default(),
        })
    }

    /// The position of the oldest run that it merges.
    pub fn first_run(&self) -> usize {
        self.inputs.start
    }

    /// Returns how many of the oldest runs will then have to be merged, if so many have to be now.
    pub fn stale_after(&self, stale: usize) -> usize {
        let Range { start, end } = self.inputs;
        match stale {
            _ if stale <= start => stale,
            _ if stale <= end && start == 0 => 0,
            _ => start + 1 + stale.saturating_sub(end),
        }
    }

    /// Whether there is still room for the rest.
    pub fn fits(&self, room: u64) -> bool {
        self.input_bytes <= self.output.written.bytes() + room
    }

    /// Reads about `budget` bytes, and says whether that was all.
    pub fn advance(&mut self, mut budget: usize, file: &mut IndexFile) -> Result<bool> {
        while let Some(entry) = self.sweep.peek().filter(|_| budget > 0) {
            // A removal is needed for as long as there is an older run.
            if entry.value.is_some() || self.inputs.start > 0 {
                self.output.push(entry, file)?;
            }
            budget = budget.saturating_sub(self.sweep.advance(file)?);
        }
        Ok(self.sweep.peek().is_none())
    }

    /// Puts the new run in the place of the old ones, and returns their blocks.
    pub fn finish(self, runs: &mut Vec<Run>, file: &mut IndexFile) -> Result<Vec<Place>> {
        let old: Vec<Run> = runs.splice(self.inputs, [self.output.finish(file)?]).collect();
        Ok(old.iter().flat_map(Run::blocks).collect())
    }

    /// Returns the blocks that it has written.
    pub fn abandon(self) -> Vec<Place> {
        self.output.written.blocks().collect()
    }
}
