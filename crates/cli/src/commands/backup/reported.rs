//! Making a link's account of removed records from what the feed's pages report, as they do from format 9 on.

use std::time::SystemTime;

use rightlink_protocol::TimeOfDay;
use rightlink_tree::{Fences, Point, first_bytes};
use rightlink_wire::ChangePage;

use super::observer::time_of_day;
use crate::archive::chain::Link;
use crate::archive::removals::{Causes, Reported, range_set};

/// Adds the ranges that users have deleted, and the leaves that were given up.
pub fn add_causes(causes: &mut Causes, pages: &[ChangePage]) {
    for (page, removals) in pages.iter().filter_map(|page| Some((page, page.removals.as_ref()?))) {
        let named = page.replaced.iter().filter(|_| removals.replaces_only_deleted);
        causes.erased.extend(removals.deleted.iter().chain(named).cloned());
        causes.spared.extend_from_slice(&removals.given_up);
    }
}

/// Returns what the link after `last`, which has these pages and ends `now`, says of expiry.
pub fn expiry_after(last: &Link, pages: &[ChangePage], now: SystemTime) -> Reported {
    let news = pages.iter().flat_map(|page| &page.removals).flat_map(|removals| &removals.expired);
    let mut postponed = range_set(last.reported.iter().flat_map(|last| &last.postponed).chain(news.clone()));
    let mut expired = Vec::new();
    for page in pages {
        let replaced = page.replaced.iter().flat_map(|range| postponed.overlapping(range));
        let written = page.entries().filter_map(|(key, ..)| postponed.covering(Point::At(key)));
        for range in range_set(&Vec::from_iter(replaced.chain(written))).iter() {
            postponed.remove(&range);
            expired.push(range);
        }
    }
    let horizon = news.map(|range| date_above(range).min(time_of_day(now))).max();
    Reported {
        expired,
        postponed: postponed.iter().collect(),
        expired_before: horizon.max(last.expired_before()),
    }
}

/// Returns a time that is later than the date of any key in the range.
fn date_above(range: &Fences) -> TimeOfDay {
    let in_same_depot = range.high.key().filter(|high| first_bytes::<4>(high) == first_bytes(&range.low));
    let last = in_same_depot.and_then(|high| TimeOfDay::of_key(&first_bytes::<13>(high)));
    TimeOfDay(last.map_or(u64::MAX, |last| last.0.saturating_add(1)))
}
