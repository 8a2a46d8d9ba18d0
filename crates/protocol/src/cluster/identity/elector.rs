//! This computer as an [elector](crate::roster::Electorate): its id, and the epoch that it must not forget.
//!
//! Both are kept in the [`Pledge`] of its mark and watermark, and so outlive the loss of its data disk. The computer answers
//! for a quorum only while its roster has the pledged epoch. One that finds no pledge has an id that no list names.
//!
//! A watermark can go back together with the disk, but that takes a reboot, which no mark outlives. So a start is a
//! [suspect](crate::roster::Standing) unless its mark says otherwise.

use crate::base::ids::MachineId;
use crate::base::planted::planted;
use crate::env::Env;
use crate::persist::LogRecord;
use crate::roster::{ElectorId, Epoch, Roster};
use crate::storage::{LogSeq, Pledge};
use crate::{Format, Start};

/// See the [module](self).
pub struct Elector {
    id: ElectorId,
    /// The epoch of the latest pledge, which may not be synced yet.
    pledged: Option<Epoch>,
    /// The first batch of this start whose mark has that pledge.
    pledged_in: Option<LogSeq>,
    /// The latest epoch that this start has synced to its log and its watermark.
    synced: Option<Epoch>,
    is_suspect: bool,
}

impl Elector {
    /// Goes on from the pledge that this start has found.
    pub fn new(found: Pledge, (me, start): (MachineId, Start), roster: &Roster) -> Elector {
        let (id, pledged) = match found {
            Pledge::Elector { id, epoch } | Pledge::SoundElector { id, epoch } => {
                (Some(id), Some(epoch).filter(|_| !planted!(ElectorForgetsPledge)))
            }
            // The first electorate of an upgraded cluster gives this id to the computer that the machine has by then.
            Pledge::Recovery(_) => (roster.first_elector_id(me), None),
            Pledge::Unknown if planted!(ElectorsAreAddresses) => (roster.first_elector_id(me), None),
            Pledge::Unknown => (None, None),
        };
        let is_suspect = !matches!(found, Pledge::SoundElector { .. }) && !roster.has_admitted(me, start);
        Elector { id: id.unwrap_or(ElectorId(start)), pledged, pledged_in: None, synced: None, is_suspect }
    }

    /// Whether this computer may have been rolled back, and so may lack a change that it has acknowledged.
    pub fn is_suspect(env: &Env) -> bool {
        env.identity.elector.is_suspect && !env.health.trusts_watermark
    }

    /// Notes that the restart check has passed, or that an operator has vouched for this computer.
    pub fn end_suspicion(env: &mut Env) {
        if std::mem::take(&mut env.identity.elector.is_suspect) && env.directory_format() >= Format::V10 {
            // The mark of this batch tells the next start.
            env.storage.log.append(&LogRecord::Roster(Box::new((*env.roster).clone())));
        }
    }

    /// Takes the id under which a fork has made this start a founder.
    pub fn found(&mut self, start: Start) {
        if std::mem::replace(&mut self.id, ElectorId(start)) != self.id {
            (self.pledged_in, self.synced) = (None, None);
        }
    }

    /// Whether the roster lacks the epoch that this computer has pledged.
    pub fn is_ahead_of(&self, roster: &Roster) -> bool {
        self.pledged.is_some_and(|epoch| !roster.has_epoch(epoch))
    }

    /// Gives up the pledge together with the id, and goes on as a computer that has just come.
    pub fn resign(&mut self, start: Start) {
        *self = Elector { id: ElectorId(start), pledged: None, pledged_in: None, synced: None, ..*self };
    }

    /// Returns this computer's id and the epoch that it has synced, if it may answer for a quorum.
    pub fn answer(&self, roster: &Roster) -> Option<(ElectorId, Epoch)> {
        self.synced.filter(|&epoch| roster.has_epoch(epoch)).map(|epoch| (self.id, epoch))
    }

    /// Returns the pledge for the mark of `batch`. The disk has `roster`'s epoch once that batch is synced.
    pub fn pledge(&mut self, batch: LogSeq, roster: &Roster, directory: Format) -> Pledge {
        let epoch = roster.epoch();
        let is_newer = |pledged| pledged != epoch && roster.has_epoch(pledged) && !epoch.contests(pledged);
        if roster.electorate().is_some() && self.pledged.is_none_or(is_newer) {
            (self.pledged, self.pledged_in) = (Some(epoch), None);
        }
        let Some(epoch) = self.pledged else { return Pledge::Unknown };
        self.pledged_in.get_or_insert(batch);
        if self.is_suspect || directory < Format::V10 {
            Pledge::Elector { id: self.id, epoch }
        } else {
            Pledge::SoundElector { id: self.id, epoch }
        }
    }

    /// Notes that the log and the watermark have the batches up to this one.
    pub fn handle_logged(&mut self, synced: LogSeq) {
        if self.pledged_in.is_some_and(|batch| batch <= synced) {
            self.synced = self.pledged;
        }
    }
}
