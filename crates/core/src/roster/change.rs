//! The entries of the roster's log.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{GroupId, Revision};
use rightlink_wire::{Address, FailureKind, Outcome, Stamp};
use serde::{Deserialize, Serialize};

use super::identity::electorate::ElectorateChange;
use super::identity::{findings, loss};
use super::planner::Move;
use super::revision_base::revision_at;
use super::{
    Applicant, Finding, Hold, IndexBuild, Loss, Measurements, ReceiptKey, Room, Roster, RosterExt, RunId,
    Stage, drain, growth, planner, repair,
};
use crate::admin::AdminReply;
use crate::base::identity::history::Ending;
use crate::base::identity::incarnation::{IncarnationDigest, IncarnationMap};
use crate::base::identity::receipt::CommitReceipt;
use crate::base::raft::Position;
use crate::roster::retention::Retention;
use crate::{Format, MachineId, Start, TimeOfDay};

/// Every amendment carries them all.
const MAX_REVOKED_BYTES: usize = 64 * 1024;
/// Every machine has the roster, and searches this list for each key that it trims.
const MAX_DEPOT_RUNS: usize = 256;
/// A note of a backup must gain so much on the last one, and a tenth of that one's age.
const LEAST_BACKUP_GAIN: Duration = Duration::from_secs(5);
/// Machines whose clocks differ by less do not undo each other's notes of backups.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(300);

/// Each may be applied twice or late, so each is checked against the roster that it finds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Join(Applicant),
    Set(Setting),
    Drain(MachineId),
    CancelDrain(MachineId),
    /// From the leader of one of its groups.
    Missing(MachineId),
    /// From a machine that is taken for missing, or has too few groups to lead.
    Present(MachineId, Start),
    /// From a machine whose entry is out of date.
    Describe(MachineId, Description),
    /// From the group's leader, which shows that the group has a majority to copy from.
    Replace {
        group: GroupId,
        member: MachineId,
        silent_for: Duration,
    },
    /// From the group's leader: its voters are the members that this edition listed.
    Settled {
        group: GroupId,
        edition: u64,
    },
    /// From the roster's leader: the group has been unborn for too long.
    Abandon(GroupId),
    /// From the group's leader: it holds nothing, and will take nothing again.
    Retired(GroupId, Ending),
    /// From a neighbour of a removed machine, which has said farewell. Or from an operator, who says that it is gone for good.
    Told(MachineId),
    /// From an operator, who gives up groups that have lost their majority.
    BeginRecovery(Loss),
    /// From that operator: every key has an owner again.
    ConcludeRecovery(RunId),
    /// From that operator, before it takes leaves from the survivors: the logs of the lost groups are read up to here.
    NoteSalvage(BTreeMap<GroupId, Position>, BTreeMap<GroupId, Ending>),
    /// From a machine that is not in the cluster and keeps its data, or from one that it has called.
    Keeps(MachineId, Address),
    /// From that operator, in between.
    NoteRecovery(RunId, Finding),
    /// From the roster's leader: a member of its group has claimed an incarnation. See [`super::identity::ancestry`].
    Incarnations(IncarnationDigest),
    /// From a member of this group that an operator's word has let go on without some voter: its claim.
    Vouched(GroupId, IncarnationMap),
    /// From an operator: every machine has sealed its directory with this format.
    Activate(Format),
    Electorate(ElectorateChange),
    /// From a backup, which has every write from before `complete_to`. Both times are by the clock of the machine that it told.
    NoteBackup {
        complete_to: TimeOfDay,
        now: TimeOfDay,
    },
    /// From an operator, who has judged the drain by the machines that are to stay. It needs format 9.
    DrainOnto {
        machine: MachineId,
        staying: Vec<MachineId>,
    },
    /// From the leader of a group which knows that this build of the parcel index has lost entries. Needs format 9.
    RebuildIndex(IndexBuild),
    /// From a machine whose copy of that edition has no key for receipts. Needs format 9.
    OfferReceiptKey {
        key: ReceiptKey,
        lacked_in: u64,
    },
    /// From a restore or an upgrade: the [base of revisions](super::revision_base) is to reach both `past` and this `time`. The roster's
    /// leader sees to it that the time is no later than its group's clocks. Needs format 10.
    RaiseRevisionBase {
        past: Revision,
        time: TimeOfDay,
        now: Stamp,
    },
    /// From a reader, by way of the machine that dated it. Needs format 10.
    Hold(String, Hold),
    /// From the leader of a retiring group: it has a partition that is too large to move. Needs format 10.
    Stays(GroupId),
    /// From a machine whose capacity, or the size of a group that it leads, is not as listed. Needs format 11.
    Measure(MachineId, Measurements),
    /// From the group's leader: its log says that this table has been dropped. Needs format 11.
    DropLogged(GroupId, rightlink_wire::TableId),
}

