//! What a client asks.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{Fences, GroupId, Key, MAX_KEY_BYTES, MAX_VALUE_BYTES, Point};
use serde::{Deserialize, Serialize};

use crate::{Caller, Changes, Condition, Conditional, Fill, Seen, Summary, Validity, Where};

/// Where a machine listens, as `host:port`.
pub type Address = Arc<str>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// Chosen by the client and echoed in the response. Responses may come in any order.
    pub id: u64,
    /// The group in which the client expects the key. If it is absent or wrong, or the machine does not
    /// lead it, the response carries a [`Route`](crate::Route).
    pub group: Option<GroupId>,
    /// A follower of that group may serve this lookup or scan. It is as current as the leader's answer.
    pub any_replica: bool,
    /// Whose write this is, if a proxy or a gateway passes it on.
    pub caller: Option<Caller>,
    /// How much longer the client will wait. A machine that cannot begin the request in that time refuses it.
    /// It travels in whole milliseconds, and as at least one.
    pub time_left: Option<Duration>,
    pub seen: Seen,
    pub validity: Validity,
    pub op: Op,
}

impl Request {
    /// Returns a request that names no group, has no deadline and presents no receipt.
    pub fn new(id: u64, op: Op) -> Request {
        let (seen, validity) = Default::default();
        Request { id, group: None, any_replica: false, caller: None, time_left: None, seen, validity, op }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    Get {
        key: Bytes,
    },
    Scan(Scan),
    /// Without an id the write must not be sent twice. The machine that receives it then gives it one.
    Write {
        id: Option<WriteId>,
        write: Write,
    },
    /// Finds the leader of the key's leaf and reads nothing. The response always carries a route.
    Locate {
        key: Bytes,
    },
    /// An operator's request, in the encoding that machines use among themselves.
    Admin(Bytes),
    /// Asks whether the connection works. It is answered as soon as it is read, ahead of any queue.
    Ping,
    /// A `Get` that also asks for the record's revision. In format 7 it is answered as a `Get`.
    Lookup {
        key: Bytes,
    },
    Changes(Box<Changes>),
    Summary(Box<Summary>),
    /// It has no key, and any machine answers it.
    Where(Box<Where>),
}

/// One page of the keys in `[from, to)`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    pub from: Bytes,
    /// `None` is the end of the key space.
    pub to: Option<Bytes>,
    pub reverse: bool,
    /// Zero, or more than [`Scan::MAX_ROWS`], means that many.
    pub max_rows: u32,
    /// The page ends with the row that reaches this size. Zero, or more than [`Scan::MAX_BYTES`], means
    /// that many.
    pub max_bytes: u32,
}

impl Scan {
    pub const MAX_ROWS: u32 = 10_000;
    pub const MAX_BYTES: u32 = 256 * 1024;

    /// The first of the largest pages of these keys, in ascending order.
    pub fn of(range: &Fences) -> Scan {
        let (from, to) = (&range.low, range.high.key());
        let (from, to) = (Bytes::copy_from_slice(from), to.map(|to| Bytes::copy_from_slice(to)));
        Scan { from, to, reverse: false, max_rows: 0, max_bytes: 0 }
    }

    /// Returns the most rows that a page may have.
    pub fn row_limit(&self) -> usize {
        limit(self.max_rows, Scan::MAX_ROWS)
    }

    /// Returns the size at which a page ends.
    pub fn byte_limit(&self) -> usize {
        limit(self.max_bytes, Scan::MAX_BYTES)
    }

    /// Whether no key can lie between the bounds.
    pub fn is_empty(&self) -> bool {
        self.to.as_ref().is_some_and(|to| *to <= self.from)
    }

