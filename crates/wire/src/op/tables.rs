//! Taking an operation into a table, and its outcome out again.
//!
//! An operation has the keys of the tree, and its request says in a [`Scope`] which table those are meant to be of.

use std::sync::Arc;

use bytes::Bytes;
use rightlink_tree::{Fences, High, Key, Record, Records, Rows, RowsBuilder};

use super::{ChangePage, Fill, Keys, Op, OpenSnapshot, Outcome, Swept, Write};
use crate::{TABLE_PREFIX_BYTES, TableId};

/// The name of the table that has the keys before [`RESERVED_START`](crate::RESERVED_START).
pub const DEFAULT_TABLE: &str = "default";

/// The keys for which a request is meant. Roles go by this, and the first machine holds the request to it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Scope {
    /// The default table. From format 10 on no other keys exist for the request.
    #[default]
    Default,
    /// The table of this name, with whose prefix its keys begin.
    Table(Arc<String>),
    /// The keys of all tables as they are stored, for backups and the like.
    Tree,
    /// The same, from a release that cannot read a roster of format 11.
    TreeOfOldTool,
}

impl Scope {
    /// Says whether the name is too long to be passed on. A shorter one that no table has is refused by the machine.
    #[inline]
    pub fn validate(&self) -> Result<(), String> {
        match self {
            Scope::Table(name) => {
                super::declaration::fits("table's name", name.as_bytes(), rightlink_tree::MAX_KEY_BYTES)
            }
            Scope::Default | Scope::Tree | Scope::TreeOfOldTool => Ok(()),
        }
    }

    /// Returns the scope of an operation whose author knows nothing but the keys of the tree.
    #[inline]
    pub fn implied_by(op: &Op) -> Scope {
        let first = op.declaration().keys.first();
        if first.is_some_and(|key| TableId::of(key).is_some()) { Scope::Tree } else { Scope::Default }
    }
}

impl<'a> Keys<'a> {
    /// Returns the key or the bound with which they begin.
    #[inline(always)]
    pub fn first(self) -> Option<&'a [u8]> {
        match (self, self.point()) {
            (Keys::Range { from, .. } | Keys::Within { from, .. }, _) => Some(from),
            (_, Some(rightlink_tree::Point::At(key))) => Some(key),
            _ => None,
        }
    }

    /// Whether they are known to lie before this bound.
    #[inline(always)]
    pub fn end_by(self, end: &[u8]) -> bool {
        match self {
            // The first byte nearly always decides, and saves a call.
            Keys::One(key) | Keys::Near(key) => key.first() < end.first() || key[..] < *end,
            Keys::Range { to, .. } | Keys::Within { to, .. } => {
                to.is_some_and(|to| to.first() < end.first() || to[..] <= *end)
            }
            _ => self.span().is_some_and(|span| span.high <= High::Key(end.into())),
        }
    }
}

#[deny(clippy::wildcard_enum_match_arm)]
impl Op {
    /// Puts the table's prefix before each key and bound, and ends an open range with the table.
    pub fn enter(&mut self, table: TableId) {
        let enter = |key: &mut Bytes| *key = table.key(key).into();
        match self {
            Op::Get { key } | Op::Lookup { key } | Op::Locate { key } => enter(key),
            Op::Scan(scan) => enter(&mut scan.from),
            Op::AtSnapshot(read) => return read.op.enter(table),
            Op::Sweep(sweep) => return sweep.read.enter(table),
            Op::Snapshots(request) => enter(&mut request.from),
            Op::Summary(summary) => enter(&mut summary.from),
            Op::Changes(changes) => {
                enter(&mut changes.scan.from);
                changes.steps.iter_mut().for_each(|(low, _)| enter(low));
            }
            Op::Write { write, .. } => match write {
                Write::Put { key, .. }
                | Write::PutIfAbsent { key, .. }
                | Write::Delete { key }
                | Write::Reserve { key }
                | Write::Clear { from: key, .. } => enter(key),
                Write::Conditional(write) => enter(&mut write.key),
                Write::Atomic(atomic) => atomic.enter(table),
                Write::Fill(fill) => *fill = Fill::new(rows_with(fill.rows(), 0, &table.prefix())),
            },
            Op::Admin(_) | Op::Ping | Op::Where(_) => {}
        }
        if let Some(to) = self.end_mut() {
            *to = Some(to.as_ref().map_or_else(|| table.end().into(), |to| table.key(to).into()));
        }
    }

    /// Ends the operation's range at this bound, if it has one that reaches further.
    pub fn end_by(&mut self, end: &[u8]) {
        if let Op::AtSnapshot(read) = self {
            return read.op.end_by(end);
        }
        if let Op::Sweep(sweep) = self {
            return sweep.read.end_by(end);
        }
        if let Op::Changes(changes) = self {
            changes.steps.retain(|(low, _)| low[..] < *end);
        }
        if let Some(to) = self.end_mut().filter(|to| to.as_deref().is_none_or(|to| to > end)) {
            *to = Some(Bytes::copy_from_slice(end));
        }
    }

