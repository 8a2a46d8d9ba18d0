//! Clients may still hold revisions of the cluster that was backed up, so a restore sees to it that none is given out again.

use std::time::UNIX_EPOCH;

use rightlink_client::{Client, Error};
use rightlink_protocol::client::feed::Cursor;
use rightlink_protocol::{TimeOfDay, past_lost_history};
use rightlink_tree::{Fences, Revision};

use crate::archive::chain::Chain;
use crate::archive::view::Backup;
use crate::crew::Crew;
use crate::failure::Result;

/// Returns a revision above the old cluster's, by the backup's last readable links and by this computer's clock.
pub fn to_pass(backup: &Backup) -> Revision {
    let furthest = |chain: &Chain| {
        let last = (chain.base.number + 1..=chain.last).rev().find_map(|number| chain.link(number).ok());
        Some(Cursor::decode(&last.as_ref().unwrap_or(&chain.base).cursor).ok()?.furthest())
    };
    let now = TimeOfDay(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64);
    past_lost_history(backup.0.iter().filter_map(furthest).max().unwrap_or_default(), now)
}

/// Has all later writes of these keys take revisions above `past`.
pub async fn raise(keys: &Fences, past: Revision, client: &Client, crew: &Crew<'_>) -> Result {
    let mut next = Some(keys.low.clone());
    while let Some(key) = next.filter(|key| keys.contains(key)) {
        let attempt = async || match client.raise_revisions(&key, past).await {
            // A proxy passes on no such request.
            Err(Error::Invalid { .. }) => Ok(None),
            end => end.map(|end| end.key().cloned()),
        };
        next = crew.insist(attempt).await?;
    }
    Ok(())
}
