//! The machines that the client knows, and the state of its connection to each.
//!
//! ```text
//! Closed ──► Dialing ──► Open ◄──► Silent ◄──► Unreachable
//!   ▲           │         │          │             │
//!   └───────────┴─────────┴──────────┴─────────────┘
//! ```
//!
//! A *silent* machine owes answers and gives none. It still gets the requests of the groups that it leads, and no others.
//! An *unreachable* one does not answer a ping either, and gets requests only if no other machine is left. Any answer,
//! or part of one, makes either of them open again. [`probing`](super::probing) says what the client does meanwhile.
//!
//! A dial is *queued* if the machine has said that it has other handshakes to do first. Thousands of clients are then
//! dialing at once, and each further dial would delay them all. So the client makes do with what it has, or waits.
//! Once that dial has ended, it does so for about as long again, since others are still waiting for their first connection.
//!
//! Requests are handed only to a connection whose Hello was answered. So a dial that is refused or hangs is
//! known to have delivered nothing, and dialing again tests a doubtful machine at no risk to any write.

mod choice;
mod follower_reads;
mod pipeline;
mod reach;
mod transfer;

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use rightlink_tree::GroupId;
use rightlink_wire::{Address, FailureKind, Outcome, Response};

pub use self::choice::Choice;
use self::choice::Rate;
pub use self::follower_reads::SharedRead;
use self::follower_reads::{LoadReport, Trials};
use self::pipeline::Pipeline;
use self::reach::Reach;
pub use self::transfer::Transfer;
use super::Effect;
use super::agenda::Slot;
use super::backoff::backoff;
use super::demand::Demand;
use super::operation::QUIET;
use crate::Time;

/// How long a machine that owes answers may say nothing at all, before it counts as silent.
pub const MIN_PATIENCE: Duration = Duration::from_millis(120);
const MAX_PATIENCE: Duration = Duration::from_secs(2);
/// The least time that a silent machine is given after a probe has been answered.
const MIN_GRACE: Duration = Duration::from_millis(10);
/// How long a silent proxy has to answer a ping, before another is dialed for a probe.
const PROXY_GRACE: Duration = Duration::from_millis(50);
/// How much longer a silent connection is kept for late answers, unless it answers pings. A search takes less.
const SILENT_LIFE: Duration = Duration::from_secs(2);
/// How long requests wait for a dial, before they go to another machine.
const DIAL_PATIENCE: Duration = Duration::from_millis(100);
/// The same, if another connection is open. After a failure thousands of clients dial the new leader at once.
const BRIEF_DIAL_PATIENCE: Duration = Duration::from_millis(10);
/// A dial is abandoned once one of its steps has taken this long. With TLS it has three, of a round trip each.
const DIAL_LIFE: Duration = Duration::from_secs(2);
/// After several failures, the steps that follow TCP's handshake get up to so many times as long. A relay may take the
/// connection at once, and only then make its own over a long link.
const MAX_DIAL_LIVES: u32 = 3;
/// How long a queued dial holds back others. Its [`DIAL_LIFE`] begins only then, and ends before the machine would give up.
const QUEUED_DIAL_PATIENCE: Duration = Duration::from_secs(2);
/// A machine that may be cut off is asked to forward requests again after this long.
const SHUN: Duration = Duration::from_secs(10);
/// The same for one that is on probation. A starved machine's first term is this long, and finding out that it is still
/// slow delays every request that is sent there meanwhile.
const SHUN_ON_PROBATION: Duration = Duration::from_secs(120);
const MIN_REDIAL: Duration = Duration::from_millis(20);
const MAX_REDIAL: Duration = Duration::from_millis(500);

/// A machine's place in this client's table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Peer(pub(super) u32);

/// One connection to one machine. Never reused, so late news of an old connection does no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    pub(super) peer: Peer,
    dial: u32,
}

