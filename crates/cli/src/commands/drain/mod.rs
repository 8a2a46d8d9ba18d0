//! `rightlink drain`
//!
//! The cluster does the work. This command only checks, asks and watches, so it can be interrupted and run again.

mod feasibility;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use indicatif::HumanBytes;
use rightlink_census::{Census, Fleet, Group, diagnosis};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::roster::Stage;
use rightlink_wire::Address;

use crate::failure::{Exit, Failure, Result};
use crate::founding;
use crate::output::{count, list, note};
use crate::target::{self, Target};

const PROGRESS_EVERY: Duration = Duration::from_secs(1);
const EXPLAIN_AFTER: Duration = Duration::from_secs(5);
/// Enough of the machines that stay to be sure of reaching one.
const SEEDS: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    /// The machines, as `rightlink status` names them
    #[arg(required = true, value_name = "ADDR", value_parser = target::address)]
    machines: Vec<Address>,
    /// Go ahead even if the copies of a key can then no longer be in different zones
    #[arg(long)]
    fewer_zones: bool,
    /// Call off a drain that has not finished
    #[arg(long)]
    cancel: bool,
    /// Stop watching when nothing has moved for this long
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    patience: Duration,
}

pub async fn run(target: &Target, args: Args) -> Result {
    let census = Census::take_confirmed(&target.fleet()?).await?;
    let leaving =
        args.machines.iter().map(|address| identify(&census, address)).collect::<Result<BTreeSet<_>>>()?;
    let staying = census.up().map(|status| status.machine).filter(|machine| !leaving.contains(machine));
    let fleet = target.fleet_of(staying.take(SEEDS).map(|machine| census.address(machine)).collect())?;
    let names = list(&args.machines);
    if args.cancel {
        ask(&fleet, &census, leaving.iter().copied().map(AdminRequest::CancelDrain)).await?;
        note(format!("No longer draining {names}."));
        return Ok(());
    }
    if !leaving.iter().all(|&machine| census.roster.is_draining(machine)) {
        if let Some(reason) = feasibility::objection(&census, &leaving, args.fewer_zones) {
            return Err(
                Exit::Refused.because(format!("cannot drain {names}: {reason}. Nothing was changed."))
            );
        }
        ask(&fleet, &census, leaving.iter().copied().map(AdminRequest::Drain)).await?;
    }
    watch(&fleet, &leaving, args.patience).await?;
    until_stopped(&fleet, &args.machines, target.timeout).await;
    note(format!(
        "Drained and removed {names}. A removed node erases its data and exits, now or when it next runs."
    ));
    Ok(())
}

fn identify(census: &Census, address: &str) -> Result<MachineId> {
    census.roster.machine_at(address).ok_or_else(|| {
        Exit::BadInput
            .because(format!("{address} is not in the cluster. Nothing was changed. See `rightlink status`."))
    })
}

async fn ask(fleet: &Fleet, census: &Census, requests: impl Iterator<Item = AdminRequest>) -> Result {
    let up = census.up().map(|status| census.address(status.machine));
    let via = fleet.seeds().iter().cloned().chain(up).next();
    let via = via.ok_or_else(|| Exit::Refused.because("no machine answers. Nothing was changed."))?;
    for (done, request) in requests.enumerate() {
        fleet.ask(&via, request).await.map_err(|error| match done {
            0 => Failure::from(error),
            _ => Exit::Unknown.because(format!("{}. Run the same command again.", error.reason())),
        })?;
    }
    Ok(())
}

/// What stands between the cluster and the end of the drain.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Remainder {
    machines: usize,
    groups: usize,
    bytes: u64,
}

fn unfinished<'a>(census: &'a Census, leaving: &BTreeSet<MachineId>) -> Vec<Group<'a>> {
    let mut groups = census.groups();
    groups.retain(|group| {
        group.entry.stage == Stage::Retiring || group.entry.holders().any(|m| leaving.contains(&m))
    });
    groups
}

