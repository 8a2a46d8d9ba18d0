//! Histories in which an operator accepted a loss.
//!
//! At that moment each key of the lost ranges may go back to any value that it ever had, or to none. That is the whole
//! concession: the key must be linearizable up to the moment, and again from it.

use crate::History;
use crate::record::{KeyId, Status};
use crate::register::{Access, Effect, FOREVER, Interval};

/// The keys `[from, to)`, and when they may have gone back.
pub(crate) struct Loss {
    from: Box<[u8]>,
    to: Option<Box<[u8]>>,
    at: u64,
}

impl History {
    /// The keys `[from, to)` may go back once, at the time `at`, when no group serves them. Losses must be given in order.
    pub fn allow_loss(&mut self, from: &[u8], to: Option<&[u8]>, at: u64) {
        self.losses.push(Loss { from: from.into(), to: to.map(Into::into), at });
    }

    /// Divides the accesses to a key at each of its losses, into parts that must each be linearizable.
    pub(crate) fn between_losses(&self, key: KeyId, accesses: Vec<Access>) -> Vec<Vec<Access>> {
        let key = self.key(key);
        let covers = |loss: &&Loss| *loss.from <= *key && loss.to.as_deref().is_none_or(|to| key < to);
        let times: Vec<u64> = self.losses.iter().filter(covers).map(|loss| 2 * loss.at).collect();
        if times.is_empty() {
            return vec![accesses];
        }
        let starts = [0].into_iter().chain(times.iter().copied());
        let ends = times.iter().copied().chain([FOREVER]);
        starts.zip(ends).map(|(start, end)| part(&accesses, Interval { start, end })).collect()
    }
}

/// What the accesses say of one period.
fn part(accesses: &[Access], period: Interval) -> Vec<Access> {
    let is_inside =
        |access: &Access| period.start <= access.interval.start && access.interval.end <= period.end;
    let is_seen = |value| accesses.iter().any(|read| is_inside(read) && read.effect == Effect::Found(value));
    let restate = |&access: &Access| match access.effect {
        _ if is_inside(&access) => Some(access),
        _ if access.interval.start >= period.end => None,
        // A write that ended before the loss counts only as the value that the key went back to. If two are seen, or
        // one is seen after a newer write, the register's check fails.
        Effect::Put(value) if access.interval.end < period.start => is_seen(value).then_some(access),
        _ if access.interval.end < period.start => None,
        // One that was under way at a loss may have taken effect on either side of it, and a read may have seen either.
        Effect::Found(_) | Effect::Missed => None,
        _ if access.status == Status::Refused => Some(access),
        _ => Some(Access {
            status: Status::Unknown,
            interval: Interval { end: FOREVER, ..access.interval },
            ..access
        }),
    };
    accesses.iter().filter_map(restate).collect()
}

#[cfg(test)]
mod tests {
    use rightlink_wire::{Op, Outcome, Write};

    use crate::{Ending, History, Timing};

    /// Each word is one operation on one key, after the last: `+a` puts, `a` finds, `-` misses, and `!` is a loss.
    fn holds(story: &str) -> bool {
        let mut history = History::new();
        for (step, word) in (1..).zip(story.split(' ')) {
            let timing = Timing { client: 0, invoked: 10 * step, completed: 10 * step + 1 };
            let (key, value) = ("k".into(), word.trim_start_matches('+').to_owned().into());
            match word.as_bytes()[0] {
                b'!' => history.allow_loss(b"", None, timing.invoked),
                b'+' => {
                    let put = Op::Write { id: None, write: Write::Put { key, value } };
                    history.record(timing, &put, Ending::Ok(&Outcome::Written));
                }
                first => {
                    let found = Outcome::Value((first != b'-').then_some(value));
                    history.record(timing, &Op::Get { key }, Ending::Ok(&found));
                }
            }
        }
        history.check().is_ok()
    }

    #[test]
    fn a_key_may_go_back_once_at_a_loss() {
        for story in ["+a +b ! a a", "+a +b ! b", "+a ! - +c c", "+a +b ! a +c ! b"] {
            assert!(holds(story), "{story}");
        }
    }

    #[test]
    fn a_loss_excuses_nothing_before_or_after_it() {
        for story in ["+a +b a !", "+a +b ! a b", "+a ! a -", "+a ! - a", "+a ! +c a", "+a ! +c -", "+a ! z"]
        {
            assert!(!holds(story), "{story}");
        }
    }
}
