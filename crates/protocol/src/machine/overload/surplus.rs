//! Whether a machine has the room for seats beyond its share.
//!
//! The last machines of a zone may be asked to hold a replica of every group between them. Their own replicas need not
//! show how large those are, so they go by the largest group that gossip has told them of.

use rightlink_tree::GroupId;

use crate::env::Env;
use crate::message::load::Load;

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
