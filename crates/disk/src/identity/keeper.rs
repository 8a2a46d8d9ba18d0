//! When the watermark is synced.
//!
//! A watermark never excuses a silent voter by itself. So one that is a moment behind costs only this: a disk that loses that
//! moment at a power cut goes unnoticed, and counts as the one rollback that its groups tolerate. Routine batches therefore
//! wait only for a write to the system's cache, and a thread syncs that ten times a second. Any other batch waits for the sync.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rightlink_protocol::storage::{LONGEST_WATERMARK_LAG, LogBatch, LogSeq, Mark};

use super::watermark::{Progress, Watermark};
use crate::context::Context;
use crate::error::Result;

const SYNC_DELAY: Duration = Duration::from_millis(100);

/// The log's hold on the watermark. Dropping it has the thread sync what is left, and end.
pub(crate) struct Keeper {
    shared: Arc<Shared>,
    progress: Progress,
    /// The last mark for which the log waited.
    saved: Option<Mark>,
    /// Tells the thread that the watermark has begun to lag.
    wake: Sender<()>,
}

struct Shared {
    /// Held during each sync.
    watermark: Mutex<Watermark>,
    lag: Mutex<Option<Lag>>,
}

/// The batches that have been reported, and that the device may lack.
#[derive(Clone, Copy)]
struct Lag {
    /// None of them was reported before this.
    since: Instant,
    last: LogSeq,
}

impl Keeper {
    /// Starts the thread. Its failure stops the machine, since a watermark that has fallen behind must not vouch for it.
    pub fn start(watermark: Watermark, context: &Arc<Context>) -> Result<(Keeper, JoinHandle<()>)> {
        let (progress, (wake, woken)) = (watermark.progress(), mpsc::channel());
        let shared = Arc::new(Shared { watermark: Mutex::new(watermark), lag: Mutex::new(None) });
        let keeper = Keeper { shared: shared.clone(), progress, saved: None, wake };
        Ok((keeper, context.spawn("watermark", move || shared.run(&woken))?))
    }

    /// Records batches that the log has synced. They may be reported once this returns.
    pub fn record(&mut self, batches: &[LogBatch]) -> Result<()> {
        let Some(LogBatch { mark, .. }) = batches.last() else { return Ok(()) };
        let may_outrun = |saved: &Mark| batches.iter().all(|batch| batch.may_outrun(saved));
        if self.saved.as_ref().is_some_and(may_outrun) && self.extend_lag(mark.synced) {
            return self.progress.note(mark);
        }
        self.shared.watermark.lock().unwrap().save(mark.clone())?;
        self.saved = Some(mark.clone());
        Ok(())
    }

    /// Leaves the batch to the thread, and returns whether that has kept up.
    fn extend_lag(&self, last: LogSeq) -> bool {
        let mut lag = self.shared.lag.lock().unwrap();
        let since = lag.map(|lag| lag.since).unwrap_or_else(|| {
            // The queue closes only after its thread has reported a failure.
            let _ = self.wake.send(());
            Instant::now()
        });
        *lag = Some(Lag { since, last });
        since.elapsed() < LONGEST_WATERMARK_LAG
    }
}

impl Shared {
    fn run(&self, woken: &Receiver<()>) -> Result<()> {
        while woken.recv().is_ok() {
            loop {
                // Nothing is sent while there is a lag, so only the end of the log cuts this short.
                let _ = woken.recv_timeout(SYNC_DELAY);
                if self.catch_up()? {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Syncs the latest batch, and returns whether it is still the latest.
    fn catch_up(&self) -> Result<bool> {
        let began = Instant::now();
        let target = self.lag.lock().unwrap().expect("only this thread ends a lag").last;
        self.watermark.lock().unwrap().advance(target)?;
        let mut lag = self.lag.lock().unwrap();
        *lag = lag.filter(|lag| lag.last > target).map(|lag| Lag { since: began, ..lag });
        Ok(lag.is_none())
    }
}
