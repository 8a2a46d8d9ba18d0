//! The pace at which a machine copies data in the background, however many transfers share it.
//!
//! The rate follows what copying does to clients. In each tick the machine notes the longest wait of a request, or of a sync
//! of the log, on which the writes of other machines' clients depend. Ticks without copying show what is usual, and the rate
//! rises or falls until the other ticks are a little worse than that. Load changes, not least when a machine has failed, so
//! a long copy rests now and then to measure again.
//!
//! What is usual may itself be a backlog, as when the survivors of a failure are at their limit. So copying *gives way* while
//! requests queue for the machine's thread, and takes only the time that they leave. `journal/returns.md` has the measurements.

use std::time::Duration;

use super::request_queue::QUEUE_TARGET;
use crate::Time;

/// Sent and received together. Below this, a missing copy is the greater harm.
const LEAST_BYTES_A_SECOND: f64 = (40 << 20) as f64;
/// The rate of a copy that gives way. It takes about 2% of a thread.
const YIELDING_BYTES_A_SECOND: f64 = (5 << 20) as f64;
/// No transfer waits for longer than this for the sake of others, since its peer would soon give it up.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A busy machine always has a queue. From this length on it is [long](super::request_queue::RequestQueue::is_long), and clients hold requests back.
const BACKLOG: Duration = QUEUE_TARGET.checked_div(2).unwrap();
/// Requests come in bursts, so a backlog is over only when none has been seen for this long.
const CALM: Duration = Duration::from_millis(20);
/// A backlog that outlasts so much giving way is not the copy's doing. It may be a bulk load, which fills any machine for hours.
const LONGEST_YIELDING: Duration = Duration::from_secs(30);
/// The same for a copy that puts a member back to work. At the yielding rate it would not even keep up with the writes, and nothing else
/// ends the backlog of survivors that are over their limit.
const LONGEST_YIELDING_OF_RELIEF: Duration = Duration::from_secs(2);
/// A backlog's age falls so many times as fast while the queue is short, as even that of an overloaded machine often is for a moment.
const RECOVERY: u32 = 2;
/// Waits may be so many times the usual, and this much longer.
const TOLERANCE: (f64, Duration) = (1.6, Duration::from_micros(200));
/// The share by which one tick raises the rate if nobody waits at all.
const GAIN: f64 = 0.25;
/// The rate stays within so many times what is being copied, so that lowering it soon has an effect.
const MOST_UNUSED: f64 = 3.0;
/// Transfers may make up for this much time in which they copied nothing.
const CREDIT: Duration = Duration::from_millis(5);
/// After so many ticks of copying, the transfers rest for two ticks. The first lets the work under way end.
const REST: (u32, Duration) = (30, Duration::from_millis(105));

pub struct Throttle {
    bytes_a_second: f64,
    /// When all that has been copied is paid for, plus [`CREDIT`].
    paid_at: Time,
    /// When the present tick began, what has been copied in it, and its longest wait.
    ticked_at: Time,
    bytes: usize,
    longest_wait: Duration,
    /// A moving average of the longest waits of ticks without copying.
    usual_wait: Option<Duration>,
    ticks_since_rest: u32,
    /// When the latest backlog ends unless it is seen again.
    backlog_until: Time,
    /// For how long the queue has mostly been long, and when it was last seen.
    backlog_age: Duration,
    queue_seen_at: Time,
    /// Until this time, a transfer that goes before the others is under way.
    favours_until: Time,
}

impl Default for Throttle {
    fn default() -> Throttle {
        Throttle {
            bytes_a_second: LEAST_BYTES_A_SECOND,
            paid_at: Time::ZERO,
            ticked_at: Time::ZERO,
            bytes: 0,
            longest_wait: Duration::ZERO,
            usual_wait: None,
            ticks_since_rest: 0,
            backlog_until: Time::ZERO,
            backlog_age: Duration::ZERO,
            queue_seen_at: Time::ZERO,
            favours_until: Time::ZERO,
        }
    }
}

impl Throttle {
    /// Pays for bytes that were just copied, and returns when their transfer may go on. Transfers queue behind one
    /// another, so none starves.
    pub fn spend(&mut self, now: Time, bytes: usize) -> Time {
        self.spend_yielding(now, bytes, LONGEST_YIELDING)
    }

