//! Who sits where, as it will be once the moves that are planned so far have been made.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::GroupId;

use super::shares::Zone;
use super::{Move, shares};
use crate::base::planted::planted;
use crate::roster::capacity::{Pool, ROOMY_PERCENT};
use crate::roster::{Domain, Domains, REPLICAS, ROSTER_REPLICAS, Room, Roster, Size, Stage, is_roster_group};
use crate::{Format, MachineId};

/// A machine that is receiving this many replicas is offered no more for the sake of an improvement.
const ARRIVALS_A_MACHINE: usize = 2;
/// Improvements are sought for a few machines on a few hosts in each of a few zones, which bounds the time that a plan takes.
const ZONES_TRIED: usize = 8;
const HOSTS_TRIED_IN_A_ZONE: usize = 3;
const MACHINES_TRIED_ON_A_HOST: usize = 3;

/// Beyond this a machine gives seats away. The gap to [`ROOMY_PERCENT`] keeps them from going to and fro. No copy takes a disk further,
/// since the figures are coarse, and the log and the next puts need room too.
const OVERFULL_PERCENT: u64 = 92;
/// Up to this it takes a seat for the sake of even work, even from a machine that is less full.
const NEARLY_EMPTY_PERCENT: u64 = 25;

/// The roster's seats, indexed by machine as well as by group. The roster's own group holds no data, so its seats count
/// toward no machine's load.
pub struct Layout<'a> {
    roster: &'a Roster,
    machines: BTreeMap<MachineId, Machine>,
    disks: Vec<Disk>,
    /// Enough zones are up that none need hold a majority of a group.
    can_spread: bool,
    /// The same holds of hosts.
    can_spread_over_hosts: bool,
    /// From format 10 on, hosts count too, and keeping a group's members apart comes before the limits.
    is_strict: bool,
    /// The members of each group that a planned move changes.
    changed: BTreeMap<GroupId, Vec<MachineId>>,
    moving: BTreeSet<GroupId>,
    moves: Vec<Move>,
}

/// A file system, with all the machines on it.
#[derive(Default)]
struct Disk {
    pool: Pool,
    held: u64,
}

struct Machine {
    zone: usize,
    disk: usize,
    /// Seats are given in proportion to this.
    weight: usize,
    /// The most seats that it should have.
    limit: usize,
    /// The same number for all the machines on a host, if the cluster has three hosts or more. Otherwise each has its own.
    host: MachineId,
    /// The same number for all the shards of a node.
    node: MachineId,
    is_first_shard: bool,
    is_usable: bool,
    room: Room,
    capacity: Size,
    /// What its replicas take. Those that it is giving up count until they are gone.
    held: Size,
    groups: Vec<GroupId>,
    arrivals: usize,
    /// It has an arrival that is likely to end, since no member of its group is missing.
    is_receiving: bool,
}

impl Machine {
    /// Orders machines by how much one more seat would add to the sum of each one's seats squared, over its weight.
    fn cost_of_a_seat(&self) -> usize {
        // Every weight divides this.
        const SCALE: usize = 720_720;
        (2 * self.groups.len() + 1) * (SCALE / self.weight)
    }

    /// Returns how much of its own part of the disk, or of its memory, it would use with so much more.
    fn percent_of_share(&self, added: Size) -> u64 {
        (self.held + added).percent_of(self.capacity).larger_part()
    }

    /// If it has said before format 11 that it is short only of memory, returns the share of its limit that it would use with one more replica. Each that is
    /// still to come is taken to be as large as its average one.
    fn percent_used_with_another(&self) -> Option<u64> {
        let Room::LittleMemory { percent_used } = self.room else { return None };
        let held = self.groups.len().saturating_sub(self.arrivals).max(1);
        Some(u64::from(percent_used) * (held + self.arrivals + 1) as u64 / held as u64)
    }
}

