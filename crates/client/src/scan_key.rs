//! The key of a parcel scan, `DEPOT/TIME/PARCEL`, as a person writes it and as the store holds it.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use jiff::Timestamp;
use jiff::civil::{Date, date};
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;
use rightlink_wire::{PREFIX_BYTES, depot_and_time, depot_bound, is_text, scan_key, time_bound};

use crate::key_text::{escape, unescape};

/// Stored as the depot and the time, both big-endian, then the parcel. So keys sort as their fields do.
///
/// In text, TIME is RFC 3339 or whole microseconds since 1970, and in PARCEL `\xNN` stands for any byte.
///
/// ```
/// let key: rightlink_client::ScanKey = "17/2027-01-01T01:00:00+01:00/1Z9".parse()?;
/// assert_eq!(key.micros, 1_798_761_600_000_000);
/// assert_eq!(key.to_string(), "17/2027-01-01T00:00:00Z/1Z9");
/// # Ok::<(), rightlink_client::KeyError>(())
/// ```
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ScanKey {
    pub depot: u32,
    /// Since 1970.
    pub micros: u64,
    pub parcel: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error(
        "the bound `{0}` reads as a date or as a list of depots. A bound begins with one depot, as in DEPOT/DATE. If you mean \
         a depot, end it with a slash. If you mean text, write its first character as \\xNN"
    )]
    Bound(String),
    #[error(
        "`{0}` is not a key: write DEPOT/TIME/PARCEL, such as 17/2027-01-01T08:00:00Z/1Z9, or plain text with \\x2f \
         for each slash"
    )]
    Shape(String),
    #[error("`{0}` is not a depot: write a whole number from 0 to 4294967295")]
    Depot(String),
    #[error(
        "`{0}` is not a time: write RFC 3339, such as 2027-01-01T08:00:00Z, or whole microseconds since 1970"
    )]
    Time(String),
    #[error("`{0}` cannot be part of a key: times begin in 1970 and count whole microseconds")]
    TimeOutOfRange(String),
    #[error("`{0}` is a leap second, which a key's time cannot tell from the second before it")]
    LeapSecond(String),
    #[error(
        "depot {0} and the time {1} spell text, so no lookup by parcel or by time would find the scan. Give the time in \
         microseconds since 1970"
    )]
    SpellsText(u32, u64),
}

impl ScanKey {
    pub fn new(depot: u32, micros: u64, parcel: impl Into<Bytes>) -> ScanKey {
        ScanKey { depot, micros, parcel: parcel.into() }
    }

    /// The same, but refuses a scan that could not be told from a key of text. No time before the year 70,000 makes one.
    pub fn checked(depot: u32, micros: u64, parcel: impl Into<Bytes>) -> Result<ScanKey, KeyError> {
        if is_text(&time_bound(depot, micros)) {
            return Err(KeyError::SpellsText(depot, micros));
        }
        Ok(ScanKey::new(depot, micros, parcel))
    }

    pub fn encode(&self) -> Bytes {
        scan_key(self.depot, self.micros, &self.parcel).into()
    }

    /// `None` if the key is too short to be a scan's. The store itself takes any bytes.
    pub fn decode(key: &[u8]) -> Option<ScanKey> {
        let ((depot, micros), parcel) = (depot_and_time(key), key.get(PREFIX_BYTES..)?);
        Some(ScanKey::new(depot, micros, Bytes::copy_from_slice(parcel)))
    }

    /// The bound just before all of a depot's keys, or all its keys from that time on.
    pub fn bound(depot: u32, micros: Option<u64>) -> Bytes {
        match micros {
            Some(micros) => Bytes::copy_from_slice(&time_bound(depot, micros)),
            None => Bytes::copy_from_slice(&depot_bound(depot)),
        }
    }

    /// Reads RFC 3339 or whole microseconds since 1970, and gives the latter.
    pub fn parse_time(text: &str) -> Result<u64, KeyError> {
        if is_number(text) {
            return text.parse().map_err(|_| KeyError::Time(text.into()));
        }
        let nanos = nanos_since_1970(text).ok_or_else(|| KeyError::Time(text.into()))?;
        if is_leap_second(text) {
            return Err(KeyError::LeapSecond(text.into()));
        }
        let micros = u64::try_from(nanos / 1000).ok().filter(|_| nanos % 1000 == 0);
        micros.ok_or_else(|| KeyError::TimeOutOfRange(text.into()))
    }

    /// Reads the time of a bound, which may also be a date alone. That stands for its midnight in UTC.
    pub fn parse_time_or_date(text: &str) -> Result<u64, KeyError> {
        match Date::strptime("%Y-%m-%d", text) {
            Ok(date) => ScanKey::parse_time(&format!("{date}T00:00:00Z")),
            Err(_) => ScanKey::parse_time(text),
        }
    }
}

