//! The roles, and what each may do.

use std::fmt;
use std::str::FromStr;

use rightlink_core::admin::{AdminRequest, NamingRequest};
use rightlink_core::audit::Announcement;
use rightlink_core::{Depots, codec, id_depot};
use rightlink_wire::{Access, Condition, Conditional, Keys, Op, RESERVED_START, Scope, Snapshots, Write};

use crate::grants::WHERE;
use crate::{Addressing, Grants};

/// The ending of a scanner's or a proxy's role that adds the right to erase.
const ERASE: &str = "+erase";
/// The ending that takes away the rights to overwrite and to delete.
const ADD_ONLY: &str = "+add-only";
const ONLY_DEFAULT: &str = "may use only the default table";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Role {
    /// Anything, and it alone may speak as a peer or ask to join.
    Machine,
    /// Any key, and operators' requests.
    Admin,
    /// Reads any key and the cluster's state. It changes nothing.
    Reader,
    /// A reader that may also report a backup, which resets the alert on the last one's age, and have expiry wait for it.
    Backup,
    /// Reads and writes the keys of some depots.
    Scanner(Grant),
    /// Passes on others' requests for the keys of some depots, or for any key if none are named. It also reads the
    /// roster, which lists the revoked names.
    Proxy(Grant),
    /// An application, with rights to some tables or to parts of them.
    App(Grants),
}

/// What a scanner or a proxy may do with records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// The depots whose keys it may use. `None` stands for any key.
    pub depots: Option<Depots>,
    pub rights: WriteRights,
}

/// Which changes a scanner or a proxy may make. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriteRights {
    /// It may put a record only where that replaces no other value.
    AddOnly,
    /// It may put and delete single keys.
    SingleKeys,
    /// It may also delete whole ranges. One such request can erase a depot.
    Erase,
}

impl WriteRights {
    /// Returns how the name of a role with these rights ends.
    fn ending(self) -> &'static str {
        match self {
            WriteRights::AddOnly => ADD_ONLY,
            WriteRights::SingleKeys => "",
            WriteRights::Erase => ERASE,
        }
    }
}

impl Role {
    /// Whether its holder serves clients. Its certificate then names its host, and it has checked the requests that
    /// it passes on.
    pub fn serves_clients(&self) -> bool {
        matches!(self, Role::Machine | Role::Proxy(_))
    }

    fn is_add_only(&self, keys: Keys<'_>, addressing: Addressing<'_>) -> bool {
        matches!(self, Role::Scanner(grant) | Role::Proxy(grant) if grant.rights == WriteRights::AddOnly)
            || matches!(self, Role::App(grants) if grants.only_adds(keys, addressing))
    }

    /// Gives a put without a condition the one under which an add-only role may make it. So its program needs no change.
    pub(crate) fn restrict(&self, op: &mut Op, addressing: Addressing<'_>) {
        // A snapshot that has no end takes in every table, and its gaps would show their keys.
        if let (Op::Snapshots(_), Addressing::Stored(Scope::Default)) = (&*op, addressing)
            && self.is_kept_from_some_table()
        {
            op.end_by(RESERVED_START);
        }
        if let Op::Write { write: Write::Atomic(atomic), .. } = op {
            atomic.restrict_to_adding(|key| self.is_add_only(Keys::One(key), addressing));
        }
        if let Op::Write { write, .. } = op
            && self.is_add_only(write.declaration().keys, addressing)
            && let (Keys::One(key), Some(value), None) =
                (write.declaration().keys, write.value(), write.condition())
        {
            *write = Write::Conditional(Conditional {
                key: key.clone(),
                value: Some(value.clone()),
                condition: Some(Condition::AddsOnly),
                wants_revision: write.wants_revision(),
            });
        }
    }

    fn is_kept_from_some_table(&self) -> bool {
        match self {
            Role::Scanner(grant) | Role::Proxy(grant) => grant.depots.is_some(),
            Role::App(_) => true,
            Role::Machine | Role::Admin | Role::Reader | Role::Backup => false,
        }
    }

