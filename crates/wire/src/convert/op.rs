//! Operations and their outcomes to and from the wire.

use rightlink_tree::Rows;

use super::response::{fact_from_proto, fact_to_proto, failure_from_proto, failure_to_proto};
use super::{snapshot, summary, sweep};
use crate::proto::request::Op as ProtoOp;
use crate::proto::response::Outcome as ProtoOutcome;
use crate::proto::write_if::Condition as ProtoCondition;
use crate::{
    Condition, Conditional, Fill, Op, Outcome, Page, Revision, Scan, WireError, Write, WriteId, proto,
};

pub(super) fn op_to_proto(op: Op) -> ProtoOp {
    match op {
        Op::Get { key } | Op::Lookup { key } => ProtoOp::Get(key),
        Op::Scan(Scan { from, to, reverse, max_rows, max_bytes }) => {
            ProtoOp::Scan(proto::Scan { from, to, reverse, max_rows, max_bytes })
        }
        Op::Write { write: Write::Put { key, value }, .. } => ProtoOp::Put(proto::Put { key, value }),
        Op::Write { write: Write::Delete { key }, .. } => ProtoOp::Delete(key),
        Op::Write { write: Write::Clear { from, to }, .. } => ProtoOp::Clear(proto::Range { from, to }),
        Op::Write { write: Write::PutIfAbsent { key, value }, .. } => {
            ProtoOp::PutIfAbsent(proto::Put { key, value })
        }
        Op::Write { write: Write::Reserve { key }, .. } => ProtoOp::Reserve(key),
        Op::Write { write: Write::Fill(fill), .. } => ProtoOp::Fill(fill.rows().packed().clone()),
        Op::Write { write: Write::Atomic(atomic), .. } => ProtoOp::Atomic((*atomic).into()),
        Op::Write { write: Write::Conditional(write), id } => {
            let condition = Some(match write.condition {
                None => return op_to_proto(Op::Write { id, write: write.into_plain() }),
                Some(Condition::Absent) => ProtoCondition::Absent(proto::Empty {}),
                Some(Condition::Revision(revision)) => ProtoCondition::Revision(revision.0),
                Some(Condition::AddsOnly) => ProtoCondition::AddsOnly(proto::Empty {}),
            });
            ProtoOp::WriteIf(proto::WriteIf { key: write.key, value: write.value, condition })
        }
        Op::Changes(changes) => ProtoOp::Changes(Box::new((*changes).into())),
        Op::Summary(request) => ProtoOp::Summary(Box::new(summary::to_proto(*request))),
        Op::Where(request) => ProtoOp::FindParcel(Box::new((*request).into())),
        Op::Snapshots(request) => ProtoOp::Snapshots(Box::new(snapshot::request_to_proto(*request))),
        Op::AtSnapshot(read) => ProtoOp::AtSnapshot(Box::new(snapshot::read_to_proto(*read))),
        Op::Sweep(request) => ProtoOp::Sweep(Box::new(sweep::to_proto(*request))),
        Op::Locate { key } => ProtoOp::Locate(key),
        Op::Admin(request) => ProtoOp::Admin(request),
        Op::Ping => ProtoOp::Ping(proto::Ping {}),
    }
}

/// Returns `None` for a condition that is missing, as one of a later release would seem to be, and for rows or steps that are malformed.
pub(super) fn op_from_proto(op: ProtoOp, id: Option<WriteId>, wants_revision: bool) -> Option<Op> {
    let conditional = |key, value, condition| Op::Write {
        id,
        write: Write::Conditional(Conditional { key, value, condition, wants_revision }),
    };
    Some(match op {
        ProtoOp::Get(key) if wants_revision => Op::Lookup { key },
        ProtoOp::Put(proto::Put { key, value }) if wants_revision => conditional(key, Some(value), None),
        ProtoOp::Delete(key) if wants_revision => conditional(key, None, None),
        ProtoOp::WriteIf(proto::WriteIf { key, value, condition }) => {
            let condition = match condition? {
                ProtoCondition::Absent(_) => Condition::Absent,
                ProtoCondition::Revision(revision) => Condition::Revision(Revision(revision)),
                ProtoCondition::AddsOnly(_) => Condition::AddsOnly,
            };
            conditional(key, value, Some(condition))
        }
        ProtoOp::Get(key) => Op::Get { key },
        ProtoOp::Scan(proto::Scan { from, to, reverse, max_rows, max_bytes }) => {
            Op::Scan(Scan { from, to, reverse, max_rows, max_bytes })
        }
        ProtoOp::Put(proto::Put { key, value }) => Op::Write { id, write: Write::Put { key, value } },
        ProtoOp::Delete(key) => Op::Write { id, write: Write::Delete { key } },
        ProtoOp::Clear(proto::Range { from, to }) => Op::Write { id, write: Write::Clear { from, to } },
        ProtoOp::PutIfAbsent(proto::Put { key, value }) => {
            Op::Write { id, write: Write::PutIfAbsent { key, value } }
        }
        ProtoOp::Fill(rows) => Op::Write { id, write: Write::Fill(Fill::new(rows.try_into().ok()?)) },
        ProtoOp::Atomic(steps) => Op::Write { id, write: Write::Atomic(Box::new(steps.try_into().ok()?)) },
        ProtoOp::Reserve(key) => Op::Write { id, write: Write::Reserve { key } },
        ProtoOp::Changes(changes) => Op::Changes(Box::new((*changes).into())),
        ProtoOp::Summary(request) => Op::Summary(Box::new(summary::from_proto(*request)?)),
        ProtoOp::FindParcel(request) => Op::Where(Box::new((*request).into())),
        ProtoOp::Snapshots(request) => Op::Snapshots(Box::new(snapshot::request_from_proto(*request)?)),
        ProtoOp::AtSnapshot(read) => Op::AtSnapshot(Box::new(snapshot::read_from_proto(*read)?)),
        ProtoOp::Sweep(request) => Op::Sweep(Box::new(sweep::from_proto(*request)?)),
        ProtoOp::Locate(key) => Op::Locate { key },
        ProtoOp::Admin(request) => Op::Admin(request),
        ProtoOp::Ping(proto::Ping {}) => Op::Ping,
    })
}

