//! Machines that are alive but slow. One that stands out loses its leads, and when all are slow no lead moves.

use std::time::Duration;

use rightlink_protocol::admin::{AdminRequest, Chore, MachineStatus};
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_protocol::{Condition, Limits, MachineId, Moment, Symptom};
use rightlink_sim::Violation;
use rightlink_sim::load::Load;
use rightlink_sim::world::{ClientKind, ClientNo, Costs, Crash, DiskHealth, Fault, Party, Setup, World};
use rightlink_wire::{Op, Write};

use crate::sweep::sweep;

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
/// No request takes this long in a cluster that is well.
const NORMAL: Duration = Duration::from_millis(10);
/// With the default setup, a sync then takes 450 ms.
const VERY_SLOW: DiskHealth = DiskHealth::Slow(450);

/// A cluster in which one group has every key, and a client that inserts at the right edge and reads back.
struct Depot {
    world: World,
    client: ClientNo,
    inserts: u32,
}

/// The longest that a read and a write took.
#[derive(Debug, Default)]
struct Slowest {
    read: Duration,
    write: Duration,
}

impl Depot {
    fn new(setup: Setup) -> Result<Depot, Violation> {
        let mut world = World::new(setup);
        world.await_groups()?;
        world.hold(Chore::Balance, 1000 * SECOND);
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let mut depot = Depot { world, client, inserts: 0 };
        depot.work(3 * SECOND)?;
        Ok(depot)
    }

    /// Sends a write and a read every 50 ms, and then waits for the answers. None may fail.
    fn work(&mut self, span: Duration) -> Result<Slowest, Violation> {
        let (end, mut tickets) = (self.world.now() + span, Vec::new());
        while self.world.now() < end {
            let key = |nth: u32| format!("7/{nth:06}").into();
            let write = Write::Put { key: key(self.inserts), value: "scanned".into() };
            for op in [Op::Write { id: None, write }, Op::Get { key: key(self.inserts / 2) }] {
                tickets.push(self.world.submit(self.client, op, 10 * SECOND));
            }
            self.inserts += 1;
            self.world.run_for(50 * MILLISECOND)?;
        }
        let mut slowest = Slowest::default();
        for ticket in tickets {
            let ended = self.world.wait(ticket)?;
            assert!(ended.result.is_ok(), "{ended:?}");
            let kind =
                if matches!(ended.op, Op::Get { .. }) { &mut slowest.read } else { &mut slowest.write };
            *kind = ended.took.max(*kind);
        }
        Ok(slowest)
    }

    fn expect_normal_service(&mut self, span: Duration) -> Result<(), Violation> {
        let slowest = self.work(span)?;
        assert!(slowest.read.max(slowest.write) < NORMAL, "{slowest:?} at {:?}", self.world.now());
        Ok(())
    }

    fn leader(&self) -> MachineId {
        self.world.leader_of(FIRST_GROUP).expect("the group has a leader")
    }

    fn followers(&self) -> Vec<MachineId> {
        let members = self.world.roster().members_of(FIRST_GROUP).iter().copied();
        members.filter(|&member| member != self.leader()).collect()
    }

    fn status(&self, machine: MachineId) -> MachineStatus {
        self.world.machine(machine).expect("it is up").status()
    }

    fn leads_anything(&self, machine: MachineId) -> bool {
        self.world.machine(machine).expect("it is up").leads_any_group()
    }

    fn elections(&self) -> u64 {
        self.world.machines().into_iter().map(|machine| self.status(machine).counters.elections_won).sum()
    }
}

/// The machine whose groups get the most requests.
fn busiest_leader(world: &World) -> MachineId {
    let load_of = |&machine: &MachineId| -> u64 {
        world.machine(machine).unwrap().status().replicas.iter().map(|replica| replica.load).sum()
    };
    world.machines().into_iter().max_by_key(load_of).unwrap()
}

