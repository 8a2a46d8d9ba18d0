//! The other machines: which start of each is the present one, whether it is alive, and what is to go to it.
//!
//! This is the machine's one failure detector. A machine that shares a group with this one sends heartbeats, and is
//! [alive](Peers::is_alive) while they come. Any other speaks only when spoken to. So whoever waits for one says that it
//! [relies on it](Peers::rely_on), and the detector pings it and finds out whether it is [unresponsive](Peers::is_unresponsive).

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_wire::Address;

use crate::cluster::lateness::{Lateness, longest_delay};
use crate::cluster::outbox::Outbox;
use crate::message::Message;
use crate::message::identity::Seniority;
use crate::roster::Roster;
use crate::{MachineId, Start, Time};

/// A machine that pulses and has not been heard for this long is taken for dead.
const SILENCE: Duration = Duration::from_millis(300);
/// A leader is replaced after a silence of this much, plus one and a half times the longest from which it has lately
/// come back. So one that speaks all the time is missed soon, and one that stutters is given longer.
const LEAST_PATIENCE: Duration = Duration::from_millis(160);
const MOST_PATIENCE: Duration = Duration::from_millis(450);
const LATELY: Duration = Duration::from_secs(2);
/// A machine that is relied on is pinged once it has answered nothing for this long, and has as long again to answer, besides
/// two round trips. A client asks who leads after 120 ms of silence, and an election may be over after 170.
const PING_TIMEOUT: Duration = Duration::from_millis(50);
const PING_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A machine that was removed is answered for this long, so that it can finish its searches and hear the news.
const FAREWELL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Peers {
    by_id: BTreeMap<MachineId, Peer>,
    outbox: Outbox,
    /// Messages for one particular process of a machine, which need not be the present one.
    for_starts: Vec<(MachineId, Start, Message)>,
    /// The addresses of machines that the roster no longer lists, or not yet, and until when they are kept.
    unlisted: BTreeMap<MachineId, (Address, Time)>,
    pub lateness: Lateness,
    look_for_hosts_at: Time,
}

/// Whether a batch of messages fits in one frame.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fit {
    Fits,
    TooLarge,
}

#[derive(Default)]
struct Peer {
    /// The present start: the one process of that machine whose replicas this machine listens to.
    start: Option<Start>,
    /// When the present start was last heard, in running time, unless its connection has closed since.
    answered_at: Option<Time>,
    /// The number that another start must echo to be considered.
    challenge: Option<u64>,
    contender: Option<Contender>,
    /// When any process of that machine was last heard, in running time.
    heard_at: Option<Time>,
    /// The same, in this machine's own time.
    spoke_at: Time,
    /// The slack that it named then.
    slack: Duration,
    /// Its longest recent silence, and when that ended.
    longest_gap: (Duration, Time),
    /// Its connection has closed since.
    closed: bool,
    /// When it last showed that it hears this machine, in running time.
    responded_at: Option<Time>,
    /// When it was first and last pinged since then.
    pinged: Option<(Time, Time)>,
    /// How long it took to respond after the last ping that it did not miss.
    round_trip: Duration,
    /// When a group that this machine leads last had its majority before this follower had answered.
    lost_race_at: Time,
}

/// A live process that would be the present start, were the present one not still being heard.
struct Contender {
    start: Start,
    seniority: Seniority,
    /// Drawn after the contender was heard. If the present start echoes it, the two have been running at once.
    probe: u64,
}

/// A process's answer to a challenge.
pub struct Echo {
    pub start: Start,
    pub number: u64,
    pub seniority: Seniority,
}

/// What an [`Echo`] has settled.
#[derive(Default)]
pub struct Verdict {
    /// The machine has a new present start.
    pub has_restarted: bool,
    /// Two of its processes were running, and one was told to stop.
    pub refused_twin: bool,
}

