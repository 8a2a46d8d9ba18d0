//! What a disaster cost the ranges that kept their majority.
//!
//! A request that runs out of time may only show a slow computer, so those are counted and no more. A client that
//! gives up with time to spare has been told that the range cannot serve, and that must not be said of one that can.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail};
use rightlink_bench::{Cause, Failed};
use rightlink_tree::{Fences, RangeSet};
use rightlink_wire::Op;

use crate::recorder::Fate;
use crate::turnover;

pub struct Toll {
    /// Of the requests for healthy ranges.
    fates: Vec<Fate>,
    /// How long each of the others took to fail, the shortest first. A scanner can do nothing else meanwhile.
    waits: Vec<Duration>,
    /// In microseconds, like the times of the history.
    struck_at: u64,
}

#[derive(Default)]
struct Tally {
    sent: u64,
    refused: u64,
    timed_out: u64,
}

impl Toll {
    pub fn new<'a>(fates: Vec<Fate>, healthy: impl Iterator<Item = &'a Fences>, struck_at: u64) -> Toll {
        let mut keys = RangeSet::default();
        healthy.for_each(|leaf| keys.insert(leaf));
        let (fates, others): (Vec<_>, Vec<_>) =
            fates.into_iter().partition(|fate| fate.op.point().is_some_and(|point| keys.covers(point)));
        let mut waits: Vec<_> = others.iter().filter(|fate| fate.failure.is_some()).map(took).collect();
        waits.sort();
        Toll { fates, waits, struck_at }
    }

    /// Judges the requests that were sent from `led_at` on, when each of the groups had a leader.
    pub fn require_no_refusal_from(&self, led_at: u64) -> Result<()> {
        let refused: Vec<_> =
            self.fates.iter().filter(|fate| fate.timing.invoked >= led_at && is_refusal(fate)).collect();
        let Some(Fate { op, timing, failure: Some(failure), .. }) = refused.first() else { return Ok(()) };
        let count = refused.len();
        bail!(
            "{count} requests to groups with a leader were turned away, such as {op:?} at {timing:?}: {failure}"
        )
    }
}

fn took(fate: &Fate) -> Duration {
    Duration::from_micros(fate.timing.completed - fate.timing.invoked)
}

fn is_refusal(fate: &Fate) -> bool {
    let is_due = |failure: &Failed| {
        failure.is_expired() && fate.op.key().is_some_and(|key| turnover::is_short_lived(key))
    };
    // A machine gets nine tenths of a write's timeout, so that the write can still be refused when those have run out.
    let has_run_out = |failure: &Failed| {
        matches!(fate.op, Op::Write { .. })
            && failure.cause() == Cause::Busy
            && fate.time_left <= fate.timeout / 10
    };
    fate.failure.as_ref().is_some_and(|failure| !is_due(failure) && !has_run_out(failure))
        && fate.time_left.as_millis() > 0
}

/// A line for each timeout that clients have, and one for each second in which some of their requests failed.
impl fmt::Display for Toll {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut tallies: BTreeMap<(Duration, Option<u64>), Tally> = BTreeMap::new();
        for fate in &self.fates {
            let second = fate.timing.invoked.saturating_sub(self.struck_at) / 1_000_000;
            for span in [None, Some(second)] {
                let tally = tallies.entry((fate.timeout, span)).or_default();
                tally.sent += 1;
                tally.refused += u64::from(is_refusal(fate));
                tally.timed_out += u64::from(fate.failure.is_some() && !is_refusal(fate));
            }
        }
        for ((timeout, second), Tally { sent, refused, timed_out }) in tallies {
            let span = match second {
                None => format!("disaster: to healthy ranges, with a timeout of {timeout:?}"),
                Some(_) if refused + timed_out == 0 => continue,
                Some(second) => format!("    in second {second}"),
            };
            writeln!(f, "{span}: {sent} sent, {refused} refused, {timed_out} timed out")?;
        }
        let (failed, median) =
            (self.waits.len(), self.waits.get(self.waits.len() / 2).unwrap_or(&Duration::ZERO));
        writeln!(f, "disaster: to other ranges, {failed} failed, half of them within {median:.0?}")
    }
}
