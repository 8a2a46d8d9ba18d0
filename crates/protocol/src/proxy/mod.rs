//! A proxy, as a state machine: it takes the requests of many clients, and sends them on through one [`Router`].
//!
//! ```text
//! scanner ─┐                    ┌─► machine
//! scanner ─┼─► Proxy ─► Router ─┼─► machine
//! scanner ─┘                    └─► machine
//! ```
//!
//! To its clients a proxy is a machine that forwards everything and teaches no routes, so they stay with it. It
//! keeps nothing that an answer depends on. A write carries its author's id, so it applies at most once (Rule 8)
//! through however many proxies it is retried. A failure speaks for all the attempts that the proxy made on behalf
//! of one request, so it promises that nothing was changed only if each of them did.
//!
//! The driver checks each client's role before it calls [`Proxy::handle_request`]. For that it needs the
//! cluster's list of revoked names, which the proxy keeps fetching.

mod revocations;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use indexmap::IndexMap;
use rightlink_tree::MAX_KEY_BYTES;
use rightlink_wire::{Address, Caller, Failure, FailureKind, Op, Outcome, Request, Response, Seen, Stamp};
use rustc_hash::FxBuildHasher;

use self::revocations::{Poll, Revocations};
use crate::admin::AdminRequest;
use crate::base::codec;
use crate::client::{Cause, Completion, ConnectionId, Error, Router};
use crate::{ClientId, MODEST_REQUESTS, Time, client};

/// The longest that the proxy works on one request, if its client allows so long. That is enough to refuse a range that has no majority, and
/// it ends before a client closes a silent connection. A client that has more time asks again.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// That time begins anew whenever a slow link shows progress, since the request that the client sent next would be just as
/// slow. This bounds it for a client that states no deadline.
const SLOW_REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// The clients whose requests wait for such a link are told so this often, so that they send no copies.
const REPORT_EVERY: Duration = Duration::from_millis(200);
/// So is a client that pings while its requests are under way, if any machine has answered the proxy within this time, which
/// is more than lies between two polls for revocations. A proxy that is cut off lets its clients go.
const IN_TOUCH: Duration = Duration::from_millis(300);
/// Requests beyond this many are refused at once, which bounds the proxy's memory while the cluster is stalled.
const MAX_IN_FLIGHT: usize = 64 * 1024;
/// The same for the values of puts, which wait in its buffers until a machine has read them.
const MAX_BYTES_IN_FLIGHT: usize = 64 << 20;
/// A client with few requests in flight is refused only at this many times those bounds, so that one which floods the
/// proxy cannot shut out the rest of its depot.
const MODEST_FACTOR: usize = 2;
/// The longest that it passes on holds two keys. A frame that outgrew its limit on the way would make the machine close a
/// connection that all the proxy's clients share. [`Op::validate`] bounds every other request.
const MAX_ADMIN_BYTES: usize = 4 * MAX_KEY_BYTES;

/// What the driver must do. The first three concern the connections to machines, as in [`client::Effect`].
#[derive(Debug)]
pub enum Effect {
    Connect(ConnectionId, Address),
    Send(ConnectionId, Request),
    Close(ConnectionId),
    /// Every request gets exactly one.
    Reply(ClientId, Response),
    /// A request of this client's is held up, by a slow link or by a leader. Send it [`Response::progress`].
    Progress(ClientId),
    /// These names, and no others, are revoked from now on. No request is passed on before the first of these.
    Revoked(BTreeSet<String>),
}

/// Whom an operation in the router is for.
enum Origin {
    /// A client's request, with the id that the client gave it, whom it is for, and the size of the value that it puts.
    Client {
        client: ClientId,
        id: u64,
        caller: Option<Caller>,
        not_after: Option<Stamp>,
        bytes: usize,
        came: Time,
        seen: Seen,
        has_left: Arc<AtomicBool>,
    },
    /// The proxy's own request for the revoked names, and when it was begun.
    RevocationPoll(Time),
}

