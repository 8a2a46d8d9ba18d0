//! Leaves that no replica can read, and the command that gives them up.
//!
//! That command destroys records, and it may be run late or twice: after a disk has begun to read again, or after a
//! backup has been restored. So it carries what `status` saw, and goes ahead only if a new census still shows that.

use std::cmp::Reverse;

use rightlink_protocol::MachineId;
use rightlink_tree::{Fences, GroupId};

use super::addresses;
use crate::{Anomaly, Census};

/// A run of leaves whose pages are damaged on every replica that answers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostLeaves {
    pub keys: Fences,
    /// Their group, if it has let go of them. An ordinary delete then cannot reach them.
    pub in_handoff: Option<GroupId>,
    /// The members whose own disks are away, and may hold a sound copy: those that do not answer, and those that run
    /// on an empty or an old disk. The group cannot replace them first, since no snapshot can be sent without the leaves.
    pub without: Vec<MachineId>,
}

/// The replicas that answer, of a group that has lost leaves.
#[derive(Clone, Debug)]
pub struct Copies {
    pub group: GroupId,
    /// Those that have the leaves, each with a damaged page.
    pub holders: Vec<MachineId>,
    /// Those that may hold an older copy, the newest first. They need a snapshot, which would erase that copy.
    pub laggards: Vec<MachineId>,
}

impl LostLeaves {
    /// The first such run of each group that has one.
    pub(super) fn all(census: &Census) -> impl Iterator<Item = LostLeaves> {
        let groups = census.groups();
        census.anomalies().iter().filter_map(move |anomaly| {
            let Anomaly::Unreadable { group, keys } = anomaly.clone() else { return None };
            let home = groups.iter().find(|candidate| candidate.id == group)?;
            let leader = home.leading_replica()?;
            let is_away = |&member: &MachineId| {
                !census.is_up(member)
                    || home
                        .replicas
                        .iter()
                        .any(|&(machine, replica)| machine == member && replica.is_forgetful)
            };
            let without = leader.voters.iter().chain(&leader.learners).copied().filter(is_away).collect();
            let in_handoff = leader.unreadable.as_ref()?.is_leaving.then_some(group);
            Some(LostLeaves { keys, in_handoff, without })
        })
    }

    /// Whether this census still shows all these leaves as lost, with no further disk away.
    pub fn are_still_lost(&self, census: &Census) -> bool {
        LostLeaves::all(census).any(|now| {
            now.keys.encloses(&self.keys)
                && now.in_handoff == self.in_handoff
                && now.without.iter().all(|machine| self.without.contains(machine))
        })
    }

    /// Returns the replicas from which the rest of the leaves can be read, if the census shows them as lost.
    pub fn copies(&self, census: &Census) -> Option<Copies> {
        let id = census.anomalies().iter().find_map(|anomaly| match anomaly {
            Anomaly::Unreadable { group, keys } if keys.encloses(&self.keys) => Some(*group),
            _ => None,
        })?;
        let group = census.groups().into_iter().find(|group| group.id == id)?;
        let current = &group.leading_replica()?.unreadable.as_ref()?.holders;
        let mut laggards = group.replicas;
        let holders =
            laggards.iter().map(|&(machine, _)| machine).filter(|id| current.contains(id)).collect();
        laggards.retain(|(machine, replica)| !current.contains(machine) && replica.may_hold_nodes());
        laggards.sort_by_key(|(_, replica)| Reverse(replica.applied));
        Some(Copies {
            group: id,
            holders,
            laggards: laggards.into_iter().map(|(machine, _)| machine).collect(),
        })
    }

    /// The advice to give them up, which ends with its command.
    pub(super) fn describe(&self, census: &Census) -> String {
        let condition = if self.without.is_empty() {
            "If none of those disks can be made to read again".into()
        } else {
            format!(
                "A sound copy may be on the disk that {} had. Bring that back first. Only if it will never return, and \
                 none of the others can be made to read again",
                addresses(census, self.without.iter().copied())
            )
        };
        let without: String =
            self.without.iter().map(|&machine| format!(" --without {}", census.address(machine))).collect();
        let laggards =
            self.copies(census).map(|copies| copies.laggards).filter(|laggards| !laggards.is_empty());
        let kept = laggards.map_or(String::new(), |laggards| {
            format!(" (the command asks what to do with the older copy on {})", addresses(census, laggards))
        });
        format!(
            "{condition}, give up these records{kept}, and then bring back what a backup has of them with restore --merge and \
             the same --hex, --from and --to: \
             `rightlink delete --hex{} --unreadable{without}{} --yes --cluster {} --cluster-id {}`",
            range_arguments(&self.keys),
            self.in_handoff.map_or(String::new(), |group| format!(" --in-handoff {group}")),
            census.any_address(),
            census.roster.cluster,
        )
    }
}

/// `--from` and `--to` in hexadecimal, which no shell can take amiss, each after a space. An open end needs none.
fn range_arguments(keys: &Fences) -> String {
    let hex = |key: &[u8]| key.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    let from = (!keys.low.is_empty()).then(|| format!(" --from {}", hex(&keys.low)));
    let to = keys.high.key().map(|high| format!(" --to {}", hex(high)));
    from.into_iter().chain(to).collect()
}
