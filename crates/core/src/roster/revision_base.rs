//! What keeps new revisions above those of writes that the cluster has lost.
//!
//! A group's counter advances by one for each write. The roster has a *base*, which every counter passes before its next write,
//! and the reading of the [cluster's clock](crate::base::clock) at which that was set. No group writes as fast as the *ceiling* rises
//! from there, so a recovery makes the ceiling the new base, and needs no time of day.
//!
//! A cluster that is founded, restored or forked knows no ceiling of the one before it. It takes the time of day, in nanoseconds, as
//! its base. That rises faster than any ceiling, so it has passed them all. So does a recovery that has lost the roster's group, and
//! with it perhaps the base of a restore.
//!
//! A group whose disks were rolled back together may not know that it has lost writes. So every new leader *leaps*, a small part of
//! the way to the ceiling.

use std::time::Duration;

use rightlink_tree::Revision;
use rightlink_wire::Stamp;
use serde::{Deserialize, Serialize};

use super::{RecoveryNumber, Roster};
use crate::{Format, TimeOfDay};

/// The ceiling rises by a quarter for each nanosecond.
const RISE_A_MILLISECOND: u64 = 250_000;
/// Allows for writes that were made while the cluster's clock stood still on the surviving machines.
const MARGIN: u64 = 1 << 30;
/// Snapshots' revisions stay this far below the ceiling.
const BELOW_CEILING: u64 = MARGIN / 2;
/// A leap allows for this part of the ceiling's rise, which is 7.8 million writes a second.
const SHARE_OF_A_LEAP: u64 = 32;
/// A leap goes further by between this and twice as much.
const LEAST_LEAP: u64 = 1 << 25;
/// No clock takes a counter beyond this, which is in the year 2116. So a revision always fits in a signed 64-bit integer.
const LATEST: u64 = 1 << 62;
/// No leap begins beyond this.
pub const LATEST_KNOWN: Revision = Revision(LATEST + LATEST / 2);

/// See the [module](self). It is zero before format 10.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevisionBase {
    revision: Revision,
    set_at: Stamp,
}

/// Returns the base that stands for this time.
pub fn revision_at(time: TimeOfDay) -> Revision {
    Revision(time.0.saturating_mul(1000).min(LATEST))
}

/// Returns a revision above the next billion that follow `known`.
pub fn past_lost_history(known: Revision) -> Revision {
    Revision(known.min(LATEST_KNOWN).0 + MARGIN)
}

impl Roster {
    /// Returns the revision that every later write exceeds.
    pub fn revision_base(&self) -> Revision {
        self.ext.revision_base.revision
    }

    /// Returns a revision that no group has passed by the time that the cluster's clock shows `now`.
    pub fn revision_ceiling(&self, now: Stamp) -> Revision {
        past_lost_history(self.risen_from(self.revision_base(), now))
    }

    /// Returns how long a snapshot must wait before it takes counters from `last` to `revision`, unless that is too long.
    pub fn wait_for_leap(&self, last: Revision, revision: Revision, now: Stamp) -> Option<Duration> {
        let ceiling = self.revision_ceiling(now);
        // A counter that is beyond the ceiling already is not bounded by it.
        let excess = if last <= ceiling { (revision.0 + BELOW_CEILING).saturating_sub(ceiling.0) } else { 0 };
        (excess <= MARGIN).then(|| Duration::from_millis(excess.div_ceil(RISE_A_MILLISECOND)))
    }

    /// Returns the greatest revision to which a hold may take the counters. It leaves snapshots room to leap.
    pub fn furthest_aim(&self, now: Stamp) -> Revision {
        Revision(self.revision_ceiling(now).0 - BELOW_CEILING - BELOW_CEILING / 2)
    }

