//! Histories that an operator's word has let go on, and the disks that return from before or after it.

use super::*;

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

/// Bug 661. The finding stands for that of a mate on an old disk, which takes a member that lags for one of another history.
#[test]
fn a_kept_replica_that_only_lags_behind_its_own_leader_is_not_set_aside() {
    let mut trio = Trio::new();
    let [leader, lagging, _] = trio.roles();
    trio.write(leader, "old");
    trio.run_ms(2000);
    trio.hold(move |packet| packet.to == lagging && packet.is(Kind::Append));
    trio.write(leader, "right");
    trio.run_ms(200);
    let machine = trio.machine_mut(lagging);
    machine.replicas.get_mut(GROUP).unwrap().keep(&mut machine.env.storage);
    trio.run_ms(1000);
    assert_eq!(trio.proof(lagging), ProofStatus::Forked, "it has dropped its replica");
    trio.hold(|_| false);
    demand_true_copy(&mut trio, lagging);
    assert_eq!(trio.machine(lagging).status().unsalvaged, []);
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
