//! Whether a dead machine is replaced, and a living one drained, while the others are near their limit of leaves (bug 71).

use std::time::Duration;

use rightlink_census::Forecast;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::roster::{FIRST_GROUP, Settings, is_roster_group};
use rightlink_protocol::{Limits, MachineId};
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
    let is_short =
        |&id: &MachineId| world.machine(id).is_some_and(|up| up.status().metadata.percent_used() > 75);
    let short = world.machines().into_iter().filter(is_short).count();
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

/// Fills five machines, of which the last is then drained if `rightlink drain` would have no objection. Returns whether it
/// was, and the greatest share of its limit that a machine uses before and afterwards.
fn drain_a_machine(metadata_bytes: usize) -> Result<(bool, [u32; 2]), Violation> {
    let settings = Settings { leaf_records: 2, ..Settings::default() };
    let limits = Limits { metadata_bytes, ..Limits::default() };
    let mut world =
        World::new(Setup { machines: 5, settings, limits, cache_bytes: 4000, ..Setup::default() });
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    for n in 0..1000 {
        let write = Write::Put { key: format!("{:04}", n * 37 % 1000).into(), value: "v".into() };
        world.call(client, Op::Write { id: None, write }, SECOND)?;
        world.run_for(SECOND / 20)?;
    }
    let fullest = |world: &World| {
        let machines = world.machines().into_iter().filter_map(|id| world.machine(id));
        machines.map(|machine| machine.status().metadata.percent_used()).max().unwrap_or(0)
    };
    let (before, leaving) = (fullest(&world), MachineId(5));
    let census = world.status(World::run_for)?;
    let after = census.roster.after_draining([leaving]);
    let is_drained =
        after.has_removed_machine(leaving) && Forecast::new(&census, &after).short_of_memory().is_none();
    if is_drained {
        world.tell(MachineId(1), &AdminRequest::Drain(leaving));
        let is_gone = |world: &World| world.roster().has_removed_machine(leaving);
        assert!(world.run_until(60 * SECOND, is_gone)?, "the drain did not finish");
    }
    Ok((is_drained, [before, fullest(&world)]))
}

#[test]
fn a_drain_takes_no_other_machine_past_its_limit_of_leaves() -> Result<(), Violation> {
    let (_, [before, after]) = drain_a_machine(410_000)?;
    assert!(before < 100 && after < 100, "the fullest machine went from {before}% to {after}%");
    Ok(())
}

#[test]
fn a_drain_goes_ahead_if_the_others_have_the_memory() -> Result<(), Violation> {
    let (is_drained, [before, after]) = drain_a_machine(550_000)?;
    assert!(is_drained && before > 60 && after < 100, "{is_drained}: from {before}% to {after}%");
    Ok(())
}
