//! The histories of the groups through which this group's leaves have come.
//!
//! A client may have seen a write that such a group lost before it gave the leaf away. While that group is down, only
//! what its handoff carried can show that.
//!
//! A receipt that lies beyond the carried history may be of a term that was lost whole, or of one after the handoff. Its
//! [date](Receipt::date) tells them apart. Dates never fall within one history, so no clock can get a true receipt refused.

use rightlink_tree::GroupId;
use rightlink_wire::Receipt;
use serde::{Deserialize, Serialize};

use crate::base::identity::history::{Ending, Prefix};
use crate::base::identity::incarnation::IncarnationDigest;

/// Every handoff of leaves carries them all, in about 3 KiB at most.
const ENDINGS_KEPT: usize = 64;
const TERMS_KEPT: usize = 4;

/// What a group knows of the past of its leaves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Givers {
    /// The nearest and latest giver is first.
    histories: Vec<GiverHistory>,
    /// The group's own date, which is no earlier than any giver's.
    date: u32,
    /// The group's incarnations when it last raised that. It cannot go back without changing them.
    dated_in: IncarnationDigest,
}

/// How a group's log ended when it sent leaves that may now be here, and its date then.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct GiverHistory {
    group: GroupId,
    ending: Ending,
    date: u32,
}

impl Givers {
    /// Returns the date that the group's receipts have.
    pub fn date(&self) -> u32 {
        self.date
    }

    /// Whether the date has been raised since the group, which has these incarnations, could last have gone back.
    pub fn is_dated_in(&self, incarnations: IncarnationDigest) -> bool {
        self.dated_in == incarnations
    }

    /// Raises the date. The time of day takes it past those of a lost history too.
    pub fn raise_date(&mut self, now: u32, incarnations: IncarnationDigest) {
        (self.date, self.dated_in) = (self.date.saturating_add(1).max(now), incarnations);
    }

    /// Returns what a handoff carries from `group`, whose own givers these are.
    pub fn passed_on_by(&self, group: GroupId, mut ending: Ending) -> Givers {
        ending.keep_latest_terms(TERMS_KEPT);
        let mut passed = self.clone();
        passed.merge(Givers {
            histories: vec![GiverHistory { group, ending, date: self.date }],
            ..Givers::default()
        });
        passed
    }

    /// Adds what a handoff has carried. Of two endings of one group the longer is kept, or both if they have forked.
    pub fn merge(&mut self, arrived: Givers) {
        self.date = self.date.max(arrived.date);
        for known in std::mem::replace(&mut self.histories, arrived.histories) {
            let is_same_history = |other: &&mut GiverHistory| {
                other.group == known.group
                    && !other.ending.rules_out(known.ending.whole())
                    && !known.ending.rules_out(other.ending.whole())
            };
            match self.histories.iter_mut().find(is_same_history) {
                Some(other) if other.ending.whole().index < known.ending.whole().index => *other = known,
                Some(_) => {}
                None => self.histories.push(known),
            }
        }
        self.histories.truncate(ENDINGS_KEPT);
    }

    /// Whether some leaves have come from a history of the receipt's group that cannot have its entries.
    pub fn rule_out(&self, receipt: &Receipt) -> bool {
        self.histories.iter().filter(|giver| giver.group == receipt.group).any(|giver| {
            let (ending, prefix) = (&giver.ending, giver.ending.resolve(Prefix::of(receipt)));
            if receipt.date() < giver.date { ending.lacks(prefix) } else { ending.rules_out(prefix) }
        })
    }
}
