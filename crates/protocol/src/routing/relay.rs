//! Keeping copies fresh, lazily (Rule 3). Nothing waits for a relay and none is acknowledged.
//!
//! A fact that is news to a machine's copies floods the [overlay](crate::cluster::overlay): the machine passes it on to one
//! neighbour at each tick. Only a move, a merge of two runs or a new root makes news, so a split is relayed to nobody.
//! [Anti-entropy](super::anti_entropy) repairs whatever the flood has lost.

use std::collections::VecDeque;

use rightlink_tree::Fact;

use super::Copies;
use super::anti_entropy::AntiEntropy;
use crate::MachineId;
use crate::admin::Chore;
use crate::base::codec;
use crate::env::{Env, Network};
use crate::message::Message;
use crate::message::routing::RelayMessage;

/// News beyond this much in one tick is left to anti-entropy. It comes from a machine that has restarted, and finds
/// in its own replicas what the others know already.
const NEWS_PER_TICK: usize = 256;

/// Spreads the news that this machine has, and fetches what it has missed.
#[derive(Default)]
pub struct Relays {
    news: Vec<Fact>,
    /// The news of the latest ticks, as many as there are neighbours, oldest first.
    recent: VecDeque<Vec<Fact>>,
    /// The position of the neighbour that was told last.
    turn: usize,
    anti_entropy: AntiEntropy,
}

impl Relays {
    /// Takes in a fact from one of this machine's replicas, from an answer or from a relay, and passes it on if it is news.
    pub fn learn(&mut self, fact: &Fact, copies: &mut Copies) {
        if copies.merge(fact) && self.news.len() < NEWS_PER_TICK {
            self.news.push(fact.as_run());
        }
    }

    pub fn handle(&mut self, from: MachineId, message: RelayMessage, copies: &mut Copies, env: &mut Env) {
        let admit = |mut facts: Vec<Fact>, copies: &Copies, env: &Env| {
            facts.retain(|fact| !copies.is_of_lost_level(fact, &env.roster));
            facts
        };
        match message {
            RelayMessage::News(facts) => {
                admit(facts, copies, env).iter().for_each(|fact| self.learn(fact, copies));
                if !self.news.is_empty() {
                    env.hasten_background_work();
                }
            }
            RelayMessage::WantDigests(exchange, level, low) => AntiEntropy::send_digests(
                from,
                exchange,
                level.unwrap_or(copies.root_level()),
                &low,
                copies,
                env,
            ),
            RelayMessage::Digests(exchange, level, pages) => {
                self.anti_entropy.handle_digests(exchange, level, pages, copies, env)
            }
            RelayMessage::WantRuns(exchange, level, fences) => {
                AntiEntropy::send_runs(from, exchange, level, &fences, copies, env)
            }
            RelayMessage::Runs(exchange, runs, rest) => {
                // These are not passed on, or a machine that restarts would flood the cluster with the whole map.
                copies.merge_all(&admit(runs, copies, env));
                self.anti_entropy.handle_runs(exchange, rest, env);
            }
        }
    }

    /// A neighbour's gossip carried this digest of its copies.
    pub fn handle_digest(&mut self, from: MachineId, digest: u64, copies: &Copies, env: &mut Network) {
        self.anti_entropy.compare(from, digest, copies, env);
    }

    /// Each neighbour hears all the news since its last turn. Those who know still double with every tick, and a
    /// machine sends no more messages in a large cluster than in a small one.
    pub fn tick(&mut self, copies: &mut Copies, env: &mut Network) {
        copies.drop_lost_levels(&env.roster);
        if !self.news.is_empty() {
            self.anti_entropy.note_news(env.now);
        }
        let neighbours = env.overlay.neighbours();
        self.recent.push_back(std::mem::take(&mut self.news));
        self.recent.drain(..self.recent.len().saturating_sub(neighbours.len()));
        self.turn = (self.turn + 1) % neighbours.len().max(1);
        let Some(&neighbour) = neighbours.get(self.turn) else { return };
        let mut facts: Vec<Fact> = self.recent.iter().flatten().cloned().collect();
        while !facts.is_empty() {
            env.hasten_background_work();
            let rest = facts.split_off(codec::count_to_fill(&facts, env.limits.frame_bytes / 2));
            send(neighbour, RelayMessage::News(std::mem::replace(&mut facts, rest)), env);
        }
    }
}

/// Sends the message, unless an operator has suspended relays.
pub(super) fn send(to: MachineId, message: RelayMessage, env: &mut Network) {
    if !env.is_held(Chore::Relays) {
        env.counters.relays_sent +=
            u64::from(matches!(message, RelayMessage::News(_) | RelayMessage::Runs(..)));
        env.send(to, Message::Relay(message));
    }
}
