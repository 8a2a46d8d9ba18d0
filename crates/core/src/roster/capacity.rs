//! How much each machine can hold, and how much each group takes. Both are reported from format 11 on.
//!
//! The planner gives no machine a replica that would not fit, and gives seats in proportion to the disks. Between
//! groups, data is balanced by [`Roster::scale_of`], which evens out what whole seats cannot.
//!
//! The shards of a node, and the nodes of a computer, may have one disk. Any of them can use all its free space, but only once. So
//! whether a replica fits is judged by the [`Disk`].
//!
//! Every edition goes to every machine, so the figures are coarse, and are corrected only when they are well out.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::{Add, Sub};

use rightlink_tree::GroupId;
use serde::{Deserialize, Serialize};

use super::{MachineEntry, Roster, is_roster_group};
use crate::MachineId;
use crate::storage::DiskId;

/// A capacity is corrected once it is out by this fraction, and a group's size is rounded up by at most as much.
const PRECISION: u64 = 16;
/// A small group's size is rounded up by about this fraction of the smallest machine's capacity.
const STEPS_IN_A_MACHINE: u64 = 128;
/// Disks that differ from the usual one by less than this factor count as equal to it.
pub const LIKE_DISKS: f64 = 1.25;
/// A machine is given more to hold, for the sake of balance, only up to this percentage of its capacity.
pub const ROOMY_PERCENT: u64 = 85;

/// Bytes of a disk, and of a machine's limit on leaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    pub disk: u64,
    pub memory: u64,
}

/// What a machine has measured of its own room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    pub disk: Option<DiskId>,
    /// What its replicas take of that disk.
    pub used: u64,
    /// How much more the disk takes, from all who write to it.
    pub headroom: u64,
    /// How much of its limit on leaves its replicas may take together.
    pub memory: u64,
}

/// The same for all the machines that draw on the same free space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Disk<'a> {
    Identified(DiskId),
    OfNode(&'a str),
}

/// The sums of the reports of one disk's machines.
#[derive(Clone, Copy, Default)]
pub struct Pool {
    used: u64,
    headrooms: u64,
    machines: u64,
}

/// What a machine tells the roster when its figures there are out of date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurements {
    pub space: Space,
    /// What one replica takes at most, for some of the groups that it leads.
    pub groups: Vec<(GroupId, Size)>,
}

/// What follows from all machines' capacities.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacities {
    median_disk: u64,
    /// The precision of small groups' sizes. A group that has never reported its size is no larger.
    step: Size,
    /// Every machine that was present at some time had reported. Until then, the machines' parts of a shared disk are too large.
    is_complete: bool,
}

impl Size {
    fn combine(self, other: Size, each: impl Fn(u64, u64) -> u64) -> Size {
        Size { disk: each(self.disk, other.disk), memory: each(self.memory, other.memory) }
    }

    fn exceeds(self, other: Size) -> bool {
        self.disk > other.disk || self.memory > other.memory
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

impl Space {
    /// Returns its part in the capacity of a disk that has so many machines.
    fn part(self, machines: u64) -> u64 {
        self.used + self.headroom / machines
    }

    fn is_near(self, truth: Space, machines: u64) -> bool {
        let is_near = |listed: u64, truth: u64| listed.abs_diff(truth) <= truth / PRECISION;
        self.disk == truth.disk
            && is_near(self.part(machines), truth.part(machines))
            && is_near(self.memory, truth.memory)
    }
}

impl Pool {
    pub fn add(&mut self, space: Space) {
        self.used += space.used;
        self.headrooms += space.headroom;
        self.machines += 1;
    }

    /// Returns what all the replicas on the disk may take together.
    pub fn capacity(self) -> u64 {
        self.used + self.headrooms / self.machines.max(1)
    }
}

impl MachineEntry {
    pub fn disk(&self) -> Disk<'_> {
        self.ext.space.and_then(|space| space.disk).map_or(Disk::OfNode(self.node()), Disk::Identified)
    }
}

impl Roster {
    /// Returns the machines that have the same disk as this one, itself included, if it is listed.
    pub fn sharing_disk_with(&self, machine: MachineId) -> impl Iterator<Item = MachineId> {
        let disk = self.machines.get(&machine).map(MachineEntry::disk);
        self.machines.iter().filter(move |(_, entry)| Some(entry.disk()) == disk).map(|(&id, _)| id)
    }