/// What a machine knows of itself, and the planner needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    pub zone: String,
    pub room: Room,
}

/// Makes one edition of all the changes in a log entry. Planning looks at the whole roster, and when a zone is cut
/// off, hundreds of reports arrive at once.
#[derive(Default)]
pub struct Draft {
    before: Option<Roster>,
    /// That of the entry which is being applied.
    pub receipt: Option<CommitReceipt>,
}

impl Draft {
    pub fn apply(&mut self, change: Change, roster: &mut Roster) -> Outcome {
        self.before.get_or_insert_with(|| roster.clone());
        let is_join = matches!(change, Change::Join(_));
        match roster.make(change) {
            Err(problem) => Outcome::failed(FailureKind::Invalid, problem),
            Ok(()) if is_join => {
                self.publish(roster);
                AdminReply::Roster(Box::new(roster.clone())).into()
            }
            Ok(()) => AdminReply::Done.into(),
        }
    }

    pub fn publish(&mut self, roster: &mut Roster) {
        if let Some(before) = self.before.take().filter(|before| before != roster) {
            roster.plan();
            assert!(
                roster.format() > Format::V7 || roster.ext == RosterExt::default(),
                "format 7 has no tagged fields"
            );
            roster.publish(&before, self.receipt);
        }
    }
}

