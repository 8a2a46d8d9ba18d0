//! The entries of the roster's log.

use rightlink_wire::Outcome;
use serde::{Deserialize, Serialize};

use super::{Applicant, MachineEntry, Roster, placement};
use crate::MachineId;
use crate::admin::{AdminReply, Setting};

/// Each may be applied twice, when its answer was lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Join(Applicant),
    Set(Setting),
}

impl Roster {
    pub(crate) fn apply(&mut self, change: Change) -> Outcome {
        match change {
            Change::Join(applicant) => {
                if self.machine_at(&applicant.address).is_none() {
                    let machine = MachineId(self.machines.keys().next_back().map_or(1, |last| last.0 + 1));
                    self.machines.insert(machine, MachineEntry::of(&applicant));
                    placement::welcome(self, machine, applicant.start);
                    self.edition += 1;
                }
                AdminReply::Roster(Box::new(self.clone())).into()
            }
            Change::Set(setting) => {
                match setting {
                    Setting::RepairAfter(span) => self.settings.repair_after = span,
                    Setting::Retention(span) => self.settings.retention = span,
                }
                self.edition += 1;
                AdminReply::Done.into()
            }
        }
    }
}
