//! What an operator should do about a cluster.
//!
//! Advice is a value before it is text. `status` and the console print it, and the simulator's operator carries it out,
//! so the seeds test the very advice that people get.

use std::collections::BTreeSet;

use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{ProofStatus, ReplicaStatus};
use rightlink_protocol::recovery::Waivers;
use rightlink_tree::GroupId;

use super::{LostLeaves, addresses, fork, partition, quorum, receipts, remains, some_ranges};
use crate::words::list;
use crate::{Census, Group, Presence};

/// How many machines a command names when any one would do.
const MACHINES_NAMED: usize = 3;

/// One thing for an operator to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Advice {
    /// Attest that these computers only restarted, and were neither restored nor cloned. No data is given up.
    Vouch { machines: Vec<MachineId> },
    /// Retire these groups and give up whatever they have lost, so that their keys are served again. The machines are
    /// the survivors, without which the command refuses to go on. It is the last resort: a machine that can be restarted
    /// should be. The waivers cover what an unfinished run has found, and cannot be had now.
    AcceptLoss { groups: Vec<GroupId>, machines: Vec<MachineId>, waivers: Waivers },
    /// Restart these machines with `--leave-cluster`, and make a new cluster of them, since for this reason they cannot mend
    /// the old one. Like accepting a loss, it is the last resort.
    Fork { reason: String, machines: Vec<MachineId>, waivers: Waivers },
    /// Give up these leaves, so that their range can be written and scanned again.
    Delete(LostLeaves),
    /// Start these machines again. If that can be done, it makes the other advice needless.
    Restart { machines: Vec<MachineId> },
    /// Restart these founders with the cluster's id, so that they enter it. That takes no word and gives up nothing.
    NameCluster { founders: Vec<MachineId> },
}

/// All that an operator could do now, with the commands first. A cluster that is whole, or is healing by itself with
/// every machine up, gets none.
///
/// It depends only on the present state of the cluster. So after a command that was run only in part, it asks for the rest.
pub fn advice(census: &Census) -> Vec<Advice> {
    let stopped = stopped_groups(census);
    let withheld = partition::suspects(census);
    let (mut vouchable, mut lost) = (BTreeSet::new(), Vec::new());
    // What a group with two histories needs shows only when one has been chosen.
    for group in stopped.iter().filter(|group| remains::awaiting_choice(group, census).is_empty()) {
        match Remedy::of(group, census) {
            Remedy::Wait => {}
            Remedy::Vouch { mut disks, others } => {
                disks.retain(|machine| !withheld.contains(machine));
                if group.has_majority(|voter| others.contains(&voter) || disks.contains(&voter)) {
                    vouchable.extend(disks);
                }
            }
            Remedy::AcceptLoss => lost.push(group),
        }
    }
    let down = census.machines.iter().filter(|(_, presence)| matches!(presence, Presence::Down));
    let down: Vec<_> = down.map(|(&machine, _)| machine).collect();
    vouchable.extend(quorum::awaiting_word(census));
    // With too few electors up for a restart, no group would serve after the word either.
    if fork::reason(census, false).is_some() {
        vouchable.retain(|&machine| !census.lacks_roster_proof(machine));
    }
    let vouch = (!vouchable.is_empty()).then(|| Advice::Vouch { machines: vouchable.into_iter().collect() });
    let restart = (!down.is_empty()).then_some(Advice::Restart { machines: down });
    let loss = accept_loss(&lost, census);
    let loss = match (fork::reason(census, loss.is_some()), loss) {
        (Some(reason), _) => {
            let machines = census.up().map(|status| status.machine).chain(census.returning()).collect();
            Some(Advice::Fork { reason, machines, waivers: waivers(census) })
        }
        (None, loss) => loss,
    };
    let delete = LostLeaves::all(census).next().map(Advice::Delete);
    let drafted = census.machines.iter().filter(|(_, presence)| matches!(presence, Presence::Drafted));
    let founders: Vec<_> = drafted.map(|(&machine, _)| machine).collect();
    // What else is needed shows only when they have entered, or have been stopped.
    if !founders.is_empty() {
        return [Advice::NameCluster { founders }].into_iter().chain(restart).collect();
    }
    [vouch, loss, delete, restart].into_iter().flatten().collect()
}

/// The groups that take no writes: those with no leader, and those whose leader could commit only with a hung disk.
pub fn stopped_groups(census: &Census) -> Vec<Group<'_>> {
    let needs_hung_disk = |group: &Group| {
        group.sound().any(|(machine, _)| census.has_hung_disk(machine))
            && !group.has_majority(|voter| group.is_sound(voter) && !census.has_hung_disk(voter))
    };
    census.groups().into_iter().filter(|group| group.is_unavailable() || needs_hung_disk(group)).collect()
}

/// What gives a stopped group a majority again, if none of its absent machines returns.
enum Remedy {
    /// Enough of its voters count already, or will without help.
    Wait,
    /// These disks need an operator's word. With it, they make a majority with the `others`.
    Vouch { disks: Vec<MachineId>, others: Vec<MachineId> },
    /// Too few of its voters still have their data.
    AcceptLoss,
}

