//! Machines that behave as a test tells them to, and a clock that jumps from event to event.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Point, RowsBuilder};
use rightlink_wire::*;

use crate::Time;
use crate::client::{Completion, ConnectionId, Effect, Error, Lane, Router, value_bytes};

pub const TIMEOUT_MS: u64 = 5000;

#[derive(Clone, Copy, PartialEq)]
pub enum Mood {
    /// Serves after so many milliseconds, however much it is sent.
    Serves(u64),
    Fails(FailureKind, u64),
    /// Calls every range unavailable at once, and says that it may be cut off.
    CutOff,
    /// Serves at once, except that requests for the key `dead` are unavailable after a full search.
    Searches,
    /// Answers nothing, not even a Hello.
    Frozen,
    /// Runs a release that does not know the operation.
    Outdated,
    /// Refuses connections.
    Dead,
}

enum News {
    Queued,
    Connected,
    Closed,
    /// So many bytes of a response.
    Part(usize),
    Response(Box<Response>),
}

pub struct Sent {
    pub at_ms: u64,
    pub to: usize,
    pub request: Request,
}

pub struct Ended {
    pub took_ms: u64,
    pub completion: Completion,
}

/// One group has all keys. Its replicas are the first three machines.
pub struct World {
    pub moods: Vec<Mood>,
    pub group: GroupId,
    pub leader: usize,
    /// If set, another group has the keys below this one, and that machine leads it.
    pub lower_keys: Option<(&'static str, GroupId, usize)>,
    pub stamps: bool,
    pub on_probation: Option<usize>,
    /// The machines that are proxies. While there are any, nobody sends a route.
    pub proxies: Vec<usize>,
    /// If set, every machine fails the requests for keys that end in `dead` so, at once.
    pub dead_key: Option<FailureKind>,
    /// If set, responses share a link that carries so many bytes in 10 ms, and a scan fills its page.
    pub link_bytes: Option<usize>,
    link_free_at: Time,
    /// If set, requests share a link that carries so many bytes in 100 ms, and machines report those that arrive bit by bit.
    pub uplink_bytes: Option<usize>,
    uplink_free_at: Time,
    /// What the cluster's clock showed at the beginning. A write whose stamp is a minute ahead of that clock is busy.
    pub epoch_ms: u64,
    /// Every request but the pings.
    pub sent: Vec<Sent>,
    pub pings: usize,
    pub answer_to_pings: Outcome,
    pub dials: usize,
    /// These machines queue each dial, for so many milliseconds.
    pub handshake_queues: BTreeMap<usize, u64>,
    pub ended: BTreeMap<usize, Ended>,
    pub now: Time,
    pub router: Router<(usize, Time)>,
    submitted: usize,
    sockets: BTreeMap<ConnectionId, usize>,
    news: BTreeMap<(Time, usize), (ConnectionId, News)>,
    posted: usize,
}

pub fn get(key: &'static str) -> Op {
    Op::Get { key: key.into() }
}

pub fn put(key: &str) -> Op {
    Op::Write { id: None, write: Write::Put { key: key.to_owned().into(), value: "v".into() } }
}

pub fn write_id(sent: &Sent) -> Option<WriteId> {
    if let Op::Write { id, .. } = sent.request.op { id } else { None }
}

impl Ended {
    pub fn is_ok(&self) -> bool {
        self.completion.result.is_ok()
    }

    pub fn is_refused(&self) -> bool {
        matches!(self.completion.result, Err(Error::Refused(_)))
    }

    pub fn is_unknown(&self) -> bool {
        matches!(self.completion.result, Err(Error::Unknown(_)))
    }
}

impl World {
    /// The client is told of the last `known` machines.
    pub fn new(seed: u64, machines: usize, known: usize) -> World {
        let addresses: Vec<Address> = (machines - known..machines).map(|m| m.to_string().into()).collect();
        World {
            moods: vec![Mood::Serves(1); machines],
            group: GroupId(1),
            leader: 0,
            lower_keys: None,
            stamps: true,
            on_probation: None,
            proxies: Vec::new(),
            dead_key: None,
            link_bytes: None,
            link_free_at: Time::ZERO,
            uplink_bytes: None,
            uplink_free_at: Time::ZERO,
            epoch_ms: 0,
            sent: Vec::new(),
            pings: 0,
            answer_to_pings: Outcome::Pong,
            dials: 0,
            handshake_queues: BTreeMap::new(),
            ended: BTreeMap::new(),
            now: Time::ZERO,
            router: Router::new(seed, &addresses)
                .in_lanes(|_| Lane { max_in_flight: u32::MAX, ..Lane::default() }),
            submitted: 0,
            sockets: BTreeMap::new(),
            news: BTreeMap::new(),
            posted: 0,
        }
    }

