//! What groups are asked when a snapshot is opened, kept or listed.

use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Revision};
use rightlink_wire::{SnapshotId, Stamp};
use serde::{Deserialize, Serialize};

use crate::Format;
use crate::base::extension::extension;
use crate::state::{Pin, PinOrder};

/// One group's part in a round. It is answered with a [`PinReport`], and needs format 10.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinAsk {
    pub group: GroupId,
    pub keys: Fences,
    /// Whether the report is to list the group's ranges among those keys.
    pub wants_extents: bool,
    pub step: PinStep,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PinStep {
    /// Asks only for the group's counter.
    Collect,
    Pin(Box<Pin>),
    /// Keeps the pin until then, or with no time gives it up. From format 11 on, only a machine's own pins are given up so.
    Keep(SnapshotId, Option<Stamp>),
    List,
    /// Keeps the pin for so long by the leader's clock, or with no time releases it.
    Order(PinOrder, Duration),
}

impl PinStep {
    /// Returns the format that the group must have.
    pub fn format(&self) -> Format {
        match self {
            PinStep::Order(..) => Format::V11,
            PinStep::Pin(pin) if pin.ext != Default::default() => Format::V11,
            PinStep::Collect | PinStep::Pin(_) | PinStep::Keep(..) | PinStep::List => Format::V10,
        }
    }
}

/// What holds in a group once it has taken a step.
#[derive(Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct PinReport {
    pub last_revision: Revision,
    /// The number of the last table that its leader has heard of.
    pub last_table: u32,
    /// The checksum of the keys that it serves, of those that were asked about.
    pub coverage: u32,
    pub extents: Vec<Fences>,
    /// Those that were to be kept or listed.
    pub pins: Vec<Pin>,
    /// The group has changed some record that the snapshot needs, before it was pinned.
    pub is_late: bool,
    #[serde(skip)]
    pub ext: PinReportExt,
}

extension! {
    pub struct PinReportExt for PinReport {
        /// Beside its extents, the runs that it has let go of, each with its receiver. It needs format 11.
        1 => pub leaving: Vec<(Fences, GroupId)>,
    }
}
