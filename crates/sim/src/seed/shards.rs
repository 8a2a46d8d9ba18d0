//! A further cluster for some seeds, whose nodes have several shards. It has the faults of one of the other kinds.

use fastrand::Rng;

use super::{Plan, loss, pick, upgrade};

const ONE_SEED_IN: u8 = 10;
const MOST_NODES: u32 = 5;

/// Draws the plan of this cluster, if the seed has one. It has dice of its own, and so changes no other cluster.
pub fn draw(seed: u64) -> Option<(Plan, Rng)> {
    (Rng::with_seed(seed.rotate_left(24) ^ 5).u8(..ONE_SEED_IN) == 0).then(|| draw_always(seed))
}

pub fn draw_always(seed: u64) -> (Plan, Rng) {
    let mut dice = Rng::with_seed(seed.rotate_left(24) ^ 6);
    let faults: fn(u64) -> Option<(Plan, Rng)> = |seed| {
        let mut rng = Rng::with_seed(seed);
        Some((Plan::draw_further(1, &mut rng, |_| true)?, rng))
    };
    let draw = pick(&[faults, faults, faults, loss::draw, loss::draw_with_upkeep, upgrade::draw], &mut dice);
    let mut drawn = std::iter::repeat_with(|| dice.u64(..)).filter_map(draw);
    let (mut plan, rng) =
        drawn.find(|(plan, _)| plan.setup.machines <= MOST_NODES).expect("some seed has one");
    (plan.setup.shards, plan.setup.shards_join) = (pick(&[2, 2, 3], &mut dice), dice.u8(..3) == 0);
    (plan, rng)
}