    /// Does the same for a copy whose receiver will take work off this machine.
    pub fn spend_on_relief(&mut self, now: Time, bytes: usize) -> Time {
        self.spend_yielding(now, bytes, LONGEST_YIELDING_OF_RELIEF)
    }

    fn spend_yielding(&mut self, now: Time, bytes: usize, longest: Duration) -> Time {
        let yielded_at = self.paid_at.max(now) + time_for(bytes, YIELDING_BYTES_A_SECOND);
        self.spend_urgently(now, bytes);
        if now < self.backlog_until && self.backlog_age < longest {
            self.paid_at = self.paid_at.max(yielded_at.min(now + LONGEST_PAUSE));
        }
        self.free_at(now)
    }

    /// Does the same for a transfer that would never end if it gave way.
    pub fn spend_urgently(&mut self, now: Time, bytes: usize) -> Time {
        self.bytes += bytes;
        let rate = if now < self.backlog_until { LEAST_BYTES_A_SECOND } else { self.bytes_a_second };
        self.paid_at = self.paid_at.max(now) + time_for(bytes, rate);
        self.free_at(now)
    }

    /// Returns the earliest time at which a transfer may go on. While one that `is_favoured` advances, the others pause after each piece.
    pub fn take_turn(&mut self, now: Time, is_favoured: bool) -> Time {
        if is_favoured {
            self.favours_until = now + LONGEST_PAUSE / 2;
        }
        if is_favoured { now } else { self.favours_until }
    }

    /// Returns when all that has been copied is paid for.
    pub fn free_at(&self, now: Time) -> Time {
        now + (self.paid_at - now).saturating_sub(CREDIT)
    }

    /// Notes how long a client's request or a sync of the log has taken.
    pub fn note_wait(&mut self, wait: Duration) {
        self.longest_wait = self.longest_wait.max(wait);
    }

    /// Notes how long the requests of this turn have waited for the machine's thread.
    pub fn note_queue(&mut self, now: Time, delay: Duration) {
        let elapsed = now - std::mem::replace(&mut self.queue_seen_at, now);
        if delay >= BACKLOG {
            self.backlog_until = now + CALM;
            // One stall is no lasting backlog.
            self.backlog_age =
                (self.backlog_age + elapsed.min(2 * CALM)).min(LONGEST_YIELDING + LONGEST_PAUSE);
        } else {
            self.backlog_age = self.backlog_age.saturating_sub(RECOVERY * elapsed);
        }
    }

    /// Adjusts the rate. `is_storing` says that the disk still has much to write.
    pub fn tick(&mut self, now: Time, is_storing: bool) {
        let elapsed = now - std::mem::replace(&mut self.ticked_at, now);
        let (bytes, wait) = (std::mem::take(&mut self.bytes), std::mem::take(&mut self.longest_wait));
        let usual = self.usual_wait.unwrap_or(wait);
        if bytes == 0 && !is_storing {
            self.ticks_since_rest = 0;
            if !wait.is_zero() {
                // One election must not pass for the usual state of things.
                self.usual_wait = Some((7 * usual + wait.min(4 * usual)) / 8);
            }
            return;
        }
        let strain = wait.div_duration_f64(usual.mul_f64(TOLERANCE.0) + TOLERANCE.1);
        let factor = (1.0 + GAIN * (1.0 - strain)).max(0.5);
        let is_used = self.bytes_a_second * elapsed.as_secs_f64() < MOST_UNUSED * bytes as f64;
        if is_used || factor < 1.0 {
            self.bytes_a_second = (self.bytes_a_second * factor).max(LEAST_BYTES_A_SECOND);
        }
        self.ticks_since_rest += 1;
        if self.ticks_since_rest >= REST.0 && !wait.is_zero() {
            (self.paid_at, self.ticks_since_rest) = (self.paid_at.max(now + REST.1 + CREDIT), 0);
        }
    }
}