    /// Does as [`Role::permits_at`], for the default table.
    pub fn permits(&self, op: &Op) -> Result<(), &'static str> {
        self.permits_at(op, Addressing::DEFAULT)
    }

    /// The error says where the role ends, as the rest of a sentence about the caller.
    pub fn permits_at(&self, op: &Op, addressing: Addressing<'_>) -> Result<(), &'static str> {
        let require = |allowed: bool, limit| if allowed { Ok(()) } else { Err(limit) };
        let access = op.declaration().access;
        // A snapshot gives no right to read, and its gaps are narrowed. So it may span others' keys to reach all of the role's own.
        if let Op::Snapshots(request) = op
            && access == Access::Read
            && let Some(ends) = ends_of(request)
            && ends.into_iter().all(|key| self.permits_at(&Op::Get { key: key.into() }, addressing).is_ok())
        {
            return Ok(());
        }
        match (self, op) {
            (Role::Machine, _) => Ok(()),
            _ if access == Access::Free => Ok(()),
            (Role::Admin, Op::Admin(request)) => require(
                !matches!(codec::decode(request), Ok(AdminRequest::Join(_))),
                "may not join as a machine",
            ),
            (Role::Admin, _) => Ok(()),

            (Role::Reader | Role::Backup, Op::Admin(request)) => match codec::decode(request) {
                Ok(AdminRequest::NoteBackup(_) | AdminRequest::PlaceHold { .. }) => {
                    require(*self == Role::Backup, "may not report a backup, which takes the role `backup`")
                }
                Ok(AdminRequest::Announce {
                    act: Announcement::Restore { .. } | Announcement::Restored { .. },
                    ..
                }) => Err("may not write"),
                request => {
                    require(request.is_ok_and(|request| request.only_reads()), "may not operate the cluster")
                }
            },
            (Role::Reader | Role::Backup, _) => require(access == Access::Read, "may not write"),

            (Role::Proxy(Grant { depots, .. }), Op::Admin(request)) => match codec::decode(request) {
                Ok(AdminRequest::Roster | AdminRequest::Revocations { .. }) => Ok(()),
                Ok(request) if request.is_confirmed_roster() => Ok(()),
                Ok(AdminRequest::Naming(NamingRequest::ReportUnnamed(_))) => Ok(()),
                Ok(AdminRequest::Tables(_)) => require(depots.is_none(), ONLY_DEFAULT),
                Ok(
                    AdminRequest::Scatter(keys)
                    | AdminRequest::Announce {
                        act: Announcement::Restore { keys, .. } | Announcement::Restored { keys, .. },
                        ..
                    },
                ) => require(
                    depots
                        .as_ref()
                        .is_none_or(|depots| depots.cover(&keys.low, keys.high.key().map(|high| &high[..]))),
                    "may not use a range that leaves its depots",
                ),
                Ok(AdminRequest::PlaceEdges(loaded)) => loaded
                    .iter()
                    .try_for_each(|depot| self.permits(&Op::Get { key: depot.last_key.clone().into() })),
                Ok(AdminRequest::PlaceHold { .. }) => {
                    require(depots.is_none(), "may not hold back other depots' expiry")
                }
                // Without a revision, these take a counter no further than the clocks of its group.
                Ok(AdminRequest::RaiseRevisionBase { past: rightlink_wire::Revision::NONE, .. }) => Ok(()),
                Ok(AdminRequest::RaiseRevisions { key, past: rightlink_wire::Revision::NONE, .. }) => {
                    self.permits(&Op::Get { key: key.into() })
                }
                _ => Err("may not operate the cluster"),
            },
            (Role::Scanner(_) | Role::App(_), Op::Admin(request)) => match (self, codec::decode(request)) {
                (Role::App(grants), Ok(AdminRequest::Tables(Some(name)))) => {
                    require(grants.names(&name), "has no right to that table")
                }
                (_, Ok(AdminRequest::Tables(Some(_)))) => Err(ONLY_DEFAULT),
                _ => Err("may not inspect or operate the cluster"),
            },
            (Role::App(grants), Op::Write { write: Write::Atomic(atomic), .. }) => {
                atomic.steps().try_for_each(|step| {
                    grants.permit(step.access(), Keys::One(&atomic.packed().slice_ref(step.key)), addressing)
                })
            }
            (Role::App(grants), op) => grants.permit(access, op.declaration().keys, addressing),

            (Role::Scanner(grant) | Role::Proxy(grant), op) => {
                self.has_right(grant.rights, access)?;
                let Some(depots) = &grant.depots else { return Ok(()) };
                // The keys of all other tables begin as those of the last depot do.
                let keys = op.declaration().keys;
                match addressing {
                    _ if rightlink_core::planted!(LastDepotGrantsTables) => stays_within(depots, keys)?,
                    Addressing::Stored(Scope::Default) => stays_within(depots, keys)?,
                    Addressing::Stored(Scope::Tree | Scope::TreeOfOldTool) => {
                        stays_within(depots, keys)?;
                        require(keys.end_by(RESERVED_START), ONLY_DEFAULT)?
                    }
                    Addressing::Stored(Scope::Table(_)) | Addressing::Within(..) => return Err(ONLY_DEFAULT),
                }
                // A proxy's ids are taken as they come, so it could use up those of keys that are not its own.
                let shares_ids = matches!(op, Op::Write { write, .. } if id_depot(write).is_none());
                require(
                    !(shares_ids && self.serves_clients()),
                    "may write only scans with times before 2112 in a depot above 65,535",
                )
            }
        }
    }

    /// Checks that a scanner or a proxy with these rights may do such a thing to its own keys.
    fn has_right(&self, rights: WriteRights, access: Access) -> Result<(), &'static str> {
        match (access, rights) {
            (Access::Free | Access::Read | Access::Add, _)
            | (Access::Replace, WriteRights::SingleKeys | WriteRights::Erase)
            | (Access::Erase, WriteRights::Erase) => Ok(()),
            (Access::Replace | Access::Erase, WriteRights::AddOnly) => {
                Err("may only add records, and not overwrite or delete them")
            }
            // A machine cannot tell whom a proxy speaks for, so the proxy needs the right as well as its caller.
            (Access::Erase, WriteRights::SingleKeys) if self.serves_clients() => {
                Err("may not pass on a range delete, which takes a role that ends in +erase")
            }
            (Access::Erase, WriteRights::SingleKeys) => Err(
                "may not delete a range or expire records, which takes an admin or a role that ends in +erase",
            ),
            (Access::Operate, _) => Err("may not operate the cluster"),
        }
    }
}

