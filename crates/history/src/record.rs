//! The record itself, kept small enough for tens of millions of operations: each key is stored once, and
//! values only as digests.

use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::quality::FixedState;
use indexmap::IndexSet;
use rightlink_tree::Fences;
use rightlink_wire::{Condition, Conditional, Op, Outcome, Page, Scan, Write};

use crate::revisions::Note;

/// Who ran an operation, and when, on one clock that all clients share. Any unit will do. Operations that
/// touch at one instant count as concurrent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    pub client: u32,
    /// No later than the first attempt was sent.
    pub invoked: u64,
    /// No earlier than the answer arrived.
    pub completed: u64,
}

/// What the client told its caller.
#[derive(Clone, Copy, Debug)]
pub enum Ending<'a> {
    /// Never [`Outcome::Failed`], which speaks of one attempt only.
    Ok(&'a Outcome),
    /// Nothing was changed, and nothing will be.
    Refused,
    /// It may have taken effect, or may yet at any later time. Also for what never ended.
    Unknown,
}

/// Everything that the clients of one cluster did.
#[derive(Default)]
pub struct History {
    keys: IndexSet<Box<[u8]>, FixedState>,
    pub(crate) operations: Vec<Operation>,
    rows: Vec<Row>,
    /// Only operations with a revision or a condition have one.
    pub(crate) notes: HashMap<OperationId, Note, FixedState>,
    /// The keys that retention may remove.
    expiring: HashSet<u32, FixedState>,
    /// When the writes in doubt lapsed, for those that had a deadline.
    pub(crate) lapses: HashMap<OperationId, u64, FixedState>,
    pub(crate) losses: Vec<crate::loss::Loss>,
    pub(crate) atomics: crate::atomic::Atomics,
    pub(crate) snapshots: crate::snapshots::Views,
    /// By what share a span may be longer than a machine's clock has measured it.
    pub(crate) clock_slack: f64,
}

/// A key or a bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct KeyId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct OperationId(pub u32);

/// Stands for a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Digest(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    Ok,
    Refused,
    Unknown,
}

pub(crate) struct Operation {
    pub timing: Timing,
    pub status: Status,
    pub action: Action,
}

pub(crate) enum Action {
    Put {
        key: KeyId,
        value: Digest,
    },
    Delete {
        key: KeyId,
    },
    Clear {
        from: KeyId,
        to: Option<KeyId>,
        cursor: Option<KeyId>,
    },
    Get {
        key: KeyId,
        value: Option<Digest>,
    },
    Scan(Box<ScanPage>),
    /// The answer was of a kind that the request cannot have.
    Misanswered(Box<str>),
}

pub(crate) struct ScanPage {
    pub from: KeyId,
    pub to: Option<KeyId>,
    pub reverse: bool,
    pub max_rows: u32,
    pub cursor: Option<KeyId>,
    rows: Range<usize>,
}

#[derive(Clone, Copy)]
pub(crate) struct Row {
    pub key: KeyId,
    pub value: Digest,
}

impl History {
    pub fn new() -> History {
        History::default()
    }

    /// Adds an operation, with all its retries. Each page of a scan is an operation.
    ///
    /// A clear removes each key before its cursor exactly once while it runs, and no other. If its outcome is
    /// unknown, it may remove any key of its range once.
    pub fn record(&mut self, timing: Timing, op: &Op, ending: Ending<'_>) {
        match (op, ending) {
            (Op::Write { write: Write::Atomic(atomic), .. }, _) => {
                return self.record_atomic(timing, atomic, ending);
            }
            (Op::Scan(scan), Ending::Ok(Outcome::Page(page))) => {
                let (from, to, cursor) = (&scan.from[..], scan.to.as_deref(), page.cursor.as_deref());
                let covered = match scan.reverse {
                    true => Fences::new(cursor.unwrap_or(from), to),
                    false => Fences::new(from, cursor.or(to)),
                };
                let unbalanced = crate::unbalanced(&covered, page.rows.iter());
                self.atomics.unbalanced.extend(unbalanced.into_iter().map(|partition| (partition, timing)));
            }
            _ => {}
        }
        self.record_each_key(timing, op, ending)
    }

