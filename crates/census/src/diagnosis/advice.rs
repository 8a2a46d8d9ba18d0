//! What an operator should do about a cluster.
//!
//! Advice is a value before it is text. `status` and the console print it, and the simulator's operator carries it out,
//! so the seeds test the very advice that people get.

use std::collections::BTreeSet;

use rightlink_protocol::MachineId;
use rightlink_protocol::admin::ProofStatus;
use rightlink_tree::{Fences, GroupId};

use super::addresses;
use crate::{Anomaly, Census, Group, Presence};

/// One thing for an operator to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Advice {
    /// Attest that the disks of these machines were neither wiped nor restored. No data is given up.
    Vouch { machines: Vec<MachineId> },
    /// Give up whatever these groups have lost, so that their keys are served again.
    AcceptLoss { groups: Vec<GroupId>, machines: Vec<MachineId> },
    /// Give up these keys, which no replica can read, so that the range can be written and scanned again.
    Delete { keys: Fences },
    /// Start these machines again. If that can be done, it makes the other advice needless.
    Restart { machines: Vec<MachineId> },
}

/// All that an operator could do now, with the commands first. A cluster that is whole, or is healing by itself with
/// every machine up, gets none.
///
/// It depends only on the present state of the cluster. So after a command that was run only in part, it asks for the rest.
pub fn advice(census: &Census) -> Vec<Advice> {
    let groups = census.groups();
    let (mut vouchable, mut lost) = (BTreeSet::new(), Vec::new());
    for group in groups.iter().filter(|group| group.is_unavailable()) {
        match Remedy::of(group, census) {
            Remedy::Wait => {}
            Remedy::Vouch(machines) => vouchable.extend(machines),
            Remedy::AcceptLoss => lost.push(group),
        }
    }
    let down = census.machines.iter().filter(|(_, presence)| matches!(presence, Presence::Down));
    let down: Vec<_> = down.map(|(&machine, _)| machine).collect();
    let vouch = (!vouchable.is_empty()).then(|| Advice::Vouch { machines: vouchable.into_iter().collect() });
    let restart = (!down.is_empty()).then_some(Advice::Restart { machines: down });
    [vouch, accept_loss(&lost, census), delete(&groups, census), restart].into_iter().flatten().collect()
}

/// A leaf is given up only when every voter has answered, since one that is away may have a sound copy.
fn delete(groups: &[Group], census: &Census) -> Option<Advice> {
    let is_all_up = |id| {
        groups.iter().any(|group| group.id == id && group.voters().iter().all(|&voter| census.is_up(voter)))
    };
    census.anomalies().iter().find_map(|anomaly| match anomaly {
        Anomaly::Unreadable { group, keys } if is_all_up(*group) => {
            Some(Advice::Delete { keys: keys.clone() })
        }
        _ => None,
    })
}

/// What gives a stopped group a majority again, if none of its absent machines returns.
enum Remedy {
    /// Enough of its voters count already, or will without help.
    Wait,
    Vouch(Vec<MachineId>),
    /// Too few of its voters still have their data.
    AcceptLoss,
}

impl Remedy {
    fn of(group: &Group, census: &Census) -> Remedy {
        let (mut unaided, mut vouchable) = (0, Vec::new());
        for &(machine, replica) in
            group.replicas.iter().filter(|(machine, _)| group.voters().contains(machine))
        {
            match is_stuck(&replica.proof, census) {
                None => unaided += 1,
                Some(Disk::Intact) => vouchable.push(machine),
                Some(Disk::LostData) => {}
            }
        }
        if unaided >= group.majority() {
            Remedy::Wait
        } else if unaided + vouchable.len() >= group.majority() {
            Remedy::Vouch(vouchable)
        } else {
            Remedy::AcceptLoss
        }
    }
}

/// What a replica knows of its own disk.
enum Disk {
    /// As far as it can tell.
    Intact,
    LostData,
}

/// The state of a replica's disk, if the replica cannot prove itself with the help of the machines that are up.
fn is_stuck(proof: &ProofStatus, census: &Census) -> Option<Disk> {
    let disk = |forgetful: &bool| if *forgetful { Disk::LostData } else { Disk::Intact };
    match proof {
        ProofStatus::AwaitingWord { from, forgetful } => {
            from.iter().any(|&witness| !census.is_up(witness)).then(|| disk(forgetful))
        }
        ProofStatus::MajorityForgot { forgetful } => Some(disk(forgetful)),
        ProofStatus::Proven | ProofStatus::CatchingUp => None,
    }
}

/// The loss of a group can be accepted if a majority of its voters is up.
fn accept_loss(lost: &[&Group], census: &Census) -> Option<Advice> {
    let (mut groups, mut machines) = (Vec::new(), BTreeSet::new());
    for group in lost {
        let voters = group.replicas.iter().filter(|(machine, _)| group.voters().contains(machine));
        if voters.clone().count() >= group.majority() {
            groups.push(group.id);
            let stuck = voters.filter(|(_, replica)| is_stuck(&replica.proof, census).is_some());
            machines.extend(stuck.map(|&(machine, _)| machine));
        }
    }
    (!groups.is_empty()).then(|| Advice::AcceptLoss { groups, machines: machines.into_iter().collect() })
}

impl Advice {
    /// The advice in words. A command comes last, and runs as it stands.
    pub fn describe(&self, census: &Census) -> String {
        let arguments = |machines: &[MachineId]| {
            machines.iter().map(|&machine| census.address(machine)).collect::<Vec<_>>().join(" ")
        };
        match self {
            Advice::Vouch { machines } => format!(
                "Some machines cannot prove that their disks forgot nothing while others are away. If those will not \
                 return, and these disks were not wiped or restored, give your word: `rightlink vouch {} --cluster-id {}`",
                arguments(machines),
                census.roster.cluster
            ),
            Advice::AcceptLoss { groups, machines } => format!(
                "Too many disks of one group have lost data, so acknowledged writes may be gone. If no better disk \
                 can be brought back, accept the loss and serve what is left: `rightlink vouch --accept-loss {} {}`",
                groups.iter().map(GroupId::to_string).collect::<Vec<_>>().join(","),
                arguments(machines)
            ),
            Advice::Delete { keys } => format!(
                "If none of those disks can be made to read again, give up these records, and then bring back what a \
                 backup has of them with restore --merge: `rightlink delete --hex {} --yes --cluster {} --cluster-id {}`",
                range_arguments(keys),
                census.up().next().map(|status| census.address(status.machine)).unwrap_or_default(),
                census.roster.cluster,
            ),
            Advice::Restart { machines } => format!(
                "No answer from {}. Start `rightlink node` there again, or check the network.",
                addresses(census, machines.iter().copied())
            ),
        }
    }
}

/// `--from` and `--to` in hexadecimal, which no shell can take amiss. The first key of all needs no bound.
fn range_arguments(keys: &Fences) -> String {
    let hex = |key: &[u8]| key.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    let from = (!keys.low.is_empty()).then(|| format!("--from {}", hex(&keys.low)));
    let to = keys.high.key().map(|high| format!("--to {}", hex(high)));
    let bounds: Vec<_> = from.into_iter().chain(to).collect();
    // The command wants one bound at least, and only the empty key comes before this one.
    if bounds.is_empty() { "--from 00".into() } else { bounds.join(" ") }
}
