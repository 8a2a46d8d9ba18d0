//! Rounds, in which one machine, the *collector*, asks the [electors](crate::roster::Electorate) what they have synced.
//!
//! They serve two questions. A *write* asks whether a quorum has synced an epoch, which any answer can show, however old.
//! A *read* is the [restart check](super::roster_check) of some machine, and needs answers that are newer than its start.
//! As in ReadIndex, it is served by the rounds that begin after it has arrived, so one round serves any number of reads.

use std::collections::BTreeMap;
use std::time::Duration;

use super::roster_check::RosterCheck;
use crate::base::planted::planted;
use crate::cluster::gossip::Gossiper;
use crate::env::Env;
use crate::message::Message;
use crate::message::quorum::{ElectorAnswer, QuorumMessage, RoundId, Verdict};
use crate::roster::{ElectorId, Epoch, Quorum, Roster};
use crate::{MachineId, Start, Time};

/// These bound the rate at which a collector opens connections.
const STEP: Duration = Duration::from_millis(50);
const POLLED_PER_STEP: usize = 64;
/// A question that has not been repeated for this long is dropped.
const QUESTION_LIFE: Duration = Duration::from_secs(1);

/// A machine's state as a collector.
#[derive(Default)]
pub struct Rounds {
    /// The latest round that has begun. Each step begins one.
    number: u64,
    /// The latest answer of each machine.
    answers: BTreeMap<MachineId, ElectorAnswer>,
    reads: BTreeMap<(MachineId, Start), Read>,
    /// An answer or a question has arrived since the reads were last judged.
    has_news: bool,
    /// Until this time, the electors that have not synced the roster's epoch are polled.
    awaits_syncs_until: Time,
    step_at: Time,
    /// The next step begins with the electors after this one.
    last_polled: Option<MachineId>,
}

/// The restart check of one process.
struct Read {
    /// The first round that began after the question arrived.
    first_round: u64,
    asked_at: Time,
    is_owed_reply: bool,
}

impl Rounds {
    /// Has the electors polled for a while, until each has synced the roster's epoch.
    pub fn await_syncs(&mut self, now: Time) {
        self.awaits_syncs_until = now + QUESTION_LIFE;
    }

