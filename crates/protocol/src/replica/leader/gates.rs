//! The gates that every query passes at its leader, again each time that it has waited.
//!
//! They name no operation, and go by what each [declares](rightlink_wire::Declaration). Nothing has been done for a query that a
//! gate stops, so it may be refused.

use rightlink_tree::{GroupId, Level, Point};
use rightlink_wire::{Access, FailureKind, Keys, RESERVED_START, Reason, Write, is_reserved};

use super::Leader;
use crate::base::planted::planted;
use crate::env::{Context, Env, Network};
use crate::message::query::{Answer, Ask, Query};
use crate::ops::index::hide;
use crate::ops::records::expired_puts::OldPut;
use crate::ops::tables;
use crate::persist::Unread;
use crate::replica::Core;
use crate::replica::identity::foreign_receipts::Verdict;
use crate::replica::identity::receipts;
use crate::replica::leaves::compaction;
use crate::replica::overload::note_room;
use crate::replica::raft::group_peers::NoHorizon;
use crate::{Format, Moment, Time};

/// What becomes of a query that does not pass a gate.
pub(super) enum Stop {
    Answer(Answer),
    Redirect,
    /// Its client has heard of a recovery that this group has not.
    RefuseForMissedRecovery,
    /// The same, unless the electors soon tell of that recovery.
    AwaitElectors,
    RefuseAsRolledBack(GroupId),
    /// It waits until more of the log has been applied, or another group has checked a receipt.
    Park,
    AwaitFirstCommit,
    AwaitRound,
    AwaitOverdueCommit,
    AwaitPage(Unread),
}

type Passage = Result<(), Stop>;

impl Leader {
    #[inline]
    pub(super) fn pass_gates(&mut self, query: &mut Query, core: &mut Core, env: &mut Env) -> Passage {
        self.validity(query, core, env)?;
        self.reserved_keys(query, core, env)?;
        let place = query.ask.place();
        ownership(place, core)?;
        currency(query, core, env)?;
        logged_drops(query, core)?;
        self.unshown_receipts(query, core, env)?;
        self.retention(query, core, env)?;
        self.admission(query, place.map(|(_, point)| point), core, env)?;
        self.room_for_notes(query, core, env)
    }

    pub(super) fn stop(&mut self, query: Query, stop: Stop, core: &mut Core, env: &mut Env) {
        match stop {
            Stop::Answer(answer) => env.answer(query, answer),
            Stop::Redirect => self.redirect(query, core, env),
            Stop::RefuseForMissedRecovery => receipts::refuse_for_missed_recovery(query, core, env),
            Stop::RefuseAsRolledBack(group) => receipts::refuse_as_rolled_back(query, group, env),
            Stop::AwaitElectors => self.await_electors(query, core, env),
            Stop::Park => self.park(query, env),
            Stop::AwaitFirstCommit => self.await_first_commit(query, core, env),
            Stop::AwaitRound => self.await_round(query, env),
            Stop::AwaitOverdueCommit => self.hold(query, env),
            Stop::AwaitPage(unread) => self.await_page(query, unread, env),
        }
    }

    /// Is the query in time, and does this leader have all that its client has seen of the group?
    #[inline]
    fn validity(&mut self, query: &mut Query, core: &mut Core, env: &mut Env) -> Passage {
        if env.is_too_late_for(query) {
            return Err(Stop::Answer(Answer::lapsed()));
        }
        self.admission.claim_value(query, &self.proposals, env);
        if core.has_missed_recovery(&query.seen, env) {
            let may_hear_of_it = receipts::awaits_electors(query, core, env);
            return Err(if may_hear_of_it { Stop::AwaitElectors } else { Stop::RefuseForMissedRecovery });
        }
        if !self.may_read(core) {
            return Err(Stop::Park);
        }
        if core.lacks_receipt(&query.seen) {
            if planted!(UnconfirmedLeaderJudgesReceipt) {
                return Err(Stop::RefuseAsRolledBack(core.state.group()));
            }
            // A leader that has been replaced lacks receipts too, and its round never ends.
            return Err(Stop::AwaitRound);
        }
        Ok(())
    }

