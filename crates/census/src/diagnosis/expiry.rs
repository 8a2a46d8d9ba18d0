//! Says that expiry has stopped, why, and how to resume it.

use std::time::{Duration, UNIX_EPOCH};

use humantime::{format_duration, format_rfc3339_seconds};
use rightlink_protocol::roster::Place;

use crate::Census;

/// The problem, if any group has stopped expiring its records.
pub fn stopped(census: &Census) -> Option<String> {
    let is_stopped = census.roster.has_retention() && census.up().any(|status| status.expiry_stopped);
    let now = census.clocks().filter(|_| is_stopped)?;
    let stopped =
        Vec::from_iter(census.roster.retentions().filter(|retention| retention.horizon(now).is_none()));
    let Some(retention) = stopped.first() else {
        return Some(
            "Expiry has stopped in the groups that have a wrong clock, until it is set right, and in those that \
             cannot reach the roster's group, until they can.".into(),
        );
    };
    let gained = retention.gained(now) / 1_000_000;
    let by = format_duration(Duration::from_secs(gained.unsigned_abs() as u64));
    let cause = match gained > 0 {
        true => format!("the clocks have jumped ahead by {by}, or the whole cluster was down for that long"),
        false => format!("the clocks have gone back by {by}, or a loss was accepted"),
    };
    let time = format_rfc3339_seconds(UNIX_EPOCH + now.time_of_day.since_1970());
    let commands = stopped.iter().map(|retention| {
        let (span, cluster) = (retention.span_text(), census.roster.cluster);
        match retention.ext.table.and_then(|id| census.roster.tables().get(id)) {
            Some(table) => {
                format!("`rightlink table set {} --retention {span} --cluster-id {cluster}`", table.name)
            }
            None => format!(
                "`rightlink set retention {span} --depots {} --cluster-id {cluster}`",
                retention.depots
            ),
        }
    });
    Some(format!(
        "Expiry has stopped, so old records are piling up: {cause}. The clocks say that it is {time}. If that is \
         wrong, set them right, and expiry resumes by itself. If it is right, resume it with {}, which shows what it \
         would remove and asks.",
        Vec::from_iter(commands).join(" and ")
    ))
}

/// Returns the problem, if there is a retention and an operator's hold suspends it.
pub fn held(census: &Census) -> Option<String> {
    let holding =
        Vec::from_iter(census.up().filter(|status| status.ext.holds_moves).map(|status| status.machine));
    (census.roster.has_retention() && !holding.is_empty()).then(|| {
        format!(
            "Expiry is held on {}, so old records are piling up. `rightlink audit` says who asked for that, and \
             `rightlink hold moves 0s` resumes it.",
            super::addresses(census, holding)
        )
    })
}

/// Returns a problem for each backup that was being continued, and has been refused an increment for good.
pub fn ended_backups(census: &Census) -> impl Iterator<Item = String> {
    census.roster.holds().filter(|(_, hold)| hold.place == Place::ENDED).map(|(name, _)| {
        format!(
            "The backup {name} cannot be continued, since the cluster has forgotten changes that it lacks. Keep it, begin a new one \
             elsewhere, and run `rightlink release {name}`."
        )
    })
}

/// Returns a note for each backup that was being continued when a loss was accepted.
pub fn backups_ended_by_recovery(census: &Census) -> impl Iterator<Item = String> {
    census.roster.holds_ended_by_recovery().map(|name| {
        format!(
            "The backup {name} cannot be continued, since the cluster has accepted a loss. Keep it, as it may have writes that were \
             lost. Begin a new one elsewhere, and run `rightlink release {name}`."
        )
    })
}

/// Returns a problem for each hold that has lapsed. Without a retention, that costs its reader nothing.
pub fn lapsed_holds(census: &Census) -> impl Iterator<Item = String> {
    let holds = census.roster.live_holds().filter(|_| census.roster.has_retention());
    holds.filter_map(|(name, hold)| {
        Some(format!(
            "Expiry no longer waits for {name}, since {}. If a scan expires before that backup has it, the backup cannot be \
             continued. Continue it now, or give it up with `rightlink release {name}`.",
            census.lapse_of(hold)?
        ))
    })
}
