//! How far ahead of the others a machine may get while the disks are still filling.
//!
//! Each move of an edge leaves an extent, for as long as the records are kept. To keep the disks within a few percent of what
//! they hold *now* would take most of a month's moves in its first days, when an uneven disk is still nearly empty. So edges
//! stay until a machine is ahead by a few percent of what it will hold after a month, or once records expire.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_wire::Stamp;

use super::fullness::SHARE;
use crate::message::load::Load;
use crate::roster::{REPLICAS, RecoveryNumber, Roster};
use crate::{Limits, Time};

const HORIZON: Duration = Duration::from_secs(30 * 24 * 3600);
/// The inflow is an average over about this long, so that what is written by day is not copied about by night.
const MEMORY: Duration = Duration::from_secs(24 * 3600);
/// A cluster is given no allowance for so many of the longest stays, since a trial or a load test has no month ahead of it.
const YOUNG_STAYS: u32 = 12;

/// See the [module](self).
#[derive(Default)]
pub struct Allowance {
    /// The bytes a second that edges bring the mean machine, and the fastest.
    mean_inflow: f32,
    greatest_inflow: f32,
    /// When it was first told of the loads, and last.
    noted: Option<(Time, Time)>,
}

impl Allowance {
    /// Takes the loads that are known, among which are those of the groups with edges.
    pub fn note(&mut self, now: Time, loads: impl Iterator<Item = Load>, roster: &Roster) {
        let (first, last) = self.noted.unwrap_or((now, now));
        self.noted = Some((first, now));
        let growths =
            loads.filter(|load| load.has_edges).map(|load| (load.leader, load.burden.growth.max(0.0)));
        let growths = BTreeMap::from_iter(growths);
        let greatest = growths.values().copied().fold(0.0, f32::max);
        // In a small cluster each machine also follows the other leaders, whose bytes are then counted more than once.
        let mean =
            (growths.values().sum::<f32>() * REPLICAS as f32 / roster.machines.len() as f32).min(greatest);
        if now > last {
            let weight = (now - last).div_duration_f32((now - first).min(MEMORY)).min(1.0);
            self.mean_inflow += weight * (mean - self.mean_inflow);
            self.greatest_inflow += weight * (greatest - self.greatest_inflow);
        }
    }

    /// Returns it in bytes, when the cluster's clock shows `now`.
    pub fn bytes(&self, now: Stamp, roster: &Roster, limits: &Limits) -> f32 {
        let age = Duration::from_millis(now.0 - RecoveryNumber::first_stamp_before(now).0);
        let grown_up = age.saturating_sub(YOUNG_STAYS * limits.longest_stay());
        let horizon = roster.settings.retention.as_ref().map_or(HORIZON, |it| it.span.min(HORIZON));
        (SHARE * self.mean_inflow * horizon.as_secs_f32()).min(self.greatest_inflow * grown_up.as_secs_f32())
    }
}
