//! Looking a parcel up for a client, in four steps of searches.
//!
//! 1. Every group says which of the parcel's scans it has yet to index. The step ends once the keys of those that have answered
//!    tile the key space, so a leaf that is between two groups shows as a gap.
//! 2. The parcel's entries are read. They include all that a group had logged as indexed when it answered.
//! 3. The record of each scan that either step has named is read, so an entry whose record has gone shows nothing.
//! 4. Each receipt that the client presents is checked, unless its group has just answered in the same term. The client gets the
//!    receipts of all that have answered, and so sees which others it should have presented.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rightlink_tree::{Fences, GroupId, Key, Revision, RowsBuilder};
use rightlink_wire::{
    Failure, FailureKind, Gap, Op, Outcome, Reason, Receipt, Scan, Seen, Where, Whereabouts, words,
};

use crate::base::codec;
use crate::base::coverage::Coverage;
use crate::base::identity::history::Prefix;
use crate::env::Env;
use crate::message::index::{Backlog, IndexAsk};
use crate::message::query::Ask;
use crate::ops::index::entry::{self, Position};
use crate::replica::identity::receipts::report_rollback;
use crate::roster::{IndexBuild, RecoveryNumber, Stage, is_roster_group};
use crate::routing::{LookupId, Owner};
use crate::{ClientId, PartyId};

/// The lookups under way ask at most so many groups between them.
const MAX_QUESTIONS: usize = 8192;
const MAX_LOOKUPS: usize = 256;
const SCANS_A_PAGE: usize = 64;
const BYTES_A_PAGE: usize = Scan::MAX_BYTES as usize;

#[derive(Default)]
pub struct ParcelLookups {
    last: LookupId,
    active: BTreeMap<LookupId, Lookup>,
    /// The searches that the machine has yet to begin.
    wanted: Vec<(Owner, Ask, Seen)>,
}

struct Lookup {
    asker: (ClientId, u64),
    party: PartyId,
    request: Where,
    seen: Seen,
    build: IndexBuild,
    step: Step,
    /// The searches of this step that have not ended.
    awaited: usize,
    /// The sum of the checksums of the groups that have answered.
    coverage: u32,
    /// Why one of the others has not.
    silence: Option<String>,
    /// The first scans that there may be. One more than a page is kept, as the next page's start.
    candidates: BTreeSet<Position>,
    found: BTreeMap<Position, Bytes>,
    next_page: Option<Position>,
    gap: Option<Gap>,
    receipts: BTreeMap<GroupId, Receipt>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Backlogs,
    Entries,
    Records,
    Receipts,
}

/// Tells a lookup's searches apart. Those for records and for receipts are numbered from zero, in their order.
const OF_BACKLOG: u16 = u16::MAX;
const OF_ENTRIES: u16 = u16::MAX - 1;

impl ParcelLookups {
    pub fn begin(
        &mut self,
        asker: (ClientId, u64),
        party: PartyId,
        request: Where,
        seen: Seen,
        env: &mut Env,
    ) {
        let build = env.roster.parcel_index();
        if !build.is_on() && !request.parcel.is_empty() {
            let reason =
                "the parcel index is off. An operator can turn it on with `rightlink set parcel-index on`";
            return env.reply(asker.0, asker.1, Outcome::failed(FailureKind::Invalid, reason));
        }
        if self.active.len() >= MAX_LOOKUPS.min(MAX_QUESTIONS.div_ceil(env.roster.groups.len())) {
            let reason = "this machine is looking up as many parcels as it can";
            return env.reply(asker.0, asker.1, Outcome::failed(FailureKind::Busy, reason));
        }
        // The groups that this roster lists may have been given up.
        if RecoveryNumber::from(seen.recovery) > env.roster.recoveries() {
            let reason = format!("this machine has not heard of recovery {}", seen.recovery);
            let failure = Failure { may_be_cut_off: true, ..Failure::new(FailureKind::Unavailable, reason) };
            return env.reply(asker.0, asker.1, Outcome::Failed(failure));
        }
        let is_lost = |receipt: &&Receipt| env.roster.has_retired_without(receipt.group, Prefix::of(receipt));
        if let Some(lost) = seen.receipts().iter().find(is_lost) {
            let refusal = report_rollback(Some((env.me, party)), &seen, lost.group, env);
            return env.reply(asker.0, asker.1, refusal);
        }
        self.last.0 += 1;
        let groups = env
            .roster
            .groups
            .iter()
            .filter(|&(&group, entry)| !is_roster_group(group) && entry.stage != Stage::Unborn);
        let asks = groups
            .map(|(&group, _)| (OF_BACKLOG, ask(IndexAsk::Backlog(group, request.parcel.clone()))))
            .collect();
        let (coverage, silence, candidates, found, next_page, gap) = Default::default();
        let lookup = Lookup {
            asker,
            party,
            request,
            seen,
            build,
            step: Step::Backlogs,
            awaited: 0,
            coverage,
            silence,
            candidates,
            found,
            next_page,
            gap,
            receipts: BTreeMap::new(),
        };
        self.proceed(self.last, lookup, asks, env);
    }

