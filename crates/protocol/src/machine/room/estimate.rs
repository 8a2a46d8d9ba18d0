//! How a machine judges its own room before format 11, when the roster has no sizes.
//!
//! The last machines of a zone may be asked to hold a replica of every group between them. Their own replicas need not
//! show how large those are, so they go by the largest group that gossip has told them of.

use rightlink_tree::GroupId;

use crate::env::Env;
use crate::machine::replicas::Replicas;
use crate::message::load::Load;
use crate::roster::Room;
use crate::state::Nodes;

/// The room that is asked for, in replicas of the largest group: one to take, and the margin that any machine keeps.
const NEEDED: f32 = 2.5;
/// A machine that has lacked it asks for more, so that its entry in the roster does not flap.
const NEEDED_AGAIN: f32 = 3.0;
/// A machine that is short of memory corrects its entry once that is wrong by this much.
const PERCENT_WORTH_TELLING: u32 = 5;

#[derive(Default)]
pub struct Estimate {
    on_disk: Largest,
    in_memory: Largest,
}

/// The largest group by some measure, and its size. Gossip brings only a sample of a large cluster, so a group is
/// remembered until it reports another size, or is gone.
#[derive(Default)]
struct Largest(Option<(GroupId, f32)>);

impl Estimate {
    /// Groups are of much the same size, so the machine's own replicas show how much room another would take. It asks for
    /// more before it says that it has room again, so that its entry does not flap.
    pub fn room(&mut self, listed: Room, replicas: &Replicas, env: &Env) -> Room {
        let needed = |size: fn(&Nodes) -> usize, was_short: bool| {
            let largest =
                replicas.iter().map(|replica| size(&replica.core().state.nodes)).max().unwrap_or(0) as u64;
            if was_short { 2 * largest } else { largest + largest / 2 }
        };
        let disk_needed = needed(|nodes| nodes.total().bytes, listed == Room::LittleDisk);
        let memory_needed = needed(Nodes::metadata_bytes, !listed.takes_replicas());
        let metadata = env.storage.cache.metadata(&env.limits);
        // A disk counts as full while it still has a reserve, which may be larger than any replica.
        let is_nearly_full = env.health.space.is_some_and(|space| space.headroom < disk_needed / 3);
        let has_surplus = self.has_surplus(listed == Room::Enough, env);
        if env.health.disk_full
            || is_nearly_full
            || env.health.free_bytes.is_some_and(|free| free < disk_needed)
        {
            Room::LittleDisk
        } else if metadata.bytes + memory_needed <= metadata.limit_bytes {
            if has_surplus { Room::Enough } else { Room::NoSurplus }
        } else if let Room::LittleMemory { percent_used } = listed
            && percent_used.abs_diff(metadata.percent_used()) < PERCENT_WORTH_TELLING
        {
            listed
        } else {
            Room::LittleMemory { percent_used: metadata.percent_used() }
        }
    }

    /// Returns whether the machine could take a replica of any group, and would then still have room. `had_it` is what the
    /// roster says.
    fn has_surplus(&mut self, had_it: bool, env: &Env) -> bool {
        let replicas = if had_it { NEEDED } else { NEEDED_AGAIN };
        let disk_needed = (replicas * self.on_disk.update(|load| load.bytes, env)) as u64;
        let memory_needed = (replicas * self.in_memory.update(|load| load.metadata_bytes, env)) as u64;
        let metadata = env.storage.cache.metadata(&env.limits);
        // A machine that has only just started knows no sizes yet.
        let is_informed = env.load.loads.iter().any(|load| load.leader != env.me);
        (had_it || is_informed)
            && env.health.space.is_none_or(|space| space.headroom >= disk_needed)
            && metadata.limit_bytes.saturating_sub(metadata.bytes) >= memory_needed
    }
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
