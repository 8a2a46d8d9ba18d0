//! Measures the runs of leaves after a month in which 200 edges keep moving.
//!
//! `cargo run --release -p rightlink-tree --example month_of_moves 2` is for two moves a second.

// The library reads no clock, but a measurement must.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::hint::black_box;
use std::time::Instant;

use rightlink_tree::{Fact, Fences, GroupId, Header, Key, Level, Point, RunMap, Version};

const DEPOTS: u64 = 200;
const GROUPS: u64 = 600;
const MONTH_MICROS: u64 = 30 * 86_400_000_000;
const FIRST_MICROS: u64 = 1_798_761_600_000_000;
const LOOKUPS: u64 = 1_000_000;

fn key(depot: u64, micros: u64) -> Vec<u8> {
    [&(depot as u32).to_be_bytes()[..], &(FIRST_MICROS + micros).to_be_bytes()].concat()
}

/// A number that looks random.
fn scramble(number: u64) -> u64 {
    number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16
}

fn main() {
    let per_second: f64 = std::env::args().nth(1).map_or(0.5, |word| word.parse().expect("moves a second"));
    let moves = (per_second * (MONTH_MICROS / 1_000_000) as f64) as u64;
    let (mut map, mut versions) = (RunMap::new(Level::LEAF), [Version(1); DEPOTS as usize]);
    map.merge(&Header::root(Level::LEAF).fact(GroupId(1)));

    let began = Instant::now();
    for nth in 0..moves {
        let (depot, micros) = (nth % DEPOTS, nth * (MONTH_MICROS / moves) + scramble(nth) % 100_000);
        let version = &mut versions[depot as usize];
        *version = version.after_move().next();
        let fences = Fences::new(&key(depot, micros), Some(&(depot as u32 + 1).to_be_bytes()));
        let group = GroupId((scramble(nth) % GROUPS) as u32 + 1);
        map.merge(&Fact { level: Level::LEAF, fences, version: *version, group });
    }
    println!("{} runs in {} MB", map.runs(), map.bytes() / 1_000_000);
    println!("merging one move: {:.1?}", began.elapsed() / moves as u32);

    let began = Instant::now();
    for nth in 0..LOOKUPS {
        black_box(map.covering(Point::At(&key(nth % DEPOTS, scramble(nth) % MONTH_MICROS))));
    }
    println!("finding any key's run: {:.1?}", began.elapsed() / LOOKUPS as u32);

    let (began, mut copy, mut pages) = (Instant::now(), RunMap::new(Level::LEAF), 0);
    for page in map.pages(&Key::first(), 16) {
        copy.merge_all(&map.within(&page).collect::<Vec<_>>());
        pages += 1;
    }
    assert_eq!(copy.digest(&Fences::all()), map.digest(&Fences::all()));
    println!("copying the map: {pages} pages, {:.1?} each", began.elapsed() / pages);
}
