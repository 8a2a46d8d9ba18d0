//! A replica copies a group in passes, from two others, and loses little of its work whatever interrupts it.

use std::time::Duration;

use fastrand::Rng;
use rightlink_protocol::admin::{Chore, ReplicaStatus};
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_protocol::{Limits, MachineId, Moment};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, DiskHealth, Fault, Injury, Party, Setup, Strike, World};
use rightlink_wire::{Op, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const REPAIR_AFTER: Duration = Duration::from_secs(30);
const KEYS: usize = 600;
const BATCH_BYTES: usize = 8 << 10;
const NODES_A_STEP: usize = 16;

/// A cluster of three, of which one machine is copying the first group.
struct Copying {
    world: World,
    rng: Rng,
    leader: MachineId,
    helper: MachineId,
    receiver: MachineId,
}

impl Copying {
    /// The receiver has missed a change of every leaf. With an injury, it has lost its older records too.
    fn begin(seed: u64, injury: Option<Injury>) -> Result<Copying> {
        let usual = Setup::default();
        let (copy_batch_bytes, nodes_a_step) = (BATCH_BYTES, NODES_A_STEP);
        let limits =
            Limits { tail_bytes: 20_000, piece_bytes: 200, copy_batch_bytes, nodes_a_step, ..usual.limits };
        let limits = Limits { tails_for_absentee: 1, ..limits };
        let settings =
            Settings { leaf_records: 4, fanout: 16, repair_after: REPAIR_AFTER, ..Settings::default() };
        let mut world = World::new(Setup { seed, limits, settings, cache_bytes: 1 << 20, ..usual });
        world.hold(Chore::Balance, 3600 * SECOND);
        world.await_groups()?;
        let leader = world.leader_of(FIRST_GROUP).expect("it serves");
        let others: Vec<_> = world.machines().into_iter().filter(|&machine| machine != leader).collect();
        let mut copying =
            Copying { world, rng: Rng::with_seed(seed), leader, helper: others[0], receiver: others[1] };
        copying.write((0..KEYS).step_by(2))?;
        copying.world.inject(Fault::Crash(copying.receiver, Crash::Kill))?;
        copying.write(0..KEYS)?;
        copying.world.run_for(SECOND)?;
        injury
            .into_iter()
            .try_for_each(|injury| copying.world.inject(Fault::Injure(copying.receiver, injury)))?;
        copying.world.inject(Fault::Restart(copying.receiver))?;
        Ok(copying)
    }

    fn put(&mut self, number: usize) -> Op {
        let value: Vec<u8> = std::iter::repeat_with(|| self.rng.u8(..)).take(200).collect();
        Op::Write { id: None, write: Write::Put { key: format!("k{number:05}").into(), value: value.into() } }
    }

    fn write(&mut self, keys: impl Iterator<Item = usize>) -> Result {
        let client = self.world.add_client(ClientKind::Smart(vec![self.leader, self.helper]));
        for key in keys {
            let put = self.put(key);
            self.world.call(client, put, 5 * SECOND)?.result.expect("two members are up");
        }
        Ok(())
    }

    fn replica(&self, machine: MachineId) -> Option<ReplicaStatus> {
        self.world
            .machine(machine)?
            .status()
            .replicas
            .into_iter()
            .find(|replica| replica.group == FIRST_GROUP)
    }

    fn fetched_bytes(&self) -> u64 {
        self.replica(self.receiver).map_or(0, |replica| replica.repair.fetched_bytes)
    }

    fn count(&self, moment: Moment) -> u64 {
        self.world.coverage().reached.get(&moment).copied().unwrap_or(0)
    }

    /// Runs in short steps until `is_done`.
    fn run_until(&mut self, mut is_done: impl FnMut(&mut Copying) -> bool) -> Result {
        for _ in 0..60_000 {
            if is_done(self) {
                return Ok(());
            }
            self.world.run_for(SECOND / 2000)?;
        }
        panic!("the copy is stuck after {} bytes: {:?}", self.fetched_bytes(), self.world.coverage().reached)
    }

    /// Lets the cluster settle, which compares the replicas leaf by leaf, and checks every answer.
    fn finish(mut self) -> Result {
        self.world.heal();
        self.world.settle()?;
        assert_eq!(self.world.read_back(false)?, KEYS);
        self.world.check_history()
    }
}

#[test]
fn an_interrupted_copy_fetches_little_again() -> Result {
    let faults: [fn(&Copying) -> Fault; 7] = [
        |copying| Fault::Pause(copying.receiver),
        |copying| Fault::Isolate(copying.receiver),
        |copying| Fault::Crash(copying.receiver, Crash::Kill),
        |copying| Fault::Crash(copying.receiver, Crash::PowerCut),
        |copying| Fault::Crash(copying.leader, Crash::Kill),
        |copying| Fault::PrepareToStop(copying.leader),
        |copying| Fault::Crash(copying.helper, Crash::Vanish),
    ];
    for (seed, fault) in (0..).zip(faults) {
        let mut copying = Copying::begin(seed, (seed % 2 == 0).then_some(Injury::Wipe))?;
        let size = copying.replica(copying.leader).expect("it is up").bytes;
        copying.run_until(|copying| copying.fetched_bytes() > size / 2)?;
        assert!(copying.count(Moment::CopiedFromFollower) > 0);

        // What the receiver has fetched falls if it loses any, and passes the group's size if it is sent any twice.
        let (fault, before) = (fault(&copying), copying.fetched_bytes());
        copying.world.inject(fault.clone())?;
        let (mut most, heal_at) = (before, copying.world.now() + 4 * SECOND);
        copying.run_until(|copying| {
            if (heal_at..heal_at + SECOND / 1000).contains(&copying.world.now()) {
                copying.world.heal();
            }
            let Some(replica) = copying.replica(copying.receiver) else { return false };
            let (fetched, is_over) =
                (replica.repair.fetched_bytes, copying.count(Moment::PartlyInstalled) > 0);
            assert!(
                is_over || fetched + size / 5 > before,
                "{fault:?}: {fetched} of {before} bytes are left"
            );
            most = most.max(fetched);
            is_over
        })?;
        assert!(most < size * 13 / 10, "{fault:?}: {most} bytes were fetched for {size} of records");
        copying.finish()?;
    }
    Ok(())
}

#[test]
fn a_crash_at_any_step_of_a_copy_under_load_harms_nothing() -> Result {
    use Moment::*;
    let moments =
        [ChunkReceived, CopiedFromFollower, PassOver, SnapshotInMemory, PartlyInstalled, SnapshotInstalled];
    for (seed, moment) in
        (0..4 * moments.len() as u64).zip(moments.into_iter().flat_map(|moment| [moment; 4]))
    {
        let mut copying = Copying::begin(seed, (seed % 2 == 0).then_some(Injury::Wipe))?;
        copying.run_until(|copying| copying.fetched_bytes() > 0)?;
        let strike = Strike::Crash(if seed % 3 == 0 { Crash::PowerCut } else { Crash::Kill });
        copying.world.inject(Fault::Ambush { moment, strike, cuts_short: seed % 4 < 2 })?;
        let client = copying.world.add_client(ClientKind::Smart(vec![copying.leader]));
        copying.run_until(|copying| {
            if copying.rng.u8(..8) == 0 {
                let key = copying.rng.usize(..KEYS);
                let put = copying.put(key);
                copying.world.submit(client, put, 5 * SECOND);
            }
            copying.world.machine(copying.receiver).is_none()
        })?;
        copying.finish()?;
    }
    Ok(())
}

#[test]
fn a_copy_is_installed_in_steps_and_a_restart_takes_up_the_rest() -> Result {
    let mut copying = Copying::begin(1, Some(Injury::Wipe))?;
    let leaves = copying.replica(copying.leader).expect("it is up").nodes[0];
    let (moment, receiver) = (Moment::PartlyInstalled, copying.receiver);
    copying.world.inject(Fault::Ambush { moment, strike: Strike::Pause, cuts_short: false })?;
    copying.run_until(|copying| copying.world.is_paused(receiver))?;
    assert!(copying.replica(receiver).expect("it is up").nodes[0] <= NODES_A_STEP as u64);

    // A checkpoint falls due during the pause, and is the last thing that the machine does.
    copying.world.run_for(6 * SECOND)?;
    copying.world.inject(Fault::Ambush { moment, strike: Strike::Pause, cuts_short: false })?;
    copying.world.inject(Fault::Resume(receiver))?;
    copying.world.run_for(SECOND)?;
    copying.world.inject(Fault::Crash(receiver, Crash::Kill))?;
    copying.world.inject(Fault::Isolate(receiver))?;
    copying.world.inject(Fault::Restart(receiver))?;
    copying.world.run_for(SECOND)?;
    assert_eq!(copying.count(Moment::CopyResumed), 1);
    assert_eq!(copying.replica(receiver).expect("it is up").nodes[0], leaves);
    copying.finish()
}

#[test]
fn what_changes_behind_either_cursor_is_fetched_by_a_later_pass() -> Result {
    let mut copying = Copying::begin(2, Some(Injury::Wipe))?;
    copying.run_until(|copying| copying.count(Moment::CopiedFromFollower) > 3)?;
    copying.world.inject(Fault::Pause(copying.receiver))?;
    copying.write([0, 1, KEYS - 2, KEYS - 1].into_iter())?;
    copying.finish()
}

#[test]
fn a_copy_gives_its_room_back_if_the_disk_stays_full() -> Result {
    let mut copying = Copying::begin(3, Some(Injury::Wipe))?;
    copying.run_until(|copying| copying.world.page_bytes(copying.receiver) > 30_000)?;
    copying.world.inject(Fault::Disk(copying.receiver, DiskHealth::NearlyFull))?;
    copying.world.run_for(15 * SECOND)?;
    assert_eq!(copying.world.page_bytes(copying.receiver), 0);
    copying.finish()
}

#[test]
fn one_source_is_enough() -> Result {
    let mut copying = Copying::begin(4, None)?;
    copying.run_until(|copying| copying.count(Moment::CopiedFromFollower) > 0)?;
    let [helper, receiver] = [copying.helper, copying.receiver].map(|machine| vec![Party::Machine(machine)]);
    copying.world.inject(Fault::Cut(helper, receiver))?;
    copying.world.run_for(SECOND)?;
    assert_eq!(copying.replica(copying.receiver).expect("it is up").records, KEYS as u64);
    copying.finish()
}

/// Bugs 165 and 280. The new leader cannot commit without the receiver, so it must learn from the copy what is committed.
#[test]
fn a_copy_ends_although_it_has_seen_more_than_the_new_leader_knows_to_be_committed() -> Result {
    let mut copying = Copying::begin(7, None)?;
    copying.run_until(|copying| copying.count(Moment::CopiedFromFollower) > 0)?;
    let (leader, helper, receiver) = (copying.leader, copying.helper, copying.receiver);
    let applied = |copying: &Copying, machine| copying.replica(machine).expect("it is up").applied;
    let client = copying.world.add_client(ClientKind::Smart(vec![leader]));
    // A second write would tell the helper that the first is committed.
    let put = copying.put(0);
    copying.world.submit(client, put, SECOND);
    copying.run_until(|copying| applied(copying, leader) > applied(copying, helper))?;
    copying.world.inject(Fault::Cut(vec![Party::Machine(leader)], vec![Party::Machine(helper)]))?;
    copying.world.run_for(SECOND / 100)?;
    assert!(applied(&copying, leader) > applied(&copying, helper));
    assert!(applied(&copying, helper) > applied(&copying, receiver));
    copying.world.inject(Fault::Crash(leader, Crash::Kill))?;
    let deadline = copying.world.now() + 10 * SECOND;
    let (fetched, ended) = (copying.fetched_bytes(), copying.count(Moment::SnapshotInMemory));
    copying.run_until(|copying| {
        let has_ended = copying.count(Moment::SnapshotInMemory) > ended;
        assert!(has_ended || copying.fetched_bytes() >= fetched, "the copy was given up");
        has_ended
    })?;
    assert!(copying.world.now() < deadline);
    copying.world.run_for(deadline - copying.world.now())?;
    assert_eq!(applied(&copying, receiver), applied(&copying, helper));
    copying.write(0..1)?;
    copying.finish()
}

#[test]
fn a_replica_is_dropped_in_steps_and_a_restart_takes_up_the_rest() -> Result {
    let mut copying = Copying::begin(6, None)?;
    let Copying { world, receiver, .. } = &mut copying;
    world.settle()?;
    // The machine is replaced while it is away, and finds out when it returns.
    world.inject(Fault::Crash(*receiver, Crash::Kill))?;
    (0..3).try_for_each(|_| world.inject(Fault::Join))?;
    let holders = |world: &World| Vec::from_iter(world.roster().groups[&FIRST_GROUP].holders());
    assert!(world.run_until(3 * REPAIR_AFTER, |world| !holders(world).contains(receiver))?);
    let pause = Fault::Ambush { moment: Moment::PartlyDropped, strike: Strike::Pause, cuts_short: false };
    world.inject(pause.clone())?;
    world.inject(Fault::Restart(*receiver))?;
    assert!(world.run_until(10 * SECOND, |world| world.is_paused(*receiver))?);

    // A checkpoint falls due during the pause, and is the last thing that the machine does.
    world.run_for(6 * SECOND)?;
    [pause, Fault::Resume(*receiver)].into_iter().try_for_each(|fault| world.inject(fault))?;
    world.run_for(SECOND)?;
    assert!(world.page_bytes(*receiver) > 0);
    let restart =
        [Fault::Crash(*receiver, Crash::Kill), Fault::Isolate(*receiver), Fault::Restart(*receiver)];
    restart.into_iter().try_for_each(|fault| world.inject(fault))?;
    world.run_for(10 * SECOND)?;
    assert_eq!(world.page_bytes(*receiver), 0);
    copying.finish()
}
