//! One machine's entries.
//!
//! A trail that is too large folds its entries into summaries. It [chooses](super::fold) among those of the largest *shelf*, which
//! holds one kind of act by one certificate. So a flood displaces only its own kind, and still leaves a record of who, when and
//! which keys. A summary only widens, so it too merges in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use rightlink_wire::Stamp;
use xxhash_rust::xxh3::xxh3_64;

use super::fold::{self, is_below, is_summary, widened};
use crate::audit::{Act, AuditEntry, AuditPage, EntryId};
use crate::storage::LogSeq;
use crate::{Format, Start, codec, compat};

/// The bound on the trail's memory, which is about 12,000 usual entries. They take a quarter of that on disk.
/// The summary of a whole shelf does not count. It is the last record of what a certificate did, and only the authority adds shelves.
const MAX_BYTES: usize = 4 << 20;
/// The memory that an entry takes beyond its encoded size.
const OVERHEAD_BYTES: usize = 256;
/// Two trails are compared in so many parts.
pub const BUCKETS: usize = 256;
/// A page ends with the entry that reaches this weight.
const PAGE_BYTES: usize = 256 << 10;
/// A request is compared with so many of the latest entries of its series. Readers drop any repeat that this misses.
const SERIES_DEPTH: usize = 16;

/// The entries that this machine has, with their indexes.
#[derive(Default)]
pub struct AuditTrail {
    entries: BTreeMap<EntryId, AuditEntry>,
    /// By the verified name of the author, and the name of the act.
    shelves: BTreeMap<(String, String), Shelf>,
    by_series: BTreeSet<(u64, EntryId)>,
    buckets: BTreeMap<usize, Bucket>,
    digest: u64,
    /// The weight of the entries that can be folded.
    bytes: usize,
    /// The entries that were added or removed since the last checkpoint.
    unsaved: BTreeSet<EntryId>,
    /// Every entry is on disk once this batch is.
    pub logged_in: LogSeq,
    /// The disk may have lost data, and some machine has not been [asked](super::catch_up) for its entries since.
    pub has_lost_entries: bool,
    last_tick: u64,
    /// No entry needs a newer format.
    format: Format,
}

#[derive(Default)]
struct Shelf {
    /// By their authors' names. Each has the id of the newest entry that was folded into it.
    summaries: BTreeMap<Vec<String>, EntryId>,
    /// The weight of each entry, except for the summary of the whole shelf.
    foldable: BTreeMap<EntryId, usize>,
    foldable_bytes: usize,
}

#[derive(Default)]
struct Bucket {
    digest: u64,
    ids: BTreeSet<EntryId>,
}

impl AuditTrail {
    /// Lists the entries, oldest first.
    pub fn entries(&self) -> impl DoubleEndedIterator<Item = &AuditEntry> {
        self.entries.values()
    }

    pub fn get(&self, id: EntryId) -> Option<&AuditEntry> {
        self.entries.get(&id)
    }

    /// Returns the tick of the next entry that this machine makes.
    pub fn next_tick(&mut self, now: Stamp) -> u64 {
        let newest = self.entries().next_back().map_or(0, |entry| entry.id.tick);
        self.last_tick = (self.last_tick.max(newest) + 1).max(now.0 * EntryId::TICKS_PER_MS);
        self.last_tick
    }

