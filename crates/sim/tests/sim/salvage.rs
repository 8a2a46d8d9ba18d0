//! A recovery gives up only what is really gone, and only what the operator was shown.
//!
//! These tests drive the procedure themselves, so that they can strike between two of its steps.

use std::ops::Range;
use std::time::Duration;

use rightlink_census::diagnosis::{Advice, advice, notes, problems, unsalvaged};
use rightlink_census::{Census, Presence};
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::recovery::{Action, Failure, Options, Procedure, Progress, RunId, Waivers};
use rightlink_protocol::roster::Settings;
use rightlink_protocol::{Limits, MachineId};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, DiskHealth, Fault, Injury, Setup, World};
use rightlink_tree::{Fences, GroupId};
use rightlink_wire::{Op, Outcome, Write};

use crate::sweep::sweep;

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const RECORDS: usize = 40;
const MEMBERS: [MachineId; 3] = [MachineId(1), MachineId(2), MachineId(3)];
const SURVIVOR: MachineId = MEMBERS[2];

/// One run of `rightlink vouch --accept-loss`.
struct Command {
    procedure: Procedure,
    /// The machines that the operator's computer cannot reach.
    hidden: Vec<MachineId>,
    told: Vec<Progress>,
}

impl Command {
    fn new(groups: Vec<GroupId>, through: &[MachineId], waivers: Waivers, world: &World) -> Command {
        Command::with_grace(Duration::ZERO, groups, through, waivers, world)
    }

    fn with_grace(
        grace: Duration,
        groups: Vec<GroupId>,
        through: &[MachineId],
        waivers: Waivers,
        world: &World,
    ) -> Command {
        let seeds = through.iter().map(|machine| world.roster().machines[machine].address.clone()).collect();
        let id = RunId(world.now().as_micros());
        let options = Options { id, seeds, waivers, grace, piece_bytes: Limits::default().piece_bytes };
        let procedure = Procedure::accept_loss(groups, options);
        Command { procedure, hidden: Vec::new(), told: Vec::new() }
    }

    /// The command that `status` gives, once the machines have had time to see how they stand.
    fn advised(world: &mut World) -> Result<Command> {
        let (groups, machines, waivers) = advised_arguments(world)?;
        Ok(Command::new(groups, &machines, waivers, world))
    }

    /// The same, without the flags by which it would give up more.
    fn plain(world: &mut World) -> Result<Command> {
        let (groups, machines, _) = advised_arguments(world)?;
        Ok(Command::new(groups, &machines, world.all_are_stopped(), world))
    }

    /// Runs until it says something that passes `is_awaited`, or else returns how it ended.
    fn run_until(
        &mut self,
        is_awaited: fn(&Progress) -> bool,
        world: &mut World,
    ) -> Result<Option<std::result::Result<(), Failure>>> {
        loop {
            match self.procedure.poll(world.now()) {
                Action::Ask(requests) => {
                    let mut replies = Vec::new();
                    for (address, request) in requests {
                        let machine = world.roster().machine_at(&address).expect("it is a member");
                        let is_reached = world.machine(machine).is_some() && !self.hidden.contains(&machine);
                        let reply = if is_reached { world.ask(machine, &request)? } else { None };
                        replies.push(reply.ok_or_else(|| "it failed".to_owned()));
                    }
                    self.procedure.handle_replies(replies);
                }
                Action::AwaitClocks(_) => self.procedure.handle_clocks(Ok(World::time_of_day(world.now()))),
                Action::Wait(span) => world.run_for(span)?,
                Action::Tell(progress) if is_awaited(&progress) => return Ok(None),
                Action::Tell(progress) => self.told.push(progress),
                Action::Finish(result) => return Ok(Some(result)),
            }
        }
    }

    fn finish(&mut self, world: &mut World) -> Result<std::result::Result<(), Failure>> {
        Ok(self.run_until(|_| false, world)?.expect("nothing is awaited"))
    }

    fn pause_when(&mut self, is_awaited: fn(&Progress) -> bool, world: &mut World) -> Result {
        assert_eq!(self.run_until(is_awaited, world)?, None);
        Ok(())
    }
}

