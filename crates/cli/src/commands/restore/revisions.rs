//! Clients may still hold revisions of the cluster that was backed up, so a restore sees to it that none is given out again.
//!
//! Those revisions followed the time of day. If clocks disagree, nothing says which is right, and a counter that followed a fast one
//! would spoil the next restore. So no clock moves a counter further than a write would. The restore waits instead, until the
//! counter has passed the time at which it began, by the latest of the clocks. Before format 9 it cannot see the counters, and
//! waits for the machines' clocks.

use std::time::{Duration, Instant};

use rightlink_census::{Census, Fleet};
use rightlink_client::{Client, Error};
use rightlink_protocol::admin::RevisionCounter;
use rightlink_protocol::client::feed::Cursor;
use rightlink_protocol::{TimeOfDay, past_lost_history, revision_at};
use rightlink_tree::{Fences, High, Key, Revision};

use crate::archive::chain::Chain;
use crate::archive::view::Backup;
use crate::crew::Crew;
use crate::failure::Result;
use crate::wall_clock;

/// Sound clocks differ by less, even though a leader hears the others' late.
const SILENT_WAIT: Duration = Duration::from_secs(2);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);

/// What the revisions of restored keys must exceed.
pub struct Floor {
    past_backup: Revision,
    began: Instant,
    began_at: TimeOfDay,
}

impl Floor {
    /// Goes by the backup's last readable links, and by the present time.
    pub fn of(backup: &Backup) -> Floor {
        let furthest = |chain: &Chain| {
            let last = (chain.base.number + 1..=chain.last).rev().find_map(|number| chain.link(number).ok());
            Some(Cursor::decode(&last.as_ref().unwrap_or(&chain.base).cursor).ok()?.furthest())
        };
        let past_backup = past_lost_history(backup.0.iter().filter_map(furthest).max().unwrap_or_default());
        Floor { past_backup, began: Instant::now(), began_at: wall_clock::now() }
    }

    /// Has all later writes of these keys take revisions above the floor.
    pub async fn raise(&self, keys: &Fences, client: &Client, crew: &Crew<'_>) -> Result {
        let mut next = Some(keys.low.clone());
        while let Some(key) = next.filter(|key| keys.contains(key)) {
            next = crew.insist(async || self.raise_from(&key, client).await).await?.key().cloned();
        }
        Ok(())
    }

    /// Does the same for all keys in format 8, where each counter follows the median of its group's clocks.
    pub async fn await_clocks(&self, fleet: &Fleet, crew: &Crew<'_>) -> Result {
        let census = Census::take(fleet).await?;
        // Each reading is from before this moment, so a slow census only makes the wait longer.
        let start = revision_at(self.began_at).max(self.past_backup);
        let nodes = Vec::from_iter(census.roster.nodes().map(|(machine, _)| machine));
        let up = census.up().filter(|status| nodes.contains(&status.machine));
        let mut clocks = Vec::from_iter(up.map(|status| status.time_of_day));
        clocks.sort();
        // One slow clock is outvoted only while all machines are up.
        let outvoted = usize::from(clocks.len() > 2 && clocks.len() == nodes.len());
        let Some(&earliest) = clocks.get(outvoted) else { return Ok(()) };
        let wait = Duration::from_nanos(start.0.saturating_sub(revision_at(earliest).0));
        if wait > crew.patience() {
            let reason = match revision_at(self.began_at) < self.past_backup {
                true => "the backup's revisions are ahead of the cluster's clocks. Run `rightlink upgrade finalize` first".into(),
                false => obstacle(start, Revision::NONE, [earliest, clocks[clocks.len() - 1]]),
            };
            return Err(Crew::failure(Error::Refused { kind: None, reason }));
        }
        tokio::time::sleep(wait).await;
        Ok(())
    }

    /// Raises the counter of the group that has `key`, and returns where its keys end. It is refused unless that is done soon.
    async fn raise_from(&self, key: &Key, client: &Client) -> std::result::Result<High, Error> {
        let deadline = Instant::now() + SILENT_WAIT;
        loop {
            let (counter, unraised) = match client.raise_revisions(key, self.past_backup).await {
                // A proxy passes on no revision, so the clocks must take the counter there.
                Err(Error::Invalid { .. }) => {
                    (client.raise_revisions(key, Revision::NONE).await?, self.past_backup)
                }
                counter => (counter?, Revision::NONE),
            };
            let RevisionCounter { keys, last, clocks: clocks @ [_, later] } = counter;
            let start = revision_at(self.began_at.max(later.earlier_by(self.began.elapsed())));
            if last >= start.max(unraised) {
                return Ok(keys.high);
            }
            if Instant::now() >= deadline {
                let reason = obstacle(start, unraised, clocks);
                return Err(Error::Refused { kind: None, reason });
            }
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
        }
    }
}

/// Says why a counter that follows these `clocks` has not passed both the restore's `start` and the `backup`.
fn obstacle(start: Revision, backup: Revision, clocks: [TimeOfDay; 2]) -> String {
    let ([earlier, later], reachable) = (clocks.map(wall_clock::show), revision_at(clocks[0]));
    if start > reachable {
        format!(
            "the clocks disagree, so records might get revisions that they have had before. It is {} on this computer, and \
             between {earlier} and {later} in the cluster. Set the wrong clock right, or start the machines that are down",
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
