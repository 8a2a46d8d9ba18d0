//! How the logs of removed groups ended.
//!
//! A group is removed once its records have gone elsewhere. That holds for a replica which was away only if it has the
//! group's history, and a disk that was left out of a restore has [another](crate::base::identity::history::History). No mate is left to
//! compare it with, so the roster keeps the [`Ending`] of the log that was handed over or salvaged. A replica with records
//! that no ending accounts for is [unsalvaged](super::remains), even if it is merely too old to compare.

use std::collections::VecDeque;

use rightlink_tree::GroupId;
use serde::{Deserialize, Serialize};

use crate::Term;
use crate::base::identity::history::{Ending, Prefix};
use crate::roster::{GROUPS_LED_BY_EACH, Roster};

/// The roster has room for an ending of each group that its machines can have, and for so many more.
const SPARE_ENDINGS: usize = 64;
/// The latest endings share so many terms beyond those of a short one, so that an old copy of a disk can be compared too.
const EXTRA_TERMS: usize = 4096;
/// An ending that is followed by so many others keeps only [`TERMS_IN_OLD_ENDING`]. Otherwise the roster of 1,000 machines
/// would not fit in the request in which a recovery sends it.
const RECENT_ENDINGS: usize = 512;
const TERMS_IN_OLD_ENDING: usize = 4;

/// The latest endings, oldest first. Each run of a recovery may add one for a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Endings(VecDeque<NotedEnding>);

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
pub(crate) struct NewEndings {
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
        let mut latest_first = self.0.iter_mut().rev();
        for noted in latest_first.by_ref().take(RECENT_ENDINGS) {
            extra -= noted.ending.shorten(extra);
        }
        latest_first.for_each(|noted| noted.ending.keep_latest_terms(TERMS_IN_OLD_ENDING));
    }

    fn of(&self, group: GroupId) -> impl Iterator<Item = &NotedEnding> {
        self.0.iter().filter(move |noted| noted.group == group)
    }
}

impl Roster {
    /// Call this before the roster notes how far the same log is salvaged.
    pub fn note_ending(&mut self, group: GroupId, ending: Ending) {
        if self.endings.of(group).all(|known| known.ending != ending) {
            // The ending that an earlier run noted may have been forgotten, but the roster remembers for good that it read a log.
            let is_first =
                self.endings.of(group).next().is_none() && !self.recoveries.remains.was_read(group);
            self.endings.0.push_back(NotedEnding { edition: self.edition + 1, group, is_first, ending });
            self.endings.keep_latest(GROUPS_LED_BY_EACH * self.machines.len() + SPARE_ENDINGS);
        }
    }

    /// Whether the records of a removed group are known to have been taken only from logs that had these entries.
    pub fn accounts_for(&self, group: GroupId, committed: Prefix) -> bool {
        let mut endings = self.endings.of(group).peekable();
        endings.peek().is_some_and(|oldest| oldest.is_first)
            && endings.all(|noted| noted.ending.covers(committed))
    }

    /// Whether a group retired after a [leap](Term::after_leap) since `term`.
    pub fn has_retired_after_leap(&self, group: GroupId, term: Term) -> bool {
        self.endings.of(group).any(|noted| noted.ending.has_leapt_since(term))
    }

