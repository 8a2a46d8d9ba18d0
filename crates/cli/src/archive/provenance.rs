//! Which history of each group a backup's records come from.
//!
//! Revisions do not say that. A group that was rolled back gives out greater ones too, and lacks writes (bug 450).

use std::collections::BTreeMap;

use rightlink_protocol::TimeOfDay;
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
    /// Each record is as it was at this place in the change feed, or later.
    cursor: Cursor,
    terms: Terms,
    expired_before: Option<TimeOfDay>,
}

impl Provenance {
    pub fn of(base: &Link, links: &[Link]) -> Option<Provenance> {
        let last = links.last().unwrap_or(base);
        let cursor = Cursor::decode(&last.cursor).ok()?;
        Some(Provenance { cursor, terms: latest_terms(base, links), expired_before: last.expired_before() })
    }

    /// Whether `key` was read from a log that begins with the whole log from which it was `salvaged`.
    pub fn supersedes(&self, key: &[u8], salvaged: &Salvaged) -> bool {
        let (Some((since, receipt)), Some(terms)) =
            (self.cursor.place_of(key), self.terms.get(&salvaged.group))
        else {
            return false;
        };
        let read = terms.resolve(Prefix::of(&receipt));
        // Its last write may have expired before any link had it.
        let may_have_expired = TimeOfDay::of_key(key).is_some_and(|date| Some(date) < self.expired_before);
        !may_have_expired
            && receipt.group == salvaged.group
            && salvaged.newest < since
            && salvaged.log.index <= read.index
            && terms.may_lead_to(salvaged.log)
            && terms.may_lead_to(read)
    }
}
