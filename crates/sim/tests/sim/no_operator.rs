//! With default settings, the restarts that harm no disk need no operator. `RESTART_SEEDS=0..1000` runs other seeds,
//! and `TRACE=1` tells the story of one that fails.

use std::time::Duration;

use fastrand::Rng;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::{FIRST_GROUP, GroupEntry};
use rightlink_protocol::{Format, MachineId, Moment};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, Detail, DiskHealth, Fault, Setup, World};
use rightlink_wire::{Op, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const ROUNDS: u32 = 3;

fn put(rng: &mut Rng) -> Op {
    let write =
        Write::Put { key: format!("{}", rng.u8(..)).into(), value: format!("{}", rng.u64(..)).into() };
    Op::Write { id: None, write }
}

/// Runs for a while, and leaves a write under way.
fn linger(world: &mut World, rng: &mut Rng) -> Result {
    let client = world.add_client(ClientKind::Smart(world.machines()));
    world.run_for(Duration::from_millis(rng.choice([0, 2, 20, 200, 1500]).unwrap()))?;
    world.submit(client, put(rng), SECOND);
    world.run_for(Duration::from_micros(rng.u64(..5000)))
}

fn demand_service(world: &mut World, rng: &mut Rng) -> Result {
    world.run_for(5 * SECOND)?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    world.call(client, put(rng), 5 * SECOND)?.result.expect("the put is served");
    Ok(())
}

fn shuffled(world: &World, rng: &mut Rng) -> Vec<MachineId> {
    let mut machines = world.machines();
    rng.shuffle(&mut machines);
    machines
}

/// Sometimes begins to add or drain a machine, so that groups are being founded and changed.
fn begin_change(world: &mut World, rng: &mut Rng) -> Result {
    let machines = shuffled(world, rng);
    match rng.u8(..3) {
        0 => world.inject(Fault::Join)?,
        1 if machines.len() > 3 => world.tell(machines[0], &AdminRequest::Drain(machines[1])),
        _ => {}
    }
    linger(world, rng)
}

fn play(story: fn(&mut World, &mut Rng) -> Result) {
    let range = std::env::var("RESTART_SEEDS").unwrap_or("0..12".into());
    let (from, to) = range.split_once("..").unwrap();
    let detail = if std::env::var_os("TRACE").is_some() { Detail::Everything } else { Detail::Nothing };
    for seed in from.parse().unwrap()..to.parse().unwrap() {
        let mut rng = Rng::with_seed(seed);
        let sync_time = Duration::from_millis(rng.choice([1, 1, 10, 50]).unwrap());
        let mut world =
            World::new(Setup { seed, machines: rng.u32(3..=5), sync_time, detail, ..Setup::default() });
        let mut run = || {
            world.await_groups()?;
            for _ in 0..ROUNDS {
                story(&mut world, &mut rng)?;
                world.heal();
                world.await_drains()?;
                demand_service(&mut world, &mut rng)?;
            }
            world.check_history()
        };
        run().unwrap_or_else(|violation| panic!("{}seed {seed}: {violation}", world.trace.take()));
        assert!(!world.coverage().reached.contains_key(&Moment::Vouched), "seed {seed}");
    }
}

#[test]
fn processes_crash_and_restart_in_any_order() {
    play(|world, rng| {
        begin_change(world, rng)?;
        for _ in 0..12 {
            let machine = shuffled(world, rng)[0];
            world.inject(if rng.bool() {
                Fault::Restart(machine)
            } else {
                Fault::Crash(machine, Crash::Kill)
            })?;
            linger(world, rng)?;
        }
        Ok(())
    });
}

#[test]
fn one_machine_loses_power() {
    play(|world, rng| {
        begin_change(world, rng)?;
        world.inject(Fault::Crash(shuffled(world, rng)[0], Crash::PowerCut))?;
        linger(world, rng)
    });
}

fn reboot_cleanly(machine: MachineId, world: &mut World, rng: &mut Rng) -> Result {
    world.stop(&[machine])?;
    world.inject(Fault::Crash(machine, Crash::PowerCut))?;
    linger(world, rng)?;
    world.inject(Fault::Restart(machine))
}

/// The next machine is stopped whether or not the last has proven its disk.
#[test]
fn machines_reboot_one_after_another() {
    play(|world, rng| {
        for machine in shuffled(world, rng) {
            reboot_cleanly(machine, world, rng)?;
            linger(world, rng)?;
        }
        Ok(())
    });
}

#[test]
fn processes_are_stopped_and_started_while_another_is_down() {
    play(|world, rng| {
        let machines = shuffled(world, rng);
        world.inject(Fault::Crash(machines[0], rng.choice([Crash::Kill, Crash::PowerCut]).unwrap()))?;
        linger(world, rng)?;
        for &machine in &machines[1..3] {
            world.stop(&[machine])?;
            world.run_for(rng.choice([0, 1, 20]).unwrap() * SECOND)?;
            world.inject(Fault::Restart(machine))?;
            demand_service(world, rng)?;
        }
        Ok(())
    });
}

/// The power may fail again while they return.
#[test]
fn all_machines_lose_power_and_return() {
    play(|world, rng| {
        begin_change(world, rng)?;
        for _ in 0..rng.u8(1..=3) {
            let machines = shuffled(world, rng);
            machines.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, Crash::PowerCut)))?;
            for machine in machines {
                world.inject(Fault::Restart(machine))?;
                linger(world, rng)?;
            }
        }
        Ok(())
    });
}

