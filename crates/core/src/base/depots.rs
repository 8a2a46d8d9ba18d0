//! A set of depots, as a scanner's role and a retention name them, and the depot whose ids a write uses.

use std::borrow::Cow;
use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use rightlink_tree::Fences;
use rightlink_wire::{
    DEPOT_BYTES, PREFIX_BYTES, TABLE_PREFIX_BYTES, TableId, Write, depot_and_time, depot_around, depot_bound,
    depot_keys, depot_of, time_bound,
};
use serde::{Deserialize, Serialize};

/// In microseconds, this is in the year 2112. One random key in 4,096 seems to have an earlier time.
const END_OF_TIMES: u64 = 1 << 52;

/// Returns the depot whose write ids this write uses, or `None` if it uses those that all other keys share.
///
/// Each of the first 65,536 depots has ids of its own for all its keys, and each of the others has them for its scans. Text and
/// hashes begin with so many different bytes that a group would otherwise keep a session for nearly every write of one.
pub fn id_depot(write: &Write) -> Option<u32> {
    match write {
        Write::Clear { from, .. } => id_depot_of_key(&bound_as_key(from)),
        _ => id_depot_of_key(write.key()),
    }
}

#[inline]
pub fn id_depot_of_key(key: &[u8]) -> Option<u32> {
    let is_scan = || key.len() >= PREFIX_BYTES && depot_and_time(key).1 < END_OF_TIMES;
    depot_of(key).filter(|&depot| depot <= u16::MAX.into() || is_scan())
}

/// Returns the table, the series and the rest of a key of a timed table.
#[inline]
pub fn series_of_key(key: &[u8]) -> Option<(TableId, u32, &[u8])> {
    let table = TableId::of(key).filter(|table| table.kind().is_timed)?;
    let own = &key[TABLE_PREFIX_BYTES..];
    Some((table, id_depot_of_key(own)?, own))
}

/// Returns all the keys of the depot or the series, if `key` is like a scan's. The bounds are as short as the fences between depots are.
pub fn depot_around_scan(key: &[u8]) -> Option<Fences> {
    fn shortened(depot: &[u8; DEPOT_BYTES]) -> &[u8] {
        &depot[..depot.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)]
    }
    if let Some((table, _, own)) = series_of_key(key) {
        return depot_around_scan(own).map(|keys| table.in_tree(&keys));
    }
    let depot = id_depot_of_key(key).filter(|_| key.len() >= PREFIX_BYTES)?;
    let next = depot.checked_add(1).map(depot_bound);
    Some(Fences::new(shortened(&depot_bound(depot)), next.as_ref().map(shortened)))
}

/// Returns the key by which a range delete's id is kept. Its bound may have only part of a time, or only part of a depot.
pub fn bound_as_key(from: &[u8]) -> Cow<'_, [u8]> {
    let Some(depot) = depot_around(from).filter(|_| from.len() < PREFIX_BYTES) else { return from.into() };
    time_bound(depot, depot_and_time(from).1).to_vec().into()
}

/// Written as `3,17,40-49`. A key is in the depot that its first four bytes name.
///
/// The runs ascend and never touch, so a range of keys that is covered at all is covered by one of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Depots(Vec<RangeInclusive<u32>>);

impl Depots {
    pub fn all() -> Depots {
        Depots(vec![0..=u32::MAX])
    }

    /// The run of depots that holds this key, if any does.
    pub fn run_around(&self, key: &[u8]) -> Option<&RangeInclusive<u32>> {
        let depot = depot_of(key)?;
        self.0.iter().find(|run| run.contains(&depot))
    }

    /// Likewise for the low bound of a range, which may be too short to name a depot.
    pub fn run_around_bound(&self, bound: &[u8]) -> Option<&RangeInclusive<u32>> {
        let depot = depot_around(bound)?;
        self.0.iter().find(|run| run.contains(&depot))
    }

    /// The first of these depots that is not below `depot`.
    pub fn first_from(&self, depot: u32) -> Option<u32> {
        self.0.iter().find(|run| depot <= *run.end()).map(|run| depot.max(*run.start()))
    }

    /// Whether all of the other's are among these.
    pub fn include(&self, other: &Depots) -> bool {
        other.iter().all(|run| self.iter().any(|own| own.contains(run.start()) && own.contains(run.end())))
    }

    /// The runs, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = &RangeInclusive<u32>> {
        self.0.iter()
    }

    /// How many runs it takes to write them down.
    pub fn runs(&self) -> usize {
        self.0.len()
    }

    /// Whether it names a depot, and has its runs in order. One that was decoded from a request may not.
    pub fn is_well_formed(&self) -> bool {
        !self.0.is_empty()
            && !self.0.iter().any(RangeInclusive::is_empty)
            && self.0.is_sorted_by(|run, next| run.end().saturating_add(1) < *next.start())
    }

    /// Returns the least range that has all of these depots' keys among `keys`. Its bounds tell nothing of another depot's keys.
    pub fn narrow(&self, keys: &Fences) -> Option<Fences> {
        let mut parts = self.ranges().filter_map(|range| range.intersect(keys));
        let first = parts.next()?;
        Some(Fences { high: parts.last().map_or(first.high, |last| last.high), low: first.low })
    }

    /// The keys of each run, in ascending order.
    pub fn ranges(&self) -> impl Iterator<Item = Fences> {
        self.0.iter().map(depot_keys)
    }

    /// Whether every key in `[from, to)` is in one of these depots.
    pub fn cover(&self, from: &[u8], to: Option<&[u8]>) -> bool {
        self.run_around_bound(from).is_some_and(|run| match run.end().checked_add(1) {
            Some(next) => to.is_some_and(|to| to <= &depot_bound(next)[..]),
            None => true,
        })
    }
}

impl fmt::Display for Depots {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let show = |run: &RangeInclusive<u32>| match (run.start(), run.end()) {
            (first, last) if first == last => first.to_string(),
            (first, last) => format!("{first}-{last}"),
        };
        f.write_str(&self.0.iter().map(show).collect::<Vec<_>>().join(","))
    }
}

impl FromStr for Depots {
    type Err = String;

    fn from_str(text: &str) -> Result<Depots, String> {
        let parse = |run: &str| {
            let (first, last) = run.split_once('-').unwrap_or((run, run));
            Some((first.parse::<u32>().ok()?, last.parse::<u32>().ok()?))
                .filter(|(first, last)| first <= last)
        };
        let refusal =
            |run: &str| format!("`{run:.40}` is no depot or run of depots: write a list such as 3,17,40-49");
        let mut given: Vec<_> =
            text.split(',').map(|run| parse(run).ok_or_else(|| refusal(run))).collect::<Result<_, _>>()?;
        given.sort_unstable();
        let mut runs: Vec<RangeInclusive<u32>> = Vec::new();
        for (first, last) in given {
            match runs.last_mut() {
                Some(run) if first <= run.end().saturating_add(1) => {
                    *run = *run.start()..=last.max(*run.end())
                }
                _ => runs.push(first..=last),
            }
        }
        Ok(Depots(runs))
    }
}
