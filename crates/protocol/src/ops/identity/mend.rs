//! A group's part in a [merge](crate::recovery::merge): it says what it knows of rebuilt keys, and changes those that no client has.
//!
//! A replica applies its log without reading its disk, so the leader judges which keys clients have changed since the merge read them.
//! As with a [conditional write](crate::ops::records::conditions), Raft commits the entry behind exactly the commands that it has seen.

use rightlink_tree::{Fences, High, Key, Level, Point, Records, Revision};
use rightlink_wire::index_keys;

use super::recover::reply;
use crate::Index;
use crate::admin::merge::{Mending, MergePage, Rebuilt};
use crate::admin::recovery::{SOUND_PART_BYTES, end_of_part};
use crate::env::Storage;
use crate::ops::records::unapplied::{self, Unapplied};
use crate::ops::records::write;
use crate::ops::{Applied, Proposals};
use crate::persist::Unread;
use crate::recovery::{RecoveryReply, Remnant};
use crate::state::{Cause, GroupMeta, GroupState};

const REMOVALS: [Cause; 3] = [Cause::Delete, Cause::RangeDelete, Cause::GiveUp];
const LEAVES_A_PAGE: usize = 64;
/// The room that a page has for the removals of each cause.
const REMOVAL_BYTES: usize = 64 << 10;

/// Why a leader cannot propose a [`Mending`] yet.
pub enum Obstacle {
    /// A command that it has yet to apply concerns one of the keys.
    Unapplied,
    Unread(Unread),
    /// The merge must read the keys again.
    Outdated,
}

/// Reads the first of `keys`, if the group serves them.
pub fn read(
    keys: &Fences,
    with_records: bool,
    state: &mut GroupState,
    storage: &mut Storage,
) -> Result<RecoveryReply, Unread> {
    let GroupState { nodes, ledger, .. } = state;
    let served = nodes.extent(Level::LEAF, Point::At(&keys.low)).and_then(|extent| extent.intersect(keys));
    let Some(served) = served else { return Ok(RecoveryReply::Outdated) };
    // The keys in the range of the parcel index may be its entries.
    let (keys, rebuilt) = match served.without(&index_keys()).find(|part| part.low == served.low) {
        Some(keys) => ledger.ext.rebuilt.first_among(&keys),
        None => (served.intersect(&index_keys()).expect("it begins there"), None),
    };
    let mut page = MergePage { rebuilt, seen: ledger.last_revision(), ..MergePage::empty(keys) };
    let Some(Rebuilt { resumed_at, .. }) = rebuilt.filter(|_| with_records) else {
        return Ok(RecoveryReply::ForMerge(page.into()));
    };
    let mut low = page.keys.low.clone();
    for passed in 1..=LEAVES_A_PAGE {
        let (pages, cache) = (&mut storage.pages, &mut storage.cache);
        let (fences, records) =
            match nodes.fetch_part(Point::At(&low), 0, None, pages, cache).expect("it is served").1 {
                Ok(part) => part,
                Err(unread) if passed == 1 => return Err(unread),
                Err(_) => break,
            };
        let mut part = Fences { low, high: fences.high.clone().min(page.keys.high.clone()) };
        part.high = end_of_part(records, &part, SOUND_PART_BYTES - page.records.bytes());
        records.within(&part).for_each(|record| _ = page.records.push(record));
        match part.high {
            High::Key(high) if page.keys.contains(&high) => low = high,
            _ => return Ok(with_removals(page, resumed_at, ledger)),
        }
        if page.records.bytes() >= SOUND_PART_BYTES {
            break;
        }
    }
    page.keys.high = High::Key(low);
    Ok(with_removals(page, resumed_at, ledger))
}

/// Adds the removals that have at least the revision `since`. The page ends early if they are many.
fn with_removals(mut page: MergePage, since: Revision, ledger: &GroupMeta) -> RecoveryReply {
    for cause in REMOVALS {
        let keys = page.keys.clone();
        let notes = ledger.ext.removals.since(cause, &keys, since).filter(|(_, at)| !at.is_of_salvage());
        let list = if cause == Cause::GiveUp { &mut page.unexplained } else { &mut page.deleted };
        let mut room = REMOVAL_BYTES;
        for (range, _) in notes {
            let Some(rest) = room.checked_sub(crate::recovery::overhead(&range)) else {
                page.keys.high = High::Key(range.low);
                break;
            };
            room = rest;
            list.push(range);
        }
    }
    if ledger.ext.removals.has_dropped_deletes(since) {
        page.unexplained = vec![page.keys.clone()];
    }
    page.records = page.records.clip(&page.keys);
    RecoveryReply::ForMerge(page.into())
}

