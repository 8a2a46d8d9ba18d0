//! Moving a cluster from the last release's format to the newest. Seeds do the same among random faults.

use std::time::Duration;

use rightlink_protocol::admin::{AdminRequest, Chore, Move, UpgradeRequest};
use rightlink_protocol::{Format, MachineId};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, Fault, Finalizer, Injury, Party, Setup, World};
use rightlink_tree::{GroupId, Level};
use rightlink_wire::{Op, Outcome, Write};

const SECOND: Duration = Duration::from_secs(1);

fn of_the_last_release() -> World {
    World::new(Setup { machines: 6, format: Format::OLDEST_SERVED, ..Setup::default() })
}

#[test]
fn no_machine_forgets_the_new_format_in_a_power_cut() {
    let mut world = of_the_last_release();
    world.await_groups().unwrap();
    Finalizer::default().finish(&mut world).unwrap();
    world.run_for(Duration::from_millis(20)).unwrap();
    for machine in world.machines() {
        world.inject(Fault::Crash(machine, Crash::PowerCut)).unwrap();
        world.inject(Fault::Restart(machine)).unwrap();
        assert_eq!(world.machine(machine).unwrap().roster().format(), Format::NEWEST);
    }
}

#[test]
fn a_disk_from_before_the_upgrade_is_sealed_before_it_stores_anything_newer() {
    for injury in [Injury::Restore, Injury::RestoreWithWatermark] {
        let (mut world, machine) = (of_the_last_release(), MachineId(2));
        world.await_groups().unwrap();
        world.inject(Fault::Backup(machine)).unwrap();
        Finalizer::default().finish(&mut world).unwrap();
        world.run_for(Duration::from_secs(1)).unwrap();
        world.inject(Fault::Crash(machine, Crash::PowerCut)).unwrap();
        world.inject(Fault::Injure(machine, injury)).unwrap();
        assert_eq!(world.directory_format(machine), Format::OLDEST_SERVED);

        world.heal();
        world.await_groups().unwrap();
        world.settle().unwrap();
        assert_eq!(world.directory_format(machine), Format::NEWEST);
    }
}

/// Makes one request through this machine, and returns its outcome unless it fails.
fn call(world: &mut World, through: MachineId, op: Op) -> Result<Option<Outcome>, Violation> {
    let client = world.add_client(ClientKind::Simple(through));
    Ok(world.call(client, op, 5 * SECOND)?.result.ok())
}

fn put(value: &'static str) -> Op {
    Op::Write { id: None, write: Write::Put { key: "k".into(), value: value.into() } }
}

/// Two members stop between the two steps of a finalize, and a bystander is cut off. All three keep rosters of the earlier format.
#[test]
fn members_that_missed_the_end_of_a_finalize_do_not_serve_a_group_that_was_given_up() -> Result<(), Violation>
{
    let mut world = World::new(Setup { machines: 9, format: Format::OLDEST_SERVED, ..Setup::default() });
    let ([first, bystander], stopped) = ([1, 6].map(MachineId), [7, 8].map(MachineId));
    world.await_groups()?;
    world.hold(Chore::Balance, 3600 * SECOND);
    assert_eq!(call(&mut world, first, put("old"))?, Some(Outcome::Written));
    let wish = Move { level: Level::LEAF, key: b"k"[..].into(), neighbours: 0, to: GroupId(13) };
    world.tell(first, &AdminRequest::Move(wish));
    for machine in world.machines() {
        world.tell(machine, &AdminRequest::Upgrade(UpgradeRequest::Seal(Format::NEWEST)));
    }
    world.run_for(3 * SECOND)?;

    stopped.into_iter().try_for_each(|machine| world.inject(Fault::Crash(machine, Crash::Kill)))?;
    let side = |numbers: &[u32]| numbers.iter().map(|&number| Party::Machine(MachineId(number))).collect();
    world.inject(Fault::Cut(side(&[6, 7, 8]), side(&[1, 2, 3, 4, 5, 9])))?;
    world.inject(Fault::Pause(bystander))?;
    world.tell(first, &AdminRequest::Upgrade(UpgradeRequest::Activate(Format::NEWEST)));
    world.run_for(3 * SECOND)?;
    assert_eq!(world.accept_loss(&Vec::from_iter((13..=18).map(GroupId)), &[first])?, Ok(()));
    assert_eq!(call(&mut world, first, put("new"))?, Some(Outcome::Written));

    world.inject(Fault::Resume(bystander))?;
    stopped.into_iter().try_for_each(|machine| world.inject(Fault::Restart(machine)))?;
    world.run_for(5 * SECOND)?;
    assert_eq!(call(&mut world, stopped[0], Op::Get { key: "k".into() })?, None);
    world.heal();
    world.settle().and_then(|_| world.check_history())
}

#[test]
fn a_machine_restarts_beside_a_dead_one_while_a_finalize_is_half_done() -> Result<(), Violation> {
    let mut world = of_the_last_release();
    world.await_groups()?;
    for machine in world.machines() {
        world
            .ask(machine, &AdminRequest::Upgrade(UpgradeRequest::Seal(Format::NEWEST)))?
            .expect("it is sealed");
    }
    [1, 4].into_iter().try_for_each(|number| world.inject(Fault::Crash(MachineId(number), Crash::Kill)))?;
    world.inject(Fault::Restart(MachineId(4)))?;
    world.await_restart_check(MachineId(4))
}

#[test]
fn status_gives_the_fork_command_when_all_machines_but_a_newcomer_wait_for_it() -> Result<(), Violation> {
    let mut world = of_the_last_release();
    world.await_groups()?;
    let known = world.machines();
    world.inject(Fault::Join)?;
    assert!(world.run_until(10 * SECOND, |world| !world.is_joining())?);
    world.begin_fork(&known, 0, Default::default())?;
    world.interrupt_recovery();
    world.run_for(5 * SECOND)?;
    let problems = rightlink_census::diagnosis::problems(&world.status(World::run_for)?).join("\n");
    assert!(
        problems.contains("`rightlink fork m1 m2 m3 m4 m5 m6 m7 ") && !problems.contains("electing"),
        "{problems}"
    );
    world.fork(&world.machines(), 0)?.unwrap();
    Ok(())
}
