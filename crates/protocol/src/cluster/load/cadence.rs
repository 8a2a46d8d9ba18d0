//! A busy leader whose followers are far away begins its exchanges with them at a steady pace.
//!
//! An exchange costs the same wake-ups and packets however little it carries, and one with entries also costs two machines a
//! commit. A leader that began one for each packet from its clients would have many in flight, and spend most of its time on those.
//! So read rounds are half a round trip apart, and entries go with every second round. On average, that adds a quarter of a round
//! trip to a read and half of one to a write. `journal/light-nodes.md` has the figures.

use std::time::Duration;

use crate::Time;

/// A machine is busy if it leads so many requests a second. Each round then serves about ten or more.
pub const BATCHING_RATE: f32 = 10_000.0;
/// Followers that have ever answered sooner are as near as on one computer, where a round ends before the next is wanted.
const FAR: Duration = Duration::from_micros(380);
/// Fewer rounds than this allows would save next to nothing.
const LONGEST_PERIOD: Duration = Duration::from_millis(1);

/// The pace of all the groups that a machine leads, so that they share envelopes and commits.
#[derive(Default)]
pub struct Cadence {
    /// The least time between two rounds. It is zero unless the machine is busy and its followers are far.
    period: Duration,
    quickest_round: Option<Duration>,
    usual_round: Duration,
    round_at: Time,
    entry_at: Time,
}

impl Cadence {
    /// Notes how long a majority took to confirm a round that went without entries.
    pub fn handle_round(&mut self, took: Duration) {
        self.quickest_round = Some(self.quickest_round.map_or(took, |quickest| quickest.min(took)));
        self.usual_round = (7 * self.usual_round + took) / 8;
    }

    /// Sets the pace for a machine that leads this `rate` of requests.
    pub fn tick(&mut self, rate: f32) {
        let is_paced = rate >= BATCHING_RATE && self.quickest_round.is_some_and(|quickest| quickest >= FAR);
        self.period = if is_paced { (self.usual_round / 2).min(LONGEST_PERIOD) } else { Duration::ZERO };
    }

    /// Returns the time before which no further round begins.
    pub fn next_round_at(&self) -> Time {
        self.round_at + self.period
    }

    /// Lets a round begin `now`, or says when one may.
    pub fn admit_round(&mut self, now: Time) -> Result<(), Time> {
        admit(&mut self.round_at, self.period, now)
    }

    /// Lets an entry be proposed `now`, or says when it may at the latest. It waits a little for a round whose packet it can share.
    pub fn admit_entry(&mut self, now: Time) -> Result<(), Time> {
        let half_periods = if now == self.round_at { 3 } else { 5 };
        admit(&mut self.entry_at, half_periods * self.period / 2, now)
    }
}

fn admit(last: &mut Time, spacing: Duration, now: Time) -> Result<(), Time> {
    if now > *last && now < *last + spacing {
        return Err(*last + spacing);
    }
    *last = now;
    Ok(())
}
