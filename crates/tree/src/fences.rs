//! Ranges of keys, and the points that searches aim at.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Key;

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

    #[inline]
    pub fn key(&self) -> Option<&Key> {
        match self {
            High::Key(key) => Some(key),
            High::End => None,
        }
    }

    #[inline]
    pub fn is_above(&self, key: &[u8]) -> bool {
        self.key().is_none_or(|high| high.compare(key).is_gt())
    }

    pub fn is(&self, key: &[u8]) -> bool {
        self.key().is_some_and(|high| key == &high[..])
    }

    #[inline]
    pub fn is_passed_by(&self, point: Point<'_>) -> bool {
        let Some(high) = self.key() else { return false };
        match point {
            Point::At(key) => high.compare(key).is_le(),
            Point::Below(key) => high.compare(key).is_lt(),
            Point::End => true,
        }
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

    /// Whether a range that begins at `low` begins at or before this point.
    #[inline]
    pub fn has_reached(self, low: &Key) -> bool {
        match self {
            Point::At(key) => low.compare(key).is_le(),
            Point::Below(key) => low.compare(key).is_lt(),
            Point::End => true,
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

    /// Returns its first key, if it can have no other.
    pub fn only_key(&self) -> Option<&Key> {
        (self.high.key()?.strip_suffix(&[0])? == &self.low[..]).then_some(&self.low)
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.low.compare(key).is_le() && self.high.is_above(key)
    }

    #[inline]
    pub fn covers(&self, point: Point<'_>) -> bool {
        point.has_reached(&self.low) && !self.is_beyond(point)
    }

    /// The last point inside.
    pub fn top(&self) -> Point<'_> {
        Point::below(self.high.key().map(|high| &high[..]))
    }

    /// The low key, and the high key if there is one.
    pub fn bounds(&self) -> impl Iterator<Item = &Key> {
        [&self.low].into_iter().chain(self.high.key())
    }

    /// Whether `point` lies to the right of these fences, so that a search for it must move right.
    #[inline]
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
}

impl fmt::Debug for Fences {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.high {
            High::Key(high) => write!(f, "[{:?}, {high:?})", self.low),
            High::End => write!(f, "[{:?}, end)", self.low),
        }
    }
}
