//! The machine's one log.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use rightlink_core::audit::AuditEntry;
use rightlink_tree::GroupId;
use serde::{Deserialize, Serialize};

use super::wal_space::LogRoom;
use crate::base::codec;
use crate::base::identity::incarnation::IncarnationMap;
use crate::base::identity::receipt::HeldReceipts;
use crate::base::ids::MachineId;
use crate::base::raft::{Ballot, Entry, Membership, Position};
use crate::persist::identity::Token;
use crate::roster::Roster;
use crate::storage::{GroupMark, LogBatch, LogSeq, Mark, Pledge};
use crate::{Format, Index, Start, Time};

/// Each batch is given room by the size of the last, so that it is seldom moved as it grows.
const LARGEST_GUESS_BYTES: usize = 256 << 10;
/// The memory that a start needs for each batch, besides its bytes.
const BATCH_OVERHEAD_BYTES: usize = 256;

#[derive(Debug, Serialize, Deserialize)]
pub enum LogRecord<'a> {
    /// The first record of each start. It ties the disk to the mark.
    Started(Start),
    Founded {
        group: GroupId,
        membership: Membership,
        roster: Option<Box<Roster>>,
    },
    Ballot {
        group: GroupId,
        ballot: Ballot,
    },
    /// Whether the replica is known to have lost data and has not caught up since.
    Forgetful {
        group: GroupId,
        forgetful: bool,
    },
    /// An older release has stopped and left this token. `None` withdraws it.
    Token {
        group: GroupId,
        token: Option<Token>,
    },
    /// They replace any earlier entries beyond `after`.
    Entries {
        group: GroupId,
        after: Position,
        entries: Cow<'a, [Entry]>,
        committed: Index,
    },
    /// A checkpoint holds a snapshot up to here. This advances the mark past disks that lack it.
    Installed {
        group: GroupId,
        index: Index,
    },
    Dropped {
        group: GroupId,
    },
    /// A change of membership has been applied here, and must be again after a restart.
    Committed {
        group: GroupId,
        position: Position,
    },
    /// A roster that a restart must not go back behind.
    Roster(Box<Roster>),
    /// Incarnations that the replica has claimed or heard of. They are merged with those that it knew.
    Incarnations {
        group: GroupId,
        map: IncarnationMap,
    },
    /// A start found that the log does not fit the store, recorded the loss, and went on from this entry.
    Resumed {
        group: GroupId,
        last: Position,
    },
    /// The replica, whose log ends here, has another history than its leader.
    Kept {
        group: GroupId,
        last: Position,
    },
    /// The last entry that the replica knows to be on its leader's disk as well as its own.
    Witnessed {
        group: GroupId,
        witnessed: Witnessed,
    },
    /// Follows `Founded`, in the same batch, if the group begins in a later format than 7.
    FirstFormat {
        group: GroupId,
        format: Format,
    },
    /// All the receipts that the machine keeps for other groups.
    Receipts(HeldReceipts),
    Audit(Box<AuditEntry>),
    /// Whether the disk lacks entries of the audit trail that it may have had. It needs format 10.
    TrailLost(bool),
    /// It is written only to time a sync, and needs format 10.
    Nothing,
}

/// With syncs this slow, a handoff or a change of leader would stop its keys for half a second.
pub const SWAMPED: Duration = Duration::from_millis(100);
const LATELY: Duration = Duration::from_secs(2);
const LONG_IDLE: Duration = Duration::from_secs(10);

pub struct Log {
    pub room: LogRoom,
    /// The records of the batch after `sealed`.
    open: Vec<u8>,
    sealed: LogSeq,
    synced: LogSeq,
    /// The last batch that the start found.
    recovered: LogSeq,
    /// When each batch after `synced` was submitted, and its size.
    unsynced: VecDeque<(Time, usize)>,
    unsynced_bytes: usize,
    bytes_since_checkpoint: usize,
    batches_since_checkpoint: usize,
    /// What the checkpoint that is being written will take off [`Log::replay_bytes`].
    covering_bytes: usize,
    /// How long batches have lately waited.
    usual_wait: Duration,
    synced_at: Time,
    /// The mark and the watermark as this process found them, if it did.
    found_marks: Vec<Mark>,
    /// Goes into every new mark, as [`Mark::untouched`].
    untouched: Vec<(GroupId, Option<GroupMark>)>,
}

