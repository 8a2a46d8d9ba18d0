//! `rightlink upgrade finalize`: survey the machines, have each seal its directory, and then activate the format.
//!
//! It keeps no state of its own. Each step does nothing if it has been done, so a run may be interrupted anywhere.

use std::time::Instant;

use rightlink_census::fleet::for_each;
use rightlink_census::{Fleet, unnamed_callers};
use rightlink_protocol::Format;
use rightlink_protocol::admin::{AdminRequest, UpgradeRequest};

use super::reserved;
use super::survey::Survey;
use crate::confirm::Consent;
use crate::failure::{Exit, Failure, Result};
use crate::output::{count, note};
use crate::target::Target;
use crate::{clocks, wait};

const FORMAT: Format = Format::NEWEST;

#[derive(clap::Args)]
pub struct Args {
    /// Go on although proxies of the last release have called lately. They are refused until they are upgraded
    #[arg(long)]
    shut_out_callers: bool,
    #[command(flatten)]
    consent: Consent,
}

pub async fn run(target: &Target, fleet: &Fleet, survey: Survey, args: Args) -> Result {
    let cluster = survey.roster.cluster;
    if survey.is_finalized() {
        note(format!("Cluster {cluster} is in format {FORMAT} already."));
        return Ok(());
    }
    require_no_obstacle(&survey).map_err(|obstacles| {
        Exit::Refused
            .because(format!("the upgrade cannot be finalized yet.\n{obstacles}\nNothing was changed."))
    })?;
    if survey.roster.format() < FORMAT {
        check_callers(fleet, &survey, args.shut_out_callers).await?;
    }
    if let Some(failure) = check_needs_of_format_10(target, fleet, &survey).await.into_iter().next() {
        return Err(failure.and("Nothing was changed."));
    }
    note(format!(
        "This moves cluster {cluster}, with {}, to format {FORMAT}. Earlier releases can then neither open its \
         directories, join it nor operate it.",
        count(survey.members.len(), "machine")
    ));
    args.consent.require()?;
    finish(target, fleet, survey).await.map_err(|reason| {
        Exit::Unknown.because(format!(
            "the upgrade was interrupted: {reason}\nIt may be too late for any machine to go back. Run the same \
             command again."
        ))
    })?;
    note(format!("Cluster {cluster} is in format {FORMAT}."));
    Ok(())
}

/// Returns what keeps a cluster of format 9 from having revisions and tables.
pub async fn check_needs_of_format_10(target: &Target, fleet: &Fleet, survey: &Survey) -> Vec<Failure> {
    if survey.roster.format() >= Format::V10 {
        return Vec::new();
    }
    let agreement = clocks::require_agreement(&survey.roster, fleet, clocks::LONGEST_WAIT).await;
    [agreement, reserved::require_vacant(target, false).await].into_iter().filter_map(Result::err).collect()
}

/// Lists the recent callers that the new format would refuse, and fails if there are any that may not be shut out.
async fn check_callers(fleet: &Fleet, survey: &Survey, may_shut_out: bool) -> Result {
    let callers = unnamed_callers(fleet, &survey.roster).await?;
    if callers.is_empty() {
        return Ok(());
    }
    let lines: String = callers.iter().map(|caller| format!("\n  {caller}")).collect();
    note(format!("These recent callers are old proxies, so format {FORMAT} refuses them:{lines}"));
    if may_shut_out {
        return Ok(());
    }
    Err(Exit::Refused.because(
        "the upgrade would shut them out. Nothing was changed. Upgrade them and wait ten minutes, or add --shut-out-callers.",
    ))
}

fn require_no_obstacle(survey: &Survey) -> std::result::Result<(), String> {
    let obstacles = survey.obstacles();
    if obstacles.is_empty() { Ok(()) } else { Err(obstacles.join("\n")) }
}

/// Takes a new survey after each step, which also finds a machine that has joined meanwhile.
async fn finish(target: &Target, fleet: &Fleet, mut survey: Survey) -> std::result::Result<(), String> {
    let deadline = Instant::now() + wait::patience(survey.members.len());
    while !survey.is_finalized() {
        require_no_obstacle(&survey)?;
        if Instant::now() > deadline {
            return Err(
                "some machines or groups have yet to follow the roster. See `rightlink status`.".into()
            );
        }
        if survey.roster.format() < Format::V10 && survey.members.iter().all(|member| member.is_sealed()) {
            reserved::require_vacant(target, true).await.map_err(|failure| failure.message)?;
        }
        step(fleet, &survey).await.map_err(|error| format!("{}.", error.reason()))?;
        wait::pause(survey.members.len()).await;
        survey = Survey::take(fleet).await.map_err(|_| "the machines of --cluster no longer answer.")?;
    }
    Ok(())
}

async fn step(fleet: &Fleet, survey: &Survey) -> std::result::Result<(), rightlink_client::Error> {
    let unsealed: Vec<_> = survey.members.iter().filter(|member| !member.is_sealed()).collect();
    if !unsealed.is_empty() && survey.roster.format() < FORMAT {
        let seal = AdminRequest::Upgrade(UpgradeRequest::Seal(FORMAT));
        for reply in for_each(unsealed, |member| fleet.ask(&member.address, seal.clone())).await {
            reply?;
        }
        note("Every directory is sealed.");
    } else if survey.roster.format() < FORMAT {
        fleet.ask_any(AdminRequest::Upgrade(UpgradeRequest::Activate(FORMAT))).await?;
        note("The roster has changed its format, and the groups are following.");
    }
    Ok(())
}
