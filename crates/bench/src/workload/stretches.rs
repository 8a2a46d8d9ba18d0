//! The work that has no timetable: filling in the depots' past, and reading back what the store should hold.

use std::ops::Range;

use rightlink_client::LoadedDepots;
use rightlink_tree::Fences;

use super::depot::{Depot, MARKED_PAST, Slot};
use super::record::Edition;
use super::{Task, Workload};
use crate::args::Shard;

/// A stretch of the preload becomes an extent, so a large preload has long ones, which clients can remember.
/// It needs many all the same, to fill the machines evenly.
const STRETCHES: u64 = 1024;
const SHORT_STRETCH: u64 = 1 << 14;
const LONG_STRETCH: u64 = 1 << 19;
/// A smaller preload is soon spread by balancing, even over hundreds of machines with tiny leaves.
const SCATTERED_FROM: u64 = 100 * SHORT_STRETCH;
/// A prime above any number of stretches. Stepping by it visits each once, and far from the one before.
const STRIDE: u128 = 2_654_435_761;
const SAMPLE_ROWS: u32 = 1000;

/// Requests for neighbouring keys.
pub struct Stretch<'a> {
    /// The keys that it is about to fill, if they are enough to be given a home beforehand.
    pub to_scatter: Option<Fences>,
    pub tasks: Box<dyn Iterator<Item = Task> + Send + 'a>,
}

impl Workload {
    /// This shard's part of the inserts of the depots' past.
    pub fn preload(&self, shard: Shard) -> impl ExactSizeIterator<Item = Stretch<'_>> + Send {
        let records = self.past_records();
        let length = (records / STRETCHES).clamp(SHORT_STRETCH, LONG_STRETCH);
        strided(records.div_ceil(length), shard).map(move |number| {
            let stretch = number * length..(number + 1) * length;
            let key = |record| {
                let (depot, slot) = self.past(record..record + 1).next()?;
                Some(self.depots[depot].key(slot, &self.traffic).0.0)
            };
            let (low, high) = (key(stretch.start).expect("the stretch has records"), key(stretch.end));
            Stretch {
                to_scatter: (records >= SCATTERED_FROM)
                    .then(|| Fences::new(&low, high.as_ref().map(|key| &key[..]))),
                tasks: Box::new(
                    self.past(stretch).map(|(depot, slot)| self.put(depot, slot, Edition::ORIGINAL)),
                ),
            }
        })
    }

    /// The depots of the whole preload.
    pub fn loaded_depots(&self) -> LoadedDepots {
        let mut loaded = LoadedDepots::default();
        for depot in self.depots.iter().filter(|depot| depot.past.slots > 0) {
            loaded.note(&depot.key(Slot(Slot::NOW.0 - 1), &self.traffic).0.0, depot.past.slots);
        }
        loaded
    }

    /// This shard's part of some scans, evenly spaced, that cover `share` of the preload.
    pub fn sample(&self, share: f64, shard: Shard) -> impl Iterator<Item = Stretch<'_>> + Send {
        let records = self.past_records();
        let scans = (records as f64 * share / f64::from(SAMPLE_ROWS)).ceil() as u64;
        strided(scans, shard).map(move |number| {
            let first = (u128::from(number) * u128::from(records) / u128::from(scans)) as u64;
            let scan = self.past(first..first + 1).map(|(depot, slot)| self.scan(depot, slot, SAMPLE_ROWS));
            Stretch { to_scatter: None, tasks: Box::new(scan) }
        })
    }

    /// A lookup of every key to which this run has had a write acknowledged.
    pub fn written(&self) -> impl Iterator<Item = Stretch<'_>> + Send {
        let mut starts = Vec::new();
        for (index, depot) in self.depots.iter().enumerate() {
            let first = depot.slots().start.0.max(Slot::NOW.0 - MARKED_PAST);
            starts.extend(
                (first..depot.slots().end.0).step_by(SHORT_STRETCH as usize).map(|start| (index, start)),
            );
        }
        fastrand::shuffle(&mut starts);
        starts.into_iter().map(move |(index, start)| {
            let slots = (start..start + SHORT_STRETCH).map(Slot);
            let written = slots.filter(move |&slot| self.depots[index].was_written(slot));
            Stretch { to_scatter: None, tasks: Box::new(written.map(move |slot| self.get(index, slot))) }
        })
    }

    /// Lookups of the keys whose inserts had an unknown outcome.
    pub fn doubted(&self) -> impl Iterator<Item = Stretch<'_>> + Send {
        let doubts = self.doubts.lock().expect("no thread has panicked").clone();
        doubts.into_iter().map(|(index, slot)| Stretch {
            to_scatter: None,
            tasks: Box::new(std::iter::once(self.get(index, slot))),
        })
    }

    /// How many of this run's inserts have been acknowledged.
    pub fn inserted(&self) -> u64 {
        let of = |depot: &Depot| {
            let words = Slot::NOW.word()..=depot.slots().end.word();
            words.map(|word| u64::from(depot.inserted.word(word).count_ones())).sum::<u64>()
        };
        self.depots.iter().map(of).sum()
    }

    fn past_records(&self) -> u64 {
        self.depots.iter().map(|depot| depot.past.slots).sum()
    }

    /// The depots and slots of these preloaded records, which are numbered from 0 in the order of their keys.
    fn past(&self, records: Range<u64>) -> impl Iterator<Item = (usize, Slot)> + Send {
        let mut first = 0;
        self.depots.iter().enumerate().flat_map(move |(index, depot)| {
            let within =
                |record: u64| depot.slots().start.0 + record.saturating_sub(first).min(depot.past.slots);
            let slots = within(records.start)..within(records.end);
            first += depot.past.slots;
            slots.map(move |slot| (index, Slot(slot)))
        })
    }
}

/// This shard's part of `0..count`, in an order that jumps about.
fn strided(count: u64, shard: Shard) -> impl ExactSizeIterator<Item = u64> {
    let turns = (shard.index as usize..count as usize).step_by(shard.count as usize);
    turns.map(move |turn| (turn as u128 * STRIDE % u128::from(count)) as u64)
}
