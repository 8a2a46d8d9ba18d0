//! A last act for some seeds: something happens that the cluster cannot mend by itself, and the [`Operator`] is called.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use rightlink_protocol::admin::Chore;
use rightlink_protocol::{MachineId, Moment};

use super::operator::Operator;
use super::probe::leaves;
use super::{CRASHES, Workload, millis, pick};
use crate::world::{Crash, DiskHealth, Fault, Injury, Party, World};
use crate::{Broken, Violation};

#[derive(Clone, Copy, Debug)]
enum Incident {
    /// Every machine loses power. One never starts again, and some others only when the operator sees to it.
    PowerCut,
    /// One machine dies for good, and another of its group reboots.
    DeathAndReboot,
    /// Two machines of a group crash, and nothing starts them again.
    TwoCrash,
    /// The disks of two machines of a group hang, while their processes go on.
    TwoDisksHang,
    /// In the middle of a handoff, one group's machines lose touch with all the others.
    Partition,
    /// Two disks of a group are lost. Each machine either comes back empty or stays away.
    TwoDisksLost,
}

const INCIDENTS: [Incident; 9] = [
    Incident::PowerCut,
    Incident::PowerCut,
    Incident::DeathAndReboot,
    Incident::DeathAndReboot,
    Incident::TwoCrash,
    Incident::TwoDisksHang,
    Incident::Partition,
    Incident::TwoDisksLost,
    Incident::TwoDisksLost,
];

/// The cluster must be settled, with three machines or more. It is left healed.
pub fn stage(world: &mut World, workload: &mut Workload, rng: &mut Rng) -> Result<(), Violation> {
    world.hold(Chore::Moves, Duration::ZERO);
    workload.run_for(millis(&[50, 200], rng), world)?;
    let census = workload.status(world)?;
    if let Some(anomaly) = census.anomalies().first() {
        return Err(
            Broken::Status.by(format!("a false alarm, with no fault but load and moves: {anomaly:?}"))
        );
    }

    let incident = pick(&INCIDENTS, rng);
    world.remark(format_args!("an incident: {incident:?}"));
    let (mut beyond_repair, repairs) = strike(incident, world, workload, rng)?;
    // No shard is gone for good without the rest of its node.
    for sibling in Vec::from_iter(beyond_repair.iter().flat_map(|&dead| world.shards_of(dead).split_off(1))) {
        world.inject(Fault::Crash(sibling, Crash::Vanish))?;
        beyond_repair.insert(sibling);
    }
    workload.run_for(millis(&[0, 100, 600], rng), world)?;
    let mut operator = Operator::new(world, workload, rng.fork());
    (operator.beyond_repair, operator.repairs) = (beyond_repair, repairs);
    operator.may_accept_loss = matches!(incident, Incident::TwoDisksLost);
    operator.restore_service()?;
    world.replace_left_behind()?;
    // Even a machine that was given up may come back after all.
    world.heal();
    if world.setup().shards > 1 && matches!(incident, Incident::TwoDisksLost) {
        // The other shards of a lost node return with their disks, and keep what the recovery has not read.
        workload.run_for(Duration::from_secs(3), world)?;
        world.save_remains()?;
    } else if matches!(incident, Incident::TwoDisksLost) {
        world.save_unfinished_copies()?;
    }
    Ok(())
}

/// Returns the machines that are beyond repair, and what would end the other faults.
fn strike(
    incident: Incident,
    world: &mut World,
    workload: &mut Workload,
    rng: &mut Rng,
) -> Result<(BTreeSet<MachineId>, Vec<Fault>), Violation> {
    let home = rng.choice(leaves(world)?).map(|leaf| leaf.group);
    // In a tiny tree, every leaf may be on its way between two groups.
    let mut members = home.map_or(world.machines(), |group| world.roster().members_of(group).to_vec());
    rng.shuffle(&mut members);
    let (first, second) = (members[0], members[1]);
    match incident {
        Incident::PowerCut => {
            for machine in world.machines() {
                world.inject(Fault::Crash(machine, Crash::PowerCut))?;
                if machine == second || (machine != first && rng.u8(..4) > 0) {
                    world.inject(Fault::Restart(machine))?;
                }
            }
            Ok(([first].into(), Vec::new()))
        }
        Incident::DeathAndReboot => {
            world.inject(Fault::Crash(first, pick(&CRASHES, rng)))?;
            workload.run_for(millis(&[0, 60, 400, 1200], rng), world)?;
            world.inject(Fault::Crash(second, Crash::PowerCut))?;
            world.inject(Fault::Restart(second))?;
            Ok(([first].into(), Vec::new()))
        }
        Incident::TwoCrash => {
            for machine in [first, second] {
                world.inject(Fault::Crash(machine, pick(&CRASHES, rng)))?;
            }
            Ok(Default::default())
        }
        Incident::TwoDisksHang => {
            for machine in [first, second] {
                world.inject(Fault::Disk(machine, DiskHealth::Hung))?;
            }
            Ok((
                BTreeSet::new(),
                [first, second].map(|machine| Fault::Disk(machine, DiskHealth::Sound)).into(),
            ))
        }
        Incident::TwoDisksLost => {
            for machine in [first, second] {
                world.inject(Fault::Crash(machine, pick(&CRASHES, rng)))?;
                world.inject(Fault::Injure(machine, Injury::Wipe))?;
            }
            Ok(([first, second].into_iter().filter(|_| rng.bool()).collect(), Vec::new()))
        }
        Incident::Partition => {
            let handoffs = |world: &World| world.coverage().reached.get(&Moment::LetGo).copied();
            let before = handoffs(world);
            workload.run_until(Duration::from_millis(500), world, |world| handoffs(world) != before)?;
            let others = world.machines().into_iter().filter(|machine| !members.contains(machine));
            let others = others.map(Party::Machine).collect();
            world.inject(Fault::Cut(members.into_iter().map(Party::Machine).collect(), others))?;
            Ok((BTreeSet::new(), vec![Fault::Reconnect]))
        }
    }
}
