//! Reading many pages only to report on their contents, as `check` does with every cold leaf.

use std::collections::BTreeMap;
use std::sync::Arc;

use rightlink_protocol::storage::{Digest, PageId, Stack};
use rightlink_tree::Records;

use super::directory::Directory;
use super::segment;
use crate::file::DataFile;
use crate::space::Place;

/// Pages that are at most this far apart share a read, since asking the device twice costs more than the bytes between.
const MAX_GAP_BYTES: u64 = 16 << 10;
const MAX_READ_BYTES: u64 = 1 << 20;

pub(super) fn read(nodes: &[Stack<PageId>], directory: &Directory, file: &DataFile) -> Vec<Option<Digest>> {
    let pages = read_pages(nodes.iter().flat_map(|node| &node.pages).map(|&(id, _)| id), directory, file);
    let digest =
        |node: &Stack<PageId>| Some(Digest::of(&node.try_map(|id| pages.get(id).cloned())?.combine()));
    nodes.iter().map(digest).collect()
}

/// Reads the pages from the device, in the order in which they lie there. They are not pinned: the caller holds them, and
/// one that was written over would fail its checksum.
fn read_pages(
    ids: impl Iterator<Item = PageId>,
    directory: &Directory,
    file: &DataFile,
) -> BTreeMap<PageId, Arc<Records>> {
    let find = |id| Some((id, directory.find(id)?.0.place));
    let mut places: Vec<(PageId, Place)> = ids.filter_map(find).collect();
    places.sort_unstable_by_key(|(_, place)| place.extent.offset);
    places.dedup();

    let (mut pages, mut buffer, mut rest) = (BTreeMap::new(), Vec::new(), &places[..]);
    while let Some((_, first)) = rest.first() {
        let (start, mut end) = (first.extent.offset, first.extent.offset);
        let is_near = |(_, place): &&(PageId, Place)| {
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
        for &(id, Place { extent, sum }) in together {
            let bytes = &buffer[(extent.offset - start) as usize..][..extent.len as usize];
            pages.extend(segment::decode_any(id, sum, bytes).map(|records| (id, Arc::new(records))));
        }
    }
    pages
}
