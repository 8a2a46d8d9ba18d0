//! What a client sends, holds back and refuses when it asks for more than its machine serves.

use std::collections::VecDeque;
use std::time::Duration;

use rightlink_tree::{Fences, GroupId};
use rightlink_wire::{FailureKind, Op, Outcome, Request, Response, Route};

use crate::client::{Cause, ConnectionId, Effect, Error, Lane, Router};
use crate::{RequestQueue, Time};

const TIMEOUT_MS: u64 = 5000;
/// An overload is shed once it has outlasted the timeout, and so within this time.
const ONSET_MS: u64 = TIMEOUT_MS + 500;
/// What the machine serves in a millisecond, unless a test changes it.
const CAPACITY: u64 = 10;
/// The Rust client's default.
const MAX_IN_FLIGHT: usize = 16 * 1024;
/// The limit of a caller that wants its requests to queue for 50 ms at most.
const TIGHT_LIMIT: usize = 50 * CAPACITY as usize;
/// The tag of an operation that is left out of the record.
const HASTY: u64 = u64::MAX;
/// The machine holds a lookup of this key, outside its queue, for all the time that the request has. Then it refuses it.
const STALLED_KEY: &str = "stalled";

fn at(ms: u64) -> Time {
    Time::from_micros(1000 * ms)
}

/// A client, and one machine that serves its queue in order, a millisecond at a time. By default the machine refuses
/// nothing, so its queue is like one in the network.
struct Rig {
    /// The machine refuses what finds so many requests waiting.
    queue_limit: usize,
    /// One request in so many is for a healthy range. The machine calls the others unavailable.
    healthy_one_in: u64,
    capacity: u64,
    /// The machine's answers come together, once in so long.
    turn_ms: u64,
    /// The queue is the machine's own, so its answers say how long that is.
    reports_queue: bool,
    /// Its next answer teaches the route to all keys. A proxy's never does.
    teaches_route: bool,
    max_in_flight: usize,
    network_ms: u64,
    timeout_ms: u64,
    now_ms: u64,
    /// An operation's tag is the time of its submission, and its lane's limit.
    router: Router<(u64, usize)>,
    /// Each request with the time of its arrival.
    queue: VecDeque<(u64, ConnectionId, u64)>,
    /// Each answer with the time when it is due, and how long its request has queued, in whole turns.
    answers: VecDeque<(u64, ConnectionId, u64, u64)>,
    /// The lookups of [`STALLED_KEY`], each with the time of its refusal.
    held: VecDeque<(Time, ConnectionId, u64)>,
    record: Record,
}

/// What happened during one call of [`Rig::offer`]. The durations are sorted, and in milliseconds.
#[derive(Default)]
struct Record {
    served: Vec<u64>,
    /// Those that were never sent.
    refused: Vec<u64>,
    timed_out: usize,
    sent: usize,
    /// The milliseconds in which anything was sent.
    batches: usize,
}

impl Rig {
    /// Returns a rig that has run for a second at half its capacity.
    fn warm() -> Rig {
        Rig::warm_with(true)
    }

    fn warm_with(teaches_route: bool) -> Rig {
        let lane_of = |&(_, limit): &(u64, usize)| Lane { max_in_flight: limit as u32, ..Lane::default() };
        let router = Router::new(1, &["m:1".into()]).in_lanes(lane_of);
        let (queue, answers, record) = Default::default();
        let mut rig = Rig {
            queue_limit: usize::MAX,
            healthy_one_in: 1,
            capacity: CAPACITY,
            turn_ms: 1,
            reports_queue: false,
            teaches_route,
            max_in_flight: MAX_IN_FLIGHT,
            network_ms: 1,
            timeout_ms: TIMEOUT_MS,
            now_ms: 0,
            router,
            queue,
            answers,
            held: VecDeque::new(),
            record,
        };
        assert!(rig.offer(CAPACITY / 2, 1000).refused.is_empty());
        rig
    }

    /// Returns a rig whose machine was overloaded tenfold for `span_ms`, and has just become a hundred times as fast.
    fn after_overload(timeout_ms: u64, reports_queue: bool, span_ms: u64) -> Rig {
        let mut rig = Rig { capacity: 1, timeout_ms, reports_queue, ..Rig::warm() };
        rig.offer(10, span_ms);
        Rig { capacity: 10 * CAPACITY, ..rig }
    }

