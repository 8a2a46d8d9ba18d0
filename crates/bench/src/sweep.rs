//! Works through a set of records as fast as the store allows: to preload them, or to read them back.
//!
//! The records come in stretches of neighbouring keys. Each client works through one stretch at a time in
//! order, as an import would, and many stretches of one depot are under way at once.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rightlink_wire::Outcome;
use slab::Slab;

use crate::driver::{Cause, Completion, Driver, Failed, Ticket};
use crate::tally::Tally;
use crate::workload::{Progress, Stretch, Task, Workload};

pub const CLIENTS_PER_THREAD: usize = 4;
/// A request that fails is sent again, but only so often, and after a pause.
const MAX_FAILURES: u32 = 20;
/// A sweep overloads the store by design, so those refusals are counted apart. So many take ten minutes.
const MAX_OVERLOADS: u32 = 1200;
const PAUSE: Duration = Duration::from_millis(500);
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

/// Shared by the threads.
pub struct Sweep<'a> {
    workload: &'a Workload,
    /// What is done to the records, for the lines that tell of progress.
    verb: &'static str,
    /// How many requests a client has under way.
    depth: usize,
    stretches: Mutex<Box<dyn Iterator<Item = Stretch<'a>> + Send + 'a>>,
    records: AtomicU64,
    absent: AtomicU64,
    abandoned: AtomicBool,
}

/// One thread's part of a sweep.
struct Shift<'s, 'a, D> {
    sweep: &'s Sweep<'a>,
    driver: D,
    lanes: [Lane<'a>; CLIENTS_PER_THREAD],
    requests: Slab<Request>,
    retries: VecDeque<(Instant, Ticket)>,
    tally: Tally,
}

/// One client's work.
#[derive(Default)]
struct Lane<'a> {
    stretch: Option<Stretch<'a>>,
    under_way: usize,
    awaits_scatter: bool,
}

struct Request {
    client: usize,
    /// `None` for the scattering of a stretch.
    task: Option<Task>,
    setbacks: Setbacks,
}

#[derive(Default)]
struct Setbacks {
    failures: u32,
    overloads: u32,
}

impl Setbacks {
    /// Counts a failed attempt, and returns whether to make another.
    fn allow_retry_after(&mut self, cause: Cause) -> bool {
        match cause {
            Cause::Overloaded | Cause::Shed => self.overloads += 1,
            _ => self.failures += 1,
        }
        self.failures < MAX_FAILURES && self.overloads < MAX_OVERLOADS
    }
}

impl<'a> Sweep<'a> {
    pub fn new(
        workload: &'a Workload,
        verb: &'static str,
        depth: usize,
        stretches: impl Iterator<Item = Stretch<'a>> + Send + 'a,
    ) -> Sweep<'a> {
        let stretches = Mutex::new(Box::new(stretches) as _);
        Sweep {
            workload,
            verb,
            depth,
            stretches,
            records: 0.into(),
            absent: 0.into(),
            abandoned: false.into(),
        }
    }

    /// How many have been written or read so far.
    pub fn records(&self) -> u64 {
        self.records.load(Relaxed)
    }

    /// How many of those were looked up and not found.
    pub fn absent(&self) -> u64 {
        self.absent.load(Relaxed)
    }

    /// One thread's part. Returns its wrong answers, and why it gave up if it did. Then all stop.
    pub fn work(&self, driver: impl Driver, tells_progress: bool) -> (Tally, Option<Failed>) {
        let (lanes, requests, retries, tally) = Default::default();
        let mut shift = Shift { sweep: self, driver, lanes, requests, retries, tally };
        let failure = shift.run(tells_progress).err();
        self.abandoned.fetch_or(failure.is_some(), Relaxed);
        (shift.tally, failure)
    }
}

