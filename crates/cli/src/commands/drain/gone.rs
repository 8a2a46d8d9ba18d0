//! `rightlink drain --gone`
//!
//! A machine that was drained while it was silent may only be cut off, so the roster remembers it until it says farewell. This is
//! the operator's word in place of that.

use std::collections::BTreeSet;

use rightlink_census::fleet::for_each;
use rightlink_census::{Census, Fleet};
use rightlink_protocol::admin::{AdminReply, AdminRequest, UpgradeRequest};
use rightlink_protocol::{Format, MachineId};
use rightlink_wire::{Address, node_address};

use super::{Args, ask, drain, identify};
use crate::failure::{Exit, Result};
use crate::output::{list, note};
use crate::target::Target;

pub async fn run(target: &Target, mut census: Census, args: Args) -> Result {
    let (fleet, addresses) = (target.fleet()?, args.machines.clone());
    let (listed, removed): (Vec<_>, Vec<_>) =
        addresses.iter().cloned().partition(|address| census.roster.machine_at(address).is_some());
    for address in removed.iter().filter(|address| forgettable(&census, address).next().is_none()) {
        identify(&census, address)?;
    }
    for (address, reply) in addresses.iter().zip(fleet.probe_all(&addresses, &AdminRequest::Roster).await) {
        if matches!(reply, Ok(AdminReply::Roster(roster)) if roster.cluster == census.roster.cluster) {
            return Err(Exit::Refused.because(format!(
                "{address} answers, so it is not gone. Nothing was changed. Stop it, or leave out --gone."
            )));
        }
    }
    let able = able_to_forget(&fleet, &census).await;
    if able.is_empty() {
        return Err(Exit::Refused.because(
            "--gone needs a machine of a later release than these. Nothing was changed. Leave it out now, and give the same \
             command with it after the upgrade.",
        ));
    }
    let is_drain = !listed.is_empty();
    if is_drain {
        drain(target, &census, &Args { machines: listed, ..args }).await?;
        let unseen = |error| Exit::Unknown.because(format!("the drain has finished, but then: {error}"));
        census = Census::take(&fleet).await.map_err(unseen)?;
    }
    let shards = BTreeSet::from_iter(addresses.iter().flat_map(|address| forgettable(&census, address)));
    let forgotten = ask(&target.fleet_of(able)?, shards.into_iter().map(AdminRequest::Forget)).await;
    forgotten.map_err(|failure| match is_drain {
        true => Exit::Unknown.because(format!(
            "the drain has finished, but the cluster still remembers {}: {}\nRun the same command again.",
            list(&addresses),
            failure.message.replace("Nothing was changed.", "").trim_end()
        )),
        false => failure,
    })?;
    note(format!(
        "Forgot {}. Erase any disk that is left, since nothing checks on it now.",
        list(&addresses)
    ));
    Ok(())
}

/// Returns the machines that are up, but for those whose release is too early to know the request.
async fn able_to_forget(fleet: &Fleet, census: &Census) -> Vec<Address> {
    let check = async |address: Address| {
        let mut connection = fleet.connect_to_probe(&address);
        _ = connection.call(AdminRequest::Upgrade(UpgradeRequest::Status)).await;
        let is_too_early = connection.format().is_some_and(|it| it.reads.newest < Format::V10.number());
        (!is_too_early).then_some(address)
    };
    let up = Vec::from_iter(census.up().map(|status| census.address(status.machine)));
    for_each(up, check).await.into_iter().flatten().collect()
}

/// Returns the removed shards of the node at `address` that the roster still remembers.
fn forgettable(census: &Census, address: &Address) -> impl Iterator<Item = MachineId> {
    let removed = census.roster.removed_without_farewell();
    removed.filter(move |(_, shard)| node_address(shard) == &**address).map(|(machine, _)| machine)
}
