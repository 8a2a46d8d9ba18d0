//! The last part of a check: the keys that the summaries left in doubt are read node by node, and judged.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use rand::seq::IteratorRandom;
use rightlink_census::fleet::for_each;
use rightlink_check::{Doubt, Evidence, Flaw, Replica, Report, Tally, reach_of, verify_slice};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_tree::{Fences, GroupId, Level};

use super::reader::{Reader, Seat};

/// Each takes a few connections, and a few hundred nodes from each replica.
const DOUBTS_AT_ONCE: usize = 32;
/// Nodes that have been missing in this many readings are looked for at every group's leader.
const READINGS_OF_LIKELY_GROUPS: usize = 3;

/// Adds the findings to `tally`, and the groups whose leaders could not be read to `unreachable`.
pub async fn resolve(
    reader: &Reader<'_>,
    mut doubts: Vec<Doubt>,
    settle: Duration,
    tally: &mut Tally,
    unreachable: &mut BTreeSet<GroupId>,
) {
    while !doubts.is_empty() {
        read_until_settled(reader, doubts, settle, tally, unreachable).await;
        doubts = if unreachable.is_empty() { tally.misfits() } else { Vec::new() };
    }
}

/// A violation is final. Anything else may be a move or a repair under way, so those keys are read again. It fails the
/// check only if every reading for `settle` has had it, however long one reading takes.
async fn read_until_settled(
    reader: &Reader<'_>,
    doubts: Vec<Doubt>,
    settle: Duration,
    tally: &mut Tally,
    unreachable: &mut BTreeSet<GroupId>,
) {
    let (mut first_ended, mut has_violation) = (None::<Instant>, false);
    let mut doubts: Vec<_> = doubts.into_iter().map(|doubt| (doubt, 0)).collect();
    loop {
        let has_failed = !unreachable.is_empty() || has_violation;
        let is_last = has_failed || first_ended.map_or(Duration::ZERO, |at| at.elapsed()) >= settle;
        let judged = stream::iter(std::mem::take(&mut doubts)).map(|(mut doubt, misses)| async move {
            let most_misses = if is_last { 1 } else { READINGS_OF_LIKELY_GROUPS };
            let homes = match misses < most_misses {
                true => homes_by_copies(reader, &doubt).await,
                false => homes_by_leaders(reader, &doubt).await,
            };
            doubt.groups.extend(homes);
            (judge(reader, &doubt).await, doubt, misses)
        });
        let mut judged = judged.buffered(DOUBTS_AT_ONCE);
        while let Some(((found, unled), doubt, misses)) = judged.next().await {
            let is_settled = found.is_whole() && found.damaged.is_empty() && unled.is_empty();
            if is_last || is_settled || !found.violations.is_empty() {
                has_violation |= !found.violations.is_empty();
                tally.settle(&doubt, found);
                unreachable.extend(unled);
            } else {
                let lacks_nodes = found.unsettled.iter().any(|it| matches!(it.flaw, Flaw::Gap | Flaw::Root));
                doubts.push((doubt, misses + usize::from(lacks_nodes)));
            }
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
async fn judge(reader: &Reader<'_>, doubt: &Doubt) -> (Report, BTreeSet<GroupId>) {
    let (roll, reach, above) = (reader.roll(), reach_of(&doubt.keys), doubt.level.above());
    let seats = doubt.groups.iter().filter_map(|&group| Some((group, roll.groups.get(&group)?)));
    let blank = seats.flat_map(|(group, seats)| {
        let blank =
            move |&machine| Replica { machine, group, leads: seats.leader == Some(machine), pages: vec![] };
        seats.holders.iter().map(blank)
    });
    let replicas = read(reader, blank.collect(), above, &reach).await;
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
    (report, unled)
}

/// Returns where some machine's copies place the nodes and their parents now. That is only a hint.
async fn homes_by_copies(reader: &Reader<'_>, doubt: &Doubt) -> Vec<GroupId> {
    let (roll, mut homes) = (reader.roll(), Vec::new());
    let Some(machine) = roll.census.up().choose(&mut rand::rng()).map(|status| status.machine) else {
        return homes;
    };
    for level in [doubt.level, doubt.level.above()] {
        let request = AdminRequest::Copies { level: level.above(), keys: reach_of(&doubt.keys) };
        let read =
            |reply| if let AdminReply::Copies { copy, .. } = reply { Some(copy.children) } else { None };
        homes
            .extend(reader.ask(machine, request, read).await.unwrap_or_default().iter().map(|run| run.group));
    }
    homes
}

/// Returns the groups whose leaders have any of the nodes or their parents.
async fn homes_by_leaders(reader: &Reader<'_>, doubt: &Doubt) -> Vec<GroupId> {
    let roll = reader.roll();
    let leaders = roll.groups.iter().filter_map(|(&group, seats)| Some((seats.leader?, group)));
    let places = leaders.flat_map(|seat| [(seat, doubt.level), (seat, doubt.level.above())]);
    let look = async |(seat, level): (Seat, Level)| {
        let (page, _) = reader.nodes(seat, level, reach_of(&doubt.keys)).await?;
        (!page.nodes.is_empty()).then_some(seat.1)
    };
    for_each(places, look).await.into_iter().flatten().collect()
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
