//! A set of keys, kept as its maximal ranges.

use crate::{Fences, High, Key, KeyMap, Point};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RangeSet {
    by_low: KeyMap<High>,
}

impl RangeSet {
    pub fn insert(&mut self, fences: &Fences) {
        self.remove(fences);
        let after = fences.high.key().and_then(|high| self.by_low.remove(high));
        let high = after.unwrap_or_else(|| fences.high.clone());
        match self.by_low.floor_mut(Point::Below(&fences.low)) {
            Some(before) if before.is(&fences.low) => *before = high,
            _ => drop(self.by_low.insert(fences.low.clone(), high)),
        }
    }

    pub fn remove(&mut self, fences: &Fences) {
        for range in self.overlapping(fences).collect::<Vec<_>>() {
            self.by_low.remove(&range.low);
            range.without(fences).for_each(|part| drop(self.by_low.insert(part.low, part.high)));
        }
    }

    pub fn covering(&self, point: Point<'_>) -> Option<Fences> {
        self.by_low.floor(point).map(to_fences).filter(|range| range.covers(point))
    }

    pub fn covers(&self, point: Point<'_>) -> bool {
        self.by_low.floor(point).is_some_and(|(_, high)| !high.is_passed_by(point))
    }

    pub fn encloses(&self, fences: &Fences) -> bool {
        self.covering(Point::At(&fences.low)).is_some_and(|range| range.encloses(fences))
    }

    pub fn overlapping<'a>(&'a self, fences: &Fences) -> impl Iterator<Item = Fences> + use<'a> {
        self.by_low.overlapping(fences, |high| high).map(to_fences)
    }

    pub fn iter(&self) -> impl Iterator<Item = Fences> {
        self.by_low.iter().map(to_fences)
    }
}

fn to_fences((low, high): (&Key, &High)) -> Fences {
    Fences { low: low.clone(), high: high.clone() }
}
