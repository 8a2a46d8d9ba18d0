//! How much each machine can hold, and how much each group takes. Both are reported from format 11 on.
//!
//! The planner gives no machine a replica that would not fit, and gives seats in proportion to the disks. Between
//! groups, data is balanced by [`Roster::scale_of`], which evens out what whole seats cannot.
//!
//! Every edition goes to every machine, so the figures are coarse, and are corrected only when they are well out.

use std::ops::{Add, Sub};

use rightlink_tree::GroupId;
use serde::{Deserialize, Serialize};

use super::{Roster, is_roster_group};
use crate::MachineId;

/// A capacity is corrected once it is out by this fraction, and a group's size is rounded up by at most as much.
const PRECISION: u64 = 16;
/// A small group's size is rounded up by about this fraction of the smallest machine's capacity.
const STEPS_IN_A_MACHINE: u64 = 128;
/// Disks that differ from the usual one by less than this factor count as equal to it.
pub const LIKE_DISKS: f64 = 1.25;

/// Bytes of a disk, and of a machine's limit on leaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    pub disk: u64,
    pub memory: u64,
}

/// What a machine tells the roster when its figures there are out of date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurements {
    /// What its replicas may take together.
    pub capacity: Size,
    /// What one replica takes at most, for some of the groups that it leads.
    pub groups: Vec<(GroupId, Size)>,
}

/// What follows from all machines' capacities.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacities {
    median_disk: u64,
    /// The precision of small groups' sizes. A group that has never reported its size is no larger.
    step: Size,
}

impl Size {
    fn combine(self, other: Size, each: impl Fn(u64, u64) -> u64) -> Size {
        Size { disk: each(self.disk, other.disk), memory: each(self.memory, other.memory) }
    }

    fn exceeds(self, other: Size) -> bool {
        self.disk > other.disk || self.memory > other.memory
    }

    fn is_near(self, truth: Size) -> bool {
        !self.combine(truth, u64::abs_diff).exceeds(truth.combine(truth, |bytes, _| bytes / PRECISION))
    }

    /// Returns each part as a percentage of that part of `whole`, rounded up.
    pub fn percent_of(self, whole: Size) -> Size {
        self.combine(whole, |part, whole| part.saturating_mul(100).div_ceil(whole.max(1)))
    }

    pub fn larger_part(self) -> u64 {
        self.disk.max(self.memory)
    }
}

impl Add for Size {
    type Output = Size;

    fn add(self, other: Size) -> Size {
        self.combine(other, u64::saturating_add)
    }
}

impl Sub for Size {
    type Output = Size;

    fn sub(self, other: Size) -> Size {
        self.combine(other, u64::saturating_sub)
    }
}

impl Roster {
    /// Returns what `machine` should report, given its capacity and the present sizes of the groups that it leads.
    pub fn news_of_sizes(
        &self,
        machine: MachineId,
        capacity: Size,
        led: impl Iterator<Item = (GroupId, Size)>,
    ) -> Option<Measurements> {
        let is_listed =
            self.machines.get(&machine)?.ext.capacity.is_some_and(|listed| listed.is_near(capacity));
        let correct = |(group, size): (GroupId, Size)| {
            let (listed, least_step) = (self.groups.get(&group)?.ext.size, self.ext.capacities?.step);
            let step = size.combine(least_step, |size, least| (size / PRECISION).max(least));
            let is_wrong =
                size.exceeds(listed.combine(least_step, u64::max)) || listed.exceeds(size + step + step);
            is_wrong.then_some((group, size + step))
        };
        let groups = Vec::from_iter(led.filter_map(correct));
        (!is_listed || !groups.is_empty()).then_some(Measurements { capacity, groups })
    }

    pub(super) fn note_sizes(&mut self, machine: MachineId, Measurements { capacity, groups }: Measurements) {
        // A machine that has restarted with an old roster reports again, which must not make an edition.
        self.machines.entry(machine).and_modify(|entry| {
            entry.ext.capacity =
                entry.ext.capacity.filter(|listed| listed.is_near(capacity)).or(Some(capacity))
        });
        for (group, size) in groups {
            self.groups.entry(group).and_modify(|entry| entry.ext.size = size);
        }
    }

    pub(super) fn sum_up_capacities(&mut self) {
        let mut all = Vec::from_iter(self.machines.values().filter_map(|entry| entry.ext.capacity));
        all.sort_unstable_by_key(|capacity| capacity.disk);
        let Some(least) = all.iter().copied().reduce(|a, b| a.combine(b, u64::min)) else { return };
        let wanted = least.combine(least, |bytes, _| bytes / STEPS_IN_A_MACHINE);
        let old = self.ext.capacities.map_or(wanted, |all| all.step);
        let step = old.combine(wanted, |old, new| if old > 2 * new || new > 2 * old { new } else { old });
        if old.exceeds(step) {
            // What was too small to report may not fit the new smallest machine, so it counts until its leader says otherwise.
            for (_, entry) in self.groups.iter_mut().filter(|(group, _)| !is_roster_group(**group)) {
                entry.ext.size = entry.ext.size.combine(old, u64::max);
            }
        }
        self.ext.capacities = Some(Capacities { median_disk: all[all.len() / 2].disk, step });
    }

    /// Returns the size of the usual machine's disk, once any has been reported.
    pub fn usual_disk_bytes(&self) -> Option<u64> {
        self.ext.capacities.map(|all| all.median_disk)
    }

    /// Returns how many bytes would fill the usual disk as much as one byte fills this machine's.
    pub fn scale_of(&self, machine: MachineId) -> f64 {
        let own = self.machines.get(&machine).and_then(|entry| entry.ext.capacity);
        let scale =
            own.zip(self.usual_disk_bytes()).map(|(own, usual)| usual.max(1) as f64 / own.disk.max(1) as f64);
        scale.filter(|scale| !(1.0 / LIKE_DISKS..=LIKE_DISKS).contains(scale)).unwrap_or(1.0)
    }
}
