//! When a machine should try its own link, although no peer has accused it.
//!
//! A few scanners can fill a thin link and still keep its queue under the margin that the [judge](super::judge) allows. But then the round
//! trips to all peers have grown by more than the machine's own turns explain. That proves nothing, so it only brings on an [exam](super::exam).

use std::time::Duration;

use crate::Time;

/// The shortest round trip has grown if it is so many times the usual, and this much longer.
const GROWTH: (u32, Duration) = (2, Duration::from_millis(2));
const ENOUGH_EVIDENCE: Duration = Duration::from_secs(1);
/// The usual round trip rises by one part in so many at each tick, so that a changed network is learnt within minutes.
const DRIFT_DIVISOR: u32 = 4096;
/// The least time between two exams.
const REST: Duration = Duration::from_secs(8);

/// See the [module](self).
#[derive(Default)]
pub struct Suspicion {
    usual: Option<Duration>,
    /// For how much longer the round trips have lately been long than short.
    evidence: Duration,
    ticked_at: Time,
    rests_until: Time,
}

impl Suspicion {
    /// Takes the `shortest` of the round trips to the peers, and returns whether an exam is due. The machine's turns add up to
    /// `own_delay` to them. If it `is_strained` for cores, they say nothing.
    pub fn tick(
        &mut self,
        now: Time,
        shortest: Option<Duration>,
        own_delay: Duration,
        is_strained: bool,
    ) -> bool {
        let elapsed = (now - std::mem::replace(&mut self.ticked_at, now)).min(ENOUGH_EVIDENCE / 8);
        let Some(shortest) = shortest else { return false };
        let usual = self.usual.map_or(shortest, |usual| shortest.min(usual + usual / DRIFT_DIVISOR));
        self.usual = Some(usual);
        self.evidence = match !is_strained && shortest > GROWTH.0 * usual + GROWTH.1 + own_delay {
            true => (self.evidence + elapsed).min(ENOUGH_EVIDENCE),
            false => self.evidence.saturating_sub(elapsed),
        };
        let is_due = self.evidence >= ENOUGH_EVIDENCE && now >= self.rests_until;
        if is_due {
            self.rests_until = now + REST;
        }
        is_due
    }
}