impl Roster {
    fn make(&mut self, change: Change) -> Result<(), String> {
        match change {
            Change::Join(applicant) => growth::admit(self, &applicant),
            Change::Set(Setting::RepairAfter(span)) => self.settings.repair_after = span,
            Change::Set(Setting::Retention(Some(new))) if new.depots.runs() > MAX_DEPOT_RUNS => {
                return Err(format!("a retention can name at most {MAX_DEPOT_RUNS} separate runs of depots"));
            }
            Change::Set(Setting::Retention(retention)) => {
                let is_counted = self.format() >= Format::V9 && self.settings.retention != retention;
                self.ext.retention_changes += u64::from(is_counted);
                self.settings.retention = retention
            }
            Change::Set(Setting::Revoke(name)) => self.revoke(name)?,
            Change::Set(Setting::Reinstate(name)) => _ = self.settings.revoked.remove(&name),
            Change::Set(Setting::ParcelIndex(on)) => self.switch_parcel_index(on)?,
            Change::Set(Setting::MaxHold(span)) => self.set_max_hold(span)?,
            Change::Set(Setting::Release(name)) => self.release(&name),
            Change::Set(Setting::Table(name, change)) => self.change_table(name, change)?,
            Change::Hold(name, hold) => self.place_hold(name, hold)?,
            Change::Drain(machine) => drain::begin(self, machine)?,
            Change::DrainOnto { machine, staying } => {
                if !self.is_draining(machine)
                    && !staying
                        .iter()
                        .all(|other| self.machines.get(other).is_some_and(|entry| !entry.draining))
                {
                    return Err(
                        "another drain has just begun, so the checks must be made again. Repeat the command"
                            .into(),
                    );
                }
                drain::begin(self, machine)?
            }
            Change::CancelDrain(machine) => drain::cancel(self, machine),
            Change::Missing(machine) => repair::note_missing(self, machine),
            Change::Present(machine, start) => {
                repair::note_present(self, machine);
                growth::found_groups(self, machine, start);
            }
            Change::Describe(machine, Description { zone, room }) => {
                self.machines.entry(machine).and_modify(|entry| (entry.zone, entry.room) = (zone, room));
            }
            Change::Replace { group, member, silent_for } => {
                repair::note_overdue(self, group, member, silent_for)
            }
            Change::Settled { group, edition } => self.settle(group, edition),
            // A roster that was itself lost may call a group unborn that has taken records since. The next run salvages them.
            Change::Abandon(_) if self.recovery().is_some() => {}
            Change::Abandon(group) => _ = self.remove_group(group, Stage::Unborn),
            // The group says so again after the recovery, which has to hear from it first.
            Change::Retired(..) if self.recovery().is_some() => {}
            Change::Retired(group, ending) => {
                // It may have lost its large partition and sealed itself before it heard that it stays.
                let has_stayed = self.groups.get(&group).is_some_and(|entry| entry.ext.stays);
                if self.remove_group(group, if has_stayed { Stage::Open } else { Stage::Retiring }) {
                    self.note_ending(group, ending);
                }
            }
            Change::Measure(machine, measurements) => {
                self.require(Format::V11, "a machine's capacity")?;
                self.note_sizes(machine, measurements)
            }
            Change::DropLogged(group, table) => self.note_drop_logged(group, table),
            Change::Stays(group) => drain::keep_group(self, group),
            Change::Told(machine) => {
                self.untold.remove(&machine);
                self.recoveries.remains.forget_keepers(|keeper, _| keeper == machine);
            }
            Change::NoteSalvage(read, endings) => {
                endings.into_iter().for_each(|(group, ending)| self.note_ending(group, ending));
                self.recoveries.remains.note_salvage(read);
            }
            Change::Keeps(machine, address) => self.note_keeper(machine, address),
            Change::BeginRecovery(loss) => loss::begin(self, loss)?,
            Change::ConcludeRecovery(run) => loss::conclude(self, run),
            Change::NoteRecovery(run, finding) => findings::note(self, run, finding),
            Change::Electorate(change) => self.change_electorate(change),
            Change::Incarnations(digest) => self.incarnations = digest,
            Change::Vouched(group, claim) => self.note_vouched(group, &claim),
            Change::NoteBackup { complete_to, now } if self.is_news_of_backup(complete_to, now) => {
                self.ext.backed_up = Some(complete_to)
            }
            Change::NoteBackup { .. } => {}
            Change::RebuildIndex(build) => self.rebuild_parcel_index(build),
            Change::OfferReceiptKey { key, lacked_in } => {
                self.require(Format::V9, "a key for receipts")?;
                self.offer_receipt_key(key, lacked_in)
            }
            Change::RaiseRevisionBase { past, time, now } => {
                self.raise_revision_base(past.max(revision_at(time)), now)
            }
            Change::Activate(format) => self.activate(format)?,
        }
        Ok(())
    }

    /// Says whether a note of a backup would change the roster. Any reader may send one, and every edition goes to every
    /// machine, so a small gain is no news. A noted time in the future was made by a wrong clock, and must not hide later ones.
    pub fn is_news_of_backup(&self, complete_to: TimeOfDay, now: TimeOfDay) -> bool {
        self.ext.backed_up.is_none_or(|noted| {
            let age = now.since_1970().saturating_sub(noted.since_1970());
            // A fixed step would let a sender work its way up from 1970.
            let least_gain = LEAST_BACKUP_GAIN.max(age / 10);
            noted < complete_to.earlier_by(least_gain) || now < noted.earlier_by(MAX_CLOCK_ERROR)
        })
    }

    /// The claims of former members are dropped, so that an entry does not grow for ever.
    fn note_vouched(&mut self, group: GroupId, claim: &IncarnationMap) {
        if let Some(entry) = self.groups.get_mut(&group) {
            let holders: Vec<_> = entry.holders().collect();
            entry.vouched.merge_by(claim, Ord::max);
            entry.vouched.retain(|machine| holders.contains(&machine));
        }
    }