fn advised_arguments(world: &mut World) -> Result<(Vec<GroupId>, Vec<MachineId>, Waivers)> {
    world.run_for(2 * SECOND)?;
    let arguments = advice(&world.status(World::run_for)?).into_iter().find_map(|advice| match advice {
        Advice::AcceptLoss { groups, machines, waivers } => Some((groups, machines, waivers)),
        _ => None,
    });
    Ok(arguments.expect("status gives the command"))
}

fn key(number: usize) -> String {
    format!("parcel {number:02}")
}

fn put(numbers: Range<usize>, world: &mut World) -> Result {
    let client = world.add_client(ClientKind::Smart(world.machines()));
    for number in numbers {
        let write = Write::Put { key: key(number).into(), value: "scanned".into() };
        world.call(client, Op::Write { id: None, write }, 5 * SECOND)?.result.expect("the put is served");
    }
    // A checkpoint takes the records from the log to the pages.
    world.run_for(10 * SECOND)
}

/// Counts the first keys that are found, and those that are said to be absent. The rest are refused.
fn found_and_absent(keys: usize, world: &mut World) -> Result<(usize, usize)> {
    let client = world.add_client(ClientKind::Simple(SURVIVOR));
    let (mut found, mut absent) = (0, 0);
    for number in 0..keys {
        if let Ok(Outcome::Value(value)) =
            world.call(client, Op::Get { key: key(number).into() }, 3 * SECOND)?.result
        {
            *if value.is_some() { &mut found } else { &mut absent } += 1;
        }
    }
    Ok((found, absent))
}

/// A cluster with small leaves, which are read from disk each time.
fn cluster(machines: u32) -> Result<World> {
    let settings = Settings { leaf_records: 4, ..Settings::default() };
    let mut world = World::new(Setup { machines, settings, cache_bytes: 0, ..Setup::default() });
    world.await_groups()?;
    put(0..RECORDS, &mut world)?;
    Ok(world)
}

fn restart_after(injury: Injury, machine: MachineId, world: &mut World) -> Result {
    world.inject(Fault::Crash(machine, Crash::Kill))?;
    world.inject(Fault::Injure(machine, injury))?;
    world.inject(Fault::Restart(machine))
}

/// Three machines, of which two have new disks. The third has every record.
fn sole_survivor() -> Result<World> {
    let mut world = cluster(3)?;
    MEMBERS[..2].iter().try_for_each(|&machine| restart_after(Injury::Wipe, machine, &mut world))?;
    Ok(world)
}

/// Three machines, of which the first two are dead. Only those have the four latest records.
fn stale_survivor() -> Result<World> {
    let mut world = cluster(6)?;
    world.inject(Fault::Crash(SURVIVOR, Crash::Kill))?;
    put(RECORDS..RECORDS + 4, &mut world)?;
    MEMBERS[..2].iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, Crash::Kill)))?;
    world.inject(Fault::Restart(SURVIVOR))?;
    Ok(world)
}

fn is_retired(progress: &Progress) -> bool {
    matches!(progress, Progress::Retired { .. })
}

fn is_about_to_read(progress: &Progress) -> bool {
    matches!(progress, Progress::AtRisk(_))
}

#[test]
fn a_group_that_only_the_operator_cannot_reach_is_not_given_up() -> Result {
    let mut world = cluster(9)?;
    let hidden = [7, 8, 9].map(MachineId).to_vec();
    let is_out_of_sight = |members: &[MachineId]| members.iter().all(|member| hidden.contains(member));
    let groups = world.roster().groups.iter().filter(|(_, entry)| is_out_of_sight(&entry.members));
    let groups = groups.map(|(&group, _)| group).collect();
    let mut command = Command::new(groups, &MEMBERS, Waivers::default(), &world);
    command.hidden = hidden;
    let result = command.finish(&mut world)?;
    assert!(matches!(&result, Err(Failure::Refused(reason)) if reason.contains("is serving")), "{result:?}");
    assert_eq!(found_and_absent(RECORDS, &mut world)?, (RECORDS, 0));
    Ok(())
}

