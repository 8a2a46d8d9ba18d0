//! The logs of a node's shards take turns to commit.
//!
//! A commit costs the same wake-ups and requests to the device however little it carries, and a busy log commits without a
//! pause. So each further shard would add that cost again. In turns they commit about as often as one log, with larger frames.

use std::sync::{Condvar, Mutex};
use std::time::Duration;

/// No log waits longer for the others, one of which may hang.
const LONGEST_WAIT: Duration = Duration::from_millis(1);

/// What the logs on one disk share.
#[derive(Default)]
pub struct CommitTurns {
    counts: Mutex<Counts>,
    has_ended: Condvar,
}

#[derive(Default)]
struct Counts {
    asked: u64,
    ended: u64,
}

/// A turn ends when this is dropped.
pub(super) struct Turn<'a>(&'a CommitTurns);

impl CommitTurns {
    /// Waits until the turns that were asked for earlier have ended.
    pub(super) fn take(&self) -> Turn<'_> {
        self.take_within(LONGEST_WAIT)
    }

    fn take_within(&self, patience: Duration) -> Turn<'_> {
        let mut counts = self.counts.lock().expect("no holder panics");
        let earlier = counts.asked;
        counts.asked += 1;
        drop(self.has_ended.wait_timeout_while(counts, patience, |counts| counts.ended < earlier));
        Turn(self)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.counts.lock().expect("no holder panics");
        counts.ended += 1;
        let is_awaited = counts.ended < counts.asked;
        drop(counts);
        if is_awaited {
            self.0.has_ended.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::SeqCst;
    use std::thread;

    use super::*;

    #[test]
    fn turns_do_not_overlap() {
        let (turns, is_committing) = (CommitTurns::default(), AtomicBool::new(false));
        let commit = |_| {
            let _turn = turns.take_within(Duration::from_secs(60));
            assert!(!is_committing.swap(true, SeqCst));
            thread::yield_now();
            is_committing.store(false, SeqCst);
        };
        thread::scope(|scope| (0..3).for_each(|_| drop(scope.spawn(|| (0..200).for_each(commit)))));
    }

    #[test]
    fn a_commit_that_hangs_only_delays_the_others() {
        let turns = CommitTurns::default();
        let _hung = turns.take();
        (0..3).for_each(|_| drop(turns.take()));
        assert_eq!(turns.counts.lock().unwrap().ended, 3);
    }
}
