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
/// A group that has news, or that waits for the others, asks so often. If that is less often, it asks once in so much time for each
/// group of the cluster.
const ASK_EVERY: (Duration, Duration) = (Duration::from_millis(10), Duration::from_micros(100));
/// The longer it has waited in vain, the less often it asks: after one part in so many of that time.
const WAIT_DIVISOR: u32 = 4;
/// Any group asks this often, to be waited for.
const LONGEST_SILENCE: Duration = Duration::from_millis(500);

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
    /// When it last asked, and what it then told.
    asked: Option<(Time, High)>,
    /// The last time at which it did not wait for the others.
    was_free_at: Time,
    answer: Option<High>,
}

impl Pace {
    pub fn new(now: Time) -> Pace {
        Pace {
            limit: High::Key(Key::first()),
            heard_at: now,
            in_flight: None,
            asked: None,
            was_free_at: now,
            answer: None,
        }
    }

    /// Tells the `reach`, if that is due. The group `is_waiting` if it has entries ready that it may not send.
    pub fn poll(&mut self, group: GroupId, reach: High, is_waiting: bool, env: &mut Network) {
        if let Some(limit) = self.answer.take() {
            (self.limit, self.heard_at) = (limit, env.now);
        }
        if !is_waiting {
            self.was_free_at = env.now;
        }
        if self.in_flight.is_some() {
            return;
        }
        if let Some((asked_at, told)) = &self.asked {
            let least = ASK_EVERY.0.max(ASK_EVERY.1 * env.roster.groups.len() as u32);
            let pause = match (*told != reach, is_waiting) {
                (true, _) => least,
                (false, true) => ((*asked_at - self.was_free_at) / WAIT_DIVISOR).max(least),
                (false, false) => LONGEST_SILENCE,
            };
            let due_at = *asked_at + pause.min(LONGEST_SILENCE);
            if env.now < due_at {
                return env.wake_at(due_at);
            }
        }
        let (id, ask) = (InternalQueryId(env.rng.u64(..)), IndexAsk::Reach(group, reach.clone()));
        env.errands.push(InternalQuery { group, id, ask: ask.into() });
        (self.in_flight, self.asked) = (Some(id), Some((env.now, reach)));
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
