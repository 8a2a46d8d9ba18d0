//! A client that reads all over a store of many extents soon knows its way.

use std::time::Duration;

use rightlink_protocol::admin::{AdminRequest, Chore};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Setup, World};
use rightlink_tree::Fences;
use rightlink_wire::{Op, Write, scan_key};

const SECOND: Duration = Duration::from_secs(1);
const DEPOTS: u32 = 1000;

#[test]
fn a_miss_teaches_the_neighbouring_routes() -> Result<(), Violation> {
    let mut world = World::new(Setup { machines: 9, ..Setup::default() });
    world.await_groups()?;
    world.run_for(3 * SECOND)?;
    let writer = world.add_client(ClientKind::Smart(world.machines()));
    let key = |depot| scan_key(depot, 1, b"parcel").into();
    for depot in 1..=DEPOTS {
        let keys = Fences::new(&depot.to_be_bytes(), Some(&(depot + 1).to_be_bytes()));
        world.call(writer, Op::from(&AdminRequest::Scatter(keys)), 5 * SECOND)?;
        world.call(
            writer,
            Op::Write { id: None, write: Write::Put { key: key(depot), value: "scanned".into() } },
            SECOND,
        )?;
    }
    world.hold(Chore::Moves, 3600 * SECOND);
    world.run_for(3 * SECOND)?;

    let searches = |world: &World| -> u64 {
        world
            .machines()
            .into_iter()
            .map(|id| world.machine(id).expect("it is up").status().counters.searches)
            .sum()
    };
    let (reader, before) = (world.add_client(ClientKind::Smart(world.machines())), searches(&world));
    let mut depots = Vec::from_iter(1..=DEPOTS);
    fastrand::Rng::with_seed(1).shuffle(&mut depots);
    for depot in depots {
        assert!(world.call(reader, Op::Get { key: key(depot) }, SECOND)?.result.is_ok());
    }
    let misses = searches(&world) - before;
    assert!((100..u64::from(DEPOTS) / 3).contains(&misses), "{misses} reads were forwarded");
    world.check_history()
}