/// A client that has operations in the router.
#[derive(Default)]
struct Patron {
    in_flight: usize,
    /// Its operations share this.
    has_left: Arc<AtomicBool>,
}

/// See the [module](self).
pub struct Proxy {
    router: Router<Origin>,
    /// The size of the values that the operations in the router put, and those in `given_up`.
    bytes_in_flight: usize,
    /// Requests that ended early with no answer, each with its client and size. They may still be in a connection's buffer, so
    /// they keep their room until [`REQUEST_TIMEOUT`]. Short deadlines could otherwise fill that buffer until it is closed.
    given_up: BinaryHeap<Reverse<(Time, ClientId, usize)>>,
    patrons: IndexMap<ClientId, Patron, FxBuildHasher>,
    revocations: Revocations,
    /// A buffer for the router's effects.
    routed: Vec<client::Effect<Origin>>,
    /// The replies to requests that were not passed on.
    own_replies: Vec<Effect>,
    /// When it last looked for clients to report progress to.
    reported_at: Time,
}

impl Proxy {
    /// The arguments are those of [`Router::new`].
    pub fn new(seed: u64, machines: &[Address]) -> Proxy {
        let is_abandoned =
            |origin: &_| matches!(origin, Origin::Client { has_left, .. } if has_left.load(Relaxed));
        let caller_of = |origin: &_| if let Origin::Client { caller, .. } = origin { *caller } else { None };
        let not_after_of =
            |origin: &_| if let Origin::Client { not_after, .. } = origin { *not_after } else { None };
        Proxy {
            router: Router::new(seed, machines)
                .abandoning_if(is_abandoned)
                .naming_callers(caller_of)
                .relaying_deadlines(not_after_of)
                .presenting(
                    |origin| if let Origin::Client { seen, .. } = origin { Some(seen) } else { None },
                ),
            bytes_in_flight: 0,
            given_up: BinaryHeap::new(),
            patrons: IndexMap::default(),
            revocations: Revocations::default(),
            routed: Vec::new(),
            own_replies: Vec::new(),
            reported_at: Time::ZERO,
        }
    }

    /// Whether the proxy has heard from the cluster lately, and so passes requests on.
    pub fn is_ready(&self, now: Time) -> bool {
        self.revocations.is_fresh(now)
    }

    /// Counts the operations that wait for the cluster.
    pub fn in_flight(&self) -> usize {
        self.router.in_flight()
    }

    /// Takes a request that the client's role allows.
    pub fn handle_request(&mut self, now: Time, client: ClientId, request: Request) {
        let Request { id, op, caller, time_left, validity, seen, .. } = request;
        // The proxy's own gateway has named its caller already, by the number that the same door gave it.
        // A range delete names none, which tells the machine that its caller's right to erase was checked.
        let Caller { number, via } = caller.unwrap_or_default();
        let number = number.or(client.party_number()).filter(|_| !op.deletes_range());
        let caller = Some(Caller { number, via });
        let bytes = client::value_bytes(&op);
        if matches!(op, Op::Ping)
            && self.patrons.contains_key(&client)
            && now - self.router.heard_at() < IN_TOUCH
        {
            self.own_replies.push(Effect::Progress(client));
        }
        if let Some(answer) = self.own_answer(now, client, &op, bytes) {
            return self.own_replies.push(Effect::Reply(client, Response::plain(id, answer)));
        }
        self.bytes_in_flight += bytes;
        let patron = self.patrons.entry(client).or_default();
        patron.in_flight += 1;
        let has_left = patron.has_left.clone();
        let deadline = now + time_left.map_or(REQUEST_TIMEOUT, |left| left.min(REQUEST_TIMEOUT));
        let latest = now + time_left.unwrap_or(SLOW_REQUEST_TIMEOUT);
        self.router.submit_extensible(
            now,
            op,
            deadline..=latest,
            Origin::Client {
                client,
                id,
                caller,
                not_after: validity.not_after,
                bytes,
                came: now,
                seen,
                has_left,
            },
        );
    }

