//! PostgreSQL: one prepared statement for each batch, with arrays as its parameters.
//!
//! Everything goes to the primary, since a standby may not have applied an acknowledged write.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use postgres::fallible_iterator::FallibleIterator;
use postgres::types::ToSql;
use postgres::{Client, NoTls, Statement};
use rightlink_tree::RowsBuilder;
use rightlink_wire::Outcome;

use crate::batching::Connection;
use crate::operation::{Kind, Operation, page};

const PUT: &str = "INSERT INTO records SELECT * FROM unnest($1::bytea[], $2::bytea[])
    ON CONFLICT (key) DO UPDATE SET value = excluded.value";
const GET: &str = "SELECT place, value FROM unnest($1::bytea[]) WITH ORDINALITY AS asked (key, place)
    JOIN records USING (key)";
const SCAN: &str = "SELECT place, found.key, found.value
    FROM unnest($1::bytea[], $2::bytea[], $3::int8[]) WITH ORDINALITY AS asked (low, high, most, place),
    LATERAL (SELECT * FROM records WHERE key >= low AND key < high ORDER BY key LIMIT most) AS found";

pub struct Postgres {
    client: Client,
    put: Statement,
    get: Statement,
    scan: Statement,
}

impl Postgres {
    pub fn connect(primary: &str) -> Result<Postgres> {
        let mut client = Client::connect(primary, NoTls)?;
        let (put, get, scan) = (client.prepare(PUT)?, client.prepare(GET)?, client.prepare(SCAN)?);
        Ok(Postgres { client, put, get, scan })
    }

    fn put(&mut self, batch: &[Operation]) -> Result<Vec<Outcome>> {
        // A statement may not change a row twice, and two that take their locks in key order cannot deadlock.
        let mut records = BTreeMap::new();
        for operation in batch {
            let Operation::Put { key, value } = operation else { unreachable!("a batch is of one kind") };
            records.insert(&key[..], &value[..]);
        }
        let (keys, values): (Vec<_>, Vec<_>) = records.into_iter().unzip();
        self.client.execute(&self.put, &[&keys, &values])?;
        Ok(vec![Outcome::Written; batch.len()])
    }

    fn get(&mut self, batch: &[Operation]) -> Result<Vec<Outcome>> {
        let keys: Vec<_> = batch.iter().map(|operation| &operation.key()[..]).collect();
        let mut outcomes = vec![Outcome::Value(None); batch.len()];
        for row in self.client.query(&self.get, &[&keys])? {
            outcomes[row.get::<_, i64>(0) as usize - 1] =
                Outcome::Value(Some(Bytes::copy_from_slice(row.get(1))));
        }
        Ok(outcomes)
    }

    fn scan(&mut self, batch: &[Operation]) -> Result<Vec<Outcome>> {
        let (mut lows, mut highs, mut limits) = (Vec::new(), Vec::new(), Vec::new());
        for operation in batch {
            let Operation::Scan { from, to, limit } = operation else {
                unreachable!("a batch is of one kind")
            };
            lows.push(&from[..]);
            highs.push(&to[..]);
            limits.push(i64::from(*limit));
        }
        let mut pages: Vec<_> = batch.iter().map(|_| RowsBuilder::default()).collect();
        let mut rows = self.client.query_raw(&self.scan, [&lows as &dyn ToSql, &highs, &limits])?;
        while let Some(row) = rows.next()? {
            pages[row.get::<_, i64>(0) as usize - 1].push(row.get(1), row.get(2));
        }
        Ok(pages.into_iter().zip(&limits).map(|(rows, &limit)| page(rows.finish(), limit as u32)).collect())
    }
}

impl Connection for Postgres {
    fn perform(&mut self, kind: Kind, batch: &[Operation]) -> Result<Vec<Outcome>> {
        match kind {
            Kind::Put => self.put(batch),
            Kind::Get => self.get(batch),
            Kind::Scan => self.scan(batch),
        }
    }
}