    /// Narrows the scan to what is left after a page that ended with this cursor.
    pub fn resume(&mut self, cursor: Bytes) {
        if self.reverse { self.to = Some(cursor) } else { self.from = cursor }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    Put {
        key: Bytes,
        value: Bytes,
    },
    Delete {
        key: Bytes,
    },
    /// Removes the keys in `[from, to)`, as far as one group can in one step.
    Clear {
        from: Bytes,
        to: Option<Bytes>,
    },
    /// Stores the record only if the key has none. It is how a backup is restored.
    PutIfAbsent {
        key: Bytes,
        value: Bytes,
    },
    /// Uses up its id in the key's group, and changes no record. An import reserves its ids with it. It needs format 8.
    Reserve {
        key: Bytes,
    },
    /// In format 7 it is refused if it has a condition, and is otherwise made as a plain write.
    Conditional(Conditional),
    /// It is how a bulk load is made, and needs format 8.
    Fill(Fill),
}

impl Write {
    /// Says what is too large in a record, if anything is.
    pub fn validate_record(key: &[u8], value: &[u8]) -> Result<(), String> {
        fits("key", key, MAX_KEY_BYTES).and_then(|()| fits("value", value, MAX_VALUE_BYTES))
    }

    /// The key by which the write is routed.
    #[inline]
    pub fn key(&self) -> &Bytes {
        match self {
            Write::Put { key, .. } | Write::PutIfAbsent { key, .. } => key,
            Write::Delete { key } | Write::Reserve { key } | Write::Clear { from: key, .. } => key,
            Write::Conditional(write) => &write.key,
            Write::Fill(fill) => fill.first_key(),
        }
    }

    /// The value that the write may store. That of a fill is all its rows.
    #[inline]
    pub fn value(&self) -> Option<&Bytes> {
        match self {
            Write::Put { value, .. } | Write::PutIfAbsent { value, .. } => Some(value),
            Write::Delete { .. } | Write::Clear { .. } | Write::Reserve { .. } => None,
            Write::Conditional(write) => write.value.as_ref(),
            Write::Fill(fill) => Some(fill.rows().packed()),
        }
    }

    /// Returns what the key must have for the write to be made.
    #[inline]
    pub fn condition(&self) -> Option<Condition> {
        match self {
            Write::PutIfAbsent { .. } | Write::Fill(_) => Some(Condition::Absent),
            Write::Conditional(write) => write.condition,
            _ => None,
        }
    }

    /// Whether the write asks for its revision.
    #[inline]
    pub fn wants_revision(&self) -> bool {
        matches!(self, Write::Conditional(Conditional { wants_revision: true, .. }))
    }
}

/// A random number that a client draws once and numbers its writes under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);

impl SessionId {
    /// The top 16 bits of the sessions that machines keep for themselves.
    const MACHINE_TAG: u64 = 0xa5c3;

    /// A session under which a machine numbers the writes that come without an id.
    pub fn of_machine(random: u64) -> SessionId {
        SessionId(Self::MACHINE_TAG << 48 | random >> 16)
    }

    /// The session under which a caller's write is remembered. It is never a machine's, and applying this twice
    /// changes nothing more.
    pub fn of_caller(self) -> SessionId {
        if self.0 >> 48 == Self::MACHINE_TAG { SessionId(!self.0) } else { self }
    }
}

/// A reading of the cluster's own clock, in milliseconds since its founding. It owes nothing to the time of
/// day. It decides only when the ids of old writes may be forgotten.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stamp(pub u64);

/// What makes a write safe to send again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteId {
    pub session: SessionId,
    /// Unique within the session, and the same for every attempt.
    pub number: u64,
    /// From a recent response, and the same for every attempt. Groups remember ids for ten minutes.
    pub stamp: Stamp,
    /// The client waits for no write of this session with a lower number, and will not send one again.
    pub settled_below: u64,
}

