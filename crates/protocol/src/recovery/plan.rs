//! Looking at a cluster, and deciding whether the groups that an operator names may be given up.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{GroupId, Level};
use rightlink_wire::Address;

use super::link::{Attempt, Link};
use super::{Progress, Waivers};
use crate::admin::{AdminReply, AdminRequest, MachineStatus, ProofStatus, ReplicaStatus};
use crate::roster::{Roster, Stage, Survivors};
use crate::{MachineId, Start};

/// How long a group that was not named is given to elect a leader, and a machine that was named to answer.
const TIME_TO_SETTLE: Duration = Duration::from_secs(3);

/// What a run is about to do.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The groups that are given up, with those that an unfinished run has retired already.
    pub lost: Vec<LostGroup>,
    /// The roster's own group is lost, so the roster goes on from the newest copy that was found.
    pub refounds_roster: bool,
    /// A retention is set. It stops with the recovery, and has to be set again.
    pub stops_expiry: bool,
    /// The machines that did not answer. The operator attests that they are stopped.
    pub absent: Vec<Address>,
}

/// What is left of one lost group.
#[derive(Clone, Debug)]
pub struct LostGroup {
    pub id: GroupId,
    /// The machines that answered and hold something of it, each with its number of records.
    pub survivors: Vec<(Address, u64)>,
    /// Its voters that did not answer, if they are a majority. Started together, they could serve its old records
    /// until they hear of the recovery.
    pub absent_majority: Vec<Address>,
}

/// What the machines say of themselves, and the newest roster that any of them has.
pub struct View {
    pub roster: Roster,
    pub answering: BTreeMap<MachineId, MachineStatus>,
}

/// Returns the view and the plan, or nothing if the named groups have been recovered already.
///
/// A silent member of a lost group may have the last copy of its records, and may only be paused or restarting. So may
/// the real disk of one that runs on an empty disk. So the operator is warned, and each is given `grace` to return.
pub async fn make(
    link: &Link,
    named: &BTreeSet<GroupId>,
    seeds: &[Address],
    waivers: &Waivers,
    grace: Duration,
) -> Attempt<Option<(View, Plan)>> {
    let mut view = View::take(link, seeds).await?;
    let (mut deadline, mut warned_at) = (link.now() + TIME_TO_SETTLE, BTreeMap::new());
    loop {
        let roster = &view.roster;
        if roster.recovery().is_none() && named.iter().all(|&group| roster.has_removed_group(group)) {
            link.tell(Progress::AlreadyOver(roster.ranges_at_risk().into())).await;
            return Ok(None);
        }
        named.iter().try_for_each(|&group| view.check_lost(group))?;
        let is_ready = view.check_answering(link, seeds).await.and_then(|()| view.check_leaders(named));
        match is_ready.and_then(|()| view.check_survivors(waivers)) {
            Ok(()) => {
                if warned_at.is_empty() {
                    view.check_out_of_use(link, named).await?;
                }
                let away = view.holders_away(named);
                for &id in &away {
                    if let Entry::Vacant(unwarned) = warned_at.entry(id) {
                        unwarned.insert(link.now());
                        let machine = view.address(id);
                        let warning = if view.answering.contains_key(&id) {
                            Progress::Forgetful { machine, grace }
                        } else {
                            Progress::Silent { machine, grace }
                        };
                        link.tell(warning).await;
                    }
                }
                if away.iter().all(|machine| link.now() - warned_at[machine] >= grace) {
                    // The first try may have met an election, or a machine that had yet to look for the leader again.
                    view.check_out_of_use(link, named).await?;
                    // The command may reach rivals that cannot reach each other, and so have yet to find out.
                    newest_roster(link, &view.addresses()).await?;
                    return Ok(Some(view.into_plan(named)));
                }
                link.wait().await;
                deadline = link.now() + TIME_TO_SETTLE;
            }
            Err(obstacle) => link.pause(deadline, obstacle).await?,
        }
        view = View::take(link, seeds).await?;
    }
}