#[test]
fn status_does_not_take_a_group_that_only_the_operator_cannot_reach_for_stopped() -> Result {
    let mut world = cluster(9)?;
    let last = *world.roster().groups.keys().last().expect("there are groups");
    let (leader, members) =
        (world.leader_of(last).expect("it is led"), world.roster().members_of(last).to_vec());
    for hidden in [vec![leader], members] {
        let Census { roster, mut machines, .. } = world.status(World::run_for)?;
        machines.extend(hidden.into_iter().map(|machine| (machine, Presence::Down)));
        let mut census = Census::new(roster, machines);
        for (machine, group) in census.tries() {
            census.out_of_sight.extend(world.ask(machine, &AdminRequest::try_group(group))?.map(|_| group));
        }
        let said = problems(&census).join("\n");
        assert!(said.starts_with("Serving, but led by machines that do not answer here"), "{said}");
        assert!(!said.contains("are refused") && !said.contains("--accept-loss"), "{said}");
    }
    Ok(())
}

#[test]
fn the_operator_is_warned_of_a_member_that_runs_without_its_volume_beside_a_dead_one() -> Result {
    let (mut world, unmounted) = (stale_survivor()?, MEMBERS[1]);
    restart_after(Injury::Unmount, unmounted, &mut world)?;
    let mut command = Command::advised(&mut world)?;
    let address = world.roster().machines[&unmounted].address.clone();
    let said = problems(&world.status(World::run_for)?).join("\n");
    assert!(said.contains(&format!("Running on an empty or an old disk: {address}.")), "{said}");
    command.pause_when(|progress| matches!(progress, Progress::Planned(_)), &mut world)?;
    let is_warning =
        |told: &Progress| matches!(told, Progress::Forgetful { machine, .. } if *machine == address);
    assert!(command.told.iter().any(is_warning), "{:?}", command.told);
    Ok(())
}

#[test]
fn a_survivor_that_returns_without_its_volume_stops_the_next_run() -> Result {
    let mut world = sole_survivor()?;
    Command::advised(&mut world)?.pause_when(is_retired, &mut world)?;
    world.run_for(2 * SECOND)?;
    restart_after(Injury::Unmount, SURVIVOR, &mut world)?;
    let result = Command::plain(&mut world)?.finish(&mut world)?;
    assert!(matches!(&result, Err(Failure::Refused(reason)) if reason.contains("holds less")), "{result:?}");
    let said = problems(&world.status(World::run_for)?).join("\n");
    assert!(said.contains("Bring that back first") && said.contains(" --without "), "{said}");

    restart_after(Injury::Mount, SURVIVOR, &mut world)?;
    assert_eq!(Command::plain(&mut world)?.finish(&mut world)?, Ok(()));
    assert_eq!(found_and_absent(RECORDS, &mut world)?, (RECORDS, 0));
    Ok(())
}

#[test]
fn a_survivor_whose_disk_is_gone_for_good_is_given_up_by_name() -> Result {
    let mut world = sole_survivor()?;
    Command::advised(&mut world)?.pause_when(is_retired, &mut world)?;
    world.run_for(2 * SECOND)?;
    restart_after(Injury::Wipe, SURVIVOR, &mut world)?;
    assert_eq!(Command::advised(&mut world)?.finish(&mut world)?, Ok(()));
    assert_eq!(found_and_absent(RECORDS, &mut world)?, (0, RECORDS));
    Ok(())
}

#[test]
fn a_survivor_that_changes_its_disk_during_a_run_is_not_read() -> Result {
    for moment in [is_retired, is_about_to_read] {
        let mut world = cluster(3)?;
        world.inject(Fault::Backup(SURVIVOR))?;
        put(RECORDS..RECORDS + 4, &mut world)?;
        MEMBERS[..2].iter().try_for_each(|&machine| restart_after(Injury::Wipe, machine, &mut world))?;
        let mut command = Command::advised(&mut world)?;
        command.pause_when(moment, &mut world)?;
        world.run_for(2 * SECOND)?;
        restart_after(Injury::Restore, SURVIVOR, &mut world)?;
        world.run_for(3 * SECOND)?;
        assert!(matches!(command.finish(&mut world)?, Err(Failure::Unfinished(_))));
        assert_eq!(found_and_absent(RECORDS + 4, &mut world)?.1, 0);
    }
    Ok(())
}

