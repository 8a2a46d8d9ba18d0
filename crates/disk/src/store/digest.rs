//! Reading many pages only to report on their contents, as `check` does with every cold leaf.

use std::sync::Mutex;

use rightlink_protocol::admin::ContentsReport;
use rightlink_protocol::storage::PageId;

use super::directory::Directory;
use super::segment;
use crate::file::DataFile;
use crate::space::Place;

/// Pages that are at most this far apart share a read, since asking the device twice costs more than the bytes between.
const MAX_GAP_BYTES: u64 = 16 << 10;
const MAX_READ_BYTES: u64 = 1 << 20;

/// Reads the pages from the device, in the order in which they lie there. They are not pinned: the caller holds them, and
/// one that was written over would fail its checksum.
pub(super) fn read(
    ids: &[PageId],
    directory: &Mutex<Directory>,
    file: &DataFile,
) -> Vec<Option<ContentsReport>> {
    let find = |(slot, &id)| Some((slot, directory.lock().unwrap().find(id)?.0));
    let mut places: Vec<(usize, Place)> = ids.iter().enumerate().filter_map(find).collect();
    places.sort_unstable_by_key(|(_, place)| place.extent.offset);

    let (mut reports, mut buffer, mut rest) = (vec![None; ids.len()], Vec::new(), &places[..]);
    while let Some((_, first)) = rest.first() {
        let (start, mut end) = (first.extent.offset, first.extent.offset);
        let is_near = |(_, place): &&(usize, Place)| {
            let joins = place.extent.offset <= end + MAX_GAP_BYTES && end - start < MAX_READ_BYTES;
            if joins {
                end = end.max(place.extent.offset + place.extent.len);
            }
            joins
        };
        let together;
        (together, rest) = rest.split_at(rest.iter().take_while(is_near).count());
        buffer.resize((end - start) as usize, 0);
        if !file.read_device(start, &mut buffer).is_ok_and(|is_whole| is_whole) {
            continue;
        }
        for &(slot, Place { extent, sum }) in together {
            let bytes = &buffer[(extent.offset - start) as usize..][..extent.len as usize];
            reports[slot] =
                segment::decode_any(ids[slot], sum, bytes).as_ref().and_then(ContentsReport::of_page);
        }
    }
    reports
}
