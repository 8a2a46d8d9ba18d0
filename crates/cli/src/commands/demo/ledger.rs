//! How the demo knows that nothing is lost. Every parcel has a serial number, the ledger marks those whose
//! inserts were acknowledged, and an audit reads the whole store and looks for each of them.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, stream};
use rightlink_client::{Client, ScanKey, ScanRange};
use tokio::time::{Instant, sleep};

const PARCEL_PREFIX: &str = "1Zdemo";
const PAUSE: Duration = Duration::from_secs(1);
/// As the store grows, audits take longer. They then rest for so many times as long as they work.
const REST: u32 = 4;

/// By serial number, whether the insert was acknowledged.
#[derive(Default)]
pub struct Ledger(Mutex<Vec<bool>>);

#[derive(Clone, Copy)]
pub struct Audit {
    pub began: Instant,
    /// The records that were acknowledged by then, and those of them that were missing or altered.
    pub sought: usize,
    pub lost: usize,
}

impl Ledger {
    /// The key of a new parcel.
    pub fn issue(&self, depot: u32, micros: u64) -> Bytes {
        let mut marks = self.marks();
        marks.push(false);
        ScanKey::new(depot, micros, format!("{PARCEL_PREFIX}{:09}", marks.len() - 1)).encode()
    }

    pub fn note_acknowledged(&self, key: &[u8]) {
        self.marks()[serial_of(key).expect("the ledger issued it")] = true;
    }

    /// One after another, for ever.
    pub fn audits(self: Arc<Ledger>, client: Client) -> impl Stream<Item = Audit> {
        stream::unfold((self, client, PAUSE), async |(ledger, client, rest)| {
            sleep(rest).await;
            let (audit, worked) = ledger.audit(&client).await;
            Some((audit, (ledger, client, PAUSE.max(REST * worked))))
        })
    }

    async fn audit(&self, client: &Client) -> (Audit, Duration) {
        let (began, mut unseen) = (Instant::now(), self.marks().clone());
        let marked = |marks: &[bool]| marks.iter().filter(|&&mark| mark).count();
        let (sought, mut worked) = (marked(&unseen), Duration::ZERO);
        let mut pages = client.scan(ScanRange::default());
        loop {
            let asked = Instant::now();
            match pages.next_page().await {
                Ok(Some(rows)) => {
                    let intact = rows.iter().filter(|(key, value)| *value == value_of(key));
                    for serial in intact.filter_map(|(key, _)| serial_of(key)) {
                        unseen.get_mut(serial).into_iter().for_each(|mark| *mark = false);
                    }
                    worked += asked.elapsed();
                }
                Ok(None) => return (Audit { began, sought, lost: marked(&unseen) }, worked),
                // A refused range is neither lost nor found. The audit waits for it.
                Err(stopped) => {
                    sleep(PAUSE).await;
                    pages = client.scan(*stopped.rest);
                }
            }
        }
    }

    fn marks(&self) -> MutexGuard<'_, Vec<bool>> {
        self.0.lock().expect("no scanner panics")
    }
}

/// `None` for a record that a visitor put.
pub fn serial_of(key: &[u8]) -> Option<usize> {
    str::from_utf8(&ScanKey::decode(key)?.parcel).ok()?.strip_prefix(PARCEL_PREFIX)?.parse().ok()
}

/// Follows from the whole key, so that anyone can check any row.
pub fn value_of(key: &[u8]) -> Bytes {
    let sum = key.iter().fold(0_u32, |sum, &byte| sum.wrapping_mul(31).wrapping_add(byte.into()));
    format!("belt {:02}, seal {sum:08x}", 1 + sum % 12).into()
}
