//! How busy and how full the groups are, as far as gossip has told this machine.
//!
//! A machine keeps a bounded sample of the freshest reports, so what it pays does not grow with the cluster.
//! Every rule for moving compares two groups, or one with the mean of the sample, so a sample is enough.

mod bid;
mod gauge;

use std::collections::BTreeMap;

use rightlink_tree::GroupId;
use rightlink_wire::Stamp;
use serde::{Deserialize, Serialize};

pub use self::bid::{Bid, Reason, Scale, is_clear_gain};
pub use self::gauge::{Burden, Gauge};
use crate::MachineId;

/// A report older than this, in milliseconds, is of a group that may have lost its leader.
const REPORT_LIFE: u64 = 5_000;
const REPORTS_A_GOSSIP: usize = 24;
const REPORTS_KEPT: usize = 128;

/// What a group's leader reports.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Load {
    pub group: GroupId,
    pub leader: MachineId,
    /// Requests a second.
    pub rate: f32,
    /// Of the leader's machine.
    pub burden: Burden,
    /// The bytes on a member's disk, of all its groups, as a mean over the members.
    pub fullness: f32,
    /// Whether it would take nodes from another group.
    pub is_open: bool,
    pub stamp: Stamp,
}

#[derive(Default)]
pub struct Loads {
    by_group: BTreeMap<GroupId, Load>,
}

impl Loads {
    /// A report that is no newer is ignored, since the known one may allow for moves that were made since.
    pub fn hear(&mut self, load: Load) {
        let known = self.by_group.entry(load.group).or_insert(load);
        if load.stamp > known.stamp {
            *known = load;
        }
    }

    pub fn put(&mut self, load: Load) {
        self.by_group.insert(load.group, load);
    }

    pub fn forget(&mut self, group: GroupId) {
        self.by_group.remove(&group);
    }

    /// Allows for a move before any report shows it. All the groups on the leader's machine feel it.
    pub fn shift(&mut self, group: GroupId, rate: f32, bytes: f32) {
        let Some(shifted) = self.get(group).map(|load| load.shifted(rate, bytes)) else { return };
        for load in self.by_group.values_mut().filter(|load| load.leader == shifted.leader) {
            load.burden.rate = shifted.burden.rate;
        }
        self.put(shifted);
    }

    /// Drops old reports, and the oldest of too many. Those of `me` are kept up to date, and stay.
    pub fn expire(&mut self, me: MachineId, now: Stamp) {
        let mut stamps: Vec<u64> = self.iter().map(|load| load.stamp.0).collect();
        let crowded_out =
            stamps.len().checked_sub(REPORTS_KEPT + 1).map(|at| *stamps.select_nth_unstable(at).1);
        let expired = crowded_out.max(now.0.checked_sub(REPORT_LIFE));
        self.by_group.retain(|_, load| load.leader == me || Some(load.stamp.0) > expired);
    }

    pub fn get(&self, group: GroupId) -> Option<Load> {
        self.by_group.get(&group).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = Load> {
        self.by_group.values().copied()
    }

    /// The requests a second to all the groups that `machine` leads.
    pub fn rate_of(&self, machine: MachineId) -> f32 {
        self.iter().filter(|load| load.leader == machine).map(|load| load.rate).sum()
    }

    pub fn mean(&self, of: impl Fn(Load) -> f32) -> f32 {
        self.iter().map(of).sum::<f32>() / self.by_group.len().max(1) as f32
    }

    /// The reports to pass on: this machine's own, and some of the others.
    pub fn sample(&self, me: MachineId, rng: &mut fastrand::Rng) -> Vec<Load> {
        let mut sample = rng.choose_multiple(self.iter().filter(|load| load.leader != me), REPORTS_A_GOSSIP);
        sample.extend(self.iter().filter(|load| load.leader == me));
        sample
    }
}

impl Load {
    /// As it would be with so many more requests a second and bytes, or fewer.
    pub fn shifted(mut self, rate: f32, bytes: f32) -> Load {
        self.rate = (self.rate + rate).max(0.0);
        self.burden.rate = (self.burden.rate + rate).max(0.0);
        self.fullness = (self.fullness + bytes).max(0.0);
        self
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// A group that is the only one which its machine leads.
    pub fn load(number: u32, rate: f32, fullness: f32) -> Load {
        let (group, leader) = (GroupId(number), MachineId(number));
        let burden = Burden { rate, ..Burden::default() };
        Load { group, leader, rate, burden, fullness, is_open: true, stamp: Stamp(number.into()) }
    }

    #[test]
    fn two_thousand_groups_cost_no_more_than_a_sample() {
        let (mut loads, me) = (Loads::default(), MachineId(1));
        (1..=2000).for_each(|number| loads.hear(load(number, 1.0, 1.0)));
        loads.expire(me, Stamp(2000));
        let kept: Vec<u32> = loads.iter().map(|load| load.group.0).collect();
        assert_eq!(kept, [1].into_iter().chain(2001 - REPORTS_KEPT as u32..=2000).collect::<Vec<_>>());
        assert_eq!(loads.sample(me, &mut fastrand::Rng::with_seed(1)).len(), REPORTS_A_GOSSIP + 1);
    }

    #[test]
    fn a_repeated_report_does_not_undo_what_was_promised_since() {
        let mut loads = Loads::default();
        loads.hear(load(2, 100.0, 0.0));
        loads.shift(GroupId(2), 50.0, 0.0);
        loads.hear(load(2, 100.0, 0.0));
        assert_eq!(loads.rate_of(MachineId(2)), 150.0);
    }
}
