//! Restarts that seeds are unlikely to draw: each needs a long wait, or one moment in a machine's joining.

use std::time::Duration;

use bytes::Bytes;
use rightlink_census::diagnosis::problems;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::ProofStatus;
use rightlink_protocol::client::Error;
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, DiskHealth, Fault, Injury, Setup, TwinDisk, World};
use rightlink_wire::{Op, Write};

const SECOND: Duration = Duration::from_secs(1);

fn three_machines(seed: u64) -> Result<World, Violation> {
    let mut world = World::new(Setup { seed, ..Setup::default() });
    world.await_groups().map(|()| world)
}

fn join(world: &mut World) -> Result<MachineId, Violation> {
    world.inject(Fault::Join)?;
    assert!(world.run_until(10 * SECOND, |world| !world.is_joining())?);
    Ok(*world.machines().last().expect("one has just joined"))
}

fn cut_power(world: &mut World) -> Result<(), Violation> {
    for machine in world.machines() {
        world.inject(Fault::Crash(machine, Crash::PowerCut))?;
    }
    world.heal();
    world.await_groups()
}

#[test]
fn a_client_that_only_read_for_minutes_can_write_after_a_power_cut() -> Result<(), Violation> {
    let mut world = three_machines(0)?;
    let (client, key) = (world.add_client(ClientKind::Smart(world.machines())), Bytes::from("parcel"));
    world.run_for(200 * SECOND)?;
    world.call(client, Op::Get { key: key.clone() }, 5 * SECOND)?.result.expect("the read is served");
    cut_power(&mut world)?;
    let put = Op::Write { id: None, write: Write::Put { key, value: "scanned".into() } };
    world.call(client, put, 5 * SECOND)?.result.expect("the client's stamp is not in the future");
    Ok(())
}

#[test]
fn a_backup_from_when_it_was_the_only_voter_does_not_make_a_machine_a_leader() -> Result<(), Violation> {
    let mut world = three_machines(0)?;
    let newcomer = join(&mut world)?;
    let leads = |world: &World| world.machine(newcomer).is_some_and(|up| up.leaderships().next().is_some());
    assert!(world.run_until(SECOND, leads)?);
    world.run_for(Duration::from_millis(10))?;
    world.inject(Fault::Backup(newcomer))?;
    world.await_groups()?;

    world.inject(Fault::Crash(newcomer, Crash::PowerCut))?;
    world.inject(Fault::Injure(newcomer, Injury::RestoreWithWatermark))?;
    world.inject(Fault::Isolate(newcomer))?;
    world.inject(Fault::Restart(newcomer))?;
    assert!(!world.run_until(5 * SECOND, leads)?, "it elected itself, beside the group's real leader");
    world.heal();
    world.await_groups()
}

/// Two disks that alone held a write are restored from copies, and their first processes die before they log anything.
#[test]
fn a_start_that_fails_does_not_hide_that_a_disk_was_restored() -> Result<(), Violation> {
    for (seed, crash) in (0..12).zip([Crash::Kill, Crash::PowerCut].into_iter().cycle()) {
        let mut world = three_machines(seed)?;
        let (machines, key) = (world.machines(), Bytes::from("parcel"));
        let (absent, restored) = (machines[0], &machines[1..]);
        for &machine in restored {
            world.inject(Fault::Crash(machine, Crash::Kill))?;
            world.inject(Fault::Restart(machine))?;
            world.await_groups()?;
            world.inject(Fault::Backup(machine))?;
        }
        world.inject(Fault::Crash(absent, Crash::Kill))?;
        world.run_for(3 * SECOND)?;
        let client = world.add_client(ClientKind::Smart(machines.clone()));
        let put = Op::Write { id: None, write: Write::Put { key: key.clone(), value: "scanned".into() } };
        world.call(client, put, 5 * SECOND)?.result.expect("two machines serve");

        restored.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, crash)))?;
        for &machine in restored {
            world.inject(Fault::Injure(machine, Injury::Restore))?;
            if crash == Crash::Kill {
                // Only the mark is left to show it.
                world.inject(Fault::Injure(machine, Injury::LoseWatermark))?;
            }
            world.inject(Fault::Disk(machine, DiskHealth::Hung))?;
            world.inject(Fault::Restart(machine))?;
            world.inject(Fault::Crash(machine, crash))?;
        }
        world.heal();
        world.run_for(10 * SECOND)?;
        let result = world.call(client, Op::Get { key }, 5 * SECOND)?.result;
        assert!(matches!(result, Err(Error::Refused(_))), "seed {seed}: {result:?}");
    }
    Ok(())
}

