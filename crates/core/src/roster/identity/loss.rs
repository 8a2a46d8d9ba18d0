//! The roster's part in a recovery from a lost majority: it retires the lost groups, founds their
//! successor, and records that a recovery is open.
//!
//! While one is open, no other group is founded or removed, so that the recovery can be sure to have asked them all.
//! Nor is any machine removed, since the recovery may yet read the records that it has of a lost group.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use rightlink_tree::{Fences, GroupId, Revision, Version};
use rightlink_wire::Stamp;
use serde::{Deserialize, Serialize};

use super::era::{Blocks, EraEnd};
use super::origin;
use super::remains::Remains;
use crate::base::extension::extension;
use crate::roster::{
    ElectorId, Quorum, Ranges, Roster, Stage, Standing, Survivors, growth, is_roster_group, repair,
};
use crate::{MachineId, Start};

/// The cluster's clock leaps to a multiple of this many milliseconds, some 35 years, with each recovery.
const STAMPS_PER_RECOVERY: u64 = 1 << 40;
/// For so many recoveries the roster remembers which keys may have lost writes.
const RECOVERIES_KEPT: usize = 3;

/// Counts the runs of a recovery that a cluster has begun, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecoveryNumber(u16);

impl RecoveryNumber {
    pub fn next(self) -> RecoveryNumber {
        RecoveryNumber(self.0.checked_add(1).expect("a cluster has fewer than 65,536 recoveries"))
    }

    /// The version of the nodes that this run builds. It is above any that a lost group can have given out.
    pub fn first_version(self) -> Version {
        Version::first_after_recovery(self.0)
    }

    /// A stamp above that of any write which a lost group can have applied.
    pub fn first_stamp(self) -> Stamp {
        Stamp(u64::from(self.0) * STAMPS_PER_RECOVERY)
    }

    /// Returns the last run before `stamp` was issued.
    pub fn before(stamp: Stamp) -> RecoveryNumber {
        RecoveryNumber((stamp.0 / STAMPS_PER_RECOVERY) as u16)
    }

    /// The [first stamp](RecoveryNumber::first_stamp) of the last run before `stamp` was issued.
    pub fn first_stamp_before(stamp: Stamp) -> Stamp {
        Stamp(stamp.0 - stamp.0 % STAMPS_PER_RECOVERY)
    }
}

impl From<u16> for RecoveryNumber {
    fn from(number: u16) -> RecoveryNumber {
        RecoveryNumber(number)
    }
}

impl From<RecoveryNumber> for u16 {
    fn from(RecoveryNumber(number): RecoveryNumber) -> u16 {
        number
    }
}

/// A number that a run draws at random. Two runs that begin together want the same [`RecoveryNumber`] and the same
/// era, and this tells each whether it was the one that got them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunId(pub u64);

/// The runs of recoveries that a roster has recorded. Every envelope names its sender's [head](Lineage::head), so that no
/// machine acts on the results of a recovery before it has that recovery's roster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The oldest first.
    runs: Vec<RunId>,
    /// How many of them there were when the latest founded a group that can hold state.
    bound: usize,
}

impl Lineage {
    /// Returns the latest run that has founded a group which can hold state.
    pub fn head(&self) -> Option<RunId> {
        self.runs[..self.bound].last().copied()
    }

    /// Says whether this lineage has recorded another's head.
    fn includes(&self, head: Option<RunId>) -> bool {
        head.is_none_or(|head| self.runs.iter().rev().any(|&run| run == head))
    }

    pub(super) fn bind(&mut self) {
        self.bound = self.runs.len();
    }
}

/// What the roster remembers of recoveries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Recoveries {
    latest: RecoveryNumber,
    pub open: Option<Recovery>,
    /// The keys that may have lost writes in the last few recoveries that had any, the latest last.
    at_risk: Vec<Ranges>,
    pub lineage: Lineage,
    pub blocks: Blocks,
    pub era_ends: Vec<EraEnd>,
    pub remains: Remains,
}

