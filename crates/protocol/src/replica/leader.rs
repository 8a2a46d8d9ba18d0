//! A replica while it leads: the queries that it has taken on, and the chores that fall to it.

use std::time::Duration;

use rightlink_tree::GroupId;
use rightlink_wire::{FailureKind, Op, Outcome, Write};

use super::balance::{Balancer, Scatterer};
use super::rounds::Rounds;
use super::snapshot::Snapshots;
use super::succession::Succession;
use super::{Ability, Core, membership, serve};
use crate::admin::Chore;
use crate::env::Env;
use crate::message::Message;
use crate::ops::expire::Expirer;
use crate::ops::handoff::{Courier, HandoffMessage};
use crate::ops::merge::Merger;
use crate::ops::post::Poster;
use crate::ops::read::Miss;
use crate::ops::retire::Executor;
use crate::ops::split::Splitter;
use crate::ops::{Applied, Command, Proposals, write};
use crate::persist::Unread;
use crate::persist::checkpoint::Checkpoints;
use crate::planted::planted;
use crate::query::{Answer, Ask, Asker, ErrandId, Outlook, Query};
use crate::{Index, MachineId, Moment, Term, Time};

const MAX_READS: usize = 32_768;
const MAX_COLD_READS: usize = 4096;
const MAX_PARKED: usize = 32_768;
/// How long a query waits here for a leaf that is on its way to another group.
const HANDOFF_WAIT: Duration = Duration::from_millis(50);
/// How long any query waits, for an election to settle or for the disk.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// After this long a scan takes the rows that it has, rather than wait for one more leaf.
const SCAN_PATIENCE: Duration = Duration::from_millis(20);
const SWEEPS_A_SESSION_LIFE: u32 = 60;
/// In milliseconds. A stamp from further ahead was not issued by this cluster, and would never expire.
const STAMP_LEAD: u64 = 60_000;

pub struct Leader {
    pub term: Term,
    pub rounds: Rounds,
    pub snapshots: Snapshots,
    proposals: Proposals,
    /// Queries to look at again when more of the log has been applied.
    parked: Vec<Query>,
    parked_at: Index,
    /// Confirmed reads that wait for a page.
    cold: Vec<(Query, Unread)>,
    /// It hears from a majority that counts.
    serving: bool,
    majority_has_room: bool,
    splitter: Splitter,
    merger: Merger,
    expirer: Expirer,
    poster: Poster,
    courier: Courier,
    executor: Executor,
    balancer: Balancer,
    scatterer: Scatterer,
    succession: Succession,
    sweep_at: Time,
}

impl Leader {
    pub fn new(core: &Core, env: &mut Env) -> Leader {
        env.counters.elections_won += 1;
        env.moments |= Moment::Elected;
        env.pulse_now = true;
        Leader {
            term: core.consensus.term(),
            rounds: Rounds::default(),
            snapshots: Snapshots::default(),
            proposals: Proposals::new(env.limits.entry_bytes),
            parked: Vec::new(),
            parked_at: Index::default(),
            cold: Vec::new(),
            serving: true,
            majority_has_room: true,
            splitter: Splitter::default(),
            merger: Merger::default(),
            expirer: Expirer::default(),
            poster: Poster::default(),
            courier: Courier::default(),
            executor: Executor::default(),
            balancer: Balancer::new(env.now),
            scatterer: Scatterer::default(),
            succession: Succession::new(env.now),
            sweep_at: env.now + env.limits.session_life / SWEEPS_A_SESSION_LIFE,
        }
    }

    pub fn is_serving(&self) -> bool {
        self.serving
    }

