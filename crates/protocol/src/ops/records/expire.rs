//! Retention: each leader removes its own group's records once the times in their keys are too old.
//! [`Retention`] says which records those are, and when the clocks can be believed.
//!
//! A depot's expired keys are one range, so a pass takes a few steps for each depot, however many leaves
//! there are. Leaves that lie wholly in that range are dropped unread. Only those that straddle one of its
//! ends are read, and lose their expired records one by one.
//!
//! Both go through the log, which names keys and no times. So replicas need no clock, and one that was away
//! learns of an expiry as it does of any other delete.

use std::time::Duration;

use rightlink_tree::{Fences, Key, Level, Point, Record, Records, Revision};
use rightlink_wire::INDEX_START;
use serde::{Deserialize, Serialize};

use super::{clear, write};
use crate::env::Env;
use crate::ops::tree::split::Split;
use crate::ops::{Applied, Command, Proposals};
use crate::persist::Unread;
use crate::state::{Cause, GroupState, Leaf, Node, Nodes};
use crate::{Format, Index, Moment, Retention, Time, TimeOfDay};

const PASSES_A_RETENTION: u32 = 32;
const SHORTEST_PERIOD: Duration = Duration::from_millis(200);
const LONGEST_PERIOD: Duration = Duration::from_secs(5);
/// A leaf that is only partly expired is left alone for this many periods. At a busy depot it is wholly
/// expired by then, and is never written again.
const PERIODS_OF_GRACE: u32 = 2;
/// At twenty ticks a second, a group drops up to 80 MB a second, in steps that no client notices.
const LEAVES_A_TICK: usize = 128;
const TRIMS_AT_ONCE: usize = 16;

/// Time only makes a key older, so either is right whenever it is applied.
#[derive(Debug, Serialize, Deserialize)]
pub enum Expiry {
    /// Every dated key in this range has expired.
    Range(Fences),
    Keys(Vec<Key>),
}

/// Applies an expiry, and from format 9 on notes it for backups.
pub fn apply(expiry: Expiry, at: Index, state: &mut GroupState) -> Applied {
    let reach = expiry.reach();
    let applied = expiry.apply(at, &mut state.nodes);
    if state.ledger.format() >= Format::V9 && !matches!(applied, Applied::Nothing) && !reach.is_empty() {
        state.ledger.next_revision();
        reach.iter().for_each(|keys| state.ledger.note_removal(Cause::Expiry, keys));
    }
    applied
}

impl Expiry {
    /// Returns its keys, with all the older ones of their depots. So a group needs only one note for each depot.
    fn reach(&self) -> Vec<Fences> {
        let with_older =
            |keys: Fences| Fences { low: Retention::first_to_expire(&keys.low).min(keys.low), ..keys };
        match self {
            Expiry::Range(keys) => vec![with_older(keys.clone())],
            Expiry::Keys(keys) => {
                // The parcel index removes its entries by this command too.
                let records = keys.iter().rev().filter(|key| &key[..] < INDEX_START);
                let each = records.map(|key| with_older(Fences::new(key, Some(&Key::after(key)))));
                let mut ranges = Vec::from_iter(each);
                ranges.dedup_by(|earlier, later| later.encloses(earlier));
                ranges
            }
        }
    }

    pub fn apply(self, at: Index, nodes: &mut Nodes) -> Applied {
        match self {
            Expiry::Range(fences) => {
                let extent = nodes.extent(Level::LEAF, Point::At(&fences.low));
                // A key without a date may have been written here since the leader looked.
                if !extent.is_some_and(|extent| extent.encloses(&fences))
                    || !nodes.overlapping(Level::LEAF, &fences).all(can_go_unread)
                {
                    return Applied::Nothing;
                }
                nodes.note(Moment::LeavesExpired);
                clear::empty(&fences, Revision::NONE, at, nodes);
            }
            Expiry::Keys(keys) => {
                nodes.note(Moment::KeysExpired);
                for key in &keys {
                    nodes.edit(Level::LEAF, Point::At(key), at, |leaf| {
                        write::change_leaf(Record::new(key, None), Revision::NONE, leaf)
                    });
                }
            }
        }
        Applied::Reshaped(|counters| &mut counters.expiries)
    }
}

