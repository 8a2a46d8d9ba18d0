//! How a command ends: never while a change that it has sent could still overtake the next command's.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Mutex, Weak};

use rightlink_client::{Client, Leases, under_way};
use signal_hook::consts::{SIGALRM, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU};
use signal_hook::iterator::Signals;
use signal_hook::low_level::{emulate_default_handler, exit};

use crate::failure::Exit;
use crate::{killed, output};

/// The thread that has locked this decides how the process ends.
static ENDING: Mutex<()> = Mutex::new(());
/// A signal's handler sets it, without waiting for any thread's turn.
static HAS_BEGUN: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
static LEASES: Mutex<Vec<Weak<Leases>>> = Mutex::new(Vec::new());

/// Has the client's own snapshots released if a signal ends the process.
pub fn watch_snapshots_of(client: &Client) {
    let mut all = LEASES.lock().expect("nothing panics under this lock");
    all.retain(|leases| leases.strong_count() > 0);
    all.push(Arc::downgrade(client.leases()));
}

/// From now on, the signals that would end the process wait out the changes that are under way. If there are none, they act
/// as they do by default.
pub fn catch_signals() {
    // By default, none of them ends the first process of a container.
    if std::process::id() == 1 {
        return;
    }
    let fatal = [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM, SIGXCPU]
        .into_iter()
        .filter(|&signal| !is_ignored(signal));
    let fatal = Vec::from_iter(fatal);
    let mut signals = Signals::new(&fatal).expect("these signals can be caught");
    for signal in fatal {
        signal_hook::flag::register(signal, HAS_BEGUN.clone()).expect("these signals can be caught");
    }
    std::thread::spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        let _ending = ENDING.lock();
        let is_changing = under_way::halt();
        let all = std::mem::take(&mut *LEASES.lock().expect("nothing panics under this lock"));
        all.iter().filter_map(Weak::upgrade).for_each(|leases| leases.end_all());
        if !is_changing {
            killed::withdraw_note();
            _ = emulate_default_handler(signal);
        }
        output::note("Interrupted. Waiting until what was sent is answered or its timeout has passed.");
        wait_out();
        output::note(
            "outcome unknown: the command was interrupted.\nThe change may have been made. Read it back or make it again.",
        );
        exit(Exit::Unknown as i32);
    });
}

/// Whether the command has given up its work, or has been sent a signal that it has yet to handle.
pub fn has_begun() -> bool {
    // The thread that is to handle a signal may be held up, as by a disk.
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let pending =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
    pending.is_some_and(|signals| signals != 0) || HAS_BEGUN.load(Ordering::SeqCst)
}

/// Whether the process was started with this signal ignored, as by `nohup`, or by `&` in a script.
#[expect(unsafe_code, reason = "a signal's action has no safe interface")]
fn is_ignored(signal: libc::c_int) -> bool {
    // SAFETY: All zeros are a valid action, and without a new action the call only fills in the present one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

/// Returns once the process may exit.
pub fn prepare() {
    HAS_BEGUN.store(true, Ordering::SeqCst);
    std::mem::forget(ENDING.lock());
    wait_out();
}

fn wait_out() {
    under_way::wait_out();
    killed::withdraw_note();
}
