//! The bound on the leaves in memory, and through them on all of a machine's memory.

use std::collections::VecDeque;

use rightlink_tree::{GroupId, Key, Point};

use super::parts::Parts;
use crate::Limits;
use crate::admin::MetadataUse;
use crate::storage::PageId;
use crate::storage::segment::PagePart;

/// What a machine may use besides its cache: for connections, logs, unsaved leaves, the heap's gaps, and an entry for
/// every leaf. Whatever goes beyond this is taken from the cache. It leaves a margin below the 256 MiB that are
/// promised, since the cache is a little late to give way.
const OVERHEAD_BYTES: usize = 200 << 20;
/// Writes are held back this far before the machine runs out of memory that the cache can give up. What it has accepted
/// by then still grows, as entries become leaves and pages, and few of those fit the gaps left by evicted leaves.
const RESERVE_BYTES: usize = 64 << 20;
/// An entry that has just been accepted may come to take so many times its size. It is copied into the log's batch and frame, into
/// its leaf, and several times into a checkpoint that finds it unapplied.
const COPIES_TO_COME: usize = 8;
/// However short of memory a machine is, so much may wait for its log.
const LEAST_UNSYNCED_BYTES: usize = 2 << 20;
/// The cache keeps at least one part in so many. With less, the machine would only read the same leaves again.
const LEAST_SHARE: usize = 4;
/// Bounds a poll's work when the limit has just fallen, or when every leaf in the queue has a second chance.
const VISITS_A_TRIM: usize = 64;
/// Some leaves stay, so it takes several visits to make room for a new one.
const VISITS_AN_ADMISSION: usize = 4;
/// A full cache takes a leaf for one cold read in so many. So a leaf that is read often soon enters, and those that are read once
/// push little out. Reading a whole leaf costs about as much as ten excerpts.
const COLD_READS_AN_ADMISSION: u32 = 64;
/// A cache that has room pushes nothing out. Its whole leaves may then cost about as much as its excerpts do.
const COLD_READS_WITH_ROOM: u32 = 8;
/// The disk may keep pages' directories in memory, up to one part in so many of the cache's size.
const DIRECTORIES_SHARE: usize = 8;
/// What a part takes besides its records: its entries here, and its fences.
const PART_BYTES: usize = 192;

/// What holds a cached image.
enum Holder {
    Leaf(GroupId),
    /// The cache itself, which has the image as a part of this page.
    Page(PageId),
}

/// A second-chance queue of the leaves that are both in memory and on disk. The leaves keep their own
/// records; this only decides who lets go of them. An entry may outlive its leaf, which errs on the side of
/// using less memory. Only the leaves of segments, which have no entry of their own, are kept here.
pub struct Cache {
    queue: VecDeque<(Holder, Key, usize)>,
    /// Each with whether it was read since the cache last looked.
    parts: Parts<bool>,
    bytes: usize,
    /// What leaves keep of their upper pages. That saves a read for far less than an image does, so images give way to it.
    upper_bytes: usize,
    cold_reads: u32,
    /// As the operator set it, for all the node's shards together.
    node_size: usize,
    shards: usize,
    /// All the memory besides the cache, by the last reading. It is `None` if the driver takes no readings.
    measured_bytes: Option<usize>,
    unsynced_bytes: usize,
    admitted_since_trim: usize,
    metadata_bytes: usize,
    /// That of the node's other shards together, if the driver tells it.
    metadata_bytes_elsewhere: Option<usize>,
    /// What those leave unused of their parts of the cache. This one may fill it until they want it.
    unused_elsewhere: usize,
}

