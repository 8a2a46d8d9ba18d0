//! The stored cursor of a feed, which has a [`Cursor`] for each of its ranges.

use rightlink_core::client::feed::{Cursor, DamagedCursor};

use crate::Error;

/// Each cursor follows this after its length, in four bytes. A single one is stored as it is.
const SEVERAL: &[u8] = b"rlcursors";

pub fn encode<'a>(cursors: impl IntoIterator<Item = &'a Cursor>) -> Vec<u8> {
    let mut each = Vec::from_iter(cursors.into_iter().map(Cursor::encode));
    if each.len() == 1 {
        return each.swap_remove(0);
    }
    let mut bytes = SEVERAL.to_vec();
    for cursor in each {
        bytes.extend((cursor.len() as u32).to_be_bytes());
        bytes.extend(cursor);
    }
    bytes
}

pub fn decode(bytes: &[u8]) -> Result<Vec<Cursor>, Error> {
    let cursors = split(bytes).and_then(|each| each.into_iter().map(Cursor::decode).collect());
    cursors.map_err(|damaged| Error::invalid(damaged.to_string()))
}

/// Returns the most pieces that decoding these bytes can make. A range takes as much memory as several.
pub fn pieces_in(bytes: &[u8]) -> usize {
    const PIECES_A_RANGE: usize = 4;
    let each = split(bytes).unwrap_or_default();
    each.iter().map(|cursor| Cursor::count_pieces(cursor)).sum::<usize>()
        + PIECES_A_RANGE * each.len().saturating_sub(1)
}

fn split(bytes: &[u8]) -> Result<Vec<&[u8]>, DamagedCursor> {
    let Some(mut rest) = bytes.strip_prefix(SEVERAL) else { return Ok(vec![bytes]) };
    let mut each = Vec::new();
    while let Some((length, after)) = rest.split_first_chunk() {
        let split = after.split_at_checked(u32::from_be_bytes(*length) as usize);
        let (cursor, after) = split.filter(|(cursor, _)| !cursor.is_empty()).ok_or(DamagedCursor)?;
        each.push(cursor);
        rest = after;
    }
    rest.is_empty().then_some(each).ok_or(DamagedCursor)
}
