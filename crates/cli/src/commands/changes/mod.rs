//! `rightlink changes`

mod local_reader;
mod saver;
mod whole_lines;

use std::fs::TryLockError;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use rightlink_client::{ChangePage, Depots, Selection, Until, Update};
use rightlink_tree::Fences;

use self::saver::{Saver, save};
use crate::failure::{Exit, Result};
use crate::notation::{InTable, Notation};
use crate::output::{self, Reader};
use crate::record;
use crate::target::Target;
use crate::time_unit::TimeUnit;

/// A follower prints a `complete` line once its time has gone on by this much.
const COMPLETE_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    /// The first key to include: DEPOT, DEPOT/TIME, DEPOT/TIME/PARCEL or plain text [default: the beginning]
    #[arg(long, value_name = "K")]
    from: Option<String>,
    /// The first key to leave out, written likewise [default: the end]
    #[arg(long, value_name = "K")]
    to: Option<String>,
    /// Only these depots, such as 3,17,40-49
    #[arg(long, alias = "series", value_name = "LIST")]
    depots: Option<Depots>,
    /// Where the reader's place is kept. If there is no such file, every record is printed
    #[arg(long, value_name = "FILE")]
    cursor: PathBuf,
    /// If there is no such file, print only what changes from now on
    #[arg(long)]
    from_now: bool,
    /// Keep printing changes until interrupted
    #[arg(long)]
    follow: bool,
    /// Print JSON lines as `scan` does, with "revision". A line with "replace" names a range to empty first
    #[arg(long)]
    json: bool,
    /// Print a `delete` line for each deleted key, in place of a `replace` line for that key alone
    #[arg(long)]
    deletes: bool,
    /// Print `complete` lines, each with a time before which every acknowledged change has been printed
    #[arg(long)]
    complete_to: bool,
    #[command(flatten)]
    table: InTable,
    #[command(flatten)]
    notation: Notation,
    #[command(flatten)]
    unit: TimeUnit,
}

pub async fn run(
    target: &Target,
    Args {
        from,
        to,
        depots,
        cursor: path,
        from_now,
        follow,
        json,
        deletes,
        complete_to,
        table,
        notation,
        unit,
    }: Args,
) -> Result {
    let notation = table.enter(target, notation).await?;
    let (from, to) = notation.range(from.as_deref(), to.as_deref(), unit)?;
    let mut ranges = vec![Fences::new(&from, to.as_deref())];
    if depots.is_some() {
        notation.require_times("a selection by depot")?;
        ranges = Selection { depots, ..Selection::between(&from, to.as_deref()) }.ranges();
        if ranges.is_empty() {
            return Err(Exit::BadInput.because("none of those depots lies between --from and --to."));
        }
    }
    let file_error =
        |exit: Exit, error| exit.because(format!("cannot keep the cursor in {}: {error}", path.display()));
    let _lock = saver::lock(&path).map_err(|error| match error {
        TryLockError::Error(error) => file_error(Exit::BadInput, error),
        TryLockError::WouldBlock => {
            Exit::Refused.because(format!("another run is using the cursor in {}.", path.display()))
        }
    })?;
    let cursor = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        Ok(cursor) if cursor.is_empty() => {
            return Err(Exit::BadInput.because(format!(
                "{} is empty, so it holds no cursor. To begin with every record, name a file that does not exist yet.",
                path.display()
            )));
        }
        read => Some(read.map_err(|error| file_error(Exit::BadInput, error))?),
    };
    let until = if follow { Until::Dropped } else { Until::CaughtUp };
    let (client, is_resumed) = (target.client().await?, cursor.is_some());
    let cursor = if from_now && !is_resumed { Some(client.cursor_from_now(&ranges).await?) } else { cursor };
    let mut feed = client.changes_in(&ranges, cursor.as_deref(), until)?;
    let file = whole_lines::SharedFile::open(is_resumed).map_err(|error| {
        Exit::BadInput.because(format!("cannot append to the output's last line: {error}"))
    })?;
    // A cursor that cannot be saved should be found out before anything is printed.
    save(&feed.cursor(), &path).map_err(|error| file_error(Exit::BadInput, error))?;
    let (mut saver, mut is_complete) = (Saver::new(&path, &feed), true);
    let (mut said, mut has_ended) = (None, false);
    while !has_ended {
        let mut out = String::new();
        match feed.next_update().await? {
            Some(Update::Page(page)) if page.is_empty() => {}
            Some(Update::Page(page)) => {
                saver.prepare_for(&page).map_err(|error| file_error(Exit::Unknown, error))?;
                out = lines(&page, json, deletes, notation);
            }
            Some(Update::HeldBack { keys, error }) => {
                output::note(format!("{} is held back: {}", notation.show_range(&keys), error.reason()));
                is_complete = false;
            }
            None => has_ended = true,
        }
        let is_due = |time: &SystemTime| has_ended || said.is_none_or(|said| *time >= said + COMPLETE_EVERY);
        if let Some(time) =
            (complete_to && (follow || has_ended)).then(|| feed.complete_to().filter(is_due)).flatten()
        {
            said = Some(time);
            out += &completion(time, json);
        }
        if !out.is_empty()
            && whole_lines::print(out.as_bytes(), file.as_ref(), |bytes| saver.note_printed(bytes))?
                == Reader::Gone
        {
            return Ok(());
        }
        saver.save_if_due(&feed).map_err(|error| file_error(Exit::Unknown, error))?;
    }
    saver.finish(&feed).map_err(|error| file_error(Exit::Unknown, error))?;
    let advice =
        "Some keys could not be read, and nothing was skipped. Run the same command again for their changes.";
    is_complete.then_some(()).ok_or_else(|| Exit::Refused.because(advice))
}

fn lines(page: &ChangePage, json: bool, deletes: bool, notation: Notation) -> String {
    let removal = |keys| match page.deleted_key(keys).filter(|_| deletes) {
        Some(key) if json => format!(
            "{}\n",
            serde_json::json!({ "delete": notation.in_json(key, Notation::show_key), "key_hex": hex::encode(key) })
        ),
        Some(key) => format!("delete\t{}\n", notation.show_key(key)),
        None => replacement(keys, json, notation),
    };
    let replacements: String = page.replaced.iter().map(removal).collect();
    let mut out = output::printable(&replacements).into_owned();
    for (key, value, revision) in page.entries() {
        if json {
            record::write_json(&mut out, key, value, Some(revision), notation);
        } else {
            out.extend(["put\t", &notation.show_key(key), "\t", &notation.show_value(value), "\n"]);
        }
    }
    out
}

fn completion(time: SystemTime, json: bool) -> String {
    let time = humantime::format_rfc3339_millis(time).to_string();
    if json {
        format!("{}\n", serde_json::json!({ "complete_to": time }))
    } else {
        format!("complete\t{time}\n")
    }
}

fn replacement(keys: &Fences, json: bool, notation: Notation) -> String {
    let show =
        |bound| if json { notation.in_json(bound, Notation::show_bound) } else { notation.show_bound(bound) };
    let (from, to) = (show(&keys.low), keys.high.key().map(|to| show(to)));
    if json {
        let (from_hex, to_hex) = (hex::encode(&keys.low[..]), keys.high.key().map(|to| hex::encode(&to[..])));
        let range = serde_json::json!({ "from": from, "to": to, "from_hex": from_hex, "to_hex": to_hex });
        return format!("{}\n", serde_json::json!({ "replace": range }));
    }
    format!("replace\t{from}\t{}\n", to.unwrap_or_default())
}
