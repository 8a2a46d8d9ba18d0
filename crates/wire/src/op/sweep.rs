//! Asking one group about all its extents in a range.
//!
//! A page ends with its extent, and only it says where the next begins. So a walk by keys costs a round trip for each extent, and
//! a store gains extents for as long as it lives. Its groups stay as many, and can be asked side by side.

use bytes::Bytes;
use rightlink_tree::{Fences, GroupId, Revision};
use serde::{Deserialize, Serialize};

use super::{Declaration, Epoch, Keys, Lineage, Op, Outcome, Server};

/// See the [module](self).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    /// Without one, it asks [which groups there are](Swept::Groups).
    pub group: Option<GroupId>,
    /// An ascending scan, a summary or a request for changes without steps, which may be at a snapshot. It names the range.
    pub read: Op,
    /// With this, it asks only [where](Activity) that request for changes would find any.
    pub watch: Option<Watch>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    /// The group first takes its own counters up to these, if it can.
    pub aim: Option<GroupCounters>,
    /// The [`Activity::applied`] of an answer that the reader still has.
    pub unless_at: Option<u64>,
}

/// How far a group has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupCounters {
    pub last_revision: Signed,
    pub lineage: Signed,
}

/// A number with a code by which any group can tell that one of the cluster has given it. So no reader can use up the revisions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Signed {
    pub value: u64,
    pub code: u64,
}

/// The answer to a [`Sweep`]. Machines pass it on as their clients get it, since a page of changes has no other whole encoding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Swept {
    Groups(Groups),
    Pages {
        /// For each extent in turn, its first key and what the read would answer from there. Of a long one, that is only the first page.
        pages: Vec<(Bytes, Outcome)>,
        /// Where to ask this group again, unless it has no more.
        next: Option<Bytes>,
    },
    Activity(Activity),
    /// The group has applied nothing since [`Watch::unless_at`].
    Unchanged,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Groups {
    /// All that can have keys, as far as the machine knows.
    pub groups: Vec<GroupId>,
    /// The part of the range that sweeps speak for. It ends with the table.
    pub keys: Fences,
    /// What the [coverages](Activity::coverage) of ranges add up to if they tile those keys.
    pub coverage: u64,
}

/// Where one group's keys have changed, at one moment, from the request's first key up to `next`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Activity {
    /// The extents in which something has at least the request's revision, each with the greatest there. They ascend.
    pub changed: Vec<(Fences, Revision)>,
    /// The wrapping sum, over all the extents, of the hash of the high key less that of the low key. It is zero if there are none.
    pub coverage: u64,
    pub next: Option<Bytes>,
    /// Every later change of these keys, in any group, has a greater revision than the last.
    pub counters: GroupCounters,
    pub epoch: Epoch,
    /// The last entry of the group's log that it had applied.
    pub applied: u64,
}

impl GroupCounters {
    pub fn next_revision(&self) -> Revision {
        Revision(self.last_revision.value.saturating_add(1))
    }

    pub fn lineage(&self) -> Lineage {
        Lineage(self.lineage.value)
    }

    pub fn max(self, other: GroupCounters) -> GroupCounters {
        GroupCounters {
            last_revision: self.last_revision.max(other.last_revision),
            lineage: self.lineage.max(other.lineage),
        }
    }
}

impl Sweep {
    #[inline(never)]
    pub(super) fn declaration(&self) -> Declaration<'_> {
        let read = self.read.declaration();
        let keys = match read.keys {
            Keys::Range { from, to, .. } => Keys::Within { from, to },
            _ => Keys::Any,
        };
        Declaration { name: "a sweep", keys, is_load: false, server: Server::Group, format: 10, ..read }
    }

    /// Returns the range, which a valid sweep has.
    pub fn keys(&self) -> Fences {
        self.read.keys().expect("its read is of a range")
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        let is_walk = match self.read.without_snapshot() {
            Op::Scan(scan) => !scan.reverse && !scan.is_empty() && self.watch.is_none(),
            Op::Summary(_) => self.watch.is_none(),
            Op::Changes(request) => request.steps.is_empty(),
            _ => false,
        };
        if is_walk { self.read.validate() } else { Err("that read cannot be made as a sweep".into()) }
    }
}

impl Op {
    fn without_snapshot(&self) -> &Op {
        if let Op::AtSnapshot(read) = self { &read.op } else { self }
    }

    /// Has an ascending read of a range begin at this key.
    pub fn begin_at(&mut self, key: Bytes) {
        match self {
            Op::Scan(scan) => scan.from = key,
            Op::Summary(summary) => summary.from = key,
            Op::Changes(request) => request.scan.from = key,
            Op::AtSnapshot(read) => read.op.begin_at(key),
            other => unreachable!("{} is not of a range", other.declaration().name),
        }
    }
}

impl Outcome {
    /// Returns the field in which a page names the first key that it does not cover.
    pub fn end_mut(&mut self) -> Option<&mut Option<Bytes>> {
        match self {
            Outcome::Page(page) => Some(&mut page.cursor),
            Outcome::Summary(page) => Some(&mut page.end),
            Outcome::Changes(page) => Some(&mut page.end),
            _ => None,
        }
    }
}

impl Swept {
    /// What a page adds to an answer, besides its payload and its first key.
    pub const PAGE_OVERHEAD: usize = 96;

    pub fn bytes(&self) -> usize {
        match self {
            Swept::Groups(all) => size_of_val(&all.groups[..]),
            Swept::Pages { pages, .. } => pages.iter().map(|(low, page)| Swept::weigh(low, page)).sum(),
            Swept::Activity(activity) => {
                activity.changed.iter().flat_map(|(keys, _)| keys.bounds()).map(|key| key.len() + 8).sum()
            }
            Swept::Unchanged => 0,
        }
    }

    /// Returns the size of one of its pages. That has an end too, which is about as long as its first key.
    pub fn weigh(low: &[u8], page: &Outcome) -> usize {
        Swept::PAGE_OVERHEAD + 2 * low.len() + page.payload_bytes()
    }
}
