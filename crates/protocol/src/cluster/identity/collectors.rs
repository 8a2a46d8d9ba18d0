//! Asking for a quorum's word that this machine has missed nothing.
//!
//! In a small cluster each machine polls the electors itself. In a large one that would connect all to all, so it asks a
//! collector, whose [rounds](super::rounds) serve many machines at once. All try the same collectors in the same order.

use std::collections::BTreeMap;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::gossip::Gossiper;
use crate::env::Network;
use crate::message::quorum::QuorumMessage;
use crate::{MachineId, Start, Time};

/// A question that takes longer than this is put to more collectors.
pub const TIMEOUT: Duration = Duration::from_secs(1);
/// One collector may be cut off from electors that another reaches.
const COLLECTORS_AFTER_TIMEOUT: usize = 3;

/// One question's search for collectors that answer.
#[derive(Default)]
pub struct Collectors {
    /// When each was last heard.
    heard_at: BTreeMap<MachineId, Time>,
    /// How many candidates have been passed over, and when the next was first asked.
    passed_over: usize,
    trying_since: Option<Time>,
}

impl Collectors {
    /// Sends the question, whose verdict will repeat `asker`.
    pub fn ask(&mut self, asker: Start, has_timed_out: bool, env: &mut Network) {
        // An empty disk begins with the roster that admitted its machine, which may be older than any electorate. Gossip replaces it.
        let Some(electorate) = env.roster.electorate() else { return };
        let electors = Vec::from_iter(electorate.machines());
        let is_elector = || env.roster.first_shard_of(env.me).is_some_and(|first| electors.contains(&first));
        if electors.len() <= env.limits.electors_polled_by_each && is_elector() {
            return env.send(env.me, QuorumMessage::Ask(asker).into());
        }
        for collector in self.choose(electors, has_timed_out, env) {
            // Gossip fetches a newer roster, and gives this machine's address to one that no longer lists it.
            Gossiper::tell_edition(collector, env);
            env.send(collector, QuorumMessage::Ask(asker).into());
        }
    }

    pub fn note_verdict(&mut self, from: MachineId, now: Time) {
        self.heard_at.insert(from, now);
    }

    /// Returns the first few collectors that have answered lately. If those are too few, it adds a candidate.
    fn choose(&mut self, mut order: Vec<MachineId>, has_timed_out: bool, env: &Network) -> Vec<MachineId> {
        let wanted = if has_timed_out { COLLECTORS_AFTER_TIMEOUT } else { 1 };
        // Machines with neighbouring numbers often fail together.
        order.sort_by_cached_key(|machine| xxh3_64(&machine.0.to_le_bytes()));
        self.heard_at.retain(|_, &mut at| env.now - at < TIMEOUT + env.peers.lenience());
        let live = order.iter().copied().filter(|machine| self.heard_at.contains_key(machine));
        let mut chosen: Vec<_> = live.take(wanted).collect();
        if chosen.len() < wanted {
            let candidate = order[self.passed_over % order.len()];
            let waited = env.now - *self.trying_since.get_or_insert(env.now);
            if chosen.contains(&candidate) || env.peers.is_closed(candidate) || waited >= env.peers.silence()
            {
                (self.passed_over, self.trying_since) = (self.passed_over + 1, Some(env.now));
            }
            chosen.push(order[self.passed_over % order.len()]);
        }
        chosen
    }
}
