//! Keeping copies fresh, lazily (Rule 3). Nothing waits for a relay and none is acknowledged.
//!
//! Wide facts flood the overlay: a machine passes on those that were news to it. Facts about leaves go from
//! their parent's home to its subscribers, down a tree of bounded fan-out. Both are gathered on a timer, so
//! the number of messages does not grow with the rate of splits. Anti-entropy repairs whatever was lost: a
//! machine sends a digest of what it has, and gets facts back if that differs.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{Fact, Fences, GroupId, High, KeyMap, Level, Point};
use serde::{Deserialize, Serialize};

use super::Copies;
use crate::admin::Chore;
use crate::env::Env;
use crate::message::Message;
use crate::state::{Node, Nodes};
use crate::{MachineId, Time};

const RELAY_EVERY: Duration = Duration::from_millis(100);
const RENEW_EVERY: Duration = Duration::from_secs(1);
const LEASE: Duration = Duration::from_secs(4);
const FAN_OUT: usize = 8;
const FACTS_A_MESSAGE: usize = 2048;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RelayMessage {
    /// The receiver passes them on to the machines in `onward`.
    Facts { facts: Vec<Fact>, onward: Vec<MachineId> },
    /// Digests of the sender's wide facts, part by part.
    Compare(Vec<(Level, Fences, u64)>),
    /// To the home of a level-1 node: the digest of the sender's copy, and a wish to hear of changes.
    Subscribe { group: GroupId, fences: Fences, digest: u64 },
}

#[derive(Default)]
pub struct Relays {
    wide_news: Vec<Fact>,
    /// By the low key of a level-1 node whose group this machine leads.
    audiences: KeyMap<Audience>,
    relay_at: Time,
    renew_at: Time,
}

struct Audience {
    high: High,
    leases: BTreeMap<MachineId, Time>,
    news: Vec<Fact>,
}

impl Relays {
    /// Takes in a fact that this machine has learned, and passes it on if it is wide.
    pub fn learn(&mut self, fact: &Fact, copies: &mut Copies) {
        if copies.merge(fact) && copies.is_wide(fact.level) {
            self.wide_news.push(fact.clone());
        }
    }

    /// Takes a fact from the log of one of this machine's groups. A group announces its own interior nodes
    /// this way, so they become known even while the home of their parent is down (Rule 5).
    pub fn announce(&mut self, fact: Fact, copies: &mut Copies) {
        if copies.is_wide(fact.level) {
            self.learn(&fact, copies);
        } else if let Some(audience) = self.audiences.floor_mut(Point::At(&fact.fences.low))
            && audience.high.is_above(&fact.fences.low)
        {
            audience.news.push(fact);
        }
    }

    pub fn handle_facts(
        &mut self,
        facts: Vec<Fact>,
        onward: &[MachineId],
        copies: &mut Copies,
        env: &mut Env,
    ) {
        facts.iter().for_each(|fact| self.learn(fact, copies));
        spread(&facts, onward, env);
    }

    /// A neighbour's gossip carried this digest of its wide facts.
    pub fn handle_digest(from: MachineId, digest: u64, copies: &mut Copies, env: &mut Env) {
        env.counters.copies_compared += 1;
        if digest != copies.wide_digest() {
            env.counters.copies_stale += 1;
            let parts = copies.wide_parts().into_iter().map(|(level, fences)| {
                let digest = copies.digest(level, &fences);
                (level, fences, digest)
            });
            env.send(from, Message::Relay(RelayMessage::Compare(parts.collect())));
        }
    }

    pub fn handle_compare(from: MachineId, parts: Vec<(Level, Fences, u64)>, copies: &Copies, env: &mut Env) {
        let differ = parts.iter().filter(|(level, fences, digest)| {
            copies.is_wide(*level) && copies.digest(*level, fences) != *digest
        });
        let facts: Vec<Fact> = differ.flat_map(|(level, fences, _)| copies.within(*level, fences)).collect();
        spread(&facts, &[from], env);
    }

    pub fn handle_subscribe(
        &mut self,
        from: MachineId,
        fences: &Fences,
        digest: u64,
        nodes: &Nodes,
        env: &mut Env,
    ) {
        let is_served = |node: &&Node| !node.leaving;
        for node in nodes.overlapping(Level::LEAF.above(), fences).filter(is_served) {
            let Fences { low, high } = node.fences().clone();
            if self.audiences.get(&low).is_none() {
                let nobody = Audience { high: High::End, leases: BTreeMap::new(), news: Vec::new() };
                self.audiences.insert(low.clone(), nobody);
            }
            let audience = self.audiences.get_mut(&low).expect("just ensured");
            audience.high = high;
            audience.leases.insert(from, env.now + LEASE);
            env.counters.copies_compared += 1;
            if let Some(children) = node.children().filter(|children| children.digest(fences) != digest) {
                env.counters.copies_stale += 1;
                spread(&children.within(fences).collect::<Vec<_>>(), &[from], env);
            }
        }
    }

    pub fn subscribe(parent: &Fact, copies: &Copies, env: &mut Env) {
        if !env.is_held(Chore::Relays) {
            let digest = copies.digest(Level::LEAF, &parent.fences);
            let subscribe =
                RelayMessage::Subscribe { group: parent.group, fences: parent.fences.clone(), digest };
            env.send_to_leader(parent.group, Message::Relay(subscribe));
        }
    }

    pub fn tick(&mut self, neighbours: &[MachineId], copies: &mut Copies, env: &mut Env) {
        if env.now >= self.relay_at {
            self.relay_at = env.now + RELAY_EVERY;
            self.relay(neighbours, env);
        }
        if env.now >= self.renew_at {
            self.renew_at = env.now + RENEW_EVERY;
            copies.expire(env.now);
            for parent in copies.held() {
                // A renewal gets no answer if all is well, so only silence can show that the home is gone.
                env.doubt_if_silent(parent.group, LEASE);
                Relays::subscribe(parent, copies, env);
            }
        }
    }

    fn relay(&mut self, neighbours: &[MachineId], env: &mut Env) {
        let wide_news = std::mem::take(&mut self.wide_news);
        for &neighbour in neighbours {
            spread(&wide_news, &[neighbour], env);
        }
        self.audiences.retain(|audience| {
            audience.leases.retain(|_, until| env.now < *until);
            let subscribers: Vec<MachineId> = audience.leases.keys().copied().collect();
            spread(&std::mem::take(&mut audience.news), &subscribers, env);
            !subscribers.is_empty()
        });
    }
}

/// Sends to a few of the machines, and leaves each of those a share of the rest.
fn spread(facts: &[Fact], machines: &[MachineId], env: &mut Env) {
    if env.is_held(Chore::Relays) {
        return;
    }
    for share in machines.chunks(machines.len().div_ceil(FAN_OUT).max(1)) {
        for facts in facts.chunks(FACTS_A_MESSAGE) {
            env.counters.relays_sent += 1;
            env.send(
                share[0],
                Message::Relay(RelayMessage::Facts { facts: facts.to_vec(), onward: share[1..].to_vec() }),
            );
        }
    }
}
