//! How busy the machine's thread is, by the kernel's account.
//!
//! Time spent waiting for a core counts too, so a machine that shares its cores, or has slow ones, shows as
//! busier for the same work. Where the kernel keeps no such account, machines are taken to be equal.

use std::time::{Duration, Instant};

const SPAN: Duration = Duration::from_secs(1);

pub struct BusyMeter {
    read_at: Instant,
    spent: Option<Duration>,
}

impl BusyMeter {
    pub fn new(now: Instant) -> BusyMeter {
        BusyMeter { read_at: now, spent: None }
    }

    /// About once a second, the share of that second in which the calling thread had work to do.
    pub fn read(&mut self, now: Instant) -> Option<f32> {
        let elapsed = Some(now.saturating_duration_since(self.read_at)).filter(|&elapsed| elapsed >= SPAN)?;
        self.read_at = now;
        let before = std::mem::replace(&mut self.spent, running_or_runnable());
        Some(self.spent?.saturating_sub(before?).div_duration_f32(elapsed).min(1.0))
    }
}

fn running_or_runnable() -> Option<Duration> {
    let account = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut nanos = account.split_whitespace().map(|field| field.parse::<u64>().ok());
    Some(Duration::from_nanos(nanos.next()?? + nanos.next()??))
}
