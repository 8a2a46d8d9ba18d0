//! Removes the entries of records that retention has removed. They lie all over the index, so its leaves are read in turn.
//!
//! An entry's age only makes it a candidate, since its record's group may be behind with expiry, or have stopped. It goes once
//! a scan has shown that the record is not there. If the record is put again after that scan, its entry is sent again. That either
//! arrives in time to spare the candidate, or follows the removal in the log.

use std::collections::{BTreeMap, VecDeque};

use rightlink_tree::{Fences, Key, Level, Point, Version};
use rightlink_wire::{INDEX_START, Op, Outcome, Page, Scan, depot_and_time};

use super::entry;
use crate::env::Env;
use crate::message::query::{Ask, InternalQuery, InternalQueryId};
use crate::ops::records::expire::Expiry;
use crate::ops::{Command, Proposals};
use crate::persist::Unread;
use crate::roster::IndexBuild;
use crate::state::{GroupState, Nodes, read_ahead};
use crate::{Retention, Time, TimeOfDay};

/// So the index is read so many times in a retention, and has that share more entries than there are records.
const PASSES_A_RETENTION: u32 = 8;
const LEAVES_A_TICK: usize = 16;
const KEYS_A_COMMAND: usize = 512;
/// About so many candidates are gathered before their records are looked for, since one scan can settle all those of a depot.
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
    /// The keys of their records, in order, for each depot that has not been asked or that is being asked.
    unasked: Vec<VecDeque<Key>>,
    in_flight: BTreeMap<InternalQueryId, VecDeque<Key>>,
    /// The entries whose records were not there.
    orphans: Vec<Key>,
}

impl IndexSweep {
    /// Goes on with the current pass, or begins one if it is due. What is dated before `horizon` may have expired.
    pub fn tick(
        &mut self,
        retention: &Retention,
        horizon: TimeOfDay,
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
        self.remove_orphans(&state.nodes, proposals);
        let period = retention.span / PASSES_A_RETENTION;
        self.next_pass_at = self.next_pass_at.min(env.now + period);
        if self.unasked.is_empty() && self.in_flight.is_empty() {
            if self.cursor.is_none() && env.now >= self.next_pass_at {
                (self.cursor, self.next_pass_at) = (Some(INDEX_START.into()), env.now + period);
            }
            self.gather(|record| retention.has_expired(record, horizon), &mut state.nodes, env);
            if self.cursor.is_none() || self.candidates.len() >= CANDIDATES_A_BATCH {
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

    /// Must be called before these entries are proposed for storing.
    pub fn spare(&mut self, entries: &[Key]) {
        entries.iter().for_each(|entry| _ = self.candidates.remove(entry));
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
                self.orphans.push(entry);
            } else {
                self.candidates.remove(&entry);
            }
        }
        self.unasked.extend(Some(records).filter(|rest| !rest.is_empty()));
    }

    /// Reads the next few leaves for candidates.
    fn gather(&mut self, is_old: impl Fn(&[u8]) -> bool, nodes: &mut Nodes, env: &mut Env) {
        for _ in 0..LEAVES_A_TICK {
            let Some(rest) = self.cursor.take().map(|cursor| Fences::new(&cursor, None)) else { return };
            let Some(keys) =
                nodes.overlapping(Level::LEAF, &rest).find_map(|leaf| leaf.fences().intersect(&rest))
            else {
                return;
            };
            self.cursor = keys.high.key().cloned();
            match nodes.fetch(Point::At(&keys.low), &mut env.storage.pages, &mut env.storage.cache) {
                Some((leaf, Ok(records))) => {
                    let entries = records.within(&keys).map(|entry| entry.key);
                    let old = entries.filter(|entry| entry::record_of(entry).is_some_and(|key| is_old(&key)));
                    self.candidates.extend(old.map(|entry| (entry.into(), leaf.header.version)));
                }
                Some((_, Err(Unread::Reading(_)))) => {
                    let coming = nodes.overlapping(Level::LEAF, &rest).take(LEAVES_A_TICK);
                    read_ahead(coming.take_while(|leaf| !leaf.is_segment()), &mut env.storage.pages);
                    self.cursor = Some(keys.low);
                    return;
                }
                // The next pass will come by again.
                Some((_, Err(Unread::Damaged(_)))) | None => {}
            }
            if self.candidates.len() >= CANDIDATES_A_BATCH {
                return;
            }
        }
    }

    fn sort_by_depot(&mut self) {
        let mut records: Vec<_> =
            self.candidates.keys().filter_map(|entry| entry::record_of(entry)).collect();
        records.sort_unstable();
        let depots = records.chunk_by(|one, next| depot_and_time(one).0 == depot_and_time(next).0);
        self.unasked = depots.map(|records| records.iter().cloned().collect()).collect();
    }

    /// A leaf with another version may have been in another group, where an entry was stored again unseen.
    fn remove_orphans(&mut self, nodes: &Nodes, proposals: &mut Proposals) {
        let mut orphans = std::mem::take(&mut self.orphans);
        orphans.retain(|entry| {
            let leaf = nodes.serving(Level::LEAF, Point::At(entry));
            self.candidates
                .remove(entry)
                .zip(leaf)
                .is_some_and(|(version, leaf)| leaf.header.version == version)
        });
        orphans.sort_unstable();
        for keys in orphans.chunks(KEYS_A_COMMAND) {
            proposals.push(&Command::Expire(Expiry::Keys(keys.to_vec())));
        }
    }
}

/// Whether the page shows that no record has this key, which may have been cut short.
fn lacks(page: &Page, record: &[u8]) -> bool {
    !page.rows.iter().map(|(key, _)| key).chain(page.cursor.as_deref()).any(|key| key.starts_with(record))
}
