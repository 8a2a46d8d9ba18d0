//! Copying one range of keys from the cluster into the parts of a backup.

use std::cell::RefCell;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use rightlink_census::{Census, Fleet};
use rightlink_client::{Client, Error, FailureKind, Feed, Scan, Until, Update};
use rightlink_protocol::client::feed::Cursor;
use rightlink_tree::{Fences, High, Key, Point, RangeSet, Revision, RowsBuilder};
use rightlink_wire::ChangePage;

use super::catalogue;
use crate::archive::{Archive, Entry, Origin, PART_BYTES, Part, Reading};
use crate::crew::Crew;
use crate::divide::{self, Extents};
use crate::failure::Result;
use crate::progress::Progress;

/// A part of the full copy that is in the archive.
pub type Copied = (Entry, Reading);

/// The feed that gave a range's last page, and has the next. There is none after a failure.
type Walk = RefCell<Option<Feed>>;

/// What the workers of one backup share.
pub struct Copier<'a> {
    pub archive: &'a Archive,
    pub origin: Origin,
    pub crew: &'a Crew<'a>,
    pub progress: Progress,
    /// It is set only if refused keys may be left out.
    pub served: Option<&'a Served>,
    /// The place in the change feed from which the backup goes on.
    pub cursor: &'a Cursor,
    /// The number of the newest table of which a record has been read.
    pub last_table: AtomicU32,
}

/// Which keys each group had when the cluster was last asked. Only those of a group that is down are left out unasked.
pub struct Served {
    fleet: Fleet,
    extents: Mutex<Extents>,
}

impl Served {
    /// Asks the replicas that this census names.
    pub async fn new(fleet: Fleet, census: &Census) -> Served {
        Served { extents: Mutex::new(divide::extents(&fleet, census).await), fleet }
    }

    /// Asks the cluster again. If no machine answers, the last answer stands.
    async fn refresh(&self) {
        if let Ok(census) = Census::take(&self.fleet).await {
            let extents = divide::extents(&self.fleet, &census).await;
            *self.extents() = extents;
        }
    }

    fn extents(&self) -> MutexGuard<'_, Extents> {
        self.extents.lock().expect("nothing panics while it holds the lock")
    }

    fn covers(&self, key: &[u8]) -> bool {
        self.extents().served.covers(Point::At(key))
    }
}

