//! `rightlink rewind`

mod room;
mod saved;

use std::path::PathBuf;

use bytes::Bytes;
use rightlink_client::{
    Client, Condition, Difference, Error, FailureKind, Pages, Scan, ScanRange, Selection, SnapshotId,
};
use rightlink_tree::{Fences, Rows};

use self::room::Demand;
use self::saved::Saved;
use crate::bulk::{self, Fate};
use crate::confirm::Consent;
use crate::failure::{Exit, Failure, Result};
use crate::notation::{InTable, Notation};
use crate::output::{self, count, note};
use crate::progress::Progress;
use crate::target::Target;
use crate::time_unit::TimeUnit;

pub const EXAMPLE: &str =
    "Undo a mistaken delete in depot 17:\n  rightlink rewind \"$snapshot\" --from 17 --to 18";

#[derive(clap::Args)]
pub struct Args {
    /// As `rightlink snapshot` printed it
    snapshot: SnapshotId,
    /// The first key: DEPOT, DEPOT/TIME, DEPOT/TIME/PARCEL or plain text [default: the beginning]
    // An empty bound is most likely a script's variable that was never set.
    #[arg(long, value_name = "K", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    from: Option<String>,
    /// The first key to leave alone, written likewise [default: the end]
    #[arg(long, value_name = "K")]
    to: Option<String>,
    /// Also undo the puts. Each record is first saved in FILE, which must be new, and which `import` reads
    #[arg(long, value_name = "FILE")]
    revert_writes: Option<PathBuf>,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    table: InTable,
    #[command(flatten)]
    notation: Notation,
    #[command(flatten)]
    unit: TimeUnit,
}

/// So many keys have been deleted since the snapshot, and so many have a record that it lacks.
#[derive(Default)]
struct Changed {
    deleted: u64,
    written: u64,
}

#[derive(Default)]
struct Tally {
    undone: Changed,
    /// They were written again while the command ran.
    overtaken: u64,
    expired: u64,
}

struct Rewind {
    client: Client,
    snapshot: SnapshotId,
    keys: Fences,
    notation: Notation,
}

pub async fn run(target: &Target, args: Args) -> Result {
    let Args { snapshot, from, to, revert_writes, consent, table, notation, unit } = args;
    let notation = table.enter(target, notation).await?;
    let (from, to) = notation.range(from.as_deref(), to.as_deref(), unit)?;
    let keys = Fences::new(&from, to.as_deref());
    if keys.is_empty() {
        return Err(Exit::BadInput.because("--to must come after --from. Nothing was changed."));
    }
    let rewind = Rewind { client: target.client().await?, snapshot, keys, notation };
    let (changed, demand) = rewind.preview(revert_writes.is_some()).await?;
    let [deleted, written] = [changed.deleted, changed.written].map(|records| count(records, "record"));
    let fate = revert_writes
        .as_ref()
        .map_or("will stay".into(), |path| format!("will be saved in {} and then reverted", path.display()));
    note(format!(
        "Since the snapshot, in {} of {}:\n  {deleted} deleted, which will be brought back\n  {written} written, which {fate}",
        notation.show_range(&rewind.keys),
        target.describe_table()
    ));
    if !table.is_given() && rewind.client.tables().await.is_ok_and(|tables| !tables.is_empty()) {
        note("The other tables were not compared. To rewind one, give --table.");
    }
    if changed.deleted == 0 && (changed.written == 0 || revert_writes.is_none()) {
        return output::line("There is nothing to rewind.");
    }
    if changed.written > 0 && revert_writes.is_none() && target.table().is_some_and(|it| it.kind().is_atomic)
    {
        note(
            "That undoes the deletes of an atomic write and not its puts, so what has moved will be in both places.",
        );
    }
    if let Some(objection) = demand.objection(target).await? {
        return Err(rewind.lack_of_room(&objection).and("Nothing was changed."));
    }
    consent.require()?;

    let mut saved = revert_writes.as_deref().map(Saved::create).transpose()?;
    let mut tally = Tally::default();
    let outcome = rewind.undo_all(saved.as_mut(), &mut tally).await;
    let Tally { undone: Changed { deleted, written }, overtaken, expired } = tally;
    let reverted = revert_writes.iter().map(|_| format!(", and reverted {}", count(written, "record")));
    let report = format!("Brought back {}{}.", count(deleted, "record"), String::from_iter(reverted));
    if overtaken > 0 {
        note(format!("Left {} that changed while this ran.", count(overtaken, "key")));
    }
    if expired > 0 {
        note(bulk::describe_expired(expired));
    }
    match outcome {
        Ok(()) => output::line(report),
        Err(failure) if deleted + written == 0 && failure.exit != Exit::Unknown => Err(failure),
        Err(failure) => {
            let file = if saved.is_some() { ", with another file" } else { "" };
            Err(Exit::Unknown
                .because(format!("{}\n{report} Run it again for the rest{file}.", failure.reason())))
        }
    }
}

