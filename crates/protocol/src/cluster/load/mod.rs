//! How busy and how full the groups are, as far as gossip has told this machine.
//!
//! A machine keeps a bounded sample of the freshest reports, so what it pays does not grow with the cluster.
//! The groups that have right edges are few, and show how fast disks fill, so their reports are passed on and
//! kept before the others. Of the rest, a sample is enough to give the mean fullness and some idle groups to choose from.

mod allowance;
mod budget;
pub(crate) mod cadence;
mod fullness;
pub(crate) mod gauge;
pub(crate) mod offload;
pub mod phases;
pub(crate) mod planner;
pub(crate) mod session_memory;
pub(crate) mod utilization;

use std::collections::BTreeMap;

use rightlink_tree::GroupId;
use rightlink_wire::Stamp;

pub use self::allowance::Allowance;
pub use self::budget::Budget;
pub use self::fullness::Fullness;
pub use self::gauge::LoadMeter;
use crate::MachineId;
use crate::message::load::Load;

/// A report older than this, in milliseconds, is of a group that may have lost its leader.
const REPORT_LIFE: u64 = 5_000;
/// One message passes on so many reports: of the busiest groups with edges, of others with edges, and of any.
const BUSIEST_PER_GOSSIP: usize = 12;
const ACTIVE_PER_GOSSIP: usize = 8;
const REPORTS_PER_GOSSIP: usize = 32;
/// So many reports are kept of the busiest groups with edges, and so many of the freshest besides.
const BUSIEST_KEPT: usize = 64;
const REPORTS_KEPT: usize = 128;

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
        let expired = now.0.checked_sub(REPORT_LIFE);
        let busiest: Vec<GroupId> = self.active().iter().take(BUSIEST_KEPT).map(|load| load.group).collect();
        self.by_group.retain(|group, load| {
            let stamp = Some(load.stamp.0);
            load.leader == me || (stamp > expired && (stamp > crowded_out || busiest.contains(group)))
        });
    }

    /// Returns the groups that have edges, the busiest first.
    fn active(&self) -> Vec<Load> {
        let mut active: Vec<Load> = self.iter().filter(|load| load.has_edges).collect();
        active.sort_by(|a, b| b.rate.total_cmp(&a.rate));
        active
    }

    /// Returns the share of the groups at whose leaders work queues, leaving out those that `except` leads.
    fn congested_share(&self, except: MachineId) -> f32 {
        let others = || self.iter().filter(|load| load.leader != except);
        others().filter(|load| load.burden.is_congested).count() as f32 / others().count().max(1) as f32
    }

    pub fn get(&self, group: GroupId) -> Option<Load> {
        self.by_group.get(&group).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = Load> + Clone {
        self.by_group.values().copied()
    }

    /// The requests a second to all the groups that `machine` leads.
    pub fn rate_of(&self, machine: MachineId) -> f32 {
        self.iter().filter(|load| load.leader == machine).map(|load| load.rate).sum()
    }

    /// The reports to pass on: this machine's own, and some of the others.
    pub fn sample(&self, me: MachineId, rng: &mut fastrand::Rng) -> Vec<Load> {
        let mut sample = self.active();
        sample.retain(|load| load.leader != me);
        let less_busy = sample.split_off(BUSIEST_PER_GOSSIP.min(sample.len()));
        sample.extend(rng.choose_multiple(less_busy, ACTIVE_PER_GOSSIP));
        let idle = self.iter().filter(|load| load.leader != me && !load.has_edges);
        sample.extend(rng.choose_multiple(idle, REPORTS_PER_GOSSIP - sample.len()));
        sample.extend(self.iter().filter(|load| load.leader == me));
        sample
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use crate::message::load::MachineLoad;
    use crate::roster::{Applicant, Roster, Settings};
    use crate::{ClusterId, Start};

    pub const HOSTS: usize = 40;

    /// Returns the roster of a new cluster whose machines are dealt to forty hosts, and the hosts to three zones.
    pub fn roster(machines: usize) -> Roster {
        roster_of_shards(machines, 1)
    }

    pub fn roster_of_shards(nodes: usize, shards: usize) -> Roster {
        let applicant = |number: usize| Applicant {
            address: format!("host-{}:{number}", number % HOSTS).into(),
            zone: format!("zone-{}", number % HOSTS % 3),
            start: Start(number as u64),
        };
        let applicants: Vec<_> =
            (0..nodes * shards).map(|number| applicant(number % nodes).shard(number / nodes)).collect();
        Roster::found(ClusterId(1), Settings::default(), &applicants)
    }

    /// A group that is the only one which its machine leads.
    pub fn load(number: u32, rate: f32, fullness: f32) -> Load {
        let (group, leader) = (GroupId(number), MachineId(number));
        let burden = MachineLoad { rate, ..MachineLoad::default() };
        let (has_edges, is_open, is_sound, takes_edges, stamp) =
            (false, true, true, true, Stamp(number.into()));
        Load {
            group,
            leader,
            rate,
            old_reads: 0.0,
            trickle: 0.0,
            is_quiet: false,
            has_edges,
            burden,
            bytes: 0.0,
            metadata_bytes: 0.0,
            fullness,
            fullest: fullness,
            is_open,
            is_sound,
            takes_edges,
            stamp,
            ext: Default::default(),
        }
    }

    #[test]
    fn two_thousand_groups_cost_no_more_than_a_sample() {
        let (mut loads, me) = (Loads::default(), MachineId(1));
        (1..=2000).for_each(|number| loads.hear(load(number, 1.0, 1.0)));
        loads.expire(me, Stamp(2000));
        let kept: Vec<u32> = loads.iter().map(|load| load.group.0).collect();
        assert_eq!(kept, [1].into_iter().chain(2001 - REPORTS_KEPT as u32..=2000).collect::<Vec<_>>());
        assert_eq!(loads.sample(me, &mut fastrand::Rng::with_seed(1)).len(), REPORTS_PER_GOSSIP + 1);
    }

    #[test]
    fn a_group_with_edges_is_kept_and_passed_on_among_fresher_reports() {
        let (mut loads, me) = (Loads::default(), MachineId(1));
        (1..=2000).for_each(|number| loads.hear(Load { has_edges: number == 7, ..load(number, 1.0, 1.0) }));
        loads.expire(me, Stamp(2000));
        assert!(loads.sample(me, &mut fastrand::Rng::with_seed(1)).iter().any(|load| load.has_edges));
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
