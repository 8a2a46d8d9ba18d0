//! Which records a recovery has salvaged and nobody has written since, and how old they are.
//!
//! A recovery gives each record a new revision. Without this list, a merge could not tell whether its backup is newer.

use std::cmp::Reverse;

use rightlink_tree::{Fences, GroupId, Revision};
use rightlink_wire::Receipt;
use serde::{Deserialize, Serialize};

use crate::base::codec;
use crate::base::identity::history::{Ending, Prefix};
use crate::roster::Roster;

/// Every amendment of the roster carries the list. It holds some 300 with usual keys.
const MAX_BYTES: usize = 16 << 10;

/// The leaves that a successor has adopted in one log entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvaged {
    pub keys: Fences,
    /// The group whose replica they were read from.
    pub group: GroupId,
    /// The greatest revision that the survivor had among these keys.
    pub newest: Revision,
    /// Every later write of these keys has a greater revision than this.
    pub adopted_by: Revision,
}

/// The most recently written are first, and are kept. It is their records that a lost write is likeliest to have replaced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvages(pub(super) Vec<Salvaged>);

impl Salvages {
    pub fn extend(&mut self, more: impl IntoIterator<Item = Salvaged>) {
        self.0.extend(more);
        self.0.sort_by_key(|salvaged| Reverse((salvaged.newest, salvaged.adopted_by)));
        self.0.dedup();
        let mut bytes = 0;
        self.0.retain(|salvaged| {
            bytes += codec::encoded_len(salvaged);
            bytes <= MAX_BYTES
        });
    }
}

impl Salvaged {
    /// Whether the log that gave this `receipt`, and has these `terms`, is known to begin with the one that was salvaged.
    pub fn precedes(&self, receipt: &Receipt, terms: &Ending, roster: &Roster) -> bool {
        let later = Prefix::of(receipt);
        let is_earlier = |log: Prefix| log.index <= later.index && terms.may_lead_to(log);
        receipt.group == self.group
            && terms.may_lead_to(later)
            && roster.all_endings(self.group, |ending| is_earlier(ending.whole()))
    }
}

impl Roster {
    /// Returns what recoveries have salvaged of the leaf of `key`.
    pub fn salvages_of(&self, key: &[u8]) -> impl Iterator<Item = &Salvaged> {
        self.ext.salvages.0.iter().filter(|salvaged| salvaged.keys.contains(key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::identity::findings::{Finding, note};
    use crate::roster::{Applicant, RunId};
    use crate::{ClusterId, Start};

    #[test]
    fn what_was_salvaged_counts_only_until_the_next_run_of_a_recovery() {
        let founder = Applicant { address: "m1".to_owned().into(), zone: String::new(), start: Start(0) };
        let mut roster = Roster::found(ClusterId(1), Default::default(), &[founder]);
        let salvaged =
            Salvaged { keys: Fences::all(), group: GroupId(1), newest: Revision(5), adopted_by: Revision(9) };
        let listed_after_note = |roster: &mut Roster| {
            note(roster, RunId(1), Finding::Salvaged(Salvages(vec![salvaged.clone()])));
            roster.salvages_of(b"key").count()
        };
        roster.open_recovery(RunId(1));
        assert_eq!(listed_after_note(&mut roster), 1);
        roster.open_recovery(RunId(2));
        assert_eq!(listed_after_note(&mut roster), 0);
    }
}
