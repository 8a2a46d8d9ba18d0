//! Counts, which the machines make without sending rows.

use std::collections::BTreeMap;

use rightlink_tree::{Fences, High};
use rightlink_wire::{Bucket, Grouping, Op, Outcome, Seen, Summary, Wanted};

use crate::client::mismatch;
use crate::selection::{Piece, SideBySide};
use crate::{Client, Error, ScanError, Selection};

/// Large enough that the pieces under way lie on many machines.
const PIECE_BYTES: u32 = 16 << 20;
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
        let (mut counter, mut counts) = (self.counter(selection, grouping), Counts::new());
        while let Some((part, _)) = counter.next_part().await.map_err(|stopped| stopped.error)? {
            add(&mut counts, part);
        }
        Ok(counts)
    }

    /// Counts a part at a time, for a caller that shows progress or may have to carry on elsewhere.
    pub fn counter(&self, selection: Selection, grouping: Grouping) -> Counter {
        let read = move |keys: &Fences| Op::Summary(Box::new(Summary::of(keys, Wanted::Counts(grouping))));
        let verdict = if grouping == Grouping::Total {
            Ok(())
        } else {
            self.require_timed_keys("a count by depot or hour")
        };
        Counter { pieces: SideBySide::new(self, selection, PIECE_BYTES, read).unless(verdict), grouping }
    }
}

impl Counter {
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
    Piece { client, mut keys, seen, has_stray_text, pages }: Piece,
    grouping: Grouping,
) -> Result<(Counts, Option<Fences>), Error> {
    let mut counts = Counts::new();
    if !pages.is_empty() {
        for page in pages {
            let Outcome::Summary(page) = page else { return Err(mismatch(false)) };
            add(&mut counts, page.counts);
        }
        return Ok((counts, None));
    }
    while counts.len() < BUCKETS_A_PART {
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
