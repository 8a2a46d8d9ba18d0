//! Which history of the roster's group an edition comes from.
//!
//! If a majority of that group goes back to old disks, it numbers its next editions as it has numbered others before.
//! A disk that was left out of the restore may still have those. So each edition is *signed* with the hash of the log
//! that made it (see [`History`](crate::base::identity::history::History)), and a roster remembers the signatures of the editions before
//! it. Two rosters have *forked* if they differ in the signature of an edition that both have. Neither then replaces
//! the other, and where their machines meet, one stands aside.
//!
//! A group that has gone back and changes nothing would have no edition to differ in. But a disk can go back only in a
//! new incarnation or by an operator's word, so the group's leader makes an edition after either.
//!
//! A roster also names the log entry that made it, so every machine that holds it is a witness for the roster's group.

use serde::{Deserialize, Serialize};

use super::era::EDITIONS_PER_ERA;
use crate::Format;
use crate::base::identity::history::Signature;
use crate::base::identity::receipt::CommitReceipt;
use crate::roster::Roster;

/// A roster that is older than so many changes of the signature cannot be compared, and is taken to be merely old.
const SIGNATURES_KEPT: usize = 256;

/// The editions of one era at which the signature changed, oldest first. It changes at most once in each term.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry(Vec<(u64, Signature)>);

impl Ancestry {
    /// The ancestry of a roster that no log has made, as at the beginning of an era.
    pub(crate) fn beginning_at(edition: u64) -> Ancestry {
        Ancestry(vec![(edition, Signature::default())])
    }

    /// Notes the signature of an edition, unless it has that of a later one.
    pub(crate) fn note(&mut self, edition: u64, signature: Signature) {
        if self.0.last().is_none_or(|&(latest, signed)| latest < edition && signed != signature) {
            self.0.push((edition, signature));
            self.0.drain(..self.0.len().saturating_sub(SIGNATURES_KEPT));
        }
    }

    /// Goes on with the later editions of an ancestry from which this one has not forked.
    pub(crate) fn extend(&mut self, later: Ancestry) {
        later.0.into_iter().for_each(|(edition, signature)| self.note(edition, signature));
    }

    /// The part that covers `edition` and all later ones.
    pub fn since(&self, edition: u64) -> Ancestry {
        let first = self.0.partition_point(|&(from, _)| from <= edition).saturating_sub(1);
        Ancestry(self.0[first..].to_vec())
    }

    fn signature_of(&self, edition: u64) -> Option<Signature> {
        self.0.iter().rfind(|&&(from, _)| from <= edition).map(|&(_, signature)| signature)
    }
}

impl Roster {
    pub fn ancestry(&self) -> &Ancestry {
        &self.ancestry
    }

    /// Returns the entry of the [home](Roster::home) group's log that made this edition. The first edition of an era has none.
    pub fn receipt(&self) -> Option<CommitReceipt> {
        self.ext.receipt
    }

    /// Records the entry that has made this edition.
    pub(crate) fn sign(&mut self, receipt: Option<CommitReceipt>) {
        self.ancestry
            .note(self.edition, receipt.map(|receipt| receipt.prefix).unwrap_or_default().signature());
        self.ext.receipt = receipt.filter(|_| self.format() > Format::V7);
    }

    /// Whether this roster and another are known to differ in an edition that both have. Those of two eras never do,
    /// since a recovery gives up the editions that it did not find.
    pub fn has_forked_from(&self, edition: u64, ancestry: &Ancestry) -> bool {
        let shared = self.edition.min(edition);
        let signatures = self.ancestry.signature_of(shared).zip(ancestry.signature_of(shared));
        self.edition / EDITIONS_PER_ERA == edition / EDITIONS_PER_ERA
            && signatures.is_some_and(|(ours, theirs)| ours != theirs)
    }
}