    fn submit(&mut self, key: &'static str, timeout_ms: u64, tag: u64) {
        let (now, deadline) = (at(self.now_ms), at(self.now_ms + timeout_ms));
        self.router.submit(now, Op::Get { key: key.into() }, deadline, (tag, self.max_in_flight));
    }

    /// Submits a burst of lookups, and returns how many are served in the next ten seconds.
    fn serve_burst(&mut self, lookups: u64) -> usize {
        self.offer(lookups, 1).served.len() + self.offer(0, 10_000).served.len()
    }

    /// Submits `per_ms` lookups in each of `span_ms` milliseconds.
    fn offer(&mut self, per_ms: u64, span_ms: u64) -> Record {
        self.run(span_ms, |_| per_ms)
    }

    /// In each millisecond, submits as many lookups as `count` gives for the number that are unfinished.
    fn run(&mut self, span_ms: u64, count: impl Fn(u64) -> u64) -> Record {
        self.run_timed(span_ms, |_, unfinished| count(unfinished))
    }

    /// Does the same, and tells `count` the time too.
    fn run_timed(&mut self, span_ms: u64, count: impl Fn(u64, u64) -> u64) -> Record {
        for _ in 0..span_ms {
            self.now_ms += 1;
            let now = at(self.now_ms);
            for (came_ms, connection, id) in self.queue.drain(..self.queue.len().min(self.capacity as usize))
            {
                self.answers.push_back((
                    self.now_ms.next_multiple_of(self.turn_ms) + self.network_ms,
                    connection,
                    id,
                    (self.now_ms - came_ms - 1) / self.turn_ms * self.turn_ms,
                ));
            }
            let arrived = self.answers.iter().take_while(|answer| answer.0 <= self.now_ms).count();
            for (_, connection, id, queued_ms) in self.answers.drain(..arrived) {
                let outcome = match id % self.healthy_one_in {
                    0 => Outcome::Value(None),
                    _ => Outcome::failed(FailureKind::Unavailable, "the range is down"),
                };
                let queue_millis = if self.reports_queue { queued_ms as u16 } else { 0 };
                let route = std::mem::take(&mut self.teaches_route).then(|| {
                    Box::new(Route {
                        neighbours: Vec::new(),
                        fences: Fences::all(),
                        group: GroupId(1),
                        leader: "m:1".into(),
                        replicas: Vec::new(),
                    })
                });
                self.router.handle_response(
                    now,
                    connection,
                    Response { queue_millis, route, ..Response::plain(id, outcome) },
                );
            }
            let due = self.held.iter().take_while(|held| held.0 <= now).count();
            for (_, connection, id) in self.held.drain(..due) {
                let outcome = Outcome::failed(FailureKind::Unavailable, "the range has stalled");
                self.router.handle_response(now, connection, Response::plain(id, outcome));
            }
            for _ in 0..count(self.now_ms, self.router.in_flight() as u64) {
                self.submit("k", self.timeout_ms, self.now_ms);
            }
            self.poll(now);
        }
        let mut record = std::mem::take(&mut self.record);
        record.served.sort_unstable();
        record.refused.sort_unstable();
        record
    }

    fn poll(&mut self, now: Time) {
        let (mut effects, sent_before) = (Vec::new(), self.record.sent);
        assert!(self.router.poll(now, &mut effects) > now);
        for effect in effects {
            match effect {
                Effect::Connect(connection, _) => self.router.handle_connected(now, connection),
                Effect::Send(connection, Request { id, op: Op::Ping, .. }) => {
                    self.router.handle_response(now, connection, Response::plain(id, Outcome::Pong))
                }
                Effect::Send(connection, Request { id, op: Op::Get { key }, time_left: Some(left), .. })
                    if key == STALLED_KEY =>
                {
                    self.held.push_back((now + left, connection, id))
                }
                Effect::Send(connection, request) => {
                    if self.queue.len() < self.queue_limit {
                        self.queue.push_back((self.now_ms, connection, request.id));
                    } else {
                        self.router.handle_response(
                            now,
                            connection,
                            RequestQueue::response_when_full(request.id),
                        );
                    }
                    self.record.sent += 1;
                }
                Effect::Close(_) => self.queue.clear(),
                Effect::Done((HASTY, _), _) => {}
                Effect::Done((began, _), done) if done.result.is_ok() => {
                    self.record.served.push(self.now_ms - began)
                }
                Effect::Done(_, done) if done.hops > 0 => self.record.timed_out += 1,
                Effect::Done((began, _), done) => {
                    assert!(
                        matches!(done.result, Err(Error::Refused(Cause::Failed(_) | Cause::NoAnswer))),
                        "{done:?}"
                    );
                    self.record.refused.push(self.now_ms - began);
                }
            }
        }
        self.record.batches += usize::from(self.record.sent > sent_before);
    }
}

