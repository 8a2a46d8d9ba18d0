//! What the console shows of the cluster's upkeep: its nodes' releases and disks, repairs, backups and the audit trail.

use std::collections::BTreeMap;

use rightlink_census::audit::{Trail, to_cells};
use rightlink_census::fleet::for_each;
use rightlink_census::{Census, Fleet, Group, total};
use rightlink_protocol::Start;
use rightlink_protocol::admin::{AdminReply, AdminRequest, MachineStatus, UpgradeRequest};
use rightlink_protocol::roster::is_roster_group;
use rightlink_wire::Address;
use serde_json::{Value, json};

/// So many of this machine's latest entries are read. One act may have several.
const ENTRIES_READ: u32 = 500;
const ACTS_SHOWN: usize = 100;

/// Remembers each process's release, so that it is asked only once.
#[derive(Default)]
pub struct Upkeep {
    releases: BTreeMap<Start, String>,
}

impl Upkeep {
    /// Returns that part of the picture.
    pub async fn look(&mut self, census: &Census, fleet: &Fleet) -> Value {
        self.learn_releases(census, fleet).await;
        let trail = Trail::read(fleet, fleet.seeds().to_vec(), ENTRIES_READ).await;
        let names = trail.table_names(census.roster.tables());
        let acts = trail.entries.iter().rev().take(ACTS_SHOWN).map(|entry| to_cells(entry, &names));
        let has_trail = trail.unread.is_empty();
        json!({
            "nodes": self.nodes(census),
            "repairs": census.groups().iter().filter_map(|group| repair(group, census)).collect::<Value>(),
            "parcel_index": census.parcel_index().map(|index| index.in_words()),
            "backup_age_ms": census.backup_age().map(|age| age.as_millis() as u64),
            "acts": has_trail.then(|| Vec::from_iter(acts)),
        })
    }

    async fn learn_releases(&mut self, census: &Census, fleet: &Fleet) {
        let running =
            census.roster.nodes().filter_map(|(id, _)| Some((census.status(id)?.start, census.address(id))));
        let mut unasked = BTreeMap::from_iter(running);
        self.releases.retain(|start, _| unasked.remove(start).is_some());
        let ask = |(start, address): (Start, Address)| async move {
            let mut connection = fleet.connect_to_probe(&address);
            match connection.call(AdminRequest::Upgrade(UpgradeRequest::Status)).await {
                Ok(AdminReply::Upgrade(status)) => Some((start, status.release)),
                _ => connection.is_to_earlier_release().then(|| (start, "earlier".into())),
            }
        };
        self.releases.extend(for_each(unasked, ask).await.into_iter().flatten());
    }

    fn nodes(&self, census: &Census) -> Value {
        let mut shards: BTreeMap<Address, Vec<&MachineStatus>> = BTreeMap::new();
        census.up().for_each(|status| shards.entry(census.address(status.machine)).or_default().push(status));
        let nodes = census.roster.nodes().map(|(id, entry)| {
            let figures = census.status(id).zip(shards.get(&entry.address)).map(|(first, all)| {
                json!({
                    "release": self.releases.get(&first.start),
                    "records": all.iter().map(|shard| total(shard, |replica| replica.records)).sum::<u64>(),
                    "bytes": all.iter().map(|shard| total(shard, |replica| replica.bytes)).sum::<u64>(),
                    "free_bytes": first.free_bytes,
                    "is_full": all.iter().any(|shard| shard.disk_full),
                })
            });
            json!({ "address": entry.address, "zone": entry.zone, "figures": figures })
        });
        nodes.collect()
    }
}

/// Returns how far the group has got with its new replicas, if it is making any.
fn repair(group: &Group, census: &Census) -> Option<Value> {
    let to = Some(census.addresses(group.entry.arriving().iter().copied())).filter(|to| !to.is_empty())?;
    let (copied, all) = group.copied();
    let name = if is_roster_group(group.id) { "The roster".into() } else { format!("Group {}", group.id) };
    Some(json!({ "name": name, "to": to, "copied": copied, "all": all }))
}
