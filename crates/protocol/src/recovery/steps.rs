//! The steps of one run, in order. The [module above](super) says why each is needed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::GroupId;
use rightlink_wire::Address;

use super::link::{Attempt, Call, Link, PATIENCE, unexpected};
use super::plan::{Plan, View};
use super::rebuild::Rebuild;
use super::salvage::Source;
use super::{
    Failure, Fence, Fenced, GroupRequest, Options, Progress, RecoveryReply, RecoveryRequest, Waivers, doubts,
    plan,
};
use crate::admin::{AdminReply, AdminRequest, ReplicaStatus};
use crate::base::identity::history::Ending;
use crate::base::planted::planted;
use crate::roster::revision_base::revision_at;
use crate::roster::{Finding, Loss, LossExt, Recovery, Roster, RunId, Stage, Survivors};
use crate::{Format, TimeOfDay};

const SUPERSEDED: &str = "another run of the recovery has taken over from this one";

/// Runs one recovery from its plan to its conclusion.
pub async fn run(link: Link, named: BTreeSet<GroupId>, options: Options) -> Result<(), Failure> {
    let planned = plan::make(&link, named, &options).await;
    let Some((view, plan)) = planned.map_err(Failure::Refused)? else { return Ok(()) };
    let survivors = plan.lost.iter().flat_map(|group| view.holders(group.id)).map(|(machine, _)| machine);
    link.tell(Progress::Reading { machines: view.names(survivors), has_begun: false }).await;
    let time = match view.roster.format() {
        // Each group goes by its own clocks, so no word can overrule them.
        format if format < Format::V10 => link.await_clocks(plan.present.clone()).await,
        _ if plan.refounds_roster => link.time_for_base(&plan.present, &options.waivers).await,
        _ => Ok(TimeOfDay::default()),
    };
    let time = time.map_err(Failure::Refused)?;
    link.tell(Progress::Planned(plan.clone())).await;
    Run::new(link, view, options).carry_out(&plan, time).await.map_err(Failure::Unfinished)
}

/// What one run knows throughout.
pub struct Run {
    id: RunId,
    link: Link,
    /// The cluster as it was when the plan was made.
    view: View,
    /// The machines that answered then.
    machines: Vec<Address>,
    waivers: Waivers,
    piece_bytes: usize,
}

impl Run {
    pub fn new(link: Link, view: View, Options { id, waivers, piece_bytes, .. }: Options) -> Run {
        Run { id, machines: view.addresses(), link, view, waivers, piece_bytes }
    }

    /// It needs the `time` of day only if it founds the roster's group again.
    pub async fn carry_out(&self, plan: &Plan, time: TimeOfDay) -> Attempt<()> {
        if plan.refounds_roster {
            self.refound_roster(time).await?;
        }
        let recovery = self.retire(plan).await?;
        let successor = *recovery.successors.last().expect("each run founds a successor");
        self.link.tell(Progress::Retired { successor }).await;
        let roster = self.await_successor(successor).await?;
        let groups = self.fence(&recovery, &roster).await?;

        let (mut sources, endings) = self.survivors(&recovery, &roster).await?;
        let stranded = groups.iter().filter(|(_, fenced)| fenced.stranded > 0);
        sources.extend(stranded.map(|(&group, _)| Source::Giver(group)));
        self.note_salvage(&recovery, &sources, endings).await?;
        let mut clocks = Vec::from_iter(self.view.answering.values().map(|status| status.time_of_day));
        clocks.sort();
        let rebuild = Rebuild {
            link: &self.link,
            machines: &self.machines,
            recovery: &recovery,
            successor,
            rosters: [&self.view.roster, &roster],
            groups: &groups,
            may_give_up: self.waivers.unreadable,
            fanout: roster.settings.fanout as usize,
            piece_bytes: self.piece_bytes,
            began: clocks[(clocks.len() - 1) / 2],
        };
        rebuild.fill_every_level(&sources, self.view.root_level()).await?;
        self.conclude().await
    }

    /// Gives the roster a new group, in a new era. As in Paxos, a write quorum syncs the claim to the era before it is used.
    /// So no other run has the same era, a later run chooses a higher one, and the old group can no longer complete a change
    /// of the electorate or record a recovery.
    async fn refound_roster(&self, time: TimeOfDay) -> Attempt<()> {
        let claim = self.view.roster.begin_era(self.id, &self.view.stale_claims)?;
        self.record(&claim).await?;
        let mut founded = claim.found_home(self.view.founder());
        // The old group may have raised the base to the time of day, for a restore of which no survivor has heard.
        founded.raise_revision_base(revision_at(time), self.revisions_so_far().now);
        self.keep_everywhere(&founded).await
    }

