//! What a session remembers of single writes until they are settled.

use std::collections::VecDeque;

/// A value for each of some writes, by ascending number.
pub trait PerWrite<T> {
    fn value_of(&self, number: u64) -> Option<T>;
    fn has_any_below(&self, number: u64) -> bool;
    fn set(&mut self, number: u64, value: T);
    fn merge(&mut self, theirs: Self);
    /// Drops the values that are settled, the oldest beyond `most`, and the memory that a burst has left.
    fn trim(&mut self, settled_below: u64, most: usize);
}

impl<T: Copy> PerWrite<T> for VecDeque<(u64, T)> {
    fn value_of(&self, number: u64) -> Option<T> {
        self.binary_search_by_key(&number, |&(known, _)| known).ok().map(|place| self[place].1)
    }

    #[inline]
    fn has_any_below(&self, number: u64) -> bool {
        self.front().is_some_and(|&(first, _)| first < number)
    }

    fn set(&mut self, number: u64, value: T) {
        match self.binary_search_by_key(&number, |&(known, _)| known) {
            Ok(place) => self[place].1 = value,
            Err(place) => self.insert(place, (number, value)),
        }
    }

    fn merge(&mut self, theirs: Self) {
        let mut all: Vec<_> = self.drain(..).chain(theirs).collect();
        all.sort_by_key(|&(number, _)| number);
        all.dedup_by_key(|(number, _)| *number);
        *self = all.into();
    }

    #[inline]
    fn trim(&mut self, settled_below: u64, most: usize) {
        while self.len() > most || self.has_any_below(settled_below) {
            self.pop_front();
        }
        if self.capacity() > 4 * (self.len() + 1) {
            self.shrink_to_fit();
        }
    }
}
