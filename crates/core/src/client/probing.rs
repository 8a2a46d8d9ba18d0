//! What a client does when a machine owes it answers and says nothing.
//!
//! The machine may be dead, cut off or merely overloaded, and silence does not tell which. Sending its requests to
//! other machines would cure the first two and make the third worse. So the client leaves them where they are, goes on
//! using the connection, and asks two cheap questions:
//!
//! - A *probe* asks another machine who leads the group, by a `Locate`. If there is an election, the answer comes as
//!   soon as that is over. If it names another leader, the group's requests move there.
//! - A *ping* goes to the silent machine, which answers it ahead of its queue. If the probe gets through and the ping
//!   does not, the client is cut off from that machine, and has others forward its requests.
//!
//! The silent machine may also hold requests that it does not lead, as a forwarder or a follower. One probe serves for
//! all of those. If any probe is answered and the machine stays silent, it is *bypassed*: those requests are retried
//! elsewhere, as far as the retry budget allows.
//!
//! A proxy is usually silent because it waits for a leader, and every other proxy would wait as long. So it gets the ping
//! first. If it is at work for this client and in touch with the cluster, it reports progress, which ends the silence.

use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{GroupId, Point};
use rightlink_wire::{FailureKind, Op, Outcome, Request};

use super::agenda::Slot;
use super::connections::Peer;
use super::flow::Flow;
use super::operation::{Attempt, Operation, Purpose};
use super::{Cause, Effect, Error, Router};
use crate::Time;

/// A probe is replaced by a new one after this long, which is more than a machine's search takes.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// A question about `suspect`, which is silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Probe {
    pub suspect: Peer,
    /// The group that it is thought to lead, or `None` for the requests that it does not lead.
    pub group: Option<GroupId>,
}

impl<T> Router<T> {
    /// Pings a machine that has fallen silent or still is, and decides about each operation that waits for it.
    pub(super) fn handle_silence(&mut self, now: Time, peer: Peer) {
        if let Some(connection) = self.connections.begin_check(now, peer, self.last_request + 1) {
            self.last_request += 1;
            let ping = Request::new(self.last_request, Op::Ping);
            self.effects.push(Effect::Send(connection, ping));
        }
        let mut retries = self.release_if_deposed(peer);
        for slot in self.waiting_for(peer) {
            if self.expects_answer(now, slot) {
                self.probe_for(now, slot, peer);
            } else {
                retries.push(slot);
            }
        }
        self.advance_all(now, retries);
    }

    /// Sends a probe on behalf of an operation that waits for `suspect`, unless one like it has just been sent.
    pub(super) fn probe_for(&mut self, now: Time, slot: Slot, suspect: Peer) {
        if self.connections.awaits_word_of_proxy(suspect) || self.operations[slot.0].op.point().is_none() {
            return;
        }
        let probe = Probe { suspect, group: self.group_led_by(suspect, slot) };
        if self.connections.claim_probe(suspect, probe.group) && self.probes.insert(probe) {
            let locate = Op::Locate { key: key_to_locate(&self.operations[slot.0].op) };
            let operation = Operation::new(now, locate, now + PROBE_TIMEOUT, Purpose::Probe(probe));
            let slot = Slot(self.operations.insert(operation));
            self.advance(now, slot);
        }
    }

    /// Acts on the end of a probe that began at `began`. The route that came with its answer has been learned already,
    /// and names the group in which the key was `found`.
    pub(super) fn finish_probe(
        &mut self,
        now: Time,
        probe: Probe,
        began: Time,
        result: Result<Outcome, Error>,
        found: Option<GroupId>,
    ) {
        self.probes.remove(&probe);
        let is_answered = match result {
            Err(Error::Refused(Cause::Failed(failure))) => failure.kind == FailureKind::Unavailable,
            result => result.is_ok(),
        };
        if !is_answered {
            // The election may end at any moment, and by now the rounds of questions are seconds apart.
            if now >= began + PROBE_TIMEOUT && self.connections.is_silent(probe.suspect) {
                self.renew_probe(now, probe);
            }
            return;
        }
        // Operations are only scheduled here, and not advanced, since the caller may be going through a list of them.
        let grace_ends = now + self.connections.grace(probe.suspect, now - began);
        if probe.group.is_some() {
            self.connections.demand_pong(probe.suspect, grace_ends);
        }
        self.connections.bypass_from(probe.suspect, grace_ends);
        let released = self.release_if_deposed(probe.suspect);
        self.wake_all(released);
        // If the key has left the group, the question who leads that is still open for the group's other keys.
        if probe.group.zip(found).is_some_and(|(asked, found)| asked != found) {
            self.connections.allow_probe(probe.suspect, probe.group);
        }
        for slot in self.waiting_for(probe.suspect) {
            if self.group_led_by(probe.suspect, slot).is_none() {
                self.wake_by(slot, grace_ends);
            } else if self.connections.is_silent(probe.suspect) {
                self.probe_for(now, slot, probe.suspect);
            }
        }
    }

