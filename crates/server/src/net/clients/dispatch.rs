//! Passing requests to the shard that holds their group, and replies to the room that has their connection.
//!
//! A client knows only the node, so any room may read a request for any shard. No two replicas of a group lie in one node,
//! so the group in a request names its shard. One that names no group of this node stays with its room's shard, which searches.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};

use rightlink_protocol::roster::MAX_SHARDS;
use rightlink_protocol::{ClientId, PartyId, VALUE_BUDGET_BYTES, large_value_bytes, largest_share};
use rightlink_tree::GroupId;
use rightlink_wire::{FailureKind, Op, Outcome, Request, Response};

use super::connection::{Appetite, Arrival};
use super::incoming::Incoming;
use super::room::{ROOMS_A_SHARD, room_of};
use crate::runtime::mailbox::Mailbox;

/// The most requests that wait in one shard's queue, and that are on their way to it. Beyond that, only modest clients are served.
pub const MAX_QUEUE: usize = 64 * 1024;
/// Replies count against their party only once they are written. While this much is on its way between threads, reads lose
/// their answers, unless those are small.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;
/// But each party is still handed this much until the threads have caught up, so that only the greedy ones are refused.
const MODEST_PARTY_BYTES: usize = 1 << 20;
const SMALL_REPLY_BYTES: usize = 1024;

pub type Requests = VecDeque<(ClientId, Incoming)>;
pub type Replies = VecDeque<(ClientId, Response)>;

/// The queues of all a node's shards and rooms.
#[derive(Default)]
pub struct Exchange {
    shards: [OnceLock<ShardQueues>; MAX_SHARDS],
    /// The shard that holds each of the node's groups, in the order of the groups.
    homes: Mutex<Vec<(GroupId, usize)>>,
    /// Rises when a shard is added or `homes` changes.
    version: AtomicUsize,
    /// The node's share of its computer's cores, or zero until that is known.
    cores: AtomicUsize,
    /// How many shards there are besides the first.
    further_shards: AtomicUsize,
    /// The size of the large values in requests that wait for a shard.
    pub(super) value_bytes: AtomicUsize,
    /// The size of the large replies that are on their way to a room.
    unwritten_bytes: AtomicUsize,
    shards_on_probation: AtomicUsize,
}

struct ShardQueues {
    /// It is bounded by the rooms, which refuse requests while many are `waiting`.
    requests: Mailbox<(ClientId, Incoming)>,
    /// Counts those too that the shard has taken from its mailbox and not yet queued.
    waiting: AtomicUsize,
    /// Its part of [`Exchange::value_bytes`].
    value_bytes: AtomicUsize,
    rooms: Vec<RoomQueues>,
    /// Whether new clients are seated in its rooms.
    is_open: AtomicBool,
    is_on_probation: AtomicBool,
}

#[derive(Clone)]
pub struct RoomQueues {
    pub entrance: Mailbox<Arrival>,
    /// It is bounded by the connections' windows, and wakes whichever thread has the room.
    pub replies: Mailbox<(ClientId, Response)>,
}

impl Exchange {
    pub(super) fn add_shard(
        &self,
        shard: usize,
        requests: Mailbox<(ClientId, Incoming)>,
        rooms: Vec<RoomQueues>,
    ) {
        let queues = ShardQueues {
            requests,
            waiting: 0.into(),
            value_bytes: 0.into(),
            rooms,
            is_open: (shard == 0).into(),
            is_on_probation: false.into(),
        };
        assert!(self.shards[shard].set(queues).is_ok(), "a process starts each shard once");
        self.further_shards.fetch_add((shard > 0).into(), Relaxed);
        self.version.fetch_add(1, Release);
    }

    /// Gives a further shard its share of new clients, once it has read its disk.
    pub fn open(&self, shard: usize) {
        self.shard(shard).is_open.store(true, Relaxed);
    }

    pub fn further_shards(&self) -> usize {
        self.further_shards.load(Relaxed)
    }

    /// Takes the node's share of its computer's cores, rounded down. Less than one counts as one.
    pub fn share_cores(&self, cores: usize) {
        self.cores.store(cores.max(1), Relaxed);
    }

