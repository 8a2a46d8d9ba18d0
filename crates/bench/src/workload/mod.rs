//! What is asked, when, and which answers are right. Nothing here knows of sockets, threads or any one store.
//!
//! No record is kept. A key follows from its slot on a depot's time line (`depot`), a value from its key
//! (`record`), and one bit for each slot says that its insert was acknowledged (`marks`).

mod check;
mod depot;
mod layout;
mod marks;
mod record;
mod retention;
mod stretches;

use std::ops::Range;
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fastrand::Rng;
use rightlink_wire::{Op, PREFIX_BYTES, Scan, Where, Write};

use crate::args::{Args, CoolDown, Traffic};
pub use check::{Check, Progress};
use check::{Expected, Fate, Known};
use depot::{Depot, Era, Slot, fraction};
pub(crate) use record::MIN_VALUE_BYTES;
use record::{Edition, mix};
use retention::Retention;
pub use stretches::Stretch;

/// Whether some run of the generator made this key.
pub fn is_invented(key: &[u8]) -> bool {
    record::Key::recognise(key).is_some()
}

/// How far apart scanners' clocks are.
pub const CLOCK_SKEW: Duration = Duration::from_millis(50);
const RECENT: Duration = Duration::from_secs(1);
/// However slow a depot is, this many slots count as recent.
const MIN_RECENT_SLOTS: u64 = 64;
const SHORT_SCAN_ROWS: u32 = 20;
const LONG_SCAN_ROWS: u32 = 2000;
/// Under retention, the share of lookups that ask for a record which must be gone.
const OVERDUE_LOOKUPS: f64 = 0.01;
const HOT_KEYS: u64 = 4;
/// The preloaded records are dated as if they had come in at Tollgate's own rate.
const PAST_INSERTS_PER_SECOND: f64 = 150_000.0;
/// A seed stands for a second in the year that begins here, 2026.
const SEEDED_EPOCH: Duration = Duration::from_secs(1_767_225_600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Insert,
    Lookup,
    Scan,
}

pub struct Workload {
    depots: Vec<Depot>,
    traffic: Traffic,
    retention: Option<Retention>,
    /// When the cool-down begins, in nanoseconds, and how many times further apart operations are from then on.
    cool_down: Option<(f64, f64)>,
    /// Marks this run's overwrites. Unlike all else it is random even with a seed.
    signature: u32,
    /// The depots and slots of the inserts whose outcome is unknown.
    doubts: Mutex<Vec<(usize, Slot)>>,
}

/// One scanner's place in its depot's time line.
#[derive(Clone, Copy, Debug)]
pub struct Scanner {
    depot: usize,
    is_at_busiest_depot: bool,
    next: Slot,
    clock_behind_nanos: u64,
}

pub struct Task {
    pub op: Op,
    pub check: Check,
}

/// One of a scanner's operations that has fallen due. It is small, because millions may be waiting to be sent.
#[derive(Clone, Copy, Debug)]
pub struct Pending(Slot);

impl Scanner {
    pub fn is_at_busiest_depot(&self) -> bool {
        self.is_at_busiest_depot
    }
}

