//! How busy and how full the groups are, as far as gossip has told this machine.

use std::collections::BTreeMap;

use rightlink_tree::GroupId;
use rightlink_wire::Stamp;
use serde::{Deserialize, Serialize};

use crate::MachineId;

/// A report older than this, in milliseconds, is of a group that may have lost its leader.
const REPORT_LIFE: u64 = 5_000;
const REPORTS_A_GOSSIP: usize = 24;
/// How much being fuller than the mean counts against being busier.
const FULLNESS_WEIGHT: f64 = 0.5;
/// The least gain, as a share of the mean, for which anything is moved.
const WORTHWHILE: f64 = 0.12;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Load {
    pub group: GroupId,
    pub leader: MachineId,
    /// Requests a second, to the group and to all the groups that its leader leads.
    pub rate: u64,
    pub machine_rate: u64,
    pub bytes: u64,
    pub stamp: Stamp,
}

/// Why a giver offers a run: its own load, and the requests a second that would go with the run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bid {
    pub giver: Load,
    pub rate: u64,
}

#[derive(Default)]
pub struct Loads {
    by_group: BTreeMap<GroupId, Load>,
}

impl Load {
    /// As it would be with `rate` more requests a second, or fewer.
    pub fn shifted(mut self, rate: i64) -> Load {
        self.rate = self.rate.saturating_add_signed(rate);
        self.machine_rate = self.machine_rate.saturating_add_signed(rate);
        self
    }
}

impl Loads {
    pub fn hear(&mut self, load: Load) {
        let known = self.by_group.entry(load.group).or_insert(load);
        if load.stamp >= known.stamp {
            *known = load;
        }
    }

    pub fn expire(&mut self, now: Stamp) {
        self.by_group.retain(|_, load| load.stamp.0 + REPORT_LIFE > now.0);
    }

    pub fn get(&self, group: GroupId) -> Option<Load> {
        self.by_group.get(&group).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = Load> {
        self.by_group.values().copied()
    }

    /// The reports to pass on: this machine's own, and some of the others.
    pub fn sample(&self, me: MachineId, rng: &mut fastrand::Rng) -> Vec<Load> {
        let mut sample = rng.choose_multiple(self.iter().filter(|load| load.leader != me), REPORTS_A_GOSSIP);
        sample.extend(self.iter().filter(|load| load.leader == me));
        sample
    }

    /// A yardstick for comparing groups. Differences of less than `slack_bytes` hardly count.
    pub fn scale(&self, slack_bytes: u64) -> Scale {
        let mean =
            |of: fn(Load) -> u64| self.iter().map(of).sum::<u64>() as f64 / self.by_group.len().max(1) as f64;
        Scale {
            rate: mean(|load| load.rate).max(1.0),
            machine_rate: mean(|load| load.machine_rate).max(1.0),
            bytes: mean(|load| load.bytes) + slack_bytes as f64,
        }
    }
}

/// The means over the known groups.
pub struct Scale {
    rate: f64,
    machine_rate: f64,
    bytes: f64,
}

impl Scale {
    pub fn pressure(&self, load: &Load) -> f64 {
        let busy = (load.rate as f64 / self.rate + load.machine_rate as f64 / self.machine_rate) / 2.0;
        busy + FULLNESS_WEIGHT * load.bytes as f64 / self.bytes
    }

    /// Whether the receiver, with the run, would be under clearly less pressure than the giver is now.
    /// Every such move lowers the greater of the two, so nothing moves back and forth.
    pub fn favours(&self, bid: &Bid, receiver: &Load) -> bool {
        let mut after = receiver.shifted(bid.rate as i64);
        if receiver.leader == bid.giver.leader {
            after.machine_rate = bid.giver.machine_rate;
        }
        // Rates are counts over a short window, so low ones are noisy.
        let noise = 4.0 / self.rate.sqrt();
        self.pressure(&bid.giver) - self.pressure(&after) > WORTHWHILE + noise
    }
}
