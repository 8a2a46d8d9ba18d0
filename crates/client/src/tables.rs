//! Tables. A client of one has its users' keys, and this is the only place where those become the tree's and back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rightlink_core::admin::{AdminReply, AdminRequest};
use rightlink_tree::{Fences, MAX_KEY_BYTES};
use rightlink_wire::{
    DEFAULT_TABLE, Failure, Keys, Op, Outcome, RESERVED_START, Reason, Scope, TABLE_PREFIX_BYTES, TableId,
    TableKind, ordinary_keys,
};

use crate::client::mismatch;
use crate::driver::Answer;
use crate::{Client, Error, ScanKey};

/// The longest key in a table other than the default one.
pub const MAX_TABLE_KEY_BYTES: usize = MAX_KEY_BYTES - TABLE_PREFIX_BYTES;

/// A table other than the default one. If it is dropped, this never comes to mean a later one of the same name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Table {
    name: Arc<String>,
    id: TableId,
}

impl Table {
    /// For how long a program that serves others by a table's name may go by what that name has meant.
    #[doc(hidden)]
    pub const NAME_LEASE: std::time::Duration = std::time::Duration::from_millis(100);

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn kind(&self) -> TableKind {
        self.id.kind()
    }

    #[doc(hidden)]
    pub fn id(&self) -> TableId {
        self.id
    }

    /// Moves the failure's range into its message, as this table's users write it.
    pub(crate) fn put_range_in_words(&self, failure: &mut Failure) {
        if let Some(keys) = failure.range.take().and_then(|keys| self.id.own_part(&keys)) {
            failure.message = format!("{}: {}", show_own(self.id, &self.name, &keys), failure.message);
        }
    }
}

/// Returns a range of a table's own keys, with bounds that can be given with `--table NAME`.
fn show_own(id: TableId, name: &str, keys: &Fences) -> String {
    let show = if id.kind().is_timed { ScanKey::show_range } else { ScanKey::show_range_of_bytes };
    format!("{} of the table `{name}`", show(keys))
}

pub(crate) fn has_bound_in_table(keys: &Fences) -> bool {
    tables_of_bounds(keys).next().is_some()
}

fn tables_of_bounds(keys: &Fences) -> impl Iterator<Item = TableId> {
    [Some(&keys.low), keys.high.key()].into_iter().filter_map(|bound| TableId::of(bound?))
}

/// Returns a range of the tree as ``LOW..HIGH of the table `NAME` ``, for each table that has some of its keys.
#[doc(hidden)]
pub fn show_in_tables(keys: &Fences, names: &BTreeMap<TableId, String>) -> String {
    if !has_bound_in_table(keys) && !keys.high.is(RESERVED_START) {
        return ScanKey::show_range(keys);
    }
    let ids = BTreeSet::from_iter(names.keys().copied().chain(tables_of_bounds(keys)));
    let in_table = |id: TableId| Some(show_own(id, &name_of_table(id, names), &id.own_part(keys)?));
    let of_scans = keys
        .intersect(&ordinary_keys())
        .map(|own| format!("{} of the default table", ScanKey::show_range(&Fences::new(&own.low, None))));
    Vec::from_iter(of_scans.into_iter().chain(ids.into_iter().filter_map(in_table))).join(", ")
}

/// No table can have the name that stands in for an unknown one.
#[doc(hidden)]
pub fn name_of_table(id: TableId, names: &BTreeMap<TableId, String>) -> String {
    names.get(&id).cloned().unwrap_or_else(|| format!("#{}", id.number()))
}

impl From<&rightlink_core::roster::Table> for Table {
    fn from(listed: &rightlink_core::roster::Table) -> Table {
        Table { name: listed.name.clone().into(), id: listed.id }
    }
}

/// Whose keys a client has.
#[derive(Clone, Debug, Default)]
pub(crate) enum KeySpace {
    #[default]
    Default,
    Table(Table),
    Tree,
}

impl KeySpace {
    #[inline]
    pub fn table(&self) -> Option<&Table> {
        if let KeySpace::Table(table) = self { Some(table) } else { None }
    }

    #[inline]
    pub fn scope(&self) -> Scope {
        match self {
            KeySpace::Default => Scope::Default,
            KeySpace::Table(table) => Scope::Table(table.name.clone()),
            KeySpace::Tree => Scope::Tree,
        }
    }

