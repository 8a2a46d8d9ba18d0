//! Rounds, in which one machine, the *collector*, asks the [electors](crate::roster::Electorate) what they have synced.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::cluster::gossip::Gossiper;
use crate::env::Env;
use crate::message::Message;
use crate::message::quorum::{ElectorAnswer, QuorumMessage, RoundId};
use crate::roster::{ElectorId, Epoch, Roster};
use crate::{MachineId, Time};

/// These bound the rate at which a collector opens connections.
const STEP: Duration = Duration::from_millis(50);
const POLLED_PER_STEP: usize = 64;
/// A question that has not been repeated for this long is dropped.
const QUESTION_LIFE: Duration = Duration::from_secs(1);

/// A machine's state as a collector.
#[derive(Default)]
pub struct Rounds {
    /// The latest round that has begun.
    number: u64,
    /// The latest answer of each machine.
    answers: BTreeMap<MachineId, ElectorAnswer>,
    /// Until this time, the electors that have not synced the roster's epoch are polled.
    awaits_syncs_until: Time,
    step_at: Time,
    /// The next step begins with the electors after this one.
    last_polled: Option<MachineId>,
}

impl Rounds {
    /// Has the electors polled for a while, until each has synced the roster's epoch.
    pub fn await_syncs(&mut self, now: Time) {
        self.awaits_syncs_until = now + QUESTION_LIFE;
    }

    /// Returns a test of whether an elector has said that it has synced `epoch`.
    ///
    /// An elector with an epoch that `roster` lacks does not count, since the electorate may have changed in it.
    pub fn has_synced<'a>(
        &'a self,
        epoch: Epoch,
        roster: &'a Roster,
    ) -> impl Fn(MachineId, ElectorId) -> bool + 'a {
        move |machine, id| {
            let answer = self.answers.get(&machine).filter(|answer| answer.id == id);
            answer.is_some_and(|answer| answer.synced.continues(epoch) && roster.has_epoch(answer.synced))
        }
    }

    /// Polls the next electors whose answers are lacking, when that is due.
    pub fn poll(env: &mut Env) {
        let rounds = &mut env.identity.rounds;
        let is_wanted = env.now < rounds.awaits_syncs_until;
        let Some(electorate) = env.roster.electorate().filter(|_| is_wanted) else { return };
        if env.now >= rounds.step_at {
            rounds.step_at = env.now + STEP;
            let epoch = env.roster.epoch();
            let mut polled = Vec::from_iter(electorate.machines());
            polled.retain(|machine| {
                rounds.answers.get(machine).is_none_or(|answer| {
                    answer.synced != epoch
                        || !electorate.lists().any(|list| list.get(machine) == Some(&answer.id))
                })
            });
            let done = polled.partition_point(|&machine| Some(machine) <= rounds.last_polled);
            polled.rotate_left(done);
            polled.truncate(POLLED_PER_STEP);
            rounds.last_polled = polled.last().copied();
            let round = RoundId { collector: env.start, number: rounds.number };
            polled.into_iter().for_each(|machine| env.send(machine, QuorumMessage::Poll(round).into()));
        }
        env.wake_at(env.identity.rounds.step_at);
    }

    /// Answers a poll as an elector, or takes an answer as the collector.
    pub fn handle(from: MachineId, message: QuorumMessage, env: &mut Env) {
        match message {
            QuorumMessage::Poll(round) => match env.identity.elector.answer(&env.roster) {
                Some((id, synced)) => {
                    let answer = ElectorAnswer { round, id, synced, edition: env.roster.edition };
                    env.send(from, QuorumMessage::Answer(answer).into());
                }
                // The collector may have the roster that this machine has lost.
                None => Gossiper::tell_edition(from, env),
            },
            QuorumMessage::Answer(answer) if answer.round.collector == env.start => {
                if answer.edition != env.roster.edition {
                    // Whichever of the two is behind then fetches the other's roster.
                    Gossiper::tell_edition(from, env);
                }
                env.identity.rounds.answers.insert(from, answer);
            }
            QuorumMessage::Answer(_) => {}
        }
    }
}

impl From<QuorumMessage> for Message {
    fn from(message: QuorumMessage) -> Message {
        Message::Quorum(Box::new(message))
    }
}