impl Peers {
    pub fn hear(&mut self, now: Time, from: MachineId, start: Start, slack: Duration) {
        let peer = self.by_id.entry(from).or_default();
        peer.spoke_at = now;
        let now = self.lateness.running_time(now);
        if peer.start == Some(start) {
            peer.answered_at = Some(now);
        }
        // A silence that was too long to wait out is an outage, and says nothing about the next.
        let gap = peer.heard_at.map(|at| now - at).filter(|&gap| gap < MOST_PATIENCE && !peer.closed);
        let (longest, ended) = peer.longest_gap;
        if let Some(gap) = gap.filter(|&gap| gap >= longest || now - ended >= LATELY) {
            peer.longest_gap = (gap, now);
        }
        (peer.heard_at, peer.slack, peer.closed) = (Some(now), slack, false);
    }

    /// How long to wait for a leader on `machine` that has fallen silent.
    pub fn patience_with(&self, machine: MachineId) -> Duration {
        let (gap, named) =
            self.by_id.get(&machine).map(|peer| (peer.longest_gap.0, peer.slack)).unwrap_or_default();
        // A crowded computer shows in both measures.
        (LEAST_PATIENCE + gap * 3 / 2).min(MOST_PATIENCE).max(LEAST_PATIENCE + self.lateness.allowance(named))
    }

    /// Says that something is waiting for `machine`. Call it again for as long as that is so.
    pub fn rely_on(&mut self, now: Time, machine: MachineId) {
        let (now, peer) = (self.lateness.running_time(now), self.by_id.entry(machine).or_default());
        let is_due = match peer.pinged {
            Some((_, last)) => now - last >= PING_AGAIN_AFTER,
            None => peer.responded_at.is_none_or(|at| now - at >= PING_TIMEOUT),
        };
        if is_due {
            peer.pinged = Some((peer.pinged.map_or(now, |(first, _)| first), now));
            self.send(machine, Message::Ping);
        }
    }

    /// Notes a message that answers one from this machine. Any other may come from a machine that can send and not receive.
    pub fn handle_response(&mut self, now: Time, from: MachineId) {
        let (now, peer) = (self.lateness.running_time(now), self.by_id.entry(from).or_default());
        peer.responded_at = Some(now);
        if let Some((first, _)) = peer.pinged.take() {
            peer.round_trip = (now - first).min(MOST_PATIENCE / 2);
        }
    }

    /// Whether `machine` has closed its connection, or has missed a ping and answered nothing since.
    pub fn is_unresponsive(&self, now: Time, machine: MachineId) -> bool {
        let Some(peer) = self.by_id.get(&machine) else { return false };
        let is_missed = |(pinged_at, _): (Time, Time)| {
            let heard_at = peer.heard_at.unwrap_or(Time::ZERO);
            // One that has spoken since is more likely busy than deaf.
            let timeout = if heard_at > pinged_at + PING_TIMEOUT / 2 { SILENCE } else { PING_TIMEOUT };
            // A machine that dies keeps the slack that it last named, which spoke only of the time just after.
            let named = peer.slack.saturating_sub(pinged_at - heard_at);
            self.lateness.running_time(now) - pinged_at
                >= timeout + 2 * peer.round_trip + self.lateness.allowance(named)
        };
        peer.closed || peer.pinged.is_some_and(is_missed)
    }

    pub fn known(&self) -> impl Iterator<Item = MachineId> {
        self.by_id.keys().copied()
    }

    pub fn keep_address(&mut self, machine: MachineId, address: Address, now: Time) {
        self.unlisted.insert(machine, (address, now + FAREWELL));
    }

    pub fn forget_unlisted(&mut self, now: Time, roster: &Roster) {
        self.unlisted.retain(|machine, (_, until)| {
            if now >= *until && roster.address_of(*machine).is_none() {
                self.by_id.remove(machine);
            }
            now < *until
        });
    }

    pub fn close(&mut self, machine: MachineId) {
        let peer = self.by_id.entry(machine).or_default();
        (peer.closed, peer.answered_at) = (true, None);
    }

