//! A write that could have been refused, or made, is not left in doubt.

use std::time::Duration;

use rightlink_protocol::MachineId;
use rightlink_protocol::client::Error;
use rightlink_protocol::roster::FIRST_GROUP;
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, DiskHealth, Ended, Fault, Injury, Setup, World};
use rightlink_wire::{Op, SessionId, Write, WriteId};

type Result<T = ()> = std::result::Result<T, Violation>;

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// Three machines, and a client that has written to them.
struct Stage {
    world: World,
    client: ClientNo,
    leader: MachineId,
    followers: Vec<MachineId>,
}

impl Stage {
    fn new(seed: u64) -> Result<Stage> {
        let mut world = World::new(Setup { seed, machines: 3, ..Setup::default() });
        world.await_groups()?;
        world.run_for(3 * SECOND)?;
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let leader = world.leader_of(FIRST_GROUP).expect("it serves");
        let followers = world.machines().into_iter().filter(|&machine| machine != leader).collect();
        let mut stage = Stage { world, client, leader, followers };
        assert!(stage.put(5 * SECOND)?.result.is_ok());
        Ok(stage)
    }

    fn put(&mut self, timeout: Duration) -> Result<Ended> {
        let write = Write::Put { key: "k".into(), value: format!("{:?}", self.world.now()).into() };
        self.world.call(self.client, Op::Write { id: None, write }, timeout)
    }

    fn expect_refusal(&mut self, timeout: Duration) -> Result {
        let ended = self.put(timeout)?;
        assert!(matches!(ended.result, Err(Error::Refused(_))) && ended.took < 3 * SECOND, "{ended:?}");
        Ok(())
    }
}

/// A simple client sends its write at once, so only the leader can keep it out of the log.
#[test]
fn an_idle_group_refuses_a_write_as_soon_after_losing_its_majority_as_a_busy_one() -> Result {
    for seed in 0..8 {
        let mut stage = Stage::new(seed)?;
        let stamp =
            stage.world.machine(stage.leader).and_then(|machine| machine.status().clock).expect("it is set");
        stage.world.run_for(6 * SECOND + 50 * seed as u32 * MS)?;
        stage.followers.iter().try_for_each(|&follower| stage.world.inject(Fault::Pause(follower)))?;
        stage.world.run_for(600 * MS)?;
        let id = Some(WriteId { session: SessionId(7), number: 1, stamp, settled_below: 1 });
        let put = Op::Write { id, write: Write::Put { key: "k".into(), value: "late".into() } };
        let client = stage.world.add_client(ClientKind::Simple(stage.leader));
        let ended = stage.world.call(client, put, 10 * SECOND)?;
        assert!(matches!(ended.result, Err(Error::Refused(_))) && ended.took < 2 * SECOND, "{ended:?}");
    }
    Ok(())
}

#[test]
fn a_client_that_was_idle_while_its_leader_and_another_froze_is_refused() -> Result {
    for seed in 0..8 {
        let mut stage = Stage::new(seed)?;
        [stage.leader, stage.followers[0]]
            .into_iter()
            .try_for_each(|id| stage.world.inject(Fault::Pause(id)))?;
        stage.world.run_for(15 * SECOND)?;
        (0..3).try_for_each(|_| stage.expect_refusal(10 * SECOND))?;
    }
    Ok(())
}

#[test]
fn a_write_with_a_short_timeout_is_refused_by_slow_machines_whose_disks_hang() -> Result {
    for seed in 0..16 {
        let mut stage = Stage::new(seed)?;
        stage
            .world
            .machines()
            .into_iter()
            .try_for_each(|id| stage.world.inject(Fault::Delay(id, 20 * MS)))?;
        stage.followers.iter().try_for_each(|&id| stage.world.inject(Fault::Disk(id, DiskHealth::Hung)))?;
        stage.put(2500 * MS)?;
        (0..2).try_for_each(|_| stage.expect_refusal(SECOND))?;
    }
    Ok(())
}

#[test]
fn the_first_put_of_a_client_that_was_idle_through_a_recovery_is_made() -> Result {
    for seed in 0..4 {
        let mut stage = Stage::new(seed)?;
        let (world, lost) = (&mut stage.world, [stage.leader, stage.followers[0]]);
        let groups: Vec<_> = world.roster().groups.keys().copied().collect();
        lost.into_iter().try_for_each(|id| world.inject(Fault::Crash(id, Crash::PowerCut)))?;
        lost.into_iter().try_for_each(|id| world.inject(Fault::Injure(id, Injury::Wipe)))?;
        lost.into_iter().try_for_each(|id| world.inject(Fault::Restart(id)))?;
        world.run_for(10 * SECOND)?;
        world.accept_loss(&groups, &world.machines())?.expect("it recovers");
        world.await_groups()?;
        let ended = stage.put(10 * SECOND)?;
        assert!(ended.result.is_ok(), "{ended:?}");
    }
    Ok(())
}