impl View {
    /// Follows ever newer rosters, since each may list machines that the last did not.
    async fn take(link: &Link, seeds: &[Address]) -> Attempt<View> {
        let mut roster = newest_roster(link, seeds).await?;
        loop {
            let view = View::of(roster, link).await;
            let newest = view.answering.values().max_by_key(|status| status.roster_edition);
            let newest = newest.ok_or("no machine of the cluster answers")?;
            if newest.roster_edition <= view.roster.edition {
                return Ok(view);
            }
            roster = newest_roster(link, &[view.address(newest.machine)]).await?;
        }
    }

    /// Asks each machine of this roster once.
    pub async fn of(roster: Roster, link: &Link) -> View {
        let asked = roster.machines.values().map(|entry| (entry.address.clone(), AdminRequest::Status));
        let replies = link.ask(asked.collect()).await;
        let answering = roster.machines.keys().zip(replies).filter_map(|(&id, reply)| match reply {
            Ok(AdminReply::Status(status)) if status.machine == id => Some((id, *status)),
            _ => None,
        });
        View { answering: answering.collect(), roster }
    }

    /// A machine that the roster no longer lists goes by its number.
    pub fn address(&self, machine: MachineId) -> Address {
        self.roster.address_of(machine).cloned().unwrap_or_else(|| machine.to_string().into())
    }

    pub fn addresses(&self) -> Vec<Address> {
        self.answering.keys().map(|&machine| self.address(machine)).collect()
    }

    pub fn absent(&self) -> impl Iterator<Item = MachineId> {
        self.roster.machines.keys().copied().filter(|machine| !self.answering.contains_key(machine))
    }

    /// The machines whose disks are full.
    pub fn full(&self) -> impl Iterator<Item = MachineId> {
        self.answering.values().filter(|status| status.disk_full).map(|status| status.machine)
    }

    /// The machine that is to found new groups: one that stays, with as much free space as any.
    pub fn founder(&self) -> (MachineId, Start) {
        let fitness = |status: &&MachineStatus| {
            (!self.roster.is_draining(status.machine), !status.disk_full, status.free_bytes)
        };
        let founder = self.answering.values().max_by_key(fitness).expect("some machine answered");
        (founder.machine, founder.start)
    }

    /// The highest level of the tree of which any machine has heard.
    pub fn root_level(&self) -> Level {
        self.answering.values().map(|status| status.root_level).max().unwrap_or(Level::LEAF)
    }

    /// The replicas of a group on the machines that answered.
    pub fn replicas(&self, group: GroupId) -> impl Iterator<Item = (MachineId, &ReplicaStatus)> {
        self.answering.iter().filter_map(move |(&machine, status)| {
            Some((machine, status.replicas.iter().find(|replica| replica.group == group)?))
        })
    }

    /// The voters according to the replica that has come furthest, or else according to the roster.
    fn voters(&self, group: GroupId) -> &[MachineId] {
        let furthest = self.replicas(group).map(|(_, replica)| replica).max_by_key(|replica| replica.applied);
        let logged = furthest.map(|replica| &replica.voters[..]).filter(|voters| !voters.is_empty());
        logged.unwrap_or(self.roster.members_of(group))
    }

