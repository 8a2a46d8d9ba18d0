//! Having the shares of a backup read at one snapshot, so that their standby has consistent points.
//!
//! The first share opens each [round](Round) once the others have finished the last. No share waits long for another, so each goes on
//! backing up its own keys whatever becomes of the rest. Only the standby's point then stands still.

use std::time::{Duration, Instant, SystemTime};

use rightlink_client::Client;
use rightlink_protocol::roster::{Duty, Roster};
use rightlink_tree::Fences;

use super::follow::INTERVAL;
use crate::archive::Archive;
use crate::archive::shares::Share;
use crate::archive::sites::Round;
use crate::crew::Crew;
use crate::failure::Result;
use crate::site;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// A round that a share still reads at is kept for so long.
const LEASE: Duration = Duration::from_secs(300);

pub struct Rounds<'a> {
    root: &'a Archive,
    share: Share,
    last: Option<Round>,
}

impl<'a> Rounds<'a> {
    pub fn new(root: &'a Archive, share: Share) -> Rounds<'a> {
        Rounds { root, share, last: None }
    }

    /// Whether this share sets the pace, and the others wait for it.
    pub fn leads(&self) -> bool {
        self.share.number == 1
    }

    /// Waits for the next round. Without one, the share must read at a snapshot of its own.
    pub async fn next(&mut self, client: &Client, roster: &Roster, crew: &Crew<'_>) -> Option<Round> {
        let deadline = Instant::now() + INTERVAL;
        if !self.leads() {
            while Instant::now() < deadline {
                match self.root.round() {
                    Ok(Some(round)) if self.last.replace(round) != Some(round) => return Some(round),
                    _ => tokio::time::sleep(LOOK_AGAIN_AFTER).await,
                }
            }
            return None;
        }
        if let Some(last) = self.last.take() {
            let mut busy = self.root.shares().ok()?.split_off(1);
            while !busy.is_empty() && Instant::now() < deadline {
                let times = crew
                    .work_offline(&busy, |slot| Ok((slot.keys.low.clone(), slot.archive.noted_complete_to())))
                    .ok()?;
                busy.retain(|slot| {
                    times.iter().any(|(low, time)| *low == slot.keys.low && *time < Some(last.began))
                });
                tokio::time::sleep(if busy.is_empty() { Duration::ZERO } else { LOOK_AGAIN_AFTER }).await;
            }
            if busy.is_empty() {
                site::release(client, last.snapshot, Fences::all());
            }
        }
        self.last = Some(open(client, roster).await.ok()?);
        self.last.filter(|round| self.root.note_round(round).is_ok())
    }
}

/// Opens a round, and makes sure first that the cluster takes no writes if its roster says so.
pub async fn open(client: &Client, roster: &Roster) -> Result<Round> {
    let (began, closed_in) =
        (SystemTime::now(), (roster.mandate().duty == Duty::Refuse).then(|| roster.turn()));
    if closed_in.is_some() {
        site::await_turn(client, roster, &Fences::all()).await?;
    }
    let snapshot = site::whole(
        client.open_snapshot(&Fences::all(), LEASE).await.map_err(Crew::failure)?.snapshot,
        client,
        roster,
    )?;
    Ok(Round { snapshot: snapshot.id, revision: snapshot.revision, began, closed_in })
}
