//! Says in plain words what is wrong with a cluster, and what to do about it.

mod repairs;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use indicatif::HumanBytes;
use rightlink_client::ScanKey;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{MachineStatus, ProofStatus};
use rightlink_protocol::roster::{ROSTER_GROUP, Stage};

pub use self::repairs::{activities, obstacle};
use crate::words::{count, list};
use crate::{Census, Group, Lag, Presence};

/// In microseconds. Machines answer at different moments, so smaller differences mean nothing.
const CLOCK_TOLERANCE: u64 = 60_000_000;
const RUNS_NAMED: usize = 8;

/// The gravest first. A healthy cluster has none.
pub fn problems(census: &Census) -> Vec<String> {
    let groups = census.groups();
    let (stopped, serving): (Vec<_>, Vec<_>) = groups.iter().partition(|group| group.is_unavailable());
    let mut problems: Vec<_> = stopped.iter().map(|group| outage(census, group)).collect();
    problems.extend(vouching(census, &stopped));
    problems.extend(absences(census));
    problems.extend(missing_voters(&serving));
    problems.extend(laggards(census));
    problems.extend(census.up().flat_map(|status| disk_trouble(census, status)));
    problems.extend(wrong_clocks(census));
    problems
}

fn addresses(census: &Census, machines: impl IntoIterator<Item = MachineId>) -> String {
    list(machines.into_iter().map(|machine| census.address(machine)))
}

fn outage(census: &Census, group: &Group) -> String {
    let effect = if group.id == ROSTER_GROUP {
        "The roster's group is not serving, so machines cannot join or be replaced, and settings cannot change".into()
    } else {
        format!("Group {} is not serving, so requests for its keys are refused", group.id)
    };
    let down: Vec<_> = group.voters().iter().copied().filter(|&member| !census.is_up(member)).collect();
    let advice = if group.is_electing() {
        "It is electing a leader. If this lasts, check that they can reach each other.".into()
    } else if down.is_empty() {
        "The others have yet to prove that their disks forgot nothing.".into()
    } else {
        format!("Bring back {}.", addresses(census, down))
    };
    let (sound, all) = (group.sound_members(), group.voters().len());
    format!("{effect}. It has {sound} of {all} replicas. {advice}{}", stranded_keys(group))
}

fn stranded_keys(group: &Group) -> String {
    let Some(known) = group.freshest().map(|replica| &replica.repair) else {
        return if group.id == ROSTER_GROUP { "" } else { " No replica is up to say which keys are its." }
            .into();
    };
    let mut runs: Vec<_> = known.stranded.iter().take(RUNS_NAMED).map(ScanKey::show_range).collect();
    let more = known.stranded_runs - runs.len() as u64;
    runs.extend((more > 0).then(|| count(more, "more range")));
    if runs.is_empty() { String::new() } else { format!(" Its keys: {}.", list(runs)) }
}

/// An operator is asked only where waiting cannot help, and is told if the price is data.
fn vouching(census: &Census, stopped: &[&Group]) -> Vec<String> {
    let (mut intact, mut lossy, mut lost) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    for group in stopped.iter().filter(|group| group.sound_members() < group.majority()) {
        let stuck = |forgetful| -> Vec<MachineId> {
            let is_stuck = |proof: &ProofStatus| needs_operator(census, proof) == Some(forgetful);
            let voters = group.replicas.iter().filter(|(machine, _)| group.voters().contains(machine));
            voters.filter(|(_, r)| is_stuck(&r.proof)).map(|&(machine, _)| machine).collect()
        };
        let (trusty, forgetful) = (stuck(false), stuck(true));
        let lacking = group.majority() - group.sound_members();
        if trusty.len() >= lacking {
            intact.extend(trusty);
        } else if trusty.len() + forgetful.len() >= lacking {
            lossy.extend(trusty.into_iter().chain(forgetful));
            lost.push(group.id.to_string());
        }
    }
    let advise = |machines: BTreeSet<MachineId>, flags: &str, advice: &str| {
        let names: Vec<_> = machines.into_iter().map(|machine| census.address(machine)).collect();
        (!names.is_empty()).then(|| format!("{advice}: `rightlink vouch {flags}{}`", names.join(" ")))
    };
    let intact = advise(
        intact,
        "",
        "Some machines cannot prove that their disks forgot nothing while others are away. If those will not \
         return, and these disks were not wiped or restored, give your word",
    );
    let lossy = advise(
        lossy,
        &format!("--accept-loss {} ", lost.join(",")),
        "Too many disks of one group have lost data, so acknowledged writes may be gone. If no better disk \
         can be brought back, accept the loss and serve what is left",
    );
    intact.into_iter().chain(lossy).collect()
}

