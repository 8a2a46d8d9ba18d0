//! Reducing a leaf's past to what the open snapshots need.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use rightlink_tree::{Key, Record, Records, Revision};

use super::read::union;
use super::{History, Layer, Past, Stored};
use crate::persist::{Pages, Unread};
use crate::state::{Leaf, Node, NodeImage};
use crate::storage::PageId;

/// A past is thinned when it has so many more layers than revisions.
const SPARE_LAYERS: usize = 4;
/// Or when it has more whole layers than this, each of which a read at an older snapshot must go through.
const MOST_WHOLE_LAYERS: usize = 2;
/// A node moves in one piece with its past. So it is split once that has the first size, and should it reach the second all the same,
/// its oldest snapshot is given up. The past of one key stays below that, since a group has only so many pins.
const SPLIT_BYTES: usize = 12 << 20;
const MOST_BYTES: usize = 32 << 20;

impl Past {
    /// Returns what is left for snapshots at these revisions, unless that is all of it. It reads nothing.
    pub fn pruned(&self, wanted: impl Iterator<Item = Revision> + Clone) -> Option<Past> {
        let history = self.0.as_ref()?;
        let is_wanted =
            |voucher: &&super::Voucher| wanted.clone().any(|revision| voucher.revisions.contains(&revision));
        if history.vouchers.iter().all(|voucher| is_wanted(&voucher)) {
            return None;
        }
        Some(history.reduced_to(history.vouchers.iter().filter(is_wanted).cloned().collect()))
    }

    pub fn pages(&self) -> impl Iterator<Item = PageId> + Clone {
        self.layers().iter().filter_map(|layer| layer.records.leaf()).flat_map(Leaf::pages)
    }

    /// See [`Leaf::is_clipped`].
    pub fn is_clipped(&self) -> bool {
        self.layers().iter().filter_map(|layer| layer.records.leaf()).any(Leaf::is_clipped)
    }

    pub fn is_damaged(&self, pages: &Pages) -> bool {
        !pages.damaged().is_empty() && self.pages().any(|page| pages.damaged().contains(&page))
    }

    /// Whether it needs a damaged page that is not at hand either.
    pub fn is_unreadable(&self, pages: &Pages) -> bool {
        self.pages().any(|page| pages.damaged().contains(&page) && !pages.is_at_hand(page))
    }

    /// Returns the same past with one layer for each revision, and none of the leaf's `present` records in those. Its pages must be
    /// at hand. A layer that this would not change much is kept as it is, if it `stays_here`.
    fn thinned(&self, present: &Records, stays_here: bool, node: &Node, pages: &Pages) -> Past {
        let Some(history) = &self.0 else { return Past::default() };
        let mut old = Vec::from_iter(&history.layers);
        old.sort_by_key(|layer| Reverse(layer.until));
        let (mut layers, mut later) = (Vec::new(), Vec::<Arc<Records>>::new());
        for alike in old.chunk_by(|left, right| left.until == right.until) {
            let until = alike[0].until;
            let read =
                Vec::from_iter(alike.iter().map(|layer| (records_of(&layer.records, pages), &layer.keys)));
            let all = || read.iter().flat_map(|(records, keys)| records.within(keys));
            let is_elsewhere = |record: &Record<'_>| {
                let mut others = [present].into_iter().chain(later.iter().map(|records| &**records));
                others.any(|other| other.get(record.key).is_some_and(|it| it.revision == record.revision))
            };
            let needed =
                Arc::new(union(all().filter(|record| record.revision <= until && !is_elsewhere(record))));
            let (keys, records) = match alike {
                _ if needed.is_empty() => continue,
                [only] if stays_here && needed.len() * 4 > all().count() * 3 => {
                    (only.keys.clone(), only.records.clone())
                }
                _ => (node.fences().clone(), Stored::Unsaved(needed.clone())),
            };
            later.push(needed);
            layers.push(Layer { keys, until, is_whole: false, is_loose: false, records });
        }
        layers.reverse();
        let mut thinned =
            Past::of(History { expired: history.expired, vouchers: history.vouchers.clone(), layers });
        while let Some(history) = thinned.0.as_ref().filter(|_| thinned.bytes() > MOST_BYTES) {
            thinned = history.reduced_to(history.vouchers[1..].to_vec());
        }
        thinned
    }
}

