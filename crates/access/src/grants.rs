//! The rights of an application: for each of some tables, what it may do, and with which of the keys.
//!
//! They are written as `loads/17/*=write,temps=add,default/3,40-49=read,where`. They go by a table's name, so they hold for a
//! table that is restored or made again. The machine that takes a request checks that its keys are of the table that it names.

use std::fmt;
use std::str::FromStr;

use rightlink_core::Depots;
use rightlink_core::roster::check_table_name;
use rightlink_tree::Fences;
use rightlink_wire::{Access, DEFAULT_TABLE, Keys, Scope, TableId, end_of_prefix, ordinary_keys};

/// The right to look parcels up, which needs no right to a table.
pub(crate) const WHERE: &str = "where";
/// Routes are hints, so those for further depots of a table of bytes can be left out.
const MOST_DEPOTS_IN_HINTS: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Grants {
    tables: Vec<TableGrant>,
    pub(crate) may_look_up: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct TableGrant {
    table: String,
    part: Part,
    right: Right,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Part {
    /// The keys that begin with this, which may be empty.
    Prefix(String),
    /// In a table of bytes, a depot's keys begin with its number and a slash.
    Depots(Depots),
}

/// Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Right {
    Read,
    /// It may put a record only where that replaces no other value.
    Add,
    Write,
    /// It may also delete whole ranges.
    Erase,
}

const RIGHTS: [(&str, Right); 4] =
    [("read", Right::Read), ("add", Right::Add), ("write", Right::Write), ("erase", Right::Erase)];

/// How an operation's keys say which table they are of.
#[derive(Clone, Copy, Debug)]
pub enum Addressing<'a> {
    /// They are the tree's, as in a request with this scope.
    Stored(&'a Scope),
    /// They are as the users of this table know them.
    Within(&'a str, TableId),
}

impl Addressing<'_> {
    pub const DEFAULT: Addressing<'static> = Addressing::Stored(&Scope::Default);
}

impl Grants {
    /// Returns those of a role that may only read these depots of the default table.
    pub(crate) fn reading(depots: Depots) -> Grants {
        let grant =
            TableGrant { table: DEFAULT_TABLE.into(), part: Part::Depots(depots), right: Right::Read };
        Grants { tables: vec![grant], may_look_up: false }
    }

    pub(crate) fn names(&self, table: &str) -> bool {
        self.tables.iter().any(|grant| grant.table == table)
    }

    /// The error says where the rights end, as the rest of a sentence about the caller.
    pub(crate) fn permit(
        &self,
        access: Access,
        keys: Keys<'_>,
        addressing: Addressing<'_>,
    ) -> Result<(), &'static str> {
        let needed = match (access, keys) {
            (_, Keys::Any) => return self.may_look_up.then_some(()).ok_or("may not look a parcel up"),
            // Clients ask the way of their own accord, and the answer is narrowed to the role's keys.
            (_, Keys::Near(_)) if !self.tables.is_empty() => return Ok(()),
            (Access::Free | Access::Read, _) => Right::Read,
            (Access::Add, _) => Right::Add,
            (Access::Replace, _) => Right::Write,
            (Access::Erase, _) => Right::Erase,
            (Access::Operate, _) => return Err("may not operate the cluster"),
        };
        match self.right_to(keys, addressing)? {
            right if right >= needed => Ok(()),
            Right::Read => Err("may only read these keys"),
            Right::Add => Err("may only add records here, and not overwrite or delete them"),
            Right::Write | Right::Erase => Err("may not delete a range, which takes the right `erase`"),
        }
    }

    pub(crate) fn only_adds(&self, keys: Keys<'_>, addressing: Addressing<'_>) -> bool {
        self.right_to(keys, addressing) == Ok(Right::Add)
    }

    /// Returns the greatest right that one grant gives to all of these keys.
    fn right_to(&self, keys: Keys<'_>, addressing: Addressing<'_>) -> Result<Right, &'static str> {
        const OTHER_TABLE: &str = "has no right to that table";
        let (name, id, is_stored) = match addressing {
            Addressing::Stored(Scope::Default) => (DEFAULT_TABLE, None, false),
            Addressing::Stored(Scope::Table(name)) => {
                (name.as_str(), Some(keys.first().and_then(TableId::of).ok_or(OTHER_TABLE)?), true)
            }
            Addressing::Stored(Scope::Tree | Scope::TreeOfOldTool) => {
                return Err("may not use the keys of all tables");
            }
            Addressing::Within(name, id) => (name, Some(id), false),
        };
        let span = match (keys.span(), id) {
            (Some(span), Some(id)) if is_stored => id.own_part(&span),
            (span, _) => span,
        };
        let own = self.tables.iter().filter(|grant| grant.table == name);
        let has_keys = |grant: &&TableGrant| {
            keys.is_empty_range() || span.as_ref().is_some_and(|span| grant.part.encloses(span, id))
        };
        let limit =
            if self.names(name) { "may not use keys outside its depots or prefixes" } else { OTHER_TABLE };
        own.filter(has_keys).map(|grant| grant.right).max().ok_or(limit)
    }

    /// Returns the least range that has all of its own among the tree's `keys`.
    pub(crate) fn narrow(&self, keys: &Fences, id_of: impl Fn(&str) -> Option<TableId>) -> Option<Fences> {
        let ranges = self.tables.iter().flat_map(|grant| {
            let id = id_of(&grant.table);
            let table = id.map(TableId::keys).or_else(|| (grant.table == DEFAULT_TABLE).then(ordinary_keys));
            let wanted = table.and_then(|table| table.intersect(keys));
            let ranges = wanted.as_ref().map(|_| grant.part.ranges(id)).unwrap_or_default();
            ranges.into_iter().filter_map(move |own| {
                id.map(|id| id.in_tree(&own)).unwrap_or(own).intersect(wanted.as_ref()?)
            })
        });
        ranges.reduce(|one, other| Fences { low: one.low.min(other.low), high: one.high.max(other.high) })
    }

    /// Whether these give every right that `other` does.
    pub(crate) fn include(&self, other: &Grants) -> bool {
        let covers = |ours: &TableGrant, theirs: &TableGrant| {
            let has_keys = match (&ours.part, &theirs.part) {
                (Part::Prefix(ours), Part::Prefix(theirs)) => theirs.starts_with(ours),
                (Part::Prefix(ours), Part::Depots(_)) => ours.is_empty(),
                (Part::Depots(ours), Part::Depots(theirs)) => ours.include(theirs),
                (Part::Depots(_), Part::Prefix(_)) => false,
            };
            ours.table == theirs.table && ours.right >= theirs.right && has_keys
        };
        self.may_look_up >= other.may_look_up
            && other.tables.iter().all(|theirs| self.tables.iter().any(|ours| covers(ours, theirs)))
    }

    pub(crate) fn only_read(&self) -> bool {
        self.tables.iter().all(|grant| grant.right == Right::Read)
    }

    /// Returns the same rights as a scanner's.
    pub(crate) fn of_scanner(depots: Depots, rights: crate::WriteRights) -> Grants {
        let mut grants = Grants::reading(depots);
        grants.tables[0].right = match rights {
            crate::WriteRights::AddOnly => Right::Add,
            crate::WriteRights::SingleKeys => Right::Write,
            crate::WriteRights::Erase => Right::Erase,
        };
        grants
    }
}

