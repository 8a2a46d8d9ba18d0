//! Salvaging the leaves that a replica had fetched when its group was lost.
//!
//! Each was read at another moment, and the copy may end anywhere. That is harmless, except in a partition of several leaves, which
//! could be left with a part of an atomic write. Such a partition is taken only if it was fetched whole, as it was at one moment.

use rightlink_tree::{Fences, Level, RangeSet};
use rightlink_wire::{divides_partition, partition_keys};

use super::recover;
use crate::Index;
use crate::state::{Node, Nodes};

/// Puts the `fetched` leaves, which ascend, in the place of the older `nodes`. None was read before the entry `first_seen`. Returns those
/// that were left out, wholly or in part.
pub fn lay_over(fetched: &[&Node], first_seen: Index, nodes: &mut Nodes) -> Vec<Node> {
    let torn = torn_partitions(fetched, first_seen);
    let mut older = Vec::new();
    for keys in torn.iter() {
        recover::cut_at(&keys, nodes);
        older.extend(nodes.overlapping(Level::LEAF, &keys).cloned());
    }
    fetched.iter().for_each(|leaf| recover::lay_over(leaf, nodes));
    for keys in torn.iter() {
        recover::cut_at(&keys, nodes);
        nodes.remove_overlapping(Level::LEAF, &keys);
    }
    older.iter().for_each(|leaf| recover::lay_over(leaf, nodes));
    let is_torn = |leaf: &&Node| torn.overlapping(leaf.fences()).next().is_some();
    fetched.iter().copied().filter(is_torn).cloned().collect()
}

fn torn_partitions(fetched: &[&Node], first_seen: Index) -> RangeSet {
    let inner =
        fetched.iter().flat_map(|leaf| leaf.fences().bounds()).filter(|bound| divides_partition(bound));
    let mut divided = Vec::from_iter(inner.filter_map(|bound| partition_keys(bound)));
    divided.dedup();
    let mut torn = RangeSet::default();
    divided.iter().filter(|keys| !is_whole(keys, fetched, first_seen)).for_each(|keys| torn.insert(keys));
    torn
}

/// Whether the leaves cover the partition, and each was read as it stood at the last change of any.
fn is_whole(partition: &Fences, fetched: &[&Node], first_seen: Index) -> bool {
    let first = fetched.partition_point(|leaf| !leaf.fences().high.is_above(&partition.low));
    let leaves = || fetched[first..].iter().take_while(|leaf| leaf.fences().overlaps(partition));
    let last_change = leaves().map(|leaf| leaf.changed_at).max().unwrap_or_default();
    let mut covered = RangeSet::default();
    leaves().for_each(|leaf| covered.insert(leaf.fences()));
    covered.encloses(partition)
        && (last_change <= first_seen || leaves().all(|leaf| leaf.changed_at == last_change))
}

#[cfg(test)]
mod tests {
    use rightlink_tree::{GroupId, Header};
    use rightlink_wire::{TableId, TableKind};

    use super::*;
    use crate::roster::Settings;
    use crate::state::{Body, GroupState, Leaf};

    const TABLE: TableId = TableId::new(TableKind { is_timed: false, is_atomic: true }, 1);
    const OLD: u64 = 1;

    fn leaf(&(low, high, changed_at): &(&str, &str, u64)) -> Node {
        let fences = Fences::new(&TABLE.key(low.as_bytes()), Some(&TABLE.key(high.as_bytes())));
        let header = Header { fences, is_root: false, ..Header::root(Level::LEAF) };
        Node::new(header, Body::Leaf(Leaf::new(Default::default())), Index(changed_at))
    }

    /// Returns when each leaf of the partitions `a`, `b` and `c` was last changed, and how many fetched leaves were left out.
    fn salvage(old: &[(&str, &str, u64)], fetched: &[(&str, &str, u64)]) -> ([Vec<u64>; 3], usize) {
        let mut nodes = GroupState::empty(GroupId(1), &Settings::default()).nodes;
        old.iter().for_each(|it| nodes.insert(leaf(it)));
        let fetched = Vec::from_iter(fetched.iter().map(leaf));
        let left_out = lay_over(&Vec::from_iter(&fetched), Index(10), &mut nodes);
        let ages = ["a/", "b/", "c/"].map(|name| {
            let keys = partition_keys(&TABLE.key(name.as_bytes())).unwrap();
            Vec::from_iter(nodes.overlapping(Level::LEAF, &keys).map(|leaf| leaf.changed_at.0))
        });
        (ages, left_out.len())
    }

    #[test]
    fn a_partition_is_taken_only_if_it_was_fetched_whole_as_of_one_moment() {
        let old = [("", "b/5", OLD), ("b/5", "d", OLD)];
        let ends_inside_b = [("", "a/5", 7), ("a/5", "b/3", 9)];
        assert_eq!(salvage(&old, &ends_inside_b), ([vec![7, 9], vec![OLD; 2], vec![OLD]], 1));
        assert_eq!(salvage(&[], &ends_inside_b), ([vec![7, 9], vec![], vec![]], 1));
        let a_changed_meanwhile = [("", "a/5", 7), ("a/5", "b/3", 12), ("b/3", "d", 12)];
        assert_eq!(salvage(&old, &a_changed_meanwhile), ([vec![OLD], vec![12; 2], vec![12]], 2));
    }
}
