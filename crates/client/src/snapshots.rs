//! Opening snapshots, and reading at them.

mod leases;

use std::sync::Arc;
use std::time::Duration;

use rightlink_tree::Fences;
use rightlink_wire::{
    Access, AtSnapshot, FailureKind, Nonce, Op, OpenSnapshot, Outcome, RESERVED_START, SnapshotId,
    SnapshotWish, Snapshots,
};

pub use self::leases::Leases;
use self::leases::{LEASE, Lease};
use crate::client::mismatch;
use crate::tables::KeySpace;
use crate::{Client, Error, Pages, ScanRange, Selection};

/// A snapshot is first opened for only this long, plus the client's timeout up to the second bound. So one that its client is never
/// told of soon ends by itself.
const UNCONFIRMED: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(60));

/// The snapshot at which a client reads.
#[derive(Clone, Debug)]
pub(crate) struct ReadsAt {
    id: SnapshotId,
    wants_differences: bool,
    /// If it is the client's own, this has it released when the last clone is dropped.
    lease: Option<Arc<Lease>>,
}

impl ReadsAt {
    /// Returns the operation as it is made at the snapshot. One that would see or change the present records is refused.
    pub fn wrap(&self, op: Op, space: &KeySpace) -> Result<Op, Error> {
        if let Op::Sweep(mut sweep) = op {
            // Keys that have not changed up to now have not changed up to the snapshot either.
            if sweep.watch.is_none() {
                sweep.read = self.wrap(sweep.read, space)?;
            }
            return Ok(Op::Sweep(sweep));
        }
        let declaration = op.declaration();
        if op.changes().is_some() && !matches!(space, KeySpace::Tree) {
            Err(Error::invalid("a feed reads the present, and cannot be made at a snapshot".into()))
        } else if AtSnapshot::takes(&op) {
            let (snapshot, wants_differences) = (self.id, self.wants_differences);
            Ok(Op::AtSnapshot(Box::new(AtSnapshot { snapshot, op, wants_differences })))
        } else if matches!(declaration.access, Access::Free | Access::Operate)
            || matches!(op, Op::Snapshots(_) | Op::Locate { .. })
        {
            Ok(op)
        } else {
            let name = if matches!(op, Op::Write { .. }) { "a write" } else { declaration.name };
            Err(Error::invalid(format!("{name} cannot be made at a snapshot")))
        }
    }
}

impl Selection {
    /// Returns the least range that has all of its keys, unless it has none.
    pub fn hull(&self) -> Option<Fences> {
        self.ranges().into_iter().reduce(|first, last| Fences { high: last.high, ..first })
    }
}

impl Client {
    /// Opens a snapshot of these keys, which is kept for so long unless it is released. If this client is of the default table and the
    /// keys have no end, it serves for every other table too, provided that the role may read them all.
    ///
    /// It has every write that was acknowledged before this call, and none that begins after it. Ranges that are down become its
    /// gaps, and the others can be read.
    pub async fn open_snapshot(&self, keys: &Fences, keep: Duration) -> Result<OpenSnapshot, Error> {
        let first_span = UNCONFIRMED.0 + self.timeout.min(UNCONFIRMED.1);
        let (lease, opened, _) = self.open_leased(keys, keep.min(first_span)).await?;
        // This also ends those that other attempts have opened.
        let time_left = match self.try_to_keep(opened.snapshot.id, keys, keep).await {
            Ok(Some(kept)) => kept.time_left,
            _ if keep <= first_span => opened.time_left,
            Ok(None) => {
                let reason = "the snapshot ran out before it could be kept".into();
                return Err(Error::Refused { reason, kind: Some(FailureKind::Busy) });
            }
            Err(error) => return Err(error),
        };
        lease.leave();
        Ok(OpenSnapshot { time_left, ..opened })
    }

    /// Opens a snapshot that ends with its lease, as does whatever a call that fails or is dropped has opened. Also returns whether the
    /// request was sent more than once.
    async fn open_leased(&self, keys: &Fences, keep: Duration) -> Result<(Lease, OpenSnapshot, bool), Error> {
        let nonce = Nonce::from(getrandom::u64().expect("the operating system has a source of randomness"));
        let lease = Lease::begin(self, keys, nonce);
        let (mut opened, is_repeated) = self.wish(keys, SnapshotWish::Open(keep), nonce).await?;
        let opened = opened.pop().ok_or_else(|| mismatch(false))?;
        lease.hold(opened.snapshot.id);
        Ok((lease, opened, is_repeated))
    }

    /// Keeps the snapshot for so long from now on. Returns `None` if it is no longer open.
    ///
    /// That holds for all of it. If it may hold for only a part, the error is [`Error::Unknown`], so call this again. `keys` says where to look first, must be within the
    /// role's rights, and bounds what the answer shows. Only an admin or the caller that has opened it can shorten its time.
    pub async fn keep_snapshot(
        &self,
        id: SnapshotId,
        keys: &Fences,
        keep: Duration,
    ) -> Result<Option<OpenSnapshot>, Error> {
        self.try_to_keep(id, keys, keep).await.map_err(|error| match error {
            Error::Refused { kind: Some(FailureKind::Denied), .. } => error,
            Error::Refused { reason, .. } if !error.is_beyond_snapshot() => Error::Unknown { reason },
            error => error,
        })
    }

