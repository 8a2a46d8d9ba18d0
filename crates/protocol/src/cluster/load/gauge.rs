//! How much this machine carries, and how well it copes.
//!
//! Machines are compared by counting requests, since a count is steady where a thread's busy time is not:
//! the more that arrives, the larger the batches and the less each request costs. But the rate that a machine can bear
//! depends on its cores, its host and its network, and the witness to that is queueing delay. A machine whose work
//! keeps queueing has shown its capacity. It reports by what factor that falls short of a sound machine's, and the planner
//! weighs its work by that *slowness*. Operators see it as `handicap`.
//!
//! Work also queues when all machines share one bottleneck, such as a host's cores. That says nothing about any one of them,
//! so a machine measures its capacity only while few others are congested.

use std::time::Duration;

use rightlink_wire::{FailureKind, Outcome};

use super::Loads;
use crate::message::load::MachineLoad;
use crate::{Limits, MachineId, RequestQueue, Time};

const READING_SPAN: Duration = Duration::from_secs(1);
/// A thread that is busy for more than this share of the time keeps most requests waiting.
const SATURATED: f32 = 0.9;
const AT_EASE: f32 = 0.5;
/// A thread that waits this long for a core, on average, shares its host with more work than there are cores for.
const LONG_CORE_WAIT: Duration = Duration::from_micros(250);
/// A read has queued if its quorum took this much longer than three round trips at their quickest. Between virtual
/// machines, rounds of several times the quickest are usual at any load.
const READ_QUEUEING: Duration = Duration::from_millis(15);
/// Rounds that queue for this long strain a machine, until they no longer queue.
const STRAINED_READ_QUEUEING: Duration = Duration::from_millis(40);
/// The quickest round trip is taken to grow by this factor at each reading, so that a changed network is learnt.
const ROUND_TRIP_DRIFT: f32 = 1.005;
/// Work must queue for this many readings in a row. By then gossip has shown whether it queues everywhere.
const READINGS_AT_CAPACITY: u32 = 3;
/// No more than this share of the other leaders may be congested meanwhile.
const FEW: f32 = 0.25;
/// One measurement raises the slowness by at most this factor, since the queue may have had another cause.
const GREATEST_RISE: f32 = 2.5;
const GREATEST_SLOWNESS: f32 = 8.0;
/// The slowness halves in six minutes of calm readings. Load that returns to a weak machine must leave it again.
const FADE: f32 = 1.002;
/// Operators are told of a refusal for overload for this long.
const OVERLOAD_SHOWS: Duration = Duration::from_secs(30);
/// One thread runs the machine, and keeps only so many others busy.
const USEFUL_CORES: usize = 8;
/// How far a reading raises and lowers the share of steal time. It comes in spells, so a lull says little.
const STEAL_RISE: f32 = 0.4;
const STEAL_FALL: f32 = 0.1;

/// Keeps this machine's [`MachineLoad`] up to date, with one reading a second.
#[derive(Default)]
pub struct LoadMeter {
    pub burden: MachineLoad,
    /// The time of the last reading, and the bytes that the machine then held.
    last_reading: Option<(Time, f32)>,
    core_wait: Duration,
    steal: f32,
    quickest_round: Option<Duration>,
    /// The rounds of reads since the last reading that queued, less those that did not.
    queued_rounds: i32,
    congested_readings: u32,
    /// How long rounds of reads have lately queued.
    read_queueing: Duration,
    strained_until: Time,
    /// The time of the last turn, and for how much longer the queue of requests had lately been long than short.
    queued: (Time, Duration),
    /// Until this time the machine counts as having more requests than it can take.
    backlog_until: Time,
    overload_shows_until: Time,
}

impl LoadMeter {
    /// Notes that the machine holds `bytes`, and takes a reading if one is due.
    pub fn tick(
        &mut self,
        now: Time,
        (bytes, weight): (usize, f32),
        me: MachineId,
        loads: &Loads,
        limits: &Limits,
    ) {
        let bytes = bytes as f32;
        self.burden.bytes = weight * bytes;
        let (at, before) = *self.last_reading.get_or_insert((now, bytes));
        if now - at >= READING_SPAN {
            self.burden.growth = weight * (bytes - before) / (now - at).as_secs_f32();
            self.last_reading = Some((now, bytes));
            self.read_congestion(now, me, loads, limits);
        }
    }

    pub fn handle_cores(&mut self, cores: usize) {
        self.burden.cores = cores.clamp(1, USEFUL_CORES) as f32;
    }

    /// Notes how long the thread has lately waited for a core, each time that it had work.
    pub fn handle_core_wait(&mut self, wait: Duration) {
        self.core_wait = wait;
    }

    /// Notes the share of its computer's processor time that was stolen in about the last second.
    pub fn handle_steal(&mut self, share: f32) {
        self.steal += (share - self.steal) * if share > self.steal { STEAL_RISE } else { STEAL_FALL };
    }

