//! `rightlink bench` for other stores: the same workload, clock and checks, through each store's own protocol.
//! It prints the same JSON report. `tools/compare/run` starts the stores and calls this.

mod batching;
mod channels;
mod driver;
mod etcd;
mod gateway;
mod operation;
mod pool;
mod postgres;
mod valkey;

use std::num::NonZeroUsize;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use rightlink_bench::{Args, Report, run_with};
use tokio::runtime;

use self::postgres::Postgres;
use batching::{BatchingDriver, Queues};
use channels::Channels;
use driver::{Store, StoreDriver};
use etcd::Etcd;
use gateway::Gateway;
use operation::{Kind, TIMEOUT};
use valkey::Valkey;

/// As in `rightlink bench`. Requests are made on one thread and freed on others, which would queue for glibc's locks.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Enough for several times the peak of unary gRPC calls. More would only wake each other.
const CLIENT_THREADS: usize = 6;
const NOT_CONNECTED: &str = "cannot connect, so nothing was measured";

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    bench: Args,
    #[command(subcommand)]
    target: Target,
}

#[derive(Subcommand)]
enum Target {
    Etcd(Servers),
    RightlinkGrpc(Servers),
    Postgres {
        /// A connection string
        primary: String,
        #[command(flatten)]
        pools: Pools,
    },
    Valkey {
        /// Each shard's primary, as host:port
        #[arg(required = true)]
        primaries: Vec<String>,
        #[command(flatten)]
        pools: Pools,
    },
}

/// How many connections each shard gets for each kind of operation.
#[derive(clap::Args)]
struct Pools {
    #[arg(long)]
    for_inserts: NonZeroUsize,
    #[arg(long)]
    for_lookups: NonZeroUsize,
    #[arg(long)]
    for_scans: NonZeroUsize,
}

impl Pools {
    fn size(&self, kind: Kind) -> usize {
        match kind {
            Kind::Put => self.for_inserts.get(),
            Kind::Get => self.for_lookups.get(),
            Kind::Scan => self.for_scans.get(),
        }
    }
}

#[derive(clap::Args)]
struct Servers {
    /// The members to send requests to, as host:port
    #[arg(required = true)]
    members: Vec<String>,
    /// gRPC connections to each
    #[arg(long)]
    channels: NonZeroUsize,
}

fn main() -> Result<ExitCode> {
    let Command { bench, target } = Command::parse();
    anyhow::ensure!(bench.traffic.reconnect_every.is_none(), "--reconnect-every works only with Rightlink");
    let report = match target {
        Target::Etcd(servers) => measure_calls(servers, Etcd, &bench),
        Target::RightlinkGrpc(servers) => measure_calls(servers, Gateway::new, &bench),
        Target::Postgres { primary, pools } => {
            let queues = Queues::connect(1, |_| 0, |kind| pools.size(kind), |_| Postgres::connect(&primary));
            measure_batches(queues, &bench)
        }
        Target::Valkey { primaries, pools } => {
            let shard_of = valkey::placement(primaries.len(), bench.depots);
            let connect = |shard: usize| Valkey::connect(&primaries[shard]);
            measure_batches(
                Queues::connect(primaries.len(), shard_of, |kind| pools.size(kind), connect),
                &bench,
            )
        }
    }?;
    println!("{}", serde_json::to_string(&report)?);
    Ok(if report.wrong_answers == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn measure_calls<S: Store>(servers: Servers, store: fn(Channels) -> S, args: &Args) -> Result<Report> {
    let runtime = runtime::Builder::new_multi_thread().worker_threads(CLIENT_THREADS).enable_all().build()?;
    let channels = runtime.block_on(Channels::connect(&servers.members, servers.channels));
    let store = store(channels.context(NOT_CONNECTED)?).into();
    Ok(run_with(|_| Ok(StoreDriver::new(runtime.handle(), &store)), TIMEOUT, args)?)
}

fn measure_batches(queues: Result<Queues>, args: &Args) -> Result<Report> {
    let queues = queues.context(NOT_CONNECTED)?.into();
    Ok(run_with(|_| Ok(BatchingDriver::new(&queues)), TIMEOUT, args)?)
}
