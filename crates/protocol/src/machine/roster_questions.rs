//! Requests that are answered from this machine's copy of the roster, which may be out of date.
//!
//! A caller takes "there is no such table" and "the index is off" for final. So the machine gives those refusals only once the roster's
//! leader has confirmed its copy, in answer to a question from after the request. Otherwise the caller is sent elsewhere.
//!
//! Tables must serve while the roster's group is down. So a name is looked up with that confirmation at most once a second, and without
//! it if none can be had. That is safe, since a name is not used again until [no group serves the old table](crate::ops::tables::drops).
//! Only a machine that reaches no group at all gives out no name, since it would go on calling a new table dropped.

use std::time::Duration;

use rightlink_wire::{Failure, FailureKind, Outcome};

use super::operator::invalid;
use super::replicas::Replicas;
use crate::admin::AdminReply;
use crate::cluster::leader_cache::Target;
use crate::env::Network;
use crate::message::Message;
use crate::roster::no_such_table;
use crate::{ClientId, MachineId, Start, Time};

const PATIENCE: Duration = Duration::from_millis(200);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(25);
/// For so long after one question, names that are listed are looked up without another.
const REST: Duration = Duration::from_secs(1);
/// A machine whose own groups are down asks so many others who leads them, each time that it asks.
const GROUPS_ASKED: usize = 4;
const MAX_WAITING: usize = 4096;

/// What a request wants of the roster.
pub enum Matter {
    Table(String),
    /// It is a lookup by parcel, and the index seems to be off.
    ParcelIndex,
}

type Waiting = Vec<(Matter, (ClientId, u64))>;

#[derive(Default)]
pub struct RosterQuestions {
    open: Option<Question>,
    /// These came after the open question was asked.
    waiting: Waiting,
    rests_until: Time,
    /// Until then, some leader's answer shows that this machine is not cut off.
    in_touch_until: Time,
}

struct Question {
    number: Start,
    since: Time,
    ask_at: Time,
    /// The edition that the leader has named.
    edition: Option<u64>,
    waiting: Waiting,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Confirmed,
    /// The roster's group may be well.
    Unconfirmed,
    LeaderIsDown,
}

impl RosterQuestions {
    /// Replies to the request, now or after a question.
    pub fn take(&mut self, matter: Matter, asker: (ClientId, u64), replicas: &Replicas, env: &mut Network) {
        let is_listed = matches!(&matter, Matter::Table(name) if env.roster.tables().named(name).is_some());
        let is_cut_off = self.is_cut_off(replicas, env);
        if (is_listed && !is_cut_off && env.now < self.rests_until) || self.waiting.len() >= MAX_WAITING {
            let outcome = answer(matter, Verdict::Unconfirmed, is_cut_off, env);
            env.reply(asker.0, asker.1, outcome);
        } else {
            self.waiting.push((matter, asker));
        }
    }

    fn is_cut_off(&self, replicas: &Replicas, env: &Network) -> bool {
        env.now >= self.in_touch_until && replicas.has_no_majority(env)
    }

    pub fn handle_edition(&mut self, from: MachineId, echo: Start, edition: u64, env: &mut Network) {
        if let Some(question) = self.open.as_mut().filter(|question| question.number == echo) {
            question.edition = Some(edition);
            if edition > env.roster.edition {
                env.send(from, Message::WantRoster { since: env.roster.edition });
            }
        }
    }

    #[inline]
    pub fn poll(&mut self, replicas: &Replicas, env: &mut Network) {
        while self.open.is_some() || !self.waiting.is_empty() {
            let mut question = self.open.take().unwrap_or_else(|| Question {
                number: Start(env.rng.u64(..)),
                since: env.now,
                ask_at: env.now,
                edition: None,
                waiting: std::mem::take(&mut self.waiting),
            });
            let is_reached = || question.is_confirmed(env) || env.leader_cache.is_any_fresh(env.now);
            if replicas.has_no_majority(env) && is_reached() {
                self.in_touch_until = env.now + REST;
            }
            let is_cut_off = self.is_cut_off(replicas, env);
            let Some(verdict) = question.poll(is_cut_off, env) else { return self.open = Some(question) };
            self.rests_until = question.since + REST;
            for (matter, (client, id)) in question.waiting {
                let outcome = answer(matter, verdict, is_cut_off, env);
                env.reply(client, id, outcome);
            }
        }
    }
}

impl Question {
    fn is_confirmed(&self, env: &Network) -> bool {
        self.edition.is_some_and(|edition| edition <= env.roster.edition)
    }

    /// A machine that `seems_cut_off` spends its patience on looking for any leader.
    fn poll(&mut self, seems_cut_off: bool, env: &mut Network) -> Option<Verdict> {
        let (home, is_late) = (env.roster.home(), env.now - self.since >= PATIENCE);
        if self.is_confirmed(env) {
            return Some(Verdict::Confirmed);
        } else if env.leader_of(home) == Target::Down && (is_late || !seems_cut_off) {
            return Some(Verdict::LeaderIsDown);
        } else if is_late {
            return Some(Verdict::Unconfirmed);
        }
        if env.now >= self.ask_at {
            self.ask_at = env.now + ASK_AGAIN_AFTER;
            env.send_to_leader(home, Message::WhichEdition(self.number));
            if seems_cut_off {
                ask_for_leaders(env);
            }
        }
        env.wake_at(self.ask_at);
        None
    }
}

fn ask_for_leaders(env: &mut Network) {
    let (roster, me) = (env.roster.clone(), env.me);
    let others = roster.groups.iter().filter(|(_, entry)| !entry.members.contains(&me));
    for (&group, entry) in env.rng.choose_multiple(others, GROUPS_ASKED) {
        entry.members.iter().for_each(|&member| env.send(member, Message::WhoLeads(group)));
    }
}

fn answer(matter: Matter, verdict: Verdict, is_cut_off: bool, env: &Network) -> Outcome {
    let refusal = match matter {
        Matter::Table(name) => match env.roster.tables().named(&name) {
            Some(_) if is_cut_off => return cut_off(),
            Some(table) => return AdminReply::Tables(vec![table.clone()]).into(),
            None => no_such_table(&name),
        },
        Matter::ParcelIndex if env.roster.parcel_index().is_on() => {
            return Outcome::failed(FailureKind::Busy, "the parcel index has just been turned on");
        }
        Matter::ParcelIndex => {
            "the parcel index is off. An operator can turn it on with `rightlink set parcel-index on`".into()
        }
    };
    let kind = match verdict {
        Verdict::Confirmed => return invalid(refusal),
        Verdict::Unconfirmed => FailureKind::Busy,
        Verdict::LeaderIsDown => FailureKind::Unavailable,
    };
    let reason =
        format!("this machine cannot reach the roster's group, and by what it last heard {}", refusal.text);
    Outcome::Failed(Failure { may_be_cut_off: true, ..Failure::new(kind, reason) })
}

/// Returns the refusal of a machine that hears no majority of any of its groups.
pub fn cut_off() -> Outcome {
    let failure = Failure::new(FailureKind::Unavailable, "this machine is cut off from its groups");
    Outcome::Failed(Failure { may_be_cut_off: true, ..failure })
}
