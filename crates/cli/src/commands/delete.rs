//! `rightlink delete`

use bytes::Bytes;
use indicatif::ProgressBar;
use rightlink_client::ScanKey;
use rightlink_tree::Fences;

use crate::failure::{Exit, Result};
use crate::output::note;
use crate::target::Target;

#[derive(clap::Args)]
#[command(arg_required_else_help = true)]
pub struct Args {
    /// DEPOT/TIME/PARCEL, such as 17/2027-01-01T08:00:00Z/1Z9
    #[arg(conflicts_with_all = ["from", "to"], required_unless_present_any = ["from", "to"])]
    key: Option<ScanKey>,
    /// Remove a range, from this key on: DEPOT, DEPOT/TIME or DEPOT/TIME/PARCEL [default: the beginning]
    #[arg(long, value_name = "K", value_parser = ScanKey::parse_bound)]
    from: Option<Bytes>,
    /// The first key to keep, written likewise [default: the end]
    #[arg(long, value_name = "K", value_parser = ScanKey::parse_bound)]
    to: Option<Bytes>,
}

pub async fn run(target: &Target, Args { key, from, to }: Args) -> Result {
    if let Some(key) = key {
        return Ok(target.client().await?.delete(key.encode()).await?);
    }
    let from = from.unwrap_or_default();
    let range = Fences::new(&from, to.as_deref());
    if range.is_empty() {
        return Err(Exit::BadInput.because("--to must come after --from. Nothing was removed."));
    }
    clear(target, from, to).await?;
    note(format!("Removed the records in {}.", ScanKey::show_range(&range)));
    Ok(())
}

/// Shows how far it has got, if stderr is a terminal. Nobody counts the records, as they are not read.
pub async fn clear(target: &Target, from: Bytes, to: Option<Bytes>) -> Result {
    let (client, progress) = (target.client().await?, ProgressBar::new_spinner());
    let show = |reached: &[u8]| progress.set_message(format!("removed up to {}", ScanKey::show(reached)));
    let cleared = client.clear_with_progress(from, to, show).await;
    progress.finish_and_clear();
    Ok(cleared?)
}
