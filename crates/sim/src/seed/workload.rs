//! What clients ask while the faults go on, and the moves that an operator keeps asking for.
//!
//! Keys arrive in time order at the edge of each depot, and each depot has a few keys that all fight over.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_census::Census;
use rightlink_history::{Contender, Teller};
use rightlink_protocol::Time;
use rightlink_protocol::admin::{AdminRequest, Move};
use rightlink_protocol::roster::is_roster_group;
use rightlink_tree::{Fences, Level, RowsBuilder};
use rightlink_wire::{Fill, Op, Outcome, Scan, Write};

use super::sizes::Sizes;
use super::{millis, pick, roughly};
use crate::world::{ClientKind, ClientNo, Ended, Ticket, World};
use crate::{Broken, Violation};

const HOT_KEYS: u32 = 3;
const MAX_IN_FLIGHT: usize = 48;
const MOST_FILLED_ROWS: usize = 4;
const FLOOD_BURST: usize = 8;
/// Far more than a run of a recovery takes, so that missing it means being stuck.
const LONGEST_RECOVERY: Duration = Duration::from_secs(120);
/// If a seed has large values, one put in this many carries one.
const LARGE_VALUE_ONE_IN: u8 = 16;
const GENEROUS: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
enum Kind {
    Insert,
    Overwrite,
    Delete,
    Get,
    Scan,
    Clear,
    /// A lookup or a write that deals in revisions.
    Conditional,
    Fill,
    /// An atomic write of some accounts, or a read of them.
    Bank,
}

#[derive(Clone, Debug)]
pub struct Mix {
    /// Each kind is listed as often as it is likely.
    kinds: Vec<Kind>,
    depots: usize,
    smart_clients: u32,
    simple_clients: u32,
    local_clients: u32,
    /// The share of overwrites, deletes and reads that go to the hot keys.
    contention: f64,
    /// The mean time between bursts, and the most operations in one.
    gap: Duration,
    burst: u32,
    timeout: Duration,
    /// The mean time between moves, if there are any but the balancer's.
    move_gap: Option<Duration>,
    sizes: Sizes,
}

impl Mix {
    /// Gives the clients these sizes instead of the tiny records that they draw by default.
    pub(super) fn with_sizes(self, sizes: Sizes) -> Mix {
        Mix { sizes, ..self }
    }

    pub(super) fn with_many_clears(mut self) -> Mix {
        self.kinds.extend(vec![Kind::Clear; self.kinds.len() / 6]);
        self
    }

    pub(super) fn with_conditions(mut self) -> Mix {
        self.kinds.extend(vec![Kind::Conditional; 2 * self.kinds.len()]);
        self
    }

    pub(super) fn with_fills(mut self) -> Mix {
        self.kinds.extend(vec![Kind::Fill; self.kinds.len() / 3]);
        self
    }

    pub(super) fn with_bank(mut self) -> Mix {
        self.kinds.extend(vec![Kind::Bank; 2 * self.kinds.len()]);
        self
    }

    pub(super) fn has_bank(&self) -> bool {
        self.kinds.iter().any(|kind| matches!(kind, Kind::Bank))
    }

    pub(super) fn without_clears(mut self) -> Mix {
        self.kinds.retain(|kind| !matches!(kind, Kind::Clear));
        self
    }

    pub fn draw(rng: &mut Rng) -> Mix {
        let weights: [(Kind, &[usize]); 6] = [
            (Kind::Insert, &[4, 8, 16]),
            (Kind::Overwrite, &[0, 4, 12]),
            (Kind::Delete, &[0, 1, 4]),
            (Kind::Get, &[2, 8]),
            (Kind::Scan, &[0, 2, 4]),
            (Kind::Clear, &[0, 0, 1]),
        ];
        let burst = pick(&[1, 3, 8], rng);
        Mix {
            kinds: weights.into_iter().flat_map(|(kind, weights)| vec![kind; pick(weights, rng)]).collect(),
            depots: pick(&[1, 2, 4], rng),
            smart_clients: rng.u32(1..=4),
            simple_clients: rng.u32(0..=2),
            local_clients: rng.u32(0..=2),
            contention: pick(&[0.1, 0.5, 0.9], rng),
            gap: millis(&[4, 8, 16], rng) * (burst + 1) / 2,
            burst,
            sizes: Sizes::default(),
            timeout: millis(&[300, 1500, 4000], rng),
            move_gap: (rng.u8(..8) > 0).then(|| millis(&[10, 30, 100], rng)),
        }
    }
}

