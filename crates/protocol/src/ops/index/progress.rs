//! The time of day up to which a group's records have their entries.
//!
//! Revisions are not times, so the leader notes the time beside its counter.

use std::collections::BTreeMap;

use rightlink_tree::{Fences, GroupId, Revision};

use crate::TimeOfDay;
use crate::base::ids::HandoffNumber;
use crate::state::GroupState;

#[derive(Default)]
pub struct Progress {
    /// The handoffs that the group had taken when these times were noted. A later one may bring older records.
    taken: BTreeMap<GroupId, HandoffNumber>,
    reached: Option<TimeOfDay>,
    /// A later time, and the group's last revision then.
    next: Option<(TimeOfDay, Revision)>,
}

impl Progress {
    pub fn tick(&mut self, state: &GroupState, now: TimeOfDay) {
        let taken = &state.ledger.handoffs.tally().taken;
        if self.taken != *taken || self.next.is_some_and(|(time, _)| time > now) {
            *self = Progress { taken: taken.clone(), ..Progress::default() };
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
