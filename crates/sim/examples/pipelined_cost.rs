//! The standard workload, pipelined, on three machines in one thread, with real frames and with disks that take no time.
//!
//! `cargo run --release --example pipelined_cost OPERATIONS` prints the time of each part for one operation. Under
//! `valgrind --tool=callgrind --toggle-collect='*Cluster::turn*'` it counts their instructions, which a busy computer does not move.

use std::error::Error;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use rightlink_protocol::admin::{AdminRequest, Chore};
use rightlink_protocol::roster::{Applicant, FIRST_GROUP, Roster, Settings};
use rightlink_protocol::storage::{DiskEvent, DiskRequest, Recovered};
use rightlink_protocol::{
    ClientId, ClusterId, Config, Effect, Format, Machine, MachineId, Start, Time, TimeOfDay, codec,
};
use rightlink_wire::{
    MAX_CLIENT_FRAME, Op, Outcome, Request, Response, Scan, SessionId, Stamp, Write, WriteId, frame,
};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const TURN: Duration = Duration::from_millis(1);
const OPERATIONS_A_TURN: u64 = 500;
const DEPOTS: usize = 200;
const SESSIONS: u64 = 14;
const FIRST_MICROS: u64 = 1_798_761_600_000_000;
const PARTS: [&str; 4] = ["decoding requests", "leader", "two followers", "encoding responses"];

fn main() -> Result<(), Box<dyn Error>> {
    let operations: u64 = std::env::args().nth(1).ok_or("usage: pipelined_cost OPERATIONS")?.parse()?;
    let (mut cluster, mut load) = (Cluster::new(), Load::new());
    for _ in 0..operations / OPERATIONS_A_TURN {
        cluster.turn(&load.next_frames(cluster.now));
    }
    (0..100).for_each(|_| cluster.turn(&[]));
    assert_eq!(cluster.served, load.sent, "some requests were not served");
    for (part, time) in PARTS.iter().zip(cluster.times).chain([(&"all", cluster.times.iter().sum())]) {
        println!("{:>6} ns  {part}", time.as_nanos() / u128::from(operations));
    }
    Ok(())
}

struct Cluster {
    machines: Vec<Machine>,
    leader: usize,
    now: Time,
    requests: Vec<Request>,
    effects: Vec<Effect>,
    responses: Vec<Response>,
    output: Vec<u8>,
    /// The envelopes on their way to each machine.
    mail: [Vec<Bytes>; 3],
    served: u64,
    times: [Duration; 4],
}

impl Cluster {
    fn new() -> Cluster {
        let start = |n: u32| Start(fastrand::Rng::with_seed(n.into()).u64(..));
        let founder = |n| Applicant { address: format!("m{n}").into(), zone: String::new(), start: start(n) };
        let founders = [1, 2, 3].map(founder);
        let roster = Roster::found_in(Format::NEWEST, ClusterId(1), Settings::default(), &founders);
        let boot = |n| {
            let (me, roster, limits) = (MachineId(n), roster.clone(), Default::default());
            let config = Config { me, start: start(n), roster, cache_bytes: 8 << 30, limits };
            let mut machine = Machine::new(Time::ZERO, config, Recovered::default());
            let hold = Op::from(&AdminRequest::Hold(Chore::Balance, Duration::from_secs(3600)));
            machine.handle_request(Time::ZERO, ClientId(0), request(0, hold));
            machine
        };
        let (machines, now) = ((1..=3).map(boot).collect(), Time::ZERO);
        let (leader, requests, effects, responses, output, mail, served, times) = Default::default();
        let mut cluster =
            Cluster { machines, leader, now, requests, effects, responses, output, mail, served, times };
        (0..3000).for_each(|_| cluster.exchange());
        let leads = |machine: &Machine| machine.leaderships().any(|(group, _)| group == FIRST_GROUP);
        let leader = cluster.machines.iter().position(leads).expect("the group has a leader");
        Cluster { leader, responses: Vec::new(), times: Default::default(), ..cluster }
    }

    #[inline(never)]
    fn turn(&mut self, frames: &[u8]) {
        let (began, mut input) = (Instant::now(), BytesMut::from(frames));
        while let Some(frame) = frame::split(&mut input, MAX_CLIENT_FRAME).expect("it is well formed") {
            self.requests.push(Request::decode_copy(&frame).expect("it is well formed"));
        }
        self.times[0] += began.elapsed();
        self.exchange();
        let began = Instant::now();
        self.output.clear();
        for response in self.responses.drain(..) {
            self.served += u64::from(!matches!(response.outcome, Outcome::Failed(_)));
            response.encode_frame(&mut self.output);
        }
        self.times[3] += began.elapsed();
    }

