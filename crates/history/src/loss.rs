//! Histories in which an operator accepted a loss.
//!
//! At that moment each key of the lost ranges may go back to any value that it ever had, or to none. That is the whole
//! concession: the key must be linearizable up to the moment, and again from it.

use std::collections::HashSet;

use rightlink_tree::Fences;

use crate::History;
use crate::by_key::ByKey;
use crate::record::{Digest, KeyId, Status};
use crate::register::{Access, Effect, FOREVER, Interval};

/// The keys `[from, to)`, and when they may have gone back.
pub(crate) struct Loss {
    from: Box<[u8]>,
    to: Option<Box<[u8]>>,
    at: u64,
}

impl Loss {
    /// Whether it has come by this time, and is of any of these keys.
    pub fn has_befallen(&self, keys: &Fences, time: u64) -> bool {
        self.at <= time && Fences::new(&self.from, self.to.as_deref()).overlaps(keys)
    }
}

impl History {
    /// The keys `[from, to)` may go back once, at the time `at`, when no group serves them. Losses must be given in order.
    pub fn allow_loss(&mut self, from: &[u8], to: Option<&[u8]>, at: u64) {
        self.losses.push(Loss { from: from.into(), to: to.map(Into::into), at });
    }

    /// A loss may take an acknowledged put out of service, but must not destroy it. Returns a key whose value at some loss
    /// is certain, and is not among the `kept` records.
    pub fn find_destroyed<'a>(&self, kept: impl IntoIterator<Item = (&'a [u8], &'a [u8])>) -> Option<&[u8]> {
        let kept: HashSet<_> = kept.into_iter().map(|(key, value)| (key, Digest::of(value).0)).collect();
        ByKey::of(self).registers().find_map(|(id, accesses)| {
            let key = self.key(id);
            let mut values = self.losses_of(key).filter_map(|at| certain_value(&accesses, at));
            values.any(|value| !kept.contains(&(key, value.0))).then_some(key)
        })
    }

    /// When the key may have gone back, on the scale of an [`Interval`].
    pub(crate) fn losses_of(&self, key: &[u8]) -> impl Iterator<Item = u64> {
        let covers = move |loss: &&Loss| *loss.from <= *key && loss.to.as_deref().is_none_or(|to| key < to);
        self.losses.iter().filter(covers).map(|loss| 2 * loss.at)
    }

    /// Divides the accesses to a key at each of its losses, into parts that must each be linearizable.
    pub(crate) fn between_losses(&self, key: KeyId, accesses: Vec<Access>) -> Vec<Vec<Access>> {
        let times: Vec<u64> = self.losses_of(self.key(key)).collect();
        if times.is_empty() {
            return vec![accesses];
        }
        let starts = [0].into_iter().chain(times.iter().copied());
        let ends = times.iter().copied().chain([FOREVER]);
        starts.zip(ends).map(|(start, end)| part(&accesses, Interval { start, end })).collect()
    }
}

/// The value of an acknowledged put that began after every other write before `at` had ended.
fn certain_value(accesses: &[Access], at: u64) -> Option<Digest> {
    let is_write = |access: &&Access| matches!(access.effect, Effect::Put(_) | Effect::Delete);
    let writes = accesses.iter().filter(is_write).filter(|write| write.status != Status::Refused);
    let mut earlier: Vec<_> = writes.filter(|write| write.interval.start < at).collect();
    earlier.sort_by_key(|write| write.interval.start);
    let last = earlier.pop().filter(|last| last.interval.end < at)?;
    last.value().filter(|_| earlier.iter().all(|write| write.interval.end < last.interval.start))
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
    fn history(story: &str) -> History {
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
        history
    }

    fn holds(story: &str) -> bool {
        history(story).check().is_ok()
    }

    #[test]
    fn the_value_that_a_key_had_at_a_loss_must_be_kept_somewhere() {
        let is_destroyed = |story, kept: &[u8]| history(story).find_destroyed([(&b"k"[..], kept)]).is_some();
        assert!(is_destroyed("+a +b ! a", b"a") && is_destroyed("+a ! +b ! a", b"a"));
        assert!(!is_destroyed("+a +b ! a +c", b"b") && !is_destroyed("+a +b", b"z"));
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
