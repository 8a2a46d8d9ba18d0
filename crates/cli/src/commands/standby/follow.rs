//! `rightlink standby follow`
//!
//! It waits out whatever goes wrong with the standby, the store or the first site, and says why it gets no further, both in its output
//! and in the standby's `status`. It ends if the standby is promoted, or if its arguments are wrong.

use std::time::{Duration, Instant};

use rightlink_client::{Reason, ScanKey};
use rightlink_protocol::Format;
use rightlink_protocol::roster::{Role, SiteChange};
use rightlink_tree::Fences;

use super::follower::Follower;
use super::trail::Trail;
use crate::archive::shares::Share;
use crate::archive::{Archive, Location};
use crate::crew::Crew;
use crate::failure::{Exit, Failure, Result};
use crate::output::{self, note};
use crate::site::Site;
use crate::target::Target;
use crate::{bulk, runtime, vigil, wall_clock};

/// How often it looks for the next link, and how long it waits after a failure.
const POLL: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A backup makes a link at least every five seconds, so after this long it asks why there is none.
const STALL: Duration = Duration::from_secs(8);
const REPEAT_AFTER: Duration = Duration::from_secs(60);
const MOST_TROUBLE_CHARS: usize = 480;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// Turn a standby to this backup, as after a recovery at the first site, and compare every record. Only the differences are written
    #[arg(long)]
    refill: bool,
    /// Do the I-th of N shares of the work. Other computers do the rest, and each takes on the work of one that is missing
    #[arg(long, value_name = "I/N")]
    share: Option<Share>,
    /// How many ranges to write at once
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=256))]
    parallel: u16,
}

/// Says what is wrong when that changes, and again now and then.
#[derive(Default)]
struct Complaints(Option<(String, Instant)>);

impl Complaints {
    fn make(&mut self, text: &str) {
        if self.0.as_ref().is_none_or(|(said, at)| said != text || at.elapsed() >= REPEAT_AFTER) {
            note(format!("Waiting: {text}"));
            self.0 = Some((text.into(), Instant::now()));
        }
    }

    /// Repeats an attempt until it succeeds, or fails for its input.
    fn outlast<T>(&mut self, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        loop {
            match attempt() {
                Err(failure) if failure.exit != Exit::BadInput => self.make(&failure.message),
                ended => return ended,
            }
            std::thread::sleep(RETRY_PAUSE);
        }
    }
}

pub fn run(target: &Target, Args { location, refill, share, parallel }: Args) -> Result {
    let (root, crew, runtime) = (&location.open()?, &Crew::new(target, parallel), &runtime::lasting()?);
    vigil::keep("The standby is falling behind.");
    runtime.block_on(async { target.require_id(&target.fleet()?).await })?;
    let mut complaints = Complaints::default();
    let site = complaints.outlast(|| runtime.block_on(Site::connect(target)))?;
    site.roster.require(Format::V10, "a standby").map_err(|problem| Exit::BadInput.because(problem.text))?;
    let trail = complaints.outlast(|| open_when_ready(root))?;
    let mut follower = Follower { site, trail, root, share, generation: None, runtime, target, crew };
    if !complaints.outlast(|| enlist(&mut follower, refill))? {
        return say_promoted(&follower);
    }
    if let Err(failure) = root.note_standby() {
        note(format!(
            "Warning: {}\nThe first site does not know of this standby, and so makes a link only every five seconds.",
            failure.message
        ));
    }
    note(format!(
        "Following cluster {}, by the {}.",
        follower.trail.source.cluster,
        follower.trail.backup.origin()
    ));
    let (mut advanced_at, mut said_point) = (Instant::now(), false);
    loop {
        let stepped = follower.refresh().and_then(|()| follower.step(None));
        match follower.site.roster.site().standby() {
            None => return say_promoted(&follower),
            Some(standby) if !follower.trail.is(&standby.source) => {
                return Err(Exit::BadInput
                    .because(format!("the standby has been turned to {}.", standby.source.place)));
            }
            Some(_) => {}
        }
        let trouble = match stepped {
            Ok(true) => None,
            Ok(false) if advanced_at.elapsed() >= STALL => {
                advanced_at = Instant::now();
                Some(explain_stall(&mut follower))
            }
            Ok(false) => {
                std::thread::sleep(POLL);
                continue;
            }
            // Another follower has got there first.
            Err(Failure { why: Reason::Overtaken, .. }) => continue,
            Err(failure) => Some(Err(failure)),
        };
        let Some(trouble) = trouble else {
            vigil::note_progress();
            advanced_at = Instant::now();
            if let Some(point) = follower.settled_point()
                && (complaints.0.take().is_some() | !std::mem::replace(&mut said_point, true))
            {
                note(format!(
                    "The standby has every write from before {}.",
                    wall_clock::show(point.complete_to)
                ));
            }
            continue;
        };
        let text = trouble.unwrap_or_else(|failure| {
            std::thread::sleep(RETRY_PAUSE);
            reopen(&mut follower);
            failure.message
        });
        complaints.make(&text);
        report(&mut follower, &text);
    }
}

