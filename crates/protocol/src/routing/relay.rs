//! Keeping copies fresh, lazily (Rule 3). Nothing waits for a relay and none is acknowledged.
//!
//! Wide facts flood the overlay: a machine passes on those that were news to it, to one neighbour at each tick.
//! Facts about leaves go from their parent's home to its subscribers, down a tree of bounded fan-out. Both are
//! gathered on a timer, so the number of messages does not grow with the rate of splits.
//!
//! Anti-entropy repairs whatever was lost: a machine sends a digest of what it has, and gets facts back if that
//! differs. While news is on its way, digests always differ, so most repairs wait for a lull.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rightlink_tree::{Fact, Fences, GroupId, High, KeyMap, Level, Point};
use serde::{Deserialize, Serialize};

use super::Copies;
use crate::admin::Chore;
use crate::env::Env;
use crate::message::Message;
use crate::state::{Node, Nodes};
use crate::{MachineId, Time, codec};

const RELAY_EVERY: Duration = Duration::from_millis(100);
const RENEW_EVERY: Duration = Duration::from_secs(1);
const LEASE: Duration = Duration::from_secs(4);
/// Facts that have not changed for this long have reached everyone whom relays are going to reach.
const LULL: Duration = Duration::from_secs(1);
/// How often a copy is repaired if there is never a lull.
const REPAIR_EVERY: Duration = Duration::from_secs(10);
const FAN_OUT: usize = 8;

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
    /// The wide news of the latest ticks, as many as there are neighbours, oldest first.
    rumours: VecDeque<Vec<Fact>>,
    turn: usize,
    /// Until then wide facts are too fresh to compare, unless a repair is due.
    lull_at: Time,
    repair_at: Time,
    /// By the low key of a level-1 node whose group this machine leads.
    audiences: KeyMap<Audience>,
    relay_at: Time,
    renew_at: Time,
}

struct Audience {
    high: High,
    leases: BTreeMap<MachineId, Lease>,
    news: Vec<Fact>,
    lull_at: Time,
}

#[derive(Default)]
struct Lease {
    until: Time,
    repair_at: Time,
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
    pub fn handle_digest(&mut self, from: MachineId, digest: u64, copies: &Copies, env: &mut Env) {
        if is_repair_due(digest != copies.wide_digest(), self.lull_at, &mut self.repair_at, env) {
            let parts = copies.wide_parts().into_iter().map(|(level, fences)| {
                let digest = copies.digest(level, &fences);
                (level, fences, digest)
            });
            env.send(from, Message::Relay(RelayMessage::Compare(parts.collect())));
        }
    }

    pub fn handle_compare(from: MachineId, parts: Vec<(Level, Fences, u64)>, copies: &Copies, env: &mut Env) {
        let top = parts.iter().map(|&(level, ..)| level).max();
        let unheard_of = copies.wide_levels().filter(|&level| Some(level) > top);
        let differ = parts
            .into_iter()
            .filter(|(level, fences, digest)| {
                copies.is_wide(*level) && copies.digest(*level, fences) != *digest
            })
            .map(|(level, fences, _)| (level, fences));
        let wanted = unheard_of.map(|level| (level, Fences::all())).chain(differ);
        let facts: Vec<Fact> = wanted.flat_map(|(level, fences)| copies.within(level, &fences)).collect();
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
                let nobody =
                    Audience { high: High::End, leases: BTreeMap::new(), news: Vec::new(), lull_at: env.now };
                self.audiences.insert(low.clone(), nobody);
            }
            let audience = self.audiences.get_mut(&low).expect("just ensured");
            audience.high = high;
            let lease = audience.leases.entry(from).or_default();
            lease.until = env.now + LEASE;
            let children = node.children().expect("a parent is interior");
            if is_repair_due(children.digest(fences) != digest, audience.lull_at, &mut lease.repair_at, env) {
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

    pub fn tick(&mut self, copies: &mut Copies, env: &mut Env) {
        self.pass_on_rumours(env);
        if env.now >= self.relay_at {
            self.relay_at = env.now + RELAY_EVERY;
            self.relay_to_subscribers(env);
        }
        if env.now >= self.renew_at {
            self.renew_at = env.now + RENEW_EVERY;
            copies.expire(env.now);
            copies.drop_lost_levels(&env.roster);
            for parent in copies.held() {
                // A renewal gets no answer if all is well, so only silence can show that the home is gone.
                env.doubt_if_silent(parent.group, LEASE);
                Relays::subscribe(parent, copies, env);
            }
        }
    }

    /// Each neighbour hears all the news since its last turn. Those who know still double with every tick, and a
    /// machine sends no more messages in a large cluster than in a small one.
    fn pass_on_rumours(&mut self, env: &mut Env) {
        let neighbours = env.overlay.neighbours();
        if !self.wide_news.is_empty() {
            self.lull_at = env.now + LULL;
        }
        self.rumours.push_back(std::mem::take(&mut self.wide_news));
        self.rumours.drain(..self.rumours.len().saturating_sub(neighbours.len()));
        self.turn = (self.turn + 1) % neighbours.len().max(1);
        let facts: Vec<Fact> = self.rumours.iter().flatten().cloned().collect();
        spread(&facts, neighbours.get(self.turn).copied().as_slice(), env);
    }

    fn relay_to_subscribers(&mut self, env: &mut Env) {
        self.audiences.retain(|audience| {
            audience.leases.retain(|_, lease| env.now < lease.until);
            if !audience.news.is_empty() {
                audience.lull_at = env.now + LULL;
            }
            let subscribers: Vec<MachineId> = audience.leases.keys().copied().collect();
            spread(&std::mem::take(&mut audience.news), &subscribers, env);
            !subscribers.is_empty()
        });
    }
}

/// Notes the outcome of a comparison, and says whether to act on it.
fn is_repair_due(differs: bool, lull_at: Time, repair_at: &mut Time, env: &mut Env) -> bool {
    env.counters.copies_compared += 1;
    env.counters.copies_stale += u64::from(differs);
    let is_due = differs && env.now >= lull_at.min(*repair_at);
    if is_due || !differs {
        *repair_at = env.now + REPAIR_EVERY;
    }
    is_due
}

/// Sends to a few of the machines, and leaves each of those a share of the rest.
fn spread(mut facts: &[Fact], machines: &[MachineId], env: &mut Env) {
    if env.is_held(Chore::Relays) {
        return;
    }
    while !facts.is_empty() {
        let (batch, rest) = facts.split_at(codec::count_to_fill(facts, env.limits.frame_bytes / 2));
        facts = rest;
        for share in machines.chunks(machines.len().div_ceil(FAN_OUT).max(1)) {
            env.counters.relays_sent += 1;
            env.send(
                share[0],
                Message::Relay(RelayMessage::Facts { facts: batch.to_vec(), onward: share[1..].to_vec() }),
            );
        }
    }
}
