//! A machine that returns with another history serves again at once, and loses none of that history, whatever befalls it meanwhile.

use std::time::Duration;

use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminRequest, Chore, Move};
use rightlink_protocol::roster::{FIRST_GROUP, Settings, is_roster_group, is_stash};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, DiskHealth, Fault, Injury, Setup, World};
use rightlink_tree::Level;
use rightlink_wire::{Op, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const KEEPER: MachineId = MachineId(1);
const RESTORED: [MachineId; 2] = [MachineId(2), MachineId(3)];

fn put(world: &mut World, keys: impl Iterator<Item = String>) -> Result {
    let client = world.add_client(ClientKind::Smart(world.machines()));
    for key in keys {
        let write = Write::Put { key: key.into(), value: "scanned".into() };
        assert!(world.call(client, Op::Write { id: None, write }, 5 * SECOND)?.result.is_ok());
    }
    Ok(())
}

fn last_copies() -> impl Iterator<Item = String> {
    (0..40).map(|n| format!("last-{n:02}"))
}

/// Two machines go back to images and are vouched for. The third is down, with the only copy of some writes.
fn with_last_copies(seed: u64) -> Result<World> {
    let settings = Settings { leaf_records: 8, ..Settings::default() };
    let mut world = World::new(Setup { seed, settings, disk_bytes: &[1 << 30], ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 3600 * SECOND);
    world.run_for(2 * SECOND)?;
    lose_writes(&mut world, seed)?;
    Ok(world)
}

fn lose_writes(world: &mut World, seed: u64) -> Result {
    RESTORED.into_iter().try_for_each(|id| world.inject(Fault::Backup(id)))?;
    if seed.is_multiple_of(3) {
        world.inject(Fault::Crash(RESTORED[0], Crash::Kill))?;
    }
    put(world, last_copies())?;
    // With some seeds the last writes are only in the log, and are not known there to be committed.
    world.run_for((seed % 3 * 4) as u32 * SECOND)?;
    world.machines().into_iter().try_for_each(|id| world.inject(Fault::Crash(id, Crash::PowerCut)))?;
    world.exceed_fault_model();
    for id in RESTORED {
        world.inject(Fault::Injure(id, Injury::RestoreWithWatermark))?;
        world.inject(Fault::Restart(id))?;
    }
    world.run_for(SECOND)?;
    RESTORED.into_iter().for_each(|id| world.tell(id, &AdminRequest::Vouch));
    world.run_for(2 * SECOND)?;
    put(world, (0..20).map(|n| format!("later-{n}")))
}

#[test]
fn no_crash_while_a_replica_is_set_aside_loses_its_last_copies() -> Result {
    for seed in 0..60 {
        let (mut world, mut rng) = (with_last_copies(seed)?, fastrand::Rng::with_seed(seed));
        world.inject(Fault::Restart(KEEPER))?;
        let has_begun =
            |world: &World| world.machine(KEEPER).unwrap().status().unsalvaged.into_iter().any(is_stash);
        assert!(world.run_until(10 * SECOND, has_begun)?, "seed {seed}");
        if seed % 4 == 0 {
            world.inject(Fault::Disk(KEEPER, DiskHealth::StoreHung))?;
        }
        for _ in 0..rng.u32(..3) {
            world.run_for(Duration::from_micros(1 << rng.u32(8..21)))?;
            world.inject(Fault::Crash(KEEPER, [Crash::Kill, Crash::PowerCut][rng.usize(..2)]))?;
            world.inject(Fault::Restart(KEEPER))?;
        }
        world.heal();
        world.run_for(10 * SECOND)?;

        let census = world.status(World::run_for)?;
        assert!(census.groups().iter().all(|group| group.sound_members() == 3), "seed {seed}");
        assert!(census.status(KEEPER).unwrap().unsalvaged.iter().copied().all(is_stash), "seed {seed}");
        world.inject(Fault::Crash(RESTORED[0], Crash::Kill))?;
        put(&mut world, std::iter::once("without the others".into()))?;
        let saved = world.save_remains()?;
        assert!(
            last_copies().all(|key| saved.iter().any(|(saved, _)| *saved == key)),
            "seed {seed}: {saved:?}"
        );
    }
    Ok(())
}

/// Bug 814. The keeper has room for a second copy of three groups, and not of all six. The world fails a run in which a disk overflows.
#[test]
fn no_more_replicas_are_set_aside_than_the_disk_can_hold_copies_of() -> Result {
    set_aside_on_a_small_disk(Setup::default().seed)
}

/// About one seed in six fails.
#[test]
#[should_panic(expected = "these seeds failed")]
fn known_870_no_cold_data_follows_the_copies_onto_that_disk() {
    crate::sweep::sweep_for_known_bug(1..49, "was given more than", set_aside_on_a_small_disk);
}

fn set_aside_on_a_small_disk(seed: u64) -> Result {
    let settings = Settings { leaf_records: 8, leaf_bytes: 8 << 20, ..Settings::default() };
    let mut world =
        World::new(Setup { seed, settings, disk_bytes: &[4500 << 10, 1 << 30, 1 << 30], ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 3600 * SECOND);
    put(&mut world, last_copies())?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let groups =
        Vec::from_iter(world.roster().groups.keys().copied().filter(|&group| !is_roster_group(group)));
    for (key, to) in last_copies().step_by(7).zip(groups) {
        let wish = Move { level: Level::LEAF, key: key.as_bytes().into(), neighbours: 0, to };
        // The giver may first have to find the receiver's leader.
        for _ in 0..2 {
            world.tell(world.leader_of(FIRST_GROUP).expect("it serves"), &AdminRequest::Move(wish.clone()));
            world.run_for(SECOND)?;
        }
        for n in 0..8 {
            let write = Write::Put { key: format!("{key}/{n}").into(), value: vec![7; 60 << 10].into() };
            assert!(world.call(client, Op::Write { id: None, write }, 5 * SECOND)?.result.is_ok());
        }
        // A checkpoint frees the pages that the splits have left.
        world.run_for(25 * SECOND)?;
    }
    lose_writes(&mut world, 1)?;
    put(&mut world, last_copies().map(|key| key + "/later"))?;
    world.inject(Fault::Restart(KEEPER))?;
    world.run_for(60 * SECOND)?;
    let unsalvaged = world.machine(KEEPER).unwrap().status().unsalvaged;
    let stashes = unsalvaged.iter().filter(|&&group| is_stash(group)).count();
    assert!(0 < stashes && stashes < unsalvaged.len(), "{unsalvaged:?}");
    Ok(())
}
