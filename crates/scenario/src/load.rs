//! Clients that keep working in the background while the story goes on.

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_sim::world::{ClientKind, ClientNo, Ticket, World};
use rightlink_wire::{Op, Scan, Write};

use crate::keys::ScriptKey;

const TIMEOUT: Duration = Duration::from_secs(5);
/// How far behind the latest put a lookup or a scan aims.
const LOOK_BACK: usize = 20;

/// Puts walk through the keys in order, and round again. Lookups and scans follow close behind them.
#[derive(Default)]
pub struct Load {
    keys: Vec<ScriptKey>,
    clients: Vec<(ClientNo, Option<Ticket>)>,
    requests: usize,
    written: BTreeSet<bytes::Bytes>,
    pub served: u64,
    pub failed: u64,
}

impl Load {
    pub fn begin(&mut self, keys: Vec<ScriptKey>, clients: usize, world: &mut World) {
        let clients = (0..clients).map(|_| (world.add_client(ClientKind::Smart(world.machines())), None));
        *self = Load { keys, clients: clients.collect(), ..Load::default() };
    }

    /// What is in flight still ends, and is in the history.
    pub fn stop(&mut self) {
        self.clients.clear();
    }

    pub fn keys_written(&self) -> u64 {
        self.written.len() as u64
    }

    pub fn step(&mut self, world: &mut World) {
        for seat in 0..self.clients.len() {
            let (client, ticket) = self.clients[seat];
            if let Some(ticket) = ticket {
                let Some(ended) = world.take_ended(ticket) else { continue };
                *(if ended.result.is_ok() { &mut self.served } else { &mut self.failed }) += 1;
                if let (Op::Write { write, .. }, Ok(_)) = (ended.op, ended.result) {
                    self.written.insert(write.key().clone());
                }
            }
            self.clients[seat].1 = Some(world.submit(client, self.next_op(world), TIMEOUT));
        }
    }

    fn next_op(&mut self, world: &World) -> Op {
        self.requests += 1;
        let at = |position: usize| self.keys[position % self.keys.len()].bytes();
        let (edge, behind) =
            (self.requests / 2, (self.requests / 2).saturating_sub(self.requests % LOOK_BACK));
        match self.requests % 8 {
            1 | 3 | 5 => Op::Get { key: at(behind) },
            7 => Op::Scan(Scan { from: at(behind), to: None, reverse: false, max_rows: 8, max_bytes: 0 }),
            _ => {
                let value = format!("load {} at {}", self.requests, world.now().as_micros()).into();
                Op::Write { id: None, write: Write::Put { key: at(edge - 1), value } }
            }
        }
    }
}
