//! A replica that has applied other entries than its group is found out before anyone relies on it.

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

/// Tells [`FORKED`] that the group is gone. The roster has the ending of that very replica, so that gives nothing away.
fn remove_group(trio: &mut Trio) {
    let mut roster = trio.machine(OTHERS[0]).roster().clone();
    roster.note_ending(GROUP, trio.machine(FORKED).replicas.get(GROUP).unwrap().core().consensus.ending());
    roster.edition += 1;
    roster.groups.remove(&GROUP);
    trio.machine_mut(FORKED).adopt_roster(roster);
}

/// Returns a cluster of four whose key is in a group that a drain of the fourth machine retires, and that group.
fn with_key_on_a_spare(spare: MachineId) -> (Trio, GroupId) {
    let mut trio = with_leaves();
    trio.add_spare(ALL[0]);
    trio.ask(spare, &AdminRequest::Hold(Chore::Balance, Duration::from_secs(3600))).unwrap();
    trio.run_ms(SETTLE_MS);
    let roster = trio.machine(spare).roster();
    let after = roster.after_draining([spare]);
    let to = *roster.groups.keys().rfind(|group| !after.groups.contains_key(group)).unwrap();
    let wish = AdminRequest::Move(Move { level: Level::LEAF, key: b"key"[..].into(), neighbours: 0, to });
    for _ in 0..2 {
        trio.ask(ALL[0], &wish).unwrap();
        trio.run_ms(SETTLE_MS / 2);
    }
    assert!(
        trio.machine(spare)
            .status()
            .replicas
            .iter()
            .any(|replica| replica.group == to && replica.records > 0)
    );
    (trio, to)
}

/// Only the retired group ever differed. A disk that has merely been away has nothing to report, and can be erased.
#[test]
fn a_disk_that_returns_after_a_drain_keeps_a_retired_group_if_it_has_another_history() {
    return_after_a_drain(1);
}

/// The disk's last term is then among those that only the latest endings have (bug 93).
#[test]
fn a_disk_that_has_missed_sixty_terms_keeps_a_retired_group_only_if_it_has_another_history() {
    return_after_a_drain(60);
}

fn return_after_a_drain(elections: usize) {
    let spare = MachineId(4);
    for is_forked in [true, false] {
        let ((mut trio, retired), four) = (with_key_on_a_spare(spare), [ALL[0], ALL[1], ALL[2], spare]);
        let images = four.map(|id| trio.disk(id).clone());
        trio.write(spare, "last copy");
        trio.run_ms(SETTLE_MS);
        let left_out = trio.disk(spare).clone();
        if is_forked {
            four.into_iter().zip(images).for_each(|(id, image)| *trio.disk(id) = image);
        }
        for _ in 0..elections {
            four.into_iter().for_each(|id| trio.restart(id));
            trio.run_ms(3000);
        }
        trio.suspend(spare);
        trio.ask(ALL[0], &AdminRequest::Drain(spare)).unwrap();
        trio.run_ms(30_000);
        assert!(trio.machine(ALL[0]).roster().has_removed_group(retired));

        *trio.disk(spare) = left_out;
        trio.restart(spare);
        trio.run_ms(10_000);
        let unsalvaged = trio.machine(spare).status().unsalvaged;
        assert_eq!((unsalvaged.contains(&retired), unsalvaged.is_empty()), (is_forked, !is_forked));
        assert_eq!(trio.machine(spare).is_removed(), !is_forked);
    }
}

fn unsalvaged_of_removed_groups(trio: &mut Trio) -> Vec<GroupId> {
    let machine = trio.machine(FORKED);
    let unsalvaged = machine.status().unsalvaged.into_iter();
    unsalvaged.filter(|&group| machine.roster().has_removed_group(group)).collect()
}

#[test]
fn a_kept_replica_outlives_a_restart_and_the_removal_of_its_group() {
    for checkpoint_ms in [0, 30_000] {
        let mut trio = with_kept_replica();
        trio.run_ms(checkpoint_ms);
        let kept = trio.nodes(FORKED);
        trio.restart(FORKED);
        remove_group(&mut trio);
        trio.run_ms(5000);
        assert_eq!(unsalvaged_of_removed_groups(&mut trio), [GROUP]);
        assert_eq!(trio.nodes(FORKED), kept);
    }
}

