//! Entries on their way to the index's groups. They are sent until they are stored, so a range that is down holds back only
//! what the sender logs, until too many wait.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rightlink_tree::{GroupId, Key};
use rightlink_wire::Outcome;

use super::IndexCommand;
use crate::base::codec;
use crate::cluster::load::Budget;
use crate::env::Network;
use crate::message::index::IndexAsk;
use crate::message::query::{InternalQuery, InternalQueryId};
use crate::ops::{Command, Proposals};
use crate::roster::IndexBuild;
use crate::state::entries::Entries;
use crate::{Format, Time};

/// Each may be for another leaf, so that storing them takes most of a millisecond.
pub const ENTRIES_A_QUERY: usize = 256;
/// Storing so many on three replicas takes as long as sorting a page.
const ENTRIES_A_PAGE: usize = 128;
const QUERIES_IN_FLIGHT: usize = 16;
/// After each refusal in a row, a sorted query may wait twice as many ticks, up to two to this power.
const MOST_DOUBLINGS: u32 = 3;

/// Returns what a round of so many entries costs, in the pages of the [budget](crate::cluster::load::Budget).
pub fn cost_of(entries: usize) -> usize {
    1 + entries / ENTRIES_A_PAGE
}

#[derive(Default)]
pub struct Outbox {
    /// Oldest first, each with the number of its entries that are not stored yet. Its command is logged when those of all
    /// rounds up to it are.
    rounds: VecDeque<(usize, IndexCommand)>,
    first_round: u64,
    /// Each with the time from which it is ready.
    paced: VecDeque<(Time, Batch)>,
    ready: VecDeque<Batch>,
    /// Those of a sort. They go when the [`Budget`] allows, and so do their repeats.
    sorted: VecDeque<Batch>,
    in_flight: BTreeMap<InternalQueryId, Batch>,
    /// Their last query stored none of them, so they wait for a tick at least.
    refused: Vec<Batch>,
    entries: usize,
}

/// The entries of one query.
struct Batch {
    round: u64,
    entries: Entries,
    len: usize,
    is_sorted: bool,
    is_repeat: bool,
    /// How many of its latest queries have stored nothing.
    refusals: u32,
}

impl Batch {
    fn of(round: u64, entries: &[&[u8]]) -> Batch {
        Batch::new(round, entries.iter().copied().collect(), entries.len())
    }

    fn new(round: u64, entries: Entries, len: usize) -> Batch {
        Batch { round, entries, len, is_sorted: false, is_repeat: false, refusals: 0 }
    }
}

impl Outbox {
    /// Returns how much waits. A round that has no entries counts too.
    pub fn len(&self) -> usize {
        self.entries + self.rounds.len()
    }

    /// Returns how many queries of a sort it has, whether they are in flight or wait.
    pub fn sorted_queries(&self) -> usize {
        self.sorted.len()
            + self.in_flight.values().chain(&self.refused).filter(|batch| batch.is_sorted).count()
    }

    /// Adds a round, and the command that will say that it is done. The rounds before it are no longer paced.
    pub fn push(&mut self, entries: &Entries, done: IndexCommand) {
        self.push_paced(entries, done, Time::ZERO, Duration::ZERO);
    }

    /// Does the same, but spreads its queries over a `span`, so that clients' requests do not wait behind them all.
    pub fn push_paced(&mut self, entries: &Entries, done: IndexCommand, now: Time, span: Duration) {
        self.ready.extend(self.paced.drain(..).map(|(_, batch)| batch));
        let sorted = entries.sorted();
        let (round, batches) = (self.begin_round(sorted.len(), done), sorted.chunks(ENTRIES_A_QUERY));
        let gap = span / batches.len().max(1) as u32;
        self.paced.extend((0..).zip(batches).map(|(place, it)| (now + place * gap, Batch::of(round, it))));
    }

