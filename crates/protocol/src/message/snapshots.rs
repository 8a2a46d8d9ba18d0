//! What groups are asked when a snapshot is opened, kept or listed.

use rightlink_tree::{Fences, GroupId, Revision};
use rightlink_wire::{SnapshotId, Stamp};
use serde::{Deserialize, Serialize};

use crate::state::Pin;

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
    /// Keeps the pin until then, or with no time releases it.
    Keep(SnapshotId, Option<Stamp>),
    List,
}

/// What holds in a group once it has taken a step.
#[derive(Debug, Serialize, Deserialize)]
pub struct PinReport {
    pub last_revision: Revision,
    /// The number of the last table that its leader has heard of.
    pub last_table: u32,
    /// The checksum of the keys that it serves, of those that were asked about.
    pub coverage: u32,
    pub extents: Vec<Fences>,
    /// Those that were to be kept or listed.
    pub pins: Vec<Pin>,
    /// The group's counter had passed the snapshot's revision before it was pinned.
    pub is_late: bool,
}
