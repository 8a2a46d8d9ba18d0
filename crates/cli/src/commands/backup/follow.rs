//! `rightlink backup --follow`
//!
//! Once it has found or begun its backup, it waits out whatever goes wrong with the cluster or the store, and says what is not
//! being saved meanwhile. It ends only if the backup cannot be continued.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use rightlink_census::Fleet;

use super::links::{Linker, Pass, Stop};
use super::report::Reporter;
use super::rounds::Rounds;
use super::succession;
use crate::archive::Archive;
use crate::archive::shares::Share;
use crate::failure::{Failure, Result};
use crate::output::note;
use crate::runtime::block_on;
use crate::site::Site;
use crate::target::Target;

/// How often it begins a pass.
pub const INTERVAL: Duration = Duration::from_secs(5);
/// The same if a standby follows the backup.
const INTERVAL_FOR_STANDBY: Duration = Duration::from_secs(1);
/// Each report makes an edition of the roster, which goes to every machine.
const REPORT_INTERVAL: Duration = Duration::from_secs(60);
/// So does each move of its hold. It takes two to pass a write, since the first brings the groups' counters level.
const HOLD_INTERVAL: Duration = Duration::from_secs(15);
/// The next pass waits for that, which takes the roster's group.
const HOLD_PATIENCE: Duration = Duration::from_secs(2);

/// Which keys are being backed up.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Saving {
    All,
    Some,
    NoneFromCluster,
    NoneToStore,
}

impl Saving {
    fn change_to(&mut self, next: Saving, cause: Option<&Failure>) {
        match (std::mem::replace(self, next) == next, cause) {
            (true, _) => {}
            (false, None) => note("All keys are backed up again."),
            (false, Some(cause)) if next == Saving::Some => {
                note(format!("Waiting: {} The keys that can be read are still backed up.", cause.message))
            }
            (false, Some(cause)) => note(format!("Waiting: {} Nothing is being backed up.", cause.message)),
        }
    }
}

pub fn follow(
    mut linker: Linker,
    root: &Archive,
    share: Option<Share>,
    mut reporter: Reporter,
    target: &Target,
) -> Result {
    note(format!("Following the cluster, to continue the {}.", linker.origin()));
    let has_standby = &AtomicBool::new(root.has_standby().unwrap_or(false));
    std::thread::scope(|scope| {
        // A report lists all the backup's files, which must not hold up the passes.
        let (reports, due) = mpsc::sync_channel::<Fleet>(1);
        scope.spawn(move || due.iter().for_each(|fleet| reporter.report(&fleet)));
        // Nor may a pass that is stuck keep the cluster from hearing that it has been replaced.
        let (_alive, ended) = mpsc::channel::<()>();
        scope.spawn(move || block_on(heed_standby(root, has_standby, ended, target)));
        block_on(async move {
            let (client, mut saving, mut report_at) = (target.client().await?, Saving::All, Instant::now());
            let mut hold_at = Instant::now();
            let mut rounds = share.filter(|share| share.of > 1).map(|share| Rounds::new(root, share));
            loop {
                let began = Instant::now();
                if began >= hold_at {
                    hold_at = began + HOLD_INTERVAL;
                    linker.advance_hold(&client.with_timeout(HOLD_PATIENCE)).await;
                }
                root.look_again();
                linker.has_standby = has_standby.load(Relaxed);
                let mut rounds = rounds.as_mut().filter(|_| linker.has_standby);
                if let Some(rounds) = &mut rounds {
                    linker.round = rounds.next(&client, linker.roster(), linker.crew()).await;
                }
                let pass = match linker.pass(&client, None).await {
                    Ok(Pass::Outdated) => linker.pass(&client, None).await,
                    pass => pass,
                };
                let (next, cause) = match &pass {
                    Ok(Pass::Outdated) => (saving, None),
                    Ok(Pass::Whole) => (Saving::All, None),
                    Ok(Pass::Partial(cause)) => (Saving::Some, Some(cause)),
                    Ok(Pass::Refused(cause)) | Err(Stop::ForGood(cause)) => {
                        (Saving::NoneFromCluster, Some(cause))
                    }
                    Err(Stop::Store(cause)) => (Saving::NoneToStore, Some(cause)),
                };
                let is_news = next != saving || matches!(pass, Err(Stop::ForGood(_)));
                if let Some(cause) =
                    cause.filter(|_| is_news && next != Saving::NoneToStore && has_standby.load(Relaxed))
                {
                    // The standby sees that it gets no further in any case.
                    _ = linker.archive().note_trouble(cause.message.clone());
                }
                if let Err(Stop::ForGood(failure)) = pass {
                    return Err(failure);
                }
                saving.change_to(next, cause);
                if saving == Saving::All && Instant::now() >= report_at {
                    report_at = Instant::now() + REPORT_INTERVAL;
                    _ = reports.try_send(target.fleet()?.through(linker.fleet.seeds().to_vec()));
                }
                let interval = match rounds {
                    Some(rounds) if !rounds.leads() => Duration::ZERO,
                    _ if linker.has_standby => INTERVAL_FOR_STANDBY,
                    _ => INTERVAL,
                };
                tokio::time::sleep_until((began + interval).into()).await;
            }
        })
    })
}

/// Looks for a standby, and from then on for its promotion, until the follower has `ended`.
async fn heed_standby(
    root: &Archive,
    has_standby: &AtomicBool,
    ended: mpsc::Receiver<()>,
    target: &Target,
) -> Result {
    let (mut site, mut has_complained) = (None, false);
    loop {
        has_standby.store(has_standby.load(Relaxed) || root.has_standby().unwrap_or(false), Relaxed);
        if site.is_none() {
            site = Site::connect(target).await.ok();
        }
        // The passes say so if the cluster or the store is out.
        if let Some(site) = &mut site
            && (has_standby.load(Relaxed) || !site.roster.site().is_primary())
            && site.refresh().await.is_ok()
        {
            if let Ok(Some(successor)) = succession::successor(root, site) {
                let told = succession::give_way(successor, site).await;
                if let (Err(failure), false) = (&told, std::mem::replace(&mut has_complained, told.is_err()))
                {
                    note(format!("Warning: {}", failure.message));
                }
            }
            _ = succession::note_if_saved(root, site).await;
        }
        let pause = if has_standby.load(Relaxed) { INTERVAL_FOR_STANDBY / 2 } else { INTERVAL_FOR_STANDBY };
        if ended.recv_timeout(pause) == Err(mpsc::RecvTimeoutError::Disconnected) {
            return Ok(());
        }
    }
}
