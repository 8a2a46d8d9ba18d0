//! Searches do not restart from the root while edges move between overloaded disks (bug 73).

use std::time::Duration;

use rightlink_protocol::Limits;
use rightlink_protocol::roster::Settings;
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{DiskHealth, Fault, Setup, World};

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
