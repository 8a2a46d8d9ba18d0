//! Opening snapshots, and reading at them.

use std::sync::Arc;
use std::time::Duration;

use rightlink_tree::Fences;
use rightlink_wire::{
    Access, AtSnapshot, Op, OpenSnapshot, Outcome, RESERVED_START, SnapshotId, SnapshotWish, Snapshots,
};
use tokio::sync::oneshot;

use crate::client::mismatch;
use crate::tables::KeySpace;
use crate::{Client, Error, Pages, ScanRange, Selection};

/// A client's own snapshot is kept for this long, and that is renewed at this interval. So it outlasts a killed process only by minutes.
const LEASE: Duration = Duration::from_secs(300);
const RENEWAL: Duration = Duration::from_secs(60);

/// The snapshot at which a client reads.
#[derive(Clone, Debug)]
pub(crate) struct ReadsAt {
    id: SnapshotId,
    wants_differences: bool,
    /// If it is the client's own: its keys, and what has it released when the last clone is dropped.
    lease: Option<Arc<(Fences, oneshot::Sender<()>)>>,
}

impl ReadsAt {
    /// Returns the operation as it is made at the snapshot. One that would see or change the present records is refused.
    pub fn wrap(&self, op: Op) -> Result<Op, Error> {
        if let Op::Sweep(mut sweep) = op {
            // Keys that have not changed up to now have not changed up to the snapshot either.
            if sweep.watch.is_none() {
                sweep.read = self.wrap(sweep.read)?;
            }
            return Ok(Op::Sweep(sweep));
        }
        let declaration = op.declaration();
        if AtSnapshot::takes(&op) {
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
        self.wish(keys, SnapshotWish::Open(keep)).await?.pop().ok_or_else(|| mismatch(false))
    }

    /// Keeps the snapshot of these keys for so long from now on. Returns `None` if it is no longer open.
    pub async fn keep_snapshot(
        &self,
        id: SnapshotId,
        keys: &Fences,
        keep: Duration,
    ) -> Result<Option<OpenSnapshot>, Error> {
        Ok(self.wish(keys, SnapshotWish::Keep(id, keep)).await?.pop())
    }

    /// Lets the groups of these keys drop the snapshot's history, and returns whether any had it.
    pub async fn release_snapshot(&self, id: SnapshotId, keys: &Fences) -> Result<bool, Error> {
        Ok(self.keep_snapshot(id, keys, Duration::ZERO).await?.is_some())
    }

    /// Lists the open snapshots, oldest first. It takes an admin.
    pub async fn snapshots(&self) -> Result<Vec<OpenSnapshot>, Error> {
        self.wish(&Fences::all(), SnapshotWish::List).await
    }

    /// Returns a clone whose lookups, scans, counts, exports and feeds read at this snapshot, and which does not write.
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
        let id = self.open_snapshot(keys, LEASE).await?.snapshot.id;
        let ((alive, mut dropped), client, kept) = (oneshot::channel(), self.clone(), keys.clone());
        tokio::spawn(async move {
            // A renewal that fails is made again long before the time is up, and a read says so if all have failed.
            while tokio::time::timeout(RENEWAL, &mut dropped).await.is_err() {
                _ = client.keep_snapshot(id, &kept, LEASE).await;
            }
            _ = client.release_snapshot(id, &kept).await;
        });
        Ok(self.reading_at(ReadsAt {
            id,
            wants_differences: false,
            lease: Some(Arc::new((keys.clone(), alive))),
        }))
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
        if let Some(ReadsAt { id, lease: Some(lease), .. }) = &self.reads_at {
            _ = self.release_snapshot(*id, &lease.0).await;
        }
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

    async fn wish(&self, keys: &Fences, wish: SnapshotWish) -> Result<Vec<OpenSnapshot>, Error> {
        match self.call(Op::Snapshots(Box::new(Snapshots::of(keys, wish)))).await?.outcome {
            Outcome::Snapshots(snapshots) => Ok(snapshots),
            _ => Err(mismatch(false)),
        }
    }
}
