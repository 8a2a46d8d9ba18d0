//! What was measured, in a form that adds up across threads and across generators.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::GroupId;
use serde::{Deserialize, Serialize};

use crate::driver::Cause;
use crate::workload::Kind;

pub const WINDOW: Duration = Duration::from_secs(10);
/// A sudden load is judged by its first seconds apart.
pub const OPENING: Duration = Duration::from_secs(2);
pub const TICK: Duration = Duration::from_millis(100);
const MAX_EXAMPLES: usize = 5;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    /// By when the operations were due.
    pub windows: Vec<ByKind>,
    /// Those that were due within the [`OPENING`].
    #[serde(default)]
    pub opening: ByKind,
    pub busiest_depot: ByKind,
    /// By when they ended.
    pub ticks: Vec<Tick>,
    /// By the second in which each request was sent, and timed from then. Timed from when it was due, a request
    /// for a healthy group would bear the wait of the one before it.
    #[serde(default)]
    pub groups: BTreeMap<GroupId, Vec<Latencies>>,
    pub hops: Histogram,
    /// How late the generator itself was in noticing that an operation was due.
    pub lag_micros: Histogram,
    /// How long after it was due each refused operation was known to be refused.
    #[serde(default)]
    pub refusal_micros: Histogram,
    #[serde(default)]
    pub errors_by_cause: BTreeMap<Cause, u64>,
    pub root_restarts: u64,
    pub wrong_answers: u64,
    pub max_stall: Duration,
    /// From the start until the last answer, and at least the duration that was asked for.
    pub elapsed: Duration,
    pub wrong_examples: Vec<String>,
    pub error_examples: Vec<String>,
    pub read_back: Option<ReadBack>,
}

/// What was read after the measurement. What was wrong with it counts among the run's wrong answers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadBack {
    /// The keys to which a write was acknowledged.
    pub written: u64,
    /// Those of them that the run inserted. The others are preloaded keys that it overwrote.
    pub inserted: u64,
    /// The inserts whose outcome was unknown.
    pub in_doubt: u64,
    /// Those of them that took effect. The store has grown by these and `inserted`.
    pub in_doubt_found: u64,
    /// The rows of the scans over the preload.
    pub sampled: u64,
    pub seconds: f64,
    /// Why it is incomplete, if it is.
    pub gave_up: Option<String>,
}

/// Indexed by [`Kind`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ByKind(pub [Latencies; 3]);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Latencies {
    /// Failed operations are among them.
    pub micros: Histogram,
    pub errors: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Tick {
    pub answered: u64,
    pub errors: u64,
    pub slowest: Duration,
}

/// One operation that has ended.
pub struct Sample {
    pub kind: Kind,
    pub at_busiest_depot: bool,
    pub due: Duration,
    pub ended: Duration,
    pub latency: Duration,
    pub failed: bool,
}

impl Tally {
    pub fn record(&mut self, sample: &Sample) {
        grown(&mut self.windows, (sample.due.as_secs() / WINDOW.as_secs()) as usize).record(sample);
        if sample.due < OPENING {
            self.opening.record(sample);
        }
        if sample.at_busiest_depot {
            self.busiest_depot.record(sample);
        }
        let tick =
            grown(&mut self.ticks, (sample.ended.as_millis() as u64 / TICK.as_millis() as u64) as usize);
        if sample.failed {
            tick.errors += 1;
        } else {
            tick.answered += 1;
            tick.slowest = tick.slowest.max(sample.latency);
        }
    }

    pub fn record_group(&mut self, group: GroupId, sent: Duration, latency: Duration, failed: bool) {
        grown(self.groups.entry(group).or_default(), sent.as_secs() as usize).record(latency, failed);
    }

    pub fn count_failure(&mut self, cause: Cause) {
        *self.errors_by_cause.entry(cause).or_default() += 1;
    }

    pub fn record_wrong(&mut self, wrong: &str) {
        self.wrong_answers += 1;
        keep_example(&mut self.wrong_examples, wrong);
    }