    /// Ends a lookup that has no scan to give, because this search could not reach its entries. Returns whom to give the
    /// failure. Its client then asks other machines, as it does for any request.
    pub fn end_if_fruitless(
        &mut self,
        id: LookupId,
        search: u16,
        outcome: &mut Outcome,
    ) -> Option<(ClientId, u64)> {
        let Outcome::Failed(failure) = outcome else { return None };
        if search != OF_ENTRIES
            || failure.kind != FailureKind::Unavailable
            || !self.active.get(&id)?.candidates.is_empty()
        {
            return None;
        }
        failure.message = format!("{}: {}", words::ENTRIES_UNREAD, failure.message);
        (failure.reason, failure.range) = (Reason::EntriesUnread, None);
        self.active.remove(&id).map(|lookup| lookup.asker)
    }

    pub fn take_wanted(&mut self) -> Vec<(Owner, Ask, Seen)> {
        std::mem::take(&mut self.wanted)
    }

    pub fn handle_outcome(
        &mut self,
        id: LookupId,
        search: u16,
        outcome: Outcome,
        receipt: Option<Receipt>,
        env: &mut Env,
    ) {
        let Some(mut lookup) = self.active.remove(&id) else { return };
        if matches!(&outcome, Outcome::Failed(failure) if failure.kind == FailureKind::RolledBack) {
            return env.reply(lookup.asker.0, lookup.asker.1, outcome);
        }
        if let Some(receipt) = receipt.filter(|_| search != OF_BACKLOG || lookup.step == Step::Backlogs) {
            let latest = lookup.receipts.entry(receipt.group).or_insert(receipt);
            *latest = std::cmp::max_by_key(*latest, receipt, |receipt| receipt.index);
        }
        let mut asks = Vec::new();
        match (lookup.step, search) {
            (Step::Backlogs, _) => lookup.handle_backlog(outcome),
            (_, OF_BACKLOG) => {}
            (Step::Entries, _) => asks.extend(lookup.handle_entries(outcome)),
            (Step::Records, _) => lookup.handle_record(search.into(), outcome),
            (Step::Receipts, _) => lookup.handle_check(search.into(), outcome),
        }
        self.proceed(id, lookup, asks, env);
    }

    /// Begins these searches, or the next step if none is awaited. After the last it replies.
    fn proceed(&mut self, id: LookupId, mut lookup: Lookup, mut asks: Vec<(u16, Ask)>, env: &mut Env) {
        while lookup.awaited + asks.len() == 0 {
            (lookup.step, asks) = match lookup.step {
                Step::Backlogs => (Step::Entries, lookup.end_backlogs()),
                Step::Entries => (Step::Records, lookup.end_entries()),
                Step::Records => (Step::Receipts, lookup.check_receipts(env)),
                Step::Receipts => return env.reply(lookup.asker.0, lookup.asker.1, lookup.into_outcome()),
            };
        }
        lookup.awaited += asks.len();
        self.wanted.extend(
            asks.into_iter()
                .map(|(search, ask)| (Owner::Lookup(id, search, lookup.party), ask, lookup.seen.clone())),
        );
        self.active.insert(id, lookup);
        env.wake_at(env.now);
    }
}

fn ask(ask: IndexAsk) -> Ask {
    Ask::Index(Box::new(ask))
}

fn reason_of(outcome: &Outcome) -> String {
    if let Outcome::Failed(failure) = outcome {
        failure.message.clone()
    } else {
        "an answer did not fit".into()
    }
}

impl Lookup {
    fn is_covered(&self) -> bool {
        let mut all = Coverage::default();
        all.insert(&Fences::all());
        self.coverage == all.total()
    }

    /// Notes that scans may be missing, of those that were written from the time `since` on, which a backlog gives in nanoseconds.
    fn note_gap(&mut self, reason: String, since: Revision) -> &mut Gap {
        let until = (since > Revision::OF_FORMAT_7).then_some(since.0 / 1000);
        let gap = self.gap.get_or_insert(Gap { complete_until: Some(u64::MAX), ..Gap::default() });
        if until < gap.complete_until {
            (gap.complete_until, gap.reason) = (until, reason);
        }
        gap
    }

    fn add_candidate(&mut self, position: Position) {
        if position[..] >= self.request.cursor[..]
            && self.candidates.insert(position)
            && self.candidates.len() > SCANS_A_PAGE + 1
        {
            self.candidates.pop_last();
        }
    }

