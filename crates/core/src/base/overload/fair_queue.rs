//! The queue in which clients' requests wait for a machine's thread, and lookups by parcel for their turn to read.
//!
//! Each caller has a *lane*, and the lanes take turns by the cost of their requests (deficit round robin). So a caller that asks for
//! less than an even share of the machine's time waits for one turn, whatever the others send. A request is refused as it arrives,
//! and only for what its own caller has queued:
//!
//! | It is refused if | Unless its connection has no more waiting than |
//! |---|---|
//! | Its lane's wait would outlast its deadline | |
//! | It names no deadline, and its lane has long held more than it serves in [`LONGEST_WAIT`] | [`PIPELINED_REQUESTS`] |
//! | The queue is full, and its lane has more than an even share of it | [`MODEST_REQUESTS`] |
//!
//! Thousands of scanners may share one certificate, which is why a connection that asks for little is spared.

use std::collections::VecDeque;
use std::time::Duration;

use indexmap::IndexMap;
use rightlink_tree::{Point, prefetch_bytes};
use rightlink_wire::{Request, Response};
use rustc_hash::FxBuildHasher;

use super::request_queue::RequestQueue;
use super::value_budget::large_value_bytes;
use super::weight::weigh;
use crate::{ClientId, MODEST_REQUESTS, PartyId, Time};

/// A lane that is shed keeps what it serves in this time.
const LONGEST_WAIT: Duration = Duration::from_millis(80);
/// It is shed once so many reviews in a row have found more. By then a stall is worked off.
const REVIEWS_BEFORE_SHEDDING: u32 = 5;
/// A connection may have so many requests waiting although its lane is shed.
const PIPELINED_REQUESTS: usize = 32;
/// The [weight](weigh) that a lane may take in one round.
const QUANTUM: isize = 16;
/// A key was written on another core, so it is fetched this many requests ahead.
const LOOK_AHEAD: usize = 8;

/// What can wait in a [`FairQueue`].
pub trait Queued {
    /// Returns the id of the request, for a refusal.
    fn id(&self) -> u64;
    /// Returns whose lane it waits in, given the connection that brought it.
    fn party(&self, client: ClientId) -> PartyId;
    /// Returns for how long it can wait, unless it names no deadline.
    fn time_left(&self, now: Time) -> Option<Duration>;
    fn weight(&self) -> usize;

    /// Whether it goes on with work that would otherwise be wasted. It then goes ahead of its own lane, and counts as having waited as long.
    fn is_begun(&self) -> bool {
        false
    }

    /// See [`FairQueue::value_bytes`].
    fn value_bytes(&self) -> usize {
        0
    }

    /// Begins to fetch the memory that serving it will need.
    fn prefetch(&self) {}
}

/// See the [module](self).
pub struct FairQueue<T = Request> {
    capacity: usize,
    len: usize,
    value_bytes: usize,
    /// None of these is empty between turns.
    lanes: IndexMap<PartyId, Lane<T>, FxBuildHasher>,
    /// Each lane once. It is the turn of the first.
    round: VecDeque<PartyId>,
    refusals: Vec<(ClientId, Response)>,
}

struct Lane<T> {
    waiting: VecDeque<(Time, ClientId, T)>,
    /// How many have left it.
    served: u64,
    /// The weight that it may still take in this round.
    credit: isize,
    /// When it was last reviewed, with what it had served by then.
    reviewed: (Time, u64),
    /// How many reviews in a row have found it too long, and how many requests it served in [`LONGEST_WAIT`] before the last.
    long_reviews: u32,
    fits: usize,
    has_shed: bool,
    /// For each connection, the numbers of the requests that it has added beyond the lane's limits.
    spared: IndexMap<ClientId, VecDeque<u64>, FxBuildHasher>,
}