#[test]
fn a_leader_with_a_slow_network_loses_its_leads_until_it_has_recovered() -> Result<(), Violation> {
    for machines in [3, 9] {
        let mut depot = Depot::new(Setup { machines, ..Setup::default() })?;
        let slow = depot.leader();
        depot.world.inject(Fault::Delay(slow, 100 * MILLISECOND))?;
        depot.work(SECOND)?;
        depot.expect_normal_service(15 * SECOND)?;
        assert!(!depot.leads_anything(slow));
        assert!(matches!(depot.status(slow).probation, Some((Symptom::Unresponsive, _))));

        depot.world.heal();
        depot.work(8 * SECOND)?;
        assert!(!depot.leads_anything(slow), "its probation is over too soon");
        depot.work(6 * SECOND)?;
        assert_eq!(depot.leader(), slow);
    }
    Ok(())
}

#[test]
fn service_under_load_is_normal_soon_after_the_busiest_leader_slows_down() -> Result<(), Violation> {
    const RATE: u32 = 1000;
    let faults: [fn(MachineId) -> Fault; 2] =
        [|machine| Fault::Starve(machine, 5), |machine| Fault::Delay(machine, 100 * MILLISECOND)];
    for fault in faults {
        let mut world =
            World::new(Setup { machines: 6, costs: Some(Costs::on_cores(6)), ..Setup::default() });
        world.await_groups()?;
        let mut load = Load::new(&mut world, 4);
        load.offer(&mut world, RATE, 3 * SECOND)?;
        let usual = load.offer(&mut world, RATE, SECOND)?;
        let fault = fault(busiest_leader(&world));
        world.inject(fault.clone())?;
        for second in 0..15 {
            let report = load.offer(&mut world, RATE, SECOND)?;
            assert!(
                report.failed == 0 && (second < 2 || report.p99 < 2 * usual.p99),
                "{fault:?}, {second} s: {report:?}"
            );
        }
        world.check_history()?;
    }
    Ok(())
}

#[test]
fn a_machine_that_freezes_every_five_seconds_stalls_its_clients_only_once() -> Result<(), Violation> {
    let mut depot = Depot::new(Setup::default())?;
    let flapping = depot.leader();
    for freeze in 0..6 {
        let elections = depot.elections();
        depot.world.inject(Fault::Pause(flapping))?;
        let during = depot.work(SECOND)?;
        depot.world.inject(Fault::Resume(flapping))?;
        depot.expect_normal_service(4 * SECOND)?;
        if freeze > 0 {
            assert!(during.read.max(during.write) < NORMAL, "{during:?}");
            assert_eq!(depot.elections(), elections);
        }
    }
    Ok(())
}

#[test]
fn no_lead_moves_between_regions_that_are_all_far_apart() -> Result<(), Violation> {
    let mut depot = Depot::new(Setup { machines: 6, zones: 3, ..Setup::default() })?;
    let elections = depot.elections();
    for machine in depot.world.machines() {
        depot.world.inject(Fault::Delay(machine, 80 * MILLISECOND))?;
    }
    depot.work(10 * SECOND)?;
    assert_eq!(depot.elections(), elections);
    assert!(depot.world.machines().into_iter().all(|machine| depot.status(machine).counters.probations == 0));
    Ok(())
}

#[test]
fn the_machines_that_write_are_not_blamed_when_all_disks_are_slow() -> Result<(), Violation> {
    let mut depot = Depot::new(Setup { machines: 9, sync_time: 60 * MILLISECOND, ..Setup::default() })?;
    depot.work(10 * SECOND)?;
    assert!(depot.world.machines().into_iter().all(|machine| depot.status(machine).counters.probations == 0));
    Ok(())
}

/// Bug 544. The simulator has no shared disk, so each machine's wait for one is drawn anew every second.
#[test]
fn machines_that_share_a_saturated_disk_do_not_blame_each_other() {
    let mut world = World::new(Setup { machines: 9, ..Setup::default() });
    world.await_groups().unwrap();
    let (mut load, mut rng) = (Load::new(&mut world, 2), fastrand::Rng::with_seed(world.setup().seed));
    for _ in 0..20 {
        for machine in world.machines() {
            world.inject(Fault::Disk(machine, DiskHealth::Slow(20 << rng.u32(..5)))).unwrap();
        }
        load.offer(&mut world, 200, SECOND).unwrap();
    }
    let of = |machine| world.machine(machine).unwrap().status().counters.probations;
    let probations: u64 = world.machines().into_iter().map(of).sum();
    assert!(probations == 0, "{probations} probations, though no disk is worse than another");
}

