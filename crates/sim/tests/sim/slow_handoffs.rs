//! Searches do not restart from the root while edges move between overloaded disks (bug 73), and handoffs do not hold each other up.

use std::time::Duration;

use rightlink_protocol::Limits;
use rightlink_protocol::admin::{AdminRequest, Chore, Move};
use rightlink_protocol::roster::Settings;
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{ClientKind, DiskHealth, Fault, Setup, World};
use rightlink_tree::{GroupId, Level};
use rightlink_wire::Op;

const SECOND: Duration = Duration::from_secs(1);

/// A sync takes 300 ms, so a leaf that moves is in neither group for longer than half a second.
#[test]
fn no_search_restarts_from_the_root_while_every_disk_is_slow() -> Result<(), Violation> {
    let limits = Limits { batch_rate: 200.0, shortest_stay: SECOND / 4, ..Limits::default() };
    let settings = Settings { leaf_records: 8, ..Settings::default() };
    let mut world = World::new(Setup { machines: 18, settings, limits, ..Setup::default() });
    world.await_groups()?;
    let mut load = Load::new(&mut world, 18);
    // The second load needs more groups than the first, so edges must move.
    load.offer(&mut world, 200, 8 * SECOND)?;
    for machine in world.machines() {
        world.inject(Fault::Disk(machine, DiskHealth::Slow(300)))?;
    }
    let report = load.offer(&mut world, 2000, 12 * SECOND)?;

    let machines = world.machines().into_iter().filter_map(|id| world.machine(id));
    let counters: Vec<_> = machines.map(|machine| machine.status().counters).collect();
    assert_eq!(counters.iter().map(|counters| counters.root_restarts).sum::<u64>(), 0, "{report:?}");
    assert!(counters.iter().any(|counters| counters.waits_for_arrival > 0), "no search met a handoff");
    world.check_history()
}

/// Each run takes several pieces. All of them used to be let go at once, and the receiver dropped the first pieces of most.
#[test]
fn many_runs_for_one_receiver_are_served_while_they_wait_for_their_turns() -> Result<(), Violation> {
    const DEPOTS: u32 = 60;
    let limits = Limits { piece_bytes: 256, ..Limits::default() };
    let settings = Settings { leaf_records: 8, ..Settings::default() };
    let mut world = World::new(Setup { machines: 3, settings, limits, ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 100 * SECOND);
    let mut load = Load::of_depots(&mut world, 4, DEPOTS as usize);
    load.offer(&mut world, 4000, 4 * SECOND)?;
    let operator = world.add_client(ClientKind::Smart(world.machines()));
    for depot in 0..DEPOTS {
        let key = [&depot.to_be_bytes()[..], &5_u64.to_be_bytes()].concat()[..].into();
        let wish = Move { level: Level::LEAF, key, neighbours: 0, to: GroupId(3) };
        world.submit(operator, Op::from(&AdminRequest::Move(wish)), SECOND);
    }
    let report = load.offer(&mut world, 4000, 2 * SECOND)?;
    assert!(report.handoffs > 50 && report.failed == 0 && report.slowest < SECOND / 10, "{report:?}");
    world.check_history()
}
