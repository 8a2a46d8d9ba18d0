//! How busy the machine's thread is, by the kernel's account.
//!
//! Time spent waiting for a core counts too, so a machine that shares its cores, or has slow ones, shows as
//! busier for the same work. Where the kernel keeps no such account, machines are taken to be equal.

use std::time::{Duration, Instant};

pub struct BusyMeter {
    /// The interval between readings.
    span: Duration,
    read_at: Instant,
    /// Nanoseconds spent running and waiting for a core, and how many times the thread has been given one.
    spent: Option<[u64; 3]>,
}

pub struct Reading {
    /// The share of the time in which the thread had work to do.
    pub share: f32,
    /// It waited for a core longer than it ran.
    pub is_starved: bool,
    /// The shares of the time in which it ran, and in which it waited for a core.
    pub running: f32,
    pub waiting: f32,
    /// How long it waited for a core each time, on average.
    pub core_wait: Duration,
}

impl BusyMeter {
    pub fn new(now: Instant, span: Duration) -> BusyMeter {
        BusyMeter { span, read_at: now, spent: None }
    }

    /// Once in each span, returns how the calling thread spent it.
    pub fn read(&mut self, now: Instant) -> Option<Reading> {
        let elapsed =
            Some(now.saturating_duration_since(self.read_at)).filter(|&elapsed| elapsed >= self.span)?;
        self.read_at = now;
        let (before, after) = (std::mem::replace(&mut self.spent, running_and_waiting())?, self.spent?);
        let [ran, waited, turns] = [0, 1, 2].map(|kind| after[kind].saturating_sub(before[kind]));
        let [running, waiting] =
            [ran, waited].map(|spent| Duration::from_nanos(spent).div_duration_f32(elapsed));
        let (share, core_wait) = ((running + waiting).min(1.0), Duration::from_nanos(waited / turns.max(1)));
        Some(Reading { share, is_starved: waited > ran, running, waiting, core_wait })
    }
}

fn running_and_waiting() -> Option<[u64; 3]> {
    let account = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut fields = account.split_whitespace().map(|field| field.parse::<u64>().ok());
    Some([fields.next()??, fields.next()??, fields.next()??])
}
