//! Dividing the process's memory among its shards.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicUsize};

use rightlink_protocol::roster::MAX_SHARDS;

/// Each shard answers for its own cache, and for an equal part of all other memory.
pub struct Memory {
    /// For the caches of all the shards together.
    pub cache_bytes: usize,
    take_reading: fn() -> Option<usize>,
    shards: AtomicUsize,
    cached: [AtomicUsize; MAX_SHARDS],
    metadata: [AtomicUsize; MAX_SHARDS],
    unused: [AtomicIsize; MAX_SHARDS],
    /// Each shard's part of the other memory, by the last reading, and how many readings there have been.
    uncached: AtomicUsize,
    readings: AtomicUsize,
}

impl Memory {
    pub fn new(cache_bytes: usize, take_reading: fn() -> Option<usize>) -> Memory {
        let (cached, metadata, unused, uncached, readings) = Default::default();
        Memory { cache_bytes, take_reading, shards: 1.into(), cached, metadata, unused, uncached, readings }
    }

    pub fn add_shard(&self) {
        self.shards.fetch_add(1, Relaxed);
    }

    /// Takes the `bytes` of a shard's metadata, and returns those of all the others.
    pub fn exchange_metadata(&self, shard: usize, bytes: usize) -> usize {
        self.metadata[shard].store(bytes, Relaxed);
        self.metadata.iter().map(|bytes| bytes.load(Relaxed)).sum::<usize>() - bytes
    }

    /// Takes the `bytes` of its cache that a shard leaves unused, and returns what all the others leave and have not borrowed.
    pub fn exchange_unused(&self, shard: usize, bytes: isize) -> usize {
        self.unused[shard].store(bytes, Relaxed);
        (self.unused.iter().map(|bytes| bytes.load(Relaxed)).sum::<isize>() - bytes).max(0) as usize
    }

    /// Takes what a shard has `cached`, and returns what it answers for if there has been a reading since the one that it has `seen`.
    pub fn read(&self, shard: usize, cached: usize, seen: &mut usize) -> Option<usize> {
        if self.cached[shard].load(Relaxed) != cached {
            self.cached[shard].store(cached, Relaxed);
        }
        if shard == 0
            && let Some(in_use) = (self.take_reading)()
        {
            let all_cached = self.cached.iter().map(|bytes| bytes.load(Relaxed)).sum();
            self.uncached.store(in_use.saturating_sub(all_cached) / self.shards.load(Relaxed), Relaxed);
            self.readings.fetch_add(1, Relaxed);
        }
        (std::mem::replace(seen, self.readings.load(Relaxed)) != *seen)
            .then(|| cached + self.uncached.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_does_not_answer_for_the_cache_of_another() {
        let (memory, mut seen) = (Memory::new(1000, || Some(900)), [0; 2]);
        memory.add_shard();
        assert_eq!(memory.read(1, 500, &mut seen[1]), None);
        assert_eq!(memory.read(0, 100, &mut seen[0]), Some(250));
        assert_eq!(memory.read(1, 500, &mut seen[1]), Some(650));
        assert_eq!(memory.read(1, 500, &mut seen[1]), None);
    }
}
