//! Correcting the figures of `status`, and finding the room that overwritten values take.
//!
//! Applying a write reads no page, so a leaf on disk takes each put for a new record, and keeps the value beneath it. This goes
//! through the leaves that have changed since its last pass, and [recounts](Leaf::recount) those with several pages.

use rightlink_tree::{Fences, Key, Level, Point};
use rightlink_wire::{INDEX_START, TABLES_START, index_keys};

use super::activity::Activity;
use super::compaction::LeafCompactor;
use crate::env::{Env, Storage};
use crate::persist::Unread;
use crate::state::{GroupState, Leaf, Node, Nodes};
use crate::{Index, Time};

/// Clients' reads queue behind these, so a replica at work reads slowly.
const BYTES_A_BUSY_TICK: usize = 16 << 10;
const BYTES_AN_IDLE_TICK: usize = 512 << 10;
/// At work it reads so many times more slowly still for the sake of a few records. One late upload has a whole segment read.
const SLIGHT_CHANGE_FACTOR: usize = 8;
/// Each look waits for memory, and requests wait meanwhile.
const LOOKS_A_BUSY_TICK: usize = 256;
const LOOKS_AN_IDLE_TICK: usize = 4096;
/// The parcel index may share a leaf with records at each of these.
const INDEX_ENDS: [&[u8]; 2] = [INDEX_START, TABLES_START];

#[derive(Default)]
pub struct Recount {
    /// The leaves that have not changed since this entry are done.
    done_to: Index,
    /// The entry up to which the pass that is under way will have done so, and the key at which that goes on.
    pass: Option<(Index, Key)>,
    rest_until: Option<Time>,
    /// The low keys of the leaves whose pages are being read.
    reading: Vec<Key>,
    /// Bytes that were asked for and that no tick has paid for yet.
    owed_bytes: usize,
    /// What it adds to those while it is at work.
    surcharge_bytes: usize,
    activity: Activity,
    /// For the leaf across each of the [`INDEX_ENDS`], how many keys it has from there on, and its last change.
    shared_leaves: [(usize, Index); 2],
}

impl Recount {
    pub fn tick(&mut self, state: &mut GroupState, compactor: &mut LeafCompactor, env: &mut Env) {
        if state.ledger.ext.indexed.build.is_on() {
            self.count_shared_leaves(&state.nodes, &mut env.storage);
        }
        let nodes = &mut state.nodes;
        let is_idle = self.activity.was_idle(nodes, env);
        let allowance = if is_idle { BYTES_AN_IDLE_TICK } else { BYTES_A_BUSY_TICK };
        self.surcharge_bytes = if is_idle { 0 } else { self.surcharge_bytes.saturating_sub(allowance) };
        if self.surcharge_bytes == 0 {
            self.owed_bytes = self.owed_bytes.saturating_sub(allowance);
        }
        self.reading.retain(|low| {
            matches!(recount(low, nodes, compactor, &mut env.storage), Err(Unread::Reading(_)))
        });
        if self.pass.is_none() && nodes.edited_at() != self.done_to {
            let rest_until = *self.rest_until.get_or_insert(env.now + env.limits.recount_rest);
            self.pass = (env.now >= rest_until).then(|| (nodes.edited_at(), Key::first()));
        }
        if self.reading.is_empty() {
            let most_looks = if is_idle { LOOKS_AN_IDLE_TICK } else { LOOKS_A_BUSY_TICK };
            self.ask_for_more(allowance, most_looks, nodes, env);
        }
    }

    /// Returns how many of the records that the group counts are entries of the parcel index.
    pub fn entries(&self, state: &GroupState) -> usize {
        let [first, beyond] = [0, 1].map(|end| {
            shared_leaf(&state.nodes, INDEX_ENDS[end]).and_then(Node::leaf).map_or(0, |leaf| {
                match leaf.image() {
                    Some(records) => records.within(&Fences::new(INDEX_ENDS[end], None)).len(),
                    None => self.shared_leaves[end].0.min(leaf.size().records),
                }
            })
        });
        let entries = (state.nodes.records_in_index_range() + first).saturating_sub(beyond);
        if state.ledger.ext.indexed.build.is_on() { entries } else { 0 }
    }

    fn ask_for_more(&mut self, allowance: usize, most_looks: usize, nodes: &Nodes, env: &mut Env) {
        let Some((mut up_to, from)) = self.pass.take() else { return };
        env.hasten_background_work();
        for (looks, node) in nodes.overlapping(Level::LEAF, &Fences::new(&from, None)).enumerate() {
            if looks >= most_looks || self.owed_bytes >= allowance {
                self.pass = Some((up_to, node.fences().low.clone()));
                return;
            }
            // Entries replace nothing, and a recount would have their leaf saved.
            let has_only_new_entries = node.is_deferred && index_keys().encloses(node.fences());
            let is_due = self.done_to < node.changed_at && !node.leaving && !has_only_new_entries;
            match node.leaf().filter(|leaf| is_due && leaf.is_layered()) {
                // The compactor needs the disk first, and the next pass comes back.
                Some(_) if node.awaits_layout() => up_to = up_to.min(Index(node.changed_at.0 - 1)),
                Some(leaf) => {
                    _ = env.storage.pages.request_in_background(leaf.pages());
                    self.owed_bytes += leaf.size().bytes.max(BYTES_A_BUSY_TICK);
                    if leaf.is_slightly_changed() {
                        self.surcharge_bytes += (SLIGHT_CHANGE_FACTOR - 1) * leaf.size().bytes;
                    }
                    self.reading.push(node.fences().low.clone());
                }
                None => {}
            }
        }
        (self.done_to, self.rest_until) = (up_to, None);
    }

    fn count_shared_leaves(&mut self, nodes: &Nodes, storage: &mut Storage) {
        for (end, counted) in INDEX_ENDS.into_iter().zip(&mut self.shared_leaves) {
            if let Some(node) = shared_leaf(nodes, end).filter(|node| node.changed_at != counted.1)
                && node.leaf().is_some_and(|leaf| leaf.image().is_none())
                && let Ok(image) = node.image(&mut storage.pages)
            {
                let keys = image.leaf().map_or(0, |records| records.within(&Fences::new(end, None)).len());
                *counted = (keys, node.changed_at);
            }
        }
    }
}

/// Returns the leaf that has keys on both sides of `bound`, if the group serves one.
fn shared_leaf<'a>(nodes: &'a Nodes, bound: &[u8]) -> Option<&'a Node> {
    nodes.serving(Level::LEAF, Point::At(bound)).filter(|node| node.fences().low[..] < *bound)
}

fn recount(
    low: &Key,
    nodes: &mut Nodes,
    compactor: &mut LeafCompactor,
    storage: &mut Storage,
) -> Result<(), Unread> {
    let point = Point::At(low);
    let Some(leaf) = nodes.serving(Level::LEAF, point).and_then(Node::leaf).filter(|leaf| leaf.is_layered())
    else {
        return Ok(());
    };
    storage.pages.request_in_background(leaf.pages())?;
    nodes.rearrange(point, |leaf| leaf.recount(&mut storage.pages));
    let is_hollow = nodes.serving(Level::LEAF, point).and_then(Node::leaf).is_some_and(Leaf::is_hollow);
    compactor.add(Vec::from_iter(is_hollow.then(|| (Level::LEAF, low.clone()))));
    Ok(())
}
