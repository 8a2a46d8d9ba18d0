//! When only `rightlink fork` can bring a cluster back, and how that is said.

use rightlink_protocol::MachineId;
use rightlink_protocol::recovery::Waivers;
use rightlink_protocol::roster::Quorum;

use super::addresses;
use super::advice::unreadable_leaves;
use crate::Census;
use crate::words::list;

/// Says why the machines that are up are too few, if they are: to accept a loss if there is one, and otherwise to restart.
pub(super) fn reason(census: &Census, has_loss: bool) -> Option<String> {
    // Groups serve unchecked while all their members run. But then no further machine can be started to end the check.
    let are_all_up = census.up().count() == census.machines.len();
    let is_held_up = census.up().any(|status| status.lacks_roster_proof || status.ext.is_leaving)
        && (are_all_up || !census.is_serving());
    let quorum = if has_loss { Quorum::Write } else { is_held_up.then_some(Quorum::Read)? };
    let elector = |machine| census.status(machine).filter(|status| !status.ext.is_leaving)?.ext.elector;
    census.roster.reason_to_fork(quorum, elector)
}

/// Gives the steps of a fork of these machines.
pub(super) fn describe(reason: &str, machines: &[MachineId], waivers: &Waivers, census: &Census) -> String {
    let nodes = census.addresses(machines.iter().copied());
    let old = census.roster.id_to_leave();
    let away = (!waivers.without.is_empty()).then(|| {
        let names = list(&waivers.without);
        format!("Records that have yet to be salvaged may be only on the disk that {names} had. Bring that back first. ")
    });
    let alone = "One machine alone becomes a cluster that cannot grow, so start two spares with that flag too, on empty \
                 directories, and add them to the command. ";
    format!(
        "{}{}The machines that are up cannot mend this cluster: {reason}. If no more can be brought back, make a new cluster of \
         these, whose id every client must then be given. Groups without a majority among them may lose writes. First \
         restart the node on {} with `--leave-cluster {old}`. {}Then run `rightlink fork {}{} --cluster-id {old} --yes`",
        unreadable_leaves(census).unwrap_or_default(),
        away.unwrap_or_default(),
        list(&nodes),
        if nodes.len() == 1 && census.roster.node_count() > 1 { alone } else { "" },
        nodes.join(" "),
        flags(waivers),
    )
}

/// Returns the flags that give these waivers, each with a space before it.
pub(super) fn flags(Waivers { stopped, without, unreadable, .. }: &Waivers) -> String {
    let stopped = (!stopped.is_empty()).then(|| format!(" --stopped {}", stopped.join(",")));
    let without = without.iter().map(|address| format!(" --without {address}"));
    stopped.into_iter().chain(without).chain(unreadable.then(|| " --unreadable".into())).collect()
}

/// Reports the machines that wait for a fork.
pub(super) fn leaving_machines(census: &Census) -> Option<String> {
    let leaving = census.up().filter(|status| status.ext.is_leaving).map(|status| status.machine);
    let names = Some(addresses(census, leaving)).filter(|names| !names.is_empty())?;
    Some(format!(
        "Started with --leave-cluster, and so taking no part in this cluster: {names}. Unless you mean to fork, restart them \
         without that flag."
    ))
}
