//! What goes with leaves that change hands, by a handoff, by being taken back, or in a salvage.
//!
//! A key in the index's range is an entry if its group has the index on, and a user's record otherwise. So leaves go with the
//! build under which they were let go of. Where two builds disagree the records win, since entries can be made again.

use rightlink_tree::{Fences, Level, Record, Records, Revision};
use rightlink_wire::{index_keys, is_index_key};
use serde::{Deserialize, Serialize};

use super::{drop_entries, entry, range, switch};
use crate::base::planted::planted;
use crate::message::leaves::Run;
use crate::ops::travel::Arrival;
use crate::roster::IndexBuild;
use crate::state::{GroupMeta, GroupState, Indexed, Outgoing, Staged};
use crate::{Format, Index};

/// What a handoff says of the index.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Handed {
    build: IndexBuild,
    since: Revision,
    /// `since` also holds of the scans among [`Indexed::keys_like_text`], as it does from format 10 on. The variant of the
    /// payload's last item says so.
    #[serde(skip)]
    pub covers_every_date: bool,
}

impl Handed {
    /// Returns what this handoff must say, unless its group has never heard of an index.
    pub fn of(handoff: &Outgoing, ledger: &GroupMeta) -> Option<Handed> {
        let build = handoff.ext.index_build.unwrap_or(ledger.ext.indexed.build);
        let covers_every_date = ledger.format() >= Format::V10;
        (build.switches > 0 || build.ext.is_reserved).then_some(Handed {
            build,
            since: ledger.ext.indexed.leaving_since,
            covers_every_date,
        })
    }
}

/// Whether these are leaves that reach into the index's range.
fn reaches_in(run: &Run, ledger: &GroupMeta) -> bool {
    run.level == Level::LEAF && run.fences.overlaps(&range(ledger))
}

pub(super) fn is_giving_from_range(state: &GroupState) -> bool {
    state
        .ledger
        .handoffs
        .outgoing()
        .iter()
        .any(|outgoing| reaches_in(&Run::of(&outgoing.forwarding), &state.ledger))
}

/// Returns the build that governs `keys`, which lie in one of the group's leaves.
pub fn build_of(keys: &Fences, ledger: &GroupMeta) -> IndexBuild {
    let has_keys =
        |open: &&Outgoing| open.forwarding.level == Level::LEAF && open.forwarding.fences.overlaps(keys);
    let left_in = ledger.handoffs.outgoing().iter().find(has_keys).and_then(|open| open.ext.index_build);
    left_in.unwrap_or(ledger.ext.indexed.build)
}

/// Whether any of `keys`, which lie in one of the group's leaves, can be a record's.
pub fn may_have_records(keys: &Fences, ledger: &GroupMeta) -> bool {
    !build_of(keys, ledger).is_on() || !index_keys().encloses(keys)
}

/// Returns those of a leaf's `records` that lie within `keys`, without the entries. A salvage takes only these.
///
/// A leaf that an unfinished copy has fetched is later than the ledger, and may be of any build up to the `latest`. But
/// only an entry has both the form of one and no revision.
pub fn records_among(
    records: &Records,
    keys: &Fences,
    ledger: &GroupMeta,
    staged: &Staged,
    latest: IndexBuild,
) -> Records {
    if !keys.overlaps(&index_keys()) {
        return records.clip(keys);
    }
    let (build, is_fetched) = (build_of(keys, ledger), staged.has_fetched(keys));
    let has_missed_switch = build.switches != latest.switches;
    let is_entry = |record: &Record<'_>| match is_fetched {
        true => {
            record.value.is_some_and(|value| entry::is_like_entry(record.key, value))
                && if has_missed_switch { record.revision == Revision::NONE } else { build.is_on() }
        }
        false => build.is_on() && is_index_key(record.key),
    };
    let mut kept = Records::default();
    records.within(keys).filter(|record| !is_entry(record)).for_each(|record| _ = kept.push(record));
    kept
}

/// Must be called just before the group opens a handoff of these keys.
pub fn note_letting_go(keys: &Fences, state: &mut GroupState) {
    let (is_first, indexed) = (state.ledger.handoffs.outgoing().is_empty(), &mut state.ledger.ext.indexed);
    if indexed.build.is_on() {
        let since = indexed.least_owed(keys);
        indexed.leaving_since = if is_first { since } else { since.min(indexed.leaving_since) };
    }
}

/// Whether the index takes no notice of the arrival. Before format 9 it took none of a run that was taken back.
fn overlooks(arrival: &Arrival<'_>, ledger: &GroupMeta) -> bool {
    arrival.is_taken_back && ledger.format() < Format::V9
}

