//! Retention: each leader removes its own group's records once the times in their keys are too old.
//! [`Retention`] says which records those are, and when the clocks can be believed.
//!
//! A depot's expired keys are one range, so a pass takes a few steps for each depot, however many leaves
//! there are. Leaves that lie wholly in that range are dropped unread. Only those that straddle one of its
//! ends are read, and lose their expired records one by one.
//!
//! Both go through the log, which names keys and no times. So replicas need no clock, and one that was away
//! learns of an expiry as it does of any other delete.
//!
//! A record that a reader with a [hold](super::holds) has yet to see stays, and so does a leaf that could only go unread with it.

use std::cell::OnceCell;
use std::time::Duration;

use rightlink_tree::{Fences, Key, Level, Point, RangeSet, Record, Revision};
use rightlink_wire::is_index_key;
use serde::{Deserialize, Serialize};

use super::holds::Keeper;
use super::unapplied::only;
use super::{clear, write};
use crate::base::planted::planted;
use crate::env::Env;
use crate::ops::tree::split::Split;
use crate::ops::{Applied, Command, Proposals, Target};
use crate::persist::Unread;
use crate::state::{Cause, GroupState, Leaf, Node, Pins};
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
    let applied = expiry.apply(at, state);
    if state.ledger.format() >= Format::V9 && !matches!(applied, Applied::Nothing) && !reach.is_empty() {
        state.ledger.next_revision();
        reach.iter().for_each(|keys| state.ledger.note_removal(Cause::Expiry, keys));
    }
    applied
}

impl Expiry {
    /// Returns its keys, with all the older ones of their depots. So a group needs only one note for each depot.
    fn reach(&self) -> Vec<Fences> {
        match self {
            Expiry::Range(keys) => vec![Retention::with_older(keys)],
            Expiry::Keys(keys) => {
                // The parcel index removes its entries by this command too.
                let records = keys.iter().rev().filter(|key| !is_index_key(key));
                let each = records.map(|key| Retention::with_older(&only(key)));
                let mut ranges = Vec::from_iter(each);
                ranges.dedup_by(|earlier, later| later.encloses(earlier));
                ranges
            }
        }
    }

