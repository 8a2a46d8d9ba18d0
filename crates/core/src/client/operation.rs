//! One operation's attempts, and what follows from them: try again, wait, or give up.
//!
//! The rule that matters: a write is *refused* only if every attempt that was ever sent has been answered
//! with a promise that it changed nothing. Anything less is *unknown*.

use std::time::Duration;

use fastrand::Rng;
use rightlink_tree::GroupId;
use rightlink_wire::{Access, Declaration, Failure, FailureKind, Op, Reason, Seen, Server, Stamp, WriteId};
use smallvec::SmallVec;

use super::agenda::Entry;
use super::backoff::backoff;
use super::connections::{Connections, Peer};
use super::flow::{Flow, Place};
use super::probing::Probe;
use super::retry_queue::Priority;
use super::{Cause, Error};
use crate::Format;
use crate::Time;
use crate::base::planted::planted;

/// A machine's search ends within about 1.2 s, so by now the request or its answer was lost.
const OVERDUE: Duration = Duration::from_millis(1500);
/// A request that alone has been left behind by its connection's answers is repeated this early.
const HEDGE_AFTER: Duration = Duration::from_millis(600);
const MAX_LIVE_ATTEMPTS: usize = 3;
/// Overdue attempts are remembered up to this many, in case an answer comes after all.
const MAX_OPEN_ATTEMPTS: usize = 8;

/// One machine's "unavailable" may only mean that it is cut off itself. So many settle the matter.
const OPINIONS: usize = 3;
/// So many that say themselves that they may be cut off count as one. A third of all machines can be, with a zone.
/// While any other machine is in touch with the client, they do not count at all.
const HEARSAY: usize = 5;
/// After this two are enough, since a search begun now would end after [`REFUSE_BY`].
const LAST_OPINION_BY: Duration = Duration::from_millis(650);
const REFUSE_BY: Duration = Duration::from_millis(1850);
/// Other machines get this long to contradict the first, however late it spoke. A search may need that to find a leader.
const TIME_TO_CONTRADICT: Duration = Duration::from_millis(650);
/// If there is nobody else to ask, the client looks for somebody for this long.
const TIME_TO_DIAL: Duration = Duration::from_millis(300);
/// A machine that has said nothing for this long may have been gone for long enough that its ranges are refused.
pub const QUIET: Duration = Duration::from_secs(2);
/// An operation that keeps being told to try again asks so many machines before it returns to the first.
const MAX_ROTATION: usize = 4;
/// Even a quick machine, or the client itself, may wait this long for a processor.
const LEAST_TIME_FOR_ANSWER: Duration = Duration::from_millis(15);
const MAX_OVERLOADS: u32 = 3;
/// An election or a handoff takes less than this, so an operation that is still failing then may be in for a long wait.
const STUCK_AFTER: Duration = Duration::from_secs(1);

/// No write lives for a day. A stamp that is so far behind dates from before a recovery from a lost majority.
const CLOCK_LEAP_MS: u64 = 24 * 60 * 60 * 1000;

const BUSY_PAUSE: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(80));
const OVERLOAD_PAUSE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(1000));

pub struct Attempt {
    pub request: u64,
    pub peer: Peer,
    /// The group in which it expected the key.
    pub group: Option<GroupId>,
    /// False if the request left the group out, so as to be [searched for in any case](Operation::insists).
    pub names_group: bool,
    pub sent: Time,
    /// When it was sent, or last found to be waiting behind other requests or responses.
    pub awaited_since: Time,
    /// False for a read, and for the `Locate` by which a write fetches a stamp.
    pub writes: bool,
    /// The key's group, if the attempt went to a machine that was not thought to lead it.
    pub detour: Option<GroupId>,
    /// The key's group, if the attempt went to the machine that was thought to lead it.
    pub led: Option<GroupId>,
    /// It is its operation's first.
    pub is_first: bool,
    /// Whether the retry budget paid for it.
    pub is_charged: bool,
    /// What it presented.
    pub seen: Seen,
}

