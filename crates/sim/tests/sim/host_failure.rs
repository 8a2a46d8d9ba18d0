//! A host that runs several machines loses power while the cluster is near its peak.

use std::cmp::Reverse;
use std::time::Duration;

use rightlink_protocol::roster::Settings;
use rightlink_protocol::{Limits, MachineId};
use rightlink_sim::Violation;
use rightlink_sim::load::{Load, Report};
use rightlink_sim::world::{Costs, Crash, Fault, Setup, World};

use crate::sweep::{sweep, sweep_for_known_bug};

const PERIOD: Duration = Duration::from_secs(4);
const PERIODS_BEFORE: usize = 3;
const PERIODS_AFTER: usize = 6;
const RATE: u32 = 1700;
const MACHINES_ON_HOST: usize = 6;

/// Requests used to fail with about one seed in five (bug 73).
#[test]
fn a_load_that_the_survivors_can_carry_is_served_when_a_host_fails() {
    sweep(25..33, |seed| demand_service(seed, Onset::Sudden));
}

/// None of the first hundred seeds fails any longer. The others slow the host down first, and of those only a few do.
#[test]
#[ignore = "a sweep, which `./test --all` runs"]
#[should_panic(expected = "these seeds failed")]
fn known_503_the_survivors_serve_it_with_any_seed() {
    sweep_for_known_bug(25..165, "requests have failed", |seed| {
        demand_service(seed, if seed < 125 { Onset::Sudden } else { Onset::AfterStalls })
    });
}

#[derive(Clone, Copy, PartialEq)]
enum Onset {
    Sudden,
    /// The host's machines first run late, so they leave a backlog, and their followers wait longer for them.
    AfterStalls,
}

fn demand_service(seed: u64, onset: Onset) -> Result<(), Violation> {
    let reports = run(seed, onset)?;
    assert!(reports.last().unwrap().goodput > 0.95 * f64::from(RATE), "it has not recovered: {reports:?}");
    assert!(reports.iter().all(|report| report.failed == 0), "requests have failed: {reports:?}");
    Ok(())
}

/// Returns the reports of the periods before and after the host's machines lose power.
fn run(seed: u64, onset: Onset) -> Result<Vec<Report>, Violation> {
    let limits = Limits { batch_rate: (RATE / 3) as f32, ..Limits::default() };
    let settings = Settings { leaf_records: 64, ..Settings::default() };
    let costs = Some(Costs::on_cores(18).divided_by(4));
    let mut world = World::new(Setup { seed, machines: 18, settings, limits, costs, ..Setup::default() });
    world.await_groups()?;
    let mut load = Load::new(&mut world, 8);
    // The edges spread first. Slow machines then bring the peak down to a rate that is cheap to simulate.
    load.offer(&mut world, RATE / 2, Duration::from_secs(6))?;
    world.machines().into_iter().try_for_each(|machine| world.inject(Fault::Starve(machine, 24)))?;
    let mut reports = Vec::new();
    for period in 0..PERIODS_BEFORE + PERIODS_AFTER {
        if period == PERIODS_BEFORE {
            let host = busiest_host(&world, MACHINES_ON_HOST);
            if onset == Onset::AfterStalls {
                host.iter().try_for_each(|&machine| world.inject(Fault::Starve(machine, 96)))?;
                reports.push(load.offer(&mut world, RATE, PERIOD / 2)?);
            }
            for machine in host {
                world.inject(Fault::Crash(machine, Crash::PowerCut))?;
            }
        }
        reports.push(load.offer(&mut world, RATE, PERIOD)?);
    }
    world.check_history()?;
    Ok(reports)
}

/// Picks so many of the busiest leaders, no two of which share a group.
fn busiest_host(world: &World, size: usize) -> Vec<MachineId> {
    let replicas = |id| world.machine(id).expect("all are up").status().replicas;
    let mut machines = world.machines();
    machines.sort_by_key(|&id| {
        Reverse(replicas(id).iter().filter(|it| it.serving).map(|it| it.load).sum::<u64>())
    });
    let mut host = Vec::new();
    for id in machines {
        let mut mates = replicas(id).into_iter().flat_map(|it| [it.voters, it.learners].concat());
        if host.len() < size && !mates.any(|mate| host.contains(&mate)) {
            host.push(id);
        }
    }
    host
}
