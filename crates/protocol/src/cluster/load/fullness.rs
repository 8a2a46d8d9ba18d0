//! Which groups have had their share of data.

use std::time::Duration;

use crate::Limits;
use crate::message::load::Load;
use crate::roster::Roster;

/// Edges should leave a machine that is ahead of the mean by this share of it, or of what it [will be](super::Allowance). Machines then
/// fall about as far behind before their next turn.
pub const SHARE: f32 = 0.035;
/// A machine's lead counts down to so many times that share behind the mean.
const MOST_LAG: f32 = 3.0;
/// Fullness, as a multiple of the mean, beyond which cold data moves.
const OVERFULL: f32 = 1.15;
const UNDERFULL: f32 = 0.8;
/// Machines with less than this fullness and less than one run do not wait for their turn with the edges, which may be
/// an hour away.
const EMPTY: f32 = 0.25;
/// Differences of fewer leaves than this do not count as one machine being fuller.
const SLACK_LEAVES: usize = 2;
/// Cold data stays if the excess is no more than a machine takes in during this time.
const OUTGROWN_IN: Duration = Duration::from_secs(2);

/// The figures against which a group's bytes are judged.
pub struct Fullness {
    /// The mean over the known groups.
    mean: f32,
    slack_bytes: f32,
    /// See [`Allowance`](super::Allowance).
    allowance: f32,
    /// Machines with fewer bytes than this count as empty.
    empty_bytes: f32,
    /// A difference in bytes that will pass without any data being copied.
    passing_bytes: f32,
    busy_rate: f32,
}

impl Fullness {
    pub fn new(loads: impl Iterator<Item = Load> + Clone, roster: &Roster, limits: &Limits) -> Fullness {
        let leaf = roster.settings.leaf_limits();
        let mean_of =
            |of: fn(Load) -> f32| loads.clone().map(of).sum::<f32>() / loads.clone().count().max(1) as f32;
        // Edges fill a few machines at a time, and even that out by moving.
        let edge_growth = loads.clone().filter(|load| load.has_edges).map(|load| load.burden.growth);
        let one_stay = edge_growth.fold(0.0, f32::max) * limits.longest_stay().as_secs_f32();
        let mean = mean_of(|load| load.fullness);
        Fullness {
            mean,
            allowance: 0.0,
            busy_rate: limits.busy_rate(),
            empty_bytes: (EMPTY * mean).min(limits.run_bytes as f32),
            slack_bytes: (SLACK_LEAVES * leaf.bytes.min(leaf.records.saturating_mul(128))) as f32,
            passing_bytes: one_stay.max(OUTGROWN_IN.as_secs_f32() * mean_of(|load| load.burden.growth)),
        }
    }

    /// Lets machines be so many bytes from the mean.
    pub fn allowing(self, allowance: f32) -> Fullness {
        Fullness { allowance, passing_bytes: self.passing_bytes.max(allowance), ..self }
    }

    /// Returns the bytes of the group's fullest machine, as a multiple of the mean.
    pub fn relative(&self, load: &Load) -> f32 {
        load.fullest / self.mean.max(1.0)
    }

    /// Returns how many more bytes the group's fullest machine holds than the mean.
    pub fn excess_bytes(&self, load: &Load) -> f32 {
        load.fullest - self.mean
    }

    /// Returns how far the group's fullest machine is ahead of the mean, as a share of how far it may be. The less that is, the longer
    /// edges could stay there. In a young cluster, whose edges do not stay long anyway, it is zero.
    pub fn lead(&self, load: &Load) -> f32 {
        if self.allowance > 0.0 {
            (self.excess_bytes(load) / self.margin()).clamp(-MOST_LAG, 1.0)
        } else {
            0.0
        }
    }

    /// Returns whether any of the group's machines has had its share of data. One that `is_short_of_room` has no allowance.
    pub fn is_filled(&self, load: &Load, is_short_of_room: bool) -> bool {
        self.excess_bytes(load)
            > self.slack_bytes + if is_short_of_room { SHARE * self.mean } else { self.margin() }
    }

    fn margin(&self) -> f32 {
        self.allowance.max(SHARE * self.mean)
    }

    /// Returns the size of the largest run that even empty machines should be offered. They would refuse one above the mean.
    pub fn largest_copy(&self) -> f32 {
        UNDERFULL * self.mean
    }

    /// Returns whether `receiver` should take so many bytes of cold data from `giver`.
    pub fn calls_for_copy(&self, giver: &Load, receiver: &Load, bytes: f32) -> bool {
        let (slack, after) = (self.slack_bytes + self.passing_bytes, receiver.fullness_with(bytes));
        let overfull = giver.fullness > OVERFULL * self.mean + slack && after < self.mean;
        let lowest = (UNDERFULL * self.mean - self.passing_bytes).max(self.empty_bytes);
        // A copy holds up the giver's requests, so a busy one leaves it to others to fill empty machines.
        let can_spare = giver.fullness > self.mean && giver.burden.rate <= self.busy_rate;
        let underfull = after < lowest - self.slack_bytes && can_spare;
        (overfull || underfull) && receiver.is_open && receiver.group != giver.group
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::load::tests::{load, roster};
    use crate::message::load::MachineLoad;

    const GB: f32 = 1e9;

    /// Judges among the giver and a hundred idle machines with 1 GB each.
    fn copies(giver: Load, receiver: Load) -> bool {
        let loads = (10..110).map(|number| load(number, 0.0, GB)).chain([giver]);
        Fullness::new(loads, &roster(3), &Limits::default()).calls_for_copy(&giver, &receiver, 1e6)
    }

    #[test]
    fn cold_data_moves_only_from_the_overfull_or_to_the_underfull() {
        let moves = |from: f32, to: f32| copies(load(1, 0.0, from * GB), load(2, 0.0, to * GB));
        assert_eq!([moves(1.12, 0.85), moves(1.25, 0.95), moves(1.02, 0.5)], [false, true, true]);
    }

    #[test]
    fn what_edges_will_even_out_by_moving_on_is_not_copied() {
        let giver = load(1, 20_000.0, 1.25 * GB);
        let giver = Load { burden: MachineLoad { growth: 1e6, ..giver.burden }, ..giver };
        let moves = |has_edges| copies(Load { has_edges, ..giver }, load(2, 0.0, 0.95 * GB));
        assert_eq!([moves(true), moves(false)], [false, true]);
    }
}
