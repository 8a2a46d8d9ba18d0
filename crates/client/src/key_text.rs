//! Any key or bound as text that can be typed back, and gives exactly the same bytes.
//!
//! | Text | Bytes | As a key | As a bound |
//! |---|---|---|---|
//! | `17/2027-01-01T08:00:00Z/1Z9` | a [`ScanKey`] | yes | yes |
//! | `hello`, `caf\xe9` | that text, where `\xNN` is any byte | yes | yes |
//! | `17` | as a key, that text; as a bound, the depot's 4 bytes | yes | yes |
//! | `17/2027-01-01T08:00:00Z` | the depot and the time, 12 bytes | no | yes |
//! | `17/2027-01-01` | the same for that day's midnight in UTC | no | yes |
//! | `17/2027-01-01T08:00:00Z~10` | the first 10 of those, as the tree's fences often are | no | yes |

use std::fmt::Write;

use bytes::Bytes;
use jiff::civil::Date;
use jiff::fmt::strtime;
use rightlink_tree::Fences;
use rightlink_wire::{DEPOT_BYTES, PREFIX_BYTES, PRESENT_SECONDS, depot_and_time, scan_fields};

use crate::scan_key::{is_number, parse_depot, to_timestamp};
use crate::{KeyError, ScanKey};

impl ScanKey {
    /// Reads `DEPOT/TIME/PARCEL`, or any text without a slash.
    pub fn parse_key(text: &str) -> Result<Bytes, KeyError> {
        if text.contains('/') { Ok(text.parse::<ScanKey>()?.encode()) } else { Ok(unescape(text).into()) }
    }

    /// Reads `DEPOT`, `DEPOT/DATE`, `DEPOT/TIME`, `DEPOT/TIME~LENGTH` or a key.
    pub fn parse_bound(text: &str) -> Result<Bytes, KeyError> {
        if is_misleading(text) {
            return Err(KeyError::Bound(text.into()));
        }
        let (depot, rest) = match text.split_once('/') {
            Some(split) => split,
            None if is_number(text) => (text, ""),
            None => return ScanKey::parse_key(text),
        };
        let depot = parse_depot(depot)?;
        match (rest.split_once('/'), rest.split_once('~')) {
            _ if rest.is_empty() => Ok(ScanKey::bound(depot, None)),
            (Some((time, parcel)), _) => {
                Ok(ScanKey::new(depot, ScanKey::parse_time(time)?, unescape(parcel)).encode())
            }
            (None, Some((time, length))) => {
                let length = length.parse::<usize>().ok().filter(|&length| length <= PREFIX_BYTES);
                let length = length.ok_or_else(|| KeyError::Time(rest.into()))?;
                Ok(ScanKey::bound(depot, Some(ScanKey::parse_time(time)?)).slice(..length))
            }
            (None, None) => Ok(ScanKey::bound(depot, Some(ScanKey::parse_time_or_date(rest)?))),
        }
    }

    /// The key, if it has a parcel and a time before the year 10000. Text and random bytes hardly ever do.
    pub fn recognise(key: &[u8]) -> Option<ScanKey> {
        scan_fields(key).and_then(|_| ScanKey::decode(key))
    }

    /// Reads a parcel's id, in which `\xNN` stands for any byte.
    pub fn parse_parcel(text: &str) -> Bytes {
        unescape(text).into()
    }

    /// A record's key, as text that both [`ScanKey::parse_key`] and [`ScanKey::parse_bound`] read.
    pub fn show_key(key: &[u8]) -> String {
        if let Some(scan) = ScanKey::recognise(key) {
            return scan.to_string();
        }
        let text = escape(key).replace('/', r"\x2f");
        // As they stand, digits would be taken for a depot or a date, and a hyphen for a flag.
        if is_number(&text) || is_misleading(&text) || text.starts_with('-') {
            format!(r"\x{:02x}{}", key[0], &text[1..])
        } else {
            text
        }
    }

