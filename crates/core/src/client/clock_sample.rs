//! A client's estimate of the cluster's clock, by which it tells a machine when it will stop waiting.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::GroupId;
use rightlink_wire::{Reading, Run, Stamp};

use super::connections::Peer;
use crate::Time;

/// The margin for a machine whose clock lags is a tenth of the time that is left, and at most this.
const LARGEST_MARGIN: Duration = Duration::from_millis(250);
/// Clocks drift apart, so no deadline is reckoned from an older stamp if there is another.
const SAMPLE_LIFE: Duration = Duration::from_secs(60);
/// No write lives so long after the stamp from which its deadline was reckoned.
const MEMORY: Duration = Duration::from_secs(600);

/// The machine to which a request goes, and the group that it names.
pub type Destination = (Peer, Option<GroupId>);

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

/// What the client knows of one run's clock.
struct Known {
    latest: Sample,
    /// A reading that the clock had not passed. An answer that was held up, as by a pause of the client, does not lower it.
    ceiling: Sample,
    told_by: Peer,
}

/// The latest stamp of all, and that of each run which an open connection has named.
#[derive(Default)]
pub struct ClockSamples {
    latest: Option<Sample>,
    by_run: BTreeMap<u64, Known>,
    /// The run that last answered there. Each shard of a node has its own, and the group that a request names picks the shard.
    runs: BTreeMap<Destination, Run>,
}

impl ClockSamples {
    /// Takes a stamp. If its `request` is still awaited, that says where and when it was sent.
    pub fn hear(&mut self, now: Time, reading: Reading, request: Option<(Destination, Time)>) {
        let latest = Sample { reading, came: now };
        self.latest = Some(latest);
        let Some((destination @ (told_by, _), sent)) = request else { return };
        let highest = later(reading, now - sent).stamp;
        let known = self.by_run.get(&reading.run.0).map(|known| known.ceiling.at(now).stamp);
        if known.is_none() {
            self.by_run.retain(|_, known| now - known.latest.came < MEMORY);
        }
        let stamp = known.unwrap_or(highest).clamp(reading.stamp, highest);
        let ceiling = Sample { reading: Reading { stamp, ..reading }, came: now };
        self.by_run.insert(reading.run.0, Known { latest, ceiling, told_by });
        self.runs.insert(destination, reading.run);
    }

    pub fn forget(&mut self, peer: Peer) {
        self.by_run.retain(|_, known| known.told_by != peer);
        self.runs.retain(|&(at, _), _| at != peer);
    }

    pub fn latest(&self) -> Option<Reading> {
        self.latest.map(|sample| sample.reading)
    }

    /// Returns the deadline of a write whose sender waits until `end`.
    pub fn deadline(&self, now: Time, end: Time, to: Destination) -> Option<Reading> {
        self.sample_of(now, to).or(self.latest).map(|sample| not_after(sample.at(now), end - now))
    }

    /// Restates another's deadline in the run that answers at `to`, since that may know no other. It never gets later.
    pub fn restate(&self, now: Time, deadline: Reading, to: Destination) -> Reading {
        if let Some(theirs) = self.sample_of(now, to).filter(|sample| sample.reading.run != deadline.run)
            && let Some(source) = self.by_run.get(&deadline.run.0)
        {
            let theirs = theirs.at(now);
            let lag = source.ceiling.at(now).stamp.0.saturating_sub(theirs.stamp.0);
            return Reading { stamp: Stamp(deadline.stamp.0.saturating_sub(lag)), run: theirs.run };
        }
        deadline
    }

    /// Whether the deadline is known to lie ahead by the clock at `to`, which may have leapt since the deadline was reckoned.
    pub fn is_ahead(&self, now: Time, deadline: Reading, to: Destination) -> bool {
        let deadline = self.restate(now, deadline, to);
        let theirs = self.sample_of(now, to).map(|sample| sample.at(now));
        theirs.is_some_and(|theirs| theirs.run == deadline.run && theirs.stamp < deadline.stamp)
    }

    fn sample_of(&self, now: Time, destination: Destination) -> Option<Sample> {
        let of_same_node =
            || self.runs.range((destination.0, None)..).next().filter(|(at, _)| at.0 == destination.0);
        let (_, run) = self.runs.get_key_value(&destination).or_else(of_same_node)?;
        Some(self.by_run.get(&run.0)?.latest).filter(|sample| now - sample.came < SAMPLE_LIFE)
    }
}
