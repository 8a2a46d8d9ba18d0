//! Writes that are made only if their key's record meets a condition.
//!
//! A replica applies its log without reading its disk, so it cannot tell what record a key has. The leader can: it has applied
//! all of the log but its own proposals. What it finds in that state is still so at the end of the log, unless a proposal
//! may change the finding, and then the write waits for that to be applied. The command carries the finding, and
//! Raft commits it behind exactly those entries or not at all.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{Fences, Key, Point, RangeSet};
use rightlink_wire::{Condition, FailureKind, Op, Outcome, Write};

use super::expire::Expiry;
use super::{fill, logged};
use crate::Moment;
use crate::base::planted::planted;
use crate::env::Env;
use crate::message::query::{Answer, Ask, Query, Question};
use crate::ops::{Command, Proposals, WriteEffect};
use crate::state::GroupState;

/// How long one waits for its leaf to be read, or for an earlier write of its key to be applied.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// The leader's half: the queries for which it has yet to propose a command.
#[derive(Default)]
pub struct ConditionalWrites {
    waiting: Vec<Query>,
    bytes: usize,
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
        if self.waiting.is_empty() {
            return elsewhere;
        }
        let (format, nodes) = (state.ledger.format(), &mut state.nodes);
        let (roster, now) = (env.roster.clone(), env.time_of_day);
        let retention = roster.settings.retention.as_ref();
        let mut unapplied = Unapplied::among(&self.waiting, proposals);
        for query in std::mem::take(self).waiting {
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
                Some(true) if unapplied.may_break(write) && !planted!(ConditionIgnoresProposals) => {
                    env.moments |= Moment::ConditionAwaitedWrite;
                    self.push(query, env);
                }
                // A follower may already have shown the client a later record.
                Some(false) if is_behind => self.push(query, env),
                // The author of that proposal may have given up before this write began.
                Some(false) if unapplied.may_mend(write) => self.push(query, env),
                Some(holds) => proposals.push_for(query, |query| {
                    let write = write_of(query);
                    let effect =
                        if holds { WriteEffect::of(write) } else { WriteEffect::Keep { key: write.key() } };
                    unapplied.note_effect(&effect);
                    logged::command(query, effect, format)
                }),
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
    let Ask::Op(Op::Write { write, .. }) = &query.ask else { unreachable!("only writes come here") };
    write
}

/// What the commands that are not applied yet may do to some keys.
struct Unapplied {
    keys: BTreeMap<Bytes, Threats>,
    /// The keys that may be given a record. They are noted only if a fill waits.
    taken: Option<RangeSet>,
    /// The same for the keys that may lose their records.
    freed: Option<RangeSet>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Threat {
    Removal,
    Put,
}

/// What may happen to a key or a range.
#[derive(Clone, Copy, Default)]
struct Threats {
    has_put: bool,
    has_removal: bool,
}

impl Threats {
    fn add(&mut self, threat: Threat) {
        self.has_put |= threat == Threat::Put;
        self.has_removal |= threat == Threat::Removal;
    }
}

impl Unapplied {
    /// Looks through the proposals for the keys of these writes.
    fn among(writes: &[Query], proposals: &Proposals) -> Unapplied {
        let has_fill = writes.iter().any(|query| matches!(write_of(query), Write::Fill(_)));
        let mut unapplied = Unapplied {
            keys: writes.iter().map(|query| (write_of(query).key().clone(), Threats::default())).collect(),
            taken: has_fill.then(RangeSet::default),
            freed: has_fill.then(RangeSet::default),
        };
        for command in proposals.pending_commands() {
            match command {
                Command::Logged(write) => unapplied.note_effect(&write.effect),
                Command::Expire(Expiry::Range(keys)) => unapplied.note_range(&keys, Threat::Removal),
                Command::Expire(Expiry::Keys(keys)) => {
                    keys.iter().for_each(|key| unapplied.note(key, Threat::Removal))
                }
                Command::Revert(reversion) => unapplied.note_range(&reversion.keys, Threat::Put),
                _ => {}
            }
        }
        unapplied
    }

    fn note_effect(&mut self, effect: &WriteEffect<'_>) {
        match effect {
            WriteEffect::Put { key, .. } => self.note(key, Threat::Put),
            WriteEffect::Delete { key } => self.note(key, Threat::Removal),
            WriteEffect::Keep { .. } => {}
            WriteEffect::Fill { range, .. } => self.note_range(range, Threat::Put),
            WriteEffect::Clear(keys) => self.note_range(keys, Threat::Removal),
            WriteEffect::ClearInPlace(step) => self.note_range(&step.fences, Threat::Removal),
        }
    }

    fn note(&mut self, key: &[u8], threat: Threat) {
        self.keys.get_mut(key).into_iter().for_each(|known| known.add(threat));
        if let Some(ranges) = self.ranges_under(threat) {
            ranges.insert(&Fences::new(key, Some(&Key::after(key))));
        }
    }

    fn note_range(&mut self, keys: &Fences, threat: Threat) {
        let within =
            self.keys.range_mut(Bytes::from(keys.low.clone())..).take_while(|(key, _)| keys.contains(key));
        within.for_each(|(_, known)| known.add(threat));
        if let Some(ranges) = self.ranges_under(threat) {
            ranges.insert(keys);
        }
    }

    /// Whether the condition of this write, which holds now, may fail at the end of the log.
    fn may_break(&self, write: &Write) -> bool {
        let threats = self.threats_to(write);
        threats.has_put || (threats.has_removal && matches!(write.condition(), Some(Condition::Revision(_))))
    }

    /// Whether the condition of this write, which fails now, may hold at the end of the log. No revision ever comes back.
    fn may_mend(&self, write: &Write) -> bool {
        let threats = self.threats_to(write);
        match write.condition() {
            Some(Condition::Revision(_)) => false,
            Some(Condition::AddsOnly) => threats.has_removal || threats.has_put,
            _ => threats.has_removal,
        }
    }

    fn threats_to(&self, write: &Write) -> Threats {
        let Write::Fill(fill) = write else { return self.keys[write.key()] };
        let meets = |ranges: &Option<RangeSet>| {
            ranges.as_ref().is_some_and(|ranges| ranges.overlapping(&fill.range()).next().is_some())
        };
        Threats { has_put: meets(&self.taken), has_removal: meets(&self.freed) }
    }

    fn ranges_under(&mut self, threat: Threat) -> &mut Option<RangeSet> {
        if threat == Threat::Put { &mut self.taken } else { &mut self.freed }
    }
}
