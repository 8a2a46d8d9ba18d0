//! The tables that a backup's cluster had. Its parts have the keys of the tree, so only this says whose those are.

use std::time::SystemTime;

use rightlink_protocol::roster::{Catalogue, Roster, Table};
use rightlink_protocol::{Format, TimeOfDay};
use rightlink_tree::Fences;
use rightlink_wire::TableId;
use serde::{Deserialize, Serialize};

use super::Manifest;
use super::file::Unsealed;
use super::view::Backup;
use crate::crew::Crew;
use crate::failure::Result;

/// A backup of a cluster in format 9 or earlier has none, and all its keys are the default table's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Tables {
    edition: u64,
    pub catalogue: Catalogue,
    /// Whether its file is one that earlier releases refuse, as from format 11 on.
    #[serde(skip)]
    pub(super) is_guarded: bool,
}

impl Tables {
    /// The roster must be that of the records' moment, or from after they were read, so that it knows the table of each.
    pub fn of(roster: &Roster) -> Option<Tables> {
        (roster.format() >= Format::V10).then(|| Tables {
            edition: roster.edition,
            catalogue: roster.tables().clone(),
            is_guarded: roster.format() >= Format::V11,
        })
    }

    pub fn latest(all: impl IntoIterator<Item = Tables>) -> Option<Tables> {
        all.into_iter().max_by_key(|tables| tables.edition)
    }

    /// Returns those of a file that has just been decoded.
    pub(super) fn read_from(file: &Unsealed, decoded: Option<Tables>) -> Option<Tables> {
        decoded.map(|tables| Tables { is_guarded: file.is_guarded, ..tables })
    }

    pub(super) fn are_guarded(tables: &Option<Tables>) -> bool {
        tables.as_ref().is_some_and(|tables| tables.is_guarded)
    }

    /// Returns the date before which the records of this key's table may have expired by `time`.
    pub fn horizon(&self, key: &[u8], time: SystemTime) -> Option<TimeOfDay> {
        horizon(self.catalogue.get(TableId::of(key)?)?, time)
    }

    /// Does the same for all tables that have some of these keys.
    pub fn latest_horizon(&self, keys: &Fences, time: SystemTime) -> Option<TimeOfDay> {
        let tables = self.catalogue.iter().filter(|table| table.id.keys().overlaps(keys));
        tables.filter_map(|table| horizon(table, time)).max()
    }
}

fn horizon(table: &Table, time: SystemTime) -> Option<TimeOfDay> {
    let micros = time.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_micros() as u64;
    Some(TimeOfDay(micros).earlier_by(table.retention.as_ref()?.span))
}

impl Manifest {
    pub fn has_atomic_table(&self) -> bool {
        self.tables.as_ref().is_some_and(|tables| tables.catalogue.has_atomic())
    }
}

impl Backup {
    /// [Describes](super::describe_gaps) some of its gaps, by the tables of its full copy.
    pub fn describe_gaps(&self, gaps: &[Fences]) -> Option<String> {
        let tables = self.0.iter().filter_map(|chain| chain.base.tables.as_ref());
        super::describe_gaps(gaps, tables.max_by_key(|tables| tables.edition))
    }

    /// Returns the tables as of the last point before `time`, or as of its latest.
    pub fn tables(&self, time: Option<SystemTime>, crew: &Crew) -> Result<Option<Catalogue>> {
        Ok(self.tables_at(time, crew)?.map(|tables| tables.catalogue))
    }

    pub(super) fn tables_at(&self, time: Option<SystemTime>, crew: &Crew) -> Result<Option<Tables>> {
        let mut known = Vec::new();
        for chain in &self.0 {
            known.extend(match time {
                None => chain.link(chain.last)?.tables,
                Some(_) => chain.links_until(time, crew)?.last().unwrap_or(&chain.base).tables.clone(),
            });
        }
        Ok(Tables::latest(known))
    }
}
