//! A feed for a reader that applies each update and then stores the cursor that came with it, and may stop at any moment.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use tokio::time::Instant;

use crate::{Error, Feed, Update};

/// An empty step is given after this long, so that a reader is never left waiting in silence.
const HEARTBEAT: Duration = Duration::from_millis(500);
/// A cursor grows with the number of extents. A larger one than this is renewed once as many bytes of rows have been given, and
/// with each heartbeat.
const SMALL_CURSOR_BYTES: usize = 1024;

/// Apply the update, and then store [`Steps::cursor`].
#[derive(Debug)]
pub struct Step {
    pub update: Option<Update>,
    pub has_new_cursor: bool,
    pub is_last: bool,
    /// See [`Feed::complete_to`]. It holds once the update has been applied.
    pub complete_to: Option<SystemTime>,
}

/// See [`Feed::into_steps`].
pub struct Steps {
    feed: Feed,
    cursor: GivenCursor,
    /// A page for which the last step has prepared the reader's cursor.
    announced: Option<Update>,
    /// When a page was last read, or else when the feed began.
    page_at: Instant,
}

/// The cursor that was given last.
#[derive(Default)]
struct GivenCursor {
    bytes: Bytes,
    at: Option<Instant>,
    row_bytes_since: usize,
}

impl Feed {
    /// Returns the same updates with the cursors to store, among them that of [`Feed::cursor_while_applying`].
    pub fn into_steps(self) -> Steps {
        let cursor = GivenCursor { bytes: self.cursor().into(), ..GivenCursor::default() };
        Steps { feed: self, cursor, announced: None, page_at: Instant::now() }
    }
}

impl Steps {
    /// Waits for the next step. The first comes even if it is empty, since it shows that the cursor was accepted. Dropping the
    /// future loses nothing.
    pub async fn next_step(&mut self) -> Result<Step, Error> {
        let update = match self.announced.take() {
            None => self.next_update().await?,
            announced => announced,
        };
        let mut row_bytes = 0;
        if let Some(Update::Page(page)) = &update {
            if let Some(cursor) = Feed::cursor_while_applying(&self.cursor.bytes, page)? {
                (self.cursor.bytes, self.announced) = (cursor.into(), update);
                return Ok(Step { update: None, has_new_cursor: true, is_last: false, complete_to: None });
            }
            row_bytes = page.entries().map(|(key, value, _)| key.len() + value.len()).sum();
        }
        let is_last = update.is_none();
        let has_new_cursor = self.cursor.renew_if_due(row_bytes, is_last, || self.feed.cursor());
        Ok(Step { update, has_new_cursor, is_last, complete_to: self.feed.complete_to() })
    }

    /// Returns the cursor to store after the latest step.
    pub fn cursor(&self) -> &Bytes {
        &self.cursor.bytes
    }

    /// Returns for how long no page has been read.
    pub fn drought(&self) -> Duration {
        self.page_at.elapsed()
    }

    /// See [`Feed::bytes_in_flight`].
    pub fn bytes_in_flight(&self) -> usize {
        self.feed.bytes_in_flight()
    }

    /// Returns the next update, but passes over empty pages until a heartbeat is due.
    async fn next_update(&mut self) -> Result<Option<Update>, Error> {
        let began = Instant::now();
        loop {
            let update = self.feed.next_update().await?;
            if let Some(Update::Page(page)) = &update {
                self.page_at = Instant::now();
                if page.is_empty() && self.cursor.at.is_some() && began.elapsed() < HEARTBEAT {
                    continue;
                }
            }
            return Ok(update);
        }
    }
}

impl GivenCursor {
    /// Counts a step with so many bytes of rows, and returns whether it has taken the feed's `cursor`.
    fn renew_if_due(&mut self, row_bytes: usize, is_last: bool, cursor: impl FnOnce() -> Vec<u8>) -> bool {
        self.row_bytes_since += row_bytes;
        let is_cheap = self.bytes.len() <= SMALL_CURSOR_BYTES.max(self.row_bytes_since);
        let is_due = is_cheap || is_last || self.at.is_none_or(|at| at.elapsed() >= HEARTBEAT);
        if is_due {
            *self = GivenCursor { bytes: cursor().into(), at: Some(Instant::now()), row_bytes_since: 0 };
        }
        is_due
    }
}

#[test]
fn a_large_cursor_is_given_first_and_last_and_after_as_many_bytes_of_rows() {
    // No heartbeat comes due, however slowly this runs.
    let (mut given, far_ahead) = (GivenCursor::default(), Instant::now() + Duration::from_secs(3600));
    let has_cursor = (0..10).map(|place| {
        let is_renewed = given.renew_if_due(3000, place == 9, || vec![0; 10_000]);
        given.at = Some(far_ahead);
        u8::from(is_renewed)
    });
    assert_eq!(has_cursor.collect::<Vec<_>>(), [1, 0, 0, 0, 1, 0, 0, 0, 1, 1]);
}