fn cut_all_power(world: &mut World) -> Result {
    world.machines().into_iter().try_for_each(|machine| world.inject(Fault::Crash(machine, Crash::PowerCut)))
}

/// The newcomer has logged nothing yet, so only its application shows that it has forgotten no recovery.
#[test]
fn all_machines_lose_power_as_one_joins() {
    play(|world, _| {
        let before = world.machines().len();
        world.inject(Fault::Join)?;
        assert!(world.run_until(60 * SECOND, |world| world.machines().len() > before)?);
        cut_all_power(world)
    });
}

/// Adds a machine, and returns the one that it then begins to drain.
fn begin_replacement(world: &mut World, rng: &mut Rng) -> Result<MachineId> {
    world.inject(Fault::Join)?;
    world.run_for(5 * SECOND)?;
    let machines = shuffled(world, rng);
    world.tell(machines[0], &AdminRequest::Drain(machines[1]));
    Ok(machines[1])
}

/// The drained machine has erased itself, so the others would wait for it for ever if their rosters still listed it.
#[test]
fn all_machines_lose_power_as_one_leaves() {
    play(|world, rng| {
        let drained = begin_replacement(world, rng)?;
        assert!(world.run_until(60 * SECOND, |world| !world.machines().contains(&drained))?);
        cut_all_power(world)
    });
}

/// The drained machine must not leave while its removal is on no other disk.
#[test]
fn all_machines_lose_power_as_one_leaves_and_their_disks_are_slow() {
    play(|world, rng| {
        let drained = begin_replacement(world, rng)?;
        let slowness = Duration::from_millis(300).div_duration_f64(world.setup().sync_time) as u32;
        for machine in world.machines().into_iter().filter(|&machine| machine != drained) {
            world.inject(Fault::Disk(machine, DiskHealth::Slow(slowness)))?;
        }
        assert!(world.run_until(120 * SECOND, |world| !world.machines().contains(&drained))?);
        cut_all_power(world)
    });
}

/// The drained machine was down during a recovery, so it is sent the whole roster when the two compare their lineages.
#[test]
fn all_machines_lose_power_as_one_leaves_that_has_missed_a_recovery() -> Result {
    for seed in 0..4 {
        let (mut world, mut rng) =
            (World::new(Setup { seed, machines: 6, ..Setup::default() }), Rng::with_seed(seed));
        world.await_groups()?;
        let [drained, scrapped] = [0, 1].map(|seat| world.roster().members_of(FIRST_GROUP)[seat]);
        let mut others = world.machines();
        others.retain(|machine| ![drained, scrapped].contains(machine));
        let is_lost =
            |entry: &GroupEntry| entry.members.iter().filter(|member| others.contains(member)).count() < 2;
        let lost: Vec<_> = world
            .roster()
            .groups
            .iter()
            .filter(|(_, entry)| is_lost(entry))
            .map(|(&group, _)| group)
            .collect();
        [drained, scrapped]
            .into_iter()
            .try_for_each(|machine| world.inject(Fault::Crash(machine, Crash::Kill)))?;
        world.run_for(5 * SECOND)?;
        world.accept_loss(&lost, &others)?.expect("the recovery succeeds");
        world.tell(others[0], &AdminRequest::Drain(scrapped));
        assert!(world.run_until(60 * SECOND, |world| world.roster().has_removed_machine(scrapped))?);
        world.run_for(5 * SECOND)?;

        world.inject(Fault::Isolate(drained))?;
        world.inject(Fault::Restart(drained))?;
        let slowness = SECOND.div_duration_f64(world.setup().sync_time) as u32;
        others
            .iter()
            .try_for_each(|&machine| world.inject(Fault::Disk(machine, DiskHealth::Slow(slowness))))?;
        world.tell(others[0], &AdminRequest::Drain(drained));
        assert!(world.run_until(120 * SECOND, |world| world.roster().has_removed_machine(drained))?);
        world.inject(Fault::Reconnect)?;
        assert!(world.run_until(120 * SECOND, |world| !world.machines().contains(&drained))?);
        for &machine in &others {
            world.inject(Fault::Crash(machine, Crash::PowerCut))?;
        }
        for &machine in &others {
            world.inject(Fault::Disk(machine, DiskHealth::Sound))?;
            world.inject(Fault::Restart(machine))?;
        }
        demand_service(&mut world, &mut rng)?;
    }
    Ok(())
}