impl Log {
    /// `uncovered` are the batches that the start found, which end with `last`.
    pub fn new(last: LogSeq, uncovered: &[Bytes]) -> Log {
        Log {
            room: LogRoom::default(),
            open: Vec::new(),
            sealed: last,
            synced: last,
            recovered: last,
            unsynced: VecDeque::new(),
            unsynced_bytes: 0,
            bytes_since_checkpoint: uncovered.iter().map(Bytes::len).sum(),
            batches_since_checkpoint: uncovered.len(),
            covering_bytes: 0,
            usual_wait: Duration::ZERO,
            synced_at: Time::ZERO,
            found_marks: Vec::new(),
            untouched: Vec::new(),
        }
    }

    /// Remembers the marks that this process is about to replace, the more recent first.
    pub fn succeed(&mut self, marks: Vec<Mark>) {
        self.found_marks = marks;
    }

    /// What the marks that were found at the start said of `group`.
    pub fn found_mark(&self, group: GroupId) -> Option<GroupMark> {
        self.found_marks.iter().find_map(|mark| mark.about(group))
    }

    /// Returns the pledge of the most recent mark that was found at the start and has one.
    pub fn found_pledge(&self) -> Pledge {
        self.found_marks
            .iter()
            .map(|mark| mark.pledge)
            .find(|&pledge| pledge != Pledge::Unknown)
            .unwrap_or_default()
    }

    /// Makes new marks repeat what those found at the start said of `group`.
    pub fn leave_untouched(&mut self, group: GroupId) {
        self.untouched.push((group, self.found_mark(group)));
    }

    /// Makes the mark of the open batch, and all later ones, speak of this disk for `group`.
    pub fn touch(&mut self, group: GroupId) {
        self.untouched.retain(|(untouched, _)| *untouched != group);
    }

    /// Returns the batch that will hold the record.
    pub fn append(&mut self, record: &LogRecord<'_>) -> LogSeq {
        codec::encode_into(record, &mut self.open);
        self.sealed.next()
    }

    pub fn has_open_batch(&self) -> bool {
        !self.open.is_empty()
    }

    /// Closes the open batch, if it holds anything.
    pub fn seal(
        &mut self,
        now: Time,
        start: Start,
        proven: impl FnOnce() -> Vec<GroupId>,
    ) -> Option<LogBatch> {
        self.room.release_claims();
        if self.open.is_empty() {
            return None;
        }
        self.sealed = self.sealed.next();
        self.unsynced.push_back((now, self.open.len()));
        self.unsynced_bytes += self.open.len();
        self.room.spend(self.open.len());
        self.bytes_since_checkpoint += self.open.len();
        self.batches_since_checkpoint += 1;
        let mark = Mark {
            start,
            synced: self.sealed,
            proven: proven(),
            provisional: Vec::new(),
            watermarked: Vec::new(),
            untouched: self.untouched.clone(),
            pledge: Pledge::Unknown,
        };
        let room = Vec::with_capacity((2 * self.open.len()).min(LARGEST_GUESS_BYTES));
        Some(LogBatch { seq: self.sealed, bytes: std::mem::replace(&mut self.open, room).into(), mark })
    }

    pub fn handle_logged(&mut self, seq: LogSeq, now: Time) {
        self.synced_at = now;
        self.usual_wait = (3 * self.usual_wait + self.lag(now)) / 4;
        while self.synced < seq {
            self.synced = self.synced.next();
            self.unsynced_bytes -= self.unsynced.pop_front().expect("the batch was submitted").1;
        }
    }