/// Returns the first and the last key of a snapshot's range, if that has an end.
fn ends_of(request: &Snapshots) -> Option<[Vec<u8>; 2]> {
    // The bound of a depot such as 256 ends in zeros, and what lies just below it is too short to be any depot's.
    let end = request.to.as_ref()?;
    let (&last_byte, prefix) = end[..=end.iter().rposition(|&byte| byte != 0)?].split_last()?;
    let mut last = [prefix, &[last_byte - 1]].concat();
    last.resize(rightlink_tree::MAX_KEY_BYTES.max(last.len()), u8::MAX);
    Some([request.from.to_vec(), last])
}

/// Checks that all these keys are of these depots.
fn stays_within(depots: &Depots, keys: Keys<'_>) -> Result<(), &'static str> {
    const OUTSIDE: &str = "may not use a key outside its depots";
    let (is_within, limit) = match keys {
        Keys::One(key) => (depots.run_around(key).is_some(), OUTSIDE),
        Keys::Near(bound) => (depots.run_around_bound(bound).is_some(), OUTSIDE),
        Keys::Range { from, to, .. } | Keys::Within { from, to } => {
            (depots.cover(from, to.map(|to| &to[..])), "may not use a range that leaves its depots")
        }
        Keys::Rows(fill) => (fill.rows().iter().all(|(key, _)| depots.run_around(key).is_some()), OUTSIDE),
        Keys::Steps(atomic) => (atomic.keys().all(|key| depots.run_around(key).is_some()), OUTSIDE),
        Keys::Any => (false, "may not look a parcel up, since that reads every depot"),
        Keys::None => (false, OUTSIDE),
    };
    if is_within { Ok(()) } else { Err(limit) }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Role::Machine => f.write_str("machine"),
            Role::Admin => f.write_str("admin"),
            Role::Reader => f.write_str("reader"),
            Role::Backup => f.write_str("backup"),
            Role::Scanner(grant) => write!(f, "scanner{grant}"),
            Role::Proxy(grant) => write!(f, "proxy{grant}"),
            Role::App(grants) if grants.to_string() == WHERE => f.write_str(WHERE),
            Role::App(grants) => write!(f, "app:{grants}"),
        }
    }
}

