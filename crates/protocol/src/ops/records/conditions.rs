//! Writes that are made only if their keys' records meet conditions.
//!
//! A replica applies its log without reading its disk, so it cannot tell what record a key has. The leader can: it has applied
//! all of the log but its own proposals. What it finds in that state is still so at the end of the log, unless a proposal
//! may change the finding, and then the write waits for that to be applied. The command carries the finding, and
//! Raft commits it behind exactly those entries or not at all.

use std::time::Duration;

use rightlink_tree::{Fences, Level, Point};
use rightlink_wire::{Action, Condition, FailureKind, Fill, Outcome, Step, Write};
use smallvec::SmallVec;

use super::unapplied::{Unapplied, only};
use super::{atomic, fill, logged};
use crate::base::planted::planted;
use crate::env::{Env, Network};
use crate::message::query::{Answer, Query, Question};
use crate::ops::{Proposals, WriteEffect};
use crate::state::{GroupState, Nodes};
use crate::{Index, Moment};

/// How long one waits for its leaf to be read, or for an earlier write of its key to be applied.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// The leader's half: the queries for which it has yet to propose a command.
#[derive(Default)]
pub struct ConditionalWrites {
    waiting: Vec<(Query, Met)>,
    bytes: usize,
    unapplied: Unapplied,
}

/// For each condition of a write that was found to hold, the entry that had last changed its leaf. That leaf is not read again
/// unless it changes, so a write gets on even if the cache cannot hold all its leaves at once.
type Met = SmallVec<[Option<Index>; 4]>;

/// What the conditions of a write come to at the end of the log.
enum Finding {
    AllHold,
    /// That of this step does not hold.
    Fails(u16),
    NotYetKnown,
    /// The group does not serve the key of this step.
    Elsewhere(u16),
}

impl ConditionalWrites {
    pub fn push(&mut self, query: Query, env: &mut Network) {
        self.keep(query, Met::new(), env);
    }

    fn keep(&mut self, query: Query, met: Met, env: &mut Network) {
        if self.bytes > env.limits.queue_bytes || env.now - query.arrived >= LONGEST_WAIT {
            let reason = "the group's leader could not tell in time what record the key has";
            return env.answer(query, Answer::failed(FailureKind::Busy, reason));
        }
        self.bytes += size_of::<Question>() + write_of(&query).key().len() + query.ask.value_bytes();
        self.waiting.push((query, met));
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
        self.unapplied.catch_up(proposals);
        self.bytes = 0;
        for (query, mut met) in std::mem::take(&mut self.waiting) {
            if env.is_too_late_for(&query) {
                env.answer(query, Answer::lapsed());
                continue;
            }
            let write = write_of(&query);
            let unmet = match self.judge(write, &mut met, is_behind, &mut state.nodes, env) {
                Finding::AllHold => None,
                Finding::Fails(step) => Some(step),
                Finding::NotYetKnown => {
                    self.keep(query, met, env);
                    continue;
                }
                Finding::Elsewhere(1..) if state.nodes.serves(Level::LEAF, Point::At(write.key())) => {
                    env.answer(query, Answer::Done { outcome: atomic::divided(), found: None });
                    continue;
                }
                Finding::Elsewhere(_) => {
                    elsewhere.push(query);
                    continue;
                }
            };
            proposals.push_for(query, |query| {
                let write = write_of(query);
                let effect = match (unmet, write) {
                    (None, _) => WriteEffect::of(write),
                    (Some(step), Write::Atomic(_)) => WriteEffect::Unmet { key: write.key(), step },
                    (Some(_), _) => WriteEffect::Keep { key: write.key() },
                };
                logged::command(query, effect, state.ledger.format())
            });
            self.unapplied.catch_up(proposals);
        }
        elsewhere
    }

