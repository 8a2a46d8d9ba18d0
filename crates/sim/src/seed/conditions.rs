//! A further cluster for some seeds, whose clients mostly read revisions and make conditional writes.

use fastrand::Rng;

use super::{Plan, loss, upgrade};

const ONE_SEED_IN: u8 = 8;

/// Draws the plan of that cluster, if the seed has one. Some of them also accept a loss, or are upgraded.
pub fn draw(seed: u64) -> Option<(Plan, Rng)> {
    let mut rng = Rng::with_seed(seed.rotate_left(24) ^ 0xc0d);
    let plan = Plan::draw_further(ONE_SEED_IN, &mut rng, |_| true)?;
    let (plan, rng) = match rng.u8(..6) {
        0 => std::iter::repeat_with(|| rng.u64(..)).find_map(loss::draw)?,
        1 => std::iter::repeat_with(|| rng.u64(..)).find_map(upgrade::draw)?,
        _ => (plan, rng),
    };
    Some((Plan { mix: plan.mix.with_conditions(), ..plan }, rng))
}
