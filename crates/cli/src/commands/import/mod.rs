//! `rightlink import`
//!
//! The input is put in key order, and stored several stretches at a time, each on machines of its own.

mod csv_head;
mod csv_rows;
mod csv_syntax;
mod fields;
mod ids;
mod json;
mod list;
mod parse;
mod sort;
mod source;
mod stretch;
#[cfg(test)]
mod tests;
mod text;
mod times;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use rightlink_client::{Client, Error, FailureKind, LoadedDepots};
use rightlink_wire::{Fill, TABLE_PREFIX_BYTES, Write};
use tokio::sync::mpsc;

use self::fields::Reading;
use self::ids::WriteIds;
pub use self::list::ids_in;
pub use self::parse::FORMATS;
use self::parse::{BadLine, Input, Parsed};
use self::source::Source;
use self::stretch::{Conflicts, Stretch, stretches};
pub use self::text::Text;
use crate::bulk::{self, Fate, Record};
use crate::failure::{Exit, Failure, Result};
use crate::notation::{InTable, Notation};
use crate::output::{self, count, note};
use crate::patience::{Patience, is_back_pressure};
use crate::progress::Progress;
use crate::target::Target;

/// The stretches that are stored at once. Each has a client and a thread.
pub const LANES: usize = 4;
const BAD_LINES_SHOWN: usize = 10;
/// An import that was shut out leaves the other one at least this long.
const PAUSE_WHEN_SHUT_OUT: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    /// JSON lines or CSV [default: stdin]
    file: Option<PathBuf>,
    #[command(flatten)]
    table: InTable,
    #[command(flatten)]
    reading: Reading,
}

pub async fn run(target: &Target, mut args: Args) -> Result {
    target.addresses()?;
    args.reading.form = args.table.enter(target, Notation::default()).await?.form;
    let mut source = Source::open(args.file.as_deref())?;
    let validated = validate(parse::read(source.read()?, &args.reading).lines);
    if args.reading.may_be_of_a_table() && !args.table.is_given() {
        refuse_if_there_are_tables(target).await?;
    }
    let (total, ascends) = validated?;
    let clients = try_join_all((0..LANES).map(|_| target.client())).await?;

    let (sender, input) = mpsc::channel(1);
    let reader = std::thread::spawn(move || {
        let Input { lines, remark } = parse::read(source.read()?, &args.reading);
        remark.into_iter().for_each(note);
        stretches(lines, ascends, |stretch| sender.blocking_send(stretch).is_ok())
            .map_err(|error| cannot_sort(&error))
    });
    let (progress, patience) = (Progress::begin("Importing", Some(total)), Patience::new(target.timeout));
    let mut tally = store_all(&clients, input, progress.into(), patience.into()).await;
    // The input also seems to end if its reader fails or panics. After a failure here, that thread may be waiting for a pipe.
    if tally.failure.is_none() {
        match reader.join().expect("the input was not read to its end") {
            Ok(bad_line) => tally.bad_line = bad_line,
            Err(failure) => tally.failure = Some((None, failure)),
        }
    }
    tally.conclude(total)
}

/// Keeps a table's export out of the default table, where a forgotten flag would put it.
async fn refuse_if_there_are_tables(target: &Target) -> Result {
    match target.client().await?.tables().await {
        Ok(tables) if tables.is_empty() => Ok(()),
        // A cluster of format 9 has none.
        Err(Error::Invalid { .. }) => Ok(()),
        Ok(_) | Err(Error::Refused { kind: Some(FailureKind::Denied), .. }) => Err(Exit::BadInput.because(
            "the input has records with no `depot`, as the export of a table has. Name their table with --table, or give \
             --table default. Nothing was imported.",
        )),
        Err(error) => Err(error.into()),
    }
}

fn cannot_sort(error: &std::io::Error) -> Failure {
    Exit::Refused.because(format!(
        "cannot sort the input in {}: {error}. Set TMPDIR to a directory with room for it or for 4 GiB, or sort it by key first.",
        std::env::temp_dir().display()
    ))
}

