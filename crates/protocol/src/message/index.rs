//! What groups are asked for the sake of the [parcel index](crate::ops::index).

use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{GroupId, High, Key, Point, Revision};
use rightlink_wire::{Gap, PREFIX_BYTES, Receipt, Scan};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::query::Ask;
use crate::Start;
use crate::roster::IndexBuild;
use crate::state::entries::Entries;

/// A lookup is given so many of a parcel's recent scans. With more, it waits for the index.
pub const MAX_RECENT_SCANS: usize = 64;
/// Likewise for all the parcels of one answer, which must fit into a frame.
const MAX_UNINDEXED: usize = 8192;

/// A scan's time and depot, both big-endian. They order the scans of one parcel.
pub type Position = [u8; PREFIX_BYTES];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum IndexAsk {
    /// Entries, of which the group of the first stores those that it can. Its answer says for each whether it did.
    Store(IndexBuild, Vec<Key>),
    /// One page of entries.
    Read(IndexBuild, Scan),
    /// Which scans of this parcel has the group yet to index? It is answered with a [`Backlog`].
    Backlog(GroupId, Bytes),
    /// Is this entry gone? If not, it is to be removed unless its record is there. It needs format 10.
    Sweep(Key),
    /// The same for many parcels. It is answered with [`Backlogs`]. This and all below need format 10.
    Backlogs(GroupId, Parcels),
    /// Has the machine that leads the roster's group ask that of every group. It is answered with [`Findings`].
    Round(RoundAsk),
    /// The same as `Store`, in less time.
    StorePacked(IndexBuild, Entries),
    /// Tells that machine how far a group's sorted entries reach. It is answered with how far the group may send them.
    Reach(GroupId, High),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundAsk {
    pub parcels: Parcels,
    /// The asker needs no receipts if the findings have these terms.
    pub known_terms: u64,
}

/// Between the members of the roster's group, so that the watermark outlasts its leader. It needs format 11.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WatermarkMessage {
    Question(Start),
    /// It repeats the question's number. In this build, every scan that is older than the span has its entry.
    Answer(Start, IndexBuild, Duration),
}

/// Stands for a parcel. Another with the same hash only costs a lookup the read of a record that is not there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ParcelHash(pub u32);

/// Hashes in their order, packed, so that a group which owes nothing does no work for each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcels(Bytes);

/// The scans of some parcels that may lack their entries.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Unindexed {
    scans: Vec<(ParcelHash, Position)>,
    /// These have more than are listed.
    crowded: Vec<ParcelHash>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Backlogs {
    /// It lists no keys.
    pub backlog: Backlog,
    pub unindexed: Unindexed,
    /// What [`Backlog::owes_since`] would be for a parcel with more scans than are listed.
    pub unindexed_since: Revision,
    /// All the group's records that were acknowledged longer ago than this have their entries.
    pub lag: Option<Duration>,
}

/// The [`Backlogs`] of all groups together.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub build: IndexBuild,
    /// Why other scans may lack their entries too.
    pub gap: Option<Gap>,
    pub unindexed: Unindexed,
    /// No scan of those was written before this time, in microseconds since 1970.
    pub unindexed_since: Option<u64>,
    pub lag: Option<Duration>,
    /// A digest of the terms in which the groups have answered, and a receipt of each.
    pub terms: u64,
    pub receipts: Vec<Receipt>,
}

/// What one group's records have that the index may lack.
#[derive(Debug, Serialize, Deserialize)]
pub struct Backlog {
    pub build: IndexBuild,
    /// The checksum of the keys that the group serves.
    pub coverage: u32,
    /// The keys of the parcel's recent scans.
    pub keys: Vec<Key>,
    /// Other records may lack their entries too. None of them was written before this time, in nanoseconds.
    /// Zero stands for an index that is being built, and one for a time that is not known.
    pub owes_since: Option<Revision>,
    /// See [`Gap::records_left`](rightlink_wire::Gap::records_left).
    pub records_left: u64,
    pub is_blocked: bool,
    pub has_lost_entries: bool,
}