    /// Fails unless the group is without a sound majority, or is retired already.
    fn check_lost(&self, group: GroupId) -> Attempt<()> {
        if !self.roster.groups.contains_key(&group) {
            let is_known = self.roster.has_removed_group(group) || group == self.roster.home();
            return if is_known { Ok(()) } else { Err(format!("there is no group {group}")) };
        }
        // The log that looks newest would be salvaged, and the other replica then dropped.
        let forked = self.replicas(group).filter(|(_, replica)| replica.has_forked_mate);
        let forked: Vec<_> = forked.map(|(machine, _)| self.address(machine).to_string()).collect();
        if !forked.is_empty() {
            return Err(format!(
                "each of {} has another history of group {group} than some other, and only one history can be kept. \
                 Stop the machine that ran on an old disk, move its directory away, and ask `rightlink status` again",
                forked.join(" and ")
            ));
        }
        let voters = self.voters(group);
        let is_sound = |(machine, replica): &(MachineId, &ReplicaStatus)| {
            voters.contains(machine)
                && replica.voters.contains(machine)
                && replica.proof == ProofStatus::Proven
        };
        let sound = self.replicas(group).filter(is_sound).count();
        if 2 * sound > voters.len() {
            return Err(format!(
                "group {group} has lost nothing: {sound} of its {} replicas answer, and have sound disks",
                voters.len()
            ));
        }
        Ok(())
    }

    /// Fails if a machine that the operator named is silent. `status` names every survivor, and what a survivor holds is
    /// gone for good if the recovery goes on without it. That must not follow from one lost answer.
    async fn check_answering(&self, link: &Link, named: &[Address]) -> Attempt<()> {
        let mut silent =
            self.absent().map(|machine| self.address(machine)).find(|address| named.contains(address));
        // An address that the roster does not list may be another name for a survivor, so it must answer too.
        for address in named.iter().filter(|address| self.roster.machine_at(address).is_none()) {
            if link.ask(vec![(address.clone(), AdminRequest::Roster)]).await[0].is_err() {
                silent = Some(address.clone());
            }
        }
        match silent {
            None => Ok(()),
            Some(address) => Err(format!(
                "{address} does not answer, and may hold records that no other machine has. Leave it out of the \
                 command only if it will not return"
            )),
        }
    }

    /// The voters of the named groups whose disks are away: those that do not answer, and, until the group is retired,
    /// those that know that they have lost data.
    fn holders_away(&self, named: &BTreeSet<GroupId>) -> BTreeSet<MachineId> {
        let is_away = |group: GroupId, voter: MachineId| {
            let has_its_disk =
                || self.replicas(group).any(|(machine, replica)| machine == voter && !replica.is_forgetful);
            !self.answering.contains_key(&voter)
                || (self.roster.groups.contains_key(&group) && !has_its_disk())
        };
        let away = |&group| self.voters(group).iter().copied().filter(move |&voter| is_away(group, voter));
        named.iter().flat_map(away).filter(|voter| self.roster.machines.contains_key(voter)).collect()
    }

    /// Fails if a survivor that an earlier run found is silent or holds less, unless the operator does without it.
    fn check_survivors(&self, waivers: &Waivers) -> Attempt<()> {
        let Some(recovery) = self.roster.recovery() else { return Ok(()) };
        self.check_still_held(&recovery.survivors, waivers)
    }

    /// Fails unless every one of these survivors answers and holds what it did, or is waived.
    pub fn check_still_held(&self, survivors: &Survivors, waivers: &Waivers) -> Attempt<()> {
        let mut away = survivors.away(|machine| self.answering.get(&machine)).into_iter();
        let Some(machine) = away.find(|&machine| !waivers.without.contains(&self.address(machine))) else {
            return Ok(());
        };
        let trouble = if self.answering.contains_key(&machine) {
            "holds less now, so check its volume"
        } else {
            "does not answer"
        };
        let address = self.address(machine);
        Err(format!(
            "{address} had records of the lost groups, and {trouble}. Only if that disk will never return, add \
             --without {address}"
        ))
    }

    /// Fails if any machine that answers can read from a named group. It may be this command that is cut off from the
    /// group's members, and then no replica that answers here can say so.
    async fn check_out_of_use(&self, link: &Link, named: &BTreeSet<GroupId>) -> Attempt<()> {
        let listed = named.iter().filter(|group| self.roster.groups.contains_key(group));
        let tries: Vec<_> = listed
            .flat_map(|&group| self.addresses().into_iter().map(move |machine| (machine, group)))
            .collect();
        let read = |(machine, group): &(Address, GroupId)| (machine.clone(), AdminRequest::try_group(*group));
        let replies = link.ask(tries.iter().map(read).collect()).await;
        match tries.iter().zip(replies).find(|(_, reply)| reply.is_ok()) {
            None => Ok(()),
            Some(((machine, group), _)) => Err(format!(
                "group {group} is serving: {machine} can read from it. Machines that do not answer here are running, \
                 so check the network between them and this computer"
            )),
        }
    }