impl Workload {
    pub fn new(args: &Args) -> Workload {
        let shard = args.large.shard;
        let seed = args.seed.unwrap_or_else(|| fastrand::u64(..));
        let retention = args.retention.map(Retention);
        let origin = match args.seed.filter(|_| retention.is_none()) {
            Some(seed) => SEEDED_EPOCH + Duration::from_secs(mix(seed, 0) % (365 * 86_400)),
            None => SystemTime::UNIX_EPOCH.elapsed().unwrap_or(SEEDED_EPOCH),
        };
        let mut shares = layout::zipf_shares(args.depots, args.traffic.zipf);
        // The past is the same whichever depot is busy now, so that later runs can read one preload.
        let records = layout::apportion(args.past_records(), &shares);
        shares.rotate_right(args.traffic.busiest as usize - 1);
        // A cool-down lengthens the time line by a little, and that part of it is then played slowly.
        let (mut span, mut cool_down) = (args.duration, None);
        if let Some(CoolDown { rate, duration }) = args.traffic.cool_down {
            let slowdown = args.rate as f64 / rate as f64;
            span += duration.div_f64(slowdown);
            cool_down = Some((args.duration.as_nanos() as f64, slowdown));
        }
        let deal = if args.large.by_depot { layout::deal_by_depot } else { layout::deal_evenly };
        let assignments = deal(args.clients, args.rate as f64 * span.as_secs_f64(), &shares, shard);
        let depot = |number: u32| {
            let index = number as usize - 1;
            let layout::Assignment { scanners, operations } = assignments[index];
            let past = Era {
                seed: mix(seed, number.into()),
                slots: records[index],
                origin_nanos: origin.as_nanos() as u64,
                gap_nanos: 1e9 * args.past_records() as f64
                    / PAST_INSERTS_PER_SECOND
                    / records[index].max(1) as f64,
            };
            let present = Era {
                seed: mix(past.seed, shard.index.into()),
                slots: operations,
                origin_nanos: (origin + args.large.later_by).as_nanos() as u64,
                gap_nanos: span.as_nanos() as f64 / operations.max(1) as f64,
            };
            Depot::new(number, scanners, past, present, retention)
        };
        Workload {
            depots: (1..=args.depots).map(depot).collect(),
            traffic: args.traffic.clone(),
            retention,
            cool_down,
            signature: fastrand::u32(1..),
            doubts: Mutex::default(),
        }
    }

    /// In the order of their depots.
    pub fn scanners(&self) -> impl Iterator<Item = Scanner> {
        let busiest = self.traffic.busiest;
        self.depots.iter().enumerate().flat_map(move |(index, depot)| {
            (0..depot.scanners).map(move |turn| Scanner {
                depot: index,
                is_at_busiest_depot: depot.number == busiest,
                next: Slot(Slot::NOW.0 + turn),
                clock_behind_nanos: mix(depot.present.seed ^ 2, turn) % CLOCK_SKEW.as_nanos() as u64,
            })
        })
    }

    /// How long after the start the scanner's next operation is due, if it has one left.
    pub fn due(&self, scanner: &Scanner) -> Option<Duration> {
        (scanner.next < self.depots[scanner.depot].slots().end)
            .then(|| self.due_at(scanner, Pending(scanner.next)))
    }

    /// How long after the start one of the scanner's operations is due.
    pub fn due_at(&self, scanner: &Scanner, Pending(slot): Pending) -> Duration {
        let depot = &self.depots[scanner.depot];
        // Without a phase of its own, each depot would fire its first slot at the start.
        let turn = (slot.0 - Slot::NOW.0) as f64 + fraction(depot.present.seed);
        let nanos = match (turn * depot.present.gap_nanos, self.cool_down) {
            (nanos, Some((from, slowdown))) if nanos > from => from + (nanos - from) * slowdown,
            (nanos, _) => nanos,
        };
        let nanos = nanos as u64 + scanner.clock_behind_nanos;
        let burst = self.traffic.burst_every.map_or(1, |period| period.as_nanos() as u64);
        Duration::from_nanos(nanos - nanos % burst)
    }

    /// Takes the scanner's next operation.
    pub fn take(&self, scanner: &mut Scanner) -> Pending {
        let slot = scanner.next;
        scanner.next.0 += self.depots[scanner.depot].scanners;
        Pending(slot)
    }

    /// Returns a key in the range that an operation will most likely ask for, at a fraction of the cost of its task.
    pub fn likely_key(&self, scanner: &Scanner, Pending(slot): Pending) -> [u8; record::KEY_BYTES] {
        let (depot, (kind, mut rng)) = (&self.depots[scanner.depot], self.draw(scanner.depot, slot));
        let (live, hot) = (self.oldest_live(depot, slot)..slot, self.hot_slot(depot, &mut rng));
        let read =
            || (kind != Kind::Insert).then(|| self.slot_to_read(depot, live, &mut rng, pick_blindly))?;
        depot.key(hot.or_else(read).unwrap_or(slot), &self.traffic).0.0
    }

    fn oldest_live(&self, depot: &Depot, now: Slot) -> Slot {
        self.retention.map_or(depot.slots().start, |retention| retention.oldest_live(depot, now))
    }

    fn hot_slot(&self, depot: &Depot, rng: &mut Rng) -> Option<Slot> {
        (rng.f64() < self.traffic.hot_keys && depot.past.slots > 0)
            .then(|| Slot(Slot::NOW.0 - rng.u64(1..=HOT_KEYS.min(depot.past.slots))))
    }

