//! The catalogue of tables.
//!
//! A table's keys begin with its [id](TableId), and no number is given out twice. So the keys of a table that has been dropped
//! are nobody's for good, and leaders [purge](Catalogue::dropped_keys) whatever they find among them.
//!
//! A number means something only in one cluster, and a name may pass to another table. What lasts through backups, restores and forks
//! is a table's [identity](TableIdentity).

use std::collections::BTreeMap;
use std::ops::Range;

use rightlink_tree::{Fences, RangeSet};
use rightlink_wire::{DEFAULT_TABLE, Explanation, Reason, TableId, TableKind};
use serde::{Deserialize, Serialize};

use super::{Roster, RunId};
use crate::base::extension::extension;
use crate::{ClusterId, Format, Retention, planted};

/// Every amendment of the roster carries them all.
const MOST_TABLES: usize = 256;
const MAX_NAME_BYTES: usize = 48;
/// The editions that a recovery does not find are taken to have made fewer tables than this.
const LEAST_LEAP: u32 = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Catalogue {
    tables: BTreeMap<TableId, Table>,
    last_number: u32,
    /// Numbers that lost editions of the roster may have given out. Nobody has dropped those tables.
    overlooked: Vec<Range<u32>>,
    #[serde(skip)]
    ext: CatalogueExt,
}

extension! {
    #[derive(Eq)]
    pub struct CatalogueExt for Catalogue {
        /// The last few tables that were dropped away from their birthplaces, each with its number here. Needs format 11.
        1 => dropped: Vec<(TableIdentity, TableId)>,
    }
}

/// The cluster in which a table was first made, and its id there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableIdentity {
    pub cluster: ClusterId,
    pub id: TableId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Table {
    pub name: String,
    pub id: TableId,
    /// Only a timed table can have one.
    pub retention: Option<Retention>,
    #[serde(skip)]
    pub ext: TableExt,
}

extension! {
    #[derive(Eq)]
    pub struct TableExt for Table {
        /// A table has this once a restore or a fork has taken it from its birthplace. Needs format 11.
        1 => identity: Option<TableIdentity>,
    }
}

impl Table {
    /// Returns the stand-in for a table of which only records are left, since a recovery has lost its name.
    pub fn unnamed(id: TableId) -> Table {
        Table { name: format!("recovered-{}", id.number()), id, retention: None, ext: TableExt::default() }
    }

    /// False once a restore or a fork has given it an identity of its own, which neither does before format 11.
    pub fn is_at_birthplace(&self) -> bool {
        self.ext.identity.is_none()
    }

    /// Returns the identity of a table in the catalogue of this `cluster`.
    pub fn identity(&self, cluster: ClusterId) -> TableIdentity {
        self.ext.identity.unwrap_or(TableIdentity { cluster, id: self.id })
    }
}

/// A change to the table of some name. One that has an id does nothing to a later table of that name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableChange {
    Create {
        is_timed: bool,
        is_atomic: bool,
        retention: Option<Retention>,
    },
    Retain(TableId, Option<Retention>),
    Drop(TableId),
    /// Makes a backup's table again. It gets back the id that it `had` in this cluster, if a recovery has overlooked that. Needs
    /// format 11.
    Restore {
        identity: TableIdentity,
        had: Option<TableId>,
    },
}

impl Catalogue {
    pub fn has_atomic(&self) -> bool {
        self.iter().any(|table| table.id.kind().is_atomic)
    }

    /// Returns the tables in the order of their keys.
    pub fn iter(&self) -> impl Iterator<Item = &Table> {
        self.tables.values()
    }

    #[inline]
    pub fn get(&self, id: TableId) -> Option<&Table> {
        self.tables.get(&id)
    }

    pub fn named(&self, name: &str) -> Option<&Table> {
        self.iter().find(|table| table.name == name)
    }

    /// Every table that is made later has a greater number.
    pub fn last_number(&self) -> u32 {
        self.last_number
    }

    /// False for a table that is only newer than this catalogue.
    pub fn has_dropped(&self, id: TableId) -> bool {
        id.number() <= self.last_number && !self.tables.contains_key(&id) && !self.overlooks(id)
    }

    /// Whether an edition that a recovery did not find may have made this table.
    pub fn overlooks(&self, id: TableId) -> bool {
        self.overlooked.iter().any(|numbers| numbers.contains(&id.number()))
    }

    /// Returns the keys of all that it [overlooks](Catalogue::overlooks).
    pub fn overlooked_keys(&self) -> impl Iterator<Item = Fences> {
        kinds().flat_map(|kind| self.overlooked.iter().map(move |it| keys_of(kind, it.start, it.end - 1)))
    }

