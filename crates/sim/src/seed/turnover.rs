//! A last act for some seeds: retention is switched on, and the faults begin again, with one wall clock that
//! jumps about, and spells in which all of them are far ahead. Then everything is deleted, and the tree must shrink to nothing.
//!
//! Each dated key is put once, and the history is told of a delete with an unknown outcome that begins when the
//! key's time is up. So the usual check finds a record that went early, and one that came back.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::admin::Chore;
use rightlink_protocol::{MachineId, Time, TimeOfDay};
use rightlink_tree::Fences;
use rightlink_wire::{Op, Outcome, Scan, Write};

use super::nemesis::Nemesis;
use super::{Plan, SnapshotReader, Workload, millis, pick};
use crate::world::{ClientKind, Crash, Fault, World};
use crate::{Broken, Violation};

/// Merges begin only after a few seconds, and they too should meet faults.
const LENGTH: Duration = Duration::from_secs(6);
const PATIENCE: Duration = Duration::from_secs(90);
const TIMEOUT: Duration = Duration::from_secs(2);
const LONGEST_STRAGGLE: Duration = Duration::from_secs(5);
const DEPOTS: u32 = 3;
const YEAR_MICROS: i64 = 365 * 86_400 * 1_000_000;

pub fn stage(
    plan: &Plan,
    world: &mut World,
    workload: &mut Workload,
    rng: &mut Rng,
) -> Result<(), Violation> {
    let mut scanners = Scanners { retention: millis(&[300, 1500], rng), keys: Vec::new(), rng: rng.fork() };
    let liar = pick(&world.machines(), rng);
    set_retention(scanners.retention, liar, world)?;
    let recoveries = world.roster().recoveries();
    world.hold(Chore::Moves, Duration::ZERO);

    let (mut nemesis, end) = (Nemesis::new(plan, workload, rng.fork()), world.now() + LENGTH);
    let mut jumps = Jumps { until: None, rng: Rng::with_seed(plan.setup.seed) };
    let mut snapshots = plan.has_snapshots.then(|| SnapshotReader::new(plan, world, rng.fork()));
    while world.now() < end {
        snapshots.iter_mut().try_for_each(|reader| reader.step(world))?;
        jumps.step(world)?;
        // A machine that is all alone has nobody to contradict it.
        if rng.u8(..30) == 0 && plan.setup.machines > 1 {
            let error = pick(&[YEAR_MICROS, YEAR_MICROS, 1_000_000, 0, -YEAR_MICROS], rng);
            world.inject(Fault::WallClock(liar, error))?;
        }
        scanners.step(world, workload);
        workload.step(world)?;
        nemesis.step(world)?;
    }
    nemesis.finish(world)?;
    jumps.end(world)?;
    world.inject(Fault::WallClock(liar, YEAR_MICROS * i64::from(plan.setup.machines > 1)))?;
    world.await_groups()?;
    workload.drain(world)?;
    // The operator may have had to fork. That turns the retention off, and advises setting it again.
    if world.roster().recoveries() != recoveries {
        set_retention(scanners.retention, liar, world)?;
    }
    demand_expiry(world)?;
    snapshots.map_or(Ok(()), |reader| reader.finish(world))?;
    world.read_back(rng.bool())?;
    // A put that is still on its way, even one that its client has given up, would outlive the last clear.
    world.check_history()?;
    world.run_for(LONGEST_STRAGGLE)?;
    demand_shrinking(world)
}

fn set_retention(span: Duration, at: MachineId, world: &mut World) -> Result<(), Violation> {
    insist("the retention was not set", world, |world| {
        let request = world.retention(span, &format!("0-{}", DEPOTS - 1));
        Ok(world.ask(at, &request)?.is_some())
    })
}

/// Spells in which every wall clock is ahead, so that no machine can contradict another.
struct Jumps {
    until: Option<Time>,
    rng: Rng,
}

impl Jumps {
    fn step(&mut self, world: &mut World) -> Result<(), Violation> {
        match self.until {
            Some(until) if world.now() >= until => self.end(world),
            None if self.rng.u16(..500) == 0 => self.begin(world),
            _ => Ok(()),
        }
    }

    /// Half of the jumps happen while no machine runs, so that none sees its own clock move.
    fn begin(&mut self, world: &mut World) -> Result<(), Violation> {
        self.until = Some(world.now() + millis(&[300, 1000, 2000], &mut self.rng));
        let (error, restarts) = (pick(&[YEAR_MICROS, 3_600_000_000], &mut self.rng), self.rng.bool());
        let mut stopped = world.machines();
        stopped.retain(|&machine| restarts && world.machine(machine).is_some());
        let faults = (stopped.iter().map(|&machine| Fault::Crash(machine, Crash::Kill)))
            .chain(world.machines().into_iter().map(|machine| Fault::WallClock(machine, error)))
            .chain(stopped.iter().map(|&machine| Fault::Restart(machine)));
        faults.into_iter().try_for_each(|fault| world.inject(fault))
    }

