//! Shrinking the tree. An empty leaf, or an interior node with hardly any children, is absorbed by its left
//! neighbour: one entry in one group's log, on any level. So a low key never changes, and the height never
//! falls.
//!
//! If the neighbour has another home, the node is handed there first. It asks to be *adopted* by a search for
//! the keys just below its own, and whichever group has them answers as it would an offer.
//!
//! The wider node gets a newer version than either part, so its fact replaces both of theirs wherever it
//! arrives. Until then, a fact about the absorbed node leads to a group that has its keys or knows where
//! they went.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use rightlink_tree::{Fact, FactMap, Fences, Header, Level, Point};
use serde::{Deserialize, Serialize};

use crate::env::{Env, Network, Storage};
use crate::message::leaves::Run;
use crate::message::query::{Ask, InternalQuery, InternalQueryId};
use crate::ops::{Applied, Command, Proposals};
use crate::state::{Body, Duties, Node, NodeKey, Nodes, Past, Pins};
use crate::{Index, Moment, Time};

/// How long a node must stay sparse. A depot's edge may be empty for a moment, and belongs where it is.
const PATIENCE: Duration = Duration::from_secs(2);
const TRY_AGAIN: Duration = Duration::from_millis(500);
const NODES_A_TICK: usize = 256;
/// Each leads to a handoff, which costs two groups three log entries however small the node is.
const PLEAS_A_TICK: usize = 2;

/// A replica cannot tell whether a leaf on its disk is empty. So the leader looks, and names the entry that
/// last changed what it saw.
#[derive(Debug, Serialize, Deserialize)]
pub struct Merge {
    node: NodeKey,
    changed_at: Index,
}

impl Merge {
    /// The node that is to be absorbed.
    pub fn node(&self) -> &NodeKey {
        &self.node
    }

    pub fn apply(self, at: Index, nodes: &mut Nodes, pins: &Pins) -> Applied {
        let unchanged =
            nodes.get(&self.node).filter(|node| !node.leaving && node.changed_at == self.changed_at);
        // Check the room again: the neighbour may have absorbed another node since. If it then had to split, the parts
        // could be sparse, and merge and split again for ever.
        let roomy_left = |node: &Node| {
            left_neighbour(node, nodes).filter(|left| has_room(left, node.distinct_children(), nodes))
        };
        let Some(left) = unchanged.and_then(roomy_left).map(Node::key) else {
            nodes.note(Moment::MergeOutdated);
            return Applied::Nothing;
        };
        let (mut left, right) = (nodes.remove(&left), nodes.remove(&self.node));
        left.ext.past = Past::joined([&left, &right].into_iter(), pins);
        nodes.note(if self.node.0 == Level::LEAF { Moment::LeafMerged } else { Moment::InteriorMerged });
        nodes.insert(absorb(left, right, at));
        Applied::Reshaped(|counters| &mut counters.merges)
    }
}

fn absorb(mut left: Node, right: Node, at: Index) -> Node {
    // A leaf keeps its pages as they are. One that it shares stays clipped to the keys that it had, or else
    // records that were cleared from its neighbour would show through again.
    if let Body::Leaf(leaf) = &mut left.body {
        leaf.note_merge(at);
    }
    if let (Body::Interior(children), Body::Interior(more)) = (&mut left.body, right.body) {
        let halves = [joined(std::mem::take(children)), joined(more)];
        *children = joined(halves.iter().flat_map(FactMap::iter).cloned().collect());
    }
    let header = Header {
        fences: Fences { low: left.header.fences.low.clone(), high: right.header.fences.high },
        version: left.header.version.max(right.header.version).next(),
        right: right.header.right,
        ..left.header
    };
    Node { header, duties: Duties { unposted: true, ..left.duties }, changed_at: at, ..left }
        .with_revisions(right.ext.revisions)
}

/// A child that has grown across the fence between two parents is in both, as pieces of one fact. Unless the
/// pieces are joined, the parents of one wide, empty leaf fill up with them, and stop merging.
fn joined(children: FactMap) -> FactMap {
    children.as_one().map_or(children, |fact| [fact].into_iter().collect())
}

fn left_neighbour<'a>(node: &Node, nodes: &'a Nodes) -> Option<&'a Node> {
    nodes.serving(node.header.level, Point::Below(&node.fences().low))
}

/// Whether `left` could take so many more children without having to split again.
fn has_room(left: &Node, children: usize, nodes: &Nodes) -> bool {
    left.distinct_children() + children <= nodes.fanout()
}

/// The leader's half.
#[derive(Default)]
pub struct Merger {
    /// When to act on each sparse node that this sweep has met, and the sweep before.
    met: BTreeMap<NodeKey, Time>,
    met_before: BTreeMap<NodeKey, Time>,
    resume_after: Option<NodeKey>,
    /// The nodes for which this group has asked, and those that it has agreed to adopt, with until when.
    pleas: Vec<(Run, Time)>,
    adopted: BTreeMap<NodeKey, Time>,
}