    /// A client that has a stamp, the route and a connection to the leader.
    pub fn warm(machines: usize) -> World {
        let mut world = World::new(1, machines, machines);
        assert!(world.run(put("a")).is_ok());
        world.sent.clear();
        world
    }

    pub fn submit(&mut self, op: Op) -> usize {
        self.submitted += 1;
        let deadline = self.now + Duration::from_millis(TIMEOUT_MS);
        self.router.submit(self.now, op, deadline, (self.submitted, self.now));
        self.submitted
    }

    /// Submits an operation that may take a minute while the cluster is slow.
    pub fn submit_patient(&mut self, op: Op) -> usize {
        self.submitted += 1;
        let deadlines = self.now + Duration::from_millis(TIMEOUT_MS)..=self.now + Duration::from_secs(60);
        self.router.submit_patient(self.now, op, deadlines, (self.submitted, self.now));
        self.submitted
    }

    pub fn run(&mut self, op: Op) -> Ended {
        let tag = self.submit(op);
        self.finish(tag)
    }

    pub fn finish(&mut self, tag: usize) -> Ended {
        while !self.ended.contains_key(&tag) {
            assert!(self.now < Time::NEVER, "the operation never ended");
            self.pass(1);
        }
        self.ended.remove(&tag).unwrap()
    }

    pub fn kill(&mut self, machine: usize) {
        self.moods[machine] = Mood::Dead;
        self.disconnect(machine, Router::handle_closed);
    }

    /// Closes the connection to a machine, and has `tell` say so to the router.
    pub fn disconnect(&mut self, machine: usize, tell: fn(&mut Router<(usize, Time)>, Time, ConnectionId)) {
        for (connection, _) in self.sockets.clone().into_iter().filter(|&(_, m)| m == machine) {
            self.sockets.remove(&connection);
            tell(&mut self.router, self.now, connection);
        }
    }

    /// Polls only when there is news or the router asked for it, as a real driver would.
    pub fn pass(&mut self, ms: u64) {
        let end = self.now + Duration::from_millis(ms);
        loop {
            let mut effects = Vec::new();
            let wake = self.router.poll(self.now, &mut effects);
            assert!(wake > self.now);
            effects.into_iter().for_each(|effect| self.carry_out(effect));
            let next = self.news.keys().next().map_or(wake, |&(at, _)| at.min(wake));
            self.now = next.min(end);
            if next > end {
                return;
            }
            while let Some(entry) = self.news.first_entry().filter(|entry| entry.key().0 <= self.now) {
                match entry.remove() {
                    (id, News::Queued) => self.router.handle_queued(self.now, id),
                    (id, News::Connected) => self.router.handle_connected(self.now, id),
                    (id, News::Closed) => self.router.handle_closed(self.now, id),
                    (id, News::Part(bytes)) => self.router.handle_part(self.now, id, bytes),
                    (id, News::Response(response)) => self.router.handle_response(self.now, id, *response),
                }
            }
        }
    }

    fn carry_out(&mut self, effect: Effect<(usize, Time)>) {
        match effect {
            Effect::Connect(id, address) => {
                let machine = address.parse().unwrap();
                self.dials += 1;
                self.sockets.insert(id, machine);
                match self.moods[machine] {
                    Mood::Dead => self.post(1, id, News::Closed),
                    Mood::Frozen => {}
                    _ => {
                        let wait_ms = self.handshake_queues.get(&machine).copied();
                        wait_ms.iter().for_each(|_| self.post(1, id, News::Queued));
                        self.post(wait_ms.unwrap_or(1), id, News::Connected);
                    }
                }
            }
            Effect::Send(id, request) => {
                let Some(&to) = self.sockets.get(&id) else { return };
                let upload_ms = self.upload(id, &request);
                if request.op == Op::Ping {
                    self.pings += 1;
                    if !matches!(self.moods[to], Mood::Frozen | Mood::Dead) {
                        self.post(
                            upload_ms + 1,
                            id,
                            News::Response(Box::new(Response::plain(
                                request.id,
                                self.answer_to_pings.clone(),
                            ))),
                        );
                    }
                    return;
                }
                if let Some((delay, response)) = self.answer(to, &request) {
                    self.post(upload_ms + delay, id, News::Response(Box::new(response)));
                }
                self.sent.push(Sent { at_ms: self.now.as_micros() / 1000, to, request });
            }
            Effect::Close(id) => drop(self.sockets.remove(&id)),
            Effect::Done((tag, began), completion) => {
                let took_ms = (self.now - began).as_millis() as u64;
                assert!(self.ended.insert(tag, Ended { took_ms, completion }).is_none());
            }
        }
    }

