//! The restart check: a machine that has restarted must learn that it has missed no recovery and no revocation (Rule 11).
//!
//! Its groups may have been retired by a [recovery](crate::recovery) while it was down. If their other absent members
//! start at the same time, they are a majority, and could elect a leader and acknowledge writes. Silence proves nothing,
//! and nor does the word of one running machine, which may have missed the recovery too.
//!
//! The check *passes* once a quorum of the [electorate](crate::roster::Electorate) has answered, after this start, with
//! no roster newer than this machine's. A quorum has stored every recovery, so some of them know of it. A machine that
//! was admitted during this start needs no check.

use std::time::Duration;

use rightlink_tree::GroupId;

use super::collectors::{Collectors, TIMEOUT};
use super::elector::Elector;
use super::majority_lease::MajorityLease;
use crate::env::Env;
use crate::message::quorum::Verdict;
use crate::roster::{Roster, Shortfall, Stage};
use crate::{MachineId, Moment, Start, Time};

const REPEAT: Duration = Duration::from_millis(100);

/// How far this start has got with its check.
pub struct RosterCheck {
    started_at: Time,
    is_pending: bool,
    has_timed_out: bool,
    ask_at: Time,
    collectors: Collectors,
    /// A collector has found a quorum. The check passes once this machine's roster is as new as the collector's was.
    confirmation: Option<Verdict>,
    /// What a collector last lacked.
    shortfall: Option<Shortfall>,
    /// A machine that `--join` names, and that the roster did not list at the start, has not answered since.
    pub has_silent_seed: bool,
}

impl RosterCheck {
    /// Begins the check of this start.
    pub fn new(now: Time, (me, start): (MachineId, Start), roster: &Roster) -> RosterCheck {
        RosterCheck {
            started_at: now,
            is_pending: !roster.has_admitted(me, start),
            has_timed_out: false,
            ask_at: now,
            collectors: Collectors::default(),
            confirmation: None,
            shortfall: None,
            has_silent_seed: false,
        }
    }

    /// Ends the check of a start that founds a fork. The new cluster has had no recovery that it could have missed.
    pub fn pass_as_founder(&mut self) {
        self.is_pending = false;
    }

    /// Whether the check has yet to pass.
    pub fn is_pending(&self) -> bool {
        self.is_pending
    }

    /// Whether the check has outlasted its timeout, and so may need an operator.
    pub fn lacks_proof(&self) -> bool {
        self.is_pending && self.has_timed_out
    }

    /// Whether the machine has only just started, so that others may not have had the time to call it.
    pub fn awaits_callers(&self) -> bool {
        !self.has_timed_out
    }

    /// Whether a silent seed may know that this group has grown since this disk was its only voter. A group that is being
    /// added has no keys yet, and a cluster that has one machine has never had another.
    pub fn may_have_missed_growth(&self, group: GroupId, roster: &Roster) -> bool {
        self.has_silent_seed
            && roster.copies_due() > 1
            && roster.groups.get(&group).is_some_and(|entry| entry.stage != Stage::Unborn)
    }

    /// Returns the first few of the machines that are waited for, once the check has outlasted its timeout.
    pub fn unheard(&self) -> Vec<MachineId> {
        let shortfall = self.shortfall.as_ref().filter(|_| self.lacks_proof());
        shortfall.map(|shortfall| shortfall.missing.clone()).unwrap_or_default()
    }

    /// Says what is waited for and how to end the wait, in a refusal or a log.
    pub fn describe_wait(&self, roster: &Roster) -> String {
        if let Some(shortfall) = self.shortfall.as_ref().filter(|shortfall| shortfall.has_majority()) {
            return format!(
                "after a restart, a majority of the machines must confirm that no recovery was missed. A bare majority \
                 did, but some of them have rebooted, and may have been restored (waiting for: {}). Start one more \
                 machine, or run the `vouch` that `rightlink status` prints",
                shortfall.name_missing(roster)
            );
        }
        let progress = self.shortfall.as_ref().map_or("too few did".into(), |shortfall| {
            let (Shortfall { found, electors, .. }, missing) = (shortfall, shortfall.name_missing(roster));
            format!("only {found} of {electors} did (waiting for: {missing})")
        });
        format!(
            "after a restart, a majority of the machines must confirm that no recovery was missed, and \
             {progress}. Start more machines. If they are gone for good, `rightlink status` shows how to `fork`"
        )
    }

    /// Ends the check if it can, and otherwise asks the collectors again when that is due.
    pub fn poll(env: &mut Env) {
        let check = &mut env.identity.roster_check;
        check.has_timed_out |= env.net.cx.now - check.started_at >= TIMEOUT + env.net.peers.lenience();
        if !check.is_pending {
            return;
        }
        let has_passed = check.confirmation.as_ref().is_some_and(|confirmed| {
            confirmed.edition <= env.net.cx.roster.edition && env.net.cx.roster.has_epoch(confirmed.epoch)
        });
        if has_passed {
            (check.is_pending, env.heartbeat_now) = (false, true);
            Elector::end_suspicion(env);
        } else if env.net.cx.now >= check.ask_at {
            check.ask_at = env.net.cx.now + REPEAT;
            let (mut collectors, has_timed_out) =
                (std::mem::take(&mut check.collectors), check.has_timed_out);
            collectors.ask(env.start, has_timed_out, env);
            env.identity.roster_check.collectors = collectors;
        }
    }

    /// Takes a collector's reply. One to an earlier start may be from before a recovery.
    pub fn handle_verdict(from: MachineId, verdict: Verdict, env: &mut Env) {
        let check = &mut env.identity.roster_check;
        if verdict.asker != env.net.cx.start {
            MajorityLease::handle_verdict(from, &verdict, env);
            return env.identity.alarms.handle_verdict(&verdict, env.now);
        }
        check.collectors.note_verdict(from, env.net.cx.now);
        // That collector has polled an earlier list of electors. It is asked again, and fetches this roster meanwhile.
        if verdict.edition < env.net.cx.roster.epoch().edition() {
            return;
        }
        if verdict.shortfall.is_some() {
            check.shortfall = verdict.shortfall;
        } else {
            if from != env.net.cx.me {
                env.net.moments |= Moment::RoundShared;
            }
            check.confirmation = Some(verdict);
        }
    }
}
