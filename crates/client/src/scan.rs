//! Scans of any length, a page at a time.

use bytes::Bytes;
use futures_util::Stream;
use rightlink_tree::Rows;
use rightlink_wire::{Receipt, Scan, Seen};

use crate::{Client, Error};

/// The keys `[from, to)`. The default is everything, in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanRange {
    pub from: Bytes,
    /// `None` is the end of the key space.
    pub to: Option<Bytes>,
    pub reverse: bool,
    /// The most rows to return in all.
    pub limit: Option<u64>,
}

impl ScanRange {
    pub fn between(from: impl Into<Bytes>, to: impl Into<Bytes>) -> ScanRange {
        ScanRange { from: from.into(), to: Some(to.into()), ..ScanRange::default() }
    }

    /// The same keys, greatest first.
    pub fn reversed(self) -> ScanRange {
        ScanRange { reverse: true, ..self }
    }

    pub fn limit(self, rows: u64) -> ScanRange {
        ScanRange { limit: Some(rows), ..self }
    }

    /// Where the scan begins: `from`, or in reverse `to`.
    pub fn cursor(&self) -> Option<&Bytes> {
        if self.reverse { self.to.as_ref() } else { Some(&self.from) }
    }
}

/// A scan met a range that it could not read. It has skipped nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{error}\nThe scan is incomplete.")]
pub struct ScanError {
    pub error: Error,
    /// What is still to be read. Pass it to [`Client::scan`] to carry on.
    pub rest: Box<ScanRange>,
}

/// A scan under way. After an error, [`Pages::next_page`] tries again from the same place.
#[derive(Debug)]
pub struct Pages {
    client: Client,
    rest: Option<ScanRange>,
    seen: Seen,
    receipt: Option<Receipt>,
    bytes_left: Option<u64>,
}

impl Pages {
    pub(crate) fn new(client: Client, range: ScanRange) -> Pages {
        Pages { client, rest: Some(range), seen: Seen::default(), receipt: None, bytes_left: None }
    }

    /// Presents these receipts for every page, as [`Client::pass_on`] does.
    pub fn presenting(self, seen: Seen) -> Pages {
        Pages { seen, ..self }
    }

    /// Ends the pages once they have had about so many bytes of rows. [`Pages::rest`] says what is left then.
    pub fn ending_after(self, bytes: Option<u64>) -> Pages {
        Pages { bytes_left: bytes, ..self }
    }

    /// The receipt of the page that was read last.
    pub fn receipt(&self) -> Option<Receipt> {
        self.receipt
    }

    /// The next rows, at least one, or `None` once the range is exhausted or the limit is reached.
    pub async fn next_page(&mut self) -> Result<Option<Rows>, ScanError> {
        loop {
            match self.next_page_even_if_empty().await? {
                Some(rows) if rows.is_empty() => {}
                page => return Ok(page),
            }
        }
    }

    /// Does the same, but also returns the pages that have no rows, since each has a receipt.
    pub async fn next_page_even_if_empty(&mut self) -> Result<Option<Rows>, ScanError> {
        let Some(rest) =
            self.rest.as_mut().filter(|rest| rest.limit != Some(0) && self.bytes_left != Some(0))
        else {
            return Ok(None);
        };
        let max_rows = rest.limit.map_or(0, |limit| limit.min(Scan::MAX_ROWS.into()) as u32);
        let mut scan = Scan {
            from: rest.from.clone(),
            to: rest.to.clone(),
            reverse: rest.reverse,
            max_rows,
            max_bytes: self.bytes_left.map_or(0, |bytes| bytes.min(Scan::MAX_BYTES.into()) as u32),
        };
        let page = self.client.scan_page_presenting(scan.clone(), self.seen.clone()).await;
        let (page, receipt) = page.map_err(|error| ScanError { error, rest: Box::new(rest.clone()) })?;
        let limit = rest.limit.map(|limit| limit.saturating_sub(page.rows.len() as u64));
        self.rest = page.cursor.map(|cursor| {
            scan.resume(cursor);
            ScanRange { from: scan.from, to: scan.to, reverse: scan.reverse, limit }
        });
        self.receipt = receipt;
        self.bytes_left = self.bytes_left.map(|bytes| bytes.saturating_sub(page.rows.packed().len() as u64));
        Ok(Some(page.rows))
    }

    /// What lies beyond the pages returned so far, unless the range is known to be exhausted.
    pub fn rest(&self) -> Option<&ScanRange> {
        self.rest.as_ref()
    }

    /// The pages as a stream, which ends after the first error.
    pub fn into_stream(self) -> impl Stream<Item = Result<Rows, ScanError>> {
        futures_util::stream::try_unfold(self, |mut pages| async move {
            Ok(pages.next_page().await?.map(|rows| (rows, pages)))
        })
    }
}
