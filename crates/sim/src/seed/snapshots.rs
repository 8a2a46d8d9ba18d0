//! A client that opens snapshots, reads at them and releases them, while the workload and the faults go on.
//!
//! The history judges what it is told. This judges what it is refused: a snapshot may be too old only for a cause,
//! even if it lasts only by a keep. None may outlive its release, and in a healed cluster none may have a gap.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::client::Error;
use rightlink_protocol::{Moment, Time};
use rightlink_tree::Fences;
use rightlink_wire::{
    AtSnapshot, Grouping, Op, Outcome, Reason, Scan, Snapshot, SnapshotId, SnapshotWish, Snapshots, Summary,
    Wanted,
};

use super::increments::Increments;
use super::plan::{Plan, Theme};
use super::{atomics, conditions, fills, loss, millis, pick, upgrade};
use crate::world::{ClientKind, ClientNo, Ended, Ticket, World};
use crate::{Broken, Violation};

const TIMEOUT: Duration = Duration::from_secs(5);
const LONG: Duration = Duration::from_secs(3600);
/// Some snapshots are opened for only this long, and then kept through other keys than their own.
const BRIEF: Duration = Duration::from_secs(2);
const MOST_OPEN: usize = 4;
const MOST_CALLS: usize = 4;
const ONE_SEED_IN: u8 = 8;

/// Draws a further cluster for some seeds.
pub(super) fn draw(seed: u64) -> Option<(Plan, Rng)> {
    (Rng::with_seed(seed ^ 0x736e_6170).u8(..ONE_SEED_IN) == 0).then(|| draw_always(seed))
}

/// Draws a cluster of one of the other kinds, and gives it a reader of snapshots.
pub(super) fn draw_always(seed: u64) -> (Plan, Rng) {
    let mut own = Rng::with_seed(!seed ^ 0x736e_6170);
    let usual: fn(u64) -> _ = |seed| {
        let mut rng = Rng::with_seed(seed);
        Plan::draw_further(1, &mut rng, |_| true).map(|plan| (plan, rng))
    };
    let draw = pick(
        &[usual, usual, usual, conditions::draw, fills::draw, atomics::draw, loss::draw, upgrade::draw],
        &mut own,
    );
    let (mut plan, rng) = std::iter::repeat_with(|| own.u64(..)).find_map(draw).expect("some seed has one");
    if own.bool() {
        super::plan::draw_segments(&mut plan.setup.limits, &mut own);
    }
    let has_readers = own.u8(..4) == 0;
    (Plan { has_snapshots: true, has_tracker: has_readers, has_mirror: has_readers, ..plan }, rng)
}

pub struct SnapshotReader {
    client: ClientNo,
    rng: Rng,
    open: Vec<Open>,
    /// Those whose release has succeeded.
    released: Vec<Snapshot>,
    /// Those whose release it has asked for.
    releasing: Vec<Snapshot>,
    calls: Vec<(Ticket, Time)>,
    /// Keys that it has seen, from which it draws those of lookups and bounds.
    keys: Vec<Bytes>,
    next_opening: Time,
    /// Whether the plan may cost history in ways that leave no trace, as by taking two disks of a group back.
    is_lenient: bool,
    increments: Option<Increments>,
}

struct Open {
    snapshot: Snapshot,
    /// It must be readable until then.
    safe_until: Time,
}

impl SnapshotReader {
    pub(super) fn new(plan: &Plan, world: &mut World, rng: Rng) -> SnapshotReader {
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let (open, calls, keys, next_opening) = (Vec::new(), Vec::new(), vec![Bytes::new()], world.now());
        SnapshotReader {
            client,
            rng,
            open,
            released: Vec::new(),
            releasing: Vec::new(),
            calls,
            keys,
            next_opening,
            is_lenient: plan.theme != Theme::Faults,
            increments: matches!(plan.theme, Theme::Faults | Theme::Loss).then(|| Increments::new(client)),
        }
    }

