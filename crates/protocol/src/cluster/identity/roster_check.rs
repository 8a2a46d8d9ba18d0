//! A machine that has restarted takes part in no election until it has proof that it has missed no recovery (Rule 11).
//!
//! Its groups may have been retired by a [recovery](crate::recovery) while it was down. If their other absent members
//! start at the same time, they are a majority, and could elect a leader and acknowledge writes. Silence proves nothing,
//! and nor does a closed port. The check *passes* on any of these, once the machine has a roster as new as theirs:
//!
//! | Proof | Why it is enough |
//! |---|---|
//! | The word of a machine that has passed | That one answered the recovery, or has passed since |
//! | The rosters of all the machines, each of them a witness | One of them answered the recovery, and has not forgotten it |
//! | Admission during this start, or an operator's word | |
//!
//! No smaller number of rosters will do, since one survivor and a spare are enough for a recovery. So a cluster that
//! restarts as a whole waits for its last machine, or for an operator.
//!
//! A machine is a *witness* if its roster has every recovery that it ever answered. A disk that is empty or old may lack
//! one, so the [mark](crate::storage::Mark) says how many there were. Without a mark, a machine is a witness only if its
//! disk shows that it has logged nothing since it was admitted. Replicas that look sound may be copies from before a recovery.
//!
//! A machine that has proof still waits a moment for all that are running. That can only delay the end of the check.
//!
//! The check also protects a replica that takes itself for its group's only voter, and whose disk may be a copy from
//! before the group grew (Rule 9). Only a newer roster can name the members that would know. The machines in the disk's
//! roster may all be as far behind as it is. So such a replica waits out the timeout, in which later ones can call.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::cluster::gossip::Gossiper;
use crate::env::Env;
use crate::message::Message;
use crate::message::identity::Comparison;
use crate::persist::LogRecord;
use crate::roster::{RecoveryNumber, Roster};
use crate::storage::Pledge;
use crate::{MachineId, Start, Time};

/// How long silent machines are waited for, if there is proof without them.
const TIMEOUT: Duration = Duration::from_secs(1);
/// A machine that has been running for this long has had time to hear of any recovery.
const TIME_TO_HEAR: Duration = Duration::from_secs(2);
/// These bound the connections that a check opens in a large cluster.
const ROUND: Duration = Duration::from_millis(150);
const ASKED_PER_ROUND: usize = 8;
const MACHINES_NAMED: usize = 4;

/// How far this start has got with its check.
pub struct RosterCheck {
    started_at: Time,
    /// The machines whose answers are awaited until the timeout, in the order in which they are to be asked.
    awaited: VecDeque<MachineId>,
    /// The newest edition that an answer has named. It is awaited until the timeout too.
    newest_edition: u64,
    /// The machines that have answered. An answer stays here until this machine's roster is as new.
    answers: BTreeMap<MachineId, Option<Comparison>>,
    /// The witnesses that are known to have found no newer roster than this one has.
    witnesses: BTreeSet<MachineId>,
    /// This machine is a witness once its roster has this recovery. `None` if nothing shows what it has answered.
    owed_recovery: Option<RecoveryNumber>,
    has_proof: bool,
    ask_at: Time,
    /// Holds until the timeout, even if the check ends sooner.
    awaits_callers: bool,
    is_pending: bool,
}

