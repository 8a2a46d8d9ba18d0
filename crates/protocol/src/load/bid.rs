//! When a move is worth making. The giver asks this of the reports that it has heard, and the receiver asks
//! again with its own figures, as only it knows what it has promised to other givers.

use serde::{Deserialize, Serialize};

use super::{Load, Loads};
use crate::roster::Settings;

/// A move must leave the receiver under less strain than the giver is under now, by this part of it.
/// So each lowers the greater of two strains by a clear step, and none invites the move back.
const GAIN: f32 = 0.1;
/// Rates are counts, and may be off by this many times their square root.
const NOISE: f32 = 3.0;
/// One machine's groups are kept within about this factor of each other, so that if it fails, its load does
/// not all fall on one successor. That is worth moving an edge for, but not copying leaves.
const LOPSIDED: f32 = 2.0;
/// An edge with more than this many times a machine's mean rate fills whichever disks it is on.
const HEAVY: f32 = 1.2;
/// One with more than this many belongs on a machine with more cores, if there is any.
const HOT: f32 = 3.0;
/// Fullness, as a multiple of the mean: at which a heavy edge moves on, and beyond which cold data moves.
const FILLED: f32 = 1.1;
const OVERFULL: f32 = 1.15;
const UNDERFULL: f32 = 0.8;
/// Differences of fewer leaves than this do not count as one machine being fuller.
const SLACK_LEAVES: usize = 2;
/// Cold data stays if the excess is no more than a machine takes in during so many seconds.
const OUTGROWN_IN: f32 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// The giver has more requests than the receiver.
    Busier,
    /// The run is a heavy edge, and has put its share of data on the giver's disks.
    Filled,
    /// The giver has more data than the receiver.
    Fuller,
    /// The run is an interior node, whose children have gone to the receiver.
    Following,
}

/// Why a giver offers a run, and what would go with it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bid {
    pub reason: Reason,
    pub giver: Load,
    /// Requests a second.
    pub rate: f32,
    pub bytes: f32,
}

impl Load {
    pub fn strain(&self) -> f32 {
        self.burden.strain_with(0.0)
    }
}

/// The means over the known groups.
pub struct Scale {
    machine_rate: f32,
    fullness: f32,
    growth: f32,
    slack_bytes: f32,
}

impl Scale {
    pub fn new(loads: &Loads, settings: &Settings) -> Scale {
        let limits = settings.leaf_limits();
        Scale {
            machine_rate: loads.mean(|load| load.burden.rate),
            fullness: loads.mean(|load| load.fullness),
            growth: loads.mean(|load| load.burden.growth).max(0.0),
            slack_bytes: (SLACK_LEAVES * limits.bytes.min(limits.records.saturating_mul(128))) as f32,
        }
    }

    pub fn favours(&self, bid: &Bid, receiver: &Load) -> bool {
        let (giver, advantage) = (&bid.giver, self.advantage(bid, receiver));
        let is_favoured = match bid.reason {
            Reason::Busier if receiver.leader == giver.leader => {
                bid.bytes == 0.0 && is_clear_gain(giver.rate, LOPSIDED * (receiver.rate + bid.rate))
            }
            Reason::Busier => {
                giver.strain() > self.machine_rate
                    && is_clear_gain(giver.strain(), receiver.burden.strain_with(bid.rate) / advantage)
                    && !(self.is_heavy(bid.rate) && self.is_filled(receiver) && advantage <= 1.0)
            }
            Reason::Filled => {
                // The receiver will pass on its own edges, which must be light enough for others to take.
                let has_time = receiver.burden.strain_with(bid.rate / 2.0) / advantage
                    < giver.burden.handicap * bid.rate * 1.1;
                self.is_heavy(bid.rate)
                    && self.is_filled(giver)
                    && receiver.fullness < self.fullness
                    && has_time
            }
            Reason::Fuller => self.is_clearly_fuller(giver, &receiver.shifted(0.0, bid.bytes)),
            Reason::Following => true,
        };
        is_favoured && receiver.is_open && receiver.group != giver.group
    }