#[test]
fn a_disk_that_stands_out_even_from_slow_ones_loses_its_leads() -> Result<(), Violation> {
    let mut depot = Depot::new(Setup { sync_time: 20 * MILLISECOND, ..Setup::default() })?;
    let slow = depot.leader();
    depot.world.inject(Fault::Disk(slow, DiskHealth::Slow(20)))?;
    depot.work(10 * SECOND)?;
    assert!(!depot.leads_anything(slow));
    Ok(())
}

/// Returns a cluster whose busiest machine has had this fault for ten seconds, and has lost its leads. The load has then ended, and
/// with it all that would show the fault.
fn after_grey_failure(
    (seed, machines): (u64, u32),
    fault: fn(MachineId) -> Fault,
) -> Result<(World, MachineId), Violation> {
    let mut world = World::new(Setup { seed, machines, ..Setup::default() });
    world.await_groups()?;
    let mut load = Load::new(&mut world, 8);
    load.offer(&mut world, 1000, 2 * SECOND)?;
    let victim = busiest_leader(&world);
    world.inject(fault(victim))?;
    assert_eq!(load.offer(&mut world, 1000, 10 * SECOND)?.failed, 0);
    assert!(!world.machine(victim).unwrap().leads_any_group(), "{:?} moved no lead", fault(victim));
    Ok((world, victim))
}

/// The victim must stay on probation for the `symptom` while its fault lasts, and only so long. Nobody else may be blamed.
fn stays_on_probation(mut world: World, victim: MachineId, symptom: Symptom) -> Result<(), Violation> {
    let status = |world: &World, id| world.machine(id).unwrap().status();
    assert!(!world.run_until(40 * SECOND, |world| !world.machine(victim).unwrap().is_on_probation())?);
    assert_eq!(status(&world, victim).probation.map(|(symptom, _)| symptom), Some(symptom));
    world.heal();
    assert!(world.run_until(90 * SECOND, |world| world.machine(victim).unwrap().leads_any_group())?);
    assert_eq!(world.machines().into_iter().map(|id| status(&world, id).counters.probations).sum::<u64>(), 1);
    world.check_history()
}

#[test]
fn a_machine_that_loses_one_packet_in_a_hundred_leads_nothing_until_that_ends() {
    sweep(0..6, |seed| {
        let (world, victim) =
            after_grey_failure((seed, [3, 9][seed as usize % 2]), |id| Fault::Lossy(id, 0.01))?;
        stays_on_probation(world, victim, Symptom::LosesPackets)
    })
}

#[test]
fn a_thin_link_or_a_slow_disk_does_not_get_the_leads_back_by_being_idle() -> Result<(), Violation> {
    let (world, victim) = after_grey_failure((0, 3), |id| Fault::ThinLink(id, Some(150_000)))?;
    stays_on_probation(world, victim, Symptom::ThinLink)?;
    let (world, victim) = after_grey_failure((0, 3), |id| Fault::Disk(id, DiskHealth::Slow(100)))?;
    stays_on_probation(world, victim, Symptom::SlowDisk)
}

/// Each of a few scanners waits for its answer, so the link is full and yet its queue is short.
#[test]
fn a_thin_link_that_a_few_scanners_fill_loses_its_leads() {
    sweep(0..4, |seed| {
        let mut world = World::new(Setup { seed, machines: [3, 9][seed as usize % 2], ..Setup::default() });
        world.await_groups()?;
        world.hold(Chore::Balance, 1000 * SECOND);
        let victim = world.leader_of(FIRST_GROUP).expect("it serves");
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let write = Write::Put { key: "key".into(), value: vec![7; 1000].into() };
        world.call(client, Op::Write { id: None, write }, SECOND)?.result.expect("all is well");
        world.run_for(2 * SECOND)?;
        world.inject(Fault::ThinLink(victim, Some(1 << 20)))?;
        let (began, mut under_way) = (world.now(), 0);
        while world.machine(victim).unwrap().leads_any_group() {
            assert!(world.now() - began < 10 * SECOND, "it still leads");
            (under_way..10).for_each(|_| _ = world.submit(client, Op::Get { key: "key".into() }, SECOND));
            world.run_for(MILLISECOND)?;
            under_way = 10 - world.take_all_ended().len();
        }
        stays_on_probation(world, victim, Symptom::ThinLink)
    })
}

