//! The first half of a split (Rule 2): one entry in one group's log, on any level of the tree.
//!
//! The parts stay in the group, linked from left to right and marked as unposted. Nothing waits for the
//! second half, which is in [`super::post`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use rightlink_tree::{Header, Key, Level, Point, Records, Revision, Version, interior_cuts, leaf_cuts};
use serde::{Deserialize, Serialize};

use crate::base::codec;
use crate::base::planted::planted;
use crate::env::{Context, Env};
use crate::ops::{Applied, Command, Proposals};
use crate::persist::Unread;
use crate::state::{Body, Duties, Leaf, Node, NodeKey, Nodes};
use crate::{Index, Moment};

/// A leader reads so many leaves at once to see whether they must split.
const READS_AT_ONCE: usize = 32;

/// The leader chooses the cuts and the log carries them, so every replica splits at the same keys.
#[derive(Debug, Serialize, Deserialize)]
pub struct Split {
    pub node: NodeKey,
    version: Version,
    cuts: Vec<Key>,
}

impl Split {
    /// Returns the split that makes ordinary leaves of a segment with these records.
    pub fn of_segment(segment: &Node, records: &Records, env: &Context) -> Split {
        let limits = env.roster.settings.leaf_limits();
        let is_too_large = limits.exceeded_by(records.len(), records.bytes());
        Split::new(segment, if is_too_large { leaf_cuts(records, limits) } else { Vec::new() }, env)
    }

    fn new(node: &Node, mut cuts: Vec<Key>, env: &Context) -> Split {
        // The command must stay small. The last part then remains too large, and is split in its turn.
        codec::truncate_to(&mut cuts, env.limits.piece_bytes);
        Split { node: node.key(), version: node.header.version, cuts }
    }

    pub fn apply(self, at: Index, nodes: &mut Nodes) -> Applied {
        if nodes.get(&self.node).is_none_or(|node| node.leaving || node.header.version != self.version) {
            return Applied::Nothing;
        }
        let mut whole = nodes.remove(&self.node);
        if whole.is_segment() {
            whole.ext.sealed = Revision::NONE;
            nodes.note(Moment::SegmentUnsealed);
        }
        insert_parts(whole, &self.cuts, at, nodes);
        match self.node.0.below() {
            None => Applied::Reshaped(|counters| &mut counters.leaf_splits),
            Some(_) => Applied::Reshaped(|counters| &mut counters.interior_splits),
        }
    }
}

/// Makes a leaf begin at `key`. It names no version, since a busy leaf splits faster than the log commits.
pub fn cut(key: &Key, at: Index, nodes: &mut Nodes) -> Applied {
    let leaf = nodes.serving(Level::LEAF, Point::At(key)).filter(|leaf| leaf.fences().low != *key);
    let Some(leaf) = leaf.map(Node::key) else { return Applied::Nothing };
    half_split(&leaf, std::slice::from_ref(key), at, nodes);
    nodes.note(Moment::CutAhead);
    Applied::Reshaped(|counters| &mut counters.leaf_splits)
}

/// The parts of a segment are segments.
pub fn half_split(key: &NodeKey, cuts: &[Key], at: Index, nodes: &mut Nodes) {
    insert_parts(nodes.remove(key), cuts, at, nodes);
}

