//! The frames of lookups, scans and puts, read and written without the generated types.
//!
//! Those types cost a sixth of such an operation, mostly in being built and moved. Each function here declines a message
//! that has anything unusual or wrong in it, and the generated code then takes all of it. The tests hold the two together.

use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{GroupId, Rows};

use super::fields::{Reader, Writer, bytes_key, fixed_key, number_key};
use crate::{
    Caller, CallerNumber, Nonce, Op, Outcome, Page, Receipt, Request, Response, Run, Scan, Scope, Seen,
    SessionId, Stamp, Validity, Via, Write, WriteId, frame,
};

// The fields of `rightlink.proto`. A nested message's are named by their numbers where they are used.
const ID: u64 = number_key(1);
const GROUP: u64 = number_key(2);
const WRITE_ID: u64 = bytes_key(3);
const GET: u64 = bytes_key(4);
const SCAN: u64 = bytes_key(5);
const PUT: u64 = bytes_key(6);
const ANY_REPLICA: u64 = number_key(11);
const TIME_LEFT: u64 = number_key(12);
const CALLER: u64 = number_key(14);
const RECEIPT: u64 = bytes_key(24);
const RECOVERY: u64 = number_key(25);
const NOT_AFTER: u64 = number_key(40);
const RUN: u64 = fixed_key(42);
const IS_FIRST_ATTEMPT: u64 = number_key(43);
const TABLE: u64 = bytes_key(80);

const STAMP: u64 = number_key(2);
const WRITTEN: u64 = bytes_key(6);
const VALUE: u64 = bytes_key(8);
const PAGE: u64 = bytes_key(9);
const OFFLOAD_PERCENT: u64 = number_key(14);
const QUEUE_MILLIS: u64 = number_key(39);

/// Decodes a request. `keep` makes each key or value outlast the payload.
#[inline(always)]
pub fn read_request(payload: &[u8], keep: impl Fn(&[u8]) -> Bytes) -> Option<Request> {
    let mut fields = Reader::new(payload);
    let id = fields.number_or_zero(ID)?;
    let group = fields.optional(GROUP, Reader::small)?.map(GroupId);
    let (write_id, nonce) = fields.optional(WRITE_ID, |fields| read_write_id(fields.bytes()?))?.unzip();
    let nonce = nonce.unwrap_or_default();
    let (kind, body) = (fields.number()?, fields.bytes()?);
    let any_replica = fields.number_or_zero(ANY_REPLICA)? != 0;
    let time_left = fields.optional(TIME_LEFT, Reader::small::<u32>)?.filter(|&millis| millis > 0);
    let caller = fields.optional(CALLER, Reader::small)?.and_then(CallerNumber::new);
    let mut receipts = Vec::new();
    while let Some(receipt) = fields.optional(RECEIPT, |fields| read_receipt(fields.bytes()?))? {
        if receipts.len() == Seen::MAX_RECEIPTS {
            return None;
        }
        receipts.push(receipt);
    }
    let recovery = fields.optional(RECOVERY, Reader::small)?.unwrap_or(0);
    let not_after = fields.optional(NOT_AFTER, Reader::number)?.map(Stamp);
    let run = Run(fields.optional(RUN, Reader::fixed)?.unwrap_or(0));
    let is_first_attempt = fields.number_or_zero(IS_FIRST_ATTEMPT)? != 0;
    let scope = match fields.bytes_or_empty(TABLE)? {
        [] => Scope::Default,
        name => Scope::Table(str::from_utf8(name).ok()?.to_owned().into()),
    };
    fields.end()?;

    let mut fields = Reader::new(body);
    let op = match kind {
        GET => Op::Get { key: keep(body) },
        PUT => {
            let (key, value) = (fields.bytes_or_empty(bytes_key(1))?, fields.bytes_or_empty(bytes_key(2))?);
            fields.end()?;
            Op::Write { id: write_id, write: Write::Put { key: keep(key), value: keep(value) } }
        }
        SCAN => {
            let (from, to) =
                (fields.bytes_or_empty(bytes_key(1))?, fields.optional(bytes_key(2), Reader::bytes)?);
            let reverse = fields.number_or_zero(number_key(3))? != 0;
            let max_rows = fields.optional(number_key(4), Reader::small)?.unwrap_or(0);
            let max_bytes = fields.optional(number_key(5), Reader::small)?.unwrap_or(0);
            fields.end()?;
            Op::Scan(Scan { from: keep(from), to: to.map(keep), reverse, max_rows, max_bytes })
        }
        _ => return None,
    };
    Some(Request {
        id,
        group,
        any_replica,
        wants_neighbours: false,
        caller: (caller.is_some() || is_first_attempt || nonce != Nonce::NONE).then_some(Caller {
            number: caller,
            via: Via::DIRECT,
            is_first_attempt,
            nonce,
        }),
        time_left: time_left.map(|millis| Duration::from_millis(millis.into())),
        seen: Seen::new(recovery, receipts),
        validity: Validity { not_after, run, ticket: None, attribution: None },
        scope,
        op,
    })
}