    /// Has every machine that answers sync this roster, and waits until they are known to include a write quorum.
    async fn record(&self, roster: &Roster) -> Attempt<()> {
        self.keep_everywhere(roster).await?;
        if planted!(RecoveryWithoutQuorum) {
            return Ok(());
        }
        let request = AdminRequest::AwaitQuorum(roster.epoch());
        self.link.call(Call { to: &self.machines, request }).await.map(drop)
    }

    /// Removes the lost groups from the roster, so that none of their members can take part again once it has restarted.
    async fn retire(&self, plan: &Plan) -> Attempt<Recovery> {
        let number = self.view.roster.recoveries().next();
        let groups: Vec<_> = plan.lost.iter().map(|group| group.id).collect();
        let loss = Loss {
            number,
            run: self.id,
            survivors: Survivors::among(self.view.answering.values(), |group| groups.contains(&group)),
            groups,
            absent: self.view.absent().collect(),
            full: self.view.full().collect(),
            founder: self.view.founder(),
            ext: self.revisions_so_far(),
        };
        self.link.call(Call::new(&self.machines, RecoveryRequest::Begin(loss))).await?;
        let has_begun = |roster: &Roster| roster.recoveries() >= number;
        let roster = self.await_roster("the roster does not show the recovery", has_begun).await?;
        let recovery = self.own_recovery(&roster)?.clone();
        self.record(&roster).await?;
        Ok(recovery)
    }

    /// Returns what the roster needs to take its [base of revisions](crate::roster::revision_base) past the lost ones.
    fn revisions_so_far(&self) -> LossExt {
        let machines = || self.view.answering.values().filter(|_| self.view.roster.format() >= Format::V10);
        let counters =
            machines().flat_map(|status| &status.replicas).map(|replica| replica.ext.last_revision);
        LossExt {
            now: machines().filter_map(|status| status.clock).max().unwrap_or_default(),
            last_revision: counters.max().unwrap_or_default(),
        }
    }

    /// Waits until the successor has all the members that it can get. One is not enough, since the survivors will
    /// drop their records, and a write is to be acknowledged only when two disks have it.
    async fn await_successor(&self, successor: GroupId) -> Attempt<Roster> {
        let is_ready = |roster: &Roster| {
            roster.groups.get(&successor).is_some_and(|entry| {
                let is_replicated = entry.members.len() >= roster.copies_due().min(2);
                entry.stage == Stage::Open && entry.reseating.is_none() && is_replicated
            })
        };
        let obstacle = format!(
            "group {successor} needs a second machine with room on its disk. Start a spare that joins the cluster"
        );
        let is_decided = |roster: &Roster| is_ready(roster) || self.own_recovery(roster).is_err();
        let roster = self.await_roster(&obstacle, is_decided).await?;
        self.own_recovery(&roster)?;
        Ok(roster)
    }

    /// Fences every live group, and waits until the handoffs among them have ended. No key changes its owner after that.
    async fn fence(&self, recovery: &Recovery, roster: &Roster) -> Attempt<BTreeMap<GroupId, Fenced>> {
        let live: Vec<_> = roster.groups.keys().copied().filter(|&group| group != roster.home()).collect();
        let (barred, edition, spent) = (recovery.lost.clone(), roster.edition, roster.spent_groups());
        let mut fence = Fence { recovery: recovery.number, edition, barred, live: live.clone(), spent };
        let (deadline, mut was_still) = (self.link.now() + PATIENCE, false);
        loop {
            let call = |&group| Call::to_group(&self.machines, group, GroupRequest::Fence(fence.clone()));
            let calls: Vec<_> = live.iter().map(call).collect();
            let mut groups = BTreeMap::new();
            for (&group, reply) in live.iter().zip(self.link.insist(&calls).await?) {
                let AdminReply::Recovery(RecoveryReply::Fenced(fenced)) = reply else { return unexpected() };
                groups.insert(group, fenced);
            }
            // A group may have answered just before it took over the root, so only a further round is exact.
            if was_still {
                return Ok(groups);
            }
            // A giver takes its nodes back from a sealed group once the roster has removed that, which it does not do
            // during a recovery. So such a handoff is stranded like one towards a lost group, and its records salvaged.
            fence
                .barred
                .extend(groups.iter().filter(|(_, fenced)| fenced.is_sealed).map(|(&group, _)| group));
            match groups.iter().find(|(_, fenced)| fenced.moving > 0) {
                Some((group, _)) => {
                    self.link.pause(deadline, format!("a handoff from group {group} does not end")).await?
                }
                None => was_still = true,
            }
        }
    }

