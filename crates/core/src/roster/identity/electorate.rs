//! The electorate: the computers whose quorums record a recovery or a revocation, and allow a restart.
//!
//! | Electors | 3 | 4 | 5 | 6 | 9 | 300 |
//! |---|---|---|---|---|---|---|
//! | Read quorum | 2 | 3 | 3 | 4 | 5 | 151 |
//! | Write quorum | 3 | 3 | 4 | 4 | 6 | 151 |
//!
//! The two overlap in at least two electors, so a read quorum knows what a write quorum has synced even if one disk has been
//! rolled back. An elector is a machine together with the [`ElectorId`] in its watermark. So a bare computer at an old
//! address is a new elector, and does not count until it has been enrolled.
//!
//! The list changes by joint consensus. The roster first holds both lists, and every quorum is then needed in both. It drops
//! the old list once a majority of that list has synced the joint edition, so nothing can be recorded in the old list alone.
//!
//! In a list of odd length, a bare majority is one short of a write quorum. The other electors are then *laggards*: with one
//! machine that was rolled back, they could gather a read quorum of the old list without hearing of the new one. So there is no
//! write quorum until one of them has caught up. Restarts do not wait for that, since they can have missed nothing.
//! One that is drained or replaced is no longer waited for, since its groups have gone on without it. But it excuses no other.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::era::EDITIONS_PER_ERA;
use crate::base::planted::planted;
use crate::roster::{MachineEntry, Roster, RunId};
use crate::{Format, MachineId, Start};

const MACHINES_NAMED: usize = 4;

/// Names one computer's watermark. It is the start that found none, which no other computer has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ElectorId(pub Start);

/// One list of electors.
pub type Electors = BTreeMap<MachineId, ElectorId>;

/// The two sizes of quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quorum {
    Read,
    Write,
}

/// Identifies a version of all that a machine must not miss: the recoveries, the electorate and the revoked names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// The edition that last changed any of those.
    edition: u64,
    /// The edition and the run of a claim to a later era. A claim may have been made from an old roster, so its edition
    /// says nothing of what it holds.
    claim: Option<(u64, RunId)>,
}

/// See the [module](self).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Electorate {
    electors: Electors,
    /// The list that is to replace `electors`, during a change.
    next: Option<Electors>,
    /// The computers that wait to be taken into the next change.
    candidates: Electors,
    /// The laggards of each earlier list that has some. All of them are in `electors`.
    laggards: Vec<Electors>,
    /// The edition of the roster's [`Epoch`].
    changed_in: u64,
}

/// The entries of the roster's log that concern the electorate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ElectorateChange {
    /// From a computer that is no elector. It names the one that it replaces, so that a late copy does nothing.
    Enrol { machine: MachineId, id: ElectorId, replaces: Option<ElectorId> },
    /// From the roster's leader: begins a change, or gives the one that is under way a new list.
    Begin,
    /// From the roster's leader: enough electors have synced this joint epoch. It names the laggards, if there are any.
    Complete(Epoch, Electors),
    /// From the roster's leader: this laggard has synced this epoch.
    CaughtUp(Epoch, MachineId),
}

/// How far one list is from a quorum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    pub found: usize,
    pub needed: usize,
    pub electors: usize,
    /// The first few of the machines that do not count.
    pub missing: Vec<MachineId>,
}

impl Quorum {
    /// Returns the size of this quorum among so many electors.
    pub fn of(self, electors: usize) -> usize {
        match self {
            Quorum::Read if planted!(HalfIsReadQuorum) => electors.div_ceil(2),
            Quorum::Write if planted!(MajorityIsWriteQuorum) => electors / 2 + 1,
            Quorum::Read => electors / 2 + 1,
            Quorum::Write => (electors.div_ceil(2) + 1).min(electors),
        }
    }

    fn shortfall(self, list: &Electors, counts: impl Fn(MachineId, ElectorId) -> bool) -> Option<Shortfall> {
        let missing =
            list.iter().filter(|&(&machine, &id)| !counts(machine, id)).map(|(&machine, _)| machine);
        Some(Shortfall::new(list.len(), self.of(list.len()), missing.collect()))
            .filter(|it| it.found < it.needed)
    }
}