    /// Does the same for an operation that need not have met all its keys at one moment.
    pub(crate) fn record_each_key(&mut self, timing: Timing, op: &Op, ending: Ending<'_>) {
        assert!(timing.invoked <= timing.completed, "an operation ended before it began: {timing:?}");
        if let Op::Write { write: Write::Fill(fill), .. } = op {
            // A group may decline a fill for reasons of its own, so that says nothing of the keys.
            let ending = if let Ending::Ok(Outcome::Kept) = ending { Ending::Refused } else { ending };
            for (key, value) in fill.rows().iter() {
                let write = Write::Conditional(Conditional {
                    key: key.to_vec().into(),
                    value: Some(value.to_vec().into()),
                    condition: Some(Condition::Absent),
                    wants_revision: false,
                });
                self.record(timing, &Op::Write { id: None, write }, ending);
            }
            return;
        }
        let note = Note::of(op, ending);
        let (status, outcome) = match ending {
            Ending::Ok(_) if note.is_some_and(|note| note.is_unmet) => (Status::Refused, None),
            Ending::Ok(outcome) => (Status::Ok, Some(outcome)),
            Ending::Refused => (Status::Refused, None),
            Ending::Unknown => (Status::Unknown, None),
        };
        let action = match (op, outcome) {
            (Op::Where(request), Some(Outcome::Whereabouts(page))) => {
                return self.record_whereabouts(timing, request, page);
            }
            (Op::Snapshots(request), Some(outcome)) => return self.record_opening(timing, request, outcome),
            (Op::AtSnapshot(read), Some(answer)) => match self.record_at_snapshot(timing, read, answer) {
                Ok(()) => return,
                Err(problem) => Action::misanswered(&(problem, op), outcome),
            },
            (Op::Snapshots(_) | Op::AtSnapshot(_), None) => return,
            (
                Op::Locate { .. } | Op::Changes(_) | Op::Summary(_) | Op::Sweep(_) | Op::Admin(_) | Op::Ping,
                _,
            )
            | (Op::Get { .. } | Op::Lookup { .. } | Op::Scan(_) | Op::Where(_), None) => return,
            (Op::Write { write: Write::PutIfAbsent { .. }, .. }, Some(Outcome::Kept)) => return,
            (Op::Lookup { key }, Some(Outcome::Found { value, .. })) => {
                Action::Get { key: self.intern(key), value: Some(Digest::of(value)) }
            }
            (Op::Get { key } | Op::Lookup { key }, Some(Outcome::Value(value))) => {
                Action::Get { key: self.intern(key), value: value.as_deref().map(Digest::of) }
            }
            (Op::Scan(scan), Some(Outcome::Page(page))) => Action::Scan(Box::new(self.page(scan, page))),
            (Op::Write { write, .. }, _) => self.write(write, outcome),
            _ => Action::misanswered(op, outcome),
        };
        let id = self.push(timing, status, action);
        self.notes.extend(note.map(|note| (id, note)));
        self.relate_to_atomics(id, note.and_then(|note| note.revision));
    }

    pub(crate) fn push(&mut self, timing: Timing, status: Status, action: Action) -> OperationId {
        self.operations.push(Operation { timing, status, action });
        OperationId(self.operations.len() as u32 - 1)
    }

    /// Retention may remove the key's record at any time from `due` on. That is a delete which never ended, by
    /// no client.
    pub fn allow_expiry(&mut self, key: &[u8], due: u64) {
        let timing = Timing { client: u32::MAX, invoked: due, completed: due };
        let key = self.intern(key);
        self.expiring.insert(key.0);
        self.operations.push(Operation { timing, status: Status::Unknown, action: Action::Delete { key } });
    }