pub struct Workload {
    mix: Mix,
    rng: Rng,
    clients: Vec<ClientNo>,
    /// Each depot's latest timestamp.
    edges: Vec<u32>,
    puts: u64,
    contender: Contender,
    teller: Teller,
    in_flight: Vec<(ClientNo, Ticket)>,
    move_at: Time,
}

impl Workload {
    pub fn new(mix: Mix, world: &mut World, mut rng: Rng) -> Workload {
        let machines = world.machines();
        let mut kinds = vec![ClientKind::Smart(machines.clone()); mix.smart_clients as usize];
        kinds.extend((0..mix.simple_clients).map(|_| ClientKind::Simple(pick(&machines, &mut rng))));
        kinds.extend((0..mix.local_clients).map(|_| ClientKind::Local(pick(&machines, &mut rng))));
        let clients = kinds.into_iter().map(|kind| world.add_client(kind)).collect();
        Workload {
            edges: vec![0; mix.depots],
            mix,
            rng,
            clients,
            puts: 0,
            contender: Contender::default(),
            teller: Teller::default(),
            in_flight: Vec::new(),
            move_at: Time::ZERO,
        }
    }

    pub(super) fn has_long_keys(&self) -> bool {
        self.mix.sizes.key_bytes > 0
    }

    pub fn clients(&self) -> &[ClientNo] {
        &self.clients
    }

    /// Sends one burst, and lets the time until the next pass.
    pub fn step(&mut self, world: &mut World) -> Result<(), Violation> {
        self.follow_up(world);
        for _ in 0..self.rng.u32(1..=self.mix.burst) {
            let (client, op) = (self.next_client(world), self.next_op());
            self.submit(client, op, world);
        }
        if let Some(gap) = self.mix.move_gap.filter(|_| world.now() >= self.move_at) {
            self.move_at = world.now() + roughly(gap, &mut self.rng);
            self.ask_for_move(world);
        }
        world.run_for(roughly(self.mix.gap, &mut self.rng))
    }

    /// Goes on until no run of a recovery is under way.
    pub(super) fn await_recovery(&mut self, world: &mut World) -> Result<(), Violation> {
        let has_ended = self.run_until(LONGEST_RECOVERY, world, |world| !world.is_recovering())?;
        if has_ended { Ok(()) } else { Err(Broken::Progress.by("a recovery neither ends nor gives up")) }
    }

    /// A burst of nothing but inserts, and hardly a pause.
    pub fn flood(&mut self, world: &mut World) -> Result<(), Violation> {
        self.follow_up(world);
        for _ in 0..FLOOD_BURST {
            let (client, key) = (pick(&self.clients, &mut self.rng), self.new_key());
            let put = self.put(key);
            self.submit(client, put, world);
        }
        world.run_for(world.setup().latency + world.setup().sync_time)
    }

    /// Keys that a depot's edge is about to reach, or now and then some that it has passed.
    pub fn stretch(&mut self) -> Fences {
        let depot = self.rng.usize(..self.edges.len());
        let edge = self.edges[depot];
        let from = if self.rng.u8(..4) == 0 { self.rng.u32(..=edge) } else { edge + self.rng.u32(..8) };
        let span = pick(&[1, 4, 40], &mut self.rng);
        let to = self.scan_key(depot, from + span);
        Fences::new(&self.scan_key(depot, from), (self.rng.u8(..10) > 0).then_some(&to[..]))
    }

    fn follow_up(&mut self, world: &mut World) {
        for (client, ticket) in std::mem::take(&mut self.in_flight) {
            match world.take_ended(ticket) {
                None => self.in_flight.push((client, ticket)),
                Some(ended) => {
                    ended.result.iter().for_each(|outcome| self.teller.note(&ended.op, outcome));
                    if let (Some(key), Ok(outcome)) = (ended.op.key(), &ended.result) {
                        self.contender.note(key, outcome);
                    }
                    sequel(ended).into_iter().for_each(|op| self.submit(client, op, world))
                }
            }
        }
    }

    pub fn run_for(&mut self, span: Duration, world: &mut World) -> Result<(), Violation> {
        let end = world.now() + span;
        while world.now() < end {
            self.step(world)?;
        }
        Ok(())
    }

