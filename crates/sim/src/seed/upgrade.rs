//! A cluster that begins in a released format, and is moved to the newest format among the faults or after them.

use std::time::Duration;

use fastrand::Rng;
use rightlink_protocol::{Format, Time};

use super::{Plan, Theme, conditions, electorate, loss, millis, pick, roughly, shards};
use crate::Violation;
use crate::world::{Finalizer, World};

const ONE_SEED_IN: u8 = 4;

/// Draws the plan of a further cluster for some seeds, which begins in the oldest format that is served.
pub fn draw(seed: u64) -> Option<(Plan, Rng)> {
    let mut rng = Rng::with_seed(seed.rotate_left(32) ^ 78);
    let mut plan = Plan::draw_further(ONE_SEED_IN, &mut rng, |_| true)?;
    plan.setup.format = Format::OLDEST_SERVED;
    Some((plan, rng))
}

/// Draws one that may also use conditions, shards, the feed or the index before it is finalized.
pub fn draw_with_features(seed: u64) -> Option<(Plan, Rng)> {
    let mut dice = Rng::with_seed(seed.rotate_left(32) ^ 89);
    if dice.u8(..ONE_SEED_IN) > 0 {
        return None;
    }
    let kind = pick(&[draw, draw, conditions::draw, shards::draw, electorate::draw, loss::draw], &mut dice);
    let has_readers = dice.u8(..4) == 0;
    let (mut plan, rng) =
        std::iter::repeat_with(|| dice.u64(..)).find_map(if has_readers { draw } else { kind })?;
    plan.setup.format = Format::OLDEST_SERVED;
    Some((Plan { has_mirror: has_readers, has_tracker: has_readers, ..plan }, rng))
}

/// Draws one that begins in the last release's format, which has tables, atomic writes and snapshots too.
pub fn draw_from_last_release(seed: u64) -> Option<(Plan, Rng)> {
    let mut dice = Rng::with_seed(seed.rotate_left(32) ^ 10);
    if dice.u8(..ONE_SEED_IN) > 0 {
        return None;
    }
    let kinds = [draw_with_features, draw_with_features, super::atomics::draw, super::snapshots::draw];
    let kind = pick(&kinds, &mut dice);
    let (mut plan, rng) = std::iter::repeat_with(|| dice.u64(..)).find_map(kind)?;
    plan.setup.format = Format::V10;
    Some((plan, rng))
}

pub struct Upgrade {
    finalizer: Finalizer,
    rng: Rng,
    gap: Duration,
    act_at: Time,
}

impl Upgrade {
    /// Returns `None` for a cluster that has the newest format already, or is to suffer a loss first.
    pub fn new(plan: &Plan, world: &World) -> Option<Upgrade> {
        let mut rng = Rng::with_seed(plan.setup.seed ^ 78);
        let act_at = world.now() + roughly(plan.length * 2 / 3, &mut rng);
        let upgrade =
            Upgrade { finalizer: Finalizer::default(), gap: millis(&[2, 30, 200], &mut rng), rng, act_at };
        (plan.setup.format < Format::NEWEST && plan.theme != Theme::Loss).then_some(upgrade)
    }

    pub fn step(&mut self, world: &mut World) {
        if world.now() >= self.act_at {
            self.act_at = world.now() + roughly(self.gap, &mut self.rng);
            self.finalizer.step(world);
        }
    }

    /// Demands that the upgrade finishes in the healed cluster, however far it had come.
    pub fn finish(self, world: &mut World) -> Result<(), Violation> {
        self.finalizer.finish(world)
    }
}
