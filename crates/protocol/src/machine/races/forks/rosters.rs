//! Machines whose rosters have two histories stand aside, and neither roster spreads.

use super::*;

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
