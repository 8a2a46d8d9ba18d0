use rightlink_model::incarnation::*;
use rightlink_model::{refute, verify};
use stateright::Model;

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
        (Flaw::ClaimsAtOnce, MISSING_MOUNTS, DISKS_MAY_RETURN),
    ] {
        refute(Incarnations { flaw: Some(flaw), ..model }, invariant);
    }
}

/// The search takes millions of states to find this run, so it is written out. The first machine is replaced, and
/// its new disk acknowledges a write. Its old disk then returns as the witness of the second machine's empty one.
#[test]
fn a_replaced_disk_that_passes_for_sound_loses_a_write() {
    use Step::*;
    let reports = |a, b, to| [Report { witness: a, to }, Report { witness: b, to }];
    let rejoin = |id, a, b| {
        let claim = [Claim(id), Tell(id, a), Tell(id, b), Sync(a), Sync(b)];
        [&[StartTwin(id, Twin::Empty)][..], &reports(a, b, id), &claim, &reports(a, b, id), &[Prove(id)]]
            .concat()
    };
    let old_disk_returns = vec![Write(1, 3), Tell(1, 0), Reboot(0)];
    let mut second = rejoin(4, 0, 2);
    second.insert(1, Tell(2, 4));
    let steps = [rejoin(3, 1, 2), old_disk_returns, second].concat();
    let holds_after_steps = |flaw| {
        let model = Incarnations { restarts: 1, flaw, ..OVERLAPPING };
        let first = model.init_states().remove(0);
        let last = steps.iter().try_fold(first, |world, &step| model.next_state(&world, step))?;
        Some((model.property(NOTHING_LOST).condition)(&model, &last))
    };
    assert_eq!(holds_after_steps(Some(Flaw::ReplacedDiskIsSound)), Some(false));
    assert_eq!(holds_after_steps(None), None, "the second claim must be impossible");
}
