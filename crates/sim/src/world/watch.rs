//! The invariants that hold at every instant, whatever is broken.
//!
//! `rightlink check` must excuse much as the lag of a replica. Here nothing lags: the watch keeps the
//! furthest state that any replica of each group has ever applied, even one that then crashed. A group acts
//! only on what another has applied, so those states together are the true tree at this instant.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_check::{Evidence, Finding, Flaw, Replica, verify};
use rightlink_protocol::admin::NodeReport;
use rightlink_protocol::roster::Roster;
use rightlink_protocol::{Index, Machine, MachineId, Start, Term, Time};
use rightlink_tree::{GroupId, Level, RangeSet};

use super::World;
use crate::{Broken, Violation};

#[derive(Default)]
pub struct Watch {
    /// See [`World::exceed_fault_model`].
    pub allows_two_histories: bool,
    leaders: BTreeMap<(GroupId, Term), (MachineId, Start)>,
    /// The machines that have been seen with a replica of each group.
    holders: BTreeMap<GroupId, BTreeSet<MachineId>>,
    leapt_past: BTreeSet<MachineId>,
    furthest: BTreeMap<GroupId, Replica>,
    /// States seen since the last check that were not, or are no longer, the furthest.
    others: Vec<Replica>,
    /// The [newest](Roster::recency) roster ever seen. Its holders may all be down.
    newest_roster: Option<Roster>,
    /// The progress at the last check, and when a check last found it changed.
    progress: Progress,
    progress_at: Time,
}

/// This changes whenever the cluster comes closer to convergence. A copy can catch up without any log entry.
#[derive(Default, PartialEq)]
struct Progress {
    applied: Vec<(MachineId, GroupId, Index)>,
    copies: Vec<u64>,
}

impl Watch {
    pub fn see_roster(&mut self, roster: &Roster) {
        if self.newest_roster.as_ref().is_none_or(|newest| newest.recency() < roster.recency()) {
            self.newest_roster = Some(roster.clone());
        }
    }

    /// Returns the newest roster that was seen, whose holders may all be down.
    pub fn newest_roster(&self) -> Option<&Roster> {
        self.newest_roster.as_ref()
    }

    pub fn see_leaderships(
        &mut self,
        id: MachineId,
        (start, has_twin): (Start, bool),
        machine: &Machine,
    ) -> Result<(), Violation> {
        for (group, term) in machine.leaderships() {
            if !self.leaders.contains_key(&(group, term)) {
                self.see_new_leader(id, group, term);
            }
            let (first, first_start) = *self.leaders.entry((group, term)).or_insert((id, start));
            // A sole voter that crashes before its vote is synced has done nothing, and may lead that term again.
            if !self.allows_two_histories && (first != id || (has_twin && first_start != start)) {
                let detail = format!("{first} and {id} have both led group {group} in term {}", term.0);
                return Err(Broken::OneLeaderATerm.by(detail));
            }
        }
        Ok(())
    }

    fn see_new_leader(&mut self, leader: MachineId, group: GroupId, term: Term) {
        let previous = self.leaders.range((group, Term::default())..(group, term)).next_back();
        if term.has_leapt_since(previous.map_or(Term::default(), |(&(_, term), _)| term)) {
            self.leapt_past
                .extend(self.holders.get(&group).into_iter().flatten().filter(|&&id| id != leader));
        }
    }

    /// Whether a group has gone on by an operator's word after this machine had a replica of it, and under another leader.
    pub fn has_leapt_past(&self, id: MachineId) -> bool {
        self.leapt_past.contains(&id)
    }

    pub fn see_states(&mut self, id: MachineId, states: Vec<(GroupId, Index, Vec<NodeReport>)>) {
        for (group, applied, nodes) in states {
            self.holders.entry(group).or_default().insert(id);
            let state = Replica::at(id, group, applied, nodes);
            if self.furthest.get(&group).is_none_or(|furthest| furthest.pages[0].applied < applied) {
                self.others.extend(self.furthest.insert(group, state));
            } else {
                self.others.push(state);
            }
        }
    }

