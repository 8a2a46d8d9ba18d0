//! What an operator should know about a cluster, although nothing is wrong with it.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_protocol::Format;
use rightlink_protocol::roster::Catalogue;
use rightlink_protocol::roster::{Domain, REPLICAS, Ranges};
use rightlink_protocol::storage::WatermarkPlace;

use super::{addresses, health};
use crate::Census;
use crate::words::{count, distinct, list};

/// The share of their capacity that the machines must have to spare, in percent, for each whole cluster that they are to replace.
/// Survivors already do a follower's part of the work, so a third of the machines takes 18%. `journal/returns.md` has the runs.
const SPARE_PERCENT: usize = 55;

/// Names the machines whose setup protects less than it could, that have had a twin or that are on probation.
/// A healthy cluster may have such notes.
pub fn notes(census: &Census) -> Vec<String> {
    let machines_with = |place| {
        let machines: Vec<_> = census.up().filter(|status| status.watermark == place).collect();
        (!machines.is_empty()).then(|| addresses(census, machines.iter().map(|status| status.machine)))
    };
    let lacking = machines_with(WatermarkPlace::Nowhere).map(|machines| {
        format!(
            "No watermark is kept by {machines}. After a reboot nothing will show that such a disk is not an old copy, \
             and a group that depends on it may wait for an operator. Start each node with --watermark-dir on another disk."
        )
    });
    let shared = machines_with(WatermarkPlace::SameFileSystem).map(|machines| {
        format!(
            "The watermark is on the same file system as the data on {machines}. A restored snapshot of that file \
             system could go unnoticed. Move --watermark-dir to another disk."
        )
    });
    let notes = lacking
        .into_iter()
        .chain(shared)
        .chain(super::proofs::reboots_to_avoid(census))
        .chain(too_few_machines(census))
        .chain(past_losses(census.roster.ranges_at_risk(), census.roster.tables()))
        .chain(super::expiry::backups_ended_by_recovery(census))
        .chain(super::receipts::unproven_rollbacks(census))
        .chain(twins(census))
        .chain(super::remains::note(census))
        .chain(super::remains::set_aside_note(census))
        .chain(crowded_domains(census))
        .chain(overload(census))
        .chain(no_room_for_loss(census))
        .chain(health::probations(census));
    distinct(notes)
}

/// Refusing is how a cluster slows a bulk load down, so this is no problem by itself.
fn overload(census: &Census) -> Option<String> {
    let machines = census.up().filter(|status| status.ext.has_met_overload).map(|status| status.machine);
    let names = Some(addresses(census, machines)).filter(|names| !names.is_empty())?;
    Some(format!(
        "Overload: requests to {names} were refused in the last half minute. If that goes on, send less, or look at the \
         leaders' disks and processors."
    ))
}

/// Warns if the other machines could not take on the load of the largest zone, or where there are no three zones, of one machine.
fn no_room_for_loss(census: &Census) -> Option<String> {
    let (mut zones, mut total) = (BTreeMap::<&str, usize>::new(), 0);
    for status in census.up() {
        *zones.entry(&census.roster.machines.get(&status.machine)?.zone).or_default() += 1;
        total += usize::from(status.ext.utilization_percent);
    }
    let machines: usize = zones.values().sum();
    let (lost, name) =
        if zones.len() >= REPLICAS { (*zones.values().max()?, "zone") } else { (1, "machine") };
    let lacks_room = machines >= REPLICAS && total + SPARE_PERCENT * lost > 100 * machines;
    lacks_room.then(|| {
        format!(
            "There is no room for the loss of a {name}, since the machines are {}% utilized. Requests would wait or be refused. \
             Add machines or cores, or send less.",
            total / machines
        )
    })
}

/// Names every range that may have lost writes in each of these recoveries. The latest is given last, and named first.
pub fn past_losses(recoveries: &[Ranges], tables: &Catalogue) -> impl Iterator<Item = String> {
    recoveries.iter().rev().enumerate().map(|(age, ranges)| {
        let recovery = if age == 0 { "the last loss" } else { "an earlier loss" };
        let caveat = if ranges.is_widened {
            " There were too many to keep, so these include keys that lost nothing."
        } else {
            ""
        };
        // The list is not abridged, since the operator has to restore each range and can find them nowhere else.
        let named = crate::ranges::show_all(&ranges.list, tables).join(", ");
        format!("When {recovery} was accepted, writes may have been lost in {named}.{caveat}")
    })
}

fn too_few_machines(census: &Census) -> Option<String> {
    let machines = census.roster.node_count();
    (machines < REPLICAS).then(|| {
        format!(
            "The cluster has only {}. It takes three to survive the loss of any one.",
            count(machines, "machine")
        )
    })
}

/// Names each zone or host whose loss alone would stop a group. Where every machine is in one, that goes without saying.
fn crowded_domains(census: &Census) -> Vec<String> {
    let describe = |(domain, groups): (Domain, Vec<_>)| {
        let (kind, name) = domain.kind_and_name();
        let must_wait = matches!(domain, Domain::Host(_)) && census.roster.format() < Format::V10;
        let when = if must_wait { "after `rightlink upgrade finalize`, " } else { "" };
        format!(
            "The loss of {kind} {} would stop {} ({}). Replicas are moved to prevent that {when}whenever three {kind}s \
             have machines that are up and have room.",
            crate::words::one_line(name),
            count(groups.len(), "group"),
            list(groups),
        )
    };
    census.roster.groups_at_risk().into_iter().map(describe).collect()
}

/// Names the machines of which a second process has lately been running.
fn twins(census: &Census) -> Option<String> {
    let seen: BTreeSet<_> = census.up().flat_map(|status| &status.twins).copied().collect();
    (!seen.is_empty()).then(|| {
        format!(
            "Within the last minute a second process ran as {}, and was told to stop. Nothing is lost. Look for a \
             copied configuration or disk, or a replaced machine that has woken, and see that it stays down.",
            addresses(census, seen)
        )
    })
}

#[cfg(test)]
mod tests {
    use rightlink_client::ScanKey;
    use rightlink_tree::Fences;

    use super::*;

    #[test]
    fn every_range_at_risk_is_named() {
        let depots = (1..=40).map(|depot| [depot, depot + 1].map(|depot| ScanKey::bound(2 * depot, None)));
        let ranges = Ranges::covering(depots.map(|[low, high]| Fences::new(&low, Some(&high))).collect());
        let said: String = past_losses(std::slice::from_ref(&ranges), &Catalogue::default()).collect();
        assert!(ranges.list.iter().all(|range| said.contains(&ScanKey::show_range(range))), "{said}");
    }
}