impl<'a> Layout<'a> {
    pub fn of(roster: &'a Roster) -> Layout<'a> {
        let (mut numbers, mut zones, mut machines) = (BTreeMap::new(), Vec::new(), BTreeMap::new());
        let (mut nodes, mut hosts) = (BTreeMap::new(), BTreeMap::new());
        let (mut disk_numbers, mut disks) = (BTreeMap::new(), Vec::<Disk>::new());
        let is_strict = roster.format() >= Format::V10;
        let domains = if is_strict { roster.domains() } else { Domains::WITHOUT_HOSTS };
        let has_hosts =
            BTreeSet::from_iter(roster.machines.values().map(|entry| domains.host(entry))).len() >= REPLICAS;
        for (&id, entry) in &roster.machines {
            let zone = *numbers.entry(domains.zone(entry)).or_insert(zones.len());
            zones.resize(numbers.len(), Zone::default());
            let is_usable = roster.may_seat(id);
            let weight = shares::weight(roster.scale_of(id));
            zones[zone].staying += if entry.draining { 0 } else { weight };
            zones[zone].usable += if is_usable { weight } else { 0 };
            let (node, is_first_shard) = (*nodes.entry(entry.node()).or_insert(id), entry.is_first_shard());
            let host = match domains.host(entry) {
                host @ Domain::Host(_) if has_hosts => *hosts.entry(host).or_insert(id),
                _ => id,
            };
            // A missing machine's figures are old, and its files stay when its seats go. To its neighbours they are another program's.
            // One that is being drained may have died, and not be missing yet. Its room counts once they have measured it.
            let is_apart = entry.missing || entry.draining || entry.ext.space.is_none();
            let disk = *disk_numbers.entry((entry.disk(), is_apart.then_some(id))).or_insert(disks.len());
            disks.resize_with(disk_numbers.len(), Disk::default);
            entry.ext.space.into_iter().for_each(|space| disks[disk].pool.add(space));
            machines.insert(
                id,
                Machine {
                    zone,
                    disk,
                    weight,
                    limit: 0,
                    host,
                    node,
                    is_first_shard,
                    is_usable,
                    room: entry.room,
                    // One that has yet to report takes only empty groups. Before format 11, all count as empty.
                    capacity: entry.ext.capacity.unwrap_or_default(),
                    held: Size::default(),
                    groups: Vec::new(),
                    arrivals: 0,
                    is_receiving: false,
                },
            );
        }
        for (group, entry) in roster.tree_groups() {
            for holder in entry.holders() {
                machines.entry(holder).and_modify(|machine| machine.held = machine.held + entry.ext.size);
            }
            for member in &entry.members {
                let machine =
                    machines.get_mut(member).expect("a machine is removed only once it has no seat");
                machine.groups.push(group);
                if entry.arriving().contains(member) {
                    machine.arrivals += 1;
                    machine.is_receiving |= !entry.members.iter().any(|&member| roster.is_missing(member));
                }
            }
        }
        machines.values().for_each(|machine| disks[machine.disk].held += machine.held.disk);
        let (groups, mut limits) = (roster.tree_groups().count(), BTreeMap::new());
        for Machine { zone, weight, limit, .. } in machines.values_mut() {
            *limit =
                limits.entry(*weight).or_insert_with(|| shares::seat_limits(&zones, groups, *weight))[*zone];
        }
        let moving = roster.groups.iter().filter(|(_, entry)| entry.reseating.is_some());
        let moving = moving.map(|(&group, _)| group).collect();
        let can_spread = zones.iter().filter(|zone| zone.usable > 0).count() >= REPLICAS;
        let hosts_up = machines.values().filter(|machine| machine.is_usable).map(|machine| machine.host);
        let can_spread_over_hosts = BTreeSet::from_iter(hosts_up).len() >= REPLICAS;
        Layout {
            roster,
            machines,
            disks,
            can_spread,
            can_spread_over_hosts,
            is_strict,
            changed: BTreeMap::new(),
            moving,
            moves: Vec::new(),
        }
    }

    pub fn into_moves(self) -> Vec<Move> {
        self.moves
    }

    pub fn members(&self, group: GroupId) -> &[MachineId] {
        self.changed.get(&group).map_or_else(|| self.roster.members_of(group), Vec::as_slice)
    }

    pub fn is_moving(&self, group: GroupId) -> bool {
        self.moving.contains(&group)
    }

    pub fn groups_moving(&self) -> usize {
        self.moving.len()
    }

    pub fn seats(&self, machine: MachineId) -> usize {
        self.machines[&machine].groups.len()
    }

    /// Orders machines by their seats, in proportion to their weights.
    pub fn load(&self, machine: MachineId) -> usize {
        self.machines[&machine].cost_of_a_seat()
    }

    /// Whether the two machines' seats would be more in proportion if `old` gave one to `new`.
    pub fn has_gap(&self, old: MachineId, new: MachineId) -> bool {
        let (old, new) = (&self.machines[&old], &self.machines[&new]);
        (2 * old.groups.len()).saturating_sub(1) * new.weight > (2 * new.groups.len() + 1) * old.weight
    }

    /// Whether `new` would be nearly empty with a replica of `group`, or no fuller than `old` is.
    pub fn keeps_disks_even(&self, old: MachineId, new: MachineId, group: GroupId) -> bool {
        self.machines[&new].percent_of_share(self.added_by(group, new))
            <= self.machines[&old].percent_of_share(Size::default()).max(NEARLY_EMPTY_PERCENT)
    }

    pub fn groups_of(&self, machine: MachineId) -> &[GroupId] {
        &self.machines[&machine].groups
    }

    pub fn is_below_limit(&self, machine: MachineId) -> bool {
        self.seats(machine) < self.machines[&machine].limit
    }

    /// How far over its limit `machine` would be with a seat in `group`.
    pub fn excess_with(&self, machine: MachineId, group: GroupId) -> usize {
        let Machine { limit, groups, .. } = &self.machines[&machine];
        if is_roster_group(group) { 0 } else { (groups.len() + 1).saturating_sub(*limit) }
    }

    /// Whether an improvement may give `machine` a seat beyond its limit. It is given one such
    /// seat at a time, so that it can say after each whether it has room for more.
    pub fn may_exceed_limit(&self, machine: MachineId) -> bool {
        let Machine { room, arrivals, .. } = self.machines[&machine];
        self.can_spread && room == Room::Enough && arrivals == 0
    }

    /// Whether `machine` may now be given a seat beyond its limit, to keep the members of a group apart.
    pub fn may_exceed_limit_to_spread(&self, machine: MachineId) -> bool {
        let Machine { room, is_receiving, .. } = self.machines[&machine];
        self.is_strict && room == Room::Enough && !is_receiving
    }

    /// The machines that should give up a seat for lack of room, with their groups.
    pub fn overdrawn(&self) -> Vec<(MachineId, Vec<GroupId>)> {
        let is_overdrawn = |machine: &Machine| {
            let is_short = !machine.room.takes_replicas() && machine.groups.len() > machine.limit;
            let is_measured = machine.capacity != Size::default();
            machine.is_usable && (is_short || (is_measured && self.percent_used(machine) > OVERFULL_PERCENT))
        };
        let overdrawn = self.machines.iter().filter(|(_, machine)| is_overdrawn(machine));
        overdrawn.map(|(&id, machine)| (id, machine.groups.clone())).collect()
    }

    pub fn is_beyond_limit(&self, machine: MachineId) -> bool {
        self.seats(machine) > self.machines[&machine].limit
    }

    /// Returns what a seat in `group` would add to the machine, which may still have a copy.
    fn added_by(&self, group: GroupId, id: MachineId) -> Size {
        let entry = &self.roster.groups[&group];
        if entry.leaving().contains(&id) { Size::default() } else { entry.ext.size }
    }

    /// Returns how full the machine's memory and its whole disk would be with so much more.
    fn percent_beyond(&self, machine: &Machine, added: Size) -> Size {
        let disk = &self.disks[machine.disk];
        (Size { disk: disk.held, ..machine.held } + added)
            .percent_of(Size { disk: disk.pool.capacity(), ..machine.capacity })
    }

    fn percent_used(&self, machine: &Machine) -> u64 {
        self.percent_beyond(machine, Size::default()).larger_part()
    }

    /// Returns how full the machine would be with a replica of `group`.
    fn percent_with(&self, id: MachineId, group: GroupId) -> Size {
        self.percent_beyond(&self.machines[&id], self.added_by(group, id))
    }

    /// Whether the machine could take a replica of `group`, and would still have room to spare.
    pub fn has_room_for(&self, machine: MachineId, group: GroupId) -> bool {
        self.machines[&machine].room.takes_replicas()
            && self.percent_with(machine, group).larger_part() <= ROOMY_PERCENT
    }

    /// Whether some machine that may join `group` has room for it.
    pub fn has_room_outside(&self, group: GroupId) -> bool {
        let members = self.members(group);
        let is_outside =
            |machine: &Machine| members.iter().all(|member| self.machines[member].node != machine.node);
        let mut others = self.machines.iter().filter(|(_, machine)| machine.is_usable && is_outside(machine));
        others.any(|(&id, _)| self.has_room_for(id, group))
    }

    /// Whether `machine` may have a seat in `group`. Its node must have no other, not even one that is being given up,
    /// since both would vote for a while.
    pub fn may_join(&self, machine: MachineId, group: GroupId) -> bool {
        let Machine { node, is_first_shard, .. } = self.machines[&machine];
        let members = self.members(group);
        let mut holders = self.roster.groups[&group].holders().chain(members.iter().copied());
        let is_sibling = |holder| holder != machine && self.machines[&holder].node == node;
        !members.contains(&machine)
            && (is_first_shard || !is_roster_group(group))
            && (!holders.any(is_sibling) || planted!(SeatsIgnoreNodes))
    }

    /// Measures how many of `members`, other than `machine` itself, would be lost with it. One on its host counts for
    /// more than all those in its zone.
    pub fn crowding(&self, machine: MachineId, members: &[MachineId]) -> usize {
        self.weigh_neighbours(machine, members, true)
    }

    /// Measures the part of that which no limit on seats excuses, since three zones or three hosts are up.
    pub fn forbidden_crowding(&self, machine: MachineId, members: &[MachineId]) -> usize {
        let applies = self.is_strict && (self.can_spread || self.can_spread_over_hosts);
        if applies { self.weigh_neighbours(machine, members, self.can_spread) } else { 0 }
    }

    fn weigh_neighbours(&self, machine: MachineId, members: &[MachineId], counts_zones: bool) -> usize {
        let own = &self.machines[&machine];
        let others = members.iter().filter(|&&member| member != machine).map(|member| &self.machines[member]);
        let weight = |other: &Machine| {
            ROSTER_REPLICAS * usize::from(other.host == own.host)
                + usize::from(counts_zones && other.zone == own.zone)
        };
        others.map(weight).sum()
    }

    /// How many of `mates` share no group with `machine`, other than `group`.
    pub fn strangers(
        &self,
        machine: MachineId,
        mates: impl Iterator<Item = MachineId>,
        group: GroupId,
    ) -> usize {
        let own = &self.machines[&machine].groups;
        let is_known =
            |mate| self.machines[&mate].groups.iter().any(|other| *other != group && own.contains(other));
        mates.filter(|&mate| !is_known(mate)).count()
    }

    /// Five if there are hosts for that many without a majority in one of three zones, and otherwise three. A missing
    /// machine ceases to count once all its other seats have been given away.
    pub fn roster_size(&self) -> usize {
        let mut zones = BTreeMap::<usize, BTreeSet<MachineId>>::new();
        for (&id, machine) in self.machines.iter().filter(|(_, machine)| machine.is_first_shard) {
            let is_replaced = self.roster.is_missing(id) && machine.groups.is_empty();
            if !is_replaced && !self.roster.is_draining(id) {
                zones.entry(machine.zone).or_default().insert(machine.host);
            }
        }
        let most_in_a_zone = if zones.len() < REPLICAS { usize::MAX } else { ROSTER_REPLICAS / 2 };
        let candidates: usize = zones.values().map(|hosts| hosts.len().min(most_in_a_zone)).sum();
        if candidates.min(BTreeSet::from_iter(zones.values().flatten()).len()) >= ROSTER_REPLICAS {
            ROSTER_REPLICAS
        } else {
            self.roster.staying_nodes().min(REPLICAS)
        }
    }

    /// The machine to take the seat of `old`, or a new seat.
    ///
    /// Among those that have room, which an empty group does not need, these are wanted in this order: that it stays within
    /// its limit; a host and a zone that the other members are not in; a copy that it has already; in a repair, the fewest
    /// replicas on their way to it, so that many disks share the work; the fewest seats; and the fewest
    /// new pairs of machines that share a group, since two failures stop a range only in such a pair. But a machine with
    /// ample room goes beyond its limit if that avoids [forbidden crowding](Layout::forbidden_crowding).
    ///
    /// Room is judged with a margin. So if none has it, the seat goes to a machine that would just hold
    /// the replica. Failing that, a group that lacks a copy takes the machine with the most
    /// memory left, although that may stop the puts of all its groups: the data comes first. A full disk would hold no
    /// copy, so it is offered only a new seat, whose group may be very small.
    pub fn successor(&self, group: GroupId, old: Option<MachineId>) -> Option<MachineId> {
        self.choose(group, old).map(|(machine, _)| machine)
    }

    /// Returns the successor, and whether it should first finish the copy that it is receiving.
    fn choose(&self, group: GroupId, old: Option<MachineId>) -> Option<(MachineId, bool)> {
        let (entry, members) = (&self.roster.groups[&group], self.members(group));
        let mates: Vec<_> = members.iter().copied().filter(|&member| Some(member) != old).collect();
        let needs_room = entry.stage != Stage::Unborn && !is_roster_group(group);
        let usable =
            || self.machines.iter().filter(|&(&id, machine)| machine.is_usable && self.may_join(id, group));
        let candidates = || usable().filter(|&(&id, _)| !needs_room || self.has_room_for(id, group));
        let lacks_a_copy = old.is_none_or(|old| self.roster.is_missing(old));
        let spreads = lacks_a_copy && needs_room && self.roster.format() >= Format::V8;
        let rank = |&(&id, machine): &(&MachineId, &Machine)| {
            let fit = (self.excess_with(id, group), self.crowding(id, &mates), !self.has_room_for(id, group));
            let has_copy = entry.leaving().contains(&id);
            let copies_under_way = if spreads { machine.arrivals } else { 0 };
            (
                fit,
                !has_copy,
                copies_under_way,
                machine.cost_of_a_seat(),
                self.strangers(id, mates.iter().copied(), group),
            )
        };
        let without_margin = || {
            let ranked = usable().filter_map(|(&id, machine)| {
                let then = self.percent_with(id, group);
                let has_copy = entry.leaving().contains(&id);
                let fits_disk = machine.room.takes_replicas()
                    && (then.disk <= OVERFULL_PERCENT || (has_copy && then.disk <= 100));
                let percent = machine.percent_used_with_another().or(fits_disk.then(|| then.larger_part()))?;
                let excess = if has_copy { 0 } else { percent.saturating_sub(100) };
                (excess == 0 || lacks_a_copy)
                    .then(|| (excess, self.crowding(id, &mates), !has_copy, percent, id))
            });
            ranked.min().map(|(.., id)| id)
        };
        let last_resort = || usable().filter(|_| old.is_none()).min_by_key(rank).map(|(&id, _)| id);
        let Some((&usual, _)) = candidates().min_by_key(rank) else {
            return without_margin().or_else(last_resort).map(|machine| (machine, false));
        };
        let crowding = |id| self.forbidden_crowding(id, &mates);
        let usual_crowding = crowding(usual);
        let apart = candidates()
            .take_while(|_| usual_crowding > 0)
            .filter(|&(&id, machine)| machine.room == Room::Enough && crowding(id) < usual_crowding)
            .min_by_key(|candidate @ &(&id, machine)| (crowding(id), machine.is_receiving, rank(candidate)));
        Some(apart.map_or((usual, false), |(&id, machine)| (id, needs_room && machine.is_receiving)))
    }

    /// The machines that an improvement may give a seat to: the least loaded of each zone, those with fewer seats first.
    pub fn takers(&self) -> Vec<MachineId> {
        self.least_loaded(|_, machine| machine.arrivals < ARRIVALS_A_MACHINE)
    }

    /// The same, among those that may now take a seat which spreads a group.
    pub fn takers_to_spread(&self) -> Vec<MachineId> {
        self.least_loaded(|id, machine| {
            self.may_exceed_limit_to_spread(id) || (self.is_below_limit(id) && !machine.is_receiving)
        })
    }

    fn least_loaded(&self, is_free: impl Fn(MachineId, &Machine) -> bool) -> Vec<MachineId> {
        let may_take = |&(&id, machine): &(&MachineId, &Machine)| {
            machine.is_usable
                && machine.room.takes_replicas()
                && self.percent_used(machine) < ROOMY_PERCENT
                && is_free(id, machine)
        };
        let mut takers: Vec<_> = self.machines.iter().filter(may_take).collect();
        takers.sort_by_key(|(_, machine)| machine.cost_of_a_seat());
        let mut tried = BTreeMap::<usize, BTreeMap<MachineId, usize>>::new();
        takers.retain(|(_, machine)| {
            if tried.len() == ZONES_TRIED && !tried.contains_key(&machine.zone) {
                return false;
            }
            let hosts = tried.entry(machine.zone).or_default();
            if hosts.len() == HOSTS_TRIED_IN_A_ZONE && !hosts.contains_key(&machine.host) {
                return false;
            }
            let on_host = hosts.entry(machine.host).or_default();
            *on_host += 1;
            *on_host <= MACHINES_TRIED_ON_A_HOST
        });
        takers.into_iter().map(|(&id, _)| id).collect()
    }

    /// Plans to give the seat of `old`, or a new seat, to its successor. Returns whether there is one.
    ///
    /// A successor that is beyond its limit takes over one seat at a time, so that it can say after each whether it has
    /// room for more. The others are left for a later plan.
    pub fn replace(&mut self, group: GroupId, old: Option<MachineId>) -> bool {
        let Some((new, is_busy)) = self.choose(group, old) else { return false };
        if !is_busy || old.is_none() {
            self.make(Move { group, old, new: Some(new) });
        }
        true
    }

    /// Adds a move to the plan.
    pub fn make(&mut self, planned: Move) {
        let Move { group, old, new } = planned;
        let members = self.changed.entry(group).or_insert_with(|| self.roster.members_of(group).to_vec());
        members.retain(|&member| Some(member) != old);
        members.extend(new);
        if !is_roster_group(group) {
            if let Some(old) = old.and_then(|id| self.machines.get_mut(&id)) {
                old.groups.retain(|&other| other != group);
            }
            if let Some(new) = new.and_then(|id| self.machines.get_mut(&id)) {
                let entry = &self.roster.groups[&group];
                if !planned.new.is_some_and(|id| entry.leaving().contains(&id)) {
                    new.held = new.held + entry.ext.size;
                    self.disks[new.disk].held += entry.ext.size.disk;
                }
                new.groups.push(group);
                (new.arrivals, new.is_receiving) = (new.arrivals + 1, true);
            }
        }
        self.moving.insert(group);
        self.moves.push(planned);
    }
}
