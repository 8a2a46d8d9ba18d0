//! Machines that change their behaviour at random, and the promises that must survive it.

use std::collections::BTreeSet;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_wire::FailureKind::*;
use rightlink_wire::{Op, Write};

use super::world::*;

fn random_mood(rng: &mut Rng) -> Mood {
    let delay = [1, 1, 1, 200, 1200, 3000][rng.usize(..6)];
    let kinds =
        [Invalid, Unavailable, Unavailable, Unavailable, Busy, Overloaded, DiskFull, Forgotten, Unknown];
    match rng.u8(..8) {
        0 => Mood::Frozen,
        1 => Mood::Dead,
        2 | 3 => Mood::Serves(delay),
        _ => Mood::Fails(kinds[rng.usize(..kinds.len())], delay),
    }
}

/// Returns how many writes were written, refused and unknown.
fn run(seed: u64) -> [usize; 3] {
    let mut rng = Rng::with_seed(seed);
    let machines = rng.usize(1..=5);
    let mut world = World::new(seed, machines, machines);
    // The tags of the writes that reached a machine which may have applied them.
    let mut maybe_applied = BTreeSet::new();
    let mut ids = std::collections::BTreeMap::new();
    for tag in 1..=250usize {
        if tag <= 200 {
            let key = Bytes::from(tag.to_string());
            assert_eq!(world.submit(Op::Write { id: None, write: Write::Delete { key } }), tag);
        }
        world.pass(if tag <= 200 { rng.u64(..100) } else { 100 });
        for sent in world.sent.drain(..) {
            let Op::Write { id, write } = sent.request.op else { continue };
            let (id, tag) = (id.unwrap(), str::from_utf8(write.key()).unwrap().parse::<usize>().unwrap());
            assert_eq!(
                *ids.entry(tag).or_insert((id.number, id.stamp)),
                (id.number, id.stamp),
                "seed {seed}"
            );
            assert!(id.settled_below <= id.number, "seed {seed}");
            if matches!(
                world.moods[sent.to],
                Mood::Serves(_) | Mood::Frozen | Mood::Fails(Unknown | Forgotten, _)
            ) {
                maybe_applied.insert(tag);
            }
        }
        match (rng.usize(..machines), random_mood(&mut rng)) {
            _ if rng.u8(..4) > 0 => {}
            (machine, Mood::Dead) => world.kill(machine),
            (machine, mood) => world.moods[machine] = mood,
        }
    }
    assert_eq!(world.ended.len(), 200, "seed {seed}");
    for (tag, ended) in &world.ended {
        assert!(ended.took_ms <= TIMEOUT_MS, "seed {seed}");
        assert!(ended.is_ok() || ended.is_unknown() || !maybe_applied.contains(tag), "seed {seed}");
        assert!(!ended.is_ok() || maybe_applied.contains(tag), "seed {seed}");
    }
    [Ended::is_ok, Ended::is_refused, Ended::is_unknown]
        .map(|is| world.ended.values().filter(|e| is(e)).count())
}

#[test]
fn every_write_ends_on_time_and_none_that_may_have_applied_is_refused() {
    let totals = (0..500).map(run).fold([0; 3], |sum, counts| [0, 1, 2].map(|i| sum[i] + counts[i]));
    assert!(totals.iter().all(|&count| count > 1000), "an ending was hardly reached: {totals:?}");
}
