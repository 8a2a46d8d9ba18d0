//! Revisions after a loss exceed the lost ones.

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_protocol::MachineId;
use rightlink_protocol::admin::AdminRequest;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, Fault, Injury, Setup, World};
use rightlink_wire::{Op, Outcome, Revision, Write};

const SECOND: Duration = Duration::from_secs(1);

fn put(world: &mut World, through: &[MachineId]) -> Result<Revision, Violation> {
    let client = world.add_client(ClientKind::Smart(through.to_vec()));
    let write = Write::Put { key: "claim".into(), value: world.now().as_micros().to_string().into() };
    world.call(client, Op::Write { id: None, write }, 10 * SECOND)?.result.expect("it is served");
    match world.call(client, Op::Lookup { key: "claim".into() }, 10 * SECOND)?.result {
        Ok(Outcome::Found { revision, .. }) => Ok(revision),
        other => panic!("{other:?}"),
    }
}

/// Bug 360.
#[test]
fn a_fork_of_two_machines_passes_the_lost_revisions_although_one_clock_is_slow() -> Result<(), Violation> {
    let (survivors, lost) = ([3, 4].map(MachineId), [1, 2, 5].map(MachineId));
    for slow in survivors {
        let mut world = World::new(Setup { machines: 5, ..Setup::default() });
        world.await_groups()?;
        put(&mut world, &lost)?;
        survivors.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, Crash::Kill)))?;
        world.run_for(30 * SECOND)?;
        let last = put(&mut world, &lost)?;
        lost.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, Crash::Kill)))?;
        world.inject(Fault::WallClock(slow, -3_600_000_000))?;
        survivors.iter().try_for_each(|&machine| world.inject(Fault::Restart(machine)))?;
        assert_eq!(world.fork(&survivors, 0)?, Ok(()));
        assert!(put(&mut world, &survivors)? > last);
    }
    Ok(())
}

/// Bug 810. Holds and the ceiling of revisions count from the recovery's first stamp.
#[test]
fn the_clock_leaps_after_a_fork_that_loses_no_keys() -> Result<(), Violation> {
    let mut world = World::new(Setup { machines: 5, ..Setup::default() });
    world.await_groups()?;
    let survivors = [2, 3, 4, 5].map(MachineId);
    let before = put(&mut world, &survivors)?;
    world.inject(Fault::Crash(MachineId(1), Crash::Kill))?;
    assert_eq!(world.fork(&survivors, 0)?, Ok(()));
    world.run_for(SECOND)?;
    let ceilings = |world: &World| {
        survivors.map(|id| {
            let machine = world.machine(id).expect("it is up");
            let now = machine.status().clock.expect("it has heard the others");
            assert!(now >= machine.roster().recoveries().first_stamp(), "a new hold would not count");
            machine.roster().revision_ceiling(now)
        })
    };
    let earlier = ceilings(&world);
    assert!(put(&mut world, &survivors)? > before);
    world.run_for(SECOND)?;
    assert!(ceilings(&world).iter().min() > earlier.iter().max());
    world.check_history()
}

/// Bug 456. The survivor sees nothing of a time in which the others' clocks are a day ahead, and all clocks are slow when it is read.
#[test]
fn a_recovery_passes_the_lost_revisions_whatever_the_clocks_say() -> Result<(), Violation> {
    const DAY: i64 = 86_400_000_000;
    let (all @ [one, other, survivor], mut world) = ([1, 2, 3].map(MachineId), World::new(Setup::default()));
    world.await_groups()?;
    put(&mut world, &all)?;
    for _ in 0..2 {
        world.inject(Fault::Crash(survivor, Crash::Kill))?;
        [one, other].iter().try_for_each(|&machine| world.inject(Fault::WallClock(machine, DAY)))?;
        world.run_for(10 * SECOND)?;
        let lost = put(&mut world, &[one, other])?;
        for machine in [one, other] {
            world.inject(Fault::Crash(machine, Crash::Kill))?;
            world.inject(Fault::Injure(machine, Injury::Wipe))?;
        }
        all.iter().try_for_each(|&machine| world.inject(Fault::WallClock(machine, -DAY)))?;
        all.iter().try_for_each(|&machine| world.inject(Fault::Restart(machine)))?;
        world.run_for(10 * SECOND)?;
        let groups = Vec::from_iter(world.roster().groups.keys().copied());
        assert_eq!(world.accept_loss(&groups, &all)?, Ok(()));
        assert!(put(&mut world, &all)? > lost);
        world.run_for(20 * SECOND)?;
    }
    Ok(())
}

/// A write is lost when all that is up returns to its images, which it does three times. The third machine stays down if the others are
/// vouched for. Otherwise it returns too, and nobody can tell the rollback from a power cut.
#[test]
fn no_revision_is_given_out_again_after_both_copies_of_a_write_are_rolled_back() -> Result<(), Violation> {
    let all @ [one, other, third] = [1, 2, 3].map(MachineId);
    for (restored, is_vouched) in [(&all[..2], true), (&all[..], false)] {
        let mut world = World::new(Setup::default());
        world.await_groups()?;
        let mut revisions = vec![put(&mut world, &all)?];
        world.run_for(SECOND)?;
        all.iter().try_for_each(|&machine| world.inject(Fault::Backup(machine)))?;
        world.exceed_fault_model();
        revisions.push(put(&mut world, &all)?);
        world.inject(Fault::Crash(third, Crash::PowerCut))?;
        for _ in 0..3 {
            let up = Vec::from_iter(all.into_iter().filter(|&machine| world.machine(machine).is_some()));
            up.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, Crash::PowerCut)))?;
            for &machine in restored {
                world.inject(Fault::Injure(machine, Injury::RestoreWithWatermark))?;
                world.inject(Fault::Restart(machine))?;
            }
            world.run_for(2 * SECOND)?;
            if is_vouched {
                restored.iter().for_each(|&machine| world.tell(machine, &AdminRequest::Vouch));
            }
            world.run_for(10 * SECOND)?;
            revisions.push(put(&mut world, &[one, other])?);
        }
        assert!(revisions[2..].iter().all(|later| *later > revisions[1]), "{is_vouched}: {revisions:?}");
        assert_eq!(BTreeSet::from_iter(&revisions).len(), revisions.len(), "{is_vouched}: {revisions:?}");
    }
    Ok(())
}