    /// Does the same for some entries that are neighbours in the index, and so go in one query. Returns their number.
    pub fn push_sorted(&mut self, entries: Entries, done: IndexCommand) -> usize {
        let len = entries.iter().count();
        let round = self.begin_round(len, done);
        self.sorted.push_back(Batch { is_sorted: true, ..Batch::new(round, entries, len) });
        len
    }

    fn begin_round(&mut self, entries: usize, done: IndexCommand) -> u64 {
        self.entries += entries;
        self.rounds.push_back((entries, done));
        self.first_round + self.rounds.len() as u64 - 1
    }

    /// Hundreds of groups may have sorted queries for the same one, so those are sent again after a random time that grows.
    pub fn tick(&mut self, env: &mut Network) {
        let is_due = |batch: &mut Batch| {
            !batch.is_sorted || env.rng.u32(..1 << (batch.refusals - 1).min(MOST_DOUBLINGS)) == 0
        };
        for batch in self.refused.extract_if(.., is_due) {
            if batch.is_sorted { self.sorted.push_front(batch) } else { self.ready.push_back(batch) }
        }
    }

    fn next_batch(&mut self, env: &mut Network) -> Option<Batch> {
        self.ready.pop_front().or_else(|| {
            self.sorted.front().filter(|_| Budget::allows(env))?;
            let batch = self.sorted.pop_front()?;
            Budget::spend(cost_of(if batch.is_repeat { 0 } else { batch.len }), env);
            Some(batch)
        })
    }

    /// Sends what it may, and proposes the commands of the rounds that are done.
    pub fn poll(&mut self, group: GroupId, build: IndexBuild, proposals: &mut Proposals, env: &mut Network) {
        let due = self.paced.partition_point(|&(ready_at, _)| ready_at <= env.now);
        self.ready.extend(self.paced.drain(..due).map(|(_, batch)| batch));
        self.paced.front().into_iter().for_each(|&(ready_at, _)| env.wake_at(ready_at));
        // Otherwise all that waits would be sent and refused in each tick.
        while self.in_flight.len() + self.refused.len() < QUERIES_IN_FLIGHT
            && let Some(batch) = self.next_batch(env)
        {
            let ask = match env.format() >= Format::V10 {
                true => IndexAsk::StorePacked(build, batch.entries.clone()),
                false => IndexAsk::Store(build, batch.entries.iter().map(Key::from).collect()),
            };
            let id = InternalQueryId(env.rng.u64(..));
            env.errands.push(InternalQuery { group, id, ask: ask.into() });
            self.in_flight.insert(id, batch);
        }
        while let Some((0, _)) = self.rounds.front()
            && let Some((_, done)) = self.rounds.pop_front()
        {
            self.first_round += 1;
            proposals.push(&Command::Index(done));
        }
    }

    pub fn handle_errand(&mut self, id: InternalQueryId, outcome: &Outcome) {
        let Some(Batch { round, entries, len, is_sorted, refusals, .. }) = self.in_flight.remove(&id) else {
            return;
        };
        let answer = if let Outcome::Admin(answer) = outcome { codec::decode(answer).ok() } else { None };
        let mut is_stored = answer.into_iter().flat_map(Vec::<bool>::into_iter);
        let mut rest = Vec::from_iter(entries.iter().filter(|_| is_stored.next() != Some(true)));
        let stored = len - rest.len();
        self.rounds[(round - self.first_round) as usize].0 -= stored;
        self.entries -= stored;
        let repeat = |rest: &[&[u8]], refusals| Batch {
            is_sorted,
            is_repeat: true,
            refusals,
            ..Batch::of(round, rest)
        };
        if stored == 0 {
            // A query goes by its first entry, whose group may be down while those of the others are not.
            rest.rotate_left(len / 2);
            self.refused.push(repeat(&rest, refusals + 1));
        } else if !rest.is_empty() {
            if is_sorted { &mut self.sorted } else { &mut self.ready }.push_front(repeat(&rest, 0));
        }
    }
}
