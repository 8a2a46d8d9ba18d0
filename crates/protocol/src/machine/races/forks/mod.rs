//! A replica that has applied other entries than its group is found out before anyone relies on it.

mod absences;
mod rosters;
mod vouched;

use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Level};
use rightlink_wire::{Address, Op, Outcome, Write};

use super::disk::Disk;
use super::trio::{GROUP, Packet, Trio, found, get};
use crate::admin::{AdminRequest, Chore, Move, ProofStatus, Setting};
use crate::base::raft::Kind;
use crate::message::Message;
use crate::recovery::{Action, Failure, Options, Procedure, Progress, RecoveryRequest, Waivers};
use crate::roster::{Applicant, RunId, Settings};
use crate::{Limits, MachineId, Start, Time};

const ALL: [MachineId; 3] = [MachineId(1), MachineId(2), MachineId(3)];
const FORKED: MachineId = ALL[0];
const OTHERS: [MachineId; 2] = [ALL[1], ALL[2]];
/// Long enough for a checkpoint, and for a leader to trim its log.
const SETTLE_MS: u32 = 8000;

fn put_at(key: &str) -> Op {
    Op::Write { id: None, write: Write::Put { key: key.to_owned().into(), value: "filler".into() } }
}

fn await_leader(trio: &mut Trio) -> MachineId {
    trio.run_until(|trio| ALL.iter().any(|&id| trio.led_term(id).is_some()));
    trio.run_ms(100);
    trio.roles()[0]
}

fn cut_power(trio: &mut Trio, machines: &[MachineId]) {
    for &id in machines {
        trio.disk(id).reboot();
        trio.restart(id);
    }
    trio.run_ms(1500);
}

/// Adds entries to the log that leave the leaf of the tests' key alone.
fn write_elsewhere(trio: &mut Trio, leader: MachineId, entries: usize) {
    (0..entries).for_each(|_| assert_eq!(trio.call(leader, put_at("z9")), Outcome::Written));
}

/// Returns a group whose key is in a leaf of its own. Its machines set no replica aside, as if they lacked the room.
fn with_leaves() -> Trio {
    let mut trio = Trio::new();
    trio.set_limits(Limits { set_aside_after: Duration::MAX, ..Limits::default() });
    let leader = trio.roles()[0];
    trio.write(leader, "old");
    (0..10).for_each(|n| assert_eq!(trio.call(leader, put_at(&format!("z{n}"))), Outcome::Written));
    trio.run_ms(100);
    trio
}

/// Runs a history in which the key is "wrong", with so many elections and further entries. Then it winds the world
/// back, and runs the true history, in which the key is "right". Returns the disk that [`FORKED`] had in the first.
fn fork(elections: usize, entries: usize) -> (Trio, Disk) {
    let mut trio = with_leaves();
    let backups = ALL.map(|id| trio.disk(id).clone());
    let run = |trio: &mut Trio, elections, value, entries| {
        for _ in 0..elections {
            ALL.into_iter().for_each(|id| trio.restart(id));
            await_leader(trio);
        }
        let leader = trio.roles()[0];
        trio.write(leader, value);
        write_elsewhere(trio, leader, entries);
        trio.run_ms(SETTLE_MS);
    };
    run(&mut trio, elections, "wrong", entries);
    let forked = trio.disk(FORKED).clone();
    ALL.into_iter().zip(backups).for_each(|(id, backup)| *trio.disk(id) = backup);
    run(&mut trio, 1, "right", 20);
    (trio, forked)
}

/// Reads the key from `id` for a while. It may refuse, and if it answers, then with the true value.
fn demand_no_wrong_answer(trio: &mut Trio, id: MachineId) {
    for _ in 0..20 {
        let outcome = trio.call(id, get());
        assert!(outcome == found("right") || matches!(outcome, Outcome::Failed(_)), "{outcome:?}");
        trio.run_ms(100);
    }
}