/// Opens the backup. The first site may be making its full copy still, and the store may be out, so no failure is final.
fn open_when_ready(root: &Archive) -> Result<Trail> {
    root.look_again();
    Trail::open(root).map_err(|failure| Failure { exit: Exit::Refused, ..failure })
}

/// Finds the backup's present base, in case the failure came of pruning.
fn reopen(follower: &mut Follower<'_>) {
    if let Ok(trail) = open_when_ready(follower.root)
        && trail.is(&follower.trail.source)
    {
        follower.trail = trail;
    }
}

fn explain_stall(follower: &mut Follower<'_>) -> Result<String> {
    match follower.settled_point().cloned() {
        Some(point) => follower.trail.explain_stall(follower.root, &point),
        None => Err(no_point()),
    }
}

fn no_point() -> Failure {
    Exit::Refused.because("the backup has no consistent point yet. `rightlink backup --follow` makes one, in a cluster of format 10.")
}

/// Has the standby's `status` show the trouble. If that fails, its lag still shows.
fn report(follower: &mut Follower<'_>, text: &str) {
    let trouble = Some(String::from_iter(text.chars().take(MOST_TROUBLE_CHARS)));
    if follower.site.roster.site().standby().is_some_and(|standby| standby.trouble != trouble) {
        _ = follower.change(SiteChange::Trouble(trouble));
    }
}

fn say_promoted(follower: &Follower<'_>) -> Result {
    output::line(format!(
        "Cluster {} has been promoted, and follows no longer.",
        follower.site.roster.cluster
    ))
}

/// Makes the cluster a standby of this backup, unless that could destroy records that nothing else has. It returns `false` if the
/// cluster has taken over from this very backup.
fn enlist(follower: &mut Follower<'_>, refills: bool) -> Result<bool> {
    let refuse = |problem: String| Err(Exit::BadInput.because(problem).and("Nothing was changed."));
    loop {
        follower.refresh()?;
        let (own, theirs) = (follower.site.roster.cluster, follower.trail.source.cluster);
        let site = follower.site.roster.site().clone();
        match &site.role {
            _ if own == theirs => {
                return refuse(format!(
                    "that is a backup of cluster {own} itself. Give --cluster the standby's address."
                ));
            }
            Role::Standby(standby) if follower.trail.is(&standby.source) && !refills => return Ok(true),
            Role::Standby(standby) if !refills => {
                return refuse(format!(
                    "cluster {own} follows another backup, in {}. To make its records those of this one, add --refill, and keep that one.",
                    standby.source.place
                ));
            }
            Role::Paused { .. } => {
                return Err(Exit::Refused.because(format!("cluster {own} is in the middle of a cut-over.")));
            }
            _ => {}
        }
        // A backup that is shared, or has seen a retention lifted, makes points only once it knows of a standby.
        follower.root.note_standby()?;
        let ends = follower.trail.ends().map_err(|failure| Failure { exit: Exit::Refused, ..failure })?;
        let (links, _) = follower.trail.last_point(&ends, None)?.ok_or_else(no_point)?;
        let (point, link) = follower.trail.describe(&links)?;
        let is_later = point.generation > site.generation();
        match &site.role {
            // It was out of reach at the cut-over, and learns of that only now.
            Role::Primary(_) if is_later && link.site.is_some_and(|note| note.predecessor == Some(own)) => {
                follower.change(SiteChange::Retire { to: theirs })?;
                continue;
            }
            Role::Primary(Some(succession)) if succession.source.cluster == theirs => return Ok(false),
            Role::Primary(_) => {
                let first = follower.runtime.block_on(bulk::first_key(&Fences::all(), &follower.site.client));
                if let Some(key) = first.map_err(Crew::failure)? {
                    return refuse(format!(
                        "cluster {own} is not empty: it has a record at {}. A standby must begin empty.",
                        ScanKey::show_key(&key)
                    ));
                }
            }
            Role::Retired { to, .. } if *to != theirs && !refills => {
                return refuse(format!(
                    "cluster {own} gave way to {to}, and this backup is of {theirs}. To follow it all the same, add --refill."
                ));
            }
            Role::Retired { is_saved: false, .. } => {
                return Err(Exit::Refused.because(format!(
                    "cluster {own} has given way, and may have writes that no backup has. Run `rightlink backup TARGET --incremental` \
                     for it, with the backup that it had or a new one."
                )));
            }
            Role::Retired { .. } if !is_later => {
                return Err(Exit::Refused
                    .because(format!("the backup has no point from after cluster {theirs} took over.")));
            }
            Role::Retired { .. } | Role::Standby(_) | Role::Paused { .. } => {}
        }
        if let Some(date) = follower.trail.backup.0.iter().filter_map(|chain| chain.base.dropped_before).max()
        {
            note(format!(
                "Warning: the backup has dropped the records from before {}, so the standby will lack any that the primary still has.",
                wall_clock::show(date)
            ));
        }
        follower.aim(&links, true)?;
        if follower.site.roster.site().standby().is_some_and(|standby| follower.trail.is(&standby.source)) {
            return Ok(true);
        }
    }
}
