//! Placing the depots' right edges when a bulk load ends, before their scanners have arrived.
//!
//! A plan that waits for the load comes half a second after it, and its moves then make thousands of scanners dial. So a
//! loader says how many records it gave each depot, and each is expected to be as busy as it was. The machine that is told
//! makes the usual [plan](forecast::plan) for that, orders the moves, and answers once its copies show them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rightlink_tree::{Fences, GroupId, High, Key, Level};

use crate::admin::{AdminReply, LoadedDepot};
use crate::base::depots::depot_around_scan;
use crate::cluster::load::planner::forecast;
use crate::env::Env;
use crate::message::Message;
use crate::message::load::{Order, Orders};
use crate::routing::Copies;
use crate::{ClientId, Time};

/// The loader waits for at most so many windows. An edge that has not moved by then is in use, or is left to the planner.
const PATIENCE_WINDOWS: u32 = 6;

/// Most reads are of the newest records, so the edges take about this much with them, each by its depot's share.
const TAIL_BYTES: f64 = (16 << 20) as f64;

/// One loader's request, until it is answered.
pub struct Placement {
    asker: (ClientId, u64),
    edges: Vec<Edge>,
    order_at: Time,
    until: Time,
}

struct Edge {
    last_key: Key,
    depot: Fences,
    bytes: u32,
    to: GroupId,
    /// Its leader is told even if it is to stay, so that it waits for the real load.
    is_ordered: bool,
}

impl Placement {
    pub fn new(asker: (ClientId, u64), loaded: Vec<LoadedDepot>, copies: &Copies, env: &Env) -> Placement {
        let depots = loaded.into_iter().filter_map(|it| Some((depot_around_scan(&it.last_key)?, it)));
        let depots: BTreeMap<High, (Fences, LoadedDepot)> =
            depots.map(|it| (it.0.high.clone(), it)).collect();
        let records = depots.values().map(|(_, loaded)| loaded.records as f64).sum::<f64>().max(1.0);
        let shares = depots.iter().map(|(high, (_, loaded))| (high.clone(), loaded.records as f64 / records));
        // Of equal depots the search leaves the first where it is.
        let largest = depots.values().min_by_key(|(_, loaded)| Reverse(loaded.records));
        let first = largest.and_then(|(depot, _)| home_of_end(depot, copies));
        let homes = forecast::plan(shares.collect(), first, env.load.loads.iter(), &env.roster, &env.limits);
        let edge = |(high, (depot, loaded)): (High, (Fences, LoadedDepot))| {
            let bytes = (TAIL_BYTES * loaded.records as f64 / records) as u32;
            Some(Edge { last_key: loaded.last_key, depot, bytes, to: *homes.get(&high)?, is_ordered: false })
        };
        let until = env.now + PATIENCE_WINDOWS * env.limits.balance_window;
        Placement { asker, edges: depots.into_iter().filter_map(edge).collect(), order_at: env.now, until }
    }

    /// Orders the moves that have not been seen yet, once in each window. Returns whether the loader has been answered.
    pub fn tick(&mut self, copies: &Copies, env: &mut Env) -> bool {
        let home = |edge: &Edge| home_of_end(&edge.depot, copies);
        self.edges.retain(|edge| !edge.is_ordered || home(edge) != Some(edge.to));
        if self.edges.is_empty() || env.now >= self.until {
            env.reply(self.asker.0, self.asker.1, AdminReply::Done.into());
            return true;
        }
        env.wants_tick = true;
        let is_due = env.now >= self.order_at;
        if is_due {
            self.order_at = env.now + env.limits.balance_window;
        }
        let mut by_giver: BTreeMap<GroupId, Vec<&mut Edge>> = BTreeMap::new();
        for edge in self.edges.iter_mut().filter(|edge| is_due || !edge.is_ordered) {
            home(edge)
                .into_iter()
                .zip([edge])
                .for_each(|(giver, edge)| by_giver.entry(giver).or_default().push(edge));
        }
        for (group, mut edges) in by_giver {
            let order = |edge: &&mut Edge| Order::DepotEnd {
                last_key: edge.last_key.clone(),
                bytes: edge.bytes,
                to: edge.to,
            };
            let (basis, orders) = (env.clock.read(env.now), edges.iter().map(order).collect());
            let orders = Orders { group, basis, is_urgent: false, orders };
            let is_sent = env.send_to_leader(group, Message::Orders(Box::new(orders)));
            edges.iter_mut().for_each(|edge| edge.is_ordered |= is_sent);
        }
        false
    }
}

fn home_of_end(depot: &Fences, copies: &Copies) -> Option<GroupId> {
    copies.covering(Level::LEAF, depot.top()).map(|fact| fact.group)
}
