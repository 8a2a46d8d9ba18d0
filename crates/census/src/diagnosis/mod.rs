//! Says in plain words what is wrong with a cluster, and what to do about it.

mod advice;
mod anomalies;
mod expiry;
mod fork;
mod health;
mod lost_leaves;
mod notes;
mod partition;
mod proofs;
mod quorum;
mod receipts;
mod remains;
mod repairs;
#[cfg(test)]
mod tests;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet};

use indicatif::HumanBytes;
use rightlink_protocol::admin::{MachineStatus, ProofStatus, ReplicaStatus};
use rightlink_protocol::roster::{Stage, is_roster_group};
use rightlink_protocol::{MachineId, RIVAL_HISTORIES, Symptom};
use rightlink_tree::{Fences, RangeSet};

pub use self::advice::{Advice, advice, stopped_groups};
pub use self::lost_leaves::{Copies, LostLeaves};
pub use self::notes::{notes, past_losses};
pub use self::quorum::held_up_electorate;
pub use self::remains::{last_copies_on, unsalvaged};
pub use self::repairs::{activities, obstacle};
use crate::words::{count, distinct, list};
use crate::{Census, Group, IndirectView, Lag, Presence};

/// In microseconds. Machines answer at different moments, so smaller differences mean nothing.
const CLOCK_TOLERANCE: u64 = 60_000_000;
const RUNS_NAMED: usize = 8;

/// The gravest first. A healthy cluster has none, but only a [confirmed](Census::take_confirmed) census can show that.
pub fn problems(census: &Census) -> Vec<String> {
    if let Some(view) = &census.indirect {
        return seen_indirectly(view).into_iter().chain(remains::last_copies(census)).collect();
    }
    let groups = census.groups();
    let (stopped, serving): (Vec<_>, Vec<_>) = groups.iter().partition(|group| group.is_unavailable());
    let mut problems = Vec::from_iter(rival_histories(census));
    problems.extend(receipts::rolled_back(census));
    problems.extend(receipts::missed_recovery(census));
    problems.extend(forked_replicas(census));
    problems.extend(remains::choices(census));
    problems.extend(upgrade::earlier_releases(census));
    problems.extend(quorum::restarts(census));
    problems.extend(outages(census, &stopped));
    problems.extend(out_of_sight(census));
    problems.extend(anomalies::describe(census));
    problems.extend(missing_volumes(census));
    problems.extend(remains::set_aside_problem(census));
    problems.extend(proofs::missing_marks(census));
    problems.extend(proofs::missing_watermarks(census));
    problems.extend(partition::old_disks(census));
    problems.extend(remains::last_copies(census));
    problems.extend(advice(census).iter().map(|advice| advice.describe(census)));
    problems.extend(remains::problems(census));
    problems.extend(remains::shut_out_problem(census));
    problems.extend(fork::leaving_machines(census));
    problems.extend(displaced_machines(census));
    problems.extend(empty_machines(census));
    problems.extend(returning_machines(census));
    problems.extend(sole_voters(&serving));
    problems.extend(missing_voters(&serving));
    problems.extend(members_out_of_touch(census));
    problems.extend(laggards(census));
    problems.extend(census.up().flat_map(|status| disk_trouble(census, status)));
    problems.extend(short_of_memory(census));
    problems.extend(health::faulty_disks(census));
    problems.extend(expiry::stopped(census));
    problems.extend(expiry::held(census));
    problems.extend(expiry::lapsed_holds(census));
    problems.extend(expiry::ended_backups(census));
    problems.extend(wrong_clocks(census));
    if problems.is_empty() {
        problems.extend(unfetched_trails(census));
    }
    problems.extend(upgrade::unfinished(census));
    distinct(problems)
}

/// Names the machines that are not ready for want of the audit trail. Any other problem says more about the cause.
fn unfetched_trails(census: &Census) -> Option<String> {
    let waiting =
        Vec::from_iter(census.up().filter(|status| status.ext.awaits_trail).map(|status| status.machine));
    (!waiting.is_empty()).then(|| {
        format!(
            "The audit trail is still being copied to {}. Replace no other disk meanwhile.",
            addresses(census, waiting)
        )
    })
}

fn addresses(census: &Census, machines: impl IntoIterator<Item = MachineId>) -> String {
    list(census.addresses(machines))
}