    /// The client's connection has ended. It may have been revoked, so nothing more is sent on its behalf.
    pub fn handle_departure(&mut self, client: ClientId) {
        if let Some(patron) = self.patrons.get(&client) {
            patron.has_left.store(true, Relaxed);
        }
    }

    /// See [`Router::handle_connected`].
    pub fn handle_connected(&mut self, now: Time, connection: ConnectionId) {
        self.router.handle_connected(now, connection);
    }

    /// See [`Router::handle_closed`].
    pub fn handle_closed(&mut self, now: Time, connection: ConnectionId) {
        self.router.handle_closed(now, connection);
    }

    /// See [`Router::handle_part`].
    pub fn handle_part(&mut self, now: Time, connection: ConnectionId, bytes: usize) {
        self.router.handle_part(now, connection, bytes);
    }

    /// See [`Router::handle_response`].
    pub fn handle_response(&mut self, now: Time, connection: ConnectionId, response: Response) {
        self.router.handle_response(now, connection, response);
    }

    /// Does the work that is due, appends the effects, and returns when it next wants to be polled.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Time {
        if let Some(Poll { machine, op, deadline }) = self.revocations.begin_poll(now) {
            match machine {
                Some(machine) => {
                    self.router.submit_preferring(now, machine, op, deadline, Origin::RevocationPoll(now))
                }
                None => self.router.submit(now, op, deadline, Origin::RevocationPoll(now)),
            }
        }
        effects.append(&mut self.own_replies);
        let mut routed = std::mem::take(&mut self.routed);
        let router_due = self.router.poll(now, &mut routed);
        for effect in routed.drain(..) {
            effects.extend(match effect {
                client::Effect::Connect(connection, address) => Some(Effect::Connect(connection, address)),
                client::Effect::Send(connection, request) => Some(Effect::Send(connection, request)),
                client::Effect::Close(connection) => Some(Effect::Close(connection)),
                client::Effect::Done(Origin::Client { client, id, bytes, came, .. }, completion) => {
                    if matches!(completion.result, Err(Error::Unknown(_) | Error::Refused(Cause::NoAnswer))) {
                        self.given_up.push(Reverse((came + REQUEST_TIMEOUT, client, bytes)));
                    } else {
                        self.release(client, bytes);
                    }
                    Some(Effect::Reply(client, self.response(now, id, completion)))
                }
                client::Effect::Done(Origin::RevocationPoll(began), completion) => {
                    self.revocations.finish_poll(began, completion).map(Effect::Revoked)
                }
            });
        }
        self.routed = routed;
        while let Some(&Reverse((_, client, bytes))) = self.given_up.peek().filter(|first| first.0.0 <= now) {
            self.given_up.pop();
            self.release(client, bytes);
        }
        self.report_progress(now, effects);
        router_due.min(self.revocations.next_poll())
    }

    fn report_progress(&mut self, now: Time, effects: &mut Vec<Effect>) {
        if now >= self.reported_at + REPORT_EVERY {
            let since = std::mem::replace(&mut self.reported_at, now);
            let clients = self.router.held_up_since(since).filter_map(|origin| match origin {
                Origin::Client { client, .. } => Some(*client),
                Origin::RevocationPoll(_) => None,
            });
            effects.extend(clients.collect::<BTreeSet<_>>().into_iter().map(Effect::Progress));
        }
    }

    /// Returns the answer to a request that is not to be passed on.
    fn own_answer(&self, now: Time, client: ClientId, op: &Op, bytes: usize) -> Option<Outcome> {
        let (kind, reason) = if matches!(op, Op::Ping) {
            return Some(Outcome::Pong);
        } else if matches!(op, Op::Admin(request) if !suits_any_machine(request)) {
            let reason = "this is a proxy, which passes on no such request. Give --cluster the address of a \
                          machine, from `rightlink status`";
            (FailureKind::Invalid, reason)
        } else if matches!(op, Op::Admin(request) if request.len() > MAX_ADMIN_BYTES) {
            (FailureKind::Invalid, "the request is longer than any of its kind")
        } else if !self.is_ready(now) {
            (FailureKind::Busy, "this proxy has not heard from the cluster lately")
        } else if !self.has_room_for(client, bytes) {
            (FailureKind::Overloaded, "this proxy has too many requests under way")
        } else {
            return None;
        };
        Some(Outcome::failed(kind, format!("{reason}. Nothing was changed.")))
    }

    /// Turns the end of an operation into the response to the request that began it.
    fn response(&self, now: Time, id: u64, completion: Completion) -> Response {
        let Completion { result, hops, root_restarts, receipt, .. } = completion;
        let outcome = result.unwrap_or_else(|error| Outcome::Failed(failure(error, hops)));
        // After any other failure the proxy's stamp may be a minute old, and the client would keep it for another.
        let is_stamp_new = match &outcome {
            Outcome::Failed(failure) => failure.kind == FailureKind::Forgotten || failure.is_lapsed(),
            _ => true,
        };
        Response {
            stamp: self.router.stamp(now).filter(|_| is_stamp_new),
            // The client counts its own request as one hop, so its total is the number of machines that were asked.
            forwards: hops.saturating_sub(1),
            root_restarts,
            receipt,
            ..Response::plain(id, outcome)
        }
    }

    /// Whether another request of this client's, with a value of this size, stays within the bounds.
    fn has_room_for(&self, client: ClientId, bytes: usize) -> bool {
        // The requests for a range that is down have a bound of their own, and leave this room to the others.
        let stuck = self.router.stuck();
        let fits = |factor: usize| {
            self.in_flight() + self.given_up.len() - stuck.operations < factor * MAX_IN_FLIGHT
                && self.bytes_in_flight - stuck.value_bytes + bytes <= factor * MAX_BYTES_IN_FLIGHT
        };
        let is_modest = || self.patrons.get(&client).is_none_or(|patron| patron.in_flight < MODEST_REQUESTS);
        fits(1) || (is_modest() && fits(MODEST_FACTOR))
    }

    /// Gives back the room that a request took.
    fn release(&mut self, client: ClientId, bytes: usize) {
        self.bytes_in_flight -= bytes;
        let count = &mut self.patrons[&client].in_flight;
        *count -= 1;
        if *count == 0 {
            self.patrons.swap_remove(&client);
        }
    }
}

