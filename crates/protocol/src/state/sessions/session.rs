//! What a group remembers of the writes that one client has sent it by one way.

use std::collections::VecDeque;

use rightlink_tree::{Fences, Key, Revision, first_bytes};
use rightlink_wire::{Stamp, WriteId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::per_write::PerWrite;
use super::{Attempt, Ending, Verdict, WriteDigest};
use crate::Format;
use crate::base::extension::extension;
use crate::base::planted::planted;

/// A client that never settles its writes loses the oldest ids beyond this many blocks of them.
const MAX_BLOCKS: usize = 1 << 14;
/// The same for the cursors of its range deletes. A retry of a step whose cursor is lost ends as unknown.
pub const MAX_CURSORS: usize = 32;
/// The same for revisions. A retry of a write whose revision is lost is only told that it was written.
pub const MAX_REVISIONS: usize = 1 << 15;
/// The same for digests. A retry that leaves its proxy is then confirmed only if the records still show its write.
const MAX_DIGESTS: usize = 1 << 12;
pub const BLOCK: u64 = u64::BITS as u64;
/// What a part counts for. It is about its size when encoded, if each number takes ten bytes.
pub const SESSION_BYTES: usize = 60;
pub const BLOCK_BYTES: usize = 30;
pub const REVISION_BYTES: usize = 18;
pub const DIGEST_BYTES: usize = 18;
/// Without the cursor's key.
pub const CURSOR_BYTES: usize = 13;
/// A session that is known may have this many blocks unsettled, so that a client which is at work can go on.
const MODEST_BLOCKS: usize = 4;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Session {
    pub newest: Stamp,
    settled_below: u64,
    /// The numbers from `settled_below` on that have been applied, ascending. Pipelined writes arrive in
    /// any order, so the highest alone would not do.
    applied: SmallVec<[Block; 1]>,
    /// What the steps of range deletes among those numbers were answered, in ascending order.
    cursors: Vec<(u64, Option<Key>)>,
    reach: Reach,
    /// The last number that came from another group. No verdict depends on it.
    #[serde(skip)]
    pub inherited: Option<u64>,
    /// The digests that this replica took in format 8, which has no place for them on disk or in a message.
    #[serde(skip)]
    unsaved_digests: VecDeque<(u64, WriteDigest)>,
    #[serde(skip)]
    ext: SessionExt,
}

extension! {
    pub struct SessionExt for Session {
        /// The revisions of those unsettled writes that asked for theirs. One that ended as [`Ending::Unmet`] has its step here.
        1 => revisions: VecDeque<(u64, Revision)>,
        /// The digests of those that came through a proxy and took effect. Since format 9.
        2 => digests: VecDeque<(u64, WriteDigest)>,
    }
}

/// One bit for each of 64 numbers. While one write is stuck, a pipelined client leaves thousands unsettled.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Block {
    first: u64,
    bits: u64,
    /// Those among them that ended as [`Ending::Kept`].
    no_effect: u64,
}

impl Block {
    fn of(number: u64) -> Block {
        Block { first: number - number % BLOCK, bits: 1 << (number % BLOCK), no_effect: 0 }
    }
}

/// Bounds on the keys that a session has written, by their first eight bytes. A scanner keeps to its depot,
/// so this is enough to leave most sessions out of a handoff.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reach {
    first: u64,
    last: u64,
}

impl Default for Reach {
    /// No key at all.
    fn default() -> Reach {
        Reach { first: u64::MAX, last: 0 }
    }
}

impl Reach {
    #[inline]
    pub fn of(key: &[u8]) -> Reach {
        Reach { first: prefix(key), last: prefix(key) }
    }

    pub fn within(fences: &Fences) -> Reach {
        Reach { first: prefix(&fences.low), last: fences.high.key().map_or(u64::MAX, |high| prefix(high)) }
    }

    fn widen(&mut self, other: Reach) {
        *self = Reach { first: self.first.min(other.first), last: self.last.max(other.last) };
    }
}

/// A greater key never has a lesser prefix.
fn prefix(key: &[u8]) -> u64 {
    u64::from_be_bytes(first_bytes(key))
}

