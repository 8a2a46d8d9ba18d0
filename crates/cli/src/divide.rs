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

/// Returns the keys of the groups that serve, as their leaders list them. Like the cuts, this is only a hint.
pub async fn served_keys(fleet: &Fleet, census: &Census) -> RangeSet {
    let mut served = RangeSet::default();
    let extents = for_each(census.tree_groups(), |group| extents_of(group, fleet, census)).await;
    extents.iter().flatten().for_each(|extent| served.insert(extent));
    served
}

async fn extents_of(group: Group<'_>, fleet: &Fleet, census: &Census) -> Vec<Fences> {
    let Some(leader) = group.leader() else { return Vec::new() };
    let mut connection = fleet.connect(&census.shard_address(leader));
    let (mut all, mut rest) = (Vec::new(), Some(Key::first()));
    while let Some(from) = rest
        && let Ok(AdminReply::Extents { extents, next }) =
            connection.call(AdminRequest::Extents { group: group.id, from }).await
    {
        all.extend(extents);
        rest = next;
    }
    all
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
