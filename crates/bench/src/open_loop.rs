//! One thread's share of the load: each request goes out when it is due, and is timed from then.
//!
//! What a client has no room for waits in [`Queues`], as it does in the Rust client. They are kept here and not in its router,
//! since a waiting operation is then only a place on its depot's time line, and an overload leaves millions.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::thread;
use std::time::{Duration, Instant};

use rightlink_protocol::Time;
use rightlink_protocol::client::{Flow, Queues, Room, Turn};
use rightlink_tree::{GroupId, Point};
use rightlink_wire::Op;
use slab::Slab;

use crate::driver::{Cause, Completion, Driver, Failed, Ticket};
use crate::tally::{Sample, Tally, keep_example};
use crate::workload::{CLOCK_SKEW, Check, Kind, Pending, Progress, Scanner, Task, Workload};

/// After sending this many requests, look for answers before sending more.
const SEND_BATCH: usize = 256;
/// Once nothing more falls due, the queues are looked at this often.
const LAST_TURNS_EVERY: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
pub struct Pace {
    pub start: Instant,
    pub duration: Duration,
    pub timeout: Duration,
    /// How many requests one client may have under way.
    pub depth: usize,
    /// Its own windows limit a client instead, if it has any.
    pub is_pipelined: bool,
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
    agenda: BinaryHeap<Reverse<Appointment>>,
    under_way: Slab<Request>,
    /// The clients for which something has fallen due or ended, while their queues were not idle.
    stirred: Vec<usize>,
    /// How many operations are in the queues.
    waiting: usize,
    turns: Vec<(Turn, Job)>,
    tally: Tally,
    /// A queue's refusal is among the tally's examples already.
    has_refused: bool,
}

/// A due time and a seat as one number, which a heap compares without a branch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Appointment(u128);

impl Appointment {
    fn new(due: Duration, seat: usize) -> Appointment {
        Appointment(due.as_nanos() << u64::BITS | seat as u128)
    }

    fn due(self) -> Duration {
        Duration::from_nanos((self.0 >> u64::BITS) as u64)
    }

    fn seat(self) -> usize {
        self.0 as usize
    }
}

#[derive(Default)]
struct Client {
    under_way: usize,
    queues: Queues<(usize, Pending)>,
    is_stirred: bool,
}

/// An operation that is due.
struct Job {
    seat: usize,
    pending: Pending,
    due: Duration,
    group: Option<GroupId>,
}

