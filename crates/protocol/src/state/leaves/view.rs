//! Reading a group's nodes as they were at one log index, a few at a time, while the group goes on changing.
//!
//! A view copies on write. Opening one copies nothing, and a node is copied only if it is about to change before the
//! view has passed it. The copy keeps the node's pages from being freed. It keeps records in memory only if no page has
//! them, since the cache could not take them back.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex, Weak};

use rightlink_tree::{Key, Level};

use crate::Index;
use crate::state::{Leaf, Node, NodeKey, Nodes};

/// The nodes of a group as of one log index, in the order of their levels and keys. Dropping the view ends the copying.
pub struct View(Arc<Mutex<Unvisited>>);

/// The part of a view that has not been visited.
struct Unvisited {
    as_of: Index,
    /// The nodes before this key have been visited.
    from: NodeKey,
    /// The nodes that have been changed or removed since `as_of`, as they were then.
    preserved: BTreeMap<NodeKey, Node>,
}

/// Where a view found a node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// The node has not changed, and is the group's own.
    Live,
    /// The node was copied before it changed.
    Copy,
}

/// The open views of one group.
#[derive(Default)]
pub(crate) struct Views(Vec<Weak<Mutex<Unvisited>>>);

impl Views {
    /// Opens a view of nodes that reflect the log exactly up to `as_of`.
    pub fn open(&mut self, as_of: Index) -> View {
        let unvisited = Unvisited { as_of, from: (Level::LEAF, Key::first()), preserved: BTreeMap::new() };
        let view = View(Arc::new(Mutex::new(unvisited)));
        self.0.push(Arc::downgrade(&view.0));
        view
    }

    /// Must be called before a log entry changes or removes `node`.
    #[inline]
    pub fn preserve(&mut self, node: &Node) {
        if !self.0.is_empty() {
            self.copy_into_each(node);
        }
    }

    #[cold]
    fn copy_into_each(&mut self, node: &Node) {
        self.0.retain(|view| {
            let Some(view) = view.upgrade() else { return false };
            let mut unvisited = view.lock().expect("no holder panics");
            if node.changed_at <= unvisited.as_of && node.key() >= unvisited.from {
                unvisited
                    .preserved
                    .entry(node.key())
                    .or_insert_with(|| node.clone().map_leaf(Leaf::uncached));
            }
            true
        });
    }
}

impl View {
    /// Calls `visit` on the next nodes, looking at no more than `most`, and says whether the view is at its end. If
    /// `visit` breaks, so does this, and the next call begins with that same node.
    pub fn advance<B>(
        &mut self,
        nodes: &Nodes,
        most: usize,
        mut visit: impl FnMut(&Node, Source) -> ControlFlow<B>,
    ) -> ControlFlow<B, bool> {
        let Unvisited { as_of, from, preserved } = &mut *self.0.lock().expect("no holder panics");
        let mut live = nodes.iter_from(from).peekable();
        for _ in 0..most {
            let live_key = live.peek().map(|node| node.key());
            let copy =
                preserved.first_entry().filter(|copy| live_key.as_ref().is_none_or(|key| copy.key() <= key));
            let (level, low) = match (copy, live_key) {
                (Some(copy), live_key) => {
                    visit(copy.get(), Source::Copy)?;
                    live.next_if(|_| live_key.as_ref() == Some(copy.key()));
                    copy.remove_entry().0
                }
                (None, Some(key)) => {
                    // A node that is newer than the view has taken the place of ones that were preserved.
                    if let Some(node) = live.next().filter(|node| node.changed_at <= *as_of) {
                        visit(node, Source::Live)?;
                    }
                    key
                }
                (None, None) => return ControlFlow::Continue(true),
            };
            *from = (level, Key::after(&low));
        }
        ControlFlow::Continue(false)
    }

    /// Shows `look` up to `most` of the nodes that [`View::advance`] has yet to visit, in order, so that their pages can be read
    /// ahead. A copy may have other pages than the live node of its key.
    pub fn look_ahead(&self, nodes: &Nodes, most: usize, look: impl FnOnce(&[&Node])) {
        let Unvisited { as_of, from, preserved } = &*self.0.lock().expect("no holder panics");
        let unchanged = nodes.iter_from(from).take(most).filter(|node| node.changed_at <= *as_of);
        let mut coming = Vec::from_iter(preserved.values().take(most).chain(unchanged));
        coming.sort_by_key(|&node| (node.header.level, &node.fences().low));
        coming.truncate(most);
        look(&coming);
    }
}

