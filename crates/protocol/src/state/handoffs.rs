//! What a group remembers of the nodes that it gave away and took over.

use std::collections::{BTreeMap, VecDeque};

use rightlink_tree::{Fact, GroupId, Level, Point};
use serde::{Deserialize, Serialize};

/// Counts the handoffs from one group to another, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HandoffNumber(u64);

impl HandoffNumber {
    pub fn next(self) -> HandoffNumber {
        HandoffNumber(self.0 + 1)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Handoffs {
    given: BTreeMap<GroupId, HandoffNumber>,
    /// Kept for good, so that a late duplicate cannot revive a node that has since been passed on.
    taken: BTreeMap<GroupId, HandoffNumber>,
    outgoing: Vec<Outgoing>,
    /// Oldest first.
    forwarding: VecDeque<Fact>,
}

/// A run of nodes that the group has let go of, and that the receiver has not confirmed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outgoing {
    pub number: HandoffNumber,
    /// The whole run, and the receiver. The nodes themselves arrive with the next version.
    pub forwarding: Fact,
}

impl Handoffs {
    pub fn give(&mut self, forwarding: Fact, facts_kept: usize) {
        let number = self.given.entry(forwarding.group).or_default();
        *number = number.next();
        self.outgoing.push(Outgoing { number: *number, forwarding: forwarding.clone() });
        self.forwarding.push_back(forwarding);
        if self.forwarding.len() > facts_kept {
            self.forwarding.pop_front();
        }
    }

    /// Records the handoff if it is the next from `giver`, and says whether it was.
    pub fn take(&mut self, giver: GroupId, number: HandoffNumber) -> bool {
        let is_next = number == self.taken_from(giver).next();
        if is_next {
            self.taken.insert(giver, number);
        }
        is_next
    }

    pub fn taken_from(&self, giver: GroupId) -> HandoffNumber {
        self.taken.get(&giver).copied().unwrap_or_default()
    }

    pub fn outgoing(&self) -> &[Outgoing] {
        &self.outgoing
    }

    /// Removes and returns the handoffs that are known to have arrived.
    pub fn confirm(&mut self, arrived: impl Fn(&Outgoing) -> bool) -> Vec<Outgoing> {
        self.outgoing.extract_if(.., |outgoing| arrived(outgoing)).collect()
    }

    /// Where the node at `point` went when it last left this group.
    pub fn forwarding(&self, level: Level, point: Point<'_>) -> Option<&Fact> {
        let unconfirmed = self.outgoing.iter().map(|outgoing| &outgoing.forwarding);
        self.forwarding
            .iter()
            .rev()
            .chain(unconfirmed)
            .find(|fact| fact.level == level && fact.fences.covers(point))
    }
}
