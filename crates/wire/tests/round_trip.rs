//! Whatever is encoded decodes to itself, however the stream is cut, and no bytes make a decoder panic.

use bytes::{Bytes, BytesMut};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use rightlink_tree::{Fact, Fences, GroupId, Level, RowsBuilder, Version};
use rightlink_wire::*;

/// Often empty, since an empty field and an absent one are what an encoding is likeliest to confuse.
fn bytes() -> impl Strategy<Value = Bytes> {
    prop_oneof![Just(Bytes::new()), vec(any::<u8>(), 0..200).prop_map(Bytes::from)]
}

fn number() -> impl Strategy<Value = u64> {
    prop_oneof![Just(0), any::<u64>()]
}

fn fences() -> impl Strategy<Value = Fences> {
    (bytes(), option::of(bytes())).prop_map(|(low, high)| Fences::new(&low, high.as_deref()))
}

fn write_op() -> impl Strategy<Value = Op> {
    let id = [number(), number(), number(), number()].prop_map(|[session, number, stamp, settled_below]| {
        WriteId { session: SessionId(session), number, stamp: Stamp(stamp), settled_below }
    });
    let condition = prop_oneof![
        Just(Condition::Absent),
        Just(Condition::AddsOnly),
        number().prop_map(|n| Condition::Revision(Revision(n)))
    ];
    let conditional = (bytes(), option::of(bytes()), option::of(condition), any::<bool>());
    let write = prop_oneof![
        conditional.prop_map(|(key, value, condition, asks)| {
            Write::Conditional(Conditional {
                key,
                value,
                condition,
                wants_revision: asks || condition.is_none(),
            })
        }),
        (bytes(), bytes()).prop_map(|(key, value)| Write::Put { key, value }),
        (bytes(), bytes()).prop_map(|(key, value)| Write::PutIfAbsent { key, value }),
        bytes().prop_map(|key| Write::Delete { key }),
        (bytes(), option::of(bytes())).prop_map(|(from, to)| Write::Clear { from, to }),
    ];
    (option::of(id), write).prop_map(|(id, write)| Op::Write { id, write })
}

fn request() -> impl Strategy<Value = Request> {
    let scan = (bytes(), option::of(bytes()), any::<(bool, u32, u32)>()).prop_map(
        |(from, to, (reverse, max_rows, max_bytes))| Scan { from, to, reverse, max_rows, max_bytes },
    );
    let op = prop_oneof![
        bytes().prop_map(|key| Op::Get { key }),
        bytes().prop_map(|key| Op::Locate { key }),
        bytes().prop_map(|key| Op::Lookup { key }),
        Just(Op::Ping),
        bytes().prop_map(Op::Admin),
        (
            fences().prop_map(|keys| Scan::of(&keys)),
            number(),
            vec((bytes(), number().prop_map(Revision)), 0..3)
        )
            .prop_map(|(scan, since, steps)| {
                Op::Changes(Box::new(rightlink_wire::Changes {
                    cluster: Some(7),
                    scan: Scan { max_rows: 3, max_bytes: 4, ..scan },
                    since: Revision(since),
                    steps,
                }))
            }),
        (fences(), 0..4usize).prop_map(|(keys, kind)| {
            use rightlink_wire::{Grouping, Summary, Wanted};
            let counts = [Grouping::Total, Grouping::Depot, Grouping::Hour].map(Wanted::Counts);
            Op::Summary(Box::new(Summary::of(
                &keys,
                *counts.get(kind).unwrap_or(&Wanted::Cuts { piece_bytes: 0 }),
            )))
        }),
        (bytes(), bytes()).prop_map(|(parcel, cursor)| Op::Where(Box::new(rightlink_wire::Where {
            max_bytes: cursor.len() as u32,
            max_staleness: std::time::Duration::from_millis(parcel.len() as u64),
            proof: parcel.clone(),
            known_terms: !(cursor.len() as u64),
            parcel,
            cursor
        }))),
        scan.prop_map(Op::Scan),
        write_op(),
    ];
    (number(), option::of(number()), op).prop_map(|(id, group, op)| Request {
        any_replica: id % 2 == 1,
        wants_neighbours: id % 3 == 1,
        scope: match id % 3 {
            0 => rightlink_wire::Scope::Default,
            1 => rightlink_wire::Scope::Tree,
            _ => rightlink_wire::Scope::Table(String::from("loads").into()),
        },
        caller: CallerNumber::new(id as u16).map(|number| Caller {
            nonce: if matches!(op, Op::Write { id: Some(_), .. }) { id % 5 } else { 0 }.into(),
            is_first_attempt: id.is_multiple_of(3),
            number: Some(number),
            via: (1..id % 6).fold(Via::DIRECT, |via, n| via.through(ProxyId([n as u8; 4]), n == 2)),
        }),
        time_left: (id % 3 > 0).then(|| std::time::Duration::from_millis(1 + id % 5000)),
        seen: {
            let mut seen = Seen::new(id as u16 % 3, (0..id % 4).map(|n| receipt(id ^ n)).collect());
            seen.checked_before = id as u32 % 7 / 5;
            seen
        },
        validity: rightlink_wire::Validity {
            attribution: (id % 5 == 1).then(|| {
                Box::new(rightlink_wire::Attribution {
                    author: (id % 3 > 0)
                        .then(|| rightlink_wire::Author::new("ann", Some([10, 0, 0, 7].into()))),
                    command: id.checked_mul(2),
                })
            }),
            not_after: id.checked_mul(2).map(Stamp),
            run: rightlink_wire::Run(id / 2),
            ticket: id.checked_mul(3),
        },
        id,
        group: group.map(|group| GroupId(group as u32)),
        op,
    })
}

