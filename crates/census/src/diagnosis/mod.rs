//! Says in plain words what is wrong with a cluster, and what to do about it.

mod repairs;

use std::collections::BTreeSet;

use rightlink_client::ScanKey;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{MachineStatus, ProofStatus};
use rightlink_protocol::roster::{ROSTER_GROUP, Stage};

pub use self::repairs::{activities, obstacle};
use crate::census::{Census, Group, Presence};
use crate::words::{count, list};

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
    let weak: Vec<_> = serving
        .iter()
        .filter(|group| group.entry.stage != Stage::Unborn && group.is_under_replicated())
        .map(|g| g.id)
        .collect();
    if !weak.is_empty() {
        problems.push(format!(
            "Serving with a replica missing or still catching up: {} ({}). Nothing is lost, but another \
             failure there may stop a range.",
            count(weak.len(), "group"),
            list(weak)
        ));
    }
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

#[cfg(test)]
mod tests {
    use rightlink_protocol::admin::ReplicaStatus;
    use rightlink_protocol::roster::{Applicant, Roster};
    use rightlink_protocol::{ClusterId, Index, Start, Term};
    use rightlink_tree::{GroupId, Level};

    use super::*;

    const MEMBERS: [MachineId; 3] = [MachineId(1), MachineId(2), MachineId(3)];

    fn up(machine: MachineId, proof: ProofStatus, serving: bool) -> Presence {
        let replica = ReplicaStatus {
            group: GroupId(1),
            term: Term(1),
            leader: None,
            serving,
            proof,
            voters: MEMBERS.into(),
            learners: vec![],
            applied: Index(1),
            nodes: vec![1],
            records: 0,
            bytes: 0,
            unposted: 0,
            handoffs: 0,
            damaged_pages: 0,
            load: 0,
            repair: Default::default(),
        };
        Presence::Up(Box::new(MachineStatus {
            busy: 0.0,
            handicap: 1.0,
            machine,
            roster_edition: 1,
            replicas: vec![replica],
            root_level: Level::LEAF,
            cache_bytes: 0,
            disk_full: false,
            time_of_day: Default::default(),
            free_bytes: None,
            counters: Default::default(),
            traffic: Default::default(),
        }))
    }

    /// One group of three. A machine without a proof is down, and the first leads if `serving`.
    fn diagnose(proofs: [Option<ProofStatus>; 3], serving: bool) -> String {
        let applicant = |id: MachineId| Applicant {
            address: format!("{id}:1").into(),
            zone: String::new(),
            start: Start(0),
        };
        let mut roster = Roster::found(ClusterId(1), Default::default(), &MEMBERS.map(applicant));
        roster.groups.retain(|&group, _| group == GroupId(1));
        let presence = |(id, proof): (MachineId, Option<_>)| {
            (id, proof.map_or(Presence::Down, |proof| up(id, proof, serving && id == MEMBERS[0])))
        };
        let machines = MEMBERS.into_iter().zip(proofs).map(presence).collect();
        problems(&Census { roster, machines }).join("\n")
    }

    fn awaiting_third(forgetful: bool) -> Option<ProofStatus> {
        Some(ProofStatus::AwaitingWord { from: vec![MEMBERS[2]], forgetful })
    }

    const PROVEN: Option<ProofStatus> = Some(ProofStatus::Proven);

    #[test]
    fn a_healthy_cluster_has_no_problems() {
        assert_eq!(diagnose([PROVEN, PROVEN, PROVEN], true), "");
    }

    #[test]
    fn a_lost_majority_names_the_machines_to_bring_back() {
        let text = diagnose([PROVEN, None, None], false);
        assert!(
            text.contains("1 of 3 replicas. Bring back m2:1 and m3:1.") && !text.contains("vouch"),
            "{text}"
        );
    }

    #[test]
    fn after_a_power_cut_the_operator_is_given_the_command() {
        let text = diagnose([awaiting_third(false), awaiting_third(false), None], false);
        assert!(text.contains("give your word: `rightlink vouch m1:1 m2:1`"), "{text}");
    }

    #[test]
    fn vouching_for_a_forgetful_disk_comes_with_a_warning() {
        let text = diagnose([PROVEN, awaiting_third(true), None], false);
        assert!(
            text.contains("accept the loss") && text.contains("`rightlink vouch --accept-loss 1 m2:1`"),
            "{text}"
        );
    }

    #[test]
    fn nobody_is_asked_to_vouch_while_the_witnesses_are_up() {
        let text = diagnose([awaiting_third(false), awaiting_third(false), PROVEN], false);
        assert!(!text.contains("vouch"), "{text}");
    }
}
