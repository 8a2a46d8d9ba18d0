//! The leader's half of the index: it follows the roster's switch, and sends the entries of its group's records.
//!
//! New records come from the leader's [`Tail`]. All others, as at the start, after an election or in leaves that have been taken
//! over, are debts, and are read from the leaves as a feed would read them. Those of a whole build are [sorted](Sorter) first.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{Fences, High, Key, Level, Revision};
use rightlink_wire::{FailureKind, Op, Outcome, Page, Scan, Write};

use super::countdown::{Countdown, records_owed};
use super::outbox::{Outbox, cost_of};
use super::progress::Progress;
use super::reading::{OwedPage, read_page};
use super::recent::RecentScans;
use super::sorter::{Ending, Sorter};
use super::spread::Spreader;
use super::vacancy::VacancyCheck;
use super::{IndexCommand, entry, hide, transfer};
use crate::admin::IndexStatus;
use crate::base::codec;
use crate::base::planted::planted;
use crate::cluster::load::Budget;
use crate::env::{Context, Env, Storage};
use crate::message::index::{Backlog, Backlogs, MAX_RECENT_SCANS, Parcels, Unindexed};
use crate::message::query::{Ask, InternalQueryId, Query};
use crate::ops::records::read::{Miss, Reader};
use crate::ops::records::tail::Tail;
use crate::ops::{Command, Probe, Proposals};
use crate::roster::{Change, IndexBuild};
use crate::state::entries::Entries;
use crate::state::{Debt, DebtId, GroupState};
use crate::{Format, Time};

/// New records gather for this long, and their entries are sent over as long. A lookup does not wait for that.
const GATHER: Duration = Duration::from_millis(200);
/// A round has at most about so many new records. No round begins while so many entries wait, which take some 4 MB.
const MAX_WAITING: usize = 32_768;
/// Debts are paid only while fewer wait.
const WAITING_FOR_DEBTS: usize = 4096;
/// Lookups are partial while there is a debt, and most are small. So this much of one is paid in each tick, whatever the [`Budget`] says.
const PAGES_A_TICK: usize = 8;
const PETITION_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Indexer {
    /// The group's, for which all below was begun.
    build: IndexBuild,
    outbox: Outbox,
    /// The changes below this revision have been put into the outbox.
    sent_to: Revision,
    gather_until: Time,
    /// How far each debt has been put into the outbox.
    read_to: BTreeMap<DebtId, High>,
    /// What is left of [`PAGES_A_TICK`].
    free_pages: usize,
    sorter: Option<Sorter>,
    spreader: Option<Spreader>,
    progress: Progress,
    countdown: Countdown,
    recent: RecentScans,
    /// For the build that the roster wants.
    vacancy: (IndexBuild, VacancyCheck),
    switching: Option<Probe>,
    is_blocked: bool,
    /// Whether the range is reserved, and no put from before that is still under way.
    is_closed: bool,
    petition_at: Time,
}

