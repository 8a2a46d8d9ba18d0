//! Which machines a client has enough use for to keep a connection to.
//!
//! A scanner sends nearly everything to the leader of its depot's edge, and now and then asks for an old key
//! that may be anywhere. If it dialed for each of those, 9,000 scanners would hold millions of connections.
//! It lets a machine that it is connected to forward them instead.

use std::time::Duration;

use crate::Time;

/// A machine is in demand if it is wanted for this many of the client's last 32 requests,
const OF_THE_LAST_32: u32 = 6;
/// or this many times within a second.
const IN_A_SECOND: u32 = 16;
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub struct Demand {
    /// One bit for each request up to `latest`, set for those that wanted this machine.
    recent: u32,
    latest: u64,
    second_began: Time,
    in_second: u32,
}

impl Demand {
    pub fn note(&mut self, now: Time, request: u64) {
        (self.recent, self.latest) = (self.recent_at(request) | 1, request);
        if now - self.second_began >= SECOND {
            // A machine that was in demand stays so while the new second is young.
            let was_busy = self.in_second > IN_A_SECOND && now - self.second_began < 2 * SECOND;
            (self.second_began, self.in_second) = (now, if was_busy { IN_A_SECOND - 1 } else { 0 });
        }
        self.in_second += 1;
    }

    pub fn inherit(&mut self, other: Demand, request: u64) {
        (self.recent, self.latest) = (self.recent_at(request) | other.recent_at(request), request);
    }

    pub fn is_high(&self, now: Time, request: u64) -> bool {
        self.share(request) >= OF_THE_LAST_32 || self.is_frequent(now)
    }

    pub fn is_frequent(&self, now: Time) -> bool {
        self.in_second >= IN_A_SECOND && now - self.second_began < 2 * SECOND
    }

    /// Of the last 32 requests.
    pub fn share(&self, request: u64) -> u32 {
        self.recent_at(request).count_ones()
    }

    fn recent_at(&self, request: u64) -> u32 {
        u32::try_from(request - self.latest)
            .ok()
            .and_then(|since| self.recent.checked_shl(since))
            .unwrap_or(0)
    }
}
