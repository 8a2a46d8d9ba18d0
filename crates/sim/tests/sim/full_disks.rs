//! Disks that have no block left but their reserves: reads go on, deleting frees room, and full members are replaced.

use std::time::Duration;

use rightlink_protocol::admin::Chore;
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_protocol::{Limits, MachineId, Moment};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, DiskHealth, Fault, Setup, World};
use rightlink_tree::RowsBuilder;
use rightlink_wire::{Fill, Op, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const VALUE_BYTES: usize = 32 << 10;

struct Cluster {
    world: World,
    client: ClientNo,
    /// Those of the group that has every key, with its leader first.
    members: Vec<MachineId>,
}

fn key(number: usize) -> String {
    format!("7/{number:06}")
}

fn put(number: usize) -> Write {
    Write::Put { key: key(number).into(), value: vec![7; VALUE_BYTES].into() }
}

impl Cluster {
    /// Has 100 records, of 3 MiB in all, in a checkpoint.
    fn new(machines: u32) -> Result<Cluster> {
        Cluster::with(Setup { machines, ..Setup::default() })
    }

    fn with(setup: Setup) -> Result<Cluster> {
        let settings = Settings { repair_after: 2 * SECOND, ..Settings::default() };
        let mut world = World::new(Setup { settings, ..setup });
        world.await_groups()?;
        world.hold(Chore::Balance, 1000 * SECOND);
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let mut cluster = Cluster { world, client, members: Vec::new() };
        cluster.put_all(0..100)?;
        cluster.world.run_for(12 * SECOND)?;
        let leader = cluster.world.leader_of(FIRST_GROUP);
        cluster.members = cluster.world.roster().members_of(FIRST_GROUP).to_vec();
        cluster.members.sort_by_key(|&member| Some(member) != leader);
        Ok(cluster)
    }

    fn exhaust(&mut self, machines: &[MachineId]) -> Result {
        machines.iter().try_for_each(|&id| self.world.inject(Fault::Disk(id, DiskHealth::Exhausted)))?;
        self.world.run_for(SECOND / 2)
    }

    fn serves(&mut self, op: Op) -> Result<bool> {
        Ok(self.world.call(self.client, op, 3 * SECOND)?.result.is_ok())
    }

    fn writes(&mut self, write: Write) -> Result<bool> {
        self.serves(Op::Write { id: None, write })
    }

    fn put_all(&mut self, numbers: std::ops::Range<usize>) -> Result {
        for number in numbers {
            assert!(self.writes(put(number))?, "put {number}");
        }
        Ok(())
    }

    fn clear(&mut self, numbers: std::ops::Range<usize>) -> Result {
        let write = Write::Clear { from: key(numbers.start).into(), to: Some(key(numbers.end).into()) };
        assert!(self.writes(write)?, "the range delete is served");
        self.world.run_for(15 * SECOND)
    }

    fn restart_members(&mut self) -> Result {
        self.members.iter().try_for_each(|&id| self.world.inject(Fault::Crash(id, Crash::Kill)))?;
        self.members.iter().try_for_each(|&id| self.world.inject(Fault::Restart(id)))
    }

    /// Deletes the first 100 records, and demands that every member frees their pages.
    fn assert_deleting_frees_room(&mut self) -> Result {
        self.world.run_for(12 * SECOND)?;
        let before: Vec<_> = self.members.iter().map(|&id| self.records_on(id)).collect();
        self.clear(0..100)?;
        let after: Vec<_> = self.members.iter().map(|&id| self.records_on(id)).collect();
        assert!(
            before.iter().zip(&after).all(|(before, after)| after + 90 < *before),
            "{before:?} {after:?}"
        );
        self.world.check_history()
    }

    fn records_on(&self, id: MachineId) -> u64 {
        self.world.page_bytes(id) / VALUE_BYTES as u64
    }
}

#[test]
fn full_members_are_replaced_however_many_there_are() -> Result {
    for count in [2, 3] {
        let mut cluster = Cluster::new(6)?;
        let full = cluster.members[3 - count..].to_vec();
        cluster.exhaust(&full)?;
        assert!(!cluster.writes(put(100))?);
        let is_repaired = |world: &World| {
            world.roster().groups[&FIRST_GROUP].holders().all(|holder| !full.contains(&holder))
        };
        assert!(cluster.world.run_until(90 * SECOND, is_repaired)?, "{count} are full");
        cluster.put_all(100..110)?;
        cluster.world.check_history()?;
    }
    Ok(())
}

#[test]
fn deletes_go_on_for_longer_than_the_logs_have_room_and_free_the_disks() -> Result {
    let mut cluster = Cluster::new(3)?;
    let members = cluster.members.clone();
    cluster.exhaust(&members)?;
    for number in 1000..1500 {
        assert!(cluster.writes(Write::Delete { key: key(number).into() })?, "delete {number}");
    }
    cluster.clear(0..90)?;
    assert!(members.iter().all(|&id| cluster.records_on(id) < 20));
    cluster.world.check_history()
}

/// The follower misses less than its leader keeps of the log, and then more.
#[test]
fn a_full_follower_learns_of_a_delete_that_follows_puts_for_which_it_has_no_room() -> Result {
    for last in [220, 500] {
        let mut cluster = Cluster::new(3)?;
        let full = cluster.members[1];
        cluster.exhaust(&[full])?;
        cluster.put_all(100..last)?;
        cluster.world.run_for(6 * SECOND)?;
        cluster.clear(10..last - 5)?;
        assert!(cluster.records_on(full) < 25, "{} are left of {last}", cluster.records_on(full));
        cluster.world.check_history()?;
    }
    Ok(())
}

#[test]
fn reads_go_on_after_any_number_of_restarts() -> Result {
    let mut cluster = Cluster::new(3)?;
    let members = cluster.members.clone();
    cluster.exhaust(&members)?;
    for restart in 0..100 {
        cluster.restart_members()?;
        assert!(cluster.serves(Op::Get { key: key(1).into() })?, "restart {restart}");
    }
    cluster.world.check_history()
}

/// Each cuts a leaf, whose parts take new pages before a checkpoint can free the old one. Together they take more than
/// the disks have.
#[test]
fn a_burst_of_small_range_deletes_leaves_room_for_checkpoints() -> Result {
    for is_cached in [true, false] {
        let mut cluster = Cluster::with(Setup { machines: 3, cache_bytes: 64 << 20, ..Setup::default() })?;
        for number in 1000..5000 {
            assert!(cluster.writes(Write::Put { key: key(number).into(), value: vec![7; 3000].into() })?);
        }
        cluster.world.run_for(12 * SECOND)?;
        if !is_cached {
            cluster.restart_members()?;
            cluster.world.run_for(2 * SECOND)?;
        }
        let members = cluster.members.clone();
        cluster.exhaust(&members)?;
        let before = cluster.records_on(members[0]);
        let submit = |number| {
            let write = Write::Clear { from: key(number).into(), to: Some(key(number + 1).into()) };
            cluster.world.submit(cluster.client, Op::Write { id: None, write }, 3 * SECOND)
        };
        for ticket in (1003..5000).step_by(10).map(submit).collect::<Vec<_>>() {
            assert!(cluster.world.wait(ticket)?.result.is_ok());
        }
        cluster.world.run_for(12 * SECOND)?;
        assert!(members.iter().all(|&id| cluster.records_on(id) + 30 < before), "cached: {is_cached}");
        cluster.assert_deleting_frees_room()?;
    }
    Ok(())
}

/// Checkpoints give the logs their room back, so only the stores' room can stop these deletes.
#[test]
fn tombstones_leave_room_for_a_range_delete() -> Result {
    let mut cluster = Cluster::new(3)?;
    for number in 1000..1400 {
        assert!(cluster.writes(put(number))?);
    }
    cluster.world.run_for(12 * SECOND)?;
    let members = cluster.members.clone();
    cluster.exhaust(&members)?;
    for number in 0..3000 {
        let long_key = format!("{}{number:0900}", key(1000 + number % 400));
        if !cluster.writes(Write::Delete { key: long_key.into() })? {
            break;
        }
    }
    cluster.assert_deleting_frees_room()
}

/// Bug 397: a full follower took every fill, and then had no room for the checkpoint that would have freed its pages.
#[test]
fn a_full_follower_keeps_its_reserve_through_a_bulk_load() -> Result {
    let mut cluster = Cluster::new(3)?;
    let full = cluster.members[1];
    cluster.exhaust(&[full])?;
    for number in 100..300 {
        let mut rows = RowsBuilder::default();
        rows.push(key(number).as_bytes(), &[7; VALUE_BYTES]);
        assert!(cluster.writes(Write::Fill(Fill::new(rows.finish())))?, "fill {number}");
        cluster.world.run_for(SECOND / 20)?;
    }
    cluster.world.run_for(6 * SECOND)?;
    assert!(cluster.records_on(cluster.members[0]) >= 300);
    cluster.clear(0..300)?;
    assert!(cluster.records_on(full) < 10, "{} are left", cluster.records_on(full));
    Ok(())
}

/// Bug 396: expiry split each depot's segment at the horizon, and the leader wrote all their records again at once.
#[test]
fn a_shorter_retention_frees_full_disks_that_hold_segments() -> Result {
    const HOUR: Duration = Duration::from_secs(3600);
    let limits = Limits { unsealed_nodes: 0, cold_after: 2 * SECOND, ..Limits::default() };
    let mut cluster =
        Cluster::with(Setup { machines: 3, limits, cache_bytes: 64 << 20, ..Setup::default() })?;
    let now = World::time_of_day(cluster.world.now());
    for (depot, hours) in (1..=8u32).flat_map(|depot| (0..500).rev().map(move |hours| (depot, hours))) {
        let key =
            [&depot.to_be_bytes()[..], &now.earlier_by(hours * HOUR).0.to_be_bytes(), b"parcel"].concat();
        assert!(cluster.writes(Write::Put { key: key.into(), value: vec![7; 4000].into() })?);
    }
    cluster.world.run_for(20 * SECOND)?;
    assert!(cluster.world.coverage().reached.contains_key(&Moment::SegmentSealed));
    let members = cluster.members.clone();
    cluster.exhaust(&members)?;
    let before = cluster.records_on(members[0]);
    let home = cluster.world.leader_of(cluster.world.roster().home()).expect("the roster has a leader");
    let request = cluster.world.retention(100 * HOUR, "1-8");
    cluster.world.ask(home, &request)?.expect("the roster takes it");
    cluster.world.run_for(60 * SECOND)?;
    let after: Vec<_> = members.iter().map(|&id| cluster.records_on(id)).collect();
    assert!(after.iter().all(|&after| after < before / 2), "{after:?} are left of {before}");
    Ok(())
}

/// A segment's page may be larger than all that the disk has left, and the store would then wait for good.
#[test]
fn a_full_follower_lays_out_no_segment_for_which_it_has_no_room() -> Result {
    let limits =
        Limits { unsealed_nodes: 0, cold_after: 2 * SECOND, segment_bytes: 3 << 20, ..Limits::default() };
    let mut cluster = Cluster::with(Setup { machines: 3, limits, ..Setup::default() })?;
    cluster.world.hold(Chore::Sealing, 1000 * SECOND);
    cluster.put_all(100..300)?;
    cluster.world.run_for(12 * SECOND)?;
    cluster.exhaust(&[cluster.members[1]])?;
    let sealed = cluster.world.coverage().reached[&Moment::SegmentSealed];
    cluster.world.hold(Chore::Sealing, Duration::ZERO);
    cluster.world.run_for(5 * SECOND)?;
    assert!(cluster.world.coverage().reached[&Moment::SegmentSealed] > sealed);
    cluster.assert_deleting_frees_room()
}

/// Bug 62: the follower has no room for what it has missed, which is more than it holds once the rest is deleted.
#[test]
fn a_follower_that_has_missed_more_than_fits_starts_afresh_only_beside_two_sound_copies() -> Result {
    const FULL: MachineId = MachineId(3);
    for (seed, fault) in (0..12).map(|seed| (seed, seed % 4)) {
        let disk_bytes = &[1 << 30, 1 << 30, 16 << 20];
        let mut cluster = Cluster::with(Setup { seed, machines: 3, disk_bytes, ..Setup::default() })?;
        cluster.put_all(100..400)?;
        cluster.world.run_for(12 * SECOND)?;
        cluster.world.inject(Fault::Disk(FULL, DiskHealth::Exhausted))?;
        cluster.world.run_for(3 * SECOND)?;
        cluster.put_all(400..700)?;
        let leader = cluster.world.leader_of(FIRST_GROUP).expect("the group serves");
        let third =
            cluster.members.iter().copied().find(|&id| id != FULL && id != leader).expect("there are three");
        assert!(cluster.writes(Write::Clear { from: key(0).into(), to: Some(key(500).into()) })?);
        let has_dropped = |world: &World| world.coverage().reached.contains_key(&Moment::ReplicaDropped);
        if fault == 1 {
            cluster.world.inject(Fault::Crash(third, Crash::Kill))?;
            cluster.world.run_for(15 * SECOND)?;
            assert!(!has_dropped(&cluster.world), "seed {seed}");
            continue;
        }
        let is_freed = |world: &World| world.page_bytes(FULL) < 8 << 20;
        assert!(cluster.world.run_until(30 * SECOND, is_freed)?, "seed {seed}");
        cluster.world.inject(Fault::Disk(FULL, DiskHealth::Sound))?;
        if let Some(&victim) = [leader, FULL].get((fault as usize).wrapping_sub(2)) {
            cluster.world.run_for(SECOND / 50 * seed as u32)?;
            cluster.world.inject(Fault::Crash(victim, Crash::Kill))?;
            cluster.world.inject(Fault::Restart(victim))?;
        }
        cluster.world.await_groups()?;
        cluster.world.inject(Fault::Crash(third, Crash::Kill))?;
        cluster.put_all(700..710)?;
        cluster.world.read_back(false)?;
        cluster.world.check_history()?;
    }
    Ok(())
}
