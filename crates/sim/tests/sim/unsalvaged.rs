//! What a recovery did not read is not destroyed.

use std::time::Duration;

use bytes::Bytes;
use rightlink_census::diagnosis::{activities, problems};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminRequest, Chore, Setting};
use rightlink_protocol::recovery::Failure;
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, Fault, Party, Setup, World};
use rightlink_wire::{Op, Outcome, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const VALUE: Bytes = Bytes::from_static(b"scanned");

fn cluster(machines: u32) -> Result<World> {
    let mut world = World::new(Setup { machines, ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 3600 * SECOND);
    Ok(world)
}

fn ids<const N: usize>(numbers: [u32; N]) -> [MachineId; N] {
    numbers.map(MachineId)
}

fn kill(world: &mut World, machines: &[MachineId]) -> Result {
    machines.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, Crash::Kill)))
}

fn restart(world: &mut World, machines: &[MachineId]) -> Result {
    machines.iter().try_for_each(|&machine| world.inject(Fault::Restart(machine)))
}

fn join(world: &mut World) -> Result {
    world.inject(Fault::Join)?;
    assert!(world.run_until(30 * SECOND, |world| !world.is_joining())?);
    Ok(())
}

fn order(world: &mut World, request: AdminRequest) -> Result {
    let leader = world.leader_of(world.roster().home()).expect("the roster has a leader");
    world.ask(leader, &request)?.expect("the roster takes it");
    Ok(())
}

fn drain(world: &mut World, machine: MachineId) -> Result {
    order(world, AdminRequest::Drain(machine))?;
    assert!(world.run_until(60 * SECOND, |world| world.roster().has_removed_machine(machine))?);
    world.run_for(SECOND)
}

fn put(world: &mut World, key: &'static str, through: &[MachineId]) -> Result {
    let client = world.add_client(ClientKind::Smart(through.to_vec()));
    let write = Write::Put { key: key.into(), value: VALUE };
    world.call(client, Op::Write { id: None, write }, 5 * SECOND)?.result.expect("the put is acknowledged");
    world.run_for(SECOND)
}

/// Gives up every group that is not led by one of the `survivors`.
fn recover(world: &mut World, survivors: &[MachineId]) -> Result {
    world.run_for(3 * SECOND)?;
    let groups = world.machine(survivors[0]).expect("it is up").roster().groups.keys().copied();
    let is_lost = |&group: &_| world.leader_of(group).is_none_or(|leader| !survivors.contains(&leader));
    let lost: Vec<_> = groups.filter(is_lost).collect();
    assert_eq!(world.accept_loss(&lost, survivors)?, Ok(()));
    Ok(())
}

fn says(world: &mut World, words: &str) -> Result<bool> {
    Ok(problems(&world.status(World::run_for)?).iter().any(|problem| problem.contains(words)))
}

/// The operator is told of the record, can save it, and is then left in peace.
fn assert_kept_and_reported(world: &mut World, key: &'static str) -> Result {
    world.run_for(10 * SECOND)?;
    assert!(says(world, "`rightlink remains ")?, "nothing is reported");
    assert!(world.save_remains()?.contains(&(key.into(), VALUE)));
    assert!(!says(world, "`rightlink remains ")?);
    Ok(())
}

/// Six machines, of which two members of the first group have a record that the third lacks. Returns those two.
fn leave_one_member_behind(world: &mut World) -> Result<(Vec<MachineId>, Vec<MachineId>)> {
    let members = world.roster().members_of(FIRST_GROUP).to_vec();
    let (ahead, behind) = members.split_at(2);
    put(world, "early", &members)?;
    kill(world, behind)?;
    put(world, "late", ahead)?;
    kill(world, ahead)?;
    restart(world, behind)?;
    Ok((ahead.to_vec(), world.machines().into_iter().filter(|id| !ahead.contains(id)).collect()))
}

