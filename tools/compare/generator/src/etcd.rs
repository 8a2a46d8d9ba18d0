//! etcd, over its gRPC API. Its ready-made Rust client needs `protoc` to build, and we need only two calls.

use anyhow::Result;
use bytes::Bytes;
use prost::Message;
use rightlink_tree::{Rows, RowsBuilder};

use crate::channels::Channels;
use crate::driver::Store;

pub struct Etcd(pub Channels);

impl Etcd {
    async fn range(&self, request: RangeRequest) -> Result<Vec<KeyValue>> {
        Ok(self.0.call::<RangeResponse>("/etcdserverpb.KV/Range", request).await?.found)
    }
}

impl Store for Etcd {
    async fn put(&self, key: Bytes, value: Bytes) -> Result<()> {
        self.0.call("/etcdserverpb.KV/Put", PutRequest { key, value }).await
    }

    async fn get(&self, key: Bytes) -> Result<Option<Bytes>> {
        let mut found = self.range(RangeRequest { key, ..RangeRequest::default() }).await?;
        Ok(found.pop().map(|record| record.value))
    }

    async fn scan(&self, from: Bytes, to: Bytes, limit: u32) -> Result<Rows> {
        let mut rows = RowsBuilder::default();
        for record in self.range(RangeRequest { key: from, range_end: to, limit: limit.into() }).await? {
            rows.push(&record.key, &record.value);
        }
        Ok(rows.finish())
    }
}

#[derive(Message)]
struct PutRequest {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

/// Linearizable, since it leaves out the field `serializable`.
#[derive(Message)]
struct RangeRequest {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    /// Empty for a lookup.
    #[prost(bytes = "bytes", tag = "2")]
    range_end: Bytes,
    #[prost(int64, tag = "3")]
    limit: i64,
}

#[derive(Message)]
struct RangeResponse {
    #[prost(message, repeated, tag = "2")]
    found: Vec<KeyValue>,
}

#[derive(Message)]
struct KeyValue {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "5")]
    value: Bytes,
}