/// Has the `remnants` that an operator saves say what clients have deleted, since a key that one lacks may only never have reached it.
/// If that takes too much room, they end early, at the key that is returned.
pub fn add_deletes(remnants: &mut Vec<Remnant>, ledger: &GroupMeta) -> Option<Key> {
    let mut bytes = 0;
    for (place, Remnant { fences, records, ext, .. }) in remnants.iter_mut().enumerate() {
        let whole = fences.clone();
        for cause in [Cause::Delete, Cause::RangeDelete] {
            let keys = fences.clone();
            for (range, at) in ledger.ext.removals.within(cause, &keys).filter(|(_, at)| !at.is_of_salvage())
            {
                if bytes > REMOVAL_BYTES && range.low > keys.low {
                    fences.high = High::Key(range.low);
                    break;
                }
                bytes += crate::recovery::overhead(&range);
                ext.deletes.push((range, at));
            }
        }
        if *fences != whole {
            *records = records.clip(fences).into();
            let end = fences.high.key().cloned();
            remnants.truncate(place + 1);
            return end;
        }
    }
    None
}

/// The leader's half: leaves out the changes of keys that have been written or deleted since the merge read them.
pub fn plan(
    mending: &Mending,
    state: &mut GroupState,
    proposals: &Proposals,
    storage: &mut Storage,
) -> Result<Mending, Obstacle> {
    if !is_current(mending, state) {
        return Err(Obstacle::Outdated);
    }
    let (mut unapplied, mut changes, mut emptied) =
        (Unapplied::default(), Records::default(), Vec::<Fences>::new());
    if !mending.changes.is_empty() {
        unapplied.catch_up(proposals);
    }
    let (GroupState { nodes, ledger, .. }, since) = (state, mending.seen.next());
    let is_pending = |keys: &Fences| unapplied.may_put(keys) || unapplied.may_remove(keys);
    let is_removed = |keys: &Fences, since| {
        REMOVALS
            .into_iter()
            .any(|cause| ledger.ext.removals.since(cause, keys, since).any(|(_, at)| !at.is_of_salvage()))
    };
    for change in mending.changes.iter() {
        let key = unapplied::only(change.key);
        let bounds =
            nodes.serving(Level::LEAF, Point::At(change.key)).ok_or(Obstacle::Outdated)?.ext.revisions;
        if bounds.erased >= since && ledger.ext.removals.has_dropped_deletes(since) {
            return Err(Obstacle::Outdated);
        } else if is_pending(&key) {
            return Err(Obstacle::Unapplied);
        } else if is_removed(&key, since) {
            continue;
        } else if bounds.newest < since && change.value.is_some() {
            changes.push(change);
            continue;
        }
        let (pages, cache) = (&mut storage.pages, &mut storage.cache);
        let records = nodes.fetch_part(Point::At(change.key), 0, None, pages, cache).expect("it is served").1;
        let (fences, records) = records.map_err(Obstacle::Unread)?;
        if records.get(change.key).is_some_and(|own| own.revision >= since) {
            continue;
        }
        if change.value.is_none() {
            // A note for each key would displace those of clients' deletes, which later merges need. But a backup drops all
            // that a note covers, so none reaches over what has expired.
            let follows = |run: &mut Fences| {
                let Some(low) = run.high.key().filter(|low| fences.contains(low)) else { return false };
                let between = Fences::new(low, Some(change.key));
                between.is_empty()
                    || (records.within(&between).len() == 0
                        && changes.within(&between).len() == 0
                        && !is_pending(&between)
                        && !ledger.ext.removals.has_lost(&between)
                        && !is_removed(&between, mending.was.resumed_at))
            };
            let low = emptied.pop_if(follows).map_or(key.low, |run| run.low);
            emptied.push(Fences { low, high: key.high });
        }
        changes.push(change);
    }
    Ok(Mending { keys: mending.keys.clone(), changes, emptied, ..*mending })
}

/// Makes the changes, all with one revision by which a later merge tells them from clients' writes.
pub fn apply(mending: &Mending, at: Index, state: &mut GroupState) -> Applied {
    if !is_current(mending, state) {
        return reply(RecoveryReply::Outdated);
    }
    let Mending { keys, was, cutoff, changes, emptied, .. } = mending;
    let GroupState { nodes, ledger, .. } = state;
    if !changes.is_empty() {
        let revision = ledger.next_revision_of_salvage();
        for change in changes.iter() {
            nodes.edit(Level::LEAF, Point::At(change.key), at, |leaf| {
                write::change_leaf(change, revision, leaf, &ledger.ext.pins)
            });
        }
        emptied.iter().for_each(|keys| ledger.note_removal(Cause::RangeDelete, keys));
    }
    ledger.ext.rebuilt.set(keys.clone(), Rebuilt { cutoff: *cutoff, ..*was });
    let stored = changes.iter().filter(|change| change.value.is_some()).count() as u64;
    reply(RecoveryReply::Mended { stored, removed: changes.len() as u64 - stored })
}

/// Whether the group serves the keys, and no other merge has changed them since they were read.
fn is_current(Mending { keys, was, changes, .. }: &Mending, state: &GroupState) -> bool {
    state.nodes.extent(Level::LEAF, Point::At(&keys.low)).is_some_and(|extent| extent.encloses(keys))
        && !keys.is_empty()
        && !keys.overlaps(&index_keys())
        && changes.within(keys).len() == changes.len()
        && state.ledger.ext.rebuilt.first_among(keys) == (keys.clone(), Some(*was))
}