impl Shortfall {
    /// Describes a list of so many `electors`, of which all but the `missing` count.
    pub fn new(electors: usize, needed: usize, mut missing: Vec<MachineId>) -> Shortfall {
        let found = electors - missing.len();
        missing.truncate(MACHINES_NAMED);
        Shortfall { found, needed, electors, missing }
    }

    /// Lists the addresses of the missing machines, for a message.
    pub fn name_missing(&self, roster: &Roster) -> String {
        let addresses = self.missing.iter().filter_map(|&machine| Some(&**roster.address_of(machine)?));
        let addresses: Vec<&str> = addresses.collect();
        match self.electors.saturating_sub(self.found).saturating_sub(addresses.len()) {
            0 => addresses.join(", "),
            more => format!("{} and {more} more", addresses.join(", ")),
        }
    }
}

impl Epoch {
    /// Returns the edition with which the epoch began.
    pub fn edition(self) -> u64 {
        self.edition
    }

    /// Whether an elector that has synced this epoch has also synced `earlier`, and is still in its era.
    pub fn continues(self, earlier: Epoch) -> bool {
        self.edition >= earlier.edition && self.shares_era_with(earlier)
    }

    /// Whether the two are of one era, or of the same claim to the next.
    pub(crate) fn shares_era_with(self, other: Epoch) -> bool {
        self.claim == other.claim && self.edition / EDITIONS_PER_ERA == other.edition / EDITIONS_PER_ERA
    }

    /// Whether the two are the claims of two runs to one era.
    pub fn contests(self, other: Epoch) -> bool {
        self.claim.zip(other.claim).is_some_and(|(ours, theirs)| ours.0 == theirs.0 && ours != theirs)
    }
}

impl Electorate {
    /// Returns the lists that are in force: two during a change, and otherwise one.
    pub fn lists(&self) -> impl Iterator<Item = &Electors> {
        [&self.electors].into_iter().chain(&self.next)
    }

    /// Returns the machines of every list that is in force.
    pub fn machines(&self) -> BTreeSet<MachineId> {
        self.lists().flat_map(BTreeMap::keys).copied().collect()
    }

    /// Whether a change is under way.
    pub fn is_joint(&self) -> bool {
        self.next.is_some()
    }

    /// Returns what is lacking in the first list of which those that count are no quorum.
    pub fn shortfall(
        &self,
        quorum: Quorum,
        counts: impl Fn(MachineId, ElectorId) -> bool,
    ) -> Option<Shortfall> {
        let skipped = usize::from(self.is_joint() && planted!(QuorumOfNewListOnly));
        let taken = if planted!(QuorumOfOldListOnly) { 1 } else { 2 };
        let in_force =
            self.lists().skip(skipped).take(taken).find_map(|list| quorum.shortfall(list, &counts));
        in_force.or_else(|| {
            let mut all = self.laggards.iter().filter(|_| quorum == Quorum::Write);
            let laggards =
                all.find(|laggards| !laggards.iter().any(|(&machine, &id)| counts(machine, id)))?;
            let electors = 2 * laggards.len() + 1;
            Some(Shortfall::new(electors, quorum.of(electors), laggards.keys().copied().collect()))
        })
    }

    /// Whether those that count are a read quorum of every list.
    pub fn has_read_quorum(&self, counts: impl Fn(MachineId, ElectorId) -> bool) -> bool {
        self.shortfall(Quorum::Read, counts).is_none()
    }

    /// Whether those that count are a write quorum of every list.
    pub fn has_write_quorum(&self, counts: impl Fn(MachineId, ElectorId) -> bool) -> bool {
        self.shortfall(Quorum::Write, counts).is_none()
    }

    /// Returns the computer that is, or is about to be, this machine's elector.
    pub fn enrolled(&self, machine: MachineId) -> Option<ElectorId> {
        self.candidates.get(&machine).or(self.target().get(&machine)).copied()
    }