fn with_prefix(prefix: &[u8]) -> Fences {
    Fences::new(prefix, end_of_prefix(prefix).as_deref())
}

fn has_bytes(table: Option<TableId>) -> bool {
    table.is_some_and(|id| !id.kind().is_timed)
}

impl Part {
    fn encloses(&self, keys: &Fences, table: Option<TableId>) -> bool {
        match self {
            Part::Prefix(prefix) => prefix.is_empty() || with_prefix(prefix.as_bytes()).encloses(keys),
            Part::Depots(depots) if has_bytes(table) => {
                let digits = keys.low.split(|&byte| byte == b'/').next().unwrap_or_default();
                let depot = str::from_utf8(digits).ok().and_then(|digits| digits.parse::<u32>().ok());
                depot.is_some_and(|depot| {
                    depots.first_from(depot) == Some(depot)
                        && with_prefix(format!("{depot}/").as_bytes()).encloses(keys)
                })
            }
            Part::Depots(depots) => depots.cover(&keys.low, keys.high.key().map(|high| &high[..])),
        }
    }

    fn ranges(&self, table: Option<TableId>) -> Vec<Fences> {
        match self {
            Part::Prefix(prefix) => vec![with_prefix(prefix.as_bytes())],
            Part::Depots(depots) if has_bytes(table) => {
                let each = depots.iter().cloned().flatten().take(MOST_DEPOTS_IN_HINTS);
                each.map(|depot| with_prefix(format!("{depot}/").as_bytes())).collect()
            }
            Part::Depots(depots) => depots.ranges().collect(),
        }
    }
}

