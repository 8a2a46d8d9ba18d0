//! A disk is restored from a time when its machine was a group's only voter, together with its watermark.
//! It could commit by itself, so it must not be taken for sound, and nobody may follow it.
//!
//! These clusters grow from one machine, as those of format 7 could. Their disks and logs still have to be safe.

use std::time::Duration;

use rightlink_protocol::planted::Bug;
use rightlink_protocol::roster::Settings;
use rightlink_protocol::{Machine, MachineId};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, DiskHealth, Fault, Injury, Setup, World};
use rightlink_tree::GroupId;
use rightlink_wire::{Op, Outcome, Write};

const SECOND: Duration = Duration::from_secs(1);
const FIRST: MachineId = MachineId(1);

fn put(world: &mut World, client: ClientNo, value: &'static str) -> Result<(), Violation> {
    let write = Write::Put { key: "parcel".into(), value: value.into() };
    world.call(client, Op::Write { id: None, write }, 5 * SECOND)?.result.expect("the put is served");
    Ok(())
}

fn join(world: &mut World) -> Result<(), Violation> {
    join_until(world, |world| !world.is_joining())
}

fn join_until(world: &mut World, is_done: impl Fn(&World) -> bool) -> Result<(), Violation> {
    Bug::GrowsFromOne.plant_during(|| {
        world.inject(Fault::Join)?;
        assert!(world.run_until(10 * SECOND, |world| is_done(world))?);
        Ok(())
    })
}

/// Grows a cluster from one machine to three, and puts the first machine's copy back. That is made while it is alone,
/// or else so long after the second has joined. The first machine is left stopped.
fn restore_after_growth(seed: u64, copied_after: Option<Duration>) -> Result<World, Violation> {
    let mut world = World::new(Setup { seed, machines: 1, ..Setup::default() });
    world.await_groups()?;
    let client = world.add_client(ClientKind::Simple(FIRST));
    put(&mut world, client, "old")?;
    world.run_for(SECOND)?;
    world.inject(Fault::Backup(FIRST))?;
    join(&mut world)?;
    if let Some(span) = copied_after {
        world.run_for(span)?;
        world.inject(Fault::Backup(FIRST))?;
    }
    join(&mut world)?;
    world.await_groups()?;
    put(&mut world, client, "new")?;
    world.inject(Fault::Crash(FIRST, Crash::PowerCut))?;
    world.inject(Fault::Injure(FIRST, Injury::RestoreWithWatermark))?;
    world.run_for(SECOND * (seed % 3) as u32)?;
    Ok(world)
}

/// Demands that the cluster has the later value, and is whole once a machine that stood aside has been emptied.
fn demand_no_harm(mut world: World) -> Result<(), Violation> {
    world.run_for(3 * SECOND)?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let read = world.call(client, Op::Get { key: "parcel".into() }, 5 * SECOND)?.result;
    assert!(matches!(&read, Ok(Outcome::Value(Some(value))) if value == "new"), "{read:?}");
    if world.machine(FIRST).is_some_and(Machine::stands_aside) {
        world.discard_rival_history(FIRST)?;
    }
    world.settle()?;
    world.check_history()
}

#[test]
fn a_copy_from_before_the_cluster_grew_gives_no_old_answer() -> Result<(), Violation> {
    let spans = [0, 1, 2, 5, 10, 20, 50, 100, 200, 400].map(|millis| Some(Duration::from_millis(millis)));
    for (seed, copied_after) in (0..).zip([None; 3].into_iter().chain(spans)) {
        let mut world = restore_after_growth(seed, copied_after)?;
        world.inject(Fault::Restart(FIRST))?;
        let client = world.add_client(ClientKind::Simple(FIRST));
        for _ in 0..100 {
            world.submit(client, Op::Get { key: "parcel".into() }, SECOND);
            world.run_for(SECOND / 50)?;
        }
        demand_no_harm(world)?;
    }
    Ok(())
}

/// Nothing tells it from a cluster of one while it is cut off.
#[test]
fn a_copy_that_has_run_alone_stands_aside_at_every_start_once_it_is_called() -> Result<(), Violation> {
    let mut world = restore_after_growth(0, None)?;
    let others = world.machines().split_off(1);
    others.iter().try_for_each(|&other| world.inject(Fault::Pause(other)))?;
    // What they sent last must not reach the copy, which would then stand aside before it has run alone.
    world.run_for(SECOND / 100)?;
    world.inject(Fault::Restart(FIRST))?;
    assert!(world.run_until(3 * SECOND, |world| world.machine(FIRST).is_some_and(Machine::leads_any_group))?);
    // With both, there would be an election in the term that the copy has taken, which no rule can prevent.
    world.inject(Fault::Resume(others[0]))?;
    for crash in [Crash::Kill, Crash::PowerCut, Crash::Kill] {
        assert!(world.run_until(SECOND, |world| world.machine(FIRST).is_some_and(Machine::stands_aside))?);
        world.inject(Fault::Crash(FIRST, crash))?;
        world.inject(Fault::Restart(FIRST))?;
    }
    world.inject(Fault::Crash(FIRST, Crash::Kill))?;
    let replicas = world.machine(others[0]).expect("it is up").status().replicas;
    assert!(replicas.iter().all(|replica| !replica.hears_leader), "{replicas:?}");
    Ok(())
}

