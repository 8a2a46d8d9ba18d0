//! A reader that keeps what has expired is exact, or is told that it is not. With a hold in force, it is exact.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::Format;
use rightlink_protocol::admin::{AdminRequest, Move, Setting};
use rightlink_protocol::client::Error;
use rightlink_protocol::roster::{FIRST_GROUP, Settings, is_roster_group};
use rightlink_sim::Violation;
use rightlink_sim::seed::{Mirror, count_all};
use rightlink_sim::world::{ClientKind, ClientNo, Crash, DiskHealth, Fault, Finalizer, Injury, Setup, World};
use rightlink_tree::{Key, Level};
use rightlink_wire::{Op, Outcome, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const RETENTION: Duration = Duration::from_secs(20);
/// Long enough for whatever has expired to be removed.
const PASSES: Duration = Duration::from_secs(5);
const NAME: &str = "reader";

struct Stage {
    world: World,
    client: ClientNo,
    reader: Mirror,
    /// All that has been written and not deleted.
    written: BTreeMap<Key, Vec<u8>>,
    rng: fastrand::Rng,
}

impl Stage {
    fn new(seed: u64, format: Format) -> Result<Stage> {
        let settings = Settings { leaf_records: 4, ..Settings::default() };
        let mut world = World::new(Setup { seed, machines: 6, settings, format, ..Setup::default() });
        world.await_groups()?;
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let (reader, written) = Default::default();
        let mut stage = Stage { world, client, reader, written, rng: fastrand::Rng::with_seed(seed) };
        stage.request(&stage.world.retention(RETENTION, "7-8"))?;
        stage.reader.catch_up(&mut stage.world)?;
        Ok(stage)
    }

    fn request(&mut self, request: &AdminRequest) -> Result {
        let leader = self.world.leader_of(self.world.roster().home()).expect("the roster has a leader");
        self.world.ask(leader, request)?.expect("the roster takes it");
        self.world.run_for(SECOND / 2)
    }

    fn place_hold(&mut self) -> Result {
        self.request(&self.reader.hold(NAME))
    }

    /// Returns a new key that expires so soon.
    fn key(&mut self, life: Duration) -> Bytes {
        let time = World::time_of_day(self.world.now()).earlier_by(RETENTION - life);
        [&self.rng.u32(7..=8).to_be_bytes()[..], &time.0.to_be_bytes(), b"P"].concat().into()
    }

    fn write(&mut self, write: Write) -> Result {
        let op = Op::Write { id: None, write: write.clone() };
        match (self.world.call(self.client, op, 30 * SECOND)?.result, write) {
            (Err(Error::Invalid(_)), Write::Put { .. }) => {}
            (Ok(_), Write::Put { key, value }) => _ = self.written.insert(key[..].into(), value.into()),
            (Ok(_), Write::Delete { key }) => _ = self.written.remove(&Key::from(&key[..])),
            // One step ends with its group's keys.
            (Ok(Outcome::Cleared { cursor: Some(next) }), Write::Clear { from, to }) => {
                self.written.retain(|key, _| !(&from[..]..&next[..]).contains(&&key[..]));
                self.write(Write::Clear { from: next, to })?
            }
            (Ok(_), Write::Clear { from, to }) => self
                .written
                .retain(|key, _| key[..] < from[..] || to.as_ref().is_some_and(|to| key[..] >= to[..])),
            other => panic!("{other:?}"),
        }
        Ok(())
    }

    /// Writes a scan, and waits until it would have gone without a hold.
    fn write_and_outwait(&mut self) -> Result {
        let key = self.key(SECOND);
        self.write(Write::Put { key, value: "late".into() })?;
        self.world.run_for(PASSES)
    }

    /// Inserts, corrects or deletes scans near their expiry, or moves a leaf.
    fn act(&mut self) -> Result {
        let life = Duration::from_millis(self.rng.u64(100..4_000));
        let (new, value) = (self.key(life), Bytes::from(self.rng.u32(..).to_string()));
        let known = self.rng.choice(self.written.keys()).map_or(new.clone(), |key| key.clone().into());
        match self.rng.u8(..16) {
            0..8 => self.write(Write::Put { key: new, value })?,
            8..11 => self.write(Write::Put { key: known, value })?,
            11 => self.write(Write::Delete { key: known })?,
            12 => self
                .write(Write::Clear { to: Some([&known[..10], &[0xff; 4]].concat().into()), from: known })?,
            _ => {
                let groups = Vec::from_iter(
                    self.world.roster().groups.keys().copied().filter(|&it| it >= FIRST_GROUP),
                );
                let to = self.rng.choice(groups).expect("there are groups");
                let wish =
                    AdminRequest::Move(Move { level: Level::LEAF, key: known[..].into(), neighbours: 1, to });
                self.world.machines().into_iter().for_each(|machine| self.world.tell(machine, &wish));
            }
        }
        self.world.run_for(Duration::from_millis(self.rng.u64(..150)))
    }

    /// Restarts a machine, with its disk or with an empty one, so that it is filled by copies.
    fn upset(&mut self) -> Result {
        let machine = self.rng.choice(self.world.machines()).expect("there are machines");
        self.world.inject(Fault::Crash(machine, Crash::Kill))?;
        if self.rng.u8(..3) == 0 {
            self.world.inject(Fault::Injure(machine, Injury::Wipe))?;
        }
        self.world.inject(Fault::Restart(machine))?;
        self.world.run_for(3 * SECOND)?;
        self.world.await_groups()
    }

    /// Has the reader catch up, and returns whether it is exact. If it is not told otherwise, it must be.
    fn read(&mut self) -> Result<bool> {
        while self.reader.catch_up(&mut self.world)?.held_back > 0 {}
        let keeper = self.reader.keeper();
        assert!(keeper.is_inexact || keeper.records == self.written, "the reader is wrong, and was not told");
        Ok(!keeper.is_inexact)
    }

    fn play_round(&mut self) -> Result<bool> {
        (0..self.rng.u8(10..40)).try_for_each(|_| self.act())?;
        if self.rng.bool() {
            self.upset()?;
        }
        self.read()
    }
}

#[test]
fn a_reader_with_a_hold_is_exact_through_moves_restarts_and_copies_and_expiry_follows_it() -> Result {
    for seed in 0..6 {
        println!("seed {seed}");
        let mut stage = Stage::new(seed, [Format::V10, Format::V9][seed as usize % 2])?;
        Finalizer::default().finish(&mut stage.world)?;
        stage.request(&AdminRequest::Set(Setting::ParcelIndex(seed % 3 == 0)))?;
        for _ in 0..8 {
            stage.place_hold()?;
            assert!(stage.play_round()?);
        }
        stage.write_and_outwait()?;
        assert!(count_all(&mut stage.world)? > 0);
        for _ in 0..2 {
            assert!(stage.read()?);
            stage.place_hold()?;
        }
        stage.world.run_for(PASSES)?;
        assert_eq!(count_all(&mut stage.world)?, 0);
        assert!(stage.read()? && stage.written.len() > 20);
    }
    Ok(())
}

#[test]
fn a_reader_without_a_hold_is_exact_until_it_is_told_otherwise() -> Result {
    let mut exact_rounds = 0;
    for seed in 0..12 {
        println!("seed {seed}");
        let mut stage = Stage::new(seed, Format::V10)?;
        // It keeps up at first, and then stays away.
        while exact_rounds < 10 * (seed + 1) && stage.act().and_then(|()| stage.read())? {
            exact_rounds += 1;
        }
        let rounds = (0..20).map(|_| stage.play_round()).find(|is_exact| !matches!(is_exact, Ok(true)));
        assert!(!rounds.expect("a scan expires unread")?);
    }
    assert!(exact_rounds > 100, "{exact_rounds}");
    Ok(())
}

#[test]
fn a_hold_ends_with_its_time_with_a_filling_disk_or_by_an_operators_word() -> Result {
    let endings: [fn(&mut Stage) -> Result; 3] = [
        |stage| stage.request(&AdminRequest::Set(Setting::MaxHold(PASSES))),
        |stage| stage.request(&AdminRequest::Set(Setting::Release(NAME.into()))),
        |stage| {
            let follower = stage.world.roster().members_of(FIRST_GROUP)[2];
            stage.world.inject(Fault::Disk(follower, DiskHealth::NearlyFull))
        },
    ];
    for end in endings {
        let mut stage = Stage::new(0, Format::V10)?;
        stage.place_hold()?;
        stage.write_and_outwait()?;
        // This gets no further, and so wins no time.
        stage.place_hold()?;
        assert_eq!(count_all(&mut stage.world)?, 1);
        end(&mut stage)?;
        stage.world.run_for(3 * SECOND)?;
        assert_eq!(count_all(&mut stage.world)?, 0);
        assert!(!stage.read()?);
    }
    Ok(())
}

#[test]
fn a_recovery_ends_a_hold_with_its_cursor_and_the_next_reader_is_exact() -> Result {
    let mut stage = Stage::new(0, Format::V10)?;
    stage.place_hold()?;
    stage.write_and_outwait()?;
    let dead = stage.world.roster().members_of(FIRST_GROUP)[1..].to_vec();
    dead.iter().try_for_each(|&machine| stage.world.inject(Fault::Crash(machine, Crash::Kill)))?;
    stage.world.run_for(2 * SECOND)?;
    let groups = stage.world.roster().groups.iter().filter(|(group, _)| !is_roster_group(**group));
    let lost = groups.filter(|(_, entry)| dead.iter().all(|machine| entry.members.contains(machine)));
    let (lost, mut survivors) = (Vec::from_iter(lost.map(|(&group, _)| group)), stage.world.machines());
    survivors.retain(|machine| !dead.contains(machine));
    stage.world.accept_loss(&lost, &survivors)?.expect("it recovers");
    assert_eq!(stage.world.roster().holds().count(), 0);

    // Expiry has stopped, so the next reader still gets what was held.
    assert!(stage.reader.catch_up(&mut stage.world)?.began_again && stage.read()?);
    stage.place_hold()?;
    stage.request(&stage.world.retention(RETENTION, "7-8"))?;
    stage.write_and_outwait()?;
    assert!(stage.read()? && stage.written.len() == 2);
    Ok(())
}
