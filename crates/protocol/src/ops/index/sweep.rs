//! Removes the entries of records that retention has removed. They lie all over the index, so its leaves are read in turn. A purge
//! names single entries instead.
//!
//! An entry's age only makes it a candidate, since its record's group may be behind with expiry, or have stopped. It goes once
//! a scan has shown that the record is not there. If the record is put again after that scan, its entry is sent again. That either
//! arrives in time to spare the candidate, or follows the removal in the log.
//!
//! Its work is counted in entries, since one segment has tens of thousands, and it waits for the last of it to be applied.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rightlink_tree::{Fences, GroupId, Key, Level, Point, Version};
use rightlink_wire::{
    INDEX_START, MAX_INDEXED_PARCEL_BYTES, Op, Outcome, Page, Scan, depot_from, index_keys,
};

use super::entry;
use crate::admin::{AdminReply, PurgeProgress};
use crate::base::ids::HandoffNumber;
use crate::env::{Env, Storage};
use crate::message::query::{Ask, InternalQuery, InternalQueryId};
use crate::ops::records::expire::Expiry;
use crate::ops::records::read::{Miss, Reader};
use crate::ops::{Command, Probe, Proposals};
use crate::persist::Unread;
use crate::roster::IndexBuild;
use crate::state::{GroupState, Nodes, read_ahead};
use crate::{Retention, Time, TimeOfDay};

/// So the index is read so many times in a retention, and has that share more entries than there are records.
const PASSES_A_RETENTION: u32 = 8;
const LEAVES_A_TICK: usize = 16;
const ENTRIES_READ_A_TICK: usize = 4096;
/// No more are proposed until these have been applied.
const REMOVALS_AT_ONCE: usize = 512;
/// So many candidates are gathered before their records are looked for, since one scan can settle all those of a depot.
const CANDIDATES_A_BATCH: usize = 8192;
const SCANS_IN_FLIGHT: usize = 32;
const ROWS_A_SCAN: u32 = 16;

#[derive(Default)]
pub struct IndexSweep {
    build: IndexBuild,
    next_pass_at: Time,
    /// Where the pass that is under way goes on.
    cursor: Option<Key>,
    /// The entries of the batch, each with the version of its leaf.
    candidates: BTreeMap<Key, Version>,
    /// The handoffs that the group had taken before it gathered them.
    taken: BTreeMap<GroupId, HandoffNumber>,
    /// The keys of their records, in order, for each depot that has not been asked or that is being asked.
    unasked: Vec<VecDeque<Key>>,
    in_flight: BTreeMap<InternalQueryId, VecDeque<Key>>,
    /// The entries whose records were not there.
    orphans: BTreeSet<Key>,
    removing: Option<Probe>,
    /// The entries that a purge has named. They join the next batch, since a scan that is under way may be older than a later put.
    nominees: BTreeSet<Key>,
}

impl IndexSweep {
    /// Goes on with the current pass, or begins one if it is due. It is given the retention, if that is in force, and the time before
    /// which records may have expired.
    pub fn tick(
        &mut self,
        expiry: Option<(&Retention, TimeOfDay)>,
        state: &mut GroupState,
        proposals: &mut Proposals,
        env: &mut Env,
    ) {
        let build = state.ledger.ext.indexed.build;
        if self.build != build {
            *self = IndexSweep { build, ..IndexSweep::default() };
        }
        // Only while both say that it is on is every key there an entry.
        if !build.is_on() || build != env.roster.parcel_index() {
            return;
        }
        if let Some((retention, _)) = expiry {
            self.next_pass_at = self.next_pass_at.min(env.now + retention.span / PASSES_A_RETENTION);
        }
        if self.removing.is_none_or(|probe| proposals.has_applied(probe)) {
            self.remove_orphans(state, proposals);
        }
        if self.candidates.is_empty() {
            self.taken.clone_from(&state.ledger.handoffs.tally().taken);
        }
        if self.unasked.is_empty() && self.in_flight.is_empty() && self.orphans.is_empty() {
            if let Some((retention, horizon)) = expiry {
                if self.cursor.is_none() && env.now >= self.next_pass_at {
                    let next_pass_at = env.now + retention.span / PASSES_A_RETENTION;
                    (self.cursor, self.next_pass_at) = (Some(INDEX_START.into()), next_pass_at);
                }
                self.gather(
                    |record| retention.has_expired(record, horizon),
                    &mut state.nodes,
                    &mut env.storage,
                );
            }
            let is_urgent = !self.nominees.is_empty();
            for entry in std::mem::take(&mut self.nominees) {
                let leaf = state.nodes.serving(Level::LEAF, Point::At(&entry));
                self.candidates.extend(leaf.map(|leaf| (entry, leaf.header.version)));
            }
            if is_urgent || self.cursor.is_none() || self.candidates.len() >= CANDIDATES_A_BATCH {
                self.sort_by_depot();
            }
        }
        while self.in_flight.len() < SCANS_IN_FLIGHT
            && let Some(records) = self.unasked.pop()
        {
            let keys = Fences::new(&records[0], Some(&entry::end_of_instant(&records[records.len() - 1])));
            let ask = Ask::Op(Op::Scan(Scan { max_rows: ROWS_A_SCAN, ..Scan::of(&keys) }));
            let id = InternalQueryId(env.rng.u64(..));
            env.errands.push(InternalQuery { group: state.group(), id, ask });
            self.in_flight.insert(id, records);
        }
    }

