//! A change feed that keeps no log, as `journal/change-feed.md` designs it.
//!
//! Two keys lie in one leaf or in two, which split, merge and pass between two groups. Each step but a read is one entry in
//! one group's log. A handoff is taken exactly once, which [`handoff`](crate::handoff) shows. The reader has one request
//! under way for a key at most, so a page that is delayed is the same as one that is applied at once. There are no clocks.

use std::ops::Range;

use rightlink_tree::{LeafRevisions, Revision};
use stateright::{Model, Property};

const KEYS: usize = 2;
const RUNS: [Range<Key>; 3] = [0..1, 1..2, 0..2];

type GroupId = usize;
type Key = usize;

pub const EXACT_COPY: &str = "a page leaves the reader with an exact copy of the keys that it covers";
pub const NEVER_BACKWARD: &str = "the revisions that the reader is given for a key never fall";
pub const NO_REPEATS: &str = "a record comes twice only in a range that is replaced";

pub const RECEIVER_IS_BEHIND: &str = "a leaf is on its way to a group whose counter is below the cursor";
pub const UNSEEN_DELETE_MOVES: &str = "a leaf moves with a delete that the reader has not seen";
pub const CURSOR_CUTS_A_LEAF: &str = "the cursor has two revisions within one leaf";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    CounterStaysBehind,
    BoundsStayBehind,
    ReadsWhileLeaving,
    MergeDropsNewest,
    MergeDropsErased,
    SplitDropsErased,
    DeleteLeavesNoTrace,
    /// A page reports a counter that includes a write which its records do not.
    CounterReadLate,
    /// The reader keeps one revision for all keys.
    OneRevisionForAll,
    /// A page applies the revision of its first key to all of them.
    FirstRevisionForPage,
    /// A new reader asks for what is above zero, which the records of format 7 are not.
    BeginsAboveZero,
}

#[derive(Debug)]
pub struct Feed {
    pub writes: u8,
    pub moves: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    counters: [Revision; 2],
    slots: [Slot; KEYS],
    is_one_leaf: bool,
    /// For each key, the least revision that the reader has yet to see.
    cursor: [Revision; KEYS],
    copy: [Option<Revision>; KEYS],
    writes: u8,
    moves: u8,
    /// Only the properties look at these.
    greatest_given: [Revision; KEYS],
    was_inexact: bool,
    went_backward: bool,
    repeated: bool,
}

/// One key, with what its leaf knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Slot {
    record: Option<Revision>,
    bounds: LeafRevisions,
    group: GroupId,
    /// The giver's counter, while the leaf is on its way to the other group.
    leaving: Option<Revision>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Put(Key),
    Delete(Key),
    Split,
    Merge,
    LetGo(Key),
    TakeOver(Key),
    Read(Range<Key>),
}

impl World {
    /// Returns the keys that share a leaf with `key`.
    fn leaf(&mut self, key: Key) -> &mut [Slot] {
        if self.is_one_leaf { &mut self.slots } else { &mut self.slots[key..=key] }
    }

    fn is_served_together(&self, run: Range<Key>) -> bool {
        let group = self.slots[run.start].group;
        self.slots[run].iter().all(|slot| slot.group == group && slot.leaving.is_none())
    }
}

impl Feed {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn write(&self, world: &mut World, key: Key, is_put: bool) -> Option<()> {
        (world.writes < self.writes && world.slots[key].leaving.is_none()).then_some(())?;
        world.writes += 1;
        let group = world.slots[key].group;
        let revision = world.counters[group].next();
        world.counters[group] = revision;
        world.slots[key].record = is_put.then_some(revision);
        let change = if is_put || self.has(Flaw::DeleteLeavesNoTrace) {
            LeafRevisions::of_put(revision)
        } else {
            LeafRevisions::of_erasure(revision)
        };
        world.leaf(key).iter_mut().for_each(|slot| slot.bounds = slot.bounds.join(change));
        Some(())
    }

    fn split(&self, world: &mut World) -> Option<()> {
        std::mem::take(&mut world.is_one_leaf).then_some(())?;
        if self.has(Flaw::SplitDropsErased) {
            world.slots[1].bounds.erased = Revision::NONE;
        }
        Some(())
    }

    fn merge(&self, world: &mut World) -> Option<()> {
        (!world.is_one_leaf && world.is_served_together(0..KEYS)).then_some(())?;
        let [left, right] = world.slots.map(|slot| slot.bounds);
        let bounds = match self.flaw {
            Some(Flaw::MergeDropsNewest) => LeafRevisions { newest: left.newest, ..left.join(right) },
            Some(Flaw::MergeDropsErased) => LeafRevisions { erased: left.erased, ..left.join(right) },
            _ => left.join(right),
        };
        world.is_one_leaf = true;
        world.slots.iter_mut().for_each(|slot| slot.bounds = bounds);
        Some(())
    }

