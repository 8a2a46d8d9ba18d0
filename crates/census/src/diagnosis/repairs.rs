//! What the cluster is doing by itself, and why it is waiting where it is.

use std::collections::BTreeSet;
use std::time::Duration;

use indicatif::HumanBytes;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::ProofStatus;
use rightlink_protocol::roster::{MachineEntry, Stage, is_roster_group};

use super::addresses;
use crate::words::{count, list};
use crate::{Census, Group};

/// One line for each thing that is under way or put off.
pub fn activities(census: &Census) -> Vec<String> {
    let (groups, tree_groups) = (census.groups(), census.tree_groups());
    let is_absent = |&machine: &MachineId| !census.is_up(machine) || census.has_faulty_disk(machine);
    let (absent, mut named) = (census.roster.machines.keys().copied().filter(is_absent), BTreeSet::new());
    let of_node =
        |machine| prospect(census, &tree_groups, machine).filter(|_| named.insert(census.address(machine)));
    let mut lines: Vec<_> = match holding_back(census) {
        Some(reason) => vec![reason],
        None => absent.filter_map(of_node).collect(),
    };
    let draining = census.roster.machines.iter().filter(|(_, entry)| entry.draining).map(|(&id, _)| id);
    let draining = Some(addresses(census, draining)).filter(|names| !names.is_empty());
    lines.extend(draining.map(|names| format!("Draining {names}.")));
    lines.extend(super::held_up_electorate(census));
    lines.extend(copying(&groups));
    lines.extend(retiring(&groups));
    lines.extend(groups.iter().filter_map(|group| obstacle(census, group)));
    lines
}

pub(super) fn span(duration: Duration) -> String {
    humantime::format_duration(Duration::from_secs(duration.as_secs_f64().ceil() as u64)).to_string()
}

fn holding_back(census: &Census) -> Option<String> {
    let outage = census.roster.outage()?;
    let zone = outage
        .zone
        .map_or(String::new(), |zone| format!(", all of zone {} among them", crate::words::one_line(&zone)));
    Some(format!(
        "{} are missing at once{zone}. That looks like a partition or an outage, so repair is held back: it begins \
         after {} of silence, with {} at a time. To give up on a machine now, run `rightlink drain` on it.",
        count(outage.machines, "machine"),
        span(outage.repair_after),
        count(outage.groups_at_once, "group"),
    ))
}

/// What will become of an absent machine's seats. Once they have been given away, [`copying`] tells the rest.
fn prospect(census: &Census, groups: &[Group], machine: MachineId) -> Option<String> {
    let (roster, address) = (&census.roster, census.address(machine));
    if !groups.iter().any(|group| group.entry.holders().any(|holder| roster.share_a_node(holder, machine))) {
        return Some(if census.may_need_old_disks() {
            format!(
                "{address} is in no group now, but its disk may have a copy of records that are not being served. If you \
                 can, bring it back before you accept any loss."
            )
        } else {
            format!(
                "{address} has been replaced wherever it held keys. It will be used again if it returns, and still counts among \
                 the machines of which a restart needs a majority. To forget it, run `rightlink drain {address}`."
            )
        });
    }
    let seated =
        groups.iter().filter(|group| group.members.contains(&machine) && !roster.is_draining(machine));
    let (group, silent_for) = seated.filter_map(|group| Some((group, group.silence_of(machine)?))).next()?;
    let repair_after = roster.settings.repair_after;
    Some(if !roster.has_successor(group.id, machine) {
        let is_spare = |(&id, entry): (&MachineId, &MachineEntry)| {
            entry.is_usable() && !group.members.iter().any(|&member| roster.share_a_node(member, id))
        };
        let lack = if roster.machines.iter().any(is_spare) { " with the room" } else { "" };
        format!("There is no spare machine{lack} to stand in for {address}. Bring it back, or add one.")
    } else if !census.roster_is_serving() {
        format!("{address} cannot be replaced while the roster's group is not serving.")
    } else {
        let (state, recovers) = if census.is_up(machine) {
            ("had a faulty disk", "recovers")
        } else {
            ("been silent", "returns")
        };
        format!(
            "{address} has {state} for {}. Unless it {recovers}, its replicas are made again elsewhere in {}.",
            span(silent_for),
            span(repair_after.saturating_sub(silent_for)),
        )
    })
}

fn copying(groups: &[Group]) -> Option<String> {
    let moving: Vec<_> =
        groups.iter().filter(|group| group.entry.reseating.is_some() && group.leader().is_some()).collect();
    let (done, all) =
        moving.iter().map(|group| group.copied()).fold((0, 0), |sum, part| (sum.0 + part.0, sum.1 + part.1));
    (!moving.is_empty()).then(|| {
        let names = list(moving.iter().map(|group| group.id));
        let (done, all) = (HumanBytes(done), HumanBytes(all));
        format!("Making new replicas of {} ({names}): {done} of {all} copied.", count(moving.len(), "group"))
    })
}

fn retiring(groups: &[Group]) -> Option<String> {
    let retiring: Vec<_> = groups.iter().filter(|group| group.entry.stage == Stage::Retiring).collect();
    let left: u64 = retiring.iter().map(|group| group.bytes()).sum();
    (!retiring.is_empty()).then(|| {
        let groups = count(retiring.len(), "group");
        format!(
            "Retiring {groups} that the smaller cluster does not need: {} left to hand over.",
            HumanBytes(left)
        )
    })
}

/// Why a group's move or retirement is not getting on, if a reason can be seen.
pub fn obstacle(census: &Census, group: &Group) -> Option<String> {
    let name =
        if is_roster_group(group.id) { "The roster's group".into() } else { format!("Group {}", group.id) };
    if group.entry.stage == Stage::Unborn && !census.is_up(group.members[0]) {
        return Some(format!(
            "{name} lost its founder before it held any keys. It will be given up shortly."
        ));
    }
    let reason = group.entry.arriving().iter().find_map(|&machine| {
        let address = census.address(machine);
        let proof =
            group.replicas.iter().find(|(holder, _)| *holder == machine).map(|(_, replica)| &replica.proof);
        match census.machines.get(&machine)?.status() {
            None => Some(format!(
                "its new member {address} does not answer. Another will be chosen if there is one"
            )),
            Some(status) if status.disk_full => Some(format!("the disk of its new member {address} is full")),
            Some(_)
                if group.leader().is_none() && matches!(proof, Some(ProofStatus::AwaitingWord { .. })) =>
            {
                Some("it has no majority to copy from".into())
            }
            Some(_) => None,
        }
    });
    reason
        .filter(|_| group.entry.stage != Stage::Unborn)
        .map(|reason| format!("{name} is waiting: {reason}."))
}