impl History {
    /// Returns the past that has only these of its vouchers. A layer that was for another then serves the next older ones.
    fn reduced_to(&self, vouchers: Vec<super::Voucher>) -> Past {
        let reduce = |layer: &Layer| {
            let served = vouchers.iter().filter(|voucher| *voucher.revisions.start() <= layer.until);
            let until: Revision = layer.until.min(served.map(|voucher| *voucher.revisions.end()).max()?);
            Some(Layer { until, is_loose: layer.is_loose || until < layer.until, ..layer.clone() })
        };
        let layers = self.layers.iter().filter_map(reduce).collect();
        Past::of(History { expired: self.expired, vouchers, layers })
    }
}

impl Node {
    /// Whether [thinning](Node::thinned_past) would free room, or spare reads some pages.
    pub fn has_thick_past(&self) -> bool {
        let layers = self.ext.past.layers();
        let whole = || layers.iter().filter(|layer| layer.is_whole);
        // Pages that the leaf itself still uses cost nothing.
        let is_left_behind = |layer: &Layer| {
            let first = layer.records.leaf().and_then(|leaf| leaf.pages().next());
            !self.leaf().is_some_and(|leaf| leaf.pages().any(|page| Some(page) == first))
        };
        layers.iter().any(|layer| layer.is_loose)
            || whole().count() > MOST_WHOLE_LAYERS
            || whole().any(is_left_behind)
            || layers.len() > SPARE_LAYERS + BTreeSet::from_iter(layers.iter().map(|layer| layer.until)).len()
            || self.ext.past.bytes() > MOST_BYTES
    }

    pub fn has_large_past(&self) -> bool {
        self.ext.past.bytes() > SPLIT_BYTES
    }

    /// Returns the key that halves the largest layer of its past, unless that has only one.
    pub fn middle_of_past(&self, pages: &mut Pages) -> Result<Option<Key>, Unread> {
        let Some(largest) = self.ext.past.layers().iter().max_by_key(|layer| layer.records.bytes()) else {
            return Ok(None);
        };
        pages.request_in_background(largest.records.leaf().into_iter().flat_map(Leaf::pages))?;
        let records = records_of(&largest.records, pages);
        let mut own = records.within(&largest.keys);
        let half = own.len() / 2;
        Ok(own.nth(half).filter(|_| half > 0).map(|record| record.key.into()))
    }

    /// Returns the pages that are needed to compare its past with its records.
    pub fn pages_with_past(&self) -> impl Iterator<Item = PageId> + Clone {
        let on_disk = self.leaf().filter(|leaf| leaf.image().is_none());
        on_disk.into_iter().flat_map(Leaf::pages).chain(self.ext.past.pages())
    }

    /// Returns its past with only the records that the leaf itself no longer has, once the pages have been read.
    pub fn thinned_past(&self, pages: &mut Pages) -> Result<Past, Unread> {
        pages.request_in_background(self.pages_with_past())?;
        let present = self.leaf().map(|leaf| shared_records(leaf, pages)).unwrap_or_default();
        Ok(self.ext.past.thinned(&present, true, self, pages))
    }

    /// Does as [`Node::thinned_past`], and keeps none of the old pages.
    pub fn rewritten_past(&self, pages: &mut Pages) -> Result<Past, Unread> {
        Ok(self.image_with_past(pages)?.ext.past)
    }

    /// Does as [`Node::image`], for a node that goes to another machine with its past. If that is unreadable, the node goes without.
    pub fn image_with_past(&self, pages: &mut Pages) -> Result<NodeImage, Unread> {
        let (Some(leaf), past) = (self.leaf(), &self.ext.past) else { return self.image(pages) };
        if !past.has_layers() || past.is_unreadable(pages) {
            return self.image(pages);
        }
        pages.request(self.pages_with_past())?;
        let present = shared_records(leaf, pages);
        let past = past.thinned(&present, false, self, pages);
        let mut image = self.clone().map_leaf(|_| present);
        image.ext.past = past;
        Ok(image)
    }
}

fn records_of(stored: &Stored, pages: &Pages) -> Arc<Records> {
    stored.leaf().map(|leaf| shared_records(leaf, pages)).or(stored.unsaved().cloned()).unwrap_or_default()
}

/// Returns the records of a leaf whose pages are at hand, and leaves them so, since a leaf and its past may share some.
fn shared_records(leaf: &Leaf, pages: &Pages) -> Arc<Records> {
    let from_pages = || Some(leaf.stack()?.try_map(|&page| Some(pages.share(page)))?.combine());
    leaf.image().cloned().or_else(from_pages).expect("a leaf has an image or pages")
}
