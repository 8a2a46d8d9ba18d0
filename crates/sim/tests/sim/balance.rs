//! How well balancing does, by counts that no noisy neighbour can disturb. The seeds test that it is safe.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::admin::{AdminReply, AdminRequest, Chore, MachineStatus};
use rightlink_protocol::roster::Settings;
use rightlink_protocol::{Limits, MachineId, Moment};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, Fault, Setup, Ticket, World};
use rightlink_tree::{Fences, MAX_KEY_BYTES};
use rightlink_wire::{Op, Write};

use crate::sweep::sweep;

const SECOND: Duration = Duration::from_secs(1);
const REQUESTS_A_SECOND: u32 = 2000;
const DEPOTS: usize = 60;

/// Scanners at depots that are unevenly busy. Half of their requests insert, and half read a recent key.
struct Floor {
    world: World,
    client: ClientNo,
    rng: Rng,
    /// Each depot as often as it is likely.
    draws: Vec<usize>,
    edges: [u32; DEPOTS],
    /// What every key begins with.
    prefix: String,
    /// Every request reads a key of any age.
    only_reads: bool,
    in_flight: VecDeque<Ticket>,
    /// Machines that take this share of a second for a thousand requests. The others never say.
    costs: Vec<(MachineId, f32)>,
}

impl Floor {
    /// Returns a cluster for which the load is heavy, so that it needs every machine.
    fn new(machines: u32) -> Result<Floor, Violation> {
        Floor::with_seed(machines, 0)
    }

    fn with_seed(machines: u32, seed: u64) -> Result<Floor, Violation> {
        let limits = Limits { batch_rate: 100.0, shortest_stay: SECOND / 4, ..Limits::default() };
        Floor::with_setup(Setup { seed, machines, limits, ..Setup::default() })
    }

    fn with_limits(machines: u32, limits: Limits) -> Result<Floor, Violation> {
        Floor::with_setup(Setup { machines, limits, ..Setup::default() })
    }

    fn with_setup(setup: Setup) -> Result<Floor, Violation> {
        let settings = Settings { leaf_records: 64, ..Settings::default() };
        let mut world = World::new(Setup { settings, ..setup });
        world.await_groups()?;
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let (rng, draws, in_flight) = (Rng::with_seed(1), (0..DEPOTS).collect(), VecDeque::new());
        Ok(Floor {
            world,
            client,
            rng,
            draws,
            edges: [0; DEPOTS],
            prefix: String::new(),
            only_reads: false,
            in_flight,
            costs: Vec::new(),
        })
    }

    /// That depot gets 21% of the requests, the next half as many, and so on.
    fn make_busiest(&mut self, depot: usize) {
        self.draws = (0..DEPOTS).flat_map(|rank| vec![(depot + rank) % DEPOTS; 600 / (rank + 1)]).collect();
    }

    /// Returns the requests that each machine served, in the order of the machines.
    fn work(&mut self, seconds: u32) -> Result<Vec<f64>, Violation> {
        let served = |status: &MachineStatus| status.counters.reads + status.counters.writes;
        let mut total = vec![0.0; self.each(served).len()];
        for _ in 0..seconds {
            let before = self.each(served);
            (0..REQUESTS_A_SECOND).try_for_each(|_| self.request())?;
            let second: Vec<f64> =
                self.each(served).iter().zip(before).map(|(now, before)| now - before).collect();
            for &(machine, cost) in &self.costs {
                self.world
                    .tell_busy(machine, (cost * second[machine.0 as usize - 1] as f32 / 1000.0).min(1.0));
            }
            total.iter_mut().zip(second).for_each(|(total, served)| *total += served);
        }
        Ok(total)
    }

    fn request(&mut self) -> Result<(), Violation> {
        let (depot, is_insert) =
            (self.draws[self.rng.usize(..self.draws.len())], self.rng.bool() && !self.only_reads);
        self.edges[depot] += u32::from(is_insert);
        let oldest = if self.only_reads { self.edges[depot] } else { self.edges[depot].min(30) };
        let age = if is_insert { 0 } else { self.rng.u32(..=oldest) };
        let key = Bytes::from(format!("{}{depot:02}/{:06}", self.prefix, self.edges[depot] - age));
        let put =
            |key| Op::Write { id: None, write: Write::Put { key, value: Bytes::from_static(&[7; 100]) } };
        let op = if is_insert { put(key) } else { Op::Get { key } };
        self.in_flight.push_back(self.world.submit(self.client, op, 5 * SECOND));
        while let Some(ended) = self.in_flight.front().and_then(|&ticket| self.world.take_ended(ticket)) {
            ended.result.expect("balancing fails no request");
            self.in_flight.pop_front();
        }
        self.world.run_for(SECOND / REQUESTS_A_SECOND)
    }

