//! What two sites tell each other through a backup.
//!
//! | File | Written by | Says |
//! |---|---|---|
//! | `standby` | A standby | That one follows, so that links are made every second |
//! | `round` | The first share of a shared backup | At which snapshot all shares are to read their next links |
//! | `trouble` | The backup | Why it has made no consistent point since some link |
//! | `G.successor` | `standby promote` | Which cluster follows the primary of generation G. It is created only once, so only one can |
//! | `G.promoted` | The same, afterwards | At which point that one took over. Later links have the old site's late writes |

use std::time::SystemTime;

use rightlink_protocol::roster::{BackupPoint, Roster};
use rightlink_protocol::{ClusterId, Format, Retention, TimeOfDay};
use rightlink_tree::Fences;
use rightlink_wire::{Revision, SnapshotId, Turn};
use serde::{Deserialize, Serialize};

use super::chain::Point;
use super::file::CHAIN;
use super::names::LATEST;
use super::store::Clash;
use super::{Archive, Origin};
use crate::failure::Result;

const STANDBY: &str = "standby";
const TROUBLE: &str = "trouble";
const ROUND: &str = "round";

/// What a link says of its cluster, for a standby.
#[derive(Clone, Serialize, Deserialize)]
pub struct SiteNote {
    pub generation: u16,
    /// See [`BackupPoint::closed_in`].
    pub closed_in: Option<Turn>,
    /// The revision of the [round](Round) at which it was read, if it was.
    pub round: Option<Revision>,
    pub retention: Option<Retention>,
    pub has_index: bool,
    /// The cluster from which it has taken over.
    pub predecessor: Option<ClusterId>,
    /// The link is no point for a standby if it has any.
    pub doubts: Vec<Doubt>,
}

/// The backup does not know which of these keys' records with earlier dates have expired, and no retention will remove the rest.
#[derive(Clone, Serialize, Deserialize)]
pub struct Doubt {
    pub keys: Fences,
    pub before: TimeOfDay,
}

impl SiteNote {
    pub fn of(
        roster: &Roster,
        closed_in: Option<Turn>,
        round: Option<Revision>,
        doubts: Vec<Doubt>,
    ) -> Option<SiteNote> {
        (roster.format() >= Format::V10).then(|| SiteNote {
            generation: roster.site().generation(),
            closed_in,
            round,
            doubts,
            retention: roster.settings.retention.clone(),
            has_index: roster.parcel_index().is_on(),
            predecessor: roster.site().succession().map(|succession| succession.source.cluster),
        })
    }
}

/// A snapshot of all keys, at which every share makes a link. Those links together are a consistent point.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Round {
    pub snapshot: SnapshotId,
    pub revision: Revision,
    /// It has every write that was acknowledged before this time.
    pub began: SystemTime,
    /// See [`BackupPoint::closed_in`].
    pub closed_in: Option<Turn>,
}

#[derive(Serialize, Deserialize)]
pub struct Trouble {
    pub since: SystemTime,
    pub text: String,
}

impl Archive {
    pub fn has_standby(&self) -> Result<bool> {
        Ok(self.read_note::<()>(STANDBY)?.is_some())
    }

    pub fn note_standby(&self) -> Result {
        if self.has_standby()? { Ok(()) } else { self.write_note(STANDBY, &(), Clash::Fail).map(drop) }
    }

    pub fn round(&self) -> Result<Option<Round>> {
        self.read_note(ROUND)
    }

    pub fn note_round(&self, round: &Round) -> Result {
        self.write_note(ROUND, round, Clash::Replace).map(drop)
    }

    /// Returns the time before which this share has every write, as far as it has said.
    pub fn noted_complete_to(&self) -> Option<SystemTime> {
        let (_, point): (u64, Point) =
            self.read(LATEST).ok()?.decode_with_appendix::<_, Option<Origin>>(CHAIN).ok()?.0;
        Some(point.complete_to)
    }

    pub fn trouble(&self) -> Result<Option<Trouble>> {
        self.read_note(TROUBLE)
    }

    pub fn note_trouble(&self, text: String) -> Result {
        self.write_note(TROUBLE, &Trouble { since: SystemTime::now(), text }, Clash::Replace).map(drop)
    }

    /// Returns the cluster that takes over from the primary of this generation, if one does.
    pub fn successor(&self, generation: u16) -> Result<Option<ClusterId>> {
        self.read_note(&format!("{generation}.successor"))
    }

    /// Names that cluster, and returns the one that holds, which is another if that came first.
    pub fn claim_succession(&self, generation: u16, cluster: ClusterId) -> Result<ClusterId> {
        self.note_standby()?;
        self.write_note(&format!("{generation}.successor"), &cluster, Clash::Fail)?;
        self.successor(generation)?.ok_or_else(|| self.has_other_writer())
    }

    /// Returns the point at which the successor of this generation took over.
    pub fn promotion(&self, generation: u16) -> Result<Option<BackupPoint>> {
        self.read_note(&format!("{generation}.promoted"))
    }

    pub fn note_promotion(&self, point: &BackupPoint) -> Result {
        self.write_note(&format!("{}.promoted", point.generation), point, Clash::Fail).map(drop)
    }
}