/// The second machine failed as it joined, and returns with the copy. It is sound, but knows no more than the copy does.
#[test]
fn a_copy_is_not_proven_by_a_machine_that_has_been_down_since_it_was_made() -> Result<(), Violation> {
    for (seed, millis) in (0..).zip([0, 1, 2, 5, 10, 20, 50]) {
        let settings = Settings { repair_after: 2 * SECOND, ..Settings::default() };
        let mut world = World::new(Setup { seed, settings, machines: 1, ..Setup::default() });
        world.await_groups()?;
        let client = world.add_client(ClientKind::Simple(FIRST));
        put(&mut world, client, "old")?;
        join(&mut world)?;
        let second = world.machines()[1];
        world.run_for(Duration::from_millis(millis))?;
        world.inject(Fault::Crash(second, Crash::Kill))?;
        world.run_for(SECOND)?;
        world.inject(Fault::Backup(FIRST))?;
        (0..2).try_for_each(|_| join(&mut world))?;
        world.run_for(20 * SECOND)?;
        put(&mut world, client, "new")?;
        world.inject(Fault::Crash(FIRST, Crash::PowerCut))?;
        world.inject(Fault::Injure(FIRST, Injury::RestoreWithWatermark))?;
        world.run_for(SECOND)?;

        let later = world.machines().split_off(2);
        later.iter().try_for_each(|&machine| world.inject(Fault::Pause(machine)))?;
        [second, FIRST].into_iter().try_for_each(|machine| world.inject(Fault::Restart(machine)))?;
        let client = world.add_client(ClientKind::Simple(FIRST));
        for round in 0..100 {
            if round == 20 {
                later.iter().try_for_each(|&machine| world.inject(Fault::Resume(machine)))?;
            }
            world.submit(client, Op::Get { key: "parcel".into() }, SECOND);
            world.run_for(SECOND / 50)?;
        }
        demand_no_harm(world)?;
    }
    Ok(())
}

/// The newcomers freeze before they have copied anything, so the founder is still every group's only voter.
#[test]
fn a_cluster_that_has_grown_to_three_machines_acknowledges_no_write_on_one_disk() -> Result<(), Violation> {
    let mut world = World::new(Setup { machines: 1, ..Setup::default() });
    world.await_groups()?;
    let client = world.add_client(ClientKind::Simple(FIRST));
    let newcomers = [MachineId(2), MachineId(3)];
    for (newcomer, value) in newcomers.into_iter().zip(["older", "old"]) {
        put(&mut world, client, value)?;
        join(&mut world)?;
        world.inject(Fault::Pause(newcomer))?;
    }
    for write in
        [Write::Put { key: "parcel".into(), value: "lone".into() }, Write::Delete { key: "parcel".into() }]
    {
        let result = world.call(client, Op::Write { id: None, write }, 3 * SECOND)?.result;
        assert!(result.is_err(), "{result:?}");
    }
    let read = world.call(client, Op::Get { key: "parcel".into() }, SECOND)?.result;
    assert!(matches!(&read, Ok(Outcome::Value(Some(value))) if value == "old"), "{read:?}");

    world.inject(Fault::Resume(newcomers[0]))?;
    put(&mut world, client, "new")?;
    world.inject(Fault::Resume(newcomers[1]))?;
    demand_no_harm(world)
}

/// Waits for a moment at which the second machine leads the roster, while the first is still the tree's only voter.
fn hand_over_the_roster_alone(world: &mut World) -> Result<bool, Violation> {
    let replica = |world: &World, machine, group| {
        world.machine(machine)?.status().replicas.into_iter().find(|replica| replica.group == group)
    };
    let voters = |world: &World, group| replica(world, FIRST, group).map_or(0, |own| own.voters.len());
    let (home, second) = (world.roster().home(), MachineId(2));
    world.run_for(60 * SECOND)?;
    join_until(world, |world| voters(world, home) == 2)?;
    world.inject(Fault::Disk(second, DiskHealth::StoreHung))?;
    for _ in 0..8 {
        world.run_for(SECOND / 10)?;
        world.inject(Fault::Crash(FIRST, Crash::Kill))?;
        world.inject(Fault::Restart(FIRST))?;
        world.run_for(2 * SECOND)?;
        if replica(world, second, home).is_some_and(|theirs| theirs.serving) {
            return Ok(voters(world, GroupId(1)) == 1);
        }
    }
    Ok(false)
}

/// The sole voter has logged the third machine's admission, and is cut off before it hears that this is committed.
#[test]
fn a_sole_voter_that_may_have_missed_the_third_machine_acknowledges_no_write() -> Result<(), Violation> {
    let mut traps = 0;
    for seed in 0..12 {
        let mut world = World::new(Setup { seed, machines: 1, ..Setup::default() });
        world.await_groups()?;
        let client = world.add_client(ClientKind::Simple(FIRST));
        for number in 0..300 {
            let write = Write::Put { key: format!("{number}").into(), value: vec![0; 60_000].into() };
            world.call(client, Op::Write { id: None, write }, 5 * SECOND)?.result.expect("the put is served");
        }
        if !hand_over_the_roster_alone(&mut world)? {
            continue;
        }
        let knows_three =
            |world: &World, machine| world.machine(machine).is_some_and(|up| up.roster().machines.len() == 3);
        world.inject(Fault::Join)?;
        assert!(world.run_until(10 * SECOND, |world| knows_three(world, MachineId(2)))?);
        world.inject(Fault::Isolate(FIRST))?;
        // A cut does not include a machine that is still joining, which could tell it and become a voter.
        assert!(world.run_until(10 * SECOND, |world| !world.is_joining())?);
        world.inject(Fault::Isolate(FIRST))?;
        world.run_for(SECOND)?;
        if knows_three(&world, FIRST) {
            continue;
        }
        traps += 1;
        let write = Write::Put { key: "parcel".into(), value: "lone".into() };
        let result = world.call(client, Op::Write { id: None, write }, 3 * SECOND)?.result;
        assert!(result.is_err(), "seed {seed}: {result:?}");
    }
    assert!(traps > 0, "the first machine always heard of the third");
    Ok(())
}
