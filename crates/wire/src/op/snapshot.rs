//! Opening, keeping and listing snapshots, and reading at one.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{Fences, Record, Revision};
use serde::{Deserialize, Serialize};

use super::{Access, Changes, Cost, Declaration, Epoch, Keys, Op, Server};
use crate::Nonce;

/// Names a snapshot. It cannot be guessed. As text it is 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SnapshotId(pub u64);

/// The records of some keys as they were at one revision.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: SnapshotId,
    /// It has every change with at most this revision, and no other.
    pub revision: Revision,
    pub epoch: Epoch,
    pub keys: Fences,
    /// The ranges of those keys that were down when it was opened, in ascending order. They can never be read at it.
    pub gaps: Vec<Fences>,
    /// When it was opened, in microseconds since 1970. This is only for a person to go by.
    pub opened_at: u64,
}

/// A snapshot, and for how much longer it is kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenSnapshot {
    pub snapshot: Snapshot,
    pub time_left: Duration,
}

/// A request about the snapshots of a range, which any machine carries to all the groups of that range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshots {
    pub from: Bytes,
    /// It is above `from`. `None` is the end of the key space.
    pub to: Option<Bytes>,
    pub wish: SnapshotWish,
    /// It is the same in every attempt of one request, so that repeats take no further effect. Machines pass no such request to one
    /// another, so this and the next have no place in their format.
    #[serde(skip)]
    pub nonce: Nonce,
    /// Whoever takes the request from a connection sets this. It believes only what a proxy or a machine has set.
    #[serde(skip)]
    pub requester: Requester,
}

/// Who asks to open, keep or release a snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requester {
    pub owner: SnapshotOwner,
    pub is_admin: bool,
}

/// A hash of the name in a certificate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotOwner(pub u64);

impl SnapshotOwner {
    /// Owns the snapshots that are opened without TLS, or before format 11.
    pub const NOBODY: SnapshotOwner = SnapshotOwner(0);
}

impl Requester {
    /// Whether it may release or shorten a snapshot of this owner.
    pub fn may_end(self, owner: SnapshotOwner) -> bool {
        self.is_admin || owner == self.owner || owner == SnapshotOwner::NOBODY
    }
}

/// Each is answered with the snapshots that it has found or made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotWish {
    /// Opens one, and keeps it for so long. Each attempt may open another, and keeping or releasing one of them ends the rest.
    Open(Duration),
    /// Keeps all of it for so long from now on, whatever keys the request names. No time at all releases it.
    Keep(SnapshotId, Duration),
    /// It fails if some range is down, whose snapshots would be missing.
    List,
    /// Ends whatever the opening with this request's nonce has made or may yet make.
    Withdraw,
    /// Lists the snapshots of the ranges that are up.
    ListReachable,
}

/// A lookup, a scan, a summary or a page of the feed that is answered as of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AtSnapshot {
    pub snapshot: SnapshotId,
    pub op: Op,
    /// Has a scan give only the keys that have changed since, each with a packed [`Difference`] as its value.
    pub wants_differences: bool,
}

/// How one key has changed since a snapshot. It has a record on one side at least.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Difference<'a> {
    /// Its value at the snapshot.
    pub then: Option<&'a [u8]>,
    /// Its present value, and the revision of that.
    pub now: Option<(&'a [u8], Revision)>,
}

impl Snapshot {
    /// Returns the ranges that can be read at it, in ascending order.
    pub fn readable(&self) -> impl Iterator<Item = Fences> {
        let lows = [Some(&self.keys.low)].into_iter().chain(self.gaps.iter().map(|gap| gap.high.key()));
        let highs = self.gaps.iter().map(|gap| Some(&gap.low)).chain([self.keys.high.key()]);
        let ranges =
            lows.zip(highs).filter_map(|(low, high)| Some(Fences::new(low?, high.map(|key| &key[..]))));
        ranges.filter(|range| !range.is_empty())
    }

    /// Cuts its range and its gaps to the parts that `narrow` leaves. Returns false if nothing is left of the range.
    pub fn narrow(&mut self, narrow: impl Fn(Fences) -> Option<Fences>) -> bool {
        self.gaps = self.gaps.drain(..).filter_map(&narrow).collect();
        narrow(self.keys.clone()).map(|keys| self.keys = keys).is_some()
    }
}

