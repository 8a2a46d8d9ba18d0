//! What a leaf held at the open snapshots.
//!
//! It lies beside the leaf and in pages of its own, so a plain read never meets it. A leaf that has not changed since the oldest
//! snapshot has none.
//!
//! A *layer* is a set of records that were all still current at one revision, its `until`. A record is current from its own revision
//! on. So the records at the revision S are those that are no newer than S, among the leaf's own and those of the layers that last
//! until S or later. That needs no tombstones and no order among the layers, and a record may be in several.
//!
//! A change copies the record that it replaces into a layer. Applying the log never reads the disk, so a leaf that is not in memory
//! gives a layer all its pages instead, unread, and so does a range delete. Each replica [thins](thin) those out later.
//!
//! A *voucher* says at which revisions the layers lack nothing. A leaf that has changed since a snapshot, and has no voucher for it,
//! refuses to be read at it. So a replica may drop history whenever it must, and no answer depends on when it does.

mod read;
mod thin;

use std::ops::RangeInclusive;
use std::sync::Arc;

use rightlink_tree::{Fences, RangeSet, Records, Revision};
use rightlink_wire::{index_keys, is_reserved};
use serde::{Deserialize, Serialize};

use crate::Index;
use crate::base::planted::planted;
use crate::persist::Pages;
use crate::state::{Body, Leaf, LeafRow, Node, Pins};

/// What a [`History`] takes in memory with its node's entry in the index of them, and what each voucher and each layer adds.
const HISTORY_BYTES: usize = 128;
const VOUCHER_BYTES: usize = size_of::<Voucher>();
const LAYER_BYTES: usize = size_of::<Layer>();

/// See the [module](self). It is empty before format 10.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Past(Option<Arc<History>>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct History {
    /// The revision at which records last expired here. A leaf's own bounds leave that out, since no feed reports it.
    expired: Revision,
    vouchers: Vec<Voucher>,
    layers: Vec<Layer>,
}

/// Says that these keys of the leaf can be read at these revisions, at all of which they held the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Voucher {
    keys: Fences,
    revisions: RangeInclusive<Revision>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Layer {
    keys: Fences,
    until: Revision,
    /// It has all that its keys held at some time after `until`, so later changes need add nothing for that revision.
    is_whole: bool,
    /// Many of its records may be too new for any snapshot.
    is_loose: bool,
    records: Stored,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Stored {
    /// They are only in memory, or on their way to another machine.
    Unsaved(Arc<Records>),
    /// They have this form only in a checkpoint.
    Row(LeafRow),
    /// Nothing writes to this leaf, and it keeps no image.
    #[serde(skip)]
    Pages(Leaf),
}

/// Replicas differ in what they keep, so a past equals only itself.
impl PartialEq for Past {
    fn eq(&self, other: &Past) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == other.0.as_ref().map(Arc::as_ptr)
    }
}

impl Stored {
    /// Returns `None` for a leaf that is known to be empty.
    fn of(leaf: Leaf) -> Option<Stored> {
        match leaf.image() {
            Some(image) if image.is_empty() => None,
            Some(image) if leaf.pages().next().is_none() => Some(Stored::Unsaved(image.clone())),
            _ => Some(Stored::Pages(leaf.detached())),
        }
    }

    fn leaf(&self) -> Option<&Leaf> {
        if let Stored::Pages(leaf) = self { Some(leaf) } else { None }
    }

    fn unsaved(&self) -> Option<&Arc<Records>> {
        if let Stored::Unsaved(records) = self { Some(records) } else { None }
    }

    fn bytes(&self) -> usize {
        self.leaf().map_or(0, |leaf| leaf.size().bytes) + self.unsaved().map_or(0, |records| records.bytes())
    }
}

impl Layer {
    /// Returns what it has within `fences`, which are one of so many `parts` of it.
    fn part(&self, fences: &Fences, parts: usize) -> Option<Layer> {
        let keys = self.keys.intersect(fences)?;
        let records = match &self.records {
            records if keys == self.keys => records.clone(),
            Stored::Unsaved(records) => Stored::of(Leaf::new(Arc::new(records.clip(&keys))))?,
            Stored::Pages(leaf) => Stored::of(leaf.part(&keys, parts))?,
            Stored::Row(_) => unreachable!("a start claims the pages"),
        };
        Some(Layer { keys, records, ..*self })
    }
}

