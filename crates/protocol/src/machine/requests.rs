//! A client's request: who takes it on, and how the reply gets back.

use std::mem::{replace, take};

use rightlink_tree::{Fences, GroupId, Point};
use rightlink_wire::{
    Declaration, Failure, FailureKind, Op, Outcome, Request, Response, Route, Scope, Seen, Server,
};

use super::Machine;
use super::identity::rivals::refusal_while_aside;
use super::roster_questions::{self, Matter};
use crate::base::deadline::Deadline;
use crate::base::overload::value_budget::Claim;
use crate::env::{Context, Network};
use crate::message::query::{Answer, Ask, Found, Origin, Query, Question};
use crate::ops::index::hide;
use crate::ops::records::sweep;
use crate::ops::tables::scope::confine;
use crate::roster::is_roster_group;
use crate::routing::{Finished, Owner};
use crate::{ClientId, Format, MachineId, Time};

impl Machine {
    /// Every request gets exactly one reply.
    #[inline(always)]
    pub fn handle_request(&mut self, now: Time, client: ClientId, mut request: Request) {
        self.handle_in_place(now, client, &mut request)
    }

    /// Does the same without moving the request, which is several cache lines long. What is left of it is of no use.
    pub fn handle_in_place(&mut self, now: Time, client: ClientId, request: &mut Request) {
        self.env.set_time_quietly(now);
        let restated = self.restate_deadline(request);
        let is_plain_read = matches!(request.op, Op::Get { .. } | Op::Lookup { .. } | Op::Scan(_));
        self.env.has_news |= !is_plain_read || restated.is_err();
        match restated {
            Ok(()) => self.handle_restated(client, request),
            Err(issuer) => self.await_issuer(issuer, client, request.take()),
        }
    }

    /// Takes a request whose deadline is in this machine's terms.
    #[inline]
    pub(super) fn handle_restated(&mut self, client: ClientId, request: &mut Request) {
        let now = self.env.now;
        if request.op.needs_author() {
            self.beat.stir(now, self.env.is_crowded);
            self.record_and_serve(client, request.take())
        } else {
            self.serve(client, request)
        }
    }

    /// Serves a request that is in the audit trail, or need not be.
    #[inline]
    pub(super) fn serve(&mut self, client: ClientId, request: &mut Request) {
        let now = self.env.now;
        let Request { id, group, any_replica, wants_neighbours, caller, time_left, .. } = *request;
        let Request { validity, seen, scope, op, .. } = request;
        if let Err(problem) = op.validate() {
            return self.env.reply(client, id, Outcome::failed(FailureKind::Invalid, problem));
        }
        if seen.receipts().len() > Seen::MAX_RECEIPTS {
            let problem = format!("a request may present at most {} receipts", Seen::MAX_OF_A_CLIENT);
            return self.env.reply(client, id, Outcome::failed(FailureKind::Invalid, problem));
        }
        if let Op::Admin(request) = op {
            // Being watched leaves a machine quiescent. A request that gives it work does so by a message.
            self.env.hasten_background_work();
            return self.handle_admin(client, id, take(validity), request);
        }
        self.beat.stir(now, self.env.is_crowded);
        if let Op::Ping = op {
            return self.env.reply(client, id, Outcome::Pong);
        }
        if let Err(refusal) = self.unless_withdrawn(false) {
            return self.env.reply(client, id, refusal);
        }
        if op.declaration().format > self.env.format().number() {
            return self.refuse_before_format(client, id, op);
        }
        if let Some(outcome) = op.outcome_if_empty().or_else(|| confine(op, scope, &self.env.roster)) {
            return self.env.reply(client, id, outcome);
        }
        let deadline = match self.intake.admit(now, time_left) {
            Ok(at) => Deadline { at, not_after: validity.not_after },
            Err(refusal) => return self.env.reply(client, id, refusal),
        };

        if matches!(op, Op::Where(request) if !request.parcel.is_empty())
            && !self.env.roster.parcel_index().is_on()
        {
            return self.roster_questions.take(
                Matter::ParcelIndex,
                (client, id),
                &self.replicas,
                &mut self.env,
            );
        }
        if let Op::Where(_) = op
            && let Op::Where(request) = replace(op, Op::Ping)
        {
            let party = client.party().with_caller(caller.and_then(|caller| caller.number));
            return self.parcels.begin((client, id), party, *request, take(seen), deadline.at, &mut self.env);
        }

        if let Op::Snapshots(request) = op {
            return self.snapshot_rounds.begin((client, id), request, deadline.at, &mut self.env);
        }

        if let Op::Sweep(request) = op
            && request.group.is_none_or(is_roster_group)
        {
            return self.env.net.reply(client, id, sweep::groups(request, &self.env.roster));
        }

        // A caller that could use up a machine's write ids would have other callers' writes taken for repeats.
        if let Op::Write { id: Some(id), .. } = op {
            id.session = id.session.of_caller();
        }

        // Its reader will find the cursor stale. Until then, another cluster's receipts must raise no alarm here.
        let read = if let Op::Sweep(sweep) = &*op { &sweep.read } else { &*op };
        let cluster = read.changes().and_then(|(asked, _)| asked.cluster);
        if cluster.is_some_and(|id| id != self.env.roster.cluster.0) {
            *seen = Seen::default();
        }

        seen.needs_table = matches!(scope, Scope::Table(_)) && !matches!(op, Op::Write { .. });

        let (is_shared_read, needs_search) = match op.declaration().server {
            Server::Replica => (any_replica, false),
            // It is a search that gives a write its id.
            Server::Leader => (false, matches!(op, Op::Write { id: None, .. })),
            Server::Search | Server::Group => (false, true),
            Server::Machine => unreachable!("{} has been served above", op.declaration().name),
        };
        // Allocating first lets it be written in its place.
        let mut query = |op: &mut Op, knows_route| {
            let place = Query::new_uninit();
            let question = Question {
                asker: Origin::Client { client, id, caller, knows_route },
                ask: Ask::Op(replace(op, Op::Ping)),
                arrived: now,
                asked_end: None,
                deadline,
                claim: Claim::None,
                seen: take(seen),
            };
            Box::write(place, question)
        };
        if is_shared_read && let Some(replica) = group.and_then(|group| self.replicas.get_mut(group)) {
            self.focus.include(replica.core().state.group());
            replica.handle_shared_read(query(op, true), &mut self.env);
        } else if !needs_search && let Some((replica, knows_route)) = self.replicas.leading_for(group, op) {
            self.focus.include(replica.core().state.group());
            replica.handle_query(query(op, knows_route), &mut self.env);
        } else {
            let owner = Owner::Client { client, id, caller, has_route: group.is_some(), wants_neighbours };
            self.search_presenting(owner, Ask::Op(replace(op, Op::Ping)), take(seen), deadline);
        }
    }