fn demand_true_copy(trio: &mut Trio, id: MachineId) {
    demand_no_wrong_answer(trio, id);
    trio.run_until(|trio| trio.proof(id) == ProofStatus::Proven);
    trio.run_ms(500);
    assert_eq!(trio.call(id, get()), found("right"));
    assert!(ALL.iter().all(|&other| trio.nodes(other) == trio.nodes(id)));
}

/// The other history is shorter than the group's, as long, or longer. Its last term is the group's, or a later one.
#[test]
fn an_old_disk_with_another_history_is_rebuilt_whole() {
    for (elections, entries) in [(1, 5), (1, 20), (1, 40), (4, 5), (4, 40)] {
        let (mut trio, forked) = fork(elections, entries);
        trio.disk(FORKED).restore(forked);
        trio.restart(FORKED);
        demand_true_copy(&mut trio, FORKED);
    }
}

/// Its mark speaks for it, so it may be the others that went back, and it may have the last copy of its writes.
#[test]
fn a_sound_disk_with_another_history_is_kept_and_takes_no_part() {
    for (elections, entries) in [(1, 5), (1, 20), (1, 40), (4, 5), (4, 40)] {
        let (mut trio, forked) = fork(elections, entries);
        *trio.disk(FORKED) = forked;
        trio.restart(FORKED);
        trio.run_ms(1);
        let kept = trio.nodes(FORKED);
        demand_no_wrong_answer(&mut trio, FORKED);
        assert_eq!(trio.proof(FORKED), ProofStatus::Forked);

        // With one other member, it makes no majority.
        let leader = await_leader(&mut trio);
        OTHERS.into_iter().filter(|&id| id != leader).for_each(|id| trio.suspend(id));
        assert_ne!(trio.call(leader, put_at("z9")), Outcome::Written);
        trio.restart(leader);
        demand_no_wrong_answer(&mut trio, FORKED);
        assert_eq!((trio.led_term(FORKED), trio.nodes(FORKED)), (None, kept));
    }
}

/// Returns a group in which [`FORKED`] is kept, with another history whose log looks the newest.
fn with_kept_replica() -> Trio {
    let (mut trio, forked) = fork(4, 40);
    *trio.disk(FORKED) = forked;
    trio.restart(FORKED);
    trio.run_ms(3000);
    assert_eq!(trio.proof(FORKED), ProofStatus::Forked);
    trio
}

#[test]
fn a_kept_replica_is_not_dropped_when_another_takes_its_seat() {
    let mut trio = with_kept_replica();
    let (kept, leader) = (trio.nodes(FORKED), await_leader(&mut trio));
    trio.suspend(FORKED);
    trio.add_spare(leader);
    trio.ask(leader, &AdminRequest::Drain(FORKED)).unwrap();
    trio.run_ms(20_000);
    trio.restart(FORKED);
    trio.run_ms(5000);
    let status = trio.machine(OTHERS[0]).status();
    assert!(
        status.replicas.iter().any(|replica| replica.group == GROUP && !replica.voters.contains(&FORKED))
    );
    assert!(!trio.machine(FORKED).roster().members_of(GROUP).contains(&FORKED));
    assert!(trio.machine(FORKED).status().replicas.iter().any(|replica| replica.group == GROUP));
    assert_eq!((trio.proof(FORKED), trio.nodes(FORKED)), (ProofStatus::Forked, kept));
}

#[test]
fn a_kept_replica_does_not_hold_up_a_mate_that_reboots() {
    let (mut trio, [other, rebooted]) = (with_kept_replica(), OTHERS);
    trio.disk(rebooted).reboot();
    trio.restart(rebooted);
    trio.run_until(|trio| trio.proof(rebooted) == ProofStatus::Proven);
    let leader = await_leader(&mut trio);
    trio.write(leader, "later");
    assert_eq!((trio.call(other, get()), trio.proof(FORKED)), (found("later"), ProofStatus::Forked));
}