fn can_go_unread(leaf: &Node) -> bool {
    !leaf.leaving && leaf.undated.is_none()
}

/// The leader's half.
#[derive(Default)]
pub struct Expirer {
    next_pass_at: Time,
    /// Where the pass that is under way goes on.
    cursor: Option<Key>,
    /// The low keys of the leaves that must be read.
    to_trim: Vec<Key>,
}

impl Expirer {
    /// Goes on with the current pass over the group's leaves, or begins one if it is due. What is dated before
    /// `horizon` has expired.
    pub fn tick(
        &mut self,
        retention: &Retention,
        horizon: TimeOfDay,
        nodes: &mut Nodes,
        proposals: &mut Proposals,
        env: &mut Env,
    ) {
        let period = (retention.span / PASSES_A_RETENTION).clamp(SHORTEST_PERIOD, LONGEST_PERIOD);
        // The retention may have been shortened since the next pass was planned.
        self.next_pass_at = self.next_pass_at.min(env.now + period);
        if self.cursor.is_none() && env.now >= self.next_pass_at {
            (self.cursor, self.next_pass_at) = (Some(Key::first()), env.now + period);
        }
        let mut budget = LEAVES_A_TICK;
        while let Some(cursor) = self.cursor.take_if(|_| budget > 0 && self.to_trim.len() < TRIMS_AT_ONCE) {
            self.cursor = self.step(&cursor, retention, horizon, &mut budget, nodes, proposals);
        }
        let overdue = horizon.earlier_by(period * PERIODS_OF_GRACE);
        self.to_trim.retain(|low| {
            match nodes.fetch(Point::At(low), &mut env.storage.pages, &mut env.storage.cache) {
                Some((leaf, Ok(records))) => {
                    if expired(records, retention, overdue).next().is_some() {
                        let keys = || expired(records, retention, horizon).map(Key::from).collect();
                        // The next pass can then drop whole leaves.
                        proposals.push(&match leaf.is_segment() {
                            true => Command::Split(Split::of_segment(leaf, records, env)),
                            false => Command::Expire(Expiry::Keys(keys())),
                        });
                    }
                    false
                }
                Some((_, Err(Unread::Reading(_)))) => true,
                // The next pass will come by again.
                Some((_, Err(Unread::Damaged(_)))) | None => false,
            }
        });
    }

    /// Deals with the first leaf at or after `cursor`, and returns where to go on.
    fn step(
        &mut self,
        cursor: &Key,
        retention: &Retention,
        horizon: TimeOfDay,
        budget: &mut usize,
        nodes: &Nodes,
        proposals: &mut Proposals,
    ) -> Option<Key> {
        *budget -= 1;
        let mut leaves = nodes.overlapping(Level::LEAF, &Fences::new(cursor, None));
        let first = leaves.next()?;
        let range = retention.expired_range_from(&first.fences().low, horizon)?;
        if !range.overlaps(first.fences()) {
            return Some(range.low);
        }
        let is_expired = |leaf: &Node| range.encloses(leaf.fences()) && can_go_unread(leaf);
        let mut run = first.fences().clone();
        if !is_expired(first) {
            self.to_trim.push(run.low);
            return run.high.key().cloned();
        }
        let mut holds_any = may_hold_records(first);
        while let Some(next) =
            leaves.next().filter(|leaf| is_expired(leaf) && run.high.is(&leaf.fences().low))
            && *budget > 0
        {
            *budget -= 1;
            holds_any |= may_hold_records(next);
            run.high = next.fences().high.clone();
        }
        let resume_at = run.high.key().cloned();
        if holds_any {
            proposals.push(&Command::Expire(Expiry::Range(run)));
        }
        resume_at
    }
}

fn may_hold_records(leaf: &Node) -> bool {
    leaf.leaf().and_then(Leaf::image).is_none_or(|records| !records.is_empty())
}

fn expired<'a>(
    records: &'a Records,
    retention: &Retention,
    horizon: TimeOfDay,
) -> impl Iterator<Item = &'a [u8]> {
    records.iter().map(|record| record.key).filter(move |key| retention.has_expired(key, horizon))
}
