//! The figures of a run, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use rightlink_tree::GroupId;
use serde::Serialize;

use crate::driver::Cause;
pub use crate::tally::ReadBack;
use crate::tally::{ByKind, Histogram, Latencies, TICK, Tally, WINDOW};

/// A refusal that comes within this time is counted as early.
const EARLY_MICROS: u64 = 250_000;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Operations that were answered, a second.
    pub achieved_rate: f64,
    #[serde(flatten)]
    pub overall: Breakdown,
    pub wrong_answers: u64,
    /// The longest that any scanner went without an answer while it had a request due.
    pub max_stall_ms: f64,
    pub hops_mean: f64,
    pub hops_p99: u64,
    pub hops_max: u64,
    pub root_restarts: u64,
    /// Part of every latency. If it is not small, the generator needs more cores.
    pub generator_lag_p99_ms: f64,
    pub refusals: Refusals,
    pub errors_by_cause: BTreeMap<Cause, u64>,
    pub busiest_depot: Breakdown,
    /// The first two seconds, and all the others.
    pub opening: Figures,
    pub after_opening: Figures,
    pub windows: Vec<Window>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub timeline: Vec<Moment>,
    /// With the timeline: each group's requests, by the second in which they were sent, and timed from then.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub groups: BTreeMap<GroupId, Vec<Figures>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub preload: Option<Preloaded>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub read_back: Option<ReadBack>,
    pub wrong_examples: Vec<String>,
    pub error_examples: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Breakdown {
    /// The counts are totals, and each percentile is that of the worst kind.
    #[serde(flatten)]
    pub worst: Figures,
    pub by_kind: Kinds,
}

#[derive(Clone, Debug, Serialize)]
pub struct Kinds {
    pub insert: Figures,
    pub lookup: Figures,
    pub scan: Figures,
}

/// A failed operation counts among the latencies, as no less than the timeout.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Figures {
    pub operations: u64,
    pub errors: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    /// The 99th percentile of the operations that did not fail.
    pub served_p99_ms: f64,
}

/// The failed operations that certainly changed nothing, and how long after they were due that was known.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Refusals {
    pub count: u64,
    /// Those that took at most 250 ms.
    pub early: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Window {
    pub start_s: u64,
    #[serde(flatten)]
    pub figures: Breakdown,
}

/// The operations that ended in one tenth of a second.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Moment {
    pub start_ms: u64,
    pub answered: u64,
    pub errors: u64,
    pub slowest_ms: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Preloaded {
    pub records: u64,
    pub seconds: f64,
}

impl Report {
    pub(crate) fn new(tally: Tally, timeline: bool, preload: Option<Preloaded>) -> Report {
        let mut total = ByKind::default();
        tally.windows.iter().for_each(|window| total.add(window));
        let overall = Breakdown::of(&total);
        let answered = overall.worst.operations - overall.worst.errors;
        let windows = (0..).zip(&tally.windows);
        let moments = (0..).zip(if timeline { &tally.ticks[..] } else { &[] }).map(|(index, tick)| Moment {
            start_ms: index * TICK.as_millis() as u64,
            answered: tick.answered,
            errors: tick.errors,
            slowest_ms: millis(tick.slowest),
        });
        let groups = tally.groups.iter();
        Report {
            achieved_rate: (answered as f64 / tally.elapsed.as_secs_f64().max(1e-9) * 10.0).round() / 10.0,
            overall,
            wrong_answers: tally.wrong_answers,
            max_stall_ms: millis(tally.max_stall),
            hops_mean: (tally.hops.0.mean() * 1e4).round() / 1e4,
            hops_p99: tally.hops.0.value_at_quantile(0.99),
            hops_max: tally.hops.0.max(),
            root_restarts: tally.root_restarts,
            generator_lag_p99_ms: quantile_ms(&tally.lag_micros, 0.99),
            refusals: Refusals {
                count: tally.refusal_micros.0.len(),
                early: tally.refusal_micros.0.count_between(0, EARLY_MICROS),
                p50_ms: quantile_ms(&tally.refusal_micros, 0.5),
                p99_ms: quantile_ms(&tally.refusal_micros, 0.99),
            },
            errors_by_cause: tally.errors_by_cause,
            busiest_depot: Breakdown::of(&tally.busiest_depot),
            opening: Breakdown::of(&tally.opening).worst,
            after_opening: Breakdown::of(&total.without(&tally.opening)).worst,
            windows: windows
                .map(|(index, window)| Window {
                    start_s: index * WINDOW.as_secs(),
                    figures: Breakdown::of(window),
                })
                .collect(),
            timeline: moments.collect(),
            groups: groups
                .map(|(&group, seconds)| (group, seconds.iter().map(Figures::of).collect()))
                .collect(),
            preload,
            read_back: tally.read_back,
            wrong_examples: tally.wrong_examples,
            error_examples: tally.error_examples,
        }
    }
}

