//! Who sits where, as it will be once the moves that are planned so far have been made.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::GroupId;

use super::shares::Zone;
use super::{Move, shares};
use crate::base::planted::planted;
use crate::roster::{REPLICAS, ROSTER_REPLICAS, Room, Roster, Stage, is_roster_group};
use crate::{Format, MachineId};

/// A machine that is receiving this many replicas is offered no more for the sake of an improvement.
const ARRIVALS_A_MACHINE: usize = 2;
/// Improvements are sought for a few machines in each of a few zones, which bounds the time that a plan takes.
const ZONES_TRIED: usize = 8;
const MACHINES_TRIED_IN_A_ZONE: usize = 3;

/// The roster's seats, indexed by machine as well as by group. The roster's own group holds no data, so its seats count
/// toward no machine's load.
pub struct Layout<'a> {
    roster: &'a Roster,
    machines: BTreeMap<MachineId, Machine>,
    /// The most seats that one machine of each zone should have.
    limits: Vec<usize>,
    /// Enough zones are up that none need hold a majority of a group.
    can_spread: bool,
    /// The members of each group that a planned move changes.
    changed: BTreeMap<GroupId, Vec<MachineId>>,
    moving: BTreeSet<GroupId>,
    moves: Vec<Move>,
}

struct Machine {
    /// An index into the limits. A node that names no zone is a zone of its own.
    zone: usize,
    /// The same number for all the shards of a node.
    node: MachineId,
    is_first_shard: bool,
    is_usable: bool,
    room: Room,
    groups: Vec<GroupId>,
    arrivals: usize,
}

impl Machine {
    fn has_room(&self) -> bool {
        self.room.takes_replicas()
    }

    /// If it is short only of memory, returns the share of its limit that it would use with one more replica. Each that is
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
        let mut nodes = BTreeMap::new();
        for (&id, entry) in &roster.machines {
            let zone = *numbers.entry(entry.failure_domain()).or_insert(zones.len());
            zones.resize(numbers.len(), Zone::default());
            let is_usable = roster.may_seat(id);
            zones[zone].staying += usize::from(!entry.draining);
            zones[zone].usable += usize::from(is_usable);
            let (node, is_first_shard) = (*nodes.entry(entry.node()).or_insert(id), entry.is_first_shard());
            machines.insert(
                id,
                Machine {
                    zone,
                    node,
                    is_first_shard,
                    is_usable,
                    room: entry.room,
                    groups: Vec::new(),
                    arrivals: 0,
                },
            );
        }
        for (group, entry) in roster.tree_groups() {
            for member in &entry.members {
                let machine =
                    machines.get_mut(member).expect("a machine is removed only once it has no seat");
                machine.groups.push(group);
                machine.arrivals += usize::from(entry.arriving().contains(member));
            }
        }
        let limits = shares::seat_limits(&zones, roster.tree_groups().count());
        let moving = roster.groups.iter().filter(|(_, entry)| entry.reseating.is_some());
        let moving = moving.map(|(&group, _)| group).collect();
        let can_spread = zones.iter().filter(|zone| zone.usable > 0).count() >= REPLICAS;
        Layout { roster, machines, limits, can_spread, changed: BTreeMap::new(), moving, moves: Vec::new() }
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

    pub fn groups_of(&self, machine: MachineId) -> &[GroupId] {
        &self.machines[&machine].groups
    }

    pub fn is_below_limit(&self, machine: MachineId) -> bool {
        self.seats(machine) < self.limits[self.machines[&machine].zone]
    }

    /// How far over its limit `machine` would be with a seat in `group`.
    pub fn excess_with(&self, machine: MachineId, group: GroupId) -> usize {
        let Machine { zone, groups, .. } = &self.machines[&machine];
        if is_roster_group(group) { 0 } else { (groups.len() + 1).saturating_sub(self.limits[*zone]) }
    }

    /// Whether an improvement may give `machine` a seat beyond its limit. It is given one such
    /// seat at a time, so that it can say after each whether it has room for more.
    pub fn may_exceed_limit(&self, machine: MachineId) -> bool {
        let Machine { room, arrivals, .. } = self.machines[&machine];
        self.can_spread && room == Room::Enough && arrivals == 0
    }

    /// The machines that are beyond their limits and short of room, with their groups.
    pub fn overdrawn(&self) -> Vec<(MachineId, Vec<GroupId>)> {
        let is_overdrawn = |machine: &Machine| {
            machine.is_usable && !machine.has_room() && machine.groups.len() > self.limits[machine.zone]
        };
        let overdrawn = self.machines.iter().filter(|(_, machine)| is_overdrawn(machine));
        overdrawn.map(|(&id, machine)| (id, machine.groups.clone())).collect()
    }

