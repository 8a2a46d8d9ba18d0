//! Counts, which the machines make without sending rows.

use std::collections::BTreeMap;

use rightlink_tree::{Fences, High};
use rightlink_wire::{Bucket, Grouping, Op, Outcome, Page, Scan, Seen, Summary, Wanted, parcel_of};

use crate::client::mismatch;
use crate::selection::{Piece, SideBySide};
use crate::{Client, Error, Filter, ScanError, Selection};

/// Large enough that the pieces under way lie on many machines.
const PIECE_BYTES: u32 = 16 << 20;
/// With a filter every record is read, a page at a time.
const FILTERED_PIECE_BYTES: u32 = 1 << 20;
const WIDTH: usize = 32;
/// A piece is given out early once it has so many buckets, so that its size is bounded.
const BUCKETS_A_PART: usize = 1024;

/// The number of records in each bucket that has any.
pub type Counts = BTreeMap<Bucket, u64>;

/// A count under way. After an error, [`Counter::next_part`] tries again from the same place.
pub struct Counter {
    pieces: SideBySide<Result<(Counts, Option<Fences>), Error>>,
    grouping: Grouping,
}

impl Client {
    /// Returns the number of selected records. Like a scan, it has every key that was acknowledged before it began and not
    /// removed since, exactly once, and is no snapshot.
    pub async fn count(&self, selection: Selection) -> Result<u64, Error> {
        Ok(self.count_by(selection, Grouping::Total).await?.values().sum())
    }

    /// Does the same for each depot, or for each hour of each depot.
    pub async fn count_by(&self, selection: Selection, grouping: Grouping) -> Result<Counts, Error> {
        self.counter(selection, grouping).finish().await
    }

    /// Counts a part at a time, for a caller that shows progress or may have to carry on elsewhere.
    pub fn counter(&self, selection: Selection, grouping: Grouping) -> Counter {
        let read = move |keys: &Fences| Op::Summary(Box::new(Summary::of(keys, Wanted::Counts(grouping))));
        Counter { pieces: SideBySide::new(self, selection, PIECE_BYTES, read), grouping }
    }
}

impl Counter {
    /// Counts only the records that pass the filter, whose keys the machines send. Call it before the first part.
    pub fn filtered(mut self, filter: Filter) -> Counter {
        if filter.has_tests() {
            self.pieces.filter(filter.with_only_keys(true), FILTERED_PIECE_BYTES);
        }
        self
    }

    /// Adds up all the parts that are left.
    pub async fn finish(mut self) -> Result<Counts, Error> {
        let mut counts = Counts::new();
        while let Some((part, _)) = self.next_part().await.map_err(|stopped| stopped.error)? {
            add(&mut counts, part);
        }
        Ok(counts)
    }

    /// Presents these receipts for every part, as [`Client::pass_on`] does.
    pub fn presenting(mut self, seen: Seen) -> Counter {
        self.pieces.seen = seen;
        self
    }

    /// Returns the counts of the next keys, and where those end. A bucket may go on in later parts.
    pub async fn next_part(&mut self) -> Result<Option<(Counts, High)>, ScanError> {
        let grouping = self.grouping;
        let count = move |piece| count_piece(piece, grouping);
        let Some((keys, counted)) = self.pieces.next(WIDTH, count).await? else { return Ok(None) };
        let (counts, rest) = counted.map_err(|error| self.pieces.fail_at(&keys.low, error))?;
        let end = rest.as_ref().map_or(keys.high, |rest| High::Key(rest.low.clone()));
        rest.into_iter().for_each(|rest| self.pieces.put_back(rest, count));
        Ok(Some((counts, end)))
    }
}

/// Returns the counts of the piece's first keys, and the keys that are left.
async fn count_piece(
    Piece { client, mut keys, seen, filter, has_stray_text, pages }: Piece,
    grouping: Grouping,
) -> Result<(Counts, Option<Fences>), Error> {
    let mut counts = Counts::new();
    let add_matches = |counts: &mut Counts, page: &Page| {
        let keys =
            page.rows.iter().map(|(key, _)| key).filter(|key| !has_stray_text || parcel_of(key).is_some());
        add(counts, keys.map(|key| (grouping.bucket_of(key), 1)));
    };
    if !pages.is_empty() {
        for page in pages {
            match page {
                Outcome::Summary(page) => add(&mut counts, page.counts),
                Outcome::Page(page) => add_matches(&mut counts, &page),
                _ => return Err(mismatch(false)),
            }
        }
        return Ok((counts, None));
    }
    while counts.len() < BUCKETS_A_PART {
        if filter.has_tests() {
            let (page, _) = client.scan_page_presenting(Scan::of(&keys), &filter, seen.clone()).await?;
            add_matches(&mut counts, &page);
            let Some(cursor) = page.cursor else { return Ok((counts, None)) };
            keys.low = cursor[..].into();
            continue;
        }
        // Only a count by depot tells these scans from text. They are dated too late to have an hour.
        let asked = if has_stray_text { Grouping::Depot } else { grouping };
        let (mut page, _) = client.summarise(&keys, Wanted::Counts(asked), &seen).await?;
        page.counts.retain(|(bucket, _)| !has_stray_text || bucket.depot.is_some());
        if asked != grouping {
            page.counts.iter_mut().for_each(|(bucket, _)| *bucket = Bucket::default());
        }
        add(&mut counts, page.counts);
        let Some(end) = page.end else { return Ok((counts, None)) };
        keys.low = end[..].into();
    }
    Ok((counts, Some(keys)))
}

fn add(counts: &mut Counts, more: impl IntoIterator<Item = (Bucket, u64)>) {
    more.into_iter().for_each(|(bucket, records)| *counts.entry(bucket).or_default() += records);
}
