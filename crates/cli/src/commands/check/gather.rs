//! Reads a live tree, in the order that lets the verifier judge it while it changes.

use std::collections::BTreeSet;

use rightlink_census::fleet::for_each;
use rightlink_census::{Census, Fleet};
use rightlink_check::{Copies, Evidence, Replica};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::Stage;
use rightlink_tree::{GroupId, Key, Level};

use crate::failure::{Result, unexpected};
use crate::level::read_level;

pub struct Gathered {
    pub evidence: Evidence,
    /// Groups without a leader that could be read. What their other replicas hold may be out of date.
    pub unreachable: Vec<GroupId>,
}

struct Reader<'a> {
    fleet: &'a Fleet,
    census: &'a Census,
}

/// Copies are read before the nodes that they describe and parents before their children, so that none is
/// ahead. The parents are then read again, and now none may be behind.
pub async fn gather(fleet: &Fleet, census: &Census) -> Gathered {
    let reader = Reader { fleet, census };
    let mut groups = census.tree_groups();
    groups.retain(|group| group.entry.stage != Stage::Unborn);
    let mut blank = Vec::new();
    for group in &groups {
        let replica = |machine| Replica {
            machine,
            group: group.id,
            leads: group.leader() == Some(machine),
            pages: vec![],
        };
        blank.extend(group.replicas.iter().map(|&(machine, _)| replica(machine)));
    }
    let depths = census.up().flat_map(|status| &status.replicas).map(|replica| replica.nodes.len());
    let top = depths.max().unwrap_or(0).saturating_sub(1) as u8;

    let copies = for_each(census.up(), |status| reader.copies(status.machine, top)).await;
    let replicas = reader.levels(blank.clone(), (0..=top).rev()).await;
    blank.retain(|replica| replica.leads);
    let reread = reader.levels(blank, 1..=top).await;

    let led: BTreeSet<_> = replicas.iter().filter(|replica| replica.leads).map(|r| r.group).collect();
    Gathered {
        unreachable: groups.iter().map(|group| group.id).filter(|group| !led.contains(group)).collect(),
        evidence: Evidence { replicas, reread, copies: copies.into_iter().flatten().collect() },
    }
}

impl Reader<'_> {
    /// One level is finished everywhere before the next is begun. A replica that fails is left out.
    async fn levels(&self, mut replicas: Vec<Replica>, levels: impl Iterator<Item = u8>) -> Vec<Replica> {
        for level in levels.map(Level) {
            let read = for_each(replicas, |replica| self.level(replica, level)).await;
            replicas = read.into_iter().flatten().collect();
        }
        replicas
    }

    async fn level(&self, mut replica: Replica, level: Level) -> Result<Replica> {
        let address = self.census.address(replica.machine);
        replica.pages.extend(read_level(self.fleet, &address, replica.group, level).await?);
        Ok(replica)
    }

    async fn copies(&self, machine: MachineId, top: u8) -> Result<Copies> {
        let address = self.census.address(machine);
        let mut all = Vec::new();
        for level in (1..=top).map(Level) {
            let mut cursor = Some(Key::first());
            while let Some(from) = cursor {
                let request = AdminRequest::Copies { level, from };
                let AdminReply::Copies { copies, next } = self.fleet.ask(&address, request).await? else {
                    return Err(unexpected(&address));
                };
                all.extend(copies);
                cursor = next;
            }
        }
        Ok(Copies { machine, copies: all })
    }
}
