//! An open-loop load: requests arrive at a given rate, whether or not earlier ones have been answered.
//!
//! With a [cost model](crate::world::Costs), this measures what a cluster serves in simulated time. The figures depend
//! on the seed alone, so tests can assert them.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::admin::{Counters, LoadedDepot};
use rightlink_wire::{Op, Scan, Write};

use crate::Violation;
use crate::world::{ClientKind, ClientNo, Ended, World};

const TIMEOUT: Duration = Duration::from_secs(5);
const DEPOTS: usize = 40;
/// Reads ask for one of so many of a depot's newest keys.
const RECENT_KEYS: u32 = 30;

/// Pipelined clients that insert at the right edges of unevenly busy depots, and look up and scan recent keys.
pub struct Load {
    clients: Vec<ClientNo>,
    rng: Rng,
    /// Lists each depot as often as it is likely.
    draws: Vec<usize>,
    /// The number of each depot's newest key.
    edges: Vec<u32>,
    /// Returns the key that has some number in some depot.
    key: fn(usize, u32) -> Bytes,
}

/// What became of the operations that ended during one period of load, and what the cluster did meanwhile.
#[derive(Debug)]
pub struct Report {
    /// The operations that succeeded, for each second.
    pub goodput: f64,
    pub failed: usize,
    /// The first of those.
    pub failure: Option<Box<Ended>>,
    /// The mean number of requests and forwards of the operations that ended, leaving out those that were never sent.
    pub hops: f64,
    /// The latency of the operations that succeeded.
    pub p99: Duration,
    pub slowest: Duration,
    /// Elections that were won, whether after a timeout or because a leader handed over.
    pub elections: u64,
    pub handoffs: u64,
}

impl Load {
    pub fn new(world: &mut World, clients: usize) -> Load {
        let key = |depot, number| Bytes::from(format!("{depot:02}/{number:07}"));
        Load { key, ..Load::of_depots(world, clients, DEPOTS) }
    }

    /// Returns a load on so many depots, of which the second is half as busy as the first, and so on. Their keys
    /// have the binary form of a scan's, where those of [`Load::new`] are text.
    pub fn of_depots(world: &mut World, clients: usize, depots: usize) -> Load {
        Load {
            clients: (0..clients).map(|_| world.add_client(ClientKind::Smart(world.machines()))).collect(),
            rng: Rng::with_seed(world.setup().seed),
            draws: (0..depots).flat_map(|depot| vec![depot; 10 * depots / (depot + 1)]).collect(),
            edges: vec![0; depots],
            key: |depot, number| {
                [&(depot as u32).to_be_bytes()[..], &u64::from(number).to_be_bytes()].concat().into()
            },
        }
    }

    /// Has these clients send the load.
    pub fn with_clients(self, clients: Vec<ClientNo>) -> Load {
        Load { clients, ..self }
    }

    /// Leaves out all but so many of the busiest depots.
    pub fn with_depots(mut self, depots: usize) -> Load {
        self.draws.retain(|&depot| depot < depots);
        self
    }

    /// Returns what a bulk load of the records so far would say when it ended.
    pub fn as_loaded(&self) -> Vec<LoadedDepot> {
        let loaded = |(depot, &records): (usize, &u32)| LoadedDepot {
            last_key: (self.key)(depot, records)[..].into(),
            records: records.into(),
        };
        self.edges.iter().enumerate().map(loaded).collect()
    }

    /// Offers `rate` operations a second for `span`. Those that are still in flight count in the next report.
    pub fn offer(&mut self, world: &mut World, rate: u32, span: Duration) -> Result<Report, Violation> {
        self.offer_while(world, rate, span, |_| Ok(()))
    }

    /// Does the same, and calls `meddle` before each operation.
    pub fn offer_while(
        &mut self,
        world: &mut World,
        rate: u32,
        span: Duration,
        mut meddle: impl FnMut(&mut World) -> Result<(), Violation>,
    ) -> Result<Report, Violation> {
        let (began, before) = (world.now(), counters(world));
        for sent in 1..=(span.as_secs_f64() * f64::from(rate)) as u32 {
            meddle(world)?;
            let client = self.clients[self.rng.usize(..self.clients.len())];
            world.submit(client, self.next_op(), TIMEOUT);
            world.run_for(began + Duration::from_secs(1) * sent / rate - world.now())?;
        }
        world.run_for(began + span - world.now())?;

        let ended = world.take_all_ended();
        let mut latencies: Vec<_> =
            ended.iter().filter(|end| end.result.is_ok()).map(|end| end.took).collect();
        latencies.sort_unstable();
        let sent = ended.iter().filter(|end| end.hops > 0).count();
        let after = counters(world);
        let growth = |counter: fn(&Counters) -> u64| {
            after
                .iter()
                .zip(&before)
                .map(|(after, before)| counter(after).saturating_sub(counter(before)))
                .sum()
        };
        Ok(Report {
            goodput: latencies.len() as f64 / span.as_secs_f64(),
            failed: ended.len() - latencies.len(),
            failure: ended.iter().find(|end| end.result.is_err()).cloned().map(Box::new),
            hops: ended.iter().map(|end| f64::from(end.hops)).sum::<f64>() / sent.max(1) as f64,
            p99: latencies.get(latencies.len() * 99 / 100).copied().unwrap_or_default(),
            slowest: latencies.last().copied().unwrap_or_default(),
            elections: growth(|counters| counters.elections_won),
            handoffs: growth(|counters| counters.handoffs),
        })
    }

    /// Draws an insert, a lookup or a scan, in the proportions 3, 5 and 2.
    fn next_op(&mut self) -> Op {
        let (depot, kind) = (self.draws[self.rng.usize(..self.draws.len())], self.rng.u8(..10));
        let key = |number| (self.key)(depot, number);
        if kind < 3 {
            self.edges[depot] += 1;
            let write = Write::Put { key: key(self.edges[depot]), value: Bytes::from_static(&[7; 16]) };
            return Op::Write { id: None, write };
        }
        let recent = self.edges[depot].saturating_sub(self.rng.u32(..RECENT_KEYS));
        if kind < 8 {
            return Op::Get { key: key(recent) };
        }
        Op::Scan(Scan {
            from: key(recent),
            to: Some(key(recent + 5)),
            reverse: false,
            max_rows: 0,
            max_bytes: 0,
        })
    }
}

/// Returns each machine's counters. Those of a machine that is down are zero.
fn counters(world: &World) -> Vec<Counters> {
    let of = |id| world.machine(id).map(|machine| machine.status().counters).unwrap_or_default();
    world.machines().into_iter().map(of).collect()
}
