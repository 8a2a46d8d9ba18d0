//! However light the load, the loss of two machines does not stop every depot (bug 66).

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::roster::Settings;
use rightlink_protocol::{MachineId, Moment};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, Fault, Setup, World};
use rightlink_tree::Level;
use rightlink_wire::{Op, Write};

const SECOND: Duration = Duration::from_secs(1);

/// A new cluster with the real limits, and depots that are equally busy. Their keys hold the time.
struct Depots {
    world: World,
    client: ClientNo,
    rng: Rng,
    count: usize,
    /// How many times the first key of the first depot is read for each insert.
    old_reads: u32,
}

impl Depots {
    fn new(machines: u32, count: usize) -> Result<Depots, Violation> {
        Depots::with_leaves(machines, count, 32)
    }

    fn with_leaves(machines: u32, count: usize, leaf_records: u32) -> Result<Depots, Violation> {
        let settings = Settings { leaf_records, ..Settings::default() };
        let mut world = World::new(Setup { machines, settings, ..Setup::default() });
        world.await_groups()?;
        let client = world.add_client(ClientKind::Smart(world.machines()));
        Ok(Depots { world, client, rng: Rng::with_seed(1), count, old_reads: 0 })
    }

    fn next_key(&self, depot: usize) -> Bytes {
        let micros = (self.world.now() - rightlink_protocol::Time::ZERO).as_micros() as u64;
        [&(depot as u32).to_be_bytes()[..], &micros.to_be_bytes()].concat().into()
    }

    fn insert(&mut self, depot: usize) {
        let write = Write::Put { key: self.next_key(depot), value: Bytes::from_static(&[7; 16]) };
        self.world.submit(self.client, Op::Write { id: None, write }, 5 * SECOND);
    }

    /// Inserts `rate` records a second, none of which may fail.
    fn work(&mut self, rate: u32, seconds: u32) -> Result<(), Violation> {
        for _ in 0..rate * seconds {
            let depot = self.rng.usize(..self.count);
            self.insert(depot);
            for _ in 0..self.old_reads {
                self.world.submit(self.client, Op::Get { key: Bytes::from_static(&[0]) }, 5 * SECOND);
            }
            self.world.run_for(SECOND / rate)?;
        }
        assert!(self.world.take_all_ended().iter().all(|ended| ended.result.is_ok()));
        Ok(())
    }

    fn handoffs(&self) -> u64 {
        let machines = self.world.machines().into_iter().filter_map(|id| self.world.machine(id));
        machines.map(|machine| machine.status().counters.handoffs).sum()
    }

    /// Returns the two machines whose loss would stop the most depots, and how many those are.
    fn worst_pair(&mut self) -> Result<([MachineId; 2], usize), Violation> {
        let mut stopped = BTreeMap::<_, usize>::new();
        for depot in 0..self.count {
            let key = self.next_key(depot);
            let Some(edge) = self.world.node_at(Level::LEAF, &key)? else { continue };
            let members = self.world.roster().members_of(edge.fact.group);
            for pair in members.iter().flat_map(|&one| members.iter().map(move |&other| [one, other])) {
                *stopped.entry(pair).or_default() += usize::from(pair[0] < pair[1]);
            }
        }
        Ok(stopped.into_iter().max_by_key(|&(_, depots)| depots).expect("some group has an edge"))
    }

    /// Works until the edges have been found, and then demands for a minute that no two machines hold more than `most`.
    fn demand_at_most(&mut self, most: usize, rate: u32) -> Result<(), Violation> {
        self.work(rate, 20)?;
        for _ in 0..20 {
            self.work(rate, 3)?;
            let (pair, stopped) = self.worst_pair()?;
            assert!(stopped <= most, "the loss of {pair:?} would stop {stopped} of {} depots", self.count);
        }
        Ok(())
    }
}