impl ConnectionId {
    /// Machines are numbered densely from 0, and each has at most one connection at a time. So a driver
    /// can keep its sockets in a `Vec`.
    pub fn index(self) -> usize {
        self.peer.0 as usize
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Closed {
        redial_at: Time,
    },
    Dialing {
        since: Time,
        /// `None` once it has run out.
        patience: Option<Duration>,
    },
    Queued {
        since: Time,
    },
    /// `quiet_since` is when the machine last spoke or began to owe an answer, if it owes one.
    Open {
        quiet_since: Option<Time>,
    },
    Silent {
        quiet_since: Time,
        /// When to ping and probe again.
        check_at: Time,
        /// The time by which the latest ping must be answered, while it is not. `NEVER` until a probe has been.
        pong_due: Option<Time>,
    },
    Unreachable {
        quiet_since: Time,
    },
}

struct Machine {
    address: Address,
    state: State,
    dials: u32,
    /// When a dial last completed a step.
    dial_advanced_at: Time,
    /// Connections lost or refused since it last answered a request.
    failures: u32,
    answered_at: Time,
    /// When it last said anything, be it only a Hello or a pong.
    heard_at: Time,
    /// It has said that it may be cut off, which is believed until this time.
    cut_off_until: Time,
    shunned_until: Time,
    patience: Duration,
    demand: Demand,
    offload: LoadReport,
    trials: Trials,
    transfer: Transfer,
    pipeline: Pipeline,
    /// It serves requests that name no group, and teaches no routes.
    is_proxy: bool,
    /// How many rounds of questions its latest silence has had.
    checks: u32,
    /// The groups that have been probed for since it was last found silent.
    probed: Vec<Option<GroupId>>,
    /// While it is silent, the time from which the requests that it does not lead may be retried elsewhere.
    bypassed_from: Time,
    /// The request id of the latest ping.
    latest_ping: Option<u64>,
    /// See [`Connections::ping_ahead`].
    pinged_ahead_at: Time,
    /// The requests whose answers someone is waiting for, by id.
    awaited: BTreeMap<u64, Slot>,
}

impl Machine {
    /// When its state changes, unless something is heard first.
    fn due(&self) -> Time {
        match self.state {
            State::Closed { .. } | State::Open { quiet_since: None } => Time::NEVER,
            State::Dialing { since, patience: Some(patience) } => since + patience,
            State::Dialing { since, patience: None } => {
                let lives =
                    if self.dial_advanced_at > since { self.failures.clamp(1, MAX_DIAL_LIVES) } else { 1 };
                since.max(self.dial_advanced_at) + lives * DIAL_LIFE
            }
            State::Queued { since } => since + QUEUED_DIAL_PATIENCE,
            State::Open { quiet_since: Some(since) } => since + self.patience,
            State::Silent { check_at, pong_due, .. } => check_at.min(pong_due.unwrap_or(Time::NEVER)),
            State::Unreachable { quiet_since } => self.closes_at(quiet_since),
        }
    }

    fn closes_at(&self, quiet_since: Time) -> Time {
        quiet_since + self.patience + SILENT_LIFE
    }

    /// Returns when it last spoke or began to owe an answer, if it owes one.
    fn quiet_since(&self) -> Option<Time> {
        match self.state {
            State::Open { quiet_since } => quiet_since,
            State::Silent { quiet_since, .. } | State::Unreachable { quiet_since } => Some(quiet_since),
            State::Closed { .. } | State::Dialing { .. } | State::Queued { .. } => None,
        }
    }

    fn may_dial(&self, now: Time) -> bool {
        matches!(self.state, State::Closed { redial_at } if redial_at <= now)
    }

    fn is_open(&self) -> bool {
        matches!(self.state, State::Open { .. })
    }

    fn is_dialing_briskly(&self) -> bool {
        matches!(self.state, State::Dialing { patience: Some(_), .. })
    }
}

/// What time has done to a connection.
pub enum Lapse {
    SlowDial(Peer),
    /// The machine has fallen silent, or has stayed so for about as long again.
    Silent(Peer),
    Unreachable(Peer),
    Dead(ConnectionId),
}

pub struct Connections {
    machines: Vec<Machine>,
    by_address: BTreeMap<Address, Peer>,
    /// The first so many machines are those whose addresses the client was given.
    given: usize,
    reach: Reach,
    /// No machine is due before this. It is allowed to be early, so that an answer need not move it.
    next_check: Time,
    /// A dial has waited in a queue, and those of other clients probably do so until about this time.
    crowded_until: Time,
    /// How often the client begins an operation.
    rate: Rate,
    /// A number below 100 that is drawn once. The client is among the first so many percent to read from followers.
    lottery_number: Option<u8>,
    rng: Rng,
}

impl Connections {
    pub fn new(rng: Rng, given: &[Address]) -> Connections {
        let mut connections = Connections {
            machines: Vec::new(),
            by_address: BTreeMap::new(),
            given: 0,
            reach: Reach::default(),
            next_check: Time::NEVER,
            crowded_until: Time::ZERO,
            rate: Rate::default(),
            lottery_number: None,
            rng,
        };
        for address in given {
            connections.introduce(address);
        }
        Connections { given: connections.machines.len(), ..connections }
    }

