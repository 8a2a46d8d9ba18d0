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

/// The word would be true of the disk. But the holder would go on giving out the owner's last report, which must not prove
/// an image of the third machine, and would confirm the token to an image of the owner.
#[test]
fn no_word_is_asked_for_while_a_cut_off_holder_speaks_for_the_machine() -> Result {
    follow_advice_and_restore_an_image(|[_, holder, _]| Fault::Isolate(holder))
}

/// The holder hears the owner's new process. But its challenge is lost, so it takes the stopped one for the present start.
#[test]
fn no_word_is_asked_for_while_a_holder_that_is_cut_off_one_way_speaks_for_the_machine() -> Result {
    follow_advice_and_restore_an_image(|[owner, holder, third]| {
        Fault::CutOneWay(vec![Party::Machine(holder)], vec![Party::Machine(owner), Party::Machine(third)])
    })
}

fn follow_advice_and_restore_an_image(cut_off_holder: fn([MachineId; 3]) -> Fault) -> Result {
    let runs = |cast @ [owner, _, third]: [MachineId; 3]| [(cast, third, owner), (cast, owner, third)];
    for (cast @ [owner, holder, third], restored, witness) in CASTS.into_iter().flat_map(runs) {
        let mut world = cluster()?;
        world.inject(Fault::Crash(third, Crash::Kill))?;
        world.run_for(2 * SECOND)?;
        world.stop(&[owner])?;
        world.inject(Fault::Crash(owner, Crash::PowerCut))?;
        world.inject(cut_off_holder(cast))?;
        world.inject(Fault::Backup(restored))?;
        world.inject(Fault::Restart(third))?;
        world.inject(Fault::Restart(owner))?;
        world.run_for(5 * SECOND)?;

        let said = problems(&world.status(World::run_for)?).join("\n");
        if !follow_advice(&mut world)? {
            assert!(said.contains(&format!("restart `rightlink node` on {holder}")), "{said}");
            world.inject(Fault::Crash(holder, Crash::Kill))?;
            world.inject(Fault::Restart(holder))?;
            world.run_for(5 * SECOND)?;
            assert!(follow_advice(&mut world)?);
        }
        assert!(is_written(&mut world, &[owner, third])?);

        world.inject(Fault::Crash(restored, Crash::PowerCut))?;
        world.inject(Fault::Injure(restored, Injury::RestoreWithWatermark))?;
        world.inject(Fault::Reconnect)?;
        world.inject(Fault::Isolate(witness))?;
        world.inject(Fault::Restart(restored))?;
        world.run_for(5 * SECOND)?;
        read(&mut world, &[holder, restored])?;
        world.check_history()?;
    }
    Ok(())
}

/// Only both words together would make a majority, so the one that is not withheld would change nothing.
#[test]
fn no_word_is_asked_for_that_is_useless_without_a_withheld_one() -> Result {
    for crash in [Crash::Kill, Crash::PowerCut] {
        for cast @ [owner, holder, third] in CASTS {
            let mut world = reboot_beside_partition(cast, crash, None, holder)?;
            assert_eq!(advice(&world.status(World::run_for)?), []);

            world.inject(Fault::Crash(holder, Crash::Kill))?;
            world.inject(Fault::Restart(holder))?;
            world.run_for(5 * SECOND)?;
            assert!(follow_advice(&mut world)?);
            assert!(is_written(&mut world, &[owner, third])?);
            world.check_history()?;
        }
    }
    Ok(())
}

/// `status` cannot tell a holder that has stopped from one that it does not reach, which would miss the word.
#[test]
fn the_word_for_an_owner_comes_with_the_demand_to_stop_its_silent_holder() -> Result {
    for cast @ [owner, holder, _] in CASTS {
        let mut world = reboot_beside_partition(cast, Crash::Kill, None, holder)?;
        world.inject(Fault::Crash(holder, Crash::Kill))?;
        world.run_for(5 * SECOND)?;
        let census = world.status(World::run_for)?;
        let word = advice(&census).remove(0);
        assert_eq!(word, Advice::Vouch { machines: vec![owner] });
        let said = word.describe(&census);
        let demand = format!("Before you vouch, stop `rightlink node` on {},", census.address(holder));
        assert!(said.starts_with(&demand), "{said}");
    }
    Ok(())
}

