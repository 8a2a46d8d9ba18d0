//! `rightlink backup`
//!
//! A backup is many scans, which between them cover every key. Each begins after the backup did, and so
//! returns every record that was acknowledged before then. Nothing else is asked of the cluster.
//!
//! With `--partial`, keys that the cluster refuses are left out, and the manifest's parts then have gaps.

mod copy;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::SystemTime;

use indicatif::HumanBytes;
use rightlink_census::Census;
use rightlink_protocol::roster::Roster;
use rightlink_tree::Key;

use self::copy::{Copier, Served};
use crate::archive::{Archive, Entry, Manifest, Origin, describe_gaps, gaps};
use crate::crew::Crew;
use crate::divide;
use crate::failure::{Exit, Failure, Result};
use crate::output::{self, count, note};
use crate::progress::Progress;
use crate::runtime::block_on;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// A new or empty directory on this computer, or one with an unfinished backup
    dir: PathBuf,
    /// Leave out the ranges that the cluster refuses. If there are any, it lists them and exits with 1
    #[arg(long, conflicts_with = "verify")]
    partial: bool,
    /// How many ranges to read at once. More is faster, and takes more from the cluster's clients
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=256))]
    parallel: u16,
    /// Only check that DIR holds a whole and sound backup. Exits with 1 if not. It needs no cluster
    #[arg(long)]
    verify: bool,
}

pub fn run(target: &Target, Args { dir, partial, parallel, verify }: Args) -> Result {
    Archive::check_is_local(&dir)?;
    let crew = Crew::new(target, parallel);
    if verify {
        let verdict = check(&Archive::open(&dir)?, &crew);
        return output::line(verdict.map_err(|failure| Exit::Negative.because(failure.message))?);
    }
    let (cuts, served, census) = block_on(async {
        let fleet = target.fleet()?;
        target.require_id(&fleet).await?;
        let census = Census::take(&fleet).await?;
        let cuts = divide::cuts(&fleet, &census).await;
        let served = if partial { Some(Served::new(fleet, &census).await) } else { None };
        Ok((cuts, served, census))
    })?;
    let archive = Archive::open_to_write(&dir)?;
    let origin = begin_or_resume(&archive, &census.roster)?;
    let parts = fill(&archive, origin, &cuts, served, &crew).map_err(|failure| advise(failure, partial))?;
    require_whole(origin, &parts)?;
    output::line(format!("Finished the {origin}. It holds {}.", contents(&parts)))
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

/// Returns what to say of a backup that is whole and sound.
fn check(archive: &Archive, crew: &Crew) -> Result<String> {
    let (origin, parts) = archive.finished()?;
    archive.verify(&parts, crew, |_| ())?;
    require_whole(origin, &parts)?;
    Ok(format!("The {origin} is sound. It holds {}.", contents(&parts)))
}

/// Fails if the backup leaves keys out, so that no script takes it for a whole one.
fn require_whole(origin: Origin, parts: &[Entry]) -> Result {
    let Some(gaps) = describe_gaps(parts) else { return Ok(()) };
    Err(Exit::Negative.because(format!("The {origin} is partial. It holds {}, and {gaps}", contents(parts))))
}

fn begin_or_resume(archive: &Archive, roster: &Roster) -> Result<Origin> {
    let occupant = match archive.manifest()? {
        Some(Manifest { origin, parts: None }) if origin.cluster == roster.cluster => {
            note(format!("Resuming the {origin}."));
            return Ok(origin);
        }
        Some(Manifest { origin, parts: None }) => Some(format!("an unfinished {origin}, another cluster")),
        // To call that success would tell a nightly job that it has tonight's records.
        Some(Manifest { origin, .. }) => Some(format!("a finished {origin}")),
        None => archive.occupant()?.map(|name| format!("`{name}`")),
    };
    if let Some(occupant) = occupant {
        let problem =
            format!("the directory already holds {occupant}. Nothing was changed. Choose an empty one.");
        return Err(Exit::BadInput.because(problem));
    }
    let (cluster, retention) =
        (roster.cluster, roster.settings.retention.as_ref().map(|retention| retention.span));
    let origin = Origin { cluster, began: SystemTime::now(), retention };
    archive.write_manifest(&Manifest { origin, parts: None })?;
    Ok(origin)
}

/// Copies what the directory lacks, and writes the final manifest. See [`Copier::served`] for `served`.
fn fill(
    archive: &Archive,
    origin: Origin,
    cuts: &BTreeSet<Key>,
    served: Option<Served>,
    crew: &Crew,
) -> Result<Vec<Entry>> {
    let (mut parts, mut unused) = salvage(archive, origin, crew)?;
    let ranges = divide::divide(gaps(&parts), cuts);
    let progress = Progress::begin("Copying", ranges.len() as u64);
    let copier = Copier { archive, origin, crew, progress, served };
    parts.extend(crew.work(&ranges, async |client, range| copier.copy(client, range).await)?.concat());
    parts.sort_by(|a, b| a.fences.low.cmp(&b.fences.low));
    assert!(copier.served.is_some() || gaps(&parts).is_empty(), "only a partial backup leaves keys out");
    archive.write_manifest(&Manifest { origin, parts: Some(parts.clone()) })?;
    // Only a whole backup makes these useless. A part that was copied again may have got the same name.
    if gaps(&parts).is_empty() {
        parts.iter().for_each(|part| _ = unused.remove(&part.checksum));
        unused.into_iter().for_each(|checksum| _ = archive.remove_part(checksum));
    }
    Ok(parts)
}

/// Returns what earlier runs left that can be kept, in key order, and the checksums of their other parts. Each file is read
/// again rather than trusted.
fn salvage(archive: &Archive, origin: Origin, crew: &Crew) -> Result<(Vec<Entry>, BTreeSet<u128>)> {
    archive.remove_partial_files()?;
    let present = archive.parts_present()?;
    if present.is_empty() {
        return Ok(Default::default());
    }
    let progress = Progress::begin("Checking earlier work", present.len() as u64);
    let read = crew.work_offline(&present, |&checksum| {
        let part = archive.part_unless_damaged(checksum)?.map(|part| (part.origin, part.entry(checksum)));
        progress.advance(1, part.as_ref().map_or(0, |(_, entry)| entry.records));
        Ok((checksum, part))
    })?;
    let (mut sound, mut unused) = (Vec::new(), BTreeSet::new());
    for (checksum, part) in read {
        match part {
            Some((of, entry)) if of == origin => sound.push(entry),
            // Another backup's part is not ours to remove.
            Some(_) => {}
            None => _ = unused.insert(checksum),
        }
    }
    sound.sort_by(|a, b| a.fences.low.cmp(&b.fences.low));
    let mut kept: Vec<Entry> = Vec::new();
    for entry in sound {
        // A part that once read as damaged, and was copied again, may read well now.
        match kept.last() {
            Some(last) if last.fences.overlaps(&entry.fences) => _ = unused.insert(entry.checksum),
            _ => kept.push(entry),
        }
    }
    drop(progress);
    note(format!("Kept {}.", contents(&kept)));
    Ok((kept, unused))
}

fn contents(parts: &[Entry]) -> String {
    let records = count(parts.iter().map(|part| part.records).sum::<u64>(), "record");
    let bytes = HumanBytes(parts.iter().map(|part| part.bytes).sum());
    format!("{records} ({bytes}) in {}", count(parts.len(), "part"))
}
