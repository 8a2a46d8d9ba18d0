//! One fault that does not go away, and costs no group its majority. Every range must serve in spite of it.

use std::time::Duration;

use fastrand::Rng;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminRequest, Chore};

use super::probe::{GRACE, Probe, leaves};
use super::{Workload, pick};
use crate::Violation;
use crate::world::{Crash, DiskHealth, Fault, Party, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ailment {
    Dead(Crash),
    Paused,
    Disk(DiskHealth),
    Deaf,
    Mute,
    Lossy,
    ThinLink,
    /// It cannot reach one other machine, and the rest reach both.
    Bridged,
    /// After a power cut of all machines it stays off, and the operator vouches for the others.
    NeverReturns,
    /// The exception: every disk is full, and only reads must serve.
    AllFull,
}

const AILMENTS: [Ailment; 13] = [
    Ailment::Dead(Crash::Kill),
    Ailment::Dead(Crash::PowerCut),
    Ailment::Paused,
    Ailment::Disk(DiskHealth::Hung),
    Ailment::Disk(DiskHealth::StoreHung),
    Ailment::Disk(DiskHealth::Slow(100)),
    Ailment::Disk(DiskHealth::Full),
    Ailment::Deaf,
    Ailment::Mute,
    Ailment::Bridged,
    Ailment::Bridged,
    Ailment::NeverReturns,
    Ailment::AllFull,
];

/// The cluster must be settled, with three machines or more.
pub fn stage(world: &mut World, workload: &mut Workload, rng: &mut Rng) -> Result<(), Violation> {
    world.hold(Chore::Moves, Duration::ZERO);
    workload.run_for(Duration::from_millis(200), world)?;
    let busy = rng.choice(leaves(world)?).and_then(|leaf| world.leader_of(leaf.group));
    let (victim, ailment) = (busy.unwrap_or(pick(&world.machines(), rng)), pick(&AILMENTS, rng));
    // These have a generator of their own, so that the other seeds keep their ailments.
    let ailment = match Rng::with_seed(world.setup().seed.rotate_left(16)).u8(..15) {
        0 => Ailment::Lossy,
        1 => Ailment::ThinLink,
        _ => ailment,
    };
    world.remark(format_args!("{victim} ails: {ailment:?}"));
    afflict(victim, ailment, world, rng)?;
    workload.run_for(GRACE, world)?;
    let leaves = leaves(world)?;
    let mut probe = Probe { doors: vec![world.machines()], world, workload, rng };
    match ailment {
        Ailment::AllFull => probe.demand_reads_only(&leaves)?,
        _ => probe.demand_service(&leaves, &[])?,
    }
    world.heal();
    Ok(())
}

fn afflict(victim: MachineId, ailment: Ailment, world: &mut World, rng: &mut Rng) -> Result<(), Violation> {
    let all = world.machines();
    let others: Vec<MachineId> = all.iter().copied().filter(|&machine| machine != victim).collect();
    let (alone, rest) =
        (vec![Party::Machine(victim)], others.iter().copied().map(Party::Machine).collect::<Vec<_>>());
    let faults = match ailment {
        Ailment::Dead(crash) => vec![Fault::Crash(victim, crash)],
        Ailment::Paused => vec![Fault::Pause(victim)],
        Ailment::Disk(health) => vec![Fault::Disk(victim, health)],
        Ailment::Deaf => vec![Fault::CutOneWay(rest, alone)],
        Ailment::Mute => vec![Fault::CutOneWay(alone, rest)],
        Ailment::Lossy => vec![Fault::Lossy(victim, 0.03)],
        Ailment::ThinLink => vec![Fault::ThinLink(victim, Some(1 << 20))],
        Ailment::Bridged => vec![Fault::Cut(alone, vec![pick(&rest, rng)])],
        Ailment::NeverReturns => {
            let cuts = all.iter().map(|&machine| Fault::Crash(machine, Crash::PowerCut));
            cuts.chain(others.iter().copied().map(Fault::Restart)).collect()
        }
        Ailment::AllFull => all.iter().map(|&machine| Fault::Disk(machine, DiskHealth::NearlyFull)).collect(),
    };
    faults.into_iter().try_for_each(|fault| world.inject(fault))?;
    if ailment == Ailment::NeverReturns {
        world.run_for(Duration::from_millis(rng.u64(..300)))?;
        others.iter().for_each(|&machine| world.tell(machine, &AdminRequest::Vouch));
    }
    Ok(())
}
