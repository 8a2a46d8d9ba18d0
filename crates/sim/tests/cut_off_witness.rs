//! A voter that is cut off from its mates gives them no report, although it answers `status`. That must then say what makes
//! the others serve, and must ask for no word that the voter's answer shows to be false.

use std::time::Duration;

use rightlink_census::diagnosis::{Advice, advice, problems};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::AdminRequest;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, Fault, Injury, Setup, World};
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