    /// For the machines that are up.
    fn each(&self, figure: impl Fn(&MachineStatus) -> u64) -> Vec<f64> {
        let running = self.world.machines().into_iter().filter_map(|id| self.world.machine(id));
        running.map(|machine| figure(&machine.status()) as f64).collect()
    }

    fn moves(&self) -> f64 {
        self.each(|status| status.counters.handoffs + status.counters.elections_won).iter().sum()
    }
}

/// The greatest, as a multiple of the mean.
fn peak(each: &[f64]) -> f64 {
    each.iter().copied().fold(0.0, f64::max) * each.len() as f64 / each.iter().sum::<f64>()
}

#[test]
fn a_steady_load_settles_and_stays() -> Result<(), Violation> {
    let mut floor = Floor::new(6)?;
    floor.work(12)?;
    let moves = floor.moves();
    let served = floor.work(10)?;
    assert!(peak(&served) < 1.25, "{served:?}");
    assert!(floor.moves() - moves <= 5.0, "{} more moves after {moves}", floor.moves() - moves);
    floor.world.check_history()
}

/// Returns the peak of the load while each of two depots is the busiest, and then the peak of the data.
fn peaks_as_the_busy_depot_changes(seed: u64) -> Result<Vec<f64>, Violation> {
    let (mut floor, mut found) = (Floor::with_seed(12, seed)?, Vec::new());
    for depot in [0, 30] {
        floor.make_busiest(depot);
        floor.work(7)?;
        // Alone, the busiest depot makes a machine 2.6 times as busy as the mean. When it moves on, the next machine is
        // busier for a second or two, until its other edges have left.
        let peaks: Vec<f64> =
            (0..3).map(|_| floor.work(1).map(|served| peak(&served))).collect::<Result<_, _>>()?;
        found.push(peaks[2].max(peaks.iter().sum::<f64>() / 3.0));
    }
    floor.work(10)?;
    let bytes = floor.each(|status| status.replicas.iter().map(|replica| replica.bytes).sum());
    found.push(peak(&bytes));

    floor.world.run_for(10 * SECOND)?;
    let moves = floor.moves();
    floor.world.run_for(20 * SECOND)?;
    assert_eq!(floor.moves(), moves, "an idle cluster is still moving things");
    floor.world.check_history().map(|()| found)
}

#[test]
fn balance_follows_the_busy_depot_and_data_stays_even() {
    sweep(0..3, |seed| {
        let peaks = peaks_as_the_busy_depot_changes(seed)?;
        assert!(peaks[0] < 2.6 * 1.2 && peaks[1] < 2.6 * 1.2 && peaks[2] < 1.3, "{peaks:?}");
        Ok(())
    })
}

#[test]
fn machines_that_inherit_a_dead_leaders_groups_pass_on_the_load() -> Result<(), Violation> {
    let mut floor = Floor::new(6)?;
    floor.work(10)?;
    floor.world.inject(Fault::Crash(MachineId(1), Crash::Kill))?;
    floor.work(8)?;
    let served = floor.work(4)?;
    // A follower has 0.3 of its leader's work. Left alone, the two mates would have at least 1.12 times the mean.
    let (mates, others) = served.split_at(2);
    let work_in = |set: &[f64]| set.iter().map(|own| 0.7 * own + 0.3 * set.iter().sum::<f64>()).collect();
    let work: [Vec<f64>; 2] = [work_in(mates), work_in(others)];
    assert!(peak(&work.concat()) < 1.08, "{served:?}");
    floor.world.check_history()
}