#[test]
fn most_depots_insert_after_the_worst_loss_of_two_machines_in_twelve() -> Result<(), Violation> {
    let mut depots = Depots::new(12, 40)?;
    depots.demand_at_most(20, 200)?;
    for machine in depots.worst_pair()?.0 {
        depots.world.inject(Fault::Crash(machine, Crash::Kill))?;
    }
    depots.world.run_for(2 * SECOND)?;
    (0..40).for_each(|depot| depots.insert(depot));
    depots.world.run_for(6 * SECOND)?;
    let served = depots.world.take_all_ended().iter().filter(|ended| ended.result.is_ok()).count();
    assert!(served >= 20, "{served} of 40 depots could insert");
    Ok(())
}

/// Six machines form two sets of three, so a half is the least that two of them can hold. Among four or five, every two
/// groups share a machine.
#[test]
fn a_third_of_the_depots_outlive_any_two_machines_of_a_few() -> Result<(), Violation> {
    (4..=6).try_for_each(|machines| Depots::new(machines, 30)?.demand_at_most(20, 200))
}

/// Every leader has edges already, so no group is idle. Whichever machine dies, no second one may then be able to stop an
/// edge by dying too.
#[test]
fn dispersed_edges_leave_the_groups_of_a_dead_machine() -> Result<(), Violation> {
    for (machines, victim) in (4..=5).flat_map(|machines| (1..=machines).map(move |id| (machines, id))) {
        let mut depots = Depots::new(machines, 12)?;
        depots.work(100, 15)?;
        depots.world.inject(Fault::Crash(MachineId(victim), Crash::Kill))?;
        depots.work(100, 20)?;
        for depot in 0..depots.count {
            let key = depots.next_key(depot);
            let Some(edge) = depots.world.node_at(Level::LEAF, &key)? else { continue };
            let members = depots.world.roster().members_of(edge.fact.group).to_vec();
            assert!(!members.contains(&MachineId(victim)), "depot {depot} is on {members:?} of {machines}");
        }
    }
    Ok(())
}

/// Returns the members of each group that has an edge, its leader first.
fn homes(depots: &mut Depots) -> Result<Vec<Vec<MachineId>>, Violation> {
    let mut homes = Vec::new();
    for depot in 0..depots.count {
        let key = depots.next_key(depot);
        let Some(edge) = depots.world.node_at(Level::LEAF, &key)? else { continue };
        let mut members = depots.world.roster().members_of(edge.fact.group).to_vec();
        members.sort_by_key(|&member| Some(member) != depots.world.leader_of(edge.fact.group));
        homes.push(members);
    }
    Ok(homes)
}

#[test]
fn edges_soon_leave_a_group_whose_leader_or_both_followers_have_their_time_stolen() -> Result<(), Violation> {
    for seats in [0..1, 1..3] {
        let mut depots = Depots::new(12, 40)?;
        depots.work(2000, 10)?;
        let robbed = homes(&mut depots)?[0][seats.clone()].to_vec();
        for _ in 0..6 {
            robbed.iter().for_each(|&machine| depots.world.tell_steal(machine, 0.65));
            depots.work(2000, 1)?;
        }
        let homes = homes(&mut depots)?;
        assert!(homes.iter().all(|members| members[seats.clone()] != robbed), "{robbed:?} are in {homes:?}");
    }
    Ok(())
}

/// Gathered, these edges would stay for two minutes. A group that has only a few of them must not move on sooner.
#[test]
fn dispersed_edges_stay_as_long_as_gathered_ones() -> Result<(), Violation> {
    let moves = |world: &World| world.coverage().reached.get(&Moment::SpotOffered).copied();
    let mut depots = Depots::new(18, 12)?;
    depots.work(200, 30)?;
    let moves_before = moves(&depots.world);
    depots.work(200, 60)?;
    assert_eq!(moves(&depots.world), moves_before);
    Ok(())
}

/// The group that serves the old reads has most of the requests, wherever the edges are.
#[test]
fn reads_of_old_keys_do_not_hide_where_the_edges_are() -> Result<(), Violation> {
    let mut depots = Depots::new(12, 16)?;
    depots.old_reads = 5;
    depots.demand_at_most(10, 100)
}

