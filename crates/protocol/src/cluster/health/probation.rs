//! This machine as the accused: it serves a term of probation after each conviction.
//!
//! A machine that has given up its leads has little to do, and may look well for that reason alone. So it stays out of
//! the way for a while and until it passes an [exam](super::exam), and for longer each time that the trouble returns.

use std::time::Duration;

use crate::Time;
use crate::base::condition::Symptom;

/// The first term. The peers go on measuring the network and the disk meanwhile, and renew it while either is slow.
const FIRST_TERM: Duration = Duration::from_secs(10);
/// A shortage of processor time may show only under load, so a quiet spell says less about it.
const FIRST_TERM_IF_STARVED: Duration = Duration::from_secs(120);
/// Each relapse multiplies the term by this much, up to the longest.
const RELAPSE_FACTOR: u32 = 4;
const LONGEST_TERM: Duration = Duration::from_secs(30 * 60);
/// A conviction is a relapse if it comes within so many lengths of the last term after that term's end.
const RELAPSE_WITHIN_TERMS: u32 = 8;

/// This machine's latest term of probation.
#[derive(Default)]
pub struct Probation {
    latest: Option<Term>,
}

#[derive(Clone, Copy)]
struct Term {
    symptom: Symptom,
    length: Duration,
    ends_at: Time,
}

impl Probation {
    /// Begins a term, or starts the running one again. Returns whether none was running.
    pub fn impose(&mut self, symptom: Symptom, now: Time) -> bool {
        let is_new = self.remaining(now).is_none();
        let first = if symptom == Symptom::StarvedOfCpu { FIRST_TERM_IF_STARVED } else { FIRST_TERM };
        let length = match self.latest {
            Some(running) if !is_new => running.length,
            Some(last) if now - last.ends_at < RELAPSE_WITHIN_TERMS * last.length => {
                RELAPSE_FACTOR * last.length
            }
            _ => first,
        };
        let length = length.clamp(first, LONGEST_TERM);
        self.latest = Some(Term { symptom, length, ends_at: now + length });
        is_new
    }

    /// Adds a first term to the running one, which does not count as a relapse.
    pub fn extend(&mut self, symptom: Symptom) {
        if let Some(term) = &mut self.latest {
            (term.symptom, term.ends_at) = (symptom, term.ends_at + FIRST_TERM);
        }
    }

    /// The reason for the running term and what is left of it, if one is running.
    pub fn remaining(&self, now: Time) -> Option<(Symptom, Duration)> {
        self.latest.filter(|term| now < term.ends_at).map(|term| (term.symptom, term.ends_at - now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_relapse_lengthens_the_term_and_a_long_good_spell_resets_it() {
        let (mut probation, mut now) = (Probation::default(), Time::ZERO);
        let mut term_after = |good_spell: u64| {
            now = now + Duration::from_secs(good_spell);
            assert!(probation.impose(Symptom::Unresponsive, now));
            let (_, term) = probation.remaining(now).unwrap();
            now = now + term;
            term.as_secs()
        };
        assert_eq!([0, 5, 5, 5, 5, 5, 86_400].map(&mut term_after), [10, 40, 160, 640, 1800, 1800, 10]);
    }
}