impl Session {
    /// Says what this part knows of the write with this number. A step whose cursor is lost seems to have been a put.
    #[inline]
    pub fn judge(&self, number: u64) -> Verdict {
        if number < self.settled_below {
            return Verdict::TooOld;
        }
        let bit = Block::of(number).bits;
        match self.block_around(number).filter(|block| block.bits & bit != 0 && !planted!(ApplyRetryAgain)) {
            None => Verdict::New,
            Some(block) => Verdict::AlreadyApplied(match self.cursors.iter().find(|(of, _)| *of == number) {
                Some((_, cursor)) => Ending::Cleared(cursor.clone()),
                None if block.no_effect & bit != 0 => self
                    .ext
                    .revisions
                    .value_of(number)
                    .map_or(Ending::Kept, |step| Ending::Unmet(step.0 as u16)),
                None => self.ext.revisions.value_of(number).map_or(Ending::Written, Ending::Revised),
            }),
        }
    }

    /// Takes what any attempt tells of its client, whether or not it is applied.
    #[inline]
    pub fn hear(&mut self, id: &WriteId, key: Reach) {
        self.newest = self.newest.max(id.stamp);
        self.reach.widen(key);
        self.settle_below(id.settled_below);
    }

    /// Judges a write, and records it with its ending if it is new. It then moves with the key by which it is `routed`.
    #[inline]
    pub fn record(&mut self, number: u64, ending: &Ending, routed: Reach) -> Verdict {
        let (verdict, block) = (self.judge(number), Block::of(number));
        if verdict == Verdict::TooOld {
            return verdict;
        }
        self.add(block);
        if self.applied.len() > MAX_BLOCKS {
            self.settle_below(self.applied[MAX_BLOCKS / 2].first);
        }
        if verdict == Verdict::New {
            self.reach.widen(routed);
            match ending {
                Ending::Written => {}
                Ending::Revised(revision) => {
                    self.ext.revisions.set(number, *revision);
                    self.trim();
                }
                Ending::Kept => _ = self.add(Block { no_effect: block.bits, ..block }),
                Ending::Unmet(step) => {
                    self.add(Block { no_effect: block.bits, ..block });
                    self.ext.revisions.set(number, Revision((*step).into()));
                    self.trim();
                }
                Ending::Cleared(cursor) => self.add_cursors([(number, cursor.clone())]),
            }
        }
        verdict
    }

    /// Does what [`Session::hear`] and [`Session::record`] would for a new write that ends as written, if that leaves the
    /// size as it is. Returns whether it has.
    #[inline]
    pub fn record_in_last_block(&mut self, id: &WriteId, key: Reach) -> bool {
        let (new, settled_below) = (Block::of(id.number), self.settled_below.max(id.settled_below));
        let settles_nothing = self.cursors.is_empty()
            && self.ext.revisions.len() + self.digest_count() == 0
            && self.applied.first().is_some_and(|first| first.first / BLOCK >= settled_below / BLOCK);
        let is_open = |last: &&mut Block| last.first == new.first && last.bits & new.bits == 0;
        let is_usual = settles_nothing && id.number >= settled_below && self.applied.len() <= MAX_BLOCKS;
        let Some(last) = self.applied.last_mut().filter(is_open).filter(|_| is_usual) else { return false };
        last.bits |= new.bits;
        (self.newest, self.settled_below) = (self.newest.max(id.stamp), settled_below);
        self.reach.widen(key);
        true
    }

    /// Returns a copy for a group that takes over these `keys`, unless the client has written none of them.
    pub fn narrowed_to(&self, keys: Reach) -> Option<Session> {
        let reach = Reach { first: self.reach.first.max(keys.first), last: self.reach.last.min(keys.last) };
        (reach.first <= reach.last).then(|| Session { reach, ..self.clone() })
    }

    /// Takes in what another group remembers.
    pub fn merge(&mut self, theirs: Session) {
        self.newest = self.newest.max(theirs.newest);
        self.reach.widen(theirs.reach);
        self.settle_below(theirs.settled_below);
        self.add_cursors(theirs.cursors);
        self.ext.revisions.merge(theirs.ext.revisions);
        self.ext.digests.merge(theirs.ext.digests);
        self.trim();
        for block in theirs.applied {
            if let Some(highest) = self.add(block).checked_ilog2() {
                self.inherited = Some(block.first + u64::from(highest));
            }
        }
    }

