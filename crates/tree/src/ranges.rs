//! A set of keys, kept as its maximal ranges.

use std::collections::BTreeMap;

use crate::{Fences, High, Key, Point};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RangeSet {
    by_low: BTreeMap<Key, High>,
}

impl RangeSet {
    pub fn insert(&mut self, fences: &Fences) {
        self.remove(fences);
        let after = fences.high.key().and_then(|high| self.by_low.remove(high));
        let high = after.unwrap_or_else(|| fences.high.clone());
        match Point::Below(&fences.low).floor_in_mut(&mut self.by_low) {
            Some((_, before)) if before.is(&fences.low) => *before = high,
            _ => drop(self.by_low.insert(fences.low.clone(), high)),
        }
    }

    pub fn remove(&mut self, fences: &Fences) {
        for range in self.overlapping(fences).collect::<Vec<_>>() {
            self.by_low.remove(&range.low);
            self.by_low.extend(range.without(fences).map(|part| (part.low, part.high)));
        }
    }

    pub fn covering(&self, point: Point<'_>) -> Option<Fences> {
        point.floor_in(&self.by_low).map(to_fences).filter(|range| range.covers(point))
    }

    pub fn covers(&self, point: Point<'_>) -> bool {
        point.floor_in(&self.by_low).is_some_and(|(_, high)| !high.is_passed_by(point))
    }

    pub fn encloses(&self, fences: &Fences) -> bool {
        self.covering(Point::At(&fences.low)).is_some_and(|range| range.encloses(fences))
    }

    pub fn overlapping<'a>(&'a self, fences: &Fences) -> impl Iterator<Item = Fences> + use<'a> {
        fences.overlapping(&self.by_low, |high| high).map(to_fences)
    }

    pub fn iter(&self) -> impl Iterator<Item = Fences> {
        self.by_low.iter().map(to_fences)
    }
}

fn to_fences((low, high): (&Key, &High)) -> Fences {
    Fences { low: low.clone(), high: high.clone() }
}