impl fmt::Display for Grants {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let show = |TableGrant { table, part, right }: &TableGrant| {
            let (right, _) = RIGHTS[*right as usize];
            match part {
                Part::Prefix(prefix) if prefix.is_empty() => format!("{table}={right}"),
                Part::Prefix(prefix) => format!("{table}/{prefix}*={right}"),
                Part::Depots(depots) => format!("{table}/{depots}={right}"),
            }
        };
        let each = self.tables.iter().map(show).chain(self.may_look_up.then(|| WHERE.into()));
        f.write_str(&Vec::from_iter(each).join(","))
    }
}

impl FromStr for Grants {
    type Err = String;

    fn from_str(text: &str) -> Result<Grants, String> {
        let (mut grants, mut pieces) = (Grants::default(), text.split(','));
        while let Some(first) = pieces.next() {
            if first == WHERE {
                grants.may_look_up = true;
                continue;
            }
            // A list of depots has commas too.
            let mut grant = first.to_owned();
            while !grant.contains('=')
                && let Some(more) = pieces.next()
            {
                grant = format!("{grant},{more}");
            }
            grants.tables.push(grant.parse()?);
        }
        Ok(grants)
    }
}

impl FromStr for TableGrant {
    type Err = String;

    fn from_str(text: &str) -> Result<TableGrant, String> {
        let malformed = || {
            format!(
                "`{text}` is not a right: write TABLE=RIGHT, TABLE/DEPOTS=RIGHT, TABLE/PREFIX*=RIGHT or {WHERE}. RIGHT is read, \
                 add, write or erase"
            )
        };
        let (keys, right) = text.split_once('=').ok_or_else(malformed)?;
        let &(_, right) = RIGHTS.iter().find(|(name, _)| *name == right).ok_or_else(malformed)?;
        let (table, part) = keys.split_once('/').unwrap_or((keys, "*"));
        if table != DEFAULT_TABLE {
            check_table_name(table)?;
        }
        let part = match part.strip_suffix('*') {
            // A role is kept in a certificate as a URI.
            Some(prefix) if prefix.bytes().all(|byte| byte.is_ascii_graphic() && !b",*".contains(&byte)) => {
                Part::Prefix(prefix.into())
            }
            Some(_) => {
                return Err(format!(
                    "the prefix in `{text}` may have only visible ASCII other than `,`, `=` and `*`"
                ));
            }
            None => Part::Depots(part.parse().map_err(|_| malformed())?),
        };
        Ok(TableGrant { table: table.into(), part, right })
    }
}

#[cfg(test)]
mod tests {
    use rightlink_core::admin::AdminRequest;
    use rightlink_wire::{Condition, Op, Scan, TableKind, Write, scan_key};

    use super::*;
    use crate::{Identity, Role};

    const LOADS: TableId = TableId::new(TableKind { is_timed: false, is_atomic: true }, 1);
    const TEMPS: TableId = TableId::new(TableKind { is_timed: true, is_atomic: false }, 2);

    /// Returns which of a lookup, a put, a delete, and a scan and a delete of all that begins with the key are let in. A put that may
    /// only add is `a`.
    fn rights(role: &str, table: &str, key: &[u8]) -> String {
        let identity = Identity { name: "app".into(), role: role.parse().unwrap() };
        let id =
            [("loads", LOADS), ("temps", TEMPS)].iter().find(|(name, _)| *name == table).map(|&(_, id)| id);
        let scan = Scan::of(&with_prefix(key));
        let (key, write) = (scan.from.clone(), |write| Op::Write { id: None, write });
        let ops = [
            ('g', Op::Get { key: key.clone() }),
            ('p', write(Write::Put { key: key.clone(), value: "v".into() })),
            ('d', write(Write::Delete { key: key.clone() })),
            ('s', Op::Scan(scan.clone())),
            ('e', write(Write::Clear { from: key, to: scan.to })),
        ];
        let judge = |(letter, mut op): (char, Op)| {
            let scope = id.map_or(Scope::Default, |_| Scope::Table(table.to_owned().into()));
            let addressing = id.map_or(Addressing::DEFAULT, |id| Addressing::Within(table, id));
            let at_gateway = identity.admit_at(&mut op.clone(), addressing);
            id.into_iter().for_each(|id| op.enter(id));
            assert_eq!(identity.admit_at(&mut op, Addressing::Stored(&scope)), at_gateway);
            let only_adds =
                matches!(&op, Op::Write { write, .. } if write.condition() == Some(Condition::AddsOnly));
            at_gateway.is_ok().then_some(if only_adds { 'a' } else { letter })
        };
        ops.into_iter().filter_map(judge).collect()
    }

