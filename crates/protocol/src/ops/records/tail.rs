//! A leader's latest changes, kept in memory while somebody follows them.
//!
//! [`changes::read`](super::changes::read) must look at every leaf of a range, and read those that late uploads have changed. A
//! reader that keeps up is answered from here instead, at a cost that does not grow with the group's history. This is only a
//! cache: a reader whose revisions it does not reach back to, or from before a command that it cannot describe, is left to the leaves.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::time::Duration;

use rightlink_tree::{Fences, High, Key, Level, Point, Record, Revision};
use rightlink_wire::{ChangePage, Changes, Step, depot_around, depot_below};

use super::changes::{Room, Source};
use super::expire::Expiry;
use crate::Time;
use crate::base::planted::planted;
use crate::ops::index::IndexCommand;
use crate::ops::{Command, LoggedWrite, WriteEffect};
use crate::state::{GroupMeta, Nodes};

/// Together these hold about two seconds of a group that takes 50,000 inserts a second.
const BLOCKS: usize = 8;
const BLOCK_BYTES: usize = 2 << 20;
/// A block lists its changes by depot, in so many buckets.
const BUCKETS: usize = 256;
/// Bounds the work of one page for a reader that is far behind.
const MOST_SORTED: usize = 2048;
/// Stands for the group's next revision, until that is looked up.
const UNKNOWN: Revision = Revision(u64::MAX);
/// A follower asks at least once a second.
const KEPT_UNREAD: Duration = Duration::from_secs(5);

/// See the [module](self). It costs nothing until it is first read.
#[derive(Default)]
pub struct Tail {
    /// See [`Tail::take_work`].
    looked_at: usize,
    /// Oldest first. There are none while nobody follows.
    blocks: VecDeque<Block>,
    /// From this revision on, the blocks have all that has happened to the group's records.
    whole_from: Revision,
    read_at: Time,
}

/// Every put and delete from one revision up to the next block's.
struct Block {
    first: Revision,
    packed: Vec<u8>,
    /// Each is in the order of revisions.
    buckets: Vec<Vec<Slot>>,
    slots: usize,
}

struct Slot {
    revision: Revision,
    offset: usize,
}