impl fmt::Display for Grant {
    /// Writes what follows the name of the role.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.depots.iter().try_for_each(|depots| write!(f, ":{depots}"))?;
        f.write_str(self.rights.ending())
    }
}

impl FromStr for Role {
    type Err = String;

    fn from_str(text: &str) -> Result<Role, String> {
        if let Some(grants) = text.strip_prefix("app:").or((text == WHERE).then_some(text)) {
            return grants.parse().map(Role::App);
        }
        if let Some(depots) = text.strip_prefix("reader:") {
            return Ok(Role::App(Grants::reading(depots.parse()?)));
        }
        let strip = |rights: WriteRights| Some((text.strip_suffix(rights.ending())?, rights));
        let (stem, rights) = strip(WriteRights::Erase)
            .or(strip(WriteRights::AddOnly))
            .unwrap_or((text, WriteRights::SingleKeys));
        let (name, depots) = stem.split_once(':').map_or((stem, None), |(name, depots)| (name, Some(depots)));
        let grant = || depots.map(str::parse).transpose().map(|depots| Grant { depots, rights });
        match (text, name) {
            ("machine", _) => Ok(Role::Machine),
            ("admin", _) => Ok(Role::Admin),
            ("reader", _) => Ok(Role::Reader),
            ("backup", _) => Ok(Role::Backup),
            (_, "scanner") if depots.is_some() => grant().map(Role::Scanner),
            (_, "proxy") => grant().map(Role::Proxy),
            _ => Err(format!(
                "`{text}` is not a role: write machine, admin, reader, reader:DEPOTS, backup, where, app:TABLE=RIGHT, scanner:DEPOTS, proxy or proxy:DEPOTS. \
                 Add {ERASE} to one of the last three if it is to delete ranges, or {ADD_ONLY} if it is only to add records"
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use rightlink_wire::Scan;

    use super::*;

    fn key(depot: u32, rest: &[u8]) -> Vec<u8> {
        [&depot.to_be_bytes(), rest].concat()
    }

    #[test]
    fn only_the_role_for_backups_adds_the_right_to_report_one_to_a_readers() {
        let report = Op::from(&AdminRequest::NoteBackup(std::time::Duration::ZERO));
        let delete = Op::Write { id: None, write: Write::Delete { key: "k".into() } };
        let rights = |role: &str| {
            [&report, &delete, &Op::Get { key: "k".into() }]
                .map(|op| role.parse::<Role>().unwrap().permits(op).is_ok())
        };
        assert_eq!(rights("reader"), [false, false, true]);
        assert_eq!(rights("backup"), [true, false, true]);
    }

    #[test]
    fn a_snapshot_may_span_others_depots_between_two_of_the_roles_own() {
        let may = |role: &str, from, to| {
            let keys = rightlink_tree::Fences::new(&key(from, b""), Some(&key(to, b"")));
            let opening = Snapshots::of(&keys, rightlink_wire::SnapshotWish::Open(std::time::Duration::MAX));
            role.parse::<Role>().unwrap().permits(&Op::Snapshots(Box::new(opening))).is_ok()
        };
        for role in ["scanner:17,40-49,255", "reader:17,40-49,255", "proxy:17,40-49,255"] {
            assert!(may(role, 17, 50) && may(role, 17, 256), "{role}");
            assert!(!may(role, 16, 50) && !may(role, 17, 51) && !may(role, 17, 40), "{role}");
        }
    }

    #[test]
    fn depots_are_sorted_and_joined() {
        assert_eq!("scanner:9,3,4-6,5".parse::<Role>().unwrap().to_string(), "scanner:3-6,9");
        for bad in ["scanner:", "scanner:6-4", "scanner:1,", "scanner", "root"] {
            assert!(bad.parse::<Role>().is_err(), "{bad}");
        }
    }

    #[test]
    fn every_row_of_a_fill_must_be_in_the_depots() {
        let permits = |role: &str, depots: &[u32]| {
            let mut rows = rightlink_tree::RowsBuilder::default();
            depots.iter().for_each(|&depot| rows.push(&key(depot, &[0; 9]), b"v"));
            let write = Write::Fill(rightlink_wire::Fill::new(rows.finish()));
            role.parse::<Role>().unwrap().permits(&Op::Write { id: None, write }).is_ok()
        };
        assert!(permits("scanner:3,5", &[3, 5]) && permits(&format!("scanner:3{ADD_ONLY}"), &[3]));
        assert!(
            !permits("scanner:3,5", &[3, 4, 5]) && !permits("proxy:3", &[3, 4]) && !permits("reader", &[3])
        );
    }

    #[test]
    fn deleting_a_range_is_a_right_of_its_own() {
        let write = Write::Clear { from: key(17, b"").into(), to: Some(key(18, b"").into()) };
        let may = |text: &str| {
            let role: Role = text.parse().unwrap();
            assert_eq!(role.to_string(), text);
            role.permits(&Op::Write { id: None, write: write.clone() }).is_ok()
        };
        for role in ["machine", "admin", "scanner:17+erase", "proxy:17+erase", "proxy+erase"] {
            assert!(may(role), "{role}");
        }
        for role in ["reader", "scanner:17", "proxy:17", "proxy", "scanner:18+erase", "proxy:18+erase"] {
            assert!(!may(role), "{role}");
        }
        for bad in ["reader+erase", "scanner+erase", "+erase", "proxy+erase:17", "proxy+erase+erase"] {
            assert!(bad.parse::<Role>().is_err(), "{bad}");
        }
    }

    #[test]
    fn a_depots_proxy_may_write_only_where_the_write_ids_are_its_depots_own() {
        let may =
            |role: &str, write| role.parse::<Role>().unwrap().permits(&Op::Write { id: None, write }).is_ok();
        let delete = |depot, rest: &[u8]| Write::Delete { key: key(depot, rest).into() };
        let clear =
            |rest: &[u8]| Write::Clear { from: key(70_000, rest).into(), to: Some(key(70_001, b"").into()) };
        let time = 1_800_000_000_000_000u64.to_be_bytes();
        for write in [delete(17, b"text"), delete(70_000, &time), clear(b""), clear(&time[..3])] {
            assert!(may("proxy:17,70000+erase", write));
        }
        for write in [delete(70_000, b"text of any length"), delete(70_000, b""), clear(b"text")] {
            assert!(!may("proxy:17,70000+erase", write.clone()));
            assert!(may("proxy+erase", write.clone()) && may("scanner:70000+erase", write));
        }
    }

    #[test]
    fn a_range_may_go_on_from_a_cursor_that_is_shorter_than_a_depot() {
        let may = |role: &str, cursor: &'static [u8], end: u32| {
            let (from, to) = (cursor.into(), Some(key(end, b"").into()));
            let scan = Scan { from, to, reverse: false, max_rows: 0, max_bytes: 0 };
            let clear = Write::Clear { from: scan.from.clone(), to: scan.to.clone() };
            let ops =
                [Op::Scan(scan), Op::Write { id: None, write: clear }, Op::Locate { key: cursor.into() }];
            ops.map(|op| format!("{role}+erase").parse::<Role>().unwrap().permits(&op).is_ok())
        };
        assert_eq!(may("scanner:250-260", &[0, 0, 1], 261), [true; 3]);
        assert_eq!(may("proxy:255", &[0, 0, 1], 256), [true; 3]);
        assert_eq!(may("proxy:70000-140000", &[0, 2], 140_001), [true; 3]);
        assert_eq!(may("scanner:256", &[0, 0, 1], 257), [false; 3]);
        assert_eq!(may("proxy:0", &[0, 0], 1), [false; 3]);
    }

    #[test]
    fn a_range_must_not_leave_the_depots_by_one_key() {
        let depots: Depots = "3,4,6,4294967295".parse().unwrap();
        assert!(depots.cover(&key(3, b""), Some(&key(5, b""))));
        assert!(!depots.cover(&key(3, b""), Some(&key(5, b"\0"))));
        assert!(!depots.cover(&key(2, b"\xff"), Some(&key(4, b""))));
        assert!(!depots.cover(&key(4, b""), Some(&key(6, b"x"))), "depot 5 lies between");
        assert!(!depots.cover(&key(6, b""), None));
        assert!(!depots.cover(b"", Some(&key(4, b""))));
        assert!(depots.cover(&key(u32::MAX, b""), None));
    }
}