    /// Returns those of an earlier edition's tables that it [overlooks](Catalogue::overlooks).
    pub fn lost_among<'a>(&self, tables: impl Iterator<Item = &'a Table>) -> Vec<Table> {
        tables.filter(|table| self.overlooks(table.id)).cloned().collect()
    }

    /// Lists a lost table again, in the catalogue of some remains. It stays unnamed if an older table, or one of another kind, has its name.
    ///
    /// A namesake that was made after the loss, as by the merge of a backup, is the one that takes its records. So that makes way
    /// here, and does not count as dropped.
    pub fn recall(&mut self, table: &Table) {
        let namesake = self.named(&table.name).map(|it| it.id);
        let is_successor = |id: TableId| id.number() > table.id.number() && id.kind() == table.id.kind();
        if !self.overlooks(table.id) || !namesake.is_none_or(is_successor) {
            return;
        }
        if let Some(id) = namesake {
            self.tables.remove(&id);
            self.overlooked.push(id.number()..id.number() + 1);
        }
        self.insert(table.clone());
    }

    fn insert(&mut self, table: Table) {
        let number = table.id.number();
        let around = |it: &Range<u32>| [it.start..it.end.min(number), it.start.max(number + 1)..it.end];
        self.overlooked = self.overlooked.iter().flat_map(around).filter(|it| !it.is_empty()).collect();
        self.tables.insert(table.id, table);
    }

    /// Returns the ids under which a restored table of this identity has been dropped.
    pub fn dropped_as(&self, identity: TableIdentity) -> impl Iterator<Item = TableId> {
        self.ext.dropped.iter().filter(move |(it, _)| *it == identity).map(|&(_, id)| id)
    }

    /// Has the tables keep their identities in a fork of this `cluster`.
    pub(super) fn leave(&mut self, cluster: ClusterId) {
        self.tables.values_mut().for_each(|table| table.ext.identity = Some(table.identity(cluster)));
    }

    /// Returns the numbers of all that it [has dropped](Catalogue::has_dropped), in order.
    pub(super) fn dropped_numbers(&self) -> Vec<Range<u32>> {
        let listed = self.tables.keys().map(|id| id.number()..id.number() + 1);
        let mut others = Vec::from_iter(listed.chain(self.overlooked.iter().cloned()));
        others.push(self.last_number + 1..u32::MAX);
        others.sort_by_key(|numbers| numbers.start);
        let (mut dropped, mut next) = (Vec::new(), 1);
        for numbers in others {
            dropped.extend(Some(next..numbers.start).filter(|between| !between.is_empty()));
            next = next.max(numbers.end);
        }
        dropped
    }

    /// Returns the keys of all that it [has dropped](Catalogue::has_dropped).
    pub fn dropped_keys(&self) -> RangeSet {
        let mut keys = RangeSet::default();
        for kind in kinds().filter(|_| self.last_number > 0) {
            let of_numbers = |first, last| keys_of(kind, first, last);
            keys.insert(&of_numbers(1, self.last_number));
            self.overlooked
                .iter()
                .for_each(|numbers| keys.remove(&of_numbers(numbers.start, numbers.end - 1)));
            // A number has only one kind, so that nothing is to be purged until some table has been dropped.
            self.tables.keys().for_each(|id| keys.remove(&of_numbers(id.number(), id.number())));
        }
        keys
    }

    /// Goes on after a loss of the roster's group. Two runs that begin with the same edition are unlikely to leap alike.
    pub(super) fn leap(&mut self, run: RunId) {
        let first = self.last_number + 1;
        self.last_number =
            (self.last_number + LEAST_LEAP * (1 + run.0 as u32 % 64)).min(TableId::LAST_NUMBER);
        self.overlooked.extend(Some(first..self.last_number + 1).filter(|numbers| !numbers.is_empty()));
        // A lost edition may have lifted a retention, and a record that has expired cannot be brought back.
        self.tables.values_mut().for_each(|table| table.retention = None);
    }

    /// Whether this table was restored under a [stand-in](Table::unnamed) for its name.
    fn is_unnamed(&self, id: TableId) -> bool {
        self.get(id).is_some_and(|table| table.name == Table::unnamed(id).name)
    }

    fn change(&mut self, name: String, change: TableChange) -> Result<(), Explanation> {
        let of_table = |id, mut retention: Option<Retention>| {
            retention.iter_mut().for_each(|retention| retention.ext.table = Some(id));
            retention
        };
        match change {
            TableChange::Create { .. } | TableChange::Restore { .. } if self.named(&name).is_some() => {
                Err(format!("there is a table `{name}` already").into())
            }
            TableChange::Restore { identity, had: Some(id) } if self.is_unnamed(id) => {
                self.tables.entry(id).and_modify(|it| (it.name, it.ext.identity) = (name, Some(identity)));
                Ok(())
            }
            TableChange::Create { .. } | TableChange::Restore { .. } if self.tables.len() >= MOST_TABLES => {
                Err(format!("the cluster has {MOST_TABLES} tables, and can have no more").into())
            }
            TableChange::Create { .. } | TableChange::Restore { .. }
                if self.last_number == TableId::LAST_NUMBER =>
            {
                Err("the cluster has used up its numbers for tables".into())
            }
            TableChange::Restore { identity, had } => {
                let id = had.filter(|&id| self.overlooks(id)).unwrap_or_else(|| {
                    self.last_number += 1;
                    TableId::new(identity.id.kind(), self.last_number)
                });
                let mut table = Table { name, ..Table::unnamed(id) };
                table.ext.identity = Some(identity);
                self.insert(table);
                Ok(())
            }
            TableChange::Create { is_timed, is_atomic, retention } => {
                self.last_number += 1;
                let id = TableId::new(TableKind { is_timed, is_atomic }, self.last_number);
                let retention = of_table(id, retention);
                self.tables.insert(id, Table { name, id, retention, ext: TableExt::default() });
                Ok(())
            }
            TableChange::Retain(id, _) | TableChange::Drop(id)
                if self.get(id).is_none_or(|it| it.name != name) =>
            {
                Err(no_such_table(&name))
            }
            TableChange::Retain(id, retention) => {
                self.tables.entry(id).and_modify(|table| table.retention = of_table(id, retention));
                Ok(())
            }
            TableChange::Drop(id) => {
                let identity = self.tables.remove(&id).and_then(|table| table.ext.identity);
                let dropped = &mut self.ext.dropped;
                dropped.extend(identity.map(|identity| (identity, id)));
                dropped.drain(..dropped.len().saturating_sub(MOST_TABLES));
                self.last_number -= u32::from(planted!(NumberIsReused) && id.number() == self.last_number);
                Ok(())
            }
        }
    }
}

