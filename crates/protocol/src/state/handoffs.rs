//! What a group remembers of the nodes that it gave away and took over.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rightlink_tree::{Fact, GroupId, Level, Point};
use serde::{Deserialize, Serialize};

use crate::base::extension::extension;
use crate::base::ids::HandoffNumber;
use crate::roster::{IndexBuild, RecoveryNumber, Roster};

/// The latest handoff to each other group, and from it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub given: BTreeMap<GroupId, HandoffNumber>,
    /// Kept while the giver exists, so that a late duplicate cannot revive a node that has since been passed on.
    pub taken: BTreeMap<GroupId, HandoffNumber>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Handoffs {
    tally: Tally,
    outgoing: Vec<Outgoing>,
    /// Oldest first.
    forwarding: VecDeque<Fact>,
    /// The newest roster by which a group was forgotten.
    forgotten_in: u64,
    /// The group has retired, and takes nothing more.
    sealed: bool,
    /// Groups that were lost. Nothing is taken from them or given to them, and nothing is taken back.
    barred: BTreeSet<GroupId>,
    /// The latest run of a recovery to have fenced this group, and whether it still keeps the group from giving.
    fenced_by: RecoveryNumber,
    is_paused: bool,
    /// No run has arrived since [`Handoffs::take_arrivals`], whether by a handoff or with a snapshot.
    #[serde(skip)]
    has_no_arrivals: bool,
}

/// A run of nodes that the group has let go of, and that the receiver has not confirmed.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Outgoing {
    pub number: HandoffNumber,
    /// The whole run, and the receiver. The nodes themselves arrive with the next version.
    pub forwarding: Fact,
    /// A part of the run has come back, so the receiver must have taken it. `forwarding` then covers only one stretch of the
    /// rest, which is kept until the receipt in case the receiver has been lost.
    pub was_taken: bool,
    #[serde(skip)]
    pub ext: OutgoingExt,
}

extension! {
    pub struct OutgoingExt for Outgoing {
        /// The build of the parcel index under which the run was let go of, if the group has had to leave that since.
        1 => pub index_build: Option<IndexBuild>,
    }
}

impl Handoffs {
    pub fn give(&mut self, forwarding: Fact, facts_kept: usize) {
        let number = self.tally.given.entry(forwarding.group).or_default();
        *number = number.next();
        self.outgoing.push(Outgoing {
            number: *number,
            forwarding: forwarding.clone(),
            was_taken: false,
            ext: Default::default(),
        });
        self.forwarding.push_back(forwarding);
        if self.forwarding.len() > facts_kept {
            self.forwarding.pop_front();
        }
    }

    /// Records the handoff if it is the next from `giver`, and says whether it was.
    pub fn take(&mut self, giver: GroupId, number: HandoffNumber) -> bool {
        let is_next = !self.sealed && !self.is_barred(giver) && number == self.taken_from(giver).next();
        if is_next {
            self.tally.taken.insert(giver, number);
            self.has_no_arrivals = false;
        }
        is_next
    }

    /// Says whether the group may have taken over a run since the last call.
    pub fn take_arrivals(&mut self) -> bool {
        !std::mem::replace(&mut self.has_no_arrivals, true)
    }

    pub fn taken_from(&self, giver: GroupId) -> HandoffNumber {
        self.tally.taken.get(&giver).copied().unwrap_or_default()
    }

    pub fn tally(&self) -> &Tally {
        &self.tally
    }

    pub fn outgoing(&self) -> &[Outgoing] {
        &self.outgoing
    }

    /// Notes that the open handoffs are of this build of the parcel index, which the group is leaving.
    pub fn keep_index_build(&mut self, build: IndexBuild) {
        self.outgoing.iter_mut().for_each(|open| _ = open.ext.index_build.get_or_insert(build));
    }

    /// Removes and returns the handoffs that are known to have arrived.
    pub fn confirm(&mut self, arrived: impl Fn(&Outgoing) -> bool) -> Vec<Outgoing> {
        self.outgoing.extract_if(.., |outgoing| arrived(outgoing)).collect()
    }

