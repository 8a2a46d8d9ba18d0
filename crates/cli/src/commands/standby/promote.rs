//! `rightlink standby promote`
//!
//! A planned cut-over pauses the old site, brings the standby to a point that was read during that pause, retires the old site if the
//! pause still lasts, and only then promotes. So the two never serve at once. A forced one names the successor in the backup, where
//! the old site finds it if it ever runs again.

use std::time::{Duration, Instant};

use rightlink_client::{ClusterAddress, ClusterId, Reason};
use rightlink_protocol::roster::{Role, SiteChange};
use rightlink_wire::Turn;

use super::alone;
use super::follower::Follower;
use super::trail::Trail;
use crate::archive::Location;
use crate::archive::tip::Tip;
use crate::commands::backup::links::{Linker, Pass, Stop};
use crate::commands::backup::rounds;
use crate::crew::Crew;
use crate::failure::{Exit, Failure, Result};
use crate::output::{self, note};
use crate::site::Site;
use crate::target::Target;
use crate::{runtime, wall_clock};

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The old site is paused only once a step of catching up has taken no longer than this.
const QUICK_STEP: Duration = Duration::from_millis(1500);
/// It resumes if its last writes have not reached the standby by then.
const PAUSE_LIMIT: Duration = Duration::from_secs(10);
/// How long a forced cut-over tries to reach the old site.
const KNOCK: Duration = Duration::from_secs(1);
pub const UNCHANGED: &str = "The sites' roles are unchanged.";
const IF_LOST: &str = "If the backup is lost, add --without-backup.";

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("old").required(true).args(["primary", "stopped"])))]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// A planned cut-over: the address of the site that is the primary now
    #[arg(long, value_name = "ID@ADDR,...")]
    primary: Option<ClusterAddress>,
    /// A forced one: your word that the cluster with this id has stopped. If you give its whole address, it is also told, if it answers
    #[arg(long, value_name = "ID", value_parser = id_or_address)]
    stopped: Option<ClusterAddress>,
    /// If a range that was down has held the consistent point back, take the other ranges' later changes too
    #[arg(long, requires = "stopped")]
    latest: bool,
    /// In that case, take over at the consistent point. The later changes stay in the backup, and `standby late-writes` prints them
    #[arg(long, requires = "stopped", conflicts_with = "latest")]
    consistent: bool,
    /// If the backup is lost too, take over at the point that the standby has reached
    #[arg(long, requires = "stopped", conflicts_with_all = ["latest", "consistent"])]
    without_backup: bool,
    /// How many ranges to write at once
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=256))]
    parallel: u16,
}

#[derive(clap::Args)]
pub struct ReinstateArgs {
    /// Your word that the successor with this id has stopped for good. Whatever it has acknowledged is not in this cluster
    #[arg(long, value_name = "ID", value_parser = id_or_address)]
    stopped: ClusterAddress,
}

fn id_or_address(text: &str) -> std::result::Result<ClusterAddress, String> {
    match text.contains('@') {
        true => text.parse(),
        false => Ok(ClusterAddress { id: Some(text.parse()?), ..Default::default() }),
    }
}

