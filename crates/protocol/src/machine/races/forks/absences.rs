//! A replica with another history is kept although its group has been removed, or has gone on for many terms.

use super::*;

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
