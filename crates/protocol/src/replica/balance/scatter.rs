//! Giving away a range before a bulk load fills it.
//!
//! Balance sees only what has happened, and a load fills a disk faster than old leaves can be copied off it. So
//! a loader names each stretch of keys just before it writes there. The stretch is cut out of its leaf and
//! handed to a group that has room and time, while that still moves no data. It is an ordinary cut and an ordinary
//! handoff. If no records follow, the empty leaf is absorbed like any other.

use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Level, Point};
use rightlink_wire::{FailureKind, index_keys};

use crate::admin::{AdminReply, Chore};
use crate::env::{Env, Network};
use crate::message::leaves::Run;
use crate::message::load::{MoveProposal, Reason};
use crate::message::query::{Answer, Query};
use crate::ops::tree::handoff::Giver;
use crate::ops::tree::partitions;
use crate::ops::{Command, Proposals};
use crate::state::Nodes;
use crate::{Moment, Time};

/// An offer that is declined gets no answer. After this long the search asks again, and another group is drawn.
const PATIENCE: Duration = Duration::from_millis(300);

/// A range counts as a bulk load's until no write to it has been sampled for this long, or until it is read.
const BULK_SILENCE: Duration = Duration::from_secs(2);
/// It should be full after this long. Writes that go on arrive at the edges of the depots that end in it.
const BULK_LIFE: Duration = Duration::from_secs(10);
const MAX_BULK_RANGES: usize = 256;

/// The ranges of one group that a bulk load is filling. The load's writes look like edges, but each range is soon full, and
/// gathering them would undo the scattering.
#[derive(Default)]
pub struct BulkRanges(Vec<BulkRange>);

struct BulkRange {
    keys: Fences,
    named_at: Time,
    written_at: Time,
}

impl BulkRanges {
    pub fn add(&mut self, keys: &Fences, now: Time) {
        if self.0.len() < MAX_BULK_RANGES {
            self.0.push(BulkRange { keys: keys.clone(), named_at: now, written_at: now });
        }
    }

    /// Returns whether a request for `point` is a bulk load's.
    pub fn note_request(&mut self, point: Point<'_>, is_write: bool, now: Time) -> bool {
        self.0.retain(|range| is_write || !range.keys.covers(point));
        let range = self.0.iter_mut().find(|range| range.keys.covers(point));
        range.map(|range| range.written_at = now).is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|range| now - range.written_at < BULK_SILENCE && now - range.named_at < BULK_LIFE);
    }
}

#[derive(Default)]
pub struct Scatterer {
    wishes: Vec<Wish>,
}

struct Wish {
    query: Query,
    run: Run,
    receiver: GroupId,
    is_offered: bool,
}

impl Scatterer {
    /// The group must serve the first of the keys.
    pub fn begin(
        &mut self,
        keys: Fences,
        query: Query,
        nodes: &Nodes,
        proposals: &mut Proposals,
        env: &mut Network,
    ) {
        let (mut keys, first) = (partitions::beginning_in(&keys), Point::At(&keys.low));
        let is_vacant = if index_keys().encloses(&keys) {
            // Those who name the index's keys know only where a part should begin, and new entries are arriving everywhere.
            keys =
                nodes.extent(Level::LEAF, first).and_then(|extent| extent.intersect(&keys)).unwrap_or(keys);
            if self.wishes.iter().any(|wish| wish.run.fences.overlaps(&keys)) {
                return env.answer(query, Answer::failed(FailureKind::Busy, "the keys are on offer already"));
            }
            Run { level: Level::LEAF, fences: keys.clone() }.fits(env.limits.run_bytes, nodes)
        } else {
            // Keys that take more than one leaf are in use already, and stay where they are.
            nodes.serving(Level::LEAF, Point::At(&keys.low)).is_some_and(|leaf| leaf.fences().encloses(&keys))
        };
        if !is_vacant || keys.is_empty() || env.is_held(Chore::Moves) {
            return env.answer(query, done());
        }
        for bound in keys.bounds() {
            proposals.push(&Command::Cut(bound.clone()));
        }
        let (run, receiver) = (Run { level: Level::LEAF, fences: keys }, draw(env).unwrap_or(nodes.group()));
        self.wishes.push(Wish { query, run, receiver, is_offered: false });
    }

    /// A wish is answered once its keys have arrived, so that the first writes do not queue here.
    pub fn poll(&mut self, nodes: &Nodes, giver: &mut Giver, env: &mut Env) {
        for mut wish in std::mem::take(&mut self.wishes) {
            let is_cut = wish.run.is_whole_in(nodes);
            let has_left = nodes.covering(Level::LEAF, Point::At(&wish.run.fences.low)).is_none();
            if has_left {
                env.moments |= Moment::Scattered;
                env.answer(wish.query, done());
            } else if is_cut && wish.receiver == nodes.group() {
                env.answer(wish.query, done());
            } else if env.now - wish.query.arrived >= PATIENCE {
                env.answer(wish.query, Answer::failed(FailureKind::Busy, "no group took the keys in time"));
            } else {
                let own = env.load.loads.get(nodes.group());
                let bid =
                    own.map(|giver| MoveProposal { reason: Reason::Scatter, giver, rate: 0.0, bytes: 0.0 });
                if is_cut && !wish.is_offered && giver.offer(wish.run.clone(), wish.receiver, bid, nodes, env)
                {
                    wish.is_offered = true;
                    env.moments |= Moment::ScatterOffered;
                }
                self.wishes.push(wish);
            }
        }
    }

    pub fn abandon(self) -> impl Iterator<Item = Query> {
        self.wishes.into_iter().map(|wish| wish.query)
    }
}

/// Of three groups at random, the emptier of the two with more time. Hundreds of leaders choose at once from the
/// same reports, so if each took the best, all would take the same.
fn draw(env: &mut Network) -> Option<GroupId> {
    let mut drawn = env.rng.choose_multiple(env.load.loads.iter().filter(|load| load.is_open), 3);
    env.rng.shuffle(&mut drawn);
    drawn.sort_by(|a, b| a.burden.busy.total_cmp(&b.burden.busy));
    drawn.iter().take(2).min_by(|a, b| a.fullness.total_cmp(&b.fullness)).map(|load| load.group)
}

fn done() -> Answer {
    Answer::Done { outcome: AdminReply::Done.into(), found: None }
}
