//! Reads at a snapshot. A leaf that has not changed since is read as it is, and any other with its
//! [past](crate::state::Past).

use std::sync::Arc;

use bytes::Bytes;
use rightlink_tree::{Fences, High, Key, Level, Point, Record, Records, Revision};
use rightlink_wire::{
    AtSnapshot, Bucket, Changes, Difference, FailureKind, Grouping, Op, Outcome, Reason, Summary,
    SummaryPage, TableId, Wanted,
};

use super::changes::Source;
use super::read::{Miss, Reader};
use super::summary;
use crate::base::planted::planted;
use crate::env::{Context, Env};
use crate::ops::tables;
use crate::state::{GroupState, Node, Pin};
use crate::storage::segment::PagePart;

/// These bound the work of one page of a count: the leaves that it looks at, its steps, and the records that it puts together.
const LEAVES_A_COUNT: usize = 2048;
const STEPS_A_COUNT: usize = 64;
const BYTES_A_COUNT: usize = 1 << 20;
const BUCKETS_A_COUNT: usize = 256;

/// What a [`Reader`] that reads at a snapshot goes by.
pub struct View {
    revision: Revision,
    /// The snapshot's keys around the place where the read begins. It goes no further.
    keys: Fences,
    wants_differences: bool,
    /// The part that was put together last.
    part: PagePart,
}

/// Answers `op`, which is that of the `request` or a narrower one.
pub fn read(
    request: &AtSnapshot,
    op: &Op,
    patient: bool,
    state: &mut GroupState,
    env: &mut Env,
) -> Result<Outcome, Miss> {
    let point = op.point().ok_or(Miss::Elsewhere)?;
    let view = match View::of(request, point, state, env)? {
        Ok(view) => view,
        Err(refusal) => return Ok(refusal),
    };
    let mut reader = Reader::of(state, env);
    reader.view = Some(view);
    match op {
        Op::Get { key } | Op::Lookup { key } => {
            reader.lookup_at_snapshot(key, matches!(op, Op::Lookup { .. }))
        }
        Op::Scan(scan) => reader.scan(scan, patient),
        Op::Summary(request) => match request.wanted {
            Wanted::Counts(grouping) => reader.count_at_snapshot(request, grouping),
            // Cuts are only hints.
            Wanted::Cuts { .. } => summary::read(request, patient, reader.nodes, reader.pages),
        },
        _ => unreachable!("the request has been validated"),
    }
}

/// Returns the one table that has all the keys of a lookup, a scan or a count. A backup goes by no names, and reads only changes and cuts.
fn table_read_by(op: &Op) -> Option<TableId> {
    let is_of_backup = match op {
        Op::Summary(request) => matches!(request.wanted, Wanted::Cuts { .. }),
        op => matches!(op, Op::Changes(_)),
    };
    let keys = op.declaration().keys;
    TableId::of(keys.first()?).filter(|table| !is_of_backup && keys.end_by(&table.end()))
}

