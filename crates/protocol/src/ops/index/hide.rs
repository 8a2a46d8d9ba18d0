//! Keeping users' operations out of the index's range. To them it is empty, and cannot be written.
//!
//! From format 10 on the range is always the index's, and only a walk over all tables meets it. In format 9 each group turns the
//! index off in its own time, and takes puts there from then on. So there a group speaks only for its own extent, and sends a
//! walk on to the next.

use bytes::Bytes;
use rightlink_tree::{Fences, Level, Point, Revision};
use rightlink_wire::{
    Changes, Keys, Op, Outcome, Page, RESERVED_START, Scan, Summary, TABLES_START, Write, index_keys,
    is_reserved, ordinary_keys,
};

use crate::Format;
use crate::message::query::{Ask, Query};
use crate::ops::records::changes::Source;
use crate::ops::records::read::Miss;
use crate::ops::tables::scope::reserved as refusal;
use crate::state::{GroupState, Nodes};

/// What becomes of a read that reaches into the range.
pub enum Hidden<T> {
    Answered(Outcome),
    /// It is served as this one, which ends before the range.
    Narrowed(T),
}

/// Returns the keys that an operation must find empty, if it reaches into them, as far as this group may speak for those.
#[inline]
pub fn extent_for(keys: Keys<'_>, state: &GroupState) -> Result<Option<Fences>, Miss> {
    if keys.end_by(RESERVED_START) {
        return Ok(None);
    }
    if state.ledger.format() >= Format::V10 {
        return Ok(keys.first().filter(|&first| first < TABLES_START).map(|_| index_keys()));
    }
    let extent =
        || keys.point().and_then(|point| state.nodes.extent(Level::LEAF, point)).ok_or(Miss::Elsewhere);
    state.ledger.ext.indexed.build.is_on().then(extent).transpose()
}

fn reaches_in(to: &Option<Bytes>) -> bool {
    to.as_deref().is_none_or(|to| to > RESERVED_START)
}

fn start() -> Option<Bytes> {
    Some(Bytes::from_static(RESERVED_START))
}

/// Returns where a walk up to `to` goes on after the extent.
fn after(extent: &Fences, to: &Option<Bytes>) -> Option<Bytes> {
    let next = Bytes::from(extent.high.key()?.clone());
    to.as_ref().is_none_or(|to| next < to).then_some(next)
}

/// Gives the outcome of a read that was [`Hidden`] a cursor for the keys beyond the extent, unless it has an earlier one.
pub fn lead_on(mut outcome: Outcome, op: &Op, extent: &Fences) -> Outcome {
    match (&mut outcome, op) {
        (Outcome::Page(page), Op::Scan(scan)) if scan.reverse => {
            page.cursor = Some(extent.low.clone().into()).max(start()).filter(|low| scan.from < low);
        }
        (Outcome::Page(page), Op::Scan(scan)) if page.cursor.is_none() => {
            page.cursor = after(extent, &scan.to)
        }
        (Outcome::Summary(page), Op::Summary(summary)) if page.end.is_none() => {
            page.end = after(extent, &summary.to)
        }
        _ => {}
    }
    outcome
}

/// Returns `None` for a read that stays outside the range.
pub fn read(op: &Op) -> Option<Hidden<Op>> {
    Some(match op {
        Op::Get { key } | Op::Lookup { key } if is_reserved(key) => Hidden::Answered(Outcome::Value(None)),
        Op::Scan(scan) if is_reserved(&scan.from) || (reaches_in(&scan.to) && scan.reverse) => {
            Hidden::Answered(Outcome::Page(Page::default()))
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
        // A read that has no rule here must not see the entries.
        _ if may_reach_in(op.declaration().keys) => Hidden::Answered(refusal()),
        _ => return None,
    })
}

/// Does the same for a feed. The page of a request that is narrowed must end at [`RESERVED_START`] at the latest.
///
/// The range is the users' again once the index is off. So a reader is told, once, to empty it, and then to ask for all that
/// it holds.
pub fn changes(request: &Changes, source: Source, extent: &Fences) -> Option<Hidden<Changes>> {
    if is_reserved(&request.scan.from) {
        let has_seen =
            request.since > Revision::NONE || request.steps.iter().any(|(_, since)| *since > Revision::NONE);
        let mut page = source.empty_page();
        page.next_revision = Revision::NONE;
        page.end = after(extent, &request.scan.to);
        let keys = page.covered(&Fences::new(&request.scan.from, request.scan.to.as_deref()));
        page.replaced.extend(has_seen.then_some(keys));
        return Some(Hidden::Answered(Outcome::Changes(Box::new(page))));
    }
    let mut narrowed = reaches_in(&request.scan.to).then(|| request.clone())?;
    narrowed.scan.to = start();
    narrowed.steps.retain(|(low, _)| !is_reserved(low));
    Some(Hidden::Narrowed(narrowed))
}

/// Whether the write may change a key in the range, or is for one there.
pub fn is_for_range(write: &Write) -> bool {
    may_reach_in(write.declaration().keys)
}

fn may_reach_in(keys: Keys<'_>) -> bool {
    match keys {
        Keys::One(key) => is_reserved(key),
        Keys::Range { to, .. } | Keys::Within { to, .. } => to.is_none_or(|to| to > RESERVED_START),
        Keys::Rows(fill) => !ordinary_keys().encloses(&fill.range()),
        Keys::Steps(atomic) => may_reach_in(Keys::One(atomic.first_key())),
        Keys::Any => true,
        Keys::None | Keys::Near(_) => false,
    }
}

/// Ends a step of a range delete where the range begins. That is done while the index is off too, if it has ever been on, since
/// a repeated step is given the outcome of the first.
pub fn narrow_clear(query: &mut Query) {
    if let Ask::Op(Op::Write { write: Write::Clear { from, to }, .. }) = &mut query.ask
        && !is_reserved(from)
        && reaches_in(to)
    {
        query.asked_end = Some(Fences::new(from, to.as_deref()).high.into());
        *to = start();
    }
}

/// Undoes [`narrow_clear`] when the query leaves its replica, since a search may take it to another.
pub fn widen_clear(query: &mut Query) {
    if let Some(end) = query.asked_end.take()
        && let Ask::Op(Op::Write { write: Write::Clear { to, .. }, .. }) = &mut query.ask
    {
        *to = end.key().cloned().map(Bytes::from);
    }
}

/// Has a range delete go on in the range, once the steps that were narrowed are done.
pub fn resume_clear(query: &Query, outcome: &mut Outcome) {
    if let Outcome::Cleared { cursor: cursor @ None } = outcome
        && query.asked_end.is_some()
    {
        *cursor = start();
    }
}

/// Returns the answer to a write that must not be made.
pub fn write(write: &Write, nodes: &Nodes) -> Option<Outcome> {
    match write {
        Write::Clear { from, to } => {
            let extent = nodes.extent(Level::LEAF, Point::At(from)).filter(|_| is_reserved(from))?;
            Some(Outcome::Cleared { cursor: after(&extent, to) })
        }
        // Its sender then puts the rows one by one.
        Write::Fill(_) => is_for_range(write).then_some(Outcome::Kept),
        _ => is_for_range(write).then(refusal),
    }
}