    /// Whether [`History::allow_expiry`] has named this key.
    pub fn may_expire(&self, key: &[u8]) -> bool {
        self.keys.get_index_of(key).is_some_and(|id| self.expiring.contains(&(id as u32)))
    }

    /// How many operations are on record. Failed reads say nothing, and are not kept.
    pub fn len(&self) -> usize {
        self.operations.len()
    }

    pub fn is_empty(&self) -> bool {
        self.operations.is_empty()
    }

    fn write(&mut self, write: &Write, outcome: Option<&Outcome>) -> Action {
        match (write, outcome) {
            (
                Write::Put { key, value } | Write::PutIfAbsent { key, value },
                None | Some(Outcome::Written),
            ) => Action::Put { key: self.intern(key), value: Digest::of(value) },
            (Write::Delete { key }, None | Some(Outcome::Written)) => {
                Action::Delete { key: self.intern(key) }
            }
            (
                Write::Conditional(Conditional { key, value, .. }),
                None | Some(Outcome::Written | Outcome::Revised(_)),
            ) => {
                let key = self.intern(key);
                value
                    .as_ref()
                    .map_or(Action::Delete { key }, |value| Action::Put { key, value: Digest::of(value) })
            }
            (Write::Clear { from, to }, None) => {
                Action::Clear { from: self.intern(from), to: self.bound(to.as_deref()), cursor: None }
            }
            (Write::Clear { from, to }, Some(Outcome::Cleared { cursor })) => Action::Clear {
                from: self.intern(from),
                to: self.bound(to.as_deref()),
                cursor: self.bound(cursor.as_deref()),
            },
            _ => Action::misanswered(write, outcome),
        }
    }

    fn page(&mut self, scan: &Scan, page: &Page) -> ScanPage {
        let first = self.rows.len();
        for (key, value) in page.rows.iter() {
            let row = Row { key: self.intern(key), value: Digest::of(value) };
            self.rows.push(row);
        }
        ScanPage {
            from: self.intern(&scan.from),
            to: self.bound(scan.to.as_deref()),
            reverse: scan.reverse,
            max_rows: if scan.max_rows == 0 { Scan::MAX_ROWS } else { scan.max_rows.min(Scan::MAX_ROWS) },
            cursor: self.bound(page.cursor.as_deref()),
            rows: first..self.rows.len(),
        }
    }

    pub(crate) fn intern(&mut self, key: &[u8]) -> KeyId {
        let index = self.keys.get_index_of(key).unwrap_or_else(|| self.keys.insert_full(key.into()).0);
        KeyId(u32::try_from(index).expect("a history holds fewer than 2^32 keys"))
    }

    fn bound(&mut self, bound: Option<&[u8]>) -> Option<KeyId> {
        bound.map(|key| self.intern(key))
    }

    pub(crate) fn key(&self, id: KeyId) -> &[u8] {
        &self.keys[id.0 as usize]
    }

    pub(crate) fn key_ids(&self) -> impl Iterator<Item = KeyId> {
        (0..self.keys.len() as u32).map(KeyId)
    }

    pub(crate) fn operation(&self, id: OperationId) -> &Operation {
        &self.operations[id.0 as usize]
    }

    pub(crate) fn operations(&self) -> impl Iterator<Item = (OperationId, &Operation)> {
        (0..).map(OperationId).zip(&self.operations)
    }

    pub(crate) fn rows(&self, page: &ScanPage) -> &[Row] {
        &self.rows[page.rows.clone()]
    }
}

impl Action {
    fn misanswered(request: &impl std::fmt::Debug, outcome: Option<&Outcome>) -> Action {
        Action::Misanswered(format!("{request:?} was answered with {outcome:?}").into())
    }
}

impl Digest {
    pub fn of(value: &[u8]) -> Digest {
        Digest(FixedState::default().hash_one(value))
    }
}