impl<D: Driver> Shift<'_, '_, D> {
    fn run(&mut self, tells_progress: bool) -> Result<(), Failed> {
        let mut completions = Vec::new();
        let mut next_progress = Instant::now() + PROGRESS_EVERY;
        while !self.sweep.abandoned.load(Relaxed) {
            let now = Instant::now();
            while let Some(&(_, ticket)) = self.retries.front().filter(|&&(at, _)| at <= now) {
                self.retries.pop_front();
                self.send(now, ticket);
            }
            (0..CLIENTS_PER_THREAD).for_each(|client| self.fill(now, client));
            if self.requests.is_empty() {
                break;
            }
            if tells_progress && now >= next_progress {
                next_progress = now + PROGRESS_EVERY;
                eprintln!("{} {} records", self.sweep.verb, self.sweep.records());
            }
            self.driver.wait(self.retries.front().map_or(now + PAUSE, |&(at, _)| at), &mut completions);
            let records = completions.drain(..).map(|completion| self.complete(completion));
            let records: u64 = records.sum::<Result<_, _>>()?;
            self.sweep.records.fetch_add(records, Relaxed);
        }
        Ok(())
    }

    fn fill(&mut self, now: Instant, client: usize) {
        while self.lanes[client].under_way < self.sweep.depth && !self.lanes[client].awaits_scatter {
            let lane = &mut self.lanes[client];
            if let Some(task) = lane.stretch.as_mut().and_then(|stretch| stretch.tasks.next()) {
                lane.under_way += 1;
                let request = Request { client, task: Some(task), setbacks: Setbacks::default() };
                let ticket = Ticket(self.requests.insert(request));
                self.send(now, ticket);
                continue;
            }
            lane.stretch = self.sweep.stretches.lock().expect("no thread has panicked").next();
            let Some(stretch) = &mut lane.stretch else { return };
            if let Some(keys) = stretch.to_scatter.take()
                && self.driver.scatter(now, client, Ticket(self.requests.vacant_key()), keys)
            {
                self.requests.insert(Request { client, task: None, setbacks: Setbacks::default() });
                lane.awaits_scatter = true;
            }
        }
    }

    fn send(&mut self, now: Instant, ticket: Ticket) {
        if let Request { client, task: Some(task), .. } = &self.requests[ticket.0] {
            self.driver.submit(now, *client, ticket, task.op.clone());
        }
    }

    /// Returns how many records that was.
    fn complete(&mut self, Completion { ticket, result, .. }: Completion) -> Result<u64, Failed> {
        let request = &mut self.requests[ticket.0];
        let lane = &mut self.lanes[request.client];
        // A stretch that could not be scattered is loaded where it is.
        let Some(task) = &mut request.task else {
            lane.awaits_scatter = false;
            self.requests.remove(ticket.0);
            return Ok(0);
        };
        let outcome = match result {
            Ok(outcome) => outcome,
            Err(failure) if request.setbacks.allow_retry_after(failure.cause()) => {
                self.retries.push_back((Instant::now() + PAUSE, ticket));
                return Ok(0);
            }
            Err(failure) => return Err(failure),
        };
        match task.check.judge(self.sweep.workload, &outcome) {
            Ok(Progress::Continue(op)) => {
                task.op = op;
                self.send(Instant::now(), ticket);
            }
            verdict => {
                verdict.err().inspect(|wrong| self.tally.record_wrong(wrong));
                lane.under_way -= 1;
                self.requests.remove(ticket.0);
            }
        }
        if let Outcome::Value(None) = outcome {
            self.sweep.absent.fetch_add(1, Relaxed);
        }
        Ok(if let Outcome::Page(page) = outcome { page.rows.len() as u64 } else { 1 })
    }
}

#[test]
fn a_request_outlasts_minutes_of_overload_but_not_of_other_failures() {
    let mut setbacks = Setbacks::default();
    let retries = |setbacks: &mut Setbacks, cause| (0..).find(|_| !setbacks.allow_retry_after(cause));
    for cause in [Cause::Overloaded, Cause::Shed].repeat(300) {
        assert!(setbacks.allow_retry_after(cause));
    }
    assert_eq!(retries(&mut setbacks, Cause::Unavailable), Some(MAX_FAILURES - 1));
    assert_eq!(retries(&mut Setbacks::default(), Cause::Overloaded), Some(MAX_OVERLOADS - 1));
}