#[test]
fn loss_that_all_machines_share_accuses_nobody() {
    sweep(0..8, |seed| {
        let mut world = World::new(Setup { seed, machines: [3, 9][seed as usize % 2], ..Setup::default() });
        world.await_groups()?;
        let mut load = Load::new(&mut world, 8);
        for machine in world.machines() {
            world.inject(Fault::Lossy(machine, [0.005, 0.015][seed as usize / 2 % 2]))?;
        }
        load.offer(&mut world, 1000, 15 * SECOND)?;
        assert!(
            world
                .machines()
                .into_iter()
                .all(|id| world.machine(id).unwrap().status().counters.probations == 0)
        );
        Ok(())
    })
}

#[test]
fn links_that_are_all_thin_keep_nobody_on_probation() -> Result<(), Violation> {
    let mut depot = Depot::new(Setup::default())?;
    let paused = depot.leader();
    for machine in depot.world.machines() {
        depot.world.inject(Fault::ThinLink(machine, Some(1 << 20)))?;
    }
    depot.world.inject(Fault::Pause(paused))?;
    depot.work(SECOND)?;
    depot.world.inject(Fault::Resume(paused))?;
    depot.work(SECOND)?;
    assert!(depot.status(paused).probation.is_some());
    depot.work(13 * SECOND)?;
    assert_eq!(depot.leader(), paused);

    // Only a whole term ends with an exam.
    depot.world.inject(Fault::Delay(paused, 100 * MILLISECOND))?;
    depot.work(SECOND)?;
    depot.world.inject(Fault::Delay(paused, Duration::ZERO))?;
    depot.work(SECOND)?;
    assert_eq!(depot.status(paused).counters.probations, 1);
    depot.work(13 * SECOND)?;
    assert_eq!(depot.leader(), paused);
    Ok(())
}

#[test]
fn one_accuser_is_not_enough() -> Result<(), Violation> {
    let mut depot = Depot::new(Setup::default())?;
    let (leader, follower) = (depot.leader(), depot.followers()[0]);
    let link = || (vec![Party::Machine(leader)], vec![Party::Machine(follower)]);
    // With the link cut one way, the follower's accusation still reaches the leader.
    for cut in [Fault::CutOneWay(link().0, link().1), Fault::Cut(link().0, link().1)] {
        depot.world.inject(cut)?;
        depot.work(3 * SECOND)?;
        assert_eq!([leader, follower].map(|machine| depot.status(machine).condition), [Condition::Fit; 2]);
    }
    Ok(())
}

#[test]
fn slow_disks_in_a_majority_cost_neither_the_leader_nor_the_reads() -> Result<(), Violation> {
    // Among nine machines the two stand out and are put on probation. Among three they do not.
    for machines in [3, 9] {
        let mut depot = Depot::new(Setup { machines, ..Setup::default() })?;
        depot.world.inject(Fault::Disk(depot.leader(), VERY_SLOW))?;
        depot.work(3 * SECOND)?;
        let leader = depot.leader();
        depot.world.inject(Fault::Disk(leader, VERY_SLOW))?;
        let slowest = depot.work(15 * SECOND)?;
        assert!(slowest.read < NORMAL && slowest.write < 3 * SECOND, "{slowest:?}");
        assert_eq!(depot.leader(), leader);
    }
    Ok(())
}

