//! Keeping a command that runs for ever from standing still in silence.
//!
//! A request to a store may be repeated for a minute before it fails, and a file system may hang for good. So a thread of its own says
//! when there has been no progress for a while, and what is being waited for.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use humantime::format_duration;

use crate::output::note;

/// It speaks up after so long without progress, and again at this interval.
const FIRST_WORD: Duration = Duration::from_secs(15);
const NEXT_WORD: Duration = Duration::from_secs(60);
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

static STATE: Mutex<State> = Mutex::new(State { progressed_at: None, waits: BTreeMap::new(), last_wait: 0 });

struct State {
    /// `None` unless a vigil is kept.
    progressed_at: Option<Instant>,
    /// Oldest first.
    waits: BTreeMap<u64, (Instant, String)>,
    last_wait: u64,
}

fn state() -> MutexGuard<'static, State> {
    STATE.lock().expect("nothing panics while it holds the lock")
}

/// Watches the command from now on. `consequence` is a sentence, such as "Nothing is being backed up."
pub fn keep(consequence: &'static str) {
    state().progressed_at = Some(Instant::now());
    std::thread::spawn(move || {
        let (mut since, mut due) = (None, FIRST_WORD);
        loop {
            std::thread::sleep(LOOK_AGAIN_AFTER);
            let (progressed_at, wait) = {
                let state = state();
                (state.progressed_at, state.waits.values().next().cloned())
            };
            if std::mem::replace(&mut since, progressed_at) != progressed_at {
                due = FIRST_WORD;
            }
            let show = |began: Instant| format_duration(Duration::from_secs(began.elapsed().as_secs()));
            if let Some(at) = progressed_at.filter(|at| at.elapsed() >= due) {
                let cause = wait.filter(|(began, _)| began.elapsed() >= LOOK_AGAIN_AFTER);
                let cause = cause.map(|(began, what)| format!(" It has been {what} for {}.", show(began)));
                note(format!(
                    "Waiting: there has been no progress for {}.{} {consequence}",
                    show(at),
                    cause.unwrap_or_default()
                ));
                due += NEXT_WORD;
            }
        }
    });
}

pub fn note_progress() {
    state().progressed_at.iter_mut().for_each(|at| *at = Instant::now());
}

/// Does `work`, which may block. `what` names it, as in "reading FILE".
pub fn during<T>(what: impl FnOnce() -> String, work: impl FnOnce() -> T) -> T {
    let number = {
        let mut state = state();
        state.progressed_at.is_some().then(|| {
            state.last_wait += 1;
            let number = state.last_wait;
            state.waits.insert(number, (Instant::now(), what()));
            number
        })
    };
    let done = work();
    number.iter().for_each(|number| _ = state().waits.remove(number));
    done
}
