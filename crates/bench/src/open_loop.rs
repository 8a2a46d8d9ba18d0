//! One thread's share of the load: each request goes out when it is due, and is timed from then.
//!
//! What a client has no room for waits in a [`Backlog`], as it does in the Rust client, and is refused there if
//! the excess lasts. A waiting operation is only a place on its depot's time line, so refusing it costs little.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::thread;
use std::time::{Duration, Instant};

use rightlink_protocol::Time;
use rightlink_protocol::client::{BACKLOG_REFUSAL, Backlog, Turn};
use slab::Slab;

use crate::driver::{Cause, Completion, Driver, Failed, Ticket};
use crate::tally::{Sample, Tally, WINDOW, keep_example};
use crate::workload::{CLOCK_SKEW, Check, Kind, Pending, Progress, Scanner, Workload};

/// After sending this many requests, look for answers before sending more.
const SEND_BATCH: usize = 256;

#[derive(Clone, Copy)]
pub struct Pace {
    pub start: Instant,
    pub duration: Duration,
    pub timeout: Duration,
    /// How many requests one client may have under way.
    pub depth: usize,
    /// A thread sends at most this often, since waking costs more than sending. The wait counts as latency.
    pub grain: Duration,
    /// Look for answers only once a grain too. On one box, a server pays for waking the thread that it
    /// answers, which it would not over a network.
    pub on_the_beat: bool,
    pub reconnect_every: Option<Duration>,
    /// Keep a histogram for each group and second, which a long run on a large cluster has no room for.
    pub times_groups: bool,
}

/// A scanner, and the client of this thread that it sends through.
#[derive(Clone, Copy)]
pub struct Seat {
    pub scanner: Scanner,
    pub client: usize,
}

pub struct OpenLoop<'a, D> {
    workload: &'a Workload,
    driver: D,
    pace: Pace,
    seats: Vec<Seat>,
    /// For each seat, when the first of its current run of failed operations was due.
    failing_since: Vec<Option<Duration>>,
    clients: Vec<Client>,
    /// Seats by their next due time. Each is here until it has no operation left.
    agenda: BinaryHeap<Reverse<(Duration, usize)>>,
    under_way: Slab<Request>,
    tally: Tally,
    /// A backlog's refusal is among the tally's examples already.
    has_refused: bool,
}

#[derive(Default)]
struct Client {
    under_way: usize,
    /// Each operation with its seat.
    backlog: Backlog<(usize, Pending)>,
}

struct Request {
    seat: usize,
    due: Duration,
    /// For a scan, when its latest page was asked for.
    sent: Duration,
    check: Check,
}