    pub fn apply(self, at: Index, GroupState { nodes, ledger, .. }: &mut GroupState) -> Applied {
        let revision = (ledger.format() >= Format::V10).then(|| ledger.last_revision().next());
        let (pins, note) =
            (&ledger.ext.pins, |leaf: &mut Node| revision.into_iter().for_each(|it| leaf.note_expiry(it)));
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
                clear::empty_keeping_past(&fences, Revision::NONE, at, nodes, pins, note);
            }
            Expiry::Keys(keys) => {
                nodes.note(Moment::KeysExpired);
                for key in &keys {
                    nodes.edit(Level::LEAF, Point::At(key), at, |leaf| {
                        // No snapshot has the parcel index.
                        let pins = if is_index_key(key) { Pins::NONE } else { pins };
                        write::change_leaf(Record::new(key, None), Revision::NONE, leaf, pins);
                        if !is_index_key(key) {
                            note(leaf);
                        }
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
        state: &mut GroupState,
        proposals: &mut Proposals,
        env: &mut Env,
    ) {
        let period = (retention.span / PASSES_A_RETENTION).clamp(SHORTEST_PERIOD, LONGEST_PERIOD);
        // The retention may have been shortened since the next pass was planned.
        self.next_pass_at = self.next_pass_at.min(env.now + period);
        if self.cursor.is_none() && env.now >= self.next_pass_at {
            (self.cursor, self.next_pass_at) = (Some(Key::first()), env.now + period);
        }
        let pass = Pass { retention, horizon, keeper: Keeper::of(state, env), written: OnceCell::new() };
        let mut budget = LEAVES_A_TICK;
        while let Some(cursor) = self.cursor.take_if(|_| budget > 0 && self.to_trim.len() < TRIMS_AT_ONCE) {
            self.cursor = self.step(&cursor, &pass, &mut budget, state, proposals);
        }
        let overdue = horizon.earlier_by(period * PERIODS_OF_GRACE);
        let (nodes, notes) = (&mut state.nodes, &state.ledger.ext.removals);
        self.to_trim.retain(|low| {
            match nodes.fetch(Point::At(low), &mut env.storage.pages, &mut env.storage.cache) {
                Some((leaf, Ok(records))) => {
                    let expired = |horizon| {
                        let old =
                            records.iter().filter(move |record| retention.has_expired(record.key, horizon));
                        old.filter(|record| pass.keeper.lets_go(&only(record.key), record.revision, notes))
                    };
                    if expired(overdue).next().is_some() {
                        match leaf.is_segment() {
                            // The next pass can then drop whole leaves.
                            true => proposals.push(&Command::Split(Split::of_segment(leaf, records, env))),
                            false => pass.expire_records(expired(horizon), proposals),
                        }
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
        pass: &Pass,
        budget: &mut usize,
        state: &GroupState,
        proposals: &mut Proposals,
    ) -> Option<Key> {
        *budget -= 1;
        let mut leaves = state.nodes.overlapping(Level::LEAF, &Fences::new(cursor, None));
        let first = leaves.next()?;
        let range = pass.retention.expired_range_from(&first.fences().low, pass.horizon)?;
        if !range.overlaps(first.fences()) {
            return Some(range.low);
        }
        let is_expired = |leaf: &Node| range.encloses(leaf.fences()) && can_go_unread(leaf);
        let mut run = first.fences().clone();
        if !is_expired(first) {
            self.to_trim.push(run.low);
            return run.high.key().cloned();
        }
        let may_go = |leaf: &Node| {
            pass.keeper.lets_go(leaf.fences(), leaf.ext.revisions.newest, &state.ledger.ext.removals)
        };
        if !may_go(first) {
            return run.high.key().cloned();
        }
        let newest_in = |leaf: &Node| may_hold_records(leaf).then_some(leaf.ext.revisions.newest);
        let mut newest = newest_in(first);
        while let Some(next) =
            leaves.next().filter(|leaf| is_expired(leaf) && may_go(leaf) && run.high.is(&leaf.fences().low))
            && *budget > 0
        {
            *budget -= 1;
            newest = newest.max(newest_in(next));
            run.high = next.fences().high.clone();
        }
        let resume_at = run.high.key().cloned();
        if let Some(newest) = newest.filter(|_| !pass.is_being_written(&run, proposals)) {
            pass.keeper.forget(run.clone(), newest, proposals);
            proposals.push(&Command::Expire(Expiry::Range(run)));
        }
        resume_at
    }
}

fn may_hold_records(leaf: &Node) -> bool {
    leaf.leaf().and_then(Leaf::image).is_none_or(|records| !records.is_empty())
}

/// What one tick of a pass goes by.
struct Pass<'a> {
    retention: &'a Retention,
    horizon: TimeOfDay,
    keeper: Keeper,
    /// The expired keys that commands in the log are yet to write.
    written: OnceCell<RangeSet>,
}

impl Pass<'_> {
    /// Such a write would go with the record that was judged, and no note would have its revision.
    fn is_being_written(&self, keys: &Fences, proposals: &Proposals) -> bool {
        let written = self.written.get_or_init(|| {
            let mut written = RangeSet::default();
            for command in proposals.pending_commands().filter(|_| !planted!(ExpiryOvertakesWrite)) {
                let Command::Logged(write) = command else { continue };
                match write.effect.target() {
                    Target::Key(key) if self.retention.has_expired(key, self.horizon) => {
                        written.insert(&only(key))
                    }
                    Target::Key(_) => {}
                    Target::Range(keys) => written.insert(keys),
                }
            }
            written
        });
        written.overlapping(keys).next().is_some()
    }

    /// Proposes the expiry of these records of one leaf, which ascend.
    fn expire_records<'a>(&self, records: impl Iterator<Item = Record<'a>>, proposals: &mut Proposals) {
        let records =
            Vec::from_iter(records.filter(|record| !self.is_being_written(&only(record.key), proposals)));
        let Some(newest) = records.iter().map(|record| record.revision).max() else { return };
        let keys = Vec::from_iter(records.iter().map(|record| Key::from(record.key)));
        self.keeper.forget(
            Fences::new(&keys[0], Some(&Key::after(&keys[keys.len() - 1]))),
            newest,
            proposals,
        );
        proposals.push(&Command::Expire(Expiry::Keys(keys)));
    }
}