impl Cache {
    pub fn new(size: usize) -> Cache {
        Cache {
            queue: VecDeque::new(),
            parts: Parts::default(),
            bytes: 0,
            upper_bytes: 0,
            cold_reads: 0,
            node_size: size,
            shards: 1,
            measured_bytes: None,
            unsynced_bytes: 0,
            admitted_since_trim: 0,
            metadata_bytes: 0,
            metadata_bytes_elsewhere: None,
            unused_elsewhere: 0,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.upper_bytes
    }

    /// Takes the memory of the upper pages that the machine's leaves keep.
    pub fn handle_uppers(&mut self, bytes: usize) {
        self.upper_bytes = bytes;
    }

    /// They may take no more than the share that the cache always has, since they give way slowly.
    pub fn has_room_for_uppers(&self) -> bool {
        self.upper_bytes < (self.size() / LEAST_SHARE).min(self.limit() / 2)
    }

    /// Returns how much memory the disk may use for pages' directories. It is measured among the other uses.
    pub fn room_for_directories(&self) -> usize {
        (self.size() / DIRECTORIES_SHARE).min(self.spare_bytes() / 2)
    }

    /// Says whether a read that could do with an excerpt should bring its whole leaf into the cache.
    pub fn admits_cold_leaf(&mut self) -> bool {
        self.cold_reads = (self.cold_reads + 1) % COLD_READS_AN_ADMISSION;
        let has_room = || self.bytes < self.limit_of_images() - self.limit_of_images() / 8;
        self.cold_reads == 0 || (self.cold_reads % COLD_READS_WITH_ROOM == 1 && has_room())
    }

    /// Makes this the cache of one of so many shards, and returns that shard's part of the `node`'s limits.
    pub fn divide(&mut self, shards: usize, node: Limits) -> Limits {
        self.shards = shards;
        node.for_shard(shards, |bytes| self.buffer_of(bytes))
    }

    /// Returns the size of a buffer that has so many `bytes` in a node of one shard. Buffers shrink as far as this shard's
    /// overhead, with all that its cache can give up, falls short of such a node's overhead.
    pub fn buffer_of(&self, bytes: usize) -> usize {
        let most = self.overhead() + self.size() - self.size() / LEAST_SHARE;
        if most >= OVERHEAD_BYTES {
            bytes
        } else {
            (bytes as f64 * most as f64 / OVERHEAD_BYTES as f64) as usize
        }
    }

    fn size(&self) -> usize {
        self.node_size / self.shards
    }

    fn overhead(&self) -> usize {
        OVERHEAD_BYTES / self.shards
    }

    /// `in_use` is this shard's part of the memory of the process, its cache included.
    pub fn handle_memory(&mut self, in_use: usize) {
        self.measured_bytes = Some(in_use.saturating_sub(self.bytes()));
    }

    /// Takes the size of the log that is not synced yet.
    pub fn handle_unsynced(&mut self, bytes: usize) {
        self.unsynced_bytes = bytes;
    }

    /// Adds entries that the log will get at the end of this turn.
    pub fn add_unsynced(&mut self, bytes: usize) {
        self.unsynced_bytes += bytes;
    }

    /// Whether the entries that are not synced yet will need more memory than there is.
    pub fn is_overcommitted(&self) -> bool {
        self.unsynced_bytes > LEAST_UNSYNCED_BYTES && self.is_exhausted()
    }

    /// Returns the sum of all other uses of memory: what was measured, and what the entries that have been accepted will add.
    fn other_bytes(&self) -> Option<usize> {
        self.measured_bytes.map(|measured| measured + COPIES_TO_COME * self.unsynced_bytes)
    }

    fn own_limit(&self) -> usize {
        self.size().min(self.spare_bytes().saturating_add(self.size() / LEAST_SHARE))
    }

    fn limit(&self) -> usize {
        self.own_limit().saturating_add(self.unused_elsewhere)
    }

    pub fn unused_bytes(&self) -> isize {
        // No computer has so much, and the shards' sum must not overflow.
        self.own_limit().min(1 << 50) as isize - self.bytes() as isize
    }

    pub fn handle_unused_elsewhere(&mut self, bytes: usize) {
        self.unused_elsewhere = bytes;
    }

    fn limit_of_images(&self) -> usize {
        self.limit() - self.upper_bytes.min(self.limit() / 2)
    }

    /// Returns how much more the other uses of memory could take if the cache gave up all that it can.
    pub fn spare_bytes(&self) -> usize {
        let most = self.overhead() + self.size() - self.size() / LEAST_SHARE;
        self.other_bytes().map_or(usize::MAX, |others| most.saturating_sub(others))
    }

    /// Returns how much of a queue of entries there is memory for, which is at least a quarter of its usual `bytes`.
    pub fn queue_of(&self, bytes: usize) -> usize {
        (self.spare_bytes() / COPIES_TO_COME).clamp(bytes / 4, bytes)
    }

    /// Whether other uses of memory are within `RESERVE_BYTES` of all that the cache can leave them.
    pub fn is_squeezed(&self) -> bool {
        self.spare_bytes() <= RESERVE_BYTES / self.shards
    }

    /// Whether other uses of memory have taken all that the cache can leave them.
    pub fn is_exhausted(&self) -> bool {
        self.spare_bytes() == 0
    }

    /// The memory that writes may fill while they wait for the disk, if the cache gives way to them.
    pub fn room(&self) -> usize {
        if self.is_squeezed() {
            0
        } else {
            (self.size() + self.overhead()).saturating_sub(self.metadata_share())
        }
    }

    /// Takes the memory that the machine's nodes need whether they are cached or not.
    pub fn handle_metadata(&mut self, bytes: usize) {
        self.metadata_bytes = bytes;
    }

    /// Takes the same for the node's other shards together.
    pub fn handle_metadata_elsewhere(&mut self, bytes: usize) {
        self.metadata_bytes_elsewhere = Some(bytes);
    }

    pub fn own_metadata_bytes(&self) -> usize {
        self.metadata_bytes
    }

    /// Returns the metadata that this shard answers for. The shards share one heap, so that is an equal part of the node's,
    /// whichever of them holds the leaves.
    fn metadata_share(&self) -> usize {
        let own = self.metadata_bytes;
        self.metadata_bytes_elsewhere.map_or(own, |elsewhere| (own + elsewhere) / self.shards)
    }

    pub fn metadata(&self, limits: &Limits) -> MetadataUse {
        let limit = self.size() - self.size() / LEAST_SHARE + limits.metadata_bytes;
        MetadataUse { bytes: self.metadata_share() as u64, limit_bytes: limit as u64 }
    }

    pub fn admit(&mut self, group: GroupId, low: Key, bytes: usize) {
        self.push(Holder::Leaf(group), low, bytes);
    }

    pub fn admit_part(&mut self, page: PageId, part: PagePart) {
        let (low, bytes) = (part.fences.low.clone(), part.records.memory() + PART_BYTES);
        if self.parts.insert(page, part, false) {
            self.push(Holder::Page(page), low, bytes);
        }
    }

    pub fn part(&mut self, page: PageId, point: Point<'_>) -> Option<PagePart> {
        let (part, used) = self.parts.covering(page, point)?;
        *used = true;
        Some(part.clone())
    }

    /// Drops a part unless it was read lately, and says whether it stays.
    fn keeps_part(&mut self, key: &(PageId, Key)) -> bool {
        let was_used = self.parts.0.get_mut(key).is_some_and(|(_, used)| std::mem::take(used));
        if !was_used {
            self.parts.0.remove(key);
        }
        was_used
    }

    fn push(&mut self, holder: Holder, low: Key, bytes: usize) {
        self.bytes += bytes;
        self.queue.push_back((holder, low, bytes));
        self.admitted_since_trim += 1;
    }

    /// Calls `evict` on some of the oldest leaves, unless all fit. It returns the memory of one that stays.
    pub fn trim(&mut self, mut evict: impl FnMut(GroupId, &Key) -> Option<usize>) {
        for _ in 0..VISITS_A_TRIM + VISITS_AN_ADMISSION * self.admitted_since_trim {
            if self.bytes <= self.limit_of_images() {
                break;
            }
            let (holder, low, bytes) = self.queue.pop_front().expect("the bytes belong to entries");
            self.bytes -= bytes;
            let kept = match holder {
                Holder::Leaf(group) => evict(group, &low),
                Holder::Page(page) => self.keeps_part(&(page, low.clone())).then_some(bytes),
            };
            if let Some(bytes) = kept {
                self.push(holder, low, bytes);
            }
        }
        self.admitted_since_trim = 0;
    }
}

#[cfg(test)]
mod tests {
    use rightlink_tree::{Fences, Header, Level};

