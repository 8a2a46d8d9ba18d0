//! Tagging the receipts that this machine gives, and judging whether one that a group lacks was ever given.
//!
//! A refusal never depends on a tag, which only decides between the alarm and a lesser one. A receipt has room for a short tag,
//! so each caller gets one guess: once it has presented a wrong tag, its word raises only the lesser alarm here.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::GroupId;
use rightlink_wire::{CallerNumber, Receipt, Seen};

use crate::base::places::Holder;
use crate::env::Env;
use crate::roster::{Change, ReceiptKey, Roster};
use crate::{MachineId, PartyId};

/// A proxy could invent callers. So once this many of its callers have presented a wrong tag, one right tag may be luck, and
/// it takes two.
const FORGERS_FOR_ONE_TAG: usize = 8;
/// This many guesses are as unlikely to hit two tags. After them, none of the proxy's callers is believed.
const FORGERS_FOR_TWO_TAGS: usize = 8192;

#[derive(Default)]
pub struct ReceiptTags {
    /// The key of the last roster that had one. A recovery hands out rosters that have none.
    last_key: Option<ReceiptKey>,
    /// The driver's key, for a cluster that has yet to have one.
    pub spare_key: Option<ReceiptKey>,
    guesses: BTreeMap<Holder, Guesses>,
    /// All the answers to one entry or one round have the same receipt.
    last_tagged: Cell<Option<((ReceiptKey, Receipt), Receipt)>>,
}

/// What one party and the callers behind it have presented.
#[derive(Default)]
struct Guesses {
    forgers: BTreeSet<Option<CallerNumber>>,
    /// The first receipt whose right tag may have been luck.
    hit: Option<Receipt>,
}

impl Guesses {
    /// Notes a receipt whose tag is right, and says whether that is beyond the party's luck.
    fn is_proof(&mut self, receipt: Receipt) -> bool {
        // The tag does not cover the number of the recovery.
        let receipt = Receipt { recovery: 0, ..receipt };
        self.forgers.len() < FORGERS_FOR_ONE_TAG || *self.hit.get_or_insert(receipt) != receipt
    }
}

impl ReceiptTags {
    /// Returns the receipt as a client is given it. Without a key it still has the tagged form, so that a later one is greater.
    #[inline]
    pub fn tag(&self, receipt: Receipt, roster: &Roster) -> Receipt {
        let Some(key) = self.key(roster) else { return receipt.with_tag(0) };
        let known = self.last_tagged.get().filter(|&(of, _)| of == (key, receipt));
        let (_, tagged) = known.unwrap_or_else(|| ((key, receipt), key.tag(receipt)));
        self.last_tagged.set(Some(((key, receipt), tagged)));
        tagged
    }

    /// Says whether the cluster has given all these receipts of `group`. Without a key nothing shows that.
    pub fn believes(
        &mut self,
        (machine, sender): (MachineId, PartyId),
        seen: &Seen,
        group: GroupId,
        roster: &Roster,
    ) -> bool {
        let Some(key) = self.key(roster) else { return false };
        let (party, caller) = sender.split();
        let guesses = self.guesses.entry((machine, party)).or_default();
        if guesses.forgers.contains(&caller) || guesses.forgers.len() >= FORGERS_FOR_TWO_TAGS {
            return false;
        }
        let mut of_group = seen.receipts().iter().copied().filter(|receipt| receipt.group == group);
        let Some(unproven) = of_group.clone().find(|&receipt| key.tag(receipt) != receipt) else {
            return of_group.any(|receipt| guesses.is_proof(receipt));
        };
        // One without a tag is no guess. It may have been given before the cluster had a key.
        if unproven.has_tag() {
            guesses.forgers.insert(caller);
        }
        false
    }

    /// Has the roster take a key if it has none, or send its key again if this machine's copy has come without it.
    ///
    /// The first machine that is not missing gives the key. So a cluster that goes back to images without one takes the same
    /// again, and still knows the receipts that it has lost.
    pub fn tick(env: &mut Env) {
        let (tags, roster) = (&mut env.identity.receipt_tags, &env.net.cx.roster);
        tags.last_key = tags.key(roster);
        let giver = || roster.machines.iter().find(|(_, entry)| !entry.missing).map(|(&id, _)| id);
        if roster.receipt_key().is_none()
            && (roster.is_receipt_key_withheld() || giver() == Some(env.net.cx.me))
            && roster.recovery().is_none()
            && !roster.is_unfinished_fork()
            && let Some(key) = tags.last_key.or(tags.spare_key)
        {
            env.net.hand_in(Change::OfferReceiptKey { key, lacked_in: roster.edition });
        }
    }

    #[inline]
    fn key(&self, roster: &Roster) -> Option<ReceiptKey> {
        roster.receipt_key().or(self.last_key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::Applicant;
    use crate::{ClientId, ClusterId, Start};

    #[test]
    fn nobody_is_believed_while_the_cluster_has_no_key() {
        let founder = Applicant { address: "a:1".into(), zone: String::new(), start: Start(1) };
        let (roster, mut tags) =
            (Roster::found(ClusterId(1), Default::default(), &[founder]), ReceiptTags::default());
        let given = tags.tag(Receipt { group: GroupId(1), index: 9, hash: 5, recovery: 0 }, &roster);
        assert!(!tags.believes(
            (MachineId(1), ClientId(1).party()),
            &Seen::new(0, vec![given]),
            given.group,
            &roster
        ));
    }

    #[test]
    fn a_caller_has_one_guess_and_silences_no_other_behind_its_proxy() {
        let founder = Applicant { address: "a:1".into(), zone: String::new(), start: Start(1) };
        let mut roster = Roster::found(ClusterId(1), Default::default(), &[founder]);
        roster.offer_receipt_key(ReceiptKey([7; 16]), 0);
        assert_eq!(roster.without_receipt_key().receipt_key(), None);
        let mut tags = ReceiptTags::default();
        let plain = Receipt { group: GroupId(1), index: 9, hash: 5, recovery: 0 };
        let given = tags.tag(plain, &roster);
        let another = tags.tag(Receipt { index: 10, ..plain }, &roster);
        let mut believes = |caller, receipts: &[Receipt]| {
            let sender = (MachineId(1), ClientId(7 << 48).party().with_caller(CallerNumber::new(caller)));
            tags.believes(sender, &Seen::new(0, receipts.into()), plain.group, &roster)
        };
        let forged = Receipt { hash: 6, ..given };
        assert!(!believes(1, &[plain]) && believes(1, &[given]));
        assert!(!believes(1, &[given, forged]) && !believes(1, &[given]));
        assert!(believes(2, &[given]));
        (3..20).for_each(|invented_caller| assert!(!believes(invented_caller, &[forged])));
        assert!(!believes(20, &[given]));
        assert!(!believes(21, &[given, Receipt { recovery: 1, ..given }]), "one lucky guess counts twice");
        assert!(believes(22, &[another]) && believes(22, &[another]), "the forgers silence the others");
        (100..9000).for_each(|invented_caller| assert!(!believes(invented_caller, &[forged])));
        assert!(!believes(22, &[another]));
    }
}
