//! A reader of the change feed, who follows every key through the faults. The history judges its copy.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use rightlink_bench::{ClusterDriver, Driver, Share, Ticket};
use rightlink_history::{FeedCopy, Timing};
use rightlink_protocol::Time;
use rightlink_protocol::client::feed::{Cursor, Poll, Poller, Until};
use rightlink_tree::Fences;
use rightlink_wire::{Op, Outcome};
use slab::Slab;

use crate::contention;
use crate::recorder::Recorder;
use crate::stopwatch::Stopwatch;

const TIMEOUT: Duration = Duration::from_secs(10);
/// The history is told of the contended keys after one page in so many, and of all keys at the end.
const JUDGED_EVERY: u64 = 16;
/// It stands for the reader in the history.
const CLIENT: u32 = u32::MAX - 1;

pub struct Follower {
    thread: JoinHandle<Result<Reader>>,
    stop: Arc<AtomicBool>,
}

struct Reader {
    driver: ClusterDriver,
    recorder: Recorder,
    stopwatch: Stopwatch,
    cursor: Cursor,
    copy: FeedCopy,
    pages: u64,
}

impl Follower {
    pub fn start(keys: &Fences, recorder: &Recorder, stopwatch: &Stopwatch) -> Result<Follower> {
        let mut reader = Reader {
            driver: recorder.connect_unrecorded(TIMEOUT, Share { clients: 1, threads: 1 })?,
            recorder: recorder.clone(),
            stopwatch: stopwatch.clone(),
            cursor: Cursor::new(&keys.low, keys.high.key().map(|high| &high[..])),
            copy: FeedCopy::default(),
            pages: 0,
        };
        let stop = Arc::new(AtomicBool::new(false));
        let is_stopped = stop.clone();
        let thread = thread::spawn(move || reader.read(Until::Dropped, &is_stopped).map(|()| reader));
        Ok(Follower { thread, stop })
    }

    /// Catches up with the healed cluster from the stored cursor, as a new process would. Nothing may be held back now.
    pub fn finish(self) -> Result<()> {
        self.stop.store(true, Ordering::Relaxed);
        let mut reader = self.thread.join().map_err(|_| anyhow!("the follower panicked"))??;
        reader.read(Until::CaughtUp, &AtomicBool::new(false))?;
        println!("feed: a copy of {} records, from {} pages", reader.copy.records().len(), reader.pages);
        Ok(())
    }
}

impl Reader {
    fn read(&mut self, until: Until, stop: &AtomicBool) -> Result<()> {
        let mut poller = Poller::new(Cursor::decode(&self.cursor.encode())?, until);
        let (began, mut under_way, mut completions) = (Instant::now(), Slab::new(), Vec::new());
        let now = || Time::ZERO + began.elapsed();
        let is_stopped = || stop.load(Ordering::Relaxed);
        while !(poller.has_ended() || (is_stopped() && under_way.is_empty())) {
            while !is_stopped()
                && let Some(Poll { span, request, .. }) = poller.poll(now())
            {
                let ticket = Ticket(under_way.insert((span, self.stopwatch.micros())));
                self.driver.submit(Instant::now(), 0, ticket, Op::Changes(Box::new(request)));
            }
            let pause = (poller.wake_at() - now()).clamp(Duration::from_millis(1), Duration::from_secs(1));
            self.driver.wait(Instant::now() + pause, &mut completions);
            for completion in completions.drain(..) {
                let (span, invoked) = under_way.remove(completion.ticket.0);
                let page = match completion.result {
                    Ok(Outcome::Changes(page)) => page,
                    Ok(other) => bail!("a feed was given {other:?}"),
                    Err(failed) => {
                        ensure!(until == Until::Dropped, "a feed is held back in a healed cluster: {failed}");
                        poller.handle_failure(now(), span, None);
                        continue;
                    }
                };
                let covered = page.covered(span.keys());
                poller.handle_page(now(), span, &page, None)?;
                self.copy.apply(&page).map_err(anyhow::Error::msg)?;
                self.pages += 1;
                let sampled = self.pages.is_multiple_of(JUDGED_EVERY).then(contention::keys);
                let judged = if until == Until::CaughtUp { Some(Fences::all()) } else { sampled };
                if let Some(keys) = judged.and_then(|keys| keys.intersect(&covered)) {
                    let timing = Timing { client: CLIENT, invoked, completed: self.stopwatch.micros() };
                    self.recorder.record_copy(timing, &self.copy, &keys);
                }
            }
        }
        self.cursor = poller.cursor().clone();
        Ok(())
    }
}
