//! The tables that a backup's cluster had. Its parts have the keys of the tree, so only this says whose those are.

use std::time::SystemTime;

use rightlink_protocol::roster::{Catalogue, Roster};
use rightlink_protocol::{Format, TimeOfDay};
use rightlink_wire::TableId;
use serde::{Deserialize, Serialize};

use super::Manifest;
use super::view::Backup;
use crate::crew::Crew;
use crate::failure::Result;

/// A backup of a cluster in format 9 or earlier has none, and all its keys are the default table's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Tables {
    edition: u64,
    pub catalogue: Catalogue,
}

impl Tables {
    /// The roster must have been fetched after the records were read, so that it knows the table of each.
    pub fn of(roster: &Roster) -> Option<Tables> {
        (roster.format() >= Format::V10)
            .then(|| Tables { edition: roster.edition, catalogue: roster.tables().clone() })
    }

    /// Returns the date before which the records of this key's table may have expired by `time`.
    pub fn horizon(&self, key: &[u8], time: SystemTime) -> Option<TimeOfDay> {
        let retention = self.catalogue.get(TableId::of(key)?)?.retention.as_ref()?;
        let micros = time.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_micros() as u64;
        Some(TimeOfDay(micros).earlier_by(retention.span))
    }
}

impl Manifest {
    pub fn has_atomic_table(&self) -> bool {
        self.tables.as_ref().is_some_and(|tables| tables.catalogue.has_atomic())
    }
}

impl Backup {
    /// Returns the tables as of the last point before `time`, or as of its latest.
    pub fn tables(&self, time: Option<SystemTime>, crew: &Crew) -> Result<Option<Catalogue>> {
        let mut known = Vec::new();
        for chain in &self.0 {
            known.extend(match time {
                None => chain.link(chain.last)?.tables,
                Some(_) => chain.links_until(time, crew)?.last().unwrap_or(&chain.base).tables.clone(),
            });
        }
        Ok(known.into_iter().max_by_key(|tables| tables.edition).map(|tables| tables.catalogue))
    }
}