fn p99(sorted: &[u64]) -> u64 {
    sorted[sorted.len() * 99 / 100]
}

#[test]
fn an_overload_is_served_at_capacity_and_the_rest_is_refused_early_and_unsent() {
    overload_with_a_tight_limit(ONSET_MS, CAPACITY);
}

#[test]
#[should_panic(expected = "refusals are slow")]
fn known_494_an_overload_is_refused_early_after_three_seconds() {
    overload_with_a_tight_limit(3000, CAPACITY);
}

#[test]
#[should_panic(expected = "the batches fell apart")]
fn known_494_an_overload_is_sent_in_large_batches() {
    overload_with_a_tight_limit(ONSET_MS, 4 * CAPACITY);
}

/// Bug 494. Refusals began only after a whole timeout.
#[test]
fn ten_times_the_capacity_is_refused_promptly_after_a_second_and_a_half() {
    for (max_in_flight, reports_queue) in [(TIGHT_LIMIT, false), (MAX_IN_FLIGHT, true)] {
        let mut rig = Rig { max_in_flight, reports_queue, ..Rig::warm() };
        let onset = rig.offer(10 * CAPACITY, 1700);
        let steady = rig.offer(10 * CAPACITY, 8300);
        assert!((onset.served.len() + steady.served.len()) as u64 >= 99 * CAPACITY * 10_000 / 100);
        let slowest = steady.refused.last();
        assert!(slowest.is_some_and(|&took| took <= 100), "{max_in_flight}: refusals are slow: {slowest:?}");
    }
}

/// This is why a milder overload is not refused as soon.
#[test]
fn twice_the_capacity_for_four_seconds_is_all_served() {
    let mut rig = Rig { reports_queue: true, ..Rig::warm() };
    let served = rig.offer(2 * CAPACITY, 4000).served.len() + rig.offer(0, TIMEOUT_MS).served.len();
    assert!(served as u64 >= 2 * CAPACITY * 4000, "{served}");
}

#[test]
fn a_fall_to_a_fiftieth_of_the_demand_for_most_of_the_timeout_refuses_nothing() {
    let mut rig = Rig { capacity: 100, reports_queue: true, ..Rig::warm() };
    let mut records = vec![rig.offer(50, 1000)];
    for (capacity, span_ms) in [(1, 4000), (200, 3000)] {
        rig.capacity = capacity;
        records.push(rig.offer(50, span_ms));
    }
    assert!(records.iter().all(|record| record.refused.is_empty() && record.timed_out == 0));
}

#[test]
fn a_burst_of_far_more_than_can_be_served_in_time_is_served_for_all_of_that_time() {
    let mut rig = Rig { reports_queue: true, ..Rig::warm() };
    let served = rig.serve_burst(5 * CAPACITY * TIMEOUT_MS) as u64;
    assert!(served >= 95 * CAPACITY * TIMEOUT_MS / 100, "{served}");
}

fn overload_with_a_tight_limit(onset_ms: u64, least_batch: u64) {
    for factor in [2, 4, 10] {
        let mut rig = Rig { max_in_flight: TIGHT_LIMIT, ..Rig::warm() };
        let onset = rig.offer(factor * CAPACITY, onset_ms);
        let steady = rig.offer(factor * CAPACITY, 10_000 - onset_ms);
        let served = onset.served.len() + steady.served.len();
        assert!(served as u64 >= 95 * CAPACITY * 10_000 / 100, "{factor}: {served}");
        assert!(p99(&steady.served) <= 100, "{factor}: {}", p99(&steady.served));
        assert!(p99(&onset.served) <= 250, "{factor}: {}", p99(&onset.served));
        assert!(
            steady.refused.last().is_some_and(|&slowest| slowest <= 50),
            "{factor}: refusals are slow: {:?}",
            steady.refused.last()
        );
        assert!(steady.sent >= least_batch as usize * steady.batches, "{factor}: the batches fell apart");

        rig.offer(CAPACITY / 2, 500);
        let after = rig.offer(CAPACITY / 2, 1000);
        assert!(after.refused.is_empty() && p99(&after.served) <= 5, "{factor}");
    }
}

/// The same with the default limit. Each time is longer only by what it takes to serve the further requests in flight.
#[test]
fn with_the_default_limit_that_takes_only_as_much_longer_as_its_queue() {
    overload_with_the_default_limit(ONSET_MS, CAPACITY);
}

