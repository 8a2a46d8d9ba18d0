//! What passes between machines: each message that arrives goes to the part that it is for.

use std::time::Duration;

use rightlink_wire::Stamp;

use super::identity::rivals::descent_of;
use super::identity::roster_sync::RosterSync;
use super::{Effect, Machine};
use crate::admin::Chore;
use crate::base::deadline::Deadline;
use crate::base::deadline::Issuer;
use crate::base::overload::value_budget::Claim;
use crate::cluster::gossip::Gossiper;
use crate::cluster::health::Health;
use crate::cluster::identity::rounds::Rounds;
use crate::cluster::identity::twins::Eviction;
use crate::cluster::identity::witness::Witness;
use crate::cluster::peers::{Echo, Fit, Verdict};
use crate::env::{Context, Network};
use crate::message::audit::AuditMessage;
use crate::message::query::{Answer, Ask, LeaderStatus, Origin, Query, Question};
use crate::message::{Envelope, EnvelopeExt, Message};
use crate::roster::Change;
use crate::storage::LogSeq;
use crate::{Format, MachineId, Moment, Start, Time};

/// A ping usually comes with a query, so its answer can wait this long to share an envelope with that one's.
const PONG_DEFERRAL: Duration = Duration::from_millis(10);

impl Machine {
    /// Says when the next envelope was read, if that may be later than the `now` that comes with it.
    pub fn note_arrival(&mut self, at: Time) {
        self.env.net.cx.clock.note_arrival(at);
    }

    pub fn handle_envelope(&mut self, now: Time, envelope: Envelope) {
        self.env.set_time_quietly(now);
        self.env.has_news = self.env.has_news
            || self.env.peers.start_of(envelope.from) != Some(envelope.from_start)
            || !self.env.roster.knows_run(envelope.lineage_head)
            || !self.focus.covers(&envelope.messages);
        if self.stands_aside() || self.is_leaving() {
            return self.answer_while_aside(&envelope);
        }
        if !self.env.roster.knows_run(envelope.lineage_head) {
            return self.handle_stranger(envelope);
        }
        if self.screens_out(envelope.from) {
            return;
        }
        let Envelope { from, from_start, to_start, clock, slack_ms, messages, ext, .. } = envelope;
        let issuer = Issuer { machine: from, start: from_start, gaps: ext.gaps };
        let is_for_other_clock = to_start.is_some_and(|start| start != self.env.start)
            || (self.env.format() >= Format::V10 && ext.to_gaps != self.env.clock.gaps());
        self.env.net.cx.clock.hear(now, clock);
        self.env.peers.hear(now, from, from_start, Duration::from_millis(slack_ms.into()));
        if self.env.peers.start_of(from).is_none_or(|present| present == from_start) {
            self.env.net.peer_clocks.hear(issuer, clock, self.env.clock.latest_time(now));
        }
        // Replies are addressed to the present start, so one that is out of date matters even if no group is shared.
        let is_handshake = matches!(messages[..], [.., Message::Challenge(_) | Message::Echo(..)]);
        let mut must_challenge = !is_handshake && self.env.peers.start_of(from).is_some();
        let mut prompted = false;
        for message in messages {
            if self.stands_aside() {
                return;
            }
            let is_present_start = self.env.peers.start_of(from) == Some(from_start);
            match message {
                Message::Challenge(number) => {
                    let echo = Message::Echo(number, self.replicas.seniority(&self.env));
                    self.env.peers.send_to_start(from, from_start, echo);
                }
                Message::Echo(number, seniority) => {
                    self.handle_echo(from, Echo { start: from_start, number, seniority })
                }
                Message::Refused if to_start == Some(self.env.start) => {
                    self.env.identity.twins.evict(Eviction::Twin { witness: from }, LogSeq::default())
                }
                Message::Descent(descent) if is_handshake => {
                    if self.check_for_rival(from, from_start, &descent) {
                        return;
                    }
                }
                Message::Descent(descent) => self.handle_descent(from, from_start, &descent),
                Message::StandAside => self.handle_stand_aside(from, from_start, to_start),
                // The clock readings in it mean nothing to any other pair of processes.
                Message::MachineHeartbeat(_) if !is_present_start || to_start != Some(self.env.start) => {}
                Message::Heartbeat(_) | Message::Replica(..) if !is_present_start => must_challenge = true,
                Message::Heartbeat(standings) if standings.is_empty() => {}
                // Rule 9: a vote or an acknowledgment for an earlier start means nothing to this one. Only a
                // pulse makes the sender ask which start this is, and it may share no group that would send one.
                Message::Heartbeat(_) | Message::Replica(..) if to_start != Some(self.env.start) => {
                    if !std::mem::replace(&mut prompted, true) {
                        self.env.send(from, Message::Heartbeat(Vec::new()));
                    }
                }
                // It left before this process began or woke, whose clock may still be short of a deadline that has passed.
                Message::Query { ticket, ask, time_left: Some(_), .. }
                    if is_for_other_clock && ask.is_change() =>
                {
                    self.env.answer_search(from, ticket, Answer::lapsed())
                }
                Message::TimeIs { asker, asked_at, answered_at } => self.handle_time(
                    issuer,
                    asker,
                    Time::from_micros(asked_at),
                    Time::from_micros(answered_at),
                ),
                Message::Audit(message) => {
                    if !matches!(message, AuditMessage::Digest(_)) {
                        self.beat.stir(now, self.env.is_crowded);
                    }
                    // `49cb1986` names no start to a machine with which it shares no group.
                    let is_for_this_start = to_start.is_none_or(|start| start == self.env.start);
                    self.audit_spread.handle(
                        (from, from_start),
                        is_for_this_start,
                        message,
                        &mut self.audit_gate,
                        &mut self.env,
                    )
                }
                message => self.handle_message(from, clock, message),
            }
        }
        if must_challenge && self.env.peers.start_of(from) != Some(from_start) {
            self.beat.rouse(now);
            self.env.net.peers.challenge(from, from_start, &mut self.env.net.rng);
        }
    }