/// No checkpoint has the finding yet, and no leader is left to repeat it.
#[test]
fn a_kept_replica_knows_that_after_a_crash() {
    let (mut trio, forked) = fork(1, 5);
    *trio.disk(FORKED) = forked;
    trio.restart(FORKED);
    trio.run_until(|trio| trio.machine(FORKED).replicas.get(GROUP).unwrap().is_kept());
    trio.run_ms(2);
    OTHERS.into_iter().for_each(|id| trio.suspend(id));
    trio.restart(FORKED);
    assert_eq!(trio.proof(FORKED), ProofStatus::Forked);
}

/// Its replica of the roster's group shows that the machine has another history.
#[test]
fn a_replica_whose_group_was_removed_before_they_could_be_compared_is_kept_too() {
    let (mut trio, forked) = fork(1, 5);
    *trio.disk(FORKED) = forked;
    trio.restart(FORKED);
    remove_group(&mut trio);
    trio.run_ms(5000);
    assert_eq!(unsalvaged_of_removed_groups(&mut trio), [GROUP]);
}

/// Holds more elections than a replica remembers terms, while [`FORKED`] is away.
fn hold_many_elections(trio: &mut Trio) {
    trio.suspend(FORKED);
    for _ in 0..520 {
        let restarted = OTHERS.into_iter().max_by_key(|&id| trio.led_term(id)).unwrap();
        trio.restart(restarted);
        trio.run_until(|trio| OTHERS.iter().any(|&id| trio.led_term(id).is_some()));
        trio.run_ms(20);
    }
}

#[test]
fn a_member_that_missed_many_terms_is_kept_if_it_has_another_history_and_catches_up_if_not() {
    let (mut trio, forked) = fork(1, 5);
    let sound = trio.disk(FORKED).clone();
    hold_many_elections(&mut trio);
    *trio.disk(FORKED) = forked;
    trio.restart(FORKED);
    trio.run_ms(1);
    let kept = trio.nodes(FORKED);
    trio.run_ms(5000);
    assert_eq!((trio.proof(FORKED), trio.nodes(FORKED)), (ProofStatus::Forked, kept));

    *trio.disk(FORKED) = sound;
    trio.restart(FORKED);
    demand_true_copy(&mut trio, FORKED);
}