    /// Returns how many I/O threads a shard may use: its part of the cores that the shards' own threads leave. More would only
    /// wait for each other. But a crowd's sockets cost over twice as much as its requests, so they always get two for the node.
    pub(super) fn most_io_threads(&self, has_crowd: bool) -> usize {
        let shards = self.further_shards() + 1;
        match self.cores.load(Relaxed) {
            0 => usize::MAX,
            cores if has_crowd || shards == 1 => cores.saturating_sub(shards).max(2).div_ceil(shards),
            cores => cores.saturating_sub(shards).div_ceil(shards),
        }
    }

    pub fn set_homes(&self, homes: Vec<(GroupId, usize)>) {
        assert!(homes.is_sorted());
        *self.homes.lock().expect("no holder panics") = homes;
        self.version.fetch_add(1, Release);
    }

    /// Returns the entrance for the `turn`th client, unless it names a further shard that does not run.
    pub fn entrance(&self, named: usize, turn: usize) -> Option<&Mailbox<Arrival>> {
        let open =
            || self.shards.iter().filter_map(OnceLock::get).filter(|shard| shard.is_open.load(Relaxed));
        let shards = open().count().max(1);
        let shard = if named == 0 { open().nth(turn % shards) } else { self.shards.get(named)?.get() }?;
        Some(&shard.rooms[turn / shards % shard.rooms.len()].entrance)
    }

    /// Notes that the shard has dealt with so many requests, which had so many bytes of large values.
    pub(super) fn note_served(&self, shard: usize, requests: usize, value_bytes: usize) {
        subtract(&self.shard(shard).waiting, requests);
        subtract(&self.shard(shard).value_bytes, value_bytes);
        subtract(&self.value_bytes, value_bytes);
    }

    /// Notes whether the shard is on probation, and returns whether any is. A client knows only the node, so a healthy
    /// shard's answer would otherwise send it back to the slow one.
    pub(super) fn share_probation(&self, shard: usize, is_on_probation: bool) -> bool {
        let noted = &self.shard(shard).is_on_probation;
        if noted.load(Relaxed) != is_on_probation {
            noted.store(is_on_probation, Relaxed);
            let change = if is_on_probation { AtomicUsize::fetch_add } else { AtomicUsize::fetch_sub };
            change(&self.shards_on_probation, 1, Relaxed);
        }
        self.shards_on_probation.load(Relaxed) > 0
    }

    pub(super) fn note_written(&self, bytes: usize) {
        subtract(&self.unwritten_bytes, bytes);
    }

    fn shard(&self, shard: usize) -> &ShardQueues {
        self.shards[shard].get().expect("only a shard that runs is named")
    }
}

/// Leaves the counter's cache line alone if there is nothing to do.
fn subtract(counter: &AtomicUsize, amount: usize) {
    if amount > 0 {
        counter.fetch_sub(amount, Relaxed);
    }
}

/// Returns the size of a reply's payload, or zero if that is small.
pub fn large_reply_bytes(response: &Response) -> usize {
    Some(response.outcome.payload_bytes()).filter(|&bytes| bytes > SMALL_REPLY_BYTES).unwrap_or(0)
}

/// One thread's batches of the requests that it reads.
pub struct Dispatcher {
    exchange: Arc<Exchange>,
    /// The shard whose rooms are read.
    own: usize,
    version: usize,
    homes: Vec<(GroupId, usize)>,
    /// One for each shard.
    batches: Vec<Batch>,
}

#[derive(Default)]
struct Batch {
    requests: Requests,
    /// How many were waiting for the shard when this round began, and how many have been added.
    waiting: usize,
    added: usize,
}

impl Dispatcher {
    pub fn new(exchange: Arc<Exchange>, own: usize) -> Dispatcher {
        let batches = Vec::from_iter((0..=own).map(|_| Batch::default()));
        Dispatcher { exchange, own, version: 0, homes: Vec::new(), batches }
    }

    /// Has `read` take requests, and passes them on. Those for the own shard go to `own_queue`, if this is its thread.
    /// Returns how many were taken.
    pub fn round(
        &mut self,
        mut own_queue: Option<&mut Requests>,
        read: impl FnOnce(&mut Dispatcher),
    ) -> usize {
        self.refresh();
        own_queue.iter_mut().for_each(|queue| std::mem::swap(*queue, &mut self.batches[self.own].requests));
        read(self);
        own_queue.iter_mut().for_each(|queue| std::mem::swap(*queue, &mut self.batches[self.own].requests));
        let taken = self.batches.iter().map(|batch| batch.added).sum();
        for (shard, batch) in self.batches.iter_mut().enumerate().filter(|(_, batch)| batch.added > 0) {
            let queues = self.exchange.shard(shard);
            // Before they are posted, so that the shard never takes off more than has been added.
            queues.waiting.fetch_add(std::mem::take(&mut batch.added), Relaxed);
            queues.requests.post_all(&mut batch.requests);
        }
        taken
    }

