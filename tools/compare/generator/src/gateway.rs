//! Rightlink itself, over gRPC instead of its own protocol.

use anyhow::Result;
use bytes::Bytes;
use rightlink_gateway::proto::{GetRequest, GetResponse, PutRequest, PutResponse, ScanRequest, ScanResponse};
use rightlink_tree::{Rows, RowsBuilder};

use crate::channels::Channels;
use crate::driver::Store;

pub struct Gateway(pub Channels);

impl Store for Gateway {
    async fn put(&self, key: Bytes, value: Bytes) -> Result<()> {
        let request = PutRequest { key, value, ..Default::default() };
        self.0.call("/rightlink.store.v1.Store/Put", request).await.map(|_: PutResponse| ())
    }

    async fn get(&self, key: Bytes) -> Result<Option<Bytes>> {
        Ok(self
            .0
            .call::<GetResponse>("/rightlink.store.v1.Store/Get", GetRequest { key, ..Default::default() })
            .await?
            .value)
    }

    async fn scan(&self, from: Bytes, to: Bytes, limit: u32) -> Result<Rows> {
        let request = ScanRequest { start: from, end: Some(to), limit: limit.into(), ..Default::default() };
        let pages = self.0.stream::<ScanResponse>("/rightlink.store.v1.Store/Scan", request).await?;
        let mut rows = RowsBuilder::default();
        pages.iter().flat_map(|page| &page.rows).for_each(|row| rows.push(&row.key, &row.value));
        Ok(rows.finish())
    }
}
