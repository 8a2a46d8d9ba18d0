//! The leader's half of the index: it follows the roster's switch, and sends the entries of its group's records.
//!
//! New records come from the leader's [`Tail`]. All others, as at the start, after an election or in leaves that have been taken
//! over, are debts, and are read from the leaves as a feed would read them.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{Fences, High, Key, Level, Revision};
use rightlink_wire::{Changes, FailureKind, INDEX_START, Op, Outcome, Scan, scan_fields};

use super::outbox::Outbox;
use super::{IndexCommand, entry, hide};
use crate::base::codec;
use crate::base::planted::planted;
use crate::env::Env;
use crate::message::index::Backlog;
use crate::message::query::{Ask, InternalQueryId, Query};
use crate::ops::records::changes::{self, Source};
use crate::ops::records::read::{Miss, Reader};
use crate::ops::records::tail::Tail;
use crate::ops::{Command, Probe, Proposals};
use crate::roster::IndexBuild;
use crate::state::{Debt, DebtId, GroupState, Leaf};
use crate::{Format, Time};

/// New records gather for this long. A lookup does not wait for that.
const GATHER: Duration = Duration::from_millis(200);
/// A round has at most about so many new records. No round begins while so many entries wait, which take some 4 MB.
const MAX_WAITING: usize = 32_768;
/// Debts are paid only while fewer wait, and by at most so many entries and pages a tick.
const WAITING_FOR_DEBTS: usize = 4096;
const PAGES_A_TICK: usize = 8;
const READ_AHEAD_BYTES: usize = 1 << 20;
/// A lookup is given so many of a parcel's recent scans. With more, it waits for the index.
const MAX_RECENT_SCANS: usize = 64;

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
    switching: Option<Probe>,
    is_blocked: bool,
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
        if env.roster.parcel_index() > self.build {
            return self.switch(waiting, state, proposals, env);
        }
        if self.build.is_on() {
            tail.keep(state.ledger.last_revision(), env.now);
            self.outbox.tick();
            self.send_new(tail, state, env);
            self.pay_debts(state, env);
            env.wake_at(env.now);
        }
    }

    #[inline]
    pub fn poll(&mut self, state: &GroupState, proposals: &mut Proposals, env: &mut Env) {
        if self.build.is_on() {
            self.outbox.poll(state.group(), self.build, proposals, env);
        }
    }

    pub fn handle_errand(&mut self, id: InternalQueryId, outcome: &Outcome) {
        self.outbox.handle_errand(id, outcome);
    }

    /// Proposes the roster's build, unless that would take keys from users. Their new writes there are refused already.
    fn switch<'a>(
        &mut self,
        mut waiting: impl Iterator<Item = &'a Query>,
        state: &mut GroupState,
        proposals: &mut Proposals,
        env: &mut Env,
    ) {
        let wanted = env.roster.parcel_index();
        if state.ledger.format() < Format::V8
            || self.switching.is_some_and(|probe| !proposals.has_applied(probe))
        {
            return;
        }
        if wanted.is_on() && !self.build.is_on() && !env.roster.may_have_salvaged_index() {
            let is_in_range = |query: &Query| matches!(&query.ask, Ask::Op(Op::Write { write, .. }) if hide::is_for_range(write));
            let has_keys = has_keys_in_range(state, env);
            self.is_blocked = has_keys == Some(true);
            if has_keys != Some(false) || waiting.any(is_in_range) || proposals.pending().any(is_in_range) {
                return;
            }
        }
        proposals.push(&Command::Index(IndexCommand::Switch(wanted)));
        self.switching = Some(proposals.probe());
    }

    fn send_new(&mut self, tail: &Tail, state: &GroupState, env: &Env) {
        self.sent_to = self.sent_to.max(state.ledger.ext.indexed.since);
        let mut next = state.ledger.last_revision().next();
        if self.sent_to >= next || self.outbox.len() >= MAX_WAITING {
            return;
        }
        if self.sent_to < tail.first() {
            self.sent_to = tail.first();
            self.outbox.push(Vec::new(), IndexCommand::Defer(self.build, self.sent_to));
        } else if env.now >= self.gather_until {
            let mut puts: Vec<_> = tail.puts_since(self.sent_to).map(|put| (put.revision, put.key)).collect();
            if puts.len() > MAX_WAITING {
                next = puts.select_nth_unstable(MAX_WAITING).1.0;
                puts.truncate(MAX_WAITING);
            } else {
                self.gather_until = env.now + GATHER;
            }
            let entries = puts.into_iter().filter_map(|(_, key)| entry::of_record(key)).collect();
            self.outbox.push(entries, IndexCommand::Advance(self.build, next));
            self.sent_to = next;
        }
    }

    /// The newest debts go first. They are small, and would otherwise pile up behind that of a whole build.
    fn pay_debts(&mut self, state: &mut GroupState, env: &mut Env) {
        let debts = state.ledger.ext.indexed.debts.clone();
        self.read_to.retain(|id, _| debts.iter().any(|debt| debt.id == *id));
        let mut pages = 0..PAGES_A_TICK;
        for debt in debts.iter().rev() {
            while let Some(rest) = self.unread_part(debt) {
                if self.outbox.len() >= WAITING_FOR_DEBTS || pages.next().is_none() {
                    return;
                }
                let Some((entries, end)) = read_page(&rest, debt.since, state, env) else { break };
                self.outbox.push(entries, IndexCommand::Pay(self.build, debt.id, end.clone()));
                self.read_to.insert(debt.id, end);
            }
        }
    }

    fn unread_part(&self, debt: &Debt) -> Option<Fences> {
        let from = self.read_to.get(&debt.id).map_or(Some(&debt.keys.low), High::key)?;
        debt.keys.intersect(&Fences::new(from, None))
    }

    /// Answers a lookup's question, whose round has been confirmed.
    pub fn backlog(&self, parcel: &[u8], tail: &Tail, state: &GroupState) -> Outcome {
        let indexed = &state.ledger.ext.indexed;
        let is_wanted =
            |key: &&[u8]| key.ends_with(parcel) && scan_fields(key).is_some_and(|(.., own)| own == parcel);
        let recent = tail.puts_since(indexed.since).map(|put| put.key).filter(is_wanted);
        let keys: Vec<Key> = recent.take(MAX_RECENT_SCANS + 1).map(Key::from).collect();
        let is_in_memory = indexed.since > state.ledger.last_revision() || indexed.since >= tail.first();
        let is_behind = !indexed.debts.is_empty() || !is_in_memory || keys.len() > MAX_RECENT_SCANS;
        let unbuilt = indexed.debts.iter().filter(|debt| parcel.is_empty() && debt.since == Revision::NONE);
        let unbuilt = unbuilt.filter_map(|debt| debt.keys.intersect(&users_keys()));
        let leaves = unbuilt.flat_map(|keys| state.nodes.overlapping(Level::LEAF, &keys));
        let backlog = Backlog {
            build: indexed.build,
            coverage: state.nodes.coverage().total(),
            keys: if planted!(LookupIgnoresBacklog) { Vec::new() } else { keys },
            owes_since: (indexed.build.is_on() && is_behind).then(|| indexed.least_owed(&Fences::all())),
            records_left: leaves.filter_map(|node| node.leaf()).map(|leaf| leaf.size().records as u64).sum(),
            is_blocked: self.is_blocked,
            has_lost_entries: indexed.has_lost_entries,
        };
        Outcome::Admin(codec::encode(&backlog).into())
    }

    /// Reads a page of entries for a lookup.
    pub fn read(
        build: IndexBuild,
        scan: &Scan,
        state: &mut GroupState,
        env: &mut Env,
    ) -> Result<Outcome, Miss> {
        if build != state.ledger.ext.indexed.build {
            return Ok(Outcome::failed(FailureKind::Busy, "the index is being turned on or off"));
        }
        Reader::of(state, env).scan(scan, false)
    }
}

