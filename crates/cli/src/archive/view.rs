//! The records that a backup holds as of one time, whatever shares and links it is made of.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use rightlink_tree::{Fences, Key};
use tempfile::TempDir;

use super::chain::{Chain, Link, Point};
use super::layers::{self, Layer};
use super::{Archive, Entry, Origin, Part, gaps_within, show_time};
use crate::crew::Crew;
use crate::divide::divide;
use crate::failure::{Exit, Result};
use crate::output::note;
use crate::progress::Progress;

/// A time by which a backup's points are chosen. It is written exactly, so that it can be given back as it stands.
#[derive(Clone, Copy)]
pub struct Instant(pub SystemTime);

impl FromStr for Instant {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Instant, &'static str> {
        let time = text
            .parse::<jiff::Timestamp>()
            .map_err(|_| "write a time with its zone, such as 2027-01-01T08:00:00Z")?;
        Ok(Instant(time.into()))
    }
}

impl fmt::Display for Instant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(
            &jiff::Timestamp::try_from(self.0).map_or_else(|_| show_time(self.0), |time| time.to_string()),
        )
    }
}

/// A finished backup, with the chain of each share in key order.
pub struct Backup(pub Vec<Chain>);

impl Backup {
    pub fn open(archive: &Archive) -> Result<Backup> {
        archive.shares()?.iter().map(Chain::open).collect::<Result<_>>().map(Backup)
    }

    /// Returns that of the share which began first.
    pub fn origin(&self) -> Origin {
        self.0
            .iter()
            .map(|chain| chain.base.origin)
            .min_by_key(|origin| origin.began)
            .expect("there is a share")
    }

    /// Returns the earliest time as of which it can be read.
    pub fn earliest(&self) -> SystemTime {
        self.0.iter().map(|chain| chain.base.point.ended).max().expect("there is a share")
    }

    pub fn has_links(&self) -> bool {
        self.0.iter().any(|chain| chain.last > 0)
    }

    /// Returns the keys that a partial backup leaves out.
    pub fn gaps(&self) -> Vec<Fences> {
        self.0.iter().flat_map(Chain::gaps).collect()
    }

    /// Returns the first key of each part of the full copy. Links that are added do not change these.
    pub fn lows(&self) -> Vec<Key> {
        self.0.iter().flat_map(|chain| &chain.base.parts).map(|part| part.entry.fences.low.clone()).collect()
    }

    /// Returns its records among `keys`, with the links that had ended by `time`, or with all.
    pub fn view(&self, keys: &Fences, time: Option<SystemTime>, crew: &Crew) -> Result<View> {
        if time.is_some_and(|time| time < self.earliest()) {
            let earliest = Instant(self.earliest());
            return Err(Exit::BadInput
                .because(format!("the backup does not go back so far. Its earliest point is {earliest}.")));
        }
        let mut stacks = Vec::new();
        for (chain, keys) in self.0.iter().filter_map(|chain| Some((chain, chain.keys.intersect(keys)?))) {
            stacks.push(Stack::new(chain, &chain.links_until(time, crew)?, keys, crew)?);
        }
        Ok(View(stacks))
    }
}

impl Chain {
    pub fn gaps(&self) -> Vec<Fences> {
        gaps_within(&Vec::from_iter(self.base.parts.iter().map(|part| part.entry.clone())), &self.keys)
    }
}

/// Some keys of one chain: its base, and a few layers that stand for some of its links.
pub struct Stack {
    origin: Origin,
    keys: Fences,
    point: Point,
    pub layers: Vec<Layer>,
    /// Where links were merged, if there were too many.
    _scratch: Vec<TempDir>,
}

impl Stack {
    pub fn new(chain: &Chain, links: &[Link], keys: Fences, crew: &Crew) -> Result<Stack> {
        let (origin, mut scratch) = (chain.base.origin, Vec::new());
        let mut next_scratch = || {
            let dir = TempDir::with_prefix("rightlink-links-").map_err(|error| {
                Exit::Negative.because(format!("cannot make a directory in which to merge links: {error}."))
            })?;
            note(format!("Merging links in {}...", dir.path().display()));
            let archive = chain.archive.in_directory(dir.path());
            // A round reads only what the one before it wrote.
            scratch = scratch.pop().into_iter().chain([dir]).collect();
            Ok(archive)
        };
        let layer = |link| Layer::new(&chain.archive, link, &keys);
        let mut layers =
            layers::flatten(links.iter().map(layer).collect(), &keys, origin, &mut next_scratch, crew)?;
        layers.insert(0, layer(&chain.base));
        Ok(Stack {
            origin,
            point: links.last().unwrap_or(&chain.base).point,
            keys,
            layers,
            _scratch: scratch,
        })
    }

    /// Divides the keys that the base covers into ranges that each fit in memory.
    pub fn ranges(&self) -> Vec<Fences> {
        let parts = self.layers[0].parts().iter().filter_map(|part| part.entry.fences.intersect(&self.keys));
        divide(parts.collect(), &layers::cuts(&self.layers[1..]))
    }

    pub fn read(&self, range: &Fences) -> Result<Part> {
        layers::read(&self.layers, range, self.origin)
    }
}

/// See [`Backup::view`].
pub struct View(Vec<Stack>);

impl View {
    /// Reads and checks every file that is needed. Returns the ranges in which to read the records, in key order.
    pub fn verify(&self, crew: &Crew) -> Result<Vec<Entry>> {
        let ranges: Vec<_> = self.0.iter().flat_map(Stack::ranges).collect();
        let progress = Progress::begin("Verifying the backup", ranges.len() as u64);
        let mut entries = crew.work_offline(&ranges, |range| {
            let entry = self.read(range)?.entry(0);
            progress.advance(1, entry.records);
            Ok(entry)
        })?;
        entries.sort_by(|a, b| a.fences.low.cmp(&b.fences.low));
        Ok(entries)
    }

    /// Reads one of the ranges that [`View::verify`] gave.
    pub fn read(&self, range: &Fences) -> Result<Part> {
        self.0.iter().find(|stack| stack.keys.encloses(range)).expect("a range lies in one share").read(range)
    }

    /// Says, as a sentence, which writes it has.
    pub fn promise(&self) -> Option<String> {
        let complete_to = self.0.iter().map(|stack| stack.point.complete_to).min()?;
        let ended = self.0.iter().map(|stack| stack.point.ended).max()? + Duration::from_secs(1);
        Some(format!(
            "It has every write from before {}, and none from after {}.",
            show_time(complete_to),
            show_time(ended)
        ))
    }
}