pub fn run(target: &Target, args: Args) -> Result {
    let (crew, runtime) = (&Crew::new(target, args.parallel), &runtime::lasting()?);
    runtime.block_on(async { target.require_id(&target.fleet()?).await })?;
    if let Some(old) = args.stopped.as_ref().filter(|_| args.without_backup) {
        return alone::promote(target, old, runtime, crew);
    }
    let (root, site) = (&args.location.open()?, runtime.block_on(Site::connect(target))?);
    let trail = Trail::open(root).map_err(|failure| match args.stopped {
        Some(_) if site.roster.reached().is_some() => failure.and(IF_LOST),
        _ => failure,
    })?;
    let mut follower = Follower { site, trail, root, share: None, generation: None, runtime, target, crew };
    let old = args.primary.as_ref().or(args.stopped.as_ref()).expect("one of them is required");
    let (own, source) = (follower.site.roster.cluster, follower.trail.source.cluster);
    let site = follower.site.roster.site();
    let followed = site.standby().map(|standby| &standby.source).or(site.succession().map(|it| &it.source));
    let problem = match followed {
        _ if old.id != Some(source) || old.standby.is_some() => {
            Some(format!("the backup is of cluster {source}, so name that one alone, with its id."))
        }
        None => Some(format!("cluster {own} is no standby. Give --cluster the standby's address.")),
        Some(followed) if !follower.trail.is(followed) => {
            Some(format!("cluster {own} follows another backup, in {}.", followed.place))
        }
        Some(_) => None,
    };
    problem.map_or(Ok(()), |problem| Err(Exit::BadInput.because(problem).and(UNCHANGED)))?;
    if site.standby().is_some() {
        let old = &target.at(old);
        old.enter_all_tables();
        let done = if args.primary.is_some() {
            planned(&mut follower, old)
        } else {
            forced(&mut follower, old, &args)
        };
        // Another run of this command may have got there first.
        done.or_else(|failure| follower.refresh().ok().filter(|()| is_promoted(&follower)).ok_or(failure))?;
    }
    conclude(&follower)
}

fn is_promoted(follower: &Follower<'_>) -> bool {
    follower.site.roster.site().succession().is_some_and(|succession| follower.trail.is(&succession.source))
}

/// Notes the promotion in the backup, and says what the new primary has.
fn conclude(follower: &Follower<'_>) -> Result {
    let (root, roster) = (follower.root, &follower.site.roster);
    let succession = roster.site().succession().expect("it has been promoted");
    let (point, old) = (&succession.point, succession.source.cluster);
    // A group that is down now takes on its role when it returns.
    _ = follower.runtime.block_on(follower.site.await_turn());
    let noted =
        root.claim_succession(point.generation, roster.cluster).and_then(|_| root.note_promotion(point));
    output::line(match point.closed_in {
        Some(_) => format!("Cluster {} is the primary. It has every write of cluster {old}.", roster.cluster),
        None => format!(
            "Cluster {} is the primary. It has every write that cluster {old} acknowledged before {}.\nIf that cluster runs again, \
             its backup stops it and saves its later writes, which `rightlink standby late-writes` prints.",
            roster.cluster,
            wall_clock::show_exactly(point.complete_to),
        ),
    })?;
    note(
        "It has no backup yet. Begin one with `rightlink backup NEW-TARGET --follow`, which the old site can then follow.",
    );
    noted.map_err(|failure| {
        Failure { exit: Exit::Negative, ..failure }
            .and("The backup does not say so yet. Run the same command again.")
    })
}

/// Takes steps until `is_done`. It waits out failures up to the deadline.
fn persist<'a>(
    follower: &mut Follower<'a>,
    deadline: Instant,
    mut step: impl FnMut(&mut Follower<'a>) -> Result<bool>,
) -> Result {
    loop {
        match follower.refresh().and_then(|()| if is_promoted(follower) { Ok(true) } else { step(follower) })
        {
            Ok(true) => return Ok(()),
            Ok(false) | Err(Failure { why: Reason::Overtaken, .. }) => {}
            Err(failure) if failure.exit == Exit::BadInput || Instant::now() >= deadline => {
                return Err(failure);
            }
            Err(_) => std::thread::sleep(RETRY_PAUSE),
        }
    }
}

/// Brings the standby to these links or beyond, by consistent points as far as there are any.
fn reach(follower: &mut Follower<'_>, links: &[u64], deadline: Instant) -> Result {
    persist(follower, deadline, |follower| {
        let reached = follower.settled_point().map(|point| point.links.clone());
        if reached.as_ref().is_some_and(|reached| reached.iter().zip(links).all(|(own, aim)| own >= aim)) {
            return Ok(true);
        }
        if !follower.step(Some(links))? {
            let reached =
                reached.ok_or_else(|| Exit::Refused.because("the backup has no consistent point."))?;
            follower
                .aim(&Vec::from_iter(reached.iter().zip(links).map(|(own, aim)| *own.max(aim))), false)?;
        }
        Ok(false)
    })
}

