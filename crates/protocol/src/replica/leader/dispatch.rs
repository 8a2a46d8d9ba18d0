//! Where a query goes once it has passed the [gates](super::gates).

#![deny(clippy::wildcard_enum_match_arm)]

use rightlink_tree::Point;
use rightlink_wire::{FailureKind, Op, Write};

use super::Leader;
use crate::admin::AdminReply;
use crate::admin::merge::Mending;
use crate::cluster::load::Budget;
use crate::env::{Env, Network};
use crate::message::index::IndexAsk;
use crate::message::query::{Answer, Ask, Query};
use crate::ops::identity::mend::{self, Obstacle};
use crate::ops::identity::recover;
use crate::ops::index;
use crate::ops::records::pins::PinCommand;
use crate::ops::records::{logged, revisions, sweep};
use crate::ops::tree::handoff;
use crate::ops::{Command, WriteEffect};
use crate::recovery::{GroupRequest, RecoveryReply};
use crate::replica::leaves::compaction;
use crate::replica::{Core, serve};
use crate::roster::Change;

impl Leader {
    #[inline]
    pub(super) fn dispatch(&mut self, query: Query, core: &mut Core, env: &mut Env) {
        if query.ask.may_change_records() {
            self.revocations.catch_up(&env.roster, &core.state.ledger.sessions, &mut self.proposals);
            self.chores.leap.require(self.term, &core.state.ledger, &mut self.proposals, env);
            let clocks = || core.mates.span_of_clocks(core, env);
            revisions::catch_up(&query.ask, clocks, &core.state.ledger, &mut self.proposals, env);
        }
        match &query.ask {
            Ask::Op(Op::Write { .. }) => self.take_write(query, core, env),
            Ask::Op(Op::Sweep(request))
                if env.now - query.arrived < sweep::AIM_PATIENCE
                    && core.is_current()
                    && !self.refuses_puts()
                    && sweep::take_aim(request, &core.state, &mut self.proposals, env) =>
            {
                self.park(query, env)
            }
            Ask::Op(_) | Ask::CheckReceipt(_) => self.rounds.push(query),
            Ask::Presenting(_) | Ask::PresentingSome(..) | Ask::PresentingTable(_) => {
                unreachable!("it was unpacked when it arrived")
            }
            Ask::Descend(level, point) => {
                let answer = serve::descend(*level, point.point(), &core.state);
                env.answer(query, answer);
            }
            Ask::Post(facts) => self.propose(Command::Post(facts.clone()), query),
            Ask::Relink(fact) => self.propose(Command::Relink(fact.clone()), query),
            // A leader that hears nobody has only its own clock.
            Ask::RaiseRevisions(..) | Ask::Roster(Change::RaiseRevisionBase { .. })
                if !self.is_in_touch(core, env) =>
            {
                self.park(query, env)
            }
            Ask::Roster(Change::RaiseRevisionBase { .. } | Change::Activate(_)) => {
                revisions::raise_base(query, core.mates.span_of_clocks(core, env), &mut self.proposals, env)
            }
            Ask::Roster(change) => self.propose(Command::Roster(change.clone()), query),
            Ask::Pin(ask) if core.state.ledger.format() < ask.step.format() => self.park(query, env),
            Ask::Pin(ask) => match PinCommand::of(&ask.step, &core.state, env) {
                // A question that is in the log of a leader that hears nobody could only wait.
                Some(_) if !self.is_in_touch(core, env) => self.park(query, env),
                Some(command) => self.propose(Command::Pin(command), query),
                None => self.rounds.push(query),
            },
            Ask::Index(_) => self.handle_index_query(query, core, env),
            Ask::Move(wish) => {
                let outcome = self.chores.handle_move(wish, &core.state.nodes, env);
                env.answer(query, Answer::Done { outcome, found: None });
            }
            Ask::RaiseRevisions(key, past) => {
                let (point, clocks) = (Point::At(key), core.mates.span_of_clocks(core, env));
                match revisions::raise(*past, point, clocks, &core.state, &mut self.proposals, env) {
                    Some(outcome) => env.answer(query, Answer::Done { outcome, found: None }),
                    None => self.park(query, env),
                }
            }
            Ask::Scatter(keys) => {
                self.chores.handle_scatter(keys.clone(), query, &core.state.nodes, &mut self.proposals, env)
            }
            Ask::EmptyLeaving(_, keys)
                if !handoff::may_empty(keys, &core.state.nodes, &env.storage.pages) =>
            {
                let reason = "those are not whole leaves that the group has let go of and cannot read";
                env.answer(query, Answer::failed(FailureKind::Invalid, reason));
            }
            Ask::EmptyLeaving(_, keys) => self.propose(Command::EmptyLeaving(keys.clone()), query),
            Ask::Recover(_, request)
                if recover::is_needless_revert(request, &core.state.nodes, &env.storage.pages) =>
            {
                env.answer(query, Answer::Done { outcome: AdminReply::Done.into(), found: None });
            }
            Ask::Recover(_, request) => match &**request {
                GroupRequest::List(_) => self.rounds.push(query),
                GroupRequest::Fence(fence) => self.propose(Command::Fence(fence.clone()), query),
                GroupRequest::Adopt(adoption) => self.propose(Command::Adopt(adoption.clone()), query),
                GroupRequest::Revert(reversion) => self.propose(Command::Revert(reversion.clone()), query),
                GroupRequest::Mend(mending) => match self.plan_mending(mending, core, env) {
                    Ok(mending) => self.propose(Command::Mend(mending), query),
                    Err(Obstacle::Unapplied) => self.park(query, env),
                    Err(Obstacle::Unread(unread)) => self.await_page(query, unread, env),
                    Err(Obstacle::Outdated) => {
                        let outcome = AdminReply::Recovery(RecoveryReply::Outdated).into();
                        env.answer(query, Answer::Done { outcome, found: None });
                    }
                },
            },
            Ask::Adopt(_) => {
                let is_open = self.admission.is_open(core, env);
                self.chores.handle_plea(query, is_open, &core.state.nodes, &mut self.proposals, env)
            }
        }
    }

