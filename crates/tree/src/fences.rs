//! Ranges of keys, and the points that searches aim at.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Bound;

use serde::{Deserialize, Serialize};

use crate::Key;
use crate::key::Bytewise;

/// A high key: the first key that a range does not cover.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum High {
    Key(Key),
    /// The range runs to the end of the key space.
    End,
}

impl High {
    /// `None` stands for the end of the key space.
    pub fn from_bound(bound: Option<&[u8]>) -> High {
        bound.map_or(High::End, |key| High::Key(key.into()))
    }

    pub fn key(&self) -> Option<&Key> {
        match self {
            High::Key(key) => Some(key),
            High::End => None,
        }
    }

    #[inline]
    pub fn is_above(&self, key: &[u8]) -> bool {
        self.key().is_none_or(|high| Bytewise::of(key) < Bytewise::of(high))
    }

    pub fn is(&self, key: &[u8]) -> bool {
        self.key().is_some_and(|high| key == &high[..])
    }

    #[inline]
    pub fn is_passed_by(&self, point: Point<'_>) -> bool {
        let Some(high) = self.key() else { return false };
        match point {
            Point::At(key) => Bytewise::of(key) >= Bytewise::of(high),
            Point::Below(key) => key > &high[..],
            Point::End => true,
        }
    }

    fn as_bound(&self) -> Bound<&Bytewise> {
        self.key().map_or(Bound::Unbounded, |high| Bound::Excluded(Bytewise::of(high)))
    }
}

/// The place in the key space that a search is looking for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Point<'a> {
    At(&'a [u8]),
    /// Just below this key. Reverse scans aim here, which is why the tree needs no left links.
    Below(&'a [u8]),
    /// Above every key.
    End,
}

impl<'a> Point<'a> {
    /// Just below `bound`, where `None` is the end of the key space.
    pub fn below(bound: Option<&'a [u8]>) -> Point<'a> {
        bound.map_or(Point::End, Point::Below)
    }

    /// In a map of ranges by low key, the last range that begins at or before this point.
    pub fn floor_in<V>(self, ranges: &BTreeMap<Key, V>) -> Option<(&Key, &V)> {
        ranges.range::<Bytewise, _>((Bound::Unbounded, self.upper_bound())).next_back()
    }

    /// Like [`Point::floor_in`], for a caller that changes what it finds.
    pub fn floor_in_mut<V>(self, ranges: &mut BTreeMap<Key, V>) -> Option<(&Key, &mut V)> {
        ranges.range_mut::<Bytewise, _>((Bound::Unbounded, self.upper_bound())).next_back()
    }

    fn upper_bound(self) -> Bound<&'a Bytewise> {
        match self {
            Point::At(key) => Bound::Included(Bytewise::of(key)),
            Point::Below(key) => Bound::Excluded(Bytewise::of(key)),
            Point::End => Bound::Unbounded,
        }
    }
}

/// The keys `[low, high)`.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fences {
    pub low: Key,
    pub high: High,
}

impl Fences {
    /// The whole key space.
    pub fn all() -> Fences {
        Fences { low: Key::first(), high: High::End }
    }

    pub fn new(low: &[u8], high: Option<&[u8]>) -> Fences {
        Fences { low: low.into(), high: High::from_bound(high) }
    }

    pub fn is_empty(&self) -> bool {
        !self.high.is_above(&self.low)
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        Bytewise::of(&self.low) <= Bytewise::of(key) && self.high.is_above(key)
    }

    pub fn covers(&self, point: Point<'_>) -> bool {
        let begun = match point {
            Point::At(key) => Bytewise::of(&self.low) <= Bytewise::of(key),
            Point::Below(key) => &self.low[..] < key,
            Point::End => true,
        };
        begun && !self.is_beyond(point)
    }

    /// Whether `point` lies to the right of these fences, so that a search for it must move right.
    pub fn is_beyond(&self, point: Point<'_>) -> bool {
        self.high.is_passed_by(point)
    }

    pub fn encloses(&self, inner: &Fences) -> bool {
        self.low <= inner.low && inner.high <= self.high
    }

    pub fn overlaps(&self, other: &Fences) -> bool {
        self.high.is_above(&other.low) && other.high.is_above(&self.low)
    }

    /// The keys that both cover, if there are any.
    pub fn intersect(&self, other: &Fences) -> Option<Fences> {
        let low = (&self.low).max(&other.low).clone();
        let high = (&self.high).min(&other.high).clone();
        Some(Fences { low, high }).filter(|both| !both.is_empty())
    }

    /// The parts of these fences to the left and to the right of `hole`.
    pub fn without(&self, hole: &Fences) -> impl Iterator<Item = Fences> + use<> {
        let left = self.intersect(&Fences { low: Key::first(), high: High::Key(hole.low.clone()) });
        let right = hole.high.key().and_then(|low| self.intersect(&Fences::new(low, None)));
        left.into_iter().chain(right)
    }

    /// In a map of disjoint ranges by low key, those that overlap these fences, from left to right.
    pub fn overlapping<'a, V>(
        &self,
        ranges: &'a BTreeMap<Key, V>,
        high_of: impl Fn(&V) -> &High,
    ) -> std::collections::btree_map::Range<'a, Key, V> {
        if self.is_empty() {
            return Default::default();
        }
        let straddling =
            Point::At(&self.low).floor_in(ranges).filter(|(_, v)| high_of(v).is_above(&self.low));
        let first = straddling.map_or(&self.low, |(low, _)| low);
        ranges.range::<Bytewise, _>((Bound::Included(Bytewise::of(first)), self.high.as_bound()))
    }
}

impl fmt::Debug for Fences {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.high {
            High::Key(high) => write!(f, "[{:?}, {high:?})", self.low),
            High::End => write!(f, "[{:?}, end)", self.low),
        }
    }
}
