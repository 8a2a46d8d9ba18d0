//! Where memory comes from, and keeping page faults off a node's busy threads.
//!
//! `mimalloc` is the quicker with small blocks. But leaves are made on one thread and dropped on another, in no
//! order, and it then holds half as much again as they need. So blocks of their size come from the system's heap,
//! which joins free neighbours.
//!
//! The first touch of a page is slow, and in a virtual machine whose host backs memory lazily it takes
//! several milliseconds for a huge one. A filling cache touches a new one many times a second, and every
//! request would wait. So memory is kept once it has been had, and a thread touches what will be needed next.

#![expect(unsafe_code, reason = "allocators, their options and madvise have no safe interface")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::Range;
use std::thread;
use std::time::Duration;

use mimalloc::MiMalloc;
use rustix::mm::{Advice, madvise};

const LEAF_BYTES: Range<usize> = 12 << 10..48 << 10;
/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const NEVER: std::ffi::c_long = -1;
/// `mimalloc` takes its address space in chunks of 32 MiB, lowest first, and this just fits into one. The system's
/// heap can be told to serve blocks of up to that size too.
const PROBE_BYTES: usize = (32 << 20) - (256 << 10);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const PAGE: usize = 4096;

#[global_allocator]
static ALLOCATOR: BySize = BySize;

struct BySize;

fn is_leaf(bytes: usize) -> bool {
    LEAF_BYTES.contains(&bytes)
}

// SAFETY: a block's size names its allocator, and a block that changes allocators is moved by hand.
unsafe impl GlobalAlloc for BySize {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { if is_leaf(layout.size()) { System.alloc(layout) } else { MiMalloc.alloc(layout) } }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if is_leaf(layout.size()) { System.alloc_zeroed(layout) } else { MiMalloc.alloc_zeroed(layout) }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            if is_leaf(layout.size()) {
                System.dealloc(block, layout)
            } else {
                MiMalloc.dealloc(block, layout)
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        unsafe {
            if !is_leaf(layout.size()) && !is_leaf(bytes) {
                return MiMalloc.realloc(block, layout, bytes);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
            if !moved.is_null() {
                block.copy_to_nonoverlapping(moved, layout.size().min(bytes));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

/// A huge page for each of the allocator's few busy regions would be most of a small node's memory.
pub fn keep_small() {
    // Without this it only takes more.
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// Costs about 100 MiB at once, so it is not for one of many small nodes.
pub fn keep_warm() {
    // SAFETY: any values are valid for these options, and no other thread is setting options.
    unsafe {
        libmimalloc_sys::mi_option_set(PURGE_DELAY, NEVER);
        // One heap for all threads, which never shrinks.
        #[cfg(target_env = "gnu")]
        for (option, value) in
            [(libc::M_ARENA_MAX, 1), (libc::M_TRIM_THRESHOLD, -1), (libc::M_MMAP_THRESHOLD, 32 << 20)]
        {
            libc::mallopt(option, value);
        }
    }
    // The first requests come sooner than the thread below would be ready for them.
    warm_next::<2>(&MiMalloc);
    warm_next::<1>(&System);
    // A node works without this thread, only less evenly. It leaves `mimalloc` alone, which would spread over every
    // chunk that it was given.
    let _ = thread::Builder::new().name("memory".into()).spawn(|| {
        loop {
            thread::sleep(LOOK_EVERY);
            warm_next::<1>(&System);
        }
    });
}

/// Asks the allocator where it would go next, and gives the room back at once so that it does go there.
fn warm_next<const PROBES: usize>(allocator: &impl GlobalAlloc) {
    let layout = Layout::new::<[u8; PROBE_BYTES]>();
    // SAFETY: each block is freed once, as it was made. Advice changes no byte, whoever has been given the range
    // since, and only fails if it is no longer mapped.
    unsafe {
        let probes = std::hint::black_box([(); PROBES].map(|()| allocator.alloc(layout)));
        let probes = probes.into_iter().filter(|probe| !probe.is_null());
        probes.clone().for_each(|probe| allocator.dealloc(probe, layout));
        for probe in probes {
            let start = std::ptr::without_provenance_mut(probe.addr().next_multiple_of(PAGE));
            for advice in [Advice::LinuxHugepage, Advice::LinuxPopulateWrite] {
                let _ = madvise(start, PROBE_BYTES - PAGE, advice);
            }
        }
    }
}
