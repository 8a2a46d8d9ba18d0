//! Keeping users' operations out of the index's range. To them it is empty, and cannot be written.

use bytes::Bytes;
use rightlink_tree::{Fences, Revision};
use rightlink_wire::{Changes, FailureKind, INDEX_START, Op, Outcome, Page, Scan, Summary, Write};

use super::entry;
use crate::ops::records::changes::Source;

/// What becomes of a read that reaches into the range.
pub enum Hidden<T> {
    Answered(Outcome),
    /// It is served as this one, which ends before the range.
    Narrowed(T),
}

fn is_reserved(key: &[u8]) -> bool {
    key >= INDEX_START
}

fn reaches_in(to: &Option<Bytes>) -> bool {
    to.as_deref().is_none_or(|to| to > INDEX_START)
}

fn start() -> Option<Bytes> {
    Some(Bytes::from_static(INDEX_START))
}

/// Returns `None` for a read that stays outside the range.
pub fn read(op: &Op) -> Option<Hidden<Op>> {
    Some(match op {
        Op::Get { key } | Op::Lookup { key } if is_reserved(key) => Hidden::Answered(Outcome::Value(None)),
        Op::Scan(scan) if is_reserved(&scan.from) => Hidden::Answered(Outcome::Page(Page::default())),
        Op::Scan(scan) if reaches_in(&scan.to) && scan.reverse => {
            let cursor = start().filter(|start| scan.from < start);
            Hidden::Answered(Outcome::Page(Page { cursor, ..Page::default() }))
        }
        Op::Scan(scan) if reaches_in(&scan.to) => {
            Hidden::Narrowed(Op::Scan(Scan { to: start(), ..scan.clone() }))
        }
        Op::Summary(summary) if is_reserved(&summary.from) => {
            Hidden::Answered(Outcome::Summary(Box::default()))
        }
        Op::Summary(summary) if reaches_in(&summary.to) => {
            Hidden::Narrowed(Op::Summary(Box::new(Summary { to: start(), ..(**summary).clone() })))
        }
        _ => return None,
    })
}

/// Does the same for a feed. The page of a request that is narrowed must end at [`INDEX_START`] at the latest.
///
/// This group cannot speak for the revisions of all the range, which is the users' again once the index is off. So a reader is
/// told, once, to empty it, and then to ask for all that it holds.
pub fn changes(request: &Changes, source: Source) -> Option<Hidden<Changes>> {
    if is_reserved(&request.scan.from) {
        let has_seen =
            request.since > Revision::NONE || request.steps.iter().any(|(_, since)| *since > Revision::NONE);
        let mut page = source.empty_page();
        page.next_revision = Revision::NONE;
        page.replaced.extend(has_seen.then(|| Fences::new(&request.scan.from, request.scan.to.as_deref())));
        return Some(Hidden::Answered(Outcome::Changes(Box::new(page))));
    }
    let mut narrowed = reaches_in(&request.scan.to).then(|| request.clone())?;
    narrowed.scan.to = start();
    narrowed.steps.retain(|(low, _)| !is_reserved(low));
    Some(Hidden::Narrowed(narrowed))
}

/// Whether the write may change a key in the range, or is for one there.
pub fn is_for_range(write: &Write) -> bool {
    match write {
        Write::Fill(fill) => fill.range().overlaps(&entry::range()),
        Write::Clear { to, .. } => reaches_in(to),
        _ => is_reserved(write.key()),
    }
}

/// Returns the answer to a write that must not be made. A range delete is narrowed instead.
pub fn write(write: &mut Write) -> Option<Outcome> {
    match write {
        Write::Clear { from, .. } if is_reserved(from) => Some(Outcome::Cleared { cursor: None }),
        Write::Clear { to, .. } => {
            *to = if reaches_in(to) { start() } else { to.take() };
            None
        }
        // Its sender then puts the rows one by one.
        Write::Fill(_) => is_for_range(write).then_some(Outcome::Kept),
        _ => is_for_range(write).then(|| {
            let reason = "keys that begin with eight bytes of 0xff are reserved while the parcel index is on";
            Outcome::failed(FailureKind::Invalid, reason)
        }),
    }
}
