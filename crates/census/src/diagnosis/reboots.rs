//! Whether some machines may reboot now.
//!
//! A machine that has rebooted cannot prove its disk until every other voter has reported, so its groups must be able to
//! serve without it. Each machine knows only whom it hears, so the answer is put together from all of them.

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_protocol::admin::{AdminRequest, ReplicaStatus};
use rightlink_protocol::roster::{Quorum, Roster, Stage, Standing};
use rightlink_protocol::storage::WatermarkPlace;
use rightlink_protocol::{Condition, MachineId};
use rightlink_wire::host_of;

use super::addresses;
use crate::fleet::NoRoster;
use crate::words::{count, list};
use crate::{Census, Fleet, Group};

/// The disks are given so long to sync before the census. One that has been waited for half as long does not count.
pub const TIME_TO_SYNC: Duration = Duration::from_millis(600);

/// Has every disk sync, since an idle machine does not know whether its own has hung. Call this before the census.
pub async fn try_disks(fleet: &Fleet) -> Result<(), NoRoster> {
    let roster = fleet.any_roster().await?;
    // A machine that does not answer this will be silent in the census too, or is of an earlier release.
    fleet.probe_all(roster.machines.values().map(|entry| &entry.address), &AdminRequest::TryDisk).await;
    tokio::time::sleep(TIME_TO_SYNC).await;
    Ok(())
}

/// Returns the machines that have this address, this host or this zone.
pub fn machines_named(name: &str, roster: &Roster) -> BTreeSet<MachineId> {
    let named = roster.machines.iter().filter(|(_, entry)| {
        !name.is_empty() && [entry.node(), host_of(entry.node()), &entry.zone].contains(&name)
    });
    named.map(|(&machine, _)| machine).collect()
}

/// Returns the reasons why these machines should not reboot together now. If there is none, every group serves while they
/// are away, and needs no operator afterwards.
pub fn obstacles_to_reboot(machines: &BTreeSet<MachineId>, census: &Census) -> Vec<String> {
    let (mut stopped, mut gathered, mut exposed, mut unfit) =
        (Vec::new(), Vec::new(), Vec::new(), BTreeSet::new());
    for group in census.groups().iter().filter(|group| group.entry.stage != Stage::Unborn) {
        let staying =
            Vec::from_iter(group.voters().iter().copied().filter(|voter| !machines.contains(voter)));
        let lacking = Vec::from_iter(
            staying.iter().copied().filter(|&voter| !can_go_on(voter, &staying, group, census)),
        );
        if group.leader().is_none() {
            stopped.push(group.id);
        } else if staying.len() < group.majority() {
            gathered.push(group.id);
        } else if staying.len() < group.voters().len() && staying.len() - lacking.len() < group.majority() {
            exposed.push(group.id);
            unfit.extend(lacking);
        }
    }
    let groups = |ids: &[_]| format!("{} ({})", count(ids.len(), "group"), list(ids));
    // A machine whose link to the holder of some entries is cut takes itself for ready, but the census knows better.
    let without_trail = census.up().filter(|status| {
        (status.ext.awaits_trail || status.ext.owes_trail)
            && !status.disk_full
            && !machines.contains(&status.machine)
    });
    let without_trail = addresses(census, without_trail.map(|status| status.machine));
    let obstacles = [
        census.roster.recovery().map(|_| "A recovery is under way.".into()),
        (!stopped.is_empty()).then(|| format!("No leader was found for {}.", groups(&stopped))),
        (!gathered.is_empty()).then(|| format!("Too few members would be left of {}.", groups(&gathered))),
        (!exposed.is_empty()).then(|| {
            format!(
                "{} would stop, since these members are away, catching up, faulty or out of touch: {}.",
                groups(&exposed),
                addresses(census, unfit)
            )
        }),
        restart_check(machines, census),
        (!without_trail.is_empty()).then(|| format!("Still exchanging the audit trail: {without_trail}.")),
    ];
    obstacles.into_iter().flatten().collect()
}

/// Whether `voter` could at once form a majority with the others that are `staying`, over links that work both ways.
fn can_go_on(voter: MachineId, staying: &[MachineId], group: &Group, census: &Census) -> bool {
    let is_unheard_by =
        |replica: &ReplicaStatus| replica.silent_voters.as_ref().is_none_or(|silent| silent.contains(&voter));
    let mut mates = group.sound().filter(|(mate, _)| *mate != voter && staying.contains(mate));
    census
        .status(voter)
        .is_some_and(|status| status.condition < Condition::Faulty && status.sync_wait < TIME_TO_SYNC / 2)
        && group.sound().any(|(member, replica)| member == voter && replica.unreadiness().is_none())
        && !mates.any(|(_, replica)| is_unheard_by(replica))
}

/// Says why the machines would not pass their restart check once they are back, if they would not.
fn restart_check(machines: &BTreeSet<MachineId>, census: &Census) -> Option<String> {
    let shortfall = census.roster.shortfall(Quorum::Read, |machine, id| match census.status(machine) {
        Some(status) if !machines.contains(&machine) => status.standing_as(id),
        Some(status) if status.watermark != WatermarkPlace::Nowhere => {
            status.standing_as(id).min(Standing::Suspect)
        }
        _ => Standing::Absent,
    })?;
    Some(format!(
        "A restart would need {} of the {} machines, and only {} would count (missing: {}).",
        shortfall.needed,
        shortfall.electors,
        shortfall.found,
        shortfall.name_missing(&census.roster)
    ))
}
