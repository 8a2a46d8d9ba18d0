//! The change feed as the libraries of other languages give it: whole updates, each with the cursor to store after it.

use std::time::UNIX_EPOCH;

use bytes::Bytes;
use rightlink_tree::Fences;
use rightlink_wire::ChangePage;

use crate::{Client, Error, Selection, Step, Steps, Until, Update};

/// After an error it has skipped nothing, and [`FeedReader::next_changes`] tries again from the same place.
pub struct FeedReader {
    client: Client,
    ranges: Vec<Fences>,
    follows: bool,
    is_from_now: bool,
    /// The one that was given last.
    cursor: Option<Bytes>,
    steps: Option<Steps>,
    /// A feed that ends reports all of these in its last update.
    held_back: Vec<(Fences, Error)>,
    has_ended: bool,
}

/// Apply the page, and then store the cursor.
pub struct Changes {
    pub page: Option<Box<ChangePage>>,
    pub cursor: Bytes,
    pub held_back: Vec<(Fences, Error)>,
    /// See [`Feed::complete_to`](crate::Feed::complete_to). It is in microseconds since 1970.
    pub complete_to: Option<u64>,
}

impl Client {
    /// Follows the keys and the depots of the selection. An empty cursor is none.
    #[doc(hidden)]
    pub fn read_feed(
        &self,
        selection: Selection,
        cursor: Bytes,
        follows: bool,
        is_from_now: bool,
    ) -> FeedReader {
        FeedReader {
            client: self.clone(),
            ranges: if selection.depots.is_none() { vec![selection.keys] } else { selection.ranges() },
            follows,
            is_from_now,
            cursor: Some(cursor).filter(|cursor| !cursor.is_empty()),
            steps: None,
            held_back: Vec::new(),
            has_ended: false,
        }
    }
}

impl FeedReader {
    /// Returns `None` after the last. Dropping the future loses nothing.
    pub async fn next_changes(&mut self) -> Result<Option<Changes>, Error> {
        if self.has_ended {
            return Ok(None);
        }
        self.step().await.map(Some).inspect_err(|_| (self.steps, self.held_back) = (None, Vec::new()))
    }

    async fn step(&mut self) -> Result<Changes, Error> {
        let steps = match &mut self.steps {
            Some(steps) => steps,
            none => {
                let until = if self.follows { Until::Dropped } else { Until::CaughtUp };
                if self.is_from_now && self.cursor.is_none() {
                    self.cursor = Some(self.client.cursor_from_now(&self.ranges).await?.into());
                }
                none.insert(self.client.changes_in(&self.ranges, self.cursor.as_deref(), until)?.into_steps())
            }
        };
        let Step { update, is_last, complete_to, .. } = steps.next_step().await?;
        let page = match update {
            Some(Update::Page(page)) => Some(page),
            // If no machine answers at all, that is no news of any range.
            Some(Update::HeldBack { error: error @ Error::Refused { kind: None, .. }, .. })
                if steps.drought() >= self.client.timeout() =>
            {
                return Err(error);
            }
            Some(Update::HeldBack { keys, error }) => {
                self.held_back.push((keys, error));
                None
            }
            None => None,
        };
        let held_back =
            if self.follows || is_last { std::mem::take(&mut self.held_back) } else { Vec::new() };
        (self.cursor, self.has_ended) = (Some(steps.cursor().clone()), is_last);
        let complete_to =
            complete_to.and_then(|time| Some(time.duration_since(UNIX_EPOCH).ok()?.as_micros() as u64));
        Ok(Changes { page, cursor: steps.cursor().clone(), held_back, complete_to })
    }
}