    fn slot_to_read(&self, depot: &Depot, live: Range<Slot>, rng: &mut Rng, pick: Pick) -> Option<Slot> {
        let old =
            (rng.f64() < self.traffic.old_reads).then(|| pick(depot, self.any_age(live.clone(), rng), rng));
        old.flatten().or_else(|| recent(depot, live, rng, pick))
    }

    /// Says what an operation asks. Call it only when the operation is about to be sent, since what has been
    /// acknowledged by then is what the answer must show.
    pub fn task(&self, scanner: &Scanner, Pending(slot): Pending) -> Task {
        let index = scanner.depot;
        let (kind, mut rng) = self.draw(index, slot);
        let depot = &self.depots[index];
        let (live, hot) = (self.oldest_live(depot, slot)..slot, self.hot_slot(depot, &mut rng));
        if kind == Kind::Insert {
            let overwrites = rng.f64() < self.traffic.overwrites;
            return match hot.or_else(|| overwrites.then(|| recent(depot, live, &mut rng, pick)).flatten()) {
                Some(target) => {
                    self.put(index, target, Edition(u64::from(self.signature) << 32 | slot.0 & 0xFFFF_FFFF))
                }
                None => self.put(index, slot, Edition::ORIGINAL),
            };
        }
        // A depot that has no record yet is asked for one that does not exist.
        let target = hot.or_else(|| self.slot_to_read(depot, live, &mut rng, pick)).unwrap_or(slot);
        match kind {
            Kind::Scan if rng.f64() < self.traffic.long_scans => self.scan(index, target, LONG_SCAN_ROWS),
            Kind::Scan => self.scan(index, target, SHORT_SCAN_ROWS),
            _ if self.traffic.by_parcel > 0.0 && rng.f64() < self.traffic.by_parcel => {
                self.where_is(index, target, self.due_at(scanner, Pending(slot)))
            }
            _ => self.get_overdue(index, slot, &mut rng).unwrap_or_else(|| self.get(index, target)),
        }
    }

    /// The kind of an operation that is given up unsent.
    pub fn kind(&self, scanner: &Scanner, Pending(slot): Pending) -> Kind {
        self.draw(scanner.depot, slot).0
    }

    /// A lookup at the scanner's right edge, to open the connection that it will need.
    pub fn greeting(&self, scanner: &Scanner) -> Op {
        self.get(scanner.depot, Slot::NOW).op
    }

    /// Returns a lookup of one of the preloaded records of the scanner's depot, if that has any.
    pub fn old_greeting(&self, scanner: &Scanner) -> Option<Op> {
        let depot = &self.depots[scanner.depot];
        let slot = pick_blindly(depot, depot.slots().start..Slot::NOW, &mut Rng::new())?;
        Some(self.get(scanner.depot, slot).op)
    }

    fn draw(&self, depot: usize, slot: Slot) -> (Kind, Rng) {
        let mut rng = Rng::with_seed(mix(self.depots[depot].present.seed, slot.0));
        let kind = match rng.f64() {
            draw if draw < self.traffic.mix.inserts => Kind::Insert,
            draw if draw < self.traffic.mix.inserts + self.traffic.mix.scans => Kind::Scan,
            _ => Kind::Lookup,
        };
        (kind, rng)
    }

    /// Chooses the preloaded slots or the later ones, so that every record is about as likely as any other.
    fn any_age(&self, live: Range<Slot>, rng: &mut Rng) -> Range<Slot> {
        let divide = live.start.max(Slot::NOW);
        let preloaded = (divide.0 - live.start.0) as f64;
        let inserted = (live.end.0 - divide.0) as f64 * self.inserts_per_slot();
        let in_past = rng.f64() * (preloaded + inserted) < preloaded;
        if in_past { live.start..divide } else { divide..live.end }
    }

    fn inserts_per_slot(&self) -> f64 {
        self.traffic.mix.inserts * (1.0 - self.traffic.overwrites) * (1.0 - self.traffic.hot_keys)
    }

