//! The secret by which machines tell the receipts that the cluster has given from invented ones.

use std::fmt;
use std::hash::Hasher;

use rightlink_wire::Receipt;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

use crate::roster::Roster;

/// The key of the message authentication code in [receipts](Receipt::with_tag).
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptKey(pub [u8; 16]);

impl ReceiptKey {
    /// Returns the receipt with the tag that this key gives it.
    #[inline]
    pub fn tag(&self, receipt: Receipt) -> Receipt {
        receipt.with_tag(self.code(&[receipt.group.0.into(), receipt.hash, receipt.log_index()]))
    }

    /// Returns the code of these words. Each use of the key must have its own number of them.
    #[inline]
    pub fn code(&self, words: &[u64]) -> u64 {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        words.iter().for_each(|word| hasher.write(&word.to_le_bytes()));
        hasher.finish()
    }
}

impl fmt::Debug for ReceiptKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("ReceiptKey").finish_non_exhaustive()
    }
}

/// What one copy of the roster has of the key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReceiptKeyEntry {
    #[default]
    Absent,
    /// The copy has passed through a caller.
    Withheld,
    /// `asked_in` is the last edition of which some machine's copy lacked the key.
    Present { key: ReceiptKey, asked_in: u64 },
}

impl Roster {
    #[inline]
    pub fn receipt_key(&self) -> Option<ReceiptKey> {
        match self.ext.receipt_key {
            ReceiptKeyEntry::Present { key, .. } => Some(key),
            ReceiptKeyEntry::Absent | ReceiptKeyEntry::Withheld => None,
        }
    }

    pub fn is_receipt_key_withheld(&self) -> bool {
        self.ext.receipt_key == ReceiptKeyEntry::Withheld
    }

    /// Returns the copy that a caller may see.
    pub fn without_receipt_key(&self) -> Roster {
        let mut shown = self.clone();
        if self.receipt_key().is_some() {
            shown.ext.receipt_key = ReceiptKeyEntry::Withheld;
        }
        shown
    }

    /// Takes the key unless it has one. If the edition that was found to lack it is the latest, the next carries it to all.
    pub fn offer_receipt_key(&mut self, offered: ReceiptKey, lacked_in: u64) {
        if self.receipt_key().is_none() || lacked_in == self.edition {
            let key = self.receipt_key().unwrap_or(offered);
            self.ext.receipt_key = ReceiptKeyEntry::Present { key, asked_in: lacked_in };
        }
    }
}
