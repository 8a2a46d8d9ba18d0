//! A run from start to end: preload, connect, measure, read back, report.

use std::num::NonZero;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io, thread};

use crate::driver::{Driver, Failed, Ticket};
use crate::greet::{greet, warm_up};
use crate::open_loop::{OpenLoop, Pace, Seat};
use crate::report::Preloaded;
use crate::sweep::{self, Sweep};
use crate::tally::{ReadBack, Tally};
use crate::workload::Workload;
use crate::{Args, BenchError, Report};

/// Requests that a pipelined client may have under way, in a store whose clients have no windows.
const PIPELINE_DEPTH: usize = 4096;
/// Operations a second that take about 40% of a core. At 70%, a slow moment of the generator passed for one of the store.
const RATE_PER_THREAD: u64 = 22_000;
const PIPELINED_RATE_PER_THREAD: u64 = 80_000;
const GRAIN: Duration = Duration::from_micros(100);
const COARSE_GRAIN: Duration = Duration::from_micros(250);
/// From this many operations a second, the store would spend a tenth of a core on waking the threads that it answers. That
/// depends on the rate alone: the more threads share it, the likelier each answer is to find its own asleep.
const BEAT_FROM_RATE: u64 = 12_000;
/// So that a storm of reconnections waits for the store, and not for us.
const CLIENTS_PER_THREAD: usize = 1500;
const TLS_CLIENTS_PER_THREAD: usize = 300;
/// A scanner that has one connection makes its second for the first old key that is elsewhere. After so many, most have.
const OLD_GREETINGS: usize = 3;
const MAX_THREADS: usize = 24;
const MAX_SWEEP_THREADS: usize = 8;
/// Requests that a client has under way. Most of what is read back is on the few machines of the busiest depots.
const PRELOAD_DEPTH: usize = 256;
const READ_BACK_DEPTH: usize = 128;
const SAMPLE_DEPTH: usize = 4;

/// One thread's part of the clients.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub clients: usize,
    /// How many threads there are in all.
    pub threads: usize,
}

/// Runs the workload on any store. `connect` makes each thread's driver.
pub fn run_with<D: Driver>(
    connect: impl Fn(Share) -> io::Result<D> + Sync,
    timeout: Duration,
    args: &Args,
) -> Result<Report, BenchError> {
    args.validate().map_err(BenchError::BadOptions)?;
    let workload = Workload::new(args);
    let mut tally = Tally::default();
    let preloaded = (args.preload > 0).then(|| preload(&connect, &workload, args, &mut tally)).transpose()?;
    if !args.duration.is_zero() {
        tally = tally.merge(measure(&connect, &workload, timeout, args)?);
    }
    if let Some(share) = args.large.read_back {
        // The measurement is kept, even if whoever waits for the reading back loses patience.
        save(&tally, args)?;
        read_back(&connect, &workload, share, args, &mut tally);
    }
    save(&tally, args)?;
    Ok(Report::new(tally, args.timeline, preloaded))
}

fn save(tally: &Tally, args: &Args) -> Result<(), BenchError> {
    let Some(path) = &args.large.save else { return Ok(()) };
    let saved = serde_json::to_vec(tally).map_err(io::Error::from).and_then(|json| fs::write(path, json));
    saved.map_err(|source| BenchError::File { path: path.clone(), source })
}

pub(crate) fn merge(args: &Args) -> Result<Report, BenchError> {
    let load = |path: &Path| -> io::Result<Tally> { Ok(serde_json::from_slice(&fs::read(path)?)?) };
    let mut total = Tally::default();
    for path in &args.large.merge {
        total = total.merge(load(path).map_err(|source| BenchError::File { path: path.clone(), source })?);
    }
    Ok(Report::new(total, args.timeline, None))
}

