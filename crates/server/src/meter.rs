//! Measuring clients' requests, for next to nothing.
//!
//! A request is sampled if a hash of its client and id ends in enough zeros. So its reply can tell the same by
//! itself, nothing travels with a request, and all that most of them pay is a multiplication each way. A
//! sampled one stands for the others, and only it reads a clock or takes a lock.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use rightlink_protocol::traffic::{Kind, MOST_HOPS, Place, Traffic};
use rightlink_protocol::{ClientId, TimeOfDay};
use rightlink_wire::{FailureKind, Op, Outcome, Request, Response};

const WINDOW: Duration = Duration::from_secs(1);
/// What each thread aims at. If a window has taken this many, the rest of it is sampled more thinly.
const SAMPLES_A_WINDOW: u64 = 512;
/// A client that chose its ids to be sampled could otherwise raise the weights without end.
const MOST_ZEROS: u32 = 14;
/// It is reached only if the machine stops answering.
const MAX_TIMED: usize = 16 * 1024;
/// One request in two to the power of this has its stages logged.
const STAGE_ZEROS: u32 = 9;

/// What all of a machine's meters have measured.
#[derive(Clone, Default)]
pub struct Readings {
    totals: Arc<Mutex<Totals>>,
    /// The microseconds of the slowest sample since this was last read.
    slowest: Arc<AtomicU64>,
}

#[derive(Default)]
struct Totals {
    traffic: Traffic,
    /// The samples of the last window, oldest first, each with the number of requests that it stands for.
    recent: VecDeque<(Instant, Place, u32)>,
}

/// One thread's sampling.
pub struct Meter {
    readings: Readings,
    /// One request in two to the power of this is sampled.
    zeros: u32,
    /// The least that `zeros` was for any request in `timed`, or is now.
    fewest_zeros: u32,
    timed: HashMap<u64, Timed>,
    window: Window,
}

struct Timed {
    kind: Kind,
    arrived: Instant,
    zeros: u32,
}

struct Window {
    began: Instant,
    requests: u64,
    samples: u64,
}

impl Readings {
    /// Returns the readings of a further shard. It adds to the same totals, but takes its own slowest sample.
    pub(crate) fn for_shard(&self) -> Readings {
        Readings { totals: self.totals.clone(), slowest: Arc::default() }
    }

    pub fn traffic(&self, now: Instant) -> Traffic {
        let mut totals = self.lock();
        totals.forget_old(now);
        let mut traffic = totals.traffic.clone();
        for &(_, place, weight) in &totals.recent {
            *traffic.heat.entry(place).or_default() += u64::from(weight);
        }
        traffic
    }

    /// Returns the latency of the slowest sample since the last call.
    pub fn take_slowest(&self) -> Duration {
        Duration::from_micros(self.slowest.swap(0, Ordering::Relaxed))
    }

    /// Counts a request that failed.
    pub fn note_failure(&self, kind: FailureKind) {
        *self.lock().traffic.failures.entry(kind).or_default() += 1;
    }

    fn lock(&self) -> MutexGuard<'_, Totals> {
        self.totals.lock().expect("a panic ends the process")
    }
}

impl Totals {
    fn forget_old(&mut self, now: Instant) {
        while self.recent.front().is_some_and(|&(at, ..)| now - at >= WINDOW) {
            self.recent.pop_front();
        }
    }
}

impl Meter {
    pub fn new(readings: Readings, now: Instant) -> Meter {
        Meter { readings, zeros: 0, fewest_zeros: 0, timed: HashMap::new(), window: Window::new(now) }
    }

    /// To be called before each batch of requests.
    pub fn tick(&mut self, now: Instant) {
        let elapsed = now - self.window.began;
        if elapsed >= WINDOW {
            let requests = self.window.requests as f64 / elapsed.div_duration_f64(WINDOW);
            self.zeros = (requests as u64 / SAMPLES_A_WINDOW + 1).next_power_of_two().ilog2().min(MOST_ZEROS);
            self.fewest_zeros = self.timed.values().map(|timed| timed.zeros).fold(self.zeros, u32::min);
            self.window = Window::new(now);
        }
    }

    #[inline]
    pub fn note_request(&mut self, now: Instant, client: ClientId, request: &Request) {
        note_stage(if matches!(request.op, Op::Write { .. }) { "write" } else { "read" }, client, request.id);
        let hash = hash(client, request.id);
        if hash.trailing_zeros() >= self.zeros {
            self.sample(now, hash, request);
        }
    }

    #[inline]
    pub fn note_reply(&mut self, client: ClientId, response: &Response) {
        if let Outcome::Failed(failure) = &response.outcome {
            self.note_failure(failure.kind);
        }
        note_stage("encoded", client, response.id);
        let hash = hash(client, response.id);
        if hash.trailing_zeros() >= self.fewest_zeros {
            self.finish(hash, response);
        }
    }

    /// Also for a request that is refused at once, whose speed would only flatter the latencies.
    pub fn note_failure(&self, kind: FailureKind) {
        self.readings.note_failure(kind);
    }

