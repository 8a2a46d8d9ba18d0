//! `rightlink import`
//!
//! Input that is in key order, as `scan --json` prints it, is stored several stretches at a time, each on machines
//! of its own.

mod csv_rows;
mod csv_syntax;
mod fields;
mod ids;
mod json;
mod parse;
mod source;
mod stretch;
#[cfg(test)]
mod tests;
mod text;
mod times;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::try_join_all;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use rightlink_client::Client;
use rightlink_wire::Write;
use tokio::sync::mpsc;

use self::fields::Reading;
use self::ids::WriteIds;
pub use self::parse::FORMATS;
use self::parse::{BadLine, Line, Parsed};
use self::source::Source;
use self::stretch::{Stretch, stretches};
use crate::bulk::{self, Fate};
use crate::failure::{Exit, Failure, Result};
use crate::output::{self, count, note};
use crate::patience::{Patience, is_back_pressure};
use crate::progress::Progress;
use crate::target::Target;

/// The stretches that are stored at once. Each has a client and a thread.
pub const LANES: usize = 4;
const BAD_LINES_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// JSON lines or CSV [default: stdin]
    file: Option<PathBuf>,
    #[command(flatten)]
    reading: Reading,
}

pub async fn run(target: &Target, args: Args) -> Result {
    target.addresses()?;
    let mut source = Source::open(args.file.as_deref())?;
    let total = source.preview(|input| validate(parse::lines(input, &args.reading)))?;
    let clients = try_join_all((0..LANES).map(|_| target.client())).await?;

    let (sender, input) = mpsc::channel(1);
    let reader = std::thread::spawn(move || {
        stretches(parse::lines(source.read(), &args.reading)).try_for_each(|s| sender.blocking_send(s))
    });
    let (progress, patience) = (Progress::begin("Importing", total), Patience::new(target.timeout));
    let tally = store_all(&clients, input, progress.into(), patience.into()).await;
    // The input also seems to end if its reader panics. After a failure, that thread may be waiting for a pipe.
    assert!(tally.failure.is_some() || reader.join().is_ok(), "the input was not read to its end");
    tally.conclude(total)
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

/// Begins no stretch after a failure, but waits for those under way, so that the tally is complete.
async fn store_all(
    clients: &[Client],
    mut input: mpsc::Receiver<Stretch>,
    progress: Arc<Progress>,
    patience: Arc<Patience>,
) -> Tally {
    let (mut tally, mut under_way) = (Tally::default(), FuturesOrdered::new());
    for client in clients.iter().cycle() {
        let next = if tally.failure.is_none() { input.recv().await } else { None };
        // Of two lines with one key the later wins, so a stretch that may repeat a key waits for all before it.
        let company = if next.as_ref().is_some_and(|next| next.own_range.is_some()) { LANES - 1 } else { 0 };
        while under_way.len() > company {
            let stored: Option<std::result::Result<_, _>> = under_way.next().await;
            tally.add(stored.expect("one is under way").expect("storing does not panic"));
        }
        match next {
            Some(next) if tally.failure.is_none() => {
                under_way.push_back(tokio::spawn(store(
                    client.with_patience(patience.span()),
                    next,
                    progress.clone(),
                    patience.clone(),
                )));
            }
            _ if under_way.is_empty() => break,
            _ => {}
        }
    }
    tally
}

async fn store(
    client: Client,
    Stretch { lines, own_range, bad_line }: Stretch,
    progress: Arc<Progress>,
    patience: Arc<Patience>,
) -> Tally {
    let records: Vec<_> = lines.iter().map(|line| (&line.key[..], &line.value[..])).collect();
    if let Some(range) = own_range {
        bulk::scatter(&client, &range, &records).await;
    }
    let mut tally = Tally { bad_line, ..Tally::default() };
    let Some(first) = lines.first() else { return tally };
    let ids = match WriteIds::reserve(&client, &records, &patience).await {
        Ok(ids) => ids,
        Err(failure) => return Tally { failure: Some((first.number, failure)), ..tally },
    };
    // Outcomes are told in order, so after a failure only later lines are still waiting, and they need not be stored.
    let has_failed = AtomicBool::new(false);
    let may_pass = |kind| is_back_pressure(kind) && !has_failed.load(Relaxed);
    let (client, ids, lines) = (&client, &ids, &lines);
    let put = |index: usize| {
        let Line { key, value, .. } = &lines[index];
        let attempt =
            move || client.write(Some(ids.of(index)), Write::Put { key: key.clone(), value: value.clone() });
        patience
            .retry(may_pass, attempt)
            .map(|put| put.map(|()| Fate::Stored).or_else(Fate::after))
            .err_into()
    };
    let ended = |index, outcome: Result<Fate>| {
        has_failed.fetch_or(outcome.is_err(), Relaxed);
        tally.record(&lines[index], outcome);
        progress.advance(1, 1);
    };
    bulk::put_all(&records, put, ended).await;
    tally
}

#[derive(Default)]
struct Tally {
    stored: u64,
    unknown: u64,
    expired: u64,
    first_expired_line: Option<u64>,
    /// The first, with its line's number. Every line before it is stored.
    failure: Option<(u64, Failure)>,
    bad_line: Option<BadLine>,
}

impl Tally {
    fn record(&mut self, line: &Line, outcome: Result<Fate>) {
        match outcome {
            Ok(Fate::Stored | Fate::Present) => self.stored += 1,
            Ok(Fate::Expired) => {
                self.expired += 1;
                self.first_expired_line.get_or_insert(line.number);
            }
            Err(failure) => {
                self.unknown += u64::from(failure.exit == Exit::Unknown);
                self.failure.get_or_insert((line.number, failure));
            }
        }
    }

    /// Takes in the tally of a later stretch.
    fn add(&mut self, later: Tally) {
        self.stored += later.stored;
        self.unknown += later.unknown;
        self.expired += later.expired;
        self.first_expired_line = self.first_expired_line.or(later.first_expired_line);
        self.failure = self.failure.take().or(later.failure);
        self.bad_line = later.bad_line;
    }

    /// `validated` is the number of records that the input had when it was first read, if it was.
    fn conclude(self, validated: Option<u64>) -> Result {
        let Some(first) = self.first_expired_line else { return self.report_stored(validated) };
        let left_out = format!("{} The first is on line {first}.", bulk::describe_expired(self.expired));
        self.report_stored(validated).map_err(|failure| failure.and(&left_out))?;
        Err(Exit::Negative.because(left_out))
    }

    fn report_stored(self, validated: Option<u64>) -> Result {
        let stored = count(self.stored, "record");
        match (self.failure, &self.bad_line) {
            (None, bad) if validated.is_some_and(|validated| validated != self.stored + self.expired || bad.is_some()) => Err(Exit::Unknown
                .because(format!("the input changed while it was read. Its first {stored} were imported."))),
            (None, None) => output::line(format!("Imported {stored}.")),
            (None, Some(bad)) => Err(Exit::BadInput.because(format!(
                "{bad}\nThe input was too long to validate first. The {stored} before that line were imported."
            ))),
            (Some((_, failure)), _) if self.stored + self.unknown == 0 => Err(failure),
            (Some((number, failure)), _) => Err(Exit::Unknown.because(format!(
                "line {number}: {}\nEvery line before it was imported, and perhaps some after. Importing the \
                 same input again is safe, and shuts out any puts of this run that are still on their way. \
                 With TLS, it shuts out only those that were sent under the same certificate name.",
                failure.message
            ))),
        }
    }
}

#[test]
fn an_input_that_shrank_after_it_was_validated_is_no_success() {
    let failure = Tally { stored: 9, ..Tally::default() }.conclude(Some(10)).unwrap_err();
    assert_eq!(failure.exit, Exit::Unknown);
}
