//! Reports the groups that have been shown to lack what they once confirmed.

use std::collections::BTreeSet;

use super::addresses;
use crate::Census;
use crate::words::{count, list};

/// The problem, if a client has lately presented a receipt that its group lacks.
pub fn rolled_back(census: &Census) -> Option<String> {
    let groups: BTreeSet<_> = census.up().flat_map(|status| &status.ext.alarms.rolled_back).collect();
    (!groups.is_empty()).then(|| {
        format!(
            "Rolled back: {} ({}). Clients have receipts for changes that are no longer there, so confirmed writes may \
             be lost, as when two members are restored from images. Those clients are refused, and others are served \
             the older data. Keep any newer disks of those members. Once the lost writes have been made again or \
             given up, restart the clients and proxies that are refused.",
            count(groups.len(), "group"),
            list(groups)
        )
    })
}

/// The problem, if a client has been told of a recovery that these machines have not heard of.
pub fn missed_recovery(census: &Census) -> Option<String> {
    let behind = census.up().filter(|status| status.ext.alarms.missed_recovery.is_some());
    let behind: Vec<_> = behind.map(|status| status.machine).collect();
    (!behind.is_empty()).then(|| {
        format!(
            "Unaware of a recovery that clients have been told of: {}. If the loss of these machines was accepted, \
             stop them or let them reach the others, since they serve old data to clients that have not been told. \
             Keep their disks, from which `rightlink remains` saves what they have acknowledged since.",
            addresses(census, behind)
        )
    })
}
