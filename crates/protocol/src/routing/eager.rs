//! The eager alternative, built only to be measured: a post is answered when every copy of the parent has taken it.
//! Until then the leaves that it speaks of take no writes.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::Fact;

use super::{Copies, Relays};
use crate::MachineId;
use crate::env::Env;
use crate::message::Message;
use crate::query::{Answer, Ask, Query};

#[derive(Default)]
pub struct Updates {
    next: u64,
    waiting: BTreeMap<u64, (Query, Vec<Fact>, BTreeSet<MachineId>)>,
}

impl Updates {
    pub fn handle_updated(&mut self, from: MachineId, number: u64) {
        self.waiting.entry(number).and_modify(|(.., holders)| _ = holders.remove(&from));
    }

    pub fn poll(&mut self, relays: &Relays, copies: &Copies, env: &mut Env) {
        for (query, rest) in std::mem::take(&mut env.posts_taken) {
            let Ask::Post(facts) = &query.ask else {
                env.answer(query, Answer::Rest(rest));
                continue;
            };
            let holders: BTreeSet<MachineId> = match copies.is_wide(facts[0].level) {
                true => env.roster.machines.keys().copied().collect(),
                false => facts.iter().flat_map(|fact| relays.subscribers(fact)).collect(),
            };
            self.next += 1;
            // Each update is acknowledged.
            env.counters.relays_sent += 2 * holders.len() as u64;
            holders.iter().for_each(|&holder| env.send(holder, Message::Update(self.next, facts.clone())));
            self.waiting.insert(self.next, (query, rest, holders));
        }
        let is_done = |_: &u64, (.., holders): &mut (Query, Vec<Fact>, BTreeSet<MachineId>)| {
            holders.iter().all(|&holder| env.peers.is_closed(holder))
        };
        for (_, (query, rest, _)) in self.waiting.extract_if(.., is_done).collect::<Vec<_>>() {
            env.answer(query, Answer::Rest(rest));
        }
    }
}