fn preload<D: Driver>(
    connect: &(impl Fn(Share) -> io::Result<D> + Sync),
    workload: &Workload,
    args: &Args,
    tally: &mut Tally,
) -> Result<Preloaded, BenchError> {
    let (began, stretches) = (Instant::now(), workload.preload(args.large.shard));
    let threads =
        thread_count(args, stretches.len().div_ceil(sweep::CLIENTS_PER_THREAD).min(MAX_SWEEP_THREADS));
    let inserts = Sweep::new(workload, "preloaded", PRELOAD_DEPTH, stretches);
    if let Some(cause) = sweep(connect, workload, &inserts, threads, tally)? {
        return Err(BenchError::Preload { loaded: inserts.records(), cause });
    }
    // The request names the depots of all shards. A machine serves one at a time, and the plans of two would undo each other.
    if args.large.shard.index == 0 {
        place_edges(connect(Share { clients: 1, threads: 1 })?, workload);
    }
    Ok(Preloaded { records: inserts.records(), seconds: began.elapsed().as_secs_f64() })
}

/// Ends a preload as `import` and `restore` end, and with as little regard for a failure.
fn place_edges(mut driver: impl Driver, workload: &Workload) {
    let mut ended = Vec::new();
    if driver.place_edges(Instant::now(), 0, Ticket(0), workload.loaded_depots()) {
        while ended.is_empty() {
            driver.wait(Instant::now() + Duration::from_secs(1), &mut ended);
        }
    }
}

fn read_back<D: Driver>(
    connect: &(impl Fn(Share) -> io::Result<D> + Sync),
    workload: &Workload,
    share: f64,
    args: &Args,
    tally: &mut Tally,
) {
    let (began, threads) = (Instant::now(), thread_count(args, MAX_SWEEP_THREADS));
    let written = Sweep::new(workload, "read back", READ_BACK_DEPTH, workload.written());
    let doubted = Sweep::new(workload, "looked for", READ_BACK_DEPTH, workload.doubted());
    let sample = Sweep::new(workload, "sampled", SAMPLE_DEPTH, workload.sample(share, args.large.shard));
    let gave_up = [&written, &doubted, &sample].into_iter().find_map(|reads| {
        match sweep(connect, workload, reads, threads, tally) {
            Ok(failure) => failure.map(|failure| failure.to_string()),
            Err(error) => Some(error.to_string()),
        }
    });
    let seconds = began.elapsed().as_secs_f64();
    tally.read_back = Some(ReadBack {
        written: written.records(),
        inserted: workload.inserted(),
        in_doubt: doubted.records(),
        in_doubt_found: doubted.records() - doubted.absent(),
        sampled: sample.records(),
        seconds,
        gave_up,
    });
}

/// Adds the wrong answers to `tally`, and returns the failure at which the sweep gave up, if it did.
fn sweep<D: Driver>(
    connect: &(impl Fn(Share) -> io::Result<D> + Sync),
    workload: &Workload,
    sweep: &Sweep<'_>,
    threads: usize,
    tally: &mut Tally,
) -> Result<Option<Failed>, BenchError> {
    let shifts = in_parallel(0..threads, |thread| {
        let mut driver = connect(Share { clients: sweep::CLIENTS_PER_THREAD, threads })?;
        greet(&mut driver, workload.scanners().take(1).map(|scanner| (0, workload.greeting(&scanner))))?;
        Ok::<_, BenchError>(sweep.work(driver, thread == 0))
    });
    let mut gave_up = None;
    for shift in shifts {
        let (found, failure) = shift?;
        (*tally, gave_up) = (std::mem::take(tally).merge(found), gave_up.or(failure));
    }
    Ok(gave_up)
}

