//! A purge leaves no page, row or log with a deleted value, whatever its leaf has been through, and harms no other record.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::admin::{AdminReply, AdminRequest, Chore, Move, Purge, PurgeProgress, Setting};
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_protocol::{Limits, MachineId, index_entry_of};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, Fault, Injury, Setup, World};
use rightlink_tree::{Fences, Key, Level};
use rightlink_wire::{AtSnapshot, Op, Outcome, Scan, SnapshotWish, Snapshots, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const SECRET: &str = "name and address";
const SCANS: u64 = 120;

struct Stage {
    world: World,
    client: ClientNo,
    rng: Rng,
    /// The numbers of the scans that are purged.
    secrets: [u64; 2],
}

fn key(number: u64) -> Bytes {
    let time = World::time_of_day(Default::default()).0 + number / 2;
    // Of two scans with one time, one's parcel begins with the other's.
    [&7u32.to_be_bytes()[..], &time.to_be_bytes(), &b"P00"[..2 + number as usize % 2]].concat().into()
}

fn only(key: &[u8]) -> Fences {
    Fences::new(key, Some(&Key::after(key)))
}

impl Stage {
    fn new(seed: u64) -> Result<Stage> {
        let mut rng = Rng::with_seed(seed);
        let sealing =
            Limits { unsealed_nodes: 0, segment_leaves: 4, cold_after: SECOND / 5, ..Limits::default() };
        let limits = Limits {
            checkpoint_interval: SECOND / 4,
            ..if rng.bool() { sealing } else { Limits::default() }
        };
        let (settings, cache_bytes) =
            (Settings { leaf_records: 8, ..Settings::default() }, [4000, 1 << 20][rng.usize(..2)]);
        let mut world =
            World::new(Setup { seed, machines: 5, settings, limits, cache_bytes, ..Setup::default() });
        world.await_groups()?;
        world.ask(world.machines()[0], &AdminRequest::Set(Setting::ParcelIndex(true)))?;
        let client = world.add_client(ClientKind::Smart(world.machines()));
        Ok(Stage { world, client, secrets: [2 * rng.u64(..SCANS / 2), rng.u64(..SCANS)], rng })
    }

    fn call(&mut self, op: Op) -> Result<Outcome> {
        Ok(self.world.call(self.client, op, 30 * SECOND)?.result.expect("the cluster serves"))
    }

    fn put(&mut self, number: u64) -> Result {
        let value =
            format!("{} {}", if self.secrets.contains(&number) { SECRET } else { "other" }, self.rng.u32(..));
        self.call(Op::Write { id: None, write: Write::Put { key: key(number), value: value.into() } })
            .map(drop)
    }

    /// Writes a scan near a secret one, moves a leaf there, or restarts a machine.
    fn act(&mut self, spares_secrets: bool) -> Result {
        let near = (self.secrets[self.rng.usize(..2)] + self.rng.u64(..20)).saturating_sub(10);
        match self.rng.u8(..16) {
            0..12 if spares_secrets && self.secrets.contains(&near) => {}
            0..12 => self.put(near)?,
            12 => {
                let machine = self.rng.choice(self.world.machines()).expect("there are machines");
                self.world.inject(Fault::Crash(machine, Crash::Kill))?;
                self.world.inject(Fault::Restart(machine))?;
                self.world.await_groups()?;
            }
            _ => {
                let groups = Vec::from_iter(
                    self.world.roster().groups.keys().copied().filter(|&it| it >= FIRST_GROUP),
                );
                let to = self.rng.choice(groups).expect("there are groups");
                let wish = AdminRequest::Move(Move {
                    level: Level::LEAF,
                    key: key(near)[..].into(),
                    neighbours: 0,
                    to,
                });
                self.world.machines().into_iter().for_each(|machine| self.world.tell(machine, &wish));
            }
        }
        self.world.run_for(Duration::from_millis(self.rng.u64(..100)))
    }

    /// Asks a machine until it is done, while other things go on.
    fn insist(&mut self, machine: usize, request: &AdminRequest) -> Result {
        let mut reply = None;
        for _ in 0..300 {
            reply = self.world.ask(self.world.machines()[machine], request)?;
            let clean = AdminReply::Purge(PurgeProgress::Done { leftovers: Vec::new() });
            if [Some(AdminReply::Done), Some(clean)].contains(&reply) {
                return Ok(());
            }
            self.act(true)?;
        }
        panic!("{request:?} got no further than {reply:?}")
    }

    fn purge(&mut self, wipes: bool) -> Result {
        let mut keys = Vec::new();
        for key in self.secrets.map(key) {
            self.insist(0, &AdminRequest::Unindex(key[..].into()))?;
            keys.extend([only(&key), only(&index_entry_of(&key).expect("it is a scan"))]);
        }
        let statuses =
            self.world.machines().into_iter().filter_map(|id| Some(self.world.machine(id)?.status()));
        let mut applied =
            Vec::from_iter(statuses.flat_map(|it| it.replicas).map(|it| (it.group, it.applied)));
        applied.sort();
        let applied = BTreeMap::from_iter(applied).into_iter().collect();
        let request = AdminRequest::Purge(Purge { id: 1, keys, applied, wipes });
        (0..5).try_for_each(|machine| self.insist(machine, &request))
    }
}

#[test]
fn a_purge_leaves_no_copy_through_splits_sealing_moves_snapshots_and_restarts() -> Result {
    for seed in 0..std::env::var("PURGE_SEEDS").map_or(8, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let mut stage = Stage::new(seed)?;
        let mut numbers = Vec::from_iter(0..SCANS);
        stage.rng.shuffle(&mut numbers);
        let mut snapshots = Vec::new();
        for (count, number) in numbers.into_iter().enumerate() {
            stage.put(number)?;
            if count % 4 == 0 {
                stage.act(false)?;
            }
            if count % 40 == 39 {
                let opening = Snapshots::of(&Fences::all(), SnapshotWish::Open(3600 * SECOND));
                let Outcome::Snapshots(opened) = stage.call(Op::Snapshots(Box::new(opening)))? else {
                    panic!()
                };
                snapshots.push(opened[0].snapshot.id);
            }
        }
        for key in stage.secrets.map(key) {
            stage.call(Op::Write { id: None, write: Write::Delete { key } })?;
        }
        stage.world.run_for(SECOND)?;
        let entries = stage.secrets.map(|number| index_entry_of(&key(number)).unwrap());
        // A new entry may be only in the rows of the redo log.
        let has_entry = |world: &World, entry: &Key| world.has_bytes(entry) != [false; 2];
        assert!(
            stage.world.has_bytes(SECRET.as_bytes())[0]
                && entries.iter().all(|it| has_entry(&stage.world, it))
        );

        stage.purge(false)?;
        stage.purge(true)?;
        assert_eq!(stage.world.has_bytes(SECRET.as_bytes()), [false; 2]);
        assert!(!entries.iter().any(|entry| has_entry(&stage.world, entry)));

        // The history judges whatever a snapshot still answers.
        for (snapshot, number) in
            snapshots.into_iter().flat_map(|id| (0..SCANS).map(move |number| (id, number)))
        {
            let read = AtSnapshot { snapshot, op: Op::Get { key: key(number) }, wants_differences: false };
            stage.world.call(stage.client, Op::AtSnapshot(Box::new(read)), 30 * SECOND)?;
        }
        stage.world.scan_all(Scan::of(&Fences::all()), |_| {})?;
        stage.world.check_history()?;
    }
    Ok(())
}

/// Returns whether the machine finishes a round of a purge of these keys within a minute.
fn finishes_round(world: &mut World, machine: MachineId, keys: &[&[u8]], wipes: bool) -> Result<bool> {
    let replicas = world.machine(machine).expect("it is up").status().replicas;
    let applied = replicas.iter().map(|it| (it.group, it.applied)).collect();
    let keys = keys.iter().map(|key| only(key)).collect();
    let request = AdminRequest::Purge(Purge { id: 1, keys, applied, wipes });
    for _ in 0..600 {
        if let Some(AdminReply::Purge(PurgeProgress::Done { .. })) = world.ask(machine, &request)? {
            return Ok(true);
        }
        world.run_for(SECOND / 10)?;
    }
    Ok(false)
}

/// Bug 755. The machine gets the leaf from a mate, but cannot free the page whose read hangs.
#[test]
fn a_purge_does_not_end_while_a_read_of_an_old_page_hangs() -> Result {
    let mut world = World::new(Setup::default());
    world.await_groups()?;
    let (client, slow) = (world.add_client(ClientKind::Smart(world.machines())), world.machines()[2]);
    for (number, value) in [(0, SECRET), (1, "other")] {
        let write = Write::Put { key: key(number), value: value.into() };
        world.call(client, Op::Write { id: None, write }, 30 * SECOND)?.result.expect("it is served");
    }
    world.run_for(20 * SECOND)?;
    world.inject(Fault::Crash(slow, Crash::Kill))?;
    world.inject(Fault::Injure(slow, Injury::HangPages(1.0)))?;
    world.inject(Fault::Restart(slow))?;
    world.run_for(SECOND)?;
    world.call(client, Op::Write { id: None, write: Write::Delete { key: key(0) } }, 30 * SECOND)?;
    world.run_for(SECOND)?;
    for machine in world.machines() {
        assert_eq!(finishes_round(&mut world, machine, &[&key(0)], true)?, machine != slow, "{machine}");
    }
    assert!(world.has_bytes(SECRET.as_bytes())[0]);

    world.inject(Fault::Crash(slow, Crash::Kill))?;
    world.inject(Fault::Injure(slow, Injury::ReleaseHungPages))?;
    world.inject(Fault::Restart(slow))?;
    world.run_for(5 * SECOND)?;
    assert!(finishes_round(&mut world, slow, &[&key(0)], true)?);
    assert_eq!(world.has_bytes(SECRET.as_bytes()), [false; 2]);
    Ok(())
}

/// Bug 756. Small runs make the build slow.
#[test]
fn a_purge_waits_for_the_build_of_a_group_that_has_given_the_leaf_away() -> Result {
    let (settings, limits) = (
        Settings { leaf_records: 16, ..Settings::default() },
        Limits { run_bytes: 1024, ..Limits::default() },
    );
    let mut world = World::new(Setup { settings, limits, ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 3600 * SECOND);
    let (client, machines) = (world.add_client(ClientKind::Smart(world.machines())), world.machines());
    for batch in 0..200 {
        let put = |number| Op::Write { id: None, write: Write::Put { key: key(number), value: "v".into() } };
        for ticket in
            Vec::from_iter((0..100).map(|n| world.submit(client, put(100 * batch + n), 30 * SECOND)))
        {
            world.wait(ticket)?.result.expect("it is served");
        }
    }
    let (scan, entry) = (key(1), index_entry_of(&key(1)).expect("it is a scan"));
    let holder =
        |world: &mut World| world.node_at(Level::LEAF, &scan).map(|leaf| leaf.map(|leaf| leaf.fact.group));
    let from = holder(&mut world)?;
    let to = world.roster().groups.keys().copied().find(|&it| it >= FIRST_GROUP && Some(it) != from);
    world.ask(machines[0], &AdminRequest::Set(Setting::ParcelIndex(true)))?;
    world.run_for(SECOND)?;
    let wish =
        Move { level: Level::LEAF, key: scan[..].into(), neighbours: 0, to: to.expect("there are several") };
    machines.iter().for_each(|&machine| world.tell(machine, &AdminRequest::Move(wish.clone())));
    world.run_for(SECOND)?;
    assert_eq!(holder(&mut world)?, to);
    world.call(client, Op::Write { id: None, write: Write::Delete { key: scan.clone() } }, 30 * SECOND)?;

    for wipes in [false, true] {
        while world.ask(machines[0], &AdminRequest::Unindex(scan[..].into()))? != Some(AdminReply::Done) {
            world.run_for(SECOND / 10)?;
        }
        for &machine in &machines {
            assert!(finishes_round(&mut world, machine, &[&scan, &entry], wipes)?);
        }
    }
    world.run_for(60 * SECOND)?;
    assert_eq!(world.has_bytes(&entry), [false; 2]);
    Ok(())
}
