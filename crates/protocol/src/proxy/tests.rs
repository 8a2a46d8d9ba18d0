//! A proxy, against machines that are played by the test.

use std::collections::VecDeque;

use rightlink_tree::MAX_VALUE_BYTES;
use rightlink_wire::{Scan, SessionId, Stamp, Validity, Write, WriteId};

use super::*;
use crate::admin::{AdminReply, RevocationsVersion};

/// Returns a proxy that passes requests on, to a machine that never answers.
fn stalled_proxy() -> Proxy {
    Proxy { revocations: Revocations::never_stale(), ..Proxy::new(1, &["a".into()]) }
}

/// Returns a request that names its deadline, so that the proxy needs no stamp to pass it on.
fn dated(op: Op) -> Request {
    let deadline = Reading { stamp: Stamp(60_000), run: Run(1) };
    Request { validity: Validity::until(Some(deadline)), ..Request::new(1, op) }
}

/// So far beyond the write's stamp that a client would send the write again under a new id.
const STAMP_AFTER_RECOVERY: Stamp = Stamp(1 << 40);

/// Passes one write through a proxy. Its first `lost` attempts lose their connections, and all later ones
/// fail in this way. Returns the proxy's response.
fn fail_write_after(mut lost: u32, kind: FailureKind) -> Response {
    let mut proxy = Proxy::new(1, &["a".into(), "b".into()]);
    let id = Some(WriteId { session: SessionId(7), number: 1, stamp: Stamp(5), settled_below: 1 });
    let write = Op::Write { id, write: Write::Delete { key: "k".into() } };
    let (mut now, mut effects) = (Time::ZERO, Vec::new());
    loop {
        now = now + Duration::from_millis(1);
        proxy.poll(now, &mut effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Connect(connection, _) => proxy.handle_connected(now, connection),
                Effect::Send(connection, Request { id, op: Op::Admin(_), .. }) => {
                    let version = RevocationsVersion { recoveries: Default::default(), edition: 1 };
                    let names = (!proxy.is_ready(now)).then(BTreeSet::new);
                    let reply = AdminReply::Revocations { version, names };
                    let response = Response { stamp: Some(Stamp(5)), ..Response::plain(id, reply.into()) };
                    proxy.handle_response(now, connection, response);
                }
                Effect::Revoked(_) => {
                    let request = Request::new(1, write.clone());
                    proxy.handle_request(now, ClientId(1), request);
                }
                Effect::Send(connection, _) if lost > 0 => {
                    lost -= 1;
                    proxy.handle_closed(now, connection);
                }
                Effect::Send(connection, request) => {
                    assert_eq!(request.op, write, "the id is the client's");
                    let failed = Response::plain(request.id, Outcome::failed(kind, ""));
                    proxy.handle_response(
                        now,
                        connection,
                        Response { stamp: Some(STAMP_AFTER_RECOVERY), ..failed },
                    );
                }
                Effect::Close(_) | Effect::Progress(_) => {}
                Effect::Reply(_, response) => return response,
            }
        }
    }
}

#[test]
fn forgotten_is_passed_on_only_if_no_other_attempt_can_have_applied() {
    let told = |response: Response| match response.outcome {
        Outcome::Failed(failure) => (failure.kind, response.stamp),
        outcome => panic!("{outcome:?}"),
    };
    assert_eq!(
        told(fail_write_after(0, FailureKind::Forgotten)),
        (FailureKind::Forgotten, Some(STAMP_AFTER_RECOVERY))
    );
    assert_eq!(told(fail_write_after(1, FailureKind::Forgotten)), (FailureKind::Unknown, None));
}

#[test]
fn a_refusal_is_passed_on_only_if_no_other_attempt_can_have_applied() {
    use FailureKind::*;
    let told = |lost, kind| match fail_write_after(lost, kind).outcome {
        Outcome::Failed(failure) => failure.kind,
        outcome => panic!("{outcome:?}"),
    };
    for kind in [Busy, Overloaded, Unavailable, DiskFull, Denied, Invalid] {
        assert_eq!([told(0, kind), told(1, kind)], [kind, Unknown]);
    }
}