impl Remedy {
    /// A machine whose disk has hung, or that is cut off from its mates, is as good as absent where a word can make up for
    /// it. It is no ground for accepting a loss, which is refused while a sound majority answers. The operator is told to
    /// stop such a machine first, or to mend the network.
    fn of(group: &Group, census: &Census) -> Remedy {
        let can_sync = |machine| census.is_up(machine) && !census.has_hung_disk(machine);
        let without = |excluded: Vec<MachineId>| {
            Remedy::among(group, census, &|machine| can_sync(machine) && !excluded.contains(&machine))
        };
        let remedies: Vec<_> = partition::exclusions(group).into_iter().map(without).collect();
        let needs_help = !remedies.iter().any(|remedy| matches!(remedy, Remedy::Wait));
        let word = remedies.into_iter().find(|remedy| needs_help && matches!(remedy, Remedy::Vouch { .. }));
        word.unwrap_or_else(|| Remedy::among(group, census, &|machine| census.is_up(machine)))
    }

    /// The remedy if only the machines that pass `is_present` can help.
    fn among(group: &Group, census: &Census, is_present: &impl Fn(MachineId) -> bool) -> Remedy {
        let (mut unaided, mut unsure, mut disks) = (Vec::new(), Vec::new(), Vec::new());
        let voters = group.replicas.iter().filter(|(machine, _)| group.voters().contains(machine));
        for &(machine, replica) in voters.filter(|&&(machine, _)| is_present(machine)) {
            if receipts::lacks_for_good(replica, group, is_present) {
                continue;
            }
            match is_stuck(&replica.proof, is_present) {
                None if census.lacks_roster_proof(machine) => unsure.push(machine),
                None => unaided.push(machine),
                Some(Disk::Intact) => disks.push(machine),
                Some(Disk::LostData) => {}
            }
        }
        let others = [&unaided[..], &unsure].concat();
        if group.has_majority(|voter| unaided.contains(&voter)) {
            Remedy::Wait
        } else if group.has_majority(|voter| others.contains(&voter)) {
            Remedy::Vouch { disks: Vec::new(), others }
        } else if group.has_majority(|voter| others.contains(&voter) || disks.contains(&voter)) {
            Remedy::Vouch { disks, others }
        } else {
            Remedy::AcceptLoss
        }
    }
}

/// What a replica knows of its own disk.
enum Disk {
    /// Its watermark fits.
    Intact,
    /// It has lost data, or no watermark says that it has not.
    LostData,
}

/// The state of a replica's disk, if the replica cannot prove itself with the help of the machines that are present.
fn is_stuck(proof: &ProofStatus, is_present: impl Fn(MachineId) -> bool) -> Option<Disk> {
    let disk = |forgetful: &bool| if *forgetful { Disk::LostData } else { Disk::Intact };
    match proof {
        ProofStatus::AwaitingWord { from, forgetful } => {
            from.iter().any(|&witness| !is_present(witness)).then(|| disk(forgetful))
        }
        ProofStatus::MajorityForgot { forgetful } => Some(disk(forgetful)),
        ProofStatus::MayBeImage => Some(Disk::Intact),
        ProofStatus::Proven | ProofStatus::CatchingUp | ProofStatus::Forked => None,
    }
}

/// The command that gives up the lost groups, or that finishes a recovery which was interrupted.
fn accept_loss(lost: &[&Group], census: &Census) -> Option<Advice> {
    let mut groups: BTreeSet<_> = lost.iter().map(|group| group.id).collect();
    if let Some(recovery) = census.roster.recovery() {
        groups.extend(&recovery.lost);
        // If only the roster was lost, any group that is retired will do to name. Its first one is.
        groups.extend(groups.is_empty().then_some(GroupId(0)));
    }
    let is_remnant = |replica: &ReplicaStatus| groups.contains(&replica.group) && replica.may_hold_nodes();
    let survivors = census.up().filter(|status| status.replicas.iter().any(is_remnant));
    let mut machines: Vec<_> = survivors.map(|status| status.machine).collect();
    if machines.is_empty() {
        // The command finds every machine from any one.
        machines.extend(census.up().map(|status| status.machine).take(MACHINES_NAMED));
    }
    let members = lost.iter().flat_map(|group| group.entry.holders().chain(group.voters().iter().copied()));
    let is_absent = |&member: &MachineId| census.machines.contains_key(&member) && !census.is_up(member);
    let stopped = members.filter(is_absent).collect::<BTreeSet<_>>();
    let waivers = Waivers { stopped: census.addresses(stopped), ..waivers(census) };
    (!groups.is_empty() && !machines.is_empty()).then(|| Advice::AcceptLoss {
        groups: groups.into_iter().collect(),
        machines,
        waivers,
    })
}

