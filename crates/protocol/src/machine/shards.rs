//! A machine as one of its node's shards: it takes its part of the node's memory, and the first asks for the others.

use super::Machine;
use crate::env::{Context, Env};
use crate::roster::{Applicant, Change};
use crate::{Limits, Time};

const REPEAT: std::time::Duration = std::time::Duration::from_millis(250);

pub struct Shards {
    node_limits: Limits,
    /// How many shards the roster lists for this node, as of `edition`.
    listed: usize,
    edition: u64,
    wanted: usize,
    ask_at: Time,
}

impl Shards {
    pub fn new(env: &mut Env) -> Shards {
        let mut shards =
            Shards { node_limits: env.limits, listed: 1, edition: 0, wanted: 1, ask_at: env.now };
        shards.follow_roster(env);
        shards
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.follow_roster(env);
        if self.listed >= self.wanted || env.now < self.ask_at || !env.roster.may_add_shard_to(env.me) {
            return;
        }
        self.ask_at = env.now + REPEAT;
        let entry = &env.roster.machines[&env.me];
        let node = Applicant { address: entry.address.clone(), zone: entry.zone.clone(), start: env.start };
        for shard in (1..self.wanted).map(|shard| node.shard(shard)) {
            if env.roster.machine_at(&shard.address).is_none() {
                env.hand_in(Change::Join(shard));
            }
        }
    }

    fn follow_roster(&mut self, env: &mut Env) {
        if std::mem::replace(&mut self.edition, env.roster.edition) != env.roster.edition {
            let listed = env.roster.shards_of(env.me).count();
            if listed > self.listed {
                (self.listed, env.net.cx.limits) =
                    (listed, env.storage.cache.divide(listed, self.node_limits));
            }
        }
    }
}

impl Machine {
    /// Has a first shard ask for the admission of further ones, until its node has so many. Without a number, a node that
    /// has just joined asks for as many as the others have, and any other keeps what it has.
    ///
    /// The driver must run each shard that the roster lists, with the start that [`Applicant::shard`] gives it.
    pub fn want_shards(&mut self, shards: Option<usize>) {
        let Context { roster, me, start, .. } = &self.env.cx;
        let has_just_joined = roster.has_admitted(*me, *start) && !roster.is_first_edition();
        self.shards.wanted = shards.or(has_just_joined.then(|| roster.usual_shards(*me))).unwrap_or(1);
    }

    /// Returns the memory that the machine's nodes need whether they are cached or not.
    pub fn metadata_bytes(&self) -> usize {
        self.env.storage.cache.own_metadata_bytes()
    }

    /// Takes the sum of [`Machine::metadata_bytes`] over the node's other shards.
    pub fn handle_metadata_elsewhere(&mut self, bytes: usize) {
        self.env.storage.cache.handle_metadata_elsewhere(bytes);
    }

    /// Returns how much of its part of the node's cache the machine leaves unused. It is negative while it borrows.
    pub fn unused_cache_bytes(&self) -> isize {
        self.env.storage.cache.unused_bytes()
    }

    /// Takes the sum of [`Machine::unused_cache_bytes`] over the node's other shards, which this one may borrow.
    pub fn handle_unused_cache_elsewhere(&mut self, bytes: usize) {
        self.env.storage.cache.handle_unused_elsewhere(bytes);
    }

    /// Returns the memory that the machine's cached leaves take.
    pub fn cache_bytes(&self) -> usize {
        self.env.storage.cache.bytes()
    }

    /// Returns the memory that the disk may use for the directories of pages.
    pub fn room_for_directories(&self) -> usize {
        self.env.storage.cache.room_for_directories()
    }
}
