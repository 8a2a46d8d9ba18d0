//! The parcel index: one [entry](entry) for each scan, in the last keys of the same tree.
//!
//! No write waits for it. Each group's leader sends the entries of its own records afterwards ([`Indexer`]), and logs how far it
//! has come ([`Indexed`](crate::state::Indexed)). A handoff carries that along. Entries are only ever put, so they commute and may
//! be repeated, and a lookup reads the record of each. It also asks every group what it has yet to index, and so is complete
//! without waiting. This file has what every replica does.

mod countdown;
pub mod entry;
pub mod hide;
mod indexer;
mod intake;
mod merge;
mod outbox;
mod pace;
mod progress;
mod reading;
mod recent;
mod sorter;
mod spread;
mod sweep;
mod transfer;
mod vacancy;

use rightlink_tree::{Fences, High, Key, Level, Point, Revision, VISITS, Visit};
use rightlink_wire::{Outcome, index_keys, reserved_keys};
use serde::{Deserialize, Serialize};

pub use self::indexer::Indexer;
pub use self::intake::Intake;
pub use self::outbox::ENTRIES_A_QUERY;
pub use self::pace::Reaches;
pub use self::progress::Mark;
pub use self::sweep::IndexSweep;
pub use self::transfer::{
    Handed, build_of, make_way, may_have_records, note_letting_go, records_among, take_over,
};
use super::records::clear;
use super::{Applied, Command, Proposals};
use crate::base::codec;
use crate::base::planted::planted;
use crate::roster::IndexBuild;
use crate::state::entries::Entries;
use crate::state::leaves::redo;
use crate::state::{DebtId, GroupMeta, GroupState, Node, Nodes, SortedPayment};
use crate::{Format, Index};

/// All but the first are for one build, and do nothing in another.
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
    /// The same as `Store`, in less time. This and the next need format 10.
    StorePacked(IndexBuild, Entries),
    PayInPart(IndexBuild, SortedPayment),
    /// The build has no more than so many of the group's records left. It needs format 11.
    CountDown(IndexBuild, u64),
}

impl IndexCommand {
    pub fn apply(self, at: Index, state: &mut GroupState) -> Applied {
        // The payload of a handoff says which build its entries are of, so that must not change meanwhile.
        if matches!(self, IndexCommand::Switch(_)) && transfer::is_giving_from_range(state) {
            return Applied::Nothing;
        }
        let indexed = &mut state.ledger.ext.indexed;
        match self {
            IndexCommand::Switch(build) => switch(build, at, state),
            IndexCommand::Store(build, entries) => {
                return store(
                    build,
                    entries.iter().map(|entry| entry.as_deref().unwrap_or_default()),
                    at,
                    state,
                );
            }
            IndexCommand::StorePacked(build, entries) => return store(build, entries.iter(), at, state),
            IndexCommand::Advance(build, _)
            | IndexCommand::Defer(build, _)
            | IndexCommand::Pay(build, ..)
            | IndexCommand::PayInPart(build, _)
            | IndexCommand::CountDown(build, _)
                if build != indexed.build => {}
            IndexCommand::Advance(_, to) => indexed.since = indexed.since.max(to),
            IndexCommand::Defer(_, to) => {
                if !planted!(IndexForgetsAtElection) {
                    indexed.owe(Fences::all(), indexed.since);
                }
                indexed.since = indexed.since.max(to);
            }
            IndexCommand::Pay(_, debt, end) => {
                indexed.pay(debt, &end);
                state.ledger.ext.sorted_payment.take_if(|payment| payment.debt == debt);
            }
            IndexCommand::PayInPart(_, payment) if planted!(PartPaysWholeDebt) => {
                indexed.pay(payment.debt, &payment.end)
            }
            IndexCommand::PayInPart(_, payment) => state.ledger.ext.sorted_payment = Some(payment),
            IndexCommand::CountDown(_, left) => {
                let logged = &mut state.ledger.ext.records_to_index;
                *logged = Some(logged.map_or(left, |logged| logged.min(left)));
            }
        }
        Applied::Nothing
    }
}

