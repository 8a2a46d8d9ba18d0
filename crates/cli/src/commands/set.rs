//! `rightlink set`

use std::time::Duration;

use rightlink_census::{Census, Fleet, Group};
use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::roster::ROSTER_GROUP;

use crate::failure::{Exit, Result};
use crate::output::note;
use crate::target::{self, Target};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    change: Change,
}

#[derive(clap::Subcommand)]
enum Change {
    /// How long a machine may be down before its replicas are made again elsewhere
    RepairAfter {
        /// Such as 30s or 5m
        #[arg(value_parser = target::duration)]
        duration: Duration,
    },
    /// How old the TIME in a key may get before its record is removed, in every depot. This cannot be undone
    Retention {
        /// Such as 8h, or off
        #[arg(value_parser = retention)]
        duration: Retention,
    },
}

/// `None` is off. The alias keeps `clap` from taking the argument for an optional one.
type Retention = Option<Duration>;

fn retention(text: &str) -> std::result::Result<Retention, String> {
    match text {
        "off" => Ok(None),
        _ => target::duration(text).map(Some).map_err(|problem| format!("{problem}, or off")),
    }
}

pub async fn run(target: &Target, args: Args) -> Result {
    let (setting, name, value) = match args.change {
        Change::RepairAfter { duration } => (Setting::RepairAfter(duration), "repair-after", Some(duration)),
        Change::Retention { duration } => (Setting::Retention(duration), "retention", duration),
    };
    change(&target.fleet()?, setting).await?;
    let value = value.map_or("off".into(), |span| humantime::format_duration(span).to_string());
    note(format!("{name} is now {value}."));
    Ok(())
}

/// Returns the cluster as it was just before.
pub async fn change(fleet: &Fleet, setting: Setting) -> Result<Census> {
    let census = Census::take(fleet).await?;
    let leader = census.groups().iter().find(|group| group.id == ROSTER_GROUP).and_then(Group::leader);
    // During an election any machine will do, since it passes the request on.
    let machine = leader.or_else(|| census.up().next().map(|status| status.machine));
    let machine = machine.ok_or_else(|| Exit::Refused.because("no machine answers. Nothing was changed."))?;
    fleet.ask(&census.address(machine), AdminRequest::Set(setting)).await?;
    Ok(census)
}