    #[cold]
    fn refuse_before_format(&mut self, client: ClientId, id: u64, op: &Op) {
        // It may have missed the end of the upgrade.
        if self.replicas.has_no_majority(&self.env) {
            return self.env.reply(client, id, roster_questions::cut_off());
        }
        let Declaration { name, format, .. } = op.declaration();
        let format = Format::numbered(format).expect("this release knows the formats of its operations");
        let problem = self.env.roster.require(format, name).expect_err("the cluster's format is older");
        self.env.reply(client, id, Outcome::failed(FailureKind::Invalid, problem));
    }

    /// Refuses a request while the machine takes no part in its cluster.
    #[inline]
    pub(super) fn unless_withdrawn(&self, is_for_fork: bool) -> Result<(), Outcome> {
        if self.stands_aside() {
            Err(refusal_while_aside())
        } else if self.is_leaving() && !is_for_fork {
            Err(self.refusal_while_leaving())
        } else {
            Ok(())
        }
    }

    /// Passes on what this machine's replicas have answered.
    pub(super) fn deliver_answers(&mut self) {
        let mut answered = take(&mut self.env.answered);
        for (mut query, answer) in answered.drain(..) {
            hide::widen_clear(&mut query);
            let Question { asker, ask, deadline, seen, .. } = *query;
            match (asker, answer) {
                (Origin::Search { machine, ticket, .. }, answer) => {
                    self.env.answer_search(machine, ticket, answer)
                }
                (Origin::Client { client, id, caller, knows_route }, answer) => match answer.take_receipt() {
                    (Answer::Done { outcome, found }, receipt) => {
                        let found = found.map(|found| (found, self.env.me));
                        let response = Response { receipt, ..response(id, outcome, found, &self.env) };
                        self.env.replies.push((client, response));
                    }
                    // Only this machine could keep an operator's change in its order, and it has lost the lead.
                    _ if matches!(ask, Ask::Roster(_)) => {
                        self.env.reply(client, id, Outcome::Failed(Failure::overtaken()))
                    }
                    // The client's route was stale, so the machine finds the way for it.
                    _ => {
                        let owner = Owner::Client {
                            client,
                            id,
                            caller,
                            has_route: knows_route,
                            wants_neighbours: false,
                        };
                        self.search_presenting(owner, ask, seen, deadline)
                    }
                },
            }
        }
        answered.append(&mut self.env.answered);
        self.env.answered = answered;
    }

