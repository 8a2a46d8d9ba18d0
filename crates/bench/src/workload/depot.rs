//! One depot's time line, cut into evenly spaced slots.
//!
//! Each slot before [`Slot::NOW`] holds a preloaded record. Each later one is an operation, and the depot's
//! scanners take them in turn. If it is an insert, the slot decides its key. Scanners' clocks differ, but
//! that moves the moment at which a slot is *due*, not its key. So keys arrive out of order as they should,
//! and yet the keys that follow a given one are simply those of the next slots.

use std::ops::Range;
use std::time::Duration;

use super::marks::Marks;
use super::record::{Key, mix};
use super::retention::Retention;
use crate::args::Traffic;

const YEAR_NANOS: u64 = 365 * 86_400 * 1_000_000_000;
/// Overwrites aim at recent keys, so only this many of the preloaded ones need a mark for them.
pub const MARKED_PAST: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot(pub u64);

impl Slot {
    pub const NOW: Slot = Slot(1 << 48);

    pub fn word(self) -> u64 {
        self.0 / 64
    }

    pub fn bit(self) -> u64 {
        1 << (self.0 % 64)
    }
}

/// The preloaded slots, or those of this run.
#[derive(Clone, Copy)]
pub struct Era {
    pub seed: u64,
    pub slots: u64,
    /// The time of [`Slot::NOW`], since 1970.
    pub origin_nanos: u64,
    pub gap_nanos: f64,
}

impl Era {
    pub fn slots_in(&self, span: Duration) -> u64 {
        (span.as_nanos() as f64 / self.gap_nanos) as u64
    }
}

pub struct Depot {
    pub number: u32,
    pub scanners: u64,
    pub past: Era,
    pub present: Era,
    /// No data gets older than this.
    longest_life: Duration,
    pub inserted: Marks,
    pub overwritten: Marks,
}

impl Depot {
    pub fn new(number: u32, scanners: u64, past: Era, present: Era, retention: Option<Retention>) -> Depot {
        let span =
            retention.map_or(u64::MAX, |retention| present.slots_in(retention.memory())).min(present.slots);
        let longest_life = retention.map_or(Duration::from_nanos(u64::MAX), |retention| retention.0);
        let marked_past = past.slots.min(MARKED_PAST);
        let overwritten = Marks::new(Slot(Slot::NOW.0 - marked_past), marked_past + span);
        Depot {
            number,
            scanners,
            past,
            present,
            longest_life,
            inserted: Marks::new(Slot::NOW, span),
            overwritten,
        }
    }

    /// The slot whose time is about `age` before that of `now`, or else the first.
    pub fn slot_before(&self, now: Slot, age: Duration) -> Slot {
        let elapsed = Duration::from_nanos(((now.0 - Slot::NOW.0) as f64 * self.present.gap_nanos) as u64);
        match age.checked_sub(elapsed) {
            None => Slot(now.0 - self.present.slots_in(age)),
            Some(rest) => Slot(Slot::NOW.0 - self.past.slots_in(rest).min(self.past.slots)),
        }
    }

    pub fn slots(&self) -> Range<Slot> {
        Slot(Slot::NOW.0 - self.past.slots)..Slot(Slot::NOW.0 + self.present.slots)
    }

    /// Which of 64 slots hold a record that was acknowledged.
    pub fn acknowledged(&self, word: u64) -> u64 {
        if word < Slot::NOW.word() { u64::MAX } else { self.inserted.word(word) }
    }

    /// Whether this run has had an insert or an overwrite of the slot's key acknowledged.
    pub fn was_written(&self, slot: Slot) -> bool {
        (self.inserted.word(slot.word()) | self.overwritten.word(slot.word())) & slot.bit() != 0
    }

    /// The slot's key, and whether it has its proper place among its neighbours'.
    pub fn key(&self, slot: Slot, traffic: &Traffic) -> (Key, bool) {
        let (era, nanos, on_time) = if slot < Slot::NOW {
            let age = (Slot::NOW.0 - slot.0) as f64 * self.past.gap_nanos;
            (&self.past, self.past.origin_nanos - age as u64, true)
        } else {
            let elapsed = ((slot.0 - Slot::NOW.0) as f64 * self.present.gap_nanos) as u64;
            let odd_time = self.odd_time(slot, elapsed, traffic);
            (&self.present, odd_time.unwrap_or(self.present.origin_nanos + elapsed), odd_time.is_none())
        };
        // Multiplying by an odd number loses nothing, so even a stuck clock never repeats a key.
        let serial = (slot.0 as u32 ^ era.seed as u32).wrapping_mul((era.seed >> 32) as u32 | 1);
        (Key::new(self.number, nanos, serial), on_time)
    }

    /// The time on an insert that does not land at the right edge.
    fn odd_time(&self, slot: Slot, elapsed: u64, traffic: &Traffic) -> Option<u64> {
        let origin = self.present.origin_nanos;
        let dice = mix(!self.present.seed, slot.0);
        if traffic.random_keys {
            return Some(origin - dice % YEAR_NANOS);
        }
        if fraction(dice) < traffic.late {
            let oldest = self.past.origin_nanos - (self.past.slots as f64 * self.past.gap_nanos) as u64;
            let age = (origin + elapsed - oldest).min(self.longest_life.as_nanos() as u64);
            let limit = traffic.late_by.map_or(age, |limit| limit.as_nanos() as u64);
            return Some((origin + elapsed).saturating_sub((fraction(mix(dice, 0)) * limit as f64) as u64));
        }
        let odd_clocks = traffic.stuck_clocks + traffic.ahead_clocks + traffic.backward_clocks;
        if odd_clocks == 0.0 {
            return None;
        }
        match fraction(mix(self.present.seed ^ 1, (slot.0 - Slot::NOW.0) % self.scanners)) {
            clock if clock < traffic.stuck_clocks => Some(origin),
            clock if clock < traffic.stuck_clocks + traffic.ahead_clocks => {
                Some(origin + elapsed + YEAR_NANOS)
            }
            clock if clock < odd_clocks => Some(origin - elapsed),
            _ => None,
        }
    }
}

/// Evenly spread over `[0, 1)`.
pub fn fraction(hash: u64) -> f64 {
    (hash >> 11) as f64 / (1u64 << 53) as f64
}