/// The roster group grows from three to five. The founders' disks hang at one moment after another, so that
/// whatever its leader writes next reaches no disk but a learner's.
#[test]
fn a_group_recovers_from_a_power_cut_that_leaves_its_newest_entry_with_a_learner() -> Result<(), Violation> {
    for moment in 0..300 {
        let mut world = three_machines(moment)?;
        let founders = world.machines();
        join(&mut world)?;
        join(&mut world)?;
        world.run_for(Duration::from_millis(moment))?;
        for founder in founders {
            world.inject(Fault::Disk(founder, DiskHealth::Hung))?;
        }
        world.run_for(Duration::from_millis(100))?;
        cut_power(&mut world)?;
    }
    Ok(())
}

/// For all that the second machine knows, the lost disk alone had acknowledged writes. Seeds do not draw this fault,
/// since they demand that the cluster recovers.
#[cfg(debug_assertions)]
#[test]
fn a_group_refuses_if_the_disk_is_lost_that_its_other_member_takes_for_the_only_voter()
-> Result<(), Violation> {
    let injuries = [Injury::Wipe, Injury::DamageStore];
    for (seed, injury) in (0..10).zip(injuries.into_iter().cycle()) {
        let mut world = World::new(Setup { seed, machines: 1, ..Setup::default() });
        world.await_groups()?;
        let (first, key) = (MachineId(1), Bytes::from("parcel"));
        let client = world.add_client(ClientKind::Simple(first));
        let put = Op::Write { id: None, write: Write::Put { key: key.clone(), value: "scanned".into() } };
        world.call(client, put.clone(), SECOND)?.result.expect("the put is served");
        // A cluster of format 7 may have grown so.
        let second = rightlink_protocol::planted::Bug::GrowsFromOne.plant_during(|| join(&mut world))?;
        let replica = |world: &World, id| {
            let replicas = world.machine(id).map(|up| up.status().replicas).unwrap_or_default();
            replicas.into_iter().find(|replica| replica.group == FIRST_GROUP)
        };
        let voters = |world: &World, id| replica(world, id).map(|replica| replica.voters).unwrap_or_default();
        assert!(world.run_until(10 * SECOND, |world| voters(world, first).contains(&second))?);
        assert_eq!(voters(&world, second), [first], "seed {seed}");
        world.inject(Fault::Crash(second, Crash::Kill))?;
        world.inject(Fault::Crash(first, Crash::Kill))?;
        world.inject(Fault::Injure(first, injury))?;
        world.heal();

        assert!(
            !world.run_until(20 * SECOND, |world| world.leader_of(FIRST_GROUP).is_some())?,
            "seed {seed}"
        );
        for (via, op) in [(first, Op::Get { key: key.clone() }), (second, Op::Get { key }), (second, put)] {
            let client = world.add_client(ClientKind::Simple(via));
            let result = world.call(client, op, 5 * SECOND)?.result;
            assert!(matches!(result, Err(Error::Refused(_))), "seed {seed}: {result:?}");
        }
        let proof = replica(&world, first).map(|replica| replica.proof);
        assert_eq!(proof, Some(ProofStatus::MajorityForgot { forgetful: true }), "seed {seed}");
        world.check_history()?;
    }
    Ok(())
}

