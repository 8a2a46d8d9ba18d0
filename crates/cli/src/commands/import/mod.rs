//! `rightlink import`

mod parse;
mod source;

use std::collections::HashSet;
use std::path::PathBuf;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use indicatif::{ProgressBar, ProgressStyle};
use rightlink_client::Client;
use tokio::sync::mpsc;

pub use self::parse::FORMATS;
use self::parse::{BadLine, Line, Parsed};
use self::source::Source;
use crate::failure::{Exit, Failure, Result};
use crate::output::{self, count, note};
use crate::target::Target;

/// The writes that are in flight at once, by number and by size.
const WINDOW: usize = 1024;
const WINDOW_BYTES: usize = 4 << 20;
const BAD_LINES_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// JSON lines or CSV [default: stdin]
    file: Option<PathBuf>,
}

pub async fn run(target: &Target, args: Args) -> Result {
    target.addresses()?;
    let mut source = Source::open(args.file.as_deref())?;
    let total = source.preview(|input| validate(parse::lines(input)))?;
    let client = target.client().await?;

    let (sender, lines) = mpsc::channel(WINDOW);
    std::thread::spawn(move || parse::lines(source.read()).try_for_each(|line| sender.blocking_send(line)));
    let progress = progress_bar(total);
    let mut tally = Tally::default();
    store(&client, lines, &mut tally, &progress).await;
    progress.finish_and_clear();
    tally.conclude()
}

/// Returns the number of records.
fn validate(lines: impl Iterator<Item = Parsed>) -> Result<u64> {
    let (mut good, mut bad) = (0, 0);
    for line in lines {
        match line {
            Ok(_) => good += 1,
            Err(line) => {
                bad += 1;
                if bad <= BAD_LINES_SHOWN {
                    note(line);
                }
            }
        }
    }
    if bad > 0 {
        let bad = count(bad, "bad line");
        return Err(Exit::BadInput.because(format!("the input has {bad}. Nothing was imported.")));
    }
    Ok(good)
}

/// Stops sending at the first failure, but waits for what was sent, so that the tally is complete.
async fn store(
    client: &Client,
    mut lines: mpsc::Receiver<Parsed>,
    tally: &mut Tally,
    progress: &ProgressBar,
) {
    let mut window = FuturesOrdered::new();
    let (mut keys, mut bytes) = (HashSet::new(), 0);
    let mut next: Option<Line> = None;
    let mut is_reading = true;
    loop {
        // Writes in flight may be applied in any order, so a repeated key waits for its earlier write.
        let has_room = window.len() < WINDOW && bytes < WINDOW_BYTES && tally.failure.is_none();
        if let Some(line) = next.take_if(|line| has_room && !keys.contains(&line.key)) {
            keys.insert(line.key.clone());
            bytes += line.value.len();
            window.push_back(async move { (client.put(line.key.clone(), line.value.clone()).await, line) });
        }
        tokio::select! {
            biased;
            line = lines.recv(), if is_reading && next.is_none() && tally.failure.is_none() => match line {
                Some(Ok(line)) => next = Some(line),
                Some(Err(bad)) => (tally.bad_line, is_reading) = (Some(bad), false),
                None => is_reading = false,
            },
            Some((outcome, line)) = window.next() => {
                keys.remove(&line.key);
                bytes -= line.value.len();
                tally.record(&line, outcome.map_err(Failure::from));
                progress.inc(1);
            }
            else => return,
        }
    }
}

#[derive(Default)]
struct Tally {
    stored: u64,
    unknown: u64,
    /// The first, with its line's number. Every line before it is stored.
    failure: Option<(u64, Failure)>,
    bad_line: Option<BadLine>,
}

impl Tally {
    fn record(&mut self, line: &Line, outcome: Result) {
        match outcome {
            Ok(()) => self.stored += 1,
            Err(failure) => {
                self.unknown += u64::from(failure.exit == Exit::Unknown);
                self.failure.get_or_insert((line.number, failure));
            }
        }
    }

    fn conclude(self) -> Result {
        let stored = count(self.stored, "record");
        match (self.failure, self.bad_line) {
            (None, None) => output::line(format!("Imported {stored}.")),
            (None, Some(bad)) => Err(Exit::BadInput.because(format!(
                "{bad}\nThe input was too long to validate first. The {stored} before that line were imported."
            ))),
            (Some((_, failure)), _) if self.stored + self.unknown == 0 => Err(failure),
            (Some((number, failure)), _) => Err(Exit::Unknown.because(format!(
                "line {number}: {}\nEvery line before it was imported, and perhaps some after. Importing the \
                 same input again is safe.",
                failure.message
            ))),
        }
    }
}

/// Drawn only if stderr is a terminal.
fn progress_bar(total: Option<u64>) -> ProgressBar {
    let (bar, template) = match total {
        Some(total) => (ProgressBar::new(total), "{wide_bar} {human_pos}/{human_len} records, {eta} left"),
        None => (ProgressBar::no_length(), "{spinner} {human_pos} records in {elapsed}"),
    };
    bar.with_style(ProgressStyle::with_template(template).expect("the template is a constant"))
}
