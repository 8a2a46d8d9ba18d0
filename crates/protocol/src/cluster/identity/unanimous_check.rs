//! The [restart check](super::roster_check) of a cluster in format 7, which has no electorate.
//!
//! There one survivor is enough for a recovery, so no quorum can rule one out. The check passes on the word of a machine that
//! has passed, on an operator's word, or once every machine is a *witness*: one whose roster is no newer than this machine's,
//! and has every recovery that its mark names. Witnesses also give a silent seed until the timeout to bring a newer roster.
//!
//! A machine whose directory is sealed may have missed the end of the upgrade, and so may the one that gives it the word. So it
//! takes that word only once a majority has answered. Those are a read quorum of the first electorate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::cluster::gossip::Gossiper;
use crate::env::Env;
use crate::message::Message;
use crate::message::identity::Comparison;
use crate::persist::LogRecord;
use crate::roster::{Quorum, Roster, Shortfall};
use crate::storage::Pledge;
use crate::{Format, MachineId, Start};

/// A machine that has been running for this long has had time to hear of any recovery.
const TIME_TO_HEAR: Duration = Duration::from_secs(2);
const ASKED_AT_ONCE: usize = 6;

/// See the [module](self).
pub struct UnanimousCheck {
    found: Pledge,
    /// An answer stays here until this machine's roster is as new.
    answers: BTreeMap<MachineId, Comparison>,
    witnesses: BTreeSet<MachineId>,
    /// The witnesses, and the machines that have passed, that have answered this start themselves.
    respondents: BTreeSet<MachineId>,
    /// A machine that has passed has spoken. Unless one is established, others get until the timeout to bring a newer roster.
    has_word: bool,
    has_established_word: bool,
    is_vouched: bool,
}

impl UnanimousCheck {
    pub(super) fn new(found: Pledge) -> UnanimousCheck {
        let (answers, witnesses, respondents, has_word, has_established_word, is_vouched) =
            Default::default();
        UnanimousCheck { found, answers, witnesses, respondents, has_word, has_established_word, is_vouched }
    }

    /// Notes that the machine has answered no recovery, unless its mark knows better.
    pub fn note_newcomer(&mut self) {
        if self.found == Pledge::Unknown {
            self.found = Pledge::Recovery(Default::default());
        }
    }

    /// Whether this computer has never seen an electorate. If it has, a disk without one is from before the upgrade.
    pub fn applies(&self) -> bool {
        !matches!(self.found, Pledge::Elector { .. })
    }

    /// Takes an operator's word in place of proof.
    pub fn vouch(&mut self) {
        self.is_vouched = true;
    }

    /// Returns what the next mark says of recoveries. Until the check has passed, it knows no more than the one that was found.
    pub fn pledge(env: &Env) -> Pledge {
        let check = &env.identity.roster_check;
        match check.in_format_7.found {
            _ if !check.is_pending() => Pledge::Recovery(env.roster.recoveries()),
            Pledge::Recovery(owed) => Pledge::Recovery(owed.max(env.roster.recoveries())),
            other => other,
        }
    }

    /// Counts the answers that can be counted, and returns whether the check has passed.
    pub(super) fn poll(directory: Format, env: &mut Env) -> bool {
        let (roster, has_timed_out) = (&*env.roster, !env.identity.roster_check.awaits_callers());
        let awaits_seed = env.identity.roster_check.has_silent_seed && !has_timed_out;
        let check = &mut env.identity.roster_check.in_format_7;
        if !check.applies() {
            return false;
        }
        if matches!(check.found, Pledge::Recovery(owed) if owed <= roster.recoveries()) {
            check.witnesses.insert(env.me);
            check.respondents.insert(env.me);
        }
        for (from, answer) in check.answers.iter().filter(|(_, answer)| answer.edition <= roster.edition) {
            if answer.witnesses.as_ref().is_none_or(|witnesses| witnesses.contains(from)) {
                check.respondents.insert(*from);
            }
            check.has_established_word |= answer.is_established;
            check.has_word |= answer.witnesses.is_none();
            check.witnesses.extend(answer.witnesses.iter().flatten());
        }
        check.answers.retain(|_, answer| answer.edition > roster.edition);
        let takes_word =
            directory == Format::V7 || check.respondents.len() >= Quorum::Read.of(roster.machines.len());
        let has_passed = (takes_word && (check.has_established_word || (check.has_word && has_timed_out)))
            || (check.is_vouched && has_timed_out)
            || (!awaits_seed && roster.machines.keys().all(|machine| check.witnesses.contains(machine)));
        if has_passed && !check.witnesses.contains(&env.me) {
            // The mark of this batch makes the machine a witness after its next restart.
            env.storage.log.append(&LogRecord::Roster(Box::new(roster.clone())));
        }
        has_passed
    }

    /// Asks a few machines at random. Each passes on the witnesses that it knows of.
    pub(super) fn ask(env: &mut Env) {
        let others = env.roster.machines.keys().copied().filter(|&machine| machine != env.me);
        for machine in env.rng.choose_multiple(others, ASKED_AT_ONCE) {
            Gossiper::tell_edition(machine, env);
            env.send(machine, Message::CompareRosters(env.start));
        }
    }

    /// Tells a machine that has restarted which edition this one has, and what proof.
    pub fn answer(to: MachineId, asker: Start, env: &mut Env) {
        let check = &env.identity.roster_check;
        let is_established = !check.is_pending() && check.uptime(env.now) >= TIME_TO_HEAR;
        let witnesses = check.is_pending().then(|| check.in_format_7.witnesses.clone());
        let comparison = Comparison { asker, edition: env.roster.edition, is_established, witnesses };
        env.send(to, Message::RostersCompared(Box::new(comparison)));
    }

    /// Takes an answer, unless it is to an earlier start.
    pub fn handle_answer(from: MachineId, comparison: Comparison, env: &mut Env) {
        if comparison.asker == env.start && env.identity.roster_check.is_pending() {
            env.identity.roster_check.in_format_7.answers.insert(from, comparison);
        }
    }

    pub(super) fn shortfall(&self, roster: &Roster) -> Shortfall {
        let missing = roster.machines.keys().copied().filter(|machine| !self.witnesses.contains(machine));
        Shortfall::new(roster.machines.len(), roster.machines.len(), missing.collect())
    }

    pub(super) fn describe_wait(&self, roster: &Roster) -> String {
        format!(
            "after a restart, every machine must confirm that no loss was accepted meanwhile (waiting for: {})",
            self.shortfall(roster).name_missing(roster)
        )
    }
}