impl FromStr for ScanKey {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<ScanKey, KeyError> {
        match text.splitn(3, '/').collect::<Vec<_>>()[..] {
            [depot, time, parcel] if !parcel.is_empty() => {
                ScanKey::checked(parse_depot(depot)?, ScanKey::parse_time(time)?, unescape(parcel))
            }
            _ => Err(KeyError::Shape(text.into())),
        }
    }
}

impl fmt::Display for ScanKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A scanner's clock can be wrong by more than RFC 3339 can say.
        let time = to_timestamp(self.micros).map_or_else(|| self.micros.to_string(), |time| time.to_string());
        write!(f, "{}/{time}/{}", self.depot, escape(&self.parcel))
    }
}

/// Reads an RFC 3339 time. A [`Timestamp`] would not do, since it ends a day before the year 9999 does.
fn nanos_since_1970(text: &str) -> Option<i128> {
    let pieces = Pieces::parse(text).ok()?;
    let local = pieces.date().to_datetime(pieces.time()?).duration_since(date(1970, 1, 1).at(0, 0, 0, 0));
    Some((local - pieces.to_numeric_offset()?.duration_since(Offset::UTC)).as_nanos())
}

/// Says whether a valid time names second 60, which the parser reads as second 59.
fn is_leap_second(text: &str) -> bool {
    let time = text.split(['T', 't', ' ']).nth(1).unwrap_or_default();
    let clock = time.split(['+', '-']).next().unwrap_or_default();
    clock.bytes().filter(|&byte| byte != b':').skip(4).take(2).eq(*b"60")
}

/// Rust's own parser would also take a sign.
pub(crate) fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

pub(crate) fn parse_depot(text: &str) -> Result<u32, KeyError> {
    text.parse().ok().filter(|_| is_number(text)).ok_or_else(|| KeyError::Depot(text.into()))
}

/// `None` for a time that RFC 3339 cannot write.
pub(crate) fn to_timestamp(micros: u64) -> Option<Timestamp> {
    Timestamp::from_microsecond(micros.try_into().ok()?).ok()
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn scan_key() -> impl Strategy<Value = ScanKey> {
        let micros = prop_oneof![0..3u64, 0..1u64 << 58, any::<u64>()];
        let parcel = prop_oneof![vec(any::<u8>(), 1..20), r"[\\x0/é]{1,8}".prop_map(String::into_bytes)];
        (prop_oneof![0..2u32, any::<u32>()], micros, parcel).prop_map(|(d, m, p)| ScanKey::new(d, m, p))
    }

    proptest! {
        #[test]
        fn text_and_bytes_round_trip_and_bytes_sort_as_fields_do(a in scan_key(), b in scan_key()) {
            let spells_text = is_text(&a.encode()).then_some(KeyError::SpellsText(a.depot, a.micros));
            prop_assert_eq!(a.to_string().parse::<ScanKey>(), spells_text.map_or(Ok(a.clone()), Err));
            prop_assert_eq!(ScanKey::decode(&a.encode()), Some(a.clone()));
            prop_assert_eq!(a.encode().cmp(&b.encode()), a.cmp(&b));
        }
    }

    #[test]
    fn the_stored_form_is_depot_then_time_then_parcel() {
        assert_eq!(
            "17/258/a/b".parse::<ScanKey>().unwrap().encode(),
            &b"\0\0\0\x11\0\0\0\0\0\0\x01\x02a/b"[..]
        );
        assert_eq!(ScanKey::parse_bound("17").unwrap(), &b"\0\0\0\x11"[..]);
        assert_eq!(ScanKey::parse_bound("17/258").unwrap(), ScanKey::bound(17, Some(258)));
    }

    #[test]
    fn a_leap_second_is_not_taken_for_the_second_before_it() {
        for text in ["2016-12-31T23:59:60Z", "2017-01-01 00:59:60.5+01:00", "20161231t235960Z"] {
            assert_eq!(ScanKey::parse_time(text), Err(KeyError::LeapSecond(text.into())));
        }
        assert_eq!(ScanKey::parse_time("1970-01-01T06+06:00"), Ok(0));
        assert_eq!(ScanKey::parse_time("2016-12-31T23:59:59.60Z"), Ok(1_483_228_799_600_000));
    }

    #[test]
    fn the_last_second_of_the_year_9999_is_a_time() {
        assert_eq!(ScanKey::parse_time("9999-12-31T23:59:59Z"), Ok(253_402_300_799_000_000));
    }

    #[test]
    fn malformed_keys_are_errors() {
        let times = [
            "",
            "-1",
            "+1",
            "noon",
            "2027-01-01T08:00:00",
            "1969-12-31T23:59:59Z",
            "2027-01-01T08:00:00.0000001Z",
        ];
        let others =
            ["", "17", "17/1", "17/1/", "x/1/p", "+1/1/p", "4294967296/1/p", "1/18446744073709551616/p"];
        for text in times.map(|time| format!("17/{time}/p")).into_iter().chain(others.map(String::from)) {
            assert!(text.parse::<ScanKey>().is_err(), "{text}");
        }
    }
}