    /// Gives the operation the keys of the tree.
    #[inline]
    pub fn enter(&self, op: &mut Op) -> Result<(), Error> {
        let Some(table) = self.table() else { return Ok(()) };
        let bytes = match op.declaration().keys {
            Keys::One(key) => key.len(),
            Keys::Steps(atomic) => atomic.keys().map(<[u8]>::len).max().unwrap_or_default(),
            _ => 0,
        };
        match op {
            _ if bytes > MAX_TABLE_KEY_BYTES => Err(Error::invalid(format!(
                "the key has {bytes} bytes, and the limit in a table is {MAX_TABLE_KEY_BYTES}"
            ))),
            Op::Where(_) => Err(Error::invalid("only the default table has a parcel index".into())),
            _ => {
                op.enter(table.id);
                Ok(())
            }
        }
    }

    /// Returns these keys of its users as those of the tree.
    pub fn in_tree(&self, keys: Fences) -> Fences {
        self.table().map(|table| table.id.in_tree(&keys)).unwrap_or(keys)
    }
}

impl Answer {
    /// Gives the answer the keys that the table's users know.
    pub(crate) fn leave(&mut self, table: TableId) {
        self.outcome.leave(table);
        if let Some(route) = &mut self.route {
            route.fences = table.own_part(&route.fences).unwrap_or_else(|| Fences::new(&[], Some(&[])));
        }
    }
}

impl Client {
    /// Returns a clone for the table of this name, whose every call is for that table's keys. `default` names the table that a new
    /// client has. It asks a machine, so keep the clone.
    ///
    /// If there is no such table, or once it has been dropped, calls fail with [`Reason::NoSuchTable`](crate::Reason::NoSuchTable).
    pub async fn table(&self, name: &str) -> Result<Client, Error> {
        if name == DEFAULT_TABLE {
            return Ok(self.with_table(None));
        }
        let found = self.ask_for_tables(Some(name.into())).await?;
        Ok(self.with_table(Some(found.first().ok_or_else(|| mismatch(false))?.into())))
    }

    /// Returns the tables other than the default one.
    pub async fn tables(&self) -> Result<Vec<Table>, Error> {
        Ok(self.ask_for_tables(None).await?.iter().map(Table::from).collect())
    }

    /// Returns a clone for a table that is known already, or for the default one.
    pub fn with_table(&self, table: Option<Table>) -> Client {
        let mut client = self.clone();
        client.space = table.map_or(KeySpace::Default, KeySpace::Table);
        client
    }

    /// Returns the table that its calls are for, unless that is the default one.
    pub fn current_table(&self) -> Option<&Table> {
        self.space.table()
    }

    /// Returns a clone that has the keys of all tables as they are stored. It exists for `rightlink backup` and the like.
    #[doc(hidden)]
    pub fn with_all_tables(&self) -> Client {
        let mut client = self.clone();
        client.space = KeySpace::Tree;
        client
    }

    /// Returns a bound as the users of this client's table write it.
    #[doc(hidden)]
    pub fn show_bound(&self, bound: &[u8]) -> String {
        let is_of_bytes = self.current_table().is_some_and(|table| !table.kind().is_timed);
        if is_of_bytes { ScanKey::show_bytes(bound) } else { ScanKey::show(bound) }
    }

    /// Does the same for a range.
    pub(crate) fn show_range(&self, keys: &Fences) -> String {
        self.current_table()
            .map_or_else(|| ScanKey::show_range(keys), |table| show_own(table.id, &table.name, keys))
    }

    /// Fails if this client's table is found to be gone. A request that reads none of its records meets no leader who would say so.
    pub(crate) async fn unless_table_is_dropped(&self) -> Result<(), Error> {
        let Some(table) = self.current_table() else { return Ok(()) };
        let is_gone = match self.table(table.name()).await {
            Ok(present) => present.current_table() != Some(table),
            Err(error) => error.why() == Reason::NoSuchTable,
        };
        let dropped = || Error::Invalid { reason: Reason::NoSuchTable.saying("the table has been dropped") };
        if is_gone { Err(dropped()) } else { Ok(()) }
    }

    async fn ask_for_tables(
        &self,
        name: Option<String>,
    ) -> Result<Vec<rightlink_core::roster::Table>, Error> {
        let Outcome::Admin(reply) = self.call(Op::from(&AdminRequest::Tables(name))).await?.outcome else {
            return Err(mismatch(false));
        };
        match rightlink_core::codec::decode(&reply) {
            Ok(AdminReply::Tables(tables)) => Ok(tables),
            _ => Err(mismatch(false)),
        }
    }
}