    /// How many times as well as the giver the receiver would cope. Cores count only for the few busiest edges, since
    /// a large machine that took its share of all of them would fill its disk. An edge that is between heavy and hot
    /// stays on the kind of machine that has it.
    fn advantage(&self, bid: &Bid, receiver: &Load) -> f32 {
        let ratio = receiver.burden.cores / bid.giver.burden.cores;
        let counts_from = if ratio > 1.0 { HOT } else { HEAVY };
        if bid.rate > counts_from * self.machine_rate { ratio } else { 1.0 }
    }

    pub fn is_heavy(&self, rate: f32) -> bool {
        rate > HEAVY * self.machine_rate
    }

    pub fn relative_fullness(&self, load: &Load) -> f32 {
        load.fullness / self.fullness.max(1.0)
    }

    pub fn is_filled(&self, load: &Load) -> bool {
        load.fullness > FILLED * self.fullness + self.slack_bytes
    }

    fn is_clearly_fuller(&self, giver: &Load, receiver: &Load) -> bool {
        let slack = self.slack_bytes + OUTGROWN_IN * self.growth;
        let overfull = giver.fullness > OVERFULL * self.fullness + slack && receiver.fullness < self.fullness;
        let underfull =
            receiver.fullness < UNDERFULL * self.fullness - slack && giver.fullness > self.fullness;
        overfull || underfull
    }
}

/// Whether it is worth relieving a machine under strain `before` by putting another under `after`.
pub fn is_clear_gain(before: f32, after: f32) -> bool {
    before - after > (GAIN * before).hypot(NOISE * before.sqrt())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::Burden;
    use crate::load::tests::load;

    const GB: f32 = 1e9;

    /// Among ten machines with 10,000 requests a second and 1 GB each.
    fn favours(reason: Reason, giver: Load, rate: f32, receiver: Load) -> bool {
        let mut loads = Loads::default();
        (10..20).for_each(|number| loads.hear(load(number, 10_000.0, GB)));
        Scale::new(&loads, &Settings::default()).favours(&Bid { reason, giver, rate, bytes: 1e6 }, &receiver)
    }

    #[test]
    fn no_move_for_load_invites_the_move_back() {
        let rates = || (0..40).map(|step| step as f32 * 500.0);
        let mut moves = 0;
        for (here, there) in rates().flat_map(|here| rates().map(move |there| (here, there))) {
            for rate in rates().filter(|&rate| rate <= here) {
                if favours(Reason::Busier, load(1, here, GB), rate, load(2, there, GB)) {
                    moves += 1;
                    assert!(!favours(
                        Reason::Busier,
                        load(2, there + rate, GB),
                        rate,
                        load(1, here - rate, GB)
                    ));
                }
            }
        }
        assert!(moves > 0);
    }

    #[test]
    fn a_heavy_edge_moves_on_only_when_it_has_filled_its_machines() {
        let (rate, other) = (50_000.0, load(2, 10_000.0, 0.9 * GB));
        assert!(!favours(Reason::Busier, load(1, rate, GB), rate, load(2, 0.0, GB)));
        assert!(!favours(Reason::Filled, load(1, rate, GB), rate, other));
        assert!(favours(Reason::Filled, load(1, rate, 1.15 * GB), rate, other));
        assert!(!favours(Reason::Filled, load(1, rate, 1.15 * GB), rate, load(2, rate, 0.9 * GB)));
    }

    #[test]
    fn a_hot_edge_goes_to_a_larger_machine_and_stays_though_it_fills_it() {
        let large = |rate, fullness| {
            let load = load(2, rate, fullness);
            Load { burden: Burden { cores: 4.0, ..load.burden }, ..load }
        };
        assert!(favours(Reason::Busier, load(1, 50_000.0, GB), 50_000.0, large(10_000.0, 1.12 * GB)));
        assert!(!favours(Reason::Busier, load(1, 20_000.0, GB), 20_000.0, large(0.0, GB)));
        for reason in [Reason::Busier, Reason::Filled] {
            assert!(!favours(reason, large(90_000.0, 1.2 * GB), 50_000.0, load(1, 0.0, 0.9 * GB)));
        }
    }

    #[test]
    fn cold_data_moves_only_from_the_overfull_or_to_the_underfull() {
        let moves =
            |from: f32, to: f32| favours(Reason::Fuller, load(1, 0.0, from * GB), 0.0, load(2, 0.0, to * GB));
        assert_eq!([moves(1.12, 0.85), moves(1.25, 0.95), moves(1.02, 0.5)], [false, true, true]);
    }
}
