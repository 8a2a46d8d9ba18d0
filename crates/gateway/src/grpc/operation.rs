//! Requests for one key, as operations of the store, each with the receipts that it presents.

use bytes::Bytes;
use rightlink_wire::{
    Action, Atomic, Condition, Conditional, Nonce, Op, Reason, Revision, Seen, SessionId, Stamp, Step, Write,
    WriteId, words,
};

use super::proto::condition::Test;
use super::proto::operation::Request;
use super::proto::{
    self, AtomicRequest, DeleteIfRequest, DeleteRequest, Failure, GetRequest, Operation, PutIfRequest,
    PutRequest,
};
use super::receipts;

pub struct Asked {
    pub op: Op,
    pub seen: Seen,
    pub deadline: Option<proto::Deadline>,
    pub nonce: Nonce,
}

impl Asked {
    fn to_write(
        write: Write,
        id: Option<proto::WriteId>,
        deadline: Option<proto::Deadline>,
        receipts: &Bytes,
    ) -> Result<Asked, Failure> {
        let op = Op::Write { id: id.map(write_id).transpose()?, write };
        let nonce = id.map_or(Nonce::NONE, |id| id.nonce.into());
        Ok(Asked { op, seen: receipts::decode(receipts)?, deadline, nonce })
    }
}

pub fn get(GetRequest { key, receipts }: GetRequest) -> Result<Asked, Failure> {
    Ok(Asked {
        op: Op::Lookup { key },
        seen: receipts::decode(&receipts)?,
        deadline: None,
        nonce: Nonce::NONE,
    })
}

pub fn put(
    PutRequest { key, value, id, wants_revision, deadline, receipts }: PutRequest,
) -> Result<Asked, Failure> {
    let write = match wants_revision {
        true => Write::Conditional(Conditional::new(key, Some(value), None)),
        false => Write::Put { key, value },
    };
    Asked::to_write(write, id, deadline, &receipts)
}

pub fn delete(DeleteRequest { key, id, deadline, receipts }: DeleteRequest) -> Result<Asked, Failure> {
    Asked::to_write(Write::Delete { key }, id, deadline, &receipts)
}

pub fn put_if(
    PutIfRequest { key, value, id, condition, deadline, receipts }: PutIfRequest,
) -> Result<Asked, Failure> {
    let write = Write::Conditional(Conditional::new(key, Some(value), Some(required(condition)?)));
    Asked::to_write(write, id, deadline, &receipts)
}

pub fn delete_if(
    DeleteIfRequest { key, id, condition, deadline, receipts }: DeleteIfRequest,
) -> Result<Asked, Failure> {
    let condition = Some(required(condition)?);
    let write = Write::Conditional(Conditional { key, value: None, condition, wants_revision: false });
    Asked::to_write(write, id, deadline, &receipts)
}

/// Returns the write too, by which its answer is read.
pub fn atomic(
    AtomicRequest { steps, id, deadline, receipts }: AtomicRequest,
) -> Result<(Asked, Atomic), Failure> {
    let step = |proto::Step { key, action, condition }| {
        let action = match action {
            Some(proto::step::Action::Put(value)) => Action::Put(value),
            Some(proto::step::Action::Delete(true)) => Action::Delete,
            Some(proto::step::Action::Check(true)) => Action::Check,
            _ => return Err(Failure::invalid("a step needs `put`, or `delete` or `check` to be true")),
        };
        Ok(Step { key, action, condition: condition.map(Some).map(required).transpose()? })
    };
    let steps: Vec<Step> = steps.into_iter().map(step).collect::<Result<_, _>>()?;
    let atomic = Atomic::new(steps).map_err(Failure::invalid)?;
    Ok((Asked::to_write(Write::Atomic(Box::new(atomic.clone())), id, deadline, &receipts)?, atomic))
}

/// Reads a condition. One that was left out must not pass for none.
fn required(condition: Option<proto::Condition>) -> Result<Condition, Failure> {
    match condition.and_then(|condition| condition.test) {
        Some(Test::Absent(true)) => Ok(Condition::Absent),
        Some(Test::Revision(revision @ 1..)) => Ok(Condition::Revision(Revision(revision))),
        _ => Err(Failure::invalid("the condition needs `absent` to be true, or a `revision` above zero")),
    }
}

pub fn any(operation: Operation) -> Result<Asked, Failure> {
    match operation.request {
        Some(Request::Get(request)) => get(request),
        Some(Request::Put(request)) => put(request),
        Some(Request::Delete(request)) => delete(request),
        Some(Request::PutIf(request)) => put_if(request),
        Some(Request::DeleteIf(request)) => delete_if(request),
        None => Err(Failure::invalid(Reason::TooNew.saying(words::UNKNOWN_BATCH_OPERATION))),
    }
}

/// A field that was left out reads as zero. Writes would then share an id, and be taken for each other's repeats.
fn write_id(id: proto::WriteId) -> Result<WriteId, Failure> {
    let proto::WriteId { session, number, stamp, settled_below, .. } = id;
    if [session, number, stamp].contains(&0) {
        return Err(Failure::invalid(
            "a write's id needs a session, a number and a stamp, none of them zero",
        ));
    }
    if settled_below > number {
        return Err(Failure::invalid("the write's `settled_below` is above its own number"));
    }
    Ok(WriteId { session: SessionId(session), number, stamp: Stamp(stamp), settled_below })
}
