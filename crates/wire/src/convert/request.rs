//! Requests to and from the wire.

use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::GroupId;

use super::receipt;
use crate::proto::request::Op as ProtoOp;
use crate::{
    Caller, CallerNumber, Op, ProxyId, Request, Scan, SessionId, Stamp, Validity, Via, WireError, Write,
    WriteId, frame, proto,
};

impl Request {
    pub fn encode_frame(&self, out: &mut Vec<u8>) {
        let write_id = match &self.op {
            Op::Write { id, .. } => id.map(write_id_to_proto),
            _ => None,
        };
        let group = self.group.map(|group| group.0);
        let time_left_ms = self.time_left.map_or(0, |left| left.as_millis().clamp(1, u32::MAX.into()) as u32);
        let Caller { number, via } = self.caller.unwrap_or_default();
        let op = Some(op_to_proto(self.op.clone()));
        frame::write_message(
            out,
            &proto::Request {
                id: self.id,
                group,
                any_replica: self.any_replica,
                caller: number.map_or(0, |number| number.get().into()),
                proxies: via.proxies.iter().map(|proxy| u32::from_le_bytes(proxy.0)).collect(),
                is_confined: via.is_confined,
                time_left_ms,
                not_after: self.validity.not_after.map(|stamp| stamp.0),
                ticket: self.validity.ticket,
                write_id,
                receipts: self.seen.receipts().iter().copied().map(receipt::to_proto).collect(),
                recovery: self.seen.recovery.into(),
                op,
            },
        );
    }

    /// Checks the form only. [`Op::validate`] checks the sizes, whose excess deserves an answer.
    pub fn decode(payload: Bytes) -> Result<Request, WireError> {
        let proto::Request {
            id,
            group,
            any_replica,
            caller,
            proxies,
            is_confined,
            time_left_ms,
            not_after,
            ticket,
            write_id,
            receipts,
            recovery,
            op,
        } = frame::read_message(payload)?;
        let op = op_from_proto(op.ok_or(WireError::UnknownOp { id })?, write_id.map(write_id_from_proto));
        let time_left = (time_left_ms > 0).then(|| Duration::from_millis(time_left_ms.into()));
        let number = u16::try_from(caller).ok().and_then(CallerNumber::new);
        let proxies = proxies.into_iter().map(|proxy| ProxyId(proxy.to_le_bytes())).collect();
        let caller = Some(Caller { number, via: Via { proxies, is_confined } })
            .filter(|caller| *caller != Caller::default());
        let seen = receipt::seen_from_proto(recovery, &receipts);
        let validity = Validity { not_after: not_after.map(Stamp), ticket };
        Ok(Request { id, group: group.map(GroupId), any_replica, caller, time_left, validity, seen, op })
    }
}

fn op_to_proto(op: Op) -> ProtoOp {
    match op {
        Op::Get { key } => ProtoOp::Get(key),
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
        Op::Locate { key } => ProtoOp::Locate(key),
        Op::Admin(request) => ProtoOp::Admin(request),
        Op::Ping => ProtoOp::Ping(proto::Ping {}),
    }
}

fn op_from_proto(op: ProtoOp, id: Option<WriteId>) -> Op {
    match op {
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
        ProtoOp::Reserve(key) => Op::Write { id, write: Write::Reserve { key } },
        ProtoOp::Locate(key) => Op::Locate { key },
        ProtoOp::Admin(request) => Op::Admin(request),
        ProtoOp::Ping(proto::Ping {}) => Op::Ping,
    }
}

fn write_id_to_proto(WriteId { session, number, stamp, settled_below }: WriteId) -> proto::WriteId {
    proto::WriteId { session: session.0, number, stamp: stamp.0, settled_below }
}

fn write_id_from_proto(proto::WriteId { session, number, stamp, settled_below }: proto::WriteId) -> WriteId {
    WriteId { session: SessionId(session), number, stamp: Stamp(stamp), settled_below }
}
