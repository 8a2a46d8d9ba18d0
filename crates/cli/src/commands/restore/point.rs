//! Naming a restore's point in the audit trail, so that a run which follows an interruption can take the same one.

use std::time::SystemTime;

use rightlink_census::audit::Trail;
use rightlink_protocol::audit::{Act, Announcement};
use rightlink_protocol::roster::Roster;

use crate::archive::Origin;
use crate::archive::view::{Backup, Instant};
use crate::failure::Result;
use crate::target::Target;

const AS_OF: &str = ", as of ";

/// Returns what the trail calls this point of a backup. One that has no other point needs no time.
pub fn describe(origin: Origin, time: Option<SystemTime>) -> String {
    format!("{origin}{}", time.map(|time| format!("{AS_OF}{}", Instant(time))).unwrap_or_default())
}

/// Returns the point that the cluster's last restore of this backup took.
pub async fn last_restored(backup: &Backup, target: &Target, roster: &Roster) -> Result<Option<SystemTime>> {
    let machines = roster.machines.values().map(|entry| entry.address.clone()).collect();
    let (trail, origin) =
        (Trail::read(&target.fleet()?, machines, u32::MAX).await, backup.origin().to_string());
    Ok(trail.entries.iter().rev().find_map(|entry| {
        let Act::Announced(Announcement::Restore { backup: text, .. }) = &entry.act else { return None };
        match text.strip_prefix(&origin)?.strip_prefix(AS_OF) {
            Some(time) => time.parse().ok().map(|Instant(time)| time),
            None => Some(backup.earliest()),
        }
    }))
}
