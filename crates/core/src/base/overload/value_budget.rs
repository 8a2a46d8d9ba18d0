//! The rule by which a machine admits the values of writes to its memory.
//!
//! Values wait in three places: in the driver's queue, in searches, and with leaders. Each place has a budget in bytes, and
//! counts a value as it takes it on. The readings of the process's memory come too seldom for that. What passes through
//! the links to other machines and through a leader's log is a copy of what waits in one of those places.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rightlink_wire::Op;

use crate::MachineId;
use crate::base::places::Holder;

/// What each place may hold of values. It may hold twice as much for the sake of those that ask for little.
pub const VALUE_BUDGET_BYTES: usize = 16 << 20;
/// A group gets more only while it has less than this many bytes for each that is still free. So one alone can have seven
/// eighths of a budget.
const HELD_PER_FREE: usize = 7;
/// A group that holds less than one part in so many of a budget asks for little.
const MODEST_PARTS: usize = 32;
/// No value of up to this size is refused for want of memory. The limits on the number of requests bound those.
pub const PETTY_VALUE_BYTES: usize = 256;
/// What a party holds at a leader beyond this is its excess, for which no other party is refused.
const MODEST_PARTY_BYTES: usize = 128 << 10;

/// Returns the size of an operation's value, or zero if that is petty.
#[inline]
pub fn large_value_bytes(op: &Op) -> usize {
    let Op::Write { write, .. } = op else { return 0 };
    write.value().map(|value| value.len()).filter(|&bytes| bytes > PETTY_VALUE_BYTES).unwrap_or(0)
}

/// Whether a group that holds `own` bytes may have another value, in a place that holds `total`. Groups that serve nobody
/// can fill the budget, but cannot keep writes from the others by that (Rule 5).
pub fn admits(own: usize, total: usize, budget: usize) -> bool {
    own / HELD_PER_FREE < budget.saturating_sub(total) || admits_as_modest(own, total, budget)
}

/// Whether a holder of `own` bytes asks for so little that it may have a value beyond the budget.
pub fn admits_as_modest(own: usize, total: usize, budget: usize) -> bool {
    own < budget / MODEST_PARTS && total < 2 * budget
}

/// The most that one party or one group may hold. Either can ask for little many times over, on many connections, for many
/// groups or for many parties, and must still leave some of the doubled budget to the others.
pub const fn largest_share(budget: usize) -> usize {
    2 * budget / (HELD_PER_FREE + 1) * HELD_PER_FREE
}

/// The size of the values that some queries hold. Its clones share the count.
#[derive(Clone, Debug, Default)]
pub struct HeldBytes(Arc<AtomicUsize>);

impl HeldBytes {
    pub fn get(&self) -> usize {
        self.0.load(Relaxed)
    }
}

/// Keeps a query's value counted, for its party, its leader and for the whole machine, until it is dropped.
#[derive(Debug)]
pub struct Charge {
    accounts: [HeldBytes; 4],
    bytes: usize,
}

/// Whether a query's value has been admitted by a leader.
#[derive(Debug, Default)]
pub enum Claim {
    /// It has not asked yet, or needs no admission.
    #[default]
    None,
    Granted(Box<Charge>),
    /// The query must be answered without waiting.
    Denied,
}

/// The values that one leader holds.
#[derive(Default)]
pub struct LeaderBudget {
    by_holder: BTreeMap<Option<Holder>, HeldBytes>,
    /// The same, with each caller of a proxy or a gateway apart.
    by_sender: BTreeMap<Option<Holder>, HeldBytes>,
    modest: HeldBytes,
    excess: HeldBytes,
}

impl LeaderBudget {
    /// Asks for room for so many bytes, unless that has been granted already.
    #[inline]
    pub fn claim(&mut self, claim: &mut Claim, bytes: usize, sender: Option<Holder>, machine: &HeldBytes) {
        if matches!(claim, Claim::Granted(_)) {
            return;
        }
        let own = self.modest.get() + self.excess.get();
        let is_admitted = admits(own, machine.get(), VALUE_BUDGET_BYTES)
            || (machine.get() < largest_share(VALUE_BUDGET_BYTES)
                && self.lets_pass(sender, own, VALUE_BUDGET_BYTES));
        match is_admitted {
            true => self.count(claim, bytes, sender, machine),
            false => *claim = Claim::Denied,
        }
    }

