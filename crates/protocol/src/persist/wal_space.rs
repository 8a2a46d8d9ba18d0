//! Rationing the last of the log's room.
//!
//! A new leader serves nothing, not even reads, until it has logged a vote and an entry. So a machine on a full disk
//! must keep room for those, whatever its leaders have heard of its state. The disk says how much room is left, this
//! machine deducts what it has submitted since, and every entry must [claim](LogRoom::claim) its bytes first.
//!
//! | Room left | What is still logged |
//! |---|---|
//! | Under 1 MiB | Writes that were on their way. Leaders refuse new ones |
//! | Under 512 KiB | The entries without which a new leader cannot commit |
//! | Under 128 KiB | Votes, a new leader's empty first entry, and the records of a start |
//!
//! Only a checkpoint gives that room back, and a checkpoint needs room in the store. So that is rationed too: see
//! [`LogRoom::store_takes`].

use crate::storage::{LOG_RESERVE_BYTES, LOG_SECTOR_BYTES, STORE_RESERVE_BYTES};

/// While its room is limited, the log is checkpointed each time that it has taken this much.
const CHECKPOINT_BYTES: u64 = LOG_RESERVE_BYTES / 8;

/// A full disk rewrites so much between two checkpoints. Twice as much fits into the smallest ballast.
const REWRITE_BYTES: u64 = STORE_RESERVE_BYTES / 2;

/// Any other rewrites this part of what it can still take. The old pages of several checkpoints may be waiting to be freed.
const HEADROOM_PER_REWRITE: u64 = 4;

/// Why some entries are to be logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// They are the ordinary work of a group.
    Writes,
    /// A new leader needs them on this disk before it can serve.
    Election,
}

impl Purpose {
    /// Returns the room that such entries must leave.
    fn floor_bytes(self) -> u64 {
        match self {
            Purpose::Writes => LOG_RESERVE_BYTES / 2,
            Purpose::Election => LOG_RESERVE_BYTES / 8,
        }
    }
}

/// A lower bound on the room that the log has left.
#[derive(Default)]
pub struct LogRoom {
    /// What is left once every sealed batch is written, or `None` while the log can grow.
    bytes: Option<u64>,
    /// What has been claimed for the open batch.
    claimed_bytes: u64,
    /// What the store has left once all of that is checkpointed. It means nothing while the log can grow.
    store_bytes: u64,
    /// The room that the batches and the rewritten leaves since the last checkpoint take.
    spent_bytes: u64,
    /// How much of that was rewritten while the disk was full.
    rewritten_when_full_bytes: u64,
    /// How much of it was rewritten in all.
    rewritten_bytes: u64,
    /// What the disk can take before it counts as full, if that is known. It also falls as other shards write.
    headroom_bytes: Option<u64>,
}

impl LogRoom {
    /// Takes the disk's figure, and the sizes of the batches that it had not written then.
    pub fn limit(&mut self, bytes: u64, store_bytes: u64, unwritten: impl Iterator<Item = usize>) {
        let unwritten = unwritten.map(cost).sum();
        self.bytes = Some(bytes.saturating_sub(unwritten));
        self.store_bytes = store_bytes.saturating_sub(unwritten);
    }

    /// Notes that the log can grow again.
    pub fn lift_limit(&mut self) {
        self.bytes = None;
    }

    /// Whether the log is down to its reserve.
    pub fn is_low(&self) -> bool {
        self.bytes.is_some_and(|bytes| bytes < LOG_RESERVE_BYTES)
    }

    /// Returns the room that the store has left, if the disk is down to its reserves.
    pub fn store_bytes(&self) -> Option<u64> {
        self.bytes.map(|_| self.store_bytes)
    }

    /// Whether the store can take so many bytes of records or of their tombstones, and still have room for the
    /// checkpoint that follows a range delete or an expiry.
    pub fn store_takes(&self, bytes: usize) -> bool {
        self.store_bytes().is_none_or(|room| self.claimed_bytes + bytes as u64 + STORE_RESERVE_BYTES <= room)
    }

    pub fn note_headroom(&mut self, bytes: Option<u64>) {
        self.headroom_bytes = bytes;
    }

