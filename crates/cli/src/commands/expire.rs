//! `rightlink expire`

use std::time::{Duration, UNIX_EPOCH};

use rightlink_client::ScanKey;
use rightlink_tree::Fences;

use crate::confirm::{self, Consent};
use crate::erase::{self, erase};
use crate::failure::Result;
use crate::notation::{InTable, Notation};
use crate::output::note;
use crate::target::Target;
use crate::time_unit::TimeUnit;

#[derive(clap::Args)]
#[command(mut_arg("yes", |flag| flag.help("Do not ask at a terminal, and allow a time in the future")))]
pub struct Args {
    /// The depot. No other is touched
    #[arg(long, alias = "series", value_name = "N")]
    depot: u32,
    /// RFC 3339, a date in UTC or whole microseconds since 1970. Records from exactly this time stay. Without a
    /// terminal, a time in the future needs --yes
    #[arg(long, value_name = "TIME")]
    before: String,
    #[command(flatten)]
    table: InTable,
    #[command(flatten)]
    unit: TimeUnit,
    #[command(flatten)]
    consent: Consent,
}

pub async fn run(target: &Target, Args { depot, before, table, unit, consent }: Args) -> Result {
    table.enter(target, Notation::default()).await?.require_times("`expire`")?;
    let before = unit.bound(&before)?;
    let (from, to) = (ScanKey::bound(depot, None), ScanKey::bound(depot, Some(before)));
    let (range, shown) = (Fences::new(&from, Some(&to)), ScanKey::show(&to));
    erase::require_right(target, &range)?;
    let is_in_future = UNIX_EPOCH.elapsed().unwrap_or_default() < Duration::from_micros(before);
    if is_in_future || confirm::can_ask() {
        let client = target.client().await?;
        note(format!("Every record of depot {depot} before {shown} is to be deleted."));
        if is_in_future {
            note("That time is IN THE FUTURE, so the newest records go too.");
        }
        confirm::show(&client, &range).await;
        consent.require()?;
    }
    erase(target, &range).await?;
    note(format!("Removed the records of depot {depot} before {shown}."));
    Ok(())
}