/// Whether an operator's request means the same to every machine, and does no harm if several receive it.
fn suits_any_machine(request: &[u8]) -> bool {
    use AdminRequest::{Revocations, Roster, Scatter};
    matches!(codec::decode(request), Ok(Roster | Revocations { .. } | Scatter(_)))
}

/// Sums up an operation's attempts as the failure of one, which is what the client takes its request for.
fn failure(error: Error, hops: u32) -> Failure {
    match error {
        Error::Invalid(reason) => Failure::new(FailureKind::Invalid, reason),
        Error::Refused(Cause::Failed(failure)) => *failure,
        // The cluster may be restarting, or another proxy may reach it. The client decides how long to go on.
        Error::Refused(cause) => Failure::new(FailureKind::Busy, format!("behind this proxy, {cause}")),
        // A client that is told "forgotten" about its only attempt may send the write again under a new id. That is
        // safe only if the proxy made no other attempt either.
        Error::Unknown(Cause::Failed(failure)) if failure.kind == FailureKind::Forgotten && hops == 1 => {
            *failure
        }
        Error::Unknown(cause) => Failure::new(FailureKind::Unknown, format!("behind this proxy, {cause}")),
    }
}

#[cfg(test)]
mod tests {
    use rightlink_tree::MAX_VALUE_BYTES;
    use rightlink_wire::{SessionId, Write, WriteId};

    use super::*;
    use crate::admin::{AdminReply, RevocationsVersion};

