//! One caller's operations that wait for room in their windows: which goes next, and which are refused unsent.
//!
//! At first an overload looks just like a failover or a cold start, in which nothing may be refused. So a [forecast](super::forecast)
//! changes only the order. To refuse anything early takes proof: a missed deadline, or queues that keep growing although they hold
//! twice what the caller's [best pace](super::best_pace) serves in time.
//!
//! | When | A queue |
//! |---|---|
//! | It can be served in time | Sends the oldest first, which keeps the longest wait shortest |
//! | It *overflows*: it cannot | Sends the newest first, so that what is served stays quick (adaptive LIFO) |
//! | Several have overflowed, and the caller's total overflows too | Sends nothing stale, which would take a fresh operation's time somewhere else |
//! | It has overflowed, and the caller has that proof | *Sheds*: refuses what is stale (controlled delay) |
//!
//! A caller that replaces each refused operation would be shed for ever. So stale operations are refused in rounds, and a
//! round comes only if the number of unfinished ones has changed since just after the last.

use std::collections::BTreeMap;
use std::iter::from_fn;
use std::time::Duration;

use rightlink_tree::GroupId;

use super::Room;
use super::best_pace::BestPace;
use super::forecast::{Counts, Forecast};
use super::line::{Line, Waiting};
use crate::Time;

/// In an overload, an operation that has waited this long is no longer sent.
const STALE: Duration = Duration::from_millis(20);
/// A shorter overflow than this may be a failover's first moments, and leaves no mark.
const BRIEF: Duration = Duration::from_millis(100);
/// Growth that has ended sooner than this may have been a burst.
const LASTING: Duration = Duration::from_secs(1);
/// Shedding ends when it has refused nothing for this long.
const CALM: Duration = Duration::from_secs(1);
/// An overload can leave millions to refuse at once. A queue refuses so many in one call, so that answers do not wait.
const REFUSALS_AT_ONCE: usize = 4096;

/// The queues of one caller's operations of type `W`, one for each group. See the [module](self).
///
/// They hold what arrives within one timeout at most.
pub struct Queues<W> {
    queues: BTreeMap<Option<GroupId>, Queue<W>>,
    /// That of all the caller's operations together.
    forecast: Forecast,
    best_pace: BestPace,
    shedding: Shedding,
    /// When the oldest of them arrived, as of the last turns.
    oldest: Time,
}

struct Queue<W> {
    line: Line<W>,
    forecast: Forecast,
    /// The longest that any of its operations was allowed.
    timeout: Duration,
    has_overflowed: bool,
}

#[derive(Default)]
struct Shedding {
    until: Time,
    /// The latest round refuses what was stale at this time.
    round: Time,
    /// The counts of one step after it.
    baseline: Option<Counts>,
}

/// What to do with an operation that leaves its queue.
#[derive(Debug, PartialEq, Eq)]
pub enum Turn {
    Send,
    Refuse,
}

impl<W> Default for Queues<W> {
    fn default() -> Queues<W> {
        Queues::after(BestPace::default())
    }
}

impl<W> Queues<W> {
    /// Makes the queues of a caller that has been served before.
    pub(super) fn after(best_pace: BestPace) -> Queues<W> {
        Queues {
            queues: BTreeMap::new(),
            forecast: Forecast::default(),
            best_pace,
            shedding: Shedding::default(),
            oldest: Time::NEVER,
        }
    }

    /// Whether nothing waits, and nothing is remembered but the best pace.
    pub fn is_idle(&self) -> bool {
        self.queues.is_empty()
    }

    /// Counts the operations that wait.
    pub fn waiting(&self) -> usize {
        self.queues.values().map(|queue| queue.line.len()).sum()
    }

    /// Whether a new operation for this group has to be pushed here, even if its window has room.
    pub fn is_backed_up(&self, group: Option<GroupId>) -> bool {
        self.queues.get(&group).is_some_and(|queue| queue.line.len() > 0)
    }