/// A write that is about to be applied, and the group's last revision before it.
pub enum Coming<'a> {
    One(Record<'a>, Revision),
    /// Packed rows, which take the next revisions in their order.
    Rows(&'a [u8], Revision),
    /// Packed steps, which all take the next revision.
    Steps(&'a [u8], Revision),
}

impl Tail {
    /// Must be called before each command is applied. What it returns goes to [`Tail::after_write`].
    #[inline]
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn before<'a>(&mut self, command: &Command<'a>, last_revision: Revision) -> Option<Coming<'a>> {
        if self.blocks.is_empty() {
            return None;
        }
        let keeps_records = match command {
            Command::Logged(LoggedWrite { effect, .. }) => match *effect {
                WriteEffect::Put { key, value } => {
                    return Some(Coming::One(Record::new(key, Some(value)), last_revision));
                }
                WriteEffect::Delete { key } => {
                    return Some(Coming::One(Record::new(key, None), last_revision));
                }
                WriteEffect::Keep { .. } | WriteEffect::Unmet { .. } => true,
                WriteEffect::Atomic { steps, .. } => return Some(Coming::Steps(steps, last_revision)),
                WriteEffect::Fill { rows, .. } => return Some(Coming::Rows(rows, last_revision)),
                WriteEffect::Clear(_) | WriteEffect::ClearInPlace(_) => false,
            },
            // Expiry is no change, but a record that has gone must not be served.
            Command::Expire(Expiry::Range(keys)) => self.since(self.whole_from, keys).next().is_none(),
            Command::Expire(Expiry::Keys(keys)) => keys.first().zip(keys.last()).is_none_or(|(low, last)| {
                self.since(self.whole_from, &Fences::new(low, Some(&Key::after(last)))).next().is_none()
            }),
            Command::Purge(_) => false,
            Command::AdvanceRevisions(_)
            | Command::Revoked(_)
            | Command::RaiseDate(..)
            | Command::NoteMembers(_)
            | Command::NoteDropped(_)
            | Command::Roster(_)
            | Command::CatchUp(..)
            | Command::Forget(..)
            | Command::Pin(_)
            | Command::ForgetSessions { .. }
            | Command::Split(_)
            | Command::Cut(_)
            | Command::Merge(_)
            | Command::SealSegment(_)
            | Command::Post(_)
            | Command::Relink(_)
            | Command::Told(..)
            | Command::LetGo(..)
            | Command::Arrived { .. }
            | Command::Probe
            | Command::Index(
                IndexCommand::Store(..)
                | IndexCommand::Advance(..)
                | IndexCommand::Defer(..)
                | IndexCommand::Pay(..)
                | IndexCommand::StorePacked(..)
                | IndexCommand::PayInPart(..)
                | IndexCommand::CountDown(..),
            ) => true,
            // The handoff itself says which of its records the index lacks.
            Command::TakeOver { .. } => planted!(FeedTailOutlastsHandoff),
            // These may put records, or change what the revisions mean, so the blocks could no longer say that they have every put.
            Command::Write { .. }
            | Command::PutIfAbsent { .. }
            | Command::Clear { .. }
            | Command::ClearInPlace(..)
            | Command::Conditional(_)
            | Command::Proxied(..)
            | Command::Seal(_)
            | Command::ForgetGroup { .. }
            | Command::Fence(_)
            | Command::Adopt(_)
            | Command::Resume(_)
            | Command::EmptyLeaving(_)
            | Command::Revert(_)
            | Command::Mend(_)
            | Command::Activate(_)
            | Command::Index(IndexCommand::Switch(_)) => {
                self.blocks.clear();
                false
            }
        };
        if !keeps_records {
            self.whole_from = UNKNOWN;
        }
        None
    }

    /// Keeps a write that has been applied, unless it took no revision, as a retry does.
    pub fn after_write(&mut self, coming: Coming<'_>, ledger: &GroupMeta) {
        let last_revision = ledger.last_revision();
        match coming {
            Coming::One(_, before) | Coming::Rows(_, before) | Coming::Steps(_, before)
                if before == last_revision => {}
            Coming::One(change, _) if change.value.is_none() && planted!(FeedIgnoresDeletes) => {}
            Coming::One(change, _) => self.block_for(last_revision).push(change, last_revision),
            Coming::Steps(steps, _) => {
                let most = if planted!(FeedShowsPartOfAtomic) { 1 } else { usize::MAX };
                // A block has all the changes of its revisions.
                let block = self.block_for(last_revision);
                Step::all_in(steps)
                    .filter_map(Step::change)
                    .take(most)
                    .for_each(|change| block.push(change, last_revision));
            }
            Coming::Rows(mut rows, mut revision) => {
                while let Some(row) = Record::unpack(rows) {
                    (rows, revision) = (&rows[row.packed_len()..], ledger.revision_after(revision));
                    self.block_for(revision).push(row, revision);
                }
                assert_eq!(revision, last_revision, "each row takes one revision");
            }
        }
    }

    /// Gives up all but the newest block, for a machine that has no memory to spare. Readers that are further behind read the leaves.
    pub fn shed(&mut self) {
        self.blocks.drain(..self.blocks.len().saturating_sub(1));
    }

    fn block_for(&mut self, revision: Revision) -> &mut Block {
        if self.blocks.back().is_some_and(Block::is_full) {
            self.blocks.drain(..self.blocks.len().saturating_sub(BLOCKS - 1));
            self.blocks.push_back(Block::new(revision));
        }
        self.blocks.back_mut().expect("there was one before the write")
    }

    /// Returns the page for `request`, if the group serves its first key and all that the reader lacks is here. It leaves out what
    /// comes after the revision `up_to`.
    pub fn read<'a>(
        &'a mut self,
        request: &Changes,
        source: Source,
        up_to: Revision,
        nodes: &Nodes,
        now: Time,
    ) -> Option<ChangePage> {
        self.keep(source.last_revision, now);
        let asked = Fences::new(&request.scan.from, request.scan.to.as_deref());
        let mut keys = nodes.extent(Level::LEAF, Point::At(&asked.low))?.intersect(&asked)?;
        let steps = request.steps.iter().filter(|(low, _)| keys.contains(low));
        let least = steps.fold(request.since, |least, &(_, since)| least.min(since));
        if least < self.first().max(self.whole_from) {
            return None;
        }
        self.looked_at += self.slots_since(least, &keys).map(|(_, slots)| slots.len()).sum::<usize>();
        let is_unseen = |change: &Record<'_>| {
            (change.revision >= request.least_unseen(change.key) || planted!(FeedIgnoresSteps))
                && change.revision <= up_to
        };
        let mut changes: Vec<_> = self.since(least, &keys).filter(is_unseen).collect();
        let order = |change: &Record<'a>| (change.key, Reverse(change.revision));
        if changes.len() > MOST_SORTED {
            let (_, last, _) = changes.select_nth_unstable_by_key(MOST_SORTED - 1, order);
            keys.high = High::Key(Key::after(last.key));
            changes.truncate(MOST_SORTED);
        }
        changes.sort_unstable_by_key(order);
        changes.dedup_by_key(|change| change.key);

        let (mut page, mut room) = (source.empty_page(), Room::of(request));
        for change in changes {
            if change.value.is_some() {
                assert!(page.records.push(change), "the changes are sorted");
            } else {
                page.replaced.push(Fences::new(change.key, Some(&Key::after(change.key))));
            }
            room.spend(1, change.packed_len());
            if room.is_used_up() {
                keys.high = High::Key(Key::after(change.key));
                break;
            }
        }
        page.end = keys.high.key().filter(|_| keys.high < asked.high).cloned().map(Into::into);
        Some(page)
    }

    /// Keeps the changes from now on, for a few seconds more.
    pub fn keep(&mut self, last_revision: Revision, now: Time) {
        self.read_at = now;
        if self.blocks.is_empty() {
            self.blocks.push_back(Block::new(last_revision.next()));
        }
        if self.whole_from == UNKNOWN {
            self.whole_from = last_revision.next();
        }
    }

    /// Returns the revision from which it has every put that the group has applied.
    pub fn first(&self) -> Revision {
        self.blocks.front().map_or(UNKNOWN, |block| block.first)
    }

    /// Returns the puts that have at least this revision, in no order. Their records may have gone since.
    pub fn puts_since(&self, least: Revision) -> impl Iterator<Item = Record<'_>> {
        static ALL: LazyLock<Fences> = LazyLock::new(Fences::all);
        self.since(least, &ALL).filter(|change| change.value.is_some())
    }

    /// Drops the changes once nobody follows them.
    pub fn tick(&mut self, now: Time) {
        if now - self.read_at > KEPT_UNREAD {
            self.blocks.clear();
        }
    }

    /// Returns the changes of these keys that have at least this revision, in no order.
    fn since<'a>(&'a self, least: Revision, keys: &Fences) -> impl Iterator<Item = Record<'a>> {
        let changes = self.slots_since(least, keys).flat_map(|(block, slots)| {
            slots
                .iter()
                .map(|slot| Record::unpack(&block.packed[slot.offset..]).expect("this module packed it"))
        });
        changes.filter(|change| keys.contains(change.key))
    }

    /// Returns the slots among which those changes are, with their blocks.
    fn slots_since<'a>(
        &'a self,
        least: Revision,
        keys: &Fences,
    ) -> impl Iterator<Item = (&'a Block, &'a [Slot])> {
        let passed = self.blocks.partition_point(|block| block.first <= least).saturating_sub(1);
        self.blocks.range(passed..).flat_map(move |block| {
            depots_of(keys).take(BUCKETS).map(move |depot| {
                let bucket = &block.buckets[depot % BUCKETS];
                (block, &bucket[bucket.partition_point(|slot| slot.revision < least)..])
            })
        })
    }

    /// Returns how many changes reads have looked through since this was last asked.
    pub fn take_work(&mut self) -> usize {
        std::mem::take(&mut self.looked_at)
    }
}

