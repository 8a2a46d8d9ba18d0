//! A machine that starts again has the roster that it last saved, and must do no harm before it hears a newer one.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, Fault, Injury, Party, Setup, World};
use rightlink_tree::GroupId;
use rightlink_wire::{Op, Outcome, Write};

const SECOND: Duration = Duration::from_secs(1);

fn cluster(seed: u64, machines: u32) -> Result<World, Violation> {
    let mut world = World::new(Setup { seed, machines, ..Setup::default() });
    world.await_groups().map(|()| world)
}

fn order(world: &mut World, request: AdminRequest) -> Result<(), Violation> {
    let leader = world.leader_of(world.roster().home()).expect("the roster has a leader");
    world.ask(leader, &request)?.expect("the roster takes it");
    Ok(())
}

#[test]
fn a_retention_that_was_switched_off_removes_nothing_after_a_restart() -> Result<(), Violation> {
    for seed in 0..10 {
        let mut world = cluster(seed, 9)?;
        let retention = world.retention(100 * SECOND, "7");
        order(&mut world, retention)?;
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let scanned = World::time_of_day(world.now()).earlier_by(80 * SECOND);
        let key: Bytes = [&[0, 0, 0, 7], &scanned.0.to_be_bytes()[..], b"parcel"].concat().into();
        let put = Write::Put { key: key.clone(), value: "scanned".into() };
        world.call(client, Op::Write { id: None, write: put }, SECOND)?.result.expect("the put is served");
        world.run_for(2 * SECOND)?;

        order(&mut world, AdminRequest::Set(Setting::Retention(None)))?;
        for machine in world.machines() {
            world.inject(Fault::Crash(machine, Crash::Kill))?;
        }
        world.run_for(60 * SECOND)?;
        // They are a majority of the machines and of the key's group, and too few for the roster's.
        let (roster, mut early) = (world.roster(), world.machines());
        let pair = &roster.members_of(FIRST_GROUP)[..2];
        early.retain(|id| pair.contains(id) || !roster.members_of(roster.home()).contains(id));
        for &machine in &early {
            world.inject(Fault::Restart(machine))?;
        }
        world.await_restart_check(early[0])?;
        assert!(world.run_until(5 * SECOND, |world| world.leader_of(FIRST_GROUP).is_some())?, "seed {seed}");
        // The time in which all were down does not count for expiry, so the key must get old enough now.
        world.run_for(45 * SECOND)?;
        world.heal();
        world.await_groups()?;
        let read = world.call(client, Op::Get { key }, 5 * SECOND)?.result;
        assert!(matches!(read, Ok(Outcome::Value(Some(_)))), "seed {seed}: {read:?}");
    }
    Ok(())
}

const RESTORED: MachineId = MachineId(4);
const SLEEPER: MachineId = MachineId(5);
const THIRD: MachineId = MachineId(6);

#[test]
fn an_old_disk_and_a_sleeper_do_not_revive_a_group_that_has_retired() -> Result<(), Violation> {
    // The groups that it leads retire, and it campaigns for them as soon as it may.
    (0..10).try_for_each(|seed| wake_the_past(seed, RESTORED))
}

#[test]
fn a_member_that_is_given_its_seat_back_does_not_revive_the_old_membership() -> Result<(), Violation> {
    (0..10).try_for_each(|seed| wake_the_past(seed, THIRD))
}

/// Of three mates, one has slept, one comes back on a backup, and the third has dropped replicas since. With its
/// word, the first two would be a majority for a past that the rest of the cluster has left behind.
fn wake_the_past(seed: u64, drained: MachineId) -> Result<(), Violation> {
    let mut world = cluster(seed, 6)?;
    let founded = world.roster().clone();
    world.run_for(SECOND)?;
    world.inject(Fault::Backup(RESTORED))?;
    world.inject(Fault::Crash(SLEEPER, Crash::Kill))?;
    world.run_for(SECOND)?;
    // Groups retire and seats move because of the drain, and the machine stays because it is called off.
    order(&mut world, AdminRequest::Drain(drained))?;
    order(&mut world, AdminRequest::CancelDrain(drained))?;
    let retired = |world: &World| -> Vec<GroupId> {
        founded.groups.keys().copied().filter(|&group| world.roster().has_removed_group(group)).collect()
    };
    assert!(world.run_until(10 * SECOND, |world| retired(world).len() == 2)?);
    world.run_for(SECOND)?;
    let retired = retired(&world);
    assert!(retired.iter().all(|&group| founded.members_of(group).contains(&RESTORED)));

    world.inject(Fault::Crash(RESTORED, Crash::PowerCut))?;
    world.inject(Fault::Injure(RESTORED, Injury::RestoreWithWatermark))?;
    let parties = |ids: &[u32]| ids.iter().map(|&id| Party::Machine(MachineId(id))).collect();
    world.inject(Fault::Cut(parties(&[1, 2, 3]), parties(&[4, 5])))?;
    world.inject(Fault::Restart(RESTORED))?;
    world.inject(Fault::Restart(SLEEPER))?;
    let is_revived = |world: &World| retired.iter().any(|&group| world.leader_of(group).is_some());
    assert!(!world.run_until(2 * SECOND, is_revived)?, "seed {seed}");
    world.heal();
    world.await_groups()
}

