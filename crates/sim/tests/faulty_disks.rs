//! A machine whose disk hangs, fails its reads or is full goes on sending heartbeats. It must be treated as lost anyway.

use std::time::Duration;

use rightlink_census::diagnosis::problems;
use rightlink_protocol::admin::Chore;
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, DiskHealth, Fault, Setup, World};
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

impl Cluster {
    fn new(repair_after: Duration) -> Result<Cluster> {
        let settings = Settings { leaf_records: 4, repair_after, ..Settings::default() };
        let mut world = World::new(Setup { machines: 4, settings, cache_bytes: 0, ..Setup::default() });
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
    let edition = cluster.world.roster().edition;
    for machine in cluster.world.machines() {
        cluster.world.inject(Fault::Disk(machine, DiskHealth::NearlyFull))?;
    }
    cluster.world.run_for(5 * SECOND)?;
    assert_eq!(cluster.world.roster().edition, edition);
    Ok(())
}
