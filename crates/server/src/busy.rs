//! How busy the machine's thread is, by the kernel's account.
//!
//! Time spent waiting for a core counts too, so a machine that shares its cores, or has slow ones, shows as
//! busier for the same work. Where the kernel keeps no such account, machines are taken to be equal.

use std::time::{Duration, Instant};

pub struct BusyMeter {
    /// The interval between readings.
    span: Duration,
    read_at: Instant,
    /// Running, and waiting for a core.
    spent: Option<[Duration; 2]>,
}

pub struct Reading {
    /// The share of the time in which the thread had work to do.
    pub share: f32,
    /// It waited for a core longer than it ran.
    pub is_starved: bool,
    /// The shares of the time in which it ran, and in which it waited for a core.
    pub running: f32,
    pub waiting: f32,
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
        let [ran, waited] = [0, 1].map(|kind| after[kind].saturating_sub(before[kind]));
        let [running, waiting] = [ran, waited].map(|spent| spent.div_duration_f32(elapsed));
        Some(Reading { share: (running + waiting).min(1.0), is_starved: waited > ran, running, waiting })
    }
}

fn running_and_waiting() -> Option<[Duration; 2]> {
    let account = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut nanos = account.split_whitespace().map(|field| field.parse::<u64>().ok());
    Some([nanos.next()??, nanos.next()??].map(Duration::from_nanos))
}
