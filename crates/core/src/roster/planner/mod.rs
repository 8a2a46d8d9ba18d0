//! Decides which machine holds each replica.
//!
//! A *seat* is one machine's place in one group. [`plan`] is a pure function from the roster to the next few moves of
//! seats, and the only code that chooses a machine for one. Each move ends in a report from its group, and so in another
//! call: the planner needs no clock and remembers nothing.
//!
//! It attends to these in turn, and [`Layout::successor`] chooses the machine for each:
//!
//! 1. A group that has too few members or too many, or whose new member has died before it got a copy.
//! 2. A member that its group has given up on. The groups that can bear the fewest further failures come first.
//! 3. A member that is being drained.
//! 4. A machine that has run short of room.
//! 5. From format 10 on, a group with two members in one zone or on one host, although three of those are up and have room.
//! 6. A move that spreads a group over more zones, or brings two machines' seats into proportion with their disks. Each lowers one of two
//!    sums without raising the first, so such moves come to an end. None takes a machine near its capacity.
//!    From format 9 on, a gap that no one move can narrow may take a [`detour`].

mod detour;
mod layout;
mod shares;
#[cfg(test)]
mod tests;
mod triples;

use std::cmp::Reverse;

use rightlink_tree::GroupId;

use self::layout::Layout;
pub(super) use self::triples::first_groups;
use super::{GroupEntry, REPLICAS, Roster, Stage, is_roster_group};
use crate::{Format, MachineId};

/// Drains begin moves only while fewer than this many groups are moving.
const MOST_MOVES_TO_DRAIN: usize = 32;
/// Improvements do so only while fewer are moving than this, and than half the machines.
const MOST_MOVES_TO_IMPROVE: usize = 16;

/// Gives the seat of `old` to `new`. With only one of them, the group shrinks or grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub group: GroupId,
    pub old: Option<MachineId>,
    pub new: Option<MachineId>,
}

/// The moves that should begin now, in order.
pub fn plan(roster: &Roster) -> Vec<Move> {
    let mut layout = Layout::of(roster);
    complete_groups(&mut layout, roster);
    let repairs = repair(&mut layout, roster);
    // A recovery has to hear from every group as it is.
    if roster.recovery().is_none() {
        vacate(&mut layout, roster);
        relieve(&mut layout, roster);
        spread(&mut layout, roster);
        // While machines are coming or going, a move that is made now might only have to be made again.
        let is_steady = repairs == 0
            && !roster.in_outage
            && roster.staying() == roster.machines.len()
            && roster.groups.values().all(|entry| entry.stage == Stage::Open);
        if is_steady {
            improve(&mut layout, roster);
        }
    }
    layout.into_moves()
}

/// Whether some machine could take the seat of `member`.
pub fn has_successor(roster: &Roster, group: GroupId, member: MachineId) -> bool {
    Layout::of(roster).successor(group, Some(member)).is_some()
}

pub fn has_room_outside(roster: &Roster, group: GroupId) -> bool {
    roster.groups.contains_key(&group) && Layout::of(roster).has_room_outside(group)
}

fn complete_groups(layout: &mut Layout<'_>, roster: &Roster) {
    let roster_size = layout.roster_size();
    for (&group, entry) in &roster.groups {
        for &dead in entry.arriving().iter().filter(|&&new| roster.is_missing(new)) {
            layout.replace(group, Some(dead));
        }
        let size = if is_roster_group(group) { roster_size } else { REPLICAS };
        while layout.members(group).len() < size && layout.replace(group, None) {}
        while layout.members(group).len() > size {
            let members = layout.members(group);
            let old = members.iter().copied().max_by_key(|&member| {
                (roster.is_draining(member), roster.is_missing(member), layout.crowding(member, members))
            });
            layout.make(Move { group, old, new: None });
        }
    }
}

