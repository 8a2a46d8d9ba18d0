//! Clients that reach the cluster only through proxies keep every promise, whatever happens to those.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::client::{Cause, Error};
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, Fault, Party, ProxyFault, Setup, Weather, World};
use rightlink_wire::{FailureKind, Op, Outcome, Scan, Write};

const TIMEOUT: Duration = Duration::from_secs(5);
const SEEDS: u64 = 24;

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn get(key: &'static str) -> Op {
    Op::Get { key: key.into() }
}

fn put(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Op {
    Op::Write { id: None, write: Write::Put { key: key.into(), value: value.into() } }
}

/// Returns a cluster that serves, and two proxies that have reached it.
fn cluster(seed: u64, machines: u32) -> Result<(World, [ClientNo; 2]), Violation> {
    let settings = Settings { leaf_records: 4, ..Settings::default() };
    let mut world = World::new(Setup { seed, machines, settings, ..Setup::default() });
    world.await_groups()?;
    let proxies = [world.add_proxy(), world.add_proxy()];
    world.run_for(ms(10))?;
    Ok((world, proxies))
}

/// Returns a client of both proxies that is connected to the first.
fn client_at_first(world: &mut World, proxies: [ClientNo; 2]) -> Result<ClientNo, Violation> {
    let client = world.add_client_of(&proxies);
    world.inject(Fault::Cut(vec![Party::Client(client)], vec![Party::Client(proxies[1])]))?;
    assert!(world.call(client, put("k", format!("first of {client:?}")), TIMEOUT)?.result.is_ok());
    world.run_for(TIMEOUT)?;
    world.inject(Fault::Reconnect)?;
    Ok(client)
}

/// Lets hasty and patient clients contend for a few keys while proxies and machines fail. Returns how many of their
/// operations succeeded, were refused, and ended unknown.
fn run_with_faults(seed: u64) -> Result<[usize; 3], Violation> {
    let ((mut world, proxies), mut rng) = (cluster(seed, 5)?, Rng::with_seed(seed));
    let clients: Vec<_> = (0..6).map(|_| world.add_client_of(&proxies)).collect();
    let weather = Weather { loss: 0.002, straggle: 0.01, longest_delay: ms(500), ..Weather::default() };
    world.inject(Fault::Weather(weather))?;
    for step in 0..1000 {
        let (proxy, machine) = (proxies[rng.usize(..2)], world.machines()[rng.usize(..5)]);
        match rng.u16(..400) {
            0..4 => world.harm_proxy(proxy, ProxyFault::Kill),
            4..10 => world.harm_proxy(proxy, ProxyFault::Pause),
            10..30 => world.harm_proxy(proxy, ProxyFault::Revive),
            30..32 => world.inject(Fault::Crash(machine, Crash::Kill))?,
            32..52 => world.inject(Fault::Restart(machine))?,
            52..55 => {
                world.inject(Fault::CutOneWay(vec![Party::Machine(machine)], vec![Party::Client(proxy)]))?
            }
            55..60 => world.inject(Fault::Reconnect)?,
            _ => {}
        }
        let key = Bytes::from(format!("{:02}", rng.u8(..12)));
        let op = match rng.u8(..10) {
            0..4 => put(key, step.to_string()),
            4..9 => Op::Get { key },
            _ => Op::Scan(Scan { from: key, to: None, reverse: rng.bool(), max_rows: 5, max_bytes: 0 }),
        };
        let timeout = if rng.u8(..4) == 0 { ms(150) } else { TIMEOUT };
        world.submit(clients[rng.usize(..clients.len())], op, timeout);
        world.run_for(ms(rng.u64(..12)))?;
    }
    world.heal();
    proxies.into_iter().for_each(|proxy| world.harm_proxy(proxy, ProxyFault::Revive));
    world.run_for(TIMEOUT)?;
    let mut endings = [0; 3];
    for ended in world.take_all_ended() {
        endings
            [ended.result.map_or_else(|error| 1 + usize::from(matches!(error, Error::Unknown(_))), |_| 0)] +=
            1;
    }
    for client in clients {
        assert!(
            world.call(client, get("00"), TIMEOUT)?.result.is_ok(),
            "a client stays cut off in seed {seed}"
        );
    }
    world.read_back(false)?;
    world.check_history().map(|()| endings)
}

/// `PROXY_SEEDS=A..B` runs other seeds.
#[test]
fn histories_through_failing_proxies_are_linearizable() {
    let seeds = std::env::var("PROXY_SEEDS").ok().and_then(|text| {
        let (first, end) = text.split_once("..")?;
        Some(first.parse().ok()?..end.parse().ok()?)
    });
    let mut total = [0; 3];
    for seed in seeds.unwrap_or(0..SEEDS) {
        let endings = run_with_faults(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        total = std::array::from_fn(|kind| total[kind] + endings[kind]);
    }
    let [served, refused, unknown] = total;
    println!("{served} served, {refused} refused, {unknown} unknown");
    assert!(served > refused + unknown && refused > 0 && unknown > 0, "{total:?}");
}

#[test]
fn losing_a_proxy_costs_a_reconnection() -> Result<(), Violation> {
    for (fault, bound) in [(ProxyFault::Kill, ms(20)), (ProxyFault::Pause, ms(200))] {
        let (mut world, proxies) = cluster(1, 3)?;
        let client = client_at_first(&mut world, proxies)?;
        world.harm_proxy(proxies[0], fault);
        let ended = world.call(client, put("k", "retried"), TIMEOUT)?;
        assert!(ended.result.is_ok() && ended.hops > 1 && ended.took < bound, "{fault:?}: {ended:?}");
        let ended = world.call(client, put("k", "later"), TIMEOUT)?;
        assert!(ended.result.is_ok() && ended.hops == 1 && ended.took < ms(10), "{fault:?}: {ended:?}");

        // A proxy that wakes sends the retried write once more, which must not undo the later one.
        world.harm_proxy(proxies[0], ProxyFault::Revive);
        world.run_for(TIMEOUT)?;
        assert_eq!(world.call(client, get("k"), TIMEOUT)?.result, Ok(Outcome::Value(Some("later".into()))));
        world.check_history()?;
    }
    Ok(())
}

#[test]
fn a_write_whose_answer_the_proxy_never_got_is_not_called_refused() -> Result<(), Violation> {
    let (mut world, proxies) = cluster(2, 3)?;
    let client = world.add_client_of(&proxies[..1]);
    world.call(client, put("k", "old"), TIMEOUT)?;
    let machines = world.machines().into_iter().map(Party::Machine).collect();
    world.inject(Fault::CutOneWay(machines, vec![Party::Client(proxies[0])]))?;
    let ended = world.call(client, put("k", "new"), 3 * TIMEOUT)?;
    assert!(matches!(ended.result, Err(Error::Unknown(_))), "{ended:?}");

    // By now it has no recent list of revoked names, so it passes nothing on, and can say so.
    let ended = world.call(client, put("k", "never"), ms(500))?;
    assert!(matches!(ended.result, Err(Error::Refused(_))), "{ended:?}");
    world.read_back(false)?;
    world.check_history()
}

#[test]
fn a_range_without_a_majority_is_refused_through_proxies_too() -> Result<(), Violation> {
    for (seed, known) in [(3, 1), (4, 2)] {
        let (mut world, proxies) = cluster(seed, 6)?;
        let client = world.add_client_of(&proxies[..known]);
        world.call(client, put("k", "old"), TIMEOUT)?;
        let members = world.roster().members_of(FIRST_GROUP);
        for machine in [members[0], members[1]] {
            world.inject(Fault::Crash(machine, Crash::Kill))?;
        }
        world.run_for(ms(1000))?;
        for op in [get("k"), put("k", "new")] {
            let ended = world.call(client, op, TIMEOUT)?;
            let is_unavailable = matches!(&ended.result, Err(Error::Refused(Cause::Failed(failure))) if failure.kind == FailureKind::Unavailable);
            assert!(is_unavailable && ended.took < ms(2500), "{ended:?}");
        }
    }
    Ok(())
}

#[test]
fn a_failover_takes_no_longer_behind_a_proxy() -> Result<(), Violation> {
    for crash in [Crash::Kill, Crash::Vanish] {
        let (mut world, proxies) = cluster(5, 3)?;
        let clients = [world.add_client_of(&proxies), world.add_client(ClientKind::Smart(world.machines()))];
        for client in clients.repeat(3) {
            world.call(client, put("k", format!("{:?}", world.now())), TIMEOUT)?;
        }
        world.inject(Fault::Crash(world.leader_of(FIRST_GROUP).expect("it has just served"), crash))?;
        let tickets = clients.map(|client| world.submit(client, put("k", format!("{client:?}")), TIMEOUT));
        let (proxied, direct) = (world.wait(tickets[0])?, world.wait(tickets[1])?);
        assert!(
            proxied.result.is_ok() && proxied.took < direct.took + ms(50),
            "{proxied:?} against {direct:?}"
        );
    }
    Ok(())
}

#[test]
fn a_proxy_gives_up_by_its_clients_deadline() -> Result<(), Violation> {
    let (mut world, proxies) = cluster(6, 3)?;
    let client = world.add_client_of(&proxies[..1]);
    world.call(client, put("k", "old"), TIMEOUT)?;
    for machine in world.machines() {
        world.inject(Fault::Crash(machine, Crash::Kill))?;
    }
    world.run_for(ms(10))?;
    // A proxy that went on would leave the outcome unknown, and make the write once the cluster is back.
    let ended = world.call(client, put("k", "late"), ms(300))?;
    assert!(matches!(ended.result, Err(Error::Refused(_))), "{ended:?}");
    world.heal();
    world.await_groups()?;
    world.read_back(false)?;
    world.check_history()
}

/// Rule 5: the machine that a proxy is given may have lost all its own groups, and still reach every other.
#[test]
fn healthy_ranges_are_served_by_a_proxy_whose_only_machine_has_no_majority() -> Result<(), Violation> {
    let (mut world, _) = cluster(7, 9)?;
    let survivor = [MachineId(7)];
    let running = world.add_proxy_of(&survivor);
    world.run_for(ms(1000))?;
    for machine in [MachineId(8), MachineId(9)] {
        world.inject(Fault::Crash(machine, Crash::Kill))?;
    }
    world.run_for(2 * TIMEOUT)?;
    let fresh = world.add_proxy_of(&survivor);
    let direct = world.add_client(ClientKind::Smart(survivor.into()));
    for client in [direct, world.add_client_of(&[running]), world.add_client_of(&[fresh])] {
        let ended = world.call(client, put("k", format!("{client:?}")), TIMEOUT)?;
        assert!(ended.result.is_ok(), "{client:?}: {ended:?}");
    }
    Ok(())
}

/// Two members of a group are a majority of it, so they answer a poll although they hear of no revocation.
#[test]
fn a_proxy_hears_of_a_revocation_although_its_own_machine_does_not() -> Result<(), Violation> {
    for crash in [None, Some(Crash::Kill), Some(Crash::Vanish)] {
        let ((mut world, _), stale) = (cluster(8, 9)?, [8, 9].map(MachineId));
        let proxy = world.add_proxy_of(&stale[..1]);
        let (inside, outside) = world.machines().into_iter().partition(|machine| stale.contains(machine));
        let parties = |machines: Vec<_>| machines.into_iter().map(Party::Machine).collect();
        world.inject(Fault::Cut(parties(inside), parties(outside)))?;
        let roster = world.roster();
        let [first, second, ..] = *roster.members_of(roster.home()) else { unreachable!() };
        crash.into_iter().try_for_each(|crash| world.inject(Fault::Crash(first, crash)))?;
        world.run_for(TIMEOUT)?;

        for (setting, is_admitted) in
            [(Setting::Revoke("gate".into()), false), (Setting::Reinstate("gate".into()), true)]
        {
            world.ask(second, &AdminRequest::Set(setting))?;
            world.run_for(ms(1000))?;
            let errs = |world: &World| {
                world.proxy_admits(proxy, "gate") != is_admitted || !world.proxy_admits(proxy, "dock")
            };
            assert!(!world.run_until(2 * TIMEOUT, errs)?, "{crash:?}, {is_admitted}");
        }
    }
    Ok(())
}

/// Rule 5: polls prefer the roster's group, and must not need it.
#[test]
fn a_proxy_goes_on_serving_without_the_rosters_group() -> Result<(), Violation> {
    for crash in [Crash::Kill, Crash::Vanish] {
        for lost in [2, 3] {
            let (mut world, _) = cluster(9, 9)?;
            let proxy = world.add_proxy_of(&[MachineId(9)]);
            world.run_for(TIMEOUT)?;
            let members = world.roster().members_of(world.roster().home()).to_vec();
            members[..lost].iter().try_for_each(|&member| world.inject(Fault::Crash(member, crash)))?;
            assert!(!world.run_until(4 * TIMEOUT, |world| !world.proxy_admits(proxy, "dock"))?, "{crash:?}");
        }
    }
    Ok(())
}

#[test]
fn a_client_stays_with_its_proxy_through_a_failover_but_leaves_one_that_is_cut_off() -> Result<(), Violation>
{
    for is_cut_off in [false, true] {
        let (mut world, proxies) = cluster(5, 3)?;
        let client = client_at_first(&mut world, proxies)?;
        let (dials, machines) =
            (world.proxy_dials(), world.machines().into_iter().map(Party::Machine).collect());
        let leader = world.leader_of(FIRST_GROUP).expect("it has just served");
        world.inject(if is_cut_off {
            Fault::Cut(vec![Party::Client(proxies[0])], machines)
        } else {
            Fault::Pause(leader)
        })?;
        let ended = world.call(client, put("k", "new"), TIMEOUT)?;
        assert!(ended.result.is_ok() && ended.took < ms(500), "{ended:?}");
        assert_eq!(world.proxy_dials() - dials, usize::from(is_cut_off));
    }
    Ok(())
}