    fn revoke(&mut self, name: String) -> Result<(), String> {
        let revoked = &mut self.settings.revoked;
        if revoked.iter().chain([&name]).map(String::len).sum::<usize>() > MAX_REVOKED_BYTES {
            return Err("too many names are revoked; reinstate those whose certificates have expired".into());
        }
        revoked.insert(name);
        Ok(())
    }

    /// Begins whatever has become possible.
    fn plan(&mut self) {
        self.in_outage = self.outage().is_some();
        let is_recovering = self.recovery().is_some();
        if is_recovering {
            drain::cancel_if_too_few_remain(self);
        } else {
            drain::retire_surplus(self);
            drain::remove_vacant(self);
        }
        self.finish_drops();
        self.sum_up_capacities();
        planner::plan(self).into_iter().for_each(|planned| self.reseat(planned));
        if !is_recovering {
            growth::even_leads(self);
        }
    }

    /// Plans and completes moves until none is left, as if every group did at once what it was told.
    pub(super) fn finish_moves(&mut self) {
        loop {
            self.plan();
            let mut reports = Vec::new();
            for (&group, entry) in &self.groups {
                let edition = entry.reseating.as_ref().map(|reseating| reseating.edition);
                reports.extend(edition.map(|edition| Change::Settled { group, edition }));
                let may_retire = entry.stage == Stage::Retiring && self.recovery().is_none();
                reports.extend(may_retire.then(|| Change::Retired(group, Ending::default())));
            }
            if reports.is_empty() && !self.finish_change_of_electorate() {
                return;
            }
            reports
                .into_iter()
                .for_each(|report| self.make(report).expect("a group's report is never refused"));
        }
    }

    /// The roster as it would be once these machines had been drained as far as they can be, if nothing else happened.
    pub fn after_draining(&self, machines: impl IntoIterator<Item = MachineId>) -> Roster {
        let mut roster = self.clone();
        machines.into_iter().for_each(|machine| drop(drain::begin(&mut roster, machine)));
        roster.finish_moves();
        roster
    }

    fn settle(&mut self, group: GroupId, edition: u64) {
        if let Some(entry) = self.groups.get_mut(&group)
            && entry.reseating.take_if(|reseating| reseating.edition <= edition).is_some()
        {
            // Otherwise a founder that left, and was later given its seat back, would found the group again.
            entry.founders.clear();
            if entry.stage == Stage::Unborn {
                entry.stage = Stage::Open;
            }
        }
    }

    /// Returns whether it did.
    fn remove_group(&mut self, group: GroupId, only_if: Stage) -> bool {
        self.stage_of(group) == Some(only_if) && self.groups.remove(&group).is_some()
    }

    /// Begins a move.
    pub(super) fn reseat(&mut self, Move { group, old, new }: Move) {
        let entry = self.groups.get_mut(&group).expect("only a listed group is reseated");
        if entry.overdue.extract_if(.., |member| Some(*member) == old).count() > 0 {
            // The group has a leader, so it has been founded, and the member must not do that again if it returns.
            entry.founders.clear();
        }
        let reseating = entry.reseating.get_or_insert_default();
        reseating.edition = self.edition + 1;
        let seat =
            entry.members.iter().position(|&member| Some(member) == old).unwrap_or(entry.members.len());
        entry.members.retain(|&member| Some(member) != old);
        reseating.arriving.retain(|&member| Some(member) != old);
        reseating.leaving.extend(old);
        if let Some(new) = new {
            entry.members.insert(seat, new);
            if reseating.leaving.extract_if(.., |member| *member == new).count() == 0 {
                reseating.arriving.push(new);
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    RepairAfter(Duration),
    Retention(Option<Retention>),
    /// An identity, by its name.
    Revoke(String),
    Reinstate(String),
    /// Needs format 8.
    ParcelIndex(bool),
    /// For how long a [hold](Hold) may stand still. This and the next need format 10.
    MaxHold(Duration),
    /// Ends the hold of this name.
    Release(String),
    /// Changes the table of this name. Needs format 10.
    Table(String, super::TableChange),
}
