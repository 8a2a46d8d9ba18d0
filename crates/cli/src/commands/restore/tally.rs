//! What a restore has done and left undone, and how it says so.

use std::iter::Sum;
use std::ops::Add;

use indicatif::HumanCount;

use super::compare::Conflicts;
use super::tables::Placement;
use crate::archive::Origin;
use crate::bulk::{self, Fate};
use crate::failure::{Exit, Result};
use crate::output::{count, note};

#[derive(Default)]
pub struct Tally {
    pub written: u64,
    /// The backup's keys of which the cluster has kept its own record.
    pub present: u64,
    /// Those among them, outside the ranges at risk, whose values differ.
    pub conflicts: Conflicts,
    /// The backup's records that are too old for the cluster's retention.
    pub expired: u64,
    /// The rest are of the ranges at risk. These are the cluster's records whose keys had been deleted.
    pub removed: u64,
    /// The backup's records whose keys stay deleted.
    pub deleted: u64,
    pub in_doubt: u64,
    /// The records that the caller's role may not replace.
    pub denied: u64,
}

impl Tally {
    pub fn note(&mut self, fate: Fate) {
        *match fate {
            Fate::Stored => &mut self.written,
            Fate::Present => &mut self.present,
            Fate::Expired => &mut self.expired,
        } += 1;
    }

    pub fn summary(&self, origin: Origin) -> String {
        let mut summary = format!("Restored {} from the {origin}.", count(self.written, "record"));
        if self.present > 0 {
            summary += &format!(" The cluster already had {} of its keys.", HumanCount(self.present));
        }
        if self.removed > 0 {
            summary += &format!(
                " Removed {} that a recovery had brought back.",
                count(self.removed, "deleted record")
            );
        }
        summary
    }

    /// Says where the cluster has kept values that differ from the backup's.
    pub fn warn_of_conflicts(&self, placement: &Placement) {
        if let Some((first, last)) = &self.conflicts.span {
            note(format!(
                "Warning: at {}, from {} to {}, the cluster's value differs from the backup's, and was kept. To go back to the \
                 backup's, see \"Restoring\" in docs/operations.md.",
                count(self.conflicts.count, "key"),
                placement.show(first),
                placement.show(last)
            ));
        }
    }

    /// Says what was left out. It fails if the operator may not have meant that, so that no script takes the restore for whole.
    pub fn conclude(self) -> Result {
        if self.deleted > 0 {
            note(format!(
                "The cluster goes on without {} of the backup, in ranges that a recovery put at risk, as after a later delete. \
                 --undelete brings such keys back.",
                count(self.deleted, "key")
            ));
        }
        let doubts = format!(
            "Of {}, nothing shows whether the cluster or the backup is the later, so they are listed and left as they are. Run the \
             command again with `--doubtful keep` for the cluster's side, or `--doubtful replace` for the backup's. --from and --to \
             limit that choice. No choice removes a record unless the backup shows its delete, so delete any such record yourself.",
            count(self.in_doubt, "key")
        );
        let denied =
            format!("This certificate may not replace records, so {} stayed.", count(self.denied, "value"));
        let problems = [
            (self.in_doubt, doubts),
            (self.denied, denied),
            (self.expired, bulk::describe_expired(self.expired)),
        ];
        let problems =
            Vec::from_iter(problems.into_iter().filter(|&(keys, _)| keys > 0).map(|(_, text)| text));
        if problems.is_empty() { Ok(()) } else { Err(Exit::Negative.because(problems.join("\n"))) }
    }
}

impl Add for Tally {
    type Output = Tally;

    fn add(mut self, more: Tally) -> Tally {
        self.conflicts.add(more.conflicts);
        Tally {
            written: self.written + more.written,
            present: self.present + more.present,
            conflicts: self.conflicts,
            expired: self.expired + more.expired,
            removed: self.removed + more.removed,
            deleted: self.deleted + more.deleted,
            in_doubt: self.in_doubt + more.in_doubt,
            denied: self.denied + more.denied,
        }
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Tally>>(tallies: I) -> Tally {
        tallies.fold(Tally::default(), Add::add)
    }
}