    pub fn step(&mut self, world: &mut World) -> Result<(), Violation> {
        for (ticket, began) in std::mem::take(&mut self.calls) {
            match world.take_ended(ticket) {
                Some(ended) => {
                    self.handle(ended, began, world)?.into_iter().for_each(|op| self.submit(op, world))
                }
                None => self.calls.push((ticket, began)),
            }
        }
        let open = self.open.iter().map(|open| &open.snapshot);
        self.increments.as_mut().map_or(Ok(()), |increments| increments.step(open, world))?;
        if world.now() >= self.next_opening {
            self.next_opening = world.now() + millis(&[0, 5, 100, 400], &mut self.rng);
            if self.open.len() >= MOST_OPEN {
                let released = self.rng.usize(1..self.open.len());
                self.submit(release(&self.open[released].snapshot), world);
                self.releasing.push(self.open.remove(released).snapshot);
            }
            let keys = if self.rng.u8(..4) == 0 { self.draw_range() } else { Fences::all() };
            let keep = pick(&[LONG, LONG, BRIEF, Duration::from_millis(300)], &mut self.rng);
            self.submit(Op::Snapshots(Box::new(Snapshots::of(&keys, SnapshotWish::Open(keep)))), world);
        } else if self.calls.len() < MOST_CALLS && !self.open.is_empty() && self.rng.u8(..4) == 0 {
            let read = self.draw_read();
            self.submit(read, world);
        }
        Ok(())
    }

    /// Reads all of every snapshot that is still open in a healed cluster, and releases every one, even those that it was never given.
    pub fn finish(mut self, world: &mut World) -> Result<(), Violation> {
        for (ticket, began) in std::mem::take(&mut self.calls) {
            if let Ok(ended) = world.wait(ticket) {
                self.handle(ended, began, world)?;
            }
        }
        for snapshot in Vec::from_iter(self.open.iter().map(|open| open.snapshot.clone())) {
            for keys in snapshot.readable() {
                let count = Op::Summary(Box::new(Summary::of(&keys, Wanted::Counts(Grouping::Total))));
                let scan = || Op::Scan(Scan::of(&keys));
                for (op, wants_differences) in [(scan(), false), (count, false), (scan(), true)] {
                    let mut next = Some(at(snapshot.id, op, wants_differences));
                    while let Some(op) = next {
                        let began = world.now();
                        let ended = world.call(self.client, op, TIMEOUT)?;
                        next = self.handle(ended, began, world)?;
                    }
                }
            }
        }
        let list = Op::Snapshots(Box::new(Snapshots::of(&Fences::all(), SnapshotWish::List)));
        let opening = Op::Snapshots(Box::new(Snapshots::of(&Fences::all(), SnapshotWish::Open(LONG))));
        if let Ok(Outcome::Snapshots(opened)) = world.call(self.client, opening, TIMEOUT)?.result
            && !opened[0].snapshot.gaps.is_empty()
            && !self.is_beyond_judging(&opened[0].snapshot, world)
        {
            return Err(Broken::Progress.by(format!("in a healed cluster, {opened:?} has a gap")));
        }
        if let Ok(Outcome::Snapshots(all)) = world.call(self.client, list, TIMEOUT)?.result {
            let is_listed = |released: &&Snapshot| all.iter().any(|open| open.snapshot.id == released.id);
            // Before format 11 a group keeps the pin of keys that have left, and they may come back.
            if let Some(released) = self.released.iter().find(is_listed)
                && world.setup().format >= rightlink_protocol::Format::V11
                && !self.is_beyond_judging(released, world)
            {
                return Err(Broken::Progress.by(format!("{released:?} has outlived its release")));
            }
            for open in all {
                world.call(
                    self.client,
                    release(&Snapshot { keys: Fences::all(), ..open.snapshot }),
                    TIMEOUT,
                )?;
            }
        }
        Ok(())
    }

    fn submit(&mut self, op: Op, world: &mut World) {
        self.calls.push((world.submit(self.client, op, TIMEOUT), world.now()));
    }

    fn draw_key(&mut self) -> Bytes {
        self.keys[self.rng.usize(..self.keys.len())].clone()
    }

    fn draw_range(&mut self) -> Fences {
        let (from, to) = (self.draw_key(), self.draw_key());
        Fences::new(&from, (to > from).then_some(&to))
    }