#[test]
fn an_election_on_slow_disks_needs_few_terms() -> Result<(), Violation> {
    for seed in 0..4 {
        let mut depot = Depot::new(Setup { seed, ..Setup::default() })?;
        for machine in depot.world.machines() {
            depot.world.inject(Fault::Disk(machine, VERY_SLOW))?;
        }
        depot.work(3 * SECOND)?;
        let follower = depot.followers()[0];
        let term = |depot: &Depot| {
            let replicas = depot.status(follower).replicas;
            replicas.iter().find(|replica| replica.group == FIRST_GROUP).expect("it is a member").term.0
        };
        let before = term(&depot);
        depot.world.inject(Fault::Crash(depot.leader(), Crash::Kill))?;
        let slowest = depot.work(5 * SECOND)?;
        assert!(slowest.read < 4 * SECOND, "{slowest:?}");
        assert_eq!(term(&depot), before + 1, "with seed {seed}");
    }
    Ok(())
}

/// A sync takes any number of writes at once, so the wait for it is no queue, and no reason to hold writes back.
#[test]
fn a_pipelined_client_refuses_no_write_that_slow_disks_can_take() -> Result<(), Violation> {
    for slowdown in [100, 500] {
        let mut world = World::new(Setup::default());
        world.await_groups()?;
        world.hold(Chore::Balance, 1000 * SECOND);
        let client = world.add_client(ClientKind::Smart(world.machines()));
        for ms in 0..12_000 {
            if ms % 100 == 0 {
                let health = DiskHealth::Slow(1 + slowdown * ms.min(5000) / 5000);
                world
                    .machines()
                    .into_iter()
                    .try_for_each(|machine| world.inject(Fault::Disk(machine, health)))?;
            }
            for n in 0..2 {
                let write = Write::Put { key: format!("k/{ms:05}/{n}").into(), value: "v".into() };
                world.submit(client, Op::Write { id: None, write }, 5 * SECOND);
            }
            world.run_for(MILLISECOND)?;
        }
        world.check_history()?;
        let failed = world.take_all_ended().iter().filter(|ended| ended.result.is_err()).count();
        assert_eq!(failed, 0, "with syncs of {slowdown} ms");
    }
    Ok(())
}