/// Drains a machine that is down, and restarts it with a seed that joined meanwhile. The seed tells it of its removal as
/// soon as it will, although every other disk takes two seconds to sync. Returns the drained machine.
fn hear_of_removal_from_a_seed(world: &mut World, rng: &mut Rng) -> Result<MachineId> {
    let drained = shuffled(world, rng)[0];
    world.inject(Fault::Crash(drained, Crash::Kill))?;
    world.inject(Fault::Join)?;
    assert!(world.run_until(60 * SECOND, |world| !world.is_joining())?);
    world.run_for(5 * SECOND)?;
    let seed = *world.machines().last().unwrap();
    let slowness = (2 * SECOND).div_duration_f64(world.setup().sync_time) as u32;
    for machine in world.machines().into_iter().filter(|&machine| machine != drained) {
        world.inject(Fault::Disk(machine, DiskHealth::Slow(slowness)))?;
    }
    // With such disks the roster's group may stall, and then refuses the command.
    for _ in 0..10 {
        if !world.roster().is_draining(drained) {
            world.tell(seed, &AdminRequest::Drain(drained));
            world.run_until(10 * SECOND, |world| world.roster().is_draining(drained))?;
        }
    }
    let has_news = |world: &World| world.machine(seed).unwrap().roster().has_removed_machine(drained);
    assert!(world.run_until(300 * SECOND, has_news)?);

    world.inject(Fault::Restart(drained))?;
    assert!(!world.machine(drained).unwrap().roster().machines.contains_key(&seed));
    let question = world.machine(drained).unwrap().question_for_seeds();
    for _ in 0..1000 {
        if let Some(AdminReply::Roster(roster)) = world.ask(seed, &question)? {
            world.tell_seed_roster(drained, *roster);
            return Ok(drained);
        }
        world.run_for(SECOND / 100)?;
    }
    panic!("the seed does not answer")
}

/// Runs a story in which a machine is drained, and cuts the power as it leaves. The others must then serve by themselves.
fn cut_power_as_it_leaves(story: fn(&mut World, &mut Rng) -> Result<MachineId>) -> Result {
    let formats = [Format::NEWEST, Format::V10, Format::OLDEST_SERVED];
    for (seed, format) in (0..4).flat_map(|seed| formats.map(|format| (seed, format))) {
        let (mut world, mut rng) =
            (World::new(Setup { seed, format, machines: 3, ..Setup::default() }), Rng::with_seed(seed));
        world.await_groups()?;
        let drained = story(&mut world, &mut rng)?;
        assert!(world.run_until(60 * SECOND, |world| !world.machines().contains(&drained))?);
        world.cut_power_before_writes_land(&world.machines())?;
        world.heal();
        demand_service(&mut world, &mut rng)?;
    }
    Ok(())
}

/// Before format 11 a seed is asked as an operator would ask it, so it answers without waiting for its disk.
#[test]
fn all_machines_lose_power_as_one_leaves_that_has_asked_a_seed() -> Result {
    cut_power_as_it_leaves(hear_of_removal_from_a_seed)
}

/// The drained machine's own disk is then the only one that has its removal.
#[test]
fn all_machines_lose_power_as_one_leaves_that_has_asked_a_seed_and_restarted() -> Result {
    cut_power_as_it_leaves(|world, rng| {
        let drained = hear_of_removal_from_a_seed(world, rng)?;
        world.run_for(SECOND / 10)?;
        // From format 11 on, it need not wait for a member, and may have left by now.
        if world.setup().format < Format::V11 || world.machines().contains(&drained) {
            world.inject(Fault::Crash(drained, Crash::Kill))?;
            world.inject(Fault::Restart(drained))?;
            assert!(world.machine(drained).unwrap().roster().has_removed_machine(drained));
        }
        Ok(drained)
    })
}

/// It has asked its peers for more patience than a search has, and its links are never seen to close.
#[test]
fn a_machine_loses_power_just_after_a_pause() {
    play(|world, rng| {
        let machines = shuffled(world, rng);
        demand_service(world, rng)?;
        for _ in 0..3 {
            world.inject(Fault::Pause(machines[0]))?;
            world.run_for(SECOND * 7 / 10)?;
            world.inject(Fault::Resume(machines[0]))?;
            world.run_for(SECOND / 20)?;
        }
        world.inject(Fault::Crash(machines[0], Crash::PowerCut))?;
        demand_service(world, rng)
    });
}
