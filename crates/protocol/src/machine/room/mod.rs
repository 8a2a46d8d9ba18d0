//! What a machine tells the roster of its room, and of the sizes of the groups that it leads.

mod estimate;
mod fresh_start;
mod rebuilds;
mod scales;

pub use self::fresh_start::FreshStart;
pub use self::rebuilds::Rebuilds;
pub use self::scales::Scales;
use super::replicas::Replicas;
use crate::Format;
use crate::env::Env;
use crate::replica::Replica;
use crate::roster::{Measurements, ROOMY_PERCENT, Room, Size, Space, is_roster_group};

/// The capacity of a disk whose file system does not say.
const UNKNOWN_DISK_BYTES: u64 = 1 << 40;
/// Balancing takes no notice of compression until that saves this part of a machine's capacity.
const IGNORED_SAVING_DIVISOR: u64 = 8;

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
/// The capacity is what the replicas take now and could still get, so it allows for other programs' files, and for the log.
pub fn news(replicas: &Replicas, env: &Env) -> Option<Measurements> {
    if env.format() < Format::V11 {
        return None;
    }
    // In a cluster whose disks have no known size, only memory can run short.
    let has_only_memory = env.health.space.is_none() && env.roster.usual_disk_bytes().is_none();
    if has_only_memory && env.storage.cache.metadata(&env.limits).percent_used() == 0 {
        return None;
    }
    let held = total_size(replicas.iter(), replicas, env);
    // The roster knows nothing of stashes, so what they take is not to be had.
    let stashed = total_size(replicas.iter().filter(|replica| replica.is_stash()), replicas, env);
    let (metadata, disk) = (env.storage.cache.metadata(&env.limits), env.health.space);
    let space = Space {
        disk: disk.and_then(|disk| disk.id),
        used: disk.map_or(0, |disk| (disk.used - disk.log).saturating_sub(stashed.disk)),
        headroom: disk.map_or(UNKNOWN_DISK_BYTES, |disk| disk.headroom),
        memory: metadata
            .limit_bytes
            .saturating_sub(metadata.bytes.saturating_sub(held.memory) + stashed.memory),
    };
    let led = replicas.active().filter(|replica| replica.leads() && replica.core().is_current());
    let sizes = led.map(|replica| (replica.core().state.group(), size_of(replica, replicas, env)));
    env.roster.news_of_sizes(env.me, space, sizes.filter(|&(group, _)| !is_roster_group(group)))
}

/// Returns for how much each byte of the machine's records counts in balancing.
///
/// Work and memory follow the records, so those are spread evenly while the disks are nearly empty. Further records count only by
/// their pages. Two machines that seem equally full then differ by at most an eighth of their disks, however their records compress.
pub fn weight_of_bytes(replicas: &Replicas, env: &Env) -> f32 {
    let Some(capacity) = env.roster.machines.get(&env.me).and_then(|entry| entry.ext.capacity) else {
        return 1.0;
    };
    let (records, ignored) = (record_bytes(replicas), capacity.disk / IGNORED_SAVING_DIVISOR);
    if records <= ignored {
        return 1.0;
    }
    ((total_size(replicas.iter(), replicas, env).disk + ignored) as f32 / records as f32).min(1.0)
}

/// Whether what is left of the disk should be kept for the puts of the ranges that it has.
pub fn is_nearly_full(env: &Env) -> bool {
    let Some(space) = env.health.space.filter(|_| env.format() >= Format::V11) else { return false };
    let is_short = |machines: usize| {
        (space.used - space.log) * machines as u64 * (100 - ROOMY_PERCENT) > space.headroom * ROOMY_PERCENT
    };
    // The first test is the cheaper.
    is_short(env.roster.machines.len()) && is_short(env.roster.sharing_disk_with(env.me).count())
}

/// Returns what a replica takes. A copy takes as much, since it is made of the same pages.
fn size_of(replica: &Replica, replicas: &Replicas, env: &Env) -> Size {
    let nodes = &replica.core().state.nodes;
    let disk = (nodes.total().bytes as f64 * compression_of(replica, replicas, env)) as u64;
    Size { disk, memory: nodes.metadata_bytes() as u64 }
}

fn total_size<'a>(some: impl Iterator<Item = &'a Replica>, replicas: &Replicas, env: &Env) -> Size {
    some.fold(Size::default(), |sum, replica| sum + size_of(replica, replicas, env))
}

fn record_bytes(replicas: &Replicas) -> u64 {
    replicas.iter().map(|replica| replica.core().state.nodes.total().bytes as u64).sum()
}

/// Returns how many bytes of the disk a byte of the replica's records takes.
fn compression_of(replica: &Replica, replicas: &Replicas, env: &Env) -> f64 {
    replicas.scales.compression(replica.core().state.group()).unwrap_or_else(|| compression(replicas, env))
}

/// Returns the same as a mean over the machine.
fn compression(replicas: &Replicas, env: &Env) -> f64 {
    env.health.space.map_or(1.0, |space| (space.used as f64 / record_bytes(replicas).max(1) as f64).min(1.0))
}
