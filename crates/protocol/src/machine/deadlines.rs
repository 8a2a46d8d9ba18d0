//! Putting a client's deadline into this machine's terms, whichever machine gave the stamp that it was reckoned from.
//!
//! That takes an upper bound on the other machine's clock. Heartbeats give one for machines that share a group. Behind a
//! balancer the stamp may be any machine's, so from format 10 on its run names the machine, and the request waits while that is
//! asked for the time. The answer then serves for all later deadlines of that process.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_wire::{Failure, Outcome, Reading, Request, Stamp};

use super::Machine;
use crate::base::clock::ROUNDING_MS;
use crate::base::deadline::Issuer;
use crate::env::Network;
use crate::message::Message;
use crate::{ClientId, Format, MachineId, Start, Time};

/// How long requests wait for a machine's answer. After that they lapse at once, and their callers fetch other stamps.
const PATIENCE: Duration = Duration::from_millis(500);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// A bound that is in use is renewed at this age, by which it takes 10 ms from each deadline.
const RENEW_AFTER: Duration = Duration::from_secs(10);

/// The machines that have been asked for the time and have not answered.
#[derive(Default)]
pub struct ClockInquiries {
    open: BTreeMap<MachineId, Inquiry>,
    waiting_bytes: usize,
}

struct Inquiry {
    ask_at: Time,
    give_up_at: Time,
    waiting: Vec<(ClientId, Request)>,
}

impl ClockInquiries {
    /// Asks `machine` for the time, unless it has just been asked.
    fn ask(&mut self, machine: MachineId, env: &mut Network) -> &mut Inquiry {
        let new = || Inquiry { ask_at: env.now, give_up_at: env.now + PATIENCE, waiting: Vec::new() };
        let inquiry = self.open.entry(machine).or_insert_with(new);
        if env.now >= inquiry.ask_at {
            inquiry.ask_at = env.now + ASK_AGAIN_AFTER;
            env.send(machine, Message::WhatTime { asker: env.start, asked_at: env.now.as_micros() });
        }
        inquiry
    }

    fn take_waiting(&mut self, machine: MachineId) -> Vec<(ClientId, Request)> {
        let waiting = self.open.get_mut(&machine).map(|inquiry| std::mem::take(&mut inquiry.waiting));
        self.waiting_bytes -= waiting.iter().flatten().map(|(_, request)| bytes_of(request)).sum::<usize>();
        waiting.unwrap_or_default()
    }

    /// Stops waiting for a machine whose link has closed.
    pub fn handle_link_closed(&mut self, machine: MachineId, now: Time) {
        self.open.entry(machine).and_modify(|inquiry| inquiry.give_up_at = now);
    }

    /// Refuses the requests that have waited for too long, and repeats the question for the others.
    pub fn poll(&mut self, env: &mut Network) {
        let awaited = self.open.iter().filter(|(_, inquiry)| !inquiry.waiting.is_empty());
        for (machine, give_up_at) in Vec::from_iter(awaited.map(|(&id, inquiry)| (id, inquiry.give_up_at))) {
            if env.now < give_up_at {
                let ask_at = self.ask(machine, env).ask_at;
                env.wake_at(ask_at.min(give_up_at));
            } else {
                self.take_waiting(machine)
                    .into_iter()
                    .for_each(|(client, request)| lapse(client, &request, env));
            }
        }
    }
}

impl Machine {
    /// Says that the process has noticed a [gap](crate::base::gaps) of this length. Call it before handing over anything that
    /// was read after the gap.
    pub fn handle_gap(&mut self, now: Time, length: Duration) {
        self.env.net.cx.clock.handle_gap(length);
        self.audit_spread.hand_over.begin_again();
        self.env.net.peer_clocks.handle_gap(self.env.clock.latest_time(now));
    }

