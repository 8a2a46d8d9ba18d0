//! Rows and places as the entries of one sorted map. The first byte of a key says which it is.

use rightlink_protocol::codec;
use rightlink_protocol::storage::PageId;
use rightlink_tree::Record;

use crate::space::Place;

const PAGE: u8 = 0;
const ROW: u8 = 1;

pub fn page_key(id: PageId) -> Vec<u8> {
    [&[PAGE][..], &id.0.to_be_bytes()].concat()
}

pub fn page_value(place: &Place) -> Vec<u8> {
    codec::encode(place)
}

pub fn row_key(name: &[u8]) -> Vec<u8> {
    [&[ROW], name].concat()
}

/// All that the index holds, in ascending order.
#[derive(Default)]
pub struct Contents {
    pub rows: Vec<(Vec<u8>, Vec<u8>)>,
    pub places: Vec<(PageId, Place)>,
}

impl Contents {
    /// `None` if it is neither a row nor a place.
    pub fn add(&mut self, entry: Record<'_>) -> Option<()> {
        match (entry.key.split_first()?, entry.value) {
            (_, None) => {}
            ((&ROW, name), Some(row)) => self.rows.push((name.to_vec(), row.to_vec())),
            ((&PAGE, id), Some(place)) => {
                let id = PageId(u64::from_be_bytes(id.try_into().ok()?));
                self.places.push((id, codec::decode(place).ok()?));
            }
            _ => return None,
        }
        Some(())
    }
}
