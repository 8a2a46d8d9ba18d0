//! A group's answer to a [sweep](rightlink_wire::Sweep): the pages of all its extents in a range, or where those have changed.

use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{Fences, High, Key, Level, Revision};
use rightlink_wire::{
    Activity, Changes, Cost, GroupCounters, Groups, Lineage, Op, Outcome, Scan, Signed, Sweep, Swept, Watch,
};
use xxhash_rust::xxh3::xxh3_64;

use super::changes::Source;
use super::read::Miss;
use crate::Index;
use crate::base::planted::planted;
use crate::env::Context;
use crate::ops::{Command, Proposals};
use crate::persist::Unread;
use crate::roster::{Roster, is_roster_group};
use crate::state::{GroupState, Nodes};

/// Bounds the work of one answer with pages. A leaf counts once, and once more for each KiB.
const WORK_OF_PAGES: usize = 2048;
/// A summary has no limit on its size by which a reader could bound what it holds.
const SUMMARY_BYTES: usize = 32 << 10;
/// After an extent that is on disk, so many more are asked for, so that the next request finds them.
const EXTENTS_READ_AHEAD: usize = 64;
/// Bounds the work of one answer about activity, to about a millisecond.
const LEAVES_OF_ACTIVITY: usize = 16_384;
/// A reader waits so long for the group to take its counters up, and is then answered without that.
pub const AIM_PATIENCE: Duration = Duration::from_millis(300);

/// Keeps the code of a revision from passing for that of a lineage.
#[derive(Clone, Copy)]
enum Counter {
    Revision,
    Lineage,
}

/// Answers a sweep that names no group.
pub fn groups(sweep: &Sweep, roster: &Roster) -> Outcome {
    let groups = roster.groups.keys().copied().filter(|&group| !is_roster_group(group)).collect();
    let keys = sweep.keys();
    let coverage = coverage_of(&keys.low, &keys.high);
    Outcome::Swept(Box::new(Swept::Groups(Groups { groups, keys, coverage })))
}

/// Where two ranges meet, their hashes cancel. So only ranges that tile some keys add up to the coverage of those.
fn coverage_of(low: &[u8], high: &High) -> u64 {
    high.key().map_or(0, |high| xxh3_64(high)).wrapping_sub(xxh3_64(low))
}

/// Makes the sweep's read at each extent in turn, by `read_page`. One that is refused is left for the reader to ask about by its key.
pub fn pages(
    sweep: &Sweep,
    state: &mut GroupState,
    mut read_page: impl FnMut(&Op, &mut GroupState) -> Result<Outcome, Miss>,
) -> Result<Outcome, Miss> {
    let (keys, mut read) = (sweep.keys(), sweep.read.clone());
    let room = if let Cost::Page(scan) = read.declaration().cost { scan.byte_limit() } else { SUMMARY_BYTES };
    let (mut pages, mut bytes, mut work) = (Vec::new(), 0, 0);
    let mut next = extent_from(&High::Key(keys.low.clone()), &keys, &state.nodes);
    while let Some(extent) = next.clone().filter(|_| work < WORK_OF_PAGES && bytes < room) {
        let low = Bytes::from(extent.low.clone());
        read.begin_at(low.clone());
        let page = match read_page(&read, state) {
            Err(Miss::Unread(unread @ Unread::Reading(_))) => {
                let later = state.nodes.leaf_extents(&Fences { low: extent.low, ..keys }).skip(1);
                for later in Vec::from_iter(later.take(EXTENTS_READ_AHEAD)) {
                    work += work_in(&later, &state.nodes);
                    if work >= WORK_OF_PAGES {
                        break;
                    }
                    read.begin_at(later.low.into());
                    _ = read_page(&read, state);
                }
                if pages.is_empty() {
                    return Err(Miss::Unread(unread));
                }
                break;
            }
            page => page.ok(),
        };
        let mut passed = extent.high.clone();
        if let Some(mut page) = page
            && let Some(end) = page.end_mut().map(|end| High::from_bound(end.as_deref()))
        {
            bytes += Swept::weigh(&low, &page);
            if bytes > room && !pages.is_empty() {
                break;
            }
            // A reader of rows takes the rest of a long extent in larger pages, and several at once.
            passed = if matches!(page, Outcome::Summary(_)) { end } else { end.max(passed) };
            pages.push((low, page));
        }
        work += work_in(&Fences { low: extent.low, high: passed.clone() }, &state.nodes);
        next = extent_from(&passed, &keys, &state.nodes);
    }
    Ok(Outcome::Swept(Box::new(Swept::Pages { pages, next: next.map(|extent| extent.low.into()) })))
}

