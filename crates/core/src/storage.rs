//! What a machine asks of its disk. The real disk and the simulated one both answer to this.
//!
//! There are three places. The *log* is a numbered sequence of batches, shared by all of the machine's
//! groups, and read only after a restart. The *store* holds immutable pages of records and small named rows,
//! changed by atomic writes. The *mark* is a note kept away from both, which shows whether they have gone
//! back in time. A reboot clears it, so a machine also keeps a copy of it, the *watermark*, on a disk.
//!
//! A sync that fails is never reported here: the driver stops the machine. Nor is a read that fails during a
//! start: the start fails, and the next one finds the same data.

mod excerpt;
pub mod segment;
mod stack;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use rightlink_tree::{GroupId, LeafLimits, Records};
use serde::{Deserialize, Serialize};

pub use self::excerpt::Excerpt;
use self::segment::{Layout, LayoutRequest, PagePart, PartRequest, PartsRead};
pub use self::stack::{Stack, overlay};
use crate::Start;
use crate::admin::ContentsReport;
use crate::roster::{ElectorId, Epoch, RecoveryNumber};

/// The log is written in units of this size.
pub const LOG_SECTOR_BYTES: u64 = 4096;
/// A disk keeps this much room for the log, even when it is otherwise full. With less, clients' writes are refused.
pub const LOG_RESERVE_BYTES: u64 = 1 << 20;
/// A disk keeps at least twice this much room for the store. The last of it is for checkpoints that free pages.
pub const STORE_RESERVE_BYTES: u64 = 1 << 20;

/// How many bytes of a disk a machine's pages and log take, and how many more they can before it counts as full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskSpace {
    pub used: u64,
    /// The log's part of that.
    pub log: u64,
    /// What its index and its ballast take beside that.
    pub index: u64,
    pub ballast: u64,
    pub headroom: u64,
    /// How many must be freed for a full disk to have room.
    pub shortfall: u64,
    pub total: u64,
    pub id: Option<DiskId>,
}

/// Tells a file system from all others, on any computer, until the next reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskId(pub u64);

/// The number of a log batch. The first is 1, and there are no gaps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogSeq(pub u64);

impl LogSeq {
    pub fn next(self) -> LogSeq {
        LogSeq(self.0 + 1)
    }
}

/// The name of a page. Ids ascend, and none is used again while the store holds its page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageId(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct DigestId(pub u64);

/// Kept outside the data directory, where it outlives the process but not a reboot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub start: Start,
    pub synced: LogSeq,
    /// The groups for which the disk is proven to have forgotten nothing.
    pub proven: Vec<GroupId>,
    /// Only older releases list groups here, as they did on leaving a token. They count as `watermarked`.
    pub provisional: Vec<GroupId>,
    /// The groups for which only a watermark says so. That may have been restored together with the disk, so their
    /// replicas must hear every voter.
    pub watermarked: Vec<GroupId>,
    /// The groups in which this disk may have lost data and has promised nothing since, each with what the mark
    /// said before, if there was one. The disk may be standing in by mistake, as when a volume is not mounted, and
    /// then the real one must find its mark as it left it.
    pub untouched: Vec<(GroupId, Option<GroupMark>)>,
    /// What the machine has logged of the roster, on any of its disks.
    pub pledge: Pledge,
}

/// What a machine's roster must not lack. It outlives the loss of the disk, and so shows whether that has forgotten a recovery.
/// The first two variants are encoded as the `Option<RecoveryNumber>` of format 7.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pledge {
    /// Nothing shows what this computer has logged.
    #[default]
    Unknown,
    /// The latest recovery, in a cluster that has no electorate yet.
    Recovery(RecoveryNumber),
    /// The computer's id as an elector, and the latest epoch.
    Elector { id: ElectorId, epoch: Epoch },
    /// The same, from a computer that is no [suspect](crate::roster::Standing). Only a mark is believed in that. Needs format 10.
    SoundElector { id: ElectorId, epoch: Epoch },
}

impl Pledge {
    /// The same pledge, which does not say that the computer is sound.
    fn without_proof(self) -> Pledge {
        match self {
            Pledge::SoundElector { id, epoch } => Pledge::Elector { id, epoch },
            other => other,
        }
    }
}

/// How far the last disk that may have promised anything in one group had got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupMark {
    pub reached: (Start, LogSeq),
    pub proven: bool,
    pub provisional: bool,
    pub watermarked: bool,
}

impl GroupMark {
    /// The same mark, which still shows how far the disk had got, but does not speak for it.
    pub fn without_proof(self) -> GroupMark {
        GroupMark { proven: false, provisional: false, watermarked: false, ..self }
    }

    /// Whether it speaks for the disk at all, and does not only show how far that had got.
    pub fn has_proof(&self) -> bool {
        self.proven || self.provisional || self.watermarked
    }
}

