//! A second cluster for some seeds: a flood hits it while its tree is young, and a loader then names ranges to scatter.
//!
//! Only a tree that is all in one group is dealt out, and the first cluster's soon is not. This one is drawn with dice of
//! its own, so a seed's first cluster does the same with it as without.

use std::time::Duration;

use enumset::{EnumSet, enum_set};
use fastrand::Rng;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::{Moment, Time};

use super::{CRASHES, Plan, Theme, Workload, millis, pick, roughly};
use crate::Violation;
use crate::world::{Fault, Strike, World};

/// No other cluster reaches these, so it is the loader that aims crashes at them.
pub const MOMENTS: EnumSet<Moment> =
    enum_set!(Moment::DealOffered | Moment::ScatterOffered | Moment::Scattered);
const ONE_SEED_IN: u8 = 4;
const LENGTH: Duration = Duration::from_millis(1500);

pub fn draw(rng: &mut Rng) -> Option<Plan> {
    let mut plan = Plan::draw_further(ONE_SEED_IN, rng, |_| true)?;
    plan.setup.settings.leaf_records = rng.u32(2..=4);
    plan.setup.limits.flood_requests = pick(&[1, 8, 32], rng);
    Some(Plan { theme: Theme::Flood, length: LENGTH, ..plan })
}

pub struct Loader {
    rng: Rng,
    /// What is left of the flood.
    bursts: u32,
    gap: Duration,
    scatter_at: Time,
}

impl Loader {
    pub fn new(mut rng: Rng) -> Loader {
        Loader {
            bursts: pick(&[10, 30, 60], &mut rng),
            gap: millis(&[10, 50, 150], &mut rng),
            rng,
            scatter_at: Time::ZERO,
        }
    }

    /// Takes the place of [`Workload::step`].
    pub fn step(&mut self, world: &mut World, workload: &mut Workload) -> Result<(), Violation> {
        if self.rng.u8(..40) == 0 {
            let moment = self.rng.choice(MOMENTS).expect("there are moments");
            let strike = Strike::Crash(pick(&CRASHES, &mut self.rng));
            world.inject(Fault::Ambush { moment, strike, cuts_short: self.rng.bool() })?;
        }
        if self.bursts > 0 {
            self.bursts -= 1;
            return workload.flood(world);
        }
        if world.now() >= self.scatter_at {
            self.scatter_at = world.now() + roughly(self.gap, &mut self.rng);
            world.tell(pick(&world.machines(), &mut self.rng), &AdminRequest::Scatter(workload.stretch()));
        }
        workload.step(world)
    }
}
