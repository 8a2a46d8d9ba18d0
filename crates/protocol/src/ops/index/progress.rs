//! The time up to which a group's records have their entries.
//!
//! Revisions are not times, so the leader notes the time beside its counter: the time of day for the gap of a partial answer, and a
//! [`Mark`] for the staleness of one that may be behind.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Revision};

use crate::TimeOfDay;
use crate::base::clock::{ROUNDING_MS, greatest_drift};
use crate::base::ids::HandoffNumber;
use crate::base::planted::planted;
use crate::env::Context;
use crate::state::GroupState;

/// With more, the latest is replaced, and the lag is overstated for a while.
const MAX_MARKS: usize = 64;

/// A moment, for one process to tell how long ago it was. A wrong date or a suspended computer can only make that seem longer,
/// since it is read from the cluster's clock, with the gaps of the machine's own added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(i64);

impl Mark {
    pub fn now(env: &Context) -> Mark {
        Mark(env.clock.after_gaps(env.clock.read(env.now)).0 as i64)
    }

    pub fn earlier_by(self, span: Duration) -> Mark {
        Mark(self.0.saturating_sub(span.as_micros().div_ceil(1000).try_into().unwrap_or(i64::MAX)))
    }

    /// Returns no less than the time that has passed since.
    pub fn age(self, env: &Context) -> Duration {
        let now = env.clock.after_gaps(env.clock.read_latest(env.now)).0 as i64;
        let age = Duration::from_millis(now.saturating_sub(self.0).max(0) as u64 + ROUNDING_MS);
        age + greatest_drift(age)
    }
}

#[derive(Default)]
pub struct Progress {
    /// The handoffs that the group had taken when these times were noted. A later one may bring older records.
    taken: BTreeMap<GroupId, HandoffNumber>,
    reached: Option<TimeOfDay>,
    /// A later time, and the group's last revision then.
    next: Option<(TimeOfDay, Revision)>,
    /// The group's last revision at some moments, oldest first. Of those that the index has passed, only the latest is kept.
    marks: VecDeque<(Mark, Revision)>,
    /// The latest of them that was passed while there was no debt.
    passed: Option<Mark>,
}

impl Progress {
    pub fn tick(&mut self, state: &GroupState, env: &Context) {
        self.note_time_of_day(state, env.time_of_day);
        let last = state.ledger.last_revision();
        if self.marks.len() == MAX_MARKS || self.marks.back().is_some_and(|&(_, revision)| revision == last) {
            self.marks.pop_back();
        }
        self.marks.push_back((Mark::now(env), last));
        while self.marks.get(1).is_some_and(|&(_, revision)| revision < state.ledger.ext.indexed.since) {
            self.marks.pop_front();
        }
        self.passed = self.reached_mark(state).or(self.passed);
    }

    /// A record that has a later revision was acknowledged after the mark, unless it came in a handoff. Then it has its entry,
    /// or there is a debt.
    fn reached_mark(&self, state: &GroupState) -> Option<Mark> {
        let indexed = &state.ledger.ext.indexed;
        let passed = self.marks.iter().take_while(|&&(_, revision)| revision < indexed.since);
        passed.last().filter(|_| indexed.debts.is_empty() || planted!(LagIgnoresDebts)).map(|&(mark, _)| mark)
    }

    /// Returns a span such that all the group's records that were acknowledged longer ago have their entries, if it knows one.
    pub fn lag(&self, state: &GroupState, env: &Context) -> Option<Duration> {
        let indexed = &state.ledger.ext.indexed;
        if indexed.since > state.ledger.last_revision() && indexed.debts.is_empty() {
            return Some(Duration::ZERO);
        }
        self.reached_mark(state).map(|mark| mark.age(env))
    }

    pub fn last_known_lag(&self, env: &Context) -> Option<Duration> {
        self.passed.map(|mark| mark.age(env))
    }

    fn note_time_of_day(&mut self, state: &GroupState, now: TimeOfDay) {
        let taken = &state.ledger.handoffs.tally().taken;
        if self.taken != *taken || self.next.is_some_and(|(time, _)| time > now) {
            (self.taken, self.reached, self.next) = (taken.clone(), None, None);
        }
        let least_owed = state.ledger.ext.indexed.least_owed(&Fences::all());
        if let Some((time, _)) = self.next.take_if(|(_, last)| *last < least_owed) {
            self.reached = Some(time);
        }
        self.next.get_or_insert((now, state.ledger.last_revision()));
    }

    /// Returns a time that the index has reached, as a count of nanoseconds. It is [`Revision::NONE`] while all records are owed, and
    /// [`Revision::OF_FORMAT_7`] if no time is known.
    pub fn bound(&self, least_owed: Revision, state: &GroupState) -> Revision {
        let reached = self.reached.filter(|_| self.taken == state.ledger.handoffs.tally().taken);
        match reached.filter(|_| least_owed > Revision::OF_FORMAT_7) {
            Some(time) => Revision(time.0.saturating_mul(1000)),
            None => least_owed.min(Revision::OF_FORMAT_7),
        }
    }
}