impl Attempt {
    /// Whether its answer is still to be expected.
    pub fn is_live(&self, now: Time) -> bool {
        now < self.overdue_at()
    }

    fn overdue_at(&self) -> Time {
        self.awaited_since + OVERDUE
    }
}

/// Whom an operation is for.
pub enum Purpose<T> {
    /// The driver, which gave it this tag.
    Caller(T),
    Probe(Probe),
}

/// How an operation's next attempt stands with the retry budget.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Charge {
    /// It repeats no work: it is the first, the last went to a machine that is gone, or it seeks a second opinion on a
    /// range that is down.
    Free,
    Due,
    Paid,
}

pub enum Step {
    Try,
    WaitUntil(Time),
    GiveUp,
}

/// What the failed attempts have said. Most operations never need one.
#[derive(Default)]
struct Setbacks {
    count: u32,
    overloads: u32,
    slowest_answer: Duration,
    unavailable: SmallVec<[Peer; OPINIONS]>,
    /// How many of those may be cut off.
    hearsay: usize,
    /// How many of those said instead that the request is [too new](is_too_new) for them.
    too_new: usize,
    first_unavailable: Time,
    /// How often a machine has sent it back unserved, because it may be cut off.
    sent_back: usize,
    /// Another machine has reached the range since.
    is_contradicted: bool,
    /// The machines to pass over next time if there are others, with the one that failed it last at the end.
    rotate_from: Vec<Peer>,
    /// The latest failure says that the range is unavailable, and comes from a machine that is not cut off.
    is_down: bool,
    /// An attempt came after its deadline.
    has_lapsed: bool,
    /// No further attempt can do better.
    hopeless: bool,
    cause: Option<Box<Failure>>,
}

pub struct Operation<T> {
    pub purpose: Purpose<T>,
    pub op: Op,
    /// It is a write that came with an id, from a session that is not this client's.
    pub has_foreign_id: bool,
    /// The requests in which the write was first sent, and last.
    pub written_in: Option<(u64, u64)>,
    /// The machine to try first, for an operation that has no key to route it by.
    pub first_choice: Option<Peer>,
    pub submitted: Time,
    pub deadline: Time,
    /// How far a slow link may put the deadline off, and how long each sign of progress then allows.
    pub latest_deadline: Time,
    timeout: Duration,
    /// A slow cluster may put it off too.
    pub is_patient: bool,
    pub appointment: Option<Entry>,
    pub charge: Charge,
    /// Only a caller's operation on a key or a parcel has these.
    pub flow: Option<Flow>,
    pub place: Option<Place>,
    /// It counts among the [stuck](super::stuck) operations.
    pub is_set_aside: bool,
    /// Its first attempt seems to be lost, and no `Locate` has shown yet that its range is up.
    pub is_hedging: bool,
    /// The request of its latest attempt, unless that has been written off.
    latest: Option<u64>,
    pub hops: u32,
    pub root_restarts: u32,
    /// The group that its latest attempt named.
    pub group: Option<GroupId>,
    /// The machine that was then taken for that group's leader.
    pub leader: Option<Peer>,
    /// It has been forwarded for want of its leader, so others may be [waiting for it](super::detours).
    pub is_scout: bool,
    /// The groups that have answered it without being shown the client's receipts. Later attempts present those.
    pub doubted: Box<[GroupId]>,
    /// It is a write that was refused for receipts that it had no room for. A read presents those before it is sent again.
    pub must_read_first: bool,
    /// Sent and not yet answered, oldest first.
    pub open: SmallVec<[Attempt; 1]>,
    /// Some attempt may have been applied, and no answer can now say otherwise.
    uncertain: bool,
    setbacks: Option<Box<Setbacks>>,
}

impl<T> Operation<T> {
    pub fn new(now: Time, op: Op, deadline: Time, purpose: Purpose<T>) -> Operation<T> {
        Operation {
            purpose,
            has_foreign_id: matches!(op, Op::Write { id: Some(_), .. }),
            op,
            first_choice: None,
            submitted: now,
            deadline,
            latest_deadline: deadline,
            timeout: deadline - now,
            is_patient: false,
            appointment: None,
            charge: Charge::Free,
            flow: None,
            place: None,
            is_set_aside: false,
            is_hedging: false,
            latest: None,
            hops: 0,
            written_in: None,
            root_restarts: 0,
            group: None,
            leader: None,
            is_scout: false,
            doubted: Box::default(),
            must_read_first: false,
            open: SmallVec::new(),
            uncertain: false,
            setbacks: None,
        }
    }