#[inline(always)]
fn read_write_id(message: &[u8]) -> Option<(WriteId, Nonce)> {
    let mut fields = Reader::new(message);
    let session = SessionId(fields.optional(fixed_key(1), Reader::fixed)?.unwrap_or(0));
    let number = fields.number_or_zero(number_key(2))?;
    let stamp = Stamp(fields.number_or_zero(number_key(3))?);
    let settled_below = fields.number_or_zero(number_key(4))?;
    let nonce = fields.optional(fixed_key(5), Reader::fixed)?.unwrap_or(0).into();
    fields.end().map(|()| (WriteId { session, number, stamp, settled_below }, nonce))
}

/// Appends the request's frame, and returns whether it has.
#[inline(always)]
pub fn write_request(request: &Request, out: &mut Vec<u8>) -> bool {
    let Request {
        id,
        group,
        any_replica,
        wants_neighbours: false,
        caller,
        time_left: _,
        seen,
        validity: Validity { not_after, run, ticket: None, attribution: None },
        scope: scope @ (Scope::Default | Scope::Table(_)),
        op: op @ (Op::Get { .. } | Op::Scan(_) | Op::Write { write: Write::Put { .. }, .. }),
    } = request
    else {
        return false;
    };
    let Caller { number: caller, via, is_first_attempt, nonce } = caller.unwrap_or_default();
    if seen.checked_before != 0 || via != Via::DIRECT {
        return false;
    }
    frame::write(out, |out| {
        let mut fields = Writer::new(out);
        fields.unless_zero(ID, *id);
        group.iter().for_each(|group| fields.number(GROUP, group.0.into()));
        match op {
            Op::Get { key } => fields.bytes(GET, key),
            Op::Scan(Scan { from, to, reverse, max_rows, max_bytes }) => fields.message(SCAN, |fields| {
                fields.unless_empty(bytes_key(1), from);
                to.iter().for_each(|to| fields.bytes(bytes_key(2), to));
                fields.unless_zero(number_key(3), (*reverse).into());
                fields.unless_zero(number_key(4), (*max_rows).into());
                fields.unless_zero(number_key(5), (*max_bytes).into());
            }),
            Op::Write { id, write: Write::Put { key, value } } => {
                if let Some(WriteId { session, number, stamp, settled_below }) = *id {
                    fields.message(WRITE_ID, |fields| {
                        fields.fixed_unless_zero(fixed_key(1), session.0);
                        fields.unless_zero(number_key(2), number);
                        fields.unless_zero(number_key(3), stamp.0);
                        fields.unless_zero(number_key(4), settled_below);
                        fields.fixed_unless_zero(fixed_key(5), nonce.into());
                    });
                }
                fields
                    .pair(PUT, [key, value].map(|bytes| Some(&bytes[..]).filter(|bytes| !bytes.is_empty())));
            }
            _ => unreachable!("the others were declined"),
        }
        fields.unless_zero(ANY_REPLICA, (*any_replica).into());
        fields.unless_zero(TIME_LEFT, request.time_left_ms().into());
        caller.iter().for_each(|number| fields.number(CALLER, number.get().into()));
        seen.receipts().iter().for_each(|receipt| write_receipt(receipt, &mut fields));
        fields.unless_zero(RECOVERY, seen.recovery.into());
        not_after.iter().for_each(|stamp| fields.number(NOT_AFTER, stamp.0));
        fields.fixed_unless_zero(RUN, run.0);
        fields.unless_zero(IS_FIRST_ATTEMPT, is_first_attempt.into());
        if let Scope::Table(name) = scope {
            fields.unless_empty(TABLE, name.as_bytes());
        }
    });
    true
}

