//! What the verifier is given, and how it lays that out as the levels of one tree.

use std::collections::BTreeMap;

use rightlink_core::admin::{CopyReport, NodeReport};
use rightlink_core::{Index, MachineId};
use rightlink_tree::{Fact, Fences, GroupId, Level};

#[derive(Clone, Debug, Default)]
pub struct Evidence {
    /// Every replica that could be read. Read a live tree from the top down, with moves held: a parent is
    /// then never ahead of its children.
    pub replicas: Vec<Replica>,
    /// The interior levels once more, read after all of `replicas`. A node that split and was posted between
    /// the reading of its parent and its own looks like an orphan; this tells the two apart. Leave it empty
    /// if everything was read at one instant.
    pub reread: Vec<Replica>,
    pub copies: Vec<Copies>,
}

/// All that one machine holds for one group.
#[derive(Clone, Debug)]
pub struct Replica {
    pub machine: MachineId,
    pub group: GroupId,
    /// A replica that is known to lead speaks for its group. Otherwise the one that has applied most does.
    pub leads: bool,
    pub pages: Vec<Page>,
}

/// Nodes, of any levels, as of one log index.
#[derive(Clone, Debug)]
pub struct Page {
    pub applied: Index,
    pub nodes: Vec<NodeReport>,
}

/// One machine's copies of interior nodes, of any levels.
#[derive(Clone, Debug)]
pub struct Copies {
    pub machine: MachineId,
    pub copies: Vec<CopyReport>,
}

impl Replica {
    /// A replica that was read at one instant.
    pub fn at(machine: MachineId, group: GroupId, applied: Index, nodes: Vec<NodeReport>) -> Replica {
        Replica { machine, group, leads: false, pages: vec![Page { applied, nodes }] }
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = &NodeReport> {
        self.pages.iter().flat_map(|page| &page.nodes)
    }

    /// The index of all its pages, if they have the same one.
    pub(crate) fn sole_index(&self) -> Option<Index> {
        self.oldest_index().filter(|&index| self.pages.iter().all(|page| page.applied == index))
    }

    fn oldest_index(&self) -> Option<Index> {
        self.pages.iter().map(|page| page.applied).min()
    }
}

pub(crate) fn by_group(replicas: &[Replica]) -> impl Iterator<Item = Vec<&Replica>> {
    let mut groups: BTreeMap<GroupId, Vec<&Replica>> = BTreeMap::new();
    for replica in replicas {
        groups.entry(replica.group).or_default().push(replica);
    }
    groups.into_values()
}

/// The tree according to each group's best replica: levels from the leaves up, nodes from left to right.
pub(crate) fn levels(replicas: &[Replica]) -> Vec<Vec<&NodeReport>> {
    let mut levels: Vec<Vec<&NodeReport>> = Vec::new();
    for members in by_group(replicas) {
        let best = members.into_iter().max_by_key(|replica| (replica.leads, replica.oldest_index()));
        for node in best.into_iter().flat_map(Replica::nodes).filter(|node| !node.leaving) {
            let level = node.fact.level.index();
            levels.resize_with(levels.len().max(level + 1), Vec::new);
            levels[level].push(node);
        }
    }
    for nodes in &mut levels {
        nodes.sort_by(|a, b| a.fact.fences.low.cmp(&b.fact.fences.low));
    }
    levels
}

pub(crate) fn numbered<T>(levels: &[T]) -> impl Iterator<Item = (Level, &T)> {
    (0..=u8::MAX).map(Level).zip(levels)
}

/// Of facts in key order, those that overlap `fences`. Where a node was read at both ends of its move the
/// order is not strict. Some may then be missed, but a stranger must never be taken for one of them.
pub(crate) fn overlapping<'f>(facts: &[&'f Fact], fences: &Fences) -> Vec<&'f Fact> {
    let rest = &facts[facts.partition_point(|fact| !fact.fences.high.is_above(&fences.low))..];
    let near = rest.iter().take_while(|fact| fences.high.is_above(&fact.fences.low));
    near.filter(|fact| fact.fences.overlaps(fences)).copied().collect()
}

/// Whether `parts` follow each other without gap or overlap, from one end of `whole` to the other.
pub(crate) fn tiles<'a>(parts: impl IntoIterator<Item = &'a Fences>, whole: &Fences) -> bool {
    let mut next = Some(&whole.low);
    for part in parts {
        if next != Some(&part.low) || part.is_empty() {
            return false;
        }
        next = part.high.key();
    }
    next == whole.high.key()
}
