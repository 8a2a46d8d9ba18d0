//! The end of a group's log, in memory. A follower that needs older entries gets a snapshot instead, so the
//! log on disk is read only after a restart.

use std::collections::VecDeque;

use raft::eraftpb::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::base::raft::Position;
use crate::{Index, Term};

pub struct Tail {
    initial: RaftState,
    /// The position before the first entry.
    base: Position,
    entries: VecDeque<Entry>,
    bytes: usize,
}

impl Tail {
    pub fn new(initial: RaftState, base: Position) -> Tail {
        Tail { initial, base, entries: VecDeque::new(), bytes: 0 }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn get(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.base.index.next().0)? as usize)
    }

    /// Adds an entry in place of any with its index or a later one.
    pub fn append(&mut self, entry: Entry) {
        while self.entries.back().is_some_and(|last| last.index >= entry.index) {
            self.bytes -= self.entries.pop_back().as_ref().map_or(0, weight);
        }
        assert_eq!(entry.index, self.base.index.0 + self.entries.len() as u64 + 1);
        self.bytes += weight(&entry);
        self.entries.push_back(entry);
    }

    /// Drops the entries up to `unwanted`, and then those up to `applied` while more than `budget` is left. Returns whether any
    /// of the latter went.
    pub fn trim(&mut self, unwanted: Index, applied: Index, budget: usize) -> bool {
        let needless = unwanted.max(self.base.index);
        while self.base.index < applied && (self.base.index < unwanted || self.bytes > budget) {
            let entry = self.entries.pop_front().expect("applied entries were appended");
            self.bytes -= weight(&entry);
            self.base = Position { term: Term(entry.term), index: Index(entry.index) };
        }
        self.base.index > needless
    }
}

fn weight(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len()
}

impl raft::Storage for Tail {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        limit: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index.0 {
            return Err(StorageError::Compacted.into());
        }
        let (limit, mut bytes) = (limit.into().unwrap_or(u64::MAX), 0);
        let within_limit = |entry: &&Entry| {
            bytes += weight(entry) as u64;
            bytes <= limit || entry.index == low
        };
        Ok((low..high).map_while(|index| self.get(index)).take_while(within_limit).cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.get(index) {
            Some(entry) => Ok(entry.term),
            None if index == self.base.index.0 => Ok(self.base.term.0),
            None if index < self.base.index.0 => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index.next().0)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.index.0 + self.entries.len() as u64)
    }

    /// Snapshots are streamed by [`crate::replica`], beside the library.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