/// Returns the number of records, and whether each has a greater key than the one before.
fn validate(lines: impl Iterator<Item = Parsed>) -> Result<(u64, bool)> {
    let (mut good, mut bad, mut last_key, mut ascends) = (0, 0, None, true);
    for line in lines {
        match line {
            Ok(line) => {
                ascends &= last_key.as_ref().is_none_or(|last| *last < line.key);
                (good, last_key) = (good + 1, Some(line.key));
            }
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
    Ok((good, ascends))
}

/// Begins no stretch after a failure, but waits for those under way, so that the tally is complete.
async fn store_all(
    clients: &[Client],
    mut input: mpsc::Receiver<Stretch>,
    progress: Arc<Progress>,
    patience: Arc<Patience>,
) -> Tally {
    let (mut tally, mut under_way) = (Tally::default(), FuturesOrdered::new());
    let mut depots = LoadedDepots::default();
    for client in clients.iter().cycle() {
        let next = if tally.failure.is_none() { input.recv().await } else { None };
        if let Some(next) = &next {
            depots.note_all(next.lines.iter().map(|line| line.key));
        }
        // Of two lines with one key the later wins, so a stretch that may repeat a key waits for all before it.
        let company = if next.as_ref().is_some_and(|next| !next.must_wait) { LANES - 1 } else { 0 };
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
    if tally.failure.is_none() {
        bulk::place_edges(&clients[0], depots).await;
    }
    tally
}

/// Stores a stretch. If another import shuts this one out, it goes on with the rest under new ids.
async fn store(client: Client, stretch: Stretch, progress: Arc<Progress>, patience: Arc<Patience>) -> Tally {
    let records: Vec<_> = stretch.lines.iter().map(|line| (line.key, line.value)).collect();
    bulk::scatter(&client, &stretch.range, &records).await;
    let (mut left, (first_key, _)) = (Vec::from_iter(0..records.len()), records[0]);
    let mut tally = Tally {
        superseded: stretch.superseded.values().sum(),
        conflicts: stretch.conflicts,
        sections: stretch.must_wait.into(),
        ..Tally::default()
    };
    let mut advanced_at = Instant::now();
    loop {
        let stamp = ids::fresh_stamp(&client, first_key, &patience).await;
        let (used, were_left) = (stamp.as_ref().ok().copied(), left.len());
        match async { WriteIds::reserve(&client, &records, stamp?, &patience).await }.await {
            Ok(ids) => {
                let pass = Pass { client: &client, stretch: &stretch, records: &records, ids: &ids };
                left = pass.store(left, &mut tally, &progress, &patience).await;
            }
            Err(failure) => tally.failure = Some((Some(Place::of(&stretch, left[0])), failure)),
        }
        let Some((_, failure)) = &tally.failure else {
            progress.advance(tally.superseded, 0);
            return tally;
        };
        if left.len() < were_left {
            advanced_at = Instant::now();
        }
        let may_go_on = ids::is_shut_out(failure) && advanced_at.elapsed() < patience.span();
        let Some(used) = used.filter(|_| may_go_on) else { break };
        tokio::time::sleep(PAUSE_WHEN_SHUT_OUT.mul_f64(1.0 + rand::random::<f64>())).await;
        if !ids::has_moved_on(&client, first_key, used).await {
            break;
        }
        tally.failure = None;
    }
    Tally { superseded: 0, ..tally }
}

/// The writes for a stretch that are made under one reservation of ids.
struct Pass<'a> {
    client: &'a Client,
    stretch: &'a Stretch,
    records: &'a [Record<'a>],
    ids: &'a WriteIds,
}

impl Pass<'_> {
    /// Stores the records with these ascending indexes, and returns those that are left after a failure.
    async fn store(
        self,
        wanted: Vec<usize>,
        tally: &mut Tally,
        progress: &Progress,
        patience: &Patience,
    ) -> Vec<usize> {
        let Pass { client, stretch, records, ids } = self;
        let place = |index: usize| Some(Place::of(stretch, index));
        let is_wanted = |index: &usize| wanted.len() == records.len() || wanted.binary_search(index).is_ok();
        let batches = bulk::batches(records, client.current_table().map_or(0, |_| TABLE_PREFIX_BYTES));
        let fill = |number: usize, rows: Fill| {
            if !batches[number].clone().all(|index| is_wanted(&index)) {
                return std::future::ready(Ok(false)).left_future();
            }
            let id = move || Some(ids.of(number, number.saturating_sub(bulk::WINDOW)));
            patience.retry(is_back_pressure, move || client.fill(id(), rows.clone())).right_future()
        };
        let stored = |count| {
            tally.stored += count;
            progress.advance(count, count);
        };
        let (mut left, obstacle) = bulk::fill_all(records, &batches, fill, stored).await;
        left.retain(is_wanted);
        if let Some(error) = obstacle {
            tally.record(place(left[0]), Err(error.into()));
            return left;
        }

        // Outcomes are told in order, so after a failure only later lines are still waiting, and they need not be stored.
        let has_failed = AtomicBool::new(false);
        let may_pass = |kind| is_back_pressure(kind) && !has_failed.load(Relaxed);
        let put = |position: usize| {
            let [place, settled] =
                [position, position.saturating_sub(bulk::WINDOW)].map(|at| batches.len() + left[at]);
            let [key, value] = <[_; 2]>::from(records[left[position]]).map(Bytes::copy_from_slice);
            let attempt = move || {
                client.write(
                    Some(ids.of(place, settled)),
                    Write::Put { key: key.clone(), value: value.clone() },
                )
            };
            patience
                .retry(may_pass, attempt)
                .map(|put| put.map(|()| Fate::Stored).or_else(Fate::after))
                .err_into()
        };
        let mut is_done = vec![false; records.len()];
        let ended = |position: usize, outcome: Result<Fate>| {
            has_failed.fetch_or(outcome.is_err(), Relaxed);
            if matches!(outcome, Ok(Fate::Expired)) {
                let lines = stretch.superseded.get(&left[position]).copied().unwrap_or(0);
                (tally.expired, tally.superseded) = (tally.expired + lines, tally.superseded - lines);
            }
            if outcome.is_ok() {
                is_done[left[position]] = true;
                progress.advance(1, 1);
            }
            tally.record(place(left[position]), outcome);
        };
        bulk::put_all(records, &left, put, ended).await;
        left.retain(|&index| !is_done[index]);
        left
    }
}

