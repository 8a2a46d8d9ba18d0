//! How long clients' requests wait for the machine's thread, measured without a timestamp on each of them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Follows a first-in, first-out queue by counting what enters and leaves it in each turn.
#[derive(Default)]
pub struct QueueTimer {
    /// When each turn's arrivals were first seen, and how many of them still wait. The oldest come first.
    batches: VecDeque<(Instant, usize)>,
    waiting: usize,
}

impl QueueTimer {
    /// How many of the requests in the queue it has counted. Any behind those are new.
    pub fn waiting(&self) -> usize {
        self.waiting
    }

    /// Notes that `count` requests have joined the queue.
    pub fn arrive(&mut self, now: Instant, count: usize) {
        if count > 0 {
            self.batches.push_back((now, count));
            self.waiting += count;
        }
    }

    /// Notes that the first `count` leave the queue, and returns how long the last of them has waited. It is zero
    /// if they include any that have yet to be counted.
    pub fn leave(&mut self, now: Instant, mut count: usize) -> Duration {
        self.waiting = self.waiting.saturating_sub(count);
        while let Some((arrived, left)) = self.batches.pop_front() {
            if count <= left {
                if count < left {
                    self.batches.push_front((arrived, left - count));
                }
                return now.saturating_duration_since(arrived);
            }
            count -= left;
        }
        Duration::ZERO
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_is_that_of_the_last_request_to_leave() {
        let (mut timer, start) = (QueueTimer::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        timer.arrive(at(0), 10);
        timer.arrive(at(30), 10);
        assert_eq!(timer.leave(at(50), 10), Duration::from_millis(50));
        assert_eq!(timer.leave(at(60), 5), Duration::from_millis(30));
        assert_eq!(timer.waiting(), 5);
        assert_eq!(timer.leave(at(70), 6), Duration::ZERO);
        assert_eq!((timer.waiting(), timer.leave(at(80), 0)), (0, Duration::ZERO));
    }
}
