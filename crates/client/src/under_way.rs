//! The changes of this process that may still begin. A command waits them out before it exits, so that none can take
//! effect after the next command's.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use crate::ClusterId;

struct Changes {
    unanswered: usize,
    /// When all that were ever begun will have lapsed, whatever becomes of them.
    all_lapse_by: Option<Instant>,
    /// When the last of those lapses that ended in doubt.
    lapses_at: Option<Instant>,
}

static CHANGES: Mutex<Changes> = Mutex::new(Changes { unanswered: 0, all_lapse_by: None, lapses_at: None });
static ALL_ANSWERED: Condvar = Condvar::new();
static HAS_SENT: AtomicBool = AtomicBool::new(false);
static IS_HALTED: AtomicBool = AtomicBool::new(false);
static LISTENER: OnceLock<fn(ClusterId, Instant)> = OnceLock::new();

fn changes() -> MutexGuard<'static, Changes> {
    CHANGES.lock().expect("nothing panics under this lock")
}

/// One change, from before it is sent until it has ended.
pub(crate) struct Change {
    /// Until when it may begin, if it is dropped now.
    pub lapses_at: Option<Instant>,
}

impl Change {
    /// Counts a change whose deadline can be put off no further than `lapses_by`. Returns `None` once the process has
    /// been halted.
    pub fn begin(lapses_by: Instant) -> Option<Change> {
        let mut changes = changes();
        (!is_halted()).then(|| {
            changes.unanswered += 1;
            changes.all_lapse_by = changes.all_lapse_by.max(Some(lapses_by));
            Change { lapses_at: None }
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
    IS_HALTED.load(Ordering::SeqCst)
}

/// Returns whether an attempt of a change may leave now. A process from which none has left has nothing to wait out.
pub(crate) fn clear_for_sending() -> bool {
    if !HAS_SENT.load(Ordering::SeqCst) {
        HAS_SENT.store(true, Ordering::SeqCst);
    }
    !is_halted()
}

/// Has `listener` told, before each attempt of a write leaves, of its cluster and of a time by which it will have lapsed.
pub fn tell_of_writes(listener: fn(ClusterId, Instant)) {
    _ = LISTENER.set(listener);
}

/// Tells that listener of an attempt. It is public for `rightlink bench`, which drives routers of its own.
#[doc(hidden)]
#[inline]
pub fn announce_write(describe: impl FnOnce() -> Option<(ClusterId, Instant)>) {
    if let Some(listener) = LISTENER.get()
        && let Some((cluster, lapses_at)) = describe()
    {
        listener(cluster, lapses_at);
    }
}

/// Lets no further change be sent, and returns whether an earlier one may still begin.
pub fn halt() -> bool {
    let changes = changes();
    IS_HALTED.store(true, Ordering::SeqCst);
    HAS_SENT.load(Ordering::SeqCst) && (changes.unanswered > 0 || changes.lapses_at > Some(Instant::now()))
}

/// Halts, and blocks until every change has been answered or has lapsed.
pub fn wait_out() {
    halt();
    let time_until =
        |at: Option<Instant>| at.map_or(Duration::ZERO, |at| at.saturating_duration_since(Instant::now()));
    // No answer is read while the thread of the client's runtime is blocked, as on a full pipe.
    let longest = time_until(changes().all_lapse_by);
    let answered = ALL_ANSWERED.wait_timeout_while(changes(), longest, |changes| changes.unanswered > 0);
    let lapses_at = answered.expect("nothing panics under this lock").0.lapses_at;
    std::thread::sleep(time_until(lapses_at));
}
