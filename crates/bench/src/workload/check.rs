//! Judges each answer by what had been acknowledged, to any client, when the request was sent.
//!
//! The cluster may hold anything besides. A row of another run must still verify, and any other row must be
//! in order and in bounds. This finds lost, stale, misplaced and damaged records at full speed. Which of two
//! overwrites came last it cannot tell; that is for `rightlink-history`.

use std::ops::Range;
use std::time::Duration;

use rightlink_wire::{Op, Outcome, PREFIX_BYTES, Page, Scan, Whereabouts};

use super::depot::{Depot, Slot};
use super::record::{Edition, Key, show};
use super::{Kind, Workload};

/// What the answer to one operation must be.
pub struct Check {
    depot: usize,
    answer: Answer,
}

pub enum Progress {
    Done,
    /// The page was short, or had a gap. Send this, and judge its answer with the same check.
    Continue(Op),
}

enum Answer {
    Written {
        slot: Slot,
        edition: Edition,
    },
    Value(Expected),
    /// It was due so long after the start of the run.
    Whereabouts(Expected, Duration),
    Rows(Box<RowsCheck>),
}

#[derive(Clone, Copy)]
pub(super) struct Expected {
    pub key: Key,
    pub known: Fate,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Unsure,
    /// Other runs with the same seed may have overwritten it.
    Preloaded,
    Inserted,
    Overwritten,
    /// So long ago that it must be gone.
    Expired,
}

/// The marks of 64 slots at one moment.
#[derive(Clone, Copy)]
pub(super) struct Known {
    acknowledged: u64,
    overwritten: u64,
}

struct RowsCheck {
    /// What is left of the scan.
    scan: Scan,
    first: Slot,
    /// The slots that have not been looked for yet.
    slots: Range<Slot>,
    /// From the word of `first` on.
    known: Vec<Known>,
    /// The next row that may not be passed over.
    awaited: Option<Expected>,
}

impl Known {
    pub fn now(depot: &Depot, word: u64) -> Known {
        Known { acknowledged: depot.acknowledged(word), overwritten: depot.overwritten.word(word) }
    }

    pub fn of(self, slot: Slot) -> Fate {
        match (self.acknowledged & slot.bit() != 0, self.overwritten & slot.bit() != 0) {
            (false, _) => Fate::Unsure,
            (true, true) => Fate::Overwritten,
            (true, false) if slot < Slot::NOW => Fate::Preloaded,
            (true, false) => Fate::Inserted,
        }
    }
}

impl Check {
    pub(super) fn written(depot: usize, slot: Slot, edition: Edition) -> Check {
        Check { depot, answer: Answer::Written { slot, edition } }
    }

    pub(super) fn value(depot: usize, expected: Expected) -> Check {
        Check { depot, answer: Answer::Value(expected) }
    }

    pub(super) fn whereabouts(depot: usize, expected: Expected, after_start: Duration) -> Check {
        Check { depot, answer: Answer::Whereabouts(expected, after_start) }
    }

    pub(super) fn rows(index: usize, depot: &Depot, slots: Range<Slot>, scan: Scan) -> Check {
        let known = (slots.start.word()..=slots.end.word()).map(|word| Known::now(depot, word)).collect();
        let rows = RowsCheck { scan, first: slots.start, slots, known, awaited: None };
        Check { depot: index, answer: Answer::Rows(Box::new(rows)) }
    }

    pub fn kind(&self) -> Kind {
        match self.answer {
            Answer::Written { .. } => Kind::Insert,
            Answer::Value(_) | Answer::Whereabouts(..) => Kind::Lookup,
            Answer::Rows(_) => Kind::Scan,
        }
    }

    /// The operation may or may not have been carried out. If it is an insert, reading back will find out.
    pub fn leave_in_doubt(&self, workload: &Workload) {
        if let Answer::Written { slot, edition: Edition::ORIGINAL } = self.answer {
            workload.doubts.lock().expect("no thread has panicked").push((self.depot, slot));
        }
    }

    /// Whether it is a put whose key is old enough for a refusal to be the right answer.
    pub fn may_have_expired(&self, workload: &Workload) -> bool {
        let Answer::Written { slot, .. } = self.answer else { return false };
        let (key, _) = workload.depots[self.depot].key(slot, &workload.traffic);
        workload.retention.is_some_and(|retention| retention.may_have_removed(&key))
    }

    /// Says what is wrong with the answer, if anything is. From here on, reads must show this write.
    pub fn judge(&mut self, workload: &Workload, outcome: &Outcome) -> Result<Progress, String> {
        let depot = &workload.depots[self.depot];
        match (&mut self.answer, outcome) {
            (Answer::Written { slot, edition: Edition::ORIGINAL }, Outcome::Written) => {
                depot.inserted.set(*slot)
            }
            (Answer::Written { slot, .. }, Outcome::Written) => depot.overwritten.set(*slot),
            (Answer::Value(expected), Outcome::Value(value)) => {
                expected.judge(workload, value.as_deref()).map_err(|wrong| format!("lookup: {wrong}"))?;
            }
            (Answer::Whereabouts(expected, _), Outcome::Whereabouts(page)) if page.gap.is_some() => {
                return Ok(Progress::Continue(workload.where_op(expected.key)));
            }
            (Answer::Whereabouts(expected, after_start), Outcome::Whereabouts(page)) => {
                let verdict = expected.judge_whereabouts(workload, page, *after_start);
                verdict.map_err(|wrong| format!("lookup by parcel: {wrong}"))?;
            }
            (Answer::Rows(rows), Outcome::Page(page)) => {
                let progress = rows.judge(workload, depot, page);
                return progress.map_err(|wrong| format!("scan from {}: {wrong}", show(&rows.scan.from)));
            }
            _ => return Err(format!("{:?} was answered with {outcome:?}", self.kind())),
        }
        Ok(Progress::Done)
    }
}