    use super::*;
    use crate::Index;
    use crate::state::{Body, Leaf, Node};

    const MIB: usize = 1 << 20;

    fn filled(size: usize) -> Cache {
        let mut cache = Cache::new(size * MIB);
        for _ in 0..size {
            cache.admit(GroupId(1), Key::first(), MIB);
            cache.trim(|_, _| panic!("all fit"));
        }
        cache
    }

    #[test]
    fn a_shard_borrows_what_another_leaves_unused_and_gives_it_back() {
        let mut shards = [(); 2].map(|()| Cache::new(100 * MIB));
        shards.iter_mut().for_each(|cache| cache.shards = 2);
        let mut fill = |busy: usize| {
            for _ in 0..200 {
                shards[busy].admit(GroupId(1), Key::first(), MIB);
                for shard in [busy, 1 - busy] {
                    let unused = shards[1 - shard].unused_bytes().max(0);
                    shards[shard].handle_unused_elsewhere(unused as usize);
                    shards[shard].trim(|_, _| None);
                }
                assert!(shards[0].bytes() + shards[1].bytes() <= 100 * MIB);
            }
            shards.each_ref().map(|cache| cache.bytes() / MIB)
        };
        assert_eq!([fill(0), fill(1)], [[100, 0], [50, 50]]);
    }

