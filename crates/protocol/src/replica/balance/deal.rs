//! Dealing out a young tree that a flood has hit.
//!
//! A new cluster has every key in one group. Finding its edges takes a second, and a load that needs all the
//! machines would queue for all that time. But the first few dozen leaves are themselves a sample of where keys
//! land. So they are dealt out in even runs at once, and ordinary balancing corrects the rest.

use rightlink_tree::{Fences, GroupId, Level, Point};

use crate::Moment;
use crate::env::{Context, Env};
use crate::message::leaves::Run;
use crate::ops::tree::handoff::Giver;
use crate::ops::tree::partitions;
use crate::state::Nodes;

const MOST_RUNS: usize = 16;
const FEWEST_LEAVES_A_RUN: usize = 3;

#[derive(Default)]
pub struct Dealer {
    /// `None` until the deal. Then the runs whose receivers' leaders are still being looked for.
    unoffered: Option<Vec<(Run, GroupId)>>,
}

impl Dealer {
    /// `requests` have arrived in this window.
    pub fn poll(&mut self, requests: u64, nodes: &Nodes, giver: &mut Giver, env: &mut Env) {
        if requests < env.limits.flood_requests {
            return self.unoffered.iter_mut().for_each(Vec::clear);
        }
        if self.unoffered.is_none() {
            self.unoffered = deal(nodes, env);
        }
        let Some(runs) = &mut self.unoffered else { return };
        let offered = runs.extract_if(.., |(run, to)| giver.offer(run.clone(), *to, None, nodes, env));
        if offered.count() > 0 {
            env.moments |= Moment::DealOffered;
        }
    }
}

/// `None` if it is too early to say.
fn deal(nodes: &Nodes, env: &Context) -> Option<Vec<(Run, GroupId)>> {
    let has_every_key = nodes.extent(Level::LEAF, Point::End) == Some(Fences::all());
    if !has_every_key || super::is_held(env) {
        return Some(Vec::new());
    }
    let others = env.roster.groups.keys().copied().filter(|&group| group != nodes.group());
    let receivers: Vec<_> = others.filter(|&group| env.roster.is_open(group)).take(MOST_RUNS - 1).collect();
    let leaves: Vec<_> = nodes.overlapping(Level::LEAF, &Fences::all()).map(|leaf| leaf.fences()).collect();
    let leaves_a_run =
        Some(leaves.len() / (receivers.len() + 1)).filter(|&each| each >= FEWEST_LEAVES_A_RUN)?;
    // The last run stays. If the keys only ascend, its edge is all the load, and a move would gain nothing.
    let runs = leaves.chunks_exact(leaves_a_run).map(|run| Run {
        level: Level::LEAF,
        fences: partitions::beginning_in(&Fences {
            low: run[0].low.clone(),
            high: run[leaves_a_run - 1].high.clone(),
        }),
    });
    Some(runs.filter(|run| !run.fences.is_empty()).zip(receivers).collect())
}
