//! PostgreSQL: one prepared statement for each operation, pipelined, each a transaction of its own.
//!
//! Everything goes to the primary, since a standby may not have applied an acknowledged write.

use std::num::NonZeroUsize;

use anyhow::Result;
use bytes::Bytes;
use rightlink_tree::{Rows, RowsBuilder};
use tokio_postgres::{Client, NoTls, Statement};

use crate::driver::Store;
use crate::pool::Pool;

const PUT: &str =
    "INSERT INTO records VALUES ($1, $2) ON CONFLICT (key) DO UPDATE SET value = excluded.value";
const GET: &str = "SELECT value FROM records WHERE key = $1";
const SCAN: &str = "SELECT key, value FROM records WHERE key >= $1 AND key < $2 ORDER BY key LIMIT $3";

/// A connection does nothing else while its commit waits for the disks. So reads have connections of their
/// own, and writes have many, whose commits share a sync.
pub struct Postgres {
    readers: Pool<Connection>,
    writers: Pool<Connection>,
}

struct Connection {
    client: Client,
    put: Statement,
    get: Statement,
    scan: Statement,
}

impl Postgres {
    pub async fn connect(primary: &str, readers: NonZeroUsize, writers: NonZeroUsize) -> Result<Postgres> {
        Ok(Postgres { readers: pool(primary, readers).await?, writers: pool(primary, writers).await? })
    }
}

async fn pool(primary: &str, size: NonZeroUsize) -> Result<Pool<Connection>> {
    let mut connections = Vec::new();
    for _ in 0..size.get() {
        let (client, socket) = tokio_postgres::connect(primary, NoTls).await?;
        // If the socket fails, so does every request on it, and those are counted.
        tokio::spawn(socket);
        let (put, get, scan) =
            (client.prepare(PUT).await?, client.prepare(GET).await?, client.prepare(SCAN).await?);
        connections.push(Connection { client, put, get, scan });
    }
    Ok(Pool::new(connections))
}

impl Store for Postgres {
    async fn put(&self, key: Bytes, value: Bytes) -> Result<()> {
        let writer = self.writers.least_busy();
        writer.client.execute(&writer.put, &[&&key[..], &&value[..]]).await?;
        Ok(())
    }

    async fn get(&self, key: Bytes) -> Result<Option<Bytes>> {
        let reader = self.readers.least_busy();
        let row = reader.client.query_opt(&reader.get, &[&&key[..]]).await?;
        Ok(row.map(|row| Bytes::copy_from_slice(row.get(0))))
    }

    async fn scan(&self, from: Bytes, to: Bytes, limit: u32) -> Result<Rows> {
        let reader = self.readers.least_busy();
        let mut rows = RowsBuilder::default();
        for row in reader.client.query(&reader.scan, &[&&from[..], &&to[..], &i64::from(limit)]).await? {
            rows.push(row.get(0), row.get(1));
        }
        Ok(rows.finish())
    }
}
