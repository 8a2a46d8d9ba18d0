//! A page of the change feed: a scan that leaves out what its reader has seen, and skips unchanged leaves unread.
//!
//! The group keeps nothing for a reader. A deleted key leaves only its leaf's `erased` revision, so such a leaf is sent whole.

use rightlink_tree::{Fences, GroupId, High, Key, Level, Point, Records, Revision};
use rightlink_wire::{ChangePage, Changes, Epoch, Failure, FailureKind, Outcome};

use super::read::{Miss, Reader};
use crate::base::planted::planted;
use crate::persist::Unread;
use crate::roster::Roster;
use crate::state::GroupState;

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
    reader: &mut Reader<'_>,
) -> Result<Outcome, Miss> {
    let (mut page, mut room) = (source.empty_page(), Room::of(request));
    let (mut low, mut work) = (Key::from(&request.scan.from[..]), 0);
    let end = High::from_bound(request.scan.to.as_deref());
    page.end = loop {
        match read_part(&low, request, reader, &mut page, &mut room) {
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
    if let Some(segment) = node.leaf().filter(|_| node.is_segment()) {
        keys = segment.first_alike(&keys, reader.pages).map_err(Miss::Unread)?;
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
    // A reader that has seen nothing has nothing to delete.
    let is_replaced = since > Revision::NONE && bounds.erased >= since && !planted!(FeedIgnoresDeletes);
    let records = match reader.changed_since(Point::At(low), if is_replaced { Revision::NONE } else { since })
    {
        // The damage may be in another leaf of the segment.
        Err(Miss::Unread(Unread::Damaged(_))) => {
            let (_, fences, records) = reader.part(Point::At(low), room.rows, request.scan.to.as_deref())?;
            part.high = part.high.min(fences.high.clone());
            records.clone()
        }
        records => records?,
    };
    for record in records.within(&part).filter(|record| is_replaced || record.revision >= since) {
        assert!(page.records.push(record), "leaves are read from left to right");
        room.spend(1, record.packed_len());
        if room.is_used_up() {
            part.high = High::Key(Key::after(record.key));
            break;
        }
    }
    if is_replaced {
        match page.replaced.last_mut() {
            Some(last) if last.high.is(low) => last.high = part.high.clone(),
            _ => {
                room.spend(0, part.bounds().map(|key| key.len()).sum());
                page.replaced.push(part.clone());
            }
        }
    }
    Ok((part.high, WORK_OF_READING))
}
