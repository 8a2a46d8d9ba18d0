//! Numbers that stay unique when the roster's own group is lost.
//!
//! The newest roster that survives such a loss may be older than one that some absent machine holds, and nobody
//! knows which editions, machines and groups were numbered in between. So the roster goes on in a new *era*: a
//! block of numbers above all that the last era could have used. A cluster that never loses the roster's group
//! stays in era 0. Two runs that reach no machine in common may found the same era, and their
//! [lineages](super::Lineage) then keep them apart.

use rightlink_tree::GroupId;

use super::amendment::History;
use super::{FIRST_EDITION, Roster, RunId, Stage, growth};
use crate::{MachineId, Start};

const EDITIONS_PER_ERA: u64 = 1 << 40;
/// How many machines, and how many groups, one era can number.
const NUMBERS_PER_ERA: u32 = 1_000_000;

/// Whether the group holds the roster, or did in an earlier era. Such a group holds no part of the tree.
pub fn is_roster_group(group: GroupId) -> bool {
    group.0.is_multiple_of(NUMBERS_PER_ERA)
}

impl Roster {
    fn era(&self) -> u32 {
        (self.edition / EDITIONS_PER_ERA) as u32
    }

    /// The group whose log holds the roster. It has the first number of the era.
    pub fn home(&self) -> GroupId {
        GroupId(self.era() * NUMBERS_PER_ERA)
    }

    /// Whether the group's number belongs to an era after this roster's.
    pub fn is_of_later_era(&self, group: GroupId) -> bool {
        group.0 / NUMBERS_PER_ERA > self.era()
    }

    /// Whether this is the edition with which the roster's group begins.
    pub(crate) fn is_first_of_era(&self) -> bool {
        self.edition % EDITIONS_PER_ERA == FIRST_EDITION
    }

    pub(super) fn has_group_numbers_left(&self) -> bool {
        self.next_group.0 - self.home().0 < NUMBERS_PER_ERA
    }

    pub(super) fn has_machine_numbers_left(&self) -> bool {
        self.next_machine.0 - self.home().0 < NUMBERS_PER_ERA
    }

    /// The roster by which a run claims the next era. It has no group to hold it, so it cannot change. Two claims of
    /// one era have the same edition, so a machine keeps the first that it sees, and both give way to the roster that is founded in it.
    ///
    /// Every group and machine that is not listed here counts as removed from now on. Such a group may own keys, so
    /// the roster opens a recovery.
    pub(crate) fn begin_era(&self, run: RunId) -> Result<Roster, String> {
        let era = self.era() + 1;
        if era >= u32::MAX / NUMBERS_PER_ERA {
            return Err("the roster has used up its numbers".into());
        }
        let mut next = self.clone();
        next.groups.remove(&self.home());
        next.edition = u64::from(era) * EDITIONS_PER_ERA;
        (next.next_group, next.next_machine) = (next.home(), MachineId(next.home().0 + 1));
        next.history = History::beginning_at(next.edition);
        // A lost edition may have lifted retention, and a record that has expired cannot be brought back.
        next.settings.retention = None;
        next.open_recovery(run);
        Ok(next)
    }

    /// The first roster of the era that this one claims. Its group begins with one member, as any new group does.
    pub(crate) fn found_home(&self, founder: (MachineId, Start)) -> Roster {
        let mut next = self.clone();
        let home = growth::found_group(&mut next, founder);
        assert_eq!(home, self.home(), "only a claim of an era has no group");
        next.groups.entry(home).and_modify(|entry| entry.stage = Stage::Open);
        next.edition += FIRST_EDITION;
        next.recoveries.lineage.bind();
        next.history = History::beginning_at(next.edition);
        next
    }
}
