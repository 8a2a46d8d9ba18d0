//! Clients whose every operation goes into the history.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rightlink_bench::{ClusterDriver, Completion, Driver, Failed, Share, Ticket};
use rightlink_client::{Binding, ClusterId, Credentials};
use rightlink_history::{Ending, FeedCopy, History, Timing};
use rightlink_tree::Fences;
use rightlink_wire::{Op, RESERVED_START, Scope};

use crate::stopwatch::Stopwatch;

#[derive(Clone)]
pub struct Recorder {
    cluster: ClusterId,
    addresses: Vec<String>,
    tls: Option<Credentials>,
    stopwatch: Stopwatch,
    record: Arc<Mutex<Record>>,
}

#[derive(Default)]
pub struct Record {
    pub history: History,
    pub answered: u64,
    pub refused: u64,
    pub unknown: u64,
    /// Only while somebody wants them.
    fates: Option<Vec<Fate>>,
    clients: u32,
    drivers: u32,
    /// By driver and ticket. Here and not in the drivers, so that a run that is cut short can still be checked.
    /// Each has the instant from which its client counts the timeout.
    under_way: HashMap<(u32, Ticket), (Timing, Op, Instant)>,
}

/// How one operation ended. The history says only whether it may have had an effect.
pub struct Fate {
    pub op: Op,
    pub timing: Timing,
    pub timeout: Duration,
    pub time_left: Duration,
    pub failure: Option<Failed>,
}

pub struct RecordingDriver {
    inner: ClusterDriver,
    timeout: Duration,
    recorder: Recorder,
    number: u32,
    first_client: u32,
}

impl Recorder {
    pub fn new(
        cluster: ClusterId,
        addresses: Vec<String>,
        tls: Option<Credentials>,
        stopwatch: Stopwatch,
    ) -> Recorder {
        Recorder { cluster, addresses, tls, stopwatch, record: Arc::default() }
    }

    /// For clients that are given other machines to begin with. They write to the same history.
    pub fn knowing(&self, addresses: Vec<String>) -> Recorder {
        Recorder { addresses, ..self.clone() }
    }

    pub fn connect(&self, timeout: Duration, share: Share) -> io::Result<RecordingDriver> {
        let inner = self.connect_unrecorded(timeout, share)?;
        let mut record = self.lock();
        let (number, first_client) = (record.drivers, record.clients);
        record.drivers += 1;
        record.clients += share.clients as u32;
        Ok(RecordingDriver { inner, timeout, recorder: self.clone(), number, first_client })
    }

    pub fn connect_unrecorded(&self, timeout: Duration, share: Share) -> io::Result<ClusterDriver> {
        let driver = ClusterDriver::new(&self.addresses, timeout, self.tls.as_ref(), share)?;
        Ok(driver.bound_by(&Binding::to(self.cluster)))
    }

    pub fn record_copy(&self, timing: Timing, copy: &FeedCopy, keys: &Fences) {
        self.lock().history.record_copy(timing, copy, keys);
    }

    pub fn allow_expiry(&self, key: &[u8], after: Duration) {
        let due = self.stopwatch.micros() + after.as_micros() as u64;
        self.lock().history.allow_expiry(key, due);
    }

    pub fn keep_fates(&self) {
        self.lock().fates = Some(Vec::new());
    }

    /// Of the operations that have ended since [`Recorder::keep_fates`].
    pub fn take_fates(&self) -> Vec<Fate> {
        self.lock().fates.take().unwrap_or_default()
    }

    /// Takes all that was recorded. What is still under way has an unknown outcome.
    pub fn close(&self) -> Record {
        let mut record = std::mem::take(&mut *self.lock());
        for (_, (timing, op, _)) in record.under_way.drain() {
            record.history.record(timing, &op, Ending::Unknown);
        }
        record
    }

    fn lock(&self) -> MutexGuard<'_, Record> {
        self.record.lock().expect("no client panics while it records")
    }
}

/// The clock is read here, before sending and after receiving, so an interval can only be too wide.
impl Driver for RecordingDriver {
    fn submit(&mut self, now: Instant, client: usize, ticket: Ticket, op: Op) {
        let invoked = self.recorder.stopwatch.micros();
        let timing = Timing { client: self.first_client + client as u32, invoked, completed: invoked };
        let mut meant = op.clone();
        // A range that has no end stops with the default table.
        if Scope::implied_by(&op) == Scope::Default {
            meant.end_by(RESERVED_START);
        }
        self.recorder.lock().under_way.insert((self.number, ticket), (timing, meant, now));
        self.inner.submit(now, client, ticket, op);
    }

    fn wait(&mut self, deadline: Instant, completions: &mut Vec<Completion>) {
        let earlier = completions.len();
        self.inner.wait(deadline, completions);
        let completed = self.recorder.stopwatch.micros();
        let record = &mut *self.recorder.lock();
        for completion in &completions[earlier..] {
            let Some((timing, op, submitted)) = record.under_way.remove(&(self.number, completion.ticket))
            else {
                continue;
            };
            let (ending, count) = match &completion.result {
                Ok(outcome) => (Ending::Ok(outcome), &mut record.answered),
                Err(Failed::Refused(..)) => (Ending::Refused, &mut record.refused),
                Err(Failed::Unknown(..)) => (Ending::Unknown, &mut record.unknown),
            };
            *count += 1;
            let timing = Timing { completed, ..timing };
            match ending {
                Ending::Unknown => {
                    let lapsed = timing.invoked + self.timeout.as_micros() as u64;
                    record.history.record_given_up(timing, &op, lapsed.max(completed))
                }
                _ => record.history.record(timing, &op, ending),
            }
            if let Some(fates) = &mut record.fates {
                let failure = completion.result.as_ref().err().cloned();
                let time_left = self.timeout.saturating_sub(submitted.elapsed());
                fates.push(Fate { op, timing, timeout: self.timeout, time_left, failure });
            }
        }
    }

    fn disconnect(&mut self) {
        self.inner.disconnect();
    }
}
