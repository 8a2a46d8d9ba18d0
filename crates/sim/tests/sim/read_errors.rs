//! Reads that fail for a while on every machine, so that no peer has a page to offer.

use std::time::Duration;

use rightlink_protocol::roster::Settings;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, DiskHealth, Fault, Setup, World};
use rightlink_wire::{Op, Write};

const SECOND: Duration = Duration::from_secs(1);
const KEYS: usize = 40;

#[test]
fn keys_are_served_again_once_their_pages_can_be_read() -> Result<(), Violation> {
    let settings = Settings { leaf_records: 4, ..Settings::default() };
    let mut world = World::new(Setup { settings, ..Setup::default() });
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let key = |nth: usize| format!("key{nth:02}").into();
    for nth in 0..KEYS {
        let put = Op::Write { id: None, write: Write::Put { key: key(nth), value: "scanned".into() } };
        world.call(client, put, 5 * SECOND)?.result.expect("the put is served");
    }
    world.run_for(15 * SECOND)?;

    // A restart empties the cache, and begins a scrub.
    for machine in world.machines() {
        world.inject(Fault::Crash(machine, Crash::Kill))?;
        world.inject(Fault::Disk(machine, DiskHealth::FailingReads))?;
        world.inject(Fault::Restart(machine))?;
    }
    world.run_for(3 * SECOND)?;
    assert!(world.call(client, Op::Get { key: key(0) }, SECOND)?.result.is_err(), "no read failed");

    world.heal();
    for nth in 0..KEYS {
        world.call(client, Op::Get { key: key(nth) }, 5 * SECOND)?.result.expect("the key is served again");
    }
    Ok(())
}
