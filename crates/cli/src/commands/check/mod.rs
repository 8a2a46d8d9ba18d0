//! `rightlink check`

mod gather;
mod verdict;

use std::convert::Infallible;
use std::time::{Duration, Instant};

use rightlink_census::{Census, Fleet};
use rightlink_protocol::admin::{AdminRequest, Chore};
use rightlink_wire::Address;

use self::verdict::Verdict;
use crate::failure::{Exit, Result};
use crate::output;
use crate::target::Target;

/// Moves are held by lease, so that a check that is killed does not hold them for ever.
const LEASE: Duration = Duration::from_secs(10);
const RENEWAL: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(200);
/// Under load there are always posts and relays on their way, so they are waited for only briefly.
const CONVERGENCE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// How long a handoff, an election or a lagging replica may keep the tree from looking whole
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    settle: Duration,
}

pub async fn run(target: &Target, args: Args) -> Result {
    let fleet = target.fleet()?;
    let census = Census::take(&fleet).await?;
    let machines: Vec<_> = census.up().map(|status| census.address(status.machine)).collect();

    hold_moves(&fleet, &machines, LEASE).await;
    let verdict = tokio::select! {
        verdict = until_settled(&fleet, args.settle) => verdict,
        never = keep_holding_moves(&fleet, &machines) => match never {},
    };
    hold_moves(&fleet, &machines, Duration::ZERO).await;

    let verdict = verdict?;
    if args.json {
        output::line(verdict.to_json())?
    } else {
        output::line(verdict.to_text())?
    }
    if verdict.is_ok() { Ok(()) } else { Err(Exit::Negative.because("the check failed.")) }
}

/// A machine that misses this can only make the tree look unsettled, so failures are passed over.
async fn hold_moves(fleet: &Fleet, machines: &[Address], lease: Duration) {
    fleet.probe_all(machines, &AdminRequest::Hold(Chore::Moves, lease)).await;
}

async fn keep_holding_moves(fleet: &Fleet, machines: &[Address]) -> Infallible {
    loop {
        tokio::time::sleep(RENEWAL).await;
        hold_moves(fleet, machines, LEASE).await;
    }
}

/// A violation is final. Anything else fails the check only in a reading that began after `settle`, however
/// long one reading takes.
async fn until_settled(fleet: &Fleet, settle: Duration) -> Result<Verdict> {
    let start = Instant::now();
    loop {
        let is_last = start.elapsed() >= settle;
        let verdict = read_and_verify(fleet).await?;
        let is_good = verdict.is_ok() && (verdict.report.is_converged() || start.elapsed() > CONVERGENCE);
        if is_last || is_good || !verdict.report.violations.is_empty() {
            return Ok(verdict);
        }
        tokio::time::sleep(PAUSE).await;
    }
}

async fn read_and_verify(fleet: &Fleet) -> Result<Verdict> {
    let census = Census::take(fleet).await?;
    let gather::Gathered { evidence, unreachable } = gather::gather(fleet, &census).await;
    let replicas: usize = census.tree_groups().iter().map(|group| group.members.len()).sum();
    Ok(Verdict {
        report: rightlink_check::verify(&evidence),
        fanout: census.roster.settings.fanout,
        replicas_unread: replicas.saturating_sub(evidence.replicas.len()),
        stray_replicas: census.stray_replicas(),
        unreachable,
    })
}
