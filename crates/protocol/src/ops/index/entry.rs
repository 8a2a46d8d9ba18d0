//! The key of an entry, which has no value: [`INDEX_START`], the parcel behind its length, the time and the depot.
//!
//! So a parcel's entries are neighbours, oldest first. A long parcel id is cut short, which is harmless since each record is read.

use rightlink_tree::Key;
pub use rightlink_wire::parcel_of;
use rightlink_wire::{
    DEPOT_BYTES, INDEX_START, KeyKind, MAX_INDEXED_PARCEL_BYTES, PREFIX_BYTES, depot_and_time, time_bound,
};

pub use crate::message::index::Position;
use crate::planted;
use crate::state::entries::Entries;

/// Returns the entries of the scans among these keys, in no order.
pub fn of_records<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Entries {
    let mut entries = Entries::with_capacity(keys.size_hint().0);
    add_of_records(keys, &mut entries);
    entries
}

/// Adds those to `entries`.
pub fn add_of_records<'a>(keys: impl Iterator<Item = &'a [u8]>, entries: &mut Entries) {
    let mut entry = Vec::new();
    let parcel_of = |key: &'a [u8]| match KeyKind::of(key) {
        KeyKind::Table { own, .. } if planted!(TableKeysAreIndexed) => Some(own),
        _ => parcel_of(key),
    };
    for (key, parcel) in keys.filter_map(|key| Some((key, parcel_of(key)?))) {
        entry.clear();
        write(parcel, &position_of_record(key), &mut entry);
        entries.push(&entry);
    }
}

/// Returns the entry for the record with this key, if it is a scan.
pub fn of_record(key: &[u8]) -> Option<Key> {
    Some(at(parcel_of(key)?, &position_of_record(key)))
}

/// Undoes [`of_record`], except that a long parcel id stays cut short.
pub fn record_of(entry: &[u8]) -> Option<Key> {
    let (parcel, position) = entry.get(INDEX_START.len() + 1..)?.split_last_chunk()?;
    let record = record_at(position, parcel);
    (of_record(&record)?[..] == *entry).then(|| record[..].into())
}

/// Whether a record has the form of an entry of the parcel index.
pub fn is_like_entry(key: &[u8], value: &[u8]) -> bool {
    value.is_empty() && record_of(key).is_some()
}

/// Returns the first key after those of all scans that have this one's depot and time.
pub fn end_of_instant(record: &[u8]) -> Vec<u8> {
    let (depot, micros) = depot_and_time(record);
    time_bound(depot, micros.saturating_add(1)).to_vec()
}

/// Returns the key of the parcel's entry at this position, or at the start of one.
pub fn at(parcel: &[u8], position: &[u8]) -> Key {
    let mut entry = Vec::with_capacity(INDEX_START.len() + 1 + parcel.len() + position.len());
    write(parcel, position, &mut entry);
    entry[..].into()
}

/// Appends that key to `out`.
fn write(parcel: &[u8], position: &[u8], out: &mut Vec<u8>) {
    let parcel = &parcel[..parcel.len().min(MAX_INDEXED_PARCEL_BYTES)];
    [INDEX_START, &[parcel.len() as u8], parcel, position]
        .iter()
        .for_each(|part| out.extend_from_slice(part));
}

/// Returns the position of a scan, from its key.
pub fn position_of_record(key: &[u8]) -> Position {
    std::array::from_fn(|place| key[(place + DEPOT_BYTES) % PREFIX_BYTES])
}

pub fn position_of_entry(entry: &[u8]) -> Option<Position> {
    entry.last_chunk().copied()
}

/// Returns the key of the parcel's scan at this position.
pub fn record_at(position: &Position, parcel: &[u8]) -> Vec<u8> {
    let (time, depot) = position.split_at(PREFIX_BYTES - DEPOT_BYTES);
    [depot, time, parcel].concat()
}

/// Whether the key that [`record_at`] returns is a scan's, and so lies in the default table.
pub fn is_of_scan(position: &Position, parcel: &[u8]) -> bool {
    parcel_of(&record_at(position, parcel)).is_some()
}
