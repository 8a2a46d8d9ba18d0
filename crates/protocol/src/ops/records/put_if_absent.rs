//! Puts that give way to any record that their key has. A backup is restored with these.
//!
//! A replica applies its log without reading its disk, so it cannot tell whether a key has a record. The leader can: it
//! has applied all of the log but its own proposals. If none of those may store the key, what the leaf says of the key
//! still holds at the end of the log, or the key has been removed meanwhile. The command that is proposed there carries
//! that finding, and Raft commits it behind exactly those entries or not at all.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::Point;
use rightlink_wire::{FailureKind, Op, Write};

use super::logged;
use crate::env::Env;
use crate::message::query::{Answer, Ask, Query};
use crate::ops::{Proposals, WriteEffect};
use crate::state::GroupState;

/// How long one waits for its leaf to be read, or for an earlier write of its key to be applied.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// The leader's half: the queries for which it has yet to propose a command.
#[derive(Default)]
pub struct PutsIfAbsent {
    waiting: Vec<Query>,
    bytes: usize,
}

impl PutsIfAbsent {
    pub fn push(&mut self, query: Query, env: &mut Env) {
        if self.bytes > env.limits.queue_bytes || env.now - query.arrived >= LONGEST_WAIT {
            let reason = "the group's leader could not tell in time whether the key has a record";
            return env.answer(query, Answer::failed(FailureKind::Busy, reason));
        }
        let (key, value) = parts(&query);
        self.bytes += size_of::<Query>() + key.len() + value.len();
        self.waiting.push(query);
    }

    /// Proposes what can be decided, and returns the queries whose keys have left the group. The leader must have applied
    /// an entry of its own term.
    pub fn poll(&mut self, state: &mut GroupState, proposals: &mut Proposals, env: &mut Env) -> Vec<Query> {
        let mut elsewhere = Vec::new();
        if self.waiting.is_empty() {
            return elsewhere;
        }
        let (format, nodes) = (state.ledger.format(), &mut state.nodes);
        let mut may_be_stored = self.keys_in_doubt(proposals);
        for query in std::mem::take(self).waiting {
            if env.is_too_late_for(&query) {
                env.answer(query, Answer::lapsed());
                continue;
            }
            let key = parts(&query).0;
            let is_present = match nodes.fetch(Point::At(key), &mut env.storage.pages, &mut env.storage.cache)
            {
                Some((leaf, records)) if !leaf.leaving => {
                    records.map(|records| records.get(key).is_some()).ok()
                }
                _ => {
                    elsewhere.push(query);
                    continue;
                }
            };
            let is_in_doubt = may_be_stored.insert(key.clone(), true) == Some(true);
            match is_present {
                Some(is_present) if is_present || !is_in_doubt => proposals.push_for(query, |query| {
                    let (key, value) = parts(query);
                    let effect =
                        if is_present { WriteEffect::Keep { key } } else { WriteEffect::Put { key, value } };
                    logged::command(query, effect, format)
                }),
                _ => self.push(query, env),
            }
        }
        elsewhere
    }

    /// Says for each waiting key whether a command that is not applied yet may give it a record.
    fn keys_in_doubt(&self, proposals: &Proposals) -> BTreeMap<Bytes, bool> {
        let mut keys: BTreeMap<_, _> =
            self.waiting.iter().map(|query| (parts(query).0.clone(), false)).collect();
        for query in proposals.pending() {
            match &query.ask {
                Ask::Op(Op::Write { write, .. }) if write.value().is_some() => {
                    keys.get_mut(write.key()).into_iter().for_each(|is_in_doubt| *is_in_doubt = true)
                }
                // A recovery replaces whole leaves.
                Ask::Recover(..) => keys.values_mut().for_each(|is_in_doubt| *is_in_doubt = true),
                _ => {}
            }
        }
        keys
    }

    /// Returns the queries that it has yet to decide.
    pub fn waiting(&self) -> &[Query] {
        &self.waiting
    }

    pub fn abandon(self) -> Vec<Query> {
        self.waiting
    }
}

fn parts(query: &Query) -> (&Bytes, &Bytes) {
    match &query.ask {
        Ask::Op(Op::Write { write: Write::PutIfAbsent { key, value }, .. }) => (key, value),
        _ => unreachable!("only these wait here"),
    }
}
