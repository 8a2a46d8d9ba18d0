//! Having expiry wait for a backup, by a [hold](rightlink_protocol::roster::Hold) of its own.
//!
//! A backup is right without one. It may then be refused its next increment, so a failure here is only a warning.

use std::time::{Duration, Instant, UNIX_EPOCH};

use rightlink_census::Census;
use rightlink_client::Client;
use rightlink_protocol::Format;
use rightlink_protocol::client::feed::Cursor;
use rightlink_protocol::roster::{Place, Roster};
use rightlink_tree::Fences;
use rightlink_wire::index_keys;

use crate::archive::{Origin, show_time};
use crate::output::note;

/// How long it waits for the groups' counters. If they are late, expiry waits for one increment more.
const PATIENCE: Duration = Duration::from_secs(2);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

pub struct Hold {
    name: String,
    keys: Fences,
    /// Whether the last request failed, and whether the roster had the hold before that request.
    has_failed: bool,
    was_listed: bool,
}

impl Hold {
    /// Each share has its own, since it has its own origin.
    pub fn of(origin: Origin, keys: &Fences) -> Hold {
        let nanos = origin.began.duration_since(UNIX_EPOCH).unwrap_or_default().subsec_nanos();
        Hold {
            name: format!("backup-{}-{nanos:09}", show_time(origin.began)),
            keys: keys.clone(),
            has_failed: false,
            was_listed: false,
        }
    }

    pub fn is_in(&self, roster: &Roster) -> bool {
        roster.hold(&self.name).is_some()
    }

    /// Whether a recovery has ended it. It then stays as it is, for `status` to report.
    pub fn has_been_ended_in(&self, roster: &Roster) -> bool {
        roster.holds_ended_by_recovery().any(|name| name == self.name)
    }

    /// Says so if expiry has not been waiting for this backup.
    pub fn warn_of_lapse(&self, census: &Census) {
        let roster = &census.roster;
        let problem = match roster.hold(&self.name) {
            _ if !roster.has_retention() || self.has_been_ended_in(roster) => None,
            None => Some("it had no hold, or an operator has released that".into()),
            Some(hold) if hold.place == Place::ENDED => None,
            Some(hold) => census.lapse_of(hold).map(|cause| format!("its hold has lapsed, since {cause}")),
        };
        if let Some(problem) = problem {
            note(format!("Warning: expiry has not been waiting for this backup: {problem}."));
        }
    }

    /// Holds the changes after `cursor`, or after the present if there is none. It also brings all groups' counters level, so that
    /// the hold can pass all that has been written so far once the backup has read it.
    pub async fn prepare(&mut self, cursor: Option<&Cursor>, client: &Client, roster: &Roster) {
        if roster.format() < Format::V10 {
            return;
        }
        // A hold counts in every group, so a share must pass the counters of the other shares' groups too.
        let Some(aim) = present(&Fences::all(), client).await.map(|present| present.furthest()) else {
            return;
        };
        let unseen = cursor.and_then(Cursor::hindmost).unwrap_or(aim);
        if !self.place(Place { unseen, aim }, client, roster).await {
            return;
        }
        let deadline = Instant::now() + PATIENCE;
        let is_behind = |present: Cursor| present.hindmost().is_some_and(|least| least < aim);
        while present(&self.keys, client).await.is_some_and(is_behind) && Instant::now() < deadline {
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// Moves the hold to a cursor that is in the archive.
    pub async fn advance(&mut self, cursor: &Cursor, client: &Client, roster: &Roster) {
        if roster.format() >= Format::V10 {
            self.place(cursor.place(), client, roster).await;
        }
    }

    /// Ends the hold. If that fails, it lapses.
    pub async fn release(&self, client: &Client) {
        _ = client.place_hold(&self.name, None).await;
    }

    /// Has the hold keep nothing, and tell `status` that its backup cannot be continued.
    pub async fn mark_ended(&self, client: &Client) {
        _ = client.place_hold(&self.name, Some(Place::ENDED)).await;
    }

    async fn place(&mut self, place: Place, client: &Client, roster: &Roster) -> bool {
        // An earlier release may have made a share of the parcel index alone. It has nothing to wait for, and would never get further.
        if index_keys().encloses(&self.keys) {
            self.release(client).await;
            return false;
        }
        if self.has_been_ended_in(roster) {
            return false;
        }
        let placed = client.place_hold(&self.name, Some(place)).await;
        let was_listed = std::mem::replace(&mut self.was_listed, roster.hold(&self.name).is_some());
        match (&placed, std::mem::replace(&mut self.has_failed, placed.is_err())) {
            _ if !roster.has_retention() => {}
            (Ok(()), _) if was_listed && !self.was_listed => {
                note("Warning: an operator has released this backup's hold. It has taken a new one.");
            }
            (Ok(()), _) | (Err(_), true) => {}
            (Err(error), _) => note(format!(
                "Warning: expiry may not wait for this backup: {}. If a scan expires before the backup has it, the backup cannot be \
                 continued.",
                error.reason()
            )),
        }
        placed.is_ok()
    }
}

async fn present(keys: &Fences, client: &Client) -> Option<Cursor> {
    let to = keys.high.key().map(|high| &high[..]);
    Cursor::decode(&client.with_timeout(PATIENCE).present_cursor(&keys.low, to).await.ok()?).ok()
}