impl Past {
    fn of(history: History) -> Past {
        let is_empty = history.expired == Revision::NONE && history.vouchers.is_empty();
        Past((!is_empty).then(|| Arc::new(history)))
    }

    fn history_mut(&mut self) -> &mut History {
        Arc::make_mut(self.0.get_or_insert_default())
    }

    #[inline]
    fn vouchers(&self) -> &[Voucher] {
        self.0.as_ref().map_or(&[], |history| &history.vouchers)
    }

    #[inline]
    fn layers(&self) -> &[Layer] {
        self.0.as_ref().map_or(&[], |history| &history.layers)
    }

    fn expired(&self) -> Revision {
        self.0.as_ref().map_or(Revision::NONE, |history| history.expired)
    }

    /// Whether it serves any snapshot.
    #[inline]
    pub fn is_kept(&self) -> bool {
        !self.vouchers().is_empty()
    }

    /// Whether it may hold records.
    #[inline]
    pub fn has_layers(&self) -> bool {
        !self.layers().is_empty()
    }

    /// Whether all its records were kept for snapshots that are later than this revision.
    pub fn is_all_after(&self, revision: Revision) -> bool {
        self.layers().iter().all(|layer| layer.until > revision)
    }

    /// Returns roughly the size of its records.
    pub fn bytes(&self) -> usize {
        self.layers().iter().map(|layer| layer.records.bytes()).sum()
    }

    /// Returns the memory that it takes, which no cache can win back.
    #[inline]
    pub fn memory(&self) -> usize {
        let Some(history) = &self.0 else { return 0 };
        let unsaved = history.layers.iter().filter_map(|layer| layer.records.unsaved());
        HISTORY_BYTES
            + history.vouchers.len() * VOUCHER_BYTES
            + history.layers.len() * LAYER_BYTES
            + unsaved.map(|records| records.memory()).sum::<usize>()
    }

    /// Returns what is left once all its records have been dropped.
    pub fn forgotten(&self) -> Past {
        if !self.has_layers() {
            return self.clone();
        }
        let vouchers =
            if planted!(HistoryIsDroppedInSilence) { self.vouchers().to_vec() } else { Vec::new() };
        Past::of(History { expired: self.expired(), vouchers, layers: Vec::new() })
    }

    /// Returns the past of the keys within `fences`, which are one of so many `parts` of the leaf.
    pub fn part(&self, fences: &Fences, parts: usize) -> Past {
        let Some(history) = self.0.as_ref().filter(|history| !history.layers.is_empty()) else {
            return self.clone();
        };
        let clip = |layer: &Layer| layer.part(fences, parts).filter(|_| !planted!(SplitLosesHistory));
        let layers = history.layers.iter().filter_map(clip).collect();
        Past::of(History { expired: history.expired, vouchers: history.vouchers.clone(), layers })
    }

    /// Returns the past of one node that takes the place of these neighbours, which come from left to right.
    pub fn joined<'a>(parts: impl Iterator<Item = &'a Node> + Clone, pins: &Pins) -> Past {
        let changed = parts.clone().map(Node::last_change).max().unwrap_or_default();
        let mut revisions = Vec::from_iter(pins.iter().map(|pin| pin.snapshot.revision));
        revisions.retain(|&revision| revision < changed);
        revisions.dedup();
        let mut vouchers = Vec::<Voucher>::new();
        // A pin that has yet to come may rely on what is kept for a later one, so each voucher reaches as far back as its parts do.
        let mut floor = Revision::NONE;
        for revision in revisions {
            for part in parts.clone() {
                let assumed = planted!(JoinVouchesForAll).then(|| (part.fences().clone(), revision));
                for (keys, since) in part.keys_alike_until(revision).chain(assumed) {
                    match vouchers.last_mut() {
                        Some(last) if *last.revisions.end() == revision && last.keys.high.is(&keys.low) => {
                            last.keys.high = keys.high;
                            last.revisions = since.max(*last.revisions.start())..=revision;
                        }
                        _ => vouchers.push(Voucher { keys, revisions: since.max(floor)..=revision }),
                    }
                }
            }
            floor = revision.next();
        }
        let expired = parts.clone().map(|part| part.ext.past.expired()).max().unwrap_or_default();
        let has_layers = !vouchers.is_empty() && !planted!(JoinLosesHistory);
        let layers = parts.filter(|_| has_layers).flat_map(|part| part.ext.past.layers()).cloned().collect();
        Past::of(History { expired, vouchers, layers })
    }

    /// Puts whatever is only in memory into pages, and returns the form that a checkpoint has.
    pub fn save(&mut self, changed_at: Index, pages: &mut Pages) -> Past {
        if !self.has_layers() {
            return self.clone();
        }
        let History { expired, vouchers, layers } = self.history_mut();
        let save = |layer: &mut Layer| {
            if let Stored::Unsaved(records) = &layer.records {
                layer.records = Stored::Pages(Leaf::new(records.clone()));
            }
            let Stored::Pages(leaf) = &mut layer.records else { unreachable!("a start claims the pages") };
            let row = leaf.save(changed_at, pages);
            leaf.uncache();
            Layer { keys: layer.keys.clone(), records: Stored::Row(row), ..*layer }
        };
        let layers = layers.iter_mut().map(save).filter(|_| !planted!(CheckpointLosesHistory)).collect();
        Past::of(History { expired: *expired, vouchers: vouchers.clone(), layers })
    }

    /// Undoes [`Past::save`]. `claim` makes the leaf that a row names.
    pub fn load(&mut self, mut claim: impl FnMut(LeafRow) -> Leaf) {
        if self.has_layers() {
            for layer in &mut self.history_mut().layers {
                if let Stored::Row(row) = &layer.records {
                    layer.records = Stored::Pages(claim(row.clone()));
                }
            }
        }
    }
}

