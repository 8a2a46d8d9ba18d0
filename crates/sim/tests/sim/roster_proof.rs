//! Machines that restart need proof that no recovery has retired their groups (Rule 11).

use std::time::Duration;

use rightlink_census::diagnosis::{Advice, advice, problems};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_sim::Violation;
use rightlink_sim::world::{Crash, Fault, Injury, Party, Setup, World};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);

/// Returns the cluster, a majority of its first group, and all the other machines.
fn cluster(machines: u32) -> Result<(World, Vec<MachineId>, Vec<MachineId>)> {
    cluster_with(Setup { machines, ..Setup::default() })
}

/// By default, machines that reboot beside a lost disk need the word for their disks, which would cover their rosters too.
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

/// Retires the first group, and stops every machine. It also returns the group's one survivor.
fn retire_on_one_survivor() -> Result<(World, Vec<MachineId>, MachineId)> {
    let (mut world, pair, others) = retire_first_group()?;
    let all = world.machines();
    kill(&mut world, &all)?;
    Ok((world, pair, others[0]))
}

#[test]
fn most_of_the_machines_do_not_let_a_retired_majority_elect_a_leader() -> Result {
    let (mut world, pair, survivor) = retire_on_one_survivor()?;
    restart(&mut world, &pair)?;
    assert!(!first_group_elects(&mut world)?);
    restart(&mut world, &[survivor])?;
    assert!(!first_group_elects(&mut world)?);
    assert!(pair.iter().all(|&id| world.machine(id).unwrap().roster().has_removed_group(FIRST_GROUP)));
    Ok(())
}

/// The survivor answers with the old roster. A second start changes nothing.
#[test]
fn a_machine_whose_disk_has_forgotten_a_recovery_is_no_witness() -> Result {
    for (crash, keeps_watermark) in [(Crash::Kill, true), (Crash::PowerCut, true), (Crash::PowerCut, false)] {
        let (mut world, pair, survivor) = retire_on_one_survivor()?;
        restart(&mut world, &[survivor])?;
        world.inject(Fault::Crash(survivor, crash))?;
        world.inject(Fault::Injure(survivor, Injury::DamageStore))?;
        if !keeps_watermark {
            world.inject(Fault::Injure(survivor, Injury::LoseWatermark))?;
        }
        for _ in 0..2 {
            restart(&mut world, &[pair[0], pair[1], survivor])?;
            assert!(!first_group_elects(&mut world)?, "after {crash:?}");
            assert!(world.machine(pair[0]).unwrap().status().unheard.contains(&survivor));
            kill(&mut world, &[survivor])?;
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

/// Once the new computer has passed, its watermark makes it a witness.
#[test]
fn a_machine_with_neither_data_nor_a_watermark_takes_one_word_and_no_second() -> Result {
    let (mut world, _, others) = cluster_with(with_trusted_watermarks())?;
    let all = world.machines();
    let cut_power =
        |world: &mut World| all.iter().try_for_each(|&id| world.inject(Fault::Crash(id, Crash::PowerCut)));
    cut_power(&mut world)?;
    for injury in [Injury::Wipe, Injury::LoseWatermark] {
        world.inject(Fault::Injure(others[0], injury))?;
    }
    restart(&mut world, &all)?;
    world.vouch_for_roster_as_advised()?;
    world.await_groups()?;
    cut_power(&mut world)?;
    world.inject(Fault::Injure(others[0], Injury::Wipe))?;
    restart(&mut world, &all)?;
    world.await_groups()
}

#[test]
fn a_whole_cluster_waits_for_its_last_machine_and_no_longer() -> Result {
    for (machines, crash) in [(3, Crash::Kill), (5, Crash::PowerCut), (40, Crash::PowerCut)] {
        let (mut world, pair, others) = cluster(machines)?;
        let all = [pair, others].concat();
        let (last, rest) = all.split_last().unwrap();
        all.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, crash)))?;
        restart(&mut world, rest)?;
        assert!(!first_group_elects(&mut world)?, "with {machines} machines");
        let said = problems(&world.status(World::run_for)?).join("\n");
        assert!(said.contains(&format!("They wait for {last}:")), "{said}");
        restart(&mut world, &[*last])?;
        world.await_groups()?;
    }
    Ok(())
}

/// After a power cut, the word for the disks that share a group with the dead machine is also the word for the roster.
#[test]
fn one_command_brings_back_a_cluster_that_has_restarted_without_a_dead_machine() -> Result {
    for (machines, crash) in [3, 5, 40].into_iter().flat_map(|n| [(n, Crash::Kill), (n, Crash::PowerCut)]) {
        let (mut world, ..) = cluster(machines)?;
        let all = world.machines();
        all.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, crash)))?;
        restart(&mut world, &all[1..])?;
        assert!(!first_group_elects(&mut world)?);
        match (advice(&world.status(World::run_for)?).remove(0), crash) {
            (Advice::VouchForRoster { machine }, Crash::Kill) => world.vouch_for_roster(machine)?,
            (Advice::Vouch { machines }, Crash::PowerCut) => {
                machines.into_iter().for_each(|machine| world.tell(machine, &AdminRequest::Vouch))
            }
            other => panic!("{other:?}"),
        }
        world.run_for(5 * SECOND)?;
        assert!(world.status(World::run_for)?.is_serving(), "with {machines} machines, after {crash:?}");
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

/// The drained machine runs on, since no leader can tell it that its replicas are elsewhere. It waits for proof too, but
/// no member asks it, so a word for its roster would reach nobody.
#[test]
fn the_word_for_a_roster_goes_to_a_member_and_not_to_a_drained_machine() -> Result {
    let mut setup = with_trusted_watermarks();
    setup.settings.repair_after = 5 * SECOND;
    let (mut world, ..) = cluster_with(setup)?;
    let all = world.machines();
    let (drained, bare, members) = (all[0], all[1], &all[1..]);
    kill(&mut world, &[drained])?;
    world.run_for(30 * SECOND)?;
    world.tell(bare, &AdminRequest::Drain(drained));
    assert!(world.run_until(60 * SECOND, |world| world.roster().has_removed_machine(drained))?);
    world.run_for(5 * SECOND)?;
    members.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, Crash::PowerCut)))?;
    for injury in [Injury::Wipe, Injury::LoseWatermark] {
        world.inject(Fault::Injure(bare, injury))?;
    }
    restart(&mut world, &all)?;
    assert!(!first_group_elects(&mut world)?);
    let straggler = world.machine(drained).expect("the drained machine still runs");
    assert!(straggler.roster().has_removed_machine(drained) && straggler.status().lacks_roster_proof);
    world.vouch_for_bare_machines()?;
    assert!(first_group_elects(&mut world)?);
    world.await_drains()
}

#[test]
fn one_machine_that_has_kept_running_is_proof_enough() -> Result {
    let (mut world, pair, others) = cluster(9)?;
    kill(&mut world, &[&pair[..], &others[..6]].concat())?;
    restart(&mut world, &pair)?;
    assert!(first_group_elects(&mut world)?);
    Ok(())
}

#[test]
fn a_minority_that_has_restarted_serves_on_the_word_that_status_asks_for() -> Result {
    let (mut world, pair, others) = cluster(5)?;
    kill(&mut world, &[&pair[..], &others].concat())?;
    restart(&mut world, &pair)?;
    assert!(!first_group_elects(&mut world)?);
    world.vouch_for_roster_as_advised()?;
    assert!(first_group_elects(&mut world)?);
    Ok(())
}