    pub fn has_room(&self, machine: MachineId) -> bool {
        self.machines[&machine].has_room()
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

    pub fn share_a_zone(&self, one: MachineId, other: MachineId) -> bool {
        self.machines[&one].zone == self.machines[&other].zone
    }

    /// How many of `members`, other than `machine` itself, are in its zone.
    pub fn zone_mates(&self, machine: MachineId, members: &[MachineId]) -> usize {
        members.iter().filter(|&&member| member != machine && self.share_a_zone(machine, member)).count()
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

    /// Five if there are machines for that many without a majority in one of three zones, and otherwise three. A missing
    /// machine ceases to count once all its other seats have been given away.
    pub fn roster_size(&self) -> usize {
        let mut zones = BTreeMap::<usize, usize>::new();
        for (&id, machine) in self.machines.iter().filter(|(_, machine)| machine.is_first_shard) {
            let is_replaced = self.roster.is_missing(id) && machine.groups.is_empty();
            if !is_replaced && !self.roster.is_draining(id) {
                *zones.entry(machine.zone).or_default() += 1;
            }
        }
        let most_in_a_zone = if zones.len() < REPLICAS { usize::MAX } else { ROSTER_REPLICAS / 2 };
        let candidates: usize = zones.into_values().map(|machines| machines.min(most_in_a_zone)).sum();
        if candidates >= ROSTER_REPLICAS {
            ROSTER_REPLICAS
        } else {
            self.roster.staying_nodes().min(REPLICAS)
        }
    }

    /// The machine to take the seat of `old`, or a new seat.
    ///
    /// Among those that have room, which an empty group does not need, these are wanted in this order: that it stays within
    /// its limit; a zone that the other members are not in; a copy that it has already; in a repair in format 8, the fewest
    /// replicas on their way to it, so that many disks share the work; the fewest seats; and the fewest
    /// new pairs of machines that share a group, since two failures stop a range only in such a pair.
    ///
    /// Room is judged by a machine's largest replica, and with a margin. So if none has it, the seat goes to a machine
    /// whose memory would hold an average replica. Failing that, a group that lacks a copy takes the machine with the most
    /// memory left, although that may stop the puts of all its groups: the data comes first. A full disk would hold no
    /// copy, so it is offered only a new seat, whose group may be very small.
    pub fn successor(&self, group: GroupId, old: Option<MachineId>) -> Option<MachineId> {
        let (entry, members) = (&self.roster.groups[&group], self.members(group));
        let mates: Vec<_> = members.iter().copied().filter(|&member| Some(member) != old).collect();
        let needs_room = entry.stage != Stage::Unborn && !is_roster_group(group);
        let usable =
            || self.machines.iter().filter(|&(&id, machine)| machine.is_usable && self.may_join(id, group));
        let candidates = usable().filter(|(_, machine)| machine.has_room() || !needs_room);
        let lacks_a_copy = old.is_none_or(|old| self.roster.is_missing(old));
        let spreads = lacks_a_copy && needs_room && self.roster.format() >= Format::V8;
        let rank = |&(&id, machine): &(&MachineId, &Machine)| {
            let fit = (self.excess_with(id, group), self.zone_mates(id, &mates), !machine.has_room());
            let has_copy = entry.leaving().contains(&id);
            let copies_under_way = if spreads { machine.arrivals } else { 0 };
            (
                fit,
                !has_copy,
                copies_under_way,
                machine.groups.len(),
                self.strangers(id, mates.iter().copied(), group),
            )
        };
        let by_memory = || {
            let ranked = usable().filter_map(|(&id, machine)| {
                let (percent, has_copy) =
                    (machine.percent_used_with_another()?, entry.leaving().contains(&id));
                let excess = if has_copy { 0 } else { percent.saturating_sub(100) };
                (excess == 0 || lacks_a_copy)
                    .then(|| (excess, self.zone_mates(id, &mates), !has_copy, percent, id))
            });
            ranked.min().map(|(.., id)| id)
        };
        let last_resort = || usable().filter(|_| old.is_none()).min_by_key(rank).map(|(&id, _)| id);
        candidates.min_by_key(rank).map(|(&id, _)| id).or_else(by_memory).or_else(last_resort)
    }

    /// The machines that an improvement may give a seat to: the least loaded of each zone, those with fewer seats first.
    pub fn takers(&self) -> Vec<MachineId> {
        let is_free = |machine: &Machine| {
            machine.is_usable && machine.has_room() && machine.arrivals < ARRIVALS_A_MACHINE
        };
        let mut takers: Vec<_> = self.machines.iter().filter(|(_, machine)| is_free(machine)).collect();
        takers.sort_by_key(|(_, machine)| machine.groups.len());
        let mut tried = BTreeMap::<usize, usize>::new();
        takers.retain(|(_, machine)| {
            if tried.len() == ZONES_TRIED && !tried.contains_key(&machine.zone) {
                return false;
            }
            let in_zone = tried.entry(machine.zone).or_default();
            *in_zone += 1;
            *in_zone <= MACHINES_TRIED_IN_A_ZONE
        });
        takers.into_iter().map(|(&id, _)| id).collect()
    }

    /// Plans to give the seat of `old`, or a new seat, to its successor. Returns whether there is one.
    pub fn replace(&mut self, group: GroupId, old: Option<MachineId>) -> bool {
        let new = self.successor(group, old);
        if new.is_some() {
            self.make(Move { group, old, new });
        }
        new.is_some()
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
                new.groups.push(group);
                new.arrivals += 1;
            }
        }
        self.moving.insert(group);
        self.moves.push(planned);
    }
}
