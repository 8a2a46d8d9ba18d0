//! How many operations a client may have in flight: as many as keep a short queue at the machines, and no more.
//!
//! The client measures the queue itself, so it makes no difference whether requests wait in a machine, in a kernel
//! or in the network. As in CoDel, the measure is the *least* delay of a period. A slow disk, a cold page or a dead
//! range delays some of a machine's answers, but only a standing queue delays them all. Slow disks are the exception:
//! they delay every write, however few are sent. No client can tell that from a queue that other clients keep full, so
//! the machine says how long a write waited for the disks, and that part does not count.
//!
//! The window starts small, so that a sudden flood cannot fill the machines before its first late answer is back.
//! Without a queue it doubles whenever it is in use, and also when it is full of requests that get no answer at all.
//! So a failover or a dead range does not hold up other keys. The window never refuses anything. What does not fit
//! waits in the [`Backlog`](super::Backlog).

use std::collections::BTreeMap;
use std::time::Duration;

use super::connections::Peer;
use crate::Time;

/// The queueing delay that is tolerated. A queue of this length keeps the machines' batches full.
const TARGET: Duration = Duration::from_millis(25);
/// No cut leaves fewer than this many operations for each machine in use. With fewer, packets would carry one or
/// two requests each, and the cluster would serve less without answering any sooner.
const FLOOR_PER_MACHINE: usize = 32;
/// The floor rises no higher than this, because most of a large cluster's machines get only a stray request.
const MAX_FLOOR: usize = 512;
/// A cut keeps at most this share of the window. Gentler cuts let clients' shares drift far apart.
const KEPT_BY_CUT: f64 = 0.7;
/// Near the target, a period adds this many times the square root of the window.
const GROWTH: usize = 8;
/// The window of a new client. It does not grow beyond this while less than a quarter of it is used.
const FIRST_WINDOW: usize = 256;
/// A period lasts about one round trip, so that it shows the effect of the adjustment before it, but at most this.
const MAX_PERIOD: Duration = Duration::from_millis(250);
/// A period goes on until it has this many answers. The least of a few delays is higher than the least of many, so
/// a client with a small window would otherwise see a longer queue than the others do, and shrink further.
const MIN_ANSWERS: u32 = 256;
/// A delay that cuts have failed to shorten for this long is not a queue of this client's making. It then
/// becomes part of the base, until a quicker answer shows otherwise.
const REBASE_AFTER: Duration = Duration::from_millis(750);
/// The cluster counts as congested for this long after a cut.
const CONGESTION_LINGERS: Duration = Duration::from_millis(500);

/// What a client's window allows at present.
#[derive(Clone, Copy, Debug)]
pub struct Limit {
    /// How many operations may be in flight.
    pub operations: usize,
    /// Requests are queueing in the cluster, so the window had to be cut a moment ago.
    pub is_congested: bool,
}

impl Limit {
    /// The limit of a client that has no window.
    pub const NONE: Limit = Limit { operations: usize::MAX, is_congested: false };
}

/// A client's limit on operations in flight. See the [module](self).
pub struct Window {
    limit: usize,
    machines: BTreeMap<Peer, Latencies>,
    period: Period,
    /// When to double the window, unless an answer comes first. It is set only while the window is nearly full.
    widen_at: Time,
    /// When the last answer arrived.
    answered_at: Time,
    /// When the limit was first cut, if the delay has been above the target ever since.
    first_cut: Option<Time>,
    congested_until: Time,
}

/// What one machine's successful answers have shown, leaving out their waits for a commit.
struct Latencies {
    /// Its latency with no queue, which is the least that was seen.
    base: Duration,
    /// The least of this period.
    least: Duration,
    /// How many there were in this period.
    answers: u32,
}

/// The answers of all machines since the limit was last adjusted.
struct Period {
    began: Time,
    length: Duration,
    answers: u32,
    total_latency: Duration,
    /// Some machine has refused a request as overloaded.
    has_refusal: bool,
}

impl Window {
    pub fn new() -> Window {
        Window {
            limit: FIRST_WINDOW,
            machines: BTreeMap::new(),
            period: Period::new(Time::ZERO, TARGET),
            widen_at: Time::NEVER,
            answered_at: Time::ZERO,
            first_cut: None,
            congested_until: Time::ZERO,
        }
    }

    pub fn limit(&self) -> Limit {
        Limit { operations: self.limit, is_congested: self.period.began < self.congested_until }
    }

