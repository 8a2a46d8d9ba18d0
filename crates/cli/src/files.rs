//! Open files. A node holds a socket for each of thousands of clients, and a command for each of hundreds of machines.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const EXPECTED: u64 = 32 * 1024;

/// Call this before any thread is started. If it fails, each command makes do with the limit that it finds.
pub fn make_room() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    // The kernel doubles a process's table of files as it fills. Once there are threads, each doubling stops
    // whoever opens a socket for tens of milliseconds, so the table is grown now.
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), limit().saturating_sub(1) as i32);
}

/// Returns how many files this process can count on.
pub fn limit() -> usize {
    most().min(EXPECTED as usize)
}

/// Returns how many it may open at the most.
pub fn most() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize)
}