    /// Returns what it counts for against [`Limits::session_bytes`](crate::Limits::session_bytes).
    #[inline]
    pub fn bytes(&self) -> usize {
        let cursors =
            self.cursors.iter().map(|(_, cursor)| CURSOR_BYTES + cursor.as_ref().map_or(0, |key| key.len()));
        SESSION_BYTES
            + BLOCK_BYTES * self.applied.len()
            + REVISION_BYTES * self.ext.revisions.len()
            + DIGEST_BYTES * self.digest_count()
            + cursors.sum::<usize>()
    }

    /// Whether a put or a delete adds nothing, or, if the part `may_grow`, only what fits in a few blocks.
    pub fn grows_little(&self, attempt: &Attempt, may_grow: bool) -> bool {
        let id = &attempt.id;
        let frees_revision = self.ext.revisions.has_any_below(id.settled_below);
        let frees_digest = self.digests().any(|digests| digests.has_any_below(id.settled_below));
        let adds_nothing = self.block_around(id.number).is_some()
            && (frees_revision || !attempt.wants_revision)
            && (frees_digest || !attempt.is_proxied());
        let settled = self.applied.partition_point(|block| block.first / BLOCK < id.settled_below / BLOCK);
        adds_nothing || (may_grow && self.applied.len() - settled < MODEST_BLOCKS)
    }

    fn block_around(&self, number: u64) -> Option<&Block> {
        let position = self.applied.binary_search_by_key(&Block::of(number).first, |known| known.first);
        position.ok().map(|position| &self.applied[position])
    }

    pub fn note_digest(&mut self, number: u64, digest: WriteDigest, format: Format) {
        let digests = if format >= Format::V9 { &mut self.ext.digests } else { &mut self.unsaved_digests };
        digests.set(number, digest);
        self.trim();
    }

    pub fn has_digest(&self, number: u64, digest: WriteDigest) -> bool {
        self.digests().any(|digests| digests.value_of(number) == Some(digest))
    }

    #[inline]
    fn digests(&self) -> impl Iterator<Item = &VecDeque<(u64, WriteDigest)>> {
        [&self.ext.digests, &self.unsaved_digests].into_iter()
    }

    #[inline]
    fn digest_count(&self) -> usize {
        self.digests().map(VecDeque::len).sum()
    }

    #[inline]
    fn trim(&mut self) {
        self.ext.revisions.trim(self.settled_below, MAX_REVISIONS);
        self.ext.digests.trim(self.settled_below, MAX_DIGESTS);
        self.unsaved_digests.trim(self.settled_below, MAX_DIGESTS);
    }

    fn add_cursors(&mut self, cursors: impl IntoIterator<Item = (u64, Option<Key>)>) {
        self.cursors.extend(cursors);
        self.cursors.sort_by_key(|&(number, _)| number);
        self.cursors.dedup_by_key(|(number, _)| *number);
        self.cursors.drain(..self.cursors.len().saturating_sub(MAX_CURSORS));
    }

    fn settle_below(&mut self, number: u64) {
        self.settled_below = self.settled_below.max(number);
        let settled =
            self.applied.iter().take_while(|block| block.first / BLOCK < self.settled_below / BLOCK).count();
        if settled > 0 {
            self.applied.drain(..settled);
        }
        self.cursors.retain(|&(number, _)| number >= self.settled_below);
        self.trim();
    }

    /// Returns the bits that were not set before.
    fn add(&mut self, block: Block) -> u64 {
        match self.applied.binary_search_by_key(&block.first, |known| known.first) {
            Ok(position) => {
                let before = self.applied[position].bits;
                self.applied[position].bits |= block.bits;
                self.applied[position].no_effect |= block.no_effect;
                block.bits & !before
            }
            Err(position) => {
                self.applied.insert(position, block);
                block.bits
            }
        }
    }
}
