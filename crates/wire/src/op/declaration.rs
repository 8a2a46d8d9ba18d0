//! What an operation says of itself.
//!
//! Clients, gateways, proxies, roles and leaders go by this and not by an operation's name, so none of them keeps a list.

use bytes::Bytes;
use rightlink_tree::{Fences, Key, MAX_KEY_BYTES, MAX_VALUE_BYTES, Point};

use super::{Atomic, Fill, Op, Scan, Write};
use crate::FORMAT;

/// See the [module](self). It has no default, so that an operation must decide each field.
///
/// It is built wherever one field is wanted, and the compiler leaves out the others. So no field may take work to compute.
#[derive(Clone, Copy, Debug)]
pub struct Declaration<'a> {
    /// What a message calls the operation, as in "a count needs format 10".
    pub name: &'static str,
    pub keys: Keys<'a>,
    pub access: Access,
    pub cost: Cost<'a>,
    /// Whether the balancer counts it as load on the leaf where it begins.
    pub is_load: bool,
    pub server: Server,
    /// The first format in which machines may pass it on. Until the cluster has that, it is refused.
    pub format: u32,
}

/// The keys that an operation may read or change. It is routed by the first, and a role must have them all.
#[derive(Clone, Copy, Debug)]
pub enum Keys<'a> {
    None,
    One(&'a Bytes),
    /// It reads no record, but goes to the leaf of this key or cursor.
    Near(&'a Bytes),
    /// `None` is the end of the key space. One that is `reverse` begins just below its end.
    Range {
        from: &'a Bytes,
        to: Option<&'a Bytes>,
        reverse: bool,
    },
    Rows(&'a Fill),
    Steps(&'a Atomic),
    /// It concerns all the groups of this range alike, and so is not routed by a key.
    Within {
        from: &'a Bytes,
        to: Option<&'a Bytes>,
    },
    /// They may be anywhere, and are not known beforehand.
    Any,
}

/// What an operation may do, and so the right that its caller's role must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// It reads and changes nothing, and every role may ask for it.
    Free,
    Read,
    /// It is a write that can destroy nothing.
    Add,
    /// It may replace or delete the records of the keys that it names.
    Replace,
    /// It may delete every record of a range.
    Erase,
    /// It is an operator's request, whose own kind says who may make it.
    Operate,
}

/// How much an operation reads, and how large its answer can be. Queues, windows and the memory for replies go by this.
#[derive(Clone, Copy, Debug)]
pub enum Cost<'a> {
    /// Its answer has no records. A write also costs its [value](Write::value).
    Slight,
    /// It reads one record.
    Record,
    /// It reads a page within the limits of this scan.
    Page(&'a Scan),
    /// It may read far more than it answers, and its answer may be as large as a page.
    Walk,
}

/// Who can answer an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Server {
    /// Whichever machine is asked.
    Machine,
    /// The leader of its first key's group, or a follower if the request allows that.
    Replica,
    /// Only that leader.
    Leader,
    /// That leader, by way of a search, whose path is a part of the answer.
    Search,
    /// The leader of the group that it names.
    Group,
}

impl Write {
    /// Returns the first of the keys that the write may give a record which passes the `test`. A gate must ask this, and not go by
    /// [`Write::key`] and [`Write::value`], since a write may have many keys, and may only delete them.
    #[inline]
    pub fn find_put(&self, mut test: impl FnMut(&[u8]) -> bool) -> Option<&[u8]> {
        match self.declaration().keys {
            Keys::One(key) => (self.value().is_some() && test(key)).then_some(key),
            Keys::Rows(fill) => fill.rows().iter().map(|(key, _)| key).find(|key| test(key)),
            Keys::Steps(atomic) => {
                atomic.steps().find(|step| step.value().is_some() && test(step.key)).map(|step| step.key)
            }
            Keys::None | Keys::Near(_) | Keys::Range { .. } | Keys::Within { .. } | Keys::Any => None,
        }
    }
}

impl<'a> Keys<'a> {
    #[inline(always)]
    pub(super) fn ascending(from: &'a Bytes, to: &'a Option<Bytes>) -> Keys<'a> {
        Keys::Range { from, to: to.as_ref(), reverse: false }
    }

    /// Returns the place in the tree where the operation begins, if it has one.
    #[inline(always)]
    pub fn point(self) -> Option<Point<'a>> {
        match self {
            Keys::One(key) | Keys::Near(key) | Keys::Range { from: key, reverse: false, .. } => {
                Some(Point::At(key))
            }
            Keys::Range { to, reverse: true, .. } => Some(Point::below(to.map(|to| &to[..]))),
            Keys::Rows(fill) => Some(Point::At(fill.first_key())),
            Keys::Steps(atomic) => Some(Point::At(atomic.first_key())),
            Keys::None | Keys::Within { .. } | Keys::Any => None,
        }
    }

    /// Returns the least range that holds them all, if they are known.
    pub fn span(self) -> Option<Fences> {
        match self {
            Keys::One(key) => Some(Fences::new(key, Some(&Key::after(key)))),
            Keys::Range { from, to, .. } | Keys::Within { from, to } => {
                Some(Fences::new(from, to.map(|to| &to[..])))
            }
            Keys::Rows(fill) => Some(fill.range()),
            Keys::Steps(atomic) => Some(atomic.range()),
            Keys::None | Keys::Near(_) | Keys::Any => None,
        }
    }

    /// Whether this is a range in which no key can lie.
    #[inline(always)]
    pub fn is_empty_range(self) -> bool {
        matches!(self, Keys::Range { from, to: Some(to), .. } if to <= from)
    }

    /// Says what is too large or out of order, if anything is. `value` is what would be stored.
    #[inline(always)]
    pub(super) fn validate(self, value: Option<&Bytes>) -> Result<(), String> {
        // A cursor is a key with one byte added.
        match self {
            Keys::One(key) => Write::validate_record(key, value.map_or(&[], |value| value)),
            Keys::Near(key) => fits("key", key, MAX_KEY_BYTES + 1),
            Keys::Range { from, to, .. } | Keys::Within { from, to } => {
                to.into_iter().chain([from]).try_for_each(|bound| fits("bound", bound, MAX_KEY_BYTES + 1))
            }
            Keys::Rows(fill) => fill.validate(),
            Keys::Steps(atomic) => atomic.validate(),
            Keys::None | Keys::Any => Ok(()),
        }
    }
}

