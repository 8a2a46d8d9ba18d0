//! The retention setting: which records expire, and by which clock.
//!
//! A record that expires is gone for good, so no wall clock is believed by itself. When the operator sets a
//! retention, the time of day that they were shown is noted beside a reading of the cluster's own
//! [clock](crate::base::clock), which counts elapsed time and ignores the date. From then on there are two ways to tell
//! the time: by the wall clocks, and by the noted time plus what has elapsed. Expiry goes by the earlier of the two,
//! and stops while they disagree.
//!
//! The cluster's clock stands still while every machine is down. So a long outage of the whole cluster looks like a
//! jump of the wall clocks, and only the operator can tell which it was, by setting the retention again.

use std::time::Duration;

use rightlink_tree::{Fences, Key};
use rightlink_wire::{
    Stamp, TableId, depot_and_time, depot_from, series_from, split_table, split_timed, time_bound,
};
use serde::{Deserialize, Serialize};

use crate::base::extension::extension;
use crate::{Depots, TimeOfDay};

/// The start of 1990. A smaller number in a key is no date, but a counter or a time in seconds or milliseconds.
const EARLIEST_DATE: TimeOfDay = TimeOfDay(631_152_000_000_000);
/// The year 2112. Text, and nearly all random bytes, read as later than this.
const LATEST_DATE: TimeOfDay = TimeOfDay(1 << 52);

/// Records of these depots are removed once the time in their keys is older than `span`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Retention {
    pub span: Duration,
    pub depots: Depots,
    pub anchor: ClockReading,
    #[serde(skip)]
    pub ext: RetentionExt,
}

extension! {
    #[derive(Eq)]
    pub struct RetentionExt for Retention {
        /// The span as the operator typed it. Needs format 10.
        1 => pub typed: Option<String>,
        /// The table whose series its depots are, unless that is the default one. Needs format 10.
        2 => pub table: Option<TableId>,
    }
}

/// The time of day and the cluster's clock, read at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    pub time_of_day: TimeOfDay,
    pub elapsed: Stamp,
}

impl ClockReading {
    /// How far the time of day is ahead of the cluster's clock, in microseconds. It is constant while both run true.
    pub fn offset(self) -> i128 {
        i128::from(self.time_of_day.0) - i128::from(self.elapsed.0) * 1000
    }
}

impl Retention {
    /// How far the two ways to tell the time may differ. It allows for a reboot of the whole cluster.
    pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(5 * 60);
    /// A machine removes records by a retention only for this long after it asked the roster's leader to confirm it.
    pub const LEASE: Duration = Duration::from_secs(4);
    pub const MAX_TYPED_BYTES: usize = 64;

    pub fn new(span: Duration, depots: Depots, anchor: ClockReading) -> Retention {
        Retention { span, depots, anchor, ext: RetentionExt::default() }
    }

    /// Returns the span as it was typed, such as `120d`, so that an auditor can match it with a policy. A span whose text was
    /// not kept is given in the largest unit that divides it.
    pub fn span_text(&self) -> String {
        const UNITS: [(&str, u128); 5] =
            [("d", 86_400_000), ("h", 3_600_000), ("m", 60_000), ("s", 1000), ("ms", 1)];
        let nanos = self.span.as_nanos();
        let in_one_unit = || match UNITS.iter().find(|(_, millis)| nanos.is_multiple_of(millis * 1_000_000)) {
            Some((unit, millis)) => format!("{}{unit}", nanos / (millis * 1_000_000)),
            None => format!("{nanos}ns"),
        };
        // The audit trail shows this text even if the change was refused, so it may never say anything but the span.
        let typed = self.ext.typed.as_ref().filter(|text| humantime::parse_duration(text) == Ok(self.span));
        typed.map_or_else(in_one_unit, |text| text.split_whitespace().collect())
    }

    /// Returns the time before which records have expired, or `None` if the clocks disagree and nothing may expire.
    pub fn horizon(&self, now: ClockReading) -> Option<TimeOfDay> {
        (self.gained(now).unsigned_abs() <= Retention::CLOCK_TOLERANCE.as_micros())
            .then(|| now.time_of_day.earlier_by(self.delay(now).saturating_add(self.span)))
    }

    /// How late records expire, because the time of day has passed by more than the cluster's clock has counted.
    pub fn delay(&self, now: ClockReading) -> Duration {
        Duration::from_micros(self.gained(now).clamp(0, u64::MAX.into()) as u64)
    }

    /// How many microseconds the time of day has gained on the cluster's clock since the retention was set.
    pub fn gained(&self, now: ClockReading) -> i128 {
        now.offset() - self.anchor.offset()
    }

    /// Whether the record under this key has expired.
    pub fn has_expired(&self, key: &[u8], horizon: TimeOfDay) -> bool {
        let (table, own) = split_table(key);
        let key = if crate::planted!(BytesTableExpires) { own } else { key };
        (table == self.ext.table || crate::planted!(BytesTableExpires))
            && Retention::is_dated_before(key, horizon)
            && self.depots.run_around(own).is_some()
    }

    /// Whether this key has a date, which is earlier than `horizon`.
    pub fn is_dated_before(key: &[u8], horizon: TimeOfDay) -> bool {
        let time = split_timed(key).and_then(|(_, key)| TimeOfDay::of_key(key));
        time.is_some_and(|time| (EARLIEST_DATE..horizon).contains(&time))
    }

    /// Returns a time that is later than the date of any key in the range.
    pub fn date_above(range: &Fences) -> TimeOfDay {
        let last = range.high.key().filter(|high| series_from(high) == series_from(&range.low));
        TimeOfDay(last.map_or(u64::MAX, |high| depot_and_time(split_table(high).1).1.saturating_add(1)))
    }

