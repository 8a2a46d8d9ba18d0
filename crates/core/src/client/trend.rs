//! Whether a client's backlog is growing, and how fast it is being served.
//!
//! The length is sampled only when an answer arrives. So a stall or a failover, however long, is a single step, and
//! only a cluster that keeps answering too slowly makes several steps upward in a row.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// The shortest time between two samples.
const SAMPLE_EVERY: Duration = Duration::from_millis(50);
/// A backlog is growing when this many samples in a row were each the greatest so far.
const STEPS: usize = 3;

/// The history of one backlog, from when something first had to wait until nothing does.
#[derive(Default)]
pub struct Trend {
    /// The samples that span the last [`STEPS`] steps, oldest first.
    samples: VecDeque<Sample>,
    served: u64,
    greatest: usize,
    /// How many samples in a row have raised `greatest`.
    rises: usize,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Time,
    unfinished: usize,
    served: u64,
}

impl Trend {
    /// Notes that a request was served, and returns whether that made a new sample. `unfinished` counts the waiting
    /// operations and those in flight together, so that sending a batch does not pass for a change.
    pub fn handle_served(&mut self, now: Time, unfinished: usize) -> bool {
        self.served += 1;
        if self.samples.back().is_some_and(|last| now - last.at < SAMPLE_EVERY) {
            return false;
        }
        // A caller that has a fixed number of operations under way reaches its greatest at once, and never rises.
        self.rises = if unfinished > self.greatest && !self.samples.is_empty() { self.rises + 1 } else { 0 };
        self.greatest = self.greatest.max(unfinished);
        if self.samples.len() > STEPS {
            self.samples.pop_front();
        }
        self.samples.push_back(Sample { at: now, unfinished, served: self.served });
        true
    }

    pub fn is_growing(&self) -> bool {
        self.rises >= STEPS
    }

    /// If the backlog has lately been shrinking, how many operations would be served in `span`. It goes by the quickest
    /// of the last steps, since any one of them may span a stall.
    pub fn would_serve(&self, span: Duration) -> Option<usize> {
        let (first, last) = (self.samples.front()?, self.samples.get(STEPS)?);
        let steps = self.samples.iter().zip(self.samples.iter().skip(1));
        let paces =
            steps.map(|(from, to)| (to.served - from.served) as f64 * span.div_duration_f64(to.at - from.at));
        let served = paces.fold(0.0, f64::max);
        (last.unfinished < first.unfinished).then_some(served as usize)
    }
}