fn receipt(number: u64) -> Receipt {
    Receipt { group: GroupId(number as u32), index: number / 3, hash: !number, recovery: number as u16 }
}

fn outcome() -> impl Strategy<Value = Outcome> {
    use FailureKind::*;
    let page = (vec((bytes(), bytes()), 0..5), option::of(bytes())).prop_map(|(records, cursor)| {
        let mut rows = RowsBuilder::default();
        records.iter().for_each(|(key, value)| rows.push(key, value));
        Page { rows: rows.finish(), cursor }
    });
    let fact = (fences(), any::<(u8, u64, u32)>()).prop_map(|(fences, (level, version, group))| Fact {
        level: Level(level),
        fences,
        version: Version(version),
        group: GroupId(group),
    });
    let reason = proptest::sample::select(vec![
        Reason::Other,
        Reason::Lapsed,
        Reason::Expired,
        Reason::NamesNoCluster,
        Reason::TooNew,
        Reason::IdTooOld,
        Reason::IdUsedByProxy,
        Reason::NoRoomForSessions,
        Reason::OverAllowance,
        Reason::Shed,
        Reason::StaleCursor,
        Reason::Unchecked,
        Reason::NoSuchTable,
        Reason::EntriesUnread,
        Reason::Overtaken,
    ]);
    let kind = prop::sample::select(vec![
        Invalid,
        RolledBack,
        Unavailable,
        Busy,
        Overloaded,
        DiskFull,
        Forgotten,
        Unknown,
        Denied,
    ]);
    prop_oneof![
        Just(Outcome::Written),
        Just(Outcome::Kept),
        (1u64..).prop_map(|n| Outcome::Revised(Revision(n))),
        (bytes(), 1u64..).prop_map(|(value, n)| Outcome::Found { value, revision: Revision(n) }),
        option::of(bytes()).prop_map(|cursor| Outcome::Cleared { cursor }),
        option::of(bytes()).prop_map(Outcome::Value),
        page.prop_map(Outcome::Page),
        (vec(fences(), 0..3), bytes(), option::of(bytes()), number()).prop_map(|(replaced, key, end, n)| {
            let mut records = rightlink_tree::Records::default();
            records.push(rightlink_tree::Record { key: &key, value: Some(b"v"), revision: Revision(n / 2) });
            let epoch = rightlink_wire::Epoch { cluster: !n, recovery: 2 };
            Outcome::Changes(Box::new(rightlink_wire::ChangePage {
                removals: Some(rightlink_wire::Removals {
                    deleted: vec![Fences::new(b"a", Some(b"b"))],
                    expired: vec![Fences::new(b"c", None)],
                    expired_before: 9,
                    given_up: vec![Fences::all()],
                    replaces_only_deleted: true,
                    last_delete: Revision(7),
                    index_switches: 3,
                    forgotten: Some(rightlink_wire::Forgotten {
                        changes: true,
                        deletes: false,
                        lineage: rightlink_wire::Lineage(n),
                    }),
                }),
                replaced,
                records,
                end,
                next_revision: Revision(n),
                group: GroupId(3),
                epoch,
            }))
        }),
        vec(fact, 0..4).prop_map(|path| Outcome::Located { path }),
        (vec(bytes(), 0..3), option::of(bytes()), option::of(number())).prop_map(|(cuts, end, hour)| {
            let counts = vec![(rightlink_wire::Bucket { depot: hour.map(|hour| hour as u32), hour }, 7)];
            Outcome::Summary(Box::new(rightlink_wire::SummaryPage { counts, cuts, end }))
        }),
        (option::of(bytes()), option::of(number())).prop_map(|(cursor, until)| {
            let gap = until.map(|n| rightlink_wire::Gap {
                reason: "why".into(),
                complete_until: until,
                records_left: !n,
                is_blocked: true,
            });
            Outcome::Whereabouts(Box::new(rightlink_wire::Whereabouts {
                scans: Default::default(),
                staleness: until.map(std::time::Duration::from_millis),
                proof: cursor.clone().unwrap_or_default(),
                terms: 7,
                cursor,
                gap,
                receipts: vec![Receipt { group: GroupId(7), index: 8, hash: 9, recovery: 1 }],
            }))
        }),
        Just(Outcome::Pong),
        bytes().prop_map(Outcome::Admin),
        (kind, ".*", option::of(fences()), any::<bool>(), reason).prop_map(
            |(kind, message, range, may_be_cut_off, reason)| {
                Outcome::Failed(Failure { kind, message, range, may_be_cut_off, reason })
            }
        ),
    ]
}

