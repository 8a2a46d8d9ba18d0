//! What the operator is told during and after a recovery from a lost majority must be safe to act on.

use std::time::Duration;

use rightlink_census::diagnosis::problems;
use rightlink_protocol::admin::{AdminRequest, Move, Position};
use rightlink_protocol::{MachineId, Moment, Term};
use rightlink_sim::Violation;
use rightlink_sim::world::{Crash, Fault, Setup, World};
use rightlink_tree::{GroupId, Key, Level};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);

/// A cluster of nine in which two machines of one set of three have lost power. The only leaf is in another set.
struct Outage {
    world: World,
    lost: Vec<GroupId>,
    absent: [MachineId; 2],
    running: Vec<MachineId>,
}

impl Outage {
    fn new() -> Result<Outage> {
        let mut world = World::new(Setup { machines: 9, ..Setup::default() });
        world.await_groups()?;
        let absent = [MachineId(8), MachineId(9)];
        for machine in absent {
            world.inject(Fault::Crash(machine, Crash::PowerCut))?;
        }
        world.run_for(2 * SECOND)?;
        let groups = world.roster().groups.keys().copied();
        let lost: Vec<_> = groups.filter(|&group| world.leader_of(group).is_none()).collect();
        assert!(!lost.is_empty());
        let running = world.machines().into_iter().filter(|machine| !absent.contains(machine)).collect();
        Ok(Outage { world, lost, absent, running })
    }
}

/// Asks for the leaf to be moved, and says whether it was.
fn leaf_moves_to(to: GroupId, world: &mut World) -> Result<bool> {
    for _ in 0..10 {
        let home = world.node_at(Level::LEAF, b"")?.expect("the leaf has a home").fact.group;
        if home == to {
            return Ok(true);
        }
        let wish = Move { level: Level::LEAF, key: Key::first(), neighbours: 0, to };
        world.tell(world.leader_of(home).expect("the leaf is served"), &AdminRequest::Move(wish));
        world.run_for(SECOND / 2)?;
    }
    Ok(false)
}

/// The next run would name the leaf among the ranges that may have lost writes, and the operator would restore over it.
#[test]
fn no_healthy_leaf_moves_to_the_successor_before_the_recovery_ends() -> Result {
    let Outage { mut world, lost, running, .. } = Outage::new()?;
    world.begin_recovery(&lost, &running);
    assert!(world.run_until(10 * SECOND, |world| world.roster().recovery().is_some())?);
    world.interrupt_recovery();
    let successor = world.roster().recovery().expect("it is open").successors[0];
    assert!(!leaf_moves_to(successor, &mut world)?);

    assert_eq!(world.accept_loss(&lost, &running)?, Ok(()));
    assert!(leaf_moves_to(successor, &mut world)?);
    Ok(())
}

/// Bug 283: each such entry did nothing, and kept its run's turn while further offers piled up behind it.
#[test]
fn a_fenced_group_does_not_try_to_let_go_of_a_leaf() -> Result {
    let Outage { mut world, lost, running, .. } = Outage::new()?;
    let home = world.node_at(Level::LEAF, b"")?.expect("the leaf has a home").fact.group;
    let is_other = |group: &GroupId| ![home, world.roster().home()].contains(group) && !lost.contains(group);
    let other = world.roster().groups.keys().copied().find(is_other).expect("most groups are live");
    let count = |moment, world: &World| world.coverage().reached.get(&moment).copied();
    world.begin_recovery(&lost, &running);
    // A run notes this once it has fenced every group.
    let any = Position { term: Term(u64::MAX), ..Position::default() };
    let read = lost.iter().map(|&group| (group, any)).collect();
    assert!(world.run_until(10 * SECOND, |world| world.roster().has_noted_salvage(&read))?);
    world.interrupt_recovery();
    let before = count(Moment::LetGoProposed, &world);
    assert!(!leaf_moves_to(other, &mut world)?);
    assert_eq!(count(Moment::LetGoProposed, &world), before);

    assert_eq!(world.accept_loss(&lost, &running)?, Ok(()));
    assert!(leaf_moves_to(other, &mut world)?);
    Ok(())
}

#[test]
fn an_old_member_is_not_up_until_it_has_heard_of_the_recovery() -> Result {
    let Outage { mut world, lost, absent: [first, _], running } = Outage::new()?;
    assert_eq!(world.accept_loss(&lost, &running)?, Ok(()));
    world.inject(Fault::Isolate(first))?;
    world.inject(Fault::Restart(first))?;
    world.run_for(2 * SECOND)?;
    let census = world.status(World::run_for)?;
    assert!(!census.is_up(first));
    assert!(problems(&census).iter().any(|problem| problem.contains("unaware that groups were given up")));

    world.inject(Fault::Reconnect)?;
    world.run_for(5 * SECOND)?;
    assert!(world.status(World::run_for)?.is_up(first));
    Ok(())
}

/// Each further look asks every machine, and an operator who is in the middle of a recovery is waiting for it.
#[test]
fn status_takes_no_further_looks_at_a_gap_that_an_open_recovery_explains() -> Result {
    let mut world = World::new(Setup { machines: 9, ..Setup::default() });
    world.await_groups()?;
    for machine in [MachineId(1), MachineId(2)] {
        world.inject(Fault::Crash(machine, Crash::Kill))?;
    }
    world.run_for(2 * SECOND)?;
    let groups = world.roster().groups.keys().copied();
    let lost: Vec<_> = groups.filter(|&group| world.leader_of(group).is_none()).collect();
    world.begin_recovery(&lost, &[MachineId(3)]);
    assert!(world.run_until(30 * SECOND, |world| world.roster().recovery().is_some())?);
    world.interrupt_recovery();
    world.run_for(3 * SECOND)?;

    let census = world.status(World::run_for)?;
    assert!(census.has_blocked_keys() && problems(&census).join(" ").contains("--accept-loss"));
    assert_eq!(census.looks(), 1);
    Ok(())
}