    /// Returns an old attempt that was dropped to make room.
    pub fn begin(&mut self, attempt: Attempt) -> Option<Attempt> {
        self.hops = self.hops.saturating_add(1);
        (self.latest, self.charge) = (Some(attempt.request), Charge::Due);
        self.open.push(attempt);
        (self.open.len() > MAX_OPEN_ATTEMPTS).then(|| self.lose(self.open[0].request))
    }

    /// Returns the latest attempt, if it is still open and has not been written off.
    pub fn awaited(&self) -> Option<&Attempt> {
        self.open.last().filter(|attempt| Some(attempt.request) == self.latest)
    }

    /// Writes off the latest attempt, and allows another free of charge. A late answer to it still counts.
    pub fn release(&mut self) {
        (self.latest, self.charge) = (None, Charge::Free);
    }

    /// Gives more time to the attempts whose answers are held up by a slow link, or by a queue that is moving.
    pub fn allow_for_transfers(&mut self, connections: &Connections) {
        for attempt in &mut self.open {
            let progress = connections.progress_ahead_of(attempt.peer, attempt.request);
            attempt.awaited_since = attempt.awaited_since.max(progress.unwrap_or(Time::ZERO));
            if let Some(slow_at) = connections.transfer(attempt.peer).slow_at {
                self.deadline = (slow_at + self.timeout).clamp(self.deadline, self.latest_deadline);
            }
        }
    }

    /// Gives a patient operation its whole timeout from when the cluster was last seen `at_work`.
    pub fn allow_for_slowness(&mut self, at_work: Time) {
        if self.is_patient && !self.setbacks.as_ref().is_some_and(|setbacks| setbacks.is_down) {
            self.deadline = (at_work + self.timeout).clamp(self.deadline, self.latest_deadline);
        }
    }

    pub fn take_attempt(&mut self, request: u64) -> Attempt {
        let place = self.open.iter().position(|attempt| attempt.request == request);
        self.open.remove(place.expect("connections await only open attempts"))
    }

    /// The attempt will never be answered.
    pub fn lose(&mut self, request: u64) -> Attempt {
        if self.latest == Some(request) {
            self.release();
        }
        let attempt = self.take_attempt(request);
        self.uncertain |= attempt.writes;
        attempt
    }

