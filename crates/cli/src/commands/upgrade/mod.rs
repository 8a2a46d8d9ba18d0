//! `rightlink upgrade`

mod finalize;
pub(super) mod reserved;
mod survey;

use rightlink_census::{Fleet, unnamed_callers};
use rightlink_protocol::Format;
use serde_json::{Value, json};

use self::survey::{Member, Survey};
use crate::failure::Result;
use crate::output;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show each machine's release, the cluster's format, and what to do next
    Status {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Move the cluster to the newest format, after which no machine can go back to an earlier release
    ///
    /// Every machine must be up and run this release. The cluster serves meanwhile. It first says what will change,
    /// and asks. If it is interrupted, the same command finishes the work.
    Finalize(finalize::Args),
}

pub async fn run(target: &Target, args: Args) -> Result {
    let fleet = target.fleet()?;
    let survey = Survey::take(&fleet).await?;
    match args.action {
        Action::Status { json: true } => {
            output::line(to_json(&survey, &obstacles(target, &fleet, &survey).await))
        }
        Action::Status { json: false } => {
            output::line(to_text(&survey, &obstacles(target, &fleet, &survey).await))
        }
        Action::Finalize(args) => finalize::run(target, &fleet, survey, args).await,
    }
}

/// Returns a sentence for each thing that `finalize` would stop at.
async fn obstacles(target: &Target, fleet: &Fleet, survey: &Survey) -> Vec<String> {
    let obstacles = survey.obstacles();
    if !obstacles.is_empty() || survey.roster.format() == Format::NEWEST {
        return obstacles;
    }
    let mut obstacles = match unnamed_callers(fleet, &survey.roster).await {
        Ok(callers) => {
            callers.iter().map(|caller| format!("It would shut out a recent caller: {caller}.")).collect()
        }
        Err(error) => {
            vec![format!("The recent callers are not known: {}.", error.reason().trim_end_matches('.'))]
        }
    };
    let unmet = finalize::check_needs_of_format_10(target, fleet, survey).await;
    obstacles.extend(unmet.into_iter().map(|failure| failure.message));
    obstacles
}

fn to_json(survey: &Survey, obstacles: &[String]) -> Value {
    let node = |member: &Member| {
        json!({
            "address": member.address,
            "up": member.formats.is_some(),
            "release": member.status.as_ref().ok().map(|status| &status.release),
            "format": member.formats.map(|formats| formats.writes),
            "newest_format": member.formats.map(|formats| formats.reads.newest),
        })
    };
    json!({
        "cluster": survey.roster.cluster.to_string(),
        "format": survey.roster.format().number(),
        "newest_format": Format::NEWEST.number(),
        "finalized": survey.is_finalized(),
        "can_go_back": !survey.has_begun(),
        "obstacles": obstacles,
        "nodes": survey.members.iter().map(node).collect::<Vec<_>>(),
    })
}

fn to_text(survey: &Survey, obstacles: &[String]) -> String {
    let mut rows = vec![["ADDRESS", "RELEASE", "FORMAT", "READS"].map(String::from)];
    for member in &survey.members {
        let release = match &member.status {
            _ if member.runs_earlier_release() => "earlier".into(),
            Ok(status) => status.release.escape_debug().to_string(),
            Err(_) => "NO ANSWER".into(),
        };
        let [writes, reads] = match member.formats {
            Some(formats) => [formats.writes.to_string(), formats.reads.to_string()],
            None => ["-", "-"].map(String::from),
        };
        rows.push([member.address.to_string(), release, writes, reads]);
    }
    let obstacles: String = obstacles.iter().map(|obstacle| format!("\n! {obstacle}")).collect();
    let verdict = if survey.is_finalized() {
        "That is the newest format."
    } else if survey.has_begun() {
        "`rightlink upgrade finalize` has begun, so no machine can go back. Run it again to finish."
    } else if obstacles.is_empty() {
        "Any machine can still go back. To finish the upgrade, run `rightlink upgrade finalize`."
    } else {
        "Any machine can still go back. `rightlink upgrade finalize` cannot run yet:"
    };
    let (cluster, format) = (survey.roster.cluster, survey.roster.format());
    format!("Cluster {cluster} is in format {format}.\n\n{}\n\n{verdict}{obstacles}", output::table(&rows))
}