    pub fn addresses(&self) -> impl ExactSizeIterator<Item = &Address> {
        self.machines.iter().map(|machine| &machine.address)
    }

    pub fn introduce(&mut self, address: &Address) -> Peer {
        *self.by_address.entry(address.clone()).or_insert_with(|| {
            self.machines.push(Machine {
                address: address.clone(),
                state: State::Closed { redial_at: Time::ZERO },
                dials: 0,
                dial_advanced_at: Time::ZERO,
                failures: 0,
                answered_at: Time::ZERO,
                heard_at: Time::ZERO,
                cut_off_until: Time::ZERO,
                shunned_until: Time::ZERO,
                patience: MIN_PATIENCE,
                demand: Demand::default(),
                offload: LoadReport::default(),
                trials: Trials::default(),
                transfer: Transfer::default(),
                pipeline: Pipeline::default(),
                is_proxy: false,
                checks: 0,
                probed: Vec::new(),
                bypassed_from: Time::NEVER,
                latest_ping: None,
                pinged_ahead_at: Time::ZERO,
                awaited: BTreeMap::new(),
            });
            Peer(self.machines.len() as u32 - 1)
        })
    }

    fn has_open(&self) -> bool {
        self.machines.iter().any(Machine::is_open)
    }

    /// Dials the closed machines one after another, for operations that have nobody to ask. Returns when
    /// it should be called again, unless a dial ends first.
    pub fn dial_around<T>(&mut self, now: Time, effects: &mut Vec<Effect<T>>) -> Time {
        let has_own_turns = self.reach == Reach::Confined;
        let own_turn_at =
            if has_own_turns { self.dial_among(now, Connections::is_given, effects) } else { Time::NEVER };
        own_turn_at.min(self.dial_among(now, |_, _| true, effects))
    }

    fn dial_among<T>(
        &mut self,
        now: Time,
        is_among: fn(&Connections, Peer) -> bool,
        effects: &mut Vec<Effect<T>>,
    ) -> Time {
        let among = self.peers().filter(|&(peer, _)| is_among(self, peer));
        if self.has_queued_dial() || among.clone().any(|(_, m)| m.is_dialing_briskly()) {
            return Time::NEVER;
        }
        let closed = among.filter_map(|(peer, m)| match m.state {
            State::Closed { redial_at } => Some((redial_at, peer)),
            _ => None,
        });
        match closed.min() {
            Some((redial_at, _)) if redial_at > now => return redial_at,
            Some((_, peer)) => self.dial(now, peer, effects),
            None => {}
        }
        Time::NEVER
    }

    fn dial<T>(&mut self, now: Time, peer: Peer, effects: &mut Vec<Effect<T>>) {
        self.machine_mut(peer).dials += 1;
        let patience = if self.has_open() { BRIEF_DIAL_PATIENCE } else { DIAL_PATIENCE };
        self.set_state(peer, State::Dialing { since: now, patience: Some(patience) });
        effects.push(Effect::Connect(self.id(peer), self.machine(peer).address.clone()));
    }

    /// Notes that the machine has queued the dial, and returns whether that is news.
    pub fn note_queued(&mut self, now: Time, peer: Peer) -> bool {
        let is_news = matches!(self.machine(peer).state, State::Dialing { .. });
        if is_news {
            self.set_state(peer, State::Queued { since: now });
        }
        is_news
    }

    pub fn note_dial_step(&mut self, now: Time, peer: Peer) {
        self.machine_mut(peer).dial_advanced_at = now;
    }

    fn has_queued_dial(&self) -> bool {
        self.machines.iter().any(|m| matches!(m.state, State::Queued { .. }))
    }

