//! Sealing cold leaves into segments, so that they cost no memory.
//!
//! A *segment* is a run of neighbouring leaves with one header: one pair of outer fences, one version and one right link.
//! The fences between its leaves are only in its directory, on disk. To all other operations it is one wide leaf, which can
//! be written, cut, cleared and moved without being read. Sealing is a [merge](super::merge) of leaves that are not empty.
//!
//! Late writes gather above a segment until it is *crowded*. If that took long, it is sealed again by itself, which takes them
//! in. Otherwise its keys are not cold after all, and it is [split](super::split) into ordinary leaves.

use std::collections::VecDeque;
use std::time::Duration;

use rightlink_tree::{Fences, Header, Key, Level, Point, Revision};
use serde::{Deserialize, Serialize};

use super::split::Split;
use crate::admin::Chore;
use crate::env::{Context, Env};
use crate::message::leaves::Run;
use crate::ops::{Applied, Command, Probe, Proposals};
use crate::state::{Body, Duties, Leaf, Node, Nodes, Past, Pins};
use crate::{Index, Moment, Time};

/// Among how many nodes one tick looks for runs. Those that it seals do not count. Each look waits for memory, and late uploads
/// can keep every run warm for minutes, so they are few unless memory is short.
const LOOKS_A_TICK: usize = 256;
const HURRIED_LOOKS_A_TICK: usize = 16_384;
/// Puts wait while a hurried group has so many more leaves than its last pass had to leave unsealed.
const MOST_LEAVES_BEHIND: usize = 16_384;
/// So many segments may be proposed and not yet written by the leader. That paces sealing by its disk. One poll proposes a
/// quarter of them, since each costs every replica about a millisecond.
const SEALS_AT_ONCE: usize = 4;
const HURRIED_SEALS_AT_ONCE: usize = 16;
/// A machine whose thread works for more of the time than this seals leaves only a little faster than it makes them. Late uploads
/// leave all the runs of a young tree ripe at about the same time, and sealing those at once would take several cores.
const WORKING: f32 = 0.5;
const SEALED_FOR_EACH_MADE: f32 = 1.5;
/// Unless it is in a hurry, a group seals no new run for this long after requests have queued on one of its machines.
const GIVES_WAY_FOR: Duration = Duration::from_secs(1);
/// A leaf is *busy* for this part of the time that it takes to become cold. It may be at an edge.
const BUSY_DIVISOR: u32 = 128;
/// Late uploads warm some leaves of any run. One in so many may be warm.
const WARM_DIVISOR: usize = 4;
/// A segment that has grown to this share of its limits is split.
const OVERFULL: f32 = 1.25;
/// Leaves that expire within this time, or a quarter of the retention, are left as they are.
const ABOUT_TO_EXPIRE: Duration = Duration::from_secs(600);

/// Joins neighbouring leaves into one segment.
#[derive(Debug, Serialize, Deserialize)]
pub struct Seal {
    pub fences: Fences,
    /// How many nodes the leader saw there.
    nodes: usize,
}

impl Seal {
    pub fn apply(self, at: Index, nodes: &mut Nodes, pins: &Pins) -> Applied {
        let run = Run { level: Level::LEAF, fences: self.fences };
        // If there are more, some have split since, and so are not cold.
        if nodes.overlapping(Level::LEAF, &run.fences).nth(self.nodes).is_some() || !run.is_whole_in(nodes) {
            return Applied::Nothing;
        }
        let leaves = nodes.remove_overlapping(Level::LEAF, &run.fences);
        let mut segment = join(&leaves, run.fences, at);
        segment.ext.past = Past::joined(leaves.iter(), pins);
        nodes.insert(segment);
        nodes.note(Moment::SegmentSealed);
        Applied::Reshaped(|counters| &mut counters.ext.segments_sealed)
    }
}

