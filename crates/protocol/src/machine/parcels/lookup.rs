//! One page of one parcel's scans, in three steps of searches.
//!
//! 1. The parcel's entries are read. They include all that a group had logged as indexed when it answered a round.
//! 2. The record of each scan that the round or an entry has named is read, so an entry whose record has gone shows nothing.
//!    They are read in order, and only about as many at a time as the page has room for.
//! 3. Each receipt that the client presents is checked, unless its group has just answered in the same term. The client gets the
//!    receipts of all that have answered, and so sees which others it should have presented. Those of the round are left out if
//!    it has had them before, with the same [`Terms`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{GroupId, Key, RowsBuilder};
use rightlink_wire::{Gap, Op, Outcome, Receipt, Scan, Seen, Where, Whereabouts};

use super::reason_of;
use super::round::Terms;
use super::watermark::Watermark;
use crate::base::codec;
use crate::base::planted::planted;
use crate::env::Context;
use crate::message::index::{Findings, IndexAsk, ParcelHash};
use crate::message::query::Ask;
use crate::ops::index::Mark;
use crate::ops::index::entry::{self, Position};
use crate::roster::IndexBuild;
use crate::{ClientId, PartyId, Queued, Time};

const SCANS_A_PAGE: usize = 64;
const BYTES_A_PAGE: usize = Scan::MAX_BYTES as usize;

/// While none of its records has been found, each batch of a lookup is so many times the last.
const BATCH_GROWTH: usize = 4;

/// The size that a machine expects of the next scans that it looks up. One large value raises it at once, and small ones soon lower it.
#[derive(Clone, Copy)]
pub struct UsualSize(usize);

impl Default for UsualSize {
    fn default() -> UsualSize {
        UsualSize(BYTES_A_PAGE / 8)
    }
}

impl UsualSize {
    pub fn note(&mut self, outcome: &Outcome) {
        if let Outcome::Value(Some(value)) = outcome {
            self.0 = value.len().max(self.0 - self.0 / 8);
        }
    }
}

/// Tells the search for entries from those for records and for receipts, which are numbered from zero in their order.
pub const OF_ENTRIES: u16 = u16::MAX;

/// Says that in this build a parcel's later scans all have their entries, but for these. A client that forges one can only
/// miss scans, since no position is read unless it [is a scan's](Lookup::add_candidate).
type Proof = (IndexBuild, Vec<Position>);

pub(super) struct Lookup {
    pub asker: (ClientId, u64),
    pub party: PartyId,
    pub request: Where,
    pub seen: Seen,
    pub build: IndexBuild,
    pub deadline: Time,
    /// The searches of this step that have not ended.
    pub awaited: usize,
    /// When they began.
    pub step_began: Time,
    /// How long it has waited for its turn to read.
    pub queued: Duration,
    is_any_answered: bool,
    arrived: Time,
    step: Step,
    /// The scans that may lack their entries.
    unindexed: Vec<Position>,
    /// Why there may be more of those.
    gap: Option<Gap>,
    /// If there may, or no round was awaited: a time before which none of them was acknowledged.
    watermark: Option<Mark>,
    terms: Option<Arc<Terms>>,
    /// The first scans that there may be. One more than a page is kept, as the next page's start.
    candidates: BTreeSet<Position>,
    /// How many of them have been asked for.
    asked: usize,
    found: BTreeMap<Position, Bytes>,
    most_bytes: usize,
    next_page: Option<Position>,
    /// Why one of its own searches has failed.
    failure: Option<String>,
    receipts: BTreeMap<GroupId, Receipt>,
}

#[derive(Clone, Copy)]
enum Step {
    Entries,
    Records,
    Receipts,
}

impl Queued for Box<Lookup> {
    fn id(&self) -> u64 {
        self.asker.1
    }

    fn party(&self, _: ClientId) -> PartyId {
        self.party
    }

    /// It may wait for half of its time. In a long queue, each would otherwise begin to read just before its client gives up.
    fn time_left(&self, now: Time) -> Option<Duration> {
        self.deadline.time_left(now).map(|left| left / 2)
    }

