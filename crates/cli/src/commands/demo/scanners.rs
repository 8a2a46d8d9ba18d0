//! The demo's load: scanners that record parcels and read them back. For measuring, there is `bench`.

use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rightlink_client::{Client, Error, ScanKey, ScanRange};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior};

use super::ledger::{Ledger, serial_of, value_of};

const DEPOTS: u32 = 200;
const OPERATIONS_PER_SCANNER: u32 = 20;
const SCAN_ROWS: u64 = 20;
const MAX_SKEW_MICROS: u64 = 50_000;

/// They stop when this is dropped.
pub struct Scanners {
    sample: Arc<Mutex<Sample>>,
    latest: Arc<Mutex<[Bytes; 2]>>,
    _tasks: JoinSet<()>,
}

/// What the scanners saw since the last sample was taken.
#[derive(Default)]
pub struct Sample {
    pub latencies: Vec<Duration>,
    pub failed: u64,
    pub wrong: u64,
}

struct Scanner {
    client: Client,
    ledger: Arc<Ledger>,
    latest: Arc<Mutex<[Bytes; 2]>>,
    depot: u32,
    skew_micros: u64,
    last_acknowledged: Option<Bytes>,
}

impl Scanners {
    pub fn start(client: &Client, ledger: &Arc<Ledger>, rate: u32) -> Scanners {
        let popularity =
            WeightedIndex::new((1..=DEPOTS).map(|rank| 1.0 / f64::from(rank))).expect("positive");
        let (sample, mut tasks) = (Arc::<Mutex<Sample>>::default(), JoinSet::new());
        let latest = Arc::<Mutex<_>>::default();
        for _ in 0..rate / OPERATIONS_PER_SCANNER {
            let scanner = Scanner {
                client: client.clone(),
                ledger: ledger.clone(),
                latest: latest.clone(),
                depot: 1 + popularity.sample(&mut rand::rng()) as u32,
                skew_micros: rand::random_range(0..MAX_SKEW_MICROS),
                last_acknowledged: None,
            };
            tasks.spawn(scanner.run(sample.clone()));
        }
        Scanners { sample, latest, _tasks: tasks }
    }

    /// The keys that were acknowledged last. They are empty until there are any.
    pub fn latest(&self) -> [Bytes; 2] {
        self.latest.lock().expect("no scanner panics").clone()
    }

    pub fn take_sample(&self) -> Sample {
        std::mem::take(&mut self.sample.lock().expect("no scanner panics"))
    }
}

impl Scanner {
    async fn run(mut self, sample: Arc<Mutex<Sample>>) {
        let period = Duration::from_secs(1) / OPERATIONS_PER_SCANNER;
        let mut belt = tokio::time::interval_at(Instant::now() + period.mul_f64(rand::random()), period);
        belt.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            belt.tick().await;
            let start = Instant::now();
            let outcome = self.operate().await;
            let mut sample = sample.lock().expect("no scanner panics");
            sample.latencies.push(start.elapsed());
            sample.failed += u64::from(outcome.is_err());
            sample.wrong += u64::from(outcome == Ok(false));
        }
    }

    /// Returns whether the answer was right.
    async fn operate(&mut self) -> Result<bool, Error> {
        match (rand::random_range(0..100), &self.last_acknowledged) {
            (30..80, Some(key)) => Ok(self.client.get(key.clone()).await? == Some(value_of(key))),
            (80.., Some(key)) => self.scan_from(key).await,
            _ => self.insert().await.map(|()| true),
        }
    }

    async fn insert(&mut self) -> Result<(), Error> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let key = self.ledger.issue(self.depot, now + self.skew_micros);
        self.client.put(key.clone(), value_of(&key)).await?;
        self.ledger.note_acknowledged(&key);
        let mut latest = self.latest.lock().expect("no scanner panics");
        *latest = [key.clone(), latest[0].clone()];
        self.last_acknowledged = Some(key);
        Ok(())
    }

    async fn scan_from(&self, first: &Bytes) -> Result<bool, Error> {
        let depot_end = ScanKey::bound(self.depot + 1, None);
        let mut pages = self.client.scan(ScanRange::between(first.clone(), depot_end).limit(SCAN_ROWS));
        let (mut keys, mut values_match) = (Vec::new(), true);
        while let Some(rows) = pages.next_page().await.map_err(|stopped| stopped.error)? {
            values_match &=
                rows.iter().all(|(key, value)| value == value_of(key) || serial_of(key).is_none());
            keys.extend(rows.iter().map(|(key, _)| Bytes::copy_from_slice(key)));
        }
        Ok(values_match && keys.first() == Some(first) && keys.is_sorted_by(|a, b| a < b))
    }
}
