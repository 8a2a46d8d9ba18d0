//! Moments that chance reaches in few seeds, each staged on the healed cluster that the faults have left.

use std::time::Duration;

use fastrand::Rng;
use rightlink_protocol::admin::{AdminRequest, Chore, Move};
use rightlink_protocol::{MachineId, Moment};

use super::probe::leaves;
use super::{CRASHES, Workload, millis, pick};
use crate::Violation;
use crate::batch::CRASH_POINTS;
use crate::world::{Fault, Party, Strike, World};

const SECOND: Duration = Duration::from_secs(1);

pub fn stage(world: &mut World, workload: &mut Workload, rng: &mut Rng) -> Result<(), Violation> {
    match rng.u8(..3) {
        0 => lose_a_founder(world, rng)?,
        1 => strand_a_run(world, workload, rng)?,
        _ => crash_at_every_step(world, workload, rng)?,
    }
    world.heal();
    world.hold(Chore::Moves, Duration::ZERO);
    world.await_drains()
}

/// A newcomer dies before anybody else has a copy of the groups that it founded.
fn lose_a_founder(world: &mut World, rng: &mut Rng) -> Result<(), Violation> {
    let Some(newcomer) = admit(world)? else { return Ok(()) };
    world.run_for(millis(&[0, 5, 30], rng))?;
    world.inject(Fault::Crash(newcomer, pick(&CRASHES, rng)))?;
    await_moment(Moment::GroupAbandoned, 2 * world.setup().limits.stillborn_after, world)
}

/// A run is let go of towards a newcomer's group, which retires before the payload can reach it.
fn strand_a_run(world: &mut World, workload: &mut Workload, rng: &mut Rng) -> Result<(), Violation> {
    let Some(newcomer) = admit(world)? else { return Ok(()) };
    world.await_groups()?;
    let Some(leaf) = rng.choice(leaves(world)?) else { return Ok(()) };
    let founded = world.roster().groups.iter().rfind(|(_, entry)| entry.members[0] == newcomer);
    let Some(((&to, _), giver)) = founded.zip(world.leader_of(leaf.group)) else { return Ok(()) };
    world.hold(Chore::Moves, Duration::ZERO);
    world.tell(
        giver,
        &AdminRequest::Move(Move { level: leaf.level, key: leaf.fences.low, neighbours: 1, to }),
    );
    await_moment(Moment::LetGoProposed, SECOND, world)?;
    let receivers = world.roster().members_of(to).iter().copied().map(Party::Machine).collect();
    world.inject(Fault::CutOneWay(vec![Party::Machine(giver)], receivers))?;
    world.tell(newcomer, &AdminRequest::Drain(newcomer));
    workload.run_for(millis(&[100, 500], rng), world)?;
    if rng.bool() {
        ambush(Moment::RunTakenBack, world, rng)?;
    }
    await_moment(Moment::RunTakenBack, world.setup().limits.linger + 2 * SECOND, world)
}

/// Under load, and one machine at a time.
fn crash_at_every_step(world: &mut World, workload: &mut Workload, rng: &mut Rng) -> Result<(), Violation> {
    for step in CRASH_POINTS {
        world.hold(Chore::Moves, Duration::ZERO);
        ambush(step, world, rng)?;
        workload.run_for(millis(&[100, 300], rng), world)?;
        world.heal();
    }
    Ok(())
}

fn admit(world: &mut World) -> Result<Option<MachineId>, Violation> {
    world.inject(Fault::Join)?;
    let is_in = world.run_until(SECOND, |world| !world.is_joining())?;
    Ok(world.machines().pop().filter(|_| is_in))
}

fn ambush(moment: Moment, world: &mut World, rng: &mut Rng) -> Result<(), Violation> {
    world.inject(Fault::Ambush { moment, strike: Strike::Crash(pick(&CRASHES, rng)), cuts_short: rng.bool() })
}

fn await_moment(moment: Moment, patience: Duration, world: &mut World) -> Result<(), Violation> {
    let count = |world: &World| world.coverage().reached.get(&moment).copied();
    let before = count(world);
    world.run_until(patience, |world| count(world) != before).map(drop)
}
