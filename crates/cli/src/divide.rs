//! Cutting the key space into ranges of about equal size, without knowing what the keys look like.
//!
//! The tree has already done it: a node on level 1 has up to 512 leaves of 32 KiB below it, and the few nodes on
//! level 2 list them all. These are only hints. Whatever the cuts, the pieces tile what they were cut from.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use rightlink_census::fleet::for_each;
use rightlink_census::{Census, Fleet, Group};
use rightlink_client::AdminConnection;
use rightlink_protocol::admin::{AdminReply, AdminRequest, ContentsReport};
use rightlink_tree::{Fences, GroupId, Key, Level, RangeSet};

const PARENTS: Level = Level(2);

/// From the nodes' homes. A machine's copies can be so stale that they give no cuts at all.
pub async fn cuts(fleet: &Fleet, census: &Census) -> BTreeSet<Key> {
    let groups = census.tree_groups();
    for_each(groups, |group| cuts_of(group, fleet, census)).await.into_iter().flatten().collect()
}

async fn cuts_of(mut group: Group<'_>, fleet: &Fleet, census: &Census) -> Vec<Key> {
    group.replicas.sort_by_key(|(_, replica)| Reverse(replica.applied));
    for (machine, _) in group.replicas {
        if let Some(cuts) = read_cuts(&mut fleet.connect(&census.shard_address(machine)), group.id).await {
            return cuts;
        }
    }
    Vec::new()
}

async fn read_cuts(connection: &mut AdminConnection, group: GroupId) -> Option<Vec<Key>> {
    let (mut cuts, mut rest) = (Vec::new(), Some(Key::first()));
    while let Some(from) = rest {
        let request = AdminRequest::Nodes { group, level: PARENTS, keys: Fences::new(&from, None) };
        let Ok(AdminReply::Nodes { nodes, next, .. }) = connection.call(request).await else { return None };
        for node in nodes {
            if let ContentsReport::Interior { children } = node.contents {
                cuts.extend(children.into_iter().map(|child| child.fences.low));
            }
        }
        rest = next;
    }
    Some(cuts)
}

/// The keys of the groups, as their replicas list them. Like the cuts, this is only a hint.
#[derive(Clone, Default)]
pub struct Extents {
    pub served: RangeSet,
    pub down: RangeSet,
    /// Whether a group may serve although none of its replicas has listed its keys.
    pub has_unseen: bool,
}

pub async fn extents(fleet: &Fleet, census: &Census) -> Extents {
    // It may be only this computer that cannot reach a group's leader.
    let try_group = |(machine, group)| async move {
        fleet
            .probe(&census.shard_address(machine), AdminRequest::try_group(group))
            .await
            .is_ok()
            .then_some(group)
    };
    let out_of_sight = &for_each(census.tries(), try_group).await;
    let lists = for_each(census.tree_groups(), |mut group| async move {
        let serves = group.leader().is_some() || out_of_sight.contains(&Some(group.id));
        group.replicas.sort_by_key(|(_, replica)| Reverse(replica.applied));
        for (machine, _) in group.replicas {
            if let Some(list) =
                read_extents(&mut fleet.connect(&census.shard_address(machine)), group.id).await
            {
                return (serves, Some(list));
            }
        }
        (serves, None)
    });
    let mut all = Extents { has_unseen: census.up().next().is_none(), ..Extents::default() };
    for (serves, list) in lists.await {
        all.has_unseen |= serves && list.is_none();
        list.iter()
            .flatten()
            .for_each(|extent| if serves { &mut all.served } else { &mut all.down }.insert(extent));
    }
    all
}

async fn read_extents(connection: &mut AdminConnection, group: GroupId) -> Option<Vec<Fences>> {
    let (mut all, mut rest) = (Vec::new(), Some(Key::first()));
    while let Some(from) = rest {
        let request = AdminRequest::Extents { group, from };
        let Ok(AdminReply::Extents { extents, next }) = connection.call(request).await else { return None };
        all.extend(extents);
        rest = next;
    }
    Some(all)
}

pub fn divide(ranges: Vec<Fences>, cuts: &BTreeSet<Key>) -> Vec<Fences> {
    let mut pieces = Vec::new();
    for mut rest in ranges {
        let high = rest.high.clone();
        for cut in cuts.range(Key::after(&rest.low)..).take_while(|cut| high.is_above(cut)) {
            pieces.push(Fences::new(&std::mem::replace(&mut rest.low, cut.clone()), Some(cut)));
        }
        pieces.push(rest);
    }
    pieces
}
