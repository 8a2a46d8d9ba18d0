//! One client's connection, and the limits that keep it from harming the others.

use std::io;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rightlink_access::{Identity, UNINFORMED};
use rightlink_protocol::{ClusterId, MODEST_REQUESTS};
use rightlink_wire::{
    Failure, FailureKind, MAX_CLIENT_FRAME, Op, Outcome, Reason, Request, Response, Run, Via, WireError,
    words,
};

use super::deferred::DeferredReads;
use super::forecast::Forecast;
use super::incomplete::{HEADER_BYTES, Skipped, missing_bytes};
use crate::meter::Meter;
use crate::net::listener::{Budget, Share, UNIT_BYTES};
use crate::net::naming;
use crate::net::old_proxy::OldProxyWatch;
use crate::net::stream::{Input, Stream};

const NEEDS_MAJORITY: &str = "It must hear that from a majority of the machines, so start more of them. If they are gone \
    for good, `rightlink status` shows what to do. Until then it takes `vouch` only with its own certificate as --tls. ";
const LACKS_MAJORITY: &str = "this machine has not heard from a majority of the machines for a minute, so it cannot know which \
    certificates are revoked. Bring more of them back, or give the command this machine's own certificate as --tls. Nothing was changed.";
/// After so many, the other connections have their turn.
const REQUESTS_PER_TURN: usize = 512;
const MIN_WINDOW: usize = 32;
const MAX_WINDOW: usize = 8192;
/// We stop reading when this much is unsent, or would be if all requests in flight were answered.
const REPLY_BUDGET_BYTES: usize = 8 << 20;
/// That forecast can be wrong. Beyond this much, reads lose their answers.
const MAX_UNSENT_BYTES: usize = 4 * REPLY_BUDGET_BYTES;
/// A client that has read all its replies may ask for this much, though others have filled the budget for expected replies.
const MODEST_FORECAST_BYTES: usize = 64 << 10;
/// A forecast lapses after the first number of reviews without a reply, or the second if its replies may only be queued.
const REVIEWS_TO_LAPSE: (u32, u32) = (2, 32);
/// While its party has no room for input, a connection is read only this far beyond the request that is arriving.
const PETTY_READ_BYTES: usize = UNIT_BYTES / 4;
/// A turn reads this often for the rest of a request that has no room, which is ample for the largest. With TLS, a client
/// can send any number of bytes that add nothing to its request.
const MAX_EXTRA_READS: usize = 64;
/// A refusal would take about as much memory as an answer of this size.
const PETTY_ANSWER_BYTES: usize = 256;
/// The length of the machine's queue bounds what smaller requests can add up to.
pub(super) const PETTY_REQUEST_BYTES: usize = 1024;
/// A party that holds less memory than this on the machine is not the cause of an overload.
const MODEST_PARTY_BYTES: usize = 1 << 20;
/// A client is told this often that a request is still arriving. Its patience with a silent machine is longer.
const REPORT_EVERY: Duration = Duration::from_millis(40);

/// A client whose greeting has been answered.
pub struct Arrival {
    pub stream: Stream,
    /// Present if the answer named no cluster. It is filled when the machine enters one.
    pub future_cluster: Option<Arc<OnceLock<ClusterId>>>,
    /// Present if the greeting named no cluster, and that matters here.
    /// Its greeting named no cluster, and this is no trial.
    pub is_unnamed: bool,
    pub old_proxy: Option<Box<OldProxyWatch>>,
    /// The greeting asked for [reports of progress](Response::progress).
    pub wants_progress: bool,
    /// The shard that is to answer operators' requests. It is the first, or the one in whose room the client is seated.
    pub shard: usize,
}

/// How much the sender of a request has under way. The less that is, the longer it is served in an overload.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Appetite {
    Large,
    /// The connection has few requests in flight, but its party may have many such connections.
    ModestConnection,
    /// The connection has few requests in flight, and its party holds little memory.
    ModestParty,
}

/// What a client has sent next.
enum Frame {
    Whole(Bytes),
    Garbage(WireError),
    Skipped { id: Option<u64> },
}