#[test]
fn a_proxy_that_reaches_no_machine_says_that_the_fault_is_behind_it() {
    let (mut proxy, mut effects) = (stalled_proxy(), Vec::new());
    proxy.handle_request(Time::ZERO, ClientId(1), dated(Op::Get { key: "k".into() }));
    for ms in 0..60_000 {
        let now = Time::ZERO + Duration::from_millis(ms);
        proxy.poll(now, &mut effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Connect(connection, _) => proxy.handle_closed(now, connection),
                Effect::Reply(_, Response { outcome: Outcome::Failed(failure), .. }) => {
                    assert!(failure.message.starts_with("behind this proxy"), "{failure:?}");
                    return assert_eq!(failure.kind, FailureKind::Busy);
                }
                _ => {}
            }
        }
    }
    panic!("the lookup was not refused");
}

/// The machine answers the first request for the revoked names, and no later one.
#[test]
fn nothing_is_passed_on_once_the_list_of_revoked_names_is_five_seconds_old() {
    let (mut proxy, mut effects, mut has_answered) = (Proxy::new(1, &["a".into()]), Vec::new(), false);
    let op = Op::Get { key: "k".into() };
    let request = Request::new(1, op);
    for ms in 0..20_000 {
        let now = Time::ZERO + Duration::from_millis(ms);
        proxy.poll(now, &mut effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Connect(connection, _) => proxy.handle_connected(now, connection),
                Effect::Send(connection, Request { id, op: Op::Admin(_), .. }) if !has_answered => {
                    has_answered = true;
                    let version = RevocationsVersion { recoveries: Default::default(), edition: 1 };
                    let reply = AdminReply::Revocations { version, names: Some(BTreeSet::new()) };
                    proxy.handle_response(now, connection, Response::plain(id, reply.into()));
                }
                _ => {}
            }
        }
        if ms % 1000 == 999 || ms == 5000 {
            proxy.handle_request(now, ClientId(1), request.clone());
            assert_eq!(proxy.own_replies.is_empty(), ms < 5000, "after {ms} ms");
        }
    }
}

#[test]
fn nothing_more_is_sent_for_a_client_that_has_been_shut_out() {
    let (mut proxy, mut now, mut effects) = (stalled_proxy(), Time::ZERO, Vec::new());
    let id = Some(WriteId { session: SessionId(7), number: 1, stamp: Stamp(5), settled_below: 1 });
    let op = Op::Write { id, write: Write::Delete { key: "k".into() } };
    proxy.handle_request(now, ClientId(1), dated(op));
    let mut attempts = 0;
    while !effects.iter().any(|effect| matches!(effect, Effect::Reply(..))) {
        for effect in effects.drain(..) {
            match effect {
                Effect::Connect(connection, _) => proxy.handle_connected(now, connection),
                Effect::Send(connection, Request { id, op: Op::Write { .. }, .. }) => {
                    attempts += 1;
                    if attempts == 2 {
                        proxy.handle_departure(ClientId(1));
                    }
                    let busy = Response::plain(id, Outcome::failed(FailureKind::Busy, ""));
                    proxy.handle_response(now, connection, busy);
                }
                _ => {}
            }
        }
        now = now + Duration::from_millis(1);
        proxy.poll(now, &mut effects);
    }
    assert_eq!(attempts, 2);
}

#[test]
fn a_padded_request_for_the_roster_is_not_passed_on() {
    let mut proxy = stalled_proxy();
    let mut padded = codec::encode(&AdminRequest::Roster);
    padded.resize(rightlink_wire::MAX_CLIENT_FRAME - 6, 0);
    let bound = [b'k'; MAX_KEY_BYTES + 1];
    let longest = AdminRequest::Scatter(rightlink_tree::Fences::new(&bound, Some(&bound)));
    for (op, in_flight) in [(Op::Admin(padded.into()), 0), (Op::from(&longest), 1)] {
        let request = Request::new(1, op);
        proxy.handle_request(Time::ZERO, ClientId(1), request);
        assert_eq!(proxy.in_flight(), in_flight);
    }
}