impl Remainder {
    fn of(census: &Census, leaving: &BTreeSet<MachineId>) -> Remainder {
        let groups = unfinished(census, leaving);
        Remainder {
            machines: leaving.iter().filter(|machine| census.machines.contains_key(machine)).count(),
            groups: groups.len(),
            bytes: groups.iter().map(|group| group.bytes().saturating_sub(group.copied().0)).sum(),
        }
    }

    /// New writes add to the bytes all the time, so only a fall shows progress.
    fn has_shrunk_from(&self, before: &Remainder) -> bool {
        self.machines < before.machines || self.groups < before.groups || self.bytes < before.bytes
    }
}

async fn watch(fleet: &Fleet, leaving: &BTreeSet<MachineId>, patience: Duration) -> Result {
    let (mut last, mut moved_at, mut shown_at) = (Remainder::default(), Instant::now(), None::<Instant>);
    let give_up = |why: &str| {
        Exit::Unknown.because(format!(
            "the drain has not finished. {why}\nIt goes on by itself once it can. Run this command again to watch it, \
             or with --cancel to call it off."
        ))
    };
    loop {
        // Even if every machine is restarting, the drain goes on when they are back.
        let Ok(census) = Census::take(fleet).await else {
            if moved_at.elapsed() >= patience {
                return Err(give_up("No machine answers."));
            }
            founding::pause(100).await;
            continue;
        };
        let left = Remainder::of(&census, leaving);
        if left == Remainder::default() {
            return Ok(());
        }
        if left.has_shrunk_from(&std::mem::replace(&mut last, left)) {
            moved_at = Instant::now();
        }
        if moved_at.elapsed() >= patience {
            return Err(give_up(&why_stuck(&census, leaving)));
        }
        if shown_at.is_none_or(|at| at.elapsed() >= PROGRESS_EVERY) {
            shown_at = Some(Instant::now());
            let why =
                if moved_at.elapsed() >= EXPLAIN_AFTER { why_stuck(&census, leaving) } else { String::new() };
            note(
                format!("Left to move: {}, {}. {why}", count(left.groups, "group"), HumanBytes(left.bytes))
                    .trim_end(),
            );
        }
        founding::pause(100 + census.machines.len()).await;
    }
}

fn why_stuck(census: &Census, leaving: &BTreeSet<MachineId>) -> String {
    if !census.roster_is_serving() {
        return "The roster's group is not serving.".into();
    }
    let groups = unfinished(census, leaving);
    let stopped: Vec<_> =
        census.groups().into_iter().filter(Group::is_unavailable).map(|group| group.id).collect();
    let reason = |group: &Group| match diagnosis::obstacle(census, group) {
        Some(reason) => reason,
        None if group.is_unavailable() => format!("Group {} has no majority.", group.id),
        None if group.entry.stage == Stage::Retiring && !stopped.is_empty() => {
            format!("Group {} may need a word from group {}, which is not serving.", group.id, list(&stopped))
        }
        None if group.entry.stage == Stage::Retiring => {
            format!(
                "Group {} has yet to hand over its keys. Moves wait during a check, and for room.",
                group.id
            )
        }
        None if group.entry.reseating.is_some() => {
            format!("The new member of group {} has not caught up.", group.id)
        }
        None => {
            format!("Group {} is waiting for its turn, or for a machine that can take its seat.", group.id)
        }
    };
    groups.iter().take(4).map(reason).collect::<Vec<_>>().join(" ")
}

/// So that the next command can start a new node at the same address, or in the same directory.
async fn until_stopped(fleet: &Fleet, machines: &[Address], timeout: Duration) {
    let deadline = Instant::now() + timeout;
    while Instant::now() < deadline
        && fleet.probe_all(machines, &AdminRequest::Status).await.iter().any(|reply| reply.is_ok())
    {
        founding::pause(machines.len()).await;
    }
}
