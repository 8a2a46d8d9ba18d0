//! The changes of this process that may still begin. A command waits them out before it exits, so that none can take
//! effect after the next command's.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Instant;

struct Changes {
    unanswered: usize,
    /// When the last of those lapses that ended in doubt.
    lapses_at: Option<Instant>,
}

static CHANGES: Mutex<Changes> = Mutex::new(Changes { unanswered: 0, lapses_at: None });
static ALL_ANSWERED: Condvar = Condvar::new();
static IS_HALTED: AtomicBool = AtomicBool::new(false);

fn changes() -> MutexGuard<'static, Changes> {
    CHANGES.lock().expect("nothing panics under this lock")
}

/// One change, from before it is sent until it has ended.
pub(crate) struct Change {
    /// Until when it may begin, if it is dropped now.
    pub lapses_at: Option<Instant>,
}

impl Change {
    /// Returns `None` once the process has been halted.
    pub fn begin(lapses_at: Option<Instant>) -> Option<Change> {
        let mut changes = changes();
        (!is_halted()).then(|| {
            changes.unanswered += 1;
            Change { lapses_at }
        })
    }
}

impl Drop for Change {
    fn drop(&mut self) {
        let mut changes = changes();
        changes.unanswered -= 1;
        changes.lapses_at = changes.lapses_at.max(self.lapses_at);
        if changes.unanswered == 0 && is_halted() {
            ALL_ANSWERED.notify_all();
        }
    }
}

pub(crate) const HALTED: &str = "the program is stopping";

pub(crate) fn is_halted() -> bool {
    IS_HALTED.load(Ordering::Relaxed)
}

/// Lets no further change be sent, and returns whether an earlier one may still begin.
pub fn halt() -> bool {
    let changes = changes();
    IS_HALTED.store(true, Ordering::Relaxed);
    changes.unanswered > 0 || changes.lapses_at > Some(Instant::now())
}

/// Halts, and blocks until every change has been answered or has lapsed.
pub fn wait_out() {
    halt();
    let answered = ALL_ANSWERED.wait_while(changes(), |changes| changes.unanswered > 0);
    let lapses_at = answered.expect("nothing panics under this lock").lapses_at;
    if let Some(at) = lapses_at {
        std::thread::sleep(at.saturating_duration_since(Instant::now()));
    }
}
