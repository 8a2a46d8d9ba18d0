//! The steps of one run, in order. The [module above](super) says why each is needed.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;

use rightlink_tree::GroupId;
use rightlink_wire::Address;

use super::link::{Attempt, Call, Link, PATIENCE, unexpected};
use super::plan::{self, Plan, View};
use super::rebuild::Rebuild;
use super::salvage::Source;
use super::{Failure, Fence, Fenced, GroupRequest, Progress, RecoveryReply, RecoveryRequest};
use crate::admin::AdminReply;
use crate::roster::{Loss, Recovery, RecoveryNumber, Roster, Stage};

/// Runs one recovery from its plan to its conclusion. `piece_bytes` bounds the leaves that are adopted at once.
pub async fn run(
    link: Link,
    named: BTreeSet<GroupId>,
    seeds: Vec<Address>,
    piece_bytes: usize,
) -> Result<(), Failure> {
    let Some((view, plan)) = plan::make(&link, &named, &seeds).await.map_err(Failure::Refused)? else {
        return Ok(());
    };
    link.tell(Progress::Planned(plan.clone())).await;
    let run = Run { machines: view.addresses(), link, view, piece_bytes };
    run.carry_out(&plan).await.map_err(Failure::Unfinished)
}

/// What one run knows throughout.
struct Run {
    link: Link,
    /// The cluster as it was when the plan was made.
    view: View,
    /// The machines that answered then.
    machines: Vec<Address>,
    piece_bytes: usize,
}

impl Run {
    async fn carry_out(&self, plan: &Plan) -> Attempt<()> {
        if plan.refounds_roster {
            self.refound_roster().await?;
        }
        let recovery = self.retire(plan).await?;
        let successor = *recovery.successors.last().expect("each run founds a successor");
        self.link.tell(Progress::Retired { successor }).await;
        let roster = self.await_successor(recovery.number, successor).await?;
        let groups = self.fence(&recovery, &roster).await?;

        let mut sources = self.survivors(&recovery);
        let stranded = groups.iter().filter(|(_, fenced)| fenced.stranded > 0);
        sources.extend(stranded.map(|(&group, _)| Source::Giver(group)));
        let rebuild = Rebuild {
            link: &self.link,
            machines: &self.machines,
            recovery: &recovery,
            successor,
            groups: &groups,
            fanout: roster.settings.fanout as usize,
            piece_bytes: self.piece_bytes,
        };
        rebuild.fill_every_level(&sources, self.view.root_level()).await?;
        self.conclude(recovery.number).await
    }

    /// Gives the roster a new group, in a new era. As in Paxos, the era is claimed before it is used: every machine
    /// holds each roster before any is given the next. So a later run, if it reaches even one of these machines,
    /// chooses an era above any in which a group may have been founded.
    async fn refound_roster(&self) -> Attempt<()> {
        let homeless = self.view.roster.begin_era()?;
        let founded = homeless.found_home(self.view.founder());
        for roster in [&self.view.roster, &homeless, &founded] {
            self.keep_everywhere(roster).await?;
        }
        Ok(())
    }

    /// Removes the lost groups from the roster, and makes sure that no machine that answers can forget that.
    async fn retire(&self, plan: &Plan) -> Attempt<Recovery> {
        let number = self.view.roster.recoveries().next();
        let groups = plan.lost.iter().map(|group| group.id).collect();
        let loss =
            Loss { number, groups, absent: self.view.absent().collect(), founder: self.view.founder() };
        self.link.call(Call::new(&self.machines, RecoveryRequest::Begin(loss))).await?;
        let has_begun = |roster: &Roster| roster.recoveries() >= number;
        let roster = self.await_roster("the roster does not show the recovery", has_begun).await?;
        let recovery = own_recovery(&roster, number)?.clone();
        self.keep_everywhere(&roster).await?;
        Ok(recovery)
    }