    /// Counts so many bytes whether or not there is room, unless they have been granted already.
    pub fn count(&mut self, claim: &mut Claim, bytes: usize, sender: Option<Holder>, machine: &HeldBytes) {
        if matches!(claim, Claim::Granted(_)) {
            return;
        }
        let caller = self.by_sender.entry(by_any_machine(sender)).or_default();
        let party = self.by_holder.entry(holder_of(sender)).or_default();
        let leader = if party.get() < MODEST_PARTY_BYTES { &self.modest } else { &self.excess };
        let accounts = [caller.clone(), party.clone(), leader.clone(), machine.clone()];
        accounts.iter().for_each(|account| _ = account.0.fetch_add(bytes, Relaxed));
        *claim = Claim::Granted(Box::new(Charge { accounts, bytes }));
    }

    /// Says whether a party may add to a full place of this leader, which holds `bytes`. One that holds little may, up to half of
    /// the `limit` more, if the place is full of other parties' excess. A caller that holds little where its proxy holds
    /// much gets only a quarter, since the proxy may have invented it.
    pub fn lets_pass(&self, sender: Option<Holder>, bytes: usize, limit: usize) -> bool {
        let is_modest = |held: Option<&HeldBytes>| held.is_none_or(|held| held.get() < MODEST_PARTY_BYTES);
        let parts = if is_modest(self.by_holder.get(&holder_of(sender))) { 2 } else { 4 };
        is_modest(self.by_sender.get(&by_any_machine(sender)))
            && bytes < self.excess.get().min(limit) + limit / parts
    }

    /// Forgets the parties that hold nothing.
    pub fn tick(&mut self) {
        self.by_holder.retain(|_, held| held.get() > 0);
        self.by_sender.retain(|_, held| held.get() > 0);
    }
}

/// Leaves out the machine if the party has a number, which is the same on all of them.
fn by_any_machine(sender: Option<Holder>) -> Option<Holder> {
    sender.map(|(machine, party)| (if party.has_number() { MachineId(0) } else { machine }, party))
}

fn holder_of(sender: Option<Holder>) -> Option<Holder> {
    by_any_machine(sender).map(|(machine, party)| (machine, party.split().0))
}

impl Claim {
    pub fn is_denied(&self) -> bool {
        matches!(self, Claim::Denied)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.accounts.iter().for_each(|account| _ = account.0.fetch_sub(self.bytes, Relaxed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VALUE_BYTES: usize = 64 << 10;

    #[test]
    fn a_flood_through_many_machines_leaves_room_in_the_queue_for_another_party() {
        let limit = 8 << 20;
        let sender = |machine, number: u64| Some((MachineId(machine), crate::ClientId(number << 48).party()));
        for machines in [31, 32, 400] {
            let (mut leader, held, mut claims) = (LeaderBudget::default(), HeldBytes::default(), Vec::new());
            for flooder in (0..400).map(|write| sender(write % machines, 1)) {
                if held.get() < limit || leader.lets_pass(flooder, held.get(), limit) {
                    claims.push(Claim::None);
                    leader.claim(claims.last_mut().unwrap(), VALUE_BYTES, flooder, &held);
                }
            }
            assert!(leader.lets_pass(sender(0, 2), held.get(), limit), "a flood through {machines} machines");
        }
    }

    /// Returns the claims that a new leader is granted before the first is denied.
    fn take_all(machine: &HeldBytes) -> Vec<Claim> {
        let mut leader = LeaderBudget::default();
        let claims = std::iter::repeat_with(|| {
            let mut claim = Claim::None;
            leader.claim(&mut claim, VALUE_BYTES, None, machine);
            claim
        });
        claims.take_while(|claim| !claim.is_denied()).collect()
    }

    #[test]
    fn groups_that_answer_nothing_leave_room_for_the_next_and_together_keep_to_twice_the_budget() {
        let machine = HeldBytes::default();
        let stuck: Vec<_> = (0..100).map(|_| take_all(&machine)).collect();
        assert!(stuck[..32].iter().all(|claims| claims.len() >= 8));
        assert_eq!(stuck.iter().map(Vec::len).sum::<usize>() * VALUE_BYTES, 2 * VALUE_BUDGET_BYTES);
        drop(stuck);
        assert_eq!(take_all(&machine).len() * VALUE_BYTES, VALUE_BUDGET_BYTES / 8 * 7);
    }
}