impl Op {
    /// The place in the key space where the operation begins.
    #[inline]
    pub fn point(&self) -> Option<Point<'_>> {
        match self {
            Op::Get { key } | Op::Lookup { key } | Op::Locate { key } => Some(Point::At(key)),
            Op::Write { write, .. } => Some(Point::At(write.key())),
            Op::Scan(scan) if scan.reverse => Some(Point::below(scan.to.as_deref())),
            Op::Scan(scan) => Some(Point::At(&scan.from)),
            Op::Changes(changes) => Some(Point::At(&changes.scan.from)),
            Op::Summary(summary) => Some(Point::At(&summary.from)),
            Op::Admin(_) | Op::Ping | Op::Where(_) => None,
        }
    }

    /// Returns the keys that it reads or writes, if it has a place in the tree.
    pub fn keys(&self) -> Option<Fences> {
        match self {
            Op::Scan(scan) => Some(Fences::new(&scan.from, scan.to.as_deref())),
            Op::Changes(changes) => Some(Fences::new(&changes.scan.from, changes.scan.to.as_deref())),
            Op::Summary(summary) => Some(summary.keys()),
            Op::Write { write: Write::Clear { from, to }, .. } => Some(Fences::new(from, to.as_deref())),
            _ => self.key().map(|key| Fences::new(key, Some(&Key::after(key)))),
        }
    }

    /// Returns the key of a lookup, or that by which a write is routed.
    pub fn key(&self) -> Option<&Bytes> {
        match self {
            Op::Get { key } | Op::Lookup { key } => Some(key),
            Op::Write { write, .. } => Some(write.key()),
            _ => None,
        }
    }

    /// Whether it asks about the tree, and changes nothing.
    #[inline]
    pub fn is_read(&self) -> bool {
        !matches!(self, Op::Write { .. } | Op::Admin(_) | Op::Ping)
    }

    /// Whether the operation is a step of a range delete.
    pub fn deletes_range(&self) -> bool {
        matches!(self, Op::Write { write: Write::Clear { .. }, .. })
    }

    /// Whether the audit trail may have to record the operation, and so needs to know its author.
    #[inline]
    pub fn needs_author(&self) -> bool {
        self.deletes_range() || matches!(self, Op::Admin(_))
    }

    /// Says what is wrong with the operation, if anything is.
    pub fn validate(&self) -> Result<(), String> {
        // A cursor is a key with one byte added.
        let bounds = |from: &Bytes, to: &Option<Bytes>| {
            to.iter().chain([from]).try_for_each(|bound| fits("bound", bound, MAX_KEY_BYTES + 1))
        };
        match self {
            Op::Get { key }
            | Op::Lookup { key }
            | Op::Write { write: Write::Delete { key } | Write::Reserve { key }, .. } => {
                fits("key", key, MAX_KEY_BYTES)
            }
            Op::Write { write: Write::Fill(fill), .. } => fill.validate(),
            Op::Locate { key } => fits("key", key, MAX_KEY_BYTES + 1),
            Op::Write { write: Write::Put { key, value } | Write::PutIfAbsent { key, value }, .. } => {
                Write::validate_record(key, value)
            }
            Op::Write { write: Write::Conditional(Conditional { key, value, .. }), .. } => {
                Write::validate_record(key, value.as_deref().unwrap_or_default())
            }
            Op::Scan(Scan { from, to, .. }) | Op::Write { write: Write::Clear { from, to }, .. } => {
                bounds(from, to)
            }
            Op::Changes(changes) => {
                bounds(&changes.scan.from, &changes.scan.to).and_then(|()| changes.validate())
            }
            Op::Summary(summary) if summary.to.as_ref().is_some_and(|to| *to <= summary.from) => {
                Err("the end of a summary's range must be above its start".into())
            }
            Op::Summary(summary) => bounds(&summary.from, &summary.to),
            Op::Where(request) => fits("parcel", &request.parcel, MAX_KEY_BYTES - 12)
                .and_then(|()| fits("cursor", &request.cursor, 12)),
            Op::Admin(_) | Op::Ping => Ok(()),
        }
    }
}

fn limit(asked: u32, most: u32) -> usize {
    (if asked == 0 { most } else { asked.min(most) }) as usize
}

fn fits(what: &str, bytes: &[u8], limit: usize) -> Result<(), String> {
    if bytes.len() > limit {
        return Err(format!("the {what} has {} bytes, and the limit is {limit}", bytes.len()));
    }
    Ok(())
}
