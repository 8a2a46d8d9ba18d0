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
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use indexmap::IndexMap;
use rightlink_tree::MAX_KEY_BYTES;
use rightlink_wire::{
    Address, Attribution, Caller, Explanation, Failure, FailureKind, Op, Outcome, Reading, Request, Response,
    Run, Scope, Seen,
};
use rustc_hash::FxBuildHasher;

pub use self::revocations::REVOCATIONS_MAX_AGE;
use self::revocations::{Poll, Revocations};
use crate::admin::{AdminRequest, MOST_LOADED_BYTES};
use crate::base::codec;
use crate::client::{Cause, Completion, ConnectionId, Error, Lane, Router};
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
/// The most that one party may have in flight to one group, in requests and kibibytes. The others' requests share the connection,
/// and may have to wait for that much. The rest waits in a queue of the party's own.
const IN_FLIGHT_PER_PARTY: u32 = 4096;
/// Beyond this many requests, the longest queue loses its oldest. If none waits the new one is refused. That bounds the proxy's memory while the cluster is stalled.
const MAX_IN_FLIGHT: usize = 64 * 1024;
/// The same for the values of puts, which wait in its buffers until a machine has read them.
const MAX_BYTES_IN_FLIGHT: usize = 64 << 20;
/// A client with few requests in flight is refused only at this many times those bounds, so that one which floods the
/// proxy cannot shut out the rest of its depot.
const MODEST_FACTOR: usize = 2;
/// The longest that it passes on holds two keys, unless it names a load's depots. A frame that outgrew its limit on the way would make the machine close a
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
        /// The number of its party, or of the caller that a gateway has named.
        party: u16,
        not_after: Option<Reading>,
        attribution: Option<Box<Attribution>>,
        bytes: usize,
        came: Time,
        seen: Seen,
        scope: Scope,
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
        let attribution_of = |origin: &_| {
            if let Origin::Client { attribution, .. } = origin { attribution.clone() } else { None }
        };
        let lane_of = |origin: &_| Lane {
            number: if let Origin::Client { party, .. } = origin { (*party).into() } else { 0 },
            max_in_flight: IN_FLIGHT_PER_PARTY,
            counts_bytes: true,
        };
        Proxy {
            router: Router::new(seed, machines)
                .abandoning_if(is_abandoned)
                .in_lanes(lane_of)
                .naming_callers(caller_of)
                .naming_authors(attribution_of)
                .scoping(
                    |origin| {
                        if let Origin::Client { scope, .. } = origin { Some(scope.clone()) } else { None }
                    },
                )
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

    /// See [`Router::with_secret`].
    pub fn with_secret(self, secret: [u8; 16]) -> Proxy {
        Proxy { router: self.router.with_secret(secret), ..self }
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
        let Request { id, op, caller, time_left, validity, seen, scope, .. } = request;
        // The proxy's own gateway has named its caller already, by the number that the same door gave it.
        // A range delete names none, which tells the machine that its caller's right to erase was checked.
        let caller = caller.unwrap_or_default();
        let number = caller.number.or(client.party_number());
        let party = number.map_or(0, |number| number.get());
        let caller = Some(Caller { number: number.filter(|_| !op.deletes_range()), ..caller });
        let bytes = client::value_bytes(&op);
        if matches!(op, Op::Ping)
            && self.patrons.contains_key(&client)
            && now - self.router.heard_at() < IN_TOUCH
        {
            self.own_replies.push(Effect::Progress(client));
        }
        if let Some(answer) = self.own_answer(now, &op) {
            return self.own_replies.push(Effect::Reply(client, Response::plain(id, answer)));
        }
        while !self.fits(1, bytes)
            && let Some(Origin::Client { client, id, bytes, .. }) = self.router.evict()
        {
            self.release(client, bytes);
            self.refuse_for_room(client, id);
        }
        if !self.has_room_for(client, bytes) {
            return self.refuse_for_room(client, id);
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
            time_left.map_or(deadline, |_| latest),
            Origin::Client {
                client,
                id,
                caller,
                party,
                not_after: validity.deadline(),
                attribution: validity.attribution,
                bytes,
                came: now,
                seen,
                scope,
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

    /// See [`Router::handle_gap`].
    pub fn handle_gap(&mut self, began: Time) {
        self.router.handle_gap(began);
    }

    /// See [`Router::handle_dial_step`].
    pub fn handle_dial_step(&mut self, now: Time, connection: ConnectionId) {
        self.router.handle_dial_step(now, connection);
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
                    let is_unanswered =
                        matches!(completion.result, Err(Error::Unknown(_) | Error::Refused(Cause::NoAnswer)));
                    if is_unanswered && completion.hops > 0 {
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
    fn own_answer(&self, now: Time, op: &Op) -> Option<Outcome> {
        let (kind, reason) = if matches!(op, Op::Ping) {
            return Some(Outcome::Pong);
        } else if matches!(op, Op::Admin(request) if !suits_any_machine(request)) {
            let reason = "this is a proxy, which passes on no such request. Give --cluster the address of a \
                          machine, from `rightlink status`";
            (FailureKind::Invalid, reason)
        } else if matches!(op, Op::Admin(request) if is_too_long(request)) {
            (FailureKind::Invalid, "the request is longer than any of its kind")
        } else if !self.is_ready(now) {
            (FailureKind::Busy, "this proxy has not heard from the cluster lately")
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
        let reading = self.router.reading(now).filter(|_| is_stamp_new);
        Response {
            stamp: reading.map(|reading| reading.stamp),
            run: reading.map_or(Run::UNNAMED, |reading| reading.run),
            // The client counts its own request as one hop, so its total is the number of machines that were asked.
            forwards: hops.saturating_sub(1),
            root_restarts,
            receipt,
            ..Response::plain(id, outcome)
        }
    }

    /// Whether another request of this client's, with a value of this size, stays within the bounds.
    fn has_room_for(&self, client: ClientId, bytes: usize) -> bool {
        let is_modest = || self.patrons.get(&client).is_none_or(|patron| patron.in_flight < MODEST_REQUESTS);
        self.fits(1, bytes) || (is_modest() && self.fits(MODEST_FACTOR, bytes))
    }

    /// Whether it stays within so many times the bounds.
    fn fits(&self, factor: usize, bytes: usize) -> bool {
        // The requests for a range that is down have a bound of their own, and leave this room to the others.
        let stuck = self.router.stuck();
        self.in_flight() + self.given_up.len() - stuck.operations < factor * MAX_IN_FLIGHT
            && self.bytes_in_flight - stuck.value_bytes + bytes <= factor * MAX_BYTES_IN_FLIGHT
    }

    fn refuse_for_room(&mut self, client: ClientId, id: u64) {
        let message = "this proxy has too many requests under way. Nothing was changed.";
        let refusal = Response::plain(id, Outcome::failed(FailureKind::Overloaded, message));
        self.own_replies.push(Effect::Reply(client, refusal));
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

fn is_too_long(request: &[u8]) -> bool {
    let names_depots = || matches!(codec::decode(request), Ok(AdminRequest::PlaceEdges(_)));
    request.len() > MAX_ADMIN_BYTES && (request.len() > MOST_LOADED_BYTES || !names_depots())
}

/// Whether an operator's request means the same to every machine, and does no harm if several receive it.
fn suits_any_machine(request: &[u8]) -> bool {
    use AdminRequest::{
        Announce, PlaceHold, RaiseRevisionBase, RaiseRevisions, Revocations, Roster, Scatter,
    };
    let request = codec::decode(request);
    request.as_ref().is_ok_and(AdminRequest::is_confirmed_roster)
        || matches!(
            request,
            Ok(Roster
                | Revocations { .. }
                | AdminRequest::Tables(_)
                | Scatter(_)
                | AdminRequest::PlaceEdges(_)
                | Announce { .. }
                | RaiseRevisionBase { past: rightlink_wire::Revision::NONE, .. }
                | PlaceHold { .. }
                | RaiseRevisions { past: rightlink_wire::Revision::NONE, .. })
        )
}

/// Sums up an operation's attempts as the failure of one, which is what the client takes its request for.
fn failure(error: Error, hops: u32) -> Failure {
    let behind = |cause: Cause| {
        let Explanation { text, reason, .. } = cause.into_explanation();
        reason.saying(format!("behind this proxy, {text}"))
    };
    match error {
        Error::Invalid(reason) => Failure::new(FailureKind::Invalid, reason),
        Error::Refused(Cause::Failed(failure)) => *failure,
        // The cluster may be restarting, or another proxy may reach it. The client decides how long to go on.
        Error::Refused(cause) => Failure::new(FailureKind::Busy, behind(cause)),
        // A client that is told "forgotten" about its only attempt may send the write again under a new id. That is
        // safe only if the proxy made no other attempt either.
        Error::Unknown(Cause::Failed(failure)) if failure.kind == FailureKind::Forgotten && hops == 1 => {
            *failure
        }
        Error::Unknown(cause) => Failure::new(FailureKind::Unknown, behind(cause)),
    }
}
