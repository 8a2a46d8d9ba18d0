//! A bound on the lookups that are under way.
//!
//! A name server's socket holds about 256 questions, and the C library repeats a dropped one only after five seconds.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

/// Each asks two questions.
pub const AT_ONCE: usize = 32;
/// A lookup that takes longer no longer counts, so that names which hang do not hold up the others for as long.
pub const COUNTS_FOR: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Gate {
    /// When each began, oldest first.
    under_way: Mutex<VecDeque<Instant>>,
    has_room: Condvar,
}

impl Gate {
    pub fn pass<T>(&self, look_up: impl FnOnce() -> T) -> T {
        let lock = || self.under_way.lock().unwrap_or_else(PoisonError::into_inner);
        let mut under_way = lock();
        while under_way.len() >= AT_ONCE {
            match COUNTS_FOR.checked_sub(under_way[0].elapsed()) {
                Some(left) => {
                    under_way =
                        self.has_room.wait_timeout(under_way, left).unwrap_or_else(PoisonError::into_inner).0
                }
                None => drop(under_way.pop_front()),
            }
        }
        let began = Instant::now();
        under_way.push_back(began);
        drop(under_way);
        let found = look_up();
        lock().retain(|&other| other != began);
        self.has_room.notify_one();
        found
    }
}