    #[test]
    fn a_right_reaches_only_its_own_table_and_its_own_keys() {
        const APP: &str = "app:loads/17/*=erase,loads/40-49=write,loads/1*=read,temps/5,7=add,default/3=read";
        let scan = |depot| scan_key(depot, 5, b"p");
        for (role, table, key, expected) in [
            (APP, "loads", &b"17/truck"[..], "gpdse"),
            (APP, "loads", b"17", "gs"),
            (APP, "loads", b"41/", "gpds"),
            (APP, "loads", b"041/", ""),
            (APP, "loads", b"41", ""),
            (APP, "loads", b"", ""),
            (APP, "temps", &scan(7), "gas"),
            (APP, "temps", &scan(6), ""),
            (APP, "default", &scan(3), "gs"),
            (APP, "default", &scan(7), ""),
            (APP, "default", &LOADS.key(b"17/truck"), ""),
            ("app:loads=write", "loads", b"", "gpds"),
            ("app:loads=write", "temps", b"", ""),
            ("reader:3", "default", &scan(3), "gs"),
            ("reader:3", "temps", &scan(3), ""),
            ("where", "default", &scan(3), ""),
            ("scanner:0-4294967295+erase", "temps", &scan(3), ""),
            ("proxy:0-4294967295", "loads", b"17", ""),
            ("proxy", "loads", b"17", "gpds"),
            ("reader", "loads", b"17", "gs"),
        ] {
            assert_eq!(rights(role, table, key), expected, "{role} {table} {}", key.escape_ascii());
        }
    }

    #[cfg(debug_assertions)]
    #[test]
    fn the_last_depot_has_no_table_although_their_keys_begin_alike() {
        let (role, get) =
            ("scanner:4294967295".parse::<Role>().unwrap(), Op::Get { key: LOADS.key(b"17").into() });
        let may = || {
            [Scope::Tree, Scope::Table("loads".to_owned().into())]
                .map(|scope| role.permits_at(&get, Addressing::Stored(&scope)).is_ok())
        };
        assert_eq!(may(), [false; 2]);
        assert_eq!(rightlink_core::planted::Bug::LastDepotGrantsTables.plant_during(may), [true; 2]);
    }

    #[test]
    fn only_roles_with_every_key_may_use_all_tables_at_once() {
        let get = Op::Get { key: LOADS.key(b"17").into() };
        let may = |role: &str| {
            role.parse::<Role>().unwrap().permits_at(&get, Addressing::Stored(&Scope::Tree)).is_ok()
        };
        assert_eq!(["admin", "reader", "backup", "proxy"].map(may), [true; 4]);
        assert_eq!(
            ["app:loads=erase", "scanner:4294967295", "proxy:4294967295", "where"].map(may),
            [false; 4]
        );
    }

    #[test]
    fn looking_a_parcel_or_a_table_up_are_rights_of_their_own() {
        let asks = [
            Op::Where(Box::default()),
            Op::from(&AdminRequest::Tables(Some("loads".into()))),
            Op::from(&AdminRequest::Tables(None)),
            Op::from(&AdminRequest::Roster),
        ];
        let may = |role: &str| asks.each_ref().map(|op| role.parse::<Role>().unwrap().permits(op).is_ok());
        assert_eq!(may("where"), [true, false, false, false]);
        assert_eq!(may("app:loads=read,where"), [true, true, false, false]);
        assert_eq!(may("app:default=erase"), [false; 4]);
    }

    #[test]
    fn a_role_is_read_as_it_is_written_and_nothing_else_is() {
        for role in ["where", "app:loads=read", "app:a/x:y/*=add,default/3,40-49=erase,b=write,where"] {
            assert_eq!(role.parse::<Role>().unwrap().to_string(), role);
        }
        for bad in [
            "app",
            "app:",
            "app:loads",
            "app:loads=all",
            "app:Loads=read",
            "app:a/x=read",
            "app:a=read,",
            "app:a/é*=read",
        ] {
            assert!(bad.parse::<Role>().is_err(), "{bad}");
        }
    }

    #[test]
    fn a_route_shows_no_key_that_the_role_may_not_read() {
        let grants: Grants = "loads/17/*=read,temps=read".parse().unwrap();
        let narrow = |keys: &Fences| grants.narrow(keys, |name| (name == "loads").then_some(LOADS));
        let keys = Fences::new(b"secret", Some(&LOADS.key(b"17/b")));
        assert_eq!(narrow(&keys), Some(Fences::new(&LOADS.key(b"17/"), Some(&LOADS.key(b"17/b")))));
        assert_eq!(narrow(&Fences::new(&LOADS.key(b"18"), None)), None);
    }

    #[test]
    fn the_last_depot_does_not_take_in_the_parcel_index() {
        let grants: Grants = "default/4294967295=read".parse().unwrap();
        assert_eq!(grants.narrow(&rightlink_wire::index_keys(), |_| None), None);
    }
}
