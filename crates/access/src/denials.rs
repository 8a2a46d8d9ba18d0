//! The log of denials. Its rate is bounded, and one caller's flood hides no other's.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::Denied;
use crate::credentials::lock;

/// Each different denial is logged once in so long a time.
const PERIOD: Duration = Duration::from_secs(10);
const LINES_PER_PERIOD: usize = 20;

/// The log belongs to the whole process, and so does its bound.
static LIMITER: Mutex<Limiter> = Mutex::new(Limiter::new());

impl Denied {
    /// Logs that a caller at this address was denied, unless too much of that has been logged lately.
    pub fn log(&self, from: Option<IpAddr>) {
        // The text names the caller and one of a few limits of its role. It quotes nothing from the request.
        let Some(not_logged) = lock(&LIMITER).admit(&self.0, Instant::now()) else { return };
        tracing::warn!(
            event = "denied",
            from = from.map(tracing::field::display),
            not_logged,
            "denied: {}",
            self.0.escape_debug()
        );
    }
}

struct Limiter {
    period_began: Option<Instant>,
    logged: BTreeSet<String>,
    not_logged: u64,
}

impl Limiter {
    const fn new() -> Limiter {
        Limiter { period_began: None, logged: BTreeSet::new(), not_logged: 0 }
    }

    /// If the denial is to be logged, returns how many were left out since the last that was.
    fn admit(&mut self, denial: &str, now: Instant) -> Option<u64> {
        if self.period_began.is_none_or(|began| now - began >= PERIOD) {
            self.period_began = Some(now);
            self.logged.clear();
        }
        if self.logged.len() < LINES_PER_PERIOD && self.logged.insert(denial.into()) {
            return Some(std::mem::take(&mut self.not_logged));
        }
        self.not_logged += 1;
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_takes_few_lines_and_hides_no_other_caller() {
        let (mut limiter, now) = (Limiter::new(), Instant::now());
        assert_eq!((0..1000).filter_map(|_| limiter.admit("gate-1", now)).count(), 1);
        assert_eq!(limiter.admit("gate-2", now), Some(999));
        let crowd = (0..1000).filter_map(|name| limiter.admit(&name.to_string(), now));
        assert_eq!(crowd.count(), LINES_PER_PERIOD - 2);
        assert_eq!(limiter.admit("gate-1", now + PERIOD), Some(1002 - LINES_PER_PERIOD as u64));
    }
}