    pub fn handle_query(&mut self, query: Query, core: &mut Core, env: &mut Env) {
        if !core.is_current() {
            return self.park(query, env);
        }
        let place = query.ask.place();
        if place.is_some_and(|(level, point)| !core.state.nodes.serves(level, point)) {
            return self.redirect(query, core, env);
        }
        if let Some(refusal) = self.refusal(&query.ask, core, env) {
            env.counters.refusals += 1;
            return env.answer(query, refusal);
        }
        if let (Ask::Op(op), Some((_, point))) = (&query.ask, place) {
            self.balancer.count(point, matches!(op, Op::Write { .. }), &core.state.nodes, env);
        }
        match (&query.ask, place) {
            (Ask::Op(Op::Get { .. } | Op::Scan(_) | Op::Locate { .. }), _) => self.rounds.push(query),
            (Ask::Descend(..), Some((level, point))) => {
                let answer = serve::descend(level, point, &core.state);
                env.answer(query, answer);
            }
            (Ask::Move(wish), _) => {
                let outcome = self.courier.offer_as_wished(wish, &core.state.nodes, env);
                env.answer(query, Answer::Done { outcome, found: None });
            }
            (Ask::Scatter(keys), _) => {
                self.scatterer.begin(keys.clone(), query, &core.state.nodes, &mut self.proposals, env)
            }
            (Ask::Adopt(_), _) => self.handle_plea(query, core, env),
            _ => self.proposals.push_for(query, serve::command),
        }
    }

    /// The answer only ends the search. If the node is welcome, its leader hears so as it would of an offer.
    fn handle_plea(&mut self, query: Query, core: &Core, env: &mut Env) {
        if let (Ask::Adopt(node), Asker::Search { machine, .. }) = (&query.ask, &query.asker)
            && self.is_open(core, env)
            && let Some(run) = self.merger.adopt(node, &core.state.nodes, env)
        {
            self.courier.accept(run, (*machine, node.group), core.state.group(), env);
        }
        env.answer(query, Answer::Rest(Vec::new()));
    }

    /// Work is refused before anything is done for it, so a refusal always means that nothing changed.
    fn refusal(&self, ask: &Ask, core: &Core, env: &Env) -> Option<Answer> {
        let overloaded =
            || Answer::failed(FailureKind::Overloaded, "the group's leader has more work than it can queue");
        let Ask::Op(op) = ask else { return self.proposals.is_backlog().then(overloaded) };
        let Op::Write { id, write } = op else {
            return (self.rounds.waiting() >= MAX_READS).then(overloaded);
        };
        if id.is_none_or(|id| id.stamp.0 > env.clock.read(env.now).0 + STAMP_LEAD) {
            return Some(Answer::failed(
                FailureKind::Busy,
                "the write's stamp is ahead of the cluster's clock",
            ));
        }
        if matches!(write, Write::Put { .. }) && !self.majority_has_room {
            return Some(Answer::failed(FailureKind::DiskFull, "the disks of the key's group are full"));
        }
        // Clients take `DiskFull` as final, and the others will serve as soon as one of them leads.
        if matches!(write, Write::Put { .. }) && env.health.disk_full {
            return Some(Answer::failed(
                FailureKind::Busy,
                "the leader's disk is full, and it is handing over",
            ));
        }
        // Likewise, clients soon give up on `Overloaded`.
        if Checkpoints::is_backlog(env) && core.mates.majority_is_well(core, env) {
            return Some(Answer::failed(
                FailureKind::Busy,
                "the leader's disk has fallen behind, and it is handing over",
            ));
        }
        (self.proposals.is_backlog() || Checkpoints::is_backlog(env)).then(overloaded)
    }

    fn redirect(&mut self, query: Query, core: &Core, env: &mut Env) {
        let Some((level, point)) = query.ask.place() else { return env.answer(query, Answer::NotHere) };
        // Sent on at once, the query would reach the receiver before the leaf does.
        if core.state.nodes.covering(level, point).is_some() && env.now - query.arrived < HANDOFF_WAIT {
            env.counters.waits_for_handoff += u64::from(env.now == query.arrived);
            return self.park(query, env);
        }
        let answer =
            serve::redirect(level, point, query.followed(), self.courier.expects(level, point), &core.state);
        env.answer(query, answer);
    }

    fn park(&mut self, query: Query, env: &mut Env) {
        if self.parked.len() < MAX_PARKED && env.now - query.arrived < LONGEST_WAIT {
            self.parked.push(query);
        } else {
            env.answer(
                query,
                Answer::failed(FailureKind::Busy, "the key's group is changing its leader or moving the key"),
            );
        }
    }