impl Mark {
    /// What a disk must have reached to have forgotten nothing of `group`. `None` if that is not known.
    pub fn about(&self, group: GroupId) -> Option<GroupMark> {
        match self.untouched.iter().find(|(untouched, _)| *untouched == group) {
            Some(&(_, earlier)) => earlier,
            None => Some(GroupMark {
                reached: (self.start, self.synced),
                proven: self.proven.contains(&group),
                provisional: self.provisional.contains(&group),
                watermarked: self.watermarked.contains(&group),
            }),
        }
    }

    /// Every start that the mark names. A disk must remember these to be recognised.
    pub fn starts(&self) -> impl Iterator<Item = Start> {
        let earlier = self.untouched.iter().filter_map(|(_, earlier)| Some(earlier.as_ref()?.reached.0));
        earlier.chain([self.start])
    }

    /// The same mark, which can still show that a disk has gone back, but speaks for none.
    pub fn without_proofs(mut self) -> Mark {
        (self.proven, self.provisional, self.watermarked) = Default::default();
        self.pledge = self.pledge.without_proof();
        for earlier in self.untouched.iter_mut().filter_map(|(_, earlier)| earlier.as_mut()) {
            *earlier = earlier.without_proof();
        }
        self
    }

    /// The same mark, with each group that it speaks for listed only as watermarked.
    pub fn into_watermarked(mut self) -> Mark {
        self.pledge = self.pledge.without_proof();
        self.watermarked.append(&mut self.proven);
        self.watermarked.append(&mut self.provisional);
        for earlier in self.untouched.iter_mut().filter_map(|(_, earlier)| earlier.as_mut()) {
            *earlier = GroupMark { watermarked: earlier.has_proof(), ..earlier.without_proof() };
        }
        self
    }
}

/// Where a machine keeps its watermark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum WatermarkPlace {
    #[default]
    Nowhere,
    /// A copy of the data directory is detected, but a snapshot of the whole file system is not.
    SameFileSystem,
    OtherFileSystem,
}

/// What an operator should know about a disk's files, although the machine runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileTrouble {
    /// See [`Recovered::has_set_aside`].
    pub has_set_aside: bool,
    /// Neither copy of some block of the index can be read, so the machine could not start again.
    pub is_index_unreadable: bool,
}

#[derive(Clone, Debug)]
pub enum DiskRequest {
    Append(LogBatch),
    Store(StoreWrite),
    /// Reads may finish in any order, and must not wait behind writes. Only stored pages are asked for.
    Read(PageId),
    /// A read for which no client is waiting. Others may overtake it, for a fraction of a second.
    ReadInBackground(PageId),
    /// Reads only some leaves of a segment. Any other page may come whole.
    ReadParts(PageId, Vec<PartRequest>),
    /// Reads only a few records at each of some keys. No write may free the page until this is answered.
    ReadExcerpts(PageId, Vec<Excerpt>),
    /// A read that the system's cache may not serve, so that it shows what a reboot would find.
    Verify(PageId),
    /// Does the same, but only compares the page with its checksums.
    Scrub(PageId),
    /// Reads the pages of these nodes as `Verify` does, and reports only on the nodes' contents. It must not hold up other reads.
    /// The caller has few of these open at once.
    Digest(DigestId, Vec<Stack<PageId>>),
    /// Reads and checks a page in the background, without decoding it, so that [another disk can store it](StoreWrite::encoded).
    ReadEncoded(PageId),
    /// Makes the page of a segment, and neither reads nor writes. It must not hold up anything else.
    LayOut(PageId, Box<LayoutRequest>),
    /// The other machines hold all that this one did, so the files that were set aside may be given up for room. It has no answer.
    ReleaseSetAside,
    /// Clears the files of every page, row and batch that the earlier writes have freed, replaced or covered. It goes in steps
    /// between the later writes. The numbers ascend.
    Wipe(u64),
}

/// Append the batch, sync it, save the mark, sync the watermark, and only then report [`DiskEvent::Logged`]. Batches that are
/// queued together may share one sync, one mark and one report.
#[derive(Clone, Debug)]
pub struct LogBatch {
    pub seq: LogSeq,
    pub bytes: Bytes,
    pub mark: Mark,
}