    /// Returns how long the request takes to reach its machine.
    fn upload(&mut self, connection: ConnectionId, request: &Request) -> u64 {
        let Some(bytes) = self.uplink_bytes else { return 0 };
        let mut at = self.uplink_free_at.max(self.now);
        for packet in 0..value_bytes(&request.op) / bytes {
            at = at + Duration::from_millis(100);
            if packet > 0 {
                self.post_at(at, connection, News::Response(Box::new(Response::progress())));
            }
        }
        self.uplink_free_at = at;
        (at - self.now).as_millis() as u64
    }

    fn answer(&self, machine: usize, request: &Request) -> Option<(u64, Response)> {
        let is_dead_key = matches!(request.op.point(), Some(Point::At(key)) if key.ends_with(b"dead"));
        let clock = self.epoch_ms + self.now.as_micros() / 1000;
        let is_ahead = matches!(request.op, Op::Write { id: Some(id), .. } if id.stamp.0 > clock + 60_000);
        let (delay, failure) = match self.moods[machine] {
            Mood::Frozen | Mood::Dead => return None,
            Mood::Outdated => {
                let reason = rightlink_wire::Reason::TooNew.saying(rightlink_wire::words::UNKNOWN_OPERATION);
                return Some((1, Response::plain(request.id, Outcome::failed(FailureKind::Invalid, reason))));
            }
            _ if is_ahead => {
                let busy = Outcome::failed(FailureKind::Busy, "the stamp is ahead");
                return Some((1, Response::plain(request.id, busy)));
            }
            _ if is_dead_key && self.dead_key.is_some() => (1, self.dead_key),
            Mood::Searches if is_dead_key => (1200, Some(FailureKind::Unavailable)),
            Mood::Searches => (1, None),
            Mood::CutOff => (1, Some(FailureKind::Unavailable)),
            Mood::Serves(delay) => (delay, None),
            Mood::Fails(kind, delay) => (delay, Some(kind)),
        };
        let outcome = match (failure, &request.op) {
            (Some(kind), _) => {
                let may_be_cut_off = self.moods[machine] == Mood::CutOff;
                Outcome::Failed(Failure { may_be_cut_off, ..Failure::new(kind, format!("{kind:?}")) })
            }
            (None, Op::Write { .. }) => Outcome::Written,
            (None, Op::Locate { .. }) => Outcome::Located { path: Vec::new() },
            (None, Op::Scan(scan)) if self.link_bytes.is_some() => {
                let bytes = if scan.max_bytes == 0 { Scan::MAX_BYTES } else { scan.max_bytes };
                let mut rows = RowsBuilder::default();
                (0..bytes / 1000).for_each(|n| rows.push(&n.to_be_bytes(), &[0; 1000]));
                Outcome::Page(Page { rows: rows.finish(), cursor: None })
            }
            (None, _) => Outcome::Value(None),
        };
        let mut response = Response::plain(request.id, outcome);
        response.on_probation = self.on_probation == Some(machine);
        response.stamp = self.stamps.then_some(Stamp(clock));
        let (fences, group, leader) = match self.lower_keys {
            Some((border, group, leader)) if matches!(request.op.point(), Some(Point::At(key)) if key < border.as_bytes()) => {
                (Fences::new(b"", Some(border.as_bytes())), group, leader)
            }
            lower => (Fences::new(lower.map_or("", |it| it.0).as_bytes(), None), self.group, self.leader),
        };
        let knows_way = request.group.is_some() && (machine == leader || request.any_replica);
        if failure.is_none() && self.proxies.is_empty() && !knows_way {
            response.forwards = u32::from(machine != leader);
            response.route = Some(Box::new(Route {
                neighbours: Vec::new(),
                fences,
                group,
                leader: leader.to_string().into(),
                replicas: (0..self.moods.len().min(3)).map(|m| m.to_string().into()).collect(),
            }));
        }
        Some((delay, response))
    }

    fn post(&mut self, delay_ms: u64, connection: ConnectionId, news: News) {
        let mut at = self.now + Duration::from_millis(delay_ms);
        if let (Some(bytes), News::Response(response)) = (self.link_bytes, &news) {
            at = at.max(self.link_free_at);
            for _ in 0..response.outcome.payload_bytes() / bytes {
                self.post_at(at, connection, News::Part(bytes));
                at = at + Duration::from_millis(10);
            }
            self.link_free_at = at;
        }
        self.post_at(at, connection, news);
    }

    fn post_at(&mut self, at: Time, connection: ConnectionId, news: News) {
        self.posted += 1;
        self.news.insert((at, self.posted), (connection, news));
    }
}
