//! Machines that lack a mark or a watermark, or would lack a mark after a reboot.

use std::collections::BTreeSet;

use rightlink_protocol::admin::ProofStatus;

use super::addresses;
use crate::{Census, Group};

/// Names the machines that stopped groups are waiting for because they found no mark, and where one of them looked.
pub fn missing_marks(census: &Census) -> Option<String> {
    let place = |machine| census.status(machine)?.ext.missing_mark.as_deref();
    let groups = census.groups();
    let replicas = groups.iter().filter(|group| group.is_unavailable()).flat_map(|group| &group.replicas);
    let waiting = replicas
        .filter(|&&(machine, replica)| replica.proof != ProofStatus::Proven && place(machine).is_some());
    let machines: BTreeSet<_> = waiting.map(|&(machine, _)| machine).collect();
    let example = place(*machines.first()?)?.escape_debug();
    Some(format!(
        "The mark was missing when {} started, as it is after a reboot or in a container with a new /dev/shm. Its place \
         is {example}{}.",
        addresses(census, machines.iter().copied()),
        if machines.len() > 1 { " on the first" } else { "" }
    ))
}

/// Names the voters of stopped groups that `vouch` cannot cover although they may have lost nothing.
pub fn missing_watermarks(census: &Census) -> Option<String> {
    let groups = census.groups();
    let replicas = groups.iter().filter(|group| group.is_unavailable()).flat_map(|group| &group.replicas);
    let lacking = replicas.filter(|(_, replica)| replica.is_beyond_vouch() && !replica.is_forgetful);
    let machines: BTreeSet<_> = lacking.map(|&(machine, _)| machine).collect();
    (!machines.is_empty()).then(|| {
        format!(
            "No watermark fits the disk of {}, so it may be a copy, which `vouch` cannot cover. It catches up once every \
             other member of its groups runs on its own disk. If it is a copy, you can start the original in its place.",
            addresses(census, machines)
        )
    })
}

/// Names the machines that would wait for an absent member, or for `vouch`, if they rebooted now.
pub fn reboots_to_avoid(census: &Census) -> Option<String> {
    let groups = census.groups();
    let is_exposed =
        |group: &&Group| !group.is_unavailable() && group.voters().iter().any(|&voter| !census.is_up(voter));
    let members = groups.iter().filter(is_exposed).flat_map(Group::sound);
    let machines: BTreeSet<_> = members.map(|(machine, _)| machine).collect();
    (!machines.is_empty()).then(|| {
        format!(
            "Avoid rebooting {} for now. Each shares a group with a machine that is away, and after a reboot would wait \
             for that one, or for `rightlink vouch`.",
            addresses(census, machines)
        )
    })
}
