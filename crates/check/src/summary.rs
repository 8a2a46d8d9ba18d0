//! What a machine verifies by itself, and how it sums up the rest for the [overview](crate::Overview).

use rightlink_core::admin::{
    ContentsReport, FactSum, NodeCounts, NodeCountsExt, NodeReport, Stretch, Summary,
};
use rightlink_core::codec;
use rightlink_tree::{Fact, Fences, GroupId, Key};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::node::flaw_of;

/// A stretch has so many nodes on average, if its run is long. One node in doubt has its whole stretch read again.
const NODES_A_STRETCH: u64 = 256;
/// An entry of a summary takes at most this much besides its two keys.
const ENTRY_BYTES: usize = 128;

/// Builds the summary of one replica's nodes on one level. They must come in key order.
pub struct Summariser {
    group: GroupId,
    summary: Summary,
    bytes: usize,
    encoded: Vec<u8>,
}

pub fn summarise<'a>(group: GroupId, nodes: impl IntoIterator<Item = &'a NodeReport>) -> Summary {
    let mut summariser = Summariser::new(group);
    nodes.into_iter().for_each(|node| summariser.add(node));
    summariser.finish()
}

impl Summariser {
    pub fn new(group: GroupId) -> Summariser {
        Summariser { group, summary: Summary::default(), bytes: 0, encoded: Vec::new() }
    }

    /// Returns about how much the summary takes when it is encoded.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn finish(self) -> Summary {
        self.summary
    }

    pub fn add(&mut self, node: &NodeReport) {
        let is_flagged =
            node.leaving || node.unposted || node.unlinked || node.is_root || node.ext.has_stray_entries;
        if is_flagged || node.contents == ContentsReport::Unreadable || flaw_of(node, self.group).is_some() {
            self.note_irregular(&node.fact.fences);
        }
        if node.leaving || node.fact.fences.is_empty() {
            return;
        }
        self.add_to_stretch(node);
        if let ContentsReport::Interior { children } = &node.contents {
            for child in children {
                if !self.summary.children.last_mut().is_some_and(|last| extend(last, child)) {
                    self.bytes += entry_bytes(&child.fences);
                    self.summary.children.push(sum_of(child));
                }
            }
        }
    }

    fn note_irregular(&mut self, fences: &Fences) {
        let fences = match fences.is_empty() {
            true => Fences::new(&fences.low, Some(&Key::after(&fences.low))),
            false => fences.clone(),
        };
        match self.summary.irregular.last_mut() {
            Some(last) if last.high.is(&fences.low) => last.high = fences.high,
            _ => {
                self.bytes += entry_bytes(&fences);
                self.summary.irregular.push(fences);
            }
        }
    }

    fn add_to_stretch(&mut self, node: &NodeReport) {
        self.encoded.clear();
        codec::encode_into(node, &mut self.encoded);
        let (digest, counts, fact) = (xxh3_64(&self.encoded), counts_of(node), &node.fact);
        if let Some(last) = self.summary.stretches.last_mut()
            && links_to(last, fact)
            && extend(&mut last.facts, fact)
        {
            (last.right, last.digest) = (node.right, last.digest.wrapping_add(digest));
            last.counts = NodeCounts {
                nodes: last.counts.nodes + counts.nodes,
                empty_leaves: last.counts.empty_leaves + counts.empty_leaves,
                records: last.counts.records + counts.records,
                most_children: last.counts.most_children.max(counts.most_children),
                segments: last.counts.segments + counts.segments,
                sealed_leaves: last.counts.sealed_leaves + counts.sealed_leaves,
                ext: NodeCountsExt { entries: last.counts.ext.entries + counts.ext.entries },
            };
        } else {
            self.bytes += entry_bytes(&fact.fences);
            let (facts, first_version) = (sum_of(fact), fact.version);
            self.summary.stretches.push(Stretch { facts, first_version, right: node.right, digest, counts });
        }
    }
}

pub(crate) fn counts_of(node: &NodeReport) -> NodeCounts {
    let (nodes, segments) = (1 + node.ext.further_leaves, u64::from(node.ext.further_leaves > 0));
    let one = NodeCounts { nodes, segments, sealed_leaves: segments * nodes, ..NodeCounts::default() };
    match &node.contents {
        &ContentsReport::Leaf { records, .. } => {
            let ext = NodeCountsExt { entries: node.ext.entries };
            NodeCounts { records, empty_leaves: u64::from(records == 0), ext, ..one }
        }
        ContentsReport::Interior { children } => NodeCounts { most_children: children.len() as u64, ..one },
        ContentsReport::Unreadable => one,
    }
}

/// Whether the stretch ends with a right link that needs no excuse, to a node of this version and home.
pub(crate) fn links_to(stretch: &Stretch, next: &Fact) -> bool {
    stretch.right.is_some_and(|link| link.group == next.group && link.version <= next.version)
}

/// Adds the fact if it continues the run. The keys themselves choose where a long run is cut, so the replicas of a group
/// and the parents of its nodes all cut it at the same places, wherever they began.
fn extend(facts: &mut FactSum, fact: &Fact) -> bool {
    let low = &fact.fences.low;
    let continues = facts.run.fences.high.is(low)
        && !xxh3_64(low).is_multiple_of(NODES_A_STRETCH)
        && facts.run.extend_run(fact);
    if continues {
        facts.sum = facts.sum.wrapping_add(checksum(fact));
    }
    continues
}

fn sum_of(fact: &Fact) -> FactSum {
    FactSum { run: fact.as_run(), sum: checksum(fact) }
}

/// The hash of the high key less that of the low key, so that the cuts between the pieces of one fact cancel.
fn checksum(fact: &Fact) -> u64 {
    let seed = xxh3_64_with_seed(
        &fact.version.0.to_le_bytes(),
        u64::from(fact.group.0) << 8 | u64::from(fact.level.0),
    );
    let hash = |key: &Key| xxh3_64_with_seed(key, seed);
    fact.fences.high.key().map_or(seed, hash).wrapping_sub(hash(&fact.fences.low))
}

fn entry_bytes(fences: &Fences) -> usize {
    ENTRY_BYTES + 2 * fences.low.len()
}