#[test]
#[should_panic(expected = "refusals are slow")]
fn known_494_so_it_is_refused_with_the_default_limit() {
    overload_with_the_default_limit(3000, CAPACITY);
}

#[test]
#[should_panic(expected = "the batches fell apart")]
fn known_494_so_it_is_batched_with_the_default_limit() {
    overload_with_the_default_limit(ONSET_MS, 4 * CAPACITY);
}

fn overload_with_the_default_limit(onset_ms: u64, least_batch: u64) {
    let queue_ms = (MAX_IN_FLIGHT - TIGHT_LIMIT) as u64 / CAPACITY;
    for factor in [2, 4, 10] {
        let mut rig = Rig::warm();
        let onset = rig.offer(factor * CAPACITY, onset_ms + queue_ms);
        let steady = rig.offer(factor * CAPACITY, 10_000 - onset_ms);
        let served = onset.served.len() + steady.served.len();
        assert!(served as u64 >= 95 * CAPACITY * (10_000 + queue_ms) / 100, "{factor}: {served}");
        assert!(p99(&steady.served) <= 100 + queue_ms, "{factor}: {}", p99(&steady.served));
        assert!(p99(&onset.served) <= 250 + queue_ms, "{factor}: {}", p99(&onset.served));
        assert!(
            steady.refused.last().is_some_and(|&slowest| slowest <= 50),
            "{factor}: refusals are slow: {:?}",
            steady.refused.last()
        );
        assert!(
            steady.sent >= least_batch.min(factor * CAPACITY) as usize * steady.batches,
            "{factor}: the batches fell apart"
        );

        // Half the capacity is left to work the queue off.
        let draining = rig.offer(CAPACITY / 2, 500 + 2 * queue_ms);
        let after = rig.offer(CAPACITY / 2, 1000);
        assert!(after.refused.is_empty() && p99(&after.served) <= 5, "{factor}");
        assert!([onset, steady, draining, after].iter().all(|record| record.timed_out == 0), "{factor}");
    }
}

/// With the lower capacities, what the client may have in flight takes longer to serve than its timeout.
#[test]
fn so_it_is_with_the_default_limit_however_slow_the_bottleneck() {
    for (capacity, factor) in
        [1, 2, 4, 10, 40].into_iter().flat_map(|capacity| [(capacity, 2), (capacity, 10)])
    {
        let mut rig = Rig { capacity, ..Rig::warm() };
        for span in 0..8 {
            let record = rig.offer(factor * capacity, 3000);
            let (served, case) = (record.served.len() as u64, (capacity, factor, span));
            assert!(served >= if span < 5 { 2100 } else { 2850 } * capacity, "{case:?}: {served}");
            assert!(rig.queue.len() <= 2 * MAX_IN_FLIGHT, "{case:?}");
            assert!(span < 5 || record.timed_out == 0, "{case:?}");
            assert!(span < 5 || p99(&record.refused) <= 250, "{case:?}: refusals are slow");
        }
        rig.offer(0, TIMEOUT_MS);
        let after = rig.offer(capacity, 1000);
        assert!(after.refused.is_empty() && p99(&after.served) <= 5, "{capacity}, {factor}");
    }
}

/// A machine on a crowded core says nothing between its turns, which is when nearly all operations arrive (bug 89).
#[test]
fn and_so_it_is_if_the_machine_falls_silent_between_its_turns() {
    let mut rig = Rig { capacity: 1, turn_ms: 400, ..Rig::warm() };
    rig.offer(10, 20_000);
    for span in 0..5 {
        let record = rig.offer(10, 4000);
        assert!(record.served.len() >= 3800, "{span}: {}", record.served.len());
        assert_eq!(record.timed_out, 0, "{span}");
    }
}

/// The default limit would take 4 s to serve here, which leaves no time for a forward or a slower spell (bug 89).
#[test]
fn a_queue_that_the_machine_calls_long_is_kept_to_under_half_the_timeout() {
    let mut rig = Rig { capacity: 4, turn_ms: 400, reports_queue: true, ..Rig::warm() };
    rig.offer(40, 10_000);
    for span in 0..5 {
        let record = rig.offer(40, 4000);
        assert!(record.served.len() >= 4 * 3800 && record.timed_out == 0, "{span}: {}", record.served.len());
        assert!(p99(&record.served) <= TIMEOUT_MS / 2, "{span}: {}", p99(&record.served));
    }
    // What is left of the limit must not hold back a load that only a slow link delays (bug 60).
    rig.network_ms = 1500;
    rig.offer(3, 10_000);
    let after = rig.offer(3, 10_000);
    assert!(after.refused.is_empty() && after.timed_out == 0);
}

