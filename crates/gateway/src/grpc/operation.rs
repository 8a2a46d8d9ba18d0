//! Requests for one key, as operations of the store.

use rightlink_wire::{Op, SessionId, Stamp, Write, WriteId};

use super::proto::operation::Request;
use super::proto::{self, DeleteRequest, Failure, GetRequest, Operation, PutRequest};

pub fn get(GetRequest { key }: GetRequest) -> Op {
    Op::Get { key }
}

pub fn put(PutRequest { key, value, id }: PutRequest) -> Result<Op, Failure> {
    Ok(Op::Write { id: id.map(write_id).transpose()?, write: Write::Put { key, value } })
}

pub fn delete(DeleteRequest { key, id }: DeleteRequest) -> Result<Op, Failure> {
    Ok(Op::Write { id: id.map(write_id).transpose()?, write: Write::Delete { key } })
}

pub fn any(operation: Operation) -> Result<Op, Failure> {
    match operation.request {
        Some(Request::Get(request)) => Ok(get(request)),
        Some(Request::Put(request)) => put(request),
        Some(Request::Delete(request)) => delete(request),
        None => Err(Failure::invalid("the operation is none that this machine knows")),
    }
}

/// A field that was left out reads as zero. Writes would then share an id, and be taken for each other's repeats.
fn write_id(id: proto::WriteId) -> Result<WriteId, Failure> {
    let proto::WriteId { session, number, stamp, settled_below } = id;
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
