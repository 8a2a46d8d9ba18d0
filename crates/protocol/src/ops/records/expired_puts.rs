//! Refusing a put whose key has already expired. It would be acknowledged, and removed a few seconds later.
//!
//! The leader decides before it proposes the put, so the log is the same as ever. It goes by the horizon that expiry
//! itself uses. A retry of a put that is in the log is let through, and gets the first attempt's answer.

use std::collections::BTreeSet;

use rightlink_wire::words::EXPIRED;
use rightlink_wire::{FailureKind, Op, Reason, SessionId, Write, WriteId};

use crate::env::Env;
use crate::message::query::{Answer, Ask, Query};
use crate::state::Sessions;
use crate::{Retention, TimeOfDay};

/// A put whose key has expired by this machine's own clock. No other can have expired by the horizon.
pub struct OldPut<'a> {
    id: &'a WriteId,
    key: &'a [u8],
    pub retention: &'a Retention,
}

impl<'a> OldPut<'a> {
    #[inline]
    pub fn of(query: &'a Query, env: &'a Env) -> Option<OldPut<'a>> {
        let Ask::Op(Op::Write { id: Some(id), write }) = &query.ask else { return None };
        let retention = env.roster.retention_of(write.key())?;
        let horizon = env.time_of_day.earlier_by(retention.span);
        let has_expired = |key: &&[u8]| retention.has_expired(key, horizon);
        let key = match write {
            Write::Atomic(atomic) => {
                atomic.steps().filter(|step| step.value().is_some()).map(|step| step.key).find(has_expired)
            }
            _ => write.value().map(|_| &write.key()[..]).filter(has_expired),
        };
        Some(OldPut { id, key: key?, retention })
    }

    fn name(&self) -> (SessionId, u64) {
        (self.id.session, self.id.number)
    }
}

/// The leader's judge of old puts.
#[derive(Default)]
pub struct ExpiredPuts {
    /// The old puts that the leader has taken on and not applied.
    under_way: BTreeSet<(SessionId, u64)>,
    /// The poll, the roster's edition and the horizon for which those were listed. While the three stay the same, no
    /// expired put is taken on anew, so a flood of them costs one listing for each poll.
    listed_for: Option<(u64, u64, TimeOfDay)>,
}

impl ExpiredPuts {
    /// Returns the refusal of `put`, if its key is before `horizon` and no attempt of it is applied or `under_way`.
    pub fn refusal<'a>(
        &mut self,
        put: &OldPut<'_>,
        horizon: TimeOfDay,
        sessions: &Sessions,
        under_way: impl Iterator<Item = &'a Query>,
        env: &Env,
    ) -> Option<Answer> {
        if !put.retention.has_expired(put.key, horizon) || sessions.may_have_applied(put.id, put.key) {
            return None;
        }
        let occasion = (env.polls, env.roster.edition, horizon);
        if self.listed_for.replace(occasion) != Some(occasion) {
            self.under_way = under_way.filter_map(|query| Some(OldPut::of(query, env)?.name())).collect();
        }
        (!self.under_way.contains(&put.name())).then(|| {
            let span = put.retention.span_text();
            let owner = if put.retention.ext.table.is_some() { "table" } else { "depot" };
            let reason = format!("{EXPIRED}: its time is older than its {owner}'s retention of {span}. Check the clock that dated it");
            Answer::failed(FailureKind::Invalid, Reason::Expired.saying(reason))
        })
    }
}