    /// Goes on until `is_done` holds, for at most `limit`. Returns whether it came to hold.
    pub(super) fn run_until(
        &mut self,
        limit: Duration,
        world: &mut World,
        is_done: impl Fn(&World) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = world.now() + limit;
        while !is_done(world) {
            if world.now() >= deadline {
                return Ok(false);
            }
            self.step(world)?;
        }
        Ok(true)
    }

    /// Runs `rightlink status` while the workload goes on.
    pub(super) fn status(&mut self, world: &mut World) -> Result<Census, Violation> {
        world.status(|world, span| self.run_for(span, world))
    }

    /// Waits for what is in flight.
    pub fn drain(&mut self, world: &mut World) -> Result<(), Violation> {
        self.in_flight.drain(..).try_for_each(|(_, ticket)| world.wait(ticket).map(drop))
    }

    /// Through every machine, a new client must be able to write.
    pub fn demand_service(&mut self, world: &mut World) -> Result<(), Violation> {
        for machine in world.machines() {
            let (client, key) = (world.add_client(ClientKind::Smart(vec![machine])), self.any_key());
            // A drain may end meanwhile, and the client knows of no other machine.
            if let Err(error) = world.call(client, self.put(key), GENEROUS)?.result
                && world.machines().contains(&machine)
            {
                return Err(Broken::Progress.by(format!("a put through {machine} was {error}")));
            }
        }
        Ok(())
    }

    /// With a value that no other put has.
    pub fn put(&mut self, key: Bytes) -> Op {
        Op::Write { id: None, write: Write::Put { key, value: self.new_value() } }
    }

    fn new_value(&mut self) -> Bytes {
        self.puts += 1;
        let mut value = format!("v{}", self.puts).into_bytes();
        let usual = value.len() + pick(&[0, 0, 0, 10, 10, 120], &mut self.rng);
        let large = if self.rng.u8(..LARGE_VALUE_ONE_IN) == 0 { self.mix.sizes.value_bytes } else { 0 };
        value.resize(usual.max(large), b'.');
        value.into()
    }

    fn submit(&mut self, client: ClientNo, op: Op, world: &mut World) {
        if self.in_flight.len() < MAX_IN_FLIGHT {
            self.in_flight.push((client, world.submit(client, op, self.mix.timeout)));
        }
    }

    fn next_client(&mut self, world: &mut World) -> ClientNo {
        if self.rng.f64() < self.mix.sizes.new_clients {
            world.add_client(ClientKind::Smart(world.machines()))
        } else {
            pick(&self.clients, &mut self.rng)
        }
    }

    fn next_op(&mut self) -> Op {
        let kind = pick(&self.mix.kinds, &mut self.rng);
        let key = if matches!(kind, Kind::Insert) { self.new_key() } else { self.any_key() };
        match kind {
            Kind::Insert | Kind::Overwrite => self.put(key),
            Kind::Delete => Op::Write { id: None, write: Write::Delete { key } },
            Kind::Get => Op::Get { key },
            Kind::Fill => self.fill(),
            Kind::Bank => {
                self.puts += 1;
                self.teller.draw(0, &self.puts.to_string(), &mut self.rng)
            }
            Kind::Conditional => {
                let value = self.new_value();
                self.contender.draw(key, value, &mut self.rng)
            }
            Kind::Scan => {
                let ((from, to), reverse) = (self.range_to(key), self.rng.bool());
                let (max_rows, max_bytes) =
                    (pick(&[2, 7, 0, 0], &mut self.rng), pick(&[90, 0, 0], &mut self.rng));
                Op::Scan(Scan { from, to, reverse, max_rows, max_bytes })
            }
            Kind::Clear => {
                let (depot, span) = (self.rng.usize(..self.edges.len()), pick(&[3, 10, 60], &mut self.rng));
                let from = self.rng.u32(..=self.edges[depot]);
                let until = from + self.rng.u32(..span);
                let to = Some(self.scan_key(depot, until)).filter(|_| self.rng.u8(..30) > 0);
                Op::Write { id: None, write: Write::Clear { from: self.scan_key(depot, from), to } }
            }
        }
    }

