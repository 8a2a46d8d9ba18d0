//! Which kept replicas the machine has the room to [set aside](crate::replica::identity::set_aside).
//!
//! Each then needs a whole copy beside its stash. That takes no room until it is fetched, so the room is promised to it meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::GroupId;

use super::{compression_of, size_of, total_size};
use crate::env::Env;
use crate::machine::replicas::Replicas;
use crate::replica::Replica;
use crate::roster::{ROOMY_PERCENT, Size};
use crate::storage::DiskSpace;

/// The machines of one disk know nothing of each other's promises. So they take turns of this length at going beyond their parts.
const TURN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Rebuilds {
    /// The size of each copy that is not complete yet.
    promised: BTreeMap<GroupId, Size>,
}

impl Rebuilds {
    /// Returns a group whose replica should be set aside now, if any should.
    pub fn tick(&mut self, uptime: Duration, replicas: &Replicas, env: &Env) -> Option<GroupId> {
        let is_member = |group| env.roster.members_of(group).contains(&env.me);
        let is_complete = |replica: &Replica| !replica.is_halted() && replica.is_proven();
        self.promised.retain(|&group, _| is_member(group) && !replicas.get(group).is_none_or(is_complete));
        let (group, size) = replicas.iter().find_map(|replica| {
            let group = replica.core().state.group();
            let disk = replica.bytes_to_rebuild(env)? as f64 * compression_of(replica, replicas, env);
            let disk = if is_member(group) { disk as u64 } else { 0 };
            let size = Size { disk, ..size_of(replica, replicas, env) };
            fits(size, self.to_come(group, replicas, env), uptime, replicas, env).then_some((group, size))
        })?;
        self.promised.insert(group, size);
        Some(group)
    }

    /// Returns what the replicas of other groups have yet to fetch. A promise does not outlast a restart, but the roster's size does.
    fn to_come(&self, besides: GroupId, replicas: &Replicas, env: &Env) -> Size {
        let to_come = |replica: &Replica| {
            let group = replica.core().state.group();
            let entry = env.roster.groups.get(&group).filter(|entry| entry.members.contains(&env.me));
            let is_fetching = !replica.is_halted() && !replica.is_kept() && !replica.is_proven();
            let listed =
                entry.filter(|_| is_fetching).map(|entry| entry.ext.size - size_of(replica, replicas, env));
            self.promised.get(&group).copied().or(listed).filter(|_| group != besides)
        };
        replicas.iter().filter_map(to_come).fold(Size::default(), |sum, size| sum + size)
    }
}

fn fits(size: Size, to_come: Size, uptime: Duration, replicas: &Replicas, env: &Env) -> bool {
    let (needed, metadata) = (size + to_come, env.storage.cache.metadata(&env.limits));
    let fits_disk = |space: DiskSpace| {
        // A copy may be complete before the disk has all its pages, or has said so.
        let unstored = total_size(replicas.iter(), replicas, env).disk.saturating_sub(space.used - space.log);
        let headroom = space.headroom.saturating_sub(unstored);
        let sharers = Vec::from_iter(env.roster.sharing_disk_with(env.me));
        let (room, count) = (headroom / 100 * ROOMY_PERCENT, sharers.len().max(1));
        // The first turn is for the copies that fit their machines' parts.
        let turn = (uptime.as_secs() / TURN.as_secs()).checked_sub(1);
        let has_turn = turn.is_some_and(|turn| sharers.get(turn as usize % count) == Some(&env.me));
        needed.disk <= room / count as u64 || (has_turn && to_come.disk == 0 && size.disk <= room)
    };
    metadata.bytes + needed.memory <= metadata.limit_bytes
        && !env.health.disk_full
        && (size.disk == 0 || env.health.space.is_none_or(fits_disk))
}
