//! Opening and keeping snapshots. Reading at one is [the caller's](super::caller) business.

use std::time::Duration;

use bytes::Bytes;
use rightlink_client::{Client, OpenSnapshot, SnapshotId};
use rightlink_tree::Fences;
use rightlink_wire::{Op, SnapshotWish, Snapshots};

use super::caller::Caller;
use super::proto::{
    Failure, KeepSnapshotRequest, KeepSnapshotResponse, KeyRange, OpenSnapshotRequest, OpenSnapshotResponse,
};

pub async fn open(caller: &Caller, request: OpenSnapshotRequest) -> Result<OpenSnapshotResponse, Failure> {
    let keep = Duration::from_secs(request.keep_seconds.into());
    let (client, keys) = admit(caller, &fences_of(request.keys))?;
    let OpenSnapshot { snapshot, .. } = client.open_snapshot(&keys, keep).await?;
    let range =
        |keys: Fences| KeyRange { end: keys.high.key().cloned().map(Bytes::from), start: keys.low.into() };
    let gaps = snapshot.gaps.into_iter().map(range).collect();
    Ok(OpenSnapshotResponse { id: snapshot.id.to_string(), revision: snapshot.revision.0, gaps })
}

pub async fn keep(caller: &Caller, request: KeepSnapshotRequest) -> Result<KeepSnapshotResponse, Failure> {
    let (id, keep) = (id_of(&request.id)?, Duration::from_secs(request.keep_seconds.into()));
    let (client, keys) = admit(caller, &fences_of(request.keys))?;
    Ok(KeepSnapshotResponse { was_open: client.keep_snapshot(id, &keys, keep).await?.is_some() })
}

pub fn id_of(text: &str) -> Result<SnapshotId, Failure> {
    text.parse().map_err(Failure::invalid)
}

/// Checks the caller's right to a snapshot of these keys, and returns those of them that its role leaves it.
pub fn admit<'a>(caller: &'a Caller, keys: &Fences) -> Result<(&'a Client, Fences), Failure> {
    let mut op = Op::Snapshots(Box::new(Snapshots::of(keys, SnapshotWish::Open(Duration::MAX))));
    let client = caller.admit(&mut op)?;
    let Op::Snapshots(request) = op else { unreachable!("a role only narrows the keys") };
    Ok((client, request.keys()))
}

fn fences_of(keys: Option<KeyRange>) -> Fences {
    let KeyRange { start, end } = keys.unwrap_or_default();
    Fences::new(&start, end.as_deref())
}
