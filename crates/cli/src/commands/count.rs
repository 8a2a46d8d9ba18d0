//! `rightlink count`

use jiff::Timestamp;
use rightlink_client::{Bucket, Client, Grouping};

use crate::failure::{Failure, Result};
use crate::notation::{InTable, Notation};
use crate::reading_at::AtOrOwn;
use crate::target::Target;
use crate::{output, selection};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    selection: selection::Flags,
    /// Print a line for each depot, or for each hour of each depot, that has records
    #[arg(long, value_name = "WHAT")]
    by: Option<By>,
    /// Print JSON lines with "count", and with "depot" and "hour" as --by asks
    #[arg(long)]
    json: bool,
    /// Print CSV with those columns
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    at: AtOrOwn,
    #[command(flatten)]
    table: InTable,
    #[command(flatten)]
    notation: Notation,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum By {
    #[value(alias = "series")]
    Depot,
    Hour,
}

pub async fn run(target: &Target, Args { selection, by, json, csv, at, table, notation }: Args) -> Result {
    let notation = table.enter(target, notation).await?;
    by.map_or(Ok(()), |_| notation.require_times("--by"))?;
    let [depot, _] = notation.form.field_names();
    let selection = selection.read(notation)?;
    let (grouping, names): (_, &[&str]) = match by {
        None => (Grouping::Total, &[]),
        Some(By::Depot) => (Grouping::Depot, &[depot]),
        Some(By::Hour) => (Grouping::Hour, &[depot, "hour"]),
    };
    let count = async |client: &Client, selection| {
        let counts = client.count_by(selection, grouping).await;
        counts.map_err(|error| Failure::from(error).and("No count is given, since it would be too low."))
    };
    let mut counts = at.read(target, selection, count).await?;
    if by.is_none() {
        counts.entry(Bucket::default()).or_default();
    }
    let mut text = if csv { [names, &["count\n"]].concat().join(",") } else { String::new() };
    for (Bucket { depot, hour }, count) in counts {
        let hour = hour.and_then(|hour| Timestamp::from_microsecond(hour as i64).ok());
        let hour = hour.map(|hour| if json { format!("\"{hour}\"") } else { hour.to_string() });
        let none = if json {
            "null"
        } else if csv {
            ""
        } else {
            "-"
        };
        let fields = [depot.map(|depot| depot.to_string()), hour].map(|field| field.unwrap_or(none.into()));
        let fields = names.iter().copied().zip(fields).chain([("count", count.to_string())]);
        text += &if json {
            format!(
                "{{{}}}\n",
                fields.map(|(name, field)| format!("\"{name}\":{field}")).collect::<Vec<_>>().join(",")
            )
        } else {
            fields.map(|(_, field)| field).collect::<Vec<_>>().join(if csv { "," } else { "\t" }) + "\n"
        };
    }
    output::text(&text).map(drop)
}
