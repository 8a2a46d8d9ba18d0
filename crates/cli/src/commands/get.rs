//! `rightlink get`

use rightlink_client::ScanKey;

use crate::failure::{Exit, Result};
use crate::output;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// DEPOT/TIME/PARCEL, such as 17/2027-01-01T08:00:00Z/1Z9
    key: ScanKey,
}

pub async fn run(target: &Target, Args { key }: Args) -> Result {
    let value = target.client().await?.get(key.encode()).await?;
    let value = value.ok_or_else(|| Exit::Negative.because(format!("not found: {key}")))?;
    output::write(&[&value[..], b"\n"].concat()).map(drop)
}
