//! How a segment's records are divided into leaves, and how some of those are asked for.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rightlink_tree::{Fences, High, Key, LeafLimits, Point, Records, Revision};

use super::{Size, Stack};

/// What a segment's page is to be made from.
#[derive(Clone, Debug)]
pub struct LayoutRequest {
    pub stack: Stack<Arc<Records>>,
    pub limits: LeafLimits,
    /// The records with greater revisions are *late*.
    pub sealed: Revision,
}

/// What a machine must know of a segment's new page.
#[derive(Clone, Debug)]
pub struct Layout {
    pub size: Size,
    pub late: Arc<Records>,
}

impl LayoutRequest {
    /// Returns the page that `encode` makes of the records, and its layout.
    pub fn carry_out(self, encode: impl FnOnce(&Records, LeafLimits) -> Bytes) -> (Bytes, Layout) {
        let records = self.stack.combine();
        drop(self.stack);
        let layout = Layout { size: Size::of(&records), late: Arc::new(late(&records, self.sealed)) };
        (encode(&records, self.limits), layout)
    }
}

/// Returns those of a segment's records that were written after it was `sealed`.
pub fn late(records: &Records, sealed: Revision) -> Records {
    let mut late = Records::default();
    records.iter().filter(|record| record.revision > sealed).for_each(|record| _ = late.push(record));
    late
}

/// Asks for the leaf of a page that covers some point, and for its neighbours in the direction of a scan.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PartRequest {
    bound: High,
    is_leftward: bool,
    ahead: Share,
    until: Option<Key>,
    /// The disk must touch nothing but the page's directory and that leaf, even if the page is small, since a read of it hangs.
    pub is_narrow: bool,
}

/// How far a read goes on beyond the leaf that it needs.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadAhead<'a> {
    pub share: Share,
    /// Where the scan ends, if that comes sooner.
    pub until: Option<&'a [u8]>,
}

/// So many of a segment's records, of so many in all. The disk chooses how many leaves that is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Share {
    pub records: usize,
    pub of: usize,
}

impl ReadAhead<'_> {
    pub const ALL: Self = ReadAhead { share: Share { records: 1, of: 1 }, until: None };
}

/// All that a page holds within some fences. A page that is no segment has one part, for all keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PagePart {
    pub fences: Fences,
    pub records: Arc<Records>,
}

/// The outcome of a read of parts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PartsRead {
    pub sound: Vec<PagePart>,
    /// The fences of those that fail their checksums or cannot be read.
    pub damaged: Vec<Fences>,
}

/// The leaves of a segment, by their low keys. The first begins below all keys, and the last has no high key.
pub struct Directory(pub Vec<Key>);

impl PartRequest {
    pub fn new(point: Point<'_>, ahead: Share) -> PartRequest {
        let bound = match point {
            Point::At(key) | Point::Below(key) => High::Key(key.into()),
            Point::End => High::End,
        };
        PartRequest {
            bound,
            is_leftward: !matches!(point, Point::At(_)),
            ahead,
            until: None,
            is_narrow: false,
        }
    }

    /// Asks for no neighbour beyond the one that has this key.
    pub fn until(self, key: Option<&[u8]>) -> PartRequest {
        PartRequest { until: key.map(Key::from), ..self }
    }

    pub fn narrow_if(self, is_narrow: bool) -> PartRequest {
        PartRequest { is_narrow, ..self }
    }

    pub fn point(&self) -> Point<'_> {
        match &self.bound {
            High::Key(key) if self.is_leftward => Point::Below(key),
            High::Key(key) => Point::At(key),
            High::End => Point::End,
        }
    }
}

impl PagePart {
    pub fn whole(records: Arc<Records>) -> PagePart {
        PagePart { fences: Fences::all(), records }
    }
}

impl PartsRead {
    /// Returns the outcome for a page of which nothing can be read.
    pub fn failed() -> PartsRead {
        PartsRead { sound: Vec::new(), damaged: vec![Fences::all()] }
    }

    pub fn of(sound: Vec<PagePart>) -> PartsRead {
        PartsRead { sound, damaged: Vec::new() }
    }
}

impl Directory {
    /// `leaves` are from [`leaves`].
    pub fn new(records: &Records, leaves: &[Range<usize>]) -> Directory {
        let low = |leaf: &Range<usize>| match leaf.start {
            0 => Key::first(),
            start => Key::between(records.at(start - 1).key, records.at(start).key),
        };
        Directory(leaves.iter().map(low).collect())
    }

    pub fn fences(&self, leaf: usize) -> Fences {
        Fences { low: self.0[leaf].clone(), high: self.0.get(leaf + 1).cloned().map_or(High::End, High::Key) }
    }
}

/// Returns the runs that the requests ask for among so many `leaves`, in order and without repeats. `locate` finds the leaf
/// that covers a point, unless the directory is damaged.
pub fn select(
    requests: &[PartRequest],
    leaves: usize,
    locate: impl Fn(Point<'_>) -> Option<usize>,
) -> Option<Vec<Range<usize>>> {
    let run = |request: &PartRequest| {
        let leaf = locate(request.point()).filter(|&leaf| leaf < leaves)?;
        let neighbours = (request.ahead.records * leaves).div_ceil(request.ahead.of.max(1));
        let last = request.until.as_ref().and_then(|key| locate(Point::At(key)));
        let neighbours = last.map_or(neighbours, |last| neighbours.min(last.abs_diff(leaf)));
        Some(match request.is_leftward {
            true => leaf.saturating_sub(neighbours)..leaf + 1,
            false => leaf..leaves.min(leaf + 1 + neighbours),
        })
    };
    let mut runs: Vec<_> = requests.iter().map(run).collect::<Option<_>>()?;
    runs.sort_by_key(|run| run.start);
    runs.dedup_by(|next, run| {
        let adjoins = next.start <= run.end;
        run.end = if adjoins { run.end.max(next.end) } else { run.end };
        adjoins
    });
    Some(runs)
}

/// Returns the positions of each leaf's records. There is always a first leaf, and only that can be empty.
pub fn leaves(records: &Records, limits: LeafLimits) -> Vec<Range<usize>> {
    let (mut leaves, mut start, mut bytes) = (Vec::new(), 0, 0);
    for (position, record) in records.iter().enumerate() {
        bytes += record.packed_len();
        if limits.exceeded_by(position + 1 - start, bytes) {
            leaves.push(start..position);
            (start, bytes) = (position, record.packed_len());
        }
    }
    leaves.push(start..records.len());
    leaves
}

/// Returns what a disk answers to `requests`, for a page with these records. A segment has `limits`.
pub fn parts(records: &Records, limits: Option<LeafLimits>, requests: &[PartRequest]) -> PartsRead {
    let Some(limits) = limits else { return PartsRead::of(vec![PagePart::whole(Arc::new(records.clone()))]) };
    let directory = Directory::new(records, &leaves(records, limits));
    let locate =
        |point: Point<'_>| Some(directory.0.partition_point(|low| point.has_reached(low)).saturating_sub(1));
    let runs = select(requests, directory.0.len(), locate).expect("every point has a leaf");
    let fences = runs.into_iter().flatten().map(|leaf| directory.fences(leaf));
    PartsRead::of(
        fences.map(|fences| PagePart { records: Arc::new(records.clip(&fences)), fences }).collect(),
    )
}