    /// Any key, fence or cursor, as text that [`ScanKey::parse_bound`] reads.
    pub fn show(bound: &[u8]) -> String {
        let is_text = str::from_utf8(bound).is_ok_and(|text| !text.contains(char::is_control));
        if is_text || !(DEPOT_BYTES..=PREFIX_BYTES).contains(&bound.len()) {
            return ScanKey::show_key(bound);
        }
        let (depot, micros) = depot_and_time(bound);
        match (bound.len(), to_timestamp(micros)) {
            (DEPOT_BYTES, _) if is_misleading(&depot.to_string()) => format!("{depot}/"),
            (DEPOT_BYTES, _) => depot.to_string(),
            (PREFIX_BYTES, Some(time)) => format!("{depot}/{time}"),
            (length, Some(time)) => format!("{depot}/{time}~{length}"),
            (_, None) => ScanKey::show_key(bound),
        }
    }

    /// `LOW..HIGH`, leaving out a side that is the end of the key space.
    pub fn show_range(range: &Fences) -> String {
        show_range_with(range, ScanKey::show)
    }

    /// Reads a key or a bound in a table of bytes. It is taken as typed, except that `\xNN` stands for any byte.
    pub fn parse_bytes(text: &str) -> Bytes {
        unescape(text).into()
    }

    /// Returns what [`ScanKey::parse_bytes`] reads.
    pub fn show_bytes(key: &[u8]) -> String {
        // A hyphen would be taken for a flag.
        key.strip_prefix(b"-").map_or_else(|| escape(key), |rest| format!(r"\x2d{}", escape(rest)))
    }

    pub fn show_range_of_bytes(range: &Fences) -> String {
        show_range_with(range, ScanKey::show_bytes)
    }
}

fn show_range_with(range: &Fences, show: fn(&[u8]) -> String) -> String {
    // The first two dots in a row must be those between the bounds.
    let mut low = show(&range.low).replace("..", r"\x2e\x2e");
    if low.ends_with('.') {
        low.replace_range(low.len() - 1.., r"\x2e");
    }
    match range.high.key() {
        Some(high) => format!("{low}..{}", show(high)),
        None if low.is_empty() => "all keys".into(),
        None => format!("{low}.."),
    }
}

/// Whether a bound reads as a date, a time or a list of depots. Taken literally, it would lie far from the keys that were meant.
fn is_misleading(bound: &str) -> bool {
    let is_date = |text: &str| {
        let word = text.split([' ', 'T', 't']).next().unwrap_or_default();
        let formats = ["%Y-%m-%d", "%Y%m%d", "%d%m%Y", "%m%d%Y", "%Y/%m/%d", "%d/%m/%Y", "%m/%d/%Y"];
        let fits =
            |format| Date::strptime(format, word).is_ok_and(|date| (2000..2100).contains(&date.year()));
        word.len() >= 8 && formats.into_iter().any(fits)
    };
    let text = bound.trim_ascii_start().trim_start_matches(['+', '@']);
    let is_list = text.starts_with(|c: char| c.is_ascii_digit())
        && text.chars().all(|c| c.is_ascii_digit() || c.is_ascii_whitespace() || "-,.:;".contains(c));
    (is_list && !is_number(bound))
        || is_date(text)
        || is_date_in_words(text)
        || text
            .split_once([' ', ',', ':', ';'])
            .is_some_and(|(depot, time)| is_number(depot) && is_date(time))
        || text.parse().is_ok_and(|seconds| PRESENT_SECONDS.contains(&seconds))
        || ["now", "today", "yesterday", "tomorrow"].iter().any(|word| bound.eq_ignore_ascii_case(word))
}

/// Whether the text begins as `2 Jan 2027` or `Sat Jan 2` do, and has a present-day year.
fn is_date_in_words(text: &str) -> bool {
    let words = || text.split([' ', ',', '-', '.']).filter(|word| !word.is_empty());
    let fits = |formats: [&str; 2], word| formats.iter().any(|format| strtime::parse(format, word).is_ok());
    words()
        .find(|word| !is_number(word) && !fits(["%a", "%A"], *word))
        .is_some_and(|word| fits(["%b", "%B"], word))
        && words().any(|word| word.parse().is_ok_and(|year| (2000..2100).contains(&year)))
}

