//! `rightlink changes`

use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rightlink_client::{ChangePage, Feed, Until, Update};
use rightlink_tree::Fences;
use tempfile::NamedTempFile;

use crate::failure::{Exit, Result};
use crate::notation::Notation;
use crate::output::{self, Reader};
use crate::record;
use crate::target::Target;
use crate::time_unit::TimeUnit;

/// Saving the cursor takes a sync, so it is not done for every page.
const SAVE_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The first key to include: DEPOT, DEPOT/TIME, DEPOT/TIME/PARCEL or plain text [default: the beginning]
    #[arg(long, value_name = "K")]
    from: Option<String>,
    /// The first key to leave out, written likewise [default: the end]
    #[arg(long, value_name = "K")]
    to: Option<String>,
    /// Where the reader's place is kept. If there is no such file, every record is printed
    #[arg(long, value_name = "FILE")]
    cursor: PathBuf,
    /// Keep printing changes until interrupted
    #[arg(long)]
    follow: bool,
    /// Print JSON lines as `scan` does, with "revision". A line with "replace" names a range to empty first
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    notation: Notation,
    #[command(flatten)]
    unit: TimeUnit,
}

pub async fn run(
    target: &Target,
    Args { from, to, cursor: path, follow, json, notation, unit }: Args,
) -> Result {
    let from = notation.bound(&unit.settle(&from.unwrap_or_default())?)?;
    let to = to.map(|to| notation.bound(&unit.settle(&to)?)).transpose()?;
    let file_error =
        |exit: Exit, error| exit.because(format!("cannot keep the cursor in {}: {error}", path.display()));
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
    let mut feed = target.client().await?.changes(&from, to.as_deref(), cursor.as_deref(), until)?;
    // A cursor that cannot be saved should be found out before anything is printed.
    save(&feed.cursor(), &path).map_err(|error| file_error(Exit::BadInput, error))?;
    let (mut saver, mut is_complete) = (Saver::new(&path), true);
    while let Some(update) = feed.next_update().await? {
        match update {
            Update::Page(page) if page.is_empty() => {}
            Update::Page(page) => {
                if output::write(lines(&page, json, notation).as_bytes())? == Reader::Gone {
                    return Ok(());
                }
                saver.has_printed = true;
            }
            Update::HeldBack { keys, error } => {
                output::note(format!("{} is held back: {}", notation.show_range(&keys), error.reason()));
                is_complete = false;
            }
        }
        saver.save_if_due(&feed).map_err(|error| file_error(Exit::Unknown, error))?;
    }
    saver
        .wait()
        .and_then(|()| save(&feed.cursor(), &path))
        .map_err(|error| file_error(Exit::Unknown, error))?;
    let advice =
        "Some keys could not be read, and nothing was skipped. Run the same command again for their changes.";
    is_complete.then_some(()).ok_or_else(|| Exit::Refused.because(advice))
}

/// Saves the cursor on a thread of its own, so that a slow sync holds up no line.
struct Saver {
    path: PathBuf,
    began_at: Instant,
    /// Whether there have been lines since then. An idle follower writes nothing.
    has_printed: bool,
    thread: Option<JoinHandle<io::Result<()>>>,
}

impl Saver {
    fn new(path: &Path) -> Saver {
        Saver { path: path.into(), began_at: Instant::now(), has_printed: false, thread: None }
    }

    fn save_if_due(&mut self, feed: &Feed) -> io::Result<()> {
        if self.thread.as_ref().is_some_and(|thread| !thread.is_finished()) {
            return Ok(());
        }
        self.wait()?;
        if self.has_printed && self.began_at.elapsed() >= SAVE_EVERY {
            let (cursor, path) = (feed.cursor(), self.path.clone());
            let thread = Some(thread::Builder::new().spawn(move || save(&cursor, &path))?);
            *self = Saver { thread, ..Saver::new(&self.path) };
        }
        Ok(())
    }

    fn wait(&mut self) -> io::Result<()> {
        self.thread.take().map_or(Ok(()), |thread| thread.join().expect("saving does not panic"))
    }
}

/// Replaces the file in one step, so that a crash leaves the old cursor or the new one.
fn save(cursor: &[u8], path: &Path) -> io::Result<()> {
    let mut file = NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    file.write_all(cursor)?;
    file.as_file().sync_data()?;
    Ok(file.persist(path).map(drop)?)
}

fn lines(page: &ChangePage, json: bool, notation: Notation) -> String {
    let replacements: String = page.replaced.iter().map(|keys| replacement(keys, json, notation)).collect();
    let mut out = output::printable(&replacements).into_owned();
    for (key, value, revision) in page.entries() {
        if json {
            record::write_json(&mut out, key, value, Some(revision), notation.hex);
        } else {
            out.extend(["put\t", &notation.show_key(key), "\t", &notation.show_value(value), "\n"]);
        }
    }
    out
}

fn replacement(keys: &Fences, json: bool, notation: Notation) -> String {
    let (from, to) = (notation.show_bound(&keys.low), keys.high.key().map(|to| notation.show_bound(to)));
    if json {
        let (from_hex, to_hex) = (hex::encode(&keys.low[..]), keys.high.key().map(|to| hex::encode(&to[..])));
        let range = serde_json::json!({ "from": from, "to": to, "from_hex": from_hex, "to_hex": to_hex });
        return format!("{}\n", serde_json::json!({ "replace": range }));
    }
    format!("replace\t{from}\t{}\n", to.unwrap_or_default())
}
