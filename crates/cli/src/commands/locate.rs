//! `rightlink locate`

use rightlink_census::path::to_json;
use rightlink_client::Location;
use rightlink_tree::Fact;

use crate::failure::Result;
use crate::notation::{InTable, KeyForm, Notation};
use crate::output::{self, list};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// DEPOT/TIME/PARCEL, only its beginning, or plain text. The record need not exist
    key: String,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    table: InTable,
    #[command(flatten)]
    notation: Notation,
}

pub async fn run(target: &Target, args: Args) -> Result {
    let notation = args.table.enter(target, args.notation).await?;
    let key = notation.bound(&args.key)?;
    let location = target.client().await?.locate(key).await?;
    if args.json {
        let plain = Notation { hex: false, ..notation };
        let mut json = to_json(&location, |bound| plain.in_json(bound, Notation::show_bound));
        if notation.form == KeyForm::Bytes {
            for (index, Fact { fences, .. }) in location.path.iter().enumerate() {
                json["path"][index]["low_hex"] =
                    (!fences.low.is_empty()).then(|| hex::encode(&fences.low[..])).into();
                json["path"][index]["high_hex"] = fences.high.key().map(|high| hex::encode(&high[..])).into();
            }
        }
        output::line(json)
    } else {
        output::line(to_text(&location, notation))
    }
}

fn to_text(Location { path, route }: &Location, notation: Notation) -> String {
    let mut rows = vec![["LEVEL", "GROUP", "VERSION", "KEYS"].map(String::from)];
    rows.extend(path.iter().map(|Fact { level, fences, version, group }| {
        [level.0.to_string(), group.to_string(), version.to_string(), notation.show_range(fences)]
    }));
    let (group, leader, replicas) = (route.group, &route.leader, list(&route.replicas));
    format!(
        "{}\n\nThe leaf is in group {group}, on {replicas}. Its leader is {leader}.",
        output::table(&rows)
    )
}