impl Indexer {
    /// `waiting` are the writes that the leader has taken on and not yet proposed.
    pub fn tick<'a>(
        &mut self,
        tail: &mut Tail,
        waiting: impl Iterator<Item = &'a Query>,
        state: &mut GroupState,
        proposals: &mut Proposals,
        env: &mut Env,
    ) {
        if self.build != state.ledger.ext.indexed.build {
            *self = Indexer { build: state.ledger.ext.indexed.build, ..Indexer::default() };
        }
        self.is_blocked = false;
        let lost_in = state.ledger.ext.entries_lost_in;
        if lost_in.is_on() && lost_in == env.roster.parcel_index() && env.now >= self.petition_at {
            self.petition_at = env.now + PETITION_EVERY;
            env.petition(Change::RebuildIndex(lost_in));
        }
        if env.roster.parcel_index() > self.build {
            return self.switch(waiting, state, proposals, env);
        }
        if self.build.is_on() {
            tail.keep(state.ledger.last_revision(), env.now);
            self.progress.tick(state, env);
            self.recent.forget_before(state.ledger.ext.indexed.since.max(tail.first()));
            self.outbox.tick(env);
            self.send_new(tail, state, env);
            self.read_to.retain(|id, _| state.ledger.ext.indexed.debts.iter().any(|debt| debt.id == *id));
            self.choose_sorter(state, env);
            if let Some(sorter) = &self.sorter {
                let count = || count_records_left(Some(sorter), &self.read_to, state);
                self.countdown.tick(sorter.work(), count, state, proposals);
            }
            self.spreader.take_if(|spreader| spreader.is_over(env.now));
            self.spreader
                .iter_mut()
                .for_each(|spreader| spreader.tick(self.build, &mut self.outbox, state, env));
            self.free_pages = PAGES_A_TICK;
            env.net.wake_at(env.now);
        }
    }

    #[inline]
    pub fn poll(&mut self, state: &mut GroupState, proposals: &mut Proposals, env: &mut Env) {
        if self.build.is_on() && self.build == state.ledger.ext.indexed.build {
            self.poll_while_on(state, proposals, env);
        }
    }

    fn poll_while_on(&mut self, state: &mut GroupState, proposals: &mut Proposals, env: &mut Env) {
        if !state.ledger.ext.indexed.debts.is_empty() && !env.storage.log.room.is_low() {
            self.pay_debts(state, env);
        }
        if let Some(sorter) = &mut self.sorter {
            match sorter.poll(self.spreader.is_none(), &mut self.outbox, state, env) {
                Ending::GoesOn => {}
                Ending::Paid(end) => {
                    self.read_to.insert(sorter.debt, end);
                    self.sorter = None;
                }
                Ending::Spoilt => self.sorter = None,
            }
        }
        self.outbox.poll(state.group(), self.build, proposals, env);
    }

    pub fn handle_errand(&mut self, id: InternalQueryId, outcome: &Outcome) {
        self.outbox.handle_errand(id, outcome);
        self.sorter.iter_mut().for_each(|sorter| sorter.handle_errand(id, outcome));
        self.spreader.iter_mut().for_each(|spreader| spreader.handle_errand(id, outcome));
        self.vacancy.1.handle_errand(id, outcome);
    }

    /// Whether `write` must be kept out of the index's range in format 9. Until the group takes the range, it may hold users' records, which
    /// they can still delete.
    #[inline]
    pub fn hides_range_from(
        &self,
        write: &Write,
        state: &GroupState,
        proposals: &Proposals,
        env: &Context,
    ) -> bool {
        let may_put = || write.value().is_some() || matches!(write, Write::Fill(_));
        state.ledger.ext.indexed.build.is_on()
            || self.is_switching(proposals)
            || ((env.roster.parcel_index().is_on()
                || state.ledger.ext.indexed.build.ext.is_reserved
                || env.directory_format() >= Format::V10)
                && may_put())
    }

    fn is_switching(&self, proposals: &Proposals) -> bool {
        self.switching.is_some_and(|probe| !proposals.has_applied(probe))
    }

    /// Proposes the roster's build, unless that would take keys from users. Their new puts there are refused already.
    fn switch<'a>(
        &mut self,
        mut waiting: impl Iterator<Item = &'a Query>,
        state: &mut GroupState,
        proposals: &mut Proposals,
        env: &mut Env,
    ) {
        let wanted = env.roster.parcel_index();
        let wanted = transfer::due_reservation(wanted, &state.ledger).unwrap_or(wanted);
        if state.ledger.format() < env.format()
            || self.is_switching(proposals)
            || transfer::is_giving_from_range(state)
        {
            return;
        }
        // What these bring is not in the leaves yet.
        let brings_leaves =
            |command| matches!(command, Command::TakeOver { .. } | Command::Adopt(_) | Command::Revert(_));
        if wanted.is_on() && proposals.pending_commands().any(brings_leaves) {
            return;
        }
        // From format 10 on, users have no keys there.
        if wanted.is_on() && !self.build.is_on() && state.ledger.format() < Format::V10 {
            let is_in_range = |query: &Query| matches!(&query.ask, Ask::Op(Op::Write { write, .. }) if hide::is_for_range(write));
            let is_writing = waiting.any(is_in_range) || proposals.pending().any(is_in_range);
            self.is_closed |= self.build.ext.is_reserved && !is_writing;
            if self.vacancy.0 != wanted {
                self.vacancy = (wanted, VacancyCheck::default());
            }
            let firsts = [
                first_key_in_range(state, &mut env.storage),
                self.vacancy.1.poll(state.group(), self.build, env),
            ];
            self.is_blocked = firsts.iter().flatten().any(Option::is_some);
            if self.is_blocked || firsts.contains(&None) || is_writing {
                return;
            }
        }
        proposals.push(&Command::Index(IndexCommand::Switch(wanted)));
        self.switching = Some(proposals.probe());
    }

    fn send_new(&mut self, tail: &Tail, state: &GroupState, env: &Context) {
        self.sent_to = self.sent_to.max(state.ledger.ext.indexed.since);
        let mut next = state.ledger.last_revision().next();
        if self.sent_to >= next || self.outbox.len() >= MAX_WAITING {
            return;
        }
        if self.sent_to < tail.first() {
            self.sent_to = tail.first();
            self.outbox.push(&Entries::default(), IndexCommand::Defer(self.build, self.sent_to));
        } else if env.now >= self.gather_until {
            let mut puts: Vec<_> = tail.puts_since(self.sent_to).map(|put| (put.revision, put.key)).collect();
            if puts.len() > MAX_WAITING {
                next = puts.select_nth_unstable(MAX_WAITING).1.0;
                puts.truncate(MAX_WAITING);
            } else {
                self.gather_until = env.now + GATHER;
            }
            let entries = entry::of_records(puts.into_iter().map(|(_, key)| key));
            let span = self.gather_until.max(env.now) - env.now;
            self.outbox.push_paced(&entries, IndexCommand::Advance(self.build, next), env.now, span);
            self.sent_to = next;
        }
    }

    fn choose_sorter(&mut self, state: &GroupState, env: &mut Env) {
        let debt = debt_to_sort(state);
        self.sorter.take_if(|sorter| debt.is_none_or(|debt| debt.id != sorter.debt));
        if self.sorter.is_none()
            && let Some((debt, keys)) = debt.and_then(|debt| Some((debt.id, self.unread_part(debt)?)))
        {
            // It is for the debt's first keys, and this leader may have paid those since.
            let payment = state.ledger.ext.sorted_payment.as_ref();
            let earlier = payment.filter(|payment| payment.debt == debt && !self.read_to.contains_key(&debt));
            if payment.is_none() && keys == Fences::all() {
                self.spreader = Spreader::new(&state.nodes, env);
            }
            self.sorter = Some(Sorter::new(self.build, debt, keys, earlier));
        }
    }

    /// The newest debts go first. They are small, and would otherwise pile up behind that of a whole build. Where one catches up
    /// with others, each page pays them all, so that no record is sent once for each. A poll pays one page.
    fn pay_debts(&mut self, state: &mut GroupState, env: &mut Env) {
        // A sorter keeps the outbox fuller than that, and must not starve the other debts.
        let most_waiting = if self.sorter.is_some() { MAX_WAITING / 2 } else { WAITING_FOR_DEBTS };
        let debts = &state.ledger.ext.indexed.debts[usize::from(debt_to_sort(state).is_some())..];
        if self.outbox.len() >= most_waiting
            || debts.iter().rev().all(|debt| self.unread_part(debt).is_none())
            || (self.free_pages == 0 && !Budget::allows(env))
        {
            return;
        }
        let debts = debts.to_vec();
        let mut tried = Vec::new();
        for debt in debts.iter().rev() {
            if let Some(mut rest) = self.unread_part(debt).filter(|_| !tried.contains(&debt.id)) {
                let (mut level, mut since) = (Vec::new(), debt.since);
                for (other, part) in debts.iter().filter_map(|other| Some((other, self.unread_part(other)?)))
                {
                    if part.low == rest.low {
                        level.push(other.id);
                        (since, rest.high) = (since.min(other.since), rest.high.min(part.high));
                    } else if part.low > rest.low {
                        rest.high = rest.high.min(High::Key(part.low));
                    }
                }
                let Some(OwedPage { mut entries, records, end }) = read_page(&rest, since, 0, state, env)
                else {
                    tried.append(&mut level);
                    continue;
                };
                for id in level {
                    self.outbox
                        .push(&std::mem::take(&mut entries), IndexCommand::Pay(self.build, id, end.clone()));
                    self.read_to.insert(id, end.clone());
                }
                let cost = cost_of(records);
                if self.free_pages == 0 {
                    return Budget::spend(cost, env);
                }
                self.free_pages = self.free_pages.saturating_sub(cost);
                return env.net.wake_at(env.now);
            }
        }
    }

    fn unread_part(&self, debt: &Debt) -> Option<Fences> {
        let from = self.read_to.get(&debt.id).map_or(Some(&debt.keys.low), High::key)?;
        debt.keys.intersect(&Fences::new(from, None))
    }

    /// Answers a lookup's question, whose round has been confirmed.
    pub fn backlog(&self, parcel: &[u8], tail: &Tail, state: &GroupState) -> Outcome {
        let is_wanted = |key: &&[u8]| entry::parcel_of(key) == Some(parcel);
        let recent = tail.puts_since(state.ledger.ext.indexed.since).map(|put| put.key).filter(is_wanted);
        let keys: Vec<Key> = recent.take(MAX_RECENT_SCANS + 1).map(Key::from).collect();
        let mut backlog = self.debts(keys.len() > MAX_RECENT_SCANS, tail, state);
        backlog.keys = if planted!(LookupIgnoresBacklog) { Vec::new() } else { keys };
        backlog.records_left = if parcel.is_empty() { self.records_left(state) } else { 0 };
        Outcome::Admin(codec::encode(&backlog).into())
    }

    /// Does the same for the lookups of a shared round.
    pub fn backlogs(&mut self, parcels: &Parcels, tail: &Tail, state: &GroupState, env: &Context) -> Outcome {
        let (since, last) = (state.ledger.ext.indexed.since, state.ledger.last_revision());
        let unindexed = match planted!(LookupIgnoresBacklog) {
            true => Unindexed::default(),
            false => self.recent.find(parcels, since, last, tail),
        };
        let backlog = self.debts(false, tail, state);
        let unindexed_since = self.progress.bound(state.ledger.ext.indexed.least_owed(&Fences::all()), state);
        let backlogs = Backlogs { backlog, unindexed, unindexed_since, lag: self.lag(state, env) };
        Outcome::Admin(codec::encode(&backlogs).into())
    }

    /// Returns a backlog with no keys. It says whether scans may lack entries which the tail does not have, or which are `unlisted`.
    fn debts(&self, has_unlisted: bool, tail: &Tail, state: &GroupState) -> Backlog {
        let indexed = &state.ledger.ext.indexed;
        let is_in_memory = indexed.since > state.ledger.last_revision() || indexed.since >= tail.first();
        let is_behind = !indexed.debts.is_empty() || !is_in_memory || has_unlisted;
        let owes_since = if state.ledger.ext.needs_another_build() {
            Some(Revision::NONE)
        } else {
            (indexed.build.is_on() && is_behind)
                .then(|| self.progress.bound(indexed.least_owed(&Fences::all()), state))
        };
        Backlog {
            build: indexed.build,
            coverage: state.nodes.coverage().total(),
            keys: Vec::new(),
            owes_since,
            records_left: 0,
            is_blocked: self.is_blocked,
            has_lost_entries: indexed.has_lost_entries,
        }
    }

    fn lag(&self, state: &GroupState, env: &Context) -> Option<Duration> {
        let is_sound =
            self.build == state.ledger.ext.indexed.build && !state.ledger.ext.needs_another_build();
        self.progress.lag(state, env).filter(|_| is_sound && self.build.is_on())
    }

    fn records_left(&self, state: &GroupState) -> u64 {
        let is_building = state.ledger.ext.indexed.least_owed(&Fences::all()) == Revision::NONE;
        let logged = state.ledger.ext.records_to_index.filter(|_| is_building);
        logged.unwrap_or_else(|| count_records_left(self.sorter.as_ref(), &self.read_to, state))
    }

    /// Says how far it has come, for operators. Debts are soon paid, so with some it gives the lag of what was known before them.
    pub fn status(&self, state: &GroupState, env: &Context) -> Option<IndexStatus> {
        let indexed = &state.ledger.ext.indexed;
        (env.format() >= Format::V10 && indexed.build.is_on() && self.build == indexed.build).then(|| {
            let is_building = indexed.least_owed(&Fences::all()) == Revision::NONE;
            IndexStatus {
                records_left: if is_building { self.records_left(state) } else { 0 },
                lag: self.lag(state, env).or(self.progress.last_known_lag(env)),
            }
        })
    }

    /// Reads a page of entries for a lookup. For a reservation it reads users' records instead, once no more can come.
    pub fn read(
        &self,
        build: IndexBuild,
        scan: &Scan,
        state: &mut GroupState,
        env: &mut Env,
    ) -> Result<Outcome, Miss> {
        let own = state.ledger.ext.indexed.build;
        if build.ext.is_reserved {
            return if own > build && own.is_on() {
                // This group has found the whole range vacant.
                Ok(Outcome::Page(Page::default()))
            } else if own >= build && own == self.build && self.is_closed {
                Reader::of(state, env).scan(scan, false)
            } else {
                Ok(Outcome::failed(FailureKind::Busy, "the index's range is not reserved yet"))
            };
        }
        if build != own {
            return Ok(Outcome::failed(FailureKind::Busy, "the index is being turned on or off"));
        }
        if state.ledger.ext.needs_another_build() {
            return Ok(Outcome::failed(
                FailureKind::Busy,
                "the index has lost entries, and is to be built again",
            ));
        }
        Reader::of(state, env).scan(scan, false)
    }
}

