//! A tenth of a large cluster dies and one of its three zones is cut off, at once. Clients still reach that zone.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::MachineId;
use rightlink_protocol::roster::Settings;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, Fault, Party, Setup, Ticket, World};
use rightlink_tree::{Level, RangeSet};
use rightlink_wire::{Op, Write};

use crate::sweep::sweep;

const SECOND: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(2);
const ZONES: u32 = 3;
const DEPOTS: usize = 100;
const REQUESTS_A_SECOND: u32 = 1500;

/// One scanner at each depot. A third of its requests insert, and one in ten reads any key of any depot.
struct Floor {
    world: World,
    rng: Rng,
    scanners: Vec<ClientNo>,
    edges: [u32; DEPOTS],
    sent: Vec<Ticket>,
}

impl Floor {
    fn new(setup: Setup) -> Result<Floor, Violation> {
        let settings = Settings { leaf_records: 8, fanout: 16, ..Settings::default() };
        let (rng, mut world) =
            (Rng::with_seed(setup.seed), World::new(Setup { zones: ZONES, settings, ..setup }));
        world.await_groups()?;
        let scanners = (0..DEPOTS).map(|_| world.add_client(ClientKind::Smart(world.machines()))).collect();
        Ok(Floor { world, rng, scanners, edges: [0; DEPOTS], sent: Vec::new() })
    }

    fn work(&mut self, seconds: u32) -> Result<(), Violation> {
        for _ in 0..seconds * REQUESTS_A_SECOND {
            let depot = self.rng.usize(..DEPOTS);
            let op = self.next_request(depot);
            self.sent.push(self.world.submit(self.scanners[depot], op, TIMEOUT));
            self.world.run_for(SECOND / REQUESTS_A_SECOND)?;
        }
        Ok(())
    }

    fn next_request(&mut self, depot: usize) -> Op {
        let key = |depot: usize, number: u32| Bytes::from(format!("{depot:02}/{number:06}"));
        match self.rng.u8(..30) {
            0..10 => {
                self.edges[depot] += 1;
                let write =
                    Write::Put { key: key(depot, self.edges[depot]), value: Bytes::from_static(&[7; 100]) };
                Op::Write { id: None, write }
            }
            10..13 => {
                let depot = self.rng.usize(..DEPOTS);
                Op::Get { key: key(depot, self.rng.u32(..=self.edges[depot])) }
            }
            _ => Op::Get { key: key(depot, self.edges[depot]) },
        }
    }

    /// Returns the machines that are spared.
    fn strike(&mut self) -> Result<Vec<MachineId>, Violation> {
        let mut machines = self.world.machines();
        self.rng.shuffle(&mut machines);
        for victim in machines.split_off(machines.len() * 9 / 10) {
            self.world.inject(Fault::Crash(victim, Crash::Kill))?;
        }
        let in_zone = |is_first| {
            let machines = self.world.machines().into_iter();
            machines.filter(|id| id.0.is_multiple_of(ZONES) == is_first).map(Party::Machine).collect()
        };
        self.world.inject(Fault::Cut(in_zone(true), in_zone(false)))?;
        machines.retain(|id| !id.0.is_multiple_of(ZONES));
        Ok(machines)
    }

    fn keys_with_a_majority(&mut self, spared: &[MachineId]) -> Result<RangeSet, Violation> {
        self.world.check_tree()?;
        let (roster, mut keys) = (self.world.roster(), RangeSet::default());
        for leaf in self.world.nodes().map(|node| &node.fact).filter(|fact| fact.level == Level::LEAF) {
            if has_majority(roster.members_of(leaf.group), spared) {
                keys.insert(&leaf.fences);
            }
        }
        Ok(keys)
    }
}

#[test]
fn healthy_ranges_serve_throughout_and_few_machines_survey() -> Result<(), Violation> {
    let mut floor = Floor::new(Setup { seed: 1, machines: 300, ..Setup::default() })?;
    floor.work(8)?;
    floor.sent.clear();
    let spared = floor.strike()?;
    floor.work(1)?;
    let healthy = floor.keys_with_a_majority(&spared)?;
    floor.work(6)?;

    // Five seconds of silence, and the rest for the reports to pass from elder to elder.
    let roster = floor.world.roster();
    for members in roster.groups.values().map(|group| &group.members).filter(|all| has_majority(all, &spared))
    {
        assert!(
            members.iter().all(|member| spared.contains(member) != roster.is_missing(*member)),
            "{members:?}"
        );
    }
    let has_surveyed =
        |&&id: &&MachineId| floor.world.machine(id).is_some_and(|up| up.status().counters.surveys > 0);
    let surveyors = spared.iter().filter(has_surveyed).count();
    assert!((1..=8).contains(&surveyors), "{surveyors} of {} machines made a survey", spared.len());

    let mut served = 0;
    for &ticket in &floor.sent {
        let ended = floor.world.wait(ticket)?;
        let is_healthy = ended.op.point().is_some_and(|point| healthy.covers(point));
        assert!(ended.result.is_ok() || !is_healthy, "{ended:?}");
        served += usize::from(ended.result.is_ok());
    }
    assert!((floor.sent.len() / 3..floor.sent.len()).contains(&served), "{served} were served");
    floor.world.check_history()
}

/// A machine that was cut off kept a request for over a second, and two in a row had it refused. On a crowded computer, one that
/// has been idle is also the last to notice that it is cut off.
#[test]
fn no_machine_that_is_cut_off_holds_up_a_request_for_a_healthy_range() {
    sweep(1..5, |seed| {
        let mut floor = Floor::new(Setup { seed, machines: 60, is_crowded: seed > 2, ..Setup::default() })?;
        floor.work(6)?;
        floor.world.run_for(5 * SECOND)?;
        floor.sent.clear();
        let spared = floor.strike()?;
        floor.work(1)?;
        let healthy = floor.keys_with_a_majority(&spared)?;
        floor.work(1)?;
        for &ticket in &floor.sent {
            let ended = floor.world.wait(ticket)?;
            let is_healthy = ended.op.point().is_some_and(|point| healthy.covers(point));
            assert!((ended.result.is_ok() && ended.took < SECOND) || !is_healthy, "{ended:?}");
        }
        floor.world.check_history()
    })
}

fn has_majority(members: &[MachineId], spared: &[MachineId]) -> bool {
    2 * members.iter().filter(|member| spared.contains(member)).count() > members.len()
}
