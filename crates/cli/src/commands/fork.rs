//! `rightlink fork`: makes a new cluster of survivors that are too few for a recovery.

use rightlink_client::{Binding, ClusterId};
use rightlink_protocol::admin::AdminReply;
use rightlink_protocol::recovery::{ForkPlan, ForkRequest, Procedure, Progress, RecoveryReply, Waivers};
use rightlink_wire::Address;

use super::accept_loss::{self, Driver};
use crate::confirm::Consent;
use crate::failure::{Exit, Result};
use crate::output::{self, list, note};
use crate::target::{self, Target};
use crate::wait;

/// How many machines the printed address names.
const SEEDS: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    /// The survivors, and any empty spares. All must answer [default: those of --cluster that do]
    #[arg(value_name = "ADDR", value_parser = target::address)]
    machines: Vec<Address>,
    /// Go on without what this survivor held at an interrupted run, although it is silent or holds less now
    #[arg(long, value_name = "ADDR", value_parser = target::address)]
    without: Vec<Address>,
    /// Give up the leaves that the last run reported as unreadable, if they still are
    #[arg(long)]
    unreadable: bool,
    /// What becomes of a survivor's conditional writes that may have failed [default: list them, and stop]
    #[arg(long, value_name = "WHAT")]
    doubtful: Option<accept_loss::Choice>,
    /// You attest that this computer's clock is true, although some machine's disagrees
    #[arg(long)]
    trust_clock: bool,
    #[command(flatten)]
    consent: Consent,
}

pub async fn run(
    target: &Target,
    Args { mut machines, without, unreadable, doubtful, trust_clock, consent }: Args,
) -> Result {
    let mut fleet = target.fleet_of(Vec::new())?.bound_by(&Binding::never());
    if machines.is_empty() {
        machines = target.addresses()?;
        let replies = fleet.probe_all(&machines, &ForkRequest::Inspect.into()).await;
        if replies.iter().any(|reply| reply.is_ok()) {
            machines =
                machines.into_iter().zip(replies).filter_map(|(to, reply)| reply.ok().map(|_| to)).collect();
        }
    }
    // A salvage refuses a machine of an earlier release, which would stop the fork halfway.
    accept_loss::require_this_release("a fork", &machines, &fleet)
        .await
        .map_err(|reason| Exit::Refused.because(format!("{reason}. Nothing was changed.")))?;
    let options = accept_loss::options(
        machines,
        Waivers {
            stopped: Vec::new(),
            without,
            unreadable,
            doubtful: doubtful.map(Into::into),
            trusts_clock: trust_clock,
        },
    );
    let mut driver = Driver::new(Procedure::fork(target.cluster_id()?, ClusterId(rand::random()), options));
    while let Some(progress) = driver.next(&fleet).await? {
        match progress {
            Progress::ForkPlanned(plan) => {
                show_plan(&plan);
                consent.require()?;
                // The machines are about to refuse the old id, and the new one is void unless this run ends.
                driver.if_unfinished = format!(
                    "Until the fork has ended, the way on is to run it again. `rightlink status --cluster {}`, with no \
                     cluster's id, says what it needs.",
                    seeds(&plan.present)
                );
                note(&driver.if_unfinished);
            }
            Progress::Entered(cluster) => fleet = fleet.bound_by(&Binding::to(cluster)),
            Progress::Forked { cluster, machines } => {
                wait::let_good_news_spread().await;
                note(
                    "The new cluster serves every key. Give its address to every client and proxy, and to each node's \
                     --join, and take --leave-cluster out of the nodes' settings. A machine that was left behind can join \
                     it only with an empty directory.",
                );
                output::line(format!("export RIGHTLINK_CLUSTER={cluster}@{}", seeds(&machines)))?;
            }
            _ => {}
        }
    }
    Ok(())
}

/// Returns the newest of the clusters that these machines are in, if only an interrupted fork has parted them.
pub(super) async fn unfinished_among(target: &Target) -> Result<Option<ClusterId>> {
    let fleet = target.fleet_of(Vec::new())?.bound_by(&Binding::never());
    let replies = fleet.probe_all(&target.addresses()?, &ForkRequest::Inspect.into()).await;
    let candidate = |reply| match reply {
        Ok(AdminReply::Recovery(RecoveryReply::Candidate(candidate))) => Some(candidate),
        _ => None,
    };
    let found: Vec<_> = replies.into_iter().filter_map(candidate).collect();
    let newest = found.iter().max_by_key(|candidate| candidate.edition);
    Ok(newest
        .filter(|newest| {
            newest.may_leave.is_some() && found.iter().all(|other| other.may_leave == newest.may_leave)
        })
        .and_then(|newest| newest.cluster()))
}

fn seeds(machines: &[Address]) -> String {
    machines[..machines.len().min(SEEDS)].join(",")
}

fn show_plan(ForkPlan { old, present, left_behind, lost }: &ForkPlan) {
    note("Plan:");
    note(format!(
        "  Make a new cluster, with a new id, of {}. Clients of cluster {old} cannot reach it.",
        list(present)
    ));
    if !left_behind.is_empty() {
        note(format!(
            "  Leave behind {}. If they return, they may go on serving the old cluster.",
            list(left_behind)
        ));
    }
    if present.len() == 1 {
        note(
            "  A cluster of one machine cannot grow. To avoid that, start two spares with --leave-cluster, on empty \
             directories, and name them too.",
        );
    }
    accept_loss::show_losses(lost, true);
    note("  Keep every other group as it is. You attest that none of these disks is an old copy.");
}
