//! `rightlink get`

use std::io::{IsTerminal, stdout};

use crate::failure::{Exit, Result};
use crate::notation::{InTable, Notation};
use crate::output;
use crate::reading_at::At;
use crate::record;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// DEPOT/TIME/PARCEL, such as 17/2027-01-01T08:00:00Z/1Z9, or plain text with no slash
    key: String,
    /// Print the record as JSON, with its revision
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    at: At,
    #[command(flatten)]
    table: InTable,
    #[command(flatten)]
    notation: Notation,
}

pub async fn run(target: &Target, Args { key, json, at, table, notation }: Args) -> Result {
    let notation = table.enter(target, notation).await?;
    let key = notation.key(&key)?;
    let client = at.client(target).await?;
    let not_found = || Exit::Negative.because(format!("not found: {}", notation.show_key(&key)));
    if json {
        let entry = client.lookup(key.clone()).await?.ok_or_else(not_found)?;
        let mut line = String::new();
        record::write_json(&mut line, &key, &entry.value, Some(entry.revision), notation);
        return output::write(line.as_bytes()).map(drop);
    }
    let value = client.get(key.clone()).await?.ok_or_else(not_found)?;
    // A program gets the exact bytes. A terminal would obey the commands among them.
    match notation.hex || stdout().is_terminal() {
        true => output::line(notation.show_value(&value)),
        false => output::write(&[&value[..], b"\n"].concat()).map(drop),
    }
}
