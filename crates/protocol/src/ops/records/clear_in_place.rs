//! A step of a range delete that cuts no leaf.
//!
//! The [usual step](super::clear) cuts the tree at both its bounds, and only empty leaves are merged again. Many small
//! range deletes would thus leave one leaf for each record, and every leaf takes memory. So where the leaves are small
//! already, the leader reads the one in question, and the step names the keys to delete from it.
//!
//! It names those of the leader's proposals too, which may be stored by then. As with a
//! [conditional write](super::conditions), Raft commits the step behind exactly those entries or not at all.

use rightlink_tree::{Fences, Key, Level, Point, Record};
use rightlink_wire::{FailureKind, Keys, Op, Outcome, Write};
use serde::{Deserialize, Serialize};

use super::{clear, logged, write};
use crate::base::places::Places;
use crate::env::{Context, Env, Storage};
use crate::message::query::{Answer, Ask, Query};
use crate::ops::{Applied, Proposals, WriteEffect};
use crate::state::{Attempt, GroupState, Node, Nodes};
use crate::{Index, Limits};

/// A step ends with the key that reaches this size, so that a small request makes no large log entry.
const KEY_BYTES_A_STEP: usize = 4096;
/// A leader judges the room for sessions by what it has applied, and a short command can leave a cursor as long as a key.
/// So many of those take about as much as a full queue of commands.
const MOST_UNAPPLIED: usize = 8192;

/// A replica cannot tell what a leaf on its disk holds, so the leader looks.
#[derive(Debug, Serialize, Deserialize)]
pub struct ClearInPlace {
    /// The part of the range that this step empties.
    pub fences: Fences,
    /// All that may have a record there at this place in the log.
    keys: Vec<Key>,
    is_last: bool,
}

impl ClearInPlace {
    pub fn apply(&self, attempt: &Attempt, at: Index, state: &mut GroupState) -> Applied {
        let ClearInPlace { fences, keys, is_last } = self;
        let Some(extent) = state.nodes.extent(Level::LEAF, Point::At(&fences.low)) else {
            return Applied::Elsewhere;
        };
        if extent.high < fences.high {
            let reason = "some of the keys moved while the range delete waited in the log";
            return Applied::Done(Outcome::failed(FailureKind::Busy, reason));
        }
        let cursor = fences.high.key().filter(|_| !is_last).cloned();
        clear::step(attempt, fences, cursor, state, |nodes, revision, pins| {
            for key in keys {
                let delete =
                    |leaf: &mut Node| write::change_leaf(Record::new(key, None), revision, leaf, pins);
                nodes.edit(Level::LEAF, Point::At(key), at, delete);
            }
        })
    }

    /// `coming` is from [`keys_to_be_stored`]. Returns `None` while the leaf is being read.
    fn plan(
        query: &Query,
        coming: &[&[u8]],
        nodes: &mut Nodes,
        storage: &mut Storage,
    ) -> Option<ClearInPlace> {
        let range = range_of(query);
        let (leaf, records) = nodes.fetch(Point::At(&range.low), &mut storage.pages, &mut storage.cache)?;
        let mut fences = leaf.fences().intersect(&range)?;
        let coming = coming[coming.partition_point(|&key| key < &range.low[..])..].iter().copied();
        let coming = coming.take_while(|key| fences.covers(Point::At(key))).take(KEY_BYTES_A_STEP + 1);
        let mut all: Vec<&[u8]> =
            records.ok()?.within(&fences).map(|record| record.key).chain(coming).collect();
        all.sort();
        all.dedup();
        let (mut keys, mut bytes) = (Vec::new(), 0);
        for key in all {
            if bytes >= KEY_BYTES_A_STEP {
                fences = Fences::new(&range.low, Some(key));
                break;
            }
            bytes += key.len() + 1;
            keys.push(key.into());
        }
        Some(ClearInPlace { is_last: fences.high == range.high, fences, keys })
    }
}

/// The leader's half: chooses the form of each step of a range delete.
#[derive(Default)]
pub struct Clears {
    /// Proposed and not yet applied. Each may be about to add two leaves.
    pending: usize,
    /// Those that are to cut no leaf. They are planned together, with one look at the proposals.
    waiting: Vec<Query>,
    /// Each of either kind has one.
    places: Places<MOST_UNAPPLIED>,
}

impl Clears {
    pub fn has_room_for(&self, query: &Query, env: &Context) -> bool {
        self.places.has_room_for(query.asker.holder(env.me))
    }

