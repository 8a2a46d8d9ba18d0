//! Which recoveries a roster descends from.
//!
//! Two recoveries that reach no disk in common know nothing of each other. Each goes on from the same old roster, and
//! both may acknowledge writes. Their rosters are then *rivals*: neither may take the place of the other, however their
//! editions compare. An edition means something only within one lineage.
//!
//! A run is *recorded* with its first change to the roster, and *binds* the roster once it has founded a group that can
//! hold state. In between, every machine that it reached syncs the record. So a later run that reaches even one of
//! those machines descends from it, and a run that was abandoned early makes no rival.

use serde::{Deserialize, Serialize};

use crate::roster::{Roster, RunId};

/// The runs of recoveries that a roster has recorded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The oldest first.
    runs: Vec<RunId>,
    /// How many of them there were when the latest run to bind the roster did so.
    bound: usize,
}

impl Lineage {
    /// The latest run that binds the roster. Every envelope names its sender's.
    pub fn head(&self) -> Option<RunId> {
        self.binding().last().copied()
    }

    /// The runs up to the head, oldest first.
    pub fn binding(&self) -> &[RunId] {
        &self.runs[..self.bound]
    }

    pub(crate) fn record(&mut self, run: RunId) {
        if self.runs.last() != Some(&run) {
            self.runs.push(run);
        }
    }

    pub(crate) fn bind(&mut self) {
        self.bound = self.runs.len();
    }

    /// Whether this lineage has recorded every run that binds the other.
    pub(crate) fn descends_from(&self, other: &Lineage) -> bool {
        other.head().is_none_or(|head| self.runs.contains(&head))
    }
}

impl Roster {
    /// Whether the newer of this roster and another lacks a run that binds the older.
    pub fn is_rival_of(&self, edition: u64, lineage: &Lineage) -> bool {
        (self.edition >= edition && !self.lineage().descends_from(lineage))
            || (edition >= self.edition && !lineage.descends_from(self.lineage()))
    }

    /// Whether a machine whose lineage has this head means the same by every number as this roster does.
    pub(crate) fn shares_numbers_with(&self, head: Option<RunId>) -> bool {
        let Lineage { runs, bound } = self.lineage();
        // The mere claim of an era gives way to whichever roster is founded in it, so it must hold no group of any.
        let known = if self.is_claim() { &runs[..*bound] } else { runs };
        head.is_none_or(|head| known.iter().rev().any(|&run| run == head))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::roster::identity::loss;
    use crate::roster::{Applicant, FIRST_GROUP, Loss, Stage};
    use crate::{ClusterId, MachineId, Start};

    const FOUNDER: (MachineId, Start) = (MachineId(1), Start(0));

    fn original() -> Roster {
        let applicant =
            |n| Applicant { address: format!("m{n}").into(), zone: String::new(), start: Start(0) };
        Roster::found(ClusterId(1), Default::default(), &[1, 2, 3].map(applicant))
    }

    fn claim(roster: &Roster, run: u64) -> Roster {
        roster.begin_era(RunId(run)).unwrap()
    }

    fn refound(roster: &Roster, run: u64) -> Roster {
        claim(roster, run).found_home(FOUNDER)
    }

    fn are_rivals(one: &Roster, other: &Roster) -> bool {
        let verdict = one.is_rival_of(other.edition, other.lineage());
        assert_eq!(verdict, other.is_rival_of(one.edition, one.lineage()), "both sides must agree");
        verdict
    }

    #[test]
    fn recoveries_that_never_heard_of_each_other_are_rivals_however_often_each_side_recovers() {
        let (first, second) = (refound(&original(), 1), refound(&original(), 2));
        let first_again = refound(&first, 3);
        assert!(are_rivals(&first, &second) && are_rivals(&first_again, &second));
        assert!(are_rivals(&first_again, &refound(&second, 4)));
        assert!(!are_rivals(&first_again, &first) && !are_rivals(&first_again, &original()));
        assert!(!second.shares_numbers_with(first.lineage().head()));
    }

    #[test]
    fn recoveries_that_never_heard_of_each_other_number_their_groups_and_machines_apart() {
        let (first, second) = (refound(&original(), 1), refound(&original(), 2));
        assert!(first.home() != second.home() && first.next_machine != second.next_machine);
        assert!(!first.has_removed_group(second.home()) && !second.has_removed_group(first.home()));
    }

    #[test]
    fn an_era_retires_the_numbers_of_all_before_it_wherever_their_blocks_lie() {
        let high = refound(&original(), 4000);
        let low = refound(&high, 7);
        assert!(low.home() < high.home() && low.edition > high.edition);
        assert!(low.has_removed_group(high.next_group) && low.has_removed_machine(high.next_machine));
        assert!(low.spent_groups().contains(high.next_group) && !high.spent_groups().contains(low.home()));
        // The id of this run points to a block that has been used.
        let third = refound(&low, 4000 + 4294);
        assert!(![original(), high, low].iter().any(|earlier| earlier.knows_era_of(third.home())));
    }

    #[test]
    fn recoveries_that_happen_to_choose_the_same_block_are_rivals_all_the_same() {
        let (first, second) = (refound(&original(), 1), refound(&original(), 1 + 4294));
        assert!(first.home() == second.home() && are_rivals(&first, &second));
        assert!(!second.shares_numbers_with(first.lineage().head()));
    }

    #[test]
    fn an_abandoned_run_makes_no_rival() {
        let abandoned = claim(&original(), 1);
        assert!(!are_rivals(&abandoned, &refound(&original(), 2)));
        // Only the founder heard of the founding, but the others had all synced the claim.
        let founded = abandoned.found_home(FOUNDER);
        assert!(!are_rivals(&founded, &refound(&abandoned, 2)));
        assert!(!abandoned.shares_numbers_with(founded.lineage().head()));
    }

    #[test]
    fn a_recovery_that_kept_the_roster_has_rivals_once_its_successor_can_take_writes() {
        let (mut kept, refounded) = (original(), refound(&original(), 2));
        let loss = Loss {
            number: kept.recoveries().next(),
            run: RunId(1),
            groups: vec![FIRST_GROUP],
            survivors: Default::default(),
            absent: Vec::new(),
            full: BTreeSet::new(),
            founder: FOUNDER,
        };
        loss::begin(&mut kept, loss).unwrap();
        assert!(!are_rivals(&kept, &refounded));
        let (before, successor) = (kept.clone(), kept.recovery().unwrap().successors[0]);
        kept.groups.get_mut(&successor).unwrap().stage = Stage::Open;
        kept.publish(&before, Default::default());
        assert!(are_rivals(&kept, &refounded));
    }
}