    /// Acts on a process's proof that it is alive, which may settle which start of its machine is the present one.
    fn handle_echo(&mut self, from: MachineId, echo: Echo) {
        let env = &mut self.env;
        let Verdict { has_restarted, refused_twin } =
            env.net.peers.handle_echo(env.now, from, echo, &mut env.net.rng);
        if refused_twin {
            env.identity.twins.note(from, env.now);
            env.moments |= Moment::TwinRefused;
        }
        if has_restarted {
            env.health.handle_restart(from);
            self.replicas.handle_restart(from, env);
        }
    }

    /// Handles a message that was `sent` at this reading of its sender's clock.
    pub(super) fn handle_message(&mut self, from: MachineId, sent: Stamp, message: Message) {
        let env = &mut self.env;
        if !message.is_routine() {
            self.beat.stir(env.now, env.is_crowded);
            env.wants_tick |= message.may_begin_chores();
        }
        if message.is_response() {
            env.net.peers.handle_response(env.now, from);
        }
        match message {
            Message::Challenge(_) | Message::Echo(..) | Message::Refused => {}
            Message::Descent(_) | Message::StandAside | Message::TimeIs { .. } => {}
            Message::WhatTime { asker, asked_at } => {
                let answered_at = env.clock.latest_time(env.now).as_micros();
                env.send(from, Message::TimeIs { asker, asked_at, answered_at })
            }
            Message::Evicted => env.identity.twins.note(from, env.now),
            Message::Heartbeat(standings) => {
                standings.iter().for_each(|standing| env.health.handle_standing(from, standing));
                self.replicas.handle_pulse(from, standings, env)
            }
            Message::MachineHeartbeat(vitals) => {
                env.net.load.session_memory.handle_report(from, vitals.ext.session_bytes, env.now);
                // Waking costs most with cold caches, so crowded mates fall into step, and hear each other just after their ticks.
                env.wants_tick |=
                    !vitals.ext.is_quiescent || (env.is_crowded && self.beat.is_half_due(env.now));
                if env.peer_clocks.issuer_of(from).map(|issuer| issuer.start) == env.peers.start_of(from)
                    && let Some((theirs, ours)) = vitals.echoed_times()
                {
                    env.peer_clocks.set_ceiling(from, theirs, ours);
                }
                env.net.health.handle_vitals(from, vitals, env.clock.latest_time(env.now))
            }
            Message::Replica(group, digest, message) => match self.replicas.active_mut(group) {
                Some(replica) => replica.handle_message(from, digest, message, env),
                None => message.answer_without_replica(from, group, digest, env),
            },
            Message::Handoff { from: other, to, message } => match self.replicas.get_mut(to) {
                Some(replica) => replica.handle_handoff((from, other), message, env),
                None => env.send(from, Message::LeaderStatus(to, LeaderStatus::NoMajority)),
            },
            Message::Query { ticket, group, ask, followed, time_left, party } => {
                if let Ask::Index(asked) = &ask
                    && asked.is_for_host()
                    && self.replicas.get(group).is_some_and(|replica| replica.leads())
                {
                    return self.parcels.host(from, ticket, asked, env);
                }
                let (ask, seen) = ask.unpack();
                let admitted = match ask {
                    Ask::Op(_) if from != env.me => self.intake.admit_forwarded(env.now, from, time_left),
                    // This machine's own searches were admitted as they began, and upkeep must not be starved.
                    _ => Ok(Time::NEVER),
                };
                let not_after = time_left
                    .map(|left| env.clock.after_gaps(Stamp(sent.0.saturating_add(left.as_millis() as u64))));
                let deadline = match admitted {
                    Ok(at) => Deadline { at, not_after },
                    Err(outcome) => {
                        return env.answer_search(from, ticket, Answer::Done { outcome, found: None });
                    }
                };
                let asker = Origin::Search { machine: from, ticket, followed, party };
                let query = Query::new(Question {
                    asker,
                    ask,
                    arrived: env.now,
                    deadline,
                    claim: Claim::None,
                    seen,
                    asked_end: None,
                });
                match self.replicas.get_mut(group) {
                    Some(replica) => replica.handle_query(query, env),
                    None => env.answer(query, Answer::NotLeader(LeaderStatus::NoMajority)),
                }
            }
            Message::AskLeader { ticket, ask } => {
                let (ask, seen) = ask.unpack();
                self.search_presenting(crate::routing::Owner::Peer(from, ticket), ask, seen, Deadline::NONE)
            }
            Message::Answer { ticket, answer } => {
                self.with_searches(|searches, guide| searches.handle_answer(from, ticket, answer, guide));
            }
            Message::Piece(piece) => {
                if let Some(envelope) = self.large_envelopes.handle_piece(from, piece, env) {
                    self.handle_envelope(self.env.now, envelope);
                }
            }
            // The sender has heard of the end of an upgrade sooner.
            Message::Receipts(group, message) => {
                Witness::handle(from, group, message, env);
                if let Some(replica) = self.replicas.active_mut(group) {
                    replica.handle_receipts(from, message, env);
                }
            }
            // These come only in envelopes.
            Message::Audit(_) => {}
            Message::Pull(pull) => self.large_envelopes.handle_pull(from, pull, env),
            Message::Farewell => env.petition(Change::Told(from)),
            Message::LivenessReports(changes) => env.petitions.gather(changes),
            Message::WhoLeads(group) => {
                self.beat.watch_closely(env);
                self.inquirers.answer(from, group, self.replicas.outlook_for_searches(group, env), env)
            }
            Message::LeaderStatus(group, outlook) => {
                self.replicas.roll_call.hear(group, outlook);
                self.upkeep.electorate.roll_call.hear(group, outlook);
                env.net.leader_cache.hear(group, from, outlook, env.net.cx.now, &env.net.cx.roster)
            }
            Message::Demand(demand) => match (&mut self.planner, env.roster.home()) {
                (Some(planner), _) => planner.handle_demand(*demand, env.now),
                (None, home) => env
                    .net
                    .send(from, Message::LeaderStatus(home, self.replicas.outlook_for_searches(home, env))),
            },
            Message::Orders(orders) => {
                if let Some(replica) = self.replicas.active_mut(orders.group) {
                    replica.handle_orders(*orders);
                }
            }
            Message::Ping => env.net.peers.send_by(from, Message::Here, env.now + PONG_DEFERRAL),
            Message::Here => {}
            Message::Ballast(ballast) => Health::handle_ballast(*ballast, env),
            Message::Survey(message) => {
                env.wants_tick = true;
                self.survey.handle(from, message, &self.replicas.current_states(env), &self.copies, env)
            }
            Message::Relay(_) if env.is_held(Chore::Relays) => {}
            Message::Relay(message) => self.relays.handle(from, message, &mut self.copies, env),
            Message::Gossip(gossip) if gossip.has_forked_from(&env.roster) => {
                gossip.keep_address(from, env);
                self.compare_descent(from);
            }
            Message::Gossip(gossip) => {
                if let Some(digest) = gossip.digest.filter(|_| !env.is_held(Chore::Relays)) {
                    self.relays.handle_digest(from, digest, &self.copies, env);
                }
                self.upkeep.departure.hear(from, gossip.address.as_ref(), env);
                self.gossiper.handle(from, gossip, env);
            }
            Message::WantRoster { since } => Gossiper::send_roster(from, since, env),
            Message::WhichEdition(number) => RosterSync::name_edition(from, number, &mut self.replicas, env),
            Message::Edition(echo, edition) => {
                env.identity.roster_lease.handle_answer(echo, edition);
                self.roster_questions.handle_edition(from, echo, edition, env);
            }
            Message::Watermark(message) => self.parcels.handle_watermark(from, message, env),
            Message::Quorum(message) => Rounds::handle(from, *message, env),
            Message::CompareRosters(_) | Message::RostersCompared(_) => {}
            Message::RosterDelta(amendment) if amendment.has_forked_from(&env.roster) => {
                self.compare_descent(from)
            }
            Message::RosterDelta(amendment) => self.handle_amendment(from, *amendment),
            Message::Roster(roster) if env.roster.has_forked_from(roster.edition, roster.ancestry()) => {
                self.compare_descent(from)
            }
            Message::Roster(roster) => self.handle_peer_roster(from, *roster),
        }
    }