#[test]
fn a_long_queue_that_takes_under_half_the_timeout_refuses_nothing() {
    let mut rig = Rig { capacity: 4, reports_queue: true, ..Rig::warm() };
    let record = rig.run(20_000, |unfinished| 9000 - unfinished);
    assert!(record.refused.is_empty() && record.timed_out == 0 && p99(&record.served) > 2000);
}

#[test]
fn a_machine_whose_queue_is_full_is_kept_busy_and_spared_most_of_the_refusing() {
    overload_a_full_queue(ONSET_MS, 50);
}

#[test]
#[should_panic(expected = "refusals are slow")]
fn known_494_a_full_queue_refuses_at_once_after_two_seconds() {
    overload_a_full_queue(2000, 1);
}

fn overload_a_full_queue(onset_ms: u64, refusal_ms: u64) {
    for factor in [2, 4, 10] {
        let mut rig = Rig { queue_limit: TIGHT_LIMIT, ..Rig::warm() };
        rig.offer(factor * CAPACITY, onset_ms);
        let steady = rig.offer(factor * CAPACITY, 3000);
        assert_eq!(steady.served.len() as u64, CAPACITY * 3000, "{factor}");
        assert!(steady.sent <= 2 * steady.served.len() + TIGHT_LIMIT, "{factor}: {}", steady.sent);
        assert!(
            steady.refused.iter().all(|&took| took <= refusal_ms),
            "{factor}: refusals are slow: {:?}",
            steady.refused.last()
        );

        rig.offer(CAPACITY / 2, 500);
        let after = rig.offer(CAPACITY, 1000);
        assert!(after.refused.is_empty() && after.timed_out == 0 && p99(&after.served) <= 5, "{factor}");
    }
}

/// Refusals overtake the requests that wait for three seconds. Copies of those would take the place of new ones.
#[test]
fn what_waits_in_its_long_queue_is_not_sent_again() {
    let mut rig = Rig { capacity: 2, queue_limit: 6000, ..Rig::warm() };
    rig.offer(4, 10_000);
    let steady = rig.offer(4, 10_000);
    assert_eq!(steady.served.len(), 2 * 10_000);
}

#[test]
fn it_is_kept_as_busy_if_most_of_its_requests_are_for_a_range_that_is_down() {
    let mut rig = Rig { queue_limit: TIGHT_LIMIT, healthy_one_in: 7, ..Rig::warm() };
    rig.offer(2 * CAPACITY, 500);
    for ms in 0..4000 {
        rig.offer(2 * CAPACITY, 1);
        assert!(rig.queue.len() >= CAPACITY as usize, "it has run out of work after {ms} ms");
    }
}

#[test]
fn nothing_of_a_short_steep_overload_waits_for_a_whole_timeout() {
    for (max_in_flight, recovery_ms) in [(TIGHT_LIMIT, 2500), (MAX_IN_FLIGHT, TIMEOUT_MS - 500)] {
        let mut rig = Rig { max_in_flight, ..Rig::warm() };
        rig.offer(10 * CAPACITY, 1500);
        rig.offer(CAPACITY / 2, recovery_ms);
        let after = rig.offer(CAPACITY / 2, 500);
        assert!(after.refused.is_empty() && p99(&after.served) <= 5, "{max_in_flight}: calls are left over");
    }
}

/// It ends too soon to be told from a cold start, so what it leaves is served for as long as its deadlines allow.
#[test]
fn a_short_steep_overload_does_not_keep_the_client_slow_for_a_whole_timeout() {
    for (max_in_flight, reports_queue) in [(TIGHT_LIMIT, false), (MAX_IN_FLIGHT, true)] {
        let mut rig = Rig { max_in_flight, reports_queue, ..Rig::warm() };
        rig.offer(10 * CAPACITY, 1500);
        rig.offer(CAPACITY / 2, 500);
        let meanwhile = rig.offer(CAPACITY / 2, 2500);
        let quick = meanwhile.served.iter().filter(|&&took| took <= 60).count() as u64;
        assert!(quick >= 2450 * CAPACITY / 2 && meanwhile.refused.is_empty(), "{max_in_flight}: {quick}");
        rig.offer(CAPACITY / 2, 1000);
        let after = rig.offer(CAPACITY / 2, 500);
        assert!(after.refused.is_empty() && p99(&after.served) <= 5, "{max_in_flight}");
    }
}

