//! Keeping, releasing and listing snapshots.
//!
//! The keys that a keep or a release names only say where to look first. Once a group has named the snapshot, the step must be taken
//! for all its readable keys, which may need another round. So a request that succeeds holds in every group.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::Fences;
use rightlink_wire::{
    Failure, FailureKind, OpenSnapshot, Outcome, Reason, SnapshotId, SnapshotWish, Snapshots,
};

use super::{Round, Sequel, Task, epoch_of, shown};
use crate::Format;
use crate::env::Context;
use crate::message::snapshots::{PinReport, PinStep};
use crate::ops::records::pins::after;
use crate::state::{Pin, PinOrder};

pub struct Keeping {
    step: PinStep,
    is_release: bool,
    asked: Fences,
    reach: Reach,
    /// The pin, with the earliest time that a group has for it.
    found: Option<Pin>,
    /// Some group has answered for keys without naming the pin.
    is_missed: bool,
    /// Some readable keys whose group no longer has the pin.
    lapsed: Option<Fences>,
}

/// Which keys the present round is over.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Asked,
    /// The groups of those know nothing of the snapshot.
    All,
    /// The snapshot's own, without its gaps.
    Readable,
}

impl Keeping {
    pub(super) fn begin(request: &Snapshots, id: SnapshotId, span: Duration, env: &Context) -> (Task, Round) {
        let (asked, is_release) = (request.keys(), span.is_zero());
        let step = if env.format() >= Format::V11 {
            PinStep::Order(PinOrder { snapshot: Some(id), by: request.requester, nonce: request.nonce }, span)
        } else {
            PinStep::Keep(id, (!is_release).then(|| after(span, env)))
        };
        let round = Round::new(step.clone(), &asked, &[]);
        let keeping = Keeping {
            step,
            is_release,
            asked,
            reach: Reach::Asked,
            found: None,
            is_missed: false,
            lapsed: None,
        };
        (Task::Keep(Box::new(keeping)), round)
    }

    /// Returns false if the group's pin has not been kept, as when a handoff has only just brought it.
    pub fn hear(&mut self, report: &PinReport) -> bool {
        let Some(pin) = report.pins.first() else {
            self.is_missed |= report.coverage != 0 && !self.is_release;
            if let Some(found) =
                self.found.as_ref().filter(|_| self.reach == Reach::Readable && !self.is_release)
            {
                let lacked = |keys: Fences| report.extents.iter().find_map(|extent| extent.intersect(&keys));
                self.lapsed = self.lapsed.take().or_else(|| found.snapshot.readable().find_map(lacked));
            }
            return true;
        };
        let is_done = match &self.step {
            PinStep::Order(order, _) => self.is_release || pin.ext.keeps.contains(&order.nonce),
            step => !matches!(step, PinStep::Keep(_, Some(until)) if pin.until != *until),
        };
        if is_done {
            let found = self.found.get_or_insert_with(|| pin.clone());
            found.until = found.until.min(pin.until);
        }
        is_done
    }

    /// Whether it has found the snapshot, and the round is over other keys than can be read at that.
    pub fn has_found_other_keys(&self) -> bool {
        let differs = |pin: &Pin| pin.snapshot.keys != self.asked || !pin.snapshot.gaps.is_empty();
        match self.reach {
            Reach::Asked => self.found.as_ref().is_some_and(differs),
            Reach::All => self.found.is_some(),
            Reach::Readable => false,
        }
    }

