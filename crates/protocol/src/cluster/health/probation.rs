//! This machine as the accused: it counts its peers' verdicts, and serves a term of probation after each conviction.
//!
//! A machine that has given up its leads has little to do, and may look well for that reason alone. So it stays out of
//! the way for a while, and for longer each time that the trouble returns.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::base::condition::Symptom;
use crate::{MachineId, Time};

/// One accuser is not enough, since the fault may lie in the link between the two.
const FEWEST_ACCUSERS: usize = 2;
/// A peer's verdict counts for this long after the heartbeat that carried it.
const VERDICT_LIFE: Duration = Duration::from_millis(500);
/// The first term. The peers go on measuring the network and the disk meanwhile, and renew it while either is slow.
const FIRST_TERM: Duration = Duration::from_secs(10);
/// A shortage of processor time may show only under load, so a quiet spell says less about it.
const FIRST_TERM_IF_STARVED: Duration = Duration::from_secs(120);
/// Each relapse multiplies the term by this much, up to the longest.
const RELAPSE_FACTOR: u32 = 4;
const LONGEST_TERM: Duration = Duration::from_secs(30 * 60);
/// A conviction is a relapse if it comes within so many lengths of the last term after that term's end.
const RELAPSE_WITHIN_TERMS: u32 = 8;

/// The peers' verdicts on this machine, and its latest term of probation.
#[derive(Default)]
pub struct Probation {
    /// Whether each peer accuses this machine, and when it last said so.
    verdicts: BTreeMap<MachineId, (bool, Time)>,
    latest: Option<Term>,
}

#[derive(Clone, Copy)]
struct Term {
    symptom: Symptom,
    length: Duration,
    ends_at: Time,
}

impl Probation {
    pub fn handle_verdict(&mut self, judge: MachineId, accuses: bool, now: Time) {
        self.verdicts.insert(judge, (accuses, now));
    }

    /// Whether most of the peers that are in touch accuse this machine, and at least two.
    pub fn is_convicted(&mut self, now: Time) -> bool {
        self.verdicts.retain(|_, (_, heard_at)| now - *heard_at < VERDICT_LIFE);
        let accusers = self.verdicts.values().filter(|(accuses, _)| *accuses).count();
        accusers >= FEWEST_ACCUSERS && 2 * accusers > self.verdicts.len()
    }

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