    #[cold]
    fn sample(&mut self, now: Instant, hash: u64, request: &Request) {
        let (Some(kind), Some(point)) = (Kind::of(&request.op), request.op.point()) else { return };
        if self.timed.len() < MAX_TIMED {
            self.timed.insert(hash, Timed { kind, arrived: now, zeros: self.zeros });
        }
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let place = Place::of_request(point, TimeOfDay(since_1970.as_micros() as u64));
        let mut totals = self.readings.lock();
        totals.forget_old(now);
        totals.recent.push_back((now, place, 1 << self.zeros));

        self.window.requests += 1 << self.zeros;
        self.window.samples += 1;
        if self.window.samples.is_multiple_of(SAMPLES_A_WINDOW) {
            self.zeros = (self.zeros + 2).min(MOST_ZEROS);
        }
    }

    #[cold]
    fn finish(&mut self, hash: u64, response: &Response) {
        let Some(Timed { kind, arrived, zeros }) = self.timed.remove(&hash) else { return };
        let latency = arrived.elapsed();
        self.readings.slowest.fetch_max(latency.as_micros() as u64, Ordering::Relaxed);
        let traffic = &mut self.readings.lock().traffic;
        traffic.latencies[kind as usize].add(latency, 1 << zeros);
        traffic.hops[MOST_HOPS.min(response.forwards as usize)] += 1 << zeros;
    }
}

impl Window {
    fn new(began: Instant) -> Window {
        Window { began, requests: 0, samples: 0 }
    }
}

/// At the level `debug`, logs that a request has reached this stage, if it is one of the few whose stages are timed.
/// `tools/measure/load --stages` reads these lines.
#[inline]
pub fn note_stage(stage: &'static str, client: ClientId, id: u64) {
    if tracing::level_enabled!(tracing::Level::DEBUG) {
        log_stage(stage, hash(client, id));
    }
}

#[inline(never)]
fn log_stage(stage: &'static str, request: u64) {
    if request.trailing_zeros() >= STAGE_ZEROS {
        tracing::debug!(event = "stage", stage, request);
    }
}

/// Clients count their ids up, and may take turns between kinds of request, so every bit must be stirred.
#[inline]
fn hash(client: ClientId, id: u64) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let product = u128::from(client.0.wrapping_mul(ODD) ^ id) * u128::from(ODD);
    product as u64 ^ (product >> 64) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENT: ClientId = ClientId(1 << 24);

    fn lookup(id: u64, depot: u32) -> Request {
        let op = Op::Get { key: depot.to_be_bytes().to_vec().into() };
        Request::new(id, op)
    }

    fn reply(id: u64, forwards: u32) -> Response {
        Response { forwards, ..Response::plain(id, Outcome::Value(None)) }
    }

    #[test]
    fn a_quiet_machine_measures_every_request() {
        let (readings, now) = (Readings::default(), Instant::now());
        let mut meter = Meter::new(readings.clone(), now);
        (0..10).for_each(|id| meter.note_request(now, CLIENT, &lookup(id, 17)));
        (0..9).for_each(|id| meter.note_reply(CLIENT, &reply(id, id as u32)));
        meter.note_reply(CLIENT, &Response::plain(9, Outcome::failed(FailureKind::Busy, "")));

        let traffic = readings.traffic(now);
        assert_eq!(traffic.latencies.map(|kind| kind.requests()), [10, 0, 0]);
        assert_eq!(traffic.hops, [2, 1, 1, 1, 1, 4]);
        assert_eq!(traffic.failures, [(FailureKind::Busy, 1)].into());
        assert_eq!(traffic.heat, [(Place { depot: 17, age: 6 }, 10)].into());
        assert!(readings.traffic(now + WINDOW).heat.is_empty());
    }

    /// Every fourth request takes a hop, which a sample that fell into step with the ids would miss or double.
    #[test]
    fn a_busy_machine_estimates_well_from_few_and_forgets_none_as_the_rate_changes() {
        let (readings, start) = (Readings::default(), Instant::now());
        let mut meter = Meter::new(readings.clone(), start);
        let (mut sent, mut answered) = (0, 0);
        for (second, rate) in [200_000, 200_000, 50_000, 400_000, 400_000, 100_000].into_iter().enumerate() {
            let now = start + WINDOW * second as u32;
            meter.tick(now);
            (answered..sent).for_each(|id| meter.note_reply(CLIENT, &reply(id, u32::from(id % 4 == 0))));
            assert!(meter.timed.is_empty());
            (answered, sent) = (sent, sent + rate);
            (answered..sent).for_each(|id| meter.note_request(now, CLIENT, &lookup(id, 1)));
            assert!(meter.window.samples < 6 * SAMPLES_A_WINDOW);
        }
        let hops = readings.traffic(start).hops;
        for (estimate, truth) in [(hops[0], answered * 3 / 4), (hops[1], answered / 4)] {
            assert!(estimate.abs_diff(truth) < truth / 8, "{estimate} for {truth}");
        }
    }
}
