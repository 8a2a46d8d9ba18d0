//! The operations that wait in a client because it has as many in flight as it may, and which of them are refused.
//!
//! An overload is refused here, unsent, where a refusal costs the cluster nothing and is certain to have changed
//! nothing. But for its first seconds an overload looks just like a cold start, in which nothing may be refused.
//! So a backlog has three modes:
//!
//! | Mode | Begins when | Sends | An operation that has waited for [`STALE`] |
//! |---|---|---|---|
//! | In order | Nothing has gone stale for [`CALM`] | The oldest | Keeps its place |
//! | Deferring | The backlog is [growing](super::trend) | The newest | Waits for the mode to end |
//! | Shedding | It still grows when the oldest has used half its time | The newest | Is refused |
//!
//! Deferring (a form of adaptive LIFO) keeps what is served quick while it is not yet known whether the rest can be
//! served at all. A failover or a stall brings no answers, so it leaves the mode as it is. A caller that waits for
//! one answer before it asks again has a backlog that does not grow, and is served in order.

use std::collections::VecDeque;
use std::time::Duration;

use super::trend::Trend;
use crate::Time;

/// What the caller of a refused operation is told.
pub const BACKLOG_REFUSAL: &str =
    "the cluster answers more slowly than this client is asking, so this was not sent";

/// In an overload, an operation that has waited this long is no longer sent.
const STALE: Duration = Duration::from_millis(50);
/// An overload is over when no operation has gone stale for this long.
const CALM: Duration = Duration::from_millis(500);
/// A backlog that grows again this soon after shedding has ended is shed at once.
const RELAPSE: Duration = Duration::from_secs(2);
/// A backlog that has emptied keeps the memory for this many operations.
const KEPT_CAPACITY: usize = 1024;

/// A queue of operations of type `T` that are waiting to be sent. See the [module](self).
///
/// It holds what arrives within one timeout at most, and its owner counts what is in flight.
pub struct Backlog<T> {
    /// In the order of their arrival.
    waiting: VecDeque<Waiting<T>>,
    mode: Mode,
    trend: Trend,
    /// When to look whether the overload is over.
    calm_at: Time,
    /// Until this time, growth means that the last overload is not over after all.
    relapse_until: Time,
    /// The limit was reached, and less than a quarter of it has been freed since.
    is_paused: bool,
    /// The latest deadline of all that have arrived.
    latest_deadline: Time,
    /// No operation that expires sooner than one ahead of it does so before this time.
    sweep_at: Time,
}

/// What to do with an operation that leaves the backlog.
#[derive(Debug, PartialEq, Eq)]
pub enum Turn<T> {
    Send(T),
    Refuse(T),
}

struct Waiting<T> {
    arrived: Time,
    deadline: Time,
    operation: T,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    InOrder,
    Deferring,
    Shedding,
}

impl<T> Default for Backlog<T> {
    fn default() -> Backlog<T> {
        Backlog {
            waiting: VecDeque::new(),
            mode: Mode::InOrder,
            trend: Trend::default(),
            calm_at: Time::ZERO,
            relapse_until: Time::ZERO,
            is_paused: false,
            latest_deadline: Time::ZERO,
            sweep_at: Time::NEVER,
        }
    }
}

impl<T> Backlog<T> {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether a new operation has to be pushed here. Otherwise it may be sent at once.
    pub fn must_wait(&self, in_flight: usize, limit: usize) -> bool {
        in_flight >= limit || !self.waiting.is_empty()
    }

    /// Adds an operation. Call [`Backlog::next`] afterwards, whenever one ends, and at [`Backlog::wake_at`].
    pub fn push(&mut self, arrived: Time, deadline: Time, operation: T) {
        if deadline < self.latest_deadline {
            self.sweep_at = self.sweep_at.min(deadline);
        }
        self.latest_deadline = self.latest_deadline.max(deadline);
        self.waiting.push_back(Waiting { arrived, deadline, operation });
    }

