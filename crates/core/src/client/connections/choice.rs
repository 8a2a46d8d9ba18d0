//! Which machine to ask, and whether it is worth a dial.

use std::time::Duration;

use super::{Connections, MIN_PATIENCE, Machine, Peer, Reach, State};
use crate::Time;
use crate::client::Effect;
use crate::client::routes::Members;

/// Beyond this many connections, only a machine that is in demand gets one.
const FREE_CONNECTIONS: usize = 2;
/// A client that begins so many operations in a second dials every leader that it needs. There cannot be many such
/// clients, and a forwarded request costs the cluster about three times as much as a direct one.
const BUSY_CLIENT: u32 = 250;

pub enum Choice {
    Ask(Peer),
    /// The best machine is being dialed, and is worth a short wait.
    Await(Peer),
    Nobody,
}

/// Counts a client's operations in this second and the last.
#[derive(Default)]
pub struct Rate {
    second_ends: Time,
    this_second: u32,
    last_second: u32,
}

impl Connections {
    /// Counts a new operation towards the client's rate.
    pub fn note_operation(&mut self, now: Time) {
        const SECOND: Duration = Duration::from_secs(1);
        let rate = &mut self.rate;
        if now >= rate.second_ends {
            let last_second = if now - rate.second_ends < SECOND { rate.this_second } else { 0 };
            *rate = Rate { second_ends: now + SECOND, this_second: 0, last_second };
        }
        rate.this_second += 1;
    }

    /// Notes that `request` is for a range that `leader` leads. If the client has too little use for that
    /// machine to dial it, returns one that can forward the request.
    pub fn go_between<T>(
        &mut self,
        now: Time,
        request: u64,
        leader: Peer,
        is_write: bool,
        effects: &mut Vec<Effect<T>>,
    ) -> Option<Peer> {
        self.machine_mut(leader).demand.note(now, request);
        if self.is_busy()
            || !self.machine(leader).may_dial(now)
            || self.machine(leader).failures > 0
            || self.must_make_do(now)
        {
            return None;
        }
        let open = self.peers().filter(|(_, m)| m.is_open() && now >= m.shunned_until);
        if open.clone().count() < FREE_CONNECTIONS {
            return None;
        }
        let (usual, most_used) = open.max_by_key(|(_, m)| m.demand.share(request))?;
        let demand = self.machine(leader).demand;
        // A handshake costs as much as dozens of forwards. Writes show where an edge is, but reads of the keys behind it soon pass.
        let will_last =
            is_write || demand.is_frequent(now) || demand.share(request) >= most_used.demand.share(request);
        if !(demand.is_high(now, request) && will_last) {
            return Some(usual);
        }
        self.close_spare(now, request, effects);
        None
    }

    /// Connects to `heir`, to which an edge is about to move from `peer`, so that no request waits for the dial.
    pub fn dial_ahead<T>(
        &mut self,
        now: Time,
        request: u64,
        peer: Peer,
        heir: Peer,
        effects: &mut Vec<Effect<T>>,
    ) {
        self.bequeath_demand(request, peer, heir);
        let machine = self.machine(heir);
        if machine.may_dial(now) && machine.demand.is_high(now, request) {
            if !self.is_busy() {
                self.close_spare(now, request, effects);
            }
            self.dial(now, heir, effects);
        }
    }

    /// Returns whether the client has enough operations to keep a connection to every machine that it has use for.
    fn is_busy(&self) -> bool {
        self.rate.this_second.max(self.rate.last_second) >= BUSY_CLIENT
    }

    /// Makes way for a new connection by closing the least used one, if any is idle and not in demand.
    fn close_spare<T>(&mut self, now: Time, request: u64, effects: &mut Vec<Effect<T>>) {
        let open = self.peers().filter(|(_, m)| m.is_open() && now >= m.shunned_until);
        let spare = open.filter(|(_, m)| m.awaited.is_empty() && !m.demand.is_high(now, request));
        if let Some((peer, _)) = spare.min_by_key(|(_, m)| m.demand.share(request)) {
            effects.push(Effect::Close(self.id(peer)));
            self.set_state(peer, State::Closed { redial_at: now });
        }
    }

    pub fn bequeath_demand(&mut self, request: u64, peer: Peer, heir: Peer) {
        let demand = self.machine(peer).demand;
        self.machine_mut(heir).demand.inherit(demand, request);
    }

    /// Among the machines that are `wanted`: the leader, or else one that is connected, or else a replica, or else any.
    pub fn choose<T>(
        &mut self,
        now: Time,
        members: Option<&Members>,
        wanted: impl Fn(Peer) -> bool,
        effects: &mut Vec<Effect<T>>,
    ) -> Choice {
        let leader = members.map(|members| members.leader).filter(|&leader| wanted(leader));
        // A leader that is silent is probably overloaded, and a forwarder would only add to its work.
        if let Some(leader) = leader.filter(|&leader| self.is_reachable(leader)) {
            return Choice::Ask(leader);
        }
        if self.must_make_do(now) {
            let peers = self.everyone().filter(|&peer| wanted(peer));
            return self.choose_open(now, peers).unwrap_or(Choice::Nobody);
        }
        if self.reach == Reach::Confined {
            return self.choose_while_confined(now, leader, wanted, effects);
        }
        if let Some(leader) = leader
            && self.is_probably_innocent(leader)
        {
            if !self.machine(leader).is_dialing_briskly() {
                self.dial(now, leader, effects);
            }
            return Choice::Await(leader);
        }
        if let Some(Members { replicas, .. }) = members {
            if let Some(choice) = self.choose_or_redial(now, leader.into_iter(), effects) {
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

    pub(super) fn choose_open(&self, now: Time, peers: impl Iterator<Item = Peer>) -> Option<Choice> {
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
        let silent = self.peers().filter_map(|(peer, m)| match m.state {
            State::Silent { quiet_since, .. } | State::Unreachable { quiet_since } if wanted(peer) => {
                Some((quiet_since, peer))
            }
            _ => None,
        });
        silent.max().map(|(_, peer)| peer)
    }

    pub(super) fn everyone(&mut self) -> impl Iterator<Item = Peer> + Clone + use<> {
        self.rotation(self.machines.len()).map(|i| Peer(i as u32))
    }

    /// `0..len` from a random start, so that clients spread over the machines.
    pub(super) fn rotation(&mut self, len: usize) -> impl Iterator<Item = usize> + Clone + use<> {
        let start = if len > 1 { self.rng.u32(..len as u32) as usize } else { 0 };
        (start..len).chain(0..start)
    }
}
