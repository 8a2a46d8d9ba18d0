//! Lookup by parcel, in the index that `rightlink set parcel-index on` has the cluster keep.

use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::RowsBuilder;
use rightlink_wire::{FailureKind, Gap, Op, Outcome, Reason, Seen, Where, Whereabouts};
use tokio::time::{Instant, sleep, timeout_at};

use crate::client::mismatch;
use crate::{Client, Error};

/// Most gaps last for one handoff or one tick.
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

impl Client {
    /// Returns the parcel's scans at all depots, oldest first. Each is read from its own leaf, so none is there that has gone.
    ///
    /// It waits up to the timeout for an answer that has all that was acknowledged before this call. Failing that, it returns
    /// what it has, with a `gap`.
    pub async fn where_is(&self, parcel: impl Into<Bytes>) -> Result<Whereabouts, Error> {
        let (mut request, deadline) = (
            Where { parcel: parcel.into(), cursor: Bytes::new(), max_bytes: 0 },
            Instant::now() + self.timeout(),
        );
        let (mut scans, mut gap) = (RowsBuilder::default(), None::<Gap>);
        loop {
            let page = self.await_whereabouts(&request, Seen::default(), deadline).await?;
            page.scans.iter().for_each(|(key, value)| scans.push(key, value));
            gap = gap.into_iter().chain(page.gap).min_by_key(|gap| gap.complete_until);
            let Some(cursor) = page.cursor else {
                return Ok(Whereabouts { scans: scans.finish(), gap, ..Whereabouts::default() });
            };
            request.cursor = cursor;
        }
    }

    /// Does the same for one page, and presents these receipts as [`Client::pass_on`] does.
    pub async fn where_page(&self, request: &Where, seen: Seen) -> Result<Whereabouts, Error> {
        self.await_whereabouts(request, seen, Instant::now() + self.timeout()).await
    }

    /// Does the same, but does not wait for a gap to close.
    pub async fn where_page_at_once(&self, request: &Where, seen: Seen) -> Result<Whereabouts, Error> {
        self.await_whereabouts(request, seen, Instant::now()).await
    }

    /// Returns why the index is not yet as its setting says, and current if that is on.
    pub async fn parcel_index_gap(&self) -> Result<Option<Gap>, Error> {
        Ok(self.ask_where(Where::default(), Seen::default()).await?.gap)
    }

    async fn await_whereabouts(
        &self,
        request: &Where,
        seen: Seen,
        deadline: Instant,
    ) -> Result<Whereabouts, Error> {
        if request.parcel.is_empty() {
            return Err(Error::Invalid { reason: "the parcel is empty".into() });
        }
        let (mut page, mut pause) = (self.ask_where(request.clone(), seen.clone()).await?, FIRST_PAUSE);
        while page.gap.is_some() {
            let again = async {
                sleep(pause).await;
                self.ask_where(request.clone(), seen.clone()).await
            };
            match timeout_at(deadline, again).await {
                Ok(Ok(newer)) if newer.gap.is_none() || newer.scans.len() >= page.scans.len() => page = newer,
                Ok(Err(
                    error @ (Error::Invalid { .. }
                    | Error::Refused { kind: Some(FailureKind::RolledBack), .. }),
                )) => return Err(error),
                Ok(_) => {}
                Err(_) => break,
            }
            pause = (2 * pause).min(LONGEST_PAUSE);
        }
        Ok(page)
    }

    async fn ask_where(&self, request: Where, seen: Seen) -> Result<Whereabouts, Error> {
        match self.call_presenting(Op::Where(Box::new(request)), seen).await.map(|answer| answer.outcome) {
            Ok(Outcome::Whereabouts(page)) => Ok(*page),
            // No machine that the router has asked can reach them.
            Err(Error::Refused { reason, .. }) if reason.reason == Reason::EntriesUnread => Ok(Whereabouts {
                gap: Some(Gap { reason: reason.into(), ..Gap::default() }),
                ..Whereabouts::default()
            }),
            Err(error) => Err(error),
            _ => Err(mismatch(false)),
        }
    }
}