impl Block {
    fn new(first: Revision) -> Block {
        Block { first, packed: Vec::new(), buckets: (0..BUCKETS).map(|_| Vec::new()).collect(), slots: 0 }
    }

    fn push(&mut self, change: Record<'_>, revision: Revision) {
        self.buckets[depot_of(change.key) % BUCKETS].push(Slot { revision, offset: self.packed.len() });
        self.slots += 1;
        Record { revision, ..change }.pack_into(&mut self.packed);
    }

    /// It leaves room for one more record, so that `packed` does not double past its share.
    fn is_full(&self) -> bool {
        self.packed.len() + 2 * self.slots * size_of::<Slot>() > BLOCK_BYTES - BLOCK_BYTES / 16
    }
}

/// Returns a number that rises with the key, and is its depot if it has one.
fn depot_of(key: &[u8]) -> usize {
    depot_around(key).unwrap_or(0) as usize
}

fn depots_of(keys: &Fences) -> RangeInclusive<usize> {
    depot_of(&keys.low)..=keys.high.key().map_or(u32::MAX, |high| depot_below(high)) as usize
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rightlink_wire::{Epoch, Scan};

    use super::*;
    use crate::roster::{FIRST_GROUP, Settings};
    use crate::state::GroupState;

    /// Bug 711: the indexer then had to read all the group's leaves again, at each step of a purge.
    #[test]
    fn a_command_that_puts_nothing_leaves_the_puts_in_the_tail() {
        for command in [Command::Purge(Fences::all()), Command::NoteDropped(Default::default())] {
            let mut tail = Tail::default();
            tail.keep(Revision(8), Time::ZERO);
            tail.before(&command, Revision(8));
            assert_eq!(tail.first(), Revision(9), "{command:?}");
        }
    }

    #[test]
    fn a_page_has_the_latest_change_of_each_key_for_as_long_as_the_tail_reaches_back() {
        let mut state = GroupState::empty(FIRST_GROUP, &Settings::default());
        state.found(None);
        let (mut rng, mut tail, mut latest) = (fastrand::Rng::with_seed(1), Tail::default(), BTreeMap::new());
        let key = |rng: &mut fastrand::Rng| (0..rng.usize(..7)).map(|_| rng.u8(..2)).collect::<Vec<_>>();
        let (value, mut served, mut declined) = (vec![0; 20_000], 0, 0);
        for last in 1..6000u64 {
            // At first the values are small, so that more changes match than are sorted.
            let value = &value[..if last < 4000 { 1 } else { value.len() }];
            let (keys, since) =
                (Fences::new(&key(&mut rng), Some(&key(&mut rng))), Revision(rng.u64(2..last + 2)));
            let request = Changes::since(Scan::of(&keys), since);
            let epoch = Epoch { cluster: 1, recovery: 0 };
            let source = Source { group: FIRST_GROUP, epoch, last_revision: Revision(last) };
            if let Some(page) = tail.read(&request, source, Revision(last), &state.nodes, Time::ZERO) {
                let covered = page.covered(&keys);
                let expected = latest.iter().filter(|&(key, &(at, _)): &(&Vec<u8>, &(Revision, bool))| {
                    covered.contains(key) && at >= since
                });
                let (puts, deletes): (Vec<_>, Vec<_>) = expected.partition(|(_, (_, is_put))| *is_put);
                let found = page.entries().map(|(key, _, at)| (key, at));
                assert!(found.eq(puts.iter().map(|(key, (at, _))| (&key[..], *at))));
                assert!(
                    page.replaced
                        .iter()
                        .map(|keys| &keys.low[..])
                        .eq(deletes.iter().map(|(key, _)| &key[..]))
                );
                served += 1;
            } else if !keys.is_empty() {
                assert!(last - since.0 > 500, "it holds some 14 MB");
                declined += 1;
            }
            let (key, is_put) = (key(&mut rng), rng.u8(..4) > 0);
            let coming = Coming::One(Record::new(&key, is_put.then_some(value)), Revision(last));
            state.ledger.ext.activate(crate::Format::NEWEST);
            state.ledger.ext.advance_revisions(Revision(last + 1));
            tail.after_write(coming, &state.ledger);
            latest.insert(key, (Revision(last + 1), is_put));
        }
        assert!(served > 300 && declined > 100 && tail.blocks.len() == BLOCKS, "{served} {declined}");
    }
}