    fn refresh(&mut self) {
        let Exchange { shards, homes, version, .. } = &*self.exchange;
        if std::mem::replace(&mut self.version, version.load(Acquire)) != self.version {
            self.homes.clone_from(&homes.lock().expect("no holder panics"));
            let last = shards.iter().rposition(|shard| shard.get().is_some()).unwrap_or(0);
            self.batches.resize_with(last.max(self.own) + 1, Batch::default);
        }
        for (batch, shard) in self.batches.iter_mut().zip(shards) {
            batch.waiting = shard.get().map_or(0, |shard| shard.waiting.load(Relaxed));
        }
    }

    /// Returns the shard for a request whose connection has `named` one, unless too much waits for that.
    ///
    /// A request without a large value is never refused for the sake of those that have one.
    #[inline]
    pub fn admit(&mut self, request: &Request, named: usize, appetite: Appetite) -> Option<usize> {
        let home =
            |group| self.homes.binary_search_by_key(&group, |home| home.0).ok().map(|at| self.homes[at].1);
        let shard = match request.op {
            Op::Admin(_) => named,
            _ => request.group.and_then(home).unwrap_or(self.own),
        };
        let (Batch { waiting, added, .. }, value_bytes) =
            (&self.batches[shard], large_value_bytes(&request.op));
        if appetite == Appetite::Large && waiting + added >= MAX_QUEUE {
            return None;
        }
        if value_bytes > 0 {
            let budget = match appetite {
                Appetite::Large => VALUE_BUDGET_BYTES,
                Appetite::ModestConnection => largest_share(VALUE_BUDGET_BYTES),
                Appetite::ModestParty => 2 * VALUE_BUDGET_BYTES,
            };
            // Only a shard gives back what waits for it, so one that is stuck must not be able to take everything.
            let of_shard = &self.exchange.shard(shard).value_bytes;
            let is_reserved = of_shard.load(Relaxed) < budget / 2 / self.batches.len();
            let add = |bytes| (bytes < budget || is_reserved).then_some(bytes + value_bytes);
            self.exchange.value_bytes.fetch_update(Relaxed, Relaxed, add).ok()?;
            of_shard.fetch_add(value_bytes, Relaxed);
        }
        Some(shard)
    }

    /// Takes a request that was [admitted](Dispatcher::admit).
    #[inline]
    pub fn push(&mut self, shard: usize, client: ClientId, request: Box<Request>) {
        self.batches[shard].added += 1;
        self.batches[shard].requests.push_back((client, Incoming::new(client, request)));
    }
}

/// One shard's batches of replies for the rooms that other threads serve.
pub struct Outbox {
    exchange: Arc<Exchange>,
    /// One for each room, by its number.
    batches: Vec<Replies>,
    /// The rooms whose batches are not empty.
    due: Vec<usize>,
    /// The size of the large replies in them.
    bytes: usize,
    /// What was on its way between threads when the first of them was added.
    unwritten_bytes: usize,
    /// The size of the large replies that each party has been given since the threads fell behind.
    given_while_behind: BTreeMap<PartyId, usize>,
}

impl Outbox {
    pub fn new(exchange: Arc<Exchange>) -> Outbox {
        let (batches, due, bytes, unwritten_bytes, given_while_behind) = Default::default();
        Outbox { exchange, batches, due, bytes, unwritten_bytes, given_while_behind }
    }

    #[inline]
    pub fn reply(&mut self, client: ClientId, response: &mut Response) {
        if self.due.is_empty() {
            self.unwritten_bytes = self.exchange.unwritten_bytes.load(Relaxed);
        }
        let bytes = large_reply_bytes(response);
        if bytes > 0 && response.outcome.is_read() && !self.claim_room(client.party(), bytes) {
            let message = "this machine has more rows to send than it can. Nothing was changed.";
            response.outcome = Outcome::failed(FailureKind::Overloaded, message);
        } else {
            self.bytes += bytes;
        }
        let room = room_of(client);
        if self.batches.len() <= room {
            self.batches.resize_with(room + 1, Replies::new);
        }
        self.due.extend(self.batches[room].is_empty().then_some(room));
        self.batches[room].push_back((client, std::mem::replace(response, Response::progress())));
    }

