//! `rightlink backup`

mod catalogue;
mod copy;
mod follow;
mod full;
mod headway;
mod hold;
mod links;
mod report;
mod reported;

use indicatif::HumanBytes;
use rightlink_census::Census;
use rightlink_tree::Fences;
use rightlink_wire::{divides_partition, index_keys};

use self::full::{Found, FullCopy};
use self::links::Linker;
use self::report::Reporter;
use crate::archive::prune::prune;
use crate::archive::shares::{Share, Slot};
use crate::archive::view::{Backup, Instant};
use crate::archive::{Entry, Location, Origin, describe_gaps};
use crate::crew::Crew;
use crate::divide;
use crate::failure::{Exit, Result};
use crate::output::{self, count};
use crate::runtime::block_on;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// Add what has changed to the backup in TARGET. If there is none, make it
    #[arg(long, group = "kind")]
    incremental: bool,
    /// Do that every five seconds, until it is interrupted
    #[arg(long, conflicts_with_all = ["partial", "verify", "prune_before"])]
    follow: bool,
    /// Do the I-th of N shares of the work. Other computers do the rest, with the same TARGET
    #[arg(long, value_name = "I/N", conflicts_with_all = ["verify", "prune_before"])]
    share: Option<Share>,
    /// Leave out the ranges that the cluster refuses. If there are any, it lists them and exits with 1
    #[arg(long, group = "kind")]
    partial: bool,
    /// How many ranges to read at once. More is faster, and takes more from the cluster's clients
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=256))]
    parallel: u16,
    /// Only check that TARGET holds a whole and sound backup. Exits with 1 if not. It needs no cluster
    #[arg(long, group = "kind")]
    verify: bool,
    /// Only merge the links from before this time into the full copy, and give up their points. It needs no cluster
    #[arg(long, value_name = "TIME", group = "kind")]
    prune_before: Option<Instant>,
}

pub fn run(target: &Target, args: Args) -> Result {
    target.enter_all_tables();
    let (root, crew) = (args.location.open()?, Crew::new(target, args.parallel));
    if args.verify {
        return output::line(
            Backup::with(&root, |backup| verify(backup, &crew))
                .map_err(|failure| Exit::Negative.because(failure.message))?,
        );
    }
    if let Some(Instant(time)) = args.prune_before {
        let links = count(prune(&root, time, &crew)?, "link");
        let earliest = Instant(Backup::open(&root)?.earliest());
        return output::line(format!("Pruned {links}. The backup's earliest point is {earliest}."));
    }
    if args.follow {
        crate::vigil::keep("Nothing is being backed up.");
    }
    let (census, cuts) = block_on(async {
        let fleet = target.fleet()?;
        target.require_id(&fleet).await?;
        let census = Census::take(&fleet).await?;
        let mut cuts = divide::cuts(&fleet, &census).await;
        // Only a walk that begins before the parcel index is led over it.
        cuts.retain(|cut| !index_keys().contains(cut) && (args.share.is_none() || !divides_partition(cut)));
        Ok((census, cuts))
    })?;
    let crew = crew.among(census.roster.machines.len());
    let continues = args.incremental || args.follow;
    let slot = match args.share {
        Some(share) => root.join(share, census.roster.cluster, &cuts)?,
        None => Slot::whole(&root),
    };
    let (archive, mut reporter) = (&slot.archive, Reporter::new(&root, &slot.archive, &crew));
    archive.claim()?;
    let full = FullCopy {
        slot: &slot,
        continues,
        outlasts_outages: args.follow,
        target,
        census: &census,
        crew: &crew,
    };
    let found = match slot.manifest()? {
        Some(finished) if continues && finished.parts.is_some() => Found::Finished,
        _ => full.begin_or_resume()?,
    };
    let (is_new, was_finished) = (matches!(found, Found::New(_)), matches!(found, Found::Finished));
    let mut needs_no_link = is_new && !args.follow;
    if let Found::New(manifest) | Found::Resumed(manifest) = found {
        let (origin, parts, gaps) = full.finish(manifest, &cuts, args.partial)?;
        // The full copy may have a part of an atomic write, which an increment completes.
        needs_no_link &= !slot.manifest()?.is_some_and(|finished| finished.has_atomic_table());
        if !gaps.is_empty() || needs_no_link && !continues {
            full.release(origin)?;
        }
        require_whole(
            origin,
            &parts,
            describe_gaps(&gaps, slot.manifest()?.and_then(|it| it.tables).as_ref()),
        )?;
        if needs_no_link {
            reporter.require_files()?;
            reporter.report(&target.fleet()?);
        }
        output::line(format!("Finished the {origin}. It holds {}.", contents(&parts)))?;
    }
    if needs_no_link {
        return Ok(());
    }
    let mut linker = Linker::new(archive, target, &census, &crew)?;
    (linker.ends_copy, linker.may_be_partial) = (!continues, args.partial);
    if was_finished {
        linker.warn_of_lapse(&census);
    }
    if args.follow {
        return follow::follow(linker, &root, reporter, target);
    }
    let added = linker.catch_up(full.holds())?;
    if linker.claim().may_have_part_of_atomic_write {
        let problem =
            format!("What has changed is stored, but no snapshot could be read. {}", linker.claim());
        return Err(Exit::Negative.because(problem).and("Run the same command again."));
    }
    if !continues {
        full.release(linker.origin())?;
    }
    reporter.require_files()?;
    reporter.report(&linker.fleet);
    let (records, bytes) = (count(added.records, "record"), HumanBytes(added.bytes));
    let deletes = if added.has_deletes { " and the deletes" } else { "" };
    output::line(format!("Added {records} ({bytes}){deletes} to the {}. {}", linker.origin(), linker.claim()))
}