#[test]
fn a_load_that_scatters_its_stretches_is_spread_with_no_data_moved() -> Result<(), Violation> {
    let mut floor = Floor::new(12)?;
    floor.world.hold(Chore::Balance, 600 * SECOND);
    floor.world.run_for(3 * SECOND)?;
    let scatter = |floor: &mut Floor, depot: usize| {
        let keys = Fences::new(format!("{depot:02}/").as_bytes(), Some(format!("{depot:02}0").as_bytes()));
        assert_eq!(floor.world.ask(MachineId(5), &AdminRequest::Scatter(keys))?, Some(AdminReply::Done));
        Ok(())
    };
    for depot in (0..DEPOTS).map(|turn| turn * 37 % DEPOTS) {
        scatter(&mut floor, depot)?;
        floor.draws = vec![depot];
        (0..500).try_for_each(|_| floor.request())?;
    }
    floor.world.run_for(5 * SECOND)?;
    let bytes = floor.each(|status| status.replicas.iter().map(|replica| replica.bytes).sum());
    let moved: f64 = floor.each(|status| status.counters.handoff_bytes).iter().sum();
    assert!(peak(&bytes) < 1.3 && moved < bytes[0] / 20.0, "{moved} moved, {bytes:?}");

    let moves = floor.moves();
    (0..DEPOTS).try_for_each(|depot| scatter(&mut floor, depot))?;
    assert_eq!(floor.moves(), moves, "keys that were in use have moved");
    floor.world.check_history()
}

/// A fence is the cursor of a page that ends at it, and a scan whose bound is too long is invalid.
#[test]
fn a_scan_gets_past_the_cuts_ahead_of_the_longest_keys() -> Result<(), Violation> {
    let mut floor = Floor::new(3)?;
    floor.prefix = "k".repeat(MAX_KEY_BYTES - "00/000000".len());
    floor.draws.truncate(12);
    floor.work(4)?;
    assert!(floor.world.coverage().reached.contains_key(&Moment::CutAhead));
    floor.world.read_back(false)?;
    floor.world.read_back(true)?;
    floor.world.check_history()
}

#[test]
fn a_slow_machine_is_given_less() -> Result<(), Violation> {
    let mut floor = Floor::new(3)?;
    floor.costs = vec![(MachineId(1), 0.4), (MachineId(2), 1.6), (MachineId(3), 0.4)];
    floor.work(20)?;
    let served = floor.work(5)?;
    assert!(served[1] < 0.6 * served[0].min(served[2]), "{served:?}");
    floor.world.check_history()
}

#[test]
fn reads_of_data_that_never_changes_spread_over_the_leaders() -> Result<(), Violation> {
    // Every machine holds everything, so only the reads can be the reason for a move.
    let mut floor = Floor::new(3)?;
    floor.world.hold(Chore::Moves, 20 * SECOND);
    floor.work(20)?;
    assert_eq!(floor.each(|status| status.counters.handoffs), [0.0; 3]);
    floor.only_reads = true;
    floor.work(20)?;
    let served = floor.work(2)?;
    let mean = served.iter().sum::<f64>() / 3.0;
    assert!(served.iter().all(|served| (0.6..=1.4).contains(&(served / mean))), "{served:?}");

    floor.world.run_for(5 * SECOND)?;
    let moves = floor.moves();
    floor.world.run_for(10 * SECOND)?;
    assert_eq!(floor.moves(), moves, "an idle cluster is still moving things");
    floor.world.check_history()
}

/// The edge has a whole batch rate of requests, for which a large cluster would keep it in place for eight seconds.
#[test]
fn a_busy_edge_soon_goes_round_a_small_cluster() -> Result<(), Violation> {
    let limits = Limits { batch_rate: REQUESTS_A_SECOND as f32, shortest_stay: SECOND, ..Limits::default() };
    let mut floor = Floor::with_limits(9, limits)?;
    floor.draws = vec![0];
    // The machines are level when the edge has gone round, and drift apart again during its next stay.
    let mut peaks = Vec::new();
    for _ in 0..24 {
        floor.work(1)?;
        peaks.push(peak(&floor.each(|status| status.replicas.iter().map(|replica| replica.bytes).sum())));
    }
    assert!(peaks[..11].iter().any(|&peak| peak < 1.2), "{peaks:?}");
    assert!(peaks[16..].iter().all(|&peak| peak < 1.3), "they do not stay level: {peaks:?}");
    floor.world.check_history()
}
