//! Checking the receipts of other groups, from which this one may have got its keys.
//!
//! A range can leave a group that has been rolled back, and pass through any number of others. Only that group has the
//! history against which its receipts are checked, so a replica asks it. The answer holds for all the keys that the replica
//! had when it asked, and is forgotten when more arrive. A group that does not answer refuses nobody (Rule 5).
//! For one that has retired, the roster has the end of that history.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::GroupId;
use rightlink_wire::{FailureKind, Outcome, Receipt, Seen};

use crate::base::identity::history::Prefix;
use crate::base::planted::planted;
use crate::env::Env;
use crate::message::query::{Ask, InternalQuery, InternalQueryId};
use crate::replica::Core;
use crate::{Time, codec};

/// How long requests wait for another group's answer.
const PATIENCE: Duration = Duration::from_millis(250);
/// The wait begins again whenever keys arrive, and others' questions can take all the places. So no request waits longer than this.
pub const LONGEST_CHECK: Duration = PATIENCE.saturating_mul(2);
/// A question that has had no answer is repeated after this long, by when its search has ended. Nothing waits for the repeat.
const ASK_AGAIN: Duration = Duration::from_secs(2);
/// How many histories of other groups a replica keeps track of.
const MAX_CHECKS: usize = 256;

/// What becomes of a request. Of the verdicts on its receipts, the last in this order holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Serve,
    Wait,
    RolledBack(GroupId),
}

/// What other groups have said of their receipts, by group and hash.
#[derive(Default)]
pub struct ForeignReceipts(BTreeMap<(GroupId, u64), Check>);

#[derive(Default)]
struct Check {
    kept_up_to: u64,
    lost_from: Option<u64>,
    question: Option<Question>,
}

#[derive(Clone, Copy)]
struct Question {
    id: InternalQueryId,
    index: u64,
    asked_at: Time,
    awaited_until: Time,
}

impl Core {
    /// Judges a request by the receipts that it presents of other groups, and asks those groups if need be.
    #[inline]
    pub(crate) fn judge_foreign_receipts(&mut self, seen: &Seen, env: &mut Env) -> Verdict {
        let (own, mut verdict) = (self.state.group(), Verdict::Serve);
        for receipt in seen.receipts().iter().filter(|receipt| receipt.group != own) {
            if self.state.ledger.handoffs.take_arrivals() && !planted!(ForeignReceiptIsCheckedOnce) {
                self.foreign_receipts = ForeignReceipts::default();
            }
            if env.has_receipts() {
                verdict = verdict.max(self.foreign_receipts.judge(receipt, own, env));
            }
        }
        verdict
    }

    /// Answers [`Ask::CheckReceipt`] for a receipt that this confirmed leader has, with the last index that is as good.
    /// Nothing of the present term can have been lost.
    pub(crate) fn vouch_for(&self, receipt: &Receipt) -> Outcome {
        let kept_up_to = if self.leads_term_of(receipt) { u64::MAX } else { receipt.index };
        Outcome::Admin(codec::encode(&kept_up_to).into())
    }

    /// Whether another group asks about a receipt that cannot be one for lost entries. The asker takes a refusal to hold for
    /// the rest of that term, and would turn away those who have true receipts of it.
    pub(crate) fn is_asked_about_invented_receipt(&self, ask: &Ask) -> bool {
        matches!(ask, Ask::CheckReceipt(receipt) if self.cannot_have_lost(receipt))
    }

    /// Whether the receipt was never given, if this leader's log lacks it: it is of the present term, or from before its own.
    pub(super) fn cannot_have_lost(&self, receipt: &Receipt) -> bool {
        self.leads_term_of(receipt) || self.consensus.history().is_before_its_term(Prefix::of(receipt))
    }

    fn leads_term_of(&self, receipt: &Receipt) -> bool {
        self.is_current() && self.consensus.applied_prefix().signature() == Prefix::of(receipt).signature()
    }
}

impl ForeignReceipts {
    fn judge(&mut self, receipt: &Receipt, own: GroupId, env: &mut Env) -> Verdict {
        if !env.roster.groups.contains_key(&receipt.group) {
            let is_lost = env.roster.has_retired_without(receipt.group, Prefix::of(receipt))
                && !planted!(RetiredGroupIsNotChecked);
            return if is_lost { Verdict::RolledBack(receipt.group) } else { Verdict::Serve };
        }
        let Some(check) = self.check_of(receipt, env.now) else { return Verdict::Wait };
        if receipt.index <= check.kept_up_to {
            return Verdict::Serve;
        }
        if check.lost_from.is_some_and(|lost| receipt.index >= lost) {
            return Verdict::RolledBack(receipt.group);
        }
        let awaited_until = check.question.map_or(env.now + PATIENCE, |question| question.awaited_until);
        if !check.is_asking(env.now) {
            let id = InternalQueryId(env.rng.u64(..));
            env.errands.push(InternalQuery { group: own, id, ask: Ask::CheckReceipt(*receipt) });
            check.question = Some(Question { id, index: receipt.index, asked_at: env.now, awaited_until });
        }
        if env.now < awaited_until { Verdict::Wait } else { Verdict::Serve }
    }

    /// Returns nothing while all the places are taken by open questions.
    fn check_of(&mut self, receipt: &Receipt, now: Time) -> Option<&mut Check> {
        let history = (receipt.group, receipt.hash);
        let has_room = |checks: &BTreeMap<_, _>| checks.len() < MAX_CHECKS || checks.contains_key(&history);
        if !has_room(&self.0) {
            self.0.retain(|_, check| check.is_asking(now));
        }
        has_room(&self.0).then(|| self.0.entry(history).or_default())
    }

    /// Takes the outcome of a search, and returns whether that was for one of its questions.
    pub fn handle_errand(&mut self, id: InternalQueryId, outcome: &Outcome) -> bool {
        self.0.values_mut().any(|check| check.handle_errand(id, outcome))
    }
}

impl Check {
    fn is_asking(&self, now: Time) -> bool {
        self.question.is_some_and(|question| now - question.asked_at < ASK_AGAIN)
    }

    fn handle_errand(&mut self, id: InternalQueryId, outcome: &Outcome) -> bool {
        let Some(question) = self.question.take_if(|question| question.id == id) else { return false };
        match outcome {
            Outcome::Admin(answer) => self.kept_up_to = codec::decode(answer).unwrap_or(question.index),
            Outcome::Failed(failure) if failure.kind == FailureKind::RolledBack => {
                self.lost_from = Some(question.index)
            }
            _ => self.question = Some(Question { awaited_until: Time::ZERO, ..question }),
        }
        true
    }
}