    /// Notes that `peer` served a request `latency` after it was sent. Refusals do not count, since they skip the queue.
    pub fn handle_served(
        &mut self,
        now: Time,
        peer: Peer,
        latency: Duration,
        commit_wait: Duration,
        in_flight: usize,
    ) {
        let delay = latency.saturating_sub(commit_wait);
        let new = Latencies { base: delay, least: delay, answers: 0 };
        let machine = self.machines.entry(peer).or_insert(new);
        machine.least = if machine.answers == 0 { delay } else { machine.least.min(delay) };
        machine.base = machine.base.min(delay);
        machine.answers += 1;
        self.period.answers += 1;
        self.period.total_latency += latency;
        let elapsed = now - self.period.began;
        if elapsed >= MAX_PERIOD || (elapsed >= self.period.length && self.period.answers >= MIN_ANSWERS) {
            self.adjust(now, in_flight);
        }
        (self.answered_at, self.widen_at) = (now, Time::NEVER);
    }

    /// Notes that a machine refused a request as overloaded.
    pub fn handle_overloaded(&mut self) {
        self.period.has_refusal = true;
    }

    /// Doubles a window that has been full for two round trips with nothing served, since it is then held by a stall
    /// and not by a queue. Returns when to call it again.
    pub fn poll(&mut self, now: Time, in_flight: usize) -> Time {
        let is_nearly_full = |limit: usize| in_flight > limit - limit / 4;
        if now >= self.widen_at && is_nearly_full(self.limit) {
            (self.limit, self.widen_at) = (self.limit.saturating_mul(2), Time::NEVER);
        }
        self.widen_at = if is_nearly_full(self.limit) {
            self.widen_at.min(now + 2 * self.period.length)
        } else {
            Time::NEVER
        };
        self.widen_at
    }

    /// Ends the period, and sets the limit from what it showed.
    fn adjust(&mut self, now: Time, in_flight: usize) {
        let Period { began, length, answers, total_latency, has_refusal } = self.period;
        let (elapsed, latency, delay) = (now - began, total_latency / answers, self.queueing_delay());
        // A machine's queue can be full before it is as long as the target. With no queue, a refusal has another
        // cause, such as one group's disks, and is no reason to hold back other requests.
        let has_overflowed = has_refusal && delay > TARGET / 4;
        if delay <= TARGET && !has_overflowed {
            self.limit = self.raised_limit(delay, in_flight);
            self.first_cut = None;
        } else if self.first_cut.take_if(|at| now >= *at + latency + REBASE_AFTER).is_some() {
            // The network has become slower, or other clients keep the queue whatever this one does.
            let answering = self.machines.values_mut().filter(|machine| machine.answers > 0);
            answering.for_each(|machine| machine.base = machine.least);
        } else if now - self.answered_at >= 2 * length {
            // The machines stalled or the client was idle, so this period does not tell how fast they can answer.
        } else {
            self.first_cut.get_or_insert(now);
            // By Little's law this many were in flight on average. The limit may be far above what is in use.
            let used = total_latency.div_duration_f64(elapsed);
            let kept = (1.0 - delay.saturating_sub(TARGET).div_duration_f64(latency)).min(KEPT_BY_CUT);
            let in_use = self.machines.values().filter(|machine| machine.answers > 0).count();
            let floor = (FLOOR_PER_MACHINE * if has_overflowed { 1 } else { in_use }).min(MAX_FLOOR);
            self.limit = (((self.limit as f64).min(1.5 * used) * kept) as usize).max(floor);
            self.congested_until = now + CONGESTION_LINGERS;
        }
        self.machines.values_mut().for_each(|machine| machine.answers = 0);
        self.period = Period::new(now, latency.clamp(TARGET, MAX_PERIOD));
    }

    /// The limit after a period in which the queue was short enough.
    fn raised_limit(&self, delay: Duration, in_flight: usize) -> usize {
        // Near the target, small windows grow faster in proportion, so clients tend toward equal shares.
        let growth = if delay <= TARGET / 4 { self.limit } else { GROWTH * self.limit.isqrt() };
        // A window that grew while it was unused would let a whole deferred backlog out at once.
        self.limit.saturating_add(growth).min(self.limit.max(FIRST_WINDOW).max(4 * in_flight))
    }

    /// The delay of each machine's standing queue, averaged over the answers of this period. So one slow machine
    /// that gets a small share of the requests does not hold back those for the others.
    fn queueing_delay(&self) -> Duration {
        let delays = self.machines.values().map(|m| m.least.saturating_sub(m.base) * m.answers);
        delays.sum::<Duration>() / self.period.answers
    }
}

impl Period {
    fn new(began: Time, length: Duration) -> Period {
        Period { began, length, answers: 0, total_latency: Duration::ZERO, has_refusal: false }
    }
}
