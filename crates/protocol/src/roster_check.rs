//! A machine that has restarted takes part in no election until it has proof that it has missed no recovery (Rule 11).
//!
//! Its groups may have been retired by a [recovery](crate::recovery) while it was down. If their other absent members
//! start at the same time, they are a majority, and could elect a leader and acknowledge writes. Silence proves nothing,
//! and nor does a closed port. The check *passes* on any of these, once the machine has a roster as new as theirs:
//!
//! | Proof | Why it is enough |
//! |---|---|
//! | The word of a machine that has passed | That one answered the recovery, or has passed since |
//! | The rosters of more than half of the machines | One of them answered any recovery that reached half |
//! | The rosters of all the machines | Nobody is left to ask, even if some have lost their disks |
//! | Admission during this start, or an operator's word | |
//!
//! A recovery on fewer than half of the machines leaves a majority that knows nothing of it. To that majority, the rest
//! look the same as a dead minority, which must not keep it from serving. So a machine also waits a moment for all that are
//! running, and for the seeds that its roster does not list. That can only delay the end of the check.
//!
//! The check also protects a replica that takes itself for its group's only voter, and whose disk may be a copy from
//! before the group grew (Rule 9). Only a newer roster can name the members that would know. The machines in the disk's
//! roster may all be as far behind as it is. So such a replica waits out the timeout, in which later ones can call.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::env::Env;
use crate::gossip::Gossiper;
use crate::message::Message;
use crate::roster::Roster;
use crate::{MachineId, Start, Time};

/// How long silent machines are waited for, if there is proof without them.
const TIMEOUT: Duration = Duration::from_secs(1);
/// A machine that has been running for this long has had time to hear of any recovery.
const TIME_TO_HEAR: Duration = Duration::from_secs(2);
/// These bound the connections that a check opens in a large cluster.
const ROUND: Duration = Duration::from_millis(150);
const ASKED_PER_ROUND: usize = 8;

/// The answer to [`Message::CompareRosters`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Comparison {
    /// The start that asked. An answer to an earlier one may be from before the recovery.
    asker: Start,
    edition: u64,
    /// The sender has passed, and has been running for [`TIME_TO_HEAR`], so no other answer is waited for.
    is_established: bool,
    /// The sender's witnesses, or `None` if it has passed. Passing them on spares a large cluster from asking everyone.
    witnesses: Option<BTreeSet<MachineId>>,
}

/// How far this start has got with its check.
pub struct RosterCheck {
    started_at: Time,
    /// The machines whose answers are awaited until the timeout, in the order in which they are to be asked.
    awaited: VecDeque<MachineId>,
    awaits_seeds: bool,
    /// The newest edition that an answer has named. It is awaited until the timeout too.
    newest_edition: u64,
    /// The machines that have answered. An answer stays here until this machine's roster is as new.
    answers: BTreeMap<MachineId, Option<Comparison>>,
    /// The machines that started with their data, and are known to have found no newer roster than this one has.
    witnesses: BTreeSet<MachineId>,
    has_proof: bool,
    ask_at: Time,
    /// Holds until the timeout, even if the check ends sooner.
    awaits_callers: bool,
    is_pending: bool,
}

impl RosterCheck {
    /// A machine whose disk holds no replicas has no old group to revive, so it waits for nobody in particular. But it may
    /// have forgotten a recovery, so it is no witness.
    pub fn new(
        now: Time,
        (me, start): (MachineId, Start),
        roster: &Roster,
        has_replicas: bool,
    ) -> RosterCheck {
        let others = roster.machines.keys().copied().filter(|&machine| has_replicas && machine != me);
        let mut awaited: VecDeque<_> = others.collect();
        // Each machine begins with those after it, so that none is asked by all.
        awaited.rotate_left(awaited.partition_point(|&machine| machine < me));
        let has_proof = roster.has_admitted(me, start);
        RosterCheck {
            started_at: now,
            awaited,
            awaits_seeds: false,
            newest_edition: 0,
            answers: BTreeMap::from([(me, None)]),
            witnesses: has_replicas.then_some(me).into_iter().collect(),
            has_proof,
            ask_at: now,
            awaits_callers: true,
            is_pending: !has_proof,
        }
    }