    /// Returns the keys that have expired by `horizon` in the depot or the series where `bound` lies, if a retention names it.
    fn dated_before(bound: &[u8], horizon: TimeOfDay) -> Option<Fences> {
        let (prefix, bound) = split_timed(bound)?;
        Some(Retention::dated_in(prefix, depot_from(bound), horizon))
    }

    fn dated_in(prefix: &[u8], depot: u32, horizon: TimeOfDay) -> Fences {
        let [low, high] = [EARLIEST_DATE, horizon].map(|time| [prefix, &time_bound(depot, time.0)].concat());
        Fences::new(&low, Some(&high))
    }

    /// Whether some retention could remove a record among these keys, in this century.
    pub fn may_ever_expire(keys: &Fences) -> bool {
        let is_in_bytes =
            TableId::of(&keys.low).is_some_and(|id| !id.kind().is_timed && id.keys().encloses(keys));
        !is_in_bytes
            && (keys.high.key().is_none_or(|high| series_from(high) != series_from(&keys.low))
                || Retention::dated_before(&keys.low, LATEST_DATE).is_some_and(|dated| keys.overlaps(&dated)))
    }

    /// Returns these keys, with all the older ones of the first's depot.
    pub fn with_older(keys: &Fences) -> Fences {
        let oldest = Retention::dated_before(&keys.low, LATEST_DATE).map(|dated| dated.low);
        Fences { low: oldest.into_iter().fold(keys.low.clone(), Key::min), high: keys.high.clone() }
    }

    /// Returns the first range that ends after `key` and in which every dated key has expired. Each depot has one.
    pub fn expired_range_from(&self, key: &[u8], horizon: TimeOfDay) -> Option<Fences> {
        let prefix = self.ext.table.map(TableId::prefix);
        let prefix = prefix.as_ref().map_or(&[][..], |prefix| prefix);
        let range_from = |depot: u32| {
            Some(Retention::dated_in(prefix, self.depots.first_from(depot)?, horizon))
                .filter(|range| !range.is_empty())
        };
        let depot = key.strip_prefix(prefix).map(depot_from).or((key < prefix).then_some(0))?;
        range_from(depot)
            .filter(|range| range.high.is_above(key))
            .or_else(|| range_from(depot.checked_add(1)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;
    const SET_AT: u64 = 1_800_000_000 * SECOND;

    fn retention() -> Retention {
        let anchor = ClockReading { time_of_day: TimeOfDay(SET_AT), elapsed: Stamp(7_000) };
        Retention::new(Duration::from_secs(100), "2,4-5,4294967295".parse().unwrap(), anchor)
    }

    #[test]
    fn the_horizon_follows_the_slower_clock_and_there_is_none_while_they_disagree() {
        // Each is given in seconds since the retention was set.
        let horizon = |by_wall: u64, elapsed: u64| {
            let time_of_day = TimeOfDay(SET_AT + by_wall * SECOND);
            let now = ClockReading { time_of_day, elapsed: Stamp(7_000 + elapsed * 1000) };
            retention().horizon(now).map(|horizon| (horizon.0 - SET_AT) / SECOND)
        };
        assert_eq!([horizon(1000, 1000), horizon(1300, 1000), horizon(1000, 1300)], [Some(900); 3]);
        assert_eq!([horizon(1301, 1000), horizon(1000, 1301), horizon(1000, 1 << 42)], [None; 3]);
    }

    #[test]
    fn text_behind_a_depot_never_expires() {
        let horizon = TimeOfDay(SET_AT * 10);
        for byte in 1..=u8::MAX {
            assert!(!retention().has_expired(&[&[0, 0, 0, 2, byte][..], &[0; 12]].concat(), horizon));
        }
    }

    #[test]
    fn the_expired_ranges_hold_exactly_the_expired_keys() {
        let (retention, horizon) = (retention(), TimeOfDay(SET_AT));
        let mut expired = Vec::new();
        for depot in [0, 2, 3, 4, 5, 6, u32::MAX] {
            for time in [0, SET_AT / 1000, EARLIEST_DATE.0 - 1, EARLIEST_DATE.0, SET_AT - 1, SET_AT, u64::MAX]
            {
                let key = [&u32::to_be_bytes(depot)[..], &time.to_be_bytes(), b"p"].concat();
                let range = retention.expired_range_from(&key, horizon);
                assert!(range.as_ref().is_none_or(|range| range.high.is_above(&key)));
                let has_expired = retention.has_expired(&key, horizon);
                assert_eq!(range.is_some_and(|range| range.contains(&key)), has_expired, "{depot}/{time}");
                assert!(!retention.has_expired(&key[..12], horizon), "a key without a parcel has no date");
                expired.extend(has_expired.then_some((depot, time)));
            }
        }
        assert_eq!(expired, [2, 4, 5, u32::MAX].map(|d| [(d, EARLIEST_DATE.0), (d, SET_AT - 1)]).concat());
        assert_eq!(retention.expired_range_from(b"", EARLIEST_DATE), None);
    }

    #[test]
    fn a_span_is_shown_as_it_was_typed_unless_that_text_says_something_else() {
        let shown = |seconds, typed: Option<&str>| {
            let ext = RetentionExt { typed: typed.map(String::from), table: None };
            Retention { span: Duration::from_secs(seconds), ext, ..retention() }.span_text()
        };
        assert_eq!([shown(172_800, Some("48h")), shown(129_600, Some("1d 12h"))], ["48h", "1d12h"]);
        assert_eq!(
            [shown(10_368_000, None), shown(5400, None), shown(1, Some("120d"))],
            ["120d", "90m", "1s"]
        );
    }
}
