//! How the logs of removed groups ended.
//!
//! A group is removed once its records have gone elsewhere. That holds for a replica which was away only if it has the
//! group's history, and a disk that was left out of a restore has [another](crate::consensus::History). No mate is left to
//! compare it with, so the roster keeps the [`Ending`] of the log that was handed over or salvaged. A replica with records
//! that no ending accounts for is [unsalvaged](super::remains), even if it is merely too old to compare.

use std::collections::VecDeque;

use rightlink_tree::GroupId;
use serde::{Deserialize, Serialize};

use super::{GROUPS_LED_BY_EACH, Roster};
use crate::consensus::{Ending, Prefix};

/// The roster has room for an ending of each group that its machines can have, and for so many more.
const SPARE_ENDINGS: usize = 64;
/// The latest endings share so many terms beyond those of a short one, so that an old copy of a disk can be compared too.
const EXTRA_TERMS: usize = 4096;

/// The latest endings, oldest first. Each run of a recovery may add one for a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Endings(VecDeque<NotedEnding>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct NotedEnding {
    /// The edition that added it.
    edition: u64,
    group: GroupId,
    /// It is the group's first. The later ones account for nothing once that has been forgotten.
    is_first: bool,
    ending: Ending,
}

/// What an amendment carries of the endings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct NewEndings {
    added: Endings,
    total: usize,
}

impl Endings {
    pub fn since(&self, edition: u64) -> NewEndings {
        let added = self.0.iter().filter(|noted| noted.edition > edition).cloned().collect();
        NewEndings { added: Endings(added), total: self.0.len() }
    }

    /// Brings the endings of this edition up to date.
    pub fn amend(&mut self, edition: u64, NewEndings { added, total }: NewEndings) {
        self.0.extend(added.0.into_iter().filter(|noted| noted.edition > edition));
        self.keep_latest(total);
    }

    /// What is left of an ending depends only on the later ones, so it is the same however many editions are taken at once.
    fn keep_latest(&mut self, count: usize) {
        self.0.drain(..self.0.len().saturating_sub(count));
        let mut extra = EXTRA_TERMS;
        for noted in self.0.iter_mut().rev() {
            extra -= noted.ending.shorten(extra);
        }
    }

    fn of(&self, group: GroupId) -> impl Iterator<Item = &NotedEnding> {
        self.0.iter().filter(move |noted| noted.group == group)
    }
}

impl Roster {
    /// Call this before the roster notes how far the same log is salvaged.
    pub(crate) fn note_ending(&mut self, group: GroupId, ending: Ending) {
        if self.endings.of(group).all(|known| known.ending != ending) {
            // The ending that an earlier run noted may have been forgotten, but the roster remembers for good that it read a log.
            let is_first =
                self.endings.of(group).next().is_none() && !self.recoveries.remains.was_read(group);
            self.endings.0.push_back(NotedEnding { edition: self.edition + 1, group, is_first, ending });
            self.endings.keep_latest(GROUPS_LED_BY_EACH * self.machines.len() + SPARE_ENDINGS);
        }
    }