/// With no leader, nobody can say which history is the group's. The operator stops one, and vouches for the other.
#[test]
fn an_operator_can_choose_a_history_after_a_witness_has_reported_the_other() {
    let ((mut trio, forked), [other, rebooted]) = (fork(4, 40), OTHERS);
    *trio.disk(FORKED) = forked;
    trio.disk(rebooted).reboot();
    ALL.into_iter().for_each(|id| trio.restart(id));
    trio.run_ms(3000);
    assert!(ALL.iter().all(|&id| trio.led_term(id).is_none()));
    trio.suspend(FORKED);
    trio.run_ms(3000);
    assert_eq!(trio.proof(rebooted), ProofStatus::AwaitingWord { from: vec![FORKED], forgetful: false });
    trio.ask(rebooted, &AdminRequest::Vouch).unwrap();
    trio.run_until(|trio| trio.proof(rebooted) == ProofStatus::Proven);
    await_leader(&mut trio);
    assert_eq!(trio.call(other, get()), found("right"));
}

/// The other history has split its leaves further, and made the tree taller.
#[test]
fn what_a_kept_replica_knows_of_the_tree_reaches_no_copy() {
    let mut trio = Trio::with(Settings { leaf_records: 4, fanout: 4, ..Settings::default() });
    let (backups, leader) = (ALL.map(|id| trio.disk(id).clone()), trio.roles()[0]);
    (0..60).for_each(|n| assert_eq!(trio.call(leader, put_at(&format!("z{n}"))), Outcome::Written));
    trio.run_ms(SETTLE_MS);
    let (forked, tall) = (trio.disk(FORKED).clone(), trio.copies(FORKED).root_level());
    ALL.into_iter().zip(backups).for_each(|(id, backup)| *trio.disk(id) = backup);
    ALL.into_iter().for_each(|id| trio.restart(id));
    await_leader(&mut trio);
    *trio.disk(FORKED) = forked;
    trio.restart(FORKED);
    trio.run_ms(5000);
    assert!(OTHERS.iter().all(|&id| trio.copies(id).root_level() < tall));
}

/// The image lacks a write whose only other copy was on a disk that is gone. That machine has not even an empty replica.
#[test]
fn an_image_is_not_believed_beside_a_machine_that_has_no_replica() {
    let (mut trio, [imaged, emptied, behind]) = (with_leaves(), ALL);
    let mut image = trio.disk(imaged).clone();
    trio.suspend(behind);
    trio.run_ms(3000);
    trio.write(imaged, "right");
    image.reboot();
    *trio.disk(imaged) = image;
    trio.disk(emptied).restore(Disk::default());
    ALL.into_iter().for_each(|id| trio.restart(id));
    let machine = trio.machine_mut(emptied);
    machine.replicas.drop_replica(GROUP, &mut machine.env);
    trio.run_ms(3000);
    demand_no_wrong_answer(&mut trio, behind);
    assert_eq!(trio.proof(imaged), ProofStatus::MayBeImage);
}

#[test]
fn a_kept_replica_is_not_read_as_an_older_copy() {
    let request = AdminRequest::Recover(RecoveryRequest::OlderCopy(GROUP, Fences::all(), Default::default()));
    assert!(with_kept_replica().ask(FORKED, &request).is_err_and(|why| why.contains("another history")));
}

#[test]
fn the_pages_of_a_kept_replica_are_not_put_together_with_those_of_its_group() {
    let request = AdminRequest::Recover(RecoveryRequest::SoundPart(GROUP, Fences::all()));
    assert!(with_kept_replica().ask(FORKED, &request).is_err_and(|why| why.contains("another history")));
}

