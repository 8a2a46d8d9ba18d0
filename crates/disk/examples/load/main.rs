//! One machine's load on its disk, open loop, on Linux. It exits without closing anything, as if killed.
//!
//! `load DIR SECONDS MB_PER_SECOND READS_PER_SECOND` fills an empty directory. `load DIR` times a restart.

mod workload;

use std::collections::VecDeque;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rightlink_disk::Disk;
use rightlink_protocol::Start;
use rightlink_protocol::storage::{DiskEvent, DiskRequest, LogBatch, LogSeq, Mark};

use crate::workload::Workload;

const BATCHES_PER_SECOND: u64 = 4000;
const CHECKPOINT_BYTES: u64 = 16 << 20;

#[derive(Default)]
struct Progress {
    /// When each batch was due, and whether a checkpoint was being written then.
    unlogged: VecDeque<(LogSeq, Instant, bool)>,
    latencies: [Vec<Duration>; 2],
    storing: bool,
    reads_done: u64,
}

impl Progress {
    fn record(&mut self, event: DiskEvent) {
        match event {
            DiskEvent::Logged(logged) => {
                while let Some(&(_, due, storing)) = self.unlogged.front().filter(|batch| batch.0 <= logged) {
                    self.latencies[usize::from(storing)].push(due.elapsed());
                    self.unlogged.pop_front();
                }
            }
            DiskEvent::Digested(..) | DiskEvent::Excerpts(..) | DiskEvent::Scrubbed(..) => {
                unreachable!("none is asked for")
            }
            DiskEvent::Stored => self.storing = false,
            DiskEvent::Read(_, records) => self.reads_done += records.map(|_| 1).expect("a stored page"),
            DiskEvent::Parts(..) | DiskEvent::Encoded(..) | DiskEvent::LaidOut(..) | DiskEvent::Wiped(_) => {
                unreachable!("it has no segments, and wipes nothing")
            }
            DiskEvent::Full(_) | DiskEvent::LogRoom { .. } | DiskEvent::LogUnlimited => {
                panic!("the disk is full")
            }
        }
    }
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let numbers: Vec<u64> = args[1..].iter().map(|arg| arg.parse().expect("a number")).collect();
    let (dir, progress) = (Path::new(&args[0]), Arc::new(Mutex::new(Progress::default())));
    let (recorder, started) = (progress.clone(), Instant::now());
    let (disk, recovered) =
        Disk::open(dir, Default::default(), move |event| recorder.lock().unwrap().record(event.unwrap()))
            .unwrap();
    if let [seconds, mb_per_second, reads_per_second] = numbers[..] {
        let live_bytes = run(&disk, &progress, seconds, mb_per_second * 1_000_000, reads_per_second);
        report(dir, &mut progress.lock().unwrap(), live_bytes, started.elapsed());
    } else {
        let (pages, batches) = (recovered.pages.len(), recovered.log.len());
        println!("restart {} ms with {pages} pages and {batches} batches", started.elapsed().as_millis());
    }
    std::process::exit(0);
}

/// Returns the bytes that were inserted and stored.
fn run(
    disk: &Disk,
    progress: &Mutex<Progress>,
    seconds: u64,
    bytes_per_second: u64,
    reads_per_second: u64,
) -> u64 {
    let batch_bytes = bytes_per_second / BATCHES_PER_SECOND;
    let bytes: Bytes = (0..batch_bytes).map(|_| fastrand::u8(..)).collect();
    let (mut workload, mut covered, mut readable, mut reads) = (Workload::new(), 0, 0, 0);
    let start = Instant::now();
    for n in 1..=seconds * BATCHES_PER_SECOND {
        let due = start + Duration::from_secs(n) / BATCHES_PER_SECOND as u32;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let (seq, mut now) = (LogSeq(n), progress.lock().unwrap());
        let (storing, reads_done) = (now.storing, now.reads_done);
        let checkpoint = !storing && n - covered >= BATCHES_PER_SECOND.min(CHECKPOINT_BYTES / batch_bytes);
        now.unlogged.push_back((seq, due, storing));
        now.storing |= checkpoint;
        drop(now);

        let mark = Mark {
            start: Start(1),
            synced: seq,
            proven: Vec::new(),
            provisional: Vec::new(),
            watermarked: Vec::new(),
            untouched: Vec::new(),
            pledge: Default::default(),
        };
        disk.submit(DiskRequest::Append(LogBatch { seq, bytes: bytes.clone(), mark }));
        if !storing {
            readable = workload.lasting.len();
        }
        if checkpoint {
            covered = n;
            disk.submit(DiskRequest::Store(workload.checkpoint(n * batch_bytes, seq)));
        }
        while readable > 0 && reads < (n * reads_per_second / BATCHES_PER_SECOND).min(reads_done + 64) {
            disk.submit(DiskRequest::Read(workload.lasting[fastrand::usize(..readable)]));
            reads += 1;
        }
    }
    while progress.lock().map(|now| now.storing || !now.unlogged.is_empty()).unwrap() {
        std::thread::sleep(Duration::from_millis(1));
    }
    workload.live_bytes
}

fn report(dir: &Path, progress: &mut Progress, live_bytes: u64, elapsed: Duration) {
    for (name, latencies) in ["quiet", "checkpoint"].into_iter().zip(&mut progress.latencies) {
        latencies.sort_unstable();
        let at =
            |percent| latencies.get(latencies.len() * percent / 100).map_or(0.0, Duration::as_secs_f64) * 1e3;
        print!("{name} n {} p50 {:.2} p99 {:.2} ms | ", latencies.len(), at(50), at(99));
    }
    let threads = fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap().path().join("schedstat"));
    let all_nanos: u64 = threads.map(|path| number_in(path, "")).sum();
    let cores = (all_nanos - number_in("/proc/thread-self/schedstat", "")) as f64 / elapsed.as_nanos() as f64;
    let written = number_in("/proc/self/io", "write_bytes:") as f64 / live_bytes as f64;
    let kept = bytes_in(dir) as f64 / live_bytes as f64;
    let (peak_mb, reads) = (number_in("/proc/self/status", "VmHWM:") / 1024, progress.reads_done);
    println!("cores {cores:.2} written {written:.2} kept {kept:.2} rss {peak_mb} MB reads {reads}");
}

fn number_in(path: impl AsRef<Path>, label: &str) -> u64 {
    let text = fs::read_to_string(path).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(label)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

fn bytes_in(path: &Path) -> u64 {
    let inside = fs::read_dir(path).into_iter().flatten().map(|entry| bytes_in(&entry.unwrap().path()));
    fs::metadata(path).map_or(0, |file| file.blocks() * 512) + inside.sum::<u64>()
}