/// Returns the keys of a page of differences, less those that have the snapshot's value again.
fn differing(rows: &Rows) -> Result<Vec<(&[u8], Difference<'_>)>> {
    let unpack = |(key, packed)| Some((key, Difference::unpack(packed)?));
    let mut all: Vec<_> = rows
        .iter()
        .map(unpack)
        .collect::<Option<_>>()
        .ok_or_else(|| crate::failure::unexpected("a machine"))?;
    all.retain(|(_, Difference { then, now })| *then != now.map(|(value, _)| value));
    Ok(all)
}

impl Rewind {
    fn differences(&self) -> Pages {
        let Scan { from, to, .. } = Scan::of(&self.keys);
        self.client.differences(self.snapshot, ScanRange { from, to, ..ScanRange::default() })
    }

    async fn next_page(&self, pages: &mut Pages) -> Result<Option<Rows>> {
        match pages.next_page().await.map_err(|stopped| stopped.error) {
            Err(Error::Refused { kind: Some(FailureKind::DiskFull), reason }) => {
                // The history may have gone already, and then no room would help.
                let keys = Selection { keys: self.keys.clone(), ..Selection::default() };
                self.client.at(self.snapshot).count(keys).await?;
                Err(self.lack_of_room(&format!("{}.", &*reason)))
            }
            page => Ok(page?),
        }
    }

    /// The caller must just have read all the keys at the snapshot.
    fn lack_of_room(&self, problem: &str) -> Failure {
        let id = self.snapshot;
        Exit::Refused.because(format!(
            "refused: {problem}\nThe snapshot can still be read. Free some space, add machines, or rewind fewer keys. Or save the \
             records with `rightlink scan --snapshot {id} --json > FILE` and the same --table, --from and --to, make room with \
             `rightlink snapshot release {id}`, and run `rightlink import FILE`, which overwrites what its keys have by then."
        ))
    }

    /// It reads all that the rewind will, so a snapshot that lacks some of the keys changes none.
    async fn preview(&self, reverts_writes: bool) -> Result<(Changed, Demand)> {
        let (mut pages, mut changed, mut demand) =
            (self.differences(), Changed::default(), Demand::default());
        let progress = Progress::begin("Comparing with the snapshot", None);
        while let Some(rows) = self.next_page(&mut pages).await? {
            let differences = differing(&rows)?;
            differences.iter().for_each(|(_, difference)| changed.add(difference));
            let undone = differences.iter().filter(|(_, it)| reverts_writes || it.now.is_none());
            let puts = Vec::from_iter(undone.filter_map(|&(key, it)| Some((key, it.then?))));
            demand.add(&puts, &self.client).await;
            progress.advance(0, rows.len() as u64);
        }
        Ok((changed, demand))
    }

    /// It reverts writes only if there is a place to save them.
    async fn undo_all(&self, mut saved: Option<&mut Saved>, tally: &mut Tally) -> Result {
        let (mut pages, progress) = (self.differences(), Progress::begin("Rewinding", None));
        while let Some(rows) = self.next_page(&mut pages).await? {
            let mut differences = differing(&rows)?;
            match &mut saved {
                Some(saved) => saved.add(&differences, self.notation)?,
                None => differences.retain(|(_, difference)| difference.now.is_none()),
            }
            let records =
                Vec::from_iter(differences.iter().map(|&(key, it)| (key, it.then.unwrap_or_default())));
            let mut failure = None::<Failure>;
            let ended = |index: usize, fate: Result<Fate>| match fate {
                Ok(Fate::Stored) => tally.undone.add(&differences[index].1),
                Ok(Fate::Present) => tally.overtaken += 1,
                Ok(Fate::Expired) => tally.expired += 1,
                Err(next) if next.exit == Exit::Unknown => failure = Some(next),
                Err(next) => _ = failure.get_or_insert(next),
            };
            let undo = async |index: usize| Ok(self.undo(differences[index]).await?);
            bulk::put_all(&records, &Vec::from_iter(0..records.len()), undo, ended).await;
            failure.map_or(Ok(()), Err)?;
            progress.advance(0, records.len() as u64);
        }
        Ok(())
    }

    /// Gives the key what it had at the snapshot, unless it has changed since it was compared.
    async fn undo(
        &self,
        (key, Difference { then, now }): (&[u8], Difference<'_>),
    ) -> std::result::Result<Fate, Error> {
        let key = Bytes::copy_from_slice(key);
        let unchanged = now.map_or(Condition::Absent, |(_, revision)| Condition::Revision(revision));
        let is_written = match then.map(Bytes::copy_from_slice) {
            Some(value) => self.client.put_if(key, value, unchanged).await.map(|revision| revision.is_some()),
            None => self.client.delete_if(key, unchanged).await,
        };
        is_written
            .map(|is_written| if is_written { Fate::Stored } else { Fate::Present })
            .or_else(Fate::after)
    }
}

impl Changed {
    fn add(&mut self, difference: &Difference<'_>) {
        *(if difference.now.is_some() { &mut self.written } else { &mut self.deleted }) += 1;
    }
}
