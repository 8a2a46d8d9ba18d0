//! The keys of tables other than the default one, and their partitions.
//!
//! A key says of which kind its table is, so applying a log entry needs no catalogue.

use rightlink_tree::{Fences, Key, first_bytes};
use serde::{Deserialize, Serialize};

use super::{DEPOT_BYTES, PREFIX_BYTES, RESERVED_START, TABLES_START, depot_and_time, depot_from};

/// What comes before the user's key.
pub const TABLE_PREFIX_BYTES: usize = RESERVED_START.len() + size_of::<u32>();
/// It ends the partition of a key of bytes.
pub const PARTITION_SEPARATOR: u8 = b'/';

const FIRST_KIND: u8 = TABLES_START[RESERVED_START.len()];

/// What a table's keys mean. It never changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TableKind {
    /// Its keys are laid out as scans are, with a series, a time and an id. Otherwise they are any bytes.
    pub is_timed: bool,
    /// Its keys form [partitions](partition_of).
    pub is_atomic: bool,
}

/// A table's kind and number, as its keys have them. Ids sort as their keys do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(u32);

impl TableId {
    pub const LAST_NUMBER: u32 = (1 << 24) - 1;

    pub const fn new(kind: TableKind, number: u32) -> TableId {
        assert!(number <= TableId::LAST_NUMBER);
        let kind = FIRST_KIND + 2 * kind.is_timed as u8 + kind.is_atomic as u8;
        TableId((kind as u32) << 24 | number)
    }

    /// Returns the table among whose keys this key or bound lies, or `None` for the default table and the index.
    #[inline]
    pub fn of(key: &[u8]) -> Option<TableId> {
        let id: [u8; 4] = *key.strip_prefix(RESERVED_START)?.first_chunk()?;
        (id[0] & !3 == FIRST_KIND).then(|| TableId(u32::from_be_bytes(id)))
    }

    #[inline]
    pub fn kind(self) -> TableKind {
        TableKind { is_timed: self.0 & 2 << 24 != 0, is_atomic: self.0 & 1 << 24 != 0 }
    }

    pub fn number(self) -> u32 {
        self.0 & TableId::LAST_NUMBER
    }

    #[inline]
    pub fn prefix(self) -> [u8; TABLE_PREFIX_BYTES] {
        let mut prefix = [0xff; TABLE_PREFIX_BYTES];
        prefix[RESERVED_START.len()..].copy_from_slice(&self.0.to_be_bytes());
        prefix
    }

    /// Returns the bound just after all of its keys.
    pub fn end(self) -> Key {
        end_of_prefix(&self.prefix()).expect("no kind is 255")
    }

    pub fn keys(self) -> Fences {
        Fences::new(&self.prefix(), Some(&self.end()))
    }

    /// Returns the key in the tree of the one that this table's users call `key`.
    #[inline]
    pub fn key(self, key: &[u8]) -> Vec<u8> {
        [&self.prefix(), key].concat()
    }
}

/// Returns the bytes that precede a key's depot or series, and the rest. A table of bytes has neither.
#[inline]
pub fn split_timed(key: &[u8]) -> Option<(&[u8], &[u8])> {
    let (table, rest) = split_table(key);
    table.is_none_or(|table| table.kind().is_timed).then(|| key.split_at(key.len() - rest.len()))
}

/// Returns the table of a key in the tree, and the key as that table's users know it.
#[inline]
pub fn split_table(key: &[u8]) -> (Option<TableId>, &[u8]) {
    TableId::of(key).map_or((None, key), |table| (Some(table), &key[TABLE_PREFIX_BYTES..]))
}

/// Returns a number that tells the depots and the series of all tables apart, and rises with the bound.
#[inline]
pub fn series_from(bound: &[u8]) -> u64 {
    match bound < TABLES_START {
        true => depot_from(bound).into(),
        false => u64::from_be_bytes(first_bytes(&bound[RESERVED_START.len()..])),
    }
}

/// Returns the series and the time in microseconds, if this is a whole key of a timed table.
#[inline]
pub fn series_and_time(key: &[u8]) -> Option<(u32, u64)> {
    let (table, key) = split_table(key);
    (table?.kind().is_timed && key.len() > PREFIX_BYTES).then(|| depot_and_time(key))
}