    /// Returns where a new leader takes a counter that stands at `last`, when the cluster's clock shows `now`.
    ///
    /// That passes what earlier leaders have given out, even in a history that is lost. If the cluster's clock was rolled back too, then
    /// an earlier leap may have gone as far, and only the random `salt` keeps the two histories apart.
    pub fn revision_after_leap(&self, last: Revision, now: Stamp, salt: u64) -> Revision {
        let base = self.revision_base();
        let passed = Revision(base.0 + (self.risen_from(base, now).0 - base.0) / SHARE_OF_A_LEAP);
        // A lost history has taken the counter to these too.
        let aims = self.holds().map(|(_, hold)| hold.place.aim);
        Revision(
            aims.fold(last.max(passed), Revision::max).min(LATEST_KNOWN).0 + LEAST_LEAP + salt % LEAST_LEAP,
        )
    }

    /// Raises the base to at least `least`, when the cluster's clock shows `now`. It does nothing before format 10.
    pub fn raise_revision_base(&mut self, least: Revision, now: Stamp) {
        if self.format() >= Format::V10 && least > self.revision_base() {
            let revision = least.max(self.risen_from(self.revision_base(), now)).min(LATEST_KNOWN);
            self.ext.revision_base = RevisionBase { revision, set_at: now };
        }
    }

    /// Makes the ceiling the base, for the recovery `number`, which begins at `now`. A counter may be `known` to be above the base, if a
    /// change of that was lost with the roster's group.
    pub(super) fn leap_revision_base(&mut self, number: RecoveryNumber, known: Revision, now: Stamp) {
        if self.format() >= Format::V10 {
            let revision = past_lost_history(self.risen_from(self.revision_base().max(known), now));
            self.ext.revision_base = RevisionBase { revision, set_at: number.first_stamp() };
        }
    }

    /// Adds to `revision` as much as the ceiling has risen since the base was set.
    fn risen_from(&self, revision: Revision, now: Stamp) -> Revision {
        // The clock's leap at a recovery is no time that has passed.
        let since = self.ext.revision_base.set_at.max(RecoveryNumber::first_stamp_before(now));
        Revision(revision.0.saturating_add(now.0.saturating_sub(since.0) * RISE_A_MILLISECOND))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::Applicant;
    use crate::{ClusterId, Start};

    const DAY: u64 = 86_400_000;

    #[test]
    fn recoveries_pass_the_fastest_writes_and_stay_behind_the_time_of_day() {
        let founder = Applicant { address: "m1".to_owned().into(), zone: String::new(), start: Start(0) };
        let mut roster = Roster::found(ClusterId(1), Default::default(), &[founder]);
        let mut time = TimeOfDay(1_800_000_000_000_000);
        roster.raise_revision_base(revision_at(time), Stamp(0));
        let mut number = RecoveryNumber::default();
        for elapsed in [2_000, DAY, 3_000, 3_000 * DAY, 2_000] {
            // The lost groups took a hundred million writes a second, and no survivor saw any.
            let lost = roster.revision_base().0 + elapsed * 100_000;
            let now = Stamp(number.first_stamp().0 + elapsed);
            (number, time) = (number.next(), TimeOfDay(time.0 + elapsed * 1000));
            roster.leap_revision_base(number, Revision::NONE, now);
            assert!((lost + 1..revision_at(time).0).contains(&roster.revision_base().0), "{elapsed}");
        }
    }

    #[test]
    fn a_leap_passes_a_lost_historys_leaps_and_writes_and_stays_below_the_ceiling() {
        let founder = Applicant { address: "m1".to_owned().into(), zone: String::new(), start: Start(0) };
        let mut roster = Roster::found(ClusterId(1), Default::default(), &[founder]);
        roster.raise_revision_base(revision_at(TimeOfDay(1_800_000_000_000_000)), Stamp(0));
        let (imaged, mut lost) = (roster.revision_base(), roster.revision_base());
        // Each minute has an election, and a million writes a second.
        for minute in 0..10_000 {
            lost =
                Revision(roster.revision_after_leap(lost, Stamp(minute * 60_000), u64::MAX).0 + 60_000_000);
            let now = Stamp((minute + 1) * 60_000);
            assert!(lost < roster.revision_after_leap(imaged, now, 0));
            assert!(lost < roster.revision_ceiling(Stamp(now.0 / 20)));
        }
    }
}