    /// Returns how much of its computer's processor time has lately been stolen.
    pub fn steal_percent(&self) -> u8 {
        (100.0 * self.steal) as u8
    }

    /// Notes how long a batch of reads waited for its quorum. That spans the network and two machines' queues.
    pub fn handle_read_round(&mut self, waited: Duration, now: Time) {
        let quickest = self.quickest_round.map_or(waited, |quickest| quickest.min(waited));
        self.quickest_round = Some(quickest);
        let queued = waited.saturating_sub(3 * quickest);
        self.queued_rounds += if queued > READ_QUEUEING { 1 } else { -1 };
        // One stall is no strain.
        self.read_queueing = (3 * self.read_queueing + queued.min(3 * STRAINED_READ_QUEUEING)) / 4;
        let limit = if now < self.strained_until { READ_QUEUEING } else { STRAINED_READ_QUEUEING };
        if self.read_queueing > limit {
            self.strained_until = now + READING_SPAN;
        }
    }

    /// Takes in the state of the queue of clients' requests, once in each turn.
    pub fn handle_queue(&mut self, queue: RequestQueue, now: Time, limits: &Limits) {
        let (standing, (before, excess)) = (limits.balance_window / 2, self.queued);
        // One stall is no backlog.
        let turn = (now - before).min(standing / 2);
        let excess = if queue.is_long() { excess + turn } else { excess.saturating_sub(turn) };
        self.queued = (now, excess.min(standing));
        if queue.is_full {
            self.overload_shows_until = now + OVERLOAD_SHOWS;
        }
        if queue.is_full || excess > standing {
            self.backlog_until = now + READING_SPAN;
        }
    }

    /// Returns whether the queue has just been full, or has mostly been long. The machine's rate then says what it can serve, and not what it is asked for.
    pub fn has_backlog(&self, now: Time) -> bool {
        now < self.backlog_until
    }

    /// Returns whether the queue is half way to that. This ends as soon as it has been short for a while.
    pub fn is_queueing(&self, now: Time, limits: &Limits) -> bool {
        let (at, excess) = self.queued;
        excess > limits.balance_window / 4 && now - at < limits.balance_window
    }

    /// Returns whether the machine is so near its limit that a move would hold requests up. On shared cores its turns grow long
    /// well before its queue does.
    pub fn is_strained(&self, now: Time) -> bool {
        self.has_backlog(now) || now < self.strained_until
    }

    /// Returns how much longer than usual a round of messages takes because of that.
    pub fn strain(&self, now: Time) -> Duration {
        if self.is_strained(now) { self.read_queueing } else { Duration::ZERO }
    }

    /// Takes in the outcome with which this machine answers a client, whichever machine it came from.
    #[inline]
    pub fn handle_reply(&mut self, outcome: &Outcome, now: Time) {
        if matches!(outcome, Outcome::Failed(failure) if failure.kind == FailureKind::Overloaded) {
            self.overload_shows_until = now + OVERLOAD_SHOWS;
        }
    }

    /// Returns whether any of this machine's clients has lately been refused for overload.
    pub fn has_refused(&self, now: Time) -> bool {
        now < self.overload_shows_until
    }

    /// Notes that a spot is coming or going. Neither its clients' new connections nor a rate in flux show the machine's capacity.
    pub fn note_move(&mut self) {
        self.congested_readings = 0;
    }