#[test]
fn a_member_that_returns_with_more_than_was_salvaged_keeps_it_through_restarts() -> Result {
    let mut world = cluster(6)?;
    let (ahead, survivors) = leave_one_member_behind(&mut world)?;
    recover(&mut world, &survivors)?;
    restart(&mut world, &ahead[..1])?;
    world.run_for(5 * SECOND)?;
    world.inject(Fault::Crash(ahead[0], Crash::PowerCut))?;
    restart(&mut world, &ahead[..1])?;
    assert_kept_and_reported(&mut world, "late")
}

#[test]
fn a_member_that_returns_with_no_more_than_was_salvaged_drops_it() -> Result {
    let mut world = cluster(6)?;
    let members = world.roster().members_of(FIRST_GROUP).to_vec();
    put(&mut world, "early", &members)?;
    kill(&mut world, &members[..2])?;
    let survivors: Vec<_> = world.machines().into_iter().filter(|id| !members[..2].contains(id)).collect();
    recover(&mut world, &survivors)?;
    restart(&mut world, &members[..2])?;
    world.settle()?;
    world.demand_all_is_well()
}

#[test]
fn a_drained_machine_with_more_than_was_salvaged_is_reported_and_leaves_only_once_that_is_saved() -> Result {
    let mut world = cluster(6)?;
    let (ahead, survivors) = leave_one_member_behind(&mut world)?;
    recover(&mut world, &survivors)?;
    drain(&mut world, ahead[0])?;
    restart(&mut world, &ahead[..1])?;
    assert_kept_and_reported(&mut world, "late")?;
    let has_left =
        |world: &World| !world.machines().contains(&ahead[0]) && world.roster().keepers().is_empty();
    assert!(world.run_until(10 * SECOND, has_left)?);
    Ok(())
}

/// The second run fills no gap, so it reads nothing of the better disk that it finds.
#[test]
fn a_better_disk_that_only_a_later_run_finds_is_kept() -> Result {
    let mut world = cluster(6)?;
    let (ahead, survivors) = leave_one_member_behind(&mut world)?;
    world.run_for(3 * SECOND)?;
    let groups = world.roster().groups.keys().copied();
    let lost: Vec<_> = groups.filter(|&group| world.leader_of(group).is_none()).collect();
    world.begin_recovery(&lost, &survivors);
    let has_adopted = |world: &World| {
        let successors = world.roster().recovery().map_or(&[][..], |recovery| &recovery.successors);
        let mut replicas =
            survivors.iter().flat_map(|&id| world.machine(id).expect("it is up").status().replicas);
        replicas.any(|replica| successors.contains(&replica.group) && replica.records > 0)
    };
    assert!(world.run_until(30 * SECOND, has_adopted)?);
    world.interrupt_recovery();
    restart(&mut world, &ahead[..1])?;
    world.run_for(3 * SECOND)?;
    assert_eq!(world.accept_loss(&lost, &survivors)?, Ok(()));
    assert_kept_and_reported(&mut world, "late")
}

#[test]
fn what_a_retired_majority_acknowledges_behind_a_partition_is_kept_and_reported() -> Result {
    let mut world = cluster(6)?;
    let old = world.roster().members_of(FIRST_GROUP)[..2].to_vec();
    let others: Vec<_> = world.machines().into_iter().filter(|id| !old.contains(id)).collect();
    put(&mut world, "early", &old)?;
    let parties = |machines: &[MachineId]| machines.iter().copied().map(Party::Machine).collect();
    world.inject(Fault::Cut(parties(&old), parties(&others)))?;
    // The simulated operator is beyond the network's reach, so only a pause hides them from it.
    old.iter().try_for_each(|&machine| world.inject(Fault::Pause(machine)))?;
    recover(&mut world, &others)?;
    old.iter().try_for_each(|&machine| world.inject(Fault::Resume(machine)))?;
    put(&mut world, "late", &old)?;
    world.inject(Fault::Reconnect)?;
    assert_kept_and_reported(&mut world, "late")
}

