//! `rightlink expire`

use rightlink_client::ScanKey;

use crate::failure::Result;
use crate::output::note;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The depot. No other is touched
    #[arg(long, value_name = "N")]
    depot: u32,
    /// RFC 3339 or whole microseconds since 1970. Records from exactly this time stay
    #[arg(long, value_name = "TIME", value_parser = ScanKey::parse_time)]
    before: u64,
}

pub async fn run(target: &Target, Args { depot, before }: Args) -> Result {
    let (from, to) = (ScanKey::bound(depot, None), ScanKey::bound(depot, Some(before)));
    super::delete::clear(&target.client().await?, from, Some(to.clone())).await?;
    note(format!("Removed the records of depot {depot} before {}.", ScanKey::show(&to)));
    Ok(())
}