impl IndexAsk {
    /// Returns where its leaf is, unless it is for a group.
    pub fn point(&self) -> Option<Point<'_>> {
        match self {
            IndexAsk::Store(_, entries) => entries.first().map(|entry| Point::At(entry)),
            IndexAsk::StorePacked(_, entries) => entries.iter().next().map(Point::At),
            IndexAsk::Read(_, scan) => Some(Point::At(&scan.from)),
            IndexAsk::Sweep(entry) => Some(Point::At(entry)),
            IndexAsk::Backlog(..) | IndexAsk::Backlogs(..) | IndexAsk::Round(_) | IndexAsk::Reach(..) => None,
        }
    }

    /// Whether it is for the machine that leads the roster's group, and not for that group.
    pub fn is_for_host(&self) -> bool {
        matches!(self, IndexAsk::Round(_) | IndexAsk::Reach(..))
    }

    /// Returns the group that must answer it, if it names one.
    pub fn group(&self) -> Option<GroupId> {
        if let IndexAsk::Backlog(group, _) | IndexAsk::Backlogs(group, _) = self {
            Some(*group)
        } else {
            None
        }
    }
}

impl From<IndexAsk> for Ask {
    fn from(ask: IndexAsk) -> Ask {
        Ask::Index(Box::new(ask))
    }
}

impl ParcelHash {
    pub fn of(parcel: &[u8]) -> ParcelHash {
        ParcelHash(xxh3_64(parcel) as u32)
    }
}

impl Parcels {
    pub fn new(mut hashes: Vec<ParcelHash>) -> Parcels {
        hashes.sort_unstable();
        hashes.dedup();
        Parcels(hashes.iter().flat_map(|hash| hash.0.to_be_bytes()).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = ParcelHash> {
        self.0.as_chunks().0.iter().map(|&bytes| ParcelHash(u32::from_be_bytes(bytes)))
    }

    pub fn contains(&self, parcel: ParcelHash) -> bool {
        self.0.as_chunks().0.binary_search_by_key(&parcel.0, |&bytes| u32::from_be_bytes(bytes)).is_ok()
    }
}

impl Unindexed {
    /// Lists as many of these scans as an answer may have.
    pub fn of_scans(scans: impl Iterator<Item = (ParcelHash, Position)>) -> Unindexed {
        let (all, mut listed) =
            (Unindexed { scans: scans.collect(), crowded: Vec::new() }, Unindexed::default());
        for scans in all.sorted().scans.chunk_by(|one, next| one.0 == next.0) {
            let room = MAX_RECENT_SCANS.min(MAX_UNINDEXED - listed.scans.len());
            listed.scans.extend(scans.iter().take(room));
            listed.crowded.extend((scans.len() > room).then_some(scans[0].0));
        }
        listed
    }

    pub fn is_empty(&self) -> bool {
        self.scans.is_empty() && self.crowded.is_empty()
    }

    /// Adds another group's. The whole must then be [`sorted`](Unindexed::sorted) before it is asked anything.
    pub fn join(&mut self, other: Unindexed) {
        self.scans.extend(other.scans);
        self.crowded.extend(other.crowded);
    }

    pub fn sorted(mut self) -> Unindexed {
        self.scans.sort_unstable();
        self.scans.dedup();
        self.crowded.sort_unstable();
        self
    }

    pub fn of(&self, parcel: ParcelHash) -> impl Iterator<Item = Position> {
        let rest = &self.scans[self.scans.partition_point(|(other, _)| *other < parcel)..];
        rest.iter().take_while(move |(other, _)| *other == parcel).map(|(_, position)| *position)
    }

    pub fn is_crowded(&self, parcel: ParcelHash) -> bool {
        self.crowded.binary_search(&parcel).is_ok()
    }

    /// Returns what it has of these parcels.
    pub fn among(&self, parcels: &Parcels) -> Unindexed {
        let scans = parcels.iter().flat_map(|parcel| self.of(parcel).map(move |position| (parcel, position)));
        let mut share = Unindexed::of_scans(scans);
        share.crowded.extend(parcels.iter().filter(|&parcel| self.is_crowded(parcel)));
        share.sorted()
    }
}