#[test]
fn a_machine_that_wakes_when_all_that_it_knew_have_left_learns_that_it_was_removed() -> Result<(), Violation>
{
    for seed in 0..5 {
        let mut world = cluster(seed, 4)?;
        let (founders, sleeper) = (world.machines(), MachineId(4));
        world.inject(Fault::Crash(sleeper, Crash::Kill))?;
        for _ in 0..3 {
            world.inject(Fault::Join)?;
            assert!(world.run_until(10 * SECOND, |world| !world.is_joining())?);
        }
        for &founder in founders.iter().rev() {
            world.run_for(SECOND)?;
            order(&mut world, AdminRequest::Drain(founder))?;
            assert!(world.run_until(60 * SECOND, |world| world.roster().has_removed_machine(founder))?);
        }
        world.run_for(60 * SECOND)?;
        // Those that were running have said farewell, and are called no more.
        assert_eq!(world.roster().untold.keys().collect::<Vec<_>>(), [&sleeper], "seed {seed}");
        assert_eq!(world.machines().len(), 4);

        world.inject(Fault::Restart(sleeper))?;
        world.await_drains()?;
        assert!(world.run_until(SECOND, |world| world.roster().untold.is_empty())?, "seed {seed}");
    }
    Ok(())
}

/// The only survivor of the roster's group missed some editions, which a fourth machine has. If the recovery numbered
/// editions and machines again, that machine would ignore later settings, or lose its number to a newcomer.
#[test]
fn a_recovery_from_an_old_roster_leaves_no_machine_out_of_later_changes() -> Result<(), Violation> {
    let join = |world: &mut World| {
        world.inject(Fault::Join)?;
        assert!(world.run_until(20 * SECOND, |world| !world.is_joining())?);
        world.run_for(2 * SECOND)
    };
    for joins_meanwhile in [false, true] {
        let mut world = cluster(0, 3)?;
        let [first, second, survivor, fourth] = [1, 2, 3, 4].map(MachineId);
        let retention = world.retention(100 * SECOND, "7");
        order(&mut world, retention)?;
        if !joins_meanwhile {
            join(&mut world)?;
        }
        world.inject(Fault::Crash(survivor, Crash::Kill))?;
        if joins_meanwhile {
            join(&mut world)?;
        }
        world.run_for(8 * SECOND)?;
        for minutes in 6..11 {
            order(&mut world, AdminRequest::Set(Setting::RepairAfter(minutes * 60 * SECOND)))?;
        }
        world.run_for(SECOND)?;
        for machine in [first, second] {
            world.inject(Fault::Crash(machine, Crash::Kill))?;
            world.inject(Fault::Injure(machine, Injury::Wipe))?;
        }
        for machine in [first, second, survivor] {
            world.inject(Fault::Restart(machine))?;
        }
        world.run_for(4 * SECOND)?;
        let groups = world.roster().groups.keys().copied();
        let lost: Vec<_> = groups.filter(|&group| world.leader_of(group).is_none()).collect();
        assert!(lost.contains(&world.roster().home()));
        assert_eq!(world.accept_loss(&lost, &[survivor, fourth])?, Ok(()));

        order(&mut world, AdminRequest::Set(Setting::Retention(None)))?;
        order(&mut world, AdminRequest::Set(Setting::RepairAfter(77 * SECOND)))?;
        for machines in 4..=6 {
            if machines > 4 {
                join(&mut world)?;
            }
            world.run_for(2 * SECOND)?;
            assert_eq!(world.machines().len(), machines);
            for id in world.machines() {
                let roster = world.machine(id).expect("it is running").roster();
                assert!(
                    roster.settings.retention.is_none() && roster.settings.repair_after == 77 * SECOND,
                    "{id}"
                );
                assert!(roster.machines.keys().copied().eq(world.machines()), "{id}");
            }
        }
    }
    Ok(())
}
