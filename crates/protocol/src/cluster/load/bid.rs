//! Whether an offer is worth taking. The giver chooses a receiver by the reports that it has heard, and the receiver
//! judges again by its own figures, as only it knows what it has promised to other givers.

use super::Loads;
use crate::Limits;
use crate::base::limits::SPREAD_ABOVE;
use crate::message::load::{Load, MoveProposal, Reason};
use crate::roster::Roster;

/// A move must leave the receiver under less strain than the giver is under now, by this part of it.
/// So each lowers the greater of two strains by a clear step, and none invites the move back.
const GAIN: f32 = 0.1;
/// Rates are counts, and may be off by this many times their square root.
const NOISE: f32 = 3.0;
/// An overloaded machine's groups are kept within about this factor of each other, so that if it fails, its load does
/// not all fall on one successor. That is worth moving an edge for, but not copying leaves.
const LOPSIDED: f32 = 2.0;
/// A leader keeps all its edges in one group while its strain is at most this many times the batch rate.
const ONE_GROUP: f32 = 1.25;
/// A cluster has an active leader for each so many machines, if it has the edges.
const MACHINES_PER_LEADER: usize = 50;
/// Fullness, as a multiple of the mean: at which edges move on, and beyond which cold data moves.
const FILLED: f32 = 1.05;
const OVERFULL: f32 = 1.15;
const UNDERFULL: f32 = 0.8;
/// Machines with less than this fullness and less than one run do not wait for their turn with the edges, which may be
/// an hour away.
const EMPTY: f32 = 0.25;
/// Differences of fewer leaves than this do not count as one machine being fuller.
const SLACK_LEAVES: usize = 2;
/// Cold data stays if the excess is no more than a machine takes in during so many seconds.
const OUTGROWN_IN: f32 = 2.0;

/// The figures against which a group's requests and bytes are judged.
pub struct Scale {
    /// Edges are gathered until their leader is under this strain.
    pub batch_rate: f32,
    /// The mean over the known groups.
    fullness: f32,
    slack_bytes: f32,
    /// Machines with fewer bytes than this count as empty.
    empty_bytes: f32,
    /// A difference in bytes that will pass without any data being copied.
    passing_bytes: f32,
}

impl Scale {
    pub fn new(loads: &Loads, roster: &Roster, limits: &Limits) -> Scale {
        let leaf = roster.settings.leaf_limits();
        // Edges fill a few machines at a time, and even that out by moving on.
        let edge_growth = loads.iter().filter(|load| load.has_edges).map(|load| load.burden.growth);
        let one_stay = edge_growth.fold(0.0, f32::max) * limits.longest_stay().as_secs_f32();
        let fullness = loads.mean(|load| load.fullness);
        Scale {
            batch_rate: limits.batch_rate.min(greatest_share(loads, roster).max(limits.warm_rate)),
            fullness,
            empty_bytes: (EMPTY * fullness).min(limits.run_bytes as f32),
            slack_bytes: (SLACK_LEAVES * leaf.bytes.min(leaf.records.saturating_mul(128))) as f32,
            passing_bytes: one_stay.max(OUTGROWN_IN * loads.mean(|load| load.burden.growth)),
        }
    }

    /// Returns the strain above which a leader spreads its edges.
    pub fn most_strain(&self) -> f32 {
        SPREAD_ABOVE * self.batch_rate
    }

    /// Returns whether `receiver` should take what `bid` offers.
    pub fn favours(&self, bid: &MoveProposal, receiver: &Load) -> bool {
        let (giver, strain_after) = (&bid.giver, receiver.burden.strain_with(bid.rate));
        let is_favoured = match bid.reason {
            // Edges gather only towards a leader's first group or towards busier leaders, so none can come back.
            Reason::Gather if receiver.leader == giver.leader => {
                receiver.takes_edges
                    && receiver.group < giver.group
                    && receiver.strain() <= ONE_GROUP * self.batch_rate
            }
            Reason::Gather => {
                receiver.takes_edges
                    && receiver.burden.rate >= giver.burden.rate
                    && strain_after <= self.batch_rate
            }
            Reason::Spread if receiver.leader == giver.leader => {
                bid.bytes == 0.0 && is_clear_gain(giver.rate, LOPSIDED * (receiver.rate + bid.rate))
            }
            Reason::Spread => receiver.takes_edges && is_clear_gain(giver.strain(), strain_after),
            Reason::Disperse => receiver.takes_edges && strain_after <= self.batch_rate,
            Reason::Trickle => receiver.takes_edges && receiver.is_quiet,
            Reason::MoveOn => {
                let is_idle = receiver.leader != giver.leader && receiver.burden.rate <= giver.rate / 2.0;
                // In a small cluster every leader has edges, and one of those is safer than a group that lacks a member.
                let is_safer = !giver.is_sound
                    && receiver.is_sound
                    && (receiver.leader == giver.leader || strain_after <= self.batch_rate);
                receiver.takes_edges && (is_idle || is_safer)
            }
            Reason::Fuller => self.is_clearly_fuller(giver, &receiver.shifted(0.0, bid.bytes)),
            Reason::Following | Reason::Scatter => true,
        };
        is_favoured && receiver.is_open && receiver.group != giver.group
    }