    /// Is a write for the default table, or else for one that exists?
    #[inline]
    fn reserved_keys(&self, query: &mut Query, core: &Core, env: &Context) -> Passage {
        if query.ask.write().is_none_or(|write| write.declaration().keys.end_by(RESERVED_START)) {
            return Ok(());
        }
        if core.state.ledger.format() < Format::V10 {
            return self.reserved_keys_in_format_9(query, core, env);
        }
        // The machine that took a range delete may not have known the format.
        if let Ask::Op(op) = &mut query.ask
            && op.deletes_range()
            && op.key().is_some_and(|from| !is_reserved(from))
        {
            op.end_by(RESERVED_START);
            return Ok(());
        }
        let refusal = query.ask.write().and_then(|write| tables::refusal(write, env.roster.tables()));
        refusal.map_or(Ok(()), |outcome| Err(Stop::Answer(Answer::Done { outcome, found: None })))
    }

    /// Does a write stay out of the parcel index's range? One that begins before it is cut short.
    #[cold]
    fn reserved_keys_in_format_9(&self, query: &mut Query, core: &Core, env: &Context) -> Passage {
        let Some(write) = query.ask.write() else { return Ok(()) };
        // `upgrade finalize` reserves an id there, to see the end of the puts that were taken before the directory was sealed.
        let is_in_range = |query: &Query| query.ask.write().is_some_and(hide::is_for_range);
        let awaits_puts =
            matches!(write, Write::Reserve { .. }) && self.conditional_writes.waiting().any(is_in_range);
        if awaits_puts || env.format() >= Format::V10 {
            return Err(Stop::Park);
        }
        let hides = self.indexer.hides_range_from(write, &core.state, &self.proposals, env);
        if hides && let Some(outcome) = hide::write(write, &core.state.nodes) {
            return Err(Stop::Answer(Answer::Done { outcome, found: None }));
        }
        if hides || core.state.ledger.ext.indexed.build.switches > 0 {
            hide::narrow_clear(query);
        }
        Ok(())
    }

    /// Have the receipts that a write had no room for been checked since its keys could last have gone back, here or elsewhere?
    #[inline]
    fn unshown_receipts(&mut self, query: &Query, core: &Core, env: &Context) -> Passage {
        let checked_before = query.seen.checked_before;
        if checked_before == 0 || !query.ask.is_write() || env.format() < Format::V10 {
            return Ok(());
        }
        if !self.chores.require_date(core) {
            return Err(Stop::Park);
        }
        if core.state.ledger.ext.givers.date() < checked_before {
            return Ok(());
        }
        let reason = "the write's client has receipts that the key's group has yet to be shown";
        Err(Stop::Answer(Answer::failed(FailureKind::Busy, Reason::Unchecked.saying(reason))))
    }

    /// Would a record that it puts be kept?
    #[inline]
    fn retention(&mut self, query: &Query, core: &Core, env: &Env) -> Passage {
        let refusal = OldPut::of(query, env).and_then(|put| self.refusal_if_expired(&put, core, env));
        refusal.map_or(Ok(()), |refusal| Err(Stop::Answer(refusal)))
    }

    /// Could the group list what it deletes, for the backups that have yet to hear of that?
    #[inline]
    fn room_for_notes(&mut self, query: &Query, core: &Core, env: &Context) -> Passage {
        let Some(write) = query.ask.write().filter(|write| note_room::may_delete(write)) else {
            return Ok(());
        };
        let under_way =
            self.proposals.pending().chain(self.conditional_writes.waiting()).chain(self.clears.waiting());
        match self.note_room.admits(write, under_way, &core.state, env) {
            true => Ok(()),
            false => Err(Stop::Answer(Answer::failed(FailureKind::DiskFull, note_room::NO_ROOM))),
        }
    }