    /// Finds the machines that are still waited for only because they have run late, and stops allowing for that if their computers
    /// seem to be `gone`. Returns those.
    pub fn withdraw_slack(&mut self, now: Time, is_gone: impl Fn(MachineId) -> bool) -> Vec<MachineId> {
        let mut gone = Vec::new();
        if now >= self.look_for_hosts_at {
            self.look_for_hosts_at = now + PING_TIMEOUT;
            let now = self.lateness.running_time(now);
            for (&id, peer) in &mut self.by_id {
                let excused = MOST_PATIENCE..MOST_PATIENCE + peer.slack;
                if peer.heard_at.is_some_and(|at| excused.contains(&(now - at))) && is_gone(id) {
                    peer.slack = Duration::ZERO;
                    gone.push(id);
                }
            }
        }
        gone
    }

    pub fn is_closed(&self, machine: MachineId) -> bool {
        self.by_id.get(&machine).is_some_and(|peer| peer.closed)
    }

    /// Returns this machine's own slack, which is to be added to every wait for another machine.
    pub fn lenience(&self) -> Duration {
        self.lateness.slack()
    }

    /// Returns what to add to a wait for `machine`: its slack or this machine's, whichever is greater.
    pub fn slack_with(&self, machine: MachineId) -> Duration {
        self.by_id.get(&machine).map_or(Duration::ZERO, |peer| peer.slack).max(self.lenience())
    }

    /// Returns the longest for which `machine` has lately kept its own heartbeats waiting.
    pub fn longest_delay_of(&self, machine: MachineId) -> Duration {
        longest_delay(self.by_id.get(&machine).map_or(Duration::ZERO, |peer| peer.slack))
    }

    /// Returns the running time since `machine` was last heard, or since this machine started.
    pub fn silence_of(&self, now: Time, machine: MachineId) -> Duration {
        self.lateness.running_time(now)
            - self.by_id.get(&machine).and_then(|peer| peer.heard_at).unwrap_or(Time::ZERO)
    }

    pub fn silence(&self) -> Duration {
        SILENCE + self.lenience()
    }

    /// Whether a machine that sends heartbeats to this one has been heard recently enough to be taken for alive.
    pub fn is_alive(&self, now: Time, machine: MachineId) -> bool {
        self.heard_within(SILENCE + self.slack_with(machine), now, machine)
    }

    /// Returns when a silent `machine` would be missed by one that was neither quiescent nor paused.
    pub fn overdue_at(&self, machine: MachineId) -> Time {
        self.by_id.get(&machine).map_or(Time::ZERO, |peer| peer.spoke_at + SILENCE + self.slack_with(machine))
    }

    /// Whether `machine` was heard within `span` of this machine's running time.
    pub fn heard_within(&self, span: Duration, now: Time, machine: MachineId) -> bool {
        let peer = self.by_id.get(&machine).filter(|peer| !peer.closed);
        peer.and_then(|peer| peer.heard_at).is_some_and(|at| self.lateness.running_time(now) - at < span)
    }

    pub fn start_of(&self, machine: MachineId) -> Option<Start> {
        self.by_id.get(&machine)?.start
    }

    /// Starts are random, so an unfamiliar one may be an old one whose message was delayed. Only an echo of
    /// a number drawn since the last start was accepted shows that it is a later one.
    pub fn challenge(&mut self, machine: MachineId, start: Start, rng: &mut fastrand::Rng) {
        let challenge = *self.by_id.entry(machine).or_default().challenge.get_or_insert_with(|| rng.u64(..));
        self.send_to_start(machine, start, Message::Challenge(challenge));
    }

    /// Decides which start of a machine is the present one. A new start is accepted once the old one is silent. If the
    /// old one still answers, the two are twins: the senior stays, and the other must stop.
    pub fn handle_echo(
        &mut self,
        now: Time,
        from: MachineId,
        echo: Echo,
        rng: &mut fastrand::Rng,
    ) -> Verdict {
        let (now, silence) = (self.lateness.running_time(now), self.silence());
        let peer = self.by_id.entry(from).or_default();
        if peer.start == Some(echo.start) {
            let Some(contender) = peer.contender.take_if(|contender| contender.probe == echo.number) else {
                return Verdict::default();
            };
            let has_restarted = contender.seniority > echo.seniority;
            if has_restarted {
                self.accept(now, from, contender.start);
            }
            self.send_to_start(
                from,
                if has_restarted { echo.start } else { contender.start },
                Message::Refused,
            );
            return Verdict { has_restarted, refused_twin: true };
        }
        if peer.challenge != Some(echo.number) {
            return Verdict::default();
        }
        let Some(present) = peer.start.filter(|_| peer.answered_at.is_some_and(|at| now - at < silence))
        else {
            self.accept(now, from, echo.start);
            return Verdict { has_restarted: true, refused_twin: false };
        };
        let known = peer.contender.as_ref().filter(|contender| contender.start == echo.start);
        let probe = known.map_or_else(|| rng.u64(..), |contender| contender.probe);
        peer.contender = Some(Contender { start: echo.start, seniority: echo.seniority, probe });
        self.send_to_start(from, present, Message::Challenge(probe));
        Verdict::default()
    }