    /// Draws a few rows of the hot keys, or around a depot's edge, where they race with inserts and with other fills.
    fn fill(&mut self) -> Op {
        let depot = self.rng.usize(..self.edges.len());
        let keys: Vec<_> = if self.rng.f64() < self.mix.contention / 2.0 {
            (self.rng.u32(..HOT_KEYS)..HOT_KEYS).map(|hot| self.key(depot, &format!("hot{hot}"))).collect()
        } else {
            let timestamps = (self.edges[depot] + self.rng.u32(..4)..).step_by(self.rng.usize(1..=2));
            self.edges[depot] += pick(&[0, 4, 8], &mut self.rng);
            timestamps.take(MOST_FILLED_ROWS).map(|timestamp| self.scan_key(depot, timestamp)).collect()
        };
        let mut rows = RowsBuilder::default();
        for key in keys.iter().take(self.rng.usize(1..=MOST_FILLED_ROWS)) {
            self.puts += 1;
            rows.push(key, format!("v{}", self.puts).as_bytes());
        }
        Op::Write { id: None, write: Write::Fill(Fill::new(rows.finish())) }
    }

    fn new_key(&mut self) -> Bytes {
        let depot = self.rng.usize(..self.edges.len());
        self.edges[depot] += 2;
        // The odd timestamps are left for late uploads.
        let late = if self.rng.u8(..10) == 0 { self.rng.u32(..self.edges[depot]) } else { 0 };
        self.scan_key(depot, self.edges[depot] - late)
    }

    fn any_key(&mut self) -> Bytes {
        let depot = self.rng.usize(..self.edges.len());
        if self.rng.f64() < self.mix.contention {
            let hot = self.rng.u32(..HOT_KEYS);
            return self.key(depot, &format!("hot{hot}"));
        }
        let edge = self.edges[depot];
        let oldest = if self.rng.bool() { edge } else { edge.min(10) };
        let age = self.rng.u32(..=oldest);
        self.scan_key(depot, edge - age)
    }

    fn scan_key(&self, depot: usize, timestamp: u32) -> Bytes {
        self.key(depot, &format!("{timestamp:05}"))
    }

    /// Returns `depot/name`, with padding between the two if the seed has long keys.
    fn key(&self, depot: usize, name: &str) -> Bytes {
        const UNPADDED_BYTES: usize = "0/00000".len();
        let padding = "-".repeat(self.mix.sizes.key_bytes.saturating_sub(UNPADDED_BYTES));
        format!("{depot}/{padding}{name}").into()
    }

    fn range_to(&mut self, key: Bytes) -> (Bytes, Option<Bytes>) {
        let other = self.any_key();
        match self.rng.u8(..12) {
            0 => (Bytes::new(), Some(key)),
            1 => (key, None),
            _ => (key.clone().min(other.clone()), Some(key.max(other))),
        }
    }

    fn ask_for_move(&mut self, world: &mut World) {
        let machine = pick(&world.machines(), &mut self.rng);
        let top = world.nodes().map(|node| node.fact.level.0).max().unwrap_or(0);
        let level = Level(if self.rng.bool() { 0 } else { self.rng.u8(..=top) });
        let groups: Vec<_> =
            world.roster().groups.keys().copied().filter(|&group| !is_roster_group(group)).collect();
        // Going back and forth between two groups is the hardest case.
        let to = pick(
            &groups[..if self.rng.u8(..4) == 0 { groups.len().min(2) } else { groups.len() }],
            &mut self.rng,
        );
        let is_of_bank = self.mix.has_bank() && world.open_bank() && self.rng.u8(..4) > 0;
        let wish = Move {
            level,
            key: if is_of_bank { Teller::any_key(0, &mut self.rng) } else { self.any_key() }[..].into(),
            neighbours: pick(&[0, 0, 1, 4], &mut self.rng),
            to,
        };
        world.tell(machine, &AdminRequest::Move(wish));
    }
}

/// The operation that goes on from a cursor.
pub fn sequel(ended: Ended) -> Option<Op> {
    match (ended.op, ended.result.ok()?) {
        (Op::Scan(mut scan), Outcome::Page(page)) => {
            scan.resume(page.cursor?);
            Some(Op::Scan(scan))
        }
        (Op::Write { write: Write::Clear { to, .. }, .. }, Outcome::Cleared { cursor }) => {
            Some(Op::Write { id: None, write: Write::Clear { from: cursor?, to } })
        }
        _ => None,
    }
}
