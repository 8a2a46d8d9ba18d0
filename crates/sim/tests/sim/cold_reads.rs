//! A read of a leaf that is not in memory is one trip to the disk, and leaves the cache to the leaves that are read often.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::admin::Chore;
use rightlink_protocol::roster::Settings;
use rightlink_protocol::{Limits, Machine};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, Fault, Setup, World};
use rightlink_wire::{Op, Outcome, Scan, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const RECORDS: u32 = 4000;
/// The records are at every so many numbers, which leaves the others for late writes.
const STEP: u32 = 10;
/// A sixth of the leaves fit this.
const CACHE_BYTES: usize = 160 << 10;

/// Three machines with about forty leaves. Only clients cause reads.
struct Stage {
    world: World,
    client: ClientNo,
}

impl Stage {
    fn filled(cache_bytes: usize) -> Result<Stage> {
        let settings = Settings { leaf_records: 110, ..Settings::default() };
        let limits = Limits {
            checkpoint_interval: SECOND,
            shortest_scrub_rest: HOUR,
            recount_rest: HOUR,
            ..Limits::default()
        };
        let mut world = World::new(Setup { settings, limits, cache_bytes, ..Setup::default() });
        world.await_groups()?;
        world.hold(Chore::Balance, HOUR);
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let mut stage = Stage { world, client };
        stage.write((0..RECORDS).map(|nth| put(nth * STEP)))?;
        Ok(stage)
    }

    /// Writes, and waits for a checkpoint.
    fn write(&mut self, writes: impl Iterator<Item = Write>) -> Result {
        for burst in writes.collect::<Vec<_>>().chunks(20) {
            let ops = burst.iter().map(|write| Op::Write { id: None, write: write.clone() });
            for ticket in ops.map(|op| self.world.submit(self.client, op, 5 * SECOND)).collect::<Vec<_>>() {
                self.world.wait(ticket)?.result.expect("the write is served");
            }
        }
        self.world.run_for(2 * SECOND)
    }

    fn sum(&self, figure: impl Fn(&Machine) -> u64) -> u64 {
        self.world.machines().into_iter().filter_map(|id| self.world.machine(id)).map(figure).sum()
    }

    fn pages_read(&self) -> u64 {
        self.sum(|machine| machine.status().counters.pages_read)
    }

    /// Returns the outcome of a read, and how many pages it took.
    fn read(&mut self, op: Op) -> Result<(Outcome, u64)> {
        let before = self.pages_read();
        let outcome = self.world.call(self.client, op, 5 * SECOND)?.result.expect("the read is served");
        Ok((outcome, self.pages_read() - before))
    }

    fn pages_to_look_up(&mut self, number: u32) -> Result<u64> {
        let (outcome, pages) = self.read(Op::Get { key: key(number) })?;
        assert_eq!(outcome, Outcome::Value(Some(value(number))));
        Ok(pages)
    }

    fn finish(mut self) -> Result {
        self.world.heal();
        self.world.settle()?;
        self.world.read_back(false)?;
        self.world.check_history()
    }
}

fn key(number: u32) -> Bytes {
    [&b"scan/"[..], &number.to_be_bytes()].concat().into()
}

fn value(number: u32) -> Bytes {
    format!("{number:200}").into()
}

fn put(number: u32) -> Write {
    Write::Put { key: key(number), value: value(number) }
}

/// Returns a number in each of the first thirty leaves or so.
fn in_each_leaf() -> impl Iterator<Item = u32> {
    (0..3000 * STEP).step_by(100 * STEP as usize)
}

#[test]
fn late_writes_cause_no_read_and_add_none_to_a_lookup_or_a_scan() -> Result {
    let mut stage = Stage::filled(2 * CACHE_BYTES)?;
    let before = stage.pages_read();
    for late in 1..=4 {
        stage.write(in_each_leaf().map(|number| put(number + late)))?;
    }
    stage.write(in_each_leaf().map(|number| Write::Delete { key: key(number + 2) }))?;
    assert_eq!(stage.pages_read(), before);
    let read_all = |stage: &mut Stage| {
        let mut pages = 0;
        for number in in_each_leaf() {
            let scan = Scan { from: key(number), to: None, reverse: false, max_rows: 4, max_bytes: 0 };
            let (Outcome::Page(page), of_scan) = stage.read(Op::Scan(scan))? else { panic!("it is no page") };
            assert!(page.rows.iter().map(|(key, _)| key).eq([0, 1, 3, 4].map(|late| key(number + late))));
            assert_eq!(stage.read(Op::Get { key: key(number + 2) })?.0, Outcome::Value(None));
            pages += of_scan + stage.pages_to_look_up(number + STEP)? + stage.pages_to_look_up(number + 1)?;
        }
        Ok::<_, Violation>(pages)
    };
    let pages = read_all(&mut stage)?;
    assert!((30..=62).contains(&pages), "30 scans and 30 lookups took {pages} reads");

    // A restart forgets the upper pages, and the first read of each leaf brings its own back.
    stage
        .world
        .machines()
        .into_iter()
        .try_for_each(|id| stage.world.inject(Fault::Crash(id, Crash::Kill)))?;
    stage.world.heal();
    stage.world.run_for(30 * SECOND)?;
    read_all(&mut stage)?;
    assert!(read_all(&mut stage)? <= 62);
    stage.finish()
}

#[test]
fn a_leaf_that_is_read_often_enters_the_cache_and_leaves_that_are_read_once_do_not_push_it_out() -> Result {
    let mut stage = Stage::filled(CACHE_BYTES)?;
    let pages = (0..100).map(|nth| stage.pages_to_look_up(nth % 50 * STEP)).collect::<Result<Vec<_>>>()?;
    assert!(pages[0] == 1 && pages[70..].iter().all(|&pages| pages == 0), "{pages:?}");
    for number in in_each_leaf().skip(1) {
        stage.pages_to_look_up(number)?;
    }
    assert_eq!(stage.pages_to_look_up(0)?, 0);
    stage.finish()
}

#[test]
fn the_upper_pages_in_memory_keep_to_the_cache() -> Result {
    let mut stage = Stage::filled(CACHE_BYTES)?;
    // These are overwrites, so that no leaf splits. They come to nearly as much as the cache holds.
    for round in 0..16 {
        let overwrite = |nth| Write::Put { key: key(nth * STEP), value: value(nth * STEP + 1) };
        stage.write((round..RECORDS).step_by(100).map(overwrite))?;
        let cached = stage.sum(|machine| machine.cache_bytes() as u64);
        assert!(cached <= 3 * CACHE_BYTES as u64, "three machines have cached {cached} bytes");
    }
    stage.finish()
}