#[test]
fn a_stall_near_the_peak_refuses_nothing_and_is_worked_off_in_order() {
    for stall_ms in [80, 400, 1500] {
        let mut rig = Rig::warm();
        rig.capacity = 0;
        rig.offer(CAPACITY - 1, stall_ms);
        rig.capacity = CAPACITY;
        let after = rig.offer(CAPACITY - 1, 12 * stall_ms);
        assert!(after.refused.is_empty(), "{stall_ms}");
        assert!(after.served.last().is_some_and(|&slowest| slowest <= stall_ms + 250), "{stall_ms}");
    }
}

#[test]
fn a_cold_start_refuses_nothing() {
    let mut rig = Rig::warm();
    rig.capacity = 1;
    assert!(rig.offer(CAPACITY / 2, 2000).refused.is_empty());
    rig.capacity = CAPACITY;
    assert!(rig.offer(CAPACITY / 2, 6000).refused.is_empty());
    assert!(rig.router.in_flight() <= 2 * CAPACITY as usize);
}

#[test]
fn a_network_that_becomes_slower_is_not_taken_for_an_overload() {
    for network_ms in [20, 30, 60, 100, 500, 1400, 3000] {
        let mut rig = Rig::warm();
        rig.network_ms = network_ms;
        let record = rig.offer(CAPACITY / 2, 12_000);
        assert!(record.refused.is_empty() && record.timed_out == 0, "{network_ms}");
        assert!(p99(&rig.offer(CAPACITY / 2, 1000).served) <= network_ms + 5, "{network_ms}");
    }
}

#[test]
fn a_loader_with_a_fixed_number_under_way_is_served_in_order_and_at_capacity() {
    const UNDER_WAY: u64 = 10_000;
    let mut rig = Rig::warm();
    let record = rig.run(8000, |unfinished| UNDER_WAY - unfinished);
    assert!(record.refused.is_empty() && record.served.len() as u64 >= 95 * CAPACITY * 8000 / 100);
    assert!(record.served.last().is_some_and(|&slowest| slowest <= 12 * UNDER_WAY / CAPACITY / 10));
}

/// Rule 5 in the client: requests for a dead range must not hold the others back.
#[test]
fn requests_that_get_no_answer_hold_no_others_back() {
    let mut rig = Rig::warm_with(false);
    rig.capacity = 0;
    assert_eq!(rig.offer(2000, 1).sent, 2000);
}

/// Their answers all come too late, which says nothing about those of a caller with more time.
#[test]
fn hasty_callers_on_a_slow_network_get_no_other_call_refused() {
    let mut rig = Rig { network_ms: 3000, ..Rig::warm() };
    for _ in 0..1200 {
        let now_ms = rig.now_ms;
        rig.submit("k", 100, HASTY);
        let record = rig.offer(2, 10);
        assert!(record.refused.is_empty() && record.timed_out == 0, "at {now_ms} ms");
    }
}

/// The answers that the stall has delayed come after their deadlines, as they would in an overload.
#[test]
fn a_stall_that_outlasts_the_timeout_refuses_nothing_once_it_is_over() {
    let mut rig = Rig { capacity: 0, ..Rig::warm() };
    rig.offer(1, TIMEOUT_MS + 1000);
    rig.capacity = 4 * CAPACITY;
    assert!(rig.offer(1, 600).refused.is_empty() && rig.offer(10_000, 1).refused.is_empty());
    let after = rig.offer(1, 2000);
    assert!(after.refused.is_empty() && after.timed_out == 0);
}

/// A scanner has one request in flight, so its excess never reaches a machine, and no machine could refuse it.
#[test]
fn a_scanner_that_is_given_twice_what_it_can_send_refuses_the_excess_early() {
    overload_a_scanner(ONSET_MS, 60, 499);
}

#[test]
#[should_panic(expected = "refusals are slow")]
fn known_494_a_scanner_refuses_early_after_three_seconds() {
    overload_a_scanner(3000, 50, 500);
}