    /// Adds an operation. Call [`Queues::take_turns`] afterwards, whenever one ends, at [`Queues::wake_at`], and
    /// every few dozen milliseconds besides.
    pub fn push(&mut self, group: Option<GroupId>, arrived: Time, deadline: Time, operation: W) {
        let queue = self.queues.entry(group).or_insert_with(|| Queue {
            line: Line::default(),
            forecast: Forecast::default(),
            timeout: Duration::ZERO,
            has_overflowed: false,
        });
        queue.line.push(Waiting { arrived, deadline, operation });
        queue.timeout = queue.timeout.max(deadline - arrived);
        self.handle_asked(group);
    }

    /// Counts an operation that is sent without waiting.
    pub fn handle_asked(&mut self, group: Option<GroupId>) {
        self.count(group, 1);
    }

    /// Counts an operation that has had its turn, and has failed or has gone to another group.
    pub fn handle_unserved(&mut self, group: Option<GroupId>) {
        self.count(group, -1);
    }

    fn count(&mut self, group: Option<GroupId>, change: i64) {
        self.forecast.counts.excess += change;
        if let Some(queue) = self.queues.get_mut(&group) {
            queue.forecast.counts.excess += change;
        }
    }

    pub fn handle_served(&mut self, now: Time, group: Option<GroupId>) {
        self.best_pace.handle_served(now);
        if self.is_idle() {
            return;
        }
        if let Some(queue) = self.queues.get_mut(&group)
            && queue.forecast.handle_served(now, queue.line.len(), queue.oldest(), queue.timeout)
        {
            queue.has_overflowed |= queue.forecast.overflow(now) >= Some(BRIEF);
        }
        // Only its growth counts here. What waits in a long queue that has stopped growing is owed its turn.
        if self.forecast.handle_served(now, 0, self.oldest, Duration::MAX) {
            if self.is_hopeless(now) {
                self.shedding.until = now + CALM;
            }
            if now < self.shedding.until {
                self.shedding.handle_step(now, self.forecast.counts);
            }
        }
    }

    /// Whether most of what waits would expire even if no more came, and more keeps coming.
    fn is_hopeless(&self, now: Time) -> bool {
        let timeout = self.queues.values().map(|queue| queue.timeout).max().unwrap_or_default();
        self.forecast.overflow(now) >= Some(LASTING)
            && self.forecast.is_growing()
            && self.best_pace.is_far_short_of(self.waiting(), timeout, now)
    }

    /// Hands out the operations whose turn has come, each with its group and its arrival. Those to send fit into the
    /// `room` of their groups' windows, where each takes so many places as it will `weigh`. The last may overfill it.
    pub fn take_turns(
        &mut self,
        now: Time,
        room: impl Fn(Option<GroupId>) -> Room,
        weigh: impl Fn(&W) -> usize,
        mut take: impl FnMut(Turn, Option<GroupId>, Time, W),
    ) {
        let overflowed = self.queues.values().filter(|queue| queue.has_overflowed);
        let defers = self.forecast.overflow(now).is_some() && overflowed.count() > 1;
        let shedding = &mut self.shedding;
        self.queues.retain(|&group, queue| {
            let mut take = |turn, waiting: Waiting<W>| take(turn, group, waiting.arrived, waiting.operation);
            queue.has_overflowed |= defers && now >= queue.oldest() + BRIEF;
            let Room { mut places, needs } = room(group);
            let expired = from_fn(|| queue.next_expired(now, needs, shedding));
            expired.take(REFUSALS_AT_ONCE).for_each(|waiting| take(Turn::Refuse, waiting));
            // Sending comes before shedding, or a caller with one request in flight could be left with nothing to send.
            while places > 0
                && let Some(waiting) = queue.next_to_send(now, needs, defers, shedding)
            {
                places = places.saturating_sub(weigh(&waiting.operation));
                take(Turn::Send, waiting);
            }
            let stale = from_fn(|| queue.next_to_shed(now, shedding));
            stale.take(REFUSALS_AT_ONCE).for_each(|waiting| take(Turn::Refuse, waiting));
            queue.line.len() > 0 || (queue.has_overflowed && now < shedding.until)
        });
        self.oldest = self.queues.values().map(Queue::oldest).min().unwrap_or(Time::NEVER);
        if self.is_idle() {
            (self.forecast, self.shedding.baseline) = (Forecast::default(), None);
        }
    }

