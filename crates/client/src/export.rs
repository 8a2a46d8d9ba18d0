//! A scan of much, which reads the coming ranges side by side and still gives its rows in key order.

use std::collections::VecDeque;
use std::time::Duration;

use rightlink_tree::{Fences, Key, Rows, RowsBuilder};
use rightlink_wire::{Op, Outcome, Scan, Seen, parcel_of};
use tokio::time::Instant;

use crate::client::mismatch;
use crate::selection::{Piece, SideBySide};
use crate::{Client, Error, ScanError, Selection};

const PIECE_BYTES: u32 = 512 << 10;
/// Cuts are only hints, so a piece that proves larger than this is read in several turns.
const MAX_HELD_BYTES: usize = 2 * PIECE_BYTES as usize;
const MAX_WIDTH: usize = 16;

/// An export under way. After an error it has skipped nothing, and [`Export::next_page`] tries again from the same place.
pub struct Export {
    pieces: SideBySide<Reading>,
    pages: VecDeque<Rows>,
    /// Why the keys after those pages could not be read, and the first of them.
    failure: Option<(Error, Key)>,
    /// The number of pieces that are read at once. It grows only while they come quickly, so a slow link is not flooded.
    width: usize,
    max_width: usize,
    quick: Duration,
}

/// What was read of a piece.
struct Reading {
    pages: VecDeque<Rows>,
    rest: Option<Fences>,
    error: Option<Error>,
    took: Duration,
}

impl Client {
    /// Reads the selected records with the promises of [`Client::scan`], but several ranges at a time.
    pub fn export(&self, selection: Selection) -> Export {
        let pieces = SideBySide::new(self, selection, PIECE_BYTES, |keys| Op::Scan(Scan::of(keys)));
        let quick = self.timeout() / 8;
        Export { pieces, pages: VecDeque::new(), failure: None, width: 1, max_width: MAX_WIDTH, quick }
    }
}

impl Export {
    /// Presents these receipts for every page, as [`Client::pass_on`] does.
    pub fn presenting(mut self, seen: Seen) -> Export {
        self.pieces.seen = seen;
        self
    }

    /// Reads ahead by about so many bytes at most, in place of 16 MiB.
    pub fn holding_at_most(mut self, bytes: usize) -> Export {
        self.pieces.ahead_bytes = bytes / 2;
        Export { max_width: (bytes / MAX_HELD_BYTES).max(1), ..self }
    }

    /// Returns the next rows, at least one, or `None` once the selection is exhausted.
    pub async fn next_page(&mut self) -> Result<Option<Rows>, ScanError> {
        while self.pages.is_empty() {
            if let Some((error, key)) = self.failure.take() {
                return Err(self.pieces.fail_at(&key, error));
            }
            let Some((_, piece)) = self.pieces.next(self.width, read_piece).await? else { return Ok(None) };
            self.width = if piece.took < self.quick { self.width + 1 } else { self.width / 2 }
                .clamp(1, self.max_width);
            self.pages = piece.pages;
            match (piece.rest, piece.error) {
                (Some(rest), Some(error)) => self.failure = Some((error, rest.low)),
                (Some(rest), None) => self.pieces.put_back(rest, read_piece),
                (None, _) => {}
            }
        }
        Ok(self.pages.pop_front())
    }
}

async fn read_piece(Piece { client, keys, seen, has_stray_text, pages }: Piece) -> Reading {
    if !pages.is_empty() {
        return join(pages, keys);
    }
    let (began, mut bytes) = (Instant::now(), 0);
    let mut piece = Reading { pages: VecDeque::new(), rest: Some(keys), error: None, took: Duration::ZERO };
    while let Some(keys) = piece.rest.as_ref().filter(|_| bytes < MAX_HELD_BYTES && piece.error.is_none()) {
        match client.scan_page_presenting(Scan::of(keys), seen.clone()).await {
            Ok((page, _)) => {
                piece.rest = page.cursor.and_then(|cursor| keys.intersect(&Fences::new(&cursor, None)));
                bytes += page.rows.packed_len();
                let rows = if has_stray_text { scans_among(&page.rows) } else { page.rows };
                piece.pages.extend(Some(rows).filter(|rows| !rows.is_empty()));
            }
            Err(error) => piece.error = Some(error),
        }
    }
    Reading { took: began.elapsed(), ..piece }
}

/// Makes one page of those that were read ahead, since each may have only a few rows.
fn join(pages: Vec<Outcome>, keys: Fences) -> Reading {
    let (mut rows, took) = (RowsBuilder::default(), Duration::ZERO);
    for page in pages {
        let Outcome::Page(page) = page else {
            return Reading { pages: VecDeque::new(), rest: Some(keys), error: Some(mismatch(false)), took };
        };
        page.rows.iter().for_each(|(key, value)| rows.push(key, value));
    }
    Reading {
        pages: Some(rows.finish()).filter(|rows| !rows.is_empty()).into_iter().collect(),
        rest: None,
        error: None,
        took,
    }
}

fn scans_among(rows: &Rows) -> Rows {
    let mut scans = RowsBuilder::default();
    rows.iter().filter(|(key, _)| parcel_of(key).is_some()).for_each(|(key, value)| scans.push(key, value));
    scans.finish()
}
