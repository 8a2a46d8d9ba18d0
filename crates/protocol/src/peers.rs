//! The other machines: which start of each is the present one, whether it is alive, and what is to go to it.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_wire::Address;

use crate::message::Message;
use crate::roster::Roster;
use crate::{MachineId, Start, Time};

/// A machine that pulses and has not been heard for this long is taken for dead.
const SILENCE: Duration = Duration::from_millis(300);
/// How much longer a machine waits for others, in multiples of its own lateness, and at most.
const LENIENCE: (u32, Duration) = (4, Duration::from_secs(2));
/// A leader is replaced after a silence of this much, plus one and a half times the longest from which it has lately
/// come back. So one that speaks all the time is missed soon, and one that stutters is given longer.
const LEAST_PATIENCE: Duration = Duration::from_millis(160);
const MOST_PATIENCE: Duration = Duration::from_millis(450);
const LATELY: Duration = Duration::from_secs(2);
/// A machine that was removed is answered for this long, so that it can finish its searches and hear the news.
const FAREWELL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Peers {
    by_id: BTreeMap<MachineId, Peer>,
    outbox: BTreeMap<MachineId, Vec<Message>>,
    /// The addresses of machines that the roster no longer lists, or not yet, and until when they are kept.
    unlisted: BTreeMap<MachineId, (Address, Time)>,
    lenience: Duration,
}

/// Whether a batch of messages fits in one frame.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fit {
    Fits,
    TooLarge,
}

#[derive(Default)]
struct Peer {
    start: Option<Start>,
    challenge: Option<u64>,
    heard_at: Option<Time>,
    /// Its longest recent silence, and when that ended.
    longest_gap: (Duration, Time),
    /// Its connection has closed since.
    closed: bool,
}

impl Peers {
    pub fn hear(&mut self, now: Time, from: MachineId) {
        let peer = self.by_id.entry(from).or_default();
        // A silence that was too long to wait out is an outage, and says nothing about the next.
        let gap = peer.heard_at.map(|at| now - at).filter(|&gap| gap < MOST_PATIENCE && !peer.closed);
        let (longest, ended) = peer.longest_gap;
        if let Some(gap) = gap.filter(|&gap| gap >= longest || now - ended >= LATELY) {
            peer.longest_gap = (gap, now);
        }
        (peer.heard_at, peer.closed) = (Some(now), false);
    }

    /// How long to wait for a leader on `machine` that has fallen silent.
    pub fn patience_with(&self, machine: MachineId) -> Duration {
        let gap = self.by_id.get(&machine).map_or(Duration::ZERO, |peer| peer.longest_gap.0);
        // A crowded computer shows in both measures.
        (LEAST_PATIENCE + gap * 3 / 2).min(MOST_PATIENCE).max(LEAST_PATIENCE + self.lenience)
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
        self.by_id.entry(machine).or_default().closed = true;
    }

    pub fn is_closed(&self, machine: MachineId) -> bool {
        self.by_id.get(&machine).is_some_and(|peer| peer.closed)
    }

    /// A machine whose own ticks come late is short of processor time, and so probably are the others. Elections
    /// would only add to their work. Lenience grows by steps, so that one pause brings little, and fades in seconds.
    pub fn note_lateness(&mut self, lateness: Duration) {
        let wanted = (LENIENCE.0 * lateness).min(LENIENCE.1).min(2 * self.lenience + SILENCE / 3);
        self.lenience = wanted.max(self.lenience - self.lenience / 64);
    }

    /// To be added to every wait for another machine.
    pub fn lenience(&self) -> Duration {
        self.lenience
    }

    pub fn silence(&self) -> Duration {
        SILENCE + self.lenience
    }

    pub fn heard_within(&self, span: Duration, now: Time, machine: MachineId) -> bool {
        let peer = self.by_id.get(&machine).filter(|peer| !peer.closed);
        peer.and_then(|peer| peer.heard_at).is_some_and(|at| now - at < span)
    }

    pub fn start_of(&self, machine: MachineId) -> Option<Start> {
        self.by_id.get(&machine)?.start
    }

    /// Starts are random, so an unfamiliar one may be an old one whose message was delayed. Only an echo of
    /// a number drawn since the last start was accepted shows that it is a later one.
    pub fn challenge(&mut self, machine: MachineId, rng: &mut fastrand::Rng) {
        let challenge = *self.by_id.entry(machine).or_default().challenge.get_or_insert_with(|| rng.u64(..));
        self.send(machine, Message::Challenge(challenge));
    }

    /// Returns whether the machine turns out to have started again.
    pub fn handle_echo(&mut self, from: MachineId, start: Start, echo: u64) -> bool {
        let peer = self.by_id.entry(from).or_default();
        let is_new =
            peer.challenge.take_if(|challenge| *challenge == echo).is_some() && peer.start != Some(start);
        if is_new {
            peer.start = Some(start);
            let queued = self.outbox.entry(from).or_default();
            queued.retain(|message| !matches!(message, Message::Replica(..)));
        }
        is_new
    }

    pub fn send(&mut self, to: MachineId, message: Message) {
        self.outbox.entry(to).or_default().push(message);
    }

    pub fn take_queued(&mut self, to: MachineId) -> Vec<Message> {
        self.outbox.remove(&to).unwrap_or_default()
    }

    /// Empties the outbox, in batches that encode to at most `most_bytes`. A message that is larger than that is a batch
    /// of its own, and `post` is told that it does not fit.
    pub fn flush(
        &mut self,
        roster: &Roster,
        most_bytes: usize,
        mut post: impl FnMut(MachineId, &Address, Option<Start>, Vec<Message>, Fit),
    ) {
        while let Some((to, mut messages)) = self.outbox.pop_first() {
            let unlisted = || self.unlisted.get(&to).map(|(address, _)| address);
            let Some(address) = roster.address_of(to).or_else(unlisted) else { continue };
            while !messages.is_empty() {
                let mut bytes = 0;
                let first_beyond = messages.iter().position(|message| {
                    bytes += message.encoded_len();
                    bytes > most_bytes
                });
                let fit = if first_beyond == Some(0) { Fit::TooLarge } else { Fit::Fits };
                let rest = first_beyond.map(|at| messages.split_off(at.max(1))).unwrap_or_default();
                post(to, address, self.start_of(to), std::mem::replace(&mut messages, rest), fit);
            }
        }
    }
}
