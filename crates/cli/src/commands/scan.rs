//! `rightlink scan`

use rightlink_client::{ScanError, ScanRange};

use crate::failure::{Failure, Result};
use crate::notation::Notation;
use crate::output::{self, Reader};
use crate::record::JsonRecord;
use crate::target::Target;
use crate::time_unit::TimeUnit;

#[derive(clap::Args)]
pub struct Args {
    /// The first key to include: DEPOT, DEPOT/TIME, DEPOT/TIME/PARCEL or plain text [default: the beginning]
    #[arg(long, value_name = "K")]
    from: Option<String>,
    /// The first key to leave out, written likewise [default: the end]
    #[arg(long, value_name = "K")]
    to: Option<String>,
    /// Stop after this many records
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Print the same range, greatest key first
    #[arg(long)]
    reverse: bool,
    /// Print JSON lines, which `import` reads. Bytes that are not UTF-8 are also given as key_hex or value_hex
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    notation: Notation,
    #[command(flatten)]
    unit: TimeUnit,
}

pub async fn run(target: &Target, Args { from, to, limit, reverse, json, notation, unit }: Args) -> Result {
    let from = notation.bound(&unit.settle(&from.unwrap_or_default())?)?;
    let to = to.map(|to| notation.bound(&unit.settle(&to)?)).transpose()?;
    let mut pages = target.client().await?.scan(ScanRange { from, to, reverse, limit });
    while let Some(rows) = pages.next_page().await.map_err(|error| incomplete(error, notation))? {
        let text: String = rows.iter().map(|(key, value)| line(key, value, json, notation)).collect();
        if output::text(&text)? == Reader::Gone {
            break;
        }
    }
    Ok(())
}

fn line(key: &[u8], value: &[u8], json: bool, notation: Notation) -> String {
    if json {
        let record = JsonRecord::new(key, value, notation.hex);
        return serde_json::to_string(&record).expect("it is text and numbers") + "\n";
    }
    format!("{}\t{}\n", notation.show_key(key), notation.show_value(value))
}

/// Adds the flags that make the same command print exactly what this one has not.
fn incomplete(ScanError { error, rest }: ScanError, notation: Notation) -> Failure {
    let limit = rest.limit.map_or(String::new(), |rows| format!("--limit {rows} "));
    let advice = match rest.cursor().filter(|cursor| !cursor.is_empty()) {
        Some(cursor) => {
            let flag = if rest.reverse { "--to" } else { "--from" };
            format!("Resume with {limit}{flag} '{}'.", notation.show_bound(cursor))
        }
        None => "Run it again.".into(),
    };
    Failure::from(error).and(&format!("The scan is incomplete and has skipped nothing. {advice}"))
}
