//! The key of a parcel scan, `DEPOT/TIME/PARCEL`, as a person writes it and as the store holds it.

use std::fmt::{self, Write};
use std::str::FromStr;

use bytes::Bytes;
use jiff::Timestamp;
use rightlink_tree::Fences;

const DEPOT_BYTES: usize = 4;
const PREFIX_BYTES: usize = DEPOT_BYTES + 8;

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
    #[error("`{0}` is not a key: write DEPOT/TIME/PARCEL, such as 17/2027-01-01T08:00:00Z/1Z9")]
    Shape(String),
    #[error("`{0}` is not a depot: write a whole number from 0 to 4294967295")]
    Depot(String),
    #[error(
        "`{0}` is not a time: write RFC 3339, such as 2027-01-01T08:00:00Z, or whole microseconds since 1970"
    )]
    Time(String),
    #[error("`{0}` cannot be part of a key: times begin in 1970 and count whole microseconds")]
    TimeOutOfRange(String),
}

impl ScanKey {
    pub fn new(depot: u32, micros: u64, parcel: impl Into<Bytes>) -> ScanKey {
        ScanKey { depot, micros, parcel: parcel.into() }
    }

    pub fn encode(&self) -> Bytes {
        [&self.depot.to_be_bytes()[..], &self.micros.to_be_bytes(), &self.parcel].concat().into()
    }

    /// `None` if the key is too short to be a scan's. The store itself takes any bytes.
    pub fn decode(key: &[u8]) -> Option<ScanKey> {
        let (depot, rest) = key.split_first_chunk()?;
        let (micros, parcel) = rest.split_first_chunk()?;
        Some(ScanKey::new(
            u32::from_be_bytes(*depot),
            u64::from_be_bytes(*micros),
            Bytes::copy_from_slice(parcel),
        ))
    }

    /// The bound just before all of a depot's keys, or all its keys from that time on.
    pub fn bound(depot: u32, micros: Option<u64>) -> Bytes {
        let key = ScanKey::new(depot, micros.unwrap_or(0), Bytes::new()).encode();
        if micros.is_some() { key } else { key.slice(..DEPOT_BYTES) }
    }

    /// Reads `DEPOT`, `DEPOT/TIME` or a whole key.
    pub fn parse_bound(text: &str) -> Result<Bytes, KeyError> {
        let (depot, rest) = text.split_once('/').unwrap_or((text, ""));
        let depot = parse_depot(depot)?;
        if rest.is_empty() {
            return Ok(ScanKey::bound(depot, None));
        }
        let (time, parcel) = rest.split_once('/').unwrap_or((rest, ""));
        Ok(ScanKey::new(depot, ScanKey::parse_time(time)?, unescape(parcel)).encode())
    }

    /// Reads RFC 3339 or whole microseconds since 1970, and gives the latter.
    pub fn parse_time(text: &str) -> Result<u64, KeyError> {
        if is_number(text) {
            return text.parse().map_err(|_| KeyError::Time(text.into()));
        }
        let nanos = text.parse::<Timestamp>().map_err(|_| KeyError::Time(text.into()))?.as_nanosecond();
        let micros = u64::try_from(nanos / 1000).ok().filter(|_| nanos % 1000 == 0);
        micros.ok_or_else(|| KeyError::TimeOutOfRange(text.into()))
    }

    /// Any key, fence or cursor, as text that [`ScanKey::parse_bound`] reads.
    ///
    /// Fences are often cut short inside the depot or the time. They are shown filled up with zeros, which
    /// divides whole keys at the same place.
    pub fn show(key: &[u8]) -> String {
        let mut filled = key.to_vec();
        filled.resize(key.len().max(PREFIX_BYTES), 0);
        let whole = ScanKey::decode(&filled).expect("it was filled up");
        match key.len() {
            len if len <= DEPOT_BYTES => whole.depot.to_string(),
            len if len <= PREFIX_BYTES => format!("{}/{}", whole.depot, show_time(whole.micros)),
            _ => whole.to_string(),
        }
    }

    /// `LOW..HIGH`, leaving out a side that is the end of the key space.
    pub fn show_range(range: &Fences) -> String {
        let low = if range.low.is_empty() { String::new() } else { ScanKey::show(&range.low) };
        match range.high.key() {
            Some(high) => format!("{low}..{}", ScanKey::show(high)),
            None if low.is_empty() => "all keys".into(),
            None => format!("{low}.."),
        }
    }
}

impl FromStr for ScanKey {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<ScanKey, KeyError> {
        match text.splitn(3, '/').collect::<Vec<_>>()[..] {
            [depot, time, parcel] if !parcel.is_empty() => {
                Ok(ScanKey::new(parse_depot(depot)?, ScanKey::parse_time(time)?, unescape(parcel)))
            }
            _ => Err(KeyError::Shape(text.into())),
        }
    }
}

impl fmt::Display for ScanKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}/", self.depot, show_time(self.micros))?;
        let escape =
            |f: &mut fmt::Formatter<'_>, bytes: &[u8]| bytes.iter().try_for_each(|b| write!(f, "\\x{b:02x}"));
        for chunk in self.parcel.utf8_chunks() {
            for c in chunk.valid().chars() {
                if c.is_control() || c == '\\' {
                    escape(f, c.encode_utf8(&mut [0; 4]).as_bytes())?;
                } else {
                    f.write_char(c)?;
                }
            }
            escape(f, chunk.invalid())?;
        }
        Ok(())
    }
}

/// Rust's own parser would also take a sign.
fn is_number(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

fn parse_depot(text: &str) -> Result<u32, KeyError> {
    text.parse().ok().filter(|_| is_number(text)).ok_or_else(|| KeyError::Depot(text.into()))
}

/// A scanner's clock can be wrong by more than RFC 3339 can say.
fn show_time(micros: u64) -> String {
    let time = i64::try_from(micros).ok().and_then(|micros| Timestamp::from_microsecond(micros).ok());
    time.map_or_else(|| micros.to_string(), |time| time.to_string())
}

fn unescape(text: &str) -> Vec<u8> {
    let digit = |byte: u8| char::from(byte).to_digit(16);
    let (mut rest, mut bytes) = (text.as_bytes(), Vec::new());
    while let Some((&first, tail)) = rest.split_first() {
        if let [b'\\', b'x', high, low, after @ ..] = rest
            && let (Some(high), Some(low)) = (digit(*high), digit(*low))
        {
            bytes.push((high * 16 + low) as u8);
            rest = after;
        } else {
            bytes.push(first);
            rest = tail;
        }
    }
    bytes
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
            prop_assert_eq!(&a.to_string().parse::<ScanKey>()?, &a);
            prop_assert_eq!(ScanKey::decode(&a.encode()), Some(a.clone()));
            prop_assert_eq!(a.encode().cmp(&b.encode()), a.cmp(&b));
        }

        #[test]
        fn a_shown_fence_divides_keys_where_the_fence_does(a in scan_key(), b in scan_key(), len in 0..16usize) {
            let fence = a.encode().slice(..len.min(a.encode().len()));
            let shown = ScanKey::parse_bound(&ScanKey::show(&fence))?;
            for key in [a.encode(), b.encode()] {
                prop_assert_eq!(key < fence, key < shown);
            }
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
