//! Entries on their way to the index's groups. They are sent until they are stored, so a range that is down holds back only
//! what the sender logs, until too many wait.

use std::collections::{BTreeMap, VecDeque};

use rightlink_tree::{GroupId, Key};
use rightlink_wire::Outcome;

use super::IndexCommand;
use crate::base::codec;
use crate::env::Env;
use crate::message::index::IndexAsk;
use crate::message::query::{Ask, InternalQuery, InternalQueryId};
use crate::ops::{Command, Proposals};
use crate::roster::IndexBuild;

const ENTRIES_A_QUERY: usize = 256;
const QUERIES_IN_FLIGHT: usize = 16;

#[derive(Default)]
pub struct Outbox {
    /// Oldest first, each with the number of its entries that are not stored yet. Its command is logged when those of all
    /// rounds up to it are.
    rounds: VecDeque<(usize, IndexCommand)>,
    first_round: u64,
    ready: VecDeque<Parcel>,
    in_flight: BTreeMap<InternalQueryId, Parcel>,
    /// Their last query stored none of them, so they wait for a tick.
    refused: Vec<Parcel>,
    entries: usize,
}

/// The entries of one query, and the number of their round.
type Parcel = (u64, Vec<Key>);

impl Outbox {
    /// Returns how much waits. A round that has no entries counts too.
    pub fn len(&self) -> usize {
        self.entries + self.rounds.len()
    }

    /// Adds a round, and the command that will say that it is done.
    pub fn push(&mut self, mut entries: Vec<Key>, done: IndexCommand) {
        entries.sort_unstable();
        let round = self.first_round + self.rounds.len() as u64;
        self.ready.extend(entries.chunks(ENTRIES_A_QUERY).map(|entries| (round, entries.to_vec())));
        self.entries += entries.len();
        self.rounds.push_back((entries.len(), done));
    }

    pub fn tick(&mut self) {
        self.ready.extend(self.refused.drain(..));
    }

    /// Sends what it may, and proposes the commands of the rounds that are done.
    pub fn poll(&mut self, group: GroupId, build: IndexBuild, proposals: &mut Proposals, env: &mut Env) {
        while self.in_flight.len() < QUERIES_IN_FLIGHT
            && let Some(parcel) = self.ready.pop_front()
        {
            let (id, ask) = (InternalQueryId(env.rng.u64(..)), IndexAsk::Store(build, parcel.1.clone()));
            env.errands.push(InternalQuery { group, id, ask: Ask::Index(Box::new(ask)) });
            self.in_flight.insert(id, parcel);
        }
        while let Some((0, _)) = self.rounds.front()
            && let Some((_, done)) = self.rounds.pop_front()
        {
            self.first_round += 1;
            proposals.push(&Command::Index(done));
        }
    }

    pub fn handle_errand(&mut self, id: InternalQueryId, outcome: &Outcome) {
        let Some((round, mut entries)) = self.in_flight.remove(&id) else { return };
        let answer = if let Outcome::Admin(answer) = outcome { codec::decode(answer).ok() } else { None };
        let (mut is_stored, sent) = (answer.into_iter().flat_map(Vec::<bool>::into_iter), entries.len());
        entries.retain(|_| is_stored.next() != Some(true));
        let stored = sent - entries.len();
        self.rounds[(round - self.first_round) as usize].0 -= stored;
        self.entries -= stored;
        if stored == 0 {
            // A query goes by its first entry, whose group may be down while those of the others are not.
            entries.rotate_left(sent / 2);
            self.refused.push((round, entries));
        } else if !entries.is_empty() {
            self.ready.push_front((round, entries));
        }
    }
}
