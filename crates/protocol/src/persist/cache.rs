//! The bound on the leaves in memory.

use std::collections::VecDeque;

use rightlink_tree::{GroupId, Key};

/// A second-chance queue of the leaves that are both in memory and on disk. The leaves keep their own
/// records; this only decides who lets go of them. An entry may outlive its leaf, which errs on the side of
/// using less memory.
pub struct Cache {
    queue: VecDeque<(GroupId, Key, usize)>,
    bytes: usize,
    limit: usize,
}

impl Cache {
    pub fn new(limit: usize) -> Cache {
        Cache { queue: VecDeque::new(), bytes: 0, limit }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn admit(&mut self, group: GroupId, low: Key, bytes: usize) {
        self.bytes += bytes;
        self.queue.push_back((group, low, bytes));
    }

    /// Calls `evict` on the oldest leaves until the rest fit. It returns the memory of one that stays.
    pub fn trim(&mut self, mut evict: impl FnMut(GroupId, &Key) -> Option<usize>) {
        while self.bytes > self.limit {
            let (group, low, bytes) = self.queue.pop_front().expect("the bytes belong to entries");
            self.bytes -= bytes;
            if let Some(bytes) = evict(group, &low) {
                self.admit(group, low, bytes);
            }
        }
    }
}
