//! Clients and proxies refuse no load that the cluster can carry, and keep it quick under a load that it cannot.

use std::time::Duration;

use rightlink_protocol::admin::Chore;
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{ClientKind, Costs, Crash, Fault, Setup, World};
use rightlink_wire::{Op, Write};

const SECOND: Duration = Duration::from_secs(1);
/// About the most that the group of [`slow_group`] serves in a second.
const PEAK: u32 = 3000;

/// Returns three machines with one busy group. Their queues have the real length, which takes far longer to serve than a
/// request may wait.
fn slow_group() -> Result<World, Violation> {
    let message = Duration::from_micros(300);
    let costs = Some(Costs { message, requests_per_turn: 32, queue_limit: 65_536, ..Costs::on_cores(3) });
    let settings = Settings { leaf_records: 64, ..Settings::default() };
    let mut world = World::new(Setup { costs, settings, ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    Ok(world)
}

/// Returns the load of so many clients, each of which may use any of three proxies.
fn proxied_load(world: &mut World, clients: usize) -> Result<Load, Violation> {
    let proxies = [(); 3].map(|()| world.add_proxy());
    world.run_for(SECOND / 10)?;
    let clients = (0..clients).map(|_| world.add_client_of(&proxies)).collect();
    Ok(Load::new(world, 0).with_clients(clients))
}

#[test]
fn ten_times_the_peak_is_served_quickly_at_the_peak_and_leaves_nothing_behind() -> Result<(), Violation> {
    let mut world = slow_group()?;
    let mut load = Load::new(&mut world, 4);
    load.offer(&mut world, PEAK / 2, SECOND)?;
    let surge = load.offer(&mut world, 10 * PEAK, 6 * SECOND)?;
    load.offer(&mut world, PEAK / 2, SECOND)?;
    let after = load.offer(&mut world, PEAK / 2, SECOND)?;
    println!("{surge:?}\n{after:?}");
    assert!(surge.goodput >= 0.9 * f64::from(PEAK) && surge.p99 <= SECOND / 2);
    assert!(after.failed == 0 && after.slowest < SECOND / 10);
    world.check_history()
}

#[test]
fn a_leaders_failure_under_load_fails_nothing_and_stalls_for_under_a_second() -> Result<(), Violation> {
    for is_proxied in [false, true] {
        for fault in [|machine| Fault::Crash(machine, Crash::Kill), Fault::Pause, Fault::Isolate] {
            let mut world = slow_group()?;
            let mut load = if is_proxied { proxied_load(&mut world, 100)? } else { Load::new(&mut world, 4) };
            load.offer(&mut world, PEAK * 7 / 10, SECOND)?;
            world.inject(fault(world.leader_of(FIRST_GROUP).unwrap()))?;
            let report = load.offer(&mut world, PEAK * 7 / 10, 3 * SECOND)?;
            let rest = load.offer(&mut world, 0, 5 * SECOND)?;
            println!("{report:?}\n{rest:?}");
            assert!([report, rest].iter().all(|report| report.failed == 0 && report.slowest < SECOND));
            world.check_history()?;
        }
    }
    Ok(())
}

/// The flood keeps no window, and follows the leader when that is killed (bug 383).
#[test]
fn a_client_within_its_share_is_served_promptly_beside_a_flood_of_ten_times_the_peak() -> Result<(), Violation>
{
    let mut world = slow_group()?;
    let light = world.add_client(ClientKind::Smart(world.machines()));
    let mut keys = (0..).map(|number| format!("{number:05}").into());
    let mut put =
        || Op::Write { id: None, write: Write::Put { key: keys.next().unwrap(), value: "v".into() } };
    for _ in 0..2 {
        world.call(light, put(), 5 * SECOND)?.result.expect("there is no flood yet");
        let leader = world.leader_of(FIRST_GROUP).expect("it has just served");
        let flood = world.add_flooder(leader);
        world.run_for(SECOND / 10)?;
        for _ in 0..200 {
            (0..PEAK / 10).for_each(|_| _ = world.submit(flood, Op::Get { key: "flood".into() }, 5 * SECOND));
            (0..5).for_each(|_| _ = world.submit(light, put(), 5 * SECOND));
            world.run_for(SECOND / 100)?;
        }
        world.run_for(SECOND / 10)?;
        let (puts, lookups): (Vec<_>, Vec<_>) =
            world.take_all_ended().into_iter().partition(|end| matches!(end.op, Op::Write { .. }));
        let slowest = puts.iter().map(|end| end.took).max();
        assert!(puts.len() == 1000 && puts.iter().all(|end| end.result.is_ok()), "{} ended", puts.len());
        assert!(slowest < Some(SECOND / 10), "{slowest:?}");
        let (served, refused): (Vec<_>, Vec<_>) = lookups.iter().partition(|end| end.result.is_ok());
        assert!(!refused.is_empty() && refused.iter().all(|end| end.took < SECOND / 10));
        assert!(served.len() > puts.len(), "the flood gets the rest of the time, but had {}", served.len());
        world.inject(Fault::Crash(leader, Crash::Kill))?;
        world.run_for(SECOND)?;
        world.inject(Fault::Restart(leader))?;
        world.run_for(5 * SECOND)?;
        world.take_all_ended();
    }
    world.check_history()
}
