//! Rule 11: no machine passes its restart check without what a quorum has synced, however the electorate changes.
//!
//! Revocations stand in for recoveries, since both begin an epoch and revocations are cheap. The world judges each restart.

use std::time::Duration;

use enumset::EnumSet;
use fastrand::Rng;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::{Format, MachineId};

use super::{CRASHES, Plan, Theme, millis, pick, upkeep};
use crate::Violation;
use crate::world::{Crash, Fault, Finalizer, Injury, Party, World};

const ONE_SEED_IN: u8 = 4;
const STEPS: u32 = 40;
const MOST_MACHINES: usize = 9;
const RESTARTS: u32 = 8;

/// Draws the plan of a further cluster for some seeds.
pub fn draw(seed: u64) -> Option<(Plan, Rng)> {
    let mut rng = Rng::with_seed(seed.rotate_left(32) ^ 79);
    let mut plan = Plan::draw_further(ONE_SEED_IN, &mut rng, |plan| (3..=7).contains(&plan.setup.machines))?;
    upkeep::hurry(&mut plan.setup, &mut rng);
    plan.setup.format = if rng.u8(..4) == 0 { Format::OLDEST_SERVED } else { Format::NEWEST };
    let length = Duration::from_millis(100);
    Some((Plan { theme: Theme::Electorate, mischief: EnumSet::empty(), upkeep: false, length, ..plan }, rng))
}

/// Changes the electorate among crashes and partitions. A cluster of the last release is upgraded meanwhile.
pub fn churn(world: &mut World, rng: &mut Rng) -> Result<(), Violation> {
    let mut finalizer = Finalizer::default();
    world.machines().into_iter().try_for_each(|machine| world.inject(Fault::Backup(machine)))?;
    for step in 0..STEPS {
        finalizer.step(world);
        let machines = world.machines();
        let (machine, through) = (pick(&machines, rng), pick(&machines, rng));
        let down: Vec<_> = machines.iter().copied().filter(|&id| world.machine(id).is_none()).collect();
        match rng.u8(..16) {
            0..3 if machines.len() < MOST_MACHINES => world.inject(Fault::Join)?,
            3 | 4 => world.tell(through, &AdminRequest::Drain(machine)),
            5 => world.tell(through, &AdminRequest::CancelDrain(machine)),
            6 => _ = world.revoke(&format!("name-{step}"), through)?,
            7 | 8 => world.inject(Fault::Crash(machine, pick(&CRASHES, rng)))?,
            9 | 10 if !down.is_empty() => world.inject(Fault::Restart(pick(&down, rng)))?,
            11 => {
                let (few, rest) = machines.into_iter().map(Party::Machine).partition(|_| rng.u8(..3) == 0);
                world.inject(Fault::Cut(few, rest))?
            }
            12 | 13 => world.inject(Fault::Reconnect)?,
            14 if machines.iter().all(|&id| world.has_recovered(id)) && !world.is_sole_voter(machine) => {
                replace_computer(machine, world)?
            }
            _ => world.inject(Fault::Backup(machine))?,
        }
        world.run_for(millis(&[0, 20, 150, 400, 1200], rng))?;
    }
    Ok(())
}

fn replace_computer(machine: MachineId, world: &mut World) -> Result<(), Violation> {
    world.inject(Fault::Crash(machine, Crash::PowerCut))?;
    world.inject(Fault::Injure(machine, Injury::Wipe))?;
    world.inject(Fault::Injure(machine, Injury::LoseWatermark))?;
    world.inject(Fault::Restart(machine))
}

/// Rolls one machine back, and gives any number of others old disks or new computers. Then it starts those that know least, and
/// other sets at random. That is more than the groups survive, so only the restart check is judged.
pub fn restart_on_old_disks(world: &mut World, rng: &mut Rng) -> Result<(), Violation> {
    let (mut machines, epoch) = (world.machines(), world.roster().epoch());
    rng.shuffle(&mut machines);
    let is_behind = |&id: &MachineId| world.machine(id).is_none_or(|up| !up.roster().has_epoch(epoch));
    let (mut behind, informed): (Vec<_>, Vec<_>) = machines.iter().copied().partition(is_behind);
    let cut_power = |world: &mut World| {
        machines.iter().try_for_each(|&id| world.inject(Fault::Crash(id, Crash::PowerCut)))
    };
    cut_power(world)?;
    for (rank, &machine) in informed.iter().enumerate().take(rng.usize(1..=3)) {
        let injury = if rank == 0 { Injury::RestoreWithWatermark } else { Injury::Restore };
        world.inject(Fault::Injure(machine, injury))?;
        if rank > 0 && rng.bool() {
            world.inject(Fault::Injure(machine, Injury::LoseWatermark))?;
        }
        behind.push(machine);
    }
    world.inject(Fault::Reconnect)?;
    for restart in 0..RESTARTS {
        let among = if restart < RESTARTS / 2 { &behind } else { &machines };
        among.iter().filter(|_| rng.u8(..4) > 0).try_for_each(|&id| world.inject(Fault::Restart(id)))?;
        world.run_for(millis(&[200, 1500], rng))?;
        cut_power(world)?;
    }
    Ok(())
}
