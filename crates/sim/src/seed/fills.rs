//! A further cluster for some seeds, whose clients also store several rows in one write, as an import does.

use fastrand::Rng;

use super::{Plan, conditions};

const ONE_SEED_IN: u8 = 12;

/// Draws the plan of that cluster, if the seed has one.
pub fn draw(seed: u64) -> Option<(Plan, Rng)> {
    (Rng::with_seed(seed.rotate_left(40) ^ 0xf111).u8(..ONE_SEED_IN) == 0).then(|| draw_always(seed))
}

/// Draws a plan with conditional writes, since the leader judges those and fills together. Half of them have a feed.
pub fn draw_always(seed: u64) -> (Plan, Rng) {
    let mut seeds = Rng::with_seed(seed ^ 0xf111);
    let drawn = std::iter::repeat_with(|| seeds.u64(..)).find_map(conditions::draw);
    let (plan, rng) = drawn.expect("some seed has one");
    (Plan { mix: plan.mix.with_fills(), has_mirror: seeds.bool(), ..plan }, rng)
}
