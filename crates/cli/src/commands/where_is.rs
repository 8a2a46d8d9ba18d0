//! `rightlink where`

use std::ffi::OsString;

use jiff::Timestamp;
use rightlink_client::Whereabouts;

use super::scan::Layout;
use crate::failure::{Exit, Result};
use crate::output;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The parcel's id, in which \xNN is any byte, as in a key
    parcel: OsString,
    #[command(flatten)]
    layout: Layout,
}

pub async fn run(target: &Target, Args { parcel, layout }: Args) -> Result {
    let parcel = layout.notation.parcel(parcel)?;
    let Whereabouts { scans, gap, .. } = target.client().await?.where_is(parcel).await?;
    let mut text = layout.header();
    scans.iter().for_each(|(key, value)| layout.write(&mut text, key, value));
    output::write(text.as_bytes())?;
    let Some(gap) = gap else { return Ok(()) };
    let until = gap.complete_until.and_then(|micros| Timestamp::from_microsecond(micros as i64).ok());
    let extent = until.map_or("Any scan may be missing.".into(), |until| {
        format!("It has all that was written before {until}.")
    });
    Err(Exit::Refused.because(format!("the answer is partial: {}. {extent}", gap.reason)))
}
