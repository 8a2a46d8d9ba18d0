//! Narrowing a gap between two shards' seats by way of a third machine.
//!
//! A node has one seat in a group at most. So a shard can take no seat from a machine in all of whose groups its node sits.

use rightlink_tree::GroupId;

use super::Move;
use super::layout::Layout;
use crate::MachineId;
use crate::roster::Roster;

/// Finds two moves that together give a seat of such a machine to such a shard. No group may be moving.
pub fn find(layout: &Layout<'_>, roster: &Roster) -> Option<[Move; 2]> {
    let takers = layout.takers();
    takers.iter().filter(|&&new| layout.is_below_limit(new)).find_map(|&new| {
        let shuts_out = |&&old: &&MachineId| {
            layout.has_gap(old, new)
                && layout.groups_of(old).iter().all(|&group| !layout.may_join(new, group))
        };
        roster.machines.keys().filter(shuts_out).find_map(|&old| {
            takers
                .iter()
                .find_map(|&via| Some([give(layout, roster, old, via)?, give(layout, roster, via, new)?]))
        })
    })
}

/// Finds a seat that `old` can give to `new`, without gathering its group in fewer zones or hosts.
fn give(layout: &Layout<'_>, roster: &Roster, old: MachineId, new: MachineId) -> Option<Move> {
    let is_fit = |&group: &GroupId| {
        let members = layout.members(group);
        let mates = Vec::from_iter(members.iter().copied().filter(|&member| member != old));
        !members.iter().any(|&member| roster.is_missing(member))
            && layout.may_join(new, group)
            && layout.has_room_for(new, group)
            && layout.keeps_disks_even(old, new, group)
            && layout.crowding(new, &mates) <= layout.crowding(old, &mates)
    };
    let group = layout.groups_of(old).iter().copied().find(is_fit)?;
    Some(Move { group, old: Some(old), new: Some(new) })
}
