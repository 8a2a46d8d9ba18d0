//! Virtual machines whose hypervisors keep withholding their processors, a little all the time and much in spells.

use std::time::Duration;

use fastrand::Rng;
use rightlink_protocol::{Limits, MachineId, Time};
use rightlink_sim::Violation;
use rightlink_sim::load::{Load, Report};
use rightlink_sim::world::{Fault, Setup, World};

use crate::sweep::sweep;

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
const MACHINES: u32 = 36;
const HOSTS: u32 = MACHINES / 4;
const RATE: u32 = 1000;

/// How a hypervisor treats a host, and for how long on average.
#[derive(Clone, Copy)]
struct Mood {
    stolen: f64,
    usual_stall: Duration,
    lasts: Duration,
}

const CALM: Mood =
    Mood { stolen: 0.06, usual_stall: Duration::from_millis(4), lasts: Duration::from_secs(45) };
const SPELL: Mood =
    Mood { stolen: 0.5, usual_stall: Duration::from_millis(30), lasts: Duration::from_secs(5) };

fn mood(is_in_spell: bool) -> Mood {
    if is_in_spell { SPELL } else { CALM }
}

/// The stalls of all machines. A tenth of the time is stolen in all.
struct Noise {
    rng: Rng,
    /// Whether each host is in a spell, and whether each machine is stalled, with the times at which that changes.
    hosts: Vec<(bool, Time)>,
    machines: Vec<(MachineId, bool, Time)>,
    tells_at: Time,
}

impl Noise {
    fn step(&mut self, world: &mut World) -> Result<(), Violation> {
        let (now, rng) = (world.now(), &mut self.rng);
        let mut about = |mean: Duration| mean.mul_f64(-(1.0 - rng.f64()).ln());
        for (is_in_spell, until) in self.hosts.iter_mut().filter(|(_, until)| now >= *until) {
            *is_in_spell = !*is_in_spell;
            *until = now + about(mood(*is_in_spell).lasts);
        }
        let tells = now >= self.tells_at;
        for (machine, is_stalled, until) in &mut self.machines {
            let mood = mood(self.hosts[(machine.0 % HOSTS) as usize].0);
            if tells {
                self.tells_at = now + SECOND;
                world.tell_steal(*machine, mood.stolen as f32);
            }
            if now >= *until {
                *is_stalled = !*is_stalled;
                let factor = if *is_stalled { 1.0 } else { 1.0 / mood.stolen - 1.0 };
                *until = now + about(mood.usual_stall.mul_f64(factor));
                world.inject(if *is_stalled { Fault::Pause(*machine) } else { Fault::Resume(*machine) })?;
            }
        }
        Ok(())
    }
}

struct Cluster {
    world: World,
    load: Load,
    noise: Noise,
}

impl Cluster {
    fn new(seed: u64) -> Result<Cluster, Violation> {
        let limits = Limits { batch_rate: 50.0, warm_rate: 2.0, ..Limits::default() };
        let setup = Setup { seed, limits, machines: MACHINES, latency: MILLISECOND, ..Setup::default() };
        let mut world = World::new(setup);
        world.await_groups()?;
        let noise = Noise {
            rng: Rng::with_seed(seed),
            hosts: vec![(true, Time::ZERO); HOSTS as usize],
            machines: world.machines().into_iter().map(|machine| (machine, true, Time::ZERO)).collect(),
            tells_at: Time::ZERO,
        };
        let mut cluster = Cluster { load: Load::of_depots(&mut world, 4, 40), world, noise };
        cluster.work(15 * SECOND)?;
        Ok(cluster)
    }

    fn work(&mut self, span: Duration) -> Result<Report, Violation> {
        self.load.offer_while(&mut self.world, RATE, span, |world| self.noise.step(world))
    }

    fn probations(&self) -> u64 {
        let running = self.world.machines().into_iter().filter_map(|id| self.world.machine(id));
        running.map(|machine| machine.status().counters.probations).sum()
    }
}

/// Bug 863: each run had 7 to 18 terms of probation, and 20 to 38 elections. A stall that outlasts the followers' patience still costs one.
#[test]
fn no_machine_serves_a_term_for_its_hypervisors_stalls() {
    sweep(0..3, |seed| {
        let mut cluster = Cluster::new(seed)?;
        let report = cluster.work(60 * SECOND)?;
        assert_eq!((report.failed, cluster.probations()), (0, 0), "{report:?}");
        assert!(report.elections <= 4, "{report:?}");
        Ok(())
    })
}

#[test]
fn a_machine_that_is_slow_besides_soon_loses_its_leads() {
    sweep(0..3, |seed| {
        let mut cluster = Cluster::new(seed)?;
        let calm = |id: &MachineId| !cluster.noise.hosts[(id.0 % HOSTS) as usize].0;
        let slow = cluster.world.machines().into_iter().find(calm).expect("most hosts are calm");
        cluster.world.inject(Fault::Delay(slow, 100 * MILLISECOND))?;
        assert_eq!(cluster.work(2 * SECOND)?.failed, 0);
        assert!(!cluster.world.machine(slow).expect("it is up").leads_any_group());
        Ok(())
    })
}