    fn draw_read(&mut self) -> Op {
        let snapshot = self.open[self.rng.usize(..self.open.len())].snapshot.clone();
        let keys = if self.rng.bool() { self.draw_range() } else { snapshot.keys };
        let scan =
            Scan { reverse: self.rng.bool(), max_rows: pick(&[3, 20, 0], &mut self.rng), ..Scan::of(&keys) };
        let (op, wants_differences) = match self.rng.u8(..8) {
            0 => (Op::Get { key: self.draw_key() }, false),
            1 => (Op::Lookup { key: self.draw_key() }, false),
            2 => (Op::Summary(Box::new(Summary::of(&keys, Wanted::Counts(Grouping::Total)))), false),
            kind => (Op::Scan(scan), kind == 3),
        };
        at(snapshot.id, op, wants_differences)
    }

    /// Returns the request that follows, such as for the next page.
    fn handle(&mut self, ended: Ended, began: Time, world: &World) -> Result<Option<Op>, Violation> {
        match (ended.op, ended.result) {
            (Op::Snapshots(request), Ok(Outcome::Snapshots(opened))) => {
                let [open] = &opened[..] else { return Ok(None) };
                // The cluster's clock may run fast, and leaps when machines start.
                let safe_until = |keep| if keep == LONG { began + keep / 4 } else { began };
                match request.wish {
                    SnapshotWish::Open(keep) => {
                        self.open
                            .push(Open { snapshot: open.snapshot.clone(), safe_until: safe_until(keep) });
                        if keep == BRIEF {
                            let keeping =
                                Snapshots::of(&self.draw_range(), SnapshotWish::Keep(open.snapshot.id, LONG));
                            return Ok(Some(Op::Snapshots(Box::new(keeping))));
                        }
                    }
                    SnapshotWish::Keep(id, Duration::ZERO) => {
                        self.released.extend(self.releasing.extract_if(.., |snapshot| snapshot.id == id))
                    }
                    SnapshotWish::Keep(id, keep) => {
                        let kept = self.open.iter_mut().filter(|open| open.snapshot.id == id);
                        kept.for_each(|open| open.safe_until = safe_until(keep));
                    }
                    _ => {}
                }
            }
            (Op::AtSnapshot(mut read), Ok(outcome)) => match (&mut read.op, outcome) {
                (Op::Scan(scan), Outcome::Page(page)) => {
                    self.keys.extend(
                        self.rng.choice(Vec::from_iter(page.rows.iter())).map(|row| row.0.to_vec().into()),
                    );
                    let Some(cursor) = page.cursor else { return Ok(None) };
                    scan.resume(cursor);
                    return Ok(Some(Op::AtSnapshot(read)));
                }
                (Op::Summary(summary), Outcome::Summary(page)) => {
                    let Some(end) = page.end else { return Ok(None) };
                    summary.from = end;
                    return Ok(Some(Op::AtSnapshot(read)));
                }
                _ => {}
            },
            (Op::AtSnapshot(read), Err(Error::Invalid(why))) if why.reason == Reason::SnapshotTooOld => {
                let open = self.open.iter().find(|open| open.snapshot.id == read.snapshot);
                let point = read.op.point().expect("a read has a place");
                if let Some(Open { snapshot, safe_until }) = open
                    && snapshot.readable().any(|keys| keys.covers(point))
                    && world.now() < *safe_until
                    && !self.has_cause_to_refuse(snapshot, world)
                {
                    return Err(Broken::Progress.by(format!("for no cause, {:?} was told: {why}", read.op)));
                }
            }
            _ => {}
        }
        Ok(None)
    }

    fn has_cause_to_refuse(&self, snapshot: &Snapshot, world: &World) -> bool {
        self.is_beyond_judging(snapshot, world)
            || world.coverage().reached.contains_key(&Moment::HistoryGivenUp)
    }

    fn is_beyond_judging(&self, snapshot: &Snapshot, world: &World) -> bool {
        let roster = world.roster();
        self.is_lenient
            || world.exceeds_fault_model()
            || (snapshot.epoch.cluster, snapshot.epoch.recovery)
                != (roster.cluster.0, u16::from(roster.recoveries()).into())
    }
}

pub(super) fn at(snapshot: SnapshotId, op: Op, wants_differences: bool) -> Op {
    Op::AtSnapshot(Box::new(AtSnapshot { snapshot, op, wants_differences }))
}

fn release(snapshot: &Snapshot) -> Op {
    Op::Snapshots(Box::new(Snapshots::of(&snapshot.keys, SnapshotWish::Keep(snapshot.id, Duration::ZERO))))
}