    /// Has the group room for the query, and could it commit a write just now?
    #[inline]
    fn admission(
        &mut self,
        query: &Query,
        point: Option<Point<'_>>,
        core: &mut Core,
        env: &mut Env,
    ) -> Passage {
        let write = query.ask.write();
        // A quiescent machine misses its mates slowly, and a write that is in the log can no longer be refused.
        if write.is_some() && !self.is_in_touch(core, env) {
            return Err(Stop::AwaitRound);
        }
        let is_held = write.is_some() && core.stall.is_overdue_at(core.consensus.committed());
        // What is refused is demand too.
        if let Some(point) = point.filter(|_| query.ask.is_load() && !is_held) {
            self.chores.count(point, write.is_some(), &core.state.nodes, env);
        }
        let must_wait = self.chores.is_sealing_behind() && query.ask.value_bytes() > 0;
        let refusal = must_wait
            .then(|| Answer::failed(FailureKind::Busy, "the group is sealing leaves to make room in memory"));
        if let Some(refusal) =
            refusal.or_else(|| self.admission.refusal(query, &self.rounds, &self.proposals, core, env))
        {
            env.counters.refusals += 1;
            if self.proposals.is_backlog() {
                env.moments |= Moment::QueueFull;
            }
            return Err(Stop::Answer(refusal));
        }
        if is_held {
            return Err(Stop::AwaitOverdueCommit);
        }
        let point = point.filter(|_| write.is_some_and(may_add_page));
        let mut obstacle = |point| compaction::obstacle_to_write(point, &mut core.state.nodes, env);
        let unread = match write.map(|write| write.declaration().keys) {
            // All are asked for, so that they are read side by side.
            Some(Keys::Steps(steps)) => steps.keys().map(Point::At).filter_map(obstacle).last(),
            _ => point.and_then(&mut obstacle),
        };
        unread.map_or(Ok(()), |unread| Err(Stop::AwaitPage(unread)))
    }

    #[inline]
    pub(super) fn is_in_touch(&mut self, core: &Core, env: &Network) -> bool {
        if env.now >= self.in_touch_until {
            let membership = core.consensus.membership();
            let overdue_at = |voter| if voter == env.me { Time::NEVER } else { env.peers.overdue_at(voter) };
            let times = membership.voters.iter().copied().map(overdue_at);
            let of_majorities =
                times.filter(|&time| membership.has_majority(|voter| overdue_at(voter) >= time));
            self.in_touch_until = of_majorities.max().unwrap_or(Time::ZERO);
        }
        env.now < self.in_touch_until
    }

    fn refusal_if_expired(&mut self, put: &OldPut<'_>, core: &Core, env: &Env) -> Option<Answer> {
        let under_way = self.proposals.pending().chain(self.conditional_writes.waiting());
        match core.mates.horizon(put.retention, core, env) {
            // Expiry has stopped, so the record will stay.
            Err(NoHorizon::ClocksDisagree) => None,
            _ if env.identity.roster_lease.is_overdue() => None,
            Ok(horizon) => {
                let refusal =
                    self.expired_puts.refusal(put, horizon, &core.state.ledger.sessions, under_way, env)?;
                let reason =
                    "the key is too old for a retention that its group's leader cannot confirm just now";
                Some(if env.has_roster_lease() { refusal } else { Answer::failed(FailureKind::Busy, reason) })
            }
            Err(NoHorizon::TooFewClocks) => {
                let reason = "the group's leader hears too few clocks to tell whether the key is too old";
                Some(Answer::failed(FailureKind::Busy, reason))
            }
        }
    }
}

/// Rule 1: does the group serve the node that must answer?
#[inline]
fn ownership(place: Option<(Level, Point<'_>)>, core: &Core) -> Passage {
    let is_elsewhere = place.is_some_and(|(level, point)| !core.state.nodes.serves(level, point));
    if is_elsewhere { Err(Stop::Redirect) } else { Ok(()) }
}

/// Do other groups still have what the client has seen of them, and has this leader applied enough to act?
#[inline]
fn currency(query: &Query, core: &mut Core, env: &mut Network) -> Passage {
    match core.judge_foreign_receipts(&query.seen, env) {
        Verdict::Wait => Err(Stop::Park),
        Verdict::RolledBack(group) => Err(Stop::RefuseAsRolledBack(group)),
        Verdict::Serve if core.is_current() || query.ask.reads_tree() => Ok(()),
        Verdict::Serve => Err(Stop::AwaitFirstCommit),
    }
}

/// Is it for a table that the log has not dropped? The roster of this machine, and of the one that took the request, may be older.
#[inline]
pub(super) fn logged_drops(query: &Query, core: &Core) -> Passage {
    match tables::drops::forbid(query, &core.state.ledger) {
        true => Err(Stop::Answer(Answer::Done { outcome: tables::dropped(), found: None })),
        false => Ok(()),
    }
}

/// Whether the write may put a record or a tombstone into the leaf of its first key.
#[inline]
fn may_add_page(write: &Write) -> bool {
    write.value().is_some() || write.declaration().access == Access::Replace
}
