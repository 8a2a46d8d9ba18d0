//! Looking at a cluster, and deciding whether the groups that an operator names may be given up.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{GroupId, Level};
use rightlink_wire::{Address, node_address};

use super::link::{Attempt, Link};
use super::{Options, Progress, Waivers};
use crate::admin::{AdminReply, AdminRequest, MachineStatus, Position, ProofStatus, ReplicaStatus};
use crate::base::planted::planted;
use crate::roster::{Quorum, Roster, Stage, Standing, Survivors, is_roster_group};
use crate::{MachineId, Start};

/// How long a group that was not named is given to elect a leader, and a machine that was named to answer.
pub const TIME_TO_SETTLE: Duration = Duration::from_secs(3);

/// What a run is about to do.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The groups that are given up, with those that an unfinished run has retired already.
    pub lost: Vec<LostGroup>,
    /// The roster's own group is lost, so the roster goes on from the newest copy that was found.
    pub refounds_roster: bool,
    /// A retention is set. It stops with the recovery, and has to be set again.
    pub stops_expiry: bool,
    /// The members of the lost groups that did not answer. The operator has attested that they are stopped.
    pub stopped: Vec<Address>,
    /// The nodes that answered.
    pub present: Vec<Address>,
}

/// What is left of one lost group.
#[derive(Clone, Debug)]
pub struct LostGroup {
    pub id: GroupId,
    /// The machines that answered and hold something of it, each with its number of records, and whether it may have more.
    pub survivors: Vec<(Address, u64, bool)>,
}

/// What the machines say of themselves, and the newest roster that any of them has.
pub struct View {
    pub roster: Roster,
    pub answering: BTreeMap<MachineId, MachineStatus>,
    /// Claims to a later era that were made from an older epoch than `roster` has. Their holders can follow only a roster of a
    /// still later era, so the run must begin one.
    pub stale_claims: Vec<Roster>,
}