#[cfg(test)]
mod tests {
    use rightlink_tree::{Fences, Header, Point, Record};

    use super::*;
    use crate::ops::records::{clear, write};
    use crate::ops::tree::split;
    use crate::persist::Pages;
    use crate::roster::{FIRST_GROUP, Settings};
    use crate::state::GroupState;
    use crate::storage::StoreWrite;

    fn contents(node: &Node) -> (Header, usize) {
        (node.header.clone(), node.leaf().map_or(0, |leaf| leaf.size().records))
    }

    #[test]
    fn a_view_shows_the_nodes_as_they_were_however_they_change_meanwhile() {
        for seed in 0..200 {
            let (mut rng, mut at) = (fastrand::Rng::with_seed(seed), Index::FOUNDING);
            let mut state = GroupState::empty(FIRST_GROUP, &Settings::default());
            state.found(None);
            let mut change = |nodes: &mut Nodes| {
                let key = [rng.u8(1..240)];
                at = at.next();
                match rng.u8(..8) {
                    0 => {
                        clear::empty(&Fences::new(&key, Some(&[key[0] + 15])), Default::default(), at, nodes)
                    }
                    1..4 => drop(split::cut(&key[..].into(), at, nodes)),
                    _ => {
                        let record = Record::new(&key, Some(b""));
                        nodes.edit(Level::LEAF, Point::At(&key), at, |leaf| {
                            write::change_leaf(record, Default::default(), leaf, crate::state::Pins::NONE)
                        });
                    }
                }
                at
            };
            let nodes = &mut state.nodes;
            let as_of = (0..100).map(|_| change(nodes)).last().unwrap();
            let expected: Vec<_> = nodes.iter().map(contents).collect();

            let (mut view, mut seen, mut foreseen) = (nodes.view(as_of), Vec::new(), Vec::new());
            let mut note = |node: &Node, _| {
                seen.push(contents(node));
                ControlFlow::<()>::Continue(())
            };
            while view.advance(nodes, 2, &mut note) == ControlFlow::Continue(false) {
                (0..3).for_each(|_| _ = change(nodes));
                // Bug 514: the live nodes were read ahead, and the copies then one at a time.
                view.look_ahead(nodes, usize::MAX, |coming| {
                    foreseen = coming.iter().copied().map(contents).collect()
                });
                foreseen.dedup();
                let from = view.0.lock().unwrap().from.clone();
                assert!(
                    expected
                        .iter()
                        .filter(|(header, _)| (header.level, header.fences.low.clone()) >= from)
                        .eq(&foreseen),
                    "seed {seed}"
                );
            }
            assert_eq!(seen, expected, "seed {seed}");
        }
    }

    #[test]
    fn a_view_keeps_no_records_in_memory_that_are_on_disk() {
        let (mut state, mut pages) = (GroupState::empty(FIRST_GROUP, &Settings::default()), Pages::default());
        state.found(None);
        let (nodes, point) = (&mut state.nodes, Point::At(b"k"));
        let put = |at, nodes: &mut Nodes| {
            let record = Record::new(b"k", Some(b""));
            nodes.edit(Level::LEAF, point, at, |leaf| {
                write::change_leaf(record, Default::default(), leaf, crate::state::Pins::NONE)
            });
        };
        put(Index(10), nodes);
        nodes.rearrange(point, |leaf| _ = leaf.save(Index::FOUNDING, &mut pages));
        pages.submit(StoreWrite::default());
        pages.handle_stored();
        let cached = nodes.iter().find_map(|node| node.leaf()?.image()).map(Arc::downgrade).unwrap();

        let _view = nodes.view(Index(10));
        put(Index(11), nodes);
        nodes.remove_overlapping(Level::LEAF, &Fences::all());
        assert!(cached.upgrade().is_none() && !pages.has_released());
    }
}
