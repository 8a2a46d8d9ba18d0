//! The catalogue of tables.
//!
//! A table's keys begin with its [id](TableId), and no number is given out twice. So the keys of a table that has been dropped
//! are nobody's for good, and leaders [purge](Catalogue::dropped_keys) whatever they find among them.

use std::collections::BTreeMap;
use std::ops::Range;

use rightlink_tree::{Fences, RangeSet};
use rightlink_wire::{DEFAULT_TABLE, Explanation, Reason, TableId, TableKind};
use serde::{Deserialize, Serialize};

use super::{Roster, RunId};
use crate::base::extension::extension;
use crate::{Format, Retention, planted};

/// Every amendment of the roster carries them all.
const MOST_TABLES: usize = 256;
const MAX_NAME_BYTES: usize = 48;
/// The editions that a recovery does not find are taken to have made fewer tables than this.
const LEAST_LEAP: u32 = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalogue {
    tables: BTreeMap<TableId, Table>,
    last_number: u32,
    /// Numbers that lost editions of the roster may have given out. Nobody has dropped those tables.
    overlooked: Vec<Range<u32>>,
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
    pub struct TableExt for Table {}
}

/// A change to the table of some name. One that has an id does nothing to a later table of that name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableChange {
    Create { is_timed: bool, is_atomic: bool, retention: Option<Retention> },
    Retain(TableId, Option<Retention>),
    Drop(TableId),
}

impl Catalogue {
    /// Returns the tables in the order of their keys.
    pub fn has_atomic(&self) -> bool {
        self.iter().any(|table| table.id.kind().is_atomic)
    }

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
        id.number() <= self.last_number
            && !self.tables.contains_key(&id)
            && !self.overlooked.iter().any(|numbers| numbers.contains(&id.number()))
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
        let kinds = (0..4).map(|bits| TableKind { is_timed: bits & 2 != 0, is_atomic: bits & 1 != 0 });
        for kind in kinds.filter(|_| self.last_number > 0) {
            let of_numbers = |first, last| {
                Fences::new(&TableId::new(kind, first).prefix(), Some(&TableId::new(kind, last).end()))
            };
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

    fn change(&mut self, name: String, change: TableChange) -> Result<(), Explanation> {
        let of_table = |id, mut retention: Option<Retention>| {
            retention.iter_mut().for_each(|retention| retention.ext.table = Some(id));
            retention
        };
        match change {
            TableChange::Create { .. } if self.named(&name).is_some() => {
                Err(format!("there is a table `{name}` already").into())
            }
            TableChange::Create { .. } if self.tables.len() >= MOST_TABLES => {
                Err(format!("the cluster has {MOST_TABLES} tables, and can have no more").into())
            }
            TableChange::Create { .. } if self.last_number == TableId::LAST_NUMBER => {
                Err("the cluster has used up its numbers for tables".into())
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
                self.tables.remove(&id);
                self.last_number -= u32::from(planted!(NumberIsReused) && id.number() == self.last_number);
                Ok(())
            }
        }
    }
}

impl TableChange {
    pub fn retention(&self) -> Option<&Retention> {
        match self {
            TableChange::Create { retention, .. } | TableChange::Retain(_, retention) => retention.as_ref(),
            TableChange::Drop(_) => None,
        }
    }

    /// Says why the change must not be logged for a table of this name, if it must not.
    pub(super) fn validate(&self, name: &str) -> Result<(), String> {
        check_table_name(name)?;
        let is_timed = match self {
            TableChange::Create { is_timed, .. } => *is_timed,
            TableChange::Retain(id, _) | TableChange::Drop(id) => id.kind().is_timed,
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
}
