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
const BURST: usize = 256;
const BURST_LOAN: Duration = Duration::from_millis(100);

/// How many threads serve clients' sockets besides the machine's own, and when.
#[derive(Clone, Copy, Debug)]
pub enum IoThreads {
    /// This many do so at any load. With none, the machine's own thread always does.
    Fixed(usize),
    /// This many do so while the machine's own thread would be short of time.
    WhenBusy(usize),
}

impl IoThreads {
    pub(crate) fn count(self) -> usize {
        let (IoThreads::Fixed(count) | IoThreads::WhenBusy(count)) = self;
        count
    }
}

impl From<usize> for IoThreads {
    fn from(count: usize) -> IoThreads {
        IoThreads::Fixed(count)
    }
}

/// Decides from the use of the processor whether the sockets should be with the I/O threads.
pub struct Lending {
    io_threads: IoThreads,
    meter: CpuMeter,
    /// What the I/O threads had used at the last reading.
    others_cpu: Duration,
    lent_until: Instant,
}

impl Lending {
    pub fn new(io_threads: IoThreads, now: Instant) -> Lending {
        Lending { io_threads, meter: CpuMeter::new(now), others_cpu: Duration::ZERO, lent_until: now }
    }

    /// Call this on the driver's thread. The turn took in `requests`, and `others_cpu` is all that the I/O threads
    /// have used so far.
    pub fn should_lend(&mut self, now: Instant, requests: usize, others_cpu: Duration) -> bool {
        let IoThreads::WhenBusy(1..) = self.io_threads else { return self.io_threads.count() > 0 };
        if requests >= BURST {
            self.lent_until = self.lent_until.max(now + BURST_LOAN);
        }
        if let Some(Usage { cpu, elapsed }) = self.meter.read(now) {
            let others = others_cpu - std::mem::replace(&mut self.others_cpu, others_cpu);
            self.note_share(now, (cpu + others).div_duration_f32(elapsed));
        }
        now < self.lent_until
    }

    fn note_share(&mut self, now: Instant, share: f32) {
        if share >= if now < self.lent_until { RECALL_BELOW } else { LEND_ABOVE } {
            self.lent_until = now + RECALL_AFTER;
        }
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
}
