//! Keeping the groups that send [sorted entries](super::sorter) abreast, so that each leaf of the index is filled once, while it
//! is in memory.
//!
//! Each group tells the machine that leads the roster's group up to which entry it has some ready, and is told the least such *reach*
//! of the others. It sends nothing beyond that. This only saves work, so whoever is not heard for a while is not waited for.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{GroupId, High, Key};
use rightlink_wire::Outcome;

use crate::Time;
use crate::base::codec;
use crate::env::Network;
use crate::message::index::IndexAsk;
use crate::message::query::{InternalQuery, InternalQueryId};

const PATIENCE: Duration = Duration::from_secs(2);
/// A group asks so often, or if that is less often, once in so much time for each group of the cluster.
const ASK_EVERY: (Duration, Duration) = (Duration::from_millis(10), Duration::from_micros(100));

/// The half of the roster's leader.
#[derive(Default)]
pub struct Reaches(BTreeMap<GroupId, (High, Time)>);

impl Reaches {
    /// Notes a group's reach, and answers with its limit.
    pub fn note(&mut self, group: GroupId, reach: High, now: Time) -> Outcome {
        self.0.retain(|&other, (_, heard_at)| other != group && now - *heard_at < PATIENCE);
        let limit = self.0.values().map(|(reach, _)| reach).min().cloned().unwrap_or(High::from_bound(None));
        self.0.insert(group, (reach, now));
        Outcome::Admin(codec::encode(&limit).into())
    }
}

/// A sender's half.
pub struct Pace {
    limit: High,
    heard_at: Time,
    in_flight: Option<InternalQueryId>,
    ask_at: Time,
    answer: Option<High>,
}

impl Pace {
    pub fn new(now: Time) -> Pace {
        Pace { limit: High::Key(Key::first()), heard_at: now, in_flight: None, ask_at: now, answer: None }
    }

    /// Tells the `reach`, if that is due.
    pub fn poll(&mut self, group: GroupId, reach: impl FnOnce() -> High, env: &mut Network) {
        if let Some(limit) = self.answer.take() {
            (self.limit, self.heard_at) = (limit, env.now);
        }
        if self.in_flight.is_some() {
            return;
        }
        if env.now < self.ask_at {
            return env.wake_at(self.ask_at);
        }
        let id = InternalQueryId(env.rng.u64(..));
        env.errands.push(InternalQuery { group, id, ask: IndexAsk::Reach(group, reach()).into() });
        self.in_flight = Some(id);
        self.ask_at = env.now + ASK_EVERY.0.max(ASK_EVERY.1 * env.roster.groups.len() as u32);
    }

    pub fn handle_errand(&mut self, id: InternalQueryId, outcome: &Outcome) {
        if let (Some(_), Outcome::Admin(answer)) = (self.in_flight.take_if(|own| *own == id), outcome) {
            self.answer = codec::decode(answer).ok();
        }
    }

    /// Whether entries may be sent that begin with this one.
    pub fn allows(&self, first: &[u8], now: Time) -> bool {
        self.limit.key().is_none_or(|limit| first <= &limit[..]) || now - self.heard_at >= PATIENCE
    }
}
