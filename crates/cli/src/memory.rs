//! Where memory comes from, and keeping page faults off a node's busy threads.
//!
//! A node's cache gives way to whatever else the node needs. That bounds its memory only if the room that a leaf
//! leaves can be put to any other use, by any thread. So there is one heap, which joins free neighbours.
//!
//! The first touch of a page is slow, and in a virtual machine whose host backs memory lazily it takes
//! several milliseconds for a huge one. A filling cache touches a new one many times a second, and every
//! request would wait. So memory is kept once it has been had, and a thread touches what will be needed next.
//!
//! But evicted leaves leave gaps of their own size, and a segment or a burst of the log fits in none. Such *large* blocks have an
//! arena to themselves, where no leaf can settle in the room that one leaves. So a steady load takes no fresh memory. A process that
//! nears its bound all the same returns its gaps to the system, and first those between large blocks, which are few.
//!
//! Each thread also keeps some of the blocks that it has freed, and one that sleeps never gives them back. A node with many shards has
//! hundreds of threads. So where those could keep much of its memory, they keep only small blocks.

#![expect(unsafe_code, reason = "the allocator's options and madvise have no safe interface")]

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{CString, c_char, c_int, c_uint};
use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::ptr::null_mut;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use rustix::mm::{Advice, madvise};
use rustix::param::page_size;
use tikv_jemalloc_ctl::{epoch, raw, stats};
use tikv_jemalloc_sys::{
    MALLOCX_ALIGN, MALLOCX_ARENA, MALLOCX_TCACHE_NONE, MALLOCX_ZERO, dallocx, mallctl, mallocx, rallocx,
};
use tikv_jemallocator::Jemalloc;

/// More than a node's memory grows between two looks.
const PROBE_BYTES: usize = 16 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How much a flood of large values can add between two looks.
const FLOOD_BYTES: usize = 96 << 20;
/// With less than that left, the process's size is read this often. A bulk load can take all that is left between two looks, so
/// a process that is seen to grow is measured at once.
const GLANCE_EVERY: Duration = Duration::from_millis(10);
/// The process returns its gaps when it has grown this far beyond its usual size, which is half of the way to its bound.
/// That breaks up huge pages, so an ordinary load should not come to it.
const PURGE_BEYOND_BYTES: usize = 28 << 20;
/// A process that is smaller than this is far from any bound, and is spared the cost of asking its heap.
const SURELY_FITS_BYTES: usize = 128 << 20;
const HUGE_PAGE: usize = 2 << 20;
/// The size of a large block. Few leaves reach it.
const LARGE_BYTES: usize = 512 << 10;
const MAIN_ARENA: c_uint = 0;
/// A thread is taken to keep this much of freed blocks. All together may keep one part in so many of the usual size of the process.
const KEPT_BY_A_THREAD_BYTES: usize = 1 << 20;
const KEPT_BY_THREADS_DIVISOR: usize = 4;
/// Beyond that, they keep only blocks up to this size.
const SMALL_BYTES: usize = 1 << 10;

#[global_allocator]
static ALLOCATOR: Heap = Heap;
/// The arena of the large blocks. It is the main one unless memory is [kept warm](keep_warm).
static LARGE_ARENA: AtomicU32 = AtomicU32::new(MAIN_ARENA);
/// Larger blocks pass by the threads' own stores.
static MOST_KEPT_BYTES: AtomicUsize = AtomicUsize::new(LARGE_BYTES - 1);

/// `jemalloc`, with large blocks set apart. Its own option for that would have every process return each of them to the system.
struct Heap;

fn flags_for(arena: c_uint, layout: Layout) -> c_int {
    MALLOCX_ARENA(arena as usize) | MALLOCX_ALIGN(layout.align()) | MALLOCX_TCACHE_NONE
}

/// Returns the flags for a block of this `size`, unless it is one that a thread may keep.
#[inline]
fn unusual_flags(size: usize, layout: Layout) -> Option<c_int> {
    (size > SMALL_BYTES && size > MOST_KEPT_BYTES.load(Ordering::Relaxed)).then(|| {
        flags_for(if size < LARGE_BYTES { MAIN_ARENA } else { LARGE_ARENA.load(Ordering::Acquire) }, layout)
    })
}