/// Returns the oldest debt, if it is of all records and the format lets it be paid in the index's order.
fn debt_to_sort(state: &GroupState) -> Option<&Debt> {
    let oldest = state.ledger.ext.indexed.debts.first();
    oldest.filter(|debt| debt.since == Revision::NONE && state.ledger.format() >= Format::V10)
}

/// What has been read of the oldest debt is not counted again, although its payment is not logged yet and its leaves may grow.
fn count_records_left(sorter: Option<&Sorter>, read_to: &BTreeMap<DebtId, High>, state: &GroupState) -> u64 {
    let Some(oldest) = state.ledger.ext.indexed.debts.first() else { return 0 };
    let (end, unsent) = match sorter.filter(|sorter| sorter.debt == oldest.id) {
        Some(sorter) => (Some(sorter.progress().0), sorter.progress().1),
        None => (read_to.get(&oldest.id), 0),
    };
    let read = end.map(|end| Fences { low: oldest.keys.low.clone(), high: end.clone() });
    let read = read.filter(|keys| keys.high.is_above(&keys.low));
    (records_owed(read, state) + unsent).max(1)
}

/// Returns the first key that the group has in the index's range, if any, or `None` while a leaf is being read.
fn first_key_in_range(state: &GroupState, storage: &mut Storage) -> Option<Option<Key>> {
    let range = super::range(&state.ledger);
    for leaf in state.nodes.overlapping(Level::LEAF, &range) {
        if let Some(first) = leaf.image(&mut storage.pages).ok()?.leaf()?.within(&range).next() {
            return Some(Some(first.key.into()));
        }
    }
    Some(None)
}
