//! Keeping page faults off a node's busy threads.
//!
//! The first touch of a page is slow, and in a virtual machine whose host backs memory lazily it takes
//! several milliseconds for a huge one. A filling cache touches a new one many times a second, and every
//! request would wait. So memory is kept once it has been had, and a thread touches what will be needed next.

#![expect(unsafe_code, reason = "the allocator's options and madvise have no safe interface")]

use std::thread;
use std::time::Duration;

use rustix::mm::{Advice, madvise};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const NEVER: std::ffi::c_long = -1;
/// The allocator takes its address space in chunks of 32 MiB, lowest first. This just fits into one.
const PROBE_BYTES: usize = (32 << 20) - (256 << 10);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const PAGE: usize = 4096;
/// With this much beside a full cache, a node hardly grows. Touching more would only spread it over more chunks.
const BESIDE_CACHE_BYTES: usize = 96 << 20;

/// A huge page for each of the allocator's few busy regions would be most of a small node's memory.
pub fn keep_small() {
    // Without this it only takes more.
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// Costs over 100 MiB at once, so it is not for one of many small nodes.
pub fn keep_warm(cache_bytes: usize) {
    // SAFETY: any value is valid for this option, and no other thread is setting options.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, NEVER) };
    // The first requests come sooner than the thread below would be ready for them.
    let _ = warm_next_chunks::<4>();
    // A node works without this thread, only less evenly.
    let _ = thread::Builder::new().name("memory".into()).spawn(move || {
        let is_filling = || resident_bytes().is_some_and(|bytes| bytes < cache_bytes + BESIDE_CACHE_BYTES);
        while is_filling() && warm_next_chunks::<2>().is_ok() {
            thread::sleep(LOOK_EVERY);
        }
    });
}

fn resident_bytes() -> Option<usize> {
    let pages = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(pages.split(' ').nth(1)?.parse::<usize>().ok()? * PAGE)
}

/// Asks the allocator where it would go next, and gives the room back at once so that it does go there.
fn warm_next_chunks<const CHUNKS: usize>() -> rustix::io::Result<()> {
    let probes = [(); CHUNKS].map(|()| Vec::<u8>::with_capacity(PROBE_BYTES));
    let starts = probes.each_ref().map(|probe| probe.as_ptr().addr().next_multiple_of(PAGE));
    drop(std::hint::black_box(probes));
    starts.into_iter().try_for_each(|start| {
        // SAFETY: populating changes no byte, whoever has been given the range since, and only fails if it is
        // no longer mapped.
        unsafe {
            madvise(std::ptr::without_provenance_mut(start), PROBE_BYTES - PAGE, Advice::LinuxPopulateWrite)
        }
    })
}