/// The flag covers only what an earlier run has shown, so it does nothing here.
#[test]
fn read_errors_that_pass_cost_no_records() -> Result {
    for unreadable in [false, true] {
        let mut world = sole_survivor()?;
        let (groups, machines, waivers) = advised_arguments(&mut world)?;
        let mut command = Command::new(groups, &machines, Waivers { unreadable, ..waivers }, &world);
        command.pause_when(is_about_to_read, &mut world)?;
        world.inject(Fault::Disk(SURVIVOR, DiskHealth::FailingReads))?;
        assert!(matches!(command.finish(&mut world)?, Err(Failure::Unfinished(_))));

        world.inject(Fault::Disk(SURVIVOR, DiskHealth::Sound))?;
        assert_eq!(Command::advised(&mut world)?.finish(&mut world)?, Ok(()));
        assert_eq!(found_and_absent(RECORDS, &mut world)?, (RECORDS, 0));
    }
    Ok(())
}

#[test]
fn a_run_reads_every_leaf_of_a_disk_whose_reads_often_fail() -> Result {
    let mut world = cluster(3)?;
    put(RECORDS..300, &mut world)?;
    MEMBERS[..2].iter().try_for_each(|&machine| restart_after(Injury::Wipe, machine, &mut world))?;
    let mut command = Command::advised(&mut world)?;
    command.pause_when(is_about_to_read, &mut world)?;
    world.inject(Fault::Disk(SURVIVOR, DiskHealth::FlakyReads))?;
    assert_eq!(command.finish(&mut world)?, Ok(()));
    world.inject(Fault::Disk(SURVIVOR, DiskHealth::Sound))?;
    assert_eq!(found_and_absent(300, &mut world)?, (300, 0));
    Ok(())
}

#[test]
fn an_older_copy_does_not_stand_in_for_a_leaf_that_cannot_be_read() -> Result {
    let (mut world, newest) = (stale_survivor()?, MEMBERS[1]);
    // After a reboot neither can prove its disk, so the two do not serve.
    world.inject(Fault::Crash(SURVIVOR, Crash::PowerCut))?;
    world.inject(Fault::Restart(newest))?;
    world.inject(Fault::Crash(newest, Crash::PowerCut))?;
    [newest, SURVIVOR].into_iter().try_for_each(|machine| world.inject(Fault::Restart(machine)))?;
    world.run_for(2 * SECOND)?;
    let groups = world.roster().groups.keys().copied().filter(|&group| world.leader_of(group).is_none());
    let mut command = Command::new(groups.collect(), &MEMBERS[1..], world.all_are_stopped(), &world);
    command.pause_when(is_about_to_read, &mut world)?;
    world.inject(Fault::Disk(newest, DiskHealth::FailingReads))?;
    assert!(matches!(command.finish(&mut world)?, Err(Failure::Unfinished(_))));

    world.inject(Fault::Disk(newest, DiskHealth::Sound))?;
    assert_eq!(Command::plain(&mut world)?.finish(&mut world)?, Ok(()));
    assert_eq!(found_and_absent(RECORDS + 4, &mut world)?, (RECORDS + 4, 0));
    Ok(())
}

/// Demands that only the injured leaves are refused, and that they are given up by the flag and by nothing less.
fn give_up_only_by_the_flag(injury: Injury) -> Result {
    let mut world = sole_survivor()?;
    restart_after(injury, SURVIVOR, &mut world)?;
    for _ in 0..2 {
        let result = Command::plain(&mut world)?.finish(&mut world)?;
        assert!(
            matches!(&result, Err(Failure::Unfinished(reason)) if reason.contains("could not be read")),
            "{result:?}"
        );
    }
    let (readable, absent) = found_and_absent(RECORDS, &mut world)?;
    assert!(absent == 0 && (RECORDS / 2..RECORDS).contains(&readable), "{readable} and {absent}");

    assert_eq!(Command::advised(&mut world)?.finish(&mut world)?, Ok(()));
    assert_eq!(found_and_absent(RECORDS, &mut world)?, (readable, RECORDS - readable));
    // Those leaves may hold sound writes beside their damaged pages, so the replica is kept for `remains`.
    world.run_for(10 * SECOND)?;
    let census = world.status(World::run_for)?;
    assert!(unsalvaged(&census).into_iter().any(|(machine, _)| machine == SURVIVOR));
    world.check_tree()
}

#[test]
fn damaged_leaves_are_given_up_only_by_the_flag() -> Result {
    give_up_only_by_the_flag(Injury::DamagePages(0.2))
}

#[test]
fn a_read_that_hangs_holds_up_only_its_own_leaf() -> Result {
    give_up_only_by_the_flag(Injury::HangPages(0.2))
}

