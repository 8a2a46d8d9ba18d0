//! Reports to the roster of machines that have gone or come back.
//!
//! When a zone fails, hundreds come at once. Sent straight to the roster's leader, each would cost it a connection. So
//! they are gathered from elder to elder in the [overlay](crate::cluster::overlay), and only a root hands them in.

use std::time::Duration;

use crate::Time;
use crate::env::Network;
use crate::message::Message;
use crate::roster::Change;

/// In a cluster of no more machines than this, that is not worth its delay.
const SMALL_CLUSTER: usize = 32;
/// A report that is still being made after this long goes straight. The elders may be cut off from the roster.
const PATIENCE: Duration = Duration::from_secs(3);
/// Its maker repeats a report several times a second, until the roster shows it.
const ABANDONED_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct LivenessReports {
    /// This machine's own, with when each was first and last made.
    own: Vec<(Change, Time, Time)>,
    gathered: Vec<Change>,
}

impl LivenessReports {
    /// Returns whether the report is left to the elders.
    pub fn entrust(&mut self, change: &Change, machines: usize, now: Time) -> bool {
        let comes_in_crowds =
            matches!(change, Change::Missing(_) | Change::Present(..) | Change::Replace { .. });
        if machines <= SMALL_CLUSTER || !comes_in_crowds {
            return false;
        }
        let earlier = self.own.extract_if(.., |(own, ..)| own == change).next();
        let first = earlier.map_or(now, |(_, first, _)| first);
        self.own.push((change.clone(), first, now));
        let is_entrusted = now - first < PATIENCE;
        self.gather(is_entrusted.then(|| change.clone()));
        is_entrusted
    }

    pub fn gather(&mut self, changes: impl IntoIterator<Item = Change>) {
        for change in changes {
            if !self.gathered.contains(&change) {
                self.gathered.push(change);
            }
        }
    }

    pub fn tick(env: &mut Network) {
        env.petitions.own.retain(|&(.., last)| env.cx.now - last < ABANDONED_AFTER);
        let gathered = std::mem::take(&mut env.petitions.gathered);
        if gathered.is_empty() {
            return;
        }
        match env.choose_elder() {
            Some(elder) => env.send(elder, Message::LivenessReports(gathered)),
            None => gathered.into_iter().for_each(|change| env.hand_in(change)),
        }
    }
}
