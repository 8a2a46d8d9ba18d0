//! `rightlink drain`
//!
//! The cluster does the work. This command only checks, asks and watches, so it can be interrupted and run again.

mod feasibility;
mod gone;
mod watch;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rightlink_census::{Census, Fleet};
use rightlink_client::{Error, FailureKind};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::AdminRequest;
use rightlink_wire::Address;

use self::watch::watch;
use crate::failure::{Exit, Result, partway};
use crate::output::{list, note};
use crate::target::{self, Target};
use crate::wait;

/// Enough of the machines that stay to be sure of reaching one.
const SEEDS: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    /// The machines, as `rightlink status` names them
    #[arg(required = true, value_name = "ADDR", value_parser = target::address)]
    machines: Vec<Address>,
    /// Go ahead even if the copies of a key can then no longer be in different zones, or on different hosts
    #[arg(long)]
    fewer_zones: bool,
    /// You attest that these machines are stopped for good, and will not run on their disks again. `cert revoke` then no longer
    /// waits for them. It also takes machines that were drained earlier
    #[arg(long, conflicts_with = "cancel")]
    gone: bool,
    /// Call off a drain that has not finished
    #[arg(long)]
    cancel: bool,
    /// Stop watching when nothing has moved for this long
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    patience: Duration,
}

pub async fn run(target: &Target, args: Args) -> Result {
    target.require_id(&target.fleet()?).await?;
    let census = Census::take_confirmed(&target.fleet()?).await?;
    if args.gone {
        return gone::run(target, census, args).await;
    }
    drain(target, &census, &args).await
}

async fn drain(target: &Target, census: &Census, args: &Args) -> Result {
    let named =
        args.machines.iter().map(|address| identify(census, address)).collect::<Result<BTreeSet<_>>>()?;
    let leaving: BTreeSet<_> = named.iter().flat_map(|&first| census.shards_of(first)).collect();
    // Only those that stay can be watched to the end. If none does, the request is to cancel, or will be refused.
    let mut up: Vec<MachineId> =
        census.roster.nodes().map(|(id, _)| id).filter(|&id| census.is_up(id)).collect();
    if up.iter().any(|machine| !leaving.contains(machine)) {
        up.retain(|machine| !leaving.contains(machine));
    }
    let fleet =
        target.fleet_of(up.into_iter().take(SEEDS).map(|machine| census.address(machine)).collect())?;
    let names = list(&args.machines);
    if args.cancel {
        return cancel(&fleet, census, &named).await;
    }
    if leaving.iter().all(|machine| census.keepers.contains_key(machine)) {
        ask(&fleet, named.iter().copied().map(AdminRequest::Drain)).await?;
        note(format!(
            "Forgot {names}, which had left the cluster. A node that runs there again is reported again."
        ));
        return Ok(());
    }
    let mut later = None;
    loop {
        let census = later.as_ref().unwrap_or(census);
        if !leaving.iter().all(|&machine| census.roster.is_draining(machine))
            && let Some(reason) = feasibility::objection(census, &leaving, args.fewer_zones)
        {
            return Err(
                Exit::Refused.because(format!("cannot drain {names}: {reason}. Nothing was changed."))
            );
        }
        // It asks even if they are draining already, to shut out a cancellation that may still be on its way.
        let staying = feasibility::staying(census, &leaving);
        let request = |&machine: &MachineId| AdminRequest::DrainOnto { machine, staying: staying.clone() };
        let refusal = match ask(&fleet, named.iter().map(request)).await {
            Err(failure) if failure.exit == Exit::Refused => failure,
            result => break result?,
        };
        // If another drain has begun meanwhile, the checks are made again without its machines.
        let has_left = |now: &Census| feasibility::staying(now, &leaving).len() < staying.len();
        later = Some(Census::take_confirmed(&fleet).await.ok().filter(has_left).ok_or(refusal)?);
    }
    watch(&fleet, &leaving, args.patience).await?;
    until_stopped(&fleet, &args.machines, target.timeout).await;
    note(format!(
        "Drained and removed {names}. A removed node erases its data and exits, now or when it next runs. If it may \
         have the last copy of some records, it keeps them, and `rightlink status` says so."
    ));
    Ok(())
}

/// The roster takes the request for any machine, so only a look before and after it tells what came of it.
async fn cancel(fleet: &Fleet, before: &Census, machines: &BTreeSet<MachineId>) -> Result {
    ask(fleet, machines.iter().copied().map(AdminRequest::CancelDrain)).await?;
    let unseen = |error| Exit::Unknown.because(format!("the request was taken, but then: {error}"));
    let after = Census::take(fleet).await.map_err(unseen)?.roster;
    let mut is_too_late = false;
    for &machine in machines {
        let address = before.address(machine);
        is_too_late |= after.has_removed_machine(machine);
        note(match (before.roster.is_draining(machine), after.has_removed_machine(machine)) {
            (_, true) => format!("{address} had just been removed."),
            (true, _) => format!("No longer draining {address}."),
            (false, _) => format!("{address} was not being drained."),
        });
    }
    if is_too_late { Err(Exit::Negative.because("it was too late to cancel.")) } else { Ok(()) }
}

fn identify(census: &Census, address: &str) -> Result<MachineId> {
    let keeper = || census.keepers.keys().copied().find(|&keeper| *census.address(keeper) == *address);
    census.roster.machine_at(address).or_else(keeper).ok_or_else(|| {
        Exit::BadInput
            .because(format!("{address} is not in the cluster. Nothing was changed. See `rightlink status`."))
    })
}

async fn ask(fleet: &Fleet, requests: impl Iterator<Item = AdminRequest>) -> Result {
    // The arguments were checked already, so the roster rejects a request only if the cluster has changed since.
    let as_refusal = |error| match error {
        Error::Invalid { reason } => Error::Refused { reason, kind: Some(FailureKind::Busy) },
        other => other,
    };
    for (done, request) in requests.enumerate() {
        fleet.ask_any(request).await.map_err(|error| partway(done, as_refusal(error)))?;
    }
    Ok(())
}

/// So that the next command can start a new node at the same address, or in the same directory.
async fn until_stopped(fleet: &Fleet, machines: &[Address], timeout: Duration) {
    let deadline = Instant::now() + timeout;
    while Instant::now() < deadline
        && fleet.probe_all(machines, &AdminRequest::Status).await.iter().any(|reply| reply.is_ok())
    {
        wait::pause(machines.len()).await;
    }
}
