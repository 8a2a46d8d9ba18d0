//! `rightlink get`

use std::io::{IsTerminal, stdout};

use crate::failure::{Exit, Result};
use crate::notation::Notation;
use crate::output;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// DEPOT/TIME/PARCEL, such as 17/2027-01-01T08:00:00Z/1Z9, or plain text with no slash
    key: String,
    #[command(flatten)]
    notation: Notation,
}

pub async fn run(target: &Target, Args { key, notation }: Args) -> Result {
    let key = notation.key(&key)?;
    let value = target.client().await?.get(key.clone()).await?;
    let value =
        value.ok_or_else(|| Exit::Negative.because(format!("not found: {}", notation.show_key(&key))))?;
    // A program gets the exact bytes. A terminal would obey the commands among them.
    match notation.hex || stdout().is_terminal() {
        true => output::line(notation.show_value(&value)),
        false => output::write(&[&value[..], b"\n"].concat()).map(drop),
    }
}
