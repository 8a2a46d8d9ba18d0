//! Checking the receipts of other groups, from which this one may have got its keys.
//!
//! A range can leave a group that has been rolled back, and pass through any number of others. Only that group has the
//! history against which its receipts are checked, so a replica asks it. The answer holds for all the keys that the replica
//! had when it asked, and is forgotten when more arrive. A request waits for it, unless that group cannot
//! answer. A dead group must not stop this one (Rule 5), so its receipts are judged by [what came with the keys](Givers).
//! For one that has retired, the roster has the end of its history.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::GroupId;
use rightlink_wire::{FailureKind, Outcome, Receipt, Seen};

use crate::base::identity::history::Prefix;
use crate::base::planted::planted;
use crate::cluster::leader_cache::Target;
use crate::env::Network;
use crate::message::query::{Ask, InternalQuery, InternalQueryId};
use crate::replica::Core;
use crate::state::Givers;
use crate::{Time, codec};

/// A question that could not be answered is repeated after this long. Nothing waits for the repeat.
const ASK_AGAIN: Duration = Duration::from_secs(2);
/// How many histories of other groups a replica keeps track of, and how many of them may be one group's.
const MAX_CHECKS: usize = 1024;
const MAX_OF_A_GROUP: usize = 32;

/// What becomes of a request. Of the verdicts on its receipts, the last in this order holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Serve,
    Wait,
    RolledBack(GroupId),
}

/// What other groups have said of their receipts, by group and hash.
#[derive(Default)]
pub struct ForeignReceipts {
    checks: BTreeMap<(GroupId, u64), Check>,
    /// This group's [date](Receipt::date) when they were asked. A client takes an acceptance to hold up to its answer's date.
    date: u32,
}

#[derive(Default)]
struct Check {
    kept_up_to: u64,
    lost_from: Option<u64>,
    question: Option<Question>,
    /// When the last question ended without an answer.
    unanswered_at: Option<Time>,
}

#[derive(Clone, Copy)]
struct Question {
    id: InternalQueryId,
    index: u64,
    /// Keys have arrived since it was asked, for which a yes would not hold.
    is_stale: bool,
}

impl Core {
    /// Judges a request by the receipts that it presents of other groups, and asks those groups if need be.
    #[inline]
    pub(crate) fn judge_foreign_receipts(&mut self, seen: &Seen, env: &mut Network) -> Verdict {
        let (own, mut verdict) = (self.state.group(), Verdict::Serve);
        for receipt in seen.receipts().iter().filter(|receipt| receipt.group != own) {
            let date = self.state.ledger.ext.givers.date();
            let is_later = std::mem::replace(&mut self.foreign_receipts.date, date) != date;
            if (self.state.ledger.handoffs.take_arrivals() || is_later)
                && !planted!(ForeignReceiptIsCheckedOnce)
            {
                self.foreign_receipts.checks.values_mut().for_each(Check::handle_arrival);
            }
            let givers = &self.state.ledger.ext.givers;
            verdict = verdict.max(self.foreign_receipts.judge(receipt, own, givers, env));
        }
        verdict
    }

    /// Answers [`Ask::CheckReceipt`] for a receipt that this confirmed leader has, with the last index that is as good.
    /// Nothing of the present term can have been lost.
    pub(crate) fn vouch_for(&self, receipt: &Receipt) -> Outcome {
        let kept_up_to = if self.leads_term_of(receipt) { u64::MAX } else { receipt.log_index() };
        Outcome::Admin(codec::encode(&kept_up_to).into())
    }

    /// Whether another group asks about a receipt that cannot be one for lost entries. The asker takes a refusal to hold for
    /// the rest of that term, and would turn away those who have true receipts of it.
    pub(crate) fn is_asked_about_invented_receipt(&self, ask: &Ask) -> bool {
        matches!(ask, Ask::CheckReceipt(receipt) if self.cannot_have_lost(receipt))
    }

