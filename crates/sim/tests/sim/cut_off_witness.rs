//! A voter that is cut off from its mates gives them no report, although it answers `status`. That must then say what makes
//! the others serve, and must ask for no word that the voter's answer shows to be false.

use std::time::Duration;

use rightlink_census::diagnosis::{Advice, advice, problems};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, Fault, Injury, Party, Setup, World};
use rightlink_wire::{Op, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
/// Each machine takes each part, since it matters which of them leads.
const CASTS: [[MachineId; 3]; 3] = [
    [MachineId(1), MachineId(2), MachineId(3)],
    [MachineId(2), MachineId(3), MachineId(1)],
    [MachineId(3), MachineId(1), MachineId(2)],
];

fn cluster() -> Result<World> {
    let mut world = World::new(Setup { trusts_watermarks: false, ..Setup::default() });
    world.await_groups()?;
    let all = world.machines();
    assert!(is_written(&mut world, &all)?);
    Ok(world)
}

fn is_written(world: &mut World, through: &[MachineId]) -> Result<bool> {
    let client = world.add_client(ClientKind::Smart(through.into()));
    let write = Write::Put { key: "key".into(), value: format!("{:?}", world.now()).into() };
    Ok(world.call(client, Op::Write { id: None, write }, 3 * SECOND)?.result.is_ok())
}

#[test]
fn status_names_the_partition_and_asks_for_a_word_that_works() -> Result {
    for [rebooted, mate, cut_off] in CASTS {
        let mut world = cluster()?;
        world.inject(Fault::Isolate(cut_off))?;
        // If it leads, it logs an entry that the others never had. That is no sign of forgetting.
        is_written(&mut world, &[cut_off])?;
        world.inject(Fault::Crash(rebooted, Crash::PowerCut))?;
        world.inject(Fault::Restart(rebooted))?;
        world.run_for(5 * SECOND)?;

        let census = world.status(World::run_for)?;
        let said = problems(&census).join("\n");
        assert_eq!(advice(&census), [Advice::Vouch { machines: vec![rebooted] }], "{said}");
        assert!(said.contains(&format!("{cut_off} answers here, but is out of touch")), "{said}");
        assert!(!said.contains("electing"), "{said}");
        world.tell(rebooted, &AdminRequest::Vouch);
        world.run_for(3 * SECOND)?;
        assert!(is_written(&mut world, &[rebooted, mate])?);
        assert_eq!(advice(&world.status(World::run_for)?), []);
        world.check_history()?;
    }
    Ok(())
}

/// The witness and the restored machine acknowledged a write that the laggard never had.
#[test]
fn no_word_is_asked_for_an_image_that_the_witness_shows_to_be_old() -> Result {
    for [restored, laggard, witness] in CASTS {
        let mut world = cluster()?;
        world.inject(Fault::Isolate(laggard))?;
        world.run_for(2 * SECOND)?;
        world.inject(Fault::Backup(restored))?;
        assert!(is_written(&mut world, &[restored, witness])?);
        world.run_for(SECOND)?;
        world.inject(Fault::Crash(restored, Crash::PowerCut))?;
        world.inject(Fault::Injure(restored, Injury::RestoreWithWatermark))?;
        world.inject(Fault::Reconnect)?;
        world.inject(Fault::Isolate(witness))?;
        world.inject(Fault::Restart(restored))?;
        world.run_for(5 * SECOND)?;

        let census = world.status(World::run_for)?;
        let said = problems(&census).join("\n");
        assert_eq!(advice(&census), [], "{said}");
        assert!(said.contains(&format!("Do not vouch for {restored}.")), "{said}");
        world.heal();
        world.run_for(5 * SECOND)?;
        assert!(is_written(&mut world, &[restored, laggard])?);
        world.check_history()?;
    }
    Ok(())
}

/// The laggard led before, and logged much that was never committed. The witness has an entry that it has not applied.
#[test]
fn a_long_log_of_an_old_term_does_not_hide_an_image() -> Result {
    let mut world = cluster()?;
    let laggard = world.leader_of(FIRST_GROUP).expect("it has just written");
    world.inject(Fault::Isolate(laggard))?;
    log_in_vain(&mut world, laggard, 20)?;
    world.run_for(3 * SECOND)?;
    let witness = world.leader_of(FIRST_GROUP).expect("the other two have elected one");
    let restored =
        world.machines().into_iter().find(|id| ![laggard, witness].contains(id)).expect("of three");
    world.inject(Fault::Backup(restored))?;
    assert!(is_written(&mut world, &[restored, witness])?);
    world.inject(Fault::Reconnect)?;
    world.inject(Fault::Isolate(witness))?;
    world.inject(Fault::Crash(restored, Crash::PowerCut))?;
    log_in_vain(&mut world, witness, 1)?;
    world.inject(Fault::Injure(restored, Injury::RestoreWithWatermark))?;
    world.inject(Fault::Restart(restored))?;
    world.run_for(5 * SECOND)?;

    let said = problems(&world.status(World::run_for)?).join("\n");
    follow_advice(&mut world)?;
    read(&mut world, &[restored, laggard])?;
    world.check_history()?;
    assert!(said.contains(&format!("Do not vouch for {restored}.")), "{said}");
    Ok(())
}

/// One machine is stopped and rebooted while another is down, and is vouched for while the third is cut off, both ways or one
/// way. That one misses the word and the next write, and must not then serve with an image of either of the others.
#[test]
fn a_member_that_missed_the_word_does_not_serve_with_an_image() -> Result {
    let cuts: [fn([MachineId; 3]) -> Fault; 2] = [
        |[_, cut_off, _]| Fault::Isolate(cut_off),
        |[a, cut_off, b]| Fault::CutOneWay(vec![Party::Machine(cut_off)], [a, b].map(Party::Machine).into()),
    ];
    let runs = |cast @ [a, _, b]: [MachineId; 3]| cuts.map(|cut| [(cast, cut, a, b), (cast, cut, b, a)]);
    for (cast @ [rebooted, cut_off, third], cut, restored, witness) in
        CASTS.into_iter().flat_map(runs).flatten()
    {
        let mut world = cluster()?;
        world.inject(Fault::Crash(third, Crash::Kill))?;
        world.run_for(2 * SECOND)?;
        world.stop(&[rebooted])?;
        world.inject(Fault::Crash(rebooted, Crash::PowerCut))?;
        world.inject(cut(cast))?;
        world.inject(Fault::Backup(restored))?;
        world.inject(Fault::Restart(third))?;
        world.inject(Fault::Restart(rebooted))?;
        world.run_for(5 * SECOND)?;
        assert!(follow_advice(&mut world)?);
        assert!(is_written(&mut world, &[rebooted, third])?);

        world.inject(Fault::Crash(restored, Crash::PowerCut))?;
        world.inject(Fault::Injure(restored, Injury::RestoreWithWatermark))?;
        world.inject(Fault::Reconnect)?;
        world.inject(Fault::Isolate(witness))?;
        world.inject(Fault::Restart(restored))?;
        world.run_for(5 * SECOND)?;
        read(&mut world, &[cut_off, restored])?;
        world.check_history()?;
    }
    Ok(())
}

/// One rebooted disk is sound. But a majority also needs the other, which the answer of the first shows to be old.
#[test]
fn no_word_is_asked_for_that_is_useless_without_a_withheld_one() -> Result {
    let mut world = cluster()?;
    let restored = world.leader_of(FIRST_GROUP).expect("it has just written");
    let [sound, cut_off] = CASTS.into_iter().find_map(|[a, b, c]| (c == restored).then_some([a, b])).unwrap();
    world.inject(Fault::Isolate(cut_off))?;
    world.run_for(2 * SECOND)?;
    world.inject(Fault::Backup(restored))?;
    // The sound log then says that the first of these was committed.
    assert!(is_written(&mut world, &[sound, restored])? && is_written(&mut world, &[sound, restored])?);
    world.inject(Fault::Crash(restored, Crash::PowerCut))?;
    world.inject(Fault::Injure(restored, Injury::RestoreWithWatermark))?;
    world.inject(Fault::Crash(sound, Crash::PowerCut))?;
    world.inject(Fault::Restart(restored))?;
    world.inject(Fault::Restart(sound))?;
    world.run_for(5 * SECOND)?;

    let census = world.status(World::run_for)?;
    let said = problems(&census).join("\n");
    assert!(said.contains(&format!("Do not vouch for {restored}.")), "{said}");
    assert_eq!(advice(&census), [], "{said}");
    world.heal();
    world.run_for(5 * SECOND)?;
    assert!(is_written(&mut world, &[sound, cut_off, restored])?);
    world.check_history()
}

/// Has a leader that was just cut off log writes of another key, each in an entry of its own.
fn log_in_vain(world: &mut World, leader: MachineId, writes: usize) -> Result {
    for n in 0..writes {
        let client = world.add_client(ClientKind::Local(leader));
        let write = Write::Put { key: "other".into(), value: format!("{leader} {n}").into() };
        world.call(client, Op::Write { id: None, write }, Duration::from_millis(10))?;
    }
    Ok(())
}

fn read(world: &mut World, through: &[MachineId]) -> Result {
    let client = world.add_client(ClientKind::Smart(through.into()));
    world.call(client, Op::Get { key: "key".into() }, 3 * SECOND).map(drop)
}

/// Gives the word that `status` asks for, and returns whether it asked for one.
fn follow_advice(world: &mut World) -> Result<bool> {
    let advice = advice(&world.status(World::run_for)?);
    let Some(Advice::Vouch { machines }) = advice.first() else { return Ok(false) };
    machines.iter().for_each(|&machine| world.tell(machine, &AdminRequest::Vouch));
    world.run_for(3 * SECOND)?;
    Ok(true)
}
