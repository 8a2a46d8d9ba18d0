//! Writes that were given up are held in the network, in paused proxies and in paused machines, and through restarts of
//! all machines. The history's check finds any that takes effect after a later write.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::client::Error;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, Fault, Party, ProxyFault, Setup, Weather, World};
use rightlink_wire::{Op, Write};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const LONGEST_DELAY: Duration = Duration::from_secs(8);
const SEEDS: u64 = 40;
const ROUNDS: usize = 5;

fn put(key: &Bytes, value: &'static str) -> Op {
    Op::Write { id: None, write: Write::Put { key: key.clone(), value: value.into() } }
}

fn any_write(key: &Bytes, rng: &mut Rng) -> Op {
    let write = match rng.u8(..4) {
        0 => Write::Delete { key: key.clone() },
        1 => Write::Clear { from: key.clone(), to: Some([key, &b"\0"[..]].concat().into()) },
        _ => return put(key, "given up"),
    };
    Op::Write { id: None, write }
}

/// Returns how many writes were given up in doubt.
fn run(seed: u64) -> Result<usize, Violation> {
    let mut rng = Rng::with_seed(seed);
    let mut world = World::new(Setup { seed, machines: [3, 5, 9][rng.usize(..3)], ..Setup::default() });
    world.await_groups()?;
    let (machines, proxy) = (world.machines(), world.add_proxy());
    let patient = world.add_client(ClientKind::Smart(machines.clone()));
    let mut hasty: Vec<_> = (0..4).map(|_| world.add_client_of(&[proxy])).collect();
    hasty.extend(machines.iter().map(|&machine| world.add_client(ClientKind::Smart(vec![machine]))));
    let mut given_up = 0;
    for round in 0..ROUNDS {
        let keys: Vec<_> =
            hasty.iter().map(|client| Bytes::from(format!("{round}/{:02}", client.0))).collect();
        for (&client, key) in hasty.iter().zip(&keys) {
            world.call(client, put(key, "first"), 10 * SECOND)?;
        }
        world.run_for(rng.u32(..1500) * MS)?;

        let victim = machines[rng.usize(..machines.len())];
        match rng.u8(..3) {
            0 => world.harm_proxy(proxy, ProxyFault::Pause),
            1 => world.inject(Fault::Pause(victim))?,
            _ => world.inject(Fault::Weather(Weather {
                straggle: 0.5,
                longest_delay: LONGEST_DELAY,
                ..Weather::default()
            }))?,
        }
        for (&client, key) in hasty.iter().zip(&keys) {
            world.submit(client, any_write(key, &mut rng), rng.u32(20..400) * MS);
        }
        world.run_for(401 * MS)?;
        given_up += world
            .take_all_ended()
            .iter()
            .filter(|ended| matches!(ended.result, Err(Error::Unknown(_))))
            .count();
        world.inject(Fault::Weather(Weather::default()))?;

        if let Some(&crash) = [Crash::Kill, Crash::PowerCut, Crash::PowerCut].get(rng.usize(..4)) {
            machines.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, crash)))?;
            machines.iter().try_for_each(|&machine| world.inject(Fault::Restart(machine)))?;
        }
        for key in &keys {
            let ended = world.call(patient, put(key, "confirmed"), 30 * SECOND)?;
            assert!(ended.result.is_ok(), "seed {seed}: {ended:?}");
        }
        world.harm_proxy(proxy, ProxyFault::Revive);
        world.inject(Fault::Resume(victim))?;
        world.run_for(LONGEST_DELAY)?;
    }
    world.read_back(false)?;
    world.check_history().map(|()| given_up)
}

#[test]
fn no_write_that_was_given_up_takes_effect_after_a_later_one() {
    let given_up: usize =
        (0..SEEDS).map(|seed| run(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"))).sum();
    assert!(given_up > SEEDS as usize * ROUNDS, "only {given_up} writes were given up");
}

/// Each direction of each link is long or short, so the machines' clocks lag one another. A client that is close to every
/// machine writes as soon as another has given up. Returns how many writes were given up in doubt.
fn run_over_long_links(seed: u64) -> Result<usize, Violation> {
    let mut rng = Rng::with_seed(seed);
    let mut world = World::new(Setup { seed, machines: [3, 5, 9][rng.usize(..3)], ..Setup::default() });
    world.await_groups()?;
    let (machines, proxy) = (world.machines(), world.add_proxy());
    let (long, mut placed) = (rng.u32(10..60) * MS, Vec::new());
    let mut place = |party, world: &mut World, rng: &mut Rng| {
        placed.push(party);
        let links = placed.iter().flat_map(|&other| [(party, other), (other, party)]);
        links
            .filter(|_| rng.u8(..4) > 0)
            .try_for_each(|(from, to)| world.inject(Fault::Distance(from, to, long)))
    };
    for party in machines.iter().copied().map(Party::Machine).chain([Party::Client(proxy)]) {
        place(party, &mut world, &mut rng)?;
    }
    // A machine that has rebooted takes its clock from the others.
    let foremost = machines[rng.usize(..machines.len())];
    for &machine in machines.iter().filter(|&&machine| machine != foremost) {
        world.inject(Fault::Crash(machine, Crash::PowerCut))?;
        world.run_for(SECOND)?;
        world.inject(Fault::Restart(machine))?;
        world.run_for(3 * SECOND)?;
    }
    let patient = world.add_client(ClientKind::Smart(machines.clone()));
    let mut given_up = 0;
    for round in 0..8 * ROUNDS {
        let key = Bytes::from(format!("{round:02}"));
        let hasty = match rng.u8(..3) {
            0 => world.add_client_of(&[proxy]),
            _ => world.add_client(ClientKind::Smart(vec![foremost])),
        };
        place(Party::Client(hasty), &mut world, &mut rng)?;
        world.call(patient, put(&key, "first"), 30 * SECOND)?;
        let timeout = long.mul_f64(1.0 + 8.0 * rng.f64());
        let ticket = world.submit(hasty, any_write(&key, &mut rng), timeout);
        world.run_for(timeout + MS / 10)?;
        let ended = world.call(patient, put(&key, "confirmed"), 30 * SECOND)?;
        assert!(ended.result.is_ok(), "seed {seed}: {ended:?}");
        given_up += usize::from(matches!(world.wait(ticket)?.result, Err(Error::Unknown(_))));
        // Distance alone must not keep a write with time to spare from being done.
        let ended = world.call(hasty, put(&format!("other {round}").into(), "in time"), 30 * SECOND)?;
        assert!(ended.result.is_ok(), "seed {seed}: {ended:?}");
    }
    world.read_back(false)?;
    world.check_history().map(|()| given_up)
}

#[test]
fn a_leader_whose_clock_lags_takes_no_write_that_was_given_up() {
    let run = |seed| run_over_long_links(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    let given_up: usize = (0..SEEDS).map(run).sum();
    assert!(given_up > SEEDS as usize * ROUNDS, "only {given_up} writes were given up");
}