    fn put(&self, depot: usize, slot: Slot, edition: Edition) -> Task {
        let (key, _) = self.depots[depot].key(slot, &self.traffic);
        let value = match self.traffic.json_values {
            true => key.json_value(edition),
            false => key.value(edition, self.traffic.value_bytes as usize),
        };
        let write = Write::Put { key: key.to_bytes(), value };
        Task { op: Op::Write { id: None, write }, check: Check::written(depot, slot, edition) }
    }

    fn get(&self, depot: usize, slot: Slot) -> Task {
        let (key, _) = self.depots[depot].key(slot, &self.traffic);
        let expected = Expected { key, known: Known::now(&self.depots[depot], slot.word()).of(slot) };
        Task { op: Op::Get { key: key.to_bytes() }, check: Check::value(depot, expected) }
    }

    /// Looks a record up by its parcel, so long `after_start`. Each invented parcel has one scan.
    fn where_is(&self, depot: usize, slot: Slot, after_start: Duration) -> Task {
        let (key, _) = self.depots[depot].key(slot, &self.traffic);
        let expected = Expected { key, known: Known::now(&self.depots[depot], slot.word()).of(slot) };
        Task { op: self.where_op(key), check: Check::whereabouts(depot, expected, after_start) }
    }

    fn where_op(&self, key: record::Key) -> Op {
        let (parcel, max_staleness) = (key.to_bytes().slice(PREFIX_BYTES..), self.traffic.max_staleness);
        Op::Where(Box::new(Where { parcel, max_staleness, ..Where::default() }))
    }

    /// Now and then, a lookup of a record that must have expired.
    fn get_overdue(&self, index: usize, now: Slot, rng: &mut Rng) -> Option<Task> {
        let depot = &self.depots[index];
        let overdue = self.retention.filter(|_| rng.f64() < OVERDUE_LOOKUPS)?.overdue(depot, now);
        let slot = pick(depot, overdue.clone(), rng).filter(|slot| overdue.contains(slot))?;
        let (key, on_time) = depot.key(slot, &self.traffic);
        let check = Check::value(index, Expected { key, known: Fate::Expired });
        on_time.then(|| Task { op: Op::Get { key: key.to_bytes() }, check })
    }

    fn scan(&self, index: usize, slot: Slot, rows: u32) -> Task {
        let depot = &self.depots[index];
        let (key, on_time) = depot.key(slot, &self.traffic);
        let to = Some(Bytes::copy_from_slice(&(depot.number + 1).to_be_bytes()));
        let scan = Scan { from: key.to_bytes(), to, reverse: false, max_rows: rows, max_bytes: 0 };
        // Half as many again as the rows should span. Of a key that is out of place we know no neighbours.
        let slots =
            if on_time { (1.5 * f64::from(rows) / self.inserts_per_slot().max(0.05)) as u64 } else { 1 };
        Task {
            op: Op::Scan(scan.clone()),
            check: Check::rows(index, depot, slot..Slot(slot.0 + slots), scan),
        }
    }
}

/// A record of the last second. If the run has inserted none, the end of the preload stands in.
fn recent(depot: &Depot, live: Range<Slot>, rng: &mut Rng, pick: Pick) -> Option<Slot> {
    let before = |end: Slot, era: &Era| {
        let slots = era.slots_in(RECENT).max(MIN_RECENT_SLOTS);
        Slot(end.0.saturating_sub(slots)).max(live.start)..end
    };
    pick(depot, before(live.end, &depot.present), rng)
        .or_else(|| pick(depot, before(Slot::NOW, &depot.past), rng))
}

type Pick = fn(&Depot, Range<Slot>, &mut Rng) -> Option<Slot>;

/// The slot at which [`pick`] would first look.
fn pick_blindly(_: &Depot, slots: Range<Slot>, rng: &mut Rng) -> Option<Slot> {
    (!slots.is_empty()).then(|| Slot(rng.u64(slots.start.0..slots.end.0)))
}

/// An acknowledged record at or just after a random slot in the range.
fn pick(depot: &Depot, slots: Range<Slot>, rng: &mut Rng) -> Option<Slot> {
    const TRIES: usize = 4;
    (0..if slots.is_empty() { 0 } else { TRIES }).find_map(|_| {
        let slot = Slot(rng.u64(slots.start.0..slots.end.0));
        let following = depot.acknowledged(slot.word()) >> (slot.0 % 64);
        (following != 0).then(|| Slot(slot.0 + u64::from(following.trailing_zeros())))
    })
}
