//! A leader's commands, from when they are accepted until they are applied.

use std::collections::VecDeque;

use bytes::Bytes;

use super::Command;
use crate::base::codec;
use crate::base::raft::Payload;
use crate::consensus::Consensus;
use crate::message::query::Query;
use crate::persist::{Log, Purpose};
use crate::{Index, Limits};

/// No command is larger than an operator's largest request, so an entry is at most this much over `entry_bytes`.
const MAX_COMMAND_BYTES: usize = rightlink_wire::MAX_CLIENT_FRAME;

pub struct Proposals {
    entry_bytes: usize,
    queue_bytes: usize,
    unsent: VecDeque<Batch>,
    sent: VecDeque<(Index, Bytes, Waiters)>,
    bytes: usize,
    applied_until: Offset,
    /// The bytes and the commands of the last entry, as a guess at the next.
    last_size: (usize, usize),
    /// How many commands have been accepted, and how many of those applied.
    accepted: u64,
    applied: u64,
}

/// A place in the order of a leader's commands. See [`Proposals::probe`].
#[derive(Clone, Copy)]
pub struct Probe(u64);

/// A place among the bytes of all the commands that a leader has accepted.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Offset(pub u64);

/// For each command of an entry, the query that it came from.
pub type Waiters = Vec<Option<Query>>;

struct Batch {
    commands: Vec<u8>,
    waiters: Waiters,
}

impl Proposals {
    pub fn new(limits: &Limits) -> Proposals {
        let Limits { entry_bytes, queue_bytes, .. } = *limits;
        Proposals {
            entry_bytes,
            queue_bytes,
            unsent: VecDeque::new(),
            sent: VecDeque::new(),
            bytes: 0,
            applied_until: Offset::default(),
            last_size: (0, 0),
            accepted: 0,
            applied: 0,
        }
    }

    /// Proposes a command that nobody waits for.
    pub fn push(&mut self, command: &Command<'_>) {
        self.encode(command).push(None);
    }

    /// Proposes a command that does nothing, to find out whether the group can still commit.
    pub fn probe(&mut self) -> Probe {
        self.push(&Command::Probe);
        Probe(self.accepted)
    }

    pub fn has_applied(&self, probe: Probe) -> bool {
        self.applied >= probe.0
    }

    /// Proposes the command that `query` asks for.
    pub fn push_for(&mut self, query: Query, command: impl FnOnce(&Query) -> Command<'_>) {
        let waiters = self.encode(&command(&query));
        waiters.push(Some(query));
    }

    fn encode(&mut self, command: &Command<'_>) -> &mut Waiters {
        if self.unsent.back().is_none_or(|batch| batch.commands.len() >= self.entry_bytes) {
            let (commands, waiters) =
                (Vec::with_capacity(self.last_size.0), Vec::with_capacity(self.last_size.1));
            self.unsent.push_back(Batch { commands, waiters });
        }
        let batch = self.unsent.back_mut().expect("just ensured");
        let start = batch.commands.len();
        codec::encode_into(command, &mut batch.commands);
        let command_bytes = batch.commands.len() - start;
        // A larger one would still be delivered, so only tests stop for it.
        debug_assert!(command_bytes <= MAX_COMMAND_BYTES, "a command of {command_bytes} bytes is too large");
        self.bytes += command_bytes;
        self.accepted += 1;
        &mut batch.waiters
    }

    /// Returns the size of the commands that are not applied yet.
    pub fn pending_bytes(&self) -> usize {
        self.bytes
    }

    /// Returns the queries whose commands are not applied yet.
    pub fn pending(&self) -> impl Iterator<Item = &Query> {
        let unsent = self.unsent.iter().flat_map(|batch| &batch.waiters);
        self.sent.iter().flat_map(|(_, _, waiters)| waiters).chain(unsent).flatten()
    }

    /// Decodes the commands that are not applied yet.
    pub fn pending_commands(&self) -> impl Iterator<Item = Command<'_>> {
        self.pending_commands_from(self.applied_until).map(|(_, command)| command)
    }

    /// Decodes those of them that were accepted after [`Proposals::accepted_until`] had returned `from`. Each comes with an
    /// offset within its entry, since an entry is applied as a whole.
    pub fn pending_commands_from(&self, from: Offset) -> impl Iterator<Item = (Offset, Command<'_>)> {
        let unsent = self.unsent.iter().map(|batch| &batch.commands[..]);
        let mut end = self.applied_until.0;
        let entries = self.sent.iter().map(|(_, commands, _)| &commands[..]).chain(unsent);
        let parts = entries.filter_map(move |entry| {
            let start = end;
            end += entry.len() as u64;
            let first = from.0.max(start);
            (first < end).then(|| (Offset(first), &entry[(first - start) as usize..]))
        });
        parts.flat_map(|(at, part)| super::commands(part).map(move |command| (at, command)))
    }

    pub fn applied_until(&self) -> Offset {
        self.applied_until
    }

    pub fn accepted_until(&self) -> Offset {
        Offset(self.applied_until.0 + self.bytes as u64)
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn is_backlog(&self) -> bool {
        self.bytes > self.queue_bytes
    }

    /// Sets how much may be pending before it counts as a backlog.
    pub fn limit_queue(&mut self, bytes: usize) {
        self.queue_bytes = bytes;
    }

    /// Proposes what has gathered. Commands go on gathering while `window` entries are in flight, so the busier a
    /// group, the larger its batches.
    pub fn flush(&mut self, window: usize, consensus: &mut Consensus, log: &mut Log) {
        let committed = self.sent.partition_point(|(index, ..)| *index <= consensus.committed());
        while !consensus.is_handing_over()
            && self.unsent.front().is_some_and(|next| {
                (self.sent.len() - committed < window || next.commands.len() >= self.entry_bytes)
                    && log.room.claim(next.commands.len(), Purpose::Writes)
            })
        {
            let Batch { mut commands, waiters } = self.unsent.pop_front().expect("just seen");
            self.last_size = (commands.len().min(self.entry_bytes), waiters.len());
            // The log's limits count an entry by its length, and a buffer that has grown may be twice as large.
            commands.shrink_to_fit();
            let commands = Bytes::from(commands);
            let index = consensus.propose(Payload::Commands(commands.clone())).expect("a leader may propose");
            self.sent.push_back((index, commands, waiters));
        }
    }

    /// Returns who waits for the entry of this size that is about to be applied, or `None` if an earlier leader proposed it.
    pub fn take_waiters(&mut self, index: Index, bytes: usize) -> Option<Waiters> {
        if self.sent.front().is_none_or(|&(sent, ..)| index < sent) {
            return None;
        }
        let (sent, commands, waiters) = self.sent.pop_front().expect("just seen");
        assert_eq!(
            (sent, commands.len()),
            (index, bytes),
            "the entry to apply is not the one that was proposed"
        );
        self.bytes -= bytes;
        self.applied_until.0 += bytes as u64;
        self.applied += waiters.len() as u64;
        Some(waiters)
    }

    /// The queries that never reached the log, and those that did and may yet be committed.
    pub fn abandon(self) -> (impl Iterator<Item = Query>, impl Iterator<Item = Query>) {
        let unsent = self.unsent.into_iter().flat_map(|batch| batch.waiters);
        (unsent.flatten(), self.sent.into_iter().flat_map(|(_, _, waiters)| waiters).flatten())
    }
}
