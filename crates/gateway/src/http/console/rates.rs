//! What happened between two censuses, for each second.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_census::{Census, counters_by_name};
use rightlink_protocol::traffic::{Kind, LATENCY_BOUNDS_MICROS, MOST_HOPS};
use rightlink_wire::FailureKind;

#[derive(Default)]
pub struct Rates {
    pub counters: BTreeMap<String, f64>,
    pub latencies: [Spread; Kind::ALL.len()],
    pub hops: [f64; MOST_HOPS + 1],
    pub failures: BTreeMap<FailureKind, f64>,
}

/// Requests in each bucket of latency.
#[derive(Default)]
pub struct Spread([f64; LATENCY_BOUNDS_MICROS.len() + 1]);

impl Rates {
    /// Machine by machine, since the sums would fall when one dies or begins to count again.
    pub fn between(earlier: &Census, later: &Census, span: Duration) -> Rates {
        let rate = |before: u64, after: u64| after.saturating_sub(before) as f64 / span.as_secs_f64();
        let add_each = |sums: &mut [f64], before: &[u64], after: &[u64]| {
            sums.iter_mut().zip(before).zip(after).for_each(|((sum, &b), &a)| *sum += rate(b, a));
        };
        let mut rates = Rates::default();
        for after in later.up() {
            let Some(before) = earlier.status(after.machine) else { continue };
            for ((name, b), (_, a)) in
                counters_by_name(&before.counters).zip(counters_by_name(&after.counters))
            {
                *rates.counters.entry(name).or_default() += rate(b, a);
            }
            let (before, after) = (&before.traffic, &after.traffic);
            for (kind, spread) in rates.latencies.iter_mut().enumerate() {
                add_each(&mut spread.0, &before.latencies[kind].buckets, &after.latencies[kind].buckets);
            }
            add_each(&mut rates.hops, &before.hops, &after.hops);
            for (&kind, &count) in &after.failures {
                *rates.failures.entry(kind).or_default() +=
                    rate(*before.failures.get(&kind).unwrap_or(&0), count);
            }
        }
        rates
    }
}

impl Spread {
    pub fn requests(&self) -> f64 {
        self.0.iter().sum()
    }

    /// As Prometheus would have it: requests are taken to be spread evenly over their bucket, and those beyond
    /// the last bound to lie on it.
    pub fn quantile_micros(&self, quantile: f64) -> Option<f64> {
        let mut rank = Some(quantile * self.requests()).filter(|&rank| rank > 0.0)?;
        let mut low = 0.0;
        for (requests, high) in self.0.into_iter().zip(LATENCY_BOUNDS_MICROS.map(|bound| bound as f64)) {
            if rank <= requests {
                return Some(low + (high - low) * rank / requests);
            }
            (rank, low) = (rank - requests, high);
        }
        Some(low)
    }
}

#[test]
fn a_quantile_lies_within_its_bucket() {
    let mut spread = Spread::default();
    assert_eq!(spread.quantile_micros(0.5), None);
    (spread.0[1], spread.0[6], spread.0[LATENCY_BOUNDS_MICROS.len()]) = (50.0, 40.0, 10.0);
    let at = |quantile| spread.quantile_micros(quantile).unwrap().round();
    assert_eq!([0.25, 0.5, 0.7, 0.99].map(at), [150.0, 200.0, 1500.0, 5_000_000.0]);
}