    /// Returns the [laggards](self) of all earlier lists.
    pub fn laggards(&self) -> impl Iterator<Item = (MachineId, ElectorId)> {
        self.laggards.iter().flatten().map(|(&machine, &id)| (machine, id))
    }

    /// Returns the laggards of the old list if that may be dropped, given the electors that have synced the joint epoch.
    /// Until the caller `has_waited` it makes none, unless another computer has replaced one of them.
    pub fn completion(
        &self,
        has_synced: impl Fn(MachineId, ElectorId) -> bool,
        has_waited: bool,
    ) -> Option<Electors> {
        let next = self.next.as_ref()?;
        let has_quorum = |quorum: Quorum, list| quorum.shortfall(list, &has_synced).is_none();
        // Safety needs only the old list. But no later change could mend a new list that has no majority.
        if !has_quorum(Quorum::Read, next) {
            return None;
        }
        if has_quorum(Quorum::Write, &self.electors) || planted!(ElectorateChangesAtOnce) {
            return Some(Electors::new());
        }
        let mut laggards = self.electors.clone();
        laggards.retain(|&machine, &mut id| !has_synced(machine, id));
        let is_replaced = |(machine, id)| next.get(machine).is_some_and(|new| new != id);
        let is_due = has_waited || laggards.iter().any(is_replaced);
        laggards.retain(|machine, id| next.get(machine) == Some(id));
        (is_due && has_quorum(Quorum::Read, &self.electors)).then_some(laggards)
    }

    /// Leaves out the lists if they are the same in that edition, so that a delta of the roster stays small.
    pub(crate) fn omit_lists_known_in(&mut self, edition: u64) {
        if self.changed_in <= edition {
            (self.electors, self.next) = Default::default();
        }
    }

    /// Undoes [`Electorate::omit_lists_known_in`].
    pub(crate) fn restore_lists_from(&mut self, known: Electorate) {
        if self.electors.is_empty() {
            (self.electors, self.next) = (known.electors, known.next);
        }
    }

    fn target(&self) -> &Electors {
        self.next.as_ref().unwrap_or(&self.electors)
    }
}

impl Roster {
    /// Returns the electorate, which a roster has from format 8 on.
    pub fn electorate(&self) -> Option<&Electorate> {
        self.ext.electorate.as_ref()
    }

    /// Returns the version of this roster's recoveries, electorate and revoked names.
    pub fn epoch(&self) -> Epoch {
        let claim = self.recovery().filter(|_| self.is_claim()).map(|recovery| (self.edition, recovery.run));
        Epoch { edition: self.electorate().map_or(0, |electorate| electorate.changed_in), claim }
    }

    /// Whether this roster has all that a roster of that epoch has.
    pub fn has_epoch(&self, epoch: Epoch) -> bool {
        self.epoch().edition >= epoch.edition
            && epoch.claim.is_none_or(|(edition, _)| edition <= self.edition)
    }

    /// Whether the machine is in a list that is in force.
    pub fn is_elector(&self, machine: MachineId) -> bool {
        self.electorate().is_some_and(|electorate| electorate.lists().any(|list| list.contains_key(&machine)))
    }

    /// Makes the first shards among these the electors from this edition on, without a joint change. Only the first
    /// electorate of a cluster may be set like that.
    pub fn appoint_electors(&mut self, mut electors: Electors) {
        electors.retain(|&machine, _| self.is_first_shard(machine));
        assert!(!electors.is_empty(), "an electorate has electors");
        self.ext.electorate = Some(Electorate {
            electors,
            next: None,
            candidates: Electors::new(),
            laggards: Vec::new(),
            changed_in: self.edition,
        });
    }

    /// Returns the id of the computer on which the machine was admitted.
    pub fn first_elector_id(&self, machine: MachineId) -> Option<ElectorId> {
        self.machines.get(&machine).map(|entry| ElectorId(entry.joined_as))
    }

