//! The scans that a leader has yet to index, by their parcels. It is only kept up while lookups ask for it.

use rightlink_tree::Revision;

use super::entry::{self, Position};
use crate::message::index::{ParcelHash, Parcels, Unindexed};
use crate::ops::records::tail::Tail;

/// The size of a filter that passes over most scans at the cost of one bit.
const FILTER_WORDS: usize = 1024;

#[derive(Default)]
pub struct RecentScans {
    /// It has taken the tail's puts below this revision.
    next: Revision,
    scans: Vec<(ParcelHash, Position, Revision)>,
}

impl RecentScans {
    /// Returns the scans of these parcels that the tail has, from the revision `since` up to the `last`.
    pub fn find(&mut self, parcels: &Parcels, since: Revision, last: Revision, tail: &Tail) -> Unindexed {
        if parcels.is_empty() || since.max(tail.first()) > last {
            return Unindexed::default();
        }
        if self.next <= last {
            self.scans.extend(tail.puts_since(self.next.max(since)).filter_map(|put| {
                let parcel = ParcelHash::of(entry::parcel_of(put.key)?);
                Some((parcel, entry::position_of_record(put.key), put.revision))
            }));
        }
        self.next = last.next();

        let bit = |parcel: ParcelHash| (parcel.0 as usize / 64 % FILTER_WORDS, 1u64 << (parcel.0 % 64));
        let mut filter = [0; FILTER_WORDS];
        parcels.iter().map(bit).for_each(|(word, mask)| filter[word] |= mask);
        let is_asked = |parcel| {
            let (word, mask) = bit(parcel);
            filter[word] & mask != 0 && parcels.contains(parcel)
        };
        let scans = self.scans.iter().filter(|&&(parcel, _, revision)| is_asked(parcel) && revision >= since);
        Unindexed::of_scans(scans.map(|&(parcel, position, _)| (parcel, position)))
    }

    /// Drops the scans that have been indexed.
    pub fn forget_before(&mut self, since: Revision) {
        self.scans.retain(|&(.., revision)| revision >= since);
        self.scans.shrink_to(4 * self.scans.len());
    }
}
