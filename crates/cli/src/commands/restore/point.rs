//! Naming a restore's point in the audit trail, so that a run which follows an interruption can take the same one.

use std::time::SystemTime;

use rightlink_census::audit::Trail;
use rightlink_protocol::audit::{Act, Announcement, AuditEntry};
use rightlink_protocol::roster::Roster;
use rightlink_tree::Fences;

use super::Args;
use crate::archive::Origin;
use crate::archive::view::{Backup, Instant};
use crate::failure::Result;
use crate::target::Target;

const AS_OF: &str = ", as of ";

/// Returns what the trail calls a restore of this point. A backup that does not say when it ended has no other point.
pub fn describe(origin: Origin, point: Option<SystemTime>, args: &Args) -> String {
    let as_of = point.map(|time| format!("{AS_OF}{}", Instant(time)));
    format!("{origin}{}{}", as_of.unwrap_or_default(), manner(args))
}

/// Returns the words in which two runs of one command agree, and so do its shares.
fn manner(Args { at, share, merge, table, reserved_into, .. }: &Args) -> String {
    let flags = [
        at.map(|time| format!(", with --at {time}")),
        merge.then(|| ", with --merge".into()),
        table.as_ref().map(|name| format!(", with --table {name}")),
        reserved_into.as_ref().map(|name| format!(", with --reserved-into {name}")),
        share.map(|share| format!(", in {} shares", share.of)),
    ];
    flags.into_iter().flatten().collect()
}

/// Returns the point of the cluster's last restore, if that was this command or another of its shares, and is not known to have ended.
/// `keys_at` returns the keys that this run has at a point.
pub async fn unfinished(
    backup: &Backup,
    keys_at: impl FnOnce(SystemTime) -> Option<Fences>,
    args: &Args,
    target: &Target,
    roster: &Roster,
) -> Result<Option<SystemTime>> {
    let machines = roster.machines.values().map(|entry| entry.address.clone()).collect();
    let Trail { entries, effects, .. } = Trail::read(&target.fleet()?, machines, u32::MAX).await;
    let mut entries = [entries, effects].concat();
    entries.sort_by_key(|entry| entry.id);
    let newest_first = entries.iter().rev().filter_map(|AuditEntry { act, .. }| match act {
        Act::Announced(Announcement::Restore { backup, keys }) => Some((backup, keys, false)),
        Act::Announced(Announcement::Restored { backup, keys }) => Some((backup, keys, true)),
        _ => None,
    });
    Ok(newest_first.clone().next().and_then(|(last, its_keys, _)| {
        let time = last.strip_prefix(&format!("{}{AS_OF}", backup.origin()))?.strip_suffix(&manner(args))?;
        let Instant(point) = time.parse().ok()?;
        // The trail of an earlier release does not name the table.
        let ours = &keys_at(point).filter(|ours| args.share.is_some() || ours == its_keys)?;
        match newest_first.clone().find(|&(text, keys, _)| (text, keys) == (last, ours)) {
            Some((.., true)) => None,
            _ => Some(point),
        }
    }))
}
