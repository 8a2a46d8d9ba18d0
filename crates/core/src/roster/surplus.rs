//! When a machine declines seats beyond its share.

use std::collections::BTreeSet;

use super::{REPLICAS, Room, Roster, is_roster_group};
use crate::MachineId;

/// Whether seats beyond its share could leave `me` with a copy of the whole database, so that it must not offer to take
/// any. That is so if it is alone in its zone, or is in half of the groups and the rest of its zone has no room to spare.
///
/// The planner would ask that of it once only three zones were up. It declines from four, so that the roster knows before
/// the next is lost. So at most four machines decline, and none does where each is a zone of its own. Declining moves no
/// seat and changes no machine's answer here, so it cannot flap.
///
/// The rule is not the planner's, since every build that shares a format must plan alike from the same log.
pub fn risks_taking_every_group(roster: &Roster, me: MachineId) -> bool {
    let Some(own) = roster.machines.get(&me).filter(|entry| entry.is_usable()) else { return false };
    let usable = || roster.nodes().filter(|(_, entry)| entry.is_usable());
    let mut zones = BTreeSet::new();
    for (_, entry) in usable() {
        zones.insert(entry.failure_domain());
        if zones.len() > REPLICAS + 1 {
            return false;
        }
    }
    if zones.len() == usable().count() {
        return false;
    }
    let mates = || {
        usable()
            .filter(|(_, entry)| entry.node() != own.node() && !own.zone.is_empty() && entry.zone == own.zone)
    };
    let groups = || roster.groups.iter().filter(|&(&group, _)| !is_roster_group(group));
    let has_half = |id| {
        let members = groups().flat_map(|(_, entry)| &entry.members);
        2 * members.filter(|&&member| roster.share_a_node(member, id)).count() >= groups().count()
    };
    // A mate that is in half of the groups has done its part. One that is in fewer never declines by this rule.
    mates().next().is_none()
        || (mates().all(|(_, entry)| entry.room != Room::Enough)
            && has_half(me)
            && mates().all(|(id, entry)| !entry.room.takes_replicas() || !has_half(id)))
}