/// Returns what to say of a backup that is whole and sound.
fn verify(backup: &Backup, crew: &Crew) -> Result<String> {
    let view = backup.view(&Fences::all(), None, crew)?;
    let (origin, parts) = (backup.origin(), view.verify(crew)?);
    require_whole(origin, &parts, backup.describe_gaps(&backup.gaps()))?;
    if let Some(fault) = backup.faults(&view, &Fences::all(), None, crew)?.first() {
        let mut last = backup.0.iter().map(|chain| Ok(chain.is_unclosed_at(&chain.link(chain.last)?)));
        let is_unclosed = last.try_fold(false, |any, is: Result<bool>| Result::Ok(any | is?))?;
        let (state, remedy) = match is_unclosed {
            true => ("lacks its last step", "Run `rightlink backup` for it again."),
            false => ("cannot be restored as it is", "The next `rightlink backup --incremental` mends that."),
        };
        return Err(Exit::Negative
            .because(format!("The {origin} {state}: {fault}"))
            .and(remedy)
            .and(&fault.advice()));
    }
    let verdict = format!("The {origin} is sound. It holds {}.", contents(&parts));
    Ok(match view.claim().filter(|_| backup.has_links()) {
        Some(claim) => {
            format!("{verdict}\n{claim} Its earliest point is {}.", Instant(backup.earliest()))
        }
        None => verdict,
    })
}

/// Fails if the backup leaves keys out, so that no script takes it for a whole one.
fn require_whole(origin: Origin, parts: &[Entry], gaps: Option<String>) -> Result {
    let Some(gaps) = gaps else { return Ok(()) };
    Err(Exit::Negative.because(format!("The {origin} is partial. It holds {}, and {gaps}", contents(parts))))
}

fn contents(parts: &[Entry]) -> String {
    let records = count(parts.iter().map(|part| part.records).sum::<u64>(), "record");
    let bytes = HumanBytes(parts.iter().map(|part| part.bytes).sum());
    format!("{records} ({bytes}) in {}", count(parts.len(), "part"))
}