/// Makes the standby the primary. A follower may have begun another step meanwhile, which is finished first.
fn take_over(follower: &mut Follower<'_>) -> Result {
    persist(follower, Instant::now() + follower.crew.patience(), |follower| {
        match follower.settled_point().is_some() {
            true => follower.change(SiteChange::Promote).map(|()| is_promoted(follower)),
            false if follower.step(None)? => Ok(false),
            false => Err(Exit::Refused.because("the backup has no consistent point.")),
        }
    })
}

fn require_no_rival(follower: &Follower<'_>, successor: Option<ClusterId>) -> Result {
    match successor.filter(|&other| other != follower.site.roster.cluster) {
        Some(other) => {
            Err(Exit::BadInput.because(format!("cluster {other} has taken over already.")).and(UNCHANGED))
        }
        None => Ok(()),
    }
}

fn forced(follower: &mut Follower<'_>, old: &Target, args: &Args) -> Result {
    let choose = |follower: &mut Follower<'_>| {
        let (ends, roster) = (follower.trail.ends()?, &follower.site.roster);
        let known = roster.target().map(|target| &target.point).or(follower.settled_point());
        let known = known.filter(|point| follower.trail.continues(point)).map(|point| &point.links[..]);
        let none = || Exit::Refused.because("the backup has no consistent point.").and(UNCHANGED);
        let (links, lacks_changes) = follower.trail.last_point(&ends, known)?.ok_or_else(none)?;
        Result::Ok(if lacks_changes && args.latest { (ends, false) } else { (links, lacks_changes) })
    };
    let (links, lacks_changes) = choose(follower)?;
    let (point, _) = follower.trail.describe(&links)?;
    follower.generation = Some(point.generation);
    if lacks_changes && !args.consistent {
        return Err(Exit::Refused
            .because(format!(
                "the backup's last consistent point is {}. It has later changes of some ranges only, as when the others were down.",
                wall_clock::show_exactly(point.complete_to)
            ))
            .and("To take those too, add --latest. To take over at that point, add --consistent.")
            .and(UNCHANGED));
    }
    // The old site is told to stop only if the standby can serve.
    reach(follower, &links, Instant::now() + follower.target.timeout)
        .map_err(|failure| failure.and(UNCHANGED).and(IF_LOST))?;
    follower.runtime.block_on(follower.site.await_turn()).map_err(|failure| failure.and(UNCHANGED))?;
    let own = follower.site.roster.cluster;
    require_no_rival(follower, Some(follower.root.claim_succession(point.generation, own)?))?;
    follower.runtime.block_on(knock(old, point.generation, own));
    let finish = |follower: &mut Follower<'_>| {
        let (links, _) = choose(follower)?;
        reach(follower, &links, Instant::now() + follower.crew.patience())?;
        take_over(follower)
    };
    finish(follower).map_err(|failure| {
        failure.and("The old site may have been told to stop. Run the same command again.")
    })?;
    // A site that was not stopped after all may have added links meanwhile.
    let taken = follower.site.roster.site().succession().map(|it| it.point.links.clone()).unwrap_or_default();
    if follower.trail.ends().is_ok_and(|ends| ends != taken) {
        note(
            "The backup has links after that point. `rightlink standby late-writes` prints any changes that they have.",
        );
    }
    Ok(())
}

/// Tells the old site that it has a successor, if it is still the primary of this generation and answers at once.
pub async fn knock(old: &Target, generation: u16, to: ClusterId) {
    let retire = async {
        old.addresses()?;
        let mut site = Site::connect(old).await?;
        let is_due = site.roster.site().generation() == generation && site.roster.site().is_primary();
        if is_due { site.change(SiteChange::Retire { to }).await.map(|()| true) } else { Ok(false) }
    };
    if let Ok(Ok(true)) = tokio::time::timeout(KNOCK, retire).await {
        note("Warning: the old site was still running, and has been told to stop.");
    }
}