    /// Answers an [`IndexAsk::Sweep`](crate::message::index::IndexAsk::Sweep), whose round has been confirmed.
    pub fn nominate(&mut self, entry: &Key, state: &mut GroupState, env: &mut Env) -> Result<Outcome, Miss> {
        if Reader::of(state, env).get(entry)? == Outcome::Value(None) {
            return Ok(AdminReply::Done.into());
        }
        if self.nominees.len() < CANDIDATES_A_BATCH && entry::record_of(entry).is_some() {
            self.nominees.insert(entry.clone());
        }
        env.hasten_background_work();
        Ok(AdminReply::Purge(PurgeProgress::Waiting("the parcel index still has its entry".into())).into())
    }

    /// Must be called before these entries are proposed for storing.
    pub fn spare(&mut self, entries: &[&[u8]]) {
        if !self.candidates.is_empty() {
            entries.iter().for_each(|&entry| _ = self.candidates.remove(&Key::from(entry)));
        }
    }

    pub fn handle_errand(&mut self, id: InternalQueryId, outcome: &Outcome) {
        let Some(mut records) = self.in_flight.remove(&id) else { return };
        // What a failed scan was to settle is left to the next pass.
        let page = if let Outcome::Page(page) = outcome { Some(page) } else { None };
        let end = page.and_then(|page| page.cursor.as_deref());
        let settled = records.partition_point(|record| end.is_none_or(|end| record[..] < *end));
        for record in records.drain(..settled.max(1)) {
            let entry = entry::of_record(&record).expect("it was made from an entry");
            if page.is_some_and(|page| lacks(page, &record)) {
                self.orphans.insert(entry);
            } else {
                self.candidates.remove(&entry);
            }
        }
        self.unasked.extend(Some(records).filter(|rest| !rest.is_empty()));
    }

    /// Reads the next few leaves for candidates.
    fn gather(&mut self, is_old: impl Fn(&[u8]) -> bool, nodes: &mut Nodes, storage: &mut Storage) {
        let mut reads = 0..ENTRIES_READ_A_TICK;
        for _ in 0..LEAVES_A_TICK {
            let rest =
                self.cursor.take().and_then(|cursor| Fences::new(&cursor, None).intersect(&index_keys()));
            let Some(rest) = rest else { return };
            let Some(keys) =
                nodes.overlapping(Level::LEAF, &rest).find_map(|leaf| leaf.fences().intersect(&rest))
            else {
                return;
            };
            self.cursor = keys.high.key().cloned();
            match nodes.fetch(Point::At(&keys.low), &mut storage.pages, &mut storage.cache) {
                Some((leaf, Ok(records))) => {
                    for entry in records.within(&keys).map(|entry| entry.key) {
                        if self.candidates.len() >= CANDIDATES_A_BATCH || reads.next().is_none() {
                            self.cursor = Some(entry.into());
                            return;
                        }
                        if entry::record_of(entry).is_some_and(|key| is_old(&key)) {
                            self.candidates.insert(entry.into(), leaf.header.version);
                        }
                    }
                }
                Some((_, Err(Unread::Reading(_)))) => {
                    let coming = nodes.overlapping(Level::LEAF, &rest).take(LEAVES_A_TICK);
                    read_ahead(coming.take_while(|leaf| !leaf.is_segment()), &mut storage.pages);
                    self.cursor = Some(keys.low);
                    return;
                }
                // The next pass will come by again.
                Some((_, Err(Unread::Damaged(_)))) | None => {}
            }
        }
    }

    fn sort_by_depot(&mut self) {
        let mut records: Vec<_> =
            self.candidates.keys().filter_map(|entry| entry::record_of(entry)).collect();
        records.sort_unstable();
        let depots = records.chunk_by(|one, next| depot_from(one) == depot_from(next));
        self.unasked = depots.map(|records| records.iter().cloned().collect()).collect();
    }

    /// If the group has taken over leaves, one with another version may have been elsewhere, where an entry was stored again unseen.
    fn remove_orphans(&mut self, state: &GroupState, proposals: &mut Proposals) {
        let has_taken_none = self.taken == state.ledger.handoffs.tally().taken;
        let mut orphans =
            Vec::from_iter(std::iter::from_fn(|| self.orphans.pop_first()).take(REMOVALS_AT_ONCE));
        orphans.retain(|entry| {
            let leaf = state.nodes.serving(Level::LEAF, Point::At(entry));
            self.candidates
                .remove(entry)
                .zip(leaf)
                .is_some_and(|(version, leaf)| has_taken_none || leaf.header.version == version)
        });
        if !orphans.is_empty() {
            proposals.push(&Command::Expire(Expiry::Keys(orphans)));
            self.removing = Some(proposals.probe());
        }
    }
}

/// Whether the page shows that no record has this key, which may have been cut short.
fn lacks(page: &Page, record: &[u8]) -> bool {
    let may_be_cut = entry::parcel_of(record).is_none_or(|parcel| parcel.len() >= MAX_INDEXED_PARCEL_BYTES);
    let is_it = |key: &[u8]| key == record || (may_be_cut && key.starts_with(record));
    !page.rows.iter().map(|(key, _)| key).chain(page.cursor.as_deref()).any(is_it)
}