/// A recovery that has begun and not ended. It may have been run several times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The latest run.
    pub number: RecoveryNumber,
    /// The run that has that number, or that has claimed a new era since.
    pub run: RunId,
    /// The groups that were retired. Their replicas are halted, and kept at least until the recovery ends.
    pub lost: BTreeSet<GroupId>,
    /// What any run has found of the lost groups.
    pub survivors: Survivors,
    /// The keys that may have lost writes. It is recorded before any of them is served again.
    pub at_risk: Ranges,
    /// The leaves that could not be read, by the last run that tried them all. No others may be given up.
    pub unreadable: Ranges,
    /// The machines whose disks the latest run found full. They are given no seat until the recovery ends.
    pub full: BTreeSet<MachineId>,
    /// The successor of each run, the latest last.
    pub successors: Vec<GroupId>,
}

/// The change with which a run begins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Loss {
    /// The change does nothing unless this is the next number, so a late copy of it is harmless.
    pub number: RecoveryNumber,
    pub run: RunId,
    pub groups: Vec<GroupId>,
    /// What the machines that answer hold of those groups.
    pub survivors: Survivors,
    /// The machines that do not answer. No group may be left that would report them missing.
    pub absent: Vec<MachineId>,
    /// The machines whose disks are full. Such a machine takes no copy, so a successor that included it would never open.
    pub full: BTreeSet<MachineId>,
    /// The first member of the successor.
    pub founder: (MachineId, Start),
    #[serde(skip)]
    pub ext: LossExt,
}

extension! {
    #[derive(Eq)]
    pub struct LossExt for Loss {
        /// The latest reading of the cluster's clock that a machine gave. From format 10 on.
        1 => pub now: Stamp,
        /// The greatest counter of revisions that a replica has. From format 10 on.
        2 => pub last_revision: Revision,
    }
}

impl Roster {
    /// The recovery that is under way, or that was interrupted.
    pub fn recovery(&self) -> Option<&Recovery> {
        self.recoveries.open.as_ref()
    }

    /// The latest run of a recovery, whether or not it has ended.
    pub fn recoveries(&self) -> RecoveryNumber {
        self.recoveries.latest
    }

    /// Returns the least that the cluster's clock may show, since holds and the ceiling of revisions count from there.
    ///
    /// While a recovery is open, only the adoption of lost keys makes the clock leap. A lost group that has yet to halt could
    /// otherwise apply a write whose stamp its successor takes too.
    pub fn least_stamp(&self) -> Stamp {
        if self.recovery().is_some() { Stamp(0) } else { self.recoveries().first_stamp() }
    }

    /// The keys that may have lost writes in each of the last few recoveries that have ended, the latest last.
    pub fn ranges_at_risk(&self) -> &[Ranges] {
        &self.recoveries.at_risk
    }

    /// Whether a recovery that has ended may have lost writes of these keys.
    pub fn was_at_risk(&self, keys: &Fences) -> bool {
        self.rebuilt_since(Version::default()).flatten().any(|range| range.overlaps(keys))
    }

    /// Returns, for each recovery that may have ended since a leaf had this `version`, the keys that it may have rebuilt.
    /// Those that the roster has forgotten count as one that rebuilt all keys.
    pub fn rebuilt_since(&self, version: Version) -> impl Iterator<Item = &[Fences]> {
        static ALL_KEYS: LazyLock<[Fences; 1]> = LazyLock::new(|| [Fences::all()]);
        let Recoveries { latest, at_risk, .. } = &self.recoveries;
        let forgotten = (at_risk.len() == RECOVERIES_KEPT).then(|| &ALL_KEYS[..]);
        let lists = at_risk.iter().rev().map(|ranges| &ranges.list[..]).chain(forgotten);
        // Each recovery had at least one run, so these are the highest numbers that they can have had.
        let numbers =
            (1..=latest.0).rev().take_while(move |&run| version < RecoveryNumber(run).first_version());
        lists.zip(numbers).map(|(keys, _)| keys)
    }

    /// The runs from which this roster descends.
    pub fn lineage(&self) -> &Lineage {
        &self.recoveries.lineage
    }

    /// Says whether this roster has the groups that the run at the head of another's lineage founded. A claim records its run
    /// before that has founded any.
    pub fn knows_run(&self, head: Option<RunId>) -> bool {
        let Lineage { runs, bound } = self.lineage();
        self.lineage().includes(head)
            && !head.is_some_and(|head| runs[*bound..].contains(&head) && self.is_claim())
    }