    /// Gives each machine its mail, and polls it once.
    fn exchange(&mut self) {
        self.now = self.now + TURN;
        let now = self.now;
        for (number, machine) in self.machines.iter_mut().enumerate() {
            let began = Instant::now();
            for envelope in self.mail[number].drain(..) {
                machine.handle_envelope(now, codec::decode(&envelope).expect("a machine encoded it"));
            }
            if number == self.leader {
                self.requests.drain(..).for_each(|request| machine.handle_request(now, ClientId(1), request));
            }
            machine.handle_time_of_day(TimeOfDay(FIRST_MICROS + now.as_micros()));
            machine.poll(now, &mut self.effects);
            for effect in self.effects.drain(..) {
                match effect {
                    Effect::Reply(_, response) => self.responses.push(response),
                    Effect::Send { to, envelope, .. } => {
                        self.mail[to.0 as usize - 1].push(codec::encode(&envelope).into())
                    }
                    Effect::Disk(DiskRequest::Append(batch)) => {
                        machine.handle_disk(now, DiskEvent::Logged(batch.seq))
                    }
                    Effect::Disk(DiskRequest::Store(_)) => machine.handle_disk(now, DiskEvent::Stored),
                    Effect::Disk(_) => {}
                }
            }
            self.times[if number == self.leader { 1 } else { 2 }] += began.elapsed();
        }
    }
}

struct Load {
    rng: fastrand::Rng,
    /// The running sums of the depots' weights.
    weights: Vec<f64>,
    keys: Vec<Vec<Bytes>>,
    sent: u64,
    writes: u64,
}

impl Load {
    fn new() -> Load {
        let add = |sum: &mut f64, rank: usize| {
            *sum += (rank as f64).powf(-0.99);
            Some(*sum)
        };
        let (weights, keys) = ((1..=DEPOTS).scan(0.0, add).collect(), vec![Vec::new(); DEPOTS]);
        Load { rng: fastrand::Rng::with_seed(1), weights, keys, sent: 0, writes: 0 }
    }

    fn next_frames(&mut self, now: Time) -> Vec<u8> {
        let mut frames = Vec::new();
        for _ in 0..OPERATIONS_A_TURN {
            self.sent += 1;
            request(self.sent, self.next_op(now)).encode_frame(&mut frames);
        }
        frames
    }

    fn next_op(&mut self, now: Time) -> Op {
        let (draw, kind) = (self.rng.f64() * self.weights[DEPOTS - 1], self.rng.u8(..10));
        let depot = self.weights.partition_point(|&sum| sum < draw);
        let (prefix, keys) = ((depot as u32).to_be_bytes(), &mut self.keys[depot]);
        if kind < 3 || keys.is_empty() {
            let (micros, mut random) = (FIRST_MICROS + now.as_micros() - self.rng.u64(..50_000), [0; 118]);
            self.rng.fill(&mut random);
            let key = Bytes::from([&prefix[..], &micros.to_be_bytes(), &random[..18]].concat());
            keys.push(key.clone());
            self.writes += 1;
            let (session, number) = (SessionId(self.writes % SESSIONS), self.writes / SESSIONS);
            let id = WriteId { session, number, stamp: Stamp(0), settled_below: number.saturating_sub(200) };
            return Op::Write {
                id: Some(id),
                write: Write::Put { key, value: random[18..].to_vec().into() },
            };
        }
        let oldest = if self.rng.u8(..10) == 0 { 0 } else { keys.len().saturating_sub(1000) };
        let key = keys[self.rng.usize(oldest..keys.len())].clone();
        if kind < 8 {
            return Op::Get { key };
        }
        let to = Some(Bytes::copy_from_slice(&(depot as u32 + 1).to_be_bytes()));
        Op::Scan(Scan { from: key, to, reverse: false, max_rows: 20, max_bytes: 0 })
    }
}

fn request(id: u64, op: Op) -> Request {
    let (group, time_left, (seen, validity)) =
        (Some(FIRST_GROUP), Some(Duration::from_secs(5)), Default::default());
    Request {
        id,
        group,
        any_replica: false,
        wants_neighbours: false,
        caller: None,
        time_left,
        seen,
        validity,
        scope: Default::default(),
        op,
    }
}
