//! A replica's half of [receipts](crate::client): it gives one with each answer, and checks those that come back.
//!
//! Two faults cannot be prevented without refusing innocent runs, so they are detected instead.
//!
//! - Both copies of a write are rolled back. The group then elects a leader whose log lacks a committed prefix, which no
//!   other leader's does once a majority has confirmed its term. Comparing terms and indexes would not show that, since
//!   the group soon has higher ones. So a receipt holds the [hash of the history](crate::base::identity::history).
//! - A majority runs on behind a partition after its loss was accepted. It has then not heard of that recovery, whereas
//!   every live group has logged it before any client is told its number.

use rightlink_tree::GroupId;
use rightlink_wire::{Failure, FailureKind, Outcome, Receipt, Seen};

use crate::base::identity::history::Prefix;
use crate::base::planted::planted;
use crate::env::{Context, Env, Network};
use crate::message::query::{Answer, Query};
use crate::replica::Core;
use crate::roster::RecoveryNumber;
use crate::{Index, MachineId, PartyId};

impl Core {
    /// Returns the receipt for an answer that is made from the present state. A group that is sealed to retire gives none,
    /// since its log may grow past the end that the roster has noted.
    #[inline]
    pub(crate) fn receipt(&self, env: &Env) -> Option<Receipt> {
        let group = self.state.group();
        (!self.state.ledger.handoffs.is_sealed()).then(|| {
            let receipt = self.consensus.applied_prefix().receipt(group, self.recovery_to_tell(env).into());
            env.identity.receipt_tags.tag(receipt.with_date(self.state.ledger.ext.givers.date()), &env.roster)
        })
    }

    /// Returns the entries that a receipt of this group names.
    #[inline]
    pub(super) fn prefix_of(&self, receipt: &Receipt) -> Prefix {
        self.consensus.resolve(Prefix::of(receipt))
    }

    /// Returns the latest recovery that every live group must have logged, given that this group serves some key.
    #[inline]
    fn recovery_to_tell(&self, env: &Context) -> RecoveryNumber {
        let Some(open) = env.roster.recovery().filter(|_| !planted!(TellRecoveryEarly)) else {
            return env.roster.recoveries();
        };
        // Each run has a successor, and gives it keys only after it has fenced every live group.
        let later_runs = open.successors.iter().rev().take_while(|&&group| group != self.state.group());
        u16::from(env.roster.recoveries()).saturating_sub(later_runs.count() as u16).into()
    }

    /// Whether the client has been told of a recovery that may have retired this group. A group that was founded later
    /// has no fence in its log, but a roster with that recovery would have halted this replica if it were retired.
    #[inline]
    pub(crate) fn has_missed_recovery(&self, seen: &Seen, env: &Context) -> bool {
        let told = RecoveryNumber::from(seen.recovery);
        told > env.roster.recoveries()
            && told > self.state.ledger.handoffs.fenced_by()
            && !planted!(IgnoreRecoveryNumber)
    }

    /// Whether this log lacks entries for which the client has a receipt. That proves a rollback only at a leader whose
    /// term has been confirmed since the request arrived.
    #[inline]
    pub(crate) fn lacks_receipt(&self, seen: &Seen) -> bool {
        let is_covered = |receipt: &Receipt| {
            self.consensus.compare(self.prefix_of(receipt)).is_covered()
                || (planted!(ReceiptIgnoresHistory)
                    && Index(receipt.log_index()) <= self.consensus.last().index)
        };
        seen.receipts().iter().any(|receipt| receipt.group == self.state.group() && !is_covered(receipt))
    }
}

/// Refuses a request whose receipt this confirmed leader lacks. One that was never given raises no alarm.
pub fn refuse_for_own_receipt(mut query: Query, core: &Core, env: &mut Env) {
    let group = core.state.group();
    let lost = Vec::from_iter(query.seen.receipts().iter().copied().filter(|receipt| {
        receipt.group == group
            && !core.consensus.compare(core.prefix_of(receipt)).is_covered()
            && !core.cannot_have_lost(receipt)
    }));
    if !lost.is_empty() {
        // The others may be from before the cluster had a key, and say nothing of the alarm.
        query.seen = Seen::new(query.seen.recovery, lost);
        return refuse_as_rolled_back(query, group, env);
    }
    env.counters.refusals += 1;
    let reason = format!("group {group} has never given the receipt that the request presents");
    env.answer(query, Answer::failed(FailureKind::Invalid, reason));
}

/// Refuses a request whose receipt a confirmed leader of `group` lacks.
pub fn refuse_as_rolled_back(query: Query, group: GroupId, env: &mut Env) {
    let outcome = report_rollback(query.asker.sender(env.me), &query.seen, group, env);
    env.answer(query, Answer::Done { outcome, found: None });
}

/// Raises an alarm for a client's receipt that `group` lacks, and returns the refusal. It is the lesser one unless the tag shows
/// that the receipt was given. A query without a sender is another group's question, and that group judges its caller itself.
pub fn report_rollback(
    sender: Option<(MachineId, PartyId)>,
    seen: &Seen,
    group: GroupId,
    env: &mut Env,
) -> Outcome {
    env.counters.refusals += 1;
    match sender.map(|sender| env.identity.receipt_tags.believes(sender, seen, group, &env.net.cx.roster)) {
        Some(true) => env.identity.alarms.raise_rollback(group, env.now),
        Some(false) => env.identity.alarms.raise_unproven_rollback(group, env.now),
        None => {}
    }
    let reason =
        format!("group {group} has been rolled back: it lacks changes that it had confirmed to this client");
    Outcome::failed(FailureKind::RolledBack, reason)
}

/// Has the electors asked about the unknown recovery that a request names. Returns false once they have denied it, or it is reported.
pub fn awaits_electors(query: &Query, core: &Core, env: &mut Env) -> bool {
    let alarms = &mut env.identity.alarms;
    if alarms.has_denied_recovery_since(query.arrived) {
        return false;
    }
    alarms.raise_missed_recovery(core.state.group(), query.seen.recovery.into(), env.net.cx.now);
    !alarms.reports_missed_recovery()
}

/// Refuses a request that names an unknown recovery, in a way that makes its client ask other machines.
pub fn refuse_for_missed_recovery(query: Query, core: &Core, env: &mut Network) {
    let (group, recovery) = (core.state.group(), query.seen.recovery);
    env.counters.refusals += 1;
    let reason = format!("group {group} has not heard of recovery {recovery}, which may have given it up");
    let failure = Failure { may_be_cut_off: true, ..Failure::new(FailureKind::Unavailable, reason) };
    env.answer(query, Answer::Done { outcome: Outcome::Failed(failure), found: None });
}
