//! Machines that come and go for good while the faults go on: repairs, joins, drains and retiring groups.

use std::time::Duration;

use fastrand::Rng;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::roster::{REPLICAS, is_roster_group};
use rightlink_protocol::{MachineId, Time};

use super::{Plan, Workload, millis, pick, roughly};
use crate::world::{Crash, Fault, Setup, World};
use crate::{Broken, Violation};

const MAX_MACHINES: usize = 9;
/// Longer than a request to the roster can be on its way.
const LAST_WORD: Duration = Duration::from_secs(4);
const PATIENCE: Duration = Duration::from_secs(30);

/// Makes the cluster so impatient that ordinary faults set off repairs.
pub fn hurry(setup: &mut Setup, rng: &mut Rng) {
    setup.settings.repair_after = millis(&[50, 300, 1000], rng);
    setup.limits.linger = millis(&[0, 0, 300], rng);
    setup.limits.stillborn_after = millis(&[800, 2000], rng);
}

pub struct Upkeep {
    rng: Rng,
    gap: Duration,
    act_at: Time,
}

impl Upkeep {
    /// Its dice are its own, so that the rest of a seed is the same with it as without.
    pub fn new(plan: &Plan) -> Option<Upkeep> {
        let mut rng = Rng::with_seed(!plan.setup.seed);
        plan.upkeep.then(|| Upkeep { gap: millis(&[200, 600, 1500], &mut rng), rng, act_at: Time::ZERO })
    }

    pub fn step(&mut self, world: &mut World) -> Result<(), Violation> {
        if world.now() >= self.act_at {
            self.act_at = world.now() + roughly(self.gap, &mut self.rng);
            let [via, subject] = [(); 2].map(|()| pick(&world.machines(), &mut self.rng));
            match self.rng.u8(..8) {
                0..4 => world.tell(via, &AdminRequest::Drain(subject)),
                4 => world.tell(via, &AdminRequest::CancelDrain(subject)),
                _ if world.node_count() < MAX_MACHINES => world.inject(Fault::Join)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// In a healed cluster every drain must finish, and a machine that then dies must be replaced.
    pub fn finish(mut self, world: &mut World, workload: &mut Workload) -> Result<(), Violation> {
        workload.drain(world)?;
        world.run_for(LAST_WORD)?;
        world.await_drains()?;
        if world.node_count() > REPLICAS && self.rng.bool() {
            let victim = pick(&world.machines(), &mut self.rng);
            world.inject(Fault::Crash(victim, pick(&[Crash::Kill, Crash::PowerCut], &mut self.rng)))?;
            demand_replacement(victim, world, workload)?;
            world.heal();
        }
        Ok(())
    }
}

fn demand_replacement(dead: MachineId, world: &mut World, workload: &mut Workload) -> Result<(), Violation> {
    let deadline = world.now() + PATIENCE;
    loop {
        let mut groups = world.roster().groups.iter().filter(|(group, _)| !is_roster_group(**group));
        let Some((group, entry)) = groups.find(|(_, entry)| entry.holders().any(|holder| holder == dead))
        else {
            return Ok(());
        };
        if world.now() >= deadline {
            return Err(Broken::Progress.by(format!("{dead} was not replaced in group {group}: {entry:?}")));
        }
        workload.step(world)?;
    }
}
