//! Moves parcels between the trucks of one partition with atomic writes, checks where they end up, and prints the rate.
//!
//! Its arguments are a cluster's address, an empty table that was created with `--key bytes --atomic`, the number of parcels, how many
//! of them move at a time, and seconds.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rightlink_client::{AtomicOutcome, AtomicStep, Client, Condition, Options, Revision, ScanRange};

type Failure = Box<dyn std::error::Error + Send + Sync>;

const TRUCKS: u64 = 100;

struct Parcel {
    number: u64,
    truck: u64,
    revision: Revision,
}

fn key(truck: u64, parcel: u64) -> String {
    format!("17/truck-{truck}/1Z{parcel:09}")
}

async fn write(client: &Client, steps: impl IntoIterator<Item = AtomicStep>) -> Result<Revision, Failure> {
    match client.atomic(steps).await? {
        AtomicOutcome::Written(revision) => Ok(revision),
        failed => Err(format!("{failed:?}").into()),
    }
}

/// Moves these parcels in turn, and returns how long each move took.
async fn work(
    client: Client,
    parcels: &mut [Parcel],
    open: Revision,
    end: Instant,
) -> Result<Vec<Duration>, Failure> {
    let mut latencies = Vec::new();
    while let began = Instant::now()
        && began < end
    {
        let parcel = &mut parcels[latencies.len() % parcels.len()];
        let truck = (parcel.truck + 1 + parcel.revision.0 % (TRUCKS - 1)) % TRUCKS;
        let steps = [
            AtomicStep::delete(key(parcel.truck, parcel.number))
                .only_if(Condition::Revision(parcel.revision)),
            AtomicStep::put(key(truck, parcel.number), "loaded").only_if(Condition::Absent),
            AtomicStep::check(format!("17/truck-{truck}"), Condition::Revision(open)),
        ];
        (parcel.truck, parcel.revision) = (truck, write(&client, steps).await?);
        latencies.push(began.elapsed());
    }
    Ok(latencies)
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Failure> {
    let [_, address, table, count, movers, seconds] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: transfers ID@HOST:PORT,HOST:PORT TABLE PARCELS MOVERS SECONDS".into());
    };
    let (count, movers, span) =
        (count.parse::<u64>()?, movers.parse::<u64>()?, Duration::from_secs(seconds.parse()?));
    let client = Client::connect(&[address], Options::default()).await?.table(table).await?;
    let open =
        write(&client, (0..TRUCKS).map(|truck| AtomicStep::put(format!("17/truck-{truck}"), "open"))).await?;
    let mut shares = Vec::from_iter((0..movers.clamp(1, count)).map(|_| Vec::new()));
    for numbers in Vec::from_iter(0..count).chunks(1000) {
        let revision =
            write(&client, numbers.iter().map(|&it| AtomicStep::put(key(it % TRUCKS, it), "loaded"))).await?;
        for &number in numbers {
            let mover = number as usize % shares.len();
            shares[mover].push(Parcel { number, truck: number % TRUCKS, revision });
        }
    }

    let end = Instant::now() + span;
    let tasks = Vec::from_iter(shares.into_iter().map(|mut parcels| {
        let client = client.clone();
        tokio::spawn(async move {
            work(client, &mut parcels, open, end).await.map(|latencies| (parcels, latencies))
        })
    }));
    let (mut expected, mut latencies) = (BTreeSet::new(), Vec::new());
    for task in tasks {
        let (parcels, own) = task.await??;
        expected.extend(parcels.iter().map(|parcel| key(parcel.truck, parcel.number).into_bytes()));
        latencies.extend(own);
    }

    let (mut pages, mut found) = (client.scan(ScanRange::default()), BTreeSet::new());
    while let Some(rows) = pages.next_page().await.map_err(|stopped| stopped.error)? {
        found.extend(rows.iter().filter(|(_, value)| *value == b"loaded").map(|(key, _)| key.to_vec()));
    }
    if found != expected {
        return Err("the parcels are not where they were moved to".into());
    }
    latencies.sort_unstable();
    let [median, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!(
        "{:.0} moves/s, median {median:.1?}, p99 {p99:.1?}",
        latencies.len() as f64 / span.as_secs_f64()
    );
    Ok(())
}
