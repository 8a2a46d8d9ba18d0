//! Histories of a sorted map, on which each operation takes effect somewhere inside a random interval.

use std::collections::BTreeMap;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_history::{Ending, History, Timing};
use rightlink_tree::RowsBuilder;
use rightlink_wire::{Op, Outcome, Page, Scan, Write};

pub struct Shape {
    pub operations: usize,
    pub keys: u8,
    /// About how many operations run at once.
    pub overlap: u64,
    pub unknown_share: f64,
    /// How many operations the map gets wrong. Not every such mistake can be seen.
    pub bugs: usize,
}

type Map = BTreeMap<Bytes, Bytes>;

pub fn generate(seed: u64, shape: &Shape) -> History {
    let mut rng = Rng::with_seed(seed);
    let bugs: Vec<usize> = (0..shape.bugs).map(|_| rng.usize(..shape.operations)).collect();
    let (mut history, mut map, mut earlier) = (History::new(), Map::new(), Map::new());
    for step in 0..shape.operations {
        if rng.u8(..6) == 0 {
            earlier = map.clone();
        }
        let op = draw(&mut rng, shape, step);
        let buggy = bugs.contains(&step);
        let refused = rng.u8(..20) == 0;
        let unknown = !refused && rng.f64() < shape.unknown_share;
        let applies = if unknown { rng.bool() } else { refused == buggy };
        // A buggy read is stale, and a buggy write is lost, or applied though refused.
        let outcome = if applies { apply(&mut map, &op) } else { apply(&mut earlier.clone(), &op) };

        let now = step as u64 + shape.overlap;
        let invoked = now - rng.u64(..=shape.overlap);
        let completed = if unknown { invoked } else { now + rng.u64(..=shape.overlap) };
        let ending = match (refused, unknown) {
            (true, _) => Ending::Refused,
            (_, true) => Ending::Unknown,
            _ => Ending::Ok(&outcome),
        };
        history.record(Timing { client: step as u32, invoked, completed }, &op, ending);
    }
    history
}

fn draw(rng: &mut Rng, shape: &Shape, step: usize) -> Op {
    let mut key = || Bytes::from(vec![b'a' + rng.u8(..shape.keys)]);
    let (key, other) = (key(), key());
    let to = (other > key).then_some(other);
    let write = |write| Op::Write { id: None, write };
    match rng.u8(..20) {
        0..6 => write(Write::Put { key, value: step.to_string().into() }),
        6..9 => write(Write::Delete { key }),
        9 => write(Write::Clear { from: key, to }),
        10..16 => Op::Get { key },
        _ => Op::Scan(Scan { from: key, to, reverse: rng.bool(), max_rows: rng.u32(1..4), max_bytes: 0 }),
    }
}

fn apply(map: &mut Map, op: &Op) -> Outcome {
    match op {
        Op::Get { key } => Outcome::Value(map.get(key).cloned()),
        Op::Scan(scan) => Outcome::Page(page(map, scan)),
        Op::Write { write: Write::Put { key, value }, .. } => {
            map.insert(key.clone(), value.clone());
            Outcome::Written
        }
        Op::Write { write: Write::Delete { key }, .. } => {
            map.remove(key);
            Outcome::Written
        }
        Op::Write { write: Write::Clear { from, to }, .. } => {
            let cursor = map.keys().filter(|key| within(key, from, to)).nth(2).cloned();
            map.retain(|key, _| !within(key, from, &cursor.clone().or(to.clone())));
            Outcome::Cleared { cursor }
        }
        _ => unreachable!("never drawn"),
    }
}

fn page(map: &Map, scan: &Scan) -> Page {
    let mut found: Vec<_> = map.iter().filter(|(key, _)| within(key, &scan.from, &scan.to)).collect();
    if scan.reverse {
        found.reverse();
    }
    let limit = scan.max_rows as usize;
    let cursor = (found.len() > limit).then(|| found[if scan.reverse { limit - 1 } else { limit }].0.clone());
    let mut rows = RowsBuilder::default();
    found.iter().take(limit).for_each(|(key, value)| rows.push(key, value));
    Page { rows: rows.finish(), cursor }
}

fn within(key: &Bytes, from: &Bytes, to: &Option<Bytes>) -> bool {
    key >= from && to.as_ref().is_none_or(|to| key < to)
}
