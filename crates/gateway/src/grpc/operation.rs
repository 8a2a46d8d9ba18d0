//! Requests for one key, as operations of the store, each with the receipts that it presents.

use rightlink_wire::{Op, Seen, SessionId, Stamp, Write, WriteId};

use super::proto::operation::Request;
use super::proto::{self, DeleteRequest, Failure, GetRequest, Operation, PutRequest};
use super::receipts;

pub fn get(GetRequest { key, receipts }: GetRequest) -> Result<(Op, Seen), Failure> {
    Ok((Op::Get { key }, receipts::decode(&receipts)?))
}

pub fn put(PutRequest { key, value, id, receipts }: PutRequest) -> Result<(Op, Seen), Failure> {
    let op = Op::Write { id: id.map(write_id).transpose()?, write: Write::Put { key, value } };
    Ok((op, receipts::decode(&receipts)?))
}

pub fn delete(DeleteRequest { key, id, receipts }: DeleteRequest) -> Result<(Op, Seen), Failure> {
    let op = Op::Write { id: id.map(write_id).transpose()?, write: Write::Delete { key } };
    Ok((op, receipts::decode(&receipts)?))
}

pub fn any(operation: Operation) -> Result<(Op, Seen), Failure> {
    match operation.request {
        Some(Request::Get(request)) => get(request),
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
