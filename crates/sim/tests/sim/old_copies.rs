//! A machine is restored from an old copy of its disk, and a group on that copy has been retired since (bug 93).

use std::time::Duration;

use bytes::Bytes;
use rightlink_census::diagnosis::{problems, unsalvaged};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminRequest, Chore, Move};
use rightlink_protocol::roster::{FIRST_GROUP, Settings, is_roster_group};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, Fault, Injury, Setup, World};
use rightlink_tree::{GroupId, Key, Level};
use rightlink_wire::{Op, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const DRAINED: MachineId = MachineId(5);

fn drain(world: &mut World, machine: MachineId) -> Result {
    let leader = world.leader_of(world.roster().home()).expect("the roster has a leader");
    world.ask(leader, &AdminRequest::Drain(machine))?.expect("the roster takes it");
    assert!(world.run_until(60 * SECOND, |world| world.roster().has_removed_machine(machine))?);
    world.run_for(SECOND)
}

/// Kills and restarts the group's leader until the group has had so many more.
fn hold_elections(world: &mut World, group: GroupId, count: usize) -> Result {
    for _ in 0..count {
        let leader = world.leader_of(group).expect("the group has a leader");
        world.inject(Fault::Crash(leader, Crash::Kill))?;
        assert!(world.run_until(10 * SECOND, |world| world.leader_of(group).is_some())?);
        world.inject(Fault::Restart(leader))?;
        world.await_groups()?;
    }
    Ok(())
}

/// Copies the disk of a member of the group that has the only record. The group then has so many `elections`, and is
/// retired by a drain. Returns the cluster ten seconds after that member has started on the copy, with the member and the group.
fn restore_after(elections: usize) -> Result<(World, MachineId, GroupId)> {
    let mut world = World::new(Setup { machines: 5, ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 3600 * SECOND);
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let write = Write::Put { key: "key".into(), value: Bytes::from_static(b"scanned") };
    world.call(client, Op::Write { id: None, write }, 5 * SECOND)?.result.expect("the put is acknowledged");

    let mut groups = world.roster().groups.iter();
    let led = groups.rfind(|(group, entry)| !is_roster_group(**group) && entry.members[0] == DRAINED);
    let (group, restored) = led.map(|(&group, entry)| (group, entry.members[1])).expect("it leads a group");
    let wish = Move { level: Level::LEAF, key: Key::first(), neighbours: 0, to: group };
    world.ask(world.leader_of(FIRST_GROUP).expect("it has a leader"), &AdminRequest::Move(wish))?;
    world.run_for(5 * SECOND)?;
    assert_eq!(world.node_at(Level::LEAF, b"key")?.map(|leaf| leaf.fact.group), Some(group));
    world.inject(Fault::Backup(restored))?;

    hold_elections(&mut world, group, elections)?;
    drain(&mut world, DRAINED)?;
    world.await_drains()?;
    assert!(world.roster().has_removed_group(group));

    world.inject(Fault::Crash(restored, Crash::Kill))?;
    world.inject(Fault::Injure(restored, Injury::Restore))?;
    world.inject(Fault::Restart(restored))?;
    world.run_for(10 * SECOND)?;
    Ok((world, restored, group))
}

fn needs_no_operator_after(elections: usize) -> Result {
    let (mut world, ..) = restore_after(elections)?;
    world.settle()?;
    assert_eq!(world.read_back(false)?, 1);
    world.demand_all_is_well()
}

#[test]
fn a_replica_of_a_retired_group_is_dropped_after_a_few_elections() -> Result {
    needs_no_operator_after(5)
}

#[test]
fn a_replica_of_a_retired_group_is_dropped_after_a_hundred_elections() -> Result {
    needs_no_operator_after(100)
}

#[test]
fn a_replaced_member_that_returns_after_six_hundred_elections_needs_no_operator() -> Result {
    let settings = Settings { repair_after: 2 * SECOND, ..Settings::default() };
    let (mut world, away) = (World::new(Setup { machines: 4, settings, ..Setup::default() }), MachineId(3));
    world.settle()?;
    world.run_for(10 * SECOND)?;
    world.inject(Fault::Crash(away, Crash::Kill))?;
    world.run_for(20 * SECOND)?;
    assert!(!world.roster().members_of(FIRST_GROUP).contains(&away));
    for _ in 0..600 {
        let leader = world.leader_of(FIRST_GROUP).expect("the group has a leader");
        world.inject(Fault::Crash(leader, Crash::Kill))?;
        world.inject(Fault::Restart(leader))?;
        world.run_for(SECOND / 4)?;
        assert!(world.run_until(10 * SECOND, |world| world.leader_of(FIRST_GROUP).is_some())?);
    }
    world.inject(Fault::Restart(away))?;
    world.settle()?;
    world.demand_all_is_well()
}

#[test]
fn a_replica_that_is_too_old_to_compare_is_kept_until_an_operator_saves_it() -> Result {
    let (mut world, restored, group) = restore_after(600)?;
    let census = world.status(World::run_for)?;
    assert_eq!(unsalvaged(&census).collect::<Vec<_>>(), [(restored, &[group][..])]);
    assert!(matches!(&problems(&census)[..], [only] if only.contains("`rightlink remains ")));
    assert_eq!(world.read_back(false)?, 1);

    drain(&mut world, restored)?;
    world.run_for(10 * SECOND)?;
    assert!(world.roster().keepers().contains_key(&restored));
    assert_eq!(world.save_remains()?.len(), 1);
    world.await_drains()?;
    world.demand_all_is_well()
}
