//! How much this machine carries, and how well it copes.
//!
//! Machines are compared by counting requests, since a count is steady where a thread's busy time is not:
//! the more that arrives, the larger the batches and the less each request costs. Busy time only corrects the
//! count. A machine that is short of time, with no more requests than others to show for it, takes on a
//! *handicap*, by which each of its requests weighs more.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Loads;
use crate::Time;

/// A thread that is less busy than this has time to spare, however it compares with others.
const STRAINED: f32 = 0.5;
const CLEARLY: f32 = 1.25;
const MAX_HANDICAP: f32 = 8.0;
/// For each reading. A handicap fades slowly, since load that returns to a weak machine must leave it again.
const HANDICAP_RISE: f32 = 1.15;
const HANDICAP_FADE: f32 = 1.02;
/// One thread runs the machine, and keeps only so many others busy.
const USEFUL_CORES: usize = 8;
const GROWTH_SPAN: Duration = Duration::from_secs(1);

/// One machine's figures, which its mates learn from its pulse and all others from gossip.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Burden {
    /// Requests a second, to all the groups that it leads.
    pub rate: f32,
    /// The share of the time in which its thread was running, or waiting for a core.
    pub busy: f32,
    pub handicap: f32,
    /// That it can put to use.
    pub cores: f32,
    /// Of all its replicas.
    pub bytes: f32,
    /// Bytes a second.
    pub growth: f32,
}

impl Default for Burden {
    fn default() -> Burden {
        Burden { rate: 0.0, busy: 0.0, handicap: 1.0, cores: 1.0, bytes: 0.0, growth: 0.0 }
    }
}

impl Burden {
    /// What it would have to bear with `rate` more requests a second.
    pub fn strain_with(&self, rate: f32) -> f32 {
        self.handicap * (self.rate + rate)
    }
}

#[derive(Default)]
pub struct Gauge {
    pub burden: Burden,
    weighed: Option<(Time, f32)>,
}

impl Gauge {
    pub fn weigh(&mut self, now: Time, bytes: usize) {
        self.burden.bytes = bytes as f32;
        let (at, before) = *self.weighed.get_or_insert((now, self.burden.bytes));
        if now - at >= GROWTH_SPAN {
            self.burden.growth = (self.burden.bytes - before) / (now - at).as_secs_f32();
            self.weighed = Some((now, self.burden.bytes));
        }
    }

    pub fn handle_cores(&mut self, cores: usize) {
        self.burden.cores = cores.clamp(1, USEFUL_CORES) as f32;
    }

    pub fn handle_busy(&mut self, busy: f32, loads: &Loads) {
        let own = &mut self.burden;
        own.busy = busy;
        let (mean_busy, mean_rate) =
            (loads.mean(|load| load.burden.busy), loads.mean(|load| load.burden.rate));
        // The machine with the busiest depot is short of time too, but it has the requests to show for it.
        let is_slow = busy * mean_rate > CLEARLY * mean_busy * own.rate;
        if busy > STRAINED.max(CLEARLY * mean_busy) && is_slow {
            own.handicap = (own.handicap * HANDICAP_RISE).min(MAX_HANDICAP);
        } else if busy < mean_busy.max(STRAINED / CLEARLY) {
            own.handicap = (own.handicap / HANDICAP_FADE).max(1.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::Load;
    use crate::load::tests::load;

    /// Among machines that are 30% busy with 1,000 requests a second.
    fn handicap_after(readings: &[(f32, f32)]) -> f32 {
        let (mut loads, mut gauge) = (Loads::default(), Gauge::default());
        for number in 1..=5 {
            let burden = Burden { rate: 1000.0, busy: 0.3, ..Burden::default() };
            loads.hear(Load { burden, ..load(number, 1000.0, 0.0) });
        }
        for &(rate, busy) in readings {
            gauge.burden.rate = rate;
            gauge.handle_busy(busy, &loads);
        }
        gauge.burden.handicap
    }

    #[test]
    fn only_a_machine_that_is_both_strained_and_slow_gets_a_handicap() {
        assert!(handicap_after(&[(1000.0, 0.9); 10]) > 3.0);
        assert_eq!(handicap_after(&[(5000.0, 0.9); 10]), 1.0);
        assert_eq!(handicap_after(&[(100.0, 0.4); 10]), 1.0);
    }

    #[test]
    fn a_handicap_fades_once_the_machine_has_time_to_spare() {
        assert_eq!(handicap_after(&[&[(1000.0, 0.9); 10][..], &[(300.0, 0.1); 100]].concat()), 1.0);
    }
}
