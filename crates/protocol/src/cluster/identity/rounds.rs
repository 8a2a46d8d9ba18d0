//! Rounds, in which one machine, the *collector*, asks the [electors](crate::roster::Electorate) what they have synced.
//!
//! They serve two questions. A *write* asks whether an epoch is *stored*: a quorum has synced it, and a quorum has said so again in a
//! later round. One round would not do, since an elector could answer, go back, and pass its check before the others had synced.
//! A *read* is the [restart check](super::roster_check) of some machine, and needs answers that are newer than its start.
//! As in ReadIndex, it is served by the rounds that begin after it has arrived, so one round serves any number of reads.

use std::collections::BTreeMap;
use std::time::Duration;

use super::elector::Elector;
use super::roster_check::RosterCheck;
use crate::base::planted::planted;
use crate::cluster::gossip::Gossiper;
use crate::env::Env;
use crate::message::Message;
use crate::message::quorum::{ElectorAnswer, QuorumMessage, RoundId, Verdict};
use crate::roster::{ElectorId, Epoch, Quorum, Roster, Shortfall, Standing};
use crate::{Format, MachineId, Start, Time};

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
    answers: BTreeMap<MachineId, (ElectorAnswer, Standing)>,
    /// The latest epoch that a quorum was found to have synced, and the first round that began after that.
    second_round: Option<(Epoch, u64)>,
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
        (self.awaits_syncs_until, self.has_news) = (now + QUESTION_LIFE, true);
    }

    /// Returns what is lacking, unless the roster's epoch is stored.
    pub fn shortfall_of_write(&self, roster: &Roster) -> Option<Shortfall> {
        let round = self.second_round_of(roster);
        let shortfall_since = |round| roster.shortfall(Quorum::Write, self.synced_since(round, roster));
        shortfall_since(0).or_else(|| shortfall_since(round.unwrap_or(self.number + 1)))
    }

    fn second_round_of(&self, roster: &Roster) -> Option<u64> {
        self.second_round.filter(|&(epoch, _)| epoch == roster.epoch()).map(|(_, round)| round)
    }

    /// Returns the standing with which an elector has said, in that round or a later one, that it has synced the roster's epoch.
    pub fn synced_since<'a>(
        &'a self,
        round: u64,
        roster: &'a Roster,
    ) -> impl Fn(MachineId, ElectorId) -> Standing + 'a {
        self.standings(round, roster, |answer| answer.synced.continues(roster.epoch()))
    }

    /// Returns the standing with which an elector has said, in that round or a later one, that it has no newer roster.
    fn confirmed_since<'a>(
        &'a self,
        round: u64,
        roster: &'a Roster,
    ) -> impl Fn(MachineId, ElectorId) -> Standing + 'a {
        self.standings(round, roster, |answer| answer.edition <= roster.edition)
    }

    /// An answer does not count if it names an epoch that `roster` lacks. The electorate may have changed in that.
    fn standings<'a>(
        &'a self,
        round: u64,
        roster: &'a Roster,
        is_wanted: impl Fn(&ElectorAnswer) -> bool + 'a,
    ) -> impl Fn(MachineId, ElectorId) -> Standing + 'a {
        move |machine, id| {
            let counts = |(answer, _): &&(ElectorAnswer, Standing)| {
                answer.id == id
                    && answer.round.number >= round
                    && roster.has_epoch(answer.synced)
                    && is_wanted(answer)
            };
            self.answers.get(&machine).filter(counts).map_or(Standing::Absent, |&(_, standing)| standing)
        }
    }

    /// Forgets the answers that were given before the directory was sealed, since those do not show who is a suspect.
    pub fn forget_answers(&mut self) {
        self.answers.clear();
    }

    /// Replies to the reads, and polls the next electors whose answers are lacking when that is due.
    pub fn poll(env: &mut Env) {
        if std::mem::take(&mut env.identity.rounds.has_news) {
            Rounds::judge_reads(env);
            env.identity.rounds.judge_write(env.net.cx.now, &env.net.cx.roster);
        }
        let rounds = &env.identity.rounds;
        if env.now < rounds.awaits_syncs_until || !rounds.reads.is_empty() {
            if env.now >= rounds.step_at {
                Rounds::step(env);
            }
            env.net.wake_at(env.identity.rounds.step_at);
        }
    }

    fn step(env: &mut Env) {
        let (rounds, roster) = (&mut env.identity.rounds, &*env.net.cx.roster);
        (rounds.number, rounds.step_at) = (rounds.number + 1, env.net.cx.now + STEP);
        rounds
            .reads
            .retain(|_, read| env.net.cx.now - read.asked_at < QUESTION_LIFE + env.net.peers.lenience());
        let newest_read = rounds.reads.values().map(|read| read.first_round).max();
        let write =
            (env.net.cx.now < rounds.awaits_syncs_until).then(|| rounds.second_round_of(roster).unwrap_or(0));
        // A suspect is asked again, since it may have been vouched for.
        let is_lacking = |&(&machine, &id): &(&MachineId, &ElectorId)| {
            newest_read
                .is_some_and(|round| rounds.confirmed_since(round, roster)(machine, id) < Standing::Sound)
                || write
                    .is_some_and(|round| rounds.synced_since(round, roster)(machine, id) < Standing::Sound)
        };
        let electors = roster.electorate().into_iter().flat_map(|electorate| electorate.lists().flatten());
        let mut polled: Vec<_> = electors.filter(is_lacking).map(|(&machine, _)| machine).collect();
        polled.sort_unstable_by_key(|&machine| (Some(machine) <= rounds.last_polled, machine));
        polled.dedup();
        polled.truncate(POLLED_PER_STEP);
        rounds.last_polled = polled.last().copied();
        let round = RoundId { collector: env.net.cx.start, number: rounds.number };
        polled.into_iter().for_each(|machine| env.send(machine, QuorumMessage::Poll(round).into()));
    }

    /// Begins the second round of the write that is awaited, once the first has its quorum.
    fn judge_write(&mut self, now: Time, roster: &Roster) {
        let is_first = now < self.awaits_syncs_until && self.second_round_of(roster).is_none();
        if is_first && roster.shortfall(Quorum::Write, self.synced_since(0, roster)).is_none() {
            (self.second_round, self.step_at) = (Some((roster.epoch(), self.number + 1)), now);
        }
    }

    /// Confirms each read that has its quorum, and tells the others that have just asked what is lacking.
    fn judge_reads(env: &mut Env) {
        let (rounds, roster) = (&mut env.identity.rounds, &*env.net.cx.roster);
        let (mut reads, mut by_round) = (std::mem::take(&mut rounds.reads), BTreeMap::new());
        reads.retain(|&(machine, asker), read| {
            let shortfall = by_round.entry(read.first_round).or_insert_with(|| {
                roster.shortfall(Quorum::Read, rounds.confirmed_since(read.first_round, roster))
            });
            if std::mem::take(&mut read.is_owed_reply) || shortfall.is_none() {
                let (edition, epoch, shortfall) = (roster.edition, roster.epoch(), shortfall.clone());
                env.net.peers.send(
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
            QuorumMessage::Poll(round) => match env.identity.elector.answer(&env.roster) {
                Some((id, synced)) => {
                    let answer = ElectorAnswer { round, id, synced, edition: env.roster.edition };
                    let is_suspect = Elector::is_suspect(env) && env.directory_format() >= Format::V10;
                    let kind =
                        if is_suspect { QuorumMessage::AnswerOfSuspect } else { QuorumMessage::Answer };
                    env.send(from, kind(answer).into());
                }
                None => Gossiper::tell_edition(from, env),
            },
            QuorumMessage::Answer(answer) | QuorumMessage::AnswerOfSuspect(answer)
                if answer.round.collector == env.net.cx.start =>
            {
                let is_suspect = matches!(message, QuorumMessage::AnswerOfSuspect(_));
                rounds.answers.insert(from, (answer, Standing::of_answer(is_suspect)));
                rounds.has_news = true;
                if answer.edition != env.roster.edition {
                    // Whichever of the two is behind then fetches the other's roster.
                    Gossiper::tell_edition(from, env);
                }
            }
            QuorumMessage::Answer(_) | QuorumMessage::AnswerOfSuspect(_) => {}
            QuorumMessage::Ask(asker) => {
                let first_round = if planted!(OldAnswersCount) { 0 } else { rounds.number + 1 };
                let first_round =
                    rounds.reads.get(&(from, asker)).map_or(first_round, |read| read.first_round);
                rounds.reads.insert(
                    (from, asker),
                    Read { first_round, asked_at: env.net.cx.now, is_owed_reply: true },
                );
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
