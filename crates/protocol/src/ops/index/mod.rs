//! The parcel index: one [entry](entry) for each scan, in the last keys of the same tree.
//!
//! No write waits for it. Each group's leader sends the entries of its own records afterwards ([`Indexer`]), and logs how far it
//! has come ([`Indexed`](crate::state::Indexed)). A handoff carries that along. Entries are only ever put, so they commute and may
//! be repeated, and a lookup reads the record of each. It also asks every group what it has yet to index, and so is complete
//! without waiting. This file has what every replica does.

pub mod entry;
pub mod hide;
mod indexer;
mod outbox;
mod sweep;

use rightlink_tree::{Fact, Fences, High, Key, Level, Point, Record, Revision};
use rightlink_wire::Outcome;
use serde::{Deserialize, Serialize};

pub use self::indexer::Indexer;
pub use self::sweep::IndexSweep;
use super::Applied;
use super::records::{clear, write};
use crate::Index;
use crate::base::codec;
use crate::base::planted::planted;
use crate::roster::IndexBuild;
use crate::state::{DebtId, GroupState, Nodes};

/// Needs format 8. All but the first are for one build, and do nothing in another.
#[derive(Debug, Serialize, Deserialize)]
pub enum IndexCommand {
    /// Moves the group on to this build. The entries of an index that has been off since are dropped.
    Switch(IndexBuild),
    /// Some of the entries that a query brought, each in its place.
    Store(IndexBuild, Vec<Option<Key>>),
    /// The group's own changes below this revision have their entries.
    Advance(IndexBuild, Revision),
    /// Its leader no longer has those in memory, so they become a debt.
    Defer(IndexBuild, Revision),
    Pay(IndexBuild, DebtId, High),
}

/// What a handoff says of the index.
#[derive(Debug, Serialize, Deserialize)]
pub struct Handed {
    build: IndexBuild,
    since: Revision,
}

impl IndexCommand {
    pub fn apply(self, at: Index, state: &mut GroupState) -> Applied {
        // The payload of a handoff says which build its entries are of, so that must not change meanwhile.
        if matches!(self, IndexCommand::Switch(_)) && is_giving_entries(state) {
            return Applied::Nothing;
        }
        let indexed = &mut state.ledger.ext.indexed;
        match self {
            IndexCommand::Switch(build) => switch(build, at, state),
            IndexCommand::Store(build, entries) => {
                let is_current = build == indexed.build;
                let stored = entries.iter().map(|entry| {
                    entry.as_ref().is_some_and(|key| is_current && store(key, at, &mut state.nodes))
                });
                return Applied::Done(Outcome::Admin(codec::encode(&stored.collect::<Vec<_>>()).into()));
            }
            IndexCommand::Advance(build, _)
            | IndexCommand::Defer(build, _)
            | IndexCommand::Pay(build, ..)
                if build != indexed.build => {}
            IndexCommand::Advance(_, to) => indexed.since = indexed.since.max(to),
            IndexCommand::Defer(_, to) => {
                if !planted!(IndexForgetsAtElection) {
                    indexed.owe(Fences::all(), indexed.since);
                }
                indexed.since = indexed.since.max(to);
            }
            IndexCommand::Pay(_, debt, end) => indexed.pay(debt, &end),
        }
        Applied::Nothing
    }
}

/// An entry takes no revision, so no feed hears of it.
fn store(entry: &Key, at: Index, nodes: &mut Nodes) -> bool {
    let put = |leaf: &mut _| write::change_leaf(Record::new(entry, Some(&[])), Revision::NONE, leaf);
    nodes.edit(Level::LEAF, Point::At(entry), at, put).is_some()
}

fn is_giving_entries(state: &GroupState) -> bool {
    state.ledger.handoffs.outgoing().iter().any(|outgoing| has_entries(&outgoing.forwarding))
}

/// Whether these are leaves that reach into the index's range.
fn has_entries(run: &Fact) -> bool {
    run.level == Level::LEAF && run.fences.overlaps(&entry::range())
}