// SAFETY: every block is `jemalloc`'s, of the size and alignment that were asked for, and that frees a block of any arena.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match unusual_flags(layout.size(), layout) {
            None => unsafe { Jemalloc.alloc(layout) },
            Some(flags) => unsafe { mallocx(layout.size(), flags).cast() },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match unusual_flags(layout.size(), layout) {
            None => unsafe { Jemalloc.alloc_zeroed(layout) },
            Some(flags) => unsafe { mallocx(layout.size(), flags | MALLOCX_ZERO).cast() },
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        match unusual_flags(size, layout) {
            None => unsafe { Jemalloc.realloc(block, layout, size) },
            Some(flags) => unsafe { rallocx(block.cast(), size, flags).cast() },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match unusual_flags(layout.size(), layout) {
            None => unsafe { Jemalloc.dealloc(block, layout) },
            Some(_) => unsafe { dallocx(block.cast(), MALLOCX_TCACHE_NONE) },
        }
    }
}

/// Has the threads keep only small blocks from now on, if they are too many for a process of `usual_bytes`.
fn limit_what_threads_keep(usual_bytes: usize) {
    // A directory has two links, and one more for each directory in it.
    let threads = fs::metadata("/proc/self/task").map_or(0, |tasks| tasks.nlink().saturating_sub(2) as usize);
    if threads * KEPT_BY_A_THREAD_BYTES > usual_bytes / KEPT_BY_THREADS_DIVISOR {
        MOST_KEPT_BYTES.store(SMALL_BYTES, Ordering::Relaxed);
    }
}

/// One heap for all threads, in which any free stretch may be cut, and no spare page beside each leaf.
#[used]
#[unsafe(export_name = "_rjem_malloc_conf")]
// SAFETY: the pointer is to a constant.
static OPTIONS: &c_char =
    unsafe { &*c"narenas:1,oversize_threshold:0,lg_extent_max_active_fit:20,cache_oblivious:false".as_ptr() };

/// Zero once it has been taken.
static IN_USE: AtomicUsize = AtomicUsize::new(0);
/// A small node has no thread to measure it. Whoever takes a reading does that, once it is due.
static SMALL_NODE: Mutex<Option<Watcher>> = Mutex::new(None);

/// A huge page for each of the allocator's few busy regions would be most of a small node's memory.
pub fn keep_small(usual_bytes: usize) {
    // Without this it only takes more.
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    *SMALL_NODE.lock().expect("no holder panics") = Some(Watcher::new(usual_bytes));
}

/// Costs about 30 MiB at once, so it is not for one of many small nodes.
///
/// Memory is touched ahead only until the process holds `usual_bytes`. In a heap that is full of gaps, the probe alone
/// would make it grow.
pub fn keep_warm(usual_bytes: usize) {
    // SAFETY: the answer is an `unsigned`.
    let large_arena = unsafe { raw::read(b"arenas.create\0") }.unwrap_or(MAIN_ARENA);
    for arena in [MAIN_ARENA, large_arena] {
        // SAFETY: the setting is an `ssize_t`, and -1 is never.
        let _ = unsafe { raw::write(setting(arena, "dirty_decay_ms").as_bytes_with_nul(), -1isize) };
    }
    LARGE_ARENA.store(large_arena, Ordering::Release);
    // The first requests come sooner than the thread below would be ready for them.
    let [mut main, mut large] = [MAIN_ARENA, large_arena].map(|arena| Warmer { arena, warm: 0..0 });
    main.warm_next();
    // A node works without this thread, only less evenly.
    let _ = thread::Builder::new().name("memory".into()).spawn(move || {
        let mut watcher = Watcher::new(usual_bytes);
        loop {
            if Instant::now() >= watcher.look_at && watcher.gauge.peak + PROBE_BYTES <= usual_bytes {
                main.warm_next();
                // This also keeps the cache from taking all the room before the first segment needs some.
                if watcher.gauge.peak >= SURELY_FITS_BYTES
                    && watcher.gauge.peak + 2 * PROBE_BYTES <= usual_bytes
                {
                    large.warm_next();
                }
            }
            watcher.poll();
            thread::sleep(watcher.glance_at.saturating_duration_since(Instant::now()));
        }
    });
}

/// What the process has in use, if that has been measured since the last call. Measuring takes the heap's locks.
pub fn take_reading() -> Option<usize> {
    if let Some(watcher) = &mut *SMALL_NODE.lock().expect("no holder panics") {
        watcher.poll();
    }
    (IN_USE.load(Ordering::Relaxed) > 0).then(|| IN_USE.swap(0, Ordering::Relaxed)).filter(|&bytes| bytes > 0)
}