    fn read(&mut self, query: Query, core: &mut Core, env: &mut Env) {
        let waited = env.now - query.arrived;
        match serve::read(&query, waited < SCAN_PATIENCE, &mut core.state, env) {
            Ok(outcome) => {
                env.counters.reads += 1;
                serve::finish(query, outcome, &core.state, env);
            }
            Err(Miss::Elsewhere) if planted!(ReadIgnoresFences) => {
                serve::finish(query, Outcome::Value(None), &core.state, env)
            }
            Err(Miss::Elsewhere) => {
                env.moments |= Moment::ReadMissedLeaf;
                self.redirect(query, core, env);
            }
            Err(Miss::Unread(unread)) if self.cold.len() < MAX_COLD_READS && waited < LONGEST_WAIT => {
                self.cold.push((query, unread));
            }
            Err(Miss::Unread(_)) => {
                env.answer(
                    query,
                    Answer::failed(FailureKind::Busy, "the key's leaf could not be read from disk in time"),
                );
            }
        }
    }

    pub fn take_waiters(&mut self, index: Index) -> Vec<Option<Query>> {
        self.proposals.take_waiters(index)
    }

    /// Rule 6: only now, with the entry on a majority of disks and applied, is a write acknowledged.
    pub fn handle_applied(&mut self, waiter: Option<Query>, applied: Applied, core: &Core, env: &mut Env) {
        match (waiter, applied) {
            (Some(query), Applied::Done(outcome)) => {
                env.counters.writes += 1;
                serve::finish(query, outcome, &core.state, env);
            }
            (Some(query), Applied::Rest(facts)) => env.answer(query, Answer::Rest(facts)),
            (Some(query), _) => self.redirect(query, core, env),
            (None, Applied::Reshaped(counter)) => *counter(&mut env.counters) += 1,
            (None, _) => {}
        }
    }

    pub fn handle_errand(&mut self, id: ErrandId, delivered: bool) {
        self.poster.handle_errand(id, delivered, &mut self.proposals);
    }

    pub fn handle_handoff(
        &mut self,
        from: (MachineId, GroupId),
        message: HandoffMessage,
        core: &Core,
        env: &mut Env,
    ) {
        let (group, handoffs) = (core.state.group(), &core.state.ledger.handoffs);
        if !core.is_current() || !handoffs.can_judge(from.1, &env.roster) {
            return;
        }
        match message {
            HandoffMessage::Offer(run, bid) => {
                if self.is_open(core, env) && bid.is_none_or(|bid| self.balancer.accepts(&bid, group, env)) {
                    self.courier.accept(run, from, group, env);
                }
            }
            HandoffMessage::Closing => {
                let message = HandoffMessage::Cleared(handoffs.cleared(from.1));
                env.send(from.0, Message::Handoff { from: group, to: from.1, message });
            }
            HandoffMessage::Cleared(number) => self.executor.handle_cleared(from.1, number),
            HandoffMessage::Ready(_) if env.is_held(Chore::Moves) => {}
            HandoffMessage::Ready(run) if self.merger.gives_up(&run, &core.state.nodes) => {
                self.proposals.push(&Command::LetGo(run, from.1));
            }
            HandoffMessage::Ready(run) => {
                self.courier.handle_ready(run, from.1, &core.state.nodes, &mut self.proposals, env)
            }
            HandoffMessage::Parcel(parcel) => {
                self.courier.handle_parcel(parcel, from.0, &core.state, &mut self.proposals, env)
            }
            HandoffMessage::Taken(number) => self.courier.handle_taken(from.1, number, &mut self.proposals),
        }
    }

    /// Whether the group can take nodes from another.
    fn is_open(&self, core: &Core, env: &Env) -> bool {
        !env.is_held(Chore::Moves)
            && env.roster.is_open(core.state.group())
            && membership::is_whole(core, env)
            && self.majority_has_room
    }

