//! The electorate: the computers whose quorums record a recovery or a revocation, and allow a restart.
//!
//! A quorum is a majority. But an elector that has rebooted is a *suspect*, since it may have been rolled back, and a quorum that
//! counts a suspect must share two electors with every majority. So any quorum knows what a majority has synced, even after one
//! rollback.
//!
//! | Electors | 3 | 4 | 5 | 6 | 9 | 300 |
//! |---|---|---|---|---|---|---|
//! | Quorum | 2 | 3 | 3 | 4 | 5 | 151 |
//! | With a suspect | 3 | 3 | 4 | 4 | 6 | 151 |
//!
//! An elector is a machine together with the [`ElectorId`] in its watermark. So a bare computer at an old address is a new
//! elector, and does not count until it has been enrolled.
//!
//! The list changes by joint consensus. The roster first holds both lists, and every quorum is then needed in both. It drops
//! the old list once the joint edition is stored, so nothing can be recorded in the old list alone.

mod laggards;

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

/// What a quorum is wanted for. The two differ only in [format 9](laggards).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quorum {
    /// It says that a machine has missed nothing.
    Read,
    /// It stores a change.
    Write,
}

/// What an elector's answer is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// It has not given the answer that is wanted.
    Absent,
    /// Its computer has rebooted, and since then has neither passed its restart check nor been vouched for.
    Suspect,
    /// It has forgotten no change that was stored.
    Sound,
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
    /// In format 9, the [laggards] of each earlier list that has some. All of them are in `electors`.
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
    /// From the roster's leader: enough electors have synced this joint epoch. In format 9 it names the laggards.
    Complete(Epoch, Electors),
    /// From the roster's leader, in format 9: this laggard has synced this epoch.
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

impl Standing {
    /// Returns the standing of an elector that has answered.
    pub fn of_answer(is_suspect: bool) -> Standing {
        if is_suspect { Standing::Suspect } else { Standing::Sound }
    }
}

fn majority_of(electors: usize) -> usize {
    if planted!(HalfIsReadQuorum) { electors.div_ceil(2) } else { electors / 2 + 1 }
}

/// Returns the least number of electors that share two with every majority, or else all of them.
fn overlapping_twice(electors: usize) -> usize {
    if planted!(SuspectsCountInFull) {
        return majority_of(electors);
    }
    (majority_of(electors) + electors % 2).min(electors)
}

/// Returns what is lacking, unless `needed` of the list count.
fn shortfall_in(
    list: &Electors,
    needed: usize,
    counts: impl Fn(MachineId, ElectorId) -> bool,
) -> Option<Shortfall> {
    let missing = list.iter().filter(|&(&machine, &id)| !counts(machine, id)).map(|(&machine, _)| machine);
    Some(Shortfall::new(list.len(), needed, missing.collect())).filter(|it| it.found < it.needed)
}

impl Shortfall {
    /// Describes a list of so many `electors`, of which all but the `missing` count.
    pub fn new(electors: usize, needed: usize, mut missing: Vec<MachineId>) -> Shortfall {
        let found = electors - missing.len();
        missing.truncate(MACHINES_NAMED);
        Shortfall { found, needed, electors, missing }
    }

    /// Whether a majority has answered, so that an operator's word for its suspects would make it a quorum.
    pub fn has_majority(&self) -> bool {
        self.found >= majority_of(self.electors)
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

    /// Returns what is lacking in a list of which those that count are no majority.
    pub fn shortfall_of_majority(&self, counts: impl Fn(MachineId, ElectorId) -> bool) -> Option<Shortfall> {
        self.lists_to_count().find_map(|list| shortfall_in(list, majority_of(list.len()), &counts))
    }

    /// Returns what is lacking in a list that has no quorum. One that has not even a majority comes first.
    fn shortfall(&self, standing: impl Fn(MachineId, ElectorId) -> Standing) -> Option<Shortfall> {
        let has_answered = |machine, id| standing(machine, id) >= Standing::Suspect;
        let with_suspects = |list: &Electors| {
            shortfall_in(list, majority_of(list.len()), |machine, id| {
                standing(machine, id) == Standing::Sound
            })?;
            shortfall_in(list, overlapping_twice(list.len()), has_answered)
        };
        self.shortfall_of_majority(has_answered).or_else(|| self.lists_to_count().find_map(with_suspects))
    }

    fn lists_to_count(&self) -> impl Iterator<Item = &Electors> {
        let skipped = usize::from(self.is_joint() && planted!(QuorumOfNewListOnly));
        self.lists().skip(skipped).take(if planted!(QuorumOfOldListOnly) { 1 } else { 2 })
    }

    /// Returns the computer that is, or is about to be, this machine's elector.
    pub fn enrolled(&self, machine: MachineId) -> Option<ElectorId> {
        self.candidates.get(&machine).or(self.target().get(&machine)).copied()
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

    /// Returns what is lacking, unless electors of these standings are a quorum of every list.
    pub fn shortfall(
        &self,
        quorum: Quorum,
        standing: impl Fn(MachineId, ElectorId) -> Standing,
    ) -> Option<Shortfall> {
        let Some(electorate) = self.electorate() else {
            // An empty disk begins with the roster that admitted its machine, which may be older than any electorate.
            return Some(Shortfall::new(
                self.machines.len(),
                self.machines.len(),
                self.machines.keys().copied().collect(),
            ));
        };
        if quorum == Quorum::Write && self.format() < Format::V10 {
            return electorate
                .shortfall_of_write_in_format_9(|machine, id| standing(machine, id) >= Standing::Suspect);
        }
        electorate.shortfall(standing)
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
                    electorate.note_laggards(laggards, &next, format);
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

    pub(super) fn applicant(n: u64) -> Applicant {
        Applicant { address: format!("m{n}").into(), zone: String::new(), start: Start(n) }
    }

    pub(super) fn cluster(machines: u64) -> Roster {
        Roster::found(ClusterId(1), Settings::default(), &Vec::from_iter((1..=machines).map(applicant)))
    }

    pub(super) fn apply(roster: &mut Roster, changes: impl IntoIterator<Item = ElectorateChange>) {
        roster.apply_all(changes.into_iter().map(Change::Electorate));
    }

    pub(super) fn replace(machine: u32, old: u64, new: u64) -> ElectorateChange {
        let [old, new] = [old, new].map(|start| ElectorId(Start(start)));
        ElectorateChange::Enrol { machine: MachineId(machine), id: new, replaces: Some(old) }
    }

    #[test]
    fn a_quorum_is_a_majority_and_of_an_odd_number_one_more_if_it_counts_a_suspect() {
        let least = |electors, suspects| {
            let (roster, standing) =
                (cluster(electors), |n| if n <= suspects { Standing::Suspect } else { Standing::Sound });
            (1..).find(|&up| {
                let standing = |machine: MachineId, _| {
                    if machine.0 <= up { standing(machine.0) } else { Standing::Absent }
                };
                roster.shortfall(Quorum::Write, standing).is_none()
            })
        };
        let sizes = |suspects| [1, 2, 3, 4, 5, 6, 9, 300].map(|electors| least(electors, suspects).unwrap());
        assert_eq!(sizes(0), [1, 2, 2, 3, 3, 4, 5, 151]);
        assert_eq!(sizes(1), [1, 2, 3, 3, 4, 4, 6, 151]);
        assert_eq!(sizes(300), sizes(1));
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
