//! Machines that restart need proof that no recovery has retired their groups (Rule 11).

use std::time::Duration;

use rightlink_census::diagnosis::{Advice, activities, advice, problems};
use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_protocol::{Format, MachineId, Moment};
use rightlink_sim::Violation;
use rightlink_sim::world::{Crash, Fault, Injury, Party, Setup, World};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);

/// Returns the cluster, a majority of its first group, and all the other machines.
fn cluster(machines: u32) -> Result<(World, Vec<MachineId>, Vec<MachineId>)> {
    cluster_with(Setup { machines, ..Setup::default() })
}

/// By default, machines that reboot beside a lost disk need the word for their disks.
fn with_trusted_watermarks() -> Setup {
    Setup { machines: 5, trusts_watermarks: true, ..Setup::default() }
}

fn cluster_with(setup: Setup) -> Result<(World, Vec<MachineId>, Vec<MachineId>)> {
    let mut world = World::new(setup);
    world.await_groups()?;
    let pair = world.roster().members_of(FIRST_GROUP)[..2].to_vec();
    let others = world.machines().into_iter().filter(|id| !pair.contains(id)).collect();
    Ok((world, pair, others))
}

fn kill(world: &mut World, machines: &[MachineId]) -> Result {
    machines.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, Crash::Kill)))
}

fn restart(world: &mut World, machines: &[MachineId]) -> Result {
    machines.iter().try_for_each(|&machine| world.inject(Fault::Restart(machine)))
}

fn cut(world: &mut World, these: &[MachineId], those: &[MachineId]) -> Result {
    let parties = |machines: &[MachineId]| machines.iter().copied().map(Party::Machine).collect();
    world.inject(Fault::Cut(parties(these), parties(those)))
}

fn first_group_elects(world: &mut World) -> Result<bool> {
    world.run_until(10 * SECOND, |world| world.leader_of(FIRST_GROUP).is_some())
}

fn retire_first_group() -> Result<(World, Vec<MachineId>, Vec<MachineId>)> {
    let (mut world, pair, others) = cluster(6)?;
    kill(&mut world, &pair)?;
    world.run_for(2 * SECOND)?;
    let groups = world.roster().groups.keys().copied();
    let lost: Vec<_> = groups.filter(|&group| world.leader_of(group).is_none()).collect();
    assert_eq!(world.accept_loss(&lost, &others)?, Ok(()));
    Ok((world, pair, others))
}

#[test]
fn closed_ports_do_not_let_a_retired_majority_elect_a_leader() -> Result {
    let (mut world, pair, others) = retire_first_group()?;
    kill(&mut world, &others)?;
    restart(&mut world, &pair)?;
    assert!(!first_group_elects(&mut world)?);
    restart(&mut world, &others)?;
    world.await_groups()
}

#[test]
fn silence_does_not_let_a_retired_majority_elect_a_leader() -> Result {
    let (mut world, pair, others) = retire_first_group()?;
    cut(&mut world, &pair, &others)?;
    restart(&mut world, &pair)?;
    assert!(!first_group_elects(&mut world)?);
    Ok(())
}

/// Retires the first group, and stops every machine. It also returns two others, with which the pair is a majority.
fn retire_and_stop() -> Result<(World, Vec<MachineId>, Vec<MachineId>)> {
    let (mut world, pair, others) = retire_first_group()?;
    let all = world.machines();
    kill(&mut world, &all)?;
    Ok((world, pair, others[..2].to_vec()))
}

#[test]
fn most_of_the_machines_do_not_let_a_retired_majority_elect_a_leader() -> Result {
    let (mut world, pair, others) = retire_and_stop()?;
    restart(&mut world, &pair)?;
    assert!(!first_group_elects(&mut world)?);
    restart(&mut world, &others)?;
    assert!(!first_group_elects(&mut world)?);
    assert!(pair.iter().all(|&id| world.machine(id).unwrap().roster().has_removed_group(FIRST_GROUP)));
    Ok(())
}

/// They are back on the old roster. A second start changes nothing.
#[test]
fn a_machine_whose_disk_has_forgotten_a_recovery_is_no_witness() -> Result {
    for (how, keeps_watermark) in [(Crash::Kill, true), (Crash::PowerCut, true), (Crash::PowerCut, false)] {
        let (mut world, pair, others) = retire_and_stop()?;
        restart(&mut world, &others)?;
        crash(&mut world, &others, how)?;
        for &machine in &others {
            world.inject(Fault::Injure(machine, Injury::DamageStore))?;
            if !keeps_watermark {
                world.inject(Fault::Injure(machine, Injury::LoseWatermark))?;
            }
        }
        for _ in 0..2 {
            restart(&mut world, &[&pair[..], &others].concat())?;
            assert!(!first_group_elects(&mut world)?, "after {how:?}");
            assert!(world.machine(pair[0]).unwrap().status().unheard.contains(&others[0]));
            kill(&mut world, &others)?;
        }
    }
    Ok(())
}