    #[test]
    fn it_gives_way_to_other_uses_of_memory_but_keeps_a_share() {
        for (others, kept) in [(0, 400), (30, 370), (5000, 100)] {
            let mut cache = filled(400);
            for _ in 0..10 {
                cache.handle_memory(cache.bytes() + OVERHEAD_BYTES + others * MIB);
                cache.trim(|_, _| None);
            }
            assert_eq!(cache.bytes(), kept * MIB);
            assert_eq!(cache.is_squeezed(), kept == 100);

            cache.handle_memory(cache.bytes());
            (0..400).for_each(|_| cache.admit(GroupId(1), Key::first(), MIB));
            cache.trim(|_, _| None);
            assert_eq!(cache.bytes(), 400 * MIB, "it takes the room back");
        }
    }

    #[test]
    fn shards_divide_the_limit_on_leaves_and_shrink_their_buffers_only_if_the_cache_is_small() {
        let node = Limits::default();
        for (size, shards, buffer_mib) in [(0, 1, 32), (1024, 4, 32), (0, 4, 8)] {
            let mut cache = Cache::new(size * MIB);
            let whole = cache.metadata(&node).limit_bytes;
            let limits = cache.divide(shards, node);
            assert_eq!(cache.metadata(&limits).limit_bytes * shards as u64, whole);
            assert_eq!(cache.buffer_of(32 * MIB), buffer_mib * MIB);
        }
    }

    /// Bug 403: the first shard has every leaf when others are added.
    #[test]
    fn a_shard_is_at_its_limit_on_leaves_only_when_its_node_is() {
        let (mut cache, node) = (Cache::new(64 * MIB), Limits::default());
        let limit = cache.metadata(&node).limit_bytes as usize;
        cache.handle_metadata(limit / 4);
        let limits = cache.divide(8, node);
        for (elsewhere, is_at_limit) in [(0, false), (limit / 2, false), (limit, true)] {
            cache.handle_metadata_elsewhere(elsewhere);
            assert_eq!(cache.metadata(&limits).is_at_limit(), is_at_limit);
        }
    }

    /// Four billion records of 130 bytes, in three copies on 300 machines, and leaves that are half full.
    #[test]
    fn the_default_cache_has_room_for_twice_the_leaves_of_a_large_cluster() {
        let leaves = 4_000_000_000 * 130 * 3 / 300 / (16 << 10);
        let key = Key::from(&[0; 40][..]);
        let header =
            Header { fences: Fences::new(&key, Some(&Key::after(&key))), ..Header::root(Level::LEAF) };
        let mut cache = Cache::new(1024 * MIB);
        cache.handle_metadata(
            2 * leaves * Node::new(header, Body::Leaf(Leaf::empty()), Index(1)).metadata_bytes(),
        );
        assert!(!cache.metadata(&Limits::default()).is_near_limit());
    }

    #[test]
    fn most_cold_reads_are_excerpts_even_while_the_cache_has_room() {
        let admitted = |mut cache: Cache| (0..640).filter(|_| cache.admits_cold_leaf()).count();
        assert_eq!([admitted(Cache::new(100 * MIB)), admitted(filled(100))], [90, 10]);
    }

    #[test]
    fn a_queue_of_leaves_that_all_stay_is_not_gone_through_in_one_poll() {
        let (mut cache, mut visits) = (filled(10_000), 0);
        cache.admit(GroupId(1), Key::first(), MIB);
        cache.trim(|_, _| {
            visits += 1;
            (visits <= 10_001).then_some(MIB)
        });
        assert!(visits < 100);
    }
}