/// Writes `\xNN` for each byte that could not be shown, or could not stand between a shell's single quotes.
pub(crate) fn escape(bytes: &[u8]) -> String {
    let in_hex =
        |text: &mut String, bytes: &[u8]| bytes.iter().for_each(|byte| _ = write!(text, r"\x{byte:02x}"));
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        for c in chunk.valid().chars() {
            if c.is_control() || c == '\\' || c == '\'' {
                in_hex(&mut text, c.encode_utf8(&mut [0; 4]).as_bytes());
            } else {
                text.push(c);
            }
        }
        in_hex(&mut text, chunk.invalid());
    }
    text
}

/// Undoes [`escape`]. A backslash that begins no `\xNN` stands for itself.
pub(crate) fn unescape(text: &str) -> Vec<u8> {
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
    use rightlink_wire::END_OF_SCAN_TIMES;

    use super::*;

    /// Noise, text made of the characters that mean something, and a parcel scan's key cut off anywhere.
    fn any_key() -> impl Strategy<Value = Vec<u8>> {
        let scan =
            (any::<u32>(), prop_oneof![0..1u64 << 58, any::<u64>()], vec(any::<u8>(), 0..4), 0..17usize);
        prop_oneof![
            vec(any::<u8>(), 0..20),
            r"[-\\x012/~'é]{0,14}".prop_map(String::into_bytes),
            "[0-9]{1,14}".prop_map(String::into_bytes),
            scan.prop_map(|(d, m, p, length)| ScanKey::new(d, m, p)
                .encode()
                .into_iter()
                .take(length)
                .collect()),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(10_000))]

        #[test]
        fn whatever_is_shown_reads_back_as_the_same_bytes(key in any_key()) {
            let (as_key, as_bound) = (ScanKey::show_key(&key), ScanKey::show(&key));
            prop_assert_eq!(ScanKey::parse_key(&as_key)?, &key);
            for text in [as_key, as_bound] {
                prop_assert_eq!(ScanKey::parse_bound(&text)?, &key);
                prop_assert!(!text.starts_with('-') && !text.contains(|c: char| c == '\'' || c.is_control()));
            }
        }
    }

    #[test]
    fn a_date_alone_is_its_midnight_in_utc_as_a_bound_and_nothing_as_a_key() {
        assert_eq!(ScanKey::parse_bound("17/2027-01-02"), ScanKey::parse_bound("17/2027-01-02T00:00:00Z"));
        for bad in ["17/2027-02-30", "17/1969-12-31", "17/2027-01-02T08:00", "17/2027-01-02/1Z9"] {
            assert!(ScanKey::parse_bound(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_time_in_any_common_form_is_no_bound() {
        let times =
            ["now", "Yesterday", "1798848000", "02012027", "17 2027-01-02T00:00:00Z", "17,2027-01-02T00:00Z"];
        let of_date = ["@1700000000", "Sat Jan  2 08:00:00 UTC 2027", "2 January 2027", "02-Jan-2027"];
        for text in times.into_iter().chain(of_date).chain(["+18"]) {
            assert_eq!(ScanKey::parse_bound(text), Err(KeyError::Bound(text.into())));
            assert_eq!(ScanKey::parse_bound(&ScanKey::show(text.as_bytes())).unwrap(), text);
        }
        assert_eq!(ScanKey::parse_bound("1798848000/").unwrap(), ScanKey::bound(1_798_848_000, None));
    }

    #[test]
    fn every_scan_has_a_time_that_can_be_written() {
        assert!(to_timestamp(END_OF_SCAN_TIMES - 1).is_some() && to_timestamp(END_OF_SCAN_TIMES).is_none());
    }

    #[test]
    fn text_stays_text_and_digits_are_a_depot_only_as_a_bound() {
        for text in ["hello", "user", "a key of more than twelve bytes", "café"] {
            assert_eq!([ScanKey::show_key(text.as_bytes()), ScanKey::show(text.as_bytes())], [text; 2]);
        }
        assert_eq!(ScanKey::parse_key("17").unwrap(), "17");
        assert_eq!(ScanKey::parse_bound("17").unwrap(), &b"\0\0\0\x11"[..]);
        assert_eq!(
            ScanKey::show(&ScanKey::bound(17, Some(1 << 16))[..10]),
            "17/1970-01-01T00:00:00.065536Z~10"
        );
    }
}
