//! What a replica has copied of a newer state, and keeps beside its own until the copy is complete.
//!
//! The entries cover disjoint [spans](Span). The new state consists of the nodes among them, and of those old nodes that no
//! entry overlaps. So the copy can be installed one entry at a time, and any step may be repeated after a crash.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::{Fences, Level};
use serde::{Deserialize, Serialize};

use crate::state::progress::Progress;
use crate::state::{Leaf, Node, NodeKey, Nodes, Span, span_of};

/// Installing an interior node is as much work as one leaf for every so many children.
const CHILDREN_LIKE_A_LEAF: usize = 16;

/// What a span is to hold.
#[derive(Debug, Serialize, Deserialize)]
#[serde(bound(serialize = "Node<L>: Serialize", deserialize = "Node<L>: Deserialize<'de>"))]
pub enum Staging<L = Leaf> {
    Node(Box<Node<L>>),
    /// The group has no node from the entry's key up to this one.
    Gap(NodeKey),
}

/// What the entries are for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Phase {
    /// There is no copy. Any entries are left from one that was abandoned.
    #[default]
    Unused,
    Copying(Box<Progress>),
    /// The ledger is the new one, and the nodes are partly old. Nothing may read them.
    Installing,
    /// The replica was dropped, and its entries and nodes are being removed.
    Dropping,
}

#[derive(Default)]
pub struct Staged {
    phase: Phase,
    entries: BTreeMap<NodeKey, Staging>,
    /// No checkpoint has been taken since the copy began, so the old state that it builds on may not be on disk.
    lacks_base: bool,
    /// The entries that have been changed or removed since they were last saved, and whether the phase has.
    unsaved: BTreeSet<NodeKey>,
    is_phase_unsaved: bool,
}

impl Staging {
    fn end(&self) -> NodeKey {
        match self {
            Staging::Node(node) => node.span().end,
            Staging::Gap(end) => end.clone(),
        }
    }
}

impl Staged {
    pub fn phase(&self) -> &Phase {
        &self.phase
    }

    pub fn set_phase(&mut self, phase: Phase) {
        (self.phase, self.is_phase_unsaved) = (phase, true);
    }

    /// Says whether a new copy may begin.
    pub fn is_clear(&self) -> bool {
        matches!(self.phase, Phase::Unused) && self.entries.is_empty()
    }

    pub fn is_installing(&self) -> bool {
        matches!(self.phase, Phase::Installing)
    }

    /// Says whether the rows may be written ahead of the next checkpoint.
    pub fn may_save_alone(&self) -> bool {
        self.progress().is_some() && !self.lacks_base
    }

    pub fn handle_checkpoint_taken(&mut self) {
        self.lacks_base = false;
    }

    pub fn begin(&mut self, progress: Progress) {
        assert!(self.is_clear(), "the entries of two copies must not mix");
        self.lacks_base = true;
        self.set_phase(Phase::Copying(Box::new(progress)));
    }

    /// Has [`Staged::step`] remove all the entries and nodes of a replica that was dropped.
    pub fn begin_dropping(&mut self) {
        self.set_phase(Phase::Dropping);
    }

    /// Gives the copy up, if there is one. [`Staged::step`] then removes its entries.
    pub fn abandon(&mut self) {
        if !matches!(self.phase, Phase::Unused) {
            self.set_phase(Phase::Unused);
        }
    }

    pub fn progress(&self) -> Option<&Progress> {
        if let Phase::Copying(progress) = &self.phase { Some(progress) } else { None }
    }

    /// Returns the progress of the copy, which must be under way.
    pub fn progress_mut(&mut self) -> &mut Progress {
        let Phase::Copying(progress) = &mut self.phase else { panic!("no copy is under way") };
        self.is_phase_unsaved = true;
        progress
    }

    /// Removes one entry that overlaps `span`, and says whether there was any.
    pub fn displace(&mut self, span: &Span) -> bool {
        self.last_overlapping(span).map(|(key, _)| key.clone()).map(|key| self.remove(key)).is_some()
    }

    /// Removes one entry that is in the way of a node with this `span`, and says whether there was any.
    ///
    /// An entry with the very same span stays until [`Staged::put_node`] replaces it. If the stream ended in between, the next
    /// source might send only the node's late changes, and nothing would ever bring the rest (bug 282).
    pub fn make_room(&mut self, span: &Span) -> bool {
        self.entries.get(&span.start).is_none_or(|entry| entry.end() != span.end) && self.displace(span)
    }

    /// Stages a node for which [`Staged::make_room`] has no more to do.
    pub fn put_node(&mut self, node: Node) {
        self.displace(&node.span());
        self.insert(node.key(), Staging::Node(Box::new(node)));
    }

    fn last_overlapping(&self, span: &Span) -> Option<(&NodeKey, &Staging)> {
        self.entries.range(..&span.end).next_back().filter(|(_, entry)| entry.end() > span.start)
    }

    /// Returns the node that has exactly this span in the new state, as far as that has been copied.
    pub fn node_at<'a>(&'a self, span: &Span, old: &'a Nodes) -> Option<&'a Node> {
        let node = match self.last_overlapping(span) {
            Some((_, Staging::Node(node))) => Some(&**node),
            Some((_, Staging::Gap(_))) => None,
            None => old.get(&span.start),
        };
        node.filter(|node| node.span() == *span)
    }