/// Returns one line for all the groups that have stopped for the same cause, as those of a node's shards do.
fn outages(census: &Census, stopped: &[&Group]) -> Vec<String> {
    let causes: Vec<_> =
        stopped.iter().map(|group| (is_roster_group(group.id), cause_of_outage(census, group))).collect();
    let describe = |shared @ (is_roster, cause): &(bool, String)| {
        let alike = stopped.iter().zip(&causes).filter(|(_, own)| *own == shared);
        let groups: Vec<_> = alike.map(|(&group, _)| group).collect();
        let ids = list(groups.iter().map(|group| group.id));
        let effect = match groups.len() {
            _ if *is_roster => "The roster's group is not serving, so machines cannot join or be replaced, and settings cannot change".into(),
            1 => format!("Group {ids} is not serving, so requests for its keys are refused"),
            many => format!("{} ({ids}) are not serving, so requests for their keys are refused", count(many, "group")),
        };
        format!(
            "{effect}. {} {cause}{}",
            if groups.len() == 1 { "It" } else { "Each" },
            stranded_keys(&groups, census)
        )
    };
    distinct(&causes).into_iter().map(describe).collect()
}

/// Says why a group has stopped, and what to do. The first sentence lacks its subject.
fn cause_of_outage(census: &Census, group: &Group) -> String {
    let mut down: Vec<_> = group.voters().iter().copied().filter(|&member| !census.is_up(member)).collect();
    down.sort_by_key(|&member| census.address(member));
    let has_restarted = group.sound().any(|(machine, _)| census.lacks_roster_proof(machine));
    let advice = if let Some(loss) = receipts::witnessed_loss(census, group, &down) {
        loss
    } else if !remains::awaiting_choice(group, census).is_empty() {
        "They have two histories, and wait for your choice.".into()
    } else if group.is_electing()
        && group
            .sound()
            .any(|(machine, _)| census.status(machine).is_some_and(|status| status.ext.is_leaving))
    {
        "Some of them wait for a fork.".into()
    } else if has_restarted && group.is_electing() {
        "They have restarted, and wait for more machines.".into()
    } else if let Some(wait) = receipts::awaited_witnesses(census, group, &down) {
        wait
    } else if let Some(partition) =
        partition::describe(census, group).filter(|_| down.is_empty() || group.is_electing())
    {
        partition
    } else if group.is_electing() {
        "They are electing a leader. If this lasts, check that they can reach each other.".into()
    } else if down.is_empty() {
        "The others have yet to prove that their disks forgot nothing.".into()
    } else {
        format!("Bring back {}.", addresses(census, down))
    };
    let (sound, all) = (group.sound_members(), group.voters().len());
    format!("has {sound} of {all} replicas. {advice}")
}

fn out_of_sight(census: &Census) -> Option<String> {
    (!census.out_of_sight.is_empty()).then(|| {
        format!(
            "Serving, but led by machines that do not answer here: {} ({}). Other machines reach them, so check the \
             network, names and certificates between them and this computer.",
            count(census.out_of_sight.len(), "group"),
            list(&census.out_of_sight)
        )
    })
}

fn seen_indirectly(IndirectView { address, refused, .. }: &IndirectView) -> Vec<String> {
    let outage = (!refused.is_empty()).then(|| {
        format!(
            "{address} finds no majority in {} ({}), and refuses their requests.",
            count(refused.len(), "group"),
            list(refused)
        )
    });
    let unreached = format!(
        "The cluster answers at {address}, but this computer cannot reach any machine at its own address, so their state is \
         unknown. Run `rightlink status` where those addresses can be reached, or check the network, names and certificates."
    );
    outage.into_iter().chain([unreached]).collect()
}

fn stranded_keys(groups: &[&Group], census: &Census) -> String {
    let (its, whose) = if groups.len() == 1 { ("its", "Its") } else { ("theirs", "Their") };
    let (mut keys, mut unnamed, mut said) = (RangeSet::default(), 0, String::new());
    for known in groups.iter().filter_map(|group| Some(&group.freshest()?.repair)) {
        known.stranded.iter().for_each(|range| keys.insert(range));
        unnamed += known.stranded_runs - known.stranded.len() as u64;
    }
    let ranges: Vec<_> = keys.iter().collect();
    if !ranges.is_empty() {
        said += &format!(" {whose} keys: {}.", some_ranges(&ranges, unnamed, census));
    }
    if groups.iter().any(|group| group.freshest().is_none() && !is_roster_group(group.id)) {
        said += &format!(" No replica is up to say which keys are {its}.");
    }
    said
}

