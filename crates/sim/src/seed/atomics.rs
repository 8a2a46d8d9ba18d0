//! A further cluster for some seeds, whose clients mostly move amounts among accounts with atomic writes.

use std::time::Duration;

use fastrand::Rng;
use rightlink_history::Teller;

use super::{Plan, conditions, loss, pick, shards};
use crate::world::{ClientKind, World};
use crate::{Broken, Violation};

const ONE_SEED_IN: u8 = 12;
/// A partition that a recovery has divided must be joined within this time.
const PATIENCE: Duration = Duration::from_secs(30);

/// Draws the plan of that cluster, if the seed has one.
pub fn draw(seed: u64) -> Option<(Plan, Rng)> {
    (Rng::with_seed(seed.rotate_left(44) ^ 0xa70).u8(..ONE_SEED_IN) == 0).then(|| draw_always(seed))
}

/// Draws a plan that may also have a loss, drains, shards, an upgrade and a feed.
pub fn draw_always(seed: u64) -> (Plan, Rng) {
    let mut dice = Rng::with_seed(seed ^ 0xa70);
    let kinds =
        [conditions::draw, conditions::draw, with_drains, loss::draw, loss::draw_with_upkeep, shards::draw];
    let kind = pick(&kinds, &mut dice);
    let (plan, rng) = std::iter::repeat_with(|| dice.u64(..)).find_map(kind).expect("some seed has one");
    // A range delete that took some accounts would excuse any sum.
    (Plan { mix: plan.mix.without_clears().with_bank(), has_mirror: dice.bool(), ..plan }, rng)
}

fn with_drains(seed: u64) -> Option<(Plan, Rng)> {
    let mut rng = Rng::with_seed(seed);
    Some((Plan::draw_further(1, &mut rng, |plan| plan.upkeep && plan.setup.machines >= 4)?, rng))
}

/// Demands that a healed cluster takes a write of the first and the last key of each partition.
pub fn demand_whole_partitions(world: &mut World) -> Result<(), Violation> {
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    for write in Teller::spanning_writes(0) {
        let deadline = world.now() + PATIENCE;
        while let Err(error) = world.call(client, write.clone(), PATIENCE / 6)?.result {
            if world.now() >= deadline {
                return Err(Broken::Progress.by(format!("{write:?} was {error}")));
            }
            world.run_for(PATIENCE / 100)?;
        }
    }
    Ok(())
}