    fn handle_backlog(&mut self, outcome: Outcome) {
        self.awaited -= 1;
        let backlog =
            if let Outcome::Admin(answer) = &outcome { codec::decode::<Backlog>(answer).ok() } else { None };
        let Some(Backlog { build, coverage, keys, owes_since, records_left, is_blocked, has_lost_entries }) =
            backlog
        else {
            self.silence = Some(reason_of(&outcome));
            return;
        };
        keys.iter().for_each(|key| self.add_candidate(entry::position_of_record(key)));
        if is_blocked {
            let reason = "the index cannot start, since there are keys that begin with eight bytes of 0xff";
            *self.note_gap(String::new(), Revision::NONE) =
                Gap { reason: reason.into(), is_blocked, ..Gap::default() };
        } else if coverage != 0 && build != self.build {
            self.note_gap("the index is being turned on or off".into(), Revision::NONE);
        } else if has_lost_entries {
            self.note_gap(
                "a damaged leaf of the index was given up, so turn the index off and on".into(),
                Revision::NONE,
            );
        } else if let Some(since) = owes_since.filter(|_| coverage != 0) {
            let reason =
                if since == Revision::NONE { "the index is being built" } else { "the index is behind" };
            self.note_gap(reason.into(), since).records_left += records_left;
        }
        self.coverage = self.coverage.wrapping_add(coverage);
        if self.is_covered() {
            self.awaited = 0;
        }
    }

    fn end_backlogs(&mut self) -> Vec<(u16, Ask)> {
        if !self.is_covered() {
            let reason = self.silence.take().unwrap_or("keys are moving between two groups".into());
            let gap = self.note_gap(String::new(), Revision::NONE);
            gap.reason = if gap.is_blocked { std::mem::take(&mut gap.reason) } else { reason };
        }
        let Where { parcel, cursor, .. } = &self.request;
        (!parcel.is_empty())
            .then(|| self.read_entries(entry::at(parcel, cursor).into()))
            .into_iter()
            .collect()
    }

    fn read_entries(&self, from: Bytes) -> (u16, Ask) {
        let to = Some(Key::after(&entry::at(&self.request.parcel, &[u8::MAX; size_of::<Position>()])).into());
        let scan = Scan { from, to, reverse: false, max_rows: SCANS_A_PAGE as u32 + 1, max_bytes: 0 };
        (OF_ENTRIES, ask(IndexAsk::Read(self.build, scan)))
    }

    /// Returns the search for further entries, if those could still be among the first.
    fn handle_entries(&mut self, outcome: Outcome) -> Option<(u16, Ask)> {
        self.awaited -= 1;
        let Outcome::Page(page) = outcome else {
            self.note_gap(reason_of(&outcome), Revision::NONE);
            return None;
        };
        page.rows
            .iter()
            .filter_map(|(key, _)| entry::position_of_entry(key))
            .for_each(|at| self.add_candidate(at));
        let last_wanted =
            self.candidates.iter().nth(SCANS_A_PAGE).map(|last| entry::at(&self.request.parcel, last));
        let cursor = page.cursor.filter(|cursor| last_wanted.is_none_or(|last| cursor[..] <= last[..]))?;
        Some(self.read_entries(cursor))
    }

    fn end_entries(&mut self) -> Vec<(u16, Ask)> {
        if self.candidates.len() > SCANS_A_PAGE {
            self.next_page = self.candidates.pop_last();
        }
        let get =
            |position| Ask::Op(Op::Get { key: entry::record_at(position, &self.request.parcel).into() });
        (0..).zip(self.candidates.iter().map(get)).collect()
    }

    fn handle_record(&mut self, candidate: usize, outcome: Outcome) {
        self.awaited -= 1;
        let position = *self.candidates.iter().nth(candidate).expect("each search is for a candidate");
        match outcome {
            _ if self.next_page.is_some_and(|next| position >= next) => {}
            Outcome::Value(value) => self.found.extend(value.map(|value| (position, value))),
            failure => _ = self.note_gap(reason_of(&failure), Revision::NONE),
        }
        let most = match self.request.max_bytes {
            0 => BYTES_A_PAGE,
            asked => BYTES_A_PAGE.min(asked as usize),
        };
        while self.found.len() > 1 && self.found.values().map(Bytes::len).sum::<usize>() > most {
            self.next_page = self.found.pop_last().map(|(position, _)| position);
        }
    }

    fn check_receipts(&self, env: &Env) -> Vec<(u16, Ask)> {
        let is_due = |receipt: &Receipt| {
            env.roster.groups.contains_key(&receipt.group)
                && self.receipts.get(&receipt.group).is_none_or(|given| given.hash != receipt.hash)
        };
        let due = (0..).zip(self.seen.receipts()).filter(|(_, receipt)| is_due(receipt));
        due.map(|(search, &receipt)| (search, Ask::CheckReceipt(receipt))).collect()
    }

    /// If a receipt could not be checked, its group's new one is withheld. The client would take that for an acceptance.
    fn handle_check(&mut self, presented: usize, outcome: Outcome) {
        self.awaited -= 1;
        let group = self.seen.receipts()[presented].group;
        if matches!(outcome, Outcome::Failed(_)) && self.receipts.remove(&group).is_some() {
            self.note_gap(reason_of(&outcome), Revision::NONE);
        }
    }

    fn into_outcome(self) -> Outcome {
        let mut scans = RowsBuilder::default();
        for (position, value) in &self.found {
            scans.push(&entry::record_at(position, &self.request.parcel), value);
        }
        let cursor = self.next_page.map(|position| Bytes::copy_from_slice(&position));
        let receipts = self.receipts.into_values().collect();
        Outcome::Whereabouts(Box::new(Whereabouts { scans: scans.finish(), cursor, gap: self.gap, receipts }))
    }
}