    /// Makes every machine an elector, as a cluster is founded or moves to format 8.
    pub(crate) fn appoint_all(&mut self) {
        let electors = self.machines.iter().map(|(&machine, entry)| (machine, ElectorId(entry.joined_as)));
        self.appoint_electors(electors.collect());
    }

    /// Begins an epoch with this edition, if it differs from the last in anything that a machine must not miss.
    pub(crate) fn advance_epoch(&mut self, before: &Roster) {
        fn lists(roster: &Roster) -> impl Iterator<Item = &Electors> {
            roster.electorate().into_iter().flat_map(Electorate::lists)
        }
        if lists(self).ne(lists(before))
            || self.recoveries() != before.recoveries()
            || self.settings.revoked != before.settings.revoked
            || before.is_claim()
        {
            self.ext.electorate.iter_mut().for_each(|electorate| electorate.changed_in = self.edition);
        }
    }

    /// Returns the list to which the electorate should change, unless it has that or is changing to it.
    ///
    /// A drained machine leaves the list before the roster removes it. It erases itself on its removal, and the old list
    /// may need it for a quorum until then.
    pub fn wanted_electors(&self) -> Option<Electors> {
        let electorate = self.electorate()?;
        let mut wanted = electorate.target().clone();
        wanted.extend(&electorate.candidates);
        let vacant = self.vacated_machines();
        wanted.retain(|machine, _| self.machines.contains_key(machine) && !vacant.contains(machine));
        (!wanted.is_empty() && wanted != *electorate.target()).then_some(wanted)
    }

    /// Applies an entry of the roster's log.
    pub(crate) fn change_electorate(&mut self, change: ElectorateChange) {
        let (epoch, wanted, format) = (self.epoch(), self.wanted_electors(), self.format());
        let Some(electorate) = &mut self.ext.electorate else { return };
        match change {
            ElectorateChange::Enrol { machine, id, replaces } => {
                if self.machines.get(&machine).is_some_and(MachineEntry::is_first_shard)
                    && electorate.enrolled(machine) == replaces
                {
                    electorate.candidates.insert(machine, id);
                }
            }
            ElectorateChange::Begin => {
                if let Some(wanted) = wanted {
                    electorate.next = Some(wanted).filter(|wanted| *wanted != electorate.electors);
                    electorate.candidates.clear();
                    // A `Complete` for the list that this one replaces may follow in the same entry.
                    electorate.changed_in = self.edition + 1;
                }
            }
            ElectorateChange::Complete(synced, laggards) => {
                if let Some(next) = electorate.next.take_if(|_| synced == epoch) {
                    if !laggards.is_empty() && !electorate.laggards.contains(&laggards) {
                        electorate.laggards.push(laggards);
                    }
                    // One that has left may run again with its old list, so it excuses no other.
                    for laggards in electorate.laggards.iter_mut().filter(|_| format >= Format::V9) {
                        laggards.retain(|machine, id| next.get(machine) == Some(id));
                    }
                    // The wait ends if none is left, or a cluster of three could never replace a dead machine. In format 8
                    // it ends as soon as one has left.
                    let stays = |(machine, id): (&MachineId, &ElectorId)| next.get(machine) == Some(id);
                    electorate.laggards.retain(|some| !some.is_empty() && some.iter().all(stays));
                    electorate.electors = next;
                }
            }
            ElectorateChange::CaughtUp(synced, machine) => {
                electorate.laggards.retain(|laggards| synced != epoch || !laggards.contains_key(&machine))
            }
        }
    }

