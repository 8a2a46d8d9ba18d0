//! One page of the change feed, and the request for it.

use bytes::Bytes;
use rightlink_tree::{Fences, GroupId, High, MAX_KEY_BYTES, Records, Revision};
use serde::{Deserialize, Serialize};

use super::{Access, Cost, Declaration, Keys, Scan, Server};

/// Asks what has changed in a range of keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The range, and the page's size. It is neither empty nor reversed.
    pub scan: Scan,
    /// The least revision that the reader has yet to see at the start of the range. Zero asks for every record.
    pub since: Revision,
    /// The keys from which another such revision holds, in ascending order.
    pub steps: Vec<(Bytes, Revision)>,
    /// The cluster that gave these revisions, and the request's receipts. Any other ignores those receipts.
    pub cluster: Option<u64>,
}

impl Changes {
    pub const MAX_STEPS: usize = 32;

    /// A feed asks at the first key of an extent, which says nothing of where its load lies.
    #[inline(always)]
    pub(super) fn declaration(&self) -> Declaration<'_> {
        Declaration {
            name: "the change feed",
            keys: Keys::ascending(&self.scan.from, &self.scan.to),
            access: Access::Read,
            cost: Cost::Page(&self.scan),
            is_load: false,
            server: Server::Leader,
            format: 8,
        }
    }

    /// Returns the request of a reader that has seen all of the range before one revision.
    pub fn since(scan: Scan, since: Revision) -> Changes {
        Changes { scan, since, steps: Vec::new(), cluster: None }
    }

    /// Returns the least revision of `key` that the reader has yet to see.
    #[inline]
    pub fn least_unseen(&self, key: &[u8]) -> Revision {
        let passed = &self.steps[..self.steps.partition_point(|(low, _)| low[..] <= *key)];
        passed.last().map_or(self.since, |&(_, since)| since)
    }

    /// Returns the least unseen revision at `key`, and the end of the keys for which that holds.
    pub fn since_at(&self, key: &[u8]) -> (Revision, High) {
        let next_step = self.steps.iter().map(|(low, _)| &low[..]).find(|&low| low > key);
        (self.least_unseen(key), High::from_bound(next_step.or(self.scan.to.as_deref())))
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        let Changes { scan, steps, .. } = self;
        if steps.len() > Changes::MAX_STEPS || steps.iter().any(|(low, _)| low.len() > MAX_KEY_BYTES + 1) {
            return Err(format!(
                "a request for changes has at most {} steps, none longer than a bound",
                Changes::MAX_STEPS
            ));
        }
        let bounds = [&scan.from].into_iter().chain(steps.iter().map(|(low, _)| low)).chain(&scan.to);
        if scan.reverse || !bounds.is_sorted_by(|left, right| left < right) {
            return Err("the start, the steps and the end of a request for changes must ascend".into());
        }
        Ok(())
    }
}

/// All that has changed from the request's first key up to `end`, at one moment of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangePage {
    /// Keys may have been deleted in these ranges, which ascend. `records` has every record that is left in them.
    pub replaced: Vec<Fences>,
    pub records: Records,
    /// The first key that the page does not cover. Without one, it covers all that was asked.
    pub end: Option<Bytes>,
    /// Every later change of the covered keys, in any group, has at least this revision.
    pub next_revision: Revision,
    pub group: GroupId,
    pub epoch: Epoch,
    /// Between machines these travel beside the page.
    #[serde(skip)]
    pub removals: Option<Removals>,
}

/// Why records of a page's keys have gone since the reader last saw those. It is for a reader that keeps what has expired.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removals {
    /// Users have deleted these keys, whether they had records or not. See [`Forgotten::deletes`].
    pub deleted: Vec<Fences>,
    /// Records that are dated before `expired_before` may have expired here, and no others have.
    pub expired: Vec<Fences>,
    /// In microseconds since 1970.
    pub expired_before: u64,
    /// Leaves may have been given up here, and nowhere else.
    pub given_up: Vec<Fences>,
    /// Whether the page's replaced ranges count among `deleted`.
    pub replaces_only_deleted: bool,
    /// For a reader that had seen nothing, the revision of the last delete among the keys. For any other, that of a delete which may be
    /// missing from `deleted` and pass for an expiry, if there is one. Format 9 has no other way to say so.
    pub last_delete: Revision,
    /// How often the parcel index has been turned on or off.
    pub index_switches: u32,
    /// A group gives this from format 10 on. Between machines it travels beside the rest.
    #[serde(skip)]
    pub forgotten: Option<Forgotten>,
}

