//! The Rust client's part in `tools/measure/libraries`, which describes its work.

use std::env;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use bytes::Bytes;
use rightlink_client::{Bulk, Client, Options};
use tokio::task::JoinSet;

const DEPOTS: u64 = 200;
const BATCH: u64 = 1000;
const PUTTERS: usize = 4;
const CALLERS: usize = 32;
const VALUE_BYTES: usize = 100;
const FIRST_MICROS: u64 = 1_798_761_600_000_000;

fn record(number: u64) -> (Bytes, Bytes) {
    let (depot, parcel) = ((1 + number % DEPOTS) as u32, format!("1Z{number}"));
    let key = [&depot.to_be_bytes()[..], &(FIRST_MICROS + number).to_be_bytes(), parcel.as_bytes()].concat();
    let mut value = vec![0; VALUE_BYTES];
    value[..8].copy_from_slice(&number.to_be_bytes());
    (key.into(), value.into())
}

/// Has so many tasks share the steps, and returns how many they made a second.
async fn rate<F: Future<Output = ()> + Send>(
    workers: usize,
    steps: u64,
    step: impl Fn(u64) -> F + Send + Sync + 'static,
) -> f64 {
    let (shared, began) = (Arc::new((AtomicU64::new(0), step)), Instant::now());
    let tasks = (0..workers).map(|_| shared.clone()).map(|shared| async move {
        while let number = shared.0.fetch_add(1, Ordering::Relaxed)
            && number < steps
        {
            shared.1(number).await;
        }
    });
    JoinSet::from_iter(tasks).join_all().await;
    steps as f64 / began.elapsed().as_secs_f64()
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, address, records] = &env::args().collect::<Vec<_>>()[..] else {
        return Err("give the cluster's address, and a number of records".into());
    };
    let (client, records): (_, u64) =
        (Client::connect(&[address], Options::default()).await?, records.parse()?);
    let bulk = Bulk::new(client.clone());
    let put = move |step| {
        let (bulk, some) = (bulk.clone(), (step * BATCH..(step + 1) * BATCH).map(record).collect());
        async move { assert_eq!(bulk.put_many(some).await, []) }
    };
    let puts = BATCH as f64 * rate(PUTTERS, records / BATCH, put).await;
    let client = Arc::new(client);
    let get = move |step: u64| {
        // Multiplying by the golden ratio scatters the keys.
        let (client, (key, value)) =
            (client.clone(), record(step.wrapping_mul(0x9e37_79b9_7f4a_7c15) % records));
        async move { assert_eq!(client.get(key).await, Ok(Some(value))) }
    };
    println!("{puts:.0} {:.0}", rate(CALLERS, records / 4, get).await);
    Ok(())
}