/// One atomic, durable change to the store. Each is carried out in order and reported with one
/// [`DiskEvent::Stored`]. None may delay the log.
#[derive(Clone, Debug, Default)]
pub struct StoreWrite {
    /// A page may hold deletions as well as values.
    pub pages: Vec<(PageId, Arc<Records>)>,
    /// Those of the pages that are [segments](segment), with the limits that their leaves must not pass.
    pub segments: BTreeMap<PageId, LeafLimits>,
    /// Those that are all of a leaf, and so may be stored in parts too. Earlier releases take any part of an upper page for all of it.
    pub leaves: BTreeSet<PageId>,
    /// More pages, as this disk or another has encoded them.
    pub encoded: Vec<(PageId, Bytes)>,
    /// Most of the pages belong to a copy of another replica, and are unlikely to be read soon.
    pub is_copied: bool,
    /// Pages that will not be read again. Unknown ids are ignored.
    pub free: Vec<PageId>,
    /// Rows to set, or with `None` to remove, in this order.
    pub rows: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// Set on a checkpoint: once this write is durable, batches up to this one may be dropped. The log may
    /// not have synced that far yet.
    pub covers: Option<LogSeq>,
}

impl StoreWrite {
    /// No row names the pages of such a write yet. So a crash may lose them until a write of another kind follows.
    pub fn is_only_pages(&self) -> bool {
        self.free.is_empty() && self.rows.is_empty() && self.covers.is_none()
    }
}

#[derive(Clone, Debug)]
pub enum DiskEvent {
    /// All batches up to this one are synced and marked.
    Logged(LogSeq),
    /// The oldest unreported [`StoreWrite`] is durable.
    Stored,
    /// Answers a [`DiskRequest::Read`] or [`DiskRequest::Verify`]. `None` if the page is missing, fails its checksum
    /// or cannot be read. That may pass, so it is no reason to discard anything.
    Read(PageId, Option<Records>),
    /// Answers a [`DiskRequest::Digest`] for each node, or with `None` where a page could not be read.
    Digested(DigestId, Vec<Option<Digest>>),
    /// Answers a [`DiskRequest::ReadEncoded`], and fails as a `Read` does.
    Encoded(PageId, Option<Bytes>),
    /// Answers a [`DiskRequest::LayOut`] with a page that is yet to be [stored](StoreWrite::encoded).
    LaidOut(PageId, Bytes, Layout),
    /// Answers a [`DiskRequest::ReadParts`].
    Parts(PageId, PartsRead),
    /// Answers a [`DiskRequest::ReadExcerpts`], and fails as a `Read` does.
    Excerpts(PageId, Option<Vec<PagePart>>),
    /// Answers a [`DiskRequest::Scrub`] with whether the page is sound.
    Scrubbed(PageId, bool),
    /// The disk is nearly full, or has room again. While it is full, writes may wait, but they do not fail.
    Full(bool),
    /// The disk is down to the blocks that it holds in reserve, and the log had room for only so many `bytes` when it had
    /// written the batch `after`. This is reported before any later batch is. Each batch takes at most [`LOG_SECTOR_BYTES`]
    /// more than its length. The store has room for about `store_bytes`, besides what the log holds.
    LogRoom { after: LogSeq, bytes: u64, store_bytes: u64 },
    /// The log can grow again.
    LogUnlimited,
    /// Answers the [`DiskRequest::Wipe`] of this number, and all earlier ones.
    Wiped(u64),
}

/// What a leaf or a segment was found to hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Digest {
    pub contents: ContentsReport,
    pub size: Size,
    pub has_stray_entries: bool,
    pub entries: u64,
}

impl Digest {
    pub fn of(records: &Records) -> Digest {
        Digest {
            contents: ContentsReport::of_leaf(records),
            size: Size::of(records),
            has_stray_entries: crate::admin::has_stray_entries(records),
            entries: crate::admin::count_entries(records),
        }
    }
}

/// How many records there are, and what they take when packed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    pub records: usize,
    pub bytes: usize,
}

impl Size {
    pub fn of(records: &Records) -> Size {
        Size { records: records.len(), bytes: records.bytes() }
    }
}

/// What the disk holds when the machine starts. The next batch follows the last of `log`, or else `covered`.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    pub rows: Vec<(Vec<u8>, Vec<u8>)>,
    /// Every page in the store, so that those which no row names can be freed.
    pub pages: Vec<PageId>,
    /// What the newest checkpoint covers.
    pub covered: LogSeq,
    /// The batches that follow `covered`, up to the first that is missing or damaged.
    pub log: Vec<Bytes>,
    /// It stays as it is until a batch is logged, even if it is ahead of the log. So the first batch must record
    /// the loss. It speaks for no group if this start does not continue the watermark of the last one.
    pub mark: Option<Mark>,
    /// It proves nothing unless every start of this disk since it was written has kept it. If one has not, it is
    /// `None`, or if it is newer than that start, it speaks for no group.
    pub watermark: Option<Mark>,
    /// Where this start keeps the watermark.
    pub watermark_place: WatermarkPlace,
    /// Something that had been synced is known to be lost. A torn last batch does not count.
    pub damaged: bool,
    /// This start or an earlier one found the store unusable, and its files are still kept.
    pub has_set_aside: bool,
}
