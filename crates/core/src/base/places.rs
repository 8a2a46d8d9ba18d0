//! The places in a queue, of which no party can take all.

use std::collections::BTreeMap;

use crate::{MachineId, PartyId};

/// A party gets another place only while it holds fewer than so many for each that is free.
const HELD_PER_FREE: usize = 7;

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
        self.taken + self.by_holder.get(&holder).map_or(0, |held| held / HELD_PER_FREE) < MAX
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