struct Request {
    seat: usize,
    due: Duration,
    /// That of its queue, if its client was congested.
    group: Option<GroupId>,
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
            stirred: Vec::new(),
            waiting: 0,
            turns: Vec::new(),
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
            self.give_turns(now);
            let wake = match self.agenda.peek() {
                _ if !self.stirred.is_empty() => now,
                Some(Reverse(next)) => next.due().max(next_send),
                None if self.waiting > 0 => now + LAST_TURNS_EVERY,
                None if self.under_way.is_empty() => return self.tally,
                None => now + self.pace.timeout,
            };
            let looks_until = if self.pace.on_the_beat { now } else { wake };
            self.driver.wait(self.pace.start + looks_until, &mut completions);
            let (next_beat, now) = (wake.min(now + self.pace.grain), self.pace.start.elapsed());
            for completion in completions.drain(..) {
                self.complete(completion, now);
            }
            if self.agenda.is_empty() && self.waiting > 0 {
                (0..self.clients.len()).for_each(|client| self.stir(client));
            }
            self.give_turns(now);
            if self.pace.on_the_beat {
                thread::sleep(next_beat.saturating_sub(self.pace.start.elapsed()));
            }
        }
    }

    fn schedule(&mut self, seat: usize) {
        let due = self.workload.due(&self.seats[seat].scanner);
        self.agenda.extend(due.map(|due| Reverse(Appointment::new(due, seat))));
    }

    /// Returns whether something was due, and nothing is any more.
    fn send_what_is_due(&mut self, now: Duration) -> bool {
        for sent in 0..SEND_BATCH {
            let Some(&Reverse(next)) = self.agenda.peek().filter(|next| next.0.due() <= now) else {
                return sent > 0;
            };
            self.agenda.pop();
            let (due, seat) = (next.due(), next.seat());
            self.tally.lag_micros.record((now - due).as_micros() as u64);
            let Seat { scanner, client } = &mut self.seats[seat];
            let (pending, client) = (self.workload.take(scanner), *client);
            self.schedule(seat);
            let is_congested = !self.clients[client].queues.is_idle() || self.is_congested(client);
            if is_congested {
                self.offer(Job { seat, pending, due, group: self.group_of(seat, pending) }, now);
            } else {
                let task = self.workload.task(&self.seats[seat].scanner, pending);
                self.send(Job { seat, pending, due, group: None }, task, now);
            }
        }
        false
    }

    /// Sends an operation if its group has room, and queues it otherwise.
    fn offer(&mut self, job: Job, now: Duration) {
        let Job { seat, pending, due, group } = job;
        let index = self.seats[seat].client;
        let Client { under_way, queues, .. } = &mut self.clients[index];
        if queues.is_backed_up(group)
            || room(&self.driver, &self.pace, now, index, *under_way, group).places == 0
        {
            queues.push(group, Time::ZERO + due, Time::ZERO + due + self.pace.timeout, (seat, pending));
            self.waiting += 1;
            self.stir(index);
        } else {
            queues.handle_asked(group);
            self.send_if_in_its_group(job, now);
        }
    }

    fn is_congested(&self, client: usize) -> bool {
        let by_windows = self.pace.is_pipelined.then(|| self.driver.is_congested(client)).flatten();
        by_windows.unwrap_or(self.clients[client].under_way >= self.pace.depth)
    }

    /// A scanner has one queue for all its operations.
    fn group_of(&self, seat: usize, pending: Pending) -> Option<GroupId> {
        let Seat { scanner, client } = &self.seats[seat];
        self.pace
            .is_pipelined
            .then(|| self.driver.group_of(*client, &self.workload.likely_key(scanner, pending)))?
    }

    fn stir(&mut self, index: usize) {
        let client = &mut self.clients[index];
        if !client.queues.is_idle() && !std::mem::replace(&mut client.is_stirred, true) {
            self.stirred.push(index);
        }
    }

    /// Sends or refuses the waiting operations whose turn has come.
    fn give_turns(&mut self, now: Duration) {
        let mut turns = std::mem::take(&mut self.turns);
        for index in std::mem::take(&mut self.stirred) {
            let Client { under_way, queues, is_stirred } = &mut self.clients[index];
            *is_stirred = false;
            queues.take_turns(
                Time::ZERO + now,
                |group| room(&self.driver, &self.pace, now, index, *under_way, group),
                |_| 1,
                |turn, group, arrived, (seat, pending)| {
                    turns.push((turn, Job { seat, pending, due: arrived - Time::ZERO, group }))
                },
            );
            if queues.wake_at(Time::ZERO + now) <= Time::ZERO + now {
                self.stir(index);
            }
            self.waiting -= turns.len();
            for (turn, job) in turns.drain(..) {
                match turn {
                    Turn::Send => self.send_if_in_its_group(job, now),
                    Turn::Refuse => self.refuse(job, now),
                }
            }
        }
        self.turns = turns;
    }

    /// Sends an operation for which its group has room. If its key is another group's, because it was guessed wrongly or a route
    /// has changed, it is offered to that one. It would otherwise wait a second time, in the router.
    fn send_if_in_its_group(&mut self, job: Job, now: Duration) {
        let Seat { scanner, client } = self.seats[job.seat];
        let task = self.workload.task(&scanner, job.pending);
        let group = match (&task.op, task.op.point()) {
            _ if !self.pace.is_pipelined => None,
            (Op::Where(_), _) => Some(Flow::PARCELS),
            (_, Some(Point::At(key))) => self.driver.group_of(client, key),
            _ => None,
        };
        if group == job.group {
            return self.send(job, task, now);
        }
        self.clients[client].queues.handle_unserved(job.group);
        self.stir(client);
        self.offer(Job { group, ..job }, now);
    }

    fn send(&mut self, Job { seat, due, group, .. }: Job, task: Task, now: Duration) {
        let client = &self.seats[seat].client;
        let ticket =
            Ticket(self.under_way.insert(Request { seat, due, group, sent: now, check: task.check }));
        self.clients[*client].under_way += 1;
        self.driver.submit(self.pace.start + now, *client, ticket, task.op);
    }

    fn refuse(&mut self, Job { seat, pending, due, .. }: Job, now: Duration) {
        if !std::mem::replace(&mut self.has_refused, true) {
            keep_example(&mut self.tally.error_examples, rightlink_wire::words::SHED);
        }
        self.tally.count_failure(if now - due < self.pace.timeout {
            Cause::Shed
        } else {
            Cause::ExpiredUnsent
        });
        self.tally.refusal_micros.record((now - due).as_micros() as u64);
        let kind = self.workload.kind(&self.seats[seat].scanner, pending);
        self.record(seat, kind, due, now, true);
    }

    fn complete(&mut self, completion: Completion, now: Duration) {
        let request = &mut self.under_way[completion.ticket.0];
        let client = self.seats[request.seat].client;
        let sent = std::mem::replace(&mut request.sent, now);
        if let Some(group) = completion.group.filter(|_| self.pace.times_groups) {
            self.tally.record_group(group, sent, now - sent, completion.result.is_err());
        }
        // The driver times a request from when it was sent, and a thread that is behind reads answers before it runs timers.
        let (mut failed, is_in_time) = (false, now - request.due < self.pace.timeout);
        match completion.result.as_ref().map(|outcome| request.check.judge(self.workload, outcome)) {
            Ok(Ok(Progress::Done)) if is_in_time => {}
            Ok(Ok(Progress::Continue(op))) if is_in_time => {
                self.count_hops(&completion);
                return self.driver.submit(self.pace.start + now, client, completion.ticket, op);
            }
            Ok(Ok(_)) => {
                failed = true;
                self.tally.count_failure(Cause::NoAnswer);
                keep_example(&mut self.tally.error_examples, "an answer came after the timeout");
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
        let Request { seat, due, group, check, .. } = self.under_way.remove(completion.ticket.0);
        self.record(seat, check.kind(), due, now, failed);
        let Client { under_way, queues, .. } = &mut self.clients[client];
        *under_way -= 1;
        if failed {
            queues.handle_unserved(group)
        } else {
            queues.handle_served(Time::ZERO + now, group)
        }
        self.stir(client);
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
            due: due_by,
            ended: now,
            latency: if failed { self.pace.timeout.max(now - due) } else { now - due },
            failed,
        });
    }
}

/// Returns how many more operations for this group a client may send, which has so many `under_way`.
fn room(
    driver: &impl Driver,
    pace: &Pace,
    now: Duration,
    client: usize,
    under_way: usize,
    group: Option<GroupId>,
) -> Room {
    let by_window = pace.is_pipelined.then(|| driver.room(pace.start + now, client, group)).flatten();
    by_window.unwrap_or(Room { places: pace.depth.saturating_sub(under_way), needs: Duration::ZERO })
}
