//! A voter whose disk has hung cannot record the new incarnation of a peer, and so gives that peer no report. The group
//! must serve all the same, or else `status` must say what makes it serve.

use std::time::Duration;

use rightlink_census::diagnosis::{Advice, advice, problems};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::AdminRequest;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, DiskHealth, Fault, Injury, Setup, World};
use rightlink_wire::{Op, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
/// Each machine takes each part, since it matters which of them leads.
const CASTS: [(MachineId, MachineId); 3] =
    [(MachineId(1), MachineId(2)), (MachineId(2), MachineId(3)), (MachineId(3), MachineId(1))];

/// Three machines. The disk of one hangs, and then another loses power and starts again, perhaps with an injury.
fn cluster(
    trusts_watermarks: bool,
    hung: MachineId,
    rebooted: MachineId,
    injury: Option<Injury>,
) -> Result<World> {
    let mut world = World::new(Setup { trusts_watermarks, ..Setup::default() });
    world.await_groups()?;
    assert!(is_written(&mut world)?);
    world.inject(Fault::Disk(hung, DiskHealth::Hung))?;
    world.run_for(SECOND)?;
    world.inject(Fault::Crash(rebooted, Crash::PowerCut))?;
    injury.into_iter().try_for_each(|injury| world.inject(Fault::Injure(rebooted, injury)))?;
    world.inject(Fault::Restart(rebooted))?;
    world.run_for(5 * SECOND)?;
    Ok(world)
}

fn is_written(world: &mut World) -> Result<bool> {
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let write = Write::Put { key: "key".into(), value: format!("{:?}", world.now()).into() };
    Ok(world.call(client, Op::Write { id: None, write }, 3 * SECOND)?.result.is_ok())
}

#[test]
fn with_trusted_watermarks_the_two_sound_disks_serve() -> Result {
    for (hung, rebooted) in CASTS {
        let mut world = cluster(true, hung, rebooted, None)?;
        assert!(is_written(&mut world)?);
        world.check_history()?;
    }
    Ok(())
}

#[test]
fn by_default_status_asks_for_a_word_that_works() -> Result {
    for (hung, rebooted) in CASTS {
        let mut world = cluster(false, hung, rebooted, None)?;
        let census = world.status(World::run_for)?;
        assert_eq!(advice(&census), [Advice::Vouch { machines: vec![rebooted] }], "{:?}", problems(&census));
        world.tell(rebooted, &AdminRequest::Vouch);
        world.run_for(3 * SECOND)?;
        assert!(is_written(&mut world)?);
        assert_eq!(advice(&world.status(World::run_for)?), []);
        world.check_history()?;
    }
    Ok(())
}

/// Only one disk is sound and has the data. But the hung one may recover, so no loss is to be accepted while it runs.
#[test]
fn beside_an_empty_disk_status_says_to_stop_the_hung_machine_and_then_gives_a_command() -> Result {
    for (hung, wiped) in CASTS {
        let mut world = cluster(false, hung, wiped, Some(Injury::Wipe))?;
        let census = world.status(World::run_for)?;
        let said = problems(&census).join("\n");
        assert!(said.contains(&format!("The disk of {hung} has synced nothing for")), "{said}");
        assert_eq!(advice(&census), []);

        world.inject(Fault::Crash(hung, Crash::Kill))?;
        world.run_for(SECOND)?;
        let Advice::AcceptLoss { groups, machines, .. } = advice(&world.status(World::run_for)?).remove(0)
        else {
            panic!("no recovery is offered");
        };
        assert_eq!(world.accept_loss(&groups, &machines)?, Ok(()));
        assert!(is_written(&mut world)?);
    }
    Ok(())
}
