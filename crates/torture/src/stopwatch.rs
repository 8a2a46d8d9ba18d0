//! The one clock of the run. Every wait goes through it, so Ctrl-C unwinds like any error and cleans up.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

const POLL: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Stopwatch {
    start: Instant,
    interrupted: Arc<AtomicBool>,
}

#[derive(Debug)]
pub struct Interrupted;

impl Stopwatch {
    pub fn start() -> Result<Stopwatch> {
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        Ok(Stopwatch { start: Instant::now(), interrupted })
    }

    pub fn micros(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    /// Stamped so that it can be matched with the times in a counter-example.
    pub fn note(&self, news: impl fmt::Display) {
        eprintln!("{:9.3} s  {news}", self.start.elapsed().as_secs_f64());
    }

    pub fn is_interrupted(&self) -> bool {
        self.interrupted.load(Relaxed)
    }

    pub fn sleep(&self, span: Duration) -> Result<()> {
        let end = Instant::now() + span;
        while !self.is_interrupted() {
            let Some(left) = end.checked_duration_since(Instant::now()) else { return Ok(()) };
            std::thread::sleep(left.min(POLL));
        }
        Err(Interrupted.into())
    }

    /// Tries until the attempt succeeds. After `patience`, its last error stands.
    pub fn retry<T>(&self, patience: Duration, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + patience;
        loop {
            match attempt() {
                Err(_) if Instant::now() < deadline => self.sleep(POLL)?,
                outcome => return outcome,
            }
        }
    }
}

impl fmt::Display for Interrupted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("interrupted")
    }
}

impl std::error::Error for Interrupted {}
