//! The retry budget: a token bucket that limits how much of a sender's traffic is sent a second time.
//!
//! Retries are what keeps an overload going after its cause has passed. So a client pays one token for each, and so does
//! a machine that forwards. New requests earn a tenth of a token each, which bounds the extra load at a tenth while
//! retries fail. One that turns out to be needed earns two tokens. So the retries double with each round trip once a real
//! fault has passed, as in TCP's slow start, even if the fault had emptied the bucket.

use std::time::Duration;

use crate::Time;

/// The price of a retry, in the credit that one new request earns.
const PRICE: usize = 10;
/// The credit of a sender that has nothing in flight. Thousands of clients can spend theirs at once, so it is small.
const RESERVE: usize = 10 * PRICE;
/// An empty budget still allows one retry in this time, so that a sender with no new requests is not stuck.
const TRICKLE: Duration = Duration::from_millis(50);
/// A retry that succeeded and duplicated no work pays for this many more. A client's earns fewer in an overload.
pub const REFUNDED_RETRIES: usize = 2;

/// See the [module](self).
pub struct RetryBudget {
    credit: usize,
    next_trickle: Time,
}

impl Default for RetryBudget {
    fn default() -> RetryBudget {
        RetryBudget::new()
    }
}

impl RetryBudget {
    pub fn new() -> RetryBudget {
        RetryBudget { credit: RESERVE, next_trickle: Time::ZERO }
    }

    /// Credits a new request. Only the reserve, and what the requests `in_flight` have earned, can be saved up.
    pub fn earn(&mut self, in_flight: usize) {
        self.credit = (self.credit + 1).min(RESERVE + in_flight);
    }

    /// Returns the time from which a retry can be paid for.
    pub fn available_at(&self) -> Time {
        if self.credit >= PRICE { Time::ZERO } else { self.next_trickle }
    }

    /// Pays for one retry, if it can.
    pub fn spend(&mut self, now: Time) -> bool {
        if now < self.available_at() {
            return false;
        }
        match self.credit.checked_sub(PRICE) {
            Some(rest) => self.credit = rest,
            None => self.next_trickle = now + TRICKLE,
        }
        true
    }

    /// Like [`RetryBudget::available_at`], for a retry that must leave the reserve to others.
    pub fn surplus_at(&self) -> Time {
        if self.credit >= RESERVE + PRICE { Time::ZERO } else { self.next_trickle }
    }

    /// Pays for such a retry, if it can.
    pub fn spend_surplus(&mut self, now: Time) -> bool {
        if now < self.surplus_at() {
            return false;
        }
        if self.credit >= RESERVE + PRICE {
            self.credit -= PRICE;
        } else {
            self.next_trickle = now + TRICKLE;
        }
        true
    }

    /// Adds the price of so many retries, which one that succeeded has earned.
    pub fn credit_retries(&mut self, retries: usize) {
        self.credit += retries * PRICE;
    }
}
