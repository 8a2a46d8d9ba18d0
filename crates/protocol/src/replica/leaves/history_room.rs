//! The room that a machine needs to keep the history of snapshots.
//!
//! No write waits for a snapshot, so a machine that is short of room drops all its history. A rewind would bring that about by
//! itself, since it writes a second copy of what it reads. So it is given no more differences shortly before then.

use rightlink_wire::{FailureKind, Outcome};

use crate::env::Env;
use crate::replica::Core;

/// This much of the disk is left for the pages of differences that are under way, and for other writers.
const MARGIN_DIVISOR: u64 = 16;
const LARGEST_MARGIN_BYTES: u64 = 256 << 20;
/// Likewise of the memory for leaves.
const MEMORY_MARGIN_DIVISOR: u64 = 50;

/// Whether the machine must drop its history.
pub fn is_used_up(env: &Env) -> bool {
    env.health.disk_full || env.storage.cache.metadata(&env.limits).is_near_limit()
}

/// Returns how much more a rewind may put on the disk. What is only in the log has yet to take its room in pages.
pub fn spare_bytes(env: &Env) -> Option<u64> {
    let space = env.health.space?;
    let unsaved = env.storage.log.replay_bytes() * env.roster.shards_of(env.me).count();
    let margin = (space.total / MARGIN_DIVISOR).min(LARGEST_MARGIN_BYTES);
    Some(space.headroom.saturating_sub(unsaved as u64 + margin))
}

/// Whether the machine can still keep its history, and could not after a little more was written.
pub fn is_nearly_used_up(env: &Env) -> bool {
    let mut memory = env.storage.cache.metadata(&env.limits);
    memory.bytes += memory.limit_bytes / MEMORY_MARGIN_DIVISOR;
    !is_used_up(env) && (spare_bytes(env) == Some(0) || memory.is_near_limit())
}

/// Returns the refusal of a page of differences, if undoing them could cost a member of the group its history.
pub fn refusal_of_differences(core: &Core, env: &Env) -> Option<Outcome> {
    (is_nearly_used_up(env) || core.mates.is_any_history_at_risk(env)).then(|| {
        Outcome::failed(
            FailureKind::DiskFull,
            "a machine with these keys is nearly out of disk or memory, and a rewind would make it drop the snapshot's history",
        )
    })
}
