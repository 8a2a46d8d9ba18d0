//! Which history of each group a backup's records come from.
//!
//! Revisions do not say that. A group that was rolled back gives out greater ones too, and lacks writes (bug 450).

use std::collections::BTreeMap;

use rightlink_protocol::Index;
use rightlink_protocol::base::identity::history::{Ending, Prefix};
use rightlink_protocol::client::feed::Cursor;
use rightlink_protocol::roster::Salvaged;
use rightlink_tree::GroupId;

use super::chain::Link;

/// The last terms of some groups' logs, as their leaders gave them after a link's records were read.
pub type Terms = BTreeMap<GroupId, Ending>;

/// Returns the latest terms of each group that a base and its links have.
pub fn latest_terms(base: &Link, links: &[Link]) -> Terms {
    let reports = [base].into_iter().chain(links).flat_map(|link| &link.reported);
    let mut latest = Terms::new();
    latest.extend(reports.filter_map(|reported| reported.terms.clone()).flatten());
    latest
}

pub struct Provenance {
    /// How far the backup has read each group's log, and the terms that led there.
    logs: BTreeMap<GroupId, (Index, Ending)>,
}

impl Provenance {
    pub fn of(base: &Link, links: &[Link]) -> Option<Provenance> {
        let last = links.last().unwrap_or(base);
        let cursor = Cursor::decode(&last.cursor).ok()?;
        let unread =
            latest_terms(base, links).into_iter().map(|(group, terms)| (group, (Index::default(), terms)));
        let mut logs = BTreeMap::from_iter(unread);
        for receipt in cursor.receipts() {
            if let Some((read, terms)) = logs.get_mut(&receipt.group)
                && terms.may_lead_to(terms.resolve(Prefix::of(&receipt)))
            {
                *read = Prefix::of(&receipt).index.max(*read);
            }
        }
        Some(Provenance { logs })
    }

    /// Whether the backup's history has the whole log from which these keys were salvaged. Within one history a key's revisions
    /// rise, even if it changes group.
    pub fn has_log_of(&self, &Salvaged { group, log, .. }: &Salvaged) -> bool {
        self.logs.get(&group).is_some_and(|(read, terms)| log.index <= *read && terms.may_lead_to(log))
    }
}
