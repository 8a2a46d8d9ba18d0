//! `rightlink check`
//!
//! The tree is read and judged a slice of keys at a time, so the memory that it takes does not grow with the tree.

mod gather;
mod verdict;

use std::thread;
use std::time::{Duration, Instant};

use rightlink_census::{Census, Fleet};
use rightlink_client::Client;
use rightlink_protocol::admin::{AdminRequest, Chore};
use rightlink_tree::Fences;
use rightlink_wire::Address;
use tokio::sync::oneshot;

use self::gather::Goals;
use self::verdict::Verdict;
use crate::crew::Crew;
use crate::divide::{cuts, divide};
use crate::failure::{Exit, Result};
use crate::output;
use crate::progress::Progress;
use crate::runtime::block_on;
use crate::target::Target;

/// Moves are held by lease, so that a check that is killed does not hold them for ever.
const LEASE: Duration = Duration::from_secs(10);
const RENEWAL: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(200);
/// Under load there are always posts and relays on their way, so they are waited for only briefly.
const CONVERGENCE: Duration = Duration::from_secs(1);
/// Every replica is asked about every slice, so slices are large. A leaf takes about a kilobyte here.
const SLICE_LEAVES: usize = 400_000;
const READERS: u16 = 4;

#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// How long a handoff, an election or a lagging replica may keep the tree from looking whole
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    settle: Duration,
}

pub fn run(target: &Target, args: Args) -> Result {
    let fleet = target.fleet()?;
    let (machines, slices, goals) = block_on(async {
        target.require_id(&fleet).await?;
        let census = Census::take(&fleet).await?;
        let machines: Vec<_> = census.up().map(|status| census.address(status.machine)).collect();
        let slices = slices(&fleet, &census).await;
        hold_moves(&fleet, &machines, LEASE).await;
        Ok((machines, slices, Goals::of(&census)))
    })?;
    let (began, progress) =
        (Instant::now(), (slices.len() > 1).then(|| Progress::begin("Checking", slices.len() as u64)));
    let check = async |_: &Client, slice: &Fences| {
        let verdict = until_settled(&fleet, slice, &goals, began, args.settle).await?;
        progress.iter().for_each(|progress| progress.advance(1, verdict.report.records));
        Ok(verdict)
    };
    let verdicts = thread::scope(|scope| {
        let (finish, finished) = oneshot::channel::<()>();
        scope.spawn(|| block_on(hold_moves_until(finished, &fleet, &machines)));
        let verdicts = Crew::new(target, READERS).work(&slices, check);
        drop(finish);
        verdicts
    });
    drop(progress);

    let verdict = verdicts?.into_iter().reduce(Verdict::and).expect("there is at least one slice");
    if args.json {
        output::line(verdict.to_json())?;
        // A script that reads only `ok` should still leave this in its log.
        verdict.unverified().iter().for_each(output::note);
    } else {
        output::line(verdict.to_text())?
    }
    if verdict.is_ok() { Ok(()) } else { Err(Exit::Negative.because("the check failed.")) }
}

async fn slices(fleet: &Fleet, census: &Census) -> Vec<Fences> {
    let parents = SLICE_LEAVES / census.roster.settings.fanout as usize;
    divide(vec![Fences::all()], &cuts(fleet, census).await.into_iter().step_by(parents).collect())
}

/// A machine that misses this can only make the tree look unsettled, so failures are passed over.
async fn hold_moves(fleet: &Fleet, machines: &[Address], lease: Duration) {
    fleet.probe_all(machines, &AdminRequest::Hold(Chore::MovesDuringCheck, lease)).await;
}

async fn hold_moves_until(
    mut finished: oneshot::Receiver<()>,
    fleet: &Fleet,
    machines: &[Address],
) -> Result {
    while tokio::time::timeout(RENEWAL, &mut finished).await.is_err() {
        hold_moves(fleet, machines, LEASE).await;
    }
    hold_moves(fleet, machines, Duration::ZERO).await;
    Ok(())
}

/// A violation is final. Anything else fails the check only in a reading that began after `settle`, however
/// long one reading takes. A replica that is behind is waited for only once, and not again for each slice.
async fn until_settled(
    fleet: &Fleet,
    slice: &Fences,
    goals: &Goals,
    check_began: Instant,
    settle: Duration,
) -> Result<Verdict> {
    let start = Instant::now();
    loop {
        let is_last = start.elapsed() >= settle;
        let awaits_laggards = check_began.elapsed() < settle;
        let verdict = read_and_verify(fleet, slice, goals).await?;
        let is_good = verdict.is_ok()
            && (verdict.behind.is_empty() || !awaits_laggards)
            && (verdict.report.is_converged() || check_began.elapsed() > CONVERGENCE);
        if is_last || is_good || !verdict.report.violations.is_empty() {
            return Ok(verdict);
        }
        tokio::time::sleep(PAUSE).await;
    }
}

async fn read_and_verify(fleet: &Fleet, slice: &Fences, goals: &Goals) -> Result<Verdict> {
    let census = Census::take(fleet).await?;
    let gather::Gathered { evidence, unreachable, unread, behind, unread_copies } =
        gather::gather(fleet, &census, slice, goals).await;
    Ok(Verdict {
        report: rightlink_check::verify_slice(&evidence, slice),
        fanout: census.roster.settings.fanout,
        stray_replicas: census.stray_replicas(),
        unreachable,
        unread,
        behind,
        unread_copies,
        addresses: census.roster.machines.iter().map(|(&id, entry)| (id, entry.address.clone())).collect(),
    })
}
