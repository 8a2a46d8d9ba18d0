//! The beat of pulses, posts and all other background work.
//!
//! Waking up is nearly all that an idle machine pays for, so one that has nothing to do halves its beat. If that lasts, and its
//! groups are well, it becomes *quiescent*. It says so in its heartbeats, and lets its [running time](crate::cluster::lateness)
//! pass more slowly, so that it waits longer for everyone. A machine whose mates have all said so slows its beat by as much.
//!
//! Any request ends that. The machine then ticks at once, its mates answer that heartbeat with their own, and one that has died
//! meanwhile is missed within the usual time.
//!
//! On a computer that is *crowded* with machines, one request a second for each would have their ticks take most of the cores.
//! There a machine stays quiescent until its work is frequent, or somebody asks after a leader. `journal/crowded-box.md` has
//! the measurements.

use std::time::Duration;

use crate::Time;
use crate::cluster::lateness::QUIESCENT_SLOWDOWN;
use crate::env::Network;

const TICK: Duration = Duration::from_millis(50);
/// Three pulses still fit into the silence after which a machine is taken for dead.
const IDLE_TICK: Duration = Duration::from_millis(95);
const IDLE_AFTER: Duration = Duration::from_secs(1);
const QUIESCE_AFTER: Duration = Duration::from_secs(3);
/// Work is frequent once it has come more often than every so long, and has gained this much on that pace.
const FREQUENT: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(200));

pub struct Ticker {
    ticked_at: Option<Time>,
    stirred_at: Time,
    roused_at: Time,
    /// A leaky bucket of the work that has come: the time at which it will be empty.
    worked_off_at: Time,
    /// The last tick came at the slowest beat, and the one before it was not off the beat.
    is_off_beat: bool,
}

impl Ticker {
    pub fn new(now: Time) -> Ticker {
        Ticker { ticked_at: None, stirred_at: now, roused_at: now, worked_off_at: now, is_off_beat: false }
    }

    /// Something has arrived that is not routine.
    #[inline]
    pub fn stir(&mut self, now: Time, is_crowded: bool) {
        if is_crowded && self.worked_off_at < now + FREQUENT.1 {
            self.worked_off_at = self.worked_off_at.max(now) + FREQUENT.0;
        } else {
            self.stirred_at = now;
        }
    }

    /// Something has arrived that ends quiescence, and leaves the machine idle.
    pub fn rouse(&mut self, now: Time) {
        self.roused_at = now;
    }

    /// Some request is waiting for a leader, so a silent machine must be missed in the usual time, even on a crowded computer.
    pub fn watch_closely(&mut self, env: &mut Network) {
        if env.is_crowded {
            self.rouse(env.now);
            env.peers.lateness.set_quiescent(env.now, false);
            env.wants_tick = true;
        }
    }

    /// Whether the machine has had nothing to do for long enough to be quiescent.
    pub fn has_rested(&self, now: Time) -> bool {
        now - self.stirred_at.max(self.roused_at) >= QUIESCE_AFTER
    }

    /// Returns the time of the next tick. For `is_wanted`, see [`Env::wants_tick`](crate::env::Env::wants_tick).
    pub fn due_at(&self, is_wanted: bool) -> Time {
        match self.ticked_at {
            None => Time::ZERO,
            Some(last) if last - self.stirred_at < IDLE_AFTER => last + TICK,
            Some(last) if is_wanted => last + IDLE_TICK,
            Some(last) => last + QUIESCENT_SLOWDOWN * IDLE_TICK,
        }
    }

    /// Whether half of the time between two quiescent ticks has passed.
    pub fn is_half_due(&self, now: Time) -> bool {
        self.ticked_at.is_none_or(|last| now - last >= QUIESCENT_SLOWDOWN * IDLE_TICK / 2)
    }

    /// Whether there is a tick `now` that is one of every two at the slowest beat. Followers need not hear one another at those.
    pub fn is_off_beat(&self, now: Time) -> bool {
        self.is_off_beat && self.ticked_at == Some(now)
    }

    /// Returns whether a tick is due, and if so counts it as done.
    pub fn take_tick(&mut self, now: Time, is_wanted: bool) -> bool {
        let is_due = now >= self.due_at(is_wanted);
        if is_due {
            self.is_off_beat = !self.is_off_beat && self.due_at(is_wanted) > self.due_at(true);
            self.ticked_at = Some(now);
        }
        is_due
    }
}
