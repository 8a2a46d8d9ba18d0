//! Numbers that stay unique when the roster's own group is lost.
//!
//! The newest roster that survives such a loss may be older than one that some absent machine holds, and nobody
//! knows which editions, machines and groups were numbered in between. So the roster goes on in a new *era*. Its
//! editions are above all that the last era could have used, and its machines and groups are numbered from a *block*
//! of their own. A cluster that never loses the roster's group stays in era 0, which has block 0.
//!
//! A machine or a group that only the lost editions listed is *overlooked*. Its number is spent like that of one which was
//! removed, but nobody has given it up, and it may hold the only copy of some records. So each era records where the
//! numbers of the one before had got to.
//!
//! Each run chooses its block by its random [`RunId`].

use std::ops::RangeInclusive;

use rightlink_tree::GroupId;
use serde::{Deserialize, Serialize};

use crate::roster::amendment::History;
use crate::roster::{Ancestry, FIRST_EDITION, Roster, RunId, Stage, growth};
use crate::{MachineId, Start};

pub(crate) const EDITIONS_PER_ERA: u64 = 1 << 40;
/// How many machines, and how many groups, one era can number.
const NUMBERS_PER_ERA: u32 = 1_000_000;
/// How many whole blocks of that size there are.
const BLOCKS: u32 = u32::MAX / NUMBERS_PER_ERA;

/// Whether the group holds the roster, or did in an earlier era. Such a group holds no part of the tree.
pub fn is_roster_group(group: GroupId) -> bool {
    group.0.is_multiple_of(NUMBERS_PER_ERA)
}

/// The numbers beyond the last block. No group has one, so a machine gives them to its *stashes*: leaves that it keeps apart
/// from their group, since they may be the last copy of some writes. A stash counts as a replica of a removed group.
pub const STASH_NUMBERS: RangeInclusive<u32> = BLOCKS * NUMBERS_PER_ERA + 1..=u32::MAX;

/// Whether the number is one of the [`STASH_NUMBERS`].
pub fn is_stash(group: GroupId) -> bool {
    STASH_NUMBERS.contains(&group.0)
}

/// The blocks of a roster's eras after the first, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Blocks(Vec<u32>);

impl Blocks {
    fn current(&self) -> u32 {
        self.0.last().copied().unwrap_or(0)
    }

    fn contains(&self, block: u32) -> bool {
        block == 0 || self.0.contains(&block)
    }

    /// Whether `number` can no longer be given out, if `next` is the next of the current block.
    pub(crate) fn is_spent(&self, number: u32, next: u32) -> bool {
        let block = number / NUMBERS_PER_ERA;
        if block == self.current() { number < next } else { self.contains(block) }
    }

    /// Returns the block that the run's id points to, or the next one that no era has had.
    fn choose(&self, run: RunId) -> Option<u32> {
        let first = (run.0 % u64::from(BLOCKS)) as u32;
        (first..BLOCKS).chain(0..first).find(|&block| !self.contains(block))
    }
}

/// The first numbers of an era that the recovery which ended it had not heard of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EraEnd {
    next_machine: MachineId,
    next_group: GroupId,
}

/// Whether `number` is in the same block as `next`, and had not been given out before it.
fn is_from(next: u32, number: u32) -> bool {
    number / NUMBERS_PER_ERA == next / NUMBERS_PER_ERA && number >= next
}

/// The group numbers that one edition of the roster had given out or passed over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpentGroups {
    blocks: Blocks,
    next: GroupId,
}

impl SpentGroups {
    /// False for a group that was founded after that edition.
    pub fn contains(&self, group: GroupId) -> bool {
        self.blocks.is_spent(group.0, self.next.0)
    }

    /// The numbers of a cluster in its first era, which would give `next` to its next group.
    pub fn below(next: GroupId) -> SpentGroups {
        SpentGroups { blocks: Blocks::default(), next }
    }
}

impl Roster {
    /// The group whose log holds the roster. It has the first number of the era's block.
    pub fn home(&self) -> GroupId {
        GroupId(self.recoveries.blocks.current() * NUMBERS_PER_ERA)
    }

    /// Returns the era to which an edition belongs.
    pub fn era_of(edition: u64) -> u64 {
        edition / EDITIONS_PER_ERA
    }

