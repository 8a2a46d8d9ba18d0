//! The arguments and results of the calls for snapshots, and an export at one of its own.

use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use rightlink_client::{Client, Export, Fences, OpenSnapshot, Selection, SnapshotId};

use crate::convert::Data;
use crate::items::{Fetching, Paged};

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

/// It opens its snapshot when the first page is wanted, and releases it after the last or when it is dropped.
pub struct ConsistentExport {
    client: Client,
    selection: Selection,
    export: Option<Export>,
}

impl ConsistentExport {
    pub fn new(client: &Client, selection: Selection) -> ConsistentExport {
        ConsistentExport { client: client.clone(), selection, export: None }
    }
}

impl Paged for ConsistentExport {
    fn fetch(&mut self) -> Fetching<'_> {
        async {
            if self.export.is_none() {
                self.client = self.client.at_own_snapshot_of(&self.selection).await?;
            }
            let page =
                self.export.get_or_insert_with(|| self.client.export(self.selection.clone())).fetch().await?;
            if page.is_none() {
                self.client.release_own_snapshot().await;
            }
            Ok(page)
        }
        .boxed()
    }
}
