//! Wakes a poll on time. Its own timeout is in whole milliseconds, which would be most of a lookup's latency.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

pub struct Alarm {
    timer: OwnedFd,
    rings_at: Instant,
}

impl Alarm {
    pub fn new(registry: &Registry, token: Token) -> io::Result<Alarm> {
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Alarm { timer, rings_at: Instant::now() })
    }

    /// Returns the timeout with which to poll, so as to wake by `deadline`.
    pub fn set(&mut self, deadline: Instant) -> Option<Duration> {
        let now = Instant::now();
        if deadline <= now {
            return Some(Duration::ZERO);
        }
        if self.rings_at <= now || self.rings_at > deadline {
            let delay = deadline - now;
            let it_value = Timespec { tv_sec: delay.as_secs() as _, tv_nsec: delay.subsec_nanos().into() };
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
                .expect("the delay is valid");
            self.rings_at = deadline;
        }
        None
    }
}