    /// Whether the group's number belongs to this roster's era, or to one from which it descends.
    pub fn knows_era_of(&self, group: GroupId) -> bool {
        self.recoveries.blocks.contains(group.0 / NUMBERS_PER_ERA)
    }

    /// Whether the machine was admitted by an edition that a recovery did not find.
    pub fn has_overlooked_machine(&self, machine: MachineId) -> bool {
        self.recoveries.era_ends.iter().any(|end| is_from(end.next_machine.0, machine.0))
    }

    /// Whether the group was founded by an edition that a recovery did not find.
    pub(crate) fn has_overlooked_group(&self, group: GroupId) -> bool {
        self.recoveries.era_ends.iter().any(|end| is_from(end.next_group.0, group.0))
    }

    /// Whether this roster only claims an era, in which no group has been founded yet.
    pub fn is_claim(&self) -> bool {
        !self.groups.contains_key(&self.home())
    }

    /// Orders rosters by what they hold. An edition alone does not, since a claim may have been made from an old roster.
    pub fn recency(&self) -> (u64, u64) {
        (self.epoch().edition(), self.edition)
    }

    /// Says whether a roster with a higher edition may replace this one. A claim that was made from an older epoch may not: its
    /// quorum would be of an electorate that has since changed, or it would undo a recovery or a revocation.
    pub fn may_follow(&self, later: &Roster) -> bool {
        later.has_epoch(self.epoch())
    }

    /// The numbers that no later edition gives to a new group.
    pub fn spent_groups(&self) -> SpentGroups {
        SpentGroups { blocks: self.recoveries.blocks.clone(), next: self.next_group }
    }

    /// Whether this is the edition with which the roster's group begins.
    pub fn is_first_of_era(&self) -> bool {
        self.edition % EDITIONS_PER_ERA == FIRST_EDITION
    }

    pub(crate) fn has_group_numbers_left(&self) -> bool {
        self.next_group.0 - self.home().0 < NUMBERS_PER_ERA
    }

    pub(crate) fn has_machine_numbers_left(&self) -> bool {
        self.next_machine.0 - self.home().0 < NUMBERS_PER_ERA
    }

    /// The roster by which a run claims the next era. It has no group to hold it, so it cannot change. Two claims of
    /// one era have the same edition, so a machine keeps the first that it sees, and both give way to the roster that is founded in it.
    ///
    /// No group or machine that is not listed here takes part from now on. Such a group may own keys, so the roster
    /// opens a recovery.
    ///
    /// The era is also above those of the `others`, which are rosters that it supersedes, and their numbers are spent.
    pub fn begin_era(&self, run: RunId, others: &[Roster]) -> Result<Roster, String> {
        let mut next = self.clone();
        for &block in others.iter().flat_map(|other| &other.recoveries.blocks.0) {
            if !next.recoveries.blocks.contains(block) {
                next.recoveries.blocks.0.push(block);
            }
        }
        let block = next.recoveries.blocks.choose(run).ok_or("the roster has used up its numbers")?;
        let highest = others.iter().map(|other| other.edition).fold(self.edition, u64::max);
        next.groups.remove(&self.home());
        next.edition = (Roster::era_of(highest) + 1) * EDITIONS_PER_ERA;
        next.recoveries.blocks.0.push(block);
        next.recoveries
            .era_ends
            .push(EraEnd { next_machine: self.next_machine, next_group: self.next_group });
        (next.next_group, next.next_machine) = (next.home(), MachineId(next.home().0 + 1));
        next.history = History::beginning_at(next.edition);
        next.ancestry = Ancestry::beginning_at(next.edition);
        next.ext.receipt = None;
        // A lost edition may have lifted retention, and a record that has expired cannot be brought back.
        next.settings.retention = None;
        if next.format() >= crate::Format::V10 {
            next.ext.tables.leap(run);
        }
        next.open_recovery(run);
        Ok(next)
    }

    /// The first roster of the era that this one claims. Its group begins with one member, as any new group does.
    pub fn found_home(&self, founder: (MachineId, Start)) -> Roster {
        let mut next = self.clone();
        let home = growth::found_group(&mut next, founder);
        assert_eq!(home, self.home(), "only a claim of an era has no group");
        next.groups.entry(home).and_modify(|entry| entry.stage = Stage::Open);
        next.edition += FIRST_EDITION;
        next.advance_epoch(self);
        next.recoveries.lineage.bind();
        next.history = History::beginning_at(next.edition);
        next
    }
}