impl View {
    /// Returns the view for a read that begins at `point`, or the outcome that refuses it.
    pub fn of(
        request: &AtSnapshot,
        point: Point<'_>,
        state: &GroupState,
        env: &Context,
    ) -> Result<Result<Box<View>, Outcome>, Miss> {
        let node = state.nodes.serving(Level::LEAF, point).ok_or(Miss::Elsewhere)?;
        let (id, epoch) = (request.snapshot, Source::of(state, &env.roster).epoch);
        let refuse =
            |reason: Reason, text| Ok(Err(Outcome::failed(FailureKind::Invalid, reason.saying(text))));
        let Some(Pin { snapshot, last_table, .. }) = state.ledger.ext.pins.get(id) else {
            let text = format!("snapshot {id} is too old, has been released, or never had these keys");
            return refuse(Reason::SnapshotTooOld, text);
        };
        if snapshot.epoch != epoch {
            return refuse(
                Reason::SnapshotTooOld,
                format!("snapshot {id} is from before a recovery or a fork"),
            );
        }
        // Such a table may have the name of one that the snapshot had, which would then seem to have been empty.
        if table_read_by(&request.op).is_some_and(|table| table.number() > *last_table) {
            return refuse(
                Reason::SnapshotTooOld,
                format!("snapshot {id} is too old: the table was made after it"),
            );
        }
        // The machine that took the request may still have the name for this table, and not for the one that the snapshot has.
        let is_dropped =
            |table| state.ledger.ext.dropped_tables.contains(table) || env.roster.tables().has_dropped(table);
        if table_read_by(&request.op).is_some_and(is_dropped) {
            return Ok(Err(tables::dropped()));
        }
        let readable = snapshot.readable().find(|keys| keys.covers(point));
        let Some(keys) = readable.or(planted!(GapIsRead).then(Fences::all)) else {
            let why = if snapshot.keys.covers(point) {
                "were down when it was opened"
            } else {
                "are outside its range"
            };
            return refuse(Reason::SnapshotGap, format!("snapshot {id} lacks these keys, which {why}"));
        };
        let (revision, part) = (snapshot.revision, PagePart::whole(Arc::default()));
        let view = View { revision, keys, wants_differences: request.wants_differences, part };
        if view.keys_of(node, point).is_none() {
            let text = format!(
                "snapshot {id} is too old for these keys: their history was dropped to make room or by a purge, or was damaged"
            );
            return refuse(Reason::SnapshotTooOld, text);
        }
        Ok(Ok(Box::new(view)))
    }

    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// Returns the request for those of a feed's keys that it can read, unless that is all of them.
    pub fn narrow(&self, request: &Changes) -> Option<Changes> {
        let end =
            self.keys.high.key().filter(|end| request.scan.to.as_deref().is_none_or(|to| end[..] < *to))?;
        let mut narrowed = request.clone();
        narrowed.scan.to = Some(end.clone().into());
        narrowed.steps.retain(|(low, _)| low[..] < end[..]);
        Some(narrowed)
    }

    /// Returns the node's keys around `point` that can be read.
    fn keys_of(&self, node: &Node, point: Point<'_>) -> Option<Fences> {
        let assumed = planted!(SnapshotNeedsNoVoucher).then(|| node.fences().clone());
        let vouched = node.keys_readable_at(self.revision).chain(assumed).find(|keys| keys.covers(point))?;
        vouched.intersect(&self.keys).filter(|keys| keys.covers(point))
    }
}