    fn read_congestion(&mut self, now: Time, me: MachineId, loads: &Loads, limits: &Limits) {
        let has_queued = std::mem::take(&mut self.queued_rounds) > 0 || self.has_backlog(now);
        let own = &mut self.burden;
        own.is_congested = has_queued || own.busy > SATURATED || self.core_wait > LONG_CORE_WAIT;
        // Batches shrink to fill a thread's time, so one that is always busy may be far from its capacity. It is compared
        // with the other leaders of edges.
        let others = loads.iter().filter(|load| load.has_edges && load.leader != me);
        let others_are_at_ease = others.map(|load| load.burden.busy - AT_EASE).sum::<f32>() <= 0.0;
        let requests_queued = has_queued || (own.busy > SATURATED && others_are_at_ease);
        let is_widespread = loads.congested_share(me) > FEW;
        self.quickest_round =
            self.quickest_round.map(|quickest| quickest.mul_f32(ROUND_TRIP_DRIFT) + Duration::from_micros(1));
        // A machine that is congested with hardly any requests would gain nothing by giving them away.
        let is_overloaded = requests_queued && !is_widespread && own.rate > 2.0 * limits.busy_rate();
        self.congested_readings = if is_overloaded { self.congested_readings + 1 } else { 0 };
        if self.congested_readings >= READINGS_AT_CAPACITY {
            let measured = 3.0 * limits.most_rate() / own.rate;
            own.handicap = measured.min(GREATEST_RISE * own.handicap).clamp(1.0, GREATEST_SLOWNESS);
            self.congested_readings = 0;
        } else if !own.is_congested {
            own.handicap = (own.handicap / FADE).max(1.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::load::tests::load;
    use crate::message::load::Load;

    /// Returns the handicap of a machine with 20,000 requests a second, whose reads took so many milliseconds in each
    /// second, among five others.
    fn handicap_after(round_millis: &[u64], others_are_congested: bool) -> f32 {
        let (mut loads, mut gauge) = (Loads::default(), LoadMeter::default());
        for number in 1..=5 {
            let burden = MachineLoad { is_congested: others_are_congested, ..MachineLoad::default() };
            loads.hear(Load { burden, ..load(number, 0.0, 0.0) });
        }
        gauge.burden.rate = 20_000.0;
        for (second, &millis) in (0..).zip(round_millis) {
            gauge.handle_read_round(Duration::from_millis(millis), Time::ZERO);
            gauge.tick(
                Time::ZERO + READING_SPAN * second,
                (0, 1.0),
                MachineId(9),
                &loads,
                &Limits::default(),
            );
        }
        gauge.burden.handicap
    }

    #[test]
    fn lasting_queues_earn_a_handicap_and_a_long_round_trip_does_not() {
        assert_eq!(handicap_after(&[3, 3, 40, 40, 40], false), GREATEST_RISE);
        assert_eq!(handicap_after(&[3, 40, 40, 3, 40, 40, 3], false), 1.0);
        assert_eq!(handicap_after(&[1, 7, 11, 8, 9, 12], false), 1.0);
        assert_eq!(handicap_after(&[160, 170, 200, 190, 180], false), 1.0);
    }

    #[test]
    fn queues_that_all_machines_have_earn_none() {
        assert_eq!(handicap_after(&[3, 3, 40, 40, 40, 40, 40], true), 1.0);
    }

    #[test]
    fn waiting_for_cores_is_no_overload_while_the_thread_keeps_up() {
        let is_overloaded = |busy| {
            let mut gauge = LoadMeter::default();
            (gauge.burden.busy, gauge.burden.rate) = (busy, 20_000.0);
            gauge.handle_core_wait(4 * LONG_CORE_WAIT);
            (0..READINGS_AT_CAPACITY).for_each(|_| {
                gauge.read_congestion(Time::ZERO, MachineId(9), &Loads::default(), &Limits::default())
            });
            gauge.burden.handicap > 1.0
        };
        assert_eq!([is_overloaded(0.7), is_overloaded(1.0)], [false, true]);
    }

    #[test]
    fn only_a_queue_that_stands_is_a_backlog() {
        let has_backlog = |delays_ms: [u64; 4]| {
            let (mut gauge, mut now) = (LoadMeter::default(), Time::ZERO);
            for delay in delays_ms.map(Duration::from_millis) {
                now = now + Duration::from_millis(100);
                gauge.handle_queue(RequestQueue { delay, is_full: false }, now, &Limits::default());
            }
            gauge.has_backlog(now)
        };
        assert_eq!([[20; 4], [90, 90, 1, 90]].map(has_backlog), [true, false]);
    }

    /// Answers leave in batches, and so do the requests that take their places in the clients' windows.
    #[test]
    fn a_queue_that_is_short_for_a_moment_now_and_then_is_a_backlog() {
        let (mut gauge, mut now) = (LoadMeter::default(), Time::ZERO);
        for delay in [30, 30, 30, 30, 0].repeat(5).into_iter().map(Duration::from_millis) {
            now = now + Duration::from_millis(10);
            gauge.handle_queue(RequestQueue { delay, is_full: false }, now, &Limits::default());
        }
        assert!(gauge.has_backlog(now));
    }

    #[test]
    fn slow_rounds_are_a_strain_until_they_no_longer_queue_and_one_stall_is_none() {
        let is_strained = |round_millis: &[&[u64]]| {
            let (mut gauge, mut now) = (LoadMeter::default(), Time::ZERO);
            for round in round_millis.concat().into_iter().map(Duration::from_millis) {
                now = now + round;
                gauge.handle_read_round(round, now);
            }
            gauge.is_strained(now)
        };
        assert!(
            !is_strained(&[&[1, 900, 1]]) && !is_strained(&[&[1], &[30; 100]]) && !is_strained(&[&[200; 9]])
        );
        assert!(is_strained(&[&[1], &[80; 4], &[30; 100]]));
        assert!(!is_strained(&[&[1], &[80; 4], &[10; 120]]));
    }

    #[test]
    fn a_handicap_fades_once_nothing_queues() {
        assert_eq!(handicap_after(&[&[3, 3, 40, 40, 40][..], &[3; 600]].concat(), false), 1.0);
    }
}