#[test]
fn a_lost_disk_holds_nothing_up_if_its_watermark_knows_of_no_recovery() -> Result {
    let (mut world, pair, others) = cluster_with(with_trusted_watermarks())?;
    let all = world.machines();
    all.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, Crash::PowerCut)))?;
    world.inject(Fault::Injure(others[0], Injury::Wipe))?;
    restart(&mut world, &[pair, others].concat())?;
    world.await_groups()
}

fn crash(world: &mut World, machines: &[MachineId], crash: Crash) -> Result {
    machines.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, crash)))
}

fn serving_groups(world: &World) -> usize {
    let running = world.machines().into_iter().filter_map(|id| world.machine(id));
    running.flat_map(|machine| machine.status().replicas).filter(|replica| replica.serving).count()
}

/// Each new computer becomes an elector, so the next restart has a majority again.
#[test]
fn every_computer_can_be_replaced_in_turn_during_a_power_cut() -> Result {
    let (mut world, ..) = cluster_with(with_trusted_watermarks())?;
    let all = world.machines();
    for &replaced in &all {
        crash(&mut world, &all, Crash::PowerCut)?;
        for injury in [Injury::Wipe, Injury::LoseWatermark] {
            world.inject(Fault::Injure(replaced, injury))?;
        }
        restart(&mut world, &all)?;
        world.await_groups()?;
    }
    Ok(())
}

#[test]
fn a_whole_cluster_waits_for_a_majority_and_no_longer() -> Result {
    for machines in [4, 5, 40] {
        let (mut world, pair, others) = cluster(machines)?;
        let all = [pair, others].concat();
        let half = all.len() / 2;
        kill(&mut world, &all)?;
        restart(&mut world, &all[..half])?;
        for word in [AdminRequest::Vouch, AdminRequest::VouchForRoster] {
            all[..half].iter().for_each(|&machine| world.tell(machine, &word));
        }
        assert!(!first_group_elects(&mut world)?, "with {machines} machines");
        let said = problems(&world.status(World::run_for)?).join("\n");
        assert!(said.contains(&format!("A restart needs {} of the {machines} machines", half + 1)), "{said}");
        assert!(said.contains("`rightlink fork ") && !said.contains("`rightlink vouch"), "{said}");
        restart(&mut world, &[all[half]])?;
        assert!(first_group_elects(&mut world)?, "with {machines} machines");
    }
    Ok(())
}

/// Only the groups of the dead machine wait, since their other members may have been rolled back.
#[test]
fn after_a_power_cut_of_300_machines_with_one_dead_98_percent_of_the_groups_serve_within_10_seconds() -> Result
{
    let (mut world, ..) = cluster(300)?;
    let (all, groups) = (world.machines(), world.roster().groups.len());
    crash(&mut world, &all, Crash::PowerCut)?;
    restart(&mut world, &all[1..])?;
    let deadline = world.now() + 10 * SECOND;
    while 100 * serving_groups(&world) < 98 * groups {
        assert!(world.now() < deadline, "{} of {groups} groups serve", serving_groups(&world));
        world.run_for(SECOND / 10)?;
    }
    println!(
        "{} of {groups} groups serve, {:?} before the deadline",
        serving_groups(&world),
        deadline - world.now()
    );
    assert!(world.coverage().reached[&Moment::RoundShared] >= 290);
    Ok(())
}

#[test]
fn six_machines_that_stop_and_start_do_not_wait_for_a_seventh_that_was_replaced() -> Result {
    let mut setup = Setup { machines: 6, ..Setup::default() };
    setup.settings.repair_after = 5 * SECOND;
    let (mut world, pair, _) = cluster_with(setup)?;
    kill(&mut world, &pair[..1])?;
    world.inject(Fault::Join)?;
    world.run_for(30 * SECOND)?;
    let rest: Vec<_> = world.machines().into_iter().filter(|&id| id != pair[0]).collect();
    world.stop(&rest)?;
    restart(&mut world, &rest)?;
    world.run_for(2 * SECOND)?;
    assert_eq!((rest.len(), serving_groups(&world)), (6, world.roster().groups.len()));
    Ok(())
}

/// After a power cut, that is the word for the disks that share a group with the dead machine.
#[test]
fn at_most_one_command_brings_back_a_cluster_that_has_restarted_without_a_dead_machine() -> Result {
    let ways = [Format::OLDEST_SERVED, Format::NEWEST]
        .map(|format| [(format, Crash::Kill), (format, Crash::PowerCut)])
        .concat();
    for (machines, (format, how)) in [3, 20].into_iter().flat_map(|n| ways.iter().map(move |&way| (n, way))) {
        let (mut world, ..) = cluster_with(Setup { machines, format, ..Setup::default() })?;
        let all = world.machines();
        crash(&mut world, &all, how)?;
        restart(&mut world, &all[1..])?;
        world.run_for(5 * SECOND)?;
        if how != Crash::Kill {
            let Advice::Vouch { machines } = advice(&world.status(World::run_for)?).remove(0) else {
                panic!("no word is asked for after {how:?}");
            };
            machines.into_iter().for_each(|machine| world.tell(machine, &AdminRequest::Vouch));
            world.run_for(5 * SECOND)?;
        }
        assert!(world.status(World::run_for)?.is_serving(), "{machines} machines, format {format}, {how:?}");
    }
    Ok(())
}

