//! Who made a call and how long they will wait. The store is reached only through here.

use std::sync::Arc;
use std::time::Duration;

use futures_util::TryFutureExt;
use rightlink_access::{Addressing, Identity, UNINFORMED};
use rightlink_client::{Client, Error, FailureKind, KeyAnswer};
use rightlink_protocol::admin::AdminRequest;
use rightlink_wire::{DEFAULT_TABLE, Nonce, Op, Reading, Run, Stamp, Write};
use tonic::Request;

use super::operation::Asked;
use super::proto::{Deadline, Failure, OperationResult};
use super::{receipts, snapshots};
use crate::visitor::Visitor;

/// A call holds a place in its lane, so one must not be able to ask for minutes.
const MAX_TIMEOUT: Duration = Duration::from_secs(30);

/// The metadata that names the table of all of a call's keys.
const TABLE: &str = "rightlink-table";
/// That which names the snapshot at which it reads.
const SNAPSHOT: &str = "rightlink-snapshot";

pub struct Caller {
    identity: Arc<Identity>,
    visitor: Arc<Visitor>,
    client: Client,
    /// It has given a timeout for each page, and so is told at once that its stream has begun.
    pub wants_opening: bool,
}

impl Caller {
    pub async fn of<T>(request: Request<T>) -> Result<(Caller, T), Failure> {
        let (metadata, mut extensions, message) = request.into_parts();
        let identity = extensions.remove().expect("every connection names its caller");
        let visitor: Arc<Visitor> = extensions.remove().expect("every connection has its visitor");
        let [deadline, page_timeout] = ["grpc-timeout", "rightlink-page-timeout"]
            .map(|name| parse_timeout(metadata.get(name)?.to_str().ok()?));
        let patience = deadline.into_iter().chain(page_timeout).min();
        // Give up a little before the caller does, so that it hears whether anything was changed.
        let timeout = patience.map(|patience| patience - patience / 10);
        let client = match timeout {
            Some(timeout) => visitor.client().with_timeout(timeout.min(MAX_TIMEOUT)),
            None => visitor.client(),
        };
        let mut caller = Caller { identity, visitor, client, wants_opening: page_timeout.is_some() };
        let mut names = metadata.get_all(TABLE).iter().map(|name| name.to_str().ok());
        match (names.next(), names.next()) {
            (None | Some(Some(DEFAULT_TABLE)), None) => {}
            (Some(Some(name)), None) => {
                let client = caller.admit(&mut Op::from(&AdminRequest::Tables(Some(name.into()))))?;
                caller.client = caller.visitor.tables.open(name, client).await?;
            }
            _ => return Err(Failure::invalid(format!("`{TABLE}` must be given once, as a table's name"))),
        }
        let mut ids = metadata.get_all(SNAPSHOT).iter().map(|id| id.to_str().unwrap_or_default());
        match (ids.next(), ids.next()) {
            (None, _) => {}
            (Some(id), None) => caller.client = caller.client.at(snapshots::id_of(id)?),
            _ => return Err(Failure::invalid(format!("`{SNAPSHOT}` must be given once"))),
        }
        Ok((caller, message))
    }

    /// The client with which to do `op`, if the caller's role allows it.
    pub fn admit(&self, op: &mut Op) -> Result<&Client, Failure> {
        let table = self.client.current_table();
        let addressing =
            table.map_or(Addressing::DEFAULT, |table| Addressing::Within(table.name(), table.id()));
        self.visitor.record(self.identity.admit_at(op, addressing))?;
        if let Some(pass) = &self.visitor.pass {
            if pass.is_provisional() {
                return Err(
                    Error::Refused { reason: UNINFORMED.into(), kind: Some(FailureKind::Busy) }.into()
                );
            }
            self.visitor.record(pass.check())?;
        }
        Ok(&self.client)
    }

    /// Charges the caller for what a read has found, which stays in memory until the response has been sent.
    pub fn keep(&self, bytes: usize) -> Result<(), Failure> {
        self.visitor.bill.admit(bytes).then_some(()).ok_or_else(Failure::over_allowance)
    }

    /// Begins a lookup, a put or a delete.
    pub fn begin(
        &self,
        asked: Asked,
    ) -> Result<impl Future<Output = Result<OperationResult, Failure>> + use<>, Failure> {
        Ok(self.pass_on(asked)?.map_ok(|answer| OperationResult {
            failure: None,
            value: answer.value,
            revision: answer.revision.unwrap_or_default().0,
            written: answer.is_written,
            receipt: receipts::encode(answer.receipt),
        }))
    }

    pub fn pass_on(
        &self,
        Asked { mut op, seen, deadline, nonce }: Asked,
    ) -> Result<impl Future<Output = Result<KeyAnswer, Failure>> + use<>, Failure> {
        // A role that may only add gives its puts a condition, which is not the caller's.
        let needs_deadline = is_unconditional_write(&op);
        let client = self.admit(&mut op)?;
        let call = match deadline {
            Some(Deadline { run: 0, .. }) if matches!(op, Op::Write { .. }) => {
                return Err(undated("the write's `deadline` has no `run`"));
            }
            None if needs_deadline => {
                return Err(undated("the write has neither a `deadline` nor a condition"));
            }
            Some(Deadline { not_after, run, is_first_attempt }) => {
                let not_after = Reading { stamp: Stamp(not_after), run: Run(run) };
                client.for_attempt(Some(not_after), is_first_attempt, nonce).pass_on(op, seen)
            }
            None if nonce != Nonce::NONE => client.for_attempt(None, false, nonce).pass_on(op, seen),
            None => client.pass_on(op, seen),
        };
        let failure = if deadline.is_some() { Failure::of_dated_write } else { Failure::from };
        Ok(call.map_err(failure))
    }
}

fn is_unconditional_write(op: &Op) -> bool {
    match op {
        Op::Write { write: Write::Conditional(write), .. } => write.condition.is_none(),
        Op::Write { write: Write::Atomic(write), .. } => write.steps().any(|step| step.condition.is_none()),
        Op::Write { .. } => true,
        _ => false,
    }
}

/// Refuses a write that could replace a later one after its caller has given it up.
fn undated(fault: &str) -> Failure {
    Failure::invalid(format!(
        "{fault}, so it could replace a later write if it were held up. Call GetStamp, and give the write or its batch a \
         `deadline` whose `run` is that answer's, and whose `not_after` is its `stamp` plus the milliseconds from then until you \
         stop waiting. If you use a `rightlink` package for Python, upgrade it"
    ))
}

/// gRPC writes a timeout as a number and a letter for its unit.
fn parse_timeout(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(number.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timeout_is_a_number_and_a_unit() {
        assert_eq!(parse_timeout("2500m"), Some(Duration::from_millis(2500)));
        assert_eq!(parse_timeout("2M"), Some(Duration::from_secs(120)));
        for bad in ["", "m", "5", "-5S", "5s", "5é", "99999999999H"] {
            assert_eq!(parse_timeout(bad), None, "{bad}");
        }
    }
}
