//! Deleting a range. Whole leaves are dropped without being read.

use rightlink_tree::{Fences, Header, Key, LeafRevisions, Level, Point, Revision};
use rightlink_wire::Outcome;

use super::logged;
use crate::ops::Applied;
use crate::ops::tree::split;
use crate::state::{Attempt, Body, Cause, Duties, Ending, Erasure, GroupState, Leaf, Node, Nodes, Verdict};
use crate::{Format, Index, Limits};

pub fn apply(
    attempt: &Attempt,
    fences: &Fences,
    at: Index,
    state: &mut GroupState,
    limits: &Limits,
) -> Applied {
    let Some(extent) = state.nodes.extent(Level::LEAF, Point::At(&fences.low)) else {
        return Applied::Elsewhere;
    };
    let Some(mut here) = extent.intersect(fences) else {
        return Applied::Done(Outcome::Cleared { cursor: None });
    };
    if let Some(last) = state.nodes.overlapping(Level::LEAF, &here).nth(limits.leaves_a_clear - 1) {
        here.high = here.high.min(last.fences().high.clone());
    }
    let cursor = here.high.key().filter(|_| here.high < fences.high).cloned();
    step(attempt, &here, cursor, state, |nodes, revision| empty(&here, revision, at, nodes))
}

/// Takes one step of a range delete that empties `keys`, unless it is a repeat.
pub fn step(
    attempt: &Attempt,
    keys: &Fences,
    cursor: Option<Key>,
    state: &mut GroupState,
    remove: impl FnOnce(&mut Nodes, Revision),
) -> Applied {
    let (low, ending) = (&keys.low, Ending::Cleared(cursor));
    let verdict = state.ledger.sessions.admit(attempt, low, &ending);
    if verdict == Verdict::New {
        let revision = state.ledger.next_revision();
        remove(&mut state.nodes, revision);
        state.ledger.note_removal(Cause::RangeDelete, keys);
        if state.ledger.format() >= Format::V9 {
            state.erasures.push(Erasure { keys: keys.clone(), revision, stamp: attempt.id.stamp });
        }
    }
    logged::answer(attempt, low, verdict, ending, state)
}

/// Replaces the keys in `fences`, which the group serves, with one empty leaf. An expiry has no `revision`.
pub fn empty(fences: &Fences, revision: Revision, at: Index, nodes: &mut Nodes) {
    for bound in fences.bounds() {
        let straddling =
            nodes.serving(Level::LEAF, Point::At(bound)).filter(|node| node.fences().low != *bound);
        if let Some(key) = straddling.map(Node::key) {
            split::half_split(&key, std::slice::from_ref(bound), at, nodes);
        }
    }
    let dropped = nodes.remove_overlapping(Level::LEAF, fences);
    let (first, last) = (&dropped[0], &dropped[dropped.len() - 1]);
    let version =
        dropped.iter().map(|node| node.header.version).max().expect("the group serves these keys").next();
    let header = Header { fences: fences.clone(), version, ..last.header.clone() };
    let duties = Duties { unposted: !header.is_root, unlinked: first.duties.unlinked };
    let revisions = dropped.iter().map(|node| node.ext.revisions);
    let revisions = revisions.fold(LeafRevisions::of_erasure(revision), LeafRevisions::join);
    nodes.insert(Node {
        duties,
        ..Node::new(header, Body::Leaf(Leaf::empty()), at).with_revisions(revisions)
    });
}
