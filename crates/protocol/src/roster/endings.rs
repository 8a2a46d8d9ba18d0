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

/// The latest endings, oldest first, each with the edition that added it. Each run of a recovery may add one for a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Endings(VecDeque<(u64, GroupId, Ending)>);

/// What an amendment carries of the endings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct NewEndings {
    added: Endings,
    total: usize,
}

impl Endings {
    pub fn since(&self, edition: u64) -> NewEndings {
        let added = self.0.iter().filter(|(added_by, ..)| *added_by > edition).cloned().collect();
        NewEndings { added: Endings(added), total: self.0.len() }
    }

    /// Brings the endings of this edition up to date.
    pub fn amend(&mut self, edition: u64, NewEndings { added, total }: NewEndings) {
        self.0.extend(added.0.into_iter().filter(|(added_by, ..)| *added_by > edition));
        self.keep_latest(total);
    }

    fn keep_latest(&mut self, count: usize) {
        self.0.drain(..self.0.len().saturating_sub(count));
    }

    fn of(&self, group: GroupId) -> impl Iterator<Item = &Ending> {
        self.0.iter().filter(move |(_, of, _)| *of == group).map(|(.., ending)| ending)
    }
}

impl Roster {
    pub(crate) fn note_ending(&mut self, group: GroupId, ending: Ending) {
        if self.endings.of(group).all(|known| *known != ending) {
            self.endings.0.push_back((self.edition + 1, group, ending));
            self.endings.keep_latest(GROUPS_LED_BY_EACH * self.machines.len() + SPARE_ENDINGS);
        }
    }

    /// Whether the records of a removed group are known to have been taken only from logs that had these entries.
    pub(crate) fn accounts_for(&self, group: GroupId, committed: Prefix) -> bool {
        let mut endings = self.endings.of(group).peekable();
        endings.peek().is_some() && endings.all(|ending| ending.covers(committed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::Applicant;
    use crate::{ClusterId, Start};

    #[test]
    fn the_oldest_endings_are_forgotten_alike_by_rosters_that_are_amended() {
        let founder = Applicant { address: "m1".to_owned().into(), zone: String::new(), start: Start(0) };
        let mut roster = Roster::found(ClusterId(1), Default::default(), &[founder]);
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