pub struct Connection {
    pub stream: Stream,
    /// See [`Arrival::future_cluster`].
    future_cluster: Option<Arc<OnceLock<ClusterId>>>,
    is_unnamed: bool,
    old_proxy: Option<Box<OldProxyWatch>>,
    wants_progress: bool,
    /// When to report, if the request that is incomplete is still arriving then.
    report_at: Option<Instant>,
    in_flight: usize,
    /// A moving average. It starts high, so that a new client's window opens only as replies prove small.
    typical_reply_bytes: usize,
    forecast: Forecast,
    deferred: DeferredReads,
    /// How many reviews in a row have found it held back by the forecast, with no reply in between.
    overdue_reviews: u32,
    /// The stream may hold a whole frame, which no event would announce.
    may_hold_frame: bool,
    /// Since when every turn has left input unread, and how long that had lasted at the latest one.
    behind: Option<(Instant, Duration)>,
    skipped: Option<Skipped>,
    /// No more requests will be read. The connection closes when those in flight are answered.
    ending: bool,
}

impl Connection {
    pub fn new(
        Arrival { stream, future_cluster, is_unnamed, old_proxy, wants_progress, .. }: Arrival,
    ) -> Connection {
        Connection {
            stream,
            future_cluster,
            is_unnamed,
            old_proxy,
            wants_progress,
            report_at: None,
            in_flight: 0,
            typical_reply_bytes: 32 * 1024,
            forecast: Forecast::new(),
            deferred: DeferredReads::default(),
            overdue_reviews: 0,
            may_hold_frame: true,
            behind: None,
            skipped: None,
            ending: false,
        }
    }

    pub fn should_read(&self) -> bool {
        self.has_more_to_pass_on() && self.has_room()
    }

    fn has_more_to_pass_on(&self) -> bool {
        self.deferred.any_waits() || (!self.ending && (self.may_hold_frame || self.stream.is_readable()))
    }

    /// Whether its next requests are left unread only because of replies that are still to be built.
    pub fn is_held_by_forecast(&self) -> bool {
        self.has_more_to_pass_on()
            && self.stream.unsent_bytes() == 0
            && self.forecast.awaited(self.in_flight) > 0
            && !self.has_room()
    }

    /// Lets the [forecast](super::forecast) lapse if it has held the connection back since the last review.
    pub fn review_forecast(&mut self) {
        self.overdue_reviews = if self.is_held_by_forecast() { self.overdue_reviews + 1 } else { 0 };
        let is_queued = self.stream.share().is_some_and(|share| share.holding.has_replies_ahead());
        if self.overdue_reviews >= if is_queued { REVIEWS_TO_LAPSE.1 } else { REVIEWS_TO_LAPSE.0 } {
            self.forecast.lapse(self.in_flight);
            self.stream.count_replies(0);
            self.overdue_reviews = 0;
        }
    }

    pub fn should_write(&self) -> bool {
        self.stream.unsent_bytes() > 0 || self.is_finished()
    }

    pub fn is_finished(&self) -> bool {
        self.ending && self.in_flight == 0 && !self.deferred.any_waits() && self.stream.unsent_bytes() == 0
    }

    fn has_room(&self) -> bool {
        let awaited = self.forecast.awaited(self.in_flight);
        let forecast = self.stream.unsent_bytes() + awaited * self.typical_reply_bytes;
        let window_is_open =
            self.in_flight < MIN_WINDOW || (self.in_flight < MAX_WINDOW && forecast < REPLY_BUDGET_BYTES);
        (!self.ending || self.deferred.any_waits())
            && window_is_open
            && self.stream.unsent_bytes() < REPLY_BUDGET_BYTES
            && self.machine_has_room()
    }

    /// Whether the machine has the memory for another reply. A connection is held back only while it has a request in
    /// flight or a reply unsent. So an event of its own always ends the wait, and it never waits for another caller.
    fn machine_has_room(&self) -> bool {
        // A client whose one request has to wait sends a ping, and gives up on a machine that does not answer that.
        let asks_for_little = self.in_flight == 1 || self.forecast.bytes() < MODEST_FORECAST_BYTES;
        let is_modest = || asks_for_little && self.stream.has_room_in(Budget::UnsentReplies);
        (self.stream.unsent_bytes() == 0 && (self.in_flight == 0 || is_modest()))
            || self.stream.has_room_in(Budget::ExpectedReplies)
    }

