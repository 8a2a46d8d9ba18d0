//! Waiting for memory once for a batch, rather than several times for each request.
//!
//! A visit to a leaf misses the processor's cache three times, each miss waiting for the last: the leaf, its
//! index, the record. Requests come in batches, so each of those steps is asked for on behalf of all at once.

use prefetch_index::prefetch_index;

use crate::Records;

const CACHE_LINE: usize = 64;

/// What a request is about to read.
pub struct Visit<'a> {
    pub leaf: &'a Records,
    pub key: &'a [u8],
    /// How many records from the key on.
    pub records: usize,
}

/// Has no effect but on speed. More than a few dozen visits would push each other out of the cache.
pub fn prefetch<'a>(visits: impl Iterator<Item = Visit<'a>>) {
    let visits: Vec<Visit<'_>> =
        visits.inspect(|visit| prefetch_all(std::slice::from_ref(visit.leaf))).collect();
    visits.iter().for_each(|visit| visit.leaf.prefetch_index());
    visits
        .iter()
        .filter(|visit| visit.records > 0)
        .for_each(|visit| visit.leaf.prefetch_from(visit.key, visit.records));
}

pub(crate) fn prefetch_all<T>(items: &[T]) {
    for at in (0..items.len()).step_by((CACHE_LINE / size_of::<T>()).max(1)) {
        prefetch_index(items, at);
    }
}
