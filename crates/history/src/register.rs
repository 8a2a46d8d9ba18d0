//! Whether the accesses to one key are linearizable, decided without a search.
//!
//! Values are unique, so each read names its put. Take a put together with its reads (Gibbons and Korach,
//! *Testing Shared Memories*, 1997). If one of them ended before another began, the key must have had that
//! value all the time in between: a *hold*. If not, all of them can happen at one instant, anywhere in the
//! interval that they share. Holds may not overlap, and everything else must find an instant outside them.
//!
//! Absence is the one value that is not unique: a miss does not say which delete it saw. So we sweep through
//! time and do everything as late as it can be done. Outside holds an absent key suits every read, so a late
//! delete is never worse than an early one: it serves more misses, and hides more puts.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::ViolationKind;
use crate::record::{Digest, Operation, OperationId, Status};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    Put(Digest),
    Delete,
    Found(Digest),
    Missed,
}

/// What one operation did to one key.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Access {
    pub operation: OperationId,
    pub effect: Effect,
    pub status: Status,
    pub interval: Interval,
}

/// Starts are even and ends are odd, so that a start and an end at the same time overlap and never tie.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Interval {
    pub start: u64,
    pub end: u64,
}

pub(crate) const FOREVER: u64 = u64::MAX;

impl Access {
    pub fn new(id: OperationId, operation: &Operation, effect: Effect) -> Access {
        let double = |time: u64| time.saturating_mul(2);
        let end =
            if operation.status == Status::Ok { double(operation.timing.completed) | 1 } else { FOREVER };
        let interval = Interval { start: double(operation.timing.invoked), end };
        Access { operation: id, effect, status: operation.status, interval }
    }

    /// The value that was put or found.
    pub fn value(&self) -> Option<Digest> {
        match self.effect {
            Effect::Put(value) | Effect::Found(value) => Some(value),
            _ => None,
        }
    }
}

pub(crate) fn check(accesses: &[Access]) -> Result<(), ViolationKind> {
    let (mut holds, mut duties, mut deletes) = (Vec::new(), Vec::new(), Vec::new());
    for shared in shared_intervals(accesses)? {
        if shared.end < shared.start {
            holds.push(Interval { start: shared.end, end: shared.start });
        } else if shared.end != FOREVER {
            duties.push(Duty { interval: shared, kind: DutyKind::Put });
        }
    }
    let holds = Holds::new(holds)?;
    for access in accesses.iter().filter(|access| access.status != Status::Refused) {
        let interval = access.interval;
        match access.effect {
            Effect::Missed => duties.push(Duty { interval, kind: DutyKind::Miss }),
            Effect::Delete => deletes.push(holds.clip(interval).ok_or(ViolationKind::StaleRead)?),
            Effect::Put(_) | Effect::Found(_) => {}
        }
    }
    for duty in &mut duties {
        let lost =
            if duty.kind == DutyKind::Miss { ViolationKind::LostWrite } else { ViolationKind::StaleRead };
        duty.interval = holds.clip(duty.interval).ok_or(lost)?;
    }
    if !duties.iter().any(|duty| duty.kind == DutyKind::Miss) {
        return Ok(());
    }
    duties.extend(holds.0.iter().map(|hold| Duty::hold(hold.start)));
    Sweep::new(deletes).run(duties)
}

/// For each value, the latest start and the earliest end among its put and its reads.
fn shared_intervals(accesses: &[Access]) -> Result<Vec<Interval>, ViolationKind> {
    let mut valued: Vec<&Access> = accesses.iter().filter(|access| access.value().is_some()).collect();
    valued.sort_unstable_by_key(|access| access.value());
    let mut intervals = Vec::new();
    for same in valued.chunk_by(|a, b| a.value() == b.value()) {
        let is_put = |access: &Access| matches!(access.effect, Effect::Put(_));
        let live = || same.iter().filter(|access| access.status != Status::Refused);
        let mut puts = live().filter(|access| is_put(access));
        let Some(put) = puts.next() else {
            match (live().next(), same.iter().any(|access| is_put(access))) {
                (None, _) => continue,
                (Some(_), true) => return Err(ViolationKind::RefusedWriteApplied),
                (Some(_), false) => return Err(ViolationKind::UnwrittenValue),
            }
        };
        if puts.next().is_some() {
            return Err(ViolationKind::ValueNotUnique);
        }
        let shared = live().fold(put.interval, |shared, access| Interval {
            start: shared.start.max(access.interval.start),
            end: shared.end.min(access.interval.end),
        });
        if shared.end < put.interval.start {
            return Err(ViolationKind::ReadBeforeWrite);
        }
        intervals.push(shared);
    }
    Ok(intervals)
}

