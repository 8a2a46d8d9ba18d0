//! Telling whether a group may have gone back between two of its states, so that a [merge](crate::recovery::merge) cannot order them.
//!
//! A group loses committed writes only if a majority of its disks go back together. No mark then speaks for those, so each either
//! claims a new incarnation or is vouched for, which makes the term leap. A leader therefore logs its members whenever one of the
//! two has happened, ahead of any write. Unless enough of them have run on, the group begins a new [`Lineage`].
//!
//! A lineage is later than the one before it, and goes by the time of day so that it is later than a lost history's too. The receiver of
//! a handoff takes the later of two. So two states of a key that have one lineage are on one line of history.

use rightlink_wire::Lineage;
use serde::{Deserialize, Serialize};

use crate::base::identity::incarnation::{IncarnationDigest, IncarnationMap};
use crate::{MachineId, Term};

/// A group's lineage, and its members as they were last logged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descent {
    lineage: Lineage,
    incarnations: IncarnationMap,
    term: Term,
}

/// What a leader knows of its group's members. It needs format 10.
#[derive(Debug, Serialize, Deserialize)]
pub struct Members {
    pub incarnations: IncarnationMap,
    pub term: Term,
    /// Each voter, and whether its disk is known to be proven.
    pub voters: Vec<(MachineId, bool)>,
    /// The group takes this if it may have gone back.
    pub next: Lineage,
}

impl Default for Descent {
    fn default() -> Descent {
        Descent { lineage: Lineage::FIRST, incarnations: IncarnationMap::default(), term: Term::default() }
    }
}

impl Descent {
    pub fn lineage(&self) -> Lineage {
        self.lineage
    }

    /// Returns what changes whenever the members must be logged again.
    pub fn digest(&self) -> IncarnationDigest {
        self.incarnations.digest().with_leaps_of(self.term)
    }

    /// Notes that keys of this lineage have arrived.
    pub fn take_over(&mut self, arrived: Lineage) {
        self.lineage = self.lineage.max(arrived);
    }

    /// Notes that a halted replica has been given leaves that its log did not make.
    pub fn forget(&mut self) {
        self.lineage = Lineage::UNKNOWN;
    }

    pub fn apply(&mut self, Members { incarnations, term, voters, next }: Members) {
        let has_claimed = |voter| incarnations.of(voter) != self.incarnations.of(voter);
        // A disk that is unproven may have gone back, and have yet to claim.
        let suspects = voters.iter().filter(|&&(voter, is_proven)| !is_proven || has_claimed(voter));
        let may_have_gone_back = term.has_leapt_since(self.term)
            || (suspects.count() > voters.len() / 2 && voters.iter().any(|&(voter, _)| has_claimed(voter)));
        let next = next.max(Lineage(self.lineage.0.saturating_add(1)));
        *self = Descent { lineage: if may_have_gone_back { next } else { self.lineage }, incarnations, term };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Start;
    use crate::base::identity::incarnation::Claim;

    /// Returns whether a group of three begins a lineage once these voters have claimed, while those are unproven.
    fn breaks(descent: &mut Descent, claimants: &[u16], unproven: &[u16], term: Term) -> bool {
        let (before, mut incarnations) = (descent.lineage, descent.incarnations.clone());
        for machine in claimants.iter().map(|&number| MachineId(number.into())) {
            let number = incarnations.of(machine).latest_claim().map_or(1, |claim| claim.number + 1);
            incarnations.0.insert(machine, Claim { number, start: Start(7) }.into());
        }
        let voters =
            (1..=3).map(|number: u16| (MachineId(number.into()), !unproven.contains(&number))).collect();
        // The clock stands still.
        descent.apply(Members { incarnations, term, voters, next: Lineage(5) });
        assert!(descent.lineage >= before);
        descent.lineage > before
    }

    #[test]
    fn a_lineage_ends_just_when_a_majority_may_have_gone_back() {
        let (descent, term) = (&mut Descent::default(), Term(3));
        assert!((1..=3).all(|voter| !breaks(descent, &[voter], &[voter], term)), "they reboot in turn");
        assert!(!breaks(descent, &[4], &[2, 3], term), "a learner joins");
        assert!(breaks(descent, &[1, 2], &[], term));
        assert!(breaks(descent, &[1], &[2], term), "the second has yet to claim");
        assert!(breaks(descent, &[], &[], term.after_leap()));
        assert!(!breaks(descent, &[], &[3], term.after_leap()));
    }
}