    /// Whether the records of a removed group are known to have been taken only from logs that had these entries.
    pub(crate) fn accounts_for(&self, group: GroupId, committed: Prefix) -> bool {
        let mut endings = self.endings.of(group).peekable();
        endings.peek().is_some_and(|oldest| oldest.is_first)
            && endings.all(|noted| noted.ending.covers(committed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::{History, Position};
    use crate::roster::{Applicant, Change, Draft};
    use crate::{ClusterId, Index, Start, Term, codec};

    fn roster_of_one() -> Roster {
        let founder = Applicant { address: "m1".to_owned().into(), zone: String::new(), start: Start(0) };
        Roster::found(ClusterId(1), Default::default(), &[founder])
    }

    /// Two runs of a recovery read two logs, and the second has more than the first.
    #[test]
    fn a_group_is_not_accounted_for_by_its_later_ending_once_the_earlier_is_forgotten() {
        let (mut roster, lost, mut committed) = (roster_of_one(), GroupId(99), Prefix::default());
        committed.index = Index(50);
        let longer: Ending = codec::decode(&codec::encode(&(committed.index, History::default()))).unwrap();
        assert!(longer.covers(committed));
        roster.note_ending(lost, Ending::default());
        roster.note_ending(lost, longer);
        for group in (100..200).map(GroupId) {
            assert!(!roster.accounts_for(lost, committed), "before the removal of {group}");
            roster.note_ending(group, Ending::default());
        }
    }

    /// The first run salvages the group from one history, and the second finds only a log of another. It adopts
    /// nothing from that log, since the keys have an owner by then.
    #[test]
    fn a_later_run_does_not_account_for_a_group_whose_earlier_endings_are_all_forgotten() {
        let at =
            |index: u64, hash: u64| codec::decode::<Prefix>(&codec::encode(&(Index(index), hash))).unwrap();
        let salvage = |roster: &mut Roster, group, last: Prefix| {
            let ending = codec::decode(&codec::encode(&(last.index, vec![last]))).unwrap();
            let read = Position { term: Term(2), index: last.index };
            roster.recoveries.remains.note_lost(&[group]);
            let (note, mut draft) =
                (Change::NoteSalvage([(group, read)].into(), [(group, ending)].into()), Draft::default());
            draft.apply(note, roster);
            draft.publish(roster);
        };
        let (lost, first, other) = (GroupId(99), at(60, 1), at(50, 2));
        for endings_between in [0, 100] {
            let mut roster = roster_of_one();
            salvage(&mut roster, lost, first);
            assert!(roster.accounts_for(lost, first));
            (100..100 + endings_between).for_each(|group| salvage(&mut roster, GroupId(group), first));
            salvage(&mut roster, lost, other);
            assert!(!roster.accounts_for(lost, other), "after {endings_between} other endings");
        }
    }

    #[test]
    fn the_older_of_many_long_endings_are_shortened_alike_by_rosters_that_are_amended() {
        let at = |index| codec::decode::<Prefix>(&codec::encode(&(Index(index), index))).unwrap();
        let terms: Vec<_> = (10..=509).map(at).collect();
        let long: Ending = codec::decode(&codec::encode(&(Index(509), terms))).unwrap();
        let mut roster = roster_of_one();
        let mut editions = vec![roster.clone()];
        for group in (100..120).map(GroupId) {
            let before = roster.clone();
            roster.note_ending(group, long.clone());
            roster.publish(&before, Default::default());
            editions.push(roster.clone());
        }
        let terms_of =
            |group| (10..=509).filter(|&index| roster.accounts_for(GroupId(group), at(index))).count();
        assert_eq!([100, 110, 111, 112, 119].map(terms_of), [32, 32, 384, 500, 500]);
        assert_eq!((100..120).map(terms_of).sum::<usize>(), 20 * 32 + EXTRA_TERMS);
        for (since, own) in [(0, 0), (0, 12), (12, 12), (12, 19)] {
            let mut behind = editions[own].clone();
            assert!(behind.amend(roster.amendment_since(editions[since].edition).unwrap()));
            assert_eq!(behind, roster);
        }
    }

    /// Returns whether the request in which a recovery sends the roster fits a frame, once every ending is in use by a
    /// group that had 32 terms and three billion entries.
    fn fits_a_frame_after_many_retirements(machines: usize) -> bool {
        let applicant = |n| Applicant {
            address: format!("rightlink-{n}.parcels.example:7400").into(),
            zone: format!("hall-{}", n % 3),
            start: Start(0),
        };
        let applicants: Vec<_> = (0..machines).map(applicant).collect();
        let mut roster = Roster::found(ClusterId(1), Default::default(), &applicants);
        let mut rng = fastrand::Rng::with_seed(0);
        let terms: Vec<_> = (1..=32).map(|term| (Index(term * 100_000_000), rng.u64(..))).collect();
        let ending: Ending = codec::decode(&codec::encode(&(Index(3_300_000_000), terms))).unwrap();
        (10_000..20_000)
            .take(3 * machines)
            .for_each(|group| roster.note_ending(GroupId(group), ending.clone()));
        codec::encode(&roster).len() <= rightlink_wire::frame::MAX_CLIENT_FRAME
    }

    #[test]
    fn the_roster_of_300_machines_fits_a_frame() {
        assert!(fits_a_frame_after_many_retirements(300));
    }

    /// Expected to fail (bug 73).
    #[test]
    #[should_panic(expected = "the roster is too large")]
    fn known_73_the_roster_of_1000_machines_fits_a_frame() {
        assert!(fits_a_frame_after_many_retirements(1000), "the roster is too large");
    }

    #[test]
    fn the_oldest_endings_are_forgotten_alike_by_rosters_that_are_amended() {
        let mut roster = roster_of_one();
        let (mut editions, groups) = (vec![roster.clone()], (100..200).map(GroupId));
        for group in groups {
            let before = roster.clone();
            roster.note_ending(group, Ending::default());
            roster.publish(&before, Default::default());
            editions.push(roster.clone());
        }
        let is_known = |group| roster.accounts_for(GroupId(group), Prefix::default());
        assert!(!is_known(100) && is_known(199));
        for (since, own) in [(0, 0), (0, 50), (90, 90), (90, 99)] {
            let mut behind = editions[own].clone();
            assert!(behind.amend(roster.amendment_since(editions[since].edition).unwrap()));
            assert_eq!(behind, roster);
        }
    }
}
