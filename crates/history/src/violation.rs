//! A broken promise, told so that a person can verify it by eye.

use std::fmt;

use crate::record::{Action, Digest, History, KeyId, Operation, OperationId, Status};
use crate::register::{Access, Effect};

/// Evidence beyond this many lines is counted and not shown.
const MAX_LINES: usize = 40;

#[derive(Clone, PartialEq, Eq)]
pub struct Violation {
    pub kind: ViolationKind,
    /// The key that is not linearizable. A malformed answer has none.
    pub key: Option<Vec<u8>>,
    /// The few operations that cannot all be right, one on each line.
    pub evidence: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViolationKind {
    Malformed(&'static str),
    UnwrittenValue,
    RefusedWriteApplied,
    ReadBeforeWrite,
    StaleRead,
    LostWrite,
    LateWrite,
    RevisionReused,
    RevisionsOutOfOrder,
    ConditionIgnored,
    ConditionFailedWrongly,
    PartOfAtomic,
    /// The fault is the workload's, not the store's.
    ValueNotUnique,
}

impl Violation {
    pub(crate) fn of_key(
        history: &History,
        key: KeyId,
        kind: ViolationKind,
        accesses: Vec<Access>,
    ) -> Violation {
        let tell = |access: &Access| {
            let operation = history.operation(access.operation);
            let effect = match (access.effect, &operation.action) {
                (Effect::Found(value), Action::Scan(_)) => format!(", which has the key with {value}"),
                (Effect::Missed, Action::Scan(_)) => ", which lacks the key".to_owned(),
                _ => String::new(),
            };
            let note = history.notes.get(&access.operation).map_or(String::new(), ToString::to_string);
            line(history, operation) + &effect + &note
        };
        Violation {
            kind,
            key: Some(history.key(key).to_vec()),
            evidence: accesses.iter().map(tell).collect(),
        }
    }

    pub(crate) fn of_page(history: &History, id: OperationId, problem: &'static str) -> Violation {
        let operation = history.operation(id);
        let mut evidence = vec![line(history, operation)];
        if let Action::Scan(page) = &operation.action {
            evidence
                .extend(history.rows(page).iter().map(|row| format!("row {}", show(history.key(row.key)))));
        }
        Violation { kind: ViolationKind::Malformed(problem), key: None, evidence }
    }
}

fn line(history: &History, operation: &Operation) -> String {
    let key = |id: KeyId| show(history.key(id));
    let span = |from, to: Option<KeyId>| format!("[{}, {})", key(from), to.map_or("end".to_owned(), key));
    let stop =
        |cursor: Option<KeyId>| cursor.map_or(String::new(), |cursor| format!(" up to {}", key(cursor)));
    let action = match &operation.action {
        Action::Put { value, .. } => format!("put {value}"),
        Action::Delete { .. } => "delete".to_owned(),
        Action::Clear { from, to, cursor } => format!("clear {}{}", span(*from, *to), stop(*cursor)),
        Action::Get { value: Some(value), .. } => format!("get -> {value}"),
        Action::Get { value: None, .. } => "get -> absent".to_owned(),
        Action::Scan(page) => {
            let name = if page.reverse { "reverse scan" } else { "scan" };
            let rows = history.rows(page).len();
            format!("{name} {} -> a page of {rows}{}", span(page.from, page.to), stop(page.cursor))
        }
        Action::Misanswered(what) => what.to_string(),
    };
    let status = match operation.status {
        Status::Ok => "",
        Status::Refused => " (refused)",
        Status::Unknown => " (outcome unknown)",
    };
    let timing = operation.timing;
    format!("{:>12} ..{:>12}  client {:<4} {action}{status}", timing.invoked, timing.completed, timing.client)
}

/// Text as it is, and anything else in hexadecimal.
fn show(key: &[u8]) -> String {
    if key.iter().all(u8::is_ascii_graphic) {
        format!("\"{}\"", key.escape_ascii())
    } else {
        format!("0x{}", crate::export::hex(key))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "value-{:06x}", self.0 >> 40)
    }
}

impl fmt::Display for ViolationKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            ViolationKind::Malformed(problem) => problem,
            ViolationKind::UnwrittenValue => "a read returned a value that nobody put there",
            ViolationKind::RefusedWriteApplied => "a read returned the value of a put that was refused",
            ViolationKind::ReadBeforeWrite => "a read returned a value before it was put",
            ViolationKind::StaleRead => "a read returned a value that had been replaced or deleted",
            ViolationKind::LostWrite => "a read missed the key, and no delete explains it",
            ViolationKind::LateWrite => "a write that was given up took effect after a later one",
            ViolationKind::RevisionReused => "two writes have one revision, or one has two",
            ViolationKind::RevisionsOutOfOrder => "a later operation has an earlier revision",
            ViolationKind::ConditionIgnored => "a write was made although its condition did not hold",
            ViolationKind::ConditionFailedWrongly => "a condition failed although it held all along",
            ViolationKind::PartOfAtomic => "one read showed a part of an atomic write",
            ViolationKind::ValueNotUnique => {
                "two puts carry the same value, so the history cannot be checked"
            }
        })
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(key) = &self.key {
            write!(f, "key {}: ", show(key))?;
        }
        write!(f, "{}", self.kind)?;
        for line in self.evidence.iter().take(MAX_LINES) {
            write!(f, "\n  {line}")?;
        }
        if self.evidence.len() > MAX_LINES {
            write!(f, "\n  and {} more", self.evidence.len() - MAX_LINES)?;
        }
        Ok(())
    }
}

/// The same as `Display`, so that `unwrap` in a test tells the story.
impl fmt::Debug for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl std::error::Error for Violation {}