    /// A connection to `peer` was closed or refused, so its process is probably gone. `start` is the process at the
    /// other end, if that is known. The end of one that is not the present start says nothing about the machine.
    pub fn handle_link_closed(&mut self, now: Time, peer: MachineId, start: Option<Start>) {
        let is_another =
            start.zip(self.env.peers.start_of(peer)).is_some_and(|(gone, present)| gone != present);
        if peer == self.env.me || is_another {
            return;
        }
        self.env.set_time(now);
        self.env.peers.close(peer);
        self.replicas.handle_link_closed(peer, &mut self.env);
        self.searches.handle_link_closed(peer);
        self.clock_inquiries.handle_link_closed(peer, now);
        self.link_closed = true;
    }

    /// Stops waiting for the late machines whose computers are gone. A kernel acknowledges however late its process runs, so
    /// `is_unacknowledged` says whether TCP has had to send a peer something again, and in vain. Call it before each poll.
    #[inline]
    pub fn look_for_lost_hosts(&mut self, now: Time, is_unacknowledged: impl Fn(MachineId) -> bool) {
        self.env.set_time_quietly(now);
        for peer in self.env.net.peers.withdraw_slack(now, is_unacknowledged) {
            self.env.has_news = true;
            self.replicas.handle_link_closed(peer, &mut self.env);
        }
    }

