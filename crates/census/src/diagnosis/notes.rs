//! What an operator should know about a cluster, although nothing is wrong with it.

use std::collections::BTreeSet;

use rightlink_protocol::storage::WatermarkPlace;

use super::addresses;
use crate::Census;

/// Names the machines whose setup protects less than it could, or that have had a twin. A healthy cluster may have such notes.
pub fn notes(census: &Census) -> Vec<String> {
    let machines_with = |place| {
        let machines: Vec<_> = census.up().filter(|status| status.watermark == place).collect();
        (!machines.is_empty()).then(|| addresses(census, machines.iter().map(|status| status.machine)))
    };
    let lacking = machines_with(WatermarkPlace::Nowhere).map(|machines| {
        format!(
            "No watermark is kept by {machines}. After a power cut, a group that is missing one member will wait \
             for an operator. Start each node with --watermark-dir on another disk."
        )
    });
    let shared = machines_with(WatermarkPlace::SameFileSystem).map(|machines| {
        format!(
            "The watermark is on the same file system as the data on {machines}. A restored snapshot of that file \
             system could go unnoticed. Move --watermark-dir to another disk."
        )
    });
    lacking.into_iter().chain(shared).chain(twins(census)).collect()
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