fn response() -> impl Strategy<Value = Response> {
    let address = || ".{0,12}".prop_map(Address::from);
    let route = (fences(), any::<u32>(), address(), vec(address(), 0..4)).prop_map(
        |(fences, group, leader, replicas)| {
            let neighbours = vec![(fences.clone(), GroupId(!group)); group as usize % 3];
            Box::new(Route { fences, group: GroupId(group), leader, replicas, neighbours })
        },
    );
    (number(), option::of(number().prop_map(Stamp)), any::<(u32, u32)>(), option::of(route), outcome())
        .prop_map(|(id, stamp, (forwards, root_restarts), route, outcome)| Response {
            offload_percent: (id % 101) as u8,
            queue_is_full: id % 3 == 0,
            queue_millis: id as u16,
            run: rightlink_wire::Run(id / 2),
            ticket: id.checked_mul(2),
            on_probation: id % 2 == 1,
            receipt: (id % 5 > 0).then(|| receipt(id)),
            id,
            stamp,
            forwards,
            root_restarts,
            route,
            outcome,
        })
}

fn payload(encode: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let mut out = Vec::new();
    encode(&mut out);
    let mut buffer = BytesMut::from(&out[..]);
    let payload = frame::split(&mut buffer, MAX_CLIENT_FRAME).unwrap().unwrap();
    assert!(buffer.is_empty());
    payload
}

proptest! {
    #[test]
    fn requests_survive_a_stream_cut_anywhere(requests in vec(request(), 0..8), cut in 1..300usize) {
        let mut stream = Vec::new();
        requests.iter().for_each(|request| request.encode_frame(&mut stream));
        let (mut buffer, mut decoded) = (BytesMut::new(), Vec::new());
        for piece in stream.chunks(cut) {
            buffer.extend_from_slice(piece);
            while let Some(payload) = frame::split(&mut buffer, MAX_CLIENT_FRAME)? {
                decoded.push(Request::decode(payload)?);
            }
        }
        prop_assert_eq!(decoded, requests);
    }

    #[test]
    fn responses_survive(response in response()) {
        prop_assert_eq!(Response::decode(payload(|out| response.clone().encode_frame(out)))?, response);
    }

    #[test]
    fn hellos_survive(versions: (u32, u32), format: Option<(u32, (u32, u32))>, cluster in option::of(number()), peer: Option<(u32, u32, String)>, error: Option<String>) {
        let peer = peer.map(|(from, to, address)| PeerHello { from, to, address: address.into(), start: u64::from(from) << 32, checksum: u32::checked_sub(from, to) });
        let range = |(oldest, newest)| Versions { oldest, newest };
        let format = format.map(|(writes, reads)| Format { writes, reads: range(reads) });
        let hello = Hello { shard: 3, has_checksums: error.is_none(), versions: range(versions), format, cluster, peer, error, wants_progress: cluster.is_some(), is_adopted: cluster.is_some_and(|id| id % 2 == 0) };
        prop_assert_eq!(Hello::decode(payload(|out| hello.encode_frame(out)))?, hello);
    }

    // Damaged messages reach much deeper into a decoder than noise does.
    #[test]
    fn damage_causes_no_panic(request in request(), response in response(), damage: Vec<(prop::sample::Index, u8)>) {
        for intact in [payload(|out| request.encode_frame(out)), payload(|out| response.clone().encode_frame(out))] {
            let mut bytes = intact.to_vec();
            for (place, byte) in &damage {
                *place.get_mut(&mut bytes) = *byte;
                let bytes = Bytes::copy_from_slice(&bytes);
                let _ = (Hello::decode(bytes.clone()), Request::decode(bytes.clone()), Response::decode(bytes));
            }
        }
    }
}

#[test]
fn an_overlong_frame_fails_before_its_body_arrives() {
    let mut buffer = BytesMut::from(&b"GET "[..]);
    assert!(matches!(frame::split(&mut buffer, MAX_CLIENT_FRAME), Err(WireError::FrameTooLong { .. })));
}

#[test]
fn the_bytes_of_version_one_do_not_change() {
    let mut out = Vec::new();
    Hello::new(None).encode_frame(&mut out);
    Request::new(1, Op::Get { key: "k".into() }).encode_frame(&mut out);
    Response::plain(1, Outcome::Value(Some("v".into()))).encode_frame(&mut out);
    assert_eq!(out, b"\0\0\0\x02\x08\x01\0\0\0\x05\x08\x01\x22\x01k\0\0\0\x07\x08\x01\x42\x03\x0a\x01v");
}

#[test]
fn a_failure_of_a_later_kind_promises_nothing() {
    let response = Response::decode(Bytes::from_static(b"\x62\x02\x08\x63")).unwrap();
    assert_eq!(response.outcome, Outcome::failed(FailureKind::Unknown, ""));
}
