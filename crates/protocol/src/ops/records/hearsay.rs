//! Retries that only a proxy's word shows to be retries.
//!
//! A proxy passes ids on as they come, so a stolen one can use up a client's next ids for writes of its own. If such an id then
//! arrives by another way, the group cannot tell that from an honest retry, and must not apply the write (Rule 8). But it need not
//! believe the proxy either. The leader confirms the write only if the group has its [digest], or the records are as it would
//! have left them. Otherwise it says that its outcome is unknown.

use std::time::Duration;

use rightlink_tree::Record;
use rightlink_wire::{FailureKind, Op, Outcome, Page, Reason, Scan, Step, Write, words};

use super::digest;
use super::read::{Miss, Reader};
use crate::env::Env;
use crate::message::query::{Ask, Query};
use crate::state::GroupState;

/// How long a retry waits for its leaf to be read, and how many may wait.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
const MAX_WAITING: usize = 4096;

/// The leader's retries that are yet to be compared with the records, each with the outcome that its id has.
#[derive(Default)]
pub struct Hearsay(Vec<(Query, Outcome)>);

impl Hearsay {
    pub fn push(&mut self, query: Query, outcome: Outcome) {
        self.0.push((query, outcome));
    }

    /// Returns the retries that can be answered, with their answers.
    pub fn poll(&mut self, state: &mut GroupState, env: &mut Env) -> Vec<(Query, Outcome)> {
        let mut answers = Vec::new();
        for (query, outcome) in std::mem::take(&mut self.0) {
            let Ask::Op(Op::Write { write, .. }) = &query.ask else { unreachable!("only writes have ids") };
            let is_true = if has_stray_cursor(write, &outcome) {
                Ok(false)
            } else if digest::is_known(&query, write, &outcome, state) {
                Ok(true)
            } else {
                is_borne_out(write, &outcome, &mut Reader::of(state, env))
            };
            let answer = match is_true {
                Ok(true) => outcome,
                Ok(false) => Outcome::failed(
                    FailureKind::Forgotten,
                    Reason::IdUsedByProxy
                        .saying(format!("{}. It was overwritten or never made", words::ID_USED_BY_PROXY)),
                ),
                Err(Miss::Unread(_))
                    if env.now - query.arrived < LONGEST_WAIT && self.0.len() < MAX_WAITING =>
                {
                    self.push(query, outcome);
                    continue;
                }
                Err(_) => Outcome::failed(
                    FailureKind::Unknown,
                    "a proxy has used the write's id, and the key's leaf is moving or could not be read in time",
                ),
            };
            answers.push((query, answer));
        }
        answers
    }

    pub fn abandon(self) -> impl Iterator<Item = Query> {
        self.0.into_iter().map(|(query, _)| query)
    }
}

/// The client goes on from the cursor, so one outside the range would have it remove other keys.
fn has_stray_cursor(write: &Write, outcome: &Outcome) -> bool {
    let (Write::Clear { from, to }, Outcome::Cleared { cursor: Some(cursor) }) = (write, outcome) else {
        return false;
    };
    cursor <= from || to.as_ref().is_some_and(|to| cursor > to)
}

/// Whether the records are as they would be just after the write had ended with this outcome.
fn is_borne_out(write: &Write, outcome: &Outcome, reader: &mut Reader<'_>) -> Result<bool, Miss> {
    match (write, outcome) {
        // This says nothing of any record.
        (Write::Fill(_), Outcome::Kept) | (Write::Reserve { .. }, _) => Ok(true),
        (_, Outcome::Kept) => write.steps().try_fold(false, |so_far, step| Ok(so_far || is_unmet(step, reader)?)),
        (_, Outcome::Unmet(step)) => write.steps().nth((*step).into()).map_or(Ok(false), |step| is_unmet(step, reader)),
        (Write::Fill(fill), _) => fill.rows().iter().try_fold(true, |so_far, (key, value)| {
            Ok(so_far && matches!(reader.get(key)?, Outcome::Value(Some(found)) if found == value))
        }),
        (Write::Clear { from, to }, Outcome::Cleared { cursor }) => {
            let to = cursor.clone().or(to.clone());
            let scan = Scan { from: from.clone(), to, reverse: false, max_rows: 1, max_bytes: 0 };
            is_vacant(scan, reader)
        }
        (
            Write::Put { .. }
            | Write::PutIfAbsent { .. }
            | Write::Delete { .. }
            | Write::Conditional(_)
            | Write::Atomic(_),
            _,
        ) => write.steps().filter_map(Step::change).try_fold(true, |so_far, change| {
            Ok(so_far && matches!(reader.get(change.key)?, Outcome::Value(found) if found.as_deref() == change.value))
        }),
        (Write::Clear { from, .. }, _) => Ok(reader.get(from)? == Outcome::Value(None)),
    }
}

fn is_unmet(step: Step<&[u8]>, reader: &mut Reader<'_>) -> Result<bool, Miss> {
    let found = reader.lookup(step.key)?;
    let record = match &found {
        Outcome::Found { value, revision } => {
            Some(Record { key: step.key, value: Some(value), revision: *revision })
        }
        _ => None,
    };
    Ok(step.condition.is_some_and(|condition| !condition.holds(record, step.value())))
}

fn is_vacant(mut scan: Scan, reader: &mut Reader<'_>) -> Result<bool, Miss> {
    loop {
        match reader.scan(&scan, true)? {
            Outcome::Page(Page { rows, cursor: Some(cursor) }) if rows.is_empty() => scan.resume(cursor),
            page => return Ok(matches!(page, Outcome::Page(page) if page.rows.is_empty())),
        }
    }
}