/// A machine is replaced while it is down, and its old group then loses every disk. Returns it and the dead members.
fn lose_the_group_of_a_replaced_member(
    world: &mut World,
    is_drained: bool,
) -> Result<(MachineId, Vec<MachineId>)> {
    let old = world.roster().members_of(FIRST_GROUP)[2];
    put(world, "early", &[old])?;
    kill(world, &[old])?;
    if is_drained {
        drain(world, old)?;
    } else {
        order(world, AdminRequest::Set(Setting::RepairAfter(SECOND)))?;
        let is_replaced = |world: &World| {
            world.roster().groups.values().all(|entry| entry.holders().all(|holder| holder != old))
        };
        assert!(world.run_until(60 * SECOND, is_replaced)?);
        order(world, AdminRequest::Set(Setting::RepairAfter(3600 * SECOND)))?;
    }
    let members = world.roster().members_of(FIRST_GROUP).to_vec();
    kill(world, &members)?;
    world.run_for(3 * SECOND)?;
    Ok((old, members))
}

#[test]
fn status_does_not_advise_draining_a_machine_that_may_have_the_last_copy() -> Result {
    let mut world = cluster(9)?;
    lose_the_group_of_a_replaced_member(&mut world, false)?;
    let census = world.status(World::run_for)?;
    let said = activities(&census).join(" ");
    assert!(census.may_need_old_disks() && !said.contains("To forget it"), "{said}");
    Ok(())
}

#[test]
fn a_drained_machine_does_not_erase_its_copy_of_a_group_that_has_no_leader() -> Result {
    let mut world = cluster(9)?;
    let (old, dead) = lose_the_group_of_a_replaced_member(&mut world, true)?;
    restart(&mut world, &[old])?;
    world.run_for(10 * SECOND)?;
    assert!(world.machines().contains(&old), "it has erased itself");
    let survivors: Vec<_> =
        world.machines().into_iter().filter(|id| *id != old && !dead.contains(id)).collect();
    recover(&mut world, &survivors)?;
    assert_kept_and_reported(&mut world, "early")
}

#[test]
fn no_loss_is_accepted_on_a_forgotten_disk() -> Result {
    let mut world = cluster(3)?;
    let (forgotten, drained, new) = (ids([3]), ids([1, 2]), ids([4, 5, 6]));
    order(&mut world, AdminRequest::Set(Setting::RepairAfter(SECOND)))?;
    world.run_for(3 * SECOND)?;
    // The electorate of three grows only with all three. So the disk that knows of no newcomer is an image.
    world.inject(Fault::Backup(forgotten[0]))?;
    new.iter().try_for_each(|_| join(&mut world))?;
    world.await_groups()?;
    world.inject(Fault::Crash(forgotten[0], Crash::PowerCut))?;
    world.inject(Fault::Injure(forgotten[0], rightlink_sim::world::Injury::RestoreWithWatermark))?;
    world.run_for(60 * SECOND)?;
    drained.iter().try_for_each(|&machine| drain(&mut world, machine))?;
    put(&mut world, "parcel", &new)?;
    kill(&mut world, &new)?;

    restart(&mut world, &forgotten)?;
    world.run_for(3 * SECOND)?;
    let groups: Vec<_> =
        world.machine(forgotten[0]).expect("it is up").roster().groups.keys().copied().collect();
    assert!(
        matches!(world.accept_loss(&groups, &forgotten)?, Err(Failure::Refused(why)) if why.contains("fork"))
    );
    restart(&mut world, &new)?;
    world.run_for(5 * SECOND)?;
    let client = world.add_client(ClientKind::Smart(new.to_vec()));
    let read = world.call(client, Op::Get { key: "parcel".into() }, 5 * SECOND)?.result;
    assert!(matches!(&read, Ok(Outcome::Value(Some(value))) if *value == VALUE), "{read:?}");
    Ok(())
}
