//! Balance by moving the edge. Each leader decides for itself, from the loads that gossip brings.
//!
//! Old leaves stay where they were written. What moves is the leaf at which a depot's keys are arriving, and
//! with it go the depot's future writes and most of its reads.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{GroupId, High, Key, Level, Point};

use crate::Time;
use crate::admin::Chore;
use crate::env::Env;
use crate::load::{Bid, Load, Scale};
use crate::ops::handoff::Run;
use crate::roster::ROSTER_GROUP;
use crate::state::{GroupState, Nodes};

const WINDOW: Duration = Duration::from_millis(250);
const SAMPLES_A_WINDOW: u64 = 1024;
const MOVES_A_WINDOW: usize = 8;
/// A leaf with less than this part of its group's load is not worth a handoff.
const LIGHTEST: u64 = 200;
/// Differences of fewer leaves than this hardly count as one group being fuller.
const SLACK_LEAVES: u64 = 32;

pub struct Balancer {
    began: Time,
    requests: u64,
    writes: u64,
    /// One request in this many is sampled.
    stride: u64,
    /// Reads of recent keys trail behind the edge, so where there are writes, they alone mark the place.
    writes_only: bool,
    /// By high key, which an edge keeps however often it splits.
    spots: BTreeMap<High, Spot>,
    last_spots: BTreeSet<High>,
    /// Requests a second that have been promised to this group, less those given away, since its last window.
    shifted: i64,
}

struct Spot {
    /// The lowest low key that the leaf had in this window.
    low: Key,
    hits: u64,
}

impl Balancer {
    pub fn new(now: Time) -> Balancer {
        let (spots, last_spots) = Default::default();
        Balancer {
            began: now,
            requests: 0,
            writes: 0,
            stride: 1,
            writes_only: true,
            spots,
            last_spots,
            shifted: 0,
        }
    }

    pub fn count(&mut self, point: Point<'_>, is_write: bool, nodes: &Nodes) {
        self.requests += 1;
        self.writes += u64::from(is_write);
        let counted = if self.writes_only { self.writes } else { self.requests };
        if (is_write || !self.writes_only)
            && counted.is_multiple_of(self.stride)
            && let Some(leaf) = nodes.serving(Level::LEAF, point)
        {
            let spot = Spot { low: leaf.fences().low.clone(), hits: 0 };
            self.spots.entry(leaf.fences().high.clone()).or_insert(spot).hits += 1;
        }
    }

    /// The receiver has the last word, as only it knows what it has promised to other givers.
    pub fn accepts(&mut self, bid: &Bid, group: GroupId, env: &mut Env) -> bool {
        let Some(own) = env.loads.get(group).filter(|own| scale(env).favours(bid, own)) else { return false };
        self.shifted += bid.rate as i64;
        publish(own.shifted(bid.rate as i64), env);
        true
    }

    /// At the end of a window, reports this group's load and returns the offers that it should make.
    pub fn tick(&mut self, state: &GroupState, env: &mut Env) -> Vec<(Run, GroupId, Bid)> {
        let elapsed = env.now - self.began;
        if elapsed < WINDOW || state.group() == ROSTER_GROUP {
            return Vec::new();
        }
        let ended = std::mem::replace(self, Balancer::new(env.now));
        self.writes_only = ended.writes * 20 >= ended.requests;
        self.stride = if self.writes_only { ended.writes } else { ended.requests } / SAMPLES_A_WINDOW + 1;
        self.last_spots = ended.spots.keys().cloned().collect();

        let measured = (ended.requests as f64 / elapsed.as_secs_f64()) as u64;
        // What arrived during the window has been counted for only a part of it.
        let rate = measured.saturating_add_signed(ended.shifted / 2);
        let (bytes, stamp) = (state.nodes.total().bytes as u64, env.clock.read(env.now));
        let own =
            publish(Load { group: state.group(), leader: env.me, rate, machine_rate: 0, bytes, stamp }, env);
        if env.is_held(Chore::Moves) || !state.ledger.handoffs.outgoing().is_empty() {
            return Vec::new();
        }
        choose_moves(own, ended.edges(measured, &state.nodes), env)
    }

    /// The leaves that have stayed busy for two windows, each with its part of `rate`, busiest first.
    fn edges(self, rate: u64, nodes: &Nodes) -> Vec<(Run, u64)> {
        let hits: u64 = self.spots.values().map(|spot| spot.hits).sum();
        let mut edges: Vec<(High, Spot)> = Vec::new();
        for (high, spot) in self.spots.into_iter().rev() {
            match edges.last_mut() {
                // This leaf was split off the edge to its right during the window.
                Some((_, edge)) if high.is_above(&edge.low) => edge.hits += spot.hits,
                _ => edges.push((high, spot)),
            }
        }
        edges.retain(|(high, edge)| self.last_spots.contains(high) && edge.hits * LIGHTEST >= hits);
        edges.sort_by_key(|(_, edge)| std::cmp::Reverse(edge.hits));
        let run = |(high, edge): (High, Spot)| {
            let leaf = nodes.serving(Level::LEAF, Point::below(high.key().map(|key| &key[..])))?;
            let run = Run { level: Level::LEAF, fences: leaf.fences().clone() };
            (!leaf.header.is_root).then_some((run, rate * edge.hits / hits))
        };
        edges.into_iter().filter_map(run).collect()
    }
}

/// Records a group's load, and brings the total of its machine up to date.
fn publish(load: Load, env: &mut Env) -> Load {
    env.loads.hear(load);
    let led: Vec<Load> = env.loads.iter().filter(|load| load.leader == env.me).collect();
    let machine_rate = led.iter().map(|load| load.rate).sum();
    led.into_iter().for_each(|load| env.loads.hear(Load { machine_rate, ..load }));
    Load { machine_rate, ..load }
}

fn scale(env: &Env) -> Scale {
    let limits = env.roster.settings.leaf_limits();
    env.loads.scale(SLACK_LEAVES * limits.bytes.min(limits.records.saturating_mul(128)) as u64)
}

/// Offers each edge to the group under least pressure, for as long as that helps.
fn choose_moves(mut own: Load, edges: Vec<(Run, u64)>, env: &Env) -> Vec<(Run, GroupId, Bid)> {
    let (scale, group, mut moves) = (scale(env), own.group, Vec::new());
    let mut others: Vec<Load> = env.loads.iter().filter(|load| load.group != group).collect();
    for (run, rate) in edges {
        let Some(receiver) = others.iter_mut().min_by(|a, b| scale.pressure(a).total_cmp(&scale.pressure(b)))
        else {
            break;
        };
        let bid = Bid { giver: own, rate };
        if moves.len() < MOVES_A_WINDOW && scale.favours(&bid, receiver) {
            moves.push((run, receiver.group, bid));
            (own, *receiver) = (own.shifted(-(rate as i64)), receiver.shifted(rate as i64));
        }
    }
    moves
}
