//! The real disk on a [`MemoryFs`], through many crashes, with faults and a workload that a seed chooses.
//!
//! No fault here excuses a loss, except that damage to the page file may cost the pages that it hits. So every
//! start must find all that was confirmed, and must not report damage. Each seed is run twice: without a mark
//! and a watermark, and with both.
//!
//! `DISK_SEEDS=0..20000 cargo test --workspace --test disk seeded -- --nocapture` runs many seeds.

mod faults;
mod life;
mod marks;
mod oracle;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;

use fastrand::Rng;
use rightlink_disk::fs::{Call, MemoryFs, SECTOR_BYTES};
use rightlink_protocol::storage::PageId;

use self::faults::{Caller, Effect, Rule};
use self::life::Life;
use self::oracle::Oracle;

const DIR: &str = "/var/rightlink/data";
const CI_SEEDS: Range<u64> = 0..200;
const LIVES: usize = 16;
/// More than the log's head could list, if it kept an entry for each start.
const CRASH_LOOP_LIVES: usize = 220;
/// The threads' timing is not seeded, so a replay tries several times.
const REPLAYS: usize = 20;

/// How often each kind of fault took effect.
type Counts = BTreeMap<&'static str, usize>;

/// Everything that outlives a crash.
struct World {
    fs: MemoryFs,
    rng: Rng,
    oracle: Oracle,
    counts: Counts,
    /// Whether the disk keeps a mark and a watermark.
    has_marks: bool,
    /// The last start found the mark, and nothing has happened since that excuses its absence.
    must_find_mark: bool,
    last_page: u64,
    /// With large rows, a merge of the index spans several writes.
    largest_row: usize,
    is_full: bool,
    crashes_when_full: bool,
    /// The device has damaged something of which there are two copies, and no start has repaired it since.
    has_unrepaired_copy: bool,
    /// The log is not damaged again until a checkpoint covers this batch.
    log_damaged_through: u64,
    /// How many pages the damage to their file can have hit, and those that have been found unreadable.
    pages_hit: usize,
    lost_pages: BTreeSet<PageId>,
}

impl World {
    fn new(seed: u64, has_marks: bool) -> World {
        // The disk draws its ids from this thread's generator.
        fastrand::seed(seed);
        let mut rng = Rng::with_seed(seed);
        World {
            fs: MemoryFs::new(64 << 20, rng.u64(..)),
            largest_row: [200, 200, 5000, 40_000][rng.usize(..4)],
            crashes_when_full: rng.bool(),
            rng,
            oracle: Oracle::default(),
            counts: Counts::new(),
            has_marks,
            must_find_mark: false,
            last_page: 0,
            is_full: false,
            has_unrepaired_copy: false,
            log_damaged_through: 0,
            pages_hit: 0,
            lost_pages: BTreeSet::new(),
        }
    }

    fn run(&mut self) {
        for _ in 0..LIVES {
            let mut rules: Vec<Rule> =
                (0..self.rng.u8(..4)).map(|_| Rule::draw(&mut self.rng, self.has_marks)).collect();
            let (lives, steps) = match self.rng.u8(..200) {
                0 => {
                    // Every life logs a batch, and none reaches a checkpoint.
                    let effect = Effect::Fail(std::io::ErrorKind::Other);
                    rules = vec![Rule {
                        caller: Caller::Store,
                        call: Some(Call::Sync),
                        skip: 0,
                        times: 1,
                        effect,
                    }];
                    self.count("crash loops", 1);
                    self.make_room();
                    (CRASH_LOOP_LIVES, 1)
                }
                1..30 => (self.rng.usize(2..6), 3),
                _ => (1, self.rng.usize(..40)),
            };
            (0..lives).for_each(|_| self.live(rules.clone(), steps));
        }
        self.make_room();
        self.live(Vec::new(), 0);
    }

    /// Runs one life, and perhaps cuts the power or damages the device after it.
    fn live(&mut self, rules: Vec<Rule>, steps: usize) {
        Life::run(self, rules, steps);
        self.fs.restart();
        if self.rng.bool() {
            self.clear_mark();
            let torn = self.fs.power_cut();
            self.count("power cuts", 1);
            self.count("torn sectors", torn);
        }
        if self.rng.u8(..6) == 0 {
            self.damage_device();
        }
        if self.rng.bool() {
            self.make_room();
        }
    }