fn time_for(bytes: usize, bytes_a_second: f64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_a_second)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(50);

    /// Copies for a minute on a disk of 1,000 MB/s, after an idle spell with waits of 2 ms. `wait_ms` gives a tick's longest
    /// wait from its rate in MB/s. Returns the rate of the last ten seconds.
    fn settled_rate(wait_ms: impl Fn(f64) -> f64) -> f64 {
        let (mut throttle, mut now, mut next, mut rates) =
            (Throttle::default(), Time::ZERO, Time::ZERO, vec![]);
        throttle.note_wait(Duration::from_millis(2));
        throttle.tick(now, false);
        for _ in 0..1200 {
            now = now + TICK;
            let mut rate = 0.0;
            while next < now {
                next = throttle.spend(next, 1_000_000).max(next + Duration::from_millis(1));
                rate += 1.0 / TICK.as_secs_f64();
            }
            throttle.note_wait(Duration::from_secs_f64(wait_ms(rate) / 1000.0));
            throttle.tick(now, false);
            rates.push(rate);
        }
        rates[1000..].iter().sum::<f64>() / 200.0
    }

    #[test]
    fn the_rate_settles_where_waits_begin_to_grow() {
        for knee in [100.0, 500.0] {
            let rate = settled_rate(|rate| 2.0 + (rate - knee).max(0.0) / 18.0);
            assert!((0.8 * knee..knee + 50.0).contains(&rate), "{rate} MB/s for a knee at {knee}");
        }
    }

    #[test]
    fn waits_that_copying_does_not_cause_do_not_slow_it() {
        assert!(settled_rate(|_| 0.0) > 990.0);
        assert!(settled_rate(|_| 10.0) > 850.0);
    }

    #[test]
    fn a_backlog_slows_a_copy_at_once_whatever_rate_it_has_reached() {
        let mut throttle = Throttle { bytes_a_second: 1e9, ..Throttle::default() };
        assert_eq!(throttle.spend(Time::ZERO, 1 << 20), Time::ZERO);
        throttle.note_queue(Time::ZERO, Duration::from_millis(20));
        assert!(throttle.spend(Time::ZERO, 1 << 20) > Time::ZERO + Duration::from_millis(20));
    }

    /// Copies beside clients that need so much of the thread. A mebibyte takes 3 ms of it. Returns the longest wait of a
    /// request, and the mebibytes that were copied.
    fn copy_beside(demand: f64, seconds: u64) -> (Duration, u64) {
        let (mut throttle, mut next, mut copied) = (Throttle::default(), Time::ZERO, 0);
        let (turn, mut queued, mut longest) = (Duration::from_millis(1), Duration::ZERO, Duration::ZERO);
        for now in (0..1000 * seconds).map(|millis| Time::from_micros(1000 * millis)) {
            queued = (queued + turn.mul_f64(demand)).saturating_sub(turn);
            throttle.note_queue(now, queued);
            if now >= next {
                (next, queued, copied) = (throttle.spend(now, 1 << 20), queued + 3 * turn, copied + 1);
            }
            longest = longest.max(queued);
        }
        (longest, copied)
    }

    #[test]
    fn a_copy_takes_only_the_time_that_clients_leave() {
        for (demand, least_mebibytes_a_second) in [(0.5, 35), (0.9, 8), (0.97, 5)] {
            let (longest, copied) = copy_beside(demand, 100);
            assert!(longest < Duration::from_millis(20), "{demand}: {longest:?}");
            assert!(copied >= 100 * least_mebibytes_a_second, "{demand}: {copied}");
        }
    }

    #[test]
    fn a_backlog_that_never_ends_does_not_hold_a_copy_back_for_long() {
        assert!(copy_beside(1.0, 100).1 > 2800);
    }

    /// Clients' windows leave the queue of an overloaded machine short now and then, which used to make each backlog seem new.
    #[test]
    fn a_copy_that_brings_relief_soon_stops_giving_way_to_an_overload() {
        let (mut throttle, mut next, mut copied) = (Throttle::default(), Time::ZERO, 0);
        for millis in 0..10_000 {
            let now = Time::from_micros(1000 * millis);
            throttle.note_queue(now, if millis % 1000 < 900 { QUEUE_TARGET } else { Duration::ZERO });
            if now >= next {
                (next, copied) = (throttle.spend_on_relief(now, 1 << 20), copied + 1);
            }
        }
        assert!(copied > 250, "{copied} MiB");
    }

    #[test]
    fn a_copy_that_always_hurts_still_ends() {
        assert!((35.0..50.0).contains(&settled_rate(|rate| 2.0 + rate)));
    }
}
