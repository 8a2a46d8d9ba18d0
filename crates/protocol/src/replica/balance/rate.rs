//! How many requests a second a group is asked for.

use std::collections::BTreeMap;

use crate::MachineId;

/// How far one window moves the rate.
const SMOOTHING: f32 = 0.2;
/// Two windows that together differ from the rate by this factor show a step in the load. One may be the end of a stall.
pub const STEP: f32 = 2.0;

#[derive(Default)]
pub struct RateMeter {
    last_measured: f32,
    /// The last window showed a step, and perhaps only a part of it.
    has_stepped: bool,
    /// How many reads each follower had been asked for, by its last heartbeat.
    follower_reads: BTreeMap<MachineId, u64>,
}

impl RateMeter {
    /// Takes the followers' counts of reads, and returns by how many they have grown since the last call.
    pub fn new_follower_reads(&mut self, counts: impl Iterator<Item = (MachineId, u64)>) -> u64 {
        let before = std::mem::replace(&mut self.follower_reads, counts.collect());
        let growth = |(follower, count): (_, &u64)| Some(count.saturating_sub(*before.get(follower)?));
        self.follower_reads.iter().filter_map(growth).sum()
    }

    /// Has the next window's rate reported as it is.
    pub fn begin_afresh(&mut self) {
        (self.last_measured, self.has_stepped) = (0.0, true);
    }

    /// Returns the rate to report after a window in which `measured` requests a second arrived.
    pub fn smooth(&mut self, reported: Option<f32>, measured: f32) -> f32 {
        let last = std::mem::replace(&mut self.last_measured, measured);
        let Some(rate) = reported else { return measured };
        let is_step = measured.min(last.midpoint(measured)) > STEP * rate || STEP * last.max(measured) < rate;
        if std::mem::replace(&mut self.has_stepped, is_step) || is_step {
            return measured;
        }
        // Half of a step would get a plan of its own, which would then hold up the right one.
        rate + SMOOTHING * (measured.min(STEP * rate) - rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rate_after(windows: &[f32]) -> f32 {
        let mut meter = RateMeter::default();
        windows.iter().fold(None, |rate, &measured| Some(meter.smooth(rate, measured))).unwrap()
    }

    #[test]
    fn a_step_shows_at_once_and_a_stall_hardly_at_all() {
        assert_eq!(rate_after(&[100.0, 100.0, 1000.0]), 1000.0);
        assert_eq!(rate_after(&[100.0, 100.0, 600.0, 1000.0]), 1000.0);
        assert!((90.0..110.0).contains(&rate_after(&[100.0, 100.0, 0.0, 200.0])));
    }

    #[test]
    fn a_follower_that_is_new_or_has_restarted_adds_no_reads() {
        let mut meter = RateMeter::default();
        let reads =
            [500, 700, 10, 15].map(|count| meter.new_follower_reads([(MachineId(2), count)].into_iter()));
        assert_eq!(reads, [0, 200, 0, 5]);
    }
}