    /// Proposes a client's write, at once unless its command depends on the key's leaf.
    #[inline]
    fn take_write(&mut self, query: Query, core: &mut Core, env: &mut Network) {
        let write = write_of(&query);
        if write.is_conditional() {
            self.conditional_writes.push(query, env)
        } else if !matches!(write, Write::Clear { .. }) {
            self.proposals.push_for(query, |query| {
                logged::command(query, WriteEffect::of(write_of(query)), core.state.ledger.format())
            })
        } else if self.clears.has_room_for(&query, env) {
            self.clears.push(query, &core.state, &mut self.proposals, env)
        } else {
            env.counters.refusals += 1;
            let reason = "the group's leader has more range deletes than it can queue";
            env.answer(query, Answer::failed(FailureKind::Overloaded, reason));
        }
    }

    fn plan_mending(&self, mending: &Mending, core: &mut Core, env: &mut Env) -> Result<Mending, Obstacle> {
        let mut points = mending.changes.iter().map(|change| Point::At(change.key));
        match points.find_map(|point| compaction::obstacle_to_write(point, &mut core.state.nodes, env)) {
            Some(unread) => Err(Obstacle::Unread(unread)),
            None => mend::plan(mending, &mut core.state, &self.proposals, &mut env.storage),
        }
    }

    /// Proposes a command, whose outcome will answer the query.
    fn propose(&mut self, command: Command<'static>, query: Query) {
        self.proposals.push_for(query, |_| command);
    }

    /// Proposes the entries that this group can take just now, or has a question about the index wait for a round.
    fn handle_index_query(&mut self, query: Query, core: &mut Core, env: &mut Env) {
        let Ask::Index(ask) = &query.ask else { unreachable!("its caller has looked") };
        let (build, entries) = if let IndexAsk::StorePacked(build, entries) = &**ask {
            (*build, Vec::from_iter(entries.iter()))
        } else if let IndexAsk::Store(build, entries) = &**ask {
            (*build, entries.iter().map(|entry| &entry[..]).collect())
        } else {
            return self.rounds.push(query);
        };
        // A build's queries are larger, and move on before the planner could follow them.
        let is_of_build = entries.len() > index::ENTRIES_A_QUERY;
        if self.index_intake.is_used_up() || (is_of_build && !Budget::admits(env)) {
            let reason = "the index's group is short of time for its clients";
            return env.answer(query, Answer::failed(FailureKind::Overloaded, reason));
        }
        if is_of_build {
            Budget::spend(1, env);
        }
        self.chores.index_sweep.spare(&entries);
        let limits = env.roster.settings.leaf_limits();
        let full = limits.records.min(limits.bytes / (entries.first().map_or(0, |it| it.len()) + 1));
        // Leaves that were cut full would all split at the next entry.
        let most_a_leaf = (full - full / 8).max(1);
        let store = index::storing(
            build,
            entries.into_iter(),
            most_a_leaf,
            &mut core.state,
            &mut self.proposals,
            |point, entries, nodes| {
                self.index_intake.take(entries);
                // They count as reads, or each leaf of a young index would pass for an edge.
                (0..if is_of_build { 1 } else { entries })
                    .for_each(|_| self.chores.count(point, false, nodes, env));
                compaction::obstacle_to_write(point, nodes, env).is_none()
            },
        );
        self.propose(Command::Index(store), query);
    }
}

#[inline]
fn write_of(query: &Query) -> &Write {
    query.ask.write().expect("only writes come here")
}