fn join(leaves: &[Node], fences: Fences, at: Index) -> Node {
    let (first, last) = (&leaves[0], &leaves[leaves.len() - 1]);
    let version = leaves.iter().map(|node| node.header.version).max().expect("the run is served").next();
    let header = Header { fences, version, ..last.header.clone() };
    let duties = Duties { unposted: !header.is_root, unlinked: first.duties.unlinked };
    let undated = leaves.iter().filter_map(|node| node.undated.clone());
    let undated = undated.reduce(|left, right| Box::new(Fences { low: left.low, high: right.high }));
    let leaf = Leaf::sealed(leaves.iter().filter_map(|node| Some((node.fences(), node.leaf()?))), at);
    let segment = Node { duties, undated, ..Node::new(header, Body::Leaf(leaf), at) };
    let mut segment = leaves.iter().fold(segment, |segment, node| segment.with_revisions(node.ext.revisions));
    segment.ext.sealed = segment.ext.revisions.newest.max(Revision::OF_FORMAT_7);
    segment
}

/// The leader's half.
#[derive(Default)]
pub struct Sealer {
    /// The last entry that had changed a node at each of the latest ticks, oldest first.
    edits: VecDeque<(Time, Index)>,
    /// Where the pass over the group's leaves goes on.
    cursor: Key,
    /// What is left of the tick's allowance. With none, nothing is proposed.
    looks: usize,
    /// The low keys of what has been proposed, until it is applied and written.
    pending: Vec<(Key, Probe)>,
    /// How many leaves the present pass and the one before have left unsealed.
    left: usize,
    left_before: Option<usize>,
    /// How many more leaves a working machine may seal, and how many were unsealed at the last tick.
    credit: f32,
    unsealed: usize,
    gives_way_until: Time,
    /// See [`Sealer::is_behind`].
    is_behind: bool,
    /// While sealing is held, how many records the group had when that began.
    records_when_held: Option<usize>,
}

/// What a node means for a run that has reached it.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// It may be sealed, and takes this share of a segment.
    Member(f32),
    /// It may be sealed soon, so a short run should wait for it.
    Busy,
    Boundary,
}

/// Neighbours that could be sealed together.
struct Candidate {
    seal: Seal,
    share: f32,
    warm: usize,
}

impl Sealer {
    /// Notes the time, and if the group `has_room` to rewrite leaves, allows the polls until the next tick to seal some.
    pub fn tick(&mut self, has_room: bool, nodes: &Nodes, env: &Env) {
        self.edits.push_back((env.now, nodes.edited_at()));
        while self.edits.get(1).is_some_and(|&(at, _)| env.now - at >= env.limits.cold_after) {
            self.edits.pop_front();
        }
        let made = nodes
            .unsealed_count()
            .saturating_sub(std::mem::replace(&mut self.unsealed, nodes.unsealed_count()));
        self.credit =
            (self.credit + 1.0 + SEALED_FOR_EACH_MADE * made as f32).min(env.limits.segment_leaves as f32);
        self.records_when_held =
            is_held(env).then(|| self.records_when_held.unwrap_or(nodes.total().records));
        let is_hurried = has_room && is_hurried(nodes, env) && self.may_seal(nodes, env);
        self.looks = usize::from(has_room) * if is_hurried { HURRIED_LOOKS_A_TICK } else { LOOKS_A_TICK };
        // What a new leader or an upgrade finds unsealed is no reason to refuse anything.
        let allowance = self.left_before.filter(|_| is_hurried).map(|left| left + MOST_LEAVES_BEHIND);
        self.is_behind = allowance.is_some_and(|most| nodes.unsealed_count() > most);
        self.left_before = self.left_before.filter(|_| has_room && self.may_seal(nodes, env));
    }

    /// Has sealing wait until the next tick, and puts too if the group is in a hurry.
    pub fn wait_for_follower(&mut self, nodes: &Nodes, env: &Env) {
        (self.looks, self.is_behind) = (0, is_hurried(nodes, env));
    }

    /// Notes that requests are queueing. Every member pays for a segment, in its own thread and in those of its disk.
    pub fn give_way(&mut self, now: Time) {
        self.gives_way_until = now + GIVES_WAY_FOR;
    }