/// Decodes a response. Its value or its rows are slices of the payload.
#[inline(always)]
pub fn read_response(payload: &Bytes) -> Option<Response> {
    let mut fields = Reader::new(payload);
    let id = fields.number_or_zero(ID)?;
    let stamp = fields.optional(STAMP, Reader::number)?.map(Stamp);
    let (kind, body) = (fields.number()?, fields.bytes()?);
    let offload_percent = fields.optional(OFFLOAD_PERCENT, Reader::small::<u8>)?.unwrap_or(0).min(100);
    let receipt = fields.optional(RECEIPT, |fields| read_receipt(fields.bytes()?))?;
    let queue_millis = fields.optional(QUEUE_MILLIS, Reader::small)?.unwrap_or(0);
    let run = Run(fields.optional(RUN, Reader::fixed)?.unwrap_or(0));
    fields.end()?;

    let (mut fields, keep) = (Reader::new(body), |part| payload.slice_ref(part));
    let outcome = match kind {
        WRITTEN => Outcome::Written,
        VALUE => Outcome::Value(fields.optional(bytes_key(1), Reader::bytes)?.map(keep)),
        PAGE => {
            let rows = Rows::try_from(keep(fields.bytes_or_empty(bytes_key(1))?)).ok()?;
            Outcome::Page(Page { rows, cursor: fields.optional(bytes_key(2), Reader::bytes)?.map(keep) })
        }
        _ => return None,
    };
    fields.end()?;
    Some(Response { stamp, run, offload_percent, queue_millis, receipt, ..Response::plain(id, outcome) })
}

#[inline(always)]
fn read_receipt(message: &[u8]) -> Option<Receipt> {
    let mut fields = Reader::new(message);
    let group = GroupId(fields.optional(number_key(1), Reader::small)?.unwrap_or(0));
    let index = fields.number_or_zero(number_key(2))?;
    let hash = fields.optional(fixed_key(3), Reader::fixed)?.unwrap_or(0);
    let recovery = fields.optional(number_key(4), Reader::small)?.unwrap_or(0);
    fields.end().map(|()| Receipt { group, index, hash, recovery })
}

#[inline(always)]
fn write_receipt(&Receipt { group, index, hash, recovery }: &Receipt, fields: &mut Writer<'_>) {
    fields.message(RECEIPT, |fields| {
        fields.unless_zero(number_key(1), group.0.into());
        fields.unless_zero(number_key(2), index);
        fields.fixed_unless_zero(fixed_key(3), hash);
        fields.unless_zero(number_key(4), recovery.into());
    });
}