fn users_keys() -> Fences {
    Fences::new(&[], Some(INDEX_START))
}

/// Says whether the group has any record in the index's range, or returns `None` while a leaf is being read.
fn has_keys_in_range(state: &mut GroupState, env: &mut Env) -> Option<bool> {
    let range = entry::range();
    for leaf in state.nodes.overlapping(Level::LEAF, &range) {
        if leaf.image(&mut env.storage.pages).ok()?.leaf()?.within(&range).len() > 0 {
            return Some(true);
        }
    }
    Some(false)
}

/// Returns the entries for the first of these keys that the group serves, and where those keys end. It returns `None` while a
/// leaf is being read.
fn read_page(
    keys: &Fences,
    since: Revision,
    state: &mut GroupState,
    env: &mut Env,
) -> Option<(Vec<Key>, High)> {
    let owed = keys.intersect(&users_keys());
    let Some(extent) = owed.and_then(|owed| state.nodes.extents_within(Level::LEAF, &owed).next()) else {
        return Some((Vec::new(), High::End));
    };
    if since == Revision::NONE {
        let mut bytes = 0;
        for leaf in state.nodes.overlapping(Level::LEAF, &extent).filter_map(|node| node.leaf()) {
            _ = leaf.request_pages(&mut env.storage.pages);
            bytes += Leaf::size(leaf).bytes.max(1024);
            if bytes >= READ_AHEAD_BYTES {
                break;
            }
        }
    }
    let (request, source) = (Changes::since(Scan::of(&extent), since), Source::of(state, &env.roster));
    let Ok(Outcome::Changes(page)) = changes::read(&request, source, false, &mut Reader::of(state, env))
    else {
        return None;
    };
    Some((
        page.records.iter().filter_map(|record| entry::of_record(record.key)).collect(),
        page.covered(&extent).high,
    ))
}