/// Bug 809.
#[test]
fn the_depots_of_any_load_are_passed_on() {
    let mut loaded = crate::admin::LoadedDepots::default();
    for depot in 0..1000u32 {
        loaded
            .note(&[&depot.to_be_bytes()[..], &5u64.to_be_bytes(), &[b'p'; 1000]].concat(), u32::MAX.into());
    }
    let (mut proxy, request) = (stalled_proxy(), AdminRequest::PlaceEdges(loaded.into_largest()));
    proxy.handle_request(Time::ZERO, ClientId(1), Request::new(1, Op::from(&request)));
    assert_eq!(proxy.in_flight(), 1);
}

#[test]
fn values_that_no_machine_takes_do_not_pile_up() {
    let mut proxy = stalled_proxy();
    let write = Write::Put { key: "k".into(), value: vec![0; MAX_VALUE_BYTES].into() };
    let request = Request::new(1, Op::Write { id: None, write });
    let room = MAX_BYTES_IN_FLIGHT / MAX_VALUE_BYTES;
    // The second flood finds room again, since the first has timed out.
    for now in [Time::ZERO, Time::ZERO + REQUEST_TIMEOUT] {
        proxy.poll(now, &mut Vec::new());
        (0..room + 10).for_each(|_| proxy.handle_request(now, ClientId(1), request.clone()));
        assert_eq!(proxy.own_replies.len(), 10);
    }
}

/// They would fill the buffer of a connection that all the proxy's clients share, until that is closed.
#[test]
fn a_short_deadline_does_not_let_a_client_send_more_values_that_no_machine_reads() {
    let (mut proxy, mut effects, mut sent) = (stalled_proxy(), Vec::new(), 0);
    let id = Some(WriteId { session: SessionId(7), number: 1, stamp: Stamp(5), settled_below: 1 });
    let op = Op::Write { id, write: Write::Put { key: "k".into(), value: vec![0; MAX_VALUE_BYTES].into() } };
    let time_left = Some(Duration::from_millis(2));
    let request = Request { time_left, ..dated(op) };
    for now in (0..1000).map(|millis| Time::ZERO + Duration::from_millis(millis)) {
        (0..4).for_each(|_| proxy.handle_request(now, ClientId(1), request.clone()));
        proxy.poll(now, &mut effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Connect(connection, _) => proxy.handle_connected(now, connection),
                Effect::Send(_, request) => sent += client::value_bytes(&request.op),
                _ => {}
            }
        }
    }
    assert!((MAX_BYTES_IN_FLIGHT / 2..=MAX_BYTES_IN_FLIGHT).contains(&sent), "{} MiB", sent >> 20);
    proxy.poll(Time::ZERO + 2 * REQUEST_TIMEOUT, &mut effects);
    assert!(proxy.bytes_in_flight == 0 && proxy.patrons.is_empty());
}

#[test]
fn puts_for_a_range_that_is_down_leave_room_for_others() {
    let (mut proxy, mut effects) = (stalled_proxy(), Vec::new());
    let id = Some(WriteId { session: SessionId(7), number: 1, stamp: Stamp(5), settled_below: 1 });
    let op = Op::Write { id, write: Write::Put { key: "k".into(), value: vec![0; MAX_VALUE_BYTES].into() } };
    let request = Request::new(1, op);
    for _ in 0..2 * MAX_BYTES_IN_FLIGHT / MAX_VALUE_BYTES {
        proxy.handle_request(Time::ZERO, ClientId(1), request.clone());
        assert!(proxy.own_replies.is_empty(), "refused with {} in flight", proxy.in_flight());
        proxy.poll(Time::ZERO, &mut effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Connect(connection, _) => proxy.handle_connected(Time::ZERO, connection),
                Effect::Send(connection, Request { id, .. }) => {
                    let down = Response::plain(id, Outcome::failed(FailureKind::Unavailable, ""));
                    proxy.handle_response(Time::ZERO, connection, down);
                }
                _ => {}
            }
        }
    }
    assert!(proxy.bytes_in_flight <= MAX_BYTES_IN_FLIGHT);
}

