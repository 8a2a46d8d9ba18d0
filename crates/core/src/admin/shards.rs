//! How many shards the nodes of a new cluster get.

use std::collections::BTreeMap;

use rightlink_wire::host_of;
use serde::{Deserialize, Serialize};

use crate::roster::{Applicant, MAX_SHARDS};

/// With less, a shard's cache could not give way to its own buffers.
const CACHE_MB_A_SHARD: u64 = 256;
/// The busiest depot bounds a cluster long before so many threads do, and each shard has a cost when idle.
const MOST_SHARDS_IN_ALL: usize = 32;

/// What a waiting node tells `init` of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardOffer {
    /// What `--shards` says.
    pub wanted: Option<u32>,
    pub cores: u32,
    pub cache_mb: u64,
}

impl ShardOffer {
    /// Returns each founder's number of shards. A node's share of the data follows from that, so all that name no number get
    /// the same one. `journal/more-cores.md` has the measurements.
    pub fn settle(founders: &[(Applicant, ShardOffer)]) -> Vec<(Applicant, usize)> {
        let mut nodes_on = BTreeMap::<_, usize>::new();
        founders.iter().for_each(|(founder, _)| *nodes_on.entry(host_of(&founder.address)).or_default() += 1);
        let affordable =
            founders.iter().filter(|(_, offer)| offer.wanted.is_none()).map(|(founder, offer)| {
                let by_cores = offer.cores as usize / 2 / nodes_on[&host_of(&founder.address)];
                by_cores.min((offer.cache_mb / CACHE_MB_A_SHARD) as usize)
            });
        let usual = affordable.fold(MOST_SHARDS_IN_ALL / founders.len().max(1), usize::min);
        let shards =
            |offer: &ShardOffer| offer.wanted.map_or(usual, |wanted| wanted as usize).clamp(1, MAX_SHARDS);
        founders.iter().map(|(founder, offer)| (founder.clone(), shards(offer))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Start;

    fn shards(hosts: usize, nodes: usize, offer: impl Fn(usize) -> ShardOffer) -> Vec<usize> {
        let address = |node| format!("host-{}:{node}", node % hosts).into();
        let founder =
            |node| (Applicant { address: address(node), zone: String::new(), start: Start(0) }, offer(node));
        let settled = ShardOffer::settle(&Vec::from_iter((0..nodes).map(founder)));
        settled.into_iter().map(|(_, shards)| shards).collect()
    }

    #[test]
    fn only_few_nodes_with_cores_and_memory_to_spare_get_several_shards_unasked() {
        let offer = |cores, cache_mb| move |_| ShardOffer { wanted: None, cores, cache_mb };
        assert_eq!(shards(1, 3, offer(8, 1024)), [1; 3]);
        assert_eq!(shards(1, 3, offer(18, 1024)), [3; 3]);
        assert_eq!(shards(3, 3, offer(8, 1024)), [4; 3]);
        assert_eq!(shards(3, 3, offer(32, 64)), [1; 3]);
        assert_eq!(shards(1, 15, offer(32, 1024)), [1; 15]);
        assert_eq!(shards(300, 300, offer(32, 4096)), [1; 300]);
    }

    #[test]
    fn the_smallest_node_decides_for_all_that_name_no_number() {
        let offers = [(Some(7), 1), (None, 4), (None, 64)];
        let offer =
            |node: usize| ShardOffer { wanted: offers[node].0, cores: offers[node].1, cache_mb: 4096 };
        assert_eq!(shards(3, 3, offer), [7, 2, 2]);
    }
}