fn kinds() -> impl Iterator<Item = TableKind> {
    (0..4).map(|bits| TableKind { is_timed: bits & 2 != 0, is_atomic: bits & 1 != 0 })
}

/// Returns the keys of the tables of one kind with these numbers and all between them.
fn keys_of(kind: TableKind, first: u32, last: u32) -> Fences {
    Fences::new(&TableId::new(kind, first).prefix(), Some(&TableId::new(kind, last).end()))
}

impl TableChange {
    pub fn retention(&self) -> Option<&Retention> {
        match self {
            TableChange::Create { retention, .. } | TableChange::Retain(_, retention) => retention.as_ref(),
            TableChange::Drop(_) | TableChange::Restore { .. } => None,
        }
    }

    /// Says why the change must not be logged for a table of this name, if it must not.
    pub(super) fn validate(&self, name: &str) -> Result<(), String> {
        check_table_name(name)?;
        let is_timed = match self {
            TableChange::Create { is_timed, .. } => *is_timed,
            TableChange::Retain(id, _) | TableChange::Drop(id) => id.kind().is_timed,
            TableChange::Restore { identity, had } => {
                let is_sound =
                    |id: TableId| TableId::of(&id.prefix()).is_some() && id.kind() == identity.id.kind();
                if !had.iter().chain([&identity.id]).copied().all(is_sound) {
                    return Err("that is no id of a table of this kind".into());
                }
                identity.id.kind().is_timed
            }
        };
        if self.retention().is_some() && !is_timed {
            return Err("only a table with timed keys can have a retention".into());
        }
        Ok(())
    }
}

impl Roster {
    #[inline]
    pub fn tables(&self) -> &Catalogue {
        &self.ext.tables
    }

    /// Returns the retention of the table that has this key.
    #[inline]
    pub fn retention_of(&self, key: &[u8]) -> Option<&Retention> {
        match TableId::of(key) {
            None => self.settings.retention.as_ref(),
            Some(id) => self.tables().get(id)?.retention.as_ref(),
        }
    }

    /// Returns the retentions of all tables, the default one's first.
    pub fn retentions(&self) -> impl Iterator<Item = &Retention> {
        self.settings.retention.iter().chain(self.tables().iter().flat_map(|table| &table.retention))
    }