impl Breakdown {
    fn of(kinds: &ByKind) -> Breakdown {
        let [insert, lookup, scan] = kinds.0.each_ref().map(Figures::of);
        Breakdown { worst: insert.worse(lookup).worse(scan), by_kind: Kinds { insert, lookup, scan } }
    }
}

impl Figures {
    fn of(latencies: &Latencies) -> Figures {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|q| quantile_ms(&latencies.micros, q));
        let (operations, errors) = (latencies.micros.0.len(), latencies.errors);
        // Failures count as the timeout or more, so the operations that were served are the quickest.
        let served = (operations - errors) as f64 / operations.max(1) as f64;
        Figures {
            operations,
            errors,
            p50_ms,
            p99_ms,
            p999_ms,
            max_ms,
            served_p99_ms: if served > 0.0 { quantile_ms(&latencies.micros, 0.99 * served) } else { 0.0 },
        }
    }

    fn worse(self, other: Figures) -> Figures {
        Figures {
            operations: self.operations + other.operations,
            errors: self.errors + other.errors,
            p50_ms: self.p50_ms.max(other.p50_ms),
            p99_ms: self.p99_ms.max(other.p99_ms),
            p999_ms: self.p999_ms.max(other.p999_ms),
            max_ms: self.max_ms.max(other.max_ms),
            served_p99_ms: self.served_p99_ms.max(other.served_p99_ms),
        }
    }
}

fn quantile_ms(micros: &Histogram, quantile: f64) -> f64 {
    micros.0.value_at_quantile(quantile) as f64 / 1000.0
}

fn millis(span: Duration) -> f64 {
    span.as_micros() as f64 / 1000.0
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Figures { operations, errors, p50_ms, p99_ms, p999_ms, max_ms, .. } = self;
        write!(f, "{operations:>12}{errors:>9}{p50_ms:>10.2}{p99_ms:>10.2}{p999_ms:>10.2}{max_ms:>10.2}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(Preloaded { records, seconds }) = self.preload {
            write!(f, "preloaded {records} records in {seconds:.1} s")?;
            if self.windows.is_empty() && self.read_back.is_none() && self.wrong_answers == 0 {
                return Ok(());
            }
            writeln!(f, "\n")?;
        }
        writeln!(f, "{:14}  operations   errors    p50 ms    p99 ms  p99.9 ms    max ms", "")?;
        let Kinds { insert, lookup, scan } = &self.overall.by_kind;
        for (name, figures) in [("inserts", insert), ("lookups", lookup), ("scans", scan)] {
            writeln!(f, "{name:14}{figures}")?;
        }
        writeln!(f, "{:14}{}", "busiest depot", self.busiest_depot.worst)?;
        for window in &self.windows {
            writeln!(f, "{:14}{}", format!("from {} s", window.start_s), window.figures.worst)?;
        }
        for Moment { start_ms, answered, errors, slowest_ms } in &self.timeline {
            writeln!(
                f,
                "{:14}{:>12}{errors:>9}{slowest_ms:>40.2}",
                format!("at {start_ms} ms"),
                answered + errors
            )?;
        }
        writeln!(f, "\n{:.0} operations a second, {} wrong answers", self.achieved_rate, self.wrong_answers)?;
        writeln!(
            f,
            "longest stall {:.1} ms, generator's own lag {:.2} ms (p99)",
            self.max_stall_ms, self.generator_lag_p99_ms
        )?;
        if let Refusals { count: count @ 1.., early, .. } = self.refusals {
            let p99 = self.overall.worst.served_p99_ms;
            writeln!(f, "{count} refused, {early} of them early; p99 of those served {p99:.2} ms")?;
        }
        self.errors_by_cause.iter().try_for_each(|(cause, count)| writeln!(f, "{count} {cause}"))?;
        write!(
            f,
            "{:.3} hops (p99 {}), {} restarts from the root",
            self.hops_mean, self.hops_p99, self.root_restarts
        )?;
        if let Some(ReadBack { written, sampled, seconds, .. }) = &self.read_back {
            write!(
                f,
                "\nread back {written} written keys and {sampled} rows of the preload in {seconds:.1} s"
            )?;
        }
        self.error_examples.iter().try_for_each(|example| write!(f, "\nerror: {example}"))?;
        self.wrong_examples.iter().try_for_each(|example| write!(f, "\nWRONG: {example}"))
    }
}
