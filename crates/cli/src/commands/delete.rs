//! `rightlink delete`

use rightlink_client::ScanKey;

use crate::failure::Result;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// DEPOT/TIME/PARCEL, such as 17/2027-01-01T08:00:00Z/1Z9
    key: ScanKey,
}

pub async fn run(target: &Target, Args { key }: Args) -> Result {
    Ok(target.client().await?.delete(key.encode()).await?)
}
