//! A page of the change feed: a scan that leaves out what its reader has seen, and skips unchanged leaves unread.
//!
//! The group keeps nothing for a reader. Its [notes](RemovalNotes) say which keys have been deleted. For a reader that is further behind
//! than those reach, a delete leaves only its leaf's `erased` revision, so such a leaf is sent whole.

use rightlink_tree::{Fences, GroupId, High, Key, Level, Point, RangeSet, Record, Records, Revision};
use rightlink_wire::{ChangePage, Changes, Epoch, Failure, FailureKind, Outcome};

use super::read::{Miss, Reader};
use crate::base::planted::planted;
use crate::persist::Unread;
use crate::roster::Roster;
use crate::state::{Cause, GroupState, HangSearch, RemovalNotes};

/// Bounds the work of one page. It is counted in leaves that are skipped.
const WORK_A_PAGE: usize = 4096;
/// The work of looking through one leaf's records.
const WORK_OF_READING: usize = 32;

/// What a page says of the state from which it was read.
#[derive(Clone, Copy)]
pub struct Source {
    pub group: GroupId,
    pub epoch: Epoch,
    pub last_revision: Revision,
}

impl Source {
    pub fn of(state: &GroupState, roster: &Roster) -> Source {
        // A group logs a recovery's fence before that changes its keys, but the roster may come later.
        let recovery = u16::from(roster.recoveries().max(state.ledger.handoffs.fenced_by())).into();
        let epoch = Epoch { cluster: roster.cluster.0, recovery };
        Source { group: state.group(), epoch, last_revision: state.ledger.last_revision() }
    }

    pub fn empty_page(self) -> ChangePage {
        let Source { group, epoch, last_revision } = self;
        let next_revision =
            if planted!(FeedSkipsNextRevision) { last_revision.next() } else { last_revision }.next();
        ChangePage {
            replaced: Vec::new(),
            records: Records::default(),
            end: None,
            next_revision,
            group,
            epoch,
            removals: None,
        }
    }
}

/// Reads one page from this group's neighbouring leaves. `patient` means what it does for [`Reader::scan`].
pub fn read(
    request: &Changes,
    source: Source,
    patient: bool,
    notes: &RemovalNotes,
    reader: &mut Reader<'_>,
) -> Result<Outcome, Miss> {
    let (mut page, mut room) = (source.empty_page(), Room::of(request));
    let (mut low, mut work) = (Key::from(&request.scan.from[..]), 0);
    let end = High::from_bound(request.scan.to.as_deref());
    page.end = loop {
        match read_part(&low, request, notes, reader, &mut page, &mut room) {
            Ok((High::Key(high), cost)) if end.is_above(&high) => (low, work) = (high, work + cost),
            Ok(_) => break None,
            Err(Miss::Unread(Unread::Damaged(_))) if work == 0 && !patient => {
                return refuse_damaged(low, reader);
            }
            Err(miss) if work == 0 => return Err(miss),
            Err(miss @ Miss::Unread(_)) if patient => return Err(miss),
            Err(_) => break Some(low.into()),
        }
        if work >= WORK_A_PAGE || room.is_used_up() {
            break Some(low.into());
        }
    };
    Ok(Outcome::Changes(Box::new(page)))
}

/// Refuses the leaf that has the key `low`, and says where it ends, so that the reader can go on from there.
fn refuse_damaged(low: Key, reader: &mut Reader<'_>) -> Result<Outcome, Miss> {
    let node = reader.nodes.serving(Level::LEAF, Point::At(&low)).ok_or(Miss::Elsewhere)?;
    let mut keys = Fences { low, high: node.fences().high.clone() };
    if let Some(leaf) = node.leaf().filter(|_| node.is_read_by_parts(reader.pages)) {
        keys = leaf.first_alike(&keys, HangSearch::None, reader.pages).map_err(Miss::Unread)?;
    }
    let failure =
        Failure::new(FailureKind::Busy, "the key's leaf is damaged, and could not be read from disk");
    Ok(Outcome::Failed(Failure { range: Some(keys), ..failure }))
}

/// What a page may still take.
pub(super) struct Room {
    rows: usize,
    bytes: usize,
}

impl Room {
    pub fn of(request: &Changes) -> Room {
        Room { rows: request.scan.row_limit(), bytes: request.scan.byte_limit() }
    }