/// A recovery would take the records of the log that looks newest, and then drop the other replica.
#[test]
fn no_loss_is_accepted_while_the_survivors_have_two_histories() {
    let (mut trio, [survivor, gone]) = (with_kept_replica(), OTHERS);
    trio.suspend(gone);
    // After a reboot it waits for the third, so the group has one sound disk and counts as lost.
    trio.disk(FORKED).lose_mark();
    trio.restart(FORKED);
    trio.run_ms(3000);
    let roster = trio.machine(survivor).roster().clone();
    let (groups, seeds) =
        (roster.groups.keys().copied().collect(), vec![roster.machines[&survivor].address.clone()]);
    let (waivers, piece_bytes) = (Waivers::default(), Limits::default().piece_bytes);
    let options = Options { id: RunId(1), seeds, waivers, grace: Duration::ZERO, piece_bytes };
    let mut procedure = Procedure::accept_loss(groups, options);
    let mut now = Time::ZERO;
    let result = loop {
        match procedure.poll(now) {
            Action::Ask(requests) => {
                let ask = |(address, request): (Address, _)| match roster.machine_at(&address) {
                    Some(machine) if machine != gone => trio.ask(machine, &request),
                    _ => Err("it is down".into()),
                };
                procedure.handle_replies(requests.into_iter().map(ask).collect());
            }
            Action::AwaitClocks(_) => procedure.handle_clocks(Ok(Default::default())),
            Action::Wait(span) => {
                trio.run_ms(span.as_millis() as u32);
                now = now + span;
            }
            Action::Tell(progress) => assert!(!matches!(progress, Progress::Planned(_)), "{progress:?}"),
            Action::Finish(result) => break result,
        }
    };
    assert!(matches!(&result, Err(Failure::Refused(why)) if why.contains("another history")), "{result:?}");
}

#[test]
fn a_page_is_not_mended_from_a_replica_with_another_history() {
    let (mut trio, forked) = fork(1, 5);
    *trio.disk(FORKED) = forked;
    OTHERS.into_iter().for_each(|id| trio.disk(id).lose_pages());
    ALL.into_iter().for_each(|id| trio.restart(id));
    await_leader(&mut trio);
    OTHERS.into_iter().for_each(|id| demand_no_wrong_answer(&mut trio, id));
}

/// A deposed leader has entries that were never committed, and a snapshot discards them. Its store then goes back to
/// before the snapshot, while its log goes on from after it. The start that finds this may not be the first.
#[test]
fn a_store_from_before_a_snapshot_is_noticed_and_its_dead_entries_are_not_applied() {
    for restarts_first in [false, true] {
        let mut trio = with_leaves();
        let deposed = trio.roles()[0];
        trio.hold(move |packet: &Packet| packet.from == deposed && packet.is(Kind::Append));
        for _ in 0..40 {
            trio.submit(deposed, put_at("z0-never-committed"));
            trio.run_ms(1);
        }
        trio.suspend(deposed);
        trio.run_until(|trio| trio.roles()[0] != deposed);
        trio.run_ms(100);
        let leader = trio.roles()[0];
        trio.write(leader, "right");
        write_elsewhere(&mut trio, leader, 5);
        trio.run_ms(SETTLE_MS);
        // A start keeps no log from before its checkpoint, so a snapshot is needed.
        ALL.into_iter().filter(|&id| id != deposed).for_each(|id| trio.restart(id));
        let backup = trio.disk(deposed).clone();
        trio.hold(|_| false);
        trio.restart(deposed);
        demand_true_copy(&mut trio, deposed);

        let leader = await_leader(&mut trio);
        write_elsewhere(&mut trio, leader, 5);
        trio.run_ms(100);
        if restarts_first {
            trio.restart(deposed);
            trio.run_ms(1);
        }
        trio.disk(deposed).restore_store(backup);
        trio.restart(deposed);
        assert!(matches!(trio.proof(deposed), ProofStatus::AwaitingWord { forgetful: true, .. }));
        demand_true_copy(&mut trio, deposed);
    }
}
