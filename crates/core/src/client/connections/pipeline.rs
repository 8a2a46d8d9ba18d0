//! The requests that are on their way through one connection, and whether one more would be answered in time.
//!
//! Delay alone is no reason to hold anything back, since a slow link or a slow disk takes any number of requests at once.
//! A machine judges its own queue, and refuses what that would outlast. But it cannot see a queue in the network or in a
//! socket. If such a queue outgrew the timeout, every request would be served too late, and the next ones would keep it so.
//!
//! So once an answer has in fact come after its deadline, the client measures how fast the connection is served. If the
//! queue stays long, it adds only what would be answered in half its time. And if the queue is *clogged* with requests that
//! cannot be answered in time, it closes the connection, which is the only way to take them back.
//!
//! If the machine says that its own queue is long, the delay is no slow link or disk, and the client does not wait for a
//! deadline to be missed. It begins once an answer has taken half its time, and adds what would be answered in a third.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{MODEST_REQUESTS, Time};

/// The pace is measured for this long before it counts. What a stall has left behind is usually worked off sooner.
const MIN_MEASURE: Duration = Duration::from_millis(500);
/// When it has been measured for this long, the past loses half its weight.
const MAX_MEASURE: Duration = Duration::from_secs(2);
/// A queue is clogged if all the requests that it will serve in this time expire within it.
const CLOG: Duration = Duration::from_secs(1);
/// The pace is kept for this long after that, or after the limit was reached, although the queue is short.
const REFILL: Duration = Duration::from_secs(5);
/// Reaching the limit prolongs it only while answers take this long, and a quarter of the timeout.
const SLOW_ANSWER: Duration = Duration::from_secs(1);
/// A pipeline that has emptied keeps the memory for this many requests.
const KEPT_CAPACITY: usize = 1024;

/// See the [module](self).
#[derive(Default)]
pub struct Pipeline {
    /// The requests that were sent after the newest one that has been answered, even if nobody waits for them any more.
    /// Earlier ones have evidently passed every queue that all share, and wait for something of their own.
    ahead: VecDeque<Sent>,
    /// When that newest answer came, and how long it took.
    moved_at: Time,
    pub delay: Duration,
    /// Present from an answer that came too late or was slow in a long queue, until the queue is short again.
    pace: Option<Pace>,
    keeps_pace_until: Time,
}

struct Sent {
    request: u64,
    at: Time,
    deadline: Time,
}

/// How many requests have passed the queue in some span.
#[derive(Default)]
struct Pace {
    requests: usize,
    span: Duration,
    /// The longest that an answer has taken meanwhile. An operation with more time than that has nothing to fear.
    longest_delay: Duration,
    /// When the machine last said that its own queue is long. For a while, twice that time is needed to fear nothing.
    long_queue_at: Option<Time>,
}

impl Pipeline {
    /// Notes a request. Their ids must ascend.
    pub fn handle_sent(&mut self, now: Time, request: u64, deadline: Time) {
        // No answer comes to end the limit of an idle connection.
        self.pace.take_if(|_| self.ahead.is_empty() && now >= self.keeps_pace_until);
        self.ahead.push_back(Sent { request, at: now, deadline });
        // A queue that is short only because requests are being refused would be refilled at once without the limit.
        // But if answers are prompt, the pace is only that of what the limit lets through, and must be allowed to end.
        let time_left = deadline - now;
        if self.delay >= SLOW_ANSWER.max(time_left / 4) && self.is_too_long_for(time_left) {
            self.keeps_pace_until = now + REFILL;
        }
    }