    fn lists(&self, machine: MachineId, space: Space) -> bool {
        let listed = self.machines.get(&machine).and_then(|entry| entry.ext.space);
        listed.is_some_and(|listed| listed.is_near(space, self.sharing_disk_with(machine).count() as u64))
    }

    /// Returns what `machine` should report, given its space and the present sizes of the groups that it leads.
    pub fn news_of_sizes(
        &self,
        machine: MachineId,
        space: Space,
        led: impl Iterator<Item = (GroupId, Size)>,
    ) -> Option<Measurements> {
        self.machines.get(&machine)?;
        let correct = |(group, size): (GroupId, Size)| {
            let (listed, least_step) = (self.groups.get(&group)?.ext.size, self.ext.capacities?.step);
            let step = size.combine(least_step, |size, least| (size / PRECISION).max(least));
            let is_wrong =
                size.exceeds(listed.combine(least_step, u64::max)) || listed.exceeds(size + step + step);
            is_wrong.then_some((group, size + step))
        };
        let groups = Vec::from_iter(led.filter_map(correct));
        (!self.lists(machine, space) || !groups.is_empty()).then_some(Measurements { space, groups })
    }

    pub(super) fn note_sizes(&mut self, machine: MachineId, Measurements { space, groups }: Measurements) {
        // A machine that has restarted with an old roster reports again, which must not make an edition.
        if !self.lists(machine, space) {
            self.machines.entry(machine).and_modify(|entry| entry.ext.space = Some(space));
        }
        for (group, size) in groups {
            self.groups.entry(group).and_modify(|entry| entry.ext.size = size);
        }
    }

    /// Gives the machines of each disk equal parts of it, by which their seats and ranges are weighed.
    fn share_out_disks(&mut self) {
        let mut pools = BTreeMap::<Disk<'_>, Pool>::new();
        for entry in self.machines.values() {
            entry.ext.space.into_iter().for_each(|space| pools.entry(entry.disk()).or_default().add(space));
        }
        let capacities = Vec::from_iter(self.machines.values().map(|entry| {
            let (memory, pool) = (entry.ext.space?.memory, pools[&entry.disk()]);
            Some(Size { disk: pool.capacity() / pool.machines, memory })
        }));
        self.machines
            .values_mut()
            .zip(capacities)
            .for_each(|(entry, capacity)| entry.ext.capacity = capacity);
    }

    pub(super) fn sum_up_capacities(&mut self) {
        self.share_out_disks();
        let mut all = Vec::from_iter(self.machines.values().filter_map(|entry| entry.ext.capacity));
        all.sort_unstable_by_key(|capacity| capacity.disk);
        let Some(least) = all.iter().copied().reduce(|a, b| a.combine(b, u64::min)) else { return };
        let wanted = least.combine(least, |bytes, _| bytes / STEPS_IN_A_MACHINE);
        let old = self.ext.capacities.map_or(wanted, |all| all.step);
        let step = old.combine(wanted, |old, new| if old > 2 * new || new > 2 * old { new } else { old });
        let was_complete = self.ext.capacities.is_some_and(|all| all.is_complete);
        if was_complete && old.exceeds(step) {
            // What was too small to report may not fit the new smallest machine, so it counts until its leader says otherwise.
            for (_, entry) in self.groups.iter_mut().filter(|(group, _)| !is_roster_group(**group)) {
                entry.ext.size = entry.ext.size.combine(old, u64::max);
            }
        }
        let is_complete =
            was_complete || self.machines.values().all(|entry| entry.missing || entry.ext.space.is_some());
        self.ext.capacities = Some(Capacities { median_disk: all[all.len() / 2].disk, step, is_complete });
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
