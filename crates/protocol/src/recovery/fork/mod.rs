//! What `rightlink fork` does: it makes a new cluster of survivors that are too few for a recovery.
//!
//! Without a quorum, nothing can keep the absent machines from serving the old cluster when they return. So the survivors
//! take a new id, which no old machine or client has.
//!
//! | Step | What happens | Why |
//! |---|---|---|
//! | Survey | Every machine that was started with `--leave-cluster` is found, with the newest roster among them | The operator is shown what would be given up |
//! | Enter | Each saves a roster with the new id, and restarts with a new mark and watermark | It is then a new elector, and no connection joins it to an old machine |
//! | Found | Each disk that is not known to have lost data counts, once it has the newest log among them. The roster gets a new group, and those present are its electorate | The voters that could prove the disks are gone. The survivors are now a quorum |
//! | Recover | An ordinary recovery retires the groups that have no sound majority among them | The other groups lose nothing |
//!
//! A run that is interrupted is repeated under another id. To go on under the same one would let two copies of a survivor's
//! disk make two clusters with that id.

mod survey;

use std::collections::BTreeSet;
use std::slice;

use rightlink_tree::GroupId;
use rightlink_wire::Address;

pub use self::survey::ForkPlan;
use self::survey::{Survey, Surveyed};
use super::link::{Attempt, Call, Link, PATIENCE};
use super::plan::View;
use super::steps::Run;
use super::{Failure, ForkRequest, Options, Progress};
use crate::admin::MachineStatus;
use crate::roster::revision_base::revision_at;
use crate::roster::{ElectorId, Roster};
use crate::{ClusterId, TimeOfDay};

/// Runs one fork, from its plan to the end of its recovery. See [`Procedure::fork`](super::Procedure::fork).
pub async fn run(
    link: Link,
    old: Option<ClusterId>,
    cluster: ClusterId,
    options: Options,
) -> Result<(), Failure> {
    let survey = match Survey::settle(&link, old, &options).await.map_err(Failure::Refused)? {
        Surveyed::Ready(survey) => survey,
        Surveyed::Finished(roster) => {
            link.tell(Progress::AlreadyOver(roster.ranges_at_risk().into())).await;
            link.tell(Progress::Entered(roster.cluster)).await;
            await_service(&link, &roster).await.map_err(Failure::Refused)?;
            link.tell(Progress::Forked { cluster: roster.cluster, machines: present(&roster) }).await;
            return Ok(());
        }
    };
    let claim = survey.claim((cluster, options.id)).map_err(Failure::Refused)?;
    let plan = survey.plan(&claim);
    // The survivors may have been down for long, and know neither how far the cluster's clock has gone, nor of every recovery.
    let time = link.time_for_base(&plan.present, &options.waivers).await.map_err(Failure::Refused)?;
    link.tell(Progress::ForkPlanned(plan)).await;
    carry_out(&link, &claim, time, options).await.map_err(Failure::Unfinished)?;
    link.tell(Progress::Forked { cluster, machines: present(&claim) }).await;
    Ok(())
}

async fn carry_out(link: &Link, claim: &Roster, time: TimeOfDay, options: Options) -> Attempt<()> {
    enter(link, claim).await?;
    link.tell(Progress::Entered(claim.cluster)).await;
    let founded = found(link, claim, time).await?;
    let (view, lost) = await_leaders(link, &founded).await?;
    let (view, plan) = view.into_plan(&lost);
    Run::new(link.clone(), view, options).carry_out(&plan, time).await
}

/// Waits until every group of the cluster that an earlier run has made serves.
async fn await_service(link: &Link, roster: &Roster) -> Attempt<()> {
    let deadline = link.now() + PATIENCE;
    while View::of(roster.clone(), link).await.check_leaders(&BTreeSet::new()).is_err() {
        let obstacle = format!(
            "the fork has ended, but some keys of the new cluster are refused. See `rightlink status --cluster {}@{}`",
            roster.cluster,
            present(roster).join(",")
        );
        link.pause(deadline, obstacle).await?;
    }
    Ok(())
}

/// Has every machine enter the new cluster, and waits until each has started in it.
async fn enter(link: &Link, claim: &Roster) -> Attempt<()> {
    let shards = claim.machines.values().filter(|entry| !entry.missing).map(|entry| entry.address.clone());
    let (mut outside, deadline) = (Vec::from_iter(shards), link.now() + PATIENCE);
    loop {
        let request = ForkRequest::Enter(Box::new(claim.clone()));
        let replies = link.ask(outside.iter().map(|to| (to.clone(), request.clone().into())).collect()).await;
        let found = survey::inspect(link, &outside).await;
        let mut obstacle = None;
        for ((address, reply), found) in std::mem::take(&mut outside).into_iter().zip(replies).zip(found) {
            if !found.is_ok_and(|found| found.cluster() == Some(claim.cluster)) {
                let reason = reply.err().unwrap_or_else(|| "it has not started again".into());
                obstacle = Some(format!("{address} has not entered the new cluster: {reason}"));
                outside.push(address);
            }
        }
        let Some(obstacle) = obstacle else { return Ok(()) };
        link.pause(deadline, obstacle).await?;
    }
}

/// Vouches for the disks, and gives the roster its group and its electorate, and this `time` as its base of revisions.
async fn found(link: &Link, claim: &Roster, time: TimeOfDay) -> Attempt<Roster> {
    let (view, ()) = await_view(link, claim, |_| Ok(())).await?;
    let mut founded = claim.found_home(view.founder());
    let now = view.answering.values().filter_map(|status| status.clock).max().unwrap_or_default();
    founded.raise_revision_base(revision_at(time), now);
    let electors = view.answering.iter().map(|(&machine, status)| (machine, ElectorId(status.start)));
    founded.appoint_electors(electors.collect());
    let request = |status: &MachineStatus| {
        let groups = status.replicas.iter().map(|replica| replica.group);
        let newest_logs = groups.map(|group| (group, view.newest_intact_log(group))).collect();
        ForkRequest::Found { start: status.start, roster: Box::new(founded.clone()), newest_logs }
    };
    let machines = view.addresses();
    let call = |(to, status)| Call { to: slice::from_ref(to), request: request(status).into() };
    link.insist(&machines.iter().zip(view.answering.values()).map(call).collect::<Vec<_>>()).await?;
    Ok(founded)
}

/// Waits until every group that has a sound majority serves, and returns the others.
async fn await_leaders(link: &Link, founded: &Roster) -> Attempt<(View, BTreeSet<GroupId>)> {
    await_view(link, founded, |view| {
        let lost = view.groups_without_intact_majority();
        lost.iter().try_for_each(|&group| view.check_one_history(group))?;
        view.check_leaders(&lost).map(|()| lost)
    })
    .await
}

/// Asks the new cluster's machines until all of them answer, and what they say passes `check`.
async fn await_view<T>(
    link: &Link,
    roster: &Roster,
    check: impl Fn(&View) -> Attempt<T>,
) -> Attempt<(View, T)> {
    let deadline = link.now() + PATIENCE;
    loop {
        let view = View::among(roster.clone(), |machine| !roster.is_missing(machine), link).await;
        let silent = view.absent().find(|&machine| !roster.is_missing(machine));
        match silent.map_or_else(|| check(&view), |id| Err(format!("{} does not answer", view.address(id)))) {
            Ok(found) => return Ok((view, found)),
            Err(obstacle) => link.pause(deadline, obstacle).await?,
        }
    }
}

fn present(roster: &Roster) -> Vec<Address> {
    roster.nodes().filter(|(_, entry)| !entry.missing).map(|(_, entry)| entry.address.clone()).collect()
}
