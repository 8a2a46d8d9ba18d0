//! A range that is moving belongs to both groups. So it must not set out for a group that may have stopped since it said
//! that it was ready, and a refusal must name whichever of the two has stopped.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::admin::{AdminRequest, Chore, Move};
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_protocol::{Limits, MachineId, Moment};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, DiskHealth, Fault, Party, Setup, World};
use rightlink_tree::{GroupId, Level};
use rightlink_wire::{Op, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const MOMENT: Duration = Duration::from_millis(20);
const KEY: Bytes = Bytes::from_static(b"parcel");
const GIVER: GroupId = FIRST_GROUP;
const RECEIVER: GroupId = GroupId(7);

fn cluster() -> Result<World> {
    let limits = Limits { checkpoint_interval: SECOND / 2, ..Setup::default().limits };
    let mut world = World::new(Setup { machines: 9, limits, ..Setup::default() });
    world.hold(Chore::Balance, 3600 * SECOND);
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let put = Op::Write { id: None, write: Write::Put { key: KEY, value: "scanned".into() } };
    world.call(client, put, SECOND)?.result.expect("all is well");
    Ok(world)
}

fn strike(world: &mut World, group: GroupId, fault: fn(MachineId) -> Fault) -> Result {
    let members = world.roster().members_of(group).to_vec();
    members.into_iter().try_for_each(|member| world.inject(fault(member)))
}

fn has_passed(world: &World, moment: Moment) -> bool {
    world.coverage().reached.contains_key(&moment)
}

/// Asks for the move. It asks twice, since the giver may first have to find the receiver's leader.
fn ask_to_move(world: &mut World) -> Result {
    let wish = Move { level: Level::LEAF, key: KEY[..].into(), neighbours: 0, to: RECEIVER };
    for _ in 0..2 {
        world.tell(world.leader_of(GIVER).expect("it serves"), &AdminRequest::Move(wish.clone()));
        world.run_for(MOMENT)?;
    }
    Ok(())
}

/// Has the giver suffer `fault` between its offer and the receiver's answer.
fn strike_before_the_answer(world: &mut World, fault: fn(MachineId) -> Fault) -> Result {
    strike(world, RECEIVER, |id| Fault::Disk(id, DiskHealth::Hung))?;
    ask_to_move(world)?;
    strike(world, GIVER, fault)?;
    strike(world, RECEIVER, |id| Fault::Disk(id, DiskHealth::Sound))?;
    world.run_for(MOMENT)?;
    assert!(has_passed(world, Moment::OfferAccepted));
    Ok(())
}

/// Returns what a lookup and a `locate` are told through a member of this group.
fn answers(world: &mut World, through: GroupId) -> Result<Vec<String>> {
    let client = world.add_client(ClientKind::Local(world.roster().members_of(through)[0]));
    let ops = [Op::Get { key: KEY }, Op::Locate { key: KEY }];
    ops.into_iter().map(|op| Ok(format!("{:?}", world.call(client, op, 5 * SECOND)?.result))).collect()
}

#[test]
fn a_range_stays_if_the_receivers_answer_is_old() -> Result {
    let mut world = cluster()?;
    strike_before_the_answer(&mut world, Fault::Pause)?;
    strike(&mut world, RECEIVER, Fault::Pause)?;
    world.run_for(SECOND * 3 / 10)?;
    strike(&mut world, GIVER, Fault::Resume)?;
    world.run_for(5 * SECOND)?;
    let answers = answers(&mut world, GIVER)?;
    assert!(answers.iter().all(|answer| answer.starts_with("Ok")), "{answers:?}");
    Ok(())
}

#[test]
fn a_receiver_whose_answer_is_old_is_asked_again() -> Result {
    let mut world = cluster()?;
    strike(&mut world, RECEIVER, |id| Fault::Disk(id, DiskHealth::Slow(300)))?;
    ask_to_move(&mut world)?;
    world.run_for(10 * SECOND)?;
    assert!(has_passed(&world, Moment::HandoffConfirmed));
    world.check_history()
}

#[test]
fn a_range_is_offered_only_once_it_has_been_read() -> Result {
    let mut world = cluster()?;
    world.run_for(2 * SECOND)?;
    // A restart empties the caches.
    strike(&mut world, GIVER, |id| Fault::Crash(id, Crash::Kill))?;
    strike(&mut world, GIVER, Fault::Restart)?;
    world.hold(Chore::Balance, 3600 * SECOND);
    world.await_groups()?;
    // The scrub has just read the page, which stays at hand for a second.
    world.run_for(2 * SECOND)?;
    strike(&mut world, GIVER, |id| Fault::Disk(id, DiskHealth::Hung))?;
    ask_to_move(&mut world)?;
    assert!(!has_passed(&world, Moment::OfferAccepted));
    strike(&mut world, GIVER, |id| Fault::Disk(id, DiskHealth::Sound))?;
    world.run_for(SECOND)?;
    assert!(has_passed(&world, Moment::HandoffConfirmed));
    Ok(())
}

#[test]
fn a_refusal_names_the_group_that_has_stopped() -> Result {
    for (stopped, running) in [(RECEIVER, GIVER), (GIVER, RECEIVER)] {
        let mut world = cluster()?;
        strike_before_the_answer(&mut world, |id| Fault::Disk(id, DiskHealth::Hung))?;
        let side = |group| world.roster().members_of(group).iter().copied().map(Party::Machine).collect();
        world.inject(Fault::Cut(side(GIVER), side(RECEIVER)))?;
        strike(&mut world, GIVER, |id| Fault::Disk(id, DiskHealth::Sound))?;
        world.run_for(MOMENT)?;
        assert!(has_passed(&world, Moment::LetGo) && !has_passed(&world, Moment::TakeOverProposed));
        // This machine learns from the giver that the range has left.
        let bystander = GroupId(13);
        answers(&mut world, bystander)?;
        strike(&mut world, stopped, |id| Fault::Crash(id, Crash::Kill))?;
        world.inject(Fault::Reconnect)?;
        world.run_for(5 * SECOND)?;
        for answer in [answers(&mut world, running)?, answers(&mut world, bystander)?].concat() {
            assert!(answer.contains(&format!("group {stopped} has 0 of 3 replicas")), "{stopped}: {answer}");
        }
        world.heal();
        world.settle()?;
        assert_eq!(world.read_back(false)?, 1);
    }
    Ok(())
}
