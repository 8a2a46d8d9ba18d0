//! Valkey: a sorted set for each depot, whose members are a key followed by its value. A batch is one pipeline.
//!
//! That keeps keys in order only because the workload's keys are all of one length.

use anyhow::{Result, ensure};
use bytes::Bytes;
use redis::{Pipeline, pipe};
use rightlink_tree::RowsBuilder;
use rightlink_wire::Outcome;

use crate::batching::Connection;
use crate::operation::{Kind, Operation, page};

const DEPOT_BYTES: usize = 4;
/// A depot, a time and a parcel's id.
const KEY_BYTES: usize = DEPOT_BYTES + 8 + 18;

pub struct Valkey(redis::Connection);

/// Deals the depots to the shards so that all are about equally busy, as an operator who knew the load would.
pub fn placement(shards: usize, depots: u32) -> impl Fn(&[u8]) -> usize {
    let mut loads = vec![0.0f64; shards];
    let mut place = |rank: u32| {
        let shard = (0..shards).min_by(|&a, &b| loads[a].total_cmp(&loads[b])).expect("there is a shard");
        loads[shard] += 1.0 / f64::from(rank);
        shard
    };
    let placed: Vec<usize> = (1..=depots).map(&mut place).collect();
    move |key| {
        let depot = u32::from_be_bytes(*key.first_chunk().expect("a key begins with its depot"));
        placed[depot.wrapping_sub(1) as usize % placed.len()]
    }
}

impl Valkey {
    pub fn connect(primary: &str) -> Result<Valkey> {
        Ok(Valkey(redis::Client::open(format!("redis://{primary}"))?.get_connection()?))
    }

    /// The batch is one transaction, so that no read falls between the removal of a record and its replacement.
    fn put(&mut self, batch: &[Operation]) -> Result<Vec<Outcome>> {
        let mut commands = pipe();
        commands.cmd("MULTI");
        for operation in batch {
            let Operation::Put { key, value } = operation else { unreachable!("a batch is of one kind") };
            ensure!(key.len() == KEY_BYTES, "only the standard workload's keys can be stored");
            on_record(&mut commands, "ZREMRANGEBYLEX", key);
            commands.cmd("ZADD").arg(&key[..DEPOT_BYTES]).arg(0).arg([&key[..], value].concat());
        }
        // The first wait makes the replicas answer at once. The second is for the disks of the primary and one replica.
        commands.cmd("EXEC").cmd("WAIT").arg(&[1, 0]).cmd("WAITAOF").arg(&[1, 1, 0]);
        commands.exec(&mut self.0)?;
        Ok(vec![Outcome::Written; batch.len()])
    }

    fn read(&mut self, batch: &[Operation]) -> Result<Vec<Outcome>> {
        let mut commands = pipe();
        for operation in batch {
            if let Operation::Scan { from, to, limit } = operation {
                let range = [[b"[", &from[..]].concat(), [b"(", &to[..]].concat()];
                commands
                    .cmd("ZRANGEBYLEX")
                    .arg(&from[..DEPOT_BYTES])
                    .arg(&range)
                    .arg("LIMIT")
                    .arg(0)
                    .arg(limit);
            } else {
                on_record(&mut commands, "ZRANGEBYLEX", operation.key());
            }
        }
        let found: Vec<Vec<Bytes>> = commands.query(&mut self.0)?;
        let outcome = |(operation, members): (&Operation, Vec<Bytes>)| match operation {
            Operation::Scan { limit, .. } => {
                let mut rows = RowsBuilder::default();
                members.iter().for_each(|member| rows.push(&member[..KEY_BYTES], &member[KEY_BYTES..]));
                page(rows.finish(), *limit)
            }
            _ => Outcome::Value(members.first().map(|member| member.slice(KEY_BYTES..))),
        };
        Ok(batch.iter().zip(found).map(outcome).collect())
    }
}

/// Adds a command on the members that begin with `key`. A value that begins with 16 bytes of 0xff would be missed.
fn on_record(commands: &mut Pipeline, command: &str, key: &[u8]) {
    let range = [[b"[", key].concat(), [b"(", key, &[0xff; 16]].concat()];
    commands.cmd(command).arg(&key[..DEPOT_BYTES]).arg(&range);
}

impl Connection for Valkey {
    fn perform(&mut self, kind: Kind, batch: &[Operation]) -> Result<Vec<Outcome>> {
        match kind {
            Kind::Put => self.put(batch),
            Kind::Get | Kind::Scan => self.read(batch),
        }
    }
}
