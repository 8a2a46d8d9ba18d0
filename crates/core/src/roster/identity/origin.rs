//! Where a cluster comes from, if a fork made it.
//!
//! Each run of `fork` draws a new id, so machines that were interrupted may be in several clusters. They can be brought
//! together again only if those form one line, in which each was founded on the last. A roster records its line.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::roster::{Applicant, MachineEntry, RecoveryNumber, Roster, RunId, drain, growth};
use crate::{ClusterId, Format, MachineId};

/// How a fork made this cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The cluster that was left, and then each that an unfinished run founded, with the last edition that was found of it.
    ancestors: Vec<(ClusterId, u64)>,
    /// The fork's recovery has ended, so clients may have been given this cluster's id.
    is_finished: bool,
}

impl Roster {
    /// Returns the cluster that this one's founders left.
    pub fn forked_from(&self) -> Option<ClusterId> {
        Some(self.ext.origin.as_ref()?.ancestors.first()?.0)
    }

    /// Returns how many runs of recoveries the cluster that was left is known to have had. It may have had more, of which the
    /// survivors never heard.
    pub fn recoveries_before_fork(&self) -> RecoveryNumber {
        self.ext.recoveries_before_fork
    }

    /// Says whether a fork has begun this cluster, and has yet to end.
    pub fn is_unfinished_fork(&self) -> bool {
        self.ext.origin.as_ref().is_some_and(|origin| !origin.is_finished)
    }

    /// Returns the id that `--leave-cluster` must name for a machine with this roster to obey `fork`.
    pub fn id_to_leave(&self) -> ClusterId {
        self.forked_from().filter(|_| self.is_unfinished_fork()).unwrap_or(self.cluster)
    }

    /// Says whether this roster is the first of a fork away from `old`.
    pub fn begins_fork_of(&self, old: ClusterId) -> bool {
        self.is_claim() && self.is_unfinished_fork() && self.forked_from() == Some(old) && self.cluster != old
    }

    /// Returns the clusters from [`Roster::id_to_leave`] onwards whose history this roster has, each with its last edition. A
    /// cluster that is only claimed has no history.
    pub fn line(&self) -> Vec<(ClusterId, u64)> {
        let unfinished = self.ext.origin.iter().filter(|origin| !origin.is_finished);
        let own = (!self.is_unfinished_fork() || !self.is_claim()).then_some((self.cluster, self.edition));
        unfinished.flat_map(|origin| origin.ancestors.iter().copied()).chain(own).collect()
    }

    /// Returns as much of the [line](Roster::line) as a fork away from `old` must have. If that is this very cluster, then the
    /// fork that made it has ended, although this edition may not say so.
    pub fn line_from(&self, old: ClusterId) -> Vec<(ClusterId, u64)> {
        if self.cluster == old { vec![(old, self.edition)] } else { self.line() }
    }

    /// Says whether this roster's [line](Roster::line) has all of the other's.
    pub fn continues(&self, other: &Roster) -> bool {
        let (ours, theirs) = (self.line(), other.line_from(self.id_to_leave()));
        // A claim has a high edition even if it was made from an old roster.
        let is_overtaken =
            other.is_claim() && ours.len() == 1 && self.epoch().edition() > other.epoch().edition();
        ours.len() >= theirs.len()
            && ours
                .iter()
                .zip(theirs)
                .all(|(ours, theirs)| ours.0 == theirs.0 && (ours.1 >= theirs.1 || is_overtaken))
    }

    /// Returns the first roster of a new cluster, which claims an era above those of the `others`.
    ///
    /// It has the old cluster's format, since only `upgrade finalize` checks what a newer one needs.
    /// The `members` keep their numbers, and the `spares` are empty machines. All others are missing until the fork ends.
    pub fn begin_fork(
        &self,
        (cluster, run): (ClusterId, RunId),
        others: &[Roster],
        members: &BTreeMap<MachineId, Applicant>,
        spares: &[Applicant],
    ) -> Result<Roster, String> {
        let mut next = self.begin_era(run, others)?;
        next.cluster = cluster;
        next.ext.format = others.iter().map(Roster::format).fold(self.format(), Format::max);
        if self.format() >= Format::V11 && !self.is_unfinished_fork() {
            next.ext.tables.leave(self.cluster);
            next.ext.recoveries_before_fork = self.recoveries();
        }
        next.ext.origin = Some(Origin { ancestors: self.line(), is_finished: false });
        next.untold.clear();
        next.recoveries.remains.forget_keepers(|_, _| true);
        // One that is not listed was a spare in a run that got no further than its claim.
        for (&machine, applicant) in members {
            next.machines.entry(machine).or_insert_with(|| MachineEntry::of(applicant));
        }
        spares.iter().for_each(|spare| growth::admit(&mut next, spare));
        for entry in next.machines.values_mut() {
            entry.missing = members.values().chain(spares).all(|present| present.address != entry.address);
        }
        Ok(next)
    }

    /// Returns the machines of the old cluster that an unfinished fork still lists.
    fn left_behind(&self) -> Vec<MachineId> {
        let listed = self.nodes().filter(|_| self.is_unfinished_fork());
        let absent = listed.filter(|&(machine, entry)| entry.missing && !self.is_elector(machine));
        absent.flat_map(|(machine, _)| self.shards_of(machine)).collect()
    }
}

/// Makes a cluster of one, if one machine is forking alone. It then needs no second disk to serve, and admits nobody.
pub(super) fn shrink_if_alone(roster: &mut Roster) {
    let absent = roster.left_behind();
    let present = roster.nodes().filter(|(machine, _)| !absent.contains(machine)).count();
    let mut holders = roster.groups.values().flat_map(|entry| entry.holders());
    if present == 1 && !holders.any(|holder| absent.contains(&holder)) {
        roster.machines.retain(|machine, _| !absent.contains(machine));
    }
}

/// Ends a fork, and drains the machines that were left behind. They stay listed if too few others could hold the copies.
pub(super) fn finish(roster: &mut Roster) {
    roster.left_behind().into_iter().for_each(|machine| drop(drain::begin(roster, machine)));
    roster.ext.origin.iter_mut().for_each(|origin| origin.is_finished = true);
}