/// The copy has run as the start that the roster names, but so has the original, which has only been suspended.
#[test]
fn a_copy_of_its_founders_disk_does_not_found_a_group_that_is_being_added() -> Result<(), Violation> {
    let mut world = three_machines(0)?;
    // The newcomer's first groups are never founded, so the roster adds others when every machine has run for a while.
    let newcomer = join(&mut world)?;
    world.inject(Fault::Crash(newcomer, Crash::Kill))?;
    world.inject(Fault::Injure(newcomer, Injury::Wipe))?;
    world.run_for(10 * SECOND)?;
    let newest_group = |world: &World| *world.roster().groups.keys().last().expect("there are groups");
    let stillborn = newest_group(&world);
    for machine in world.machines() {
        world.inject(Fault::Twin(machine, TwinDisk::Copy))?;
        world.inject(Fault::OnTwin(machine, Box::new(Fault::Crash(machine, Crash::Kill))))?;
    }
    assert!(world.run_until(20 * SECOND, |world| newest_group(world) > stillborn)?);
    let group = newest_group(&world);
    let (founder, _) = world.roster().groups[&group].founders[0];
    // The other machines hear of the group, and the founder's disk takes no part in it.
    world.inject(Fault::Disk(founder, DiskHealth::Hung))?;
    world.run_for(SECOND / 2)?;

    world.inject(Fault::Suspend(founder))?;
    world.inject(Fault::MoveAddress(founder))?;
    world.inject(Fault::Restart(founder))?;
    let is_led = |world: &World| world.leader_of(group).is_some();
    assert!(!world.run_until(10 * SECOND, is_led)?, "the copy has founded the group");
    world.machines().into_iter().try_for_each(|machine| world.inject(Fault::ScrapTwin(machine)))?;
    world.heal();
    world.await_drains()
}

/// Every replica of those groups is empty, though no disk has lost anything that mattered.
#[test]
fn groups_whose_founder_has_restarted_are_soon_replaced_and_raise_no_alarm() -> Result<(), Violation> {
    let mut world = three_machines(0)?;
    let newcomer = join(&mut world)?;
    world.inject(Fault::Crash(newcomer, Crash::Kill))?;
    world.inject(Fault::Injure(newcomer, Injury::Wipe))?;
    // The roster cannot change while these disks hang.
    let hung = [MachineId(1), MachineId(2)];
    hung.into_iter().try_for_each(|machine| world.inject(Fault::Disk(machine, DiskHealth::Hung)))?;
    world.inject(Fault::Restart(newcomer))?;
    world.run_for(2 * SECOND)?;
    let problems = problems(&world.status(World::run_for)?).join(" ");
    assert!(!problems.contains("an empty or an old disk"), "{problems}");

    world.heal();
    world.run_for(5 * SECOND)?;
    assert!(world.status(World::run_for)?.is_serving());
    Ok(())
}

/// A seed that went on at once would strike a second member of groups whose first has yet to learn that it is out of date.
#[test]
fn groups_are_not_taken_for_whole_while_a_replaced_process_believes_itself_proven() -> Result<(), Violation> {
    let mut world = three_machines(0)?;
    let (replaced, other) = (MachineId(1), MachineId(2));
    world.inject(Fault::Pause(replaced))?;
    world.inject(Fault::Twin(replaced, TwinDisk::Empty))?;
    world.inject(Fault::MoveAddress(replaced))?;
    world.await_groups()?;
    world.inject(Fault::MoveAddress(replaced))?;
    world.inject(Fault::ScrapTwin(replaced))?;
    world.heal();
    world.await_groups()?;

    world.inject(Fault::Crash(other, Crash::Kill))?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    world.call(client, Op::Get { key: "parcel".into() }, 5 * SECOND)?.result.expect("two machines serve");
    Ok(())
}

/// The clone has been enrolled in the first computer's place. With the second replaced too, one elector of three would be left.
#[test]
fn a_computer_that_returns_in_place_of_its_clone_is_ready_only_when_another_may_be_replaced()
-> Result<(), Violation> {
    for seed in 0..5 {
        let (mut world, [first, second]) = (three_machines(seed)?, [1, 2].map(MachineId));
        let is_ready = |world: &World| {
            let status = world.machine(first).expect("it is up").status();
            !status.ext.awaits_enrolment
                && status.replicas.iter().all(|replica| replica.unreadiness().is_none())
        };
        // The disk goes to another computer, and then back.
        for _ in 0..2 {
            world.await_groups()?;
            let faults =
                [Fault::Crash(first, Crash::Kill), Fault::Injure(first, Injury::Move), Fault::Restart(first)];
            faults.into_iter().try_for_each(|fault| world.inject(fault))?;
            assert!(world.run_until(10 * SECOND, is_ready)?);
        }
        world.inject(Fault::Crash(second, Crash::PowerCut))?;
        [Injury::Wipe, Injury::LoseWatermark]
            .into_iter()
            .try_for_each(|injury| world.inject(Fault::Injure(second, injury)))?;
        world.heal();
        world.await_groups()?;
    }
    Ok(())
}