/// Returns how many groups are being repaired, or wait only for their successors to be free.
fn repair(layout: &mut Layout<'_>, roster: &Roster) -> usize {
    let missing = |machines: &[MachineId]| machines.iter().filter(|&&id| roster.is_missing(id)).count();
    // A group that has since lost another member may be stuck, and must not hold up the rest.
    let is_under_way = |entry: &&GroupEntry| missing(entry.leaving()) > 0 && missing(&entry.members) == 0;
    let mut under_way = roster.groups.values().filter(is_under_way).count();
    let limit = roster.outage().map_or(usize::MAX, |outage| outage.groups_at_once);

    let mut waiting = Vec::new();
    for (&group, entry) in roster.groups.iter().filter(|(_, entry)| !entry.overdue.is_empty()) {
        // This is below zero for a group that serves only because a member with a faulty disk still votes.
        let failures_it_can_bear = roster.margin_of(entry);
        waiting.extend(entry.overdue.iter().map(|&member| (failures_it_can_bear, group, member)));
    }
    waiting.sort_unstable_by_key(|&(can_bear, group, member)| {
        (can_bear, !is_roster_group(group), group, member)
    });
    for (_, group, member) in waiting {
        if under_way < limit && layout.members(group).contains(&member) {
            under_way += usize::from(layout.replace(group, Some(member)));
        }
    }
    under_way
}

/// A group changes one member at a time, so that a machine whose roster is a little behind still finds it.
fn vacate(layout: &mut Layout<'_>, roster: &Roster) {
    let mut waiting = 0;
    for (&group, entry) in &roster.groups {
        // A retiring group is not worth copying, unless it would otherwise be short of a copy meanwhile.
        let must_go = |&member: &MachineId| {
            roster.is_draining(member) && (entry.stage != Stage::Retiring || roster.is_missing(member))
        };
        let old = entry.members.iter().copied().filter(must_go).max_by_key(|&id| roster.is_missing(id));
        if old.is_some() && !layout.is_moving(group) && layout.groups_moving() + waiting < MOST_MOVES_TO_DRAIN
        {
            waiting += usize::from(layout.replace(group, old) && !layout.is_moving(group));
        }
    }
}

/// A machine that fills up is replaced in all its groups, and one that runs out of memory stops their puts. So before that,
/// it gives up seats, one at a time. Those beyond its limit may even go to a zone that has a member already. This does
/// not wait for an outage or a drain to end, since those last for as long as any group has no majority.
fn relieve(layout: &mut Layout<'_>, roster: &Roster) {
    for (old, groups) in layout.overdrawn() {
        if roster.groups.values().any(|entry| entry.leaving().contains(&old)) {
            continue;
        }
        let is_whole = |group| !layout.members(group).iter().any(|&member| roster.is_missing(member));
        let is_at_rest = |group| !layout.is_moving(group) && roster.stage_of(group) == Some(Stage::Open);
        let movable = groups.into_iter().filter(|&group| is_at_rest(group) && is_whole(group));
        let relief = movable.filter_map(|group| Some((group, layout.successor(group, Some(old))?))).find(
            |&(group, new)| {
                let members = layout.members(group);
                let mates = Vec::from_iter(members.iter().copied().filter(|&member| member != old));
                layout.has_room_for(new, group)
                    && (layout.is_beyond_limit(old)
                        || layout.forbidden_crowding(new, &mates) <= layout.forbidden_crowding(old, &mates))
                    && (layout.excess_with(new, group) == 0 || layout.may_exceed_limit_to_spread(new))
            },
        );
        if let Some((group, new)) = relief {
            layout.make(Move { group, old: Some(old), new: Some(new) });
        }
    }
}