    fn is_begun(&self) -> bool {
        !self.request.cursor.is_empty()
    }

    fn weight(&self) -> usize {
        1
    }
}

impl Lookup {
    pub fn new(
        asker: (ClientId, u64),
        party: PartyId,
        request: Where,
        seen: Seen,
        deadline: Time,
        env: &Context,
    ) -> Lookup {
        Lookup {
            asker,
            party,
            request,
            seen,
            build: env.roster.parcel_index(),
            deadline,
            awaited: 0,
            step_began: env.now,
            queued: Duration::ZERO,
            is_any_answered: false,
            arrived: env.now,
            step: Step::Entries,
            unindexed: Vec::new(),
            gap: None,
            watermark: None,
            terms: None,
            candidates: BTreeSet::new(),
            asked: 0,
            found: BTreeMap::new(),
            most_bytes: BYTES_A_PAGE,
            next_page: None,
            failure: None,
            receipts: BTreeMap::new(),
        }
    }

    /// Returns whether the request has a proof that still holds. One that does not is dropped.
    pub fn take_proof(&mut self) -> bool {
        let proof = Some(&self.request.proof).filter(|proof| !proof.is_empty());
        match proof.and_then(|proof| codec::decode::<Proof>(proof).ok()) {
            Some((build, unindexed)) if build == self.build => self.unindexed = unindexed,
            _ => self.request.proof.clear(),
        }
        !self.request.proof.is_empty()
    }

    /// Returns whether the client accepts an answer that is complete only up to the `watermark`.
    pub fn take_watermark(&mut self, watermark: &Watermark, env: &Context) -> bool {
        let accepts = |mark: &Mark| self.accepts_staleness() && mark.age(env) <= self.request.max_staleness;
        self.watermark = watermark.of(self.build).filter(accepts);
        self.terms = self.watermark.map(|_| watermark.terms().clone());
        self.watermark.is_some()
    }

    fn accepts_staleness(&self) -> bool {
        !self.request.max_staleness.is_zero() && !self.request.parcel.is_empty()
    }

    /// Takes what a round has found. `watermark` is the latest for this lookup's build.
    pub fn take_findings(&mut self, findings: &Findings, terms: &Arc<Terms>, watermark: Option<Mark>) {
        let parcel = ParcelHash::of(&self.request.parcel);
        let gap =
            |reason: &str, complete_until| Gap { reason: reason.into(), complete_until, ..Gap::default() };
        self.unindexed = findings.unindexed.of(parcel).collect();
        let crowded = findings
            .unindexed
            .is_crowded(parcel)
            .then(|| gap("the index is behind", findings.unindexed_since));
        let switched =
            (findings.build != self.build).then(|| gap("the index is being turned on or off", None));
        self.gap = [findings.gap.clone(), switched, crowded]
            .into_iter()
            .flatten()
            .min_by_key(|gap| gap.complete_until);
        self.watermark = watermark.filter(|_| self.gap.is_some() && self.accepts_staleness());
        self.terms = Some(terms.clone());
    }

    pub fn has_candidates(&self) -> bool {
        !self.candidates.is_empty()
    }

    /// Whether no search has been answered, and the one that is still awaited is the last that could give a scan.
    pub fn is_at_last_hope(&self) -> bool {
        !self.is_any_answered
            && self.awaited == 1
            && (matches!(self.step, Step::Records) || !self.has_candidates())
    }

    /// Returns the first searches. The page may have so many bytes of values.
    pub fn begin_reading(&mut self, most_bytes: usize) -> Vec<(u16, Ask)> {
        let asked = Some(self.request.max_bytes as usize).filter(|&asked| asked > 0);
        self.most_bytes = BYTES_A_PAGE.min(most_bytes).min(asked.unwrap_or(usize::MAX));
        (0..self.unindexed.len()).for_each(|place| self.add_candidate(self.unindexed[place]));
        let Where { parcel, cursor, .. } = &self.request;
        Vec::from_iter((!parcel.is_empty()).then(|| self.read_entries(entry::at(parcel, cursor).into())))
    }

