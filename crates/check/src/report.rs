//! What the verifier found.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use rightlink_core::MachineId;
use rightlink_core::admin::NodeCounts;
use rightlink_tree::{Fact, Fences, GroupId, High, Level};

/// One fault can spoil a million nodes. Beyond this many findings of a grade, they are only counted.
const MAX_LISTED: usize = 100;

#[derive(Clone, Debug, Default)]
pub struct Report {
    /// True at no instant of a correct system, however far its replicas lag.
    pub violations: Vec<Finding>,
    /// Explained by a handoff under way or a replica that lags, and a violation if it lasts.
    pub unsettled: Vec<Finding>,
    /// Findings that were left out of the two lists.
    pub unlisted: u64,
    /// How many nodes there are on each level, from the leaves up.
    pub nodes: Vec<u64>,
    /// In the leaves that could be read.
    pub records: u64,
    /// Those of the `records` that are entries of the parcel index. They are told apart from format 11 on.
    pub entries: u64,
    /// The leaves that are missing from `records`, because the replica that speaks for them cannot read them.
    pub unreadable_leaves: u64,
    /// How many leaves each replica cannot read, whether it leads or follows.
    pub damaged: BTreeMap<(MachineId, GroupId), u64>,
    /// Most are about to be absorbed. One may stay at the head of each extent.
    pub empty_leaves: u64,
    /// How many of the leaves are in segments, and in how many. A search for one of those also reads its segment's directory.
    pub sealed_leaves: u64,
    pub segments: u64,
    /// The children of the widest interior node.
    pub most_children: u64,
    /// Nodes whose parent is still to be told of them.
    pub unposted_splits: u64,
    /// Nodes whose left neighbour is still to be told where they moved.
    pub unlinked_moves: u64,
    /// How many machines have a copy of the parents of leaves.
    pub most_copies: u64,
    /// A machine has one copy of each level, which is named by the level of its children.
    pub(crate) stale: BTreeSet<(MachineId, Option<Level>)>,
    /// In the report on a slice, where the nodes end that lie across its low and its high bound.
    pub(crate) overhangs: [Option<High>; 2],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    pub flaw: Flaw,
    pub level: Level,
    pub fences: Fences,
    /// What is wrong with those keys, for a person to read.
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A node contradicts itself, or the replica that holds it.
    Malformed,
    KeysOutsideFences,
    ReplicasDiffer,
    Gap,
    Overlap,
    /// There is not exactly one root, on top.
    Root,
    RightLink,
    /// An interior node's children do not tile its fences.
    Children,
    /// One version of one key is placed in two groups.
    Contradiction,
    ParentAhead,
    /// The parent does not know of a node, and nobody is going to tell it.
    Orphan,
    /// An entry of the parcel index points outside the default table.
    StrayEntry,
}

impl Report {
    pub fn depth(&self) -> usize {
        self.nodes.len()
    }

    pub fn leaves(&self) -> u64 {
        self.nodes.first().copied().unwrap_or(0)
    }

    /// Copies that would send a search for some key to an outdated node.
    pub fn stale_copies(&self) -> u64 {
        self.stale.len() as u64
    }

    /// Takes in the report on another slice.
    pub fn add(&mut self, mut other: Report) {
        other.violations.retain(|finding| !self.violations.contains(finding));
        other.unsettled.retain(|finding| !self.unsettled.contains(finding));
        other.violations.into_iter().for_each(|finding| self.violation(finding));
        other.unsettled.into_iter().for_each(|finding| self.not_settled(finding));
        self.unlisted += other.unlisted;
        self.nodes.resize(self.nodes.len().max(other.nodes.len()), 0);
        self.nodes.iter_mut().zip(other.nodes).for_each(|(ours, theirs)| *ours += theirs);
        self.records += other.records;
        self.entries += other.entries;
        self.unreadable_leaves += other.unreadable_leaves;
        other
            .damaged
            .into_iter()
            .for_each(|(replica, leaves)| *self.damaged.entry(replica).or_default() += leaves);
        self.empty_leaves += other.empty_leaves;
        self.sealed_leaves += other.sealed_leaves;
        self.segments += other.segments;
        self.most_children = self.most_children.max(other.most_children);
        self.most_copies = self.most_copies.max(other.most_copies);
        self.unposted_splits += other.unposted_splits;
        self.unlinked_moves += other.unlinked_moves;
        self.stale.append(&mut other.stale);
    }

    /// Nothing is wrong with the tree, though posts and relays may be on their way.
    pub fn is_whole(&self) -> bool {
        self.violations.is_empty() && self.unsettled.is_empty()
    }

    /// The tree is whole, and all news of it has arrived.
    pub fn is_converged(&self) -> bool {
        self.is_whole() && self.unposted_splits + self.unlinked_moves + self.stale_copies() == 0
    }

    pub(crate) fn count(&mut self, level: Level, counts: NodeCounts) {
        self.nodes.resize(self.nodes.len().max(level.index() + 1), 0);
        self.nodes[level.index()] += counts.nodes;
        self.empty_leaves += counts.empty_leaves;
        self.sealed_leaves += counts.sealed_leaves;
        self.segments += counts.segments;
        self.records += counts.records;
        self.entries += counts.ext.entries;
        self.most_children = self.most_children.max(counts.most_children);
    }

    pub(crate) fn violation(&mut self, finding: Finding) {
        if self.violations.len() < MAX_LISTED { self.violations.push(finding) } else { self.unlisted += 1 }
    }

    pub(crate) fn not_settled(&mut self, finding: Finding) {
        if self.unsettled.len() < MAX_LISTED { self.unsettled.push(finding) } else { self.unlisted += 1 }
    }
}

impl Flaw {
    pub(crate) fn at(self, node: &Fact, detail: impl Into<String>) -> Finding {
        self.within(node.level, node.fences.clone(), detail)
    }

    pub(crate) fn within(self, level: Level, fences: Fences, detail: impl Into<String>) -> Finding {
        Finding { flaw: self, level, fences, detail: detail.into() }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "level {} {:?}: {}", self.level.0, self.fences, self.detail)
    }
}

/// Where a fact places its keys, in words.
pub(crate) fn placing(fact: &Fact) -> String {
    format!("version {} in group {}", fact.version, fact.group)
}
