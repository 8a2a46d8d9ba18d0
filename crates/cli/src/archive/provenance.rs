//! Which history of each group a backup's records come from.
//!
//! Revisions do not say that. A group that was rolled back gives out greater ones too, and lacks writes (bug 450).

use std::collections::BTreeMap;

use rightlink_protocol::base::identity::history::{Ending, Prefix};
use rightlink_protocol::client::feed::Cursor;
use rightlink_protocol::roster::Salvaged;
use rightlink_protocol::{Index, TimeOfDay};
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
    /// Each record is as it was at this place in the change feed, or later.
    cursor: Cursor,
    /// How far the backup has read each group's log, and the terms that led there.
    logs: BTreeMap<GroupId, (Index, Ending)>,
    expired_before: Option<TimeOfDay>,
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
        Some(Provenance { cursor, logs, expired_before: last.expired_before() })
    }

    /// Whether the backup's history has the whole log from which `key` was `salvaged`, and the backup has read the key since. Within
    /// one history a key's revisions rise, even if it changes group.
    pub fn supersedes(&self, key: &[u8], salvaged: &Salvaged) -> bool {
        let Salvaged { group, log, newest, .. } = *salvaged;
        // Its last write may have expired before any link had it.
        let may_have_expired = TimeOfDay::of_key(key).is_some_and(|date| Some(date) < self.expired_before);
        !may_have_expired
            && self.logs.get(&group).is_some_and(|(read, terms)| log.index <= *read && terms.may_lead_to(log))
            && self.cursor.has_seen(key, newest)
    }
}
