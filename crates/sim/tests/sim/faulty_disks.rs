//! A machine whose disk hangs, fails its reads or is full goes on sending heartbeats. It must be treated as lost anyway.

use std::time::Duration;

use rightlink_census::diagnosis::problems;
use rightlink_protocol::admin::Chore;
use rightlink_protocol::roster::{FIRST_GROUP, Room, Settings};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, DiskHealth, Fault, Setup, World};
use rightlink_wire::{Op, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const OLD_KEYS: usize = 400;

/// Four machines with no cache, so that every lookup of an old key reads the disk.
struct Cluster {
    world: World,
    client: ClientNo,
    inserts: usize,
}

fn setup(repair_after: Duration) -> Setup {
    let settings = Settings { leaf_records: 4, repair_after, ..Settings::default() };
    Setup { machines: 4, settings, cache_bytes: 0, ..Setup::default() }
}

impl Cluster {
    fn new(repair_after: Duration) -> Result<Cluster> {
        Cluster::with(setup(repair_after))
    }

    fn with(setup: Setup) -> Result<Cluster> {
        let mut world = World::new(setup);
        world.await_groups()?;
        world.hold(Chore::Balance, 1000 * SECOND);
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let mut cluster = Cluster { world, client, inserts: 0 };
        (0..OLD_KEYS).try_for_each(|_| cluster.insert())?;
        cluster.world.run_for(12 * SECOND)?;
        Ok(cluster)
    }

    /// Every request must succeed within a second.
    fn call(&mut self, op: Op) -> Result {
        let ended = self.world.call(self.client, op, SECOND)?;
        assert!(ended.result.is_ok(), "{ended:?}");
        Ok(())
    }

    fn insert(&mut self) -> Result {
        let write = Write::Put { key: format!("7/{:06}", self.inserts).into(), value: "scanned".into() };
        self.inserts += 1;
        self.call(Op::Write { id: None, write })
    }

    /// Inserts new keys and looks up old ones, ten times a second.
    fn work(&mut self, span: Duration) -> Result {
        let end = self.world.now() + span;
        while self.world.now() < end {
            self.insert()?;
            self.call(Op::Get { key: format!("7/{:06}", self.inserts * 37 % OLD_KEYS).into() })?;
            self.world.run_for(SECOND / 10)?;
        }
        Ok(())
    }
}

const FAULTS: [(DiskHealth, &str); 3] = [
    (DiskHealth::Hung, "its disk has hung"),
    (DiskHealth::FailingReads, "its disk fails most reads"),
    (DiskHealth::Full, "its disk is full"),
];

#[test]
fn a_faulty_disk_is_reported_and_replaced_and_no_request_fails() -> Result {
    for (fault, words) in FAULTS {
        let mut cluster = Cluster::new(10 * SECOND)?;
        let sick = cluster.world.leader_of(FIRST_GROUP).unwrap();
        cluster.world.inject(Fault::Disk(sick, fault))?;
        cluster.work(2 * SECOND)?;
        assert!(!cluster.world.machine(sick).unwrap().leads_any_group(), "{fault:?}");

        cluster.work(4 * SECOND)?;
        let census = cluster.world.status(World::run_for)?;
        assert!(problems(&census).join("\n").contains(words), "{:?}", problems(&census));
        assert!(
            census.groups().iter().all(|group| group.is_under_replicated() == group.members.contains(&sick))
        );

        cluster.work(15 * SECOND)?;
        let census = cluster.world.status(World::run_for)?;
        for group in census.tree_groups() {
            assert!(!group.voters().contains(&sick) && !group.is_under_replicated(), "{fault:?}");
        }

        // It holds no page any more, and must find out all the same that its disk works again.
        cluster.world.heal();
        cluster.world.await_groups()?;
        cluster.world.check_history()?;
    }
    Ok(())
}

#[test]
fn a_disk_that_recovers_in_time_keeps_its_replicas() -> Result {
    for (fault, _) in FAULTS {
        let mut cluster = Cluster::new(10 * SECOND)?;
        let sick = cluster.world.leader_of(FIRST_GROUP).unwrap();
        let members = cluster.world.roster().members_of(FIRST_GROUP).to_vec();
        cluster.world.inject(Fault::Disk(sick, fault))?;
        cluster.work(7 * SECOND)?;
        cluster.world.heal();
        cluster.work(20 * SECOND)?;
        assert_eq!(cluster.world.roster().members_of(FIRST_GROUP), members, "{fault:?}");
        cluster.world.demand_all_is_well()?;
    }
    Ok(())
}

#[test]
fn nothing_is_copied_when_every_disk_is_full() -> Result {
    let mut cluster = Cluster::new(SECOND)?;
    let (mut expected, machines) = (cluster.world.roster().clone(), cluster.world.machines());
    for &machine in &machines {
        cluster.world.inject(Fault::Disk(machine, DiskHealth::NearlyFull))?;
    }
    cluster.world.run_for(5 * SECOND)?;
    // Each machine has said that it has no room, and nothing else has changed. Reports that come together share an edition.
    expected.machines.values_mut().for_each(|entry| entry.room = Room::LittleDisk);
    let roster = cluster.world.roster();
    assert!(roster.edition <= expected.edition + machines.len() as u64);
    assert_eq!((&roster.machines, &roster.groups), (&expected.machines, &expected.groups));
    assert_eq!((&roster.settings, roster.format()), (&expected.settings, expected.format()));
    assert_eq!((roster.electorate(), roster.id_to_leave()), (expected.electorate(), expected.id_to_leave()));
    Ok(())
}

/// The roster counts two of the group's three members as missing. But one of them still votes, so it can be repaired.
#[test]
fn a_group_with_one_faulty_member_and_one_dead_is_repaired() -> Result {
    for fault in [DiskHealth::FailingReads, DiskHealth::NearlyFull] {
        let mut cluster = Cluster::with(Setup { machines: 7, ..setup(4 * SECOND) })?;
        let &[sick, dead, _] = cluster.world.roster().members_of(FIRST_GROUP) else { unreachable!() };
        cluster.world.inject(Fault::Disk(sick, fault))?;
        cluster.work(3 * SECOND)?;
        assert!(cluster.world.roster().is_missing(sick));
        cluster.world.inject(Fault::Crash(dead, Crash::Kill))?;
        let is_repaired = |world: &World| {
            world.roster().groups[&FIRST_GROUP].holders().all(|holder| holder != sick && holder != dead)
        };
        assert!(cluster.world.run_until(60 * SECOND, is_repaired)?, "{fault:?}");
        cluster.work(SECOND)?;
        cluster.world.check_history()?;
    }
    Ok(())
}

/// Judges abstain while processors are scarce, and that must not keep a hung disk in the lead.
#[test]
fn a_hung_disk_loses_its_leads_while_machines_compete_for_cores() -> Result {
    let mut cluster = Cluster::new(60 * SECOND)?;
    for machine in cluster.world.machines() {
        cluster.world.tell_cpu_use(machine, 0.2, 0.6);
    }
    cluster.work(SECOND)?;
    let sick = cluster.world.leader_of(FIRST_GROUP).unwrap();
    cluster.world.inject(Fault::Disk(sick, DiskHealth::Hung))?;
    cluster.work(2 * SECOND)?;
    assert!(!cluster.world.machine(sick).unwrap().leads_any_group());
    cluster.world.check_history()
}

/// A member in a distant zone is always found slow. An election that needs its vote is still far better than a hung disk.
#[test]
fn a_hung_disk_loses_its_leads_although_one_member_is_far_away() -> Result {
    let mut cluster = Cluster::with(Setup { machines: 8, ..setup(60 * SECOND) })?;
    let &[sick, far, _] = cluster.world.roster().members_of(FIRST_GROUP) else { unreachable!() };
    cluster.world.inject(Fault::Delay(far, SECOND / 30))?;
    cluster.work(2 * SECOND)?;
    cluster.world.inject(Fault::Disk(sick, DiskHealth::Hung))?;
    cluster.work(2 * SECOND)?;
    assert!(!cluster.world.machine(sick).unwrap().leads_any_group());
    cluster.world.check_history()
}

/// Only one copy can still be read, so no group is in more need of repair.
#[test]
fn two_members_that_fail_their_reads_are_both_replaced() -> Result {
    let mut cluster = Cluster::with(Setup { machines: 6, ..setup(5 * SECOND) })?;
    let mut sick = Vec::new();
    // A follower reads nothing, so each fault goes to the leader of the time.
    for _ in 0..2 {
        let leader = cluster.world.leader_of(FIRST_GROUP).unwrap();
        cluster.world.inject(Fault::Disk(leader, DiskHealth::FailingReads))?;
        cluster.work(2 * SECOND)?;
        sick.push(leader);
    }
    cluster.work(30 * SECOND)?;
    assert!(cluster.world.roster().groups[&FIRST_GROUP].holders().all(|holder| !sick.contains(&holder)));
    cluster.world.check_history()
}
