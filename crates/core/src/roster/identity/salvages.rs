//! Which records the last recovery has salvaged, and from which logs.
//!
//! A recovery gives each record a new revision. Without this list, a merge could tell neither that nobody has written the record
//! since, nor that its backup is later.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use rightlink_tree::{Fences, GroupId, Revision};
use serde::{Deserialize, Serialize};

use crate::base::codec;
use crate::base::identity::history::Prefix;
use crate::roster::Roster;

/// Every amendment of the roster carries the list. It holds about 3,000 adoptions.
const MAX_BYTES: usize = 16 << 10;

/// Neighbouring leaves that were read from one survivor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvaged {
    pub keys: Fences,
    pub group: GroupId,
    /// The survivor's whole log.
    pub log: Prefix,
    /// The greatest revision that the survivor had among these keys.
    pub newest: Revision,
    /// The runs of revisions that the records were given. Clients' writes took those between. Each is the distance of its
    /// start from the end of the one before, and of its end from its start.
    revisions: Vec<(u64, u64)>,
}

impl Salvaged {
    /// Describes what one log entry has adopted.
    pub fn new(
        keys: Fences,
        (group, log): (GroupId, Prefix),
        newest: Revision,
        given: RangeInclusive<Revision>,
    ) -> Salvaged {
        let (Revision(first), Revision(last)) = given.into_inner();
        Salvaged { keys, group, log, newest, revisions: vec![(first, last - first)] }
    }

    /// Whether a record of these keys that has this revision is still as it was salvaged.
    pub fn gave(&self, revision: Revision) -> bool {
        self.runs().any(|run| run.contains(&revision.0))
    }

    fn runs(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.revisions.iter().scan(0, |last: &mut u64, &(gap, span)| {
            let first = last.saturating_add(gap);
            *last = first.saturating_add(span);
            Some(first..=*last)
        })
    }

    /// Takes in the adoption `next`, if that is of the same log and follows both in keys and in revisions.
    fn absorb(&mut self, next: &Salvaged) -> bool {
        let (last, (first, span)) = (self.runs().last().map_or(0, |run| *run.end()), next.revisions[0]);
        let follows = (self.group, self.log) == (next.group, next.log) && first > last;
        if follows {
            self.revisions.push((first - last, span));
            (self.keys.high, self.newest) = (next.keys.high.clone(), self.newest.max(next.newest));
        }
        follows
    }
}

/// In key order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvages(Vec<Salvaged>);

impl Salvages {
    /// Lists as many of these adoptions as fit. It prefers those that were written last, since it is their records that a lost
    /// write is likeliest to have replaced.
    pub fn of(mut adoptions: Vec<Salvaged>) -> Salvages {
        adoptions.sort_by_key(|adoption| Reverse(adoption.newest));
        adoptions.truncate(MAX_BYTES / 2);
        loop {
            let mut list = adoptions.clone();
            list.sort_by(|left, right| left.keys.low.cmp(&right.keys.low));
            list.dedup_by(|next, run| run.keys.high.is(&next.keys.low) && run.absorb(next));
            if codec::encoded_len(&list) <= MAX_BYTES {
                return Salvages(list);
            }
            adoptions.truncate(adoptions.len() * 7 / 8);
        }
    }

    pub fn overlapping(&self, keys: &Fences) -> impl Iterator<Item = &Salvaged> {
        self.0.iter().filter(|salvaged| salvaged.keys.overlaps(keys))
    }
}

impl Roster {
    /// Returns what the last run of a recovery has salvaged.
    pub fn salvages(&self) -> &Salvages {
        &self.ext.salvages
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::identity::findings::{Finding, note};
    use crate::roster::{Applicant, RunId};
    use crate::{ClusterId, Start};

    /// Returns the first revision of an adoption. One is made every 10 ms.
    fn first_of(number: u64) -> u64 {
        (1 << 60) + number * 10_000_000
    }

    fn adoption(number: u64) -> Salvaged {
        let keys = Fences::new(&number.to_be_bytes(), Some(&(number + 1).to_be_bytes()));
        let given = Revision(first_of(number))..=Revision(first_of(number) + 3);
        Salvaged::new(keys, (GroupId(1), Prefix::default()), Revision(number), given)
    }

    fn is_listed(number: u64, revision: u64, salvages: &Salvages) -> bool {
        salvages.overlapping(&adoption(number).keys).any(|salvaged| salvaged.gave(Revision(revision)))
    }

    #[test]
    fn a_write_between_two_adoptions_does_not_count_as_salvaged() {
        let salvages = Salvages::of((0..3_000).map(adoption).collect());
        for number in [0, 1, 1_500, 2_999] {
            let around = first_of(number) - 5..first_of(number) + 9;
            let listed = around.filter(|&revision| is_listed(number, revision, &salvages));
            assert!(listed.eq(first_of(number)..=first_of(number) + 3));
        }
    }

    #[test]
    fn of_too_many_adoptions_those_that_were_written_last_are_listed() {
        let salvages = Salvages::of((0..20_000).map(adoption).collect());
        assert!(codec::encoded_len(&salvages) <= MAX_BYTES);
        assert_eq!([0, 19_999].map(|number| is_listed(number, first_of(number), &salvages)), [false, true]);
    }

    #[test]
    fn what_was_salvaged_counts_only_until_the_next_run_of_a_recovery() {
        let founder = Applicant { address: "m1".to_owned().into(), zone: String::new(), start: Start(0) };
        let mut roster = Roster::found(ClusterId(1), Default::default(), &[founder]);
        let is_listed_after_note = |roster: &mut Roster| {
            note(roster, RunId(1), Finding::Salvaged(Salvages::of(vec![adoption(7)])));
            is_listed(7, first_of(7), roster.salvages())
        };
        roster.open_recovery(RunId(1));
        assert!(is_listed_after_note(&mut roster));
        roster.open_recovery(RunId(2));
        assert!(!is_listed_after_note(&mut roster));
    }
}