    /// Returns the leaves that a copy which is under way has fetched.
    pub fn fetched_leaves(&self) -> impl Iterator<Item = &Node> {
        self.entries.values().take_while(|_| self.progress().is_some()).filter_map(|entry| match entry {
            Staging::Node(node) if node.leaf().is_some() => Some(&**node),
            _ => None,
        })
    }

    /// Whether these keys, which lie in one leaf, are in one that was fetched.
    pub fn has_fetched(&self, keys: &Fences) -> bool {
        let entry = self.last_overlapping(&span_of(Level::LEAF, keys));
        self.progress().is_some() && matches!(entry, Some((_, Staging::Node(_))))
    }

    /// Returns the `old` leaves that have keys for which the new state has no leaf.
    pub fn departed_leaves(&self, old: &Nodes) -> Vec<Node> {
        let gaps = self.entries.iter().filter(|(_, entry)| matches!(entry, Staging::Gap(_)));
        let nodes = gaps.flat_map(|(start, gap)| old.within(&(start.clone()..gap.end())));
        let mut leaves: Vec<_> = nodes.filter(|node| node.leaf().is_some()).cloned().collect();
        leaves.dedup_by_key(|leaf| leaf.key());
        leaves
    }

    /// Adds an entry, which must overlap no other.
    pub fn insert(&mut self, key: NodeKey, entry: Staging) {
        assert!(!self.displace(&(key.clone()..entry.end())), "two staged entries overlap at {key:?}");
        self.unsaved.insert(key.clone());
        self.restore(key, entry);
    }

    /// Adds an entry that was read from the store.
    pub fn restore(&mut self, key: NodeKey, entry: Staging) {
        self.entries.insert(key, entry);
    }

    fn remove(&mut self, key: NodeKey) -> Staging {
        let entry = self.entries.remove(&key).expect("the entry is here");
        self.unsaved.insert(key);
        entry
    }

    /// Installs some entries, or removes some of what is unwanted, with about as much work as `budget` leaves take.
    pub fn step(&mut self, nodes: &mut Nodes, mut budget: usize) {
        while budget > 0 && self.progress().is_none() {
            budget -= 1;
            let Some((key, entry)) = self.entries.first_key_value() else {
                let doomed = nodes.iter().next().filter(|_| matches!(self.phase, Phase::Dropping));
                let Some(key) = doomed.map(Node::key) else { return self.abandon() };
                nodes.remove(&key);
                continue;
            };
            let span = key.clone()..entry.end();
            let old = nodes.within(&span).next().map(Node::key);
            if !self.is_installing() {
                self.remove(span.start);
            } else if let Some(old) = old {
                nodes.remove(&old);
            } else if let Staging::Node(node) = self.remove(span.start) {
                let children = node.children().map_or(0, |children| children.len());
                budget = budget.saturating_sub(children / CHILDREN_LIKE_A_LEAF);
                nodes.insert(*node);
            }
        }
    }

    /// Visits each entry that changed since it was last visited, with `None` for one that was removed. Returns the phase
    /// if that has changed.
    pub fn take_unsaved(&mut self, mut visit: impl FnMut(NodeKey, Option<&mut Staging>)) -> Option<&Phase> {
        for key in std::mem::take(&mut self.unsaved) {
            let entry = self.entries.get_mut(&key);
            visit(key, entry);
        }
        std::mem::take(&mut self.is_phase_unsaved).then_some(&self.phase)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Index;
    use crate::ops::tree::split;
    use crate::roster::{FIRST_GROUP, Settings};
    use crate::state::{GroupState, everything};

    #[test]
    fn a_staged_node_can_be_amended_until_its_replacement_is_staged() {
        let mut state = GroupState::empty(FIRST_GROUP, &Settings::default());
        state.found(None);
        let GroupState { nodes, staged, .. } = &mut state;
        let node = nodes.iter().next().unwrap().clone();
        nodes.remove(&node.key());
        staged.insert(everything().start, Staging::Gap(everything().end));
        for (changed_at, earlier) in
            [(Index(7), None), (Index(8), Some(Index(7))), (Index(9), Some(Index(8)))]
        {
            while staged.make_room(&node.span()) {}
            assert_eq!(staged.node_at(&node.span(), nodes).map(|own| own.changed_at), earlier);
            staged.put_node(Node { changed_at, ..node.clone() });
        }
    }

    #[test]
    fn a_gap_removes_the_old_nodes_that_it_covers_and_few_at_a_step() {
        let mut state = GroupState::empty(FIRST_GROUP, &Settings::default());
        state.found(None);
        let GroupState { nodes, staged, .. } = &mut state;
        let key = |byte: u8| (Level::LEAF, [byte][..].into());
        (1..10).for_each(|byte| drop(split::cut(&key(byte).1, Index(9), nodes)));
        staged.insert(everything().start, Staging::Gap(key(3)));
        staged.insert(key(5), Staging::Gap(everything().end));
        staged.set_phase(Phase::Installing);
        while staged.is_installing() {
            let before = nodes.iter().count();
            staged.step(nodes, 2);
            assert!(before - nodes.iter().count() <= 2);
        }
        assert_eq!(nodes.iter().map(Node::key).collect::<Vec<_>>(), [key(3), key(4)]);
    }
}
