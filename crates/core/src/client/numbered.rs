//! A queue from which any entry can be taken by its number. Entries mostly leave in about the order of their arrival, so
//! this does the work of a search tree at a fraction of the cost.

use std::collections::VecDeque;

/// A queue that has emptied keeps the memory for this many entries.
const KEPT_CAPACITY: usize = 1024;

/// See the [module](self). No number is given out twice, except by [`Numbered::trim`].
pub struct Numbered<T> {
    /// An entry that has been taken leaves a gap, but never at the front.
    entries: VecDeque<Option<T>>,
    first_number: u64,
}

impl<T> Default for Numbered<T> {
    fn default() -> Numbered<T> {
        Numbered::starting_at(0)
    }
}

impl<T> Numbered<T> {
    pub fn starting_at(first_number: u64) -> Numbered<T> {
        Numbered { entries: VecDeque::new(), first_number }
    }

    /// Adds an entry, and returns its number.
    pub fn push(&mut self, entry: T) -> u64 {
        self.entries.push_back(Some(entry));
        self.first_number + self.entries.len() as u64 - 1
    }

    pub fn first(&self) -> Option<(u64, &T)> {
        Some((self.first_number, self.entries.front()?.as_ref()?))
    }

    /// Returns the entry that was added last, unless it has left a gap.
    pub fn last(&self) -> Option<(u64, &T)> {
        let last = self.entries.back()?.as_ref()?;
        Some((self.first_number + self.entries.len() as u64 - 1, last))
    }

    pub fn get(&self, number: u64) -> Option<&T> {
        self.entries.get(self.index(number)?)?.as_ref()
    }

    pub fn take(&mut self, number: u64) -> Option<T> {
        let index = self.index(number)?;
        let taken = self.entries.get_mut(index)?.take()?;
        while self.entries.front().is_some_and(Option::is_none) {
            self.entries.pop_front();
            self.first_number += 1;
        }
        if self.entries.is_empty() {
            self.entries.shrink_to(KEPT_CAPACITY);
        }
        Some(taken)
    }

    /// Removes the gaps at the back, whose numbers are then given out again.
    pub fn trim(&mut self) {
        while self.entries.back().is_some_and(Option::is_none) {
            self.entries.pop_back();
        }
    }

    fn index(&self, number: u64) -> Option<usize> {
        number.checked_sub(self.first_number)?.try_into().ok()
    }
}