    pub fn relative_fullness(&self, load: &Load) -> f32 {
        load.fullest / self.fullness.max(1.0)
    }

    /// Returns how many more bytes the group's fullest machine holds than the mean.
    pub fn excess_bytes(&self, load: &Load) -> f32 {
        load.fullest - self.fullness
    }

    /// Returns whether any of the group's machines has had its share of data.
    pub fn is_filled(&self, load: &Load) -> bool {
        load.fullest > FILLED * self.fullness + self.slack_bytes
    }

    fn is_clearly_fuller(&self, giver: &Load, receiver: &Load) -> bool {
        let slack = self.slack_bytes + self.passing_bytes;
        let overfull = giver.fullness > OVERFULL * self.fullness + slack && receiver.fullness < self.fullness;
        let lowest = (UNDERFULL * self.fullness - self.passing_bytes).max(self.empty_bytes);
        let underfull = receiver.fullness < lowest - self.slack_bytes && giver.fullness > self.fullness;
        overfull || underfull
    }
}

/// Returns the most requests a second that one leader should gather for safety's sake. A group that loses its majority
/// refuses all its edges, so a large cluster keeps several leaders active however light its load.
fn greatest_share(loads: &Loads, roster: &Roster) -> f32 {
    let total: f32 = loads.iter().filter(|load| load.has_edges).map(|load| load.rate).sum();
    match roster.machines.len() / MACHINES_PER_LEADER {
        0 | 1 => f32::INFINITY,
        leaders => total / leaders as f32,
    }
}

/// Whether it is worth relieving a machine under strain `before` by putting another under `after`.
pub fn is_clear_gain(before: f32, after: f32) -> bool {
    before - after > (GAIN * before).hypot(NOISE * before.sqrt())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::load::tests::{load, roster};
    use crate::message::load::MachineLoad;

    const GB: f32 = 1e9;

    /// Among the giver and a hundred idle machines with 1 GB each.
    fn favours(reason: Reason, giver: Load, rate: f32, receiver: Load) -> bool {
        let mut loads = Loads::default();
        (10..110).map(|number| load(number, 0.0, GB)).chain([giver]).for_each(|load| loads.hear(load));
        let scale = Scale::new(&loads, &roster(3), &Limits::default());
        scale.favours(&MoveProposal { reason, giver, rate, bytes: 1e6 }, &receiver)
    }

    #[test]
    fn no_move_for_load_invites_the_move_back() {
        let rates = || (0..40).map(|step| step as f32 * 500.0);
        for reason in [Reason::Spread, Reason::Gather] {
            let mut moves = 0;
            for (here, there) in rates().flat_map(|here| rates().map(move |there| (here, there))) {
                for rate in rates().filter(|&rate| 0.0 < rate && rate <= here) {
                    if favours(reason, load(1, here, GB), rate, load(2, there, GB)) {
                        moves += 1;
                        assert!(!favours(reason, load(2, there + rate, GB), rate, load(1, here - rate, GB)));
                    }
                }
            }
            assert!(moves > 0);
        }
    }

    #[test]
    fn cold_data_moves_only_from_the_overfull_or_to_the_underfull() {
        let moves =
            |from: f32, to: f32| favours(Reason::Fuller, load(1, 0.0, from * GB), 0.0, load(2, 0.0, to * GB));
        assert_eq!([moves(1.12, 0.85), moves(1.25, 0.95), moves(1.02, 0.5)], [false, true, true]);
    }

    #[test]
    fn what_edges_will_even_out_by_moving_on_is_not_copied() {
        let giver = load(1, 20_000.0, 1.25 * GB);
        let giver = Load { burden: MachineLoad { growth: 1e6, ..giver.burden }, ..giver };
        let moves =
            |has_edges| favours(Reason::Fuller, Load { has_edges, ..giver }, 0.0, load(2, 0.0, 0.95 * GB));
        assert_eq!([moves(true), moves(false)], [false, true]);
    }
}