    /// Whether another dial would hold up those of clients that have no connection.
    fn must_make_do(&self, now: Time) -> bool {
        self.has_queued_dial() || (now < self.crowded_until && self.has_open())
    }

    pub fn is_dialing(&self) -> bool {
        self.machines.iter().any(|m| matches!(m.state, State::Dialing { .. } | State::Queued { .. }))
    }

    pub fn is_current(&self, id: ConnectionId) -> bool {
        self.id(id.peer) == id && !matches!(self.machine(id.peer).state, State::Closed { .. })
    }

    pub fn is_open(&self, peer: Peer) -> bool {
        self.machine(peer).is_open()
    }

    /// Whether the machine is connected, and not known to be out of this client's reach. It may be silent.
    pub fn is_reachable(&self, peer: Peer) -> bool {
        matches!(self.machine(peer).state, State::Open { .. } | State::Silent { .. })
    }

    /// Whether some connected machine has spoken since `since`, and has not lately said that it may be cut off.
    pub fn has_witness_since(&self, now: Time, since: Time) -> bool {
        let is_connected = |m: &Machine| {
            !matches!(m.state, State::Closed { .. } | State::Dialing { .. } | State::Queued { .. })
        };
        self.machines.iter().any(|m| is_connected(m) && m.heard_at > since && now >= m.cut_off_until)
    }

    /// Lists the machines that have lately said that they may be cut off.
    pub fn cut_off(&self, now: Time) -> impl Iterator<Item = Peer> {
        self.peers().map(|(peer, _)| peer).filter(move |&peer| self.is_cut_off(now, peer))
    }

    pub fn is_cut_off(&self, now: Time, peer: Peer) -> bool {
        now < self.machine(peer).cut_off_until
    }

    pub fn note_cut_off(&mut self, now: Time, peer: Peer) {
        self.machine_mut(peer).cut_off_until = now + SHUN;
    }

    /// Whether some machine has neither taken nor refused a connection yet, although requests no longer wait for it.
    pub fn has_slow_dial(&self) -> bool {
        self.machines
            .iter()
            .any(|m| matches!(m.state, State::Dialing { patience: None, .. } | State::Queued { .. }))
    }

    /// Returns whether to probe for a group of a silent machine, which is done once for each [`Lapse::Silent`].
    pub fn claim_probe(&mut self, peer: Peer, group: Option<GroupId>) -> bool {
        let probed = &mut self.machine_mut(peer).probed;
        let is_first = !probed.contains(&group);
        probed.extend(is_first.then_some(group));
        is_first
    }

    pub fn note_proxy(&mut self, peer: Peer, is_proxy: bool) {
        self.machine_mut(peer).is_proxy = is_proxy;
    }

    /// Whether this is a proxy that has only just fallen silent, and may yet say that it is at work.
    pub fn awaits_word_of_proxy(&self, peer: Peer) -> bool {
        self.machine(peer).is_proxy && self.machine(peer).checks == 1
    }

    /// Lets a group be probed for again before the next [`Lapse::Silent`].
    pub fn allow_probe(&mut self, peer: Peer, group: Option<GroupId>) {
        self.machine_mut(peer).probed.retain(|&probed| probed != group);
    }

    pub fn is_silent(&self, peer: Peer) -> bool {
        matches!(self.machine(peer).state, State::Silent { .. })
    }

    /// Begins a round of questions about a silent machine. Returns the connection on which to ping it, unless it has yet
    /// to answer the last ping. In that case it is bypassed, even if no probe has been answered.
    pub fn begin_check(&mut self, now: Time, peer: Peer, ping: u64) -> Option<ConnectionId> {
        let has_probed = !self.awaits_word_of_proxy(peer);
        self.machine_mut(peer).checks += 1;
        self.machine_mut(peer).probed.clear();
        let State::Silent { pong_due: pong_due @ None, .. } = &mut self.machine_mut(peer).state else {
            if has_probed {
                self.bypass_from(peer, now);
            }
            return None;
        };
        *pong_due = Some(Time::NEVER);
        self.machine_mut(peer).latest_ping = Some(ping);
        Some(self.id(peer))
    }