#[test]
fn a_run_waits_once_for_damaged_leaves_however_many_there_are() -> Result {
    let mut world = cluster(3)?;
    put(RECORDS..1200, &mut world)?;
    MEMBERS[..2].iter().try_for_each(|&machine| restart_after(Injury::Wipe, machine, &mut world))?;
    restart_after(Injury::DamagePages(0.2), SURVIVOR, &mut world)?;
    for gives_up in [false, true] {
        let (mut command, began) = (Command::advised(&mut world)?, world.now());
        assert_eq!(command.finish(&mut world)?.is_ok(), gives_up);
        let is_named = |told: &&Progress| matches!(told, Progress::Unreadable(_) | Progress::GivenUp(_));
        let (leaves, took) = (command.told.iter().filter(is_named).count(), world.now() - began);
        assert!(leaves >= 40 && took < 20 * SECOND, "{leaves} leaves took {took:?}");
    }
    Ok(())
}

#[test]
fn new_computers_count_toward_finishing_a_recovery_that_has_been_recorded() -> Result {
    let mut world = cluster(7)?;
    for &machine in &MEMBERS[..2] {
        world.inject(Fault::Crash(machine, Crash::PowerCut))?;
        world.inject(Fault::Injure(machine, Injury::Wipe))?;
        world.inject(Fault::Injure(machine, Injury::LoseWatermark))?;
    }
    MEMBERS[..2].iter().try_for_each(|&machine| world.inject(Fault::Restart(machine)))?;
    restart_after(Injury::DamagePages(0.5), SURVIVOR, &mut world)?;
    world.run_for(5 * SECOND)?;
    assert!(matches!(Command::advised(&mut world)?.finish(&mut world)?, Err(Failure::Unfinished(_))));
    world.run_for(20 * SECOND)?;
    world.inject(Fault::Crash(MachineId(7), Crash::Kill))?;
    world.run_for(10 * SECOND)?;
    let said = problems(&world.status(World::run_for)?).join("\n");
    assert!(!said.contains("rightlink fork"), "{said}");
    assert_eq!(Command::advised(&mut world)?.finish(&mut world)?, Ok(()));
    let (found, absent) = found_and_absent(RECORDS, &mut world)?;
    assert!(found > 0 && found + absent == RECORDS, "{found} and {absent}");
    Ok(())
}

#[test]
fn no_leaf_is_given_up_while_the_survivor_serves_no_read() -> Result {
    let mut world = sole_survivor()?;
    restart_after(Injury::StallOnceHung(0), SURVIVOR, &mut world)?;
    for _ in 0..2 {
        let (groups, machines, waivers) = advised_arguments(&mut world)?;
        let mut command = Command::new(groups, &machines, Waivers { unreadable: true, ..waivers }, &world);
        assert!(matches!(command.finish(&mut world)?, Err(Failure::Unfinished(_))));
        let is_named = |told: &Progress| matches!(told, Progress::Unreadable(_) | Progress::GivenUp(_));
        assert!(!command.told.iter().any(is_named), "a sound leaf was named as unreadable");
    }
    restart_after(Injury::StallOnceHung(usize::MAX), SURVIVOR, &mut world)?;
    assert_eq!(Command::plain(&mut world)?.finish(&mut world)?, Ok(()));
    assert_eq!(found_and_absent(RECORDS, &mut world)?, (RECORDS, 0));
    Ok(())
}

#[test]
fn repeated_runs_give_up_only_what_hangs_although_that_stalls_the_disk_after_each_restart() -> Result {
    const MANY: usize = 1200;
    let injured = || {
        let mut world = cluster(3)?;
        put(RECORDS..MANY, &mut world)?;
        MEMBERS[..2].iter().try_for_each(|&machine| restart_after(Injury::Wipe, machine, &mut world))?;
        restart_after(Injury::HangPages(0.25), SURVIVOR, &mut world).map(|()| world)
    };
    // The same world, but with a disk that never stalls, shows which records are on pages that hang.
    let mut world = injured()?;
    let mut command = Command::plain(&mut world)?;
    assert!(command.finish(&mut world)?.is_err());
    let hangs = |number: &usize| {
        let has_key = |told: &Progress| matches!(told, Progress::Unreadable(keys) if keys.contains(key(*number).as_bytes()));
        command.told.iter().any(has_key)
    };
    let lost = (0..MANY).filter(hangs).count();

    let (mut world, mut runs) = (injured()?, 0);
    loop {
        runs += 1;
        assert!(runs <= 12, "the runs make no progress");
        restart_after(Injury::StallOnceHung(50), SURVIVOR, &mut world)?;
        if Command::advised(&mut world)?.finish(&mut world)?.is_ok() {
            break;
        }
    }
    assert_eq!(found_and_absent(MANY, &mut world)?, (MANY - lost, lost));
    assert!(runs > 4, "the disk stalled too seldom for {runs} runs to show anything");
    world.check_tree()
}