    /// Writes as much as the kernel takes.
    pub fn flush(&mut self) -> io::Result<()> {
        let result = self.stream.flush();
        self.stream.count_replies(self.forecast.bytes());
        result
    }

    /// Reads this connection's share of a turn. `take` passes a request on, or gives its answer at once. It
    /// is also told how much the client asks for. Whatever is refused at once is counted here.
    pub fn read(
        &mut self,
        now: Instant,
        scratch: &mut [u8],
        meter: &mut Meter,
        mut take: impl FnMut(Box<Request>, Appetite, &mut Meter) -> Option<Response>,
    ) -> io::Result<()> {
        while self.deferred.any_waits() && self.has_room() {
            let request = self.deferred.resume().expect("one waits");
            self.note_request(&request.op);
            if let Some(refusal) = take(request, self.appetite(), meter) {
                self.answer_at_once(refusal, meter);
            }
        }
        // Frames that are here already go first, or a client that sends faster than we serve would fill memory.
        if !self.may_hold_frame && self.has_room() {
            self.fill(scratch)?;
            self.may_hold_frame = true;
        }
        let mut extra_reads = 0;
        for _ in 0..REQUESTS_PER_TURN {
            if !self.has_room() || extra_reads > 0 {
                break;
            }
            // Nearly all are small, and are decoded where they lie.
            if self.skipped.is_none()
                && let Some((payload, len)) = self.stream.peek_frame(PETTY_REQUEST_BYTES)
                && let Ok(request) = Request::decode_boxed(payload)
            {
                self.stream.pass_frame(len);
                self.pass_on(request, meter, &mut take);
                continue;
            }
            let Some(frame) = self.next_frame(scratch, &mut extra_reads)? else {
                self.may_hold_frame = false;
                self.note_incomplete_request(now);
                break;
            };
            let refusal = match frame {
                Frame::Whole(frame) => match self.decode(frame) {
                    Ok((request, has_room)) if has_room || request.op == Op::Ping => {
                        self.pass_on(Box::new(request), meter, &mut take);
                        continue;
                    }
                    Ok((request, _)) => refuse_over_allowance(request.id),
                    Err(error) => self.reject(error),
                },
                Frame::Garbage(error) => self.reject(error),
                Frame::Skipped { id } => self.refuse_skipped(id),
            };
            self.note_request(&Op::Ping);
            self.answer_at_once(refusal, meter);
        }
        let since = self.behind.map_or(now, |(since, _)| since);
        self.behind = (self.may_hold_frame || self.stream.is_readable()).then(|| (since, now - since));
        Ok(())
    }

    /// Gives the request to `take`, unless it can be answered here.
    #[inline(always)]
    fn pass_on(
        &mut self,
        mut request: Box<Request>,
        meter: &mut Meter,
        take: &mut impl FnMut(Box<Request>, Appetite, &mut Meter) -> Option<Response>,
    ) {
        let answer_bytes = self.note_request(&request.op);
        if let Op::Ping = request.op {
            self.answer_at_once(Response::plain(request.id, Outcome::Pong), meter);
        } else if let Some(refusal) = refuse_oversized(&request) {
            self.answer_at_once(refusal, meter);
        } else if let Some(refusal) = self.deny(&mut request) {
            self.answer_at_once(refusal, meter);
        } else if let Some(refusal) = self.refuse_shut_out(&mut request) {
            self.answer_at_once(refusal, meter);
        } else if let Some(refusal) = refuse_deadline_without_run(&request) {
            self.answer_at_once(refusal, meter);
        } else {
            let asks_for_much =
                answer_bytes > PETTY_ANSWER_BYTES && self.in_flight * answer_bytes > MODEST_FORECAST_BYTES;
            if asks_for_much && request.op.is_read() {
                self.deferred.keep(&request, self.stream.share());
            }
            if let Some(refusal) = take(request, self.appetite(), meter) {
                self.answer_at_once(refusal, meter);
            }
        }
    }

    /// Returns the likely size of the answer.
    #[inline]
    fn note_request(&mut self, op: &Op) -> usize {
        (self.report_at, self.in_flight) = (None, self.in_flight + 1);
        let answer_bytes = self.forecast.note_request(op);
        self.stream.count_replies(self.forecast.bytes());
        answer_bytes
    }

