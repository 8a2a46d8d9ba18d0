//! What a machine tells the roster of its room, and of the sizes of the groups that it leads.

mod estimate;
mod fresh_start;

pub use self::fresh_start::FreshStart;
use super::replicas::Replicas;
use crate::Format;
use crate::env::Env;
use crate::replica::Replica;
use crate::roster::{Measurements, Room, Size, is_roster_group};

/// The capacity of a disk whose file system does not say.
const UNKNOWN_DISK_BYTES: u64 = 1 << 40;

#[derive(Default)]
pub struct RoomJudge(estimate::Estimate);

impl RoomJudge {
    /// Returns what the roster should list in place of `listed`.
    pub fn judge(&mut self, listed: Room, replicas: &Replicas, env: &Env) -> Room {
        match env.health.disk_full {
            _ if env.format() < Format::V11 => self.0.room(listed, replicas, env),
            true => Room::LittleDisk,
            false => Room::Enough,
        }
    }
}

/// Returns the figures that the roster lacks, if it lacks any.
///
/// The capacity is what the replicas take now and could still get, so it allows for other programs' files. The shards of a
/// node have equal parts of its free space.
pub fn news(replicas: &Replicas, env: &Env) -> Option<Measurements> {
    if env.format() < Format::V11 {
        return None;
    }
    // In a cluster whose disks have no known size, only memory can run short.
    let has_only_memory = env.health.space.is_none() && env.roster.usual_disk_bytes().is_none();
    if has_only_memory && env.storage.cache.metadata(&env.limits).percent_used() == 0 {
        return None;
    }
    let in_memory = |replica: &Replica| {
        let nodes = &replica.core().state.nodes;
        Size { disk: nodes.total().bytes as u64, memory: nodes.metadata_bytes() as u64 }
    };
    let held = replicas.iter().map(in_memory).fold(Size::default(), |sum, size| sum + size);
    // The roster knows nothing of stashes, so what they take is not to be had.
    let stashed = replicas
        .iter()
        .filter(|replica| replica.is_stash())
        .map(in_memory)
        .fold(Size::default(), |sum, size| sum + size);
    let (metadata, shards) = (env.storage.cache.metadata(&env.limits), env.roster.shards_of(env.me).count());
    let capacity = Size {
        disk: env
            .health
            .space
            .map_or(UNKNOWN_DISK_BYTES, |space| space.used + space.headroom / shards.max(1) as u64),
        memory: metadata.limit_bytes.saturating_sub(metadata.bytes.saturating_sub(held.memory)),
    };
    let compression = compression(replicas, env);
    let on_disk = |size: Size| Size { disk: (size.disk as f64 * compression) as u64, ..size };
    let led = replicas.active().filter(|replica| replica.leads() && replica.core().is_current());
    let sizes = led.map(|replica| (replica.core().state.group(), on_disk(in_memory(replica))));
    env.roster.news_of_sizes(
        env.me,
        capacity - on_disk(stashed),
        sizes.filter(|&(group, _)| !is_roster_group(group)),
    )
}

/// Returns how many bytes of the disk a byte of records takes. A copy takes as much, since it is made of the same pages.
fn compression(replicas: &Replicas, env: &Env) -> f64 {
    let held: usize = replicas.iter().map(|replica| replica.core().state.nodes.total().bytes).sum();
    env.health.space.map_or(1.0, |space| (space.used as f64 / held.max(1) as f64).min(1.0))
}
