//! Whether a dead machine is replaced while the others are near their limit of leaves (bug 71).

use std::time::Duration;

use rightlink_protocol::Limits;
use rightlink_protocol::roster::{FIRST_GROUP, MachineEntry, Room, Settings, is_roster_group};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, Fault, Setup, World};
use rightlink_wire::{Op, Write};

const SECOND: Duration = Duration::from_secs(1);

/// Offers four machines the same puts, kills one, and demands that its replicas are made again.
/// Returns how many machines were short of memory before that.
fn replace_a_machine(limits: Limits) -> Result<usize, Violation> {
    let settings = Settings { leaf_records: 2, repair_after: 2 * SECOND, ..Settings::default() };
    let mut world =
        World::new(Setup { machines: 4, settings, limits, cache_bytes: 4000, ..Setup::default() });
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    for n in 0..1000 {
        let write = Write::Put { key: format!("{n:04}").into(), value: "v".into() };
        world.call(client, Op::Write { id: None, write }, SECOND)?;
        world.run_for(SECOND / 20)?;
    }
    let is_short = |entry: &&MachineEntry| matches!(entry.room, Room::LittleMemory { .. });
    let short = world.roster().machines.values().filter(is_short).count();
    let dead = world.roster().members_of(FIRST_GROUP)[0];
    world.inject(Fault::Crash(dead, Crash::Kill))?;
    let is_replaced = |world: &World| {
        world
            .roster()
            .groups
            .iter()
            .all(|(&group, entry)| is_roster_group(group) || entry.holders().all(|id| id != dead))
    };
    assert!(world.run_until(60 * SECOND, is_replaced)?, "the dead machine was not replaced");
    Ok(short)
}

#[test]
fn a_dead_machine_is_replaced_while_the_others_have_memory_to_spare() -> Result<(), Violation> {
    assert_eq!(replace_a_machine(Limits::default())?, 0);
    Ok(())
}

#[test]
fn a_dead_machine_is_replaced_while_the_others_are_near_their_limit_of_leaves() -> Result<(), Violation> {
    let short = replace_a_machine(Limits { metadata_bytes: 300_000, ..Limits::default() })?;
    assert!(short >= 3, "only {short} machines were short of memory");
    Ok(())
}
