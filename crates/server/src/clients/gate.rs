//! Refusing what the machine could only answer late. A refusal here costs the machine's thread nothing.

use std::time::{Duration, Instant};

/// The machine works off this many requests in a few milliseconds.
const SHORT_QUEUE: usize = 4096;
/// A burst may queue this many, as long as it is soon gone.
const LONG_QUEUE: usize = 64 * 1024;
/// A queue that has been long for this long is no burst.
const STANDING: Duration = Duration::from_millis(150);
/// The queue is then kept short, until nothing has been refused for this long.
const RELIEF: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Gate {
    long_since: Option<Instant>,
    strict_until: Option<Instant>,
}

impl Gate {
    /// How many more requests to take, when `waiting` are queued already.
    pub fn room(&mut self, now: Instant, waiting: usize) -> usize {
        if waiting < SHORT_QUEUE {
            self.long_since = None;
        } else if now - *self.long_since.get_or_insert(now) >= STANDING {
            self.strict_until = Some(now + RELIEF);
        }
        if self.is_strict(now) { SHORT_QUEUE } else { LONG_QUEUE }.saturating_sub(waiting)
    }

    pub fn note_refusal(&mut self, now: Instant) {
        if self.is_strict(now) {
            self.strict_until = Some(now + RELIEF);
        }
    }

    fn is_strict(&self, now: Instant) -> bool {
        self.strict_until.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_queued_and_a_standing_queue_is_cut_until_the_overload_ends() {
        let (mut gate, start) = (Gate::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        assert!(gate.room(at(0), 20_000) > 0);
        assert!(gate.room(at(100), 20_000) > 0);
        assert_eq!(gate.room(at(200), 20_000), 0);
        gate.note_refusal(at(350));
        assert_eq!(gate.room(at(500), 96), 4000);
        assert!(gate.room(at(600), 20_000) > 0);
    }
}
