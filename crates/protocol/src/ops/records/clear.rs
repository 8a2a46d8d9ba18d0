//! Deleting a range. Whole leaves are dropped without being read.

use rightlink_tree::{Fences, Header, Key, LeafRevisions, Level, Point, Revision};
use rightlink_wire::Outcome;

use super::logged;
use crate::ops::Applied;
use crate::ops::tree::split;
use crate::state::{
    Attempt, Body, Cause, Duties, Ending, Erasure, GroupState, Leaf, Node, Nodes, Pins, Verdict,
};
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
    step(attempt, &here, cursor, state, |nodes, revision, pins| {
        empty_keeping_past(&here, revision, at, nodes, pins, |_| {})
    })
}

/// Takes one step of a range delete that empties `keys`, unless it is a repeat.
pub fn step(
    attempt: &Attempt,
    keys: &Fences,
    cursor: Option<Key>,
    state: &mut GroupState,
    remove: impl FnOnce(&mut Nodes, Revision, &Pins),
) -> Applied {
    let (low, ending) = (&keys.low, Ending::Cleared(cursor));
    let verdict = state.ledger.sessions.admit(attempt, low, &ending);
    if verdict == Verdict::New {
        let revision = state.ledger.next_revision();
        remove(&mut state.nodes, revision, &state.ledger.ext.pins);
        state.ledger.note_removal(Cause::RangeDelete, keys);
        if state.ledger.format() >= Format::V9 {
            state.erasures.push(Erasure { keys: keys.clone(), revision, stamp: attempt.id.stamp });
        }
    }
    logged::answer(attempt, low, verdict, ending, state)
}

/// Does as [`empty`] while no snapshot of these keys is open. Otherwise each leaf stays, and its records become its past. It is
/// merged away once those have been dropped. `finish` is called on each leaf that is left.
pub fn empty_keeping_past(
    fences: &Fences,
    revision: Revision,
    at: Index,
    nodes: &mut Nodes,
    pins: &Pins,
    finish: impl Fn(&mut Node),
) {
    if pins.overlapping(fences).next().is_none() {
        empty(fences, revision, at, nodes);
        nodes.edit(Level::LEAF, Point::At(&fences.low), at, finish);
        return;
    }
    cut_at_bounds(fences, at, nodes);
    for mut leaf in nodes.remove_overlapping(Level::LEAF, fences) {
        leaf.empty_keeping_past(pins);
        finish(&mut leaf);
        nodes.insert(Node { changed_at: at, ..leaf.with_revisions(LeafRevisions::of_erasure(revision)) });
    }
}

fn cut_at_bounds(fences: &Fences, at: Index, nodes: &mut Nodes) {
    for bound in fences.bounds() {
        let straddling =
            nodes.serving(Level::LEAF, Point::At(bound)).filter(|node| node.fences().low != *bound);
        if let Some(key) = straddling.map(Node::key) {
            split::half_split(&key, std::slice::from_ref(bound), at, nodes);
        }
    }
}

/// Replaces the keys in `fences`, which the group serves, with one empty leaf that has no past. An expiry has no `revision`.
pub fn empty(fences: &Fences, revision: Revision, at: Index, nodes: &mut Nodes) {
    cut_at_bounds(fences, at, nodes);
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