    /// Returns the connection on which to ping a machine that is about to get writes, if they might find it [`QUIET`].
    pub fn ping_ahead(&mut self, now: Time, peer: Peer, ping: u64) -> Option<ConnectionId> {
        let machine = self.machine_mut(peer);
        if !machine.is_open() || now - machine.heard_at.max(machine.pinged_ahead_at) < QUIET / 2 {
            return None;
        }
        (machine.latest_ping, machine.pinged_ahead_at) = (Some(ping), now);
        Some(self.id(peer))
    }

    /// Returns the operation that waits for the answer to this request.
    pub fn awaiter(&self, peer: Peer, request: u64) -> Option<Slot> {
        self.machine(peer).awaited.get(&request).copied()
    }

    pub fn is_ping(&self, peer: Peer, request: u64) -> bool {
        self.machine(peer).latest_ping == Some(request)
    }

    /// Notes the answer to a ping, and returns whether the machine had been taken for unreachable.
    pub fn handle_pong(&mut self, now: Time, peer: Peer) -> bool {
        self.machine_mut(peer).heard_at = now;
        let machine = self.machine(peer);
        let (quiet_since, check_at) = match machine.state {
            State::Silent { quiet_since, check_at, .. } => (quiet_since, check_at),
            State::Unreachable { quiet_since } => (quiet_since, now + machine.patience),
            _ => return false,
        };
        let was_unreachable = !self.is_reachable(peer);
        self.set_state(peer, State::Silent { quiet_since, check_at, pong_due: None });
        was_unreachable
    }

    /// Returns how much longer a silent machine is given, now that a probe has been answered which `took` so long. Twice
    /// the probe's time allows for whatever delays the cluster has just now.
    pub fn grace(&self, peer: Peer, took: Duration) -> Duration {
        took.clamp(MIN_GRACE, self.patience(peer))
    }

    /// Has the machine bypassed from `time` on, if it is still silent then.
    pub fn bypass_from(&mut self, peer: Peer, time: Time) {
        let machine = self.machine_mut(peer);
        machine.bypassed_from = machine.bypassed_from.min(time);
    }

    pub fn is_bypassed(&self, now: Time, peer: Peer) -> bool {
        now >= self.machine(peer).bypassed_from
    }

    /// Has a silent machine count as unreachable, unless it answers its ping by `deadline`.
    pub fn demand_pong(&mut self, peer: Peer, deadline: Time) {
        if let State::Silent { quiet_since, check_at, pong_due: Some(due) } = self.machine(peer).state {
            let pong_due = Some(due.min(deadline));
            self.set_state(peer, State::Silent { quiet_since, check_at, pong_due });
        }
    }

    pub fn owes_answer(&self, peer: Peer) -> bool {
        !self.machine(peer).awaited.is_empty()
    }

    /// Returns when the machine last said anything.
    pub fn heard_at(&self, peer: Peer) -> Time {
        self.machine(peer).heard_at
    }

    pub fn patience(&self, peer: Peer) -> Duration {
        self.machine(peer).patience
    }

    pub fn opened(&mut self, now: Time, peer: Peer) {
        self.note_reach(peer, true);
        if let State::Queued { since } = self.machine(peer).state {
            self.crowded_until = now + (now - since).mul_f64(1.0 + self.rng.f64());
        }
        self.machine_mut(peer).heard_at = now;
        self.set_state(peer, State::Open { quiet_since: None });
    }

    /// Returns the requests that will now never be answered.
    pub fn closed(&mut self, now: Time, peer: Peer) -> BTreeMap<u64, Slot> {
        self.note_reach(peer, false);
        let pause = backoff(MIN_REDIAL, MAX_REDIAL, self.machine(peer).failures, &mut self.rng);
        let machine = self.machine_mut(peer);
        machine.state = State::Closed { redial_at: now + pause };
        machine.transfer.break_off();
        machine.pipeline = Pipeline::default();
        machine.trials.require(now);
        machine.failures = machine.failures.saturating_add(1);
        std::mem::take(&mut machine.awaited)
    }

    pub fn forget_failures(&mut self, peer: Peer) {
        self.machine_mut(peer).failures = 0;
    }

    pub fn sent(&mut self, now: Time, peer: Peer, request: u64, deadline: Time, slot: Slot) {
        self.machine_mut(peer).pipeline.handle_sent(now, request, deadline);
        self.machine_mut(peer).awaited.insert(request, slot);
        if self.machine(peer).state == (State::Open { quiet_since: None }) {
            self.set_state(peer, State::Open { quiet_since: Some(now) });
        }
    }