    fn let_go(&self, world: &mut World, key: Key) -> Option<()> {
        (world.moves < self.moves && world.slots[key].leaving.is_none()).then_some(())?;
        world.moves += 1;
        let counter = world.counters[world.slots[key].group];
        world.leaf(key).iter_mut().for_each(|slot| slot.leaving = Some(counter));
        Some(())
    }

    fn take_over(&self, world: &mut World, key: Key) -> Option<()> {
        let (carried, receiver) = (world.slots[key].leaving?, 1 - world.slots[key].group);
        if !self.has(Flaw::CounterStaysBehind) {
            world.counters[receiver] = world.counters[receiver].max(carried);
        }
        for slot in world.leaf(key) {
            (slot.group, slot.leaving) = (receiver, None);
            if self.has(Flaw::BoundsStayBehind) {
                slot.bounds = LeafRevisions::default();
            }
        }
        Some(())
    }

    fn read(&self, world: &mut World, run: Range<Key>) -> Option<()> {
        let group = world.slots[run.start].group;
        let is_held = world.slots[run.clone()].iter().all(|slot| slot.group == group);
        (world.is_served_together(run.clone()) || (is_held && self.has(Flaw::ReadsWhileLeaving)))
            .then_some(())?;
        for key in run.clone() {
            let since = world.cursor[if self.has(Flaw::FirstRevisionForPage) { run.start } else { key }];
            deliver(world, key, since);
        }
        let counter = world.counters[group];
        let counter = if self.has(Flaw::CounterReadLate) { counter.next() } else { counter };
        world.cursor[if self.has(Flaw::OneRevisionForAll) { 0..KEYS } else { run }].fill(counter.next());
        Some(())
    }
}

/// Gives the reader what a page says of one key, and judges its copy.
fn deliver(world: &mut World, key: Key, since: Revision) {
    let Slot { record, bounds, .. } = world.slots[key];
    if bounds.newest >= since {
        let is_replaced = since > Revision::NONE && bounds.erased >= since;
        if is_replaced {
            world.copy[key] = None;
        }
        if let Some(revision) = record.filter(|&revision| is_replaced || revision >= since) {
            world.repeated |= world.copy[key].replace(revision) == Some(revision);
            world.went_backward |= revision < world.greatest_given[key];
            world.greatest_given[key] = revision;
        }
    }
    world.was_inexact |= world.copy[key] != record;
}

impl Model for Feed {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World { is_one_leaf: true, ..World::default() };
        world.slots[1].record = Some(Revision::NONE);
        if self.has(Flaw::BeginsAboveZero) {
            world.cursor.fill(Revision::NONE.next());
        }
        vec![world]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        for key in 0..KEYS {
            steps.extend([Step::Put(key), Step::Delete(key), Step::LetGo(key), Step::TakeOver(key)]);
        }
        steps.extend([Step::Split, Step::Merge]);
        steps.extend(RUNS.map(Step::Read));
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Put(key) => self.write(&mut world, key, true)?,
            Step::Delete(key) => self.write(&mut world, key, false)?,
            Step::Split => self.split(&mut world)?,
            Step::Merge => self.merge(&mut world)?,
            Step::LetGo(key) => self.let_go(&mut world, key)?,
            Step::TakeOver(key) => self.take_over(&mut world, key)?,
            Step::Read(run) => self.read(&mut world, run)?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Claim = Property<Feed>;
        vec![
            Claim::always(EXACT_COPY, |_, world| !world.was_inexact),
            Claim::always(NEVER_BACKWARD, |_, world| !world.went_backward),
            Claim::always(NO_REPEATS, |_, world| !world.repeated),
            Claim::sometimes(RECEIVER_IS_BEHIND, |_, world| {
                let slot = world.slots[0];
                slot.leaving.is_some() && world.counters[1 - slot.group].next() < world.cursor[0]
            }),
            Claim::sometimes(UNSEEN_DELETE_MOVES, |_, world| {
                world.slots[1].leaving.is_some() && world.slots[1].record.is_none() && world.copy[1].is_some()
            }),
            Claim::sometimes(CURSOR_CUTS_A_LEAF, |_, world| {
                world.is_one_leaf && world.cursor[0] != world.cursor[1]
            }),
        ]
    }
}
