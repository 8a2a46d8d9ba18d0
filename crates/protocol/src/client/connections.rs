//! The machines that the client knows, and the state of its connection to each.
//!
//! ```text
//! Closed ──► Dialing ──► Open ◄──► Silent
//!   ▲           │         │          │
//!   └───────────┴─────────┴──────────┘
//! ```
//!
//! Requests are handed only to a connection whose Hello was answered. So a dial that is refused or hangs is
//! known to have delivered nothing, and dialing again tests a doubtful machine at no risk to any write.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use rightlink_wire::Address;

use super::Effect;
use super::agenda::Slot;
use super::backoff::backoff;
use super::demand::Demand;
use super::routes::Members;
use crate::Time;

/// How long a machine that owes answers may say nothing at all, before others are asked.
pub const MIN_PATIENCE: Duration = Duration::from_millis(120);
const MAX_PATIENCE: Duration = Duration::from_secs(2);
/// How much longer a silent connection is kept for late answers. A search takes less.
const SILENT_LIFE: Duration = Duration::from_secs(2);
/// How long requests wait for a dial, before they go to another machine.
const DIAL_PATIENCE: Duration = Duration::from_millis(100);
/// The same, if another connection is open. After a failure thousands of clients dial the new leader at once.
const BRIEF_DIAL_PATIENCE: Duration = Duration::from_millis(10);
const DIAL_LIFE: Duration = Duration::from_secs(2);
/// Beyond this many connections, only a machine that is in demand gets one.
const FREE_CONNECTIONS: usize = 2;
/// A leader is relieved of reads if it is wanted for this many of the client's last 32 requests,
const HOT_SHARE: u32 = 24;
/// and its group owes the client this many answers. Otherwise a follower would only be slower.
const HOT_DEPTH: usize = 8;
/// A machine that may be cut off is asked to forward requests again after this long.
const SHUN: Duration = Duration::from_secs(10);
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
    /// `quiet_since` is when the machine last spoke or began to owe an answer, if it owes one.
    Open {
        quiet_since: Option<Time>,
    },
    Silent {
        quiet_since: Time,
    },
}

struct Machine {
    address: Address,
    state: State,
    dials: u32,
    /// Connections lost or refused since it last answered a request.
    failures: u32,
    answered_at: Time,
    shunned_until: Time,
    patience: Duration,
    demand: Demand,
    /// The requests whose answers someone is waiting for, by id.
    awaited: BTreeMap<u64, Slot>,
}

