//! What a cluster serves when work takes time, counted in simulated time.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::Limits;
use rightlink_protocol::admin::Chore;
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{ClientKind, Costs, Crash, DiskHealth, Fault, Setup, World};
use rightlink_wire::{Op, Write};

use crate::sweep::{sweep, sweep_for_known_bug};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn the_cost_model_limits_what_a_leader_serves() -> Result<(), Violation> {
    let costs = Costs::on_cores(3);
    let mut world = World::new(Setup { costs: Some(costs), ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let mut load = Load::new(&mut world, 2);
    let report = load.offer(&mut world, 3000, SECOND)?;
    assert!(report.goodput > 2900.0 && report.p99 > costs.turn, "{report:?}");

    world.leader_of(FIRST_GROUP).expect("the load has cost it no leader");
    for machine in world.machines() {
        world.inject(Fault::Starve(machine, 10))?;
    }
    let capacity = 3.0 * SECOND.div_duration_f64(10 * costs.message);
    let report = load.offer(&mut world, 3000, SECOND)?;
    assert!(report.goodput < capacity, "{report:?}");
    world.check_history()
}

#[test]
fn overload_does_not_feed_itself() -> Result<(), Violation> {
    overload_one_core(Setup::default().seed, 1.2)
}

/// New requests earn a tenth of a retry each. While every retry that got through earned two more, they came to a fifth (bug 84).
#[test]
fn retries_in_an_overload_do_not_pay_for_themselves() -> Result<(), Violation> {
    overload_one_core(78, 1.13)
}

/// This showed bug 84.
#[test]
#[ignore = "a sweep, which `./test --all` runs"]
fn overload_does_not_feed_itself_with_any_seed() {
    sweep(0..256, |seed| if seed == SEED_OF_878 { Ok(()) } else { overload_one_core(seed, 1.2) });
}

const SEED_OF_878: u64 = 131;

/// Once this passes, the seed goes back into the sweep.
#[test]
#[should_panic(expected = "seed 131: [")]
fn known_878_the_first_seconds_of_an_overload_are_served_near_the_peak() {
    _ = overload_one_core(SEED_OF_878, 1.2);
}

fn overload_one_core(seed: u64, max_hops: f64) -> Result<(), Violation> {
    /// The core could handle 26,667 requests a second if nothing else cost anything.
    const NEAR_PEAK: u32 = 16_000;
    let (settings, costs) =
        (Settings { leaf_records: 64, ..Settings::default() }, Costs::on_cores(1).divided_by(4));
    let mut world =
        World::new(Setup { seed, machines: 12, settings, costs: Some(costs), ..Setup::default() });
    world.await_groups()?;
    let mut load = Load::new(&mut world, 8);
    load.offer(&mut world, 1000, 6 * SECOND)?;
    load.offer(&mut world, NEAR_PEAK, 2 * SECOND)?;
    let reports = [1, 2, 4, 10].map(|factor| load.offer(&mut world, factor * NEAR_PEAK, 3 * SECOND));
    let reports = reports.into_iter().collect::<Result<Vec<_>, _>>()?;
    assert!(reports[0].goodput > 0.85 * f64::from(NEAR_PEAK), "{reports:#?}");
    // Batches grow with the load, so the peak may well come at one of the overloads.
    let peak = reports.iter().map(|report| report.goodput).fold(0.0, f64::max);
    for report in &reports[1..] {
        assert!(
            report.goodput >= 0.85 * peak && report.hops <= max_hops && report.elections == 0,
            "seed {seed}: {reports:#?}"
        );
    }
    world.check_history()
}

/// A flood spreads the edges, and then the machines slow down until each leader serves no more than a lightly loaded one.
#[test]
fn edges_are_not_gathered_from_leaders_that_cannot_keep_up() -> Result<(), Violation> {
    overload_slowed_leaders(64, 8)
}

/// The queues have their real length, which outlasts the timeout here (bug 89).
#[test]
fn slow_leaders_with_long_queues_keep_their_throughput() -> Result<(), Violation> {
    overload_slowed_leaders(65_536, 3)
}

fn overload_slowed_leaders(queue_limit: usize, periods: usize) -> Result<(), Violation> {
    const BATCH_RATE: u32 = 2000;
    let limits = Limits { batch_rate: BATCH_RATE as f32, ..Limits::default() };
    let settings = Settings { leaf_records: 64, ..Settings::default() };
    let costs = Some(Costs { requests_per_turn: 32, queue_limit, ..Costs::on_cores(12).divided_by(4) });
    let mut world = World::new(Setup { machines: 12, settings, limits, costs, ..Setup::default() });
    world.await_groups()?;
    let mut load = Load::new(&mut world, 8);
    load.offer(&mut world, 6 * BATCH_RATE, 8 * SECOND)?;
    for machine in world.machines() {
        world.inject(Fault::Starve(machine, 30))?;
    }
    load.offer(&mut world, 4 * BATCH_RATE, 5 * SECOND)?;
    let reports = (0..periods).map(|_| load.offer(&mut world, 4 * BATCH_RATE, 5 * SECOND));
    let reports = reports.collect::<Result<Vec<_>, _>>()?;
    assert!(reports[0].failed > 0, "there is no overload: {reports:#?}");
    assert!(
        reports.iter().all(|report| report.goodput >= 0.85 * reports[0].goodput),
        "the throughput has fallen: {reports:#?}"
    );
    world.check_history()
}

/// The followers run on time, and the leader's turns grow until they take most of a second. Full disks keep the
/// followers from being given the lead, so that any election would have come from a timeout.
#[test]
fn a_leader_that_runs_ever_later_is_not_deposed() -> Result<(), Violation> {
    let mut world = World::new(Setup { costs: Some(Costs::on_cores(3)), ..Setup::default() });
    world.await_groups()?;
    let leader = world.leader_of(FIRST_GROUP).unwrap();
    for follower in world.machines().into_iter().filter(|&machine| machine != leader) {
        world.inject(Fault::Disk(follower, DiskHealth::NearlyFull))?;
    }
    let mut load = Load::new(&mut world, 1);
    load.offer(&mut world, 0, 3 * SECOND)?;
    for slowdown in [40, 80, 160, 320, 480] {
        world.inject(Fault::Starve(leader, slowdown))?;
        let report = load.offer(&mut world, 0, 2 * SECOND)?;
        assert_eq!(report.elections, 0, "at a slowdown of {slowdown}");
    }
    Ok(())
}

/// Its followers allow it 3 s by then, which a process that is merely paused still gets (bug 503).
#[test]
fn a_leader_that_has_run_late_is_replaced_within_a_second_of_losing_its_host() -> Result<(), Violation> {
    let power_cut = |machine| Fault::Crash(machine, Crash::PowerCut);
    for (fault, is_replaced) in
        [(power_cut as fn(_) -> _, true), (Fault::Isolate, true), (Fault::Pause, false)]
    {
        let mut world = World::new(Setup { costs: Some(Costs::on_cores(3)), ..Setup::default() });
        world.await_groups()?;
        let leader = world.leader_of(FIRST_GROUP).unwrap();
        let followers: Vec<_> = world.machines().into_iter().filter(|&machine| machine != leader).collect();
        // Full disks keep them from being handed the lead meanwhile.
        followers
            .iter()
            .try_for_each(|&follower| world.inject(Fault::Disk(follower, DiskHealth::NearlyFull)))?;
        let mut load = Load::new(&mut world, 1);
        load.offer(&mut world, 0, 3 * SECOND)?;
        for slowdown in [40, 80, 160, 320] {
            world.inject(Fault::Starve(leader, slowdown))?;
            load.offer(&mut world, 0, 2 * SECOND)?;
        }
        world.inject(fault(leader))?;
        assert_eq!(load.offer(&mut world, 0, SECOND)?.elections > 0, is_replaced, "{:?}", fault(leader));
    }
    Ok(())
}

/// As when the host of several virtual machines stalls. The leader wakes last, so its followers find nothing from it.
#[test]
fn a_pause_of_every_machine_starts_no_election() -> Result<(), Violation> {
    let mut world = World::new(Setup::default());
    world.await_groups()?;
    let mut load = Load::new(&mut world, 1);
    load.offer(&mut world, 200, 3 * SECOND)?;
    let leader = world.leader_of(FIRST_GROUP).unwrap();
    world.machines().into_iter().try_for_each(|machine| world.inject(Fault::Pause(machine)))?;
    world.run_for(SECOND)?;
    for follower in world.machines().into_iter().filter(|&machine| machine != leader) {
        world.inject(Fault::Resume(follower))?;
    }
    let before = load.offer(&mut world, 0, SECOND / 20)?;
    world.inject(Fault::Resume(leader))?;
    let after = load.offer(&mut world, 200, SECOND)?;
    assert_eq!((before.elections, after.elections, after.failed), (0, 0, 0));
    world.check_history()
}

#[test]
fn a_calm_cluster_replaces_a_silent_leader_within_a_quarter_of_a_second() -> Result<(), Violation> {
    for fault in [Fault::Pause, Fault::Isolate, |machine| Fault::Crash(machine, Crash::PowerCut)] {
        let mut world = World::new(Setup { machines: 6, ..Setup::default() });
        world.await_groups()?;
        world.hold(Chore::Balance, 1000 * SECOND);
        let mut load = Load::new(&mut world, 8);
        load.offer(&mut world, 4000, SECOND)?;
        world.inject(fault(world.leader_of(FIRST_GROUP).unwrap()))?;
        let report = load.offer(&mut world, 4000, SECOND)?;
        assert!(report.failed == 0 && report.slowest < SECOND / 4, "{report:?}");
        world.check_history()?;
    }
    Ok(())
}

/// The first thing that the followers learn on waking is that their leader's connection has closed.
#[test]
fn followers_that_were_paused_as_their_leader_died_elect_another_at_once() -> Result<(), Violation> {
    let mut world = World::new(Setup::default());
    world.await_groups()?;
    world.run_for(3 * SECOND)?;
    let leader = world.leader_of(FIRST_GROUP).unwrap();
    let followers: Vec<_> = world.machines().into_iter().filter(|&machine| machine != leader).collect();
    followers.iter().try_for_each(|&follower| world.inject(Fault::Pause(follower)))?;
    world.inject(Fault::Crash(leader, Crash::Kill))?;
    world.run_for(20 * SECOND)?;
    followers.iter().try_for_each(|&follower| world.inject(Fault::Resume(follower)))?;
    assert!(world.run_until(SECOND, |world| world.leader_of(FIRST_GROUP).is_some())?);
    Ok(())
}

/// Returns twelve machines on two slow cores, and eight pipelined clients whose load has been spread over them.
fn crowded_cluster(seed: u64) -> Result<(World, Load), Violation> {
    let (settings, costs) = (Settings { leaf_records: 64, ..Settings::default() }, Some(Costs::on_cores(2)));
    let mut world = World::new(Setup { seed, machines: 12, settings, costs, ..Setup::default() });
    world.await_groups()?;
    let mut load = Load::new(&mut world, 8);
    load.offer(&mut world, 1000, 6 * SECOND)?;
    Ok((world, load))
}

/// The machines lose their processor time step by step, until heartbeats come most of a second apart.
#[test]
fn machines_that_run_late_keep_their_leaders() -> Result<(), Violation> {
    let (mut world, mut load) = crowded_cluster(Setup::default().seed)?;
    // A founder that has lost its first election is handed the lead seconds later, which would count as an election.
    let is_home =
        |world: &World, group| world.leader_of(group) == world.roster().members_of(group).first().copied();
    for _ in 0..10 {
        if !world.roster().groups.keys().all(|&group| is_home(&world, group)) {
            load.offer(&mut world, 1000, SECOND)?;
        }
    }
    for slowdown in [5, 10, 20, 40, 80] {
        for machine in world.machines() {
            world.inject(Fault::Starve(machine, slowdown))?;
        }
        let report = load.offer(&mut world, 1000, 2 * SECOND)?;
        assert_eq!(report.elections, 0, "at a slowdown of {slowdown}: {report:?}");
    }
    world.check_history()
}

/// The follower's slack comes from delays of its own. The leader's heartbeats were on time until it died.
#[test]
fn a_follower_that_has_stuttered_does_not_hold_up_a_failover() -> Result<(), Violation> {
    let mut world = World::new(Setup::default());
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let mut load = Load::new(&mut world, 8);
    load.offer(&mut world, 1000, 3 * SECOND)?;
    let &[leader, follower, _] = world.roster().members_of(FIRST_GROUP) else { unreachable!() };
    for fault in [Fault::Pause, Fault::Resume].repeat(3) {
        world.inject(fault(follower))?;
        load.offer(&mut world, 1000, SECOND / 4)?;
    }
    world.inject(Fault::Crash(leader, Crash::PowerCut))?;
    let report = load.offer(&mut world, 1000, 3 * SECOND)?;
    assert!(report.failed == 0 && report.slowest < 2 * SECOND / 5, "{report:?}");
    world.check_history()
}

/// The followers campaign after 160 ms or a little more. A client probes after 120, and the machine that it asks must
/// not wait out a whole silence of its own, which would end at 220.
#[test]
fn clients_find_a_new_leader_soon_after_its_election() -> Result<(), Violation> {
    let mut world = World::new(Setup::default());
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let mut load = Load::new(&mut world, 2);
    load.offer(&mut world, 2000, 3 * SECOND)?;
    world.inject(Fault::Pause(world.leader_of(FIRST_GROUP).unwrap()))?;
    let report = load.offer(&mut world, 2000, SECOND)?;
    assert!(report.failed == 0 && report.slowest < Duration::from_millis(215), "{report:?}");
    world.check_history()
}

#[test]
fn overload_does_not_feed_itself_on_slow_cores() -> Result<(), Violation> {
    overload_slow_cores(Setup::default().seed)
}

/// With these seeds, the planner used to disperse edges just as the overload began.
#[test]
fn no_edge_moves_for_safety_while_the_cores_are_nearly_full() -> Result<(), Violation> {
    [3, 5].into_iter().try_for_each(overload_slow_cores)
}

#[test]
#[ignore = "a sweep, which `./test --all` runs"]
#[should_panic(expected = "these seeds failed")]
fn known_504_slow_cores_bear_an_overload_with_any_seed() {
    sweep_for_known_bug(0..256, "the overload feeds itself", overload_slow_cores);
}

fn overload_slow_cores(seed: u64) -> Result<(), Violation> {
    /// The cores could handle 13,333 requests a second if nothing else cost anything.
    const NEAR_PEAK: u32 = 8000;
    let (mut world, mut load) = crowded_cluster(seed)?;
    load.offer(&mut world, NEAR_PEAK, SECOND)?;
    let reports = [1, 2, 4, 10].map(|factor| load.offer(&mut world, factor * NEAR_PEAK, 2 * SECOND));
    let reports = reports.into_iter().collect::<Result<Vec<_>, _>>()?;
    world.check_history()?;
    // Batches grow with the load, so the peak may well come at one of the overloads.
    let peak = reports.iter().map(|report| report.goodput).fold(0.0, f64::max);
    assert!(peak > 0.85 * f64::from(NEAR_PEAK), "{reports:#?}");
    for report in &reports[1..] {
        assert!(
            report.goodput >= 0.85 * peak && report.hops <= 1.2 && report.elections == 0,
            "the overload feeds itself with seed {seed}: {reports:?}"
        );
    }
    Ok(())
}

/// The history shows whether a refused write took effect. Afterwards nothing of the client's limit may be left (bug 89).
#[test]
fn a_client_with_mixed_timeouts_is_served_in_full_after_an_overload() -> Result<(), Violation> {
    for (seed, kills_leader) in [(1, false), (2, true)] {
        let mut world = World::new(Setup { seed, costs: Some(Costs::on_cores(3)), ..Setup::default() });
        world.await_groups()?;
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let mut puts = 0;
        // Submits pairs of a put and a lookup of its key, and returns how many operations have failed meanwhile.
        let mut offer = |world: &mut World, pairs: u32, gap: Duration, timeouts: &[Duration]| {
            for _ in 0..pairs {
                puts += 1;
                let (key, timeout) =
                    (Bytes::from(format!("{:03}", puts % 997)), timeouts[puts % timeouts.len()]);
                let write = Write::Put { key: key.clone(), value: Bytes::from(puts.to_string()) };
                world.submit(client, Op::Write { id: None, write }, timeout);
                world.submit(client, Op::Get { key }, timeout);
                world.run_for(gap)?;
            }
            Ok::<_, Violation>(world.take_all_ended().iter().filter(|end| end.result.is_err()).count())
        };
        let (mixed, patient) = ([SECOND / 5, 2 * SECOND, 5 * SECOND, 5 * SECOND], [5 * SECOND]);
        for machine in world.machines() {
            world.inject(Fault::Starve(machine, 20))?;
        }
        assert!(offer(&mut world, 10_000, SECOND / 500, &mixed)? > 0, "there is no overload");
        if kills_leader {
            let leader = world.leader_of(FIRST_GROUP).unwrap();
            world.inject(Fault::Crash(leader, Crash::Kill))?;
            offer(&mut world, 2500, SECOND / 500, &mixed)?;
        }
        for machine in world.machines() {
            world.inject(Fault::Starve(machine, 1))?;
        }
        for round in 0..6 {
            let failed = offer(&mut world, 1000, Duration::ZERO, &patient)?
                + offer(&mut world, 400, SECOND / 100, &patient)?;
            assert!(round < 3 || failed == 0, "seed {seed}, round {round}: {failed}");
        }
        world.check_history()?;
    }
    Ok(())
}