fn overload_a_scanner(onset_ms: u64, refusal_ms: u64, least_served: usize) {
    let mut rig = Rig { max_in_flight: 1, network_ms: 19, ..Rig::warm() };
    let mut offer = |span_ms: u64| rig.run_timed(span_ms, |now_ms, _| u64::from(now_ms % 10 == 0));
    let (onset, steady) = (offer(onset_ms), offer(10_000 - onset_ms));
    let served = [onset.served, steady.served].concat();
    assert!(onset.refused.len() + steady.refused.len() >= 490);
    assert!(
        steady.refused.iter().all(|&took| took <= refusal_ms),
        "refusals are slow: {:?}",
        steady.refused.last()
    );
    assert!(served.len() >= least_served && served.iter().all(|&took| took <= 250), "{served:?}");
}

#[test]
fn an_operation_expires_on_time_behind_one_that_has_longer() {
    let mut rig = Rig { max_in_flight: 1, capacity: 0, ..Rig::warm() };
    rig.submit("k", TIMEOUT_MS, HASTY);
    for timeout_ms in [900, 100, 300] {
        rig.submit("k", timeout_ms, rig.now_ms);
    }
    assert_eq!(rig.offer(0, 1000).refused, [100, 300, 900]);
}

#[test]
fn a_request_says_how_much_time_it_has_left() {
    let (mut router, mut effects) = (Router::new(1, &["m:1".into()]), Vec::new());
    router.submit(at(0), Op::Get { key: "k".into() }, at(1050), ());
    router.poll(at(0), &mut effects);
    let Some(Effect::Connect(connection, _)) = effects.pop() else { panic!("it must dial first") };
    router.handle_connected(at(50), connection);
    router.poll(at(50), &mut effects);
    let Some(Effect::Send(_, request)) = effects.pop() else { panic!("it must send once it is connected") };
    assert_eq!(request.time_left, Some(Duration::from_millis(900)));
}

/// The calls come all at once, and take a second to serve. A stall in the middle says nothing about that pace.
#[test]
fn a_burst_that_meets_a_stall_is_served_if_there_is_still_time() {
    let mut rig = Rig { max_in_flight: 2, capacity: 1, ..Rig::warm() };
    rig.offer(0, 10);
    let mut served = rig.offer(1000, 1).served.len() + rig.offer(0, 300).served.len();
    rig.capacity = 0;
    served += rig.offer(0, 2700).served.len();
    rig.capacity = 1;
    assert_eq!(served + rig.offer(0, 1000).served.len(), 1000);
}

/// Between the bursts the connection is always busy with a trickle, so its pace is that of the trickle (bug 89).
#[test]
fn bursts_are_not_refused_for_good_after_an_overload() {
    let mut rig = Rig { capacity: 1, ..Rig::warm() };
    rig.offer(10, 20_000);
    rig.capacity = 10 * CAPACITY;
    for round in 0..15 {
        let records = [rig.offer(10_000, 1), rig.offer(1, 4000)];
        let refused: usize = records.iter().map(|record| record.refused.len()).sum();
        assert!(round < 3 || refused == 0, "round {round}: {refused}");
    }
}

/// The link takes over half of these callers' time, so any limit that outlasts the overload keeps shrinking (bug 89).
#[test]
fn nor_are_those_of_hasty_callers_on_a_slow_link() {
    let mut rig = Rig { timeout_ms: 100, network_ms: 60, capacity: 1, ..Rig::warm() };
    rig.offer(2, 5000);
    rig.capacity = CAPACITY;
    for round in 0..100 {
        let records = [rig.offer(100, 1), rig.offer(0, 200)];
        let served: usize = records.iter().map(|record| record.served.len()).sum();
        assert!(round < 50 || served == 100, "round {round}: {served}");
    }
}

/// The queue takes 2.25 s, which is over half the time of one call, and under half that of all the others (bug 89).
#[test]
fn a_hasty_call_in_a_long_queue_gets_no_other_call_refused() {
    let mut rig = Rig { capacity: 4, reports_queue: true, ..Rig::warm() };
    rig.run(5000, |unfinished| 9000 - unfinished);
    rig.submit("k", 3000, HASTY);
    let record = rig.run(20_000, |unfinished| 9000_u64.saturating_sub(unfinished));
    assert_eq!((record.refused.len(), record.timed_out), (0, 0));
}

/// The queue takes 3 s of the 5 s (bug 89).
#[test]
fn a_caller_that_waits_for_its_answers_is_only_slowed_down() {
    let mut rig = Rig { capacity: 4, reports_queue: true, ..Rig::warm() };
    let refused = rig.run(8000, |unfinished| (12_000 - unfinished).min(50)).refused.len();
    assert!(refused == 0, "the caller was refused: {refused}");
}

