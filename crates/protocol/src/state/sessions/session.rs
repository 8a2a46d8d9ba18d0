//! What a group remembers of the writes that one client has sent it by one way.

use std::collections::VecDeque;

use rightlink_tree::{Fences, Key, Revision, first_bytes};
use rightlink_wire::{Stamp, WriteId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Attempt, Ending, Verdict};
use crate::base::extension::extension;
use crate::base::planted::planted;

/// A client that never settles its writes loses the oldest ids beyond this many blocks of them.
const MAX_BLOCKS: usize = 1 << 14;
/// The same for the cursors of its range deletes. A retry of a step whose cursor is lost ends as unknown.
pub const MAX_CURSORS: usize = 32;
/// The same for revisions. A retry of a write whose revision is lost is only told that it was written.
pub const MAX_REVISIONS: usize = 1 << 15;
pub const BLOCK: u64 = u64::BITS as u64;
/// What a part counts for. It is about its size when encoded, if each number takes ten bytes.
pub const SESSION_BYTES: usize = 60;
pub const BLOCK_BYTES: usize = 30;
pub const REVISION_BYTES: usize = 18;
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
    #[serde(skip)]
    ext: SessionExt,
}

extension! {
    pub struct SessionExt for Session {
        /// The revisions of those unsettled writes that asked for theirs, by ascending number.
        1 => revisions: VecDeque<(u64, Revision)>,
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
                None if block.no_effect & bit != 0 => Ending::Kept,
                None => self
                    .place_of_revision(number)
                    .map_or(Ending::Written, |at| Ending::Revised(self.ext.revisions[at].1)),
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
                    let (Ok(place) | Err(place)) = self.place_of_revision(number);
                    self.ext.revisions.insert(place, (number, *revision));
                    self.trim_revisions();
                }
                Ending::Kept => _ = self.add(Block { no_effect: block.bits, ..block }),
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
            && self.ext.revisions.is_empty()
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
        let mut revisions: Vec<_> = self.ext.revisions.drain(..).chain(theirs.ext.revisions).collect();
        revisions.sort_by_key(|&(number, _)| number);
        revisions.dedup_by_key(|(number, _)| *number);
        self.ext.revisions = revisions.into();
        self.trim_revisions();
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
            + cursors.sum::<usize>()
    }

    /// Whether a put or a delete adds nothing, or, if the part `may_grow`, only what fits in a few blocks.
    pub fn grows_little(&self, attempt: &Attempt, may_grow: bool) -> bool {
        let id = &attempt.id;
        let frees_revision = self.ext.revisions.front().is_some_and(|&(number, _)| number < id.settled_below);
        let adds_nothing =
            self.block_around(id.number).is_some() && (frees_revision || !attempt.wants_revision);
        let settled = self.applied.partition_point(|block| block.first / BLOCK < id.settled_below / BLOCK);
        adds_nothing || (may_grow && self.applied.len() - settled < MODEST_BLOCKS)
    }

    fn block_around(&self, number: u64) -> Option<&Block> {
        let position = self.applied.binary_search_by_key(&Block::of(number).first, |known| known.first);
        position.ok().map(|position| &self.applied[position])
    }

    fn place_of_revision(&self, number: u64) -> Result<usize, usize> {
        self.ext.revisions.binary_search_by_key(&number, |&(known, _)| known)
    }

    /// Drops the revisions that are settled or too many, and the memory that a burst has left.
    #[inline]
    fn trim_revisions(&mut self) {
        let revisions = &mut self.ext.revisions;
        while revisions.len() > MAX_REVISIONS
            || revisions.front().is_some_and(|&(number, _)| number < self.settled_below)
        {
            revisions.pop_front();
        }
        if revisions.capacity() > 4 * (revisions.len() + 1) {
            revisions.shrink_to_fit();
        }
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
        self.trim_revisions();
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