    /// Returns a test of whether an elector has said that it has synced `epoch`.
    pub fn has_synced<'a>(
        &'a self,
        epoch: Epoch,
        roster: &'a Roster,
    ) -> impl Fn(MachineId, ElectorId) -> bool + 'a {
        move |machine, id| {
            self.answer_of(machine, id, roster).is_some_and(|answer| answer.synced.continues(epoch))
        }
    }

    /// Returns a test of whether an elector has said, in that round or a later one, that it has no newer roster.
    fn has_confirmed<'a>(
        &'a self,
        round: u64,
        roster: &'a Roster,
    ) -> impl Fn(MachineId, ElectorId) -> bool + 'a {
        move |machine, id| {
            let answer = self.answer_of(machine, id, roster);
            answer.is_some_and(|answer| answer.round.number >= round && answer.edition <= roster.edition)
        }
    }

    /// Returns an elector's answer, unless it names an epoch that `roster` lacks. The electorate may have changed in that.
    fn answer_of(&self, machine: MachineId, id: ElectorId, roster: &Roster) -> Option<&ElectorAnswer> {
        self.answers.get(&machine).filter(|answer| answer.id == id && roster.has_epoch(answer.synced))
    }

    /// Replies to the reads, and polls the next electors whose answers are lacking when that is due.
    pub fn poll(env: &mut Env) {
        if std::mem::take(&mut env.identity.rounds.has_news) {
            Rounds::judge_reads(env);
        }
        let rounds = &env.identity.rounds;
        if env.now < rounds.awaits_syncs_until || !rounds.reads.is_empty() {
            if env.now >= rounds.step_at {
                Rounds::step(env);
            }
            env.wake_at(env.identity.rounds.step_at);
        }
    }

    fn step(env: &mut Env) {
        let (rounds, roster) = (&mut env.identity.rounds, &*env.roster);
        (rounds.number, rounds.step_at) = (rounds.number + 1, env.now + STEP);
        rounds.reads.retain(|_, read| env.now - read.asked_at < QUESTION_LIFE + env.peers.lenience());
        let newest_read = rounds.reads.values().map(|read| read.first_round).max();
        let is_lacking = |&(&machine, &id): &(&MachineId, &ElectorId)| {
            newest_read.is_some_and(|round| !rounds.has_confirmed(round, roster)(machine, id))
                || (env.now < rounds.awaits_syncs_until
                    && !rounds.has_synced(roster.epoch(), roster)(machine, id))
        };
        let electors = roster.electorate().into_iter().flat_map(|electorate| electorate.lists().flatten());
        let mut polled: Vec<_> = electors.filter(is_lacking).map(|(&machine, _)| machine).collect();
        polled.sort_unstable_by_key(|&machine| (Some(machine) <= rounds.last_polled, machine));
        polled.dedup();
        polled.truncate(POLLED_PER_STEP);
        rounds.last_polled = polled.last().copied();
        let round = RoundId { collector: env.start, number: rounds.number };
        polled.into_iter().for_each(|machine| env.send(machine, QuorumMessage::Poll(round).into()));
    }

    /// Confirms each read that has its quorum, and tells the others that have just asked what is lacking.
    fn judge_reads(env: &mut Env) {
        let (rounds, roster) = (&mut env.identity.rounds, &*env.roster);
        let Some(electorate) = roster.electorate() else { return };
        let (mut reads, mut by_round) = (std::mem::take(&mut rounds.reads), BTreeMap::new());
        reads.retain(|&(machine, asker), read| {
            let shortfall = by_round.entry(read.first_round).or_insert_with(|| {
                electorate.shortfall(Quorum::Read, rounds.has_confirmed(read.first_round, roster))
            });
            if std::mem::take(&mut read.is_owed_reply) || shortfall.is_none() {
                let (edition, epoch, shortfall) = (roster.edition, roster.epoch(), shortfall.clone());
                env.peers.send(
                    machine,
                    QuorumMessage::Verdict(Verdict { asker, edition, epoch, shortfall }).into(),
                );
            }
            shortfall.is_some()
        });
        rounds.reads = reads;
    }

    /// Takes a message as an elector, as a collector or as a machine that has restarted.
    pub fn handle(from: MachineId, message: QuorumMessage, env: &mut Env) {
        let rounds = &mut env.identity.rounds;
        match message {
            // The sender has the roster that this machine needs first.
            _ if env.roster.electorate().is_none() => Gossiper::tell_edition(from, env),
            QuorumMessage::Poll(round) => match env.identity.elector.answer(&env.roster) {
                Some((id, synced)) => {
                    let answer = ElectorAnswer { round, id, synced, edition: env.roster.edition };
                    env.send(from, QuorumMessage::Answer(answer).into());
                }
                None => Gossiper::tell_edition(from, env),
            },
            QuorumMessage::Answer(answer) if answer.round.collector == env.start => {
                rounds.answers.insert(from, answer);
                rounds.has_news = true;
                if answer.edition != env.roster.edition {
                    // Whichever of the two is behind then fetches the other's roster.
                    Gossiper::tell_edition(from, env);
                }
            }
            QuorumMessage::Answer(_) => {}
            QuorumMessage::Ask(asker) => {
                let first_round = if planted!(OldAnswersCount) { 0 } else { rounds.number + 1 };
                let first_round =
                    rounds.reads.get(&(from, asker)).map_or(first_round, |read| read.first_round);
                rounds
                    .reads
                    .insert((from, asker), Read { first_round, asked_at: env.now, is_owed_reply: true });
                rounds.has_news = true;
            }
            QuorumMessage::Verdict(verdict) => RosterCheck::handle_verdict(from, verdict, env),
        }
    }
}

impl From<QuorumMessage> for Message {
    fn from(message: QuorumMessage) -> Message {
        Message::Quorum(Box::new(message))
    }
}