    #[cold]
    fn answer_at_once(&mut self, mut response: Response, meter: &mut Meter) {
        if let Outcome::Failed(failure) = &response.outcome {
            meter.note_failure(failure.kind);
        }
        self.reply(&mut response);
    }

    fn fill(&mut self, scratch: &mut [u8]) -> io::Result<()> {
        let mut most_bytes = scratch.len();
        if !self.stream.has_room_in(Budget::Input) {
            let skipped = self.skipped.as_ref().map(|skipped| skipped.bytes_left);
            let missing = skipped.unwrap_or_else(|| missing_bytes(self.stream.input()));
            most_bytes = most_bytes.min(missing + PETTY_READ_BYTES);
        }
        self.ending = self.stream.fill(&mut scratch[..most_bytes])? == Input::Ended;
        Ok(())
    }

    /// Returns the next frame, if all of it has arrived. The beginning of a large one is kept only if there is room.
    /// To wait for room instead would be to wait for other callers, who may never finish their requests.
    fn next_frame(&mut self, scratch: &mut [u8], extra_reads: &mut usize) -> io::Result<Option<Frame>> {
        loop {
            if let Some(skipped) = &mut self.skipped {
                self.stream.discard_input(skipped.pass(self.stream.input()));
                let ended = self.skipped.take_if(|skipped| skipped.bytes_left == 0);
                let id = ended.map(Skipped::into_id).transpose().map_err(io::Error::other)?;
                return Ok(id.map(|id| Frame::Skipped { id }));
            }
            match self.stream.next_frame(MAX_CLIENT_FRAME).transpose() {
                // The client is not at fault, and sends its requests again once the connection has ended.
                Some(Err(WireError::Damaged(damaged))) => return Err(io::Error::other(damaged)),
                Some(frame) => return Ok(Some(frame.map_or_else(Frame::Garbage, Frame::Whole))),
                None => {}
            }
            if self.stream.input().len() < UNIT_BYTES || self.stream.has_room_in(Budget::Input) {
                return Ok(None);
            }
            if self.stream.is_readable() && !self.ending && *extra_reads < MAX_EXTRA_READS {
                // The rest may be in the socket already, and then the request needs no room here.
                *extra_reads += 1;
                self.fill(scratch)?;
            } else {
                self.skipped = Some(Skipped::of(self.stream.input(), self.stream.framing));
            }
        }
    }

    fn refuse_skipped(&mut self, id: Option<u64>) -> Response {
        // Without the id, only the end of the connection tells the client to wait no longer.
        self.ending |= id.is_none();
        let message = "too many requests are half sent to this machine. Nothing was changed.";
        Response::plain(id.unwrap_or(0), Outcome::failed(FailureKind::Overloaded, message))
    }

    fn appetite(&self) -> Appetite {
        if self.in_flight > MODEST_REQUESTS {
            Appetite::Large
        } else if self.stream.share().is_some_and(|share| share.party_bytes() >= MODEST_PARTY_BYTES) {
            Appetite::ModestConnection
        } else {
            Appetite::ModestParty
        }
    }

    /// Reports a request that keeps arriving. Its client cannot see that, and a ping would wait behind the request.
    fn note_incomplete_request(&mut self, now: Instant) {
        if self.stream.take_progress() > 0 && now >= *self.report_at.get_or_insert(now + REPORT_EVERY) {
            self.report_at = Some(now + REPORT_EVERY);
            self.report_progress();
        }
    }

    /// A client that is not reading gets no report, so these take no memory.
    pub fn report_progress(&mut self) {
        if self.wants_progress && self.stream.unsent_bytes() == 0 {
            self.stream.send(|out| Response::progress().encode_frame(out));
        }
    }

    /// Also returns whether the party has room for the request. Its key and value keep its frame in memory, so that is
    /// charged for until they are dropped.
    fn decode(&self, frame: Bytes) -> Result<(Request, bool), WireError> {
        if frame.len() <= PETTY_REQUEST_BYTES {
            return Ok((Request::decode_copy(&frame)?, true));
        }
        let frame = detach(frame)?;
        let share = self.stream.share().filter(|_| frame.len() > PETTY_REQUEST_BYTES);
        let Some(mut charge) = share.map(Share::open_charge) else {
            return Ok((Request::decode(frame)?, true));
        };
        let has_room = charge.admit(frame.len());
        Ok((Request::decode(charge.attach_to(frame))?, has_room))
    }