/// Each depot stores a scan every two seconds, and at first they all share one leaf. Once they are dispersed, nothing
/// moves, whether the writes go on or stop.
#[test]
fn quiet_depots_are_dispersed_and_then_left_alone() -> Result<(), Violation> {
    let mut depots = Depots::with_leaves(12, 16, u32::MAX)?;
    depots.work(8, 90)?;
    let (pair, stopped) = depots.worst_pair()?;
    assert!(stopped <= 8, "the loss of {pair:?} would stop {stopped} of 16 depots");
    let handoffs = depots.handoffs();
    depots.work(8, 45)?;
    depots.world.run_for(45 * SECOND)?;
    assert_eq!(depots.handoffs(), handoffs);
    Ok(())
}

/// Any two groups of four machines share a pair, so the first move leaves that pair as exposed as it was.
#[test]
fn quiet_depots_are_dispersed_among_four_machines() -> Result<(), Violation> {
    let mut depots = Depots::with_leaves(4, 16, u32::MAX)?;
    depots.work(8, 180)?;
    let (pair, stopped) = depots.worst_pair()?;
    assert!(stopped <= 12, "the loss of {pair:?} would stop {stopped} of 16 depots");
    Ok(())
}

/// Each depot writes about four times a minute.
#[test]
fn depots_that_seldom_write_are_dispersed_too() -> Result<(), Violation> {
    let mut depots = Depots::with_leaves(6, 16, u32::MAX)?;
    depots.work(1, 150)?;
    let (pair, stopped) = depots.worst_pair()?;
    assert!(stopped <= 11, "the loss of {pair:?} would stop {stopped} of 16 depots");
    Ok(())
}

/// Its writes would be as great a risk elsewhere, and the leaves that it has filled get no more.
#[test]
fn a_single_quiet_depot_is_not_dispersed() -> Result<(), Violation> {
    let mut depots = Depots::new(6, 1)?;
    depots.work(8, 60)?;
    assert_eq!(depots.world.coverage().reached.get(&Moment::SpotOffered), None);
    Ok(())
}

/// The busy depot has more than half of the writes, so all the others together are a small share.
#[test]
fn a_busy_depot_does_not_hide_where_the_quiet_ones_are() -> Result<(), Violation> {
    let mut depots = Depots::with_leaves(12, 17, u32::MAX)?;
    for _ in 0..90 {
        (0..16).for_each(|_| depots.insert(0));
        depots.work(8, 1)?;
    }
    let (pair, stopped) = depots.worst_pair()?;
    assert!(stopped <= 11, "the loss of {pair:?} would stop {stopped} of 17 depots");
    Ok(())
}

/// Each fills a leaf in eight seconds, so most of their remembered writes are in leaves that get no more.
#[test]
fn two_quiet_depots_are_parted_at_their_edges() -> Result<(), Violation> {
    let mut depots = Depots::new(12, 2)?;
    depots.work(8, 90)?;
    assert_eq!(depots.worst_pair()?.1, 1);
    Ok(())
}

/// One depot has 300 writes a second. If only requests were counted, it would get three of the six machines to itself, and
/// all the others would be left on the other three.
#[test]
fn quiet_depots_are_dispersed_beside_a_very_busy_one() {
    let mut depots = Depots::with_leaves(6, 17, Settings::default().leaf_records).unwrap();
    for tick in 0..100 * 100 {
        (0..3).for_each(|_| depots.insert(0));
        if tick % 100 % 12 == 6 {
            let quiet = depots.rng.usize(1..17);
            depots.insert(quiet);
        }
        depots.world.run_for(SECOND / 100).unwrap();
        depots.world.take_all_ended();
    }
    let (pair, stopped) = depots.worst_pair().unwrap();
    assert!(stopped <= 11, "the loss of {pair:?} would stop {stopped} of 17 depots");
}