impl<L> Node<L> {
    /// Returns a revision from which on its records have stayed as they are.
    pub fn last_change(&self) -> Revision {
        self.ext.revisions.newest.max(self.ext.past.expired())
    }

    /// Returns those of its keys that can be read at this revision, in ascending order.
    pub fn keys_readable_at(&self, revision: Revision) -> impl Iterator<Item = Fences> {
        self.keys_alike_until(revision).map(|(keys, _)| keys)
    }

    /// Whether all that it has of these keys can be read at this revision.
    pub fn is_readable_at(&self, keys: &Fences, revision: Revision) -> bool {
        if self.last_change() <= revision {
            return true;
        }
        let mut readable = RangeSet::default();
        self.keys_readable_at(revision).for_each(|keys| readable.insert(&keys));
        keys.intersect(self.fences()).is_none_or(|own| readable.encloses(&own))
    }

    /// Returns those of its keys that can be read at this revision, each with an earlier revision from which on they held what they held at this one.
    fn keys_alike_until(&self, revision: Revision) -> impl Iterator<Item = (Fences, Revision)> {
        let vouchers = self.ext.past.vouchers().iter().filter(move |it| it.revisions.contains(&revision));
        let unchanged = (self.last_change() <= revision).then(|| (self.fences().clone(), self.last_change()));
        vouchers
            .filter_map(|it| Some((it.keys.intersect(self.fences())?, *it.revisions.start())))
            .chain(unchanged)
    }

    /// Drops the records that it keeps for snapshots, which can then no longer be read here.
    pub fn forget_past(&mut self) {
        self.ext.past = self.ext.past.forgotten();
    }

    /// Returns its past less these keys, which can then no longer be read at a snapshot, unless it keeps no records for them.
    pub fn past_without(&self, keys: &Fences) -> Option<Past> {
        let past = &self.ext.past;
        let rest = || self.fences().without(keys);
        past.layers().iter().any(|layer| layer.keys.overlaps(keys)).then(|| {
            let vouchers = past.vouchers().iter().flat_map(|voucher| {
                let parts = rest().filter_map(|rest| voucher.keys.intersect(&rest));
                parts.map(|keys| Voucher { keys, revisions: voucher.revisions.clone() })
            });
            let layers =
                past.layers().iter().flat_map(|layer| rest().filter_map(|rest| layer.part(&rest, 1)));
            Past::of(History {
                expired: past.expired(),
                vouchers: vouchers.collect(),
                layers: layers.collect(),
            })
        })
    }

    /// Must be called when records have expired here, with a revision that no snapshot has yet.
    pub fn note_expiry(&mut self, revision: Revision) {
        if !planted!(SnapshotIgnoresExpiry) {
            self.ext.past.history_mut().expired = revision;
        }
    }
}

impl Node {
    /// Must be called before the record of `key` is written or removed.
    #[inline]
    pub fn keep_record(&mut self, key: &[u8], pins: &Pins) {
        if self.ext.past.is_kept() || pins.latest() >= Some(self.ext.revisions.newest) {
            self.keep_record_for_snapshots(key, pins);
        }
    }

