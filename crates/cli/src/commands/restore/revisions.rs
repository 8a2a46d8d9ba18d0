//! Clients may still hold revisions of the cluster that was backed up, so a restore sees to it that none is given out again.

use std::time::UNIX_EPOCH;

use rightlink_client::{Client, Error};
use rightlink_protocol::client::feed::Cursor;
use rightlink_protocol::roster::Roster;
use rightlink_protocol::{TimeOfDay, past_lost_history};
use rightlink_tree::{Fences, Revision};

use crate::archive::chain::Chain;
use crate::archive::view::Backup;
use crate::crew::Crew;
use crate::failure::Result;

fn now() -> TimeOfDay {
    TimeOfDay(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
}

/// Returns a revision above the old cluster's, by the backup's last readable links.
pub fn to_pass(backup: &Backup, roster: &Roster) -> Revision {
    let furthest = |chain: &Chain| {
        let last = (chain.base.number + 1..=chain.last).rev().find_map(|number| chain.link(number).ok());
        Some(Cursor::decode(&last.as_ref().unwrap_or(&chain.base).cursor).ok()?.furthest())
    };
    // A cluster of one has no third clock to say which of two is wrong, so the later counts.
    let now = if roster.nodes().count() == 1 { now() } else { TimeOfDay(0) };
    past_lost_history(backup.0.iter().filter_map(furthest).max().unwrap_or_default(), now)
}

/// Has all later writes of these keys take revisions above `past`, and above the time of day.
pub async fn raise(keys: &Fences, past: Revision, client: &Client, crew: &Crew<'_>) -> Result {
    let mut next = Some(keys.low.clone());
    while let Some(key) = next.filter(|key| keys.contains(key)) {
        let attempt = async || {
            // A proxy passes on no revision, and one of an earlier release no such request at all.
            for past in [past, Revision::NONE] {
                match client.raise_revisions(&key, past, now()).await {
                    Err(Error::Invalid { .. }) => {}
                    end => return end.map(|end| end.key().cloned()),
                }
            }
            Ok(None)
        };
        next = crew.insist(attempt).await?;
    }
    Ok(())
}