fn switch(build: IndexBuild, at: Index, state: &mut GroupState) {
    let (old, next_revision) = (state.ledger.ext.indexed.build, state.ledger.last_revision().next());
    if build > old {
        if old.is_on() && old.switches != build.switches {
            drop_entries(&Fences::all(), at, &mut state.nodes);
        }
        state.ledger.ext.indexed.begin(build, next_revision);
    }
}

fn drop_entries(within: &Fences, at: Index, nodes: &mut Nodes) {
    let Some(keys) = within.intersect(&entry::range()) else { return };
    for extent in nodes.extents_within(Level::LEAF, &keys).collect::<Vec<_>>() {
        clear::empty(&extent, Revision::NONE, at, nodes);
    }
}

/// Must be called when an operator gives up what damaged leaves held of these keys.
pub fn note_giving_up(keys: &Fences, state: &mut GroupState) {
    let indexed = &mut state.ledger.ext.indexed;
    indexed.has_lost_entries |= indexed.build.is_on() && keys.overlaps(&entry::range());
}

/// Must be called just before the group opens a handoff of these keys.
pub fn note_letting_go(keys: &Fences, state: &mut GroupState) {
    let (is_first, indexed) = (state.ledger.handoffs.outgoing().is_empty(), &mut state.ledger.ext.indexed);
    if indexed.build.is_on() {
        let since = indexed.least_owed(keys);
        indexed.leaving_since = if is_first { since } else { since.min(indexed.leaving_since) };
    }
}

impl Handed {
    /// Returns what the group's handoffs must say, unless it has never heard of an index.
    pub fn by(state: &GroupState) -> Option<Handed> {
        let indexed = &state.ledger.ext.indexed;
        (indexed.build.switches > 0).then_some(Handed { build: indexed.build, since: indexed.leaving_since })
    }
}

/// Takes over a run by `settle_in`, together with its debt. Entries stay only in a group that has their build.
pub fn take_over(
    run: &Fact,
    handed: Option<Handed>,
    at: Index,
    state: &mut GroupState,
    settle_in: impl FnOnce(&mut Nodes),
) {
    let Handed { build, since } =
        handed.unwrap_or(Handed { build: IndexBuild::default(), since: Revision::NONE });
    if has_entries(run) {
        switch(build, at, state);
    }
    settle_in(&mut state.nodes);
    let indexed = &mut state.ledger.ext.indexed;
    if has_entries(run) && build.is_on() && build.switches < indexed.build.switches {
        drop_entries(&run.fences, at, &mut state.nodes);
    }
    let since = if build == indexed.build { since } else { Revision::NONE };
    let mut leaves = state.nodes.overlapping(Level::LEAF, &run.fences);
    if run.level == Level::LEAF
        && leaves.any(|leaf| leaf.ext.revisions.newest >= since)
        && !planted!(IndexForgetsOnMove)
    {
        indexed.owe(run.fences.clone(), since);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::index::Backlog;
    use crate::ops::records::tail::Tail;
    use crate::ops::{self, Command};
    use crate::roster::{FIRST_GROUP, Settings};
    use crate::{Format, Limits};

    #[test]
    fn a_group_that_has_given_up_entries_says_so_until_the_next_build() {
        let mut state = GroupState::empty(FIRST_GROUP, &Settings::default());
        state.found(None);
        let mut has_lost_entries_after = |command| {
            ops::apply(command, Index(5), &mut state, &Limits::default());
            let Outcome::Admin(answer) = Indexer::default().backlog(b"P", &Tail::default(), &state) else {
                panic!()
            };
            codec::decode::<Backlog>(&answer).unwrap().has_lost_entries
        };
        let switch =
            |switches| Command::Index(IndexCommand::Switch(IndexBuild { switches, ..Default::default() }));
        let commands = [
            Command::Activate(Format::V8),
            switch(1),
            Command::EmptyLeaving(Fences::new(b"a", Some(b"b"))),
            Command::EmptyLeaving(Fences::new(b"a", None)),
            switch(3),
        ];
        assert_eq!(commands.map(&mut has_lost_entries_after), [false, false, false, true, false]);
    }
}