    /// Roles are checked here and nowhere later: what one machine forwards to another has passed this.
    fn deny(&self, request: &mut Request) -> Option<Response> {
        if request.op.needs_author() {
            self.name_author(request);
        }
        let Some(pass) = self.stream.pass() else {
            // Without TLS no proxy has a name, and an invented one would only cost the write's session another part.
            request.caller.iter_mut().for_each(|caller| caller.via = Via::DIRECT);
            return None;
        };
        request.caller = pass.identity().origin_of_write(request.caller);
        // A connection that was greeted outside any cluster is served by none, so it needs no list.
        let must_wait = pass.must_wait_with(&request.op) && self.future_cluster.is_none();
        // Only a proxy that knows nothing of the right to erase names a range delete's caller. It may have a machine's certificate.
        let is_unchecked_erasure =
            request.op.deletes_range() && request.caller.is_some_and(|caller| caller.number.is_some());
        let refusal = match pass.admit(&mut request.op, &request.scope) {
            Err(denied) => {
                denied.log(self.source());
                Outcome::failed(FailureKind::Denied, denied.0)
            }
            Ok(()) if is_unchecked_erasure => Outcome::failed(
                FailureKind::Denied,
                "the proxy is too old to check who may delete a range. Upgrade it, or call a machine",
            ),
            Ok(()) if must_wait => {
                let may_be_cut_off = pass.has_old_list();
                let kind = if may_be_cut_off { FailureKind::Unavailable } else { FailureKind::Busy };
                let remedy = if may_be_cut_off { NEEDS_MAJORITY } else { "" };
                let failure = Failure::new(kind, format!("{UNINFORMED}. {remedy}Nothing was changed."));
                Outcome::Failed(Failure { may_be_cut_off, ..failure })
            }
            Ok(()) if pass.lacks_majority_for(&request.op) => Outcome::Failed(Failure {
                may_be_cut_off: true,
                ..Failure::new(FailureKind::Unavailable, LACKS_MAJORITY)
            }),
            Ok(()) => return None,
        };
        Some(Response::plain(request.id, refusal))
    }

    #[cold]
    fn name_author(&self, request: &mut Request) {
        let identity = self.stream.pass().map_or_else(Identity::anyone, |pass| pass.identity().clone());
        let author = &mut request.validity.attribution.get_or_insert_default().author;
        *author = Some(identity.author(author.take(), self.source()));
    }

    fn source(&self) -> Option<IpAddr> {
        self.stream.socket().peer_addr().ok().map(|address| address.ip().to_canonical())
    }

    /// Refuses an old proxy, and a caller that names no cluster.
    fn refuse_shut_out(&self, request: &mut Request) -> Option<Response> {
        let too_old = self.old_proxy.as_ref().and_then(|watch| watch.admit(&mut request.op).err());
        let Failure { kind, message, reason, .. } =
            too_old.or_else(|| self.is_unnamed.then(|| naming::refuse_unnamed(&request.op))?)?;
        Some(Response::plain(
            request.id,
            Outcome::failed(kind, reason.saying(format!("{message}. Nothing was changed."))),
        ))
    }

    /// Whether the client's certificate has been revoked, or has lapsed, since it connected.
    pub fn has_lost_rights(&self) -> bool {
        self.stream.pass().is_some_and(|pass| pass.check().is_err())
    }

    fn reject(&mut self, error: WireError) -> Response {
        let (id, message) = if let WireError::UnknownOp { id } = error {
            (id, Reason::TooNew.saying(format!("{error}. Nothing was changed.")))
        } else {
            // After garbage there is no telling where the next frame begins.
            self.ending = true;
            (0, format!("{error}. It changed nothing, and the connection will be closed.").into())
        };
        Response::plain(id, Outcome::failed(FailureKind::Invalid, message))
    }

    pub fn replies_owed(&self) -> usize {
        self.in_flight
    }

