//! Incarnations, as they are sent and stored.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::base::ids::{MachineId, Start, Term};
use crate::base::planted::planted;

/// Stands for the claimant of a number that two processes have claimed. It outranks both, so both are fenced.
const NOBODY: Start = Start(u64::MAX);

/// One process's claim to act as its machine in a group. A later claim compares higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    pub number: u64,
    /// The process that made the claim, or [`NOBODY`].
    pub start: Start,
}

/// The right to act as a machine in a group. The default is a founder's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// The last claim that needed every voter. It is compared first.
    pub replacement: Option<Claim>,
    /// A later claim that did not. Only older releases make these.
    pub renewal: Option<Claim>,
}

impl From<Claim> for Incarnation {
    fn from(claim: Claim) -> Incarnation {
        Incarnation { replacement: Some(claim), renewal: None }
    }
}

impl Incarnation {
    /// Returns the higher of the two, or one that nobody holds if they are rival claims of one number.
    fn merged(self, other: Incarnation) -> Incarnation {
        let higher = self.max(other);
        match self.replacement.zip(other.replacement) {
            Some((a, b)) if a.number == b.number && a.start != b.start && !planted!(EqualClaimWins) => {
                higher.max(Claim { start: NOBODY, ..a }.into())
            }
            _ => higher,
        }
    }

    pub fn latest_claim(&self) -> Option<Claim> {
        self.renewal.or(self.replacement)
    }
}

/// The highest incarnation known of each machine that has been in a group. A founder is absent until it claims one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncarnationMap(pub BTreeMap<MachineId, Incarnation>);

impl IncarnationMap {
    /// Merges the incarnations of each machine, and returns the machines whose incarnation has risen.
    pub fn merge(&mut self, other: &IncarnationMap) -> Vec<MachineId> {
        self.merge_by(other, Incarnation::merged)
    }

    /// Does the same by another rule. The roster's log takes the higher of two claims, as it did in format 7.
    pub(crate) fn merge_by(
        &mut self,
        other: &IncarnationMap,
        rule: fn(Incarnation, Incarnation) -> Incarnation,
    ) -> Vec<MachineId> {
        let mut raised = Vec::new();
        for (&machine, &theirs) in &other.0 {
            let merged = rule(self.of(machine), theirs);
            if self.0.insert(machine, merged) != Some(merged) {
                raised.push(machine);
            }
        }
        raised
    }

    /// Whether any of these processes claimed one of the incarnations.
    pub fn has_claim_by(&self, starts: &[Start]) -> bool {
        self.latest_claims().any(|claim| starts.contains(&claim.start))
    }

    /// Returns a map of the machine's incarnation alone, if the process `start` claimed it.
    pub fn claim_by(&self, machine: MachineId, start: Start) -> Option<IncarnationMap> {
        let incarnation = self.of(machine);
        (incarnation.latest_claim()?.start == start).then(|| IncarnationMap([(machine, incarnation)].into()))
    }

    /// Forgets the machines that fail the test.
    pub fn retain(&mut self, keeps: impl Fn(MachineId) -> bool) {
        self.0.retain(|&machine, _| keeps(machine));
    }

    pub(crate) fn latest_claims(&self) -> impl Iterator<Item = Claim> {
        self.0.values().filter_map(Incarnation::latest_claim)
    }

    pub fn of(&self, machine: MachineId) -> Incarnation {
        self.0.get(&machine).copied().unwrap_or_default()
    }

    /// Starts are random and the same on every release, so they serve as the keys of the hash.
    pub fn digest(&self) -> IncarnationDigest {
        let hashes = self.latest_claims().map(|claim| claim.number.wrapping_mul(claim.start.0 | 1));
        IncarnationDigest(hashes.fold(0, u64::wrapping_add))
    }
}

/// Stands for an [`IncarnationMap`] in messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncarnationDigest(pub(crate) u64);

impl IncarnationDigest {
    /// Returns a digest that also changes with each [leap](Term::after_leap) of the group's `term`.
    pub fn with_leaps_of(self, term: Term) -> IncarnationDigest {
        IncarnationDigest(self.0.wrapping_add(term.leaps()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim(number: u64, start: u64) -> Incarnation {
        Claim { number, start: Start(start) }.into()
    }

    fn renewed(incarnation: Incarnation) -> Incarnation {
        Incarnation { renewal: Some(Claim { number: 900, start: Start(5) }), ..incarnation }
    }

    #[test]
    fn two_claims_of_one_number_fence_each_other_and_yield_to_the_next() {
        let tie = claim(1, 7).merged(claim(1, 8));
        assert!(tie > claim(1, 7) && tie > claim(1, 8));
        assert_eq!(tie.merged(claim(2, 3)), claim(2, 3));
    }

    #[test]
    fn a_renewal_of_an_older_release_ranks_between_its_claim_and_the_next() {
        assert_eq!(claim(1, 7).merged(renewed(claim(1, 7))), renewed(claim(1, 7)));
        assert_eq!(claim(2, 3).merged(renewed(claim(1, 7))), claim(2, 3));
    }

    #[test]
    fn the_order_of_merges_does_not_matter() {
        let claims = [Incarnation::default(), claim(1, 7), claim(1, 8), claim(1, NOBODY.0), claim(2, 3)];
        let all = || claims.into_iter().chain(claims.map(renewed));
        for (a, b) in all().flat_map(|a| all().map(move |b| (a, b))) {
            assert_eq!((a.merged(a), a.merged(b)), (a, b.merged(a)));
            assert!(all().all(|c| a.merged(b).merged(c) == a.merged(b.merged(c))));
        }
    }
}
