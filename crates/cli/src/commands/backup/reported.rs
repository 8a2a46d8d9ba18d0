//! Making a link's account of removed records from what the feed's pages report.

use rightlink_protocol::{Retention, TimeOfDay};
use rightlink_wire::ChangePage;

use crate::archive::chain::Link;
use crate::archive::removals::{Causes, Reported};

/// Returns the ranges that users have deleted, and the leaves that were given up.
pub fn causes(pages: &[ChangePage]) -> Causes {
    let mut causes = Causes::default();
    for (page, removals) in pages.iter().filter_map(|page| Some((page, page.removals.as_ref()?))) {
        let named = page.replaced.iter().filter(|_| removals.replaces_only_deleted);
        causes.erased.extend(removals.deleted.iter().chain(named).cloned());
        causes.spared.extend_from_slice(&removals.given_up);
    }
    causes
}

/// Returns what the link after `last`, which has these pages, says of expiry.
pub fn expiry_after(last: &Link, pages: &[ChangePage]) -> Reported {
    let mut reported = Reported { expired_before: last.expired_before(), ..Reported::default() };
    for removals in pages.iter().flat_map(|page| &page.removals) {
        let latest = removals.expired.iter().map(Retention::date_above).max();
        let horizon = latest.min(Some(TimeOfDay(removals.expired_before)));
        reported.expired.extend_from_slice(&removals.expired);
        reported.expired_before = reported.expired_before.max(horizon);
    }
    reported
}
