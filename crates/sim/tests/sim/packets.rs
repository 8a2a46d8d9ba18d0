//! How many envelopes an operation costs when there are too few operations to batch.

use std::time::Duration;

use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{ClientKind, Setup, World};
use rightlink_wire::Op;

const READS: u32 = 400;
const GAP: Duration = Duration::from_millis(5);

/// Returns the envelopes between machines for each of a series of lookups, heartbeats included.
fn envelopes_per_read(latency: Duration) -> Result<f64, Violation> {
    let mut world = World::new(Setup { latency, ..Setup::default() });
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let mut sent = [0; 2];
    // The first series teaches the client its route, and the leader its usual round trip.
    for sent in &mut sent {
        for _ in 0..READS {
            world.submit(client, Op::Get { key: "key".into() }, Duration::from_secs(5));
            world.run_for(GAP)?;
        }
        *sent = envelopes(&world);
    }
    assert!(world.take_all_ended().iter().all(|ended| ended.result.is_ok()));
    Ok((sent[1] - sent[0]) as f64 / f64::from(READS))
}

/// Asking both followers would take four, besides the heartbeats.
#[test]
fn a_read_asks_one_follower_on_a_quick_network_and_on_a_slow_one() -> Result<(), Violation> {
    for latency in [Duration::from_micros(200), Duration::from_millis(7)] {
        let envelopes = envelopes_per_read(latency)?;
        assert!(envelopes < 3.2, "{envelopes} with a latency of {latency:?}");
    }
    Ok(())
}

/// A request needs two round trips: one to the leader, and one from there to a follower.
#[test]
fn requests_on_a_slow_network_do_not_wait_for_earlier_ones_to_be_answered() -> Result<(), Violation> {
    let latency = Duration::from_millis(4);
    let mut world = World::new(Setup { latency, ..Setup::default() });
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let get = || Op::Get { key: "key".into() };
    world.call(client, get(), Duration::from_secs(5))?;
    for _ in 0..4000 {
        world.submit(client, get(), Duration::from_secs(5));
        world.run_for(Duration::from_micros(200))?;
    }
    let ended = world.take_all_ended();
    let mean = ended.iter().map(|ended| ended.took).sum::<Duration>() / ended.len() as u32;
    // With only four rounds in flight, it is over a millisecond more than the two round trips.
    assert!(mean < 4 * latency + Duration::from_micros(600), "{mean:?}");
    Ok(())
}

fn envelopes(world: &World) -> u64 {
    let machines = world.machines().into_iter().filter_map(|id| world.machine(id));
    machines.map(|machine| machine.status().counters.envelopes_sent).sum()
}

/// Each request comes in a packet of its own, and a round trip takes 2.4 ms.
#[test]
fn a_busy_leader_with_distant_followers_paces_its_exchanges() -> Result<(), Violation> {
    let second = Duration::from_secs(1);
    let mut world = World::new(Setup { latency: Duration::from_micros(1200), ..Setup::default() });
    world.await_groups()?;
    let mut load = Load::new(&mut world, 4).with_depots(1);
    load.offer(&mut world, 15_000, 2 * second)?;
    let before = envelopes(&world);
    let report = load.offer(&mut world, 15_000, second)?;
    let sent = envelopes(&world) - before;
    assert!(report.failed == 0 && report.p99 < Duration::from_millis(10), "{report:?}");
    assert!(sent < 3300, "{sent} envelopes");
    Ok(())
}
