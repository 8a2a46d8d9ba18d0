//! A client's estimate of the cluster's clock, by which it tells a machine when it will stop waiting.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_wire::{Reading, Run, Stamp};

use super::connections::Peer;
use crate::Time;

/// The margin for a machine whose clock lags is a tenth of the time that is left, and at most this.
const LARGEST_MARGIN: Duration = Duration::from_millis(250);

/// Returns a reading that the clock will have passed after `time_left`, given one that it has reached by `now`.
pub fn not_after(now: Reading, time_left: Duration) -> Reading {
    later(now, time_left - (time_left / 10).min(LARGEST_MARGIN))
}

fn later(reading: Reading, span: Duration) -> Reading {
    Reading { stamp: Stamp(reading.stamp.0.saturating_add(span.as_millis() as u64)), ..reading }
}

#[derive(Clone, Copy)]
struct Sample {
    reading: Reading,
    came: Time,
}

impl Sample {
    /// The stamp was read before it came, so any delay only makes the result earlier.
    fn at(self, now: Time) -> Reading {
        later(self.reading, now - self.came)
    }
}

/// The latest stamp of all, and that of each open connection.
#[derive(Default)]
pub struct ClockSamples {
    latest: Option<Sample>,
    by_peer: BTreeMap<Peer, Sample>,
}

impl ClockSamples {
    pub fn hear(&mut self, now: Time, peer: Peer, reading: Reading) {
        let sample = Sample { reading, came: now };
        self.latest = Some(sample);
        self.by_peer.insert(peer, sample);
    }

    pub fn forget(&mut self, peer: Peer) {
        self.by_peer.remove(&peer);
    }

    pub fn latest(&self) -> Option<Reading> {
        self.latest.map(|sample| sample.reading)
    }

    /// Returns the deadline of a write whose sender waits until `end`.
    pub fn deadline(&self, now: Time, end: Time) -> Option<Reading> {
        self.latest.map(|sample| not_after(sample.at(now), end - now))
    }

    /// Restates a deadline in the run that `peer` has named, since it may know no other. The deadline never gets later.
    pub fn restate(&self, now: Time, deadline: Reading, peer: Peer) -> Reading {
        if let Some(theirs) = self.by_peer.get(&peer).filter(|sample| sample.reading.run != deadline.run)
            && let Some(source) = self.read(now, deadline.run)
        {
            let theirs = theirs.at(now);
            let lag = source.0.saturating_sub(theirs.stamp.0);
            return Reading { stamp: Stamp(deadline.stamp.0.saturating_sub(lag)), run: theirs.run };
        }
        deadline
    }

    /// Whether the deadline is known to lie ahead.
    pub fn is_ahead(&self, now: Time, deadline: Reading) -> bool {
        self.read(now, deadline.run).is_some_and(|stamp| stamp < deadline.stamp)
    }

    fn read(&self, now: Time, run: Run) -> Option<Stamp> {
        let mut samples = self.latest.iter().chain(self.by_peer.values());
        samples.find(|sample| sample.reading.run == run).map(|sample| sample.at(now).stamp)
    }
}
