//! Finding the machines that are to fork, and deciding whether they can.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_wire::{Address, node_address};

use crate::admin::AdminReply;
use crate::base::planted::planted;
use crate::recovery::link::{Attempt, Link, unexpected};
use crate::recovery::plan::{self, LostGroup, TIME_TO_SETTLE, View};
use crate::recovery::{Candidate, ForkRequest, Options, Progress, RecoveryReply};
use crate::roster::{Applicant, Roster, RunId, Survivors};
use crate::{ClusterId, MachineId};

/// What a fork is about to do.
#[derive(Clone, Debug)]
pub struct ForkPlan {
    /// The cluster that is left.
    pub old: ClusterId,
    /// The machines of the new cluster.
    pub present: Vec<Address>,
    pub left_behind: Vec<Address>,
    /// The groups of the tree that have no majority among those present, and may lose writes.
    pub lost: Vec<LostGroup>,
}

/// What a survey found.
pub enum Surveyed {
    Ready(Box<Survey>),
    /// An earlier run made this cluster, and ended.
    Finished(Box<Roster>),
}

/// The machines that are to fork.
pub struct Survey {
    /// Has the roster that the new cluster goes on from.
    view: View,
    /// The other rosters that the machines hold.
    others: Vec<Roster>,
    members: BTreeMap<MachineId, Applicant>,
    /// The machines with empty directories.
    spares: Vec<Applicant>,
}

impl Survey {
    /// Looks until all is in order. Listed machines that are silent are given time to answer, since they may be restarting.
    pub async fn settle(link: &Link, old: Option<ClusterId>, options: &Options) -> Attempt<Surveyed> {
        let (began, mut has_warned) = (link.now(), false);
        loop {
            match Survey::take(link, old, options).await {
                Ok(Surveyed::Ready(survey))
                    if link.now() - began < options.grace && survey.view.absent().next().is_some() =>
                {
                    if !std::mem::replace(&mut has_warned, true) {
                        let machines = survey.view.names(survey.view.absent());
                        link.tell(Progress::Awaiting { machines, grace: options.grace }).await;
                    }
                    link.wait().await;
                }
                Ok(surveyed) => return Ok(surveyed),
                Err(obstacle) => link.pause(began + TIME_TO_SETTLE, obstacle).await?,
            }
        }
    }

    /// Asks the machines that were named, and then every machine that some roster of theirs lists.
    async fn take(link: &Link, old: Option<ClusterId>, options: &Options) -> Attempt<Surveyed> {
        let mut found = BTreeMap::new();
        for (address, reply) in options.seeds.iter().zip(inspect(link, &options.seeds).await) {
            let candidate = reply.map_err(|reason| {
                format!("{address} must run with --leave-cluster, or be left out of the command: {reason}")
            })?;
            found.insert(candidate.applicant.address.clone(), candidate);
        }
        let mut rosters = rosters_of(link, &found).await?;
        let first = rosters.first().ok_or("none of the named machines has any data")?;
        let old =
            old.or(found.values().find_map(|candidate| candidate.may_leave)).unwrap_or(first.id_to_leave());
        if let Some(finished) = rosters.iter().find(|roster| has_finished(roster, old)) {
            return Ok(Surveyed::Finished(Box::new(finished.clone())));
        }
        let mut asked: BTreeSet<_> = found.keys().cloned().collect();
        loop {
            let listed = rosters.iter().flat_map(|roster| roster.machines.values());
            let unasked = listed.map(|entry| entry.address.clone()).filter(|to| asked.insert(to.clone()));
            let unasked: Vec<_> = unasked.collect();
            if unasked.is_empty() {
                break;
            }
            // An address may have passed to another cluster, whose machines are none of this run's business.
            let is_related = |candidate: &Candidate| match candidate.cluster() {
                Some(id) if id == old || rosters.iter().any(|roster| roster.cluster == id) => true,
                _ => candidate.may_leave == Some(old),
            };
            let related = inspect(link, &unasked).await.into_iter().flatten().filter(is_related);
            found.extend(related.map(|candidate| (candidate.applicant.address.clone(), candidate)));
            rosters = rosters_of(link, &found).await?;
        }
        let survey = Survey::of(link, old, &options.seeds, found, rosters).await?;
        survey.view.check_survivors(&options.waivers)?;
        Ok(Surveyed::Ready(Box::new(survey)))
    }

