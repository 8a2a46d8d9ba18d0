//! A step of a range delete that cuts no leaf.
//!
//! The [usual step](super::clear) cuts the tree at both its bounds, and only empty leaves are merged again. Many small
//! range deletes would thus leave one leaf for each record, and every leaf takes memory. So where the leaves are small
//! already, the leader reads the one in question, and the step names the keys to delete from it.

use rightlink_tree::{Fences, Key, LeafLimits, Level, Point, Record};
use rightlink_wire::{FailureKind, Op, Outcome, Write, WriteId};
use serde::{Deserialize, Serialize};

use super::{Applied, Command, Proposals, clear, write};
use crate::Index;
use crate::env::Env;
use crate::query::{Answer, Ask, Query};
use crate::state::{GroupState, Node, Nodes};

/// So many of the group's leaves on either side of a range are looked at. A group with fewer may always be cut.
const NEIGHBOURS: usize = 128;
/// They are too small to be cut further if, on average, they hold less than this part of what a leaf may.
const SMALL_DIVISOR: usize = 8;
/// A step ends with the key that reaches this size, so that a small request makes no large log entry.
const KEY_BYTES_A_STEP: usize = 4096;

/// A replica cannot tell what a leaf on its disk holds. So the leader looks, and names the entry that last changed what it saw.
#[derive(Debug, Serialize, Deserialize)]
pub struct ClearInPlace {
    id: WriteId,
    pub from: Key,
    changed_at: Index,
    /// All that the leaf has from `from` up to the cursor, or to the end of the range if there is none.
    keys: Vec<Key>,
    cursor: Option<Key>,
}

impl ClearInPlace {
    pub fn apply(self, at: Index, state: &mut GroupState) -> Applied {
        let ClearInPlace { id, from, changed_at, keys, cursor } = self;
        let Some(leaf) = state.nodes.serving(Level::LEAF, Point::At(&from)) else {
            return Applied::Elsewhere;
        };
        if leaf.changed_at != changed_at {
            let reason = "the leaf changed while the range delete waited in the log";
            return Applied::Done(Outcome::failed(FailureKind::Busy, reason));
        }
        clear::step(&id, &from, cursor, state, |nodes| {
            for key in &keys {
                let delete = |leaf: &mut Node| write::change_leaf(Record { key, value: None }, leaf);
                nodes.edit(Level::LEAF, Point::At(key), at, delete);
            }
        })
    }

    /// Returns `None` while the leaf is being read.
    fn plan(id: WriteId, range: &Fences, nodes: &mut Nodes, env: &mut Env) -> Option<ClearInPlace> {
        let (leaf, records) = nodes.fetch(Point::At(&range.low), &mut env.pages, &mut env.cache)?;
        let mut cursor = leaf.fences().high.key().filter(|_| leaf.fences().high < range.high).cloned();
        let (mut keys, mut bytes) = (Vec::new(), 0);
        for Record { key, .. } in records.ok()?.within(range) {
            if bytes >= KEY_BYTES_A_STEP {
                cursor = Some(key.into());
                break;
            }
            bytes += key.len() + 1;
            keys.push(key.into());
        }
        Some(ClearInPlace { id, from: range.low.clone(), changed_at: leaf.changed_at, keys, cursor })
    }
}

/// The leader's half: chooses the form of each step of a range delete.
#[derive(Default)]
pub struct Clears {
    /// Proposed and not yet applied. Each may be about to add two leaves.
    pending: usize,
}

impl Clears {
    /// Takes a range delete whose first key the group serves.
    pub fn propose(&mut self, query: Query, nodes: &mut Nodes, proposals: &mut Proposals, env: &mut Env) {
        let Ask::Op(Op::Write { id: Some(id), write: Write::Clear { from, to } }) = &query.ask else {
            unreachable!("only these come here, and admission saw their ids")
        };
        let (id, fences) = (*id, Fences::new(from, to.as_deref()));
        let limits = env.roster.settings.leaf_limits();
        let command = if !adds_leaves(&fences, nodes) || !self.is_fragmented(&fences.low, limits, nodes) {
            Command::Clear { id, fences }
        } else if let Some(step) = ClearInPlace::plan(id, &fences, nodes, env) {
            Command::ClearInPlace(step)
        } else {
            return env.answer(
                query,
                Answer::failed(FailureKind::Busy, "the key's leaf has yet to be read from disk"),
            );
        };
        self.pending += 1;
        proposals.push_for(query, |_| command);
    }

    /// Notes that the command which was proposed for `query` has been applied.
    pub fn handle_applied(&mut self, query: &Query) {
        if matches!(query.ask, Ask::Op(Op::Write { write: Write::Clear { .. }, .. })) {
            self.pending = self.pending.saturating_sub(1);
        }
    }

    fn is_fragmented(&self, around: &Key, limits: LeafLimits, nodes: &Nodes) -> bool {
        let left = nodes.overlapping(Level::LEAF, &Fences::new(&[], Some(around))).rev().take(NEIGHBOURS);
        let right = nodes.overlapping(Level::LEAF, &Fences::new(around, None)).take(NEIGHBOURS);
        let (mut leaves, mut records, mut bytes) = (2 * self.pending, 0, 0);
        for size in left.chain(right).filter_map(Node::leaf).map(|leaf| leaf.size()) {
            (leaves, records, bytes) = (leaves + 1, records + size.records, bytes + size.bytes);
        }
        let is_small = |held: usize, limit: usize| SMALL_DIVISOR * held < leaves * limit;
        leaves >= NEIGHBOURS && is_small(records, limits.records) && is_small(bytes, limits.bytes)
    }
}

/// Whether the usual step would leave more leaves than it found. It makes one of all that it overlaps, and one at each cut.
fn adds_leaves(range: &Fences, nodes: &Nodes) -> bool {
    let cuts = range.bounds().filter(|&bound| {
        nodes.serving(Level::LEAF, Point::At(bound)).is_some_and(|leaf| leaf.fences().low != *bound)
    });
    let here = nodes.extent(Level::LEAF, Point::At(&range.low)).and_then(|extent| extent.intersect(range));
    here.is_some_and(|here| cuts.count() >= nodes.overlapping(Level::LEAF, &here).take(3).count())
}