    /// Notes the attempt's failure, and returns how long to pause before the next.
    pub fn fail(&mut self, now: Time, attempt: &Attempt, mut failure: Failure, rng: &mut Rng) -> Duration {
        use FailureKind::*;
        let Declaration { access, format, .. } = self.op.declaration();
        if is_too_new(&failure) && access != Access::Operate && format <= Format::OLDEST_SERVED.number() {
            // Every cluster that this release serves knows the request, so it has left this machine behind.
            (failure.kind, failure.may_be_cut_off) = (Unavailable, true);
        }
        let is_too_new = is_too_new(&failure);
        self.uncertain |= attempt.writes && matches!(failure.kind, Unknown | Forgotten);
        let in_doubt = self.is_in_doubt(now);
        let setbacks = self.setbacks.get_or_insert_default();
        let mut pause = backoff(BUSY_PAUSE.0, BUSY_PAUSE.1, setbacks.count, rng);
        setbacks.count += 1;
        setbacks.slowest_answer = setbacks.slowest_answer.max(now - attempt.sent);
        setbacks.is_down = failure.kind == Unavailable && !failure.may_be_cut_off;
        // A machine refuses a deadline by a clock that it does not know, and its refusal has a stamp of its own.
        let may_have_lacked_stamp = failure.is_lapsed() && !failure.may_be_cut_off && setbacks.count == 1;
        // Another machine would only forward the request to the same leader.
        let kept = if failure.kind == Overloaded || may_have_lacked_stamp { 0 } else { MAX_ROTATION };
        setbacks.rotate_from.push(attempt.peer);
        setbacks.rotate_from.drain(..setbacks.rotate_from.len().saturating_sub(kept));
        match if is_too_new && !in_doubt { Unavailable } else { failure.kind } {
            Invalid | DiskFull | Forgotten | Denied | RolledBack => {
                (setbacks.hopeless, pause) = (true, Duration::ZERO)
            }
            Overloaded => {
                pause = backoff(OVERLOAD_PAUSE.0, OVERLOAD_PAUSE.1, setbacks.overloads, rng);
                setbacks.overloads += 1;
            }
            Unavailable if !in_doubt && !setbacks.unavailable.contains(&attempt.peer) => {
                if setbacks.unavailable.is_empty() {
                    setbacks.first_unavailable = now;
                }
                setbacks.unavailable.push(attempt.peer);
                setbacks.hearsay += usize::from(failure.may_be_cut_off);
                setbacks.too_new += usize::from(is_too_new);
                // One opinion is all that a probe needs: the operations behind it will collect their own.
                setbacks.hopeless |= matches!(self.purpose, Purpose::Probe(_));
                (self.charge, pause) = (Charge::Free, Duration::ZERO);
            }
            Busy | Unknown if failure.may_be_cut_off && attempt.names_group => {
                setbacks.sent_back += 1;
                if setbacks.sent_back <= HEARSAY {
                    (self.charge, pause) = (Charge::Free, Duration::ZERO);
                }
            }
            Unavailable | Busy | Unknown => {}
        }
        // "Busy" tells a person less than anything that was said before it. So does "too new" from one machine, but
        // from two it tells more than anything else.
        let tells_more = if setbacks.too_new > 1 { is_too_new } else { !is_too_new && failure.kind != Busy };
        let is_vague =
            |cause: &Failure| cause.kind == Busy && (cause.range.is_none() || failure.range.is_some());
        // "Forgotten" has already said that the outcome is unknown, and why no attempt follows.
        let is_said =
            failure.kind == Unknown && setbacks.cause.as_ref().is_some_and(|it| it.kind == Forgotten);
        if (tells_more && !is_said) || setbacks.cause.as_deref().is_none_or(is_vague) {
            setbacks.cause = Some(Box::new(failure));
        }
        pause
    }

    /// Whether a write that was found too old has changed nothing, apart from its attempts that are still open: the stamp
    /// just `issued` shows that the cluster's clock has leapt, and no attempt that has ended can have been applied.
    pub fn is_outdated(&self, issued: Option<Stamp>) -> bool {
        let Op::Write { id: Some(id), .. } = &self.op else { return false };
        !self.uncertain && issued.is_some_and(|issued| issued.0 > id.stamp.0.saturating_add(CLOCK_LEAP_MS))
    }

    /// Takes the id from a write, which is then sent again as a new one. An id that came with the write stays.
    pub fn take_own_id(&mut self) -> Option<WriteId> {
        let Op::Write { id, .. } = &mut self.op else { return None };
        id.take_if(|_| !self.has_foreign_id)
    }

    /// Whether one of its attempts has been refused as overload.
    pub fn has_met_overload(&self) -> bool {
        self.setbacks.as_ref().is_some_and(|setbacks| setbacks.overloads > 0)
    }

    /// So much is being refused that asking again would only add to the load.
    pub fn accept_overload(&mut self) {
        self.setbacks.get_or_insert_default().overloads = MAX_OVERLOADS;
    }

    /// Returns the time from which the operation should be set aside, unless it has been. One that is merely slow, or
    /// meets an overload, is not.
    pub fn stuck_at(&self, connections: &Connections) -> Time {
        if self.is_set_aside || matches!(self.purpose, Purpose::Probe(_)) {
            return Time::NEVER;
        }
        match self.setbacks.as_deref() {
            Some(setbacks) if setbacks.is_down || !setbacks.unavailable.is_empty() => self.submitted,
            Some(setbacks) if setbacks.count > setbacks.overloads => self.submitted + STUCK_AFTER,
            _ if self.open.iter().any(|attempt| !connections.is_reachable(attempt.peer)) => {
                self.submitted + STUCK_AFTER
            }
            _ => Time::NEVER,
        }
    }