    /// Returns a proxy that passes requests on, to a machine that never answers.
    fn stalled_proxy() -> Proxy {
        Proxy { revocations: Revocations::never_stale(), ..Proxy::new(1, &["a".into()]) }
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
                        proxy.handle_response(now, connection, Response::plain(id, reply.into()));
                    }
                    Effect::Revoked(_) => {
                        let request = Request {
                            id: 1,
                            group: None,
                            any_replica: false,
                            caller: None,
                            time_left: None,
                            seen: Default::default(),
                            validity: Default::default(),
                            op: write.clone(),
                        };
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

    /// The machine answers the first request for the revoked names, and no later one.
    #[test]
    fn nothing_is_passed_on_once_the_list_of_revoked_names_is_five_seconds_old() {
        let (mut proxy, mut effects, mut has_answered) = (Proxy::new(1, &["a".into()]), Vec::new(), false);
        let op = Op::Get { key: "k".into() };
        let request = Request {
            id: 1,
            group: None,
            any_replica: false,
            caller: None,
            time_left: None,
            seen: Default::default(),
            validity: Default::default(),
            op,
        };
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
        let request = Request {
            id: 1,
            group: None,
            any_replica: false,
            caller: None,
            time_left: None,
            seen: Default::default(),
            validity: Default::default(),
            op,
        };
        proxy.handle_request(now, ClientId(1), request);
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
            let request = Request {
                id: 1,
                group: None,
                any_replica: false,
                caller: None,
                time_left: None,
                seen: Default::default(),
                validity: Default::default(),
                op,
            };
            proxy.handle_request(Time::ZERO, ClientId(1), request);
            assert_eq!(proxy.in_flight(), in_flight);
        }
    }

    #[test]
    fn values_that_no_machine_takes_do_not_pile_up() {
        let mut proxy = stalled_proxy();
        let write = Write::Put { key: "k".into(), value: vec![0; MAX_VALUE_BYTES].into() };
        let request = Request {
            id: 1,
            group: None,
            any_replica: false,
            caller: None,
            time_left: None,
            seen: Default::default(),
            validity: Default::default(),
            op: Op::Write { id: None, write },
        };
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
        let op =
            Op::Write { id, write: Write::Put { key: "k".into(), value: vec![0; MAX_VALUE_BYTES].into() } };
        let time_left = Some(Duration::from_millis(2));
        let request = Request {
            id: 1,
            group: None,
            any_replica: false,
            caller: None,
            time_left,
            seen: Default::default(),
            validity: Default::default(),
            op,
        };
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
        let op =
            Op::Write { id, write: Write::Put { key: "k".into(), value: vec![0; MAX_VALUE_BYTES].into() } };
        let request = Request {
            id: 1,
            group: None,
            any_replica: false,
            caller: None,
            time_left: None,
            seen: Default::default(),
            validity: Default::default(),
            op,
        };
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

    #[test]
    fn a_flood_gets_no_modest_client_refused_until_there_are_too_many_of_those() {
        let mut proxy = stalled_proxy();
        let write = Write::Put { key: "k".into(), value: vec![0; MAX_VALUE_BYTES].into() };
        let op = Op::Write { id: None, write };
        let request = Request {
            id: 1,
            group: None,
            any_replica: false,
            caller: None,
            time_left: None,
            seen: Default::default(),
            validity: Default::default(),
            op,
        };
        let mut admitted_of = |client, requests| {
            let before = proxy.in_flight();
            (0..requests).for_each(|_| proxy.handle_request(Time::ZERO, ClientId(client), request.clone()));
            proxy.in_flight() - before
        };
        let room = MAX_BYTES_IN_FLIGHT / MAX_VALUE_BYTES;
        assert_eq!(admitted_of(0, 2 * room), room);
        assert_eq!(admitted_of(1, room), MODEST_REQUESTS);
        let crowd: usize = (2..5000).map(|client| admitted_of(client, 1)).sum();
        assert_eq!(crowd, room - MODEST_REQUESTS);
    }
}
