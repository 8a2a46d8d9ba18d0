//! Reading and changing a cluster's [site](rightlink_protocol::roster::Site), for `standby` and `backup`.

use std::time::{Duration, Instant};

use rightlink_client::{Client, Snapshot, SnapshotId};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::codec;
use rightlink_protocol::roster::{Roster, SiteChange};
use rightlink_tree::Fences;
use rightlink_wire::Outcome;

use crate::archive::describe_gaps;
use crate::crew::Crew;
use crate::failure::{Exit, Result, unexpected};
use crate::target::Target;

/// A change is looked for in the machines' copies of the roster so often, and a refused one for so long.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(5);
const SPREAD: Duration = Duration::from_secs(1);

/// One cluster, with the newest roster that has been seen of it. That may be out of date, and then a change is refused.
pub struct Site {
    pub client: Client,
    pub roster: Roster,
    timeout: Duration,
}

impl Site {
    /// The target must be for all tables.
    pub async fn connect(target: &Target) -> Result<Site> {
        let client = target.client().await?.outwaiting_writes(false);
        Ok(Site { roster: any_roster(&client).await?, client, timeout: target.timeout })
    }

    pub async fn refresh(&mut self) -> Result {
        let (found, age) = (any_roster(&self.client).await?, |it: &Roster| (it.recoveries(), it.edition));
        if age(&found) > age(&self.roster) {
            self.roster = found;
        }
        Ok(())
    }

    /// Asks for a change in the turn that it has seen, and returns once the state is another, by this change or by somebody else's.
    pub async fn change(&mut self, change: SiteChange) -> Result {
        let (turn, before) = (self.roster.turn(), self.roster.site().clone());
        let asked = self.client.ask_any(&AdminRequest::ChangeSite(turn, Box::new(change))).await;
        let deadline = Instant::now() + if asked.is_ok() { self.timeout } else { SPREAD };
        loop {
            self.refresh().await?;
            if (self.roster.turn(), self.roster.site()) != (turn, &before) {
                return Ok(());
            } else if Instant::now() >= deadline {
                asked.map_err(Crew::failure)?;
                return Err(Exit::Refused.because("a change was accepted, but no machine shows it."));
            }
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
    }

    /// Opens a snapshot of the present records. Every group had logged the present turn before it.
    pub async fn open_in_turn(&self) -> Result<Snapshot> {
        open_in_turn(&self.client, &self.roster, &Fences::all()).await
    }

    /// Returns once every group has logged the present turn.
    pub async fn await_turn(&self) -> Result {
        await_turn(&self.client, &self.roster, &Fences::all()).await
    }
}

/// Returns once every group with some of these keys has logged the roster's turn.
pub async fn await_turn(client: &Client, roster: &Roster, keys: &Fences) -> Result {
    release(client, open_in_turn(client, roster, keys).await?.id, keys.clone());
    Ok(())
}

/// Lets go of a snapshot without waiting. It lapses if that fails.
pub fn release(client: &Client, snapshot: SnapshotId, keys: Fences) {
    let client = client.clone();
    tokio::spawn(async move { client.release_snapshot(snapshot, &keys).await });
}

async fn open_in_turn(client: &Client, roster: &Roster, keys: &Fences) -> Result<Snapshot> {
    let request = AdminRequest::OpenInTurn(roster.turn(), keys.clone());
    let Outcome::Snapshots(mut opened) = client.ask_any(&request).await.map_err(Crew::failure)? else {
        return Err(unexpected("a machine"));
    };
    whole(opened.pop().ok_or_else(|| unexpected("a machine"))?.snapshot, client, roster)
}

/// Returns the snapshot unless it has gaps, and otherwise lets go of it.
pub fn whole(snapshot: Snapshot, client: &Client, roster: &Roster) -> Result<Snapshot> {
    let Some(gaps) = describe_gaps(&snapshot.gaps) else { return Ok(snapshot) };
    release(client, snapshot.id, snapshot.keys);
    Err(Exit::Refused
        .because(format!("cluster {} has ranges that are down, so a snapshot of it {gaps}", roster.cluster)))
}

async fn any_roster(client: &Client) -> Result<Roster> {
    match client.ask_any(&AdminRequest::Roster).await.map_err(Crew::failure)? {
        Outcome::Admin(reply) if let Ok(AdminReply::Roster(roster)) = codec::decode(&reply) => Ok(*roster),
        _ => Err(Exit::Refused.because("the machine that answered is in no cluster.")),
    }
}