    /// Whether memory is short and puts make leaves faster than they are sealed, so that puts should wait.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub fn poll(&mut self, nodes: &mut Nodes, proposals: &mut Proposals, env: &mut Env) {
        if self.looks == 0 || env.storage.pages.is_store_busy() {
            return;
        }
        self.pending.retain(|(low, probe)| {
            let node = nodes.covering(Level::LEAF, Point::At(low));
            !proposals.has_applied(*probe)
                || node.is_some_and(|node| node.awaits_layout() && !node.is_unreadable(&env.storage.pages))
        });
        let is_hurried = is_hurried(nodes, env);
        let most = if is_hurried { HURRIED_SEALS_AT_ONCE } else { SEALS_AT_ONCE };
        for _ in (self.pending.len()..most).take(most / SEALS_AT_ONCE) {
            let Some((low, command)) = self.next_command(nodes, env) else { break };
            proposals.push(&command);
            self.pending.push((low, proposals.probe()));
            // Requests wait while a replica writes a segment, so with time to spare there is one a tick.
            self.looks *= usize::from(is_hurried);
        }
    }

    /// Returns what to propose, with the low key of the node that it is for.
    fn next_command(&mut self, nodes: &mut Nodes, env: &mut Env) -> Option<(Key, Command<'static>)> {
        let is_due = |node: &&Node| !self.is_pending(node) && !node.is_unreadable(&env.storage.pages);
        let crowded = nodes.crowded().iter().filter_map(|key| nodes.get(key)).find(is_due);
        if let Some(low) = crowded.map(|node| node.fences().low.clone()) {
            self.relieve(&low, nodes, env).map(|command| (low, command))
        } else if nodes.leaf_count() > env.limits.unsealed_nodes
            && self.may_seal(nodes, env)
            && self.has_time(nodes, env)
        {
            let seal = self.next_run(nodes, env)?;
            self.credit = self.credit.max(0.0) - seal.nodes as f32;
            Some((seal.fences.low.clone(), Command::SealSegment(seal)))
        } else {
            self.looks = 0;
            None
        }
    }

    fn has_time(&self, nodes: &Nodes, env: &Env) -> bool {
        let is_within_pace = self.credit > 0.0 || env.load.gauge.burden.busy <= WORKING;
        (is_within_pace && env.now >= self.gives_way_until) || is_hurried(nodes, env)
    }

    /// A check cannot count the records of segments that are sealed while it reads. So they wait for it, unless memory is
    /// nearly gone, or is short and puts keep coming.
    fn may_seal(&self, nodes: &Nodes, env: &Env) -> bool {
        let is_held_by_operator = env.holds.get(&Chore::Moves).is_some_and(|&until| env.now < until);
        let cannot_wait = self.records_when_held.is_some_and(|records| nodes.total().records > records)
            || env.storage.cache.metadata(&env.limits).is_near_limit();
        !is_held(env) || (is_hurried(nodes, env) && cannot_wait && !is_held_by_operator)
    }

    fn is_pending(&self, node: &Node) -> bool {
        self.pending.iter().any(|(low, _)| *low == node.fences().low)
    }

    /// Returns an entry that is at least so old, as far as this leader knows.
    fn entry_before(&self, age: Duration, env: &Context) -> Index {
        let older = self.edits.partition_point(|&(at, _)| env.now - at >= age);
        older.checked_sub(1).map_or(Index::default(), |last| self.edits[last].1)
    }

    /// Returns the command for the crowded segment at `low`, or `None` while that is being read.
    fn relieve(&self, low: &Key, nodes: &mut Nodes, env: &mut Env) -> Option<Command<'static>> {
        let node = nodes.serving(Level::LEAF, Point::At(low))?;
        let is_cold = node.leaf()?.merged_at() <= self.entry_before(env.limits.cold_after, env);
        if is_cold && share(node, env) < OVERFULL {
            return Some(Command::SealSegment(Seal { fences: node.fences().clone(), nodes: 1 }));
        }
        let (node, records) = nodes.fetch(Point::At(low), &mut env.storage.pages, &mut env.storage.cache)?;
        Some(Command::Split(Split::of_segment(node, records.ok()?, env)))
    }

    /// Goes on with the pass, until it finds a run that is worth sealing or the allowance is spent.
    fn next_run(&mut self, nodes: &Nodes, env: &Env) -> Option<Seal> {
        let is_hurried = is_hurried(nodes, env);
        let settled = self.entry_before(env.limits.cold_after / BUSY_DIVISOR, env);
        let cold = if is_hurried { settled } else { self.entry_before(env.limits.cold_after, env) };
        let mut run: Option<Candidate> = None;
        for node in nodes.overlapping(Level::LEAF, &Fences::new(&self.cursor, None)) {
            let role = if self.is_pending(node) { Role::Boundary } else { role(node, settled, env) };
            if let Some(ended) = run.take_if(|run| !run.takes(node, role)) {
                let is_complete = role != Role::Busy
                    || !ended.seal.fences.high.is(&node.fences().low)
                    || (is_hurried && ended.seal.nodes >= env.limits.segment_leaves / 8);
                if is_complete && ended.is_ripe() {
                    self.cursor = node.fences().low.clone();
                    return Some(ended.seal);
                }
                self.looks = self.looks.saturating_sub(ended.seal.nodes);
                self.left += ended.seal.nodes;
            }
            if run.is_none() && self.looks == 0 {
                self.cursor = node.fences().low.clone();
                return None;
            }
            match role {
                Role::Member(share) => {
                    run.get_or_insert_with(|| Candidate::from(&node.fences().low)).add(node, share, cold)
                }
                Role::Busy | Role::Boundary => {
                    self.looks -= 1;
                    self.left += usize::from(!node.is_segment());
                }
            }
        }
        (self.cursor, self.looks, self.left_before) = (Key::first(), 0, Some(std::mem::take(&mut self.left)));
        run.filter(Candidate::is_ripe).map(|run| run.seal)
    }
}