    fn keep_record_for_snapshots(&mut self, key: &[u8], pins: &Pins) {
        let Some(until) = self.vouch(pins) else { return };
        let (Body::Leaf(leaf), past) = (&self.body, &mut self.ext.past) else { return };
        let is_in = |layer: &Layer| layer.keys.contains(key);
        if past.layers().iter().any(|layer| layer.is_whole && layer.until >= until && is_in(layer)) {
            return;
        }
        let add = |records, is_whole, past: &mut Past| {
            let keys = self.header.fences.clone();
            past.history_mut().layers.push(Layer { keys, until, is_whole, is_loose: false, records });
        };
        let Some(image) = leaf.image() else {
            let pages = Stored::of(leaf.clone()).filter(|_| !planted!(ColdWriteKeepsNothing));
            return pages.into_iter().for_each(|pages| add(pages, true, past));
        };
        let Some(old) = image.get(key).filter(|old| old.revision <= until) else { return };
        let takes = |layer: &Layer| layer.until == until && layer.records.unsaved().is_some() && is_in(layer);
        if !past.layers().last().is_some_and(takes) {
            add(Stored::Unsaved(Arc::default()), false, past);
        }
        if let Some(Layer { records: Stored::Unsaved(records), .. }) = past.history_mut().layers.last_mut() {
            Arc::make_mut(records).insert(old);
        }
    }

    /// Removes all its records without reading them, and keeps them for the snapshots that need them.
    pub fn empty_keeping_past(&mut self, pins: &Pins) {
        let (until, leaf) = (self.vouch(pins), std::mem::replace(self.leaf_mut(), Leaf::empty()));
        if let Some((until, records)) = until.zip(Stored::of(leaf)).filter(|_| !planted!(ClearKeepsNothing)) {
            let (keys, is_loose) = (self.fences().clone(), self.last_change() > until);
            self.ext.past.history_mut().layers.push(Layer {
                keys,
                until,
                is_whole: false,
                is_loose,
                records,
            });
        }
        (self.ext.sealed, self.undated) = (Revision::NONE, None);
    }

    /// Vouches for the snapshots that see the records as they are, which are about to change. Returns the greatest revision that
    /// is vouched for.
    fn vouch(&mut self, pins: &Pins) -> Option<Revision> {
        // The parcel index is never read at a snapshot, and its writes fall on cold leaves, which would each be kept whole.
        if is_reserved(&self.fences().low) && index_keys().encloses(self.fences()) {
            return None;
        }
        let (changed, past) = (self.last_change(), &mut self.ext.past);
        if let Some(latest) = pins.latest().filter(|&latest| latest >= changed) {
            past.history_mut().vouchers.push(Voucher { keys: Fences::all(), revisions: changed..=latest });
        }
        past.vouchers().last().map(|voucher| *voucher.revisions.end())
    }
}

#[test]
fn joined_leaves_serve_a_pin_that_arrives_within_the_leap_of_a_later_one() {
    use rightlink_tree::{Header, LeafRevisions, Level};
    use rightlink_wire::{Epoch, Snapshot, SnapshotId, Stamp};

    let leaf = |fences, newest| {
        Node::new(Header { fences, ..Header::root(Level::LEAF) }, Body::Leaf(Leaf::empty()), Index(1))
            .with_revisions(LeafRevisions::of_put(Revision(newest)))
    };
    let (keys, epoch) = (Fences::all(), Epoch { cluster: 1, recovery: 0 });
    let snapshot =
        Snapshot { id: SnapshotId(1), revision: Revision(100), epoch, keys, gaps: Vec::new(), opened_at: 0 };
    let mut pins = Pins::default();
    pins.add(
        crate::state::Pin { snapshot, until: Stamp(1), last_table: 0, ext: Default::default() },
        Revision(7),
    );
    let mut left = leaf(Fences::new(b"", Some(b"m")), 5);
    left.keep_record(b"a", &pins);
    let parts = [left.with_revisions(LeafRevisions::of_put(Revision(101))), leaf(Fences::new(b"m", None), 7)];
    let mut whole = leaf(Fences::all(), 101);
    whole.ext.past = Past::joined(parts.iter(), &pins);
    let readable = |revision| Vec::from_iter(whole.keys_readable_at(Revision(revision)));
    assert_eq!(
        [6, 7, 50, 100].map(readable),
        [vec![], vec![Fences::all()], vec![Fences::all()], vec![Fences::all()]]
    );
}