impl Snapshots {
    pub fn of(keys: &Fences, wish: SnapshotWish) -> Snapshots {
        let (from, to) = (keys.low.clone().into(), keys.high.key().cloned().map(Bytes::from));
        Snapshots { from, to, wish, nonce: Nonce::NONE, requester: Requester::default() }
    }

    pub fn keys(&self) -> Fences {
        Fences::new(&self.from, self.to.as_deref())
    }

    #[inline(always)]
    pub(super) fn declaration(&self) -> Declaration<'_> {
        Declaration {
            name: "a snapshot",
            keys: Keys::Within { from: &self.from, to: self.to.as_ref() },
            // A list shows others' ids and bounds.
            access: match self.wish {
                SnapshotWish::List | SnapshotWish::ListReachable => Access::Operate,
                SnapshotWish::Open(_) | SnapshotWish::Keep(..) | SnapshotWish::Withdraw => Access::Read,
            },
            cost: Cost::Walk,
            is_load: false,
            server: Server::Machine,
            format: 10,
        }
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        if self.keys().is_empty() {
            return Err("the end of a snapshot's range must be above its start".into());
        }
        match self.wish {
            SnapshotWish::Open(keep) if keep.is_zero() => Err("a snapshot must be kept for some time".into()),
            SnapshotWish::Withdraw if self.nonce == Nonce::NONE => {
                Err("a withdrawal needs the nonce of the opening".into())
            }
            _ => Ok(()),
        }
    }
}

impl AtSnapshot {
    /// Says whether the operation can be made at a snapshot.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn takes(op: &Op) -> bool {
        match op {
            Op::Get { .. } | Op::Lookup { .. } | Op::Scan(_) | Op::Summary(_) | Op::Changes(_) => true,
            Op::Write { .. }
            | Op::Locate { .. }
            | Op::Admin(_)
            | Op::Ping
            | Op::Where(_)
            | Op::Snapshots(_)
            | Op::AtSnapshot(_)
            | Op::Sweep(_) => false,
        }
    }

    /// A follower may have dropped history that its leader has, so it is not asked.
    #[inline(never)]
    pub(super) fn declaration(&self) -> Declaration<'_> {
        Declaration {
            name: "reading at a snapshot",
            server: Server::Leader,
            format: 10,
            ..self.op.declaration()
        }
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        if !AtSnapshot::takes(&self.op) || (self.wants_differences && !matches!(self.op, Op::Scan(_))) {
            return Err(format!("{} cannot be made at a snapshot", self.op.declaration().name));
        }
        self.op.validate()
    }
}

impl Op {
    /// Whether it asks for pages of the feed at a snapshot. Those are only for backups, which go by no table's name.
    #[inline]
    pub fn is_feed_at_snapshot(&self) -> bool {
        let read = if let Op::Sweep(sweep) = self { &sweep.read } else { self };
        matches!(read.changes(), Some((_, Some(_))))
    }

    /// Returns its request for a page of the feed, if it is one, and the snapshot at which that is made.
    #[inline]
    pub fn changes(&self) -> Option<(&Changes, Option<&AtSnapshot>)> {
        match self {
            Op::Changes(request) => Some((request, None)),
            Op::AtSnapshot(read) => read.op.changes().map(|(request, _)| (request, Some(&**read))),
            _ => None,
        }
    }
}

impl<'a> Difference<'a> {
    /// Appends two records with empty keys, packed as in a page of the feed.
    pub fn pack_into(self, out: &mut Vec<u8>) {
        let (value, revision) = self.now.unzip();
        Record::new(&[], self.then).pack_into(out);
        Record { key: &[], value, revision: revision.unwrap_or_default() }.pack_into(out);
    }

    pub fn unpack(bytes: &'a [u8]) -> Option<Difference<'a>> {
        let then = Record::unpack(bytes)?;
        let now = Record::unpack(&bytes[then.packed_len()..])?;
        Some(Difference { then: then.value, now: now.value.map(|value| (value, now.public_revision())) })
    }
}

impl fmt::Display for SnapshotId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for SnapshotId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<SnapshotId, &'static str> {
        let is_whole = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let id = u64::from_str_radix(text, 16).ok().filter(|_| is_whole);
        id.map(SnapshotId)
            .ok_or("a snapshot is named by 16 hexadecimal digits, as `rightlink snapshot` prints them")
    }
}
