//! Machines that restart need proof that no recovery has retired their groups (Rule 11).

use std::time::Duration;

use rightlink_census::diagnosis::{Advice, advice};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_sim::Violation;
use rightlink_sim::world::{Crash, Fault, Injury, Party, Setup, World};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);

/// Returns the cluster, a majority of its first group, and all the other machines.
fn cluster(machines: u32) -> Result<(World, Vec<MachineId>, Vec<MachineId>)> {
    let mut world = World::new(Setup { machines, ..Setup::default() });
    world.await_groups()?;
    let pair = world.roster().members_of(FIRST_GROUP)[..2].to_vec();
    let others = world.machines().into_iter().filter(|id| !pair.contains(id)).collect();
    Ok((world, pair, others))
}

fn kill(world: &mut World, machines: &[MachineId]) -> Result {
    machines.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, Crash::Kill)))
}

fn restart(world: &mut World, machines: &[MachineId]) -> Result {
    machines.iter().try_for_each(|&machine| world.inject(Fault::Restart(machine)))
}

fn cut(world: &mut World, these: &[MachineId], those: &[MachineId]) -> Result {
    let parties = |machines: &[MachineId]| machines.iter().copied().map(Party::Machine).collect();
    world.inject(Fault::Cut(parties(these), parties(those)))
}

fn first_group_elects(world: &mut World) -> Result<bool> {
    world.run_until(10 * SECOND, |world| world.leader_of(FIRST_GROUP).is_some())
}

fn retire_first_group() -> Result<(World, Vec<MachineId>, Vec<MachineId>)> {
    let (mut world, pair, others) = cluster(5)?;
    kill(&mut world, &pair)?;
    world.run_for(2 * SECOND)?;
    let groups = world.roster().groups.keys().copied();
    let lost: Vec<_> = groups.filter(|&group| world.leader_of(group).is_none()).collect();
    assert_eq!(world.accept_loss(&lost, &others)?, Ok(()));
    Ok((world, pair, others))
}

#[test]
fn closed_ports_do_not_let_a_retired_majority_elect_a_leader() -> Result {
    let (mut world, pair, others) = retire_first_group()?;
    kill(&mut world, &others)?;
    restart(&mut world, &pair)?;
    assert!(!first_group_elects(&mut world)?);
    restart(&mut world, &others)?;
    world.await_groups()
}

#[test]
fn silence_does_not_let_a_retired_majority_elect_a_leader() -> Result {
    let (mut world, pair, others) = retire_first_group()?;
    cut(&mut world, &pair, &others)?;
    restart(&mut world, &pair)?;
    assert!(!first_group_elects(&mut world)?);
    Ok(())
}

/// It gets the old roster from the two, and would make them three machines of five.
#[test]
fn a_machine_that_has_lost_its_disk_is_no_witness() -> Result {
    let (mut world, pair, others) = cluster(5)?;
    let wiped = *others.iter().find(|id| !world.roster().members_of(FIRST_GROUP).contains(id)).unwrap();
    kill(&mut world, &[&pair[..], &others].concat())?;
    world.inject(Fault::Injure(wiped, Injury::Wipe))?;
    restart(&mut world, &[pair[0], pair[1], wiped])?;
    assert!(!first_group_elects(&mut world)?);
    Ok(())
}

#[test]
fn a_whole_cluster_comes_back_without_a_dead_minority() -> Result {
    for machines in [3, 5, 40] {
        let (mut world, pair, others) = cluster(machines)?;
        kill(&mut world, &[&pair[..], &others].concat())?;
        restart(&mut world, &[&pair[..], &others[..machines as usize / 2 - 1]].concat())?;
        assert!(first_group_elects(&mut world)?, "with {machines} machines");
    }
    Ok(())
}

#[test]
fn one_machine_that_has_kept_running_is_proof_enough() -> Result {
    let (mut world, pair, others) = cluster(9)?;
    kill(&mut world, &[&pair[..], &others[..6]].concat())?;
    restart(&mut world, &pair)?;
    assert!(first_group_elects(&mut world)?);
    Ok(())
}

#[test]
fn a_minority_that_has_restarted_serves_on_the_word_that_status_asks_for() -> Result {
    let (mut world, pair, others) = cluster(5)?;
    kill(&mut world, &[&pair[..], &others].concat())?;
    restart(&mut world, &pair)?;
    assert!(!first_group_elects(&mut world)?);
    let advice = advice(&world.status(World::run_for)?);
    let Some(Advice::Vouch { machines }) = advice.first() else { panic!("{advice:?}") };
    machines.iter().for_each(|&machine| world.tell(machine, &AdminRequest::Vouch));
    assert!(first_group_elects(&mut world)?);
    Ok(())
}