    /// Returns a digest of all the entries, which is zero if there are none.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn digest_of(&self, bucket: usize) -> u64 {
        self.buckets.get(&bucket).map_or(0, |bucket| bucket.digest)
    }

    pub fn entries_of(&self, bucket: usize) -> impl Iterator<Item = &AuditEntry> {
        self.buckets.get(&bucket).into_iter().flat_map(|bucket| &bucket.ids).map(|id| &self.entries[id])
    }

    /// Returns at most so many of the newest entries that are older than `before`.
    pub fn page(&self, before: Option<EntryId>, most: usize) -> AuditPage {
        let older =
            self.entries.range((Unbounded, before.map_or(Unbounded, Excluded))).map(|(_, entry)| entry);
        let mut bytes = 0;
        let fits = |entry: &&AuditEntry| {
            let has_room = bytes < PAGE_BYTES;
            bytes += weight(entry);
            has_room
        };
        AuditPage { digest: self.digest, entries: older.rev().take(most).take_while(fits).cloned().collect() }
    }

    /// Returns an entry that makes this one needless.
    pub fn covering(&self, entry: &AuditEntry) -> Option<&AuditEntry> {
        let [first, last] =
            [0, u64::MAX].map(|end| (entry.series(), EntryId { tick: end, origin: Start(end) }));
        let latest = self.by_series.range(first..=last).rev().take(SERIES_DEPTH);
        let known = latest.map(|(_, id)| &self.entries[id]).find(|known| known.covers(entry))?;
        // Nothing undoes a range delete, and a flood of their retries must not cost a pass over the trail each.
        let is_undone = !matches!(entry.act, Act::Erase(_))
            && self.entries.range(known.id..).any(|(_, later)| later.act.may_undo(&entry.act));
        (!is_undone).then_some(known)
    }

    /// Says whether adding the entry would change nothing.
    pub fn contains(&self, entry: &AuditEntry) -> bool {
        let merged = self.merged(entry.clone());
        self.entries.get(&merged.id) == Some(&merged)
    }

    /// Adds an entry or a summary, and keeps the trail within its bound.
    pub fn insert(&mut self, entry: AuditEntry) {
        self.merge(entry);
        while self.bytes > MAX_BYTES
            && let Some(largest) = self.shelves.values().max_by_key(|shelf| shelf.foldable_bytes)
            && let Some(summary) = fold::busiest(
                largest.foldable.iter().map(|(id, &weight)| (&self.entries[id], weight)).collect(),
            )
        {
            self.merge(summary);
        }
    }

    /// Removes the entries that this format cannot hold. Releases up to `d796e2ab` made such entries for requests that they then refused.
    pub fn confine_to(&mut self, format: Format) {
        if self.format > format {
            let newer = self.entries().filter(|entry| compat::format_of(entry) > format);
            Vec::from_iter(newer.map(|entry| entry.id)).into_iter().for_each(|id| self.remove(id));
            self.format = format;
        }
    }

    /// Hands over what has changed since the last call. An entry that is `None` was removed.
    pub fn take_unsaved(&mut self, mut save: impl FnMut(EntryId, Option<&AuditEntry>)) {
        std::mem::take(&mut self.unsaved).into_iter().for_each(|id| save(id, self.entries.get(&id)));
    }

    /// Returns the entry as it would be kept: as it is, or within a summary.
    fn merged(&self, entry: AuditEntry) -> AuditEntry {
        let Some(shelf) = self.shelves.get(&shelf_of(&entry)) else { return entry };
        let names = names_of(&entry);
        let standing_for_it = |depth| {
            let is_its_own = depth == names.len() && is_summary(&entry);
            shelf.summaries.get(&names[..depth]).filter(|&&id| entry.id <= id || is_its_own)
        };
        (1..=names.len())
            .find_map(standing_for_it)
            .map(|id| widened(&self.entries[id], &entry))
            .unwrap_or(entry)
    }

    fn merge(&mut self, entry: AuditEntry) {
        let mut entry = self.merged(entry);
        if let Some(shelf) = self.shelves.get(&shelf_of(&entry)).filter(|_| is_summary(&entry)) {
            let older = shelf
                .foldable
                .range(..=entry.id)
                .map(|(id, _)| id)
                .chain(shelf.summaries.get(&names_of(&entry)));
            let folded: Vec<_> = older.copied().filter(|id| is_below(&self.entries[id], &entry)).collect();
            entry = folded.iter().fold(entry, |summary, id| widened(&summary, &self.entries[id]));
            folded.into_iter().for_each(|id| self.remove(id));
        }
        self.remove(entry.id);
        self.add(entry);
    }

    fn add(&mut self, entry: AuditEntry) {
        let (id, shelf) = (entry.id, self.shelves.entry(shelf_of(&entry)).or_default());
        if is_summary(&entry) {
            shelf.summaries.insert(names_of(&entry), id);
        }
        if !is_summary(&entry) || entry.author.via.is_some() {
            shelf.foldable.insert(id, weight(&entry));
            shelf.foldable_bytes += weight(&entry);
            self.bytes += weight(&entry);
        }
        self.format = self.format.max(compat::format_of(&entry));
        self.by_series.insert((entry.series(), id));
        self.note_change(&entry).ids.insert(id);
        self.entries.insert(id, entry);
    }

    fn remove(&mut self, id: EntryId) {
        let Some(entry) = self.entries.remove(&id) else { return };
        let shelf = self.shelves.get_mut(&shelf_of(&entry)).expect("every entry is on its shelf");
        let bytes = shelf.foldable.remove(&id).unwrap_or(0);
        shelf.foldable_bytes -= bytes;
        if is_summary(&entry) {
            shelf.summaries.remove(&names_of(&entry));
        }
        self.bytes -= bytes;
        self.by_series.remove(&(entry.series(), id));
        self.note_change(&entry).ids.remove(&id);
    }

    /// Notes that the entry has come or gone, and returns its bucket.
    fn note_change(&mut self, entry: &AuditEntry) -> &mut Bucket {
        let hash = xxh3_64(&codec::encode(entry));
        let bucket = self.buckets.entry(bucket_of(entry)).or_default();
        bucket.digest ^= hash;
        self.digest ^= hash;
        self.unsaved.insert(entry.id);
        bucket
    }
}