    pub(super) fn end_round(&mut self, gaps: Vec<Fences>, env: &Context) -> Sequel {
        let (gap, none) = (gaps.into_iter().next(), Sequel::Reply(Outcome::Snapshots(Vec::new())));
        let Some(pin) = &self.found else {
            return match (self.reach, gap) {
                (Reach::Asked, Some(gap)) => {
                    Sequel::Down(gap, "the snapshot may still be open for these keys")
                }
                (Reach::Asked, None) if self.asked != Fences::all() => {
                    self.reach = Reach::All;
                    Sequel::GoOn(Round::new(self.step.clone(), &Fences::all(), &[]), Duration::ZERO)
                }
                // The caller may have no right to know which keys those are.
                (Reach::All, Some(_)) => Sequel::Reply(Outcome::failed(
                    FailureKind::Unavailable,
                    "the snapshot may still be open for other keys, whose group is down",
                )),
                _ => none,
            };
        };
        if pin.snapshot.epoch != epoch_of(env) && !self.is_release {
            return none;
        }
        if self.has_found_other_keys() || (self.is_missed && self.reach == Reach::Asked) {
            self.reach = Reach::Readable;
            let mut round = Round::new(self.step.clone(), &pin.snapshot.keys, &pin.snapshot.gaps);
            round.tiling.ask_for_lists();
            return Sequel::GoOn(round, Duration::ZERO);
        }
        match (gap, self.lapsed.take()) {
            (Some(gap), _) if self.is_release => {
                Sequel::Down(gap, "the snapshot is not released for these keys")
            }
            (Some(gap), _) => Sequel::Down(gap, "the snapshot is not kept for these keys"),
            (None, Some(keys)) => {
                let text = "the snapshot has ended for these keys, and is kept only for others";
                let failure = Failure::new(FailureKind::Unavailable, Reason::SnapshotTooOld.saying(text));
                Sequel::Reply(Outcome::Failed(Failure { range: Some(keys), ..failure }))
            }
            (None, None) => Sequel::Reply(Outcome::Snapshots(vec![self.answer(pin.clone(), env)])),
        }
    }

    /// Shows only the keys that were asked about, which the caller's role allows. If the snapshot has none of them, they are a gap.
    fn answer(&self, pin: Pin, env: &Context) -> OpenSnapshot {
        let mut open = shown(pin, env);
        if !open.snapshot.narrow(|keys| keys.intersect(&self.asked)) {
            (open.snapshot.keys, open.snapshot.gaps) = (self.asked.clone(), vec![self.asked.clone()]);
        }
        OpenSnapshot { time_left: if self.is_release { Duration::ZERO } else { open.time_left }, ..open }
    }
}

/// Begins to end all that an opening has made. A group that misses this drops the pin when its time is up.
pub(super) fn withdraw(request: &Snapshots) -> (Task, Round) {
    let order = PinOrder { snapshot: None, by: request.requester, nonce: request.nonce };
    (Task::Drop, Round::new(PinStep::Order(order, Duration::ZERO), &request.keys(), &[]))
}

pub struct Listing {
    allows_gaps: bool,
    /// Each with the earliest time that a group has for it.
    pins: BTreeMap<SnapshotId, Pin>,
}

impl Listing {
    pub(super) fn begin(request: &Snapshots) -> (Task, Round) {
        let listing =
            Listing { allows_gaps: request.wish == SnapshotWish::ListReachable, pins: BTreeMap::new() };
        (Task::List(listing), Round::new(PinStep::List, &request.keys(), &[]))
    }

    pub fn hear(&mut self, report: &PinReport) {
        for pin in &report.pins {
            let known = self.pins.entry(pin.snapshot.id).or_insert_with(|| pin.clone());
            known.until = known.until.min(pin.until);
        }
    }

    pub(super) fn end_round(&mut self, gaps: Vec<Fences>, env: &Context) -> Sequel {
        if let Some(gap) = gaps.into_iter().next().filter(|_| !self.allows_gaps) {
            return Sequel::Down(gap, "the snapshots of these keys cannot be listed");
        }
        let pins = std::mem::take(&mut self.pins).into_values();
        let mut all =
            Vec::from_iter(pins.filter(|pin| pin.snapshot.epoch == epoch_of(env)).map(|pin| shown(pin, env)));
        all.sort_by_key(|open| (open.snapshot.revision, open.snapshot.opened_at));
        Sequel::Reply(Outcome::Snapshots(all))
    }
}