/// If the replica cannot prove itself without an operator: whether its disk is known to have lost data.
fn needs_operator(census: &Census, proof: &ProofStatus) -> Option<bool> {
    match proof {
        ProofStatus::AwaitingWord { from, forgetful } => {
            from.iter().any(|&witness| !census.is_up(witness)).then_some(*forgetful)
        }
        ProofStatus::MajorityForgot { forgetful } => Some(*forgetful),
        ProofStatus::Proven | ProofStatus::CatchingUp => None,
    }
}

fn absences(census: &Census) -> impl Iterator<Item = String> {
    let those = |wanted: fn(&Presence) -> bool, advice: &str| {
        let found: Vec<_> = census.machines.iter().filter(|(_, p)| wanted(p)).map(|(&id, _)| id).collect();
        (!found.is_empty()).then(|| advice.replace("{}", &addresses(census, found)))
    };
    let down = those(
        |presence| matches!(presence, Presence::Down),
        "No answer from {}. Start `rightlink node` there again, or check the network.",
    );
    let waiting = those(
        |presence| matches!(presence, Presence::Waiting),
        "Running with a lost disk, and not yet back in the cluster: {}. If this lasts, check its --join.",
    );
    down.into_iter().chain(waiting)
}

fn missing_voters(serving: &[&Group]) -> Option<String> {
    let weak = serving.iter().filter(|group| group.entry.stage != Stage::Unborn && group.lacks_a_voter());
    let weak: Vec<_> = weak.map(|group| group.id).collect();
    (!weak.is_empty()).then(|| {
        format!(
            "Serving with a replica missing or still catching up: {} ({}). Nothing is lost, but another \
             failure there may stop a range.",
            count(weak.len(), "group"),
            list(&weak)
        )
    })
}

fn laggards(census: &Census) -> impl Iterator<Item = String> {
    let mut by_machine: BTreeMap<MachineId, Vec<&Lag>> = BTreeMap::new();
    census.lags.iter().for_each(|lag| by_machine.entry(lag.machine).or_default().push(lag));
    by_machine.into_iter().map(|(machine, lags)| {
        let entries = count(lags.iter().map(|lag| lag.entries).sum::<u64>(), "log entry");
        let bytes = match lags.iter().map(|lag| lag.bytes).sum() {
            0 => String::new(),
            bytes => format!(" and about {}", HumanBytes(bytes)),
        };
        format!(
            "{} is behind the other replicas of {} ({}), by {entries}{bytes}. Nothing is lost, but after another \
             failure there, writes would wait until it has caught up. If it does not gain, look at its disk, \
             processor and network, or send less.",
            census.address(machine),
            count(lags.len(), "group"),
            list(lags.iter().map(|lag| lag.group)),
        )
    })
}

fn disk_trouble(census: &Census, status: &MachineStatus) -> impl Iterator<Item = String> {
    let address = census.address(status.machine);
    let full = status.disk_full.then(|| format!("The disk of {address} is full. Free some space there."));
    let pages: u64 = status.replicas.iter().map(|replica| replica.damaged_pages).sum();
    let damaged = (pages > 0).then(|| {
        let pages = count(pages, "damaged page");
        format!("{address} has {pages}, not served and awaiting repair from a peer. Check its disk.")
    });
    full.into_iter().chain(damaged)
}

/// Clocks matter only to retention.
fn wrong_clocks(census: &Census) -> Option<String> {
    let median = census.roster.settings.retention.and(census.time_of_day())?.0;
    let wrong = census.up().filter(|status| status.time_of_day.0.abs_diff(median) > CLOCK_TOLERANCE);
    let wrong: Vec<_> = wrong.map(|status| status.machine).collect();
    (!wrong.is_empty()).then(|| {
        format!(
            "The clock is more than a minute off on {}. Each group expires records by the slowest of its \
             clocks, so old ones may be piling up. Set it right.",
            addresses(census, wrong)
        )
    })
}