impl Machine {
    /// When its state changes, unless something is heard first.
    fn due(&self) -> Time {
        match self.state {
            State::Closed { .. } | State::Open { quiet_since: None } => Time::NEVER,
            State::Dialing { since, patience } => since + patience.unwrap_or(DIAL_LIFE),
            State::Open { quiet_since: Some(since) } => since + self.patience,
            State::Silent { quiet_since } => quiet_since + self.patience + SILENT_LIFE,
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

pub enum Choice {
    Ask(Peer),
    /// The best machine is being dialed, and is worth a short wait.
    Await(Peer),
    Nobody,
}

/// What time has done to a connection.
pub enum Lapse {
    SlowDial(Peer),
    Silent(Peer),
    Dead(ConnectionId),
}

pub struct Connections {
    machines: Vec<Machine>,
    by_address: BTreeMap<Address, Peer>,
    /// No machine is due before this. It is allowed to be early, so that an answer need not move it.
    next_check: Time,
    rng: Rng,
}

impl Connections {
    pub fn new(rng: Rng) -> Connections {
        Connections { machines: Vec::new(), by_address: BTreeMap::new(), next_check: Time::NEVER, rng }
    }

    pub fn introduce(&mut self, address: &Address) -> Peer {
        *self.by_address.entry(address.clone()).or_insert_with(|| {
            self.machines.push(Machine {
                address: address.clone(),
                state: State::Closed { redial_at: Time::ZERO },
                dials: 0,
                failures: 0,
                answered_at: Time::ZERO,
                shunned_until: Time::ZERO,
                patience: MIN_PATIENCE,
                demand: Demand::default(),
                awaited: BTreeMap::new(),
            });
            Peer(self.machines.len() as u32 - 1)
        })
    }

    /// Notes that `request` is for a range that `leader` leads. If the client has too little use for that
    /// machine to dial it, returns one that can forward the request.
    pub fn go_between<T>(
        &mut self,
        now: Time,
        request: u64,
        leader: Peer,
        effects: &mut Vec<Effect<T>>,
    ) -> Option<Peer> {
        self.machine_mut(leader).demand.note(now, request);
        if !self.machine(leader).may_dial(now) || self.machine(leader).failures > 0 {
            return None;
        }
        let open = (0..).map(Peer).zip(&self.machines).filter(|(_, m)| m.is_open() && now >= m.shunned_until);
        if open.clone().count() < FREE_CONNECTIONS {
            return None;
        }
        if !self.machine(leader).demand.is_high(now, request) {
            return open.max_by_key(|(_, m)| m.demand.share(request)).map(|(peer, _)| peer);
        }
        let spare = open.filter(|(_, m)| m.awaited.is_empty() && !m.demand.is_high(now, request));
        if let Some((peer, _)) = spare.min_by_key(|(_, m)| m.demand.share(request)) {
            effects.push(Effect::Close(self.id(peer)));
            self.set_state(peer, State::Closed { redial_at: now });
        }
        None
    }

    pub fn bequeath_demand(&mut self, request: u64, peer: Peer, heir: Peer) {
        let demand = self.machine(peer).demand;
        self.machine_mut(heir).demand.inherit(demand, request);
    }

    /// A follower to take a read off its leader, if this client keeps that one machine busy.
    pub fn relief<T>(
        &mut self,
        now: Time,
        request: u64,
        members: &Members,
        effects: &mut Vec<Effect<T>>,
    ) -> Option<Peer> {
        let awaited = members.replicas.iter().map(|&peer| self.machine(peer).awaited.len());
        if self.machine(members.leader).demand.share(request) < HOT_SHARE
            || awaited.sum::<usize>() < HOT_DEPTH
        {
            return None;
        }
        let replicas = self.rotation(members.replicas.len()).map(|i| members.replicas[i]);
        if let Some(peer) = replicas.clone().find(|&peer| self.machine(peer).may_dial(now)) {
            self.dial(now, peer, effects);
        }
        // A replica that is slow or has stopped owes more and more answers, and so gets no more reads.
        let open = replicas.filter(|&peer| self.machine(peer).is_open());
        open.min_by_key(|&peer| self.machine(peer).awaited.len()).filter(|&peer| peer != members.leader)
    }

    /// Among the machines that are `wanted`: the leader, or else one that is connected, or else a replica, or else any.
    pub fn choose<T>(
        &mut self,
        now: Time,
        members: Option<&Members>,
        wanted: impl Fn(Peer) -> bool,
        effects: &mut Vec<Effect<T>>,
    ) -> Choice {
        if let Some(leader) = members.map(|members| members.leader).filter(|&leader| wanted(leader))
            && self.is_probably_innocent(leader)
        {
            if !self.machine(leader).is_dialing_briskly() {
                self.dial(now, leader, effects);
            }
            return Choice::Await(leader);
        }
        if let Some(Members { leader, replicas }) = members {
            let leader = Some(*leader).into_iter().filter(|&peer| wanted(peer));
            if let Some(choice) = self.choose_or_redial(now, leader, effects) {
                return choice;
            }
            // Any machine can find the new leader. A replica that was dialed for that would be the wrong one
            // every other time. But once a connected machine has been of no use, so may the rest be.
            let replicas = self.rotation(replicas.len()).map(|i| replicas[i]).filter(|&peer| wanted(peer));
            let all_untried = self.everyone().all(|peer| wanted(peer) || !self.machine(peer).is_open());
            let others = self.everyone().filter(|_| all_untried);
            let open = self.choose_open(now, replicas.clone()).or_else(|| self.choose_open(now, others));
            if let Some(choice) = open.or_else(|| self.choose_or_redial(now, replicas, effects)) {
                return choice;
            }
        }
        let peers = self.everyone().filter(|&peer| wanted(peer));
        self.choose_among(now, peers, effects).unwrap_or(Choice::Nobody)
    }

    /// Whether `peer` is one of several machines to have just lost their connections, and none is left. The fault
    /// is then likelier the network's, and thousands of clients are dialing at once. One dial each is enough.
    fn is_probably_innocent(&self, peer: Peer) -> bool {
        let machine = self.machine(peer);
        machine.failures == 1
            && (matches!(machine.state, State::Closed { .. }) || machine.is_dialing_briskly())
            && !self.has_open()
            && self.machines.iter().filter(|m| m.failures == 1).count() > 1
    }

    fn has_open(&self) -> bool {
        self.machines.iter().any(Machine::is_open)
    }

    fn choose_open(&self, now: Time, peers: impl Iterator<Item = Peer>) -> Option<Choice> {
        // A connection that has been idle may lead to a machine that has since frozen.
        let staleness =
            |&peer: &Peer| (now - self.machine(peer).answered_at).as_millis() / MIN_PATIENCE.as_millis();
        let open = peers.filter(|&peer| self.machine(peer).is_open());
        open.min_by_key(|peer| (now < self.machine(*peer).shunned_until, staleness(peer))).map(Choice::Ask)
    }

    /// A replica that failed before is dialed again, but no request waits for it.
    fn choose_or_redial<T>(
        &mut self,
        now: Time,
        mut peers: impl Iterator<Item = Peer> + Clone,
        effects: &mut Vec<Effect<T>>,
    ) -> Option<Choice> {
        let choice = self.choose_among(now, peers.clone(), effects);
        if let Some(peer) = peers.find(|&peer| choice.is_none() && self.machine(peer).may_dial(now)) {
            self.dial(now, peer, effects);
        }
        choice
    }

    fn choose_among<T>(
        &mut self,
        now: Time,
        peers: impl Iterator<Item = Peer> + Clone,
        effects: &mut Vec<Effect<T>>,
    ) -> Option<Choice> {
        let find = |test: &dyn Fn(&Machine) -> bool| peers.clone().find(|&peer| test(self.machine(peer)));
        if let Some(choice) = self.choose_open(now, peers.clone()) {
            return Some(choice);
        }
        if let Some(peer) = find(&|m| m.failures == 0 && m.is_dialing_briskly()) {
            return Some(Choice::Await(peer));
        }
        let peer = find(&|m| m.failures == 0 && m.may_dial(now))?;
        self.dial(now, peer, effects);
        Some(Choice::Await(peer))
    }

    /// The silent machine that spoke last. It may only be slow, which is better than nobody.
    pub fn last_resort(&self, wanted: impl Fn(Peer) -> bool) -> Option<Peer> {
        let silent = (0..).map(Peer).zip(&self.machines).filter_map(|(peer, m)| match m.state {
            State::Silent { quiet_since } if wanted(peer) => Some((quiet_since, peer)),
            _ => None,
        });
        silent.max().map(|(_, peer)| peer)
    }

    /// Dials the closed machines one after another, for operations that have nobody to ask. Returns when
    /// it should be called again, unless a dial ends first.
    pub fn dial_around<T>(&mut self, now: Time, effects: &mut Vec<Effect<T>>) -> Time {
        if self.machines.iter().any(Machine::is_dialing_briskly) {
            return Time::NEVER;
        }
        let closed = (0..).map(Peer).zip(&self.machines).filter_map(|(peer, m)| match m.state {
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

    pub fn is_current(&self, id: ConnectionId) -> bool {
        self.id(id.peer) == id && !matches!(self.machine(id.peer).state, State::Closed { .. })
    }

    pub fn is_silent(&self, peer: Peer) -> bool {
        matches!(self.machine(peer).state, State::Silent { .. })
    }

    pub fn patience(&self, peer: Peer) -> Duration {
        self.machine(peer).patience
    }

    pub fn opened(&mut self, peer: Peer) {
        self.set_state(peer, State::Open { quiet_since: None });
    }

    /// Returns the requests that will now never be answered.
    pub fn closed(&mut self, now: Time, peer: Peer) -> BTreeMap<u64, Slot> {
        let pause = backoff(MIN_REDIAL, MAX_REDIAL, self.machine(peer).failures, &mut self.rng);
        let machine = self.machine_mut(peer);
        machine.state = State::Closed { redial_at: now + pause };
        machine.failures = machine.failures.saturating_add(1);
        std::mem::take(&mut machine.awaited)
    }

    pub fn sent(&mut self, now: Time, peer: Peer, request: u64, slot: Slot) -> ConnectionId {
        self.machine_mut(peer).awaited.insert(request, slot);
        if self.machine(peer).state == (State::Open { quiet_since: None }) {
            self.set_state(peer, State::Open { quiet_since: Some(now) });
        }
        self.id(peer)
    }

    /// Notes an answer, and returns the operation that was waiting for it, if one still is.
    pub fn answered(&mut self, now: Time, peer: Peer, request: u64, served: bool) -> Option<Slot> {
        let machine = self.machine_mut(peer);
        if let State::Open { quiet_since: Some(since) } | State::Silent { quiet_since: since } = machine.state
            && served
        {
            // A machine that serves slowly is overloaded, not gone. Without this, thousands of clients
            // would each ask two more machines for everything, just when that hurts most.
            machine.patience =
                (2 * (now - since)).max(machine.patience / 2).clamp(MIN_PATIENCE, MAX_PATIENCE);
        }
        (machine.failures, machine.answered_at) = (0, now);
        let slot = machine.awaited.remove(&request);
        let quiet_since = (!machine.awaited.is_empty()).then_some(now);
        self.set_state(peer, State::Open { quiet_since });
        slot
    }

    /// It answers, and sooner than most, but only to refuse.
    pub fn shun(&mut self, now: Time, peer: Peer) {
        self.machine_mut(peer).shunned_until = now + SHUN;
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
        Some(match self.machine(peer).state {
            State::Dialing { since, patience: Some(_) } => {
                self.set_state(peer, State::Dialing { since, patience: None });
                Lapse::SlowDial(peer)
            }
            State::Open { quiet_since: Some(quiet_since) } => {
                self.set_state(peer, State::Silent { quiet_since });
                Lapse::Silent(peer)
            }
            _ => Lapse::Dead(self.id(peer)),
        })
    }

    fn set_state(&mut self, peer: Peer, state: State) {
        self.machine_mut(peer).state = state;
        self.next_check = self.next_check.min(self.machine(peer).due());
    }

    fn everyone(&mut self) -> impl Iterator<Item = Peer> + Clone + use<> {
        self.rotation(self.machines.len()).map(|i| Peer(i as u32))
    }

    /// `0..len` from a random start, so that clients spread over the machines.
    fn rotation(&mut self, len: usize) -> impl Iterator<Item = usize> + Clone + use<> {
        let start = if len > 1 { self.rng.u32(..len as u32) as usize } else { 0 };
        (start..len).chain(0..start)
    }

    fn id(&self, peer: Peer) -> ConnectionId {
        ConnectionId { peer, dial: self.machine(peer).dials }
    }

    fn machine(&self, peer: Peer) -> &Machine {
        &self.machines[peer.0 as usize]
    }

    fn machine_mut(&mut self, peer: Peer) -> &mut Machine {
        &mut self.machines[peer.0 as usize]
    }
}