    /// Returns the searches of the next step, if there is one.
    pub fn next_step(&mut self, usual: UsualSize, env: &Context) -> Option<Vec<(u16, Ask)>> {
        let asks;
        (self.step, asks) = match self.step {
            Step::Entries | Step::Records => match self.read_records(usual) {
                asks if asks.is_empty() => (Step::Receipts, self.check_receipts(env)),
                asks => (Step::Records, asks),
            },
            Step::Receipts => return None,
        };
        Some(asks)
    }

    /// Returns a further search of the same step, if one is needed.
    pub fn handle_outcome(
        &mut self,
        search: u16,
        outcome: Outcome,
        receipt: Option<Receipt>,
    ) -> Option<(u16, Ask)> {
        self.awaited -= 1;
        self.is_any_answered |= !matches!(outcome, Outcome::Failed(_));
        receipt.into_iter().for_each(|receipt| self.keep(receipt));
        match self.step {
            Step::Entries => return self.handle_entries(outcome),
            Step::Records => self.handle_record(search.into(), outcome),
            Step::Receipts => self.handle_check(search.into(), outcome),
        }
        None
    }

    fn keep(&mut self, receipt: Receipt) {
        let latest = self.receipts.entry(receipt.group).or_insert(receipt);
        *latest = std::cmp::max_by_key(*latest, receipt, |receipt| receipt.index);
    }

    fn note_failure(&mut self, outcome: &Outcome) {
        self.failure.get_or_insert_with(|| reason_of(outcome));
    }

    /// Any twelve bytes can come here, from a proof or from an entry that format 10 made for another table's record.
    fn add_candidate(&mut self, position: Position) {
        if position[..] >= self.request.cursor[..]
            && entry::is_of_scan(&position, &self.request.parcel)
            && self.candidates.insert(position)
            && self.candidates.len() > SCANS_A_PAGE + 1
        {
            self.candidates.pop_last();
        }
    }

    fn read_entries(&self, from: Bytes) -> (u16, Ask) {
        let to = Some(Key::after(&entry::at(&self.request.parcel, &[u8::MAX; size_of::<Position>()])).into());
        let scan = Scan { from, to, reverse: false, max_rows: SCANS_A_PAGE as u32 + 1, max_bytes: 0 };
        (OF_ENTRIES, IndexAsk::Read(self.build, scan).into())
    }

