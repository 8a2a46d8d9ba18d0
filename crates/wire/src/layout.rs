//! The layout of keys. The tree takes any bytes, and all that reads a meaning into them goes through this module.
//!
//! ```text
//! a scan            depot (4 bytes) | time (8) | parcel (1 or more)
//! text, or any other bytes, up to RESERVED_START
//! an index entry    0xff × 8 | length, 1 to 64 | parcel | time (8) | depot (4)
//! the index's spare 0xff × 8 | 65 to 127 | ...
//! a table's key     0xff × 8 | kind, 128 to 131 | number (3) | the user's key
//! not yet used      0xff × 8 | 132 to 255 | ...
//! ```
//!
//! Numbers are big-endian, so keys sort as their fields do. Log entries are applied by these rules, so a change to one needs
//! a new format.
//!
//! The keys before [`RESERVED_START`] are the *default table*. Before format 10 users could also have any of the later ones,
//! while the parcel index was off.

mod table;

use std::ops::{Range, RangeInclusive};

use rightlink_tree::{Fences, first_bytes};

pub use self::table::*;

pub const DEPOT_BYTES: usize = size_of::<u32>();
/// A depot and a time. A scan's key is longer, since it has a parcel.
pub const PREFIX_BYTES: usize = DEPOT_BYTES + size_of::<u64>();

/// This time, near the end of the year 9999, and later ones have no date and no hour.
pub const END_OF_SCAN_TIMES: u64 = 253_402_207_200_000_001;
/// The years 2000 to 2099, in which a scan is plausible, in seconds since 1970.
pub const PRESENT_SECONDS: Range<u128> = 946_684_800..4_102_444_800;

/// The default table ends here, and the parcel index and the other tables follow.
pub const RESERVED_START: &[u8] = &[0xff; 8];
/// Every entry of the parcel index begins with this.
pub const INDEX_START: &[u8] = RESERVED_START;
/// The index's keys end here, and the tables begin.
pub const TABLES_START: &[u8] = &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x80];
/// An entry has no more of its parcel than this, so its ninth byte is no greater.
pub const MAX_INDEXED_PARCEL_BYTES: usize = 64;