    fn nodes(&self) -> impl Iterator<Item = &NodeReport> {
        self.furthest.values().flat_map(|replica| &replica.pages[0].nodes)
    }

    fn check(&mut self) -> Result<(), Violation> {
        // If a group was removed while it still had a node, that now shows as a gap. The groups of an era that a fork
        // left behind were given up with all the others that its successor did not find.
        let roster = self.newest_roster.as_ref().expect("a roster has been seen");
        let is_live = |group: GroupId| roster.knows_era_of(group) && !roster.has_removed_group(group);
        self.furthest.retain(|&group, _| is_live(group));
        self.others.retain(|replica| is_live(replica.group));
        let is_recovering = roster.recovery().is_some();
        let mut replicas = std::mem::take(&mut self.others);
        let others = replicas.len();
        replicas.extend(std::mem::take(&mut self.furthest).into_values());
        let mut evidence = Evidence { replicas, ..Evidence::default() };
        let report = verify(&evidence);
        self.furthest = evidence.replicas.drain(others..).map(|replica| (replica.group, replica)).collect();
        // Until a recovery is over the tree lacks the lost groups' nodes, but no key may have two owners.
        let is_excused = |finding: &Finding| {
            self.is_in_transit(finding) || (is_recovering && finding.flaw != Flaw::Overlap)
        };
        let unexcused = report.unsettled.iter().filter(|finding| !is_excused(finding));
        match report.violations.iter().chain(unexcused).find(|_| !self.allows_two_histories) {
            Some(finding) => Err(Broken::Tree.by(finding)),
            None => Ok(()),
        }
    }

    /// Only a handoff may leave a hole in the tree, and its giver must still have the nodes.
    fn is_in_transit(&self, finding: &Finding) -> bool {
        let mut leaving = self.nodes().filter(|node| node.leaving);
        match finding.flaw {
            Flaw::Root => leaving.any(|node| node.is_root),
            Flaw::Gap => {
                let mut moving = RangeSet::default();
                let on_level = leaving.filter(|node| node.fact.level == finding.level);
                on_level.for_each(|node| moving.insert(&node.fact.fences));
                moving.encloses(&finding.fences)
            }
            _ => false,
        }
    }
}

impl World {
    /// Verifies the tree as it is now. That includes that at most one group serves each key.
    pub fn check_tree(&mut self) -> Result<(), Violation> {
        let mut progress = Progress::default();
        for (&id, host) in
            self.hosts.iter().chain(&self.twins).filter(|(_, host)| !host.is_foreign_to(self.cluster))
        {
            let states = host.machine().map(Machine::inspect).unwrap_or_default();
            progress.applied.extend(states.iter().map(|&(group, index, _)| (id, group, index)));
            progress.copies.extend(host.machine().map(Machine::copies_digest));
            self.watch.see_states(id, states);
        }
        if progress != self.watch.progress {
            (self.watch.progress, self.watch.progress_at) = (progress, self.now);
        }
        let mut watch = std::mem::take(&mut self.watch);
        watch.see_roster(self.roster());
        self.watch = watch;
        self.watch.check()
    }

    /// Whether some machine that is up has the newest roster that was ever seen.
    pub(super) fn has_newest_roster(&self) -> bool {
        self.watch.newest_roster.as_ref().is_none_or(|newest| newest.recency() <= self.roster().recency())
    }

    /// Returns a time since which no entry has been applied and no copy has changed. It is late by at most the time between
    /// two checks.
    pub(super) fn last_progress_at(&mut self) -> Result<Time, Violation> {
        self.check_tree().map(|()| self.watch.progress_at)
    }

    /// The nodes of the true tree, as of the last [`World::check_tree`]. Those on their way are left out.
    pub fn nodes(&self) -> impl Iterator<Item = &NodeReport> {
        self.watch.nodes().filter(|node| !node.leaving)
    }

    /// The node that covers `key` now, unless it is on its way to another group.
    pub fn node_at(&mut self, level: Level, key: &[u8]) -> Result<Option<NodeReport>, Violation> {
        self.check_tree()?;
        Ok(self.nodes().find(|node| node.fact.level == level && node.fact.fences.contains(key)).cloned())
    }
}
