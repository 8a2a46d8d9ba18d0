//! How far a copy has come. This is all that is needed to go on with it from any other replica.
//!
//! A *pass* looks once at every key of every level, and fetches the nodes that have changed since the entry `since`. Its parts
//! are seen at different times. But a node that stays the same from the oldest of those times on is right in the copy
//! once the pass is over. So the next pass asks only for what has changed since then.

use serde::{Deserialize, Serialize};

use crate::Index;
use crate::base::identity::history::{History, Prefix};
use crate::base::planted::planted;
use crate::state::{Span, everything};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    since: Prefix,
    /// What the present pass has yet to look at.
    pub remaining: Span,
    /// The oldest state that the present pass has seen.
    oldest: Option<Prefix>,
    /// The newest state of each term that the copy rests on.
    seen: Vec<Prefix>,
    /// The first state that the copy saw. If the log brings the replica this far, the copy is needless.
    first: Option<Index>,
    /// The sizes of the nodes that the copy, the present pass and the pass before it have fetched.
    bytes: u64,
    pass_bytes: u64,
    previous_pass_bytes: u64,
    /// The last pass was clearly smaller than the one before it.
    is_converging: bool,
}

impl Progress {
    /// Begins a copy for a replica that has applied `base`.
    pub fn new(base: Prefix) -> Progress {
        Progress {
            since: base,
            remaining: everything(),
            oldest: None,
            seen: vec![base],
            first: None,
            bytes: 0,
            pass_bytes: 0,
            previous_pass_bytes: u64::MAX,
            is_converging: true,
        }
    }

    pub fn since(&self) -> Index {
        self.since.index
    }

    /// Returns how much a source should have applied. What an older one sent might all have to be sent again.
    pub fn least_applied(&self) -> Index {
        self.since.index.max(self.first.unwrap_or_default())
    }

    /// Returns the index of a state that no fetched node is older than.
    pub fn first_seen(&self) -> Index {
        let of_last_pass = (self.previous_pass_bytes != u64::MAX).then_some(self.since.index);
        let seen = [self.first, of_last_pass, self.oldest.map(|oldest| oldest.index)];
        seen.into_iter().flatten().min().unwrap_or_default()
    }

    /// Returns the newest state that the copy rests on.
    pub fn newest(&self) -> Prefix {
        self.seen.iter().copied().max_by_key(|seen| seen.index).expect("it has seen its base")
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn has_begun(&self) -> bool {
        self.first.is_some()
    }

    pub fn is_overtaken_at(&self, committed: Index) -> bool {
        self.first.is_some_and(|first| first <= committed)
    }

    /// Says whether the present pass has fetched more than `bytes`, and another would probably be smaller.
    pub fn wants_another_pass(&self, bytes: usize) -> bool {
        self.pass_bytes > bytes as u64 && self.is_converging
    }

    /// Says whether a replica that has applied `history` up to `applied` can tell what has changed since the last pass.
    pub fn may_continue_from(&self, applied: Index, history: &History) -> bool {
        self.since.index <= applied && fits(self.since, history)
    }

    /// Says whether such a replica has applied every state that the copy rests on, so that it can complete the copy.
    pub fn may_finish_from(&self, applied: Index, history: &History) -> bool {
        self.seen.iter().all(|seen| seen.index <= applied) && self.is_of(history)
    }

    /// Says whether every state that the copy rests on is in `history`, or goes on from its last term.
    pub fn is_of(&self, history: &History) -> bool {
        self.seen.iter().all(|&seen| fits(seen, history))
    }

    /// Notes that what follows was read from this state.
    pub fn see(&mut self, state: Prefix) {
        self.first.get_or_insert(state.index);
        let is_older = |oldest: &Prefix| oldest.index < state.index && !planted!(PassForgetsItsOldestState);
        self.oldest = self.oldest.filter(is_older).or(Some(state));
        match self.seen.iter_mut().find(|seen| seen.signature() == state.signature()) {
            Some(seen) => seen.index = seen.index.max(state.index),
            None => self.seen.push(state),
        }
    }

    pub fn count(&mut self, bytes: usize) {
        self.bytes += bytes as u64;
        self.pass_bytes += bytes as u64;
    }

    pub fn begin_next_pass(&mut self) {
        assert!(self.remaining.is_empty(), "a pass ended before it had looked at every key");
        (self.since, self.remaining) = (self.oldest.take().expect("the pass saw a state"), everything());
        self.is_converging = self.pass_bytes < self.previous_pass_bytes / 4 * 3;
        self.previous_pass_bytes = std::mem::take(&mut self.pass_bytes);
    }
}

fn fits(prefix: Prefix, history: &History) -> bool {
    prefix.index <= Index::FOUNDING || history.up_to(prefix.index) == Some(prefix)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::raft::{Entry, Payload};
    use crate::{Start, Term};

    /// Returns the history in which these leaders began their terms at the entries 10, 20 and so on.
    fn history(leaders: &[u64]) -> History {
        let mut history = History::default();
        for (term, &leader) in (1..).zip(leaders) {
            let payload = Payload::Commands(Default::default());
            history
                .apply(Index(10 * term), &Entry { term: Term(term), payload, leader: Some(Start(leader)) });
        }
        history
    }

    #[test]
    fn only_a_replica_with_every_state_that_was_seen_can_finish_a_copy() {
        let (ours, forked) = (history(&[1, 2]), history(&[1, 3]));
        let mut progress = Progress::new(Prefix::default());
        [25, 15, 22].into_iter().for_each(|index| progress.see(ours.up_to(Index(index)).unwrap()));
        progress.remaining.start = everything().end;
        progress.begin_next_pass();

        assert_eq!(progress.since(), Index(15));
        assert!(
            progress.may_continue_from(Index(15), &ours) && !progress.may_continue_from(Index(14), &ours)
        );
        assert!(!progress.may_continue_from(Index(15), &history(&[4])));
        assert!(progress.may_finish_from(Index(25), &ours) && !progress.may_finish_from(Index(24), &ours));
        assert!(!progress.may_finish_from(Index(99), &forked) && !progress.is_of(&forked));
    }
}