impl<T: Queued> FairQueue<T> {
    /// Makes a queue that is full with so many requests.
    pub fn new(capacity: usize) -> FairQueue<T> {
        FairQueue {
            capacity,
            len: 0,
            value_bytes: 0,
            lanes: IndexMap::default(),
            round: VecDeque::new(),
            refusals: Vec::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Returns the size of the [large values](large_value_bytes) that wait. Whoever reads requests bounds that.
    pub fn value_bytes(&self) -> usize {
        self.value_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Takes in the `arrivals`, and has up to `most` requests served. `serve` is told how long each has waited.
    #[inline]
    pub fn turn(
        &mut self,
        now: Time,
        arrivals: &mut VecDeque<(ClientId, T)>,
        most: usize,
        mut serve: impl FnMut(ClientId, T, Duration),
    ) -> RequestQueue {
        if self.is_empty() && arrivals.len() <= most.min(self.capacity) {
            while let Some((client, request)) = arrivals.pop_front() {
                arrivals.get(LOOK_AHEAD).inspect(|(_, request)| request.prefetch());
                serve(client, request, Duration::ZERO);
            }
            return RequestQueue::default();
        }
        let is_full = self.take_in(now, arrivals, most);
        RequestQueue { delay: self.serve(now, most, serve), is_full }
    }

    /// Returns the answers to the requests that have been refused. Nothing has been done for those.
    pub fn take_refusals(&mut self) -> impl Iterator<Item = (ClientId, Response)> {
        self.refusals.drain(..)
    }

    /// Returns whether any was refused for want of room.
    fn take_in(&mut self, now: Time, arrivals: &mut VecDeque<(ClientId, T)>, turn: usize) -> bool {
        let (mut last, mut is_full) = (None, false);
        for (client, request) in arrivals.drain(..) {
            let (party, time_left) = (request.party(client), request.time_left(now));
            let same = last.filter(|&(last, _)| last == party).map(|(_, index)| index);
            let index = same.unwrap_or_else(|| self.lane_of(party, now));
            last = Some((party, index));
            let (lanes, lane) = (self.lanes.len(), &mut self.lanes[index]);
            let len = lane.waiting.len();
            // A lane keeps enough to fill its part of the next turns, however long those take.
            let is_shed =
                lane.is_shed() && time_left.is_none() && len >= lane.fits && len * lanes >= 2 * turn;
            let spares = match self.len >= self.capacity && len * lanes >= self.capacity {
                true => Some(MODEST_REQUESTS),
                false => is_shed.then_some(PIPELINED_REQUESTS),
            };
            if !request.is_begun()
                && time_left.is_some_and(|left| !lane.waiting.is_empty() && left <= lane.wait(now))
            {
                self.refusals
                    .push((client, Response::plain(request.id(), RequestQueue::refusal_when_slow())));
            } else if spares.is_some_and(|most| !lane.spare(client, most)) {
                (lane.has_shed, is_full) = (true, true);
                self.refusals.push((client, RequestQueue::response_when_full(request.id())));
            } else {
                self.value_bytes += request.value_bytes();
                match request.is_begun() {
                    true => lane.waiting.push_front((
                        lane.waiting.front().map_or(now, |first| first.0),
                        client,
                        request,
                    )),
                    false => lane.waiting.push_back((now, client, request)),
                }
                self.len += 1;
            }
        }
        is_full
    }

    fn lane_of(&mut self, party: PartyId, now: Time) -> usize {
        self.lanes.get_index_of(&party).unwrap_or_else(|| {
            self.round.push_back(party);
            self.lanes.insert_full(party, Lane::new(now)).0
        })
    }

    /// Returns the mean wait of the requests, taking for each that of the last one which its lane gave with it.
    fn serve(&mut self, now: Time, most: usize, mut serve: impl FnMut(ClientId, T, Duration)) -> Duration {
        let (mut taken, mut waits) = (0, Duration::ZERO);
        while taken < most
            && let Some(party) = self.round.pop_front()
        {
            let (is_alone, lane) = (self.round.is_empty(), &mut self.lanes[&party]);
            let (before, mut waited) = (taken, Duration::ZERO);
            lane.review(now);
            lane.credit =
                if is_alone { QUANTUM } else { lane.credit + if lane.credit > 0 { 0 } else { QUANTUM } };
            while taken < most
                && lane.credit > 0
                && let Some((arrived, client, request)) = lane.waiting.pop_front()
            {
                lane.waiting.get(LOOK_AHEAD).inspect(|(.., request)| request.prefetch());
                lane.credit -= if is_alone { 0 } else { request.weight() as isize };
                self.value_bytes -= request.value_bytes();
                (taken, waited) = (taken + 1, now - arrived);
                serve(client, request, waited);
            }
            lane.served += (taken - before) as u64;
            waits += waited * (taken - before) as u32;
            if lane.waiting.is_empty() {
                self.lanes.swap_remove(&party);
            } else if lane.credit > 0 {
                self.round.push_front(party);
            } else {
                self.round.push_back(party);
            }
        }
        self.len -= taken;
        waits / taken.max(1) as u32
    }
}

impl<T> Lane<T> {
    fn new(now: Time) -> Lane<T> {
        Lane {
            // Most lanes are a scanner's, with one request.
            waiting: VecDeque::with_capacity(1),
            served: 0,
            credit: 0,
            reviewed: (now, 0),
            long_reviews: 0,
            fits: 0,
            has_shed: false,
            spared: IndexMap::default(),
        }
    }

    fn wait(&self, now: Time) -> Duration {
        self.waiting.front().map_or(Duration::ZERO, |&(arrived, ..)| now - arrived)
    }

    fn is_shed(&self) -> bool {
        self.long_reviews >= REVIEWS_BEFORE_SHEDDING
    }

    /// Measures the lane's pace, if that is due. A stall counts as one review, however long it is.
    fn review(&mut self, now: Time) {
        let (span, served) = (now - self.reviewed.0, self.served - self.reviewed.1);
        if span >= LONGEST_WAIT {
            self.fits = (served as f64 * LONGEST_WAIT.div_duration_f64(span)) as usize;
            let is_long = std::mem::take(&mut self.has_shed) || self.waiting.len() > self.fits;
            self.long_reviews = if is_long { self.long_reviews.saturating_add(1) } else { 0 };
            self.reviewed = (now, self.served);
            self.spared.retain(|_, numbers| numbers.back().is_some_and(|&last| last >= self.served));
        }
    }

    /// Says whether a connection may add a request beyond the lane's limits, which it may while fewer than `most` such wait.
    fn spare(&mut self, client: ClientId, most: usize) -> bool {
        let numbers = self.spared.entry(client).or_default();
        numbers.drain(..numbers.partition_point(|&number| number < self.served));
        let is_spared = numbers.len() < most;
        numbers.extend(is_spared.then_some(self.served + self.waiting.len() as u64));
        is_spared
    }
}

impl Queued for Request {
    fn id(&self) -> u64 {
        self.id
    }

    #[inline]
    fn party(&self, client: ClientId) -> PartyId {
        client.party().with_caller(self.caller.and_then(|caller| caller.number))
    }

    #[inline]
    fn time_left(&self, _: Time) -> Option<Duration> {
        self.time_left
    }

    #[inline]
    fn weight(&self) -> usize {
        weigh(&self.op)
    }

    #[inline]
    fn value_bytes(&self) -> usize {
        large_value_bytes(&self.op)
    }

    #[inline]
    fn prefetch(&self) {
        if let Some(Point::At(key)) = self.op.point() {
            prefetch_bytes(key);
        }
    }
}

#[cfg(test)]
mod tests;