fn measure<D: Driver>(
    connect: &(impl Fn(Share) -> io::Result<D> + Sync),
    workload: &Workload,
    timeout: Duration,
    args: &Args,
) -> Result<Tally, BenchError> {
    let seating = seat_scanners(workload, args);
    let threads = seating.len();
    let greeted = in_parallel(seating, |seats| {
        let clients = seats.iter().map(|seat| seat.client + 1).max().unwrap_or(0);
        let mut driver = connect(Share { clients, threads })?;
        // In a random order, so that one depot that is down does not look like a cluster that is.
        let mut greetings: Vec<_> =
            seats.iter().map(|seat| (seat.client, workload.greeting(&seat.scanner))).collect();
        fastrand::shuffle(&mut greetings);
        // Without TLS a dial costs no more than a few requests.
        let old_reads = (0..if args.has_tls { OLD_GREETINGS } else { 0 })
            .flat_map(|_| &seats)
            .filter_map(|seat| Some((seat.client, workload.old_greeting(&seat.scanner)?)));
        warm_up(&mut driver, &greetings, old_reads).map(|()| (driver, seats))
    });
    let greeted = greeted.into_iter().collect::<Result<Vec<_>, _>>()?;

    match args.large.start_at.map(|start| start.duration_since(SystemTime::now())) {
        Some(Ok(wait)) => thread::sleep(wait),
        Some(Err(late)) => eprintln!("warning: ready only {:.1?} after --start-at", late.duration()),
        None => {}
    }
    eprintln!("measuring");
    let own_rate = args.rate / u64::from(args.large.shard.count);
    let on_the_beat = args.connections.is_none() && args.clients >= 1000 && own_rate >= BEAT_FROM_RATE;
    let pace = Pace {
        // The threads must be running before the first request is due.
        start: Instant::now() + Duration::from_millis(20),
        duration: args.total_duration(),
        timeout,
        depth: if args.connections.is_some() { PIPELINE_DEPTH } else { args.traffic.in_flight.into() },
        is_pipelined: args.connections.is_some(),
        grain: if args.connections.is_some() || on_the_beat { COARSE_GRAIN } else { GRAIN },
        on_the_beat,
        reconnect_every: args.traffic.reconnect_every,
        times_groups: args.timeline,
    };
    let tallies = in_parallel(greeted, |(driver, seats)| {
        let open_loop = OpenLoop::new(workload, driver, seats, pace);
        thread::sleep(pace.start.saturating_duration_since(Instant::now()));
        open_loop.run()
    });
    Ok(tallies.into_iter().fold(Tally::default(), Tally::merge))
}

/// Gives each scanner a client, and each client a thread.
fn seat_scanners(workload: &Workload, args: &Args) -> Vec<Vec<Seat>> {
    let shard = args.large.shard;
    let scanners = workload.scanners().count();
    let clients = shard.part_of(args.connections.unwrap_or(args.clients)).min(scanners);
    let per_thread = if args.connections.is_some() { PIPELINED_RATE_PER_THREAD } else { RATE_PER_THREAD };
    let highest_rate = args.traffic.cool_down.map_or(args.rate, |later| later.rate.max(args.rate));
    let wanted = highest_rate.div_ceil(per_thread * u64::from(shard.count)) as usize;
    let clients_per_thread = if args.has_tls { TLS_CLIENTS_PER_THREAD } else { CLIENTS_PER_THREAD };
    let wanted = if args.connections.is_some() { threads_for_whole_clients(wanted, clients) } else { wanted };
    let threads =
        thread_count(args, wanted.max(clients.div_ceil(clients_per_thread)).min(MAX_THREADS)).min(clients);
    let mut seating = vec![Vec::new(); threads];
    for (index, scanner) in workload.scanners().enumerate() {
        // An application server works for every depot. A client of its own stays with one.
        let client = if args.connections.is_some() { index % clients } else { index * clients / scanners };
        seating[client % threads].push(Seat { scanner, client: client / threads });
    }
    seating
}

/// Returns how many threads it takes for none to have more than one `wanted`th of the load, as far as there are clients.
///
/// A client has one thread. If 14 were dealt to 12 threads, two of those would be saturated, and their delay would pass for the store's.
fn threads_for_whole_clients(wanted: usize, clients: usize) -> usize {
    clients.div_ceil((clients / wanted.max(1)).max(1))
}

fn thread_count(args: &Args, wanted: usize) -> usize {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    args.threads.map_or(wanted.min(cores), usize::from)
}

fn in_parallel<I: Send, O: Send>(
    inputs: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> O + Sync,
) -> Vec<O> {
    thread::scope(|scope| {
        let threads: Vec<_> = inputs.into_iter().map(|input| scope.spawn(|| work(input))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_thread_has_more_than_its_part_of_the_load() {
        assert_eq!(
            [1, 4, 7, 8, 12, 30].map(|wanted| threads_for_whole_clients(wanted, 14)),
            [1, 5, 7, 14, 14, 14]
        );
    }
}
