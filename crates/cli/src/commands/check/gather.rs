//! Reads a slice of a live tree, in the order that lets the verifier judge it while it changes.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_census::fleet::for_each;
use rightlink_census::{Census, Fleet, Group};
use rightlink_check::{Copies, Evidence, Replica};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::Stage;
use rightlink_protocol::{Index, MachineId};
use rightlink_tree::{Fences, GroupId, Level};
use rightlink_wire::Address;

use crate::failure::{Result, unexpected};
use crate::level::read_level;

pub struct Gathered {
    pub evidence: Evidence,
    /// Groups without a leader that could be read. What their other replicas hold may be out of date.
    pub unreachable: BTreeSet<GroupId>,
    /// The members that gave no replica, or only part of it.
    pub unread: BTreeSet<(Address, GroupId)>,
    /// The members that were read before they had reached their [`Goals`]. What they lack was compared with nothing.
    pub behind: BTreeSet<(Address, GroupId)>,
    /// The machines that are up and did not give all their copies of interior nodes, each with the reason.
    pub unread_copies: BTreeMap<Address, String>,
}

/// How much of its log each group had applied when the check began. A follower gets there even under load.
pub struct Goals(BTreeMap<GroupId, Index>);

impl Goals {
    pub fn of(census: &Census) -> Goals {
        let goal = |group: &Group| Some((group.id, group.leading_replica().or(group.freshest())?.applied));
        Goals(census.tree_groups().iter().filter_map(goal).collect())
    }
}

struct Reader<'a> {
    fleet: &'a Fleet,
    census: &'a Census,
    reach: Fences,
}

/// Copies are read before the nodes that they describe and parents before their children, so that none is
/// ahead. The parents are then read again, and now none may be behind.
///
/// Every replica is asked, whatever the parents say, or a node that should not exist would never be seen.
pub async fn gather(fleet: &Fleet, census: &Census, slice: &Fences, goals: &Goals) -> Gathered {
    let reader = Reader { fleet, census, reach: rightlink_check::reach_of(slice) };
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

    let (mut copies, mut unread_copies) = (Vec::new(), BTreeMap::new());
    for (status, read) in
        census.up().zip(for_each(census.up(), |status| reader.copies(status.machine, top)).await)
    {
        match read {
            Ok(read) => copies.push(read),
            Err(failure) => {
                let reason = failure.message.lines().next().unwrap_or_default().trim_end_matches('.');
                unread_copies.insert(census.address(status.machine), reason.to_owned());
            }
        }
    }
    let replicas = reader.levels(blank.clone(), (0..=top).rev()).await;
    blank.retain(|replica| replica.leads);
    let reread = reader.levels(blank, 1..=top).await;

    let seat = |replica: &Replica| (replica.machine, replica.group);
    let read_again: BTreeSet<_> = reread.iter().map(seat).collect();
    let whole = || replicas.iter().filter(|replica| !replica.leads || read_again.contains(&seat(replica)));
    let led: BTreeSet<_> = whole().filter(|replica| replica.leads).map(|replica| replica.group).collect();
    let read: BTreeSet<_> = whole().map(seat).collect();
    let seats =
        groups.iter().flat_map(|group| group.members.iter().chain(group.voters()).map(|&m| (m, group.id)));
    let unread = seats.filter(|seat| !read.contains(seat));
    // A group that was born, or came back, since the check began is judged by what it has now.
    let present = Goals::of(census);
    let is_behind = |replica: &&Replica| {
        let goal = goals.0.get(&replica.group).or(present.0.get(&replica.group));
        let is_member = |group: &Group| {
            group.id == replica.group
                && group.members.iter().chain(group.voters()).any(|&m| m == replica.machine)
        };
        replica.pages.iter().any(|page| Some(&page.applied) < goal) && groups.iter().any(is_member)
    };
    Gathered {
        behind: whole()
            .filter(is_behind)
            .map(|replica| (census.address(replica.machine), replica.group))
            .collect(),
        unread: unread.map(|(machine, group)| (census.address(machine), group)).collect(),
        unread_copies,
        unreachable: groups.iter().map(|group| group.id).filter(|group| !led.contains(group)).collect(),
        evidence: Evidence { replicas, reread, copies },
    }
}

impl Reader<'_> {
    /// One level is finished everywhere before the next is begun. A replica that fails is left out.
    async fn levels(&self, mut replicas: Vec<Replica>, levels: impl Iterator<Item = u8>) -> Vec<Replica> {
        for level in levels.map(Level) {
            let mut by_machine: BTreeMap<MachineId, Vec<Replica>> = BTreeMap::new();
            replicas
                .into_iter()
                .for_each(|replica| by_machine.entry(replica.machine).or_default().push(replica));
            let read = for_each(by_machine, |(machine, replicas)| self.level(machine, replicas, level)).await;
            replicas = read.into_iter().flatten().collect();
        }
        replicas
    }

    async fn level(&self, machine: MachineId, replicas: Vec<Replica>, level: Level) -> Vec<Replica> {
        let (mut connection, mut read) = (self.fleet.connect(&self.census.address(machine)), Vec::new());
        for mut replica in replicas {
            match read_level(&mut connection, replica.group, level, self.reach.clone()).await {
                Ok(pages) => {
                    replica.pages.extend(pages);
                    read.push(replica);
                }
                // Each of its other replicas would cost another timeout.
                Err(_) if !connection.is_open() => break,
                Err(_) => {}
            }
        }
        read
    }

    async fn copies(&self, machine: MachineId, top: u8) -> Result<Copies> {
        let (mut connection, mut all) = (self.fleet.connect(&self.census.address(machine)), Vec::new());
        for level in (1..=top).map(Level) {
            let mut rest = Some(self.reach.clone());
            while let Some(keys) = rest {
                let request = AdminRequest::Copies { level, keys: keys.clone() };
                let AdminReply::Copies { copy, next } = connection.call(request).await? else {
                    return Err(unexpected(connection.address()));
                };
                all.push(copy);
                rest = next.map(|low| Fences { low, ..keys });
            }
        }
        Ok(Copies { machine, copies: all })
    }
}