#[test]
fn a_former_member_that_is_too_old_to_compare_is_kept() {
    let (mut trio, forked) = fork(1, 5);
    let leader = trio.roles()[0];
    trio.add_spare(leader);
    trio.ask(leader, &AdminRequest::Drain(FORKED)).unwrap();
    trio.run_ms(20_000);
    trio.suspend(MachineId(4));
    hold_many_elections(&mut trio);
    trio.resume(MachineId(4));
    trio.run_ms(5000);
    *trio.disk(FORKED) = forked;
    trio.restart(FORKED);
    trio.run_ms(5000);
    assert_eq!(trio.proof(FORKED), ProofStatus::Forked);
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

fn set_repair_after(trio: &mut Trio, via: MachineId, minutes: u64) {
    trio.ask(via, &AdminRequest::Set(Setting::RepairAfter(Duration::from_secs(60 * minutes)))).unwrap();
}

fn repair_after(trio: &Trio, id: MachineId) -> u64 {
    trio.machine(id).roster().settings.repair_after.as_secs() / 60
}

/// Makes so many editions, which set `repair-after` to 60 minutes, and then puts images in place of all disks. Returns
/// the disk that [`FORKED`] had.
fn with_roster_gone_back(editions: u64) -> (Trio, Disk) {
    let mut trio = Trio::new();
    let backups = ALL.map(|id| trio.disk(id).clone());
    (61 - editions..=60).for_each(|minutes| set_repair_after(&mut trio, FORKED, minutes));
    trio.run_ms(SETTLE_MS);
    let later = trio.disk(FORKED).clone();
    for (id, mut backup) in ALL.into_iter().zip(backups) {
        backup.reboot();
        *trio.disk(id) = backup;
        trio.restart(id);
    }
    (trio, later)
}

/// The other roster has fewer editions or more. The cluster's has been changed since, or has not.
#[test]
fn a_roster_of_another_history_neither_spreads_nor_is_replaced() {
    for (editions, changes) in [(1, 5), (40, 5), (40, 0)] {
        let (mut trio, later) = with_roster_gone_back(editions);
        trio.run_ms(3000);
        (1..=changes).for_each(|_| set_repair_after(&mut trio, OTHERS[0], 5));
        *trio.disk(FORKED) = later;
        trio.restart(FORKED);
        trio.run_ms(3000);
        assert_eq!(ALL.map(|id| repair_after(&trio, id)), [60, 5, 5]);
        assert_eq!(ALL.map(|id| trio.machine(id).stands_aside()), [true; 3]);
        OTHERS.into_iter().for_each(|id| trio.restart(id));
        trio.run_ms(3000);
        assert_eq!(ALL.map(|id| trio.machine(id).stands_aside()), [true; 3]);
        trio.suspend(FORKED);
        OTHERS.into_iter().for_each(|id| trio.restart(id));
        trio.run_ms(3000);
        assert_eq!(ALL.map(|id| trio.machine(id).stands_aside()), [true, false, false]);
        set_repair_after(&mut trio, OTHERS[0], 7);
        trio.run_ms(1000);
        assert_eq!(OTHERS.map(|id| repair_after(&trio, id)), [7, 7]);
        trio.resume(FORKED);
        trio.run_ms(3000);
        assert_eq!(ALL.map(|id| repair_after(&trio, id)), [60, 7, 7]);
    }
}

/// The first rival tells nobody else, as if it ran an earlier release (bug 454).
#[test]
fn a_machine_that_stands_aside_at_its_start_tells_those_that_it_had_yet_to_hear() {
    let ((mut trio, later), [first, second]) = (with_roster_gone_back(40), OTHERS);
    trio.run_ms(3000);
    *trio.disk(FORKED) = later;
    trio.restart(FORKED);
    trio.hold(move |packet| packet.involves(second));
    trio.run_until(|trio| trio.machine(FORKED).stands_aside());
    trio.hold(move |packet| packet.from == first);
    trio.run_ms(1000);
    assert!(trio.machine(second).stands_aside());
}

/// Neither of the two that meet has ever heard the third process, which may even start after the meeting (bug 454).
#[test]
fn a_machine_that_was_cut_off_when_the_histories_met_stands_aside_however_late_it_calls() {
    for restarts in [false, true] {
        let ((mut trio, later), [first, second]) = (with_roster_gone_back(40), OTHERS);
        trio.run_ms(3000);
        trio.hold(move |packet| packet.involves(second));
        *trio.disk(FORKED) = later;
        [FORKED, first].into_iter().for_each(|id| trio.restart(id));
        trio.run_ms(20_000);
        assert_eq!(ALL.map(|id| trio.machine(id).stands_aside()), [true, true, false]);
        if restarts {
            trio.restart(second);
        }
        trio.hold(|_| false);
        trio.run_ms(3000);
        assert!(trio.machine(second).stands_aside());
    }
}

/// Both histories gave the same number to a newcomer. No gossip comes in time to show the fork (bug 498).
#[test]
fn a_machine_of_another_history_is_compared_before_its_start_is_accepted() {
    let (mut trio, newcomer) = (Trio::new(), MachineId(4));
    let images = ALL.map(|id| trio.disk(id).clone());
    trio.add_spare(FORKED);
    trio.run_ms(SETTLE_MS);
    trio.suspend(newcomer);
    ALL.into_iter().zip(images).for_each(|(id, image)| *trio.disk(id) = image);
    cut_power(&mut trio, &ALL);
    let applicant = Applicant { address: "m5".into(), zone: String::new(), start: Start(5) };
    trio.ask(FORKED, &AdminRequest::Join(applicant)).unwrap();
    trio.hold(|packet| matches!(packet.message(), Message::Gossip(_)));
    trio.resume(newcomer);
    trio.run_ms(3000);
    assert_eq!(ALL.map(|id| trio.machine(id).env.peers.start_of(newcomer)), [None; 3]);
    for machine in ALL.into_iter().chain([newcomer]).map(|id| trio.machine(id)) {
        assert_eq!((machine.stands_aside(), machine.eviction()), (true, None));
    }
}

fn cut_power(trio: &mut Trio, machines: &[MachineId]) {
    for &id in machines {
        trio.disk(id).reboot();
        trio.restart(id);
    }
    trio.run_ms(1500);
}

/// Takes images of [`OTHERS`], cuts the power, and adds so many entries. Those two then go back and are vouched for, while
/// [`FORKED`] is off. Its disk has claims of all three that the images lack.
fn with_later_claims(entries: usize) -> Trio {
    let mut trio = with_leaves();
    let images = OTHERS.map(|id| trio.disk(id).clone());
    cut_power(&mut trio, &ALL);
    let leader = await_leader(&mut trio);
    write_elsewhere(&mut trio, leader, entries);
    trio.run_ms(SETTLE_MS);
    trio.suspend(FORKED);
    OTHERS.into_iter().zip(images).for_each(|(id, image)| *trio.disk(id) = image);
    cut_power(&mut trio, &OTHERS);
    OTHERS.into_iter().for_each(|id| drop(trio.ask(id, &AdminRequest::Vouch).unwrap()));
    trio.run_ms(1500);
    trio.write(OTHERS[0], "right");
    write_elsewhere(&mut trio, OTHERS[0], 20);
    trio
}

/// The later log is the shorter or the longer. The rosters agree, as they do if the roster's group is elsewhere (bug 499).
#[test]
fn the_claims_of_another_history_fence_nobody() {
    for entries in [5, 60] {
        let mut trio = with_later_claims(entries);
        trio.restart(FORKED);
        trio.machine_mut(FORKED).env.net.cx.roster = trio.machine(OTHERS[0]).env.roster.clone();
        trio.run_ms(3000);
        assert_eq!(ALL.map(|id| trio.machine(id).eviction()), [None; 3]);
        assert_eq!((trio.call(OTHERS[0], get()), trio.proof(FORKED)), (found("right"), ProofStatus::Forked));
    }
}

/// Does the same as [`with_later_claims`], but the later disk has applied nothing that the images lack.
fn with_only_later_claims() -> Trio {
    let mut trio = with_leaves();
    trio.run_ms(SETTLE_MS);
    let images = OTHERS.map(|id| trio.disk(id).clone());
    trio.hold(|packet| packet.is(Kind::Append));
    cut_power(&mut trio, &ALL);
    trio.suspend(FORKED);
    trio.hold(|_| false);
    OTHERS.into_iter().zip(images).for_each(|(id, image)| *trio.disk(id) = image);
    cut_power(&mut trio, &OTHERS);
    OTHERS.into_iter().for_each(|id| drop(trio.ask(id, &AdminRequest::Vouch).unwrap()));
    trio.run_ms(1500);
    trio.write(OTHERS[0], "right");
    trio
}

/// The word raises its term as far as that of the others, whose writes it still lacks (bug 499).
#[test]
fn the_claims_of_a_later_disk_that_is_vouched_for_too_fence_nobody() {
    let mut trio = with_only_later_claims();
    let roster = trio.machine(OTHERS[0]).env.roster.clone();
    OTHERS.into_iter().for_each(|id| trio.suspend(id));
    cut_power(&mut trio, &[FORKED]);
    trio.machine_mut(FORKED).env.net.cx.roster = roster;
    trio.ask(FORKED, &AdminRequest::Vouch).unwrap();
    trio.run_until(|trio| trio.proof(FORKED) == ProofStatus::Proven);
    OTHERS.into_iter().for_each(|id| trio.resume(id));
    trio.run_ms(3000);
    assert_eq!(ALL.map(|id| trio.machine(id).eviction()), [None; 3]);
    assert_eq!((trio.call(OTHERS[0], get()), trio.proof(FORKED)), (found("right"), ProofStatus::Forked));
}

/// Only the claims of the later disk differ (bug 499).
#[test]
fn the_claims_of_a_later_disk_whose_log_shows_no_fork_fence_nobody() {
    let mut trio = with_only_later_claims();
    trio.restart(FORKED);
    trio.machine_mut(FORKED).env.net.cx.roster = trio.machine(OTHERS[0]).env.roster.clone();
    trio.run_ms(3000);
    assert_eq!(ALL.map(|id| trio.machine(id).eviction()), [None; 3]);
    assert_eq!((trio.call(OTHERS[0], get()), trio.proof(FORKED)), (found("right"), ProofStatus::Forked));
}

/// The image has had no majority in this group, but may have the only copy of what its other groups took (bug 499).
#[test]
fn an_image_that_has_logged_nothing_since_it_was_vouched_for_runs_on_when_a_later_disk_returns() {
    let (mut trio, [restored, absent]) = (with_leaves(), OTHERS);
    let image = trio.disk(restored).clone();
    cut_power(&mut trio, &ALL);
    let leader = await_leader(&mut trio);
    trio.write(leader, "right");
    [FORKED, absent].into_iter().for_each(|id| trio.suspend(id));
    *trio.disk(restored) = image;
    cut_power(&mut trio, &[restored]);
    trio.ask(restored, &AdminRequest::Vouch).unwrap();
    trio.run_until(|trio| trio.proof(restored) == ProofStatus::Proven);
    [FORKED, absent].into_iter().for_each(|id| trio.restart(id));
    trio.run_ms(3000);
    assert_eq!(trio.machine(restored).eviction(), None);
    demand_true_copy(&mut trio, restored);
}

/// No leader is left to tell it. Only a replica that is kept can be saved, and no loss is accepted before that (bug 499).
#[test]
fn a_later_disk_is_kept_beside_the_last_member_of_a_history_that_was_vouched_for() {
    let (mut trio, [restored, emptied]) = (with_later_claims(5), OTHERS);
    trio.disk(emptied).restore(Disk::default());
    for id in [FORKED, emptied] {
        trio.restart(id);
        trio.machine_mut(id).env.net.cx.roster = trio.machine(restored).env.roster.clone();
    }
    // The empty disk takes the later claims first.
    trio.suspend(restored);
    trio.run_ms(1000);
    trio.resume(restored);
    trio.run_ms(3000);
    assert_eq!((trio.machine(restored).eviction(), trio.proof(FORKED)), (None, ProofStatus::Forked));

    let machine = trio.machine_mut(FORKED);
    machine.replicas.drop_replica(GROUP, &mut machine.env);
    trio.run_ms(3000);
    assert_eq!(trio.proof(emptied), ProofStatus::MajorityForgot { forgetful: true });
}

#[test]
fn a_later_disk_is_kept_if_the_history_that_was_vouched_for_loses_power_as_it_returns() {
    let mut trio = with_later_claims(5);
    let roster = trio.machine(OTHERS[0]).env.roster.clone();
    for id in ALL {
        trio.disk(id).reboot();
        trio.restart(id);
        trio.machine_mut(id).env.net.cx.roster = roster.clone();
    }
    trio.run_ms(3000);
    assert_eq!(ALL.map(|id| trio.proof(id) == ProofStatus::Forked), [true, false, false]);
}

/// Returns a group with two histories, each of which has gone on by one word. [`FORKED`] has the first, and is off.
/// In each, the key gets the value, or else a leader is elected and commits nothing.
fn with_two_vouched_histories([first, second]: [Option<&'static str>; 2], has_later_claims: bool) -> Trio {
    let mut trio = with_leaves();
    trio.run_ms(SETTLE_MS);
    let images = OTHERS.map(|id| trio.disk(id).clone());
    let go_on = |trio: &mut Trio, absent, present: [MachineId; 2], value: Option<&'static str>| {
        trio.hold(move |packet| value.is_none() && packet.is(Kind::AppendReply));
        trio.suspend(absent);
        cut_power(trio, &present);
        present.into_iter().for_each(|id| drop(trio.ask(id, &AdminRequest::Vouch).unwrap()));
        trio.run_ms(1500);
        if let Some(value) = value {
            trio.write(present[0], value);
        }
        trio.run_ms(SETTLE_MS);
        assert!(present.iter().all(|&id| {
            trio.machine(id).replicas.get(GROUP).unwrap().core().consensus.last().term.leaps() == 1
        }));
    };
    if has_later_claims {
        trio.hold(|packet| packet.is(Kind::Append) || packet.is(Kind::Vote));
        cut_power(&mut trio, &ALL);
    }
    go_on(&mut trio, OTHERS[0], [FORKED, OTHERS[1]], first);
    OTHERS.into_iter().zip(images).for_each(|(id, image)| *trio.disk(id) = image);
    go_on(&mut trio, FORKED, OTHERS, second);
    trio
}

/// Restarts all three with one roster, as they have if the roster's group is elsewhere.
fn restart_with_one_roster(trio: &mut Trio) {
    let roster = trio.machine(OTHERS[0]).env.roster.clone();
    for id in ALL {
        trio.restart(id);
        trio.machine_mut(id).env.net.cx.roster = roster.clone();
    }
    trio.hold(|_| false);
    trio.run_ms(3000);
}

fn may_be_saved(trio: &Trio) -> [bool; 3] {
    ALL.map(|id| trio.machine(id).status().unsalvaged.contains(&GROUP))
}

/// Nothing says which word came last, so the operator chooses (bug 499).
#[test]
fn either_of_two_vouched_histories_can_be_saved_if_neither_has_a_majority() {
    let [restored, emptied] = OTHERS;
    for (saved, chosen) in [(FORKED, restored), (restored, FORKED)] {
        let mut trio = with_two_vouched_histories([Some("wrong"), Some("right")], true);
        trio.disk(emptied).restore(Disk::default());
        restart_with_one_roster(&mut trio);
        assert_eq!(may_be_saved(&trio), [true, true, false]);

        trio.ask(saved, &AdminRequest::Recover(RecoveryRequest::Discard(GROUP))).unwrap();
        trio.run_ms(3000);
        assert_eq!(may_be_saved(&trio), [false; 3]);
        assert_eq!((trio.machine(chosen).eviction(), trio.proof(chosen)), (None, ProofStatus::Proven));
        for id in [saved, emptied] {
            assert_eq!(trio.proof(id), ProofStatus::MajorityForgot { forgetful: true });
        }
    }
}

/// The empty replica has had the reports of both histories, and no log can match them both (bug 499).
#[test]
fn an_empty_replica_stops_waiting_for_a_history_that_an_operator_has_dropped() {
    let [restored, emptied] = OTHERS;
    let mut trio = with_two_vouched_histories([Some("wrong"), Some("right")], false);
    trio.disk(emptied).restore(Disk::default());
    restart_with_one_roster(&mut trio);
    assert_eq!(trio.proof(emptied), ProofStatus::CatchingUp);

    let (saved, chosen) = if may_be_saved(&trio)[0] { (FORKED, "right") } else { (restored, "wrong") };
    trio.ask(saved, &AdminRequest::Recover(RecoveryRequest::Discard(GROUP))).unwrap();
    trio.run_ms(5000);
    assert_eq!(ALL.map(|id| trio.proof(id)), [const { ProofStatus::Proven }; 3]);
    assert_eq!(trio.call(emptied, get()), found(chosen));
}

#[test]
fn of_two_vouched_histories_the_one_with_a_majority_goes_on() {
    let mut trio = with_two_vouched_histories([Some("wrong"), Some("right")], true);
    restart_with_one_roster(&mut trio);
    assert_eq!(may_be_saved(&trio), [true, false, false]);
    assert_eq!(trio.call(OTHERS[0], get()), found("right"));
}

/// Both logs have leapt once, and no fork shows (bug 499).
#[test]
fn the_claims_of_a_vouched_history_fence_nobody_while_either_leap_is_unapplied() {
    let evictions = [[None, Some("right")], [Some("wrong"), None]].map(|values| {
        let mut trio = with_two_vouched_histories(values, true);
        restart_with_one_roster(&mut trio);
        ALL.map(|id| trio.machine(id).eviction())
    });
    assert_eq!(evictions, [[None; 3]; 2]);
}

/// Returns a group with one history, and an image that the first of [`OTHERS`] had just after a word, before it knew the leap
/// to be committed. All three have since made claims, by processes that are gone.
fn with_image_of_uncommitted_leap() -> (Trio, Disk) {
    let mut trio = with_leaves();
    trio.hold(|packet| packet.is(Kind::AppendReply));
    trio.suspend(FORKED);
    cut_power(&mut trio, &OTHERS);
    OTHERS.into_iter().for_each(|id| drop(trio.ask(id, &AdminRequest::Vouch).unwrap()));
    trio.run_until(|trio| OTHERS.iter().all(|&id| trio.last_logged(id).term.leaps() == 1));
    trio.run_ms(10);
    let image = trio.disk(OTHERS[0]).clone();
    trio.hold(|_| false);
    trio.restart(FORKED);
    trio.run_ms(3000);
    cut_power(&mut trio, &ALL);
    ALL.into_iter().for_each(|id| trio.restart(id));
    let leader = await_leader(&mut trio);
    trio.write(leader, "right");
    (trio, image)
}

/// Bug 561: it took its own group's claims for another history's, and waited for ever.
#[test]
fn an_old_disk_from_just_after_a_word_is_rebuilt() {
    let ((mut trio, image), restored) = (with_image_of_uncommitted_leap(), OTHERS[0]);
    trio.disk(restored).restore(image);
    trio.restart(restored);
    demand_true_copy(&mut trio, restored);
}

/// Puts the whole machine back to that image, with its mark, and gives it time to find out.
fn with_machine_from_just_after_a_word() -> Trio {
    let (mut trio, image) = with_image_of_uncommitted_leap();
    *trio.disk(OTHERS[0]) = image;
    cut_power(&mut trio, &[OTHERS[0]]);
    demand_no_wrong_answer(&mut trio, OTHERS[0]);
    trio.run_ms(3000);
    trio
}

/// Bug 561. It might have had the only copy of another history's writes.
#[test]
fn a_machine_from_just_after_a_word_is_reported_and_can_be_rebuilt() {
    let (mut trio, restored) = (with_machine_from_just_after_a_word(), OTHERS[0]);
    assert_eq!((trio.proof(restored), may_be_saved(&trio)), (ProofStatus::Forked, [false, true, false]));
    trio.ask(restored, &AdminRequest::Recover(RecoveryRequest::Discard(GROUP))).unwrap();
    demand_true_copy(&mut trio, restored);
}

/// Lets the machines set replicas aside, and demands that this one then has a true copy. Returns its stashes.
fn demand_set_aside(trio: &mut Trio, id: MachineId) -> Vec<GroupId> {
    assert_eq!(trio.proof(id), ProofStatus::Forked);
    trio.set_limits(Limits::default());
    demand_true_copy(trio, id);
    trio.restart(id);
    trio.run_ms(3000);
    assert_eq!(
        ALL.map(|id| (trio.proof(id), trio.machine(id).eviction())),
        [const { (ProofStatus::Proven, None) }; 3]
    );
    trio.machine(id).status().unsalvaged
}

/// Bug 561. Its whole log is a part of the group's, but no heartbeat shows that.
#[test]
fn a_machine_from_just_after_a_word_catches_up_by_itself() {
    demand_set_aside(&mut with_machine_from_just_after_a_word(), OTHERS[0]);
}

#[test]
fn a_replica_with_another_history_or_other_claims_is_set_aside_and_rebuilt() {
    let mut trios = vec![with_kept_replica()];
    for mut trio in [with_later_claims(5), with_later_claims(60), with_only_later_claims()] {
        trio.restart(FORKED);
        trio.machine_mut(FORKED).env.net.cx.roster = trio.machine(OTHERS[0]).env.roster.clone();
        trio.run_ms(3000);
        trios.push(trio);
    }
    trios.push(with_two_vouched_histories([Some("wrong"), Some("right")], true));
    restart_with_one_roster(trios.last_mut().unwrap());
    for mut trio in trios {
        let records = |trio: &Trio, group| {
            trio.machine(FORKED).replicas.get(group).unwrap().core().state.nodes.total().records
        };
        let kept = records(&trio, GROUP);
        let stashes = demand_set_aside(&mut trio, FORKED);
        assert_eq!(Vec::from_iter(stashes.into_iter().map(|stash| records(&trio, stash))), [kept]);
    }
}

/// An operator may yet choose its history.
#[test]
fn a_kept_replica_stays_as_it_is_while_its_group_does_not_serve() {
    let mut trio = with_kept_replica();
    let kept = trio.nodes(FORKED);
    trio.suspend(OTHERS[0]);
    trio.run_ms(3000);
    trio.set_limits(Limits::default());
    trio.run_ms(20_000);
    assert_eq!((trio.proof(FORKED), trio.nodes(FORKED)), (ProofStatus::Forked, kept));
}

/// Expected to fail (bug 567). Only one machine goes back, but it takes a member that lags for a later disk of another history.
#[test]
#[should_panic(expected = "the group stays down, and the member is Forked")]
fn known_567_an_image_does_not_stop_a_member_that_has_lagged_since_a_word() {
    let (mut trio, lagging, [restored, sound]) = (with_leaves(), FORKED, OTHERS);
    trio.suspend(lagging);
    cut_power(&mut trio, &OTHERS);
    OTHERS.into_iter().for_each(|id| drop(trio.ask(id, &AdminRequest::Vouch).unwrap()));
    trio.run_ms(1500);
    trio.write(restored, "right");
    trio.run_ms(SETTLE_MS);
    let image = trio.disk(restored).clone();
    trio.hold(move |packet| packet.to == lagging && packet.raft().is_some());
    cut_power(&mut trio, &ALL);

    trio.suspend(sound);
    *trio.disk(restored) = image;
    [restored, lagging].into_iter().for_each(|id| trio.restart(id));
    trio.hold(|_| false);
    trio.run_ms(1500);
    trio.restart(sound);
    trio.run_ms(SETTLE_MS);
    let proof = trio.proof(lagging);
    assert_eq!(trio.call(sound, get()), found("right"), "the group stays down, and the member is {proof:?}");
}

/// Raft takes the first entries of both leaders for one, since they have one index and one term.
#[test]
fn two_vouched_histories_with_one_term_do_not_mix_unnoticed() {
    for first in [None, Some("wrong")] {
        let mut trio = with_two_vouched_histories([first, Some("right")], false);
        let terms = ALL.map(|id| trio.machine(id).replicas.get(GROUP).unwrap().core().consensus.last().term);
        assert_eq!(terms, [terms[0]; 3]);
        trio.restart(FORKED);
        trio.machine_mut(FORKED).env.net.cx.roster = trio.machine(OTHERS[0]).env.roster.clone();
        demand_no_wrong_answer(&mut trio, FORKED);
        let [later, restored, _] =
            ALL.map(|id| trio.machine(id).replicas.get(GROUP).unwrap().core().consensus.applied_prefix());
        // A snapshot may replace an entry that was never committed.
        let is_true_copy = later == restored && trio.nodes(FORKED) == trio.nodes(OTHERS[0]);
        assert!(trio.proof(FORKED) == ProofStatus::Forked || (first.is_none() && is_true_copy));
        assert_eq!(trio.call(OTHERS[0], get()), found("right"));
    }
}

#[test]
fn rosters_fork_when_images_are_vouched_for() {
    let mut trio = with_later_claims(5);
    let [later, restored] = [FORKED, OTHERS[0]].map(|id| trio.machine(id).roster());
    assert!(restored.has_forked_from(later.edition, later.ancestry()));
    trio.restart(FORKED);
    trio.run_ms(3000);
    for machine in ALL.map(|id| trio.machine(id)) {
        assert_eq!((machine.stands_aside(), machine.eviction()), (true, None));
    }
}

/// The machines hear of the later roster before their group has made an edition. It must not go on making editions that
/// nobody heeds.
#[test]
fn a_rosters_group_that_is_behind_the_roster_of_its_machines_has_lost_data() {
    let (mut trio, later) = with_roster_gone_back(40);
    let image = std::mem::replace(trio.disk(FORKED), later);
    trio.restart(FORKED);
    let roster = trio.machine(FORKED).roster().clone();
    *trio.disk(FORKED) = image;
    trio.restart(FORKED);
    ALL.into_iter().for_each(|id| trio.machine_mut(id).adopt_roster(roster.clone()));
    trio.run_ms(5000);
    let change = AdminRequest::Set(Setting::RepairAfter(Duration::from_secs(420)));
    assert!(trio.ask(FORKED, &change).is_err(), "a change was confirmed, and has no effect");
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
