//! `rightlink set`

mod parcel_index;
pub(super) mod retention;

use std::time::{Duration, Instant};

use rightlink_census::fleet::for_each;
use rightlink_census::words::distinct;
use rightlink_census::{Census, Fleet, Group};
use rightlink_protocol::Retention;
use rightlink_protocol::admin::{AdminReply, AdminRequest, Setting};
use rightlink_protocol::roster::{Roster, TableChange, is_roster_group};
use rightlink_wire::{Address, node_address};

use crate::failure::{Exit, Result};
use crate::output::{list, note};
use crate::target::{self, Target};
use crate::wait;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    change: Change,
}

#[derive(clap::Subcommand)]
enum Change {
    /// How long a machine may be down before its replicas are made again elsewhere
    RepairAfter {
        /// Such as 30s or 5m
        #[arg(value_parser = target::duration)]
        duration: Duration,
    },
    /// Remove the records of some depots as they get old. It first shows what it would remove, and asks
    ///
    /// A key that is not DEPOT/TIME/PARCEL, or is dated before 1990, never expires. If the clocks jump, expiry stops
    /// until they are set right or this command is given again.
    Retention(retention::Args),
    /// How long expiry waits for a backup that gets no further. It is 8d at first
    MaxHold {
        /// Such as 36h or 8d. With 0s, expiry never waits
        #[arg(value_parser = humantime::parse_duration)]
        duration: Duration,
    },
    /// Keep an index by parcel, for `rightlink where`, or remove it
    ///
    /// Turning it on indexes the default table's records, and shows the progress. It is the table `system.parcels`.
    ParcelIndex { switch: parcel_index::Switch },
}

pub async fn run(target: &Target, args: Args) -> Result {
    match args.change {
        Change::RepairAfter { duration } => {
            change(target, Setting::RepairAfter(duration)).await?;
            note(format!("repair-after is now {}.", humantime::format_duration(duration)));
            Ok(())
        }
        Change::MaxHold { duration } => {
            change(target, Setting::MaxHold(duration)).await?;
            note(format!("max-hold is now {}.", humantime::format_duration(duration)));
            Ok(())
        }
        Change::ParcelIndex { switch } => parcel_index::run(target, switch).await,
        Change::Retention(args) => retention::run(target, args).await,
    }
}

/// Changes a setting, and waits until the machines have heard of it, since until then they obey the old one. It names
/// those that have not. Returns the cluster as it was just before.
pub async fn change(target: &Target, setting: Setting) -> Result<Census> {
    let fleet = target.fleet()?;
    let census = Census::take(&fleet).await?;
    let leader = census.groups().iter().find(|group| is_roster_group(group.id)).and_then(Group::leader);
    // During an election any machine will do, since it passes the request on.
    let machine = leader.or_else(|| census.up().next().map(|status| status.machine));
    let machine = machine.ok_or_else(|| Exit::Refused.because("no machine answers. Nothing was changed."))?;
    fleet.ask(&census.address(machine), AdminRequest::Set(setting.clone())).await?;

    let up: Vec<_> = census.up().map(|status| census.shard_address(status.machine)).collect();
    let mut unaware = until_heard(&fleet, &up, &setting, target.timeout).await;
    if unaware.len() == up.len() {
        return Err(Exit::Unknown
            .because("the change was accepted, but no machine shows it. See `rightlink status`."));
    }
    unaware.extend(census.roster.machines.keys().filter(|&&m| !census.is_up(m)).map(|&m| census.address(m)));
    if !unaware.is_empty() {
        note(format!(
            "Not yet confirmed by {}. A machine hears of it once it reaches the others.",
            list(distinct(unaware.iter().map(|shard| node_address(shard))))
        ));
        if matches!(setting, Setting::Retention(_) | Setting::Table(_, TableChange::Retain(..))) {
            // Until their leases have run out, they may remove records by the old setting. Their clocks may be a little slow.
            tokio::time::sleep(Retention::LEASE + Retention::LEASE / 4).await;
        }
    }
    Ok(census)
}

/// Returns the machines that still do not show the setting when the time is up.
pub(super) async fn until_heard(
    fleet: &Fleet,
    machines: &[Address],
    setting: &Setting,
    timeout: Duration,
) -> Vec<Address> {
    let (deadline, mut unaware) = (Instant::now() + timeout, machines.to_vec());
    let unless_aware = async |address: Address| match fleet.probe(&address, AdminRequest::Roster).await {
        Ok(AdminReply::Roster(roster)) if is_in_force(setting, &roster) => None,
        _ => Some(address),
    };
    loop {
        unaware = for_each(unaware, &unless_aware).await.into_iter().flatten().collect();
        if unaware.is_empty() || Instant::now() > deadline {
            return unaware;
        }
        wait::pause(unaware.len()).await;
    }
}

fn is_in_force(setting: &Setting, roster: &Roster) -> bool {
    let settings = &roster.settings;
    match setting {
        Setting::RepairAfter(span) => settings.repair_after == *span,
        Setting::Retention(retention) => settings.retention == *retention,
        Setting::ParcelIndex(on) => roster.parcel_index().is_on() == *on,
        Setting::MaxHold(span) => roster.max_hold() == *span,
        Setting::Release(name) => roster.hold(name).is_none(),
        Setting::Table(name, TableChange::Create { .. }) => roster.tables().named(name).is_some(),
        Setting::Table(_, TableChange::Retain(id, retention)) => {
            roster.tables().get(*id).is_some_and(|table| table.retention == *retention)
        }
        Setting::Table(_, TableChange::Drop(id)) => roster.tables().has_dropped(*id),
        Setting::Revoke(name) => settings.revoked.contains(name),
        Setting::Reinstate(name) => !settings.revoked.contains(name),
    }
}
