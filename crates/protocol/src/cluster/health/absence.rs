//! A machine that was away is not slow.
//!
//! After a pause or a cut, its peers hold the silence against it, and its catching up looks like a slow disk or a shortage of processor
//! time. So a conviction just after a return only *holds* it back until it has settled, and is neither a [term](super::probation) nor a
//! relapse. It serves a term if it is still accused after that, or makes a habit of being away.
//!
//! While its peers are congested, the machine is their only relief. Its hold then ends as soon as nobody accuses it, and it serves
//! each group that it has caught up in.

use std::time::Duration;

use crate::Time;

/// A machine has settled so long after it has caught up. A lead goes home two seconds later.
const SETTLING: Duration = Duration::from_millis(2500);
/// So many returns are forgiven within this span.
const FORGIVEN: usize = 2;
const HABIT_SPAN: Duration = Duration::from_secs(60);
/// With so long between two ticks, the process was paused.
const PAUSE: Duration = Duration::from_secs(1);

/// See the [module](self).
#[derive(Default)]
pub struct Absence {
    settles_at: Time,
    /// It has been convicted since it returned.
    was_held: bool,
    is_held: bool,
    /// When its latest holds began, oldest first.
    holds: [Option<Time>; FORGIVEN],
    ticked_at: Time,
    resumed_at: Option<Time>,
}

impl Absence {
    /// Notes that a peer has answered for the first time, or after a silence. Either of the two may have been away.
    pub fn handle_return(&mut self, now: Time) {
        self.settles_at = now + SETTLING;
        // A machine that was let off early may have taken leads since, so its next hold counts as another.
        self.was_held &= self.is_held;
    }

    /// Returns whether a hold has just ended.
    pub fn tick(&mut self, now: Time, is_catching_up: bool, is_needed: bool) -> bool {
        if now - std::mem::replace(&mut self.ticked_at, now) >= PAUSE {
            self.resumed_at = Some(now);
        }
        if is_catching_up && self.is_settling(now) {
            self.settles_at = now + SETTLING;
        }
        self.was_held &= self.is_settling(now);
        (is_needed || !self.is_settling(now)) && std::mem::take(&mut self.is_held)
    }

    pub fn is_settling(&self, now: Time) -> bool {
        now < self.settles_at
    }

    /// Whether the process has only just run again, so that work which seems to have hung may merely not have been collected.
    pub fn has_just_resumed(&self, now: Time) -> bool {
        self.resumed_at.is_some_and(|at| now - at < PAUSE)
    }

    /// Holds back a machine that is convicted while it settles. Returns false if that has happened too often.
    pub fn hold(&mut self, now: Time) -> bool {
        if !self.was_held && self.holds[0].is_none_or(|at| now - at >= HABIT_SPAN) {
            self.holds.rotate_left(1);
            (self.holds[FORGIVEN - 1], self.was_held) = (Some(now), true);
        }
        self.is_held = self.was_held;
        self.is_held
    }

    /// What is left of the hold, if there is one.
    pub fn remaining(&self, now: Time) -> Option<Duration> {
        (self.is_held && self.is_settling(now)).then(|| self.settles_at - now)
    }
}

#[test]
fn a_hold_lasts_for_as_long_as_the_catching_up_and_a_little_longer() {
    let (mut absence, at) = (Absence::default(), |seconds| Time::ZERO + Duration::from_secs(seconds));
    absence.handle_return(at(10));
    assert!(absence.hold(at(10)));
    (10..=100).for_each(|second| assert!(!absence.tick(at(second), true, false)));
    assert_eq!(absence.remaining(at(100)), Some(SETTLING));
    assert!(absence.tick(at(103), true, false), "falling behind later is no return");
}

/// Bug 875. It never settles, so all its returns used to count as one.
#[test]
fn a_machine_that_is_let_off_after_each_pause_is_forgiven_only_twice() {
    let (mut absence, at) = (Absence::default(), |seconds| Time::ZERO + Duration::from_secs(seconds));
    let forgiven = [10, 12, 14].map(|second| {
        absence.handle_return(at(second));
        let is_held = absence.hold(at(second));
        assert_eq!(absence.tick(at(second + 1), false, true), is_held);
        is_held
    });
    assert_eq!(forgiven, [true, true, false]);
}
