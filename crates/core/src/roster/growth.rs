//! Putting a machine to use. It gets empty groups to lead at once, which draw new keys. The planner then gives it
//! seats in old groups, a few at a time.

use std::collections::BTreeMap;

use rightlink_tree::GroupId;
use rightlink_wire::{node_address, split_shard};

use super::{
    Applicant, GROUPS_LED_BY_EACH, GroupEntry, GroupEntryExt, MAX_SHARDS, MachineEntry, REPLICAS, Reseating,
    Roster, Stage, is_roster_group,
};
use crate::base::planted::planted;
use crate::{MachineId, Start};

pub fn admit(roster: &mut Roster, applicant: &Applicant) {
    let is_new =
        roster.machine_at(&applicant.address).is_none() && !roster.departed.contains(&applicant.start);
    let has_place = match split_shard(&applicant.address) {
        (_, 0) => true,
        (node, ..MAX_SHARDS) => roster.machine_at(node).is_some_and(|first| roster.may_add_shard_to(first)),
        _ => false,
    };
    if is_new && has_place && roster.has_machine_numbers_left() {
        let machine = roster.next_machine;
        roster.next_machine.0 += 1;
        roster.machines.insert(machine, MachineEntry::of(applicant));
        roster.untold.retain(|_, address| *node_address(address) != *applicant.address);
        roster.recoveries.remains.forget_keepers(|_, address| *node_address(address) == *applicant.address);
        found_groups(roster, machine, applicant.start);
    }
}

impl Roster {
    /// Fails if the machine at this address would be the second. An image of the first from before then could not be told
    /// from the whole cluster, and would serve its old records.
    ///
    /// This is checked before an admission is proposed. One that is in a log already keeps its effect.
    pub fn check_admission(&self, applicant: &str) -> Result<(), String> {
        if self.copies_due() != 1 || self.machine_at(applicant).is_some() || planted!(GrowsFromOne) {
            return Ok(());
        }
        Err(format!(
            "cluster {} has one machine, and such a cluster cannot grow. Nothing was changed. Found a new cluster on \
             three machines or more, and move the records to it with `rightlink backup` and `rightlink restore`.",
            self.cluster
        ))
    }

    pub(super) fn lasting_groups(&self) -> usize {
        self.tree_groups().filter(|(_, entry)| entry.stage != Stage::Retiring).count()
    }

    /// Whether the cluster has too few groups, and this machine should found one.
    pub fn owes_a_group(&self, machine: MachineId) -> bool {
        let led = self
            .tree_groups()
            .filter(|(_, entry)| entry.stage != Stage::Retiring && entry.members[0] == machine);
        let usable = self.nodes().filter(|(_, entry)| entry.is_usable());
        self.machines.get(&machine).is_some_and(MachineEntry::is_usable)
            && self.recovery().is_none()
            && self.has_group_numbers_left()
            && self.lasting_groups() < GROUPS_LED_BY_EACH * self.staying()
            && led.count() < GROUPS_LED_BY_EACH
            && usable.count() >= REPLICAS.min(self.staying_nodes())
    }
}

/// Only the start that asked can know that it has never been in these groups, so it founds them alone.
pub fn found_groups(roster: &mut Roster, machine: MachineId, start: Start) {
    while roster.owes_a_group(machine) {
        found_group(roster, (machine, start));
    }
}

/// Lists an unborn group that has only its founder. The planner gives it the rest of its members.
pub fn found_group(roster: &mut Roster, founder: (MachineId, Start)) -> GroupId {
    let reseating = Some(Reseating { edition: roster.edition + 1, ..Reseating::default() });
    let entry = GroupEntry {
        members: vec![founder.0],
        founders: vec![founder],
        stage: Stage::Unborn,
        reseating,
        overdue: Vec::new(),
        vouched: Default::default(),
        ext: GroupEntryExt::founded_in(roster.format()),
    };
    let group = roster.next_group;
    roster.groups.insert(group, entry);
    roster.next_group.0 += 1;
    group
}

/// Puts first, in each group, a member that comes first in few others. Nothing has to be copied for that.
pub fn even_leads(roster: &mut Roster) {
    let mut leads: BTreeMap<MachineId, usize> = roster.machines.keys().map(|&machine| (machine, 0)).collect();
    for (_, entry) in roster.tree_groups().filter(|(_, entry)| entry.stage != Stage::Retiring) {
        *leads.entry(entry.members[0]).or_default() += 1;
    }
    let settled = roster.groups.iter_mut().filter(|(group, entry)| {
        !is_roster_group(**group) && entry.stage == Stage::Open && entry.reseating.is_none()
    });
    for (_, GroupEntry { members, .. }) in settled {
        let usable = (1..members.len()).filter(|&seat| roster.machines[&members[seat]].is_usable());
        if let Some(seat) = usable.min_by_key(|&seat| leads[&members[seat]])
            && leads[&members[0]] > leads[&members[seat]] + 1
        {
            leads.entry(members[0]).and_modify(|count| *count -= 1);
            leads.entry(members[seat]).and_modify(|count| *count += 1);
            members.swap(0, seat);
        }
    }
}