/// Returns the first keys that the group serves among `keys`, from `start` on.
fn extent_from(start: &High, keys: &Fences, nodes: &Nodes) -> Option<Fences> {
    let rest = keys.intersect(&Fences { low: start.key()?.clone(), high: keys.high.clone() })?;
    nodes.leaf_extents(&rest).next()?.intersect(&rest)
}

fn work_in(keys: &Fences, nodes: &Nodes) -> usize {
    nodes.overlapping(Level::LEAF, keys).take(WORK_OF_PAGES).map(|node| 1 + (node.bytes() >> 10)).sum()
}

/// Says where `request` would find anything, without reading a leaf. The group has applied its log up to `applied`.
pub fn activity(
    request: &Changes,
    watch: Watch,
    applied: Index,
    state: &GroupState,
    env: &Context,
) -> Outcome {
    if watch.unless_at == Some(applied.0) || (watch.unless_at.is_some() && planted!(WatchNeverLooksAgain)) {
        return Outcome::Swept(Box::new(Swept::Unchanged));
    }
    let Scan { from, to, .. } = &request.scan;
    let asked = Fences::new(from, to.as_deref());
    let mut leaves = state.nodes.overlapping(Level::LEAF, &asked).filter(|node| !node.leaving);
    let mut extents: Vec<(&Key, &High, Revision)> = Vec::new();
    for node in leaves.by_ref().take(LEAVES_OF_ACTIVITY) {
        let (Fences { low, high }, newest) = (node.fences(), node.ext.revisions.newest);
        let (low, high) = (low.max(&asked.low), high.min(&asked.high));
        match extents.last_mut() {
            Some(last) if last.1.is(low) => (last.1, last.2) = (high, newest.max(last.2)),
            _ => extents.push((low, high, newest)),
        }
    }
    let mut next = leaves.next().map(|node| &node.fences().low);
    let looked_at = Fences::new(&asked.low, next.or(asked.high.key()).map(|end| &end[..]));
    // A reader that keeps what has expired must also hear of removals that have left no mark on a leaf.
    for (keys, revision) in state.ledger.ext.removals.all_since(&looked_at, request.since) {
        let first = extents.partition_point(|(_, high, _)| !high.is_above(&keys.low));
        let touched = extents[first..].iter_mut().take_while(|(low, ..)| keys.high.is_above(low));
        touched
            .filter(|_| !planted!(WatchIgnoresRemovals))
            .for_each(|extent| extent.2 = revision.max(extent.2));
    }
    let (mut changed, mut coverage, mut bytes) = (Vec::new(), 0_u64, 0);
    for (low, high, newest) in extents {
        if bytes >= request.scan.byte_limit() || changed.len() >= request.scan.row_limit() {
            next = Some(low);
            break;
        }
        coverage = coverage.wrapping_add(coverage_of(low, high));
        if newest >= request.since {
            changed.push((Fences { low: low.clone(), high: high.clone() }, newest));
            bytes += 16 + low.len() + high.key().map_or(0, |high| high.len());
        }
    }
    let sign =
        |counter, value| Signed { value, code: code_of(counter, value, &env.roster).unwrap_or_default() };
    Outcome::Swept(Box::new(Swept::Activity(Activity {
        changed,
        coverage,
        next: next.cloned().map(Into::into),
        counters: GroupCounters {
            last_revision: sign(Counter::Revision, state.ledger.last_revision().0),
            lineage: sign(Counter::Lineage, state.ledger.ext.descent.lineage().0),
        },
        epoch: Source::of(state, &env.roster).epoch,
        applied: applied.0,
    })))
}

fn code_of(counter: Counter, value: u64, roster: &Roster) -> Option<u64> {
    let recoveries = u16::from(roster.recoveries()).into();
    Some(roster.receipt_key()?.code(&[counter as u64, value, roster.cluster.0, recoveries]))
}

/// Proposes to take the group's counters up to the sweep's aim, as a handoff from the group that gave it would. Returns whether
/// they have yet to get there.
pub fn take_aim(sweep: &Sweep, state: &GroupState, proposals: &mut Proposals, env: &Context) -> bool {
    let Some(aim) = sweep.watch.and_then(|watch| watch.aim) else { return false };
    let checked = |counter, Signed { value, code }| {
        if code_of(counter, value, &env.roster) == Some(code) { value } else { 0 }
    };
    let revision = Revision(checked(Counter::Revision, aim.last_revision));
    let lineage = Lineage(checked(Counter::Lineage, aim.lineage));
    let is_behind = state.ledger.last_revision() < revision || state.ledger.ext.descent.lineage() < lineage;
    if !is_behind || state.nodes.leaf_extents(&sweep.keys()).next().is_none() {
        return false;
    }
    // One at a time, so that no reader can flood the log.
    if !proposals.pending_commands().any(|command| matches!(command, Command::CatchUp(..))) {
        proposals.push(&Command::CatchUp(revision, lineage));
    }
    true
}
