//! The requests that are on their way through one connection, and whether they are getting on.
//!
//! A machine refuses what its own queue would outlast, but it cannot see a queue in the network. If that is *clogged* with
//! requests that nobody waits for any more, the client closes the connection, which is the only way to take them back.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// A connection is clogged when all its answers have come too late for this long. What a stall leaves is worked off sooner.
const CLOGGED_AFTER: Duration = Duration::from_millis(500);
/// A pipeline that has emptied keeps the memory for this many requests.
const KEPT_CAPACITY: usize = 1024;

/// See the [module](self).
#[derive(Default)]
pub struct Pipeline {
    /// The requests that were sent after the newest one that has been answered, even if nobody waits for them any more.
    /// Earlier ones have evidently passed every queue that all share, and wait for something of their own.
    ahead: VecDeque<Sent>,
    /// When that newest answer came, and how long it took.
    moved_at: Time,
    pub delay: Duration,
    /// Since when every success has come after its deadline.
    late_since: Option<Time>,
}

struct Sent {
    request: u64,
    at: Time,
    deadline: Time,
}

impl Pipeline {
    /// Notes a request. Their ids must ascend.
    pub fn handle_sent(&mut self, now: Time, request: u64, deadline: Time) {
        self.ahead.push_back(Sent { request, at: now, deadline });
    }

    /// Notes an answer that has passed the machine's queue, which a pong has not. It `is_wasted` if it is a success that
    /// nobody waits for. A failure may have waited for a group that could not serve, which says nothing of the queue.
    pub fn handle_answer(&mut self, now: Time, request: u64, is_wasted: bool) {
        let passed = self.ahead.iter().take_while(|sent| sent.request <= request).count();
        let Some(Sent { at, deadline, .. }) = self.ahead.drain(..passed).next_back() else { return };
        if self.ahead.is_empty() {
            self.ahead.shrink_to(KEPT_CAPACITY);
        }
        (self.moved_at, self.delay) = (now, now - at);
        self.late_since = (is_wasted && now >= deadline).then(|| self.late_since.unwrap_or(now));
    }

    /// Notes an `OVERLOADED`. A machine gives that answer ahead of its queue, so earlier requests may well be in there still.
    pub fn handle_refusal(&mut self, now: Time, request: u64) {
        match self.ahead.binary_search_by_key(&request, |sent| sent.request) {
            Ok(place @ 1..) => _ = self.ahead.remove(place),
            _ => self.handle_answer(now, request, false),
        }
    }

    /// Returns the oldest request that no answer has overtaken.
    pub fn head(&self) -> Option<u64> {
        self.ahead.front().map(|sent| sent.request)
    }

    /// Returns when the queue last moved, if `request` is still in it. A request whose turn has not come is not lost.
    pub fn moved_ahead_of(&self, request: u64) -> Option<Time> {
        self.head().filter(|&head| head <= request).map(|_| self.moved_at)
    }

    /// Whether the machine is busy with requests that it cannot answer in time, and no other has the time to wait for that.
    pub fn is_clogged(&self, now: Time) -> bool {
        self.late_since.is_some_and(|since| self.moved_at - since >= CLOGGED_AFTER)
            && self.ahead.front().is_some_and(|next| next.deadline <= now)
            && self.ahead.iter().all(|sent| sent.deadline - sent.at <= self.delay)
    }
}