impl Reader<'_> {
    fn view(&self) -> &View {
        self.view.as_ref().expect("it reads at a snapshot")
    }

    /// Does as [`Reader::part`]. Keys that cannot be read count as elsewhere, so that the page ends before them.
    #[inline(never)]
    pub(super) fn part_at_snapshot(
        &mut self,
        point: Point<'_>,
        rows: usize,
        until: Option<&[u8]>,
    ) -> Result<(&Node, &Fences, &Arc<Records>), Miss> {
        let Reader { nodes, pages, cache, view: Some(view), .. } = self else {
            unreachable!("it has a view")
        };
        let node = nodes.serving(Level::LEAF, point).ok_or(Miss::Elsewhere)?;
        let keys = view.keys_of(node, point).ok_or(Miss::Elsewhere)?;
        let (is_unchanged, past) = (node.last_change() <= view.revision, node.ext.past.clone());
        view.part = if is_unchanged && view.wants_differences {
            PagePart { fences: keys, records: Arc::default() }
        } else {
            let (_, read) = nodes.fetch_part(point, rows, until, pages, cache).ok_or(Miss::Elsewhere)?;
            let (fences, records) = read.map_err(Miss::Unread)?;
            let narrowed = keys.intersect(fences).expect("both cover the point");
            let is_as_it_was = is_unchanged && narrowed == *fences;
            let present = PagePart { fences: narrowed, records: records.clone() };
            let mut then =
                || past.part_at(view.revision, &present, point, rows, pages, cache).map_err(Miss::Unread);
            match (is_as_it_was, view.wants_differences) {
                (true, _) => present,
                (false, false) => then()?,
                (false, true) => differences(then()?, &present.records),
            }
        };
        let node = nodes.serving(Level::LEAF, point).expect("it was here a moment ago");
        Ok((node, &view.part.fences, &view.part.records))
    }

    fn lookup_at_snapshot(&mut self, key: &[u8], wants_revision: bool) -> Result<Outcome, Miss> {
        let (revision, point) = (self.view().revision, Point::At(key));
        let mut records = self.records_for(key)?.clone();
        if records.get(key).is_none_or(|record| record.revision > revision) {
            let present = PagePart { fences: Fences::new(key, Some(&Key::after(key))), records };
            let past = &self.nodes.serving(Level::LEAF, point).ok_or(Miss::Elsewhere)?.ext.past;
            records = past
                .part_at(revision, &present, point, 0, self.pages, self.cache)
                .map_err(Miss::Unread)?
                .records;
        }
        Ok(match records.get(key) {
            Some(record @ Record { value: Some(value), .. }) if wants_revision => {
                Outcome::Found { value: Bytes::copy_from_slice(value), revision: record.public_revision() }
            }
            record => Outcome::Value(record.and_then(|record| record.value).map(Bytes::copy_from_slice)),
        })
    }

    /// Counts runs of unchanged leaves as any count does, and the others record by record.
    fn count_at_snapshot(&mut self, request: &Summary, grouping: Grouping) -> Result<Outcome, Miss> {
        let extent = self.nodes.extent(Level::LEAF, Point::At(&request.from)).ok_or(Miss::Elsewhere)?;
        let asked = request.keys();
        let high = asked.high.clone().min(extent.high).min(self.view().keys.high.clone());
        let (mut rest, mut page, mut bytes) =
            (Fences { low: asked.low.clone(), high }, SummaryPage::default(), 0);
        for step in 0..STEPS_A_COUNT {
            let end = match self.count_step(&rest, grouping, &mut page.counts, &mut bytes) {
                Ok(end) => end,
                Err(miss) if step == 0 => return Err(miss),
                Err(_) => break,
            };
            let Some(low) = end.key().filter(|low| asked.contains(low)) else {
                return Ok(Outcome::Summary(Box::new(page)));
            };
            rest.low = low.clone();
            if rest.is_empty() || bytes >= BYTES_A_COUNT || page.counts.len() >= BUCKETS_A_COUNT {
                break;
            }
        }
        page.end = Some(rest.low.into());
        Ok(Outcome::Summary(Box::new(page)))
    }

    /// Counts the first of these keys, and returns where they end.
    fn count_step(
        &mut self,
        keys: &Fences,
        grouping: Grouping,
        counts: &mut Vec<(Bucket, u64)>,
        bytes: &mut usize,
    ) -> Result<High, Miss> {
        let mut add = |bucket, records| match counts.last_mut() {
            Some((last, count)) if *last == bucket => *count += records,
            _ => counts.push((bucket, records)),
        };
        let revision = self.view().revision;
        let leaves = self.nodes.overlapping(Level::LEAF, keys).take(LEAVES_A_COUNT);
        let unchanged = leaves.take_while(|node| node.last_change() <= revision).last();
        if let Some(high) = unchanged.map(|last| last.fences().high.clone().min(keys.high.clone())) {
            let run =
                Summary::of(&Fences { low: keys.low.clone(), high: high.clone() }, Wanted::Counts(grouping));
            let Outcome::Summary(page) = summary::read(&run, false, self.nodes, self.pages)? else {
                return Err(Miss::Elsewhere);
            };
            page.counts.into_iter().for_each(|(bucket, records)| add(bucket, records));
            // That may have read as much as a page should.
            *bytes += BYTES_A_COUNT / 8;
            return Ok(page.end.map_or(high, |end| High::Key(end[..].into())));
        }
        let (_, fences, records) = self.part_at_snapshot(Point::At(&keys.low), usize::MAX, None)?;
        let counted = fences.intersect(keys).expect("both have the first key");
        records.within(&counted).for_each(|record| add(grouping.bucket_of(record.key), 1));
        *bytes += records.bytes();
        Ok(counted.high)
    }
}

/// Returns a record for each key of `then` whose record is not the `present` one, with a [`Difference`] as its value.
fn differences(then: PagePart, present: &Records) -> PagePart {
    let PagePart { fences, records: old } = then;
    let is_same = |record: &Record<'_>, other: &Records| {
        other.get(record.key).is_some_and(|it| it.revision == record.revision)
    };
    let replaced = old.iter().filter(|record| !is_same(record, present));
    let added = present.within(&fences).filter(|record| old.get(record.key).is_none());
    let mut keys = Vec::from_iter(replaced.chain(added).map(|record| record.key));
    keys.sort();
    let (mut records, mut packed) = (Records::default(), Vec::new());
    for key in keys {
        let now = present.get(key).and_then(|record| Some((record.value?, record.public_revision())));
        packed.clear();
        Difference { then: old.get(key).and_then(|record| record.value), now }.pack_into(&mut packed);
        records.push(Record::new(key, Some(&packed)));
    }
    PagePart { fences, records: Arc::new(records) }
}