    /// Notes that an attempt came too late by the cluster's clock. If the router can date the next anew, that gets
    /// all the time that the operation may take, since the link may be slow. If not, no other can do better.
    pub fn handle_lapse(&mut self, can_redate: bool) {
        if can_redate {
            self.deadline = self.latest_deadline;
            self.setbacks.get_or_insert_default().has_lapsed = true;
        } else {
            self.setbacks.get_or_insert_default().hopeless = true;
        }
    }

    /// Returns until when an attempt of this write may land, if it leaves `now` and should have no longer than `life`.
    pub fn end_of_attempt(&self, now: Time, life: Option<Duration>) -> Time {
        let has_lapsed = self.setbacks.as_ref().is_some_and(|setbacks| setbacks.has_lapsed);
        life.filter(|_| !has_lapsed).map_or(self.deadline, |life| self.deadline.min(now + life))
    }

    /// Makes no further attempt.
    pub fn give_up(&mut self) {
        self.setbacks.get_or_insert_default().hopeless = true;
    }

    /// Makes no further attempt, if the range has just been called unavailable.
    pub fn accept_outage(&mut self) {
        if let Some(setbacks) = &mut self.setbacks {
            setbacks.hopeless |= setbacks.is_down;
        }
    }

    /// Makes no further attempt, if one has been applied or may yet be.
    pub fn stop_if_it_may_have_written(&mut self) {
        if self.may_have_written() {
            self.setbacks.get_or_insert_default().hopeless = true;
        }
    }

    /// Whether some attempt has been applied or may yet be, for all that the client knows.
    pub fn may_have_written(&self) -> bool {
        self.uncertain || self.open.iter().any(|attempt| attempt.writes)
    }

    /// Returns the next attempt's claim on the retry budget, and when to ask again if that has no token.
    pub fn priority(&self, now: Time) -> (Priority, Time) {
        let old_at = self.submitted + STUCK_AFTER;
        if self.setbacks.as_ref().is_some_and(|s| s.is_down) || (self.is_set_aside && now >= old_at) {
            (Priority::Low, Time::NEVER)
        } else {
            (Priority::Normal, if now < old_at { old_at } else { Time::NEVER })
        }
    }

    pub fn next_step(&self, now: Time, connections: &Connections) -> Step {
        if now >= self.deadline {
            return Step::GiveUp;
        }
        let live = self.live(now).count();
        let wait = Step::WaitUntil(self.next_overdue(now).min(self.refuse_at(now)));
        if let Some(setbacks) = &self.setbacks {
            // A write in doubt goes on to its deadline: only a success can still tell what became of it.
            if setbacks.hopeless
                || self.is_too_late_to_retry(now, setbacks)
                || (!self.is_in_doubt(now) && self.has_heard_enough(now, setbacks, connections))
            {
                return if self.live(now).any(|attempt| attempt.writes) { wait } else { Step::GiveUp };
            }
            if self.is_late_for_opinions(now) && live > 0 {
                return wait;
            }
        }
        if live >= MAX_LIVE_ATTEMPTS { wait } else { Step::Try }
    }

    fn has_heard_enough(&self, now: Time, setbacks: &Setbacks, connections: &Connections) -> bool {
        let needed = if self.is_late_for_opinions(now) { OPINIONS - 1 } else { OPINIONS };
        let first_hand = setbacks.unavailable.len() - setbacks.hearsay;
        // Machines that are cut off answer at once, so they would always be heard before a healthy one that is slow.
        let is_outranked = setbacks.hearsay > 0 && connections.has_witness_since(now, self.submitted);
        let hearsay = if is_outranked { 0 } else { setbacks.hearsay };
        setbacks.overloads >= MAX_OVERLOADS
            || first_hand + hearsay / HEARSAY >= needed
            || (first_hand + hearsay > 0 && self.opinions_due(now).is_some_and(|due| now >= due))
    }

