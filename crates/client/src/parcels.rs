//! Lookup by parcel, in the index that `rightlink set parcel-index on` has the cluster keep.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use rightlink_tree::RowsBuilder;
use rightlink_wire::{FailureKind, Gap, Op, Outcome, Reason, Seen, Where, Whereabouts};
use tokio::time::{Instant, sleep, timeout_at};

use crate::client::mismatch;
use crate::{Client, Error};

/// Most gaps last for one handoff or one tick.
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// Lookups that are under way together share the wait for every group.
const PARCELS_AT_ONCE: usize = 1024;

/// How much of the cluster a lookup's client can ask.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Asked {
    Cluster,
    OneMachine,
}

impl Asked {
    /// Whether the error is more use to the caller than an answer with a gap.
    fn passes_on(self, error: &Error) -> bool {
        self == Asked::OneMachine && error.may_be_cut_off()
    }
}

impl Client {
    /// Returns the parcel's scans at all depots, oldest first. Each is read from its own leaf, so none is there that has gone.
    ///
    /// It waits up to the timeout for an answer that has all that was acknowledged before this call. Failing that, it returns
    /// what it has, with a `gap`.
    pub async fn where_is(&self, parcel: impl Into<Bytes>) -> Result<Whereabouts, Error> {
        self.where_within(parcel, Duration::ZERO).await
    }

    /// Does the same, but accepts an answer that lacks the scans of the last `max_staleness`. Its `staleness` says how far behind it
    /// may be. It needs only the groups that have the parcel, unless another has been down for longer than that.
    pub async fn where_within(
        &self,
        parcel: impl Into<Bytes>,
        max_staleness: Duration,
    ) -> Result<Whereabouts, Error> {
        let known_terms = self.known_terms.load(Ordering::Acquire);
        let mut request = Where { parcel: parcel.into(), max_staleness, known_terms, ..Where::default() };
        let deadline = Instant::now() + self.timeout();
        let (mut scans, mut gap) = (RowsBuilder::default(), None::<Gap>);
        let mut staleness = (!max_staleness.is_zero()).then_some(Duration::ZERO);
        loop {
            let page = self.await_whereabouts(&request, Seen::default(), deadline, Asked::Cluster).await?;
            if page.terms != 0 {
                self.known_terms.store(page.terms, Ordering::Release);
            }
            // A whole page that states none is as complete as the one before, or comes from a release that is never behind.
            let own = page.staleness.or(page.gap.is_none().then_some(Duration::ZERO));
            staleness = staleness.zip(own).map(|(earlier, own)| earlier.max(own));
            gap = gap.into_iter().chain(page.gap).min_by_key(|gap| gap.complete_until);
            if page.cursor.is_none() && request.cursor.is_empty() {
                return Ok(Whereabouts { scans: page.scans, gap, staleness, ..Whereabouts::default() });
            }
            page.scans.iter().for_each(|(key, value)| scans.push(key, value));
            let Some(cursor) = page.cursor else {
                return Ok(Whereabouts { scans: scans.finish(), gap, staleness, ..Whereabouts::default() });
            };
            (request.cursor, request.proof) = (cursor, page.proof);
        }
    }

    /// Looks up many parcels side by side, and gives their answers in the same order. With a `max_staleness` of zero, each is as
    /// [`Client::where_is`] would give it. Each has the whole timeout, and succeeds or fails by itself.
    pub fn where_many<P: Into<Bytes>>(
        &self,
        parcels: impl IntoIterator<Item = P>,
        max_staleness: Duration,
    ) -> impl Stream<Item = Result<Whereabouts, Error>> {
        let find = move |parcel: Bytes| self.where_within(parcel, max_staleness);
        let mut parcels = parcels.into_iter().map(P::into);
        // Until one answer has brought the receipts of all groups, each would have them.
        let is_new = max_staleness.is_zero() && self.known_terms.load(Ordering::Acquire) == 0;
        let first = is_new.then(|| parcels.next()).flatten();
        stream::iter(first).then(find).chain(stream::iter(parcels).map(find).buffered(PARCELS_AT_ONCE))
    }

    /// Does the same for one page, and presents these receipts as [`Client::pass_on`] does. It is for a gateway, so the refusal of a
    /// machine that may be cut off stays an error, and sends the gateway's caller elsewhere.
    pub async fn where_page(&self, request: &Where, seen: Seen) -> Result<Whereabouts, Error> {
        self.await_whereabouts(request, seen, Instant::now() + self.timeout(), Asked::OneMachine).await
    }

    /// Does the same, but does not wait for a gap to close.
    pub async fn where_page_at_once(&self, request: &Where, seen: Seen) -> Result<Whereabouts, Error> {
        self.await_whereabouts(request, seen, Instant::now(), Asked::OneMachine).await
    }

    /// Returns why the index is not yet as its setting says, and current if that is on.
    pub async fn parcel_index_gap(&self) -> Result<Option<Gap>, Error> {
        Ok(self.ask_where(Where::default(), Seen::default(), Asked::Cluster).await?.gap)
    }

    async fn await_whereabouts(
        &self,
        request: &Where,
        seen: Seen,
        deadline: Instant,
        asked: Asked,
    ) -> Result<Whereabouts, Error> {
        if request.parcel.is_empty() {
            return Err(Error::Invalid { reason: "the parcel is empty".into() });
        }
        let (mut page, mut pause) =
            (self.ask_where(request.clone(), seen.clone(), asked).await?, FIRST_PAUSE);
        while page.gap.is_some() {
            let again = async {
                sleep(pause).await;
                self.ask_where(request.clone(), seen.clone(), asked).await
            };
            match timeout_at(deadline, again).await {
                Ok(Ok(newer)) if newer.gap.is_none() || newer.scans.len() >= page.scans.len() => page = newer,
                Ok(Err(
                    error @ (Error::Invalid { .. }
                    | Error::Refused { kind: Some(FailureKind::RolledBack), .. }),
                )) => return Err(error),
                Ok(Err(error)) if asked.passes_on(&error) && page.scans.is_empty() => return Err(error),
                Ok(_) => {}
                Err(_) => break,
            }
            pause = (2 * pause).min(LONGEST_PAUSE);
        }
        Ok(page)
    }

    async fn ask_where(&self, request: Where, seen: Seen, asked: Asked) -> Result<Whereabouts, Error> {
        match self.call_presenting(Op::Where(Box::new(request)), seen).await.map(|answer| answer.outcome) {
            Ok(Outcome::Whereabouts(page)) => Ok(*page),
            Err(error) if asked.passes_on(&error) => Err(error),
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