fn resident_bytes() -> Option<usize> {
    let pages: usize = fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * page_size())
}

fn setting(arena: c_uint, name: &str) -> CString {
    CString::new(format!("arena.{arena}.{name}")).expect("no name has a zero byte")
}

/// Returns free pages to the system, and the main arena's only if the process would still take over `most_bytes`. That has thousands
/// of gaps, so its purge takes a quarter of a second, in which every new leaf has to fault its pages in.
fn purge(most_bytes: usize) {
    for arena in [LARGE_ARENA.load(Ordering::Acquire), MAIN_ARENA] {
        let began = Instant::now();
        // SAFETY: this command neither reads nor writes a value.
        unsafe { mallctl(setting(arena, "purge").as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
        tracing::debug!(
            event = "heap_purge",
            arena,
            ms = began.elapsed().as_millis(),
            "free memory was given back"
        );
        if arena == MAIN_ARENA || resident_bytes().is_some_and(|resident| resident <= most_bytes) {
            return;
        }
    }
}

/// The pages of the heap that hold a block.
fn active_bytes() -> Option<usize> {
    epoch::advance().and_then(|_| stats::active::read()).ok()
}

/// Measures the process, and returns its gaps to the system when it nears its bound.
struct Watcher {
    gauge: Gauge,
    usual_bytes: usize,
    /// The size of the process at the last glance.
    resident_bytes: usize,
    glance_at: Instant,
    look_at: Instant,
}

impl Watcher {
    fn new(usual_bytes: usize) -> Watcher {
        let now = Instant::now();
        Watcher { gauge: Gauge::default(), usual_bytes, resident_bytes: 0, glance_at: now, look_at: now }
    }

    fn poll(&mut self) {
        let now = Instant::now();
        if now < self.glance_at {
            return;
        }
        let resident = resident_bytes().unwrap_or(0);
        if resident > self.usual_bytes.saturating_add(PURGE_BEYOND_BYTES) {
            purge(self.usual_bytes + PURGE_BEYOND_BYTES * 3 / 4);
        }
        let has_grown = resident >= std::mem::replace(&mut self.resident_bytes, resident) + HUGE_PAGE;
        if has_grown || now >= self.look_at {
            limit_what_threads_keep(self.usual_bytes);
            self.gauge.measure();
            self.look_at = now + LOOK_EVERY;
        }
        let is_near = resident + FLOOD_BYTES > self.usual_bytes;
        self.glance_at = if is_near { Instant::now() + GLANCE_EVERY } else { self.look_at };
    }
}

/// Resident memory seldom falls, so it does not show what has been freed. The heap's own count does, but it misses the
/// gaps that are too small for a leaf. When the process has to grow, those are about all the room that it has.
#[derive(Default)]
struct Gauge {
    peak: usize,
    unusable: usize,
}

impl Gauge {
    /// Leaves a reading for [`take_reading`].
    fn measure(&mut self) {
        let Some(resident) = resident_bytes() else { return };
        let in_use = if resident < SURELY_FITS_BYTES {
            Some(resident)
        } else {
            active_bytes().map(|active| self.read(resident, active))
        };
        IN_USE.store(in_use.unwrap_or(0), Ordering::Relaxed);
    }

    /// The memory that cannot be put to a new use.
    fn read(&mut self, resident: usize, active: usize) -> usize {
        if resident >= self.peak + PROBE_BYTES / 4 {
            // Any more is the trace of a large block that came and went between two looks.
            let most = active / 3 + 4 * PROBE_BYTES;
            (self.peak, self.unusable) = (resident, resident.saturating_sub(active).min(most));
        }
        // Gaps that have been filled or returned since were of some use after all.
        active + self.unusable.min(resident.saturating_sub(active))
    }
}

/// Touches the memory that an arena will use next.
struct Warmer {
    arena: c_uint,
    /// The addresses that it touched last.
    warm: Range<usize>,
}

impl Warmer {
    /// Asks the allocator where it would go next, and gives the room back at once so that it does go there.
    fn warm_next(&mut self) {
        // SAFETY: the size is not zero.
        let probe = unsafe { mallocx(PROBE_BYTES, flags_for(self.arena, Layout::new::<u8>())) };
        if probe.is_null() {
            return;
        }
        // SAFETY: the block is freed once, as it was made.
        unsafe { dallocx(probe, MALLOCX_TCACHE_NONE) };
        let next = probe.addr()..probe.addr() + PROBE_BYTES;
        if std::mem::replace(&mut self.warm, next.clone()) == next {
            return;
        }
        for (advice, unit) in [(Advice::LinuxHugepage, HUGE_PAGE), (Advice::LinuxPopulateWrite, page_size())]
        {
            let (start, end) = (next.start / unit * unit, next.end.next_multiple_of(unit));
            // SAFETY: advice changes no byte, whoever has been given the range since, and only fails where nothing is mapped.
            let _ = unsafe { madvise(std::ptr::without_provenance_mut(start), end - start, advice) };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::process::Command;

    use super::*;

    #[test]
    fn freed_memory_counts_as_room_until_the_process_grows_in_spite_of_it() {
        let mut gauge = Gauge::default();
        let mut read = |resident: usize, active: usize| gauge.read(resident << 20, active << 20) >> 20;
        assert_eq!(read(1100, 1000), 1100);
        assert_eq!(read(1100, 900), 1000);
        assert_eq!(read(1120, 900), 1120);
        assert_eq!(read(1120, 1000), 1120, "no more is in use than the process holds");
        assert!(read(3000, 900) < 1300, "a passing peak does not cost the cache for good");
    }

    /// Runs the calling test again in a process of its own, and returns true in that process.
    fn is_alone() -> bool {
        const ALONE: &str = "RIGHTLINK_TEST_IS_ALONE";
        if env::var_os(ALONE).is_some() {
            return true;
        }
        let mut command = Command::new(env::current_exe().unwrap());
        let output =
            command.args(["--exact", thread::current().name().unwrap()]).env(ALONE, "1").output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(report.contains("ok. 1 passed"), "{report}");
        false
    }

    #[test]
    fn gaps_that_only_leaves_would_fit_do_not_keep_a_process_past_its_bound() {
        // The whole process is measured, so no other test may run in it.
        if !is_alone() {
            return;
        }
        const WARM_BYTES: usize = 300 << 20;
        keep_warm(WARM_BYTES);
        let blocks = |len: usize, total: usize| (0..total / len).map(|_| vec![1u8; len]).collect::<Vec<_>>();
        let leaves: Vec<_> = blocks(32 << 10, WARM_BYTES).into_iter().step_by(4).collect();
        let segments = blocks(2 << 20, WARM_BYTES / 2);
        let is_within_bound = (0..600).any(|_| {
            thread::sleep(LOOK_EVERY);
            resident_bytes().unwrap() <= WARM_BYTES + PURGE_BEYOND_BYTES
        });
        assert!(is_within_bound);
        drop(std::hint::black_box((leaves, segments)));
    }

    #[test]
    fn leaves_do_not_settle_in_the_room_that_a_segment_has_left() {
        if !is_alone() {
            return;
        }
        keep_warm(0);
        let block = |len: usize| std::hint::black_box(vec![1u8; len]);
        let segments = Vec::from_iter((0..32).map(|_| block(2 << 20)));
        let rooms = Vec::from_iter(segments.into_iter().map(|segment| segment.as_ptr_range()));
        let leaves = Vec::from_iter((0..2048).map(|_| block(32 << 10)));
        assert!(!leaves.iter().any(|leaf| rooms.iter().any(|room| room.contains(&leaf.as_ptr()))));
    }

    /// Bug 799.
    #[test]
    fn hundreds_of_sleeping_threads_keep_little_of_what_they_have_freed() {
        if !is_alone() {
            return;
        }
        const THREADS: usize = 200;
        let (step, before) = (std::sync::Barrier::new(THREADS + 1), active_bytes().unwrap());
        let kept = thread::scope(|scope| {
            let work = || {
                step.wait();
                step.wait();
                for len in (2..=32).map(|kib| kib << 10) {
                    drop(std::hint::black_box([(); 2].map(|()| vec![1u8; len])));
                }
                step.wait();
                step.wait();
            };
            (0..THREADS).for_each(|_| _ = scope.spawn(work));
            step.wait();
            Watcher::new(264 << 20).poll();
            step.wait();
            step.wait();
            let kept = active_bytes().unwrap().saturating_sub(before);
            step.wait();
            kept
        });
        assert!(kept < THREADS * (128 << 10), "they keep {} KiB each", kept / THREADS / 1024);
    }
}