fn planned(follower: &mut Follower<'_>, target: &Target) -> Result {
    let (runtime, own) = (follower.runtime, follower.site.roster.cluster);
    let unchanged = |failure: Failure| failure.and(UNCHANGED);
    let mut old = runtime.block_on(Site::connect(target)).map_err(unchanged)?;
    let generation = old.roster.site().generation();
    follower.generation = Some(generation);
    require_no_rival(follower, follower.root.successor(generation).map_err(unchanged)?)?;
    match old.roster.site().role {
        Role::Paused { to, .. } | Role::Retired { to, .. } => require_no_rival(follower, Some(to))?,
        Role::Standby(_) => {
            return Err(Exit::BadInput
                .because(format!("cluster {} is a standby itself.", old.roster.cluster))
                .and(UNCHANGED));
        }
        Role::Primary(_) => {}
    }
    let crew = &Crew::new(target, follower.crew.workers() as u16);
    let linker = |tip| Ok(Linker::at(tip, target, &old.roster, crew)?.beside_others());
    let tips = follower.trail.backup.0.iter().map(|chain| Tip::glance(&chain.archive));
    let mut linkers = tips.map(|tip| linker(tip?)).collect::<Result<Vec<_>>>().map_err(unchanged)?;

    if old.roster.site().is_primary() {
        // The pause is short only if little is left to do, and if both sites are whole.
        let mut rehearse = |follower: &mut Follower<'_>| {
            let began = Instant::now();
            add_links(follower, &mut linkers, &old, None, began + target.timeout)?;
            let ends = follower.trail.ends()?;
            let Some((links, _)) = follower.trail.last_point(&ends, None)? else { return Ok(Duration::ZERO) };
            reach(follower, &links, Instant::now() + target.timeout).map(|()| began.elapsed())
        };
        let mut last = Duration::MAX;
        while let took = rehearse(follower).map_err(unchanged)?
            && took > QUICK_STEP
            && took + took / 4 < last
        {
            note(format!("Catching up: the last step took {:.1} s.", took.as_secs_f32()));
            last = took;
        }
        runtime.block_on(follower.site.await_turn()).map_err(unchanged)?;
        if is_promoted(follower) {
            return Ok(());
        }
    }
    let paused_at = Instant::now();
    let mut hand_over = || {
        if old.roster.site().is_primary() {
            runtime.block_on(old.change(SiteChange::Pause { to: own, until: Default::default() }))?;
        }
        let (turn, deadline) = (old.roster.turn(), Instant::now() + PAUSE_LIMIT);
        let (Role::Paused { to, .. } | Role::Retired { to, .. }) = old.roster.site().role else {
            return Err(Exit::Refused.because("another command has changed the old site's role meanwhile."));
        };
        require_no_rival(follower, Some(to))?;
        linkers.iter_mut().for_each(|linker| linker.learn(&old.roster));
        let links = add_links(follower, &mut linkers, &old, Some(turn), deadline)?;
        reach(follower, &links, deadline)?;
        if matches!(old.roster.site().role, Role::Paused { .. }) {
            runtime.block_on(old.change(SiteChange::Retire { to: own }))?;
        }
        let is_retired = old.roster.turn() == turn
            && matches!(old.roster.site().role, Role::Retired { to, .. } if to == own);
        is_retired.then_some(()).ok_or_else(|| {
            Exit::Refused.because("the old site's pause ended before its last writes had arrived.")
        })
    };
    if let Err(failure) = hand_over() {
        if matches!(old.roster.site().role, Role::Paused { to, .. } if to == own) {
            _ = runtime.block_on(old.change(SiteChange::Resume));
        }
        return Err(failure.and(match old.roster.site().role {
            Role::Primary(_) => "The old site is still the primary.",
            _ => "The old site may be refusing its clients. Run the same command again.",
        }));
    }
    take_over(follower).map_err(|failure| {
        if failure.exit == Exit::BadInput {
            return failure;
        }
        failure.and("The old site has given way. Run the same command again, or if the standby is lost, `rightlink standby reinstate`.")
    })?;
    note(format!("Clients waited for about {:.1} s.", paused_at.elapsed().as_secs_f32()));
    if matches!(old.roster.site().role, Role::Retired { is_saved: false, .. }) {
        // Its backup says so too, if this fails.
        _ = runtime.block_on(old.change(SiteChange::Saved));
    }
    Ok(())
}