/// Reconciles the group's build with that of a run whose nodes are about to be added.
pub fn make_way(arrival: &Arrival<'_>, state: &mut GroupState) {
    if overlooks(arrival, &state.ledger) {
        return;
    }
    let Arrival { run, at, index: Handed { build, .. }, brings_index_keys, .. } = *arrival;
    let is_in_range = reaches_in(&Run::of(run), &state.ledger);
    if is_in_range && state.ledger.format() < Format::V9 {
        switch(build, at, state);
    } else if brings_index_keys && !build.is_on() && state.ledger.ext.indexed.build.is_on() {
        make_way_for_records(build, at, state);
    }
    // These leaves may have been found vacant already, so they must take no put here either.
    if let Some(reservation) = due_reservation(build, &state.ledger).filter(|_| is_in_range) {
        state.ledger.handoffs.keep_index_build(state.ledger.ext.indexed.build);
        switch(reservation, at, state);
    }
}

/// Drops the entries of a run that has just been added, if they are of another build, and takes over its debt.
pub fn take_over(arrival: &Arrival<'_>, state: &mut GroupState) {
    if overlooks(arrival, &state.ledger) {
        return;
    }
    let Arrival { run, at, index: Handed { build, since, covers_every_date }, brings_index_keys, .. } =
        *arrival;
    let is_ahead_of_giver = state.ledger.format() >= Format::V10 && !covers_every_date;
    let is_of_another_build = build.is_on() && build.switches != state.ledger.ext.indexed.build.switches;
    if reaches_in(&Run::of(run), &state.ledger) && is_of_another_build {
        drop_entries(&run.fences, at, state);
        if brings_index_keys {
            state.ledger.ext.note_lost_entries(build);
        }
    }
    let ext = &mut state.ledger.ext;
    let lacks_odd_dates = is_ahead_of_giver && run.fences.overlaps(&Indexed::keys_like_text());
    let since = if build == ext.indexed.build && !lacks_odd_dates { since } else { Revision::NONE };
    let mut leaves = state.nodes.overlapping(Level::LEAF, &run.fences);
    if run.level == Level::LEAF
        && leaves.any(|leaf| leaf.ext.revisions.newest >= since)
        && !planted!(IndexForgetsOnMove)
    {
        ext.indexed.owe(run.fences.clone(), since);
    }
}

/// Returns the reservation for `build`, if the group has yet to make it.
pub(super) fn due_reservation(build: IndexBuild, ledger: &GroupMeta) -> Option<IndexBuild> {
    build.reservation().filter(|&it| ledger.format() == Format::V9 && it > ledger.ext.indexed.build)
}

/// Turns the index off in this group, which is about to have users' records in its range.
fn make_way_for_records(off: IndexBuild, at: Index, state: &mut GroupState) {
    let (on, next_revision) = (state.ledger.ext.indexed.build, state.ledger.last_revision().next());
    drop_entries(&Fences::all(), at, state);
    state.ledger.handoffs.keep_index_build(on);
    state.ledger.ext.note_lost_entries(on);
    state.ledger.ext.indexed.begin(off, next_revision);
}

#[cfg(test)]
mod tests {
    use rightlink_tree::{GroupId, Header};

    use super::*;
    use crate::Limits;
    use crate::ops::tree::handoff;
    use crate::ops::{self, Command};
    use crate::roster::{FIRST_GROUP, Settings};
    use crate::state::{Body, Leaf, Node};

    /// Hands the group a leaf of the index's range with one key, from a group that has switched so often.
    fn hand_over(number: u8, switches: u32, state: &mut GroupState) -> Run {
        let key = |number| [rightlink_wire::INDEX_START, &[number]].concat();
        let fences = Fences::new(&key(number), Some(&key(number + 1)));
        let (header, mut records) =
            (Header { fences, is_root: false, ..Header::root(Level::LEAF) }, Records::default());
        records.insert(Record::new(&key(number), Some(b"")));
        let (run, leaf) =
            (header.fact(FIRST_GROUP), Node::new(header, Body::Leaf(Leaf::new(records.into())), Index(5)));
        let handed = Handed { build: IndexBuild { switches, ..IndexBuild::default() }, ..Handed::default() };
        let arrival =
            Arrival { run: &run, at: Index(5), is_taken_back: false, index: handed, brings_index_keys: true };
        handoff::settle_in([leaf], &arrival, state);
        Run::of(&run)
    }

