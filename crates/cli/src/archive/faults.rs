//! Why a point whose files are all sound does not give back its cluster. `backup --verify` and `restore` both go by this.

use std::fmt;
use std::time::SystemTime;

use rightlink_protocol::roster::Catalogue;
use rightlink_tree::Fences;
use rightlink_wire::{TABLES_START, TableId, TableKind};

use super::tables::Tables;
use super::view::{Backup, Instant, View};
use crate::crew::Crew;
use crate::failure::Result;
use crate::output::count;

/// It is shown as a few sentences, of which the first has no capital.
pub enum Fault {
    /// It was not read at a snapshot. This is the last point that was.
    PartOfWrite(Option<SystemTime>),
    UnreadTables,
    /// So many records are of tables that its catalogue is too old for, or that an earlier release has pruned away.
    UnnamedRecords(u64),
}

impl Backup {
    /// Returns the faults that matter to these keys, of which this is the view at this `time`.
    pub fn faults(
        &self,
        view: &View,
        keys: &Fences,
        time: Option<SystemTime>,
        crew: &Crew,
    ) -> Result<Vec<Fault>> {
        if !keys.high.is_above(TABLES_START) {
            return Ok(Vec::new());
        }
        let (tables, mut faults) = (self.tables_at(time, crew)?, Vec::new());
        let catalogue = tables.as_ref().map(|tables| &tables.catalogue);
        let ids = || catalogue.into_iter().flat_map(Catalogue::iter).map(|table| table.id);
        if let Some(claim) = view.claim().filter(|claim| claim.may_have_part_of_atomic_write)
            && ids().any(|id| id.kind().is_atomic && id.keys().overlaps(keys))
        {
            faults.push(Fault::PartOfWrite(claim.consistent_at.filter(|&time| time >= self.earliest())));
        }
        let may_have_table = |keys: &Fences| catalogue.is_none() || ids().any(|id| id.keys().overlaps(keys));
        if view.unread_keys().iter().any(may_have_table) {
            faults.push(Fault::UnreadTables);
        }
        // A release that guards its files stores no such records.
        if !Tables::are_guarded(&tables) {
            let mut records = 0;
            for keys in keys_of_tables_after(catalogue.map_or(0, Catalogue::last_number)) {
                let view = self.view(&keys, time, crew)?;
                let counts =
                    crew.work_offline(&view.ranges(), |range| Ok(view.read(range)?.entry(0).records))?;
                records += counts.iter().sum::<u64>();
            }
            faults.extend((records > 0).then_some(Fault::UnnamedRecords(records)));
        }
        Ok(faults)
    }
}

/// Returns the keys of the tables of each kind that have greater numbers than this.
pub fn keys_of_tables_after(number: u32) -> impl Iterator<Item = Fences> {
    let kinds = (0..4).map(|bits| TableKind { is_timed: bits & 2 != 0, is_atomic: bits & 1 != 0 });
    let keys = move |kind| {
        Fences::new(&TableId::new(kind, number).end(), Some(&TableId::new(kind, TableId::LAST_NUMBER).end()))
    };
    kinds.map(keys).filter(|keys| !keys.is_empty())
}

impl Fault {
    /// Returns what a restore can do about it.
    pub fn advice(&self) -> String {
        const ACCEPT: &str = "To restore it all the same, add --partial.";
        match *self {
            Fault::PartOfWrite(Some(time)) => format!("{ACCEPT} The last point that has none is --at {}.", Instant(time)),
            Fault::PartOfWrite(None) | Fault::UnreadTables => ACCEPT.into(),
            Fault::UnnamedRecords(_) => {
                "To restore those too, add `--reserved-into NAME`. That table gets them, each after its own table's prefix.".into()
            }
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Fault::PartOfWrite(_) => write!(
                f,
                "this point of the backup was not read at a snapshot, so it may have a part of an atomic write."
            ),
            Fault::UnreadTables => write!(
                f,
                "this point of the backup has only the default table, although its cluster could have others. It was made by a \
                 release that knows no tables, or through a proxy of one. Upgrade that."
            ),
            Fault::UnnamedRecords(records) => write!(
                f,
                "this point of the backup has {} of tables whose names an earlier release has left out, and may list tables that \
                 had been dropped.",
                count(records, "record")
            ),
        }
    }
}
