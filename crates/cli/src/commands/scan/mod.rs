//! `rightlink scan`

mod backup;
mod parquet;

use rightlink_client::{Client, Rows, ScanError, ScanRange, Selection, Table};

use self::parquet::Parquet;
use crate::failure::{Failure, Result};
use crate::notation::{InTable, KeyForm, Notation};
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
    /// Print the same range, greatest key first
    #[arg(long, conflicts_with_all = ["depots", "since", "until"])]
    reverse: bool,
    /// Fetch and print no values. With --parquet they are empty
    #[arg(long, conflicts_with_all = ["json", "csv"])]
    keys_only: bool,
    #[command(flatten)]
    at: AtOrOwn,
    #[command(flatten)]
    table: InTable,
    #[command(flatten)]
    layout: Layout,
    /// Print a Parquet file, with the columns depot, time, parcel and value, and with key for any other kind of key
    #[arg(long, conflicts_with_all = ["json", "csv"])]
    parquet: bool,
    /// With --parquet, give values as strings, and the keys of a table of bytes too. It fails if one is not UTF-8
    #[arg(long, requires = "parquet")]
    text: bool,
    #[command(flatten)]
    backup: backup::Flags,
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

/// Prints records up to a limit.
struct Printer {
    limit: Option<u64>,
    layout: Layout,
    wants_only_keys: bool,
    /// The lines that have yet to be printed.
    lines: String,
    parquet: Option<Parquet>,
}

pub async fn run(target: &Target, args: Args) -> Result {
    let Args { selection, limit, reverse, keys_only, at, table, mut layout, parquet, text, backup } = args;
    let printer = |table: Option<&Table>, layout: Layout| -> Result<Printer> {
        let parquet = parquet.then(|| Parquet::new(table, text)).transpose()?;
        Ok(Printer { limit, layout, wants_only_keys: keys_only, lines: layout.header(), parquet })
    };
    if let Some(saved) = backup.open(target, table.name())? {
        layout.notation.form = KeyForm::of(saved.table.as_ref());
        let filter = selection.filter(layout.notation)?;
        return saved.print(
            &selection.read(layout.notation)?,
            &filter,
            printer(saved.table.as_ref(), layout)?,
        );
    }
    layout.notation = table.enter(target, layout.notation).await?;
    let filter = selection.filter(layout.notation)?.with_only_keys(keys_only);
    let (selection, printer) = (selection.read(layout.notation)?, printer(target.table(), layout)?);
    let is_one_range = selection.depots.is_none() && selection.since.is_none() && selection.until.is_none();
    let can_resume = !at.is_own() && !parquet;
    let scan = async |client: &Client, selection: Selection| {
        // Reading ahead would be wasted on a few rows.
        if reverse || (limit.is_some() && is_one_range) {
            let (from, to) = (selection.keys.low.into(), selection.keys.high.key().cloned().map(Into::into));
            let mut pages = client.scan(ScanRange { from, to, reverse, limit }).filtered(filter);
            printer.print_pages(async || pages.next_page().await, can_resume).await
        } else {
            let mut export = client.export(selection).filtered(filter);
            printer.print_pages(async || export.next_page().await, can_resume).await
        }
    };
    at.read(target, selection, scan).await
}

impl Printer {
    async fn print_pages(
        mut self,
        mut next_page: impl AsyncFnMut() -> std::result::Result<Option<Rows>, ScanError>,
        can_resume: bool,
    ) -> Result {
        while self.limit != Some(0) {
            let page = next_page().await.map_err(|mut stopped| {
                stopped.rest.limit = self.limit;
                incomplete(stopped, self.layout.notation, can_resume)
            });
            let Some(rows) = page? else { break };
            if !self.print(rows.iter())? {
                break;
            }
        }
        self.finish()
    }

    /// Returns whether more records are wanted.
    fn print<'a>(&mut self, records: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Result<bool> {
        for (key, value) in records.take(self.limit.map_or(usize::MAX, |limit| limit as usize)) {
            self.limit = self.limit.map(|limit| limit - 1);
            match &mut self.parquet {
                Some(parquet) => parquet.write(key, if self.wants_only_keys { &[] } else { value })?,
                None if self.wants_only_keys => {
                    self.lines.extend([&self.layout.notation.show_key(key), "\n"])
                }
                None => self.layout.write(&mut self.lines, key, value),
            }
        }
        let reader =
            self.parquet.as_mut().map_or_else(|| output::write(self.lines.as_bytes()), Parquet::flush)?;
        self.lines.clear();
        Ok(reader == Reader::Present && self.limit != Some(0))
    }

    fn finish(self) -> Result {
        self.parquet.map_or_else(|| output::write(self.lines.as_bytes()).map(drop), Parquet::finish)
    }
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
        Some(cursor) => {
            let flag = if rest.reverse { "--to" } else { "--from" };
            format!("Resume with {limit}{flag} '{}'.", notation.show_bound(cursor))
        }
        None => "Run it again.".into(),
    };
    Failure::from(error).and(&format!("The scan is incomplete and has skipped nothing. {advice}"))
}
