//! `rightlink put`

use std::ffi::OsString;

use crate::failure::Result;
use crate::notation::Notation;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// DEPOT/TIME/PARCEL, such as 17/2027-01-01T08:00:00Z/1Z9, or plain text with no slash
    key: String,
    /// Up to 64 KiB. Put -- before a value that begins with a hyphen
    #[arg(allow_negative_numbers = true)]
    value: OsString,
    #[command(flatten)]
    notation: Notation,
}

pub async fn run(target: &Target, Args { key, value, notation }: Args) -> Result {
    let (key, value) = (notation.key(&key)?, notation.value(value)?);
    Ok(target.client().await?.put(key, value).await?)
}
