//! Counting a range, and cutting it into pieces, without sending its rows.
//!
//! A leaf that lies in one bucket is counted unread if its size is exact. Any other is read past the cache, so that a count of a
//! month does not push out the leaves that scanners use.

use rightlink_tree::{Fences, High, Level, Point};
use rightlink_wire::{Bucket, Grouping, Outcome, Summary, SummaryPage, Wanted};

use super::read::Miss;
use crate::base::planted::planted;
use crate::persist::Pages;
use crate::state::{Leaf, Node, Nodes};

/// These bound the work of one page, and the last its size too.
const LEAVES_A_PAGE: usize = 2048;
const BYTES_READ_A_PAGE: usize = 1 << 20;
const MAX_ENTRIES: usize = 256;

/// Reads one page from this group's neighbouring leaves. `patient` means what it does for a scan.
pub fn read(request: &Summary, patient: bool, nodes: &Nodes, pages: &mut Pages) -> Result<Outcome, Miss> {
    let asked = request.keys();
    let extent = nodes.extent(Level::LEAF, Point::At(&asked.low));
    let keys = extent.and_then(|extent| extent.intersect(&asked)).ok_or(Miss::Elsewhere)?;
    let leaves = nodes.overlapping(Level::LEAF, &keys).take(LEAVES_A_PAGE);
    let mut page = SummaryPage::default();
    let end = match request.wanted {
        Wanted::Counts(grouping) => count(leaves, &keys, grouping, patient, pages, &mut page)?,
        Wanted::Cuts { piece_bytes } => cut(leaves, piece_bytes as usize, &mut page),
    };
    page.end = end.key().filter(|end| asked.contains(end)).cloned().map(Into::into);
    Ok(Outcome::Summary(Box::new(page)))
}

/// Returns the end of the leaves that it has cut.
fn cut<'a>(leaves: impl Iterator<Item = &'a Node>, piece_bytes: usize, page: &mut SummaryPage) -> High {
    let (mut bytes, mut last) = (0, None);
    for node in leaves {
        if bytes >= piece_bytes.max(1) {
            if page.cuts.len() == MAX_ENTRIES {
                break;
            }
            page.cuts.push(node.fences().low.clone().into());
            bytes = 0;
        }
        (bytes, last) = (bytes + node.bytes(), Some(node));
    }
    last.expect("an extent has a leaf").fences().high.clone()
}

/// Returns the end of the keys that it has counted.
fn count<'a>(
    leaves: impl Iterator<Item = &'a Node>,
    keys: &Fences,
    grouping: Grouping,
    patient: bool,
    pages: &mut Pages,
    page: &mut SummaryPage,
) -> Result<High, Miss> {
    // All the reads are begun before any is waited for.
    let (mut batch, mut bytes_read, mut unread) = (Vec::new(), 0, None);
    for node in leaves {
        let known = known_count(node, keys, grouping);
        if let (None, Some(leaf)) = (known, node.leaf()) {
            bytes_read += node.bytes();
            unread = unread.or(leaf.request_pages(pages).err());
        }
        batch.push((node, known));
        if bytes_read >= BYTES_READ_A_PAGE {
            break;
        }
    }
    if let Some(unread) = unread.filter(|_| patient) {
        return Err(Miss::Unread(unread));
    }
    for (place, &(node, known)) in batch.iter().enumerate() {
        if let Some((bucket, records)) = known {
            add(page, bucket, records as u64);
        } else {
            let image = match node.image(pages) {
                Ok(image) => image,
                Err(unread) if place == 0 => return Err(Miss::Unread(unread)),
                Err(_) => return Ok(High::Key(node.fences().low.clone())),
            };
            for record in image.leaf().expect("the lowest level holds only leaves").within(keys) {
                if page.counts.len() >= MAX_ENTRIES {
                    return Ok(High::Key(record.key.into()));
                }
                add(page, grouping.bucket_of(record.key), 1);
            }
        }
        if page.counts.len() >= MAX_ENTRIES {
            return Ok(node.fences().high.clone());
        }
    }
    Ok(batch.last().expect("an extent has a leaf").0.fences().high.clone())
}

/// Returns the leaf's one bucket and its number of records, if those are known without looking at them.
fn known_count(node: &Node, keys: &Fences, grouping: Grouping) -> Option<(Bucket, usize)> {
    let is_uniform = keys.encloses(node.fences()) && (grouping == Grouping::Total || node.undated.is_none());
    let leaf = node.leaf().filter(|_| is_uniform)?;
    let records =
        if planted!(CountTrustsEstimate) { leaf.size().records } else { Leaf::exact_records(leaf)? };
    Some((grouping.common_bucket(node.fences())?, records))
}

fn add(page: &mut SummaryPage, bucket: Bucket, records: u64) {
    match page.counts.last_mut() {
        Some((last, count)) if *last == bucket => *count += records,
        _ if records > 0 => page.counts.push((bucket, records)),
        _ => {}
    }
}
