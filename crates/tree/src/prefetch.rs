//! Waiting for memory once for a batch, rather than several times for each request.
//!
//! A visit to a leaf is a chain of fetches. Each needs the one before, and alone it takes as long as a dozen that
//! are made together. Requests come in batches, so here they take each step side by side. The real work comes
//! afterwards, and finds everything in the processor's cache. Nothing here affects an answer.

use std::hint::select_unpredictable;

use arrayvec::ArrayVec;
use prefetch_index::prefetch_index;

use crate::Records;
use crate::hints::Hint;

/// With more visits than this, the first ones' memory would be pushed out before it was used.
pub const VISITS: usize = 32;

const LINE_BYTES: usize = 64;

/// A record's length is not known before it has arrived. These lines cover a small one, however it is aligned.
const RECORD_LINES: [usize; 3] = [0, 64, 128];

/// What a request is about to do in a leaf.
#[derive(Clone, Copy)]
pub enum Visit {
    /// Reads so many rows from its key on.
    Read(usize),
    Write,
}

/// A binary search that is under way.
struct Bisection<'a> {
    leaf: &'a Records,
    visit: Visit,
    hint: Hint,
    first: usize,
    len: usize,
}

/// Where something lies, so that it can be asked for without a visit to whatever owns it. It may be outdated, or nowhere.
#[derive(Clone, Copy)]
pub struct Location(usize);

impl Location {
    #[inline]
    pub fn of<T: ?Sized>(value: &T) -> Location {
        Location(std::ptr::from_ref(value).addr())
    }

    /// Asks for so many bytes from here on.
    #[inline(always)]
    pub fn prefetch(self, bytes: usize) {
        // The index may lie anywhere, since nothing is read.
        let origin: &[u8] = &[];
        let start = self.0.wrapping_sub(origin.as_ptr().addr());
        (0..bytes.div_ceil(LINE_BYTES))
            .for_each(|line| prefetch_index(origin, start.wrapping_add(line * LINE_BYTES)));
        prefetch_index(origin, start.wrapping_add(bytes.saturating_sub(1)));
    }
}

/// Asks for all of `value`.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    Location::of(value).prefetch(size_of::<T>());
}

/// Asks for the start of `bytes`. The processor sees for itself if more is read.
#[inline]
pub fn prefetch_bytes(bytes: &[u8]) {
    [0, 64].into_iter().for_each(|line| prefetch_index(bytes, line));
}

#[inline]
pub(crate) fn prefetch_record(packed: &[u8], offset: usize) {
    RECORD_LINES.iter().for_each(|line| prefetch_index(packed, offset + line));
}

/// Asks for what at most [`VISITS`] visits will touch, each at its key.
pub fn prefetch_visits(visits: &[(&Records, &[u8], Visit)]) {
    let mut searches: ArrayVec<_, VISITS> = visits
        .iter()
        .filter(|(leaf, ..)| !leaf.is_empty())
        .map(|&(leaf, key, visit)| Bisection { leaf, visit, hint: leaf.hint(key), first: 0, len: leaf.len() })
        .collect();
    let longest = searches.iter().map(|search| search.len).max().unwrap_or(0);
    for _ in 0..longest.next_power_of_two().ilog2() {
        searches.iter_mut().for_each(Bisection::step);
    }
    searches.iter().for_each(Bisection::finish);
}

impl Bisection<'_> {
    /// The same steps as those of the search to come, so the same lines.
    #[inline]
    fn step(&mut self) {
        let (middle, slots) = (self.first + self.len / 2, self.leaf.slots());
        self.first = select_unpredictable(slots[middle].hint < self.hint, middle, self.first);
        self.len -= self.len / 2;
        prefetch_index(slots, self.first + self.len / 2);
    }

    #[inline]
    fn finish(&self) {
        let (slots, packed) = (self.leaf.slots(), self.leaf.packed());

        let found = self.first + usize::from(slots[self.first].hint < self.hint);
        match self.visit {
            Visit::Read(rows) => {
                slots.get(found).inspect(|slot| prefetch_record(packed, slot.offset as usize));
                let last = slots.get(found + rows - 1).filter(|_| rows > 1);
                last.inspect(|slot| prefetch_index(packed, slot.offset as usize));
            }
            Visit::Write => {
                prefetch_record(packed, packed.len());
                prefetch_index(slots, slots.len());
            }
        }
    }
}
