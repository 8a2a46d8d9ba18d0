//! Which of a group's records have their entries in the [parcel index](crate::ops::index). It is part of the ledger.

use rightlink_tree::{Fences, High, Key, Revision};
use serde::{Deserialize, Serialize};

use crate::roster::IndexBuild;

/// Further debts are joined with the last, so that the ledger stays small while entries cannot be delivered.
const MAX_DEBTS: usize = 256;

/// While the index is on, every record that the group serves has its entry, unless its revision is `since` or greater or a
/// debt covers it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Indexed {
    pub build: IndexBuild,
    pub since: Revision,
    pub debts: Vec<Debt>,
    /// The same as `since`, for the leaves of the open handoffs. It stands still, since nobody indexes those here.
    pub leaving_since: Revision,
    /// In format 8, an operator has given up entries here. Later formats note that in a field that goes with the leaves.
    pub has_lost_entries: bool,
    last_debt: DebtId,
}

/// The records of these keys may lack their entries, from this revision on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Debt {
    pub id: DebtId,
    pub keys: Fences,
    pub since: Revision,
}

/// The records of a debt whose keys are below `end` have those of their entries that are below `next`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortedPayment {
    pub debt: DebtId,
    pub end: High,
    pub next: Key,
}

/// Keys may leave and come back with a new debt, which the payment of an old one must not cancel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DebtId(u64);

impl Indexed {
    /// Begins a build, in a group whose next change has the revision `since`.
    pub fn begin(&mut self, build: IndexBuild, since: Revision) {
        *self = Indexed { build, since, last_debt: self.last_debt, ..Indexed::default() };
        self.owe(Fences::all(), Revision::NONE);
    }

    pub fn owe(&mut self, mut keys: Fences, mut since: Revision) {
        if !self.build.is_on() {
            return;
        }
        let is_full = self.debts.len() >= MAX_DEBTS;
        if let Some(last) = self.debts.pop_if(|last| is_full || (last.keys == keys && last.since == since)) {
            keys = Fences { low: keys.low.min(last.keys.low), high: keys.high.max(last.keys.high) };
            since = since.min(last.since);
        }
        self.last_debt.0 += 1;
        self.debts.push(Debt { id: self.last_debt, keys, since });
    }

    /// Returns the keys among which format 9 took oddly dated scans for text, and made no entries for them.
    pub fn keys_like_text() -> Fences {
        Fences::new(b"    ", Some(rightlink_wire::RESERVED_START))
    }

    /// Owes those entries, as the group passes into format 10. The leaves of its open handoffs may lack them too.
    pub fn owe_odd_dates(&mut self) {
        self.owe(Indexed::keys_like_text(), Revision::NONE);
        self.leaving_since = Revision::NONE;
    }

    /// Notes that a debt's keys below `end` have their entries.
    pub fn pay(&mut self, id: DebtId, end: &High) {
        self.debts.retain_mut(|debt| match end.key() {
            _ if debt.id != id => true,
            Some(end) if debt.keys.high.is_above(end) => {
                debt.keys.low = end.max(&debt.keys.low).clone();
                true
            }
            _ => false,
        });
    }

    /// Returns the least revision from which a record among `keys` may lack its entry.
    pub fn least_owed(&self, keys: &Fences) -> Revision {
        let debts = self.debts.iter().filter(|debt| debt.keys.overlaps(keys));
        debts.map(|debt| debt.since).fold(self.since, Revision::min)
    }
}