/// The times during which the key's value is known, in order.
struct Holds(Vec<Interval>);

impl Holds {
    fn new(mut holds: Vec<Interval>) -> Result<Holds, ViolationKind> {
        holds.sort_unstable_by_key(|hold| hold.start);
        if holds.windows(2).any(|pair| pair[1].start < pair[0].end) {
            return Err(ViolationKind::StaleRead);
        }
        Ok(Holds(holds))
    }

    /// Ends the interval at its last instant outside a hold, if it has one.
    fn clip(&self, interval: Interval) -> Option<Interval> {
        let begun = self.0.partition_point(|hold| hold.start <= interval.end);
        let end = match self.0[..begun].last() {
            Some(hold) if interval.end < hold.end => hold.start,
            _ => interval.end,
        };
        (interval.start < end).then_some(Interval { start: interval.start, end })
    }
}

/// Something that must have happened by the end of its interval.
struct Duty {
    interval: Interval,
    kind: DutyKind,
}

/// In the order in which duties that end together are met.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum DutyKind {
    Miss,
    Put,
    Hold,
}

impl Duty {
    fn hold(start: u64) -> Duty {
        Duty { interval: Interval { start, end: start }, kind: DutyKind::Hold }
    }
}

struct Sweep {
    /// Deletes that have not begun, the earliest last.
    coming: Vec<Interval>,
    /// The ends of the deletes that have begun and are unspent.
    deletes: BinaryHeap<Reverse<u64>>,
    /// `FOREVER` while the key is absent.
    last_absent: u64,
    /// A put that had begun by then can hide just before that write.
    last_write: u64,
}

impl Sweep {
    fn new(mut coming: Vec<Interval>) -> Sweep {
        coming.sort_unstable_by_key(|delete| Reverse(delete.start));
        Sweep { coming, deletes: BinaryHeap::new(), last_absent: FOREVER, last_write: 0 }
    }

    fn run(mut self, mut duties: Vec<Duty>) -> Result<(), ViolationKind> {
        duties.sort_unstable_by_key(|duty| (duty.interval.end, duty.kind));
        for Duty { interval: Interval { start, end: now }, kind } in duties {
            self.advance(now);
            match kind {
                DutyKind::Miss if self.last_absent > start => {}
                DutyKind::Miss => {
                    // Spend the delete that would expire first.
                    if self.deletes.pop().is_none() {
                        return Err(ViolationKind::LostWrite);
                    }
                    self.delete(now);
                }
                DutyKind::Put if self.last_write > start => {}
                DutyKind::Put | DutyKind::Hold => {
                    self.last_absent = self.last_absent.min(now);
                    self.last_write = now;
                }
            }
        }
        Ok(())
    }

    /// Takes in the deletes that have begun, and applies those that can wait no longer.
    fn advance(&mut self, now: u64) {
        while let Some(delete) = self.coming.pop_if(|delete| delete.start < now) {
            self.deletes.push(Reverse(delete.end));
        }
        let mut expired = None;
        while self.deletes.peek().is_some_and(|&Reverse(end)| end <= now) {
            expired = self.deletes.pop().map(|Reverse(end)| end);
        }
        if let Some(end) = expired {
            self.delete(end);
        }
    }

    fn delete(&mut self, now: u64) {
        self.last_absent = FOREVER;
        self.last_write = now;
    }
}
