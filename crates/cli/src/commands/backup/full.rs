//! The full copy with which every backup begins.
//!
//! It is many scans, which between them cover every key. Each begins after the backup did, and so
//! returns every record that was acknowledged before then. A run that resumes the copy promises more, and ends with an increment.
//!
//! With `--partial`, keys that the cluster refuses are left out, and the manifest's parts then have gaps.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Instant, SystemTime};

use rightlink_census::Census;
use rightlink_protocol::Format;
use rightlink_protocol::roster::Roster;
use rightlink_tree::{Fences, Key};

use super::copy::{Copied, Copier, Served};
use super::follow::INTERVAL;
use super::hold::Hold;
use super::links::{RETRY_PAUSE, decode, explain};
use super::{catalogue, contents};
use crate::archive::removals::{Exceptions, Reported};
use crate::archive::revocations::Revocations;
use crate::archive::shares::Slot;
use crate::archive::tables::Tables;
use crate::archive::tip::Tip;
use crate::archive::{Archive, Entry, Manifest, Origin, Reading, Start, gaps_within};
use crate::crew::Crew;
use crate::divide;
use crate::failure::{Exit, Failure, Result};
use crate::output::note;
use crate::progress::Progress;
use crate::runtime::block_on;
use crate::target::Target;
use crate::wall_clock;

pub struct FullCopy<'a> {
    pub slot: &'a Slot,
    /// Whether the command adds to a backup that is finished.
    pub continues: bool,
    /// Whether it tries again for ever, once it has begun.
    pub outlasts_outages: bool,
    pub target: &'a Target,
    pub census: &'a Census,
    pub crew: &'a Crew<'a>,
}

/// What a run has found in the backup's place.
pub enum Found {
    /// Nothing, so all of the backup that it has begun is read after the run began.
    New(Manifest),
    Resumed(Manifest),
    Finished,
}