    fn judge(
        &self,
        write: &Write,
        met: &mut Met,
        is_behind: bool,
        nodes: &mut Nodes,
        env: &mut Env,
    ) -> Finding {
        let fill = if let Write::Fill(fill) = write { Some(fill) } else { None };
        let vacancy = fill.map(|fill| Step {
            key: &fill.first_key()[..],
            action: Action::Check,
            condition: write.condition(),
        });
        let most = if planted!(AtomicJudgesOneStep) { 1 } else { usize::MAX };
        let mut finding = Finding::AllHold;
        for (position, step) in (0..).zip(write.steps().chain(vacancy)).take(most) {
            met.resize(met.len().max(usize::from(position) + 1), None);
            let (Some(condition), point) = (step.condition, Point::At(step.key)) else { continue };
            let met_at = &mut met[usize::from(position)];
            let is_unchanged =
                |at| nodes.serving(Level::LEAF, point).is_some_and(|leaf| leaf.changed_at == at);
            let holds = if fill.is_none() && met_at.is_some_and(is_unchanged) {
                Some(true)
            } else {
                let read = nodes.fetch_part(point, 0, None, &mut env.storage.pages, &mut env.storage.cache);
                let Some((leaf, records)) = read.filter(|(leaf, _)| !leaf.leaving) else {
                    return Finding::Elsewhere(position);
                };
                let retention = env.roster.retention_of(write.key());
                let holds = match (records, fill) {
                    (Err(_), _) => planted!(ColdLeafIsEmpty).then(|| condition.holds(None, None)),
                    (Ok((fences, records)), Some(fill)) => {
                        Some(fill::is_acceptable(fill, fences, records, retention, env.time_of_day))
                    }
                    (Ok((_, records)), None) => Some(condition.holds(records.get(step.key), step.value())),
                };
                *met_at = (holds == Some(true)).then_some(leaf.changed_at);
                holds
            };
            let keys = fill.map_or_else(|| only(step.key), Fill::range);
            match holds {
                Some(true) if self.may_break(condition, &keys) && !planted!(ConditionIgnoresProposals) => {
                    env.moments |= Moment::ConditionAwaitedWrite;
                }
                Some(true) => continue,
                // A follower may already have shown the client a later record.
                Some(false) if is_behind => {}
                // The author of that proposal may have given up before this write began.
                Some(false) if self.may_mend(condition, &keys) => {}
                Some(false) => return Finding::Fails(position),
                None => {}
            }
            finding = Finding::NotYetKnown;
        }
        finding
    }

    /// Whether a condition of these keys, which holds now, may fail at the end of the log.
    fn may_break(&self, condition: Condition, keys: &Fences) -> bool {
        self.unapplied.may_put(keys)
            || (matches!(condition, Condition::Revision(_)) && self.unapplied.may_remove(keys))
    }

    /// Whether a condition of these keys, which fails now, may hold at the end of the log. No revision ever comes back.
    fn may_mend(&self, condition: Condition, keys: &Fences) -> bool {
        match condition {
            Condition::Revision(_) => false,
            Condition::AddsOnly => self.unapplied.may_remove(keys) || self.unapplied.may_put(keys),
            Condition::Absent => self.unapplied.may_remove(keys),
        }
    }

    /// Returns the queries that it has yet to decide.
    pub fn waiting(&self) -> impl Iterator<Item = &Query> {
        self.waiting.iter().map(|(query, _)| query)
    }

    pub fn abandon(self) -> impl Iterator<Item = Query> {
        self.waiting.into_iter().map(|(query, _)| query)
    }
}

/// Returns what the author of a write is told if it has changed nothing, and has ended with this `outcome`.
#[cold]
pub fn answer_to_unmet(query: &Query, outcome: Outcome) -> Outcome {
    let position = if let Outcome::Unmet(step) = outcome { step.into() } else { 0 };
    if write_of(query).steps().nth(position).and_then(|step| step.condition) != Some(Condition::AddsOnly) {
        return outcome;
    }
    Outcome::failed(
        FailureKind::Denied,
        "the key has another value, which an add-only role may not overwrite",
    )
}

fn write_of(query: &Query) -> &Write {
    query.ask.write().expect("only writes come here")
}