    /// Whether a later request has been answered, and so has every earlier one but this.
    pub fn is_left_behind(&self, peer: Peer, request: u64) -> bool {
        let machine = self.machine(peer);
        let overtaken = machine.awaited.range(..machine.pipeline.head().unwrap_or(u64::MAX));
        overtaken.map(|(&request, _)| request).eq([request])
    }

    /// See [`Pipeline::is_clogged`].
    pub fn is_clogged(&self, now: Time, peer: Peer) -> bool {
        self.machine(peer).pipeline.is_clogged(now)
    }

    /// Returns when `request` was last seen to be waiting behind others that were getting on, if it was.
    pub fn progress_ahead_of(&self, peer: Peer, request: u64) -> Option<Time> {
        let machine = self.machine(peer);
        machine.transfer.slow_at.max(machine.pipeline.moved_ahead_of(request))
    }

    /// Notes that a request or a response is crossing the link, which shows that the machine is not silent. Returns the
    /// link's state, for the details.
    pub fn handle_progress(&mut self, now: Time, peer: Peer) -> &mut Transfer {
        let machine = self.machine_mut(peer);
        // On a very slow link, even one packet takes longer than the usual patience.
        let gap = machine.quiet_since().map_or(Duration::ZERO, |since| now - since);
        machine.patience = (2 * gap).clamp(machine.patience, MAX_PATIENCE);
        machine.heard_at = now;
        let quiet_since = (!machine.awaited.is_empty()).then_some(now);
        self.set_state(peer, State::Open { quiet_since });
        &mut self.machine_mut(peer).transfer
    }

    /// Lists the operations that wait for a link which has shown slow progress after `since`.
    pub fn held_up_since(&self, since: Time) -> impl Iterator<Item = Slot> {
        let slow = self.machines.iter().filter(move |machine| machine.transfer.slow_at > Some(since));
        slow.flat_map(|machine| machine.awaited.values().copied())
    }

    /// Notes that a response of any kind is complete.
    pub fn handle_whole(&mut self, now: Time, peer: Peer, outcome: &Outcome) {
        self.machine_mut(peer).transfer.handle_whole(now, outcome);
    }

    pub fn transfer(&self, peer: Peer) -> &Transfer {
        &self.machine(peer).transfer
    }

    /// Notes an answer, and returns the operation that was waiting for it, if one still is.
    pub fn answered(&mut self, now: Time, peer: Peer, response: &Response) -> Option<Slot> {
        let (request, outcome) = (response.id, &response.outcome);
        let machine = self.machine_mut(peer);
        if let Some(since) = machine.quiet_since()
            && !matches!(outcome, Outcome::Failed(_))
        {
            // A machine that serves slowly is overloaded, not gone. Without this, thousands of clients
            // would each probe for every request, just when that hurts most.
            machine.patience =
                (2 * (now - since)).max(machine.patience / 2).clamp(MIN_PATIENCE, MAX_PATIENCE);
        }
        (machine.failures, machine.answered_at, machine.heard_at) = (0, now, now);
        let slot = machine.awaited.remove(&request);
        match outcome {
            Outcome::Failed(failure) if failure.kind == FailureKind::Overloaded => {
                machine.pipeline.handle_refusal(now, request)
            }
            Outcome::Failed(_) => machine.pipeline.handle_answer(now, request, false),
            _ => machine.pipeline.handle_answer(now, request, slot.is_none()),
        }
        let quiet_since = (!machine.awaited.is_empty()).then_some(now);
        self.set_state(peer, State::Open { quiet_since });
        slot
    }

    /// Avoids a machine that answers but is of little use, because it only refuses or because it is slow.
    pub fn shun(&mut self, now: Time, peer: Peer, is_on_probation: bool) {
        self.machine_mut(peer).shunned_until = now + if is_on_probation { SHUN_ON_PROBATION } else { SHUN };
        self.machine_mut(peer).trials.suspend(now);
    }

    /// Stops avoiding a machine whose probation has ended, unless it has lately said that it may be cut off.
    pub fn pardon(&mut self, peer: Peer) {
        let machine = self.machine_mut(peer);
        if machine.shunned_until > machine.cut_off_until {
            machine.shunned_until = machine.cut_off_until;
            machine.trials.resume();
        }
    }

