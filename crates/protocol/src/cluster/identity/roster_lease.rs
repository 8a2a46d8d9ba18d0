//! How lately the roster's leader has confirmed this machine's roster.
//!
//! Most uses need one confirmation after each start. Retention needs a lease, which is renewed for as long as it is on, since a
//! machine that is cut off cannot know that it has been lifted.

use std::time::Duration;

use fastrand::Rng;

use crate::{ClockReading, Retention, Start};

const RENEW_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RosterLease {
    /// The edition that the leader last named, and when it was first asked.
    confirmed: Option<(u64, ClockReading)>,
    /// The number that an answer must echo, and when it was drawn.
    question: Option<(Start, ClockReading)>,
    is_overdue: bool,
}

impl RosterLease {
    /// Whether a roster of this edition has every change from before this start.
    pub fn has_confirmed(&self, edition: u64) -> bool {
        self.confirmed.is_some_and(|(confirmed, _)| confirmed <= edition)
    }

    /// Whether it has every change that is older than [`Retention::LEASE`].
    pub fn holds_for(&self, edition: u64, now: ClockReading) -> bool {
        self.confirmed.is_some_and(|(confirmed, at)| confirmed <= edition && age(at, now) < Retention::LEASE)
    }

    /// Whether the leader has not answered for as long as a lease lasts.
    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    /// Returns the number to send to the leader, if there is no confirmation yet, or if one `renews` and that is due.
    pub fn poll_question(&mut self, renews: bool, now: ClockReading, rng: &mut Rng) -> Option<Start> {
        if self.confirmed.is_some_and(|(_, at)| !renews || age(at, now) < RENEW_AFTER) {
            (self.question, self.is_overdue) = (None, false);
            return None;
        }
        if let Some((_, at)) = self.question.take_if(|(_, at)| age(*at, now) >= Retention::LEASE) {
            self.is_overdue |= elapsed(at, now) >= Retention::LEASE - RENEW_AFTER;
        }
        Some(self.question.get_or_insert_with(|| (Start(rng.u64(..)), now)).0)
    }

    pub fn handle_answer(&mut self, echo: Start, edition: u64) {
        if let Some((_, asked_at)) = self.question.take_if(|(number, _)| *number == echo) {
            (self.confirmed, self.is_overdue) = (Some((edition, asked_at)), false);
        }
    }
}

fn elapsed(since: ClockReading, now: ClockReading) -> Duration {
    Duration::from_millis(now.elapsed.0.abs_diff(since.elapsed.0))
}

/// Goes by the clock that has moved further, since either may have stood still while the machine was suspended.
fn age(since: ClockReading, now: ClockReading) -> Duration {
    elapsed(since, now).max(Duration::from_micros(now.time_of_day.0.abs_diff(since.time_of_day.0)))
}