/// Here the device reads new pages, so those that hang are rightly named.
#[test]
fn leaves_that_were_given_up_while_no_read_ended_can_be_saved_after_a_restart() -> Result {
    let mut world = sole_survivor()?;
    restart_after(Injury::HangPages(1.0), SURVIVOR, &mut world)?;
    assert!(matches!(Command::plain(&mut world)?.finish(&mut world)?, Err(Failure::Unfinished(_))));
    assert_eq!(Command::advised(&mut world)?.finish(&mut world)?, Ok(()));
    let (_, absent) = found_and_absent(RECORDS, &mut world)?;
    assert!(absent > RECORDS / 2, "only {absent} were given up");

    world.run_for(60 * SECOND)?;
    restart_after(Injury::ReleaseHungPages, SURVIVOR, &mut world)?;
    world.run_for(10 * SECOND)?;
    assert_eq!(world.save_remains()?.len(), RECORDS);
    Ok(())
}

#[test]
fn a_member_that_returns_after_the_plan_is_read() -> Result {
    let mut world = stale_survivor()?;
    let mut command = Command::advised(&mut world)?;
    command.pause_when(is_retired, &mut world)?;
    world.inject(Fault::Restart(MEMBERS[1]))?;
    assert_eq!(command.finish(&mut world)?, Ok(()));
    assert_eq!(found_and_absent(RECORDS + 4, &mut world)?, (RECORDS + 4, 0));
    Ok(())
}

#[test]
fn the_ranges_at_risk_are_told_again_by_status_and_by_a_repeat() -> Result {
    let mut world = sole_survivor()?;
    let (groups, machines, _) = advised_arguments(&mut world)?;
    assert_eq!(
        Command::new(groups.clone(), &machines, Waivers::default(), &world).finish(&mut world)?,
        Ok(())
    );
    world.run_for(2 * SECOND)?;
    let said = notes(&world.status(World::run_for)?).join("\n");
    assert!(said.contains("When the last loss was accepted, writes may have been lost in"), "{said}");

    let mut repeat = Command::new(groups, &machines, Waivers::default(), &world);
    assert_eq!(repeat.finish(&mut world)?, Ok(()));
    assert!(matches!(&repeat.told[..], [Progress::AlreadyOver(losses)] if losses[0].list == [Fences::all()]));
    Ok(())
}

/// Recovers from a sole survivor whose sealed records have had this injury, after the `late` ones were written again.
/// Returns how many are then found, and how many absent.
fn recover_segments(injury: Injury, late: Range<usize>) -> Result<(usize, usize)> {
    let settings = Settings { leaf_records: 4, ..Settings::default() };
    let limits = Limits { unsealed_nodes: 0, cold_after: 2 * SECOND, ..Limits::default() };
    let mut world = World::new(Setup { settings, limits, cache_bytes: 0, ..Setup::default() });
    world.await_groups()?;
    put(0..RECORDS, &mut world)?;
    if !late.is_empty() {
        put(late, &mut world)?;
    }
    MEMBERS[..2].iter().try_for_each(|&machine| restart_after(Injury::Wipe, machine, &mut world))?;
    restart_after(injury, SURVIVOR, &mut world)?;
    assert!(Command::plain(&mut world)?.finish(&mut world)?.is_err());
    assert_eq!(Command::advised(&mut world)?.finish(&mut world)?, Ok(()));
    found_and_absent(RECORDS, &mut world)
}

#[test]
fn a_damaged_leaf_of_a_segment_costs_none_of_its_other_leaves() -> Result {
    assert_eq!(recover_segments(Injury::DamageSegments(10), 0..0)?, (RECORDS - 4, 4));
    Ok(())
}

#[test]
fn a_leaf_of_a_segment_whose_reads_hang_costs_none_of_its_other_leaves() -> Result {
    assert_eq!(recover_segments(Injury::HangSegments(10), 0..0)?, (RECORDS - 4, 4));
    Ok(())
}