    /// Sends a probe in the place of one that has run out of time, if any operation still waits for its answer.
    fn renew_probe(&mut self, now: Time, Probe { suspect, group }: Probe) {
        let needs_it =
            |&slot: &Slot| self.can_be_probed_for(slot) && self.group_led_by(suspect, slot) == group;
        if let Some(slot) = self.waiting_for(suspect).into_iter().find(needs_it) {
            self.connections.allow_probe(suspect, group);
            self.probe_for(now, slot, suspect);
        }
    }

    /// Nothing probes on behalf of a probe, or of an operator's request, which has no key.
    fn can_be_probed_for(&self, slot: Slot) -> bool {
        let operation = &self.operations[slot.0];
        matches!(operation.purpose, Purpose::Caller(_)) && operation.op.point().is_some()
    }

    /// Whether the operation should wait for its latest attempt, and not make another.
    pub(super) fn expects_answer(&self, now: Time, slot: Slot) -> bool {
        let operation = &self.operations[slot.0];
        let Some(&Attempt { peer, sent, .. }) = operation.awaited().filter(|attempt| attempt.is_live(now))
        else {
            return false;
        };
        if self.connections.is_open(peer) {
            return true;
        }
        // No probe can ask about a lookup by parcel. To repeat one that is no slower than the last would only add to an overload.
        let is_usual =
            |flow: Flow| flow.is_for_parcels() && now - sent < 2 * self.admission.windows.delay(flow);
        (self.can_be_probed_for(slot) || operation.flow.is_some_and(is_usual))
            && self.connections.is_reachable(peer)
            && (self.group_led_by(peer, slot).is_some() || !self.connections.is_bypassed(now, peer))
    }

    /// Finds the operations that were sent to `peer` as the leader of a group which has another leader by now. They may
    /// go there at once, without paying: that duplicates no work.
    fn release_if_deposed(&mut self, peer: Peer) -> Vec<Slot> {
        let mut released = self.waiting_for(peer);
        released.retain(|slot| {
            let operation = &mut self.operations[slot.0];
            let group = operation.awaited().and_then(|attempt| attempt.led);
            let is_deposed =
                group.and_then(|group| self.routes.leader(group)).is_some_and(|leader| leader != peer);
            if is_deposed {
                operation.release();
            }
            is_deposed
        });
        released
    }

    /// Lists the operations whose latest attempt went to `peer`.
    fn waiting_for(&self, peer: Peer) -> Vec<Slot> {
        let is_latest =
            |slot: &Slot| self.operations[slot.0].awaited().is_some_and(|attempt| attempt.peer == peer);
        self.connections.awaiting(peer).filter(is_latest).collect()
    }

    /// Returns the group that has the operation's key, if the routes say that `peer` leads it.
    fn group_led_by(&self, peer: Peer, slot: Slot) -> Option<GroupId> {
        let (group, members) = self.routes.find(self.operations[slot.0].op.point()?)?;
        (members.leader == peer).then_some(group)
    }
}

/// Returns a key in the operation's leaf, or close to it, which the client's role allows it to name.
pub(super) fn key_to_locate(op: &Op) -> Bytes {
    match op.point().expect("an operation with a route has a place in the tree") {
        Point::At(key) => Bytes::copy_from_slice(key),
        // A reverse scan begins just below its upper bound.
        Point::Below([prefix @ .., 0]) => Bytes::copy_from_slice(prefix),
        Point::Below([prefix @ .., last]) => padded(&[prefix, &[last - 1]].concat()),
        Point::Below([]) => Bytes::new(),
        Point::End => padded(&[]),
    }
}

/// Returns the greatest key that begins with `prefix`.
fn padded(prefix: &[u8]) -> Bytes {
    let mut key = prefix.to_vec();
    key.resize(rightlink_tree::MAX_KEY_BYTES.max(prefix.len()), u8::MAX);
    key.into()
}
