//! `rightlink put`

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use rightlink_client::ScanKey;

use crate::failure::Result;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// DEPOT/TIME/PARCEL, such as 17/2027-01-01T08:00:00Z/1Z9
    key: ScanKey,
    /// Up to 64 KiB. Put -- before a value that begins with a hyphen
    #[arg(allow_negative_numbers = true)]
    value: OsString,
}

pub async fn run(target: &Target, args: Args) -> Result {
    Ok(target.client().await?.put(args.key.encode(), args.value.into_vec()).await?)
}