    /// Packs the queued messages into envelopes, none of which is larger than a frame.
    pub(super) fn post_envelopes(&mut self, effects: &mut Vec<Effect>) {
        let is_silent = self.stands_aside() || self.is_leaving();
        let Network { cx, peers, peer_clocks, counters, .. } = &mut self.env.net;
        let Context { me, start, roster, clock, now, limits, .. } = cx;
        let slack_ms = peers.lenience().as_millis() as u16;
        let most_bytes = limits.frame_bytes - Envelope::HEADER_BYTES;
        let mut too_large = Vec::new();
        peers.flush(*now, roster, most_bytes, |to, address, to_start, mut messages, mut fit| {
            messages.retain(|message| !is_silent || matches!(message, Message::StandAside));
            if is_silent && messages.is_empty() {
                return;
            }
            if matches!(messages[..], [Message::Challenge(_)]) {
                messages.insert(0, descent_of(roster));
                if messages.iter().map(Message::encoded_len).sum::<usize>() > most_bytes {
                    fit = Fit::TooLarge;
                }
            }
            let theirs = peer_clocks.floor_of(to, clock.latest_time(*now));
            messages.retain_mut(|message| self.searches.redate(message, theirs, *now, clock));
            // A deadline is for the one process by whose clock it was reckoned, even if the two have had no handshake.
            let (judge, to_gaps) =
                peer_clocks.issuer_of(to).map(|issuer| (issuer.start, issuer.gaps)).unzip();
            let ext = match roster.format() >= Format::V10 {
                true => EnvelopeExt { gaps: clock.gaps(), to_gaps: to_gaps.unwrap_or(0) },
                false => EnvelopeExt::default(),
            };
            let dated: Vec<_> =
                messages.extract_if(.., |message| judge != to_start && message.is_dated_change()).collect();
            for (to_start, messages) in [(to_start, messages), (judge, dated)] {
                if messages.is_empty() {
                    continue;
                }
                let envelope = Envelope {
                    from: *me,
                    from_start: *start,
                    to_start,
                    clock: clock.read(*now),
                    slack_ms,
                    lineage_head: roster.lineage().head(),
                    messages,
                    ext,
                };
                if fit == Fit::TooLarge {
                    too_large.push((to, envelope));
                } else {
                    counters.envelopes_sent += 1;
                    effects.push(Effect::Send { to, address: address.clone(), envelope });
                }
            }
        });
        if !too_large.is_empty() {
            too_large
                .iter()
                .for_each(|(to, envelope)| self.large_envelopes.send(*to, envelope, &mut self.env));
            // Only their first pieces are queued now, and those fit.
            self.post_envelopes(effects);
        }
    }
}