    /// Takes an operation whose turn has come. Call it until it gives none, which it does only while something is in
    /// flight or nothing waits.
    pub fn next(&mut self, now: Time, in_flight: usize, limit: usize) -> Option<Turn<T>> {
        if self.waiting.is_empty() {
            return None;
        }
        self.check_for_calm(now);
        if now >= self.sweep_at {
            self.sweep(now);
        }
        let turn = if now >= self.refuse_at(&self.waiting[0]) {
            self.calm_at = now + CALM;
            Turn::Refuse(self.waiting.pop_front()?.operation)
        } else {
            Turn::Send(self.take_to_send(now, in_flight, limit)?.operation)
        };
        if self.waiting.is_empty() {
            // The mode stays, since it may be what keeps the backlog short.
            self.waiting.shrink_to(KEPT_CAPACITY);
            (self.trend, self.is_paused) = (Trend::default(), false);
            (self.latest_deadline, self.sweep_at) = (Time::ZERO, Time::NEVER);
        }
        Some(turn)
    }

    /// When an operation will have to be refused, unless it is sent first.
    pub fn wake_at(&self) -> Time {
        self.waiting.front().map_or(Time::NEVER, |oldest| self.refuse_at(oldest).min(self.sweep_at))
    }

    /// Notes that a request was served, which shows that the cluster is not merely stalled.
    pub fn handle_served(&mut self, now: Time, in_flight: usize) {
        let (Some(oldest), Some(newest)) = (self.waiting.front(), self.waiting.back()) else { return };
        if !self.trend.handle_served(now, self.waiting.len() + in_flight) {
            return;
        }
        let has_lasted = oldest.share_of_time_used(now) >= 0.5;
        let is_overload = self.trend.is_growing() && (has_lasted || now < self.relapse_until);
        // A short, steep overload ends before it is shed, and leaves more behind than can be served in time.
        let is_hopeless = has_lasted
            && self.mode == Mode::InOrder
            && self.trend.would_serve(newest.deadline - now).is_some_and(|served| served < self.len());
        if is_overload || is_hopeless {
            (self.mode, self.calm_at) = (Mode::Shedding, now + CALM);
        } else if self.trend.is_growing() && self.mode == Mode::InOrder {
            (self.mode, self.calm_at) = (Mode::Deferring, now + CALM);
        }
    }

    fn take_to_send(&mut self, now: Time, in_flight: usize, limit: usize) -> Option<Waiting<T>> {
        // If each answer released one operation, a batch of answers from one machine would come back as single
        // requests to many. Waiting for a quarter of the limit keeps the batches whole.
        self.is_paused = in_flight >= limit || (self.is_paused && in_flight > limit - limit / 4);
        match self.mode {
            _ if self.is_paused => None,
            Mode::InOrder => self.waiting.pop_front(),
            // A client that would otherwise be idle has capacity to spare for a stale operation.
            _ if now >= self.waiting.back()?.arrived + STALE && in_flight > 0 => None,
            Mode::Deferring | Mode::Shedding => self.waiting.pop_back(),
        }
    }

    /// Returns to serving in order, if the overload is over.
    fn check_for_calm(&mut self, now: Time) {
        match self.mode {
            _ if now < self.calm_at => {}
            Mode::InOrder => {}
            Mode::Shedding => (self.mode, self.relapse_until) = (Mode::InOrder, self.calm_at + RELAPSE),
            Mode::Deferring => {
                let stale = self.waiting.partition_point(|waiting| waiting.arrived + STALE <= now);
                let is_calm = stale == 0 || now >= self.waiting[stale - 1].arrived + STALE + CALM;
                if is_calm {
                    self.mode = Mode::InOrder;
                }
                self.calm_at = now + STALE;
            }
        }
    }

    fn refuse_at(&self, waiting: &Waiting<T>) -> Time {
        match self.mode {
            Mode::Shedding => waiting.deadline.min(waiting.arrived + STALE),
            Mode::InOrder | Mode::Deferring => waiting.deadline,
        }
    }

    /// Moves the operations that have expired to the front. Only callers with different timeouts make this necessary.
    fn sweep(&mut self, now: Time) {
        self.waiting.make_contiguous().sort_by_key(|waiting| now < waiting.deadline);
        let (mut latest, mut sweep_at) = (now, Time::NEVER);
        for Waiting { deadline, .. } in self.waiting.iter().filter(|waiting| now < waiting.deadline) {
            sweep_at = if *deadline < latest { sweep_at.min(*deadline) } else { sweep_at };
            latest = latest.max(*deadline);
        }
        (self.latest_deadline, self.sweep_at) = (latest, sweep_at);
    }
}

impl<T> Waiting<T> {
    fn share_of_time_used(&self, now: Time) -> f64 {
        (now - self.arrived).div_duration_f64(self.deadline - self.arrived)
    }
}
