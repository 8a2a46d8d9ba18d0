//! A map from keys, in key order, that is quick to ask for the last key at or before a point.
//!
//! Every request asks that several times. The standard B-tree compares whole keys one after the other, and
//! guesses a branch wrongly at each of its levels. Here there are two levels, and each is bisected on numbers
//! that lie together, with no branch at all.

use std::hint::select_unpredictable;

use arrayvec::ArrayVec;
use prefetch_index::prefetch_index;

use crate::key::{Head, head_of};
use crate::{Fences, High, Key, Point, VISITS};

const CHUNK: usize = 64;

#[derive(Clone, Debug)]
pub struct KeyMap<V> {
    /// The head of each chunk's first key.
    heads: Vec<Head>,
    chunks: Vec<Chunk<V>>,
    len: usize,
}

/// Never empty.
#[derive(Clone, Debug)]
struct Chunk<V> {
    heads: Vec<Head>,
    entries: Vec<(Key, V)>,
}

/// A chunk, and a position in it.
type Place = (usize, usize);

/// Where an entry was. After a change to the map, another may be there, or none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Finger(Place);

impl<V> KeyMap<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, key: &[u8]) -> Option<&V> {
        self.find(key).map(|(chunk, at)| &self.chunks[chunk].entries[at].1)
    }

    pub fn get_mut(&mut self, key: &[u8]) -> Option<&mut V> {
        self.find(key).map(|(chunk, at)| &mut self.chunks[chunk].entries[at].1)
    }

    /// The last entry whose key is at or before `point`.
    #[inline]
    pub fn floor(&self, point: Point<'_>) -> Option<(&Key, &V)> {
        self.place_of_floor(point).map(|(chunk, at)| parts(&self.chunks[chunk].entries[at]))
    }

    #[inline]
    pub fn floor_mut(&mut self, point: Point<'_>) -> Option<&mut V> {
        self.place_of_floor(point).map(|(chunk, at)| &mut self.chunks[chunk].entries[at].1)
    }

    #[inline]
    pub fn finger_on_floor(&self, point: Point<'_>) -> Option<Finger> {
        self.place_of_floor(point).map(Finger)
    }

    /// Returns [`KeyMap::finger_on_floor`] for at most [`VISITS`] keys. The searches take each step side by side, and so wait for
    /// memory together.
    pub fn fingers_on_floors(&self, keys: &[&[u8]]) -> [Option<Finger>; VISITS] {
        let (mut fingers, mut searches) = ([None; VISITS], ArrayVec::<_, VISITS>::new());
        if self.is_empty() {
            return fingers;
        }
        for key in keys {
            let head = head_of(key);
            let chunk = self.heads.partition_point(|&other| other <= head).saturating_sub(1);
            let heads = &self.chunks[chunk].heads[..];
            searches.push(Bisection { head, chunk, heads, at: 0, len: heads.len() });
        }
        for _ in 0..CHUNK.ilog2() {
            searches.iter_mut().for_each(Bisection::step);
        }
        for ((finger, search), key) in fingers.iter_mut().zip(&searches).zip(keys) {
            prefetch_index(&self.chunks[search.chunk].entries, search.at);
            let is_settled = search.heads[search.at] < search.head;
            *finger = if is_settled {
                Some(Finger((search.chunk, search.at)))
            } else {
                self.finger_on_floor(Point::At(key))
            };
        }
        fingers
    }

    #[inline]
    pub fn at(&self, Finger((chunk, at)): Finger) -> Option<&V> {
        Some(&self.chunks.get(chunk)?.entries.get(at)?.1)
    }

    #[inline]
    pub fn at_mut(&mut self, Finger((chunk, at)): Finger) -> Option<&mut V> {
        Some(&mut self.chunks.get_mut(chunk)?.entries.get_mut(at)?.1)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&Key, &V)> {
        self.chunks.iter().flat_map(|chunk| &chunk.entries).map(parts)
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    /// In a map of disjoint ranges by low key, those that overlap `fences`, from left to right.
    pub fn overlapping<'a>(
        &'a self,
        fences: &Fences,
        high_of: fn(&V) -> &High,
    ) -> impl DoubleEndedIterator<Item = (&'a Key, &'a V)> + use<'a, V> {
        let start = self.place_of_floor(Point::At(&fences.low)).map_or((0, 0), |(chunk, at)| {
            let straddles = high_of(&self.chunks[chunk].entries[at].1).is_above(&fences.low);
            (chunk, at + usize::from(!straddles))
        });
        let last = self.place_of_floor(fences.top()).filter(|&last| start <= last && !fences.is_empty());
        last.into_iter().flat_map(move |last| self.between(start, last)).map(parts)
    }

    pub fn insert(&mut self, key: Key, value: V) -> Option<V> {
        if let Some(known) = self.get_mut(&key) {
            return Some(std::mem::replace(known, value));
        }
        let (index, at) = self.place_of_floor(Point::At(&key)).map_or((0, 0), |(chunk, at)| (chunk, at + 1));
        if self.chunks.is_empty() {
            self.heads = vec![0];
            self.chunks = vec![Chunk { heads: Vec::new(), entries: Vec::new() }];
        }
        let chunk = &mut self.chunks[index];
        chunk.make_room();
        chunk.heads.insert(at, head_of(&key));
        chunk.entries.insert(at, (key, value));
        self.heads[index] = chunk.heads[0];
        self.len += 1;
        if chunk.heads.len() == CHUNK {
            let right = Chunk {
                heads: chunk.heads.split_off(CHUNK / 2),
                entries: chunk.entries.split_off(CHUNK / 2),
            };
            chunk.shrink();
            self.heads.insert(index + 1, right.heads[0]);
            self.chunks.insert(index + 1, right);
        }
        None
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<V> {
        let (index, at) = self.find(key)?;
        let chunk = &mut self.chunks[index];
        chunk.heads.remove(at);
        let (_, value) = chunk.entries.remove(at);
        self.len -= 1;
        if chunk.heads.len() < chunk.heads.capacity() / 4 {
            chunk.shrink();
        }
        if let Some(&first) = chunk.heads.first() {
            self.heads[index] = first;
        } else {
            self.heads.remove(index);
            self.chunks.remove(index);
        }
        Some(value)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&mut V) -> bool) {
        let entries = self.chunks.iter_mut().flat_map(|chunk| &mut chunk.entries);
        let unwanted: Vec<Key> =
            entries.filter_map(|(key, value)| (!keep(value)).then(|| key.clone())).collect();
        unwanted.iter().for_each(|key| drop(self.remove(key)));
    }

    fn find(&self, key: &[u8]) -> Option<Place> {
        self.place_of_floor(Point::At(key))
            .filter(|&(chunk, at)| self.chunks[chunk].entries[at].0[..] == *key)
    }

    #[inline]
    fn place_of_floor(&self, point: Point<'_>) -> Option<Place> {
        let head = match point {
            Point::At(key) | Point::Below(key) => head_of(key),
            Point::End => Head::MAX,
        };
        let index = last_reached(&self.heads, head, |at| point.has_reached(&self.chunks[at].entries[0].0))?;
        let chunk = &self.chunks[index];
        Some((index, last_reached(&chunk.heads, head, |at| point.has_reached(&chunk.entries[at].0))?))
    }

    /// Both ends are included.
    fn between(&self, first: Place, last: Place) -> impl DoubleEndedIterator<Item = &(Key, V)> {
        (first.0..=last.0).flat_map(move |index| {
            let entries = &self.chunks[index].entries;
            let end = if index == last.0 { last.1 + 1 } else { entries.len() };
            &entries[if index == first.0 { first.1 } else { 0 }..end]
        })
    }
}