    /// Says why only a fork can do what takes this quorum, if that is so. `elector` gives the id with which a machine answers.
    pub fn reason_to_fork(
        &self,
        quorum: Quorum,
        elector: impl Fn(MachineId) -> Option<ElectorId>,
    ) -> Option<String> {
        if self.is_unfinished_fork() {
            return Some("a fork has begun and not ended".into());
        }
        // An operator's word can make every suspect sound.
        let standing =
            |machine, id| if elector(machine) == Some(id) { Standing::Sound } else { Standing::Absent };
        let shortfall = self.shortfall(quorum, standing)?;
        Some(format!(
            "{} needs {} of the {} machines, each with its watermark, and has {} (missing: {})",
            if quorum == Quorum::Write { "accepting a loss" } else { "a restart" },
            shortfall.needed,
            shortfall.electors,
            shortfall.found,
            shortfall.name_missing(self)
        ))
    }

    /// Binds the roster to the latest run once its successor may take writes.
    pub(crate) fn bind_if_successor_is_open(&mut self) {
        let successor = self.recovery().and_then(|recovery| recovery.successors.last());
        if successor.is_some_and(|&group| self.stage_of(group) == Some(Stage::Open)) {
            self.recoveries.lineage.bind();
        }
    }

    /// Whether the group was lost, and what is left of it may still be needed.
    pub fn is_salvaging(&self, group: GroupId) -> bool {
        self.recovery().is_some_and(|recovery| recovery.lost.contains(&group))
    }

    /// Adds to the survivors that the open recovery has found.
    pub fn note_survivors(&mut self, survivors: Survivors) {
        if let Some(recovery) = &mut self.recoveries.open {
            recovery.survivors.merge(survivors);
        }
    }

    /// Gives the open recovery to this run, and opens one if there is none.
    pub(crate) fn open_recovery(&mut self, run: RunId) -> &mut Recovery {
        self.ext.salvages = Default::default();
        let runs = &mut self.recoveries.lineage.runs;
        runs.extend((runs.last() != Some(&run)).then_some(run));
        let recovery = self.recoveries.open.get_or_insert_default();
        recovery.run = run;
        recovery
    }
}

/// Retires the lost groups, and founds their successor.
pub fn begin(roster: &mut Roster, loss: Loss) -> Result<(), String> {
    let Loss { number, run, groups, survivors, absent, full, founder, ext } = loss;
    if number != roster.recoveries.latest.next() {
        return Ok(());
    }
    if !roster.machines.contains_key(&founder.0) || !roster.has_group_numbers_left() {
        return Err("no group can be founded to take the place of the lost ones".into());
    }
    // An unborn group may have no leader to ask, and can be given up without loss.
    let unborn =
        roster.groups.iter().filter(|(_, entry)| entry.stage == Stage::Unborn).map(|(&group, _)| group);
    let lost: Vec<_> = groups.into_iter().chain(unborn).filter(|&group| !is_roster_group(group)).collect();
    roster.groups.retain(|group, _| !lost.contains(group));
    absent.into_iter().for_each(|machine| repair::note_missing(roster, machine));
    origin::shrink_if_alone(roster);
    let successor = growth::found_group(roster, founder);

    roster.recoveries.latest = number;
    roster.leap_revision_base(number, ext.last_revision, ext.now);
    roster.recoveries.remains.note_lost(&lost);
    let recovery = roster.open_recovery(run);
    recovery.number = number;
    recovery.lost.extend(lost);
    recovery.full = full;
    recovery.survivors.merge(survivors);
    recovery.successors.push(successor);
    Ok(())
}

/// Closes the recovery, unless a later run has taken over.
pub fn conclude(roster: &mut Roster, run: RunId) {
    let Recoveries { open, at_risk, .. } = &mut roster.recoveries;
    let Some(recovery) = open.take_if(|recovery| recovery.run == run) else { return };
    at_risk.extend(Some(recovery.at_risk).filter(|ranges| !ranges.list.is_empty()));
    at_risk.drain(..at_risk.len().saturating_sub(RECOVERIES_KEPT));
    origin::finish(roster);
}
