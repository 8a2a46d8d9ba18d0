//! Paying the debt of a whole build in the index's order, by an external sort.
//!
//! In the order of their records, entries would land all over the index, and each would cost the reading and writing of a leaf.
//! So the leader first reads its records, and writes their entries to its own disk in sorted runs. It then merges those, and sends
//! them [abreast of the other groups](super::pace). It logs how far it has come, so the next leader must sort again but need
//! not send again.

use std::collections::VecDeque;

use rightlink_tree::{Fences, High, Key, Record, Records, Revision};
use rightlink_wire::Outcome;

use super::IndexCommand;
use super::merge::{Merge, Run};
use super::outbox::Outbox;
use super::pace::Pace;
use super::reading::{OwedPage, read_page};
use crate::cluster::load::Budget;
use crate::env::{Context, Env, Storage};
use crate::message::query::InternalQueryId;
use crate::persist::Unread;
use crate::roster::IndexBuild;
use crate::state::entries::Entries;
use crate::state::{DebtId, GroupState, SortedPayment};

/// These are multiples and parts of [`Limits::run_bytes`](crate::Limits::run_bytes). A run has 8 MiB, in pages of 32 KiB, and a query
/// has one such page. A shard that has little memory has less: see [`Sizes`].
const RUN_MULTIPLE: usize = 4;
const PAGE_DIVISOR: usize = 64;
/// So many queries are merged ahead. It is how far the groups can be apart.
const READY_QUERIES: usize = 24;
/// A group has so many queries under way, or fewer if all groups together would then have more than so many. They all send to the
/// same few groups at a time.
const QUERIES_UNDER_WAY: (usize, usize) = (8, 192);
/// One poll takes so many pages through a step, which is under a millisecond.
const PAGES_A_POLL: usize = 2;
/// An entry seldom has less.
const ENTRY_BYTES: usize = 32;

/// The sizes of a sort. Every leader of a node sorts at once, so they shrink with a shard's share of the memory.
struct Sizes {
    run: usize,
    page: usize,
    query: usize,
    ready_queries: usize,
    /// A page of each is in memory. The records beyond them, of which there are up to 100 million before, are sorted afterwards.
    most_runs: usize,
}

impl Sizes {
    fn of(env: &Env) -> Sizes {
        let (cache, query) = (&env.storage.cache, env.limits.run_bytes.div_ceil(PAGE_DIVISOR));
        let run = cache.buffer_of(RUN_MULTIPLE * env.limits.run_bytes);
        let page = cache.buffer_of(query).max(query.div_ceil(4));
        Sizes {
            // Only writing the pieces frees them, so a pause would not end a shortage.
            run: if cache.is_exhausted() { run / 2 } else { run },
            page,
            query,
            ready_queries: cache.buffer_of(READY_QUERIES).max(READY_QUERIES / 4),
            most_runs: (2 * run / page).max(2),
        }
    }
}

pub struct Sorter {
    build: IndexBuild,
    pub debt: DebtId,
    /// The keys whose records have yet to be read, and where those that have been read end.
    unread: Option<Fences>,
    end: High,
    /// An earlier leader has sent the entries below this one. The keys must then end where its did.
    resumes_at: Option<Key>,
    /// What has been read since the last run was begun, and its size.
    pieces: Vec<Run>,
    piece_bytes: usize,
    /// Those pieces while they are being made a run.
    spilling: Option<(Merge, Run)>,
    runs: Vec<Run>,
    merge: Option<Merge>,
    /// The next queries, each with its last entry, and the one that is being filled.
    ready: VecDeque<(Entries, Key)>,
    filling: (Entries, usize),
    /// It has one if it will have a run on disk. Fewer entries need not wait for other groups.
    pace: Option<Pace>,
    awaited: Option<Unread>,
    /// How many records have been read, and how many entries sent by any leader.
    read: u64,
    sent: u64,
}

/// How a sorter's poll has ended.
pub enum Ending {
    GoesOn,
    /// The payment of the keys up to here is in the outbox.
    Paid(High),
    /// One of its pages cannot be read, so it must begin again.
    Spoilt,
}

