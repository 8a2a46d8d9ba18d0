//! Clients may still hold revisions of the cluster that was backed up, so a restore sees to it that none is given out again.
//!
//! The time of day has passed all of those, so the cluster's [base of revisions](rightlink_protocol::roster::revision_base) is raised
//! to it. If clocks disagree, nothing says which is right, and a base that followed a fast one would spoil the next restore. So the
//! base follows the earliest, and the restore waits until it has passed the time at which it began, by the latest. In format 9 each
//! group's counter stands for the base.

use std::time::{Duration, Instant};

use rightlink_client::{Client, Error};
use rightlink_protocol::admin::{AdminRequest, RevisionCounter};
use rightlink_protocol::client::feed::Cursor;
use rightlink_protocol::roster::Roster;
use rightlink_protocol::{Format, TimeOfDay, past_lost_history, revision_at};
use rightlink_tree::{Fences, High, Key, Revision};

use crate::archive::chain::Chain;
use crate::archive::view::Backup;
use crate::crew::Crew;
use crate::failure::Result;
use crate::output::note;
use crate::target::Target;
use crate::{clocks, wall_clock};

/// Sound clocks differ by less, even though a leader hears the others' late.
const SILENT_WAIT: Duration = Duration::from_secs(2);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// Revisions that are a minute ahead of the time of day did not come from sound clocks.
const AHEAD: u64 = 60_000_000_000;

/// Waits until the clocks of all machines agree with this one. Behind a proxy, a [`Floor`] hears only those of the groups that it raises.
pub async fn await_clocks(roster: &Roster, target: &Target, crew: &Crew<'_>) -> Result {
    let fleet = target.fleet()?;
    if fleet.probe_all(fleet.seeds(), &AdminRequest::Status).await.iter().any(|reply| reply.is_ok()) {
        clocks::require_agreement(roster, &fleet, crew.patience()).await?;
    }
    Ok(())
}

/// What the revisions of restored keys must exceed.
pub struct Floor {
    past_backup: Revision,
    began: Instant,
    began_at: TimeOfDay,
    has_base: bool,
}

impl Floor {
    /// Goes by the backup's last readable links, and by the present time. The cluster is in this `format`.
    pub fn of(backup: &Backup, format: Format) -> Result<Floor> {
        let furthest = |chain: &Chain| {
            let last = chain.latest_link(|_| true)?;
            Ok(Cursor::decode(&last.cursor).map_or(Revision::NONE, |cursor| cursor.furthest()))
        };
        let known = backup.0.iter().map(furthest).collect::<Result<Vec<_>>>()?;
        let (known, began_at) = (known.into_iter().max().unwrap_or_default(), wall_clock::now());
        if revision_at(began_at).0 + AHEAD < known.0 {
            note(
                "Warning: the backup's revisions are ahead of this computer's clock. If the clocks of its cluster were ahead, revisions \
                 from after the backup may be given out again, so have clients forget those that they hold.",
            );
        }
        let has_base = format >= Format::V10;
        Ok(Floor { past_backup: past_lost_history(known), began: Instant::now(), began_at, has_base })
    }

    /// Has all later writes of these keys take revisions above the floor.
    pub async fn raise(&self, keys: &Fences, client: &Client, crew: &Crew<'_>) -> Result {
        let mut next = Some(keys.low.clone());
        while let Some(key) = next.filter(|key| keys.contains(key)) {
            next = crew.insist(async || self.raise_from(&key, client).await).await?.key().cloned();
        }
        Ok(())
    }

    /// Raises the counter of the group that has `key`, and returns where its keys end. It is refused unless that is done soon.
    async fn raise_from(&self, key: &Key, client: &Client) -> std::result::Result<High, Error> {
        let deadline = Instant::now() + SILENT_WAIT;
        loop {
            let RevisionCounter { keys, last, clocks: clocks @ [_, later] } = self.ask(key, client).await?;
            let start = revision_at(self.began_at.max(later.earlier_by(self.began.elapsed())));
            if last >= start.max(self.past_backup) {
                return Ok(keys.high);
            }
            if self.has_base {
                let raise = async |past| client.raise_revision_base(past, wall_clock::now()).await;
                or_through_proxy(self.past_backup, raise).await?;
            }
            if Instant::now() >= deadline {
                let reason = obstacle(start, self.past_backup, clocks);
                return Err(Error::Refused { kind: None, reason: reason.into() });
            }
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
        }
    }

    async fn ask(&self, key: &Key, client: &Client) -> std::result::Result<RevisionCounter, Error> {
        let past = if self.has_base { Revision::NONE } else { self.past_backup };
        or_through_proxy(past, async |past| client.raise_revisions(key, past).await).await
    }
}

/// Makes a request with the revision `past`. A proxy passes on none, so there the clocks must take the counter that far.
async fn or_through_proxy<T>(
    past: Revision,
    request: impl AsyncFn(Revision) -> std::result::Result<T, Error>,
) -> std::result::Result<T, Error> {
    match request(past).await {
        Err(Error::Invalid { .. }) => request(Revision::NONE).await,
        result => result,
    }
}

/// Says why a counter that follows these `clocks` has not passed both the restore's `start` and the `backup`.
fn obstacle(start: Revision, backup: Revision, clocks: [TimeOfDay; 2]) -> String {
    let ([earlier, later], reachable) =
        (clocks.map(wall_clock::show), revision_at(clocks[0].min(wall_clock::now())));
    if start > reachable {
        format!(
            "the clocks disagree, so records might get revisions that they have had before. It is {} on this computer, and \
             between {earlier} and {later} in the cluster. Set the wrong clock right",
            wall_clock::show(wall_clock::now())
        )
    } else if backup > reachable {
        "the backup's revisions are ahead of the cluster's clocks, and a proxy may not raise the cluster's. Restore to the \
         machines directly"
            .into()
    } else {
        "a group has yet to log the time of day".into()
    }
}
