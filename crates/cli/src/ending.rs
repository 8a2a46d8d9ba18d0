//! How a command ends: never while a change that it has sent could still overtake the next command's.

use std::sync::Mutex;

use rightlink_client::under_way;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::{emulate_default_handler, exit};

use crate::failure::Exit;
use crate::output;

/// The thread that has locked this decides how the process ends.
static ENDING: Mutex<()> = Mutex::new(());

/// From now on, SIGINT and SIGTERM wait out the changes that are under way. If there are none, they act as they do by default.
pub fn catch_signals() {
    let mut signals = Signals::new([SIGINT, SIGTERM]).expect("these signals can be caught");
    std::thread::spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        let _ending = ENDING.lock();
        if !under_way::halt() {
            _ = emulate_default_handler(signal);
        }
        output::note("Interrupted. Waiting until what was sent is answered or its timeout has passed.");
        under_way::wait_out();
        output::note(
            "outcome unknown: the command was interrupted.\nThe change may have been made. Read it back or make it again.",
        );
        exit(Exit::Unknown as i32);
    });
}

/// Returns once the process may exit.
pub fn prepare() {
    std::mem::forget(ENDING.lock());
    under_way::wait_out();
}