    /// Does the same, but a refusal may have taken effect for some keys.
    async fn try_to_keep(
        &self,
        id: SnapshotId,
        keys: &Fences,
        keep: Duration,
    ) -> Result<Option<OpenSnapshot>, Error> {
        if !keep.is_zero() {
            self.unless_table_is_dropped().await?;
        }
        Ok(self.wish(keys, SnapshotWish::Keep(id, keep), Nonce::NONE).await?.0.pop())
    }

    /// Ends the snapshot, and returns whether it was open. The rest is as for [`Client::keep_snapshot`].
    pub async fn release_snapshot(&self, id: SnapshotId, keys: &Fences) -> Result<bool, Error> {
        Ok(self.keep_snapshot(id, keys, Duration::ZERO).await?.is_some())
    }

    /// Lists the open snapshots, oldest first. It takes an admin, and fails if some range is down.
    pub async fn snapshots(&self) -> Result<Vec<OpenSnapshot>, Error> {
        Ok(self.wish(&Fences::all(), SnapshotWish::List, Nonce::NONE).await?.0)
    }

    /// Does the same for the ranges that are up.
    pub async fn reachable_snapshots(&self) -> Result<Vec<OpenSnapshot>, Error> {
        Ok(self.wish(&Fences::all(), SnapshotWish::ListReachable, Nonce::NONE).await?.0)
    }

    /// Returns a clone whose lookups, scans, counts and exports read at this snapshot, and which neither writes nor follows changes.
    ///
    /// They always give the same answers, or fail for the [`Reason`](crate::Reason) `SnapshotTooOld` or `SnapshotGap`.
    pub fn at(&self, snapshot: SnapshotId) -> Client {
        self.reading_at(ReadsAt { id: snapshot, wants_differences: false, lease: None })
    }

    /// Does as [`Client::at`] with a new snapshot of these keys, which is kept until the clone and all that was made of it are dropped.
    pub async fn at_own_snapshot(&self, keys: &Fences) -> Result<Client, Error> {
        let table = match self.space {
            KeySpace::Default => Fences::new(&[], Some(RESERVED_START)),
            KeySpace::Table(_) | KeySpace::Tree => Fences::all(),
        };
        let Some(keys) = &keys.intersect(&table) else { return Ok(self.clone()) };
        let (lease, opened, is_repeated) = self.open_leased(keys, LEASE).await?;
        let id = opened.snapshot.id;
        if is_repeated {
            // This ends those that other attempts have opened. If it fails, the next renewal or the release does.
            _ = self.keep_snapshot(id, keys, LEASE).await;
        }
        Ok(self.reading_at(ReadsAt { id, wants_differences: false, lease: Some(Arc::new(lease)) }))
    }

    /// Does as [`Client::at_own_snapshot`], for the [hull](Selection::hull) of a selection.
    pub async fn at_own_snapshot_of(&self, selection: &Selection) -> Result<Client, Error> {
        if self.reads_at.is_some() {
            return Err(Error::invalid(
                "a read at a snapshot is consistent already, and opens no other".into(),
            ));
        }
        let Some(keys) = selection.hull() else { return Ok(self.clone()) };
        self.at_own_snapshot(&keys).await
    }

    /// Releases the client's [own snapshot](Client::at_own_snapshot) now, if it has one, for a program that is about to exit.
    pub async fn release_own_snapshot(&self) {
        if let Some(ReadsAt { lease: Some(lease), .. }) = &self.reads_at {
            lease.release().await;
        }
    }

    /// Returns the leases of the own snapshots of this client and all its clones, for a program that must end them before it exits.
    pub fn leases(&self) -> &Arc<Leases> {
        &self.leases
    }

    /// Returns the keys of `range` that have been written, deleted or expired since the snapshot. Each row's value is for
    /// [`Difference::unpack`](crate::Difference::unpack). Leaves that have not changed are skipped unread.
    pub fn differences(&self, snapshot: SnapshotId, range: ScanRange) -> Pages {
        self.reading_at(ReadsAt { id: snapshot, wants_differences: true, lease: None }).scan(range)
    }

    fn reading_at(&self, reads_at: ReadsAt) -> Client {
        let mut client = self.clone();
        client.reads_at = Some(reads_at);
        client
    }

    /// Also returns whether the request was sent more than once. The router draws a nonce for one that has none.
    async fn wish(
        &self,
        keys: &Fences,
        wish: SnapshotWish,
        nonce: Nonce,
    ) -> Result<(Vec<OpenSnapshot>, bool), Error> {
        let requester = self.principal.as_ref().map(|principal| principal.requester()).unwrap_or_default();
        let request = Snapshots { nonce, requester, ..Snapshots::of(keys, wish) };
        let answer = self.call(Op::Snapshots(Box::new(request))).await?;
        match answer.outcome {
            Outcome::Snapshots(snapshots) => Ok((snapshots, answer.hops > 1)),
            _ => Err(mismatch(false)),
        }
    }
}
