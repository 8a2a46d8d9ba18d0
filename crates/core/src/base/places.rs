//! The places in a queue, of which no party can take all.

use std::collections::BTreeMap;

use crate::{MachineId, PartyId};

/// A party gets another place only while it holds fewer than so many for each that is free.
const HELD_PER_FREE: usize = 7;
/// A party counts once for each machine that forwards for it. So the places that one holder must leave go only to those that
/// hold at most one for so many that are free, and several hundred of them are needed to take all.
const FREE_PER_HELD: usize = 256;

/// A party as the machine that took its request knows it.
pub type Holder = (MachineId, PartyId);

/// Counts who holds the `MAX` places of a queue.
#[derive(Default)]
pub struct Places<const MAX: usize> {
    taken: usize,
    by_holder: BTreeMap<Option<Holder>, usize>,
}

impl<const MAX: usize> Places<MAX> {
    pub fn has_room_for(&self, holder: Option<Holder>) -> bool {
        let (held, free) =
            (self.by_holder.get(&holder).copied().unwrap_or(0), MAX.saturating_sub(self.taken));
        held / HELD_PER_FREE < free && (free > MAX / (HELD_PER_FREE + 1) || held * FREE_PER_HELD < free)
    }

    pub fn take(&mut self, holder: Option<Holder>) {
        self.taken += 1;
        *self.by_holder.entry(holder).or_default() += 1;
    }

    pub fn give_back(&mut self, holder: Option<Holder>) {
        if let Some(held) = self.by_holder.remove(&holder) {
            self.taken -= 1;
            self.by_holder.extend((held > 1).then_some((holder, held - 1)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClientId;

    #[test]
    fn a_burst_through_every_machine_leaves_a_place_for_another_party() {
        let mut places = Places::<8192>::default();
        for machine in 1..=300 {
            let holder = Some((MachineId(machine), ClientId(1).party()));
            while places.has_room_for(holder) {
                places.take(holder);
            }
        }
        assert!(places.has_room_for(Some((MachineId(1), ClientId(2).party()))));
    }
}