    /// Flips one bit or spoils one sector, unless that could be the second fault in the same data.
    fn damage_device(&mut self) {
        let names = ["log", "log.head", "stamp", "index", "index.mirror", "pages", "watermark.link"];
        let name = names[self.rng.usize(..6 + usize::from(self.has_marks))];
        let (path, mut rng) = (Path::new(DIR).join(name), self.rng.fork());
        let Some(sector) = rng.choice(self.fs.written_sectors(&path)) else { return };
        let whole_sector = (name.starts_with("index") || name == "pages") && rng.u8(..4) == 0;
        match name {
            "log" if self.oracle.durable.covered < self.log_damaged_through => return,
            "log" => self.log_damaged_through = self.oracle.submitted + 1,
            // A write has at most five pages, and no sector holds pages of two writes.
            "pages" => self.pages_hit += if whole_sector { 5 } else { 1 },
            _ if self.has_unrepaired_copy => return,
            _ => self.has_unrepaired_copy = true,
        }
        if whole_sector {
            self.fs.make_unreadable(&path, sector);
            self.count("unreadable sectors", 1);
        } else {
            // Headers are small, and at the front of their sectors.
            let within = if rng.bool() { 80 } else { SECTOR_BYTES as u64 };
            self.fs.flip_bit(&path, sector + rng.u64(..within), rng.u8(..8));
            self.count("flipped bits", 1);
        }
    }

    fn note_lost_page(&mut self, id: PageId) {
        self.lost_pages.insert(id);
        assert!(self.lost_pages.len() <= self.pages_hit, "a page was lost that no damage had hit: {id:?}");
    }

    fn fill(&mut self) {
        self.fs.leave_free(self.rng.u64(..16) * SECTOR_BYTES as u64);
        self.is_full = true;
    }

    fn make_room(&mut self) {
        self.fs.leave_free(u64::MAX);
        self.is_full = false;
    }

    fn count(&mut self, what: &'static str, times: usize) {
        *self.counts.entry(what).or_default() += times;
    }
}

/// Returns what the seed did, or why it failed.
fn run_seed(seed: u64, has_marks: bool) -> Result<Counts, String> {
    let mut world = World::new(seed, has_marks);
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| world.run()));
    // The hook refers to the file system, which would otherwise never be freed.
    world.fs.restart();
    outcome.map(|()| world.counts).map_err(|panic| {
        let why = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        let (why, next) = (why.unwrap_or("a panic"), seed + 1);
        format!("{why}\n  DISK_SEEDS={seed}..{next} cargo test --workspace --test disk seeded")
    })
}

#[test]
fn no_fault_loses_what_was_confirmed() {
    run_seeds(false);
}

#[test]
fn no_fault_leaves_a_mark_or_a_watermark_behind_what_was_confirmed() {
    run_seeds(true);
}

/// Runs the seeds that `DISK_SEEDS` names, or else those of CI.
fn run_seeds(has_marks: bool) {
    let seeds = std::env::var("DISK_SEEDS").map_or(CI_SEEDS, |range| {
        let (first, end) = range.split_once("..").expect("a range, such as 0..1000");
        first.parse().expect("a number")..end.parse().expect("a number")
    });
    let replays = if seeds.clone().count() == 1 { REPLAYS } else { 1 };
    let queue = Mutex::new(seeds.clone().flat_map(|seed| std::iter::repeat_n(seed, replays)));
    let take_seed = || queue.lock().unwrap().next();
    let work = || std::iter::from_fn(take_seed).map(|seed| run_seed(seed, has_marks)).collect::<Vec<_>>();
    let outcomes: Vec<_> = std::thread::scope(|scope| {
        // A seed spends much of its time waiting for the disk's threads.
        let threads = 2 * std::thread::available_parallelism().map_or(1, usize::from);
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });

    let (mut totals, mut failures) = (Counts::new(), Vec::new());
    for outcome in outcomes {
        match outcome {
            Ok(counts) => counts.into_iter().for_each(|(what, n)| *totals.entry(what).or_default() += n),
            Err(failure) => failures.push(failure),
        }
    }
    println!("seeds {seeds:?}: {totals:?}");
    assert!(failures.is_empty(), "{} runs failed:\n{}", failures.len(), failures.join("\n"));
    if seeds == CI_SEEDS {
        let reached = totals.values().filter(|&&times| times > 0).count();
        assert_eq!(
            reached,
            if has_marks { 12 } else { 10 },
            "some kind of fault never took effect: {totals:?}"
        );
    }
}