/// The machine that left has erased its disk. No checkpoint has saved the roster since, but its own group has it in its log.
#[test]
fn a_machine_that_has_just_been_drained_is_not_waited_for() -> Result {
    let (mut world, pair, others) = cluster(5)?;
    world.tell(pair[0], &AdminRequest::Drain(others[0]));
    assert!(world.run_until(60 * SECOND, |world| world.machine(others[0]).is_none())?);
    world.run_for(SECOND / 10)?;
    let rest = world.machines();
    rest.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, Crash::PowerCut)))?;
    restart(&mut world, &rest)?;
    world.await_groups()
}

/// The dead machine has no seats left, so its removal is the last entry of the roster's group, and no log says that it is committed.
#[test]
fn a_dead_machine_that_has_just_been_drained_is_not_waited_for() -> Result {
    for seed in 0..4 {
        let mut setup = Setup { seed, machines: 5 + seed as u32 % 3, ..Setup::default() };
        setup.settings.repair_after = 5 * SECOND;
        let mut world = World::new(setup);
        world.await_groups()?;
        let all = world.machines();
        let (dead, rest) = (all[0], &all[1..]);
        kill(&mut world, &[dead])?;
        world.run_for(30 * SECOND)?;
        world.tell(rest[0], &AdminRequest::Drain(dead));
        assert!(world.run_until(60 * SECOND, |world| world.roster().has_removed_machine(dead))?);
        // Time for a sync, and not for a checkpoint.
        world.run_for(10 * world.setup().sync_time)?;
        rest.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, Crash::PowerCut)))?;
        restart(&mut world, rest)?;
        assert!(first_group_elects(&mut world)?, "seed {seed}");
    }
    Ok(())
}

/// Each erases itself once it is removed, so the electorate must have done with it by then.
#[test]
fn most_of_the_machines_can_be_drained_at_once() -> Result {
    let (mut world, ..) = cluster(9)?;
    let all = world.machines();
    all[..6].iter().for_each(|&machine| world.tell(all[8], &AdminRequest::Drain(machine)));
    world.run_for(SECOND)?;
    world.await_drains()?;
    assert_eq!(world.machines(), all[6..]);
    kill(&mut world, &all[6..])?;
    restart(&mut world, &all[7..])?;
    assert!(first_group_elects(&mut world)?);
    Ok(())
}

#[test]
fn in_format_9_a_dead_elector_holds_up_no_drain_and_status_says_that_it_holds_up_revocations() -> Result {
    let (mut world, pair, dead) =
        cluster_with(Setup { machines: 3, format: Format::V9, ..Setup::default() })?;
    kill(&mut world, &dead)?;
    for _ in 0..3 {
        world.inject(Fault::Join)?;
        world.run_for(2 * SECOND)?;
    }
    world.tell(pair[0], &AdminRequest::Set(Setting::RepairAfter(SECOND)));
    world.tell(pair[0], &AdminRequest::Drain(pair[1]));
    world.run_for(30 * SECOND)?;
    let said = activities(&world.status(World::run_for)?).join("\n");
    assert!(said.contains(&format!("(waiting for: {}). Start or drain them", dead[0])), "{said}");
    assert!(world.roster().has_removed_machine(pair[1]) && !world.revoke("first", pair[0])?);
    world.tell(pair[0], &AdminRequest::Drain(dead[0]));
    assert!(world.run_until(30 * SECOND, |world| world.roster().machines.len() == 4)?);
    assert!(world.revoke("second", pair[0])?);
    Ok(())
}

#[test]
fn a_dead_elector_holds_up_neither_a_drain_nor_a_revocation() -> Result {
    let (mut world, pair, dead) = cluster(3)?;
    kill(&mut world, &dead)?;
    for _ in 0..3 {
        world.inject(Fault::Join)?;
        world.run_for(2 * SECOND)?;
    }
    world.tell(pair[0], &AdminRequest::Set(Setting::RepairAfter(SECOND)));
    world.tell(pair[0], &AdminRequest::Drain(pair[1]));
    world.run_for(30 * SECOND)?;
    assert!(world.roster().has_removed_machine(pair[1]) && world.revoke("first", pair[0])?);
    Ok(())
}

#[test]
fn one_machine_that_has_kept_running_is_no_proof() -> Result {
    let (mut world, pair, others) = cluster(9)?;
    kill(&mut world, &[&pair[..], &others[..6]].concat())?;
    restart(&mut world, &pair)?;
    assert!(!first_group_elects(&mut world)?);
    Ok(())
}
