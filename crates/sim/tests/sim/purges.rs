//! A purge leaves no page, row or log with a deleted value, whatever its leaf has been through, and harms no other record.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::Limits;
use rightlink_protocol::admin::{AdminReply, AdminRequest, Move, Purge, PurgeProgress, Setting};
use rightlink_protocol::index_entry_of;
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, Fault, Setup, World};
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