/// The leader's turns take up to a tenth of a second, and its heartbeats wait for them.
#[test]
fn a_leader_that_is_late_only_by_its_own_work_keeps_its_lead() -> Result<(), Violation> {
    let costs = Costs { requests_per_turn: 640, queue_limit: 4096, ..Costs::on_cores(6) };
    let mut world = World::new(Setup { machines: 6, costs: Some(costs), ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let mut load = Load::new(&mut world, 8);
    load.offer(&mut world, 1000, 2 * SECOND)?;
    let report = load.offer(&mut world, 12_000, 4 * SECOND)?;
    let probations = |id| world.machine(id).unwrap().status().counters.probations;
    assert_eq!(
        (world.machines().into_iter().map(probations).sum::<u64>(), report.elections),
        (0, 0),
        "{report:?}"
    );
    world.check_history()
}

#[test]
fn a_replica_that_is_installing_a_snapshot_is_not_out_of_touch() -> Result<(), Violation> {
    let mut depot =
        Depot::new(Setup { limits: Limits { tail_bytes: 0, ..Limits::default() }, ..Setup::default() })?;
    let (leader, follower) = (depot.leader(), depot.followers()[0]);
    depot.world.inject(Fault::Crash(follower, Crash::Kill))?;
    depot.work(8 * SECOND)?;
    let installs = |world: &World| world.coverage().reached.get(&Moment::SnapshotInMemory).copied();
    let before = installs(&depot.world);
    depot.world.inject(Fault::Disk(follower, VERY_SLOW))?;
    depot.world.inject(Fault::Restart(follower))?;
    assert!(depot.world.run_until(20 * SECOND, |world| installs(world) != before)?, "it took no snapshot");
    depot.world.inject(Fault::CloseLink(leader, follower))?;
    depot.world.run_for(300 * MILLISECOND)?;
    let replicas = depot.status(follower).replicas;
    assert!(
        replicas.iter().any(|replica| replica.group == FIRST_GROUP && replica.hears_leader),
        "{replicas:?}"
    );
    Ok(())
}

/// A machine that has left a group stops its heartbeats before all its former mates do.
#[test]
fn nobody_is_blamed_for_falling_silent_in_a_group_that_it_has_left() -> Result<(), Violation> {
    let mut depot = Depot::new(Setup { machines: 18, ..Setup::default() })?;
    let machines = depot.world.machines();
    for &leaver in machines.iter().skip(5).step_by(6) {
        depot.world.tell(machines[0], &AdminRequest::Drain(leaver));
    }
    depot.work(SECOND)?;
    depot.world.await_drains()?;
    depot.work(2 * SECOND)?;
    let running = machines.into_iter().filter_map(|id| depot.world.machine(id));
    assert_eq!(running.map(|machine| machine.status().counters.probations).sum::<u64>(), 0);
    Ok(())
}

fn probations(world: &World) -> u64 {
    world.machines().into_iter().map(|id| world.machine(id).unwrap().status().counters.probations).sum()
}

/// Has a machine be away for so many seconds, by a pause or by a cut.
fn be_away(depot: &mut Depot, machine: MachineId, is_cut: bool, seconds: u32) -> Result<(), Violation> {
    let others = depot.world.machines().into_iter().filter(|&id| id != machine).map(Party::Machine).collect();
    let cut = Fault::Cut(vec![Party::Machine(machine)], others);
    depot.world.inject(if is_cut { cut } else { Fault::Pause(machine) })?;
    depot.work(seconds * SECOND)?;
    if is_cut {
        depot.world.heal();
        return Ok(());
    }
    depot.world.inject(Fault::Resume(machine))
}

/// Bug 797.
#[test]
fn a_sound_machine_leads_again_within_five_seconds_of_each_return() {
    sweep(0..12, |seed| {
        let mut depot = Depot::new(Setup { seed, machines: [3, 9][seed as usize % 2], ..Setup::default() })?;
        let away = depot.leader();
        for _ in 0..2 {
            be_away(&mut depot, away, seed % 4 > 1, [1, 2, 6][seed as usize / 4])?;
            depot.work(SECOND)?;
            assert!(matches!(depot.status(away).probation, None | Some((Symptom::Unresponsive, _))));
            depot.work(4 * SECOND)?;
            assert_eq!(depot.leader(), away);
        }
        assert_eq!(probations(&depot.world), 0);
        Ok(())
    })
}

#[test]
fn a_machine_that_is_often_away_serves_a_term() -> Result<(), Violation> {
    let mut depot = Depot::new(Setup::default())?;
    let away = depot.leader();
    for terms in [0, 0, 1] {
        be_away(&mut depot, away, false, 1)?;
        depot.work(9 * SECOND)?;
        assert_eq!((probations(&depot.world), depot.leader() == away), (terms, terms == 0));
    }
    Ok(())
}

#[test]
fn a_machine_that_returns_and_stays_slow_serves_a_term() -> Result<(), Violation> {
    let mut depot = Depot::new(Setup::default())?;
    let away = depot.leader();
    be_away(&mut depot, away, false, 2)?;
    depot.world.inject(Fault::Delay(away, 100 * MILLISECOND))?;
    depot.work(8 * SECOND)?;
    assert!(probations(&depot.world) == 1 && !depot.leads_anything(away));
    Ok(())
}

/// Bug 797. Busy leads do not go home, so this takes the planner.
#[test]
fn a_machine_that_returns_under_load_takes_a_share_of_it() {
    sweep(0..4, |seed| {
        let limits = Limits { batch_rate: 100.0, ..Limits::default() };
        let mut world =
            World::new(Setup { seed, limits, costs: Some(Costs::on_cores(3)), ..Setup::default() });
        world.await_groups()?;
        let mut load = Load::new(&mut world, 4);
        load.offer(&mut world, 1500, 10 * SECOND)?;
        let away = busiest_leader(&world);
        world.inject(Fault::Pause(away))?;
        load.offer(&mut world, 1500, 5 * SECOND)?;
        world.inject(Fault::Resume(away))?;
        load.offer(&mut world, 1500, 10 * SECOND)?;
        let served = |world: &World| {
            let counters = world.machine(away).unwrap().status().counters;
            counters.reads + counters.writes
        };
        let before = served(&world);
        assert_eq!(load.offer(&mut world, 1500, SECOND)?.failed, 0);
        assert!(served(&world) - before > 150, "it served {} of 1500", served(&world) - before);
        Ok(())
    })
}
