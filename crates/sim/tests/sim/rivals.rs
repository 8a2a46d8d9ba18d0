//! Recoveries that know nothing of each other (Rule 11).

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_census::diagnosis::{Advice, advice};
use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::roster::Roster;
use rightlink_protocol::{Machine, MachineId};
use rightlink_sim::Violation;
use rightlink_sim::world::{Crash, Fault, Injury, Setup, World};
use rightlink_tree::GroupId;

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);

fn machines<const N: usize>(numbers: [u32; N]) -> [MachineId; N] {
    numbers.map(MachineId)
}

fn cluster_of_five() -> Result<World> {
    let mut world = World::new(Setup { machines: 5, recovery_grace: Duration::ZERO, ..Setup::default() });
    world.await_groups().map(|()| world)
}

/// Stops every machine, and starts only these again.
fn run_only(world: &mut World, chosen: &[MachineId]) -> Result {
    world.machines().into_iter().try_for_each(|machine| world.inject(Fault::Crash(machine, Crash::Kill)))?;
    chosen.iter().try_for_each(|&machine| world.inject(Fault::Restart(machine)))?;
    world.run_for(3 * SECOND)?;
    // They hold no election without the others, or else an operator's word, which `status` asks for if it would help.
    for advice in advice(&world.status(World::run_for)?) {
        if let Advice::VouchForRoster { machine } = advice {
            world.vouch_for_roster(machine)?;
            world.run_for(SECOND)?;
        }
    }
    Ok(())
}

/// Begins to give up every group that has no leader.
fn begin_recovery(world: &mut World, through: MachineId) {
    let groups = roster_of(world, through).groups.keys().copied();
    let lost: Vec<_> = groups.filter(|&group| world.leader_of(group).is_none()).collect();
    world.begin_recovery(&lost, &[through]);
}

fn recover(world: &mut World, through: MachineId) -> Result {
    begin_recovery(world, through);
    world.run_until(60 * SECOND, |world| world.recovery_result().is_some())?;
    assert_eq!(world.recovery_result(), Some(&Ok(())));
    Ok(())
}

fn roster_of(world: &World, machine: MachineId) -> &Roster {
    world.machine(machine).expect("it is up").roster()
}

fn standing_aside(world: &World) -> Vec<MachineId> {
    world.machines().into_iter().filter(|&id| world.machine(id).is_some_and(Machine::stands_aside)).collect()
}

#[test]
fn two_recoveries_that_share_no_disk_found_no_group_with_the_same_number() -> Result {
    let mut world = cluster_of_five()?;
    let original = world.roster().clone();
    let mut founded = Vec::new();
    for pair in [machines([1, 2]), machines([4, 5])] {
        run_only(&mut world, &pair)?;
        recover(&mut world, pair[0])?;
        founded.extend(
            roster_of(&world, pair[0]).groups.keys().filter(|group| !original.groups.contains_key(group)),
        );
    }
    let distinct: BTreeSet<GroupId> = founded.iter().copied().collect();
    assert!(founded.len() >= 4 && distinct.len() == founded.len(), "{founded:?}");
    Ok(())
}

#[test]
fn the_claim_of_an_abandoned_run_makes_no_serving_machine_stand_aside() -> Result {
    let mut world = cluster_of_five()?;
    let (claimant, others) = (MachineId(1), machines([3, 4, 5]));
    run_only(&mut world, &[claimant])?;
    begin_recovery(&mut world, claimant);
    let is_claim = |roster: &Roster| !roster.groups.contains_key(&roster.home());
    assert!(world.run_until(10 * SECOND, |world| is_claim(roster_of(world, claimant)))?);
    world.interrupt_recovery();
    world.run_for(SECOND)?;

    // The others have a majority of the roster's group, so their recovery stays in the first era.
    world.inject(Fault::Isolate(claimant))?;
    world.inject(Fault::Pause(claimant))?;
    others.iter().try_for_each(|&machine| world.inject(Fault::Restart(machine)))?;
    world.vouch_for_roster(others[0])?;
    world.run_for(3 * SECOND)?;
    recover(&mut world, others[0])?;
    assert!(roster_of(&world, others[0]).edition < roster_of(&world, claimant).edition);

    world.inject(Fault::Resume(claimant))?;
    world.inject(Fault::Reconnect)?;
    world.run_for(5 * SECOND)?;
    assert_eq!(standing_aside(&world), [claimant]);
    Ok(())
}

/// The roster of the history that is kept may never reach the edition that the proxy saw in the other.
#[test]
fn a_proxy_that_has_served_a_discarded_history_still_hears_of_revocations() -> Result {
    let mut world = cluster_of_five()?;
    let (discarded, kept) = (machines([1, 2]), machines([3, 4, 5]));
    let veteran = world.add_proxy();
    run_only(&mut world, &discarded)?;
    recover(&mut world, discarded[0])?;
    world.ask(discarded[0], &AdminRequest::Set(Setting::Revoke("dock".into())))?;
    world.run_for(SECOND)?;
    run_only(&mut world, &kept)?;
    recover(&mut world, kept[0])?;

    let fresh = world.add_proxy();
    world.ask(kept[0], &AdminRequest::Set(Setting::Revoke("gate".into())))?;
    world.run_for(SECOND)?;
    for proxy in [fresh, veteran] {
        assert!(world.proxy_admits(proxy, "belt") && !world.proxy_admits(proxy, "gate"), "{proxy:?}");
    }
    assert!(!world.proxy_admits(veteran, "dock"), "an older list takes no name off");
    Ok(())
}

/// The recovery knows only a roster from before the drain, so the cluster waits for a machine that will never return.
#[test]
fn a_drained_machine_that_a_recovery_lists_again_can_be_drained_again() -> Result {
    let mut world = cluster_of_five()?;
    let [old, departed] = machines([1, 5]);
    world.tell(old, &AdminRequest::Drain(departed));
    world.run_for(SECOND)?;
    world.await_drains()?;
    world
        .machines()
        .into_iter()
        .try_for_each(|machine| world.inject(Fault::Crash(machine, Crash::PowerCut)))?;
    world
        .machines()
        .into_iter()
        .try_for_each(|machine| world.inject(Fault::Injure(machine, Injury::Wipe)))?;
    world.heal();
    world.run_for(3 * SECOND)?;
    recover(&mut world, old)?;
    world.run_for(5 * SECOND)?;
    assert!(world.roster().is_missing(departed));
    world.drain_the_departed()?;
    world.await_groups()
}
