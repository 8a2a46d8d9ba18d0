//! A client's estimate of the cluster's clock, by which it tells a machine when it will stop waiting.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::GroupId;
use rightlink_wire::{Reading, Run, Stamp};

use crate::Time;
use crate::base::clock::{ROUNDING_MS, greatest_drift};

/// The margin for a machine whose clock runs slow is a tenth of the time that is left, and at most this.
const LARGEST_MARGIN: Duration = Duration::from_millis(250);
/// Clocks drift apart, so no deadline is reckoned from an older stamp if there is another.
const SAMPLE_LIFE: Duration = Duration::from_secs(60);
/// No write lives so long after the stamp from which its deadline was reckoned.
const MEMORY: Duration = Duration::from_secs(600);

/// The machine to which a request goes, and the group that it names.
pub type Destination<Peer> = (Peer, Option<GroupId>);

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
        let age = now - self.came;
        later(self.reading, age - greatest_drift(age))
    }

    /// Returns the most that the clock shows `now`, if it had not passed the reading at the time of the sample.
    fn at_most(self, now: Time) -> Stamp {
        let age = now - self.came;
        later(self.reading, age + greatest_drift(age)).stamp
    }
}

/// What the client knows of one run's clock.
struct Known<Peer> {
    latest: Sample,
    /// The stamp of the quickest answer, with the time at which its request was sent. The clock of a run never jumps, so this
    /// bounds every stamp of the run, including those that other routers have handed out.
    ceiling: Sample,
    told_by: Peer,
}

/// The latest stamp of all, and that of each run which an open connection has named.
pub struct ClockSamples<Peer> {
    /// It answers the latest request that has had an answer, which was sent at `asked_at`. So a proxy hands out no stamp
    /// from before its caller asked, and the caller's ceiling holds.
    latest: Option<Sample>,
    asked_at: Time,
    pruned_at: Time,
    /// Answers to requests from before this say nothing of the present. See [`ClockSamples::handle_gap`].
    gap_at: Option<Time>,
    by_run: BTreeMap<u64, Known<Peer>>,
    /// The run that last answered there. Each shard of a node has its own, and the group that a request names picks the shard.
    runs: BTreeMap<Destination<Peer>, Run>,
}

impl<Peer> Default for ClockSamples<Peer> {
    fn default() -> Self {
        ClockSamples {
            latest: None,
            asked_at: Time::default(),
            pruned_at: Time::default(),
            gap_at: None,
            by_run: BTreeMap::new(),
            runs: BTreeMap::new(),
        }
    }
}

impl<Peer: Copy + Ord> ClockSamples<Peer> {
    /// Takes a stamp. If its `request` is still awaited, that says where and when it was sent.
    pub fn hear(&mut self, now: Time, reading: Reading, request: Option<(Destination<Peer>, Time)>) {
        let latest = Sample { reading, came: now };
        let request = request.filter(|&(_, sent)| self.gap_at < Some(sent));
        let Some((destination @ (told_by, _), sent)) = request else {
            self.latest = self.latest.filter(|known| now - known.came < SAMPLE_LIFE).or(Some(latest));
            return;
        };
        if sent >= self.asked_at {
            (self.latest, self.asked_at) = (Some(latest), sent);
        }
        if now - self.pruned_at >= SAMPLE_LIFE {
            self.pruned_at = now;
            self.by_run.retain(|_, known| now - known.latest.came < MEMORY);
        }
        let new = Sample { reading, came: sent };
        let known = self.by_run.get(&reading.run.0).map(|known| known.ceiling);
        let ceiling = known.filter(|known| known.at_most(now) < new.at_most(now)).unwrap_or(new);
        self.by_run.insert(reading.run.0, Known { latest, ceiling, told_by });
        self.runs.insert(destination, reading.run);
    }

    /// Forgets everything, since the router cannot tell how old a sample from before a [gap](crate::base::gaps) is.
    pub fn handle_gap(&mut self, began: Time) {
        *self = ClockSamples { gap_at: Some(began), ..ClockSamples::default() };
    }

    pub fn forget(&mut self, peer: Peer) {
        self.by_run.retain(|_, known| known.told_by != peer);
        self.runs.retain(|&(at, _), _| at != peer);
    }

    pub fn latest(&self) -> Option<Reading> {
        self.latest.map(|sample| sample.reading)
    }

    /// Returns the deadline of a write whose sender waits until `end`.
    pub fn deadline(&self, now: Time, end: Time, to: Destination<Peer>) -> Option<Reading> {
        self.sample_of(now, to).or(self.latest).map(|sample| not_after(sample.at(now), end - now))
    }

    /// Restates another's deadline in the run that answers at `to`, since that may know no other. It never gets later.
    pub fn restate(&self, now: Time, deadline: Reading, to: Destination<Peer>) -> Reading {
        if let Some(theirs) = self.sample_of(now, to).filter(|sample| sample.reading.run != deadline.run)
            && let Some(source) = self.by_run.get(&deadline.run.0)
        {
            let theirs = theirs.at(now);
            let lag =
                source.ceiling.at_most(now).0.saturating_add(ROUNDING_MS).saturating_sub(theirs.stamp.0);
            return Reading { stamp: Stamp(deadline.stamp.0.saturating_sub(lag)), run: theirs.run };
        }
        deadline
    }

    /// Whether the deadline is known to lie ahead by the clock at `to`, which may have leapt since the deadline was reckoned.
    pub fn is_ahead(&self, now: Time, deadline: Reading, to: Destination<Peer>) -> bool {
        let deadline = self.restate(now, deadline, to);
        let theirs = self.sample_of(now, to).map(|sample| sample.at(now));
        theirs.is_some_and(|theirs| theirs.run == deadline.run && theirs.stamp < deadline.stamp)
    }

    fn sample_of(&self, now: Time, destination: Destination<Peer>) -> Option<Sample> {
        let of_same_node =
            || self.runs.range((destination.0, None)..).next().filter(|(at, _)| at.0 == destination.0);
        let (_, run) = self.runs.get_key_value(&destination).or_else(of_same_node)?;
        Some(self.by_run.get(&run.0)?.latest).filter(|sample| now - sample.came < SAMPLE_LIFE)
    }
}
