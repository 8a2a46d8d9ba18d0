//! `rightlink backup --follow`
//!
//! Once it has found or begun its backup, it waits out whatever goes wrong with the cluster or the store, and says what is not
//! being saved meanwhile. It ends only if the backup cannot be continued.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use rightlink_census::Fleet;

use super::links::{Linker, Pass, Stop};
use super::report::Reporter;
use crate::archive::Archive;
use crate::failure::{Failure, Result};
use crate::output::note;
use crate::runtime::block_on;
use crate::target::Target;

/// How often it begins a pass.
pub const INTERVAL: Duration = Duration::from_secs(5);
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
    fn change_to(&mut self, next: Saving, cause: Option<Failure>) {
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

pub fn follow(mut linker: Linker, root: &Archive, mut reporter: Reporter, target: &Target) -> Result {
    note(format!("Following the cluster, to continue the {}.", linker.origin()));
    std::thread::scope(|scope| {
        // A report lists all the backup's files, which must not hold up the passes.
        let (reports, due) = mpsc::sync_channel::<Fleet>(1);
        scope.spawn(move || due.iter().for_each(|fleet| reporter.report(&fleet)));
        block_on(async move {
            let (client, mut saving, mut report_at) = (target.client().await?, Saving::All, Instant::now());
            let mut hold_at = Instant::now();
            let mut ticks = tokio::time::interval(INTERVAL);
            ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
            loop {
                ticks.tick().await;
                if Instant::now() >= hold_at {
                    hold_at = Instant::now() + HOLD_INTERVAL;
                    linker.advance_hold(&client.with_timeout(HOLD_PATIENCE)).await;
                }
                root.look_again();
                let pass = match linker.pass(&client, None).await {
                    Ok(Pass::Outdated) => linker.pass(&client, None).await,
                    pass => pass,
                };
                match pass {
                    Ok(Pass::Outdated) => {}
                    Ok(Pass::Whole) => saving.change_to(Saving::All, None),
                    Ok(Pass::Partial(cause)) => saving.change_to(Saving::Some, Some(cause)),
                    Ok(Pass::Refused(cause)) => saving.change_to(Saving::NoneFromCluster, Some(cause)),
                    Err(Stop::Store(cause)) => saving.change_to(Saving::NoneToStore, Some(cause)),
                    Err(Stop::ForGood(failure)) => return Err(failure),
                }
                if saving == Saving::All && Instant::now() >= report_at {
                    report_at = Instant::now() + REPORT_INTERVAL;
                    _ = reports.try_send(target.fleet()?.through(linker.fleet.seeds().to_vec()));
                }
            }
        })
    })
}
