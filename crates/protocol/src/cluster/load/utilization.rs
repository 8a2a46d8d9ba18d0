//! What share of its capacity a machine is using.
//!
//! Its thread's busy time does not say: batches shrink to fill it, so it is nearly always busy at a fifth of the peak. A turn costs a
//! fixed time and so much for each piece of work, and at the peak the turns are so long that only the second counts. So a line is
//! fitted to the turns' lengths against their work (least squares), and the *utilization* is what that work takes by its slope.
//! Small batches also cost more for each piece, so it overstates a light load: it reads 50% at a fifth of the peak, and 88% at four fifths.

use std::time::Duration;

use crate::Time;

/// This outlasts a checkpoint's cycle.
const SPAN: Duration = Duration::from_secs(5);
const TURN_MEMORY: Duration = Duration::from_millis(200);

/// See the [module](self).
#[derive(Default)]
pub struct Utilization {
    began: Time,
    sums: Sums,
    /// What the I/O threads were last busy for. They gain little from batches.
    io_share: f32,
    share: f32,
    /// The length in seconds of the turn that a moment falls in, averaged over the last [`TURN_MEMORY`] of work.
    typical_turn: f64,
}

/// Over the turns of the present span, in which `work` is in any one unit and `time` in seconds.
#[derive(Default)]
struct Sums {
    turns: f64,
    work: f64,
    time: f64,
    work_squared: f64,
    work_by_time: f64,
}

impl Utilization {
    /// Notes a turn that has just ended, and has done so much `work`.
    #[inline]
    pub fn handle_turn(&mut self, now: Time, work: usize, length: Duration) {
        let (sums, work, time) = (&mut self.sums, work as f64, length.as_secs_f64());
        (sums.turns, sums.work, sums.time) = (sums.turns + 1.0, sums.work + work, sums.time + time);
        (sums.work_squared, sums.work_by_time) =
            (sums.work_squared + work * work, sums.work_by_time + work * time);
        self.typical_turn += (time - self.typical_turn) * (time / TURN_MEMORY.as_secs_f64()).min(1.0);
        if now - self.began >= SPAN {
            let span = now - std::mem::replace(&mut self.began, now);
            self.share = (std::mem::take(sums).time_of_work() / span.as_secs_f64()) as f32;
        }
    }

    pub fn typical_turn(&self) -> Duration {
        Duration::from_secs_f64(self.typical_turn)
    }

    pub fn handle_io_share(&mut self, share: f32) {
        self.io_share += (share - self.io_share) / 8.0;
    }

    /// Returns the utilization of the last span.
    pub fn percent(&self) -> u8 {
        (100.0 * self.share.max(self.io_share).min(1.0)).round() as u8
    }
}

impl Sums {
    fn time_of_work(&self) -> f64 {
        let variance = self.work_squared - self.work * self.work / self.turns;
        let covariance = self.work_by_time - self.work * self.time / self.turns;
        match variance > 0.0 {
            true => (covariance / variance * self.work).clamp(0.0, self.time),
            // Turns are all alike only if they have no work, or as much as they may take.
            false if self.work > 0.0 => self.time,
            false => 0.0,
        }
    }
}

#[test]
fn a_thread_that_is_always_busy_is_told_from_one_that_is_full() {
    for percent in [10, 40, 70, 95] {
        let (mut meter, mut now, mut rng) = (Utilization::default(), Time::ZERO, fastrand::Rng::with_seed(1));
        let mut length = Duration::ZERO;
        // Each turn takes 100 µs, and 1 µs for each request that has come during the last. A checkpoint interrupts a few.
        while now < Time::ZERO + 2 * SPAN {
            let work = length.as_secs_f64() * 1e4 * f64::from(percent) * (0.5 + rng.f64());
            length = Duration::from_micros(100 + work as u64 + if rng.u16(..2000) == 0 { 5000 } else { 0 });
            now = now + length;
            meter.handle_turn(now, work as usize, length);
        }
        assert!(meter.percent().abs_diff(percent) <= 5, "{} for {percent}", meter.percent());
    }
}