pub fn bucket_of(entry: &AuditEntry) -> usize {
    xxh3_64(&codec::encode(&entry.id)) as usize % BUCKETS
}

fn shelf_of(entry: &AuditEntry) -> (String, String) {
    (entry.author.verified_name().into(), entry.act.name().into())
}

fn weight(entry: &AuditEntry) -> usize {
    OVERHEAD_BYTES + codec::encoded_len(entry)
}

fn names_of(entry: &AuditEntry) -> Vec<String> {
    entry.author.names().map(String::from).collect()
}

#[cfg(test)]
mod tests {
    use rightlink_tree::Fences;
    use rightlink_wire::Author;

    use super::*;
    use crate::TimeOfDay;

    fn entry(tick: u64, name: &str, act: Act) -> AuditEntry {
        let (id, author) = (EntryId { tick, origin: Start(1) }, Author::new(name, None));
        AuditEntry { id, time: TimeOfDay(tick), author, request: None, act }
    }

    /// Returns a delete with long bounds, of which 2,000 fill the trail.
    fn erase(tick: u64, name: &str) -> AuditEntry {
        let bound = |number: u64| [&number.to_be_bytes()[..], &[0; 1000]].concat();
        entry(tick, name, Act::Erase(Fences::new(&bound(tick), Some(&bound(tick + 1)))))
    }

    #[test]
    fn a_flood_displaces_only_its_own_kind_and_leaves_a_summary() {
        let mut trail = AuditTrail::default();
        let others = [erase(1, "ann"), entry(2, "proxy", Act::Drain("m1:1".into()))];
        others.iter().for_each(|entry| trail.insert(entry.clone()));
        for tick in 10..5000 {
            let mut entry = erase(tick, &format!("invented-{tick}"));
            entry.author.via = Some("proxy".into());
            trail.insert(entry);
        }
        assert!(trail.entries().map(weight).sum::<usize>() <= MAX_BYTES);
        let kept = Vec::from_iter(trail.entries().cloned());
        assert_eq!(kept[..2], others);
        let Act::Summary { since, keys: Some(keys), .. } = &kept[2].act else { panic!("{:?}", kept[2]) };
        assert_eq!((&kept[2].author.name[..], since.0, kept[2].time.0 + 1), ("proxy", 10, kept[3].time.0));
        assert!((10..=kept[2].time.0).all(|tick| keys.encloses(erase(tick, "").act.keys().unwrap())));
    }