impl Sorter {
    /// Begins to pay these keys of a debt, or as many as the `earlier` payment was for.
    pub fn new(build: IndexBuild, debt: DebtId, mut keys: Fences, earlier: Option<&SortedPayment>) -> Sorter {
        if let Some(earlier) = earlier {
            keys.high = earlier.end.clone();
        }
        Sorter {
            build,
            debt,
            end: High::Key(keys.low.clone()),
            unread: Some(keys),
            resumes_at: earlier.map(|earlier| earlier.next.clone()),
            pieces: Vec::new(),
            piece_bytes: 0,
            spilling: None,
            runs: Vec::new(),
            merge: None,
            ready: VecDeque::new(),
            filling: Default::default(),
            pace: None,
            awaited: None,
            read: 0,
            sent: 0,
        }
    }

    /// Returns where the keys end that it has read, and how many of their records are left to index. Sorting one counts as a quarter.
    pub fn progress(&self) -> (&High, u64) {
        (&self.end, 3 * self.read.saturating_sub(self.sent) / 4)
    }

    /// Returns a count that grows with each record that it reads, and with each entry that it sends.
    pub fn work(&self) -> u64 {
        self.read + self.sent
    }

    pub fn handle_errand(&mut self, id: InternalQueryId, outcome: &Outcome) {
        self.pace.iter_mut().for_each(|pace| pace.handle_errand(id, outcome));
    }

    /// It only sorts until it `may_send`.
    pub fn poll(
        &mut self,
        may_send: bool,
        outbox: &mut Outbox,
        state: &mut GroupState,
        env: &mut Env,
    ) -> Ending {
        let sizes = Sizes::of(env);
        if self.pace.is_none() && self.read == 0 && state.nodes.total().records * ENTRY_BYTES >= sizes.run {
            // The others must hear of it now, since it may wait long for its machine's budget.
            self.pace = Some(Pace::new(env.now));
        }
        if self.ready.len() < sizes.ready_queries
            && self.merge.as_ref().is_none_or(|merge| !merge.is_done())
            && self.awaited.is_none_or(|unread| !env.storage.pages.is_still(unread))
            && Budget::allows(env)
        {
            self.awaited = None;
            match self.step(&sizes, state, env) {
                Ok(0) => {}
                Ok(pages) => Budget::spend(pages, env),
                Err(Unread::Damaged(_)) => return Ending::Spoilt,
                Err(unread) => self.awaited = Some(unread),
            }
        }
        let is_merged = self.merge.as_ref().is_some_and(Merge::is_done);
        if let Some(pace) = &mut self.pace {
            let last = self.ready.back().map(|(_, last)| last).or(self.resumes_at.as_ref());
            let reach = || {
                if is_merged { High::from_bound(None) } else { High::Key(last.cloned().unwrap_or_default()) }
            };
            let next = self.ready.front().and_then(|(entries, _)| entries.iter().next());
            let is_waiting = may_send && next.is_some_and(|next| !pace.allows(next, env.now));
            pace.poll(state.group(), reach(), is_waiting, env);
        }
        if may_send {
            self.send(outbox, env);
        }
        if is_merged && self.ready.is_empty() {
            outbox.push(&Entries::default(), IndexCommand::Pay(self.build, self.debt, self.end.clone()));
            return Ending::Paid(self.end.clone());
        }
        Ending::GoesOn
    }

    /// Does a little of what comes next, and returns about how many pages that was.
    fn step(&mut self, sizes: &Sizes, state: &mut GroupState, env: &mut Env) -> Result<usize, Unread> {
        if self.merge.is_some() {
            self.fill_queries(sizes, &mut env.storage)
        } else if self.spilling.is_some() {
            self.spill(sizes.page, env)
        } else if self.piece_bytes >= sizes.run {
            self.spilling = Some((Merge::new(std::mem::take(&mut self.pieces)), Run::default()));
            self.piece_bytes = 0;
            self.pace.get_or_insert_with(|| Pace::new(env.now));
            Ok(1)
        } else if let Some(keys) =
            self.unread.clone().filter(|_| self.runs.len() < sizes.most_runs || self.resumes_at.is_some())
        {
            Ok(self.read(&keys, sizes.query, state, env))
        } else {
            self.runs.append(&mut self.pieces);
            self.merge = Some(Merge::new(std::mem::take(&mut self.runs)));
            Ok(1)
        }
    }

