//! A few dozen neighbouring runs, packed into bytes, and the same runs unpacked so that they can be changed.
//!
//! Each run is stored as its low key, its version and its home. Its high key is the next run's low key. A key is stored
//! as the length that it shares with the key before it, and the rest. Numbers are LEB128 varints.

use std::num::Wrapping;
use std::sync::Arc;

use crate::fact_map::digest_of;
use crate::{Fact, Fences, GroupId, High, Key, Level, Link, Point, Version, shared_len};

/// The most runs in a block, and the number below which it is joined to a neighbour.
const MOST_RUNS: usize = 64;
const FEWEST_RUNS: usize = 16;

/// Stands for keys about which nothing is known. Every real version is greater.
const UNKNOWN: Link = Link { version: Version(0), group: GroupId(0) };

/// Packed runs. The map keeps the low key of the first.
#[derive(Clone, Debug)]
pub struct Block {
    pub high: High,
    /// Clones of the map share these bytes.
    packed: Arc<[u8]>,
    /// The digest and the number of its known runs.
    pub digest: Wrapping<u64>,
    pub runs: u8,
    /// The least link of any of its keys.
    pub oldest: Link,
}

/// Unpacked runs, as a step function from keys to links.
pub struct Steps {
    fences: Fences,
    /// In key order. The first begins at the low fence.
    steps: Vec<(Key, Link)>,
    has_changed: bool,
}

impl Block {
    pub fn pack(steps: &Steps, level: Level) -> Block {
        assert!(steps.steps.len() <= MOST_RUNS);
        let (mut packed, mut previous) = (Vec::new(), &steps.fences.low);
        for (low, link) in &steps.steps {
            let shared = shared_len(previous, low);
            let (version, group) = (link.version.pack_run(), link.group.0.into());
            for number in [version, group, shared as u64, (low.len() - shared) as u64] {
                write_varint(number, &mut packed);
            }
            packed.extend_from_slice(&low[shared..]);
            previous = low;
        }
        let runs = || (0..steps.steps.len()).filter_map(|position| steps.run(position, level));
        Block {
            high: steps.fences.high.clone(),
            packed: packed.into(),
            digest: runs().map(|run| digest_of(&run)).sum(),
            runs: runs().count() as u8,
            oldest: steps.steps.iter().map(|&(_, link)| link).min().expect("a block is never empty"),
        }
    }

    pub fn unpack(&self, low: &Key) -> Steps {
        let fences = Fences { low: low.clone(), high: self.high.clone() };
        Steps { fences, steps: self.steps(low).collect(), has_changed: false }
    }

    /// The run that covers `point`, which must lie inside the block.
    pub fn covering(&self, low: &Key, point: Point<'_>, level: Level) -> Option<Fact> {
        let mut steps = self.steps(low).peekable();
        let (low, link) = std::iter::from_fn(|| steps.next_if(|(low, _)| point.has_reached(low))).last()?;
        let high = steps.next().map_or_else(|| self.high.clone(), |(next, _)| High::Key(next));
        fact(level, Fences { low, high }, link)
    }

    pub fn has_gaps(&self) -> bool {
        self.oldest == UNKNOWN
    }

    /// Roughly the memory that it takes, with its entry in the map.
    pub fn bytes(&self) -> usize {
        self.packed.len() + size_of::<(u128, Key, Block)>()
    }

    fn steps(&self, low: &Key) -> impl Iterator<Item = (Key, Link)> {
        let (mut rest, mut key) = (&self.packed[..], low.to_vec());
        std::iter::from_fn(move || {
            if rest.is_empty() {
                return None;
            }
            let [version, group, shared, own] = std::array::from_fn(|_| read_varint(&mut rest));
            key.truncate(shared as usize);
            key.extend_from_slice(rest.split_off(..own as usize).expect("it was packed here"));
            let link = Link { version: Version::unpack_run(version), group: GroupId(group as u32) };
            Some((Key::from(&key[..]), link))
        })
    }
}

impl Steps {
    /// One gap that covers every key.
    pub fn unknown() -> Steps {
        Steps { fences: Fences::all(), steps: vec![(Key::first(), UNKNOWN)], has_changed: false }
    }

    pub fn fences(&self) -> &Fences {
        &self.fences
    }

    /// Whether any link has been raised since they were unpacked.
    pub fn has_changed(&self) -> bool {
        self.has_changed
    }

    pub fn is_underfull(&self) -> bool {
        self.steps.len() < FEWEST_RUNS
    }

    /// Gives `link` to those keys inside `fences` that have an older one.
    pub fn raise(&mut self, fences: &Fences, link: Link) {
        let Some(Fences { low, high }) = fences.intersect(&self.fences) else { return };
        let start = self.cut(low);
        let end = match high {
            High::Key(high) if self.fences.contains(&high) => self.cut(high),
            _ => self.steps.len(),
        };
        for (_, older) in self.steps[start..end].iter_mut().filter(|(_, known)| *known < link) {
            (*older, self.has_changed) = (link, true);
        }
    }

    /// Joins neighbours that have the same link.
    pub fn coalesce(&mut self) {
        self.steps.dedup_by_key(|&mut (_, link)| link);
    }

    /// Appends the steps that begin where these end.
    pub fn followed_by(mut self, right: Steps) -> Steps {
        assert!(self.fences.high.is(&right.fences.low));
        self.fences.high = right.fences.high;
        self.steps.extend(right.steps);
        self.coalesce();
        self
    }

    /// Divides them evenly into as few parts as fit a block each.
    pub fn divide(self) -> Vec<Steps> {
        let size = self.steps.len().div_ceil(self.steps.len().div_ceil(MOST_RUNS));
        let part = |(position, steps): (usize, &[(Key, Link)])| {
            let fences = Fences { low: steps[0].0.clone(), high: self.low_of((position + 1) * size) };
            Steps { fences, steps: steps.to_vec(), has_changed: false }
        };
        self.steps.chunks(size).enumerate().map(part).collect()
    }

    /// The known runs, from left to right.
    pub fn into_runs(self, level: Level) -> impl Iterator<Item = Fact> {
        (0..self.steps.len()).filter_map(move |position| self.run(position, level))
    }

    fn run(&self, position: usize, level: Level) -> Option<Fact> {
        let (low, link) = &self.steps[position];
        fact(level, Fences { low: low.clone(), high: self.low_of(position + 1) }, *link)
    }

    /// Where the step at `position` begins, or the high fence if there is no such step.
    fn low_of(&self, position: usize) -> High {
        self.steps.get(position).map_or_else(|| self.fences.high.clone(), |(low, _)| High::Key(low.clone()))
    }

    /// Makes a step begin at `key`, and returns its position.
    fn cut(&mut self, key: Key) -> usize {
        self.steps.binary_search_by(|(low, _)| low.cmp(&key)).unwrap_or_else(|position| {
            self.steps.insert(position, (key, self.steps[position - 1].1));
            position
        })
    }
}

fn fact(level: Level, fences: Fences, link: Link) -> Option<Fact> {
    (link != UNKNOWN).then_some(Fact { level, fences, version: link.version, group: link.group })
}

fn write_varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn read_varint(bytes: &mut &[u8]) -> u64 {
    let len = 1 + bytes.iter().position(|byte| byte & 0x80 == 0).expect("it was packed here");
    let digits = bytes.split_off(..len).expect("just seen");
    digits.iter().rev().fold(0, |number, digit| number << 7 | u64::from(digit & 0x7f))
}
