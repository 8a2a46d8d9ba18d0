//! How late this process runs, which the failure detector must not mistake for the silence of others.
//!
//! A machine that is short of processor time is woken late. That misleads a detector with fixed timeouts in two ways,
//! and an election would then only add to the work:
//!
//! - While it does not run it hears nothing, and its peers, if they share its cores, say nothing. So silence is measured
//!   in [running time](Lateness::running_time), which stands still while the process is overdue.
//! - Its heartbeats go out late. So it derives a *slack* from its recent delays, and names it in every envelope. Whoever
//!   waits for it allows for that slack, and for their own.
//!
//! A machine that runs on time has no slack, so its failure is noticed as quickly as fixed timeouts would allow.

use std::time::Duration;

use crate::Time;

/// A busy machine is this late now and then, and the shortest timeouts allow for it.
const TOLERATED: Duration = Duration::from_millis(20);
/// The slack is this many times the worst recent delay, because waits for a core have a long tail.
const SLACK_PER_DELAY: u32 = 8;
const MAX_SLACK: Duration = Duration::from_secs(3);
/// One delay multiplies the slack by at most this much, and adds the first step. So a single pause, however long, brings
/// little, and the onset of an overload brings all that it needs within two or three delays.
const MAX_GROWTH: u32 = 4;
const FIRST_STEP: Duration = Duration::from_millis(100);
/// The slack loses one part in this many at each tick, which halves it in about two seconds.
const FADE_DIVISOR: u32 = 64;

/// The running time of a [quiescent](crate::machine::beat) machine passes so many times more slowly.
pub const QUIESCENT_SLOWDOWN: u32 = 4;

/// With less slack than this, a machine has not been kept from a core lately.
pub const CALM_SLACK: Duration = Duration::from_millis(20);

/// Returns the most to which one more delay can raise a machine's `slack`.
fn greatest_slack_after(slack: Duration) -> Duration {
    (MAX_GROWTH * slack + FIRST_STEP).min(MAX_SLACK)
}

/// Returns the delay that a machine's `slack` allows for.
pub fn longest_delay(slack: Duration) -> Duration {
    TOLERATED + slack / SLACK_PER_DELAY
}

/// See the [module](self).
#[derive(Default)]
pub struct Lateness {
    /// When the machine has asked to be polled, until that time has come.
    due_at: Option<Time>,
    /// The sum of all delays, beyond what is tolerated of each, and of the time that past spells of quiescence left out.
    lost: Duration,
    /// The running time at which the present spell began.
    quiescent_since: Option<Time>,
    slack: Duration,
}

impl Lateness {
    /// Notes when the machine wants to run again at the latest.
    pub fn expect(&mut self, due_at: Time) {
        self.due_at = Some(due_at);
    }

    /// Notes that the machine is running. Call it before the running time is read.
    pub fn observe(&mut self, now: Time) {
        let Some(due_at) = self.due_at.take_if(|due_at| *due_at <= now) else { return };
        let delay = now - (due_at + TOLERATED);
        self.lost += delay;
        self.slack = self.slack.max((SLACK_PER_DELAY * delay).min(greatest_slack_after(self.slack)));
    }

    pub fn tick(&mut self) {
        self.slack -= self.slack / FADE_DIVISOR;
    }

    pub fn forget_delays(&mut self) {
        self.slack = Duration::ZERO;
    }

    /// Converts the present time to a clock that has stood still whenever the process was overdue.
    pub fn running_time(&self, now: Time) -> Time {
        let time = Time::from_micros(now.as_micros().saturating_sub(self.lost.as_micros() as u64));
        self.quiescent_since.map_or(time, |since| since + (time - since) / QUIESCENT_SLOWDOWN)
    }

    /// Returns how long so much running time will take.
    pub fn real_span(&self, running: Duration) -> Duration {
        if self.quiescent_since.is_some() { QUIESCENT_SLOWDOWN * running } else { running }
    }

    /// Sets the pace of the running time from `now` on.
    pub fn set_quiescent(&mut self, now: Time, is_quiescent: bool) {
        let running = self.running_time(now);
        (self.lost, self.quiescent_since) = (now - running, is_quiescent.then_some(running));
    }

    pub fn is_quiescent(&self) -> bool {
        self.quiescent_since.is_some()
    }

    /// Returns how much longer requests should wait for a silent machine that has `named` this slack, before it is replaced.
    ///
    /// This machine's own slack stands in for a delay that the other has had no time to name. It says no more than that about
    /// one which has run on time, and so does not share its cores.
    pub fn allowance(&self, named: Duration) -> Duration {
        named.max(self.slack).min(greatest_slack_after(named))
    }

    /// Returns how much longer than usual a heartbeat from this machine may take.
    pub fn slack(&self) -> Duration {
        self.slack
    }
}
