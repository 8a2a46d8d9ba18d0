//! When the driver's thread lends its clients' sockets to I/O threads, and when it takes them back.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Short enough that a sudden flood queues only briefly before it gets more threads.
const WINDOW: Duration = Duration::from_millis(20);
/// The sockets are lent as soon as the driver's thread uses this share of a core.
const LEND_ABOVE: f32 = 0.7;
/// They come back once all the threads together have used less than this share for [`RECALL_AFTER`]. One thread then
/// needs less still, since it saves the hand-offs.
const RECALL_BELOW: f32 = 0.6;
const RECALL_AFTER: Duration = Duration::from_secs(1);
/// A turn that finds this many requests has met a burst, as after a failover. The sockets are lent without waiting for
/// a reading, and for long enough to take some.
const BURST: usize = 512;
/// A crowd's requests each take a system call, and so many take as long.
const BURST_OF_A_CROWD: usize = 64;
const BURST_LOAN: Duration = Duration::from_millis(100);
/// Each I/O thread makes batches of its own, and wants a core. So they are as few as can each stay below the first of
/// these shares of their time, and are more again as soon as they pass the second.
const FEWER_BELOW: f32 = 0.6;
const MORE_ABOVE: f32 = 0.85;

/// How many threads serve clients' sockets besides the machine's own, and when.
#[derive(Clone, Copy, Debug)]
pub enum IoThreads {
    /// This many do so at any load. With none, the machine's own thread always does.
    Fixed(usize),
    /// Up to this many do so while the machine's own thread would be short of time.
    WhenBusy(usize),
}

impl IoThreads {
    pub(crate) fn count(self) -> usize {
        let (IoThreads::Fixed(count) | IoThreads::WhenBusy(count)) = self;
        count
    }

    pub(super) fn at_most(self, most: usize) -> IoThreads {
        match self {
            IoThreads::Fixed(count) => IoThreads::Fixed(count.min(most)),
            IoThreads::WhenBusy(count) => IoThreads::WhenBusy(count.min(most)),
        }
    }
}

impl From<usize> for IoThreads {
    fn from(count: usize) -> IoThreads {
        IoThreads::Fixed(count)
    }
}

/// What all the I/O threads have spent so far.
#[derive(Clone, Copy, Default)]
pub struct IoTime {
    pub cpu: Duration,
    /// The length of their turns, which includes any wait for a core.
    pub work: Duration,
}

/// Decides from the use of the processor how many I/O threads should have the sockets.
pub struct Lending {
    io_threads: IoThreads,
    meter: CpuMeter,
    at_last_reading: IoTime,
    lent_until: Instant,
    /// How many threads share the rooms while those are lent. It divides the number of rooms.
    threads: usize,
    /// When they began to be so many, and how long they have worked since.
    trial: (Instant, Duration),
}

impl Lending {
    pub fn new(io_threads: IoThreads, now: Instant) -> Lending {
        let (meter, threads, trial) = (CpuMeter::new(now), io_threads.count(), (now, Duration::ZERO));
        Lending { io_threads, meter, at_last_reading: IoTime::default(), lent_until: now, threads, trial }
    }

    /// Call this on the driver's thread, after a turn that found so many `requests` waiting.
    pub fn threads_wanted(&mut self, now: Instant, requests: usize, has_crowd: bool, spent: IoTime) -> usize {
        let IoThreads::WhenBusy(most @ 1..) = self.io_threads else { return self.io_threads.count() };
        if now >= self.lent_until {
            // Nothing shows yet how large a new load is.
            (self.threads, self.trial) = (most, (now, Duration::ZERO));
        }
        if requests >= if has_crowd { BURST_OF_A_CROWD } else { BURST } {
            self.lent_until = self.lent_until.max(now + BURST_LOAN);
        }
        if let Some(Usage { cpu, elapsed }) = self.meter.read(now) {
            let before = std::mem::replace(&mut self.at_last_reading, spent);
            self.note_share(now, (cpu + spent.cpu - before.cpu).div_duration_f32(elapsed));
            self.note_work(now, spent.work - before.work, elapsed);
        }
        if now < self.lent_until { self.threads } else { 0 }
    }

    fn note_share(&mut self, now: Instant, share: f32) {
        if share >= if now < self.lent_until { RECALL_BELOW } else { LEND_ABOVE } {
            self.lent_until = now + RECALL_AFTER;
        }
    }

    /// Adds threads after one busy window, and takes them away by the mean of many.
    fn note_work(&mut self, now: Instant, work: Duration, elapsed: Duration) {
        let most = self.io_threads.count();
        let mut choices = (1..=most).filter(|&threads| most.is_multiple_of(threads));
        self.trial.1 += work;
        let threads = if work.div_duration_f32(elapsed) >= MORE_ABOVE * self.threads as f32 {
            choices.find(|&threads| threads > self.threads).unwrap_or(most)
        } else if now - self.trial.0 >= RECALL_AFTER {
            let cores = self.trial.1.div_duration_f32(now - self.trial.0);
            choices.find(|&threads| cores < FEWER_BELOW * threads as f32).unwrap_or(most).min(self.threads)
        } else {
            return;
        };
        (self.threads, self.trial) = (threads, (now, Duration::ZERO));
    }
}

/// Measures the processor time of the thread that reads it, one [`WINDOW`] after another.
pub struct CpuMeter {
    read_at: Instant,
    /// It is absent until the first reading, since the meter may have been made on another thread.
    cpu: Option<Duration>,
}

/// The processor time that a thread used in a span of time.
pub struct Usage {
    pub cpu: Duration,
    pub elapsed: Duration,
}

impl CpuMeter {
    pub fn new(now: Instant) -> CpuMeter {
        CpuMeter { read_at: now, cpu: None }
    }

    /// Returns what was used since the last reading, if a whole window has passed.
    pub fn read(&mut self, now: Instant) -> Option<Usage> {
        let elapsed =
            Some(now.saturating_duration_since(self.read_at)).filter(|&elapsed| elapsed >= WINDOW)?;
        let total = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).ok()?;
        self.read_at = now;
        Some(Usage { cpu: total.saturating_sub(self.cpu.replace(total)?), elapsed })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sockets_are_lent_at_once_and_come_back_only_after_a_lasting_lull() {
        let start = Instant::now();
        let mut lending = Lending::new(IoThreads::WhenBusy(2), start);
        let mut is_lent_after = |ms, share| {
            let now = start + Duration::from_millis(ms);
            lending.note_share(now, share);
            now < lending.lent_until
        };
        assert!(!is_lent_after(20, 0.65));
        assert!(is_lent_after(40, 0.9));
        assert!(is_lent_after(900, 0.65));
        assert!(is_lent_after(1500, 0.1));
        assert!(!is_lent_after(2000, 0.1));
    }

    #[test]
    fn threads_are_added_after_one_busy_window_and_taken_away_after_a_second() {
        let mut now = Instant::now();
        let mut lending = Lending::new(IoThreads::WhenBusy(4), now);
        let mut threads_after = |windows, cores| {
            for _ in 0..windows {
                now += WINDOW;
                lending.note_work(now, WINDOW.mul_f32(cores), WINDOW);
            }
            lending.threads
        };
        assert_eq!([threads_after(49, 0.5), threads_after(1, 0.5), threads_after(100, 0.8)], [4, 1, 1]);
        assert_eq!([threads_after(1, 0.9), threads_after(100, 0.9), threads_after(1, 1.8)], [2, 2, 4]);
    }
}