/// Names the first few ranges, and counts the rest together with so many `others`.
fn some_ranges(ranges: &[Fences], others: u64, census: &Census) -> String {
    let mut named = crate::ranges::show_all(ranges, census.roster.tables());
    let more = others + named.len().saturating_sub(RUNS_NAMED) as u64;
    named.truncate(RUNS_NAMED);
    named.extend((more > 0).then(|| count(more, "more range")));
    list(named)
}

fn rival_histories(census: &Census) -> Option<String> {
    let machines = census.machines.iter().chain(&census.keepers);
    let aside = machines.filter(|(_, presence)| matches!(presence, Presence::StandsAside));
    let names = addresses(census, aside.map(|(&id, _)| id));
    (!names.is_empty()).then(|| format!("Standing aside: {names}. {RIVAL_HISTORIES}"))
}

fn forked_replicas(census: &Census) -> impl Iterator<Item = String> {
    remains::answering(census).filter_map(|status| {
        // One that has lost data is about to be rebuilt.
        let is_kept = |replica: &&ReplicaStatus| replica.proof == ProofStatus::Forked && !replica.is_forgetful;
        let groups: Vec<_> = status.replicas.iter().filter(is_kept).map(|replica| replica.group).collect();
        (!groups.is_empty()).then(|| {
            format!(
                "{} has another history than the leader of {} ({}), or one too old to compare, and takes no part there. \
                 Do not empty its directory: if the others ran on old disks, it has the only copy of acknowledged writes. \
                 This saves its records for `restore`, and only then lets it copy the history that is serving: {}",
                census.address(status.machine),
                count(groups.len(), "group"),
                list(&groups),
                remains::command(census, status.machine, &groups)
            )
        })
    })
}

fn empty_machines(census: &Census) -> Option<String> {
    let waiting = census.machines.iter().filter(|(_, presence)| matches!(presence, Presence::Waiting));
    let names = Some(addresses(census, waiting.map(|(&id, _)| id))).filter(|names| !names.is_empty())?;
    Some(format!(
        "Running with a lost disk, and not yet back in the cluster: {names}. If this lasts, check its --join."
    ))
}

fn returning_machines(census: &Census) -> Option<String> {
    let names = Some(addresses(census, census.returning())).filter(|names| !names.is_empty())?;
    Some(format!(
        "Running, but unaware that groups were given up while it was away: {names}. If this lasts, check \
         that it can reach the others."
    ))
}

fn displaced_machines(census: &Census) -> impl Iterator<Item = String> {
    census.machines.iter().filter_map(|(&machine, presence)| {
        let Presence::Displaced(other) = presence else { return None };
        let address = census.address(machine);
        Some(format!(
            "A machine of another cluster, {other}, answers at {address}. If that is a mistake, stop it, and start this \
             cluster's node there on its own directory. If the address has gone for good, remove the machine: \
             `rightlink drain {address} --cluster {} --cluster-id {}`",
            census.any_address(),
            census.roster.cluster
        ))
    })
}

/// Where a voter of a stopped group has lost data, its real disk may only be missing, and can still return.
fn missing_volumes(census: &Census) -> Option<String> {
    let mut machines = BTreeSet::new();
    // Every replica of a new group is empty until its founder has begun it.
    for group in census.groups().into_iter().filter(|group| group.entry.stage != Stage::Unborn) {
        let has_lost = |&&(machine, replica): &&(MachineId, &ReplicaStatus)| {
            replica.is_forgetful
                && (matches!(replica.proof, ProofStatus::MajorityForgot { .. })
                    || (group.is_unavailable() && group.voters().contains(&machine)))
        };
        machines.extend(group.replicas.iter().filter(has_lost).map(|&(machine, _)| machine));
    }
    (!machines.is_empty()).then(|| {
        format!(
            "Running on an empty or an old disk: {}. First check that the volume is mounted and that --dir is \
             right. Their own disks may have the only copy of writes to the groups that have stopped.",
            addresses(census, machines)
        )
    })
}

