//! `rightlink scan`

use rightlink_client::{Client, Error, FailureKind, Reason, Rows, ScanError, ScanRange, Selection};

use crate::failure::{Failure, Result};
use crate::notation::{InTable, Notation};
use crate::output::{self, Reader};
use crate::reading_at::AtOrOwn;
use crate::target::Target;
use crate::{record, selection};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    selection: selection::Flags,
    /// Stop after this many records
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Print the range of --from and --to, greatest key first. It does not go with --depots, --since or --until
    #[arg(long, conflicts_with_all = ["depots", "since", "until"])]
    reverse: bool,
    #[command(flatten)]
    at: AtOrOwn,
    #[command(flatten)]
    table: InTable,
    #[command(flatten)]
    layout: Layout,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Layout {
    /// Print JSON lines, which `import` reads. Bytes that are not UTF-8 are also given as key_hex or value_hex
    #[arg(long)]
    json: bool,
    /// Print CSV with a header, which `import` reads. What is not plain text is given as key_hex or value_hex instead
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    pub notation: Notation,
}

pub async fn run(target: &Target, Args { selection, limit, reverse, at, table, mut layout }: Args) -> Result {
    layout.notation = table.enter(target, layout.notation).await?;
    let selection = selection.read(layout.notation)?;
    let is_one_range = selection.depots.is_none() && selection.since.is_none() && selection.until.is_none();
    let scan = async |client: &Client, selection: Selection| {
        // Reading ahead would be wasted on a few rows.
        if reverse || (limit.is_some() && is_one_range) {
            let (from, to) = (selection.keys.low.into(), selection.keys.high.key().cloned().map(Into::into));
            let mut pages = client.scan(ScanRange { from, to, reverse, limit });
            print(async || pages.next_page().await, limit, layout, !at.is_own()).await
        } else {
            let mut export = client.export(selection);
            print(async || export.next_page().await, limit, layout, !at.is_own()).await
        }
    };
    at.read(target, selection, scan).await
}

async fn print(
    mut next_page: impl AsyncFnMut() -> std::result::Result<Option<Rows>, ScanError>,
    mut limit: Option<u64>,
    layout: Layout,
    can_resume: bool,
) -> Result {
    let mut text = layout.header();
    while limit != Some(0) {
        let page = next_page().await.map_err(|mut stopped| {
            stopped.rest.limit = limit;
            incomplete(stopped, layout.notation, can_resume)
        });
        let Some(rows) = page? else { break };
        let wanted = limit.map_or(rows.len(), |limit| limit.min(rows.len() as u64) as usize);
        limit = limit.map(|limit| limit - wanted as u64);
        rows.iter().take(wanted).for_each(|(key, value)| layout.write(&mut text, key, value));
        if output::write(text.as_bytes())? == Reader::Gone {
            return Ok(());
        }
        text.clear();
    }
    output::write(text.as_bytes()).map(drop)
}

impl Layout {
    pub fn header(self) -> String {
        if self.csv { format!("{}\n", record::csv_header(self.notation.form)) } else { String::new() }
    }

    /// Appends a line that has nothing which a terminal would obey.
    pub fn write(self, out: &mut String, key: &[u8], value: &[u8]) {
        let Layout { json, csv, notation } = self;
        if json {
            record::write_json(out, key, value, None, notation);
        } else if csv {
            record::write_csv(out, key, value, notation);
        } else {
            out.extend([&notation.show_key(key), "\t", &notation.show_value(value), "\n"]);
        }
    }
}

/// Adds the flags that make the same command print exactly what this one has not.
fn incomplete(ScanError { error, rest }: ScanError, notation: Notation, can_resume: bool) -> Failure {
    let limit = rest.limit.map_or(String::new(), |rows| format!("--limit {rows} "));
    let advice = match rest.cursor().filter(|cursor| can_resume && !cursor.is_empty()) {
        _ if error.is_beyond_snapshot() => "The rest cannot be read at this snapshot.".into(),
        _ if error.why() == Reason::NoSuchTable => "The rest has gone with its table.".into(),
        _ if matches!(error, Error::Refused { kind: Some(FailureKind::Denied), .. }) => return error.into(),
        Some(cursor) => {
            let flag = if rest.reverse { "--to" } else { "--from" };
            format!("Resume with {limit}{flag} '{}'.", notation.show_bound(cursor))
        }
        None => "Run it again.".into(),
    };
    Failure::from(error).and(&format!("The scan is incomplete and has skipped nothing. {advice}"))
}