    fn read(&mut self, keys: &Fences, page_bytes: usize, state: &mut GroupState, env: &mut Env) -> usize {
        let most_rows = (PAGES_A_POLL * page_bytes).div_ceil(ENTRY_BYTES) as u32;
        let page = read_page(keys, Revision::NONE, most_rows, state, env);
        let Some(OwedPage { entries, records, end }) = page else { return 0 };
        let sorted = entries.sorted();
        let sent =
            sorted.partition_point(|entry| self.resumes_at.as_ref().is_some_and(|next| *entry < &next[..]));
        let piece = records_of(&sorted[sent..]);
        (self.read, self.sent) = (self.read + records as u64, self.sent + sent as u64);
        self.piece_bytes += piece.memory();
        self.pieces.push(Run::in_memory(piece));
        self.unread = end.key().and_then(|end| keys.intersect(&Fences::new(end, None)));
        self.end = end;
        (records * ENTRY_BYTES).div_ceil(page_bytes).clamp(1, PAGES_A_POLL)
    }

    fn spill(&mut self, page_bytes: usize, env: &mut Env) -> Result<usize, Unread> {
        let pages = &mut env.storage.pages;
        let (merge, run) = self.spilling.as_mut().expect("its caller has looked");
        if pages.is_store_busy() || env.net.health.disk_full {
            return Ok(0);
        }
        for _ in 0..PAGES_A_POLL {
            let mut page = Records::with_capacity(page_bytes / ENTRY_BYTES, page_bytes + 128);
            merge.drain(pages, |entry| {
                page.push(Record::new(entry, Some(&[])));
                page.bytes() < page_bytes
            })?;
            run.append(page, pages);
        }
        self.runs.extend(self.spilling.take_if(|(merge, _)| merge.is_done()).map(|(_, run)| run));
        Ok(PAGES_A_POLL)
    }

    fn fill_queries(&mut self, sizes: &Sizes, storage: &mut Storage) -> Result<usize, Unread> {
        let (merge, (entries, bytes)) =
            (self.merge.as_mut().expect("its caller has looked"), &mut self.filling);
        let mut filled = 0;
        while filled < PAGES_A_POLL && self.ready.len() < sizes.ready_queries && !merge.is_done() {
            merge.drain(&mut storage.pages, |entry| {
                entries.push(entry);
                *bytes += entry.len();
                *bytes < sizes.query
            })?;
            let last = entries.iter().last().map(Key::from);
            self.ready.extend(last.map(|last| (std::mem::take(entries), last)));
            (*bytes, filled) = (0, filled + 1);
        }
        Ok(filled)
    }

    fn send(&mut self, outbox: &mut Outbox, env: &Context) {
        let now = env.now;
        let may_go = |first: &[u8]| self.pace.as_ref().is_none_or(|pace| pace.allows(first, now));
        let most = (QUERIES_UNDER_WAY.1 / env.roster.groups.len()).clamp(1, QUERIES_UNDER_WAY.0);
        while outbox.sorted_queries() < most
            && self.ready.front().is_some_and(|(entries, _)| entries.iter().take(1).all(may_go))
        {
            let (entries, last) = self.ready.pop_front().expect("it was just seen");
            let payment = SortedPayment { debt: self.debt, end: self.end.clone(), next: Key::after(&last) };
            let sent = outbox.push_sorted(entries, IndexCommand::PayInPart(self.build, payment));
            (self.sent, self.resumes_at) = (self.sent + sent as u64, Some(last));
        }
    }
}

fn records_of(sorted: &[&[u8]]) -> Records {
    let mut records = Records::with_capacity(sorted.len(), sorted.iter().map(|entry| entry.len() + 4).sum());
    sorted.iter().for_each(|entry| _ = records.push(Record::new(entry, Some(&[]))));
    records
}
