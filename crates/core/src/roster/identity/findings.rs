//! What the runs of a recovery have found out. The roster keeps it, since the command that learnt it
//! may be interrupted, and its terminal may be lost.

use std::collections::BTreeMap;

use rightlink_tree::{Fences, GroupId, Version};
use serde::{Deserialize, Serialize};

use crate::MachineId;
use crate::admin::{MachineStatus, Position, ReplicaStatus};
use crate::base::codec;
use crate::roster::{Roster, RunId, Salvages};

/// Bounds one list of ranges, since every amendment of the roster carries it. It holds some 300 with usual keys.
const MAX_RANGES_BYTES: usize = 16 << 10;

/// One thing that a run has found out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    Survivors(Survivors),
    /// The keys of the lost groups, which may have lost writes.
    AtRisk(Ranges),
    /// The leaves that the run could not read, whether it left them without an owner or gave them up.
    Unreadable(Ranges),
    /// The keys for which the run found no leaf, and is about to make empty ones of this version.
    Unfound(Version, Ranges),
    /// Only the release `49cb1986` sends this.
    Salvaged(Salvages),
}

/// The machines on which replicas of the lost groups were found, and how far the log of each replica went.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survivors(BTreeMap<MachineId, BTreeMap<GroupId, Position>>);

impl Survivors {
    /// The replicas that these machines have of the groups that are lost.
    pub fn among<'a>(
        machines: impl IntoIterator<Item = &'a MachineStatus>,
        is_lost: impl Fn(GroupId) -> bool,
    ) -> Survivors {
        let mut survivors = Survivors::default();
        for status in machines {
            for replica in
                status.replicas.iter().filter(|replica| is_lost(replica.group) && replica.may_hold_nodes())
            {
                survivors.0.entry(status.machine).or_default().insert(replica.group, replica.last_logged);
            }
        }
        survivors
    }

    /// Adds what another look has found. The newest log that a machine was ever seen to have counts.
    pub(crate) fn merge(&mut self, other: Survivors) {
        for (machine, replicas) in other.0 {
            for (group, last_logged) in replicas {
                let known = self.0.entry(machine).or_default().entry(group).or_default();
                *known = last_logged.max(*known);
            }
        }
    }

    /// The survivors whose disks are away: those that do not answer, and those that hold less than they did, as a
    /// machine does whose volume is not mounted.
    pub fn away<'a>(&self, status_of: impl Fn(MachineId) -> Option<&'a MachineStatus>) -> Vec<MachineId> {
        let holds = |status: &MachineStatus, (&group, &seen): (&GroupId, &Position)| {
            let is_as_seen = |replica: &ReplicaStatus| replica.group == group && replica.last_logged >= seen;
            status.replicas.iter().any(is_as_seen)
        };
        let is_away = |(machine, replicas): &(&MachineId, &BTreeMap<_, _>)| {
            status_of(**machine).is_none_or(|status| !replicas.iter().all(|replica| holds(status, replica)))
        };
        self.0.iter().filter(is_away).map(|(&machine, _)| machine).collect()
    }
}

/// Ascending ranges of keys, few enough for the roster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranges {
    pub list: Vec<Fences>,
    /// There were too many, so neighbours were joined together with the keys between them.
    pub is_widened: bool,
}

impl Ranges {
    /// Covers all of `list`, which must ascend.
    pub fn covering(mut list: Vec<Fences>) -> Ranges {
        let count = list.len();
        while list.len() > 1 && codec::encoded_len(&list) > MAX_RANGES_BYTES {
            let join = |pair: &[Fences]| Fences {
                low: pair[0].low.clone(),
                high: pair[pair.len() - 1].high.clone(),
            };
            list = list.chunks(2).map(join).collect();
        }
        Ranges { is_widened: list.len() < count, list }
    }

    pub fn encloses(&self, keys: &Fences) -> bool {
        self.list.iter().any(|range| range.encloses(keys))
    }
}

/// Records a finding, unless a later run has taken over.
pub fn note(roster: &mut Roster, run: RunId, finding: Finding) {
    match (finding, roster.recoveries.open.as_mut().filter(|recovery| recovery.run == run)) {
        // This counts even then, since the run can go on making leaves until the later one has fenced its successor.
        (Finding::Unfound(version, ranges), _) => roster.recoveries.remains.note_unfound(version, ranges),
        (_, None) => {}
        (Finding::Salvaged(salvages), Some(_)) => roster.ext.salvages = salvages,
        (Finding::Survivors(survivors), Some(recovery)) => recovery.survivors.merge(survivors),
        (Finding::AtRisk(ranges), Some(recovery)) => recovery.at_risk = ranges,
        (Finding::Unreadable(ranges), Some(recovery)) => recovery.unreadable = ranges,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn too_many_ranges_are_widened_and_none_is_left_out() {
        let range =
            |number: u32| Fences::new(&(2 * number).to_be_bytes(), Some(&(2 * number + 1).to_be_bytes()));
        let all: Vec<_> = (0..10_001).map(range).collect();
        let (few, many) = (Ranges::covering(all[..100].into()), Ranges::covering(all.clone()));
        assert!(!few.is_widened && few.list == all[..100]);
        assert!(many.is_widened && codec::encoded_len(&many.list) <= MAX_RANGES_BYTES);
        assert!(all.iter().all(|range| many.encloses(range)));
    }
}