    /// Takes the disk's word that so many bytes were left when it had written the batch `after`.
    pub fn handle_room(&mut self, after: LogSeq, bytes: u64, store_bytes: u64) {
        let written = after.0.saturating_sub(self.synced.0) as usize;
        self.room.limit(bytes, store_bytes, self.unsynced.iter().skip(written).map(|&(_, size)| size));
    }

    pub fn synced(&self) -> LogSeq {
        self.synced
    }

    /// Whether the mark and the watermark name this start, which they do once its first batch is synced.
    pub fn is_start_marked(&self) -> bool {
        self.synced > self.recovered
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    /// Gives the disk something to sync, if it has nothing.
    pub fn sync_if_idle(&mut self) {
        if self.unsynced_bytes() == 0 && !self.room.is_low() {
            self.append(&LogRecord::Nothing);
        }
    }

    /// Does the same, if it has synced nothing for a long time. An idle disk would not show that it hangs.
    pub fn sync_if_long_idle(&mut self, now: Time) {
        if now - self.synced_at >= LONG_IDLE {
            self.sync_if_idle();
        }
    }

    /// How long the oldest unsynced batch has been waiting.
    pub fn lag(&self, now: Time) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |&(submitted, _)| now - submitted)
    }

    /// How long the next batch can expect to wait.
    pub fn sync_time(&self, now: Time) -> Duration {
        self.usual_wait.max(self.lag(now))
    }

    /// Whatever can wait, should.
    pub fn is_swamped(&self, now: Time) -> bool {
        self.sync_time(now) >= SWAMPED && (now - self.synced_at < LATELY || !self.unsynced.is_empty())
    }

    pub fn bytes_since_checkpoint(&self) -> usize {
        self.bytes_since_checkpoint
    }

    /// The memory that a start would need for the batches that no durable checkpoint covers.
    pub fn replay_bytes(&self) -> usize {
        self.covering_bytes + self.replay_bytes_since_checkpoint()
    }

    /// The part of [`Log::replay_bytes`] that will be left once the latest checkpoint is durable.
    pub fn replay_bytes_since_checkpoint(&self) -> usize {
        self.bytes_since_checkpoint + self.batches_since_checkpoint * BATCH_OVERHEAD_BYTES
    }

    pub fn handle_checkpoint_durable(&mut self) {
        self.covering_bytes = 0;
    }

    /// Returns the last batch that a checkpoint taken now would cover.
    pub fn cover(&mut self) -> LogSeq {
        assert!(
            self.open.is_empty(),
            "a checkpoint must not hold the effects of a batch that it does not cover"
        );
        self.covering_bytes = self.replay_bytes();
        (self.bytes_since_checkpoint, self.batches_since_checkpoint) = (0, 0);
        self.room.handle_checkpoint_taken();
        self.sealed
    }
}

/// The last entry that this replica and the leader of that entry's term both logged during that term. If the two are a
/// majority, every later leader has it, whether or not its own leader lived to hear so.
///
/// It is logged after that entry, so it outlives a restart. Only a leader acts on it: a follower that applied the entry
/// before its leader did could serve a value that the leader then would not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witnessed(pub(crate) Option<(MachineId, Position)>);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::persist::Purpose;

    /// Raft writes nothing for an append that it rejects, so no batch follows, and the leader sends the entries again.
    #[test]
    fn room_that_was_claimed_for_entries_that_were_not_logged_can_be_claimed_again() {
        let mut log = Log::new(LogSeq(0), &[]);
        log.handle_room(LogSeq(0), 512 << 10, 0);
        assert!(log.room.claim(300 << 10, Purpose::Election));
        assert!(!log.room.claim(300 << 10, Purpose::Election));
        assert!(log.seal(Time::ZERO, Start(0), Vec::new).is_none());
        assert!(log.room.claim(300 << 10, Purpose::Election));
    }
}
