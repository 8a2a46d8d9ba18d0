//! Snapshots to and from the wire.

use std::time::Duration;

use super::op::{op_from_proto, op_to_proto};
use super::response::{fences_from_proto, fences_to_proto};
use crate::proto::at_snapshot::Read;
use crate::proto::request::Op as ProtoOp;
use crate::proto::snapshots::{Keep, Wish};
use crate::{
    AtSnapshot, Epoch, Op, OpenSnapshot, Requester, Revision, Snapshot, SnapshotId, SnapshotOwner,
    SnapshotWish, Snapshots, proto,
};

fn millis(span: Duration) -> u64 {
    span.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX)
}

pub(super) fn request_to_proto(
    Snapshots { from, to, wish, nonce, requester }: Snapshots,
) -> proto::Snapshots {
    let wish = match wish {
        SnapshotWish::Open(keep) => Wish::OpenForMs(millis(keep)),
        SnapshotWish::Keep(id, span) => Wish::Keep(Keep { snapshot: id.0, for_ms: millis(span) }),
        SnapshotWish::List => Wish::List(proto::Empty {}),
        SnapshotWish::Withdraw => Wish::Withdraw(proto::Empty {}),
        SnapshotWish::ListReachable => Wish::ListReachable(proto::Empty {}),
    };
    let Requester { owner, is_admin } = requester;
    proto::Snapshots { from, to, wish: Some(wish), nonce: nonce.into(), owner: owner.0, is_admin }
}

/// Returns `None` for a wish that only a later release knows.
pub(super) fn request_from_proto(request: proto::Snapshots) -> Option<Snapshots> {
    let proto::Snapshots { from, to, wish, nonce, owner, is_admin } = request;
    let wish = match wish? {
        Wish::OpenForMs(ms) => SnapshotWish::Open(Duration::from_millis(ms)),
        Wish::Keep(keep) => SnapshotWish::Keep(SnapshotId(keep.snapshot), Duration::from_millis(keep.for_ms)),
        Wish::List(_) => SnapshotWish::List,
        Wish::Withdraw(_) => SnapshotWish::Withdraw,
        Wish::ListReachable(_) => SnapshotWish::ListReachable,
    };
    let requester = Requester { owner: SnapshotOwner(owner), is_admin };
    Some(Snapshots { from, to, wish, nonce: nonce.into(), requester })
}

pub(super) fn read_to_proto(AtSnapshot { snapshot, op, wants_differences }: AtSnapshot) -> proto::AtSnapshot {
    let wants_revision = matches!(op, Op::Lookup { .. });
    let read = match op_to_proto(op) {
        ProtoOp::Get(key) if wants_revision => Some(Read::Lookup(key)),
        ProtoOp::Get(key) => Some(Read::Get(key)),
        ProtoOp::Scan(scan) if wants_differences => Some(Read::Differences(scan)),
        ProtoOp::Scan(scan) => Some(Read::Scan(scan)),
        ProtoOp::Summary(summary) => Some(Read::Summary(*summary)),
        ProtoOp::Changes(changes) => Some(Read::Changes(*changes)),
        _ => None,
    };
    proto::AtSnapshot { snapshot: snapshot.0, read }
}

/// Returns `None` for a read that only a later release knows.
pub(super) fn read_from_proto(proto::AtSnapshot { snapshot, read }: proto::AtSnapshot) -> Option<AtSnapshot> {
    let (wants_revision, wants_differences) =
        (matches!(read, Some(Read::Lookup(_))), matches!(read, Some(Read::Differences(_))));
    let op = match read? {
        Read::Get(key) | Read::Lookup(key) => ProtoOp::Get(key),
        Read::Scan(scan) | Read::Differences(scan) => ProtoOp::Scan(scan),
        Read::Summary(summary) => ProtoOp::Summary(Box::new(summary)),
        Read::Changes(changes) => ProtoOp::Changes(Box::new(changes)),
    };
    let op = op_from_proto(op, None, wants_revision)?;
    Some(AtSnapshot { snapshot: SnapshotId(snapshot), op, wants_differences })
}

impl From<OpenSnapshot> for proto::Snapshot {
    fn from(OpenSnapshot { snapshot, time_left }: OpenSnapshot) -> proto::Snapshot {
        proto::Snapshot {
            id: snapshot.id.0,
            revision: snapshot.revision.0,
            cluster: snapshot.epoch.cluster,
            recovery: snapshot.epoch.recovery,
            range: Some(fences_to_proto(&snapshot.keys)),
            gaps: snapshot.gaps.iter().map(fences_to_proto).collect(),
            opened_at: snapshot.opened_at,
            time_left_ms: millis(time_left),
        }
    }
}

impl From<proto::Snapshot> for OpenSnapshot {
    fn from(given: proto::Snapshot) -> OpenSnapshot {
        let snapshot = Snapshot {
            id: SnapshotId(given.id),
            revision: Revision(given.revision),
            epoch: Epoch { cluster: given.cluster, recovery: given.recovery },
            keys: fences_from_proto(given.range.unwrap_or_default()),
            gaps: given.gaps.into_iter().map(fences_from_proto).collect(),
            opened_at: given.opened_at,
        };
        OpenSnapshot { snapshot, time_left: Duration::from_millis(given.time_left_ms) }
    }
}