    pub fn merge(mut self, other: Tally) -> Tally {
        for (index, window) in other.windows.iter().enumerate() {
            grown(&mut self.windows, index).add(window);
        }
        for (index, theirs) in other.ticks.iter().enumerate() {
            let tick = grown(&mut self.ticks, index);
            tick.answered += theirs.answered;
            tick.errors += theirs.errors;
            tick.slowest = tick.slowest.max(theirs.slowest);
        }
        for (&group, seconds) in &other.groups {
            for (index, theirs) in seconds.iter().enumerate() {
                grown(self.groups.entry(group).or_default(), index).add(theirs);
            }
        }
        for (&cause, count) in &other.errors_by_cause {
            *self.errors_by_cause.entry(cause).or_default() += count;
        }
        self.opening.add(&other.opening);
        self.busiest_depot.add(&other.busiest_depot);
        self.hops.add(&other.hops);
        self.lag_micros.add(&other.lag_micros);
        self.refusal_micros.add(&other.refusal_micros);
        self.root_restarts += other.root_restarts;
        self.wrong_answers += other.wrong_answers;
        self.max_stall = self.max_stall.max(other.max_stall);
        self.elapsed = self.elapsed.max(other.elapsed);
        other.wrong_examples.iter().for_each(|example| keep_example(&mut self.wrong_examples, example));
        other.error_examples.iter().for_each(|example| keep_example(&mut self.error_examples, example));
        if let Some(theirs) = other.read_back {
            let ours = self.read_back.get_or_insert_default();
            ours.written += theirs.written;
            ours.inserted += theirs.inserted;
            ours.in_doubt += theirs.in_doubt;
            ours.in_doubt_found += theirs.in_doubt_found;
            ours.sampled += theirs.sampled;
            ours.seconds = ours.seconds.max(theirs.seconds);
            ours.gave_up = ours.gave_up.take().or(theirs.gave_up);
        }
        self
    }
}

pub fn keep_example(examples: &mut Vec<String>, example: &(impl ToString + ?Sized)) {
    if examples.len() < MAX_EXAMPLES {
        let example = example.to_string();
        if !examples.contains(&example) {
            examples.push(example);
        }
    }
}

fn grown<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if items.len() <= index {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}

impl ByKind {
    fn record(&mut self, sample: &Sample) {
        self.0[sample.kind as usize].record(sample.latency, sample.failed);
    }

    pub fn add(&mut self, other: &ByKind) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| ours.add(theirs));
    }

    /// Returns these operations without a `part` of them.
    pub fn without(mut self, part: &ByKind) -> ByKind {
        for (ours, theirs) in self.0.iter_mut().zip(&part.0) {
            ours.micros.0.subtract(&theirs.micros.0).expect("it is a part of these");
            ours.errors -= theirs.errors;
        }
        self
    }
}

impl Latencies {
    fn record(&mut self, latency: Duration, failed: bool) {
        self.micros.record(latency.as_micros() as u64);
        self.errors += u64::from(failed);
    }

    fn add(&mut self, other: &Latencies) {
        self.micros.add(&other.micros);
        self.errors += other.errors;
    }
}

/// Accurate to 1%, and rounding up. Saved as pairs of a value and a count.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Histogram(pub hdrhistogram::Histogram<u64>);

impl Histogram {
    pub fn record(&mut self, value: u64) {
        self.0.record(value).expect("the histogram grows as needed");
    }

    fn add(&mut self, other: &Histogram) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }
}

impl Default for Histogram {
    fn default() -> Histogram {
        Histogram(hdrhistogram::Histogram::new(2).expect("two digits are allowed"))
    }
}

impl From<Vec<(u64, u64)>> for Histogram {
    fn from(counts: Vec<(u64, u64)>) -> Histogram {
        let mut histogram = Histogram::default();
        for (value, count) in counts {
            histogram.0.record_n(value.min(u64::MAX / 4), count).expect("the histogram grows as needed");
        }
        histogram
    }
}

impl From<Histogram> for Vec<(u64, u64)> {
    fn from(histogram: Histogram) -> Vec<(u64, u64)> {
        histogram.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}
