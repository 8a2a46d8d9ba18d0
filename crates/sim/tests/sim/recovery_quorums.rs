//! Any two recoveries of one cluster meet, and a fork mixes with no other history (Rule 11).

use std::time::Duration;

use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::recovery::{Failure, ForkRequest, RecoveryRequest, Waivers};
use rightlink_protocol::roster::Roster;
use rightlink_protocol::{Machine, MachineId, Moment};
use rightlink_sim::Violation;
use rightlink_sim::world::{Crash, DiskHealth, Fault, Injury, Party, Setup, World};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);

fn machines<const N: usize>(numbers: [u32; N]) -> [MachineId; N] {
    numbers.map(MachineId)
}

fn cluster(machines: u32) -> Result<World> {
    let mut world = World::new(Setup { machines, ..Setup::default() });
    world.await_groups().map(|()| world)
}

/// Stops every machine, and starts only these again.
fn run_only(world: &mut World, chosen: &[MachineId]) -> Result {
    world.machines().into_iter().try_for_each(|machine| world.inject(Fault::Crash(machine, Crash::Kill)))?;
    chosen.iter().try_for_each(|&machine| world.inject(Fault::Restart(machine)))?;
    world.run_for(3 * SECOND)
}

/// Begins to give up every group that has no leader.
fn begin_recovery(world: &mut World, through: MachineId) {
    let groups = roster_of(world, through).groups.keys().copied();
    let lost: Vec<_> = groups.filter(|&group| world.leader_of(group).is_none()).collect();
    world.begin_recovery(&lost, &[through]);
}

fn recover(world: &mut World, through: MachineId) -> Result<std::result::Result<(), Failure>> {
    begin_recovery(world, through);
    world.run_until(60 * SECOND, |world| world.recovery_result().is_some())?;
    Ok(world.recovery_result().expect("the run ends").clone())
}

fn is_refused(result: std::result::Result<(), Failure>, words: &str) -> bool {
    matches!(result, Err(Failure::Refused(reason)) if reason.contains(words))
}

fn is_claim(roster: &Roster) -> bool {
    !roster.groups.contains_key(&roster.home())
}

fn roster_of(world: &World, machine: MachineId) -> &Roster {
    world.machine(machine).expect("it is up").roster()
}

fn standing_aside(world: &World) -> Vec<MachineId> {
    world.machines().into_iter().filter(|&id| world.machine(id).is_some_and(Machine::stands_aside)).collect()
}

#[test]
fn only_one_of_two_sides_that_share_no_disk_can_accept_a_loss() -> Result {
    let mut world = cluster(5)?;
    let (minority, majority) = (machines([1, 2]), machines([3, 4, 5]));
    let groups = world.roster().groups.clone();
    for side in [&minority[..], &majority, &minority] {
        run_only(&mut world, side)?;
        let is_lost =
            |members: &[MachineId]| 2 * members.iter().filter(|id| side.contains(id)).count() < members.len();
        let lost = groups.iter().filter(|(_, entry)| is_lost(&entry.members));
        let lost: Vec<_> = lost.map(|(&group, _)| group).collect();
        let result = world.accept_loss(&lost, side)?;
        assert!(if side == majority { result.is_ok() } else { is_refused(result, "rightlink fork") });
        assert!(side.iter().all(|&machine| roster_of(&world, machine).recovery().is_none()));
    }
    Ok(())
}

/// One machine takes the claim of a run that is then abandoned. The others never hear of it, and revoke a name.
fn claim_is_overtaken() -> Result<(World, MachineId)> {
    let mut world = cluster(9)?;
    let away = world.roster().members_of(world.roster().home())[..3].to_vec();
    away.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, Crash::Kill)))?;
    world.run_for(2 * SECOND)?;
    let mut others: Vec<_> = world.machines().into_iter().filter(|machine| !away.contains(machine)).collect();
    let claimant = others.pop().expect("six are left");
    others.iter().try_for_each(|&machine| world.inject(Fault::Disk(machine, DiskHealth::Hung)))?;
    begin_recovery(&mut world, claimant);
    assert!(world.run_until(SECOND, |world| is_claim(roster_of(world, claimant)))?);
    world.interrupt_recovery();
    world.inject(Fault::Isolate(claimant))?;
    world.cut_power_before_writes_land(&others)?;
    for machine in world.machines() {
        world.inject(Fault::Disk(machine, DiskHealth::Sound))?;
        world.inject(Fault::Restart(machine))?;
    }
    world.await_restart_check(others[0])?;
    world.run_for(4 * SECOND)?;
    world.ask(others[0], &AdminRequest::Set(Setting::Revoke("dock".into())))?.expect("the roster serves");
    world.run_for(SECOND)?;
    world.inject(Fault::Reconnect)?;
    world.run_for(3 * SECOND).map(|()| (world, claimant))
}

fn revokers(world: &World) -> usize {
    world.machines().into_iter().filter(|&id| roster_of(world, id).settings.revoked.contains("dock")).count()
}