    /// The replicas of the lost groups on all machines that are up by now, those with the newest logs first, and how the
    /// newest log of each group ends.
    ///
    /// A member may have returned since the plan was made. Each holder is halted before it is asked how far its logs go,
    /// because they may grow until then.
    async fn survivors(
        &self,
        recovery: &Recovery,
        roster: &Roster,
    ) -> Attempt<(Vec<Source>, BTreeMap<GroupId, Ending>)> {
        let is_lost = |group| recovery.lost.contains(&group);
        let mut view = View::of(roster.clone(), &self.link).await;
        view.answering.retain(|_, status| status.replicas.iter().any(|replica| is_lost(replica.group)));
        let holders = recovery.lost.iter().flat_map(|&group| view.holders(group)).map(|(machine, _)| machine);
        self.link.tell(Progress::Reading { machines: view.names(holders), has_begun: true }).await;
        let machines: BTreeSet<_> = self.machines.iter().cloned().chain(view.addresses()).collect();
        let machines = Vec::from_iter(machines);
        self.link.ask_each(&machines, keep(roster)).await?;
        for reply in self.link.ask_each(&machines, AdminRequest::Status).await? {
            let AdminReply::Status(status) = reply else { return unexpected() };
            view.answering.insert(status.machine, *status);
        }
        view.check_still_held(&recovery.survivors, &self.waivers)?;
        let found = Finding::Survivors(Survivors::among(view.answering.values(), is_lost));
        self.link.call(Call::new(&self.machines, RecoveryRequest::Note(self.id, found))).await?;

        let mut replicas: Vec<_> = recovery.lost.iter().flat_map(|&group| view.replicas(group)).collect();
        replicas.sort_by_key(|(_, replica)| Reverse(replica.last_logged));
        let unapplied = replicas.iter().filter(|(_, replica)| replica.has_unapplied);
        let unapplied =
            Vec::from_iter(unapplied.map(|(machine, replica)| (view.address(*machine), replica.group)));
        doubts::settle(&self.link, &unapplied, self.waivers.doubtful).await?;
        let source = |(machine, replica): (_, &ReplicaStatus)| {
            Source::Survivor(view.address(machine), replica.group, replica.last_logged)
        };
        let mut endings = BTreeMap::new();
        for (_, replica) in &replicas {
            endings.entry(replica.group).or_insert_with(|| replica.ending.clone().unwrap_or_default());
        }
        Ok((replicas.into_iter().map(source).collect(), endings))
    }

    /// Records how far each lost group's log is about to be read. Replicas that go further will be kept. That must
    /// outlive this run, since the next one does not read again what this one adopts.
    async fn note_salvage(
        &self,
        recovery: &Recovery,
        survivors: &[Source],
        endings: BTreeMap<GroupId, Ending>,
    ) -> Attempt<()> {
        let newest = |group| {
            let logs = survivors.iter().filter_map(|source| match *source {
                Source::Survivor(_, lost, last_logged) if lost == group => Some(last_logged),
                _ => None,
            });
            (group, logs.max().unwrap_or_default())
        };
        let read: BTreeMap<_, _> = recovery.lost.iter().copied().map(newest).collect();
        for note in RecoveryRequest::note_salvage(&read, endings) {
            self.link.call(Call::new(&self.machines, note)).await?;
        }
        let is_noted = |roster: &Roster| roster.has_noted_salvage(&read);
        self.keep_everywhere(&self.await_roster("the roster does not show the salvage", is_noted).await?)
            .await
    }

    /// Ends the recovery, and waits until no restart can forget that. A fork that seemed unfinished would be run again.
    async fn conclude(&self) -> Attempt<()> {
        self.link.call(Call::new(&self.machines, RecoveryRequest::Conclude(self.id))).await?;
        let has_ended = |roster: &Roster| roster.recovery().is_none();
        let roster =
            self.await_roster("the roster does not show that the recovery is over", has_ended).await?;
        // From now on a drain can end, and its machine then exits.
        let staying = roster.machines.keys().filter(|&&machine| !roster.is_draining(machine));
        let staying = Vec::from_iter(staying.filter_map(|&machine| roster.address_of(machine)));
        let machines =
            Vec::from_iter(self.machines.iter().filter(|address| staying.contains(address)).cloned());
        self.link.ask_each(&machines, keep(&roster)).await.map(drop)
    }

    async fn keep_everywhere(&self, roster: &Roster) -> Attempt<()> {
        self.link.ask_each(&self.machines, keep(roster)).await.map(drop)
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

    /// The open recovery, unless another run has taken over.
    fn own_recovery<'a>(&self, roster: &'a Roster) -> Attempt<&'a Recovery> {
        roster.recovery().filter(|recovery| recovery.run == self.id).ok_or_else(|| SUPERSEDED.into())
    }
}

/// Returns the request by which a machine syncs this roster.
fn keep(roster: &Roster) -> AdminRequest {
    AdminRequest::Recover(RecoveryRequest::KeepRoster(roster.clone().into()))
}
