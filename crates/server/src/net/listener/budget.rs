//! Limits on what the native connections of all parties may hold together.
//!
//! A party has room while it holds less than three quarters of what the others leave. Whatever it holds beyond three
//! quarters of the whole is not counted against the others, so no one party can leave them without room.

use std::sync::Arc;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;

const HELD_PER_FREE: isize = 3;
/// Memory is counted in whole units, so that small requests and replies do not touch counters which threads share.
pub const UNIT_BYTES: usize = 4096;

/// Whether a party that holds `own` bytes of a budget may have more, while all together hold `all`.
pub fn is_within_share(own: isize, all: isize, budget: isize) -> bool {
    own < HELD_PER_FREE * (budget - all)
}

/// One use of memory that is limited for the whole machine.
#[derive(Clone, Copy)]
pub enum Budget {
    /// Unsent replies, and the likely size of those still to come. Without room, requests stay in their sockets.
    ExpectedReplies,
    /// Unsent replies alone. Without room, reads lose their answers. It takes a wrong forecast or hundreds of
    /// connections to get there.
    UnsentReplies,
    /// What has been read from the sockets and not yet decoded. Without room, a large request is refused unless it has
    /// arrived whole.
    Input,
}

impl Budget {
    const ALL: [Budget; 3] = [Budget::ExpectedReplies, Budget::UnsentReplies, Budget::Input];

    fn bytes(self) -> isize {
        match self {
            Budget::ExpectedReplies => 24 << 20,
            // A buffer may be twice as large as the replies in it.
            Budget::UnsentReplies => 64 << 20,
            Budget::Input => 32 << 20,
        }
    }

    fn largest_share(self) -> isize {
        self.bytes() / (HELD_PER_FREE + 1) * HELD_PER_FREE
    }
}

/// The bytes that a party or the whole machine holds of each budget. They are signed, because two threads' changes may
/// reach the machine's count in another order than the party's.
#[derive(Default)]
pub struct Usage([AtomicIsize; Budget::ALL.len()]);

/// What one connection holds of each budget. Dropping it gives that back.
pub struct Holding {
    machine: Arc<Usage>,
    party: Arc<Usage>,
    bytes: [isize; Budget::ALL.len()],
}

impl Holding {
    pub fn new(machine: Arc<Usage>, party: Arc<Usage>) -> Holding {
        Holding { machine, party, bytes: Default::default() }
    }

    /// Whether the connection's party may take more of this budget.
    pub fn has_room(&self, budget: Budget) -> bool {
        let [all, own] = [&self.machine, &self.party].map(|usage| usage.0[budget as usize].load(Relaxed));
        is_within_share(own, all, budget.bytes())
    }

    /// Whether the replies that the connection's party expects may only be queued: behind other parties', which hold more of that
    /// budget, or behind its own unsent ones.
    pub fn has_replies_ahead(&self) -> bool {
        let held = |usage: &Usage, budget: Budget| usage.0[budget as usize].load(Relaxed);
        held(&self.machine, Budget::ExpectedReplies) > 2 * held(&self.party, Budget::ExpectedReplies)
            || held(&self.party, Budget::UnsentReplies) > 0
    }

    /// Notes how much of this budget the connection holds now.
    #[inline]
    pub fn set(&mut self, budget: Budget, bytes: usize) {
        let (index, bytes) = (budget as usize, (bytes - bytes % UNIT_BYTES) as isize);
        let change = bytes - std::mem::replace(&mut self.bytes[index], bytes);
        if change != 0 {
            let before = self.party.0[index].fetch_add(change, Relaxed);
            let counted = |bytes: isize| bytes.min(budget.largest_share());
            self.machine.0[index].fetch_add(counted(before + change) - counted(before), Relaxed);
        }
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        Budget::ALL.into_iter().for_each(|budget| self.set(budget, 0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a connection of a new party that has taken all it can, and how much that is.
    fn take_all(machine: &Arc<Usage>, budget: Budget) -> (Holding, usize) {
        let (mut holding, mut bytes) = (Holding::new(machine.clone(), Arc::default()), 0);
        while holding.has_room(budget) {
            bytes += UNIT_BYTES;
            holding.set(budget, bytes);
        }
        (holding, bytes)
    }

    #[test]
    fn any_number_of_parties_keep_to_a_budget_and_give_it_back() {
        for budget in Budget::ALL {
            let machine = Arc::default();
            let parties: Vec<_> = (0..100).map(|_| take_all(&machine, budget)).collect();
            assert_eq!(parties.iter().map(|(_, bytes)| *bytes as isize).sum::<isize>(), budget.bytes());
            drop(parties);
            assert_eq!(take_all(&machine, budget).1 as isize, budget.largest_share());
        }
    }

    #[test]
    fn a_party_that_is_far_beyond_its_share_leaves_room_for_the_next() {
        for budget in Budget::ALL {
            let machine = Arc::default();
            let (mut hog, _) = take_all(&machine, budget);
            hog.set(budget, 1 << 30);
            assert_eq!(take_all(&machine, budget).1 as isize, budget.largest_share() / 4);
        }
    }
}