/// A search for the last of a chunk's `heads` that is at most `head`, or else for the first.
struct Bisection<'a> {
    head: Head,
    chunk: usize,
    heads: &'a [Head],
    at: usize,
    len: usize,
}

impl Bisection<'_> {
    #[inline]
    fn step(&mut self) {
        let middle = self.at + self.len / 2;
        self.at = select_unpredictable(self.heads[middle] <= self.head, middle, self.at);
        self.len -= self.len / 2;
    }
}

/// The position of the last key that a point has reached. Only keys with the point's own head are looked at.
#[inline]
fn last_reached(heads: &[Head], head: Head, has_reached: impl Fn(usize) -> bool) -> Option<usize> {
    let last = heads.partition_point(|&other| other <= head).checked_sub(1)?;
    if heads[last] < head {
        return Some(last);
    }
    let (mut reached, mut beyond) = (heads.partition_point(|&other| other < head), last + 1);
    while reached < beyond {
        let middle = reached.midpoint(beyond);
        if has_reached(middle) { reached = middle + 1 } else { beyond = middle }
    }
    reached.checked_sub(1)
}

fn parts<V>((key, value): &(Key, V)) -> (&Key, &V) {
    (key, value)
}

impl<V> Chunk<V> {
    /// Grows a full chunk by only a little. Most are never added to again, and doubling would leave them half empty.
    fn make_room(&mut self) {
        if self.entries.len() == self.entries.capacity() {
            let more = (self.entries.len() / 8).max(2);
            self.heads.reserve_exact(more);
            self.entries.reserve_exact(more);
        }
    }

    fn shrink(&mut self) {
        self.heads.shrink_to_fit();
        self.entries.shrink_to_fit();
    }
}

impl<V> Default for KeyMap<V> {
    fn default() -> KeyMap<V> {
        KeyMap { heads: Vec::new(), chunks: Vec::new(), len: 0 }
    }
}

impl<V: PartialEq> PartialEq for KeyMap<V> {
    fn eq(&self, other: &KeyMap<V>) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<V: Eq> Eq for KeyMap<V> {}
