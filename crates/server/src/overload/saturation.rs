//! How near the machine is to the most requests that it can serve.
//!
//! The limit is either its own thread or its I/O threads, so the measure is the busier of the two kinds. It is taken
//! from the clock, so a thread that loses its core in the middle of a turn counts as working.

use std::time::{Duration, Instant};

const SPAN: Duration = Duration::from_millis(250);

/// Adds up the time that threads spend in their turns, as opposed to waiting for the next.
pub struct SaturationMeter {
    span_began: Instant,
    driver_work: Duration,
    /// How long the average I/O thread had worked in all when the span began.
    io_work: Duration,
}

impl SaturationMeter {
    pub fn new(now: Instant) -> SaturationMeter {
        SaturationMeter { span_began: now, driver_work: Duration::ZERO, io_work: Duration::ZERO }
    }

    /// Records a turn of the driver's. At the end of each span, returns the shares of it in which the driver and the average
    /// I/O thread were working. `io_work` is how long the average I/O thread has worked so far.
    pub fn note_turn(&mut self, began: Instant, now: Instant, io_work: Duration) -> Option<[f32; 2]> {
        self.driver_work += now - began;
        let elapsed = Some(now - self.span_began).filter(|&elapsed| elapsed >= SPAN)?;
        let work = [self.driver_work, io_work - self.io_work];
        *self = SaturationMeter { io_work, ..SaturationMeter::new(now) };
        Some(work.map(|work| work.div_duration_f32(elapsed).min(1.0)))
    }
}