/// What a group can no longer tell a reader of a page's keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forgotten {
    /// A write that the reader has yet to see may have expired, or a delete may pass for an expiry. A reader that keeps what has
    /// expired is then no longer exact.
    pub changes: bool,
    /// Some deletes may be missing from [`Removals::deleted`]. The page still replaces their ranges.
    pub deletes: bool,
    /// Unless this is the same in two pages, the keys may have gone back in between.
    pub lineage: Lineage,
}

/// Names a line of history. Revisions say which of two states of a key is the later only if those have one lineage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage(pub u64);

impl Lineage {
    /// It is the default, and no other state is known to share it.
    pub const UNKNOWN: Lineage = Lineage(0);
    /// That of keys whose groups can never have gone back.
    pub const FIRST: Lineage = Lineage(1);
}

impl Removals {
    pub fn ranges(&self) -> impl Iterator<Item = &Fences> {
        self.deleted.iter().chain(&self.expired).chain(&self.given_up)
    }
}

impl ChangePage {
    /// Whether a reader that keeps what has expired may miss a delete by this page. [`Forgotten::changes`] is more precise, but knows
    /// nothing of format 9.
    pub fn may_hide_delete(&self) -> bool {
        // Nothing is replaced for a reader that had seen nothing.
        !self.replaced.is_empty() && self.removals.as_ref().is_some_and(|it| it.last_delete > Revision::NONE)
    }

    /// Returns each record's key, value and revision, in key order.
    pub fn entries(&self) -> impl Iterator<Item = (&[u8], &[u8], Revision)> {
        self.records.iter().filter_map(|record| Some((record.key, record.value?, record.public_revision())))
    }

    pub fn lineage(&self) -> Lineage {
        self.removals.as_ref().and_then(|it| it.forgotten).map_or(Lineage::UNKNOWN, |it| it.lineage)
    }

    /// Returns the keys that have been deleted one by one, in order. Each is also among the `replaced` ranges, as one of its own.
    pub fn deleted_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.replaced.iter().filter_map(|range| self.deleted_key(range))
    }

    /// Returns the key of one of its `replaced` ranges, if that says only that this key has been deleted.
    pub fn deleted_key<'a>(&self, range: &'a Fences) -> Option<&'a [u8]> {
        range.only_key().filter(|key| self.records.get(key).is_none()).map(|key| &key[..])
    }

    /// Returns the replaced ranges in which records are left.
    pub fn refilled(&self) -> impl Iterator<Item = &Fences> {
        let mut keys = self.entries().map(|(key, ..)| key).peekable();
        self.replaced.iter().filter(move |range| {
            while keys.next_if(|key| **key < range.low[..]).is_some() {}
            keys.peek().is_some_and(|key| range.contains(key))
        })
    }

    /// Returns the keys for which it speaks, of those that were `asked` for.
    pub fn covered(&self, asked: &Fences) -> Fences {
        Fences::new(&asked.low, self.end.as_deref().or(asked.high.key().map(|high| &high[..])))
    }

    /// Whether its keys are those that the parcel index has taken, and in which users can have no record.
    pub fn is_reserved(&self) -> bool {
        self.next_revision == Revision::NONE
    }

    /// Whether nothing has changed.
    pub fn is_empty(&self) -> bool {
        self.replaced.is_empty() && self.records.is_empty()
    }

    /// Returns the size of its records and of its ranges' bounds.
    pub fn bytes(&self) -> usize {
        let ranges = self.replaced.iter().chain(self.removals.iter().flat_map(Removals::ranges));
        self.records.bytes() + ranges.flat_map(Fences::bounds).map(|key| key.len()).sum::<usize>()
    }
}

/// Names a stretch of a cluster's history in which no write was given up. Only within one can revisions be trusted to rise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub cluster: u64,
    /// The number of recoveries from a lost majority.
    pub recovery: u32,
}
