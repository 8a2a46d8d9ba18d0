//! Writes that are made only if their key's record meets a condition.
//!
//! A replica applies its log without reading its disk, so it cannot tell what record a key has. The leader can: it has applied
//! all of the log but its own proposals. What it finds in that state is still so at the end of the log, unless a proposal
//! may change the finding, and then the write waits for that to be applied. The command carries the finding, and
//! Raft commits it behind exactly those entries or not at all.

use std::time::Duration;

use rightlink_tree::{Fences, Point};
use rightlink_wire::{Condition, FailureKind, Outcome, Write};

use super::unapplied::Unapplied;
use super::{fill, logged};
use crate::Moment;
use crate::base::planted::planted;
use crate::env::Env;
use crate::message::query::{Answer, Query, Question};
use crate::ops::{Proposals, WriteEffect};
use crate::state::GroupState;

/// How long one waits for its leaf to be read, or for an earlier write of its key to be applied.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// The leader's half: the queries for which it has yet to propose a command.
#[derive(Default)]
pub struct ConditionalWrites {
    waiting: Vec<Query>,
    bytes: usize,
    unapplied: Unapplied,
}

impl ConditionalWrites {
    pub fn push(&mut self, query: Query, env: &mut Env) {
        if self.bytes > env.limits.queue_bytes || env.now - query.arrived >= LONGEST_WAIT {
            let reason = "the group's leader could not tell in time what record the key has";
            return env.answer(query, Answer::failed(FailureKind::Busy, reason));
        }
        self.bytes += size_of::<Question>() + write_of(&query).key().len() + query.ask.value_bytes();
        self.waiting.push(query);
    }

    /// Proposes what can be decided, and returns the queries whose keys have left the group. The leader must have applied
    /// an entry of its own term. It `is_behind` while it has yet to apply some that it has committed.
    pub fn poll(
        &mut self,
        is_behind: bool,
        state: &mut GroupState,
        proposals: &mut Proposals,
        env: &mut Env,
    ) -> Vec<Query> {
        let mut elsewhere = Vec::new();
        self.unapplied.forget_applied(proposals);
        if self.waiting.is_empty() {
            return elsewhere;
        }
        let (format, nodes) = (state.ledger.format(), &mut state.nodes);
        let (roster, now) = (env.roster.clone(), env.time_of_day);
        let retention = roster.settings.retention.as_ref();
        self.unapplied.catch_up(proposals);
        self.bytes = 0;
        for query in std::mem::take(&mut self.waiting) {
            if env.is_too_late_for(&query) {
                env.answer(query, Answer::lapsed());
                continue;
            }
            let write = write_of(&query);
            let (key, condition) = (write.key(), write.condition().expect("only these wait here"));
            let holds = match nodes.fetch_part(
                Point::At(key),
                0,
                None,
                &mut env.storage.pages,
                &mut env.storage.cache,
            ) {
                Some((leaf, Err(_))) if !leaf.leaving && planted!(ColdLeafIsEmpty) => {
                    Some(condition.holds(None, None))
                }
                Some((leaf, records)) if !leaf.leaving => {
                    let value = write.value().map(|value| &value[..]);
                    records.ok().map(|(fences, records)| match write {
                        Write::Fill(fill) => fill::is_acceptable(fill, fences, records, retention, now),
                        _ => condition.holds(records.get(key), value),
                    })
                }
                _ => {
                    elsewhere.push(query);
                    continue;
                }
            };
            match holds {
                Some(true) if may_break(write, &self.unapplied) && !planted!(ConditionIgnoresProposals) => {
                    env.moments |= Moment::ConditionAwaitedWrite;
                    self.push(query, env);
                }
                // A follower may already have shown the client a later record.
                Some(false) if is_behind => self.push(query, env),
                // The author of that proposal may have given up before this write began.
                Some(false) if may_mend(write, &self.unapplied) => self.push(query, env),
                Some(holds) => {
                    proposals.push_for(query, |query| {
                        let write = write_of(query);
                        let effect = if holds {
                            WriteEffect::of(write)
                        } else {
                            WriteEffect::Keep { key: write.key() }
                        };
                        logged::command(query, effect, format)
                    });
                    self.unapplied.catch_up(proposals);
                }
                None => self.push(query, env),
            }
        }
        elsewhere
    }

    /// Returns the queries that it has yet to decide.
    pub fn waiting(&self) -> &[Query] {
        &self.waiting
    }

    pub fn abandon(self) -> Vec<Query> {
        self.waiting
    }
}

/// Returns what the author of a write is told if it has changed nothing.
#[cold]
pub fn answer_to_unmet(query: &Query) -> Outcome {
    if write_of(query).condition() != Some(Condition::AddsOnly) {
        return Outcome::Kept;
    }
    Outcome::failed(
        FailureKind::Denied,
        "the key has another value, which an add-only role may not overwrite",
    )
}

fn write_of(query: &Query) -> &Write {
    query.ask.write().expect("only writes come here")
}

/// Whether the condition of this write, which holds now, may fail at the end of the log.
fn may_break(write: &Write, unapplied: &Unapplied) -> bool {
    let keys = keys_of(write);
    unapplied.may_put(&keys)
        || (matches!(write.condition(), Some(Condition::Revision(_))) && unapplied.may_remove(&keys))
}

/// Whether the condition of this write, which fails now, may hold at the end of the log. No revision ever comes back.
fn may_mend(write: &Write, unapplied: &Unapplied) -> bool {
    let keys = keys_of(write);
    match write.condition() {
        Some(Condition::Revision(_)) => false,
        Some(Condition::AddsOnly) => unapplied.may_remove(&keys) || unapplied.may_put(&keys),
        _ => unapplied.may_remove(&keys),
    }
}

fn keys_of(write: &Write) -> Fences {
    write.declaration().keys.span().unwrap_or_else(Fences::all)
}
