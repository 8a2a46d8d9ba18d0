//! `rightlink set`

mod parcel_index;
pub(super) mod retention;

use std::time::{Duration, Instant};

use rightlink_census::fleet::for_each;
use rightlink_census::words::distinct;
use rightlink_census::{Census, Fleet, Group};
use rightlink_protocol::admin::{AdminReply, AdminRequest, Setting};
use rightlink_protocol::roster::{Roster, TableChange, is_roster_group};
use rightlink_protocol::{Format, MachineId, Retention};
use rightlink_tree::GroupId;
use rightlink_wire::{Address, TableId, node_address};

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
    if let Setting::Table(name, _) = &setting
        && let Some((id, _)) = census.roster.pending_drops().find(|(_, pending)| pending.name == *name)
    {
        await_drop(&fleet, id, target.timeout).await.map_err(|problem| {
            Exit::Refused.because(format!(
                "an earlier table `{name}` is still being dropped: {problem} Nothing was changed."
            ))
        })?;
    }
    if let Setting::Table(name, TableChange::Create { .. }) = &setting {
        require_forgotten(&fleet, &census, name).await.map_err(|problem| {
            Exit::Refused.because(format!(
                "an earlier table `{name}` may have been dropped, and {problem} Nothing was changed."
            ))
        })?;
    }
    let leader = census.groups().iter().find(|group| is_roster_group(group.id)).and_then(Group::leader);
    // During an election any machine will do, since it passes the request on.
    let machine = leader.or_else(|| census.up().next().map(|status| status.machine));
    let machine = machine.ok_or_else(|| Exit::Refused.because("no machine answers. Nothing was changed."))?;
    fleet.ask(&census.address(machine), AdminRequest::Set(setting.clone())).await?;

    let up: Vec<_> = census.up().map(|status| census.shard_address(status.machine)).collect();
    let mut unaware = until_heard(&fleet, &up, &setting, &census.roster, target.timeout).await;
    if unaware.len() == up.len() {
        return Err(Exit::Unknown
            .because("the change was accepted, but no machine shows it. See `rightlink status`."));
    }
    unaware.extend(silent(&census));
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
    if let Setting::Table(name, TableChange::Drop(id)) = &setting {
        let confirmed = match census.roster.format() >= Format::V11 {
            true => await_drop(&fleet, *id, target.timeout).await,
            false => require_majorities(&census, &unaware),
        };
        confirmed.map_err(|problem| {
            Exit::Unknown.because(format!(
                "the table `{name}` has been dropped, but {problem} Its name cannot be used again until they have."
            ))
        })?;
    }
    Ok(census)
}

/// Waits until every group has logged the drop of the table, or says which have not.
async fn await_drop(fleet: &Fleet, id: TableId, timeout: Duration) -> std::result::Result<(), String> {
    let deadline = Instant::now() + timeout;
    loop {
        let problem = match fleet.newest_roster().await {
            Ok(roster) if roster.tables().has_dropped(id) => {
                match roster.pending_drops().find(|(it, _)| *it == id) {
                    Some((_, pending)) => {
                        describe_unconfirmed(&Vec::from_iter(pending.awaited.iter().copied()), &roster)
                    }
                    None => return Ok(()),
                }
            }
            _ => "no machine says whether the groups have confirmed that.".into(),
        };
        if Instant::now() > deadline {
            return Err(problem);
        }
        wait::pause(1).await;
    }
}

fn silent(census: &Census) -> impl Iterator<Item = Address> {
    census.roster.machines.keys().filter(|&&m| !census.is_up(m)).map(|&m| census.shard_address(m))
}

/// Says which groups may take the name for a dropped table's. The roster of format 10 keeps no such names, so a silent machine may.
async fn require_forgotten(fleet: &Fleet, census: &Census, name: &str) -> std::result::Result<(), String> {
    let tables = census.roster.tables();
    if census.roster.format() >= Format::V11
        || tables.named(name).is_some()
        || tables.dropped_keys().iter().next().is_none()
    {
        return Ok(());
    }
    let lists_dropped =
        |roster: &Roster| roster.tables().named(name).is_some_and(|table| tables.has_dropped(table.id));
    let unless_aware = async |address: Address| match fleet.probe(&address, AdminRequest::Roster).await {
        Ok(AdminReply::Roster(roster)) if !lists_dropped(&roster) => None,
        _ => Some(address),
    };
    let up = Vec::from_iter(census.up().map(|status| census.shard_address(status.machine)));
    let unaware = for_each(up, &unless_aware).await.into_iter().flatten().chain(silent(census));
    require_majorities(census, &Vec::from_iter(unaware))
}

/// In format 10 no group logs a drop, so the machines that are `unaware` of it must be too few to serve any group.
fn require_majorities(census: &Census, unaware: &[Address]) -> std::result::Result<(), String> {
    let is_unaware = |machine: &&MachineId| unaware.contains(&census.shard_address(**machine));
    let may_serve = |group: &GroupId| {
        let members = census.roster.members_of(*group);
        2 * members.iter().filter(is_unaware).count() > members.len()
    };
    let groups = Vec::from_iter(census.roster.groups.keys().copied().filter(may_serve));
    if groups.is_empty() { Ok(()) } else { Err(describe_unconfirmed(&groups, &census.roster)) }
}

fn describe_unconfirmed(groups: &[GroupId], roster: &Roster) -> String {
    let members = groups.iter().flat_map(|&group| roster.members_of(group));
    let nodes =
        distinct(members.filter_map(|&member| roster.address_of(member)).map(|shard| node_address(shard)));
    format!("some groups have not confirmed that, and may still serve it. Their members are {}.", list(nodes))
}

/// Returns the machines that still do not show the setting when the time is up. The roster is from `before` the change.
pub(super) async fn until_heard(
    fleet: &Fleet,
    machines: &[Address],
    setting: &Setting,
    before: &Roster,
    timeout: Duration,
) -> Vec<Address> {
    let (deadline, mut unaware) = (Instant::now() + timeout, machines.to_vec());
    let request = match setting {
        // A machine answers this one only once its tables are on its disk. No machine has the number zero.
        Setting::Table(..) | Setting::ParcelIndex(_) if before.format() >= Format::V11 => {
            AdminRequest::RosterFor(MachineId(0))
        }
        _ => AdminRequest::Roster,
    };
    let unless_aware = async |address: Address| match fleet.probe(&address, request.clone()).await {
        Ok(AdminReply::Roster(roster)) if is_in_force(setting, before, &roster) => None,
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

fn is_in_force(setting: &Setting, before: &Roster, roster: &Roster) -> bool {
    let settings = &roster.settings;
    match setting {
        Setting::RepairAfter(span) => settings.repair_after == *span,
        Setting::Retention(retention) => settings.retention == *retention,
        Setting::ParcelIndex(on) => roster.parcel_index().is_on() == *on,
        Setting::MaxHold(span) => roster.max_hold() == *span,
        Setting::Release(name) => !roster.lists_hold(name),
        Setting::Table(name, TableChange::Create { .. } | TableChange::Restore { .. }) => {
            // An earlier table may have had that name.
            roster.tables().named(name).is_some_and(|table| !before.tables().has_dropped(table.id))
        }
        Setting::Table(_, TableChange::Retain(id, retention)) => {
            roster.tables().get(*id).is_some_and(|table| table.retention == *retention)
        }
        Setting::Table(_, TableChange::Drop(id)) => roster.tables().has_dropped(*id),
        Setting::Revoke(name) => settings.revoked.contains(name),
        Setting::Reinstate(name) => !settings.revoked.contains(name),
    }
}