impl FullCopy<'_> {
    /// Finishes the copy that has this manifest. Returns its parts, and the keys that it left out.
    pub fn finish(
        &self,
        manifest: Manifest,
        cuts: &BTreeSet<Key>,
        partial: bool,
    ) -> Result<(Origin, Vec<Entry>, Vec<Fences>)> {
        let serve = async { Ok(Served::new(self.target.fleet()?, self.census).await) };
        let (origin, served) = (manifest.origin, partial.then(|| block_on(serve)).transpose()?);
        let parts = loop {
            match self.fill(manifest.clone(), cuts, served.as_ref()) {
                Err(failure) if self.outlasts_outages && !self.is_displaced(origin) => {
                    note(format!("Waiting: {} The full copy is not finished.", failure.message));
                    std::thread::sleep(INTERVAL);
                }
                parts => break parts.map_err(|failure| advise(failure, partial))?,
            }
        };
        let gaps = gaps_within(&parts, &self.slot.keys);
        Ok((origin, parts, gaps))
    }

    /// Says whether the place has come to hold another backup.
    fn is_displaced(&self, origin: Origin) -> bool {
        self.slot.archive.look_again();
        matches!(self.slot.archive.manifest(), Ok(Some(other)) if other.origin != origin)
    }

    /// Returns the manifest of the backup that is here, or else of one that it begins. Another run may just have finished either.
    pub fn begin_or_resume(&self) -> Result<Found> {
        let (roster, Slot { archive, keys, .. }) = (&self.census.roster, self.slot);
        // Another run may begin at any moment, so what else is here is looked at first.
        let stranger = archive.occupant()?;
        let occupant = match archive.manifest()? {
            Some(Manifest { origin, parts: None, .. }) if origin.cluster != roster.cluster => {
                Some(format!("an unfinished {origin}, another cluster"))
            }
            Some(begun @ Manifest { origin, parts: None, .. }) if !archive.can_finish(&begun)? => {
                Some(format!("an unfinished {origin}, from before format 9"))
            }
            Some(Manifest { origin, parts: None, start, .. }) => {
                note(format!("Resuming the {origin}."));
                let start = start.map(|start| Start { is_resumed: true, ..start });
                return Ok(Found::Resumed(Manifest { origin, parts: None, start, tables: None }));
            }
            Some(finished) if self.continues || self.is_owed_a_link(&finished)? => {
                return Ok(Found::Finished);
            }
            // To call that success would tell a nightly job that it has tonight's records.
            Some(Manifest { origin, .. }) => {
                Some(format!("a finished {origin}, to which only --incremental adds"))
            }
            None if archive.shares()?.len() > 1 => Some("a shared backup, which takes --share".into()),
            None => stranger.map(|name| format!("`{name}`")),
        };
        if let Some(occupant) = occupant {
            let shown = archive.show();
            return Err(Exit::BadInput.because(format!(
                "{shown} already holds {occupant}. Nothing was changed. Choose an empty place."
            )));
        }
        let retention = roster.settings.retention.as_ref().map(|retention| retention.span);
        let origin = Origin { cluster: roster.cluster, began: SystemTime::now(), retention };
        let begun = self.present_cursor(origin).and_then(|cursor| {
            let start = Start::new(keys.clone(), cursor, origin.began, self.slot.division());
            let exceptions = (roster.format() >= Format::V10).then(Exceptions::default);
            archive.write_manifest(&Manifest {
                origin,
                parts: None,
                start: Some(Start { exceptions, ..start }),
                tables: None,
            })
        });
        match begun {
            Ok(begun) if begun.origin == origin => Ok(Found::New(begun)),
            other => self.release(origin).and(other).and_then(|_| self.begin_or_resume()),
        }
    }

    /// Whether expiry is to wait for the backup. One that is not continued needs that only in case it is resumed.
    pub fn holds(&self) -> bool {
        let roster = &self.census.roster;
        roster.format() >= Format::V10 && (self.continues || roster.has_retention())
    }

    /// Ends the backup's hold, if this run or an earlier one has taken one.
    pub fn release(&self, origin: Origin) -> Result {
        let hold = Hold::of(origin, &self.slot.keys);
        if self.holds() || hold.is_in(&self.census.roster) {
            block_on(async {
                hold.release(&self.target.client().await?).await;
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Says whether a run stopped after finishing this copy, and before the increment that must follow it if it was resumed, or has
    /// atomic tables.
    fn is_owed_a_link(&self, manifest @ Manifest { origin, start, parts, .. }: &Manifest) -> Result<bool> {
        let is_whole = parts.as_ref().is_some_and(|parts| gaps_within(parts, &self.slot.keys).is_empty());
        let was_resumed = start.as_ref().is_some_and(|start| start.is_resumed);
        if !is_whole || !(was_resumed || manifest.has_atomic_table()) {
            return Ok(false);
        }
        let Tip { chain, link: last, .. } = Tip::open(&self.slot.archive)?;
        Ok(last.point.complete_to == origin.began || chain.is_unclosed_at(&last))
    }

    fn present_cursor(&self, origin: Origin) -> Result<Vec<u8>> {
        let (from, to) = (&self.slot.keys.low, self.slot.keys.high.key().map(|high| &high[..]));
        block_on(async {
            let client = self.target.client().await?;
            if self.holds() {
                Hold::of(origin, &self.slot.keys).prepare(None, &client, &self.census.roster).await;
            }
            client.present_cursor(from, to).await.map_err(|error| explain(origin, error))
        })
    }

    /// Copies what the archive lacks, and writes the final manifest. See [`Copier::served`] for `served`.
    fn fill(&self, manifest: Manifest, cuts: &BTreeSet<Key>, served: Option<&Served>) -> Result<Vec<Entry>> {
        let (Slot { archive, keys, .. }, crew, origin) = (self.slot, self.crew, manifest.origin);
        if archive.manifest()?.is_none_or(|found| found.origin != origin) {
            return Err(Exit::BadInput.because(format!("{} no longer holds the {origin}.", archive.show())));
        }
        let (kept, mut unused) = salvage(archive, origin, crew)?;
        let (mut parts, mut readings): (Vec<_>, Vec<_>) = kept.into_iter().unzip();
        let ranges = divide::divide(gaps_within(&parts, keys), cuts);
        // All ranges may be under way at once, so it goes by records. Each is a step when it is read, and again when it is stored.
        let records = self.census.records() as u128 * ranges.len() as u128 / (cuts.len() as u128 + 1);
        let progress = Progress::begin("Copying", 2 * (records as u64).min(self.census.records()));
        let cursor = &decode(&manifest.start.as_ref().expect("it can be finished").cursor)?;
        if self.holds() {
            let (mut hold, roster) = (Hold::of(origin, keys), &self.census.roster);
            block_on(async {
                hold.advance(cursor, &self.target.client().await?, roster).await;
                Ok(())
            })?;
        }
        let confirmed = block_on(self.confirmed_roster())?;
        let copier = Copier { archive, origin, crew, progress, served, cursor, last_table: 0.into() };
        for (part, reading) in
            crew.work(&ranges, async |client, range| copier.copy(client, range).await)?.concat()
        {
            parts.push(part);
            readings.push(reading);
        }
        let last_table = copier.last_table.load(Relaxed);
        drop(copier);
        parts.sort_by(|a, b| a.fences.low.cmp(&b.fences.low));
        assert!(
            served.is_some() || gaps_within(&parts, keys).is_empty(),
            "only a partial backup leaves keys out"
        );
        let roster = block_on(self.current_roster(last_table, confirmed.as_ref(), served.is_some()))?;
        let revocations = Revocations::of(&roster, self.target.credentials()?.as_ref());
        let start = manifest.start.map(|start| conclude(Start { revocations, ..start }, &readings, origin));
        let (start, tables) = (start.transpose()?, Tables::of(&roster));
        let parts = archive
            .write_manifest(&Manifest { origin, parts: Some(parts), start, tables })?
            .parts
            .expect("it is finished");
        _ = archive.remove_partial_files();
        // Only a whole backup makes these useless. A part that was copied again may have got the same name.
        if gaps_within(&parts, keys).is_empty() {
            parts.iter().for_each(|part| _ = unused.remove(&part.checksum));
            unused.into_iter().for_each(|checksum| _ = archive.remove_part(checksum));
        }
        Ok(parts)
    }

    /// Returns the roster if its group confirms it now. The copy can then be finished even if the cluster fails as it ends.
    async fn confirmed_roster(&self) -> Result<Option<Roster>> {
        if self.census.roster.format() < Format::V11 {
            return Ok(None);
        }
        let current = self.target.fleet()?.current_roster(&self.census.roster).await.ok();
        Ok(current.filter(|current| !current.is_in_doubt).map(|current| current.roster))
    }

    /// Does as [`catalogue::current`], through an outage. A roster that is in doubt will do if an earlier one was `confirmed` during
    /// this run, or if the copy `may_be_partial`.
    async fn current_roster(
        &self,
        last_table: u32,
        confirmed: Option<&Roster>,
        may_be_partial: bool,
    ) -> Result<Roster> {
        let (fleet, give_up_at) = (self.target.fleet()?, Instant::now() + self.crew.patience());
        loop {
            let failure = match catalogue::current(
                &fleet,
                confirmed.unwrap_or(&self.census.roster),
                last_table,
            )
            .await
            {
                Ok(current) if !current.is_in_doubt || confirmed.is_some() => return Ok(current.roster),
                Ok(current) if may_be_partial => {
                    note(
                        "Warning: the roster's group is out of reach, so the latest changes of tables and of revoked names may be missing.",
                    );
                    return Ok(current.roster);
                }
                Ok(_) => catalogue::unconfirmed(),
                Err(failure) => failure,
            };
            if Instant::now() >= give_up_at {
                return Err(failure);
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

/// Returns how a backup goes on whose parts were read in this way, and that ends now.
fn conclude(mut start: Start, readings: &[Reading], origin: Origin) -> Result<Start> {
    start.ended = SystemTime::now();
    // The first link must not obey a delete that came before a page was read. The page may have later records.
    let mut cursor = decode(&start.cursor)?;
    for (keys, since) in readings.iter().flat_map(|reading| &reading.after_deletes) {
        cursor.skip_to(keys, *since);
    }
    for keys in readings.iter().flat_map(|reading| &reading.strays) {
        cursor.set_lineage(keys, rightlink_wire::Lineage::UNKNOWN);
    }
    start.cursor = cursor.encode();
    if readings.iter().all(|reading| reading.is_reported) {
        let expired_before = origin.retention.map(|span| wall_clock::now().earlier_by(span));
        start.exceptions.iter_mut().for_each(|exceptions| exceptions.dated_before = expired_before);
        (start.watch, start.reported) =
            (None, Some(Reported { expired: Vec::new(), expired_before, terms: None }));
    }
    Ok(start)
}

fn advise(failure: Failure, partial: bool) -> Failure {
    let failure =
        failure.and("The backup is incomplete. Run the same command again, and it goes on from here.");
    match failure.exit {
        Exit::Refused if !partial => {
            failure.and("To finish it without the ranges that are down, add --partial.")
        }
        _ => failure,
    }
}

/// Returns what earlier runs left that can be kept, in key order, and the checksums of their other parts. Each file is read
/// again rather than trusted.
fn salvage(archive: &Archive, origin: Origin, crew: &Crew) -> Result<(Vec<Copied>, BTreeSet<u128>)> {
    let present = archive.parts_present()?;
    if present.is_empty() {
        return Ok(Default::default());
    }
    let progress = Progress::begin("Checking earlier work", present.len() as u64);
    let read = crew.work_offline(&present, |&checksum| {
        let part = archive.part_unless_damaged(checksum)?;
        let part = part.map(|(part, reading)| (part.origin, (part.entry(checksum), reading)));
        progress.advance(1, part.as_ref().map_or(0, |(_, (entry, _))| entry.records));
        Ok((checksum, part))
    })?;
    let (mut sound, mut unused) = (Vec::new(), BTreeSet::new());
    for (checksum, part) in read {
        match part {
            // Another backup's part is not ours to remove.
            Some((of, _)) if of != origin => {}
            Some((_, (entry, reading))) if reading.is_reported => sound.push((entry, reading)),
            _ => _ = unused.insert(checksum),
        }
    }
    sound.sort_by(|(a, _), (b, _)| a.fences.low.cmp(&b.fences.low));
    let mut kept: Vec<Copied> = Vec::new();
    for (entry, reading) in sound {
        // A part that once read as damaged, and was copied again, may read well now.
        match kept.last() {
            Some((last, _)) if last.fences.overlaps(&entry.fences) => _ = unused.insert(entry.checksum),
            _ => kept.push((entry, reading)),
        }
    }
    drop(progress);
    note(format!("Kept {}.", contents(&Vec::from_iter(kept.iter().map(|(entry, _)| entry.clone())))));
    Ok((kept, unused))
}
