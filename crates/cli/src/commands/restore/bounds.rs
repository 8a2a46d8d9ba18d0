//! Which keys of a backup `--table`, `--from` and `--to` name.
//!
//! The bounds are those that a recovery, `status` or a partial backup has [printed](rightlink_census::ranges), so a range with no end takes
//! in every table.

use rightlink_census::ranges::{show_ranges, split_bound};
use rightlink_protocol::roster::{Catalogue, Table};
use rightlink_tree::Fences;
use rightlink_wire::{DEFAULT_TABLE, TABLES_START, TableId, ordinary_keys};

use super::{Args, UNCHANGED};
use crate::failure::{Exit, Result};
use crate::notation::{KeyForm, Notation};
use crate::output::note;

/// The bounds as they were typed, without the table that they or `--table` name.
pub struct Bounds<'a> {
    args: &'a Args,
    table: Option<&'a str>,
    from: Option<&'a str>,
    to: Option<&'a str>,
}

impl<'a> Bounds<'a> {
    /// It fails on any mistake that can be seen without the backup.
    pub fn of(args: &'a Args) -> Result<Bounds<'a>> {
        let [from, to] = [&args.from, &args.to].map(|bound| bound.as_deref().map(split_bound));
        let named = Vec::from_iter(
            [from, to].into_iter().flatten().map(|(table, _)| table.or(args.table.as_deref())),
        );
        let table = args.table.as_deref().or(named.first().copied().flatten());
        if named.iter().any(|name| *name != table) {
            return Err(Exit::BadInput
                .because("--table, --from and --to must be of one table.")
                .and(UNCHANGED));
        }
        let bounds = Bounds { args, table, from: from.map(|(_, key)| key), to: to.map(|(_, key)| key) };
        if table.is_none() {
            bounds.keys(None)?;
        }
        Ok(bounds)
    }

    /// Returns the keys as the users of this table know them.
    fn keys(&self, table: Option<&Table>) -> Result<Fences> {
        let notation = Notation { hex: self.args.hex, form: KeyForm::of(table.map(Into::into).as_ref()) };
        let (from, to) = notation.range(self.from, self.to, self.args.unit)?;
        let keys = Fences::new(&from, to.as_deref());
        if keys.is_empty() {
            return Err(Exit::BadInput.because("--to must come after --from.").and(UNCHANGED));
        }
        Ok(keys)
    }

    /// Returns the backup's keys, given its tables and the cluster's. The numbers of both mean the same if it `is_own`.
    pub fn select(&self, saved: Option<&Catalogue>, own: &Catalogue, is_own: bool) -> Result<Fences> {
        let Some(saved) = saved else {
            return match self.table.filter(|&name| name != DEFAULT_TABLE) {
                Some(name) => Err(missing(name)),
                None => self.keys(None),
            };
        };
        let find = |name: &str| {
            // A recovery prints the ranges of tables that are newer than the backup, or that it has dropped.
            let listed = own.named(name).filter(|_| is_own && self.args.table.is_none());
            saved.named(name).or(listed).ok_or_else(|| missing(name))
        };
        match self.table {
            Some(DEFAULT_TABLE) => Ok(self
                .keys(None)?
                .intersect(&ordinary_keys())
                .unwrap_or_else(|| Fences::new(&[], Some(&[])))),
            Some(name) => find(name).and_then(|table| Ok(table.id.in_tree(&self.keys(Some(table))?))),
            None => {
                let keys = self.keys(None)?;
                if keys.bounds().any(|bound| TableId::of(bound).is_some()) {
                    return in_backups_numbers(keys, own, |name| Ok(find(name)?.id));
                }
                if self.from.is_some()
                    && keys.low[..] <= *TABLES_START
                    && self.to.is_none()
                    && saved.iter().next().is_some()
                {
                    note(
                        "A range with no end takes in every table. `--table default` would leave the others out.",
                    );
                }
                Ok(keys)
            }
        }
    }
}

/// Translates bounds that have the numbers of the cluster's `own` tables.
fn in_backups_numbers(
    keys: Fences,
    own: &Catalogue,
    saved_id: impl Fn(&str) -> Result<TableId>,
) -> Result<Fences> {
    let tables = Vec::from_iter(own.iter().filter(|table| table.id.keys().overlaps(&keys)));
    if let [table] = tables[..]
        && table.id.keys().encloses(&keys)
    {
        return Ok(saved_id(&table.name)?.in_tree(&table.id.own_part(&keys).expect("they are its keys")));
    }
    if tables.iter().all(|table| saved_id(&table.name).ok().is_none_or(|id| id == table.id)) {
        return Ok(keys);
    }
    Err(Exit::BadInput.because(format!(
        "those bounds reach into tables that have other numbers in the backup. Merge each of these ranges instead, without --hex:\n  {}",
        show_ranges(&keys, own).join("\n  ")
    )))
}

fn missing(name: &str) -> crate::failure::Failure {
    Exit::BadInput.because(format!("the backup has no table `{name}` at that point."))
}