impl RosterCheck {
    /// A machine whose disk holds no replicas has no old group to revive, so it waits for nobody in particular.
    pub fn new(
        now: Time,
        (me, start): (MachineId, Start),
        roster: &Roster,
        has_replicas: bool,
        pledge: Pledge,
    ) -> RosterCheck {
        let owed_recovery = match pledge {
            Pledge::Recovery(number) => Some(number),
            Pledge::Unknown | Pledge::Elector { .. } => None,
        };
        let others = roster.machines.keys().copied().filter(|&machine| has_replicas && machine != me);
        let mut awaited: VecDeque<_> = others.collect();
        // Each machine begins with those after it, so that none is asked by all.
        awaited.rotate_left(awaited.partition_point(|&machine| machine < me));
        let has_proof = roster.has_admitted(me, start);
        RosterCheck {
            started_at: now,
            awaited,
            newest_edition: 0,
            answers: BTreeMap::from([(me, None)]),
            witnesses: BTreeSet::new(),
            owed_recovery,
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

    /// The machines whose rosters are lacking for a proof, once the check has outlasted its timeout.
    pub fn unheard<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = MachineId> + 'a {
        let listed = self.lacks_proof().then(|| roster.machines.keys().copied());
        listed.into_iter().flatten().filter(|machine| !self.witnesses.contains(machine))
    }

    /// Says which machines are waited for, in a refusal or a log.
    pub fn describe_wait(&self, roster: &Roster) -> String {
        let addresses = self.unheard(roster).filter_map(|machine| Some(&**roster.address_of(machine)?));
        let mut addresses: Vec<&str> = addresses.take(MACHINES_NAMED + 1).collect();
        addresses.iter_mut().skip(MACHINES_NAMED).for_each(|last| *last = "and more");
        format!(
            "after a restart, every machine must confirm that no loss was accepted meanwhile (waiting for: {})",
            addresses.join(", ")
        )
    }

    /// What the next mark says of recoveries. Until the check has passed, it repeats what this start was owed.
    pub fn recovery_to_mark(&self, roster: &Roster) -> Option<RecoveryNumber> {
        let owed = if self.is_pending { self.owed_recovery? } else { RecoveryNumber::default() };
        Some(owed.max(roster.recoveries()))
    }

    /// While this holds, a replica that takes itself for its group's only voter cannot be proven.
    pub fn awaits_callers(&self) -> bool {
        self.awaits_callers
    }

    /// Notes that the machine has answered no recovery, unless its mark knows better.
    pub fn note_newcomer(&mut self) {
        self.owed_recovery.get_or_insert_default();
    }

    /// Takes an operator's word in place of proof.
    pub fn vouch(&mut self) {
        self.has_proof = true;
    }

    /// Ends the check if it can, and otherwise asks the next machines when that is due.
    pub fn poll(env: &mut Env) {
        let check = &mut env.identity.roster_check;
        let has_timed_out = env.now - check.started_at >= TIMEOUT + env.peers.lenience();
        check.awaits_callers &= !has_timed_out;
        if !check.is_pending {
            return;
        }
        if env.identity.elector.is_witness(&env.roster) {
            check.witnesses.insert(env.me);
        }
        check.weigh_answers(env.me, &env.roster);
        check.awaited.retain(|&machine| !has_timed_out && !env.peers.is_closed(machine));
        let has_heard_all = check.awaited.is_empty() && check.newest_edition <= env.roster.edition;
        if check.has_proof && (has_heard_all || has_timed_out) {
            if !check.witnesses.contains(&env.me) {
                // The mark of this batch makes the machine a witness after its next restart.
                env.storage.log.append(&LogRecord::Roster(Box::new((*env.roster).clone())));
            }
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
    fn weigh_answers(&mut self, me: MachineId, roster: &Roster) {
        if self.owed_recovery.is_some_and(|owed| owed <= roster.recoveries()) {
            self.witnesses.insert(me);
        }
        for answer in self.answers.values_mut() {
            let Some(answer) = answer.take_if(|answer| answer.edition <= roster.edition) else { continue };
            self.has_proof |= answer.witnesses.is_none();
            self.witnesses.extend(answer.witnesses.into_iter().flatten());
        }
        self.has_proof |= roster.machines.keys().all(|machine| self.witnesses.contains(machine));
    }

    fn ask(machine: MachineId, env: &mut Env) {
        // Gossip fetches a newer roster, and gives this machine's address to one that no longer lists it.
        Gossiper::tell_edition(machine, env);
        env.send(machine, Message::CompareRosters(env.start));
    }

    /// Tells a machine that has restarted which edition this one has, and what proof.
    pub fn answer(to: MachineId, asker: Start, env: &mut Env) {
        let check = &env.identity.roster_check;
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
        let check = &mut env.identity.roster_check;
        if check.is_pending && comparison.asker == env.start {
            check.newest_edition = check.newest_edition.max(comparison.edition);
            check.awaited.retain(|&machine| machine != from && !comparison.is_established);
            check.answers.insert(from, Some(comparison));
        }
    }
}
