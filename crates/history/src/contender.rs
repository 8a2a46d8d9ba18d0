//! Operations that give the check of [revisions](crate::revisions) something to find.

use std::collections::BTreeMap;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_wire::{Condition, Conditional, Op, Outcome, Revision, Write};

/// Draws lookups and conditional writes. They name the revision that was last seen of their key, so many race for the same one.
#[derive(Default)]
pub struct Contender {
    seen: BTreeMap<Bytes, Revision>,
}

impl Contender {
    /// Returns an operation on `key`. No other put may have `value`.
    pub fn draw(&self, key: Bytes, value: Bytes, rng: &mut Rng) -> Op {
        let unchanged = self.seen.get(&key).map_or(Condition::Absent, |&seen| Condition::Revision(seen));
        let (value, condition) = match rng.u8(..12) {
            0..3 => return Op::Lookup { key },
            3..7 => (Some(value), Some(unchanged)),
            7..9 => (Some(value), Some(Condition::Absent)),
            9..11 => (None, Some(unchanged)),
            _ => (Some(value), None),
        };
        Op::Write { id: None, write: Write::Conditional(Conditional::new(key, value, condition)) }
    }

    /// Takes the revision from an answer about `key`, if it has one.
    pub fn note(&mut self, key: &Bytes, outcome: &Outcome) {
        if let Outcome::Found { revision, .. } | Outcome::Revised(revision) = outcome {
            self.seen.insert(key.clone(), *revision);
        }
    }
}
