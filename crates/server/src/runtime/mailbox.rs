//! How threads hand each other work: in batches, with a system call only if the taker is asleep.

use std::collections::VecDeque;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, mem, thread};

use mio::event::Event;
use mio::{Events, Poll, Registry, Token, Waker};
use rustix::event::{PollFd, PollFlags, Timespec};

const BELL: Token = Token(usize::MAX);

/// Few enough that a turn is short, and many enough that asking for them costs little.
const EVENTS_PER_TURN: usize = 256;

const AWAKE: u8 = 0;
const ASLEEP: u8 = 1;
const RUNG: u8 = 2;

/// Tells one thread to look in its mailboxes.
pub struct Bell {
    state: AtomicU8,
    dismissed: AtomicBool,
    waker: Waker,
}

impl Bell {
    fn ring(&self) {
        if self.state.swap(RUNG, Ordering::AcqRel) == ASLEEP {
            self.waker.wake().expect("an eventfd can always be written");
        }
    }

    /// Returns whether the thread may sleep, which it may not if the bell has rung since it last woke.
    fn begin_sleep(&self) -> bool {
        self.state.compare_exchange(AWAKE, ASLEEP, Ordering::AcqRel, Ordering::Acquire).is_ok()
    }

    /// Returns whether the bell has rung.
    fn end_sleep(&self) -> bool {
        // A swap and not a store, so that we see everything that was posted before a ring that this erases.
        self.state.swap(AWAKE, Ordering::AcqRel) == RUNG
    }
}

/// Where one thread waits for its sockets and its bell.
pub struct EventLoop {
    poll: Poll,
    events: Events,
    /// Whether `events` have been handed out since the last sleep.
    are_events_taken: bool,
    bell: Arc<Bell>,
}

impl EventLoop {
    pub fn new() -> io::Result<EventLoop> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), BELL)?;
        let bell = Arc::new(Bell { state: AtomicU8::new(AWAKE), dismissed: AtomicBool::new(false), waker });
        Ok(EventLoop { poll, events: Events::with_capacity(EVENTS_PER_TURN), are_events_taken: true, bell })
    }

    pub fn registry(&self) -> io::Result<Registry> {
        self.poll.registry().try_clone()
    }

    pub fn mailbox<T>(&self) -> Mailbox<T> {
        Mailbox(Arc::new(Mutex::new(Queue { items: VecDeque::new(), bell: self.bell.clone() })))
    }

    /// Returns the sockets that are ready. Afterwards the caller must look in all its mailboxes.
    pub fn wait(&mut self, timeout: Option<Duration>) -> impl Iterator<Item = &Event> {
        self.sleep(timeout);
        self.take_ready()
    }

    /// Sleeps until a socket is ready, the bell rings or the time is up.
    pub fn sleep(&mut self, timeout: Option<Duration>) {
        let may_sleep = timeout != Some(Duration::ZERO) && self.bell.begin_sleep();
        self.collect_events(if may_sleep { timeout } else { Some(Duration::ZERO) });
        self.bell.end_sleep();
    }

    /// Sleeps as [`EventLoop::sleep`] does, for several loops at once and with a timer that is finer than a millisecond.
    /// Returns whether anything happened before the time was up.
    pub fn sleep_on_all(loops: &mut [&mut EventLoop], timeout: Option<Duration>) -> bool {
        if let ([events], Some(Duration::ZERO)) = (&mut *loops, timeout) {
            events.collect_events(timeout);
            return events.bell.end_sleep() | !events.events.is_empty();
        }
        let is_rung = !loops.iter().all(|events| events.bell.begin_sleep());
        let timeout = if is_rung { Some(Duration::ZERO) } else { timeout };
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        let mut watched: Vec<_> = loops
            .iter()
            .map(|events| PollFd::from_borrowed_fd(events.poll.registry().as_fd(), PollFlags::IN))
            .collect();
        // If the wait was interrupted, every loop is looked at, for the reason given in `collect_events`.
        let is_interrupted = rustix::event::poll(&mut watched, timeout.as_ref()).is_err();
        let ready: Vec<_> = watched.iter().map(|fd| is_interrupted || !fd.revents().is_empty()).collect();
        let mut has_news = false;
        for (events, is_ready) in loops.iter_mut().zip(ready) {
            if is_ready {
                events.collect_events(Some(Duration::ZERO))
            } else {
                events.events.clear()
            }
            has_news |= events.bell.end_sleep() | is_ready;
        }
        has_news
    }

    /// Returns the sockets that the last sleep found ready, and only once. It must be called before the next sleep.
    pub fn take_ready(&mut self) -> impl Iterator<Item = &Event> {
        let is_new = !mem::replace(&mut self.are_events_taken, true);
        self.events.iter().filter(move |event| is_new && event.token() != BELL)
    }

    fn collect_events(&mut self, mut timeout: Option<Duration>) {
        while let Err(error) = self.poll.poll(&mut self.events, timeout) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "cannot wait for sockets: {error}");
            // Resuming a paused process interrupts the wait. Going on with no events would let its overdue
            // timers fire before it has read the heartbeats that came meanwhile.
            timeout = Some(Duration::ZERO);
        }
        self.are_events_taken = false;
    }

    /// Whether the last wait may have left sockets that were ready.
    pub fn was_full(&self) -> bool {
        self.events.iter().count() == EVENTS_PER_TURN
    }

    /// Calls `turn` over and over on a new thread, until the [`Worker`] is dropped and once more.
    pub fn spawn(
        mut self,
        name: String,
        mut turn: impl FnMut(&mut EventLoop) + Send + 'static,
    ) -> io::Result<Worker> {
        let bell = self.bell.clone();
        let thread = thread::Builder::new().name(name).spawn(move || {
            while !self.bell.dismissed.load(Ordering::Acquire) {
                turn(&mut self);
            }
            self.bell.ring();
            turn(&mut self);
        })?;
        Ok(Worker { bell, thread: Some(thread) })
    }
}