fn request(op: Op) -> Request {
    let (seen, validity) = Default::default();
    Request {
        id: 1,
        group: None,
        any_replica: false,
        wants_neighbours: false,
        caller: None,
        time_left: None,
        seen,
        validity,
        scope: Default::default(),
        op,
    }
}

fn large_put() -> Op {
    let id = Some(WriteId { session: SessionId(7), number: 1, stamp: Stamp(5), settled_below: 1 });
    Op::Write { id, write: Write::Put { key: "k".into(), value: vec![0; MAX_VALUE_BYTES].into() } }
}

/// Returns a connection of the party that has this number.
fn client_of(party: u64) -> ClientId {
    ClientId(party << (u64::BITS - ClientId::PARTY_BITS))
}

#[test]
fn a_flood_gets_no_modest_client_refused_until_there_are_too_many_of_those() {
    let (mut proxy, put) = (stalled_proxy(), request(large_put()));
    let mut refused_of = |party, requests| {
        (0..requests).for_each(|_| proxy.handle_request(Time::ZERO, client_of(party), put.clone()));
        let replies = proxy.own_replies.drain(..);
        replies
            .filter(|reply| matches!(reply, Effect::Reply(client, _) if *client == client_of(party)))
            .count()
    };
    let room = MAX_BYTES_IN_FLIGHT / MAX_VALUE_BYTES;
    assert_eq!(refused_of(1, 2 * room), room);
    assert_eq!(refused_of(2, room / 4), 0, "the longest queue makes room");
    let crowd = (3..5000).take_while(|&party| refused_of(party, 1) == 0).count();
    assert!(crowd >= room, "{crowd}");
    assert_eq!(proxy.in_flight(), MODEST_FACTOR * room);
}

/// The machine's one connection carries 10 MB a second, in order (bugs 46 and 49).
#[test]
fn a_flood_of_large_requests_keeps_no_other_party_waiting() {
    let scan = Scan { from: "k".into(), to: None, reverse: false, max_rows: 0, max_bytes: 0 };
    for (op, takes_ms) in [(large_put(), 7), (Op::Scan(scan), 26)] {
        let (mut proxy, mut effects, mut link) =
            (stalled_proxy(), Vec::new(), VecDeque::<(Time, _, _)>::new());
        let (mut free_at, mut slowest, mut asked_at) = (Time::ZERO, Duration::ZERO, Time::ZERO);
        let (flood, lookup) = (request(op), request(Op::Get { key: "other".into() }));
        (0..500).for_each(|_| proxy.handle_request(Time::ZERO, client_of(1), flood.clone()));
        proxy.handle_request(Time::ZERO, client_of(2), lookup.clone());
        for now in (0..5000).map(|millis| Time::ZERO + Duration::from_millis(millis)) {
            while let Some((_, connection, id)) = link.front().copied().filter(|sent| sent.0 <= now) {
                link.pop_front();
                proxy.handle_response(now, connection, Response::plain(id, Outcome::Value(None)));
            }
            proxy.poll(now, &mut effects);
            for effect in effects.drain(..) {
                match effect {
                    Effect::Connect(connection, _) => proxy.handle_connected(now, connection),
                    Effect::Send(connection, Request { id, op, .. }) => {
                        let is_large = matches!(op, Op::Write { .. } | Op::Scan(_));
                        free_at =
                            free_at.max(now) + Duration::from_millis(if is_large { takes_ms } else { 0 });
                        link.push_back((free_at, connection, id));
                    }
                    Effect::Reply(client, _) if client == client_of(1) => {
                        proxy.handle_request(now, client, flood.clone())
                    }
                    Effect::Reply(client, response) => {
                        assert_eq!(response.outcome, Outcome::Value(None));
                        slowest = slowest.max(now - std::mem::replace(&mut asked_at, now));
                        proxy.handle_request(now, client, lookup.clone());
                    }
                    _ => {}
                }
            }
        }
        assert!(!slowest.is_zero() && slowest < Duration::from_millis(500), "{slowest:?}");
    }
}