/// Sees to it that each share of the backup has a consistent link from after this call, and returns those. They must have been read
/// while the old site was `closed_in` that turn, if one is given. The site's own `backup --follow` may be the one to make them.
fn add_links(
    follower: &Follower<'_>,
    linkers: &mut [Linker<'_>],
    old: &Site,
    closed_in: Option<Turn>,
    deadline: Instant,
) -> Result<Vec<u64>> {
    let runtime = follower.runtime;
    // If there can be none, each share reads by itself, and says what is wrong.
    let round =
        (linkers.len() > 1).then(|| runtime.block_on(rounds::open(&old.client, &old.roster)).ok()).flatten();
    linkers.iter_mut().for_each(|linker| linker.round = round);
    let add = |linker: &mut Linker<'_>| {
        let (first, mut deadline) = (linker.last().number, deadline);
        loop {
            let before = linker.last().number;
            let trouble = match runtime.block_on(linker.pass(&old.client, None)) {
                Ok(Pass::Whole | Pass::Outdated) => None,
                Ok(Pass::Partial(failure) | Pass::Refused(failure)) | Err(Stop::Store(failure)) => {
                    Some(failure)
                }
                Err(Stop::ForGood(failure)) => return Err(failure),
            };
            let looked = linker.look_ahead();
            let last = linker.last();
            // Before the pause, a backup that is behind may take as long as it needs.
            if closed_in.is_none()
                && last.number > before
                && trouble.is_none()
                && !linker.claim().is_consistent
            {
                deadline = deadline.max(Instant::now() + follower.target.timeout);
            }
            if last.number > first
                && linker.claim().is_consistent
                && last.site.as_ref().is_some_and(|note| {
                    note.doubts.is_empty() && (closed_in.is_none() || note.closed_in == closed_in)
                })
            {
                return Ok(last.number);
            } else if Instant::now() >= deadline {
                let unread = || Exit::Refused.because("no snapshot of the old site could be read.");
                return Err(trouble.or(looked.err()).unwrap_or_else(unread));
            } else if trouble.is_some() {
                std::thread::sleep(RETRY_PAUSE);
            }
        }
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(linkers.iter_mut().map(|linker| scope.spawn(|| add(linker))));
        threads.into_iter().map(|thread| thread.join().expect("a worker panicked")).collect()
    })
}

pub fn reinstate(target: &Target, ReinstateArgs { stopped }: ReinstateArgs) -> Result {
    runtime::block_on(async {
        target.require_id(&target.fleet()?).await?;
        let mut site = Site::connect(target).await?;
        let own = site.roster.cluster;
        let problem = match site.roster.site().role {
            Role::Retired { to, .. } if Some(to) == stopped.id => {
                site.change(SiteChange::Reinstate).await?;
                (!site.roster.site().is_primary())
                    .then(|| "another command has changed its role meanwhile.".into())
            }
            Role::Retired { to, .. } => Some(format!("cluster {own} gave way to {to}.")),
            Role::Primary(_) => None,
            Role::Paused { .. } | Role::Standby(_) => {
                Some(format!("cluster {own} has not given way to another."))
            }
        };
        problem.map_or(Ok(()), |problem| Err(Exit::BadInput.because(problem).and(UNCHANGED)))?;
        output::line(format!("Cluster {own} is the primary."))
    })
}
