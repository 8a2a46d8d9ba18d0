//! What a new leader can read although it cannot commit.
//!
//! A leader's log holds every committed entry. Until it has committed one of its own, it cannot tell how many of the
//! entries that it has not applied are among them. A full follower that has fallen behind can vote for it and confirm its
//! term, but may never have room for that entry. A key that none of those entries touches has the same value whichever
//! of them are committed, so it can be read after the usual [round](super::read_index).
//!
//! Under load the last few entries would always be undecided. So while a member is full, a leader syncs its entries before
//! it sends them. In a group of three, a follower that takes such an entry knows that a majority has it: see [`Witnessed`].

use std::collections::BTreeSet;

use rightlink_tree::{Fences, Key, Level};
use rightlink_wire::{Op, Outcome, Scan};

use crate::base::raft::{Payload, Position, RaftMessage};
use crate::consensus::Consensus;
use crate::message::query::Ask;
use crate::ops::Command;
use crate::ops::records::expire::Expiry;
use crate::persist::wal::Witnessed;
use crate::{Index, MachineId, ops};

impl Witnessed {
    /// Returns what a proven follower has witnessed if it takes this append.
    pub fn in_append(leader: MachineId, append: &RaftMessage) -> Option<Witnessed> {
        let last = append.entries.last().filter(|last| append.is_synced && last.term == append.term)?;
        let index = Index(append.position.index.0 + append.entries.len() as u64);
        Some(Witnessed(Some((leader, Position { term: last.term, index }))))
    }

    /// Whether the follower did take it.
    pub fn is_logged(&self, consensus: &Consensus) -> bool {
        self.0.is_some_and(|(_, position)| consensus.term() == position.term && consensus.last() >= position)
    }

    /// `peer` has started again, perhaps with less than it had.
    pub fn forget(&mut self, peer: MachineId) {
        self.0.take_if(|(leader, _)| *leader == peer);
    }

    /// Takes the entry for committed, for a leader that may never commit one of its own.
    pub fn commit(self, consensus: &mut Consensus, me: MachineId) {
        if let Some((leader, position)) = self.0
            && position.index > consensus.committed()
            && consensus.membership().has_majority(|voter| voter == leader || voter == me)
            && consensus.coming_memberships().next().is_none()
        {
            consensus.learn_committed(position);
        }
    }
}

/// The keys whose values, or whose group, depend on entries that may or may not be committed.
#[derive(Default)]
pub struct Undecided {
    /// The last entry that had been applied.
    pub after: Index,
    keys: BTreeSet<Key>,
    ranges: Vec<Fences>,
}

impl Undecided {
    /// Looks at the unapplied entries. A leader adds none until it is current.
    pub fn of(consensus: &Consensus) -> Undecided {
        let mut undecided = Undecided { after: consensus.applied().index, ..Undecided::default() };
        for entry in consensus.entries_after(undecided.after) {
            match &entry.payload {
                Payload::Commands(encoded) => {
                    ops::commands(encoded).for_each(|command| undecided.add(command))
                }
                // The majority that confirms a read may no longer be one.
                Payload::Membership(_) => undecided.ranges.push(Fences::all()),
            }
        }
        undecided
    }

    fn add(&mut self, command: Command<'_>) {
        match command {
            Command::Logged(write) => match write.effect.target() {
                ops::Target::Key(key) => _ = self.keys.insert(key.into()),
                ops::Target::Range(fences) => self.ranges.push(fences.clone()),
            },
            Command::Write { .. }
            | Command::PutIfAbsent { .. }
            | Command::Clear { .. }
            | Command::ClearInPlace(..) => {
                unreachable!("it is decoded as a logged write")
            }
            Command::Expire(Expiry::Keys(keys)) => self.keys.extend(keys),
            Command::Mend(mending) => self.ranges.push(mending.keys),
            Command::Expire(Expiry::Range(fences)) | Command::Purge(fences) => self.ranges.push(fences),
            // The receiver may be taking writes to these keys.
            Command::LetGo(run, _) => self.ranges.extend((run.level == Level::LEAF).then_some(run.fences)),
            // These change no record that the group serves now.
            Command::ForgetSessions { .. }
            | Command::Revoked(_)
            | Command::AdvanceRevisions(_)
            | Command::Forget(..)
            | Command::Pin(_)
            | Command::Split(_)
            | Command::Cut(_)
            | Command::Merge(_)
            | Command::SealSegment(_)
            | Command::Post(_)
            | Command::Relink(_)
            | Command::Told(..)
            | Command::TakeOver { .. }
            | Command::Arrived { .. }
            | Command::Roster(_)
            | Command::Probe
            | Command::Index(_)
            | Command::RaiseDate(..)
            | Command::NoteMembers(_)
            | Command::NoteDropped(_)
            | Command::CatchUp(..)
            | Command::Activate(_) => {}
            Command::Seal(_)
            | Command::ForgetGroup { .. }
            | Command::Fence(_)
            | Command::Adopt(_)
            | Command::Resume(_)
            | Command::EmptyLeaving(_)
            | Command::Proxied(..)
            | Command::Conditional(_)
            | Command::Revert(_) => self.ranges.push(Fences::all()),
        }
    }

    /// Whether the read could have had another outcome, had more of the entries been applied.
    pub fn affects(&self, read: &Ask, outcome: &Outcome) -> bool {
        let covered = match (read, outcome) {
            (Ask::Op(Op::Get { key } | Op::Lookup { key } | Op::Locate { key }), _) => {
                Fences::new(key, Some(&Key::after(key)))
            }
            (Ask::Op(Op::Scan(scan)), Outcome::Page(page)) => covered_by(scan, page.cursor.as_deref()),
            _ => Fences::all(),
        };
        self.keys.range(covered.low.clone()..).next().is_some_and(|key| covered.contains(key))
            || self.ranges.iter().any(|range| range.overlaps(&covered))
    }
}

/// Returns the keys for which one page of a scan speaks.
fn covered_by(scan: &Scan, cursor: Option<&[u8]>) -> Fences {
    if scan.reverse {
        Fences::new(cursor.unwrap_or(&scan.from), scan.to.as_deref())
    } else {
        Fences::new(&scan.from, cursor.or(scan.to.as_deref()))
    }
}