    fn is_late_for_opinions(&self, now: Time) -> bool {
        self.called_unavailable_at(now).is_some() && now >= self.submitted + LAST_OPINION_BY
    }

    /// Whether it is a write of which no attempt can have been applied.
    fn may_be_refused(&self) -> bool {
        matches!(self.op, Op::Write { .. }) && !self.may_have_written()
    }

    /// Whether a write that can still be refused would probably be unanswered at its deadline, if it were sent again now.
    fn is_too_late_to_retry(&self, now: Time, setbacks: &Setbacks) -> bool {
        let needed = (2 * setbacks.slowest_answer).max(LEAST_TIME_FOR_ANSWER).min(self.timeout / 10);
        self.deadline - now <= needed && self.may_be_refused()
    }

    /// Returns how long a machine may take over an attempt that is sent now. A tenth is kept back, so that a refusal arrives
    /// while the caller can still be told of it. For a write, that margin shrinks only towards the very end.
    pub fn time_for_attempt(&self, now: Time) -> Option<Duration> {
        let margin = if matches!(self.op, Op::Write { .. }) { self.timeout / 10 } else { Duration::ZERO };
        self.deadline.time_left(now).map(|left| left - margin.clamp(left / 10, left / 2))
    }

    /// Whether a write should first see that a machine is there, which last spoke at `heard_at`. An idle connection stays
    /// open when its machine freezes or loses power, and a write that has gone into it can never be refused.
    pub fn doubts_machine(&self, now: Time, heard_at: Time) -> bool {
        (now - heard_at > QUIET || (self.setbacks.is_some() && heard_at < self.submitted))
            && self.may_be_refused()
    }

    /// Whether a write should ask for its next opinion by a `Locate`. Sent itself, it could not be refused until it was
    /// answered, which may be after [`REFUSE_BY`]. A write that seems to be lost may only be waiting for such a refusal.
    pub fn must_locate_first(&self, now: Time) -> bool {
        self.is_hedging
            || (self.is_late_for_opinions(now)
                && self.setbacks.as_ref().is_some_and(|setbacks| !setbacks.is_contradicted))
    }

    /// Notes that a `Locate` on this write's behalf has succeeded, so that the write itself may follow.
    pub fn handle_located(&mut self) {
        self.release();
        (self.is_hedging, self.must_read_first) = (false, false);
        if let Some(setbacks) = &mut self.setbacks {
            setbacks.is_contradicted = true;
        }
    }

    /// Returns when a machine first called the range unavailable, if one has and the operation can still be refused.
    fn called_unavailable_at(&self, now: Time) -> Option<Time> {
        let setbacks =
            self.setbacks.as_ref().filter(|s| !s.unavailable.is_empty() && !self.is_in_doubt(now))?;
        Some(setbacks.first_unavailable)
    }

    /// If a machine has called the range unavailable, how long the others have to say otherwise.
    fn opinions_due(&self, now: Time) -> Option<Time> {
        let first = self.called_unavailable_at(now)?;
        // A cluster of an old format says so routinely, and its callers then fall back on older requests.
        if self.setbacks.as_ref().is_some_and(|s| s.too_new > 1 && s.too_new == s.unavailable.len()) {
            return Some(first + TIME_TO_DIAL);
        }
        Some((first + TIME_TO_CONTRADICT).max(self.submitted + REFUSE_BY))
    }

    /// The same, if there is no other machine to ask just now.
    pub fn dials_due(&self, now: Time, connections: &Connections) -> Option<Time> {
        let is_all_hearsay = self.setbacks.as_ref().is_some_and(|s| s.hearsay == s.unavailable.len());
        if is_all_hearsay && connections.has_slow_dial() {
            self.opinions_due(now)
        } else if self.setbacks.as_ref().is_some_and(|s| s.too_new > 0 && s.too_new == s.unavailable.len()) {
            if connections.is_dialing() { self.opinions_due(now) } else { self.called_unavailable_at(now) }
        } else {
            Some(self.called_unavailable_at(now)? + TIME_TO_DIAL)
        }
    }

