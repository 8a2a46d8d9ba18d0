//! The last part of a check: the keys that the summaries left in doubt are read node by node, and judged.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use rightlink_check::{Doubt, Evidence, Flaw, Replica, Report, reach_of, verify_slice};
use rightlink_protocol::admin::ContentsReport;
use rightlink_tree::{Fences, GroupId, Level};

use super::reader::Reader;

/// Each takes a few connections, and a few hundred nodes from each replica.
const DOUBTS_AT_ONCE: usize = 32;
/// Nodes that are missing in this many readings are looked for in every group.
const READINGS_OF_LIKELY_GROUPS: usize = 2;

/// Adds the findings to `report`, and the groups whose leaders could not be read to `unreachable`.
///
/// A violation is final. Anything else may be a move or a repair under way, so those keys are read again. It fails the
/// check only if every reading for `settle` has had it, however long one reading takes.
pub async fn resolve(
    reader: &Reader<'_>,
    mut doubts: Vec<Doubt>,
    settle: Duration,
    report: &mut Report,
    unreachable: &mut BTreeSet<GroupId>,
) {
    let mut first_ended = None::<Instant>;
    for reading in 1.. {
        let has_failed = !unreachable.is_empty() || !report.violations.is_empty();
        let is_last = has_failed || first_ended.map_or(Duration::ZERO, |at| at.elapsed()) >= settle;
        let judged = stream::iter(std::mem::take(&mut doubts)).map(|doubt| judge(reader, doubt));
        let mut judged = judged.buffered(DOUBTS_AT_ONCE);
        while let Some((mut doubt, found, unled)) = judged.next().await {
            let is_settled = found.is_whole() && found.damaged.is_empty() && unled.is_empty();
            if is_last || is_settled || !found.violations.is_empty() {
                report.add(found);
                unreachable.extend(unled);
                continue;
            }
            let lacks_nodes =
                found.unsettled.iter().any(|finding| matches!(finding.flaw, Flaw::Gap | Flaw::Root));
            if lacks_nodes && reading >= READINGS_OF_LIKELY_GROUPS {
                doubt.groups.extend(reader.roll().groups.keys());
            }
            doubts.push(doubt);
        }
        if doubts.is_empty() {
            return;
        }
        first_ended.get_or_insert_with(Instant::now);
        for (&group, seats) in &reader.refresh().await.groups {
            seats.leader.into_iter().for_each(|leader| reader.try_again((leader, group)));
        }
    }
}

/// Reads the parents before their children, so that none is ahead. The parents are then read again, and now none may be
/// behind. Returns also the groups whose leaders could not be read.
async fn judge(reader: &Reader<'_>, mut doubt: Doubt) -> (Doubt, Report, BTreeSet<GroupId>) {
    let (roll, reach, above) = (reader.roll(), reach_of(&doubt.keys), doubt.level.above());
    let blank = |groups: &BTreeSet<GroupId>| {
        let seats = groups.iter().filter_map(|&group| Some((group, roll.groups.get(&group)?)));
        let replicas = seats.flat_map(|(group, seats)| {
            let blank = move |&machine| Replica {
                machine,
                group,
                leads: seats.leader == Some(machine),
                pages: vec![],
            };
            seats.holders.iter().map(blank)
        });
        replicas.collect::<Vec<_>>()
    };
    let mut replicas = read(reader, blank(&doubt.groups), above, &reach).await;
    let new_homes = &homes_of_children(&replicas, &reach) - &doubt.groups;
    replicas.extend(read(reader, blank(&new_homes), above, &reach).await);
    doubt.groups.extend(new_homes);
    let replicas = read(reader, replicas, doubt.level, &reach).await;
    let leaders = replicas
        .iter()
        .filter(|replica| replica.leads)
        .map(|&Replica { machine, group, leads, .. }| Replica { machine, group, leads, pages: vec![] });
    let reread = read(reader, leaders.collect(), above, &reach).await;

    let is_unled =
        |group: &GroupId| roll.groups.contains_key(group) && reread.iter().all(|it| it.group != *group);
    let unled = doubt.groups.iter().copied().filter(is_unled).collect();
    let report =
        verify_slice(&Evidence { replicas, reread, copies: doubt.copies.clone() }, doubt.level, &doubt.keys);
    (doubt, report, unled)
}

fn homes_of_children(replicas: &[Replica], keys: &Fences) -> BTreeSet<GroupId> {
    let nodes = replicas.iter().flat_map(|replica| &replica.pages).flat_map(|page| &page.nodes);
    let children = nodes.flat_map(|node| match &node.contents {
        ContentsReport::Interior { children } => &children[..],
        _ => &[],
    });
    children.filter(|child| child.fences.overlaps(keys)).map(|child| child.group).collect()
}

/// Adds one level's nodes over these keys to each replica. A replica that fails is left out.
async fn read(reader: &Reader<'_>, replicas: Vec<Replica>, level: Level, keys: &Fences) -> Vec<Replica> {
    let read = async |mut replica: Replica| {
        let mut rest = Some(keys.clone());
        while let Some(keys) = rest {
            let (page, next) = reader.nodes((replica.machine, replica.group), level, keys.clone()).await?;
            replica.pages.push(page);
            rest = next.map(|low| Fences { low, ..keys });
        }
        Some(replica)
    };
    join_all(replicas.into_iter().map(read)).await.into_iter().flatten().collect()
}