    #[test]
    fn a_command_that_was_undone_covers_no_repeat() {
        let drain =
            |tick| AuditEntry { request: Some((7, 0)), ..entry(tick, "ann", Act::Drain("m1:1".into())) };
        let mut trail = AuditTrail::default();
        trail.insert(drain(1));
        trail.insert(entry(2, "bob", Act::CancelDrain("m2:1".into())));
        assert_eq!(trail.covering(&drain(3)), Some(&drain(1)));
        trail.insert(entry(4, "bob", Act::CancelDrain("m1:1".into())));
        assert_eq!(trail.covering(&drain(5)), None);
    }

    #[test]
    fn the_summaries_of_many_certificates_leave_room_for_new_entries() {
        let mut trail = AuditTrail::default();
        (1..4000).for_each(|tick| trail.insert(erase(tick, &format!("gate-{tick}"))));
        let drain = entry(4000, "ann", Act::Drain("m1:1".into()));
        trail.insert(drain.clone());
        assert_eq!((trail.entries().count(), trail.entries().next_back()), (4000, Some(&drain)));
    }

    fn erase_via(tick: u64, name: &str, proxies: &str) -> AuditEntry {
        let entry = erase(tick, name);
        AuditEntry { author: entry.author.through(proxies), ..entry }
    }

    #[test]
    fn floods_through_a_proxy_fold_no_entry_of_its_other_callers_on_any_machine() {
        let (mut trails, mut rng) =
            ([AuditTrail::default(), AuditTrail::default()], fastrand::Rng::with_seed(1));
        let others = Vec::from_iter(
            (1..30).map(|tick| erase_via(tick, "ann", ["hub", "depot>hub"][tick as usize % 2])),
        );
        others.iter().for_each(|entry| trails[0].insert(entry.clone()));
        for tick in 100..6000 {
            trails[rng.usize(..2)].insert(match rng.u8(..3) {
                0 => erase_via(tick, "gate", "hub"),
                1 => erase_via(tick, "gate", "depot>hub"),
                _ => erase_via(tick, "ann", &format!("invented-{tick}>stolen>hub")),
            });
        }
        for from in [0, 1, 0, 1] {
            Vec::from_iter(trails[from].entries().cloned())
                .into_iter()
                .for_each(|entry| trails[1 - from].insert(entry));
        }
        assert!(trails[0].entries().eq(trails[1].entries()));
        assert!(trails[0].entries().map(weight).sum::<usize>() <= MAX_BYTES);
        assert!(trails[0].entries().take(others.len()).eq(&others));
        let folded =
            trails[0].entries().filter(|entry| is_summary(entry)).map(|entry| names_of(entry).join(" "));
        assert_eq!(
            BTreeSet::from_iter(folded),
            ["hub depot gate", "hub gate", "hub stolen"].map(String::from).into()
        );
    }

    #[test]
    fn full_trails_that_exchange_their_entries_become_equal_and_are_saved_as_they_are() {
        let mut trails = [AuditTrail::default(), AuditTrail::default()];
        let (mut rng, mut rows) = (fastrand::Rng::with_seed(1), BTreeMap::new());
        let mut ticks = Vec::from_iter(0..5000);
        rng.shuffle(&mut ticks);
        ticks
            .into_iter()
            .for_each(|tick| trails[rng.usize(..2)].insert(erase(tick, ["ann", "bob"][rng.usize(..2)])));
        for from in [0, 1, 0, 1] {
            Vec::from_iter(trails[from].entries().cloned())
                .into_iter()
                .for_each(|entry| trails[1 - from].insert(entry));
            trails[0].take_unsaved(|id, entry| _ = rows.insert(id, entry.cloned()));
        }
        assert!(trails[0].entries().eq(trails[1].entries()) && trails[0].digest() == trails[1].digest());
        assert!(trails[0].entries().eq(rows.values().flatten()));
    }
}