    /// Returns how many operations the longest queue holds, and its group.
    pub fn longest(&self) -> Option<(usize, Option<GroupId>)> {
        self.queues.iter().map(|(&group, queue)| (queue.line.len(), group)).max()
    }

    /// Takes the oldest operation out of a group's queue, to be refused.
    pub fn evict(&mut self, group: Option<GroupId>) -> Option<W> {
        Some(self.queues.get_mut(&group)?.line.take_oldest()?.operation)
    }

    /// Returns when an operation will have to be refused. It is `now` or sooner if some are left to refuse.
    pub fn wake_at(&self, now: Time) -> Time {
        let due = self.queues.values().map(|queue| match queue.line.oldest() {
            Some(oldest) if queue.has_overflowed && self.shedding.refuses(oldest) => now,
            _ => queue.line.next_expiry(),
        });
        due.min().unwrap_or(Time::NEVER)
    }
}

impl<W> Queue<W> {
    fn oldest(&self) -> Time {
        self.line.oldest().map_or(Time::NEVER, |oldest| oldest.arrived)
    }

    fn next_to_send(
        &mut self,
        now: Time,
        needs: Duration,
        defers: bool,
        shed: &Shedding,
    ) -> Option<Waiting<W>> {
        let (oldest, newest) = (self.line.oldest()?, self.line.newest()?);
        let is_wanted = |waiting: &Waiting<W>| {
            let is_held =
                (defers && now >= waiting.arrived + BRIEF) || (self.has_overflowed && shed.refuses(waiting));
            now + needs < waiting.deadline && !is_held
        };
        if is_wanted(oldest) && (now < oldest.arrived + STALE || self.forecast.overflow(now).is_none()) {
            self.line.take_oldest()
        } else if is_wanted(newest) {
            self.line.take_newest()
        } else {
            None
        }
    }

    /// Takes an operation that has less time left than it `needs`.
    fn next_expired(&mut self, now: Time, needs: Duration, shedding: &mut Shedding) -> Option<Waiting<W>> {
        let expired = self.line.take_expired(now + needs)?;
        // A caller that is hastier than the others proves nothing about them, and neither does a stall.
        let has_had_its_time = expired.deadline - expired.arrived >= self.timeout / 2;
        if has_had_its_time && self.has_overflowed && self.forecast.overflow(now).is_some() {
            shedding.until = now + CALM;
        }
        Some(expired)
    }

    fn next_to_shed(&mut self, now: Time, shedding: &mut Shedding) -> Option<Waiting<W>> {
        self.line.oldest().filter(|oldest| self.has_overflowed && shedding.refuses(oldest))?;
        shedding.until = now + CALM;
        self.line.take_oldest()
    }
}

impl Shedding {
    fn handle_step(&mut self, now: Time, counts: Counts) {
        let baseline = *self.baseline.get_or_insert(counts);
        if 8 * counts.excess.abs_diff(baseline.excess) > counts.served - baseline.served {
            (self.round, self.baseline) = (now, None);
        }
    }

    fn refuses<W>(&self, waiting: &Waiting<W>) -> bool {
        waiting.arrived + STALE <= self.round
    }
}

#[test]
fn an_overload_that_follows_an_idle_moment_is_measured_afresh() {
    let mut queues = Queues::<()>::default();
    let mut now = Time::ZERO;
    for served_by_each_step in [100, 1] {
        queues.shedding.until = Time::NEVER;
        queues.push(None, now, now + CALM, ());
        for _ in 0..10 * served_by_each_step {
            now = now + Duration::from_millis(500) / served_by_each_step;
            queues.handle_asked(None);
            queues.handle_served(now, None);
        }
        let baseline = queues.shedding.baseline.expect("the load is steady");
        assert!(baseline.served <= queues.forecast.counts.served);
        queues.queues.clear();
        queues.take_turns(now, |_| unreachable!(), |()| 1, |_, _, _, ()| {});
    }
}
