//! The histories of the groups through which this group's leaves have come.
//!
//! A client may have seen a write that such a group lost before it gave the leaf away. While that group is down, only
//! what its handoff carried can show that.

use rightlink_tree::GroupId;
use rightlink_wire::Receipt;
use serde::{Deserialize, Serialize};

use crate::base::identity::history::{Ending, Prefix};

/// Every handoff of leaves carries them all, in about 3 KiB at most.
const ENDINGS_KEPT: usize = 64;
const TERMS_KEPT: usize = 4;

/// How each giver's log ended when it sent leaves that may now be here. The nearest and latest giver is first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Givers(Vec<(GroupId, Ending)>);

impl Givers {
    /// Returns what a handoff carries from `group`, whose own givers these are.
    pub fn passed_on_by(&self, group: GroupId, mut ending: Ending) -> Givers {
        ending.keep_latest_terms(TERMS_KEPT);
        let mut passed = self.clone();
        passed.merge(Givers(vec![(group, ending)]));
        passed
    }

    /// Adds what a handoff has carried. Of two endings of one group the longer is kept, or both if they have forked.
    pub fn merge(&mut self, arrived: Givers) {
        for (group, ending) in std::mem::replace(self, arrived).0 {
            let is_same_history =
                |other: &Ending| !other.rules_out(ending.whole()) && !ending.rules_out(other.whole());
            match self.0.iter_mut().find(|(of, other)| *of == group && is_same_history(other)) {
                Some((_, other)) if other.whole().index < ending.whole().index => *other = ending,
                Some(_) => {}
                None => self.0.push((group, ending)),
            }
        }
        self.0.truncate(ENDINGS_KEPT);
    }

    /// Whether some leaves have come from a history of the receipt's group that cannot have its entries.
    pub fn rule_out(&self, receipt: &Receipt) -> bool {
        self.0.iter().any(|(group, ending)| *group == receipt.group && ending.rules_out(Prefix::of(receipt)))
    }
}
