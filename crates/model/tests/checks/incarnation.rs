use rightlink_model::incarnation::*;
use rightlink_model::{refute, verify};

const fn one_at_a_time(first: Twin, second: Option<Twin>, restarts: u8, claims: u8) -> Incarnations {
    Incarnations { faults: Faults::OneAtATime([Some(first), second]), restarts, claims, flaw: None }
}

const REPLACEMENT: Incarnations = one_at_a_time(Twin::Empty, None, 1, 2);
const COPY: Incarnations = one_at_a_time(Twin::Copy, None, 1, 2);
const IN_TURN: Incarnations = one_at_a_time(Twin::Empty, Some(Twin::Copy), 1, 2);
const OVERLAPPING: Incarnations = Incarnations { faults: Faults::Overlapping, restarts: 0, ..IN_TURN };
const MISSING_MOUNTS: Incarnations = Incarnations { faults: Faults::MissingMounts, ..REPLACEMENT };

#[test]
fn a_machine_is_replaced_while_its_old_process_lives() {
    verify(REPLACEMENT, &[BOTH_BELIEVE, FENCED]);
}

#[test]
fn a_copy_of_a_disk_runs_beside_the_original() {
    verify(COPY, &[BOTH_BELIEVE, FENCED]);
}

#[test]
fn two_machines_are_replaced_in_turn() {
    verify(IN_TURN, &[BOTH_BELIEVE, FENCED, BOTH_REPLACED]);
}

#[test]
fn two_machines_are_replaced_at_once() {
    verify(OVERLAPPING, &[BOTH_BELIEVE, FENCED, BOTH_REPLACED]);
}

#[test]
fn two_machines_start_without_their_volumes() {
    verify(MISSING_MOUNTS, &[]);
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, model, invariant) in [
        (Flaw::NoFence, REPLACEMENT, NOTHING_LOST),
        (Flaw::RecordsInMemory, REPLACEMENT, NOTHING_LOST),
        (Flaw::OneWitness, REPLACEMENT, NOTHING_LOST),
        (Flaw::KeepsEarlyReports, REPLACEMENT, NOTHING_LOST),
        (Flaw::NoHearsay, OVERLAPPING, NOTHING_LOST),
        (Flaw::CopyKeepsIncarnation, COPY, NOTHING_LOST),
        (Flaw::ReplacedDiskIsSound, OVERLAPPING, NOTHING_LOST),
        (Flaw::ClaimsAtOnce, MISSING_MOUNTS, DISKS_MAY_RETURN),
    ] {
        refute(Incarnations { flaw: Some(flaw), ..model }, invariant);
    }
}
