//! What the notes of why records went take of a machine's disk and memory.

use std::ops::Range;

use rightlink_tree::{Fences, Revision};
use rightlink_wire::{Op, Outcome, Write};

use super::trio::{GROUP, Trio};
use crate::MachineId;
use crate::state::Cause;

/// Each leaves a note of about 2 KB, and 2,100 fill a group's room. It returns after a checkpoint.
fn delete_ranges(numbers: Range<u32>, via: MachineId, trio: &mut Trio) {
    for number in numbers {
        let [from, to] = ["a", "b"].map(|fill| format!("{number:04}{}", fill.repeat(1000)).into());
        let outcome = trio.call(via, Op::Write { id: None, write: Write::Clear { from, to: Some(to) } });
        assert!(!matches!(outcome, Outcome::Failed(_)), "{outcome:?}");
    }
    trio.run_ms(8000);
}

fn notes_of(machine: MachineId, trio: &Trio) -> Vec<(Fences, Revision)> {
    let notes = &trio.machine(machine).replicas.get(GROUP).unwrap().core().state.ledger.ext.removals;
    notes.within(Cause::RangeDelete, &Fences::all()).collect()
}

#[test]
fn a_checkpoint_writes_only_the_notes_that_have_changed() {
    let mut trio = Trio::new();
    let [leader, ..] = trio.roles();
    delete_ranges(0..1000, leader, &mut trio);
    trio.disk(leader).written_row_bytes = 0;
    delete_ranges(1000..1001, leader, &mut trio);
    let written = trio.disk(leader).written_row_bytes;
    assert!((2_000..200_000).contains(&written), "{written} bytes");
}

#[test]
fn a_restart_finds_the_same_notes_after_some_were_dropped_and_after_a_snapshot() {
    let mut trio = Trio::new();
    let [leader, away, _] = trio.roles();
    delete_ranges(0..500, leader, &mut trio);
    trio.suspend(away);
    delete_ranges(500..6000, leader, &mut trio);
    let notes = notes_of(leader, &trio);
    assert!((2000..2500).contains(&notes.len()));
    trio.restart(away);
    trio.run_ms(8000);
    assert!(trio.machine(away).env.counters.snapshots_installed > 0);
    for machine in [away, leader] {
        trio.restart(machine);
        trio.run_ms(2000);
        assert!(notes_of(machine, &trio) == notes);
    }
}

#[test]
fn notes_count_as_metadata_and_take_no_more_than_their_share_of_its_memory() {
    let mut trio = Trio::new();
    let [leader, small, _] = trio.roles();
    trio.machine_mut(small).env.net.cx.limits.metadata_bytes = 4 << 20;
    delete_ranges(0..1000, leader, &mut trio);
    let (kept, all) = (notes_of(small, &trio), notes_of(leader, &trio));
    assert!((100..300).contains(&kept.len()) && kept.last() == all.last(), "{}", kept.len());
    assert!(trio.machine(leader).env.storage.cache.own_metadata_bytes() > 2_000 * all.len());
}