    pub fn spend(&mut self, rows: usize, bytes: usize) {
        (self.rows, self.bytes) = (self.rows.saturating_sub(rows), self.bytes.saturating_sub(bytes));
    }

    pub fn is_used_up(&self) -> bool {
        self.rows == 0 || self.bytes == 0
    }
}

/// Adds the changes from `low` to the end of its leaf, of its step or of the room. Returns where they end, and the work done.
fn read_part(
    low: &Key,
    request: &Changes,
    notes: &RemovalNotes,
    reader: &mut Reader<'_>,
    page: &mut ChangePage,
    room: &mut Room,
) -> Result<(High, usize), Miss> {
    let node = reader.nodes.serving(Level::LEAF, Point::At(low)).ok_or(Miss::Elsewhere)?;
    let (since, step_end) = request.since_at(low);
    let since = if planted!(FeedIgnoresSteps) { request.since } else { since };
    let mut part = Fences { low: low.clone(), high: step_end.min(node.fences().high.clone()) };
    let bounds = node.ext.revisions;
    if bounds.newest < since {
        return Ok((part.high, 1));
    }
    let has_changed_since_snapshot =
        reader.view.as_ref().is_some_and(|view| node.last_change() > view.revision());
    let rows = room.rows;
    let read_leaf = |part: &mut Fences, reader: &mut Reader<'_>| {
        let (_, fences, records) = reader.part(Point::At(low), rows, request.scan.to.as_deref())?;
        part.high = part.high.clone().min(fences.high.clone());
        Ok(records.clone())
    };
    // The notes then have later deletes too, which may hide earlier ones. They are taken for changes, and the records say what was there.
    let past = has_changed_since_snapshot.then(|| read_leaf(&mut part, reader)).transpose()?;
    // A reader that has seen nothing has nothing to delete.
    let is_erased = since > Revision::NONE && bounds.erased >= since && !planted!(FeedIgnoresDeletes);
    let mut replaced = if is_erased { deleted_since(since, &mut part, notes, room) } else { Vec::new() };
    let has_range = replaced.iter().any(|keys| keys.only_key().is_none());
    let least = if has_range { Revision::NONE } else { since };
    let records = match past.map_or_else(|| reader.changed_since(Point::At(low), least), Ok) {
        // The damage may be in another leaf of the segment.
        Err(Miss::Unread(Unread::Damaged(_))) => read_leaf(&mut part, reader)?,
        records => records?,
    };
    // A key that has been put again is only that.
    replaced.retain(|keys| {
        keys.only_key().is_none_or(|key| records.get(key).is_none_or(|record| record.value.is_none()))
    });
    let mut ranges = replaced.iter().peekable();
    let is_sent = |record: &Record<'_>| {
        while ranges.next_if(|keys| !keys.high.is_above(record.key)).is_some() {}
        record.revision >= since || ranges.peek().is_some_and(|keys| keys.contains(record.key))
    };
    for record in records.within(&part).filter(is_sent) {
        assert!(page.records.push(record), "leaves are read from left to right");
        room.spend(1, record.packed_len());
        if room.is_used_up() {
            part.high = High::Key(Key::after(record.key));
            break;
        }
    }
    for keys in replaced.iter().filter_map(|keys| keys.intersect(&part)) {
        match page.replaced.last_mut() {
            Some(last) if last.high.is(&keys.low) && last.only_key().or(keys.only_key()).is_none() => {
                last.high = keys.high
            }
            _ => page.replaced.push(keys),
        }
    }
    Ok((part.high, WORK_OF_READING))
}

/// Returns the keys and the ranges of `part` that have been deleted since that revision, in order, or else the whole of it.
/// It ends the part where they have taken half of the room.
fn deleted_since(since: Revision, part: &mut Fences, notes: &RemovalNotes, room: &mut Room) -> Vec<Fences> {
    let size = |keys: &Fences| keys.bounds().map(|key| key.len()).sum();
    if !notes.has_every_delete(part, since) {
        room.spend(0, size(part));
        return vec![part.clone()];
    }
    let mut deleted = RangeSet::default();
    for cause in [Cause::RangeDelete, Cause::Delete] {
        let least = room.bytes / 2;
        let whole = part.clone();
        for (keys, _) in notes.since(cause, &whole, since) {
            deleted.insert(&keys);
            room.spend(0, size(&keys));
            if room.bytes <= least {
                part.high = keys.high.min(part.high.clone());
                break;
            }
        }
    }
    deleted.iter().collect()
}
