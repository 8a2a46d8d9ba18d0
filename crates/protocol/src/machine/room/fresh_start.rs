//! Freeing a full disk whose records have been deleted, although it has no room for the writes that came before the delete.
//!
//! A copy is staged beside the replica that it replaces, so such a follower could never catch up. It drops one replica instead, and
//! copies it again as a new disk would. That gives up a vote for a while, so it is done only if it is sure to help.

use std::time::Duration;

use rightlink_tree::GroupId;

use super::compression;
use crate::env::Env;
use crate::machine::replicas::Replicas;
use crate::replica::Replica;
use crate::roster::Roster;
use crate::storage::{DiskSpace, STORE_RESERVE_BYTES};
use crate::{Format, MachineId, Time};

/// The log, or a copy that fits, is given this long to bring the news of a delete.
const PATIENCE: Duration = Duration::from_secs(5);
const LONGEST_WRITE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct FreshStart {
    chosen: Option<(GroupId, Time)>,
}

impl FreshStart {
    /// Returns the group whose replica should be dropped and copied again now, if any should.
    pub fn tick(&mut self, replicas: &Replicas, env: &Env) -> Option<GroupId> {
        let since =
            |group| self.chosen.filter(|&(chosen, _)| chosen == group).map_or(env.now, |(_, since)| since);
        self.chosen = choose(replicas, env).map(|group| (group, since(group)));
        self.chosen.filter(|&(_, since)| env.now - since >= PATIENCE).map(|(group, _)| group)
    }
}

/// Returns the replica that would shrink most, if the disk would have room once all had caught up.
fn choose(replicas: &Replicas, env: &Env) -> Option<GroupId> {
    // A leader of an earlier release would go on counting what the dropped replica had acknowledged.
    let space @ DiskSpace { ballast, shortfall, total, .. } =
        env.health.space.filter(|_| env.health.disk_full && env.format() >= Format::V11)?;
    // Another program that has filled the disk may take the freed room too, and the replica would then stay empty.
    if bytes_of_node(space, env.me, &env.roster) < total / 4 * 3 {
        return None;
    }
    // Nothing is freed until a checkpoint has recorded it, which needs a store that works and still has its reserve.
    let needed = env.storage.pages.unstored_bytes() as u64 + STORE_RESERVE_BYTES / 2;
    let lacks_room = env.storage.log.room.store_bytes().is_some_and(|room| room < needed);
    // That figure leaves out the part of the ballast which is kept for just such a checkpoint, and for the removal of its rows.
    let rows: usize = replicas.active().map(|replica| replica.core().state.nodes.metadata_bytes()).sum();
    let fits_ballast = needed + (env.storage.log.replay_bytes() + 2 * rows) as u64 <= ballast;
    if (lacks_room && !fits_ballast) || env.storage.pages.store_stall(env.now) > LONGEST_WRITE {
        return None;
    }
    let shrinkage = |replica: &Replica| {
        let own = replica.core().state.nodes.total().bytes as i64;
        own - replica.bytes_of_leader(env).map_or(own, |bytes| bytes as i64)
    };
    let freed = replicas.active().map(shrinkage).sum::<i64>() as f64 * compression(replicas, env);
    let candidates = replicas.active().filter(|replica| shrinkage(replica) > 0 && replica.is_expendable(env));
    let chosen = candidates.max_by_key(|replica| shrinkage(replica)).filter(|_| freed > shortfall as f64)?;
    Some(chosen.core().state.group())
}

/// Returns what the files of all this node's shards take. The others have reported their pages, which may differ much from this
/// one's. Their logs and reserves are taken to be like its own.
fn bytes_of_node(own: DiskSpace, me: MachineId, roster: &Roster) -> u64 {
    let pages_of = |shard| match shard == me {
        true => own.used - own.log,
        false => roster.machines[&shard].ext.space.map_or(0, |space| space.used),
    };
    roster.shards_of(me).map(|shard| pages_of(shard) + own.log + own.index + own.ballast).sum()
}

/// Bug 851.
#[test]
fn a_nodes_files_are_counted_alike_by_its_large_shard_and_its_empty_one() {
    use crate::roster::{Applicant, Space};
    use crate::{ClusterId, Start};

    let node = Applicant { address: "host:1".into(), zone: String::new(), start: Start(1) };
    let mut roster = Roster::found(ClusterId(1), Default::default(), &Applicant::with_shards(&[(node, 2)]));
    let shards = [(MachineId(1), 400), (MachineId(2), 0)];
    for (shard, used) in shards {
        roster.machines.get_mut(&shard).unwrap().ext.space =
            Some(Space { disk: None, used, headroom: 0, memory: 0 });
    }
    let space = |pages| DiskSpace {
        used: pages + 5,
        log: 5,
        index: 2,
        ballast: 3,
        headroom: 0,
        shortfall: 1,
        total: 1000,
        id: None,
    };
    assert_eq!(shards.map(|(shard, pages)| bytes_of_node(space(pages), shard, &roster)), [420; 2]);
}