    /// Makes the change that is wanted, as if every machine enrolled and answered at once. Returns whether there was one.
    pub(crate) fn finish_change_of_electorate(&mut self) -> bool {
        let enrolments = self.machines.iter().map(|(&machine, entry)| ElectorateChange::Enrol {
            machine,
            id: ElectorId(entry.joined_as),
            replaces: None,
        });
        for enrolment in Vec::from_iter(enrolments) {
            self.change_electorate(enrolment);
        }
        self.change_electorate(ElectorateChange::Begin);
        let is_joint = self.electorate().is_some_and(Electorate::is_joint);
        self.change_electorate(ElectorateChange::Complete(self.epoch(), Electors::new()));
        is_joint
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterId;
    use crate::admin::Setting;
    use crate::base::codec::encoded_len;
    use crate::roster::{Applicant, Change, Settings};

    fn applicant(n: u64) -> Applicant {
        Applicant { address: format!("m{n}").into(), zone: String::new(), start: Start(n) }
    }

    fn cluster(machines: u64) -> Roster {
        Roster::found(ClusterId(1), Settings::default(), &Vec::from_iter((1..=machines).map(applicant)))
    }

    fn apply(roster: &mut Roster, changes: impl IntoIterator<Item = ElectorateChange>) {
        roster.apply_all(changes.into_iter().map(Change::Electorate));
    }

    fn replace(machine: u32, old: u64, new: u64) -> ElectorateChange {
        let [old, new] = [old, new].map(|start| ElectorId(Start(start)));
        ElectorateChange::Enrol { machine: MachineId(machine), id: new, replaces: Some(old) }
    }

    /// Completes the change if it can be, given the ids that have synced it, and says whether it did.
    fn complete(roster: &mut Roster, synced: &[u64], has_waited: bool) -> bool {
        let laggards = roster.electorate().unwrap().completion(|_, id| synced.contains(&id.0.0), has_waited);
        apply(roster, laggards.map(|laggards| ElectorateChange::Complete(roster.epoch(), laggards)));
        !roster.electorate().unwrap().is_joint()
    }

    /// With one machine that was rolled back, the three would be a read quorum of the old list (bug 322).
    #[test]
    fn a_laggard_that_is_drained_or_replaced_does_not_excuse_the_others() {
        let new = Some((MachineId(7), ElectorId(Start(17))));
        for (was_laggard_before, replacement) in [(false, None), (true, None), (false, new), (true, new)] {
            let mut roster = cluster(7);
            if was_laggard_before {
                apply(&mut roster, [replace(1, 1, 11), ElectorateChange::Begin]);
                assert!(complete(&mut roster, &[1, 11, 2, 3, 4], true));
                roster.apply_all([Change::Join(applicant(8))]);
                roster.finish_change_of_electorate();
            }
            let electorate = roster.ext.electorate.as_mut().unwrap();
            let next = electorate.next.insert(electorate.electors.clone());
            next.remove(&MachineId(7));
            next.extend(replacement);
            assert!(complete(&mut roster, &[1, 11, 2, 3, 4, 8, 17], true));
            let may_write =
                |away: &[u64]| roster.electorate().unwrap().has_write_quorum(|_, id| !away.contains(&id.0.0));
            assert_eq!([may_write(&[5, 6, 7]), may_write(&[6, 7])], [false, true]);
        }
    }

    #[test]
    fn laggards_hold_up_write_quorums_until_one_has_caught_up_and_never_a_restart() {
        let mut roster = cluster(5);
        apply(&mut roster, [replace(1, 1, 11), ElectorateChange::Begin]);
        let joint = roster.epoch();
        assert!(complete(&mut roster, &[1, 11, 2, 3], true));
        roster.apply_all((6..=9).map(|n| Change::Join(applicant(n))));
        roster.finish_change_of_electorate();
        let quorums = |roster: &Roster, away: &[u32]| {
            [Quorum::Read, Quorum::Write].map(|quorum| {
                roster
                    .electorate()
                    .unwrap()
                    .shortfall(quorum, |machine, _| !away.contains(&machine.0))
                    .is_none()
            })
        };
        apply(&mut roster, [ElectorateChange::CaughtUp(joint, MachineId(5))]);
        assert_eq!([quorums(&roster, &[4, 5]), quorums(&roster, &[4])], [[true, false], [true, true]]);
        let caught_up = ElectorateChange::CaughtUp(roster.epoch(), MachineId(5));
        apply(&mut roster, [caught_up]);
        assert_eq!(quorums(&roster, &[4, 5]), [true, true]);
    }

    #[test]
    fn a_read_quorum_and_a_write_quorum_share_two_electors() {
        assert!((2..=1000).all(|n| Quorum::Read.of(n) + Quorum::Write.of(n) == n + 2));
        assert_eq!([1, 3, 4, 5, 6, 9, 300].map(|n| Quorum::Write.of(n)), [1, 3, 3, 4, 4, 6, 151]);
    }

    #[test]
    fn a_late_enrolment_does_not_bring_back_a_computer_that_was_replaced() {
        let mut roster = cluster(3);
        apply(&mut roster, [replace(1, 1, 11), replace(1, 11, 21), replace(1, 1, 11)]);
        assert_eq!(roster.electorate().unwrap().enrolled(MachineId(1)), Some(ElectorId(Start(21))));
    }

    #[test]
    fn a_quorum_for_one_joint_epoch_does_not_complete_the_next() {
        let mut roster = cluster(5);
        apply(&mut roster, [replace(1, 1, 11), ElectorateChange::Begin]);
        let synced = roster.epoch();
        apply(
            &mut roster,
            [replace(2, 2, 12), ElectorateChange::Begin, ElectorateChange::Complete(synced, Electors::new())],
        );
        assert!(roster.electorate().unwrap().is_joint());
    }

    #[test]
    fn a_change_needs_a_majority_of_the_old_list_and_leaves_the_silent_that_stay_as_laggards() {
        let mut roster = cluster(5);
        apply(&mut roster, [replace(1, 1, 11), ElectorateChange::Begin]);
        let laggards = |synced: &[u64], has_waited| {
            let mut roster = roster.clone();
            complete(&mut roster, synced, has_waited).then(|| {
                Vec::from_iter(roster.electorate().unwrap().laggards().map(|(machine, _)| machine.0))
            })
        };
        assert_eq!(laggards(&[2, 3, 4, 5], false), Some(vec![]));
        assert_eq!(laggards(&[2, 3, 4], true), Some(vec![5]));
        assert_eq!(laggards(&[11, 2, 3, 4], false), Some(vec![5]));
        assert_eq!(laggards(&[11, 2, 3], true), None);
        assert_eq!(laggards(&[1, 11, 2, 3], false), None);
        assert_eq!(laggards(&[1, 11, 2, 3], true), Some(vec![4, 5]));
    }

    #[test]
    fn a_drain_of_every_elector_is_planned_before_the_newcomers_have_enrolled() {
        let mut roster = cluster(3);
        roster.apply_all((4..=6).map(|n| Change::Join(applicant(n))));
        let after = roster.after_draining([1, 2, 3].map(MachineId));
        assert_eq!(Vec::from_iter(after.machines.into_keys()), [4, 5, 6].map(MachineId));
    }

    #[test]
    fn a_claim_from_an_old_roster_lacks_the_later_epochs() {
        let mut roster = cluster(3);
        let stale = roster.begin_era(RunId(1), &[]).unwrap();
        roster.apply_all([Change::Set(Setting::Revoke("thief".into()))]);
        assert!(stale.edition > roster.edition && !stale.has_epoch(roster.epoch()));
        let claim = roster.begin_era(RunId(2), &[]).unwrap();
        assert!(claim.has_epoch(roster.epoch()) && !roster.has_epoch(claim.epoch()));
        assert!(!claim.epoch().continues(roster.epoch()) && !claim.epoch().continues(stale.epoch()));
    }

    #[test]
    fn a_delta_carries_the_electors_only_to_a_roster_that_may_lack_them() {
        let first = cluster(300);
        let mut joint = first.clone();
        apply(&mut joint, [replace(1, 1, 1001), ElectorateChange::Begin]);
        let mut last = joint.clone();
        last.apply_all([Change::Missing(MachineId(2))]);
        let sizes = [first, joint].map(|mut roster| {
            let delta = last.amendment_since(roster.edition).unwrap();
            let bytes = encoded_len(&delta);
            assert!(roster.amend(delta) && roster == last);
            bytes
        });
        assert!(sizes[0] > 5 * sizes[1], "{sizes:?}");
    }
}
