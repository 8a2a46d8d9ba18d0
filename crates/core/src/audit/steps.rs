//! Which entries are the steps of one range delete.
//!
//! A client's word cannot decide that, or it could erase the same keys again under an entry that is there already. A request
//! is a later step only if it begins where the replicas say that the previous one ended. So one listed act erases no key twice.

use std::collections::BTreeMap;

use rightlink_tree::Key;
use rightlink_wire::{Stamp, WriteId, is_reserved};

use super::{Act, AuditEntry, RequestKey};

/// A key holds a stamp modulo this. It is over four hours, and a group takes no stamp that is more than minutes old.
const STAMP_CYCLE_MS: u64 = 1 << 24;

/// Returns the key of one step of a range delete. It is no hash, for which a caller could find a collision. A number that
/// does not fit has no key, so each attempt with it is listed.
pub fn key_of_erasure(id: WriteId) -> Option<RequestKey> {
    Some((id.session.0, id.number.checked_mul(STAMP_CYCLE_MS)? + within_cycle(id.stamp)))
}

fn within_cycle(stamp: Stamp) -> u64 {
    stamp.0 % STAMP_CYCLE_MS
}

/// Drops each range delete that the `effects` show to go on from an earlier one of its session.
pub(super) fn without_later_steps(mut acts: Vec<AuditEntry>, effects: &[AuditEntry]) -> Vec<AuditEntry> {
    // An effect has the first key and the stamp of its request. If several match, the request may have had the widest.
    let mut ends = BTreeMap::new();
    for effect in effects {
        if let Act::Erased(keys, _) = &effect.act {
            let end = ends.entry((keys.low.clone(), within_cycle(effect.id.stamp()))).or_insert(&keys.high);
            *end = (*end).max(&keys.high);
        }
    }
    // The step that each delete may take next, with the time of the entry that is listed for it.
    let mut expected = BTreeMap::new();
    // A step in the parcel index's range has no effect, so the next may begin at any later key.
    let mut idle = BTreeMap::new();
    acts.sort_by_key(|entry| entry.request);
    acts.retain(|entry| {
        let (Act::Erase(keys), Some((session, step))) = (&entry.act, entry.request) else { return true };
        let from =
            |low| (Vec::from_iter(entry.author.names().map(String::from)), session, low, keys.high.clone());
        let after_idle =
            idle.remove(&from(Key::default())).filter(|(low, _)| *low < keys.low).map(|(_, time)| time);
        let listed_at =
            expected.remove(&from(keys.low.clone())).or(after_idle).filter(|&time| entry.is_near(time));
        if let Some(cursor) = ends.get(&(keys.low.clone(), step % STAMP_CYCLE_MS)).and_then(|end| end.key()) {
            expected.insert(from(cursor.clone()), listed_at.unwrap_or(entry.time));
        } else if is_reserved(&keys.low) && rightlink_wire::TableId::of(&keys.low).is_none() {
            idle.insert(from(Key::default()), (keys.low.clone(), listed_at.unwrap_or(entry.time)));
        }
        listed_at.is_none()
    });
    acts
}

#[cfg(test)]
mod tests {
    use rightlink_tree::Fences;
    use rightlink_wire::SessionId;

    use super::*;
    use crate::audit::{Author, EntryId};
    use crate::{Start, TimeOfDay};

    #[test]
    fn steps_without_effect_in_the_range_of_the_index_are_one_act_while_they_ascend() {
        let acts = |firsts: [u8; 3]| {
            let steps = (1..).zip(firsts).map(|(number, first)| AuditEntry {
                id: EntryId { tick: number, origin: Start(1) },
                time: TimeOfDay(number),
                author: Author::new("ann", None),
                request: key_of_erasure(WriteId {
                    session: SessionId(7),
                    number,
                    stamp: Stamp(number),
                    settled_below: 0,
                }),
                act: Act::Erase(Fences::new(&[rightlink_wire::RESERVED_START, &[first]].concat(), None)),
            });
            without_later_steps(steps.collect(), &[]).len()
        };
        assert_eq!([acts([1, 2, 3]), acts([1, 2, 2])], [1, 2]);
    }
}