    /// Whether the receipt was never given, if this leader's log lacks it: it is of the present term, or from before its own.
    pub(super) fn cannot_have_lost(&self, receipt: &Receipt) -> bool {
        self.leads_term_of(receipt) || self.consensus.history().is_before_its_term(self.prefix_of(receipt))
    }

    fn leads_term_of(&self, receipt: &Receipt) -> bool {
        self.is_current()
            && self.consensus.applied_prefix().signature() == self.prefix_of(receipt).signature()
    }
}

impl ForeignReceipts {
    fn judge(&mut self, receipt: &Receipt, own: GroupId, givers: &Givers, env: &mut Network) -> Verdict {
        if !env.roster.groups.contains_key(&receipt.group) {
            let is_lost = env.roster.has_retired_without(receipt.group, Prefix::of(receipt))
                && !planted!(RetiredGroupIsNotChecked);
            return if is_lost { Verdict::RolledBack(receipt.group) } else { Verdict::Serve };
        }
        let mut is_silent = false;
        if let Some(check) = self.check_of(receipt) {
            if receipt.log_index() <= check.kept_up_to {
                return Verdict::Serve;
            }
            if check.lost_from.is_some_and(|lost| receipt.log_index() >= lost) {
                return Verdict::RolledBack(receipt.group);
            }
            if check.question.is_none() && check.unanswered_at.is_none_or(|at| env.now - at >= ASK_AGAIN) {
                let id = InternalQueryId(env.rng.u64(..));
                env.errands.push(InternalQuery { group: own, id, ask: Ask::CheckReceipt(*receipt) });
                check.question = Some(Question { id, index: receipt.log_index(), is_stale: false });
            }
            is_silent = check.unanswered_at.is_some_and(|at| env.now - at < 2 * ASK_AGAIN);
        }
        if !is_silent && env.leader_of(receipt.group) != Target::Down {
            Verdict::Wait
        } else if givers.rule_out(receipt) {
            Verdict::RolledBack(receipt.group)
        } else {
            Verdict::Serve
        }
    }

    /// Returns nothing while the places are taken by open questions. A silent group's cannot take them all.
    fn check_of(&mut self, receipt: &Receipt) -> Option<&mut Check> {
        let (group, history) = (receipt.group, (receipt.group, receipt.hash));
        let has_room = |checks: &BTreeMap<_, _>| {
            checks.contains_key(&history)
                || (checks.len() < MAX_CHECKS
                    && checks.range((group, 0)..=(group, u64::MAX)).count() < MAX_OF_A_GROUP)
        };
        if !has_room(&self.checks) {
            let is_full = self.checks.len() >= MAX_CHECKS;
            self.checks.retain(|&(of, _), check| check.question.is_some() || (of != group && !is_full));
        }
        has_room(&self.checks).then(|| self.checks.entry(history).or_default())
    }

    /// Takes the outcome of a search, and returns whether that was for one of its questions.
    pub fn handle_errand(&mut self, now: Time, id: InternalQueryId, outcome: &Outcome) -> bool {
        self.checks.values_mut().any(|check| check.handle_errand(now, id, outcome))
    }
}

impl Check {
    fn handle_arrival(&mut self) {
        self.kept_up_to = 0;
        self.question.iter_mut().for_each(|question| question.is_stale = true);
    }

    fn handle_errand(&mut self, now: Time, id: InternalQueryId, outcome: &Outcome) -> bool {
        let Some(question) = self.question.take_if(|question| question.id == id) else { return false };
        self.unanswered_at = None;
        match outcome {
            Outcome::Admin(_) if question.is_stale => {}
            Outcome::Admin(answer) => self.kept_up_to = codec::decode(answer).unwrap_or(question.index),
            Outcome::Failed(failure) if failure.kind == FailureKind::RolledBack => {
                self.lost_from = Some(question.index)
            }
            _ => self.unanswered_at = Some(now),
        }
        true
    }
}
