//! Cold leaves are sealed into segments, which cost next to no memory and still take every operation.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::admin::Chore;
use rightlink_protocol::client::{Cause, Error};
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_protocol::{Limits, MachineId, Moment};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, DiskHealth, Fault, Injury, Setup, World};
use rightlink_tree::Fences;
use rightlink_wire::{Changes, Op, Outcome, Scan, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const RECORDS: usize = 2000;
const SEGMENT_LEAVES: usize = 64;
const VALUE_BYTES: usize = 200;
/// The age of the first record. Each next one is a second younger.
const HOUR: Duration = Duration::from_secs(3600);
const OLDEST: Duration = Duration::from_secs(10_000);

/// Three machines with no cache, whose one depot has had records at every other second.
struct Stage {
    world: World,
    client: ClientNo,
}

impl Stage {
    fn filled() -> Result<Stage> {
        Stage::filled_within(Duration::ZERO, Limits::default().metadata_bytes)
    }

    /// Its moves are held, and so no leaf is sealed.
    fn unsealed() -> Result<Stage> {
        Stage::filled_within(HOUR, Limits::default().metadata_bytes)
    }

    fn filled_within(hold_moves_for: Duration, metadata_bytes: usize) -> Result<Stage> {
        let settings = Settings { leaf_records: 4, ..Settings::default() };
        let limits = Limits {
            metadata_bytes,
            unsealed_nodes: 0,
            segment_leaves: SEGMENT_LEAVES,
            cold_after: 2 * SECOND,
            tail_bytes: 0,
            checkpoint_interval: SECOND,
            shortest_scrub_rest: 3600 * SECOND,
            ..Limits::default()
        };
        let mut world = World::new(Setup { settings, limits, cache_bytes: 0, ..Setup::default() });
        world.await_groups()?;
        world.hold(Chore::Balance, 3600 * SECOND);
        world.hold(Chore::Moves, hold_moves_for);
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let mut stage = Stage { world, client };
        stage.put((0..2 * RECORDS).step_by(2))?;
        stage.world.run_for(10 * SECOND)?;
        Ok(stage)
    }

    fn put(&mut self, numbers: impl Iterator<Item = usize>) -> Result {
        self.write(numbers.map(|number| Write::Put { key: key(number), value: value(number) }))
    }

    fn delete(&mut self, numbers: impl Iterator<Item = usize>) -> Result {
        self.write(numbers.map(|number| Write::Delete { key: key(number) }))
    }

    fn write(&mut self, writes: impl Iterator<Item = Write>) -> Result {
        for burst in writes.collect::<Vec<_>>().chunks(50) {
            let ops = burst.iter().map(|write| Op::Write { id: None, write: write.clone() });
            for ticket in ops.map(|op| self.world.submit(self.client, op, 5 * SECOND)).collect::<Vec<_>>() {
                self.world.wait(ticket)?.result.expect("the write is served");
            }
        }
        Ok(())
    }

    fn holds(&mut self, number: usize) -> Result<bool> {
        match self.world.call(self.client, Op::Get { key: key(number) }, 5 * SECOND)?.result {
            Ok(Outcome::Value(found)) => {
                Ok(found.inspect(|found| assert_eq!(*found, value(number))).is_some())
            }
            other => panic!("{other:?}"),
        }
    }

    fn count(&self, moment: Moment) -> u64 {
        self.world.coverage().reached.get(&moment).copied().unwrap_or(0)
    }

    /// Returns the most memory that any machine needs for its nodes.
    fn metadata_bytes(&self) -> u64 {
        let machines = self.world.machines().into_iter().filter_map(|id| self.world.machine(id));
        machines.map(|machine| machine.status().metadata.bytes).max().expect("machines are up")
    }

    fn pages_read(&self) -> u64 {
        let machines = self.world.machines().into_iter().filter_map(|id| self.world.machine(id));
        machines.map(|machine| machine.status().counters.pages_read).sum()
    }

    fn follower(&self) -> MachineId {
        let leader = self.world.leader_of(FIRST_GROUP);
        self.world.machines().into_iter().find(|&id| Some(id) != leader).expect("there are three")
    }

    /// Lets the cluster settle, which compares the replicas, and checks every answer.
    fn finish(mut self, records: usize) -> Result {
        self.world.heal();
        self.world.settle()?;
        assert_eq!((self.world.read_back(false)?, self.world.read_back(true)?), (records, records));
        self.world.check_history()
    }
}

fn key(number: usize) -> Bytes {
    let time = World::time_of_day(Default::default()).earlier_by(OLDEST - number as u32 * SECOND);
    [&7u32.to_be_bytes()[..], &time.0.to_be_bytes(), b"parcel"].concat().into()
}

fn value(number: usize) -> Bytes {
    format!("{number:VALUE_BYTES$}").into()
}

#[test]
fn sealed_leaves_need_little_memory_even_after_a_restart() -> Result {
    let mut stage = Stage::unsealed()?;
    let unsealed_bytes = stage.metadata_bytes();
    assert_eq!(stage.count(Moment::SegmentSealed), 0);
    stage.world.hold(Chore::Moves, Duration::ZERO);
    stage.world.run_for(10 * SECOND)?;
    assert!(stage.metadata_bytes() < unsealed_bytes / 20, "{} of {unsealed_bytes}", stage.metadata_bytes());
    for id in stage.world.machines() {
        stage.world.inject(Fault::Crash(id, Crash::Kill))?;
    }
    stage.world.heal();
    stage.world.run_for(SECOND)?;
    assert!(stage.metadata_bytes() < unsealed_bytes / 20);
    stage.finish(RECORDS)
}

#[test]
fn a_working_machine_seals_old_leaves_slowly_and_the_rest_once_it_has_time() -> Result {
    let mut stage = Stage::unsealed()?;
    let unsealed_bytes = stage.metadata_bytes();
    stage.world.machines().into_iter().for_each(|id| stage.world.tell_busy(id, 0.7));
    stage.world.hold(Chore::Moves, Duration::ZERO);
    stage.world.run_for(5 * SECOND)?;
    assert!(stage.count(Moment::SegmentSealed) > 0 && stage.metadata_bytes() > unsealed_bytes / 2);
    stage.world.machines().into_iter().for_each(|id| stage.world.tell_busy(id, 0.1));
    stage.world.run_for(5 * SECOND)?;
    assert!(stage.metadata_bytes() < unsealed_bytes / 20);
    stage.finish(RECORDS)
}

#[test]
fn a_group_that_is_short_of_memory_seals_during_a_check_only_once_puts_come() -> Result {
    let unsealed_bytes = Stage::unsealed()?.metadata_bytes();
    let mut stage = Stage::filled_within(HOUR, 2 * unsealed_bytes as usize)?;
    // A leader counts the puts since its first hold, so the check needs a new one.
    let leader = stage.world.leader_of(FIRST_GROUP).expect("it serves");
    stage.world.inject(Fault::Pause(leader))?;
    stage.world.run_for(3 * SECOND)?;
    stage.world.inject(Fault::Resume(leader))?;
    stage.world.hold(Chore::Sealing, 3600 * SECOND);
    stage.world.hold(Chore::Moves, Duration::ZERO);
    stage.world.run_for(10 * SECOND)?;
    assert!(stage.metadata_bytes() > unsealed_bytes / 2);
    let sealed = stage.count(Moment::SegmentSealed);
    stage.put([1].into_iter())?;
    stage.world.run_for(SECOND)?;
    assert!(stage.count(Moment::SegmentSealed) > sealed);
    Ok(())
}

#[test]
fn a_late_write_to_each_leaf_adds_no_node_and_no_page_to_the_lookup_of_another_key() -> Result {
    let mut stage = Stage::filled()?;
    let before = stage.metadata_bytes();
    for late in (1..2 * RECORDS).step_by(16) {
        stage.put([late].into_iter())?;
        stage.world.run_for(SECOND / 5)?;
    }
    stage.world.run_for(60 * SECOND)?;
    assert!(stage.metadata_bytes() < 2 * before, "{} after {before}", stage.metadata_bytes());
    stage
        .world
        .machines()
        .into_iter()
        .try_for_each(|id| stage.world.inject(Fault::Crash(id, Crash::Kill)))?;
    stage.world.heal();
    stage.world.run_for(10 * SECOND)?;
    let mut extra_pages = 0;
    for number in (0..2 * RECORDS).step_by(97) {
        let read = stage.pages_read();
        assert_eq!(stage.holds(number)?, number % 2 == 0 || number % 16 == 1);
        assert!(stage.pages_read() <= read + 2);
        extra_pages += u64::from(stage.pages_read() > read + 1 && number % 16 != 1);
    }
    assert!(extra_pages <= 2, "{extra_pages} of 42 lookups read late records in vain");
    stage.finish(RECORDS + RECORDS / 8)
}

#[test]
fn a_segment_that_is_written_to_again_and_again_is_split_and_later_sealed_again() -> Result {
    let mut stage = Stage::filled()?;
    let before = stage.metadata_bytes();
    for first in [1001, 1003, 1005, 1007] {
        stage.put((first..1800).step_by(8))?;
        stage.world.run_for(SECOND / 4)?;
    }
    assert!(stage.count(Moment::SegmentUnsealed) > 0 && stage.metadata_bytes() > 2 * before);
    stage.world.run_for(10 * SECOND)?;
    assert!(stage.metadata_bytes() < 2 * before);
    stage.finish(RECORDS + 400)
}

#[test]
fn a_replica_that_missed_late_writes_copies_only_those() -> Result {
    let mut stage = Stage::filled()?;
    let (away, late) = (stage.follower(), (1..2 * RECORDS).step_by(200));
    stage.world.inject(Fault::Crash(away, Crash::Kill))?;
    stage.put(late.clone())?;
    stage.world.run_for(5 * SECOND)?;
    stage.world.inject(Fault::Restart(away))?;
    stage.world.run_for(5 * SECOND)?;
    // Whole segments would have taken several pieces.
    assert!(stage.count(Moment::SegmentAmended) > 0 && stage.count(Moment::ChunkReceived) == 0);
    stage.finish(RECORDS + late.count())
}

#[test]
fn an_empty_disk_is_given_segments_as_they_are_stored_with_their_late_writes() -> Result {
    let mut stage = Stage::filled()?;
    stage.put((1..2 * RECORDS).step_by(200))?;
    let wiped = stage.follower();
    stage.world.inject(Fault::Crash(wiped, Crash::Kill))?;
    stage.world.inject(Fault::Injure(wiped, Injury::Wipe))?;
    stage.world.inject(Fault::Restart(wiped))?;
    stage.world.run_for(10 * SECOND)?;
    assert!(stage.count(Moment::SegmentCopiedUnparsed) > 0);
    stage.finish(RECORDS + RECORDS / 100)
}

#[test]
fn segments_serve_and_take_writes_while_their_new_pages_wait_for_the_store() -> Result {
    let mut stage = Stage::unsealed()?;
    stage.world.hold(Chore::Moves, Duration::ZERO);
    while stage.count(Moment::SegmentSealed) == 0 {
        stage.world.run_for(SECOND / 10_000)?;
    }
    for id in stage.world.machines() {
        stage.world.inject(Fault::Disk(id, DiskHealth::StoreHung))?;
    }
    stage.world.run_for(SECOND / 2)?;
    stage.put((1..2 * RECORDS).step_by(40))?;
    for number in (0..2 * RECORDS).step_by(97) {
        assert_eq!(stage.holds(number)?, number % 2 == 0 || number % 40 == 1);
    }
    stage.finish(RECORDS + RECORDS / 20)
}

#[test]
fn damaged_segments_are_repaired_from_a_peer() -> Result {
    let mut stage = Stage::filled()?;
    stage.put((1..2 * RECORDS).step_by(200))?;
    for id in stage.world.machines() {
        stage.world.run_for(3 * SECOND)?;
        stage.world.inject(Fault::Injure(id, Injury::DamagePages(1.0)))?;
        // The scrub begins at once after a start.
        stage.world.inject(Fault::Crash(id, Crash::Kill))?;
        stage.world.inject(Fault::Restart(id))?;
        stage.world.run_for(10 * SECOND)?;
    }
    assert!(stage.count(Moment::PageMended) > 0);
    stage.finish(RECORDS + RECORDS / 100)
}

#[test]
fn a_segment_that_is_damaged_on_every_replica_loses_only_the_leaves_that_none_can_read() -> Result {
    for (positions, lost_leaves_each) in [([0, 10, 20], 0), ([10, 10, 10], 1)] {
        let mut stage = Stage::filled()?;
        let segments = stage.world.machine(stage.follower()).expect("it is up").inspect();
        let segments =
            segments.iter().flat_map(|(.., nodes)| nodes).filter(|node| node.ext.further_leaves > 0).count();
        for (id, position) in stage.world.machines().into_iter().zip(positions) {
            stage.world.inject(Fault::Injure(id, Injury::DamageSegments(position)))?;
            stage.world.inject(Fault::Crash(id, Crash::Kill))?;
        }
        stage.world.heal();
        stage.world.run_for(5 * SECOND)?;
        assert!(stage.holds(2 * 30)?, "a sound leaf of a damaged segment is served");
        assert_eq!(stage.world.revert_leaves(FIRST_GROUP, Fences::all(), &[])?, Ok(()));
        let kept = (0..RECORDS).filter(|number| stage.holds(2 * number).unwrap()).count();
        assert_eq!(kept, RECORDS - 4 * lost_leaves_each * segments);
    }
    Ok(())
}

/// A partial backup reads in this way.
#[test]
fn the_feed_gives_every_sound_leaf_of_a_damaged_segment_and_says_where_the_others_end() -> Result {
    let Stage { mut world, client } = Stage::filled()?;
    for id in world.machines() {
        world.inject(Fault::Injure(id, Injury::DamageSegments(10)))?;
        world.inject(Fault::Crash(id, Crash::Kill))?;
    }
    world.heal();
    world.run_for(5 * SECOND)?;
    let (mut next, mut records, mut gaps) = (Some(key(0)), 0, 0);
    while let Some(from) = next {
        let request = Changes::since(Scan::of(&Fences::new(&from, None)), Default::default());
        next = match world.call(client, Op::Changes(request.into()), 3 * SECOND)?.result {
            Ok(Outcome::Changes(page)) => {
                records += page.records.len();
                page.end
            }
            Err(Error::Refused(Cause::Failed(failure))) => {
                gaps += 1;
                failure.range.expect(&failure.message).high.key().cloned().map(Into::into)
            }
            other => panic!("{other:?}"),
        };
    }
    assert!(gaps > 0);
    assert_eq!(records, RECORDS - 4 * gaps);
    Ok(())
}

#[test]
fn expiry_and_a_range_delete_end_within_segments_and_free_their_pages() -> Result {
    let mut stage = Stage::filled()?;
    let (machine, keys) = (stage.follower(), 3000..3500);
    let before = stage.world.page_bytes(machine);
    let clear = Write::Clear { from: key(keys.start), to: Some(key(keys.end)) };
    stage
        .world
        .call(stage.client, Op::Write { id: None, write: clear }, 5 * SECOND)?
        .result
        .expect("it is served");
    let leader = stage.world.leader_of(stage.world.roster().home()).expect("the roster has a leader");
    let request = stage.world.retention(OLDEST - 2000 * SECOND, "7");
    stage.world.ask(leader, &request)?.expect("the roster takes it");
    stage.world.run_for(20 * SECOND)?;
    let kept = [0, 1000, 2000, 2100, 2998, 3000, 3498, 3500].map(|number| stage.holds(number).unwrap());
    assert_eq!(kept, [false, false, false, true, true, false, false, true]);
    assert!(stage.world.page_bytes(machine) < before * 2 / 5);
    Ok(())
}

/// Bug 402: a peer gave all of a segment or nothing. With one member down, each of the others needs its own sound leaves too.
#[test]
fn a_segment_is_repaired_from_replicas_that_have_each_lost_another_leaf_of_it() -> Result {
    for running in [3, 2] {
        let mut stage = Stage::filled()?;
        stage.put((1..2 * RECORDS).step_by(200))?;
        stage.delete((0..2 * RECORDS).step_by(200))?;
        stage.world.run_for(3 * SECOND)?;
        let machines = stage.world.machines();
        for (&id, position) in machines.iter().zip([0, 10, 20]) {
            stage.world.inject(Fault::Injure(id, Injury::DamageSegments(position)))?;
            stage.world.inject(Fault::Crash(id, Crash::Kill))?;
        }
        machines[..running].iter().try_for_each(|&id| stage.world.inject(Fault::Restart(id)))?;
        stage.world.run_for(20 * SECOND)?;
        for &id in &machines[..running] {
            let status = stage.world.machine(id).expect("it is up").status();
            let left: Vec<_> = status.replicas.iter().map(|replica| replica.damaged_pages).collect();
            assert!(left.iter().all(|&pages| pages == 0), "{left:?} are damaged, among {running}");
            assert!(status.counters.pages_repaired as usize >= RECORDS / 4 / SEGMENT_LEAVES);
        }
        stage.put((3..2 * RECORDS).step_by(200))?;
        stage.finish(RECORDS + RECORDS / 100)?;
    }
    Ok(())
}

#[test]
fn a_segment_is_repaired_from_replicas_on_each_of_which_another_leaf_of_it_hangs() -> Result {
    let mut stage = Stage::filled()?;
    let machines = stage.world.machines();
    for (&id, position) in machines.iter().zip([0, 10, 20]) {
        stage.world.inject(Fault::Injure(id, Injury::HangSegments(position)))?;
        stage.world.inject(Fault::Crash(id, Crash::Kill))?;
    }
    machines.iter().try_for_each(|&id| stage.world.inject(Fault::Restart(id)))?;
    stage.world.run_for(120 * SECOND)?;
    for &id in &machines {
        let status = stage.world.machine(id).expect("it is up").status();
        assert!(
            status.counters.pages_repaired as usize >= RECORDS / 4 / SEGMENT_LEAVES,
            "{:?}",
            status.counters
        );
        assert!(status.replicas.iter().all(|replica| replica.damaged_pages == 0));
    }
    assert!((0..RECORDS).all(|number| stage.holds(2 * number).unwrap()));
    Ok(())
}

/// Bug 401: tombstones were weighed by their own size.
#[test]
fn records_that_are_deleted_one_by_one_give_their_room_back() -> Result {
    for is_sealed in [true, false] {
        let mut stage = if is_sealed { Stage::filled()? } else { Stage::unsealed()? };
        let (machine, large) = (stage.follower(), 2 * RECORDS..2 * RECORDS + 1000);
        let others = stage.world.page_bytes(machine);
        stage.write(
            large.clone().map(|number| Write::Put { key: key(number), value: vec![7; 4000].into() }),
        )?;
        stage.world.run_for(10 * SECOND)?;
        stage.world.hold(Chore::Sealing, 3600 * SECOND);
        stage.delete(large.filter(|number| number % 4 != 0))?;
        stage.world.run_for(20 * SECOND)?;
        let bytes = stage.world.page_bytes(machine) - others;
        assert!(bytes < 1_500_000, "a megabyte of records takes {bytes} bytes, sealed: {is_sealed}");
        stage.world.hold(Chore::Sealing, Duration::ZERO);
        stage.finish(RECORDS + 250)?;
    }
    Ok(())
}

/// Bug 467: the segment grew without end, and each checkpoint had all of its late records in memory.
#[test]
fn a_crowded_segment_is_split_beside_a_full_follower() -> Result {
    let mut stage = Stage::filled()?;
    stage.world.inject(Fault::Disk(stage.follower(), DiskHealth::Exhausted))?;
    stage.world.run_for(SECOND)?;
    // These come in order and at once. A cold segment that is found crowded before it is overfull is sealed again instead.
    stage.put((1001..1800).step_by(2))?;
    stage.world.run_for(SECOND)?;
    assert!(stage.count(Moment::SegmentUnsealed) > 0);
    stage.finish(RECORDS + 400)
}

/// With pauses between the puts, the time of a checkpoint decides which of the two relieves it.
#[test]
fn a_segment_that_fills_gradually_is_split_or_sealed_again_beside_a_full_follower() -> Result {
    let mut stage = Stage::filled()?;
    stage.world.inject(Fault::Disk(stage.follower(), DiskHealth::Exhausted))?;
    stage.world.run_for(SECOND)?;
    let reliefs = |stage: &Stage| stage.count(Moment::SegmentUnsealed) + stage.count(Moment::SegmentSealed);
    let before = reliefs(&stage);
    for first in [1001, 1003, 1005, 1007] {
        stage.put((first..1800).step_by(8))?;
        stage.world.run_for(SECOND / 4)?;
    }
    assert!(reliefs(&stage) > before);
    stage.finish(RECORDS + 400)
}

/// Bug 468: unsealed leaves used up the memory, and every put was then refused.
#[test]
fn puts_go_on_beside_a_full_follower_for_longer_than_their_leaves_would_fit_in_memory() -> Result {
    let unsealed_bytes = Stage::unsealed()?.metadata_bytes();
    for health in [DiskHealth::NearlyFull, DiskHealth::Exhausted] {
        let mut stage = Stage::filled_within(Duration::ZERO, 2 * unsealed_bytes as usize)?;
        // These unseal the last segment.
        for first in [2 * RECORDS, 2 * RECORDS + 500] {
            stage.put(first..first + 500)?;
            stage.world.run_for(SECOND / 2)?;
        }
        stage.world.inject(Fault::Disk(stage.follower(), health))?;
        for first in (2 * RECORDS + 1000..5 * RECORDS).step_by(500) {
            stage.world.run_for(SECOND)?;
            stage.put(first..first + 500)?;
        }
        stage.finish(4 * RECORDS)?;
    }
    Ok(())
}