    /// Returns the search for further entries, if those could still be among the first.
    fn handle_entries(&mut self, outcome: Outcome) -> Option<(u16, Ask)> {
        let Outcome::Page(page) = outcome else {
            self.note_failure(&outcome);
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

    /// Returns the searches for as many further records as are likely to fit, or ends the page before them.
    fn read_records(&mut self, usual: UsualSize) -> Vec<(u16, Ask)> {
        if self.candidates.len() > SCANS_A_PAGE {
            self.next_page = self.candidates.pop_last();
        }
        let sizes = || self.found.values().map(Bytes::len);
        let batch = match sizes().max() {
            Some(largest) => self.most_bytes.saturating_sub(sizes().sum()) / largest.max(1),
            None => (self.most_bytes / usual.0.max(1)).max(BATCH_GROWTH * self.asked).max(1),
        };
        let is_in_page = |position: &&Position| self.next_page.is_none_or(|next| **position < next);
        let rest = Vec::from_iter(self.candidates.iter().skip(self.asked).take_while(is_in_page));
        if batch == 0 {
            self.next_page = rest.first().map(|&&first| first).or(self.next_page);
        }
        let get =
            |position| Ask::Op(Op::Get { key: entry::record_at(position, &self.request.parcel).into() });
        let asks = Vec::from_iter((self.asked as u16..).zip(rest.into_iter().take(batch).map(get)));
        self.asked += asks.len();
        asks
    }

    fn handle_record(&mut self, candidate: usize, outcome: Outcome) {
        let position = *self.candidates.iter().nth(candidate).expect("each search is for a candidate");
        match outcome {
            _ if self.next_page.is_some_and(|next| position >= next) => {}
            Outcome::Value(value) => self.found.extend(value.map(|value| (position, value))),
            failure => self.note_failure(&failure),
        }
        while self.found.len() > 1 && self.found.values().map(Bytes::len).sum::<usize>() > self.most_bytes {
            self.next_page = self.found.pop_last().map(|(position, _)| position);
        }
    }

    fn check_receipts(&mut self, env: &Context) -> Vec<(u16, Ask)> {
        if let Some(terms) = self.terms.clone() {
            if terms.digest == self.request.known_terms {
                let presented = self.seen.receipts().iter().filter_map(|receipt| terms.of(receipt.group));
                Vec::from_iter(presented).into_iter().for_each(|receipt| self.keep(receipt));
            } else {
                terms.receipts.iter().for_each(|&receipt| self.keep(receipt));
            }
        }
        let is_due = |receipt: &Receipt| {
            env.roster.groups.contains_key(&receipt.group)
                && self.receipts.get(&receipt.group).is_none_or(|given| given.hash != receipt.hash)
        };
        let due = (0..).zip(self.seen.receipts()).filter(|(_, receipt)| is_due(receipt));
        due.map(|(search, &receipt)| (search, Ask::CheckReceipt(receipt))).collect()
    }

    /// If a receipt could not be checked, its group's new one is withheld. The client would take that for an acceptance. An answer
    /// that goes by the watermark must not need that group, so it is only given no terms, and the client asks again next time.
    fn handle_check(&mut self, presented: usize, outcome: Outcome) {
        let group = self.seen.receipts()[presented].group;
        if matches!(outcome, Outcome::Failed(_)) && self.receipts.remove(&group).is_some() {
            if self.watermark.is_some() { self.terms = None } else { self.note_failure(&outcome) }
        }
    }

    /// Returns for how long before the request the answer may lack scans, if that is known.
    ///
    /// The clock is read only now, when the groups have been heard. It may have stood still before, and has caught up with theirs.
    fn staleness(&self, env: &Context) -> Option<Duration> {
        match self.watermark {
            _ if self.failure.is_some() || !self.accepts_staleness() || !self.request.proof.is_empty() => {
                None
            }
            Some(watermark) => Some(watermark.age(env).saturating_sub(env.now - self.arrived)),
            None => self.gap.is_none().then_some(Duration::ZERO),
        }
    }

    fn proof(&self) -> Option<Bytes> {
        let next_page = self.next_page?;
        let is_later = |position: &Position| *position >= next_page && !planted!(ProofForgetsBacklog);
        let proof: Proof = (self.build, self.unindexed.iter().copied().filter(is_later).collect());
        Some(Bytes::from(codec::encode(&proof))).filter(|proof| proof.len() <= Where::MAX_PROOF_BYTES)
    }

    pub fn into_outcome(mut self, env: &Context) -> Outcome {
        let (staleness, behind) = (self.staleness(env), self.gap.clone());
        let unexplained = |reason| Gap { reason, ..Gap::default() };
        let gap = match (self.failure.take(), staleness) {
            (Some(_), _) if behind.as_ref().is_some_and(|gap| gap.complete_until.is_none()) => behind,
            (Some(reason), _) => Some(unexplained(reason)),
            (None, Some(staleness)) if staleness <= self.request.max_staleness => None,
            (None, Some(_)) => behind.or(Some(unexplained("the index is behind".into()))),
            (None, None) => behind,
        };
        let mut scans = RowsBuilder::default();
        for (position, value) in &self.found {
            scans.push(&entry::record_at(position, &self.request.parcel), value);
        }
        let is_whole = gap.is_none();
        Outcome::Whereabouts(Box::new(Whereabouts {
            scans: scans.finish(),
            cursor: self.next_page.map(|position| Bytes::copy_from_slice(&position)),
            gap,
            staleness,
            proof: self.proof().filter(|_| is_whole).unwrap_or_default(),
            terms: self.terms.filter(|_| self.gap.is_none() && is_whole).map_or(0, |terms| terms.digest),
            receipts: self.receipts.into_values().collect(),
        }))
    }
}