impl Copier<'_> {
    /// Writes as many parts as the range turns out to need. Keys that are left out are covered by no part.
    pub async fn copy(&self, client: &Client, range: &Fences) -> Result<Vec<Copied>> {
        let (mut entries, mut rest) = (Vec::new(), range.clone());
        let feed = RefCell::default();
        loop {
            let (part, reading, next) = self.read_part(client, &rest, &feed).await?;
            if !part.fences.is_empty() {
                let entry = self.archive.write_copied_part(&part, &reading)?;
                self.progress.advance(entry.records, 0);
                entries.push((entry, reading));
            }
            match next {
                High::Key(next) if range.contains(&next) => rest.low = next,
                _ => break,
            }
        }
        Ok(entries)
    }

    /// Reads a part from the low end of the range, and returns it with the key at which the next part begins.
    /// The part's high key is the scan's cursor, so a part never claims a key that was not read.
    async fn read_part(&self, client: &Client, range: &Fences, feed: &Walk) -> Result<(Part, Reading, High)> {
        let (mut scan, mut pages, mut revisions, mut bytes) = (Scan::of(range), Vec::new(), Vec::new(), 0);
        let mut reading = Reading { is_reported: true, ..Reading::default() };
        let (high, next) = loop {
            let Some(page) = self.read_page(client, &scan, feed).await? else {
                break (High::Key(scan.from[..].into()), self.end_of_gap(client, &scan.from).await);
            };
            catalogue::require_all_tables(&page)?;
            self.last_table.fetch_max(catalogue::last_table_in(&page), Relaxed);
            let last_delete = page.removals.as_ref().map(|it| it.last_delete.min(page.next_revision));
            reading.is_reported &= last_delete.is_some();
            let keys = page.covered(&Fences::new(&scan.from, scan.to.as_deref()));
            if self.cursor.lineage(&keys) != page.lineage() {
                reading.strays.push(keys.clone());
            }
            if !self.cursor.knows_place(&keys) {
                // They were down as the backup began. Its first increment would ask for changes that have long expired.
                reading.after_deletes.push((keys, page.next_revision));
            } else if self.cursor.epoch() != Some(page.epoch) {
                // A recovery has come since. No merge may take what that has lost for deleted before the backup began.
                reading.after_deletes.push((keys, page.next_revision));
            } else if let Some(revision) = last_delete.filter(|&revision| revision > Revision::NONE) {
                reading.after_deletes.push((keys, revision.next()));
            }
            let mut rows = RowsBuilder::default();
            for (key, value, revision) in page.entries() {
                rows.push(key, value);
                revisions.push(revision);
            }
            let rows = rows.finish();
            self.progress.advance(rows.len() as u64, rows.len() as u64);
            bytes += rows.packed_len();
            pages.extend(Some(rows).filter(|rows| !rows.is_empty()));
            match page.end {
                Some(cursor) if bytes < PART_BYTES => scan.resume(cursor),
                Some(cursor) => break (High::Key(cursor[..].into()), High::Key(cursor[..].into())),
                None => break (range.high.clone(), range.high.clone()),
            }
        };
        Ok((
            Part { origin: self.origin, fences: Fences { low: range.low.clone(), high }, pages, revisions },
            reading,
            next,
        ))
    }

    /// Returns `None` if the cluster refuses the page and its keys may be left out.
    async fn read_page(&self, client: &Client, scan: &Scan, feed: &Walk) -> Result<Option<ChangePage>> {
        let request = async || read_from_feed(client, scan, feed).await;
        let Some(served) = &self.served else { return self.crew.insist(request).await.map(Some) };
        // A group that served a moment ago is waited for. One that was down already is asked once.
        let answer = match served.covers(&scan.from) {
            true => self.crew.retry(request).await,
            false => request().await,
        };
        match answer {
            Err(Error::Refused { kind: Some(FailureKind::Unavailable | FailureKind::Busy), .. }) => Ok(None),
            answer => answer.map(Some).map_err(Crew::failure),
        }
    }

    /// Returns the first key after `refused` that is worth trying.
    async fn end_of_gap(&self, client: &Client, refused: &[u8]) -> High {
        let served = self.served.as_ref().expect("keys are left out only if that was allowed");
        if served.covers(refused) {
            // If the group answers, only this leaf is unreadable.
            if let Ok(location) = client.locate(refused.to_vec()).await
                && let Some(leaf) = location.path.last().filter(|leaf| leaf.fences.contains(refused))
            {
                // That may be a segment, of which the feed names just one leaf.
                return leaf.fences.high.clone().min(end_of_refusal(client, refused).await);
            }
            // It has stopped since it was asked, so nothing shows yet where its keys end and another group's begin.
            served.refresh().await;
        }
        let Extents { served, down, has_unseen } = served.extents().clone();
        let next_of = |keys: &RangeSet| {
            let next = keys
                .overlapping(&Fences::new(&Key::after(refused), None))
                .find(|range| range.low[..] > *refused);
            next.map_or(High::from_bound(None), |range| High::Key(range.low))
        };
        let end = match down.covering(Point::At(refused)) {
            Some(extent) => extent.high,
            None if has_unseen || served.covers(Point::At(refused)) => end_of_refusal(client, refused).await,
            None => next_of(&down),
        };
        end.min(next_of(&served))
    }
}

/// Returns a page of this scan. Unlike a scan's own, it has the revisions of its records and of the last delete among its keys.
async fn read_from_feed(client: &Client, scan: &Scan, walk: &Walk) -> std::result::Result<ChangePage, Error> {
    let mut feed =
        walk.take().unwrap_or_else(|| client.changes_in_order(&Fences::new(&scan.from, scan.to.as_deref())));
    match feed.next_update().await {
        Ok(Some(Update::Page(page))) => {
            walk.replace(Some(feed));
            Ok(*page)
        }
        Ok(Some(Update::HeldBack { error, .. })) => Err(error),
        Ok(None) => unreachable!("the range is not empty"),
        // A recovery has come since the last page, which a new feed knows nothing of.
        Err(error) if error.is_stale_cursor() => Box::pin(read_from_feed(client, scan, walk)).await,
        Err(error) => Err(error),
    }
}

/// Returns the end of the range that the cluster names when it refuses this key. Only the feed passes that on.
async fn end_of_refusal(client: &Client, key: &[u8]) -> High {
    let first = async { client.changes(key, None, None, Until::CaughtUp)?.next_update().await };
    match first.await {
        Ok(Some(Update::HeldBack { keys, .. })) => keys.high,
        Ok(Some(Update::Page(_))) => High::Key(key.into()),
        Ok(None) | Err(_) => High::from_bound(None),
    }
}
