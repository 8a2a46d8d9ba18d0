//! The requests that this machine's leaders have refused because their clients had seen more than the group.
//!
//! A client can lie, so an alarm is only reported, and changes nothing that the machine does for any other client.
//! A recovery that it names is looked for among the electors, and is reported only while no quorum says that there was none.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::GroupId;

use crate::admin::ReceiptAlarms;
use crate::cluster::gossip::Gossiper;
use crate::env::Env;
use crate::message::quorum::{QuorumMessage, Verdict};
use crate::roster::RecoveryNumber;
use crate::{Start, Time};

/// How long an alarm is reported after the last request that raised it.
const REPORTED_FOR: Duration = Duration::from_secs(3600);
/// How long the electors have to deny a recovery before it is reported.
const INQUIRY_TIMEOUT: Duration = Duration::from_millis(500);

/// Each alarm, with the time at which it was last raised.
#[derive(Default)]
pub struct Alarms {
    rolled_back: BTreeMap<GroupId, Time>,
    unproven_rollbacks: BTreeMap<GroupId, Time>,
    missed_recovery: Option<MissedRecovery>,
    /// When the electors last denied a recovery.
    denied_at: Option<Time>,
    wants_roster: bool,
}

struct MissedRecovery {
    group: GroupId,
    recovery: RecoveryNumber,
    raised_at: Time,
    /// When this machine began to ask the electors, and the nonce that their verdict repeats.
    inquiry: Option<(Time, Start)>,
    is_reported: bool,
}

impl Alarms {
    /// Notes that `group` lacks entries for which a client or a witness has a receipt.
    pub fn raise_rollback(&mut self, group: GroupId, now: Time) {
        self.rolled_back.insert(group, now);
    }

    /// Notes the same of a receipt that its caller may have invented.
    pub fn raise_unproven_rollback(&mut self, group: GroupId, now: Time) {
        self.unproven_rollbacks.insert(group, now);
    }

    pub fn unproven_rollbacks(&self) -> Vec<GroupId> {
        self.unproven_rollbacks.keys().copied().collect()
    }

    /// Notes that a client has been told of a recovery that neither `group` nor this machine has heard of.
    pub fn raise_missed_recovery(&mut self, group: GroupId, recovery: RecoveryNumber, now: Time) {
        let (inquiry, is_reported) =
            self.missed_recovery.take().map_or((None, false), |open| (open.inquiry, open.is_reported));
        self.missed_recovery = Some(MissedRecovery { group, recovery, raised_at: now, inquiry, is_reported });
        self.wants_roster = true;
    }

    /// Ends the inquiry if a quorum has no newer roster than this machine. A quorum has stored every recovery.
    pub fn handle_verdict(&mut self, verdict: &Verdict, now: Time) {
        let denied = self.missed_recovery.take_if(|missed| {
            verdict.shortfall.is_none() && missed.inquiry.is_some_and(|(_, nonce)| nonce == verdict.asker)
        });
        self.denied_at = denied.map(|_| now).or(self.denied_at);
    }

    pub fn has_denied_recovery_since(&self, time: Time) -> bool {
        self.denied_at >= Some(time)
    }

    pub fn reports_missed_recovery(&self) -> bool {
        self.missed_recovery.as_ref().is_some_and(|missed| missed.is_reported)
    }

    /// Ends the alarms that are over, and asks one machine for its roster if a client has just named a later recovery.
    pub fn tick(env: &mut Env) {
        let (alarms, known) = (&mut env.identity.alarms, env.net.cx.roster.recoveries());
        let is_recent = |raised: Time| env.net.cx.now - raised < REPORTED_FOR;
        alarms.rolled_back.retain(|_, raised| is_recent(*raised));
        alarms.unproven_rollbacks.retain(|_, raised| is_recent(*raised));
        alarms.missed_recovery.take_if(|missed| missed.recovery <= known || !is_recent(missed.raised_at));
        if let Some(missed) = &mut alarms.missed_recovery {
            let (began, nonce) =
                *missed.inquiry.get_or_insert_with(|| (env.net.cx.now, Start(env.net.rng.u64(..))));
            missed.is_reported |= env.net.cx.now - began >= INQUIRY_TIMEOUT + env.net.peers.lenience();
            env.net.send(env.me, QuorumMessage::Ask(nonce).into());
        }
        if std::mem::take(&mut env.identity.alarms.wants_roster)
            && let Some(&machine) =
                env.net.rng.choice(env.net.cx.roster.machines.keys()).filter(|&&id| id != env.me)
        {
            Gossiper::tell_edition(machine, env);
        }
    }

    pub fn report(&self) -> ReceiptAlarms {
        ReceiptAlarms {
            rolled_back: self.rolled_back.keys().copied().collect(),
            missed_recovery: self
                .missed_recovery
                .as_ref()
                .filter(|missed| missed.is_reported)
                .map(|missed| (missed.group, missed.recovery)),
        }
    }
}
