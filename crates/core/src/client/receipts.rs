//! The receipts that a client keeps, and when it presents them.
//!
//! A group can go back in time only by electing a leader, and that changes the hash in its receipts. So a receipt is
//! presented on each connection until that connection has itself given one with the same hash, and most requests carry none.
//!
//! A client may not know which group will serve a request, or the connection may lead to a proxy. An answer can then come
//! with a new hash although the receipt of its group was not presented. Such a read is made again, with the receipt. Such a
//! write has been made, so both receipts are kept and presented until the group has accepted the older.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};

use indexmap::IndexMap;
use rightlink_tree::GroupId;
use rightlink_wire::{Receipt, Seen};
use rustc_hash::FxBuildHasher;

use super::connections::ConnectionId;
use crate::base::planted::planted;

/// Twice the groups of the largest cluster. Beyond that, the group that answered longest ago is forgotten.
const MAX_GROUPS: usize = 4096;
/// How many receipts of earlier leaders are kept for one group.
const MAX_UNCHECKED: usize = 2;

/// A connection, after the number of its router among those that share their receipts.
type Source = (u32, ConnectionId);

/// One router's handle on its receipts. A clone is for another router, which then presents what this one has seen.
#[derive(Default)]
pub struct SharedReceipts {
    all: Arc<Mutex<Receipts>>,
    router: u32,
}

impl SharedReceipts {
    pub(super) fn lock(&self) -> MutexGuard<'_, Receipts> {
        self.all.lock().expect("nothing panics while it holds the lock")
    }

    pub(super) fn source(&self, connection: ConnectionId) -> Source {
        (self.router, connection)
    }
}

impl Clone for SharedReceipts {
    fn clone(&self) -> SharedReceipts {
        let mut all = self.lock();
        all.last_router += 1;
        SharedReceipts { all: self.all.clone(), router: all.last_router }
    }
}

impl fmt::Debug for SharedReceipts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("SharedReceipts").finish_non_exhaustive()
    }
}

/// The latest receipt of each group, and the highest recovery number.
#[derive(Default)]
pub(super) struct Receipts {
    last_router: u32,
    groups: IndexMap<GroupId, Held, FxBuildHasher>,
    /// The group that answered last. It is the best guess for a request that has no route.
    last_group: Option<GroupId>,
    recovery: u16,
    answers: u64,
}

struct Held {
    latest: Receipt,
    /// Receipts with other hashes, which the group has yet to accept. The oldest is first.
    unchecked: Vec<Receipt>,
    /// The last connections that gave the latest hash without asking another machine: a leader's and a follower's.
    given_on: [Option<Source>; 2],
    /// The count of the client's answers when this group last gave one.
    answered_at: u64,
}

impl Receipts {
    /// Returns what to present on `connection` with a request that `group` is expected to serve. A proxy's or a
    /// gateway's caller may have `passed` more, which is never kept, so that it can refuse only that caller's requests.
    #[inline]
    pub fn present(&self, group: Option<GroupId>, connection: Source, passed: Option<&Seen>) -> Seen {
        let held = group.or(self.last_group).and_then(|group| self.groups.get(&group));
        let due = held.filter(|held| !held.given_on.contains(&Some(connection)));
        let mut seen = passed.cloned().unwrap_or_default();
        if let Some(Held { latest, unchecked, .. }) = due {
            seen = Seen::new(seen.recovery, [seen.receipts(), unchecked, &[*latest]].concat());
        }
        seen.recovery = seen.recovery.max(self.recovery);
        seen
    }

    /// Says whether an answer with this receipt may lack something that the client has seen and has not `presented`. If
    /// so, the next request for that group presents it on any connection.
    #[inline]
    pub fn doubt(&mut self, receipt: &Receipt, presented: &Seen) -> bool {
        let Some(held) = self.groups.get_mut(&receipt.group) else { return false };
        let is_unchecked = |held: &Receipt| {
            let is_same_term = |other: &Receipt| (other.group, other.hash) == (held.group, held.hash);
            !is_same_term(receipt) && !presented.receipts().iter().any(is_same_term)
        };
        let is_doubtful = is_unchecked(&held.latest) || held.unchecked.iter().any(is_unchecked);
        if is_doubtful {
            (held.given_on, self.last_group) = ([None; 2], Some(receipt.group));
        }
        is_doubtful && !planted!(TrustUncheckedRead)
    }

    /// Keeps the receipt of an answer to a request that had `presented` these. `source` is the connection on which it
    /// came, unless the machine there had to ask another.
    #[inline]
    pub fn keep(&mut self, receipt: Receipt, presented: &Seen, source: Option<Source>) {
        self.answers += 1;
        self.recovery = self.recovery.max(receipt.recovery);
        self.last_group = Some(receipt.group);
        let place = self.groups.get_index_of(&receipt.group).unwrap_or_else(|| self.add(receipt));
        let held = &mut self.groups[place];
        held.answered_at = self.answers;
        if held.latest.hash != receipt.hash || !held.unchecked.is_empty() {
            held.reconcile(receipt, presented);
        }
        held.latest.index = held.latest.index.max(receipt.index);
        if source.is_some() && held.unchecked.is_empty() && !held.given_on.contains(&source) {
            held.given_on = [source, held.given_on[0]];
        }
    }

