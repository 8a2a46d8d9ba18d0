//! Asking clients to read from followers, while a leader's own machine is what limits its group.
//!
//! A read that a follower serves costs more packets than one that the leader serves, and a scanner needs a second
//! connection for it. So clients do it only when they are asked to. Every response names the percentage of clients that
//! should, and the machine steers that figure by how busy its threads are. It is only a hint: a follower's answer is as
//! current as the leader's (Rule 7).

use std::time::Duration;

use crate::message::load::{MachineLoad, MoveProposal};
use crate::{Limits, Time};

/// A machine that is working for more than this share of the time asks more clients to go.
const SATURATED: f32 = 0.85;
/// One that is less busy than this lets them come back.
const AT_EASE: f32 = 0.6;
/// The percentage points by which one reading raises and lowers the figure. Requests queue while it is too low, whereas
/// a figure that is too high costs only some packets.
const RISE: u8 = 34;
const FALL: u8 = 2;
/// The first rise waits for this many readings, which is about a second. That gives the balancer the time to spread a
/// sudden load over more leaders. Scanners that dialed followers meanwhile would add their handshakes to the overload.
const GRACE_READINGS: u8 = 4;
/// Answers say for this long that a follower has lagged. That outlasts a forwarded read, and the gap between two heartbeats.
const LAG_SHOWS: Duration = Duration::from_millis(200);

/// The percentage of its clients that this machine asks to read from followers.
#[derive(Default)]
pub struct Offload {
    percent: u8,
    /// How many readings in a row have called for a rise.
    saturated_for: u8,
    lags_until: Time,
}

impl Offload {
    pub fn percent(&self) -> u8 {
        self.percent
    }

    /// Notes that one of this machine's followers has been too slow, or too far behind, to serve a read.
    pub fn note_lag(&mut self, now: Time) {
        self.lags_until = now + LAG_SHOWS;
    }

    /// Whether that has just happened.
    pub fn lags(&self, now: Time) -> bool {
        now < self.lags_until
    }

    /// Takes note of an edge that this machine is about to be given. One that fills its giver by itself would fill this machine too,
    /// and a second without the followers' help leaves a backlog that takes ten to work off.
    pub fn expect_edge(&mut self, bid: &MoveProposal, limits: &Limits) {
        if bid.giver.burden.busy > SATURATED && is_indivisible(bid.rate, bid.giver.burden, limits) {
            self.expect_overload();
        }
    }

    /// Asks all clients to go, until the readings show that fewer need to.
    pub fn expect_overload(&mut self) {
        self.percent = 100;
    }

    /// Takes note of the `rate` of one of this machine's spots. There is no waiting for the balancer if it could not help.
    pub fn handle_spot(&mut self, rate: f32, own: MachineLoad, limits: &Limits) {
        if is_indivisible(rate, own, limits) {
            self.saturated_for = self.saturated_for.max(GRACE_READINGS);
        }
    }

    /// Takes in the share of a recent interval in which this machine was `busy`, and whether the followers of
    /// its busiest group have time to spare.
    pub fn handle_reading(&mut self, busy: f32, followers_have_time: bool) {
        let needs_help = busy > SATURATED && followers_have_time;
        self.saturated_for = if needs_help { self.saturated_for.saturating_add(1) } else { 0 };
        if needs_help && (self.percent > 0 || self.saturated_for > GRACE_READINGS) {
            self.percent = (self.percent + RISE).min(100);
        } else if busy < AT_EASE || !followers_have_time {
            self.percent = self.percent.saturating_sub(FALL);
        }
    }
}

/// Returns whether a spot with this `rate` is more than one leader should have, and most of what its machine has.
fn is_indivisible(rate: f32, machine: MachineLoad, limits: &Limits) -> bool {
    rate > limits.most_rate().max(machine.rate / 2.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn percent_after(readings: &[(f32, bool)]) -> u8 {
        let mut offload = Offload::default();
        readings.iter().for_each(|&(busy, have_time)| offload.handle_reading(busy, have_time));
        offload.percent()
    }

    #[test]
    fn reads_go_to_followers_only_while_the_leader_lacks_the_time_that_they_have() {
        assert_eq!(percent_after(&[(0.8, true); 10]), 0);
        assert_eq!(percent_after(&[(1.0, false); 10]), 0);
        assert_eq!(percent_after(&[(1.0, true); 10]), 100);
        assert_eq!(percent_after(&[&[(1.0, true); 5][..], &[(0.7, true); 2]].concat()), RISE);
        assert_eq!(percent_after(&[&[(1.0, true); 7][..], &[(0.3, true); 50]].concat()), 0);
    }

    #[test]
    fn a_load_that_is_spread_within_a_second_sends_nobody_to_followers() {
        let burst = [&[(1.0, true); 4][..], &[(0.7, false)]].concat();
        assert_eq!(percent_after(&burst.repeat(3)), 0);
    }
}
