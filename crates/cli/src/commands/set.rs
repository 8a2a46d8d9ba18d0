//! `rightlink set`

use std::time::Duration;

use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::roster::ROSTER_GROUP;

use crate::census::{Census, Group};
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
}

pub async fn run(target: &Target, args: Args) -> Result {
    let Change::RepairAfter { duration } = args.change;
    let fleet = target.fleet()?;
    let census = Census::take(&fleet).await?;
    let leader = census.groups().iter().find(|group| group.id == ROSTER_GROUP).and_then(Group::leader);
    // During an election any machine will do, since it passes the request on.
    let machine = leader.or_else(|| census.up().next().map(|status| status.machine));
    let machine = machine.ok_or_else(|| Exit::Refused.because("no machine answers. Nothing was changed."))?;
    fleet.ask(&census.address(machine), AdminRequest::Set(Setting::RepairAfter(duration))).await?;
    note(format!("repair-after is now {}.", humantime::format_duration(duration)));
    Ok(())
}