    /// Makes a place for a group's first receipt.
    #[cold]
    fn add(&mut self, latest: Receipt) -> usize {
        if self.groups.len() >= MAX_GROUPS
            && let Some(stalest) = (0..self.groups.len()).min_by_key(|&place| self.groups[place].answered_at)
        {
            self.groups.swap_remove_index(stalest);
        }
        let held = Held { latest, unchecked: Vec::new(), given_on: [None; 2], answered_at: 0 };
        self.groups.insert_full(latest.group, held).0
    }
}

impl Held {
    /// Makes the hash of `receipt` the latest, and drops the receipts that its group has just accepted.
    #[cold]
    fn reconcile(&mut self, receipt: Receipt, presented: &Seen) {
        self.unchecked.push(self.latest);
        self.latest =
            self.unchecked.extract_if(.., |held| held.hash == receipt.hash).last().unwrap_or(receipt);
        // A leader whose disks are full accepts entries that it has logged, but its receipt names only those it has applied.
        let is_accepted = |held: &Receipt| {
            held.index <= receipt.index
                && presented.receipts().iter().any(|presented| presented.implies(held))
        };
        self.unchecked.retain(|held| !is_accepted(held));
        if self.unchecked.len() > MAX_UNCHECKED {
            self.unchecked.remove(1);
        }
        self.given_on = [None; 2];
    }
}

#[cfg(test)]
mod tests {
    use super::super::connections::Connections;
    use super::*;

    const GROUP: GroupId = GroupId(1);

    fn connections() -> [Source; 2] {
        let mut all = Connections::new(fastrand::Rng::with_seed(0));
        ["a", "b"].map(|address| all.introduce(&address.into())).map(|peer| (0, all.id(peer)))
    }

    fn receipt(hash: u64, index: u64) -> Receipt {
        Receipt { group: GROUP, index, hash, recovery: 0 }
    }

    #[test]
    fn a_router_presents_what_another_has_seen_although_their_connections_have_one_number() {
        let (one, [(_, connection), _]) = (SharedReceipts::default(), connections());
        let other = one.clone();
        one.lock().keep(receipt(7, 20), &Seen::default(), Some(one.source(connection)));
        assert!(one.lock().present(Some(GROUP), one.source(connection), None).is_empty());
        let presented = other.lock().present(Some(GROUP), other.source(connection), None);
        assert_eq!(presented.receipts(), [receipt(7, 20)]);
    }

    #[test]
    fn a_receipt_is_presented_until_the_connection_has_itself_given_its_hash() {
        let (mut receipts, [first, second]) = (Receipts::default(), connections());
        receipts.keep(receipt(7, 20), &Seen::default(), Some(first));
        receipts.keep(receipt(7, 10), &Seen::default(), None);
        assert!(receipts.present(Some(GROUP), first, None).is_empty());
        let presented = receipts.present(Some(GROUP), second, None);
        assert_eq!(presented.receipts(), [receipt(7, 20)]);
        receipts.keep(receipt(8, 21), &presented, Some(second));
        assert!(receipts.present(Some(GROUP), second, None).is_empty());
        assert_eq!(receipts.present(None, first, None).receipts(), [receipt(8, 21)]);
    }

    #[test]
    fn a_new_leaders_receipt_replaces_no_receipt_that_it_was_not_shown() {
        let (mut receipts, [connection, _]) = (Receipts::default(), connections());
        (1..10).for_each(|term| receipts.keep(receipt(term, 10 * term), &Seen::default(), Some(connection)));
        let presented = receipts.present(Some(GROUP), connection, None);
        assert_eq!(presented.receipts(), [receipt(1, 10), receipt(8, 80), receipt(9, 90)]);
        assert!(
            receipts.doubt(&receipt(9, 91), &Seen::default()) && !receipts.doubt(&receipt(9, 91), &presented)
        );
        receipts.keep(receipt(9, 91), &presented, Some(connection));
        assert!(receipts.present(Some(GROUP), connection, None).is_empty());
    }

    #[test]
    fn the_group_that_answered_longest_ago_is_forgotten_but_not_its_recovery_number() {
        let (mut receipts, [connection, _]) = (Receipts::default(), connections());
        for group in (2..2 * MAX_GROUPS as u32).map(GroupId) {
            let recovery = u16::from(group.0 == 2);
            receipts.keep(Receipt { group, recovery, ..receipt(1, 1) }, &Seen::default(), None);
            receipts.keep(receipt(1, 1), &Seen::default(), None);
        }
        assert_eq!(receipts.groups.len(), MAX_GROUPS);
        assert_eq!(receipts.present(Some(GROUP), connection, None), Seen::new(1, vec![receipt(1, 1)]));
        assert_eq!(receipts.present(Some(GroupId(2)), connection, None), Seen::new(1, Vec::new()));
    }
}