impl Candidate {
    fn from(low: &Key) -> Candidate {
        Candidate { seal: Seal { fences: Fences::new(low, Some(low)), nodes: 0 }, share: 0.0, warm: 0 }
    }

    fn takes(&self, node: &Node, role: Role) -> bool {
        let fits = matches!(role, Role::Member(share) if self.share + share <= 1.0);
        fits && self.seal.fences.high.is(&node.fences().low)
    }

    fn add(&mut self, node: &Node, share: f32, cold: Index) {
        self.seal = Seal {
            fences: Fences { low: self.seal.fences.low.clone(), high: node.fences().high.clone() },
            nodes: self.seal.nodes + 1,
        };
        self.share += share;
        self.warm += usize::from(node.changed_at > cold);
    }

    fn is_ripe(&self) -> bool {
        self.seal.nodes > 1 && self.warm * WARM_DIVISOR <= self.seal.nodes
    }
}

/// Whether the machine's nodes have taken a quarter of the memory that they may, and sealing this group's leaves would help.
/// They are then sealed as soon as they are not busy.
fn is_hurried(nodes: &Nodes, env: &Env) -> bool {
    env.storage.cache.metadata(&env.limits).percent_used() >= 25
        && nodes.unsealed_count() > env.limits.unsealed_nodes
}

fn is_held(env: &Context) -> bool {
    env.is_held(Chore::Moves) || env.is_held(Chore::Sealing)
}

fn role(node: &Node, settled: Index, env: &Env) -> Role {
    let share = share(node, env);
    // A segment that is more than half full is not written again for the sake of a few neighbours.
    if node.leaving || share > 0.5 || is_about_to_expire(node, env) || node.is_unreadable(&env.storage.pages)
    {
        Role::Boundary
    } else if node.changed_at > settled || node.leaf().is_some_and(|leaf| leaf.size().records == 0) {
        Role::Busy
    } else {
        Role::Member(share)
    }
}

/// Returns how much of a segment the node would take.
fn share(node: &Node, env: &Context) -> f32 {
    let size = node.leaf().map(Leaf::size).unwrap_or_default();
    let leaves = (size.records as f32 / env.roster.settings.leaf_records as f32).max(1.0);
    let bytes = size.bytes.max(node.ext.past.bytes() / 4);
    (leaves / env.limits.segment_leaves as f32).max(bytes as f32 / env.limits.segment_bytes as f32)
}

fn is_about_to_expire(node: &Node, env: &Context) -> bool {
    env.roster.retention_of(&node.fences().low).is_some_and(|retention| {
        let horizon = env.time_of_day.earlier_by(retention.span - ABOUT_TO_EXPIRE.min(retention.span / 4));
        let expired = retention.expired_range_from(&node.fences().low, horizon);
        expired.is_some_and(|expired| expired.overlaps(node.fences()))
    })
}