    /// Format 9 took a scan in nanoseconds at the depot `AAAA` for text, and made no entry for it.
    #[test]
    fn scans_that_format_9_took_for_text_are_owed_once_whichever_group_is_finalized_first() {
        let keys = Fences::new(b"AAAA", Some(b"AAAB"));
        let run = Header { fences: keys.clone(), is_root: false, ..Header::root(Level::LEAF) };
        let indexed_group = |format| {
            let mut state = GroupState::empty(FIRST_GROUP, &Settings::default());
            state.ledger.ext.activate(format);
            state.ledger.ext.indexed.begin(IndexBuild { switches: 1, ..IndexBuild::default() }, Revision(9));
            state.ledger.ext.indexed.debts.clear();
            state
        };
        let owes = |state: &GroupState| state.ledger.ext.indexed.least_owed(&keys) == Revision::NONE;
        let take = |giver: &GroupState| {
            let (mut receiver, run_fact) = (indexed_group(Format::V10), run.fact(FIRST_GROUP));
            let open = Outgoing {
                number: Default::default(),
                forwarding: run_fact.clone(),
                was_taken: false,
                ext: Default::default(),
            };
            let leaf = Node::new(run.clone(), Body::Leaf(Leaf::new(Records::default().into())), Index(5));
            let index = Handed::of(&open, &giver.ledger).unwrap_or_default();
            let arrival = Arrival {
                run: &run_fact,
                at: Index(5),
                is_taken_back: false,
                index,
                brings_index_keys: false,
            };
            handoff::settle_in([leaf], &arrival, &mut receiver);
            receiver
        };

        let mut giver = indexed_group(Format::V9);
        note_letting_go(&keys, &mut giver);
        assert!(!owes(&giver) && owes(&take(&giver)));
        giver.ledger.ext.activate(Format::V10);
        assert!(owes(&giver) && owes(&take(&giver)));
        assert_eq!(giver.ledger.ext.indexed.least_owed(&Fences::new(&[], Some(&[1]))), Revision(9));

        giver.ledger.ext.indexed.debts.clear();
        giver.ledger.ext.activate(Format::V10);
        note_letting_go(&keys, &mut giver);
        assert!(!owes(&giver) && !owes(&take(&giver)));
    }

    /// Bug 453.
    #[test]
    fn a_fetched_leaf_of_an_unknown_build_gives_its_records_and_none_of_its_entries() {
        let entry_of = |parcel: &[u8]| entry::of_record(&[&[0; 12], parcel].concat()).unwrap();
        let (entry, lookalike, old) = (entry_of(b"a"), entry_of(b"b"), [0xff; 9]);
        let mut records = Records::default();
        records.insert(Record::new(&entry, Some(b"")));
        records.insert(Record { revision: Revision(7), ..Record::new(&lookalike, Some(b"")) });
        records.insert(Record::new(&old, Some(b"")));
        let mut state = GroupState::empty(FIRST_GROUP, &Settings::default());
        let leaf = Body::Leaf(Leaf::new(records.clone().into()));
        state.staged.begin(crate::state::Progress::new(Default::default()));
        state.staged.put_node(Node::new(Header::root(Level::LEAF), leaf, Index(5)));
        for (own, latest) in [(0, 1), (0, 2), (1, 2), (1, 3)] {
            state.ledger.ext.indexed.build.switches = own;
            let latest = IndexBuild { switches: latest, ..IndexBuild::default() };
            let kept = records_among(&records, &Fences::all(), &state.ledger, &state.staged, latest);
            assert_eq!(Vec::from_iter(kept.iter().map(|record| record.key)), [&lookalike[..], &old]);
        }
    }

    /// Bugs 355 and 356.
    #[test]
    fn whatever_builds_meet_records_stay_records_and_entries_never_become_any() {
        for (own, first, second) in (0..64).map(|n| (n % 4, n / 4 % 4, n / 16)) {
            let mut state = GroupState::empty(FIRST_GROUP, &Settings::default());
            let apply =
                |command, state: &mut _| drop(ops::apply(command, Index(5), state, &Limits::default()));
            apply(Command::Activate(Format::V9), &mut state);
            switch(IndexBuild { switches: own, ..IndexBuild::default() }, Index(5), &mut state);
            hand_over(0, own, &mut state);
            apply(Command::LetGo(hand_over(2, own, &mut state), GroupId(9)), &mut state);
            hand_over(4, first, &mut state);
            hand_over(6, second, &mut state);
            apply(Command::ForgetGroup { gone: GroupId(9), edition: 1 }, &mut state);

            let GroupState { nodes, ledger, .. } = &state;
            for (leaf, switches) in nodes.iter().zip([own, own, first, second]) {
                let (is_kept, is_record) = (leaf.leaf().unwrap().size().records == 1, switches % 2 == 0);
                let is_visible = is_kept && may_have_records(leaf.fences(), ledger);
                assert_eq!(is_visible, is_record, "{own} {first} {second}");
                assert!(is_kept || ledger.ext.entries_lost_in.switches >= switches, "{own} {first} {second}");
            }
        }
    }
}