    /// Passes on the outcomes of this machine's searches.
    pub(super) fn deliver_finished(&mut self) {
        for mut finished in self.searches.take_finished() {
            match finished.owner {
                Owner::Client { client, id, wants_neighbours, .. } => {
                    let mut response = self.response_after_search(id, finished);
                    if let Some(route) =
                        response.route.as_mut().filter(|it| wants_neighbours && !it.fences.is_empty())
                    {
                        route.neighbours = self.neighbours.of(&route.fences, &self.copies, self.env.now);
                    }
                    self.env.replies.push((client, response));
                }
                Owner::Lookup(id, search, _) => {
                    self.parcels.time_search(id, &finished, self.env.now);
                    let is_cut_off = matches!(finished.outcome, Outcome::Failed(_))
                        && self.replicas.may_be_cut_off(&self.env);
                    match self.parcels.end_if_fruitless(
                        (id, search),
                        &mut finished.outcome,
                        is_cut_off,
                        &mut self.env,
                    ) {
                        Some((client, id)) => {
                            let response = self.response_after_search(id, finished);
                            self.env.replies.push((client, response));
                        }
                        None => self.parcels.handle_outcome(
                            id,
                            search,
                            finished.outcome,
                            finished.receipt,
                            &mut self.env,
                        ),
                    }
                }
                Owner::Backlog(round, group) => self.parcels.handle_backlog(
                    (round, group),
                    finished.outcome,
                    finished.receipt,
                    &mut self.env,
                ),
                Owner::Round(pass, group) => {
                    let is_cut_off = self.replicas.has_no_majority(&self.env);
                    self.snapshot_rounds.handle_outcome(
                        pass,
                        group,
                        finished.outcome,
                        is_cut_off,
                        &mut self.env,
                    );
                }
                Owner::Peer(machine, ticket) => {
                    let found = finished.found.map(|(found, _)| found);
                    self.env.answer_search(
                        machine,
                        ticket,
                        Answer::served(finished.outcome, found, finished.receipt),
                    )
                }
                Owner::InternalQuery(group, errand) => {
                    if let Some(replica) = self.replicas.get_mut(group) {
                        let served = finished.found.as_ref().map(|(found, _)| &found.extent);
                        replica.handle_errand(self.env.now, errand, &finished.outcome, served);
                        self.env.net.wake_at(self.env.now);
                    }
                }
            }
        }
    }

    fn response_after_search(&mut self, id: u64, finished: Finished) -> Response {
        let Finished { mut outcome, found, last_group, forwards, root_restarts, receipt, .. } = finished;
        self.env.counters.searches += 1;
        self.env.counters.forwards += u64::from(forwards);
        if let (Outcome::Located { path }, Some((found, _))) = (&mut outcome, &found) {
            let above = self.copies.descend(Point::At(&found.leaf.fences.low));
            *path = above.chain([found.leaf.clone()]).collect();
        }
        if let Outcome::Failed(failure) = &mut outcome {
            failure.may_be_cut_off |= self.replicas.may_be_cut_off(&self.env);
        }
        let mut response =
            Response { forwards, root_restarts, receipt, ..response(id, outcome, found, &self.env) };
        if let (Outcome::Failed(_), Some(group)) = (&response.outcome, last_group) {
            // This machine may be the one that is cut off, and the only one that its client knows.
            response.route = introduction(group, self.env.roster.members_of(group), &self.env).map(Box::new);
        }
        response
    }
}

fn response(id: u64, outcome: Outcome, found: Option<(Box<Found>, MachineId)>, env: &Network) -> Response {
    let route =
        found.and_then(|(found, leader)| env.route(found.extent, found.leaf.group, leader)).map(Box::new);
    Response { route, ..env.response(id, outcome) }
}

/// A route for no keys, which only tells a client of `machines` that it can ask about `group`.
pub(super) fn introduction(group: GroupId, machines: &[MachineId], env: &Context) -> Option<Route> {
    let replicas: Vec<_> =
        machines.iter().filter_map(|&machine| env.roster.node_address_of(machine)).collect();
    Some(Route {
        neighbours: Vec::new(),
        fences: Fences::new(&[], Some(&[])),
        group,
        leader: replicas.first()?.clone(),
        replicas,
    })
}