    /// Takes the keys of a run that has come back out of the open handoffs, and returns those that it overlapped.
    pub fn note_returned(&mut self, returned: &Fact) -> Vec<Outgoing> {
        let mut overlapped = Vec::new();
        for open in std::mem::take(&mut self.outgoing) {
            let Outgoing { number, forwarding, .. } = &open;
            if forwarding.level != returned.level || !forwarding.fences.overlaps(&returned.fences) {
                self.outgoing.push(open);
                continue;
            }
            let rest = forwarding.fences.without(&returned.fences).filter_map(|rest| forwarding.clip(&rest));
            // Interior nodes can be built again from the leaves.
            let rest = rest.filter(|rest| rest.level == Level::LEAF);
            self.outgoing.extend(rest.map(|forwarding| Outgoing {
                number: *number,
                forwarding,
                was_taken: true,
                ext: open.ext.clone(),
            }));
            overlapped.push(open);
        }
        overlapped
    }

    /// The number up to which every handoff to `receiver` is known to have arrived.
    pub fn cleared(&self, receiver: GroupId) -> HandoffNumber {
        let first_open = self.outgoing.iter().find(|outgoing| outgoing.forwarding.group == receiver);
        let given = self.tally.given.get(&receiver).copied().unwrap_or_default();
        first_open.map_or(given, |outgoing| HandoffNumber(outgoing.number.0 - 1))
    }

    /// The givers that may not know yet of all that this group took from them.
    pub fn uncleared(&self, cleared: &BTreeMap<GroupId, HandoffNumber>) -> impl Iterator<Item = GroupId> {
        self.tally
            .taken
            .iter()
            .filter(|(giver, taken)| cleared.get(giver) < Some(taken))
            .map(|(&giver, _)| giver)
    }

    pub fn seal(&mut self, cleared: &BTreeMap<GroupId, HandoffNumber>) {
        self.sealed = self.sealed || self.uncleared(cleared).count() == 0;
    }

    pub fn is_sealed(&self) -> bool {
        self.sealed
    }

    pub fn partners(&self) -> impl Iterator<Item = GroupId> {
        self.tally
            .given
            .keys()
            .chain(self.tally.taken.keys().filter(|group| !self.tally.given.contains_key(group)))
            .copied()
    }

    /// Drops the counters of a group that was removed, and returns the handoffs that it never took.
    pub fn forget(&mut self, gone: GroupId, edition: u64) -> Vec<Outgoing> {
        self.tally.given.remove(&gone);
        self.tally.taken.remove(&gone);
        self.forgotten_in = self.forgotten_in.max(edition);
        self.confirm(|outgoing| outgoing.forwarding.group == gone)
    }

    /// Whether a message from `other` can be judged by the counters. A forgotten group's first parcel would pass for
    /// new, and its old receipts would fit a new handoff. Only a roster at least as new as the one that removed that
    /// group can tell it from one never heard from.
    pub fn can_judge(&self, other: GroupId, roster: &Roster) -> bool {
        let is_partner = self.tally.given.contains_key(&other) || self.tally.taken.contains_key(&other);
        !roster.has_removed_group(other)
            && !self.is_barred(other)
            && (roster.edition >= self.forgotten_in || is_partner)
    }

    /// Whether the group may let go of nodes towards `receiver`.
    pub fn may_give(&self, receiver: GroupId) -> bool {
        !self.is_paused && !self.is_barred(receiver)
    }

    /// Stops giving for this run of a recovery, which has the roster of `edition`. Returns false if that run is over
    /// or has been superseded.
    pub fn pause(&mut self, recovery: RecoveryNumber, edition: u64) -> bool {
        if recovery > self.fenced_by {
            (self.fenced_by, self.is_paused) = (recovery, true);
            self.forgotten_in = self.forgotten_in.max(edition);
        }
        self.is_paused_by(recovery)
    }

    /// The latest run of a recovery whose fence the group has logged.
    pub fn fenced_by(&self) -> RecoveryNumber {
        self.fenced_by
    }

    pub fn paused_by(&self) -> Option<RecoveryNumber> {
        self.is_paused.then_some(self.fenced_by)
    }

    pub fn is_paused_by(&self, recovery: RecoveryNumber) -> bool {
        self.paused_by() == Some(recovery)
    }

    /// Gives again, and drops the forwarding facts. A search may have heard from a lost group that a node came here.
    /// An older fact about that node would have it wait for the arrival for ever.
    pub fn resume(&mut self) {
        self.is_paused = false;
        self.forwarding.clear();
    }

    /// Ends all dealings with a lost group. Handoffs that are open towards it stay open.
    pub fn bar(&mut self, lost: GroupId) {
        self.tally.given.remove(&lost);
        self.tally.taken.remove(&lost);
        self.barred.insert(lost);
    }

    pub fn is_barred(&self, group: GroupId) -> bool {
        self.barred.contains(&group)
    }

    pub fn barred(&self) -> &BTreeSet<GroupId> {
        &self.barred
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
