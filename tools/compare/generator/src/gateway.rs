//! Rightlink itself, over gRPC instead of its own protocol.

use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use rightlink_gateway::proto::{
    Deadline, GetRequest, GetResponse, GetStampRequest, GetStampResponse, PutRequest, PutResponse,
    ScanRequest, ScanResponse,
};
use rightlink_tree::{Rows, RowsBuilder};
use tokio::sync::RwLock;

use crate::channels::Channels;
use crate::driver::Store;
use crate::operation::TIMEOUT;

const STAMP_LIFE: Duration = Duration::from_secs(60);
/// A write lapses this much before it is given up, in case the clocks differ.
const MARGIN: Duration = Duration::from_millis(250);

pub struct Gateway {
    channels: Channels,
    /// The latest stamp, and when it came.
    stamp: RwLock<Option<(GetStampResponse, Instant)>>,
}

impl Gateway {
    pub fn new(channels: Channels) -> Gateway {
        Gateway { channels, stamp: RwLock::default() }
    }

    /// Returns a recent stamp. One call fetches it for all that wait.
    async fn stamp(&self, key: &Bytes) -> Result<(GetStampResponse, Instant)> {
        let is_recent = |(_, came): &(GetStampResponse, Instant)| came.elapsed() < STAMP_LIFE;
        if let Some(stamp) = self.stamp.read().await.filter(is_recent) {
            return Ok(stamp);
        }
        let mut kept = self.stamp.write().await;
        if let Some(stamp) = kept.filter(is_recent) {
            return Ok(stamp);
        }
        let request = GetStampRequest { key: key.clone() };
        let stamp = self.channels.call("/rightlink.store.v1.Store/GetStamp", request).await?;
        Ok(*kept.insert((stamp, Instant::now())))
    }
}

impl Store for Gateway {
    async fn put(&self, key: Bytes, value: Bytes) -> Result<()> {
        let lapses_at = Instant::now() + TIMEOUT - MARGIN;
        let (GetStampResponse { stamp, run }, came) = self.stamp(&key).await?;
        let not_after = stamp + lapses_at.saturating_duration_since(came).as_millis() as u64;
        let deadline = Some(Deadline { not_after, run, ..Default::default() });
        let request = PutRequest { key, value, deadline, ..Default::default() };
        let result = self.channels.call("/rightlink.store.v1.Store/Put", request).await;
        if result.is_err() {
            // The stamp may be from before a restart.
            self.stamp.write().await.take_if(|(_, at)| *at == came);
        }
        result.map(|_: PutResponse| ())
    }

    async fn get(&self, key: Bytes) -> Result<Option<Bytes>> {
        Ok(self
            .channels
            .call::<GetResponse>("/rightlink.store.v1.Store/Get", GetRequest { key, ..Default::default() })
            .await?
            .value)
    }

    async fn scan(&self, from: Bytes, to: Bytes, limit: u32) -> Result<Rows> {
        let request = ScanRequest { start: from, end: Some(to), limit: limit.into(), ..Default::default() };
        let pages = self.channels.stream::<ScanResponse>("/rightlink.store.v1.Store/Scan", request).await?;
        let mut rows = RowsBuilder::default();
        pages.iter().flat_map(|page| &page.rows).for_each(|row| rows.push(&row.key, &row.value));
        Ok(rows.finish())
    }
}