pub struct Worker {
    bell: Arc<Bell>,
    thread: Option<thread::JoinHandle<()>>,
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.bell.dismissed.store(true, Ordering::Release);
        self.bell.ring();
        // If it panicked, that has been reported already.
        let _ = self.thread.take().map(thread::JoinHandle::join);
    }
}

/// A queue into one thread. Each of its users bounds it in its own way, and says how.
pub struct Mailbox<T>(Arc<Mutex<Queue<T>>>);

struct Queue<T> {
    items: VecDeque<T>,
    bell: Arc<Bell>,
}

impl<T> Mailbox<T> {
    pub fn post(&self, item: T) {
        self.ring_after(|queue| queue.items.push_back(item));
    }

    /// Leaves `batch` empty.
    pub fn post_all(&self, batch: &mut VecDeque<T>) {
        if !batch.is_empty() {
            self.ring_after(|queue| transfer(batch, &mut queue.items));
        }
    }

    /// Makes this a queue into the thread that reads `other`.
    pub fn redirect_to<U>(&self, other: &Mailbox<U>) {
        let bell = other.lock().bell.clone();
        self.ring_after(|queue| queue.bell = bell);
    }

    pub fn take_all(&self, batch: &mut VecDeque<T>) {
        transfer(&mut self.lock().items, batch);
    }

    pub fn backlog(&self) -> usize {
        self.lock().items.len()
    }

    fn ring_after(&self, change: impl FnOnce(&mut Queue<T>)) {
        let mut queue = self.lock();
        change(&mut queue);
        let bell = queue.bell.clone();
        drop(queue);
        bell.ring();
    }

    fn lock(&self) -> MutexGuard<'_, Queue<T>> {
        self.0.lock().expect("nothing panics while it holds a mailbox")
    }
}

impl<T> Clone for Mailbox<T> {
    fn clone(&self) -> Self {
        Mailbox(self.0.clone())
    }
}

/// Usually the two sides just trade buffers, so nothing is copied or allocated.
fn transfer<T>(from: &mut VecDeque<T>, to: &mut VecDeque<T>) {
    if to.is_empty() { mem::swap(from, to) } else { to.append(from) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each side posts only after it has been posted to, so one lost wake-up would stop both for good.
    #[test]
    fn no_wake_up_is_lost() {
        fn rally(mut events: EventLoop, mine: Mailbox<u32>, theirs: Mailbox<u32>) {
            let mut batch = VecDeque::new();
            for round in 0..20_000 {
                theirs.post(round);
                while batch.is_empty() {
                    events.wait(None).for_each(drop);
                    mine.take_all(&mut batch);
                }
                assert_eq!(batch.pop_front(), Some(round));
            }
        }
        let (left, right) = (EventLoop::new().unwrap(), EventLoop::new().unwrap());
        let (to_left, to_right) = (left.mailbox(), right.mailbox());
        thread::scope(|scope| {
            scope.spawn(|| rally(left, to_left.clone(), to_right.clone()));
            rally(right, to_right.clone(), to_left.clone());
        });
    }
}
