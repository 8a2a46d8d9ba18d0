//! Which history of each group a backup's records come from.
//!
//! Revisions do not say that. A group that was rolled back gives out greater ones too, and lacks writes (bug 450).

use rightlink_protocol::TimeOfDay;
use rightlink_protocol::client::feed::Cursor;
use rightlink_protocol::roster::{Roster, Salvaged};
use rightlink_tree::Revision;

use super::chain::Link;
use super::removals::Watch;

pub struct Provenance {
    /// The places in the change feed before and after the records were read. They are one, once a pass has followed the full copy.
    cursors: Vec<Cursor>,
    watch: Watch,
}

impl Provenance {
    pub fn of(link: &Link) -> Option<Provenance> {
        // A full copy may have been resumed in another history, and a partial one does not say where it ended.
        if link.number == 0 && link.copied_to.is_none() {
            return None;
        }
        let cursors =
            [&link.cursor].into_iter().chain(&link.copied_to).map(|bytes| Cursor::decode(bytes).ok());
        Some(Provenance { cursors: cursors.collect::<Option<_>>()?, watch: link.watch.clone()? })
    }

    /// Returns the revision up to which the cluster's record of `key` is known to have been salvaged from a log that the backup's
    /// history begins with. The backup's value is then that one, or a later one.
    pub fn supersedes(&self, key: &[u8], roster: &Roster) -> Option<Revision> {
        let horizon = TimeOfDay::of_key(key).zip(self.watch.expired_before);
        if horizon.is_some_and(|(date, horizon)| date < horizon) {
            return None;
        }
        let is_behind = |salvaged: &&Salvaged| {
            self.cursors.iter().all(|cursor| {
                cursor.place_of(roster.cluster, key).is_some_and(|(since, receipt)| {
                    let terms = self.watch.terms.get(&receipt.group);
                    salvaged.newest < since
                        && terms.is_some_and(|terms| salvaged.precedes(&receipt, terms, roster))
                })
            })
        };
        roster.salvages_of(key).filter(is_behind).map(|salvaged| salvaged.adopted_by).max()
    }
}