impl Op {
    /// Whether its declaration agrees with itself. Only a [`Write`] has an id and a log entry, so nothing else may change records.
    pub(super) fn is_soundly_declared(&self) -> bool {
        let Declaration { keys, access, server, format, .. } = self.declaration();
        let writes = matches!(access, Access::Add | Access::Replace | Access::Erase);
        writes == matches!(self, Op::Write { .. })
            && (!writes || server == Server::Leader)
            && keys.point().is_none() == matches!(server, Server::Machine | Server::Group)
            && FORMAT.reads.contains(format)
    }

    /// The place in the key space where the operation begins.
    #[inline]
    pub fn point(&self) -> Option<Point<'_>> {
        self.declaration().keys.point()
    }

    /// Returns the keys whose groups may answer it, if it reads or writes at a known place in the tree.
    pub fn keys(&self) -> Option<Fences> {
        match self.declaration().keys {
            // They are stored only if they all lie in the leaf of the first.
            Keys::Rows(fill) => Keys::One(fill.first_key()).span(),
            Keys::Within { .. } if !matches!(self, Op::Sweep(sweep) if sweep.watch.is_none()) => None,
            keys => keys.span(),
        }
    }

    /// Returns the key of a lookup, or that by which a write is routed.
    pub fn key(&self) -> Option<&Bytes> {
        match (self, self.declaration().keys) {
            (Op::Write { write, .. }, _) => Some(write.key()),
            (_, Keys::One(key)) => Some(key),
            _ => None,
        }
    }

    /// Whether it asks about the tree, and changes nothing.
    #[inline]
    pub fn is_read(&self) -> bool {
        self.declaration().access == Access::Read
    }

    /// Whether the operation is a step of a range delete.
    #[inline]
    pub fn deletes_range(&self) -> bool {
        self.declaration().access == Access::Erase
    }

    /// Whether the audit trail may have to record the operation, and so needs to know its author.
    #[inline]
    pub fn needs_author(&self) -> bool {
        matches!(self.declaration().access, Access::Erase | Access::Operate)
    }
}

impl Write {
    /// Says what is too large in a record, if anything is.
    pub fn validate_record(key: &[u8], value: &[u8]) -> Result<(), String> {
        fits("key", key, MAX_KEY_BYTES).and_then(|()| fits("value", value, MAX_VALUE_BYTES))
    }
}

pub(super) fn fits(what: &str, bytes: &[u8], limit: usize) -> Result<(), String> {
    if bytes.len() > limit {
        return Err(format!("the {what} has {} bytes, and the limit is {limit}", bytes.len()));
    }
    Ok(())
}
