//! Whether the disks can take what a rewind writes while the snapshot's history keeps its room.
//!
//! This is an estimate, so that a rewind which cannot finish does not begin. It takes a role that may see the machines. What keeps
//! the history safe is that a group gives no more differences when a member is nearly full.

use std::collections::BTreeMap;

use bytes::Bytes;
use indicatif::HumanBytes;
use rightlink_census::Census;
use rightlink_client::Client;
use rightlink_wire::node_address;

use crate::bulk::Record;
use crate::failure::Result;
use crate::target::Target;

/// So little is within the margin that each machine keeps.
const NEGLIGIBLE_BYTES: usize = 1 << 20;

/// About how many bytes each node would store.
#[derive(Default)]
pub struct Demand {
    by_node: BTreeMap<String, u64>,
    /// The keys and values that have yet to be charged to any.
    pending: Vec<u8>,
}

impl Demand {
    /// Adds neighbouring records that are to be put.
    pub async fn add(&mut self, records: &[Record<'_>], client: &Client) {
        records.iter().flat_map(|&(key, value)| [key, value]).for_each(|part| self.pending.extend(part));
        let Some((key, _)) = records.last().filter(|_| self.pending.len() >= NEGLIGIBLE_BYTES) else {
            return;
        };
        let stored_bytes = lz4_flex::compress(&std::mem::take(&mut self.pending)).len() as u64;
        let location = client.locate(Bytes::copy_from_slice(key)).await;
        for replica in location.iter().flat_map(|location| &location.route.replicas) {
            *self.by_node.entry(node_address(replica).into()).or_default() += stored_bytes;
        }
    }

    /// Names a node that is known to lack the room.
    pub async fn objection(&self, target: &Target) -> Result<Option<String>> {
        if self.by_node.is_empty() {
            return Ok(None);
        }
        let Ok(census) = Census::take(&target.fleet()?).await else { return Ok(None) };
        Ok(census.up().find_map(|status| {
            let address = census.address(status.machine);
            let (needed, room) = (*self.by_node.get(&address[..])?, status.ext.room_for_rewind?);
            (needed > room).then(|| {
                format!(
                    "{address} would store about {} more, and has {} to spare. A full disk would drop the snapshot's history.",
                    HumanBytes(needed),
                    HumanBytes(room)
                )
            })
        }))
    }
}