    fn claim_room(&mut self, party: PartyId, bytes: usize) -> bool {
        if self.unwritten_bytes + self.bytes <= MAX_UNWRITTEN_BYTES {
            self.given_while_behind.clear();
            return true;
        }
        let given = self.given_while_behind.entry(party).or_default();
        let has_room = *given < MODEST_PARTY_BYTES;
        *given += if has_room { bytes } else { 0 };
        has_room
    }

    pub fn flush(&mut self) {
        if self.bytes > 0 {
            self.exchange.unwritten_bytes.fetch_add(std::mem::take(&mut self.bytes), Relaxed);
        }
        for room in self.due.drain(..) {
            let queues = &self.exchange.shard(room / ROOMS_A_SHARD).rooms[room % ROOMS_A_SHARD];
            queues.replies.post_all(&mut self.batches[room]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::runtime::mailbox::EventLoop;

    #[test]
    fn a_node_is_on_probation_for_as_long_as_any_of_its_shards() {
        let (exchange, events) = (Exchange::default(), EventLoop::new().unwrap());
        (0..3).for_each(|shard| exchange.add_shard(shard, events.mailbox(), Vec::new()));
        let turns = [(0, false), (1, true), (1, true), (0, false), (2, true), (1, false), (2, false)];
        let said = turns.map(|(shard, is_on_probation)| exchange.share_probation(shard, is_on_probation));
        assert_eq!(said, [false, true, true, true, true, true, false]);
    }

    #[test]
    fn a_shard_that_serves_nothing_leaves_the_others_room_for_large_values() {
        let (exchange, events) = (Arc::new(Exchange::default()), EventLoop::new().unwrap());
        (0..3).for_each(|shard| exchange.add_shard(shard, events.mailbox(), Vec::new()));
        let write = rightlink_wire::Write::Put { key: "key".into(), value: vec![7; 1 << 16].into() };
        let (seen, validity, op) = (Default::default(), Default::default(), Op::Write { id: None, write });
        let put = Request {
            id: 1,
            group: None,
            any_replica: false,
            wants_neighbours: false,
            scope: Default::default(),
            caller: None,
            time_left: None,
            seen,
            validity,
            op,
        };
        let admitted_bytes = |shard, appetite| {
            let mut dispatcher = Dispatcher::new(exchange.clone(), shard);
            dispatcher.refresh();
            std::iter::from_fn(|| dispatcher.admit(&put, 0, appetite)).count() << 16
        };
        assert_eq!(admitted_bytes(0, Appetite::ModestParty), 2 * VALUE_BUDGET_BYTES);
        assert!((1 << 20..3 << 20).contains(&admitted_bytes(1, Appetite::Large)));
    }

    #[test]
    fn unread_replies_to_lookups_of_parcels_and_to_summaries_are_bounded() {
        let mut rows = rightlink_tree::RowsBuilder::default();
        rows.push(b"key", &[7; 1 << 16]);
        let scans = rightlink_wire::Whereabouts { scans: rows.finish(), ..Default::default() };
        let cuts = rightlink_wire::SummaryPage { cuts: vec![vec![7; 1024].into(); 64], ..Default::default() };
        for outcome in [Outcome::Whereabouts(scans.into()), Outcome::Summary(cuts.into())] {
            let mut outbox = Outbox::new(Arc::default());
            let mut is_served = || {
                outbox.reply(ClientId(1), &mut Response::plain(1, outcome.clone()));
                outbox.batches[1].pop_back().unwrap().1.outcome == outcome
            };
            assert!((0..2000).filter(|_| is_served()).count() < 1100);
        }
    }

    #[test]
    fn threads_that_are_behind_refuse_only_the_party_that_has_been_given_much() {
        let mut outbox = Outbox::new(Arc::default());
        let value = Outcome::Value(Some(vec![7; 1 << 16].into()));
        let mut is_served = |client| {
            outbox.reply(ClientId(client), &mut Response::plain(1, value.clone()));
            outbox.batches[client as usize].pop_back().unwrap().1.outcome == value
        };
        let served = (0..2000).filter(|_| is_served(1)).count();
        assert!((1024..1052).contains(&served), "{served}");
        assert!(is_served(2));
    }
}
