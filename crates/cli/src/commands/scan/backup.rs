//! `scan --backup`, which reads a backup's files and needs no cluster.

use std::path::PathBuf;

use rightlink_client::{Filter, Selection, Table};
use rightlink_tree::Fences;
use rightlink_wire::{DEFAULT_TABLE, TABLE_PREFIX_BYTES, ordinary_keys, parcel_of};

use super::Printer;
use crate::archive::view::{Backup, Instant};
use crate::archive::{Location, describe_gaps};
use crate::crew::Crew;
use crate::failure::{Exit, Result};
use crate::output::note;
use crate::target::Target;

/// So many parts are read and held at once.
const WIDTH: u16 = 8;

#[derive(clap::Args)]
#[group(skip)]
pub struct Flags {
    /// Read this backup in place of the cluster: a directory, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "TARGET", conflicts_with_all = ["reverse", "snapshot", "consistent"])]
    backup: Option<PathBuf>,
    /// The key with which the backup is encrypted
    #[arg(long, value_name = "FILE", requires = "backup")]
    key_file: Option<PathBuf>,
    /// Read the backup's last point before this time, and not its latest
    #[arg(long, value_name = "TIME", requires = "backup")]
    at: Option<Instant>,
}

/// One table of a backup, at one point.
pub struct Saved<'a> {
    backup: Backup,
    at: Option<Instant>,
    crew: Crew<'a>,
    pub table: Option<Table>,
    /// A backup from before format 10 has only the default table, which may have any keys.
    has_tables: bool,
}

impl Flags {
    /// Returns `None` if no backup is named.
    pub fn open<'a>(self, target: &'a Target, table: Option<&str>) -> Result<Option<Saved<'a>>> {
        let Flags { backup: Some(place), key_file, at } = self else { return Ok(None) };
        let (backup, crew) =
            (Backup::open(&Location::new(place, key_file).open()?)?, Crew::new(target, WIDTH));
        let catalogue = backup.tables(at.map(|at| at.0), &crew)?;
        let find = |name| {
            let missing =
                || Exit::BadInput.because(format!("the backup has no table `{name}` at that point."));
            catalogue.as_ref().and_then(|tables| tables.named(name)).map(Table::from).ok_or_else(missing)
        };
        let table = table.filter(|&name| name != DEFAULT_TABLE).map(find).transpose()?;
        Ok(Some(Saved { backup, at, crew, table, has_tables: catalogue.is_some() }))
    }
}

impl Saved<'_> {
    pub fn print(&self, selection: &Selection, filter: &Filter, mut printer: Printer) -> Result {
        let table = self.table.as_ref().map(Table::id);
        let keys = selection.hull().and_then(|keys| match table {
            Some(table) => Some(table.in_tree(&keys)),
            None if self.has_tables => keys.intersect(&ordinary_keys()),
            None => Some(keys),
        });
        let Some(keys) = keys else { return printer.finish() };
        let is_needed = |range: &Fences| {
            let own = range
                .intersect(&keys)
                .and_then(|range| table.map_or(Some(range.clone()), |table| table.own_part(&range)));
            own.is_some_and(|own| selection.may_have_keys_in(&own))
        };
        if let Some(gaps) = describe_gaps(&Vec::from_iter(self.backup.gaps().into_iter().filter(is_needed))) {
            let problem =
                Exit::Refused.because(format!("the {} is partial. It {gaps}", self.backup.origin()));
            return Err(problem.and("Select other keys."));
        }
        let view = self.backup.view(&keys, self.at.map(|at| at.0), &self.crew)?;
        view.claim()
            .into_iter()
            .for_each(|claim| note(format!("Reading the {}. {claim}", self.backup.origin())));
        let prefix_bytes = table.map_or(0, |_| TABLE_PREFIX_BYTES);
        for ranges in Vec::from_iter(view.ranges().into_iter().filter(is_needed)).chunks(WIDTH.into()) {
            let parts = self.crew.work_offline(ranges, |range| view.read(range));
            let mut parts = parts.map_err(|failure| failure.and("The scan is incomplete."))?;
            parts.sort_by(|one, other| one.fences.low.cmp(&other.fences.low));
            for part in &parts {
                let records = part.records().map(|(key, value)| (&key[prefix_bytes..], value));
                if !printer.print(
                    records.filter(|(key, value)| {
                        selection.contains(key) && filter.passes(parcel_of(key), value)
                    }),
                )? {
                    return printer.finish();
                }
            }
        }
        printer.finish()
    }
}
