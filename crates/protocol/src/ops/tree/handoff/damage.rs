//! The way out for a handoff whose leaves can no longer be read.
//!
//! A run is read before it is let go of, but its pages may be damaged on every replica afterwards. Its payload then
//! cannot be sent, no later handoff to the same receiver can be taken, and no group serves the keys, not even to delete
//! them. The giver must not take the run back (Rule 10). So an operator may have it empty the damaged leaves, and the
//! handoff then ends as usual. If the receiver has the run already, and only its receipt was lost, no record is lost.

use rightlink_tree::{Fences, LeafRevisions, Level};

use crate::Index;
use crate::admin::AdminReply;
use crate::ops::Applied;
use crate::ops::travel::{self, Event};
use crate::persist::Pages;
use crate::state::{Body, GroupState, Leaf, Node, Nodes};

/// Whether `keys` hold nothing but whole leaves that were let go of, and that this replica cannot read.
pub fn may_empty(keys: &Fences, nodes: &Nodes, pages: &Pages) -> bool {
    let mut leaves = nodes.overlapping(Level::LEAF, keys).peekable();
    leaves.peek().is_some() && leaves.all(|leaf| is_leaving_within(keys, leaf) && leaf.is_unreadable(pages))
}

/// Empties the leaves within `keys` that were let go of. They keep their fences and versions.
pub fn empty_leaving(keys: &Fences, at: Index, state: &mut GroupState) -> Applied {
    travel::follow(Event::GivingUp { keys, salvages: false }, state);
    let revisions = LeafRevisions::of_erasure(state.ledger.next_revision());
    let leaving = state.nodes.overlapping(Level::LEAF, keys).filter(|leaf| is_leaving_within(keys, leaf));
    for fences in leaving.map(|leaf| leaf.fences().clone()).collect::<Vec<_>>() {
        travel::follow(Event::GivenUp(&fences), state);
        for Node { header, duties, .. } in state.nodes.remove_overlapping(Level::LEAF, &fences) {
            let empty = Node::new(header, Body::Leaf(Leaf::empty()), at).with_revisions(revisions);
            state.nodes.insert(Node { leaving: true, duties, ..empty });
        }
    }
    Applied::Done(AdminReply::Done.into())
}

fn is_leaving_within(keys: &Fences, leaf: &Node) -> bool {
    leaf.leaving && keys.encloses(leaf.fences())
}