    /// Notes an answer that has passed the machine's queue, which a pong has not. The machine has said whether that is long.
    pub fn handle_answer(&mut self, now: Time, request: u64, is_queue_long: bool) {
        let Some((passed, Sent { at, deadline, .. })) = self.take_up_to(request) else { return };
        let busy_for = now - self.moved_at.max(at);
        (self.moved_at, self.delay) = (now, now - at);
        let is_short = self.ahead.is_empty() || self.delay < (deadline - at) / 4;
        if is_short && now >= self.keeps_pace_until {
            self.pace = None;
        } else if let Some(pace) = &mut self.pace {
            pace.add(passed, busy_for);
            pace.longest_delay = pace.longest_delay.max(self.delay);
        } else if now >= deadline {
            self.pace = Some(Pace { longest_delay: self.delay, ..Pace::default() });
        }
        if is_queue_long && (self.pace.is_some() || self.delay > (deadline - at) / 2) {
            let pace = self.pace.get_or_insert(Pace { longest_delay: self.delay, ..Pace::default() });
            pace.long_queue_at = Some(now);
        }
    }

    /// Notes an answer that waited for a group which could not serve. Its delay says nothing of the queue.
    pub fn handle_unserved(&mut self, now: Time, request: u64) {
        if self.take_up_to(request).is_some() {
            self.moved_at = now;
        }
    }

    /// Removes an answered request and those before it. Returns how many that were, and the last of them.
    fn take_up_to(&mut self, request: u64) -> Option<(usize, Sent)> {
        let passed = self.ahead.iter().take_while(|sent| sent.request <= request).count();
        let last = self.ahead.drain(..passed).next_back()?;
        if self.ahead.is_empty() {
            self.ahead.shrink_to(KEPT_CAPACITY);
        }
        Some((passed, last))
    }

    /// Notes an `OVERLOADED`. A machine gives that answer ahead of its queue, so earlier requests may well be in there still.
    pub fn handle_refusal(&mut self, now: Time, request: u64) {
        match self.ahead.binary_search_by_key(&request, |sent| sent.request) {
            Ok(place @ 1..) => _ = self.ahead.remove(place),
            _ => self.handle_answer(now, request, false),
        }
    }

    /// Forgets the requests of a connection that has closed.
    pub fn break_off(&mut self, now: Time) {
        self.ahead = VecDeque::new();
        self.pace.take_if(|_| now >= self.keeps_pace_until);
    }

    /// Returns the oldest request that no answer has overtaken.
    pub fn head(&self) -> Option<u64> {
        self.ahead.front().map(|sent| sent.request)
    }

    /// Returns when the queue last moved, if `request` is still in it. A request whose turn has not come is not lost.
    pub fn moved_ahead_of(&self, request: u64) -> Option<Time> {
        self.head().filter(|&head| head <= request).map(|_| self.moved_at)
    }

    /// Whether a new request has reason to fear the queue, and would need too much of its time.
    pub fn is_too_long_for(&self, time_left: Duration) -> bool {
        let Some(pace) = &self.pace else { return false };
        let is_queue_long = pace.long_queue_at.is_some_and(|at| self.moved_at < at + REFILL);
        let allowed = if is_queue_long && pace.longest_delay > time_left / 2 {
            time_left / 3
        } else if pace.longest_delay >= time_left {
            time_left / 2
        } else {
            return false;
        };
        self.served_in(allowed).is_some_and(|served| self.ahead.len() >= served)
    }

    /// Returns whether the queue is clogged. If so, the caller must close the connection.
    pub fn check_for_clog(&mut self, now: Time) -> bool {
        let next = self.served_in(CLOG).filter(|&served| served < self.ahead.len());
        let is_clogged =
            next.is_some_and(|next| self.ahead.range(..=next).rev().all(|sent| sent.deadline <= now + CLOG));
        if is_clogged {
            self.keeps_pace_until = now + REFILL;
        }
        is_clogged
    }

    /// Returns how many requests would pass in `span`, if the pace is known.
    fn served_in(&self, span: Duration) -> Option<usize> {
        let pace = self.pace.as_ref().filter(|pace| pace.span >= MIN_MEASURE)?;
        Some(MODEST_REQUESTS.max((pace.requests as f64 * span.div_duration_f64(pace.span)) as usize))
    }
}

impl Pace {
    fn add(&mut self, requests: usize, span: Duration) {
        if self.span >= MAX_MEASURE {
            (self.requests, self.span) = (self.requests / 2, self.span / 2);
        }
        (self.requests, self.span) = (self.requests + requests, self.span + span);
    }
}