    pub fn forget(&mut self, peer: Peer, request: u64) {
        self.machine_mut(peer).awaited.remove(&request);
    }

    pub fn awaiting(&self, peer: Peer) -> impl Iterator<Item = Slot> {
        self.machine(peer).awaited.values().copied()
    }

    pub fn next_check(&self) -> Time {
        self.next_check
    }

    /// One connection whose time has run out, if there is any. The caller closes a dead one.
    pub fn next_lapse(&mut self, now: Time) -> Option<Lapse> {
        if now < self.next_check {
            return None;
        }
        let (due, peer) = self.machines.iter().map(Machine::due).zip((0..).map(Peer)).min()?;
        self.next_check = due;
        if now < due {
            return None;
        }
        let machine = self.machine(peer);
        let next_check = |quiet_since: Time| now + (now - quiet_since).min(MAX_PATIENCE);
        Some(match machine.state {
            State::Dialing { since, patience: Some(_) } => {
                self.set_state(peer, State::Dialing { since, patience: None });
                self.note_reach(peer, false);
                Lapse::SlowDial(peer)
            }
            State::Queued { .. } => {
                self.set_state(peer, State::Dialing { since: due, patience: None });
                Lapse::SlowDial(peer)
            }
            State::Open { quiet_since: Some(quiet_since) } => {
                let check_at = if machine.is_proxy { now + PROXY_GRACE } else { next_check(quiet_since) };
                self.set_state(peer, State::Silent { quiet_since, check_at, pong_due: None });
                self.machine_mut(peer).checks = 0;
                self.machine_mut(peer).trials.require(now);
                self.machine_mut(peer).bypassed_from = Time::NEVER;
                Lapse::Silent(peer)
            }
            State::Silent { quiet_since, pong_due: Some(due), .. } if due <= now => {
                self.set_state(peer, State::Unreachable { quiet_since });
                Lapse::Unreachable(peer)
            }
            State::Silent { quiet_since, pong_due, .. }
                if now < machine.closes_at(quiet_since)
                    || (pong_due.is_none() && !machine.awaited.is_empty()) =>
            {
                self.set_state(
                    peer,
                    State::Silent { quiet_since, check_at: next_check(quiet_since), pong_due },
                );
                Lapse::Silent(peer)
            }
            _ => Lapse::Dead(self.id(peer)),
        })
    }

    fn peers(&self) -> impl Iterator<Item = (Peer, &Machine)> + Clone {
        (0..).map(Peer).zip(&self.machines)
    }

    fn set_state(&mut self, peer: Peer, state: State) {
        self.machine_mut(peer).state = state;
        self.next_check = self.next_check.min(self.machine(peer).due());
    }

    pub fn id(&self, peer: Peer) -> ConnectionId {
        ConnectionId { peer, dial: self.machine(peer).dials }
    }

    fn machine(&self, peer: Peer) -> &Machine {
        &self.machines[peer.0 as usize]
    }

    fn machine_mut(&mut self, peer: Peer) -> &mut Machine {
        &mut self.machines[peer.0 as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a request with 300 ms left every 50 ms. Each gets this answer 400 ms later.
    fn is_clogged_by_late(outcome: Outcome) -> bool {
        let mut connections = Connections::new(Rng::with_seed(1), &[]);
        let peer = connections.introduce(&"m1".to_owned().into());
        let at = |step: u64| Time::ZERO + Duration::from_millis(50 * step);
        connections.opened(at(0), peer);
        for step in 0..=30 {
            connections.sent(at(step), peer, step, at(step + 6), Slot(step as usize));
            if let Some(request) = step.checked_sub(8) {
                connections.forget(peer, request);
                connections.answered(at(step), peer, &Response::plain(request, outcome.clone()));
            }
        }
        connections.is_clogged(at(30), peer)
    }

    #[test]
    fn requests_that_wait_for_a_stopped_group_are_not_taken_for_a_long_queue() {
        assert!(is_clogged_by_late(Outcome::Written));
        for kind in [FailureKind::Busy, FailureKind::Unavailable, FailureKind::Unknown] {
            assert!(!is_clogged_by_late(Outcome::failed(kind, "")), "{kind:?}");
        }
    }
}