/// Returns the bytes with which all the keys of this key's partition begin, if its table is atomic.
///
/// For a key of bytes they end with its first slash, and for a timed key with its series. A key that has no slash is alone in
/// its partition, and is returned whole. So two keys are of one partition if this returns the same for both.
#[inline]
pub fn partition_of(key: &[u8]) -> Option<&[u8]> {
    TableId::of(key)?.kind().is_atomic.then(|| &key[..shared_by_partition(key).unwrap_or(key.len())])
}

/// Returns all the keys of this key's partition, if its table is atomic.
pub fn partition_keys(key: &[u8]) -> Option<Fences> {
    let partition = partition_of(key)?;
    let end = match shared_by_partition(key) {
        Some(_) => end_of_prefix(partition),
        None => Some(Key::after(partition)),
    };
    Some(Fences::new(partition, end.as_deref()))
}

/// Whether keys of one partition can lie on both sides of this bound.
#[inline]
pub fn divides_partition(bound: &[u8]) -> bool {
    partition_of(bound).is_some_and(|partition| partition.len() < bound.len())
}

/// Returns the least bound above all keys that begin with `prefix`, unless that is the end of the key space.
pub fn end_of_prefix(prefix: &[u8]) -> Option<Key> {
    let last = prefix.iter().rposition(|&byte| byte != 0xff)?;
    Some([&prefix[..last], &[prefix[last] + 1]].concat()[..].into())
}

/// Returns how many bytes the keys of this one's partition share, unless it ends before them.
#[inline]
fn shared_by_partition(key: &[u8]) -> Option<usize> {
    let (table, rest) = split_table(key);
    let shared = match table?.kind().is_timed {
        true => Some(DEPOT_BYTES).filter(|&bytes| bytes <= rest.len()),
        false => rest.iter().position(|&byte| byte == PARTITION_SEPARATOR).map(|place| place + 1),
    };
    Some(TABLE_PREFIX_BYTES + shared?)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{index_keys, ordinary_keys, scan_key};

    fn any_table() -> impl Strategy<Value = TableId> {
        let number = prop::sample::select(vec![0, 1, 255, TableId::LAST_NUMBER]);
        (any::<bool>(), any::<bool>(), number)
            .prop_map(|(is_timed, is_atomic, number)| TableId::new(TableKind { is_timed, is_atomic }, number))
    }

    fn any_key() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop::sample::select(vec![0, b'.', b'/', b'0', 0xff]), 0..7)
    }

    #[test]
    fn a_partition_ends_with_the_first_slash_or_the_series_and_only_atomic_tables_have_any() {
        let table = |is_timed, is_atomic| TableId::new(TableKind { is_timed, is_atomic }, 7);
        let (loads, temps) = (table(false, true), table(true, true));
        assert_eq!(partition_of(&loads.key(b"17/truck-7/1Z9")), Some(&loads.key(b"17/")[..]));
        assert_eq!(partition_of(&loads.key(b"17")), Some(&loads.key(b"17")[..]));
        let reading = temps.key(&scan_key(b'/'.into(), 5, b"a"));
        assert_eq!(partition_of(&reading), Some(&temps.key(b"\0\0\0/")[..]));
        assert_eq!(series_and_time(&reading), Some((47, 5)));
        assert_eq!(series_and_time(&loads.key(&scan_key(47, 5, b"a"))), None);
        assert_eq!([partition_of(&table(false, false).key(b"17/a")), partition_of(b"17/a")], [None; 2]);
    }

    proptest! {
        #[test]
        fn a_key_lies_in_its_own_table_and_in_no_other(table in any_table(), other in any_table(), key in any_key()) {
            let full = table.key(&key);
            prop_assert_eq!(split_table(&full), (Some(table), &key[..]));
            prop_assert_eq!(TableId::new(table.kind(), table.number()), table);
            prop_assert_eq!(other.keys().contains(&full), other == table);
            prop_assert!(!index_keys().contains(&full) && !ordinary_keys().contains(&full));
        }

        #[test]
        fn a_partition_is_one_range_which_only_its_inner_bounds_divide(table in any_table(), a in any_key(), b in any_key()) {
            let (a, b) = (table.key(&a), table.key(&b));
            let Some(keys) = partition_keys(&a) else { return Ok(()) };
            prop_assert_eq!(keys.contains(&b), partition_of(&a) == partition_of(&b));
            prop_assert!(keys.bounds().all(|bound| !divides_partition(bound)));
            prop_assert!(!keys.contains(&b) || divides_partition(&b) == (keys.low[..] < b[..]));
        }
    }
}
