//! The requests of `rightlink upgrade`.

use serde::{Deserialize, Serialize};

use crate::Format;

/// `upgrade finalize` sends these in order. Each may be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UpgradeRequest {
    /// Is answered with an [`UpgradeStatus`].
    Status,
    /// Has the machine seal its directory with this format, and so part for good with the releases that cannot read it.
    Seal(Format),
    /// Has the roster move to this format, with which every machine has sealed its directory. Any machine will do.
    Activate(Format),
}

/// How far one machine has come in an upgrade. Its greeting states its directory's format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeStatus {
    /// The version of the program that it runs.
    pub release: String,
    /// Why it would refuse to seal its directory with a newer format.
    pub obstacle: Option<String>,
    /// The format of its copy of the roster.
    pub roster: Format,
    /// The oldest format among the groups that it leads.
    pub groups: Option<Format>,
}

impl UpgradeStatus {
    /// Whether the machine has nothing left to do for the cluster to be in `format`.
    pub fn has_reached(&self, format: Format) -> bool {
        self.roster >= format && self.groups.is_none_or(|groups| groups >= format)
    }
}
