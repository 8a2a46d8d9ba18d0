//! What a client keeps in order to notice that a group has gone back in time.

use std::sync::Arc;

use rightlink_tree::GroupId;
use serde::{Deserialize, Serialize};

/// How many of the lowest bits of a tagged index are the tag.
const TAG_BITS: u32 = 22;
/// Tagged indexes begin here. No log is that long.
const FIRST_TAGGED: u64 = 1 << 48;

/// Names the committed part of a group's log from which a request was served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub group: GroupId,
    /// Rises with the [last entry](Receipt::log_index) that the group had applied. From format 9 on it also holds a tag.
    pub index: u64,
    /// The hash of the group's history up to that entry. It changes when a leader is elected. From format 9 on,
    /// its upper half is the group's [date](Receipt::date).
    pub hash: u64,
    /// The latest recovery from a lost majority that every live group is known to have logged, or zero.
    pub recovery: u16,
}

impl Receipt {
    /// Returns the last entry that the group had applied.
    #[inline]
    pub fn log_index(&self) -> u64 {
        self.index.checked_sub(FIRST_TAGGED).map_or(self.index, |tagged| tagged >> TAG_BITS)
    }

    /// Returns the receipt with the highest bits of `tag` in its index, where clients of every release carry them unawares.
    #[inline]
    pub fn with_tag(self, tag: u64) -> Receipt {
        let rest = FIRST_TAGGED + (tag >> (u64::BITS - TAG_BITS));
        let tagged = self.log_index().checked_mul(1 << TAG_BITS).and_then(|index| index.checked_add(rest));
        Receipt { index: tagged.unwrap_or(self.index), ..self }
    }

    /// Whether it has a tag other than zero.
    pub fn has_tag(&self) -> bool {
        self.index > self.with_tag(0).index
    }

    /// Returns the group's date, in seconds since 1970. That rises before a group which may have been rolled back gives keys
    /// away, and their receiver takes it on. So keys that have outlived a receipt's loss are served with a later date than it.
    ///
    /// A receipt of format 8 is older than every date. Its index shows that, by not having the tagged form.
    #[inline]
    pub fn date(&self) -> u32 {
        if self.index < FIRST_TAGGED { 0 } else { (self.hash >> u32::BITS) as u32 }
    }

    /// Returns the receipt with this date in its hash, where clients of every release carry it unawares. Its tag is zero.
    #[inline]
    pub fn with_date(self, date: u32) -> Receipt {
        Receipt { hash: u64::from(date) << u32::BITS | u64::from(self.hash as u32), ..self.with_tag(0) }
    }

    /// Whether every log that has this receipt's entries is known to have those of `other`.
    pub fn implies(&self, other: &Receipt) -> bool {
        (self.group, self.hash) == (other.group, other.hash) && self.log_index() >= other.log_index()
    }
}

/// What a request says that its client has seen. The group that would serve it refuses it unless it has seen as much.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    /// The highest [`Receipt::recovery`] that the client has been told.
    pub recovery: u16,
    /// For a write whose client has more receipts than fit: no rollback before this [date](Receipt::date) has lost those that it
    /// has left out. A group of this date or a later one refuses the write. Zero says that none was left out.
    #[serde(skip)]
    pub checked_before: u32,
    /// The machine that took this read has found its table to exist. A group that knows better refuses it. No client can set this.
    #[serde(skip)]
    pub needs_table: bool,
    /// Most requests have none, and are moved from queue to queue, so this is one word.
    receipts: Option<Arc<Vec<Receipt>>>,
}

impl Seen {
    /// The most receipts that a client may present at once.
    pub const MAX_OF_A_CLIENT: usize = 16;
    /// The most that a machine takes. It leaves room for those that a gateway and a proxy add.
    pub const MAX_RECEIPTS: usize = 2 * Seen::MAX_OF_A_CLIENT;

    #[inline]
    pub fn new(recovery: u16, receipts: Vec<Receipt>) -> Seen {
        Seen {
            recovery,
            checked_before: 0,
            needs_table: false,
            receipts: (!receipts.is_empty()).then(|| Arc::new(receipts)),
        }
    }

    #[inline]
    pub fn receipts(&self) -> &[Receipt] {
        self.receipts.as_deref().map_or(&[], Vec::as_slice)
    }

    /// Whether there is nothing to check.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.recovery == 0 && self.checked_before == 0 && self.receipts.is_none()
    }
}