    /// The time still to come at which an unavailable range is refused, if there is one.
    pub fn refuse_at(&self, now: Time) -> Time {
        self.opinions_due(now).filter(|&at| at > now).unwrap_or(Time::NEVER)
    }

    /// Whether it is worth asking this machine now.
    pub fn may_ask(&self, now: Time, peer: Peer) -> bool {
        let has_spoken = |s: &Setbacks| s.unavailable.contains(&peer) && !self.is_in_doubt(now);
        !matches!(self.purpose, Purpose::Probe(probe) if probe.suspect == peer)
            && !self.live(now).any(|attempt| attempt.peer == peer)
            && !self.setbacks.as_deref().is_some_and(has_spoken)
    }

    /// Whether it should pass over the machines that may be cut off, its leader included, while there are others.
    pub fn seeks_witness(&self) -> bool {
        self.setbacks.as_ref().is_some_and(|s| (1..HEARSAY).contains(&(s.sent_back + s.hearsay)))
    }

    /// Whether its next request should name no group, so that the machine does not send it back. One whose own groups are dead
    /// may still find the key, and otherwise it is time for an opinion.
    pub fn insists(&self, is_machine_cut_off: bool) -> bool {
        let sent_back = self.setbacks.as_ref().map_or(0, |setbacks| setbacks.sent_back);
        sent_back >= if is_machine_cut_off { 1 } else { HEARSAY }
    }

    pub fn is_fresh_read(&self) -> bool {
        self.hops == 0 && self.op.declaration().server == Server::Replica
    }

    /// Returns the machines that have lately failed it, the latest last.
    pub fn rotate_from(&self) -> &[Peer] {
        self.setbacks.as_ref().map_or(&[], |setbacks| &setbacks.rotate_from)
    }

    /// The attempts whose answers are still to be expected.
    pub fn live(&self, now: Time) -> impl Iterator<Item = &Attempt> {
        self.open.iter().filter(move |attempt| attempt.is_live(now))
    }

    /// Returns when a caller's first attempt on a key may be repeated early, if that is the attempt that it waits for.
    pub fn hedge_at(&self) -> Time {
        let is_call = matches!(self.purpose, Purpose::Caller(_)) && self.op.point().is_some();
        let first = self.awaited().filter(|_| is_call && self.hops == 1);
        first.map_or(Time::NEVER, |attempt| attempt.awaited_since + HEDGE_AFTER)
    }

    /// Returns when to look again at an operation that is waiting for an answer.
    pub fn next_review(&self, now: Time) -> Time {
        Some(self.hedge_at()).filter(|&at| at > now).unwrap_or_else(|| self.next_overdue(now))
    }

    pub fn next_overdue(&self, now: Time) -> Time {
        self.live(now).map(Attempt::overdue_at).min().unwrap_or(Time::NEVER)
    }

    /// Whether there is little hope left of refusing this write cleanly.
    fn is_in_doubt(&self, now: Time) -> bool {
        self.uncertain || self.open.iter().any(|attempt| attempt.writes && now >= attempt.overdue_at())
    }

    /// What to tell the caller, on giving up now.
    pub fn verdict(&mut self) -> Error {
        let cause = match self.setbacks.take().and_then(|setbacks| setbacks.cause) {
            Some(failure) => Cause::Failed(failure),
            None if self.hops == 0 => Cause::Unreachable,
            None => Cause::NoAnswer,
        };
        match cause {
            _ if planted!(CallUnknownRefused) => Error::Refused(cause),
            _ if self.may_have_written() => Error::Unknown(cause),
            Cause::Failed(failure) if failure.kind == FailureKind::Invalid => {
                Error::Invalid(failure.into_explanation())
            }
            _ => Error::Refused(cause),
        }
    }
}

/// Says whether a machine has refused a request because its release or its format is too old. That need not hold for the
/// cluster, which may have removed the machine.
fn is_too_new(failure: &Failure) -> bool {
    failure.kind == FailureKind::Invalid && failure.reason == Reason::TooNew
}
