//! A store in memory, which can be told to make one kind of mistake now and then.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rightlink_bench::{Args, Cause, Completion, Driver, Failed, Report, Ticket, run_with};
use rightlink_client::LoadedDepots;
use rightlink_tree::RowsBuilder;
use rightlink_wire::{Op, Outcome, PREFIX_BYTES, Page, Scan, Whereabouts, Write};

pub const TIMEOUT: Duration = Duration::from_secs(60);
/// So that scans of 20 rows have to be resumed.
const PAGE_ROWS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    LoseInsert,
    LoseOverwrite,
    MissKey,
    FlipBit,
    TruncateValue,
    NeighboursValue,
    SkipRow,
    RepeatRow,
    SwapRows,
    EndScanEarly,
    CursorSkips,
    RowBeforeBound,
    /// These four are no wrong answers.
    Gap,
    Refuse,
    /// Says that the outcome is unknown, and carries out every other such request.
    Doubt,
    Freeze(Duration),
}

#[derive(Clone, Default)]
pub struct Store {
    pub records: Arc<Mutex<BTreeMap<Bytes, Bytes>>>,
    pub bug: Option<Bug>,
    /// How often it has been asked to place edges.
    pub placings: Arc<AtomicUsize>,
}

struct Connection {
    store: Store,
    served: u64,
    answers: Vec<Completion>,
}

impl Store {
    pub fn with(bug: Bug) -> Store {
        Store { bug: Some(bug), ..Store::default() }
    }

    pub fn bench(&self, words: &str) -> Report {
        self.bench_within(TIMEOUT, words)
    }

    pub fn bench_within(&self, timeout: Duration, words: &str) -> Report {
        let connect = |_| Ok(Connection { store: self.clone(), served: 0, answers: Vec::new() });
        run_with(connect, timeout, &Args::from_words(words).unwrap()).unwrap()
    }

    pub fn snapshot(&self) -> BTreeMap<Bytes, Bytes> {
        self.records.lock().unwrap().clone()
    }

    pub fn serve(&self, op: Op, bug: Option<Bug>) -> Outcome {
        let mut records = self.records.lock().unwrap();
        match op {
            Op::Write { write: Write::Put { key, value }, .. } => {
                let lost = if records.contains_key(&key) { Bug::LoseOverwrite } else { Bug::LoseInsert };
                if bug != Some(lost) {
                    records.insert(key, value);
                }
                Outcome::Written
            }
            Op::Get { key } => Outcome::Value(match (bug, records.get(&key).cloned()) {
                (Some(Bug::MissKey), _) => None,
                (Some(Bug::NeighboursValue), _) => {
                    records.range(..key).next_back().map(|(_, value)| value.clone())
                }
                (Some(Bug::TruncateValue), Some(value)) => Some(value.slice(..value.len() - 1)),
                (_, value) => value,
            }),
            Op::Scan(scan) => Outcome::Page(page(&records, &scan, bug)),
            Op::Where(request) => {
                let (mut scans, misses) =
                    (RowsBuilder::default(), matches!(bug, Some(Bug::MissKey | Bug::Gap)));
                let found =
                    records.iter().filter(|(key, _)| !misses && key[PREFIX_BYTES..] == request.parcel);
                found.for_each(|(key, value)| scans.push(key, value));
                let (gap, staleness) =
                    ((bug == Some(Bug::Gap)).then(Default::default), Some(request.max_staleness));
                Outcome::Whereabouts(Box::new(Whereabouts {
                    scans: scans.finish(),
                    gap,
                    staleness,
                    ..Default::default()
                }))
            }
            _ => unreachable!("the generator sent {op:?}"),
        }
    }
}

fn page(records: &BTreeMap<Bytes, Bytes>, scan: &Scan, bug: Option<Bug>) -> Page {
    let limit = PAGE_ROWS.min(scan.max_rows as usize);
    let span = (Bound::Included(&scan.from), scan.to.as_ref().map_or(Bound::Unbounded, Bound::Excluded));
    let mut following = records.range::<Bytes, _>(span).map(|(key, value)| (key.clone(), value.to_vec()));
    let mut rows: Vec<_> = following.by_ref().take(limit).collect();
    let mut cursor = following.next().map(|(key, _)| key);
    match bug.filter(|_| rows.len() > 2) {
        Some(Bug::FlipBit) => rows[1].1[99] ^= 1,
        Some(Bug::SkipRow) => drop(rows.remove(1)),
        Some(Bug::RepeatRow) => rows.insert(1, rows[0].clone()),
        Some(Bug::SwapRows) => rows.swap(0, 1),
        Some(Bug::EndScanEarly) => cursor = None,
        Some(Bug::CursorSkips) => cursor = following.next().map(|(key, _)| key),
        Some(Bug::RowBeforeBound) => rows.insert(0, (Bytes::new(), Vec::new())),
        _ => {}
    }
    let mut packed = RowsBuilder::default();
    rows.iter().for_each(|(key, value)| packed.push(key, value));
    Page { rows: packed.finish(), cursor }
}

impl Driver for Connection {
    fn submit(&mut self, _: Instant, _: usize, ticket: Ticket, op: Op) {
        self.served += 1;
        let result = match self.store.bug.filter(|_| self.served.is_multiple_of(7)) {
            Some(Bug::Refuse) => Err(Failed::Refused("on purpose".into(), Cause::Unavailable)),
            Some(Bug::Doubt) => {
                if self.served.is_multiple_of(2) {
                    self.store.serve(op, None);
                }
                Err(Failed::Unknown("on purpose".into(), Cause::NoAnswer))
            }
            Some(Bug::Freeze(span)) if self.served == 7 * 300 => {
                std::thread::sleep(span);
                Ok(self.store.serve(op, None))
            }
            bug => Ok(self.store.serve(op, bug)),
        };
        self.answers.push(Completion { ticket, result, hops: 1, root_restarts: 0, group: None });
    }

    fn place_edges(&mut self, _: Instant, _: usize, _: Ticket, _: LoadedDepots) -> bool {
        self.store.placings.fetch_add(1, Ordering::Relaxed);
        false
    }

    fn wait(&mut self, deadline: Instant, completions: &mut Vec<Completion>) {
        if self.answers.is_empty() {
            std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
        }
        completions.append(&mut self.answers);
    }

    fn disconnect(&mut self) {}
}