impl<'a, D: Driver> OpenLoop<'a, D> {
    pub fn new(workload: &'a Workload, driver: D, seats: Vec<Seat>, pace: Pace) -> OpenLoop<'a, D> {
        let clients = seats.iter().map(|seat| seat.client + 1).max().unwrap_or(0);
        let mut open_loop = OpenLoop {
            workload,
            driver,
            pace,
            failing_since: vec![None; seats.len()],
            seats,
            clients: (0..clients).map(|_| Client::default()).collect(),
            agenda: BinaryHeap::new(),
            under_way: Slab::new(),
            tally: Tally { elapsed: pace.duration, ..Tally::default() },
            has_refused: false,
        };
        (0..open_loop.seats.len()).for_each(|seat| open_loop.schedule(seat));
        open_loop
    }

    pub fn run(mut self) -> Tally {
        let mut completions = Vec::new();
        let mut next_send = Duration::ZERO;
        let mut next_reconnect = self.pace.reconnect_every.unwrap_or(Duration::MAX);
        loop {
            let now = self.pace.start.elapsed();
            if now >= next_reconnect && next_reconnect < self.pace.duration {
                next_reconnect += self.pace.reconnect_every.unwrap_or_default();
                self.driver.disconnect();
            }
            if now >= next_send && self.send_what_is_due(now) {
                next_send = now + self.pace.grain;
            }
            let wake = match self.agenda.peek() {
                Some(&Reverse((due, _))) => due.max(next_send),
                None if self.under_way.is_empty() => return self.tally,
                None => now + self.pace.timeout,
            };
            let looks_until = if self.pace.on_the_beat { now } else { wake };
            self.driver.wait(self.pace.start + looks_until, &mut completions);
            let (next_beat, now) = (wake.min(now + self.pace.grain), self.pace.start.elapsed());
            for completion in completions.drain(..) {
                self.complete(completion, now);
            }
            if self.pace.on_the_beat {
                thread::sleep(next_beat.saturating_sub(self.pace.start.elapsed()));
            }
        }
    }

    fn schedule(&mut self, seat: usize) {
        self.agenda.extend(self.workload.due(&self.seats[seat].scanner).map(|due| Reverse((due, seat))));
    }

    /// Returns whether something was due, and nothing is any more.
    fn send_what_is_due(&mut self, now: Duration) -> bool {
        for sent in 0..SEND_BATCH {
            let Some(&Reverse((due, seat))) = self.agenda.peek().filter(|next| next.0.0 <= now) else {
                return sent > 0;
            };
            self.agenda.pop();
            self.tally.lag_micros.record((now - due).as_micros() as u64);
            let Seat { scanner, client } = &mut self.seats[seat];
            let (pending, client) = (self.workload.take(scanner), *client);
            self.schedule(seat);
            let Client { under_way, backlog } = &mut self.clients[client];
            if backlog.must_wait(*under_way, self.pace.depth) {
                backlog.push(Time::ZERO + due, Time::ZERO + due + self.pace.timeout, (seat, pending));
                self.drain_backlog(client, now);
            } else {
                self.send(seat, pending, now);
            }
        }
        false
    }

    /// Sends or refuses the client's waiting operations whose turn has come.
    fn drain_backlog(&mut self, client: usize, now: Duration) {
        while let Client { under_way, backlog } = &mut self.clients[client]
            && let Some(turn) = backlog.next(Time::ZERO + now, *under_way, self.pace.depth)
        {
            match turn {
                Turn::Send((seat, pending)) => self.send(seat, pending, now),
                Turn::Refuse((seat, pending)) => self.refuse(seat, pending, now),
            }
        }
    }

    fn send(&mut self, seat: usize, pending: Pending, now: Duration) {
        let Seat { scanner, client } = &self.seats[seat];
        let (task, due) = (self.workload.task(scanner, pending), self.workload.due_at(scanner, pending));
        let ticket = Ticket(self.under_way.insert(Request { seat, due, sent: now, check: task.check }));
        self.clients[*client].under_way += 1;
        self.driver.submit(self.pace.start + now, *client, ticket, task.op);
    }

    fn refuse(&mut self, seat: usize, pending: Pending, now: Duration) {
        let scanner = &self.seats[seat].scanner;
        let (kind, due) = (self.workload.kind(scanner, pending), self.workload.due_at(scanner, pending));
        if !std::mem::replace(&mut self.has_refused, true) {
            keep_example(&mut self.tally.error_examples, BACKLOG_REFUSAL);
        }
        self.tally.count_failure(if now - due < self.pace.timeout {
            Cause::Shed
        } else {
            Cause::ExpiredUnsent
        });
        self.tally.refusal_micros.record((now - due).as_micros() as u64);
        self.record(seat, kind, due, now, true);
    }

    fn complete(&mut self, completion: Completion, now: Duration) {
        let request = &mut self.under_way[completion.ticket.0];
        let client = self.seats[request.seat].client;
        let sent = std::mem::replace(&mut request.sent, now);
        if let Some(group) = completion.group.filter(|_| self.pace.times_groups) {
            self.tally.record_group(group, sent, now - sent, completion.result.is_err());
        }
        let mut failed = false;
        match completion.result.as_ref().map(|outcome| request.check.judge(self.workload, outcome)) {
            Ok(Ok(Progress::Done)) => {}
            Ok(Ok(Progress::Continue(op))) if now - request.due < self.pace.timeout => {
                self.count_hops(&completion);
                return self.driver.submit(self.pace.start + now, client, completion.ticket, op);
            }
            Ok(Ok(Progress::Continue(_))) => {
                failed = true;
                self.tally.count_failure(Cause::NoAnswer);
                keep_example(&mut self.tally.error_examples, "a scan ran out of time between two pages");
            }
            Ok(Err(wrong)) => self.tally.record_wrong(&wrong),
            Err(failure) if failure.is_expired() && request.check.may_have_expired(self.workload) => {}
            Err(failure) => {
                failed = true;
                match failure {
                    Failed::Unknown(..) => request.check.leave_in_doubt(self.workload),
                    Failed::Refused(..) => {
                        self.tally.refusal_micros.record((now - request.due).as_micros() as u64)
                    }
                }
                self.tally.count_failure(failure.cause());
                keep_example(&mut self.tally.error_examples, failure);
            }
        }
        self.count_hops(&completion);
        let Request { seat, due, check, .. } = self.under_way.remove(completion.ticket.0);
        self.record(seat, check.kind(), due, now, failed);
        let Client { under_way, backlog } = &mut self.clients[client];
        if !failed {
            backlog.handle_served(Time::ZERO + now, *under_way);
        }
        *under_way -= 1;
        self.drain_backlog(client, now);
    }

    fn count_hops(&mut self, completion: &Completion) {
        if completion.result.is_ok() {
            self.tally.hops.record(completion.hops.into());
        }
        self.tally.root_restarts += u64::from(completion.root_restarts);
    }

    fn record(&mut self, seat: usize, kind: Kind, due: Duration, now: Duration, failed: bool) {
        let stalled_since = self.failing_since[seat].map_or(due, |since| since.min(due));
        self.failing_since[seat] = failed.then_some(stalled_since);
        self.tally.max_stall = self.tally.max_stall.max(now - stalled_since);
        if !failed {
            self.tally.elapsed = self.tally.elapsed.max(now.saturating_sub(CLOCK_SKEW));
        }
        // Slow clocks make the last operations due just after the end. They get no window of their own.
        let due_by = due.min(self.pace.duration.saturating_sub(Duration::from_nanos(1)));
        self.tally.record(&Sample {
            kind,
            at_busiest_depot: self.seats[seat].scanner.is_at_busiest_depot(),
            window: (due_by.as_secs() / WINDOW.as_secs()) as usize,
            ended: now,
            latency: if failed { self.pace.timeout.max(now - due) } else { now - due },
            failed,
        });
    }
}