    /// Whether a group handed over its records from a log that lacked these entries. That is never said of a lost group,
    /// since an operator has accepted what its log lacked.
    pub fn has_retired_without(&self, group: GroupId, committed: Prefix) -> bool {
        self.salvaged_up_to(group).is_none()
            && self.endings.of(group).any(|noted| noted.ending.lacks(noted.ending.resolve(committed)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rightlink_tree::{Fences, Version};
    use rightlink_wire::{MAX_CLIENT_FRAME, Op, Request};

    use super::*;
    use crate::admin::AdminRequest;
    use crate::admin::recovery::RecoveryRequest;
    use crate::base::codec;
    use crate::base::identity::history::History;
    use crate::base::raft::Position;
    use crate::roster::identity::loss;
    use crate::roster::{Applicant, Change, Draft, Ranges, RunId};
    use crate::{ClusterId, Index, MachineId, Start, Term};

    fn roster_of_one() -> Roster {
        let founder = Applicant { address: "m1".to_owned().into(), zone: String::new(), start: Start(0) };
        Roster::found(ClusterId(1), Default::default(), &[founder])
    }

    #[test]
    fn an_ending_lacks_only_what_it_remembers_not_to_have_and_nothing_once_the_loss_is_accepted() {
        let at = |(index, hash): (u64, u64)| {
            codec::decode::<Prefix>(&codec::encode(&(Index(index), hash))).unwrap()
        };
        let (mut roster, group) = (roster_of_one(), GroupId(99));
        let (forgotten, shared, last, forked, longer_term, beyond) =
            ((9, 7), (19, 1), (30, 2), (19, 7), (20, 1), (31, 2));
        let lacked = |roster: &Roster| {
            let all = [forgotten, shared, last, forked, longer_term, beyond].into_iter();
            Vec::from_iter(all.filter(|&prefix| roster.has_retired_without(group, at(prefix))))
        };
        assert_eq!(lacked(&roster), []);
        let terms = vec![at((10, 1)), at((20, 2))];
        roster.note_ending(group, codec::decode(&codec::encode(&(Index(30), terms))).unwrap());
        assert_eq!(lacked(&roster), [forked, longer_term, beyond]);
        roster.recoveries.remains.note_lost(&[group]);
        assert_eq!(lacked(&roster), []);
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

    /// The ending of a group that had so many terms, each with so many entries.
    fn ending_with(terms: u64, entries: u64, rng: &mut fastrand::Rng) -> Ending {
        let firsts: Vec<_> = (1..=terms).map(|term| (Index(term * entries), rng.u64(..))).collect();
        codec::decode(&codec::encode(&(Index((terms + 1) * entries), firsts))).unwrap()
    }

    /// Every ending is in use by a group that had 32 terms and three billion entries.
    fn after_many_retirements(machines: usize) -> Roster {
        let mut rng = fastrand::Rng::with_seed(0);
        let ending = ending_with(32, 100_000_000, &mut rng);
        let applicant = |n| Applicant {
            address: format!("rightlink-{n}.parcels.example:7400").into(),
            zone: format!("hall-{}", n % 3),
            start: Start(rng.u64(..)),
        };
        let applicants: Vec<_> = (0..machines).map(applicant).collect();
        let mut roster = Roster::found(ClusterId(1), Default::default(), &applicants);
        (10_000..20_000)
            .take(3 * machines)
            .for_each(|group| roster.note_ending(GroupId(group), ending.clone()));
        roster
    }

    fn fits_a_frame(request: RecoveryRequest) -> bool {
        let (op, mut frame) = (Op::from(&AdminRequest::Recover(request)), Vec::new());
        Request::new(u64::MAX, op).encode_frame(&mut frame);
        frame.len() <= MAX_CLIENT_FRAME
    }

    #[test]
    fn the_roster_of_300_machines_fits_a_frame() {
        assert!(fits_a_frame(RecoveryRequest::KeepRoster(after_many_retirements(300).into())));
    }

    #[test]
    fn the_roster_of_1000_machines_fits_a_frame() {
        assert!(
            fits_a_frame(RecoveryRequest::KeepRoster(after_many_retirements(1000).into())),
            "the roster is too large"
        );
    }

    /// Every group has a long history and is being salvaged, and yet is still listed, as if it had been founded again. The
    /// revoked names and the lists of keys are as long as they may be.
    #[test]
    fn the_requests_of_a_recovery_of_every_group_of_1000_machines_fit_a_frame() {
        let (mut roster, mut rng) = (after_many_retirements(1000), fastrand::Rng::with_seed(1));
        let lost: Vec<_> = (0..2064).map(|n| GroupId(4_000_000_001 + n)).collect();
        let last = Position { term: Term(1000), index: Index(33 << 35) };
        let read: BTreeMap<_, _> = lost.iter().map(|&group| (group, last)).collect();
        let held = |groups: &[GroupId]| BTreeMap::from_iter(groups.iter().map(|&group| (group, last)));
        let survivors = BTreeMap::from_iter((1..).map(MachineId).zip(lost.chunks(4).map(held)));
        let keys = |n: u32| Fences::new(&(2 * n).to_be_bytes(), Some(&(2 * n + 1).to_be_bytes()));
        let mut ranges = Ranges::default();
        while codec::encoded_len(&ranges.list) < 16 << 10 {
            ranges.list.push(keys(ranges.list.len() as u32));
        }
        for run in 1..=4 {
            loss::conclude(&mut roster, RunId(run - 1));
            roster.recoveries.remains.note_unfound(Version(run), ranges.clone());
            let recovery = roster.open_recovery(RunId(run));
            (recovery.at_risk, recovery.unreadable) = (ranges.clone(), ranges.clone());
            recovery.lost.extend(&lost);
            recovery.survivors = codec::decode(&codec::encode(&survivors)).unwrap();
        }
        roster.settings.revoked.extend((0..4096).map(|n| format!("scanner-{n:08}")));
        roster.recoveries.remains.note_lost(&lost);
        roster.publish(&roster_of_one(), Default::default());

        let endings = lost.iter().map(|&group| (group, ending_with(32, 1 << 35, &mut rng))).collect();
        let mut draft = Draft::default();
        for request in RecoveryRequest::note_salvage(&read, endings) {
            assert!(fits_a_frame(request.clone()), "a note of the salvage is too large");
            let RecoveryRequest::NoteSalvage(read, endings) = request else { panic!("{request:?}") };
            draft.apply(Change::NoteSalvage(read, endings), &mut roster);
        }
        assert!(roster.has_noted_salvage(&read));
        assert!(lost.iter().all(|&group| roster.accounts_for(group, Prefix::default())));
        (0..8).for_each(|n| roster.note_ending(GroupId(30_000 + n), ending_with(512, 1 << 35, &mut rng)));
        assert!(fits_a_frame(RecoveryRequest::KeepRoster(roster.into())), "the roster is too large");
    }

    #[test]
    fn all_but_the_latest_endings_are_cut_to_a_few_terms_alike_by_rosters_that_are_amended() {
        let at = |index| codec::decode::<Prefix>(&codec::encode(&(Index(index), index))).unwrap();
        let ending: Ending =
            codec::decode(&codec::encode(&(Index(49), Vec::from_iter((10..50).map(at))))).unwrap();
        let mut roster = after_many_retirements(300);
        let mut editions = Vec::new();
        for first in (100..700).step_by(100) {
            let before = roster.clone();
            (first..first + 100).for_each(|group| roster.note_ending(GroupId(group), ending.clone()));
            roster.publish(&before, Default::default());
            editions.push(roster.clone());
        }
        let terms_of =
            |group| Vec::from_iter((10..50).filter(|&index| roster.accounts_for(GroupId(group), at(index))));
        assert_eq!([187, 188, 699].map(terms_of), [46..50, 10..50, 10..50].map(Vec::from_iter));
        for (since, own) in [(0, 0), (0, 3), (4, 4)] {
            let mut behind = editions[own].clone();
            assert!(behind.amend(roster.amendment_since(editions[since].edition).unwrap()));
            assert_eq!(behind, roster);
        }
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
