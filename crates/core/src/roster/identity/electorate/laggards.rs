//! The quorums of format 9, which a cluster keeps until `upgrade finalize`.
//!
//! Its machines may not say whether they are suspects, so a restart takes any majority, and a change needs the larger quorum.
//! But a cluster of three must be able to replace a dead machine, so the list of electors may change on a bare majority. The other
//! electors are then *laggards*: with one machine that was rolled back, they are a majority of the old list that has not heard of the
//! new one. So no change is stored until one of them has caught up, or all have been drained or replaced.

use super::{ElectorId, Electorate, Electors, Shortfall, majority_of, overlapping_twice, shortfall_in};
use crate::roster::Roster;
use crate::{Format, MachineId};

impl Electorate {
    /// Returns the laggards of all earlier lists.
    pub fn laggards(&self) -> impl Iterator<Item = (MachineId, ElectorId)> {
        self.laggards.iter().flatten().map(|(&machine, &id)| (machine, id))
    }

    pub(super) fn shortfall_of_write_in_format_9(
        &self,
        counts: impl Fn(MachineId, ElectorId) -> bool,
    ) -> Option<Shortfall> {
        self.lists().find_map(|list| shortfall_in(list, overlapping_twice(list.len()), &counts)).or_else(
            || {
                let laggards = self
                    .laggards
                    .iter()
                    .find(|laggards| !laggards.iter().any(|(&machine, &id)| counts(machine, id)))?;
                let electors = 2 * laggards.len() + 1;
                Some(Shortfall::new(
                    electors,
                    overlapping_twice(electors),
                    laggards.keys().copied().collect(),
                ))
            },
        )
    }

    /// Returns the laggards of the old list if that may be dropped, given the electors that have synced the joint epoch.
    /// Until the caller `has_waited` it makes none, unless another computer has replaced one of them.
    pub fn completion_in_format_9(
        &self,
        has_synced: impl Fn(MachineId, ElectorId) -> bool,
        has_waited: bool,
    ) -> Option<Electors> {
        let next = self.next.as_ref()?;
        let has = |list: &Electors, needed: fn(usize) -> usize| {
            shortfall_in(list, needed(list.len()), &has_synced).is_none()
        };
        // Safety needs only the old list. But no later change could mend a new list that has no majority.
        if !has(next, majority_of) {
            return None;
        }
        if has(&self.electors, overlapping_twice) {
            return Some(Electors::new());
        }
        let mut laggards = self.electors.clone();
        laggards.retain(|&machine, &mut id| !has_synced(machine, id));
        let is_replaced = |(machine, id)| next.get(machine).is_some_and(|new| new != id);
        let is_due = has_waited || laggards.iter().any(is_replaced);
        laggards.retain(|machine, id| next.get(machine) == Some(id));
        (is_due && has(&self.electors, majority_of)).then_some(laggards)
    }

    /// Takes the laggards that a completion names, as the list becomes `next`.
    pub(super) fn note_laggards(&mut self, laggards: Electors, next: &Electors, format: Format) {
        if format < Format::V10 && !laggards.is_empty() && !self.laggards.contains(&laggards) {
            self.laggards.push(laggards);
        }
        // One that has left may run again with its old list, so it excuses no other. In entries of format 8 it did.
        for laggards in self.laggards.iter_mut().filter(|_| format >= Format::V9) {
            laggards.retain(|machine, id| next.get(machine) == Some(id));
        }
        let stays = |(machine, id): (&MachineId, &ElectorId)| next.get(machine) == Some(id);
        self.laggards.retain(|some| !some.is_empty() && some.iter().all(stays));
    }
}

impl Roster {
    /// Ends the wait for the laggards. They are sealed with format 10, so they will know a rollback for a suspect.
    pub(crate) fn forget_laggards(&mut self) {
        self.ext.electorate.iter_mut().for_each(|electorate| electorate.laggards.clear());
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{applicant, apply, replace};
    use super::*;
    use crate::roster::{Change, ElectorateChange, Quorum, Settings, Standing};
    use crate::{ClusterId, Start};

    fn cluster(machines: u64) -> Roster {
        Roster::found_in(
            Format::V9,
            ClusterId(1),
            Settings::default(),
            &Vec::from_iter((1..=machines).map(applicant)),
        )
    }

    fn has_quorum(roster: &Roster, quorum: Quorum, is_away: impl Fn(MachineId, ElectorId) -> bool) -> bool {
        roster
            .shortfall(
                quorum,
                |machine, id| if is_away(machine, id) { Standing::Absent } else { Standing::Sound },
            )
            .is_none()
    }

    /// Completes the change if it can be, given the ids that have synced it, and says whether it did.
    fn complete(roster: &mut Roster, synced: &[u64], has_waited: bool) -> bool {
        let laggards =
            roster.electorate().unwrap().completion_in_format_9(|_, id| synced.contains(&id.0.0), has_waited);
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
            let may_write = |away: &[u64]| has_quorum(&roster, Quorum::Write, |_, id| away.contains(&id.0.0));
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
            [Quorum::Read, Quorum::Write]
                .map(|quorum| has_quorum(roster, quorum, |machine, _| away.contains(&machine.0)))
        };
        apply(&mut roster, [ElectorateChange::CaughtUp(joint, MachineId(5))]);
        assert_eq!([quorums(&roster, &[4, 5]), quorums(&roster, &[4])], [[true, false], [true, true]]);
        let caught_up = ElectorateChange::CaughtUp(roster.epoch(), MachineId(5));
        apply(&mut roster, [caught_up]);
        assert_eq!(quorums(&roster, &[4, 5]), [true, true]);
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
}