/// Where in the input a write belongs.
#[derive(Clone, Copy)]
struct Place {
    line: u64,
    /// Whether every line before it was sent before it.
    is_in_order: bool,
}

impl Place {
    fn of(stretch: &Stretch, index: usize) -> Place {
        Place { line: stretch.lines.get(index).number, is_in_order: stretch.is_in_order }
    }
}

#[derive(Default)]
struct Tally {
    stored: u64,
    /// The lines that were not sent, since a later one has the same key.
    superseded: u64,
    conflicts: Conflicts,
    /// How many parts of the input were put in order separately. Lines of two parts are not compared.
    sections: u64,
    unknown: u64,
    expired: u64,
    first_expired_line: Option<u64>,
    /// The first.
    failure: Option<(Option<Place>, Failure)>,
    bad_line: Option<BadLine>,
}

impl Tally {
    fn record(&mut self, place: Option<Place>, outcome: Result<Fate>) {
        match outcome {
            Ok(Fate::Stored | Fate::Present) => self.stored += 1,
            Ok(Fate::Expired) => self.add(Tally {
                expired: 1,
                first_expired_line: place.map(|place| place.line),
                ..Tally::default()
            }),
            Err(failure) => {
                self.unknown += u64::from(failure.exit == Exit::Unknown);
                self.failure.get_or_insert((place, failure));
            }
        }
    }

    /// Takes in the tally of a later stretch.
    fn add(&mut self, later: Tally) {
        self.stored += later.stored;
        self.superseded += later.superseded;
        self.conflicts.add(later.conflicts);
        self.sections += later.sections;
        self.unknown += later.unknown;
        self.expired += later.expired;
        self.first_expired_line = self.first_expired_line.into_iter().chain(later.first_expired_line).min();
        self.failure = self.failure.take().or(later.failure);
    }

    /// `validated` is the number of records that the input had when it was first read.
    fn conclude(self, validated: u64) -> Result {
        let Some(first) = self.first_expired_line else { return self.report_stored(validated) };
        let left_out = format!("{} The first is on line {first}.", bulk::describe_expired(self.expired));
        self.report_stored(validated).map_err(|failure| failure.and(&left_out))?;
        Err(Exit::Negative.because(left_out))
    }

    fn describe_success(&self) -> String {
        let mut text = format!("Imported {}", count(self.stored, "record"));
        if self.superseded > 0 {
            text += &format!(" from {}. ", count(self.stored + self.superseded, "line"));
            text += &match self.conflicts.first {
                Some((line, replaced)) => format!(
                    "{} replaced an earlier one with the same key and a different value, as line {line} did line {replaced}",
                    count(self.conflicts.lines, "line")
                ),
                None => "The others repeat a key with the same value".into(),
            };
        }
        if self.sections > 1 {
            text += ". The input was sorted in sections of 4 GiB, and a key that is in several counts once for each";
        }
        text + "."
    }

    fn report_stored(self, validated: u64) -> Result {
        let (stored, success) = (count(self.stored + self.superseded, "record"), self.describe_success());
        match (self.failure, &self.bad_line) {
            (None, bad) if validated != self.stored + self.superseded + self.expired || bad.is_some() => Err(Exit::Unknown
                .because(format!("the input changed while it was read. Its first {stored} were imported."))),
            (None, _) => output::line(success),
            (Some((_, failure)), _) if self.stored + self.unknown == 0 => Err(failure),
            (Some((place, failure)), _) => Err(Exit::Unknown.because(format!(
                "{}{}\n{}. Importing the same input again is safe, and shuts out any puts of this run that are still on \
                 their way. With TLS, it shuts out only those that were sent under the same certificate name.",
                place.map(|place| format!("line {}: ", place.line)).unwrap_or_default(),
                failure.reason(),
                match place.is_some_and(|place| place.is_in_order) {
                    true => "Every line before it was imported, and perhaps some after",
                    false => "Some lines may have been imported, in the order of their keys",
                }
            ))),
        }
    }
}

#[test]
fn an_input_that_shrank_after_it_was_validated_is_no_success() {
    let failure = Tally { stored: 9, ..Tally::default() }.conclude(10).unwrap_err();
    assert_eq!(failure.exit, Exit::Unknown);
}
