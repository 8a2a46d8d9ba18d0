//! Whether a machine has the room for seats beyond its share.
//!
//! The last machines of a zone may be asked to hold a replica of every group between them. Their own replicas need not
//! show how large those are, so they go by the largest group that gossip has told them of.

use std::collections::BTreeSet;

use rightlink_tree::GroupId;

use crate::MachineId;
use crate::env::Env;
use crate::message::load::Load;
use crate::roster::{REPLICAS, Room, Roster, is_roster_group};

/// The room that is asked for, in replicas of the largest group: one to take, and the margin that any machine keeps.
const NEEDED: f32 = 2.5;
/// A machine that has lacked it asks for more, so that its entry in the roster does not flap.
const NEEDED_AGAIN: f32 = 3.0;

#[derive(Default)]
pub struct Surplus {
    on_disk: Largest,
    in_memory: Largest,
}

/// The largest group by some measure, and its size. Gossip brings only a sample of a large cluster, so a group is
/// remembered until it reports another size, or is gone.
#[derive(Default)]
struct Largest(Option<(GroupId, f32)>);

impl Surplus {
    /// Returns whether the machine could take a replica of any group, and would then still have room. `had_it` is what the
    /// roster says.
    pub fn exists(&mut self, had_it: bool, env: &Env) -> bool {
        let replicas = if had_it { NEEDED } else { NEEDED_AGAIN };
        let disk_needed = (replicas * self.on_disk.update(|load| load.bytes, env)) as u64;
        let memory_needed = (replicas * self.in_memory.update(|load| load.metadata_bytes, env)) as u64;
        let metadata = env.storage.cache.metadata(&env.limits);
        // A machine that has only just started knows no sizes yet.
        let is_informed = env.load.loads.iter().any(|load| load.leader != env.me);
        (had_it || is_informed)
            && env.health.headroom_bytes.is_none_or(|headroom| headroom >= disk_needed)
            && metadata.limit_bytes.saturating_sub(metadata.bytes) >= memory_needed
            && !risks_taking_every_group(&env.roster, env.me)
    }
}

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
    let usable = || roster.machines.iter().filter(|(_, entry)| entry.is_usable());
    let mut zones = BTreeSet::new();
    for (id, entry) in usable() {
        zones.insert((&entry.zone, entry.zone.is_empty().then_some(id)));
        if zones.len() > REPLICAS + 1 {
            return false;
        }
    }
    if zones.len() == usable().count() {
        return false;
    }
    let mates =
        || usable().filter(|&(&id, entry)| id != me && !own.zone.is_empty() && entry.zone == own.zone);
    let groups = || roster.groups.iter().filter(|&(&group, _)| !is_roster_group(group));
    let has_half =
        |id| 2 * groups().filter(|(_, entry)| entry.members.contains(&id)).count() >= groups().count();
    // A mate that is in half of the groups has done its part. One that is in fewer never declines by this rule.
    mates().next().is_none()
        || (mates().all(|(_, entry)| entry.room != Room::Enough)
            && has_half(me)
            && mates().all(|(&id, entry)| !entry.room.takes_replicas() || !has_half(id)))
}

impl Largest {
    fn update(&mut self, size: fn(&Load) -> f32, env: &Env) -> f32 {
        let is_unheard = |&(group, _): &(GroupId, f32)| {
            env.roster.groups.contains_key(&group) && env.load.loads.get(group).is_none()
        };
        let reported = env.load.loads.iter().map(|load| (load.group, size(&load)));
        self.0 = reported.chain(self.0.filter(is_unheard)).max_by(|a, b| a.1.total_cmp(&b.1));
        self.0.map_or(0.0, |(_, size)| size)
    }
}