impl Expected {
    /// The times of acknowledgements are not kept, so a stale answer need only have what was there before the run.
    fn judge_whereabouts(
        &self,
        workload: &Workload,
        page: &Whereabouts,
        after_start: Duration,
    ) -> Result<(), String> {
        let staleness = page.staleness.unwrap_or_default();
        if staleness > workload.traffic.max_staleness {
            return Err(format!("the answer is {staleness:?} behind, and has no gap"));
        }
        let is_foreign = |key: &[u8]| key.get(PREFIX_BYTES..) != Some(&self.key.0[PREFIX_BYTES..]);
        if let Some((key, _)) = page.scans.iter().find(|(key, _)| is_foreign(key)) {
            return Err(format!("{} is of another parcel", show(key)));
        }
        let value = page.scans.iter().find(|(key, _)| *key == self.key.0).map(|(_, value)| value);
        let is_due = staleness.is_zero() || (self.known == Fate::Preloaded && staleness <= after_start);
        if value.is_some() || is_due { self.judge(workload, value) } else { Ok(()) }
    }

    fn judge(&self, workload: &Workload, value: Option<&[u8]>) -> Result<(), String> {
        let is_ours = |edition: Edition| edition.0 >> 32 == u64::from(workload.signature);
        let problem = match (value.map(|value| self.key.edition_of(value)), self.known) {
            (None, Fate::Unsure | Fate::Expired) => return Ok(()),
            (None, _)
                if workload.retention.is_some_and(|retention| retention.may_have_removed(&self.key)) =>
            {
                return Ok(());
            }
            (Some(_), Fate::Expired) => "is still there, though it expired long ago",
            (None, _) => "is missing, though its insert was acknowledged",
            (Some(None), _) => "has a value that was never written to it",
            (Some(Some(Edition::ORIGINAL)), Fate::Overwritten) => {
                "has its first value, though an overwrite was acknowledged"
            }
            (Some(Some(edition)), Fate::Inserted) if edition != Edition::ORIGINAL && !is_ours(edition) => {
                "has an earlier run's value, though this run's insert was acknowledged"
            }
            _ => return Ok(()),
        };
        Err(format!("{} {problem}", show(&self.key.0)))
    }
}

impl RowsCheck {
    fn judge(&mut self, workload: &Workload, depot: &Depot, page: &Page) -> Result<Progress, String> {
        let mut previous = None;
        for (key, value) in page.rows.iter() {
            self.scan.max_rows = self.scan.max_rows.checked_sub(1).ok_or("more rows than were asked for")?;
            if key < &self.scan.from[..] || self.scan.to.as_deref().is_some_and(|to| key >= to) {
                return Err(format!("{} is out of bounds", show(key)));
            }
            if previous.replace(key).is_some_and(|previous| previous >= key) {
                return Err(format!("{} is repeated or out of order", show(key)));
            }
            self.require_none_before(workload, depot, Some(key))?;
            let expected = self.awaited.take_if(|expected| expected.key.0 == key);
            let foreign = || Key::recognise(key).map(|key| Expected { key, known: Fate::Unsure });
            expected.or_else(foreign).map_or(Ok(()), |expected| expected.judge(workload, Some(value)))?;
        }
        self.require_none_before(workload, depot, page.cursor.as_deref())?;
        let Some(cursor) = &page.cursor else { return Ok(Progress::Done) };
        if *cursor < self.scan.from || previous.is_some_and(|last| last >= &cursor[..]) {
            return Err(format!("the cursor {} goes back", show(cursor)));
        }
        self.scan.resume(cursor.clone());
        let done = self.scan.max_rows == 0 || self.scan.is_empty();
        Ok(if done { Progress::Done } else { Progress::Continue(Op::Scan(self.scan.clone())) })
    }

    /// The scan has reached `bound`, or its end. No acknowledged key may be left behind.
    fn require_none_before(
        &mut self,
        workload: &Workload,
        depot: &Depot,
        bound: Option<&[u8]>,
    ) -> Result<(), String> {
        loop {
            self.await_next(workload, depot);
            match self.awaited.take_if(|passed| bound.is_none_or(|bound| passed.key.0[..] < *bound)) {
                Some(passed) => passed.judge(workload, None)?,
                None => return Ok(()),
            }
        }
    }

    fn await_next(&mut self, workload: &Workload, depot: &Depot) {
        while self.awaited.is_none() && !self.slots.is_empty() {
            let slot = self.slots.start;
            self.slots.start.0 += 1;
            let known = self.known[(slot.word() - self.first.word()) as usize].of(slot);
            if known != Fate::Unsure {
                let (key, on_time) = depot.key(slot, &workload.traffic);
                self.awaited = (on_time || slot == self.first).then_some(Expected { key, known });
            }
        }
    }
}