    pub fn reply(&mut self, response: &mut Response) {
        let deferred = self.deferred.note_reply(response.id).filter(|_| self.should_defer(&response.outcome));
        self.forecast.note_reply(&response.outcome, self.in_flight);
        (self.in_flight, self.overdue_reviews) = (self.in_flight - 1, 0);
        if let Some(read) = deferred {
            self.deferred.defer(read);
            return self.stream.count_replies(self.forecast.bytes());
        }
        // Requests also queue in the socket, where the machine does not see them. None has waited there for longer than this.
        if let Some((_, unread_for)) = self.behind.filter(|_| !matches!(response.outcome, Outcome::Failed(_)))
        {
            response.add_wait(unread_for);
        }
        // The client has to greet again, to learn which cluster the machine has entered.
        self.ending |= self.future_cluster.as_ref().is_some_and(|cluster| cluster.get().is_some());
        if let Some(pass) = self.stream.pass() {
            pass.conceal(response);
        }
        let before = self.stream.unsent_bytes();
        if let Some(message) = self.reason_to_drop(&response.outcome) {
            response.outcome = Outcome::failed(FailureKind::Overloaded, message);
        }
        self.stream.send(|out| response.encode_in_place(out));
        self.typical_reply_bytes = (15 * self.typical_reply_bytes + self.stream.unsent_bytes() - before) / 16;
        self.stream.count_replies(self.forecast.bytes());
    }

    /// Whether a read had better be served again later. That needs an unsent reply, whose leaving then ends the wait.
    fn should_defer(&self, outcome: &Outcome) -> bool {
        // A late answer takes only the room that a new request would get, so what is left stays free for other callers.
        let is_late_without_room = self.forecast.has_lapsed()
            && outcome.is_read()
            && outcome.payload_bytes() > PETTY_ANSWER_BYTES
            && !self.stream.has_room_in(Budget::ExpectedReplies);
        self.stream.unsent_bytes() > 0 && (is_late_without_room || self.reason_to_drop(outcome).is_some())
    }

    /// Says why there is no room for this outcome, if there is none. Only a read can be refused after it was served.
    fn reason_to_drop(&self, outcome: &Outcome) -> Option<&'static str> {
        let (unsent, bytes) = (self.stream.unsent_bytes(), outcome.payload_bytes());
        if !outcome.is_read() {
            None
        } else if unsent > MAX_UNSENT_BYTES {
            Some("too many replies are waiting to be read on this connection. Nothing was changed.")
        } else if bytes <= PETTY_ANSWER_BYTES
            || unsent + bytes < UNIT_BYTES
            || self.stream.has_room_in(Budget::UnsentReplies)
        {
            None
        } else {
            Some("too many replies are waiting to be read on this machine. Nothing was changed.")
        }
    }
}

/// Copies a large request to memory of its own. A slice would keep all that was read with it for as long as the request waits,
/// even the values of requests that were refused, and no budget would count that.
fn detach(frame: Bytes) -> Result<Bytes, WireError> {
    // Encoding it again leaves out unknown and repeated fields, which no budget would count either.
    let mut copy = Vec::with_capacity(HEADER_BYTES + frame.len());
    Request::decode(frame)?.encode_frame(&mut copy);
    Ok(Bytes::from(copy.into_boxed_slice()).slice(HEADER_BYTES..))
}

fn refuse_over_allowance(id: u64) -> Response {
    let message = Reason::OverAllowance.saying(format!("{}. Nothing was changed.", words::OVER_ALLOWANCE));
    Response::plain(id, Outcome::failed(FailureKind::Overloaded, message))
}

/// Refuses a request whose key, value or table's name is too long, before another refusal quotes it, a queue holds it, or a proxy
/// passes on a frame that has outgrown its limit.
fn refuse_oversized(request: &Request) -> Option<Response> {
    let problem = request.scope.validate().and_then(|()| request.op.validate()).err()?;
    Some(Response::plain(request.id, Outcome::failed(FailureKind::Invalid, problem)))
}

/// Refuses a deadline that does not say whose clock it was reckoned by. A reboot of all machines could revive it.
fn refuse_deadline_without_run(request: &Request) -> Option<Response> {
    request.validity.deadline().filter(|deadline| deadline.run == Run::UNNAMED)?;
    let message = "`not_after` needs the `run` that came with its stamp. If this is a `rightlink` program or client, \
                   upgrade it. Nothing was changed.";
    Some(Response::plain(request.id, Outcome::failed(FailureKind::Invalid, message)))
}
