//! `rightlink bench` for other stores: the same workload, clock and checks, through each store's own protocol.
//! It prints the same JSON report. `tools/compare/run` starts the stores and calls this.

mod channels;
mod driver;
mod etcd;
mod gateway;
mod pool;
mod postgres;

use std::num::NonZeroUsize;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use rightlink_bench::{Args, Report, run_with};
use tokio::runtime::{self, Runtime};

use channels::Channels;
use driver::{Store, StoreDriver, TIMEOUT};
use etcd::Etcd;
use gateway::Gateway;
use postgres::Postgres;

/// As in `rightlink bench`. Requests are made on one thread and freed on others, which would queue for glibc's locks.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Enough for several times either store's peak. More would only wake each other.
const CLIENT_THREADS: usize = 6;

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
        /// Connections for lookups and scans
        #[arg(long)]
        readers: NonZeroUsize,
        /// Connections for inserts
        #[arg(long)]
        writers: NonZeroUsize,
    },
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

impl Servers {
    async fn connect<S>(self, store: fn(Channels) -> S) -> Result<S> {
        Channels::connect(&self.members, self.channels).await.map(store)
    }
}

fn main() -> Result<ExitCode> {
    let Command { bench, target } = Command::parse();
    let runtime = runtime::Builder::new_multi_thread().worker_threads(CLIENT_THREADS).enable_all().build()?;
    let report = match target {
        Target::Etcd(servers) => measure(&runtime, servers.connect(Etcd), &bench),
        Target::RightlinkGrpc(servers) => measure(&runtime, servers.connect(Gateway), &bench),
        Target::Postgres { primary, readers, writers } => {
            measure(&runtime, Postgres::connect(&primary, readers, writers), &bench)
        }
    }?;
    println!("{}", serde_json::to_string(&report)?);
    Ok(if report.wrong_answers == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn measure<S: Store>(
    runtime: &Runtime,
    connect: impl Future<Output = Result<S>>,
    args: &Args,
) -> Result<Report> {
    anyhow::ensure!(args.traffic.reconnect_every.is_none(), "--reconnect-every works only with Rightlink");
    let store = runtime.block_on(connect).context("cannot connect, so nothing was measured")?.into();
    Ok(run_with(|_| Ok(StoreDriver::new(runtime.handle(), &store)), TIMEOUT, args)?)
}