    fn end(&mut self, world: &mut World) -> Result<(), Violation> {
        self.until = None;
        world.machines().into_iter().try_for_each(|machine| world.inject(Fault::WallClock(machine, 0)))
    }
}

struct Scanners {
    retention: Duration,
    keys: Vec<Bytes>,
    rng: Rng,
}

impl Scanners {
    fn step(&mut self, world: &mut World, workload: &mut Workload) {
        let key = self.new_key(world);
        let recent = self.keys.len().saturating_sub(pick(&[20, 200, usize::MAX], &mut self.rng));
        self.keys.push(key.clone());
        let (from, reverse) = (self.keys[self.rng.usize(recent..self.keys.len())].clone(), self.rng.bool());
        let read = match self.rng.bool() {
            true => Op::Get { key: from },
            false => Op::Scan(Scan { from, to: Some(bound(DEPOTS)), reverse, max_rows: 7, max_bytes: 0 }),
        };
        for op in [workload.put(key), read] {
            world.submit(pick(workload.clients(), &mut self.rng), op, TIMEOUT);
        }
    }

    fn new_key(&mut self, world: &mut World) -> Bytes {
        let late =
            if self.rng.u8(..10) == 0 { self.rng.u64(..2 * self.retention.as_micros() as u64) } else { 0 };
        let scanned = Time::from_micros(world.now().as_micros().saturating_sub(late));
        let prefix =
            [&bound(self.rng.u32(..DEPOTS))[..], &World::time_of_day(scanned).0.to_be_bytes()].concat();
        if self.rng.u8(..50) == 0 {
            // With no parcel it is not a dated key, and must outlive its neighbours.
            return prefix.into();
        }
        let key: Bytes = [prefix, format!("p{}", self.keys.len()).into()].concat().into();
        world.allow_expiry(&key, scanned + self.retention);
        key
    }
}

fn bound(depot: u32) -> Bytes {
    Bytes::copy_from_slice(&depot.to_be_bytes())
}

fn demand_expiry(world: &mut World) -> Result<(), Violation> {
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let mut scan =
        Scan { from: Bytes::new(), to: Some(bound(DEPOTS)), reverse: false, max_rows: 0, max_bytes: 0 };
    insist("records outlive the retention", world, |world| {
        while let Ok(Outcome::Page(page)) = world.call(client, Op::Scan(scan.clone()), TIMEOUT)?.result
            && page.rows.iter().all(|(key, _)| TimeOfDay::of_key(key).is_none())
        {
            let Some(cursor) = page.cursor else { return Ok(true) };
            scan.resume(cursor);
        }
        Ok(false)
    })
}

fn demand_shrinking(world: &mut World) -> Result<(), Violation> {
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let tables = Vec::from_iter(world.roster().tables().iter().map(|table| table.id.keys()));
    for Scan { mut from, to, .. } in [Fences::all()].iter().chain(&tables).map(Scan::of) {
        insist("the tree could not be cleared", world, |world| {
            loop {
                let write = Write::Clear { from: from.clone(), to: to.clone() };
                match world.call(client, Op::Write { id: None, write }, TIMEOUT)?.result {
                    Ok(Outcome::Cleared { cursor: Some(cursor) }) => from = cursor,
                    ending => return Ok(ending.is_ok()),
                }
            }
        })?;
    }
    let shrunk = insist("an empty tree has more than one node on a level", world, |world| {
        world.check_tree()?;
        Ok(world.nodes().all(|node| node.fact.fences.low.is_empty() && node.right.is_none()))
    });
    world.nodes().cloned().collect::<Vec<_>>().iter().for_each(|node| world.remark(format_args!("{node:?}")));
    shrunk?;
    world.settle()?;
    world.read_back(false).map(drop)
}

pub(super) fn insist(
    complaint: &str,
    world: &mut World,
    mut is_done: impl FnMut(&mut World) -> Result<bool, Violation>,
) -> Result<(), Violation> {
    let deadline = world.now() + PATIENCE;
    while !is_done(world)? {
        if world.now() >= deadline {
            return Err(Broken::Progress.by(complaint));
        }
        world.run_for(Duration::from_millis(250))?;
    }
    Ok(())
}