/// Takes members out of the zones and off the hosts that hold too many of their groups. Unlike an improvement, this does not wait
/// for the cluster to be steady, since the loss of that zone or host could lose acknowledged writes.
fn spread(layout: &mut Layout<'_>, roster: &Roster) {
    let is_whole = |members: &[MachineId]| !members.iter().any(|&member| roster.is_missing(member));
    let is_under_way = |&&group: &&GroupId| layout.is_moving(group) && is_whole(layout.members(group));
    let mut under_way = roster.groups.keys().filter(is_under_way).count();
    let mut takers = None;
    for (&group, GroupEntry { members, stage, .. }) in &roster.groups {
        if under_way >= MOST_MOVES_TO_IMPROVE {
            return;
        }
        if layout.is_moving(group) || *stage != Stage::Open || !is_whole(members) {
            continue;
        }
        let mut moves = Vec::new();
        for &old in members.iter().filter(|&&old| layout.forbidden_crowding(old, members) > 0) {
            let mates = Vec::from_iter(members.iter().copied().filter(|&member| member != old));
            let candidates = match is_roster_group(group) {
                true => &Vec::from_iter(layout.successor(group, Some(old))),
                false => &*takers.get_or_insert_with(|| layout.takers_to_spread()),
            };
            for &new in candidates {
                let gain = layout
                    .forbidden_crowding(old, &mates)
                    .saturating_sub(layout.forbidden_crowding(new, &mates));
                if gain > 0
                    && layout.may_join(new, group)
                    && (is_roster_group(group) || layout.has_room_for(new, group))
                {
                    moves.push((Reverse(gain), layout.load(new), Reverse(layout.load(old)), old, new));
                }
            }
        }
        if let Some((.., old, new)) = moves.into_iter().min() {
            layout.make(Move { group, old: Some(old), new: Some(new) });
            (under_way, takers) = (under_way + 1, None);
        }
    }
}

fn improve(layout: &mut Layout<'_>, roster: &Roster) {
    while layout.groups_moving() < MOST_MOVES_TO_IMPROVE.min(roster.machines.len() / 2)
        && let Some(improvement) = best_improvement(layout, roster)
    {
        layout.make(improvement);
    }
    if layout.groups_moving() == 0 && roster.format() >= Format::V9 {
        detour::find(layout, roster).into_iter().flatten().for_each(|step| layout.make(step));
    }
}

/// Finds a seat for the least loaded machine that can be given one to advantage.
fn best_improvement(layout: &Layout<'_>, roster: &Roster) -> Option<Move> {
    let takers = layout.takers();
    let emptiest = *takers.first()?;
    let mut offered = Vec::new();
    for (&group, GroupEntry { members, .. }) in &roster.groups {
        if !layout.is_moving(group) && !members.iter().any(|&member| roster.is_missing(member)) {
            let is_ill_placed =
                |&old: &MachineId| layout.has_gap(old, emptiest) || layout.crowding(old, members) > 0;
            offered.extend(members.iter().copied().filter(is_ill_placed).map(|old| (group, old)));
        }
    }
    takers.into_iter().find_map(|new| {
        let rank = |&(group, old): &(GroupId, MachineId)| {
            let members = layout.members(group);
            let mates = || members.iter().copied().filter(move |&member| member != old);
            let crowding_then = layout.crowding(new, members) - layout.crowding(new, &[old]);
            let spread_gained = layout.crowding(old, members).checked_sub(crowding_then)?;
            let narrows_a_gap = !is_roster_group(group)
                && layout.has_gap(old, new)
                && layout.keeps_disks_even(old, new, group);
            let fits = layout.excess_with(new, group) == 0 || layout.may_exceed_limit(new);
            let is_wanted = (narrows_a_gap || spread_gained > 0) && fits;
            (is_wanted && layout.may_join(new, group) && layout.has_room_for(new, group)).then(|| {
                let strangers = |machine| layout.strangers(machine, mates(), group) as isize;
                (
                    Reverse(spread_gained),
                    strangers(new) - strangers(old),
                    Reverse(layout.load(old)),
                    group,
                    old,
                )
            })
        };
        let (.., group, old) = offered.iter().filter_map(rank).min()?;
        Some(Move { group, old: Some(old), new: Some(new) })
    })
}
