//! Incarnations, as they are sent and stored.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::base::ids::{MachineId, Start};

/// One process's claim to act as its machine in a group. A later claim compares higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub(crate) number: u64,
    /// The process that made the claim. It breaks a tie between two that chose the same number.
    pub(crate) start: Start,
}

/// The right to act as a machine in a group. The default is a founder's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// The last replacement. It is compared first.
    pub(crate) replacement: Option<Claim>,
    /// The last renewal since then.
    pub(crate) renewal: Option<Claim>,
}

impl Incarnation {
    pub(crate) fn latest_claim(&self) -> Option<Claim> {
        self.renewal.or(self.replacement)
    }
}

/// The highest incarnation known of each machine that has been in a group. A founder is absent until it claims one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncarnationMap(pub(crate) BTreeMap<MachineId, Incarnation>);

impl IncarnationMap {
    /// Takes the higher incarnation of each machine, and returns the machines for which that was the other map's.
    pub fn merge(&mut self, other: &IncarnationMap) -> Vec<MachineId> {
        let mut raised = Vec::new();
        for (&machine, &incarnation) in &other.0 {
            if self.0.get(&machine).is_none_or(|known| *known < incarnation) {
                self.0.insert(machine, incarnation);
                raised.push(machine);
            }
        }
        raised
    }

    /// Whether any of these processes claimed one of the incarnations.
    pub fn has_claim_by(&self, starts: &[Start]) -> bool {
        self.latest_claims().any(|claim| starts.contains(&claim.start))
    }

    /// Forgets the machines that fail the test.
    pub fn retain(&mut self, keeps: impl Fn(MachineId) -> bool) {
        self.0.retain(|&machine, _| keeps(machine));
    }

    pub(crate) fn latest_claims(&self) -> impl Iterator<Item = Claim> {
        self.0.values().filter_map(Incarnation::latest_claim)
    }

    pub(crate) fn of(&self, machine: MachineId) -> Incarnation {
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