impl Merger {
    /// A leaf is not handed to another group while its keys `must_stay`.
    pub fn tick(
        &mut self,
        nodes: &mut Nodes,
        must_stay: impl Fn(&Fences, &Env) -> bool,
        proposals: &mut Proposals,
        env: &mut Env,
    ) {
        self.pleas.retain(|(_, until)| env.now < *until);
        self.adopted.retain(|_, until| env.now < *until);
        let most_pleas = self.pleas.len() + PLEAS_A_TICK;
        for key in self.next_stretch(nodes) {
            // Neighbours that all moved left at the same moment would never meet.
            let patience = || env.now + PATIENCE + PATIENCE.mul_f64(env.rng.f64() / 2.0);
            let mut due = self.met_before.remove(&key).unwrap_or_else(patience);
            if (env.now >= due || self.adopted.contains_key(&key)) && is_sparse(&key, nodes, &mut env.storage)
            {
                let node = nodes.get(&key).expect("the index is exact");
                if let Some(left) = left_neighbour(node, nodes) {
                    if has_room(left, node.distinct_children(), nodes) {
                        proposals
                            .push(&Command::Merge(Merge { node: key.clone(), changed_at: node.changed_at }));
                    }
                    self.adopted.remove(&key);
                    due = env.now + TRY_AGAIN;
                } else if is_remnant(node, nodes) && self.pleas.len() < most_pleas {
                    if key.0 > Level::LEAF || !must_stay(node.fences(), env) {
                        self.plead(node.header.fact(nodes.group()), env);
                    }
                    due = env.now + PATIENCE;
                }
            }
            self.met.insert(key, due);
        }
        if self.resume_after.is_none() {
            self.met_before = std::mem::take(&mut self.met);
        }
    }

    fn next_stretch(&mut self, nodes: &Nodes) -> Vec<NodeKey> {
        let from = self.resume_after.take().map_or(Bound::Unbounded, Bound::Excluded);
        let stretch: Vec<NodeKey> =
            nodes.sparse().range((from, Bound::Unbounded)).take(NODES_A_TICK).cloned().collect();
        self.resume_after = stretch.get(NODES_A_TICK - 1).cloned();
        stretch
    }

    fn plead(&mut self, node: Fact, env: &mut Network) {
        self.pleas.push((Run::of(&node), env.now + PATIENCE));
        env.errands.push(InternalQuery {
            group: node.group,
            id: InternalQueryId(env.rng.u64(..)),
            ask: Ask::Adopt(node),
        });
    }

    /// At the home of the keys just below `node`. Returns the run that this group is now ready for.
    pub fn adopt(&mut self, node: &Fact, nodes: &Nodes, env: &mut Network) -> Option<Run> {
        let left = nodes.serving(node.level, Point::Below(&node.fences.low))?;
        let fits = left.fences().high.is(&node.fences.low) && has_room(left, 1, nodes);
        (fits && node.group != nodes.group()).then(|| {
            env.moments |= Moment::AdoptionAgreed;
            self.adopted.insert((node.level, node.fences.low.clone()), env.now + PATIENCE);
            Run::of(node)
        })
    }

    /// Whether `run`, for which another group is ready, was asked for here and is still of no use.
    pub fn gives_up(&mut self, run: &Run, nodes: &Nodes) -> bool {
        let pleaded = self.pleas.extract_if(.., |(plea, _)| plea == run).count() > 0;
        pleaded && nodes.sparse().contains(&(run.level, run.fences.low.clone()))
    }
}

/// The size of a leaf on disk is only an estimate, so this is false until the leaf has been read.
fn is_sparse((level, low): &NodeKey, nodes: &mut Nodes, storage: &mut Storage) -> bool {
    *level > Level::LEAF
        || matches!(nodes.fetch(Point::At(low), &mut storage.pages, &mut storage.cache), Some((_, Ok(all))) if all.is_empty())
}

/// Whether the node is all that is left of its extent. An empty leaf at the head of a longer one stays: under
/// retention there would be another in its place a moment later, and a handoff for each.
fn is_remnant(node: &Node, nodes: &Nodes) -> bool {
    let is_alone =
        nodes.extent(node.header.level, Point::At(&node.fences().low)).as_ref() == Some(node.fences());
    is_alone && node.distinct_children() <= 1
}

#[cfg(test)]
mod tests {
    use rightlink_tree::Version;

    use super::*;
    use crate::roster::{FIRST_GROUP, Settings};
    use crate::state::Leaf;

    /// Returns a level-1 node from the key `[low]` on, with one child for each of the next `children` one-byte keys.
    fn parent(low: u8, children: u8) -> Node {
        let span = |low: u8, high: u8| Fences::new(&[low], Some(&[high]));
        let child = |n: u8| Fact {
            level: Level::LEAF,
            fences: span(n, n + 1),
            version: Version(n.into()),
            group: FIRST_GROUP,
        };
        let header = Header { fences: span(low, low + children), is_root: false, ..Header::root(Level(1)) };
        Node::new(header, Body::Interior((low..low + children).map(child).collect()), Index::FOUNDING)
    }

    #[test]
    fn a_leaf_remembers_its_last_merge_for_when_its_pages_are_damaged() {
        let leaf = |fences| {
            Node::new(
                Header { fences, ..Header::root(Level::LEAF) },
                Body::Leaf(Leaf::empty()),
                Index::FOUNDING,
            )
        };
        let merged = absorb(leaf(Fences::new(b"", Some(b"m"))), leaf(Fences::new(b"m", None)), Index(7));
        let part = merged.leaf().unwrap().sound_part(&Fences::all(), Index(7), &mut Default::default());
        assert_eq!(part.unwrap().merged_at, Index(7));
    }

    #[test]
    fn two_merges_that_each_had_room_do_not_overfill_their_neighbour() {
        let mut nodes = Nodes::new(FIRST_GROUP, &Settings { fanout: 3, ..Settings::default() });
        let sparse = [parent(3, 1), parent(4, 1)];
        let merges = sparse.each_ref().map(|node| Merge { node: node.key(), changed_at: node.changed_at });
        sparse.into_iter().chain([parent(1, 2)]).for_each(|node| nodes.insert(node));
        merges.into_iter().for_each(|merge| _ = merge.apply(Index::FOUNDING.next(), &mut nodes, Pins::NONE));
        assert_eq!(nodes.iter().map(Node::distinct_children).collect::<Vec<_>>(), [3, 1]);
    }
}