    /// Waits until the successor has all the members that it can get. One is not enough, since the survivors will
    /// drop their records, and a write is to be acknowledged only when two disks have it.
    async fn await_successor(&self, number: RecoveryNumber, successor: GroupId) -> Attempt<Roster> {
        let is_ready = |roster: &Roster| {
            roster.groups.get(&successor).is_some_and(|entry| {
                let is_replicated = entry.members.len() >= roster.machines.len().min(2);
                entry.stage == Stage::Open && entry.reseating.is_none() && is_replicated
            })
        };
        let obstacle =
            format!("group {successor} needs a second machine. Start a spare that joins the cluster");
        let roster = self.await_roster(&obstacle, is_ready).await?;
        own_recovery(&roster, number)?;
        Ok(roster)
    }

    /// Fences every live group, and waits until the handoffs among them have ended. No key changes its owner after that.
    async fn fence(&self, recovery: &Recovery, roster: &Roster) -> Attempt<BTreeMap<GroupId, Fenced>> {
        let live: Vec<_> = roster.groups.keys().copied().filter(|&group| group != roster.home()).collect();
        let (lost, edition) = (recovery.lost.clone(), roster.edition);
        let fence =
            GroupRequest::Fence(Fence { recovery: recovery.number, edition, lost, live: live.clone() });
        let calls: Vec<_> =
            live.iter().map(|&group| Call::to_group(&self.machines, group, fence.clone())).collect();
        let (deadline, mut was_still) = (self.link.now() + PATIENCE, false);
        loop {
            let mut groups = BTreeMap::new();
            for (&group, reply) in live.iter().zip(self.link.insist(&calls).await?) {
                let AdminReply::Recovery(RecoveryReply::Fenced(fenced)) = reply else { return unexpected() };
                groups.insert(group, fenced);
            }
            // A group may have answered just before it took over the root, so only a further round is exact.
            if was_still {
                return Ok(groups);
            }
            match groups.iter().find(|(_, fenced)| fenced.moving > 0) {
                Some((group, _)) => {
                    self.link.pause(deadline, format!("a handoff from group {group} does not end")).await?
                }
                None => was_still = true,
            }
        }
    }

    /// The replicas of the lost groups that are on machines which answered.
    fn survivors(&self, recovery: &Recovery) -> Vec<Source> {
        let replicas = recovery.lost.iter().flat_map(|&group| self.view.replicas(group));
        replicas
            .map(|(machine, replica)| Source::Survivor(self.view.address(machine), replica.group))
            .collect()
    }

    async fn conclude(&self, number: RecoveryNumber) -> Attempt<()> {
        self.link.call(Call::new(&self.machines, RecoveryRequest::Conclude(number))).await?;
        let has_ended = |roster: &Roster| roster.recovery().is_none();
        self.await_roster("the roster does not show that the recovery is over", has_ended).await.map(drop)
    }

    async fn keep_everywhere(&self, roster: &Roster) -> Attempt<()> {
        let keep =
            |machine| Call::new(slice::from_ref(machine), RecoveryRequest::KeepRoster(roster.clone().into()));
        self.link.insist(&self.machines.iter().map(keep).collect::<Vec<_>>()).await.map(drop)
    }

    /// Watches the founder's copy of the roster until it shows what is awaited.
    async fn await_roster(&self, obstacle: &str, shows: impl Fn(&Roster) -> bool) -> Attempt<Roster> {
        let (founder, deadline) = ([self.view.address(self.view.founder().0)], self.link.now() + PATIENCE);
        loop {
            match plan::newest_roster(&self.link, &founder).await {
                Ok(roster) if shows(&roster) => return Ok(roster),
                Ok(_) => self.link.pause(deadline, obstacle.into()).await?,
                Err(reason) => self.link.pause(deadline, reason).await?,
            }
        }
    }
}

/// The open recovery, unless another run has taken over.
fn own_recovery(roster: &Roster, number: RecoveryNumber) -> Attempt<&Recovery> {
    let recovery = roster.recovery().filter(|recovery| recovery.number == number);
    recovery.ok_or_else(|| "another run of the recovery has taken over from this one".into())
}