#[test]
fn a_claim_from_an_older_epoch_is_refused_and_the_next_run_supersedes_it() -> Result {
    let (mut world, claimant) = claim_is_overtaken()?;
    assert_eq!((revokers(&world), standing_aside(&world)), (8, Vec::new()));
    let keep = RecoveryRequest::KeepRoster(roster_of(&world, claimant).clone().into());
    assert_eq!(world.ask(MachineId(1), &AdminRequest::Recover(keep))?, None);

    assert_eq!(recover(&mut world, claimant)?, Ok(()));
    world.await_groups()?;
    assert_eq!(revokers(&world), 9);
    Ok(())
}

#[test]
fn a_machine_without_the_flag_obeys_no_fork() -> Result {
    let mut world = cluster(5)?;
    let [leaver, bystander] = machines([1, 2]);
    run_only(&mut world, &[leaver, bystander])?;
    assert!(is_refused(world.fork(&[leaver], 0)?, "runs without --leave-cluster"));

    world.inject(Fault::Crash(bystander, Crash::Kill))?;
    world.begin_fork(&[leaver], 0, Waivers::default())?;
    assert!(world.run_until(SECOND, |world| is_claim(roster_of(world, leaver)))?);
    world.interrupt_recovery();
    world.inject(Fault::Restart(bystander))?;
    world.run_for(SECOND)?;
    let claim = roster_of(&world, leaver).clone();
    assert_eq!(world.ask(bystander, &ForkRequest::Enter(claim.clone().into()).into())?, None);
    assert_ne!(roster_of(&world, bystander).cluster, claim.cluster);
    Ok(())
}

/// Survivors answer the operator, but cannot hear each other, so no machine can confirm a quorum.
#[test]
fn no_successor_takes_keys_before_a_quorum_is_confirmed() -> Result {
    let mut world = cluster(9)?;
    machines([7, 8, 9])
        .into_iter()
        .try_for_each(|machine| world.inject(Fault::Crash(machine, Crash::Kill)))?;
    world.run_for(2 * SECOND)?;
    let everyone = world.machines().into_iter().map(Party::Machine).collect();
    world.inject(Fault::Cut(vec![Party::Machine(MachineId(6))], everyone))?;
    world.run_for(2 * SECOND)?;
    assert!(matches!(recover(&mut world, MachineId(1))?, Err(Failure::Unfinished(_))));
    assert!(!world.coverage().reached.contains_key(&Moment::Fenced));
    Ok(())
}

/// The fork knows only a roster from before the drain, which lists a machine that will never return.
#[test]
fn a_drained_machine_that_a_fork_lists_again_is_drained_again() -> Result {
    let mut world = cluster(5)?;
    let [old, departed] = machines([1, 5]);
    world.tell(old, &AdminRequest::Drain(departed));
    world.run_for(SECOND)?;
    world.await_drains()?;
    world
        .machines()
        .into_iter()
        .try_for_each(|machine| world.inject(Fault::Crash(machine, Crash::PowerCut)))?;
    world
        .machines()
        .into_iter()
        .try_for_each(|machine| world.inject(Fault::Injure(machine, Injury::Wipe)))?;
    world.heal();
    world.run_for(3 * SECOND)?;
    assert!(is_refused(recover(&mut world, old)?, "rightlink fork"), "no roster is as new as a watermark");
    assert_eq!(world.fork(&world.machines(), 0)?, Ok(()));
    assert!(world.run_until(10 * SECOND, |world| world.roster().has_removed_machine(departed))?);
    world.await_groups()
}

/// Otherwise `status` would advise a fork from the old id, and nodes that still have the flag would obey it.
#[test]
fn a_fork_that_has_ended_stays_so_through_a_power_cut() -> Result {
    let (mut world, survivors) = (cluster(6)?, machines([1, 2, 4]));
    run_only(&mut world, &survivors)?;
    assert_eq!(world.fork(&survivors, 0)?, Ok(()));
    world.cut_power_before_writes_land(&survivors)?;
    for machine in survivors {
        world.inject(Fault::Restart(machine))?;
        assert!(!roster_of(&world, machine).is_unfinished_fork(), "{machine}");
    }
    Ok(())
}

#[test]
fn a_fork_does_not_go_on_from_a_claim_that_was_overtaken() -> Result {
    let (mut world, _) = claim_is_overtaken()?;
    assert_eq!(world.fork(&world.machines(), 0)?, Ok(()));
    assert_eq!(revokers(&world), 9);
    Ok(())
}

/// Its watermark names the claim, which is then on no disk.
#[test]
fn an_elector_whose_pledge_no_roster_will_ever_meet_counts_again() -> Result {
    let (mut world, claimant) = claim_is_overtaken()?;
    world.inject(Fault::Crash(claimant, Crash::PowerCut))?;
    world.inject(Fault::Injure(claimant, Injury::Wipe))?;
    world.inject(Fault::Restart(claimant))?;
    world.run_for(5 * SECOND)?;
    let mut majority = world.machines();
    majority.sort_by_key(|&machine| machine != claimant);
    run_only(&mut world, &majority[..5])?;
    world.await_restart_check(claimant)
}
