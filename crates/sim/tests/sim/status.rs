//! Faults that leave every group with a leader, and that `status` must report all the same.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_census::Census;
use rightlink_census::diagnosis::{Advice, LostLeaves, advice, notes, problems};
use rightlink_protocol::admin::{AdminRequest, Chore, Move};
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_protocol::{MachineId, Moment};
use rightlink_sim::Violation;
use rightlink_sim::seed::{Mix, Operator, Workload};
use rightlink_sim::world::{ClientKind, Crash, DiskHealth, Fault, Injury, Party, Setup, World};
use rightlink_tree::{Fences, GroupId, Key, Level};
use rightlink_wire::{Op, Outcome, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
/// The first group is on the first three machines, and this one is on the other three.
const FAR_GROUP: GroupId = GroupId(7);
const NEAR: [MachineId; 3] = [MachineId(1), MachineId(2), MachineId(3)];
const FAR: [MachineId; 3] = [MachineId(4), MachineId(5), MachineId(6)];

/// Six machines, with a few leaves in the first group.
fn cluster() -> Result<World> {
    let settings = Settings { leaf_records: 4, ..Settings::default() };
    let mut world = World::new(Setup { machines: 6, settings, ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 3600 * SECOND);
    for number in 0..12 {
        assert!(is_written(&mut world, NEAR[0], format!("key {number:02}"))?);
    }
    world.settle()?;
    world.demand_all_is_well()?;
    Ok(world)
}

fn is_written(world: &mut World, via: MachineId, key: impl Into<Bytes>) -> Result<bool> {
    let (client, value) = (world.add_client(ClientKind::Simple(via)), format!("{:?}", world.now()).into());
    let write = Write::Put { key: key.into(), value };
    Ok(world.call(client, Op::Write { id: None, write }, 2 * SECOND)?.result.is_ok())
}

fn cut_near_from_far(world: &mut World) -> Result {
    world.inject(Fault::Cut(NEAR.map(Party::Machine).into(), FAR.map(Party::Machine).into()))
}

/// Has the first group let go of its first leaf and so many neighbours, and cuts it off from their receiver.
fn strand_first_leaves(world: &mut World, neighbours: u32) -> Result {
    let wish = Move { level: Level::LEAF, key: Key::first(), neighbours, to: FAR_GROUP };
    world.tell(NEAR[0], &AdminRequest::Move(wish));
    assert!(world.run_until(SECOND, |world| world.coverage().reached.contains_key(&Moment::LetGoProposed))?);
    cut_near_from_far(world)
}

/// Checks that `status` says this, though no group lacks a leader. Returns its advice.
#[track_caller]
fn assert_reported(world: &mut World, words: &str) -> Result<Vec<Advice>> {
    let census = world.status(World::run_for)?;
    let problems = problems(&census).join("\n");
    assert!(census.is_serving() && census.has_blocked_keys() && problems.contains(words), "{problems}");
    Ok(advice(&census))
}

fn assert_well_once_healed(world: &mut World) -> Result {
    world.heal();
    world.settle()?;
    world.demand_all_is_well()?;
    world.check_history()
}

#[test]
fn a_handoff_that_is_stuck_is_reported_with_its_keys() -> Result {
    let mut world = cluster()?;
    strand_first_leaves(&mut world, 0)?;
    world.run_for(SECOND)?;
    assert_reported(&mut world, "A handoff from group 1 to group 7 is not finishing, so requests for ..")?;
    assert_well_once_healed(&mut world)
}

/// Has the first group let go of its first two leaves, and damages every page of its replicas before they arrive.
fn damage_leaves_in_a_handoff(world: &mut World) -> Result {
    strand_first_leaves(world, 1)?;
    // The leaves must be on disk, and in no cache.
    world.run_for(10 * SECOND)?;
    for machine in NEAR {
        world.inject(Fault::Crash(machine, Crash::Kill))?;
        world.inject(Fault::Injure(machine, Injury::DamagePages(1.0)))?;
    }
    world.heal();
    world.run_for(3 * SECOND)
}

#[test]
fn leaves_that_become_unreadable_in_a_handoff_are_reported_and_the_command_frees_their_keys() -> Result {
    let mut world = cluster()?;
    damage_leaves_in_a_handoff(&mut world)?;
    let advice = assert_reported(&mut world, "--in-handoff 1 --yes")?;
    assert!(
        matches!(advice[..], [Advice::Delete(LostLeaves { in_handoff: Some(FIRST_GROUP), .. })]),
        "{advice:?}"
    );

    let mut rng = Rng::with_seed(0);
    let mut workload = Workload::new(Mix::draw(&mut rng), &mut world, rng.fork());
    Operator::new(&mut world, &mut workload, rng).restore_service()?;
    assert_well_once_healed(&mut world)
}

/// This is `delete --in-handoff` without `--unreadable`, which reads nothing.
#[test]
fn unreadable_leaves_in_a_handoff_can_be_emptied_whole() -> Result {
    let mut world = cluster()?;
    damage_leaves_in_a_handoff(&mut world)?;
    let advice = assert_reported(&mut world, "--in-handoff 1 --yes")?;
    let [Advice::Delete(leaves)] = &advice[..] else { panic!("{advice:?}") };
    assert!(world.delete_in_handoff(FIRST_GROUP, leaves.keys.clone())?);
    let mut rng = Rng::with_seed(0);
    let mut workload = Workload::new(Mix::draw(&mut rng), &mut world, rng.fork());
    Operator::new(&mut world, &mut workload, rng).restore_service()?;
    assert_well_once_healed(&mut world)
}

#[test]
fn a_leaf_in_a_handoff_cannot_be_given_up_while_it_can_be_read() -> Result {
    let mut world = cluster()?;
    strand_first_leaves(&mut world, 0)?;
    world.run_for(SECOND)?;
    let replicas = world.machine(NEAR[0]).expect("it is up").status().replicas;
    let keys = replicas.into_iter().find_map(|replica| replica.oldest_handoff).expect("it is open").to.fences;
    assert_eq!(world.ask(NEAR[0], &AdminRequest::EmptyLeaving { group: FIRST_GROUP, keys })?, None);
    assert_well_once_healed(&mut world)
}

#[test]
fn a_partition_that_divides_no_group_is_reported_once_it_has_cost_a_request() -> Result {
    let mut world = cluster()?;
    cut_near_from_far(&mut world)?;
    assert!(!is_written(&mut world, FAR[0], "key 00")?);
    assert_reported(&mut world, "Requests are refused by m4, which cannot reach groups that are serving")?;
    assert_well_once_healed(&mut world)
}

#[test]
fn a_leader_that_cannot_commit_is_reported() -> Result {
    let mut world = cluster()?;
    // A machine that leads a group would hand it over once its disk hung, and the election would never end.
    NEAR[1..].iter().try_for_each(|&follower| world.inject(Fault::PrepareToStop(follower)))?;
    world.run_for(SECOND)?;
    NEAR[1..].iter().try_for_each(|&follower| world.inject(Fault::Disk(follower, DiskHealth::Hung)))?;
    assert!(!is_written(&mut world, NEAR[0], "key 00")?);
    assert_reported(&mut world, &format!("Group {FIRST_GROUP} has a leader but commits nothing"))?;
    assert_well_once_healed(&mut world)
}

#[test]
fn leaves_that_no_replica_can_read_are_reported_and_the_command_frees_their_keys() -> Result {
    let mut world = cluster()?;
    // The leaves must be on disk, and in no cache.
    world.run_for(10 * SECOND)?;
    for machine in NEAR {
        world.inject(Fault::Crash(machine, Crash::Kill))?;
        world.inject(Fault::Injure(machine, Injury::DamagePages(1.0)))?;
    }
    world.heal();
    let client = world.add_client(ClientKind::Smart(world.machines()));
    assert!(world.call(client, Op::Get { key: "key 00".into() }, 3 * SECOND)?.result.is_err());
    let advice = assert_reported(&mut world, "Reads of all keys fail, since their pages are damaged")?;
    assert!(matches!(advice[..], [Advice::Delete(LostLeaves { in_handoff: None, .. })]), "{advice:?}");

    let mut rng = Rng::with_seed(0);
    let mut workload = Workload::new(Mix::draw(&mut rng), &mut world, rng.fork());
    Operator::new(&mut world, &mut workload, rng).restore_service()?;
    assert_well_once_healed(&mut world)
}

/// Cuts the link between two machines of the first group, or all of one machine's, and checks that `status` names them.
fn assert_out_of_touch(one: MachineId, others: &[MachineId], mut world: World) -> Result {
    world.inject(Fault::Cut(
        vec![Party::Machine(one)],
        others.iter().copied().map(Party::Machine).collect(),
    ))?;
    world.run_for(2 * SECOND)?;
    let census = world.status(World::run_for)?;
    let problems = problems(&census).join("\n");
    assert!(census.is_serving() && problems.contains(&format!("{one} answers here, but")), "{problems}");
    assert!(census.groups().iter().any(|group| group.id == FIRST_GROUP && group.is_under_replicated()));
    assert_well_once_healed(&mut world)
}

fn followers(world: &mut World) -> Result<Vec<MachineId>> {
    let census = world.status(World::run_for)?;
    let leader =
        census.groups().iter().find(|group| group.id == FIRST_GROUP).and_then(|group| group.leader());
    Ok(NEAR.into_iter().filter(|&member| Some(member) != leader).collect())
}

#[test]
fn a_member_that_answers_the_operator_but_none_of_its_mates_is_reported() -> Result {
    assert_out_of_touch(NEAR[2], &NEAR[..2], cluster()?)
}

/// They could not elect a successor to their leader.
#[test]
fn two_followers_that_cannot_reach_each_other_are_reported() -> Result {
    let mut world = cluster()?;
    let followers = followers(&mut world)?;
    assert_out_of_touch(followers[0], &followers[1..], world)
}

/// Bug 789: it lacks few entries, and is as large as its mates.
#[test]
fn a_replica_is_not_ready_while_it_lacks_many_overwrites() -> Result {
    let mut world = cluster()?;
    let slow = followers(&mut world)?[0];
    world.inject(Fault::Disk(slow, DiskHealth::Slow(10_000)))?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    for number in 0..100 {
        let write = Write::Put { key: "large".into(), value: format!("{number:04}").repeat(16_000).into() };
        assert!(world.call(client, Op::Write { id: None, write }, 5 * SECOND)?.result.is_ok());
    }
    let is_ready = |world: &World| {
        world
            .machine(slow)
            .expect("it is up")
            .status()
            .replicas
            .iter()
            .all(|replica| replica.unreadiness().is_none())
    };
    assert!(world.run_until(2 * SECOND, |world| !is_ready(world))?);
    let problems = problems(&world.status(World::run_for)?).join("\n");
    assert!(problems.contains("is behind the other replicas"), "{problems}");
    assert_well_once_healed(&mut world)?;
    assert!(is_ready(&world));
    Ok(())
}

#[test]
fn a_machine_says_that_its_disk_has_stopped() -> Result {
    let mut world = cluster()?;
    let hung = followers(&mut world)?[0];
    let has_stopped = |world: &World| world.machine(hung).expect("it is up").status().ext.has_stopped_disk;
    world.inject(Fault::Disk(hung, DiskHealth::Hung))?;
    assert!(is_written(&mut world, NEAR[0], "key")? && !has_stopped(&world));
    assert!(world.run_until(2 * SECOND, has_stopped)?);
    assert_well_once_healed(&mut world)?;
    assert!(!has_stopped(&world));
    Ok(())
}

/// Bug 826: only the probes of its readiness give the disk any work.
#[test]
fn an_idle_machine_that_is_probed_finds_that_its_disk_has_stopped() -> Result {
    let mut world = cluster()?;
    let hung = followers(&mut world)?[0];
    let has_stopped = |world: &World| world.machine(hung).expect("it is up").status().ext.has_stopped_disk;
    world.run_for(120 * SECOND)?;
    world.inject(Fault::Disk(hung, DiskHealth::Hung))?;
    assert!(!world.run_until(15 * SECOND, has_stopped)?, "the machine is not idle");
    world.ask(hung, &AdminRequest::Status)?.expect("it answers");
    assert!(world.run_until(2 * SECOND, has_stopped)?);
    assert_well_once_healed(&mut world)
}

#[test]
fn a_replica_is_not_ready_while_it_is_far_behind() -> Result {
    let mut world = cluster()?;
    let slow = followers(&mut world)?[0];
    let unreadiness = |world: &World| {
        let replicas = world.machine(slow).expect("it is up").status().replicas;
        replicas.iter().find(|replica| replica.group == FIRST_GROUP).expect("it is a member").unreadiness()
    };
    assert_eq!(unreadiness(&world), None);
    world.inject(Fault::Disk(slow, DiskHealth::Slow(1000)))?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    for number in 0..2000 {
        let value = format!("{number:04}").repeat(16_000).into();
        let write = Write::Put { key: format!("large {number:04}").into(), value };
        assert!(world.call(client, Op::Write { id: None, write }, 5 * SECOND)?.result.is_ok());
    }
    assert!(world.run_until(SECOND, |world| unreadiness(world) == Some("is far behind its mates"))?);
    assert_well_once_healed(&mut world)?;
    assert_eq!(unreadiness(&world), None);
    Ok(())
}

#[test]
fn a_reboot_that_would_need_a_word_is_announced() -> Result {
    let (mut world, [staying, dead]) = (World::new(Setup::default()), [1, 3].map(MachineId));
    world.await_groups()?;
    for absent in [vec![], vec![dead]] {
        absent.iter().try_for_each(|&machine| world.inject(Fault::Crash(machine, Crash::PowerCut)))?;
        world.run_for(Duration::from_secs(3))?;
        let notes = notes(&world.status(World::run_for)?);
        let is_noted = notes.iter().any(|note| note.starts_with("Avoid rebooting m1 and m2 "));
        assert_eq!(is_noted, !absent.is_empty(), "{notes:?}");
        assert_eq!(Vec::from_iter(world.machine(staying).unwrap().absent_witnesses()), absent);
    }
    Ok(())
}

/// A leaf in a handoff cannot be split, and one answer does not hold this one.
#[test]
fn a_large_leaf_in_a_handoff_can_be_reverted() -> Result {
    let settings = Settings { leaf_bytes: 1 << 20, ..Settings::default() };
    let mut world = World::new(Setup { machines: 6, settings, ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 3600 * SECOND);
    let client = world.add_client(ClientKind::Simple(NEAR[0]));
    let keys = || (0..12).map(|number| Bytes::from(format!("key {number:02}")));
    for key in keys() {
        let write = Write::Put { key, value: vec![7; 60_000].into() };
        assert!(world.call(client, Op::Write { id: None, write }, 2 * SECOND)?.result.is_ok());
    }
    world.run_for(10 * SECOND)?;
    assert!(is_written(&mut world, NEAR[0], "later")?);
    world.run_for(10 * SECOND)?;
    strand_first_leaves(&mut world, 0)?;
    world.run_for(10 * SECOND)?;
    for machine in NEAR {
        world.inject(Fault::Crash(machine, Crash::Kill))?;
        world.inject(Fault::Injure(machine, Injury::DamageNewestPage))?;
    }
    world.heal();
    world.run_for(3 * SECOND)?;
    let advice = assert_reported(&mut world, "--in-handoff 1 --yes")?;
    let [Advice::Delete(leaves)] = &advice[..] else { panic!("{advice:?}") };
    let narrowed = Fences::new(b"", Some(b"key 07"));
    assert!(world.revert_leaves(FIRST_GROUP, narrowed, &[])?.is_err());
    world.revert_leaves(FIRST_GROUP, leaves.keys.clone(), &[])?.expect("the leaf is reverted");
    assert_well_once_healed(&mut world)?;
    for key in keys() {
        let read = world.call(client, Op::Get { key }, 2 * SECOND)?.result;
        assert!(matches!(read, Ok(Outcome::Value(Some(value))) if value.len() == 60_000));
    }
    Ok(())
}

/// In every look, the last machine to be asked gives up its leads after the others have answered (bug 449).
#[test]
fn a_lead_that_moves_between_two_answers_is_not_taken_for_an_election() -> Result {
    const LAST: MachineId = MachineId(3);
    let mut world = World::new(Setup::default());
    world.await_groups()?;
    let groups = Vec::from_iter(world.roster().groups.keys().copied());
    let group =
        groups.into_iter().find(|&group| world.leader_of(group) == Some(LAST)).expect("each leads one");
    let mut answers = 0;
    let census = world.status(|world, span| {
        if span == Census::PAUSE {
            answers = 0;
            assert!(world.run_until(300 * SECOND, |world| world.leader_of(group) == Some(LAST))?);
            return world.run_for(span);
        }
        answers += 1;
        if answers == 2 {
            for fault in [Fault::Pause, Fault::Resume] {
                world.inject(fault(LAST))?;
                assert!(is_written(world, NEAR[0], "key")?);
                world.run_for(SECOND)?;
            }
            assert!(world.leader_of(group).is_some_and(|leader| leader != LAST));
        }
        world.run_for(span)
    })?;
    assert!(census.is_serving(), "{:?}", problems(&census));
    Ok(())
}