    pub fn has_retention(&self) -> bool {
        self.retentions().next().is_some()
    }

    /// Tests also call this, to found a cluster that has tables.
    pub fn change_table(&mut self, name: String, change: TableChange) -> Result<(), String> {
        self.require(Format::V10, "a table")?;
        if let TableChange::Restore { .. } = change {
            self.require(Format::V11, "a table's identity")?;
        }
        let dropped = if let TableChange::Drop(id) = change { Some(id) } else { None };
        if dropped.is_none() && self.pending_drop_of(&name).is_some() {
            return Err(format!("some groups have yet to confirm the drop of the table `{name}`"));
        }
        self.ext.tables.change(name.clone(), change)?;
        dropped.into_iter().for_each(|id| self.await_drop(id, name.clone()));
        Ok(())
    }
}

pub fn no_such_table(name: &str) -> Explanation {
    Reason::NoSuchTable
        .saying(format!("there is no table `{}`. See `rightlink table list`", name.escape_debug()))
}

/// A name is typed in commands and written in roles.
pub fn check_table_name(name: &str) -> Result<(), String> {
    let is_plain = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_'));
    if [DEFAULT_TABLE, "where"].contains(&name) || name.starts_with("system.") {
        Err(format!("the name `{name}` is reserved"))
    } else if is_plain && name.len() <= MAX_NAME_BYTES && name.starts_with(|c: char| c.is_ascii_lowercase()) {
        Ok(())
    } else {
        Err(format!(
            "a table's name has up to {MAX_NAME_BYTES} small letters, digits, `-` and `_`, and begins with a letter"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create(catalogue: &mut Catalogue, name: &str) -> TableId {
        let change = TableChange::Create { is_timed: false, is_atomic: false, retention: None };
        catalogue.change(name.into(), change).unwrap();
        catalogue.named(name).unwrap().id
    }

    #[test]
    fn only_the_keys_of_dropped_tables_are_purged_and_no_number_is_given_out_again() {
        let mut catalogue = Catalogue::default();
        let [old, kept] = ["a", "b"].map(|name| create(&mut catalogue, name));
        assert!(catalogue.dropped_keys().iter().next().is_none());
        let lost = create(&mut catalogue.clone(), "lost");
        catalogue.change("a".into(), TableChange::Drop(old)).unwrap();
        catalogue.leap(RunId(7));
        let new = create(&mut catalogue, "a");
        let future = create(&mut catalogue.clone(), "future");
        assert!(catalogue.change("a".into(), TableChange::Drop(old)).is_err());
        for (id, is_dropped) in [(old, true), (kept, false), (lost, false), (new, false), (future, false)] {
            assert_eq!(catalogue.has_dropped(id), is_dropped);
            assert_eq!(catalogue.dropped_numbers().iter().any(|it| it.contains(&id.number())), is_dropped);
            assert_eq!(catalogue.dropped_keys().overlapping(&id.keys()).next().is_some(), is_dropped);
        }
        assert!(old < kept && kept < lost && lost < new);
    }

    #[test]
    fn a_restored_table_keeps_its_identity_and_gets_back_only_a_number_that_was_overlooked() {
        let (cluster, mut catalogue) = (ClusterId(1), Catalogue::default());
        let dropped = create(&mut catalogue, "dropped");
        let mut lost_edition = catalogue.clone();
        let [lost, other] = ["lost", "other"].map(|name| create(&mut lost_edition, name));
        catalogue.change("dropped".into(), TableChange::Drop(dropped)).unwrap();
        catalogue.leap(RunId(7));
        let mut restore = |name: &str, id| {
            let identity = TableIdentity { cluster, id };
            catalogue.change(name.into(), TableChange::Restore { identity, had: Some(id) }).unwrap();
            assert_eq!(catalogue.named(name).unwrap().identity(ClusterId(2)), identity);
            catalogue.named(name).unwrap().id
        };
        assert_eq!([restore(&Table::unnamed(lost).name, lost), restore("lost", lost)], [lost; 2]);
        let copy = restore("dropped", dropped);
        assert!(copy > other && catalogue.iter().count() == 2);
        assert!(catalogue.overlooks(other) && catalogue.has_dropped(dropped));
        for (name, id, born_as) in [("lost", lost, lost), ("dropped", copy, dropped)] {
            catalogue.change(name.into(), TableChange::Drop(id)).unwrap();
            assert!(catalogue.has_dropped(id) && catalogue.dropped_keys().encloses(&id.keys()));
            assert!(catalogue.dropped_as(TableIdentity { cluster, id: born_as }).eq([id]));
        }
    }
}
