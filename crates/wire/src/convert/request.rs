//! Requests to and from the wire.

use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::GroupId;

use super::op::{op_from_proto, op_to_proto};
use super::{receipt, shortcut};
use crate::{
    Attribution, Author, Caller, CallerNumber, Nonce, Op, ProxyId, Request, Run, Scope, SessionId, Stamp,
    Validity, Via, WireError, WriteId, frame, proto,
};

impl Request {
    pub fn encode_frame(&self, out: &mut Vec<u8>) {
        if !shortcut::write_request(self, out) {
            self.encode_generally(out);
        }
    }

    pub(super) fn time_left_ms(&self) -> u32 {
        self.time_left.map_or(0, |left| left.as_millis().clamp(1, u32::MAX.into()) as u32)
    }

    #[inline(never)]
    pub(super) fn encode_generally(&self, out: &mut Vec<u8>) {
        let Caller { number, via, is_first_attempt, nonce } = self.caller.unwrap_or_default();
        let write_id = match &self.op {
            Op::Write { id, .. } => id.map(|id| write_id_to_proto(id, nonce)),
            _ => None,
        };
        let group = self.group.map(|group| group.0);
        let wants_revision = match &self.op {
            Op::Write { write, .. } => write.wants_revision(),
            op => matches!(op, Op::Lookup { .. }),
        };
        let op = Some(op_to_proto(self.op.clone()));
        frame::write_message(
            out,
            &proto::Request {
                id: self.id,
                group,
                any_replica: self.any_replica,
                wants_neighbours: self.wants_neighbours,
                caller: number.map_or(0, |number| number.get().into()),
                proxies: via.proxies.iter().map(|proxy| u32::from_le_bytes(proxy.0)).collect(),
                is_confined: via.is_confined,
                is_first_attempt,
                wants_revision,
                time_left_ms: self.time_left_ms(),
                not_after: self.validity.not_after.map(|stamp| stamp.0),
                run: self.validity.run.0,
                ticket: self.validity.ticket,
                attribution: self.validity.attribution.as_deref().map(attribution_to_proto),
                write_id,
                receipts: self.seen.receipts().iter().copied().map(receipt::to_proto).collect(),
                recovery: self.seen.recovery.into(),
                checked_before: self.seen.checked_before,
                table: if let Scope::Table(name) = &self.scope { name.to_string() } else { String::new() },
                is_for_all_tables: matches!(self.scope, Scope::Tree | Scope::TreeOfOldTool),
                reads_format_11: self.scope == Scope::Tree,
                op,
            },
        );
    }

    /// Checks the form only. [`Op::validate`] checks the sizes, whose excess deserves an answer.
    pub fn decode(payload: Bytes) -> Result<Request, WireError> {
        match shortcut::read_request(&payload, |part| payload.slice_ref(part)) {
            Some(request) => Ok(request),
            None => Request::decode_generally(payload),
        }
    }

    /// Like [`Request::decode`], but the request shares no memory with the payload. For a small one that is also faster,
    /// since no references have to be counted.
    #[inline(always)]
    pub fn decode_copy(payload: &[u8]) -> Result<Request, WireError> {
        match shortcut::read_request(payload, Bytes::copy_from_slice) {
            Some(request) => Ok(request),
            None => Request::decode_generally(Bytes::copy_from_slice(payload)),
        }
    }

    /// Does the same into a box. Allocating first lets the request be written in its place.
    #[inline(always)]
    pub fn decode_boxed(payload: &[u8]) -> Result<Box<Request>, WireError> {
        let place = Box::new_uninit();
        match shortcut::read_request(payload, Bytes::copy_from_slice) {
            Some(request) => Ok(Box::write(place, request)),
            None => Ok(Box::write(place, Request::decode_generally(Bytes::copy_from_slice(payload))?)),
        }
    }

    #[inline(never)]
    pub(super) fn decode_generally(payload: Bytes) -> Result<Request, WireError> {
        let proto::Request {
            id,
            group,
            any_replica,
            wants_neighbours,
            caller,
            proxies,
            is_confined,
            is_first_attempt,
            wants_revision,
            time_left_ms,
            not_after,
            run,
            ticket,
            attribution,
            write_id,
            receipts,
            recovery,
            checked_before,
            table,
            is_for_all_tables,
            reads_format_11,
            op,
        } = frame::read_message(payload)?;
        let nonce = write_id.map_or(Nonce::NONE, |id| id.nonce.into());
        let op = op.and_then(|op| op_from_proto(op, write_id.map(write_id_from_proto), wants_revision));
        let op = op.ok_or(WireError::UnknownOp { id })?;
        let time_left = (time_left_ms > 0).then(|| Duration::from_millis(time_left_ms.into()));
        let number = u16::try_from(caller).ok().and_then(CallerNumber::new);
        let proxies = proxies.into_iter().map(|proxy| ProxyId(proxy.to_le_bytes())).collect();
        let caller = Some(Caller { number, via: Via { proxies, is_confined }, is_first_attempt, nonce })
            .filter(|caller| *caller != Caller::default());
        let mut seen = receipt::seen_from_proto(recovery, &receipts);
        seen.checked_before = checked_before;
        let validity = Validity {
            not_after: not_after.map(Stamp),
            run: Run(run),
            ticket,
            attribution: attribution.map(attribution_from_proto),
        };
        let scope = match (table.is_empty(), is_for_all_tables) {
            (false, _) => Scope::Table(table.into()),
            (true, true) if reads_format_11 => Scope::Tree,
            (true, true) => Scope::TreeOfOldTool,
            (true, false) => Scope::Default,
        };
        Ok(Request {
            id,
            group: group.map(GroupId),
            any_replica,
            wants_neighbours,
            caller,
            time_left,
            validity,
            seen,
            scope,
            op,
        })
    }
}

/// Leaves out the proxy, since the receiver knows best who has called it.
fn attribution_to_proto(Attribution { author, command }: &Attribution) -> proto::Attribution {
    let address = author.as_ref().and_then(|author| author.address);
    proto::Attribution {
        name: author.as_ref().map(|author| author.name.clone()),
        address: address.map(|address| address.to_string()).unwrap_or_default(),
        command: *command,
        via: author.as_ref().and_then(|author| author.via.clone()),
    }
}

fn attribution_from_proto(
    proto::Attribution { name, address, command, via }: proto::Attribution,
) -> Box<Attribution> {
    let author = name.map(|name| Author::new(&name, address.parse().ok()));
    Box::new(Attribution {
        author: author.map(|author| via.as_deref().into_iter().fold(author, Author::through)),
        command,
    })
}

fn write_id_to_proto(
    WriteId { session, number, stamp, settled_below }: WriteId,
    nonce: Nonce,
) -> proto::WriteId {
    proto::WriteId { session: session.0, number, stamp: stamp.0, settled_below, nonce: nonce.into() }
}

fn write_id_from_proto(
    proto::WriteId { session, number, stamp, settled_below, .. }: proto::WriteId,
) -> WriteId {
    WriteId { session: SessionId(session), number, stamp: Stamp(stamp), settled_below }
}
