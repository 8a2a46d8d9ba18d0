//! Finding and signalling a node's process. A pid file may outlive its process and the number be given to a
//! stranger, so a process counts as a node only if its command line names that node's directory.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{self, Pid};

const POLL: Duration = Duration::from_millis(2);
/// How long a process may take to show its command line, or to finish dying.
const TRANSITION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    /// SIGKILL: a crash.
    Kill,
    /// SIGTERM: a planned stop.
    Terminate,
    /// SIGSTOP.
    Pause,
    /// SIGCONT.
    Resume,
    /// SIGHUP.
    HangUp,
}

/// Whether `pid` runs the node in `dir`. A process that is being born or is dying is waited for, since a
/// dying one still holds its port and the lock on its directory.
pub(crate) fn runs_node(pid: u32, dir: &Path) -> bool {
    let deadline = Instant::now() + TRANSITION;
    loop {
        let Ok(status) = fs::read_to_string(format!("/proc/{pid}/status")) else { return false };
        let command = command_line(pid);
        let ours = command.split(|&byte| byte == 0).any(|arg| arg == dir.as_os_str().as_bytes());
        if has_ended(&status) || (!ours && !command.is_empty()) {
            return false;
        }
        if (ours && !is_doomed(&status)) || Instant::now() > deadline {
            return ours;
        }
        sleep(POLL);
    }
}

/// Waits for a process that has been killed, for as long as dying may take.
pub(crate) fn await_end(is_alive: impl Fn() -> bool) {
    let deadline = Instant::now() + TRANSITION;
    while is_alive() && Instant::now() < deadline {
        sleep(POLL);
    }
}

/// Returns all of the command line, or nothing. It takes several reads, and ends early if the process dies between them.
fn command_line(pid: u32) -> Vec<u8> {
    let read = || fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    let command = read();
    if read().is_empty() { Vec::new() } else { command }
}

/// A zombie has let go of everything once its other threads are gone too. In a container nobody may reap it.
fn has_ended(status: &str) -> bool {
    field(status, "State:").starts_with(['Z', 'X']) && matches!(field(status, "Threads:"), "0" | "1")
}

fn is_doomed(status: &str) -> bool {
    let sigkill = 1 << (process::Signal::KILL.as_raw() - 1);
    u64::from_str_radix(field(status, "ShdPnd:"), 16).is_ok_and(|pending| pending & sigkill != 0)
}

fn field<'a>(status: &'a str, name: &str) -> &'a str {
    status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or("").trim()
}

/// Returns whether the process was there to receive it.
pub(crate) fn send(pid: u32, signal: Signal) -> bool {
    let signal = match signal {
        Signal::Kill => process::Signal::KILL,
        Signal::Terminate => process::Signal::TERM,
        Signal::Pause => process::Signal::STOP,
        Signal::Resume => process::Signal::CONT,
        Signal::HangUp => process::Signal::HUP,
    };
    let pid = i32::try_from(pid).ok().and_then(Pid::from_raw);
    pid.is_some_and(|pid| process::kill_process(pid, signal).is_ok())
}

/// With only a part of it, the node would be taken for a stranger, and so for ended, while it still holds its port.
#[test]
fn the_command_line_of_a_dying_node_is_whole_or_empty() {
    let dir = Path::new("/the/directory/of/a/node/whose/command/line/takes/several/reads");
    for round in 0..500 {
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", "read line"]).arg(dir).stdin(std::process::Stdio::piped());
        let mut child = shell.spawn().unwrap();
        // For a moment the child may still show this program's command line.
        while !runs_node(child.id(), dir) {
            assert!(child.try_wait().unwrap().is_none());
        }
        send(child.id(), Signal::Kill);
        loop {
            let command = command_line(child.id());
            if command.is_empty() {
                break;
            }
            assert!(command.ends_with(b"reads\0"), "round {round}: {}", command.escape_ascii());
        }
        child.wait().unwrap();
    }
}
