//! `rightlink scan`

use bytes::Bytes;
use rightlink_client::{ScanError, ScanKey, ScanRange};

use crate::failure::{Failure, Result};
use crate::output::{self, Reader};
use crate::record::JsonRecord;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The first key to include: DEPOT, DEPOT/TIME or DEPOT/TIME/PARCEL [default: the beginning]
    #[arg(long, value_name = "K", value_parser = ScanKey::parse_bound)]
    from: Option<Bytes>,
    /// The first key to leave out, written likewise [default: the end]
    #[arg(long, value_name = "K", value_parser = ScanKey::parse_bound)]
    to: Option<Bytes>,
    /// Stop after this many records
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Print the same range, greatest key first
    #[arg(long)]
    reverse: bool,
    /// Print JSON lines, which `import` reads. Bytes that are not UTF-8 are also given as key_hex or value_hex
    #[arg(long)]
    json: bool,
}

pub async fn run(target: &Target, Args { from, to, limit, reverse, json }: Args) -> Result {
    let mut pages =
        target.client().await?.scan(ScanRange { from: from.unwrap_or_default(), to, reverse, limit });
    while let Some(rows) = pages.next_page().await.map_err(incomplete)? {
        let text: String = rows.iter().map(|(key, value)| line(key, value, json)).collect();
        if output::write(text.as_bytes())? == Reader::Gone {
            break;
        }
    }
    Ok(())
}

fn line(key: &[u8], value: &[u8], json: bool) -> String {
    if json {
        return serde_json::to_string(&JsonRecord::new(key, value)).expect("it is text and numbers") + "\n";
    }
    // A value must not be able to break the line, or to send the terminal commands.
    match str::from_utf8(value) {
        Ok(text) if !text.contains(char::is_control) => format!("{}\t{text}\n", ScanKey::show(key)),
        _ => format!("{}\t{}\n", ScanKey::show(key), value.escape_ascii()),
    }
}

fn incomplete(ScanError { error, rest }: ScanError) -> Failure {
    let mut failure = Failure::from(error);
    if let Some(cursor) = rest.cursor().filter(|cursor| !cursor.is_empty()) {
        let (flag, cursor) = (if rest.reverse { "--to" } else { "--from" }, ScanKey::show(cursor));
        failure.message +=
            &format!("\nThe scan is incomplete and has skipped nothing. Resume with {flag} '{cursor}'.");
    }
    failure
}