    /// Takes a range delete whose first key the group serves.
    pub fn push(&mut self, query: Query, state: &GroupState, proposals: &mut Proposals, env: &Context) {
        self.places.take(query.asker.holder(env.me));
        let (fences, nodes) = (range_of(&query), &state.nodes);
        if adds_leaves(&fences, nodes) && self.is_fragmented(&fences.low, nodes, env) {
            self.waiting.push(query);
        } else {
            self.pending += 1;
            let effect = WriteEffect::Clear(fences.into());
            proposals.push_for(query, |query| logged::command(query, effect, state.ledger.format()));
        }
    }

    /// Proposes or refuses all that wait, but for those whose keys have left the group, which it returns. The leader must
    /// have applied an entry of its own term.
    pub fn poll(&mut self, state: &mut GroupState, proposals: &mut Proposals, env: &mut Env) -> Vec<Query> {
        if self.waiting.is_empty() {
            return Vec::new();
        }
        let nodes = &mut state.nodes;
        let is_here = |query: &Query| nodes.serves(Level::LEAF, Point::At(&range_of(query).low));
        let (here, elsewhere): (Vec<_>, Vec<_>) =
            std::mem::take(&mut self.waiting).into_iter().partition(is_here);
        let coming = keys_to_be_stored(proposals);
        let plan = |query| ClearInPlace::plan(query, coming.as_ref()?, nodes, &mut env.storage);
        let steps: Vec<_> = here.iter().map(plan).collect();
        for (query, step) in here.into_iter().zip(steps) {
            if env.is_too_late_for(&query) {
                self.places.give_back(query.asker.holder(env.me));
                env.answer(query, Answer::lapsed());
            } else if let Some(step) = step {
                self.pending += 1;
                proposals.push_for(query, |query| {
                    logged::command(query, WriteEffect::ClearInPlace(step.into()), state.ledger.format())
                });
            } else {
                self.places.give_back(query.asker.holder(env.me));
                env.answer(query, Answer::failed(FailureKind::Busy, "the key's leaf has yet to be read"));
            }
        }
        elsewhere.iter().for_each(|query| self.places.give_back(query.asker.holder(env.me)));
        elsewhere
    }

    pub fn waiting(&self) -> &[Query] {
        &self.waiting
    }

    pub fn abandon(self) -> Vec<Query> {
        self.waiting
    }

    /// Notes that the command which was proposed for `query` has been applied.
    pub fn handle_applied(&mut self, query: &Query, env: &Context) {
        if matches!(query.ask, Ask::Op(Op::Write { write: Write::Clear { .. }, .. })) {
            self.pending = self.pending.saturating_sub(1);
            self.places.give_back(query.asker.holder(env.me));
        }
    }

    fn is_fragmented(&self, around: &Key, nodes: &Nodes, env: &Context) -> bool {
        let Limits { neighbours_of_a_clear: neighbours, small_leaf_divisor, .. } = env.limits;
        let limits = env.roster.settings.leaf_limits();
        let left = nodes.overlapping(Level::LEAF, &Fences::new(&[], Some(around))).rev().take(neighbours);
        let right = nodes.overlapping(Level::LEAF, &Fences::new(around, None)).take(neighbours);
        let (mut leaves, mut records, mut bytes) = (2 * self.pending, 0, 0);
        for size in left.chain(right).filter_map(Node::leaf).map(|leaf| leaf.size()) {
            (leaves, records, bytes) = (leaves + 1, records + size.records, bytes + size.bytes);
        }
        let is_small = |held: usize, limit: usize| small_leaf_divisor * held < leaves * limit;
        leaves >= neighbours && is_small(records, limits.records) && is_small(bytes, limits.bytes)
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

/// Returns, in order, the keys that commands which are not applied yet may give a record. There is no telling while a
/// recovery is replacing whole leaves.
fn keys_to_be_stored(proposals: &Proposals) -> Option<Vec<&[u8]>> {
    let mut keys = Vec::new();
    for query in proposals.pending() {
        if matches!(query.ask, Ask::Recover(..)) {
            return None;
        }
        let Some(put) = query.ask.write().filter(|write| write.value().is_some()) else { continue };
        match put.declaration().keys {
            Keys::One(key) => keys.push(&key[..]),
            Keys::Rows(fill) => keys.extend(fill.rows().iter().map(|(key, _)| key)),
            Keys::Steps(atomic) => keys.extend(atomic.keys()),
            Keys::None | Keys::Near(_) | Keys::Range { .. } | Keys::Within { .. } | Keys::Any => return None,
        }
    }
    keys.sort();
    keys.dedup();
    Some(keys)
}

fn range_of(query: &Query) -> Fences {
    match &query.ask {
        Ask::Op(Op::Write { write: Write::Clear { from, to }, .. }) => Fences::new(from, to.as_deref()),
        _ => unreachable!("only these come here"),
    }
}