    /// Makes `start` the present start of `machine`, and drops what its replicas were to be told as the last one.
    fn accept(&mut self, now: Time, machine: MachineId, start: Start) {
        let peer = self.by_id.entry(machine).or_default();
        (peer.start, peer.answered_at, peer.challenge, peer.contender) = (Some(start), Some(now), None, None);
        self.outbox.discard(machine, |message| matches!(message, Message::Replica(..)));
    }

    /// Queues a message for one process of a machine, whether or not it is the present start.
    pub fn send_to_start(&mut self, to: MachineId, start: Start, message: Message) {
        self.for_starts.push((to, start, message));
    }

    pub fn send(&mut self, to: MachineId, message: Message) {
        self.send_by(to, message, Time::ZERO);
    }

    /// Queues a message that may wait until `deadline` for others to the same machine. See [`crate::cluster::outbox`].
    pub fn send_by(&mut self, to: MachineId, message: Message, deadline: Time) {
        self.outbox.push(to, message, deadline);
    }

    /// Sends at once what was deferred for `to`.
    pub fn expedite(&mut self, to: MachineId) {
        self.outbox.expedite(to);
    }

    /// Returns when the next deferred message must be sent.
    pub fn next_due(&self) -> Time {
        self.outbox.next_due()
    }

    /// Records that `follower` was slower than a majority of some group that this machine leads.
    pub fn note_lost_race(&mut self, follower: MachineId, now: Time) {
        self.by_id.entry(follower).and_modify(|peer| peer.lost_race_at = now);
    }

    /// Returns when that last happened, or [`Time::ZERO`] if it never has.
    pub fn lost_race_at(&self, follower: MachineId) -> Time {
        self.by_id.get(&follower).map_or(Time::ZERO, |peer| peer.lost_race_at)
    }

    pub fn has_queued(&self, to: MachineId) -> bool {
        self.outbox.has(to)
    }

    pub fn take_queued(&mut self, to: MachineId) -> Vec<Message> {
        self.outbox.take(to)
    }

    /// Sends what is due, in batches that encode to at most `most_bytes`. A message that is larger than that is a batch
    /// of its own, and `post` is told that it does not fit.
    pub fn flush(
        &mut self,
        now: Time,
        roster: &Roster,
        most_bytes: usize,
        mut post: impl FnMut(MachineId, &Address, Option<Start>, Vec<Message>, Fit),
    ) {
        let address_of =
            |to| roster.address_of(to).or_else(|| self.unlisted.get(&to).map(|(address, _)| address));
        for (to, start, message) in self.for_starts.drain(..) {
            if let Some(address) = address_of(to) {
                let fit = if message.encoded_len() > most_bytes { Fit::TooLarge } else { Fit::Fits };
                post(to, address, Some(start), vec![message], fit);
            }
        }
        for (to, mut messages) in self.outbox.take_due(now) {
            let Some(address) = address_of(to) else { continue };
            let start = self.by_id.get(&to).and_then(|peer| peer.start);
            while !messages.is_empty() {
                let mut bytes = 0;
                let first_beyond = messages.iter().position(|message| {
                    bytes += message.encoded_len();
                    bytes > most_bytes
                });
                let fit = if first_beyond == Some(0) { Fit::TooLarge } else { Fit::Fits };
                let rest = first_beyond.map(|at| messages.split_off(at.max(1))).unwrap_or_default();
                post(to, address, start, std::mem::replace(&mut messages, rest), fit);
            }
        }
    }
}