#[test]
fn a_damaged_late_write_costs_none_of_the_segment_beneath_it() -> Result {
    assert_eq!(recover_segments(Injury::DamageNewestPage, 10..11)?, (RECORDS, 0));
    Ok(())
}

/// `status` cannot tell a survivor that is restarting from one that is gone, so its command does without that one.
#[test]
fn a_survivor_that_is_given_up_by_name_gets_its_time_to_return() -> Result {
    let mut world = cluster(6)?;
    MEMBERS[..2].iter().try_for_each(|&machine| restart_after(Injury::Wipe, machine, &mut world))?;
    Command::advised(&mut world)?.pause_when(is_retired, &mut world)?;
    world.run_for(2 * SECOND)?;
    world.inject(Fault::Crash(SURVIVOR, Crash::Kill))?;
    let (groups, through, waivers) = advised_arguments(&mut world)?;
    assert_eq!(waivers.without.len(), 1);
    let mut command = Command::with_grace(10 * SECOND, groups, &through, waivers, &world);
    command.pause_when(|progress| matches!(progress, Progress::Silent { .. }), &mut world)?;
    world.inject(Fault::Restart(SURVIVOR))?;
    assert_eq!(command.finish(&mut world)?, Ok(()));
    assert_eq!(found_and_absent(RECORDS, &mut world)?, (RECORDS, 0));
    Ok(())
}

#[test]
fn a_survivor_that_has_not_heard_the_end_of_one_fork_takes_part_in_the_next() -> Result {
    let mut world = cluster(3)?;
    let first = world.roster().cluster;
    world.begin_fork(&MEMBERS, 0, Waivers::default())?;
    assert!(world.run_until(60 * SECOND, |world| world.roster().id_to_leave() != first)?);
    world.interrupt_recovery();
    let is_unaware = |id: &MachineId| world.machine(*id).expect("it is up").roster().is_unfinished_fork();
    let unaware = MEMBERS.into_iter().find(is_unaware).expect("only the leader has heard");
    world.inject(Fault::Crash(unaware, Crash::Kill))?;
    world.run_for(10 * SECOND)?;

    let others = Vec::from_iter(MEMBERS.into_iter().filter(|&id| id != unaware));
    world.inject(Fault::Crash(others[0], Crash::Kill))?;
    world.begin_fork(&[others[1], unaware], 0, Waivers::default())?;
    world.inject(Fault::Restart(unaware))?;
    assert!(world.run_until(60 * SECOND, |world| !world.is_recovering())?);
    assert_eq!(world.recovery_result(), Some(&Ok(())));
    assert_eq!(found_and_absent(RECORDS, &mut world)?, (RECORDS, 0));
    Ok(())
}

#[test]
fn a_fork_ends_although_a_survivor_is_being_drained() {
    sweep(0..4, fork_while_a_drain_ends);
}

fn fork_while_a_drain_ends(seed: u64) -> Result {
    let (mut world, drained) = (World::new(Setup { seed, machines: 4, ..Setup::default() }), MEMBERS[1]);
    world.await_groups()?;
    put(0..RECORDS, &mut world)?;
    let leader = world.leader_of(world.roster().home()).expect("the roster has a leader");
    world.ask(leader, &AdminRequest::Drain(drained))?.expect("the roster takes it");
    let is_vacated = |world: &World| world.roster().vacated_machines().contains(&drained);
    assert!(world.run_until(60 * SECOND, is_vacated)?);
    world.begin_fork(&world.machines(), 0, Waivers::default())?;
    // The drain ends only after the recovery, when the run has yet to have every machine sync the roster.
    assert!(world.run_until(60 * SECOND, |world| world.roster().recovery().is_some())?);
    assert!(world.run_until(60 * SECOND, |world| world.roster().recovery().is_none())?);
    let has_left = |world: &World| world.machine(drained).is_none();
    assert!(world.with_recovery_suspended(|world| world.run_until(60 * SECOND, has_left))?);
    assert!(world.run_until(60 * SECOND, |world| !world.is_recovering())?);
    assert_eq!(found_and_absent(RECORDS, &mut world)?, (RECORDS, 0));
    world.check_history()?;
    assert_eq!(world.recovery_result(), Some(&Ok(())));
    Ok(())
}
