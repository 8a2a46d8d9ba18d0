//! The arguments and results of the calls for snapshots.

use std::time::Duration;

use bytes::Bytes;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use rightlink_client::{Fences, OpenSnapshot, SnapshotId};

use crate::convert::Data;

/// A start and an end.
#[derive(FromPyObject)]
pub struct Keys(Data, Option<Data>);

impl From<Keys> for Fences {
    fn from(Keys(start, end): Keys) -> Fences {
        Fences::new(&start.0, end.as_ref().map(|end| &end.0[..]))
    }
}

pub fn id_of(text: &str) -> PyResult<SnapshotId> {
    text.trim().parse().map_err(PyValueError::new_err)
}

pub fn span_of(seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds)
        .map_err(|_| PyValueError::new_err(format!("a snapshot cannot be kept for {seconds} seconds")))
}

pub fn described(OpenSnapshot { snapshot, .. }: OpenSnapshot) -> (String, u64, Vec<(Bytes, Option<Bytes>)>) {
    let bounds = |gap: &Fences| (gap.low.clone().into(), gap.high.key().cloned().map(Bytes::from));
    (snapshot.id.to_string(), snapshot.revision.0, snapshot.gaps.iter().map(bounds).collect())
}