pub(super) fn outcome_to_proto(outcome: Outcome) -> ProtoOutcome {
    match outcome {
        Outcome::Written => ProtoOutcome::Written(proto::Written::default()),
        Outcome::Revised(revision) => ProtoOutcome::Written(proto::Written { revision: revision.0 }),
        Outcome::Kept => ProtoOutcome::Kept(proto::Kept { step: None }),
        Outcome::Unmet(step) => ProtoOutcome::Kept(proto::Kept { step: Some(step.into()) }),
        Outcome::Cleared { cursor } => ProtoOutcome::Cleared(proto::Cleared { cursor }),
        Outcome::Value(value) => ProtoOutcome::Value(proto::Value { value, revision: 0 }),
        Outcome::Found { value, revision } => {
            ProtoOutcome::Value(proto::Value { value: Some(value), revision: revision.0 })
        }
        Outcome::Page(Page { rows, cursor }) => ProtoOutcome::Page(proto::Page { rows: rows.into(), cursor }),
        Outcome::Located { path } => {
            ProtoOutcome::Located(proto::Located { path: path.iter().map(fact_to_proto).collect() })
        }
        Outcome::Admin(reply) => ProtoOutcome::Admin(reply),
        Outcome::Changes(page) => ProtoOutcome::Changes(Box::new((*page).into())),
        Outcome::Summary(page) => ProtoOutcome::Summary(Box::new((*page).into())),
        Outcome::Whereabouts(page) => ProtoOutcome::Whereabouts(Box::new((*page).into())),
        Outcome::Snapshots(all) => ProtoOutcome::Snapshots(proto::OpenSnapshots {
            snapshots: all.into_iter().map(Into::into).collect(),
        }),
        Outcome::Swept(swept) => ProtoOutcome::Swept(Box::new((*swept).into())),
        Outcome::Pong => ProtoOutcome::Pong(proto::Pong {}),
        Outcome::Failed(failure) => ProtoOutcome::Failure(failure_to_proto(failure)),
    }
}

pub(super) fn outcome_from_proto(outcome: ProtoOutcome) -> Result<Outcome, WireError> {
    Ok(match outcome {
        ProtoOutcome::Written(proto::Written { revision: 0 }) => Outcome::Written,
        ProtoOutcome::Written(proto::Written { revision }) => Outcome::Revised(Revision(revision)),
        ProtoOutcome::Kept(proto::Kept { step }) => {
            step.and_then(|step| step.try_into().ok()).map_or(Outcome::Kept, Outcome::Unmet)
        }
        ProtoOutcome::Cleared(proto::Cleared { cursor }) => Outcome::Cleared { cursor },
        ProtoOutcome::Value(proto::Value { value: Some(value), revision: revision @ 1.. }) => {
            Outcome::Found { value, revision: Revision(revision) }
        }
        ProtoOutcome::Value(proto::Value { value, .. }) => Outcome::Value(value),
        ProtoOutcome::Page(proto::Page { rows, cursor }) => {
            Outcome::Page(Page { rows: Rows::try_from(rows).map_err(WireError::malformed)?, cursor })
        }
        ProtoOutcome::Located(proto::Located { path }) => {
            Outcome::Located { path: path.into_iter().map(fact_from_proto).collect::<Result<_, _>>()? }
        }
        ProtoOutcome::Changes(page) => Outcome::Changes(Box::new((*page).try_into()?)),
        ProtoOutcome::Summary(page) => Outcome::Summary(Box::new((*page).into())),
        ProtoOutcome::Whereabouts(page) => Outcome::Whereabouts(Box::new((*page).try_into()?)),
        ProtoOutcome::Snapshots(all) => {
            Outcome::Snapshots(all.snapshots.into_iter().map(Into::into).collect())
        }
        ProtoOutcome::Swept(swept) => Outcome::Swept(Box::new((*swept).try_into()?)),
        ProtoOutcome::Admin(reply) => Outcome::Admin(reply),
        ProtoOutcome::Pong(proto::Pong {}) => Outcome::Pong,
        ProtoOutcome::Failure(failure) => Outcome::Failed(failure_from_proto(failure)),
    })
}
