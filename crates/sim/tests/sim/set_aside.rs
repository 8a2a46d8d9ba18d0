//! A machine that returns with another history serves again at once, and loses none of that history, whatever befalls it meanwhile.

use std::time::Duration;

use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminRequest, Chore};
use rightlink_protocol::roster::{Settings, is_stash};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, DiskHealth, Fault, Injury, Setup, World};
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
    RESTORED.into_iter().try_for_each(|id| world.inject(Fault::Backup(id)))?;
    if seed.is_multiple_of(3) {
        world.inject(Fault::Crash(RESTORED[0], Crash::Kill))?;
    }
    put(&mut world, last_copies())?;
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
    put(&mut world, (0..20).map(|n| format!("later-{n}")))?;
    Ok(world)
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