    /// Returns how much may be rewritten between two checkpoints. A disk that is full for only a moment refuses puts and drops the
    /// history of every snapshot, so work that can wait must not bring that about.
    pub fn rewrite_allowance(&self) -> u64 {
        self.headroom_bytes.map_or(u64::MAX, |bytes| (bytes / HEADROOM_PER_REWRITE).max(REWRITE_BYTES))
    }

    /// Whether a checkpoint should be taken now, to give the log its room back or to free the old pages of rewritten leaves.
    pub fn wants_checkpoint(&self) -> bool {
        self.rewritten_when_full_bytes >= REWRITE_BYTES
            || self.rewritten_bytes >= self.rewrite_allowance()
            || (self.bytes.is_some() && self.spent_bytes >= if self.is_low() { 1 } else { CHECKPOINT_BYTES })
    }

    /// Whether a leaf may be written again although nothing has changed it. Its old pages are freed only by the next
    /// checkpoint, so a full disk rewrites a few leaves at a time. It cannot wait to hear that it is down to its reserves,
    /// since at full pace those are gone before the news has come.
    pub fn may_rewrite(&self) -> bool {
        self.store_takes(0) && !self.wants_checkpoint()
    }

    /// Whether the store has room for a rewritten page of so many bytes, and for the checkpoint that frees the old ones.
    pub fn fits_page(&self, bytes: usize) -> bool {
        self.store_bytes().is_none_or(|room| bytes as u64 + STORE_RESERVE_BYTES / 4 <= room)
    }

    pub fn note_rewrite(&mut self, page_bytes: usize, is_disk_full: bool) {
        self.rewritten_when_full_bytes += if is_disk_full { page_bytes as u64 } else { 0 };
        self.rewritten_bytes += page_bytes as u64;
        self.spent_bytes += page_bytes as u64;
    }

    pub fn handle_checkpoint_taken(&mut self) {
        (self.spent_bytes, self.rewritten_when_full_bytes, self.rewritten_bytes) = (0, 0, 0);
    }

    /// Sets room aside in the open batch for entries of this size, or returns false if they may not be logged.
    #[inline]
    pub fn claim(&mut self, entry_bytes: usize, purpose: Purpose) -> bool {
        let Some(room) = self.bytes.filter(|_| entry_bytes > 0) else { return true };
        let fits = self.claimed_bytes + cost(entry_bytes) + purpose.floor_bytes() <= room;
        self.claimed_bytes += if fits { entry_bytes as u64 } else { 0 };
        fits
    }

    /// Ends the claims of this turn. Their entries are in the open batch by now, unless Raft had them already or
    /// rejected them.
    pub fn release_claims(&mut self) {
        self.claimed_bytes = 0;
    }

    /// Deducts a batch that has just been sealed.
    pub fn spend(&mut self, batch_bytes: usize) {
        self.bytes = self.bytes.map(|bytes| bytes.saturating_sub(cost(batch_bytes)));
        self.store_bytes = self.store_bytes.saturating_sub(cost(batch_bytes));
        self.spent_bytes += cost(batch_bytes);
    }
}

/// Returns the most room that a batch of this size takes.
fn cost(batch_bytes: usize) -> u64 {
    batch_bytes as u64 + LOG_SECTOR_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 396: a disk with a few megabytes left rewrote leaves at full pace, and outran the report that it had none.
    #[test]
    fn a_full_disk_paces_its_rewrites_before_it_is_down_to_its_reserves() {
        let mut room = LogRoom::default();
        room.note_rewrite(100 << 20, false);
        assert!(room.may_rewrite());
        room.note_rewrite(1 << 20, true);
        assert!(!room.may_rewrite() && room.wants_checkpoint());
        room.handle_checkpoint_taken();
        assert!(room.may_rewrite());
    }

    /// Bug 836.
    #[test]
    fn rewrites_wait_for_a_checkpoint_long_before_they_fill_the_disk() {
        let (mut room, mut headroom) = (LogRoom::default(), 16 << 20);
        room.note_headroom(Some(headroom));
        while room.may_rewrite() {
            room.note_rewrite(1 << 20, false);
            headroom -= 1 << 20;
            room.note_headroom(Some(headroom));
            assert!(headroom > 8 << 20);
        }
        assert!(room.wants_checkpoint());
        room.handle_checkpoint_taken();
        assert!(room.may_rewrite());
    }
}