/// The machine's queue is long only just after the stall, and no answer misses its deadline (bugs 60 and 89).
#[test]
fn a_stall_behind_a_slow_link_is_not_held_against_it_for_good() {
    let mut rig = Rig { capacity: 2, network_ms: 3000, reports_queue: true, ..Rig::warm() };
    rig.offer(1, 5000);
    rig.capacity = 0;
    rig.offer(1, 1500);
    rig.capacity = 1;
    rig.offer(1, 3500);
    rig.capacity = CAPACITY;
    rig.offer(1, 30_000);
    let after = rig.offer(1, 10_000);
    assert_eq!((after.refused.len(), after.timed_out), (0, 0));
}

/// The limit must end although no answer comes while the client is idle (bug 89).
#[test]
fn a_burst_is_served_a_minute_after_an_overload() {
    let mut rig = Rig::after_overload(TIMEOUT_MS, true, 20_000);
    rig.offer(0, 60_000);
    let served = rig.serve_burst(10_000);
    assert!(served == 10_000, "the burst was not served: {served}");
}

/// If each burst renewed the limit, the link would keep the measured pace below the machine's (bug 89).
#[test]
fn bursts_on_a_slow_link_are_served_again_after_an_overload() {
    let mut rig = Rig { network_ms: 2750, ..Rig::after_overload(TIMEOUT_MS, false, 12_300) };
    let served = (0..30).map(|_| rig.serve_burst(4000)).fold(0, |_, latest| latest);
    assert!(served == 4000, "the burst was not served: {served}");
}

/// By the pace of the overload, the first answer to each burst would make the rest look clogged (bug 89).
#[test]
fn bursts_on_a_slow_link_are_not_taken_for_a_clog() {
    let mut rig = Rig { network_ms: 1100, ..Rig::after_overload(2000, true, 7000) };
    let served = (0..30).map(|_| rig.serve_burst(4000)).fold(0, |_, latest| latest);
    assert!(served == 4000, "the burst was not served: {served}");
}

/// Nor is anything left of the limit once the link is fast again (bug 89).
#[test]
fn what_a_slow_link_has_kept_of_the_limit_ends_with_it() {
    for (timeout_ms, reports_queue, span_ms) in [(TIMEOUT_MS, false, 12_300), (2000, true, 7000)] {
        let mut rig = Rig {
            network_ms: timeout_ms * 55 / 100,
            ..Rig::after_overload(timeout_ms, reports_queue, span_ms)
        };
        (0..12).for_each(|_| _ = rig.serve_burst(4000));
        rig.network_ms = 1;
        let served: Vec<_> = (0..5).map(|_| rig.serve_burst(4000)).collect();
        assert_eq!(served[2..], [4000; 3], "{timeout_ms}: {served:?}");
    }
}

/// The link takes over half the timeout, which must not keep the window small (bug 89).
#[test]
fn a_steady_load_on_a_slow_link_is_served_again_after_an_overload() {
    let mut rig = Rig { network_ms: 110, ..Rig::after_overload(200, true, 7000) };
    rig.offer(2, 60_000);
    let refused = rig.offer(2, 4000).refused.len();
    assert!(refused == 0, "the load is still refused: {refused}");
}

/// The stalled range's requests must not keep up the limit that the overload began.
#[test]
fn a_healthy_range_is_served_beside_a_stalled_one_after_an_overload() {
    let (mut rig, mut refused) = (Rig::after_overload(3000, false, 12_300), 0);
    for ms in 0..60_000 {
        rig.submit(STALLED_KEY, rig.timeout_ms, HASTY);
        let record = rig.offer(u64::from(ms % 3000 == 7), 1);
        refused += if ms >= 30_000 { record.refused.len() } else { 0 };
    }
    assert!(refused == 0, "the healthy range is refused: {refused}");
}

/// The machine is as slow as before, so the pause must not open the window (bug 89).
#[test]
fn the_excess_of_a_burst_is_refused_unsent_after_a_pause_in_an_overload() {
    let mut rig = Rig { capacity: 1, reports_queue: true, ..Rig::warm() };
    rig.offer(4, 15_000);
    rig.offer(0, 10_000);
    let records = [rig.offer(15_000, 1), rig.offer(0, 10_000)];
    let served: usize = records.iter().map(|record| record.served.len()).sum();
    let timed_out: usize = records.iter().map(|record| record.timed_out).sum();
    assert!(served >= 1500, "only {served} were served");
    assert!(timed_out == 0, "the excess was not refused: {timed_out} timed out, and {served} were served");
}