/// What a key of the tree is taken for. The first three kinds are those of the default table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyKind<'a> {
    /// It has no room for a parcel, whatever its bytes are.
    Short,
    /// It is long enough for a scan's, but [is text](is_text).
    Text,
    /// Any other key of the default table is a scan's, however it is dated.
    Scan { depot: u32, micros: u64, parcel: &'a [u8] },
    /// It is the key that the users of another table call `own`.
    Table { id: TableId, own: &'a [u8] },
    /// It lies in the parcel index's range.
    IndexEntry,
    /// It is reserved, and nothing has been given its range.
    Unassigned,
}

impl<'a> KeyKind<'a> {
    #[inline]
    pub fn of(key: &'a [u8]) -> KeyKind<'a> {
        if is_reserved(key) {
            match split_table(key) {
                (Some(id), own) => KeyKind::Table { id, own },
                (None, _) if is_index_key(key) => KeyKind::IndexEntry,
                (None, _) => KeyKind::Unassigned,
            }
        } else if key.len() <= PREFIX_BYTES {
            KeyKind::Short
        } else if is_text(key) {
            KeyKind::Text
        } else {
            let (depot, micros) = depot_and_time(key);
            KeyKind::Scan { depot, micros, parcel: &key[PREFIX_BYTES..] }
        }
    }

    /// Returns the depot, the time and the parcel of a scan in the default table.
    #[inline]
    pub fn scan(self) -> Option<(u32, u64, &'a [u8])> {
        match self {
            KeyKind::Scan { depot, micros, parcel } => Some((depot, micros, parcel)),
            KeyKind::Short
            | KeyKind::Text
            | KeyKind::Table { .. }
            | KeyKind::IndexEntry
            | KeyKind::Unassigned => None,
        }
    }

    /// Does the same, and also returns the series, the time and the id of a timed table's key.
    #[inline]
    pub fn timed(self) -> Option<(u32, u64, &'a [u8])> {
        match self {
            KeyKind::Table { id, own } if id.kind().is_timed => KeyKind::of(own).scan(),
            kind => kind.scan(),
        }
    }
}

/// Returns what follows the depot and the time, if this is a scan's key. No key of another table is one.
pub fn parcel_of(key: &[u8]) -> Option<&[u8]> {
    KeyKind::of(key).scan().map(|(.., parcel)| parcel)
}

/// Returns the depot, the time and the parcel of a scan whose time can be written as a date.
pub fn scan_fields(key: &[u8]) -> Option<(u32, u64, &[u8])> {
    KeyKind::of(key).scan().filter(|&(_, micros, _)| micros < END_OF_SCAN_TIMES)
}

/// Whether the key has text where a scan's has its depot and time: UTF-8, with no control character in the first five bytes.
///
/// A time in microseconds or, until 2043, in nanoseconds begins with a control character, so it is never taken for text.
#[inline]
pub fn is_text(key: &[u8]) -> bool {
    let start = &key[..key.len().min(PREFIX_BYTES)];
    start.iter().take(DEPOT_BYTES + 1).all(|&byte| byte >= b' ')
        && str::from_utf8(start).map_or_else(|error| error.error_len().is_none(), |_| true)
}

/// Returns the bound from which text may lie among this depot's scans, if the depot's own bytes could be text.
pub fn start_of_text(depot: u32) -> Option<[u8; DEPOT_BYTES + 1]> {
    let [a, b, c, d] = depot_bound(depot);
    Some([a, b, c, d, b' ']).filter(|bound| is_text(&bound[..DEPOT_BYTES]))
}

/// Returns the depot that the key's first bytes name, if it has enough of them. Keys of every kind have one.
#[inline]
pub fn depot_of(key: &[u8]) -> Option<u32> {
    key.first_chunk().copied().map(u32::from_be_bytes)
}

/// Returns the least depot that a scan's key at or above `bound` can have.
#[inline]
pub fn depot_from(bound: &[u8]) -> u32 {
    u32::from_be_bytes(first_bytes(bound))
}

/// Returns the least depot and time that a scan's key at or above `bound` can have.
#[inline]
pub fn depot_and_time(bound: &[u8]) -> (u32, u64) {
    (depot_from(bound), u64::from_be_bytes(first_bytes(bound.get(DEPOT_BYTES..).unwrap_or_default())))
}

/// Returns the last depot that begins at or before this bound.
///
/// Fences are as short as they can be, and cursors are fences. The one between depots 255 and 256 has three bytes.
#[inline]
pub fn depot_around(bound: &[u8]) -> Option<u32> {
    depot_from(bound).checked_sub((bound.len() < DEPOT_BYTES).into())
}

/// Returns the last depot that begins before this bound, or the first depot if none does.
#[inline]
pub fn depot_below(bound: &[u8]) -> u32 {
    depot_from(bound).saturating_sub((bound.len() <= DEPOT_BYTES).into())
}

/// Returns the bound just before all of a depot's keys.
pub fn depot_bound(depot: u32) -> [u8; DEPOT_BYTES] {
    depot.to_be_bytes()
}

/// Returns all the keys of these depots.
pub fn depot_keys(depots: &RangeInclusive<u32>) -> Fences {
    let end = depots.end().checked_add(1).map(depot_bound);
    Fences::new(&depot_bound(*depots.start()), end.as_ref().map(|end| &end[..]))
}

/// Returns the bound just before a depot's scans of this time.
pub fn time_bound(depot: u32, micros: u64) -> [u8; PREFIX_BYTES] {
    let mut bound = first_bytes(&depot_bound(depot));
    bound[DEPOT_BYTES..].copy_from_slice(&micros.to_be_bytes());
    bound
}

pub fn scan_key(depot: u32, micros: u64, parcel: &[u8]) -> Vec<u8> {
    [&time_bound(depot, micros), parcel].concat()
}

/// Whether the key lies beyond the default table.
#[inline]
pub fn is_reserved(key: &[u8]) -> bool {
    // No other key of that length sorts after it.
    key.starts_with(RESERVED_START)
}

/// Returns all the keys that are not reserved.
pub fn ordinary_keys() -> Fences {
    Fences::new(&[], Some(RESERVED_START))
}

/// Returns all the keys that are reserved. Before format 10 the parcel index took them all while it was on.
pub fn reserved_keys() -> Fences {
    Fences::new(RESERVED_START, None)
}

/// Returns the keys of the parcel index. Turning it off empties them.
pub fn index_keys() -> Fences {
    Fences::new(INDEX_START, Some(TABLES_START))
}

/// Whether the key is among the [`index_keys`].
#[inline]
pub fn is_index_key(key: &[u8]) -> bool {
    key.starts_with(INDEX_START) && key < TABLES_START
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Keys of every length up to a scan's and beyond, with the bytes at which the rules turn.
    fn any_key() -> impl Strategy<Value = Vec<u8>> {
        let byte = prop::sample::select(vec![0, 1, 3, 0x1f, b' ', b'a', 0xc3, 0xa9, 0xff]);
        (0..=8usize, prop::collection::vec(byte, 0..16))
            .prop_map(|(ones, rest)| [vec![0xff; ones.saturating_sub(6) * 4], rest].concat())
    }

    #[test]
    fn a_key_is_short_or_text_or_else_a_scan() {
        let scan = |depot, micros| KeyKind::Scan { depot, micros, parcel: b"1Z9" };
        assert_eq!(KeyKind::of(b"twelve bytes"), KeyKind::Short);
        assert_eq!(KeyKind::of(&time_bound(17, 5)), KeyKind::Short);
        assert_eq!(KeyKind::of("Zürich, belt 4".as_bytes()), KeyKind::Text);
        for (depot, micros) in
            [(17, 0), (17, u64::MAX), (u32::from_be_bytes(*b"LEEDS".first_chunk().unwrap()), 1 << 60)]
        {
            let key = scan_key(depot, micros, b"1Z9");
            assert_eq!(KeyKind::of(&key), scan(depot, micros));
            assert_eq!(scan_fields(&key).is_some(), micros == 0);
        }
    }

    #[test]
    fn a_key_of_a_table_or_of_the_index_is_no_scan() {
        let scan = scan_key(17, 5, b"1Z9");
        for is_timed in [false, true] {
            let id = TableId::new(TableKind { is_timed, is_atomic: false }, 1);
            let key = id.key(&scan);
            assert_eq!(KeyKind::of(&key), KeyKind::Table { id, own: &scan });
            assert_eq!(parcel_of(&key), None);
            assert_eq!(KeyKind::of(&key).timed(), is_timed.then_some((17, 5, &b"1Z9"[..])));
        }
        assert_eq!(KeyKind::of(&[INDEX_START, &[3], &scan].concat()), KeyKind::IndexEntry);
        assert_eq!(KeyKind::of(&[0xff; 20]), KeyKind::Unassigned);
    }

    proptest! {
        #[test]
        fn a_bound_lies_between_the_depots_that_are_named_for_it(bound in any_key()) {
            let around = depot_around(&bound);
            match around {
                Some(depot) => prop_assert!(depot_keys(&(depot..=depot)).contains(&bound)),
                None => prop_assert!(bound[..] < depot_bound(0)[..]),
            }
            let below = depot_below(&bound);
            prop_assert!(below == 0 || depot_bound(below)[..] < bound[..]);
            prop_assert!(below == u32::MAX || bound[..] <= depot_bound(below + 1)[..]);
            prop_assert!(depot_of(&bound).is_none_or(|depot| Some(depot) == around));
        }

        #[test]
        fn each_range_agrees_with_its_test_of_one_key(key in any_key()) {
            prop_assert_eq!(is_index_key(&key), index_keys().contains(&key));
            prop_assert_eq!(is_reserved(&key), !ordinary_keys().contains(&key));
        }
    }
}
