//! `rightlink bench`: an open-loop load generator that checks every answer.
//!
//! [`workload`] says what is asked and what is right, `open_loop` keeps the time, and a [`Driver`] talks to the
//! store. The generator must cost less than what it measures, so a few threads drive thousands of clients
//! each, with no task, lock or timer for any one of them.

mod alarm;
mod args;
mod cluster;
mod driver;
mod greet;
pub mod net;
mod open_loop;
pub mod report;
mod run;
mod sweep;
mod tally;
pub mod workload;

use std::io;
use std::path::PathBuf;
use std::time::Duration;

pub use args::Args;
pub use cluster::ClusterDriver;
pub use driver::{Cause, Completion, Driver, Failed, Ticket};
pub use report::Report;
pub use run::{Share, run_with};

/// Runs the workload on a Rightlink cluster, or merges saved runs. Progress goes to stderr.
///
/// Wrong answers are no error here: see [`Report::wrong_answers`].
pub fn run(
    cluster: &[String],
    binding: &rightlink_client::Binding,
    timeout: Duration,
    tls: Option<&rightlink_access::Credentials>,
    args: Args,
) -> Result<Report, BenchError> {
    let args = Args { has_tls: tls.is_some(), ..args };
    if !args.large.merge.is_empty() {
        return run::merge(&args);
    }
    let connect = match (args.traffic.no_routes, args.large.by_depot) {
        (true, _) => ClusterDriver::without_routes,
        (_, true) => ClusterDriver::by_depot,
        _ => ClusterDriver::new,
    };
    run_with(
        |share| Ok(connect(cluster, timeout, tls, share)?.bound_by(binding).in_table(args.table.as_ref())),
        timeout,
        &args,
    )
}

#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    #[error("{0}. Nothing was sent.")]
    BadOptions(&'static str),
    #[error("the cluster does not answer, so nothing was measured. See `rightlink status`.\n{0}")]
    Unreachable(Failed),
    #[error(
        "the preload gave up after {loaded} records, which stay in the cluster. See `rightlink status`.\n{cause}"
    )]
    Preload { loaded: u64, cause: Failed },
    #[error("cannot use {}: {source}", path.display())]
    File { path: PathBuf, source: io::Error },
    #[error("cannot set up the generator, so nothing was measured: {0}")]
    Setup(#[from] io::Error),
}

impl BenchError {
    pub fn is_bad_input(&self) -> bool {
        matches!(self, BenchError::BadOptions(_) | BenchError::File { .. })
    }
}