/// No word can follow for an old or an empty disk. If the owner is the one cut off, the restart would stop a group that serves.
#[test]
fn no_restart_of_the_holder_is_asked_for_unless_a_word_would_follow() -> Result {
    let mut needless = Vec::new();
    for cast @ [owner, holder, _] in CASTS {
        for (injury, cut_off) in
            [(Some(Injury::RestoreWithWatermark), holder), (Some(Injury::Wipe), holder), (None, owner)]
        {
            let mut world = reboot_beside_partition(cast, Crash::Kill, injury, cut_off)?;
            let said = problems(&world.status(World::run_for)?).join("\n");
            if said.contains("restart `rightlink node`") {
                needless.push((owner, injury));
            }
            world.heal();
            world.run_for(5 * SECOND)?;
            assert!(is_written(&mut world, &cast)?);
            world.check_history()?;
        }
    }
    assert!(needless.is_empty(), "{needless:?}");
    Ok(())
}

/// The owner's disk is sound. But a majority also needs the third machine's, which the owner's answer shows to be old.
#[test]
fn no_restart_of_the_holder_is_asked_for_if_the_other_disk_is_old() -> Result {
    let mut world = cluster()?;
    let third = world.leader_of(FIRST_GROUP).expect("it has just written");
    let [owner, holder] = CASTS.into_iter().find_map(|[a, b, c]| (c == third).then_some([a, b])).unwrap();
    world.inject(Fault::Isolate(holder))?;
    world.run_for(2 * SECOND)?;
    world.inject(Fault::Backup(third))?;
    // The owner's log then says that the first of these was committed.
    assert!(is_written(&mut world, &[owner, third])? && is_written(&mut world, &[owner, third])?);
    world.inject(Fault::Crash(third, Crash::PowerCut))?;
    world.inject(Fault::Injure(third, Injury::RestoreWithWatermark))?;
    world.inject(Fault::Reconnect)?;
    world.stop(&[owner])?;
    world.inject(Fault::Crash(owner, Crash::PowerCut))?;
    world.inject(Fault::Isolate(holder))?;
    world.inject(Fault::Restart(third))?;
    world.inject(Fault::Restart(owner))?;
    world.run_for(5 * SECOND)?;

    let said = problems(&world.status(World::run_for)?).join("\n");
    assert!(said.contains(&format!("Do not vouch for {third}.")), "{said}");
    assert!(said.contains(&format!("Do not vouch for {owner} yet.")), "{said}");
    assert!(!said.contains("restart `rightlink node`"), "{said}");
    world.heal();
    world.run_for(5 * SECOND)?;
    assert!(is_written(&mut world, &[owner, holder, third])?);
    world.check_history()
}

/// The owner stops cleanly while the third machine is down. Both return after one machine has been cut off.
fn reboot_beside_partition(
    [owner, holder, third]: [MachineId; 3],
    crash_of_third: Crash,
    injury_of_owner: Option<Injury>,
    cut_off: MachineId,
) -> Result<World> {
    let mut world = cluster()?;
    world.inject(Fault::Crash(third, crash_of_third))?;
    world.run_for(2 * SECOND)?;
    world.inject(Fault::Backup(owner))?;
    assert!(is_written(&mut world, &[owner, holder])?);
    world.stop(&[owner])?;
    world.inject(Fault::Crash(owner, Crash::PowerCut))?;
    if let Some(injury) = injury_of_owner {
        world.inject(Fault::Injure(owner, injury))?;
    }
    world.inject(Fault::Isolate(cut_off))?;
    world.inject(Fault::Restart(third))?;
    world.inject(Fault::Restart(owner))?;
    world.run_for(5 * SECOND)?;
    Ok(world)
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
