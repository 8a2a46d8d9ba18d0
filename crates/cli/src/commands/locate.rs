//! `rightlink locate`

use bytes::Bytes;
use rightlink_census::path::to_json;
use rightlink_client::{Location, ScanKey};
use rightlink_tree::Fact;

use crate::failure::Result;
use crate::output::{self, list};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// DEPOT/TIME/PARCEL, or only its beginning. The record need not exist
    #[arg(value_parser = ScanKey::parse_bound)]
    key: Bytes,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub async fn run(target: &Target, args: Args) -> Result {
    let location = target.client().await?.locate(args.key).await?;
    if args.json { output::line(to_json(&location)) } else { output::line(to_text(&location)) }
}

fn to_text(Location { path, route }: &Location) -> String {
    let mut rows = vec![["LEVEL", "GROUP", "VERSION", "KEYS"].map(String::from)];
    rows.extend(path.iter().map(|Fact { level, fences, version, group }| {
        [level.0.to_string(), group.to_string(), version.0.to_string(), ScanKey::show_range(fences)]
    }));
    let (group, leader, replicas) = (route.group, &route.leader, list(&route.replicas));
    format!(
        "{}\n\nThe leaf is in group {group}, on {replicas}. Its leader is {leader}.",
        output::table(&rows)
    )
}