/// Returns the waivers for what an unfinished recovery has found, and cannot be had now.
fn waivers(census: &Census) -> Waivers {
    census.roster.recovery().map_or_else(Waivers::default, |recovery| {
        let away = recovery.survivors.away(|machine| census.status(machine));
        Waivers {
            without: census.addresses(away),
            unreadable: !recovery.unreadable.list.is_empty(),
            ..Waivers::default()
        }
    })
}

/// What an operator must know before running a command that gives up unreadable leaves.
pub(super) fn unreadable_leaves(census: &Census) -> Option<String> {
    let ranges = &census.roster.recovery()?.unreadable.list;
    (!ranges.is_empty()).then(|| {
        format!(
            "The last run of the recovery could not read {}. If the disk can be made to read again, see to that first, and \
             leave --unreadable out of the command. With it, the records there are given up if they still cannot be read. ",
            some_ranges(ranges, 0, census)
        )
    })
}

/// What an operator must know before running the command that gives up these groups.
fn reason_to_accept_loss(groups: &[GroupId], waivers: &Waivers, census: &Census) -> String {
    if !waivers.without.is_empty() {
        format!(
            "A recovery from a lost majority has begun and not ended, and records that it has yet to salvage may be \
             only on the disk that {} had. Bring that back first, and check the volume of a machine that is running. \
             Only if it will never return, give up those records too",
            list(&waivers.without)
        )
    } else if groups.iter().any(|group| census.roster.groups.contains_key(group)) {
        "Too few replicas of a group are up with their data, so acknowledged writes may be gone. Only if no better disk \
         can be brought back, make sure that the absent machines are stopped, and accept the loss"
            .into()
    } else {
        "A recovery from a lost majority has begun and not ended. Until it does, some keys may be refused, and no data \
         moves between groups. Unless it is still running, finish it"
            .into()
    }
}

/// Says why machines need an operator's word.
fn reason_to_vouch(census: &Census) -> String {
    format!(
        "{}{}Some machines cannot prove that their disks forgot nothing, because others are away, are cut off, cannot sync or \
         have started without their data. If that cannot be put right, and",
        silent_seeds(census).unwrap_or_default(),
        if quorum::awaiting_word(census).is_empty() { "" } else { ONE_AT_A_TIME }
    )
}

const ONE_AT_A_TIME: &str = "A bare majority that has rebooted cannot know which certificates are revoked, so with TLS \
    vouch for each machine by itself, with its own certificate as --tls. ";

/// Says that the only voter of a group may be waiting for its seeds, which no roster lists.
fn silent_seeds(census: &Census) -> Option<&'static str> {
    let mut replicas = census.up().flat_map(|status| &status.replicas);
    let is_waiting =
        replicas.any(|replica| replica.proof == ProofStatus::MayBeImage && replica.voters.len() == 1);
    is_waiting.then_some(
        "A machine that is the only voter has rebooted, and waits for every machine that its --join names, in case the \
         cluster has grown since its disk was written. Its log says which are silent. Start those first. ",
    )
}

impl Advice {
    /// The advice in words. A command comes last, and runs as it stands.
    pub fn describe(&self, census: &Census) -> String {
        let arguments = |machines: &[MachineId]| census.addresses(machines.iter().copied()).join(" ");
        match self {
            Advice::Vouch { machines } => format!(
                "{} these computers only restarted and were neither restored nor cloned, give your word: \
                 `rightlink vouch {} --cluster-id {}`",
                reason_to_vouch(census),
                arguments(machines),
                census.roster.cluster
            ),
            Advice::AcceptLoss { groups, machines, waivers } => format!(
                "{}{}: `rightlink vouch --accept-loss {} {}{} --cluster-id {}`",
                unreadable_leaves(census).unwrap_or_default(),
                reason_to_accept_loss(groups, waivers, census),
                groups.iter().map(GroupId::to_string).collect::<Vec<_>>().join(","),
                arguments(machines),
                fork::flags(waivers),
                census.roster.cluster
            ),
            Advice::Fork { reason, machines, waivers } => fork::describe(reason, machines, waivers, census),
            Advice::NameCluster { founders } => format!(
                "Prepared by `init`, but not yet in the cluster: {}. If this lasts, restart `rightlink node` there, on the same \
                 directory, with `--cluster-id {}`. If one stays out even then, check its network, or stop it and run `status` again.",
                addresses(census, founders.iter().copied()),
                census.roster.cluster
            ),
            Advice::Delete(leaves) => leaves.describe(census),
            Advice::Restart { machines } => {
                let unresolved =
                    Vec::from_iter(machines.iter().copied().filter(|id| census.unresolved.contains(id)));
                let names = (!unresolved.is_empty()).then(|| {
                    let names = addresses(census, unresolved);
                    format!(" This computer found no IP address for {names}, which may be running, so check its name server first.")
                });
                format!(
                    "No answer from {}. Start `rightlink node` there again, or check the network.{}",
                    addresses(census, machines.iter().copied()),
                    names.unwrap_or_default()
                )
            }
        }
    }
}