    /// While this holds, the machine's replicas neither campaign nor vote.
    pub fn is_pending(&self) -> bool {
        self.is_pending
    }

    /// Whether the check has outlasted its timeout, and so may need an operator.
    pub fn lacks_proof(&self) -> bool {
        self.is_pending && !self.awaits_callers
    }

    /// While this holds, a replica that takes itself for its group's only voter cannot be proven.
    pub fn awaits_callers(&self) -> bool {
        self.awaits_callers
    }

    /// Says whether the driver is still asking seeds for their rosters.
    pub fn await_seeds(&mut self, is_asking: bool) {
        self.awaits_seeds = is_asking;
    }

    /// Takes an operator's word in place of proof.
    pub fn vouch(&mut self) {
        self.has_proof = true;
    }

    /// Ends the check if it can, and otherwise asks the next machines when that is due.
    pub fn poll(env: &mut Env) {
        let check = &mut env.roster_check;
        let has_timed_out = env.now - check.started_at >= TIMEOUT + env.peers.lenience();
        check.awaits_callers &= !has_timed_out;
        if !check.is_pending {
            return;
        }
        check.weigh_answers(&env.roster);
        check.awaited.retain(|&machine| !has_timed_out && !env.peers.is_closed(machine));
        let has_heard_all =
            check.awaited.is_empty() && !check.awaits_seeds && check.newest_edition <= env.roster.edition;
        if check.has_proof && (has_heard_all || has_timed_out) {
            (check.is_pending, check.awaited, check.answers, check.witnesses) = Default::default();
        } else if env.now >= check.ask_at {
            let mut asked: Vec<_> = check.awaited.iter().copied().take(ASKED_PER_ROUND).collect();
            check.awaited.rotate_left(asked.len());
            if !check.has_proof {
                // One that has answered may have passed since, and one whose port was closed may have started.
                let others = env.roster.machines.keys().filter(|&id| *id != env.me && !asked.contains(id));
                asked.extend(env.rng.choose_multiple(others.copied(), ASKED_PER_ROUND - asked.len()));
            }
            check.ask_at = env.now + ROUND;
            asked.into_iter().for_each(|machine| RosterCheck::ask(machine, env));
        }
    }

    /// Counts the answers of the machines whose rosters are no newer than this one.
    fn weigh_answers(&mut self, roster: &Roster) {
        for answer in self.answers.values_mut() {
            let Some(answer) = answer.take_if(|answer| answer.edition <= roster.edition) else { continue };
            self.has_proof |= answer.witnesses.is_none();
            self.witnesses.extend(answer.witnesses.into_iter().flatten());
        }
        let witnesses = self.witnesses.iter().filter(|witness| roster.machines.contains_key(witness));
        self.has_proof |= 2 * witnesses.count() > roster.machines.len()
            || roster.machines.keys().all(|machine| matches!(self.answers.get(machine), Some(None)));
    }

    fn ask(machine: MachineId, env: &mut Env) {
        // Gossip fetches a newer roster, and gives this machine's address to one that no longer lists it.
        Gossiper::tell_edition(machine, env);
        env.send(machine, Message::CompareRosters(env.start));
    }

    /// Tells a machine that has restarted which edition this one has, and what proof.
    pub fn answer(to: MachineId, asker: Start, env: &mut Env) {
        let check = &env.roster_check;
        let is_established = !check.is_pending && env.now - check.started_at >= TIME_TO_HEAR;
        let witnesses = check.is_pending.then(|| check.witnesses.clone());
        // The asker may be the very machine that this one has been waiting for.
        let asks_back = check.is_pending && !check.answers.contains_key(&to);
        let comparison = Comparison { asker, edition: env.roster.edition, is_established, witnesses };
        env.send(to, Message::RostersCompared(Box::new(comparison)));
        if asks_back {
            RosterCheck::ask(to, env);
        }
    }

    /// Takes an answer. One from a machine that has only just started may be as out of date as this one.
    pub fn handle_answer(from: MachineId, comparison: Comparison, env: &mut Env) {
        let check = &mut env.roster_check;
        if check.is_pending && comparison.asker == env.start {
            check.newest_edition = check.newest_edition.max(comparison.edition);
            check.awaited.retain(|&machine| machine != from && !comparison.is_established);
            check.answers.insert(from, Some(comparison));
        }
    }
}