/// Returns the view and the plan, or nothing if the named groups have been recovered already.
///
/// A silent member of a lost group may have the last copy of its records, and may only be paused or restarting. So may
/// the real disk of one that runs on an empty disk. So the operator is warned, and each is given `grace` to return.
pub async fn make(link: &Link, named: BTreeSet<GroupId>, options: &Options) -> Attempt<Option<(View, Plan)>> {
    let &Options { ref seeds, ref waivers, grace, .. } = options;
    let mut view = View::take(link, seeds).await?;
    let (mut deadline, mut warned_at) = (link.now() + TIME_TO_SETTLE, BTreeMap::new());
    loop {
        let roster = &view.roster;
        let is_superseded = |group: &GroupId| is_roster_group(*group) && !view.stale_claims.is_empty();
        let named = &named.iter().copied().filter(|group| !is_superseded(group)).collect::<BTreeSet<_>>();
        let is_open = roster.recovery().is_some() || !view.stale_claims.is_empty();
        if !is_open && named.iter().all(|&group| roster.has_removed_group(group)) {
            link.tell(Progress::AlreadyOver(roster.ranges_at_risk().into())).await;
            return Ok(None);
        }
        named.iter().try_for_each(|&group| view.check_lost(group))?;
        let is_ready = view.check_answering(link, seeds).await.and_then(|()| view.check_quorum());
        let is_ready = is_ready.and_then(|()| view.check_leaders(named));
        match is_ready.and_then(|()| view.check_survivors(waivers)) {
            Ok(()) => {
                if warned_at.is_empty() {
                    view.check_out_of_use(link, named).await?;
                }
                let away = view.holders_away(named);
                for &id in &away {
                    if let Entry::Vacant(unwarned) = warned_at.entry(view.name(id)) {
                        unwarned.insert(link.now());
                        let machine = view.name(id);
                        let warning = if view.answering.contains_key(&id) {
                            Progress::Forgetful { machine, grace }
                        } else {
                            Progress::Silent { machine, grace }
                        };
                        link.tell(warning).await;
                    }
                }
                if away.iter().all(|&machine| link.now() - warned_at[&view.name(machine)] >= grace) {
                    // The first try may have met an election, or a machine that had yet to look for the leader again.
                    view.check_out_of_use(link, named).await?;
                    view.check_stopped(named, waivers)?;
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
            let mut view = View::of(roster, link).await;
            if view.answering.is_empty() {
                return Err("no machine of the cluster answers".into());
            }
            // A claim has a high edition even if it was made from an old roster, so the newest of each era is compared.
            let mut holders = BTreeMap::new();
            for status in view.answering.values() {
                let found = (status.roster_edition, status.machine);
                let newest = holders.entry(Roster::era_of(status.roster_edition)).or_insert(found);
                *newest = found.max(*newest);
            }
            let differing = holders.into_values().filter(|&(edition, _)| edition != view.roster.edition);
            let others = rosters_at(link, differing.map(|(_, machine)| view.address(machine))).await;
            let others = others.into_iter().collect::<Attempt<Vec<_>>>()?;
            match others.iter().max_by_key(|other| other.recency()) {
                Some(newest) if newest.recency() > view.roster.recency() => roster = newest.clone(),
                _ => {
                    let is_above = |other: &Roster| other.is_claim() && other.edition > view.roster.edition;
                    view.stale_claims = others.into_iter().filter(is_above).collect();
                    return Ok(view);
                }
            }
        }
    }

    /// Asks each machine of this roster once.
    pub async fn of(roster: Roster, link: &Link) -> View {
        View::among(roster, |_| true, link).await
    }

    /// Asks only some of them.
    pub async fn among(roster: Roster, is_asked: impl Fn(MachineId) -> bool, link: &Link) -> View {
        let asked = || roster.machines.iter().filter(|&(&id, _)| is_asked(id));
        let requests = asked().map(|(_, entry)| (entry.address.clone(), AdminRequest::Status));
        let replies = link.ask(requests.collect()).await;
        let answering = asked().zip(replies).filter_map(|((&id, _), reply)| match reply {
            Ok(AdminReply::Status(status)) if status.machine == id => Some((id, *status)),
            _ => None,
        });
        View { answering: answering.collect(), roster, stale_claims: Vec::new() }
    }

    /// A machine that the roster no longer lists goes by its number.
    pub fn address(&self, machine: MachineId) -> Address {
        self.roster.address_of(machine).cloned().unwrap_or_else(|| machine.to_string().into())
    }

    /// Returns the address by which the operator knows the machine, which is its node's.
    pub fn name(&self, machine: MachineId) -> Address {
        node_address(&self.address(machine)).into()
    }

    /// Names the nodes of these machines, each once.
    pub fn names(&self, machines: impl IntoIterator<Item = MachineId>) -> Vec<Address> {
        let mut seen = BTreeSet::new();
        machines
            .into_iter()
            .map(|machine| self.name(machine))
            .filter(|name| seen.insert(name.clone()))
            .collect()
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

    /// The machine that is to found new groups: a first shard that stays, with as much free space as any.
    pub fn founder(&self) -> (MachineId, Start) {
        let fitness = |status: &&MachineStatus| {
            let stays = !self.roster.is_draining(status.machine);
            (self.roster.is_first_shard(status.machine), stays, !status.disk_full, status.free_bytes)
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

    fn furthest(&self, group: GroupId) -> Option<&ReplicaStatus> {
        self.replicas(group).map(|(_, replica)| replica).max_by_key(|replica| replica.applied)
    }

    /// Whether the voters that answered, and whose replicas pass this test, are a majority.
    fn has_majority(&self, group: GroupId, counts: impl Fn(&ReplicaStatus) -> bool) -> bool {
        let mut membership = self.furthest(group).map(ReplicaStatus::membership).unwrap_or_default();
        membership.voters = self.voters(group).to_vec();
        membership.has_majority(|voter| {
            self.replicas(group).any(|(machine, replica)| {
                machine == voter && replica.voters.contains(&voter) && counts(replica)
            })
        })
    }

    /// The voters according to the replica that has come furthest, or else according to the roster.
    fn voters(&self, group: GroupId) -> &[MachineId] {
        let logged =
            self.furthest(group).map(|replica| &replica.voters[..]).filter(|voters| !voters.is_empty());
        logged.unwrap_or(self.roster.members_of(group))
    }

    /// Fails unless the group is without a sound majority, or is retired already.
    fn check_lost(&self, group: GroupId) -> Attempt<()> {
        if !self.roster.groups.contains_key(&group) {
            let is_known = self.roster.has_removed_group(group) || group == self.roster.home();
            return if is_known { Ok(()) } else { Err(format!("there is no group {group}")) };
        }
        self.check_one_history(group)?;
        let is_sound = |replica: &ReplicaStatus| replica.proof == ProofStatus::Proven;
        if self.has_majority(group, is_sound) {
            return Err(format!(
                "group {group} has lost nothing: {} of its {} replicas answer, and have sound disks",
                self.voting_replicas(group).filter(|replica| is_sound(replica)).count(),
                self.voters(group).len()
            ));
        }
        Ok(())
    }

    /// Returns the replicas of the voters that answered, and know that they are voters.
    fn voting_replicas(&self, group: GroupId) -> impl Iterator<Item = &ReplicaStatus> {
        let voters = self.voters(group);
        self.replicas(group)
            .filter(|(machine, replica)| voters.contains(machine) && replica.voters.contains(machine))
            .map(|(_, replica)| replica)
    }

    /// Returns those of them that are not known to have lost data.
    fn intact_replicas(&self, group: GroupId) -> impl Iterator<Item = &ReplicaStatus> {
        self.voting_replicas(group).filter(|replica| !replica.is_forgetful)
    }

    /// Returns the end of the newest log that any of those has.
    pub fn newest_intact_log(&self, group: GroupId) -> Position {
        self.intact_replicas(group).map(|replica| replica.last_logged).max().unwrap_or_default()
    }

    /// Returns the groups of the tree that lack a majority even if every disk counts that is not known to have lost data.
    pub fn groups_without_intact_majority(&self) -> BTreeSet<GroupId> {
        let is_lost = |&group: &GroupId| {
            let is_intact = |replica: &ReplicaStatus| {
                !replica.is_forgetful && !replica.lacks_for_good(self.intact_replicas(group))
            };
            !is_roster_group(group) && !self.has_majority(group, is_intact)
        };
        self.roster.groups.keys().copied().filter(is_lost).collect()
    }

    /// Fails if the survivors have different histories of the group.
    pub fn check_one_history(&self, group: GroupId) -> Attempt<()> {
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
        Ok(())
    }

    /// Fails unless the machines that answer could record a recovery.
    fn check_quorum(&self) -> Attempt<()> {
        let elector = |machine| self.answering.get(&machine).and_then(|status| status.ext.elector);
        let standing = |machine, id| {
            self.answering.get(&machine).map_or(Standing::Absent, |status| status.standing_as(id))
        };
        match (self.roster.reason_to_fork(Quorum::Write, elector), self.roster.shortfall(Quorum::Write, standing)) {
            _ if planted!(RecoveryWithoutQuorum) => Ok(()),
            (Some(reason), _) => Err(format!(
                "{reason}. `rightlink fork` can make a new cluster of the survivors, and `rightlink status` gives the steps"
            )),
            (None, Some(_)) => Err("only a bare majority of the machines is up, and some of them have rebooted. Start one more, \
                                    or first run the other `vouch` that `rightlink status` prints".into()),
            (None, None) => Ok(()),
        }
    }

    /// Returns the machines that do not answer, and may be voters of a named group that has yet to be retired.
    fn absent_members(&self, named: &BTreeSet<GroupId>) -> Vec<Address> {
        let listed = self.roster.groups.iter().filter(|(group, _)| named.contains(group));
        let members =
            listed.flat_map(|(&group, entry)| entry.holders().chain(self.voters(group).iter().copied()));
        let members: BTreeSet<_> = members.collect();
        self.names(self.absent().filter(|machine| members.contains(machine)))
    }

    /// Fails unless the operator has named every absent member as stopped. A quorum holds back only members that restart.
    fn check_stopped(&self, named: &BTreeSet<GroupId>, waivers: &Waivers) -> Attempt<()> {
        let absent = self.absent_members(named);
        if absent.iter().all(|member| waivers.stopped.contains(member)) {
            return Ok(());
        }
        let absent: Vec<&str> = absent.iter().map(|address| &**address).collect();
        Err(format!(
            "some members of those groups do not answer, and could go on serving them if they are only cut off. Make sure \
             that they are stopped, and add --stopped {}",
            absent.join(",")
        ))
    }

    /// Fails if a machine that the operator named is silent. `status` names every survivor, and what a survivor holds is
    /// gone for good if the recovery goes on without it. That must not follow from one lost answer.
    async fn check_answering(&self, link: &Link, named: &[Address]) -> Attempt<()> {
        let mut silent =
            self.absent().map(|machine| self.name(machine)).find(|address| named.contains(address));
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
    /// those that know that they have lost data. A retired group lists no voters, so the survivors that an earlier run found count too.
    fn holders_away(&self, named: &BTreeSet<GroupId>) -> BTreeSet<MachineId> {
        let is_away = |group: GroupId, voter: MachineId| {
            let has_its_disk =
                || self.replicas(group).any(|(machine, replica)| machine == voter && !replica.is_forgetful);
            !self.answering.contains_key(&voter)
                || (self.roster.groups.contains_key(&group) && !has_its_disk())
        };
        let away = |&group| self.voters(group).iter().copied().filter(move |&voter| is_away(group, voter));
        let survivors = self.roster.recovery().map(|recovery| recovery.survivors.away(|_| None));
        let silent = survivors.into_iter().flatten().filter(|machine| !self.answering.contains_key(machine));
        named
            .iter()
            .flat_map(away)
            .chain(silent)
            .filter(|voter| self.roster.machines.contains_key(voter))
            .collect()
    }

    /// Fails if a survivor that an earlier run found is silent or holds less, unless the operator does without it.
    pub fn check_survivors(&self, waivers: &Waivers) -> Attempt<()> {
        let Some(recovery) = self.roster.recovery() else { return Ok(()) };
        self.check_still_held(&recovery.survivors, waivers)
    }

    /// Fails unless every one of these survivors answers and holds what it did, or is waived.
    pub fn check_still_held(&self, survivors: &Survivors, waivers: &Waivers) -> Attempt<()> {
        let mut away = survivors.away(|machine| self.answering.get(&machine)).into_iter();
        let Some(machine) = away.find(|&machine| !waivers.without.contains(&self.name(machine))) else {
            return Ok(());
        };
        let trouble = if self.answering.contains_key(&machine) {
            "holds less now, so check its volume"
        } else {
            "does not answer"
        };
        let address = self.name(machine);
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
    pub fn check_leaders(&self, named: &BTreeSet<GroupId>) -> Attempt<()> {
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

    pub fn into_plan(self, named: &BTreeSet<GroupId>) -> (View, Plan) {
        let roster = &self.roster;
        let mut lost: BTreeSet<_> =
            named.iter().copied().filter(|group| roster.groups.contains_key(group)).collect();
        lost.extend(roster.recovery().into_iter().flat_map(|recovery| &recovery.lost));
        let plan = Plan {
            refounds_roster: lost.contains(&roster.home())
                || roster.is_claim()
                || !self.stale_claims.is_empty(),
            stops_expiry: roster.has_retention(),
            lost: lost.into_iter().map(|group| self.describe(group)).collect(),
            stopped: self.absent_members(named),
            present: self.names(self.answering.keys().copied()),
        };
        (self, plan)
    }

    /// Returns the replicas of a group that may hold something.
    pub fn holders(&self, group: GroupId) -> impl Iterator<Item = (MachineId, &ReplicaStatus)> {
        self.replicas(group).filter(|(_, replica)| replica.may_hold_nodes())
    }

    pub fn describe(&self, id: GroupId) -> LostGroup {
        let survivors = self
            .holders(id)
            .map(|(machine, replica)| (self.name(machine), replica.records, replica.has_unapplied))
            .collect();
        LostGroup { id, survivors }
    }
}

/// Asks each of these machines for its roster.
pub async fn rosters_at(link: &Link, machines: impl Iterator<Item = Address>) -> Vec<Attempt<Roster>> {
    let roster = |reply| match reply? {
        AdminReply::Roster(roster) => Ok(*roster),
        _ => Err("no machine that was named is in a cluster".to_owned()),
    };
    link.ask(machines.map(|machine| (machine, AdminRequest::Roster)).collect())
        .await
        .into_iter()
        .map(roster)
        .collect()
}

/// Returns the newest roster that any of these machines has.
pub async fn newest_roster(link: &Link, machines: &[Address]) -> Attempt<Roster> {
    let rosters = rosters_at(link, machines.iter().cloned()).await.into_iter();
    rosters.max_by_key(|roster| roster.as_ref().ok().map(Roster::recency)).ok_or("no machine was named")?
}
