//! The operations of one queue, in the order of their arrival.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use crate::Time;

/// Callers on several threads bring their deadlines slightly out of order. An operation may expire this much too late.
const DISORDER: Duration = Duration::from_millis(1);

pub struct Waiting<W> {
    pub arrived: Time,
    pub deadline: Time,
    pub operation: W,
}

/// A double-ended queue, from whose middle an operation can expire.
pub struct Line<W> {
    /// An operation that has expired leaves a gap, but never at either end.
    waiting: VecDeque<Option<Waiting<W>>>,
    /// How many entries have left by the front. With its index, that gives each entry a number that stays the same.
    left: usize,
    len: usize,
    latest_deadline: Time,
    /// The deadlines and numbers of those that expire sooner than one ahead of them. They may have left since.
    hasty: BinaryHeap<Reverse<(Time, usize)>>,
}

impl<W> Default for Line<W> {
    fn default() -> Line<W> {
        Line {
            waiting: VecDeque::new(),
            left: 0,
            len: 0,
            latest_deadline: Time::ZERO,
            hasty: BinaryHeap::new(),
        }
    }
}

impl<W> Line<W> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn oldest(&self) -> Option<&Waiting<W>> {
        self.waiting.front()?.as_ref()
    }

    pub fn newest(&self) -> Option<&Waiting<W>> {
        self.waiting.back()?.as_ref()
    }

    pub fn push(&mut self, waiting: Waiting<W>) {
        if waiting.deadline + DISORDER < self.latest_deadline {
            self.hasty.push(Reverse((waiting.deadline, self.left + self.waiting.len())));
        }
        self.latest_deadline = self.latest_deadline.max(waiting.deadline);
        self.waiting.push_back(Some(waiting));
        self.len += 1;
    }

    pub fn take_oldest(&mut self) -> Option<Waiting<W>> {
        self.take(0)
    }

    pub fn take_newest(&mut self) -> Option<Waiting<W>> {
        self.take(self.waiting.len().checked_sub(1)?)
    }

    /// Takes an operation whose deadline is no later than `now`, if there is one.
    pub fn take_expired(&mut self, now: Time) -> Option<Waiting<W>> {
        while let Some(&Reverse((_, number))) = self.hasty.peek().filter(|first| first.0.0 <= now) {
            self.hasty.pop();
            if let Some(index) = number.checked_sub(self.left).filter(|&index| self.has_expired(now, index)) {
                return self.take(index);
            }
        }
        if self.has_expired(now, 0) { self.take(0) } else { None }
    }

    /// Returns a time before which nothing expires.
    pub fn next_expiry(&self) -> Time {
        let hasty = self.hasty.peek().map_or(Time::NEVER, |first| first.0.0);
        self.oldest().map_or(Time::NEVER, |oldest| oldest.deadline.min(hasty))
    }

    fn has_expired(&self, now: Time, index: usize) -> bool {
        matches!(self.waiting.get(index), Some(Some(waiting)) if waiting.deadline <= now)
    }

    fn take(&mut self, index: usize) -> Option<Waiting<W>> {
        let taken = self.waiting.get_mut(index)?.take()?;
        self.len -= 1;
        while self.waiting.back().is_some_and(Option::is_none) {
            self.waiting.pop_back();
        }
        while self.waiting.front().is_some_and(Option::is_none) {
            self.waiting.pop_front();
            self.left += 1;
        }
        Some(taken)
    }
}