    pub fn poll(&mut self, core: &mut Core, env: &mut Env) {
        self.serving = core.hears_majority(Ability::Proven, env) || !self.succession.has_settled(env);
        if core.is_current() {
            if std::mem::replace(&mut self.parked_at, core.consensus.applied().index) != self.parked_at {
                self.unpark(core, env);
            }
            self.serve_reads(core, env);
            self.splitter.poll(&mut core.state.nodes, &mut self.proposals, env);
            self.balancer.poll(&core.state.nodes, &mut self.courier, env);
            self.scatterer.poll(&core.state.nodes, &mut self.courier, env);
            self.courier.poll(&core.state, env);
            self.executor.poll(&mut core.state, &mut self.courier, env);
            self.proposals.flush(&mut core.consensus);
        }
        self.snapshots.poll(core, env);
    }

    fn unpark(&mut self, core: &mut Core, env: &mut Env) {
        for query in std::mem::take(&mut self.parked) {
            self.handle_query(query, core, env);
        }
    }

    fn serve_reads(&mut self, core: &mut Core, env: &mut Env) {
        let warmed: Vec<_> = self.cold.extract_if(.., |(_, unread)| !env.pages.is_still(*unread)).collect();
        warmed.into_iter().for_each(|(query, _)| self.read(query, core, env));
        loop {
            self.rounds.begin(core, env);
            let Some(reads) = self.rounds.take_confirmed(core, env.me) else { break };
            serve::each_read(reads, core, |query, core| self.read(query, core, env));
        }
    }

    pub fn tick(&mut self, core: &mut Core, env: &mut Env) {
        self.succession.tick(self.balancer.is_stuck(), core, env);
        if !core.consensus.leads() {
            return;
        }
        self.majority_has_room = core.mates.majority_has_room(core, env);
        self.rounds.ask(core, env);
        self.snapshots.tick(core, env);
        self.unpark(core, env);
        std::mem::take(&mut self.cold).into_iter().for_each(|(query, _)| self.read(query, core, env));
        if core.is_current() && self.serving {
            self.do_chores(core, env);
        }
    }

    fn do_chores(&mut self, core: &mut Core, env: &mut Env) {
        membership::follow_roster(core, env);
        self.executor.tick(&core.state, &mut self.proposals, env);
        if !env.is_held(Chore::Posts) {
            self.poster.tick(&core.state.nodes, env);
        }
        for (run, receiver, bid) in
            self.balancer.tick(self.is_open(core, env), &mut self.proposals, core, env)
        {
            self.courier.offer(run, receiver, Some(bid), &core.state.nodes, env);
        }
        if !env.is_held(Chore::Moves) && !self.proposals.is_backlog() {
            self.merger.tick(&mut core.state.nodes, &mut self.proposals, env);
            if let Some(vouched) = core.mates.vouched_time(core, env).filter(|_| env.is_roster_confirmed()) {
                self.expirer.tick(vouched, &mut core.state.nodes, &mut self.proposals, env);
            }
        }
        // A power cut sets the clock back to its last checkpoint, and a stamp below the floor is of no use.
        env.clock.hear(env.now, core.state.ledger.sessions.floor());
        if env.now >= self.sweep_at {
            let life = env.limits.session_life;
            self.sweep_at = env.now + life / SWEEPS_A_SESSION_LIFE;
            let sweep = write::forget_sessions(&core.state.ledger.sessions, env.clock.read(env.now), life);
            sweep.iter().for_each(|command| self.proposals.push(command));
        }
    }

    pub fn resign(self, outlook: Outlook, env: &mut Env) {
        env.pulse_now = true;
        let (unsent, sent) = self.proposals.abandon();
        let cold = self.cold.into_iter().map(|(query, _)| query);
        for query in
            unsent.chain(self.rounds.abandon()).chain(self.parked).chain(cold).chain(self.scatterer.abandon())
        {
            env.answer(query, Answer::NotLeader(outlook));
        }
        for query in sent {
            // The next leader may commit it, so this must never be called a refusal.
            env.answer(
                query,
                Answer::failed(
                    FailureKind::Unknown,
                    "the leader lost its majority while the write was in its log",
                ),
            );
        }
    }
}
