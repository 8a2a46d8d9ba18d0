//! How soon a leader that falls silent is replaced, and what an idle cluster pays for finding that out.

use std::time::Duration;

use rightlink_protocol::admin::Counters;
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Fault, Setup, World};
use rightlink_wire::Op;

const SECOND: Duration = Duration::from_secs(1);
const MACHINES: u64 = 9;

fn cluster(seed: u64) -> Result<(World, ClientNo), Violation> {
    cluster_of(Setup { seed, ..Setup::default() })
}

fn cluster_of(setup: Setup) -> Result<(World, ClientNo), Violation> {
    let mut world = World::new(Setup { machines: MACHINES as _, ..setup });
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    look_up(&mut world, client)?;
    Ok((world, client))
}

/// Returns how long a lookup takes.
fn look_up(world: &mut World, client: ClientNo) -> Result<Duration, Violation> {
    let ended = world.call(client, Op::Get { key: "key".into() }, 5 * SECOND)?;
    assert!(ended.result.is_ok());
    Ok(ended.took)
}

fn total(world: &World, counter: fn(Counters) -> u64) -> u64 {
    world.machines().into_iter().map(|id| counter(world.machine(id).unwrap().status().counters)).sum()
}

/// Bug 496. A machine that is merely idle sends over three times as many envelopes.
#[test]
fn an_idle_cluster_is_quiet_and_keeps_its_leaders() -> Result<(), Violation> {
    let (mut world, _) = cluster(1)?;
    world.run_for(10 * SECOND)?;
    let upsets = |world: &World| total(world, |counters| counters.elections_won + counters.probations);
    let before = (total(&world, |counters| counters.envelopes_sent), upsets(&world));
    world.run_for(30 * SECOND)?;
    let each_second = (total(&world, |counters| counters.envelopes_sent) - before.0) / MACHINES / 30;
    assert!(each_second < 10, "{each_second} envelopes a second");
    assert_eq!(upsets(&world), before.1);
    Ok(())
}

#[test]
fn a_quiescent_leader_is_replaced_soon_if_it_is_wanted_and_later_if_not() -> Result<(), Violation> {
    for seed in 0..16 {
        let (mut world, client) = cluster(seed)?;
        world.run_for(10 * SECOND + Duration::from_millis(25 * seed))?;
        let elections = total(&world, |counters| counters.elections_won);
        world.inject(Fault::Pause(world.leader_of(FIRST_GROUP).unwrap()))?;
        if seed % 2 == 0 {
            let took = look_up(&mut world, client)?;
            assert!(took < SECOND * 6 / 10, "seed {seed}: {took:?}");
        } else {
            world.run_for(SECOND * 3 / 2)?;
            assert!(total(&world, |counters| counters.elections_won) > elections, "seed {seed}");
        }
    }
    Ok(())
}

/// Bug 202. A lookup takes two envelopes, and an uncrowded triple would send 120 a second for its heartbeats.
#[test]
fn occasional_lookups_leave_crowded_machines_quiescent_until_their_leader_is_missed() -> Result<(), Violation>
{
    for seed in 0..16 {
        let (mut world, client) = cluster_of(Setup { seed, is_crowded: true, ..Setup::default() })?;
        world.run_for(10 * SECOND + Duration::from_millis(25 * seed))?;
        let before = total(&world, |counters| counters.envelopes_sent);
        for _ in 0..20 {
            world.run_for(SECOND / 2)?;
            look_up(&mut world, client)?;
        }
        let each_second = (total(&world, |counters| counters.envelopes_sent) - before) / MACHINES / 10;
        assert!(each_second < 13, "seed {seed}: {each_second}");

        world.inject(Fault::Pause(world.leader_of(FIRST_GROUP).unwrap()))?;
        let took = look_up(&mut world, client)?;
        assert!(took < SECOND * 6 / 10, "seed {seed}: {took:?}");
    }
    Ok(())
}