fn insert_parts(mut whole: Node, cuts: &[Key], at: Index, nodes: &mut Nodes) {
    // The parts of a cached leaf are each written anew, and a full disk may not have the room for that before the checkpoint
    // that frees the old pages. Those of an uncached one share its pages, until the compactor finds room for them.
    // No cache can drop the former until they are written, and expiry splits a segment for each depot.
    if (nodes.is_disk_full || (nodes.is_memory_short && whole.leaf().is_some_and(Leaf::is_segment)))
        && let Body::Leaf(leaf) = &mut whole.body
    {
        leaf.uncache();
    }
    let group = nodes.group();
    let headers = whole.header.half_split(cuts, group);
    nodes.note(if whole.header.level == Level::LEAF { Moment::LeafSplit } else { Moment::InteriorSplit });
    if whole.header.is_root {
        nodes.note(Moment::RootSplit);
        // The same entry makes the new root, so there is never a level without a parent.
        let children = headers.iter().map(|header| header.fact(group)).collect();
        let version = whole.header.version.of_new_root();
        let root = Header { version, ..Header::root(whole.header.level.above()) };
        nodes.insert(Node::new(root, Body::Interior(children), at));
    }
    for (position, header) in headers.into_iter().enumerate() {
        let body = match &whole.body {
            Body::Leaf(leaf) => Body::Leaf(leaf.part(&header.fences, cuts.len() + 1)),
            Body::Interior(children) => Body::Interior(children.within(&header.fences).collect()),
        };
        let duties = Duties {
            unposted: !whole.header.is_root && !planted!(ForgetPost),
            unlinked: position == 0 && whole.duties.unlinked,
        };
        let undated = whole.undated.as_ref().and_then(|span| span.intersect(&header.fences)).map(Box::new);
        let mut ext = whole.ext.clone();
        ext.past = ext.past.part(&header.fences, cuts.len() + 1);
        nodes.insert(Node { duties, undated, ext, ..Node::new(header, body, at) });
    }
}

/// The leader's half: proposes a split for each node that has grown too large.
///
/// A follower takes every write to a leaf on disk for a new key, so a new leader may have to read all its leaves to learn
/// their sizes. It reads a few at a time, and the fullest first, so that a leaf which keeps growing soon has its turn.
#[derive(Default)]
pub struct Splitter {
    proposed: BTreeMap<NodeKey, Version>,
    reading: BTreeSet<NodeKey>,
}

impl Splitter {
    pub fn poll(&mut self, nodes: &mut Nodes, proposals: &mut Proposals, env: &mut Env) {
        self.proposed
            .retain(|key, version| nodes.get(key).is_some_and(|node| node.header.version == *version));
        if let Some(cut) = nodes.wanted_cut.take()
            && let Some(leaf) = nodes.serving(Level::LEAF, Point::At(&cut))
            && leaf.has_large_past()
            && leaf.fences().low != cut
            && self.proposed.insert(leaf.key(), leaf.header.version).is_none()
        {
            proposals.push(&Command::Cut(cut));
        }
        for key in std::mem::take(&mut self.reading) {
            if nodes.is_overfull(&key) {
                self.examine(key, nodes, proposals, env);
            }
        }
        let mut after = Bound::Unbounded;
        while let Some((excess, key)) = nodes.overfull().range((after, Bound::Unbounded)).next().cloned() {
            if !self.proposed.contains_key(&key) && !self.reading.contains(&key) {
                let leaf = nodes.get(&key).and_then(Node::leaf);
                if self.reading.len() >= READS_AT_ONCE && leaf.is_some_and(|leaf| leaf.image().is_none()) {
                    break;
                }
                self.examine(key.clone(), nodes, proposals, env);
            }
            after = Bound::Excluded((excess, key));
        }
    }

    fn examine(&mut self, key: NodeKey, nodes: &mut Nodes, proposals: &mut Proposals, env: &mut Env) {
        match plan(&key, nodes, env) {
            Ok(Some(split)) => {
                self.proposed.insert(key, split.version);
                env.moments |= Moment::SplitProposed;
                proposals.push(&Command::Split(split));
            }
            Err(Unread::Reading(_)) => _ = self.reading.insert(key),
            Ok(None) | Err(Unread::Damaged(_)) => {}
        }
    }
}

/// `None` if reading a leaf shows that it is not too large after all.
fn plan(key: &NodeKey, nodes: &mut Nodes, env: &mut Env) -> Result<Option<Split>, Unread> {
    let (node, settings) = (nodes.get(key).expect("the node is here"), &env.net.cx.roster.settings);
    if let Some(children) = node.children() {
        return Ok(Some(Split::new(node, interior_cuts(children, settings.fanout as usize), env)));
    }
    let (pages, cache) = (&mut env.storage.pages, &mut env.storage.cache);
    let (leaf, records) = nodes.fetch(Point::At(&key.1), pages, cache).expect("the leaf is here");
    let (records, limits) = (records?, settings.leaf_limits());
    let is_too_large = limits.exceeded_by(records.len(), records.bytes());
    Ok(is_too_large.then(|| Split::new(leaf, leaf_cuts(records, limits), env)))
}