/// Appends the response's frame, and returns whether it has. A new field of [`Response`] that is seldom set needs only its
/// default value in the pattern here.
#[inline(always)]
pub fn write_response(response: &Response, out: &mut Vec<u8>) -> bool {
    let Response {
        id,
        stamp,
        run,
        forwards: 0,
        root_restarts: 0,
        route: None,
        offload_percent,
        on_probation: false,
        queue_is_full: false,
        queue_millis,
        receipt,
        ticket: None,
        outcome: outcome @ (Outcome::Written | Outcome::Value(_) | Outcome::Page(_)),
    } = response
    else {
        return false;
    };
    frame::write(out, |out| {
        let mut fields = Writer::new(out);
        fields.unless_zero(ID, *id);
        stamp.iter().for_each(|stamp| fields.number(STAMP, stamp.0));
        match outcome {
            Outcome::Value(value) => fields.pair(VALUE, [value.as_deref(), None]),
            Outcome::Page(Page { rows, cursor }) => {
                let len = (!rows.is_empty()).then(|| rows.packed_len());
                fields.pair_with(PAGE, len, |out| rows.pack_into(out), cursor.as_deref())
            }
            _ => fields.number(WRITTEN, 0),
        }
        fields.unless_zero(OFFLOAD_PERCENT, (*offload_percent).into());
        receipt.iter().for_each(|receipt| write_receipt(receipt, &mut fields));
        fields.unless_zero(QUEUE_MILLIS, (*queue_millis).into());
        fields.fixed_unless_zero(RUN, run.0);
    });
    true
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::option;
    use proptest::prelude::*;
    use proptest::sample::Index;
    use rightlink_tree::{Record, Records, Revision, RowsBuilder};

    use super::*;

    fn bytes() -> impl Strategy<Value = Bytes> {
        prop_oneof![Just(Bytes::new()), vec(any::<u8>(), 0..200).prop_map(Bytes::from)]
    }

    /// Numbers of every length, and often zero.
    fn number() -> impl Strategy<Value = u64> {
        (any::<u64>(), 0..80u32).prop_map(|(bits, shift)| bits.checked_shr(shift).unwrap_or(0))
    }

    fn receipt() -> impl Strategy<Value = Receipt> {
        [number(), number(), number(), number()].prop_map(|[group, index, hash, recovery]| Receipt {
            group: GroupId(group as u32),
            index,
            hash,
            recovery: recovery as u16,
        })
    }

    fn usual_request() -> impl Strategy<Value = Request> {
        let id =
            [number(), number(), number(), number()].prop_map(|[session, number, stamp, settled_below]| {
                WriteId { session: SessionId(session), number, stamp: Stamp(stamp), settled_below }
            });
        let op = prop_oneof![
            bytes().prop_map(|key| Op::Get { key }),
            (option::of(id), bytes(), bytes())
                .prop_map(|(id, key, value)| Op::Write { id, write: Write::Put { key, value } }),
            (bytes(), option::of(bytes()), any::<bool>(), number(), number()).prop_map(
                |(from, to, reverse, rows, bytes)| {
                    Op::Scan(Scan { from, to, reverse, max_rows: rows as u32, max_bytes: bytes as u32 })
                }
            ),
        ];
        let optional = || option::of(number());
        (
            number(),
            [optional(), optional(), optional()],
            any::<bool>(),
            [number(), number()],
            vec(receipt(), 0..3),
            op,
        )
            .prop_map(
                |(id, [group, millis, not_after], any_replica, [recovery, caller], receipts, op)| Request {
                    id,
                    group: group.map(|group| GroupId(group as u32)),
                    any_replica,
                    wants_neighbours: false,
                    caller: CallerNumber::new(caller as u16).map(|number| Caller {
                        nonce: if matches!(op, Op::Write { id: Some(_), .. }) {
                            recovery.into()
                        } else {
                            Nonce::NONE
                        },
                        number: Some(number),
                        via: Via::DIRECT,
                        is_first_attempt: any_replica,
                    }),
                    time_left: millis.map(|millis| Duration::from_millis(1 + millis % (1 << 31))),
                    seen: Seen::new(recovery as u16, receipts),
                    validity: Validity {
                        not_after: not_after.map(Stamp),
                        run: Run(recovery),
                        ticket: None,
                        attribution: None,
                    },
                    scope: if id % 2 == 0 { Scope::Default } else { Scope::Table(id.to_string().into()) },
                    op,
                },
            )
    }

    fn usual_response() -> impl Strategy<Value = Response> {
        let records = vec((bytes(), bytes(), number()), 0..5);
        let page = (records, any::<bool>(), option::of(bytes())).prop_map(|(records, is_lent, cursor)| {
            let (mut rows, mut leaf) = (RowsBuilder::default(), Records::default());
            for (key, value, revision) in &records {
                rows.push(key, value);
                leaf.insert(Record { key, value: Some(value), revision: Revision(*revision) });
            }
            let positions = leaf.len().min(1)..leaf.len();
            let rows = if is_lent { Rows::lent(&leaf.into(), positions) } else { rows.finish() };
            Outcome::Page(Page { rows, cursor })
        });
        let outcome = prop_oneof![Just(Outcome::Written), option::of(bytes()).prop_map(Outcome::Value), page];
        (number(), option::of(number()), 0..=100u8, number(), option::of(receipt()), outcome).prop_map(
            |(id, stamp, offload_percent, millis, receipt, outcome)| Response {
                stamp: stamp.map(Stamp),
                run: Run(millis),
                offload_percent,
                queue_millis: millis as u16,
                receipt,
                ..Response::plain(id, outcome)
            },
        )
    }

    /// Returns the frame's payload as it is, and then after each step of the damage.
    fn payloads(frame: &[u8], damage: &[(Index, u8)]) -> Vec<Bytes> {
        let mut payload = frame[4..].to_vec();
        let mut all = vec![Bytes::copy_from_slice(&payload)];
        for (place, byte) in damage {
            *place.get_mut(&mut payload) = *byte;
            all.extend([&payload[..], &payload[..place.index(payload.len())]].map(Bytes::copy_from_slice));
        }
        all
    }

    proptest! {
        #[test]
        fn a_usual_request_takes_the_shortcut_to_the_same_result(request in usual_request(), damage: [(Index, u8); 4]) {
            let (mut short, mut general) = (Vec::new(), Vec::new());
            prop_assert!(write_request(&request, &mut short));
            request.encode_generally(&mut general);
            prop_assert_eq!(&short, &general);
            prop_assert_eq!(read_request(&short[4..], Bytes::copy_from_slice), Some(request));
            for payload in payloads(&short, &damage) {
                if let Some(request) = read_request(&payload, Bytes::copy_from_slice) {
                    prop_assert_eq!(request, Request::decode_generally(payload)?);
                }
            }
        }

        #[test]
        fn a_usual_response_takes_the_shortcut_to_the_same_result(response in usual_response(), damage: [(Index, u8); 4]) {
            let (mut short, mut general) = (Vec::new(), Vec::new());
            prop_assert!(write_response(&response, &mut short));
            response.clone().encode_generally(&mut general);
            prop_assert_eq!(&short, &general);
            prop_assert_eq!(read_response(&Bytes::copy_from_slice(&short[4..])), Some(response));
            for payload in payloads(&short, &damage) {
                if let Some(response) = read_response(&payload) {
                    prop_assert_eq!(response, Response::decode_generally(payload)?);
                }
            }
        }
    }
}