/// The groups that lack a voter, of those that may hold keys.
fn short_groups<'a>(serving: &'a [&Group]) -> impl Iterator<Item = &'a Group<'a>> {
    let seen = serving.iter().copied().filter(|group| !group.is_out_of_sight);
    seen.filter(|group| group.entry.stage != Stage::Unborn && group.lacks_a_voter())
}

fn sole_voters(serving: &[&Group]) -> Option<String> {
    let alone: Vec<_> =
        short_groups(serving).filter(|group| group.voters().len() == 1).map(|group| group.id).collect();
    (!alone.is_empty()).then(|| {
        format!(
            "On one disk only: {} ({}). The loss of that disk would lose their records. In a cluster of three machines \
             or more they refuse writes until a second machine has copied them.",
            count(alone.len(), "group"),
            list(&alone)
        )
    })
}

fn missing_voters(serving: &[&Group]) -> Option<String> {
    let weak: Vec<_> =
        short_groups(serving).filter(|group| group.voters().len() > 1).map(|group| group.id).collect();
    (!weak.is_empty()).then(|| {
        format!(
            "Serving with a replica missing or still catching up: {} ({}). Nothing is lost, but another \
             failure there may stop a range.",
            count(weak.len(), "group"),
            list(&weak)
        )
    })
}

fn members_out_of_touch(census: &Census) -> impl Iterator<Item = String> {
    let machines = census.out_of_touch().into_iter();
    let revoked = if census.roster.settings.revoked.is_empty() {
        ""
    } else {
        " It would also be so if its certificate were among the revoked ones."
    };
    machines.filter(|&(machine, _)| !upgrade::is_left_behind(census, machine)).map(move |(machine, groups)| {
        format!(
            "{} answers here, but is out of touch with other members of {} ({}). Nothing is lost, but another failure \
             there may stop a range. Check its disk and its links to them, and stop none of the others.{revoked}",
            census.address(machine),
            count(groups.len(), "group"),
            list(&groups)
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
    let damaged = (status.damaged_pages > 0).then(|| {
        // A page whose read takes seconds is given up like one whose read has failed, and the status counts both.
        if status.disk_slow || matches!(status.probation, Some((Symptom::SlowDisk, _))) {
            let pages = count(status.damaged_pages, "page");
            return format!(
                "{address} has been unable to read {pages}, not served and awaiting repair from a peer. Its disk is slow, \
                 which may be the only cause. Check its disk."
            );
        }
        let pages = count(status.damaged_pages, "damaged page");
        format!("{address} has {pages}, not served and awaiting repair from a peer. Check its disk.")
    });
    let hung = census.has_hung_disk(status.machine).then(|| {
        format!(
            "The disk of {address} has synced nothing for {} s, and a peer that has rebooted or has a new disk must wait \
             for it. If it cannot be made to work, stop `rightlink node` there, and run `rightlink status` again.",
            status.sync_wait.as_secs()
        )
    });
    let index = status.file_trouble.is_index_unreadable.then(|| {
        format!(
            "{address} can read neither copy of a part of its index. It serves, but could not start again, so do not \
             stop it. If that lasts, move its data to other machines with `rightlink drain`, and replace its disk."
        )
    });
    [full, hung, damaged, index].into_iter().flatten()
}

fn short_of_memory(census: &Census) -> impl Iterator<Item = String> {
    census.up().filter(|status| status.metadata.is_near_limit()).map(|status| {
        let effect = match status.metadata.is_at_limit() {
            true => "So its groups refuse puts. Reads and deletes still work",
            false => "At that limit its groups will refuse puts",
        };
        format!(
            "{} needs {} of memory to keep track of its leaves, and its --cache-mb allows {}. {effect}. Restart it with \
             a larger --cache-mb, delete old records, or add machines.",
            census.address(status.machine),
            HumanBytes(status.metadata.bytes),
            HumanBytes(status.metadata.limit_bytes),
        )
    })
}

/// Clocks matter only to retention.
fn wrong_clocks(census: &Census) -> Option<String> {
    let median = census.roster.retentions().next().and(census.time_of_day())?.0;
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