    /// Chooses the roster to go on from, and fails unless every machine can follow it.
    async fn of(
        link: &Link,
        old: ClusterId,
        named: &[Address],
        found: BTreeMap<Address, Candidate>,
        mut others: Vec<Roster>,
    ) -> Attempt<Survey> {
        others.sort_by_key(|roster| {
            let (line, (epoch, edition)) = (roster.line_from(old), roster.recency());
            (line.len(), epoch, line.last().map(|last| last.1), edition)
        });
        let base = others.pop().ok_or("none of the named machines has any data")?;
        if base.cluster == old && base.is_unfinished_fork() {
            return Err(format!(
                "none of these machines knows that the fork which made cluster {old} has ended. Restart them with \
                 --leave-cluster {}",
                base.id_to_leave()
            ));
        }
        let (mut members, mut spares) = (BTreeMap::new(), Vec::new());
        let answered: BTreeSet<_> = found.keys().cloned().collect();
        for (address, Candidate { applicant, may_leave, member, edition }) in found {
            if may_leave != Some(old) {
                return Err(format!(
                    "{address} runs without --leave-cluster {old}. Restart it with that, or stop it"
                ));
            }
            let Some((cluster, machine)) = member else {
                spares.push(applicant);
                continue;
            };
            let is_own = |roster: &&Roster| (roster.cluster, roster.edition) == (cluster, edition);
            let own = others.iter().chain([&base]).find(is_own).ok_or("the roster keeps changing")?;
            if !base.continues(own) && !planted!(ForkMergesHistories) {
                return Err(format!(
                    "{address} has a history, in cluster {cluster}, that the others have already parted from. Stop it, \
                     and leave it out of the command"
                ));
            }
            let node = node_address(&address);
            if base.has_removed_machine(machine) {
                // Bug 281: only an older roster led to this drained node. `status` does not name it, and it serves nothing.
                if base.shards_at(node).next().is_none()
                    && named.iter().all(|named| node_address(named) != node)
                {
                    continue;
                }
                return Err(format!(
                    "{address} is no longer a member. Stop it, and leave it out of the command"
                ));
            }
            // A node enters the new cluster with all its shards, or not at all.
            if own.shards_at(node).any(|(_, shard)| !answered.contains(&shard.address)) {
                return Err(format!("only some of the shards of {node} answer"));
            }
            members.insert(machine, applicant);
        }
        let view = View::among(base, |machine| members.contains_key(&machine), link).await;
        if let Some(silent) = view.absent().find(|machine| members.contains_key(machine)) {
            return Err(format!("{} does not answer", view.name(silent)));
        }
        view.groups_without_intact_majority()
            .into_iter()
            .try_for_each(|group| view.check_one_history(group))?;
        Ok(Survey { view, others, members, spares })
    }

    /// Returns the first roster of the new cluster. It names the survivors, so that no later run leaves one out unasked.
    pub fn claim(&self, ids: (ClusterId, RunId)) -> Attempt<Roster> {
        let mut claim = self.view.roster.begin_fork(ids, &self.others, &self.members, &self.spares)?;
        let lost = self.view.groups_without_intact_majority();
        claim.note_survivors(Survivors::among(self.view.answering.values(), |group| lost.contains(&group)));
        Ok(claim)
    }

    pub fn plan(&self, claim: &Roster) -> ForkPlan {
        let roster = &self.view.roster;
        let mut lost = self.view.groups_without_intact_majority();
        lost.extend(roster.recovery().into_iter().flat_map(|recovery| &recovery.lost));
        let missing = claim.nodes().map(|(_, entry)| entry).filter(|entry| entry.missing);
        ForkPlan {
            old: roster.id_to_leave(),
            present: super::present(claim),
            left_behind: missing.map(|entry| entry.address.clone()).collect(),
            lost: lost.into_iter().map(|group| self.view.describe(group)).collect(),
        }
    }
}

fn has_finished(roster: &Roster, old: ClusterId) -> bool {
    roster.forked_from() == Some(old) && !roster.is_unfinished_fork()
}

/// Asks whoever listens at each address what it is, whichever cluster it is in.
pub async fn inspect(link: &Link, addresses: &[Address]) -> Vec<Attempt<Candidate>> {
    let replies =
        link.ask(addresses.iter().map(|to| (to.clone(), ForkRequest::Inspect.into())).collect()).await;
    let candidate = |reply| match reply? {
        AdminReply::Recovery(RecoveryReply::Candidate(candidate)) => Ok(*candidate),
        _ => unexpected(),
    };
    replies.into_iter().map(candidate).collect()
}

/// Fetches each different roster that these machines hold.
async fn rosters_of(link: &Link, found: &BTreeMap<Address, Candidate>) -> Attempt<Vec<Roster>> {
    let holder = |(address, found): (&Address, &Candidate)| {
        Some(((found.cluster()?.0, found.edition), address.clone()))
    };
    let holders: BTreeMap<_, _> = found.iter().filter_map(holder).collect();
    plan::rosters_at(link, holders.into_values()).await.into_iter().collect()
}