    /// Fails unless the named groups have no leader, and all the others have one. Either may change in a moment.
    fn check_leaders(&self, named: &BTreeSet<GroupId>) -> Attempt<()> {
        // It may be this command that is cut off from the absent machines, and not the survivor.
        let is_led = |(_, replica): (_, &ReplicaStatus)| replica.hears_leader;
        let mut listed = named.iter().filter(|group| self.roster.groups.contains_key(group));
        if let Some(group) = listed.find(|&&group| self.replicas(group).any(is_led)) {
            return Err(format!(
                "group {group} still has a leader, so machines that do not answer here are running"
            ));
        }
        // Only a group itself can say which keys are its own, so each must either serve or be given up.
        let others = self.roster.groups.iter().filter(|(group, _)| !named.contains(group));
        let mut born = others.filter(|(_, entry)| entry.stage != Stage::Unborn).map(|(&group, _)| group);
        match born.find(|&group| !self.replicas(group).any(|(_, replica)| replica.serving)) {
            None => Ok(()),
            Some(group) => Err(format!(
                "group {group} is not serving, so it cannot say which keys are its own. Bring it back, or name it too"
            )),
        }
    }

    fn into_plan(self, named: &BTreeSet<GroupId>) -> (View, Plan) {
        let roster = &self.roster;
        let mut lost: BTreeSet<_> =
            named.iter().copied().filter(|group| roster.groups.contains_key(group)).collect();
        lost.extend(roster.recovery().into_iter().flat_map(|recovery| &recovery.lost));
        let plan = Plan {
            refounds_roster: lost.contains(&roster.home()) || !roster.groups.contains_key(&roster.home()),
            stops_expiry: roster.settings.retention.is_some(),
            lost: lost.into_iter().map(|group| self.describe(group)).collect(),
            absent: self.absent().map(|machine| self.address(machine)).collect(),
        };
        (self, plan)
    }

    fn describe(&self, id: GroupId) -> LostGroup {
        let holders = self.replicas(id).filter(|(_, replica)| replica.may_hold_nodes());
        let survivors = holders.map(|(machine, replica)| (self.address(machine), replica.records)).collect();
        let voters = self.voters(id);
        let absent = voters.iter().filter(|voter| !self.answering.contains_key(voter));
        let absent: Vec<_> = absent.map(|&voter| self.address(voter)).collect();
        let absent_majority = if 2 * absent.len() > voters.len() { absent } else { Vec::new() };
        LostGroup { id, survivors, absent_majority }
    }
}

/// The newest roster that any of these machines has. It fails if another of them has a rival one.
pub async fn newest_roster(link: &Link, machines: &[Address]) -> Attempt<Roster> {
    let replies =
        link.ask(machines.iter().map(|machine| (machine.clone(), AdminRequest::Roster)).collect()).await;
    let (mut rosters, mut obstacle) = (Vec::new(), "no machine that was named is in a cluster".to_owned());
    for reply in replies {
        match reply {
            Ok(AdminReply::Roster(roster)) => rosters.push(*roster),
            Ok(_) => {}
            Err(reason) => obstacle = reason,
        }
    }
    rosters.sort_by_key(|roster| roster.edition);
    let newest = rosters.pop().ok_or(obstacle)?;
    if rosters.iter().any(|roster| newest.is_rival_of(roster.edition, roster.lineage())) {
        return Err(
            "the machines descend from two recoveries that knew nothing of each other. Stop those of one"
                .into(),
        );
    }
    Ok(newest)
}