/// Stores those of the entries that are not empty and whose leaves are here. An entry takes no revision, so no feed hears of it.
fn store<'a>(
    build: IndexBuild,
    entries: impl Iterator<Item = &'a [u8]>,
    at: Index,
    state: &mut GroupState,
) -> Applied {
    let (entries, nodes) = (Vec::from_iter(entries), &mut state.nodes);
    let (mut stored, mut rest) = (Vec::with_capacity(entries.len()), &entries[..]);
    let (is_current, may_defer) =
        (build == state.ledger.ext.indexed.build, state.ledger.format() >= Format::V11);
    let mut prefetched = 0;
    while let Some(&first) = rest.first() {
        if stored.len() >= prefetched {
            nodes.prefetch(rest.iter().map(|&entry| (entry, Visit::Write)));
            prefetched = stored.len() + VISITS;
        }
        let leaf =
            (is_current && !first.is_empty()).then(|| nodes.open(Level::LEAF, Point::At(first))).flatten();
        let is_alike =
            |entry| leaf.as_ref().is_some_and(|leaf| is_in_same_leaf(entry, first, leaf.node().fences()));
        let own;
        (own, rest) = rest.split_at(1 + rest[1..].iter().take_while(|entry| is_alike(entry)).count());
        stored.extend(own.iter().map(|_| leaf.is_some()));
        let put_all = |leaf: &mut Node| own.iter().for_each(|entry| redo::put_entry(entry, leaf));
        let Some(leaf) = leaf else { continue };
        if !may_defer {
            leaf.edit(at, put_all);
        } else if leaf.edit_deferring(at, put_all) {
            own.iter().for_each(|entry| nodes.redo_mut().push(at, entry));
        }
    }
    Applied::Done(Outcome::Admin(codec::encode(&stored).into()))
}

fn is_in_same_leaf(entry: &[u8], other: &[u8], leaf: &Fences) -> bool {
    entry >= other && leaf.high.is_above(entry)
}

/// Returns the command that stores those of the entries for which the group `can_take` some. That is asked once for each leaf, with its number of entries.
///
/// A leaf is first cut so that no part gets more than `most_a_leaf`. Otherwise a build would put tens of thousands into it before
/// its split was committed, each between two others.
pub fn storing<'a>(
    build: IndexBuild,
    entries: impl Iterator<Item = &'a [u8]>,
    most_a_leaf: usize,
    GroupState { nodes, ledger, .. }: &mut GroupState,
    proposals: &mut Proposals,
    mut can_take: impl FnMut(Point<'_>, usize, &mut Nodes) -> bool,
) -> IndexCommand {
    let (mut entries, mut taken, mut of_leaf) = (entries.peekable(), Entries::default(), Vec::new());
    while let Some(first) = entries.next() {
        let leaf = nodes.serving(Level::LEAF, Point::At(first));
        let is_alike = |entry: &&[u8]| leaf.is_some_and(|leaf| is_in_same_leaf(entry, first, leaf.fences()));
        of_leaf.clear();
        of_leaf.push(first);
        of_leaf.extend(std::iter::from_fn(|| entries.next_if(is_alike)));
        let may_cut = leaf.is_some_and(|leaf| !leaf.is_segment());
        let is_taken = leaf.is_some() && can_take(Point::At(first), of_leaf.len(), nodes);
        of_leaf.iter().for_each(|entry| taken.push(if is_taken { entry } else { &[] }));
        let parts = if is_taken && may_cut { of_leaf.len().div_ceil(most_a_leaf) } else { 1 };
        for place in (1..parts).map(|part| part * of_leaf.len() / parts) {
            let (before, after) = (of_leaf[place - 1], of_leaf[place]);
            if before < after {
                proposals.push(&Command::Cut(Key::between(before, after)));
            }
        }
    }
    match ledger.format() >= Format::V10 {
        true => IndexCommand::StorePacked(build, taken),
        false => IndexCommand::Store(build, taken.to_keys()),
    }
}

fn switch(build: IndexBuild, at: Index, state: &mut GroupState) {
    let (old, next_revision) = (state.ledger.ext.indexed.build, state.ledger.last_revision().next());
    if build > old {
        if old.is_on() && old.switches != build.switches {
            drop_entries(&Fences::all(), at, state);
        }
        state.ledger.ext.indexed.begin(build, next_revision);
        (state.ledger.ext.sorted_payment, state.ledger.ext.records_to_index) = (None, None);
    }
}

/// Returns the keys that the index takes while it is on, by the group's own format.
pub fn range(ledger: &GroupMeta) -> Fences {
    if ledger.format() >= Format::V10 && !crate::planted!(IndexOffErasesTables) {
        index_keys()
    } else {
        reserved_keys()
    }
}

fn drop_entries(within: &Fences, at: Index, GroupState { nodes, ledger, .. }: &mut GroupState) {
    let Some(keys) = within.intersect(&range(ledger)) else { return };
    for extent in nodes.extents_within(Level::LEAF, &keys).collect::<Vec<_>>() {
        clear::empty(&extent, Revision::NONE, at, nodes);
    }
}

/// Must be called when an operator gives up what damaged leaves held of these keys.
pub fn note_giving_up(keys: &Fences, state: &mut GroupState) {
    let build = state.ledger.ext.indexed.build;
    if build.is_on() && keys.overlaps(&range(&state.ledger)) {
        state.ledger.ext.indexed.has_lost_entries |= state.ledger.format() < Format::V9;
        state.ledger.ext.note_lost_entries(build);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::index::Backlog;
    use crate::ops;
    use crate::ops::records::tail::Tail;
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