    /// Restates the request's deadline, or fails with the machine whose answer could still show that it lies ahead.
    #[inline]
    pub(super) fn restate_deadline(&mut self, request: &mut Request) -> Result<(), Option<MachineId>> {
        let Some(deadline) = request.validity.deadline() else { return Ok(()) };
        let not_after = match deadline.run == self.env.run() {
            true => deadline.stamp,
            false => self.restate_foreign(deadline).ok_or_else(|| self.issuer_to_ask(deadline))?,
        };
        request.validity.not_after = Some(self.env.clock.after_gaps(not_after));
        Ok(())
    }

    /// Restates a deadline of another run than the present one. Returns `None` unless it is sure to lie ahead.
    fn restate_foreign(&mut self, deadline: Reading) -> Option<Stamp> {
        let env = &mut self.env;
        let (now, format) = (env.clock.latest_time(env.now), env.format());
        let own = env.clock.read(now);
        let left = env.issuer().time_until(deadline, now, own, format).or_else(|| {
            let (peer, left) = env.peer_clocks.time_until(deadline, now, own, format)?;
            if format >= Format::V10 && now - env.peer_clocks.ceiling_taken_at(peer)? >= RENEW_AFTER {
                self.clock_inquiries.ask(peer, env);
            }
            Some(left)
        })?;
        let millis = (left.as_millis() as u64).saturating_sub(ROUNDING_MS);
        Some(deadline.stamp.min(Stamp(own.0.saturating_add(millis))))
    }

    /// Returns the machine whose answer could show that the deadline lies ahead.
    fn issuer_to_ask(&self, deadline: Reading) -> Option<MachineId> {
        let env = &self.env;
        let may_lie_ahead = env.format() >= Format::V10 && deadline.stamp > env.clock.read_latest(env.now);
        let mut machines = env.roster.machines.keys().copied().filter(|_| may_lie_ahead);
        machines.rfind(|&machine| Issuer::may_be(machine, deadline.run)).filter(|&machine| machine != env.me)
    }

    /// Has a request wait for the time at `issuer`, or refuses it as lapsed.
    #[cold]
    pub(super) fn await_issuer(&mut self, issuer: Option<MachineId>, client: ClientId, request: Request) {
        let (inquiries, env) = (&mut self.clock_inquiries, &mut self.env);
        let has_room = inquiries.waiting_bytes < env.limits.queue_bytes;
        let inquiry = issuer.map(|issuer| inquiries.ask(issuer, env));
        match inquiry.filter(|inquiry| has_room && env.now < inquiry.give_up_at) {
            Some(inquiry) => {
                let bytes = bytes_of(&request);
                inquiry.waiting.push((client, request));
                inquiries.waiting_bytes += bytes;
            }
            None => lapse(client, &request, env),
        }
    }

    /// Takes the answer of `issuer`, whose monotonic clock showed `theirs` after the process `asker` had asked.
    pub(super) fn handle_time(&mut self, issuer: Issuer, asker: Start, asked_at: Time, theirs: Time) {
        let (machine, clocks) = (issuer.machine, &mut self.env.net.peer_clocks);
        // A process that has yet to prove that it is the machine's present one is asked again.
        if asker != self.env.net.cx.start || clocks.issuer_of(machine) != Some(issuer) {
            return;
        }
        clocks.set_ceiling(machine, theirs, asked_at);
        let waiting = self.clock_inquiries.take_waiting(machine);
        self.clock_inquiries.open.remove(&machine);
        for (client, mut request) in waiting {
            match self.restate_deadline(&mut request) {
                Ok(()) => self.handle_restated(client, &mut request),
                Err(_) => lapse(client, &request, &mut self.env),
            }
        }
    }
}

fn lapse(client: ClientId, request: &Request, env: &mut Network) {
    env.reply(client, request.id, Outcome::Failed(Failure::lapsed()));
}

fn bytes_of(request: &Request) -> usize {
    size_of::<Request>()
        + request.op.key().map_or(0, |key| key.len())
        + crate::client::value_bytes(&request.op)
        + if let rightlink_wire::Scope::Table(name) = &request.scope { name.len() } else { 0 }
}