    fn end_mut(&mut self) -> Option<&mut Option<Bytes>> {
        match self {
            Op::Scan(scan) => Some(&mut scan.to),
            Op::AtSnapshot(read) => read.op.end_mut(),
            Op::Sweep(sweep) => sweep.read.end_mut(),
            Op::Snapshots(request) => Some(&mut request.to),
            Op::Summary(summary) => Some(&mut summary.to),
            Op::Changes(changes) => Some(&mut changes.scan.to),
            Op::Write { write: Write::Clear { to, .. }, .. } => Some(to),
            Op::Get { .. }
            | Op::Lookup { .. }
            | Op::Locate { .. }
            | Op::Write { .. }
            | Op::Admin(_)
            | Op::Ping
            | Op::Where(_) => None,
        }
    }
}

#[deny(clippy::wildcard_enum_match_arm)]
impl Outcome {
    /// Undoes [`Op::enter`] for the keys of the operation's outcome.
    pub fn leave(&mut self, table: TableId) {
        let leave =
            |bound: &Bytes| (TableId::of(bound) == Some(table)).then(|| bound.slice(TABLE_PREFIX_BYTES..));
        let leave_cursor = |cursor: &mut Option<Bytes>| *cursor = cursor.as_ref().and_then(leave);
        match self {
            Outcome::Cleared { cursor } => leave_cursor(cursor),
            Outcome::Page(page) => {
                page.rows = rows_with(&page.rows, TABLE_PREFIX_BYTES, &[]);
                leave_cursor(&mut page.cursor);
            }
            Outcome::Summary(page) => {
                page.cuts = page.cuts.iter().filter_map(leave).collect();
                leave_cursor(&mut page.end);
            }
            Outcome::Changes(page) => {
                page.leave(table);
                leave_cursor(&mut page.end);
            }
            Outcome::Snapshots(snapshots) => snapshots
                .retain_mut(|OpenSnapshot { snapshot, .. }| snapshot.narrow(|keys| table.own_part(&keys))),
            Outcome::Swept(swept) => match &mut **swept {
                Swept::Groups(all) => all.keys = table.own_part(&all.keys).unwrap_or_else(Fences::all),
                Swept::Pages { pages, next } => {
                    pages.retain_mut(|(low, page)| {
                        page.leave(table);
                        leave(low).map(|own| *low = own).is_some()
                    });
                    leave_cursor(next);
                }
                Swept::Activity(activity) => {
                    activity
                        .changed
                        .retain_mut(|(keys, _)| table.own_part(keys).map(|own| *keys = own).is_some());
                    leave_cursor(&mut activity.next);
                }
                Swept::Unchanged => {}
            },
            Outcome::Located { path } => {
                path.retain_mut(|fact| table.own_part(&fact.fences).map(|own| fact.fences = own).is_some())
            }
            Outcome::Failed(failure) => {
                failure.range = failure.range.as_ref().and_then(|it| table.own_part(it))
            }
            Outcome::Written
            | Outcome::Value(_)
            | Outcome::Admin(_)
            | Outcome::Pong
            | Outcome::Kept
            | Outcome::Unmet { .. }
            | Outcome::Revised(_)
            | Outcome::Found { .. }
            | Outcome::Whereabouts(_) => {}
        }
    }
}

impl ChangePage {
    fn leave(&mut self, table: TableId) {
        let leave =
            |ranges: &mut Vec<Fences>| *ranges = ranges.iter().filter_map(|it| table.own_part(it)).collect();
        leave(&mut self.replaced);
        if let Some(removals) = &mut self.removals {
            [&mut removals.deleted, &mut removals.expired, &mut removals.given_up]
                .into_iter()
                .for_each(leave);
        }
        let mut records = Records::with_capacity(self.records.len(), self.records.bytes());
        for record in self.records.iter() {
            records.push(Record { key: &record.key[TABLE_PREFIX_BYTES..], ..record });
        }
        self.records = records;
    }
}

impl TableId {
    /// Returns those of the tree's `keys` that are this table's, as its users know them.
    pub fn own_part(self, keys: &Fences) -> Option<Fences> {
        let Fences { low, high } = keys.intersect(&self.keys())?;
        let high = high.key().filter(|&high| *high != self.end());
        Some(Fences::new(&low[TABLE_PREFIX_BYTES..], high.map(|high| &high[TABLE_PREFIX_BYTES..])))
    }

    /// Undoes [`TableId::own_part`].
    pub fn in_tree(self, keys: &Fences) -> Fences {
        let high = keys.high.key().map_or_else(|| self.end(), |high| Key::from(&self.key(high)[..]));
        Fences::new(&self.key(&keys.low), Some(&high))
    }
}

/// Returns the same rows, with `prefix` in the place of the first `dropped` bytes of each key.
pub fn rows_with(rows: &Rows, dropped: usize, prefix: &[u8]) -> Rows {
    let (mut builder, mut whole) = (RowsBuilder::default(), prefix.to_vec());
    for (key, value) in rows.iter() {
        whole.truncate(prefix.len());
        whole.extend_from_slice(&key[dropped..]);
        builder.push(&whole, value);
    }
    builder.finish()
}
